//! The encoding of a list of segments, used on the link and on disk.
//!
//! Hashes that the receiver can compute are left out: a segment costs its streams, a signature and about 20 bytes.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::codec::{Reader, Writer, require_range};
use crate::prefetch::prefetch_runs;
use crate::segment::{Run, Streams, hash_entry};
use crate::stream_item::read_items;
use crate::{
    AuthorizationHash, BLOCK_LENGTH, ChargerId, DecodeError, Directory, Hash, MAX_CHARGER_COUNT, PrefetchDepth,
    Segment, Signable, Signature, Signed, Stream, VerifyError,
};

/// The low six bits of the first byte hold `entry_count - 1`.
const HAS_START_HASH: u8 = 0x40;
const HAS_STRIPPED_ENTRIES: u8 = 0x80;

/// Returns an upper bound on the bytes of a segment that precede its streams.
#[inline]
fn measure_header(has_start_hash: bool, has_authorization_hash: bool) -> usize {
    64 + 7 + 32 * usize::from(has_start_hash) + 17 * usize::from(has_authorization_hash)
}

/// Writes segments one after another.
#[derive(Default)]
pub struct SegmentWriter {
    bytes: Vec<u8>,
    previous_log: ChargerId,
}

impl SegmentWriter {
    /// Starts an empty list in the allocation of `buffer`.
    pub fn reuse_buffer(mut buffer: Vec<u8>) -> Self {
        buffer.clear();
        Self { bytes: buffer, ..Self::default() }
    }

    /// Returns an upper bound on the bytes that [`Self::write`] appends for the same arguments.
    #[inline]
    pub fn measure(segment: &Segment, start: u32, authorized_start: u32, has_start_hash: bool) -> usize {
        let (_, first_authorized) = segment.clamp_bounds(start, authorized_start);
        let has_authorization_hash = first_authorized != segment.get_block_index() * BLOCK_LENGTH;
        segment.measure_streams(start, authorized_start) + measure_header(has_start_hash, has_authorization_hash)
    }

    /// Writes `segment.narrow(start, authorized_start)`. Without `has_start_hash` the reader must know the log's hash
    /// at `start`, or have just read the segment that ends there.
    pub fn write(&mut self, segment: &Segment, start: u32, authorized_start: u32, has_start_hash: bool) {
        let (start, authorized_start) = segment.clamp_bounds(start, authorized_start);
        let (run, end) = (&*segment.run, segment.get_end());
        let [operations, authorizations] = run.get_streams(start, authorized_start);
        self.write_wire(&WireSegment {
            log: segment.get_log(),
            start,
            authorized_start,
            end,
            start_hash: has_start_hash.then(|| run.compute_hash(start)),
            start_authorization_hash: *run.get_authorization_hash(authorized_start),
            signature: run.head.signature,
            operations,
            authorizations,
        });
    }

    /// Writes a decoded segment again, without computing its hashes.
    #[inline]
    pub fn write_wire(&mut self, wire: &WireSegment) {
        let (output, stripped_count) = (&mut self.bytes, wire.authorized_start - wire.start);
        let start_hash_flag = if wire.start_hash.is_some() { HAS_START_HASH } else { 0 };
        let stripped_flag = if stripped_count > 0 { HAS_STRIPPED_ENTRIES } else { 0 };
        output.push((wire.end - wire.start - 1) as u8 | start_hash_flag | stripped_flag);
        output.write_difference(wire.log.0, self.previous_log.0);
        self.previous_log = wire.log;
        output.write_varint(wire.start);
        if stripped_count > 0 {
            output.push(stripped_count as u8);
        }
        if let Some(start_hash) = &wire.start_hash {
            output.extend_from_slice(start_hash);
        }
        if wire.start % BLOCK_LENGTH + stripped_count > 0 {
            output.extend_from_slice(&wire.start_authorization_hash);
        }
        output.extend_from_slice(wire.signature.as_bytes());
        output.extend_from_slice(wire.operations);
        output.extend_from_slice(wire.authorizations);
    }

    /// Returns the encoding of whole `segments`, each with its start hash.
    pub fn encode_all<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> Vec<u8> {
        let mut writer = Self::default();
        segments.into_iter().for_each(|segment| writer.write(segment, 0, 0, true));
        writer.take_bytes()
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the list written so far, and starts a new one.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(self).bytes
    }
}

/// A decoded segment whose hashes and signature have not been checked.
pub struct WireSegment<'a> {
    pub log: ChargerId,
    pub start: u32,
    pub authorized_start: u32,
    pub end: u32,
    pub start_hash: Option<Hash>,
    start_authorization_hash: AuthorizationHash,
    signature: Signature,
    operations: &'a [u8],
    authorizations: &'a [u8],
}

