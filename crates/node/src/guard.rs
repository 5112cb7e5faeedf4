//! The secure directory: the node's keys and its rollback guard. It is small, and trusted never to roll back.
//!
//! The guard is three files, so that a sale rewrites only the smallest.

use std::sync::Arc;

use cowbridge_fba::Ballot;
use cowbridge_protocol::{Claim, Hash, LedgerKey, Record, SecretKey};
use cowbridge_storage::{Disk, load_value, save_value};
use cowbridge_sync::Peer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::NodeError;

const SECURE_VERSION: u16 = 1;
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

/// A keyed hash of a log's hash. Nobody else can compute it, so nobody can search for a branch that matches it.
pub(crate) type Fingerprint = [u8; 6];

impl Identity {
    pub(crate) fn compute_fingerprint(&self, hash: &Hash) -> Fingerprint {
        self.secret_key.derive("guard", hash)
    }
}

/// What this node has written to its own log.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct OwnGuard {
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
pub(crate) struct BlockGuard(#[serde(with = "serde_bytes")] pub Vec<u8>);

#[derive(Clone, Copy, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct GuardedBallot {
    pub ballot: Ballot,
    pub accepted: Fingerprint,
    /// Present if the vote is beyond the accepted length.
    pub voted: Option<Fingerprint>,
}

/// What this node has said about every log.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct VoteGuard {
    pub statement_counter: u32,
    pub ballots: Vec<GuardedBallot>,
}

pub(crate) trait GuardFile: Serialize + DeserializeOwned {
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
