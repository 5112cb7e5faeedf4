//! `cowbridge charger`.

mod check_board;
mod confirm_move;
mod export;
mod import;
mod install;
mod labels;
mod maintenance;
mod run;
#[cfg(feature = "testbed")]
mod simulate_stations;
mod status;

use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_charger_service::ChargerConfig;

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger's configuration
    #[arg(long, short, global = true, value_name = "FILE", default_value = crate::launcher::DEFAULT_CONFIG)]
    config: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Measure whether this machine is fast and large enough for a charger
    CheckBoard(check_board::Arguments),
    /// Make this machine a charger. The first run writes a request for the office, and the second installs its answer
    Install(install::Arguments),
    #[command(flatten)]
    Configured(ConfiguredCommand),
}

#[derive(clap::Subcommand)]
enum ConfiguredCommand {
    /// Sell energy and exchange updates with phones, until terminated
    Run(run::Arguments),
    /// Show whether it sells and votes, how far behind it is, and its stations
    Status(status::Arguments),
    #[command(flatten)]
    Maintenance(maintenance::Command),
    /// Write the final ledger as CSV, or the whole history for `charger import`
    Export(export::Arguments),
    /// Verify and add the history from `charger export --bundle`. Stop the charger first
    Import(import::Arguments),
    /// Confirm that the secure directory was moved after the charger's last stop, and that the original is gone
    ConfirmMove,
    /// Write a printable label with a QR code for each connector
    Labels(labels::Arguments),
    /// Play the stations in [ocpp], with a car on every connector, until terminated
    #[cfg(feature = "testbed")]
    SimulateStations(simulate_stations::Arguments),
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let command = match arguments.command {
        Command::CheckBoard(arguments) => return check_board::run_command(arguments),
        Command::Install(arguments) => return install::run_command(arguments),
        Command::Configured(command) => command,
    };
    let config = ChargerConfig::read(&arguments.config)?;
    cowbridge_runtime::disable_huge_pages();
    match command {
        ConfiguredCommand::Run(arguments) => run::run_command(&config, arguments),
        ConfiguredCommand::Status(arguments) => status::run_command(&config, arguments),
        ConfiguredCommand::Maintenance(command) => maintenance::run_command(&config, command),
        ConfiguredCommand::Export(arguments) => export::run_command(&config, arguments),
        ConfiguredCommand::Import(arguments) => import::run_command(&config, arguments),
        ConfiguredCommand::ConfirmMove => confirm_move::run_command(&config),
        ConfiguredCommand::Labels(arguments) => labels::run_command(&config, arguments),
        #[cfg(feature = "testbed")]
        ConfiguredCommand::SimulateStations(arguments) => simulate_stations::run_command(&config, arguments),
    }
}
