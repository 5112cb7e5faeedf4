//! Restores an office, on its own machine or a new one. It is no request, because it replaces the service's files.

mod hold;

use std::cmp::Reverse;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, anyhow, ensure};
use cowbridge_node::{load_identity, provision_identity};
use cowbridge_runtime::write_atomically;
use cowbridge_storage::{Disk, FileDisk};
use cowbridge_treasury::{DatabaseCopy, LostTransfers, RestoreHold, RevokedAccess, Treasury};
use serde::Serialize;

pub use self::hold::*;
use crate::OfficeDirectory;
use crate::backup::{get_database_file, is_descendant};
use crate::directory::{DATABASE_FILE, SECURE_DIRECTORY, TREASURY_DIRECTORY, UNISSUED_DIRECTORY};
use crate::key_backup::{FileCipher, Secrets};
use crate::mirror_ledger::VOTE_GUARD_REGISTER;
use crate::restore_copies::{Original, find_manifest_name};
use crate::restore_files::{FileRestore, move_aside, move_durably};
pub use crate::restore_sources::SkippedSource;
use crate::restore_sources::{Source, choose_database};

/// In the office's directory, while a restore runs. It holds the decrypted sources.
const COPIES_DIRECTORY: &str = "restore-copies";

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
    /// The message of the alarm `backup_too_old`, if the resulting ledger lacks what chargers may have pruned.
    pub backup_too_old: Option<String>,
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
    /// Unusable sources that another one supersedes.
    pub skipped_sources: Vec<SkippedSource>,
    /// Files of the sources that were left out.
    pub damaged_files: Vec<PathBuf>,
    /// Files that `app.toml` names, and without which `office serve` does not start.
    pub missing_files: Vec<PathBuf>,
    pub replaced_directory: PathBuf,
}

/// The keys of `originals` can have different passphrases.
fn decrypt_secrets(originals: &[Original], passphrase: Option<&str>) -> anyhow::Result<Secrets> {
    let mut result = Err(anyhow!("neither the office nor a backup has an intact key"));
    for bytes in originals.iter().filter_map(Original::read_intact_key) {
        let passphrase = passphrase.context("the office's key is lost; pass --passphrase-file")?;
        result = result.or_else(|_| Secrets::decrypt_secrets(&bytes, passphrase));
    }
    result
}

/// Creates an empty directory for the copies of the sources. The result locks it, and deletes it when it is dropped.
fn create_copies_directory(path: &Path) -> anyhow::Result<impl Sized> {
    let lock = FileDisk::open(path)?;
    // A killed restore leaves its copies behind.
    path.read_dir()?.try_for_each(|entry| fs::remove_dir_all(entry?.path()))?;
    Ok(scopeguard::guard(lock, move |_lock| _ = fs::remove_dir_all(path)))
}

/// Deletes nothing: what it replaces moves to a new directory. It never replaces a database by an older one, unless that
/// database is damaged. An interrupted run can be repeated.
pub fn restore_office(directory: &OfficeDirectory, request: &Restore) -> anyhow::Result<RestoreReport> {
    let (target, secure_path) = (&directory.path, directory.path.join(SECURE_DIRECTORY));
    ensure!(
        find_manifest_name(target).is_none(),
        "{} is a backup or a mirror; pass the office's directory as --directory",
        target.display()
    );
    let locked_disk = secure_path.is_dir().then(|| directory.lock_secure_directory()).transpose()?;
    let (mut originals, mut failures) = (Vec::new(), Vec::new());
    for path in &request.sources {
        match Original::open(path) {
            Ok(original) => originals.push(original),
            Err(error) => failures.push(((path.as_path(), None), error)),
        }
    }
    if originals.is_empty() {
        return Err(failures.into_iter().next().map_or(anyhow!("no backup is given"), |(_, error)| error));
    }
    originals.sort_by_key(|original| Reverse(original.manifest.time));
    let (Secrets { identity, unissued_keys, app_files }, has_identity) =
        match locked_disk.as_ref().map(|disk| load_identity(disk)) {
            Some(Ok(identity)) => (Secrets { identity, unissued_keys: Vec::new(), app_files: Vec::new() }, true),
            _ => (decrypt_secrets(&originals, request.passphrase.as_deref())?, false),
        };
    for Original { path, manifest, .. } in &originals {
        ensure!(manifest.network == identity.network, "{} is from another cooperative", path.display());
    }
    let (copies_path, cipher, mut sources) = (target.join(COPIES_DIRECTORY), FileCipher::new(&identity), Vec::new());
    let _copies_directory = create_copies_directory(&copies_path)?;
    for (index, original) in originals.iter().enumerate() {
        match original.copy_to(copies_path.join(index.to_string()), &cipher) {
            Ok(source) => sources.push(source),
            Err(error) => failures.push(((original.path, Some(&original.manifest)), error)),
        }
    }
    let skip_source = |(source, error)| SkippedSource::skip_if_superseded(source, error, &sources);
    let skipped_sources = failures.into_iter().map(skip_source).collect::<Result<_, _>>()?;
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
    let ledger_time = files.restore_ledger(&replaced_directory)?;
    files.restore_settings(&replaced_directory)?;
    for (file, bytes) in app_files.iter().filter(|(file, _)| is_descendant(file) && !target.join(file).exists()) {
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
        let staging_directory = replaced_directory.join("staging-secure");
        let mut secure_disk = FileDisk::open(&staging_directory)?;
        provision_identity(&mut secure_disk, &identity)?;
        // The treasury has booked what was final for a copy of its own history.
        let related_sources = sources.iter().filter(|source| !diverged_sources.iter().any(|it| it == source.path));
        let vote_guards = related_sources.filter_map(|it| Some((it.ledger.as_ref()?.1, it.vote_guard.as_ref()?)));
        if let Some((_, vote_guard)) = vote_guards.min_by_key(|&(time, _)| Reverse(time)) {
            secure_disk.write_register(VOTE_GUARD_REGISTER, vote_guard)?;
        }
        move_aside(target, SECURE_DIRECTORY, &replaced_directory)?;
        fs::rename(staging_directory, &secure_path)?;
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
        time: ledger_time.unwrap_or(sources[0].manifest.time),
        is_ledger_restored: ledger_time.is_some(),
        backup_too_old: files.find_watermark_alarm(&treasury)?.map(|alarm| alarm.message),
        is_key_restored,
        is_treasury_restored: database.is_some(),
        last_change_time,
        is_held: RestoreHold::new(&treasury).load_payment_hold()?.is_active(),
        are_payouts_held: LostTransfers::new(&treasury).are_payouts_held()?,
        revoked_access,
        mirror: directory.read_mirror_directory()?,
        mirror_owner,
        diverged_sources,
        skipped_sources,
        damaged_files: sources.iter().flat_map(list_damaged_files).collect(),
        missing_files: directory.list_tls_paths().filter(|path| !path.exists()).collect(),
        replaced_directory,
    })
}

/// The hold is set before the database moves into place, so that no crash leaves an old one without it.
fn stage_database(source: &Source, is_complete: bool, staging_directory: &Path) -> anyhow::Result<RevokedAccess> {
    let (_lock, path) = (FileDisk::open(staging_directory)?, staging_directory.join(DATABASE_FILE));
    move_durably(&source.directory.join(get_database_file()), &path)?;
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
