//! Selects the release pieces that a phone downloads: the rarest first, as seen at its last chargers.
//!
//! The few phones that connect two valleys have the fullest contacts. A random choice would spend most of their spare
//! bytes on pieces that the other valley has. `journal/decisions/charger/release-transport.md` compares the choices.

use std::cmp::Reverse;
use std::collections::VecDeque;

use cowbridge_protocol::{Publication, PublishedFile};
use cowbridge_sync::{MissingPieces, ReleaseInventory, Salt};
use serde::{Deserialize, Serialize};

/// A false inventory affects the order of this many downloads.
const MAX_INVENTORY_COUNT: usize = 4;

/// What the last chargers lacked, newest first.
#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct ReleaseDemand(VecDeque<ReleaseInventory>);

impl ReleaseDemand {
    /// Keeps only what `publication` contains, which bounds the size.
    pub fn record_inventory(&mut self, publication: &Publication, charger: &ReleaseInventory) {
        let copy_file = |file| MissingPieces::new(file, |index| !charger.lacks_piece(file, index));
        let files = publication.files.iter().filter_map(copy_file).collect();
        self.0.push_front(ReleaseInventory { publication: None, files });
        self.0.truncate(MAX_INVENTORY_COUNT);
    }

    /// Requests up to `max_piece_count` pieces that `charger` holds and the phone does not.
    pub fn build_request(
        &self,
        publication: &Publication,
        charger: &ReleaseInventory,
        is_held: impl Fn(&PublishedFile, u32) -> bool,
        mut max_piece_count: usize,
        salt: &Salt,
    ) -> ReleaseInventory {
        let select_pieces = |file: &PublishedFile| {
            let is_candidate = |&index: &u32| !is_held(file, index) && !charger.lacks_piece(file, index);
            let mut indexes = Vec::from_iter((0..file.count_pieces()).filter(is_candidate));
            salt.rotate_items(&mut indexes);
            indexes
                .sort_by_cached_key(|&index| Reverse(self.0.iter().filter(|it| it.lacks_piece(file, index)).count()));
            indexes.truncate(max_piece_count);
            max_piece_count -= indexes.len();
            indexes.sort_unstable();
            MissingPieces::new(file, |index| indexes.binary_search(&index).is_err())
        };
        ReleaseInventory { publication: None, files: publication.files.iter().filter_map(select_pieces).collect() }
    }
}
