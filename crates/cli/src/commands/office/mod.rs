//! `cowbridge office`.

mod allowance;
mod directory;
mod enroll_charger;
mod init;
mod top_up;

use std::process::ExitCode;

use directory::OfficeDirectory;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: OfficeDirectory,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Found a cooperative: create its keys, roster, genesis file and quorum sets
    Init(init::Arguments),
    /// Issue a charger's secure directory and configuration, enrolling it if it is new
    EnrollCharger(enroll_charger::Arguments),
    /// Enrol the wallet that wrote a request file
    EnrollDriver(top_up::EnrollArguments),
    /// Credit a payment, once per reference, and write the answer file for the phone
    TopUp(top_up::Arguments),
    /// Sign, revoke or show rescue allowances. There is none by default
    Allowance(allowance::Arguments),
}

pub fn run_command(Arguments { directory, command }: Arguments) -> anyhow::Result<ExitCode> {
    match command {
        Command::Init(arguments) => init::run_command(&directory, arguments),
        Command::EnrollCharger(arguments) => enroll_charger::run_command(&directory, arguments),
        Command::EnrollDriver(arguments) => top_up::enroll_driver(&directory, arguments),
        Command::Allowance(arguments) => allowance::run_command(&directory, arguments),
        Command::TopUp(arguments) => top_up::run_command(&directory, arguments),
    }
}
