//! Closes sessions, from the stations' meters or without a meter.

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use cowbridge_charger::Session;
use cowbridge_node::NodeError;
use cowbridge_stations::{OpenSession, SessionLedger};

use crate::get_unix_time;
use crate::shared::SharedCharger;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl SessionLedger for SharedCharger {
    type Error = NodeError;

    fn list_open_sessions(&self) -> Vec<OpenSession> {
        let convert = |&Session { sequence, connector, paid_wh, start_time, .. }: &Session| OpenSession {
            sequence,
            connector,
            paid_wh,
            start_time,
        };
        self.lock().list_open_sessions().map(convert).collect()
    }

    fn close_session(&self, sequence: u32, delivered_wh: u32, time: i64) -> Result<(), NodeError> {
        self.lock().close_session(sequence, delivered_wh, time)?;
        tracing::info!(sequence, delivered_wh, "session closed");
        Ok(())
    }
}

/// Closes each session with its paid amount once it is `session_duration_s` old, until a write fails.
pub(crate) fn close_sessions_in_full(ledger: &SharedCharger, session_duration_s: u32) -> Result<Infallible, NodeError> {
    loop {
        for session in ledger.list_open_sessions() {
            let time = get_unix_time();
            // The absolute difference keeps a clock that was set back from holding a session open.
            if time.abs_diff(session.start_time) >= session_duration_s.into() {
                ledger.close_session(session.sequence, session.paid_wh, time)?;
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
}
