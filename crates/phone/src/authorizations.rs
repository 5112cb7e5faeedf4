//! Keeps a stripped segment from displacing authorizations that voters still need.
//!
//! A `Chain` holds one head per block, and authorizations verify only against the head that covers them. So a tampered
//! charger that extends a block and never releases the new authorizations could remove the earlier ones from every
//! phone that visits it. Where two segments of one block cannot be joined, the shorter one wins unless its entries are
//! settled.

use cowbridge_protocol::{Segment, Side};

use crate::relay::Relay;

/// Returns whether `longer` would remove the authorizations of `shorter` from a chain.
fn displaces_authorizations(longer: &Segment, shorter: &Segment) -> bool {
    shorter.get_authorized_start() < shorter.get_end() && shorter.get_end() < longer.get_authorized_start()
}

impl Relay {
    /// Caches a verified segment that conflicts with nothing in its chain.
    pub(crate) fn insert_segment(&mut self, segment: Segment) {
        let log = segment.get_log();
        let tip = self.get_chain(log).get_tip().filter(|tip| tip.get_block_index() == segment.get_block_index());
        if let Some(tip) = tip {
            if displaces_authorizations(&segment, tip) && !self.is_settled(tip) {
                return;
            }
            // `segment` may start later than `tip`. Only a refusal justifies losing the entries in between.
            if displaces_authorizations(tip, &segment) && self.is_refused(&segment) && !self.is_settled(&segment) {
                self.get_chain_mut(log).drain_after(segment.get_end());
            }
        }
        self.get_chain_mut(log).insert(segment);
    }

    /// Estimates whether voters can do without the authorizations of `segment`. A phone knows no quorum sets, so it
    /// takes more than a third of its statements for a blocking set. An error only delays entries.
    pub(crate) fn is_settled(&self, segment: &Segment) -> bool {
        let (mut statement_count, mut accepted_count) = (0, 0);
        for statement in self.board.list_statements() {
            statement_count += 1;
            accepted_count += u32::from(statement.get_length(segment.get_log(), Side::Accepted) >= segment.get_end());
        }
        statement_count == 0 || 3 * accepted_count > statement_count
    }

    /// Returns whether `segment` authorizes an entry that a charger has not taken from this phone.
    fn is_refused(&self, segment: &Segment) -> bool {
        let authorized_entries = segment.get_authorized_start()..segment.get_end();
        let mut refused_entries = self.visits.list_others(None).flat_map(|visit| &visit.refused_entries);
        refused_entries.any(|(log, sequence)| *log == segment.get_log() && authorized_entries.contains(sequence))
    }
}
