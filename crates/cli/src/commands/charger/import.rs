//! `cowbridge charger import`.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use cowbridge_charger_service::{ChargerConfig, import_bundle, query_live_state};
use indicatif::ProgressBar;
use serde_json::json;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file written by `charger export --bundle` at any charger of the cooperative
    bundle: PathBuf,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(config: &ChargerConfig, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let path = &arguments.bundle;
    ensure!(query_live_state(&config.data_directory)?.is_none(), "the charger is running; stop it first");
    // The service could not open the files that another user creates.
    let (directory, user_id) = (&config.secure_directory, nix::unistd::geteuid().as_raw());
    let owner_id = directory.metadata().with_context(|| format!("cannot access {}", directory.display()))?.uid();
    ensure!(
        owner_id == user_id,
        "{} belongs to user_id={owner_id}, not {user_id}; run the command with `sudo -u cowbridge`",
        directory.display()
    );
    let progress =
        ProgressBar::new(path.metadata().with_context(|| format!("cannot access {}", path.display()))?.len());
    let mut charger = config.open_charger()?;
    let summary = import_bundle(charger.get_node_mut(), path, |offset| progress.set_position(offset))?;
    progress.finish_and_clear();
    let status = charger.get_node().get_status();
    if arguments.json {
        let mut report = json!(summary);
        report["final_entry_count"] = status.final_entry_count.into();
        report["recovering_log_count"] = status.recovering_log_count.into();
        println!("{report:#}");
    } else {
        println!("Imported {} entries and {} records", summary.new_entry_count, summary.new_record_count);
        println!("{} of {} entries are final", status.final_entry_count, status.held_entry_count);
        if summary.skipped_entry_count > 0 {
            println!("Skipped {} entries that this charger cannot verify yet", summary.skipped_entry_count);
        }
        if status.recovering_log_count > 0 {
            println!("{} logs are still recovering; phones bring the rest", status.recovering_log_count);
        }
    }
    let invalid_count = summary.invalid_item_count;
    ensure!(invalid_count == 0, "{invalid_count} items of {} failed verification and were ignored", path.display());
    Ok(ExitCode::SUCCESS)
}
