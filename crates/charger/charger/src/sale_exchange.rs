//! The messages of the sale in one contact.

use cowbridge_node::Outbox;
use cowbridge_protocol::{DriverId, PublicKey, Rate, RecordNumber};
use cowbridge_sync::{
    ContactError, Customer, LinkBinding, MAX_QUERIED_ENTRY_COUNT, MAX_TARIFF_RECORD_COUNT, MAX_VOUCHER_REQUEST_COUNT,
    Message, Offer, OrderResult, Peer, Quote, Refusal, StopRequest,
};

use crate::Charger;
use crate::authorization::Authorization;
use crate::pricing::QuotedPrice;

const MAX_ORDER_COUNT: usize = 8;
/// An earlier phone takes a kWh of credit for a kWh of energy, and shows no other price.
const FIRST_QUOTE_WIRE_VERSION: u32 = 4;

/// Each step of the sale happens at most once per contact, in this order.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd, strum::IntoStaticStr)]
enum Step {
    #[default]
    Vouchers,
    Tariffs,
    Customer,
    Payment,
    Orders,
    Stops,
    MeterValues,
    Query,
    Done,
}

#[derive(Default)]
pub(crate) struct SaleExchange {
    next_step: Step,
    /// The authenticated driver, and the available connector at which they want to charge.
    customer: Option<(DriverId, Option<u16>)>,
    /// [`get_offer_version`] when the offer was made.
    offer_version: (u64, Option<u32>),
    /// The tariff records that the phone has listed.
    known_tariffs: Vec<RecordNumber>,
    price: QuotedPrice,
}

/// Returns a value that changes when the open offers to `driver` become void: with a payment, and with a request for a
/// lost receipt, whose answer the wallet takes as final.
fn get_offer_version(charger: &Charger, driver: DriverId) -> (u64, Option<u32>) {
    let state = charger.node.get_own_state().ok();
    let account = state.and_then(|state| state.get_resident_account(state.find_account(driver)?));
    let request_count = charger.receipt_request_counts.get(&driver).copied().unwrap_or(0);
    (request_count, account.and_then(|account| account.get_last_payment()))
}

