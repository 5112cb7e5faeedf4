//! The signatures on which a charger has finalized abandoned logs, on their way to the validators that ratify them.
//!
//! The signers may be destroyed, and a [`StatementCache`](crate::StatementCache) has only their last statements, whose
//! digests may cover entries that were destroyed with them. So a proof has the statements that were counted, and the
//! hashes that open their digests.
//!
//! A phone offers the lengths of its proofs before `Begin`, and the charger requests the logs that it needs. Its download
//! has the proofs that the offer lacks. Without proofs, none of these messages is sent.
//!
//! Only a charger that holds the entries can *confirm* that the claims of a proof lie on one branch. An unconfirmed
//! length therefore evicts no other proof, and suppresses one only in three contacts of four.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::{encode, require_range};
use cowbridge_protocol::{
    ChargerId, Claim, DecodeError, Directory, Hash, Statement, StatementDecoder, StatementEncoder, WireCertificate,
};
use serde::{Deserialize, Serialize};

use crate::policy::LIMITS;
use crate::{Link, Message, Salt, Sender};

const DECISION_WIRE_VERSION: u32 = 5;
/// Per contact and direction.
pub const MAX_DECISION_PROOF_COUNT: usize = 8;
/// Likewise, for one log. The first may be false.
const MAX_LOG_PROOF_COUNT: usize = 2;
/// Holds a proof for each of about 25 valleys.
const MAX_CACHE_BYTES: usize = 1 << 20;
const MAX_RETENTION_S: u64 = 7 * 86_400;
/// Over all holders. A proof of a branch that the seal excludes is never settled, and would circulate for good.
const MAX_PROOF_AGE_S: u32 = 60 * 86_400;
/// A phone drops a proof after this many rejections. One may be a lie, or due to a record that the charger lacks.
const MAX_REJECTION_COUNT: u8 = 3;
/// One contact in this many ignores unconfirmed lengths, and one lets proofs exceed their share.
const EXCEPTION_PERIOD: usize = 4;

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
    /// The sum of the times for which its holders have kept it, each by its own clock.
    pub age_s: u32,
}

impl DecisionProof {
    /// It does not cover `age_s`.
    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&encode(&(&self.lengths, &self.statements, &self.openings, &self.certificates))).into()
    }
}

/// Returns whether the contact with `salt` transfers a proof although its recipient has an unconfirmed one as long.
pub fn ignores_unconfirmed_lengths(salt: &Salt) -> bool {
    salt.derive_salt("unconfirmed decision proofs").select_index(EXCEPTION_PERIOD) == 0
}

#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct CachedProof {
    proof: Arc<DecisionProof>,
    hash: Hash,
    arrival_time: i64,
    byte_count: usize,
    /// Empty at a phone.
    confirmed_lengths: DecisionOffer,
    rejection_count: u8,
}

impl CachedProof {
    fn compute_age_s(&self, time: i64) -> u32 {
        self.proof.age_s.saturating_add(u32::try_from(time.abs_diff(self.arrival_time)).unwrap_or(u32::MAX))
    }
}

/// The proofs that a party relays.
#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub struct DecisionCache(Vec<CachedProof>);

impl DecisionCache {
    pub fn get_length(&self, log: ChargerId) -> u32 {
        self.0.iter().filter_map(|cached| cached.proof.lengths.get(&log).copied()).fold(0, u32::max)
    }

    pub fn get_confirmed_length(&self, log: ChargerId) -> u32 {
        self.0.iter().filter_map(|cached| cached.confirmed_lengths.get(&log).copied()).fold(0, u32::max)
    }

    pub fn has_proof(&self, hash: &Hash) -> bool {
        self.0.iter().any(|cached| cached.hash == *hash)
    }

    /// Keeps `proof` if it names only abandoned logs. [`Self::evict_proofs`] must follow before the next contact.
    pub fn insert_proof(&mut self, proof: Arc<DecisionProof>, directory: &Directory, time: i64) {
        let hash = proof.compute_hash();
        if proof.lengths.keys().all(|&log| directory.is_abandoned(log)) && !self.has_proof(&hash) {
            let (byte_count, confirmed_lengths) = (encode(&proof).len(), DecisionOffer::new());
            self.0.push(CachedProof {
                proof,
                hash,
                arrival_time: time,
                byte_count,
                confirmed_lengths,
                rejection_count: 0,
            });
        }
    }

