//! Applies a station's transaction messages to the state. Every transition is idempotent.

use crate::config::StationConfig;
use crate::message::Report;
use crate::state::{Flag, Phase, State, Transaction};

/// The effect of one message on a transaction.
pub(crate) struct Outcome {
    pub transaction_id: String,
    /// True if the transaction is bound to a session.
    pub is_authorized: bool,
    pub has_valid_reading: bool,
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
    pub(crate) fn apply_start(&mut self, station: &StationConfig, report: &Report, unix_s: i64) -> Outcome {
        let original = self.find_transaction(station, |transaction| {
            let Some((start_wh, timestamp)) = &transaction.start else { return false };
            (transaction.ocpp_id, &transaction.tag, *start_wh)
                == (report.ocpp_id, &report.tag, report.readings.begin_wh)
                && (*timestamp == report.timestamp || transaction.phase == Phase::Running)
        });
        if let Some(index) = original {
            return self.create_outcome(index, false);
        }
        self.last_transaction_id += 1;
        let index = self.insert_transaction(station, self.last_transaction_id.to_string());
        self.transactions[index].start = Some((report.readings.begin_wh, report.timestamp.clone()));
        self.apply_report(index, station, report, unix_s)
    }

    /// OCPP 1.6 `MeterValues`. Without a known ID, the sample belongs to the connector's running transaction.
    pub(crate) fn apply_sample(&mut self, station: &StationConfig, report: &Report, unix_s: i64) -> Option<Outcome> {
        let index = self
            .find_transaction_by_id(station, report)
            .or_else(|| self.find_transaction(station, |other| other.is_running_on(&station.id, report.ocpp_id)))
            .or_else(|| {
                // Stations put `transactionId` 0 on samples taken outside a transaction.
                let id = report.transaction_id.clone().filter(|id| id != "0")?;
                Some(self.insert_transaction(station, id))
            })?;
        Some(self.apply_report(index, station, report, unix_s))
    }

    /// OCPP 1.6 `StopTransaction`.
    pub(crate) fn apply_stop(&mut self, station: &StationConfig, report: &Report, unix_s: i64) -> Outcome {
        let index = self.find_transaction_by_id(station, report).unwrap_or_else(|| self.identify_stop(station, report));
        self.apply_report(index, station, report, unix_s)
    }

    /// OCPP 2.0.1 `TransactionEvent`. Any event may be the first to arrive.
    pub(crate) fn apply_event(&mut self, station: &StationConfig, report: &Report, unix_s: i64) -> Outcome {
        let id = report.transaction_id.clone().unwrap_or_default();
        let index = self.find_or_insert_transaction(station, id);
        self.apply_report(index, station, report, unix_s)
    }

    /// Returns the transaction for a stop with an unknown ID: the one that its tag and readings identify, or else a
    /// record of its own, whose ID is derived from the message so that a copy finds it again.
    fn identify_stop(&mut self, station: &StationConfig, report: &Report) -> usize {
        let mut candidates = self.transactions.iter().enumerate().filter(|(_, transaction)| {
            let paid_wh = self.find_paying_session(transaction).map_or(0, |session| session.paid_wh);
            transaction.station_id == station.id
                && transaction.sequence.is_some()
                && transaction.tag == report.tag
                && (transaction.phase == Phase::Stopped
                    || transaction.meter.clone().update(report.readings, paid_wh).is_ok())
        });
        if let (Some((index, transaction)), None) = (candidates.next(), candidates.next()) {
            if transaction.phase != Phase::Stopped {
                self.add_flag(transaction.sequence, Flag::UnknownTransactionId);
            }
            return index;
        }
        let id = report.transaction_id.clone().filter(|id| id != "0");
        let id = id.unwrap_or_else(|| format!("{} {}", report.tag.as_deref().unwrap_or_default(), report.timestamp));
        self.find_or_insert_transaction(station, id)
    }

    fn apply_report(&mut self, index: usize, station: &StationConfig, report: &Report, unix_s: i64) -> Outcome {
        let transaction = &mut self.transactions[index];
        if transaction.phase == Phase::Stopped {
            return self.create_outcome(index, false);
        }
        transaction.phase = Phase::Running;
        transaction.ocpp_id = transaction.ocpp_id.or(report.ocpp_id);
        let previous_number = transaction.event_number;
        transaction.event_number = previous_number.max(report.event_number);
        if transaction.sequence.is_none() {
            self.bind_session(index, station, report);
        }

        let paid_wh = self.find_paying_session(&self.transactions[index]).map_or(0, |session| session.paid_wh);
        let sequence = self.transactions[index].sequence;
        let numbers = previous_number.zip(report.event_number);
        if numbers.is_some_and(|(previous, current)| current.saturating_sub(previous) > 1) {
            self.add_flag(sequence, Flag::EventsMissing);
        }
        let is_replay = numbers.is_some_and(|(previous, current)| current <= previous);
        let result = self.transactions[index].meter.update(report.readings, paid_wh);
        match result {
            Ok(()) => {}
            Err(Flag::ReadingMissing) if !report.is_last => {}
            Err(Flag::MeterReset) if is_replay => {}
            Err(flag) => self.add_flag(sequence, flag),
        }
        if report.is_last {
            self.settle_transaction(index, Phase::Stopped, unix_s);
        }
        self.create_outcome(index, result.is_ok())
    }

    /// Binds the transaction to the session that `report` names, unless that session has had a transaction.
    fn bind_session(&mut self, index: usize, station: &StationConfig, report: &Report) {
        let transaction = &mut self.transactions[index];
        transaction.tag = report.tag.clone().or(transaction.tag.take());
        let names = Report {
            ocpp_id: transaction.ocpp_id,
            tag: report.tag.clone(),
            remote_start_id: report.remote_start_id,
            ..Report::default()
        };
        let Some(sequence) = self.find_named_session(station, &names) else { return };
        let session = self.sessions.get_mut(&sequence).expect("the session was just found");
        if !std::mem::replace(&mut session.is_started, true) {
            self.transactions[index].sequence = Some(sequence);
            // The driver does not pay for energy drawn before the authorization.
            self.unattributed_wh += self.transactions[index].meter.take_energy_wh();
        }
    }

    fn create_outcome(&self, index: usize, has_valid_reading: bool) -> Outcome {
        let transaction = &self.transactions[index];
        Outcome {
            transaction_id: transaction.id.clone(),
            is_authorized: transaction.sequence.is_some(),
            has_valid_reading,
        }
    }

    fn find_transaction(&self, station: &StationConfig, predicate: impl Fn(&Transaction) -> bool) -> Option<usize> {
        self.transactions.iter().rposition(|transaction| transaction.station_id == station.id && predicate(transaction))
    }

    fn find_transaction_by_id(&self, station: &StationConfig, report: &Report) -> Option<usize> {
        self.find_transaction(station, |transaction| Some(&transaction.id) == report.transaction_id.as_ref())
    }

    fn find_or_insert_transaction(&mut self, station: &StationConfig, id: String) -> usize {
        let index = self.find_transaction(station, |transaction| transaction.id == id);
        index.unwrap_or_else(|| self.insert_transaction(station, id))
    }

    fn insert_transaction(&mut self, station: &StationConfig, id: String) -> usize {
        self.transactions.push(Transaction { station_id: station.id.clone(), id, ..Transaction::default() });
        self.transactions.len() - 1
    }
}
