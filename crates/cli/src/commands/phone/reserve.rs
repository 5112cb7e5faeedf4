//! `cowbridge phone reserve`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use cowbridge_phone::Phone;
use cowbridge_protocol::ChargerId;
use cowbridge_runtime::{FileFormat, get_unix_time};

use super::directory::PhoneDirectory;
use super::top_up::apply_answer;
use crate::units::{format_kwh, parse_kwh};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Choose how much credit waits at the office for planned stops
    Keep(KeepArguments),
    /// Write a request that funds the planned stops and refills the usual chargers. It counts as an online contact
    Request {
        /// Where to write the request for `office grant-reserve`. It holds no secret key
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Take the office's answer into the wallet. Applying one twice changes nothing
    Apply {
        /// The file written by `office grant-reserve`
        answer: PathBuf,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct KeepArguments {
    /// Keep this much
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
    minimum_wh: Option<u32>,
    /// Let the wallet choose, by how often it is online. This is the default
    #[arg(long)]
    automatic: bool,
    /// Keep all credit at chargers
    #[arg(long)]
    none: bool,
}

pub fn run_command(directory: &PhoneDirectory, command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Keep(KeepArguments { minimum_wh, none, .. }) => {
            directory.open_phone()?.set_reserve_minimum(minimum_wh.or(none.then_some(0)))?;
            println!("The next top-up or `phone reserve request` follows this choice");
        }
        Command::Request { output } => write_request(&mut directory.open_phone()?, &output)?,
        Command::Apply { answer } => apply_answer(directory, &answer)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn write_request(phone: &mut Phone, path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(phone.get_driver().is_some(), "this wallet is not enrolled, and so has no reserve");
    let time = get_unix_time();
    phone.record_online_contact(time)?;
    let request = phone.sign_reserve_request(Vec::new(), phone.plan_reserve(time).unwrap_or_default());
    request.write_output(path)?;
    let (plan, reserve_wh) = (&request.value.plan, phone.get_balance(time).reserve_wh);
    println!("Wrote {}. The reserve holds {}", path.display(), format_kwh(reserve_wh));
    let print_parts = |parts_wh: &[(ChargerId, u32)], text| {
        for &(charger, amount_wh) in parts_wh.iter().filter(|part| part.1 > 0) {
            println!("  {} {text} {}", format_kwh(amount_wh), phone.get_directory().format_charger(charger));
        }
    };
    print_parts(&plan.needs_wh, "is needed at");
    print_parts(&plan.refills_wh, "would refill");
    print_parts(&plan.surpluses_wh, "may be recalled from");
    Ok(())
}
