//! Evidence of misbehaviour. None of it can be built against an honest charger.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::{Reader, decode, encode};
use crate::segment::hash_entry;
use crate::stream_item::read_items;
use crate::{
    ChargerId, Checkpoint, CheckpointSignature, Claim, Directory, Hash, Head, LedgerFormat, LedgerKey, LedgerKeys,
    Receipt, ReceiptCommitment, Segment, SegmentWriter, Signable, Signed, Statement, Stream, VerifyError, VotePhase,
};

/// What a message leaves for an encoded [`Proof`]. A larger one could convict at one charger, and reach no other.
pub const MAX_PROOF_BYTES: usize = 255 * 1_024;
/// More than any receipt takes. It bounds the work of trying every ledger key.
const MAX_SEALED_RECEIPT_BYTES: usize = 256;

/// The capacity in which a charger signed. Within one role, all that an honest charger signs lies on one branch.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Role {
    Origin,
    /// A claim in a releasable phase has its statement's accepted length. Only a further accept can release it.
    Voter(VotePhase, Option<u32>),
}

/// A signature that names a prefix of a log.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Attestation {
    Head(Signed<Head>),
    Receipt(Signed<ReceiptCommitment>),
    Statement {
        #[serde(with = "serde_bytes")]
        statement: Vec<u8>,
        log: ChargerId,
        phase: VotePhase,
        /// The hashes under the digest of the log's section; empty if the log is listed singly.
        opening: Vec<Hash>,
    },
    /// A vote that [the digest of the echoes binds](crate::Section::find_binding_side).
    ImpliedVote {
        #[serde(with = "serde_bytes")]
        statement: Vec<u8>,
        log: ChargerId,
        /// The hashes under that digest.
        opening: Vec<Hash>,
        /// From the vote to the echo.
        path: Path,
    },
    /// An accept that is [an echo too](Statement::implies_echo). It needs format 4.
    ImpliedEcho {
        #[serde(with = "serde_bytes")]
        statement: Vec<u8>,
        log: ChargerId,
        /// The hashes under the digest of the accepts.
        opening: Vec<Hash>,
    },
    /// A signature of a checkpoint, which counts as an accept of each head. It needs format 4.
    Checkpoint {
        checkpoint: Arc<Checkpoint>,
        /// Those of all its heads.
        hashes: Vec<Hash>,
        signature: CheckpointSignature,
        log: ChargerId,
    },
}

/// Two claims of one signer in one role on one log. An honest signer's `longer` extends its `shorter`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ClaimPair {
    pub signer: ChargerId,
    pub log: ChargerId,
    pub shorter: Claim,
    pub longer: Claim,
}

impl ClaimPair {
    pub fn verify(shorter: &Attestation, longer: &Attestation, directory: &Directory) -> Result<Self, VerifyError> {
        let (signer, role, log, shorter) = shorter.verify(directory)?;
        let (other_signer, other_role, other_log, longer) = longer.verify(directory)?;
        require((signer, role, log) == (other_signer, other_role, other_log), "signer, role or log differ")?;
        require(shorter.length <= longer.length, "the shorter prefix exceeds the longer one")?;
        Ok(Self { signer, log, shorter, longer })
    }
}

fn require(condition: bool, reason: &'static str) -> Result<(), VerifyError> {
    condition.then_some(()).ok_or(VerifyError::Unfounded(reason))
}

