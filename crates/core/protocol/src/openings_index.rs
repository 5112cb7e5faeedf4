//! Finds one founding member among the sealed opening balances, so that a charger need not keep them all in memory.

use std::ops::Range;

use crate::codec::Reader;
use crate::crypto::{KEYSTREAM_BLOCK_BYTES, truncate_hash};
use crate::genesis::check_openings_hash;
use crate::{DecodeError, DriverId, Hash, LedgerKey, OpeningMember, Stream};

/// Members are read and checked in groups of this many.
const GROUP_LENGTH: u32 = 4;

/// It takes 3 bytes per member.
pub struct OpeningsIndex {
    ledger_key: LedgerKey,
    openings_hash: Hash,
    member_count: u32,
    /// The offset of each group in the sealed bytes, and then their end.
    offsets: Vec<u32>,
    /// Of each group's plaintext. A wrong opening balance would make a valid entry look invalid.
    digests: Vec<[u8; 8]>,
}

fn compute_digest(plaintext: &[u8]) -> [u8; 8] {
    truncate_hash(blake3::hash(plaintext))
}

impl OpeningsIndex {
    /// Reads all sealed opening balances, and checks them against `openings_hash`. The length of each of `chunks` but the
    /// last must be a multiple of 32.
    pub fn new(
        chunks: impl Iterator<Item = Vec<u8>>,
        ledger_key: &LedgerKey,
        openings_hash: Hash,
    ) -> Result<Self, DecodeError> {
        let (ledger_key, mut hasher) = (ledger_key.clone(), blake3::Hasher::new_keyed(&ledger_key.0));
        let mut index = Self { ledger_key, openings_hash, member_count: 0, offsets: Vec::new(), digests: Vec::new() };
        let (mut unindexed, mut offset) = (Vec::new(), 0);
        for mut chunk in chunks {
            index.apply_keystream(offset, &mut chunk);
            offset += chunk.len();
            hasher.update(&chunk);
            unindexed.extend(chunk);
            let byte_count = index.push_groups(&unindexed);
            unindexed.drain(..byte_count);
        }
        check_openings_hash(hasher.finalize(), &openings_hash)?;
        let is_complete = index.offsets.len() == index.member_count.div_ceil(GROUP_LENGTH) as usize + 1;
        is_complete.then_some(()).ok_or(DecodeError::Truncated)?;
        Reader::new(&unindexed).finish()?;
        index.offsets.shrink_to_fit();
        index.digests.shrink_to_fit();
        Ok(index)
    }

    fn apply_keystream(&self, offset: usize, bytes: &mut [u8]) {
        assert!(offset.is_multiple_of(KEYSTREAM_BLOCK_BYTES), "offset={offset} lies within a block of the keystream");
        let first_block = (offset / KEYSTREAM_BLOCK_BYTES) as u32;
        self.ledger_key.apply_keystream_from(first_block, (Stream::Openings, 0, 0), &self.openings_hash, bytes);
    }

    /// Indexes the member count and the whole groups at the start of `plaintext`. Returns the number of their bytes.
    fn push_groups(&mut self, plaintext: &[u8]) -> usize {
        let (mut reader, start) = (Reader::new(plaintext), self.offsets.last().copied().unwrap_or(0));
        let mut byte_count = 0;
        loop {
            let is_header = self.offsets.is_empty();
            let remaining_count = self.member_count.saturating_sub(self.digests.len() as u32 * GROUP_LENGTH);
            let is_whole = match is_header {
                true => reader.read_value().map(|count| self.member_count = count).is_ok(),
                false if remaining_count == 0 => false,
                false => (0..remaining_count.min(GROUP_LENGTH)).all(|_| reader.read_value::<OpeningMember>().is_ok()),
            };
            if !is_whole {
                return byte_count;
            }
            let end = plaintext.len() - reader.get_rest().len();
            self.digests.extend((!is_header).then(|| compute_digest(&plaintext[byte_count..end])));
            self.offsets.push(start + end as u32);
            byte_count = end;
        }
    }

    /// Returns the sealed bytes that [`Self::unseal_member`] needs, or `None` if `driver` is no founding member.
    pub fn find_range(&self, driver: DriverId) -> Option<Range<usize>> {
        let group = (driver.0 < self.member_count).then_some((driver.0 / GROUP_LENGTH) as usize)?;
        let (start, end) = (self.offsets[group] as usize, self.offsets[group + 1] as usize);
        Some(start / KEYSTREAM_BLOCK_BYTES * KEYSTREAM_BLOCK_BYTES..end)
    }

    /// Returns `None` unless `bytes` are those of [`Self::find_range`].
    pub fn unseal_member(&self, driver: DriverId, mut bytes: Vec<u8>) -> Option<OpeningMember> {
        let (start, group) = (self.find_range(driver)?.start, (driver.0 / GROUP_LENGTH) as usize);
        self.apply_keystream(start, &mut bytes);
        let plaintext = bytes.get(self.offsets[group] as usize - start..)?;
        let mut reader = (compute_digest(plaintext) == self.digests[group]).then(|| Reader::new(plaintext))?;
        (0..=driver.0 % GROUP_LENGTH).map(|_| reader.read_value().ok()).last()?
    }
}
