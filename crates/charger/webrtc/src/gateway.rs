//! Routes the datagrams of one UDP socket to a bounded set of peers.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use str0m::RtcError;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};

use crate::binding::{AnsweredRequests, BindingRequest};
use crate::peer::{Datagram, Peer, PeerPhase};
use crate::start_limit::StartLimit;

/// Of the peers that have opened a channel. Each takes two descriptors during a contact. Both pools have more slots than
/// the charger's Wi-Fi has addresses, so a host's only peer is never evicted.
const MAX_PEER_COUNT: usize = 256;
/// Of the other peers. They have a pool of their own, and take no descriptor.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// Per IP address. A browser needs one peer, and a second one after a reload.
const MAX_HOST_PEER_COUNT: usize = 16;
/// A browser checks connectivity from each of its network interfaces.
const MAX_SOURCE_COUNT: usize = 8;
const QUEUE_DATAGRAM_COUNT: usize = 256;
const MAX_DATAGRAM_BYTES: usize = 2_000;
/// The first byte of a DTLS handshake record.
const DTLS_HANDSHAKE: u8 = 22;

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
    fn insert(&mut self, route: Route) {
        self.0.retain(|route| !route.datagrams.is_closed());
        let host = route.sources[0].ip();
        self.evict_excess(MAX_HOST_PEER_COUNT - 1, |other| other.sources[0].ip() == host);
        self.0.push(route);
        self.enforce_pool_limits();
    }

    /// A peer changes its pool by itself, when it opens its first channel.
    fn enforce_pool_limits(&mut self) {
        let is_handshake = |route: &Route| *route.phase.borrow() == PeerPhase::Handshake;
        self.evict_excess(MAX_HANDSHAKE_COUNT, is_handshake);
        self.evict_excess(MAX_PEER_COUNT, |route| !is_handshake(route) && !route.datagrams.is_closed());
    }

    /// Leaves `max_count` of the routes for which `is_member` holds. The host with the most of them loses its oldest
    /// among those that have made the least progress.
    fn evict_excess(&mut self, max_count: usize, is_member: impl Fn(&Route) -> bool) {
        while self.0.iter().filter(|route| is_member(route)).count() > max_count {
            let members = self.0.iter().enumerate().filter(|(_, route)| is_member(route));
            let mut host_counts = HashMap::<_, usize>::new();
            members.clone().for_each(|(_, route)| *host_counts.entry(route.sources[0].ip()).or_default() += 1);
            let rank_route = |route: &Route| (Reverse(host_counts[&route.sources[0].ip()]), *route.phase.borrow());
            let (index, _) = members.min_by_key(|(_, route)| rank_route(route)).expect("a limit is exceeded");
            self.0.remove(index);
        }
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

    fn forward_datagram(&self, source: SocketAddr, bytes: Vec<u8>) {
        if let Some(route) = self.find_route(source) {
            // A full queue drops the datagram, and SCTP retransmits it.
            _ = route.datagrams.try_send(Datagram { source, time: Instant::now(), bytes });
        }
    }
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
        let (mut routes, mut requests) = (RouteTable::default(), AnsweredRequests::default());
        let mut start_limit = StartLimit::default();
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let (byte_count, source) = socket.recv_from(&mut buffer).await?;
            let bytes = &buffer[..byte_count];
            if let Some(request) = BindingRequest::parse(bytes) {
                if routes.add_source(&request.username_fragment, source) {
                    routes.forward_datagram(source, request.bytes);
                } else if let Some(reply) = request.encode_reply(source) {
                    // Twice, like a peer's first datagrams. A failed send is a lost datagram.
                    for _ in 0..2 {
                        _ = socket.send_to(&reply, source).await;
                    }
                    requests.insert(source, request);
                }
                continue;
            }
            if bytes.first() == Some(&DTLS_HANDSHAKE)
                && let Some(request) = requests.remove(source)
            {
                if !routes.add_source(&request.username_fragment, source) {
                    if !start_limit.admit_start(source.ip(), Instant::now()) {
                        // A browser retransmits the record.
                        requests.insert(source, request);
                        continue;
                    }
                    let username_fragment = request.username_fragment;
                    let (datagrams, datagram_receiver) = mpsc::channel(QUEUE_DATAGRAM_COUNT);
                    let (phase_sender, phase) = watch::channel(PeerPhase::Handshake);
                    let peer =
                        Peer::new(&username_fragment, socket.clone(), self.charger_address, phase_sender.clone());
                    // One task per peer, so that a panic on malformed input ends only that peer.
                    tokio::spawn(run_until_evicted(peer.run(datagram_receiver), phase_sender));
                    routes.insert(Route { username_fragment, sources: [source].into(), datagrams, phase });
                }
                routes.forward_datagram(source, request.bytes);
            }
            routes.enforce_pool_limits();
            routes.forward_datagram(source, bytes.to_vec());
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
        let sources = (2..200).flat_map(|host| [1, 2].map(|port| build_source(host, port)));
        receivers.extend(sources.map(|source| add_peer(&mut routes, source, PeerPhase::Handshake)));
        assert_eq!(routes.0.len(), 1 + MAX_HANDSHAKE_COUNT);
        assert!(routes.find_route(build_source(1, 1)).is_some());
    }

    #[test]
    fn reconnecting_hosts_do_not_evict_the_only_peer_of_another_host() {
        let phases = [PeerPhase::Handshake, PeerPhase::Idle, PeerPhase::Contact];
        for (phase, other_phase) in phases.into_iter().flat_map(|phase| phases.map(|other| (phase, other))) {
            let mut routes = RouteTable::default();
            let mut receivers = vec![add_peer(&mut routes, build_source(1, 1), phase)];
            let sources = (0..20).flat_map(|port| (2..40).map(move |host| build_source(host, port)));
            receivers.extend(sources.map(|source| add_peer(&mut routes, source, other_phase)));
            assert!(routes.find_route(build_source(1, 1)).is_some());
            let max_count = if other_phase == PeerPhase::Handshake { MAX_HANDSHAKE_COUNT } else { MAX_PEER_COUNT };
            assert!(routes.0.len() <= 1 + max_count);
        }
    }

    #[test]
    fn visitor_with_many_addresses_does_not_evict_a_contact() {
        let network = include_str!("../../../../packaging/access-point/50-cowbridge.network");
        assert!(network.contains("\nAddress=10.74.20.1/24\n"), "the test needs a source for each address of the Wi-Fi");
        for phase in [PeerPhase::Handshake, PeerPhase::Idle, PeerPhase::Contact] {
            let mut routes = RouteTable::default();
            let mut receivers = vec![add_peer(&mut routes, build_source(1, 1), phase)];
            for other_phase in [PeerPhase::Handshake, PeerPhase::Contact] {
                let sources = (0..2).flat_map(|port| (2..=255).map(move |host| build_source(host, port)));
                receivers.extend(sources.map(|source| add_peer(&mut routes, source, other_phase)));
            }
            assert!(routes.find_route(build_source(1, 1)).is_some(), "the phone keeps its peer");
        }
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
