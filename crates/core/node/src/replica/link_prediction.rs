//! Hashes the links of the next entries of many logs together. One log rarely has enough new payments to fill the
//! vector lanes.
//!
//! The result is only a memo of a pure function, so a wrong prediction costs time and changes no verdict.

use cowbridge_protocol::{
    CHANNEL_STEP_COUNT, ChannelId, ChargerId, Entry, LinkBatch, LinkRewind, MAX_ENTRY_BYTES, Operation, Stream,
    count_steps,
};

use super::Log;
use crate::Replica;

/// Returns the account and the amount of a payment whose link is the first authorization of `entry`.
fn find_leading_payment(entry: &Entry) -> Option<(u32, u32)> {
    for operation in &entry.operations {
        match *operation {
            Operation::Payment { account, amount_wh }
            | Operation::ExtendedPayment { account, amount_wh, is_signed: false, .. } => {
                return Some((account, amount_wh));
            }
            Operation::OpenChannel { .. } | Operation::TransferOut { .. } | Operation::ExpiringRequest(_) => break,
            _ => {}
        }
    }
    None
}

/// Fills the replica's memo of links.
pub(crate) struct LinkPredictor<'a> {
    replica: &'a mut Replica,
}

impl<'a> LinkPredictor<'a> {
    pub fn new(replica: &'a mut Replica) -> Self {
        Self { replica }
    }

    /// Prepares the check of the first `entry_count` unchecked entries with authorizations in the logs `ids`.
    pub fn precompute_links(&mut self, ids: &[ChargerId], entry_count: u32) {
        let (mut rewinds, mut entries_left) = (Vec::new(), entry_count);
        // A log that has stopped at an entry is likely to stop again, before the later ones.
        let logs = ids.iter().map(|&id| self.replica.get_log(id));
        for log in logs.filter(|log| log.get_accounts().is_some() && log.get_rejection().is_none()) {
            let end = log.get_chain().find_authorized_end(log.get_checked()).min(log.get_checked() + entries_left);
            entries_left -= end - log.get_checked();
            self.predict_rewinds(log, end, &mut rewinds);
        }
        self.replica.precomputed_links = LinkBatch::compute(rewinds);
    }

    fn predict_rewinds(&self, log: &Log, end: u32, rewinds: &mut Vec<LinkRewind>) {
        let (first_index, mut entry, mut buffer) = (rewinds.len(), Entry::default(), [0; MAX_ENTRY_BYTES]);
        let state = log.expect_accounts().get_state();
        let key = self.replica.get_entry_key(state, log.get_checked());
        let mut predict_rewind = |sequence, earlier_rewinds: &[LinkRewind]| {
            let segment =
                log.get_chain().select_segment(sequence, sequence).filter(|it| !it.is_known_authorized(sequence))?;
            let operations = segment.decrypt(key, Stream::Operations, sequence, &mut buffer)?;
            self.replica.directory.decode_entry(&mut entry, operations, state.get_format(sequence)).ok()?;
            let (index, amount_wh) = find_leading_payment(&entry)?;
            let account = state.get_resident_account(index)?;
            let channel =
                ChannelId { driver: account.driver, charger: state.get_log(), number: account.channel.number };
            let previous = earlier_rewinds.iter().rfind(|rewind| rewind.channel == channel);
            let [start, verified_position] = match previous {
                Some(previous) => [previous.position; 2],
                None => [account.channel.position, account.channel.verified_position].map(u32::from),
            };
            let position = Some(start + count_steps(amount_wh)).filter(|&it| it <= CHANNEL_STEP_COUNT)?;
            let link = *segment.decrypt(key, Stream::Authorizations, sequence, &mut buffer)?.first_chunk()?;
            Some(LinkRewind { step_count: position.saturating_sub(verified_position), channel, position, link })
        };
        for sequence in log.get_checked()..end {
            let rewind = predict_rewind(sequence, &rewinds[first_index..]);
            rewinds.extend(rewind);
        }
    }
}
