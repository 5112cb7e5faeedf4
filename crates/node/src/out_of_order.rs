//! Blocks that a charger holds beyond a gap in their log.
//!
//! A visitor seldom has all that a charger has missed for weeks, but it does have some of it. Keeping those blocks lets
//! such a charger use every window in full. They are in memory only, and count for nothing until the gap closes.

use std::collections::BTreeMap;

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Hash, Segment};
use cowbridge_sync::{BlockRun, MAX_OUT_OF_ORDER_BLOCK_COUNT, MAX_OUT_OF_ORDER_LEAD};

use crate::Node;

/// Four times a typical block without authorizations. A liar could sign blocks of 33 kB.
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

impl Node {
    /// Keeps `segment` if it is a whole block beyond the tip, within [`MAX_OUT_OF_ORDER_LEAD`]. A convicted log is left out,
    /// because its blocks may lie on any branch.
    pub(crate) fn keep_out_of_order_block(&mut self, segment: &Segment) {
        let (id, log) = (segment.get_log(), &self.replica.logs[segment.get_log() as usize]);
        let is_missing = log.held < segment.get_start()
            && segment.get_end() <= log.get_settled().max(log.held).saturating_add(MAX_OUT_OF_ORDER_LEAD);
        let fits = || {
            self.out_of_order_blocks.0.len() < MAX_OUT_OF_ORDER_BLOCK_COUNT
                && segment.measure_streams(0, 0) <= MAX_BLOCK_BYTES
        };
        if is_missing && segment.is_whole_block() && fits() && !self.evidence.contains_key(&id) {
            self.out_of_order_blocks.0.entry((id, segment.get_block_index())).or_insert_with(|| segment.clone());
        }
    }

    /// Inserts the blocks of a log that its tip has reached. One that conflicts with the tip yields a proof.
    pub(crate) fn attach_blocks(&mut self, id: ChargerId) {
        loop {
            let reached = (id, 0)..=(id, self.replica.get_held_length(id) / BLOCK_LENGTH);
            let Some((_, block)) = self.out_of_order_blocks.0.extract_if(reached, |_, _| true).next() else { return };
            self.insert_segment(&block);
        }
    }

    pub(crate) fn drop_out_of_order_blocks(&mut self, id: ChargerId) {
        self.out_of_order_blocks.0.retain(|&(log, _), _| log != id);
    }
}
