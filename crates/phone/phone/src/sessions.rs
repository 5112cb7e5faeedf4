//! What the wallet last heard of the sessions that it has paid for.

use cowbridge_protocol::{ChargerId, EntryId};
use cowbridge_sync::{SessionPhase, SessionProgress, SessionStatus, StopRequest};
use serde::{Deserialize, Serialize};

use crate::Phone;

const MAX_SESSION_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct KnownSession {
    pub payment: EntryId,
    pub connector: u16,
    /// The charger's last report on the session, and its time.
    pub reading: Option<(SessionProgress, i64)>,
    /// A request to stop has left the phone, and no report has acknowledged it. The next contact there repeats it.
    pub is_stop_unanswered: bool,
}

impl KnownSession {
    /// A charger with a damaged disk may lose a request that it has acknowledged, so the wallet repeats that too.
    fn is_stop_requested(&self) -> bool {
        self.is_stop_unanswered || self.reading.is_some_and(|(progress, _)| progress.phase == SessionPhase::Stopping)
    }
}

/// The most recent sessions, oldest first.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Sessions(Vec<KnownSession>);

impl Sessions {
    /// Returns the session of `payment`, after adding it if it is new.
    pub fn add_session(&mut self, payment: EntryId, connector: u16) -> &mut KnownSession {
        let index = self.0.iter().position(|session| session.payment == payment).unwrap_or_else(|| {
            self.0.drain(..self.0.len().saturating_sub(MAX_SESSION_COUNT - 1));
            self.0.push(KnownSession { payment, connector, reading: None, is_stop_unanswered: false });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    pub fn find_connector(&self, payment: EntryId) -> Option<u16> {
        self.0.iter().find(|session| session.payment == payment).map(|session| session.connector)
    }

    /// Returns the request to send to `charger`: `stop`, or else those that have not ended their sessions yet.
    /// `payment_end` is from the charger's offer. Save the wallet before the request leaves.
    pub fn prepare_stop(
        &mut self,
        charger: ChargerId,
        stop: Option<StopRequest>,
        payment_end: Option<u32>,
    ) -> Option<StopRequest> {
        let mut sessions = Vec::from_iter(self.0.iter_mut().filter(|session| session.payment.log == charger));
        for session in &mut sessions {
            let request = StopRequest::Session { sequence: session.payment.sequence };
            session.is_stop_unanswered |= [Some(StopRequest::All), Some(request)].contains(&stop);
        }
        // An unanswered request goes before one that the charger has acknowledged.
        let pending = sessions.iter().filter(|session| session.is_stop_requested());
        let last = pending.max_by_key(|session| (session.is_stop_unanswered, session.payment.sequence));
        let repeated = last.map(|KnownSession { payment, .. }| {
            let is_for_all = sessions.len() > 1
                && sessions.iter().all(|session| session.is_stop_unanswered)
                && payment_end.is_some_and(|end| end.saturating_sub(1) == payment.sequence);
            if is_for_all { StopRequest::All } else { StopRequest::Session { sequence: payment.sequence } }
        });
        stop.or(repeated)
    }

    /// Returns the sequence numbers of the sessions at `charger` that are to be stopped, and that `stop` does not cover.
    pub fn list_other_stops(&self, charger: ChargerId, stop: Option<StopRequest>) -> Vec<u32> {
        let sessions = self.0.iter().filter(|session| session.payment.log == charger && session.is_stop_requested());
        let is_covered = |sequence| [Some(StopRequest::All), Some(StopRequest::Session { sequence })].contains(&stop);
        sessions.map(|session| session.payment.sequence).filter(|&sequence| !is_covered(sequence)).collect()
    }

    /// `statuses` are all of the driver's open sessions at `charger`.
    pub fn apply_statuses(&mut self, charger: ChargerId, statuses: &[SessionStatus], time: i64) {
        for session in self.0.iter_mut().filter(|session| session.payment.log == charger) {
            let status = statuses.iter().find(|status| status.sequence == session.payment.sequence);
            let is_running = status.is_some_and(|status| {
                matches!(status.progress.phase, SessionPhase::WaitingForCar | SessionPhase::Charging)
            });
            session.is_stop_unanswered = is_running && session.is_stop_requested();
            session.reading.take_if(|(progress, _)| status.is_none() && progress.phase == SessionPhase::Stopping);
        }
        for status in &statuses[statuses.len().saturating_sub(MAX_SESSION_COUNT)..] {
            let payment = EntryId { log: charger, sequence: status.sequence };
            self.add_session(payment, status.connector).reading = Some((status.progress, time));
        }
    }
}

impl Phone {
    /// Returns the most recent sessions, oldest first. One whose receipt has a delivery has ended, whatever its reading.
    pub fn list_sessions(&self) -> &[KnownSession] {
        &self.wallet.sessions.0
    }
}
