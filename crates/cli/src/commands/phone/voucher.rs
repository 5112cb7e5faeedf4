//! `cowbridge phone voucher`.

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use cowbridge_phone::{HeldVoucher, Phone, PhoneContact, PlugIn};
use cowbridge_protocol::{VoucherCode, VoucherTicket};
use cowbridge_runtime::get_unix_time;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, VoucherResult};
use serde_json::{Value, json};

use super::directory::PhoneDirectory;
use super::plug_in::visit_charger;
use crate::units::format_kwh;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a voucher, which the next plug-in at its charger redeems. A wallet without an account becomes a guest's
    Add {
        /// The printed code, or the link in the QR code
        voucher: String,
    },
    /// Add a voucher, and redeem it at its charger now
    Redeem {
        /// The charger's address, as IP:PORT
        address: SocketAddr,
        /// The printed code, or the link in the QR code
        voucher: String,
    },
    /// List the vouchers, and what has become of each
    List {
        /// Print the list as JSON
        #[arg(long)]
        json: bool,
    },
    /// Forget a voucher. Credit that it has brought stays
    Remove {
        /// The printed code
        code: String,
    },
}

fn format_state(phone: &Phone, voucher: &HeldVoucher) -> String {
    let Some(answer) = voucher.answer else {
        let charger = voucher.find_charger().map(|charger| phone.get_directory().format_charger(charger));
        return format!("waits for a plug-in at {}", charger.as_deref().unwrap_or("its charger"));
    };
    let charger = phone.get_directory().format_charger(answer.charger);
    match answer.result {
        VoucherResult::Redeemed { amount_wh, .. } => format!("has added {} at {charger}", format_kwh(amount_wh)),
        VoucherResult::AlreadyUsed => format!("has already been redeemed by somebody else, says {charger}"),
        VoucherResult::Blocked => "has been blocked by the office".into(),
        VoucherResult::Unknown if voucher.ticket.page.is_some() => format!("is not known at {charger} yet"),
        VoucherResult::Unknown => {
            format!("is not known at {charger}; use the charger that it names, or the link in its QR code if it is new")
        }
        VoucherResult::Refused(refusal) => format!("is unchanged, because {refusal}"),
    }
}

pub fn format_voucher(phone: &Phone, voucher: &HeldVoucher) -> String {
    format!("Voucher {} {}", voucher.ticket.code, format_state(phone, voucher))
}

pub fn describe_vouchers(phone: &Phone, vouchers: &[HeldVoucher]) -> Value {
    let describe_voucher = |voucher: &HeldVoucher| {
        json!({
            "code": voucher.ticket.code.to_string(),
            "is_pending": voucher.is_pending(),
            "charger": voucher.find_charger().map(|charger| phone.get_directory().format_charger(charger)),
            "result": voucher.answer.map(|answer| answer.result),
            "message": format_state(phone, voucher),
        })
    };
    vouchers.iter().map(describe_voucher).collect()
}

fn add_voucher(directory: &PhoneDirectory, text: &str) -> anyhow::Result<(Phone, VoucherCode)> {
    let (ticket, mut phone) = (text.parse::<VoucherTicket>()?, directory.open_phone()?);
    let (code, is_new_guest) = (ticket.code, phone.get_driver().is_none());
    phone.add_voucher(ticket)?;
    if is_new_guest {
        println!("This wallet is now a guest's. Its credit exists only here, so keep a copy with `phone backup`.");
    }
    Ok((phone, code))
}

fn redeem_voucher(directory: &PhoneDirectory, address: SocketAddr, text: &str) -> anyhow::Result<()> {
    let (mut phone, code) = add_voucher(directory, text)?;
    let plug_in = PlugIn { time: get_unix_time(), requested_wh: 0, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES };
    let report = visit_charger(&mut phone, address, plug_in, PhoneContact::request_report)?;
    let Some(voucher) = report.outcome.vouchers.iter().find(|voucher| voucher.ticket.code == code) else {
        let cause =
            report.error.map_or("it is not the voucher's charger, or needs an upgrade".into(), |it| it.to_string());
        bail!("{address} has not answered for the voucher: {cause}. The wallet keeps it, and a repetition is safe");
    };
    let text = format_voucher(&phone, voucher);
    ensure!(matches!(voucher.answer.map(|it| it.result), Some(VoucherResult::Redeemed { .. })), text);
    println!("{text}");
    Ok(())
}

pub fn run_command(directory: &PhoneDirectory, command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Add { voucher } => {
            let (phone, _) = add_voucher(directory, &voucher)?;
            phone.list_vouchers().last().into_iter().for_each(|it| println!("{}", format_voucher(&phone, it)));
        }
        Command::Redeem { address, voucher } => redeem_voucher(directory, address, &voucher)?,
        Command::List { json } => {
            let phone = directory.inspect_phone()?;
            if json {
                println!("{:#}", describe_vouchers(&phone, phone.list_vouchers()));
            } else {
                phone.list_vouchers().iter().for_each(|voucher| println!("{}", format_voucher(&phone, voucher)));
            }
        }
        Command::Remove { code } => {
            let (code, mut phone) = (code.parse::<VoucherTicket>()?.code, directory.open_phone()?);
            ensure!(
                phone.list_vouchers().iter().any(|it| it.ticket.code == code),
                "the wallet has no voucher code={code}"
            );
            phone.remove_voucher(code)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
