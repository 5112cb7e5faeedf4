//! The entries before an accused one travel with the accusation, because no charger can check it without them.
//!
//! A node sends them only for accusations that it has confirmed, so a false one causes no download.

use std::ops::Range;

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Evidence};
use cowbridge_sync::{LogPosition, Salt, Sender, Summary};

use crate::Node;

/// Two months of an average log, in about 40 kB.
const MAX_PREFIX_ENTRY_COUNT: u32 = 4_096;
/// Outlasts a road closure. Without an end, phones would fetch every prefix again after each eviction.
const PREFIX_RELAY_DURATION_S: u64 = 30 * 86_400;
/// Prefixes leave at least this fraction of the window to the entries that exist nowhere else.
const RESERVE_DIVISOR: usize = 32;

impl Node {
    /// Sends the entries of recently accused logs that the phone lacks, newest first, and moves its tips in `phone`.
    pub(crate) fn send_accused_prefixes(&mut self, sender: &mut Sender, phone: &mut Summary, salt: &Salt, time: i64) {
        let accusations = self.evidence.iter().filter(|(_, evidence)| matches!(***evidence, Evidence::Accusation(_)));
        accusations.for_each(|(&id, _)| _ = self.accusation_times.entry(id).or_insert(time));
        for (&id, &accusation_time) in &self.accusation_times {
            if time.abs_diff(accusation_time) < PREFIX_RELAY_DURATION_S
                && let Some(position) = phone.logs.get_mut(id as usize)
            {
                self.send_prefix(sender, id, position, salt);
            }
        }
    }

    fn send_prefix(&self, sender: &mut Sender, id: ChargerId, position: &mut LogPosition, salt: &Salt) {
        let chain = &self.replica.logs[id as usize].chain;
        let compute_fingerprint = |length| chain.get_hash_prefix(length).map(|hash| salt.compute_fingerprint(hash));
        let (end, is_empty) = (self.find_relay_end(id), position.start == position.end);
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
        let reserved_bytes = sender.get_window_bytes() / RESERVE_DIVISOR;
        let mut budget_bytes = sender.count_remaining_bytes().saturating_sub(reserved_bytes) * 3 / 4;
        let mut start = entries.end.max(entries.start);
        while start > entries.start {
            let block = ((start - 1) / BLOCK_LENGTH * BLOCK_LENGTH).max(entries.start)..start;
            let Some(rest_bytes) = budget_bytes.checked_sub(self.measure_entries(id, block.clone(), true)) else {
                break;
            };
            (start, budget_bytes) = (block.start, rest_bytes);
        }
        self.send_entries(sender, id, start..entries.end, true);
        start
    }
}