/// If this charger is destroyed next, a receipt is worth something only with the entries up to its own.
fn send_receipted_entries(charger: &Charger, link: &mut Outbox, create_message: fn(Vec<u8>) -> Message) {
    for list in charger.node.encode_unreplicated_entries(link.count_remaining_bytes() / 2) {
        link.try_send(&create_message(list), 256);
    }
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
        let earliest_step = std::mem::replace(&mut self.next_step, next_step);
        (earliest_step <= step)
            .then_some(())
            .ok_or(ContactError::UnexpectedMessage { phase: earliest_step.into(), message: step.into() })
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
        let message_name = message.get_name();
        let reply = match (message, self.customer) {
            (Message::Vouchers(requests), _) if requests.len() <= MAX_VOUCHER_REQUEST_COUNT => {
                self.advance_step(Step::Vouchers, Step::Tariffs)?;
                let results = requests.iter().map(|request| charger.redeem_voucher(request, time));
                Message::VoucherResults(results.collect::<Result<_, _>>()?)
            }
            (Message::KnownTariffs(numbers), _) if numbers.len() <= MAX_TARIFF_RECORD_COUNT => {
                self.known_tariffs = numbers;
                return self.advance_step(Step::Tariffs, Step::Customer);
            }
            (Message::Customer(mut customer), _) => {
                self.advance_step(Step::Customer, Step::Payment)?;
                let reads_quotes = link.get_wire_version() >= Some(FIRST_QUOTE_WIRE_VERSION);
                if let Some(purchase) = &mut customer.purchase {
                    charger.node.record_grant_time(customer.driver, time);
                    self.price = charger.quote_price(purchase.connector, time);
                    if reads_quotes {
                        purchase.requested_wh = self.price.rate.compute_authorization_wh(purchase.requested_wh);
                    }
                    charger.free_cap(purchase.requested_wh, time);
                }
                let handshake_hash = *link.get_handshake_hash().expect("messages follow the handshake");
                let binding = LinkBinding { handshake_hash, peer: Peer::Charger(charger.id) };
                let directory = charger.node.get_replica().get_directory();
                let is_signer = |key: PublicKey| directory.verify_value(&key, &binding, &customer.signature);
                let offer = match !reads_quotes && self.price.rate.exceeds(Rate::default()) {
                    true => Err(Refusal::OutOfService),
                    false => self.greet_customer(charger, &customer, is_signer, is_connector_available),
                };
                let receipt = (offer.is_err() && customer.lacks_receipt)
                    .then(|| charger.reissue_refused_customers_receipt(&customer, is_signer))
                    .flatten();
                if customer.lacks_receipt && (self.customer.is_some() || receipt.is_some()) {
                    *charger.receipt_request_counts.entry(customer.driver).or_default() += 1;
                }
                self.offer_version = get_offer_version(charger, customer.driver);
                let quote = customer.purchase.filter(|_| offer.is_ok());
                let quote = quote.map(|it| charger.build_quote(&self.price, it.connector, &self.known_tariffs));
                let last_receipt = offer.iter().flat_map(|offer| &offer.last_receipt).map(|(receipt, _)| receipt);
                charger.send_quote(link, quote.unwrap_or_default(), last_receipt.chain(&receipt))?;
                if let Some(receipt) = receipt {
                    send_receipted_entries(charger, link, Message::ReissuedSegments);
                    link.send(&Message::Receipt(receipt))?;
                }
                if offer.as_ref().is_ok_and(|offer| offer.last_receipt.is_some()) {
                    send_receipted_entries(charger, link, Message::ReissuedSegments);
                }
                offer.map_or_else(Message::Refusal, Message::Offer)
            }
            (message, Some((driver, Some(connector)))) if Authorization::from_message(&message).is_some() => {
                self.advance_step(Step::Payment, Step::Orders)?;
                let payment = Authorization::from_message(&message).expect("the guard has checked it");
                let result = match self.offer_version == get_offer_version(charger, driver) {
                    true => charger.take_payment(
                        (driver, connector),
                        (payment, &self.price),
                        is_connector_available,
                        time,
                    )?,
                    false => Err(Refusal::InvalidPayment),
                };
                match result {
                    Ok(receipt) => {
                        send_receipted_entries(charger, link, Message::Segments);
                        Message::Receipt(receipt)
                    }
                    Err(refusal) => Message::Refusal(refusal),
                }
            }
            (Message::Orders(orders), Some((driver, _))) if orders.len() <= MAX_ORDER_COUNT => {
                self.advance_step(Step::Orders, Step::Stops)?;
                let results = orders.iter().map(|order| match order.value.driver == driver {
                    true => charger.take_order(order, time),
                    false => OrderResult::Declined,
                });
                Message::OrderResults(results.collect())
            }
            (Message::Stops(sequences), Some((driver, _))) if sequences.len() <= MAX_QUERIED_ENTRY_COUNT => {
                self.advance_step(Step::Stops, Step::MeterValues)?;
                for sequence in sequences {
                    charger.control_sessions(driver, Some(StopRequest::Session { sequence }));
                }
                return Ok(());
            }
            (Message::MeterValueQuery(last_id), Some((driver, _))) => {
                self.advance_step(Step::MeterValues, Step::Query)?;
                // A quarter of the window leaves room for the report and the gossip.
                let values = charger.list_meter_values(driver, last_id, link.count_remaining_bytes() / 4);
                if values.is_empty() {
                    return Ok(());
                }
                Message::MeterValues(values)
            }
            (Message::AccountQuery(query), Some((driver, _)))
                if query.transfers.len().max(query.payments.len()) <= MAX_QUERIED_ENTRY_COUNT =>
            {
                self.advance_step(Step::Query, Step::Done)?;
                let report = charger.build_report(driver, *query, time);
                charger.send_quote(
                    link,
                    Quote::default(),
                    report.reissued.receipts.iter().map(|(_, receipt)| receipt),
                )?;
                link.try_send(&Message::AccountReport(report.into()), link.count_remaining_bytes() / 2);
                return Ok(());
            }
            (_, customer) => {
                let phase = if customer.is_some() { self.next_step.into() } else { "Unauthenticated" };
                return Err(ContactError::UnexpectedMessage { phase, message: message_name });
            }
        };
        link.send(&reply)
    }

    fn greet_customer(
        &mut self,
        charger: &Charger,
        customer: &Customer,
        is_signer: impl Fn(PublicKey) -> bool,
        is_connector_available: &dyn Fn(u16) -> bool,
    ) -> Result<Offer, Refusal> {
        charger.find_outage().map_or(Ok(()), Err)?;
        if !is_signer(charger.find_driver_key(customer.driver)?) {
            return Err(Refusal::UnknownKey);
        }
        let offer = charger.make_offer(customer)?;
        self.customer = Some((customer.driver, None));
        let connector = customer.purchase.map(|purchase| purchase.connector);
        // Refuse before the wallet reveals a link. A retry is exempt: its own session occupies the connector.
        if let Some(connector) = connector.filter(|_| !matches!(offer.last_receipt, Some((_, true)))) {
            charger.check_connector(connector, is_connector_available)?;
        }
        self.customer = Some((customer.driver, connector));
        Ok(offer)
    }
}
