//! Where every driver's credit is, according to the final ledger.
//!
//! The terms of a [`Balance`] have separate sources: grants come from the office's records, escrow from the ledger's
//! accounts, and spending and transfers from its postings. None is a remainder, so an error in any of them shows.

mod balances;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cowbridge_balance::BalanceTerms;
use cowbridge_ledger::{LogState, Posting, PostingKind, RedeemedVouchers};
use cowbridge_node::AppliedEntry;
use cowbridge_protocol::{ChargerId, Claim, DriverId, RESERVE};
use serde::{Deserialize, Serialize};

pub use self::balances::{BalanceCursor, Balances};
use crate::debts::{Loans, track_loan};
use crate::late_sales::{
    AcceptedRedemptions, AcceptedSales, LateDebtChanges, sum_late_debt_wh, sum_late_redeemed_wh, sum_late_spending_wh,
};
use crate::redemption_index::RedemptionIndex;
use crate::{AbandonedLogs, Debts, LogEnding, Office, OfficeError, PendingLogs};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Balance {
    pub driver: DriverId,
    /// The cap: opening balances, top-ups, redeemed vouchers and surplus credit.
    pub granted_wh: i64,
    /// By final entries and accepted late sales.
    pub spent_wh: i64,
    /// Deposited or not, and what top-ups have put into the reserve.
    pub escrow_wh: i64,
    /// Transfers that are final at their source and that the destination's final log has not taken in.
    pub in_transit_wh: i64,
    /// Credit in doubt at stopped logs, and all credit of a closed account.
    pub written_off_wh: i64,
    /// Advances that final and accepted entries have not repaid. They are in none of the other terms.
    pub debt_wh: i64,
    /// The part of `debt_wh` that the cooperative bears.
    pub forgiven_wh: i64,
}

impl Balance {
    /// Credit that awaits its replacement counts, and credit in doubt does not.
    pub fn get_terms(&self) -> BalanceTerms {
        let credit_wh = self.escrow_wh + self.in_transit_wh;
        BalanceTerms { credit_wh, advanced_wh: self.debt_wh, forgiven_wh: self.forgiven_wh }
    }

    pub fn is_balanced(&self) -> bool {
        let terms_wh = [self.spent_wh, self.escrow_wh, self.in_transit_wh, self.written_off_wh];
        terms_wh.iter().all(|&term_wh| term_wh >= 0) && terms_wh.iter().sum::<i64>() == self.granted_wh
    }
}

/// What has left one account along one branch of a log.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Outflow {
    spent_wh: i64,
    transferred_wh: i64,
    /// The greatest sum of both over all prefixes. A close lowers the sum again, but may be final later or never.
    pub peak_wh: i64,
}

impl Outflow {
    pub fn sum_net_wh(&self) -> i64 {
        self.spent_wh + self.transferred_wh
    }

    pub fn apply(&mut self, kind: &PostingKind) {
        self.spent_wh += kind.get_debit_wh();
        if let PostingKind::TransferOut { amount_wh, .. } | PostingKind::Recall { amount_wh, .. } = *kind {
            self.transferred_wh += i64::from(amount_wh);
        }
        self.peak_wh = self.peak_wh.max(self.sum_net_wh());
    }
}

/// The final postings that concern one driver at one charger.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub(crate) struct Flows {
    account_index: Option<u32>,
    outflow: Outflow,
    /// Transfers out, in other logs, with this charger as their destination.
    incoming_wh: i64,
    taken_in_wh: i64,
}

/// One driver's credit at one charger.
pub(crate) struct Position {
    pub outflow: Outflow,
    /// All that was ever sent here, by grants, final transfers and vouchers, less what replacement grants have
    /// cancelled.
    pub funded_wh: i64,
    redeemed_wh: i64,
    escrow_wh: i64,
    in_transit_wh: i64,
    /// What accepted entries have spent, less what they have returned and borrowed.
    late_wh: i64,
    /// What sales, transfers, recalls, replacements, settlements and compensations have taken beyond the funding.
    surplus_wh: i64,
}

