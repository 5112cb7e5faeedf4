//! The phone's end of a contact over TCP.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use cowbridge_phone::{Outcome, Phone, PhoneContact, PlugIn};
use cowbridge_runtime::{CONTACT_TIMEOUT, Endpoint, Limits, LinkStatistics, TransportError, run_contact};
use cowbridge_sync::{ContactError, Traffic};

#[derive(Debug, Default)]
pub struct PlugInReport {
    /// Valid even if `error` is set: a receipt stands although the gossip after it failed.
    pub outcome: Outcome,
    pub error: Option<TransportError>,
    pub link: LinkStatistics,
    pub sent: Traffic,
    pub received: Traffic,
    /// From the start of the contact until the receipt was durable on the phone.
    pub receipt_latency: Option<Duration>,
    pub duration: Duration,
}

pub fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    TcpStream::connect_timeout(&address, CONTACT_TIMEOUT)
}

/// Runs one plug-in over `stream`. The caller then calls [`Phone::save_relay`], and
/// [`Phone::mark_outcome_seen`] once it has shown the outcome.
pub fn run_plug_in(stream: &TcpStream, phone: &mut Phone, plug_in: PlugIn, timeout: Duration) -> PlugInReport {
    run_prepared_plug_in(stream, phone, plug_in, timeout, |_| {})
}

/// Like [`run_plug_in`]. `prepare` gets the contact before its first byte leaves.
pub fn run_prepared_plug_in(
    stream: &TcpStream,
    phone: &mut Phone,
    plug_in: PlugIn,
    timeout: Duration,
    prepare: impl FnOnce(&mut PhoneContact),
) -> PlugInReport {
    let start = Instant::now();
    let (mut contact, first_output) = match PhoneContact::begin(phone, plug_in) {
        Ok(begun) => begun,
        Err(error) => return PlugInReport { error: Some(error.into()), ..PlugInReport::default() },
    };
    prepare(&mut contact);
    let mut endpoint = PhoneEndpoint { phone, contact, receipt_instant: None };
    let limits = Limits { timeout, window_bytes: plug_in.window_bytes };
    let (link, result) = run_contact(stream, &mut endpoint, first_output, limits);
    PlugInReport {
        outcome: endpoint.contact.get_outcome().clone(),
        error: result.err(),
        link,
        sent: endpoint.contact.get_link().sent,
        received: endpoint.contact.get_link().received,
        receipt_latency: endpoint.receipt_instant.map(|instant| instant - start),
        duration: start.elapsed(),
    }
}

struct PhoneEndpoint<'a> {
    phone: &'a mut Phone,
    contact: PhoneContact,
    receipt_instant: Option<Instant>,
}

impl Endpoint for PhoneEndpoint<'_> {
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        let output = self.contact.receive(self.phone, bytes);
        if matches!(self.contact.get_outcome().sale, Some(Ok(_))) {
            self.receipt_instant.get_or_insert_with(Instant::now);
        }
        output
    }

    fn is_done(&self) -> bool {
        self.contact.is_done()
    }
}
