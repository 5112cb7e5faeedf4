//! Finds damage in the parts of the archive that nothing reads.
//!
//! A charger reads an old block only for a phone that asks for it. Without a scrub, damage would stay until the day on
//! which the block is needed, and by then the other copies may have decayed too.

use cowbridge_protocol::ChargerId;

use crate::Replica;

/// Bounds the time for which one step keeps a sale waiting.
const FRAMES_PER_STEP: usize = 32;

/// Where a pass over the archive continues. The default is its start.
#[derive(Default)]
pub struct ScrubCursor {
    /// Beyond the last log, `index` is a record number instead of a block index.
    log: ChargerId,
    index: u64,
}

impl ScrubCursor {
    /// See [`Node::scrub_archive`](crate::Node::scrub_archive).
    pub(crate) fn scrub_archive(&mut self, replica: &Replica) -> bool {
        for _ in 0..FRAMES_PER_STEP {
            let index = self.index;
            self.index += 1;
            match replica.logs.get(self.log.to_index()) {
                Some(log) if index < log.entries.get_archived().block_count.into() => {
                    replica.read_archived_block(self.log, index as u32, |_, _| Some(()));
                }
                Some(_) => *self = Self { log: self.log.to_next(), index: 0 },
                None => {
                    let Some(run) = replica.records.held.overlapping(index..u64::MAX).next() else { return false };
                    let number = run.start.max(index);
                    replica.read_archived_record(number);
                    self.index = number + 1;
                }
            }
        }
        true
    }
}
