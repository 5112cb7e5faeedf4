//! What the payer of a session can see of it.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionPhase {
    WaitingForCar,
    #[default]
    Charging,
    Stopping,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct SessionProgress {
    pub phase: SessionPhase,
    pub delivered_wh: u32,
    pub power_w: Option<u32>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SessionStatus {
    /// The payment's entry.
    pub sequence: u32,
    pub connector: u16,
    /// The energy that the payment buys.
    pub paid_wh: u32,
    pub progress: SessionProgress,
}

/// Which of the authenticated driver's own sessions to stop.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum StopRequest {
    All,
    Session { sequence: u32 },
}
