//! The phone's end of a sale.

use cowbridge_protocol::{ChargerId, DriverId, Receipt, RecordRun, Signed, TransferOrder};
use cowbridge_sync::{
    AdvanceOffer, ContactError, Customer, Link, LinkBinding, Message, Offer, OrderResult, Peer, Refusal,
};

use crate::wallet::TRANSFER_DURATION_S;
use crate::{Outcome, Phone, PlugIn};

#[derive(Clone, Copy, Eq, PartialEq)]
enum Phase {
    Offer,
    Receipt { amount_wh: u32 },
    OrderResults,
    Done,
}

pub(crate) struct PhoneSale {
    plug_in: PlugIn,
    driver: DriverId,
    charger: ChargerId,
    phase: Phase,
    /// A contact that only fetches a lost receipt hands over no orders, and so causes no entry.
    may_send_orders: bool,
    /// The orders sent, each with whether it was already in transit.
    orders: Vec<(Signed<TransferOrder>, bool)>,
    advance_offer: Option<AdvanceOffer>,
    /// The orders sent to repay an advance: first that of this sale, and after its receipt an overdue one.
    repayment_orders: Vec<Signed<TransferOrder>>,
}

impl PlugIn {
    fn refuse_sale(&self, outcome: &mut Outcome, refusal: Refusal) {
        if self.requested_wh > 0 {
            outcome.sale = Some(Err(refusal));
        }
    }
}

impl PhoneSale {
    /// Identifies the driver to the charger. Returns `None` if the phone has no business there.
    pub fn begin(
        phone: &mut Phone,
        link: &mut Link,
        outcome: &mut Outcome,
        plug_in: PlugIn,
        binding: LinkBinding,
    ) -> Result<Option<Self>, ContactError> {
        phone.wallet.settle_transfers(plug_in.time);
        let (Some(driver), Peer::Charger(charger)) = (phone.wallet.driver, binding.peer) else {
            plug_in.refuse_sale(outcome, Refusal::UnknownKey);
            return Ok(None);
        };
        let mut sale = Self {
            plug_in,
            driver,
            charger,
            phase: Phase::Offer,
            may_send_orders: false,
            orders: Vec::new(),
            advance_offer: None,
            repayment_orders: Vec::new(),
        };
        let (is_purchase, forecast_time) = (plug_in.requested_wh > 0, phone.convert_time(plug_in.time));
        if is_purchase {
            phone.wallet.forecast.record_visit(forecast_time, charger, plug_in.requested_wh);
        }
        let site = phone.wallet.sites.get(&charger).cloned().unwrap_or_default();
        sale.may_send_orders = is_purchase || !sale.propose_transfers(phone, charger).is_empty();
        // A phone that only relays signs nothing.
        if !(sale.may_send_orders || site.lacks_receipt) || !phone.is_usable(charger) {
            plug_in.refuse_sale(outcome, Refusal::Untrusted);
            return Ok(None);
        }
        let repayment_orders =
            if sale.may_send_orders { phone.wallet.take_repayment_orders(charger) } else { Vec::new() };
        let wallet = &phone.wallet;
        let records = Vec::from_iter(
            wallet
                .key_record
                .iter()
                .chain(site.unseen_grant.and_then(|number| wallet.grants.get(&number)))
                .map(|record| RecordRun::from_record(record)),
        );
        if !records.is_empty() {
            link.send(&Message::Records(records))?;
        }
        if !repayment_orders.is_empty() {
            link.send(&Message::RepaymentOrders(repayment_orders))?;
        }
        let signature = wallet.key.sign(&wallet.network, binding).signature;
        let connector = is_purchase.then_some(plug_in.connector);
        link.send(&Message::Customer(Customer { driver, signature, connector, lacks_receipt: site.lacks_receipt }))?;
        Ok(Some(sale))
    }

    pub fn is_awaiting_receipt(&self) -> bool {
        matches!(self.phase, Phase::Receipt { .. })
    }

