//! Routes the datagrams of one UDP socket to a bounded set of peers.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use str0m::RtcError;
use str0m::ice::StunMessage;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};

use crate::peer::{Datagram, Peer, PeerPhase};

/// Twice the charger's own connection limit, so that the charger, which knows who is paying, evicts contacts first.
const MAX_PEER_COUNT: usize = 64;
/// Per IP address. A browser needs one peer, and a second one after a reload.
const MAX_HOST_PEER_COUNT: usize = 16;
/// A browser checks connectivity from each of its network interfaces.
const MAX_SOURCE_COUNT: usize = 8;
const QUEUE_DATAGRAM_COUNT: usize = 256;
const MAX_DATAGRAM_BYTES: usize = 2_000;

pub struct Gateway {
    socket: std::net::UdpSocket,
    charger_address: SocketAddr,
}

struct Route {
    username_fragment: String,
    sources: Vec<SocketAddr>,
    datagrams: mpsc::Sender<Datagram>,
    phase: watch::Receiver<PeerPhase>,
}

/// Oldest first. Dropping a route ends its peer.
#[derive(Default)]
struct RouteTable(Vec<Route>);

impl RouteTable {
    /// Adds `route`. At a limit it first evicts the oldest of the peers that have made the least progress, among those
    /// of the same host if that host has its share.
    fn insert(&mut self, route: Route) {
        self.0.retain(|route| !route.datagrams.is_closed());
        let is_same_host = |other: &Route| other.sources[0].ip() == route.sources[0].ip();
        let is_host_full = self.0.iter().filter(|other| is_same_host(other)).count() >= MAX_HOST_PEER_COUNT;
        if is_host_full || self.0.len() >= MAX_PEER_COUNT {
            let candidates = self.0.iter().enumerate().filter(|(_, other)| !is_host_full || is_same_host(other));
            let (index, _) = candidates.min_by_key(|(_, other)| *other.phase.borrow()).expect("a limit is reached");
            self.0.remove(index);
        }
        self.0.push(route);
    }

    /// Routes `source` to the peer with `username_fragment`. Returns whether there is such a peer.
    fn add_source(&mut self, username_fragment: &str, source: SocketAddr) -> bool {
        let Some(route) = self.0.iter_mut().find(|route| route.username_fragment == username_fragment) else {
            return false;
        };
        if !route.sources.contains(&source) {
            route.sources.truncate(MAX_SOURCE_COUNT - 1);
            route.sources.push(source);
        }
        true
    }

    /// Prefers the newest peer, because a browser may reuse the port of a closed connection.
    fn find_route(&self, source: SocketAddr) -> Option<&Route> {
        self.0.iter().rfind(|route| route.sources.contains(&source))
    }
}

/// Returns the sender's ICE username fragment, if `bytes` are a STUN binding request.
fn parse_username_fragment(bytes: &[u8]) -> Option<String> {
    // RFC 7983: the first byte tells STUN from DTLS.
    bytes.first().filter(|&&byte| byte < 4)?;
    let message = StunMessage::parse(bytes).ok().filter(StunMessage::is_binding_request)?;
    Some(message.split_username()?.1.to_owned())
}

/// Drops `peer` and its socket as soon as its route is dropped, whatever it is waiting for.
async fn run_until_evicted(peer: impl Future<Output = Result<(), RtcError>>, phase: watch::Sender<PeerPhase>) {
    tokio::select! {
        result = peer => result.unwrap_or_else(|error| tracing::debug!(%error, "WebRTC connection failed")),
        () = phase.closed() => {}
    }
}

impl Gateway {
    /// Binds the UDP address that equals `charger_address`, on which this machine's charger listens for TCP.
    pub fn bind(mut charger_address: SocketAddr) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(charger_address)?;
        socket.set_nonblocking(true)?;
        if charger_address.ip().is_unspecified() {
            let is_ipv4 = charger_address.is_ipv4();
            charger_address.set_ip(if is_ipv4 { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
        }
        Ok(Self { socket, charger_address })
    }

    /// Serves browsers on the calling thread until the socket fails.
    pub fn run(self) -> io::Result<Infallible> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.route_datagrams())
    }

    async fn route_datagrams(self) -> io::Result<Infallible> {
        let socket = Arc::new(UdpSocket::from_std(self.socket)?);
        let mut routes = RouteTable::default();
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let (byte_count, source) = socket.recv_from(&mut buffer).await?;
            let bytes = &buffer[..byte_count];
            if let Some(username_fragment) = parse_username_fragment(bytes)
                && !routes.add_source(&username_fragment, source)
            {
                let (datagrams, datagram_receiver) = mpsc::channel(QUEUE_DATAGRAM_COUNT);
                let (phase_sender, phase) = watch::channel(PeerPhase::Handshake);
                let peer = Peer::new(&username_fragment, socket.clone(), self.charger_address, phase_sender.clone());
                // One task per peer, so that a panic on malformed input ends only that peer.
                tokio::spawn(run_until_evicted(peer.run(datagram_receiver), phase_sender));
                routes.insert(Route { username_fragment, sources: [source].into(), datagrams, phase });
            }
            if let Some(route) = routes.find_route(source) {
                // A full queue drops the datagram, and SCTP retransmits it.
                _ = route.datagrams.try_send(Datagram { source, time: Instant::now(), bytes: bytes.to_vec() });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_peer(routes: &mut RouteTable, source: SocketAddr, phase: PeerPhase) -> mpsc::Receiver<Datagram> {
        let (datagrams, receiver) = mpsc::channel(1);
        let (username_fragment, phase) = (source.to_string(), watch::channel(phase).1);
        routes.insert(Route { username_fragment, sources: [source].into(), datagrams, phase });
        receiver
    }

    fn build_source(host: u8, port: u16) -> SocketAddr {
        ([127, 0, 0, host], port).into()
    }

    #[test]
    fn handshakes_from_many_hosts_do_not_evict_a_contact() {
        let mut routes = RouteTable::default();
        let mut receivers = vec![add_peer(&mut routes, build_source(1, 1), PeerPhase::Contact)];
        receivers.extend((2..200).map(|host| add_peer(&mut routes, build_source(host, 1), PeerPhase::Handshake)));
        assert_eq!(routes.0.len(), MAX_PEER_COUNT);
        assert!(routes.find_route(build_source(1, 1)).is_some());
    }

    #[tokio::test]
    async fn evicted_peer_ends_while_it_waits_for_the_charger() {
        let (mut routes, (phase_sender, phase)) = (RouteTable::default(), watch::channel(PeerPhase::Handshake));
        let (datagrams, _receiver) = mpsc::channel(1);
        routes.insert(Route {
            username_fragment: String::new(),
            sources: [build_source(1, 0)].into(),
            datagrams,
            phase,
        });
        let _receivers =
            Vec::from_iter((1..=16).map(|port| add_peer(&mut routes, build_source(1, port), PeerPhase::Idle)));
        let peer = run_until_evicted(std::future::pending(), phase_sender);
        tokio::time::timeout(std::time::Duration::ZERO, peer).await.expect("the peer has ended");
    }

    #[test]
    fn one_host_evicts_only_its_own_peers() {
        let mut routes = RouteTable::default();
        let mut receivers = vec![add_peer(&mut routes, build_source(1, 1), PeerPhase::Handshake)];
        receivers.extend((0..200).map(|port| add_peer(&mut routes, build_source(2, port), PeerPhase::Contact)));
        assert_eq!(routes.0.len(), 1 + MAX_HOST_PEER_COUNT);
        assert!(routes.find_route(build_source(1, 1)).is_some());
    }
}
