//! What the office does by itself, in which order, and what a hold suspends. `office serve` and the replays share it.

use crate::{
    AllowancePlanner, Conflict, LedgerKeyChanger, LogStarter, Office, OfficeError, OutageAnnouncer, PlanPublisher,
    RecordRecovery, RecordStatus, ReleasePublisher, Replacement, Replacements, SettlementReport, Settlements,
    ValidatorSets,
};

#[derive(Clone, Copy, Debug)]
pub struct Duty {
    pub name: &'static str,
    /// Whether it could count credit twice, or give a thief a new ledger key, while records are lost. Such a duty waits
    /// until the [`Hold`] ends, and until a restored ledger has the entries that were final before.
    needs_all_records: bool,
    pub kind: DutyKind,
}

/// All kinds but `Ledger` need what only the office's owner stores.
#[derive(Clone, Copy, Debug)]
pub enum DutyKind {
    Ledger(LedgerDuty),
    Retirements,
    /// From [`crate::ValidatorPlanner::prepare_planning`] to [`crate::ValidatorPlanner::publish_proposal`].
    Plans,
    Reports,
    /// Signs tariffs again for another base price, or for other rules of their time zone.
    Tariffs,
    Delivery,
    Checkpoint,
}

/// A duty that needs only the office's records and ledger.
#[derive(Clone, Copy, Debug)]
pub enum LedgerDuty {
    Replacements,
    Advances,
    Caps,
    Outages,
    Corrections,
    Releases,
    Validators,
    UrgentKeyChange,
    BatchedKeyChange,
}

const DUTIES: &[Duty] = &[
    Duty { name: "retirements", needs_all_records: true, kind: DutyKind::Retirements },
    Duty { name: "urgent key change", needs_all_records: false, kind: DutyKind::Ledger(LedgerDuty::UrgentKeyChange) },
    Duty { name: "batched key change", needs_all_records: true, kind: DutyKind::Ledger(LedgerDuty::BatchedKeyChange) },
    Duty { name: "outages", needs_all_records: true, kind: DutyKind::Ledger(LedgerDuty::Outages) },
    Duty { name: "replacements", needs_all_records: true, kind: DutyKind::Ledger(LedgerDuty::Replacements) },
    Duty { name: "advances", needs_all_records: true, kind: DutyKind::Ledger(LedgerDuty::Advances) },
    Duty { name: "caps", needs_all_records: true, kind: DutyKind::Ledger(LedgerDuty::Caps) },
    Duty { name: "corrections", needs_all_records: false, kind: DutyKind::Ledger(LedgerDuty::Corrections) },
    Duty { name: "validators", needs_all_records: true, kind: DutyKind::Ledger(LedgerDuty::Validators) },
    Duty { name: "releases", needs_all_records: true, kind: DutyKind::Ledger(LedgerDuty::Releases) },
    // Duties above read the office alone. Those below can read current reports.
    Duty { name: "reports", needs_all_records: false, kind: DutyKind::Reports },
    Duty { name: "plans", needs_all_records: true, kind: DutyKind::Plans },
    Duty { name: "tariffs", needs_all_records: true, kind: DutyKind::Tariffs },
    Duty { name: "delivery", needs_all_records: false, kind: DutyKind::Delivery },
    Duty { name: "checkpoint", needs_all_records: false, kind: DutyKind::Checkpoint },
];

/// Lists the duties of one round, in order.
pub fn list_duties(is_held: bool) -> impl Iterator<Item = Duty> {
    DUTIES.iter().copied().filter(move |duty| !(is_held && duty.needs_all_records))
}

/// Why records may be lost.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Hold {
    #[error(transparent)]
    Conflict(Conflict),
    #[error("the office lacks {missing_count} records that it has signed")]
    MissingRecords { missing_count: u64 },
    #[error("the office was restored, and may lack records that it has signed")]
    Restored,
    #[error("phones have brought {foreign_count} records that another copy of the office signed")]
    ForeignRecords { foreign_count: u64 },
}

#[derive(Debug)]
pub enum DutyOutcome {
    Replacements(Vec<Replacement>),
    Advances(SettlementReport),
    Caps {
        changed_count: usize,
    },
    Corrections,
    Outages,
    KeyChange {
        has_changed: bool,
    },
    Releases,
    /// `weakened_valleys` are those whose validators have lost half of their slack.
    Validators {
        weakened_valleys: Vec<String>,
    },
}

impl Office {
    /// `is_restored` is true from a restore without a mirror until the treasurer resumes.
    pub fn find_hold(&self, is_restored: bool) -> Option<Hold> {
        let status = RecordStatus::new(self);
        let (missing_count, foreign_count) = (status.count_missing_records(), status.count_foreign_records());
        match status.find_conflict() {
            Some(conflict) => Some(Hold::Conflict(conflict)),
            None if missing_count > 0 => Some(Hold::MissingRecords { missing_count }),
            None if is_restored => Some(Hold::Restored),
            None => (foreign_count > 0).then_some(Hold::ForeignRecords { foreign_count }),
        }
    }

    pub fn run_duty(&mut self, duty: LedgerDuty, time: i64) -> Result<DutyOutcome, OfficeError> {
        Ok(match duty {
            LedgerDuty::Replacements => {
                DutyOutcome::Replacements(Replacements::new(self).replace_stranded_credit(time)?)
            }
            LedgerDuty::Advances => DutyOutcome::Advances(Settlements::new(self).settle_advances(time)?),
            LedgerDuty::Caps => DutyOutcome::Caps { changed_count: AllowancePlanner::new(self).fit_allowances(time)? },
            LedgerDuty::Outages => OutageAnnouncer::new(self).review_outages(time).map(|()| DutyOutcome::Outages)?,
            LedgerDuty::Corrections => {
                RecordRecovery::new(self).sign_corrections(time).map(|_| DutyOutcome::Corrections)?
            }
            LedgerDuty::UrgentKeyChange => {
                DutyOutcome::KeyChange { has_changed: LedgerKeyChanger::new(self).sign_urgent_change(time)? }
            }
            LedgerDuty::BatchedKeyChange => {
                DutyOutcome::KeyChange { has_changed: LedgerKeyChanger::new(self).sign_batched_change(time)? }
            }
            LedgerDuty::Releases => {
                ReleasePublisher::new(self).withdraw_expired_files(time).map(|()| DutyOutcome::Releases)?
            }
            LedgerDuty::Validators => {
                LogStarter::new(self).start_logs(time)?;
                LogStarter::new(self).request_announcements(time)?;
                let weakened = ValidatorSets::new(self).list_validators().into_iter().filter(|row| row.needs_new_plan);
                PlanPublisher::new(self).close_plans(false, time)?;
                DutyOutcome::Validators { weakened_valleys: weakened.map(|row| row.valley).collect() }
            }
        })
    }
}
