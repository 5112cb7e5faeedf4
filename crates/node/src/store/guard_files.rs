//! The secure directory: the node's keys and its rollback guard. It is small, and trusted never to roll back.
//!
//! The guard is three files, so that a sale rewrites only the smallest.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_fba::Ballot;
use cowbridge_protocol::{ChargerId, Claim, Hash, LedgerKey, Record, SecretKey};
use cowbridge_storage::{Disk, load_value, save_value};
use cowbridge_sync::Peer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::replica::Fingerprint;

const SECURE_VERSION: u16 = 1;
/// With at most this many logs, quorums have little slack and every vote's hash is guarded; otherwise only stopped
/// ones.
pub(super) const MAX_GUARDED_VOTE_COUNT: usize = 32;
const IDENTITY_FILE: &str = "identity";
const OWN_GUARD_FILE: &str = "own-guard";
const BLOCK_GUARD_FILE: &str = "block-guard";
const VOTE_GUARD_FILE: &str = "vote-guard";

#[derive(Clone, Deserialize, Serialize)]
pub struct Identity {
    pub network: Hash,
    pub peer: Peer,
    pub secret_key: SecretKey,
    pub ledger_key: LedgerKey,
    /// The record that enrolled a charger that is not in the genesis roster.
    pub enrolment: Option<Arc<Record>>,
}

impl Identity {
    pub(crate) fn compute_fingerprint(&self, hash: &Hash) -> Fingerprint {
        self.secret_key.derive("guard", hash)
    }
}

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

/// The encoded blocks of the own log that precede the tail and are not yet final. It is written before the tail moves
/// on, so after a crash it may hold a block at or beyond the tail's, which never left and does not count.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(super) struct BlockGuard(#[serde(with = "serde_bytes")] pub Vec<u8>);

#[derive(Clone, Copy, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(from = "PackedBallot", into = "PackedBallot")]
pub(super) struct GuardedBallot {
    pub ballot: Ballot,
    pub accepted: Fingerprint,
    /// Present if the vote is beyond the accepted length.
    pub voted: Option<Fingerprint>,
}

/// The encoding of a [`GuardedBallot`]. Differences keep it at about 20 bytes however long the log grows. A vote within
/// the accepted prefix adds nothing to it, and is read back as the accepted length.
#[derive(Deserialize, Serialize)]
struct PackedBallot {
    finalized: u32,
    /// `(accepted - finalized) << 1 | is_stopped`.
    accepted_lead: u32,
    accepted: Fingerprint,
    /// `voted - accepted`, and its fingerprint.
    vote: Option<(u32, Fingerprint)>,
}

impl From<GuardedBallot> for PackedBallot {
    fn from(GuardedBallot { ballot, accepted, voted }: GuardedBallot) -> Self {
        Self {
            finalized: ballot.get_finalized(),
            accepted_lead: (ballot.get_accepted() - ballot.get_finalized()) << 1 | u32::from(ballot.is_stopped()),
            accepted,
            vote: voted.map(|fingerprint| (ballot.get_voted() - ballot.get_accepted(), fingerprint)),
        }
    }
}

impl From<PackedBallot> for GuardedBallot {
    fn from(PackedBallot { finalized, accepted_lead, accepted, vote }: PackedBallot) -> Self {
        let mut ballot = Ballot::default();
        ballot.accept(finalized + (accepted_lead >> 1));
        ballot.finalize(finalized);
        ballot.vote(ballot.get_accepted() + vote.map_or(0, |(lead, _)| lead));
        if accepted_lead & 1 == 1 {
            ballot.stop_voting();
        }
        Self { ballot, accepted, voted: vote.map(|(_, fingerprint)| fingerprint) }
    }
}

/// What this node has said about every log.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(super) struct VoteGuard {
    pub statement_counter: u32,
    pub ballots: Vec<GuardedBallot>,
    /// Full hashes of up to [`MAX_GUARDED_VOTE_COUNT`] votes beyond the accepted length. The office replaces stranded
    /// credit only once a quorum names its last votes, and a fingerprint cannot name a branch that the node has lost.
    pub vote_hashes: BTreeMap<ChargerId, Hash>,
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

impl GuardFile for OwnGuard {
    const FILE: &'static str = OWN_GUARD_FILE;
}

impl GuardFile for BlockGuard {
    const FILE: &'static str = BLOCK_GUARD_FILE;
}

impl GuardFile for VoteGuard {
    const FILE: &'static str = VOTE_GUARD_FILE;
}

/// Prepares an empty secure directory. The identity is written last, so an identity without a guard is always damage.
pub fn provision_identity(secure_disk: &mut dyn Disk, identity: &Identity) -> Result<(), NodeError> {
    if load_value::<Identity>(secure_disk, IDENTITY_FILE, SECURE_VERSION)?.is_some() {
        return Err(NodeError::AlreadyProvisioned);
    }
    OwnGuard::default().save(secure_disk)?;
    BlockGuard::default().save(secure_disk)?;
    VoteGuard::default().save(secure_disk)?;
    identity.save(secure_disk)
}

pub fn load_identity(secure_disk: &dyn Disk) -> Result<Identity, NodeError> {
    Identity::load(secure_disk)
}

#[cfg(test)]
mod tests {
    use cowbridge_storage::MemoryDisk;

    use super::*;
    use crate::store::own_guard::MAX_GUARDED_BLOCK_BYTES;

    /// Real logs this long would take minutes to sign, so this test fills the guard directly.
    #[test]
    fn guard_of_5400_busy_logs_fits_into_128_kb() {
        let mut ballot = Ballot::default();
        ballot.vote(2_010_000);
        ballot.accept(2_005_000);
        ballot.finalize(2_000_000);
        ballot.stop_voting();
        let ballots = vec![GuardedBallot { ballot, accepted: [1; 6], voted: Some([2; 6]) }; 5_400];
        let (mut disk, head) = (MemoryDisk::new(), Some(Claim { length: 2_010_000, hash: [3; 32] }));
        let vote_hashes = (5_000..).take(MAX_GUARDED_VOTE_COUNT).map(|log| (log, [4; 32])).collect();
        VoteGuard { statement_counter: u32::MAX, ballots: ballots.clone(), vote_hashes }.save(&mut disk).unwrap();
        // A block of sales takes about 4 kB, and the blocks may exceed their limit by one. The data is 100 sessions.
        BlockGuard(vec![0; MAX_GUARDED_BLOCK_BYTES + 4_000]).save(&mut disk).unwrap();
        OwnGuard { head, tail: vec![0; 4_000], is_halted: false, data: vec![0; 2_500] }.save(&mut disk).unwrap();
        assert!(disk.get_written_bytes() <= 128_000, "written_bytes={}", disk.get_written_bytes());
        assert!(VoteGuard::load(&disk).unwrap().ballots == ballots);
    }
}
