//! Backups, the mirror and recovery.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::restore::{Restore, RestoreReport, Resume, create_empty_treasury, restore_office};
use serde_json::json;

use super::output::Output;
use super::{Client, parse_absolute_path, start_spinner};
use crate::units::format_time;

const HOLD_ADVICE: &str = "Changes since then may be lost. New top-ups work at once. Enter prices, voids and retirements \
    again, import the member and bank files again, and let phones bring the records back. Then run `office resume`.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the ledger, the treasury database and the encrypted key to a new directory
    Backup {
        /// It must be empty or absent. It will hold members' names and movements
        #[arg(value_parser = parse_absolute_path)]
        output_directory: PathBuf,
        #[command(flatten)]
        passphrase: PassphraseOption,
    },
    /// Write a backup to another disk, and write every later record and change there before it takes effect
    Mirror {
        /// It must be empty or absent
        #[arg(value_parser = parse_absolute_path, required_unless_present = "stop")]
        output_directory: Option<PathBuf>,
        /// Go on without a mirror
        #[arg(long, conflicts_with = "output_directory")]
        stop: bool,
        #[command(flatten)]
        passphrase: PassphraseOption,
    },
    /// Print the passphrase of the key in backups. Keep it on paper, away from the office and its backups
    Passphrase,
    /// Restore the office, here or on a new machine. It keeps a treasury database that is newer than the backup's
    Restore {
        /// Directories written by `office backup` or `office mirror`. The newest of each part is restored
        #[arg(required_unless_present = "empty_treasury")]
        backup_directories: Vec<PathBuf>,
        #[command(flatten)]
        passphrase: PassphraseOption,
        /// Replace the treasury database if it is damaged
        #[arg(long)]
        replace_treasury: bool,
        /// Start with an empty treasury database, if it is lost and there is no backup
        #[arg(long, conflicts_with = "backup_directories")]
        empty_treasury: bool,
    },
    /// Confirm that lost records have come back, which ends the hold on replacements, refunds and old payments
    Resume {
        /// Book the grants that still have no payment as make-goods
        #[arg(long)]
        write_off_unmatched: bool,
    },
}

#[derive(clap::Args)]
pub struct PassphraseOption {
    /// A file with the key's passphrase. Without it, a backup uses the one that `office passphrase` prints
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseOption {
    fn read_passphrase(&self) -> anyhow::Result<Option<String>> {
        let Some(path) = &self.passphrase_file else { return Ok(None) };
        Ok(Some(fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?.trim().into()))
    }

    fn describe_key(&self) -> &'static str {
        match self.passphrase_file {
            Some(_) => "A new machine needs your passphrase for the key.",
            None => "A new machine needs the passphrase that `office passphrase` prints; keep it on paper.",
        }
    }
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Backup { output_directory: path, passphrase } => {
            client.call(BackUp { output_directory: path.clone(), passphrase: passphrase.read_passphrase()? })?;
            Output::new(&json!({ "backup": path }), format!("Wrote {}. {}", path.display(), passphrase.describe_key()))
        }
        Command::Mirror { output_directory: Some(path), passphrase, .. } => {
            client.call(SetMirror(Some(BackUp {
                output_directory: path.clone(),
                passphrase: passphrase.read_passphrase()?,
            })))?;
            Output::new(
                &json!({ "mirror": path }),
                format!("Mirroring to {}. {}", path.display(), passphrase.describe_key()),
            )
        }
        Command::Mirror { output_directory: None, .. } => {
            client.call(SetMirror(None))?;
            Output::new(&json!({ "mirror": null }), "The office has no mirror".into())
        }
        Command::Passphrase => {
            let passphrase = client.call(GetPassphrase)?;
            Output::new(&json!({ "passphrase": passphrase }), passphrase)
        }
        Command::Restore { empty_treasury: true, .. } => {
            create_empty_treasury(client.get_directory()?)?;
            Output::new(
                &json!({ "is_held": true }),
                format!("The treasury database is as at the founding. {HOLD_ADVICE}"),
            )
        }
        Command::Restore { backup_directories: sources, passphrase, replace_treasury, .. } => {
            let request = Restore {
                sources,
                passphrase: passphrase.read_passphrase()?,
                replaces_damaged_treasury: replace_treasury,
            };
            let _spinner = start_spinner("checking and copying the backup");
            describe_restore(&restore_office(client.get_directory()?, &request)?)
        }
        Command::Resume { write_off_unmatched } => {
            let report = client.call(Resume { writes_off_unmatched: write_off_unmatched })?;
            let text = format!(
                "Resumed. {} payments from before the restore can now be collected, and {} grants became make-goods.",
                report.released_payment_count, report.written_off_count
            );
            Output::new(&report, text)
        }
    })
}

fn describe_restore(report: &RestoreReport) -> Output {
    let mut lines = vec![format!(
        "Restored the ledger of {}. Run `office serve` until phones have brought the rest.",
        format_time(report.time)
    )];
    lines
        .extend(report.is_key_restored.then(|| "Restored the office's key. Never start the old machine again.".into()));
    lines.push(match (report.is_treasury_restored, report.is_held) {
        (false, _) => "Kept the treasury database, which is at least as new as the backup's.".into(),
        (true, false) => "Restored the treasury database and all records from the mirror.".into(),
        (true, true) => format!("Restored the backup's treasury database. {HOLD_ADVICE}"),
    });
    lines.extend(report.mirror.iter().map(|path| format!("The mirror is {}.", path.display())));
    lines.push(format!("Replaced files are in {}.", report.replaced_directory.display()));
    Output::new(report, lines.join("\n"))
}
