//! A directory on a POSIX file system.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::durability::{MAX_UNSYNCED_BYTES, create_directory, synchronize_page_cache};
use crate::read_ahead::ReadAhead;
use crate::register::{MAX_RETAINED_SLOT_BYTES, Pointer, TRAILER_BYTES, decode_trailer, encode_slot, format_slot_file};
use crate::{Disk, FileReader, check_range, is_unreadable_sector};

/// Staging file of [`Disk::replace`]. One name suffices, because there is one writer; a leftover is overwritten.
const STAGING_FILE: &str = ".staging";

/// A file stays open only from an append to its sync, so a process can hold thousands of disks, and a reader sees replacements.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// The open directory, which holds the exclusive lock. `None` if the disk is read-only.
    locked_directory: Option<File>,
    /// A forked child shares the lock, and must not release it.
    opener_process_id: u32,
    /// Files whose directory entry is known to be durable.
    linked_files: BTreeSet<String>,
    /// The descriptor of each file with unsynced appends, and their byte count. Linux reports a failed writeback reliably
    /// only to a descriptor that has been open since the write.
    unsynced_files: BTreeMap<String, (File, usize)>,
    /// Files whose fsync has failed. Linux then marks the unwritten pages clean, and a second fsync would falsely report
    /// success, so such a file can only be emptied or replaced.
    failed_files: BTreeSet<String>,
    /// No file can be created or renamed durably any more.
    has_directory_sync_failed: bool,
    /// The prefix and the number of the file that [`Self::count_writes_in_name`] renames.
    counter_file: Option<(String, u64)>,
    written_bytes: u64,
}

impl FileDisk {
    /// Creates the directory if necessary, and locks it until the disk is dropped.
    ///
    /// Everything readable afterwards is durable, even if an earlier process was killed or its fsync failed.
    pub fn open(path: &Path) -> io::Result<Self> {
        let open_disk = || {
            let mut disk = Self::new(path, Some(lock_directory(path)?));
            disk.recover_files().map(|()| disk)
        };
        open_disk().map_err(|error| add_directory_context(path, error))
    }

