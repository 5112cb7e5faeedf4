//! Backups, and the mirror: a backup whose treasury database stays current.
//!
//! A backup holds no rollback guard.

use std::fs::{self, File};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context as _, ensure};
use cowbridge_protocol::Hash;
use cowbridge_runtime::{FileFormat, PortableFile, create_empty_directory, write_atomically};
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

use crate::charger_keys::ISSUED_DIRECTORY;
use crate::directory::{DATA_DIRECTORY, DATABASE_FILE, GENESIS_FILE, ROSTER_FILE, TREASURY_DIRECTORY};
use crate::key_backup::Secrets;
use crate::mirror::PENDING_MANIFEST_FILE;
use crate::{Command, Context};

pub(crate) const MANIFEST_FILE: &str = "manifest";
pub(crate) const KEY_FILE: &str = "key.age";
const MIN_PASSPHRASE_LENGTH: usize = 12;

/// Written last, so an interrupted backup has none.
#[derive(Deserialize, Serialize)]
pub(crate) struct Manifest {
    pub network: Hash,
    pub time: i64,
    /// Paths relative to the backup, with the hashes of their contents. A mirror's database is not among them.
    pub files: Vec<(PathBuf, Hash)>,
}

impl PortableFile for Manifest {
    const KIND: &'static str = "backup";
    const VERSION: u16 = 1;
}

impl Manifest {
    pub fn has_database(&self) -> bool {
        self.files.iter().any(|(file, _)| *file == get_database_file())
    }
}

/// Returns the database's path relative to an office or a backup.
pub(crate) fn get_database_file() -> PathBuf {
    Path::new(TREASURY_DIRECTORY).join(DATABASE_FILE)
}

/// Returns whether the relative path `file` stays inside its directory.
pub(crate) fn is_descendant(file: &Path) -> bool {
    file.components().all(|component| matches!(component, Component::Normal(_)))
}

pub(crate) fn hash_file(path: &Path) -> anyhow::Result<Hash> {
    let hash = File::open(path).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    Ok(hash.with_context(|| format!("cannot read {}", path.display()))?.into())
}

/// The target appears whole and durably, or not at all.
pub(crate) fn copy_file(source: &Path, target: &Path) -> anyhow::Result<()> {
    let result = write_atomically(target, |output| std::io::copy(&mut File::open(source)?, output));
    result.map(drop).with_context(|| format!("cannot copy {}", source.display()))
}

#[derive(Deserialize, Serialize)]
pub struct BackUp {
    /// It must be empty or absent.
    pub output_directory: PathBuf,
    /// Encrypts the key. The default is the office's own passphrase.
    pub passphrase: Option<String>,
}

impl BackUp {
    fn write_backup(self, context: &Context, is_mirror: bool) -> anyhow::Result<()> {
        let (source, target) = (&context.directory.path, &self.output_directory);
        let is_long = self.passphrase.as_ref().is_none_or(|text| text.chars().count() >= MIN_PASSPHRASE_LENGTH);
        ensure!(is_long, "the passphrase has fewer than {MIN_PASSPHRASE_LENGTH} characters");
        let _lock = create_empty_directory(target)?;
        let mut files = Vec::from([GENESIS_FILE, ROSTER_FILE].map(PathBuf::from));
        for entry in fs::read_dir(source)? {
            let file = PathBuf::from(entry?.file_name());
            files.extend(file.extension().is_some_and(|suffix| suffix == "toml" || suffix == "json").then_some(file));
        }
        for name in [DATA_DIRECTORY, ISSUED_DIRECTORY].into_iter().filter(|name| source.join(name).exists()) {
            FileDisk::open(&target.join(name))?;
            for entry in fs::read_dir(source.join(name))? {
                files.push(Path::new(name).join(entry?.file_name()));
            }
        }
        FileDisk::open(&target.join(TREASURY_DIRECTORY))?;
        files.iter().try_for_each(|file| copy_file(&source.join(file), &target.join(file)))?;
        // The command's own connection is inside a transaction.
        context.directory.open_treasury()?.copy_to(&target.join(get_database_file()))?;
        // Opening a directory syncs its files.
        FileDisk::open(&target.join(TREASURY_DIRECTORY))?;
        let identity = context.books.office.get_node().get_identity();
        let secrets = Secrets {
            identity: identity.clone(),
            unissued_keys: context.directory.read_unissued_keys(&context.books.office)?,
            tls_files: context.directory.read_tls_files(),
        };
        let key = secrets.encrypt_secrets(self.passphrase)?;
        if is_mirror {
            context.directory.get_mirror_at(target).write_owner()?;
        }
        write_atomically(&target.join(KEY_FILE), |output| output.write_all(&key))?;
        let files = files.into_iter().chain([KEY_FILE.into()]).chain((!is_mirror).then(get_database_file));
        let files =
            files.map(|file| hash_file(&target.join(&file)).map(|hash| (file, hash))).collect::<Result<_, _>>()?;
        let manifest_path = target.join(if is_mirror { PENDING_MANIFEST_FILE } else { MANIFEST_FILE });
        Ok(Manifest { network: identity.network, time: context.time, files }.write(&manifest_path)?)
    }
}

impl Command for BackUp {
    type Output = ();

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        self.write_backup(context, false)
    }
}

/// Writes a backup and keeps its database current, or with `None` stops. It works while the present mirror fails.
#[derive(Deserialize, Serialize)]
pub struct SetMirror(pub Option<BackUp>);

impl Command for SetMirror {
    /// The previous mirror, if it could not be marked as stopped. A restore could take it for current.
    type Output = Option<PathBuf>;
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<Option<PathBuf>> {
        let (previous, next) =
            (context.directory.read_mirror()?, self.0.as_ref().map(|backup| backup.output_directory.clone()));
        // The new mirror may take the path of an unreachable one, and must not be marked in its place.
        let is_reachable = previous.as_ref().is_some_and(|mirror| mirror.path.join(TREASURY_DIRECTORY).exists());
        self.0.map(|backup| backup.write_backup(context, true)).transpose()?;
        let write_location = || context.directory.write_mirror_directory(next.as_deref());
        let is_marked = match &previous {
            Some(mirror) if is_reachable => mirror.stop_mirror(write_location)?,
            _ => write_location().map(|()| false)?,
        };
        next.iter().try_for_each(|path| context.directory.get_mirror_at(path).activate_mirror())?;
        Ok(previous.filter(|_| !is_marked).map(|mirror| mirror.path))
    }
}
