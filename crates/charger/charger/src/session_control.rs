//! Passes a session's progress from the meter to its payer, and the payer's stop request to the meter. Both are
//! volatile: after a restart the meter reports again, and the payer's next contact repeats the request.

use cowbridge_protocol::DriverId;
use cowbridge_sync::{SessionPhase, SessionProgress, SessionStatus, StopRequest};

use crate::{Charger, Session};

impl Charger {
    /// Sets what the payer of the session at `sequence` sees.
    pub fn set_progress(&mut self, sequence: u32, progress: SessionProgress) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.sequence == sequence) {
            session.progress = progress;
        }
    }

    /// Returns the open sessions whose payer has asked for a stop.
    pub fn list_stop_requests(&self) -> impl Iterator<Item = &Session> {
        self.list_open_sessions().filter(|session| session.is_stop_requested)
    }

    /// Applies `stop` to the sessions that the authenticated `driver` has paid for, and returns their statuses.
    pub fn control_sessions(&mut self, driver: DriverId, stop: Option<StopRequest>) -> Vec<SessionStatus> {
        let Ok(state) = self.node.get_own_state() else { return Vec::new() };
        let is_paid_by_driver = |session: &&mut Session| {
            let open = state.list_open_sessions().iter().find(|open| open.sequence == session.sequence);
            open.is_some_and(|open| state.get_driver(open.account) == Some(driver))
        };
        let control_session = |session: &mut Session| {
            let Session { sequence, connector, paid_wh, .. } = *session;
            session.is_stop_requested |=
                [Some(StopRequest::All), Some(StopRequest::Session { sequence })].contains(&stop);
            let mut progress = session.progress;
            if let Some((delivered_wh, _)) = session.stop {
                progress = SessionProgress { phase: SessionPhase::Ended, delivered_wh, power_w: None };
            } else if session.is_stop_requested {
                progress.phase = SessionPhase::Stopping;
            }
            progress.delivered_wh = progress.delivered_wh.min(paid_wh);
            SessionStatus { sequence, connector, paid_wh, progress }
        };
        self.sessions.iter_mut().filter(is_paid_by_driver).map(control_session).collect()
    }
}
