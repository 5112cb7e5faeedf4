//! A second copy of how each open session began, which survives a lost or older state file.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ledger::OpenSession;
use crate::state::{Session, State};
use crate::transaction::{Phase, Transaction};

/// It changes with the first remote start of a session, with its start, and with a start reading that comes later.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Checkpoint {
    saved_at: u64,
    last_transaction_id: u32,
    sessions: BTreeMap<u32, Session>,
    transactions: Vec<Transaction>,
}

impl Checkpoint {
    /// Returns true if it had to copy `state`.
    pub(crate) fn update_from(&mut self, state: &State) -> bool {
        let sessions = state.sessions.iter().filter(|(_, session)| session.close.is_none());
        if !sessions.clone().any(|(&sequence, _)| {
            list_steps(sequence, &state.sessions, &state.transactions)
                > list_steps(sequence, &self.sessions, &self.transactions)
        }) {
            return false;
        }
        let transactions = state.transactions.iter().filter(|other| state.find_paying_session(other).is_some());
        *self = Self {
            saved_at: state.saved_at,
            last_transaction_id: state.last_transaction_id,
            sessions: sessions.map(|(&sequence, session)| (sequence, session.clone())).collect(),
            transactions: transactions.cloned().collect(),
        };
        true
    }
}

impl State {
    /// Adds what `checkpoint` has about `open_sessions`, and this state lacks.
    pub(crate) fn restore_checkpoint(&mut self, checkpoint: Checkpoint, open_sessions: &[OpenSession]) {
        self.saved_at = self.saved_at.max(checkpoint.saved_at);
        self.last_transaction_id = self.last_transaction_id.max(checkpoint.last_transaction_id);
        for (&sequence, session) in &checkpoint.sessions {
            let is_open = open_sessions.iter().any(|open| open.sequence == sequence);
            let steps = list_steps(sequence, &checkpoint.sessions, &checkpoint.transactions);
            if !is_open || steps <= list_steps(sequence, &self.sessions, &self.transactions) {
                continue;
            }
            self.connectors.entry(session.connector).or_default().idle_meter = None;
            self.sessions.insert(sequence, session.clone());
            if let Some(paid) = checkpoint.transactions.iter().find(|other| other.sequence == Some(sequence)) {
                self.transactions.retain(|other| {
                    !other.is_running_on(&paid.station_id, paid.ocpp_id)
                        && (&other.station_id, &other.id) != (&paid.station_id, &paid.id)
                });
                self.transactions.push(paid.clone());
            }
        }
    }

    /// Removes the sessions that the ledger has closed since this state was saved, and their running transactions.
    pub(crate) fn remove_closed_sessions(&mut self, open_sequences: &BTreeSet<u32>) {
        self.sessions.retain(|sequence, session| session.close.is_some() || open_sequences.contains(sequence));
        self.transactions.retain(|transaction| {
            transaction.phase != Phase::Running
                || transaction.sequence.is_none_or(|sequence| self.sessions.contains_key(&sequence))
        });
    }
}

/// Returns the steps that session `sequence` has reached, the latest first, so that a later stage compares as greater.
fn list_steps(sequence: u32, sessions: &BTreeMap<u32, Session>, transactions: &[Transaction]) -> [bool; 4] {
    let Some(session) = sessions.get(&sequence) else { return [false; 4] };
    let has_reading =
        transactions.iter().any(|other| other.sequence == Some(sequence) && other.meter.get_register_wh().is_some());
    [session.close.is_some(), has_reading, session.is_started, session.requested_at.is_some()]
}
