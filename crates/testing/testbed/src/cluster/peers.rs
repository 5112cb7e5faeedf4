//! Which other hosts answer, and how far this one may run ahead of them. It performs no I/O and reads no clock.
//!
//! A host sends heartbeats only to its *partners*: the first host, and the hosts of its next events. The first host thus
//! hears all of them, and sets the *horizon*, the latest trace time at which an event may begin. Every datagram repeats
//! the horizon, so a host also learns it when its own link to the first host is down.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::layout::FIRST_HOST;

/// Bounds the heartbeats of one host, apart from those to partners that have become unreachable.
const MAX_PARTNER_COUNT: usize = 64;
/// Bounds the size of a header.
const MAX_LISTED_LOST_HOST_COUNT: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// For one contact, and for one request to the first host.
    pub contact: Duration,
    /// After this much silence, a host's contacts with this one fail instead of waiting.
    pub peer: Duration,
    /// After this much silence, a host no longer limits the horizon, if at least half of the hosts are reachable.
    pub host_loss: Duration,
    /// After this much silence, the replay also starts or ends without a host.
    pub join: Duration,
    /// Trace time by which a host may lead the slowest one.
    pub max_drift_s: i64,
    /// Contacts at one charger, and top-ups, may overlap if less trace time than this lies between them.
    pub max_overlap_s: i64,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            contact: cowbridge_runtime::CONTACT_TIMEOUT,
            peer: Duration::from_secs(10),
            host_loss: Duration::from_secs(20),
            join: Duration::from_secs(180),
            max_drift_s: 12 * 3_600,
            max_overlap_s: 600,
        }
    }
}

impl Timeouts {
    pub(super) fn get_heartbeat_interval(&self) -> Duration {
        self.peer / 10
    }
}

/// The sender's state, in every datagram.
#[derive(Clone, Deserialize, Serialize)]
pub(super) struct PeerHeader {
    frontier_time: i64,
    horizon: i64,
    stop_time: Option<i64>,
    is_receiver_heard: bool,
    is_replay_complete: bool,
    /// Empty unless the sender is the first host.
    lost_hosts: Vec<usize>,
}

#[derive(Clone)]
struct Peer {
    /// Since its last datagram.
    silence: Duration,
    /// Since its last datagram that said that it hears this host. A one-way partition thus counts on both sides. It
    /// grows only while heartbeats are expected.
    mutual_silence: Duration,
    /// The trace time of its earliest unfinished event, or `i64::MIN` before its first datagram.
    frontier_time: i64,
}

pub(super) struct Peers {
    own_host: usize,
    /// By host, this one included.
    peers: Vec<Peer>,
    partners: BTreeSet<usize>,
    /// According to the first host. It spares each new partner of a lost host the timeout.
    lost_hosts: Vec<usize>,
    /// It never falls. `i64::MIN` until all hosts have started.
    horizon: i64,
    /// Set if the replay ends early. It is the last horizon.
    stop_time: Option<i64>,
    /// The value that [`Self::take_progress_recipients`] has reported last.
    reported_progress: i64,
    is_replay_complete: bool,
    pub timeouts: Timeouts,
}

