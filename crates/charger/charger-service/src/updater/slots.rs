//! The two slots for builds, `a` and `b`, each with its description in `a.json` or `b.json`.
//!
//! A slot counts only if its executable has the hash in its description, and each file is replaced atomically. So a
//! power loss or a damaged file empties one slot at most. The launcher of every package reads the descriptions: fields
//! may be added, but never changed.

use std::io;
use std::path::{Path, PathBuf};

use cowbridge_protocol::SoftwareVersion;
use cowbridge_protocol::codec::encode;
use cowbridge_storage::{Disk, FileDisk};
use serde::{Deserialize, Serialize};

use super::passed_builds::{BuildId, PassedBuilds};
use crate::ChargerConfig;

pub(super) const SLOTS_DIRECTORY: &str = "builds";
const SLOT_NAMES: [&str; 2] = ["a", "b"];
/// A failure may have another cause than the build, such as a full disk or an offline station.
const MAX_FAILURE_COUNT: u32 = 3;
/// A power loss is no failure, but looks the same as a build that takes the whole machine down.
const MAX_ATTEMPT_COUNT: u32 = 10;
const RETRY_DELAY_HOURS: u32 = 24;
/// The delay at either limit, which doubles with each further attempt. No release is rejected for good, because power
/// losses, a week without a driver or a phone that only connects can also end a trial.
const MIN_BACKOFF_HOURS: u32 = 7 * 24;
const HASH_CHUNK_BYTES: u64 = 1 << 20;

