//! When new signatures of each charger have reached the office.

use std::collections::BTreeMap;

use cowbridge_fba::PlanConsent;
use cowbridge_node::Replica;
use cowbridge_protocol::{ChargerId, Directory, Scope};
use cowbridge_sync::StatementCache;
use serde::{Deserialize, Serialize};

use super::timeouts::{TimeoutTable, Timeouts};

/// After an outage of the office, all chargers but the first are overdue for a few contacts. That is no absence.
const MIN_ABSENCE_S: i64 = 86_400;

/// What the office has heard of one charger. The times are by the office's clock.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct ChargerActivity {
    /// The greatest length of its log.
    log_length: u32,
    /// The greatest counter of its statements: minutes since the founding, by the charger's clock.
    pub statement_minute: Option<u32>,
    /// When either last grew by a signature that was recent.
    pub signature_time: i64,
    /// When another charger's signature first arrived more than [`Timeouts::signature_s`] after `signature_time`. So an office that
    /// hears nothing suspects nobody.
    pub overdue_time: Option<i64>,
    /// When a signature last arrived after the charger had been overdue for a day.
    pub return_time: Option<i64>,
}

impl ChargerActivity {
    /// Returns the row of a charger of which no recent signature is known at `time`.
    fn new_overdue(time: i64, timeouts: Timeouts) -> Self {
        let (signature_time, overdue_time) = (time - timeouts.signature_s - 1, Some(time));
        Self { log_length: 0, statement_minute: None, signature_time, overdue_time, return_time: None }
    }

    pub fn has_signed(&self) -> bool {
        self.log_length > 0 || self.statement_minute.is_some()
    }
}

/// A signature whose date was far from its arrival. Either it is old, or its charger's clock is wrong.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct MisdatedSignature {
    arrival_time: i64,
    delay_s: i64,
}

/// The part of the table that has a file of its own.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct ActivityDetails {
    misdated_signatures: BTreeMap<ChargerId, MisdatedSignature>,
    /// From each signer's latest statement, unless it is the default.
    pub plan_consents: BTreeMap<ChargerId, PlanConsent>,
}

/// A charger that has signed nothing has a row only if the office may have missed its signatures.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct ActivityTable {
    rows: BTreeMap<ChargerId, ChargerActivity>,
    /// Whether the table was out of date at the start, as after a restore. A first signature can then be of any age.
    #[serde(skip)]
    has_missed_signatures: bool,
    #[serde(skip)]
    pub details: ActivityDetails,
    #[serde(skip)]
    pub has_unsaved_consent: bool,
    #[serde(skip)]
    pub timeouts: TimeoutTable,
}

impl ActivityTable {
    /// Takes every charger for overdue, until a recent signature of it arrives.
    pub fn mark_outdated(&mut self, replica: &Replica, time: i64) {
        self.has_missed_signatures = true;
        self.rows.values_mut().for_each(|activity| _ = activity.overdue_time.get_or_insert(time));
        self.add_missing_rows(replica, time);
    }

    pub fn has_missed_signatures(&self) -> bool {
        self.has_missed_signatures
    }

    /// If the table has missed signatures, takes each charger without a row for overdue.
    fn add_missing_rows(&mut self, replica: &Replica, time: i64) {
        for (id, _) in replica.get_directory().list_chargers().filter(|_| self.has_missed_signatures) {
            self.rows
                .entry(id)
                .or_insert(ChargerActivity::new_overdue(time, self.timeouts.get_timeouts(id, replica.get_directory())));
        }
    }

    /// `counter` is that of the declaring statement. After a restart, a late phone can bring an older one.
    pub fn store_plan_consent(&mut self, id: ChargerId, counter: u32, consent: PlanConsent) {
        if Some(counter) < self.rows.get(&id).and_then(|activity| activity.statement_minute) {
            return;
        }
        let previous = if consent == PlanConsent::default() {
            self.details.plan_consents.remove(&id)
        } else {
            self.details.plan_consents.insert(id, consent)
        };
        self.has_unsaved_consent |= previous.unwrap_or_default() != consent;
    }

