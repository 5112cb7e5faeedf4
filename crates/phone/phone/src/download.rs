//! Verifies and caches what a charger sends.

use std::sync::Arc;

use cowbridge_ledger::{Chain, ChainAccess, SuffixEdit, prefetch_chains};
use cowbridge_protocol::{
    Accusation, BLOCK_LENGTH, ChargerId, ClaimPair, DecodeError, Directory, Evidence, Proof, PublicRecord,
    ReceivedStatement, Record, RecordRun, Segment, SegmentReader, VerifyError,
};
use cowbridge_sync::{Insertion, verify_statements};

use crate::relay::MAX_BRANCH_SEGMENT_COUNT;
use crate::{Phone, Region};

/// The logs whose cache misses overlap.
const MAX_EDIT_COUNT: usize = 32;

/// If `segment` proves a fork, it replaces all of `chain`.
fn insert_segment(chain: &mut Chain, segment: Segment, directory: &Directory) -> Option<Proof> {
    let last_sequence = segment.get_end() - 1;
    let proof = chain.find_conflict(&segment).and_then(|held| Proof::from_segments(held, &segment));
    if proof.is_some() {
        chain.drain_after(0);
    }
    chain.insert(segment);
    if let Some(held) = chain.find_segment(last_sequence) {
        held.share_run(directory);
    }
    proof
}

impl Phone {
    /// Takes records that each have their signature, up to the first invalid one.
    pub(crate) fn receive_records(
        &mut self,
        records: impl IntoIterator<Item = Arc<Record>>,
    ) -> Result<(), VerifyError> {
        for record in records {
            if record.signature.is_none() || self.relay.records.get_record(record.value.number) != Some(&record) {
                self.keep_record(self.region.directory.verify_record(Arc::unwrap_or_clone(record))?);
            }
        }
        Ok(())
    }

    /// Takes the valid `runs`. Returns the number of invalid ones.
    pub(crate) fn receive_record_runs(&mut self, runs: Vec<RecordRun>) -> Result<usize, DecodeError> {
        let read_held = |number| self.relay.records.get_record(number).cloned();
        let (records, invalid_count) = self.region.directory.verify_record_runs(runs, read_held)?;
        records.into_iter().for_each(|record| self.keep_record(record));
        Ok(invalid_count)
    }

    pub(crate) fn keep_record(&mut self, record: Arc<Record>) {
        // The directory and the cache are stored apart, and an earlier release caches kinds that it cannot apply.
        if self.region.directory.get_public_record(record.value.number).is_none() {
            match self.region.directory.apply_record(&record) {
                Some(PublicRecord::ReplaceCharger { .. }) => self.adopt_successors(),
                Some(public) if public.get_enrollment().is_some() => {
                    self.region = Region::new(self.region.directory.clone());
                    self.adopt_successors();
                }
                _ => {}
            }
        }
        self.relay.records.insert_record(&record, &self.region.directory);
    }

    pub(crate) fn receive_evidence(
        &mut self,
        accused: ChargerId,
        evidence: Arc<Evidence>,
        time: i64,
    ) -> Result<(), VerifyError> {
        let accused = match &*evidence {
            Evidence::Proof(proof) => proof.verify(&self.region.directory)?,
            Evidence::Accusation(Accusation::DoubleVote { shorter, longer }) => {
                ClaimPair::verify(shorter, longer, &self.region.directory)?.signer
            }
            Evidence::Accusation(_) => self.region.directory.get_key(accused).map(|_| accused)?,
        };
        self.keep_evidence(accused, evidence, time);
        Ok(())
    }

    /// Evidence against a contested index may mix its keys, and a charger that knows only one would end the contact.
    fn keep_evidence(&mut self, accused: ChargerId, mut evidence: Arc<Evidence>, time: i64) {
        if !self.region.directory.is_contested(accused) {
            self.region.directory.share_value(&mut evidence);
            self.relay.evidence.insert_evidence(accused, evidence, time);
        }
    }

