//! Payments and closes that have reached the office and are not final yet.

use cowbridge_ledger::{LogState, Posting, PostingKind};
use cowbridge_node::{AppliedEntry, RateReader};
use cowbridge_protocol::{ChargerId, Claim, DriverId, RecordNumber, SaleTerms};
use serde::{Deserialize, Serialize};

use crate::Office;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PendingSession {
    pub charger: String,
    pub sequence: u32,
    pub driver: DriverId,
    /// By the charger's clock.
    pub start_time: i64,
    pub paid_wh: u32,
    /// `None` until the close arrives.
    pub returned_wh: Option<u32>,
    pub duration_minutes: Option<u32>,
    pub terms: SaleTerms,
}

/// The close of a session whose payment is final.
#[derive(Clone, Copy, Debug)]
pub struct PendingClose {
    /// Of the entry with the close.
    pub sequence: u32,
    pub payment_sequence: u32,
    pub driver: DriverId,
    pub returned_wh: u32,
    pub duration_minutes: u32,
}

/// A posting that can change what its driver owes the charger.
#[derive(Clone, Copy, Debug)]
pub struct DebtChange {
    pub sequence: u32,
    pub driver: DriverId,
    /// Positive for an advance. Otherwise the most that a close, a deposit or a transfer repays.
    pub change_wh: i64,
    /// The session of an advance or a close.
    pub payment_sequence: Option<u32>,
    /// The key that the account is bound to. `None` is the founding one.
    pub key_record: Option<RecordNumber>,
}

/// What the held entries of one log add to its final ones.
#[derive(Debug, Default)]
pub struct PendingSales {
    pub sessions: Vec<PendingSession>,
    pub closes: Vec<PendingClose>,
    /// In the order of their postings.
    pub debt_changes: Vec<DebtChange>,
}

#[derive(Clone, Copy)]
pub struct PendingEntries<'a> {
    office: &'a Office,
}

impl<'a> PendingEntries<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Visits the held entries after `state`, up to the first that is invalid or, unless the log is abandoned, cites
    /// something unknown.
    pub fn replay_held_entries(self, state: &LogState, visit: impl FnMut(AppliedEntry)) {
        let (replica, log) = (self.office.node.get_replica(), state.get_log());
        let length = replica.get_held_length(log);
        if let Some(hash) = replica.get_hash(log, length) {
            let partial_state = replica.get_directory().is_abandoned(log).then(|| state.clone().into_partial());
            self.office.node.replay_claim(partial_state.as_ref().unwrap_or(state), Claim { length, hash }, visit);
        }
    }

    /// Returns the sales in the held entries of `charger` that the books have not applied.
    pub fn list_pending_sales(self, charger: ChargerId) -> PendingSales {
        let (replica, mut sessions, mut closes) =
            (self.office.node.get_replica(), Vec::<PendingSession>::new(), Vec::new());
        let directory = replica.get_directory();
        let Some(state) = self.office.books.states.get(charger.to_index()).filter(|_| replica.has_log(charger)) else {
            return PendingSales::default();
        };
        let mut debt_changes = Vec::new();
        let (mut rates, resolve_terms) =
            (RateReader::new(replica, charger), directory.get_charger_tariffs(charger).resolve_terms());
        self.replay_held_entries(state, |entry| {
            debt_changes.extend(list_debt_changes(entry.sequence, entry.postings, entry.state));
            let start_time = directory.get_roster().start_time + 60 * i64::from(entry.state.get_minute());
            for &Posting { driver, ref kind } in entry.postings {
                match *kind {
                    PostingKind::Payment { amount_wh } => sessions.push(PendingSession {
                        charger: directory.format_charger(charger),
                        sequence: entry.sequence,
                        driver,
                        start_time,
                        paid_wh: amount_wh,
                        returned_wh: None,
                        duration_minutes: None,
                        terms: resolve_terms(rates.read_rate_id(entry.sequence).unwrap_or(None), start_time),
                    }),
                    PostingKind::Close { payment_sequence, returned_wh, duration_minutes, .. } => {
                        match sessions.iter_mut().rfind(|session| session.sequence == payment_sequence) {
                            Some(session) => {
                                (session.returned_wh, session.duration_minutes) =
                                    (Some(returned_wh), Some(duration_minutes))
                            }
                            None => closes.push(PendingClose {
                                sequence: entry.sequence,
                                payment_sequence,
                                driver,
                                returned_wh,
                                duration_minutes,
                            }),
                        }
                    }
                    _ => {}
                }
            }
        });
        PendingSales { sessions, closes, debt_changes }
    }

    /// Returns the driver's sales that are expected to become final: those at active chargers.
    pub fn list_pending_sales_of(self, driver: DriverId) -> Vec<(ChargerId, PendingSales)> {
        let replica = self.office.node.get_replica();
        let has_account = |&charger: &ChargerId| {
            replica.get_checked_state(charger).is_some_and(|state| state.find_account(driver).is_some())
        };
        let chargers =
            replica.list_log_ids().filter(has_account).filter(|&charger| self.office.node.is_active(charger));
        Vec::from_iter(chargers.map(|charger| {
            let mut sales = self.list_pending_sales(charger);
            sales.sessions.retain(|session| session.driver == driver);
            sales.closes.retain(|close| close.driver == driver);
            sales.debt_changes.retain(|change| change.driver == driver);
            (charger, sales)
        }))
    }
}

/// A close stands for its repayment, whose amount depends on which of the earlier entries are booked.
fn list_debt_changes(sequence: u32, postings: &[Posting], state: &LogState) -> impl Iterator<Item = DebtChange> {
    postings.iter().enumerate().filter_map(move |(index, posting)| {
        let follows_close = index > 0 && matches!(postings[index - 1].kind, PostingKind::Close { .. });
        let (change_wh, payment_sequence) = match posting.kind {
            PostingKind::Advance { amount_wh } => (i64::from(amount_wh), Some(sequence)),
            PostingKind::Close { payment_sequence, returned_wh, .. } => {
                (-i64::from(returned_wh), Some(payment_sequence))
            }
            PostingKind::Repayment { amount_wh } if !follows_close => (-i64::from(amount_wh), None),
            _ => return None,
        };
        let account = state.find_account(posting.driver).and_then(|index| state.get_resident_account(index));
        let key_record = account.and_then(|account| account.get_key_record());
        Some(DebtChange { sequence, driver: posting.driver, change_wh, payment_sequence, key_record })
    })
}