impl Attestation {
    /// Verifies the signature, and returns the signer, its role, the log and the prefix.
    pub fn verify(&self, directory: &Directory) -> Result<(ChargerId, Role, ChargerId, Claim), VerifyError> {
        match self {
            Self::Head(signed) => {
                let Head { log, length, hash, .. } = signed.value;
                directory.verify_charger_signature(log, signed)?;
                Ok((log, Role::Origin, log, Claim { length, hash }))
            }
            Self::Receipt(signed) => {
                let ReceiptCommitment { charger, sequence, entry_hash, .. } = signed.value;
                directory.verify_charger_signature(charger, signed)?;
                Ok((charger, Role::Origin, charger, Claim { length: sequence.saturating_add(1), hash: entry_hash }))
            }
            Self::Statement { statement, log, phase, opening } => {
                let statement = Statement::verify(directory, statement)?;
                let claim = statement.open_claim(*log, *phase, opening);
                let claim = claim.ok_or(VerifyError::Unfounded("the statement makes no such claim"))?;
                let accepted_length = phase.is_releasable().then(|| statement.get_length(*log, VotePhase::Accepted));
                Ok((statement.signer, Role::Voter(*phase, accepted_length), *log, claim))
            }
            Self::ImpliedVote { statement, log, opening, path } => {
                let statement = Statement::verify(directory, statement)?;
                let is_implied = statement.find_explicit_claim(*log).is_none()
                    && statement
                        .find_section(*log)
                        .is_some_and(|(section, _)| section.find_binding_phase(VotePhase::Voted) == VotePhase::Echoed);
                let length =
                    Some(statement.get_length(*log, VotePhase::Voted)).filter(|&length| is_implied && length > 0);
                let length = length.ok_or(VerifyError::Unfounded("the statement implies no such vote"))?;
                if statement.open_claim(*log, VotePhase::Echoed, opening) != Some(path.follow_from(length)?) {
                    return Err(VerifyError::Unfounded("the path does not lead from the vote to the echo"));
                }
                let role = Role::Voter(VotePhase::Voted, Some(statement.get_length(*log, VotePhase::Accepted)));
                Ok((statement.signer, role, *log, Claim { length, hash: path.start_hash }))
            }
            Self::ImpliedEcho { statement, log, opening } => {
                let statement = Statement::verify(directory, statement)?;
                let claim =
                    statement.open_claim(*log, VotePhase::Accepted, opening).filter(|_| statement.implies_echo(*log));
                let claim = claim.ok_or(VerifyError::Unfounded("the statement implies no such echo"))?;
                Ok((statement.signer, Role::Voter(VotePhase::Echoed, None), *log, claim))
            }
            &Self::Checkpoint {
                ref checkpoint,
                ref hashes,
                signature: CheckpointSignature { signer, signature },
                log,
            } => {
                let is_valid = directory.is_signed_by(signer, &**checkpoint, &signature)?;
                is_valid.then_some(()).ok_or(VerifyError::Signature(Checkpoint::DOMAIN))?;
                let is_opened = Checkpoint::digest_hashes(hashes) == checkpoint.heads_digest;
                let hash = checkpoint.find_head_index(log).and_then(|index| hashes.get(index)).filter(|_| is_opened);
                let &hash = hash.ok_or(VerifyError::Unfounded("the checkpoint has no such head"))?;
                Ok((
                    signer,
                    Role::Voter(VotePhase::Accepted, None),
                    log,
                    Claim { length: checkpoint.get_length(log), hash },
                ))
            }
        }
    }
}

/// Encrypted entries that lead from one hash of a log to a later one.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Path {
    pub start_hash: Hash,
    /// The operations stream, as in a segment.
    #[serde(with = "serde_bytes")]
    pub operations: Vec<u8>,
}

impl Path {
    /// Returns the path from `length` to the end of `segment`, if the segment reaches back that far.
    pub fn from_segment(segment: &Segment, length: u32) -> Option<Self> {
        let start_hash = *segment.get_hash(length)?;
        Some(Self { start_hash, operations: segment.get_operations(length, segment.get_end()).to_vec() })
    }

    fn follow_from(&self, mut length: u32) -> Result<Claim, VerifyError> {
        let (mut reader, mut hash) = (Reader::new(&self.operations), self.start_hash);
        while !reader.is_empty() {
            hash = hash_entry(&hash, read_items(&mut reader, Stream::Operations, 1)?);
            length = length.checked_add(1).ok_or(VerifyError::Unfounded("the path is too long"))?;
        }
        Ok(Claim { length, hash })
    }
}

/// Evidence that anyone can check with the roster alone.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Proof {
    /// `path` shows that the prefix named by `longer` has, at the length of `shorter`, another hash than `shorter`.
    Conflict { shorter: Box<Attestation>, longer: Box<Attestation>, path: Path },
    /// Two different statements with one counter.
    ReusedCounter(#[serde(with = "serde_bytes")] Vec<u8>, #[serde(with = "serde_bytes")] Vec<u8>),
}

impl Proof {
    /// Returns the proof, if two statements of one signer differ although they have the same counter.
    pub fn from_statements(first: &Statement, second: &Statement) -> Option<Self> {
        let is_reused = first.counter == second.counter && first.get_body() != second.get_body();
        is_reused.then(|| Self::ReusedCounter(first.as_bytes().to_vec(), second.as_bytes().to_vec()))
    }

    /// Returns the proof that two segments of one log conflict, if they do.
    pub fn from_segments(first: &Segment, second: &Segment) -> Option<Self> {
        let (shorter, longer) = if first.get_end() <= second.get_end() { (first, second) } else { (second, first) };
        let attestation = shorter.conflicts_with(longer).then(|| Attestation::Head(shorter.get_head().clone()))?;
        Self::against_segment(attestation, shorter.get_end(), longer)
    }

    /// Returns the proof that sets `shorter`, which names a prefix of `length`, against the head of `segment`.
    pub fn against_segment(shorter: Attestation, length: u32, segment: &Segment) -> Option<Self> {
        let longer = Attestation::Head(segment.get_head().clone()).into();
        Some(Self::Conflict { shorter: shorter.into(), longer, path: Path::from_segment(segment, length)? })
    }

