//! In which logs each driver has an account. Without it, each answer to a wallet would scan a million accounts.

use std::collections::{BTreeSet, HashMap};

use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, DriverId, Openings};

#[derive(Default)]
pub(crate) struct AccountIndex {
    /// Indexed by log: how many of its accounts are in `logs`. A branch only ever appends accounts.
    indexed_counts: Vec<u32>,
    logs: HashMap<DriverId, Vec<ChargerId>>,
    /// Such a log may have changed its branch since it was indexed. `None` if the node may have changed since.
    stopped_logs: Option<BTreeSet<ChargerId>>,
}

impl AccountIndex {
    /// Call it whenever a log may gain an account or become inactive.
    pub fn invalidate(&mut self) {
        self.stopped_logs = None;
    }

    /// Indexes the new accounts. Returns the logs that are not active.
    fn scan_logs(&mut self, node: &Node) -> BTreeSet<ChargerId> {
        let (replica, mut logs) = (node.get_replica(), BTreeSet::new());
        self.indexed_counts.resize(replica.count_logs() as usize, 0);
        for (log, indexed_count) in ChargerId::enumerate(&mut self.indexed_counts) {
            let Some(state) = replica.get_checked_state(log) else { continue };
            for index in std::mem::replace(indexed_count, state.count_accounts())..state.count_accounts() {
                state.get_driver(index).into_iter().for_each(|owner| self.logs.entry(owner).or_default().push(log));
            }
            if !node.is_active(log) {
                logs.insert(log);
            }
        }
        logs
    }

    fn is_stale(&mut self, node: &Node) -> bool {
        let (counts, logs) = (self.indexed_counts.clone(), self.stopped_logs.clone());
        logs.is_some_and(|logs| self.scan_logs(node) != logs || self.indexed_counts != counts)
    }

    /// Returns the logs in which the driver has an account or one of `openings`.
    pub fn list_logs(&mut self, node: &Node, openings: &Openings, driver: DriverId) -> BTreeSet<ChargerId> {
        debug_assert!(!self.is_stale(node), "the node has changed, and the account index was not invalidated");
        let (replica, mut logs) =
            (node.get_replica(), self.stopped_logs.take().unwrap_or_else(|| self.scan_logs(node)));
        self.stopped_logs = Some(logs.clone());
        logs.extend(self.logs.get(&driver).into_iter().flatten());
        logs.retain(|&log| replica.get_checked_state(log).is_some_and(|state| state.find_account(driver).is_some()));
        let founder = openings.get_member(driver);
        logs.extend(founder.into_iter().flat_map(|founder| &founder.openings).map(|opening| opening.charger));
        logs
    }
}
