//! Takes in what a phone or a technician brings. Nothing here is trusted until it has been verified.

use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, DecodeError, Evidence, Proof, Segment, SegmentReader, SegmentWriter, Side, Statement, VerifyError,
};
use cowbridge_sync::Insertion;

use crate::Node;

/// How far a log may run ahead of what has been checked or settled. It bounds what a liar can make a node store behind
/// an entry that stays pending.
const MAX_UNCHECKED_ENTRY_COUNT: u32 = 4_096;

impl Node {
    pub fn receive_statement(&mut self, bytes: &[u8], time: i64) -> Result<(), VerifyError> {
        let statement = Statement::verify(&self.replica.directory, bytes)?;
        if Some(statement.signer) == self.replica.own_log && statement.counter > self.vote_guard.statement_counter {
            self.halt("a statement");
        }
        match self.committees.insert_statement(&statement, &mut self.replica, time) {
            Insertion::Ignored => {}
            Insertion::Conflict(proof) => self.convict(statement.signer, Evidence::Proof(proof)),
            Insertion::New => self.statistics.learned_statement_bytes += statement.estimate_coded_bytes() as u64,
        }
        Ok(())
    }

    /// Takes a list of segments. Returns the number of invalid signatures in it.
    pub fn receive_segments(&mut self, bytes: &[u8]) -> Result<usize, DecodeError> {
        let (segments, invalid_count) = self.verify_segments(bytes)?;
        self.update_settled_lengths();
        for segment in &segments {
            self.insert_segment(segment);
            self.keep_out_of_order_block(segment);
            self.attach_blocks(segment.get_log());
        }
        Ok(invalid_count)
    }

    pub(crate) fn verify_segments(&self, bytes: &[u8]) -> Result<(Vec<Segment>, usize), DecodeError> {
        SegmentReader::new(&self.replica.directory).read_verified(bytes, |log, length| {
            self.replica.get_hash(log, length).or_else(|| self.out_of_order_blocks.get_end_hash(log, length))
        })
    }

    pub fn receive_proof(&mut self, accused: ChargerId, proof: &Proof) -> Result<(), VerifyError> {
        if !self.evidence.contains_key(&accused) {
            self.convict(proof.verify(&self.replica.directory)?, Evidence::Proof(proof.clone()));
        }
        Ok(())
    }

    /// Records checked evidence, and stops voting for the charger's log for good.
    pub(crate) fn convict(&mut self, charger: ChargerId, evidence: Evidence) {
        #[cfg(feature = "tamper")]
        if self.collusion.suppress_evidence(charger, &evidence) {
            return;
        }
        if self.evidence.contains_key(&charger) {
            return;
        }
        tracing::warn!(charger = self.replica.directory.format_charger(charger), "convicted of misbehaviour");
        let evidence = Arc::new(evidence);
        self.store.evidence.push((charger, evidence.clone()));
        self.evidence.insert(charger, evidence);
        self.drop_out_of_order_blocks(charger);
        self.replica.mark_dirty(charger);
        if Some(charger) == self.replica.own_log {
            self.halt("conflicting or invalid data");
        }
    }

    /// Looks for a fork, and appends the segment if it continues the followed branch.
    pub(crate) fn insert_segment(&mut self, segment: &Segment) {
        let id = segment.get_log();
        #[cfg(feature = "tamper")]
        if self.collusion.is_active() && Some(id) == self.replica.own_log {
            return;
        }
        if Some(id) == self.replica.own_log && segment.get_end() > self.own_guard.head.map_or(0, |head| head.length) {
            self.halt("an entry");
        }
        if !self.continues_chain(segment) {
            let held = self.replica.get_held_length(id);
            // The block in which the segment starts, or the tip, holds the first length that both can name.
            let neighbor = self.replica.read_segment(id, segment.get_start().min(held.saturating_sub(1)));
            if let Some(proof) = neighbor.and_then(|neighbor| Proof::from_segments(&neighbor, segment)) {
                self.convict(id, Evidence::Proof(proof));
            } else {
                self.replica.restore_authorizations(segment);
            }
            return;
        }
        if !self.is_log_closed(id) {
            self.append_segment(segment);
        }
    }

    /// Returns whether `segment` agrees with the tip of the followed branch and goes beyond it.
    pub(crate) fn continues_chain(&self, segment: &Segment) -> bool {
        let (log, held) = (segment.get_log(), self.replica.get_held_length(segment.get_log()));
        segment.get_end() > held
            && segment.get_hash(held).is_some_and(|hash| Some(*hash) == self.replica.get_hash(log, held))
    }

    pub(crate) fn append_segment(&mut self, segment: &Segment) {
        let held = self.replica.get_held_length(segment.get_log());
        self.statistics.learned_segment_bytes += SegmentWriter::measure(segment, held, 0, false) as u64;
        self.store.segments.write(segment, held, 0, true);
        self.replica.extend_chain(segment.clone());
    }

    /// Returns whether the node takes no more entries of this log for now.
    pub(crate) fn is_log_closed(&self, id: ChargerId) -> bool {
        let log = &self.replica.logs[id as usize];
        let needed_length = log.settled.max(log.ballot.get_backed());
        if log.held >= needed_length.max(log.get_checked()) + MAX_UNCHECKED_ENTRY_COUNT {
            return true;
        }
        // Of a convicted log only what some member has backed can still become final, or be under a digest.
        log.ballot.is_stopped()
            && self.evidence.contains_key(&id)
            && Some(id) != self.replica.own_log
            && log.held >= needed_length
            && self
                .committees
                .find_committee(id, &self.replica)
                .into_iter()
                .flat_map(|committee| committee.list_latest())
                .all(|statement| Side::BOTH.iter().all(|&side| statement.get_length(id, side) <= log.held))
    }
}
