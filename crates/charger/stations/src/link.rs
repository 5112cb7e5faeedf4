//! One connection to a station: decides which command to send next.
//!
//! Commands are derived from the durable state, never queued in it. A reconnection or a restart therefore resumes
//! every start and stop with no recovery code.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde_json::Value;

use crate::central_system::Time;
use crate::command::{Command, Profile, has_error_code, is_accepted, list_status_triggers};
use crate::config::{Config, ConnectorConfig, StationConfig};
use crate::connectors::ConnectorState;
use crate::frame::{Version, encode_call};
use crate::maintenance::{MaintenanceCall, MaintenanceError};
use crate::message::{Activity, Report, StatusReport, parse_text, parse_time};
use crate::queue_probe::QueueProbe;
use crate::rating::CLOCK_TOLERANCE_S;
use crate::readings::RegisterStreams;
use crate::state::{Flag, State};
use crate::station_clock::StationClock;
use crate::timing::Confidence;
use crate::transaction::{Phase, Transaction};

const CALL_TIMEOUT_S: u64 = 10;
/// The timeout of a call that delays a stop or a start.
const BLOCKING_CALL_TIMEOUT_S: u64 = 2;
/// For starts, stops and probes.
const RETRY_INTERVAL_S: u64 = 10;
const UNANSWERED_PROFILE_RETRY_INTERVAL_S: u64 = 60;
/// The longest pause between requests for a sample that time out. Each one delays all renewals by `CALL_TIMEOUT_S`.
const MAX_SAMPLE_BACKOFF_S: u64 = 640;
/// How often a connector that cannot sell is asked for its status, in case a notification was lost.
const STATUS_POLL_INTERVAL_S: u64 = 60;
/// A booting station ignores calls until its `BootNotification` is accepted. One that is silent for this long is
/// taken to have reconnected without a boot.
const BOOT_TIMEOUT_S: u64 = 2;

/// Times are monotonic seconds.
pub(crate) struct StationLink {
    pub version: Version,
    /// When it began, or resumed after a pause of this process.
    pub connected_at: u64,
    pub rejected_settings: BTreeSet<&'static str>,
    /// True if the whole station (connector 0) reported a fault.
    pub is_faulted: bool,
    /// When the station last sent a message that names a known transaction, or else connected.
    pub transaction_reported_at: u64,
    /// True once a sample without a known transaction has followed `transaction_reported_at` by a sample timeout.
    pub is_queue_quiet: bool,
    /// The station's time in its latest status `Available`.
    pub available_time: Option<i64>,
    pub last_call_at: Option<u64>,
    /// True if the connection began with a `BootNotification`.
    pub has_booted: bool,
    pub queue_probe: QueueProbe,
    pub clock: StationClock,
    pub register_streams: RegisterStreams,
    pub maintenance_call: Option<MaintenanceCall>,
    /// The pause after the last request for a sample. It doubles with each timeout, and is 0 after a response.
    sample_backoff_s: u64,
    /// The end of that pause.
    next_sample_request_at: u64,
    /// By OCPP connector ID, for the connectors whose status this connection has reported.
    statuses: BTreeMap<u32, StatusRecord>,
    has_unanswered_call: bool,
    setup_commands: VecDeque<Command>,
    status_polled_at: u64,
    /// OCPP-J allows one outstanding call in each direction.
    pending_call: Option<PendingCall>,
    /// By sequence number.
    starts: BTreeMap<u32, StartAttempt>,
    /// By transaction ID.
    monitors: BTreeMap<String, Monitor>,
}

#[derive(Default)]
struct StatusRecord {
    is_preparing: bool,
    /// The first status that excluded a transaction.
    first_idle: Option<IdleStatus>,
}

#[derive(Clone, Copy)]
struct IdleStatus {
    station_time: Option<i64>,
    received_at: u64,
}

