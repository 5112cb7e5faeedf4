//! Restores the files of an office other than its treasury database. What is intact and at least as new stays.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use cowbridge_fba::QuorumPolicy;
use cowbridge_node::{Disks, Identity, Network, provision_identity};
use cowbridge_office::{Alarm, Office, RecordRecovery};
use cowbridge_phone::RosterFile;
use cowbridge_protocol::BackupWatermark;
use cowbridge_runtime::{FileFormat, GenesisFile, QuorumConfig, read_toml};
use cowbridge_storage::{Disk, FileDisk, MemoryDisk, sync_file};
use cowbridge_treasury::{RecordIndex, Treasury};
use itertools::Itertools;

use crate::backup::{KEY_FILE, VOTE_GUARD_FILE, copy_file, get_database_file, get_plain_path};
use crate::charger_keys::ISSUED_DIRECTORY;
use crate::directory::{CONFIG_FILE, DATA_DIRECTORY, GENESIS_FILE, ROSTER_FILE, SECURE_DIRECTORY};
use crate::restore_sources::{Source, find_intact_file};

/// Moves the file or directory `name` from `office_path` to `replaced_directory`, if it exists.
pub(crate) fn move_aside(office_path: &Path, name: impl AsRef<Path>, replaced_directory: &Path) -> std::io::Result<()> {
    match office_path.join(&name).exists() {
        true => fs::rename(office_path.join(&name), replaced_directory.join(&name)),
        false => Ok(()),
    }
}

/// Moves a file of a [`Source`], which has not been synced.
pub(crate) fn move_durably(source: &Path, target: &Path) -> std::io::Result<()> {
    fs::rename(source, target).and_then(|()| sync_file(target))
}

/// What a restore compares of two ledgers.
struct LedgerSummary {
    entry_count: u64,
    record_count: u64,
    contents: BackupWatermark,
    /// The newest one among its records.
    watermark: Option<BackupWatermark>,
}

impl LedgerSummary {
    fn new(office: &Office) -> Self {
        let replica = office.get_node().get_replica();
        Self {
            entry_count: replica.list_log_ids().map(|log| u64::from(replica.get_held_length(log))).sum(),
            record_count: replica.get_held_records().iter().map(|run| run.end - run.start).sum(),
            contents: office.describe_held_ledger(),
            watermark: replica.read_backup_watermark(),
        }
    }
}

/// Creating it changes no file.
pub(crate) struct FileRestore<'a> {
    office_path: &'a Path,
    /// From the newest to the oldest.
    sources: &'a [Source<'a>],
    identity: &'a Identity,
    genesis: GenesisFile,
    policy: QuorumPolicy,
    /// The office's own copies of these are absent or do not parse.
    unusable_files: Vec<&'static str>,
}

