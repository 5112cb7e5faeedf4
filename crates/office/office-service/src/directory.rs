//! The layout of the office's directory.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use cowbridge_fba::QuorumPolicy;
use cowbridge_node::{Disks, Network, Node, SNAPSHOT_FILE, load_identity};
use cowbridge_office::{LogStarter, Office, ValidatorPlanner};
use cowbridge_protocol::{ChargerId, PublicKey, SecretKey};
use cowbridge_runtime::{FileFormat, GenesisFile, PortableFile, QuorumConfig, read_toml, repeat_if_replaced};
use cowbridge_storage::FileDisk;
use cowbridge_treasury::{ProgressTracker, RestoreHold, Treasury};
use serde::{Deserialize, Serialize};

use crate::checkpoint::load_checkpoint;
use crate::epoch_lease::SharedMemoryLease;

use crate::{Bookkeeper, Machine, Query};

pub const GENESIS_FILE: &str = "genesis";
pub const ROSTER_FILE: &str = "roster";
pub const CONFIG_FILE: &str = "office.toml";
/// The sets that `office init` planned.
pub const SLICES_FILE: &str = "slices.json";
pub const DATA_DIRECTORY: &str = "data";
pub const TREASURY_DIRECTORY: &str = "treasury";
pub const DATABASE_FILE: &str = "treasury.sqlite";
pub const SECURE_DIRECTORY: &str = "secure";
/// The keys of enrolled chargers that have not been issued yet. A restored one may also hold keys that were issued
/// after the backup.
pub const UNISSUED_DIRECTORY: &str = "unissued";

#[derive(Clone)]
pub struct OfficeDirectory {
    pub path: PathBuf,
    pub machine: Machine,
}

#[derive(Deserialize, Serialize)]
pub struct UnissuedKey(pub SecretKey);

impl PortableFile for UnissuedKey {
    const KIND: &'static str = "key";
    const VERSION: u16 = 1;
}

impl OfficeDirectory {
    pub fn new(path: PathBuf) -> Self {
        Self { path, machine: Machine::default() }
    }

    /// Opens the office, and locks its directories until it is dropped.
    pub fn open_office(&self, time: i64) -> anyhow::Result<Office> {
        let secure = self.lock_secure_directory()?;
        let (network, policy) = self.load_network(&secure)?;
        let disks =
            Disks { data: Box::new(FileDisk::open(&self.path.join(DATA_DIRECTORY))?), secure: Box::new(secure) };
        let mut office = Office::open(network, policy.clone(), disks, time)?;
        let office_key = office.get_node().get_identity().secret_key.clone();
        office.lease_epoch_from(SharedMemoryLease::new(office_key, self.machine.clone()));
        let installation = self.read_installation(&office)?;
        ValidatorPlanner::new(&mut office).set_installation(installation);
        Ok(office)
    }

    fn load_network(&self, secure: &FileDisk) -> anyhow::Result<(Network, QuorumPolicy)> {
        let network = GenesisFile::read(&self.path.join(GENESIS_FILE))?.unseal_network(&load_identity(secure)?)?;
        let policy = self.read_config()?.resolve_policy(&network.directory, &self.path.join(CONFIG_FILE))?;
        Ok((network, policy))
    }

    /// Opens the office's durable ledger for reading. It takes no lock and writes nothing.
    pub(crate) fn inspect_node(&self) -> anyhow::Result<Node> {
        self.require_office()?;
        let data_path = self.path.join(DATA_DIRECTORY);
        // A running office empties its journal after each snapshot.
        repeat_if_replaced(&data_path.join(SNAPSHOT_FILE), || {
            let secure = FileDisk::open_read_only(&self.path.join(SECURE_DIRECTORY))?;
            let (network, policy) = self.load_network(&secure)?;
            let disks = Disks { data: Box::new(FileDisk::open_read_only(&data_path)?), secure: Box::new(secure) };
            Ok(Node::open(network, policy, disks)?)
        })
    }

    /// Precedes every access to the database, because opening one writes to it. No backup or mirror passes.
    fn require_office(&self) -> anyhow::Result<()> {
        let (is_office, path) = (self.path.join(SECURE_DIRECTORY).is_dir(), self.path.display());
        ensure!(is_office, "{path} holds no office; pass --directory, or run `office init`");
        Ok(())
    }

    pub(crate) fn lock_secure_directory(&self) -> anyhow::Result<FileDisk> {
        self.require_office()?;
        FileDisk::open(&self.path.join(SECURE_DIRECTORY)).map_err(|error| match error.kind() {
            ErrorKind::ResourceBusy => anyhow!(error)
                .context("this command needs the office to itself; stop `office serve`, or wait for the other command"),
            _ => error.into(),
        })
    }

    /// Opens the treasury database. It takes no lock, and needs the office's unless the database has been migrated.
    pub(crate) fn open_treasury(&self) -> anyhow::Result<Treasury> {
        self.require_office()?;
        let path = self.get_database_path();
        Treasury::open(&path).with_context(|| format!("cannot open {}", path.display()))
    }

