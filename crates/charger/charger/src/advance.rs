//! The rescue allowance: whom a charger lends to, and how it collects.
//!
//! The ledger enforces the signed cap. Everything here is policy that keeps the loss far below it: a driver's credit
//! must exceed their debts, and their debts at all chargers share one limit.

use std::collections::BTreeSet;

use cowbridge_ledger::{Account, Citations};
use cowbridge_node::{AccountReporter, RecordLookup, ReportPurpose};
use cowbridge_protocol::{ChargerId, DriverId, GrantTotals, Operation, PrivateRecord, RESERVE, RecordNumber};

use crate::Charger;
use crate::deferred::OrderFilter;
use crate::draft::Draft;
use crate::report::MAX_READ_ENTRY_COUNT;

/// Bounds the records that one offer reads. Credit from older grants has mostly been deposited, which shows it in a
/// log.
const MAX_COUNTED_GRANT_COUNT: usize = 32;

struct Solvency {
    /// All credit less all debts.
    net_wh: i64,
    /// The debts that no known grant covers.
    debt_wh: i64,
}

impl Charger {
    /// Returns how much of `requested_wh` this charger would sell to the account of `draft`. That is more than the
    /// escrow by an advance, and less if debts elsewhere need the escrow.
    pub(crate) fn limit_sale_wh(&self, draft: &Draft, requested_wh: u32) -> u32 {
        let (replica, Account { driver, escrow_wh, .. }) = (self.node.get_replica(), draft.account);
        let (Some((_, terms)), Ok(state)) = (RecordLookup::new(replica).find_allowance(), self.node.get_own_state())
        else {
            return requested_wh.min(escrow_wh);
        };
        // Nobody could collect a debt from a guest.
        if cowbridge_protocol::is_guest(driver) {
            return requested_wh.min(escrow_wh);
        }
        let mut logs = BTreeSet::from_iter(AccountReporter::new(replica).list_logs_with_debt(driver));
        if logs.is_empty() && requested_wh <= escrow_wh {
            return requested_wh;
        }
        let cap_headroom_wh = terms.cap_wh.saturating_sub(state.get_advances().sum_outstanding_wh());
        // The ledger counts a debt against the driver limit even if the office has written it off.
        let headroom_wh = cap_headroom_wh.min(terms.driver_limit_wh.saturating_sub(draft.debt_wh));
        let compute_limit_wh = |logs| {
            let Solvency { net_wh, debt_wh } = self.assess_solvency(driver, logs, escrow_wh);
            let advance_wh = (i64::from(terms.driver_limit_wh) - debt_wh).clamp(0, headroom_wh.into());
            let permitted_wh = (i64::from(escrow_wh) + advance_wh).min(requested_wh.into());
            if net_wh >= permitted_wh { Ok(permitted_wh as u32) } else { Err(net_wh.max(0) as u32) }
        };
        logs.insert(self.id);
        // Credit from old grants and from transfers is found only by reading every account.
        let search_all_logs = |_| {
            compute_limit_wh(AccountReporter::new(replica).list_logs_with_account(driver).chain([self.id]).collect())
        };
        let (Ok(limit_wh) | Err(limit_wh)) = compute_limit_wh(logs).or_else(search_all_logs);
        limit_wh
    }

    /// Writes the closes and repayments that have arrived, if the cap would otherwise limit a sale of `requested_wh`.
    pub(crate) fn free_cap(&mut self, requested_wh: u32, time: i64) {
        if let Some((_, terms)) = RecordLookup::new(self.node.get_replica()).find_allowance()
            && let Ok(state) = self.node.get_own_state()
            && let outstanding_wh @ 1.. = state.get_advances().sum_outstanding_wh()
            && terms.cap_wh.saturating_sub(outstanding_wh) < requested_wh
            && self.find_outage().is_none()
        {
            let deposits = self.draft_collections(OrderFilter::PURCHASE);
            self.write_closes(deposits, time);
        }
    }

    /// Sums the driver's accounts in `logs`, and in those that the genesis file and recent grants name.
    fn assess_solvency(&self, driver: DriverId, mut logs: BTreeSet<ChargerId>, escrow_wh: u32) -> Solvency {
        let replica = self.node.get_replica();
        let founder = replica.get_founders().read_founder(driver).ok().flatten();
        let mut totals = founder.as_deref().map(GrantTotals::from_openings).unwrap_or_default();
        let grants =
            Vec::from_iter(RecordLookup::new(replica).list_recent_grants(driver).take(MAX_COUNTED_GRANT_COUNT));
        grants.iter().rev().for_each(|(_, grant)| totals.add_grant(grant));
        logs.extend(totals.totals_wh.keys());
        let (mut net_wh, mut debt_wh) = (0, 0);
        // Too high if settlements precede the counted grants. The driver limit binds in any case.
        let mut reserve_wh = i64::from(totals.get_total_wh(RESERVE)) - totals.get_cancelled_wh(RESERVE);
        let rows =
            self.node.describe_accounts_for(ReportPurpose::Solvency, driver, logs, &[], &mut { MAX_READ_ENTRY_COUNT });
        for (&log, row) in &rows {
            reserve_wh += i64::from(row.recalled_wh);
            // A debt to a stopped log can never be repaid, and is no fault of the driver's.
            if !row.is_stopped {
                let position_wh = row.compute_net_wh(totals.get_total_wh(log)) + row.sum_incoming_wh();
                // `escrow_wh` includes closes that are not in the log yet.
                net_wh += if log == self.id && escrow_wh > 0 { position_wh.max(escrow_wh.into()) } else { position_wh };
                let early_wh = row.sum_early_wh(&rows);
                net_wh -= early_wh;
                debt_wh += (-row.compute_net_wh(totals.get_total_wh(log)) - early_wh).max(0);
            }
        }
        Solvency { net_wh: net_wh + reserve_wh.max(0), debt_wh }
    }

