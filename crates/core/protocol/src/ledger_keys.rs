//! The ledger keys that a node holds: the founding one, and one per [`KeyChange`](crate::KeyChange).

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{LedgerKey, SecretKey};

/// Names a ledger key other than the founding one. The office derives the key from it, so that no two copies of the
/// office can give one identifier to different keys.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct KeyId(pub [u8; 3]);

impl KeyId {
    pub fn derive_key(self, office_key: &SecretKey) -> LedgerKey {
        LedgerKey(office_key.derive("changed ledger key", &self))
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

#[derive(Clone)]
pub struct LedgerKeys {
    founding_key: LedgerKey,
    changed_keys: BTreeMap<KeyId, LedgerKey>,
    office_key: Option<Box<SecretKey>>,
}

impl From<LedgerKey> for LedgerKeys {
    fn from(founding_key: LedgerKey) -> Self {
        Self { founding_key, changed_keys: BTreeMap::new(), office_key: None }
    }
}

impl LedgerKeys {
    pub fn with_office_key(self, office_key: SecretKey) -> Self {
        Self { office_key: Some(office_key.into()), ..self }
    }

    pub fn get_founding_key(&self) -> &LedgerKey {
        &self.founding_key
    }

    pub fn get_changed_keys(&self) -> &BTreeMap<KeyId, LedgerKey> {
        &self.changed_keys
    }

    /// An `id` of `None` names the founding key.
    #[inline]
    pub fn find_key(&self, id: Option<KeyId>) -> Option<&LedgerKey> {
        id.map_or(Some(&self.founding_key), |id| self.changed_keys.get(&id))
    }

    pub fn has_key(&self, id: KeyId) -> bool {
        self.changed_keys.contains_key(&id)
    }

    pub fn insert_key(&mut self, id: KeyId, key: LedgerKey) {
        self.changed_keys.insert(id, key);
    }

    /// Adds the key `id` at the office, unless it is held, as a joint key is. It does nothing at a charger.
    pub fn derive_key(&mut self, id: KeyId) {
        if let Some(office_key) = &self.office_key {
            self.changed_keys.entry(id).or_insert_with(|| id.derive_key(office_key));
        }
    }

    /// A restored office can read a record of its own whose key change has not returned yet.
    pub(crate) fn find_record_key(&self, id: KeyId) -> Option<LedgerKey> {
        self.changed_keys.get(&id).cloned().or_else(|| Some(id.derive_key(self.office_key.as_ref()?)))
    }
}