    pub fn record_signatures(&mut self, replica: &Replica, statements: &StatementCache, time: i64) {
        let mut signers = Vec::new();
        self.add_missing_rows(replica, time);
        for (id, _) in replica.get_directory().list_chargers() {
            let statement = statements.get_statement(id, Scope::Primary);
            signers.extend(self.record_position(id, statement.map(|it| it.counter), replica, time).then_some(id));
            if let Some(statement) = statement {
                self.store_plan_consent(id, statement.counter, statement.extensions.read_plan_consent());
            }
        }
        self.merge_successor_rows(replica.get_directory());
        self.timeouts.record_arrivals(&signers, replica.get_directory(), time);
        for (&id, activity) in &mut self.rows {
            let timeout_s = self.timeouts.find_timeout_s(id, activity, replica.get_directory(), time);
            // The clock can be set back, and the timeout can grow.
            let max_age_s = if activity.overdue_time.is_some() { timeout_s + 1 } else { 0 };
            activity.signature_time = activity.signature_time.min(time - max_age_s);
            activity.return_time = activity.return_time.filter(|&return_time| return_time <= time);
            if !signers.is_empty() {
                let is_overdue = time - activity.signature_time > timeout_s;
                activity.overdue_time = is_overdue.then(|| activity.overdue_time.unwrap_or(time).min(time));
            }
        }
    }

    /// A charger signs statements under its first index, and entries under that of its current log.
    fn merge_successor_rows(&mut self, directory: &Directory) {
        for voter in directory.list_abandoned_logs().filter(|&log| !directory.is_successor_log(log)) {
            let ids = [voter, directory.find_current_log(voter)];
            let newest = ids.iter().filter_map(|id| self.rows.get(id)).max_by_key(|row| row.signature_time).copied();
            for (id, newest) in ids.into_iter().filter_map(|id| Some((id, newest?))) {
                if let Some(row) = self.rows.get_mut(&id) {
                    (row.signature_time, row.overdue_time) = (newest.signature_time, newest.overdue_time);
                }
            }
        }
    }

    /// Returns whether charger `id` has a new signature, recent or not. `counter` is that of its newest statement.
    fn record_position(&mut self, id: ChargerId, counter: Option<u32>, replica: &Replica, time: i64) -> bool {
        let previous = self.rows.get(&id).copied();
        let old_position = previous.map_or((0, None), |activity| (activity.log_length, activity.statement_minute));
        let timeout_s = previous.map_or(0, |it| self.timeouts.find_timeout_s(id, &it, replica.get_directory(), time));
        let is_absent = previous.is_some_and(|activity| time - activity.signature_time > timeout_s);
        // Only a checked entry has a date. A repair can shorten the log, and a restart drops the statements.
        let length = if is_absent { replica.get_checked_length(id) } else { replica.get_held_length(id) };
        let (log_length, statement_minute) = (old_position.0.max(length), old_position.1.max(counter));
        if (log_length, statement_minute) == old_position {
            return false;
        }
        let minutes = [
            replica.get_prefix(id).filter(|_| log_length > old_position.0).map(|prefix| prefix.get_minute()),
            statement_minute.filter(|_| statement_minute > old_position.1),
        ];
        let start_time = replica.get_directory().get_roster().start_time;
        let delays_s = minutes.into_iter().flatten().map(|minute| time - start_time - 60 * i64::from(minute));
        let delay_s = delays_s.min_by_key(|delay_s| delay_s.abs()).unwrap_or_default();
        let activity = match previous {
            Some(activity) if is_absent && !self.confirm_return(id, delay_s, timeout_s, time) => {
                ChargerActivity { log_length, statement_minute, ..activity }
            }
            _ => {
                let return_time = previous.filter(ChargerActivity::has_signed).and_then(|it| match it.overdue_time {
                    Some(overdue_time) if time - overdue_time >= MIN_ABSENCE_S => Some(time),
                    _ => it.return_time,
                });
                ChargerActivity { log_length, statement_minute, signature_time: time, overdue_time: None, return_time }
            }
        };
        self.rows.insert(id, activity);
        true
    }

    /// Returns whether a signature that arrives `delay_s` after its date shows that the absent charger `id` runs. A late
    /// phone and a restored office's download bring old signatures too. Under a wrong clock further ones keep arriving,
    /// and their delay does not fall, as it does in a download.
    fn confirm_return(&mut self, id: ChargerId, delay_s: i64, timeout_s: i64, time: i64) -> bool {
        if delay_s.abs() <= timeout_s {
            self.details.misdated_signatures.remove(&id);
            return true;
        }
        let signature = MisdatedSignature { arrival_time: time, delay_s };
        let first = self.details.misdated_signatures.entry(id).or_insert(signature);
        if delay_s < first.delay_s - timeout_s || time < first.arrival_time {
            *first = signature;
        }
        time - first.arrival_time > timeout_s
    }

    pub fn find_last_signature_time(&self) -> Option<i64> {
        self.rows.values().filter(|activity| activity.has_signed()).map(|activity| activity.signature_time).max()
    }

    pub fn get_rows(&self) -> &BTreeMap<ChargerId, ChargerActivity> {
        &self.rows
    }
}
