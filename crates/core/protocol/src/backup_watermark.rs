//! What the office holds in two backups. A charger prunes nothing else. See
//! `journal/decisions/charger/snapshots-and-pruning.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BLOCK_LENGTH, ChargerId, RecordNumber};

/// Describes the office's second-newest verified backup. The highest record number stands.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct BackupWatermark {
    /// In Unix seconds. An older backup may lack what chargers have pruned.
    pub backup_time: i64,
    /// Indexed by log: the whole blocks of final entries in the backup.
    pub block_counts: Vec<u32>,
    /// The office records in the backup, in ascending order.
    pub records: Vec<Range<RecordNumber>>,
}

impl BackupWatermark {
    pub fn get_length(&self, log: ChargerId) -> u32 {
        self.block_counts.get(log.to_index()).map_or(0, |count| count.saturating_mul(BLOCK_LENGTH))
    }

    /// Returns whether this backup has every entry and record of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        let is_held = |run: &Range<RecordNumber>| {
            let held = self.records[..self.records.partition_point(|held| held.start <= run.start)].last();
            held.is_some_and(|held| run.end <= held.end)
        };
        ChargerId::range(0..other.block_counts.len() as u32).all(|log| other.get_length(log) <= self.get_length(log))
            && other.records.iter().all(is_held)
    }
}
