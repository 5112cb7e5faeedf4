//! What the node knows to be final, whether it holds the entries or not.

use cowbridge_protocol::{ChargerId, Claim};

use crate::Replica;

impl Replica {
    /// Returns the greater of the certified and the final length of `log`. It never decreases, not even with the loss of
    /// the data directory.
    pub fn get_certified_length(&self, log: ChargerId) -> u32 {
        self.logs.get(log.to_index()).map_or(0, |log| log.get_ballot().get_finalized())
    }

    /// Returns the prefix of [`Self::get_certified_length`], or `None` while its hash is lost.
    pub fn get_certified_claim(&self, log: ChargerId) -> Option<Claim> {
        self.get_final_claim(log).filter(|claim| claim.length == self.get_certified_length(log))
    }
}
