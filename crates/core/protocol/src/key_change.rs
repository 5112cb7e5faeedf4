//! The office's announcements of new ledger keys. See `journal/decisions/gossip/ledger-key.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::crypto::truncate_hash;
use crate::{ChargerId, Hash, KeyId, KeyPage, LedgerKey, LedgerKeys, Record, SecretKey, Stream};

/// The most concurrent changes that a joint key combines. It bounds the number of joint keys.
const MAX_JOINT_MEMBER_COUNT: usize = 4;

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct KeyChange {
    pub id: KeyId,
    /// Greater than that of every replaced change.
    pub generation: u32,
    /// When it was signed.
    pub minute: u32,
    /// The chargers that never get the key. It includes those of every replaced change.
    pub excluded_chargers: BTreeSet<ChargerId>,
    commitment: Hash,
    /// Encrypted under the new key, so that the newest key opens all earlier ones.
    replaced_keys: Vec<(KeyId, [u8; 32])>,
}

fn compute_commitment(key: &LedgerKey) -> Hash {
    blake3::derive_key("cowbridge ledger key commitment v1", &key.0)
}

fn compute_joint_id(member_ids: &[KeyId]) -> KeyId {
    KeyId(truncate_hash(blake3::derive_key("cowbridge joint ledger key id v1", &encode(&member_ids))))
}

fn apply_keystream(key: &LedgerKey, KeyId([low, middle, high]): KeyId, mut bytes: [u8; 32]) -> [u8; 32] {
    key.apply_keystream(Stream::ReplacedKey, 0, u32::from_le_bytes([low, middle, high, 0]), &[0; _], &mut bytes);
    bytes
}

impl KeyChange {
    pub fn matches_key(&self, key: &LedgerKey) -> bool {
        compute_commitment(key) == self.commitment
    }

    /// `key` is the one that this change announces.
    pub fn decrypt_replaced_keys(&self, key: &LedgerKey) -> impl Iterator<Item = (KeyId, LedgerKey)> {
        self.replaced_keys.iter().map(move |&(id, bytes)| (id, LedgerKey(apply_keystream(key, id, bytes))))
    }

    /// Returns whether a writer may move from the key of `other` to this one. It may not if a restored office, which
    /// has lost `other`, has given this key to a charger that `other` excludes. It is a strict partial order, so no
    /// writer returns to a key.
    pub fn can_follow(&self, other: &Self) -> bool {
        let get_rank = |change: &Self| (change.excluded_chargers.len(), change.generation);
        self.excluded_chargers.is_superset(&other.excluded_chargers) && get_rank(self) > get_rank(other)
    }
}

/// The key changes among the public records.
#[derive(Clone, Default)]
pub struct KeyChanges {
    /// Two copies of the office can sign one change. The first record to arrive stands for it.
    changes: BTreeMap<KeyId, (KeyChange, Arc<Record>)>,
    replaced_ids: BTreeSet<KeyId>,
    installed_ids: BTreeMap<ChargerId, KeyId>,
    /// Each set of changes of which none can follow another has a *joint key*, a hash of their keys. A charger that any
    /// of them excludes cannot derive it. The values are the members, in ascending order.
    joint_ids: BTreeMap<KeyId, Vec<KeyId>>,
}

impl KeyChanges {
    pub(crate) fn insert_change(&mut self, change: &KeyChange, record: &Arc<Record>) {
        self.replaced_ids.extend(change.replaced_keys.iter().map(|&(id, _)| id));
        if self.changes.contains_key(&change.id) {
            return;
        }
        let is_concurrent = |&id: &KeyId| {
            self.find_change(id).is_some_and(|other| !change.can_follow(other) && !other.can_follow(change))
        };
        let sets = self.changes.keys().map(std::slice::from_ref).chain(self.joint_ids.values().map(Vec::as_slice));
        let sets = sets.filter(|ids| ids.len() < MAX_JOINT_MEMBER_COUNT && ids.iter().all(is_concurrent));
        for mut ids in Vec::from_iter(sets.map(|ids| [ids, &[change.id]].concat())) {
            ids.sort_unstable();
            self.joint_ids.insert(compute_joint_id(&ids), ids);
        }
        self.changes.insert(change.id, (change.clone(), record.clone()));
    }

    /// Returns each joint key of which `keys` has all members.
    pub fn derive_joint_keys(&self, keys: &LedgerKeys) -> Vec<(KeyId, LedgerKey)> {
        let derive_key = |(&id, members): (&KeyId, &Vec<KeyId>)| {
            let member_keys: Option<Vec<_>> =
                members.iter().map(|&member| Some(keys.find_key(Some(member))?.0)).collect();
            Some((id, LedgerKey(blake3::derive_key("cowbridge joint ledger key v1", member_keys?.as_flattened()))))
        };
        self.joint_ids.iter().filter_map(derive_key).collect()
    }

