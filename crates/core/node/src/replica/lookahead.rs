//! Entries that are final, but wait for a record or a transfer that they cite.
//!
//! The validators have checked them, so a charger finalizes them without applying them. It only decodes them, for the
//! two things that cannot wait: the switch entries, which say whose votes count, and the transfers to itself.

use cowbridge_fba::{PlanId, PlanSwitch};
use cowbridge_ledger::{Citations, Dependency, LogState, Rejection};
use cowbridge_protocol::{
    ChargerId, DriverId, Entry, Epoch, KeyId, LedgerFormat, MAX_ENTRY_BYTES, OPENED_ACCOUNT, Operation, Stream,
};

use super::{Notice, NoticeKind};
use crate::Replica;

/// What the decoded prefix of a log adds to its checked prefix. It is not stored: a restart decodes the entries again.
pub(crate) struct Lookahead {
    length: u32,
    /// Of the entry at `length`.
    format: LedgerFormat,
    key_id: Option<KeyId>,
    selected_epoch: Epoch,
    /// Those of the checked prefix too.
    plan_switches: Vec<PlanSwitch>,
    first_account_index: u32,
    /// The drivers of the accounts from `first_account_index` on.
    drivers: Vec<DriverId>,
    /// In ascending order.
    incoming_transfers: Vec<Notice>,
}

impl Lookahead {
    pub fn new(state: &LogState) -> Self {
        Self {
            length: state.get_length(),
            format: state.get_format(state.get_length()),
            key_id: state.get_key_id(state.get_length()),
            selected_epoch: state.get_selected_epoch(),
            plan_switches: state.list_plan_switches().to_vec(),
            first_account_index: state.count_accounts(),
            drivers: Vec::new(),
            incoming_transfers: Vec::new(),
        }
    }

    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn get_key_id(&self) -> Option<KeyId> {
        self.key_id
    }

    pub fn list_plan_switches(&self) -> &[PlanSwitch] {
        &self.plan_switches
    }

    /// Returns the transfers to this charger in the entries from `start` on.
    pub fn list_incoming_transfers(&self, start: u32) -> &[Notice] {
        &self.incoming_transfers[self.incoming_transfers.partition_point(|notice| notice.sequence < start)..]
    }

    /// Returns `None` if it stops before `end`.
    fn decode_entries(&mut self, replica: &Replica, id: ChargerId, end: u32, switch_count: usize) -> Option<()> {
        let (mut entry, mut buffer) = (Entry::default(), [0; MAX_ENTRY_BYTES]);
        while self.length < end {
            let segment = replica.read_segment(id, self.length)?;
            for sequence in self.length..end.min(segment.get_end()) {
                (self.plan_switches.len() <= switch_count).then_some(())?;
                let key = replica.get_ledger_keys().find_key(self.key_id)?;
                let operations = segment.decrypt(key, Stream::Operations, sequence, &mut buffer)?;
                replica.directory.decode_entry(&mut entry, operations, self.format).ok()?;
                self.push_entry(&entry, replica.get_log(id).accounts.get_state(), replica)?;
            }
        }
        Some(())
    }

    /// Returns `None`, and changes nothing, if `entry` names a plan, a key or an account that is unknown here.
    fn push_entry(&mut self, entry: &Entry, state: &LogState, replica: &Replica) -> Option<()> {
        let (mut epoch, mut switches, mut transfer) = (self.selected_epoch, Vec::<PlanSwitch>::new(), None);
        let list_opened_drivers = || {
            entry.operations.iter().filter_map(|operation| match *operation {
                Operation::OpenAccount { driver } => Some(driver),
                _ => None,
            })
        };
        for (index, operation) in entry.operations.iter().enumerate() {
            match *operation {
                Operation::SelectEpoch(selected) => epoch = selected,
                Operation::SelectKey(id) if !replica.has_ledger_key(id) => return None,
                Operation::SwitchPlan { record: offset } => {
                    let record = epoch.get_first_number() + offset;
                    let (plan, last) = (PlanId::Published(record), switches.last().or(self.plan_switches.last()));
                    let is_known =
                        last.is_none_or(|last| last.plan < plan) && replica.is_plan_for(state.get_log(), record);
                    switches.push(is_known.then_some(PlanSwitch { plan, length: self.length + 1 })?);
                }
                Operation::TransferOut { account, destination, amount_wh, .. }
                    if Some(destination) == replica.get_own_log() =>
                {
                    let driver = match account.checked_sub(self.first_account_index) {
                        _ if account == OPENED_ACCOUNT => entry.find_opened_driver(index),
                        Some(offset) => self.drivers.iter().copied().chain(list_opened_drivers()).nth(offset as usize),
                        None => state.get_driver(account),
                    }?;
                    transfer = Some(Notice {
                        sequence: self.length,
                        driver,
                        kind: NoticeKind::IncomingTransfer { amount_wh },
                    });
                }
                _ => {}
            }
        }
        (self.length, self.format, self.selected_epoch) = (self.length + 1, entry.get_next_format(self.format), epoch);
        self.key_id = entry.find_selected_key().or(self.key_id);
        self.plan_switches.extend(switches);
        self.drivers.extend(list_opened_drivers());
        self.incoming_transfers.extend(transfer);
        Some(())
    }
}

impl Replica {
    /// Decodes the entries of log `id` that wait for a citation, up to `end` or the accepted length. It stops after a switch
    /// entry, about whose term the tally has said nothing yet.
    ///
    /// The office bills what is final, and a charger extends its own log, so neither of those is decoded ahead.
    pub(crate) fn decode_ahead(&mut self, id: ChargerId, end: u32) {
        let log = &mut self.logs[id];
        let end = match log.accounts.get_rejection() {
            Some(Rejection::Pending(Dependency::Record(_) | Dependency::Transfer { .. })) => {
                end.max(log.get_accepted())
            }
            // Finality is never reversed, even if the entry turns out to be invalid.
            Some(_) => log.get_accepted(),
            None => return,
        };
        let end = end.min(log.get_held());
        if end <= log.get_decoded() || self.own_log.is_none_or(|own_log| own_log == id) {
            return;
        }
        let mut lookahead = log.accounts.take_lookahead();
        let known_switch_count = lookahead.plan_switches.len();
        lookahead.decode_entries(self, id, end, known_switch_count);
        if lookahead.plan_switches.len() > known_switch_count {
            self.mark_dirty(id);
        }
        self.logs[id].accounts.restore_lookahead(lookahead);
    }
}
