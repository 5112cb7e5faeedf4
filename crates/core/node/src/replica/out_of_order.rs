//! Blocks that a charger holds beyond a gap in their log.
//!
//! A visitor seldom has all that a charger has missed for weeks, but it does have some of it. Keeping those blocks lets
//! such a charger use every window in full. They are in memory only, and count for nothing until the gap closes.

use std::collections::BTreeMap;

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Hash, Segment};
use cowbridge_sync::{BlockRun, MAX_OUT_OF_ORDER_BLOCK_COUNT, MAX_OUT_OF_ORDER_LEAD};

use crate::Replica;

/// Four times a typical block without authorizations. A Byzantine node could sign blocks of 33 kB.
const MAX_BLOCK_BYTES: usize = 2_048;

/// Keyed by log and block index.
#[derive(Default)]
pub(crate) struct OutOfOrderBlocks(BTreeMap<(ChargerId, u32), Segment>);

impl OutOfOrderBlocks {
    /// Returns the hash at `length`, if a block ends there.
    pub fn get_end_hash(&self, log: ChargerId, length: u32) -> Option<Hash> {
        self.0.get(&(log, length.checked_sub(1)? / BLOCK_LENGTH))?.get_hash(length).copied()
    }

    pub fn list_runs(&self) -> Vec<BlockRun> {
        let mut runs = Vec::<BlockRun>::new();
        for &(log, block_index) in self.0.keys() {
            match runs.last_mut() {
                Some(run) if (run.log, run.first_index + run.block_count) == (log, block_index) => run.block_count += 1,
                _ => runs.push(BlockRun { log, first_index: block_index, block_count: 1 }),
            }
        }
        runs
    }
}

impl Replica {
    pub(crate) fn get_out_of_order_blocks(&self) -> &OutOfOrderBlocks {
        &self.out_of_order_blocks
    }

    /// Removes and returns the first block that the tip of log `id` has reached.
    pub(crate) fn take_reached_block(&mut self, id: ChargerId) -> Option<Segment> {
        let reached = (id, 0)..=(id, self.get_held_length(id) / BLOCK_LENGTH);
        self.out_of_order_blocks.0.extract_if(reached, |_, _| true).next().map(|(_, block)| block)
    }

    /// Keeps `segment` if it is a whole block beyond the tip, within [`MAX_OUT_OF_ORDER_LEAD`].
    pub(crate) fn keep_out_of_order_block(&mut self, segment: &Segment) {
        let (id, log) = (segment.get_log(), &self.logs[segment.get_log()]);
        let is_missing = log.get_held() < segment.get_start()
            && segment.get_end()
                <= log.get_claimed_accepted().max(log.get_held()).saturating_add(MAX_OUT_OF_ORDER_LEAD);
        let fits = || {
            self.out_of_order_blocks.0.len() < MAX_OUT_OF_ORDER_BLOCK_COUNT
                && segment.measure_streams(0, 0) <= MAX_BLOCK_BYTES
        };
        if is_missing && segment.is_whole_block() && fits() {
            self.out_of_order_blocks.0.entry((id, segment.get_block_index())).or_insert_with(|| segment.clone());
        }
    }

    pub(crate) fn drop_out_of_order_blocks(&mut self, id: ChargerId) {
        self.out_of_order_blocks.0.retain(|&(log, _), _| log != id);
    }
}
