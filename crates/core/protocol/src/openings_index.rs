//! Finds one founding member among the sealed opening balances, so that a charger need not keep them all in memory.

use std::ops::Range;

use crate::codec::{Reader, decode};
use crate::crypto::{KEYSTREAM_BLOCK_BYTES, truncate_hash};
use crate::{DecodeError, DriverId, Hash, LedgerKey, OpeningMember, Stream};

/// It takes 12 bytes per member.
pub struct OpeningsIndex {
    ledger_key: LedgerKey,
    openings_hash: Hash,
    /// The offset of each member in the sealed bytes, and then their end.
    offsets: Vec<u32>,
    /// Of each member's plaintext. A wrong opening balance would make a valid entry look invalid.
    digests: Vec<[u8; 8]>,
}

fn compute_digest(plaintext: &[u8]) -> [u8; 8] {
    truncate_hash(blake3::hash(plaintext))
}

impl OpeningsIndex {
    /// `plaintext` is the checked encoding of the opening balances.
    pub(crate) fn new(plaintext: &[u8], ledger_key: &LedgerKey, openings_hash: Hash) -> Result<Self, DecodeError> {
        let (mut reader, mut offsets, mut digests) = (Reader::new(plaintext), Vec::new(), Vec::new());
        for _ in 0..reader.read_value::<u32>()? {
            let rest = reader.get_rest();
            reader.read_value::<OpeningMember>()?;
            offsets.push((plaintext.len() - rest.len()) as u32);
            digests.push(compute_digest(&rest[..rest.len() - reader.get_rest().len()]));
        }
        reader.finish()?;
        offsets.push(plaintext.len() as u32);
        Ok(Self { ledger_key: ledger_key.clone(), openings_hash, offsets, digests })
    }

    /// Returns the sealed bytes that [`Self::unseal_member`] needs, or `None` if `driver` is no founding member.
    pub fn find_range(&self, driver: DriverId) -> Option<Range<usize>> {
        let &[start, end] = self.offsets.get(driver.to_index()..)?.first_chunk()?;
        Some(start as usize / KEYSTREAM_BLOCK_BYTES * KEYSTREAM_BLOCK_BYTES..end as usize)
    }

    /// Returns `None` unless `bytes` are those of [`Self::find_range`].
    pub fn unseal_member(&self, driver: DriverId, mut bytes: Vec<u8>) -> Option<OpeningMember> {
        let (start, index) = (self.find_range(driver)?.start, driver.to_index());
        let first_block = (start / KEYSTREAM_BLOCK_BYTES) as u32;
        self.ledger_key.apply_keystream_from(first_block, (Stream::Openings, 0, 0), &self.openings_hash, &mut bytes);
        let plaintext = bytes.get(self.offsets[index] as usize - start..)?;
        (compute_digest(plaintext) == self.digests[index]).then(|| decode(plaintext).ok())?
    }
}
