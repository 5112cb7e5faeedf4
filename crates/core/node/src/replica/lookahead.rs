//! Entries of an applied log that are final, but wait for a record or a transfer that they cite.
//!
//! The validators have checked them, so a charger finalizes them without applying them. It only decodes them, for the
//! two things that cannot wait: the switch entries, which say whose votes count, and the transfers to itself.

use cowbridge_ledger::{Dependency, LogState, Rejection, Transfer, find_transfer};
use cowbridge_protocol::{ChargerId, DriverId, Entry, Operation};

use super::decoder::{Decoder, DecodingLimit};
use super::{LogContent, Notice, NoticeKind};
use crate::Replica;

/// What the decoded prefix of a log adds to its checked prefix. It is not stored: a restart decodes the entries again.
pub(crate) struct Lookahead {
    decoder: Decoder,
    first_account_index: u32,
    /// The drivers of the accounts from `first_account_index` on.
    drivers: Vec<DriverId>,
    /// In ascending order.
    incoming_transfers: Vec<Notice>,
}

impl Lookahead {
    pub fn new(state: &LogState) -> Self {
        Self {
            decoder: Decoder::from_state(state),
            first_account_index: state.count_accounts(),
            drivers: Vec::new(),
            incoming_transfers: Vec::new(),
        }
    }

    #[inline]
    pub fn get_decoder(&self) -> &Decoder {
        &self.decoder
    }

    /// Returns the transfers to this charger in the entries from `start` on.
    pub fn list_incoming_transfers(&self, start: u32) -> &[Notice] {
        &self.incoming_transfers[self.incoming_transfers.partition_point(|notice| notice.sequence < start)..]
    }

    pub fn clear_incoming_transfers(&mut self) {
        self.incoming_transfers.clear();
    }

    /// `state` is the checked prefix of the log.
    fn decode_entries(&mut self, replica: &Replica, state: &LogState, limit: DecodingLimit) {
        let Self { decoder, first_account_index, drivers, incoming_transfers } = self;
        let visit = |decoder: &Decoder, entry: &Entry| {
            let opened_drivers = entry.operations.iter().filter_map(|operation| match *operation {
                Operation::OpenAccount { driver } => Some(driver),
                _ => None,
            });
            let get_driver = |account: u32| match account.checked_sub(*first_account_index) {
                Some(offset) => drivers.iter().copied().chain(opened_drivers.clone()).nth(offset as usize),
                None => state.get_driver(account),
            };
            if let Some(Transfer { driver, destination, amount_wh }) = find_transfer(entry, get_driver)
                && Some(destination) == replica.get_own_log()
            {
                let kind = NoticeKind::IncomingTransfer { amount_wh };
                incoming_transfers.push(Notice { sequence: decoder.get_length(), driver, kind });
            }
            drivers.extend(opened_drivers);
            Ok(())
        };
        // The checked prefix reaches the same entry, and then names the cause.
        _ = decoder.decode_entries(replica, replica.get_log(state.get_log()).get_chain(), limit, visit);
    }
}

impl Replica {
    /// Decodes the entries of log `id` that the node does not apply, or not yet, up to `end` or the accepted length. It stops
    /// after a switch entry, about whose term the tally has said nothing yet.
    ///
    /// The office bills what is final, and a charger extends its own log, so neither of those is decoded ahead.
    pub(crate) fn decode_ahead(&mut self, id: ChargerId, end: u32) {
        let log = &mut self.logs[id];
        let end = match log.get_accounts().map(|accounts| accounts.get_rejection()) {
            None | Some(Some(Rejection::Pending(Dependency::Record(_) | Dependency::Transfer { .. }))) => {
                end.max(log.get_accepted())
            }
            // Finality is never reversed, even if the entry turns out to be invalid.
            Some(Some(_)) => log.get_accepted(),
            Some(None) => return,
        };
        let limit = DecodingLimit { end: end.min(log.get_held()), known_switch_count: log.list_plan_switches().len() };
        if limit.end <= log.get_decoded() || self.own_log.is_none_or(|own_log| own_log == id) {
            return;
        }
        match &mut log.content {
            LogContent::Applied(accounts) => {
                let mut lookahead = accounts.take_lookahead();
                lookahead.decode_entries(self, self.logs[id].expect_accounts().get_state(), limit);
                self.logs[id].expect_accounts_mut().restore_lookahead(lookahead);
            }
            LogContent::Followed(_) => self.decode_followed_log(id, limit),
        }
        if self.logs[id].list_plan_switches().len() > limit.known_switch_count {
            self.mark_dirty(id);
        }
    }
}
