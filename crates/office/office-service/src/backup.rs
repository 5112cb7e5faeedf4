//! Writes an encrypted backup, or a new mirror, whose treasury database and ledger then stay current.
//!
//! Neither holds a rollback guard.

use std::fs::{self, File};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context as _, ensure};
use cowbridge_protocol::Hash;
use cowbridge_runtime::{FileFormat, PortableFile, create_empty_directory, write_atomically};
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

use crate::backup_verification::{advance_watermark, verify_copy};
use crate::charger_keys::ISSUED_DIRECTORY;
use crate::directory::{DATA_DIRECTORY, DATABASE_FILE, GENESIS_FILE, ROSTER_FILE, TREASURY_DIRECTORY};
use crate::key_backup::{FileCipher, Secrets, find_unseen_passphrase};
use crate::mirror::{Mirror, PENDING_MANIFEST_FILE};
use crate::mirror_ledger::{MirrorLedger, read_vote_guard};
use crate::{Command, Context};

pub(crate) const MANIFEST_FILE: &str = "manifest";
pub(crate) const KEY_FILE: &str = "key.age";
const ENCRYPTED_EXTENSION: &str = "age";
/// In the office's treasury directory, so that no plaintext reaches the disk of the backup.
const DATABASE_COPY_FILE: &str = "backup-copy.sqlite";
/// The ballots, which record what is final. The data directory alone may no longer prove that.
pub(crate) const VOTE_GUARD_FILE: &str = "vote-guard";
const MIN_PASSPHRASE_LENGTH: usize = 12;

/// Written last, so an interrupted backup has none.
#[derive(Deserialize, Serialize)]
pub(crate) struct Manifest {
    pub network: Hash,
    pub time: i64,
    /// Paths relative to the backup, with the hashes of their stored bytes. A mirror's database and its current ledger
    /// are not among them.
    pub files: Vec<(PathBuf, Hash)>,
}

impl PortableFile for Manifest {
    const KIND: &'static str = "backup";
    const VERSION: u16 = 1;
}

impl Manifest {
    pub fn has_database(&self) -> bool {
        self.files.iter().any(|(file, _)| get_plain_path(file) == get_database_file())
    }
}

/// Returns the path that a manifest's `file` has once it is decrypted. [`KEY_FILE`] stays encrypted.
pub(crate) fn get_plain_path(file: &Path) -> PathBuf {
    let is_encrypted = file != Path::new(KEY_FILE) && file.extension().is_some_and(|it| it == ENCRYPTED_EXTENSION);
    if is_encrypted { file.with_extension("") } else { file.into() }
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
    /// Encrypts the key, which opens the other files. The default is the office's own passphrase.
    pub passphrase: Option<String>,
}

/// Returns the paths of the office's settings files and of the files in its `subdirectories`, relative to it. Creates
/// those subdirectories in `target`.
fn prepare_files(source: &Path, target: &Path, subdirectories: &[&str]) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = Vec::from([GENESIS_FILE, ROSTER_FILE].map(PathBuf::from));
    for entry in fs::read_dir(source)? {
        let file = PathBuf::from(entry?.file_name());
        files.extend(file.extension().is_some_and(|suffix| suffix == "toml" || suffix == "json").then_some(file));
    }
    for name in subdirectories.iter().filter(|name| source.join(name).exists()) {
        FileDisk::open(&target.join(name))?;
        for entry in fs::read_dir(source.join(name))? {
            files.push(Path::new(name).join(entry?.file_name()));
        }
    }
    FileDisk::open(&target.join(TREASURY_DIRECTORY))?;
    Ok(files)
}

/// The command's own connection is inside a transaction, and so cannot copy.
fn copy_database(context: &Context, target: &Path) -> anyhow::Result<()> {
    let result = context.directory.open_treasury()?.copy_to(target);
    result.with_context(|| format!("cannot copy the treasury database to {}", target.display()))
}

/// Returns the files for the manifest.
fn write_encrypted_files(context: &Context, target: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let (source, cipher) = (&context.directory.path, FileCipher::new(context.books.office.get_node().get_identity()));
    let encrypt_file = |source: &Path, file: &Path| {
        let file = file.with_added_extension(ENCRYPTED_EXTENSION);
        cipher.encrypt_file(source, &target.join(&file))?;
        verify_copy(&cipher, source, &target.join(&file)).map(|()| file)
    };
    let files = prepare_files(source, target, &[DATA_DIRECTORY, ISSUED_DIRECTORY])?;
    let mut files = files.iter().map(|file| encrypt_file(&source.join(file), file)).collect::<Result<Vec<_>, _>>()?;
    let copy_path = source.join(TREASURY_DIRECTORY).join(DATABASE_COPY_FILE);
    let remove_copy = || _ = fs::remove_file(&copy_path);
    // A killed backup leaves it behind.
    remove_copy();
    scopeguard::defer! { remove_copy() }
    copy_database(context, &copy_path)?;
    files.push(encrypt_file(&copy_path, &get_database_file())?);
    fs::write(&copy_path, read_vote_guard(source)?)?;
    files.push(encrypt_file(&copy_path, Path::new(VOTE_GUARD_FILE))?);
    Ok(files)
}

