//! `cowbridge charger reset-station` and `unlock-connector`.

use std::process::ExitCode;

use cowbridge_charger_service::{ChargerConfig, request_maintenance};
use cowbridge_stations::MaintenanceRequest;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Restart a station. Its sessions are stopped first, and their drivers get back what was not delivered
    ResetStation {
        /// The station's `id` in the configuration
        station: String,
        /// With OCPP 1.6, restart its hardware and not only its software
        #[arg(long)]
        hard: bool,
    },
    /// Release a cable. The connector's session is stopped first, and its driver gets back what was not delivered
    UnlockConnector {
        /// The number on the connector's label
        connector: u16,
    },
}

pub fn run_command(config: &ChargerConfig, command: Command) -> anyhow::Result<ExitCode> {
    let (message, request) = match command {
        Command::ResetStation { station, hard } => (
            format!("Station {station} has accepted the reset."),
            MaintenanceRequest::ResetStation { station_id: station, is_hard: hard },
        ),
        Command::UnlockConnector { connector } => {
            (format!("Connector {connector} is unlocked."), MaintenanceRequest::UnlockConnector { connector })
        }
    };
    request_maintenance(&config.data_directory, &request)?;
    println!("{message}");
    Ok(ExitCode::SUCCESS)
}