    /// Opens an existing directory without locking it. Mutating operations fail.
    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        fs::read_dir(path).map_err(|error| add_directory_context(path, error))?;
        Ok(Self::new(path, None))
    }

    /// Renames the file `{prefix}0` to `{prefix}1`, and so on, after each write of a register. A copy of the directory
    /// thus has a name that the directory no longer has after the next write. The rename is not synced.
    pub fn count_writes_in_name(&mut self, prefix: String) {
        self.counter_file = Some((prefix, 0));
    }

    fn new(path: &Path, locked_directory: Option<File>) -> Self {
        Self {
            path: path.to_owned(),
            locked_directory,
            opener_process_id: std::process::id(),
            linked_files: BTreeSet::new(),
            unsynced_files: BTreeMap::new(),
            failed_files: BTreeSet::new(),
            has_directory_sync_failed: false,
            counter_file: None,
            written_bytes: 0,
        }
    }

    fn recover_files(&mut self) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                synchronize_page_cache(&entry.path())?;
                self.linked_files.extend(entry.file_name().into_string());
            }
        }
        self.sync_directory()?;
        for register in
            Vec::from_iter(self.linked_files.iter().filter_map(|file| Some(file.strip_suffix(".1")?.to_owned())))
        {
            // Reads do not depend on the repair, and the next write repeats it.
            _ = self.repair_pointer(&register);
        }
        Ok(())
    }

    fn get_writable_directory(&self) -> io::Result<&File> {
        self.locked_directory.as_ref().ok_or_else(|| {
            io::Error::new(ErrorKind::PermissionDenied, format!("directory {} is open read-only", self.path.display()))
        })
    }

    /// Returns the directory, if it can be synced.
    fn get_syncable_directory(&self) -> io::Result<&File> {
        match self.has_directory_sync_failed {
            true => Err(report_failed_sync(&self.path)),
            false => self.get_writable_directory(),
        }
    }

    fn require_writable_file(&self, file: &str) -> io::Result<()> {
        self.get_writable_directory()?;
        if self.failed_files.contains(file) { Err(report_failed_sync(&self.path.join(file))) } else { Ok(()) }
    }

    fn open_for_append(&self, file: &str) -> io::Result<File> {
        self.require_writable_file(file)?;
        OpenOptions::new().append(true).create(true).mode(0o600).open(self.path.join(file))
    }

    /// Returns the descriptor that must sync `file`, and its count of unsynced bytes.
    fn take_append_handle(&mut self, file: &str) -> io::Result<(File, usize)> {
        self.unsynced_files.remove(file).map_or_else(|| Ok((self.open_for_append(file)?, 0)), Ok)
    }

    /// Runs `change` on the descriptor that stays open until `file` is synced, even if `change` fails.
    fn change_unsynced<T>(
        &mut self,
        file: &str,
        change: impl FnOnce(&mut File, &mut usize) -> io::Result<T>,
    ) -> io::Result<T> {
        let entry = self.take_append_handle(file)?;
        let (handle, unsynced_bytes) = self.unsynced_files.entry(file.to_owned()).or_insert(entry);
        change(handle, unsynced_bytes)
    }

    /// Overwrites the start of `file` durably.
    fn overwrite_start(&mut self, file: &str, bytes: &[u8]) -> io::Result<()> {
        self.require_writable_file(file)?;
        let mut options = OpenOptions::new();
        let handle = options.write(true).create(true).truncate(false).mode(0o600).open(self.path.join(file))?;
        // A reader in another process holds a shared lock on the pointer until it has read the slot.
        handle.lock()?;
        handle.write_all_at(bytes, 0)?;
        self.sync_handle(file, &handle)
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.get_syncable_directory()?.sync_all().inspect_err(|_| self.has_directory_sync_failed = true)
    }

    fn sync_handle(&mut self, file: &str, handle: &File) -> io::Result<()> {
        handle.sync_data().inspect_err(|_| _ = self.failed_files.insert(file.to_owned()))?;
        if !self.linked_files.contains(file) {
            self.sync_directory()?;
            self.linked_files.insert(file.to_owned());
        }
        Ok(())
    }

    fn open_pointer(&self, register: &str) -> io::Result<Option<File>> {
        default_if_missing(File::open(self.path.join(register)).map(Some))
    }

    fn recover_pointer(&self, register: &str) -> io::Result<Option<Pointer>> {
        let [first, second] =
            [false, true].map(|is_second_slot| self.read(&format_slot_file(register, is_second_slot)));
        Ok(Pointer::recover_from(&[first?, second?]))
    }

    /// Returns the pointer, after replacing it if it is damaged. Returns `None` if the register has no value to protect.
    fn repair_pointer(&mut self, register: &str) -> io::Result<Option<Pointer>> {
        match self.open_pointer(register)?.as_ref().map(Pointer::read_from).transpose() {
            Err(error) if is_damage(&error) => {
                let pointer = self.recover_pointer(register)?;
                pointer.map_or(Ok(()), |pointer| self.replace(register, &pointer.encode())).map(|()| pointer)
            }
            result => result,
        }
    }

    /// Returns the generation that follows the slot of `pointer`, or `None` if that slot cannot be read now.
    fn find_next_generation(&self, register: &str, pointer: Pointer) -> Option<u64> {
        match self.read_at(&pointer.get_slot_file(register), pointer.length, TRAILER_BYTES) {
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => None,
            trailer => {
                Some(trailer.ok().and_then(|it| decode_trailer(&it)).map_or(0, |(generation, _)| generation + 1))
            }
        }
    }

    fn write_next_slot(&mut self, register: &str, bytes: &[u8]) -> io::Result<()> {
        // After a failed fsync of the pointer, the medium may still name the slot that would be overwritten.
        self.require_writable_file(register)?;
        let previous = self.repair_pointer(register)?;
        let is_second_slot = previous.is_some_and(|previous| !previous.is_second_slot);
        let pointer = Pointer { is_second_slot, length: bytes.len() as u64 };
        let generation = previous.map_or(Some(0), |previous| self.find_next_generation(register, previous));
        let second_slot = format_slot_file(register, true);
        if previous.is_none() && self.get_size(&second_slot)? > 0 {
            // Its generation would exceed the new one.
            self.truncate(&second_slot, 0)?;
        }
        self.overwrite_start(&pointer.get_slot_file(register), &encode_slot(bytes, generation))?;
        self.written_bytes += pointer.length;
        // Creating a file in place is not atomic.
        let Some(previous) = previous else { return self.replace(register, &pointer.encode()) };
        self.overwrite_start(register, &pointer.encode())?;
        self.written_bytes += pointer.encode().len() as u64;
        if previous.length > MAX_RETAINED_SLOT_BYTES {
            self.truncate(&previous.get_slot_file(register), 0)?;
        }
        Ok(())
    }

    fn read_current_slot(&self, register: &str) -> io::Result<Vec<u8>> {
        let Some(handle) = self.open_pointer(register)? else { return Ok(Vec::new()) };
        handle.lock_shared()?;
        let pointer = match Pointer::read_from(&handle) {
            Err(error) if is_damage(&error) => self.recover_pointer(register)?.ok_or(error)?,
            pointer => pointer?,
        };
        self.read_at(&pointer.get_slot_file(register), 0, pointer.length as usize)
    }
}

