//! The thread of a running charger that takes a complete release up to the start of its trial.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, ensure};
use cowbridge_node::InstalledBuild;
use cowbridge_protocol::PublishedFile;
use cowbridge_release::{Manifest, ReleaseFile, ReleaseKeys, TARGET, hash_executable};
use cowbridge_storage::FileDisk;

use super::launcher::Role;
use super::passed_builds::{BuildId, PassedBuilds};
use super::release_keys::load_release_keys;
use super::restart::can_restart;
use super::self_test::run_self_test;
use super::slots::{Build, compute_build_id, get_slots_directory};
use super::waves::{Awaited, Upgrade, collect_awaited_validators};
use super::{UpdateStatus, list_published_files};
use crate::{ChargerConfig, ChargerService};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const ERROR_RETRY_DELAY: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3_600);
/// A failed write stops the sales, so a build must leave room for the next snapshot and journal.
const MIN_FREE_BYTES: u64 = 256 << 20;
const MAX_NAMED_VALIDATOR_COUNT: usize = 3;

pub(super) struct Installer {
    config: ChargerConfig,
    service: ChargerService,
    /// Whether the node knows which files this build can install.
    has_described_build: bool,
    /// Those with which `refusals` and the installation were verified.
    keys: Option<ReleaseKeys>,
    /// The published files that have failed verification, with the reasons.
    refusals: Vec<(PublishedFile, String)>,
    runs_carried_build: bool,
    /// Whether no slot holds the build that was installed before.
    is_slot_lost: bool,
}

/// A stored build, and what this process knows about it.
struct Installation {
    /// `None` for a build that was installed before, and is no longer published.
    file: Option<PublishedFile>,
    slots: FileDisk,
    build: Build,
    hour_start: Instant,
    /// With the contact count and the build's age for which they were computed.
    awaited: Option<((u64, u32), Awaited)>,
    /// `None` until it has passed the self-test.
    self_test_end: Option<Instant>,
}

impl Installer {
    pub fn new(config: ChargerConfig, service: ChargerService) -> Self {
        let runs_carried_build = Build::find_running(&config).is_some();
        Self {
            config,
            service,
            has_described_build: false,
            keys: None,
            refusals: Vec::new(),
            runs_carried_build,
            is_slot_lost: false,
        }
    }

    /// Follows the office's publication, so that a withdrawn release starts no trial. No error stops the charger.
    pub fn run(mut self) -> ! {
        let mut installation = None;
        let newest_passed = PassedBuilds::read(&self.config.secure_directory).into_newest();
        let uninstalled = newest_passed.filter(|id| id.version > self.config.release.software_version);
        loop {
            thread::sleep(POLL_INTERVAL);
            let file = self.select_file();
            installation.take_if(|installation: &mut Installation| installation.file != file);
            let Some(version) = file.as_ref().map(|file| file.version).or(uninstalled.as_ref().map(|id| id.version))
            else {
                self.service.set_update_status(None);
                continue;
            };
            let result = match (&file, &uninstalled) {
                (Some(file), _) if self.config.installs_releases => self.install_release(file, &mut installation),
                (_, Some(id)) if self.config.installs_releases => self.reinstall_build(id, &mut installation),
                _ => Ok("not installed, because install_releases = false".into()),
            };
            let delay = if result.is_ok() { Duration::ZERO } else { ERROR_RETRY_DELAY };
            let state = result.unwrap_or_else(|error| format!("cannot be installed: {error:#}"));
            self.service.set_update_status(Some(UpdateStatus { version: version.to_string(), state }));
            thread::sleep(delay);
        }
    }

    /// Returns the newest complete file that can replace this build, and a refused one only if there is no other.
    fn select_file(&mut self) -> Option<PublishedFile> {
        let publication = self
            .service
            .access_charger(|charger| charger.get_node().get_replica().get_directory().get_publication().cloned())?;
        publication.files.iter().find(|file| file.version > self.config.release.software_version)?;
        if !std::mem::replace(&mut self.has_described_build, true) {
            // A charger that cannot read its executable can still install a file that is no delta.
            let executable_hash = hash_executable(&self.read_own_executable().unwrap_or_default());
            let build = InstalledBuild {
                version: self.config.release.software_version,
                target: TARGET.into(),
                executable_hash,
            };
            self.service.access_charger(|charger| charger.get_node_mut().set_installed_build(build));
        }
        let files = self.service.access_charger(|charger| charger.get_node().list_complete_releases());
        self.refusals.retain(|(file, _)| files.contains(file));
        files.into_iter().min_by_key(|file| self.find_refusal(file).is_some())
    }

    fn find_refusal(&self, file: &PublishedFile) -> Option<&str> {
        self.refusals.iter().find(|(refused, _)| refused == file).map(|(_, reason)| &**reason)
    }

    fn read_own_executable(&self) -> io::Result<Vec<u8>> {
        let slot_path = Build::find_running(&self.config).map(|build| build.get_path(&self.config.data_directory));
        fs::read(slot_path.map_or_else(env::current_exe, Ok)?)
    }

