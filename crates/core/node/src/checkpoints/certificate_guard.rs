//! The guard of the certified heads, in two registers of the secure directory.
//!
//! One has all heads, and the other those that have changed since the first was written. Heads and plans only grow, so
//! a reader takes the maximum of both, whichever is newer.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::PlanId;
use cowbridge_protocol::ChargerId;
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::{Deserialize, Serialize};

use crate::replica::{CertifiedLog, GuardedHead};

/// Each is absent until it is first needed.
pub(crate) const CERTIFICATE_GUARD_FILES: [&str; 2] = ["certificate-guard", "certificate-guard-changes"];
const CERTIFICATE_GUARD_VERSION: u16 = 1;
/// This many heads take about a page, so they are always written together.
const MIN_SPLIT_HEAD_COUNT: usize = 256;

/// The last head of a log, and the reached one.
type GuardedHeads = (GuardedHead, Option<GuardedHead>);

#[derive(Default, Deserialize, Serialize)]
struct Register {
    /// Per log: the count of skipped indexes, and its heads.
    logs: Vec<(u32, GuardedHeads)>,
    first_plans: BTreeMap<String, PlanId>,
}

#[derive(Default)]
pub(super) struct CertificateGuard {
    /// By the name of a valley: the latest plan that any of its logs is known to have entered. Earlier plans have no
    /// more say, even while they are open.
    pub first_plans: BTreeMap<String, PlanId>,
    /// The logs whose heads the first register may lack.
    changed_logs: BTreeSet<ChargerId>,
    /// The heads in all writes of the second register since the last one of the first.
    written_change_count: usize,
}

impl CertificateGuard {
    pub fn load(disk: &dyn Disk) -> Result<(Self, BTreeMap<ChargerId, GuardedHeads>), StorageError> {
        let (mut guard, mut heads) = (Self::default(), BTreeMap::<ChargerId, GuardedHeads>::new());
        for file in CERTIFICATE_GUARD_FILES {
            let Register { logs, first_plans } = load_value(disk, file, CERTIFICATE_GUARD_VERSION)?.unwrap_or_default();
            let mut next_index = 0;
            for (skipped_count, (last, reached)) in logs {
                let id = ChargerId(next_index + skipped_count);
                let held = heads.entry(id).or_insert((last, reached));
                *held = (last.max(held.0), reached.max(held.1));
                guard.changed_logs.extend((file == CERTIFICATE_GUARD_FILES[1]).then_some(id));
                next_index = id.0 + 1;
            }
            for (valley, plan) in first_plans {
                guard.first_plans.entry(valley).and_modify(|held| *held = plan.max(*held)).or_insert(plan);
            }
        }
        Ok((guard, heads))
    }

    /// Makes the plans and `logs` durable, of which only `changed_logs` are newer than at the last call. It writes all of
    /// `logs` once the changes have cost as much.
    pub fn save(
        &mut self,
        disk: &mut dyn Disk,
        logs: &BTreeMap<ChargerId, CertifiedLog>,
        changed_logs: Vec<ChargerId>,
    ) -> Result<(), StorageError> {
        self.changed_logs.extend(changed_logs);
        self.written_change_count += self.changed_logs.len();
        if logs.len() > self.written_change_count.max(MIN_SPLIT_HEAD_COUNT) {
            let changes = self.changed_logs.iter().filter_map(|id| logs.get_key_value(id));
            return self.write_register(disk, CERTIFICATE_GUARD_FILES[1], changes);
        }
        (self.changed_logs, self.written_change_count) = Default::default();
        self.write_register(disk, CERTIFICATE_GUARD_FILES[0], logs.iter())
    }

    fn write_register<'a>(
        &self,
        disk: &mut dyn Disk,
        file: &str,
        logs: impl Iterator<Item = (&'a ChargerId, &'a CertifiedLog)>,
    ) -> Result<(), StorageError> {
        let mut next_index = 0;
        let logs = logs.map(|(id, it)| (id.0 - std::mem::replace(&mut next_index, id.0 + 1), (it.last, it.reached)));
        let register = Register { logs: logs.collect(), first_plans: self.first_plans.clone() };
        save_value(disk, file, CERTIFICATE_GUARD_VERSION, &register)
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_storage::MemoryDisk;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_save_survives_a_restart_and_writes_a_fraction_of_the_heads() {
        const LOG_COUNT: u32 = 4_000;
        let (mut disk, mut guard, mut random) =
            (MemoryDisk::new(), CertificateGuard::default(), ChaCha8Rng::seed_from_u64(1));
        let mut logs =
            BTreeMap::from_iter(ChargerId::range(0..LOG_COUNT).map(|id| (id, CertifiedLog::new((1, [0; _]), None))));
        guard.save(&mut disk, &logs, logs.keys().copied().collect()).unwrap();
        let whole_bytes = disk.get_written_bytes();
        for length in 2..102 {
            let changed_logs = Vec::from_iter((0..40).map(|_| ChargerId(random.random_range(0..LOG_COUNT))));
            for id in &changed_logs {
                let reached = Some(logs[id].last).filter(|last| last.0 < length).or(logs[id].reached);
                logs.insert(*id, CertifiedLog::new((length, [length as u8; _]), reached));
            }
            guard.first_plans.insert("valley".into(), PlanId::Published(length.into()));
            guard.save(&mut disk, &logs, changed_logs).unwrap();
            let (loaded, heads) = CertificateGuard::load(&disk).unwrap();
            assert!(heads.into_iter().eq(logs.iter().map(|(&id, it)| (id, (it.last, it.reached)))), "length={length}");
            assert_eq!(loaded.first_plans, guard.first_plans);
            if length % 25 == 0 {
                guard = loaded;
            }
        }
        assert!(disk.get_written_bytes() < 30 * whole_bytes, "{} of {whole_bytes}", disk.get_written_bytes());
    }
}