impl<'a> FileRestore<'a> {
    pub fn new(office_path: &'a Path, sources: &'a [Source<'a>], identity: &'a Identity) -> anyhow::Result<Self> {
        let mut unusable_files = Vec::new();
        let mut find_replacement = |name| {
            unusable_files.push(name);
            find_intact_file(sources, Path::new(name)).with_context(|| {
                format!("{name} is damaged or missing in the office and in every backup; nothing was restored")
            })
        };
        let read_genesis = |path: &Path| -> anyhow::Result<(GenesisFile, Network)> {
            let genesis = GenesisFile::read(path)?;
            Ok(genesis.unseal_network(identity).map(|network| (genesis, network))?)
        };
        let (genesis, network) = read_genesis(&office_path.join(GENESIS_FILE))
            .or_else(|_| read_genesis(&find_replacement(GENESIS_FILE)?))?;
        let read_policy =
            |path: &Path| anyhow::Ok(read_toml::<QuorumConfig>(path)?.resolve_policy(&network.directory, path)?);
        let policy =
            read_policy(&office_path.join(CONFIG_FILE)).or_else(|_| read_policy(&find_replacement(CONFIG_FILE)?))?;
        Ok(Self { office_path, sources, identity, genesis, policy, unusable_files })
    }

    fn open_office(&self, data: impl Disk + 'static, secure: impl Disk + 'static) -> anyhow::Result<Office> {
        let disks = Disks { data: Box::new(data), secure: Box::new(secure) };
        Ok(Office::open(self.genesis.unseal_network(self.identity)?, self.policy.clone(), disks, 0)?)
    }

    /// Opens a data directory without the office's rollback guard.
    fn open_ledger(&self, data: FileDisk) -> anyhow::Result<Office> {
        let mut secure = MemoryDisk::new();
        provision_identity(&mut secure, self.identity)?;
        self.open_office(data, secure)
    }

    /// Returns whether the office can start with its secure directory.
    pub fn has_intact_guards(&self) -> bool {
        FileDisk::open_read_only(&self.office_path.join(SECURE_DIRECTORY))
            .is_ok_and(|secure| self.open_office(MemoryDisk::new(), secure).is_ok())
    }

    /// Changes no file. The result does not count what its archive has lost.
    fn inspect_ledger(&self, data_directory: &Path) -> anyhow::Result<Office> {
        let mut office = self.open_ledger(FileDisk::open_read_only(data_directory)?)?;
        office.get_node_mut().scrub_whole_archive();
        Ok(office)
    }

    /// Returns the alarm that the restored office will raise, if its ledger is older than a watermark in it or in `treasury`.
    pub fn find_watermark_alarm(&self, treasury: &Treasury) -> anyhow::Result<Option<Alarm>> {
        let mut office = self.inspect_ledger(&self.office_path.join(DATA_DIRECTORY))?;
        for number in RecordIndex::new(treasury).list_record_numbers()?.into_iter().sorted() {
            if !office.get_node().get_replica().get_held_records().contains(&number) {
                office.get_node_mut().receive_record(RecordIndex::new(treasury).read_record(number)?, 0)?;
            }
        }
        Ok(office.find_watermark_alarm())
    }

    /// Takes the ledger with the most entries among those that have all that chargers may have pruned, or else among all, and
    /// adds the records that only the office's own has. A backup that was taken after a restore can have fewer than an
    /// older one. Returns its time, unless the own ledger stays.
    pub fn restore_ledger(&self, replaced_directory: &Path) -> anyhow::Result<Option<i64>> {
        let ledgers = self.sources.iter().filter_map(|source| source.ledger.as_ref()).sorted_by_key(|(_, time)| time);
        let summaries = ledgers.map(|ledger| Ok((LedgerSummary::new(&self.inspect_ledger(&ledger.0)?), ledger)));
        let summaries = summaries.collect::<anyhow::Result<Vec<_>>>()?;
        let own =
            self.inspect_ledger(&self.office_path.join(DATA_DIRECTORY)).ok().map(|own| (LedgerSummary::new(&own), own));
        let all_summaries = summaries.iter().map(|(summary, _)| summary).chain(own.iter().map(|(summary, _)| summary));
        let watermarks = Vec::from_iter(all_summaries.filter_map(|summary| summary.watermark.clone()));
        let compute_rank = |summary: &LedgerSummary| {
            let included_count = watermarks.iter().filter(|watermark| summary.contents.includes(watermark)).count();
            (included_count, summary.entry_count, summary.record_count)
        };
        let ranks = summaries.iter().map(|(summary, ledger)| (compute_rank(summary), *ledger));
        let (best, mut own_records) = (ranks.max_by_key(|&(rank, _)| rank), Vec::new());
        if let Some((summary, own)) = own {
            if best.is_none_or(|(rank, _)| rank <= compute_rank(&summary)) {
                return Ok(None);
            }
            let numbers = own.get_node().get_replica().get_held_records().iter().cloned().flatten();
            own_records.extend(numbers.filter_map(|number| own.read_signed_record(number)));
        }
        let (staging_directory, ledger) = (replaced_directory.join("ledger"), best.map(|(_, ledger)| ledger));
        FileDisk::open(&staging_directory)?;
        for entry in ledger.map(|(directory, _)| directory.read_dir()).transpose()?.into_iter().flatten() {
            let entry = entry?;
            move_durably(&entry.path(), &staging_directory.join(entry.file_name()))?;
        }
        if !own_records.is_empty() {
            let mut office = self.open_ledger(FileDisk::open(&staging_directory)?)?;
            own_records
                .retain(|record| !office.get_node().get_replica().get_held_records().contains(&record.value.number));
            RecordRecovery::new(&mut office).restore_records(own_records.into_iter(), 0)?;
        }
        move_aside(self.office_path, DATA_DIRECTORY, replaced_directory)?;
        fs::rename(staging_directory, self.office_path.join(DATA_DIRECTORY))?;
        Ok(ledger.map(|&(_, time)| time))
    }

    /// Copies the settings files that the office lacks or cannot read.
    pub fn restore_settings(&self, replaced_directory: &Path) -> anyhow::Result<()> {
        self.unusable_files.iter().try_for_each(|name| move_aside(self.office_path, name, replaced_directory))?;
        FileDisk::open(&self.office_path.join(ISSUED_DIRECTORY))?;
        // An older source may have a file that has been deleted on purpose.
        let files = self.sources[0].manifest.files.iter().map(|(file, _)| get_plain_path(file));
        for file in files.chain(self.unusable_files.iter().map(PathBuf::from)) {
            let is_setting = !file.starts_with(DATA_DIRECTORY)
                && ![KEY_FILE, VOTE_GUARD_FILE].map(Path::new).contains(&&*file)
                && file != get_database_file();
            let target = self.office_path.join(&file);
            if let Some(source) = find_intact_file(self.sources, &file).filter(|_| is_setting && !target.exists()) {
                copy_file(&source, &target)?;
            }
        }
        let roster_path = self.office_path.join(ROSTER_FILE);
        if RosterFile::read(&roster_path).is_err() {
            move_aside(self.office_path, ROSTER_FILE, replaced_directory)?;
            self.genesis.extract_roster().write(&roster_path)?;
        }
        Ok(())
    }
}
