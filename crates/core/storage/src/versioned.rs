//! Values in a register, behind their format version.
//!
//! To change a stored type: copy its old definition, and that of every changed type inside it, to a `v1` module,
//! implement `From<v1::T>` for the new type, raise the file's version to 2, and read it with [`load_migrated`].

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frames::{decode_frame, encode_frame};
use crate::{Disk, StorageError};

/// Writes one frame to the register `file`: `version` (`u16`), then `value` in postcard encoding.
pub fn save_value<T: Serialize>(disk: &mut dyn Disk, file: &str, version: u16, value: &T) -> Result<(), StorageError> {
    postcard::to_extend(value, version.to_le_bytes().to_vec())
        .map_err(io::Error::other)
        .and_then(|payload| disk.write_register(file, &encode_frame(&payload)))
        .map_err(|error| StorageError::from_io(file, error))
}

/// Reads a register that [`save_value`] wrote with `version`. Returns `None` if it is missing or empty.
pub fn load_value<T: DeserializeOwned>(disk: &dyn Disk, file: &str, version: u16) -> Result<Option<T>, StorageError> {
    load_with(disk, file, |found, bytes| match found {
        _ if found == version => decode_stored(file, bytes),
        _ => Err(StorageError::UnsupportedVersion { file: file.to_owned(), found, supported: version }),
    })
}

/// Like [`load_value`], for a register that starts anew if it is absent or damaged.
pub fn load_or_default<T: Default + DeserializeOwned>(
    disk: &dyn Disk,
    file: &str,
    version: u16,
) -> Result<T, StorageError> {
    match load_value(disk, file, version) {
        Err(StorageError::Corrupt { .. }) => Ok(T::default()),
        result => result.map(Option::unwrap_or_default),
    }
}

/// Like [`load_value`] with version 2, but also reads version 1 as the frozen type `V1`. The file keeps its version
/// until it is next saved.
pub fn load_migrated<T: DeserializeOwned, V1: DeserializeOwned + Into<T>>(
    disk: &dyn Disk,
    file: &str,
) -> Result<Option<T>, StorageError> {
    load_with(disk, file, |version, bytes| decode_migrated::<T, V1>(file, version, bytes))
}

/// Decodes `bytes`, a part of `file`, as `V1` if `version` is 1 and as `T` if it is 2.
pub fn decode_migrated<T: DeserializeOwned, V1: DeserializeOwned + Into<T>>(
    file: &str,
    version: u16,
    bytes: &[u8],
) -> Result<T, StorageError> {
    match version {
        1 => decode_stored::<V1>(file, bytes).map(Into::into),
        2 => decode_stored(file, bytes),
        found => Err(StorageError::UnsupportedVersion { file: file.to_owned(), found, supported: 2 }),
    }
}

/// Decodes all of `bytes`, a part of `file`.
pub fn decode_stored<T: DeserializeOwned>(file: &str, bytes: &[u8]) -> Result<T, StorageError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(StorageError::Corrupt { file: file.to_owned() }),
    }
}

/// Calls `decode` with the version and the encoded value of the register `file`, unless it is missing or empty.
pub fn load_with<T>(
    disk: &dyn Disk,
    file: &str,
    decode: impl FnOnce(u16, &[u8]) -> Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    let report_corruption = || StorageError::Corrupt { file: file.to_owned() };
    let bytes = disk.read_register(file).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => report_corruption(),
        _ => StorageError::from_io(file, error),
    })?;
    if bytes.is_empty() {
        return Ok(None);
    }
    let Ok((payload, [])) = decode_frame(&bytes) else { return Err(report_corruption()) };
    let (version, encoded) = payload.split_first_chunk().ok_or_else(report_corruption)?;
    decode(u16::from_le_bytes(*version), encoded).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn migrates_version_1_and_rejects_a_later_version() {
        let mut disk = MemoryDisk::new();
        // A `u8` is one byte and a `u32` is a varint, so 200 has two encodings.
        save_value(&mut disk, "old", 1, &200_u8).unwrap();
        save_value(&mut disk, "current", 2, &200_u32).unwrap();
        save_value(&mut disk, "later", 3, &200_u32).unwrap();
        let load = |file| load_migrated::<u32, u8>(&disk, file);
        assert_eq!((load("old").unwrap(), load("current").unwrap()), (Some(200), Some(200)));
        assert!(matches!(load("later"), Err(StorageError::UnsupportedVersion { found: 3, supported: 2, .. })));
    }
}
