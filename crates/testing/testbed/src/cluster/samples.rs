//! The entries of the sampled receipts that a host has heard of.
//!
//! They ride on the datagrams that order the events, and in the header of each contact. So a sample reaches a charger
//! no later than the entry itself, and no broadcast is on the path of a contact.

use std::sync::Arc;

use parking_lot::Mutex;

use super::journal::{Entry, HostJournal};
use crate::Sample;

/// One bit per position in the finality sample.
pub(super) type SampleMask = Vec<u8>;

pub(super) struct Samples {
    /// Ascending indexes of the sampled contacts.
    contact_indexes: Vec<usize>,
    samples: Mutex<Vec<Option<Sample>>>,
    journal: Arc<HostJournal>,
}

impl Samples {
    pub fn new(contact_indexes: Vec<usize>, journal: Arc<HostJournal>, entries: &[Entry]) -> Self {
        let mut samples = vec![None; contact_indexes.len()];
        for entry in entries {
            if let &Entry::Sampled { position, sample } = entry {
                samples[position] = Some(sample);
            }
        }
        Self { contact_indexes, samples: samples.into(), journal }
    }

    pub fn is_sampled(&self, contact_index: usize) -> bool {
        self.contact_indexes.binary_search(&contact_index).is_ok()
    }

    /// Notes the receipt of a contact, if that contact is sampled.
    pub fn note_receipt(&self, contact_index: usize, sample: Sample) {
        if let Ok(position) = self.contact_indexes.binary_search(&contact_index) {
            self.insert(position, sample);
        }
    }

    pub fn insert(&self, position: usize, sample: Sample) {
        if self.samples.lock().get_mut(position).is_some_and(|slot| slot.replace(sample) != Some(sample)) {
            self.journal.append(&Entry::Sampled { position, sample });
        }
    }

    pub fn list_samples(&self) -> Vec<Sample> {
        self.samples.lock().iter().flatten().copied().collect()
    }

    /// Returns this host's mask, and the samples that a host with `peer_mask` lacks.
    pub fn compare_with(&self, peer_mask: &[u8]) -> (SampleMask, Vec<(usize, Sample)>) {
        let samples = self.samples.lock();
        let (mut mask, mut missing) = (vec![0; samples.len().div_ceil(8)], Vec::new());
        for (position, sample) in samples.iter().enumerate() {
            let Some(sample) = sample else { continue };
            let (index, bit) = (position / 8, 1 << (position % 8));
            mask[index] |= bit;
            if peer_mask.get(index).is_none_or(|byte| byte & bit == 0) {
                missing.push((position, *sample));
            }
        }
        (mask, missing)
    }
}
