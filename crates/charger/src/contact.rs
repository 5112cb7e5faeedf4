//! A charger's end of one contact: the sale, then the node's gossip.

use cowbridge_node::{Contact, Event};
use cowbridge_protocol::{DriverId, Signed, TransferOrder};
use cowbridge_sync::{
    ContactError, Customer, Link, LinkBinding, MAX_REPAYMENT_ORDER_COUNT, Message, Offer, Peer, Refusal,
};

use crate::Charger;

const MAX_ORDER_COUNT: usize = 8;

/// Each step of the sale happens at most once per contact, in this order.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Step {
    EarlierRepayments,
    Customer,
    Repayment,
    Payment,
    Orders,
    Done,
}

/// Where [`ChargerContact::run_step`] has stopped.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Progress {
    /// All complete messages are handled, and the link's output may be sent.
    NeedsInput,
    /// The phone has delivered its news. The next step commits it.
    Uploaded,
    /// The next step sends the download.
    Committed,
}

/// Holds no reference to the charger, so that many contacts can take turns with it.
pub struct ChargerContact {
    contact: Contact,
    next_step: Step,
    /// The authenticated driver, and the connector at which they want to charge.
    customer: Option<(DriverId, Option<u16>)>,
    /// The orders that repay the advance in the coming payment.
    repayment_orders: Vec<Signed<TransferOrder>>,
    is_commit_next: bool,
}

impl ChargerContact {
    pub fn new(charger: &mut Charger, window_bytes: u32, time: i64) -> Result<Self, ContactError> {
        Ok(Self {
            contact: Contact::new(&mut charger.node, window_bytes, time)?,
            next_step: Step::EarlierRepayments,
            customer: None,
            repayment_orders: Vec::new(),
            is_commit_next: false,
        })
    }

    pub fn get_link(&mut self) -> &mut Link {
        self.contact.get_link()
    }

    pub fn is_gossiping(&self) -> bool {
        self.contact.is_gossiping()
    }

    pub fn is_done(&self) -> bool {
        self.contact.is_done()
    }

    /// Takes bytes from the phone and returns the bytes to send back. Everything that they report is durable.
    ///
    /// An error ends the contact. Then, and when the link closes early, call [`Self::abort`].
    pub fn receive(
        &mut self,
        charger: &mut Charger,
        bytes: &[u8],
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<Vec<u8>, ContactError> {
        self.contact.get_link().push(bytes)?;
        while self.run_step(charger, is_connector_available, time)? != Progress::NeedsInput {}
        Ok(self.contact.get_link().take_output())
    }

    /// Does one part of [`Self::receive`] for the bytes pushed into the link. Other contacts may use `charger` between
    /// two steps: each step makes durable the own entries that it appends.
    pub fn run_step(
        &mut self,
        charger: &mut Charger,
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<Progress, ContactError> {
        if std::mem::take(&mut self.is_commit_next) {
            charger.write_deferred_operations(matches!(self.customer, Some((_, Some(_)))), time);
        }
        while let Some(event) = self.contact.poll_event(&mut charger.node, time)? {
            match event {
                Event::Sale(message) => self.handle_sale(charger, message, is_connector_available, time)?,
                Event::NewsReceived => {
                    self.is_commit_next = true;
                    return Ok(Progress::Uploaded);
                }
                Event::Committed => return Ok(Progress::Committed),
            }
        }
        Ok(Progress::NeedsInput)
    }

    /// Keeps what an incomplete contact has delivered.
    pub fn abort(self, charger: &mut Charger, time: i64) -> Result<(), ContactError> {
        if self.is_done() { Ok(()) } else { Ok(charger.node.commit(time)?) }
    }

    fn advance_step(&mut self, step: Step, next_step: Step) -> Result<(), ContactError> {
        let is_in_order = std::mem::replace(&mut self.next_step, next_step) <= step;
        is_in_order.then_some(()).ok_or(ContactError::Protocol("a step of the sale is repeated or out of order"))
    }

    fn handle_sale(
        &mut self,
        charger: &mut Charger,
        message: Message,
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<(), ContactError> {
        let reply = match (message, self.customer) {
            (Message::Customer(customer), _) => {
                self.advance_step(Step::Customer, Step::Repayment)?;
                let offer = self.greet_customer(charger, &customer, is_connector_available);
                if let Some((driver, Some(_))) = self.customer
                    && let Some(advance_offer) = charger.make_advance_offer(driver)
                {
                    self.get_link().send(&Message::AdvanceOffer(advance_offer))?;
                }
                offer.map_or_else(Message::Refusal, Message::Offer)
            }
            (Message::RepaymentOrders(orders), customer) if orders.len() <= MAX_REPAYMENT_ORDER_COUNT => {
                if customer.is_some() {
                    self.repayment_orders = orders;
                    return self.advance_step(Step::Repayment, Step::Payment);
                }
                self.advance_step(Step::EarlierRepayments, Step::Customer)?;
                let own_id = charger.id;
                let own_orders = orders.iter().filter(|order| order.value.source == own_id);
                own_orders.for_each(|order| _ = charger.take_order(order, time));
                return Ok(charger.node.persist_own_log()?);
            }
            (Message::Payment(payment), Some((driver, Some(connector)))) => {
                self.advance_step(Step::Payment, Step::Orders)?;
                let payment = (&payment, &self.repayment_orders[..]);
                match charger.take_payment((driver, connector), payment, is_connector_available, time)? {
                    Ok(receipt) => {
                        // If this charger is destroyed next, the receipt is worth something only with the entries
                        // before it.
                        self.get_link().try_send(&Message::Segments(charger.node.encode_untaken_entries()), 256);
                        Message::Receipt(receipt)
                    }
                    Err(refusal) => Message::Refusal(refusal),
                }
            }
            (Message::Orders(orders), Some(_)) if orders.len() <= MAX_ORDER_COUNT => {
                self.advance_step(Step::Orders, Step::Done)?;
                let results = orders.iter().map(|order| charger.take_order(order, time)).collect();
                charger.node.persist_own_log()?;
                Message::OrderResults(results)
            }
            _ => return Err(ContactError::Protocol("a payment or an order comes from no authenticated customer")),
        };
        self.get_link().send(&reply)
    }

    fn greet_customer(
        &mut self,
        charger: &Charger,
        customer: &Customer,
        is_connector_available: &dyn Fn(u16) -> bool,
    ) -> Result<Offer, Refusal> {
        let handshake_hash = *self.get_link().get_handshake_hash().expect("messages follow the handshake");
        let binding = LinkBinding { handshake_hash, peer: Peer::Charger(charger.id) };
        let network = &charger.node.get_identity().network;
        charger.find_outage().map_or(Ok(()), Err)?;
        if !charger.find_driver_key(customer.driver)?.verify(network, &binding, &customer.signature) {
            return Err(Refusal::UnknownKey);
        }
        let offer = charger.make_offer(customer.driver, customer.lacks_receipt)?;
        // Refuse before the wallet reveals a link. A retry is exempt: its own session occupies the connector.
        if let Some(connector) = customer.connector.filter(|_| !matches!(offer.last_receipt, Some((_, true)))) {
            charger.check_connector(connector, is_connector_available)?;
        }
        self.customer = Some((customer.driver, customer.connector));
        Ok(offer)
    }
}
