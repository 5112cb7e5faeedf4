//! The phone's end of one contact: the handshake, then the sale, then the gossip.

use cowbridge_protocol::{Rate, Receipt, VerifyError};
use cowbridge_sync::{
    ContactError, Greeting, Hello, Link, LinkBinding, Message, Offer, Peer, Refusal, SessionStatus, StopRequest,
};

use crate::gossip::PhoneGossip;
use crate::sale::{PhoneSale, Requests};
use crate::{OrderedTransfer, Phone, PriceLimit};

#[derive(Clone, Copy, Debug)]
pub struct PlugIn {
    pub time: i64,
    /// 0 to exchange updates only.
    pub requested_wh: u32,
    /// The site-wide connector number; 0 at a charger that controls no station.
    pub connector: u16,
    pub window_bytes: u32,
}

/// What has happened so far. It stays valid when the contact fails later.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub peer: Option<Peer>,
    /// A receipt is on the phone's disk by the time it appears here. Show it, and then call
    /// [`Phone::mark_outcome_seen`].
    pub sale: Option<Result<Receipt, Refusal>>,
    /// The rate of the receipt in `sale`, unless it has the base price. After [`Refusal::PriceExceeded`], the rate that
    /// the charger asks for, if the office has signed it for this connector.
    pub rate: Option<Rate>,
    /// The charger has reported on the account: the balance and the receipts are up to date, and `sessions` is set.
    pub has_report: bool,
    /// The driver's sessions at this charger that are running or have just ended.
    pub sessions: Vec<SessionStatus>,
    /// The credit that this contact has set in transit.
    pub transfers: Vec<OrderedTransfer>,
    /// The vouchers for which the charger has answered.
    pub vouchers: Vec<crate::HeldVoucher>,
    /// All but `is_synced` is final.
    pub is_sale_done: bool,
    pub is_synced: bool,
}

pub struct PhoneContact {
    link: Link,
    plug_in: PlugIn,
    requests: Requests,
    /// `None` before the hello, after the sale, and where the phone only relays.
    sale: Option<PhoneSale>,
    gossip: PhoneGossip,
    outcome: Outcome,
}

impl PhoneContact {
    /// Returns the contact, and the first bytes to send.
    pub fn begin(phone: &mut Phone, plug_in: PlugIn) -> Result<(Self, Vec<u8>), ContactError> {
        let gossip = PhoneGossip::new(phone, plug_in.time);
        let mut link = Link::initiate_with(
            Greeting::new(phone.get_directory(), plug_in.time),
            &phone.wallet.network,
            plug_in.window_bytes,
        )?;
        let output = link.take_output();
        Ok((
            Self { link, plug_in, requests: Requests::default(), sale: None, gossip, outcome: Outcome::default() },
            output,
        ))
    }

    /// Asks for a report even at a charger where the phone would stay anonymous. Without a purchase, the contact then
    /// moves no credit. Call it before [`Self::receive`].
    pub fn request_report(&mut self) {
        self.requests.needs_report = true;
        self.requests.omits_orders |= self.plug_in.requested_wh == 0;
    }

    /// Asks the charger to stop sessions that this driver has paid for. It implies [`Self::request_report`].
    pub fn request_stop(&mut self, stop: StopRequest) {
        self.request_report();
        self.requests.stop = Some(stop);
    }

    /// Sets the price that the driver has seen. By default it is [`Phone::find_rate`] at the start of the contact. Call
    /// it before [`Self::receive`].
    pub fn limit_price(&mut self, limit: PriceLimit) {
        self.requests.price_limit = Some(limit);
    }

    /// Sends no orders, so that the contact moves no credit and needs no write before it sends. Call it before
    /// [`Self::receive`].
    pub fn omit_orders(&mut self) {
        self.requests.omits_orders = true;
    }

    pub fn get_link(&mut self) -> &mut Link {
        &mut self.link
    }

    pub fn get_outcome(&self) -> &Outcome {
        &self.outcome
    }

