//! Restores an office, on its own machine or a new one. It is no request, because it replaces the service's files.

use std::fs;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context as _, ensure};
use cowbridge_node::{load_identity, provision_identity};
use cowbridge_office::RecordRecovery;
use cowbridge_protocol::RecordNumber;
use cowbridge_runtime::FileFormat;
use cowbridge_storage::FileDisk;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{
    DatabaseVersion, Grant, HeldPayment, HeldPayments, LostTransfers, RestoreHold, Resumption, ReturnedGrants,
    RevokedAccess, Treasury, check_database,
};
use serde::{Deserialize, Serialize};

use crate::backup::{KEY_FILE, MANIFEST_FILE, Manifest, copy_file, get_database_file, hash_file};
use crate::directory::{DATA_DIRECTORY, DATABASE_FILE, SECURE_DIRECTORY, TREASURY_DIRECTORY, UNISSUED_DIRECTORY};
use crate::key_backup::decrypt_keys;
use crate::money::check_text;
use crate::{Command, Context, OfficeDirectory, Query};

/// Keeps sums of transfers within 64 bits.
const MAX_TRANSFER_MINOR: i64 = 100_000_000_000;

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
    /// When the restored ledger was copied.
    pub time: i64,
    pub is_key_restored: bool,
    pub is_treasury_restored: bool,
    /// Whether changes may be lost, so that some work waits for [`Resume`].
    pub is_held: bool,
    pub revoked_access: RevokedAccess,
    pub mirror: Option<PathBuf>,
    pub replaced_directory: PathBuf,
}

struct Source<'a> {
    path: &'a Path,
    manifest: Manifest,
    version: DatabaseVersion,
    is_mirror: bool,
}

fn verify_source(path: &Path) -> anyhow::Result<Source<'_>> {
    let manifest = Manifest::read(&path.join(MANIFEST_FILE)).context("this is not a complete backup")?;
    for (file, hash) in &manifest.files {
        let is_inside = file.components().all(|component| matches!(component, Component::Normal(_)));
        let file = path.join(file);
        ensure!(is_inside && hash_file(&file)? == *hash, "{} is damaged; nothing was restored", file.display());
    }
    let version = check_database(&path.join(get_database_file()))
        .with_context(|| format!("the database in {} is damaged, or in use by a running office", path.display()))?;
    let is_mirror = manifest.files.iter().all(|(file, _)| *file != get_database_file());
    Ok(Source { path, manifest, version, is_mirror })
}

/// Returns the source whose database replaces the office's own. A mirror supersedes every copy from before its last
/// restore, however many commits that has.
fn choose_database<'a>(sources: &'a [Source<'a>], own_version: Option<DatabaseVersion>) -> Option<&'a Source<'a>> {
    let mirrors = sources.iter().filter(|source| source.is_mirror);
    let min_restore_time = mirrors.filter_map(|source| source.version.restore_time).max();
    let candidates = sources.iter().filter(|source| source.version.restore_time >= min_restore_time);
    let newest = candidates.max_by_key(|source| (source.version.commit_count, source.is_mirror));
    newest.filter(|source| own_version.is_none_or(|own| source.version.commit_count > own.commit_count))
}

/// Deletes nothing: what it replaces moves to a new directory. It never replaces a database by an older one, unless that
/// database is damaged. An interrupted run can be repeated.
pub fn restore_office(directory: &OfficeDirectory, request: &Restore) -> anyhow::Result<RestoreReport> {
    let (target, secure_path) = (&directory.path, directory.path.join(SECURE_DIRECTORY));
    let locked_disk = secure_path.is_dir().then(|| directory.lock_secure_directory()).transpose()?;
    let sources = request.sources.iter().map(|path| verify_source(path)).collect::<Result<Vec<_>, _>>()?;
    let ledger = sources.iter().max_by_key(|source| source.manifest.time).context("no backup is given")?;
    let ((identity, unissued_keys), is_key_restored) = match locked_disk.as_ref().map(|disk| load_identity(disk)) {
        Some(Ok(identity)) => ((identity, Vec::new()), false),
        _ => {
            let key = fs::read(ledger.path.join(KEY_FILE)).context("neither the office nor this backup has the key")?;
            let passphrase = request.passphrase.as_ref().context("the office's key is lost; pass --passphrase-file")?;
            (decrypt_keys(&key, passphrase)?, true)
        }
    };
    for source in &sources {
        ensure!(source.manifest.network == identity.network, "{} is from another cooperative", source.path.display());
    }
    let database_path = directory.get_database_path();
    let own_version = match database_path.exists().then(|| check_database(&database_path)).transpose() {
        Err(_) if request.replaces_damaged_treasury => None,
        result => result.context("the office's treasury database is damaged; pass --replace-treasury")?,
    };
    let database = choose_database(&sources, own_version);
    // A mirror that an earlier restore left out lacks everything that was decided after that restore.
    let versions = sources.iter().map(|source| source.version).chain(own_version);
    let last_restore_time = versions.filter_map(|version| version.restore_time).max();
    let is_complete =
        database.is_some_and(|source| source.is_mirror && source.version.restore_time == last_restore_time);

    FileDisk::open(&target.join(UNISSUED_DIRECTORY))?;
    unissued_keys.iter().try_for_each(|key| directory.write_unissued_key(key))?;
    let replaced_directory = tempfile::Builder::new().prefix("replaced-").tempdir_in(target)?.keep();
    let move_aside = |name| match target.join(name).exists() {
        true => fs::rename(target.join(name), replaced_directory.join(name)),
        false => Ok(()),
    };
    move_aside(DATA_DIRECTORY)?;
    FileDisk::open(&target.join(DATA_DIRECTORY))?;
    for (file, _) in &ledger.manifest.files {
        if file != Path::new(KEY_FILE) && *file != get_database_file() && !target.join(file).exists() {
            copy_file(&ledger.path.join(file), &target.join(file))?;
        }
    }
    let mut revoked_access = RevokedAccess::default();
    if let Some(source) = database {
        let staging_directory = replaced_directory.join("staging");
        revoked_access = stage_database(source, is_complete, &staging_directory)?;
        if is_complete {
            directory.write_mirror_directory(Some(source.path))?;
        }
        move_aside(TREASURY_DIRECTORY)?;
        fs::rename(staging_directory, target.join(TREASURY_DIRECTORY))?;
    }
    if is_key_restored {
        move_aside(SECURE_DIRECTORY)?;
        provision_identity(&mut FileDisk::open(&secure_path)?, &identity)?;
    }
    fs::File::open(target)?.sync_all()?;
    Ok(RestoreReport {
        time: ledger.manifest.time,
        is_key_restored,
        is_treasury_restored: database.is_some(),
        is_held: database.is_some() && !is_complete,
        revoked_access,
        mirror: directory.read_mirror_directory()?,
        replaced_directory,
    })
}

