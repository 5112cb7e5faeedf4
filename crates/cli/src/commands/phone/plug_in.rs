//! `cowbridge phone plug-in`.

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::{Context, bail};
use cowbridge_phone::{Credit, OrderedTransfer, Phone, PhoneContact, PlugIn, PriceLimit};
use cowbridge_phone_tcp::{PlugInReport, connect, run_prepared_plug_in};
use cowbridge_runtime::{CONTACT_TIMEOUT, get_unix_time};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Peer, Refusal};
use serde_json::{Value, json};

use super::balance::{describe_credits, format_credit};
use super::directory::PhoneDirectory;
use super::price::format_money;
use super::receipts::{describe_receipt, format_receipt};
use super::voucher::{describe_vouchers, format_voucher};
use crate::units::{format_kwh, format_time, parse_kwh};

const MAX_SUGGESTION_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger's or the office's address, as IP:PORT
    address: SocketAddr,
    /// The energy to pay for. With less credit at this charger, the wallet pays what there is
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
    requested_wh: Option<u32>,
    /// The connector's number, at a charger with stations
    #[arg(long, default_value_t = 0, requires = "requested_wh")]
    connector: u16,
    /// The highest price to accept, in minor units: 60 for 0.60 [default: what `phone price` shows]
    #[arg(long, value_name = "AMOUNT", requires = "requested_wh")]
    max_price_minor_per_kwh: Option<u32>,
    /// The most bytes to exchange, in both directions together
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT_WINDOW_BYTES)]
    window_bytes: u32,
    /// Ask for the balance even at a charger where the driver has no account, and would stay anonymous. Without --kwh, no credit moves
    #[arg(long)]
    refresh: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

/// Succeeds if a purchase got its receipt, or if a contact without a purchase was complete.
pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { address, requested_wh, connector, max_price_minor_per_kwh, window_bytes, refresh, json } =
        arguments;
    let (mut phone, time) = (directory.open_phone()?, get_unix_time());
    let plug_in = PlugIn { time, requested_wh: requested_wh.unwrap_or(0), connector, window_bytes };
    let report = visit_charger(&mut phone, address, plug_in, |contact| {
        if let Some(price_minor_per_kwh) = max_price_minor_per_kwh {
            contact.limit_price(PriceLimit::MinorPerKwh(price_minor_per_kwh));
        }
        if refresh {
            contact.request_report();
        }
    })?;
    let mut nearest_credit = match report.outcome.peer {
        Some(Peer::Charger(charger)) => phone.find_nearest_credit(charger, time),
        _ => Vec::new(),
    };
    nearest_credit.truncate(MAX_SUGGESTION_COUNT);
    if json {
        print_json(&phone, &report, &nearest_credit);
    } else {
        print_text(&phone, &report, plug_in.requested_wh, &nearest_credit);
    }
    if let Err(error) = phone.mark_outcome_seen(&report.outcome) {
        // The receipt is durable and shown. A failure here would make the driver pay again.
        eprintln!("warning: cannot save that the receipt was shown: {:#}", anyhow::Error::new(error));
    }
    match (report.outcome.sale, report.error) {
        (Some(Ok(_)), Some(error)) => {
            eprintln!("warning: the receipt stands, but some updates were not exchanged: {error}")
        }
        (Some(Ok(_)), None) | (None, None) => {}
        (Some(Err(_)), _) if report.outcome.peer == Some(Peer::Office) => bail!("the office sells no energy"),
        (Some(Err(refusal @ Refusal::PriceExceeded)), _) => match report.outcome.rate {
            Some(rate) => bail!(
                "refused: {refusal}. It asks for {} per kWh, and nothing is paid. To accept that, add \
                 --max-price-minor-per-kwh {}",
                format_money(&phone, rate.price_minor_per_kwh.into()),
                rate.price_minor_per_kwh
            ),
            None => {
                bail!("refused: the charger asks for a price that is not in its tariff. Nothing is paid; try again")
            }
        },
        (Some(Err(refusal)), _) => {
            let advice = match refusal {
                Refusal::ConnectorUnavailable if connector == 0 => " Name one with --connector.",
                Refusal::CreditInTransit => " Plug in again: this phone may have just delivered it.",
                _ => "",
            };
            bail!("refused: {refusal}.{advice} {}", format_nearest_credit(&phone, &nearest_credit))
        }
        (None, Some(error)) if requested_wh.is_some() => {
            bail!("no receipt: {error}. Plug in again: a session that was paid and is still open is not charged twice")
        }
        (None, Some(error)) => bail!(error),
    }
    Ok(ExitCode::SUCCESS)
}

