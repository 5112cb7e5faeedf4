//! How long entries have waited for finality, for which validators, and when each charger was last heard of. Only the
//! office keeps this.
//!
//! Every time is the office's own, so no charger's clock can hide or invent a stall. See
//! `journal/decisions/validators/alarms.md`.

mod charger_activity;
mod online_members;
mod pending_entries;
mod timeouts;
mod validator_lags;

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::{PlanConsent, PlanId};
use cowbridge_protocol::{ChargerId, DriverId, VotePhase};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::charger_activity::ActivityTable;
pub use self::charger_activity::ChargerActivity;
use self::online_members::OnlineMembers;
use self::pending_entries::PendingEntries;
pub use self::timeouts::Timeouts;
use self::validator_lags::ValidatorLags;
use crate::Replica;
use crate::consensus::{Committee, Consensus};
use crate::evidence::EvidenceStore;
use crate::replica::{LANE_COUNT, Lanes, combine_lanes};

const MONITOR_FILE: &str = "finality-monitor";
const MONITOR_VERSION: u16 = 3;
const DETAILS_FILE: &str = "finality-monitor-details";
const DETAILS_VERSION: u16 = 1;
const TRAFFIC_FILE: &str = "finality-monitor-traffic";
const TRAFFIC_VERSION: u16 = 1;
const SAVE_INTERVAL_S: u64 = 3_600;
/// The phases in the order in which a validator reaches them.
const PHASES: [VotePhase; VotePhase::COUNT] =
    [VotePhase::Echoed, VotePhase::Voted, VotePhase::Ratified, VotePhase::Accepted];

/// The entries of one valley that are held and not final. Convicted and retired logs do not count.
#[derive(Clone, Debug)]
pub struct FinalityStatus {
    pub valley: String,
    pub pending_entry_count: u64,
    pub oldest_entry: Option<PendingEntry>,
}

#[derive(Clone, Debug)]
pub struct PendingEntry {
    pub log: ChargerId,
    pub sequence: u32,
    pub arrival_time: i64,
    /// Those that are missing from the first phase of voting that has no quorum. Empty if the log has no plan yet.
    pub awaited_validators: Vec<ChargerId>,
}

/// The validators of one valley, under any plan that is in use, whose votes the office lacks. Empty at a charger.
#[derive(Clone, Debug, Default)]
pub struct AbsentValidators {
    /// They have not backed entries which the office has held for [`Timeouts::get_silence_s`] of traffic.
    pub silent: BTreeSet<ChargerId>,
    /// They owe a vote and their signatures are overdue, or the office has yet to learn anything about validators.
    pub unconfirmed: BTreeSet<ChargerId>,
}

#[derive(Default, Deserialize, Serialize)]
pub(crate) struct FinalityMonitor {
    pending_entries: PendingEntries,
    lags: ValidatorLags,
    activities: ActivityTable,
    #[serde(skip)]
    online_members: OnlineMembers,
    #[serde(skip)]
    has_unsaved_contact: bool,
    #[serde(skip)]
    save_time: Option<i64>,
}

/// Returns the greatest length that `validator` claims on any of `phases`.
fn get_greatest_claims(
    committee: &Committee,
    validator: ChargerId,
    phases: &[VotePhase],
    batch: usize,
    replica: &Replica,
) -> Lanes {
    let claims = phases.iter().map(|&phase| committee.get_claimed_lengths(validator, phase, batch, replica));
    claims.fold(Lanes::default(), |greatest, lengths| combine_lanes(&greatest, &lengths, u32::max))
}

/// Returns the validators for which the first entry of `log` that is not final waits.
fn list_awaited_validators(committee: &Committee, replica: &Replica, log: ChargerId) -> Vec<ChargerId> {
    let (succession, final_plan) = (committee.get_succession(), replica.get_final_plan(log));
    if final_plan == PlanId::PENDING {
        return Vec::new();
    }
    let index = committee.get_log_index(log, replica.get_directory().get_valleys());
    let has_reached = |validator, phase| {
        let phases = &PHASES[PHASES.iter().position(|&other| other == phase).unwrap_or_default()..];
        get_greatest_claims(committee, validator, phases, index / LANE_COUNT, replica)[index % LANE_COUNT]
            > replica.get_final_length(log)
    };
    // A closed plan votes, and each later plan that has closed it ratifies. The first open plan then accepts.
    let (closed_plans, open_plans) = succession.split_plans();
    let open_plan = open_plans.iter().find(|plan| plan.plan >= final_plan).unwrap_or(succession.get_newest());
    let voting_plan = succession.find_plan(final_plan).unwrap_or(open_plan);
    let ratifiers = closed_plans.iter().filter(|plan| plan.is_ratifier && plan.plan > final_plan).chain([open_plan]);
    let mut steps = [(voting_plan, VotePhase::Echoed), (voting_plan, voting_plan.federation.get_vote_phase())]
        .into_iter()
        .chain(ratifiers.filter(|_| !voting_plan.is_open).map(|plan| (plan, VotePhase::Ratified)));
    let (plan, phase) = steps
        .find(|&(plan, phase)| !plan.federation.get_own_set().is_satisfied_by(&|id| has_reached(id, phase)))
        .unwrap_or((open_plan, VotePhase::Accepted));
    plan.federation.get_own_set().collect_nodes().into_iter().filter(|&id| !has_reached(id, phase)).collect()
}

/// For a register that starts anew if it is absent or damaged.
pub(crate) fn load_or_default<T: Default + DeserializeOwned>(
    disk: &dyn Disk,
    file: &str,
    version: u16,
) -> Result<T, StorageError> {
    match load_value(disk, file, version) {
        Err(StorageError::Corrupt { .. }) => Ok(T::default()),
        result => result.map(Option::unwrap_or_default),
    }
}

