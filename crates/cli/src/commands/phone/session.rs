//! `cowbridge phone session`.

use std::net::SocketAddr;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use cowbridge_phone::PlugIn;
use cowbridge_runtime::get_unix_time;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, SessionPhase, SessionStatus, StopRequest};
use serde_json::{Value, json};

use super::directory::PhoneDirectory;
use super::plug_in::visit_charger;
use crate::units::format_kwh;

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger's address, as IP:PORT
    address: SocketAddr,
    /// Stop the sessions. The energy that they have not delivered returns to the credit at that charger
    #[arg(long)]
    stop: bool,
    /// Only the session with this entry number, as on its receipt
    #[arg(long = "entry", value_name = "NUMBER")]
    sequence: Option<u32>,
    /// Print the sessions as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(directory: &PhoneDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { address, stop, sequence, json } = arguments;
    let plug_in = PlugIn { time: get_unix_time(), requested_wh: 0, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES };
    let report = visit_charger(&mut directory.open_phone()?, address, plug_in, |contact| match stop {
        true => contact.request_stop(sequence.map_or(StopRequest::All, |sequence| StopRequest::Session { sequence })),
        false => contact.request_report(),
    })?;
    match (report.outcome.has_report, report.error) {
        (true, _) => {}
        (false, Some(error)) => bail!(error),
        (false, None) => {
            bail!("{address} did not report on this wallet's account; `phone plug-in --kwh` names the cause")
        }
    }
    let mut sessions = report.outcome.sessions;
    sessions.retain(|session| sequence.is_none_or(|sequence| sequence == session.sequence));
    ensure!(!stop || !sessions.is_empty(), "this wallet has no such session at {address}");
    if json {
        println!("{:#}", Value::from_iter(sessions.iter().map(describe_session)));
    } else if sessions.is_empty() {
        println!("No session is running; `phone receipts` lists the ended ones");
    } else {
        sessions.iter().for_each(|session| println!("{}", format_session(session)));
    }
    Ok(ExitCode::SUCCESS)
}

fn describe_session(&SessionStatus { sequence, connector, paid_wh, progress }: &SessionStatus) -> Value {
    json!({
        "sequence": sequence,
        "connector": connector,
        "paid_wh": paid_wh,
        "phase": progress.phase,
        "delivered_wh": progress.delivered_wh,
        "power_w": progress.power_w,
    })
}

fn format_session(&SessionStatus { sequence, connector, paid_wh, progress }: &SessionStatus) -> String {
    let phase = match progress.phase {
        SessionPhase::WaitingForCar => "waiting for the car",
        SessionPhase::Charging => "charging",
        SessionPhase::Stopping => "stopping",
        SessionPhase::Ended => "ended",
    };
    let connector = if connector == 0 { String::new() } else { format!(", connector {connector}") };
    let power = progress.power_w.map_or(String::new(), |power_w| format!(" at {:.1} kW", f64::from(power_w) / 1e3));
    let (delivered, paid) = (format_kwh(progress.delivered_wh), format_kwh(paid_wh));
    format!("Entry {sequence}{connector}: {phase}{power}, {delivered} of {paid} delivered")
}
