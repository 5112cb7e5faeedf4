//! The files of the archive. It begins as one. A charger continues in further ones, so that it can delete the oldest.

use cowbridge_storage::frames::{encode_frame, read_next_frame};
use cowbridge_storage::{Disk, StorageError};

pub const ARCHIVE_FILE: &str = "archive";
/// The later files take these indexes from 1 on, and reuse them.
pub(super) const LATER_FILE_COUNT: u8 = 64;

/// 0 is [`ARCHIVE_FILE`].
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct FileIndex(pub u8);

impl FileIndex {
    pub fn format_name(self) -> String {
        if self.0 == 0 { ARCHIVE_FILE.into() } else { format!("{ARCHIVE_FILE}-{}", self.0) }
    }

    pub fn name_error(self, error: std::io::Error) -> StorageError {
        StorageError::from_io(&self.format_name(), error)
    }

    pub fn measure_bytes(self, disk: &dyn Disk) -> u64 {
        disk.get_size(&self.format_name()).unwrap_or(0)
    }
}

/// The files in use with their generations, oldest first. The node appends to the last.
pub(crate) struct ArchiveFiles(Vec<(u64, FileIndex)>);

impl ArchiveFiles {
    /// A later file starts with a frame that holds its generation. One with damage there counts as old.
    pub fn open(disk: &dyn Disk) -> Self {
        let read_generation = |index: FileIndex| {
            let payload = read_next_frame(disk, &index.format_name(), &mut 0).ok()??;
            Some(u64::from_le_bytes(payload.try_into().ok()?))
        };
        let later_files = (1..=LATER_FILE_COUNT).map(FileIndex).filter(|index| index.measure_bytes(disk) > 0);
        let mut files = Vec::from_iter(later_files.map(|index| (read_generation(index).unwrap_or(0), index)));
        if files.is_empty() || FileIndex(0).measure_bytes(disk) > 0 {
            files.push((0, FileIndex(0)));
        }
        files.sort_unstable();
        Self(files)
    }

    pub fn list_files(&self) -> impl ExactSizeIterator<Item = FileIndex> {
        self.0.iter().map(|&(_, index)| index)
    }

    pub fn get_current(&self) -> FileIndex {
        self.0[self.0.len() - 1].1
    }

    /// Continues in a new file, unless all indexes are in use.
    pub fn begin_file(&mut self, disk: &mut dyn Disk) -> Result<(), StorageError> {
        let is_free = |index: &FileIndex| self.list_files().all(|used| used != *index);
        let Some(index) = (1..=LATER_FILE_COUNT).map(FileIndex).find(is_free) else { return Ok(()) };
        let generation = self.0[self.0.len() - 1].0 + 1;
        let frame = encode_frame(&generation.to_le_bytes());
        disk.replace(&index.format_name(), &frame).map_err(|error| index.name_error(error))?;
        self.0.push((generation, index));
        Ok(())
    }

    /// Returns the space of a file that is not the current one to the file system.
    pub fn delete_file(&mut self, index: FileIndex, disk: &mut dyn Disk) -> Result<(), StorageError> {
        assert_ne!(index, self.get_current(), "the archive appends to this file");
        self.0.retain(|&(_, used)| used != index);
        disk.truncate(&index.format_name(), 0).map_err(|error| index.name_error(error))
    }
}