/// Runs one contact, and saves the relay cache.
pub fn visit_charger(
    phone: &mut Phone,
    address: SocketAddr,
    plug_in: PlugIn,
    prepare: impl FnOnce(&mut PhoneContact),
) -> anyhow::Result<PlugInReport> {
    let stream = connect(address).with_context(|| format!("cannot connect to {address}"))?;
    let report = run_prepared_plug_in(&stream, phone, plug_in, CONTACT_TIMEOUT, prepare);
    if let Err(error) = phone.save_relay(plug_in.time) {
        // The receipt is durable. A failure here would make the driver pay again.
        eprintln!("warning: cannot save the relay cache: {:#}", anyhow::Error::new(error));
    }
    Ok(report)
}

fn format_peer(phone: &Phone, peer: Peer) -> String {
    match peer {
        Peer::Charger(charger) => phone.get_directory().format_charger(charger),
        Peer::Office => "the office".into(),
    }
}

fn format_nearest_credit(phone: &Phone, credits: &[Credit]) -> String {
    match credits {
        [] => "No other charger holds this driver's credit.".into(),
        _ => {
            let descriptions = Vec::from_iter(credits.iter().map(|credit| format_credit(phone, credit)));
            format!("Nearest credit: {}.", descriptions.join(", "))
        }
    }
}

fn print_text(phone: &Phone, report: &PlugInReport, requested_wh: u32, nearest_credit: &[Credit]) {
    report.outcome.vouchers.iter().for_each(|voucher| println!("{}", format_voucher(phone, voucher)));
    if let Some(Ok(receipt)) = &report.outcome.sale {
        println!("Paid {}", format_receipt(phone, receipt, report.outcome.rate));
        let rate = report.outcome.rate.unwrap_or_default();
        if receipt.terms.paid_wh < rate.compute_authorization_wh(requested_wh) {
            let missing = format_kwh(requested_wh - rate.compute_energy_wh(receipt.terms.paid_wh));
            println!("That is {missing} less than requested. {}", format_nearest_credit(phone, nearest_credit));
        }
    }
    for &OrderedTransfer { source, destination, amount_wh, arrival_time } in &report.outcome.transfers {
        let [source, destination] = [source, destination].map(|id| phone.get_directory().format_charger(id));
        let (amount, date) = (format_kwh(amount_wh), format_time(arrival_time));
        println!("Sent {amount} from {source} to {destination}, where it is expected by {date}");
    }
    if let Some(peer) = report.outcome.peer.filter(|_| report.outcome.is_synced) {
        let (name, link) = (format_peer(phone, peer), report.link);
        println!(
            "Exchanged updates with {name}: {} bytes sent, {} received, {} round trips",
            link.sent_bytes, link.received_bytes, link.round_trip_count
        );
    }
}

fn print_json(phone: &Phone, report: &PlugInReport, nearest_credit: &[Credit]) {
    let (receipt, refusal) = match &report.outcome.sale {
        Some(sale) => (sale.as_ref().ok(), sale.as_ref().err()),
        None => (None, None),
    };
    let describe_transfer = |transfer: &OrderedTransfer| {
        let mut report = json!(transfer);
        report["source"] = phone.get_directory().format_charger(transfer.source).into();
        report["destination"] = phone.get_directory().format_charger(transfer.destination).into();
        report
    };
    let asked_rate = report.outcome.rate.filter(|_| refusal == Some(&Refusal::PriceExceeded));
    let mut report = json!({
        "peer": report.outcome.peer.map(|peer| format_peer(phone, peer)),
        "receipt": receipt.map(|receipt| describe_receipt(phone, receipt, report.outcome.rate)),
        "refusal": refusal.map(|refusal| json!({ "cause": refusal, "message": refusal.to_string() })),
        "nearest_credit": describe_credits(phone, nearest_credit),
        "transfers": Value::from_iter(report.outcome.transfers.iter().map(describe_transfer)),
        "vouchers": describe_vouchers(phone, &report.outcome.vouchers),
        "is_synced": report.outcome.is_synced,
        "error": report.error.as_ref().map(ToString::to_string),
        "sent_bytes": report.link.sent_bytes,
        "received_bytes": report.link.received_bytes,
        "round_trip_count": report.link.round_trip_count,
        "receipt_latency_ms": report.receipt_latency.map(|latency| latency.as_secs_f64() * 1e3),
        "duration_ms": report.duration.as_secs_f64() * 1e3,
    });
    if let Some(rate) = asked_rate {
        report["refusal"]["rate"] = json!(rate);
    }
    println!("{report:#}");
}
