//! What is left to do after a restore. The command line, the console and the alarms all show this.

use serde::{Deserialize, Serialize};

use crate::accounting::payments::{convert_to_local_day, format_day};
use crate::{
    DecisionKind, HeldPayments, HoldReason, LostDecisions, LostTransfers, MissingCredit, RestoreHold, RestorePhase,
    Result, Treasury,
};

#[derive(Debug, Deserialize, Serialize)]
pub struct RestoreStatus {
    pub phase: RestorePhase,
    /// Decisions from this date up to `restore_date` may be lost.
    pub backup_date: Option<String>,
    /// A payment that the bank has booked after it is new. It is unknown while the clock is before the backup.
    pub restore_date: Option<String>,
    pub unconfirmed_decisions: Vec<DecisionKind>,
    pub unmatched_grant_count: u32,
    pub held_payment_count: usize,
    /// Those of the held payments that a bulk release would release.
    pub releasable_payment_count: usize,
    /// Those of the held payments that have a suggested grant.
    pub suggested_match_count: usize,
    pub are_payouts_held: bool,
    /// The grants that members have come to owe in the open period.
    pub owed_grant_count: u32,
}

impl RestoreStatus {
    pub fn load(treasury: &Treasury) -> Result<Self> {
        let (hold, payments) =
            (RestoreHold::new(treasury).load_payment_hold()?, HeldPayments::new(treasury).list_payments()?);
        Ok(Self {
            phase: hold.phase,
            backup_date: hold.backup_time.map(|time| format_day(convert_to_local_day(time))),
            restore_date: hold.restore_day.map(format_day),
            unconfirmed_decisions: LostDecisions::new(treasury).list_unconfirmed_kinds()?,
            unmatched_grant_count: MissingCredit::new(treasury).count_unmatched_grants()?,
            held_payment_count: payments.len(),
            releasable_payment_count: payments.iter().filter(|payment| payment.reason == HoldReason::Restore).count(),
            suggested_match_count: payments.iter().filter(|payment| payment.is_suggested).count(),
            are_payouts_held: LostTransfers::new(treasury).are_payouts_held()?,
            owed_grant_count: treasury.query_row("SELECT count(*) FROM owed_grants WHERE period IN open_period", [])?,
        })
    }

    /// Returns whether a bulk release is possible, and has an effect.
    pub fn is_release_due(&self) -> bool {
        match self.phase {
            RestorePhase::Normal | RestorePhase::Held => false,
            RestorePhase::Resumed => true,
            RestorePhase::Released { .. } => self.releasable_payment_count > 0,
        }
    }
}
