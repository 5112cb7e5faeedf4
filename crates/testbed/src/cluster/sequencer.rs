//! Decides when each of a host's events may run. It performs no I/O.
//!
//! An event has a *client* (a driver, the office, or a charger's machine), whose host runs it, and perhaps a *server*
//! (a charger or the office), which only listens. The server's host announces a [`Turn`]; the client's host runs the
//! event and releases the turn. Each party takes its events in the schedule's order and may only skip forward, except
//! that a server's turn covers several contacts that are close in trace time, which then run in any order or at once.
//! All notices are idempotent, and [`Sequencer::poll_parties`] repeats those still needed, so they may be lost,
//! duplicated or reordered.

use std::collections::{BTreeSet, VecDeque};

use cowbridge_scenario::Scenario;
use serde::{Deserialize, Serialize};

use super::peers::Peers;
use crate::{Event, EventKind, Schedule};

/// The position of a party that has no events left.
const END: u32 = u32::MAX;
/// The most events in one turn.
const MAX_TURN_LENGTH: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Step {
    pub time: i64,
    pub client: usize,
    pub server: Option<usize>,
    /// Whether it may share a turn with other such events.
    pub may_overlap: bool,
}

impl Step {
    /// Returns one step per event of `schedule`.
    pub fn list_steps(scenario: &Scenario, schedule: &Schedule) -> impl Iterator<Item = Self> {
        let is_tampered =
            Vec::from_iter((0..scenario.chargers.len() as u32).map(|charger| scenario.is_tampered(charger)));
        schedule.events.iter().map(move |event| Self::new(scenario, &is_tampered, event))
    }

    fn new(scenario: &Scenario, is_tampered: &[bool], event: &Event) -> Self {
        let (client, server) = match Schedule::list_parties(scenario, event.kind) {
            [Some(charger), Some(visitor)] if charger < scenario.chargers.len() => (visitor, Some(charger)),
            [first, second] => (first.expect("every event has a party"), second),
        };
        let may_overlap = match event.kind {
            // Tampered firmware takes one contact at a time.
            EventKind::Contact { index, is_fatal } => {
                !is_fatal && !is_tampered[scenario.contacts[index].charger as usize]
            }
            kind => matches!(kind, EventKind::TopUp(_)),
        };
        Self { time: event.time, client, server, may_overlap }
    }
}

/// `server` is done with all events before `event`, and ready for its events up to `last_event`.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(super) struct Turn {
    pub server: usize,
    pub event: u32,
    pub last_event: u32,
    /// `None` while it is down.
    pub port: Option<u16>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(super) enum Notice {
    Turn(Turn),
    /// The client is done with this event, or has skipped it.
    Release {
        event: u32,
    },
}

/// Orders one host's datagrams: its number of starts, then a counter.
pub(super) type Stamp = (u32, u64);

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Task {
    pub event: u32,
    /// `None` if the server is down, is unreachable or has skipped the event.
    pub server_port: Option<u16>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Action {
    /// Run the task, then call [`Sequencer::complete_task`].
    Run(Task),
    /// A server on this host is done with an event.
    Journal {
        server: usize,
        event: u32,
    },
    Send {
        host: usize,
        notice: Notice,
    },
}

#[derive(Default)]
struct Party {
    host: usize,
    /// The remaining events of a party on this host.
    events: VecDeque<u32>,
    /// The events of a server's turn that are over, although an earlier one is not.
    released_events: Vec<u32>,
    is_running: bool,
    port: Option<u16>,
    /// The newest announcement of a server on another host.
    announcement: Option<(Stamp, Turn)>,
}

pub(super) struct Sequencer<'a> {
    steps: &'a [Step],
    own_host: usize,
    parties: Vec<Party>,
    own_parties: Vec<usize>,
    horizon: i64,
    pub peers: Peers,
    pub actions: Vec<Action>,
}

