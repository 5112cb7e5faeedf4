//! Applies a station's transaction messages to the state. Every transition is idempotent.

use crate::central_system::Time;
use crate::config::{Config, StationConfig};
use crate::connectors::ConnectorState;
use crate::message::{Activity, Report, parse_time};
use crate::meter::Meter;
use crate::readings::Readings;
use crate::state::{Flag, State};
use crate::timing::{Confidence, StartTime};
use crate::transaction::{Phase, Presence, STANDBY_WH, Transaction};

/// Above the consumption of an idle station, and below the 1.4 kW of the slowest charging.
const STANDBY_POWER_W: u64 = 500;

/// The sender and the arrival time of a message.
pub(crate) struct Context<'a> {
    pub config: &'a Config,
    pub station: &'a StationConfig,
    pub restarted_at: u64,
    pub connected_at: u64,
    /// See [`StationLink::is_queue_quiet`](crate::link::StationLink::is_queue_quiet).
    pub is_queue_quiet: bool,
    /// See [`StationClock::is_current`](crate::station_clock::StationClock::is_current).
    pub is_clock_current: bool,
    /// See [`StationClock::get_report_age_s`](crate::station_clock::StationClock::get_report_age_s).
    pub report_age_s: u64,
    /// See [`StationLink::available_time`](crate::link::StationLink::available_time).
    pub available_time: Option<i64>,
    pub now: Time,
}

/// The effect of one message on a transaction.
pub(crate) struct Outcome {
    pub transaction_id: String,
    /// The session that the transaction is bound to.
    pub sequence: Option<u32>,
    pub has_reading: bool,
    /// True if a sample was discarded only because the station may still be sending its queue.
    pub is_sample_discarded: bool,
    /// True if the message restarts the transaction's timeout.
    pub is_alive: bool,
}

impl Context<'_> {
    /// Returns true if the station may still be sending messages that it queued at some time after `since`.
    pub fn may_have_queued(&self, since: u64) -> bool {
        self.connected_at > since && self.now.monotonic_s - self.connected_at <= self.config.report_timeout_s.into()
    }

    /// Returns a transaction that is reported now and began no earlier than `earliest_at`. Any connection can delay a
    /// message, but only for a paid transaction is `earliest_at` close enough to allow energy from then on.
    fn create_transaction(
        &self,
        id: String,
        ocpp_id: Option<u32>,
        sequence: Option<u32>,
        report: &Report,
        earliest_at: u64,
    ) -> Transaction {
        let (rating, now) = (self.config.get_rating(&self.station.id, ocpp_id), self.now.monotonic_s);
        let is_late = report.is_last || self.may_have_queued(earliest_at);
        // Later timestamps will show how much earlier it began.
        let queued_at = if parse_time(&report.timestamp).is_some() { self.connected_at } else { self.restarted_at };
        let started_at = if is_late { earliest_at.max(queued_at - 1) } else { now };
        let delay_limit_s = if is_late || sequence.is_some() { now } else { rating.sample_timeout_s };
        let started_after = earliest_at.max(now.saturating_sub(delay_limit_s));
        let confidence = match is_late {
            false => Confidence::Observed,
            true if earliest_at < self.restarted_at => Confidence::SpansRestart,
            true => Confidence::Estimated,
        };
        Transaction {
            ocpp_id,
            sequence,
            start_time: StartTime { at: started_at, uncertainty_s: started_at - started_after, confidence },
            ..Transaction::new(self.station.id.clone(), id, started_at, Meter::new(rating, started_after, now))
        }
    }
}

impl State {
    /// Returns the active session of `station` that `tag` or `remote_start_id` names.
    pub(crate) fn find_named_session(&self, station: &StationConfig, report: &Report) -> Option<u32> {
        let connectors = station.connectors.iter();
        connectors
            .filter(|connector| report.ocpp_id.is_none_or(|ocpp_id| ocpp_id == connector.ocpp_id))
            .filter_map(|connector| self.find_active_session(connector.number))
            .map(|(sequence, _)| sequence)
            .find(|sequence| {
                report.remote_start_id == Some(*sequence) || report.tag == Some(station.password.derive_tag(*sequence))
            })
    }

