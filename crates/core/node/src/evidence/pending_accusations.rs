//! The accusations of entries that the node could not check when they arrived. They may be false, so they convict nobody
//! and are not passed on.

use std::collections::VecDeque;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{Accusation, ChargerId};
use cowbridge_storage::{Disk, StorageError, load_or_default, save_value};
use cowbridge_sync::{MAX_ACCUSATION_BYTES_PER_CONTACT, MAX_ACCUSED_LOG_COUNT, Salt};
use serde::{Deserialize, Serialize};

use crate::Replica;

const PENDING_FILE: &str = "pending-accusations";
const PENDING_VERSION: u16 = 1;
const MAX_PENDING_COUNT: usize = 64;
const MAX_PENDING_BYTES: usize = 2 * MAX_ACCUSATION_BYTES_PER_CONTACT;

#[derive(Deserialize, Serialize)]
struct PendingAccusation {
    log: ChargerId,
    /// The check needs this many entries of `log`.
    required_length: u32,
    byte_count: usize,
    accusation: Accusation,
}

#[derive(Default, Deserialize, Serialize)]
pub(crate) struct PendingAccusations {
    /// Oldest first.
    queue: VecDeque<PendingAccusation>,
    #[serde(skip)]
    is_unsaved: bool,
}

impl PendingAccusations {
    pub fn load(disk: &dyn Disk) -> Result<Self, StorageError> {
        load_or_default(disk, PENDING_FILE, PENDING_VERSION)
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    pub fn save_changes(&mut self, disk: &mut dyn Disk) -> Result<(), StorageError> {
        match std::mem::take(&mut self.is_unsaved) {
            true => save_value(disk, PENDING_FILE, PENDING_VERSION, self),
            false => Ok(()),
        }
    }

    /// A full queue drops the newest accusation of the log that takes the most bytes, so many against one log displace
    /// none against another. Of equal logs, the oldest goes.
    pub fn insert_accusation(&mut self, log: ChargerId, required_length: u32, accusation: &Accusation) {
        let byte_count = encode(accusation).len();
        if byte_count > MAX_ACCUSATION_BYTES_PER_CONTACT || self.queue.iter().any(|it| it.accusation == *accusation) {
            return;
        }
        self.queue.push_back(PendingAccusation { log, required_length, byte_count, accusation: accusation.clone() });
        self.is_unsaved = true;
        while self.queue.len() > MAX_PENDING_COUNT || self.sum_bytes(|_| true) > MAX_PENDING_BYTES {
            let logs = self.queue.iter().rev().map(|pending| pending.log);
            let largest_log = logs.max_by_key(|&log| self.sum_bytes(|other| other == log));
            let index = self.queue.iter().rposition(|pending| Some(pending.log) == largest_log);
            self.queue.remove(index.expect("the queue exceeds a limit, so it is not empty"));
        }
    }

    fn sum_bytes(&self, is_selected: impl Fn(ChargerId) -> bool) -> usize {
        self.queue.iter().filter(|pending| is_selected(pending.log)).map(|pending| pending.byte_count).sum()
    }

    pub fn remove_log(&mut self, log: ChargerId) {
        self.is_unsaved |= self.queue.iter().any(|pending| pending.log == log);
        self.queue.retain(|pending| pending.log != log);
    }

    /// Removes the oldest accusation whose entries `replica` holds.
    pub fn take_checkable(&mut self, replica: &Replica) -> Option<Accusation> {
        let index = self.queue.iter().position(|it| it.required_length <= replica.get_held_length(it.log))?;
        self.is_unsaved = true;
        self.queue.remove(index).map(|pending| pending.accusation)
    }

    /// See [`Summary::accused_logs`](cowbridge_sync::Summary::accused_logs).
    pub fn list_awaited_logs(&self, replica: &Replica, salt: &Salt) -> Vec<ChargerId> {
        let awaited = self.queue.iter().filter(|it| replica.has_log(it.log));
        let awaited = awaited.filter(|it| it.required_length > replica.get_held_length(it.log));
        let mut logs = Vec::from_iter(awaited.map(|pending| pending.log));
        logs.sort_unstable();
        logs.dedup();
        salt.rotate_items(&mut logs);
        logs.truncate(MAX_ACCUSED_LOG_COUNT);
        logs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn false_accusations_stay_within_the_limits_and_displace_none_against_another_log() {
        for (segment_bytes, log_count) in [(100, 1), (30_000, 1), (100_000, 1), (2_000, 500)] {
            let mut pending = PendingAccusations::default();
            let build_accusation =
                |sequence, byte_count| Accusation::InvalidEntry { sequence, segment: vec![0; byte_count] };
            pending.insert_accusation(ChargerId(0), 1, &build_accusation(0, 500));
            for sequence in 1..500 {
                let log = ChargerId(1 + sequence % log_count);
                pending.insert_accusation(log, sequence, &build_accusation(sequence, segment_bytes));
            }
            assert!(pending.queue.len() <= MAX_PENDING_COUNT && pending.sum_bytes(|_| true) <= MAX_PENDING_BYTES);
            assert_eq!(pending.queue[0].log, ChargerId(0), "segment_bytes={segment_bytes}");
        }
    }
}
