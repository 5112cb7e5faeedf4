//! File operations that several commands share.

use std::path::Path;

use anyhow::ensure;
use cowbridge_storage::FileDisk;

/// Creates `path` for the owner only, and locks it. Fails if it holds anything, so that no key is ever overwritten.
pub fn create_empty_directory(path: &Path) -> anyhow::Result<FileDisk> {
    let disk = FileDisk::open(path)?;
    ensure!(path.read_dir()?.next().is_none(), "{} is not empty; refusing to overwrite it", path.display());
    Ok(disk)
}
