//! `cowbridge office backup` and `office restore`.

use std::path::PathBuf;

use cowbridge_office_service::backup::{BackUp, restore_office};
use serde_json::json;

use super::output::Output;
use super::{Client, parse_absolute_path};
use crate::units::format_time;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the ledger and the treasury database to a new directory. The secure directory is left out
    Backup {
        /// It must be empty or absent. It will hold members' names and movements
        #[arg(value_parser = parse_absolute_path)]
        output_directory: PathBuf,
    },
    /// Replace the ledger by a backup. The secure directory must still be in place
    Restore {
        /// The directory written by `office backup`
        backup_directory: PathBuf,
        /// Also replace an existing treasury database. Members, payments and periods since the backup must be entered again
        #[arg(long)]
        replace_treasury: bool,
    },
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Backup { output_directory } => {
            client.call(BackUp { output_directory: output_directory.clone() })?;
            let text = format!("Wrote {}. It does not hold the office's key.", output_directory.display());
            Output::new(&json!({ "backup": output_directory }), text)
        }
        Command::Restore { backup_directory, replace_treasury } => {
            let report = restore_office(client.get_directory()?, &backup_directory, replace_treasury)?;
            let (time, directory) = (format_time(report.time), report.replaced_directory.display());
            Output::new(&report, format!("Restored the backup of {time}. Replaced files are in {directory}."))
        }
    })
}