    fn keep_proof(&mut self, accused: ChargerId, proof: Proof, time: i64) {
        self.keep_evidence(accused, Evidence::Proof(proof).into(), time);
    }

    /// Takes the statements before the first invalid one, and skips those of unknown chargers.
    pub(crate) fn receive_statements(&mut self, encodings: &[ReceivedStatement], time: i64) -> Result<(), VerifyError> {
        let (statements, result) = verify_statements(&self.region.directory, encodings);
        for statement in statements {
            if let Insertion::Conflict(proof) = self.relay.statements.insert(&statement) {
                self.keep_proof(statement.signer, proof, time);
            }
        }
        result
    }

    fn verify_segments(&self, bytes: &[u8]) -> Result<(Vec<Segment>, usize), VerifyError> {
        let get_hash = |log, length| self.relay.get_chain(log).get_hash(length).copied();
        Ok(SegmentReader::new(&self.region.directory).read_verified(bytes, get_hash)?)
    }

    /// Returns the number of invalid signatures.
    pub(crate) fn receive_segments(&mut self, bytes: &[u8], time: i64) -> Result<usize, VerifyError> {
        let (segments, invalid_count) = self.verify_segments(bytes)?;
        // A cached segment has a start hash that the wire may have left out.
        self.relay.chain_bytes += bytes.len() + 64 * segments.len();
        let mut segments = segments.into_iter();
        while segments.len() > 0 {
            self.insert_next_segments(&mut segments, time);
        }
        Ok(invalid_count)
    }

    /// Inserts the first of `segments`, up to a log that recurs or [`MAX_EDIT_COUNT`] logs.
    fn insert_next_segments(&mut self, segments: &mut std::vec::IntoIter<Segment>, time: i64) {
        // Per log: its number of segments, and the length after which they can change or conflict with its chain.
        let mut groups: Vec<(ChargerId, usize, u32)> = Vec::with_capacity(MAX_EDIT_COUNT);
        for group in segments.as_slice().chunk_by(|left, right| left.get_log() == right.get_log()).take(MAX_EDIT_COUNT)
        {
            if groups.iter().any(|&(log, ..)| log == group[0].get_log()) {
                break;
            }
            let first_block = group.iter().map(Segment::get_block_index).fold(u32::MAX, u32::min);
            groups.push((group[0].get_log(), group.len(), (first_block * BLOCK_LENGTH).saturating_sub(1)));
        }
        let (relay, directory, mut forks) = (&mut self.relay, &self.region.directory, Vec::new());
        let prefetched_groups =
            prefetch_chains(groups.iter(), |&(log, _, length)| (relay.get_chain(log), ChainAccess::Heads(length)));
        let mut edits = Vec::from_iter(prefetched_groups.map(|&(log, segment_count, length)| {
            relay.get_chain(log).prepare_edit(length, directory, |suffix| {
                let group = segments.by_ref().take(segment_count);
                let proofs = group.filter_map(|segment| insert_segment(suffix, segment, directory));
                forks.extend(proofs.map(|proof| (log, length, proof)));
            })
        }));
        SuffixEdit::find_candidates(&mut edits);
        groups.iter().zip(edits).for_each(|(&(log, ..), edit)| relay.get_chain_mut(log).apply_edit(edit));
        for (log, length, proof) in forks {
            Arc::make_mut(self.relay.get_chain_mut(log)).drain_until(length);
            self.keep_proof(log, proof, time);
        }
    }

    /// Returns the number of invalid signatures.
    pub(crate) fn receive_branches(&mut self, bytes: &[u8]) -> Result<usize, VerifyError> {
        let (segments, invalid_count) = self.verify_segments(bytes)?;
        self.relay.branches.extend(segments);
        self.relay.branches.drain(..self.relay.branches.len().saturating_sub(MAX_BRANCH_SEGMENT_COUNT));
        Ok(invalid_count)
    }
}
