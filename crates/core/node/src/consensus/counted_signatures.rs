//! The statements and certificates on which the node has finalized, in the data directory.
//!
//! Their signers can be destroyed at any time, and this node may be the only party that has received enough of them. So
//! they are stored before finality is reported. [`super::decision_proofs`] passes them on once a log is abandoned.
//!
//! A claim covers the earlier ones of its signer, so only a few statements per signer stay: the newest that the replica
//! can open, and older ones with a claim that those lack.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{Certificate, ChargerId, Claim, Statement, VotePhase, WireCertificate};
use cowbridge_storage::frames::{FRAME_OVERHEAD, encode_frame, read_damaged_suffix, read_frames};
use cowbridge_storage::{Disk, StorageError};
use cowbridge_sync::StatementFlight;
use serde::{Deserialize, Serialize};

use super::members::FINALIZING_SIDES;
use crate::Replica;

pub(crate) const COUNTED_SIGNATURES_FILE: &str = "counted-signatures";
/// Per signer, and per valley for certificates. Only a Byzantine signer needs more than about three.
const MAX_KEPT_COUNT: usize = 8;
/// Fewer appended bytes are not worth a rewrite.
const MIN_REWRITE_BYTES: usize = 64 * 1_024;
/// A rewrite follows appends of this multiple of its own size, so it adds a third to the bytes written.
const APPENDED_SIZE_RATIO: usize = 3;

/// The variant is the version. A frame of a later one is skipped.
#[derive(Deserialize, Serialize)]
enum Frame {
    Version1 { statements: StatementFlight, certificates: Vec<WireCertificate> },
}

#[derive(Default)]
pub(super) struct CountedSignatures {
    /// By signer, newest first. Those that were loaded have not been verified again.
    statements: BTreeMap<ChargerId, Vec<Arc<Statement>>>,
    /// By valley, in reverse order of arrival. Each has all its hashes.
    certificates: BTreeMap<String, Vec<WireCertificate>>,
    unsaved_certificates: Vec<WireCertificate>,
    /// The bytes that can be appended before the file is rewritten. It is 0 if the file may end in an invalid frame.
    free_bytes: usize,
}

/// What some statements of one signer claim under digests, indexed by log: the accepted length, and the greater of that
/// and the echoed one.
struct CoveredLengths {
    lengths: Vec<[u32; 2]>,
    /// Those of the replica, in fewer cache lines.
    held_lengths: Vec<u32>,
}

impl CoveredLengths {
    fn new(replica: &Replica) -> Self {
        let held_lengths = Vec::from_iter(replica.list_logs().iter().map(|log| log.get_held()));
        Self { lengths: vec![[0; 2]; held_lengths.len()], held_lengths }
    }

    fn covers_claim(&self, log: ChargerId, phase: VotePhase, length: u32) -> bool {
        length <= self.lengths[log][usize::from(phase != VotePhase::Accepted)]
    }

