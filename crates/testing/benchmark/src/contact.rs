//! One timed contact between a real phone and the measured charger.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cowbridge_harness::derive_key;
use cowbridge_phone::{Phone, PhoneContact};
use cowbridge_protocol::{Claim, FlightDecoder};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Link, LinkBinding, Message, Peer};
use cpu_time::ThreadTime;

use crate::roofline::Load;
use crate::worker::{Request, Worker};
use crate::world::{MEASURED_CHARGER, World};

pub const SESSION_WH: u32 = 4_000;

#[derive(Clone, Default)]
pub struct Sample {
    pub upload: Load,
    pub download: Load,
    pub charger_cpu_time: Duration,
    pub phone_cpu_time: Duration,
    pub longest_step: Duration,
}

/// Passes the messages in `bytes` on and counts them. Each link has its own handshake hash, so the two signatures of it
/// are made again. Every message keeps its size, so both ends agree on what is left of the window.
fn forward_messages(world: &World, bytes: &[u8], [input, output]: [&mut Link; 2], load: &mut Load) -> Result<Vec<u8>> {
    load.byte_count += bytes.len() as f64;
    input.push(bytes)?;
    let mut decoder = FlightDecoder::default();
    while let Some(mut message) = input.receive_coded()? {
        let sign_binding = |party, index| {
            let handshake_hash = *output.get_handshake_hash().expect("messages follow the handshake");
            let binding = LinkBinding { handshake_hash, peer: Peer::Charger(MEASURED_CHARGER) };
            derive_key(party, index).sign(world.get_founding().get_directory().get_network(), binding).signature
        };
        match &mut message {
            Message::Hello(hello) => hello.signature = sign_binding("charger", MEASURED_CHARGER.0),
            Message::Customer(customer) => customer.signature = sign_binding("driver", customer.driver.0),
            Message::CodedStatement(coding) => {
                // A statement of a flight with references counts at its coded size, which only lowers the limit.
                let statement = decoder.decode_statement(coding, &|_, _| None)?;
                load.add_message(&Message::Statement(
                    statement.as_ref().map_or(&coding[..], |it| it.as_bytes()).to_vec(),
                ))?
            }
            message => load.add_message(message)?,
        }
        output.send(&message)?;
    }
    Ok(output.take_output())
}

/// Runs a purchase and a whole sync, and tells `world` what the charger then holds.
pub fn measure_contact(world: &mut World, phone: &mut Phone, worker: &mut Worker) -> Result<Sample> {
    let (plug_in, network) = (world.plan_plug_in(SESSION_WH), world.get_founding().get_directory().get_network());
    let charger_cpu_time = worker.send_request(plug_in.time, Request::Connect)?.cpu_time;
    let start = ThreadTime::now();
    let (mut contact, mut bytes) = PhoneContact::begin(phone, plug_in)?;
    let mut sample = Sample { charger_cpu_time, phone_cpu_time: start.elapsed(), ..Sample::default() };
    let mut phone_link = Link::respond(network, DEFAULT_WINDOW_BYTES)?;
    let mut charger_link = Link::initiate(network, DEFAULT_WINDOW_BYTES)?;
    while !contact.is_done() {
        let upload = forward_messages(world, &bytes, [&mut phone_link, &mut charger_link], &mut sample.upload)?;
        ensure!(!upload.is_empty(), "the contact has stalled: outcome={:?}", contact.get_outcome());
        let response = worker.send_request(plug_in.time, Request::Receive(upload))?;
        sample.charger_cpu_time += response.cpu_time;
        sample.longest_step = sample.longest_step.max(response.longest_step);
        let links = [&mut charger_link, &mut phone_link];
        let download = forward_messages(world, &response.output, links, &mut sample.download)?;
        let start = ThreadTime::now();
        bytes = contact.receive(phone, &download)?;
        sample.phone_cpu_time += start.elapsed();
    }
    let Some(Ok(receipt)) = &contact.get_outcome().sale else { bail!("no receipt: {:?}", contact.get_outcome()) };
    phone.mark_outcome_seen(contact.get_outcome())?;
    world.own_claim = Some(Claim { length: receipt.terms.sequence + 1, hash: receipt.terms.entry_hash });
    let inspection = worker.inspect_charger()?;
    world.note_delivery(&inspection.held_lengths, inspection.record_count);
    Ok(sample)
}
