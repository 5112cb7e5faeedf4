//! How long entries have waited for finality, for which validators, and when each charger was last heard of.
//!
//! Every time is the office's own, so no charger's clock can hide or invent a stall. See
//! `journal/decisions/validators/alarms.md`.

mod charger_activity;
mod online_members;
mod pending_arrivals;
mod timeouts;
mod validator_lags;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use cowbridge_fba::PlanConsent;
use cowbridge_node::{Node, NodeError, PlanStatus, Replica, ValleyVotes};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::{Disk, StorageError, load_or_default, save_value};
use serde::{Deserialize, Serialize};

use self::charger_activity::ActivityTable;
pub use self::charger_activity::ChargerActivity;
use self::online_members::OnlineMembers;
use self::pending_arrivals::PendingArrivals;
pub use self::timeouts::Timeouts;
use self::validator_lags::ValidatorLags;
use crate::Office;

const MONITOR_FILE: &str = "finality-monitor";
const MONITOR_VERSION: u16 = 3;
const DETAILS_FILE: &str = "finality-monitor-details";
const DETAILS_VERSION: u16 = 1;
const TRAFFIC_FILE: &str = "finality-monitor-traffic";
const TRAFFIC_VERSION: u16 = 1;
const SAVE_INTERVAL_S: u64 = 3_600;

/// The entries of one valley that are held and not final. Convicted and retired logs do not count.
#[derive(Clone, Debug)]
pub(crate) struct FinalityStatus {
    pub valley: String,
    pub pending_entry_count: u64,
    pub oldest_entry: Option<PendingEntry>,
}

#[derive(Clone, Debug)]
pub(crate) struct PendingEntry {
    pub log: ChargerId,
    pub sequence: u32,
    pub arrival_time: i64,
    /// Those that are missing from the first phase of voting that has no quorum. Empty if the log has no plan yet.
    pub awaited_validators: Vec<ChargerId>,
}

/// The validators of one valley, under any plan that is in use, whose votes the office lacks.
#[derive(Clone, Debug, Default)]
pub(crate) struct AbsentValidators {
    /// They have not backed entries which the office has held for [`Timeouts::get_silence_s`] of traffic.
    pub silent: BTreeSet<ChargerId>,
    /// They owe a vote and their signatures are overdue, or the office has yet to learn anything about validators.
    pub unconfirmed: BTreeSet<ChargerId>,
}

/// A valley's [`PlanStatus`], with the validators that the office misses.
#[derive(Clone, Debug)]
pub(crate) struct MonitoredPlan {
    status: PlanStatus,
    /// The silent ones of `absent_validators` that are in the quorum set.
    pub silent_validators: Vec<ChargerId>,
    pub absent_validators: AbsentValidators,
}

impl Deref for MonitoredPlan {
    type Target = PlanStatus;

    fn deref(&self) -> &PlanStatus {
        &self.status
    }
}

#[derive(Default, Deserialize, Serialize)]
pub struct FinalityMonitor {
    pending_arrivals: PendingArrivals,
    lags: ValidatorLags,
    activities: ActivityTable,
    #[serde(skip)]
    online_members: OnlineMembers,
    #[serde(skip)]
    has_unsaved_contact: bool,
    #[serde(skip)]
    save_time: Option<i64>,
}

impl FinalityMonitor {
    /// Without an intact file, all ages start anew.
    pub(crate) fn open(disk: &dyn Disk) -> Result<Self, StorageError> {
        let mut monitor: Self = load_or_default(disk, MONITOR_FILE, MONITOR_VERSION)?;
        monitor.activities.details = load_or_default(disk, DETAILS_FILE, DETAILS_VERSION)?;
        (monitor.activities.timeouts, monitor.online_members) = load_or_default(disk, TRAFFIC_FILE, TRAFFIC_VERSION)?;
        Ok(monitor)
    }

    /// Notes whether the office may have missed signatures between its last contact and its start at `time`.
    pub(crate) fn resume(&mut self, replica: &Replica, time: i64) {
        let last_time = self.get_last_contact_time().unwrap_or(replica.get_directory().get_roster().start_time);
        if (time - last_time).abs() > self.get_typical_timeouts().signature_s {
            self.activities.mark_outdated(replica, time);
        }
    }

    fn record_contact(&mut self, node: &Node, time: i64) {
        let replica = node.get_replica();
        self.pending_arrivals.record_arrivals(replica, time);
        if let Some(signature_time) = self.activities.find_last_signature_time() {
            self.lags.skip_idle_time(signature_time, self.get_typical_timeouts(), time);
        }
        self.activities.record_signatures(replica, node.get_statements(), time);
        self.lags.record_contact(node, &self.activities, time);
        self.has_unsaved_contact = true;
    }

    fn is_save_due(&self, time: i64) -> bool {
        self.activities.has_unsaved_consent
            || self.save_time.is_none_or(|save_time| time.abs_diff(save_time) >= SAVE_INTERVAL_S)
    }

    fn save_changes(&mut self, disk: &mut dyn Disk, time: i64) -> Result<(), StorageError> {
        if std::mem::take(&mut self.has_unsaved_contact) {
            (self.save_time, self.activities.has_unsaved_consent) = (Some(time), false);
            save_value(disk, DETAILS_FILE, DETAILS_VERSION, &self.activities.details)?;
            save_value(disk, TRAFFIC_FILE, TRAFFIC_VERSION, &(&self.activities.timeouts, &self.online_members))?;
            save_value(disk, MONITOR_FILE, MONITOR_VERSION, self)?;
        }
        Ok(())
    }

