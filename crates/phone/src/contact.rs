//! The phone's end of one contact.

use cowbridge_protocol::{ChargerId, DriverId, Receipt, ReceiptTerms, RecordRun, Signed, TransferOrder, VerifyError};
use cowbridge_sync::{
    AdvanceOffer, ContactError, Customer, Hello, Link, LinkBinding, MAX_RECEIPT_QUERY_COUNT, Message, Offer,
    OrderResult, Peer, ReceiptStatus, Refusal, Salt, Summary, tolerate_unknown_charger,
};

use crate::Phone;

use crate::wallet::TRANSFER_DURATION_S;

/// Per contact. These receipts go ahead of the entries, and most are merely waiting for a lagging charger.
const MAX_UNMATCHED_RECEIPT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct PlugIn {
    pub time: i64,
    /// 0 to exchange news only.
    pub requested_wh: u32,
    /// The site-wide connector number; 0 at a charger that controls no station.
    pub connector: u16,
    pub window_bytes: u32,
}

/// What has happened so far. It stays valid when the contact fails later.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub peer: Option<Peer>,
    /// A receipt is on the phone's disk by the time it appears here.
    pub sale: Option<Result<Receipt, Refusal>>,
    pub is_synced: bool,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Phase {
    Hello,
    Offer,
    Receipt { amount_wh: u32 },
    Summary,
    Download,
    Done,
}

pub struct PhoneContact {
    link: Link,
    plug_in: PlugIn,
    phase: Phase,
    salt: Salt,
    outcome: Outcome,
    /// A contact that only fetches a lost receipt hands over no orders, and so causes no entry.
    may_send_orders: bool,
    /// The orders sent, each with whether it was already in transit.
    orders: Vec<(Signed<TransferOrder>, bool)>,
    advance_offer: Option<AdvanceOffer>,
    /// The orders sent to repay an advance: first that of this sale, and after its receipt an overdue one.
    repayment_orders: Vec<Signed<TransferOrder>>,
    queries: Vec<ReceiptTerms>,
    disputed_receipts: Vec<Receipt>,
    invalid_signature_count: usize,
}

impl PhoneContact {
    /// Returns the contact, and the first bytes to send.
    pub fn begin(phone: &mut Phone, plug_in: PlugIn) -> Result<(Self, Vec<u8>), ContactError> {
        phone.wallet.settle_transfers(plug_in.time);
        phone.relay.stripe = u8::from_le_bytes(phone.wallet.key.derive("stripe", &()));
        phone.relay.expire_accusations(plug_in.time);
        phone.relay.records.evict_records();
        let mut link = Link::initiate(&phone.wallet.network, plug_in.window_bytes)?;
        let output = link.take_output();
        let contact = Self {
            link,
            plug_in,
            phase: Phase::Hello,
            salt: Salt::default(),
            outcome: Outcome::default(),
            may_send_orders: false,
            orders: Vec::new(),
            advance_offer: None,
            repayment_orders: Vec::new(),
            queries: Vec::new(),
            disputed_receipts: Vec::new(),
            invalid_signature_count: 0,
        };
        Ok((contact, output))
    }

    pub fn get_link(&mut self) -> &mut Link {
        &mut self.link
    }

