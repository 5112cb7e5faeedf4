//! Reads the hashes, segments and entries of a log, from memory or from the archive.

use std::borrow::Cow;

use cowbridge_ledger::{Chain, ChainAccess, prefetch_chains};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, Claim, Entry, Hash, LedgerFormat, LedgerKey, MAX_ENTRY_BYTES, MAX_SECTION_LOG_COUNT,
    Segment, SegmentReader, Stream, WireSegment,
};

use super::{Damage, Log, Replica};

impl Replica {
    /// Returns the hash of the followed branch of `log` at `length`.
    #[inline]
    pub fn get_hash(&self, log: ChargerId, length: u32) -> Option<Hash> {
        let held = self.logs.get(log.to_index())?;
        match length {
            0 => Some(self.directory.compute_initial_hash(log)),
            _ if length <= held.entries.get_start_length() => held.entries.find_start_hash(length),
            _ if length >= held.get_archived_length() && held.get_held() > 0 => held.get_chain().compute_hash(length),
            _ if length < held.get_archived_length() => {
                self.read_archived_block(log, length / BLOCK_LENGTH, |_, wire| wire.skip_to(length).ok()?.start_hash)
            }
            _ => self.read_segment(log, length - 1)?.get_hash(length).copied(),
        }
    }

    /// Returns the hashes of up to [`MAX_SECTION_LOG_COUNT`] logs at nonzero lengths, if the replica holds them all.
    #[inline]
    pub(crate) fn collect_hashes(&self, claims: impl Iterator<Item = (ChargerId, u32)>) -> Option<Vec<Hash>> {
        let mut held = Vec::with_capacity(MAX_SECTION_LOG_COUNT);
        for (id, length) in claims {
            held.push((id, self.logs.get(id.to_index()).filter(|log| length <= log.get_held())?, length));
        }
        // Each hash is three cache misses away. One pass per miss lets the processor overlap those of all logs.
        let segments = Vec::from_iter(held.iter().map(|&(_, log, length)| log.get_chain().find_segment(length - 1)));
        let in_memory =
            Vec::from_iter(segments.into_iter().zip(&held).map(|(segment, claim)| segment?.get_hash(claim.2)));
        let mut hashes = Vec::with_capacity(held.len());
        for (hash, (id, _, length)) in in_memory.into_iter().zip(held) {
            hashes.push(hash.copied().or_else(|| self.get_hash(id, length))?);
        }
        Some(hashes)
    }

    pub(crate) fn get_claim(&self, log: ChargerId, length: u32) -> Option<Claim> {
        Some(Claim { length, hash: self.get_hash(log, length)? })
    }

    pub(crate) fn holds_claim(&self, log: ChargerId, claim: &Claim) -> bool {
        self.get_hash(log, claim.length) == Some(claim.hash)
    }

    /// Returns the segment of the followed branch that holds the entry at `sequence`.
    pub fn read_segment(&self, log: ChargerId, sequence: u32) -> Option<Cow<'_, Segment>> {
        self.read_branch_segment(log, self.logs.get(log.to_index())?.get_chain(), sequence)
    }

    /// Like [`Self::read_segment`], for a branch that has the archived blocks before the start of `chain`.
    #[inline]
    pub(crate) fn read_branch_segment<'a>(
        &self,
        log: ChargerId,
        chain: &'a Chain,
        sequence: u32,
    ) -> Option<Cow<'a, Segment>> {
        if sequence >= chain.get_run_start() {
            return chain.find_segment(sequence).map(Cow::Borrowed);
        }
        let build_segment = |bytes: &[u8], _: WireSegment| {
            SegmentReader::new(&self.directory).read_stored(bytes, |_, _| None).ok()?.pop()
        };
        self.read_archived_block(log, sequence / BLOCK_LENGTH, build_segment).map(Cow::Owned)
    }

    /// Passes an archived block to `read`, encoded and decoded but not hashed. `None` from `read` counts as damage.
    pub(crate) fn read_archived_block<T>(
        &self,
        log: ChargerId,
        block_index: u32,
        read: impl FnOnce(&[u8], WireSegment) -> Option<T>,
    ) -> Option<T> {
        (block_index * BLOCK_LENGTH >= self.get_start_length(log)).then_some(())?;
        let location = self.logs[log].entries.get_archived().index.find_location(&self.archive, block_index);
        self.archive.read_item(location, Damage::Log(log), |bytes| {
            let wire = WireSegment::decode_stripped(bytes).ok()?;
            let start = block_index * BLOCK_LENGTH;
            ((wire.log, wire.start, wire.end) == (log, start, start + BLOCK_LENGTH)).then(|| read(bytes, wire))?
        })
    }

    /// Returns the segments of the followed branch that hold the entries `start..end`, from the log's own start on.
    pub fn read_segments(&self, log: ChargerId, start: u32, end: u32) -> impl Iterator<Item = Cow<'_, Segment>> {
        let (start, end) = (start.max(self.get_start_length(log)), end.min(self.get_held_length(log)));
        let blocks = if start < end { start / BLOCK_LENGTH..end.div_ceil(BLOCK_LENGTH) } else { 0..0 };
        blocks.map_while(move |block| self.read_segment(log, block * BLOCK_LENGTH))
    }

    /// Decrypts and decodes the operations of one entry.
    pub fn read_entry(&self, log: ChargerId, sequence: u32) -> Option<Entry> {
        self.decode_entry(&*self.read_segment(log, sequence)?, sequence, self.find_entry_coding(log, sequence)?)
    }

    /// Returns the format and the key of a held entry. An unchecked entry before it may select others.
    pub(crate) fn find_entry_coding(&self, log: ChargerId, sequence: u32) -> Option<(LedgerFormat, &LedgerKey)> {
        let prefix = self.get_prefix(log)?;
        let ((mut format, mut key), mut length) =
            (self.get_entry_coding(prefix.get_declarations(), sequence), prefix.get_length());
        for segment in self.read_segments(log, length, sequence) {
            while length < sequence.min(segment.get_end()) {
                let entry = self.decode_entry(&segment, length, (format, key))?;
                if let Some(id) = entry.find_selected_key() {
                    key = self.get_ledger_keys().find_key(Some(id))?;
                }
                (format, length) = (entry.get_next_format(format), length + 1);
            }
        }
        (length >= sequence).then_some((format, key))
    }

    /// Like [`Self::read_entry`], for a segment that has been read already.
    pub(crate) fn decode_entry(
        &self,
        segment: &Segment,
        sequence: u32,
        (format, key): (LedgerFormat, &LedgerKey),
    ) -> Option<Entry> {
        let (mut entry, mut buffer) = (Entry::default(), [0; MAX_ENTRY_BYTES]);
        let plaintext = segment.decrypt(key, Stream::Operations, sequence, &mut buffer)?;
        self.directory.decode_entry(&mut entry, plaintext, format).ok()?;
        Some(entry)
    }

    /// Returns `ids` unchanged, and prefetches the part of each followed branch that `describe_access` names.
    pub(crate) fn prefetch_logs(
        &self,
        ids: impl Iterator<Item = ChargerId> + Clone,
        describe_access: impl Fn(ChargerId, &Log) -> ChainAccess,
    ) -> impl Iterator<Item = ChargerId> {
        prefetch_chains(ids, move |id| (self.logs[id].get_chain(), describe_access(id, &self.logs[id])))
    }
}
