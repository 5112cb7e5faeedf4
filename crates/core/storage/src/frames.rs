//! Checksummed frames.
//!
//! Layout: payload length (`u32`), CRC-32 of the length and the payload (`u32`), payload; integers are little-endian.
//! The checksum covers the length so that a zero-filled tail, which a power loss can leave, is not a valid frame.

use std::io::{self, BufRead, Read};

use crate::{Disk, StorageError, is_unreadable_sector};

/// Bytes that a frame adds in front of its payload.
pub const FRAME_OVERHEAD: usize = 8;
const SECTOR_BYTES: u64 = 4_096;

#[derive(Debug, Eq, PartialEq, thiserror::Error)]
pub enum FrameError {
    #[error("frame needs {required_bytes} bytes, but only {available_bytes} remain")]
    Truncated { required_bytes: u64, available_bytes: usize },
    #[error("frame has checksum {stored:#010x}, but its contents give {computed:#010x}")]
    Checksum { stored: u32, computed: u32 },
}

/// # Panics
///
/// If `payload` is 4 GiB or longer.
pub fn encode_frame(payload: &[u8]) -> Vec<u8> {
    let length = u32::try_from(payload.len()).expect("payload is shorter than 4 GiB");
    [&length.to_le_bytes(), &compute_checksum(length, payload).to_le_bytes(), payload].concat()
}

/// Returns the payload of the first frame, and the bytes after that frame.
pub fn decode_frame(bytes: &[u8]) -> Result<(&[u8], &[u8]), FrameError> {
    let report_truncation = |length: u32| FrameError::Truncated {
        required_bytes: FRAME_OVERHEAD as u64 + u64::from(length),
        available_bytes: bytes.len(),
    };
    let (length, rest) = split_u32(bytes).ok_or(report_truncation(0))?;
    let (stored, rest) = split_u32(rest).ok_or(report_truncation(length))?;
    let (payload, rest) = rest.split_at_checked(length as usize).ok_or(report_truncation(length))?;
    let computed = compute_checksum(length, payload);
    if stored != computed {
        return Err(FrameError::Checksum { stored, computed });
    }
    Ok((payload, rest))
}

/// Like [`decode_frame`], for a frame that is too large for memory. Returns the length of its payload.
pub fn check_frame(mut input: impl BufRead) -> io::Result<Result<u32, FrameError>> {
    let mut header = Vec::new();
    input.by_ref().take(FRAME_OVERHEAD as u64).read_to_end(&mut header)?;
    let Some((length, (stored, _))) = split_u32(&header).and_then(|(length, rest)| Some((length, split_u32(rest)?)))
    else {
        return Ok(decode_frame(&header).map(|_| 0));
    };
    let (mut payload, mut hasher) = (input.take(length.into()), crc32fast::Hasher::new());
    hasher.update(&length.to_le_bytes());
    while let bytes @ [_, ..] = payload.fill_buf()? {
        hasher.update(bytes);
        let byte_count = bytes.len();
        payload.consume(byte_count);
    }
    let required_bytes = FRAME_OVERHEAD as u64 + u64::from(length);
    Ok(match (payload.limit(), hasher.finalize()) {
        (0, computed) if computed == stored => Ok(length),
        (0, computed) => Err(FrameError::Checksum { stored, computed }),
        (missing_bytes, _) => {
            let available_bytes = usize::try_from(required_bytes - missing_bytes).unwrap_or(usize::MAX);
            Err(FrameError::Truncated { required_bytes, available_bytes })
        }
    })
}

/// Returns the size that the header at the start of `bytes` gives its frame, without checking it.
pub(crate) fn measure_frame(bytes: &[u8]) -> Option<usize> {
    FRAME_OVERHEAD.checked_add(split_u32(bytes)?.0 as usize)
}

/// Returns the payloads before the first invalid frame, and the length of the prefix that holds them.
pub fn read_frames(bytes: &[u8]) -> (Vec<&[u8]>, usize) {
    let mut payloads = Vec::new();
    let mut remaining = bytes;
    while let Ok((payload, rest)) = decode_frame(remaining) {
        payloads.push(payload);
        remaining = rest;
    }
    (payloads, bytes.len() - remaining.len())
}

/// Returns the payload of the frame at `offset` and advances `offset` past it, or `None` if no valid frame is there.
pub fn read_next_frame(disk: &dyn Disk, file: &str, offset: &mut u64) -> Result<Option<Vec<u8>>, StorageError> {
    let read_frame = disk.read_at(file, *offset, size_of::<u32>()).and_then(|prefix| {
        // Erased flash reads as a length that a 32-bit `usize` cannot hold.
        let length = measure_frame(&prefix).filter(|&length| isize::try_from(length).is_ok());
        disk.read_at(file, *offset, length.ok_or(io::ErrorKind::UnexpectedEof)?)
    });
    match read_frame {
        Ok(frame) if decode_frame(&frame).is_ok() => {
            *offset += frame.len() as u64;
            Ok(Some(frame[FRAME_OVERHEAD..].to_vec()))
        }
        result => tolerate_damage(file, result).map(|_| None),
    }
}

/// Advances `offset` past the invalid frame there, by the length in its header. That length may be damaged too.
pub fn skip_frame(disk: &dyn Disk, file: &str, offset: &mut u64) -> Result<(), StorageError> {
    let prefix = tolerate_damage(file, disk.read_at(file, *offset, size_of::<u32>()))?;
    *offset += prefix.and_then(|prefix| measure_frame(&prefix)).unwrap_or(0) as u64;
    Ok(())
}

/// Returns the bytes of `file` from `offset` on, with zeros for its unreadable sectors.
pub fn read_damaged_suffix(disk: &dyn Disk, file: &str, mut offset: u64) -> Result<Vec<u8>, StorageError> {
    let (size, mut bytes) = (disk.get_size(file).map_err(|error| StorageError::from_io(file, error))?, Vec::new());
    while offset < size {
        let length = (SECTOR_BYTES - offset % SECTOR_BYTES).min(size - offset) as usize;
        bytes.extend(tolerate_damage(file, disk.read_at(file, offset, length))?.unwrap_or_else(|| vec![0; length]));
        offset += length as u64;
    }
    Ok(bytes)
}

/// Returns `None` if the bytes are beyond the end of the file, or unreadable.
fn tolerate_damage(file: &str, result: io::Result<Vec<u8>>) -> Result<Option<Vec<u8>>, StorageError> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof || is_unreadable_sector(&error) => Ok(None),
        result => result.map(Some).map_err(|error| StorageError::from_io(file, error)),
    }
}

/// Returns the payload of every valid frame, searching byte by byte past invalid ones. Only for files of small,
/// independent frames whose payloads hold no frames themselves.
pub fn salvage_frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (payload, rest) = (0..bytes.len()).find_map(|offset| decode_frame(&bytes[offset..]).ok())?;
        bytes = rest;
        Some(payload)
    })
}

fn split_u32(bytes: &[u8]) -> Option<(u32, &[u8])> {
    bytes.split_first_chunk().map(|(value, rest)| (u32::from_le_bytes(*value), rest))
}

fn compute_checksum(length: u32, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&length.to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}
