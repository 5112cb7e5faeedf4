//! Backups, the mirror and recovery.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::restore::{
    ConfirmPayouts, MatchGrant, RecordLostTransfer, ReleasePayments, Restore, RestoreReport, Resume,
    create_empty_treasury, restore_office,
};
use cowbridge_protocol::RecordNumber;
use cowbridge_treasury::RevokedAccess;
use cowbridge_treasury::banking::AccountHolder;
use serde_json::json;

use super::output::Output;
use super::{Client, parse_absolute_path, start_spinner};
use crate::units::format_time;

const HOLD_ADVICE: &str = "Changes since then may be lost. Desk top-ups, and payments that the bank books from \
    tomorrow on, work at once. Earlier payments and all payment files wait for these steps:
  1. Enter again the prices, members, hosts, bank accounts, blocks and retirements since the backup.
     Repeat a charger's payout corrections and host changes in their original order.
  2. Import the bank files again, and repeat the assignments, voids, chargebacks, make-goods and desk top-ups.
  3. Run `office lost-transfer` for each transfer that was ordered since the backup, executed or not.
  4. Let phones bring the records back, and run `office resume`.
  5. Repeat the refunds, decisions on late sales and closes of periods, and run `office confirm-payouts`.";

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
    /// Match a grant of `unmatched-grants` or `held-payments` to its payment, if that was imported again under another reference
    MatchGrant { record: RecordNumber, reference: String },
    /// Let members collect payments of `held-payments` that the lost office has neither credited nor cancelled
    ReleasePayments {
        #[arg(required = true)]
        references: Vec<String>,
    },
    /// Book a transfer of a payment file that a restore has lost. The payee's next transfers are lower by its amount
    #[command(group = clap::ArgGroup::new("holder").required(true))]
    LostTransfer {
        /// The file's message ID, as the bank shows it
        file_id: String,
        /// The host who was paid
        #[arg(long, group = "holder")]
        payee: Option<String>,
        /// The member who was refunded
        #[arg(long, group = "holder")]
        member: Option<String>,
        /// The amount is the bank's charges for the file, where its statement does not itemize them
        #[arg(long, group = "holder")]
        charges: bool,
        /// It replaces an earlier amount for this file and payee
        #[arg(long)]
        amount_minor: i64,
    },
    /// Confirm that the books have every transfer and bank account since the backup, which allows payment files again
    ConfirmPayouts,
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
            let unmarked_mirror = client.call(SetMirror(Some(BackUp {
                output_directory: path.clone(),
                passphrase: passphrase.read_passphrase()?,
            })))?;
            let text = format!("Mirroring to {}. {}", path.display(), passphrase.describe_key());
            describe_mirror(Some(path), unmarked_mirror, text)
        }
        Command::Mirror { output_directory: None, .. } => {
            describe_mirror(None, client.call(SetMirror(None))?, "The office has no mirror".into())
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
                "Resumed. {} payments from before the restore can now be collected, and {} grants became make-goods.{}",
                report.released_payment_count,
                report.written_off_count,
                describe_held_payments(report.held_payment_count as usize)
            );
            Output::new(&report, text)
        }
        Command::MatchGrant { record, reference } => {
            let text = format!("Matched record {record} to payment {reference}");
            Output::new(&client.call(MatchGrant { record, reference })?, text)
        }
        Command::ReleasePayments { references } => {
            let count = references.len();
            client.call(ReleasePayments { references })?;
            Output::new(&json!({ "released_payment_count": count }), format!("Released {count} payments"))
        }
        Command::LostTransfer { file_id, payee, member, charges, amount_minor } => {
            let holder = member.map(AccountHolder::Member).or(payee.map(AccountHolder::Host));
            let holder = holder.or(charges.then_some(AccountHolder::Cooperative)).expect("clap requires a holder");
            let report = json!({ "file_id": file_id, "holder": holder, "amount_minor": amount_minor });
            client.call(RecordLostTransfer { file_id, holder, amount_minor })?;
            Output::new(&report, if charges { "Noted the charges" } else { "Booked the transfer" }.into())
        }
        Command::ConfirmPayouts => {
            client.call(ConfirmPayouts)?;
            Output::new(&json!({ "are_payouts_held": false }), "Payment files can be written again".into())
        }
    })
}

/// Returns a further line of text, or nothing if `count` is 0.
pub fn describe_held_payments(count: usize) -> String {
    match count {
        0 => String::new(),
        _ => format!("\n{count} payments may be from before the restore, and wait; see `office held-payments`"),
    }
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
