//! Reports the progress of sessions and closes them, from the stations' meters or without a meter.

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use cowbridge_charger::{Charger, Session};
use cowbridge_node::NodeError;
use cowbridge_runtime::get_unix_time;
use cowbridge_stations::{self as stations, Checkpoint, OpenSession, SessionLedger, SignedValue};
use cowbridge_sync::{MeterValue, SessionPhase, SessionProgress};

use crate::shared::SharedCharger;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The stations number the entries of all the charger's logs in one series, so a successor log reuses no number.
impl SessionLedger for SharedCharger {
    type Error = NodeError;

    fn list_open_sessions(&self) -> Vec<OpenSession> {
        let charger = self.lock();
        let convert = |session @ &Session { sequence, connector, start_time, .. }: &Session| OpenSession {
            sequence: sequence + charger.get_node().count_abandoned_entries(),
            connector,
            paid_wh: session.get_limit_wh(),
            start_time,
            is_stop_requested: charger.list_stop_requests().any(|session| session.sequence == sequence),
        };
        charger.list_open_sessions().map(convert).collect()
    }

    fn report_progress(&self, sequence: u32, progress: stations::SessionProgress) {
        let stations::SessionProgress { phase, delivered_wh, power_w } = progress;
        let phase = match phase {
            stations::SessionPhase::WaitingForCar => SessionPhase::WaitingForCar,
            stations::SessionPhase::Charging => SessionPhase::Charging,
            stations::SessionPhase::Stopping => SessionPhase::Stopping,
            stations::SessionPhase::Ended => SessionPhase::Ended,
        };
        let mut charger = self.lock();
        if let Some(sequence) = find_own_sequence(&charger, sequence) {
            charger.set_progress(sequence, SessionProgress { phase, delivered_wh, power_w });
        }
    }

    fn load_checkpoint(&self) -> Result<Option<Checkpoint>, NodeError> {
        self.lock().get_node().load_meter_checkpoint()
    }

    fn save_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), NodeError> {
        self.lock().get_node_mut().save_meter_checkpoint(checkpoint)
    }

    fn store_signed_value(&self, sequence: u32, value: SignedValue) -> Result<(), NodeError> {
        let SignedValue { has_end_reading, ocmf, public_key } = value;
        let create_value = |payment| MeterValue { payment, has_end_reading, ocmf, public_key };
        if !self.lock().store_meter_value(sequence, create_value)? {
            tracing::warn!(sequence, "dropped a signed meter value that is malformed, or whose payer is unknown");
        }
        Ok(())
    }

    fn close_session(&self, sequence: u32, delivered_wh: u32, time: i64) -> Result<(), NodeError> {
        let mut charger = self.lock();
        find_own_sequence(&charger, sequence)
            .map_or(Ok(()), |sequence| close_session(&mut charger, sequence, delivered_wh, time))
    }
}

/// Returns `None` for a session of an abandoned log, which has its close.
fn find_own_sequence(charger: &Charger, station_sequence: u32) -> Option<u32> {
    station_sequence.checked_sub(charger.get_node().count_abandoned_entries())
}

/// Takes the role of the meter at a site that has none, until a write fails.
pub(crate) fn close_sessions_in_full(
    charger: &SharedCharger,
    session_duration_s: u32,
) -> Result<Infallible, NodeError> {
    loop {
        poll_unmetered_sessions(&mut charger.lock(), session_duration_s, get_unix_time())?;
        thread::sleep(POLL_INTERVAL);
    }
}

/// Closes each session that is `session_duration_s` old, or whose payer asked for a stop. Nothing measures or cuts the
/// power, so a session costs its whole payment from the start, and an early stop returns nothing.
fn poll_unmetered_sessions(charger: &mut Charger, session_duration_s: u32, time: i64) -> Result<(), NodeError> {
    for session in charger.list_open_sessions().copied().collect::<Vec<_>>() {
        let (Session { sequence, start_time, .. }, limit_wh) = (session, session.get_limit_wh());
        charger.set_progress(
            sequence,
            SessionProgress { phase: SessionPhase::Charging, delivered_wh: limit_wh, power_w: None },
        );
        let is_stop_requested = charger.list_stop_requests().any(|session| session.sequence == sequence);
        // The absolute difference keeps a clock that was set back from holding a session open.
        if is_stop_requested || time.abs_diff(start_time) >= session_duration_s.into() {
            close_session(charger, sequence, limit_wh, time)?;
        }
    }
    Ok(())
}

fn close_session(charger: &mut Charger, sequence: u32, delivered_wh: u32, time: i64) -> Result<(), NodeError> {
    charger.close_session(sequence, delivered_wh, time)?;
    tracing::info!(sequence, delivered_wh, "session closed");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use cowbridge_harness::Cooperative;
    use cowbridge_protocol::ChargerId;
    use cowbridge_protocol::DriverId;
    use cowbridge_sync::StopRequest;

    use super::*;

    /// Driver 0 has paid for 5,000 Wh.
    fn create_charger() -> Charger {
        let mut cooperative = Cooperative::default();
        cooperative.plug_in(DriverId(0), ChargerId(3), 5_000, usize::MAX);
        cooperative.machines.swap_remove(3).charger
    }

    #[test]
    fn unmetered_session_ends_at_its_payment_on_request() {
        let mut charger = create_charger();
        let time = charger.list_open_sessions().next().unwrap().start_time;
        for (stop, phase) in [(None, SessionPhase::Charging), (Some(StopRequest::All), SessionPhase::Ended)] {
            charger.control_sessions(DriverId(0), stop);
            poll_unmetered_sessions(&mut charger, 60, time).unwrap();
            let expected = SessionProgress { phase, delivered_wh: 5_000, power_w: None };
            assert_eq!(charger.control_sessions(DriverId(0), None)[0].progress, expected);
        }
    }

    #[test]
    fn checkpoint_reaches_the_secure_directory() {
        let ledger = SharedCharger::new(create_charger(), channel().0);
        assert!(ledger.load_checkpoint().unwrap().is_none());
        ledger.save_checkpoint(&Checkpoint::default()).unwrap();
        assert!(ledger.load_checkpoint().unwrap().is_some());
    }

    #[test]
    fn progress_reaches_the_payer_and_a_stop_reaches_the_stations() {
        let ledger = SharedCharger::new(create_charger(), channel().0);
        let session = ledger.list_open_sessions()[0];
        assert!(!session.is_stop_requested);
        let (phase, delivered_wh, power_w) = (stations::SessionPhase::Charging, 30, Some(11_000));
        ledger.report_progress(session.sequence, stations::SessionProgress { phase, delivered_wh, power_w });
        let expected = SessionProgress { phase: SessionPhase::Charging, delivered_wh, power_w };
        assert_eq!(ledger.lock().control_sessions(DriverId(0), None)[0].progress, expected);
        ledger.lock().control_sessions(DriverId(0), Some(StopRequest::All));
        assert!(ledger.list_open_sessions()[0].is_stop_requested);
    }
}
