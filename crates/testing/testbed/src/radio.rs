//! The phone's side of a contact, over any transport.

use std::time::{Duration, Instant};

use cowbridge_audit::Metrics;
use cowbridge_phone::{Outcome, Phone, PhoneContact, PlugIn};
use cowbridge_sync::{ContactError, Item};

use crate::tamper::Garbler;

/// A link to one charger.
pub trait Radio {
    /// Returns whether the link is still up.
    fn send(&mut self, bytes: &[u8]) -> bool;

    /// Waits for bytes. Returns `None` once the link is down.
    fn receive(&mut self) -> Option<Vec<u8>>;
}

/// What the phone saw of one contact.
#[derive(Debug, Default)]
pub struct Exchange {
    pub outcome: Outcome,
    pub error: Option<ContactError>,
    pub bytes_up: u64,
    pub bytes_down: u64,
    pub round_trips: u32,
    pub receipt_latency: Option<Duration>,
}

pub fn run_contact(
    phone: &mut Phone,
    plug_in: PlugIn,
    radio: &mut dyn Radio,
    metrics: &mut Metrics,
) -> Result<Exchange, ContactError> {
    run_garbled_contact(phone, plug_in, radio, None, metrics)
}

/// With a `garbler`, everything that the phone sends after the handshake passes through it.
pub(crate) fn run_garbled_contact(
    phone: &mut Phone,
    plug_in: PlugIn,
    radio: &mut dyn Radio,
    mut garbler: Option<&mut Garbler>,
    metrics: &mut Metrics,
) -> Result<Exchange, ContactError> {
    let (start, mut exchange) = (Instant::now(), Exchange::default());
    let (mut contact, mut output) = match PhoneContact::begin(phone, plug_in) {
        Err(error @ ContactError::WindowExhausted(_)) => return Ok(Exchange { error: Some(error), ..exchange }),
        result => result?,
    };
    if garbler.is_some() {
        contact.get_link().hold_output();
    }
    while !contact.is_done() && exchange.error.is_none() {
        if !output.is_empty() {
            exchange.bytes_up += output.len() as u64;
            exchange.round_trips += 1;
            if !radio.send(&output) {
                break;
            }
        }
        let Some(mut input) = radio.receive() else { break };
        // The radio carries no more than its window, whatever the peer tries to send.
        input
            .truncate(u64::from(plug_in.window_bytes).saturating_sub(exchange.bytes_up + exchange.bytes_down) as usize);
        if input.is_empty() {
            break;
        }
        exchange.bytes_down += input.len() as u64;
        output = contact.receive(phone, &input).unwrap_or_else(|error| {
            exchange.error = Some(error);
            Vec::new()
        });
        if let Some(garbler) = &mut garbler {
            let messages = contact.get_link().take_held_messages();
            output.extend(garbler.send_turn(contact.get_link(), messages));
        }
        if matches!(contact.get_outcome().sale, Some(Ok(_))) {
            exchange.receipt_latency.get_or_insert_with(|| start.elapsed());
        }
    }
    let link = contact.get_link();
    for (direction, traffic) in [("up", link.sent), ("down", link.received)] {
        for (item, byte_count) in Item::ALL.into_iter().zip(traffic.0) {
            metrics.add(&["bytes.", direction, ".", item.get_name()].concat(), byte_count);
        }
    }
    exchange.outcome = contact.get_outcome().clone();
    exchange.error = exchange.error.or(phone.mark_outcome_seen(&exchange.outcome).err().map(ContactError::from));
    Ok(exchange)
}
