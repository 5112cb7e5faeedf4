//! Sharing of verified, immutable values between the nodes of one process.

use std::sync::{Arc, Weak};

use dashmap::DashMap;

use crate::segment::Run;
use crate::{Record, Signature, Statement};

/// Lets many phones or simulated chargers of one cooperative verify a value once and hold one copy of it.
///
/// A lookup counts only if the cached value equals the bytes that the node received, so a node learns nothing from the
/// cache, and behaves exactly as it would without one.
#[derive(Default)]
pub struct SharedCache {
    pub(crate) runs: Interner<Run>,
    pub(crate) statements: Interner<Statement>,
    pub(crate) records: Interner<Record>,
}

impl SharedCache {
    /// Frees the slots of values that no node holds any more.
    pub fn purge(&self) {
        self.runs.purge();
        self.statements.purge();
        self.records.purge();
    }
}

pub(crate) struct Interner<T>(DashMap<Signature, Weak<T>>);

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self(DashMap::with_shard_amount(1_024))
    }
}

impl<T> Interner<T> {
    pub(crate) fn get(&self, signature: &Signature) -> Option<Arc<T>> {
        self.0.get(signature)?.upgrade()
    }

    pub(crate) fn insert(&self, signature: Signature, value: &Arc<T>) {
        self.0.insert(signature, Arc::downgrade(value));
    }

    fn purge(&self) {
        self.0.retain(|_, value| value.strong_count() > 0);
    }
}
