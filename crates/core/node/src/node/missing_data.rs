//! What a node knows that it lacks.

use cowbridge_ledger::{Dependency, Rejection};
use cowbridge_protocol::{ChargerId, Epoch, RecordNumber};

use crate::Node;

/// A log that cannot be applied further until phones bring something.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct IncompleteLog {
    pub log: ChargerId,
    /// Entries that an honest validator holds, and this node does not.
    pub missing_entry_count: u32,
    /// The office record that the next entry cites.
    pub missing_record: Option<RecordNumber>,
}

impl Node {
    pub fn list_incomplete_logs(&self) -> Vec<IncompleteLog> {
        let describe_log = |id| {
            let log = self.replica.get_log(id);
            let missing_entry_count = self.get_gossip_view().find_replicated_length(id).saturating_sub(log.get_held());
            let missing_record = match log.get_rejection() {
                Some(&Rejection::Pending(Dependency::Record(number))) => Some(number),
                _ => None,
            };
            let missing_record = missing_record.filter(|number| !self.replica.get_held_records().contains(number));
            (missing_entry_count > 0 || missing_record.is_some()).then_some(IncompleteLog {
                log: id,
                missing_entry_count,
                missing_record,
            })
        };
        self.replica.list_log_ids().filter_map(describe_log).collect()
    }

    /// Counts the record numbers that the node lacks below the highest that it holds of each epoch. A record that a
    /// restore of the office has lost stays among them.
    pub fn count_skipped_records(&self) -> u64 {
        let mut end = 0;
        let count_skipped = |run: &std::ops::Range<RecordNumber>| {
            run.start - std::mem::replace(&mut end, run.end).max(Epoch::from_record(run.start).get_first_number())
        };
        self.replica.collect_known_records(self.evidence.get_convictions()).iter().map(count_skipped).sum()
    }
}
