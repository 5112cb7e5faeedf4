//! `cowbridge charger run`.

use std::io::{IsTerminal, stderr};
use std::process::ExitCode;

use cowbridge_charger_service::{ChargerConfig, run_charger};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// They warn of each odd field of a datagram, so any visitor could fill the log.
const WEBRTC_CRATES: [&str; 4] = ["dimpl::", "is::", "sctp_proto::", "str0m"];

#[derive(clap::Args)]
pub struct Arguments {
    /// Log one JSON object per line
    #[arg(long)]
    json: bool,
    /// The least severe level to log: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// Adopt a changed quorum set although it is not proven safe. This charger may then finalize conflicting entries
    #[arg(long)]
    force_quorum_set: bool,
}

/// Needs no signal handler: whatever has left the process is durable, so termination is the same as a crash.
pub fn run_command(config: &ChargerConfig, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let logger = tracing_subscriber::fmt()
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        .with_target(false)
        .with_max_level(arguments.log_level);
    let webrtc_level = if arguments.log_level >= LevelFilter::DEBUG { arguments.log_level } else { LevelFilter::OFF };
    let targets =
        Targets::new().with_default(arguments.log_level).with_targets(WEBRTC_CRATES.map(|it| (it, webrtc_level)));
    if arguments.json {
        logger.json().flatten_event(true).finish().with(targets).init()
    } else {
        logger.finish().with(targets).init()
    }
    if arguments.force_quorum_set {
        config.force_quorum_set()?;
    }
    match run_charger(config)? {}
}