impl<'a> Sequencer<'a> {
    /// Each party resumes at its entry in `first_events`.
    pub fn new(steps: &'a [Step], party_hosts: &[usize], own_host: usize, first_events: &[u32], peers: Peers) -> Self {
        let mut parties = Vec::from_iter(party_hosts.iter().map(|&host| Party { host, ..Party::default() }));
        for (event, step) in (0..).zip(steps) {
            for party in step.server.into_iter().chain([step.client]) {
                if party_hosts[party] == own_host && event >= first_events[party] {
                    parties[party].events.push_back(event);
                }
            }
        }
        let own_parties = (0..parties.len()).filter(|&party| party_hosts[party] == own_host).collect();
        Self { steps, own_host, parties, own_parties, horizon: i64::MIN, peers, actions: Vec::new() }
    }

    pub fn set_port(&mut self, server: usize, port: Option<u16>) {
        self.parties[server].port = port;
    }

    fn get_position(&self, party: usize) -> u32 {
        self.parties[party].events.front().copied().unwrap_or(END)
    }

    /// Returns where a server on this host stands.
    pub fn get_turn(&self, server: usize) -> Turn {
        let event = self.get_position(server);
        let may_overlap = |&later: &u32| {
            let [first, later] = [event, later].map(|event| self.steps[event as usize]);
            later.may_overlap && later.time - first.time < self.peers.timeouts.max_overlap_s
        };
        let overlapping = self.parties[server].events.iter().copied().take(MAX_TURN_LENGTH).take_while(may_overlap);
        Turn { server, event, last_event: overlapping.last().unwrap_or(event), port: self.parties[server].port }
    }

    /// Returns the trace time of this host's earliest unfinished event, or `i64::MAX` if there is none.
    pub fn compute_frontier_time(&self) -> i64 {
        let event = self.own_parties.iter().map(|&party| self.get_position(party)).min().unwrap_or(END);
        self.steps.get(event as usize).map_or(i64::MAX, |step| step.time)
    }

    /// Applies changes in `peers`, and announces again each turn that waits for another host.
    pub fn poll_parties(&mut self) {
        self.horizon = self.peers.compute_horizon();
        self.advance_parties(self.own_parties.clone());
    }

    pub fn complete_task(&mut self, event: u32) {
        let Step { client, server, .. } = self.steps[event as usize];
        self.parties[client].events.pop_front();
        self.parties[client].is_running = false;
        let mut woken = vec![client];
        match server.map(|server| (server, self.parties[server].host)) {
            Some((server, host)) if host == self.own_host => woken.push(server),
            Some((_, host)) => self.actions.push(Action::Send { host, notice: Notice::Release { event } }),
            None => {}
        }
        self.advance_parties(woken);
    }

    pub fn handle_notice(&mut self, host: usize, stamp: Stamp, notice: Notice) {
        match notice {
            Notice::Turn(turn) => {
                let Some(server) = self.parties.get_mut(turn.server) else { return };
                if server.announcement.is_none_or(|(newest, _)| newest <= stamp) {
                    server.announcement = Some((stamp, turn));
                }
                let steps = self.steps.get(turn.event as usize..=turn.last_event as usize).unwrap_or_default();
                for (step, event) in steps.iter().zip(turn.event..=turn.last_event) {
                    if step.server != Some(turn.server) || self.parties[step.client].host != self.own_host {
                        continue;
                    }
                    if self.get_position(step.client) > event {
                        self.actions.push(Action::Send { host, notice: Notice::Release { event } });
                    } else {
                        self.advance_parties(vec![step.client]);
                    }
                }
            }
            Notice::Release { event } => self.release_turn(event),
        }
    }

    /// Lets the server of `event` move on, if it is on this host and that event is in its turn.
    pub fn release_turn(&mut self, event: u32) {
        let Some(server) = self.steps.get(event as usize).and_then(|step| step.server) else { return };
        let turn = self.get_turn(server);
        if (turn.event..=turn.last_event).contains(&event) && !self.parties[server].released_events.contains(&event) {
            self.parties[server].released_events.push(event);
        }
        if turn.event == event {
            self.advance_parties(vec![server]);
        }
    }

