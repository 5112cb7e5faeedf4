//! What passes between the office and a wallet. It carries the driver's own credit and no ledger news.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ChargerId, DriverId, PublicKey, Record, RecordNumber};

/// The most chargers that one grant names.
pub const MAX_GRANT_PART_COUNT: usize = 64;

/// How a wallet wants a purchase split.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TopUpRequest {
    pub key: PublicKey,
    pub parts_wh: Vec<(ChargerId, u32)>,
    /// The wallet's newest record, so that the reply can include later ones, such as replacement grants.
    pub last_record: Option<RecordNumber>,
    /// The wallet's key record and latest grants, in case the office has lost them.
    pub records: Vec<Arc<Record>>,
}

/// A sealed grant, and what it says. The wallet cannot read the record itself.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct GrantSlip {
    pub record: Arc<Record>,
    pub parts_wh: Vec<(ChargerId, u32)>,
    /// For a replacement grant, the charger at which it cancels as much credit.
    pub stranded_at: Option<ChargerId>,
}

/// The office's answer to an enrolment or a top-up. Applying one twice changes nothing.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct WalletUpdate {
    pub driver: DriverId,
    pub key: PublicKey,
    /// The record that enrols `key`; `None` for a founding member's first key.
    pub key_record: Option<Arc<Record>>,
    /// For a replacement phone, where the office last saw the driver's credit, as of `key_record`.
    pub holdings_wh: Vec<(ChargerId, u32)>,
    /// In ascending order of record number.
    pub grants: Vec<GrantSlip>,
}
