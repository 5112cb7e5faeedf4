//! The charger's TOML configuration. `docs/reference/charger-configuration.md` is its reference.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cowbridge_charger::{Charger, MeterValueStore};
use cowbridge_fba::QuorumPolicy;
use cowbridge_ledger::Founders;
use cowbridge_node::{
    DEFAULT_DISK_BUDGET_BYTES, DEFAULT_MAX_APPLIED_LOG_COUNT, DEFAULT_MIN_FOLLOWED_LOG_COUNT, Disks, Network,
    NodeError, SNAPSHOT_FILE, ValleyState, load_identity,
};
use cowbridge_protocol::Release;
use cowbridge_runtime::{
    CONTACT_TIMEOUT, Limits, QuorumConfig, RuntimeError, StoredOpenings, check_quorum_change, read_toml,
    record_quorum_sets, repeat_if_replaced, restore_recorded_sets,
};
use cowbridge_slices::NamedQuorumSet;
use cowbridge_storage::{Disk, FileDisk, MemoryDisk};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use cowbridge_sync::MeterValue;
use serde::Deserialize;

use crate::binding::{Stage, start_counter_file};
use crate::installation::claim_secure_directory;
use crate::updater::{StoreDirectory, TrialLink, get_own_release};

pub const DEFAULT_LISTEN_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7420));
/// The lower bound leaves room for a sale and two summaries of a full roster.
const WINDOW_BYTES_RANGE: RangeInclusive<u32> = 50_000..=16_000_000;
const METER_VALUE_DIRECTORY: &str = "meter-values";
const DEFAULT_SESSION_DURATION_S: u32 = 60;
const MIN_DISK_BUDGET_BYTES: u64 = 10_000;
const DEFAULT_TRIAL_DURATION_S: u32 = 3_600;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    genesis: PathBuf,
    data_directory: PathBuf,
    secure_directory: PathBuf,
    listen: Option<SocketAddr>,
    window_bytes: Option<u32>,
    contact_timeout_s: Option<u32>,
    meter: Option<MeterKind>,
    session_duration_s: Option<u32>,
    quorum_set: NamedQuorumSet,
    #[serde(default)]
    valley_quorum_sets: BTreeMap<String, NamedQuorumSet>,
    follow_plans: Option<bool>,
    min_plan_tolerance: Option<u32>,
    one_exchange: Option<bool>,
    max_applied_logs: Option<usize>,
    min_followed_logs: Option<usize>,
    disk_budget_bytes: Option<u64>,
    #[serde(default)]
    valley_states: BTreeMap<String, ValleyState>,
    install_releases: Option<bool>,
    trial_duration_s: Option<u32>,
    ocpp: Option<cowbridge_stations::Config>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum MeterKind {
    Full,
}

/// What closes a session.
#[derive(Clone, Debug)]
pub enum Meter {
    /// No meter: a session closes with the paid amount after `session_duration_s`. Until then a phone that lost its
    /// receipt gets the same one again instead of a second session.
    Full {
        session_duration_s: u32,
    },
    Ocpp(cowbridge_stations::Config),
}

/// A validated configuration. Relative paths have been resolved against the file's directory.
#[derive(Clone, Debug)]
pub struct ChargerConfig {
    pub path: PathBuf,
    pub genesis: PathBuf,
    pub data_directory: PathBuf,
    pub secure_directory: PathBuf,
    pub listen: SocketAddr,
    pub limits: Limits,
    pub meter: Meter,
    pub quorum: QuorumConfig,
    pub max_applied_log_count: usize,
    pub min_followed_log_count: usize,
    pub disk_budget_bytes: u64,
    /// By the name of the valley.
    pub valley_states: BTreeMap<String, ValleyState>,
    pub installs_releases: bool,
    pub trial_duration: Duration,
    /// The release that the charger acts as: this build's, or during a trial the previous build's.
    pub(crate) release: Release,
    /// During a trial, every write needs an approval over this link.
    pub(crate) trial_link: Option<TrialLink>,
}

