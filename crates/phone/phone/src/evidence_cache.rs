//! The evidence that a phone carries: proofs, which it has verified, and accusations, which it cannot check.
//!
//! A tampered charger can hand out false accusations. They displace neither a proof nor another charger's accusation,
//! in the cache or in an upload.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, Evidence};
use cowbridge_sync::{AccusationClass, EvidencePosition, MAX_ACCUSATION_BYTES_PER_CONTACT, Salt, Summary};
use serde::{Deserialize, Serialize};

/// After this time an accusation stays only while chargers report the conviction.
const ACCUSATION_LIFETIME_S: u64 = 2 * 86_400;
/// Per class.
const MAX_ACCUSATION_BYTES: usize = 64 * MAX_ACCUSATION_BYTES_PER_CONTACT;
/// What an accusation counts for at least, which bounds their number.
const MIN_ACCUSATION_BYTES: usize = 256;

#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct CachedAccusation {
    accused: ChargerId,
    evidence: Arc<Evidence>,
    /// Identifies the contact that brought it.
    arrival_time: i64,
    byte_count: usize,
}

#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct EvidenceCache {
    proofs: BTreeMap<ChargerId, Arc<Evidence>>,
    /// Oldest first.
    accusations: Vec<CachedAccusation>,
}

impl EvidenceCache {
    /// Takes a verified proof, or any accusation.
    pub fn insert_evidence(&mut self, accused: ChargerId, evidence: Arc<Evidence>, time: i64) {
        if self.proofs.contains_key(&accused)
            || self.accusations.iter().any(|held| held.accused == accused && held.evidence == evidence)
        {
            return;
        }
        let Some(class) = AccusationClass::from_evidence(&evidence) else {
            self.accusations.retain(|held| held.accused != accused);
            self.proofs.insert(accused, evidence);
            return;
        };
        let byte_count = encode(&evidence).len().max(MIN_ACCUSATION_BYTES);
        let is_in_class = |held: &CachedAccusation| AccusationClass::from_evidence(&held.evidence) == Some(class);
        let same_contact = self.accusations.iter().filter(|held| held.arrival_time == time && is_in_class(held));
        if byte_count + same_contact.map(|held| held.byte_count).sum::<usize>() <= class.get_max_bytes_per_contact() {
            self.accusations.push(CachedAccusation { accused, evidence, arrival_time: time, byte_count });
        }
        let class_bytes = self.accusations.iter().filter(|held| is_in_class(held)).map(|held| held.byte_count);
        let mut excess_bytes = class_bytes.sum::<usize>().saturating_sub(MAX_ACCUSATION_BYTES);
        self.accusations.retain(|held| {
            let is_evicted = excess_bytes > 0 && is_in_class(held);
            excess_bytes = excess_bytes.saturating_sub(if is_evicted { held.byte_count } else { 0 });
            !is_evicted
        });
    }

    pub fn has_proof(&self, charger: ChargerId) -> bool {
        self.proofs.contains_key(&charger)
    }

    pub fn list_evidence(&self) -> impl Iterator<Item = (ChargerId, &Arc<Evidence>)> {
        let proofs = self.proofs.iter().map(|(&accused, evidence)| (accused, evidence));
        proofs.chain(self.accusations.iter().map(|held| (held.accused, &held.evidence)))
    }

    pub fn summarize(&self, salt: &Salt) -> Vec<EvidencePosition> {
        self.list_evidence().map(|(accused, evidence)| EvidencePosition::new(accused, evidence, salt)).collect()
    }

    /// Lists the chargers for which an accusation of an entry arrived in the contact at `time`.
    pub fn list_newly_accused(&self, time: i64) -> impl Iterator<Item = ChargerId> {
        let is_of_entry = |evidence| AccusationClass::from_evidence(evidence) == Some(AccusationClass::Entry);
        let accusations = self.accusations.iter().filter(move |held| is_of_entry(&held.evidence));
        accusations.filter(move |held| held.arrival_time == time).map(|held| held.accused)
    }

    /// Lists, in ascending order, the logs against whose entries the phone carries an accusation.
    pub fn list_accused_logs(&self) -> Vec<ChargerId> {
        let is_of_entry = |evidence| AccusationClass::from_evidence(evidence) == Some(AccusationClass::Entry);
        let accused = self.accusations.iter().filter(|held| is_of_entry(&held.evidence)).map(|held| held.accused);
        Vec::from_iter(BTreeSet::from_iter(accused))
    }

    /// Lists those of [`Self::list_accused_logs`] that `peer` has convicted.
    pub fn list_confirmed_logs(&self, peer: &Summary) -> Vec<ChargerId> {
        let is_confirmed = |log: &ChargerId| log.to_index() < peer.logs.len() && peer.convicted.contains(log);
        self.list_accused_logs().into_iter().filter(is_confirmed).collect()
    }

    /// Returns the evidence against chargers outside `convicted`: the proofs, and then the accusations, taking turns
    /// among the contacts that brought them. Drops the expired ones among the latter.
    pub fn take_upload(&mut self, convicted: &[ChargerId], salt: &Salt, time: i64) -> Vec<(ChargerId, Arc<Evidence>)> {
        let mut accusations = Vec::from_iter(self.accusations.iter().filter(|held| !convicted.contains(&held.accused)));
        let (rotation, mut counts) = (salt.select_index(accusations.len()), BTreeMap::<i64, usize>::new());
        accusations.rotate_left(rotation);
        accusations.sort_by_cached_key(|held| {
            *counts.entry(held.arrival_time).and_modify(|count| *count += held.byte_count).or_insert(held.byte_count)
        });
        let proofs = self.proofs.iter().filter(|(accused, _)| !convicted.contains(accused));
        let mut upload = Vec::from_iter(proofs.map(|(&accused, evidence)| (accused, evidence.clone())));
        upload.extend(accusations.into_iter().map(|held| (held.accused, held.evidence.clone())));
        self.accusations.retain(|held| {
            convicted.contains(&held.accused) || time.abs_diff(held.arrival_time) < ACCUSATION_LIFETIME_S
        });
        upload
    }
}
