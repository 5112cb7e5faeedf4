//! Takes in what a phone or a technician brings. Nothing here is trusted until it has been verified.

use std::sync::Arc;

use cowbridge_ledger::ChainAccess;
use cowbridge_protocol::{
    Accusation, ChargerId, DecodeError, Evidence, Proof, ReceivedStatement, Segment, SegmentReader, Statement,
    VerifyError,
};
use cowbridge_sync::{Insertion, verify_statements};

use super::ConsensusContext;
use crate::evidence::EvidenceChecker;
use crate::store::HaltCause;

/// A new segment is merged with its log's tip, which takes about 2 kB.
const PREFETCHED_TIP_COUNT: usize = 16;

impl ConsensusContext<'_> {
    pub fn receive_statement(&mut self, bytes: &[u8], time: i64) -> Result<(), VerifyError> {
        let statement = Statement::verify(self.replica.get_directory(), bytes)?;
        self.insert_verified_statement(&statement, time);
        Ok(())
    }

    /// See [`Node::receive_statements`](crate::Node::receive_statements).
    pub fn receive_statements(&mut self, encodings: &[ReceivedStatement], time: i64) -> Result<(), VerifyError> {
        let (statements, result) = verify_statements(self.replica.get_directory(), encodings);
        statements.iter().for_each(|statement| self.insert_verified_statement(statement, time));
        result
    }

    pub(super) fn insert_verified_statement(&mut self, statement: &Arc<Statement>, time: i64) {
        if Some(statement.signer) == self.replica.get_voter() && statement.counter > self.store.get_statement_counter()
        {
            let (counter, guarded_counter) = (statement.counter, self.store.get_statement_counter());
            self.evidence.halt_signing(HaltCause::Statement { counter, guarded_counter }, self.store);
        }
        match self.consensus.committees.insert_statement(statement, self.replica, time) {
            Insertion::Ignored => {}
            Insertion::Conflict(proof) => self.convict(statement.signer, Evidence::Proof(proof)),
            Insertion::New => self.store.count_learned_statement(statement.estimate_coded_bytes()),
        }
    }

    /// See [`Node::receive_segments`](crate::Node::receive_segments).
    pub fn receive_segments(&mut self, bytes: &[u8]) -> Result<usize, DecodeError> {
        let (segments, invalid_count) = self.verify_segments(bytes)?;
        self.update_claimed_accepted_lengths();
        for (index, segment) in segments.iter().enumerate() {
            if index.is_multiple_of(PREFETCHED_TIP_COUNT) {
                let ids = segments[index..].iter().take(PREFETCHED_TIP_COUNT).map(Segment::get_log);
                self.replica
                    .prefetch_logs(ids, |_, log| ChainAccess::Segment(log.get_held().saturating_sub(1)))
                    .for_each(drop);
            }
            self.insert_segment(segment);
            // The blocks of a convicted log may lie on any branch.
            if !self.evidence.is_convicted(segment.get_log()) {
                self.replica.keep_out_of_order_block(segment);
            }
            self.attach_blocks(segment.get_log());
        }
        Ok(invalid_count)
    }

    pub(super) fn verify_segments(&self, bytes: &[u8]) -> Result<(Vec<Segment>, usize), DecodeError> {
        SegmentReader::new(self.replica.get_directory()).read_verified(bytes, |log, length| {
            self.replica
                .get_hash(log, length)
                .or_else(|| self.replica.get_out_of_order_blocks().get_end_hash(log, length))
        })
    }

    /// See [`Node::receive_accusation`](crate::Node::receive_accusation).
    pub fn receive_accusation(&mut self, accusation: &Accusation, replay_count: &mut u32) -> Result<(), VerifyError> {
        let has_replay = *replay_count > 0;
        let (id, required_length) = match accusation {
            Accusation::FalseReceipt { nonce, sealed_receipt } => {
                let receipt = Accusation::unseal_receipt(nonce, sealed_receipt, self.replica.get_ledger_keys())?;
                receipt.verify(self.replica.get_directory())?;
                self.evidence.receive_receipt(&receipt, replay_count, self.replica, self.store)?;
                (receipt.terms.charger, receipt.terms.sequence.saturating_add(1))
            }
            Accusation::DoubleVote { shorter, longer } => {
                return self.evidence.receive_double_vote(
                    [shorter.clone(), longer.clone()],
                    [],
                    self.replica,
                    self.store,
                );
            }
            Accusation::InvalidEntry { sequence, segment } => {
                let segment = SegmentReader::new(self.replica.get_directory()).read_single(segment)?;
                self.insert_segment(&segment);
                let id = segment.get_log();
                if !(segment.get_start()..segment.get_end()).contains(sequence) {
                    return Ok(());
                }
                if !self.evidence.is_convicted(id)
                    && EvidenceChecker::new(self.replica).find_violation(&segment, *sequence, replay_count).is_some()
                {
                    self.convict(id, Evidence::Accusation(Accusation::from_invalid_entry(&segment, *sequence)));
                }
                (id, *sequence)
            }
        };
        if !self.evidence.is_convicted(id) && (!has_replay || self.replica.get_held_length(id) < required_length) {
            self.evidence.pending_accusations.insert_accusation(id, required_length, accusation);
        }
        Ok(())
    }

    pub(super) fn convict(&mut self, charger: ChargerId, evidence: Evidence) {
        self.evidence.convict(charger, evidence, self.replica, self.store);
    }

    /// Forgets what members have backed of the entries that log `id` has dropped, and attaches those after its new
    /// start.
    pub fn continue_restarted_log(&mut self, id: ChargerId) {
        self.consensus.committees.truncate_backing(id, 0, self.replica);
        self.attach_blocks(id);
    }

    /// Inserts the detached segments and out-of-order blocks of a log that its tip has reached. One that conflicts with
    /// the tip yields a proof.
    pub fn attach_blocks(&mut self, id: ChargerId) {
        while let Some(block) =
            self.store.take_reached_segment(id, self.replica).or_else(|| self.replica.take_reached_block(id))
        {
            self.insert_segment(&block);
        }
    }

    /// Looks for a fork, and appends the segment if it continues the followed branch.
    pub(super) fn insert_segment(&mut self, segment: &Segment) {
        let id = segment.get_log();
        #[cfg(feature = "tamper")]
        if self.evidence.is_colluding() && Some(id) == self.replica.get_own_log() {
            return;
        }
        if Some(id) == self.replica.get_own_log() && segment.get_end() > self.store.get_own_length() {
            let (length, guarded_length) = (segment.get_end(), self.store.get_own_length());
            self.evidence.halt_signing(HaltCause::Segment { log: id, length, guarded_length }, self.store);
        }
        if !self.replica.continues_chain(segment) {
            let held = self.replica.get_held_length(id);
            // The block in which the segment starts, or the tip, holds the first length that both can name.
            let neighbor = self.replica.read_segment(id, segment.get_start().min(held.saturating_sub(1)));
            if let Some(proof) = neighbor.and_then(|neighbor| Proof::from_segments(&neighbor, segment)) {
                self.convict(id, Evidence::Proof(proof));
            } else {
                self.store.restore_authorizations(segment, self.replica);
            }
            return;
        }
        if !self.consensus.is_log_closed(id, self.replica, self.evidence) {
            self.store.append_segment(segment, self.replica);
        }
    }
}
