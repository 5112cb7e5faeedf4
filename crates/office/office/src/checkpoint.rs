//! Saves and loads the books' state. Final entries never change, so a checkpoint is never wrong, only old.

use cowbridge_ledger::LogState;
use cowbridge_protocol::codec::{decode, encode};

use crate::Office;
use crate::books::FlowTable;

/// Precedes the contents. No checkpoint of release 0.3.0, whose loans have another layout, starts with it.
const VERSION_4_PREFIX: [u8; 4] = [0, 0, 0, 4];

fn count_entries(states: &[LogState]) -> u64 {
    states.iter().map(|state| u64::from(state.get_length())).sum()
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
        (count_entries(&books.states) > books.checkpoint_entry_count + account_count as u64).then(|| {
            books.checkpoint_entry_count = count_entries(&books.states);
            encode(&(VERSION_4_PREFIX, &books.states, &books.flows.by_charger, &books.loans))
        })
    }

    /// Returns the state of each log, or none if `bytes` are malformed or ahead of the data directory.
    pub fn load_checkpoint(self, bytes: &[u8]) -> &'a [LogState] {
        let replica = self.office.node.get_replica();
        let is_held = |state: &LogState| {
            replica.has_log(state.get_log()) && state.get_length() <= replica.get_final_length(state.get_log())
        };
        match bytes.strip_prefix(&VERSION_4_PREFIX).map(decode::<(Vec<LogState>, _, _)>) {
            Some(Ok((states, flows, loans))) if states.iter().all(is_held) => {
                let guests = states.iter().flat_map(|state| state.get_vouchers().list_guests());
                guests.for_each(|(driver, key)| self.office.registry.add_guest(driver, key));
                self.office.books.checkpoint_entry_count = count_entries(&states);
                (self.office.books.states, self.office.books.flows, self.office.books.loans) =
                    (states, FlowTable::new(flows), loans);
                &self.office.books.states
            }
            _ => &[],
        }
    }
}