    /// Takes the step that is due. Returns what the next one waits for.
    fn install_release(
        &mut self,
        file: &PublishedFile,
        installation: &mut Option<Installation>,
    ) -> anyhow::Result<String> {
        let keys = load_release_keys(&self.config)?;
        if self.keys.as_ref() != Some(&keys) {
            (self.keys, self.refusals, *installation) = (Some(keys.clone()), Vec::new(), None);
        }
        if installation.is_none() && self.find_refusal(file).is_none() {
            *installation = self.store_release(file, &keys)?;
        }
        match installation {
            Some(installation) => self.advance_installation(installation),
            None => Ok(format!("refused: {}", self.find_refusal(file).unwrap_or_default())),
        }
    }

    /// Like [`Self::install_release`], for a build that has passed its trial and no longer runs. Once its publication
    /// has ended, the slot is the only source.
    fn reinstall_build(&mut self, id: &BuildId, installation: &mut Option<Installation>) -> anyhow::Result<String> {
        if !self.service.access_charger(|charger| list_published_files(charger, id.version)).is_empty() {
            return Ok("was installed before, and waits for a published file that applies to this build".into());
        }
        if installation.is_none() && !self.is_slot_lost {
            let slots = FileDisk::open(&get_slots_directory(&self.config.data_directory))?;
            *installation = Build::find_candidate(&slots, id).map(|build| Installation::new(None, slots, build));
            self.is_slot_lost = installation.is_none();
        }
        match installation {
            Some(installation) => self.advance_installation(installation),
            None => {
                Ok("was installed before, but its slot is lost or damaged; the office must publish it again".into())
            }
        }
    }

    fn advance_installation(&self, installation: &mut Installation) -> anyhow::Result<String> {
        if installation.hour_start.elapsed() >= HOUR {
            installation.hour_start += HOUR;
            let is_on_hold = installation
                .awaited
                .as_ref()
                .is_some_and(|(_, awaited)| awaited.version < installation.build.get_version());
            installation.build.record_hour(&mut installation.slots, is_on_hold)?;
        }
        // The attempt that is under way may be the last one.
        let suspension = installation.build.explain_suspension().filter(|_| installation.self_test_end.is_none());
        if let Some(reason) = suspension.or_else(|| self.explain_wave(installation)) {
            return Ok(reason);
        }
        let Some(self_test_end) = installation.self_test_end else {
            self.test_build(installation)?;
            return Ok("has had its self-test".into());
        };
        // A trial fails if all connectors are in use during its first minutes.
        let wait_duration = if self.service.can_sell() { self_test_end.elapsed() } else { Duration::ZERO };
        let (is_idle, session_count) = self
            .service
            .access_charger(|charger| (can_restart(charger, wait_duration), charger.list_open_sessions().count()));
        if is_idle {
            self.start_trial(installation, wait_duration)?;
        }
        let cause = if session_count > 0 { "a session is open" } else { "a phone is connected" };
        Ok(format!("starts its trial once the charger is idle; {cause}"))
    }

    /// Returns `None` after adding a refusal. The file is verified even if its build is stored, which then keeps its attempts.
    fn store_release(&mut self, file: &PublishedFile, keys: &ReleaseKeys) -> anyhow::Result<Option<Installation>> {
        let mut slots = FileDisk::open(&get_slots_directory(&self.config.data_directory))?;
        let free_bytes = fs4::available_space(&self.config.data_directory)?;
        ensure!(free_bytes >= MIN_FREE_BYTES, "the disk has free_bytes={free_bytes}, and needs {MIN_FREE_BYTES}");
        let bytes = self.service.access_charger(|charger| charger.get_node_mut().read_release_file(&file.root));
        let base = if file.base_hash.is_some() { self.read_own_executable()? } else { Vec::new() };
        match unpack_release(file, &bytes.context("phones must bring a damaged piece again")?, keys, &base) {
            Ok((executable, next_keys)) => {
                let id = compute_build_id(file.version, &executable, next_keys.as_deref());
                let build = match Build::find_candidate(&slots, &id) {
                    Some(build) => build,
                    None => Build::store_candidate(&mut slots, file.version, &executable, next_keys)?,
                };
                Ok(Some(Installation::new(Some(file.clone()), slots, build)))
            }
            Err(error) => {
                self.refusals.push((file.clone(), format!("{error:#}")));
                Ok(None)
            }
        }
    }

