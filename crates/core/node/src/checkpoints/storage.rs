//! Makes certified heads durable: their lengths in the secure directory, and their hashes in the data directory.

use std::collections::BTreeMap;

use cowbridge_fba::PlanId;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, Claim};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{Disk, StorageError};

use super::certificate_guard::CertificateGuard;
use crate::replica::CertifiedLog;
use crate::{Identity, Replica};

/// Frames of the data directory, each with the version and a list of claims.
const CERTIFIED_HEADS_FILE: &str = "certified-heads";
const CERTIFIED_HEADS_VERSION: u16 = 1;
const CLAIM_BYTES: usize = 38;
/// Fewer obsolete bytes are not worth a rewrite.
const MIN_COMPACTION_BYTES: usize = 64 * 1_024;

pub(super) struct HeadStorage {
    guard: CertificateGuard,
    has_new_plan: bool,
    /// The logs whose last hash has yet to be appended.
    pub unsaved_logs: Vec<ChargerId>,
    /// `None` if the file ends in an invalid frame.
    file_bytes: Option<usize>,
}

fn name_heads_file(error: std::io::Error) -> StorageError {
    StorageError::from_io(CERTIFIED_HEADS_FILE, error)
}

impl HeadStorage {
    /// Gives `replica` the guarded heads, with those hashes that the data directory still has.
    pub fn open(secure_disk: &dyn Disk, replica: &mut Replica, identity: &Identity) -> Result<Self, StorageError> {
        let (guard, logs) = CertificateGuard::load(secure_disk)?;
        let bytes = replica.get_data_disk().read(CERTIFIED_HEADS_FILE).map_err(name_heads_file)?;
        let (frames, valid_bytes) = read_frames(&bytes);
        let lists = frames.into_iter().filter_map(|frame| decode::<(u16, Vec<(ChargerId, Claim)>)>(frame).ok());
        let claims = lists.filter(|&(version, _)| version == CERTIFIED_HEADS_VERSION).flat_map(|(_, claims)| claims);
        let hashes = BTreeMap::from_iter(claims.map(|(log, claim)| ((log, claim.length), claim.hash)));
        for (id, (last, reached)) in logs {
            let mut certified = CertifiedLog::new(last, reached);
            certified.last_hash =
                hashes.get(&(id, last.0)).copied().filter(|it| identity.compute_fingerprint(it) == last.1);
            replica.restore_certified_log(id, certified);
        }
        let file_bytes = (valid_bytes == bytes.len()).then_some(valid_bytes);
        Ok(Self { guard, has_new_plan: false, unsaved_logs: Vec::new(), file_bytes })
    }

    pub fn get_first_plan(&self, valley: &str) -> PlanId {
        self.guard.first_plans.get(valley).copied().unwrap_or_default()
    }

    /// Notes that a log of `valley` has entered `plan`.
    pub fn raise_first_plan(&mut self, valley: &str, plan: PlanId) {
        if plan > self.get_first_plan(valley) && plan != PlanId::PENDING {
            self.guard.first_plans.insert(valley.into(), plan);
            self.has_new_plan = true;
        }
    }

    /// The ballots must be durable, because this forgets the heads that they cover.
    pub fn save(&mut self, secure_disk: &mut dyn Disk, replica: &mut Replica) -> Result<(), StorageError> {
        let changed_logs = replica.prune_certified_heads();
        self.save_hashes(replica)?;
        if !std::mem::take(&mut self.has_new_plan) && changed_logs.is_empty() {
            return Ok(());
        }
        self.guard.save(secure_disk, &replica.get_certified_heads().logs, changed_logs)
    }

    /// The journal has the hashes of the heads that the followed branch has reached.
    fn save_hashes(&mut self, replica: &mut Replica) -> Result<(), StorageError> {
        let logs = &replica.get_certified_heads().logs;
        let find_claim =
            |id: &ChargerId| Some((*id, logs.get(id).filter(|it| it.reached != Some(it.last))?.get_claim()?));
        let mut claims = Vec::from_iter(std::mem::take(&mut self.unsaved_logs).iter().filter_map(find_claim));
        if claims.is_empty() {
            return Ok(());
        }
        let kept_bytes = self.file_bytes.filter(|&bytes| bytes <= 2 * logs.len() * CLAIM_BYTES + MIN_COMPACTION_BYTES);
        if kept_bytes.is_none() {
            claims = logs.keys().filter_map(find_claim).collect();
        }
        let (frame, disk) = (encode_frame(&encode(&(CERTIFIED_HEADS_VERSION, claims))), replica.get_data_disk_mut());
        let result = match kept_bytes {
            Some(_) => disk.append(CERTIFIED_HEADS_FILE, &frame).and_then(|_| disk.sync(CERTIFIED_HEADS_FILE)),
            None => disk.replace(CERTIFIED_HEADS_FILE, &frame),
        };
        self.file_bytes = Some(kept_bytes.unwrap_or(0) + frame.len());
        result.map_err(name_heads_file)
    }
}
