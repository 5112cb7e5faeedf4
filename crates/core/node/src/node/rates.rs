//! Reads the rates of payments from their logs, and abbreviates the own log's selections.

use cowbridge_protocol::{BLOCK_LENGTH, BlockRates, ChargerId, Entry, Operation, RateId, RateSelection, RecordNumber};

use crate::Replica;

/// Finds the selected rate of the entries in one log. In ascending order of sequence number it decodes each entry once.
pub struct RateReader<'a> {
    replica: &'a Replica,
    log: ChargerId,
    /// `rates` has the entries from the start of a block up to `end`.
    start: u32,
    end: u32,
    rates: BlockRates,
    selections: Vec<Option<RateId>>,
}

/// The replica lacks an entry of the block, or cannot decode it.
#[derive(Debug)]
pub struct UnreadableBlock;

impl<'a> RateReader<'a> {
    pub fn new(replica: &'a Replica, log: ChargerId) -> Self {
        Self { replica, log, start: 0, end: 0, rates: BlockRates::default(), selections: Vec::new() }
    }

    /// Reads the held entries of the block that starts at `start`, up to the first unreadable one.
    fn read_block(&mut self, start: u32) {
        (self.start, self.end, self.rates) = (start, start, BlockRates::default());
        self.selections.clear();
        let Some(segment) = self.replica.read_segment(self.log, start) else { return };
        while self.end < segment.get_end()
            && let Some(coding) = self.replica.find_entry_coding(self.log, self.end)
            && let Some(entry) = self.replica.decode_entry(&segment, self.end, coding)
        {
            self.rates.push_entry(&entry);
            self.selections.push(self.rates.get_selected());
            self.end += 1;
        }
    }

    /// Returns the rate of the payment at `sequence`, or `None` for the base price. Without any tariff it reads nothing.
    pub fn read_rate_id(&mut self, sequence: u32) -> Result<Option<RateId>, UnreadableBlock> {
        if !self.replica.get_directory().get_tariffs().has_definitions() {
            return Ok(None);
        }
        if !(self.start..self.end).contains(&sequence) {
            self.read_block(sequence - sequence % BLOCK_LENGTH);
        }
        self.selections.get((sequence - self.start) as usize).copied().ok_or(UnreadableBlock)
    }

    /// Shortens or removes the selection in `entry`, which is to get `sequence`. Returns the record that it then cites.
    pub(super) fn abbreviate_selection(mut self, entry: &mut Entry, sequence: u32) -> Option<RecordNumber> {
        let Some(&Operation::SelectRate(selection)) = entry.operations.last() else { return None };
        self.read_block(sequence - sequence % BLOCK_LENGTH);
        self.rates.push_signing(entry);
        let selection = if self.end == sequence { self.rates.abbreviate_selection(selection) } else { Some(selection) };
        entry.operations.pop();
        entry.operations.extend(selection.map(Operation::SelectRate));
        if let Some(RateSelection::Cited(id)) = selection { Some(id.record) } else { None }
    }
}
