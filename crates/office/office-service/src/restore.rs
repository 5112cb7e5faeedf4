//! Restores an office, on its own machine or a new one. It is no request, because it replaces the service's files.

mod hold;

use std::cmp::Reverse;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use cowbridge_node::{load_identity, provision_identity};
use cowbridge_runtime::write_atomically;
use cowbridge_storage::FileDisk;
use cowbridge_treasury::{DatabaseCopy, LostTransfers, RestoreHold, RevokedAccess, Treasury};
use serde::Serialize;

pub use self::hold::*;
use crate::OfficeDirectory;
use crate::backup::{KEY_FILE, copy_file, get_database_file, is_descendant};
use crate::directory::{DATABASE_FILE, SECURE_DIRECTORY, TREASURY_DIRECTORY, UNISSUED_DIRECTORY};
use crate::key_backup::Secrets;
use crate::restore_files::{FileRestore, move_aside};
use crate::restore_sources::{Source, choose_database, find_intact_file};

#[derive(Default)]
pub struct Restore {
    /// Backups and mirrors. The newest ledger and the newest database among them are restored.
    pub sources: Vec<PathBuf>,
    /// Required if the secure directory is lost.
    pub passphrase: Option<String>,
    pub replaces_damaged_treasury: bool,
}

#[derive(Debug, Serialize)]
pub struct RestoreReport {
    /// When the restored ledger was copied, or the newest source if none was restored.
    pub time: i64,
    pub is_ledger_restored: bool,
    pub is_key_restored: bool,
    pub is_treasury_restored: bool,
    /// When the restored treasury database was last changed.
    pub last_change_time: Option<i64>,
    /// Whether changes may be lost, so that some work waits for [`Resume`].
    pub is_held: bool,
    /// Whether payment files wait for [`ConfirmPayouts`].
    pub are_payouts_held: bool,
    pub revoked_access: RevokedAccess,
    pub mirror: Option<PathBuf>,
    /// The office on this machine that keeps the restored mirror.
    pub mirror_owner: Option<PathBuf>,
    /// Sources with changes that the resulting treasury database lacks.
    pub diverged_sources: Vec<PathBuf>,
    /// Files of the sources that were left out.
    pub damaged_files: Vec<PathBuf>,
    /// Files that `app.toml` names, and without which `office serve` does not start.
    pub missing_files: Vec<PathBuf>,
    pub replaced_directory: PathBuf,
}

fn decrypt_secrets(sources: &[Source], passphrase: Option<&str>) -> anyhow::Result<Secrets> {
    let path =
        find_intact_file(sources, Path::new(KEY_FILE)).context("neither the office nor a backup has an intact key")?;
    Secrets::decrypt_secrets(&fs::read(path)?, passphrase.context("the office's key is lost; pass --passphrase-file")?)
}

