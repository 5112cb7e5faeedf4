//! The signatures on which a charger has finalized abandoned logs, on their way to the validators that ratify them.
//!
//! The signers may be destroyed, and a [`StatementCache`](crate::StatementCache) has only their last statements, whose
//! digests may cover entries that were destroyed with them. So a proof has the statements that were counted, and the
//! hashes that open their digests.
//!
//! A phone offers the lengths of its proofs before `Begin`, and the charger requests the logs that it needs. Its download
//! has the proofs that exceed the offer. Without proofs, none of these messages is sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::{encode, require_range};
use cowbridge_protocol::{
    ChargerId, Claim, DecodeError, Directory, Statement, StatementDecoder, StatementEncoder, WireCertificate,
};
use serde::{Deserialize, Serialize};

use crate::policy::LIMITS;
use crate::{Link, Message, Salt, Sender};

const DECISION_WIRE_VERSION: u32 = 5;
/// Per contact and direction.
pub const MAX_DECISION_PROOF_COUNT: usize = 8;
/// Holds a proof for each of about 25 valleys.
const MAX_CACHE_BYTES: usize = 1 << 20;
/// A phone cannot check a proof, so a false one hides the true ones from it for this long.
const MAX_PROOF_AGE_S: u64 = 7 * 86_400;

/// Per log, the number of entries that proofs show as decided.
pub type DecisionOffer = BTreeMap<ChargerId, u32>;

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
enum FlightItem {
    Coded(#[serde(with = "serde_bytes")] Vec<u8>),
    Plain(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// Statements, each coded against the earlier ones.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct StatementFlight(Vec<FlightItem>);

impl StatementFlight {
    pub fn encode<'a>(statements: impl IntoIterator<Item = &'a Arc<Statement>>) -> Self {
        let mut encoder = StatementEncoder::default();
        let encode_statement = |statement: &'a Arc<Statement>| match encoder.encode_statement(statement) {
            Some(coding) => FlightItem::Coded(coding),
            None => FlightItem::Plain(statement.as_bytes().to_vec()),
        };
        Self(statements.into_iter().map(encode_statement).collect())
    }

    /// Returns the bytes of each statement, which are not verified. Fails if there are more than `max_count`.
    pub fn decode(&self, max_count: usize) -> Result<Vec<Vec<u8>>, DecodeError> {
        require_range(self.0.len() <= max_count, "statement_count", self.0.len())?;
        let mut decoder = StatementDecoder::default();
        let decode_item = |item: &FlightItem| match item {
            FlightItem::Coded(coding) => decoder.decode_statement(coding),
            FlightItem::Plain(bytes) => Ok(bytes.clone()),
        };
        self.0.iter().map(decode_item).collect()
    }
}

/// Shows what the validators of one valley have decided. Nothing in it is verified.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct DecisionProof {
    pub lengths: DecisionOffer,
    pub statements: StatementFlight,
    /// The prefixes under the digests of `statements`.
    pub openings: Vec<(ChargerId, Claim)>,
    /// Each with all its hashes.
    pub certificates: Vec<WireCertificate>,
}

#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct CachedProof {
    proof: Arc<DecisionProof>,
    arrival_time: i64,
    byte_count: usize,
}

/// The proofs that a party relays, oldest first. Each is the longest for some log.
#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub struct DecisionCache(Vec<CachedProof>);

impl DecisionCache {
    pub fn get_length(&self, log: ChargerId) -> u32 {
        self.0.iter().filter_map(|cached| cached.proof.lengths.get(&log).copied()).fold(0, u32::max)
    }

    /// Keeps `proof` if it names only abandoned logs, and is the longest for one of them.
    pub fn insert_proof(&mut self, proof: Arc<DecisionProof>, directory: &Directory, time: i64) {
        if proof.lengths.keys().all(|&log| directory.is_abandoned(log))
            && proof.lengths.iter().any(|(&log, &length)| length > self.get_length(log))
        {
            self.0.push(CachedProof { byte_count: encode(&proof).len(), proof, arrival_time: time });
            self.evict_proofs(time, |_, _| true);
        }
    }

    /// Keeps the recent proofs that are the longest for a log, if `is_needed` holds for that log and length.
    pub fn evict_proofs(&mut self, time: i64, is_needed: impl Fn(ChargerId, u32) -> bool) {
        let (mut covered_lengths, mut byte_count) = (DecisionOffer::new(), 0);
        self.0.reverse();
        self.0.retain(|cached| {
            let mut lengths = cached.proof.lengths.iter();
            let is_kept = time.abs_diff(cached.arrival_time) <= MAX_PROOF_AGE_S
                && byte_count + cached.byte_count <= MAX_CACHE_BYTES
                && lengths.any(|(&log, length)| Some(length) > covered_lengths.get(&log) && is_needed(log, *length));
            if is_kept {
                byte_count += cached.byte_count;
                merge_offer(&mut covered_lengths, &cached.proof.lengths);
            }
            is_kept
        });
        self.0.reverse();
    }

    /// Tells the charger what this phone carries.
    pub fn send_offer(&self, link: &mut Link) {
        let mut offer = DecisionOffer::new();
        self.0.iter().for_each(|cached| merge_offer(&mut offer, &cached.proof.lengths));
        if !offer.is_empty() && link.get_wire_version() >= Some(DECISION_WIRE_VERSION) {
            link.try_send(&Message::DecisionOffer(offer), link.count_remaining_bytes() / 16 * 15);
        }
    }

    /// Sends the proofs that are the longest for a log, if `is_needed` holds for that log and length. `salt` selects the
    /// first, because they may not all fit.
    pub fn send_proofs(&self, sender: &mut Sender, salt: &Salt, is_needed: impl Fn(ChargerId, u32) -> bool) {
        let is_sent = |cached: &&CachedProof| {
            cached.proof.lengths.iter().any(|(&log, &length)| is_needed(log, length) && length == self.get_length(log))
        };
        if sender.get_wire_version() >= Some(DECISION_WIRE_VERSION) {
            let mut proofs = Vec::from_iter(self.0.iter().filter(is_sent));
            let rotation = salt.select_index(proofs.len());
            proofs.rotate_left(rotation);
            sender.limit_bytes(LIMITS.decision_proofs.scale_bytes(sender.get_window_bytes()), |sender| {
                for cached in proofs.into_iter().take(MAX_DECISION_PROOF_COUNT) {
                    sender.send_message(&Message::DecisionProof(cached.proof.clone()));
                }
            });
        }
    }
}

fn merge_offer(offer: &mut DecisionOffer, other: &DecisionOffer) {
    for (&log, &length) in other {
        offer.entry(log).and_modify(|held| *held = length.max(*held)).or_insert(length);
    }
}
