//! The state machine: frames, sessions and time in; state to persist, closes and frames out.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::command::{HEARTBEAT_INTERVAL_S, list_setup_commands};
use crate::config::{Config, ConfigError};
use crate::connectors::ConnectorState;
use crate::frame::{Frame, FrameError, Version, encode_result};
use crate::ledger::{Close, OpenSession};
use crate::link::Link;
use crate::message::{Message, Report};
use crate::state::{Flag, Phase, Session, State, Transaction};
use crate::status::{SessionProgress, Status};
use crate::transactions::{Context, Outcome};

#[derive(Clone, Copy, Debug)]
pub struct Time {
    /// For stations' clocks, closes and the duration of a restart.
    pub unix_s: i64,
    /// For timeouts and metering. It never decreases during the life of a `CentralSystem`.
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
    /// Converts the caller's monotonic clock to that of the state. `None` until the first input.
    clock_offset_s: Option<u64>,
    /// Monotonic time of the last input.
    latest_input_at: u64,
    /// Monotonic time at which each session that has not started was first polled.
    session_timers: BTreeMap<u32, u64>,
    /// By station ID and transaction ID. A message that shows that the transaction goes on resets its timer.
    transaction_timers: BTreeMap<(String, String), TransactionTimer>,
}

#[derive(Clone, Copy)]
struct TransactionTimer {
    since: u64,
    is_stop_expected: bool,
}