    fn end_turn(&mut self, server: usize, event: u32) {
        self.parties[server].released_events.retain(|&released| released != event);
        self.parties[server].events.pop_front();
        self.actions.push(Action::Journal { server, event });
    }

    fn advance_parties(&mut self, mut woken: Vec<usize>) {
        while let Some(party) = woken.pop() {
            let Some(&event) = self.parties[party].events.front() else { continue };
            let step = self.steps[event as usize];
            if step.client == party {
                self.try_start_task(event, step);
                continue;
            }
            let host = self.parties[step.client].host;
            let is_over = if host == self.own_host {
                self.get_position(step.client) > event
            } else {
                !self.peers.is_reachable(host) && step.time <= self.horizon
            };
            if is_over || self.parties[party].released_events.contains(&event) {
                self.end_turn(party, event);
                woken.push(party);
            } else {
                self.announce_turn(party);
            }
        }
    }

    /// Starts the events of a server's turn whose clients are on this host, and tells the hosts of the others.
    fn announce_turn(&mut self, server: usize) {
        let (turn, Party { events, released_events, .. }) = (self.get_turn(server), &self.parties[server]);
        let events = events.iter().copied().take_while(|&event| event <= turn.last_event);
        let mut hosts = BTreeSet::new();
        for event in Vec::from_iter(events.filter(|event| !released_events.contains(event))) {
            let step = self.steps[event as usize];
            if self.parties[step.client].host != self.own_host {
                hosts.insert(self.parties[step.client].host);
            } else if self.get_position(step.client) == event {
                self.try_start_task(event, step);
            }
        }
        self.actions.extend(hosts.into_iter().map(|host| Action::Send { host, notice: Notice::Turn(turn) }));
    }

