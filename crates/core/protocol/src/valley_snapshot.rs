//! What a checkpoint says of its valley's snapshot. See `journal/decisions/charger/snapshots-and-pruning.md`.

use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::{
    BLOCK_LENGTH, ChargerId, Checkpoint, Commitment, CommitmentTag, FileDigest, RELEASE_PIECE_BYTES, RecordNumber,
};

/// Bounds what a certificate can make a charger store for one valley.
pub const MAX_VALLEY_SNAPSHOT_BYTES: u32 = 1 << 28;

/// The proposer's choices. The snapshot's bytes are a function of them.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SnapshotScope {
    /// When it was first built.
    pub round: u32,
    /// The final prefix of each log that is not empty, in ascending order of log.
    pub lengths: Vec<(ChargerId, u32)>,
    /// The snapshot has the office records below this number that the valley still needs.
    pub record_end: RecordNumber,
    /// Of the numbers of all records below `record_end`. It tells a validator whether it holds the same ones.
    pub records_digest: [u8; 8],
}

impl SnapshotScope {
    /// Returns where the snapshot has the state of a log with the final `length`: at the start of its last block. A
    /// node holds only whole blocks and a tip with a signed head, so it needs that block anyway.
    pub fn compute_start(length: u32) -> u32 {
        length.saturating_sub(1) / BLOCK_LENGTH * BLOCK_LENGTH
    }

    /// Lists each log with the length of its state in the snapshot.
    pub fn list_starts(&self) -> impl Iterator<Item = (ChargerId, u32)> + Clone {
        self.lengths.iter().map(|&(log, length)| (log, Self::compute_start(length)))
    }

    /// Returns the index of `log` in `lengths`.
    pub fn find_log_index(&self, log: ChargerId) -> Option<usize> {
        self.lengths.binary_search_by_key(&log, |&(log, _)| log).ok()
    }

    pub fn get_length(&self, log: ChargerId) -> u32 {
        self.find_log_index(log).map_or(0, |index| self.lengths[index].1)
    }

    pub fn get_start(&self, log: ChargerId) -> u32 {
        Self::compute_start(self.get_length(log))
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SnapshotDescriptor {
    pub scope: SnapshotScope,
    /// The prefix of the file that has the logs. The office records follow, which only a node with accounts needs.
    pub log_bytes: u32,
    pub file: FileDigest,
}

#[derive(Deserialize, Serialize)]
struct CommitmentParameters {
    round: u32,
    record_end: RecordNumber,
    records_digest: [u8; 8],
    log_bytes: u32,
    size: u32,
    /// Indexed like the checkpoint's heads.
    lengths: Vec<u32>,
}

impl SnapshotDescriptor {
    /// Returns `None` if `checkpoint` has no such commitment, or if that is malformed or exceeds the heads.
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Option<Self> {
        let commitment = checkpoint.find_commitment(CommitmentTag::SNAPSHOT)?;
        let CommitmentParameters { round, record_end, records_digest, log_bytes, size, lengths } =
            decode(&commitment.parameters).ok()?;
        let lengths = checkpoint.heads.iter().map(|head| head.log).zip(lengths).filter(|&(_, length)| length > 0);
        let scope = SnapshotScope { round, lengths: lengths.collect(), record_end, records_digest };
        let descriptor = Self { scope, log_bytes, file: FileDigest { size, root: commitment.hash } };
        let is_valid = (1..=size).contains(&log_bytes) && size <= MAX_VALLEY_SNAPSHOT_BYTES;
        (is_valid && descriptor.to_commitment(checkpoint).as_ref() == Some(commitment)).then_some(descriptor)
    }

    /// Returns `None` if the snapshot is newer than `checkpoint`, or has entries beyond its heads.
    pub fn to_commitment(&self, checkpoint: &Checkpoint) -> Option<Commitment> {
        let Self { scope: SnapshotScope { round, ref lengths, record_end, records_digest }, log_bytes, file } = *self;
        let is_covered = lengths.iter().all(|&(log, length)| length <= checkpoint.get_length(log));
        (is_covered && round <= checkpoint.round).then(|| {
            let lengths = checkpoint.heads.iter().map(|head| self.scope.get_length(head.log)).collect();
            let parameters =
                CommitmentParameters { round, record_end, records_digest, log_bytes, size: file.size, lengths };
            Commitment { tag: CommitmentTag::SNAPSHOT, parameters: encode(&parameters), hash: file.root }
        })
    }

    /// Counts the pieces that hold the logs.
    pub fn count_log_pieces(&self) -> u32 {
        self.log_bytes.div_ceil(RELEASE_PIECE_BYTES as u32)
    }
}
