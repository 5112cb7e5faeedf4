//! The interface to the charger's ledger.

use serde::{Deserialize, Serialize};

/// The charger's paid sessions. The server calls these methods from one thread and holds no lock meanwhile.
pub trait SessionLedger {
    type Error: std::fmt::Display;

    /// Returns every durable payment that has no close yet.
    fn list_open_sessions(&self) -> Vec<OpenSession>;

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
    /// Unix seconds. Information only: timeouts use the monotonic clock.
    pub start_time: i64,
}

/// The result of a session. Invariant: `delivered_wh` is at most the session's `paid_wh`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Close {
    pub sequence: u32,
    pub delivered_wh: u32,
    /// Unix seconds on the charger's clock. A station's timestamps are never used.
    pub time: i64,
}
