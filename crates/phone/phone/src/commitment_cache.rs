//! The commitments of receipts whose entries chargers have awaited in vain. Two that meet can prove a fork.

use cowbridge_protocol::{Directory, ReceiptCommitment, Signed};
use cowbridge_sync::{MAX_RELAYED_COMMITMENT_COUNT, Salt, Sender, Summary};
use serde::{Deserialize, Serialize};

const MAX_COMMITMENT_COUNT: usize = 8 * MAX_RELAYED_COMMITMENT_COUNT;
/// A weekly driver still carries a commitment to the next charger.
const LIFETIME_S: u64 = 14 * 86_400;

/// Each with its arrival time, oldest first.
#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct CommitmentCache(Vec<(i64, Signed<ReceiptCommitment>)>);

impl CommitmentCache {
    /// Ignores one that it cannot verify: an honest charger may know an index or a key that this phone does not.
    pub fn receive_commitment(&mut self, commitment: Signed<ReceiptCommitment>, directory: &Directory, time: i64) {
        if self.0.iter().all(|(_, held)| *held != commitment)
            && directory.verify_charger_signature(commitment.value.charger, &commitment).is_ok()
        {
            self.0.push((time, commitment));
            self.0.drain(..self.0.len().saturating_sub(MAX_COMMITMENT_COUNT));
        }
    }

    /// Uploads some commitments. A peer that holds the entry decides on its receipt, which then travels no further.
    pub fn upload_commitments(&mut self, sender: &mut Sender, peer: &Summary, salt: &Salt, time: i64) {
        self.0.retain(|(arrival_time, commitment)| {
            time.abs_diff(*arrival_time) < LIFETIME_S && !peer.convicted.contains(&commitment.value.charger)
        });
        let sent = sender.send_commitments(self.0.iter().map(|(_, commitment)| commitment).collect(), salt);
        let is_decided = |it: &Signed<ReceiptCommitment>| it.value.sequence < peer.get_log(it.value.charger).end;
        self.0.retain(|(_, commitment)| !(sent.contains(commitment) && is_decided(commitment)));
    }
}
