//! One connection to a station: decides which command to send next.
//!
//! Commands are derived from the durable state, never queued in it. A reconnection or a restart therefore resumes
//! every start and stop with no recovery code.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde_json::Value;

use crate::central_system::Time;
use crate::command::{Command, Profile, is_accepted};
use crate::config::{Config, ConnectorConfig, StationConfig};
use crate::frame::{Version, encode_call};
use crate::state::{ConnectorState, Flag, Phase, Session, State, Transaction};
use crate::transactions::Outcome;

const CALL_TIMEOUT_S: u64 = 30;
const STOP_RETRY_INTERVAL_S: u64 = 10;
/// A booting station ignores calls until its `BootNotification` is accepted. One that is silent for this long is
/// taken to have reconnected without a boot.
const BOOT_TIMEOUT_S: u64 = 2;

/// Times are monotonic seconds.
pub(crate) struct Link {
    pub version: Version,
    pub connected_at: u64,
    pub rejected_settings: BTreeSet<&'static str>,
    has_received_call: bool,
    setup_commands: VecDeque<Command>,
    /// OCPP-J allows one outstanding call in each direction.
    pending_call: Option<PendingCall>,
    /// By sequence number: sessions whose remote start has its final response.
    answered_starts: BTreeSet<u32>,
    /// By transaction ID.
    monitors: BTreeMap<String, Monitor>,
}

struct PendingCall {
    id: String,
    command: Command,
    sent_at: u64,
}

/// What this connection has received and sent about one transaction.
#[derive(Default)]
struct Monitor {
    reading_at: Option<u64>,
    has_new_reading: bool,
    cutoff_s: Option<u64>,
    stop_sent_at: Option<u64>,
    is_stop_rejected: bool,
}

impl Link {
    pub fn new(version: Version, setup_commands: Vec<Command>, now: Time) -> Self {
        Self {
            version,
            connected_at: now.monotonic_s,
            rejected_settings: BTreeSet::new(),
            has_received_call: false,
            setup_commands: setup_commands.into(),
            pending_call: None,
            answered_starts: BTreeSet::new(),
            monitors: BTreeMap::new(),
        }
    }

    pub fn record_call(&mut self) {
        self.has_received_call = true;
    }

    pub fn record_outcome(&mut self, outcome: &Outcome, now: Time) {
        if outcome.has_valid_reading {
            let monitor = self.monitors.entry(outcome.transaction_id.clone()).or_default();
            (monitor.reading_at, monitor.has_new_reading) = (Some(now.monotonic_s), true);
        }
    }

    pub fn is_stop_rejected(&self, transaction_id: &str) -> bool {
        self.monitors.get(transaction_id).is_some_and(|monitor| monitor.is_stop_rejected)
    }

    pub fn handle_response(&mut self, state: &mut State, id: &str, payload: &Value) {
        let Some(call) = self.pending_call.take_if(|call| call.id == id) else { return };
        match (call.command, is_accepted(payload)) {
            (Command::Configure { name, .. }, false) => {
                self.rejected_settings.insert(name);
            }
            // The flag makes the next poll repeat the start without a profile.
            (Command::Start { sequence, profile: Some(_), .. } | Command::RenewProfile { sequence, .. }, false) => {
                state.add_flag(Some(sequence), Flag::ProfileRejected);
            }
            // A rejection does not close the session: an earlier copy of the start may have succeeded.
            (Command::Start { sequence, .. }, _) => {
                self.answered_starts.insert(sequence);
            }
            (Command::Stop { transaction_id }, is_accepted) => {
                self.monitors.entry(transaction_id).or_default().is_stop_rejected = !is_accepted;
            }
            _ => {}
        }
    }

    /// Returns the next CALL frame, with message ID `id`, if one is due.
    pub fn poll_call(
        &mut self,
        config: &Config,
        station: &StationConfig,
        state: &mut State,
        id: String,
        now: Time,
    ) -> Option<String> {
        self.answered_starts.retain(|sequence| state.sessions.contains_key(sequence));
        self.monitors.retain(|id, _| list_running(state, station).any(|transaction| transaction.id == *id));
        self.pending_call.take_if(|call| now.monotonic_s >= call.sent_at + CALL_TIMEOUT_S);
        let may_be_booting = !self.has_received_call && now.monotonic_s < self.connected_at + BOOT_TIMEOUT_S;
        if self.pending_call.is_some() || may_be_booting {
            return None;
        }
        let command = self
            .poll_stop(config, station, state, now)
            .or_else(|| self.setup_commands.pop_front())
            .or_else(|| self.poll_start(config, station, state, now))
            .or_else(|| self.poll_profile(config, station, state, now))?;
        let (action, payload) = command.encode(self.version);
        let frame = encode_call(&id, action, &payload);
        self.pending_call = Some(PendingCall { id, command, sent_at: now.monotonic_s });
        Some(frame)
    }

