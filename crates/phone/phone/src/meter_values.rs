//! The signed meter values of the driver's sessions, and their export for transparency software.

use std::collections::{BTreeMap, HashSet};

use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{ChargerId, DriverId, EntryId};
use cowbridge_sync::{ContactError, MAX_METER_VALUE_BATCH_BYTES, MeterValue, MeterValueId};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};

use crate::{Phone, PhoneError};

const METER_VALUES_FILE: &str = "meter-values";
const FRAME_VERSION: u16 = 1;
/// Above every sequence number.
const TRANSACTION_IDS_PER_LOG: u64 = 10_000_000_000;

impl Phone {
    /// Returns the values of this driver, in the order of their arrival.
    pub fn list_meter_values(&self) -> Result<Vec<MeterValue>, PhoneError> {
        let (mut values, mut ids) = (self.read_meter_values()?, HashSet::new());
        values.retain(|value| ids.insert(value.compute_id()));
        Ok(values)
    }

    /// A value can occur more than once.
    fn read_meter_values(&self) -> Result<Vec<MeterValue>, PhoneError> {
        let frames: Vec<(DriverId, MeterValue)> = self.read_frames(METER_VALUES_FILE, |_, bytes| decode(bytes))?;
        // The file keeps the values of an earlier owner of the phone.
        Ok(frames.into_iter().filter(|(driver, _)| Some(*driver) == self.wallet.driver).map(|it| it.1).collect())
    }

    fn is_log_of(&self, charger: ChargerId, payment: EntryId) -> bool {
        self.region.directory.list_charger_logs(charger).any(|log| log == payment.log)
    }

    /// An unreadable file must not stop a sale, so it counts as empty.
    pub(crate) fn find_last_meter_value(&self, charger: ChargerId) -> Option<MeterValueId> {
        let values = self.read_meter_values().unwrap_or_default();
        values.iter().rfind(|value| self.is_log_of(charger, value.payment)).map(MeterValue::compute_id)
    }

    /// Durably stores the `values` from `charger` that the phone lacks, and the last one in any case: the next query names it.
    /// A charger that has lost the phone's last value would otherwise repeat its oldest batch forever.
    pub(crate) fn store_meter_values(
        &mut self,
        (driver, charger): (DriverId, ChargerId),
        mut values: Vec<MeterValue>,
    ) -> Result<(), ContactError> {
        if values.iter().map(MeterValue::count_bytes).sum::<usize>() > MAX_METER_VALUE_BATCH_BYTES
            || !values.iter().all(MeterValue::is_well_formed)
        {
            return Err(ContactError::Protocol("the signed meter values are oversized or malformed"));
        }
        let mut ids: HashSet<_> = self.read_meter_values()?.iter().map(MeterValue::compute_id).collect();
        values.retain(|value| self.is_log_of(charger, value.payment));
        let last_value = values.pop();
        values.retain(|value| ids.insert(value.compute_id()));
        let frames = Vec::from_iter(values.iter().chain(&last_value).map(|value| (driver, value)));
        Ok(self.append_frames(METER_VALUES_FILE, FRAME_VERSION, &frames).map_err(PhoneError::from)?)
    }
}

/// Returns the XML file that the Transparenzsoftware of S.A.F.E. e.V. reads. It takes one start and one end per
/// transaction, so the first start and the last end of each payment stand.
pub fn format_transparency_xml(values: impl IntoIterator<Item = MeterValue>) -> String {
    let mut selected = BTreeMap::new();
    for value in values {
        let key = (value.payment.log, value.payment.sequence, value.has_end_reading);
        if value.has_end_reading || !selected.contains_key(&key) {
            selected.insert(key, value);
        }
    }
    let mut writer = Writer::new_with_indent(Vec::new(), ' ', 2);
    let mut write_document = || {
        writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        let write_values = |writer: &mut _| selected.values().try_for_each(|value| write_value(writer, value));
        writer.create_element("values").write_inner_content(write_values).map(drop)
    };
    write_document().expect("a vector takes every write");
    String::from_utf8(writer.into_inner()).expect("the writer has only been given strings") + "\n"
}

fn write_value(writer: &mut Writer<Vec<u8>>, value: &MeterValue) -> std::io::Result<()> {
    let id = u64::from(value.payment.log.0) * TRANSACTION_IDS_PER_LOG + u64::from(value.payment.sequence);
    let context = if value.has_end_reading { "Transaction.End" } else { "Transaction.Begin" };
    let write_content = |writer: &mut Writer<Vec<u8>>| {
        let element = writer.create_element("signedData").with_attributes([("format", "OCMF"), ("encoding", "plain")]);
        element.write_text_content(BytesText::new(&value.ocmf))?;
        if !value.public_key.is_empty() {
            let element = writer.create_element("publicKey").with_attribute(("encoding", "hex"));
            element.write_text_content(BytesText::new(&hex::encode_upper(&value.public_key)))?;
        }
        Ok(())
    };
    let element = writer.create_element("value");
    let id = id.to_string();
    element.with_attributes([("transactionId", &id[..]), ("context", context)]).write_inner_content(write_content)?;
    Ok(())
}
