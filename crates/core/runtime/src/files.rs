//! Reads and writes the files of [`cowbridge_files`] on disk.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path};
use std::sync::Arc;

use cowbridge_files::{PortableFile, RosterFile};
use cowbridge_node::{Identity, Network, NodeError};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{DecodeError, Directory, Genesis, Record, VerifyError};
use cowbridge_storage::FileDisk;
use cowbridge_storage::frames::{FRAME_OVERHEAD, check_frame, decode_frame, encode_frame};
use cowbridge_storage::header::{MAX_HEADER_BYTES, check_header, format_header};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::RuntimeError;

/// Well above the genesis file of 40,000 drivers with 64 openings each.
const MAX_FRAME_BYTES: u32 = 256 << 20;

/// Reads and writes a [`PortableFile`] on disk.
pub trait FileFormat: PortableFile {
    fn read(path: &Path) -> Result<Self, RuntimeError> {
        let mut reader = FrameReader::open(path, Self::KIND, Self::VERSION)?;
        if !Self::HAS_SEVERAL_FRAMES {
            return reader.read_versioned(Self::decode_payload);
        }
        let bytes = std::fs::read(path).map_err(RuntimeError::from_io(path))?;
        Self::decode_file(&bytes).map_err(|error| RuntimeError::reject_file(path, error.to_string()))
    }

    /// Replaces `path` atomically and durably. Only the owner may read the file.
    fn write(&self, path: &Path) -> Result<(), RuntimeError> {
        write_atomically(path, |output| output.write_all(&self.encode_file()))
    }

    /// Like [`Self::write`], for a `path` that a user has named.
    fn write_output(&self, path: &Path) -> Result<(), RuntimeError> {
        crate::check_output_path(path)?;
        self.write(path)
    }
}

/// What a charger is installed with.
#[derive(Deserialize, Serialize)]
pub struct GenesisFile {
    pub genesis: Genesis,
    /// Chargers enrolled since genesis, so that a quorum set can name them even when the data directory is empty,
    /// and the records that change validators.
    pub enrollments: Vec<Arc<Record>>,
}

impl PortableFile for GenesisFile {
    const KIND: &'static str = "genesis";
    const VERSION: u16 = 1;
}

impl<T: PortableFile> FileFormat for T {}

impl GenesisFile {
    pub fn extract_roster(&self) -> RosterFile {
        RosterFile { roster: self.genesis.roster.clone(), enrollments: self.enrollments.clone() }
    }

    /// Decrypts the opening balances with the ledger key of `identity`.
    pub fn unseal_network(&self, identity: &Identity) -> Result<Network, RuntimeError> {
        let directory = build_own_directory(&self.extract_roster(), identity)?;
        let openings = self.genesis.unseal_openings(&identity.ledger_key).map_err(VerifyError::from)?;
        Ok(Network { directory, openings: openings.into() })
    }
}

/// Replaces `path` with what `write` produces, durably. After an error the old contents remain.
pub fn write_atomically<T>(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<T>,
) -> Result<T, RuntimeError> {
    let replace_file = || {
        let absolute_path = path::absolute(path)?;
        let directory = absolute_path.parent().unwrap_or(&absolute_path);
        let mut output = BufWriter::new(tempfile::NamedTempFile::new_in(directory)?);
        let result = write(&mut output)?;
        let staging_file = output.into_inner()?;
        staging_file.as_file().sync_all()?;
        staging_file.persist(path)?;
        File::open(directory)?.sync_all().map(|()| result)
    };
    replace_file().map_err(RuntimeError::from_io(path))
}

/// Creates `path` for the owner only, and locks it. Fails if it holds anything, so that no key is ever overwritten.
pub fn create_empty_directory(path: &Path) -> io::Result<FileDisk> {
    create_directory_with_only(path, &[])
}

/// Like [`create_empty_directory`], but `path` may hold `allowed_files`.
pub fn create_directory_with_only(path: &Path, allowed_files: &[&str]) -> io::Result<FileDisk> {
    let disk = FileDisk::open(path)?;
    if !path
        .read_dir()?
        .all(|entry| entry.is_ok_and(|entry| allowed_files.iter().any(|&file| entry.file_name() == file)))
    {
        let message = format!("{} is not empty; refusing to overwrite it", path.display());
        return Err(io::Error::new(io::ErrorKind::DirectoryNotEmpty, message));
    }
    Ok(disk)
}

pub fn write_header(output: &mut dyn Write, kind: &str, version: u16) -> io::Result<()> {
    output.write_all(format_header(kind, version).as_bytes())
}