impl<'a> WireSegment<'a> {
    /// Returns an upper bound on the bytes that [`SegmentWriter::write_wire`] appends.
    pub fn measure_bytes(&self) -> usize {
        self.operations.len() + self.authorizations.len() + measure_header(self.start_hash.is_some(), true)
    }

    /// Decodes a list of one segment without authorizations, which this node stored under a checksum. Its operations are
    /// all the bytes after the header, so it does not walk them.
    pub fn decode_stripped(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let header = Self::read_header(&mut reader, ChargerId(0))?;
        require_range(header.authorized_start == header.end, "authorized_start", header.authorized_start)?;
        Ok(Self { operations: reader.get_rest(), ..header })
    }

    /// Returns the part from `start` on, which must lie in `self.start..self.authorized_start`. It hashes only the
    /// entries that it skips, and none if there is no start hash.
    pub fn skip_to(mut self, start: u32) -> Result<Self, DecodeError> {
        require_range((self.start..self.authorized_start).contains(&start), "start", start)?;
        let mut reader = Reader::new(self.operations);
        for _ in self.start..start {
            let item = read_items(&mut reader, Stream::Operations, 1)?;
            self.start_hash = self.start_hash.map(|hash| hash_entry(&hash, item));
        }
        Ok(Self { start, operations: reader.get_rest(), ..self })
    }

    fn read(reader: &mut Reader<'a>, previous_log: ChargerId) -> Result<Self, DecodeError> {
        let header = Self::read_header(reader, previous_log)?;
        Ok(Self {
            operations: read_items(reader, Stream::Operations, header.end - header.start)?,
            authorizations: read_items(reader, Stream::Authorizations, header.end - header.authorized_start)?,
            ..header
        })
    }

    /// Returns the segment with empty streams.
    #[inline]
    fn read_header(reader: &mut Reader<'a>, previous_log: ChargerId) -> Result<Self, DecodeError> {
        let flags = reader.read_byte()?;
        let entry_count = u32::from(flags) % BLOCK_LENGTH + 1;
        let log = ChargerId(reader.read_difference(previous_log.0)?);
        require_range(log.to_index() < MAX_CHARGER_COUNT, "log", log.0)?;
        let start = reader.read_bounded("start", i32::MAX as usize / 2)?;
        require_range(start % BLOCK_LENGTH + entry_count <= BLOCK_LENGTH, "entry_count", entry_count)?;
        let stripped_count = if flags & HAS_STRIPPED_ENTRIES == 0 { 0 } else { u32::from(reader.read_byte()?) };
        require_range(stripped_count <= entry_count, "stripped_count", stripped_count)?;
        let starts_block = start % BLOCK_LENGTH + stripped_count == 0;
        Ok(Self {
            log,
            start,
            authorized_start: start + stripped_count,
            end: start + entry_count,
            start_hash: if flags & HAS_START_HASH == 0 { None } else { Some(reader.read_array()?) },
            start_authorization_hash: if starts_block { [0; 16] } else { reader.read_array()? },
            signature: Signature::from_bytes(reader.read_array()?),
            operations: &[],
            authorizations: &[],
        })
    }

    fn build_segment(&self, start_hash: Hash) -> Segment {
        let streams = Streams {
            log: self.log,
            start: self.start,
            authorized_start: self.authorized_start,
            end: self.end,
            start_hash,
            start_authorization_hash: self.start_authorization_hash,
            operations: self.operations,
            authorizations: self.authorizations,
        };
        Segment::from_run(Run::build(&streams, |value| Signed { value, signature: self.signature }))
    }

    /// Returns a view of `run` if it holds exactly these bytes.
    fn match_run(&self, start_hash: &Hash, run: Arc<Run>) -> Option<Segment> {
        let is_equal = (run.head.value.log, run.head.value.length) == (self.log, self.end)
            && run.head.signature == self.signature
            && run.has_streams(self.start, self.authorized_start)
            && run.get_hash(self.start) == start_hash
            && *run.get_authorization_hash(self.authorized_start) == self.start_authorization_hash
            && run.get_streams(self.start, self.authorized_start) == [self.operations, self.authorizations];
        is_equal.then(|| Segment::new(run, self.start, self.authorized_start))
    }
}

/// Reads the lists that [`SegmentWriter`] writes.
pub struct SegmentReader<'a> {
    directory: &'a Directory,
}

