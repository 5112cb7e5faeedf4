//! Payments that have reached the office and are not final yet.

use cowbridge_ledger::{Posting, PostingKind};
use cowbridge_protocol::{ChargerId, Claim, DriverId};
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
}

impl Office {
    /// Returns the payments in the held entries of `charger` that the books have not applied. The list ends at the
    /// first entry that is invalid or cites something unknown.
    pub fn list_pending_sessions(&self, charger: ChargerId) -> Vec<PendingSession> {
        let (replica, mut sessions) = (self.node.get_replica(), Vec::<PendingSession>::new());
        let (directory, length) = (replica.get_directory(), replica.get_held_length(charger));
        let Some((state, hash)) = self.books.states.get(charger as usize).zip(replica.get_hash(charger, length)) else {
            return sessions;
        };
        self.node.replay_claim(state, Claim { length, hash }, |entry| {
            for &Posting { driver, ref kind } in entry.postings {
                match *kind {
                    PostingKind::Payment { amount_wh } => sessions.push(PendingSession {
                        charger: directory.format_charger(charger),
                        sequence: entry.sequence,
                        driver,
                        start_time: directory.get_roster().start_time + 60 * i64::from(entry.state.get_minute()),
                        paid_wh: amount_wh,
                        returned_wh: None,
                    }),
                    PostingKind::Close { payment_sequence, returned_wh, .. } => {
                        if let Some(session) = sessions.iter_mut().rfind(|session| session.sequence == payment_sequence)
                        {
                            session.returned_wh = Some(returned_wh);
                        }
                    }
                    _ => {}
                }
            }
        });
        sessions
    }

    /// Returns the driver's pending payments at all chargers, newest first.
    pub fn list_pending_sessions_of(&self, driver: DriverId) -> Vec<PendingSession> {
        let replica = self.node.get_replica();
        let has_account = |&charger: &ChargerId| {
            replica.get_checked_state(charger).is_some_and(|state| state.find_account(driver).is_some())
        };
        let sessions =
            (0..replica.count_logs()).filter(has_account).flat_map(|charger| self.list_pending_sessions(charger));
        let mut sessions = Vec::from_iter(sessions.filter(|session| session.driver == driver));
        sessions.sort_by_key(|session| std::cmp::Reverse((session.start_time, session.sequence)));
        sessions
    }

    /// Returns the name of each charger with the driver's credit there according to the books, largest first.
    pub fn locate_credit(&self, driver: DriverId) -> Vec<(String, i64)> {
        let (mut holdings, directory) = (self.list_holdings(driver), self.node.get_replica().get_directory());
        holdings.sort_by_key(|&(_, amount_wh)| -amount_wh);
        holdings.into_iter().map(|(charger, amount_wh)| (directory.format_charger(charger), amount_wh)).collect()
    }
}