pub(super) fn get_slots_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(SLOTS_DIRECTORY)
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(super) struct Build {
    #[serde(skip)]
    slot: &'static str,
    version: SoftwareVersion,
    blake3: String,
    next_keys: Option<String>,
    has_passed: bool,
    /// The charger's uptime since the build was stored. It needs no clock, and survives restarts.
    age_hours: u32,
    /// The part of `age_hours` in which the charger has waited for the rollout of an earlier release.
    #[serde(default)]
    hold_hours: u32,
    attempt_count: u32,
    /// `age_hours` at the last attempt.
    #[serde(default)]
    attempt_age_hours: u32,
    failures: Vec<Failure>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
struct Failure {
    age_hours: u32,
    reason: String,
}

impl Build {
    /// Returns the newest intact build that is newer than `own_version` and has passed its trial.
    pub fn find_installed(disk: &dyn Disk, own_version: SoftwareVersion, passed: &PassedBuilds) -> Option<Self> {
        Self::find_newest(disk, |build| build.can_replace(own_version, passed))
    }

    fn can_replace(&self, own_version: SoftwareVersion, passed: &PassedBuilds) -> bool {
        self.has_passed && self.version > own_version && passed.contains(&self.get_id())
    }

    pub fn find_candidate(disk: &dyn Disk, id: &BuildId) -> Option<Self> {
        Self::find_newest(disk, |build| !build.has_passed && build.get_id() == *id)
    }

    /// Returns the candidate of `version`, for the build that does not know its own ID.
    pub fn find_on_trial(disk: &dyn Disk, version: SoftwareVersion) -> Option<Self> {
        Self::find_newest(disk, |build| !build.has_passed && build.version == version)
    }

    /// Returns `None` for the packaged build.
    pub fn find_running(config: &ChargerConfig) -> Option<Self> {
        let passed = PassedBuilds::read(&config.secure_directory);
        Self::find_running_with(config, |id| passed.contains(id))
    }

    pub fn find_running_with(config: &ChargerConfig, is_trusted: impl Fn(&BuildId) -> bool) -> Option<Self> {
        let disk = FileDisk::open_read_only(&get_slots_directory(&config.data_directory)).ok()?;
        Self::find_newest(&disk, |build| {
            build.has_passed && build.version == config.release.software_version && is_trusted(&build.get_id())
        })
    }

    /// Returns what [`Self::find_installed`] would return without this build.
    pub fn find_predecessor(
        &self,
        disk: &dyn Disk,
        own_version: SoftwareVersion,
        passed: &PassedBuilds,
    ) -> Option<Self> {
        Self::find_newest(disk, |build| build.can_replace(own_version, passed) && build.slot != self.slot)
    }

    fn find_newest(disk: &dyn Disk, is_eligible: impl Fn(&Self) -> bool) -> Option<Self> {
        let read_description =
            |slot| Some(Self { slot, ..serde_json::from_slice(&disk.read(&format!("{slot}.json")).ok()?).ok()? });
        let is_intact = |build: &Self| hash_slot(disk, build.slot).is_ok_and(|hash| hash == build.blake3);
        let builds = SLOT_NAMES.into_iter().filter_map(read_description);
        builds.filter(is_eligible).filter(is_intact).max_by_key(|build| build.version)
    }

    /// Writes `executable` to the slot that does not hold the newest build that has passed.
    pub fn store_candidate(
        disk: &mut dyn Disk,
        version: SoftwareVersion,
        executable: &[u8],
        next_keys: Option<String>,
    ) -> io::Result<Self> {
        let installed_slot = Self::find_newest(disk, |build| build.has_passed).map(|build| build.slot);
        let build = Self {
            slot: SLOT_NAMES[usize::from(installed_slot == Some(SLOT_NAMES[0]))],
            version,
            blake3: blake3::hash(executable).to_string(),
            next_keys,
            has_passed: false,
            age_hours: 0,
            hold_hours: 0,
            attempt_count: 0,
            attempt_age_hours: 0,
            failures: Vec::new(),
        };
        disk.replace(build.slot, executable)?;
        build.save_description(disk).map(|()| build)
    }

    fn save_description(&self, disk: &mut dyn Disk) -> io::Result<()> {
        disk.replace(&format!("{}.json", self.slot), &serde_json::to_vec_pretty(self)?)
    }

    pub fn get_version(&self) -> SoftwareVersion {
        self.version
    }

    pub fn get_id(&self) -> BuildId {
        join_id(self.version, &self.blake3, self.next_keys.as_deref())
    }

    /// Returns the hours of waiting for the rollout of an earlier release, and the other hours since it was stored.
    pub fn split_age_hours(&self) -> (u32, u32) {
        (self.hold_hours, self.age_hours.saturating_sub(self.hold_hours))
    }

    pub fn into_next_keys(self) -> Option<String> {
        self.next_keys
    }

    pub fn get_path(&self, data_directory: &Path) -> PathBuf {
        get_slots_directory(data_directory).join(self.slot)
    }

    /// Returns why the earlier attempts forbid another one now, if they do.
    pub fn explain_suspension(&self) -> Option<String> {
        let excess_count = (self.failures.len() as u32)
            .checked_sub(MAX_FAILURE_COUNT)
            .max(self.attempt_count.checked_sub(MAX_ATTEMPT_COUNT));
        let backoff_hours =
            excess_count.map_or(0, |count| MIN_BACKOFF_HOURS.saturating_mul(2u32.saturating_pow(count)));
        let retry_age_hours = self.failures.last().map_or(0, |failure| failure.age_hours + RETRY_DELAY_HOURS);
        let due_age_hours = retry_age_hours.max(self.attempt_age_hours.saturating_add(backoff_hours));
        let reason = match self.failures.last() {
            Some(failure) if failure.age_hours >= self.attempt_age_hours => failure.reason.clone(),
            _ => format!("a restart has interrupted attempt {}", self.attempt_count),
        };
        (self.age_hours < due_age_hours)
            .then(|| format!("failed, next attempt in {} hours: {reason}", due_age_hours - self.age_hours))
    }

    pub fn record_hour(&mut self, disk: &mut dyn Disk, is_on_hold: bool) -> io::Result<()> {
        self.hold_hours += u32::from(is_on_hold);
        self.age_hours += 1;
        self.save_description(disk)
    }

    /// Must succeed before the build is executed.
    pub fn record_attempt(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.attempt_count += 1;
        self.attempt_age_hours = self.age_hours;
        self.save_description(disk)
    }

    pub fn record_failure(&mut self, disk: &mut dyn Disk, error: &anyhow::Error) -> io::Result<()> {
        self.has_passed = false;
        self.failures.push(Failure { age_hours: self.age_hours, reason: format!("{error:#}") });
        self.save_description(disk)
    }

    pub fn record_pass(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.has_passed = true;
        self.save_description(disk)
    }
}

pub(super) fn compute_build_id(version: SoftwareVersion, executable: &[u8], next_keys: Option<&str>) -> BuildId {
    join_id(version, &blake3::hash(executable).to_string(), next_keys)
}

fn join_id(version: SoftwareVersion, executable_hash: &str, next_keys: Option<&str>) -> BuildId {
    BuildId { version, digest: blake3::hash(&encode(&(executable_hash, next_keys))).to_string() }
}

fn hash_slot(disk: &dyn Disk, slot: &str) -> io::Result<String> {
    let (size, mut hasher) = (disk.get_size(slot)?, blake3::Hasher::new());
    for offset in (0..size).step_by(HASH_CHUNK_BYTES as usize) {
        hasher.update(&disk.read_at(slot, offset, (size - offset).min(HASH_CHUNK_BYTES) as usize)?);
    }
    Ok(hasher.finalize().to_string())
}

#[cfg(test)]
mod tests {
    use cowbridge_storage::{FaultKind, FaultPlan, FaultTiming, MemoryDisk};

    use super::*;

    const PACKAGED: SoftwareVersion = create_version(0);

    const fn create_version(patch: u8) -> SoftwareVersion {
        SoftwareVersion([1, 0, patch as u32])
    }

    fn create_id(patch: u8) -> BuildId {
        compute_build_id(create_version(patch), &[patch; 100], None)
    }

    fn list_all_builds() -> PassedBuilds {
        (1..=3).fold(PassedBuilds::default(), |passed, patch| passed.with_build(create_id(patch)))
    }

    fn install_build(disk: &mut MemoryDisk, patch: u8) -> io::Result<()> {
        let mut build = Build::store_candidate(disk, create_version(patch), &[patch; 100], None)?;
        build.record_hour(disk, false)?;
        build.record_attempt(disk)?;
        build.record_pass(disk)
    }

    /// Returns the patch number of the build that the launcher selects, after checking that it is that executable.
    fn find_launched_patch(disk: &MemoryDisk) -> u8 {
        let Some(build) = Build::find_installed(disk, PACKAGED, &list_all_builds()) else { return 0 };
        let patch = build.version.0[2] as u8;
        assert_eq!(disk.read(build.slot).unwrap(), [patch; 100]);
        patch
    }

    #[test]
    fn power_loss_at_any_write_keeps_the_old_build_until_the_new_one_has_passed() {
        const WRITE_COUNT: u64 = 5;
        for (success_count, timing) in
            (0..3 * WRITE_COUNT).flat_map(|count| FaultTiming::ALL.map(|timing| (count, timing)))
        {
            let (mut disk, fault_plan) = (MemoryDisk::new(), FaultPlan::new());
            disk.set_fault_plan(&fault_plan);
            fault_plan.fail_after(success_count, timing, FaultKind::SyncFailed);
            let interrupted = (1..=3).find(|&patch| install_build(&mut disk, patch).is_err()).unwrap();
            disk.lose_unsynced(success_count);
            fault_plan.clear();
            let has_passed = success_count % WRITE_COUNT == WRITE_COUNT - 1 && timing == FaultTiming::After;
            assert_eq!(find_launched_patch(&disk), interrupted - u8::from(!has_passed), "{success_count} {timing:?}");
            install_build(&mut disk, interrupted).unwrap();
            assert_eq!(find_launched_patch(&disk), interrupted);
        }
    }

    #[test]
    fn damaged_slot_counts_as_empty() {
        for file in ["b", "b.json"] {
            let mut disk = MemoryDisk::new();
            (1..=2).for_each(|patch| install_build(&mut disk, patch).unwrap());
            disk.flip_bit(file, 3);
            assert_eq!(find_launched_patch(&disk), 1, "file={file}");
        }
    }

    #[test]
    fn hash_covers_the_last_chunk_of_a_large_build() {
        let (mut disk, size) = (MemoryDisk::new(), 2 * HASH_CHUNK_BYTES + 1);
        let id = Build::store_candidate(&mut disk, create_version(1), &vec![1; size as usize], None).unwrap().get_id();
        assert!(Build::find_candidate(&disk, &id).is_some());
        disk.flip_bit("a", 8 * size - 1);
        assert!(Build::find_candidate(&disk, &id).is_none());
    }

    #[test]
    fn package_wins_unless_it_is_older() {
        let mut disk = MemoryDisk::new();
        install_build(&mut disk, 2).unwrap();
        Build::store_candidate(&mut disk, create_version(3), &[3; 100], None).unwrap();
        assert_eq!(
            [1, 2, 3].map(|patch| Build::find_installed(&disk, create_version(patch), &list_all_builds()).is_some()),
            [true, false, false]
        );
    }

    #[test]
    fn attempts_back_off_after_three_failures_a_day_apart_or_ten_interruptions() {
        for (is_failure, expected_hours) in
            [(true, vec![0, 24, 48, 216, 552]), (false, Vec::from_iter((0..10).chain([177, 513])))]
        {
            let mut disk = MemoryDisk::new();
            Build::store_candidate(&mut disk, create_version(1), &[1; 100], None).unwrap();
            let attempt_hours = Vec::from_iter((0..1_000).filter(|_| {
                let mut build = Build::find_candidate(&disk, &create_id(1)).unwrap();
                let is_attempt_due = build.explain_suspension().is_none();
                if is_attempt_due {
                    build.record_attempt(&mut disk).unwrap();
                }
                if is_attempt_due && is_failure {
                    build.record_failure(&mut disk, &anyhow::anyhow!("exit status: 1")).unwrap();
                }
                build.record_hour(&mut disk, false).unwrap();
                is_attempt_due
            }));
            assert_eq!(attempt_hours, expected_hours);
        }
    }
}