impl Position {
    pub fn sum_credit_wh(&self) -> i64 {
        self.escrow_wh + self.in_transit_wh
    }

    pub fn get_in_transit_wh(&self) -> i64 {
        self.in_transit_wh
    }

    /// Removes credit from the escrow first. Removing more than there is leaves the escrow negative.
    fn cancel_credit(&mut self, amount_wh: i64) {
        let in_transit_part_wh = (amount_wh - self.escrow_wh).min(self.in_transit_wh).max(0);
        self.in_transit_wh -= in_transit_part_wh;
        self.escrow_wh -= amount_wh - in_transit_part_wh;
    }
}

#[derive(Default)]
pub(crate) struct Books {
    /// Indexed by charger: the state after the final entries that have been applied.
    pub states: Vec<LogState>,
    pub loans: Loans,
    /// Of the entries in `states`.
    pub redemption_indexes: HashMap<ChargerId, RedemptionIndex>,
    /// The latest assessment of each driver's credit at a stopped log. It stands while the quorum's statements, which
    /// the node keeps only in memory, are missing.
    pub doubts_wh: HashMap<(DriverId, ChargerId), i64>,
    /// Credit at stopped logs that its driver has got back in another way. It stays in doubt.
    pub compensations_wh: HashMap<(DriverId, ChargerId), i64>,
    /// In the grace period before their retirement.
    pub retiring_chargers: Vec<ChargerId>,
    /// Those of `retiring_chargers` whose notice names no last entry.
    pub destroyed_chargers: Vec<ChargerId>,
    pub retirement_revision: u64,
    pub retirement_revision_time: i64,
    pub accepted_sales: AcceptedSales,
    pub accepted_redemptions: AcceptedRedemptions,
    pub late_debt_changes: LateDebtChanges,
    pub flows: FlowTable,
    /// For an abandoned log, the number of checked entries up to its terminal head, and the vouchers that they redeem.
    pub terminal_vouchers: HashMap<ChargerId, (u32, RedeemedVouchers)>,
    /// The entries that the last checkpoint covers.
    pub checkpoint_entry_count: u64,
    /// Whether `states` has all final entries, and the node has not changed since.
    pub is_current: bool,
    /// Counts the calls of [`Office::catch_up_books`] that may have applied entries.
    revision: u64,
}

impl Books {
    /// Returns the redemptions that the books count in the log of `state`.
    pub fn get_vouchers<'a>(&'a self, state: &'a LogState) -> &'a RedeemedVouchers {
        let terminal = self.terminal_vouchers.get(&state.get_log()).filter(|(length, _)| *length > state.get_length());
        terminal.map_or(state.get_vouchers(), |(_, vouchers)| vouchers)
    }

    pub fn list_vouchers(&self) -> impl Iterator<Item = (ChargerId, &RedeemedVouchers)> {
        self.states.iter().map(|state| (state.get_log(), self.get_vouchers(state)))
    }
}

#[derive(Default)]
pub(crate) struct FlowTable {
    /// A transfer may name any destination, enrolled or not.
    pub by_charger: BTreeMap<ChargerId, HashMap<DriverId, Flows>>,
    /// The inverse of `by_charger`.
    chargers_by_driver: HashMap<DriverId, Vec<ChargerId>>,
    /// The [`Books::revision`] of each driver's last posting.
    revisions: HashMap<DriverId, u64>,
}

impl FlowTable {
    pub fn new(by_charger: BTreeMap<ChargerId, HashMap<DriverId, Flows>>) -> Self {
        let mut chargers_by_driver = HashMap::<_, Vec<_>>::new();
        for (&charger, flows) in &by_charger {
            flows.keys().for_each(|&driver| chargers_by_driver.entry(driver).or_default().push(charger));
        }
        Self { by_charger, chargers_by_driver, revisions: HashMap::new() }
    }

    fn get_flows_mut(&mut self, charger: ChargerId, driver: DriverId) -> &mut Flows {
        self.by_charger.entry(charger).or_default().entry(driver).or_insert_with(|| {
            self.chargers_by_driver.entry(driver).or_default().push(charger);
            Flows::default()
        })
    }
}

