//! The messages of the sale in one contact.

use cowbridge_node::Outbox;
use cowbridge_protocol::{DriverId, Signed, TransferOrder};
use cowbridge_sync::{
    ContactError, Customer, Link, LinkBinding, MAX_REPAYMENT_ORDER_COUNT, Message, Offer, Peer, Refusal,
};

use crate::Charger;

const MAX_ORDER_COUNT: usize = 8;

/// Each step of the sale happens at most once per contact, in this order.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
enum Step {
    #[default]
    EarlierRepayments,
    Customer,
    Repayment,
    Payment,
    Orders,
    Done,
}

#[derive(Default)]
pub(crate) struct SaleExchange {
    next_step: Step,
    /// The authenticated driver, and the connector at which they want to charge.
    customer: Option<(DriverId, Option<u16>)>,
    /// The orders that repay the advance in the coming payment.
    repayment_orders: Vec<Signed<TransferOrder>>,
}

impl SaleExchange {
    /// Returns the driver who has authenticated.
    pub fn get_driver(&self) -> Option<DriverId> {
        self.customer.map(|(driver, _)| driver)
    }

    /// Returns whether an authenticated driver has asked for energy.
    pub fn is_purchase(&self) -> bool {
        matches!(self.customer, Some((_, Some(_))))
    }

    fn advance_step(&mut self, step: Step, next_step: Step) -> Result<(), ContactError> {
        let is_in_order = std::mem::replace(&mut self.next_step, next_step) <= step;
        is_in_order.then_some(()).ok_or(ContactError::Protocol("a step of the sale is repeated or out of order"))
    }

    /// Handles one message of the sale, and sends the replies. Everything that they report is durable.
    pub fn handle_message(
        &mut self,
        charger: &mut Charger,
        link: &mut Outbox,
        message: Message,
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<(), ContactError> {
        let reply = match (message, self.customer) {
            (Message::Customer(customer), _) => {
                self.advance_step(Step::Customer, Step::Repayment)?;
                let offer = self.greet_customer(charger, link, &customer, is_connector_available);
                if let Some((driver, Some(_))) = self.customer
                    && let Some(advance_offer) = charger.make_advance_offer(driver)
                {
                    link.send(&Message::AdvanceOffer(advance_offer))?;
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
                        link.try_send(&Message::Segments(charger.node.encode_untaken_entries()), 256);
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
        link.send(&reply)
    }

    fn greet_customer(
        &mut self,
        charger: &Charger,
        link: &Link,
        customer: &Customer,
        is_connector_available: &dyn Fn(u16) -> bool,
    ) -> Result<Offer, Refusal> {
        let handshake_hash = *link.get_handshake_hash().expect("messages follow the handshake");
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
