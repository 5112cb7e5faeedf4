//! The state machine: frames, sessions and time in; state to persist, closes and frames out.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::command::list_setup_commands;
use crate::config::{Config, ConfigError};
use crate::frame::{Frame, Version, encode_not_implemented, encode_result};
use crate::ledger::{Close, OpenSession};
use crate::link::Link;
use crate::message::{Message, Report};
use crate::state::{Flag, Phase, Session, State};
use crate::status::Status;
use crate::transactions::Outcome;

const HEARTBEAT_INTERVAL_S: u32 = 300;

#[derive(Clone, Copy, Debug)]
pub struct Time {
    /// For stations' clocks, closes and profile cutoffs.
    pub unix_s: i64,
    /// For timeouts. It never decreases during the life of a `CentralSystem`.
    pub monotonic_s: u64,
}

/// The caller must make `state` durable before it applies `closes` or sends `frames`. Otherwise a crash can lose an
/// acknowledged stop or reuse a transaction ID.
#[derive(Debug)]
#[must_use]
pub struct Output {
    /// `None` if the state is unchanged.
    pub state: Option<State>,
    /// Each close is repeated until its session is no longer listed as open.
    pub closes: Vec<Close>,
    /// Station ID and text frame, in sending order.
    pub frames: Vec<(String, String)>,
}

pub struct CentralSystem {
    config: Config,
    state: State,
    saved_state: Option<State>,
    links: BTreeMap<String, Link>,
    frames: Vec<(String, String)>,
    call_count: u64,
    /// Monotonic time at which each session that has not started was first polled.
    session_timers: BTreeMap<u32, u64>,
    /// Monotonic time of the last message about each running transaction, by station ID and transaction ID.
    transaction_timers: BTreeMap<(String, String), u64>,
}

impl CentralSystem {
    pub fn new(config: Config, state: State) -> Result<Self, ConfigError> {
        config.validate()?;
        Ok(Self {
            config,
            state,
            saved_state: None,
            links: BTreeMap::new(),
            frames: Vec::new(),
            call_count: 0,
            session_timers: BTreeMap::new(),
            transaction_timers: BTreeMap::new(),
        })
    }

    /// Registers an authenticated connection, which replaces any earlier one of the same station.
    pub fn handle_connect(&mut self, station_id: &str, version: Version, now: Time) {
        self.handle_disconnect(station_id);
        if let Some(station) = self.config.find_station(station_id) {
            let link = Link::new(version, list_setup_commands(&self.config, station, version), now);
            self.links.insert(station.id.clone(), link);
        }
    }

    pub fn handle_disconnect(&mut self, station_id: &str) {
        self.links.remove(station_id);
        self.frames.retain(|(recipient, _)| recipient != station_id);
    }

    /// Returns false if `text` was ignored because it is no OCPP-J frame or the station is not connected.
    pub fn handle_frame(&mut self, station_id: &str, text: &str, now: Time) -> bool {
        let (Some(link), Some(frame)) = (self.links.get_mut(station_id), Frame::parse(text)) else { return false };
        match frame {
            Frame::Response { id, payload } => link.handle_response(&mut self.state, &id, &payload),
            Frame::Call { id, action, payload } => {
                let response = match Message::parse(link.version, &action, &payload) {
                    Some(message) => encode_result(&id, &self.handle_message(station_id, message, now)),
                    None => encode_not_implemented(&id, &action),
                };
                self.frames.push((station_id.to_owned(), response));
            }
        }
        true
    }

    /// Adopts new sessions, applies timeouts and returns what to do. Call it after each input and once a second.
    pub fn poll(&mut self, open_sessions: &[OpenSession], now: Time) -> Output {
        for &OpenSession { sequence, connector, paid_wh, .. } in open_sessions {
            self.state.sessions.entry(sequence).or_insert_with(|| Session {
                connector,
                paid_wh,
                requested_at: None,
                is_started: false,
                close: None,
                flags: BTreeSet::new(),
            });
        }
        self.expire_sessions(now);
        self.expire_transactions(now);
        let open_sequences = open_sessions.iter().map(|session| session.sequence).collect();
        self.state.prune_history(&open_sequences, now.unix_s);
        for station in &self.config.stations {
            let Some(link) = self.links.get_mut(&station.id) else { continue };
            // The time keeps message IDs distinct across restarts.
            let id = format!("{}-{}", now.unix_s, self.call_count);
            if let Some(frame) = link.poll_call(&self.config, station, &mut self.state, id, now) {
                self.call_count += 1;
                self.frames.push((station.id.clone(), frame));
            }
        }
        let is_changed = self.saved_state.as_ref() != Some(&self.state);
        Output {
            state: is_changed.then(|| self.saved_state.insert(self.state.clone()).clone()),
            closes: open_sequences.iter().filter_map(|sequence| self.state.sessions[sequence].close).collect(),
            frames: std::mem::take(&mut self.frames),
        }
    }

    pub fn get_status(&self) -> Status {
        Status::new(&self.config, &self.state, &self.links)
    }

