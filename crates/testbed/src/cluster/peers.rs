//! Which other hosts answer, and how far this one may run ahead of them. It performs no I/O and reads no clock.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// For one contact, and for one request to the first host.
    pub contact: Duration,
    /// After this much silence, a host's contacts with this one fail instead of waiting.
    pub peer: Duration,
    /// After this much silence, a host no longer limits how far this one advances.
    pub host_loss: Duration,
    /// Trace time by which this host may lead the slowest one. It bounds the contacts that one outage fails.
    pub max_drift_s: i64,
    /// Contacts at one charger, and top-ups, may overlap if less trace time than this lies between them.
    pub max_overlap_s: i64,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            contact: cowbridge_runtime::CONTACT_TIMEOUT,
            peer: Duration::from_secs(10),
            host_loss: Duration::from_secs(180),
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

#[derive(Clone, Default)]
struct Peer {
    /// Since its last datagram.
    silence: Duration,
    /// Since its last datagram that said that it hears this host. A one-way partition thus counts on both sides.
    mutual_silence: Duration,
    /// A host that has not answered yet may still be installing its disks.
    has_answered: bool,
    /// The trace time of its earliest unfinished event.
    frontier_time: Option<i64>,
}

pub(super) struct Peers {
    own_host: usize,
    peers: Vec<Peer>,
    pub timeouts: Timeouts,
}

impl Peers {
    pub fn new(own_host: usize, host_count: usize, lost_hosts: &[usize], timeouts: Timeouts) -> Self {
        let mut peers = vec![Peer::default(); host_count];
        lost_hosts.iter().for_each(|&host| peers[host].mutual_silence = timeouts.host_loss);
        Self { own_host, peers, timeouts }
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = usize> + use<> {
        let own_host = self.own_host;
        (0..self.peers.len()).filter(move |&host| host != own_host)
    }

    /// `elapsed` must leave out any time for which this host itself was paused.
    pub fn advance_time(&mut self, elapsed: Duration) {
        for host in self.list_hosts() {
            self.peers[host].silence += elapsed;
            self.peers[host].mutual_silence += elapsed;
        }
    }

    pub fn note_datagram(&mut self, host: usize, frontier_time: i64, is_mutual: bool) {
        let peer = &mut self.peers[host];
        (peer.silence, peer.frontier_time) = (Duration::ZERO, Some(frontier_time));
        if is_mutual {
            (peer.mutual_silence, peer.has_answered) = (Duration::ZERO, true);
        }
    }

    pub fn is_heard(&self, host: usize) -> bool {
        self.peers[host].silence < self.timeouts.peer
    }

    pub fn is_reachable(&self, host: usize) -> bool {
        let peer = &self.peers[host];
        peer.mutual_silence < if peer.has_answered { self.timeouts.peer } else { self.timeouts.host_loss }
    }

    pub fn is_lost(&self, host: usize) -> bool {
        self.peers[host].mutual_silence >= self.timeouts.host_loss
    }

    /// Returns the latest trace time at which this host may begin an event.
    pub fn compute_horizon(&self) -> i64 {
        let frontiers =
            self.list_hosts().filter(|&host| !self.is_lost(host)).map(|host| self.peers[host].frontier_time);
        let limits = frontiers.map(|time| time.map_or(i64::MIN, |time| time.saturating_add(self.timeouts.max_drift_s)));
        limits.min().unwrap_or(i64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_peers() -> (Peers, Timeouts) {
        let timeouts = Timeouts::default();
        (Peers::new(0, 2, &[], timeouts), timeouts)
    }

    #[test]
    fn waits_for_a_host_that_has_not_started() {
        let (mut peers, timeouts) = create_peers();
        peers.advance_time(timeouts.peer);
        assert!(peers.is_reachable(1));
        assert_eq!(peers.compute_horizon(), i64::MIN);
    }

    #[test]
    fn silent_host_bounds_the_drift_until_it_is_lost() {
        let (mut peers, timeouts) = create_peers();
        peers.note_datagram(1, 100, true);
        peers.advance_time(timeouts.peer);
        assert!(!peers.is_reachable(1));
        assert_eq!(peers.compute_horizon(), 100 + timeouts.max_drift_s);
        peers.advance_time(timeouts.host_loss);
        assert_eq!(peers.compute_horizon(), i64::MAX);
    }

    #[test]
    fn host_behind_a_one_way_partition_is_unreachable() {
        let (mut peers, timeouts) = create_peers();
        peers.note_datagram(1, 100, true);
        peers.advance_time(timeouts.peer);
        peers.note_datagram(1, 200, false);
        assert!(peers.is_heard(1) && !peers.is_reachable(1));
    }
}
