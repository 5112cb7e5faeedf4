//! The treasurer's steps after a restore.

use anyhow::ensure;
use cowbridge_office::{Alarm, AlarmKind, RecordRecovery, RecordStatus};
use cowbridge_protocol::RecordNumber;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{
    BulkDecision, DAY_S, DecisionKind, Grant, Grants, HeldPayment, HeldPayments, LostDecisions, LostTransfers,
    OwedGrant, RestoreHold, RestorePhase, RestoreStatus, Resumption, ReturnedGrants, Treasury,
};
use jiff::civil::{Date, Time};
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};

use crate::money::check_text;
use crate::{Command, Context, Query};

/// Keeps sums of transfers within 64 bits.
const MAX_TRANSFER_MINOR: i64 = 100_000_000_000;

#[derive(Deserialize, Serialize)]
pub struct GetRestoreStatus;

impl Query for GetRestoreStatus {
    type Output = RestoreStatus;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<RestoreStatus> {
        Ok(treasury.read_atomically(|| RestoreStatus::load(treasury))?)
    }
}

/// The hold itself has the alarm [`AlarmKind::OfficeHeld`].
pub(crate) fn list_restore_alarms(treasury: &Treasury) -> anyhow::Result<Vec<Alarm>> {
    let RestoreStatus { phase, unconfirmed_decisions, held_payment_count, owed_grant_count, .. } =
        RestoreStatus::load(treasury)?;
    let restore_message = match unconfirmed_decisions.first() {
        Some(kind) => Some(format!("The restore may have lost decisions. Enter again: {}", kind.get_description())),
        None if phase == RestorePhase::Resumed || phase != RestorePhase::Held && held_payment_count > 0 => {
            Some(format!("{held_payment_count} payments wait for the treasurer; see `office restore-status`"))
        }
        None => None,
    };
    let debt_message = (owed_grant_count > 0).then(|| {
        format!("Members owe {owed_grant_count} grants that came back after a release or a reversal; see `office owed-grants`")
    });
    let alarms = [(AlarmKind::RestoreUnfinished, restore_message), (AlarmKind::GrantsOwed, debt_message)].into_iter();
    Ok(alarms.filter_map(|(kind, message)| Some(Alarm { kind, subject: "office".into(), message: message? })).collect())
}

/// Sets the last date on which the lost office can have worked. Payments that were booked up to it wait.
#[derive(Deserialize, Serialize)]
pub struct ConfirmRestoreDate {
    pub date: Date,
}

impl Command for ConfirmRestoreDate {
    type Output = RestoreStatus;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<RestoreStatus> {
        let day = Offset::UTC.to_timestamp(self.date.to_datetime(Time::midnight()))?.as_second().div_euclid(DAY_S);
        context.books.store_records(context.time)?;
        RestoreHold::new(&context.books.treasury).confirm_restore_day(day, context.time)?;
        Ok(RestoreStatus::load(&context.books.treasury)?)
    }
}

/// Takes the treasurer's word that the lost decisions of `kinds` have been entered again. Returns the other kinds.
#[derive(Deserialize, Serialize)]
pub struct ConfirmDecisions {
    pub kinds: Vec<DecisionKind>,
}

impl Command for ConfirmDecisions {
    type Output = Vec<DecisionKind>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let decisions = LostDecisions::new(&context.books.treasury);
        decisions.confirm_decisions(&self.kinds)?;
        Ok(decisions.list_unconfirmed_kinds()?)
    }
}

/// Ends the hold that follows a restore, except that on payments and payment files.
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
        Ok(self.references.iter().try_for_each(|reference| payments.release_payment(reference, context.time))?)
    }
}

/// Like [`ReleasePayments`], for every payment that waits only because it may be from before the restore.
#[derive(Default, Deserialize, Serialize)]
pub struct ReleaseAllPayments {
    /// Whether records that the office knows to be missing are taken as lost for good. Otherwise they are an error.
    pub ignores_missing_records: bool,
}

impl Command for ReleaseAllPayments {
    type Output = BulkDecision;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<BulkDecision> {
        context.books.require_all_records()?;
        context.books.refresh_if_complete(context.time)?;
        let release = HeldPayments::new(&context.books.treasury).release_all_payments(context.time)?;
        let missing_count = RecordStatus::new(&context.books.office).count_abandoned_records();
        ensure!(
            missing_count == 0 || release.payment_count == 0 || self.ignores_missing_records,
            "{missing_count} records of the lost office have not come back, and may be grants for these payments; wait \
             for them, or pass --ignore-missing-records"
        );
        Ok(release)
    }
}

/// Matches a returned grant to a payment that was imported again under another reference.
#[derive(Deserialize, Serialize)]
pub struct MatchGrant {
    pub record: RecordNumber,
    pub reference: String,
    /// The part of the payment that has repaid a debt. It is required if the grant is for another amount.
    #[serde(default)]
    pub repaid_minor: Option<i64>,
}

impl Command for MatchGrant {
    type Output = Grant;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Grant> {
        let grants = ReturnedGrants::new(&context.books.treasury);
        Ok(grants.assign_grant(&context.books.office, self.record, &self.reference, self.repaid_minor, context.time)?)
    }
}

/// Like [`MatchGrant`], for every held payment that has a suggested grant.
#[derive(Deserialize, Serialize)]
pub struct MatchSuggestedGrants;

impl Command for MatchSuggestedGrants {
    type Output = BulkDecision;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<BulkDecision> {
        context.books.refresh_if_complete(context.time)?;
        Ok(HeldPayments::new(&context.books.treasury).match_suggested_grants(&context.books.office, context.time)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListOwedGrants;

impl Query for ListOwedGrants {
    type Output = Vec<OwedGrant>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Grants::new(treasury).list_owed_grants(None)?)
    }
}