pub fn write_value(output: &mut dyn Write, value: &impl Serialize) -> io::Result<()> {
    output.write_all(&encode_frame(&encode(value)))
}

pub(crate) fn report_corruption(path: &Path, offset: u64, error: &dyn std::error::Error) -> RuntimeError {
    RuntimeError::reject_file(path, format!("the file is truncated or corrupt at offset={offset}: {error}"))
}

/// Returns the directory of `roster_file`, which must be of the cooperative of `identity`.
pub(crate) fn build_own_directory(roster_file: &RosterFile, identity: &Identity) -> Result<Directory, RuntimeError> {
    let directory = roster_file.build_directory()?;
    if identity.network != *directory.get_network() {
        return Err(NodeError::ForeignNetwork("secure directory").into());
    }
    Ok(directory)
}

/// Reads the frames after the header one at a time.
pub struct FrameReader<'a> {
    path: &'a Path,
    input: BufReader<File>,
    version: u16,
    /// Bytes consumed so far.
    pub offset: u64,
}

impl<'a> FrameReader<'a> {
    pub fn open(path: &'a Path, kind: &'static str, newest_version: u16) -> Result<Self, RuntimeError> {
        let mut input = BufReader::new(File::open(path).map_err(RuntimeError::from_io(path))?);
        let mut header = Vec::new();
        input
            .by_ref()
            .take(MAX_HEADER_BYTES as u64)
            .read_until(b'\n', &mut header)
            .map_err(RuntimeError::from_io(path))?;
        let version = check_header(&header, kind, newest_version)
            .map_err(|error| RuntimeError::reject_file(path, error.to_string()))?;
        Ok(Self { path, input, version, offset: header.len() as u64 })
    }

    /// Checks the next frame without keeping it in memory. Returns the file, and the range of that frame's payload in
    /// it.
    pub(crate) fn locate_payload(mut self) -> Result<(File, Range<u64>), RuntimeError> {
        let length = check_frame(&mut self.input).map_err(RuntimeError::from_io(self.path))?;
        let length = length.map_err(|error| report_corruption(self.path, self.offset, &error))?;
        let start = self.offset + FRAME_OVERHEAD as u64;
        Ok((self.input.into_inner(), start..start + u64::from(length)))
    }

    pub fn read_value<T: DeserializeOwned>(&mut self) -> Result<T, RuntimeError> {
        self.read_versioned(|_, payload| decode(payload))
    }

    /// Calls `decode` with the file's version and the payload of the next frame.
    pub fn read_versioned<T>(
        &mut self,
        decode: impl FnOnce(u16, &[u8]) -> Result<T, DecodeError>,
    ) -> Result<T, RuntimeError> {
        let (path, offset, mut frame) = (self.path, self.offset, Vec::new());
        let mut read_bytes = |frame: &mut Vec<u8>, byte_count| {
            self.input.by_ref().take(byte_count).read_to_end(frame).map_err(RuntimeError::from_io(path))
        };
        read_bytes(&mut frame, FRAME_OVERHEAD as u64)?;
        let length = frame.first_chunk().map_or(0, |&length| u32::from_le_bytes(length));
        read_bytes(&mut frame, length.min(MAX_FRAME_BYTES).into())?;
        self.offset += frame.len() as u64;
        let reject = |error: &dyn std::error::Error| report_corruption(path, offset, error);
        let (payload, _) = decode_frame(&frame).map_err(|error| reject(&error))?;
        decode(self.version, payload).map_err(|error| reject(&error))
    }
}

/// Returns the result of a call of `read` during which the file at `path` was neither created nor replaced.
pub fn repeat_if_replaced<T>(path: &Path, mut read: impl FnMut() -> T) -> T {
    let get_version = || path.metadata().ok().map(|metadata| (metadata.ino(), metadata.modified().ok()));
    loop {
        let (version, result) = (get_version(), read());
        if get_version() == version {
            return result;
        }
    }
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, RuntimeError> {
    let text = std::fs::read_to_string(path).map_err(RuntimeError::from_io(path))?;
    // The parser's own message quotes the line, which may hold a station's password.
    toml::from_str(&text).map_err(|error| {
        let line = 1 + text[..error.span().map_or(0, |span| span.start)].matches('\n').count();
        RuntimeError::reject_file(path, format!("line {line}: {}", error.message()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_is_repeated_until_the_file_is_stable() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut call_count) = (directory.path().join("snapshot"), 0);
        let result = repeat_if_replaced(&path, || {
            call_count += 1;
            if call_count < 3 {
                write_atomically(&path, |output| output.write_all(b"new")).unwrap();
            }
            call_count
        });
        assert_eq!(result, 3);
    }
}
