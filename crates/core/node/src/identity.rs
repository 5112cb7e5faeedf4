//! Who a node is, and its keys.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Hash, LedgerKey, Record, SecretKey};
use cowbridge_sync::Peer;
use serde::{Deserialize, Serialize};

/// A keyed hash of a log's hash. Nobody else can compute it, so nobody can search for a branch that matches it.
pub(crate) type Fingerprint = [u8; 4];

#[derive(Clone, Deserialize, Serialize)]
pub struct Identity {
    pub network: Hash,
    pub peer: Peer,
    pub secret_key: SecretKey,
    pub ledger_key: LedgerKey,
    /// The record that enrolled a charger that is not in the genesis roster.
    pub enrollment: Option<Arc<Record>>,
}

impl Identity {
    /// Returns the charger's first index, or `None` at the office.
    pub(crate) fn get_voter(&self) -> Option<ChargerId> {
        match self.peer {
            Peer::Charger(charger) => Some(charger),
            Peer::Office => None,
        }
    }

    pub(crate) fn compute_fingerprint(&self, hash: &Hash) -> Fingerprint {
        self.secret_key.derive("guard", hash)
    }
}