    /// OCPP 1.6 `StartTransaction`. A copy gets the ID and the status of the original.
    pub(crate) fn apply_start(&mut self, context: &Context, report: &Report) -> Outcome {
        let station = context.station;
        let original = self.find_transaction(station, |transaction| {
            let Some((start_wh, timestamp)) = &transaction.start else { return false };
            (transaction.ocpp_id, &transaction.tag, *start_wh)
                == (report.ocpp_id, &report.tag, report.readings.begin_wh)
                && (*timestamp == report.timestamp || transaction.phase == Phase::Running)
        });
        if let Some(index) = original {
            return self.create_outcome(index);
        }
        self.last_transaction_id += 1;
        let index = self.insert_transaction(context, report, self.last_transaction_id.to_string());
        self.transactions[index].start = Some((report.readings.begin_wh, report.timestamp.clone()));
        self.apply_report(index, context, report)
    }

    /// `MeterValues`. Unless it names a transaction that can have produced it, the sample belongs to the connector's
    /// running transaction, if there is one and no other car can have moved the register.
    pub(crate) fn apply_sample(&mut self, context: &Context, report: &Report) -> Option<Outcome> {
        let station = context.station;
        let running_index = self.find_transaction(station, |other| other.is_running_on(&station.id, report.ocpp_id));
        let index = match (self.find_named_transaction(station, report), running_index) {
            (Some(index), _) => index,
            (None, Some(index)) if !self.has_successor(index) => {
                let Transaction { start_time, status, .. } = self.transactions[index];
                if status.get_presence() != Presence::Confirmed {
                    return None;
                }
                // After an outage, a sample can overtake the queue, which may hold another car's start.
                if context.connected_at > start_time.at && !context.is_queue_quiet {
                    return Some(Outcome { is_sample_discarded: true, ..self.create_outcome(index) });
                }
                index
            }
            (None, _) => self.apply_idle_sample(context, report)?,
        };
        // The main meter (connector 0) or another connector's says nothing about this transaction.
        let ocpp_ids = self.transactions[index].ocpp_id.zip(report.ocpp_id);
        ocpp_ids.is_none_or(|(expected, actual)| expected == actual).then(|| self.apply_report(index, context, report))
    }

    /// Returns the transaction that a sample names, unless it has ended without a stop and another has followed.
    pub(crate) fn find_named_transaction(&self, station: &StationConfig, report: &Report) -> Option<usize> {
        self.find_transaction_by_id(station, report).filter(|&index| {
            let Transaction { phase, status, .. } = self.transactions[index];
            !((phase == Phase::Expired || phase == Phase::Running && status.get_presence() != Presence::Confirmed)
                && self.has_successor(index))
        })
    }

    /// Counts the sample of a connector without a running transaction. Idle stations name stale transactions too, so an
    /// unknown one is adopted only if the status or the register shows it. Returns the index of that transaction.
    fn apply_idle_sample(&mut self, context: &Context, report: &Report) -> Option<usize> {
        let (number, now) = (context.station.find_connector(report.ocpp_id)?.number, context.now.monotonic_s);
        let rating = context.config.get_rating(&context.station.id, report.ocpp_id);
        let is_busy = self.get_reported_state(number) == ConnectorState::Busy;
        // Stations put `transactionId` 0 on samples taken outside a transaction.
        let id = report.transaction_id.clone().filter(|id| id != "0");
        let idle_meter = &mut self.connectors.entry(number).or_default().idle_meter;
        if id.is_some() {
            let earliest_at = now.saturating_sub(context.config.offline_timeout_s.into());
            idle_meter.get_or_insert_with(|| Meter::new(rating, earliest_at, now));
        }
        idle_meter.as_mut()?.apply_readings(&report.readings, now);
        let id = id?;
        let meter = idle_meter.take_if(|meter| {
            is_busy || meter.get_billable_wh() > STANDBY_WH && meter.has_just_risen_faster_than(STANDBY_POWER_W, now)
        })?;
        let transaction = Transaction::new(context.station.id.clone(), id, now, meter);
        self.transactions.push(Transaction { ocpp_id: report.ocpp_id, ..transaction });
        Some(self.transactions.len() - 1)
    }

    /// OCPP 1.6 `StopTransaction`.
    pub(crate) fn apply_stop(&mut self, context: &Context, report: &Report) -> Outcome {
        let index =
            self.find_transaction_by_id(context.station, report).unwrap_or_else(|| self.identify_stop(context, report));
        self.apply_report(index, context, report)
    }

