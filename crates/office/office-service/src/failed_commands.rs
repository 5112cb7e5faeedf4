//! A signature cannot be taken back, so a command must not begin on a full disk, and must say what a failure has left.

use std::path::Path;

use anyhow::ensure;
use cowbridge_office::OfficeError;
use cowbridge_treasury::TreasuryError;
use nix::unistd::geteuid;

use crate::{Bookkeeper, ErrorKind, OfficeDirectory, ServiceError};

/// Several times what a command for one member writes.
const MIN_FREE_BYTES: u64 = 1 << 20;

/// Fails if the disk of the treasury database or of its mirror is nearly full.
pub(crate) fn require_free_space(directory: &OfficeDirectory, books: &Bookkeeper) -> anyhow::Result<()> {
    if let Some(mirror) = &books.mirror {
        check_free_space(&mirror.path, MIN_FREE_BYTES, "free some space, or run `office mirror --stop`")?;
    }
    check_free_space(&directory.get_database_path(), MIN_FREE_BYTES, "free some space")
}

fn check_free_space(path: &Path, min_free_bytes: u64, advice: &str) -> anyhow::Result<()> {
    // The transaction reports an unreachable disk. Some network file systems report no size.
    let Some(status) = fs4::statvfs(path).ok().filter(|status| status.total_space() > 0) else { return Ok(()) };
    let free_bytes = if geteuid().is_root() { status.free_space() } else { status.available_space() };
    let path = path.display();
    let message = format!(
        "nothing was changed: the disk of {path} is full (free_bytes={free_bytes} < {min_free_bytes}); {advice}"
    );
    ensure!(free_bytes >= min_free_bytes, ServiceError { kind: ErrorKind::Internal, message });
    Ok(())
}

/// For the error of a command that has signed. A refusal after a signature, as for an index reservation, explains itself.
pub(crate) fn disclose_signed_records(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(
            TreasuryError::Database(_) | TreasuryError::Mirror { .. } | TreasuryError::Office(OfficeError::Node(_)),
        ) => {
            let message = format!(
                "{error:#}. The command has signed records, such as a grant, that take effect although it has failed; \
                 once the disk works, repeat it unchanged to complete the books"
            );
            ServiceError { kind: ErrorKind::Internal, message }.into()
        }
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_with_less_than_min_free_bytes_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let results = [1, u64::MAX].map(|min_free_bytes| check_free_space(directory.path(), min_free_bytes, ""));
        assert_eq!(results.map(|result| result.is_ok()), [true, false]);
    }
}