/// Deletes nothing: what it replaces moves to a new directory. It never replaces a database by an older one, unless that
/// database is damaged. An interrupted run can be repeated.
pub fn restore_office(directory: &OfficeDirectory, request: &Restore) -> anyhow::Result<RestoreReport> {
    let (target, secure_path) = (&directory.path, directory.path.join(SECURE_DIRECTORY));
    let locked_disk = secure_path.is_dir().then(|| directory.lock_secure_directory()).transpose()?;
    let mut sources = request.sources.iter().map(|path| Source::open(path)).collect::<Result<Vec<_>, _>>()?;
    sources.sort_by_key(|source| Reverse(source.manifest.time));
    let newest_time = sources.first().context("no backup is given")?.manifest.time;
    let (Secrets { identity, unissued_keys, tls_files }, has_identity) =
        match locked_disk.as_ref().map(|disk| load_identity(disk)) {
            Some(Ok(identity)) => (Secrets { identity, unissued_keys: Vec::new(), tls_files: Vec::new() }, true),
            _ => (decrypt_secrets(&sources, request.passphrase.as_deref())?, false),
        };
    for source in &sources {
        ensure!(source.manifest.network == identity.network, "{} is from another cooperative", source.path.display());
    }
    let files = FileRestore::new(target, &sources, &identity)?;
    let is_key_restored = !has_identity || !files.has_intact_guards();
    let database_path = directory.get_database_path();
    let own_database = match database_path.exists().then(|| DatabaseCopy::open(&database_path)).transpose() {
        Err(_) if request.replaces_damaged_treasury => None,
        result => result.context("the office's treasury database is damaged; pass --replace-treasury")?,
    };
    let database = choose_database(&sources, own_database.as_ref())?;
    let chosen_copy = database.map(|source| &source.database).or(own_database.as_ref()).expect("one copy is chosen");
    let (last_change_time, mut diverged_sources) = (chosen_copy.find_last_change_time(), Vec::new());
    for source in &sources {
        diverged_sources
            .extend(source.database.compare_history(chosen_copy)?.is_none().then(|| source.path.to_owned()));
    }
    drop(own_database);

    FileDisk::open(&target.join(UNISSUED_DIRECTORY))?;
    unissued_keys.iter().try_for_each(|key| directory.write_unissued_key(key))?;
    let replaced_directory = tempfile::Builder::new().prefix("replaced-").tempdir_in(target)?.keep();
    let ledger = files.restore_ledger(&replaced_directory)?;
    files.restore_settings(&replaced_directory)?;
    for (file, bytes) in tls_files.iter().filter(|(file, _)| is_descendant(file) && !target.join(file).exists()) {
        target.join(file).parent().map(fs::create_dir_all).transpose()?;
        write_atomically(&target.join(file), |output| output.write_all(bytes))?;
    }
    let (mut revoked_access, mut mirror_owner) = (RevokedAccess::default(), None);
    if let Some(source) = database {
        let staging_directory = replaced_directory.join("staging");
        let is_complete = source.is_mirror && !directory.has_left_mirror(source.path);
        revoked_access = stage_database(source, is_complete, &staging_directory)?;
        if is_complete {
            // A trial restore must leave the mirror to its office.
            mirror_owner = directory.get_mirror_at(source.path).find_other_owner();
            if mirror_owner.is_none() {
                directory.write_mirror_directory(Some(source.path))?;
            }
        }
        move_aside(target, TREASURY_DIRECTORY, &replaced_directory)?;
        fs::rename(staging_directory, target.join(TREASURY_DIRECTORY))?;
    }
    if is_key_restored {
        move_aside(target, SECURE_DIRECTORY, &replaced_directory)?;
        provision_identity(&mut FileDisk::open(&secure_path)?, &identity)?;
    }
    if let Some(mirror) = directory.read_mirror()?
        && sources
            .iter()
            .any(|source| source.is_mirror && source.path.canonicalize().ok() == mirror.path.canonicalize().ok())
        && let Err(error) = mirror.claim_if_unowned()
    {
        tracing::warn!(%error, path = %mirror.path.display(), "cannot store the owner of the mirror");
    }
    fs::File::open(target)?.sync_all()?;
    let treasury = directory.open_treasury()?;
    let list_damaged_files =
        |source: &Source| Vec::from_iter(source.damaged_files.iter().map(|file| source.path.join(file)));
    Ok(RestoreReport {
        time: ledger.map_or(newest_time, |source| source.manifest.time),
        is_ledger_restored: ledger.is_some(),
        is_key_restored,
        is_treasury_restored: database.is_some(),
        last_change_time,
        is_held: RestoreHold::new(&treasury).load_payment_hold()?.is_active(),
        are_payouts_held: LostTransfers::new(&treasury).are_payouts_held()?,
        revoked_access,
        mirror: directory.read_mirror_directory()?,
        mirror_owner,
        diverged_sources,
        damaged_files: sources.iter().flat_map(list_damaged_files).collect(),
        missing_files: directory.list_tls_paths().filter(|path| !path.exists()).collect(),
        replaced_directory,
    })
}

/// The hold is set before the database moves into place, so that no crash leaves an old one without it.
fn stage_database(source: &Source, is_complete: bool, staging_directory: &Path) -> anyhow::Result<RevokedAccess> {
    let (_lock, path) = (FileDisk::open(staging_directory)?, staging_directory.join(DATABASE_FILE));
    copy_file(&source.path.join(get_database_file()), &path)?;
    let treasury = Treasury::open(&path)?;
    Ok(match is_complete {
        // A mirror that was stopped while it was unreachable looks like a current one.
        true => LostTransfers::new(&treasury).hold_payouts().map(|()| RevokedAccess::default())?,
        false => RestoreHold::new(&treasury).begin_hold()?,
    })
}

/// Starts again with an empty database, after the office has lost its own and has no backup.
pub fn create_empty_treasury(directory: &OfficeDirectory) -> anyhow::Result<()> {
    let (_lock, path) = (directory.lock_secure_directory()?, directory.get_database_path());
    ensure!(!path.exists(), "{} exists; move it away first", path.display());
    Ok(RestoreHold::new(&directory.create_treasury()?).begin_hold().map(drop)?)
}
