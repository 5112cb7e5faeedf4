//! The secure directory: the node's keys and its rollback guard. It is small, and trusted never to roll back.
//!
//! The guard is three files, so that a sale rewrites only the smallest.

use cowbridge_protocol::{ChargerId, Claim, RecordRun};
use cowbridge_storage::{Disk, load_migrated, load_value, save_value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::vote_guard_file::VoteGuard;
use crate::{Identity, NodeError};

const SECURE_VERSION: u16 = 1;
const BLOCK_GUARD_VERSION: u16 = 2;
const IDENTITY_FILE: &str = "identity";
pub(super) const OWN_GUARD_FILE: &str = "own-guard";
pub(super) const BLOCK_GUARD_FILE: &str = "block-guard";

/// What this node has written to its own log.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(super) struct OwnGuard {
    pub head: Option<Claim>,
    /// The encoded last segment. A signature that never reached a phone cannot be fetched back from one.
    #[serde(with = "serde_bytes")]
    pub tail: Vec<u8>,
    pub is_halted: bool,
    /// See [`Node::get_guarded_data`](crate::Node::get_guarded_data).
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

/// What else the own log needs beyond its final prefix.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct BlockGuard {
    /// The encoded blocks that precede the tail. They are written before the tail moves on, so after a crash there may
    /// be one at or beyond the tail's, which never left and does not count.
    #[serde(with = "serde_bytes")]
    pub blocks: Vec<u8>,
    /// Newest first.
    pub records: Vec<CitedRecord>,
}

/// Version 1 has only the blocks.
impl From<ByteBuf> for BlockGuard {
    fn from(blocks: ByteBuf) -> Self {
        Self { blocks: blocks.into_vec(), records: Vec::new() }
    }
}

#[derive(Deserialize, Serialize)]
pub(super) struct CitedRecord {
    /// Of the own log, up to and including the entry that cites the record.
    pub length: u32,
    /// It starts with the record, and ends with a signature.
    pub run: RecordRun,
}

/// Returns the name of a guard file of the own log. Those of an abandoned log stay as they are, so an earlier release,
/// which knows no others, finds the terminal entry at the head and cannot extend that log.
fn format_file_name(file: &str, successor_log: Option<ChargerId>) -> String {
    successor_log.map_or(file.into(), |log| format!("{file}-{log}"))
}

impl OwnGuard {
    pub fn load(disk: &dyn Disk, successor_log: Option<ChargerId>) -> Result<Self, NodeError> {
        let guard = load_value(disk, &format_file_name(OWN_GUARD_FILE, successor_log), SECURE_VERSION)?;
        guard.ok_or(NodeError::NotProvisioned(OWN_GUARD_FILE))
    }

    pub fn save(&self, disk: &mut dyn Disk, successor_log: Option<ChargerId>) -> Result<(), NodeError> {
        Ok(save_value(disk, &format_file_name(OWN_GUARD_FILE, successor_log), SECURE_VERSION, self)?)
    }
}

impl BlockGuard {
    pub fn load(disk: &dyn Disk, successor_log: Option<ChargerId>) -> Result<Self, NodeError> {
        let guard = load_migrated::<Self, ByteBuf>(disk, &format_file_name(BLOCK_GUARD_FILE, successor_log))?;
        guard.ok_or(NodeError::NotProvisioned(BLOCK_GUARD_FILE))
    }

    pub fn save(&self, disk: &mut dyn Disk, successor_log: Option<ChargerId>) -> Result<(), NodeError> {
        Ok(save_value(disk, &format_file_name(BLOCK_GUARD_FILE, successor_log), BLOCK_GUARD_VERSION, self)?)
    }
}

pub(super) trait GuardFile: Serialize + DeserializeOwned {
    const FILE: &'static str;

    fn load(disk: &dyn Disk) -> Result<Self, NodeError> {
        load_value(disk, Self::FILE, SECURE_VERSION)?.ok_or(NodeError::NotProvisioned(Self::FILE))
    }