    /// Returns the key of a writer that has moved to each of `ids`: that of the one change which no other can follow,
    /// or the joint key of several. It is `None` without any, and if they are too many for a joint key.
    pub fn find_write_id(&self, ids: &[KeyId]) -> Option<KeyId> {
        let changes = ids.iter().filter_map(|&id| self.find_change(id));
        let newest = changes.clone().filter(|change| !changes.clone().any(|other| other.can_follow(change)));
        match Vec::from_iter(BTreeSet::from_iter(newest.map(|change| change.id)))[..] {
            [id] => Some(id),
            ref ids => Some(compute_joint_id(ids)).filter(|&id| self.is_joint(id)),
        }
    }

    pub fn is_joint(&self, id: KeyId) -> bool {
        self.joint_ids.contains_key(&id)
    }

    /// Returns whether `id` is `member`, or a joint key of it.
    pub fn includes_key(&self, id: KeyId, member: KeyId) -> bool {
        id == member || self.joint_ids.get(&id).is_some_and(|members| members.contains(&member))
    }

    pub(crate) fn insert_installation(&mut self, page: &KeyPage) {
        self.installed_ids.extend(page.list_recipients().map(|recipient| (recipient, page.id)));
    }

    /// Returns a key that the genesis file of `charger` has given it.
    pub fn find_installed_id(&self, charger: ChargerId) -> Option<KeyId> {
        self.installed_ids.get(&charger).copied()
    }

    pub fn find_change(&self, id: KeyId) -> Option<&KeyChange> {
        self.changes.get(&id).map(|(change, _)| change)
    }

    pub fn find_record(&self, id: KeyId) -> Option<&Arc<Record>> {
        self.changes.get(&id).map(|(_, record)| record)
    }

    pub fn list_changes(&self) -> impl Iterator<Item = &KeyChange> {
        self.changes.values().map(|(change, _)| change)
    }

    pub fn list_records(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.changes.values().map(|(_, record)| record)
    }

    pub fn is_replaced(&self, id: KeyId) -> bool {
        self.replaced_ids.contains(&id)
    }

    /// Lists the changes that no other replaces. There are several only after a restore or a copy of the office.
    pub fn list_current_changes(&self) -> impl Iterator<Item = &KeyChange> {
        self.list_changes().filter(|change| !self.is_replaced(change.id))
    }

    pub fn is_excluded(&self, charger: ChargerId) -> bool {
        self.list_current_changes().any(|change| change.excluded_chargers.contains(&charger))
    }

    /// Returns `id`, and the identifier of each key that a holder of its key has.
    pub fn collect_opened_ids(&self, id: KeyId) -> BTreeSet<KeyId> {
        let (mut ids, mut unvisited_ids) = (BTreeSet::new(), vec![id]);
        unvisited_ids.extend(self.joint_ids.get(&id).into_iter().flatten());
        while let Some(id) = unvisited_ids.pop() {
            if ids.insert(id)
                && let Some(change) = self.find_change(id)
            {
                unvisited_ids.extend(change.replaced_keys.iter().map(|&(id, _)| id));
            }
        }
        ids
    }

    /// Returns the change that replaces all current ones, and also excludes `excluded_chargers`. Copies of the office
    /// that agree on both get the same key, so their changes need no merge.
    pub fn draft_change(
        &self,
        mut excluded_chargers: BTreeSet<ChargerId>,
        minute: u32,
        office_key: &SecretKey,
    ) -> KeyChange {
        excluded_chargers.extend(self.list_current_changes().flat_map(|change| &change.excluded_chargers));
        let replaced_ids = Vec::from_iter(self.list_current_changes().map(|change| change.id));
        let id = (0_u32..)
            .map(|attempt| KeyId(office_key.derive("ledger key id", &(&excluded_chargers, &replaced_ids, attempt))))
            .find(|&id| !self.changes.contains_key(&id) && !self.is_replaced(id) && !self.is_joint(id))
            .expect("fewer than 2^24 identifiers are in use");
        let key = id.derive_key(office_key);
        let encrypt_key = |id: KeyId| (id, apply_keystream(&key, id, id.derive_key(office_key).0));
        KeyChange {
            id,
            generation: self.list_changes().map(|change| change.generation).max().unwrap_or(0) + 1,
            minute,
            excluded_chargers,
            commitment: compute_commitment(&key),
            replaced_keys: replaced_ids.into_iter().map(encrypt_key).collect(),
        }
    }
}