    /// Returns whether `statement` has a claim that is neither covered nor listed singly in one of the `newer`
    /// statements, and then covers its claims. Only claims on held entries count.
    fn add_statement(&mut self, statement: &Statement, newer: &[Arc<Statement>], replica: &Replica) -> bool {
        let is_listed = |log, phase, length, old_claim: Option<Claim>| {
            let explicit_claims = newer.iter().filter_map(|newer| newer.find_explicit_claim(log));
            let mut claims =
                explicit_claims.flat_map(|it| [phase, VotePhase::Accepted].map(|of| it.claims[of as usize]));
            claims.any(|claim| {
                claim.is_some_and(|it| claim == old_claim || (it.length >= length && replica.holds_claim(log, &it)))
            })
        };
        let held_lengths = &self.held_lengths;
        let is_held =
            |(log, length): (ChargerId, _)| held_lengths.get(log.to_index()).is_some_and(|&held| length <= held);
        let list_digests = || {
            let digests = statement.list_sections().flat_map(|section| FINALIZING_SIDES.map(|phase| (section, phase)));
            digests.filter(|(section, phase)| section.list_digested(*phase).all(is_held))
        };
        let is_needed = newer.is_empty()
            || list_digests().any(|(section, phase)| {
                let mut claims = section.list_digested(phase);
                claims
                    .any(|(log, length)| !self.covers_claim(log, phase, length) && !is_listed(log, phase, length, None))
            })
            || statement.list_explicit_claims().iter().filter(|it| replica.has_log(it.log)).any(|explicit| {
                FINALIZING_SIDES.into_iter().any(|phase| {
                    explicit.claims[phase as usize].is_some_and(|claim| {
                        !self.covers_claim(explicit.log, phase, claim.length)
                            && !is_listed(explicit.log, phase, claim.length, Some(claim))
                            && replica.holds_claim(explicit.log, &claim)
                    })
                })
            });
        for (section, phase) in list_digests().filter(|_| is_needed) {
            for (log, length) in section.list_digested(phase) {
                let covered = &mut self.lengths[log][usize::from(phase != VotePhase::Accepted)..];
                covered.iter_mut().for_each(|covered| *covered = length.max(*covered));
            }
        }
        is_needed
    }

    /// Keeps those of one signer's `statements` that add a claim to the newer ones.
    fn drop_covered_statements(&mut self, statements: &mut Vec<Arc<Statement>>, replica: &Replica) {
        statements.sort_by_key(|statement| Reverse(statement.counter));
        self.lengths.fill([0; 2]);
        for statement in std::mem::take(statements) {
            if statements.len() < MAX_KEPT_COUNT && self.add_statement(&statement, statements, replica) {
                statements.push(statement);
            }
        }
    }
}

/// Returns the bytes that may follow a first frame of `frame_bytes`.
fn count_free_bytes(frame_bytes: usize) -> usize {
    (APPENDED_SIZE_RATIO * frame_bytes).max(frame_bytes + MIN_REWRITE_BYTES)
}

/// Returns whether `newer` certifies all that `older` does.
fn covers_certificate(newer: &WireCertificate, older: &WireCertificate) -> bool {
    older.checkpoint.heads.iter().all(|head| {
        let index = newer.checkpoint.find_head_index(head.log);
        index.is_some_and(|index| newer.checkpoint.heads[index].prefix.length >= head.prefix.length)
    })
}

impl CountedSignatures {
    /// Damage loses the rest of the file.
    pub fn load(replica: &Replica) -> Result<Self, StorageError> {
        let (bytes, mut loaded) =
            (read_damaged_suffix(replica.get_data_disk(), COUNTED_SIGNATURES_FILE, 0)?, Self::default());
        let (frames, valid_bytes) = read_frames(&bytes);
        for Frame::Version1 { statements, certificates } in frames.iter().filter_map(|frame| decode(frame).ok()) {
            let encodings = statements.decode(usize::MAX).unwrap_or_default();
            let statements = encodings.iter().filter_map(|bytes| Statement::decode(bytes).ok());
            loaded.insert_statements(statements.map(Arc::new).collect(), replica);
            certificates.into_iter().for_each(|certificate| _ = loaded.insert_certificate(certificate));
        }
        if valid_bytes == bytes.len() {
            let first_frame_bytes = frames.first().map_or(0, |frame| frame.len() + FRAME_OVERHEAD);
            loaded.free_bytes = (first_frame_bytes + count_free_bytes(first_frame_bytes)).saturating_sub(valid_bytes);
        }
        Ok(loaded)
    }

    pub fn list_statements(&self) -> impl Iterator<Item = &Arc<Statement>> {
        self.statements.values().flatten()
    }

    pub fn list_certificates(&self, valley: &str) -> &[WireCertificate] {
        self.certificates.get(valley).map_or(&[], Vec::as_slice)
    }