impl CentralSystem {
    pub fn new(config: Config, state: State) -> Result<Self, ConfigError> {
        config.validate()?;
        Ok(Self {
            config,
            clock_offset_s: None,
            latest_input_at: state.saved_at,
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
        let now = self.convert_time(now);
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

    /// An error is for the log only: its CALLERROR, if there is one, is part of the next output.
    pub fn handle_frame(&mut self, station_id: &str, text: &str, now: Time) -> Result<(), FrameError> {
        let now = self.convert_time(now);
        let version = self.links.get(station_id).ok_or(FrameError::NotConnected)?.version;
        self.dispatch_frame(station_id, text, now).inspect_err(|error| {
            self.frames.extend(error.encode_response(version, text).map(|response| (station_id.to_owned(), response)));
        })
    }

    /// Adopts new sessions, applies timeouts and returns what to do. Call it after each input and once a second.
    pub fn poll(&mut self, open_sessions: &[OpenSession], now: Time) -> Output {
        let now = self.convert_time(now);
        for &OpenSession { sequence, connector, paid_wh, is_stop_requested, start_time } in open_sessions {
            let create_session = || Session { connector, paid_wh, ..Session::default() };
            self.state.sessions.entry(sequence).or_insert_with(create_session).is_stop_requested |= is_stop_requested;
            // Only the wall clock shows how long a payment has waited for this process.
            if self.saved_state.is_none() && self.state.sessions[&sequence].requested_at.is_none() {
                let age_s = now.unix_s.saturating_sub(start_time).max(0) as u64;
                self.session_timers.insert(sequence, now.monotonic_s.saturating_sub(age_s));
            }
        }
        self.expire_sessions(now);
        self.schedule_stops(now.monotonic_s);
        self.expire_transactions(now);
        let open_sequences = open_sessions.iter().map(|session| session.sequence).collect();
        self.state.prune_history(&open_sequences, now);
        for station in &self.config.stations {
            let Some(link) = self.links.get_mut(&station.id) else { continue };
            // The time keeps message IDs distinct across restarts.
            let id = format!("{}-{}", now.unix_s, self.call_count);
            if let Some(frame) = link.poll_call(&self.config, station, &mut self.state, id, now.monotonic_s) {
                self.call_count += 1;
                self.frames.push((station.id.clone(), frame));
            }
        }
        let is_changed = self.saved_state.as_ref() != Some(&self.state);
        if is_changed {
            self.state.saved_at = now.monotonic_s;
        }
        Output {
            state: is_changed.then(|| self.saved_state.insert(self.state.clone()).clone()),
            closes: open_sequences.iter().filter_map(|sequence| self.state.sessions[sequence].close).collect(),
            frames: std::mem::take(&mut self.frames),
        }
    }

    pub fn get_status(&self) -> Status {
        Status::new(&self.config, &self.state, &self.links)
    }

    /// Returns `None` unless the session has been polled, and is open or recently closed.
    pub fn get_progress(&self, sequence: u32) -> Option<SessionProgress> {
        let is_known = self.state.sessions.contains_key(&sequence);
        is_known.then(|| SessionProgress::new(&self.state, sequence, self.latest_input_at))
    }

    /// The state's clock advances by the wall clock across a restart, but never backwards, and is monotonic otherwise.
    fn convert_time(&mut self, now: Time) -> Time {
        let start_s = self.state.saved_at.max(now.unix_s.max(0) as u64);
        let offset_s = *self.clock_offset_s.get_or_insert(start_s.saturating_sub(now.monotonic_s));
        self.latest_input_at = now.monotonic_s + offset_s;
        Time { monotonic_s: self.latest_input_at, ..now }
    }

    fn dispatch_frame(&mut self, station_id: &str, text: &str, now: Time) -> Result<(), FrameError> {
        let link = self.links.get_mut(station_id).expect("the caller found the link");
        match Frame::parse(text)? {
            Frame::Response { id, payload } => link.handle_response(&mut self.state, &id, &payload, now),
            Frame::Call { id, action, payload } => {
                let message = Message::parse(link.version, &action, &payload)?;
                let response = encode_result(&id, &self.handle_message(station_id, message, now));
                self.frames.push((station_id.to_owned(), response));
            }
        }
        Ok(())
    }

    /// Returns the response's payload.
    fn handle_message(&mut self, station_id: &str, message: Message, now: Time) -> Value {
        let station = self.config.find_station(station_id).expect("only configured stations have a link");
        let link = self.links.get_mut(station_id).expect("the caller found the link");
        let version = link.version;
        if matches!(message, Message::Boot) {
            *link = Link::new(version, list_setup_commands(&self.config, station, version), now);
            let transactions = self.state.transactions.iter_mut();
            transactions.filter(|other| other.station_id == station_id).for_each(Transaction::mark_in_doubt);
        }
        link.record_call();
        match &message {
            Message::Sample(report) if self.state.find_named_transaction(station, report).is_none() => {}
            Message::Start(_) | Message::Sample(_) | Message::Stop(_) => link.transaction_reported_at = now.monotonic_s,
            Message::Event(report) => {
                link.transaction_reported_at = now.monotonic_s;
                link.record_timestamp(&report.timestamp, now.monotonic_s);
            }
            _ => {}
        }
        let Link { connected_at, transaction_reported_at, .. } = *link;
        let context = &Context { config: &self.config, station, connected_at, transaction_reported_at, now };
        let mut record_outcome = |outcome: Outcome| {
            if outcome.has_reading {
                link.record_reading(&outcome.transaction_id);
            }
            if outcome.is_alive {
                self.transaction_timers.remove(&(station.id.clone(), outcome.transaction_id));
            }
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
            Message::Status(report) => {
                let is_faulted = report.state >= ConnectorState::Unavailable;
                if report.ocpp_id == Some(0) {
                    link.is_faulted = is_faulted;
                } else if self.state.apply_status(context, &report) {
                    // Some stations never report the end of a fault on connector 0.
                    link.is_faulted &= is_faulted;
                    link.record_status_change();
                }
                json!({})
            }
            Message::Start(report) => {
                let outcome = self.state.apply_start(context, &report);
                let transaction_id: u32 = outcome.transaction_id.parse().expect("the counter issued the ID");
                let mut payload = record_outcome(outcome);
                payload["transactionId"] = json!(transaction_id);
                payload
            }
            Message::Sample(report) => {
                self.state.apply_sample(context, &report).map(record_outcome);
                json!({})
            }
            Message::Stop(report) => {
                self.state.apply_stop(context, &report);
                json!({})
            }
            Message::Event(report) => {
                let authorization = record_outcome(self.state.apply_event(context, &report));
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
            let is_cancelled = session.is_stop_requested
                && session.requested_at.is_none_or(|sent_at| link.is_some_and(|link| link.connected_at <= sent_at));
            let is_expired = match session.requested_at {
                Some(_) => self.is_overdue(since, link, now),
                None => now.monotonic_s - since > self.config.report_timeout_s.into(),
            };
            if is_cancelled || is_expired {
                expired_sequences.push(sequence);
            }
        }
        for sequence in expired_sequences {
            if !self.state.sessions[&sequence].is_stop_requested {
                self.state.add_flag(Some(sequence), Flag::NeverStarted);
            }
            self.state.close_session(sequence, 0, now.unix_s);
        }
    }

    /// Marks each transaction that must end: it is unpaid, its driver asked, or it may exceed its payment.
    fn schedule_stops(&mut self, now: u64) {
        for index in 0..self.state.transactions.len() {
            let transaction = &self.state.transactions[index];
            let Some(link) = self.links.get(&transaction.station_id) else { continue };
            if transaction.phase != Phase::Running || transaction.is_stop_due {
                continue;
            }
            let Some(session) = self.state.find_paying_session(transaction) else {
                self.state.transactions[index].is_stop_due = !transaction.is_standby();
                continue;
            };
            let (rating, bound) = (transaction.meter.get_rating(), transaction.meter.get_bound(now));
            let remaining_s = rating.compute_duration_s(u64::from(session.paid_wh).saturating_sub(bound.energy_wh));
            // A stop after the next sample would be too late.
            let is_exhausted = bound.energy_wh > 0
                && remaining_s <= u64::from(self.config.sample_interval_s + self.config.stop_latency_s);
            // The payment may be used up without a reading that shows it. A new connection first gets time for a sample.
            // After an outage, one that names no transaction counts only once the queue has been quiet for as long.
            let sample_timeout_s =
                rating.sample_timeout_s * if link.connected_at > transaction.started_at { 2 } else { 1 };
            let is_frozen = bound.unverified_s > remaining_s.max(rating.sample_timeout_s)
                && now - link.connected_at > sample_timeout_s;
            let (sequence, is_stop_requested) = (transaction.sequence, session.is_stop_requested);
            self.state.transactions[index].is_stop_due = is_stop_requested || is_exhausted || is_frozen;
            if is_frozen {
                self.state.add_flag(sequence, Flag::MeterFrozen);
            }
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
            let is_stop_expected = transaction.is_stop_due || transaction.is_in_doubt;
            let timer = previous_timers.get(&key).filter(|timer| timer.is_stop_expected == is_stop_expected);
            let since = timer.map_or(now.monotonic_s, |timer| timer.since);
            self.transaction_timers.insert(key, TransactionTimer { since, is_stop_expected });
            let link = self.links.get(&transaction.station_id).filter(|_| is_stop_expected);
            // The station has reported the end of charging, so only the last sample is awaited.
            let final_sample_s =
                u64::from(self.config.stop_latency_s) + transaction.meter.get_rating().sample_timeout_s;
            let is_complete = transaction.is_deauthorized
                && link.is_some_and(|link| now.monotonic_s - since.max(link.connected_at) > final_sample_s);
            if is_complete || self.is_overdue(since, link, now) {
                self.state.expire_transaction(index, &self.config, now);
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
