//! Makes certified heads durable: their lengths in the secure directory, and their hashes in the data directory.

use std::collections::BTreeMap;

use cowbridge_fba::PlanId;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, Claim};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::{Deserialize, Serialize};

use crate::replica::{CertifiedLog, GuardedHead};
use crate::{Identity, Replica};

/// A register of the secure directory. It is absent until the first certificate that is ahead of the ballots.
pub(crate) const CERTIFICATE_GUARD_FILE: &str = "certificate-guard";
const CERTIFICATE_GUARD_VERSION: u16 = 1;
/// Frames of the data directory, each with the version and a list of claims.
const CERTIFIED_HEADS_FILE: &str = "certified-heads";
const CERTIFIED_HEADS_VERSION: u16 = 1;
const CLAIM_BYTES: usize = 38;
/// Fewer obsolete bytes are not worth a rewrite.
const MIN_COMPACTION_BYTES: usize = 64 * 1_024;

#[derive(Default, Deserialize, Serialize)]
struct CertificateGuard {
    /// Per log: the count of skipped indexes, the last head, and the reached one.
    logs: Vec<(u32, GuardedHead, Option<GuardedHead>)>,
    first_plans: BTreeMap<String, PlanId>,
}

pub(super) struct HeadStorage {
    /// By the name of a valley: the latest plan that any of its logs is known to have entered. Earlier plans have no
    /// more say, even while they are open.
    first_plans: BTreeMap<String, PlanId>,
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
        let guard = load_value(secure_disk, CERTIFICATE_GUARD_FILE, CERTIFICATE_GUARD_VERSION)?;
        let CertificateGuard { logs, first_plans } = guard.unwrap_or_default();
        let bytes = replica.get_data_disk().read(CERTIFIED_HEADS_FILE).map_err(name_heads_file)?;
        let (frames, valid_bytes) = read_frames(&bytes);
        let lists = frames.into_iter().filter_map(|frame| decode::<(u16, Vec<(ChargerId, Claim)>)>(frame).ok());
        let claims = lists.filter(|&(version, _)| version == CERTIFIED_HEADS_VERSION).flat_map(|(_, claims)| claims);
        let hashes = BTreeMap::from_iter(claims.map(|(log, claim)| ((log, claim.length), claim.hash)));
        let mut next_index = 0;
        for (skipped_count, last, reached) in logs {
            let (id, mut certified) = (ChargerId(next_index + skipped_count), CertifiedLog::new(last, reached));
            certified.last_hash =
                hashes.get(&(id, last.0)).copied().filter(|it| identity.compute_fingerprint(it) == last.1);
            replica.restore_certified_log(id, certified);
            next_index = id.0 + 1;
        }
        let file_bytes = (valid_bytes == bytes.len()).then_some(valid_bytes);
        Ok(Self { first_plans, has_new_plan: false, unsaved_logs: Vec::new(), file_bytes })
    }

    pub fn get_first_plan(&self, valley: &str) -> PlanId {
        self.first_plans.get(valley).copied().unwrap_or_default()
    }

    /// Notes that a log of `valley` has entered `plan`.
    pub fn raise_first_plan(&mut self, valley: &str, plan: PlanId) {
        if plan > self.get_first_plan(valley) && plan != PlanId::PENDING {
            self.first_plans.insert(valley.into(), plan);
            self.has_new_plan = true;
        }
    }

    /// The ballots must be durable, because this forgets the heads that they cover.
    pub fn save(&mut self, secure_disk: &mut dyn Disk, replica: &mut Replica) -> Result<(), StorageError> {
        let has_new_head = replica.prune_certified_heads();
        self.save_hashes(replica)?;
        if !std::mem::take(&mut self.has_new_plan) && !has_new_head {
            return Ok(());
        }
        let mut next_index = 0;
        let logs = replica.get_certified_heads().logs.iter().map(|(id, certified)| {
            (id.0 - std::mem::replace(&mut next_index, id.0 + 1), certified.last, certified.reached)
        });
        let guard = CertificateGuard { logs: logs.collect(), first_plans: self.first_plans.clone() };
        save_value(secure_disk, CERTIFICATE_GUARD_FILE, CERTIFICATE_GUARD_VERSION, &guard)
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
