//! `cowbridge slices`.

mod check;
mod plan;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Choose every charger's quorum set from a roster and past traffic
    Plan(plan::Arguments),
    /// Check quorum intersection, and find the smallest splitting and blocking sets
    Check(check::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Plan(arguments) => plan::run_command(arguments),
        Command::Check(arguments) => check::run_command(arguments),
    }
}
