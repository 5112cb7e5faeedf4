//! What the node tells a phone that it holds and lacks.

use cowbridge_sync::{LogPosition, MAX_WANTED_HEAD_COUNT, Salt, Summary};

use crate::Node;
use crate::log::Log;

/// An entry that has been here for this long without becoming final may lack a route to its validators.
const OVERDUE_AGE_S: i64 = 72 * 3_600;

impl Node {
    /// Returns per log the entry from which the node requests and relays authorizations, if it does.
    ///
    /// Usually only the valleys with validators do. Where those are not connected, the log falls overdue everywhere,
    /// and its authorizations then cross the valleys between them too.
    pub(crate) fn list_authorization_floors(&self) -> Vec<Option<u32>> {
        let (replica, mut snapshots) = (&self.replica, self.arrivals.list_snapshots());
        // A node that lags cannot tell whether validators are waiting.
        let old_lengths = snapshots.find(|&(age_s, _)| age_s >= OVERDUE_AGE_S).filter(|_| !self.is_lagging_widely());
        let find_floor = |(id, log): (_, &Log)| {
            let old_length = old_lengths.and_then(|(_, lengths)| lengths.get(id as usize));
            if Some(id) == replica.own_log || old_length.is_some_and(|&length| length > log.get_finalized()) {
                return Some(log.get_finalized());
            }
            self.committees.find_committee(id, replica)?.is_nearby().then(|| log.get_settled())
        };
        (0..).zip(&replica.logs).map(find_floor).collect()
    }

    /// Returns whether the node lacks claimed entries of more logs than Byzantine nodes can have.
    fn is_lagging_widely(&self) -> bool {
        self.replica.logs.iter().filter(|log| log.count_lagging_entries() > 0).count() * 4 > self.replica.logs.len()
    }

    pub(crate) fn summarize(&mut self, salt: &Salt, time: i64) -> Summary {
        // Entries are worth more to a node that lags than hundreds of statements.
        let defers_peripheral = self.stall_checkpoint.is_stalled() && self.count_lag_entries() > 0;
        self.committees.request_statements(&self.replica, defers_peripheral, time);
        // A tip also moves by branches and by the guard's tail, and phones skip the blocks that the summary lists.
        self.out_of_order_blocks.list_runs().iter().for_each(|run| self.attach_blocks(run.log));
        let describe_log = |((id, log), floor): ((_, &Log), Option<u32>)| LogPosition {
            start: 0,
            end: log.held,
            fingerprint: log.chain.get_hash(log.held).map_or(0, |hash| salt.compute_fingerprint(hash)),
            is_closed: self.is_log_closed(id),
            requests_authorizations: floor.is_some(),
            claimed_length: floor.unwrap_or(log.get_settled()),
            authorized_end: floor
                .map_or(0, |floor| log.chain.find_authorized_end(floor.max(log.get_archived_length()))),
        };
        let mut wanted_heads = Vec::from_iter(self.forks.values().flat_map(|fork| &fork.wanted).copied());
        let rotation = salt.select_index(wanted_heads.len());
        wanted_heads.rotate_left(rotation);
        wanted_heads.sort_by_key(|&(side, _)| side);
        let lag_entry_count = self.count_lag_entries();
        Summary {
            logs: (0..).zip(&self.replica.logs).zip(self.list_authorization_floors()).map(describe_log).collect(),
            records: self.replica.records.held.clone(),
            wanted_heads: wanted_heads.into_iter().map(|(_, wanted)| wanted).take(MAX_WANTED_HEAD_COUNT).collect(),
            convicted: self.evidence.keys().copied().collect(),
            lag_entry_count,
            priority_logs: if lag_entry_count > 0 { self.replica.list_priority_logs() } else { Vec::new() },
            out_of_order_blocks: self.out_of_order_blocks.list_runs(),
            // Not `is_voter`: any phone can claim an interest in this node.
            is_low_traffic: self.arrivals.is_quiet() && !self.committees.is_validator(),
            statements: self.committees.summarize_statements(time, salt),
            ..Summary::default()
        }
    }

    /// Counts the entries that this node lacks, or lacks a record for, although it, or a blocking set, has accepted them.
    pub(crate) fn count_lag_entries(&self) -> u32 {
        let lags = self.replica.logs.iter().map(Log::count_lagging_entries);
        lags.fold(0, u32::saturating_add)
    }
}
