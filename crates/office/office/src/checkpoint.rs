//! Saves and loads the books' state. Final entries never change, so a checkpoint is never wrong, only old.

use cowbridge_ledger::LogState;
use cowbridge_protocol::codec::{decode, encode};
use serde::{Serialize, Serializer};

use crate::Office;
use crate::books::FlowTable;

/// Precedes the contents. No checkpoint of releases 0.3.0 to 0.5.0, whose loans have other layouts, starts with it.
const VERSION_6_PREFIX: [u8; 4] = [0, 0, 0, 6];

fn count_entries(states: &[LogState]) -> u64 {
    states.iter().map(|state| u64::from(state.get_length())).sum()
}

/// Encodes like the sequence or the map of its items, and lets wallets be answered between them.
struct Steps<'a, I>(I, &'a Office);

impl<I: Clone + Iterator<Item: Serialize>> Serialize for Steps<'_, I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone().inspect(|_| self.1.run_waiting_reads()))
    }
}

pub struct Checkpoints<'a> {
    office: &'a mut Office,
}

impl<'a> Checkpoints<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Returns a checkpoint once the entries since the last one outnumber the accounts, when replaying them costs about
    /// as much as loading it.
    pub fn encode_due_checkpoint(&mut self) -> Option<Vec<u8>> {
        let books = &mut self.office.books;
        let account_count: usize = books.states.iter().map(|state| state.count_accounts() as usize).sum();
        if count_entries(&books.states) <= books.checkpoint_entry_count + account_count as u64 {
            return None;
        }
        books.checkpoint_entry_count = count_entries(&books.states);
        let (office, books) = (&*self.office, &self.office.books);
        let (states, flows) = (Steps(books.states.iter(), office), Steps(books.flows.by_charger.iter(), office));
        Some(encode(&(VERSION_6_PREFIX, states, flows, &books.loans, &books.redemption_indexes)))
    }

    /// Returns the state of each log, or none if `bytes` are malformed or ahead of the data directory.
    pub fn load_checkpoint(self, bytes: &[u8]) -> &'a [LogState] {
        let replica = self.office.node.get_replica();
        let is_held = |state: &LogState| {
            replica.has_log(state.get_log()) && state.get_length() <= replica.get_final_length(state.get_log())
        };
        match bytes.strip_prefix(&VERSION_6_PREFIX).map(decode::<(Vec<LogState>, _, _, _)>) {
            Some(Ok((states, flows, loans, redemption_indexes))) if states.iter().all(is_held) => {
                let guests = states.iter().flat_map(|state| state.get_vouchers().list_guests());
                guests.for_each(|(driver, key)| self.office.registry.add_guest(driver, key));
                (self.office.books.checkpoint_entry_count, self.office.books.is_current) =
                    (count_entries(&states), false);
                (self.office.books.states, self.office.books.flows, self.office.books.loans) =
                    (states, FlowTable::new(flows), loans);
                self.office.books.redemption_indexes = redemption_indexes;
                self.office.books.terminal_vouchers.clear();
                &self.office.books.states
            }
            _ => &[],
        }
    }
}