struct PendingCall {
    id: String,
    command: Command,
    sent_at: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum CallResult {
    Accepted,
    Rejected,
    TimedOut,
}

/// The next remote start of one session.
#[derive(Clone, Copy, Default)]
struct StartAttempt {
    is_accepted: bool,
    omits_assumed_phase_count: bool,
    omits_profile: bool,
    due_at: u64,
}

/// What this connection has received and sent about one transaction.
#[derive(Default)]
struct Monitor {
    has_new_reading: bool,
    /// True once this connection has sent a reading since `connected_at`, or has shown that none is queued.
    is_reported: bool,
    sample_requested_at: Option<u64>,
    /// When a sample was last requested because the transaction was silent.
    polled_at: u64,
    /// When a sample was last discarded, unless a reading has followed.
    sample_discarded_at: Option<u64>,
    /// The last cutoff that was sent, plus the start time of an absolute profile.
    cutoff_s: Option<u64>,
    /// A station also rejects any profile for a transaction that has just ended, so this says nothing of the next one.
    has_rejected_absolute_profile: bool,
    /// True once the station has rejected the assumed `numberPhases`, as a DC station does, or has exceeded the rating.
    omits_assumed_phase_count: bool,
    next_profile_at: u64,
    next_stop_at: u64,
}

impl StationLink {
    pub fn new(version: Version, setup_commands: Vec<Command>, now: Time) -> Self {
        Self {
            version,
            connected_at: now.monotonic_s,
            rejected_settings: BTreeSet::new(),
            is_faulted: false,
            transaction_reported_at: now.monotonic_s,
            is_queue_quiet: false,
            clock: StationClock::new(now),
            register_streams: RegisterStreams::default(),
            maintenance_call: None,
            sample_backoff_s: 0,
            next_sample_request_at: 0,
            statuses: BTreeMap::new(),
            available_time: None,
            last_call_at: None,
            has_booted: false,
            queue_probe: QueueProbe::default(),
            has_unanswered_call: false,
            setup_commands: setup_commands.into(),
            status_polled_at: now.monotonic_s,
            pending_call: None,
            starts: BTreeMap::new(),
            monitors: BTreeMap::new(),
        }
    }

    pub fn record_pause(&mut self, now: u64) {
        (self.connected_at, self.transaction_reported_at, self.is_queue_quiet) = (now, now, false);
        self.clock.record_pause();
        self.monitors.values_mut().for_each(|monitor| monitor.is_reported = false);
    }

    pub fn record_call(&mut self, now: u64) {
        self.last_call_at = Some(now);
        self.queue_probe.record_call(now);
    }

    pub fn record_status(&mut self, connector: &ConnectorConfig, report: &StatusReport, now: Time) {
        let record = self.statuses.entry(connector.ocpp_id).or_default();
        record.is_preparing = report.is_preparing;
        if report.state == ConnectorState::Available || report.activity == Some(Activity::NoTransaction) {
            record.first_idle.get_or_insert(IdleStatus { station_time: report.time, received_at: now.monotonic_s });
        }
        if report.state == ConnectorState::Available {
            self.available_time = report.time;
        }
        self.clock.record_timestamp(report.time, now);
    }

    /// Returns true if `report` may be newer than a status without a transaction, and so not queued in an outage.
    /// `requested_at` is the time of the remote start.
    pub fn follows_idle_status(
        &self,
        connector: &ConnectorConfig,
        report: &Report,
        requested_at: Option<u64>,
        now: Time,
    ) -> bool {
        let Some(record) = self.statuses.get(&connector.ocpp_id).filter(|_| !report.is_offline) else { return false };
        let (Some(idle), start_time) = (record.first_idle, parse_time(&report.timestamp)) else { return false };
        if idle.station_time.is_some() {
            return start_time > idle.station_time;
        }
        // The timestamp of a status is optional in OCPP 1.6. Heartbeats set the station's clock, so the charger's dates
        // the start, unless the result is impossible. Then it may be that of another car.
        let possible_times =
            requested_at.unwrap_or(0).saturating_sub(CLOCK_TOLERANCE_S)..=now.monotonic_s + CLOCK_TOLERANCE_S;
        let started_at = start_time.and_then(|time| now.monotonic_s.checked_add_signed(time - now.unix_s));
        started_at.filter(|time| possible_times.contains(time)).is_none_or(|time| time > idle.received_at)
    }

    pub fn record_reading(&mut self, transaction_id: &str) {
        let monitor = self.monitors.entry(transaction_id.to_owned()).or_default();
        (monitor.has_new_reading, monitor.is_reported, monitor.sample_discarded_at) = (true, true, None);
    }

    pub fn record_discarded_sample(&mut self, transaction_id: &str, now: u64) {
        self.monitors.entry(transaction_id.to_owned()).or_default().sample_discarded_at = Some(now);
    }

    /// Returns true if the transaction's latest sample was discarded, at `since` or later.
    pub fn has_discarded_sample(&self, transaction_id: &str, since: u64) -> bool {
        self.monitors.get(transaction_id).is_some_and(|monitor| monitor.sample_discarded_at >= Some(since))
    }