    fn poll_stop(&mut self, config: &Config, station: &StationConfig, state: &State, now: Time) -> Option<Command> {
        list_running(state, station).find_map(|transaction| {
            let monitor = self.monitors.entry(transaction.id.clone()).or_default();
            let is_due = match (monitor.stop_sent_at, find_payment(config, state, transaction)) {
                (Some(sent_at), _) => now.monotonic_s >= sent_at + STOP_RETRY_INTERVAL_S,
                (None, None) => !transaction.is_standby(),
                (None, Some((session, connector))) => {
                    let energy_wh = transaction.meter.get_energy_wh();
                    let remaining_s = compute_remaining_s(session, connector, energy_wh);
                    let reading_age_s = now.monotonic_s - *monitor.reading_at.get_or_insert(now.monotonic_s);
                    // The next sample would be too late, or samples have ceased and the payment may be used up.
                    (energy_wh > 0 && remaining_s <= u64::from(config.sample_interval_s + config.stop_latency_s))
                        || reading_age_s > remaining_s.max(compute_margin_s(config))
                }
            };
            is_due.then(|| {
                monitor.stop_sent_at = Some(now.monotonic_s);
                Command::Stop { transaction_id: transaction.id.clone() }
            })
        })
    }

    fn poll_start(&self, config: &Config, station: &StationConfig, state: &mut State, now: Time) -> Option<Command> {
        let (sequence, connector) = station.connectors.iter().find_map(|connector| {
            let (sequence, session) = state.find_active_session(connector.number)?;
            let is_free = state.get_connector_state(&station.id, connector) <= ConnectorState::Available;
            (is_free && !session.is_started && !self.answered_starts.contains(&sequence))
                .then_some((sequence, connector))
        })?;
        let session = state.sessions.get_mut(&sequence)?;
        session.requested_at.get_or_insert(now.unix_s);
        let cutoff_s = compute_remaining_s(session, connector, 0) + compute_margin_s(config);
        let profile = Profile { connector: connector.clone(), cutoff_s };
        Some(Command::Start {
            sequence,
            ocpp_id: connector.ocpp_id,
            tag: station.password.derive_tag(sequence),
            profile: (!session.flags.contains(&Flag::ProfileRejected)).then_some(profile),
        })
    }

    /// Moves the cutoff after a reading, so that a car that draws less than the maximum power still gets its energy.
    fn poll_profile(&mut self, config: &Config, station: &StationConfig, state: &State, now: Time) -> Option<Command> {
        list_running(state, station).find_map(|transaction| {
            let (session, connector) = find_payment(config, state, transaction)?;
            let monitor = self.monitors.get_mut(&transaction.id)?;
            if !std::mem::take(&mut monitor.has_new_reading) || monitor.stop_sent_at.is_some() {
                return None;
            }
            // The request precedes the transaction, so this errs towards a later cutoff.
            let elapsed_s = u64::try_from(now.unix_s - session.requested_at?).unwrap_or(0);
            let remaining_s = compute_remaining_s(session, connector, transaction.meter.get_energy_wh());
            let cutoff_s = elapsed_s + remaining_s + compute_margin_s(config);
            if monitor.cutoff_s.is_some_and(|sent_s| sent_s.abs_diff(cutoff_s) < config.sample_interval_s.into()) {
                return None;
            }
            monitor.cutoff_s = Some(cutoff_s);
            Some(Command::RenewProfile {
                sequence: transaction.sequence?,
                transaction_id: transaction.id.clone(),
                profile: Profile { connector: connector.clone(), cutoff_s },
            })
        })
    }
}

fn list_running<'a>(state: &'a State, station: &'a StationConfig) -> impl Iterator<Item = &'a Transaction> {
    let transactions = state.transactions.iter();
    transactions.filter(|transaction| transaction.phase == Phase::Running && transaction.station_id == station.id)
}

fn find_payment<'a>(
    config: &'a Config,
    state: &'a State,
    transaction: &Transaction,
) -> Option<(&'a Session, &'a ConnectorConfig)> {
    let session = state.find_paying_session(transaction)?;
    Some((session, config.find_connector(session.connector)?.1))
}

/// Returns the time in which the connector can deliver the rest of the payment at its maximum power.
fn compute_remaining_s(session: &Session, connector: &ConnectorConfig, energy_wh: u64) -> u64 {
    (u64::from(session.paid_wh).saturating_sub(energy_wh) * 3_600).div_ceil(connector.maximum_power_w.into())
}

/// Returns the time within which the next sample is expected, with one interval of tolerance.
fn compute_margin_s(config: &Config) -> u64 {
    2 * u64::from(config.sample_interval_s)
}
