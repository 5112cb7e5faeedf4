//! Sharing of verified, immutable values between the nodes of one process.

use std::hash::Hash;
use std::sync::{Arc, Weak};

use dashmap::DashMap;

use crate::run_index::RunIndex;
use crate::{Record, RecordNumber, Signature, Statement};

/// Lets many phones or simulated chargers of one cooperative verify a value once and hold one copy of it.
///
/// A lookup counts only if the cached value equals the bytes that the node received, so a node learns nothing from the
/// cache, and behaves exactly as it would without one.
#[derive(Default)]
pub struct SharedCache {
    pub(crate) runs: RunIndex,
    pub(crate) statements: Interner<Statement>,
    /// By number, and by whether the copy has its signature.
    pub(crate) records: Interner<Record, (RecordNumber, bool)>,
}

impl SharedCache {
    /// Frees the slots of values that no node holds any more.
    pub fn purge(&self) {
        self.runs.purge();
        self.statements.purge();
        self.records.purge();
    }
}

pub(crate) struct Interner<T, K = Signature>(DashMap<K, Weak<T>>);

impl<T, K: Eq + Hash> Default for Interner<T, K> {
    fn default() -> Self {
        Self(DashMap::with_shard_amount(1_024))
    }
}

impl<T, K: Eq + Hash> Interner<T, K> {
    pub(crate) fn get(&self, key: &K) -> Option<Arc<T>> {
        self.0.get(key)?.upgrade()
    }

    pub(crate) fn insert(&self, key: K, value: &Arc<T>) {
        self.0.insert(key, Arc::downgrade(value));
    }

    fn purge(&self) {
        self.0.retain(|_, value| value.strong_count() > 0);
    }
}
