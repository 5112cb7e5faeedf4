//! The rescue allowance: whom a charger lends to, and how it collects.
//!
//! The ledger enforces the signed cap. Everything here is policy that keeps the loss far below it: a driver's credit
//! must exceed their debts, and their debts at all chargers share one limit.

use std::collections::BTreeSet;

use cowbridge_ledger::Citations;
use cowbridge_protocol::{DriverId, GrantTotals, Operation, PrivateRecord};

use crate::Charger;

/// Bounds the records that one offer reads. Credit from older grants has mostly been deposited, which shows it in a log.
const MAX_COUNTED_GRANT_COUNT: usize = 32;

impl Charger {
    /// Returns the most that this charger would sell to `driver` beyond `escrow_wh`, their escrow here.
    pub(crate) fn compute_advance_limit_wh(&self, driver: DriverId, escrow_wh: u32) -> u32 {
        let replica = self.node.get_replica();
        let (Some((_, terms)), Ok(state)) = (replica.find_allowance(), self.node.get_own_state()) else { return 0 };
        let cap_headroom_wh = terms.cap_wh.saturating_sub(state.get_advances().sum_outstanding_wh());
        if cap_headroom_wh == 0 {
            return 0;
        }
        let mut totals = GrantTotals::default();
        let grants = Vec::from_iter(replica.list_recent_grants(driver).take(MAX_COUNTED_GRANT_COUNT));
        grants.iter().rev().for_each(|(_, grant)| totals.add_grant(grant));
        let has_debt =
            |&log: &_| replica.get_checked_state(log).is_some_and(|state| state.get_advances().get_debt_wh(driver) > 0);
        let openings = replica.get_openings().get_member(driver).into_iter().flat_map(|member| &member.openings);
        let mut logs = BTreeSet::from_iter((0..replica.count_logs()).filter(has_debt));
        logs.extend(openings.map(|opening| opening.charger).chain(totals.totals_wh.keys().copied()).chain([self.id]));
        let (mut net_wh, mut debt_wh) = (-i64::from(escrow_wh), 0);
        for (log, row) in self.node.describe_accounts(driver, logs, &[]) {
            // A debt to a stopped log can never be repaid, and is no fault of the driver's.
            if self.node.is_in_good_standing(log) {
                let position_wh = row.compute_net_wh(totals.get_total_wh(log));
                net_wh += position_wh + row.sum_incoming_wh();
                debt_wh += (-position_wh).max(0);
            }
        }
        net_wh.min(i64::from(terms.driver_limit_wh) - debt_wh).clamp(0, cap_headroom_wh.into()) as u32
    }

    /// Returns a deposit for each debtor for whom a grant has arrived. A debtor may never come back, so unlike other
    /// credit this does not wait for their next visit.
    pub(crate) fn draft_collections(&mut self) -> Vec<Operation> {
        let (replica, Ok(state)) = (self.node.get_replica(), self.node.get_own_state()) else { return Vec::new() };
        if self.find_outage().is_some() {
            return Vec::new();
        }
        let (previous, mut deposits) = (std::mem::take(&mut self.deposited_grants), Vec::new());
        for (driver, _) in state.get_advances().list_debts() {
            let Some(record) = replica.find_grant_record(driver) else { continue };
            if !previous.contains(&record)
                && let Some(PrivateRecord::Grant(grant)) = replica.read_private_record(record)
                && let Some(account) = state.find_account(driver)
                && grant.find_total(self.id) > Some(state.list_accounts()[account as usize].deposited_wh)
            {
                deposits.push(Operation::Deposit { account, record });
            } else {
                self.deposited_grants.insert(record);
            }
        }
        deposits
    }
}
