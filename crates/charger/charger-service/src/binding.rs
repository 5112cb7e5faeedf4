//! Tells a secure directory from a copy of its files.
//!
//! The file `binding` holds its own inode number and creation time, which no copy preserves. Each start replaces it by a
//! new file, so an older version that is written over it does not match either. An image of the whole disk does match.
//! A move to another file system looks like a copy, until the technician confirms it.
//!
//! A backup from the current run has the current `binding`. So a running charger also keeps an empty *counter file*, and
//! renames it after each write of a guard. Its name identifies the binding and the counter file itself. Copying a backup
//! back creates another file under the earlier name, which that name does not identify.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use cowbridge_runtime::{PortableFile, RuntimeError};
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

const BINDING_FILE: &str = "binding";
const STAGING_FILE: &str = "binding.new";
const COUNTER_FILE_PREFIX: &str = "binding-";
/// Several times the number of a charger's files.
const SKIPPED_INODE_COUNT: usize = 256;

#[derive(Deserialize, Serialize)]
struct FileId {
    inode: u64,
    /// Since the Unix epoch. Not every file system and kernel reports it.
    creation_time: Option<Duration>,
}

#[derive(Deserialize, Serialize)]
struct BindingFile {
    id: FileId,
    stage: Stage,
}

#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Stage {
    Installation,
    /// The charger has started on this directory.
    Service,
}

impl PortableFile for BindingFile {
    const KIND: &'static str = "binding";
    const VERSION: u16 = 1;
}

impl From<Metadata> for FileId {
    fn from(metadata: Metadata) -> Self {
        let creation_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self { inode: metadata.ino(), creation_time }
    }
}

impl FileId {
    fn format_for_name(&self) -> String {
        format!("{:x}_{:x}-", self.inode, self.creation_time.unwrap_or_default().as_nanos())
    }
}

#[derive(Eq, PartialEq)]
pub(crate) enum Binding {
    /// The directory is empty, or was installed by a release before 0.3.0.
    Absent,
    Original,
    /// A damaged file counts as a copy from [`Stage::Service`].
    Copy(Stage),
}

pub(crate) fn read_binding(secure_directory: &Path) -> Result<Binding, RuntimeError> {
    let path = secure_directory.join(BINDING_FILE);
    let actual = match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Binding::Absent),
        metadata => FileId::from(metadata.map_err(RuntimeError::from_io(&path))?),
    };
    let bytes = fs::read(&path).map_err(RuntimeError::from_io(&path))?;
    let Ok(BindingFile { id: stored, stage }) = BindingFile::decode_file(&bytes) else {
        return Ok(Binding::Copy(Stage::Service));
    };
    let is_same_time = stored.creation_time.zip(actual.creation_time).is_none_or(|(stored, actual)| stored == actual);
    if stored.inode != actual.inode || !is_same_time {
        return Ok(Binding::Copy(stage));
    }
    let is_restored =
        has_copied_counter_file(secure_directory, &actual).map_err(RuntimeError::from_io(secure_directory))?;
    Ok(if is_restored { Binding::Copy(Stage::Service) } else { Binding::Original })
}

