//! Creates the files whose paths a user names. None may be inside an office's backup or mirror.

use std::io::{self, Write};
use std::path::{self, Path};

use crate::{FrameReader, RuntimeError, write_atomically};

/// The manifest of a backup or of a mirror in use, of a stopped mirror, and of a mirror that is being set up.
const MANIFEST_FILES: [&str; 3] = ["manifest", "stopped-manifest", "pending-manifest"];

fn has_manifest(directory: &Path) -> bool {
    let mut paths = MANIFEST_FILES.iter().map(|name| directory.join(name));
    paths.any(|path| path.is_file() && FrameReader::open(&path, "backup", u16::MAX).is_ok())
}

/// Fails if the directory of `path` does not exist, or is in a backup or mirror once symbolic links are resolved.
pub fn check_output_path(path: &Path) -> Result<(), RuntimeError> {
    let directory = path::absolute(path).and_then(|path| path.parent().unwrap_or(&path).canonicalize());
    let directory = directory.map_err(RuntimeError::from_io(path))?;
    directory.ancestors().find(|directory| has_manifest(directory)).map_or(Ok(()), |backup| {
        let reason = format!("is inside the backup or mirror {}; choose another output path", backup.display());
        Err(RuntimeError::reject_file(path, reason))
    })
}

/// Like [`write_atomically`], after [`check_output_path`].
pub fn write_output_file<T>(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<T>,
) -> Result<T, RuntimeError> {
    check_output_path(path)?;
    write_atomically(path, write)
}
