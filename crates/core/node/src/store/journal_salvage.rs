//! Replays the intact frames that follow a damaged one in the journal.
//!
//! A search finds them, and it can also find a frame inside bytes that a peer has chosen. So only what has a valid
//! signature counts here. Accusations come again from phones, and blocks are archived again.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{Evidence, Record, RecordRun, SegmentReader};
use cowbridge_storage::StorageError;
use cowbridge_storage::frames::{FRAME_OVERHEAD, decode_frame, read_damaged_suffix};

use super::journal::{Batch, JOURNAL_FILE, NETWORK_PREFIX_BYTES, decode_batch};
use super::{Convictions, Store};
use crate::Replica;

/// A batch starts with its version, which is one byte.
const NETWORK_OFFSET: usize = FRAME_OVERHEAD + 1;

impl Store {
    /// Searches the journal from `offset` on, and advances `offset` past the last batch. Returns whether there is one.
    pub(super) fn salvage_journal(
        &mut self,
        offset: &mut u64,
        replica: &mut Replica,
        convictions: &mut Convictions,
    ) -> Result<bool, StorageError> {
        let bytes = read_damaged_suffix(replica.get_data_disk(), JOURNAL_FILE, *offset)?;
        let mut remaining = &bytes[..];
        while let Some((batch, rest)) = self.find_batch(remaining) {
            self.replay_untrusted_batch(batch, replica, convictions);
            remaining = rest;
        }
        let byte_count = bytes.len() - remaining.len();
        if byte_count > 0 {
            tracing::warn!(offset = *offset, "the journal is damaged; fetching what it has lost from phones");
        }
        *offset += byte_count as u64;
        Ok(byte_count > 0)
    }

    /// Returns the first batch in `bytes`, and the bytes after it.
    fn find_batch<'a>(&self, bytes: &'a [u8]) -> Option<(Batch, &'a [u8])> {
        let prefixes = bytes.get(NETWORK_OFFSET..)?.windows(NETWORK_PREFIX_BYTES).enumerate();
        prefixes.filter(|(_, prefix)| self.network.starts_with(prefix)).find_map(|(offset, _)| {
            let (payload, rest) = decode_frame(&bytes[offset..]).ok()?;
            Some((decode_batch(payload).ok()?, rest))
        })
    }

    fn replay_untrusted_batch(&mut self, batch: Batch, replica: &mut Replica, convictions: &mut Convictions) {
        verify_records(batch.records, replica).for_each(|record| replica.replay_record(&record));
        let segments = SegmentReader::new(replica.get_directory()).read_verified(&batch.segments, |_, _| None);
        self.replay_segments(segments.unwrap_or_default().0, replica);
        convictions.extend(batch.evidence.into_iter().filter(|(charger, evidence)| match &**evidence {
            Evidence::Proof(proof) => proof.verify(replica.get_directory()).is_ok_and(|signer| signer == *charger),
            Evidence::Accusation(_) => false,
        }));
    }
}

/// Returns the valid ones of `records`, in ascending order. A record without a signature needs its successor.
fn verify_records(mut records: Vec<Arc<Record>>, replica: &Replica) -> impl Iterator<Item = Arc<Record>> + use<> {
    records.sort_by_key(|record| record.value.number);
    let mut verified = BTreeMap::new();
    for record in records.iter().rev() {
        let read_held = |number| verified.get(&number).cloned().or_else(|| replica.read_record(number));
        let result = replica.get_directory().verify_record_runs(vec![RecordRun::from_record(record)], read_held);
        verified.extend(result.unwrap_or_default().0.into_iter().map(|record| (record.value.number, record)));
    }
    verified.into_values()
}
