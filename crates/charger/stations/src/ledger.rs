//! The interface to the charger's ledger.

use serde::{Deserialize, Serialize};

use crate::checkpoint::Checkpoint;
use crate::signed_values::SignedValue;
use crate::status::SessionProgress;

/// The charger's paid sessions. The server calls these methods from one thread and holds no lock meanwhile.
pub trait SessionLedger {
    type Error: std::fmt::Display;

    /// Returns every durable payment that has no close yet.
    fn list_open_sessions(&self) -> Vec<OpenSession>;

    /// Called for each open session at every poll, so that its payer can watch it.
    fn report_progress(&self, _sequence: u32, _progress: SessionProgress) {}

    /// Returns what [`Self::save_checkpoint`] stored last.
    fn load_checkpoint(&self) -> Result<Option<Checkpoint>, Self::Error> {
        Ok(None)
    }

    /// Stores `checkpoint` durably, apart from the server's disk. Without it, the loss of that disk leaves running sessions
    /// unbilled.
    fn save_checkpoint(&self, _checkpoint: &Checkpoint) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Durably stores a reading that the meter has signed, also for a session that has closed. It must be idempotent.
    fn store_signed_value(&self, _sequence: u32, _value: SignedValue) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Closes a session durably. It must be idempotent: the first close stands. `time` is in Unix seconds.
    /// After an error the server repeats the call with the same arguments.
    fn close_session(&self, sequence: u32, delivered_wh: u32, time: i64) -> Result<(), Self::Error>;
}

/// A payment that has no close yet.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpenSession {
    /// Sequence number of the payment's entry. It is never reused.
    pub sequence: u32,
    /// Site-wide connector number.
    pub connector: u16,
    pub paid_wh: u32,
    /// Unix seconds. It dates a payment that was made before a restart; other timeouts use the monotonic clock.
    pub start_time: i64,
    /// True if the payer asked to end the session. Once polled, the request holds across restarts. The session closes with
    /// the metered energy when the station has stopped, or with none if it has not started.
    #[serde(default)]
    pub is_stop_requested: bool,
}

/// The result of a session. Invariant: `delivered_wh` is at most the session's `paid_wh`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Close {
    pub sequence: u32,
    pub delivered_wh: u32,
    /// Unix seconds on the charger's clock.
    pub time: i64,
}