    /// OCPP 2.0.1 `TransactionEvent`. Any event may be the first to arrive.
    pub(crate) fn apply_event(&mut self, context: &Context, report: &Report) -> Outcome {
        let id = report.transaction_id.clone().unwrap_or_default();
        let index = match self.find_transaction(context.station, |transaction| transaction.id == id) {
            Some(index) if !self.is_id_reused(index, context.station, report) => index,
            predecessor => {
                if let Some(index) = predecessor.filter(|&index| self.transactions[index].phase == Phase::Running) {
                    self.expire_transaction(index, context.config, context.now);
                }
                let index = self.insert_transaction(context, report, id);
                let start_wh = report.readings.begin_wh.filter(|_| report.is_first);
                self.transactions[index].start = Some((start_wh, report.timestamp.clone()));
                index
            }
        };
        self.apply_report(index, context, report)
    }

    /// Returns whether an event with the ID of the transaction at `index` belongs to a later one. Against the
    /// specification, some stations count their IDs from 1 after each boot.
    fn is_id_reused(&self, index: usize, station: &StationConfig, report: &Report) -> bool {
        let known = &self.transactions[index];
        let is_interrupted =
            known.phase == Phase::Expired || known.phase == Phase::Running && known.status.is_unconfirmed();
        if self.find_named_session(station, report).is_some_and(|sequence| !self.sessions[&sequence].is_started) {
            let is_restarted = report.is_first || report.event_number <= known.event_number;
            if known.phase == Phase::Stopped || is_restarted && (is_interrupted || known.sequence.is_some()) {
                return true;
            }
        }
        let Some((start_wh, timestamp)) = &known.start else { return false };
        // Without a start reading, `timestamp` may be that of an event that has overtaken the start.
        let is_same_start = report.timestamp == *timestamp
            || start_wh.is_none() && parse_time(&report.timestamp) <= parse_time(timestamp);
        // Only the tag of a payment is used once.
        let is_copy = is_same_start || known.sequence.is_some() && report.tag.is_some() && report.tag == known.tag;
        report.is_first && !is_copy && (is_interrupted || known.phase == Phase::Stopped)
    }

    /// Returns the transaction for a stop with an unknown ID: the one that its tag and readings identify, or else a
    /// record of its own, whose ID is derived from the message so that a copy finds it again.
    fn identify_stop(&mut self, context: &Context, report: &Report) -> usize {
        let is_consistent = |mut meter: Meter| {
            !report.readings.is_empty() && meter.apply_readings(&report.readings, context.now.monotonic_s).is_empty()
        };
        let mut candidates = self.transactions.iter().enumerate().filter(|(_, transaction)| {
            transaction.station_id == context.station.id
                && transaction.sequence.is_some()
                && transaction.tag == report.tag
                && (transaction.phase == Phase::Stopped || is_consistent(transaction.meter.clone()))
        });
        if let (Some((index, transaction)), None) = (candidates.next(), candidates.next()) {
            if transaction.phase != Phase::Stopped {
                self.add_flag(transaction.sequence, Flag::UnknownTransactionId);
            }
            return index;
        }
        let id = report.transaction_id.clone().filter(|id| id != "0");
        let id = id.unwrap_or_else(|| format!("{} {}", report.tag.as_deref().unwrap_or_default(), report.timestamp));
        self.find_or_insert_transaction(context, report, id)
    }

