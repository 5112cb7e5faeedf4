//! The phone's end of a sale: the payment, the orders, and the query about the account.

use cowbridge_protocol::{ChargerId, DriverId, Receipt, ReceiptTerms, RecordRun, Signed, TransferOrder};
use cowbridge_sync::{ContactError, Customer, Link, LinkBinding, Message, Offer, Peer, Purchase, Refusal, StopRequest};

use crate::account_view::Basis;
use crate::orders::Stop;
use crate::prices::PriceCheck;
use crate::receipts::UnseenPayment;
use crate::vouchers::VoucherExchange;
use crate::wallet::{OwnPayment, RECENT_GRANT_COUNT};
use crate::{Outcome, Phone, PlugIn, PriceLimit, UnansweredPayment};

/// A purchase this long after an unanswered payment is no retry of it.
const RETRY_WINDOW_S: i64 = 86_400;
/// Bounds the signatures that the charger verifies before its offer.
const MAX_NOTIFICATION_COUNT: usize = 16;

#[derive(Clone, Copy, Eq, PartialEq, strum::IntoStaticStr)]
enum Phase {
    Offer,
    Receipt { amount_wh: u32, payment_end: u32 },
    OrderResults,
    Report,
    Done,
}

/// What the driver asks of a charger besides energy.
#[derive(Clone, Copy, Default)]
pub(crate) struct Requests {
    pub needs_report: bool,
    pub omits_orders: bool,
    pub stop: Option<StopRequest>,
    pub price_limit: Option<PriceLimit>,
}