impl Office {
    /// Applies whole logs until it has applied `min_entry_count` final entries, and returns whether it has got that
    /// far. It applies none if fewer are waiting. This only shortens the next [`Self::catch_up_books`], which every
    /// decision about the ledger calls.
    pub fn replay_backlog_slice(&mut self, min_entry_count: u32) -> bool {
        let (replica, books) = (self.node.get_replica(), &mut self.books);
        let logs = ChargerId::range(0..replica.count_logs());
        let get_length = |log: ChargerId| books.states.get(log.to_index()).map_or(0, LogState::get_length);
        let count_entries = |log| u64::from(replica.get_final_length(log).saturating_sub(get_length(log)));
        if logs.clone().map(count_entries).sum::<u64>() < min_entry_count.into() {
            return false;
        }
        let logs = Vec::from_iter(logs.filter(|&log| count_entries(log) > 0));
        books.states.extend(ChargerId::range(books.states.len() as u32..replica.count_logs()).map(LogState::new));
        books.revision += 1;
        let mut applied_count = 0;
        logs.into_iter().any(|log| {
            self.run_waiting_reads();
            let length = self.books.states[log].get_length();
            self.catch_up_log(log);
            applied_count += self.books.states[log].get_length() - length;
            applied_count >= min_entry_count
        })
    }

    /// Applies the entries that have become final since the last call. Fails if the data directory lacks entries that
    /// were final before; what has been applied is then still a prefix of each final log.
    pub(crate) fn catch_up_books(&mut self) -> Result<(), OfficeError> {
        let (replica, books) = (self.node.get_replica(), &mut self.books);
        let is_behind = |state: &LogState| state.get_length() < replica.get_final_length(state.get_log());
        if books.is_current {
            debug_assert!(!books.states.iter().any(is_behind), "the node has changed, and `is_current` was not reset");
            return Ok(());
        }
        books.states.extend(ChargerId::range(books.states.len() as u32..replica.count_logs()).map(LogState::new));
        books.revision += 1;
        let mut incomplete_count = 0;
        for log in ChargerId::range(0..replica.count_logs()) {
            self.run_waiting_reads();
            let is_recovering = self.node.get_log_status(log).is_some_and(|status| status.is_recovering);
            incomplete_count += usize::from(!self.catch_up_log(log) || is_recovering);
            self.catch_up_late_redemptions(log);
        }
        self.books.is_current = incomplete_count == 0;
        if incomplete_count == 0 { Ok(()) } else { Err(OfficeError::LedgerIncomplete { log_count: incomplete_count }) }
    }

    /// Takes the checked redemptions that the retirement of `log` has overtaken. Their guests become known, so that
    /// their late sales are listed. Under a terminal head, the redemptions count like the sales that they have paid
    /// for.
    fn catch_up_late_redemptions(&mut self, log: ChargerId) -> Option<()> {
        let (replica, final_state) = (self.node.get_replica(), &self.books.states[log]);
        let checked_state = replica.get_checked_state(log).filter(|_| replica.get_directory().is_retired(log))?;
        if checked_state.get_length() <= final_state.get_length() || checked_state.get_vouchers().is_empty() {
            return None;
        }
        checked_state.get_vouchers().list_guests().for_each(|(driver, key)| self.registry.add_guest(driver, key));
        let head = AbandonedLogs::new(self).find_terminal_head(log)?;
        let length = head.length.min(checked_state.get_length());
        if self.books.terminal_vouchers.get(&log).is_some_and(|&(booked_length, _)| booked_length >= length) {
            return None;
        }
        let (claim, mut vouchers) = (Claim { length, hash: replica.get_hash(log, length)? }, None);
        self.node.replay_claim(final_state, claim, |entry| {
            if entry.sequence + 1 == length {
                vouchers = Some(entry.state.get_vouchers().clone());
            }
        });
        let (vouchers, Books { flows, terminal_vouchers, revision, .. }) = (vouchers?, &mut self.books);
        for (_, driver) in vouchers.list_redemptions() {
            flows.get_flows_mut(log, driver);
            flows.revisions.insert(driver, *revision);
        }
        terminal_vouchers.insert(log, (length, vouchers));
        Some(())
    }

