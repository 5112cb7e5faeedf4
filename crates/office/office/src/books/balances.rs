//! The balances of drivers, as of the latest final entries.

use std::collections::{BTreeSet, HashMap};

use cowbridge_balance::BalanceTerms;
use cowbridge_ledger::LogState;
use cowbridge_protocol::{ChargerId, DriverId, RESERVE};

use super::{Balance, CreditPositions};
use crate::debts::{Debt, LimitedAdvances};
use crate::late_sales::sum_late_debt_wh;
use crate::{Debts, Office, OfficeError, Replacements};

/// A state of the books of one running office. See [`Balances::list_changed_balances`].
pub struct BalanceCursor {
    change_count: usize,
    revision: u64,
    /// Those whose balance also depends on the standing of chargers, on statements or on the treasurer's decisions.
    volatile_drivers: Vec<DriverId>,
    /// Those whose changed balance has not been listed yet.
    deferred_drivers: Vec<DriverId>,
}

impl BalanceCursor {
    pub fn has_deferred_drivers(&self) -> bool {
        !self.deferred_drivers.is_empty()
    }
}

/// Catches up with the final ledger, and then reads the books.
pub struct Balances<'a> {
    office: &'a mut Office,
}

impl<'a> Balances<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Returns what the driver's wallet shows once it has heard of every final entry: their credit less their debts,
    /// at chargers in good standing.
    pub fn sum_usable_wh(&mut self, driver: DriverId) -> Result<i64, OfficeError> {
        self.office.get_member(driver)?;
        self.office.catch_up_books()?;
        let logs =
            self.office.books.states.iter().map(LogState::get_log).filter(|&log| self.office.node.is_active(log));
        let accounts_wh: i64 = logs.map(|log| self.assess_account(driver, log).compute_balance_wh()).sum();
        Ok(accounts_wh + CreditPositions::new(self.office).get_position(driver, RESERVE).sum_credit_wh())
    }

    /// Returns the part of the driver's debt at `charger` that the cooperative bears, and the advances that
    /// decisions limit at any charger.
    pub fn assess_forgiveness(
        &mut self,
        driver: DriverId,
        charger: ChargerId,
    ) -> Result<(i64, LimitedAdvances), OfficeError> {
        let is_enrolled = self.office.get_registry()?.members.contains_key(&driver);
        self.office.catch_up_books()?;
        if !is_enrolled {
            return Ok(Default::default());
        }
        Ok((self.assess_account(driver, charger).forgiven_wh, Debts::new(self.office).list_limited_advances(driver)))
    }

    /// A write-off counts as soon as it is due, so a refund does not depend on whether its record has been signed.
    fn assess_account(&self, driver: DriverId, charger: ChargerId) -> BalanceTerms {
        let advanced_wh = i64::from(self.office.books.states[charger].get_advances().get_debt_wh(driver))
            + sum_late_debt_wh(self.office, driver, charger);
        let debts = if advanced_wh > 0 { Debts::new(self.office).list_debts(driver) } else { Vec::new() };
        let write_off_wh = debts.iter().find(|debt| debt.charger == charger).map_or(0, Debt::compute_write_off_wh);
        let (credit_wh, is_stopped) = (
            CreditPositions::new(self.office).get_position(driver, charger).sum_credit_wh(),
            !self.office.node.is_active(charger),
        );
        BalanceTerms::from_account(credit_wh, advanced_wh, write_off_wh.into(), is_stopped)
    }

    /// Returns the balance of every driver, in the order of their numbers.
    pub fn list_balances(&mut self) -> Result<Vec<Balance>, OfficeError> {
        Ok(self.list_changed_balances(None, None)?.0)
    }

    /// Like [`Self::list_balances`], but it leaves out most of the balances that are as they were at `cursor`.
    ///
    /// With `max_count`, the new cursor defers the other drivers, and the next such call lists only deferred ones.
    pub fn list_changed_balances(
        &mut self,
        cursor: Option<&BalanceCursor>,
        max_count: Option<usize>,
    ) -> Result<(Vec<Balance>, BalanceCursor), OfficeError> {
        let stranded = Replacements::new(self.office).list_stranded_credit()?;
        self.office.catch_up_books()?;
        let Office { books, registry, .. } = &*self.office;
        let in_doubt_wh: HashMap<_, _> =
            stranded.iter().map(|credit| ((credit.driver, credit.charger), credit.in_doubt_wh)).collect();
        let debtors = books
            .states
            .iter()
            .flat_map(|state| state.get_advances().list_debts().map(|(driver, _)| (driver, state.get_log())));
        let late_debtors = books.late_debt_changes.keys().copied().filter(|key| key.1.to_index() < books.states.len());
        let debtors = BTreeSet::from_iter(debtors.chain(late_debtors));
        let accounts =
            in_doubt_wh.keys().chain(&debtors).chain(books.accepted_sales.keys()).chain(books.compensations_wh.keys());
        let volatile_drivers = Vec::from_iter(accounts.chain(books.late_debt_changes.keys()).map(|account| account.0));
        let (change_count, revision) = (registry.changed_drivers.len(), books.revision);
        let mut new_cursor = BalanceCursor { change_count, revision, volatile_drivers, deferred_drivers: Vec::new() };
        let mut drivers = match cursor {
            Some(cursor) if cursor.has_deferred_drivers() && max_count.is_some() => {
                (new_cursor.change_count, new_cursor.revision) = (cursor.change_count, cursor.revision);
                new_cursor.volatile_drivers.extend(&cursor.volatile_drivers);
                new_cursor.volatile_drivers.sort_unstable();
                new_cursor.volatile_drivers.dedup();
                cursor.deferred_drivers.clone()
            }
            None => Vec::from_iter(registry.members.keys().copied()),
            Some(cursor) => {
                let posted = books.flows.revisions.iter().filter(|(_, revision)| **revision > cursor.revision);
                let recorded = registry.changed_drivers[cursor.change_count..].iter();
                posted
                    .map(|(driver, _)| driver)
                    .chain(recorded)
                    .chain(&new_cursor.volatile_drivers)
                    .chain(&cursor.volatile_drivers)
                    .chain(&cursor.deferred_drivers)
                    .copied()
                    .collect()
            }
        };
        drivers.sort_unstable();
        drivers.dedup();
        new_cursor.deferred_drivers = drivers.split_off(drivers.len().min(max_count.unwrap_or(usize::MAX)));
        let mut balances =
            Vec::from_iter(drivers.into_iter().filter_map(|driver| self.find_balance(driver, &in_doubt_wh)));
        for (driver, charger) in debtors {
            self.office.run_waiting_reads();
            let Ok(index) = balances.binary_search_by_key(&driver, |balance| balance.driver) else { continue };
            let terms = self.assess_account(driver, charger);
            balances[index].debt_wh += terms.advanced_wh;
            balances[index].forgiven_wh += terms.forgiven_wh;
        }
        Ok((balances, new_cursor))
    }

    /// Returns the balance of an enrolled driver, without debts.
    fn find_balance(&self, driver: DriverId, in_doubt_wh: &HashMap<(DriverId, ChargerId), i64>) -> Option<Balance> {
        self.office.run_waiting_reads();
        let (member, positions) = (self.office.registry.members.get(&driver)?, CreditPositions::new(self.office));
        let mut balance = Balance { driver, granted_wh: positions.sum_granted_wh(driver), ..Balance::default() };
        for charger in positions.list_chargers_of(driver) {
            let mut position = positions.get_position(driver, charger);
            let written_off_wh = if member.is_closed {
                position.sum_credit_wh().max(0)
            } else {
                in_doubt_wh.get(&(driver, charger)).copied().unwrap_or(0)
            };
            position.cancel_credit(written_off_wh);
            balance.granted_wh += position.surplus_wh + position.redeemed_wh;
            balance.spent_wh += position.outflow.spent_wh + position.late_wh;
            balance.escrow_wh += position.escrow_wh;
            balance.in_transit_wh += position.in_transit_wh;
            balance.written_off_wh += written_off_wh;
        }
        Some(balance)
    }

    /// Returns each driver's credit at `charger`, in escrow or on its way there.
    pub fn list_credit_at(&mut self, charger: ChargerId) -> Result<Vec<(DriverId, i64)>, OfficeError> {
        self.office.get_registry()?;
        self.office.catch_up_books()?;
        let get_credit =
            |driver| (driver, CreditPositions::new(self.office).get_position(driver, charger).sum_credit_wh());
        Ok(CreditPositions::new(self.office)
            .list_drivers_at(charger)
            .into_iter()
            .map(get_credit)
            .filter(|&(_, credit_wh)| credit_wh != 0)
            .collect())
    }
}
