//! Finds damage in the parts of the archive that nothing reads.
//!
//! A charger reads an old block only for a phone that asks for it. Without a scrub, damage would stay until the day on
//! which the block is needed, and by then the other copies may have decayed too.

use cowbridge_protocol::ChargerId;

use crate::Node;

/// Bounds the time for which one step keeps a sale waiting.
const FRAMES_PER_STEP: usize = 32;

/// Where a pass over the archive continues. The default is its start.
#[derive(Default)]
pub struct ScrubCursor {
    /// Beyond the last log, `index` is a record number instead of a block index.
    log: ChargerId,
    index: u64,
}

impl Node {
    /// Reads the whole archive, and drops what is damaged at once. Like [`Node::open`], it writes nothing.
    pub fn scrub_whole_archive(&mut self) {
        let mut cursor = ScrubCursor::default();
        while self.scrub_archive(&mut cursor) {}
        self.repair_damage();
        self.settle();
    }

    /// Reads the next few archived blocks or records. The next commit drops the damaged ones, so that phones bring them
    /// again. Returns whether the pass goes on.
    pub fn scrub_archive(&self, cursor: &mut ScrubCursor) -> bool {
        let replica = &self.replica;
        for _ in 0..FRAMES_PER_STEP {
            let index = cursor.index;
            cursor.index += 1;
            match replica.logs.get(cursor.log as usize) {
                Some(log) if index < log.archived.block_count.into() => {
                    replica.read_archived_block(cursor.log, index as u32, |_, _| Some(()));
                }
                Some(_) => *cursor = ScrubCursor { log: cursor.log + 1, index: 0 },
                None => {
                    let Some(run) = replica.records.held.overlapping(index..u64::MAX).next() else { return false };
                    let number = run.start.max(index);
                    replica.read_archived_record(number);
                    cursor.index = number + 1;
                }
            }
        }
        true
    }
}
