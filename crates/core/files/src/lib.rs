//! The files that people carry between the office, chargers and phones, as bytes.
//!
//! Layout: the line `cowbridge KIND VERSION`, then one checksummed frame with the value in postcard encoding. An
//! answer has its last fields in a second frame.

mod v1;

use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    DecodeError, Directory, Hash, Record, Roster, Signature, Signed, TopUpRequest, UnavailableChargers, VerifyError,
    WalletUpdate,
};
use cowbridge_storage::frames::{FrameError, decode_frame, encode_frame};
use cowbridge_storage::header::{HeaderError, MAX_HEADER_BYTES, check_header, format_header};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("the file is truncated or corrupt: {0}")]
    Frame(#[from] FrameError),
    #[error("the file is malformed: {0}")]
    Decode(#[from] DecodeError),
}

pub trait PortableFile: Serialize + DeserializeOwned {
    /// One word.
    const KIND: &'static str;
    const VERSION: u16;
    /// If so, only [`Self::decode_file`] can read the file.
    const HAS_SEVERAL_FRAMES: bool = false;

    fn encode_file(&self) -> Vec<u8> {
        [format_header(Self::KIND, Self::VERSION).into_bytes(), encode_frame(&encode(self))].concat()
    }

    fn decode_file(bytes: &[u8]) -> Result<Self, FileError> {
        let (version, frame) = split_header::<Self>(bytes)?;
        Ok(Self::decode_payload(version, decode_frame(frame)?.0)?)
    }

    /// A type whose encoding has changed overrides this, and migrates each earlier version from a frozen type.
    fn decode_payload(_version: u16, payload: &[u8]) -> Result<Self, DecodeError> {
        decode(payload)
    }
}

/// A value whose file is a [`Signed`] one.
pub trait SignedFileContent: Serialize + DeserializeOwned {
    /// See [`PortableFile::KIND`].
    const KIND: &'static str;
    const VERSION: u16;
}

impl<T: SignedFileContent> PortableFile for Signed<T> {
    const KIND: &'static str = T::KIND;
    const VERSION: u16 = T::VERSION;
}

/// Returns the version of a file, and its frames.
fn split_header<T: PortableFile>(bytes: &[u8]) -> Result<(u16, &[u8]), FileError> {
    let header_end = bytes.iter().take(MAX_HEADER_BYTES).position(|&byte| byte == b'\n').map_or(0, |end| end + 1);
    let (header, frames) = bytes.split_at(header_end);
    Ok((check_header(header, T::KIND, T::VERSION)?, frames))
}

/// The public part of the genesis file, which a phone is installed with.
#[derive(Deserialize, Serialize)]
pub struct RosterFile {
    pub roster: Roster,
    pub enrollments: Vec<Arc<Record>>,
}

/// What a phone hands to the office, for enrolment and for a top-up. It holds no secret.
#[derive(Deserialize, Serialize)]
pub struct RequestFile {
    pub network: Hash,
    pub top_up: TopUpRequest,
}

impl PortableFile for RosterFile {
    const KIND: &'static str = "roster";
    const VERSION: u16 = 1;
}

impl PortableFile for RequestFile {
    const KIND: &'static str = "request";
    const VERSION: u16 = 2;

    fn decode_payload(version: u16, payload: &[u8]) -> Result<Self, DecodeError> {
        if version > 1 {
            return decode(payload);
        }
        let (network, key, parts_wh, last_record) = decode(payload)?;
        Ok(Self { network, top_up: TopUpRequest { key, parts_wh, last_record, records: Vec::new() } })
    }
}

impl PortableFile for WalletUpdate {
    const KIND: &'static str = "answer";
    const VERSION: u16 = 2;
    /// Earlier wallets ignore the frames after the first, and earlier offices write none. An empty third one is
    /// omitted.
    const HAS_SEVERAL_FRAMES: bool = true;

    fn encode_file(&self) -> Vec<u8> {
        let (payload, second) = (encode(self), encode(&(&self.unavailable, &self.signature)));
        let third = encode(&self.successor_records);
        let first = &payload[..payload.len() - second.len() - third.len()];
        let frames = [first, &second, &third].into_iter().take(if self.successor_records.is_empty() { 2 } else { 3 });
        format_header(Self::KIND, Self::VERSION).into_bytes().into_iter().chain(frames.flat_map(encode_frame)).collect()
    }

    fn decode_file(bytes: &[u8]) -> Result<Self, FileError> {
        let (version, frames) = split_header::<Self>(bytes)?;
        let (first, mut rest) = decode_frame(frames)?;
        if version == 1 {
            return Ok(decode::<v1::WalletUpdate>(first)?.into());
        }
        let mut payload = first.to_vec();
        for default in [encode(&(UnavailableChargers::default(), None::<Signature>)), encode(&Vec::<Record>::new())] {
            let (fields, next) = if rest.is_empty() { (&default[..], rest) } else { decode_frame(rest)? };
            payload.extend(fields);
            rest = next;
        }
        Ok(decode(&payload)?)
    }
}

impl RosterFile {
    /// Verifies the enrolments against the office's key.
    pub fn build_directory(&self) -> Result<Directory, VerifyError> {
        let mut directory = Directory::new(self.roster.clone());
        for enrollment in &self.enrollments {
            directory.apply_record(&directory.verify_record(Record::clone(enrollment))?);
        }
        Ok(directory)
    }
}