    pub fn is_done(&self) -> bool {
        self.outcome.is_synced
    }

    /// Takes bytes from the charger, in any fragmentation, and returns the bytes to send back. An error ends the
    /// contact; the phone keeps what it had verified.
    pub fn receive(&mut self, phone: &mut Phone, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        self.receive_until(phone, bytes, |_| false)
    }

    /// Like [`Self::receive`], but leaves the messages after the sale for the next call of that. The caller can thus
    /// show the outcome, or hang up, before the gossip touches the relay cache.
    pub fn receive_sale(&mut self, phone: &mut Phone, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        self.receive_until(phone, bytes, |outcome| outcome.is_sale_done)
    }

    fn receive_until(
        &mut self,
        phone: &mut Phone,
        bytes: &[u8],
        is_done: fn(&Outcome) -> bool,
    ) -> Result<Vec<u8>, ContactError> {
        self.link.push(bytes)?;
        let mut handle_messages = || {
            while !is_done(&self.outcome)
                && let Some(message) = self.link.receive_coded()?
            {
                self.handle_message(phone, message)?;
            }
            Ok(())
        };
        let result = handle_messages();
        self.gossip.flush_statements(phone).and(result)?;
        Ok(self.link.take_output())
    }

    fn handle_message(&mut self, phone: &mut Phone, message: Message) -> Result<(), ContactError> {
        match (&mut self.sale, message) {
            (_, Message::Hello(hello)) if self.outcome.peer.is_none() => self.handle_hello(phone, hello)?,
            (Some(sale), Message::Segments(bytes)) if sale.is_awaiting_receipt() => {
                self.gossip.receive_receipted_segments(phone, bytes)?;
            }
            (Some(sale), Message::ReissuedSegments(bytes)) if sale.is_sending() => {
                self.gossip.receive_receipted_segments(phone, bytes)?;
            }
            (Some(sale), message) if sale.expects_message(&message) => {
                if let Message::Receipt(receipt) | Message::Offer(Offer { last_receipt: Some((receipt, _)), .. }) =
                    &message
                {
                    self.gossip.store_receipted_entries(phone, receipt)?;
                }
                let was_sending = sale.is_sending();
                sale.handle_message(phone, &mut self.link, &mut self.outcome, message)?;
                self.outcome.is_sale_done = sale.is_done();
                // The gossip shares a flight with the sale's last request.
                if was_sending && !sale.is_sending() {
                    self.gossip.send_begin(phone, &mut self.link)?;
                }
            }
            (_, message) => {
                (self.sale, self.outcome.is_sale_done) = (None, true);
                self.gossip.handle_message(phone, &mut self.link, message)?;
                self.outcome.is_synced = self.gossip.is_done();
            }
        }
        Ok(())
    }

    fn handle_hello(&mut self, phone: &mut Phone, hello: Hello) -> Result<(), ContactError> {
        phone.receive_records(hello.enrollment)?;
        let directory = &phone.region.directory;
        let handshake_hash = *self.link.get_handshake_hash().expect("messages follow the handshake");
        let binding = LinkBinding { handshake_hash, peer: hello.peer };
        let is_valid = match hello.peer {
            Peer::Charger(charger) => directory.is_signed_by(charger, &binding, &hello.signature)?,
            Peer::Office => {
                directory.get_roster().office_key.verify(directory.get_network(), &binding, &hello.signature)
            }
        };
        if !is_valid {
            return Err(VerifyError::Signature("hello").into());
        }
        self.outcome.peer = Some(hello.peer);
        phone.record_installations(|charger| hello.peer == Peer::Charger(charger))?;
        self.gossip.set_peer(hello.peer, hello.salt);
        self.sale = PhoneSale::begin(phone, &mut self.link, &mut self.outcome, (self.plug_in, self.requests), binding)?;
        (self.outcome.is_sale_done, self.gossip.is_authenticated) = (self.sale.is_none(), self.sale.is_some());
        if self.sale.is_none() { self.gossip.send_begin(phone, &mut self.link) } else { Ok(()) }
    }
}