    /// A station that rejected a start may accept it now, for example because the cable is in.
    pub fn record_status_change(&mut self) {
        self.starts.retain(|_, attempt| attempt.is_accepted);
    }

    pub fn get_connector_state(&self, state: &State, station_id: &str, connector: &ConnectorConfig) -> ConnectorState {
        if self.is_faulted { ConnectorState::Faulted } else { state.get_connector_state(station_id, connector) }
    }

    pub fn handle_response(&mut self, state: &mut State, id: &str, payload: &Value, now: Time) {
        if let Some(call) = self.pending_call.take_if(|call| call.id == id) {
            if matches!(call.command, Command::Reset { .. } | Command::Unlock { .. }) {
                let result = match parse_text(&payload["status"]).as_deref() {
                    Some("Accepted" | "Scheduled" | "Unlocked") => Ok(()),
                    status => Err(MaintenanceError::Refused(status.unwrap_or("CALLERROR").into())),
                };
                self.maintenance_call = Some(MaintenanceCall::Complete(result));
            }
            let is_accepted = match call.command {
                Command::ProbeQueue => payload["messagesInQueue"] != true,
                _ => is_accepted(payload),
            };
            if let Command::Start { sequence, profile: Some(Profile { assumes_single_phase: false, .. }), .. } =
                call.command
                && is_accepted
                && has_error_code(payload)
            {
                state.add_flag(Some(sequence), Flag::ProfileRejected);
            }
            let result = if is_accepted { CallResult::Accepted } else { CallResult::Rejected };
            self.complete_call(state, call.command, result, now.monotonic_s);
        }
    }

    /// Returns the next CALL frame, with message ID `id`, if one is due.
    pub fn poll_call(
        &mut self,
        config: &Config,
        station: &StationConfig,
        state: &mut State,
        id: String,
        now: u64,
    ) -> Option<String> {
        self.starts.retain(|sequence, _| state.sessions.contains_key(sequence));
        self.monitors.retain(|id, _| list_running(state, station).any(|transaction| transaction.id == *id));
        self.expire_call(config, station, state, now);
        let may_be_booting = self.last_call_at.is_none() && now < self.connected_at + BOOT_TIMEOUT_S;
        if self.pending_call.is_some() || may_be_booting {
            return None;
        }
        self.queue_status_polls(station, state, now);
        // Settings precede a start, because they may apply only to later transactions, unless they are timing out.
        let command = self
            .poll_maintenance()
            .or_else(|| self.poll_stop(station, state, now))
            .or_else(|| self.setup_commands.pop_front_if(|_| !self.has_unanswered_call))
            .or_else(|| self.poll_start(config, station, state, now))
            .or_else(|| self.poll_profile(config, station, state, now))
            .or_else(|| self.queue_probe.poll_probe(config.report_timeout_s, now).then_some(Command::ProbeQueue))
            .or_else(|| self.setup_commands.pop_front())?;
        let (action, payload) = command.encode(self.version);
        let frame = encode_call(&id, action, &payload);
        self.pending_call = Some(PendingCall { id, command, sent_at: now });
        Some(frame)
    }

    fn poll_maintenance(&mut self) -> Option<Command> {
        let call = self.maintenance_call.as_mut().filter(|call| matches!(call, MaintenanceCall::Queued(_)))?;
        let MaintenanceCall::Queued(command) = std::mem::replace(call, MaintenanceCall::Sent) else { return None };
        Some(command)
    }

    fn expire_call(&mut self, config: &Config, station: &StationConfig, state: &mut State, now: u64) {
        let Some(call) = &self.pending_call else { return };
        let is_urgent = matches!(call.command, Command::Start { .. } | Command::Stop { .. });
        let is_blocking = self.find_due_stop(station, state, now).is_some()
            || (!is_urgent && self.find_due_start(config, station, state, now).is_some());
        let timeout_s = if is_blocking { BLOCKING_CALL_TIMEOUT_S } else { CALL_TIMEOUT_S };
        if let Some(call) = self.pending_call.take_if(|call| now >= call.sent_at + timeout_s) {
            self.has_unanswered_call = true;
            self.complete_call(state, call.command, CallResult::TimedOut, now);
        }
    }

