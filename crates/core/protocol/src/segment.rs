//! Verified, contiguous pieces of one log.
//!
//! A log is cut into blocks of [`BLOCK_LENGTH`] entries. The origin signs a head at the end of each block and at its
//! tip. A [`Segment`] lies within one block and ends at a signed head, so it verifies and travels by itself.

use std::borrow::Cow;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::block_hash::hash_parts;
use crate::crypto::truncate_hash;
use crate::marked_stream::MarkedStream;
use crate::stream_item::{open_item, seal_item};
use crate::{ChargerId, Directory, Hash, LedgerKey, MAX_ENTRY_BYTES, SecretKey, Signable, Signed, Stream};

pub const BLOCK_LENGTH: u32 = 64;

/// Chains the authorizations of one block. It needs only second-preimage resistance: the origin gains nothing from a
/// collision, because it may sign two streams anyway.
pub type AuthorizationHash = [u8; 16];

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Head {
    pub log: ChargerId,
    /// Number of entries covered: the last one has sequence number `length - 1`.
    pub length: u32,
    /// Covers the operations of the whole prefix. Votes, digests and receipts name this hash only.
    pub hash: Hash,
    pub authorization_hash: AuthorizationHash,
}

impl Signable for Head {
    const DOMAIN: &'static str = "cowbridge head v1";
}

/// Returns the hash of a log after appending one `item` of operations. The hash covers the framing, so a relay cannot
/// change it.
pub(crate) fn hash_entry(previous: &Hash, item: &[u8]) -> Hash {
    hash_parts(None, &[b"E", previous, item])
}

/// The immutable data behind segments. Both streams end at `head`.
pub(crate) struct Run {
    pub head: Signed<Head>,
    pub operations: MarkedStream<Hash>,
    pub authorizations: MarkedStream<AuthorizationHash>,
    /// Bit `sequence % 64` is set once that entry's authorizations have been found valid, which is a pure function of
    /// the hashes in this run.
    authorized_entries: AtomicU64,
    /// The hash before each entry, once a reference to one that `operations` has dropped is needed.
    restored_hashes: OnceLock<Box<[Hash]>>,
}

/// Well-formed streams of one block, and the hashes that they continue from.
pub(crate) struct Streams<'a> {
    pub log: ChargerId,
    pub start: u32,
    pub authorized_start: u32,
    pub end: u32,
    pub start_hash: Hash,
    pub start_authorization_hash: AuthorizationHash,
    pub operations: &'a [u8],
    pub authorizations: &'a [u8],
}

impl Run {
    /// Hashes `streams`, and lets `sign` supply the signature of the resulting head.
    pub(crate) fn build(streams: &Streams, sign: impl FnOnce(Head) -> Signed<Head>) -> Self {
        let (mut hash, mut authorization_hash) = (streams.start_hash, streams.start_authorization_hash);
        let operations = MarkedStream::build(
            (Stream::Operations, streams.operations),
            streams.start..streams.end,
            &mut hash,
            |previous, _, item| hash_entry(previous, item),
        );
        let authorizations = MarkedStream::build(
            (Stream::Authorizations, streams.authorizations),
            streams.authorized_start..streams.end,
            &mut authorization_hash,
            |previous, sequence, item| {
                let entry_hash = operations.get_hash(sequence + 1).unwrap_or(&hash);
                truncate_hash(hash_parts(None, &[b"A", previous, &entry_hash[..8], item]))
            },
        );
        let head = sign(Head { log: streams.log, length: streams.end, hash, authorization_hash });
        Self {
            head,
            operations,
            authorizations,
            authorized_entries: AtomicU64::new(0),
            restored_hashes: OnceLock::new(),
        }
    }

    #[inline]
    pub(crate) fn get_hash(&self, length: u32) -> &Hash {
        match self.operations.is_marked(length) {
            true => self.operations.get_hash(length).unwrap_or(&self.head.value.hash),
            false => self.restore_hash(length),
        }
    }

    #[cold]
    fn restore_hash(&self, length: u32) -> &Hash {
        let hashes = self.restored_hashes.get_or_init(|| self.operations.compute_hashes().collect());
        &hashes[(length - self.operations.start) as usize]
    }

