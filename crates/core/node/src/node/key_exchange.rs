//! The node's part in a change of the ledger key: it takes its own key, and relays those of other chargers until their
//! logs show that they have them.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, KeyId, KeyPage, MAX_KEY_PAGE_LENGTH, PublicRecord, Record, VerifyError};
use cowbridge_sync::{KeyDelivery, KeyPosition, MAX_KEY_POSITION_COUNT};
use serde::{Deserialize, Serialize};

use crate::Node;

#[derive(Clone, Copy, Debug, Deserialize, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum KeyAbsence {
    #[error("the new ledger key has not arrived; a phone or `charger import` brings it")]
    Pending,
    #[error("the office has excluded this charger from the ledger key; replace it")]
    Excluded,
}

impl Node {
    /// Lists the chargers that may have the key `id`, and are not known to hold it, valley by valley. A retired
    /// charger follows the ledger, and may vote, until a key change excludes it.
    pub fn list_key_recipients(&self, id: KeyId) -> impl Iterator<Item = ChargerId> {
        let (replica, directory) = (&self.replica, self.replica.get_directory());
        let holds_key = move |charger| match Some(charger) == replica.get_voter() {
            true => replica.get_ledger_keys().has_key(id),
            false => {
                let mut selected_ids =
                    directory.list_charger_logs(charger).filter_map(|log| replica.get_selected_key(log));
                selected_ids.any(|it| directory.get_key_changes().includes_key(it, id))
            }
        };
        let chargers = directory.get_valleys().list_valleys().flat_map(|(_, valley)| &valley.logs).copied();
        chargers.filter(move |&charger| {
            !directory.is_successor_log(charger)
                && !holds_key(charger)
                && !directory.get_key_changes().is_excluded(charger)
                && (self.is_active(charger) || directory.is_retired(charger) && self.find_conviction(charger).is_none())
        })
    }

    /// Returns why this charger cannot read entries under the newest key that it has heard of.
    pub fn find_key_absence(&self) -> Option<KeyAbsence> {
        if self.replica.get_directory().get_key_changes().is_excluded(self.replica.get_voter()?) {
            return Some(KeyAbsence::Excluded);
        }
        let is_missing = |id| !self.replica.get_ledger_keys().has_key(id);
        self.list_current_key_ids().into_iter().any(is_missing).then_some(KeyAbsence::Pending)
    }

    fn list_current_key_ids(&self) -> Vec<KeyId> {
        self.replica.get_directory().get_key_changes().list_current_changes().map(|change| change.id).collect()
    }

    /// Seals each current key that the node holds for its [recipients](Self::list_key_recipients) that pass `filter`.
    pub fn seal_keys(&self, filter: impl Fn(KeyId, ChargerId) -> bool) -> Vec<KeyPage> {
        let (directory, mut pages) = (self.replica.get_directory(), Vec::new());
        let find_valley = |&charger: &ChargerId| directory.get_valleys().find_valley(charger);
        for id in self.list_current_key_ids() {
            let Some(key) = self.replica.get_ledger_keys().find_key(Some(id)) else { continue };
            let recipients = Vec::from_iter(self.list_key_recipients(id).filter(|&charger| filter(id, charger)));
            let valleys = recipients.chunk_by(|left, right| find_valley(left) == find_valley(right));
            let groups = valleys.flat_map(|valley| valley.chunks(MAX_KEY_PAGE_LENGTH));
            pages.extend(groups.map(|recipients| KeyPage::seal(directory, id, key, recipients)));
        }
        pages
    }

    pub fn has_key_page(&self, id: KeyId, recipient: ChargerId) -> bool {
        self.gossip.key_pages.has_recipient(id, recipient)
    }

    /// For the office: signs `pages`, and offers them to phones. No node stores pages, because the office can sign them
    /// again and phones keep them.
    pub fn sign_key_pages(&mut self, pages: Vec<KeyPage>) {
        let directory = self.replica.get_directory();
        for page in pages {
            self.gossip.key_pages.insert_page(directory.sign_value(&self.identity.secret_key, page).into(), directory);
        }
    }

    /// Takes this charger's key from a page that nobody need have signed.
    pub fn receive_key_page(&mut self, page: &KeyPage) {
        let old_key = self.replica.get_write_key();
        let old_keys = self.replica.get_ledger_keys().get_changed_keys().keys().copied().collect();
        self.replica.update_keyring(|keyring, directory| keyring.open_page(page, directory, &self.identity));
        self.guard_keys();
        if let Some(id) = self.replica.get_write_key().filter(|&id| Some(id) != old_key) {
            tracing::info!(%id, "received a new ledger key");
            self.replica.mark_all_dirty();
        }
        // Release 0.2.0 stores records that it cannot read.
        if self.replica.reapply_rekeyed_records(&old_keys) {
            self.store.require_snapshot();
        }
    }

    pub fn receive_key_delivery(&mut self, delivery: KeyDelivery, time: i64) -> Result<(), VerifyError> {
        let KeyDelivery { record, pages } = delivery.verify(self.replica.get_directory())?;
        self.receive_record(record, time)?;
        for page in pages {
            self.receive_key_page(&page.value);
            self.gossip.key_pages.insert_page(page, self.replica.get_directory());
        }
        Ok(())
    }

    /// Applies the key changes among the verified `records` ahead of the others, which they can make readable. An
    /// activation can allow a joint key.
    pub(super) fn apply_key_changes(&mut self, records: &[Arc<Record>]) {
        for record in records {
            if let Some(PublicRecord::ChangeLedgerKey(_) | PublicRecord::ActivateFormat { .. }) =
                record.value.read_public()
            {
                self.replica.apply_public_record(record);
                self.replica.update_keyring(|keyring, directory| keyring.apply_changes(directory, &self.identity));
            }
        }
        self.guard_keys();
    }

    /// Makes new keys durable before anything is stored or signed under them.
    pub(super) fn guard_keys(&mut self) {
        if let Some(guard) = self.replica.update_keyring(|keyring, directory| keyring.take_changed_guard(directory)) {
            // A failure takes the node out of service, which its next step reports.
            _ = self.store.save_key_guard(&guard);
        }
    }

    /// Returns no position for a key that every charger holds.
    pub(super) fn summarize_keys(&mut self) -> Vec<KeyPosition> {
        self.gossip.key_pages.evict_replaced_keys(self.replica.get_directory());
        let positions = self.list_current_key_ids().into_iter().map(|id| {
            let (offered, requested) =
                self.list_key_recipients(id).partition(|&charger| self.gossip.key_pages.has_recipient(id, charger));
            KeyPosition { id, offered, requested }
        });
        positions.filter(|it| !it.offered.is_empty() || !it.requested.is_empty()).take(MAX_KEY_POSITION_COUNT).collect()
    }
}