    fn complete_call(&mut self, state: &mut State, command: Command, result: CallResult, now: u64) {
        let is_accepted = result == CallResult::Accepted;
        match command {
            Command::Configure { name, .. } if !is_accepted => {
                self.rejected_settings.insert(name);
            }
            Command::TriggerSample { .. } => {
                let backoff_s = (2 * self.sample_backoff_s).clamp(8 * CALL_TIMEOUT_S, MAX_SAMPLE_BACKOFF_S);
                self.sample_backoff_s = if result == CallResult::TimedOut { backoff_s } else { 0 };
                self.next_sample_request_at = now + self.sample_backoff_s;
            }
            Command::Reset { .. } | Command::Unlock { .. } if result == CallResult::TimedOut => {
                self.maintenance_call = Some(MaintenanceCall::Complete(Err(MaintenanceError::NoAnswer)));
            }
            Command::ProbeQueue if is_accepted => self.queue_probe.record_success(),
            Command::ProbeQueue => self.queue_probe.record_failure(now + RETRY_INTERVAL_S),
            // A rejection does not close the session: an earlier copy of the start may have succeeded.
            Command::Start { sequence, profile, .. } => {
                if is_accepted && profile.is_none() {
                    state.add_flag(Some(sequence), Flag::ProfileRejected);
                }
                let is_profile_suspect = profile.is_some() && result == CallResult::Rejected;
                let due_at = now + if is_profile_suspect { 0 } else { RETRY_INTERVAL_S };
                let omits_assumed_phase_count =
                    is_profile_suspect && profile.as_ref().is_some_and(|it| it.assumes_single_phase);
                let omits_profile = profile.is_some() && !omits_assumed_phase_count;
                self.starts
                    .insert(sequence, StartAttempt { is_accepted, omits_assumed_phase_count, omits_profile, due_at });
            }
            // Some stations support only relative profiles.
            Command::RenewProfile { transaction_id, profile, .. }
                if result == CallResult::Rejected
                    && profile.start_time.is_some()
                    && self.monitors.get(&transaction_id).is_none_or(|it| !it.has_rejected_absolute_profile) =>
            {
                let monitor = self.monitors.entry(transaction_id).or_default();
                monitor.has_rejected_absolute_profile = true;
                (monitor.cutoff_s, monitor.has_new_reading) = (None, true);
            }
            Command::RenewProfile { transaction_id, profile, .. }
                if result == CallResult::Rejected && profile.assumes_single_phase =>
            {
                let monitor = self.monitors.entry(transaction_id).or_default();
                (monitor.omits_assumed_phase_count, monitor.has_rejected_absolute_profile) = (true, false);
                (monitor.cutoff_s, monitor.has_new_reading) = (None, true);
            }
            Command::RenewProfile { sequence, transaction_id, .. } if !is_accepted => {
                state.add_flag(Some(sequence), Flag::ProfileRejected);
                let delay_s =
                    if result == CallResult::TimedOut { UNANSWERED_PROFILE_RETRY_INTERVAL_S } else { RETRY_INTERVAL_S };
                let monitor = self.monitors.entry(transaction_id).or_default();
                (monitor.cutoff_s, monitor.next_profile_at) = (None, now + delay_s);
            }
            _ => {}
        }
    }

    fn queue_status_polls(&mut self, station: &StationConfig, state: &State, now: u64) {
        if now < self.status_polled_at + STATUS_POLL_INTERVAL_S || !self.setup_commands.is_empty() {
            return;
        }
        self.status_polled_at = now;
        let blocked_connectors = station.connectors.iter().filter(|connector| {
            state.find_active_session(connector.number).is_none()
                && !state.get_connector_state(&station.id, connector).can_start()
        });
        let triggers = blocked_connectors.flat_map(|connector| list_status_triggers(connector, state, self.version));
        let is_station_blocked = self.is_faulted && self.version == Version::V16;
        let whole_station = is_station_blocked.then_some(Command::TriggerStatus { ocpp_id: 0, socket_id: 1 });
        self.setup_commands.extend(triggers.chain(whole_station));
    }

    fn find_due_stop(&self, station: &StationConfig, state: &State, now: u64) -> Option<String> {
        let transaction = list_running(state, station).find(|transaction| {
            transaction.status.is_stop_due()
                && self.monitors.get(&transaction.id).is_none_or(|monitor| now >= monitor.next_stop_at)
        })?;
        Some(transaction.id.clone())
    }