    /// Like [`Self::get_hash`], but it keeps no dropped hash in memory.
    #[inline]
    pub(crate) fn compute_hash(&self, length: u32) -> Hash {
        if self.operations.is_marked(length) || self.restored_hashes.get().is_some() {
            return *self.get_hash(length);
        }
        let index = (length - self.operations.start) as usize;
        self.operations.compute_hashes().nth(index).expect("an unmarked entry lies in the stream")
    }

    #[inline]
    pub(crate) fn get_authorization_hash(&self, length: u32) -> &AuthorizationHash {
        self.authorizations.get_hash(length).unwrap_or(&self.head.value.authorization_hash)
    }

    /// Returns whether it has the operations from `start` on, and the authorizations from `authorized_start` on.
    #[inline]
    pub(crate) fn has_streams(&self, start: u32, authorized_start: u32) -> bool {
        self.operations.start <= start && self.authorizations.start <= authorized_start
    }

    /// Requires [`Self::has_streams`].
    #[inline]
    pub(crate) fn get_streams(&self, start: u32, authorized_start: u32) -> [&[u8]; 2] {
        [self.operations.get_suffix(start), self.authorizations.get_suffix(authorized_start)]
    }
}

/// Entries `start..end` of one block, under a head whose signature has been verified. Authorizations are present for
/// `authorized_start..end`.
///
/// A segment is a view: with a shared cache its run may hold more than this node has received, and that is never
/// exposed.
#[derive(Clone)]
pub struct Segment {
    pub(crate) run: Arc<Run>,
    end: u32,
    /// From the lowest bit: `end - start` and `end - authorized_start` in [`COUNT_BITS`] each, and then the log, which
    /// is copied from the head to save a cache miss.
    packed: u32,
}

const COUNT_BITS: u32 = BLOCK_LENGTH.ilog2() + 1;
const COUNT_MASK: u32 = (1 << COUNT_BITS) - 1;

// A phone holds tens of thousands of segments.
const _: () = assert!(size_of::<Segment>() <= 16 && crate::MAX_CHARGER_COUNT <= 1 << (u32::BITS - 2 * COUNT_BITS));

impl std::fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "Segment(log={}, {}..{}..{})",
            self.get_log(),
            self.get_start(),
            self.get_authorized_start(),
            self.end
        )
    }
}

/// A head commits to all bytes of a segment, so equal segments read the same whatever their runs are.
impl PartialEq for Segment {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.pack_bounds() == other.pack_bounds()
            && (Arc::ptr_eq(&self.run, &other.run) || self.run.head == other.run.head)
    }
}

impl Eq for Segment {}

/// It does not read the run, so the branches of a fork collide.
impl std::hash::Hash for Segment {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(self.pack_bounds());
    }
}

impl Segment {
    #[inline]
    fn pack_bounds(&self) -> u64 {
        u64::from(self.end) | u64::from(self.packed) << u32::BITS
    }

    /// Requires [`Run::has_streams`], and `start <= authorized_start <= run.head.value.length`.
    #[inline]
    pub(crate) fn new(run: Arc<Run>, start: u32, authorized_start: u32) -> Self {
        let Head { log, length: end, .. } = run.head.value;
        Self { run, end, packed: (log.0 << COUNT_BITS | (end - authorized_start)) << COUNT_BITS | (end - start) }
    }

    pub(crate) fn from_run(run: Run) -> Self {
        let (start, authorized_start) = (run.operations.start, run.authorizations.start);
        Self::new(run.into(), start, authorized_start)
    }

    /// Encrypts and signs the entry that follows `tip`, or the first entry of `log`. The result covers what `tip` held
    /// of the new entry's block. Both plaintexts have at most [`MAX_ENTRY_BYTES`].
    pub fn append_entry(
        directory: &Directory,
        keys: (&SecretKey, &LedgerKey),
        log: ChargerId,
        tip: Option<&Segment>,
        plaintexts: [&[u8]; 2],
    ) -> Self {
        Self::append_entries(directory, keys, log, tip, &[plaintexts])
    }

