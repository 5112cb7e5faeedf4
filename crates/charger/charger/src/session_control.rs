//! Passes a session's progress from the meter to its payer, and the payer's stop request to the meter. The
//! progress is volatile: after a restart the meter reports again.

use cowbridge_protocol::DriverId;
use cowbridge_sync::{SessionPhase, SessionProgress, SessionStatus, StopRequest};

use crate::{Charger, Session};

impl Charger {
    /// Sets what the payer of the session at `sequence` sees.
    pub fn set_progress(&mut self, sequence: u32, progress: SessionProgress) {
        self.remember_payer(sequence);
        if let Some(session) = self.sessions.iter_mut().find(|session| session.sequence == sequence) {
            session.progress = progress;
        }
    }

    /// Returns the open sessions whose payer has asked for a stop.
    pub fn list_stop_requests(&self) -> impl Iterator<Item = &Session> {
        self.list_open_sessions().filter(|session| session.is_stop_requested)
    }

    /// Applies `stop` to the sessions that the authenticated `driver` has paid for, and returns their statuses.
    /// A new request is durable by then.
    pub fn control_sessions(&mut self, driver: DriverId, stop: Option<StopRequest>) -> Vec<SessionStatus> {
        let Ok(state) = self.node.get_own_state() else { return Vec::new() };
        let request_count = self.list_stop_requests().count();
        let is_paid_by_driver = |session: &&mut Session| {
            let open = state.list_open_sessions().iter().find(|open| open.sequence == session.sequence);
            open.is_some_and(|open| state.get_driver(open.account) == Some(driver))
        };
        let control_session = |session: &mut Session| {
            let (Session { sequence, connector, rate, .. }, paid_wh) = (*session, session.get_limit_wh());
            session.is_stop_requested |=
                [Some(StopRequest::All), Some(StopRequest::Session { sequence })].contains(&stop);
            let mut progress = session.progress;
            if let Some((debit_wh, _)) = session.stop {
                let delivered_wh = rate.compute_energy_wh(debit_wh);
                progress = SessionProgress { phase: SessionPhase::Ended, delivered_wh, power_w: None };
            } else if session.is_stop_requested {
                progress.phase = SessionPhase::Stopping;
            }
            progress.delivered_wh = progress.delivered_wh.min(paid_wh);
            SessionStatus { sequence, connector, paid_wh, progress }
        };
        let statuses = self.sessions.iter_mut().filter(is_paid_by_driver).map(control_session).collect();
        let sequences = Vec::from_iter(self.list_stop_requests().map(|session| session.sequence));
        // After a failed write the node sends nothing more, so the statuses do not reach the payer.
        if sequences.len() > request_count
            && let Err(error) = self.node.save_stop_requests(&sequences)
        {
            tracing::error!(%error, "cannot save the stop requests");
        }
        statuses
    }
}
