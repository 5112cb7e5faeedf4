//! The pieces of one file on disk, in order of arrival, each in a slot of a fixed size.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

use cowbridge_protocol::codec::{Reader, encode};
use cowbridge_protocol::{FileDigest, Hash, RELEASE_PIECE_BYTES, ReleasePiece};
use cowbridge_storage::Disk;

/// Holds the first two fields of a piece: its root and its index.
const SLOT_HEADER_BYTES: usize = 40;
/// Those fields, and the lengths of the other two.
const SLOT_OVERHEAD_BYTES: usize = 48;
/// Bounds the duration of one sync, for which a sale may have to wait.
pub(crate) const SLOTS_PER_SYNC: u64 = 8;

/// A piece is verified at each read, so a damaged or torn slot costs only that piece.
pub(crate) struct PieceFile {
    name: String,
    slot_bytes: usize,
    /// `None` if the file is free.
    root: Option<Hash>,
    /// By piece index.
    offsets: RefCell<BTreeMap<u32, u64>>,
}

impl PieceFile {
    /// A slot holds a piece of a file of `max_size` with its proof, so that size is part of the format on disk.
    pub fn open(disk: &dyn Disk, name: String, max_size: u32) -> Self {
        let proof_bytes = FileDigest { size: max_size, root: Hash::default() }.count_proof_hashes() * size_of::<Hash>();
        let slot_bytes = RELEASE_PIECE_BYTES + SLOT_OVERHEAD_BYTES + proof_bytes;
        let slot_count = disk.get_size(&name).unwrap_or(0) / slot_bytes as u64;
        let read_header = |slot| {
            let offset = slot * slot_bytes as u64;
            let bytes = disk.read_at(&name, offset, SLOT_HEADER_BYTES).ok()?;
            Some((Reader::new(&bytes).read_value::<(Hash, u32)>().ok()?, offset))
        };
        let (mut root, mut offsets) = (None, BTreeMap::new());
        for ((slot_root, index), offset) in (0..slot_count).filter_map(read_header) {
            if *root.get_or_insert(slot_root) == slot_root {
                offsets.insert(index, offset);
            }
        }
        Self { name, slot_bytes, root, offsets: offsets.into() }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_root(&self) -> Option<&Hash> {
        self.root.as_ref()
    }

    pub fn has_piece(&self, index: u32) -> bool {
        self.offsets.borrow().contains_key(&index)
    }

    /// Returns whether it has each of the first `piece_count` pieces.
    pub fn has_prefix(&self, piece_count: u32) -> bool {
        self.offsets.borrow().range(..piece_count).count() == piece_count as usize
    }

    pub fn measure_bytes(&self) -> u64 {
        (self.offsets.borrow().len() * self.slot_bytes) as u64
    }

    /// A damaged piece is removed from the index, so that a phone brings it again.
    pub fn read_piece(&self, disk: &dyn Disk, file: FileDigest, index: u32) -> Option<ReleasePiece> {
        let offset = *self.offsets.borrow().get(&index)?;
        let slot = disk.read_at(&self.name, offset, self.slot_bytes).unwrap_or_default();
        let piece = Reader::new(&slot).read_value::<ReleasePiece>().ok();
        let piece = piece.filter(|piece| piece.index == index && file.contains_piece(piece));
        if piece.is_none() {
            tracing::warn!(file = self.name, index, "a piece is damaged");
            self.offsets.borrow_mut().remove(&index);
        }
        piece
    }

    /// `piece` must belong to `file`.
    pub fn append_piece(&mut self, disk: &mut dyn Disk, file: FileDigest, piece: &ReleasePiece) -> io::Result<()> {
        let (size, slot_bytes) = (disk.get_size(&self.name)?, self.slot_bytes as u64);
        let slot_count = size / slot_bytes;
        // Damaged slots are not reused, so a failing disk would otherwise let the file grow without bound.
        if size > 0 && (self.root != Some(file.root) || slot_count >= 2 * u64::from(file.count_pieces())) {
            self.clear_pieces(disk)?;
        } else if !size.is_multiple_of(slot_bytes) {
            disk.truncate(&self.name, slot_count * slot_bytes)?;
        }
        let mut slot = encode(piece);
        assert!(slot.len() <= self.slot_bytes, "a verified piece has {} bytes", slot.len());
        slot.resize(self.slot_bytes, 0);
        self.root = Some(file.root);
        let offsets = self.offsets.get_mut();
        offsets.insert(piece.index, disk.append(&self.name, &slot)?);
        if (slot_count + 1).is_multiple_of(SLOTS_PER_SYNC) || offsets.len() >= file.count_pieces() as usize {
            disk.sync(&self.name)?;
        }
        Ok(())
    }

    pub fn clear_pieces(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        (self.root, self.offsets) = Default::default();
        disk.truncate(&self.name, 0)
    }
}
