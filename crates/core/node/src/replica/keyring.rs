//! The node's ledger keys, and the choice of the one under which a charger writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{Directory, KeyId, KeyPage, LedgerFormat, LedgerKey, LedgerKeys, PublicRecord, Record};
use cowbridge_sync::Peer;
use serde::{Deserialize, Serialize};

use crate::Identity;

/// What the secure directory keeps of a [`Keyring`].
#[derive(Default, Deserialize, Serialize)]
pub(crate) struct KeyGuard {
    pub keys: BTreeMap<KeyId, LedgerKey>,
    /// They announce each key under which the charger has written, oldest first. Others cannot read the log without them.
    pub write_key_records: Vec<Arc<Record>>,
}

pub(crate) struct Keyring {
    keys: LedgerKeys,
    /// Each write key after the founding one, oldest first. A joint key appears as its members.
    write_keys: Vec<KeyId>,
    /// `None` is the founding key.
    write_key: Option<KeyId>,
    /// The guard lacks a key, or one of `write_keys`.
    is_dirty: bool,
}

impl Keyring {
    /// Adds the guarded record to `directory`, and opens the key that the genesis file may have for this charger.
    pub fn open(identity: &Identity, guard: KeyGuard, directory: &mut Directory) -> Self {
        let mut keys = LedgerKeys::from(identity.ledger_key.clone());
        if identity.peer == Peer::Office {
            keys = keys.with_office_key(identity.secret_key.clone());
        }
        guard.keys.into_iter().for_each(|(id, key)| keys.insert_key(id, key));
        let apply_change = |record| match directory.apply_record(record) {
            Some(PublicRecord::ChangeLedgerKey(change)) => Some(change.id),
            _ => None,
        };
        let write_keys = Vec::from_iter(guard.write_key_records.iter().filter_map(apply_change));
        let write_key = directory.get_key_changes().find_write_id(&write_keys);
        directory.get_key_changes().list_changes().for_each(|change| keys.derive_key(change.id));
        let mut keyring = Self { keys, write_keys, write_key, is_dirty: false };
        for record in directory.list_public_records() {
            if let Some(PublicRecord::InstallLedgerKey(page)) = record.value.read_public() {
                keyring.open_page(&page, directory, identity);
            }
        }
        keyring
    }

    #[inline]
    pub fn get_keys(&self) -> &LedgerKeys {
        &self.keys
    }

    /// `None` is the founding key.
    pub fn get_write_key(&self) -> Option<KeyId> {
        self.write_key
    }

    /// See [`LedgerKeys::derive_key`].
    pub fn derive_key(&mut self, id: KeyId) {
        self.keys.derive_key(id);
    }

    /// Takes the key that `page` has for this charger, if it is new and the office has announced it.
    pub fn open_page(&mut self, page: &KeyPage, directory: &Directory, identity: &Identity) {
        if let Peer::Charger(charger) = identity.peer
            && !self.keys.has_key(page.id)
            && let Some(key) = page.open(directory, charger, &identity.secret_key)
        {
            self.keys.insert_key(page.id, key);
            self.is_dirty = true;
            self.apply_changes(directory, identity);
        }
    }

    /// Adds every key that a held one opens, and advances the write key. Call it when a key change has arrived.
    pub fn apply_changes(&mut self, directory: &Directory, identity: &Identity) {
        let key_changes = directory.get_key_changes();
        let mut changes = Vec::from_iter(key_changes.list_changes().filter(|_| identity.peer != Peer::Office));
        changes.sort_by_key(|change| std::cmp::Reverse(change.generation));
        for change in &changes {
            let Some(key) = self.keys.find_key(Some(change.id)).cloned() else { continue };
            for (id, replaced_key) in change.decrypt_replaced_keys(&key) {
                self.is_dirty |= !self.keys.has_key(id);
                self.keys.insert_key(id, replaced_key);
            }
        }
        // The office guards them too, because it cannot derive one from its identifier.
        for (id, key) in key_changes.derive_joint_keys(&self.keys) {
            self.is_dirty |= !self.keys.has_key(id);
            self.keys.insert_key(id, key);
        }
        let can_join = directory.can_write_format(LedgerFormat::VERSION_4);
        for change in changes.iter().filter(|change| self.keys.has_key(change.id)) {
            let write_key = key_changes.find_write_id(&[&self.write_keys[..], &[change.id]].concat());
            if write_key != self.write_key && write_key.is_some_and(|id| can_join || !key_changes.is_joint(id)) {
                self.write_keys.push(change.id);
                (self.write_key, self.is_dirty) = (write_key, true);
            }
        }
    }

    /// Returns the guard, if it has changed since the last call.
    pub fn take_changed_guard(&mut self, directory: &Directory) -> Option<KeyGuard> {
        let find_record = |&id| directory.get_key_changes().find_record(id).cloned();
        std::mem::take(&mut self.is_dirty).then(|| KeyGuard {
            keys: self.keys.get_changed_keys().clone(),
            write_key_records: self.write_keys.iter().filter_map(find_record).collect(),
        })
    }
}