    /// Returns whether the data directory has all final entries of `log`.
    fn catch_up_log(&mut self, log: ChargerId) -> bool {
        let (replica, Books { states, loans, redemption_indexes, flows, revision, .. }) =
            (self.node.get_replica(), &mut self.books);
        let (state, redemption_index) = (&mut states[log], redemption_indexes.entry(log).or_default());
        let account_count = state.count_accounts();
        let is_replayed = replica.replay_final_entries(state, |entry: AppliedEntry| {
            redemption_index.apply_entry(&entry, replica);
            for Posting { driver, kind } in entry.postings {
                flows.get_flows_mut(log, *driver).outflow.apply(kind);
                flows.revisions.insert(*driver, *revision);
                track_loan(loans, entry.state, *driver, kind);
                match *kind {
                    PostingKind::Recall { amount_wh, .. } => {
                        flows.get_flows_mut(RESERVE, *driver).incoming_wh += i64::from(amount_wh);
                    }
                    PostingKind::TransferOut { destination, amount_wh } => {
                        flows.get_flows_mut(destination, *driver).incoming_wh += i64::from(amount_wh);
                    }
                    PostingKind::RedeemVoucher { .. } => {
                        let key = entry.state.get_vouchers().find_guest_key(*driver);
                        key.into_iter().for_each(|key| self.registry.add_guest(*driver, key));
                    }
                    PostingKind::TransferIn { amount_wh, .. } => {
                        flows.get_flows_mut(log, *driver).taken_in_wh += i64::from(amount_wh);
                    }
                    _ => {}
                }
            }
        });
        for (index, driver) in (account_count..).map_while(|index| Some((index, state.get_driver(index)?))) {
            flows.get_flows_mut(log, driver).account_index = Some(index);
        }
        is_replayed
    }
}

/// Reads the books as they are, without catching up with the final ledger.
#[derive(Clone, Copy)]
pub struct CreditPositions<'a> {
    office: &'a Office,
}

