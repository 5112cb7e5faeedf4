//! Stands in for the validators and the office, which certify snapshots and sign watermarks.
//!
//! The world keeps no accounts, so the measured charger builds the snapshots of the valleys that it applies, as a validator
//! does. Those of the other valleys are never fetched, so any root serves.

use std::sync::Arc;

use anyhow::{Context, Result};
use cowbridge_harness::derive_key;
use cowbridge_node::{Node, SNAPSHOT_INTERVAL_ROUNDS, ValleyState};
use cowbridge_protocol::{
    BLOCK_LENGTH, BackupWatermark, Certificate, Checkpoint, Epoch, FileDigest, PrivateRecord, Record, RecordContent,
    SnapshotDescriptor, SnapshotScope, ValleyIndex,
};

/// The first multiple of the rounds in which validators propose a new snapshot.
const INTERVAL_ROUNDS: u32 = SNAPSHOT_INTERVAL_ROUNDS.next_multiple_of(4);

#[derive(Default)]
pub struct SnapshotSigner {
    newest_backup: Option<BackupWatermark>,
    watermark_count: u64,
}

impl SnapshotSigner {
    /// Call it after each day of the history.
    pub fn sign_if_due(&mut self, node: &mut Node, time: i64) -> Result<()> {
        let round = node.get_replica().get_directory().get_roster().compute_round(time);
        if !round.is_multiple_of(INTERVAL_ROUNDS) {
            return Ok(());
        }
        while node.run_validator_snapshot_step(time)? {}
        for valley in node.list_valleys_by_distance().to_vec() {
            certify_snapshot(node, valley, round, time)?;
        }
        self.back_up_office(node, time)?;
        node.commit(time)?;
        while node.run_snapshot_step(time)? {}
        Ok(())
    }

    fn back_up_office(&mut self, node: &mut Node, time: i64) -> Result<()> {
        let (replica, identity) = (node.get_replica(), node.get_identity());
        let backup = BackupWatermark {
            backup_time: time,
            block_counts: replica.list_log_ids().map(|log| replica.get_final_length(log) / BLOCK_LENGTH).collect(),
            records: Vec::from_iter(replica.get_held_records().first().map(|run| 0..run.end)),
        };
        let Some(previous) = self.newest_backup.replace(backup) else { return Ok(()) };
        // The grants have all numbers of the first epoch.
        let (number, body) =
            (Epoch::new(1, 0).get_first_number() + self.watermark_count, PrivateRecord::BackupWatermark(previous));
        let content = RecordContent::new_private(number, &body, &identity.network, &identity.ledger_key);
        let record = Record::sign(content, &identity.network, &derive_key("office", 0));
        self.watermark_count += 1;
        Ok(node.receive_record(record.into(), time)?)
    }
}

fn certify_snapshot(node: &mut Node, valley: ValleyIndex, round: u32, time: i64) -> Result<()> {
    let mut checkpoint = node.draft_checkpoint(valley, round).context("the valley has no final entry")?;
    let (replica, directory) = (node.get_replica(), node.get_replica().get_directory());
    if replica.get_valley_state(valley) != ValleyState::Applied {
        let lengths = checkpoint.heads.iter().map(|head| (head.log, head.prefix.length)).collect();
        let descriptor = SnapshotDescriptor {
            scope: SnapshotScope { round, lengths, record_end: 0, records_digest: [0; _] },
            log_bytes: 1,
            file: FileDigest { size: 1, root: checkpoint.heads_digest },
        };
        checkpoint = Checkpoint { commitments: Vec::from_iter(descriptor.to_commitment(&checkpoint)), ..checkpoint };
    }
    let (signers, _) = directory.find_planned_signers(&checkpoint.valley, checkpoint.plan).context("no echo rule")?;
    let mut certificate = Certificate::new(Arc::new(checkpoint), directory);
    certificate.attach_hashes(&[], directory, |log, length| replica.get_hash(log, length));
    signers.iter().for_each(|&signer| certificate.sign(signer, &derive_key("charger", signer.0), directory));
    Ok(node.receive_certificate(certificate.to_wire(|_, _| false), time)?)
}

/// Returns the bytes of the logs and of the whole file, for each snapshot that `node` holds.
pub fn measure_snapshots(node: &Node) -> Vec<(u32, u32)> {
    let bases = node.list_valleys_by_distance().iter().filter_map(|&it| node.get_replica().find_base_snapshot(it));
    bases.map(|base| (base.log_bytes, base.file.size)).collect()
}