    /// Returns the response's payload.
    fn handle_message(&mut self, station_id: &str, message: Message, now: Time) -> Value {
        let station = self.config.find_station(station_id).expect("only configured stations have a link");
        let link = self.links.get_mut(station_id).expect("the caller found the link");
        let version = link.version;
        if matches!(message, Message::Boot) {
            *link = Link::new(version, list_setup_commands(&self.config, station, version), now);
            self.state.faulted_stations.remove(station_id);
        }
        link.record_call();
        let mut record_outcome = |outcome: Outcome| {
            link.record_outcome(&outcome, now);
            self.transaction_timers.insert((station.id.clone(), outcome.transaction_id), now.monotonic_s);
            encode_authorization(version, outcome.is_authorized)
        };
        match message {
            Message::Boot => {
                json!({"status": "Accepted", "currentTime": format_time(now), "interval": HEARTBEAT_INTERVAL_S})
            }
            Message::Heartbeat => json!({"currentTime": format_time(now)}),
            Message::Authorize { tag } => {
                let session = self.state.find_named_session(station, &Report { tag, ..Report::default() });
                encode_authorization(version, session.is_some())
            }
            Message::Status { ocpp_id, socket_id, state } => {
                self.state.apply_status(station, ocpp_id, socket_id, state);
                json!({})
            }
            Message::Start(report) => {
                let outcome = self.state.apply_start(station, &report, now.unix_s);
                let transaction_id: u32 = outcome.transaction_id.parse().expect("the counter issued the ID");
                let mut payload = record_outcome(outcome);
                payload["transactionId"] = json!(transaction_id);
                payload
            }
            Message::Sample(report) => {
                self.state.apply_sample(station, &report, now.unix_s).map(record_outcome);
                json!({})
            }
            Message::Stop(report) => {
                self.state.apply_stop(station, &report, now.unix_s);
                json!({})
            }
            Message::Event(report) => {
                let authorization = record_outcome(self.state.apply_event(station, &report, now.unix_s));
                if report.tag.is_some() { authorization } else { json!({}) }
            }
            Message::DataTransfer => json!({"status": "UnknownVendorId"}),
            Message::Notification => json!({}),
        }
    }

    /// Returns the whole payment of each session that has not started in time.
    fn expire_sessions(&mut self, now: Time) {
        let previous_timers = std::mem::take(&mut self.session_timers);
        let mut expired_sequences = Vec::new();
        for (&sequence, session) in &self.state.sessions {
            if session.is_started || session.close.is_some() {
                continue;
            }
            let since = previous_timers.get(&sequence).copied().unwrap_or(now.monotonic_s);
            self.session_timers.insert(sequence, since);
            let station = self.config.find_connector(session.connector).map(|(station, _)| station);
            let link = station.and_then(|station| self.links.get(&station.id));
            // After a remote start, a disconnected station may be charging with the start in its queue.
            let is_expired = match session.requested_at {
                Some(_) => self.is_overdue(since, link, now),
                None => now.monotonic_s - since > self.config.report_timeout_s.into(),
            };
            if is_expired {
                expired_sequences.push(sequence);
            }
        }
        for sequence in expired_sequences {
            self.state.add_flag(Some(sequence), Flag::NeverStarted);
            self.state.close_session(sequence, 0, now.unix_s);
        }
    }

    /// Settles, at its last reading, each transaction whose stop is overdue.
    fn expire_transactions(&mut self, now: Time) {
        let previous_timers = std::mem::take(&mut self.transaction_timers);
        for index in 0..self.state.transactions.len() {
            let transaction = &self.state.transactions[index];
            if transaction.phase != Phase::Running {
                continue;
            }
            let key = (transaction.station_id.clone(), transaction.id.clone());
            let since = previous_timers.get(&key).copied().unwrap_or(now.monotonic_s);
            self.transaction_timers.insert(key, since);
            let link = self.links.get(&transaction.station_id);
            let link = link.filter(|link| transaction.is_unplugged || link.is_stop_rejected(&transaction.id));
            if self.is_overdue(since, link, now) {
                self.state.add_flag(transaction.sequence, Flag::StopMissing);
                self.state.settle_transaction(index, Phase::Expired, now.unix_s);
            }
        }
    }

    /// Returns true if a message awaited from `since` is overdue. `link` is the connection that owes it, if any.
    /// That timeout restarts with each connection, so that the station can first send its queue.
    fn is_overdue(&self, since: u64, link: Option<&Link>, now: Time) -> bool {
        now.monotonic_s - since > self.config.offline_timeout_s.into()
            || link.is_some_and(|link| {
                now.monotonic_s - since.max(link.connected_at) > self.config.report_timeout_s.into()
            })
    }
}

fn encode_authorization(version: Version, is_authorized: bool) -> Value {
    let key = if version == Version::V16 { "idTagInfo" } else { "idTokenInfo" };
    json!({key: {"status": if is_authorized { "Accepted" } else { "Invalid" }}})
}

fn format_time(now: Time) -> String {
    jiff::Timestamp::from_second(now.unix_s).unwrap_or_default().to_string()
}