    fn try_start_task(&mut self, event: u32, step: Step) {
        if self.parties[step.client].is_running || step.time > self.horizon {
            return;
        }
        let mut server_port = None;
        if let Some(server) = step.server.filter(|&server| self.peers.is_reachable(self.parties[server].host)) {
            let turn = if self.parties[server].host == self.own_host {
                Some(self.get_turn(server))
            } else {
                self.parties[server].announcement.map(|(_, turn)| turn)
            };
            let Some(turn) = turn.filter(|turn| turn.last_event >= event) else { return };
            server_port = turn.port.filter(|_| turn.event <= event);
        }
        self.parties[step.client].is_running = true;
        self.actions.push(Action::Run(Task { event, server_port }));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::cluster::Timeouts;

    const HOST_COUNT: usize = 3;
    const SERVER_COUNT: usize = 4;
    const PARTY_COUNT: usize = 12;

    /// Replays random steps over a network that loses, duplicates and reorders notices. Host 2 is cut off during
    /// `partition`, a range of rounds. Returns the steps, and the tasks in order of completion.
    fn run_replay(seed: u64, partition: std::ops::Range<u64>, max_overlap_s: i64) -> (Vec<Step>, Vec<Task>) {
        let (mut random, timeouts) =
            (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Timeouts { max_overlap_s, ..Timeouts::default() });
        let steps = Vec::from_iter((0..300).map(|index| Step {
            time: index * 1_000,
            client: random.random_range(SERVER_COUNT..PARTY_COUNT),
            server: Some(random.random_range(0..SERVER_COUNT)),
            may_overlap: index % 10 > 0,
        }));
        let party_hosts = Vec::from_iter((0..PARTY_COUNT).map(|party| party % HOST_COUNT));
        let mut hosts = Vec::from_iter((0..HOST_COUNT).map(|host| {
            Sequencer::new(&steps, &party_hosts, host, &[0; PARTY_COUNT], Peers::new(host, HOST_COUNT, &[], timeouts))
        }));
        (0..SERVER_COUNT).for_each(|server| hosts[party_hosts[server]].set_port(server, Some(1)));
        let (mut in_flight, mut tasks) = (Vec::new(), Vec::new());
        for round in 0..10_000 {
            let is_linked = |first, second| !partition.contains(&round) || (first == 2) == (second == 2);
            for host in 0..HOST_COUNT {
                let frontier_time = hosts[host].compute_frontier_time();
                for peer in hosts[host].peers.list_hosts().filter(|&peer| is_linked(host, peer)) {
                    hosts[peer].peers.note_datagram(host, frontier_time, true);
                    for server in (0..SERVER_COUNT).filter(|&server| party_hosts[server] == host) {
                        in_flight.push((host, peer, round, Notice::Turn(hosts[host].get_turn(server))));
                    }
                }
                hosts[host].peers.advance_time(timeouts.get_heartbeat_interval());
                hosts[host].poll_parties();
                for action in std::mem::take(&mut hosts[host].actions) {
                    match action {
                        Action::Run(task) => {
                            tasks.push(task);
                            hosts[host].complete_task(task.event);
                        }
                        Action::Send { host: peer, notice } => in_flight.push((host, peer, round, notice)),
                        Action::Journal { .. } => {}
                    }
                }
            }
            in_flight.retain(|&(source, destination, counter, notice)| {
                if is_linked(source, destination) && random.random_bool(0.5) {
                    hosts[destination].handle_notice(source, (0, counter), notice);
                }
                random.random_bool(0.5)
            });
        }
        assert!(hosts.iter().all(|host| host.compute_frontier_time() == i64::MAX), "seed={seed} did not finish");
        assert_eq!(tasks.len(), steps.len(), "seed={seed}");
        for party in 0..PARTY_COUNT {
            let is_involved = |task: &&Task| {
                let step = steps[task.event as usize];
                step.client == party || (step.server == Some(party) && task.server_port.is_some())
            };
            let order = Vec::from_iter(tasks.iter().filter(is_involved).map(|task| steps[task.event as usize]));
            for (index, first) in order.iter().enumerate() {
                for second in order[index..].iter().filter(|second| second.time < first.time) {
                    let may_overtake = party < SERVER_COUNT && first.may_overlap && second.may_overlap;
                    assert!(may_overtake && first.time - second.time < max_overlap_s, "seed={seed} party={party}");
                }
            }
        }
        (steps, tasks)
    }

    #[test]
    fn runs_every_event_in_order_over_a_lossy_network() {
        for seed in 0..10 {
            assert!(run_replay(seed, 0..0, 0).1.iter().all(|task| task.server_port.is_some()), "seed={seed}");
        }
    }

    #[test]
    fn contacts_overtake_each_other_only_within_the_overlap() {
        for seed in 0..10 {
            let (steps, tasks) = run_replay(seed, 0..0, 20_000);
            assert!(tasks.iter().all(|task| task.server_port.is_some()), "seed={seed}");
            assert!(
                !tasks.iter().filter(|task| steps[task.event as usize].server == Some(0)).is_sorted(),
                "seed={seed}"
            );
            assert!(run_replay(seed, 50..200, 20_000).1.iter().any(|task| task.server_port.is_none()), "seed={seed}");
        }
    }

    #[test]
    fn partition_fails_only_contacts_that_cross_it_within_the_drift() {
        for seed in 0..10 {
            let (steps, tasks) = run_replay(seed, 50..200, 0);
            let failed = tasks.iter().filter(|task| task.server_port.is_none()).map(|task| steps[task.event as usize]);
            let is_cut_off = |party: usize| party % HOST_COUNT == 2;
            assert!(failed.clone().all(|step| step.server.is_some_and(is_cut_off) != is_cut_off(step.client)));
            let times = Vec::from_iter(failed.map(|step| step.time));
            let span_s = times.iter().max().unwrap() - times.iter().min().unwrap();
            assert!(span_s <= 2 * Timeouts::default().max_drift_s, "seed={seed}: span_s={span_s}");
        }
    }
}
