//! The treasurer's steps after a restore.

use anyhow::ensure;
use cowbridge_office::RecordRecovery;
use cowbridge_protocol::RecordNumber;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{
    Grant, HeldPayment, HeldPayments, LostTransfers, RestoreHold, Resumption, ReturnedGrants, Treasury,
};
use serde::{Deserialize, Serialize};

use crate::money::check_text;
use crate::{Command, Context, Query};

/// Keeps sums of transfers within 64 bits.
const MAX_TRANSFER_MINOR: i64 = 100_000_000_000;

/// Ends the hold that follows a restore, except that on payment files.
#[derive(Default, Deserialize, Serialize)]
pub struct Resume {
    /// Whether grants that still have no payment become make-goods. Otherwise they are an error.
    pub writes_off_unmatched: bool,
}

impl Command for Resume {
    type Output = Resumption;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Resumption> {
        context.books.refresh_if_complete(context.time)?;
        let resumption = RestoreHold::new(&context.books.treasury).end_hold(
            &context.books.office,
            self.writes_off_unmatched,
            context.time,
        )?;
        if !context.is_dry_run {
            RecordRecovery::new(&mut context.books.office).accept_records(context.time)?;
            context.books.refresh_if_complete(context.time)?;
        }
        Ok(resumption)
    }
}

/// Books what a payment file that a restore has lost paid to one host or member. An amount of 0 undoes it.
#[derive(Deserialize, Serialize)]
pub struct RecordLostTransfer {
    pub file_id: String,
    pub holder: AccountHolder,
    pub amount_minor: i64,
}

impl Command for RecordLostTransfer {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let Self { file_id, holder, amount_minor } = self;
        check_text("file ID", &file_id)?;
        ensure!((0..=MAX_TRANSFER_MINOR).contains(&amount_minor), "amount_minor={amount_minor} is out of range");
        Ok(LostTransfers::new(&context.books.treasury).record_lost_transfer(
            file_id.trim(),
            holder,
            amount_minor,
            context.time,
        )?)
    }
}

/// Ends the hold on payment files that follows a restore.
#[derive(Deserialize, Serialize)]
pub struct ConfirmPayouts;

impl Command for ConfirmPayouts {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        Ok(LostTransfers::new(&context.books.treasury).confirm_payouts()?)
    }
}

/// Returns whether payment files wait for [`ConfirmPayouts`].
#[derive(Deserialize, Serialize)]
pub struct GetPayoutHold;

impl Query for GetPayoutHold {
    type Output = bool;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<bool> {
        Ok(LostTransfers::new(treasury).are_payouts_held()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListHeldPayments;

impl Query for ListHeldPayments {
    type Output = Vec<HeldPayment>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(treasury.read_atomically(|| HeldPayments::new(treasury).list_payments())?)
    }
}

/// Lets members collect held payments, which the treasurer has found to be neither credited nor cancelled.
#[derive(Deserialize, Serialize)]
pub struct ReleasePayments {
    pub references: Vec<String>,
}

impl Command for ReleasePayments {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let payments = HeldPayments::new(&context.books.treasury);
        Ok(self.references.iter().try_for_each(|reference| payments.release_payment(reference))?)
    }
}

/// Matches a returned grant to a payment that was imported again under another reference.
#[derive(Deserialize, Serialize)]
pub struct MatchGrant {
    pub record: RecordNumber,
    pub reference: String,
}

impl Command for MatchGrant {
    type Output = Grant;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Grant> {
        let grants = ReturnedGrants::new(&context.books.treasury);
        Ok(grants.assign_grant(&context.books.office, self.record, &self.reference, context.time)?)
    }
}
