//! The rescue allowance: whom a charger lends to.
//!
//! The ledger enforces the signed cap. Everything here is policy that keeps the loss far below it: a driver must have
//! credit elsewhere and sign orders that move it here, and their debts at all chargers share one limit.

use std::collections::BTreeMap;

use cowbridge_ledger::Citations;
use cowbridge_protocol::{ChargerId, DriverId, Operation, Signed, TransferOrder};
use cowbridge_sync::{AdvanceOffer, OrderResult, Refusal};

use crate::Charger;

/// Bounds the size of an offer.
const MAX_LISTED_COUNT: usize = 32;

/// Keeps the largest non-zero amounts.
fn select_largest(amounts_wh: impl Iterator<Item = (ChargerId, u32)>) -> Vec<(ChargerId, u32)> {
    let mut amounts_wh = Vec::from_iter(amounts_wh.filter(|&(_, amount_wh)| amount_wh > 0));
    amounts_wh.sort_by_key(|&(_, amount_wh)| std::cmp::Reverse(amount_wh));
    amounts_wh.truncate(MAX_LISTED_COUNT);
    amounts_wh
}

impl Charger {
    /// Returns `None` while this charger knows of no allowance anywhere.
    pub(crate) fn make_advance_offer(&self, driver: DriverId) -> Option<AdvanceOffer> {
        let replica = self.node.get_replica();
        replica.find_allowance()?;
        // A debt to a stopped log can never be repaid, and is no fault of the driver's.
        let logs = (0..replica.count_logs()).filter(|&log| self.node.is_in_good_standing(log));
        let get_debt = |log| Some((log, replica.get_checked_state(log)?.get_advances().get_debt_wh(driver)));
        let debts_wh = Vec::from_iter(logs.filter_map(get_debt));
        let total_debt_wh = debts_wh.iter().fold(0_u32, |sum_wh, debt| sum_wh.saturating_add(debt.1));
        let advances = self.node.get_own_state().ok()?.get_advances();
        let limit_wh = replica.find_allowance().map_or(0, |(_, terms)| {
            advances.compute_headroom_wh(driver, &terms).min(terms.driver_limit_wh.saturating_sub(total_debt_wh))
        });
        let sources_wh = if limit_wh > 0 { self.list_credit_elsewhere(driver) } else { Vec::new() };
        Some(AdvanceOffer { limit_wh, sources_wh, debts_wh: select_largest(debts_wh.into_iter()) })
    }

    /// Returns the driver's escrow at other chargers as far as the replica shows it, undeposited grants included.
    fn list_credit_elsewhere(&self, driver: DriverId) -> Vec<(ChargerId, u32)> {
        let replica = self.node.get_replica();
        let openings = replica.get_openings().get_member(driver).into_iter().flat_map(|member| &member.openings);
        let mut totals_wh = BTreeMap::from_iter(openings.map(|opening| (opening.charger, opening.amount_wh)));
        let grants = Vec::from_iter(replica.list_recent_grants(driver).take(4));
        totals_wh.extend(grants.into_iter().rev().flat_map(|(_, grant)| grant.totals_wh));
        let compute_credit = |log| {
            let (state, total_wh) = (replica.get_checked_state(log)?, totals_wh.get(&log).copied().unwrap_or(0));
            let credit_wh = state.find_account(driver).map_or(total_wh, |index| {
                let account = &state.list_accounts()[index as usize];
                account.escrow_wh.saturating_add(total_wh.saturating_sub(account.deposited_wh))
            });
            Some((log, credit_wh.saturating_sub(state.get_advances().get_debt_wh(driver))))
        };
        let logs = (0..replica.count_logs()).filter(|&log| log != self.id && self.node.is_in_good_standing(log));
        select_largest(logs.filter_map(compute_credit))
    }

    /// Checks that `orders` cover `advanced_wh`, puts them into the log, and returns the payment's operation.
    pub(crate) fn admit_advance(
        &mut self,
        (driver, account): (DriverId, u32),
        (amount_wh, advanced_wh): (u32, u32),
        orders: &[Signed<TransferOrder>],
        time: i64,
    ) -> Result<Operation, Refusal> {
        let (record, _) = self.node.get_replica().find_allowance().ok_or(Refusal::NoEscrow)?;
        let offer = self.make_advance_offer(driver).ok_or(Refusal::NoEscrow)?;
        let mut sources_wh = BTreeMap::from_iter(offer.sources_wh);
        let count_covered_wh = |order: &Signed<TransferOrder>| {
            let credit_wh = sources_wh.remove(&order.value.source)?;
            ((order.value.driver, order.value.destination) == (driver, self.id))
                .then_some(u64::from(order.value.limit_wh.min(credit_wh)))
        };
        let covered_wh = orders.iter().map(count_covered_wh).sum::<Option<u64>>().unwrap_or(0);
        if advanced_wh > offer.limit_wh || covered_wh < advanced_wh.into() {
            return Err(Refusal::NoEscrow);
        }
        if !orders.iter().all(|order| self.take_order(order, time) == OrderResult::Forwarded) {
            return Err(Refusal::InvalidPayment);
        }
        Ok(Operation::AdvancedPayment { account, amount_wh, advanced_wh, record })
    }
}
