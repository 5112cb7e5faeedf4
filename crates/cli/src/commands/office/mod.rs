//! `cowbridge office`.

mod account;
mod action;
mod allowance;
mod backup;
mod directory;
mod duties;
mod enroll_charger;
mod import;
mod init;
mod output;
mod report;
mod serve;
mod top_up;

use std::process::ExitCode;

use directory::OfficeDirectory;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: OfficeDirectory,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Found a cooperative: create its keys, roster, genesis file and quorum sets
    Init(init::Arguments),
    /// Issue a charger's secure directory and configuration, enrolling it if it is new
    EnrollCharger(enroll_charger::Arguments),
    /// Exchange news with phones, keep the books, and serve the web console
    Serve(serve::Arguments),
    #[command(flatten)]
    Import(import::Command),
    #[command(flatten)]
    Report(report::Command),
    #[command(flatten)]
    Action(action::Action),
    /// Sign, revoke or show rescue allowances. There is none by default
    Allowance(allowance::Arguments),
    /// Replace the ledger by a backup. The secure directory must still be in place
    Restore(backup::RestoreArguments),
}

pub fn run_command(Arguments { directory, json, command }: Arguments) -> anyhow::Result<ExitCode> {
    let output = match command {
        Command::Init(arguments) => return init::run_command(&directory, arguments),
        Command::EnrollCharger(arguments) => return enroll_charger::run_command(&directory, arguments),
        Command::Allowance(arguments) => return allowance::run_command(&directory, arguments, json),
        Command::Serve(arguments) => match serve::run_server(directory, arguments, json)? {},
        Command::Import(command) => import::run_command(&directory.open_treasury()?, command)?,
        Command::Report(command) => report::run_command(&directory.open_treasury()?, command)?,
        Command::Action(action) => action::run_action(&directory, action)?,
        Command::Restore(arguments) => backup::restore_office(&directory, arguments)?,
    };
    if json {
        println!("{:#}", output.json);
    } else {
        println!("{}", output.text);
    }
    Ok(if output.is_failure { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
