//! Durable storage behind one trait, so that processes and the simulator run the same code.
//!
//! - [`FileDisk`] is a directory. [`MemoryDisk`] simulates one, with power loss and a [`FaultPlan`].
//! - [`frames`] makes torn writes and flipped bits detectable.

#[cfg(unix)]
mod durability;
mod error;
mod fault_plan;
#[cfg(unix)]
mod file_disk;
mod frame_pool;
pub mod frames;
pub mod header;
mod memory_disk;
#[cfg(unix)]
mod read_ahead;
#[cfg(unix)]
mod register;
mod versioned;

use std::io;

#[cfg(unix)]
pub use durability::{rewrite_file, sync_file, sync_parent_directory};
pub use error::StorageError;
pub use fault_plan::{FaultKind, FaultPlan, FaultTiming};
#[cfg(unix)]
pub use file_disk::FileDisk;
pub use frame_pool::FramePool;
pub use memory_disk::MemoryDisk;
pub use versioned::{
    decode_migrated, decode_stored, load_migrated, load_or_default, load_value, load_with, save_value,
};

/// Takes an offset and a length, and returns exactly that many bytes of one file.
pub type FileReader = Box<dyn Fn(u64, usize) -> io::Result<Vec<u8>> + Send>;

/// A flat set of named files. A missing file behaves as an empty one.
///
/// An operation that returns an error may have taken effect: `append` in part, the others entirely or not at all.
pub trait Disk: Send {
    /// Returns the whole file, including appends that are not yet durable.
    fn read(&self, file: &str) -> io::Result<Vec<u8>>;

    /// Returns exactly `length` bytes, or `UnexpectedEof` if the range ends beyond the file.
    fn read_at(&self, file: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Opens an existing file for many reads, whose lengths the caller must bound. The reader sees appends; after any
    /// other change it may return either version.
    fn open_reader(&self, file: &str) -> io::Result<FileReader>;

    fn get_size(&self, file: &str) -> io::Result<u64>;

    /// Returns the offset of `bytes`, which are not durable until [`Disk::sync`].
    fn append(&mut self, file: &str, bytes: &[u8]) -> io::Result<u64>;

    /// Makes all earlier appends to `file` durable.
    fn sync(&mut self, file: &str) -> io::Result<()>;

    /// Shortens the file to at most `length` bytes, and makes the remainder durable.
    fn truncate(&mut self, file: &str, length: u64) -> io::Result<()>;

    /// Replaces the contents atomically and durably.
    fn replace(&mut self, file: &str, bytes: &[u8]) -> io::Result<()>;

    /// Moves the contents of `source`, which must exist and be synced, to `destination`, atomically and durably.
    fn rename(&mut self, source: &str, destination: &str) -> io::Result<()>;

    /// Replaces the contents of a *register* atomically and durably. A register is cheaper to rewrite than a file, and
    /// only [`Disk::read_register`] can read it.
    fn write_register(&mut self, register: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace(register, bytes)
    }

    /// Returns the bytes last written, or none. Damage gives other bytes or `InvalidData`, never an earlier value.
    fn read_register(&self, register: &str) -> io::Result<Vec<u8>> {
        self.read(register)
    }

    /// Returns the bytes written since the disk was opened.
    fn get_written_bytes(&self) -> u64;
}

/// Returns whether `error` is `EIO`, which a read returns for a bad sector or a wrong checksum of the file system.
fn is_unreadable_sector(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    error.raw_os_error() == Some(EIO)
}

/// Checks the range of [`Disk::read_at`] before anything is allocated for it.
fn check_range(file: &str, offset: u64, length: usize, size: u64) -> io::Result<()> {
    if offset.checked_add(length as u64).is_some_and(|end| end <= size) {
        return Ok(());
    }
    let message = format!("offset={offset} and length={length} exceed size={size} of file {file}");
    Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
}
