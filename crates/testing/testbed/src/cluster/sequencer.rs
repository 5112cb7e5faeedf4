//! Decides when each of a host's events may run. It performs no I/O.
//!
//! An event has a *client* (a driver, the office, or a charger's machine), whose host runs it, and perhaps a *server*
//! (a charger or the office), which only listens. The server's host announces a [`Turn`]; the client's host runs the
//! event and releases the turn. Each party takes its events in the schedule's order and may only skip forward, except
//! that a server's turn covers several contacts that are close in trace time, which then run in any order or at once.
//! All notices are idempotent, and [`Sequencer::handle_tick`] repeats those still needed, so they may be lost,
//! duplicated or reordered.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cowbridge_scenario::DAY_S;
use serde::{Deserialize, Serialize};

use super::peers::Peers;
use super::steps::{Step, Steps};

/// The position of a party that has no events left.
const END: u32 = u32::MAX;
/// How soon a lost announcement or release is made up for.
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The trace time for which heartbeats precede an event. An outage is then known, and an idle network path is set up,
/// before the event has to wait for either.
const LOOKAHEAD_S: i64 = DAY_S;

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
    /// Asks for the receiver's turns.
    Heartbeat,
    /// Only the datagram's header matters.
    Progress,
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
    /// The clients of a server's events below this one have been told.
    announced_end: u32,
    is_running: bool,
    port: Option<u16>,
    /// The newest announcement of a server on another host.
    announcement: Option<(Stamp, Turn)>,
}

pub(super) struct Sequencer<'a> {
    steps: &'a Steps,
    own_host: usize,
    parties: Vec<Party>,
    own_parties: Vec<usize>,
    /// The parties on this host that others wait for.
    servers: BTreeSet<usize>,
    /// The time until the next heartbeat, and until the next repetition of the announcements.
    heartbeat_delay: Duration,
    repeat_delay: Duration,
    pub peers: Peers,
    pub actions: Vec<Action>,
}

impl<'a> Sequencer<'a> {
    /// Each party resumes at its entry in `first_events`.
    pub fn new(steps: &'a Steps, party_hosts: &[usize], own_host: usize, first_events: &[u32], peers: Peers) -> Self {
        let mut parties = Vec::from_iter(party_hosts.iter().map(|&host| Party { host, ..Party::default() }));
        for step in steps.iter() {
            for party in step.list_parties() {
                if party_hosts[party] == own_host && step.event >= first_events[party] {
                    parties[party].events.push_back(step.event);
                }
            }
        }
        let is_own = |&party: &usize| party_hosts[party] == own_host;
        Self {
            steps,
            own_host,
            own_parties: (0..parties.len()).filter(is_own).collect(),
            parties,
            servers: steps.iter().filter_map(|step| step.server).filter(is_own).collect(),
            heartbeat_delay: Duration::ZERO,
            repeat_delay: Duration::ZERO,
            peers,
            actions: Vec::new(),
        }
    }

    pub fn set_port(&mut self, server: usize, port: Option<u16>) {
        self.parties[server].port = port;
    }

    fn get_position(&self, party: usize) -> u32 {
        self.parties[party].events.front().copied().unwrap_or(END)
    }

    /// Returns where a server on this host stands.
    fn get_turn(&self, server: usize) -> Turn {
        let (event, Party { events, port, .. }) = (self.get_position(server), &self.parties[server]);
        let may_overlap = |&(index, &later): &(u8, &u32)| {
            let [first, later] = [event, later].map(|event| &self.steps[event]);
            index < first.max_turn_length.min(later.max_turn_length)
                && later.time - first.time < self.peers.timeouts.max_overlap_s
        };
        let last_event = (0..).zip(events).take_while(may_overlap).last().map_or(event, |(_, &event)| event);
        Turn { server, event, last_event, port: *port }
    }

    /// Applies changes in `peers`, and sends the heartbeats and repetitions that are due. `elapsed` must leave out any
    /// time for which this host itself was paused.
    pub fn handle_tick(&mut self, elapsed: Duration) {
        let first_event = self.own_parties.iter().map(|&party| self.get_position(party)).min().unwrap_or(END);
        let (steps, stop_time) = (self.steps.get_range(first_event..=END), self.peers.get_stop_time());
        let next_step = steps.first().filter(|step| stop_time.is_none_or(|time| step.time <= time));
        let frontier_time = next_step.map_or(i64::MAX, |step| step.time);
        self.peers.advance_time(elapsed, frontier_time);
        if advance_timer(&mut self.heartbeat_delay, elapsed, self.peers.timeouts.get_heartbeat_interval()) {
            let upcoming = steps.iter().take_while(|step| (0..LOOKAHEAD_S).contains(&(step.time - frontier_time)));
            let parties = upcoming.flat_map(Step::list_parties);
            for host in self.peers.select_partners(parties.map(|party| self.parties[party].host)) {
                self.send_turns(host, Notice::Heartbeat);
            }
        }
        let recipients = self.peers.take_progress_recipients();
        self.actions.extend(recipients.into_iter().map(|host| Action::Send { host, notice: Notice::Progress }));
        if advance_timer(&mut self.repeat_delay, elapsed, REPEAT_INTERVAL) {
            self.servers.iter().for_each(|&server| self.parties[server].announced_end = 0);
        }
        self.advance_parties(self.own_parties.clone());
    }

    /// Sends `notice` with the turns of all servers. Only these tell a client that a server has skipped its event.
    fn send_turns(&mut self, host: usize, notice: Notice) {
        let turns = Vec::from_iter(self.servers.iter().map(|&server| Notice::Turn(self.get_turn(server))));
        self.actions.extend(turns.into_iter().chain([notice]).map(|notice| Action::Send { host, notice }));
    }

    pub fn complete_task(&mut self, event: u32) {
        let Step { client, server, .. } = self.steps[event];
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
                for step @ &Step { event, .. } in self.steps.get_range(turn.event..=turn.last_event) {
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
            // A partner gets this host's own heartbeats instead.
            Notice::Heartbeat if !self.peers.is_partner(host) => self.send_turns(host, Notice::Progress),
            Notice::Heartbeat | Notice::Progress => {}
        }
    }

    /// Lets the server of `event` move on, if it is on this host and that event is in its turn.
    pub fn release_turn(&mut self, event: u32) {
        let Some(server) = self.steps.find_step(event).and_then(|step| step.server) else { return };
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
            let step = self.steps[event];
            if step.client == party {
                self.try_start_task(event, step);
                continue;
            }
            let host = self.parties[step.client].host;
            let is_over = if host == self.own_host {
                self.get_position(step.client) > event
            } else {
                !self.peers.is_reachable(host) && step.time <= self.peers.get_horizon()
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
            let step = self.steps[event];
            if self.parties[step.client].host != self.own_host {
                hosts.extend((event >= self.parties[server].announced_end).then_some(self.parties[step.client].host));
            } else if self.get_position(step.client) == event {
                self.try_start_task(event, step);
            }
        }
        self.parties[server].announced_end = turn.last_event + 1;
        self.actions.extend(hosts.into_iter().map(|host| Action::Send { host, notice: Notice::Turn(turn) }));
    }

    fn try_start_task(&mut self, event: u32, step: Step) {
        if self.parties[step.client].is_running || step.time > self.peers.get_horizon() {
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

/// Returns whether `delay` has run out, and then restarts it at `interval`.
fn advance_timer(delay: &mut Duration, elapsed: Duration, interval: Duration) -> bool {
    let is_due = *delay <= elapsed;
    *delay = if is_due { interval } else { *delay - elapsed };
    is_due
}

#[cfg(test)]
mod tests;
