//! How sealed ledger keys travel. A charger lists the recipients whose pages it offers and requests, and the phone
//! answers with pages and with its own requests. Pages precede records and entries in both directions.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::{encode, require_range};
use cowbridge_protocol::{
    ChargerId, DecodeError, Directory, KeyId, KeyPage, MAX_CHARGER_COUNT, MAX_KEY_PAGE_LENGTH, Record, SealedKey,
    Signable, Signature, Signed, VerifyError,
};
use serde::{Deserialize, Serialize};

use crate::{ChargerSet, DIGEST_WIRE_VERSION, Link, LogSet, Message, Salt, Sender};

pub const MAX_KEY_POSITION_COUNT: usize = 8;
/// About 22 kB, so that a cut loses little.
const MAX_DELIVERY_PAGE_COUNT: usize = 16;

pub type SignedKeyPage = Arc<Signed<KeyPage>>;

/// What one end holds and lacks of one key's pages, by their recipients.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct KeyPosition {
    pub id: KeyId,
    /// Empty from a phone.
    pub offered: ChargerSet,
    pub requested: ChargerSet,
}

impl KeyPosition {
    pub fn check_limits(positions: Vec<Self>) -> Result<Vec<Self>, DecodeError> {
        require_range(positions.len() <= MAX_KEY_POSITION_COUNT, "key_position_count", positions.len())?;
        for set in positions.iter().flat_map(|position| [&position.offered, &position.requested]) {
            require_range(set.count_bits() <= MAX_CHARGER_COUNT, "recipient_bit_count", set.count_bits())?;
        }
        Ok(positions)
    }

    /// Returns the shorter message for `positions`. A charger that never selects a key stays its recipient for good, and its
    /// index alone would set the size of the bitmaps.
    pub fn encode_positions(positions: Vec<Self>, link: &Link) -> Message {
        let list_sets =
            |it: &Self| (it.id, it.offered.list_chargers().collect(), it.requested.list_chargers().collect());
        let is_supported = link.get_wire_version() >= Some(DIGEST_WIRE_VERSION);
        let sparse = is_supported.then(|| Vec::from_iter(positions.iter().map(list_sets)));
        let sparse = sparse.filter(|sparse| encode(sparse).len() < encode(&positions).len());
        sparse.map_or(Message::KeyPositions(positions), Message::SparseKeyPositions)
    }

    /// Takes the contents of [`Message::SparseKeyPositions`].
    pub fn decode_sparse(positions: &[(KeyId, LogSet, LogSet)]) -> Result<Vec<Self>, DecodeError> {
        require_range(positions.len() <= MAX_KEY_POSITION_COUNT, "key_position_count", positions.len())?;
        let convert_set = |set: &LogSet| set.list_logs().iter().copied().collect();
        let convert_position = |(id, offered, requested): &(KeyId, LogSet, LogSet)| Self {
            id: *id,
            offered: convert_set(offered),
            requested: convert_set(requested),
        };
        Ok(positions.iter().map(convert_position).collect())
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct KeyDelivery {
    /// The record that announces the key.
    pub record: Arc<Record>,
    pub pages: Vec<SignedKeyPage>,
}

impl KeyDelivery {
    /// Checks that the office has signed the record and every page.
    pub fn verify(self, directory: &Directory) -> Result<Self, VerifyError> {
        require_range(self.pages.len() <= MAX_DELIVERY_PAGE_COUNT, "key_page_count", self.pages.len())?;
        for page in &self.pages {
            let length = page.value.sealed_keys.len();
            require_range(length <= MAX_KEY_PAGE_LENGTH, "sealed_key_count", length)?;
            if !directory.verify_value(&directory.get_roster().office_key, &page.value, &page.signature) {
                return Err(VerifyError::Signature(KeyPage::DOMAIN));
            }
        }
        Ok(Self { record: directory.verify_record(Arc::unwrap_or_clone(self.record))?, pages: self.pages })
    }
}

/// Returns an upper bound on the encoded size of `page`.
pub fn measure_key_page(page: &SignedKeyPage) -> usize {
    page.value.sealed_keys.len() * size_of::<SealedKey>() + size_of::<(KeyId, u8, Signature)>()
}

#[derive(Default)]
struct PageList {
    pages: Vec<SignedKeyPage>,
    recipients: ChargerSet,
}

/// Verified pages of the current keys. Each page has a recipient that no earlier one has, which bounds their number.
#[derive(Default)]
pub struct KeyPageCache(BTreeMap<KeyId, PageList>);

/// What decides the order of the pages in one contact.
#[derive(Clone, Copy)]
pub struct KeyPageOrder<'a> {
    pub directory: &'a Directory,
    /// `None` at the office.
    pub charger: Option<ChargerId>,
    pub salt: &'a Salt,
}

impl KeyPageOrder<'_> {
    /// Narrows `requests` to one random recipient, of the charger's valley if there is one.
    pub fn select_request(self, requests: &[KeyPosition]) -> Option<KeyPosition> {
        let request = requests.get(self.salt.select_index(requests.len()))?;
        let find_valley = |charger| self.directory.get_valleys().find_valley(charger);
        let recipients = self.directory.list_chargers().map(|(id, _)| id).filter(|&id| request.requested.contains(id));
        let (local, remote): (Vec<_>, Vec<_>) =
            recipients.partition(|&id| find_valley(id) == self.charger.and_then(find_valley));
        let candidates = if local.is_empty() { remote } else { local };
        let &recipient = candidates.get(self.salt.select_index(candidates.len()))?;
        Some(KeyPosition {
            id: request.id,
            offered: ChargerSet::default(),
            requested: ChargerSet::from_iter([recipient]),
        })
    }
}

