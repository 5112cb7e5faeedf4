//! The state machine: frames, sessions and time in; state to persist, closes and frames out.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::checkpoint::Checkpoint;
use crate::command::{HEARTBEAT_INTERVAL_S, list_setup_commands};
use crate::config::{Config, ConfigError};
use crate::connectors::ConnectorState;
use crate::faults::FaultTracker;
use crate::frame::{Frame, FrameError, Version, encode_result};
use crate::ledger::{Close, OpenSession};
use crate::link::StationLink;
use crate::maintenance::{Maintenance, MaintenanceError, MaintenanceRequest, MaintenanceResult};
use crate::message::{Message, Report, parse_time};
use crate::report_timer::ReportTimer;
use crate::reports::{Context, Outcome};
use crate::signed_values::{SignedValue, SignedValueQueue};
use crate::state::{Flag, Session, State};
use crate::status::{SessionProgress, Status};
use crate::suspensions::Suspensions;
use crate::transaction::Phase;

const MAX_POLL_INTERVAL_S: u64 = 10;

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
    /// `None` if the checkpoint is unchanged.
    pub checkpoint: Option<Checkpoint>,
    /// With the sequence number of their session. The caller stores them before it applies `closes` or sends `frames`.
    pub signed_values: Vec<(u32, SignedValue)>,
    /// Each close is repeated until its session is no longer listed as open.
    pub closes: Vec<Close>,
    /// Station ID and text frame, in sending order.
    pub frames: Vec<(String, String)>,
    /// Set when a maintenance request has ended.
    pub maintenance_result: Option<MaintenanceResult>,
}

pub struct CentralSystem {
    config: Config,
    state: State,
    saved_state: Option<State>,
    checkpoint: Checkpoint,
    suspensions: Suspensions,
    faults: FaultTracker,
    maintenance: Option<Maintenance>,
    signed_values: SignedValueQueue,
    links: BTreeMap<String, StationLink>,
    frames: Vec<(String, String)>,
    call_count: u64,
    /// Converts the caller's monotonic clock to that of the state. `None` until the first input.
    clock_offset_s: Option<u64>,
    /// Monotonic time of the last input.
    latest_input_at: u64,
    /// By sequence number, for each session that has not started.
    session_timers: BTreeMap<u32, SessionTimer>,
    /// By station ID and transaction ID. A message that shows that the transaction goes on resets its timer.
    transaction_timers: BTreeMap<(String, String), TransactionTimer>,
}

#[derive(Clone, Copy)]
struct SessionTimer {
    report: ReportTimer,
    /// When the payment was found to be cancelled, or too old to start a car.
    lapsed_at: Option<u64>,
}