impl ChargerConfig {
    pub fn read(path: &Path) -> Result<Self, RuntimeError> {
        let file: ConfigFile = read_toml(path)?;
        let reject = |reason: &str| RuntimeError::reject_file(path, reason);
        let check_range = |field: &str, value: u32, range: RangeInclusive<u32>| match range.contains(&value) {
            true => Ok(value),
            false => Err(reject(&format!("{field}={value} is outside the range {range:?}"))),
        };
        let meter = match (file.meter, file.session_duration_s, file.ocpp) {
            (Some(MeterKind::Full), duration_s, None) => {
                let duration_s = duration_s.unwrap_or(DEFAULT_SESSION_DURATION_S);
                Meter::Full { session_duration_s: check_range("session_duration_s", duration_s, 0..=86_400)? }
            }
            (None, None, Some(ocpp)) => {
                ocpp.validate().map_err(|error| reject(&format!("[ocpp]: {error}")))?;
                Meter::Ocpp(ocpp)
            }
            (None, _, None) => {
                return Err(reject("nothing closes sessions; add an [ocpp] section or meter = \"full\""));
            }
            (_, _, Some(_)) => return Err(reject("meter and session_duration_s conflict with [ocpp]; remove them")),
        };
        let max_timeout_s = CONTACT_TIMEOUT.as_secs() as u32;
        let timeout_s =
            check_range("contact_timeout_s", file.contact_timeout_s.unwrap_or(max_timeout_s), 1..=max_timeout_s)?;
        let window_bytes =
            check_range("window_bytes", file.window_bytes.unwrap_or(DEFAULT_WINDOW_BYTES), WINDOW_BYTES_RANGE)?;
        let trial_duration_s =
            check_range("trial_duration_s", file.trial_duration_s.unwrap_or(DEFAULT_TRIAL_DURATION_S), 0..=86_400)?;
        let disk_budget_bytes = file.disk_budget_bytes.unwrap_or(DEFAULT_DISK_BUDGET_BYTES);
        if disk_budget_bytes < MIN_DISK_BUDGET_BYTES {
            return Err(reject(&format!("disk_budget_bytes={disk_budget_bytes} is below {MIN_DISK_BUDGET_BYTES}")));
        }
        let base_directory = path.parent().unwrap_or(path);
        let [genesis, data_directory, secure_directory] =
            [file.genesis, file.data_directory, file.secure_directory].map(|path| base_directory.join(path));
        if secure_directory.starts_with(&data_directory) {
            return Err(reject("secure_directory must be outside data_directory, which may be lost or rolled back"));
        }
        Ok(Self {
            path: path.into(),
            genesis,
            data_directory,
            secure_directory,
            listen: file.listen.unwrap_or(DEFAULT_LISTEN_ADDRESS),
            limits: Limits { timeout: Duration::from_secs(timeout_s.into()), window_bytes },
            meter,
            quorum: QuorumConfig {
                follow_plans: file.follow_plans,
                min_plan_tolerance: file.min_plan_tolerance,
                one_exchange: file.one_exchange,
                quorum_set: file.quorum_set,
                valley_quorum_sets: file.valley_quorum_sets,
            },
            max_applied_log_count: file.max_applied_logs.unwrap_or(DEFAULT_MAX_APPLIED_LOG_COUNT),
            min_followed_log_count: file.min_followed_logs.unwrap_or(DEFAULT_MIN_FOLLOWED_LOG_COUNT),
            disk_budget_bytes,
            valley_states: file.valley_states,
            installs_releases: file.install_releases.unwrap_or(true),
            trial_duration: Duration::from_secs(trial_duration_s.into()),
            release: get_own_release(),
            trial_link: None,
        })
    }

    /// Opens the charger, and locks both of its directories until it is dropped. Refuses an unsafe change of the quorum
    /// set.
    pub fn open_charger(&self) -> Result<Charger, RuntimeError> {
        let (network, policy) = self.load_network()?;
        let mut secure = FileDisk::open(&self.secure_directory)?;
        // The previous build has claimed the directory before the trial, and might not read this build's binding.
        if self.trial_link.is_none() {
            claim_secure_directory(&self.secure_directory, Stage::Service)?;
        }
        start_counter_file(&self.secure_directory, &mut secure)?;
        let mut secure = self.wrap_disk(StoreDirectory::Secure, secure);
        check_quorum_change(&mut *secure, &policy, &self.path)?;
        let disks = Disks { data: self.open_disk(StoreDirectory::Data)?, secure };
        Ok(self.configure_valleys(Charger::open(network, policy, disks)?))
    }