/// The counter files of another binding do not count: a start or a confirmation has replaced it since.
fn has_copied_counter_file(secure_directory: &Path, binding: &FileId) -> io::Result<bool> {
    let prefix = format!("{COUNTER_FILE_PREFIX}{}", binding.format_for_name());
    for entry in secure_directory.read_dir()? {
        let entry = entry?;
        // A running charger may have renamed the file.
        if let Some(suffix) = entry.file_name().to_string_lossy().strip_prefix(&prefix)
            && entry.metadata().is_ok_and(|metadata| !suffix.starts_with(&FileId::from(metadata).format_for_name()))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Replaces the counter files by one that `disk` renames. `disk` is the secure directory, which must be an original.
pub(crate) fn start_counter_file(secure_directory: &Path, disk: &mut FileDisk) -> Result<(), RuntimeError> {
    let prefix = count_skipped_inodes(secure_directory)
        .and_then(|skipped_count| replace_counter_files(secure_directory, skipped_count))
        .map_err(RuntimeError::from_io(secure_directory))?;
    if let Some(prefix) = prefix {
        disk.count_writes_in_name(prefix);
    }
    Ok(())
}

/// Returns the new file's name without its count, or `None` if the directory has no binding.
fn replace_counter_files(secure_directory: &Path, skipped_count: usize) -> io::Result<Option<String>> {
    let binding = match secure_directory.join(BINDING_FILE).metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        metadata => FileId::from(metadata?),
    };
    for entry in secure_directory.read_dir()? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(COUNTER_FILE_PREFIX) {
            fs::remove_file(entry.path())?;
        }
    }
    let staging_path = secure_directory.join(STAGING_FILE);
    let id = FileId::from(create_after_free_inodes(&staging_path, skipped_count)?.metadata()?);
    let prefix = format!("{COUNTER_FILE_PREFIX}{}{}", binding.format_for_name(), id.format_for_name());
    fs::rename(staging_path, secure_directory.join(format!("{prefix}0")))?;
    Ok(Some(prefix))
}

/// The caller must hold the directory's lock.
pub(crate) fn write_binding(secure_directory: &Path, stage: Stage) -> Result<(), RuntimeError> {
    let (path, staging_path) = (secure_directory.join(BINDING_FILE), secure_directory.join(STAGING_FILE));
    let replace_file = || -> io::Result<()> {
        let mut file = create_after_free_inodes(&staging_path, count_skipped_inodes(secure_directory)?)?;
        file.write_all(&BindingFile { id: file.metadata()?.into(), stage }.encode_file())?;
        file.sync_all()?;
        fs::rename(&staging_path, &path)?;
        File::open(secure_directory)?.sync_all()
    };
    replace_file().map_err(RuntimeError::from_io(&path))
}

fn count_skipped_inodes(directory: &Path) -> io::Result<usize> {
    Ok(if directory.metadata()?.created().is_ok() { 0 } else { SKIPPED_INODE_COUNT })
}

/// Without creation times only the inode number tells a file from its copy, and ext4 assigns the lowest free one. So a
/// backup that replaces the deleted directory gets the same numbers, unless `skipped_count` lower ones are free.
fn create_after_free_inodes(path: &Path, skipped_count: usize) -> io::Result<File> {
    let directory = path.parent().unwrap_or(path);
    let _skipped = (0..skipped_count).map(|_| tempfile::tempfile_in(directory)).collect::<io::Result<Vec<_>>>()?;
    File::create(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIAL_COUNT: usize = 20;

    /// `create_file` returns a file in the given directory. Other processes free inodes too, so a single trial can reuse one.
    fn assert_inode_is_rarely_reused(create_file: impl Fn(&Path) -> std::path::PathBuf) {
        let is_reused = |_: &usize| {
            let directory = tempfile::tempdir().unwrap();
            let path = create_file(directory.path());
            let inode = path.metadata().unwrap().ino();
            fs::remove_file(&path).unwrap();
            File::create(&path).unwrap().metadata().unwrap().ino() == inode
        };
        let reuse_count = (0..TRIAL_COUNT).filter(is_reused).count();
        assert!(reuse_count < TRIAL_COUNT / 2, "reuse_count={reuse_count} of {TRIAL_COUNT}");
    }

    #[test]
    fn restored_file_does_not_get_the_inode_of_the_deleted_binding() {
        assert_inode_is_rarely_reused(|directory| {
            create_after_free_inodes(&directory.join(BINDING_FILE), SKIPPED_INODE_COUNT).unwrap();
            directory.join(BINDING_FILE)
        });
    }

    #[test]
    fn restored_file_does_not_get_the_inode_of_the_deleted_counter_file() {
        assert_inode_is_rarely_reused(|directory| {
            write_binding(directory, Stage::Service).unwrap();
            let prefix = replace_counter_files(directory, SKIPPED_INODE_COUNT).unwrap().unwrap();
            directory.join(format!("{prefix}0"))
        });
    }
}
