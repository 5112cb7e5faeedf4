//! The methods of [`Node`] for checkpoints and certificates.

use cowbridge_protocol::{Checkpoint, ValleyIndex};

use crate::checkpoints::{check_checkpoint, draft_checkpoint};
use crate::{Node, Verdict};

impl Node {
    /// Returns the checkpoint of `valley` that this charger would propose in `round`.
    pub fn draft_checkpoint(&self, valley: ValleyIndex, round: u32) -> Option<Checkpoint> {
        let succession = self.consensus.list_committees()[usize::from(valley)].get_succession();
        draft_checkpoint(valley, succession, (round, self.replica.get_voter()?), &self.replica)
    }

    /// Returns whether this node may sign `checkpoint`.
    pub fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Verdict {
        let valley = self.replica.get_directory().get_valleys().find_named_valley(&checkpoint.valley);
        valley.map_or(Verdict::Pending, |valley| {
            let succession = self.consensus.list_committees()[usize::from(valley)].get_succession();
            check_checkpoint(checkpoint, valley, succession, &self.replica)
        })
    }
}
