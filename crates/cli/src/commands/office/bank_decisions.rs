//! What a clerk decides about bank transactions and transfers.

use cowbridge_office_service::bank_decisions::{
    AcceptDifference, AssignTransaction, ConfirmOrder, DismissTransaction, LinkDebit, MergeTransactions, RejectOrder,
    ReturnTransaction, SeparateTransactions, SplitTransaction, UndoDecision,
};
use cowbridge_treasury::banking::BankTransactionRow;

use super::Client;
use super::money::describe_amount;
use super::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Credit an unmatched payment to a member, move an uncollected one, or charge a reversal back
    Assign {
        id: String,
        member: String,
        /// Also match later payments from the same bank account to this member
        #[arg(long)]
        remember_payer: bool,
    },
    /// Send an unmatched payment back with the next payment file
    Return { id: String },
    /// Mark an unmatched transaction as no member's money
    Dismiss {
        id: String,
        #[arg(long)]
        reason: String,
    },
    /// Mark transactions as duplicates, so that each movement counts once
    Merge {
        #[arg(required = true)]
        ids: Vec<String>,
        /// The transaction that they repeat [default: the likeliest candidate of each]
        #[arg(long, value_name = "ID")]
        into: Option<String>,
    },
    /// Book possible duplicates as transactions of their own
    Separate {
        #[arg(required = true)]
        ids: Vec<String>,
    },
    /// Make a part of an unmatched transaction one of its own
    Split {
        id: String,
        /// The part in minor units, without a sign
        #[arg(long, value_name = "AMOUNT")]
        amount_minor: i64,
    },
    /// Book a debit as the reversal of a credit, or as the execution of a payment file or a transfer. A credit is
    /// marked as the return of a transfer
    Link { debit_id: String, target_id: String },
    /// Take back the last booking of a transaction
    Undo { id: String },
    /// Make the amounts of an order that the bank has not executed payable again
    Reject {
        /// A payment file, one of its transfers, or a reference of `mark-paid`
        order_id: String,
        #[arg(long)]
        reason: String,
    },
    /// Book a payment file or a transfer as executed, without a statement
    Confirm { order_id: String },
    /// Accept a difference from the bank's balance that no statement can explain
    AcceptDifference {
        /// The last day of the difference, from `bank balance`
        #[arg(value_name = "YYYY-MM-DD")]
        last_date: String,
        #[arg(long)]
        reason: String,
    },
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let describe_row = |row: BankTransactionRow| Output::new(&row, format_state(&row));
    let describe_rows = |rows: Vec<_>| Output::new(&rows, Vec::from_iter(rows.iter().map(format_state)).join("\n"));
    Ok(match command {
        Command::Assign { id, member, remember_payer } => {
            describe_row(client.call(AssignTransaction { id, member, remembers_payer: remember_payer })?)
        }
        Command::Return { id } => describe_row(client.call(ReturnTransaction { id })?),
        Command::Dismiss { id, reason } => describe_row(client.call(DismissTransaction { id, reason })?),
        Command::Merge { ids, into } => describe_rows(client.call(MergeTransactions { ids, original_id: into })?),
        Command::Separate { ids } => describe_rows(client.call(SeparateTransactions { ids })?),
        Command::Split { id, amount_minor } => {
            describe_row(client.call(SplitTransaction { id, part_minor: amount_minor })?)
        }
        Command::Link { debit_id, target_id } => describe_row(client.call(LinkDebit { id: debit_id, target_id })?),
        Command::Undo { id } => describe_row(client.call(UndoDecision { id })?),
        Command::Reject { order_id, reason } => {
            describe_amount(client, "Payable again:", client.call(RejectOrder { order_id, reason })?)?
        }
        Command::Confirm { order_id } => describe_amount(client, "Executed", client.call(ConfirmOrder { order_id })?)?,
        Command::AcceptDifference { last_date, reason } => {
            describe_row(client.call(AcceptDifference { last_date, reason })?)
        }
    })
}

fn format_state(row: &BankTransactionRow) -> String {
    let note = row.note.as_ref().map(|note| format!(". {note}")).unwrap_or_default();
    format!("{}: {}{note}", row.id, <&str>::from(row.state))
}
