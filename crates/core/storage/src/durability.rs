//! Makes files and directory entries durable, also after a process was killed or its fsync failed.

use std::fs::{DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{self, Path};

const REWRITE_CHUNK_BYTES: u64 = 1 << 20;
/// An append is synced once this many bytes are not, so only a file's last this many can lack durability.
pub(crate) const MAX_UNSYNCED_BYTES: usize = 1 << 20;
/// The alignment of a direct read. It is a multiple of the sector size of disks and memory cards.
const BLOCK_BYTES: usize = 4_096;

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

/// Makes what `path` reads as durable. It writes only the blocks that a failed fsync has left unwritten, so a power loss
/// meanwhile damages nothing that was durable.
pub(crate) fn synchronize_page_cache(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_data()?;
    let size = file.metadata()?.len();
    let start = size.saturating_sub(MAX_UNSYNCED_BYTES as u64) / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
    let read_block = |offset: u64| {
        let mut bytes = vec![0; (size - offset).min(BLOCK_BYTES as u64) as usize];
        // Whoever needs an unreadable block reports it.
        file.read_exact_at(&mut bytes, offset).ok().map(|()| (offset, bytes))
    };
    let mut blocks = Vec::from_iter((start..size).step_by(BLOCK_BYTES).filter_map(read_block));
    let medium = open_medium(&file, path)?;
    let is_durable = |offset, bytes: &[u8]| medium.as_ref().is_some_and(|medium| has_bytes_at(medium, offset, bytes));
    // One read suffices unless an fsync has failed.
    if blocks.is_empty() || is_durable(start, &Vec::from_iter(blocks.iter().map(|(_, bytes)| &bytes[..])).concat()) {
        return Ok(());
    }
    blocks.retain(|(offset, bytes)| !is_durable(*offset, bytes));
    if !blocks.is_empty() {
        let file = OpenOptions::new().write(true).open(path)?;
        blocks.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
        file.sync_data()?;
    }
    Ok(())
}

/// `offset` must be a multiple of `BLOCK_BYTES`.
fn has_bytes_at(medium: &File, offset: u64, bytes: &[u8]) -> bool {
    let length = bytes.len().next_multiple_of(BLOCK_BYTES);
    let mut storage = vec![0; length + BLOCK_BYTES];
    let padding = storage.as_ptr().align_offset(BLOCK_BYTES);
    let buffer = &mut storage[padding..padding + length];
    medium.read_at(buffer, offset).is_ok_and(|byte_count| buffer[..byte_count].starts_with(bytes))
}

/// Opens `file` again, for reads that bypass the page cache. Returns `None` if its file system has none.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn open_medium(file: &File, path: &Path) -> io::Result<Option<File>> {
    use std::os::unix::fs::OpenOptionsExt;

    use nix::fcntl::{OFlag, PosixFadviseAdvice, posix_fadvise};

    // Only advice. It serves file systems that answer a direct read from the cache, as ext4 does with `data=journal`.
    posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    match OpenOptions::new().read(true).custom_flags(OFlag::O_DIRECT.bits()).open(path) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(None),
        result => result.map(Some),
    }
}

/// Apple's systems have no `O_DIRECT`, so their cache is trusted.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn open_medium(file: &File, _: &Path) -> io::Result<Option<File>> {
    file.try_clone().map(Some)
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
