//! What a clerk decides about bank transactions and transfers.

use cowbridge_treasury::banking::{
    BankBalances, BankTransactionRow, BankTransactions, Decisions, Duplicates, Transfers,
};
use serde::{Deserialize, Serialize};

use crate::money::check_text;
use crate::{Command, Context};

/// Defines commands that change only the treasury, and so have a dry run.
macro_rules! define_decisions {
    ($($(#[$attribute:meta])* $name:ident { $($field:ident: $field_type:ty),* } -> $output:ty = |$books:ident, $time:ident| $body:expr;)*) => {$(
        $(#[$attribute])*
        #[derive(Deserialize, Serialize)]
        pub struct $name {
            $(pub $field: $field_type,)*
        }

        impl Command for $name {
            type Output = $output;
            const SUPPORTS_DRY_RUN: bool = true;

            fn run(self, context: &mut Context) -> anyhow::Result<$output> {
                let (Self { $($field),* }, $books, $time) = (self, &mut *context.books, context.time);
                Ok($body)
            }
        }
    )*};
}

/// Credits an unmatched payment to a member, moves an uncollected one, or charges a reversal back. With
/// `remembers_payer`, later payments from the same bank account match `member`.
#[derive(Deserialize, Serialize)]
pub struct AssignTransaction {
    pub id: String,
    pub member: String,
    pub remembers_payer: bool,
}

impl Command for AssignTransaction {
    type Output = BankTransactionRow;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let treasury = &context.books.treasury;
        if BankTransactions::new(treasury).get_transaction(&self.id)?.amount_minor < 0 {
            context.require_treasurer("charging a debit back to a member")?;
        }
        Ok(Decisions::new(treasury, context.time).assign_transaction(&self.id, &self.member, self.remembers_payer)?)
    }
}

/// Marks transactions as duplicates of `original_id`, or each of its likeliest candidate.
#[derive(Deserialize, Serialize)]
pub struct MergeTransactions {
    pub ids: Vec<String>,
    pub original_id: Option<String>,
}

impl Command for MergeTransactions {
    type Output = Vec<BankTransactionRow>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let treasury = &context.books.treasury;
        let (transactions, duplicates) = (BankTransactions::new(treasury), Duplicates::new(treasury, context.time));
        let rows = self.ids.iter().map(|id| transactions.get_transaction(id)).collect::<Result<Vec<_>, _>>()?;
        if !rows.iter().all(BankTransactionRow::has_possible_original) {
            context.require_treasurer("merging a transaction that is not a possible duplicate of another")?;
        }
        let merge_row = |row: BankTransactionRow| match transactions.get_transaction(&row.id)? {
            // An earlier merge of this request has settled it.
            current if current.state != row.state => Ok(current),
            _ => duplicates.merge_transaction(&row.id, self.original_id.as_deref()),
        };
        Ok(rows.into_iter().map(merge_row).collect::<Result<_, _>>()?)
    }
}

define_decisions! {
    /// Sends an unmatched payment back with the next payment file.
    ReturnTransaction { id: String } -> BankTransactionRow = |books, time| {
        books.require_all_records()?;
        Decisions::new(&books.treasury, time).return_transaction(&id)?
    };

    /// Marks an unmatched transaction as no member's money.
    DismissTransaction { id: String, reason: String } -> BankTransactionRow = |books, time| {
        check_text("reason", &reason)?;
        Decisions::new(&books.treasury, time).dismiss_transaction(&id, &reason)?
    };

    /// Books possible duplicates as transactions of their own.
    SeparateTransactions { ids: Vec<String> } -> Vec<BankTransactionRow> = |books, time| {
        let duplicates = Duplicates::new(&books.treasury, time);
        ids.iter().map(|id| duplicates.separate_transaction(id)).collect::<Result<_, _>>()?
    };

    /// Makes a part of an unmatched transaction one of its own, and returns that.
    SplitTransaction { id: String, part_minor: i64 } -> BankTransactionRow = |books, time| {
        Duplicates::new(&books.treasury, time).split_transaction(&id, part_minor)?
    };

    /// Books a debit as the reversal of a credit, or as the execution of a payment file or a transfer.
    LinkDebit { id: String, target_id: String } -> BankTransactionRow = |books, time| {
        Decisions::new(&books.treasury, time).link_debit(&id, &target_id)?
    };

    /// Takes back the last booking of a transaction.
    UndoDecision { id: String } -> BankTransactionRow = |books, time| {
        Decisions::new(&books.treasury, time).undo_decision(&id)?
    };

    /// Makes the amounts of a payment file, a transfer or a reference of `MarkPaid` payable again. Returns their sum.
    RejectOrder { order_id: String, reason: String } -> i64 = |books, time| {
        check_text("reason", &reason)?;
        Decisions::new(&books.treasury, time).reject_order(&order_id, &reason)?
    };

    /// Books a payment file or a transfer as executed without a statement. Returns the sum.
    ConfirmOrder { order_id: String } -> i64 = |books, time| {
        Transfers::new(&books.treasury).confirm_order(&order_id, time)?
    };

    /// Accepts the difference from the bank's balance that ends on `last_date`.
    AcceptDifference { last_date: String, reason: String } -> BankTransactionRow = |books, time| {
        check_text("reason", &reason)?;
        BankBalances::new(&books.treasury).accept_difference(&last_date, &reason, time)?
    };
}