#[derive(Clone, Copy)]
struct TransactionTimer {
    report: ReportTimer,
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
            checkpoint: Checkpoint::default(),
            suspensions: Suspensions::default(),
            faults: FaultTracker::default(),
            maintenance: None,
            signed_values: SignedValueQueue::default(),
            links: BTreeMap::new(),
            frames: Vec::new(),
            call_count: 0,
            session_timers: BTreeMap::new(),
            transaction_timers: BTreeMap::new(),
        })
    }

    /// Completes a lost or older state from the last [`Output::checkpoint`]. It must precede every input.
    pub fn restore_checkpoint(&mut self, checkpoint: Checkpoint, open_sessions: &[OpenSession]) {
        assert!(self.clock_offset_s.is_none(), "the checkpoint must be restored before the first input");
        self.state.restore_checkpoint(checkpoint, open_sessions);
        self.latest_input_at = self.state.saved_at;
    }

    /// Registers an authenticated connection, which replaces any earlier one of the same station.
    pub fn handle_connect(&mut self, station_id: &str, version: Version, now: Time) {
        let now = self.convert_time(now);
        self.handle_disconnect(station_id);
        if let Some(station) = self.config.find_station(station_id) {
            let link = StationLink::new(version, list_setup_commands(&self.config, station, &self.state, version), now);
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

    /// Unless it fails at once, a later [`Output`] has the result.
    pub fn request_maintenance(&mut self, request: MaintenanceRequest, now: Time) -> MaintenanceResult {
        if self.maintenance.is_some() {
            return Err(MaintenanceError::Busy);
        }
        let now = self.convert_time(now).monotonic_s;
        self.maintenance = Some(Maintenance::new(request, &self.config, &self.state, now)?);
        Ok(())
    }

    /// Adopts new sessions, applies timeouts and returns what to do. Call it after each input and once a second.
    pub fn poll(&mut self, open_sessions: &[OpenSession], now: Time) -> Output {
        let now = self.convert_time(now);
        let open_sequences = open_sessions.iter().map(|session| session.sequence).collect();
        if self.saved_state.is_none() {
            self.state.remove_closed_sessions(&open_sequences);
        }
        for &OpenSession { sequence, connector, paid_wh, is_stop_requested, start_time } in open_sessions {
            let create_session = || Session { connector, paid_wh, ..Session::default() };
            let session = self.state.sessions.entry(sequence).or_insert_with(create_session);
            session.is_stop_requested |= is_stop_requested;
            session.predates_restart |= self.saved_state.is_none() && self.state.saved_at > 0;
            // Only the wall clock shows how long a payment has waited for this process.
            let is_waiting = self.saved_state.is_none() && session.requested_at.is_none();
            let age_s = if is_waiting { now.unix_s.saturating_sub(start_time).max(0) as u64 } else { 0 };
            session.paid_at.get_or_insert(now.monotonic_s.saturating_sub(age_s));
        }
        let maintenance = self.maintenance.as_mut();
        let maintenance_result =
            maintenance.and_then(|it| it.poll_result(&mut self.state, &mut self.links, now.monotonic_s));
        self.maintenance.take_if(|_| maintenance_result.is_some());
        self.expire_sessions(now);
        self.schedule_stops(now.monotonic_s);
        self.expire_transactions(now);
        self.state.prune_history(&open_sequences, now);
        for session in open_sequences.iter().map(|sequence| &self.state.sessions[sequence]) {
            let Some(close) = session.close else { continue };
            let is_plugged = self.state.get_reported_state(session.connector) == ConnectorState::Plugged;
            self.suspensions.record_close(session.connector, close, session.is_started || is_plugged);
        }
        self.suspensions.expire_suspensions(now.unix_s);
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
            checkpoint: self.checkpoint.update_from(&self.state).then(|| self.checkpoint.clone()),
            signed_values: self.signed_values.take_bound_values(),
            closes: open_sequences.iter().filter_map(|sequence| self.state.sessions[sequence].close).collect(),
            frames: std::mem::take(&mut self.frames),
            maintenance_result,
        }
    }

    pub fn get_status(&self) -> Status {
        let maintained_connectors = self.maintenance.as_ref().map_or(&[][..], |it| &it.connectors);
        Status::new(&self.config, &self.state, &self.links, &self.suspensions, maintained_connectors)
    }

    /// Returns the status with its faults. A fault's duration counts from the first call that lists it.
    pub fn poll_status(&mut self) -> Status {
        let (status, sources) = (self.get_status(), (&self.config, &self.state, &self.suspensions));
        Status { faults: self.faults.poll_faults(sources, &status, self.latest_input_at), ..status }
    }

    /// Returns `None` unless the session has been polled, and is open or recently closed.
    pub fn get_progress(&self, sequence: u32) -> Option<SessionProgress> {
        let session = self.state.sessions.get(&sequence)?;
        let progress = SessionProgress::new(&self.state, sequence, self.latest_input_at);
        let station = self.config.find_connector(session.connector);
        let is_connected = station.is_some_and(|(station, _)| self.links.contains_key(&station.id));
        let power_w = progress.power_w.filter(|_| is_connected || session.close.is_some());
        Some(SessionProgress { power_w, ..progress })
    }

    /// The state's clock advances by the wall clock across a restart, but at least by 1 s, and is monotonic otherwise.
    fn convert_time(&mut self, now: Time) -> Time {
        let offset_s = *self.clock_offset_s.get_or_insert_with(|| {
            let start_s = (self.state.saved_at + 1).max(now.unix_s.max(0) as u64).max(now.monotonic_s);
            self.state.record_restart(start_s);
            start_s - now.monotonic_s
        });
        let previous_input_at = std::mem::replace(&mut self.latest_input_at, now.monotonic_s + offset_s);
        // While this process was paused, its stations have queued their messages as in an outage.
        if self.latest_input_at - previous_input_at > MAX_POLL_INTERVAL_S {
            self.links.values_mut().for_each(|link| link.record_pause(self.latest_input_at));
        }
        Time { monotonic_s: self.latest_input_at, ..now }
    }

    fn dispatch_frame(&mut self, station_id: &str, text: &str, now: Time) -> Result<(), FrameError> {
        let link = self.links.get_mut(station_id).expect("the caller found the link");
        match Frame::parse(text)? {
            Frame::Response { id, payload } => link.handle_response(&mut self.state, &id, &payload, now),
            Frame::Call { id, action, payload } => {
                tracing::debug!(station_id, action = format!("{action:.64}"), "received a call");
                let message = Message::parse(link.version, &action, &payload, &mut link.register_streams)?;
                let response = encode_result(&id, &self.handle_message(station_id, message, now));
                self.frames.push((station_id.to_owned(), response));
            }
        }
        Ok(())
    }

    /// Returns the response's payload.
    fn handle_message(&mut self, station_id: &str, message: Message, now: Time) -> Value {
        if let Message::Start(report) | Message::Event(report) = &message {
            self.refuse_late_start(station_id, report, now);
        }
        let station = self.config.find_station(station_id).expect("only configured stations have a link");
        let link = self.links.get_mut(station_id).expect("the caller found the link");
        let version = link.version;
        if matches!(message, Message::Boot) {
            *link = StationLink::new(version, list_setup_commands(&self.config, station, &self.state, version), now);
            link.has_booted = true;
            self.state.apply_boot(station);
            self.faults.record_boot(station_id);
            station.connectors.iter().for_each(|connector| self.suspensions.record_boot(connector.number, now.unix_s));
        }
        link.record_call(now.monotonic_s);
        if let Message::Start(report) | Message::Sample(report) | Message::Stop(report) | Message::Event(report) =
            &message
        {
            if !matches!(message, Message::Sample(_)) || self.state.find_named_transaction(station, report).is_some() {
                link.transaction_reported_at = now.monotonic_s;
            } else {
                link.is_queue_quiet |=
                    now.monotonic_s - link.transaction_reported_at > self.config.get_sample_timeout_s();
            }
            link.clock.record_report(parse_time(&report.timestamp), report.is_offline, now);
        }
        let StationLink { connected_at, is_queue_quiet, available_time, .. } = *link;
        let restarted_at = self.state.restarted_at;
        let context = &Context {
            config: &self.config,
            station,
            restarted_at,
            connected_at,
            is_queue_quiet,
            is_clock_current: link.clock.is_current,
            report_age_s: link.clock.get_report_age_s(),
            available_time,
            now,
        };
        let mut record_outcome = |outcome: Outcome, report: &Report| {
            self.signed_values.add_values(
                (station_id, &outcome.transaction_id),
                outcome.sequence,
                &report.signed_values,
            );
            if outcome.has_reading {
                link.record_reading(&outcome.transaction_id);
            }
            if outcome.is_sample_discarded {
                link.record_discarded_sample(&outcome.transaction_id, now.monotonic_s);
            }
            if outcome.is_alive {
                self.transaction_timers.remove(&(station.id.clone(), outcome.transaction_id));
            }
            encode_authorization(version, outcome.sequence.is_some())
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
            Message::Statuses(reports, errors) => {
                for report in reports {
                    let connector = station.find_connector(report.ocpp_id);
                    let is_out_of_service = |link: &StationLink, state: &State| {
                        connector.is_some_and(|it| {
                            link.get_connector_state(state, station_id, it) >= ConnectorState::Unavailable
                        })
                    };
                    let was_out_of_service = is_out_of_service(link, &self.state);
                    let is_faulted = report.state >= ConnectorState::Unavailable;
                    if let Some(connector) = connector {
                        link.record_status(connector, &report, now);
                    }
                    if report.ocpp_id == Some(0) {
                        link.is_faulted = is_faulted;
                    } else if self.state.apply_status(context, &report) {
                        // Some stations never report the end of a fault on connector 0.
                        link.is_faulted &= is_faulted;
                        link.record_status_change();
                    }
                    if let Some(connector) =
                        connector.filter(|_| was_out_of_service && !is_out_of_service(link, &self.state))
                    {
                        self.faults.record_recovery(station_id, connector.ocpp_id);
                    }
                }
                errors.into_iter().for_each(|error| self.faults.record_error(station_id, error));
                json!({})
            }
            Message::Start(report) => {
                let outcome = self.state.apply_start(context, &report);
                let transaction_id: u32 = outcome.transaction_id.parse().expect("the counter issued the ID");
                let mut payload = record_outcome(outcome, &report);
                payload["transactionId"] = json!(transaction_id);
                payload
            }
            Message::Sample(report) => {
                self.state.apply_sample(context, &report).map(|outcome| record_outcome(outcome, &report));
                json!({})
            }
            Message::Stop(report) => {
                let Outcome { transaction_id, sequence, .. } = self.state.apply_stop(context, &report);
                self.signed_values.add_values((station_id, &transaction_id), sequence, &report.signed_values);
                json!({})
            }
            Message::Event(report) => {
                let authorization = record_outcome(self.state.apply_event(context, &report), &report);
                if report.tag.is_some() { authorization } else { json!({}) }
            }
            Message::DataTransfer => json!({"status": "UnknownVendorId"}),
            Message::Notification => json!({}),
        }
    }

    /// Returns the whole payment of each session that has not started in time.
    fn expire_sessions(&mut self, now: Time) {
        let previous_timers = std::mem::take(&mut self.session_timers);
        let (timeout_s, unix_s, now) = (u64::from(self.config.report_timeout_s), now.unix_s, now.monotonic_s);
        let mut expired_sequences = Vec::new();
        for (&sequence, session) in &self.state.sessions {
            if session.is_started || session.close.is_some() {
                continue;
            }
            let timer =
                previous_timers.get(&sequence).copied().unwrap_or(SessionTimer::new(session.paid_at.unwrap_or(now)));
            let timer = self.session_timers.entry(sequence).or_insert(timer);
            let Some(sent_at) = session.requested_at else {
                expired_sequences
                    .extend((session.is_stop_requested || now - timer.report.since > timeout_s).then_some(sequence));
                continue;
            };
            let station = self.config.find_connector(session.connector).map(|(station, _)| station);
            let mut link = station.and_then(|station| self.links.get_mut(&station.id));
            // The clock may have overstated a downtime.
            if session.is_stop_requested || now - sent_at.max(self.state.restarted_at) > timeout_s {
                timer.lapsed_at.get_or_insert(now);
            }
            // The station may be charging with the start in its queue, which it can withhold for a while after an
            // outage.
            let is_drained = link.as_mut().zip(timer.lapsed_at).is_some_and(|(link, lapsed_at)| {
                link.queue_probe.poll_drained(lapsed_at, now) && link.connected_at <= sent_at
            });
            let is_cancelled = session.is_stop_requested
                && is_drained
                && self.state.get_reported_state(session.connector) != ConnectorState::Busy;
            if is_cancelled || timer.report.poll_overdue(link, timeout_s, &self.config, now) {
                expired_sequences.push(sequence);
            }
        }
        expired_sequences.into_iter().for_each(|sequence| self.state.refund_session(sequence, unix_s));
    }

    /// A lapsed session stays open only for a start from an outage. Closes it if `report` starts a car that came later.
    fn refuse_late_start(&mut self, station_id: &str, report: &Report, now: Time) {
        let station = self.config.find_station(station_id).expect("only configured stations have a link");
        let Some(sequence) = self.state.find_named_session(station, report) else { return };
        let (link, session) = (&self.links[station_id], &self.state.sessions[&sequence]);
        let (_, connector) = self.config.find_connector(session.connector).expect("the session is at this station");
        let lapsed_at = self.session_timers.get(&sequence).and_then(|timer| timer.lapsed_at);
        if !session.is_started
            && lapsed_at.is_some_and(|time| link.queue_probe.is_drained(time))
            && link.follows_idle_status(connector, report, session.requested_at, now)
        {
            self.state.refund_session(sequence, now.unix_s);
        }
    }

    /// Marks each transaction that must end: it is unpaid, its driver asked, it may exceed its payment, or it has
    /// paused for longer than `maximum_pause_s`.
    fn schedule_stops(&mut self, now: u64) {
        for index in 0..self.state.transactions.len() {
            let transaction = &self.state.transactions[index];
            let Some(link) = self.links.get(&transaction.station_id) else { continue };
            if transaction.phase != Phase::Running || transaction.status.is_stop_due() {
                continue;
            }
            let Some(session) = self.state.find_paying_session(transaction) else {
                if !transaction.is_standby() {
                    self.state.transactions[index].status.request_stop();
                }
                continue;
            };
            let (rating, bound) = (transaction.meter.get_rating(), transaction.meter.get_bound(now));
            let remaining_s = rating.compute_duration_s(u64::from(session.paid_wh).saturating_sub(bound.energy_wh));
            // A stop after the next sample would be too late.
            let is_exhausted = bound.energy_wh > 0
                && remaining_s <= u64::from(self.config.sample_interval_s + self.config.stop_latency_s);
            // The payment may be used up without a reading that shows it. A new connection first gets time for a
            // sample.
            // After an outage, one that names no transaction counts only once the queue has been quiet for as long.
            let sample_timeout_s =
                rating.sample_timeout_s * if link.connected_at > transaction.start_time.at { 2 } else { 1 };
            // Messages of other connectors postpone that, and a long queue postpones the status that shows a pause.
            let (connected_s, since) = (now - link.connected_at, now.saturating_sub(rating.sample_timeout_s));
            let is_sample_awaited = connected_s <= sample_timeout_s
                || connected_s <= 2 * u64::from(self.config.report_timeout_s)
                    && (link.has_discarded_sample(&transaction.id, since) || link.clock.is_catching_up(since));
            let is_unverified = bound.unverified_s > remaining_s.max(rating.sample_timeout_s) && !is_sample_awaited;
            // A silent station may be collecting a batch of samples, so its stop reading decides whether it is frozen.
            let is_frozen = is_unverified && transaction.meter.clock.get_silence_s(now) < rating.sample_timeout_s;
            // The age excludes a downtime that the station has not confirmed.
            let pause_s = transaction.meter.get_pause_s(now).min(now - transaction.start_time.at);
            let is_pause_exceeded = pause_s > self.config.maximum_pause_s.into() && !is_sample_awaited;
            let sequence = transaction.sequence;
            if session.is_stop_requested || is_exhausted || is_unverified || is_pause_exceeded {
                self.state.transactions[index].status.request_stop();
                self.state.transactions[index].is_stopped_unverified = is_unverified;
            }
            if is_frozen {
                self.state.add_flag(sequence, Flag::MeterFrozen);
            } else if is_pause_exceeded {
                self.state.add_flag(sequence, Flag::PauseExceeded);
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
            let is_stop_expected = transaction.status.is_stop_expected();
            let link = self.links.get_mut(&transaction.station_id);
            // Some stations send only heartbeats while the car pauses.
            let is_paused = !is_stop_expected && !transaction.meter.clock.is_charging();
            let paused_until = link.as_ref().and_then(|link| link.last_call_at).filter(|_| is_paused);
            let timer = previous_timers
                .get(&key)
                .copied()
                .filter(|timer| timer.is_stop_expected == is_stop_expected && Some(timer.report.since) >= paused_until);
            let timer =
                timer.unwrap_or(TransactionTimer { report: ReportTimer::new(now.monotonic_s), is_stop_expected });
            let timer = self.transaction_timers.entry(key).or_insert(timer);
            let mut timeout_s = u64::from(self.config.report_timeout_s);
            // The station has reported the end of charging, so only the last sample is awaited.
            if transaction.status.is_deauthorized() {
                timeout_s = timeout_s.min(u64::from(self.config.stop_latency_s) + self.config.get_sample_timeout_s());
            }
            if timer.report.poll_overdue(link.filter(|_| is_stop_expected), timeout_s, &self.config, now.monotonic_s) {
                self.state.expire_transaction(index, &self.config, now);
            }
        }
    }
}

impl SessionTimer {
    fn new(since: u64) -> Self {
        Self { report: ReportTimer::new(since), lapsed_at: None }
    }
}

fn encode_authorization(version: Version, is_authorized: bool) -> Value {
    let key = if version == Version::V16 { "idTagInfo" } else { "idTokenInfo" };
    json!({key: {"status": if is_authorized { "Accepted" } else { "Invalid" }}})
}

fn format_time(now: Time) -> String {
    jiff::Timestamp::from_second(now.unix_s).unwrap_or_default().to_string()
}