    fn configure_valleys(&self, mut charger: Charger) -> Charger {
        charger.tuning.max_applied_log_count = self.max_applied_log_count;
        charger.tuning.disk_budget_bytes = self.disk_budget_bytes;
        let node = charger.get_node_mut();
        node.set_disk_budget_bytes(self.disk_budget_bytes);
        for (name, &state) in &self.valley_states {
            // A valley may enrol later, or its record may have been lost with the data directory.
            if node.get_replica().get_directory().get_valleys().list_valleys().all(|(_, valley)| valley.name != *name) {
                tracing::warn!(valley = name, "valley_states names a valley that this charger does not know");
            }
            node.force_valley_state(name, Some(state));
        }
        node.set_min_followed_log_count(self.min_followed_log_count);
        node.set_max_applied_log_count(self.max_applied_log_count);
        charger
    }

    /// A running charger writes only through these disks, so that a trial covers every write.
    pub(crate) fn open_disk(&self, directory: StoreDirectory) -> Result<Box<dyn Disk>, RuntimeError> {
        let disk = FileDisk::open(&match directory {
            StoreDirectory::Secure => self.secure_directory.clone(),
            StoreDirectory::Data => self.data_directory.clone(),
            StoreDirectory::Stations => self.data_directory.join("stations"),
        })?;
        Ok(self.wrap_disk(directory, disk))
    }

    /// No earlier release reads these files, so a trial need not cover them.
    pub(crate) fn open_meter_values(&self) -> Result<MeterValueStore, RuntimeError> {
        Ok(MeterValueStore::open(Box::new(FileDisk::open(&self.data_directory.join(METER_VALUE_DIRECTORY))?))
            .map_err(NodeError::from)?)
    }

    /// Returns the signed meter values that the charger keeps, oldest first. The charger may be running.
    pub fn read_meter_values(&self) -> Result<Vec<MeterValue>, RuntimeError> {
        match FileDisk::open_read_only(&self.data_directory.join(METER_VALUE_DIRECTORY)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            disk => Ok(MeterValueStore::open(Box::new(disk?)).map_err(NodeError::from)?.list_values().collect()),
        }
    }

    fn wrap_disk(&self, directory: StoreDirectory, disk: FileDisk) -> Box<dyn Disk> {
        match &self.trial_link {
            Some(link) => link.wrap_disk(directory, Box::new(disk)),
            None => Box::new(disk),
        }
    }

    /// Records the configured quorum set without checking the change.
    pub fn force_quorum_set(&self) -> Result<(), RuntimeError> {
        let (_, policy) = self.load_network()?;
        Ok(record_quorum_sets(&mut FileDisk::open(&self.secure_directory)?, &policy)?)
    }

    /// Opens the charger's durable state for inspection. It takes no lock and writes nothing.
    pub fn inspect_charger(&self) -> Result<Charger, RuntimeError> {
        // A running charger empties its journal after each snapshot. The old snapshot with the new journal would look
        // like a damaged disk.
        repeat_if_replaced(&self.data_directory.join(SNAPSHOT_FILE), || self.open_read_only())
    }

    pub fn read_name(&self) -> Result<String, RuntimeError> {
        let charger = self.inspect_charger()?;
        Ok(charger.get_node().get_replica().get_directory().format_charger(charger.get_id()))
    }

    fn open_read_only(&self) -> Result<Charger, RuntimeError> {
        let (network, policy) = self.load_network()?;
        let secure = FileDisk::open_read_only(&self.secure_directory)?;
        // An edit that has not been checked must not decide what is reported as final.
        let policy = restore_recorded_sets(&secure, policy)?;
        let data: Box<dyn Disk> = match FileDisk::open_read_only(&self.data_directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Box::new(MemoryDisk::default()),
            disk => Box::new(disk?),
        };
        Ok(self.configure_valleys(Charger::open(network, policy.clone(), Disks { data, secure: Box::new(secure) })?))
    }

    pub(crate) fn load_network(&self) -> Result<(Network<dyn Founders>, QuorumPolicy), RuntimeError> {
        // Read-only, so that a mistyped secure_directory is not created.
        let identity = load_identity(&FileDisk::open_read_only(&self.secure_directory)?)?;
        let mut network = StoredOpenings::open_network(&self.genesis, &identity)?;
        network.directory.set_release(self.release);
        let policy = self.quorum.resolve_policy(&network.directory, &self.path)?;
        Ok((network.into(), policy))
    }
}