impl Peers {
    pub fn new(own_host: usize, host_count: usize, timeouts: Timeouts) -> Self {
        let peer = Peer { silence: timeouts.peer, mutual_silence: Duration::ZERO, frontier_time: i64::MIN };
        Self {
            own_host,
            peers: vec![peer; host_count],
            partners: BTreeSet::new(),
            lost_hosts: Vec::new(),
            horizon: if host_count == 1 { i64::MAX } else { i64::MIN },
            stop_time: None,
            reported_progress: i64::MIN,
            is_replay_complete: false,
            timeouts,
        }
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = usize> + use<> {
        let own_host = self.own_host;
        (0..self.peers.len()).filter(move |&host| host != own_host)
    }

    /// `elapsed` must leave out any time for which this host itself was paused. `frontier_time` is this host's.
    pub fn advance_time(&mut self, elapsed: Duration, frontier_time: i64) {
        for host in self.list_hosts() {
            let peer = &mut self.peers[host];
            peer.silence += elapsed;
            let is_expected = self.own_host == FIRST_HOST || self.partners.contains(&host);
            peer.mutual_silence = if is_expected { peer.mutual_silence + elapsed } else { Duration::ZERO };
        }
        self.peers[self.own_host].frontier_time = frontier_time;
        if self.own_host == FIRST_HOST {
            self.lost_hosts =
                self.list_hosts().filter(|&host| self.is_lost(host)).take(MAX_LISTED_LOST_HOST_COUNT).collect();
            self.raise_horizon(self.compute_horizon());
        }
    }

    fn raise_horizon(&mut self, horizon: i64) {
        self.horizon = self.stop_time.unwrap_or(self.horizon.max(horizon));
    }

    /// Ends the replay with the events up to `time`. No host may have begun a later one.
    pub fn stop_replay(&mut self, time: i64) {
        (self.stop_time, self.horizon) = (Some(time), time);
    }

    pub fn get_stop_time(&self) -> Option<i64> {
        self.stop_time
    }

    fn compute_horizon(&self) -> i64 {
        // A first host that is itself cut off would otherwise fail all of its remaining contacts.
        let has_quorum = 2 * self.list_hosts().filter(|&host| !self.is_reachable(host)).count() <= self.peers.len();
        let is_awaited = |&host: &usize| !(self.is_absent(host) || has_quorum && self.is_lost(host));
        let frontiers = (0..self.peers.len()).filter(is_awaited).map(|host| self.peers[host].frontier_time);
        let earliest_time = frontiers.min().filter(|&time| time > i64::MIN);
        earliest_time.map_or(i64::MIN, |time| time.saturating_add(self.timeouts.max_drift_s))
    }

    /// Replaces the partners, and returns them. `upcoming_hosts` are those of this host's next events, in order.
    pub fn select_partners(&mut self, mut upcoming_hosts: impl Iterator<Item = usize>) -> BTreeSet<usize> {
        let mut partners = BTreeSet::from([self.own_host, FIRST_HOST]);
        while partners.len() <= MAX_PARTNER_COUNT
            && let Some(host) = upcoming_hosts.next()
        {
            partners.insert(host);
        }
        partners.remove(&self.own_host);
        // Otherwise each later event with such a host would wait for the timeout again.
        partners.extend(self.partners.iter().filter(|&&host| !self.is_reachable(host)));
        self.partners.clone_from(&partners);
        partners
    }

    /// Returns the hosts that need a datagram ahead of the next heartbeat, or a fast replay would idle at its horizon.
    pub fn take_progress_recipients(&mut self) -> Vec<usize> {
        let progress = if self.own_host == FIRST_HOST { self.horizon } else { self.get_frontier_time() };
        if progress.saturating_sub(self.reported_progress) <= self.timeouts.max_drift_s / 4 {
            return Vec::new();
        }
        self.reported_progress = progress;
        if self.own_host == FIRST_HOST { self.list_hosts().collect() } else { vec![FIRST_HOST] }
    }

    pub fn build_header(&self, host: usize) -> PeerHeader {
        PeerHeader {
            frontier_time: self.get_frontier_time(),
            horizon: self.horizon,
            stop_time: self.stop_time,
            is_receiver_heard: self.peers[host].silence < self.timeouts.peer,
            is_replay_complete: self.is_replay_complete,
            lost_hosts: if self.own_host == FIRST_HOST { self.lost_hosts.clone() } else { Vec::new() },
        }
    }

    pub fn note_header(&mut self, host: usize, header: PeerHeader) {
        if self.horizon == i64::MIN && header.horizon > i64::MIN {
            // A partner that has been silent so far may have started only now.
            self.peers.iter_mut().for_each(|peer| peer.mutual_silence = Duration::ZERO);
        }
        self.stop_time = self.stop_time.or(header.stop_time);
        self.raise_horizon(header.horizon);
        self.is_replay_complete |= header.is_replay_complete;
        if host == FIRST_HOST {
            self.lost_hosts = header.lost_hosts;
            self.lost_hosts.retain(|&lost| lost != self.own_host);
        }
        let peer = &mut self.peers[host];
        if header.is_receiver_heard || peer.frontier_time == i64::MIN {
            peer.mutual_silence = Duration::ZERO;
        }
        (peer.silence, peer.frontier_time) = (Duration::ZERO, header.frontier_time);
    }

    /// Tells each host, in the answer to its next heartbeat, that it may exit.
    pub fn complete_replay(&mut self) {
        self.is_replay_complete = true;
    }

    pub fn is_replay_complete(&self) -> bool {
        self.is_replay_complete
    }

    /// Returns the trace time of this host's earliest unfinished event, or `i64::MAX` if there is none.
    pub fn get_frontier_time(&self) -> i64 {
        self.peers[self.own_host].frontier_time
    }

    pub fn get_horizon(&self) -> i64 {
        self.horizon
    }

    pub fn is_partner(&self, host: usize) -> bool {
        self.partners.contains(&host)
    }

    pub fn is_reachable(&self, host: usize) -> bool {
        let Peer { silence, mutual_silence, .. } = self.peers[host];
        mutual_silence < self.timeouts.peer && (silence < self.timeouts.peer || !self.lost_hosts.contains(&host))
    }

    /// Before the replay starts, a silent host may still be installing its disks.
    pub fn is_lost(&self, host: usize) -> bool {
        self.is_absent(host) || self.horizon > i64::MIN && self.peers[host].mutual_silence >= self.timeouts.host_loss
    }

    pub fn is_absent(&self, host: usize) -> bool {
        self.peers[host].mutual_silence >= self.timeouts.join
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four hosts that are all partners of each other. Host `h` stands at trace time `400 - 100 * h`.
    struct Network(Vec<Peers>);

    impl Network {
        fn new() -> (Self, Timeouts) {
            (Self((0..4).map(|host| Peers::new(host, 4, Timeouts::default())).collect()), Timeouts::default())
        }

        /// `is_linked` gets the source and the destination.
        fn run_heartbeats(&mut self, duration: Duration, is_linked: fn(usize, usize) -> bool) {
            for source in (0..=duration.as_secs()).flat_map(|_| 0..4) {
                let partners = self.0[source].select_partners(0..4);
                self.0[source].advance_time(Duration::from_secs(1), 400 - 100 * source as i64);
                for destination in partners.into_iter().filter(|&destination| is_linked(source, destination)) {
                    let header = self.0[source].build_header(destination);
                    self.0[destination].note_header(source, header);
                }
            }
        }
    }

    #[test]
    fn partners_are_the_first_host_and_a_bounded_number_of_others() {
        let partners = Peers::new(1, 1_000, Timeouts::default()).select_partners((0..1_000).rev());
        assert_eq!(partners.len(), MAX_PARTNER_COUNT);
        assert!(partners.contains(&FIRST_HOST) && partners.contains(&999));
    }

    #[test]
    fn waits_for_a_host_that_has_not_started() {
        let (mut network, timeouts) = Network::new();
        network.run_heartbeats(timeouts.join / 2, |source, _| source != 3);
        assert_eq!(network.0[1].get_horizon(), i64::MIN);
        network.run_heartbeats(Duration::from_secs(1), |source, destination| source == 0 || destination == 0);
        assert_eq!(network.0[1].get_horizon(), 100 + timeouts.max_drift_s);
        assert!(network.0[1].is_reachable(3));
    }

    #[test]
    fn silent_host_bounds_the_drift_until_it_is_lost() {
        let (mut network, timeouts) = Network::new();
        network.run_heartbeats(timeouts.peer, |_, _| true);
        network.run_heartbeats(timeouts.peer, |source, _| source != 3);
        assert!(!network.0[1].is_reachable(3));
        assert_eq!(network.0[1].get_horizon(), 100 + timeouts.max_drift_s);
        network.run_heartbeats(timeouts.peer, |source, _| source != 3);
        assert_eq!(network.0[1].get_horizon(), 200 + timeouts.max_drift_s);
        assert!(!network.0[0].is_absent(3));
    }

    #[test]
    fn new_partner_of_a_lost_host_waits_for_no_timeout() {
        let (mut network, timeouts) = Network::new();
        network.run_heartbeats(timeouts.join, |source, _| source != 3);
        network.0[1] = Peers::new(1, 4, timeouts);
        network.run_heartbeats(Duration::ZERO, |source, _| source != 3);
        assert!(!network.0[1].is_reachable(3) && network.0[3].is_reachable(3));
        network.run_heartbeats(Duration::ZERO, |source, destination| (source, destination) != (3, 0));
        assert!(network.0[1].is_reachable(3));
    }

    #[test]
    fn isolated_first_host_waits_for_the_others() {
        let (mut network, timeouts) = Network::new();
        network.run_heartbeats(timeouts.peer, |_, _| true);
        network.run_heartbeats(timeouts.join / 2, |source, destination| source != 0 && destination != 0);
        assert_eq!(network.0[0].get_horizon(), 100 + timeouts.max_drift_s);
    }

    #[test]
    fn horizon_reaches_a_host_without_a_link_to_the_first_one() {
        let (mut network, timeouts) = Network::new();
        network.run_heartbeats(timeouts.join, |source, destination| source.abs_diff(destination) != 3);
        assert_eq!(network.0[3].get_horizon(), 200 + timeouts.max_drift_s);
    }

    #[test]
    fn one_way_partition_counts_on_both_sides() {
        let (mut network, timeouts) = Network::new();
        network.run_heartbeats(timeouts.peer, |_, _| true);
        network.run_heartbeats(2 * timeouts.peer, |source, destination| (source, destination) != (1, 2));
        assert!(!network.0[1].is_reachable(2) && !network.0[2].is_reachable(1));
    }
}