    fn save(&self, disk: &mut dyn Disk) -> Result<(), NodeError> {
        Ok(save_value(disk, Self::FILE, SECURE_VERSION, self)?)
    }
}

impl GuardFile for Identity {
    const FILE: &'static str = IDENTITY_FILE;
}

/// Prepares an empty secure directory. The identity is written last, so an identity without a guard is always damage.
pub fn provision_identity(secure_disk: &mut dyn Disk, identity: &Identity) -> Result<(), NodeError> {
    if load_value::<Identity>(secure_disk, IDENTITY_FILE, SECURE_VERSION)?.is_some() {
        return Err(NodeError::AlreadyProvisioned);
    }
    OwnGuard::default().save(secure_disk, None)?;
    BlockGuard::default().save(secure_disk, None)?;
    VoteGuard::default().save(secure_disk)?;
    identity.save(secure_disk)
}

pub fn load_identity(secure_disk: &dyn Disk) -> Result<Identity, NodeError> {
    Identity::load(secure_disk)
}

#[cfg(test)]
mod tests {
    use cowbridge_fba::{Ballot, VotePhase};
    use cowbridge_storage::MemoryDisk;

    use super::*;
    use crate::store::cited_records::MAX_GUARDED_RECORD_BYTES;
    use crate::store::own_guard::MAX_GUARDED_BLOCK_BYTES;
    use crate::store::vote_guard_file::{GuardedBallot, MAX_GUARDED_ECHO_COUNT};

    /// Real logs this long would take minutes to sign, so this test fills the guard directly.
    #[test]
    fn guard_of_5400_busy_logs_fits_into_128_kb() {
        assert_guard_fits(1_800, 5_000);
        // Under one backbone a validator votes on every log. Its leads are then those of a day's sales.
        assert_guard_fits(5_400, 120);
    }

    fn assert_guard_fits(validated_log_count: u32, lead: u32) {
        let create_ballot = |log| {
            let (mut ballot, is_validated) = (Ballot::default(), log < validated_log_count);
            ballot.extend_claim(VotePhase::Echoed, 2_000_000 + 2 * lead);
            ballot.extend_claim(VotePhase::Voted, if is_validated { 2_000_000 + 2 * lead } else { 0 });
            ballot.extend_claim(VotePhase::Accepted, 2_000_000 + lead);
            ballot.finalize(2_000_000);
            ballot.stop();
            GuardedBallot { ballot, fingerprints: [Some([1; _]), Some([2; _]), is_validated.then_some([3; _]), None] }
        };
        let ballots = Vec::from_iter((0..5_400).map(create_ballot));
        let (mut disk, head) = (MemoryDisk::new(), Some(Claim { length: 2_010_000, hash: [3; 32] }));
        let echo_hashes = (5_000..).take(MAX_GUARDED_ECHO_COUNT).map(|log| (ChargerId(log), [4; 32])).collect();
        let first_open_plans = (0..120).map(|valley| ([valley; _], u64::MAX >> 1)).collect();
        VoteGuard { statement_counter: u32::MAX, ballots: ballots.clone(), echo_hashes, first_open_plans }
            .save(&mut disk)
            .unwrap();
        // A block of sales takes about 4 kB, and the blocks may exceed their limit by one. The data is 100 sessions.
        let byte_count = MAX_GUARDED_BLOCK_BYTES + 4_000 + MAX_GUARDED_RECORD_BYTES;
        BlockGuard::from(ByteBuf::from(vec![0; byte_count])).save(&mut disk, None).unwrap();
        OwnGuard { head, tail: vec![0; 4_000], is_halted: false, data: vec![0; 2_500] }.save(&mut disk, None).unwrap();
        assert!(disk.get_written_bytes() <= 128_000, "written_bytes={}", disk.get_written_bytes());
        assert!(VoteGuard::load(&disk).unwrap().ballots == ballots);
    }
}
