//! What a phone tells a charger about the evidence that it carries.

use cowbridge_protocol::{Accusation, ChargerId, Evidence, MAX_PROOF_BYTES};
use serde::{Deserialize, Serialize};

use crate::Salt;

/// What a phone takes on trust from one charger, and so what a charger sends. It exceeds the largest accusation of
/// [`AccusationClass::Entry`].
pub const MAX_ACCUSATION_BYTES_PER_CONTACT: usize = 40 * 1_024;

/// Per contact and direction.
pub const MAX_RELAYED_COMMITMENT_COUNT: usize = 8;
/// The first wire version with [`Message::ReceiptCommitments`](crate::Message::ReceiptCommitments).
pub(crate) const COMMITMENT_WIRE_VERSION: u32 = 5;

/// Each class has its own budgets, so that large accusations displace no small one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum AccusationClass {
    /// Of an entry or its receipt. The check needs the entries before it.
    Entry = 0,
    /// It holds two statements, which their signer can pad.
    Vote = 1,
}

impl AccusationClass {
    pub const COUNT: usize = 2;

    /// Returns `None` for a proof.
    pub fn from_evidence(evidence: &Evidence) -> Option<Self> {
        match evidence {
            Evidence::Proof(_) => None,
            Evidence::Accusation(Accusation::DoubleVote { .. }) => Some(Self::Vote),
            Evidence::Accusation(_) => Some(Self::Entry),
        }
    }

    pub fn get_max_bytes_per_contact(self) -> usize {
        match self {
            Self::Entry => MAX_ACCUSATION_BYTES_PER_CONTACT,
            Self::Vote => MAX_PROOF_BYTES,
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct EvidencePosition {
    pub accused: ChargerId,
    /// `None` for a proof, which the phone has verified. An accusation may be false, so it replaces no other.
    pub accusation_fingerprint: Option<u8>,
}

impl EvidencePosition {
    pub fn new(accused: ChargerId, evidence: &Evidence, salt: &Salt) -> Self {
        let accusation_fingerprint = match evidence {
            Evidence::Proof(_) => None,
            Evidence::Accusation(accusation) => Some(salt.compute_fingerprint(&accusation.compute_hash())),
        };
        Self { accused, accusation_fingerprint }
    }
}
