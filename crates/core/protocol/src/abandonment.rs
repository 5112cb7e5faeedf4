//! Abandoned logs, and the successor logs in which their chargers continue. See
//! `journal/decisions/agreement/successor-logs.md`.
//!
//! A successor log has an index of its own, so no position of a log gets a second validator set. Its charger keeps its
//! key, and goes on voting under its first index, the *voter*. The state here depends only on the set of records.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::PlanId;
use serde::{Deserialize, Serialize};

use crate::{ChargerId, ChargerInfo, Directory, RecordNumber};

/// Ends the voting on `log` for good. No record withdraws it.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Abandonment {
    pub log: ChargerId,
    /// `None` if the charger is out of service.
    pub successor: Option<SuccessorLog>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct SuccessorLog {
    pub log: ChargerId,
    pub voter: ChargerId,
    /// That of the abandoned log.
    pub info: ChargerInfo,
    pub first_plan: PlanId,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct Origin {
    predecessor: ChargerId,
    voter: ChargerId,
    first_plan: PlanId,
}

#[derive(Clone, Default)]
pub(crate) struct Abandonments {
    /// Per abandoned log, the highest record number that names a successor, and that successor.
    logs: BTreeMap<ChargerId, Option<(RecordNumber, ChargerId)>>,
    /// By successor log. It has several only if two copies of the office have used its index.
    origins: BTreeMap<ChargerId, BTreeSet<Origin>>,
    /// By voter.
    successor_logs: BTreeMap<ChargerId, BTreeSet<ChargerId>>,
    /// For the logs of chargers that have a successor log. All but the current one have the suffix `#index`.
    infos: BTreeMap<ChargerId, ChargerInfo>,
    /// The names without that suffix.
    original_names: BTreeMap<ChargerId, String>,
    waived_logs: BTreeSet<ChargerId>,
}

impl Abandonments {
    pub fn insert_abandonment(&mut self, number: RecordNumber, log: ChargerId, successor: Option<&SuccessorLog>) {
        let held = self.logs.entry(log).or_default();
        let Some(&SuccessorLog { log: successor, voter, ref info, first_plan }) = successor else { return };
        *held = (*held).max(Some((number, successor)));
        self.origins.entry(successor).or_default().insert(Origin { predecessor: log, voter, first_plan });
        self.successor_logs.entry(voter).or_default().insert(successor);
        for id in Vec::from_iter(self.list_charger_logs(voter)) {
            let is_chosen = self.find_origin(id).is_some_and(|it| self.find_successor(it.predecessor) == Some(id));
            let is_current = is_chosen && self.find_successor(id).is_none();
            let name = if is_current { info.name.clone() } else { format!("{}#{id}", info.name) };
            self.infos.insert(id, ChargerInfo { name, ..info.clone() });
            if is_current {
                self.original_names.remove(&id);
            } else {
                self.original_names.insert(id, info.name.clone());
            }
        }
    }

    pub fn insert_waiver(&mut self, log: ChargerId) {
        self.waived_logs.insert(log);
    }

    /// Repeats the suffix of each log whose name is in `reserved_names`.
    pub fn separate_names(&mut self, reserved_names: &BTreeSet<String>) {
        for (id, info) in self.infos.iter_mut().filter(|(id, _)| self.original_names.contains_key(id)) {
            while reserved_names.contains(&info.name) {
                info.name += &format!("#{id}");
            }
        }
    }

    pub fn has_suffixed_names(&self) -> bool {
        !self.original_names.is_empty()
    }

    pub fn find_original_name(&self, log: ChargerId) -> Option<&str> {
        self.original_names.get(&log).map(String::as_str)
    }

    #[inline]
    pub fn find_info(&self, log: ChargerId) -> Option<&ChargerInfo> {
        self.infos.get(&log)
    }

    /// Returns the record that names the successor of `log`, and that successor.
    pub fn find_succession(&self, log: ChargerId) -> Option<(RecordNumber, ChargerId)> {
        *self.logs.get(&log)?
    }

    pub fn find_successor(&self, log: ChargerId) -> Option<ChargerId> {
        Some(self.find_succession(log)?.1)
    }

    pub fn is_contested(&self, log: ChargerId) -> bool {
        self.origins.get(&log).is_some_and(|origins| origins.len() > 1)
    }

    fn find_origin(&self, log: ChargerId) -> Option<&Origin> {
        self.origins.get(&log)?.first()
    }

    fn list_charger_logs(&self, voter: ChargerId) -> impl Iterator<Item = ChargerId> {
        [voter].into_iter().chain(self.successor_logs.get(&voter).into_iter().flatten().copied())
    }
}

impl Directory {
    pub fn is_abandoned(&self, log: ChargerId) -> bool {
        self.abandonments.logs.contains_key(&log)
    }

    pub fn list_abandoned_logs(&self) -> impl Iterator<Item = ChargerId> {
        self.abandonments.logs.keys().copied()
    }

    /// See [`PublicRecord::WaiveTerminalHead`](crate::PublicRecord::WaiveTerminalHead).
    pub fn is_terminal_head_waived(&self, log: ChargerId) -> bool {
        self.abandonments.waived_logs.contains(&log)
    }

    /// Returns whether `log` continues an abandoned one. Its index is then never a voter.
    pub fn is_successor_log(&self, log: ChargerId) -> bool {
        self.abandonments.origins.contains_key(&log)
    }

    /// Returns the log in which the charger of the abandoned `log` is to continue.
    pub fn find_successor_log(&self, log: ChargerId) -> Option<ChargerId> {
        self.abandonments.find_successor(log)
    }

    /// Returns the abandoned log that `log` continues.
    pub fn find_predecessor_log(&self, log: ChargerId) -> Option<ChargerId> {
        Some(self.abandonments.find_origin(log)?.predecessor)
    }

    /// Returns the index under which the charger of `log` votes, and receives ledger keys.
    #[inline]
    pub fn get_voter(&self, log: ChargerId) -> ChargerId {
        self.abandonments.find_origin(log).map_or(log, |origin| origin.voter)
    }

    /// Returns the newest log of the charger of `log`.
    #[inline]
    pub fn find_current_log(&self, log: ChargerId) -> ChargerId {
        // Two copies of the office can have signed records that form a cycle.
        let logs = std::iter::successors(Some(log), |&id| self.find_successor_log(id));
        logs.take(self.abandonments.logs.len() + 1).last().unwrap_or(log)
    }

    /// Lists all logs of the charger of `log`, its first one first. A conviction or a theft covers them all.
    pub fn list_charger_logs(&self, log: ChargerId) -> impl Iterator<Item = ChargerId> {
        self.abandonments.list_charger_logs(self.get_voter(log))
    }
}