/// The hold is set before the database moves into place, so that no crash leaves an old one without it.
fn stage_database(source: &Source, is_complete: bool, staging_directory: &Path) -> anyhow::Result<RevokedAccess> {
    let (_lock, path) = (FileDisk::open(staging_directory)?, staging_directory.join(DATABASE_FILE));
    copy_file(&source.path.join(get_database_file()), &path)?;
    Ok(if is_complete { RevokedAccess::default() } else { RestoreHold::new(&Treasury::open(&path)?).begin_hold()? })
}

/// Starts again with an empty database, after the office has lost its own and has no backup.
pub fn create_empty_treasury(directory: &OfficeDirectory) -> anyhow::Result<()> {
    let (_lock, path) = (directory.lock_secure_directory()?, directory.get_database_path());
    ensure!(!path.exists(), "{} exists; move it away first", path.display());
    Ok(RestoreHold::new(&directory.create_treasury()?).begin_hold().map(drop)?)
}

/// Ends the hold that follows a restore, except that on payment files.
#[derive(Default, Deserialize, Serialize)]
pub struct Resume {
    /// Whether grants that still have no payment become make-goods. Otherwise they are an error.
    pub writes_off_unmatched: bool,
}

impl Command for Resume {
    type Output = Resumption;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Resumption> {
        context.books.refresh_if_complete(context.time)?;
        let resumption = RestoreHold::new(&context.books.treasury).end_hold(
            &context.books.office,
            self.writes_off_unmatched,
            context.time,
        )?;
        if !context.is_dry_run {
            RecordRecovery::new(&mut context.books.office).accept_records(context.time)?;
            context.books.refresh_if_complete(context.time)?;
        }
        Ok(resumption)
    }
}

/// Books what a payment file that a restore has lost paid to one host or member. An amount of 0 undoes it.
#[derive(Deserialize, Serialize)]
pub struct RecordLostTransfer {
    pub file_id: String,
    pub holder: AccountHolder,
    pub amount_minor: i64,
}

impl Command for RecordLostTransfer {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let Self { file_id, holder, amount_minor } = self;
        check_text("file ID", &file_id)?;
        ensure!((0..=MAX_TRANSFER_MINOR).contains(&amount_minor), "amount_minor={amount_minor} is out of range");
        Ok(LostTransfers::new(&context.books.treasury).record_lost_transfer(
            file_id.trim(),
            holder,
            amount_minor,
            context.time,
        )?)
    }
}

/// Ends the hold on payment files that follows a restore.
#[derive(Deserialize, Serialize)]
pub struct ConfirmPayouts;

impl Command for ConfirmPayouts {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        Ok(LostTransfers::new(&context.books.treasury).confirm_payouts()?)
    }
}

/// Returns whether payment files wait for [`ConfirmPayouts`].
#[derive(Deserialize, Serialize)]
pub struct GetPayoutHold;

impl Query for GetPayoutHold {
    type Output = bool;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<bool> {
        Ok(LostTransfers::new(treasury).are_payouts_held()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListHeldPayments;

impl Query for ListHeldPayments {
    type Output = Vec<HeldPayment>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(treasury.read_atomically(|| HeldPayments::new(treasury).list_payments())?)
    }
}

/// Lets members collect held payments, which the treasurer has found to be neither credited nor cancelled.
#[derive(Deserialize, Serialize)]
pub struct ReleasePayments {
    pub references: Vec<String>,
}

impl Command for ReleasePayments {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let payments = HeldPayments::new(&context.books.treasury);
        Ok(self.references.iter().try_for_each(|reference| payments.release_payment(reference))?)
    }
}

/// Matches a returned grant to a payment that was imported again under another reference.
#[derive(Deserialize, Serialize)]
pub struct MatchGrant {
    pub record: RecordNumber,
    pub reference: String,
}

impl Command for MatchGrant {
    type Output = Grant;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Grant> {
        Ok(ReturnedGrants::new(&context.books.treasury).assign_grant(self.record, &self.reference, context.time)?)
    }
}
