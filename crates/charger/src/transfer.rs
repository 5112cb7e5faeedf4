//! Executes and forwards drivers' transfer orders.

use cowbridge_ledger::WRITE_BUDGET_CAPACITY;
use cowbridge_protocol::{ChargerId, Operation, Signed, TransferOrder};
use cowbridge_sync::OrderResult;

use crate::Charger;

/// Orders leave this much of the write budget to payments. Delivered energy refills the budget, so a log that could not
/// pay for a payment could not recover.
const PAYMENT_BUDGET_RESERVE: u32 = WRITE_BUDGET_CAPACITY / 4;

impl Charger {
    /// Executes an order whose source is this charger, or puts it into the log, where its source will find it.
    pub(crate) fn take_order(&mut self, order: &Signed<TransferOrder>, time: i64) -> OrderResult {
        self.try_order(order, time).unwrap_or(OrderResult::Declined)
    }

    fn try_order(&mut self, order: &Signed<TransferOrder>, time: i64) -> Option<OrderResult> {
        let TransferOrder { driver, source, destination, limit_wh, nonce } = order.value;
        let directory = self.node.get_replica().get_directory();
        let is_usable =
            |charger: ChargerId| directory.get_charger(charger).is_some() && self.node.is_in_good_standing(charger);
        let is_signed = || {
            self.find_driver_key(driver)
                .is_ok_and(|key| key.verify(directory.get_network(), &order.value, &order.signature))
        };
        (is_usable(source) && is_usable(destination) && self.find_outage().is_none() && is_signed()).then_some(())?;
        self.node.get_own_state().ok().filter(|state| state.get_write_budget() > PAYMENT_BUDGET_RESERVE)?;
        self.admit_write(driver, time).ok()?;
        if source != self.id {
            let request = Operation::TransferRequest(order.clone().into());
            return self.append_operations(Vec::new(), vec![request], &[], time).ok().map(|_| OrderResult::Forwarded);
        }
        let draft = self.draft_account(driver).ok().filter(|draft| nonce > draft.account.order_nonce)?;
        let amount_wh = Some(limit_wh.min(draft.account.escrow_wh)).filter(|&amount_wh| amount_wh > 0)?;
        let transfer = Operation::TransferOut { account: draft.account_index, destination, amount_wh, limit_wh, nonce };
        self.append_draft(draft, vec![transfer], order.signature.as_bytes(), time).ok()?;
        Some(OrderResult::Executed { amount_wh })
    }
}
