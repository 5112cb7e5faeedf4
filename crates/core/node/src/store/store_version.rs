//! The versions of the journal and the snapshot.

use cowbridge_protocol::LedgerFormat;
use cowbridge_protocol::codec::Reader;
use cowbridge_storage::{StorageError, decode_migrated};
use serde::de::DeserializeOwned;

use crate::Replica;

/// It equals the newest ledger format. So an upgrade applies the archived records of new kinds, and an earlier release
/// reports a newer version instead of corruption.
const STORE_VERSION: u16 = 5;
/// The last version whose snapshot is not encrypted.
pub(super) const PLAINTEXT_STORE_VERSION: u16 = 3;

/// Returns the version that the node writes: that of the newest ledger format that it may write. Until a format is
/// active, and during a trial, it may still fall back to a release that lacks it.
pub(super) fn select_store_version(replica: &Replica) -> u16 {
    let is_writable = |&version: &u16| replica.get_directory().can_write_format(LedgerFormat(version.into()));
    (PLAINTEXT_STORE_VERSION..=STORE_VERSION).rfind(is_writable).unwrap_or(PLAINTEXT_STORE_VERSION)
}

/// Returns the version that `payload` starts with, if this release reads it.
pub(super) fn read_version(file: &str, payload: &[u8]) -> Result<u16, StorageError> {
    match Reader::new(payload).read_value().map_err(|_| StorageError::Corrupt { file: file.into() })? {
        version @ 1..=STORE_VERSION => Ok(version),
        found => Err(StorageError::UnsupportedVersion { file: file.into(), found, supported: STORE_VERSION }),
    }
}

/// Later versions only add variants to the types of version 2.
pub(super) fn decode_frame_payload<T: DeserializeOwned, V1: DeserializeOwned + Into<T>>(
    file: &str,
    version: u16,
    payload: &[u8],
) -> Result<T, StorageError> {
    decode_migrated::<T, V1>(file, version.min(2), payload)
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::Release;

    use super::*;

    #[test]
    fn store_version_rises_with_the_ledger_format() {
        assert_eq!(LedgerFormat(STORE_VERSION.into()), Release::get_current().format);
    }
}
