//! The entries before an accused one travel with the accusation, because no charger can check it without them.
//!
//! A node sends them only for accusations that it has confirmed, so a false one causes no download.

use std::ops::Range;
use std::sync::Arc;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Evidence};
use cowbridge_sync::{AccusationClass, EvidencePosition, LogPosition, NO_AUTHORIZATIONS, Piece, Salt, Sender, Summary};

use super::GossipView;

/// Two months of an average log, in about 40 kB.
const MAX_PREFIX_ENTRY_COUNT: u32 = 4_096;

impl GossipView<'_> {
    /// Lists the evidence that a phone with the sorted `positions` lacks, smallest first.
    pub fn list_missing_evidence(
        &self,
        positions: &[EvidencePosition],
        salt: &Salt,
        time: i64,
    ) -> Vec<(ChargerId, Arc<Evidence>)> {
        let is_missing = |&(&id, evidence): &(&ChargerId, &Arc<Evidence>)| {
            let held = &positions[positions.partition_point(|position| position.accused < id)..];
            match held.first().filter(|position| position.accused == id) {
                None => true,
                Some(EvidencePosition { accusation_fingerprint: None, .. }) => false,
                // What the phone holds may be false. Once chargers have had time to convict, that no longer matters.
                Some(_) if self.evidence.is_recently_accused(id, time) => {
                    held.binary_search(&EvidencePosition::new(id, evidence, salt)).is_err()
                }
                Some(_) => matches!(**evidence, Evidence::Proof(_)),
            }
        };
        let missing = self.evidence.get_convictions().iter().filter(is_missing);
        let mut missing = Vec::from_iter(missing.map(|(&id, evidence)| (encode(evidence).len(), id, evidence.clone())));
        missing.sort_by_key(|&(byte_count, id, _)| (byte_count, id));
        let mut class_bytes = [0; AccusationClass::COUNT];
        missing.retain(|(byte_count, _, evidence)| {
            AccusationClass::from_evidence(evidence).is_none_or(|class| {
                class_bytes[class as usize] += byte_count;
                class_bytes[class as usize] <= class.get_max_bytes_per_contact()
            })
        });
        missing.into_iter().map(|(_, id, evidence)| (id, evidence)).collect()
    }

    /// Sends the entries of recently accused logs that the phone lacks, newest first, and moves its tips in `phone`.
    pub(super) fn send_accused_prefixes(&self, sender: &mut Sender, phone: &mut Summary, salt: &Salt, time: i64) {
        for (&id, evidence) in self.evidence.get_convictions() {
            if AccusationClass::from_evidence(evidence) == Some(AccusationClass::Entry)
                && self.evidence.is_recently_accused(id, time)
                && let Some(position) = phone.logs.get_mut(id.to_index())
            {
                self.send_prefix(sender, id, position, salt);
            }
        }
    }

    fn send_prefix(&self, sender: &mut Sender, id: ChargerId, position: &mut LogPosition, salt: &Salt) {
        let chain = self.replica.get_log(id).get_chain();
        let compute_fingerprint = |length| chain.get_hash(length).map(|hash| salt.compute_fingerprint(hash));
        let (end, is_empty) = (self.evidence.find_useful_length(id, self.replica), position.start == position.end);
        // A fork yields a proof, which needs no prefix. And `position` says nothing about the entries before a gap.
        let is_forked = !is_empty && compute_fingerprint(position.end).is_some_and(|own| own != position.fingerprint);
        if is_forked || position.start > end {
            return;
        }
        let floor = end.saturating_sub(MAX_PREFIX_ENTRY_COUNT);
        let newer = position.end.max(floor)..end;
        let newer_start = self.send_suffix(sender, id, newer.clone());
        if newer_start == newer.start {
            self.send_suffix(sender, id, floor..position.start);
        }
        if newer_start < end {
            let start = if newer_start == position.end { position.start } else { newer_start };
            *position = LogPosition { start, end, fingerprint: compute_fingerprint(end).unwrap_or(0), ..*position };
        }
    }

    /// Sends as many of the last blocks of `entries` as fit, and returns the sequence number at which they start.
    fn send_suffix(&self, sender: &mut Sender, id: ChargerId, entries: Range<u32>) -> u32 {
        let build_piece =
            |entries| Piece { log: id, entries, authorized_start: NO_AUTHORIZATIONS, has_start_hash: true };
        let mut budget_bytes = sender.count_remaining_bytes();
        let mut start = entries.end.max(entries.start);
        while start > entries.start {
            let block = ((start - 1) / BLOCK_LENGTH * BLOCK_LENGTH).max(entries.start)..start;
            let Some(rest_bytes) =
                budget_bytes.checked_sub(self.replica.get_log(id).get_entries().measure_operations(&block))
            else {
                break;
            };
            (start, budget_bytes) = (block.start, rest_bytes);
        }
        self.send_entries(sender, &build_piece(start..entries.end), usize::MAX);
        start
    }
}
