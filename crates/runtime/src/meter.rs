//! Reports the progress of sessions and closes them, from the stations' meters or without a meter.

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use cowbridge_charger::{Charger, Session};
use cowbridge_node::NodeError;
use cowbridge_stations::{self as stations, OpenSession, SessionLedger};
use cowbridge_sync::{SessionPhase, SessionProgress};

use crate::get_unix_time;
use crate::shared::SharedCharger;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl SessionLedger for SharedCharger {
    type Error = NodeError;

    fn list_open_sessions(&self) -> Vec<OpenSession> {
        let charger = self.lock();
        let convert = |&Session { sequence, connector, paid_wh, start_time, .. }: &Session| OpenSession {
            sequence,
            connector,
            paid_wh,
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
        self.lock().set_progress(sequence, SessionProgress { phase, delivered_wh, power_w });
    }

    fn close_session(&self, sequence: u32, delivered_wh: u32, time: i64) -> Result<(), NodeError> {
        close_session(&mut self.lock(), sequence, delivered_wh, time)
    }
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
    for Session { sequence, paid_wh, start_time, .. } in charger.list_open_sessions().copied().collect::<Vec<_>>() {
        charger.set_progress(
            sequence,
            SessionProgress { phase: SessionPhase::Charging, delivered_wh: paid_wh, power_w: None },
        );
        let is_stop_requested = charger.list_stop_requests().any(|session| session.sequence == sequence);
        // The absolute difference keeps a clock that was set back from holding a session open.
        if is_stop_requested || time.abs_diff(start_time) >= session_duration_s.into() {
            close_session(charger, sequence, paid_wh, time)?;
        }
    }
    Ok(())
}

fn close_session(charger: &mut Charger, sequence: u32, delivered_wh: u32, time: i64) -> Result<(), NodeError> {
    charger.close_session(sequence, delivered_wh, time)?;
    tracing::info!(sequence, delivered_wh, "session closed");
    Ok(())
}
