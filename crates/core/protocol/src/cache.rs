//! Sharing of verified, immutable values between the nodes of one process.

use std::any::Any;
use std::sync::{Arc, Weak};

use dashmap::{DashMap, DashSet};
use foldhash::fast::RandomState;

use crate::record_map::RecordTable;
use crate::segment::Run;
use crate::signature_index::SignatureIndex;
use crate::statement::FlightMemo;
use crate::value_pool::ValuePool;
use crate::{ChargerId, Directory, PublicKey, Signature, Statement};

/// Lets many phones or simulated chargers of one cooperative verify a value once and hold one copy of it.
///
/// A lookup counts only if the cached value equals the bytes that the node received, so a node learns nothing from the
/// cache, and behaves exactly as it would without one.
#[derive(Default)]
pub struct SharedCache {
    pub(crate) runs: SignatureIndex<Run>,
    pub(crate) statements: SignatureIndex<Statement>,
    /// By the index of their hash chain.
    pub(crate) records: DashMap<u64, Arc<RecordTable>, RandomState>,
    /// Hashes of the key, digest and signature of what is known to be validly signed.
    pub(crate) signatures: DashSet<crate::Hash, RandomState>,
    /// By the digest of a checkpoint, its signatures that are known to be valid. They travel together, so one lookup serves all.
    pub(crate) checkpoint_signatures: DashMap<crate::Hash, Vec<(PublicKey, Signature)>, RandomState>,
    pub(crate) flights: FlightMemo,
    pub(crate) values: ValuePool,
    /// By log and length. See [`Directory::share_base`].
    bases: DashMap<(ChargerId, u32), Weak<dyn Any + Send + Sync>, RandomState>,
}

impl SharedCache {
    /// Frees the slots of values that no node holds any more, and forgets the signatures.
    pub fn purge(&self) {
        self.runs.purge();
        self.statements.purge();
        self.records.retain(|_, table| Arc::strong_count(table) > 1);
        self.bases.retain(|_, base| base.strong_count() > 0);
        self.signatures.clear();
        self.checkpoint_signatures.clear();
    }
}

impl Directory {
    pub fn has_shared_cache(&self) -> bool {
        self.cache.is_some()
    }

    /// Returns what some node has offered for this log and length, or else offers `create_base()`. Returns `None`
    /// without a cache.
    ///
    /// The result may come from another branch. It is only a base for delta encoding: the caller must compare all of it
    /// with its own value, and keep the differences.
    pub fn share_base<T: Any + Send + Sync>(
        &self,
        key: (ChargerId, u32),
        create_base: impl FnOnce() -> T,
    ) -> Option<Arc<T>> {
        let bases = &self.cache.as_ref()?.bases;
        let base = bases.get(&key).and_then(|base| base.upgrade());
        let base = base.unwrap_or_else(|| {
            let base = Arc::new(create_base()) as _;
            bases.insert(key, Arc::downgrade(&base));
            base
        });
        base.downcast().ok()
    }
}
