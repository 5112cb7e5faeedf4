//! The state of each valley, for a technician.

use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::{Node, ValleyState};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ValleyStatus {
    pub valley: String,
    pub state: ValleyState,
    /// The node is replaying the valley's history, or waits for something that it cites.
    pub is_being_applied: bool,
    /// Entries that are certified, or that an honest validator has accepted, and that the node lacks.
    pub missing_entry_count: u64,
    /// `None` if no entry is missing.
    pub missing_entry_cause: Option<MissingEntryCause>,
    /// The earliest entries, which the node has pruned or has skipped with a snapshot. They are not missing.
    #[serde(default)]
    pub pruned_entry_count: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum MissingEntryCause {
    #[error("the charger asks only for certificates there, because of its few visits or its configuration")]
    NotRequested,
    #[error("the data directory has lost entries, which phones bring again")]
    Recovering,
    #[error("phones have not brought them yet")]
    NotDelivered,
}

impl Node {
    /// Lists all valleys, at a charger nearest first.
    pub fn list_valley_statuses(&self) -> Vec<ValleyStatus> {
        let (replica, order) = (&self.replica, self.list_valleys_by_distance());
        let valleys = replica.get_directory().get_valleys();
        let later_valleys = valleys.list_valleys().skip(order.len()).map(|(index, _)| index);
        let describe_valley = |index| {
            let (valley, state) = (valleys.get_valley(index), replica.get_valley_state(index));
            let logs = valley.logs.iter().map(|&id| replica.get_log(id));
            let missing_entry_count = logs.clone().map(|log| u64::from(log.count_missing_entries())).sum();
            let cause = match state {
                ValleyState::Certified => MissingEntryCause::NotRequested,
                _ if { logs }.any(|log| log.is_recovering()) => MissingEntryCause::Recovering,
                _ => MissingEntryCause::NotDelivered,
            };
            ValleyStatus {
                valley: valley.name.clone(),
                state,
                is_being_applied: state < replica.get_valley_target(index),
                missing_entry_count,
                missing_entry_cause: (missing_entry_count > 0).then_some(cause),
                pruned_entry_count: valley.logs.iter().map(|&id| u64::from(replica.get_start_length(id))).sum(),
            }
        };
        order.iter().copied().chain(later_valleys).map(describe_valley).collect()
    }

    /// Lists the valleys whose entries the node does not ask for, or of which it lacks certified ones. A restart forgets
    /// that a valley was only certified, but not its certified lengths.
    pub fn list_omitted_valleys(&self) -> Vec<String> {
        let replica = &self.replica;
        let lacks_entries = |&log: &ChargerId| replica.get_final_length(log) < replica.get_certified_length(log);
        let omitted = replica.get_directory().get_valleys().list_valleys().filter(|&(index, valley)| {
            replica.get_valley_target(index) == ValleyState::Certified || valley.logs.iter().any(lacks_entries)
        });
        omitted.map(|(_, valley)| valley.name.clone()).collect()
    }
}