    /// Notes that the proof with `hash` decides the first `length` entries of one branch of `log`.
    pub fn confirm_length(&mut self, hash: &Hash, log: ChargerId, length: u32) {
        for cached in self.0.iter_mut().filter(|cached| cached.hash == *hash && length > 0) {
            merge_offer(&mut cached.confirmed_lengths, &[(log, length)].into());
        }
    }

    /// Counts one rejection of each proof in `hashes`.
    pub fn count_rejections(&mut self, hashes: &[Hash]) {
        self.0.retain_mut(|cached| {
            cached.rejection_count += u8::from(hashes.contains(&cached.hash));
            cached.rejection_count < MAX_REJECTION_COUNT
        });
    }

    /// Keeps the recent proofs with a length that no other has confirmed, if `is_needed` holds for that log and length.
    /// Confirmed proofs have priority, and then newer ones.
    pub fn evict_proofs(&mut self, time: i64, is_needed: impl Fn(ChargerId, u32) -> bool) {
        let (mut covered_lengths, mut byte_count) = (DecisionOffer::new(), 0);
        self.0.sort_by_key(|cached| !cached.confirmed_lengths.is_empty());
        self.0.reverse();
        self.0.retain(|cached| {
            let mut lengths = cached.proof.lengths.iter();
            let is_kept = time.abs_diff(cached.arrival_time) <= MAX_RETENTION_S
                && cached.compute_age_s(time) <= MAX_PROOF_AGE_S
                && byte_count + cached.byte_count <= MAX_CACHE_BYTES
                && lengths.any(|(&log, length)| Some(length) > covered_lengths.get(&log) && is_needed(log, *length));
            if is_kept {
                byte_count += cached.byte_count;
                merge_offer(&mut covered_lengths, &cached.confirmed_lengths);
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

    /// Sends the proofs that `offer` lacks. It is the phone's, which nobody has checked.
    pub fn send_unoffered_proofs(&self, sender: &mut Sender, salt: &Salt, time: i64, offer: &DecisionOffer) {
        let ignores_offer = !self.0.is_empty() && ignores_unconfirmed_lengths(salt);
        self.send_proofs(sender, salt, time, |log, length| {
            ignores_offer || offer.get(&log).is_none_or(|&offered| offered < length || offered > self.get_length(log))
        });
    }

    /// Sends the proofs with a length for which `is_needed` holds, and which no proof sent before has confirmed. Confirmed
    /// ones go first, and otherwise `salt` selects the first.
    pub fn send_proofs(&self, sender: &mut Sender, salt: &Salt, time: i64, is_needed: impl Fn(ChargerId, u32) -> bool) {
        if self.0.is_empty() || sender.get_wire_version() < Some(DECISION_WIRE_VERSION) {
            return;
        }
        let mut proofs = Vec::from_iter(&self.0);
        salt.rotate_items(&mut proofs);
        proofs.sort_by_key(|cached| cached.confirmed_lengths.is_empty());
        let mut budget_bytes = LIMITS.decision_proofs.scale_bytes(sender.get_window_bytes());
        let allows_large_proof = salt.derive_salt("large decision proofs").select_index(EXCEPTION_PERIOD) == 0;
        let (mut sent_lengths, mut sent_count) = (DecisionOffer::new(), 0);
        let mut log_proof_counts = BTreeMap::new();
        for cached @ CachedProof { proof, byte_count, confirmed_lengths, .. } in proofs {
            let build_message = || {
                Message::DecisionProof(DecisionProof { age_s: cached.compute_age_s(time), ..(**proof).clone() }.into())
            };
            let is_new = |(&log, length)| {
                Some(length) > sent_lengths.get(&log)
                    && log_proof_counts.get(&log) < Some(&MAX_LOG_PROOF_COUNT)
                    && is_needed(log, *length)
            };
            let max_bytes = match sent_count == 0 && allows_large_proof {
                true => budget_bytes.max(sender.allot_bytes(LIMITS.large_proofs)),
                false => budget_bytes,
            };
            if sent_count < MAX_DECISION_PROOF_COUNT
                && *byte_count <= max_bytes
                && proof.lengths.iter().any(is_new)
                && sender.send_message(&build_message())
            {
                (sent_count, budget_bytes) = (sent_count + 1, budget_bytes.saturating_sub(*byte_count));
                merge_offer(&mut sent_lengths, confirmed_lengths);
                proof.lengths.keys().for_each(|&log| *log_proof_counts.entry(log).or_default() += 1);
            }
        }
    }
}

fn merge_offer(offer: &mut DecisionOffer, other: &DecisionOffer) {
    for (&log, &length) in other {
        offer.entry(log).and_modify(|held| *held = length.max(*held)).or_insert(length);
    }
}
