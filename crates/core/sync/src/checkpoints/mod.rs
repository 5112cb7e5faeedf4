//! The gossip of checkpoints. See `journal/decisions/agreement/certificates.md`.
//!
//! Each party keeps, per valley, the *certificate* of the highest rank and the *proposals* that outrank it. Only a
//! charger makes a proposal its certificate, by its own quorum set. Certificates travel everywhere, and proposals only
//! to the chargers that collect their signatures.

mod cache;
mod certified_valleys;
mod positions;
mod queue;
mod transfers;

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Checkpoint, CheckpointSignature, Hash};
use serde::{Deserialize, Serialize};

pub use self::cache::{CheckpointCache, ReceivedCheckpoint, ValleyCheckpoints};
pub use self::certified_valleys::CertifiedValleys;
pub use self::positions::{CheckpointId, CheckpointPosition, HeldCheckpoint};
pub use self::queue::CheckpointQueue;
pub use self::transfers::{HeldTransfers, TransferUpdate};

/// Signatures of one checkpoint that the receiver lacks.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct CheckpointUpdate {
    pub subject: CheckpointSubject,
    /// It is the sender's certificate of its valley.
    pub is_whole: bool,
    /// As in a [`WireCertificate`](cowbridge_protocol::WireCertificate).
    pub hashes: Vec<Option<Hash>>,
    pub signatures: Vec<CheckpointSignature>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum CheckpointSubject {
    New(Arc<Checkpoint>),
    /// One that the receiver's position of the valley of `log` lists.
    Held {
        log: ChargerId,
        id: CheckpointId,
    },
}
