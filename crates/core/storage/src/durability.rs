//! Makes files and directory entries durable, also after a process was killed or its fsync failed.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{self, Path};

const REWRITE_CHUNK_BYTES: u64 = 1 << 20;
/// Covers the pointer of a register.
const MAX_COMPARED_BYTES: u64 = 512;

/// Makes the contents of `path` and its directory entry durable. A pipe or a terminal needs neither.
pub fn sync_file(path: &Path) -> io::Result<()> {
    if !path.metadata()?.is_file() {
        return Ok(());
    }
    File::open(path)?.sync_all()?;
    sync_parent_directory(&path.canonicalize()?)
}

pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    path::absolute(path)?.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// Writes the contents of `path` over themselves, and syncs them. The caller must exclude other writers.
///
/// After a failed fsync Linux marks the unwritten pages clean. They stay readable, and only another write makes them
/// durable.
pub fn rewrite_file(path: &Path) -> io::Result<()> {
    let file = OpenOptions::new().read(true).write(true).open(path)?;
    let size = file.metadata()?.len();
    for offset in (0..size).step_by(REWRITE_CHUNK_BYTES as usize) {
        let mut bytes = vec![0; REWRITE_CHUNK_BYTES.min(size - offset) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        file.write_all_at(&bytes, offset)?;
    }
    file.sync_data()
}

/// Makes later reads of `path` return only durable bytes. It writes only what a failed fsync has left unwritten.
///
/// A small file keeps the contents that were readable, so no reader sees a register go back. A larger one returns to
/// what the medium holds, as after a power loss.
pub(crate) fn synchronize_page_cache(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_data()?;
    let cached_bytes = (file.metadata()?.len() <= MAX_COMPARED_BYTES).then(|| fs::read(path).ok()).flatten();
    evict_cached_pages(&file)?;
    if let Some(bytes) = cached_bytes.filter(|bytes| fs::read(path).ok().as_ref() != Some(bytes)) {
        let file = OpenOptions::new().write(true).open(path)?;
        file.write_all_at(&bytes, 0)?;
        file.sync_data()?;
    }
    Ok(())
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn evict_cached_pages(file: &File) -> io::Result<()> {
    Ok(nix::fcntl::posix_fadvise(file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
}

/// Apple's systems have no `posix_fadvise`.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn evict_cached_pages(_: &File) -> io::Result<()> {
    Ok(())
}

/// Creates `path` and its missing ancestors for the owner only. A new directory is durable only once its parent is
/// synced, and an empty one may be from a process that was killed before that.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    if path.read_dir()?.next().is_some() {
        return Ok(());
    }
    let (path, device) = (path.canonicalize()?, path.metadata()?.dev());
    for parent in path.ancestors().skip(1) {
        match File::open(parent) {
            // This user has created no entry in it.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
            Ok(parent) if parent.metadata()?.dev() != device => break,
            parent => parent?.sync_all()?,
        }
    }
    Ok(())
}