    pub(crate) fn needs_migration(&self) -> anyhow::Result<bool> {
        self.require_office()?;
        Ok(Treasury::needs_migration(&self.get_database_path())?)
    }

    pub(crate) fn create_treasury(&self) -> anyhow::Result<Treasury> {
        FileDisk::open(&self.path.join(TREASURY_DIRECTORY))?;
        Ok(Treasury::create(&self.get_database_path())?)
    }

    pub(crate) fn run_query<Q: Query>(
        &self,
        query: Q,
        progress: ProgressTracker,
        time: i64,
    ) -> anyhow::Result<Q::Output> {
        // A server of an earlier release would go on writing rows of its own schema.
        let lock = self.needs_migration()?.then(|| self.lock_secure_directory());
        let lock =
            lock.transpose().context("the treasury database is from an earlier release, and must be migrated")?;
        let mut treasury = self.open_treasury()?;
        treasury.progress = progress;
        drop(lock);
        treasury.read_atomically(|| Ok(query.run(&treasury, time)))?
    }

    pub fn get_roster_path(&self) -> PathBuf {
        self.path.join(ROSTER_FILE)
    }

    pub(crate) fn open_bookkeeper(&self, time: i64) -> anyhow::Result<Bookkeeper> {
        let mut books = Bookkeeper::open(self.open_office(time)?, self.open_treasury()?, time)?;
        books.replace_mirror(self.read_mirror()?);
        load_checkpoint(self, &mut books)?;
        let (metadata, is_restored) =
            (self.path.join(SECURE_DIRECTORY).metadata()?, RestoreHold::new(&books.treasury).has_been_held()?);
        let may_be_rolled_back = RestoreHold::new(&books.treasury).may_be_rolled_back()?;
        let office_key = &books.office.get_node().get_identity().secret_key;
        let directory_id = office_key.derive("directory", &(metadata.ino(), metadata.created().ok()));
        LogStarter::new(&mut books.office).bind_directory(directory_id, !is_restored && !may_be_rolled_back);
        books.check_lease()?;
        Ok(books)
    }

    pub fn get_database_path(&self) -> PathBuf {
        self.path.join(TREASURY_DIRECTORY).join(DATABASE_FILE)
    }

    /// The socket is in a directory that only its owner can enter.
    pub(crate) fn get_socket_path(&self) -> PathBuf {
        self.path.join(TREASURY_DIRECTORY).join("socket")
    }

    /// Returns the sets by which the office judges finality. Each newly issued charger starts with them too.
    pub(crate) fn read_config(&self) -> anyhow::Result<QuorumConfig> {
        Ok(read_toml(&self.path.join(CONFIG_FILE))?)
    }

    /// Returns the genesis file of `charger` or, with `None`, the published one. With the plan records, a new charger
    /// never trusts the validators of a closed plan.
    pub(crate) fn build_genesis(&self, office: &Office, charger: Option<ChargerId>) -> anyhow::Result<GenesisFile> {
        let records = office.get_node().get_replica().get_directory().list_public_records();
        let enrollments = records.filter(|record| {
            record.value.read_public().is_some_and(|record| record.is_needed_at_installation(charger))
        });
        Ok(GenesisFile {
            enrollments: enrollments.cloned().collect(),
            ..GenesisFile::read(&self.path.join(GENESIS_FILE))?
        })
    }

    /// Writes the genesis file for chargers and the roster file for phones.
    pub(crate) fn publish_genesis(&self, genesis: &GenesisFile) -> anyhow::Result<()> {
        genesis.write(&self.path.join(GENESIS_FILE))?;
        Ok(genesis.extract_roster().write(&self.get_roster_path())?)
    }

    pub(crate) fn get_key_path(&self, key: &PublicKey) -> PathBuf {
        self.path.join(UNISSUED_DIRECTORY).join(hex::encode(key.0))
    }

    pub(crate) fn read_unissued_keys(&self, office: &Office) -> anyhow::Result<Vec<UnissuedKey>> {
        let chargers = office.get_node().get_replica().get_directory().list_chargers();
        let paths = chargers.map(|(_, info)| self.get_key_path(&info.key)).filter(|path| path.exists());
        paths.map(|path| Ok(UnissuedKey::read(&path)?)).collect()
    }

    pub(crate) fn write_unissued_key(&self, key: &UnissuedKey) -> anyhow::Result<()> {
        Ok(key.write(&self.get_key_path(&key.0.get_public_key()))?)
    }

    /// Generates a charger's key, and keeps it until `office enroll-charger` issues it.
    pub(crate) fn create_charger_key(&self) -> anyhow::Result<PublicKey> {
        let secret_key = SecretKey::from(self.machine.draw_random::<[u8; 32]>());
        let public_key = secret_key.get_public_key();
        self.write_unissued_key(&UnissuedKey(secret_key))?;
        Ok(public_key)
    }
}
