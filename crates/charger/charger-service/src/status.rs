//! What a technician needs to know about a charger, with names in the place of indexes.

use cowbridge_charger::{Charger, UpgradeNeed};
use cowbridge_node::{KeyAbsence, MemberStatus, Unavailable, ValleyStatus};
use serde::{Deserialize, Serialize};

use crate::{ContactStatus, UpdateStatus};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ChargerStatus {
    pub charger: String,
    pub software_version: String,
    pub active_format: u32,
    pub upgrade_need: Option<UpgradeNeed>,
    /// `None` unless it is running and holds a newer release.
    pub update: Option<UpdateStatus>,
    /// How far the clock is ahead of the clocks of recent phones; 0 if they agree.
    pub clock_offset_minutes: i32,
    pub ledger_key_absence: Option<KeyAbsence>,
    pub is_running: bool,
    pub is_selling: bool,
    pub not_selling_reason: Option<String>,
    pub is_voting: bool,
    pub not_voting_reason: Option<String>,
    pub held_entry_count: u64,
    pub final_entry_count: u64,
    /// The sequence number of the last entry in its own log, which `office retire --last-entry` takes.
    pub last_entry: Option<u32>,
    /// Entries that this charger or its trusted chargers have accepted, and that it lacks.
    pub missing_entry_count: u32,
    /// Logs whose data is behind the rollback guard. The charger neither votes on them nor reports them final.
    pub recovering_log_count: usize,
    pub record_count: u32,
    /// Office records that it lacks although it holds later ones.
    #[serde(default)]
    pub skipped_record_count: u64,
    /// The logs that wait for entries or for a record.
    #[serde(default)]
    pub lacking: Vec<LackingLog>,
    /// Nearest first.
    #[serde(default)]
    pub valleys: Vec<ValleyStatus>,
    pub open_session_count: usize,
    pub convicted: Vec<String>,
    /// The valleys whose newest plan this charger does not follow. Their logs stall here once they switch.
    pub refused_plans: Vec<String>,
    /// Those that hold up finality most come first. Statements are not stored, so this is empty unless it is running.
    pub waiting_for: Vec<AwaitedCharger>,
    pub data_bytes: u64,
    /// `None` unless it is running.
    pub contacts: Option<ContactStatus>,
    /// `None` unless it is running with stations.
    pub stations: Option<cowbridge_stations::Status>,
}

/// See [`cowbridge_node::IncompleteLog`].
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LackingLog {
    pub charger: String,
    pub missing_entry_count: u32,
    pub missing_record: Option<u64>,
}

/// A trusted charger that is not known to have accepted some entries that are pending here.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct AwaitedCharger {
    pub charger: String,
    pub unaccepted_entry_count: u64,
    /// When its latest statement was signed, by its own clock.
    pub statement_time: Option<i64>,
}

impl ChargerStatus {
    /// `contacts` is `None` for a charger that was opened for inspection.
    pub fn new(
        charger: &Charger,
        contacts: Option<ContactStatus>,
        stations: Option<cowbridge_stations::Status>,
    ) -> Self {
        let (node, is_running) = (charger.get_node().get_status(), contacts.is_some());
        let directory = charger.get_node().get_replica().get_directory();
        let get_name = |id| directory.format_charger(id);
        let stopped_reason = (!is_running).then(|| "`charger run` is not running".to_owned());
        let lacks_connector = stations.as_ref().is_some_and(|stations| !stations.has_available_connector());
        let not_selling_reason = (node.unavailable.map(|cause| cause.to_string()))
            .or(charger.find_outage().map(|refusal| refusal.to_string()))
            .or(stopped_reason.clone())
            .or(lacks_connector.then(|| "every connector is offline, faulted or in use".into()));
        let not_voting_reason = (node.unavailable.filter(|&cause| cause != Unavailable::Recovering))
            .map(|cause| cause.to_string())
            .or(stopped_reason)
            .or((!node.is_voter).then(|| "no phone has brought a request for its votes, so it only follows".into()))
            .or((!node.withheld_logs.is_empty()).then(|| {
                let names = Vec::from_iter(node.withheld_logs.iter().copied().map(get_name)).join(", ");
                format!("it cannot sign its votes on the logs of {names}, because it cannot read the voted entries")
            }));
        let describe_member = |member: &MemberStatus| AwaitedCharger {
            charger: get_name(member.charger),
            unaccepted_entry_count: member.unaccepted_entry_count,
            statement_time: member.statement_time,
        };
        let describe_log = |log: cowbridge_node::IncompleteLog| LackingLog {
            charger: get_name(log.log),
            missing_entry_count: log.missing_entry_count,
            missing_record: log.missing_record,
        };
        let awaited = node.members.iter().filter(|member| is_running && member.unaccepted_entry_count > 0);
        Self {
            charger: get_name(charger.get_id()),
            software_version: directory.get_release().software_version.to_string(),
            active_format: directory.get_active_format().0,
            upgrade_need: charger.find_upgrade_need(),
            update: None,
            clock_offset_minutes: charger.estimate_clock_offset(cowbridge_runtime::get_unix_time()),
            ledger_key_absence: charger.get_node().find_key_absence(),
            is_running,
            is_selling: not_selling_reason.is_none(),
            not_selling_reason,
            is_voting: not_voting_reason.is_none(),
            not_voting_reason,
            held_entry_count: node.held_entry_count,
            final_entry_count: node.final_entry_count,
            last_entry: charger.get_node().get_replica().get_held_length(charger.get_id()).checked_sub(1),
            missing_entry_count: node.missing_entry_count,
            recovering_log_count: node.recovering_log_count,
            record_count: node.record_count,
            skipped_record_count: charger.get_node().count_skipped_records(),
            lacking: charger.get_node().list_incomplete_logs().into_iter().map(describe_log).collect(),
            valleys: charger.get_node().list_valley_statuses(),
            open_session_count: charger.list_open_sessions().count(),
            convicted: node.convicted.iter().copied().map(get_name).collect(),
            refused_plans: charger
                .get_node()
                .list_plan_statuses()
                .filter(|plan| plan.has_refused_plan)
                .map(|plan| plan.valley)
                .collect(),
            waiting_for: awaited.map(describe_member).collect(),
            data_bytes: node.data_bytes,
            contacts,
            stations,
        }
    }
}
