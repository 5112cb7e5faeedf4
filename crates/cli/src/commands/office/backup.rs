//! Backups, the mirror and restores.

use std::fs;
use std::io::{IsTerminal, stdout};
use std::path::PathBuf;

use anyhow::Context;
use cowbridge_office::WATERMARK_DELAY_S;
use cowbridge_office_service::backup::{BackUp, MirrorChange, SetMirror};
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::restore::{Restore, RestoreReport, create_empty_treasury, restore_office};
use cowbridge_runtime::get_unix_time;
use cowbridge_treasury::RevokedAccess;
use serde_json::json;

use super::output::Output;
use super::recovery::HOLD_ADVICE;
use super::{Client, parse_absolute_path, start_spinner};
use crate::units::format_time;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write an encrypted copy of the ledger, the treasury database and the key to a new directory
    Backup {
        /// It must be empty or absent
        #[arg(value_parser = parse_absolute_path)]
        output_directory: PathBuf,
        #[command(flatten)]
        passphrase: PassphraseOption,
    },
    /// Copy the office to another disk, and write every later record and change there before it takes effect
    Mirror {
        /// It must be empty or absent. Like the office's own directory, it holds members' names and movements unencrypted
        #[arg(value_parser = parse_absolute_path, required_unless_present = "stop")]
        output_directory: Option<PathBuf>,
        /// Go on without a mirror
        #[arg(long, conflicts_with = "output_directory")]
        stop: bool,
        #[command(flatten)]
        passphrase: PassphraseOption,
    },
    /// Print the passphrase of backups. Keep it on paper, away from the office and its backups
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
}

#[derive(clap::Args)]
pub struct PassphraseOption {
    /// A file with the passphrase. Without it, a backup uses the one that `office passphrase` prints
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseOption {
    fn read_passphrase(&self) -> anyhow::Result<Option<String>> {
        let Some(path) = &self.passphrase_file else { return Ok(None) };
        Ok(Some(fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?.trim().into()))
    }

    /// Appends what a restore needs. The passphrase opens the office's key, so only a terminal shows it: a redirected
    /// output may be a log, or lie beside the backup.
    fn append_advice(&self, unseen_passphrase: Option<String>, mut output: Output) -> Output {
        output.json["is_passphrase_unseen"] = unseen_passphrase.is_some().into();
        output.text += &match unseen_passphrase {
            Some(passphrase) if stdout().is_terminal() => format!(
                "\nA new machine needs this passphrase: {passphrase}\nKeep it on paper, away from the office and its \
                 backups. Then run `office passphrase` once, which clears the alarm `passphrase_unseen`."
            ),
            Some(_) => "\nA new machine cannot restore it without the passphrase, which nobody has asked for yet. Run \
                        `office passphrase` now, and keep its output on paper."
                .into(),
            None if self.passphrase_file.is_some() => "\nA new machine needs your passphrase.".into(),
            None => "\nA new machine needs the passphrase that `office passphrase` prints; keep it on paper.".into(),
        };
        output
    }
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Backup { output_directory: path, passphrase } => {
            let unseen_passphrase =
                client.call(BackUp { output_directory: path.clone(), passphrase: passphrase.read_passphrase()? })?;
            let output = Output::new(&json!({ "backup": path }), format!("Wrote {}.", path.display()));
            passphrase.append_advice(unseen_passphrase, output)
        }
        Command::Mirror { output_directory: Some(path), passphrase, .. } => {
            let MirrorChange { unmarked_mirror, unseen_passphrase } = client.call(SetMirror(Some(BackUp {
                output_directory: path.clone(),
                passphrase: passphrase.read_passphrase()?,
            })))?;
            let text = format!("Mirroring to {}.", path.display());
            passphrase.append_advice(unseen_passphrase, describe_mirror(Some(path), unmarked_mirror, text))
        }
        Command::Mirror { output_directory: None, .. } => {
            describe_mirror(None, client.call(SetMirror(None))?.unmarked_mirror, "The office has no mirror".into())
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
    })
}

