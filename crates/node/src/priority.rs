//! What a charger asks for first when its windows are too few for all the news.

use cowbridge_ledger::{Dependency, Rejection};
use cowbridge_protocol::{ChargerId, GROUP_SIZE};
use cowbridge_sync::MAX_PRIORITY_GROUP_COUNT;

use crate::Replica;

impl Replica {
    /// Lists the groups that this charger's own drivers wait for, most urgent first: that of the own log, which holds
    /// their receipts; those of the transfers that are on their way here; and those of its valley, where most further
    /// transfers start. Finality comes by whole groups, so a single log would be of no use.
    pub(crate) fn list_priority_groups(&self) -> Vec<u8> {
        let Some(own_log) = self.own_log else { return Vec::new() };
        let find_awaited_log = |id: ChargerId| match self.logs[id as usize].obstacle {
            Some(Rejection::Pending(Dependency::Transfer { log, .. })) if log < self.count_logs() => Some(log),
            _ => None,
        };
        let sources = self.list_notices().filter(|(id, notice)| notice.sequence >= self.get_final_length(*id));
        let get_valley = |id| self.directory.get_charger(id).map(|info| &info.valley);
        let neighbors = (0..self.count_logs()).filter(|&id| get_valley(id) == get_valley(own_log));
        let logs = [own_log].into_iter().chain(sources.map(|(id, _)| id)).chain(neighbors);
        let mut groups = Vec::new();
        for id in logs.flat_map(|id| [Some(id), find_awaited_log(id)]).flatten() {
            let group = u8::try_from(id as usize / GROUP_SIZE).expect("MAX_CHARGER_COUNT makes 256 groups");
            if !groups.contains(&group) && groups.len() < MAX_PRIORITY_GROUP_COUNT {
                groups.push(group);
            }
        }
        groups
    }
}
