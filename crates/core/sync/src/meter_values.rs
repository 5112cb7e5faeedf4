//! Readings that a station's meter has signed. They go from the charger to the payer's phone, and are not gossiped.

use cowbridge_protocol::EntryId;
use cowbridge_protocol::codec::encode;
use serde::{Deserialize, Serialize};

pub const METER_VALUE_WIRE_VERSION: u32 = 4;
/// The most text in the values of one message. A value has about 800 bytes.
pub const MAX_METER_VALUE_BATCH_BYTES: usize = 32 * 1_024;
/// Of a value's encoding, apart from its text and its key.
const MAX_FIELD_BYTES: usize = 20;

/// Identifies a [`MeterValue`] by its contents.
pub type MeterValueId = [u8; 8];

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct MeterValue {
    pub payment: EntryId,
    /// Otherwise it has only the reading at the start.
    pub has_end_reading: bool,
    /// In the Open Charge Metering Format, exactly as the meter has signed it.
    pub ocmf: String,
    /// The meter's key as the station has sent it, or empty.
    #[serde(with = "serde_bytes")]
    pub public_key: Vec<u8>,
}

impl MeterValue {
    pub fn compute_id(&self) -> MeterValueId {
        *blake3::hash(&encode(self)).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    pub fn count_bytes(&self) -> usize {
        MAX_FIELD_BYTES + self.ocmf.len() + self.public_key.len()
    }

    /// Returns whether an XML file can hold the text unchanged.
    pub fn is_well_formed(&self) -> bool {
        let is_allowed = |character| matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..);
        self.ocmf.starts_with("OCMF|") && self.ocmf.chars().all(is_allowed)
    }
}
