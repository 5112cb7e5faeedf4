//! Checks and decrypts a backup or a mirror into a private directory. It only reads the original, and the rest of a
//! restore works on the copy, so no restore changes a backup.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cowbridge_protocol::Hash;
use cowbridge_runtime::FileFormat;
use cowbridge_treasury::DatabaseCopy;
use jiff::Timestamp;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;

use crate::backup::{
    KEY_FILE, MANIFEST_FILE, Manifest, VOTE_GUARD_FILE, get_database_file, get_plain_path, hash_file, is_descendant,
};
use crate::directory::DATA_DIRECTORY;
use crate::key_backup::FileCipher;
use crate::mirror::{PENDING_MANIFEST_FILE, STOPPED_MANIFEST_FILE, read_stopped_hash};
use crate::mirror_ledger::{LEDGER_DIRECTORY, MirrorLedger};
use crate::restore_sources::Source;

/// Offsets in the header of an SQLite database: the write and read versions, which are 2 in WAL mode, the change counter
/// and its copy.
const VERSIONS_OFFSET: u64 = 18;
const COUNTER_OFFSETS: [u64; 2] = [24, 92];

/// Returns the manifest's name, if `path` holds a backup or a mirror.
pub(crate) fn find_manifest_name(path: &Path) -> Option<&'static str> {
    [STOPPED_MANIFEST_FILE, PENDING_MANIFEST_FILE, MANIFEST_FILE].into_iter().find(|name| path.join(name).exists())
}

fn has_hash(path: &Path, hash: Hash) -> bool {
    hash_file(path).is_ok_and(|actual| actual == hash)
}

fn create_private_file(path: &Path) -> io::Result<File> {
    path.parent().map(|parent| DirBuilder::new().recursive(true).mode(0o700).create(parent)).transpose()?;
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

fn copy_privately(source: &Path, target: &Path) -> anyhow::Result<()> {
    let copy_bytes = || io::copy(&mut File::open(source)?, &mut create_private_file(target)?);
    copy_bytes().map(drop).with_context(|| format!("cannot copy {} to {}", source.display(), target.display()))
}

/// Excludes SQLite's writers until the result is dropped. Fails if an office has attached the database.
fn lock_for_reading(path: &Path) -> anyhow::Result<File> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let whole_file =
        libc::flock { l_type: libc::F_RDLCK as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 };
    fcntl(&file, FcntlArg::F_OFD_SETLK(&whole_file))
        .with_context(|| format!("{} is in use by a running office", path.display()))?;
    Ok(file)
}

/// Reverts the only change that a report of release 0.4.0 or earlier has made to a backup: the switch to WAL mode.
fn revert_wal_switch(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    file.write_all_at(&[1, 1], VERSIONS_OFFSET)?;
    for offset in COUNTER_OFFSETS {
        let mut bytes = [0; 4];
        file.read_exact_at(&mut bytes, offset)?;
        file.write_all_at(&u32::from_be_bytes(bytes).wrapping_sub(1).to_be_bytes(), offset)?;
    }
    Ok(())
}

/// A backup or a mirror of which only the manifest has been read.
pub(crate) struct Original<'a> {
    pub path: &'a Path,
    pub manifest: Manifest,
    manifest_name: &'static str,
}

impl<'a> Original<'a> {
    pub fn open(path: &'a Path) -> anyhow::Result<Self> {
        let manifest_name = find_manifest_name(path).unwrap_or(MANIFEST_FILE);
        let manifest = Manifest::read(&path.join(manifest_name)).context("this is not a complete backup")?;
        for (file, _) in &manifest.files {
            ensure!(is_descendant(file), "{} is damaged", path.join(file).display());
        }
        Ok(Self { path, manifest, manifest_name })
    }

    /// Returns whether it is a mirror that an office has activated, and none has marked as stopped.
    pub fn is_mirror(&self) -> bool {
        self.manifest_name == MANIFEST_FILE && !self.manifest.has_database()
    }

    pub fn read_intact_key(&self) -> Option<Vec<u8>> {
        let (file, hash) = self.manifest.files.iter().find(|(file, _)| file == Path::new(KEY_FILE))?;
        fs::read(self.path.join(file)).ok().filter(|bytes| blake3::hash(bytes) == *hash)
    }

