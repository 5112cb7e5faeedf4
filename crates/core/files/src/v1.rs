//! The office's answer in format version 1. This type is frozen.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, DriverId, GrantNotification, PublicKey, Record};
use serde::Deserialize;

#[derive(Deserialize)]
pub(crate) struct WalletUpdate {
    driver: DriverId,
    key: PublicKey,
    key_record: Option<Arc<Record>>,
    holdings_wh: Vec<(ChargerId, u32)>,
    grants: Vec<GrantNotification>,
}

impl From<WalletUpdate> for cowbridge_protocol::WalletUpdate {
    fn from(WalletUpdate { driver, key, key_record, holdings_wh, grants }: WalletUpdate) -> Self {
        let (is_replacement, (rows, summary, unavailable, signature, successor_records)) =
            (!holdings_wh.is_empty(), Default::default());
        Self {
            driver,
            key,
            key_record,
            is_replacement,
            grants,
            rows,
            summary,
            unavailable,
            signature,
            successor_records,
        }
    }
}