impl Disk for FileDisk {
    fn read(&self, file: &str) -> io::Result<Vec<u8>> {
        default_if_missing(fs::read(self.path.join(file)))
    }

    fn read_at(&self, file: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        check_range(file, offset, length, self.get_size(file)?)?;
        let mut bytes = vec![0; length];
        if length > 0 {
            File::open(self.path.join(file))?.read_exact_at(&mut bytes, offset)?;
        }
        Ok(bytes)
    }

    fn open_reader(&self, file: &str) -> io::Result<FileReader> {
        let reader = RefCell::new(ReadAhead::new(File::open(self.path.join(file))?));
        Ok(Box::new(move |offset, length| reader.borrow_mut().read_at(offset, length)))
    }

    fn get_size(&self, file: &str) -> io::Result<u64> {
        default_if_missing(fs::metadata(self.path.join(file)).map(|metadata| metadata.len()))
    }

    fn append(&mut self, file: &str, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.change_unsynced(file, |handle, _| Ok(handle.metadata()?.len()))?;
        for chunk in bytes.chunks(MAX_UNSYNCED_BYTES) {
            if self.unsynced_files[file].1 + chunk.len() > MAX_UNSYNCED_BYTES {
                self.sync(file)?;
            }
            self.change_unsynced(file, |handle, unsynced_bytes| {
                *unsynced_bytes += chunk.len();
                handle.write_all(chunk)
            })?;
        }
        self.written_bytes += bytes.len() as u64;
        Ok(offset)
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        let (handle, _) = self.take_append_handle(file)?;
        self.sync_handle(file, &handle)
    }

    fn truncate(&mut self, file: &str, length: u64) -> io::Result<()> {
        if length == 0 && self.failed_files.contains(file) {
            OpenOptions::new().write(true).open(self.path.join(file))?.set_len(0)?;
            self.failed_files.remove(file);
            // The failure may have been that of its directory entry.
            self.linked_files.remove(file);
        }
        self.change_unsynced(file, |handle, _| handle.set_len(length.min(handle.metadata()?.len())))?;
        self.sync(file)
    }

    fn replace(&mut self, file: &str, bytes: &[u8]) -> io::Result<()> {
        let mut staging = self.open_for_append(STAGING_FILE)?;
        staging.set_len(0)?;
        staging.write_all(bytes)?;
        self.written_bytes += bytes.len() as u64;
        staging.sync_data()?;
        self.rename(STAGING_FILE, file)
    }

