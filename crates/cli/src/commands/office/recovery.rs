//! The treasurer's steps after a restore.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use cowbridge_office_service::restore::{
    ConfirmDecisions, ConfirmPayouts, ConfirmRestoreDate, GetRestoreStatus, ListOwedGrants, MatchGrant,
    MatchSuggestedGrants, RecordLostTransfer, ReleaseAllPayments, ReleasePayments, Resume,
};
use cowbridge_protocol::RecordNumber;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{DecisionKind, OwedGrant, RestorePhase, RestoreStatus, format_decision_kinds};
use jiff::civil::Date;
use serde_json::json;

use super::Client;
use super::output::{Output, Table, format_energy};
use crate::units::format_time;

pub const HOLD_ADVICE: &str = "Changes since then may be lost. Desk top-ups, and payments that the bank books from \
    tomorrow on, work at once. Earlier payments and all payment files wait for you.
  1. Block again each phone that was reported lost since the backup: until then it can pay.
  2. Run `office restore-status`, which lists the other steps.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the steps that are left after a restore
    RestoreStatus,
    /// Set the last date on which the lost office worked. By default it is that of the restore, by this machine's clock
    ConfirmRestoreDate { date: Date },
    /// Confirm that you have entered again the decisions of these kinds since the backup. `restore-status` describes them
    ConfirmDecisions {
        #[arg(required = true, value_parser = PossibleValuesParser::new(DecisionKind::NAMES).try_map(|name| name.parse::<DecisionKind>()))]
        kinds: Vec<DecisionKind>,
    },
    /// Confirm that lost records have come back, which ends the hold on replacements and refunds. It releases no payment
    Resume {
        /// Book the grants that still have no payment as make-goods
        #[arg(long)]
        write_off_unmatched: bool,
    },
    /// Match a grant of `unmatched-grants` or `held-payments` to its payment, if their references or amounts differ
    MatchGrant {
        #[arg(required_unless_present = "suggested", requires = "reference")]
        record: Option<RecordNumber>,
        reference: Option<String>,
        /// If the amounts differ, the part of the payment that has repaid a debt. 0 if only the price was another
        #[arg(long)]
        repaid_minor: Option<i64>,
        /// Match every pair that `held-payments` suggests, because member and amount agree
        #[arg(long, conflicts_with_all = ["record", "repaid_minor"])]
        suggested: bool,
    },
    /// Let members collect payments of `held-payments` that the lost office has neither credited nor cancelled
    ReleasePayments {
        #[arg(required_unless_present = "all")]
        references: Vec<String>,
        /// Release all that wait only because they may be from before the restore. Undated payments are new from then on
        #[arg(long, conflicts_with = "references")]
        all: bool,
        /// Release them although the office knows of records that have not come back
        #[arg(long, requires = "all", conflicts_with = "references")]
        ignore_missing_records: bool,
    },
    /// List the grants that members owe, because they came back after their payment had been released or reversed
    OwedGrants,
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

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::RestoreStatus => describe_status(&client.call(GetRestoreStatus)?),
        Command::ConfirmRestoreDate { date } => describe_status(&client.call(ConfirmRestoreDate { date })?),
        Command::ConfirmDecisions { kinds } => {
            let unconfirmed = client.call(ConfirmDecisions { kinds })?;
            let text = match unconfirmed.is_empty() {
                true => "All kinds of decisions are confirmed".into(),
                false => format!("Confirmed. Still to enter again: {}", format_decision_kinds(&unconfirmed)),
            };
            Output::new(&json!({ "unconfirmed_decisions": unconfirmed }), text)
        }
        Command::Resume { write_off_unmatched } => {
            let report = client.call(Resume { writes_off_unmatched: write_off_unmatched })?;
            let mut text = format!("Resumed. {} grants became make-goods.", report.written_off_count);
            text.extend(report.restore_date.iter().map(|date| {
                format!("\nThe restore date is {date}. See `office restore-status` for the steps that are left")
            }));
            Output::new(&report, text + &describe_held_payments(report.held_payment_count as usize))
        }
        Command::MatchGrant { record: Some(record), reference: Some(reference), repaid_minor, .. } => {
            let text = format!("Matched record {record} to payment {reference}");
            Output::new(&client.call(MatchGrant { record, reference, repaid_minor })?, text)
        }
        Command::MatchGrant { .. } => {
            let report = client.call(MatchSuggestedGrants)?;
            let held = describe_held_payments(report.held_payment_count);
            Output::new(&report, format!("Matched {} payments{held}", report.payment_count))
        }
        Command::ReleasePayments { all: true, ignore_missing_records, .. } => {
            let report = client.call(ReleaseAllPayments { ignores_missing_records: ignore_missing_records })?;
            let (count, held_count) = (report.payment_count, report.held_payment_count);
            Output::new(
                &json!({ "released_payment_count": count, "released_minor": report.amount_minor, "held_payment_count": held_count }),
                format!("Released {count} payments{}", describe_held_payments(held_count)),
            )
        }
        Command::ReleasePayments { references, .. } => {
            let count = references.len();
            client.call(ReleasePayments { references })?;
            Output::new(&json!({ "released_payment_count": count }), format!("Released {count} payments"))
        }
        Command::OwedGrants => describe_owed_grants(&client.call(ListOwedGrants)?),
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