/// Returns the files for the manifest.
fn write_mirror_files(context: &Context, target: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let source = &context.directory.path;
    let files = prepare_files(source, target, &[ISSUED_DIRECTORY])?;
    files.iter().try_for_each(|file| copy_file(&source.join(file), &target.join(file)))?;
    MirrorLedger::new(target).update_from_office(source, context.time)?;
    copy_database(context, &target.join(get_database_file()))?;
    // Opening a directory syncs its files.
    FileDisk::open(&target.join(TREASURY_DIRECTORY))?;
    context.directory.get_mirror_at(target).write_owner()?;
    Ok(files)
}

impl BackUp {
    /// Returns the passphrase that a restore needs, if the treasurer may not have it yet.
    fn write_backup(self, context: &mut Context, is_mirror: bool) -> anyhow::Result<Option<String>> {
        let target = &self.output_directory;
        let is_long = self.passphrase.as_ref().is_none_or(|text| text.chars().count() >= MIN_PASSPHRASE_LENGTH);
        ensure!(is_long, "the passphrase has fewer than {MIN_PASSPHRASE_LENGTH} characters");
        let unseen_passphrase = find_unseen_passphrase(context)?.filter(|_| self.passphrase.is_none());
        let _lock = create_empty_directory(target)?;
        let files =
            if is_mirror { write_mirror_files(context, target) } else { write_encrypted_files(context, target) }?;
        let identity = context.books.office.get_node().get_identity();
        let secrets = Secrets {
            identity: identity.clone(),
            unissued_keys: context.directory.read_unissued_keys(&context.books.office)?,
            app_files: [context.directory.read_tls_files(), context.directory.read_language_files()].concat(),
        };
        let key = secrets.encrypt_secrets(self.passphrase)?;
        write_atomically(&target.join(KEY_FILE), |output| output.write_all(&key))?;
        let files = files.into_iter().chain([KEY_FILE.into()]);
        let files =
            files.map(|file| hash_file(&target.join(&file)).map(|hash| (file, hash))).collect::<Result<_, _>>()?;
        let manifest_path = target.join(if is_mirror { PENDING_MANIFEST_FILE } else { MANIFEST_FILE });
        Manifest { network: identity.network, time: context.time, files }.write(&manifest_path)?;
        Ok(unseen_passphrase)
    }
}

impl Command for BackUp {
    /// The office's passphrase, if the backup needs it and `office passphrase` has never run.
    type Output = Option<String>;

    fn run(self, context: &mut Context) -> anyhow::Result<Option<String>> {
        let unseen_passphrase = self.write_backup(context, false)?;
        // The backup is complete. Without a new watermark, chargers merely keep more.
        if let Err(error) = advance_watermark(context) {
            tracing::warn!(error = format!("{error:#}"), "cannot tell the chargers of this backup");
        }
        Ok(unseen_passphrase)
    }
}

/// Writes a new mirror and keeps it current, or with `None` stops. It works while the present mirror fails.
#[derive(Deserialize, Serialize)]
pub struct SetMirror(pub Option<BackUp>);

#[derive(Deserialize, Serialize)]
pub struct MirrorChange {
    /// The previous mirror, if it could not be marked as stopped. A restore could take it for current.
    pub unmarked_mirror: Option<PathBuf>,
    /// Like the output of [`BackUp`].
    pub unseen_passphrase: Option<String>,
}

impl Command for SetMirror {
    type Output = MirrorChange;
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<MirrorChange> {
        let (previous, next) =
            (context.directory.read_mirror()?, self.0.as_ref().map(|backup| backup.output_directory.clone()));
        // The new mirror may take the path of an unreachable one, and must not be marked in its place.
        let is_reachable = previous.as_ref().is_some_and(Mirror::is_reachable);
        let unseen_passphrase = self.0.map(|backup| backup.write_backup(context, true)).transpose()?.flatten();
        let write_location = || context.directory.write_mirror_directory(next.as_deref());
        let is_marked = match &previous {
            Some(mirror) if is_reachable => mirror.stop_mirror(write_location)?,
            _ => write_location().map(|()| false)?,
        };
        next.iter().try_for_each(|path| context.directory.get_mirror_at(path).activate_mirror())?;
        Ok(MirrorChange {
            unmarked_mirror: previous.filter(|_| !is_marked).map(|mirror| mirror.path),
            unseen_passphrase,
        })
    }
}
