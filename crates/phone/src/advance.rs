//! The wallet's side of the rescue allowance: it signs the orders that repay an advance, and sees that they take
//! effect.

use cowbridge_protocol::{ChargerId, DriverId, Signed, TransferOrder};
use cowbridge_sync::{AdvanceOffer, MAX_REPAYMENT_ORDER_COUNT};
use serde::{Deserialize, Serialize};

use crate::Phone;
use crate::wallet::{REQUEST_DURATION_S, TRANSFER_DURATION_S, Wallet};

/// Each order costs every charger about 170 bytes.
const MAX_SOURCE_COUNT: usize = 4;
/// The request, the transfer, and then the collecting entry's way to the charger that reports the debt.
const REPAYMENT_DURATION_S: i64 = REQUEST_DURATION_S + TRANSFER_DURATION_S + 2 * REQUEST_DURATION_S;
/// Chargers report debts on their own word, so this bounds what they can make the wallet store.
const MAX_REPAYMENT_COUNT: usize = 256;

/// A debt that should be gone by `due_time`.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Repayment {
    pub creditor: ChargerId,
    pub amount_wh: u32,
    pub due_time: i64,
    /// The travelling order, until the wallet has been at its source.
    order: Option<Signed<TransferOrder>>,
}

impl Wallet {
    /// Removes and returns the repayment orders whose source is `charger`, oldest first. They are handed over before
    /// the offer, so that the driver does not spend the same credit.
    pub fn take_repayment_orders(&mut self, charger: ChargerId) -> Vec<Signed<TransferOrder>> {
        let is_source = |order: &mut Signed<TransferOrder>| order.value.source == charger;
        let orders = self.repayments.iter_mut().filter_map(|repayment| repayment.order.take_if(is_source));
        let mut orders = Vec::from_iter(orders);
        // A source executes orders by ascending nonce, so the newest ones are those that it can still accept.
        orders.split_off(orders.len().saturating_sub(MAX_REPAYMENT_ORDER_COUNT))
    }

    /// Notes that a charger has accepted `order`, which repays its destination.
    pub fn add_repayment(&mut self, order: &Signed<TransferOrder>, time: i64) {
        let site = self.sites.entry(order.value.source).or_default();
        site.available_wh = site.available_wh.saturating_sub(order.value.limit_wh);
        self.watch_debt((order.value.destination, order.value.limit_wh), Some(order.clone()), time);
    }

    fn watch_debt(&mut self, (creditor, amount_wh): (ChargerId, u32), order: Option<Signed<TransferOrder>>, time: i64) {
        if self.repayments.len() >= MAX_REPAYMENT_COUNT {
            self.repayments.remove(0);
        }
        self.repayments.push(Repayment { creditor, amount_wh, due_time: time + REPAYMENT_DURATION_S, order });
    }

    /// Compares reported debts with the repayments under way, and returns the overdue ones. An order fails if its
    /// source had less than the wallet thought, has been stopped, or saw a later order first.
    pub fn find_overdue_debts(&mut self, debts_wh: &[(ChargerId, u32)], time: i64) -> Vec<(ChargerId, u32)> {
        let mut overdue_wh = Vec::new();
        for &(creditor, debt_wh) in debts_wh.iter().take(MAX_REPAYMENT_COUNT) {
            let repayments = self.repayments.iter().filter(|repayment| repayment.creditor == creditor);
            let (due, under_way): (Vec<_>, Vec<_>) = repayments.partition(|repayment| repayment.due_time <= time);
            match under_way.iter().fold(debt_wh, |rest_wh, repayment| rest_wh.saturating_sub(repayment.amount_wh)) {
                0 => {}
                // An earlier phone may have ordered the repayment.
                rest_wh if due.is_empty() => self.watch_debt((creditor, rest_wh), None, time),
                rest_wh => overdue_wh.push((creditor, rest_wh)),
            }
        }
        let is_overdue = |creditor| overdue_wh.iter().any(|debt: &(ChargerId, u32)| debt.0 == creditor);
        self.repayments.retain(|repayment| repayment.due_time > time || is_overdue(repayment.creditor));
        overdue_wh
    }

    /// Returns whether an order to `source` may still be on its way. A later one that overtakes it would void it.
    fn has_travelling_order(&self, source: ChargerId, time: i64) -> bool {
        self.repayments.iter().any(|repayment| {
            repayment.order.as_ref().is_some_and(|order| order.value.source == source)
                && time < repayment.due_time - REPAYMENT_DURATION_S + REQUEST_DURATION_S
        })
    }
}

impl Phone {
    /// Signs orders that move as much of `amount_wh` to `creditor` as the driver can spare at `sources_wh`. It prefers
    /// one source to several, and the credit that the driver is least likely to need.
    pub(crate) fn sign_repayment_orders(
        &mut self,
        driver: DriverId,
        (creditor, amount_wh): (ChargerId, u32),
        sources_wh: &[(ChargerId, u32)],
        time: i64,
    ) -> Vec<Signed<TransferOrder>> {
        let is_usable = |charger| self.is_advisable(charger);
        let prediction = self.wallet.forecast.predict_demand(&self.region.atlas, self.convert_time(time), &is_usable);
        let describe_source = |(&charger, site): (&ChargerId, &crate::wallet::Site)| {
            let &(_, reported_wh) = sources_wh.iter().find(|source| source.0 == charger)?;
            let candidate = prediction.candidates.iter().find(|candidate| candidate.charger == charger);
            let (probability, planned_wh) = candidate.map_or((0.0, 0), |found| (found.probability, found.planned_wh));
            let spare_wh = site.available_wh.saturating_sub(planned_wh).min(reported_wh);
            let need = probability / f64::from(spare_wh);
            (spare_wh > 0 && charger != creditor && is_usable(charger))
                .then(|| (charger, spare_wh, self.wallet.has_travelling_order(charger, time), need))
        };
        let mut sources = Vec::from_iter(self.wallet.sites.iter().filter_map(describe_source));
        let (minute, mut rest_wh) = (self.region.directory.get_roster().count_minutes(time), amount_wh);
        let mut orders = Vec::new();
        while rest_wh > 0 && orders.len() < MAX_SOURCE_COUNT {
            let rank = |&(_, spare_wh, is_busy, need): &(ChargerId, u32, bool, f64)| {
                (rest_wh.saturating_sub(spare_wh), is_busy, need.to_bits())
            };
            let Some(index) = (0..sources.len()).min_by_key(|&index| rank(&sources[index])) else { break };
            let (source, spare_wh, ..) = sources.swap_remove(index);
            let order =
                TransferOrder { driver, source, destination: creditor, limit_wh: spare_wh.min(rest_wh), nonce: 0 };
            rest_wh -= order.limit_wh;
            orders.push(self.wallet.sign_order(order, minute));
        }
        orders
    }

    /// Returns new orders for one overdue debt, if there is one.
    pub(crate) fn renew_repayment(
        &mut self,
        driver: DriverId,
        offer: &AdvanceOffer,
        time: i64,
    ) -> Vec<Signed<TransferOrder>> {
        let overdue_wh = self.wallet.find_overdue_debts(&offer.debts_wh, time);
        let Some(&debt) = overdue_wh.iter().find(|debt| self.is_advisable(debt.0)) else { return Vec::new() };
        let sources_wh = Vec::from_iter(self.wallet.sites.iter().map(|(&charger, site)| (charger, site.available_wh)));
        self.sign_repayment_orders(driver, debt, &sources_wh, time)
    }
}