    /// Returns whether the phone may still send a message of the sale.
    pub fn is_sending(&self) -> bool {
        !matches!(self.phase, Phase::OrderResults | Phase::Done)
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    pub fn handle_message(
        &mut self,
        phone: &mut Phone,
        link: &mut Link,
        outcome: &mut Outcome,
        message: Message,
    ) -> Result<(), ContactError> {
        let time = self.plug_in.time;
        match (self.phase, message) {
            (Phase::Offer, Message::AdvanceOffer(offer)) => self.advance_offer = Some(offer),
            (Phase::Offer, Message::Offer(offer)) => self.handle_offer(phone, link, outcome, &offer)?,
            (Phase::Offer | Phase::Receipt { .. }, Message::Refusal(refusal)) => {
                self.plug_in.refuse_sale(outcome, refusal);
                self.may_send_orders &= self.phase != Phase::Offer;
                self.send_orders(phone, link)?;
            }
            (Phase::Receipt { amount_wh }, Message::Receipt(receipt)) => {
                if receipt.terms.paid_wh != amount_wh {
                    return Err(ContactError::Protocol("the receipt is for another amount"));
                }
                self.keep_receipt(phone, &receipt)?;
                let site = phone.wallet.sites.entry(receipt.terms.charger).or_default();
                (site.available_wh, site.lacks_receipt) = (site.available_wh.saturating_sub(amount_wh), false);
                site.unseen_grant = None;
                if receipt.terms.advanced_wh > 0 {
                    self.repayment_orders.iter().for_each(|order| phone.wallet.add_repayment(order, time));
                }
                outcome.sale = Some(Ok(receipt));
                self.send_orders(phone, link)?;
            }
            (Phase::OrderResults, Message::OrderResults(results)) => {
                self.phase = Phase::Done;
                let mut results = results.into_iter();
                for (order, result) in std::mem::take(&mut self.repayment_orders).iter().zip(&mut results) {
                    if result != OrderResult::Declined {
                        phone.wallet.add_repayment(order, time);
                    }
                }
                for ((order, is_repeated), result) in std::mem::take(&mut self.orders).into_iter().zip(results) {
                    phone.wallet.apply_order_result(&order, result, is_repeated, time);
                }
            }
            _ => return Err(ContactError::Protocol("a message is out of order")),
        }
        Ok(())
    }

    fn handle_offer(
        &mut self,
        phone: &mut Phone,
        link: &mut Link,
        outcome: &mut Outcome,
        offer: &Offer,
    ) -> Result<(), ContactError> {
        let (driver, charger) = (self.driver, self.charger);
        let is_expecting_credit = offer.incoming_wh > 0 || phone.wallet.sum_incoming_wh(charger) > 0;
        phone.wallet.apply_offer(charger, offer, self.plug_in.time);
        let site = phone.wallet.sites.entry(charger).or_default();
        // A running session whose receipt never arrived is the one that the driver is retrying.
        let is_unseen = |receipt: &Receipt| site.lacks_receipt && site.last_sequence != Some(receipt.terms.sequence);
        let retried = offer.last_receipt.clone().filter(|(receipt, is_running)| *is_running && is_unseen(receipt));
        if let Some((receipt, _)) = &offer.last_receipt {
            self.keep_receipt(phone, receipt)?;
        }
        phone.wallet.sites.entry(charger).or_default().lacks_receipt = false;
        if let Some((receipt, _)) = retried.filter(|_| self.plug_in.requested_wh > 0) {
            outcome.sale = Some(Ok(receipt));
            return self.send_orders(phone, link);
        }
        let requested_wh = self.plug_in.requested_wh;
        if let Some(advance) = self.advance_offer.as_ref().filter(|_| requested_wh > offer.escrow_wh) {
            let debt = (charger, (requested_wh - offer.escrow_wh).min(advance.limit_wh));
            self.repayment_orders = phone.sign_repayment_orders(driver, debt, &advance.sources_wh, self.plug_in.time);
        }
        let advance_wh = self.repayment_orders.iter().map(|order| order.value.limit_wh).sum();
        let Some(payment) = phone.wallet.authorize_payment((driver, charger), offer, requested_wh, advance_wh) else {
            self.plug_in
                .refuse_sale(outcome, if is_expecting_credit { Refusal::CreditInTransit } else { Refusal::NoEscrow });
            return self.send_orders(phone, link);
        };
        phone.save_wallet()?;
        self.phase = Phase::Receipt { amount_wh: payment.amount_wh };
        if advance_wh > 0 {
            link.send(&Message::RepaymentOrders(self.repayment_orders.clone()))?;
        }
        link.send(&Message::Payment(payment))
    }

    fn keep_receipt(&self, phone: &mut Phone, receipt: &Receipt) -> Result<(), ContactError> {
        if (receipt.terms.driver, receipt.terms.charger) != (self.driver, self.charger) {
            return Err(ContactError::Protocol("the receipt is for another driver or charger"));
        }
        receipt.verify(&phone.region.directory)?;
        Ok(phone.store_receipt(receipt, self.plug_in.time)?)
    }

    fn propose_transfers(&self, phone: &Phone, charger: ChargerId) -> Vec<cowbridge_placement::Transfer> {
        // Where news is slow, surplus would spend longer in transit than it could gain by moving. Plans still move it.
        let is_news_fast = phone.wallet.estimate_transfer_duration_s(self.plug_in.time) <= 2 * TRANSFER_DURATION_S;
        let (time, moves_surplus) =
            (phone.convert_time(self.plug_in.time), self.plug_in.requested_wh > 0 && is_news_fast);
        let (holdings, is_usable) = (phone.wallet.list_holdings(), |charger| phone.is_advisable(charger));
        phone.wallet.forecast.propose_transfers(
            &phone.region.atlas,
            time,
            charger,
            moves_surplus,
            &holdings,
            &is_usable,
        )
    }

    fn send_orders(&mut self, phone: &mut Phone, link: &mut Link) -> Result<(), ContactError> {
        self.phase = Phase::Done;
        if !self.may_send_orders {
            return Ok(());
        }
        let (driver, charger) = (self.driver, self.charger);
        let minute = phone.region.directory.get_roster().count_minutes(self.plug_in.time);
        self.orders = phone.wallet.take_requests(charger).into_iter().take(4).map(|order| (order, true)).collect();
        // The offer has not deducted a travelling order that is only now handed over, so new ones wait for the next
        // stop.
        let advance_offer = self.advance_offer.take().filter(|_| self.orders.is_empty());
        self.repayment_orders =
            advance_offer.map(|offer| phone.renew_repayment(driver, &offer, self.plug_in.time)).unwrap_or_default();
        let is_idle = self.orders.is_empty() && self.repayment_orders.is_empty();
        for transfer in is_idle.then(|| self.propose_transfers(phone, charger)).into_iter().flatten() {
            let (source, destination, limit_wh) = (transfer.source, transfer.destination, transfer.amount_wh);
            let order =
                phone.wallet.sign_order(TransferOrder { driver, source, destination, limit_wh, nonce: 0 }, minute);
            self.orders.push((order, false));
        }
        let orders =
            Vec::from_iter(self.repayment_orders.iter().chain(self.orders.iter().map(|(order, _)| order)).cloned());
        if orders.is_empty() {
            return Ok(());
        }
        self.phase = Phase::OrderResults;
        link.send(&Message::Orders(orders))
    }
}