    fn apply_report(&mut self, index: usize, context: &Context, report: &Report) -> Outcome {
        let transaction = &mut self.transactions[index];
        if transaction.phase == Phase::Stopped {
            return self.create_outcome(index);
        }
        transaction.ocpp_id = transaction.ocpp_id.or(report.ocpp_id);
        let (timeout_s, now) = (context.config.offline_timeout_s, context.now.monotonic_s);
        let station_time = parse_time(&report.timestamp);
        let missed_s = transaction.apply_station_time(station_time, timeout_s, now);
        let previous_sequence = transaction.sequence;
        let numbers = transaction.event_number.zip(report.event_number);
        let is_replay = !report.is_last && numbers.is_some_and(|(previous, current)| current < previous);
        transaction.event_number = transaction.event_number.max(report.event_number);
        if self.find_paying_session(&self.transactions[index]).is_none() {
            self.bind_session(index, context, report, numbers.is_some());
        }
        // The status that has shown a departure may have overtaken this event, which is then about the same car.
        let transaction = &self.transactions[index];
        let precedes_departure = transaction.status.get_presence() == Presence::DepartureReported
            && (report.is_offline
                || context.may_have_queued(transaction.start_time.at)
                || station_time.is_some() && station_time <= context.available_time);
        let is_outdated = |&activity: &Activity| {
            is_replay || precedes_departure && matches!(activity, Activity::Charging | Activity::Suspended)
        };
        // A car that arrives after a departure ends the session before its readings count.
        let activity = report.activity.filter(|activity| !is_outdated(activity)).map(|activity| match activity {
            Activity::NoCar if transaction.has_car => Activity::Departed,
            activity => activity,
        });
        if let Some(activity) = report.activity.filter(|&activity| !is_replay && activity != Activity::Deauthorized) {
            self.transactions[index].has_car = matches!(activity, Activity::Charging | Activity::Suspended);
        }
        if activity == Some(Activity::Charging) {
            self.apply_activity(index, context, Activity::Charging);
        }

        let connector = context.station.find_connector(self.transactions[index].ocpp_id);
        let has_car =
            connector.is_some_and(|connector| self.get_reported_state(connector.number) == ConnectorState::Plugged);
        let transaction = &mut self.transactions[index];
        let previous_wh = transaction.meter.get_bound(now).energy_wh;
        let begin = Readings { samples_wh: Vec::new(), ..report.readings };
        let mut flags = transaction.meter.apply_readings(if is_replay { &begin } else { &report.readings }, now);
        let has_new_energy = transaction.meter.get_bound(now).energy_wh > previous_wh;
        // The missed time may be a step of the station's clock, which must not make a rising register look frozen.
        if !has_new_energy && transaction.sequence == previous_sequence && !context.is_clock_current {
            transaction.meter.clock.add_missed_time(missed_s);
        }
        // If the station's clock does not measure a downtime, a jump may be its energy, and may have used up the payment.
        if flags.contains(&Flag::ReadingImplausible)
            && transaction.start_time.confidence == Confidence::SpansRestart
            && transaction.compute_station_age_s(station_time).is_none()
            && transaction.sequence.is_some()
        {
            transaction.status.request_stop();
        }
        // A pause began when its event was queued. A downtime has not counted as charging time.
        if activity == Some(Activity::Suspended) && transaction.meter.clock.is_charging() {
            transaction.meter.remove_unverified_time(context.report_age_s.min(now - context.restarted_at), now);
        }
        // A new event shows that the queue has more, or that the transaction has survived a boot.
        let is_continued = numbers.is_some_and(|(previous, current)| current > previous)
            && (report.is_offline || has_car && !transaction.status.is_stop_due());
        let is_alive = has_new_energy || is_continued || !transaction.status.is_stop_expected();
        // An expired transaction that goes on resumes, so that it is told to stop.
        if has_new_energy || (activity == Some(Activity::Charging) && !transaction.status.is_stop_due()) {
            transaction.phase = Phase::Running;
        }
        if numbers.is_some_and(|(previous, current)| current.saturating_sub(previous) > 1) {
            flags.insert(Flag::EventsMissing);
        }
        if report.is_last && report.readings.end_wh.is_none() {
            flags.insert(Flag::ReadingMissing);
        }
        let sequence = transaction.sequence;
        flags.into_iter().for_each(|flag| self.add_flag(sequence, flag));
        if report.is_last {
            self.settle_transaction(index, Phase::Stopped, context.now);
        } else if let Some(activity) = activity.filter(|&activity| activity != Activity::Charging) {
            self.apply_activity(index, context, activity);
        }
        self.update_connector(index, context.config, context.now);
        Outcome { has_reading: !report.readings.is_empty(), is_alive, ..self.create_outcome(index) }
    }