impl<'a> SegmentReader<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Self { directory }
    }

    /// Decodes a list without hashing it.
    pub fn decode(bytes: &[u8]) -> Result<Vec<WireSegment<'_>>, DecodeError> {
        let mut reader = Reader::new(bytes);
        let mut segments: Vec<WireSegment> = Vec::new();
        while !reader.is_empty() {
            segments
                .push(WireSegment::read(&mut reader, segments.last().map_or(ChargerId(0), |previous| previous.log))?);
        }
        Ok(segments)
    }

    /// Verifies a list from an untrusted peer, with one batch for all signatures. `get_hash` gives the receiver's own
    /// hash of a log at a length.
    ///
    /// Returns the valid segments and the number of logs with an invalid signature. An honest peer causes one when it
    /// continues from a hash that is on the other side of an undiscovered fork. Segments of unknown chargers, and those
    /// that continue from an unknown hash or a false initial one, are skipped.
    pub fn read_verified(
        &self,
        bytes: &[u8],
        get_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
    ) -> Result<(Vec<Segment>, usize), DecodeError> {
        let mut segments = self.resolve(bytes, get_hash)?;
        segments.retain(|(segment, _)| {
            segment.get_hash(0).is_none_or(|hash| *hash == self.directory.compute_initial_hash(segment.get_log()))
        });
        let network = self.directory.get_network();
        let get_key =
            |segment: &Segment| self.directory.get_key(segment.get_log()).expect("resolve skips unknown logs");
        let unverified = segments.iter().filter(|(_, is_verified)| !is_verified).map(|(segment, _)| {
            (get_key(segment), segment.get_head().value.compute_digest(network), segment.get_head().signature)
        });
        let mut invalid_logs = BTreeSet::new();
        if !self.directory.verifier.verify_batch(unverified) {
            segments.retain(|(segment, is_verified)| {
                let head = segment.get_head();
                let is_valid = *is_verified || self.directory.verify_charger_signature(head.value.log, head).is_ok();
                invalid_logs.extend((!is_valid).then_some(head.value.log));
                is_valid
            });
        }
        if let Some(cache) = &self.directory.cache {
            for (segment, _) in segments.iter().filter(|(_, is_verified)| !is_verified) {
                cache.runs.insert(segment.get_log(), &segment.get_head().signature, &segment.run);
            }
        }
        Ok((segments.into_iter().map(|(segment, _)| segment).collect(), invalid_logs.len()))
    }

    /// Verifies a list of exactly one segment that has its start hash.
    pub fn read_single(&self, bytes: &[u8]) -> Result<Segment, VerifyError> {
        let segment_count = Self::decode(bytes)?.len();
        require_range(segment_count == 1, "segment_count", segment_count)?;
        let (mut segments, _) = self.read_verified(bytes, |_, _| None)?;
        segments.pop().ok_or(VerifyError::Signature("segment"))
    }

    /// Reads a list that this node verified before it stored it under a checksum.
    pub fn read_stored(
        &self,
        bytes: &[u8],
        get_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
    ) -> Result<Vec<Segment>, DecodeError> {
        Ok(self.resolve(bytes, get_hash)?.into_iter().map(|(segment, _)| segment).collect())
    }

    /// Returns each segment that has a key and a start hash, and whether the cache vouches for its signature.
    fn resolve(
        &self,
        bytes: &[u8],
        get_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
    ) -> Result<Vec<(Segment, bool)>, DecodeError> {
        let mut wire_segments = Self::decode(bytes)?;
        wire_segments.retain(|wire| self.directory.get_charger(wire.log).is_some());
        // These lookups have their own loops, so that their cache misses overlap.
        let own_hashes = Vec::from_iter(wire_segments.iter().map(|wire| match (wire.start_hash, wire.start) {
            (Some(_), _) => None,
            (None, 0) => Some(self.directory.compute_initial_hash(wire.log)),
            (None, start) => get_hash(wire.log, start),
        }));
        let mut cached_runs = self.find_cached_runs(&wire_segments).into_iter();
        let mut segments: Vec<(Segment, bool)> = Vec::with_capacity(wire_segments.len());
        for (wire, own_hash) in wire_segments.iter().zip(own_hashes) {
            let cached_run = cached_runs.next().flatten();
            let previous = segments.last().map(|(segment, _)| segment).filter(|segment| segment.get_log() == wire.log);
            let previous_hash =
                previous.filter(|segment| segment.get_end() == wire.start).map(|segment| segment.get_head().value.hash);
            let Some(start_hash) = wire.start_hash.or(previous_hash).or(own_hash) else { continue };
            segments.push(match cached_run.and_then(|run| wire.match_run(&start_hash, run)) {
                Some(segment) => (segment, true),
                None => (wire.build_segment(start_hash), false),
            });
        }
        Ok(segments)
    }

    /// Returns one candidate per segment, or an empty list without a cache.
    fn find_cached_runs(&self, wire_segments: &[WireSegment]) -> Vec<Option<Arc<Run>>> {
        let Some(cache) = &self.directory.cache else { return Vec::new() };
        let runs = cache.runs.find_values(wire_segments.iter().map(|wire| (wire.log, &wire.signature)));
        let ranges = runs
            .iter()
            .zip(wire_segments)
            .filter_map(|(run, wire)| Some((run.as_deref()?, wire.start, wire.authorized_start)));
        prefetch_runs(ranges, PrefetchDepth::Streams);
        runs
    }
}
