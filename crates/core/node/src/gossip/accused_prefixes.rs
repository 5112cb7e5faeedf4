//! The entries before an accused one travel with the accusation, because no charger can check it without them.
//!
//! A node sends them only for accusations that it has confirmed, so a false one causes no download.

use std::ops::Range;
use std::sync::Arc;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Evidence};
use cowbridge_sync::policy::DownloadPolicy;
use cowbridge_sync::{AccusationClass, EvidencePosition, LogPosition, NO_AUTHORIZATIONS, Piece, Salt, Sender, Summary};

use super::GossipView;

/// Two months of an average log, in about 40 kB.
const MAX_PREFIX_ENTRY_COUNT: u32 = 4_096;

/// The evidence that a phone has lacked in this contact.
#[derive(Default)]
pub(crate) struct MissingEvidence {
    pub unsent: Vec<(ChargerId, Arc<Evidence>)>,
    /// The chargers that the sent and the unsent evidence convicts.
    accused: Vec<ChargerId>,
}

impl Extend<(ChargerId, Arc<Evidence>)> for MissingEvidence {
    fn extend<Items: IntoIterator<Item = (ChargerId, Arc<Evidence>)>>(&mut self, items: Items) {
        for (accused, evidence) in items {
            self.accused.push(accused);
            self.unsent.push((accused, evidence));
        }
    }
}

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

    /// Sends the entries before accused ones that the phone lacks, newest first, and moves its tips in `phone`.
    pub(super) fn send_accused_prefixes(
        &self,
        sender: &mut Sender,
        (phone, policy): (&mut Summary, &DownloadPolicy),
        evidence: &MissingEvidence,
        salt: &Salt,
        time: i64,
    ) {
        let (recent, mut old): (Vec<_>, Vec<_>) =
            self.evidence.get_convictions().keys().partition(|&&id| self.evidence.is_recently_accused(id, time));
        old.retain(|id| matches!(*self.evidence.get_convictions()[id], Evidence::Accusation(_)));
        salt.rotate_items(&mut old);
        for (logs, share) in [(recent, policy.accused_prefixes), (old, policy.old_accused_prefixes)] {
            sender.limit_bytes(sender.allot_bytes(share), |sender| {
                self.send_prefixes(sender, &logs, phone, evidence, salt)
            });
        }
    }

    fn send_prefixes(
        &self,
        sender: &mut Sender,
        logs: &[ChargerId],
        phone: &mut Summary,
        evidence: &MissingEvidence,
        salt: &Salt,
    ) {
        for &id in logs {
            let (Some(accused_length), Some(position)) =
                (self.evidence.find_accused_length(id, self.replica), phone.logs.get_mut(id.to_index()))
            else {
                continue;
            };
            // The entries after the accused one are of no use to the check, and a flood of them would displace it.
            let log = self.replica.get_log(id);
            let end = accused_length.max(log.get_claimed_accepted()).max(log.get_finalized()).min(log.get_held());
            if position.start <= end {
                self.send_prefix(sender, id, end, position, salt);
            } else if evidence.accused.contains(&id) {
                // `position` says nothing about the entries before a gap, so they travel once, with the accusation.
                self.send_suffix(sender, id, end.saturating_sub(MAX_PREFIX_ENTRY_COUNT)..end);
            }
        }
    }

    fn send_prefix(&self, sender: &mut Sender, id: ChargerId, end: u32, position: &mut LogPosition, salt: &Salt) {
        let chain = self.replica.get_log(id).get_chain();
        let compute_fingerprint = |length| chain.get_hash(length).map(|hash| salt.compute_fingerprint(hash));
        // A fork yields a proof, which needs no prefix.
        if position.start != position.end
            && compute_fingerprint(position.end).is_some_and(|own| own != position.fingerprint)
        {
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
            let fingerprint = self.replica.get_hash(id, end).map_or(0, |hash| salt.compute_fingerprint(&hash));
            *position = LogPosition { start, end, fingerprint, ..*position };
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
