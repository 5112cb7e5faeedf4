//! Reads the sales of one log from its signed segments. It checks no balance and no driver's authorization.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_ledger::LogState;
use cowbridge_protocol::{
    BLOCK_LENGTH, BlockRates, Directory, Entry, Hash, KeyId, LedgerFormat, LedgerKeys, MAX_ENTRY_BYTES, Operation,
    RateId, Segment, Stream,
};

#[derive(Clone, Copy)]
pub(crate) struct Sale {
    /// The time that the driver has signed, or else the charger's.
    pub start_time: i64,
    /// By the charger's clock.
    pub other_time: i64,
    pub paid_wh: u32,
    pub rate_id: Option<RateId>,
    /// The sequence number of the close, and what it has returned.
    pub close: Option<(u32, u32)>,
}

/// The sales in the entries `start..end`.
pub struct LogScan<'a> {
    /// Has the tariff records that the entries cite.
    pub(crate) directory: &'a Directory,
    /// Whether the log's own charger has supplied the entries.
    pub(crate) is_own_log: bool,
    pub(crate) start: u32,
    pub(crate) end: u32,
    pub(crate) sales: BTreeMap<u32, Sale>,
    /// At the requested lengths.
    pub(crate) hashes: BTreeMap<u32, Hash>,
}

pub struct LogScanner<'a> {
    scan: LogScan<'a>,
    keys: &'a LedgerKeys,
    hashed_lengths: BTreeSet<u32>,
    /// At `scan.end`. `None` before the first segment of a pruned log.
    hash: Option<Hash>,
    minute: u32,
    format: LedgerFormat,
    key_id: Option<KeyId>,
    rates: BlockRates,
    /// The payments without a close, oldest first.
    open_sequences: Vec<u32>,
    entry: Entry,
}

impl<'a> LogScanner<'a> {
    /// Continues after the entries of `state`, whose length must be a multiple of [`BLOCK_LENGTH`].
    pub fn new(
        directory: &'a Directory,
        keys: &'a LedgerKeys,
        state: &LogState,
        hashed_lengths: impl Iterator<Item = u32>,
    ) -> Self {
        let start = state.get_length();
        let hash = (start == 0).then(|| directory.compute_initial_hash(state.get_log()));
        let hashes = hash.map(|hash| (0, hash)).into_iter().collect();
        Self {
            scan: LogScan { directory, is_own_log: false, start, end: start, sales: BTreeMap::new(), hashes },
            keys,
            hashed_lengths: hashed_lengths.collect(),
            hash,
            minute: state.get_minute(),
            format: state.get_format(start),
            key_id: state.get_key_id(start),
            rates: BlockRates::default(),
            open_sequences: state.list_open_sessions().iter().map(|session| session.sequence).collect(),
            entry: Entry::default(),
        }
    }

    /// Reads a segment of the log whose signature is verified, as far as it continues the scan and can be decoded.
    pub fn push_segment(&mut self, segment: &Segment) {
        let start_hash = segment.get_hash(self.scan.end);
        if start_hash.is_none() || self.hash.is_some_and(|hash| Some(&hash) != start_hash) {
            return;
        }
        while self.scan.end < segment.get_end() && self.read_entry(segment).is_some() {
            self.scan.end += 1;
            self.hash = segment.get_hash(self.scan.end).copied();
            if self.hashed_lengths.contains(&self.scan.end) {
                self.scan.hashes.extend(self.hash.map(|hash| (self.scan.end, hash)));
            }
        }
    }

    fn read_entry(&mut self, segment: &Segment) -> Option<()> {
        let (sequence, directory, mut buffer) = (self.scan.end, self.scan.directory, [0; MAX_ENTRY_BYTES]);
        let bytes = segment.decrypt(self.keys.find_key(self.key_id)?, Stream::Operations, sequence, &mut buffer)?;
        directory.decode_entry(&mut self.entry, bytes, self.format).ok()?;
        if sequence.is_multiple_of(BLOCK_LENGTH) {
            self.rates = BlockRates::default();
        }
        self.rates.push_entry(&self.entry);
        let minute = self.minute.wrapping_add_signed(self.entry.elapsed_minutes);
        let [start_time, other_time] = [self.rates.get_sale_minute(minute), minute]
            .map(|minute| directory.get_roster().start_time + 60 * i64::from(minute));
        for operation in &self.entry.operations {
            match *operation {
                Operation::Payment { amount_wh: paid_wh, .. }
                | Operation::AdvancedPayment { amount_wh: paid_wh, .. }
                | Operation::ExtendedPayment { amount_wh: paid_wh, .. } => {
                    let rate_id = self.rates.get_selected();
                    self.scan.sales.insert(sequence, Sale { start_time, other_time, paid_wh, rate_id, close: None });
                    self.open_sequences.push(sequence);
                }
                Operation::Close { session_index, returned_wh, .. } => {
                    let index = Some(session_index as usize).filter(|&index| index < self.open_sequences.len())?;
                    if let Some(sale) = self.scan.sales.get_mut(&self.open_sequences.remove(index)) {
                        sale.close = Some((sequence, returned_wh));
                    }
                }
                _ => {}
            }
        }
        self.key_id = self.entry.find_selected_key().or(self.key_id);
        (self.minute, self.format) = (minute, self.entry.get_next_format(self.format));
        Some(())
    }

    /// `is_own_log` says whether the log's own charger has supplied the segments.
    pub fn finish_scan(self, is_own_log: bool) -> LogScan<'a> {
        LogScan { is_own_log, ..self.scan }
    }
}