    /// `certificate` must be whole. [`Self::save`] must follow before its heads are reported as final.
    pub fn add_certificate(&mut self, certificate: &Certificate) {
        let certificate = certificate.to_wire(|_, _| true);
        if self.insert_certificate(certificate.clone()) {
            self.unsaved_certificates.push(certificate);
        }
    }

    /// Returns whether `certificate` is kept.
    fn insert_certificate(&mut self, certificate: WireCertificate) -> bool {
        let kept = self.certificates.entry(certificate.checkpoint.valley.clone()).or_default();
        let plan = certificate.checkpoint.plan;
        if kept.iter().any(|other| other.checkpoint.plan >= plan && covers_certificate(other, &certificate)) {
            return false;
        }
        kept.retain(|other| other.checkpoint.plan > plan || !covers_certificate(&certificate, other));
        kept.insert(0, certificate);
        kept.truncate(MAX_KEPT_COUNT);
        true
    }

    /// Returns those of `statements` that are new and kept.
    fn insert_statements(&mut self, mut statements: Vec<Arc<Statement>>, replica: &Replica) -> Vec<Arc<Statement>> {
        statements.retain(|statement| {
            let kept = self.statements.entry(statement.signer).or_default();
            let is_new = kept.iter().all(|other| other.get_signature() != statement.get_signature());
            kept.extend(is_new.then(|| statement.clone()));
            is_new
        });
        let mut signers = Vec::from_iter(statements.iter().map(|statement| statement.signer));
        signers.sort_unstable();
        signers.dedup();
        let mut covered = CoveredLengths::new(replica);
        for (index, &signer) in signers.iter().enumerate() {
            let next_statements = signers.get(index + 1).into_iter().flat_map(|next| &self.statements[next]);
            next_statements.for_each(|statement| statement.prefetch_sections());
            covered.drop_covered_statements(self.statements.entry(signer).or_default(), replica);
        }
        statements.retain(|statement| self.statements[&statement.signer].iter().any(|it| Arc::ptr_eq(it, statement)));
        statements
    }

    /// Makes the added certificates and the `counted` statements durable. A rewrite of the file drops the signers for
    /// which `is_member` is false.
    pub fn save(
        &mut self,
        counted: Vec<Arc<Statement>>,
        replica: &mut Replica,
        is_member: impl Fn(ChargerId) -> bool,
    ) -> Result<(), StorageError> {
        let statements = if counted.is_empty() { counted } else { self.insert_statements(counted, replica) };
        let certificates = std::mem::take(&mut self.unsaved_certificates);
        if statements.is_empty() && certificates.is_empty() {
            return Ok(());
        }
        let frame = Frame::Version1 { statements: StatementFlight::encode(&statements), certificates };
        let (frame, disk) = (encode_frame(&encode(&frame)), replica.get_data_disk_mut());
        let result = match self.free_bytes.checked_sub(frame.len()) {
            Some(free_bytes) => {
                self.free_bytes = free_bytes;
                disk.append(COUNTED_SIGNATURES_FILE, &frame).and_then(|_| disk.sync(COUNTED_SIGNATURES_FILE))
            }
            None => self.rewrite_file(disk, is_member),
        };
        result.map_err(|error| StorageError::from_io(COUNTED_SIGNATURES_FILE, error))
    }

    fn rewrite_file(&mut self, disk: &mut dyn Disk, is_member: impl Fn(ChargerId) -> bool) -> std::io::Result<()> {
        self.statements.retain(|&signer, _| is_member(signer));
        let certificates = self.certificates.values().flat_map(|kept| kept.iter().rev()).cloned().collect();
        let frame = Frame::Version1 { statements: StatementFlight::encode(self.list_statements()), certificates };
        let frame = encode_frame(&encode(&frame));
        self.free_bytes = count_free_bytes(frame.len());
        disk.replace(COUNTED_SIGNATURES_FILE, &frame)
    }
}