    fn poll_stop(&mut self, station: &StationConfig, state: &State, now: u64) -> Option<Command> {
        let transaction_id = self.find_due_stop(station, state, now)?;
        self.monitors.entry(transaction_id.clone()).or_default().next_stop_at = now + RETRY_INTERVAL_S;
        Some(Command::Stop { transaction_id })
    }

    /// Returns the sequence number and the connector of a session that needs a remote start.
    fn find_due_start<'a>(
        &self,
        config: &Config,
        station: &'a StationConfig,
        state: &State,
        now: u64,
    ) -> Option<(u32, &'a ConnectorConfig)> {
        station.connectors.iter().find_map(|connector| {
            let (sequence, session) = state.find_active_session(connector.number)?;
            let attempt = self.starts.get(&sequence).copied().unwrap_or_default();
            let connector_state = self.get_connector_state(state, &station.id, connector);
            // The session may stay open for a start in the station's queue, but no car may begin after its timeout.
            let may_hold_start =
                self.has_unanswered_call || session.requested_at.is_some_and(|sent_at| sent_at < self.connected_at);
            let has_car = connector_state == ConnectorState::Plugged
                && self.statuses.get(&connector.ocpp_id).is_some_and(|status| !(status.is_preparing && may_hold_start));
            let wait_s = if has_car { 0 } else { config.get_plug_timeout_s() };
            // A board without a real-time clock shows no downtime, so that timeout may have passed. A boot of the
            // station suggests a power cut.
            let is_age_unknown = session.predates_restart
                && (self.has_booted || session.requested_at.is_some_and(|sent_at| sent_at < state.restarted_at));
            let latest_start_s = session.paid_at.map_or(0, |paid_at| now - paid_at) + u64::from(wait_s);
            let is_due = !session.is_started
                && latest_start_s <= config.report_timeout_s.into()
                && !is_age_unknown
                && !session.is_stop_requested
                && !attempt.is_accepted
                && now >= attempt.due_at
                && connector_state.can_start();
            is_due.then_some((sequence, connector))
        })
    }

    fn poll_start(&self, config: &Config, station: &StationConfig, state: &mut State, now: u64) -> Option<Command> {
        let (sequence, connector) = self.find_due_start(config, station, state, now)?;
        let started_at = state.find_plugged_transaction(&station.id, connector).map(|plugged| plugged.start_time.at);
        let session = state.sessions.get_mut(&sequence)?;
        session.requested_at.get_or_insert(now);
        let rating = config.get_rating(&station.id, Some(connector.ocpp_id));
        let age_s = now - started_at.unwrap_or(now);
        let cutoff_s = age_s + rating.compute_duration_s(session.paid_wh.into()) + rating.sample_timeout_s;
        let start_time = started_at.and_then(|time| self.clock.convert_time(time, false));
        let attempt = self.starts.get(&sequence).copied().unwrap_or_default();
        Some(Command::Start {
            sequence,
            ocpp_id: connector.ocpp_id,
            tag: station.password.derive_tag(sequence),
            profile: (!attempt.omits_profile).then(|| Profile {
                assumes_single_phase: connector.is_assumed_single_phase() && !attempt.omits_assumed_phase_count,
                connector: connector.clone(),
                cutoff_s,
                start_time,
                elapsed: None,
            }),
        })
    }