    pub fn get_outcome(&self) -> &Outcome {
        &self.outcome
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    /// Takes bytes from the charger, in any fragmentation, and returns the bytes to send back. An error ends the
    /// contact; the phone keeps what it had verified.
    pub fn receive(&mut self, phone: &mut Phone, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        self.link.push(bytes)?;
        while let Some(message) = self.link.receive()? {
            self.handle_message(phone, message)?;
            cowbridge_sync::check_invalid_signature_count(self.invalid_signature_count)?;
        }
        Ok(self.link.take_output())
    }

    fn get_charger(&self) -> Option<ChargerId> {
        match self.outcome.peer? {
            Peer::Charger(charger) => Some(charger),
            Peer::Office => None,
        }
    }

    fn get_parties(&self, phone: &Phone) -> (DriverId, ChargerId) {
        phone.wallet.driver.zip(self.get_charger()).expect("a sale starts only between a driver and a charger")
    }

    fn handle_message(&mut self, phone: &mut Phone, message: Message) -> Result<(), ContactError> {
        let time = self.plug_in.time;
        match (self.phase, message) {
            (Phase::Hello, Message::Hello(hello)) => self.handle_hello(phone, hello)?,
            (Phase::Offer, Message::AdvanceOffer(offer)) => self.advance_offer = Some(offer),
            (Phase::Offer, Message::Offer(offer)) => self.handle_offer(phone, &offer)?,
            (Phase::Offer | Phase::Receipt { .. }, Message::Refusal(refusal)) => {
                self.refuse_sale(refusal);
                self.begin_gossip(phone, self.phase != Phase::Offer)?;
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
                self.outcome.sale = Some(Ok(receipt));
                self.begin_gossip(phone, true)?;
            }
            (Phase::Summary, Message::OrderResults(results)) => {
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
            (Phase::Summary, Message::ReceiptStatuses(statuses)) => self.handle_statuses(phone, &statuses)?,
            (Phase::Summary, Message::Summary(wire)) => {
                let summary = Summary::decode(*wire, None)?.retain_known_signers(&phone.region.directory);
                let mut receipts = std::mem::take(&mut self.disputed_receipts);
                receipts.extend(self.select_unmatched_receipts(phone, &summary));
                receipts.truncate(MAX_RECEIPT_QUERY_COUNT);
                let receipts = (!receipts.is_empty()).then_some(Message::Receipts(receipts));
                phone.relay.evict_segments(self.link.get_window_bytes());
                let peer = (self.get_charger(), &summary, &self.salt);
                phone.relay.upload(&mut self.link, &phone.region.directory, peer, receipts.as_slice(), time)?;
                self.phase = Phase::Download;
            }
            (Phase::Summary | Phase::Download, Message::Evidence(accused, evidence)) => {
                tolerate_unknown_charger(phone.receive_evidence(accused, evidence, time))?;
            }
            (Phase::Receipt { .. } | Phase::Download, Message::Segments(bytes)) => {
                self.invalid_signature_count += phone.receive_segments(&bytes, time)?;
            }
            (Phase::Download, Message::Branches(bytes)) => {
                self.invalid_signature_count += phone.receive_branches(&bytes)?
            }
            (Phase::Download, Message::Statement(bytes)) => {
                tolerate_unknown_charger(phone.receive_statement(&bytes, time))?
            }
            (Phase::Download, Message::Records(runs)) => {
                self.invalid_signature_count += phone.receive_record_runs(runs)?
            }
            (Phase::Download, Message::End) => (self.phase, self.outcome.is_synced) = (Phase::Done, true),
            _ => return Err(ContactError::Protocol("a message is out of order")),
        }
        Ok(())
    }

    fn refuse_sale(&mut self, refusal: Refusal) {
        if self.plug_in.requested_wh > 0 {
            self.outcome.sale = Some(Err(refusal));
        }
    }

    fn handle_hello(&mut self, phone: &mut Phone, hello: Hello) -> Result<(), ContactError> {
        phone.receive_records(hello.enrolment)?;
        let directory = &phone.region.directory;
        let key = match hello.peer {
            Peer::Charger(charger) => directory.get_key(charger)?,
            Peer::Office => &directory.get_roster().office_key,
        };
        let handshake_hash = *self.link.get_handshake_hash().expect("messages follow the handshake");
        let binding = LinkBinding { handshake_hash, peer: hello.peer };
        if !key.verify(directory.get_network(), &binding, &hello.signature) {
            return Err(VerifyError::Signature("hello").into());
        }
        (self.outcome.peer, self.salt) = (Some(hello.peer), hello.salt);
        let Some((driver, charger)) = phone.wallet.driver.zip(self.get_charger()) else {
            self.refuse_sale(Refusal::UnknownKey);
            return self.begin_gossip(phone, false);
        };
        let (is_purchase, forecast_time) = (self.plug_in.requested_wh > 0, phone.convert_time(self.plug_in.time));
        if is_purchase {
            phone.wallet.forecast.record_visit(forecast_time, charger, self.plug_in.requested_wh);
        }
        let site = phone.wallet.sites.get(&charger).cloned().unwrap_or_default();
        self.may_send_orders = is_purchase || !self.propose_transfers(phone, charger).is_empty();
        // A phone that only relays signs nothing.
        if !(self.may_send_orders || site.lacks_receipt) || !phone.is_usable(charger) {
            self.refuse_sale(Refusal::Untrusted);
            return self.begin_gossip(phone, false);
        }
        let repayment_orders =
            if self.may_send_orders { phone.wallet.take_repayment_orders(charger) } else { Vec::new() };
        let wallet = &phone.wallet;
        let records = Vec::from_iter(
            wallet
                .key_record
                .iter()
                .chain(site.unseen_grant.and_then(|number| wallet.grants.get(&number)))
                .map(|record| RecordRun::from_record(record)),
        );
        if !records.is_empty() {
            self.link.send(&Message::Records(records))?;
        }
        if !repayment_orders.is_empty() {
            self.link.send(&Message::RepaymentOrders(repayment_orders))?;
        }
        let signature = wallet.key.sign(&wallet.network, binding).signature;
        let connector = is_purchase.then_some(self.plug_in.connector);
        self.phase = Phase::Offer;
        self.link.send(&Message::Customer(Customer { driver, signature, connector, lacks_receipt: site.lacks_receipt }))
    }

    fn handle_offer(&mut self, phone: &mut Phone, offer: &Offer) -> Result<(), ContactError> {
        let (driver, charger) = self.get_parties(phone);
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
            self.outcome.sale = Some(Ok(receipt));
            return self.begin_gossip(phone, true);
        }
        let requested_wh = self.plug_in.requested_wh;
        if let Some(advance) = self.advance_offer.as_ref().filter(|_| requested_wh > offer.escrow_wh) {
            let debt = (charger, (requested_wh - offer.escrow_wh).min(advance.limit_wh));
            self.repayment_orders = phone.sign_repayment_orders(driver, debt, &advance.sources_wh, self.plug_in.time);
        }
        let advance_wh = self.repayment_orders.iter().map(|order| order.value.limit_wh).sum();
        let Some(payment) = phone.wallet.authorize_payment((driver, charger), offer, requested_wh, advance_wh) else {
            self.refuse_sale(if is_expecting_credit { Refusal::CreditInTransit } else { Refusal::NoEscrow });
            return self.begin_gossip(phone, true);
        };
        phone.save_wallet()?;
        self.phase = Phase::Receipt { amount_wh: payment.amount_wh };
        if advance_wh > 0 {
            self.link.send(&Message::RepaymentOrders(self.repayment_orders.clone()))?;
        }
        self.link.send(&Message::Payment(payment))
    }

    fn keep_receipt(&self, phone: &mut Phone, receipt: &Receipt) -> Result<(), ContactError> {
        if (receipt.terms.driver, receipt.terms.charger) != self.get_parties(phone) {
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

    fn send_orders(&mut self, phone: &mut Phone) -> Result<(), ContactError> {
        let (driver, charger) = self.get_parties(phone);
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
        if orders.is_empty() { Ok(()) } else { self.link.send(&Message::Orders(orders)) }
    }

    fn begin_gossip(&mut self, phone: &mut Phone, is_authenticated: bool) -> Result<(), ContactError> {
        self.phase = Phase::Summary;
        if is_authenticated && self.may_send_orders {
            self.send_orders(phone)?;
        }
        // The newest receipts, and a rotating share of any older ones that are stuck.
        let mut terms = Vec::from_iter(phone.wallet.watched_receipts.iter().rev().map(|watched| watched.receipt.terms));
        if let Some(older) = terms.get_mut(MAX_RECEIPT_QUERY_COUNT / 2..) {
            older.rotate_left(self.salt.select_index(older.len()));
        }
        terms.truncate(MAX_RECEIPT_QUERY_COUNT);
        self.queries = terms;
        self.link.send(&Message::Begin {
            accused: phone.relay.evidence.keys().copied().collect(),
            receipts: self.queries.clone(),
        })
    }

    /// Selects receipts whose entries the peer lacks and this phone cannot supply. If the issuer withholds the entries,
    /// the peer can still compare the receipts with those of other phones.
    fn select_unmatched_receipts(&self, phone: &Phone, summary: &Summary) -> Vec<Receipt> {
        let is_unmatched = |receipt: &&Receipt| {
            let ReceiptTerms { charger, sequence, .. } = receipt.terms;
            let peer_length = summary.get_log(charger).end;
            let segments = phone.relay.get_chain(charger).list_contiguous(peer_length);
            sequence >= segments.last().map_or(peer_length, |segment| segment.get_end())
                && !summary.convicted.contains(&charger)
        };
        let receipts = phone.wallet.watched_receipts.iter().map(|watched| &watched.receipt);
        let mut receipts = Vec::from_iter(receipts.filter(is_unmatched));
        let rotation = self.salt.select_index(receipts.len());
        receipts.rotate_left(rotation);
        receipts.into_iter().take(MAX_UNMATCHED_RECEIPT_COUNT).cloned().collect()
    }

    fn handle_statuses(&mut self, phone: &mut Phone, statuses: &[ReceiptStatus]) -> Result<(), ContactError> {
        let charger = self.get_charger();
        let answers = Vec::from_iter(std::mem::take(&mut self.queries).into_iter().zip(statuses));
        phone.wallet.watched_receipts.retain_mut(|watched| {
            let terms = watched.receipt.terms;
            match answers.iter().find(|(asked, _)| *asked == terms).map(|(_, status)| **status) {
                Some(ReceiptStatus::Final) => (watched.is_final, watched.is_disputed) = (true, false),
                Some(ReceiptStatus::Disputed) => {
                    watched.is_disputed = true;
                    self.disputed_receipts.push(watched.receipt.clone());
                    return true;
                }
                _ => return true,
            }
            // The issuer's own word is not enough to stop asking.
            charger == Some(terms.charger)
        });
        Ok(phone.save_wallet()?)
    }
}
