//! A gateway on loopback, with `str0m` in the role of the browser.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use cowbridge_webrtc::Gateway;
use str0m::channel::ChannelConfig;
use str0m::config::Fingerprint;
use str0m::ice::{StunMessage, TransId};
use str0m::net::{Protocol, Receive};
use str0m::{Candidate, Event, IceCreds, Input, Output, Rtc};

const ICE_PASSWORD: &str = "cowbridgecowbridgecowbridge";
const TIMEOUT: Duration = Duration::from_secs(60);

fn start_gateway() -> SocketAddr {
    loop {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        if let Ok(gateway) = Gateway::bind(address) {
            thread::spawn(move || gateway.run());
            thread::spawn(move || listener.incoming().collect::<Vec<_>>());
            return address;
        }
    }
}

fn connect_socket(address: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(address).map(|()| socket).unwrap()
}

struct Browser {
    rtc: Rtc,
    socket: UdpSocket,
}

impl Browser {
    fn new(address: SocketAddr) -> Self {
        let socket = connect_socket(address);
        socket.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
        let mut rtc = Rtc::builder().set_fingerprint_verification(false).build(Instant::now());
        rtc.add_local_candidate(Candidate::host(socket.local_addr().unwrap(), Protocol::Udp).unwrap());
        rtc.add_remote_candidate(Candidate::host(address, Protocol::Udp).unwrap());
        let mut api = rtc.direct_api();
        api.set_ice_controlling(true);
        api.set_remote_ice_credentials(IceCreds { ufrag: "cowbridge".into(), pass: ICE_PASSWORD.into() });
        api.set_remote_fingerprint(Fingerprint { hash_func: "sha-256".into(), bytes: vec![0; 32] });
        api.start_dtls(true).unwrap();
        api.start_sctp(true);
        Self { rtc, socket }
    }

    /// Returns whether an event for which `is_expected` holds occurs within `TIMEOUT`.
    fn wait_for_event(&mut self, is_expected: impl Fn(&Event) -> bool) -> bool {
        let (deadline, mut buffer) = (Instant::now() + TIMEOUT, [0; 2_000]);
        while Instant::now() < deadline {
            match self.rtc.poll_output().unwrap() {
                Output::Event(event) if is_expected(&event) => return true,
                Output::Event(_) => {}
                Output::Transmit(transmit) => _ = self.socket.send(&transmit.contents).unwrap(),
                Output::Timeout(_) => {
                    if let Ok((byte_count, source)) = self.socket.recv_from(&mut buffer) {
                        let destination = self.socket.local_addr().unwrap();
                        let receive = Receive::new(Protocol::Udp, source, destination, &buffer[..byte_count]).unwrap();
                        self.rtc.handle_input(Input::Receive(Instant::now(), receive)).unwrap();
                    }
                    self.rtc.handle_input(Input::Timeout(Instant::now())).unwrap();
                }
            }
        }
        false
    }

    fn open_channel(&mut self) -> bool {
        let channel = self.rtc.direct_api().create_data_channel(ChannelConfig::default());
        self.wait_for_event(|event| matches!(event, Event::ChannelOpen(opened, _) if *opened == channel))
    }
}

#[test]
fn connectivity_checks_do_not_evict_a_handshake() {
    let address = start_gateway();
    let mut browser = Browser::new(address);
    assert!(browser.wait_for_event(|event| matches!(event, Event::Connected)));
    let (provider, mut buffer) = (str0m::crypto::from_feature_flags(), [0; 2_000]);
    for index in 0..300 {
        let (socket, username) = (connect_socket(address), format!("cowbridge:{index:08}"));
        let request = StunMessage::binding_request(&username, TransId::new(), true, 1, 1, true);
        let compute_hmac = |key: &[u8], parts: &[&[u8]]| provider.sha1_hmac_provider.sha1_hmac(key, parts);
        let byte_count = request.to_bytes(Some(ICE_PASSWORD.as_bytes()), &mut buffer, compute_hmac).unwrap();
        socket.send(&buffer[..byte_count]).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.recv(&mut buffer).unwrap();
    }
    assert!(browser.open_channel());
}

#[test]
fn stream_beyond_the_limit_ends_only_its_connection() {
    let address = start_gateway();
    let mut browser = Browser::new(address);
    assert!(browser.open_channel());
    let config = ChannelConfig { negotiated: Some(256), ..ChannelConfig::default() };
    let channel = browser.rtc.direct_api().create_data_channel(config);
    assert!(browser.wait_for_event(|event| matches!(event, Event::ChannelOpen(opened, _) if *opened == channel)));
    assert!(browser.rtc.channel(channel).unwrap().write(true, b"x").unwrap());
    assert!(browser.wait_for_event(|event| matches!(event, Event::Closed)));
    assert!(Browser::new(address).open_channel());
}