pub(crate) struct PhoneSale {
    plug_in: PlugIn,
    stop: Stop,
    stop_request: Option<StopRequest>,
    omits_orders: bool,
    phase: Phase,
    price_check: PriceCheck,
    /// The wallet has asked for the receipt of its last payment.
    lacks_receipt: bool,
    /// `Site::payment_count` after this contact's last message.
    payment_count: u64,
    /// The charger's entries from this sequence number on contain no payment of the driver, according to its offer.
    payment_end: Option<u32>,
    /// Those that await their results.
    orders: Vec<Signed<TransferOrder>>,
    vouchers: VoucherExchange,
    has_meter_values: bool,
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
        (mut plug_in, mut requests): (PlugIn, Requests),
        binding: LinkBinding,
    ) -> Result<Option<Self>, ContactError> {
        let (Some(driver), Peer::Charger(charger)) = (phone.wallet.driver, binding.peer) else {
            plug_in.refuse_sale(outcome, Refusal::UnknownKey);
            return Ok(None);
        };
        let PlugIn { time, requested_wh, connector, .. } = plug_in;
        let price_check = PriceCheck::new(phone, charger, plug_in, requests.price_limit);
        if requested_wh > 0 {
            let debit_wh = price_check.expected_rate.compute_authorization_wh(requested_wh);
            phone.wallet.forecast.record_visit(phone.convert_time(time), charger, debit_wh);
            phone.readmit_charger(charger, time);
            // A plan without a date is for the next visit.
            phone.wallet.plans.retain(|plan| plan.charger != charger || plan.stop_time.is_some());
        }
        let site = phone.wallet.sites.get(&charger).cloned().unwrap_or_default();
        let is_usable = phone.is_usable(charger);
        if !is_usable {
            plug_in.refuse_sale(outcome, Refusal::Untrusted);
            plug_in.requested_wh = 0;
        }
        let is_purchase = plug_in.requested_wh > 0;
        let lacks_receipt =
            site.unanswered_payment.is_some() || is_purchase && phone.wallet.unseen_payments.contains_key(&charger);
        let stop = Stop { driver, charger, time, is_purchase, is_refused: false, escrow_wh: None, order_nonce: 0 };
        requests.omits_orders |= phone.is_guest();
        let vouchers = VoucherExchange::new(phone, charger, is_purchase || requests.needs_report);
        let has_business = || {
            is_purchase
                || requests.needs_report
                || !vouchers.is_empty()
                || phone.needs_report(charger, time)
                || !requests.omits_orders
                    && (phone.has_unanswered_orders() || !phone.propose_transfers(stop).is_empty())
        };
        // A phone that only relays signs nothing.
        if !(lacks_receipt || is_usable && has_business()) {
            return Ok(None);
        }
        let wallet = &phone.wallet;
        // The charger's allowance, and the repayments that free its cap.
        let notifications = Vec::from_iter(
            wallet
                .allowances
                .iter()
                .filter(|notification| is_purchase && notification.chargers.contains(&charger))
                .take(MAX_NOTIFICATION_COUNT),
        );
        let grants = wallet.grants.iter().rev().enumerate().filter(|&(age, (&number, _))| {
            site.latest_grant == Some(number) && !site.has_seen_grant
                || !notifications.is_empty() && age < RECENT_GRANT_COUNT
        });
        let records = wallet.key_record.iter().chain(notifications.iter().map(|notification| &notification.record));
        let records = records.chain(grants.map(|(_, (_, record))| record));
        let runs = Vec::from_iter(records.map(|record| RecordRun::from_record(record)));
        if !runs.is_empty() {
            link.send(&Message::Records(runs))?;
        }
        vouchers.send_claims(phone, link, driver)?;
        if is_purchase {
            price_check.send_records(phone, link)?;
        }
        link.send(&Message::Customer(Customer {
            driver,
            signature: phone.region.directory.sign_value(&phone.wallet.key, binding).signature,
            purchase: is_purchase.then_some(Purchase { connector, requested_wh }),
            lacks_receipt,
        }))?;
        Ok(Some(Self {
            plug_in,
            stop,
            stop_request: requests.stop,
            omits_orders: requests.omits_orders,
            phase: Phase::Offer,
            price_check,
            lacks_receipt,
            payment_count: site.payment_count,
            payment_end: None,
            orders: Vec::new(),
            vouchers,
            has_meter_values: false,
        }))
    }

    /// Returns whether an overlapping contact has sent a payment, of which this one's answers say nothing.
    fn is_superseded(&self, phone: &Phone) -> bool {
        phone.wallet.sites.get(&self.stop.charger).map_or(0, |site| site.payment_count) != self.payment_count
    }

    /// Forgets the unanswered payment, if it is the one that this contact has sent or asked about, and returns it.
    fn take_unanswered_payment(&self, phone: &mut Phone) -> Option<UnansweredPayment> {
        let is_superseded = self.is_superseded(phone);
        phone.wallet.sites.get_mut(&self.stop.charger)?.unanswered_payment.take_if(|_| !is_superseded)
    }

    fn find_unanswered_payment(&self, phone: &Phone) -> Option<UnansweredPayment> {
        phone.wallet.sites.get(&self.stop.charger)?.unanswered_payment.filter(|_| !self.is_superseded(phone))
    }

    pub fn is_awaiting_receipt(&self) -> bool {
        matches!(self.phase, Phase::Receipt { .. })
    }

    /// Returns whether the phone may still send a message of the sale.
    pub fn is_sending(&self) -> bool {
        matches!(self.phase, Phase::Offer | Phase::Receipt { .. })
    }

    /// Returns whether `message` belongs to the sale. A charger omits a report that does not fit into the window.
    pub fn expects_message(&self, message: &Message) -> bool {
        match self.phase {
            Phase::Report => matches!(message, Message::Quote(_) | Message::MeterValues(_) | Message::AccountReport(_)),
            phase => phase != Phase::Done,
        }
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    fn get_parties(&self) -> (DriverId, ChargerId) {
        (self.stop.driver, self.stop.charger)
    }

    pub fn handle_message(
        &mut self,
        phone: &mut Phone,
        link: &mut Link,
        outcome: &mut Outcome,
        message: Message,
    ) -> Result<(), ContactError> {
        let message_name = message.get_name();
        match (self.phase, message) {
            (Phase::Offer, Message::Offer(offer)) => self.handle_offer(phone, link, outcome, &offer)?,
            (Phase::Offer | Phase::Report, Message::Quote(quote)) => self.price_check.receive_quote(phone, quote)?,
            (Phase::Offer, Message::VoucherResults(results)) => {
                outcome.vouchers = self.vouchers.apply_results(phone, results, self.stop.time)?;
            }
            // Precedes a refusal.
            (Phase::Offer, Message::Receipt(receipt)) => self.keep_lost_receipt(phone, &receipt)?,
            (Phase::Offer, Message::Refusal(refusal)) if refusal != Refusal::ConnectorUnavailable => {
                // Only the chargers of a guest's vouchers know their key.
                let lacks_voucher = refusal == Refusal::UnknownKey && phone.is_guest();
                self.plug_in.refuse_sale(outcome, if lacks_voucher { Refusal::NoEscrow } else { refusal });
                self.phase = Phase::Done;
            }
            (Phase::Offer | Phase::Receipt { .. }, Message::Refusal(refusal)) => {
                self.plug_in.refuse_sale(outcome, refusal);
                self.take_unanswered_payment(phone);
                self.send_last_requests(phone, link, outcome)?;
            }
            (Phase::Receipt { amount_wh, payment_end }, Message::Receipt(receipt)) => {
                if receipt.terms.paid_wh != amount_wh {
                    return Err(ContactError::Protocol("the receipt is for another amount"));
                }
                phone.verify_receipt(&receipt, self.get_parties())?;
                // An overlapping contact may have fetched this receipt.
                let is_answered = self.find_unanswered_payment(phone).is_none();
                let is_repeated = is_answered || receipt.terms.sequence < payment_end;
                self.payment_end = Some(receipt.terms.sequence.saturating_add(1));
                phone.wallet.sessions.add_session(receipt.terms.get_entry_id(), self.plug_in.connector);
                phone.store_own_receipt(self.stop.time, &receipt, is_repeated)?;
                phone.store_rates(outcome.rate.map(|rate| (receipt.terms.get_entry_id(), rate)), is_repeated)?;
                self.count_payment(phone, &receipt.terms, amount_wh);
                let site = phone.wallet.sites.entry(self.stop.charger).or_default();
                site.has_seen_grant = true;
                if site.receipt_end >= payment_end {
                    site.receipt_end = receipt.terms.sequence.saturating_add(1);
                }
                self.stop.escrow_wh = self.stop.escrow_wh.map(|escrow_wh| escrow_wh.saturating_sub(amount_wh));
                self.finish_purchase(phone, link, outcome, receipt)?;
            }
            (Phase::OrderResults, Message::OrderResults(results)) => {
                self.phase = Phase::Report;
                outcome.transfers =
                    phone.apply_order_results(std::mem::take(&mut self.orders).into_iter().zip(results), self.stop);
                // Without the report, a reopened wallet would order the same credit again.
                phone.save_wallet()?;
            }
            (Phase::Report, Message::MeterValues(values)) if !self.has_meter_values => {
                self.has_meter_values = true;
                phone.store_meter_values(self.get_parties(), values)?;
            }
            (Phase::Report, Message::AccountReport(mut report)) => {
                self.phase = Phase::Done;
                outcome.sessions = std::mem::take(&mut report.sessions);
                phone.wallet.sessions.apply_statuses(self.stop.charger, &outcome.sessions, self.stop.time);
                phone.wallet.report_time = Some(self.stop.time);
                let rates = Vec::from_iter(report.reissued.receipts.iter().filter_map(|(_, receipt)| {
                    Some(receipt.terms.get_entry_id()).zip(self.price_check.find_receipt_rate(receipt))
                }));
                phone.store_rates(rates.into_iter().filter(|(payment, _)| payment.log == self.stop.charger), true)?;
                outcome.vouchers.extend(self.vouchers.confirm_redemptions(phone, self.stop.time));
                phone.apply_report(self.get_parties(), *report, self.stop.time)?;
                // Credit that the report leaves here is from a grant or a transfer that has not reached the charger.
                if let Some(Err(refusal @ Refusal::NoEscrow)) = &mut outcome.sale
                    && self.stop.escrow_wh == Some(0)
                    && let Some(position) =
                        phone.compute_positions(Basis::Shown, self.stop.time).get(&self.stop.charger)
                    && position.net_wh + position.sum_incoming_wh() > 0
                {
                    *refusal = Refusal::CreditInTransit;
                }
                outcome.has_report = true;
            }
            (phase, _) => return Err(ContactError::UnexpectedMessage { phase: phase.into(), message: message_name }),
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
        let (PlugIn { time, requested_wh, connector, .. }, charger) = (self.plug_in, self.stop.charger);
        (self.stop.escrow_wh, self.stop.order_nonce) = (Some(offer.escrow_wh), offer.order_nonce);
        self.payment_end = Some(offer.payment_end);
        if self.is_superseded(phone) {
            self.plug_in.refuse_sale(outcome, Refusal::InvalidPayment);
            self.stop.escrow_wh = None;
            return self.send_last_requests(phone, link, outcome);
        }
        if let Some((receipt, is_running)) = offer.last_receipt.as_ref().filter(|_| self.lacks_receipt) {
            self.keep_lost_receipt(phone, receipt)?;
            // Without connectors, only the amount tells a retry from a second purchase.
            let is_retry = phone.wallet.unseen_payments.get(&charger).is_some_and(|unseen| {
                receipt.terms.sequence == unseen.sequence && (connector != 0 || requested_wh == unseen.requested_wh)
            });
            if is_retry && *is_running && requested_wh > 0 {
                phone.wallet.sessions.add_session(receipt.terms.get_entry_id(), connector);
                outcome.rate = self.price_check.find_receipt_rate(receipt);
                return self.finish_purchase(phone, link, outcome, receipt.clone());
            }
        }
        self.take_unanswered_payment(phone);
        match (requested_wh > 0).then(|| self.price_check.accept_quote(phone)).transpose() {
            Ok(rate) => outcome.rate = rate.flatten(),
            Err(excess) => {
                outcome.rate = excess.signed_rate;
                self.plug_in.refuse_sale(outcome, Refusal::PriceExceeded);
                return self.send_last_requests(phone, link, outcome);
            }
        }
        let pricing = match self.price_check.select_signed_pricing(phone, link) {
            Err(refusal) if requested_wh > 0 => {
                self.plug_in.refuse_sale(outcome, refusal);
                return self.send_last_requests(phone, link, outcome);
            }
            pricing => pricing.ok().flatten(),
        };
        let debit_wh = outcome.rate.unwrap_or_default().compute_authorization_wh(requested_wh);
        let offered_wh =
            debit_wh.min(offer.escrow_wh.saturating_sub(offer.withheld_wh).saturating_add(offer.advance_limit_wh));
        let amount_wh =
            if offered_wh > 0 { offered_wh.min(phone.compute_spendable_wh(charger, offer, time)) } else { 0 };
        let Some((amount_wh, payment)) = phone.wallet.authorize_payment(self.get_parties(), offer, amount_wh, pricing)
        else {
            // A transfer that is final elsewhere may not have reached this charger.
            let is_expecting_credit = || {
                let row = phone.wallet.accounts.get_rows(Basis::Shown).get(&charger);
                let row = row.filter(|row| offer.payment_end <= row.payment_end);
                let transfers = row.iter().flat_map(|row| &row.incoming).filter(|transfer| transfer.is_final);
                // An early transfer that has been spent leaves an equal debt in the row.
                transfers.map(|it| u64::from(it.amount_wh)).sum::<u64>() > row.map_or(0, |row| row.debt_wh.into())
                    || phone.get_balance(time).in_transit.iter().any(|transit| transit.destination == charger)
            };
            let refusal = match offered_wh {
                1.. => Refusal::CreditExhausted,
                0 if offer.withheld_wh > 0 => Refusal::CreditExhausted,
                0 if offer.incoming_wh > 0 || requested_wh > 0 && is_expecting_credit() => Refusal::CreditInTransit,
                0 => Refusal::NoEscrow,
            };
            self.plug_in.refuse_sale(outcome, refusal);
            return self.send_last_requests(phone, link, outcome);
        };
        let site = phone.wallet.sites.entry(charger).or_default();
        site.payment_count += 1;
        self.payment_count = site.payment_count;
        site.unanswered_payment =
            Some(UnansweredPayment { charger, connector, requested_wh, time, min_sequence: offer.payment_end });
        phone.save_wallet()?;
        self.phase = Phase::Receipt { amount_wh, payment_end: offer.payment_end };
        // The charger logs a priced payment only if it holds this record.
        if let Some(record) = pricing.and(phone.get_directory().find_activation_record()) {
            link.send(&Message::Records(vec![RecordRun::from_record(record)]))?;
        }
        link.send(&payment)
    }

    /// Stores the receipt of the driver's last payment here, which the unanswered payment may or may not be.
    fn keep_lost_receipt(&self, phone: &mut Phone, receipt: &Receipt) -> Result<(), ContactError> {
        if !self.lacks_receipt {
            return Err(ContactError::Protocol("the wallet has asked for no receipt"));
        }
        phone.verify_receipt(receipt, self.get_parties())?;
        let Some(unanswered) = self.find_unanswered_payment(phone) else { return Ok(()) };
        // Another phone with this key may have paid here since. The report then has each receipt with its own time.
        let is_ambiguous = phone.wallet.recovery.is_some()
            && unanswered.time != 0
            && self.stop.time - unanswered.time > RETRY_WINDOW_S;
        if receipt.terms.sequence >= unanswered.min_sequence && !is_ambiguous {
            // Format version 1 did not store the time.
            let time = if unanswered.time == 0 { self.stop.time } else { unanswered.time };
            // If the payment has come with a backup, the receipt may be another phone's. The report names the
            // connector.
            if phone.wallet.recovery.is_none() || self.payment_count > 0 {
                phone.wallet.sessions.add_session(receipt.terms.get_entry_id(), unanswered.connector);
            }
            phone.store_own_receipt(time, receipt, true)?;
            let rate = self.price_check.find_receipt_rate(receipt);
            phone.store_rates(rate.map(|rate| (receipt.terms.get_entry_id(), rate)), true)?;
            let authorized_wh = rate.unwrap_or_default().compute_authorization_wh(unanswered.requested_wh);
            self.count_payment(phone, &receipt.terms, authorized_wh);
        }
        self.take_unanswered_payment(phone);
        Ok(())
    }

    /// Books the unanswered payment, whose receipt is stored, unless an overlapping contact has done so.
    fn count_payment(&self, phone: &mut Phone, terms: &ReceiptTerms, authorized_wh: u32) {
        let Some(UnansweredPayment { requested_wh, time, .. }) = self.take_unanswered_payment(phone) else { return };
        phone.wallet.unseen_payments.insert(terms.charger, UnseenPayment { sequence: terms.sequence, requested_wh });
        let [paid_wh, advanced_wh] = [terms.paid_wh, terms.advanced_wh].map(|amount_wh| amount_wh.min(authorized_wh));
        let site = phone.wallet.sites.entry(terms.charger).or_default();
        site.borrowed_wh = site.borrowed_wh.saturating_add(advanced_wh);
        phone.complete_stop(terms.charger, time);
        phone.wallet.payments.push(OwnPayment {
            entry: terms.get_entry_id(),
            paid_wh,
            advanced_wh,
            time: self.stop.time,
        });
    }

    /// Puts a stored receipt into `outcome`. [`Phone::mark_outcome_seen`] then saves the wallet. After a crash before
    /// that, the payment is unanswered or unseen, and a retry does not buy a second time.
    fn finish_purchase(
        &mut self,
        phone: &mut Phone,
        link: &mut Link,
        outcome: &mut Outcome,
        receipt: Receipt,
    ) -> Result<(), ContactError> {
        outcome.sale = Some(Ok(receipt));
        self.send_last_requests(phone, link, outcome)
    }

    fn send_last_requests(
        &mut self,
        phone: &mut Phone,
        link: &mut Link,
        outcome: &Outcome,
    ) -> Result<(), ContactError> {
        if !phone.is_usable(self.stop.charger) {
            self.phase = Phase::Done;
            return Ok(());
        }
        self.phase = Phase::Report;
        // A refused driver may try again, so the credit at this charger stays.
        self.stop.is_refused = matches!(outcome.sale, Some(Err(_)));
        if !self.omits_orders && self.stop.escrow_wh.is_some_and(|escrow_wh| escrow_wh == 0 || !self.stop.is_refused) {
            self.orders = phone.prepare_orders(self.stop);
        }
        let stop_request = phone.wallet.sessions.prepare_stop(self.stop.charger, self.stop_request, self.payment_end);
        if !self.orders.is_empty() || self.stop_request.is_some() {
            // Orders are durable before they leave, so that an unanswered one is repeated and not signed again.
            phone.save_wallet()?;
        }
        if !self.orders.is_empty() {
            self.phase = Phase::OrderResults;
            link.send(&Message::Orders(self.orders.clone()))?;
        }
        let other_stops = phone.wallet.sessions.list_other_stops(self.stop.charger, stop_request);
        if !other_stops.is_empty() {
            link.send(&Message::Stops(other_stops))?;
        }
        if link.get_wire_version() >= Some(cowbridge_sync::METER_VALUE_WIRE_VERSION) {
            link.send(&Message::MeterValueQuery(phone.find_last_meter_value(self.stop.charger)))?;
        }
        link.send(&Message::AccountQuery(phone.build_query(self.stop.charger, stop_request, self.stop.time).into()))
    }
}