    fn rename(&mut self, source: &str, destination: &str) -> io::Result<()> {
        self.require_writable_file(source)?;
        self.get_syncable_directory()?;
        if self.unsynced_files.contains_key(source) {
            self.sync(source)?;
        }
        fs::rename(self.path.join(source), self.path.join(destination))?;
        self.unsynced_files.remove(destination);
        self.linked_files.remove(source);
        self.sync_directory().inspect_err(|_| _ = self.failed_files.insert(destination.to_owned()))?;
        self.failed_files.remove(destination);
        Ok(())
    }

    fn write_register(&mut self, register: &str, bytes: &[u8]) -> io::Result<()> {
        self.write_next_slot(register, bytes)?;
        if let Some((prefix, count)) = &mut self.counter_file {
            let [source, destination] = [*count, *count + 1].map(|count| self.path.join(format!("{prefix}{count}")));
            default_if_missing(fs::rename(source, destination))?;
            *count += 1;
        }
        Ok(())
    }

    fn read_register(&self, register: &str) -> io::Result<Vec<u8>> {
        self.read_current_slot(register).map_err(|error| match is_damage(&error) {
            true => io::Error::new(ErrorKind::InvalidData, error),
            false => error,
        })
    }

    fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }
}

impl Drop for FileDisk {
    /// Closing is not enough: a child that another thread is spawning shares the lock until it executes its program.
    fn drop(&mut self) {
        if self.opener_process_id == std::process::id() {
            self.locked_directory.iter().for_each(|directory| _ = directory.unlock());
        }
    }
}

fn lock_directory(path: &Path) -> io::Result<File> {
    create_directory(path)?;
    let directory = File::open(path)?;
    directory.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::new(ErrorKind::ResourceBusy, "it is in use by another process"),
        TryLockError::Error(error) => error,
    })?;
    Ok(directory)
}

fn report_failed_sync(path: &Path) -> io::Error {
    io::Error::other(format!("an earlier fsync of {} failed", path.display()))
}

fn add_directory_context(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot open directory {}: {error}", path.display()))
}

fn default_if_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) || is_unreadable_sector(error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_keep_one_descriptor_and_a_bounded_unsynced_tail() {
        let directory = tempfile::tempdir().unwrap();
        let (mut disk, mut expected) = (FileDisk::open(directory.path()).unwrap(), Vec::new());
        for (length, unsynced_bytes) in
            [(5, 5), (7, 12), (MAX_UNSYNCED_BYTES - 1, MAX_UNSYNCED_BYTES - 1), (2 * MAX_UNSYNCED_BYTES + 3, 3)]
        {
            let bytes = vec![length as u8; length];
            assert_eq!(disk.append("file", &bytes).unwrap(), expected.len() as u64);
            assert_eq!(disk.unsynced_files["file"].1, unsynced_bytes);
            expected.extend(bytes);
        }
        disk.sync("file").unwrap();
        assert!(disk.unsynced_files.is_empty() && disk.read("file").unwrap() == expected);
    }

    #[test]
    fn append_after_a_replacement_reaches_the_new_file() {
        let directory = tempfile::tempdir().unwrap();
        let mut disk = FileDisk::open(directory.path()).unwrap();
        disk.append("file", b"old").unwrap();
        disk.replace("file", b"new").unwrap();
        disk.append("file", b"er").unwrap();
        disk.rename("file", "moved").unwrap();
        disk.append("file", b"next").unwrap();
        assert_eq!(["moved", "file"].map(|file| disk.read(file).unwrap()), [&b"newer"[..], b"next"]);
    }

    #[test]
    fn forked_copy_does_not_unlock_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        let parent = FileDisk::open(directory.path()).unwrap();
        let mut child =
            FileDisk::new(directory.path(), parent.locked_directory.as_ref().map(|it| it.try_clone().unwrap()));
        child.opener_process_id += 1;
        drop(child);
        assert_eq!(lock_directory(directory.path()).unwrap_err().kind(), ErrorKind::ResourceBusy);
        drop(parent);
        lock_directory(directory.path()).unwrap();
    }
}