    /// Binds the transaction to the session that `report` names, unless that session has had a transaction. An OCPP 2.0.1
    /// transaction can last as long as the cable is in, and so serve one session after another.
    fn bind_session(&mut self, index: usize, context: &Context, report: &Report, has_earlier_event: bool) {
        let transaction = &mut self.transactions[index];
        if transaction.sequence.is_none() {
            transaction.tag = report.tag.clone().or(transaction.tag.take());
        }
        let names = Report {
            ocpp_id: transaction.ocpp_id,
            tag: report.tag.clone(),
            remote_start_id: report.remote_start_id,
            ..Report::default()
        };
        let Some(sequence) = self.find_named_session(context.station, &names) else { return };
        let session = self.sessions.get_mut(&sequence).expect("the session was just found");
        if std::mem::replace(&mut session.is_started, true) {
            return;
        }
        let (unpaid, now) = (&mut self.transactions[index], context.now.monotonic_s);
        let ocpp_id = context.config.find_connector(session.connector).map(|(_, connector)| connector.ocpp_id);
        let earliest_at = session.requested_at.unwrap_or(now);
        let mut paid = Transaction {
            tag: report.tag.clone(),
            start: unpaid.start.take(),
            event_number: unpaid.event_number,
            has_car: unpaid.has_car && !unpaid.status.has_departed(),
            ..context.create_transaction(unpaid.id.clone(), ocpp_id, Some(sequence), report, earliest_at)
        };
        if has_earlier_event {
            paid.start_time.at = paid.start_time.at.min(unpaid.start_time.at);
            let inherited = unpaid.start_time.confidence.min(Confidence::Estimated);
            paid.start_time.confidence = paid.start_time.confidence.max(inherited);
        }
        let is_suspended = self.connectors.get(&session.connector).is_some_and(|record| record.is_suspended);
        paid.meter.clock.set_charging(!is_suspended, now);
        // The driver does not pay for energy drawn before the authorization.
        if let Some(register_wh) = unpaid.meter.get_register_wh() {
            let is_current = !report.is_last && report.readings.location <= unpaid.meter.get_location();
            let (begin_wh, location) = match report.readings.samples_wh.first().filter(|_| is_current) {
                Some(&sample_wh) => (sample_wh, report.readings.location),
                None => (register_wh, unpaid.meter.get_location()),
            };
            unpaid.meter.apply_readings(&Readings { end_wh: Some(begin_wh), location, ..Readings::default() }, now);
            paid.meter.apply_readings(&Readings { begin_wh: Some(begin_wh), location, ..Readings::default() }, now);
            self.unattributed_wh += unpaid.meter.settle_energy().billable_wh;
        }
        *unpaid = paid;
    }

    fn create_outcome(&self, index: usize) -> Outcome {
        let transaction = &self.transactions[index];
        Outcome {
            transaction_id: transaction.id.clone(),
            sequence: transaction.sequence,
            has_reading: false,
            is_sample_discarded: false,
            is_alive: false,
        }
    }

    fn find_transaction(&self, station: &StationConfig, predicate: impl Fn(&Transaction) -> bool) -> Option<usize> {
        self.transactions.iter().rposition(|transaction| transaction.station_id == station.id && predicate(transaction))
    }

    fn find_transaction_by_id(&self, station: &StationConfig, report: &Report) -> Option<usize> {
        self.find_transaction(station, |transaction| Some(&transaction.id) == report.transaction_id.as_ref())
    }

    fn find_or_insert_transaction(&mut self, context: &Context, report: &Report, id: String) -> usize {
        let index = self.find_transaction(context.station, |transaction| transaction.id == id);
        index.unwrap_or_else(|| self.insert_transaction(context, report, id))
    }

    fn insert_transaction(&mut self, context: &Context, report: &Report, id: String) -> usize {
        let now = context.now.monotonic_s;
        let connector = context.station.find_connector(report.ocpp_id);
        let record = connector.and_then(|connector| self.connectors.get_mut(&connector.number));
        if let Some(mut idle_meter) = record.and_then(|record| record.idle_meter.take()) {
            idle_meter.apply_readings(&Readings { end_wh: report.readings.begin_wh, ..Readings::default() }, now);
            self.unattributed_wh += idle_meter.get_billable_wh();
        }
        // A connector has one transaction at a time, so the stop of an earlier one is missing.
        let predecessors =
            self.transactions.iter_mut().filter(|other| other.is_running_on(&context.station.id, report.ocpp_id));
        predecessors.filter(|_| connector.is_some()).for_each(|other| other.status.mark_in_doubt());
        let age_s = if report.is_first && !report.is_offline { 0 } else { context.config.offline_timeout_s };
        let earliest_at = now.saturating_sub(age_s.into());
        self.transactions.push(context.create_transaction(id, report.ocpp_id, None, report, earliest_at));
        self.transactions.len() - 1
    }
}