    /// Returns when the office last committed a phone's updates.
    pub fn get_last_contact_time(&self) -> Option<i64> {
        self.lags.get_last_contact_time()
    }

    /// Has a row for each charger whose signature the office held at a contact, or may have missed.
    pub fn get_charger_activities(&self) -> &BTreeMap<ChargerId, ChargerActivity> {
        self.activities.get_rows()
    }

    /// Returns how long the office waits for the median charger.
    pub fn get_typical_timeouts(&self) -> Timeouts {
        self.activities.timeouts.get_typical_timeouts()
    }

    pub(crate) fn record_online_member(&mut self, driver: DriverId, time: i64) {
        self.online_members.record_member(driver, time);
    }

    pub fn count_daily_online_members(&self, time: i64) -> f64 {
        self.online_members.compute_daily_count(time)
    }

    /// Returns the consents that statements have declared, other than the default.
    pub fn get_plan_consents(&self) -> &BTreeMap<ChargerId, PlanConsent> {
        &self.activities.details.plan_consents
    }

    /// Returns when the first entry of `log` that is not final reached the office.
    pub(crate) fn find_arrival_time(&self, log: ChargerId, replica: &Replica) -> Option<i64> {
        self.pending_arrivals.find_oldest_arrival_time(log, replica)
    }

    fn find_absent_validators(&self, votes: ValleyVotes, replica: &Replica) -> AbsentValidators {
        let is_overdue =
            |id: &ChargerId| self.activities.get_rows().get(id).is_some_and(|it| it.overdue_time.is_some());
        let unconfirmed = match self.lags.list_lagging_validators(votes) {
            Some(validators) => validators.into_iter().filter(is_overdue).collect(),
            None if self.activities.has_missed_signatures()
                && replica.list_log_ids().any(|log| replica.get_held_length(log) > 0) =>
            {
                votes.list_members().collect()
            }
            None => BTreeSet::new(),
        };
        AbsentValidators {
            silent: self.lags.collect_silent_validators(votes, replica, &self.activities.timeouts),
            unconfirmed,
        }
    }

    fn get_status(&self, votes: ValleyVotes, node: &Node) -> FinalityStatus {
        let (valley, replica) = (votes.get_valley(), node.get_replica());
        let logs = valley.logs.iter().copied().filter(|&log| node.is_active(log));
        let count_pending = |log| u64::from(replica.get_held_length(log) - replica.get_final_length(log));
        let find_arrival = |log| Some((self.find_arrival_time(log, replica)?, log));
        FinalityStatus {
            valley: valley.name.clone(),
            pending_entry_count: logs.clone().map(count_pending).sum(),
            oldest_entry: logs.filter_map(find_arrival).min().map(|(arrival_time, log)| PendingEntry {
                log,
                sequence: replica.get_final_length(log),
                arrival_time,
                awaited_validators: votes.list_awaited_validators(log),
            }),
        }
    }
}

impl Office {
    pub fn get_monitor(&self) -> &FinalityMonitor {
        &self.monitor
    }

    /// Commits what the node has received, and records that as a contact.
    pub fn commit_ledger(&mut self, time: i64) -> Result<(), NodeError> {
        self.get_node_mut().commit(time)?;
        self.record_commit(time)
    }

    /// Must follow each commit of the node.
    pub(crate) fn record_commit(&mut self, time: i64) -> Result<(), NodeError> {
        self.monitor.record_contact(&self.node, time);
        if self.monitor.is_save_due(time) { self.save_monitor(time) } else { Ok(()) }
    }

    /// Makes the ages of entries and the lags of validators durable. Commits do so only once an hour.
    pub fn save_monitor(&mut self, time: i64) -> Result<(), NodeError> {
        self.node.write_data(|disk| self.monitor.save_changes(disk, time))
    }

    /// Takes the consent that the statement of `charger` with the counter `minute` has declared, unless a later one is
    /// known.
    pub fn restore_plan_consent(&mut self, charger: ChargerId, minute: u32, consent: PlanConsent) {
        self.monitor.activities.store_plan_consent(charger, minute, consent);
    }

    pub(crate) fn list_plan_statuses(&self) -> impl Iterator<Item = MonitoredPlan> {
        self.node.list_valley_votes().map(|votes| {
            let status = votes.get_plan_status();
            let absent_validators = self.monitor.find_absent_validators(votes, self.node.get_replica());
            let silent_validators =
                status.quorum_set.collect_nodes().intersection(&absent_validators.silent).copied().collect();
            MonitoredPlan { status, silent_validators, absent_validators }
        })
    }

    pub(crate) fn list_finality_statuses(&self) -> impl Iterator<Item = FinalityStatus> {
        self.node.list_valley_votes().map(|votes| self.monitor.get_status(votes, &self.node))
    }

    /// Returns how long the office waits for `charger`: at least as long as for the median charger.
    pub(crate) fn get_timeouts(&self, charger: ChargerId) -> Timeouts {
        self.monitor.activities.timeouts.get_timeouts(charger, self.node.get_replica().get_directory())
    }
}
