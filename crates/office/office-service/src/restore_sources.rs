//! The backups and mirrors that a restore is given, and the choice among them and the office's own files.

use std::cmp::Ordering;
use std::path::{Path, PathBuf};

use anyhow::bail;
use cowbridge_treasury::DatabaseCopy;
use itertools::Itertools;
use jiff::Timestamp;
use serde::Serialize;

use crate::backup::Manifest;

/// The checked and decrypted copy of a backup or a mirror.
pub(crate) struct Source<'a> {
    /// That of the original.
    pub path: &'a Path,
    /// Holds the intact files, under their plain paths.
    pub directory: PathBuf,
    pub manifest: &'a Manifest,
    pub database: DatabaseCopy,
    /// The copy of the data directory and its time, if it is intact.
    pub ledger: Option<(PathBuf, i64)>,
    /// The ballots that belong to `ledger`.
    pub vote_guard: Option<Vec<u8>>,
    /// Whether it is a mirror that an office has activated, and none has marked as stopped.
    pub is_mirror: bool,
    /// Relative to `path`. They do not have their stored hash.
    pub damaged_files: Vec<PathBuf>,
}

/// A named source whose manifest or database is unusable.
#[derive(Debug, Serialize)]
pub struct SkippedSource {
    pub path: PathBuf,
    pub reason: String,
}

impl SkippedSource {
    /// Fails with `error`, unless one of `sources` is at least as new as the source at `path` can be. `manifest` is that
    /// source's own, if it is readable. Otherwise only a mirror in use is new enough.
    pub(crate) fn skip_if_superseded(
        (path, manifest): (&Path, Option<&Manifest>),
        error: anyhow::Error,
        sources: &[Source],
    ) -> anyhow::Result<Self> {
        let is_as_new = |source: &Source| match manifest {
            Some(backup) if backup.has_database() => {
                source.manifest.time >= backup.time || source.database.find_last_change_time() >= Some(backup.time)
            }
            Some(mirror) => source.is_mirror && source.manifest.time > mirror.time,
            None => source.is_mirror,
        };
        match sources {
            [] => bail!("{error:#}; nothing was restored"),
            _ if sources.iter().any(is_as_new) => Ok(Self { path: path.into(), reason: format!("{error:#}") }),
            _ => bail!(
                "{error:#}; nothing was restored, because {} may have changes that the other sources lack. If it cannot \
                 be repaired, leave it out, and enter those changes again",
                path.display()
            ),
        }
    }
}

/// Returns the path of the newest intact copy of `file`. `sources` are sorted from the newest to the oldest.
pub(crate) fn find_intact_file(sources: &[Source], file: &Path) -> Option<PathBuf> {
    sources.iter().map(|source| source.directory.join(file)).find(|path| path.exists())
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