impl FinalityMonitor {
    /// Without an intact file, all ages start anew.
    pub fn open(disk: &dyn Disk) -> Result<Self, StorageError> {
        let mut monitor: Self = load_or_default(disk, MONITOR_FILE, MONITOR_VERSION)?;
        monitor.activities.details = load_or_default(disk, DETAILS_FILE, DETAILS_VERSION)?;
        (monitor.activities.timeouts, monitor.online_members) = load_or_default(disk, TRAFFIC_FILE, TRAFFIC_VERSION)?;
        Ok(monitor)
    }

    /// `time` is that of the start.
    pub fn resume(&mut self, replica: &Replica, time: i64) {
        let last_time = self.get_last_contact_time().unwrap_or(replica.get_directory().get_roster().start_time);
        if (time - last_time).abs() > self.get_typical_timeouts().signature_s {
            self.activities.mark_outdated(replica, time);
        }
    }

    pub fn record_contact(&mut self, consensus: &Consensus, replica: &Replica, evidence: &EvidenceStore, time: i64) {
        self.pending_entries.record_arrivals(replica, time);
        if let Some(signature_time) = self.activities.find_last_signature_time() {
            self.lags.skip_idle_time(signature_time, self.get_typical_timeouts(), time);
        }
        self.activities.record_signatures(replica, consensus.get_statements(), time);
        self.lags.record_contact(consensus.list_committees(), replica, evidence, &self.activities, time);
        self.has_unsaved_contact = true;
    }

    pub fn is_save_due(&self, time: i64) -> bool {
        self.activities.has_unsaved_consent
            || self.save_time.is_none_or(|save_time| time.abs_diff(save_time) >= SAVE_INTERVAL_S)
    }

    pub fn save_changes(&mut self, disk: &mut dyn Disk, time: i64) -> Result<(), StorageError> {
        if std::mem::take(&mut self.has_unsaved_contact) {
            (self.save_time, self.activities.has_unsaved_consent) = (Some(time), false);
            save_value(disk, DETAILS_FILE, DETAILS_VERSION, &self.activities.details)?;
            save_value(disk, TRAFFIC_FILE, TRAFFIC_VERSION, &(&self.activities.timeouts, &self.online_members))?;
            save_value(disk, MONITOR_FILE, MONITOR_VERSION, self)?;
        }
        Ok(())
    }

    pub fn get_last_contact_time(&self) -> Option<i64> {
        self.lags.get_last_contact_time()
    }

    pub fn get_charger_activities(&self) -> &BTreeMap<ChargerId, ChargerActivity> {
        self.activities.get_rows()
    }

    pub fn get_typical_timeouts(&self) -> Timeouts {
        self.activities.timeouts.get_typical_timeouts()
    }

    pub fn get_timeouts(&self, charger: ChargerId, replica: &Replica) -> Timeouts {
        self.activities.timeouts.get_timeouts(charger, replica.get_directory())
    }

    pub fn record_online_member(&mut self, driver: DriverId, time: i64) {
        self.online_members.record_member(driver, time);
    }

    pub fn count_daily_online_members(&self, time: i64) -> f64 {
        self.online_members.compute_daily_count(time)
    }

    pub fn get_plan_consents(&self) -> &BTreeMap<ChargerId, PlanConsent> {
        &self.activities.details.plan_consents
    }

    pub fn restore_plan_consent(&mut self, charger: ChargerId, minute: u32, consent: PlanConsent) {
        self.activities.store_plan_consent(charger, minute, consent);
    }

    pub fn find_absent_validators(&self, committee: &Committee, replica: &Replica) -> AbsentValidators {
        let is_overdue =
            |id: &ChargerId| self.activities.get_rows().get(id).is_some_and(|it| it.overdue_time.is_some());
        let unconfirmed = match self.lags.list_lagging_validators(committee, replica) {
            Some(validators) => validators.into_iter().filter(is_overdue).collect(),
            None if self.activities.has_missed_signatures()
                && replica.list_log_ids().any(|log| replica.get_held_length(log) > 0) =>
            {
                committee.list_members().map(|(id, _)| id).collect()
            }
            None => BTreeSet::new(),
        };
        AbsentValidators {
            silent: self.lags.collect_silent_validators(committee, replica, &self.activities.timeouts),
            unconfirmed,
        }
    }

    pub fn get_status(&self, committee: &Committee, replica: &Replica, evidence: &EvidenceStore) -> FinalityStatus {
        let valley = replica.get_directory().get_valleys().get_valley(committee.get_valley());
        let logs = valley.logs.iter().copied().filter(|&log| evidence.is_active(log, replica));
        let count_pending = |log| u64::from(replica.get_held_length(log) - replica.get_final_length(log));
        let find_arrival = |log| Some((self.pending_entries.find_oldest_arrival_time(log, replica)?, log));
        FinalityStatus {
            valley: valley.name.clone(),
            pending_entry_count: logs.clone().map(count_pending).sum(),
            oldest_entry: logs
                .filter_map(find_arrival)
                .min()
                .and_then(|(_, log)| self.find_pending_entry(log, committee, replica)),
        }
    }

    pub fn find_arrival_time(&self, log: ChargerId, replica: &Replica) -> Option<i64> {
        self.pending_entries.find_oldest_arrival_time(log, replica)
    }

    fn find_pending_entry(&self, log: ChargerId, committee: &Committee, replica: &Replica) -> Option<PendingEntry> {
        Some(PendingEntry {
            log,
            sequence: replica.get_final_length(log),
            arrival_time: self.find_arrival_time(log, replica)?,
            awaited_validators: list_awaited_validators(committee, replica, log),
        })
    }
}