impl KeyPageCache {
    pub fn insert_page(&mut self, mut page: SignedKeyPage, directory: &Directory) {
        let id = page.value.id;
        if !directory.get_key_changes().is_replaced(id)
            && page.value.list_recipients().any(|recipient| !self.has_recipient(id, recipient))
        {
            directory.share_value(&mut page);
            let list = self.0.entry(id).or_default();
            list.recipients.extend(page.value.list_recipients());
            list.pages.push(page);
        }
    }

    pub fn has_recipient(&self, id: KeyId, recipient: ChargerId) -> bool {
        self.0.get(&id).is_some_and(|list| list.recipients.contains(recipient))
    }

    pub fn list_pages(&self) -> impl Iterator<Item = &SignedKeyPage> {
        self.0.values().flat_map(|list| &list.pages)
    }

    pub fn evict_replaced_keys(&mut self, directory: &Directory) {
        self.0.retain(|&id, _| !directory.get_key_changes().is_replaced(id));
    }

    /// Returns the requests for what `positions` offer and this cache lacks.
    pub fn list_requests(&self, positions: &[KeyPosition], directory: &Directory) -> Vec<KeyPosition> {
        let build_request = |&KeyPosition { id, ref offered, .. }| {
            let mut requested = offered.clone();
            self.0.get(&id).inspect(|list| requested.remove_all(&list.recipients));
            let is_needed = !requested.is_empty() && !directory.get_key_changes().is_replaced(id);
            is_needed.then(|| KeyPosition { id, offered: ChargerSet::default(), requested })
        };
        positions.iter().filter_map(build_request).collect()
    }

    /// Sends the pages with a recipient for which `is_requested` holds, up to the first that exceeds `budget_bytes`: the
    /// charger's own, those of its valley, and then the others from a random one on.
    pub fn send_pages(
        &self,
        sender: &mut Sender,
        KeyPageOrder { directory, charger, salt }: KeyPageOrder,
        budget_bytes: usize,
        is_requested: impl Fn(KeyId, ChargerId) -> bool,
    ) {
        let mut pages = Vec::from_iter(
            self.list_pages().filter(|page| page.value.list_recipients().any(|it| is_requested(page.value.id, it))),
        );
        let rotation = salt.select_index(pages.len());
        pages.rotate_left(rotation);
        let find_valley = |charger| directory.get_valleys().find_valley(charger);
        pages.sort_by_cached_key(|page| {
            let rank =
                |recipient| (Some(recipient) != charger, find_valley(recipient) != charger.and_then(find_valley));
            (page.value.list_recipients().map(rank).min(), page.value.id)
        });
        let mut byte_count = 0;
        pages.retain(|page| {
            let fits = byte_count <= budget_bytes;
            byte_count += measure_key_page(page);
            fits
        });
        let groups = pages.chunk_by(|left, right| left.value.id == right.value.id);
        for pages in groups.flat_map(|group| group.chunks(MAX_DELIVERY_PAGE_COUNT)) {
            if let Some(record) = directory.get_key_changes().find_record(pages[0].value.id).cloned() {
                let pages = pages.iter().copied().cloned().collect();
                sender.send_message(&Message::KeyDelivery(KeyDelivery { record, pages }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DEFAULT_WINDOW_BYTES, WireVersions};

    #[test]
    fn few_recipients_of_a_large_roster_take_few_bytes_from_wire_version_4_on() {
        for (newest, step, max_bytes, is_sparse) in
            [(4, 1_000, 64, true), (4, 2, 2_300, false), (3, 1_000, 2_300, false)]
        {
            let versions = WireVersions { newest, ..WireVersions::SUPPORTED };
            let mut phone = Link::initiate_with(versions.into(), &[0; _], DEFAULT_WINDOW_BYTES).unwrap();
            let mut link = Link::respond(&[0; _], DEFAULT_WINDOW_BYTES).unwrap();
            link.push(&phone.take_output()).unwrap();
            let recipients = Vec::from_iter(ChargerId::range(0..18_000).step_by(step));
            let (id, offered) = (KeyId(Default::default()), recipients.iter().copied().collect());
            let message = KeyPosition::encode_positions(
                vec![KeyPosition { id, offered, requested: ChargerSet::default() }],
                &link,
            );
            assert!(encode(&message).len() <= max_bytes, "newest={newest}, step={step}: {}", encode(&message).len());
            let positions = match message {
                Message::SparseKeyPositions(sparse) if is_sparse => KeyPosition::decode_sparse(&sparse).unwrap(),
                Message::KeyPositions(positions) if !is_sparse => positions,
                message => panic!("newest={newest}, step={step}: {message:?}"),
            };
            assert!(positions[0].offered.list_chargers().eq(recipients) && positions[0].requested.is_empty());
        }
    }
}
