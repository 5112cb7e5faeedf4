//! How a [`FileDisk`](crate::FileDisk) stores a register: two slot files, and a pointer file that names the current
//! one.
//!
//! A write overwrites the other slot, syncs it, then overwrites the pointer and syncs that. Neither step allocates or
//! renames, so neither waits for the file system's journal (`journal/decisions/charger/storage.md`).
//!
//! Invariant: a read never returns the older slot. Choosing the newest *valid* slot would turn a flipped bit into a
//! rollback, so a read uses the slot that the pointer names. If the pointer is torn or damaged, it uses the slot with
//! the higher generation, and only if both slots are intact. A slot's generation is in a trailer after its value, which
//! releases up to 0.3.0 neither read nor write.

use std::fs::File;
use std::io::{self, ErrorKind, Read};

use crate::frames::{FRAME_OVERHEAD, decode_frame, encode_frame};

/// Slots are written in whole pages. Most writes then leave the file's size alone, and none has to read a page first.
const SLOT_ALIGNMENT_BYTES: usize = 4_096;
/// The previous value of a larger register is discarded, because its space matters more than one journal commit.
pub(crate) const MAX_RETAINED_SLOT_BYTES: u64 = 1 << 20;
/// A frame with the generation (`u64`) and the CRC-32 of the value.
pub(crate) const TRAILER_BYTES: usize = FRAME_OVERHEAD + 12;

#[derive(Clone, Copy)]
pub(crate) struct Pointer {
    pub is_second_slot: bool,
    pub length: u64,
}

impl Pointer {
    pub fn read_from(mut handle: &File) -> io::Result<Self> {
        let mut bytes = Vec::new();
        handle.read_to_end(&mut bytes)?;
        let pointer = match decode_frame(&bytes) {
            Ok(([slot @ (0 | 1), length @ ..], [])) => (length.try_into().ok())
                .map(|length| Self { is_second_slot: *slot == 1, length: u64::from_le_bytes(length) }),
            _ => None,
        };
        pointer.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the register's pointer is corrupt"))
    }

    /// Returns the pointer to the newer of `slots`, if both are intact.
    pub fn recover_from(slots: &[Vec<u8>; 2]) -> Option<Self> {
        let find_value = |slot: &Vec<u8>| {
            slot.windows(TRAILER_BYTES).enumerate().find_map(|(length, trailer)| {
                let (generation, checksum) = decode_trailer(trailer)?;
                (checksum == crc32fast::hash(&slot[..length])).then_some((generation, length as u64))
            })
        };
        let (first, second) = (find_value(&slots[0])?, find_value(&slots[1])?);
        (first.0 != second.0).then(|| Self { is_second_slot: second > first, length: first.max(second).1 })
    }

    pub fn encode(self) -> Vec<u8> {
        encode_frame(&[&[self.is_second_slot.into()], &self.length.to_le_bytes()[..]].concat())
    }

    pub fn get_slot_file(self, register: &str) -> String {
        format_slot_file(register, self.is_second_slot)
    }
}

pub(crate) fn format_slot_file(register: &str, is_second_slot: bool) -> String {
    format!("{register}.{}", u8::from(is_second_slot))
}

/// A value above [`MAX_RETAINED_SLOT_BYTES`] gets no trailer, because its register seldom has two slots to compare.
pub(crate) fn encode_slot(value: &[u8], generation: Option<u64>) -> Vec<u8> {
    let mut slot = value.to_vec();
    if let Some(generation) = generation.filter(|_| value.len() as u64 <= MAX_RETAINED_SLOT_BYTES) {
        slot.extend(encode_frame(&[&generation.to_le_bytes()[..], &crc32fast::hash(value).to_le_bytes()].concat()));
    }
    slot.resize(slot.len().next_multiple_of(SLOT_ALIGNMENT_BYTES), 0);
    slot
}

/// Returns the generation, and the checksum of the value.
pub(crate) fn decode_trailer(trailer: &[u8]) -> Option<(u64, u32)> {
    let (generation, checksum) = decode_frame(trailer).ok()?.0.split_first_chunk()?;
    Some((u64::from_le_bytes(*generation), u32::from_le_bytes(checksum.try_into().ok()?)))
}