    /// Like [`Self::append_entry`], for several entries of one block under one signature.
    pub fn append_entries(
        directory: &Directory,
        (secret_key, ledger_key): (&SecretKey, &LedgerKey),
        log: ChargerId,
        tip: Option<&Segment>,
        entries: &[[impl AsRef<[u8]>; 2]],
    ) -> Self {
        let (start, entry_count) = (tip.map_or(0, Self::get_end), entries.len() as u32);
        assert!(
            (1..=BLOCK_LENGTH - start % BLOCK_LENGTH).contains(&entry_count),
            "entry_count={entry_count} does not fit the block of start={start}"
        );
        let start_hash = tip.map_or_else(|| directory.compute_initial_hash(log), |tip| tip.get_head().value.hash);
        let (mut hash, mut operations, mut authorizations) = (start_hash, Vec::new(), Vec::new());
        for (sequence, plaintexts) in (start..).zip(entries) {
            let [operations_item, authorizations_item] = [Stream::Operations, Stream::Authorizations].map(|stream| {
                seal_item(stream, plaintexts[stream as usize].as_ref(), |bytes| {
                    ledger_key.apply_keystream(stream, log.0, sequence, &hash, bytes)
                })
            });
            hash = hash_entry(&hash, &operations_item);
            operations.extend(operations_item);
            authorizations.extend(authorizations_item);
        }
        let same_block = tip.filter(|_| !start.is_multiple_of(BLOCK_LENGTH));
        let streams = Streams {
            log,
            start,
            authorized_start: start,
            end: start + entry_count,
            start_hash,
            start_authorization_hash: same_block.map_or([0; 16], |tip| tip.get_head().value.authorization_hash),
            operations: &operations,
            authorizations: &authorizations,
        };
        let entry = Self::from_run(Run::build(&streams, |head| secret_key.sign(directory.get_network(), head)));
        let segment = same_block.and_then(|tip| tip.merge(&entry)).unwrap_or(entry);
        segment.share_run(directory);
        segment
    }

    /// Offers a run that nobody else holds to the shared cache. Without this, each phone of a process would keep a
    /// private copy of every block that it has merged from pieces.
    pub fn share_run(&self, directory: &Directory) {
        if let Some(cache) = directory.cache.as_ref().filter(|_| Arc::strong_count(&self.run) == 1) {
            cache.runs.insert(self.get_log(), &self.get_head().signature, &self.run);
        }
    }

    #[inline]
    pub fn get_log(&self) -> ChargerId {
        ChargerId(self.packed >> (2 * COUNT_BITS))
    }

    #[inline]
    pub fn get_head(&self) -> &Signed<Head> {
        &self.run.head
    }

    #[inline]
    pub fn get_start(&self) -> u32 {
        self.end - (self.packed & COUNT_MASK)
    }

    #[inline]
    pub fn get_authorized_start(&self) -> u32 {
        self.end - (self.packed >> COUNT_BITS & COUNT_MASK)
    }

    #[inline]
    pub fn get_end(&self) -> u32 {
        self.end
    }

    #[inline]
    pub fn get_block_index(&self) -> u32 {
        self.get_start() / BLOCK_LENGTH
    }

    pub fn is_whole_block(&self) -> bool {
        self.get_end() - self.get_start() == BLOCK_LENGTH
    }

    /// Returns the log's hash at `length`, if that is in `start..=end`.
    #[inline]
    pub fn get_hash(&self, length: u32) -> Option<&Hash> {
        (self.get_start()..=self.end).contains(&length).then(|| self.run.get_hash(length))
    }

    /// Like [`Self::get_hash`], but it keeps no [dropped](Self::drop_hashes) hash in memory.
    #[inline]
    pub fn compute_hash(&self, length: u32) -> Option<Hash> {
        (self.get_start()..=self.end).contains(&length).then(|| self.run.compute_hash(length))
    }

