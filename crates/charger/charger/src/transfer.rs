//! Executes and forwards drivers' transfer orders.

use cowbridge_ledger::WRITE_BUDGET_CAPACITY;
use cowbridge_node::RecordLookup;
use cowbridge_protocol::{ChargerId, Operation, Signed, TransferOrder};
use cowbridge_sync::OrderResult;

use crate::Charger;
use crate::write_limit::WriteKind;

/// Orders leave this much of the write budget to payments. Delivered energy refills the budget, so a log that could not
/// pay for a payment could not recover.
const PAYMENT_BUDGET_RESERVE: u32 = WRITE_BUDGET_CAPACITY / 4;

/// A charger with fewer visitors often takes entries without their authorizations.
const BUSY_DAILY_SESSIONS: f32 = 12.0;

/// How far a nonce may exceed the minute of its order's execution, given a phone's wrong clock.
const MAX_NONCE_LEAD_MINUTES: u32 = 24 * 60;
/// Bounds the search for an executed order, whose nonce the driver chooses. It is weeks of the busiest log.
const MAX_SEARCHED_ENTRY_COUNT: usize = 2_048;

impl Charger {
    /// Executes an order whose source is this charger, or puts it into the log, where its source will find it.
    /// An order that was executed under the driver's earlier key gets the result of that execution.
    pub(crate) fn take_order(&mut self, order: &Signed<TransferOrder>, time: i64) -> OrderResult {
        self.repair_void_requests(time);
        self.try_order(order, time).unwrap_or(OrderResult::Declined)
    }

    /// Returns whether a request can do without its signature in the final ledger. A busy source in this valley gets
    /// entries with their authorizations unless it is cut off for days, and the credit then merely stays there.
    fn may_expire(&self, order: &TransferOrder) -> bool {
        let directory = self.node.get_replica().get_directory();
        let chargers = directory.get_charger(order.source).zip(directory.get_charger(self.id));
        chargers
            .is_some_and(|(source, own)| source.valley == own.valley && source.daily_sessions >= BUSY_DAILY_SESSIONS)
    }

    /// Returns whether the replica shows that the source can no longer execute `order`. Only an applied log can.
    pub(crate) fn is_order_void(&self, order: &TransferOrder) -> bool {
        let replica = self.node.get_replica();
        let state = replica.get_checked_state(order.source);
        let account = state.and_then(|state| state.read_account(state.find_account(order.driver)?, replica).ok());
        account.is_some_and(|account| {
            order.nonce <= account.order_nonce
                && account.get_key_record() == RecordLookup::new(replica).find_key_record(order.driver)
        })
    }

    /// Returns whether the key of the order's driver may have changed since the order was first signed.
    fn may_precede_key_change(&self, order: &TransferOrder) -> bool {
        RecordLookup::new(self.node.get_replica()).find_key_record(order.driver).is_some_and(|record| {
            self.read_dated_record(record)
                .is_none_or(|(_, minute)| order.nonce <= minute.saturating_add(MAX_NONCE_LEAD_MINUTES))
        })
    }

    /// Returns the result of `order`, if the own log has recently executed it. A wallet signs its open orders again
    /// after a change of key, which resets the account's nonce. The order is declined if its execution may be among
    /// entries that the charger lacks.
    fn find_execution(&self, order: &TransferOrder) -> Option<OrderResult> {
        let (replica, state) = (self.node.get_replica(), self.node.get_own_state().ok()?);
        let (sequences, mut minute) = ((0..state.get_length()).rev(), state.get_minute());
        for sequence in sequences.take(MAX_SEARCHED_ENTRY_COUNT) {
            if minute.saturating_add(MAX_NONCE_LEAD_MINUTES) < order.nonce {
                break;
            }
            let Some(entry) = replica.read_entry(self.id, sequence) else {
                return self.may_precede_key_change(order).then_some(OrderResult::Declined);
            };
            for (index, operation) in entry.operations.iter().enumerate() {
                if let Operation::TransferOut { account, destination, amount_wh, limit_wh, nonce } = *operation
                    && (destination, limit_wh, nonce) == (order.destination, order.limit_wh, order.nonce)
                    && state.find_driver(&entry, index, account) == Some(order.driver)
                {
                    return Some(OrderResult::Executed { sequence, amount_wh });
                }
            }
            minute = minute.wrapping_sub(entry.elapsed_minutes as u32);
        }
        None
    }

    /// After a failed write the node sends nothing more.
    fn save_withdrawals(&mut self) {
        if let Err(error) = self.node.save_withdrawals(&mut self.void_requests.withdrawals) {
            tracing::error!(%error, "cannot save the withdrawals");
        }
    }

    fn try_order(&mut self, order: &Signed<TransferOrder>, time: i64) -> Option<OrderResult> {
        let TransferOrder { driver, source, destination, limit_wh, nonce } = order.value;
        let directory = self.node.get_replica().get_directory();
        let is_usable = |charger: ChargerId| directory.get_charger(charger).is_some() && self.node.is_active(charger);
        let is_signed = || {
            self.find_driver_key(driver)
                .is_ok_and(|key| key.verify(directory.get_network(), &order.value, &order.signature))
        };
        // The destination would not know a guest's key.
        (!cowbridge_protocol::is_guest(driver)).then_some(())?;
        // A charger without the current ledger key could never take the transfer in.
        (!directory.get_key_changes().is_excluded(destination)).then_some(())?;
        (is_usable(source) && is_usable(destination) && self.find_outage().is_none() && is_signed()).then_some(())?;
        if source == self.id && order.value.is_withdrawal() {
            if !self.void_requests.withdrawals.contains(&order.value) {
                self.void_requests.withdrawals.push_back(order.value);
                self.save_withdrawals();
            }
            return None;
        }
        let withdrawal = nonce.checked_add(1).map(|nonce| TransferOrder { limit_wh: 0, nonce, ..order.value });
        withdrawal.is_none_or(|withdrawal| !self.void_requests.withdrawals.contains(&withdrawal)).then_some(())?;
        self.node.get_own_state().ok().filter(|state| state.get_write_budget() > PAYMENT_BUDGET_RESERVE)?;
        self.admit_write(driver, WriteKind::Order).ok()?;
        if source != self.id {
            (!self.is_order_void(&order.value)).then_some(())?;
            let (request, authorizations) = match self.may_expire(&order.value) {
                true => (Operation::ExpiringRequest(order.value), order.signature.as_bytes()),
                false => (Operation::TransferRequest(order.clone().into()), &[][..]),
            };
            self.append_operations(Vec::new(), vec![request], authorizations, time).ok()?;
            return Some(OrderResult::Forwarded);
        }
        let draft = self.draft_account(driver).ok().filter(|draft| nonce > draft.account.order_nonce)?;
        if let Some(result) = self.find_execution(&order.value) {
            return Some(result);
        }
        let amount_wh = Some(limit_wh.min(draft.account.escrow_wh)).filter(|&amount_wh| amount_wh > 0)?;
        let transfer = Operation::TransferOut { account: draft.account_index, destination, amount_wh, limit_wh, nonce };
        let claim = self.append_draft(draft, vec![transfer], order.signature.as_bytes(), time).ok()?;
        Some(OrderResult::Executed { sequence: claim.length - 1, amount_wh })
    }
}
