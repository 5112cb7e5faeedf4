//! The metadata that follows a [`PrivateRecord`] in its body. A reader skips the bytes after the last field that it
//! knows, so a new field at the end needs no ledger format. Padding consists of zeros, which must decode as absent.

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::codec::{Reader, encode};
use crate::packed_totals::{append_parts, decode_parts};
use crate::{DecodeError, GrantKind, PrivateRecord};

/// Follows the member hash.
const ROTATION_MARKER: u8 = 1;

/// Lets the office book a record that returns without those before it. Records of release 0.1.0 have none.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct RecordMetadata {
    /// When the record was signed, from the roster's start time.
    pub elapsed_s: u32,
    /// What a grant adds to each of its totals.
    pub parts_wh: Vec<u32>,
    /// For a `DriverKey`, a keyed hash of the member's ID. Releases before 0.3.0 wrote none.
    pub member_hash: Option<[u8; 8]>,
    /// For a `DriverKey`, whether the wallet itself has asked for it. Such a key forgives no advance.
    pub is_rotation: bool,
    /// For a top-up. Releases up to 0.4.0 wrote none.
    pub value: Option<GrantValue>,
    /// Encrypted under a key that only the office holds. Releases up to 0.4.0 wrote none.
    pub office_data: Vec<u8>,
}

/// How the payment behind a top-up was divided, in the minor unit of the currency.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct GrantValue {
    /// The part that has bought the grant's energy.
    pub value_minor: i64,
    /// The rest of the payment, which has repaid the member's debt.
    pub repaid_minor: i64,
}

impl RecordMetadata {
    /// Omits the trailing fields that have their default values.
    pub(crate) fn encode(&self, record: &PrivateRecord) -> Vec<u8> {
        let mut bytes = append_parts(encode(&self.elapsed_s), &self.parts_wh);
        let has_tail = self.value.is_some() || !self.office_data.is_empty();
        if matches!(record, PrivateRecord::DriverKey { .. }) {
            let has_marker = has_tail || self.is_rotation;
            bytes.extend(self.member_hash.or(has_marker.then_some([0; _])).into_iter().flatten());
            bytes.extend(has_marker.then_some(if self.is_rotation { ROTATION_MARKER } else { 0 }));
        }
        if has_tail {
            bytes.extend(encode(&(self.value, Bytes::new(&self.office_data))));
        }
        bytes
    }

    /// `reader` is positioned after `record`.
    pub(crate) fn decode(mut reader: Reader, record: &PrivateRecord) -> Result<Self, DecodeError> {
        let mut metadata = Self { elapsed_s: reader.read_varint()?, ..Self::default() };
        match record {
            PrivateRecord::Grant(grant) if grant.kind != GrantKind::Correction => {
                metadata.parts_wh = decode_parts(reader.get_rest(), grant.totals_wh.len())?;
                reader.read_bytes(append_parts(Vec::new(), &metadata.parts_wh).len())?;
            }
            PrivateRecord::DriverKey { .. } => {
                let Ok(member_hash) = reader.read_array() else { return Ok(metadata) };
                metadata.member_hash = Some(member_hash).filter(|&hash| hash != [0; _]);
                metadata.is_rotation = reader.read_byte() == Ok(ROTATION_MARKER);
            }
            _ => {}
        }
        // A body without a tail ends here, or after one byte of padding.
        if reader.get_rest().len() > 1 {
            let (value, office_data): (_, ByteBuf) = reader.read_value()?;
            (metadata.value, metadata.office_data) = (value, office_data.into_vec());
        }
        Ok(metadata)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChargerId, DriverId, Grant, LedgerFormat, LedgerKey, RecordContent};

    #[test]
    fn every_combination_of_fields_survives_encoding_and_padding() {
        let (network, key, driver) = ([1; 32], LedgerKey([2; 32]), DriverId(7));
        let values = [(0, 0), (2_000, 0), (1_234, 766), (u32::MAX.into(), 1), (i64::MAX, 0), (5, -1)];
        let values = values.map(|(value_minor, repaid_minor)| Some(GrantValue { value_minor, repaid_minor }));
        let (kind, totals_wh) = (GrantKind::TopUp { reference: [3; 8] }, vec![(ChargerId(4), 9_050)]);
        let key_record = PrivateRecord::DriverKey { driver, key: None };
        let records = [
            (PrivateRecord::Grant(Grant { driver, kind, totals_wh }), vec![50], None, false),
            (PrivateRecord::CloseAccount { driver }, vec![], None, false),
            (key_record.clone(), vec![], None, false),
            (key_record.clone(), vec![], None, true),
            (key_record.clone(), vec![], Some([5; 8]), false),
            (key_record, vec![], Some([5; 8]), true),
        ];
        for (record, parts_wh, member_hash, is_rotation) in records {
            let tails = values.into_iter().chain([None]).flat_map(|value| [0, 1, 300].map(|length| (value, length)));
            for (value, data_length) in tails {
                let (parts_wh, office_data) = (parts_wh.clone(), vec![0; data_length]);
                let metadata = RecordMetadata { elapsed_s: 90, parts_wh, member_hash, is_rotation, value, office_data };
                for (format, is_urgent) in [(LedgerFormat::BASE, true), (LedgerFormat::VERSION_4, false)] {
                    let content = RecordContent::new_with_metadata(0, &record, &metadata, format, &network, &key);
                    let content = content.set_urgency(is_urgent, &network, &key);
                    let expected = Some((record.clone(), Some(metadata.clone())));
                    assert_eq!(content.read_with_metadata(&network, &key.clone().into()), expected);
                }
            }
        }
    }
}