    /// Frees the hashes between the first and the last one. They are computed again when they are needed.
    pub fn drop_hashes(&mut self) {
        let Run { head, operations, authorizations, authorized_entries, restored_hashes } = &*self.run;
        if operations.has_later_marks() || restored_hashes.get().is_some() {
            self.run = Arc::new(Run {
                head: head.clone(),
                operations: operations.clone_without_marks(),
                authorizations: authorizations.clone(),
                authorized_entries: authorized_entries.load(Ordering::Relaxed).into(),
                restored_hashes: OnceLock::new(),
            });
        }
    }

    /// Returns the operations stream of entries `start..end`, which must lie in this segment.
    pub fn get_operations(&self, start: u32, end: u32) -> &[u8] {
        assert!(self.get_start() <= start && end <= self.end, "{start}..{end} is outside {self:?}");
        self.run.operations.slice_items(start..end)
    }

    /// Decrypts one stream of the entry at `sequence` into `buffer`. Returns `None` if this segment lacks it.
    pub fn decrypt<'b>(
        &self,
        key: &LedgerKey,
        stream: Stream,
        sequence: u32,
        buffer: &'b mut [u8; MAX_ENTRY_BYTES],
    ) -> Option<&'b [u8]> {
        let is_operations = matches!(stream, Stream::Operations);
        let first = if is_operations { self.get_start() } else { self.get_authorized_start() };
        let hash = (first..self.end).contains(&sequence).then(|| self.run.get_hash(sequence))?;
        let item = match is_operations {
            true => self.run.operations.slice_items(sequence..sequence + 1),
            false => self.run.authorizations.slice_items(sequence..sequence + 1),
        };
        Some(open_item(stream, item, buffer, |bytes| {
            key.apply_keystream(stream, self.get_log().0, sequence, hash, bytes)
        }))
    }

    pub fn is_known_authorized(&self, sequence: u32) -> bool {
        self.run.authorized_entries.load(Ordering::Relaxed) >> (sequence % BLOCK_LENGTH) & 1 == 1
    }

    pub fn mark_authorized(&self, sequence: u32) {
        self.run.authorized_entries.fetch_or(1 << (sequence % BLOCK_LENGTH), Ordering::Relaxed);
    }

    /// Returns the part from `start` on, with authorizations only from `authorized_start` on. Both are clamped to what
    /// this segment holds; `start` must be below `end`.
    pub fn narrow(&self, start: u32, authorized_start: u32) -> Self {
        let (start, authorized_start) = self.clamp_bounds(start, authorized_start);
        Self::new(self.run.clone(), start, authorized_start)
    }

    #[inline]
    pub(crate) fn clamp_bounds(&self, start: u32, authorized_start: u32) -> (u32, u32) {
        let start = start.max(self.get_start());
        assert!(start < self.end, "start={start} is beyond {self:?}");
        (start, authorized_start.max(start).max(self.get_authorized_start()).min(self.end))
    }

    /// Returns the bytes of both streams of `self.narrow(start, authorized_start)`.
    #[inline]
    pub fn measure_streams(&self, start: u32, authorized_start: u32) -> usize {
        let (start, authorized_start) = self.clamp_bounds(start, authorized_start);
        self.run.get_streams(start, authorized_start).iter().map(|stream| stream.len()).sum()
    }

    /// Returns whether the two segments of one log overlap or touch, and disagree there.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (shorter, longer) = if self.end <= other.end { (self, other) } else { (other, self) };
        longer.compute_hash(shorter.end).is_some_and(|hash| hash != shorter.get_head().value.hash)
    }

    /// Returns the union of two segments of one block, or `None` if there is a gap or a conflict between them.
    pub fn merge(&self, other: &Self) -> Option<Self> {
        let is_upper = (self.end, other.get_authorized_start()) >= (other.end, self.get_authorized_start());
        let (lower, upper) = if is_upper { (other, self) } else { (self, other) };
        if upper.compute_hash(lower.end)? != lower.get_head().value.hash {
            return None;
        }
        let joins_authorizations = lower.get_authorized_start() < upper.get_authorized_start()
            && upper.get_authorized_start() <= lower.end
            && *upper.run.get_authorization_hash(lower.end) == lower.get_head().value.authorization_hash;
        let first_authorized = if joins_authorizations { lower } else { upper };
        let (start, authorized_start) =
            (lower.get_start().min(upper.get_start()), first_authorized.get_authorized_start());
        // Equal hashes at `lower.end` mean that the upper run, if it reaches back far enough, holds `lower`'s bytes.
        if upper.run.has_streams(start, authorized_start) {
            return Some(Self::new(upper.run.clone(), start, authorized_start));
        }
        let first = if lower.get_start() < upper.get_start() { lower } else { upper };
        let junction = first_authorized.end;
        // Each entry keeps the verdict of the run that its authorizations come from.
        let lower_mask = ((1_u128 << (junction - upper.get_block_index() * BLOCK_LENGTH)) - 1) as u64;
        let [lower_entries, upper_entries] =
            [first_authorized, upper].map(|part| part.run.authorized_entries.load(Ordering::Relaxed));
        let first_operations = &first.run.operations;
        let first_operations = if first_operations.is_marked(start) {
            Cow::Borrowed(first_operations)
        } else {
            first_operations.restore_marks()
        };
        Some(Self::from_run(Run {
            head: upper.run.head.clone(),
            operations: first_operations.concatenate(start..lower.end, &upper.run.operations.restore_marks()),
            authorizations: (first_authorized.run.authorizations)
                .concatenate(authorized_start..junction, &upper.run.authorizations),
            authorized_entries: AtomicU64::new(lower_entries & lower_mask | upper_entries & !lower_mask),
            restored_hashes: OnceLock::new(),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Roster, SegmentWriter};

    #[test]
    fn segments_without_hashes_merge_and_read_like_those_with_them() {
        let (secret_key, key) = (SecretKey::from([1; 32]), LedgerKey([2; 32]));
        let office_key = secret_key.get_public_key();
        let roster = Roster { office_key, start_time: 0, chargers: Vec::new(), habits: None, openings_hash: [0; 32] };
        let (directory, log) = (Directory::new(roster), ChargerId(crate::MAX_CHARGER_COUNT as u32 - 1));
        let entries = Vec::from_iter((0..6_u8).map(|index| [vec![index << 4; 5 * usize::from(index)], vec![index]]));
        let mut segments = Vec::new();
        for end in 1..=entries.len() {
            let segment = Segment::append_entries(&directory, (&secret_key, &key), log, None, &entries[..end]);
            for start in 0..end as u32 {
                segments.extend([crop_run(&segment, start), segment.narrow(start, start)]);
            }
        }
        let drop_hashes = |mut segment: Segment| {
            segment.drop_hashes();
            segment
        };
        let describe = |segment: Segment| {
            let lengths = || segment.get_start()..=segment.end;
            let suffixes = Vec::from_iter((segment.get_start()..segment.end).map(|start| segment.narrow(start, 0)));
            let (bytes, hashes) =
                (SegmentWriter::encode_all(&suffixes), Vec::from_iter(lengths().map(|it| segment.compute_hash(it))));
            assert_eq!(hashes, Vec::from_iter(lengths().map(|length| segment.get_hash(length).copied())));
            assert_eq!(segment.get_log(), log);
            (bytes, hashes)
        };
        for (left, right) in segments.iter().flat_map(|left| segments.iter().map(move |right| (left, right))) {
            let expected = left.merge(right).map(describe);
            for right in [right.clone(), drop_hashes(right.clone())] {
                let merged = drop_hashes(left.clone()).merge(&right);
                assert_eq!(merged.clone().map(drop_hashes).map(describe), expected, "{left:?} and {right:?}");
                assert_eq!(merged.map(describe), expected, "{left:?} and {right:?}");
            }
        }
    }

    /// Returns `segment.narrow(start, start)` in a run that has no earlier entry.
    fn crop_run(segment: &Segment, start: u32) -> Segment {
        let [operations, authorizations] = segment.run.get_streams(start, start);
        let streams = Streams {
            log: segment.get_log(),
            start,
            authorized_start: start,
            end: segment.end,
            start_hash: *segment.run.get_hash(start),
            start_authorization_hash: *segment.run.get_authorization_hash(start),
            operations,
            authorizations,
        };
        Segment::from_run(Run::build(&streams, |_| segment.get_head().clone()))
    }
}
