//! The exchange of release pieces. It follows the ledger's upload and download, so it takes no byte from either.

use std::sync::Arc;

use cowbridge_protocol::{Hash, Publication, PublishedFile, RELEASE_PIECE_BYTES, Record, ReleasePiece};
use serde::{Deserialize, Serialize};

use crate::{ContactError, Link, Message, Salt};

/// More than a phone's inventory of the largest publication takes.
const MAX_PHONE_INVENTORY_BYTES: usize = 600;

/// The pieces that one end requests: a charger all that it lacks, and a phone those that fit into the window.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct ReleaseInventory {
    /// A charger's newest `PublishRelease` record, against which the phone verifies pieces.
    pub publication: Option<Arc<Record>>,
    /// In descending order of priority.
    pub files: Vec<MissingPieces>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct MissingPieces {
    pub root: Hash,
    /// A bit per piece, least significant first.
    #[serde(with = "serde_bytes")]
    pub bitmap: Vec<u8>,
}

impl MissingPieces {
    /// Returns `None` if `file` is complete.
    pub fn new(file: &PublishedFile, is_held: impl Fn(u32) -> bool) -> Option<Self> {
        Self::from_indexes(file.root, (0..file.count_pieces()).filter(|&index| !is_held(index)))
    }

    /// Returns `None` without any `indexes`.
    pub fn from_indexes(root: Hash, indexes: impl IntoIterator<Item = u32>) -> Option<Self> {
        let mut bitmap = Vec::new();
        for index in indexes {
            bitmap.resize(bitmap.len().max(index as usize / 8 + 1), 0);
            bitmap[index as usize / 8] |= 1 << (index % 8);
        }
        (!bitmap.is_empty()).then_some(Self { root, bitmap })
    }

    /// Lists the indexes below `piece_count`, from one that `salt` selects, so that peers get different pieces.
    pub fn list_indexes(&self, piece_count: u32, salt: &Salt) -> Vec<u32> {
        let mut indexes = Vec::from_iter((0..piece_count).filter(|&index| self.contains_index(index)));
        salt.rotate_items(&mut indexes);
        indexes
    }

    pub fn contains_index(&self, index: u32) -> bool {
        self.bitmap.get(index as usize / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }
}

impl ReleaseInventory {
    pub fn lacks_piece(&self, file: &PublishedFile, index: u32) -> bool {
        self.list_files().any(|missing| missing.contains_index(index) && missing.root == file.root)
    }

    fn list_files(&self) -> impl Iterator<Item = &MissingPieces> {
        self.files.iter().take(Publication::MAX_FILE_COUNT)
    }

    /// Starts the exchange at the charger, if a piece fits. Returns whether it has.
    pub fn begin_exchange(self, link: &mut Link) -> bool {
        link.try_send(&Message::ReleaseInventory(self), RELEASE_PIECE_BYTES + MAX_PHONE_INVENTORY_BYTES)
    }

    /// Sends the requested pieces that `read_piece` returns, and leaves room for the rest of the contact. Each file
    /// starts at a piece that `salt` selects, so that chargers get different ones.
    pub fn send_requested_pieces(
        &self,
        link: &mut Link,
        publication: &Publication,
        salt: &Salt,
        mut read_piece: impl FnMut(&PublishedFile, u32) -> Option<Arc<ReleasePiece>>,
    ) {
        for missing in self.list_files() {
            let Some(file) = publication.find_file(&missing.root) else { continue };
            let indexes = missing.list_indexes(file.count_pieces(), salt);
            for piece in indexes.into_iter().filter_map(|index| read_piece(file, index)) {
                if !link.try_send(&Message::ReleasePiece(piece), MAX_PHONE_INVENTORY_BYTES) {
                    return;
                }
            }
        }
    }
}

/// Returns whether `piece` belongs to `publication`; the peer may hold another one. An honest peer sends only pieces
/// that it has verified, so an invalid proof is an error.
pub fn verify_release_piece(publication: &Publication, piece: &ReleasePiece) -> Result<bool, ContactError> {
    match publication.find_file(&piece.root) {
        Some(file) if !file.get_digest().contains_piece(piece) => {
            Err(ContactError::Protocol("a release piece has an invalid proof"))
        }
        file => Ok(file.is_some()),
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::SoftwareVersion;
    use cowbridge_protocol::codec::encode;

    use super::*;

    #[test]
    fn largest_phone_inventory_leaves_room_for_framing_and_the_end() {
        let (version, size) =
            (SoftwareVersion([1, 0, 0]), Publication::MAX_BYTES as u32 / Publication::MAX_FILE_COUNT as u32);
        let file = PublishedFile { version, target: String::new(), base_hash: None, size, root: [0; _] };
        let files = vec![MissingPieces::new(&file, |_| false).unwrap(); Publication::MAX_FILE_COUNT];
        let message = Message::ReleaseInventory(ReleaseInventory { publication: None, files });
        assert!(encode(&message).len() + 64 <= MAX_PHONE_INVENTORY_BYTES);
    }
}
