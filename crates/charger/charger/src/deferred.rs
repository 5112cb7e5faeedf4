//! Entries that the phone in front of the charger has not asked for: closes, requested transfers and repayments.
//!
//! A charger that lags learns of an order weeks after it was signed. If it acted at any contact, the ledger would keep
//! growing for as long as any charger is catching up. So an order causes an entry by itself only until a timeout, and
//! after that at the next purchase here, by any driver. The timeouts are policy: a wrong clock only moves an entry to
//! that purchase, and no order or credit is dropped. See `journal/decisions/testing/quiescence.md`.

use std::collections::BTreeSet;

use cowbridge_fba::PlanId;
use cowbridge_node::{NoticeKind, RequestCutoff};
use cowbridge_protocol::{ChargerId, EntryId, Operation};

use crate::Charger;

/// Bounds the signatures that requests in other logs can make one contact verify.
const MAX_REQUESTS_PER_CONTACT: usize = 32;
/// Twice the time that a wallet allows for the delivery of a request.
const REQUEST_TIMEOUT_MINUTES: u32 = 72 * 60;
/// The delivery of the request, then the finality of the transfer.
const REPAYMENT_TIMEOUT_MINUTES: u32 = 120 * 60;

/// Decides which orders a contact acts on.
#[derive(Clone, Copy)]
pub(crate) struct OrderFilter {
    is_purchase: bool,
    minute: u32,
}

impl OrderFilter {
    /// Every order is due.
    pub const PURCHASE: Self = Self { is_purchase: true, minute: 0 };

    /// Applies to requests, and to the office's recalls and repayments, by the minute at which they were signed.
    pub fn is_request_due(self, minute: u32) -> bool {
        self.is_due(minute, REQUEST_TIMEOUT_MINUTES)
    }

    /// An order's `nonce` is the minute at which the wallet signed it, or a later one after a wrong clock.
    fn is_due(self, nonce: u32, timeout_minutes: u32) -> bool {
        self.is_purchase || self.minute.saturating_sub(nonce) <= timeout_minutes
    }
}

impl Charger {
    /// Writes what has waited for a contact. `is_purchase` means that an authenticated driver asked for energy in it,
    /// whether or not there was a sale.
    pub(crate) fn write_deferred_operations(&mut self, is_purchase: bool, time: i64) {
        self.follow_abandonments(time);
        if self.node.get_own_state().is_err() {
            return;
        }
        let minute = self.node.get_replica().get_directory().get_roster().count_minutes(time);
        let filter = OrderFilter { is_purchase, minute };
        self.execute_requests(filter, time);
        self.collect_repayments(filter, time);
        if !self.defers_recalls(time) {
            self.execute_recalls(if self.is_recalling_credit(time) { OrderFilter::PURCHASE } else { filter }, time);
        }
        self.bind_forgiven_accounts(time);
        let deposits = if self.find_outage().is_none() { self.draft_collections(filter) } else { Vec::new() };
        self.write_closes(deposits, time);
        self.switch_plan(time);
        self.end_silence(time);
        // Others relay this charger's sealed key until they see the selection.
        if self.node.is_active(self.id)
            && let Err(error) = self.node.select_write_key(time)
        {
            tracing::error!(%error, "cannot select the new ledger key");
        }
    }

    /// Switches to the newest plan of the charger's valley. It does so even if its owner does not follow that plan,
    /// because every other charger needs the log to.
    fn switch_plan(&mut self, time: i64) {
        let switches = self.node.get_own_state().map_or(&[][..], |state| state.list_plan_switches());
        if let Some(record) = self.node.get_replica().get_directory().list_later_plans(self.id).last()
            && switches.last().is_none_or(|switch| switch.plan < PlanId::Published(record))
            && self.find_outage().is_none()
            && let Err(error) = self.append_operations(vec![Operation::SwitchPlan { record }], Vec::new(), &[], time)
        {
            tracing::error!(%error, record, "cannot switch to the new validators");
        }
    }

    /// Appends the closes of stopped sessions, and then `operations`.
    pub(crate) fn write_closes(&mut self, operations: Vec<Operation>, time: i64) {
        let mut closes = self.node.get_own_state().map(|state| self.draft_closes(state)).unwrap_or_default();
        closes.extend(operations);
        if !closes.is_empty()
            && let Err(error) = self.append_operations(closes, Vec::new(), &[], time)
        {
            tracing::error!(%error, "cannot write closes or collections");
        }
    }