    fn explain_wave(&self, installation: &mut Installation) -> Option<String> {
        let (version, (hold_hours, age_hours)) =
            (installation.build.get_version(), installation.build.split_age_hours());
        let key = (self.service.count_contacts().0, hold_hours + age_hours);
        installation.awaited.take_if(|(old_key, _)| *old_key != key);
        self.service.access_charger(|charger| {
            let (node, directory) = (charger.get_node(), charger.get_node().get_replica().get_directory());
            let (own_id, own_version, runs_carried_build) =
                (charger.get_id(), self.config.release.software_version, self.runs_carried_build);
            let upgrade = Upgrade { own_id, own_version, runs_carried_build, version, hold_hours, age_hours };
            let (_, Awaited { version: awaited_version, validators: awaited }) =
                installation.awaited.get_or_insert_with(|| (key, collect_awaited_validators(node, &upgrade)));
            let release = if *awaited_version == version { "it".into() } else { format!("release {awaited_version}") };
            let names =
                Vec::from_iter(awaited.iter().take(MAX_NAMED_VALIDATOR_COUNT).map(|&id| directory.format_charger(id)));
            let suffix = if awaited.len() > names.len() { " and others" } else { "" };
            (!names.is_empty()).then(|| format!("waits for the votes of {}{suffix} under {release}", names.join(", ")))
        })
    }

    fn test_build(&self, installation: &mut Installation) -> anyhow::Result<()> {
        let Installation { slots, build, self_test_end, .. } = installation;
        let path = build.get_path(&self.config.data_directory);
        let file = File::open(&path)?;
        file.set_permissions(Permissions::from_mode(0o700))?;
        file.sync_all()?;
        build.record_attempt(slots)?;
        match run_self_test(&path, build.get_version(), &path.with_file_name("self-test")) {
            Ok(()) => *self_test_end = Some(Instant::now()),
            Err(error) => build.record_failure(slots, &error)?,
        }
        Ok(())
    }

    /// Returns only if it fails, or if a phone has connected or has changed the publication meanwhile.
    fn start_trial(&self, installation: &Installation, wait_duration: Duration) -> anyhow::Result<()> {
        // An edit of the configuration since this start must not keep the charger from restarting.
        let config = ChargerConfig::read(&self.config.path)?;
        let (_, policy) = config.load_network()?;
        let has_same_policy = self.service.access_charger(|charger| *charger.get_node().get_policy() == policy);
        ensure!(
            config.installs_releases && has_same_policy,
            "{} has changed; restart the charger",
            config.path.display()
        );
        let (role, own_build) = (Role::Supervisor { build: installation.build.get_id() }, env::current_exe()?);
        let error = self.service.access_charger(|charger| {
            let files = list_published_files(charger, installation.build.get_version());
            let is_current = installation.file.as_ref().map_or(files.is_empty(), |file| files.contains(file));
            (is_current && can_restart(charger, wait_duration)).then(|| role.restart_process(&own_build))
        });
        error.map_or(Ok(()), Err).with_context(|| format!("cannot execute {}", own_build.display()))
    }
}

impl Installation {
    fn new(file: Option<PublishedFile>, slots: FileDisk, build: Build) -> Self {
        Self { file, slots, build, hour_start: Instant::now(), awaited: None, self_test_end: None }
    }
}

/// Returns the executable in `bytes`, and the next keys. `file` is only the office's word, so the manifest must confirm it.
fn unpack_release(
    file: &PublishedFile,
    bytes: &[u8],
    keys: &ReleaseKeys,
    base: &[u8],
) -> anyhow::Result<(Vec<u8>, Option<String>)> {
    let release = ReleaseFile::decode(bytes)?.verify(keys)?;
    let Manifest { version, target, next_keys, .. } = release.get_manifest();
    ensure!((*version, &**target) == (file.version, TARGET), "it is signed as release {version} for {target}");
    Ok((release.build_executable(base)?, next_keys.as_ref().map(ToString::to_string)))
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::SoftwareVersion;
    use cowbridge_release::testing::{create_keys, sign_file};

    use super::*;

    /// `office publish-release` refuses these files, so only a tampered office can publish them.
    #[test]
    fn refuses_an_older_foreign_half_signed_or_truncated_file_that_is_published_as_new() {
        let (version, executable) = (SoftwareVersion([9; 3]), [7; 100]);
        let file = PublishedFile { version, target: TARGET.into(), base_hash: None, root: [0; _], size: 0 };
        let encode_release = |version, target, signers: &[u8]| {
            let mut file = ReleaseFile::create(Manifest::new(version, target, &executable), &executable, None).unwrap();
            signers.iter().for_each(|&seed| sign_file(&mut file, seed));
            file.encode()
        };
        let (keys, valid) = (create_keys([1, 2, 3]), encode_release(version, TARGET, &[1, 2]));
        assert_eq!(unpack_release(&file, &valid, &keys, &[]).unwrap().0, executable);
        let last_payload_index = valid.iter().rposition(|&byte| byte != 0).unwrap();
        for (bytes, expected) in [
            (encode_release(SoftwareVersion([0, 1, 0]), TARGET, &[1, 2]), "signed as release 0.1.0"),
            (encode_release(version, "mips", &[1, 2]), "for mips"),
            (encode_release(version, TARGET, &[1, 4]), "1 of the release keys"),
            (valid[..last_payload_index].to_vec(), "not a complete tar archive"),
        ] {
            let error = format!("{:#}", unpack_release(&file, &bytes, &keys, &[]).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