    /// Returns the citation of a new allowance, if an advance needs it or if it lowers the cap: the office counts the
    /// old cap as a possible loss until then.
    pub(crate) fn draft_allowance_citation(&self, is_lending: bool) -> Option<Operation> {
        let (record, terms) = RecordLookup::new(self.node.get_replica()).find_allowance()?;
        let cited = self.node.get_own_state().ok()?.get_advances().get_allowance();
        let is_needed =
            cited.is_none_or(|(number, cited)| number < record && (is_lending || terms.cap_wh <= cited.cap_wh));
        is_needed.then_some(Operation::CiteAllowance { record })
    }

    /// Returns a record's content, and the minute at which it was signed.
    pub(crate) fn read_dated_record(&self, number: RecordNumber) -> Option<(PrivateRecord, u32)> {
        let replica = self.node.get_replica();
        let (record, metadata) =
            replica.read_record(number)?.value.read_with_metadata(replica.get_network(), replica.get_ledger_keys())?;
        Some((record, metadata.map_or(0, |metadata| metadata.elapsed_s / 60)))
    }

    /// Returns a deposit for each debtor for whom a grant has arrived. A debtor may never come back, so unlike other
    /// credit this does not wait for their next visit.
    pub(crate) fn draft_collections(&mut self, filter: OrderFilter) -> Vec<Operation> {
        let (replica, Ok(state)) = (self.node.get_replica(), self.node.get_own_state()) else { return Vec::new() };
        let (previous, mut deposits) = (std::mem::take(&mut self.deposited_grants), Vec::new());
        for (driver, _) in state.get_advances().list_debts() {
            let Some(record) = RecordLookup::new(replica).find_grant_record(driver) else { continue };
            if !previous.contains(&record)
                && let Some((PrivateRecord::Grant(grant), minute)) = self.read_dated_record(record)
                && let Some(account) = state.find_account(driver)
                && grant.find_total(self.id) > state.get_resident_account(account).map(|it| it.deposited_wh)
            {
                deposits.extend(filter.is_request_due(minute).then_some(Operation::Deposit { account, record }));
            } else {
                self.deposited_grants.insert(record);
            }
        }
        deposits
    }

    /// Binds each account with a written-off debt to its newest key. That proves that this log lends no more under the
    /// revoked one, so the office then repays the debt, and the driver can charge here again.
    pub(crate) fn bind_forgiven_accounts(&mut self, time: i64) {
        let (records, Ok(state)) = (RecordLookup::new(self.node.get_replica()), self.node.get_own_state()) else {
            return;
        };
        let find_bound_record = |driver| state.get_resident_account(state.find_account(driver)?)?.get_key_record();
        let debtors = state.get_advances().list_debts().map(|(driver, _)| driver).filter(|&driver| {
            records.list_write_offs(driver).iter().any(|&(creditor, _)| creditor == self.id)
                && records.find_key_record(driver) > find_bound_record(driver)
                // The office waits for the close, which may lower the debt.
                && state.list_open_sessions().iter().all(|session| state.get_driver(session.account) != Some(driver))
        });
        for driver in Vec::from_iter(debtors) {
            if let Ok(draft) = self.draft_account(driver)
                && !draft.is_empty()
                && let Err(error) = self.append_draft(draft, Vec::new(), &[], time)
            {
                tracing::error!(%error, driver = driver.0, "cannot bind an account to its new key");
            }
        }
    }

    /// Executes the office's recalls, except those that are withdrawn, or that a top-up has followed: that has repaid
    /// the debt.
    pub(crate) fn execute_recalls(&mut self, filter: OrderFilter, time: i64) {
        let records = RecordLookup::new(self.node.get_replica())
            .list_recalls()
            .filter(|record| !self.handled_recalls.contains(record));
        for record in Vec::from_iter(records) {
            let Some(PrivateRecord::Recall(recall)) = self.node.get_replica().read_private_record(record) else {
                continue;
            };
            let (driver, Ok(state)) = (recall.driver, self.node.get_own_state()) else { return };
            let has_later_top_up = RecordLookup::new(self.node.get_replica()).has_later_top_up(driver, record);
            if recall.find_limit_wh(self.id) == Some(0)
                || state.get_recalled(driver).is_some_and(|recalled| record <= recalled.record)
                || has_later_top_up == Some(true)
            {
                self.handled_recalls.insert(record);
            } else if has_later_top_up == Some(false)
                && filter.is_request_due(recall.minute)
                && let Ok(draft) = self.draft_account(driver)
                && let amount_wh @ 1.. = recall.find_limit_wh(self.id).unwrap_or(0).min(draft.account.escrow_wh)
            {
                let operation = Operation::Recall { account: draft.account_index, record, amount_wh };
                if let Err(error) = self.append_draft(draft, vec![operation], &[], time) {
                    tracing::error!(%error, driver = driver.0, "cannot execute a recall");
                }
            }
        }
    }
}
