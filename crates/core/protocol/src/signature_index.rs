//! The parts of the shared cache that a download queries thousands of times.

use std::hint::black_box;
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::RwLock;

use crate::{ChargerId, Signature};

const SIGNERS_PER_SHARD: usize = 32;
const SHARD_COUNT: usize = 256;

/// Keyed by a prefix of the signature. A collision replaces the older value, which only costs a verification.
type Shard<T> = RwLock<HashMap<u64, Weak<T>>>;

/// Verified values by their signer and signature. It has one shard per group of signers, so that a list needs few lock
/// acquisitions.
pub(crate) struct SignatureIndex<T>(Box<[Shard<T>]>);

impl<T> Default for SignatureIndex<T> {
    fn default() -> Self {
        Self((0..SHARD_COUNT).map(|_| Shard::default()).collect())
    }
}

fn truncate_signature(signature: &Signature) -> u64 {
    u64::from_le_bytes(*signature.as_bytes().first_chunk().expect("a signature has 64 bytes"))
}

impl<T> SignatureIndex<T> {
    fn get_shard_index(&self, signer: ChargerId) -> usize {
        signer.to_index() / SIGNERS_PER_SHARD % self.0.len()
    }

    /// Returns one candidate per key. The caller must compare all of it, the signature included.
    pub fn find_values<'a>(&self, keys: impl Iterator<Item = (ChargerId, &'a Signature)>) -> Vec<Option<Arc<T>>> {
        let describe_lookup =
            |(index, (signer, signature))| (self.get_shard_index(signer), truncate_signature(signature), index);
        let mut lookups = Vec::from_iter(keys.enumerate().map(describe_lookup));
        lookups.sort_by_key(|&(shard_index, ..)| shard_index);
        let mut values = vec![None; lookups.len()];
        for lookups in lookups.chunk_by(|first, second| first.0 == second.0) {
            let shard = self.0[lookups[0].0].read();
            // An atomic upgrade waits for earlier loads, so the cache misses overlap only in loops without one.
            let slots = Vec::from_iter(lookups.iter().filter_map(|&(_, key, index)| Some((index, shard.get(&key)?))));
            slots.iter().for_each(|(_, value)| _ = black_box(value.strong_count()));
            slots.into_iter().for_each(|(index, value)| values[index] = value.upgrade());
        }
        values
    }

    pub fn insert(&self, signer: ChargerId, signature: &Signature, value: &Arc<T>) {
        self.0[self.get_shard_index(signer)].write().insert(truncate_signature(signature), Arc::downgrade(value));
    }

    pub fn purge(&self) {
        self.0.iter().for_each(|shard| shard.write().retain(|_, value| value.strong_count() > 0));
    }
}
