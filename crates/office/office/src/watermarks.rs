//! Tells chargers what the office has backed up, which is all that they may prune. See
//! `journal/decisions/charger/snapshots-and-pruning.md`.

use cowbridge_node::Replica;
use cowbridge_protocol::{BLOCK_LENGTH, BackupWatermark, ChargerId, LedgerFormat, PrivateRecord};
use cowbridge_scenario::DAY_S;

use crate::{Alarm, AlarmKind, Office, OfficeError};

/// A backup gets its watermark only from one that is this much newer. Backups of one sitting tend to share a disk, or
/// to be trials that nobody keeps. It also bounds the rate of watermarks, which have a length per log.
pub const WATERMARK_DELAY_S: u64 = 7 * DAY_S as u64;

pub struct Watermarks<'a> {
    office: &'a mut Office,
}

impl Office {
    /// Returns whether a backup could let chargers prune anything.
    pub fn has_prunable_entries(&self) -> bool {
        let replica = self.node.get_replica();
        replica.get_directory().can_write_format(LedgerFormat::VERSION_4)
            && replica.list_log_ids().any(|log| replica.get_applied_length(log) >= BLOCK_LENGTH)
    }

    /// Describes a backup of `time` whose ledger reads as `restored`. A backup has no guard, so what is final comes
    /// from the office itself.
    pub fn describe_backup(&self, restored: &Replica, time: i64) -> BackupWatermark {
        let replica = self.node.get_replica();
        let count_blocks = |log| {
            let block_count = replica.get_applied_length(log).min(restored.get_held_length(log)) / BLOCK_LENGTH;
            let length = block_count * BLOCK_LENGTH;
            if restored.get_hash(log, length) == replica.get_hash(log, length) { block_count } else { 0 }
        };
        BackupWatermark {
            backup_time: time,
            block_counts: replica.list_log_ids().map(count_blocks).collect(),
            records: restored.get_held_records().iter().cloned().collect(),
        }
    }

    /// Describes all that the ledger holds, final or not, for a comparison with a watermark.
    pub fn describe_held_ledger(&self) -> BackupWatermark {
        let replica = self.node.get_replica();
        BackupWatermark {
            block_counts: replica.list_log_ids().map(|log| replica.get_held_length(log) / BLOCK_LENGTH).collect(),
            records: replica.get_held_records().iter().cloned().collect(),
            ..BackupWatermark::default()
        }
    }

    /// Returns the alarm of an office that lacks some of its newest watermark, as after a restore from an older backup.
    pub fn find_watermark_alarm(&self) -> Option<Alarm> {
        let (replica, watermark) = (self.node.get_replica(), self.node.get_replica().read_backup_watermark()?);
        let logs = ChargerId::range(0..watermark.block_counts.len() as u32);
        let entry_counts = logs.map(|log| watermark.get_length(log).saturating_sub(replica.get_held_length(log)));
        let gaps = watermark.records.iter().flat_map(|run| replica.get_held_records().gaps(run));
        let (entry_count, record_count): (u64, u64) =
            (entry_counts.map(u64::from).sum(), gaps.map(|gap| gap.end - gap.start).sum());
        let backup_time = jiff::Timestamp::from_second(watermark.backup_time).unwrap_or_default();
        let message = format!(
            "The office's ledger is older than permitted: it lacks {entry_count} entries and {record_count} records that \
             chargers may have pruned. Run `office restore` with the backup of {backup_time}, or a later one"
        );
        (entry_count + record_count > 0).then(|| Alarm {
            kind: AlarmKind::BackupTooOld,
            subject: "office".into(),
            message,
        })
    }
}

impl<'a> Watermarks<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Signs the `watermark` of a verified backup, once a newer backup is verified too. Returns whether it has: it
    /// skips one that adds nothing to the last.
    pub fn publish_watermark(self, watermark: BackupWatermark, time: i64) -> Result<bool, OfficeError> {
        let is_due = self.office.node.get_replica().read_backup_watermark().is_none_or(|previous| {
            // Chargers may have pruned up to the last one, so the oldest permitted backup must hold all of that.
            watermark.includes(&previous) && !previous.includes(&watermark)
        });
        if is_due {
            self.office.sign_private(&PrivateRecord::BackupWatermark(watermark), time)?;
        }
        Ok(is_due)
    }
}