    /// Moves the cutoff after a reading, so that a car that draws less than the maximum power still gets its energy.
    fn poll_profile(&mut self, config: &Config, station: &StationConfig, state: &State, now: u64) -> Option<Command> {
        let mut silent_transaction = None;
        let command = list_running(state, station).find_map(|transaction| {
            let session = state.find_paying_session(transaction)?;
            let (_, connector) = config.find_connector(session.connector)?;
            let predates_payment =
                transaction.event_number.is_some() && Some(transaction.start_time.at) < session.requested_at;
            let is_age_uncertain = transaction.start_time.confidence > Confidence::Observed;
            // A station may count a relative profile from its receipt. One whose clock differs may also write local
            // time as UTC, and would misread an absolute profile.
            let tolerance_s = CLOCK_TOLERANCE_S.max(config.sample_interval_s.into());
            let is_charging = transaction.meter.clock.is_charging();
            let needs_absolute = predates_payment || is_age_uncertain && self.clock.has_timestamp();
            let monitor = self.monitors.entry(transaction.id.clone()).or_default();
            // A station that cannot switch phases applies the current of one phase to all three.
            if connector.is_assumed_single_phase()
                && !monitor.omits_assumed_phase_count
                && transaction.meter.is_rating_exceeded(3, now)
            {
                (monitor.omits_assumed_phase_count, monitor.cutoff_s) = (true, None);
            }
            let is_absolute = !monitor.has_rejected_absolute_profile
                && (needs_absolute || self.clock.is_synchronized(is_charging, tolerance_s));
            let start_time = self.clock.convert_time(transaction.start_time.at, is_charging).filter(|_| is_absolute);
            // Some stations send no samples while the car pauses. After an outage, their queue may still end the pause,
            // and only a requested sample is sure to show their present time.
            // In OCPP 2.0.1 it also shows a pause that a lost state file has recorded.
            let is_unasked =
                self.connected_at > transaction.start_time.at && monitor.sample_requested_at < Some(self.connected_at);
            let is_outdated =
                if is_charging { is_unasked && !monitor.is_reported } else { is_unasked || !monitor.is_reported };
            if is_outdated
                && now - self.connected_at > config.get_sample_timeout_s()
                && self.queue_probe.poll_drained(self.connected_at, now)
            {
                (monitor.is_reported, monitor.sample_requested_at) = (true, Some(now));
                return Some(Command::TriggerSample { ocpp_id: connector.ocpp_id });
            }
            // A charging transaction is stopped without a reading. In a pause, only a timestamp shows a step of the
            // station's clock, which moves an absolute cutoff.
            let timeout_s = config.get_sample_timeout_s();
            let is_silent = if is_charging {
                transaction.meter.clock.get_silence_s(now).min(now - self.connected_at.max(transaction.start_time.at))
                    >= timeout_s
            } else {
                is_absolute && now - self.clock.received_at > timeout_s
            };
            if is_silent
                && now - monitor.polled_at > timeout_s
                && !(is_outdated || transaction.status.is_stop_expected())
            {
                silent_transaction = Some((transaction.id.clone(), connector.ocpp_id));
            }
            // A station may have accepted the remote start without its profile, so the first renewal needs no reading.
            let is_unconfirmed = monitor.cutoff_s.is_none() && transaction.start_time.at >= self.connected_at;
            let is_current =
                std::mem::take(&mut monitor.has_new_reading) || !is_charging && monitor.is_reported || is_unconfirmed;
            if !is_current || transaction.status.is_stop_due() || now < monitor.next_profile_at {
                return None;
            }
            let (rating, bound) = (transaction.meter.get_rating(), transaction.meter.get_bound(now));
            let mut verified_s = (now - transaction.start_time.at).saturating_sub(bound.unverified_s);
            // Without timestamps, only the energy shows time that the charger has missed.
            if !self.clock.has_timestamp()
                && (transaction.start_time.confidence == Confidence::SpansRestart
                    || transaction.start_time.uncertainty_s > 0)
            {
                verified_s = verified_s.max(rating.compute_duration_s(bound.energy_wh.min(session.paid_wh.into())));
            }
            let remaining_s = rating.compute_duration_s(u64::from(session.paid_wh).saturating_sub(bound.energy_wh));
            let cutoff_s = verified_s + remaining_s + rating.sample_timeout_s;
            let end_s = cutoff_s.saturating_add_signed(start_time.map_or(0, jiff::Timestamp::as_second));
            if monitor.cutoff_s.is_some_and(|sent_s| sent_s.abs_diff(end_s) < config.sample_interval_s.into()) {
                return None;
            }
            monitor.cutoff_s = Some(end_s);
            let paid_s = rating.compute_duration_s(session.paid_wh.into());
            let elapsed = Some((verified_s.saturating_sub(rating.sample_timeout_s), paid_s));
            let assumes_single_phase = connector.is_assumed_single_phase() && !monitor.omits_assumed_phase_count;
            Some(Command::RenewProfile {
                sequence: transaction.sequence?,
                transaction_id: transaction.id.clone(),
                profile: Profile { connector: connector.clone(), assumes_single_phase, cutoff_s, start_time, elapsed },
            })
        });
        command.or_else(|| {
            let (transaction_id, ocpp_id) = silent_transaction.filter(|_| now >= self.next_sample_request_at)?;
            self.monitors.entry(transaction_id).or_default().polled_at = now;
            Some(Command::TriggerSample { ocpp_id })
        })
    }
}

fn list_running<'a>(state: &'a State, station: &'a StationConfig) -> impl Iterator<Item = &'a Transaction> {
    let transactions = state.transactions.iter();
    transactions.filter(|transaction| transaction.phase == Phase::Running && transaction.station_id == station.id)
}