fn describe_mirror(mirror: Option<PathBuf>, unmarked_mirror: Option<PathBuf>, mut text: String) -> Output {
    if let Some(path) = &unmarked_mirror {
        text += &format!(
            "\nThe previous mirror at {} is unreachable or may be another office's, so it is not marked as stopped, and a \
             restore could take it for current. Take a backup now, and delete that mirror unless another office uses it.",
            path.display()
        );
    }
    Output::new(&json!({ "mirror": mirror, "unmarked_mirror": unmarked_mirror }), text)
}

fn describe_restore(report: &RestoreReport) -> Output {
    let ledger = match report.is_ledger_restored {
        true => format!("Restored the ledger of {}.", format_time(report.time)),
        false => "No backup has a newer intact ledger than the office.".into(),
    };
    let mut lines = vec![format!("{ledger} Run `office serve` until phones have brought the rest.")];
    // No backup has the watermarks that were signed after it.
    let may_be_too_old = report.is_ledger_restored && get_unix_time().abs_diff(report.time) >= WATERMARK_DELAY_S;
    lines.extend(report.backup_too_old.as_ref().map(|message| format!("{message}.")).or(may_be_too_old.then(|| {
        "This ledger is over a week old. If a later backup exists, restore again with it: chargers may have pruned what \
         this one lacks."
            .into()
    })));
    lines
        .extend(report.is_key_restored.then(|| "Restored the office's key. Never start the old machine again.".into()));
    lines.push(match (report.is_treasury_restored, report.is_held) {
        (false, false) => "Kept the treasury database, which is at least as new as the backup's.".into(),
        (false, true) => format!("Kept the treasury database, which is on hold after a restore. {HOLD_ADVICE}"),
        (true, false) => "Restored the treasury database and all records from the mirror.".into(),
        (true, true) => format!("Restored the backup's treasury database. {HOLD_ADVICE}"),
    });
    if let Some(time) = report.last_change_time.filter(|_| report.are_payouts_held && !report.is_held) {
        lines.push(format!(
            "Its last change was at {}. If the office has worked since, the mirror was stale: enter those changes again, \
             and book each later transfer with `office lost-transfer`. Payment files wait for `office confirm-payouts`.",
            format_time(time)
        ));
    }
    lines.extend(report.diverged_sources.iter().map(|path| {
        format!(
            "Left out the treasury database of {}, which has another, earlier history. To use it instead, move the \
             office's `treasury` directory away and name only that one.",
            path.display()
        )
    }));
    lines.extend(
        report
            .skipped_sources
            .iter()
            .map(|source| format!("Left out {}, and used another source: {}.", source.path.display(), source.reason)),
    );
    lines.extend(report.damaged_files.iter().map(|path| format!("Left out {}, which is damaged.", path.display())));
    lines.extend(report.missing_files.iter().map(|path| {
        format!("Before `office serve`, provide {}, or move app.toml away to start without the app.", path.display())
    }));
    lines.extend(report.mirror_owner.iter().map(|path| {
        format!(
            "This copy has no mirror: the mirror stays with the office in {}. Use only one of the two.",
            path.display()
        )
    }));
    let RevokedAccess { invitation_count, staff } = &report.revoked_access;
    if *invitation_count > 0 {
        lines.push(format!(
            "Cancelled {invitation_count} invitations, which may have been used. Invite again after step 4."
        ));
    }
    if !staff.is_empty() {
        lines.push(
            "Disabled the console accounts, which have the backup's passwords. Enable those that are still valid:"
                .into(),
        );
    }
    lines.extend(
        staff.iter().filter_map(|account| {
            Some(format!("  office staff set-role {} {}", account.login, account.role?.get_name()))
        }),
    );
    lines.extend(report.mirror.iter().map(|path| format!("The mirror is {}.", path.display())));
    lines.push(format!("Replaced files are in {}.", report.replaced_directory.display()));
    Output::new(report, lines.join("\n"))
}
