//! One browser's WebRTC connection. It carries one contact at a time, each on a data channel of its own.

use std::future::pending;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use str0m::config::{DtlsCert, Fingerprint};
use str0m::net::{Protocol, Receive, Transmit};
use str0m::{Candidate, Event, IceCreds, Input, Output, Rtc, RtcError};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep_until;

use crate::bridge::{Bridge, FLOW_WINDOW_BYTES, MESSAGE_BYTES, Transfer};
use crate::dtls::CRYPTO_PROVIDER;
use crate::redundancy::CopyQueue;

// The app holds the same values. None is a secret: Noise encrypts the contact and authenticates the charger.
const ICE_USERNAME_FRAGMENT: &str = "cowbridge";
pub(crate) const ICE_PASSWORD: &str = "cowbridgecowbridgecowbridge";
const DTLS_CERTIFICATE: &[u8] = include_bytes!("dtls-certificate.der");
const DTLS_KEY: &[u8] = include_bytes!("dtls-published-key.der");

/// Fits a Wi-Fi frame. Under packet loss, SCTP's throughput is proportional to the size of its packets.
const DATAGRAM_BYTES: usize = 1_450;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// From the start of the latest contact. It exceeds the longest contact plus the app's idle timeout.
const IDLE_TIMEOUT: Duration = Duration::from_secs(100);

/// In ascending order of protection from eviction.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum PeerPhase {
    Handshake,
    Idle,
    Contact,
}

pub(crate) struct Datagram {
    pub source: SocketAddr,
    pub time: Instant,
    pub bytes: Vec<u8>,
}

pub(crate) struct Peer {
    rtc: Rtc,
    socket: Arc<UdpSocket>,
    charger_address: SocketAddr,
    phase: watch::Sender<PeerPhase>,
    bridge: Option<Bridge>,
    copies: CopyQueue,
    deadline: Instant,
}

/// Returns the address by which ICE knows the gateway's socket. It is never transmitted, and the real one may be a
/// wildcard, which is no valid candidate.
fn get_candidate_address(is_ipv4: bool) -> SocketAddr {
    if is_ipv4 { (Ipv4Addr::LOCALHOST, 1).into() } else { (Ipv6Addr::LOCALHOST, 1).into() }
}

/// A failed send is a lost datagram.
async fn send_datagram(socket: &UdpSocket, transmit: &Transmit) {
    _ = socket.send_to(&transmit.contents, transmit.destination).await;
}

impl Peer {
    pub fn new(
        username_fragment: &str,
        socket: Arc<UdpSocket>,
        charger_address: SocketAddr,
        phase: watch::Sender<PeerPhase>,
    ) -> Self {
        let mut rtc = Rtc::builder()
            .set_crypto_provider(CRYPTO_PROVIDER.clone())
            .set_ice_lite(true)
            .set_mtu(DATAGRAM_BYTES..=usize::MAX)
            .set_sctp_max_buffered_amount(FLOW_WINDOW_BYTES)
            .set_sctp_max_message_size(MESSAGE_BYTES as u32)
            .set_local_ice_credentials(IceCreds { ufrag: ICE_USERNAME_FRAGMENT.into(), pass: ICE_PASSWORD.into() })
            .set_dtls_cert(DtlsCert { certificate: DTLS_CERTIFICATE.into(), private_key: DTLS_KEY.into() })
            // Without signalling, the browser's certificate and ICE password are unknown. ICE-lite never uses the latter.
            .set_fingerprint_verification(false)
            .build(Instant::now());
        for address in [true, false].map(get_candidate_address) {
            rtc.add_local_candidate(Candidate::host(address, Protocol::Udp).expect("loopback is a valid candidate"));
        }
        let mut api = rtc.direct_api();
        api.set_ice_controlling(false);
        api.set_remote_ice_credentials(IceCreds { ufrag: username_fragment.into(), pass: ICE_PASSWORD.into() });
        api.set_remote_fingerprint(Fingerprint { hash_func: "sha-256".into(), bytes: vec![0; 32] });
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        Self { rtc, socket, charger_address, phase, bridge: None, copies: CopyQueue::new(), deadline }
    }

    /// Runs until the connection closes or times out, or the sender of `datagrams` is dropped.
    pub async fn run(mut self, mut datagrams: mpsc::Receiver<Datagram>) -> Result<(), RtcError> {
        self.rtc.direct_api().start_dtls(false)?;
        self.rtc.direct_api().start_sctp(false);
        while self.rtc.is_alive() && Instant::now() < self.deadline {
            let timeout = self.drain_output().await?.min(self.deadline);
            match self.bridge.as_mut().map(|bridge| bridge.transfer_bytes(&mut self.rtc)) {
                Some(Transfer::Progressed) => continue,
                Some(Transfer::Finished) => {
                    self.close_bridge();
                    continue;
                }
                Some(Transfer::Blocked) | None => {}
            }
            let wait_for_charger = async {
                match &self.bridge {
                    Some(bridge) => bridge.wait_until_ready().await,
                    None => pending().await,
                }
            };
            tokio::select! {
                datagram = datagrams.recv() => match datagram {
                    Some(datagram) => self.receive_datagram(&datagram)?,
                    None => break,
                },
                () = sleep_until(timeout.into()) => self.rtc.handle_input(Input::Timeout(Instant::now()))?,
                () = wait_for_charger => {}
            }
        }
        Ok(())
    }

    fn receive_datagram(&mut self, Datagram { source, time, bytes }: &Datagram) -> Result<(), RtcError> {
        match Receive::new(Protocol::Udp, *source, get_candidate_address(source.is_ipv4()), bytes) {
            Ok(receive) => self.rtc.handle_input(Input::Receive(*time, receive)),
            Err(_) => Ok(()),
        }
    }

    /// Returns when the connection next needs [`Input::Timeout`].
    async fn drain_output(&mut self) -> Result<Instant, RtcError> {
        while let Some(copy) = self.copies.pop_due_copy(Instant::now()) {
            send_datagram(&self.socket, &copy).await;
        }
        loop {
            match self.rtc.poll_output()? {
                Output::Timeout(timeout) => return Ok(self.copies.get_deadline().unwrap_or(timeout).min(timeout)),
                Output::Transmit(transmit) => {
                    send_datagram(&self.socket, &transmit).await;
                    self.copies.schedule_copy(transmit, Instant::now());
                }
                Output::Event(event) => self.handle_event(event).await?,
            }
        }
    }

    async fn handle_event(&mut self, event: Event) -> Result<(), RtcError> {
        let current_channel = self.bridge.as_ref().map(Bridge::get_channel);
        match (event, &mut self.bridge) {
            (Event::ChannelOpen(channel, _), _) => {
                self.close_bridge();
                self.bridge = Some(Bridge::connect(channel, self.charger_address).await?);
                self.copies = CopyQueue::new();
                self.deadline = Instant::now() + IDLE_TIMEOUT;
                self.phase.send_replace(PeerPhase::Contact);
            }
            (Event::ChannelData(data), Some(bridge)) if Some(data.id) == current_channel => {
                bridge.queue_upload(&data.data)?;
            }
            (Event::ChannelClose(channel), _) if Some(channel) == current_channel => {
                self.bridge = None;
                self.phase.send_replace(PeerPhase::Idle);
            }
            (Event::Closed, _) => self.deadline = Instant::now(),
            _ => {}
        }
        Ok(())
    }

    fn close_bridge(&mut self) {
        if let Some(bridge) = self.bridge.take() {
            self.rtc.direct_api().close_data_channel(bridge.get_channel());
            self.phase.send_replace(PeerPhase::Idle);
        }
    }
}
