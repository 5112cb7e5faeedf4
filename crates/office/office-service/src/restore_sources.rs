//! The backups and mirrors that a restore is given, and the choice among them and the office's own files.

use std::cmp::Ordering;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cowbridge_runtime::FileFormat;
use cowbridge_treasury::DatabaseCopy;
use itertools::Itertools;
use jiff::Timestamp;

use crate::backup::{MANIFEST_FILE, Manifest, get_database_file, hash_file, is_descendant};
use crate::directory::DATA_DIRECTORY;
use crate::mirror::{PENDING_MANIFEST_FILE, STOPPED_MANIFEST_FILE, read_stopped_hash};

pub(crate) struct Source<'a> {
    pub path: &'a Path,
    pub manifest: Manifest,
    pub database: DatabaseCopy,
    /// Whether it is a mirror that an office has activated, and none has marked as stopped.
    pub is_mirror: bool,
    /// Relative to `path`. They do not have the manifest's hash.
    pub damaged_files: Vec<PathBuf>,
}

impl<'a> Source<'a> {
    /// Fails if the manifest or the database is damaged. Any other file may be intact elsewhere.
    pub fn open(path: &'a Path) -> anyhow::Result<Self> {
        let unused_name =
            [STOPPED_MANIFEST_FILE, PENDING_MANIFEST_FILE].into_iter().find(|name| path.join(name).exists());
        let manifest_path = path.join(unused_name.unwrap_or(MANIFEST_FILE));
        let manifest = Manifest::read(&manifest_path).context("this is not a complete backup")?;
        let (database_path, mut damaged_files) = (path.join(get_database_file()), Vec::new());
        let has_hash = |file_path: &Path, hash| hash_file(file_path).is_ok_and(|it| it == hash);
        let describe_damage = |file_path: &Path| format!("{} is damaged; nothing was restored", file_path.display());
        let mut manifest_hash = None;
        for (file, hash) in &manifest.files {
            ensure!(is_descendant(file), describe_damage(&path.join(file)));
            if *file == get_database_file() {
                // Each stop by release 0.3.0 has appended one.
                manifest_hash = Some(*hash);
            } else if !has_hash(&path.join(file), *hash) {
                damaged_files.push(file.clone());
            }
        }
        let is_intact = match read_stopped_hash(path)? {
            Some(hash) => has_hash(&database_path, hash),
            None => manifest_hash.is_none_or(|hash| {
                has_hash(&database_path, hash) || has_later_commit(&database_path, &manifest_path).unwrap_or(false)
            }),
        };
        ensure!(is_intact, describe_damage(&database_path));
        let database = DatabaseCopy::open(&database_path)
            .with_context(|| format!("the database in {} is damaged, or in use by a running office", path.display()))?;
        Ok(Self {
            path,
            is_mirror: unused_name.is_none() && !manifest.has_database(),
            manifest,
            database,
            damaged_files,
        })
    }

    pub fn list_intact_files(&self) -> impl Iterator<Item = &PathBuf> {
        self.manifest.files.iter().map(|(file, _)| file).filter(|file| !self.damaged_files.contains(file))
    }

    pub fn has_intact_ledger(&self) -> bool {
        !self.damaged_files.iter().any(|file| file.starts_with(DATA_DIRECTORY))
    }
}

/// Returns whether the database has a commit from after the manifest was written: release 0.3.0 could hash the database
/// of a mirror that stayed in use. Each commit truncates the rollback journal. A copy of the directory may reorder the
/// modification times, so the database's own time of its last change must agree.
fn has_later_commit(database_path: &Path, manifest_path: &Path) -> anyhow::Result<bool> {
    let manifest_time = manifest_path.metadata()?.modified()?;
    Ok(database_path.with_extension("sqlite-journal").metadata()?.modified()? > manifest_time
        && DatabaseCopy::open(database_path)?.find_last_change_time()
            >= Some(Timestamp::try_from(manifest_time)?.as_second()))
}

/// Returns the path of the newest intact copy of `file`. `sources` are sorted from the newest to the oldest.
pub(crate) fn find_intact_file(sources: &[Source], file: &Path) -> Option<PathBuf> {
    let source = sources.iter().find(|source| source.list_intact_files().contains(&file.to_owned()))?;
    Some(source.path.join(file))
}

/// Returns the source whose database replaces the office's `own`, or `None` if that supersedes them all.
pub(crate) fn choose_database<'a>(
    sources: &'a [Source<'a>],
    own: Option<&DatabaseCopy>,
) -> anyhow::Result<Option<&'a Source<'a>>> {
    let copies = || sources.iter().map(|source| &source.database).chain(own);
    let is_newest =
        |copy: &DatabaseCopy| copies().map(|other| copy.can_supersede(other)).fold_ok(true, |all, it| all && it);
    let may_be_rehearsal = |own: &DatabaseCopy| {
        let is_backed_up = sources
            .iter()
            .map(|source| source.database.shares_last_restore(own))
            .fold_ok(false, |any, it| any || it)?;
        copies().map(|other| own.may_be_rehearsal(other, is_backed_up)).fold_ok(false, |any, it| any || it)
    };
    let mut newest = None;
    for source in sources.iter().sorted_by_key(|source| source.is_mirror) {
        newest = is_newest(&source.database)?.then_some(source).or(newest);
    }
    match (own, newest) {
        // A restored backup differs from an equally new mirror only by its hold, which the mirror makes unnecessary.
        (Some(own), Some(source)) if source.database.compare_history(own)? == Some(Ordering::Equal) => {
            Ok((source.is_mirror && own.is_held() && !source.database.is_held()).then_some(source))
        }
        (_, Some(source)) => Ok(Some(source)),
        (Some(own), None) if is_newest(own)? && !may_be_rehearsal(own)? => Ok(None),
        _ => {
            let names = sources.iter().map(|source| source.path.display().to_string());
            let mut descriptions = names.chain(["the office's own".into()]).zip(copies()).map(|(name, copy)| {
                let time = Timestamp::from_second(copy.find_last_change_time().unwrap_or(0)).unwrap_or_default();
                format!("{name} (last changed at {time})")
            });
            bail!(
                "these treasury databases have different histories, and none is clearly the newest: {}; nothing was \
                 restored. Name only the right one, and move the office's `treasury` directory away unless it is right",
                descriptions.join(", ")
            )
        }
    }
}