    /// Returns the proof from two receipts that name different hashes at one sequence number of one log.
    pub fn from_receipts(first: Signed<ReceiptCommitment>, second: Signed<ReceiptCommitment>) -> Self {
        let path = Path { start_hash: second.value.entry_hash, operations: Vec::new() };
        Self::Conflict {
            shorter: Attestation::Receipt(first).into(),
            longer: Attestation::Receipt(second).into(),
            path,
        }
    }

    /// Returns the charger that this proof convicts.
    pub fn verify(&self, directory: &Directory) -> Result<ChargerId, VerifyError> {
        match self {
            Self::Conflict { shorter, longer, path } => {
                let ClaimPair { signer, shorter, longer, .. } = ClaimPair::verify(shorter, longer, directory)?;
                require(path.follow_from(shorter.length)? == longer, "the path does not lead to the longer prefix")?;
                require(path.start_hash != shorter.hash, "one prefix extends the other")?;
                Ok(signer)
            }
            Self::ReusedCounter(first, second) => {
                let (first, second) = (Statement::verify(directory, first)?, Statement::verify(directory, second)?);
                require((first.signer, first.counter) == (second.signer, second.counter), "signer or counter differ")?;
                require(first.get_body() != second.get_body(), "the statements are equal")?;
                Ok(first.signer)
            }
        }
    }
}

/// Evidence that takes the ledger key and a replica to check. A phone takes it from a charger on trust, and only
/// relays it; a charger passes on only what it has checked.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Accusation {
    /// The entry at `sequence` of an encoded segment breaks a validity rule.
    InvalidEntry {
        sequence: u32,
        #[serde(with = "serde_bytes")]
        segment: Vec<u8>,
    },
    /// A receipt names an entry that does not hold that payment.
    FalseReceipt {
        nonce: Hash,
        #[serde(with = "serde_bytes")]
        sealed_receipt: Vec<u8>,
    },
    /// A [`Proof::Conflict`] without its path, which would exceed a message. The receiver follows the hashes from
    /// `longer` through its replica, or through blocks that it fetches. It needs format 4.
    DoubleVote { shorter: Box<Attestation>, longer: Box<Attestation> },
}

impl Accusation {
    /// Accuses the entry at `sequence` of `segment`, with no more bytes than its signed head needs.
    pub fn from_invalid_entry(segment: &Segment, sequence: u32) -> Self {
        Self::InvalidEntry { sequence, segment: SegmentWriter::encode_all([&segment.narrow(sequence, 0)]) }
    }

    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&encode(self)).into()
    }

    pub fn seal_receipt(receipt: &Receipt, key: &LedgerKey) -> Self {
        let mut sealed_receipt = encode(receipt);
        let nonce = blake3::keyed_hash(&key.0, &sealed_receipt).into();
        key.apply_keystream(Stream::Accusation, 0, 0, &nonce, &mut sealed_receipt);
        Self::FalseReceipt { nonce, sealed_receipt }
    }

    /// The nonce is a keyed hash of the receipt, which tells the key.
    pub fn unseal_receipt(nonce: &Hash, sealed_receipt: &[u8], keys: &LedgerKeys) -> Result<Receipt, VerifyError> {
        let bytes = keys.get_changed_keys().values().chain([keys.get_founding_key()]).find_map(|key| {
            let mut bytes = (sealed_receipt.len() <= MAX_SEALED_RECEIPT_BYTES).then(|| sealed_receipt.to_vec())?;
            key.apply_keystream(Stream::Accusation, 0, 0, nonce, &mut bytes);
            (blake3::keyed_hash(&key.0, &bytes) == *nonce).then_some(bytes)
        });
        Ok(decode(&bytes.ok_or(VerifyError::Unfounded("no held ledger key opens the receipt"))?)?)
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Evidence {
    Proof(Proof),
    Accusation(Accusation),
}

impl Evidence {
    /// Returns the oldest format whose releases can decode this evidence.
    pub fn get_required_format(&self) -> LedgerFormat {
        let is_of_format_4 = |attestation: &Attestation| {
            matches!(attestation, Attestation::ImpliedEcho { .. } | Attestation::Checkpoint { .. })
        };
        match self {
            Self::Proof(Proof::Conflict { shorter, longer, .. })
                if is_of_format_4(shorter) || is_of_format_4(longer) =>
            {
                LedgerFormat::VERSION_4
            }
            Self::Accusation(Accusation::DoubleVote { .. }) => LedgerFormat::VERSION_4,
            _ => LedgerFormat::BASE,
        }
    }
}

impl std::hash::Hash for Evidence {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write(&encode(self));
    }
}