    /// Fails if the database is damaged. Any other file may be intact elsewhere.
    pub fn copy_to(&'a self, directory: PathBuf, cipher: &FileCipher) -> anyhow::Result<Source<'a>> {
        let (database_file, mut damaged_files) = (get_database_file(), Vec::new());
        let is_encrypted = self.manifest.files.iter().any(|(file, _)| *file != get_plain_path(file));
        let _lock = (!is_encrypted).then(|| lock_for_reading(&self.path.join(&database_file))).transpose()?;
        if !is_encrypted {
            self.copy_plain_database(&directory.join(&database_file))?;
        }
        for (file, hash) in self.manifest.files.iter().filter(|(file, _)| *file != database_file) {
            let (source, plain_file) = (self.path.join(file), get_plain_path(file));
            if !has_hash(&source, *hash) {
                ensure!(plain_file != database_file, "{} is damaged", source.display());
                damaged_files.push(file.clone());
            } else if plain_file == *file {
                copy_privately(&source, &directory.join(file))?;
            } else {
                let result = cipher.decrypt_file(&source, &mut create_private_file(&directory.join(plain_file))?);
                result.with_context(|| format!("cannot decrypt {} to {}", source.display(), directory.display()))?;
            }
        }
        let database = DatabaseCopy::open_standalone(&directory.join(&database_file))
            .with_context(|| format!("the database in {} is damaged", self.path.display()))?;
        let has_intact_data = !damaged_files.iter().any(|file| file.starts_with(DATA_DIRECTORY));
        let data_directory = directory.join(DATA_DIRECTORY);
        let mut ledger = (has_intact_data && data_directory.exists()).then_some((data_directory, self.manifest.time));
        let (mirror_ledger, ledger_directory) = (MirrorLedger::new(self.path), directory.join(LEDGER_DIRECTORY));
        // A backup of release 0.4.0 or earlier has none.
        let mut vote_guard = ledger.as_ref().and_then(|_| fs::read(directory.join(VOTE_GUARD_FILE)).ok());
        if mirror_ledger.exists() {
            fs::create_dir(&ledger_directory)?;
            match mirror_ledger.extract_to(&ledger_directory) {
                Ok((time, bytes)) => (ledger, vote_guard) = (Some((ledger_directory, time)), Some(bytes)),
                Err(error) => {
                    tracing::warn!(%error, path = %self.path.display(), "cannot extract the mirror's ledger");
                    damaged_files.push(LEDGER_DIRECTORY.into());
                }
            }
        }
        let (path, manifest) = (self.path, &self.manifest);
        Ok(Source {
            path,
            directory,
            manifest,
            database,
            ledger,
            vote_guard,
            is_mirror: self.is_mirror(),
            damaged_files,
        })
    }

    /// For a mirror, and for a backup of release 0.4.0 or earlier.
    fn copy_plain_database(&self, target: &Path) -> anyhow::Result<()> {
        let source = self.path.join(get_database_file());
        copy_privately(&source, target)?;
        let stopped_hash = read_stopped_hash(self.path)?;
        // Each stop by release 0.3.0 has appended one.
        let manifest_hash = self.manifest.files.iter().rfind(|(file, _)| *file == get_database_file()).map(|it| it.1);
        if let Some(hash) = stopped_hash.or(manifest_hash) {
            if has_hash(target, hash) || revert_wal_switch(target).is_ok() && has_hash(target, hash) {
                return Ok(());
            }
            copy_privately(&source, target)?;
        }
        // The database of a mirror is consistent only together with these.
        for extension in ["sqlite-journal", "sqlite-wal"].into_iter().filter(|it| source.with_extension(it).exists()) {
            copy_privately(&source.with_extension(extension), &target.with_extension(extension))?;
        }
        let is_intact =
            stopped_hash.is_none() && (manifest_hash.is_none() || self.has_later_commit(target).unwrap_or(false));
        ensure!(is_intact, "{} is damaged", source.display());
        Ok(())
    }

    /// Returns whether the database has a commit from after the manifest was written: release 0.3.0 could hash the database
    /// of a mirror that stayed in use. Each commit truncates the rollback journal. A copy of the directory may reorder the
    /// modification times, so the database's own time of its last change must agree.
    fn has_later_commit(&self, copy_path: &Path) -> anyhow::Result<bool> {
        let manifest_time = self.path.join(self.manifest_name).metadata()?.modified()?;
        let journal_path = self.path.join(get_database_file()).with_extension("sqlite-journal");
        Ok(journal_path.metadata()?.modified()? > manifest_time
            && DatabaseCopy::open(copy_path)?.find_last_change_time()
                >= Some(Timestamp::try_from(manifest_time)?.as_second()))
    }
}