impl<'a> CreditPositions<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the enrolled drivers that have ever had credit at `charger`.
    pub(crate) fn list_drivers_at(self, charger: ChargerId) -> BTreeSet<DriverId> {
        let granted = self.office.registry.grantees.get(&charger).into_iter().flatten();
        let posted = self.office.books.flows.by_charger.get(&charger).into_iter().flat_map(HashMap::keys);
        let accepted = self.office.books.accepted_sales.keys().filter(|key| key.1 == charger).map(|key| &key.0);
        granted
            .chain(posted)
            .chain(accepted)
            .copied()
            .filter(|&driver| self.office.registry.members.contains_key(&driver))
            .inspect(|_| self.office.run_waiting_reads())
            .collect()
    }

    /// Returns the chargers at which the driver has ever had credit, in ascending order.
    fn list_chargers_of(self, driver: DriverId) -> Vec<ChargerId> {
        let posted = self.office.books.flows.chargers_by_driver.get(&driver).into_iter().flatten();
        let member = &self.office.registry.members[&driver];
        let mut chargers =
            Vec::from_iter(posted.chain(member.totals_wh.keys()).chain(member.replaced_wh.keys()).copied());
        let accepted = self.office.books.accepted_sales.range((driver, ChargerId(0))..).map(|(&key, _)| key);
        chargers.extend(accepted.take_while(|key| key.0 == driver).map(|(_, charger)| charger));
        chargers.sort_unstable();
        chargers.dedup();
        chargers
    }

    pub(crate) fn get_position(self, driver: DriverId, charger: ChargerId) -> Position {
        let member = &self.office.registry.members[&driver];
        let flows = self
            .office
            .books
            .flows
            .by_charger
            .get(&charger)
            .and_then(|flows| flows.get(&driver))
            .copied()
            .unwrap_or_default();
        let account =
            flows.account_index.and_then(|index| self.office.books.states[charger].get_resident_account(index));
        let allocated_wh = member.totals_wh.get(&charger).map_or(0, |&total_wh| i64::from(total_wh));
        let replaced_wh = member.replaced_wh.get(&charger).copied().unwrap_or(0);
        let (escrow_wh, deposited_wh) =
            account.map_or((0, 0), |account| (i64::from(account.escrow_wh), i64::from(account.deposited_wh)));
        let state = self.office.books.states.get(charger.to_index());
        let late_redeemed_wh = sum_late_redeemed_wh(self.office, driver, charger);
        let redeemed_wh =
            state.map_or(0, |state| state.get_vouchers().get_redeemed_wh(driver) as i64) + late_redeemed_wh;
        let mut position = Position {
            outflow: flows.outflow,
            funded_wh: allocated_wh + flows.incoming_wh + redeemed_wh - replaced_wh,
            redeemed_wh,
            escrow_wh: escrow_wh + (allocated_wh - deposited_wh) + late_redeemed_wh,
            in_transit_wh: flows.incoming_wh - flows.taken_in_wh,
            late_wh: sum_late_spending_wh(self.office, driver, charger)
                - sum_late_debt_wh(self.office, driver, charger),
            surplus_wh: 0,
        };
        let cancelled_wh = replaced_wh + position.late_wh;
        position.cancel_credit(cancelled_wh);
        // The driver has got compensated credit back already, so it stays in doubt and pays for no outflow, final or not.
        let compensated_wh = self.office.books.compensations_wh.get(&(driver, charger)).copied().unwrap_or(0);
        let missing_wh = (-position.escrow_wh).min(cancelled_wh).max(0);
        position.surplus_wh =
            if compensated_wh > 0 { missing_wh.max(compensated_wh - position.sum_credit_wh()) } else { missing_wh };
        position.escrow_wh += position.surplus_wh;
        position
    }

    /// Returns the credit that each driver has got twice from each charger. Either two copies of the office have
    /// moved the same credit, or a sale or a transfer has taken replaced or compensated credit.
    pub fn list_surplus_credit(self) -> BTreeMap<(DriverId, ChargerId), i64> {
        let members = self.office.registry.members.iter();
        let replaced = members.flat_map(|(&driver, member)| member.replaced_wh.keys().map(move |&id| (driver, id)));
        let Books { accepted_sales, late_debt_changes, compensations_wh, .. } = &self.office.books;
        let stopped = accepted_sales.keys().chain(late_debt_changes.keys()).chain(compensations_wh.keys()).copied();
        let stopped = stopped.filter(|(driver, _)| self.office.registry.members.contains_key(driver));
        let accounts = BTreeSet::from_iter(replaced.chain(stopped)).into_iter();
        let surpluses_wh = accounts.map(|account| (account, self.get_position(account.0, account.1).surplus_wh));
        surpluses_wh.filter(|&(_, surplus_wh)| surplus_wh > 0).collect()
    }

    /// Returns the drivers whose grants for forgiven advances include energy that closes have returned or vouchers have
    /// repaid, and that energy.
    pub fn list_excess_forgiveness(self) -> BTreeMap<DriverId, i64> {
        let members = self.office.registry.members.iter().filter(|(_, member)| member.forgiveness_wh > 0);
        let excesses_wh =
            members.map(|(&driver, _)| (driver, Debts::new(self.office).assess_debts(driver).excess_grant_wh));
        excesses_wh.filter(|&(_, excess_wh)| excess_wh > 0).collect()
    }

    /// Returns what each charger has delivered in its final sessions and its accepted late sales.
    pub fn list_sales_wh(self) -> Vec<(ChargerId, i64)> {
        let books = &self.office.books;
        let sum_final_wh = |state: &LogState| {
            self.office.run_waiting_reads();
            let flows = books.flows.by_charger.get(&state.get_log()).into_iter().flat_map(HashMap::values);
            let debts_wh = state.get_advances().list_debts().map(|(_, debt_wh)| i64::from(debt_wh));
            (state.get_log(), flows.map(|flows| flows.outflow.spent_wh).chain(debts_wh).sum::<i64>())
        };
        let mut sales_wh = BTreeMap::from_iter(books.states.iter().map(sum_final_wh));
        for &(driver, charger) in books.accepted_sales.keys() {
            *sales_wh.entry(charger).or_default() += sum_late_spending_wh(self.office, driver, charger);
        }
        sales_wh.into_iter().collect()
    }

    /// Returns each closed account's credit that a charger can still sell, because no final recall has taken it.
    pub fn list_unrecalled_credit(self) -> Vec<(DriverId, i64)> {
        let sum_unrecalled_wh = |driver| {
            self.office.run_waiting_reads();
            let holdings = self.list_holdings(driver).into_iter();
            let holdings = holdings.filter(|&(charger, _)| {
                self.office.node.is_active(charger) && !PendingLogs::new(self.office).is_unissued(charger)
                    || AbandonedLogs::new(self.office).find_ending(charger) == Some(LogEnding::Awaited)
            });
            let get_debt_wh =
                |charger: ChargerId| i64::from(self.office.books.states[charger].get_advances().get_debt_wh(driver));
            holdings.map(|(charger, credit_wh)| (credit_wh - get_debt_wh(charger)).max(0)).sum::<i64>()
        };
        let closed = self.office.registry.members.iter().filter(|(_, member)| member.is_closed);
        closed.map(|(&driver, _)| (driver, sum_unrecalled_wh(driver))).filter(|credit| credit.1 > 0).collect()
    }

    /// Returns the chargers at which the driver has credit, as of the last [`crate::Balances::list_balances`].
    pub fn list_holdings(self, driver: DriverId) -> Vec<(ChargerId, i64)> {
        let chargers = self.list_chargers_of(driver).into_iter();
        let chargers = chargers.filter(|&charger| self.office.node.get_replica().has_log(charger));
        let holdings = chargers.map(|charger| (charger, self.get_position(driver, charger).sum_credit_wh()));
        holdings.filter(|&(_, amount_wh)| amount_wh > 0).collect()
    }

    /// Returns the driver's credit at all chargers, in transit and in the reserve.
    pub(crate) fn sum_credit_wh(self, driver: DriverId) -> i64 {
        self.list_chargers_of(driver)
            .into_iter()
            .map(|charger| self.get_position(driver, charger).sum_credit_wh())
            .sum()
    }

    /// Returns what the driver has spent at each charger where that is anything.
    pub(crate) fn list_spending_wh(self, driver: DriverId) -> Vec<(ChargerId, i64)> {
        let get_spending = |charger| (charger, self.get_position(driver, charger).outflow.spent_wh);
        self.list_chargers_of(driver).into_iter().map(get_spending).filter(|&(_, spent_wh)| spent_wh > 0).collect()
    }

    /// Returns the driver's cap: opening balances and top-ups, lost ones that later totals include among them.
    pub fn sum_granted_wh(self, driver: DriverId) -> i64 {
        let founder = self.office.openings.get_member(driver);
        let openings_wh = founder.into_iter().flat_map(|founder| &founder.openings).map(|opening| opening.amount_wh);
        let top_ups_wh = self
            .office
            .registry
            .members
            .get(&driver)
            .map_or(0, |member| member.sum_top_ups_wh() + member.sum_missing_wh());
        openings_wh.map(i64::from).sum::<i64>() + top_ups_wh as i64
    }

    /// Returns the name of each charger with the driver's credit there according to the books, largest first.
    /// Credit in doubt is left out.
    pub fn locate_credit(self, driver: DriverId) -> Vec<(String, i64)> {
        let (mut holdings, directory) = (self.list_holdings(driver), self.office.node.get_replica().get_directory());
        for (charger, amount_wh) in &mut holdings {
            *amount_wh -= self.office.books.doubts_wh.get(&(driver, *charger)).unwrap_or(&0);
        }
        holdings.retain(|&(_, amount_wh)| amount_wh > 0);
        holdings.sort_by_key(|&(_, amount_wh)| -amount_wh);
        holdings.into_iter().map(|(charger, amount_wh)| (directory.format_charger(charger), amount_wh)).collect()
    }
}
