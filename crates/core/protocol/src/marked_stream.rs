//! One stream of a run, with the state of its hash chain before each entry.

use std::borrow::Cow;
use std::ops::Range;

use crate::prefetch::{prefetch_slice, prefetch_value};
use crate::segment::hash_entry;
use crate::stream_item::measure_item;
use crate::{Hash, Stream};

/// The hash before an entry, and the offset of its item.
#[derive(Clone, Copy)]
struct Mark<H> {
    hash: H,
    offset: u16,
}

/// One [item](crate::stream_item) per entry from `start` on. The hash after the last one is in the run's head, so a
/// stream without entries allocates nothing. Most runs have no authorizations.
#[derive(Clone)]
pub(crate) struct MarkedStream<H> {
    pub start: u32,
    /// This many entries after the first one have no mark. Only operations can; see [`Self::clone_without_marks`].
    unmarked_count: u32,
    bytes: Box<[u8]>,
    marks: Box<[Mark<H>]>,
}

impl<H: Copy> MarkedStream<H> {
    /// Takes the well-formed items of `entries`, and advances `hash` over them. `hash_item` gets the previous hash, the
    /// sequence number and the item.
    #[inline]
    pub fn build(
        (stream, bytes): (Stream, &[u8]),
        entries: Range<u32>,
        hash: &mut H,
        hash_item: impl Fn(&H, u32, &[u8]) -> H,
    ) -> Self {
        let mut offset = 0;
        let mark_entry = |sequence| {
            let (mark, rest) = (Mark { hash: *hash, offset: offset as u16 }, &bytes[offset..]);
            let item = &rest[..measure_item(stream, rest).expect("the stream is well-formed")];
            (*hash, offset) = (hash_item(hash, sequence, item), offset + item.len());
            mark
        };
        Self { start: entries.start, unmarked_count: 0, marks: entries.map(mark_entry).collect(), bytes: bytes.into() }
    }

    /// Returns the `entries` of this stream, followed by all later ones of `upper`. The first of `entries`, and all of
    /// `upper`, must have their marks.
    pub fn concatenate(&self, entries: Range<u32>, upper: &Self) -> Self {
        let (lower_bytes, upper_bytes) = (self.slice_items(entries.clone()), upper.get_suffix(entries.end));
        let shift_marks = |shift: usize| {
            move |mark: &Mark<H>| Mark { hash: mark.hash, offset: mark.offset.wrapping_add(shift as u16) }
        };
        let skipped_count = if entries.start == self.start { self.unmarked_count } else { 0 };
        let unmarked_count = skipped_count.min((entries.end - entries.start).saturating_sub(1));
        let first_index = self.find_index(entries.start).expect("the first entry has a mark");
        let lower_marks = self.marks[first_index..][..entries.len() - unmarked_count as usize].iter();
        let lower_marks = lower_marks.map(shift_marks(self.get_offset(entries.start).wrapping_neg()));
        let upper_marks = upper.marks[(entries.end - upper.start) as usize..].iter();
        let upper_marks = upper_marks.map(shift_marks(lower_bytes.len().wrapping_sub(upper.get_offset(entries.end))));
        let marks = lower_marks.chain(upper_marks).collect();
        Self { start: entries.start, unmarked_count, bytes: [lower_bytes, upper_bytes].concat().into(), marks }
    }

    /// Returns the index in `marks`, which is their count at the end of the stream, or `None` for an unmarked entry.
    #[inline]
    fn find_index(&self, length: u32) -> Option<usize> {
        match length - self.start {
            index if index.wrapping_sub(1) < self.unmarked_count => None,
            index => Some(index.saturating_sub(self.unmarked_count) as usize),
        }
    }

    #[inline]
    pub fn is_marked(&self, length: u32) -> bool {
        self.find_index(length).is_some()
    }

    /// Lists the items of a stream of operations.
    fn list_items(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || rest.split_off(..measure_item(Stream::Operations, rest)?))
    }

    #[inline]
    fn get_offset(&self, length: u32) -> usize {
        match self.find_index(length) {
            Some(index) => self.marks.get(index).map_or(self.bytes.len(), |mark| mark.offset.into()),
            None => self.list_items().take((length - self.start) as usize).map(<[u8]>::len).sum(),
        }
    }

    /// Returns `None` at the end of the stream, and for an unmarked entry.
    #[inline]
    pub fn get_hash(&self, length: u32) -> Option<&H> {
        self.marks.get(self.find_index(length)?).map(|mark| &mark.hash)
    }

    #[inline]
    pub fn slice_items(&self, entries: Range<u32>) -> &[u8] {
        &self.bytes[self.get_offset(entries.start)..self.get_offset(entries.end)]
    }

    /// Returns the items from `start` on.
    #[inline]
    pub fn get_suffix(&self, start: u32) -> &[u8] {
        &self.bytes[self.get_offset(start)..]
    }

    #[inline]
    pub fn prefetch_mark(&self, length: u32) {
        self.find_index(length).and_then(|index| self.marks.get(index)).inspect(|mark| prefetch_value(*mark));
    }

    pub fn prefetch_all(&self) {
        prefetch_slice(&self.marks);
        prefetch_slice(&self.bytes);
    }
}

impl MarkedStream<Hash> {
    /// Returns a copy with the first mark only, which takes a fifth of the memory.
    pub fn clone_without_marks(&self) -> Self {
        let unmarked_count = self.unmarked_count + self.marks.len() as u32 - 1;
        Self { start: self.start, unmarked_count, bytes: self.bytes.clone(), marks: self.marks[..1].into() }
    }

    pub fn has_later_marks(&self) -> bool {
        self.marks.len() > 1
    }

    /// Computes the hash before each entry, in order.
    pub fn compute_hashes(&self) -> impl Iterator<Item = Hash> {
        let mut items = self.list_items();
        let hashes = std::iter::successors(Some(self.marks[0].hash), move |hash| Some(hash_entry(hash, items.next()?)));
        hashes.take(self.marks.len() + self.unmarked_count as usize)
    }

    /// Returns the stream with all its marks.
    pub fn restore_marks(&self) -> Cow<'_, Self> {
        if self.unmarked_count == 0 {
            return Cow::Borrowed(self);
        }
        let entries = self.start..self.start + self.marks.len() as u32 + self.unmarked_count;
        let hash_item = |previous: &Hash, _, item: &[u8]| hash_entry(previous, item);
        Cow::Owned(Self::build((Stream::Operations, &self.bytes), entries, &mut { self.marks[0].hash }, hash_item))
    }
}
