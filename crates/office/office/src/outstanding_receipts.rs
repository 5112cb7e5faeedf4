//! Extends a retirement's grace period while the charger's last sales cannot have become final.
//!
//! A retirement ends the validators' echoes for good. Behind a closed road it could reach them before the entries do.

use cowbridge_protocol::ChargerId;
use cowbridge_scenario::DAY_S;

use crate::{Office, PendingLogs};

/// The entries of a connected valley are final at the office within this time.
const MAX_FINALITY_DELAY_S: i64 = 4 * DAY_S;
/// Drivers wait for their credit meanwhile. An entry without its authorizations never becomes final, and a thief can
/// keep writing entries.
const MAX_PENDING_EXTENSION_S: i64 = 60 * DAY_S;

/// What the office's owner has stored about a retirement whose grace period has ended.
#[derive(Clone, Copy, Debug)]
pub struct ReceiptWait {
    pub due_time: i64,
    /// The last time at which [`OutstandingReceipts::is_valley_cut_off`] held.
    pub cut_off_time: Option<i64>,
    /// The greatest length of the log that the office has held. A restored one can hold less.
    pub known_length: u32,
}

#[derive(Clone, Copy)]
pub struct OutstandingReceipts<'a> {
    office: &'a Office,
}

impl<'a> OutstandingReceipts<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns whether the retirement of `charger` should wait at `time`.
    pub fn awaits_receipts(self, charger: ChargerId, wait: ReceiptWait, time: i64) -> bool {
        let (ReceiptWait { due_time, cut_off_time, known_length }, replica) = (wait, self.office.node.get_replica());
        let has_pending_entries =
            known_length.max(replica.get_held_length(charger)) > replica.get_final_length(charger);
        self.office.node.is_active(charger)
            && (self.is_valley_cut_off(charger, due_time)
                || cut_off_time.is_some_and(|cut_off_time| time < cut_off_time + MAX_FINALITY_DELAY_S)
                || has_pending_entries && time < cut_off_time.unwrap_or(due_time) + MAX_PENDING_EXTENSION_S)
    }

    /// Returns whether the other chargers in service in the valley of `charger` last signed well before `due_time`,
    /// while other valleys went on selling.
    pub fn is_valley_cut_off(self, charger: ChargerId, due_time: i64) -> bool {
        let directory = self.office.node.get_replica().get_directory();
        let logs = || directory.list_chargers().map(|(log, _)| log).filter(|&log| log != charger);
        let is_neighbor = |&log: &ChargerId| {
            directory.get_valleys().find_valley(log) == directory.get_valleys().find_valley(charger)
                && self.office.node.is_active(log)
                && !self.office.books.retiring_chargers.contains(&log)
                && !PendingLogs::new(self.office).is_unissued(log)
        };
        let get_signing_time = |log| self.get_entry_time(log).max(self.get_statement_time(log));
        let valley_time = logs().filter(is_neighbor).map(get_signing_time).max();
        valley_time
            .zip(logs().map(|log| self.get_entry_time(log)).max())
            .is_some_and(|(valley_time, region_time)| valley_time < region_time.min(due_time) - MAX_FINALITY_DELAY_S)
    }

    fn get_entry_time(self, log: ChargerId) -> i64 {
        self.limit_to_arrival(log, self.office.node.get_log_status(log).and_then(|status| status.last_entry_time))
    }

    fn get_statement_time(self, log: ChargerId) -> i64 {
        let minute = self.office.monitor.get_charger_activities().get(&log).and_then(|it| it.statement_minute);
        self.limit_to_arrival(log, minute.map(|minute| self.get_founding_time() + 60 * i64::from(minute)))
    }

    /// A charger whose clock is ahead must not count as heard after its last signature arrived.
    fn limit_to_arrival(self, log: ChargerId, signing_time: Option<i64>) -> i64 {
        let arrival_time = self.office.monitor.get_charger_activities().get(&log).map(|it| it.signature_time);
        signing_time.map_or(self.get_founding_time(), |time| time.min(arrival_time.unwrap_or(time)))
    }

    fn get_founding_time(self) -> i64 {
        self.office.node.get_replica().get_directory().get_roster().start_time
    }
}
