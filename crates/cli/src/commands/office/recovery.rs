//! The treasurer's steps after a restore.

use cowbridge_office_service::restore::{ConfirmPayouts, MatchGrant, RecordLostTransfer, ReleasePayments, Resume};
use cowbridge_protocol::RecordNumber;
use cowbridge_treasury::banking::AccountHolder;
use serde_json::json;

use super::Client;
use super::output::Output;

pub const HOLD_ADVICE: &str = "Changes since then may be lost. Desk top-ups, and payments that the bank books from \
    tomorrow on, work at once. Earlier payments and all payment files wait for these steps:
  1. Enter again the prices, members, hosts, bank accounts, blocks and retirements since the backup.
     Repeat a charger's payout corrections and host changes in their original order.
  2. Import the bank files again, and repeat the assignments, voids, chargebacks, make-goods and desk top-ups.
  3. Run `office lost-transfer` for each transfer that was ordered since the backup, executed or not.
  4. Let phones bring the records back, and run `office resume`.
  5. Repeat the refunds, decisions on late sales and closes of periods, and run `office confirm-payouts`.";

#[derive(clap::Subcommand)]
pub enum Command {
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

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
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