fn describe_status(status: &RestoreStatus) -> Output {
    let mut steps = Vec::from_iter(status.unconfirmed_decisions.iter().map(|kind| {
        format!(
            "{}: enter them again, then run `office confirm-decisions {}`.",
            kind.get_description(),
            kind.get_name()
        )
    }));
    let is_release_ahead = status.phase == RestorePhase::Held || status.is_release_due();
    let (releasable_count, other_count) =
        (status.releasable_payment_count, status.held_payment_count - status.releasable_payment_count);
    let other_steps = [
        (
            status.are_payouts_held,
            "Run `office lost-transfer` for each transfer that was ordered since the backup.".into(),
        ),
        (
            status.suggested_match_count > 0,
            format!(
                "Check the {} suggested matches of `office held-payments`, then run `office match-grant --suggested`.",
                status.suggested_match_count
            ),
        ),
        (
            status.unmatched_grant_count > 0,
            format!("Find the payments of {} grants; see `office unmatched-grants`.", status.unmatched_grant_count),
        ),
        (status.phase == RestorePhase::Held, "Let phones bring the records back, then run `office resume`.".into()),
        (
            is_release_ahead,
            format!("Run `office release-payments --all`, which now would release {releasable_count} payments."),
        ),
        (other_count > 0, format!("Match or release {other_count} payments one by one; see `office held-payments`.")),
        (status.are_payouts_held, "Run `office confirm-payouts`.".into()),
        (
            status.owed_grant_count > 0,
            format!("Members owe {} grants; see `office owed-grants`.", status.owed_grant_count),
        ),
    ];
    steps.extend(other_steps.into_iter().filter_map(|(is_due, step)| is_due.then_some(step)));
    let backup_date = status.backup_date.as_deref().unwrap_or("the founding");
    let mut lines = vec![match (status.phase, &status.restore_date) {
        (RestorePhase::Normal, _) => "The office has not been restored from a backup.".into(),
        (_, Some(date)) => format!(
            "Changes from {backup_date} to {date} may be lost. If the lost office worked after that, run `office confirm-restore-date`."
        ),
        (_, None) => format!(
            "Changes since {backup_date} may be lost. All payments wait until the office has run with a clock after that date."
        ),
    }];
    lines.extend(steps.iter().enumerate().map(|(index, step)| format!("{:>3}. {step}", index + 1)));
    lines.extend(steps.is_empty().then(|| "No step is left.".into()));
    Output::new(status, lines.join("\n"))
}

fn describe_owed_grants(grants: &[OwedGrant]) -> Output {
    let describe_grant = |grant: &OwedGrant| {
        let (member, reference, energy) =
            (grant.member.clone(), grant.reference.clone(), format_energy(grant.amount_wh));
        vec![
            format_time(grant.time),
            member,
            reference,
            energy,
            grant.value_minor.to_string(),
            grant.record.to_string(),
        ]
    };
    let columns = &["time", "member_id", "reference", "kwh", "value_minor", "record"];
    Output::new(&grants, Table { columns, rows: grants.iter().map(describe_grant).collect() }.format_text())
}