    /// Executes the orders that have arrived in other logs. An order needs no finality, because it depends only on the
    /// driver's signature.
    fn execute_requests(&mut self, filter: OrderFilter, time: i64) {
        self.repair_void_requests(time);
        let (mut orders, declined) = (Vec::new(), &self.void_requests.declined);
        let max_count = if self.find_outage().is_none() { MAX_REQUESTS_PER_CONTACT } else { 0 };
        self.node.retain_notices(|state, source, notice| match &notice.kind {
            NoticeKind::IncomingTransfer { .. } => !state.has_passed_transfer(source, notice.sequence),
            NoticeKind::ForeignTransfer { .. } => true,
            NoticeKind::TransferRequest(order) => {
                let entry = EntryId { log: source, sequence: notice.sequence };
                if declined.contains(&entry) {
                    return false;
                }
                // A withdrawal causes no entry, so it need not wait.
                let is_due = orders.len() < max_count
                    && (order.value.is_withdrawal() || filter.is_request_due(order.value.nonce));
                orders.extend(is_due.then(|| (entry, order.clone())));
                !is_due
            }
        });
        orders.sort_by_key(|(_, order)| (!order.value.is_withdrawal(), order.value.nonce));
        orders.retain(|(entry, order)| {
            if !order.value.is_withdrawal() && self.precedes_cutoff(*entry) {
                return false;
            }
            // Only a new execution uses up the nonce. One under an earlier key does not, so its request is stored too.
            self.take_order(order, time);
            !order.value.is_withdrawal() && !self.is_order_void(&order.value)
        });
        if !orders.is_empty() {
            self.void_requests.declined.extend(orders.iter().map(|(entry, _)| entry));
            if let Err(error) = self.node.save_declined_requests(&mut self.void_requests.declined) {
                tracing::error!(%error, "cannot save the declined requests");
            }
        }
    }

    /// Replaces a damaged list of void requests by a cutoff at `time`. After a failed write the node sends nothing
    /// more.
    pub(crate) fn repair_void_requests(&mut self, time: i64) {
        if self.void_requests.cutoff != RequestCutoff::Required {
            return;
        }
        // The clock may have been set back by the restart.
        let logged_minute = self.node.get_own_state().map_or(0, |state| state.get_minute());
        let minute = self.node.get_replica().get_directory().get_roster().count_minutes(time).max(logged_minute);
        tracing::warn!(minute, "a list of void transfer requests is damaged; declining all requests up to this minute");
        if let Err(error) = self.node.save_request_cutoff(&mut self.void_requests, minute) {
            tracing::error!(%error, "cannot save the cutoff of transfer requests");
        }
    }

    /// Returns whether a damaged list may have named the request in `entry`. The nonce cannot tell: a retry reuses it.
    fn precedes_cutoff(&self, EntryId { log, sequence }: EntryId) -> bool {
        let RequestCutoff::Minute(cutoff_minute) = self.void_requests.cutoff else {
            return self.void_requests.cutoff == RequestCutoff::Required;
        };
        let replica = self.node.get_replica();
        let compute_entry_minute = || {
            let prefix = replica.get_prefix(log)?;
            let read_elapsed = |sequence| Some(replica.read_entry(log, sequence)?.elapsed_minutes);
            // The request may lie beyond the prefix of a followed log.
            let (mut earlier, mut later) = (prefix.get_length()..sequence + 1, sequence + 1..prefix.get_length());
            let minute =
                earlier.try_fold(prefix.get_minute(), |minute, it| Some(minute.wrapping_add_signed(read_elapsed(it)?)));
            later.try_fold(minute?, |minute, it| Some(minute.wrapping_sub(read_elapsed(it)? as u32)))
        };
        compute_entry_minute().is_none_or(|minute| minute <= cutoff_minute)
    }

    /// Takes in the transfers that have arrived for debtors, which repays them. They may never come back, so unlike
    /// other credit it does not wait for their own next visit.
    fn collect_repayments(&mut self, filter: OrderFilter, time: i64) {
        let (replica, Ok(state)) = (self.node.get_replica(), self.node.get_own_state()) else { return };
        let repayments = replica.list_notices().filter(|&(source, notice)| {
            matches!(notice.kind, NoticeKind::IncomingTransfer { .. })
                && state.get_advances().get_debt_wh(notice.driver) > 0
                && replica.is_transfer_spendable(EntryId { log: source, sequence: notice.sequence })
                // A certified transfer has no nonce, so it waits for a purchase.
                && self
                    .read_transfer_nonce(source, notice.sequence)
                    .map_or(filter.is_purchase, |nonce| filter.is_due(nonce, REPAYMENT_TIMEOUT_MINUTES))
        });
        let debtors = BTreeSet::from_iter(repayments.map(|(_, notice)| notice.driver));
        for driver in debtors {
            if let Some(draft) = self.draft_account(driver).ok().filter(|draft| !draft.is_empty())
                && let Err(error) = self.append_draft(draft, Vec::new(), &[], time)
            {
                tracing::error!(%error, driver = driver.0, "cannot collect a repayment");
            }
        }
    }

    /// Returns the nonce of the order that the entry at `sequence` of the log `source` executes.
    fn read_transfer_nonce(&self, source: ChargerId, sequence: u32) -> Option<u32> {
        let entry = self.node.get_replica().read_entry(source, sequence)?;
        entry.operations.iter().find_map(|operation| match *operation {
            Operation::TransferOut { nonce, .. } => Some(nonce),
            _ => None,
        })
    }
}
