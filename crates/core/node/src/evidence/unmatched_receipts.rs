//! Receipts for entries that the replica lacks. A Byzantine node can sign two receipts for one sequence number and
//! release neither entry; the receipts are then the only evidence of the fork. So their commitments, which name no
//! driver or amount, are stored, and those whose entries stay away are relayed to the other nodes.

use std::collections::BTreeMap;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, Hash, ReceiptCommitment, Signed};
use cowbridge_storage::frames::{encode_frame, read_damaged_suffix, salvage_frames};
use cowbridge_storage::{Disk, StorageError};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// One frame per commitment, including some that have been removed since.
const COMMITMENTS_FILE: &str = "unmatched-receipts";
/// Per log, so that a Byzantine node's receipts displace only its own.
const MAX_LOG_RECEIPT_COUNT: usize = 64;
const MAX_RECEIPT_COUNT: usize = 64 * MAX_LOG_RECEIPT_COUNT;
/// Nearly every honest entry has arrived by then, so that relaying costs an honest cooperative nothing.
const RELAY_DELAY_S: u64 = 2 * 86_400;
/// Outlasts a road closure.
const RELAY_END_S: u64 = RELAY_DELAY_S + 30 * 86_400;

#[derive(Deserialize, Serialize)]
struct UnmatchedReceipt {
    commitment: Signed<ReceiptCommitment>,
    /// Another node has waited for the entry already.
    is_relayed: bool,
    /// The first commit with it. `None` until it is saved.
    arrival_time: Option<i64>,
    /// The highest is evicted first. It is a secret hash, so the issuer cannot choose what a node keeps.
    rank: u64,
}

impl UnmatchedReceipt {
    fn compute_age_s(&self, time: i64) -> u64 {
        self.arrival_time.map_or(0, |arrival_time| time.abs_diff(arrival_time))
    }

    /// Returns whether validators have accepted an entry with this number. The receipt's phone then learns its status.
    fn is_accepted(&self, replica: &Replica) -> bool {
        let ReceiptCommitment { charger, sequence, .. } = self.commitment.value;
        let log = replica.list_logs().get(charger.to_index());
        log.is_some_and(|log| sequence < log.get_claimed_accepted().max(log.get_certified()))
    }
}

#[derive(Default)]
pub(super) struct UnmatchedReceipts {
    /// Indexed by log and sequence number.
    receipts: BTreeMap<ChargerId, BTreeMap<u32, UnmatchedReceipt>>,
    rank_key: Hash,
    stored_frame_count: usize,
}

impl UnmatchedReceipts {
    /// Damage loses only the frames that it touches.
    pub fn load(disk: &dyn Disk, rank_key: Hash) -> Result<Self, StorageError> {
        let mut loaded = Self { rank_key, ..Self::default() };
        for payload in salvage_frames(&read_damaged_suffix(disk, COMMITMENTS_FILE, 0)?) {
            loaded.stored_frame_count += 1;
            decode(payload).into_iter().for_each(|receipt| loaded.insert_receipt(receipt));
        }
        Ok(loaded)
    }

    pub fn find_commitment(&self, log: ChargerId, sequence: u32) -> Option<&Signed<ReceiptCommitment>> {
        Some(&self.receipts.get(&log)?.get(&sequence)?.commitment)
    }

    /// Keeps a verified `commitment`.
    pub fn insert_commitment(&mut self, commitment: Signed<ReceiptCommitment>, is_relayed: bool) {
        let hash = blake3::keyed_hash(&self.rank_key, &encode(&(commitment.value.charger, commitment.value.sequence)));
        let rank = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        self.insert_receipt(UnmatchedReceipt { commitment, is_relayed, arrival_time: None, rank });
    }

    /// Beyond a limit, it evicts a receipt of the log that has the most.
    fn insert_receipt(&mut self, receipt: UnmatchedReceipt) {
        let ReceiptCommitment { charger, sequence, .. } = receipt.commitment.value;
        self.receipts.entry(charger).or_default().insert(sequence, receipt);
        let max_count = if self.count_receipts() > MAX_RECEIPT_COUNT { 0 } else { MAX_LOG_RECEIPT_COUNT };
        if let Some(receipts) = self.receipts.values_mut().max_by_key(|it| it.len()).filter(|it| it.len() > max_count)
            && let Some((&sequence, _)) = receipts.iter().max_by_key(|(_, receipt)| receipt.rank)
        {
            receipts.remove(&sequence);
        }
    }

    fn count_receipts(&self) -> usize {
        self.receipts.values().map(BTreeMap::len).sum()
    }

    /// Removes and returns the commitments whose sequence numbers `replica` holds. Drops those of the logs that are
    /// `is_convicted`, and old ones whose accepted entries this node does not fetch.
    pub fn take_matched(
        &mut self,
        replica: &Replica,
        is_convicted: impl Fn(ChargerId) -> bool,
        time: i64,
    ) -> Vec<Signed<ReceiptCommitment>> {
        let mut matched = Vec::new();
        self.receipts.retain(|&log, receipts| {
            let held = receipts.extract_if(..replica.get_held_length(log), |_, _| true);
            matched.extend(held.map(|(_, receipt)| receipt.commitment));
            receipts.retain(|_, receipt| receipt.compute_age_s(time) < RELAY_END_S || !receipt.is_accepted(replica));
            !receipts.is_empty() && !is_convicted(log)
        });
        matched
    }

    /// Lists the commitments whose entries may be withheld.
    pub fn list_relayed(&self, replica: &Replica, time: i64) -> Vec<&Signed<ReceiptCommitment>> {
        let is_due = |receipt: &&UnmatchedReceipt| {
            let start_s = if receipt.is_relayed { 0 } else { RELAY_DELAY_S };
            (start_s..RELAY_END_S).contains(&receipt.compute_age_s(time)) && !receipt.is_accepted(replica)
        };
        self.receipts.values().flat_map(BTreeMap::values).filter(is_due).map(|receipt| &receipt.commitment).collect()
    }

    /// Appends the new commitments, or rewrites the file if most of it is obsolete.
    pub fn save_commitments(&mut self, disk: &mut dyn Disk, time: i64) -> Result<(), StorageError> {
        let is_rewrite = self.stored_frame_count > 2 * self.count_receipts() + MAX_LOG_RECEIPT_COUNT;
        let receipts = self.receipts.values_mut().flat_map(BTreeMap::values_mut);
        let frames = Vec::from_iter(receipts.filter(|it| is_rewrite || it.arrival_time.is_none()).map(|receipt| {
            receipt.arrival_time.get_or_insert(time);
            encode_frame(&encode(receipt))
        }));
        self.stored_frame_count = frames.len() + if is_rewrite { 0 } else { self.stored_frame_count };
        let result = match is_rewrite {
            true => disk.replace(COMMITMENTS_FILE, &frames.concat()),
            false if frames.is_empty() => Ok(()),
            false => disk.append(COMMITMENTS_FILE, &frames.concat()).and_then(|_| disk.sync(COMMITMENTS_FILE)),
        };
        result.map_err(|error| StorageError::from_io(COMMITMENTS_FILE, error))
    }
}
