//! Closes the sessions of an abandoned log, and moves to its successor.

use cowbridge_protocol::Operation;

use crate::Charger;

impl Charger {
    /// If the own log is abandoned, asks the meters to stop. Once they have, the charger continues in the successor log.
    pub(crate) fn follow_abandonments(&mut self, time: i64) {
        while let Some(successor) = self.node.find_due_successor_log() {
            self.sessions.iter_mut().for_each(|session| session.is_stop_requested = true);
            // The guard lists the log's open sessions in their order, even if the log's state cannot be computed.
            let closes = self.sessions.iter().enumerate().rev().map(|(index, session)| {
                let (delivered_wh, duration_minutes) = session.stop?;
                let returned_wh = session.paid_wh - delivered_wh;
                Some(Operation::Close { session_index: index as u32, returned_wh, duration_minutes })
            });
            let Some(closes) = closes.collect::<Option<Vec<_>>>() else { return };
            // The stored requests name sequence numbers, which the successor log uses again.
            match self.node.save_stop_requests(&[]).and_then(|()| self.node.move_to_successor_log(&closes, time)) {
                Ok(true) => self.reset_log_state(successor),
                Ok(false) => return,
                Err(error) => return tracing::error!(%error, "cannot move to the successor log"),
            }
        }
    }
}
