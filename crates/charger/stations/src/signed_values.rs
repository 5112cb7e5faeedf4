//! Finds the meter's signed readings in a message, and holds those of a transaction that has no session yet.
//!
//! Nothing here verifies a signature, and billing reads none of these values.

use std::collections::VecDeque;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;

const MAX_OCMF_BYTES: usize = 16 * 1_024;
const MAX_PUBLIC_KEY_BYTES: usize = 1_024;
const MAX_UNBOUND_VALUE_COUNT: usize = 64;

/// A record in the Open Charge Metering Format with the first or the last reading of a transaction.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct SignedValue {
    /// Otherwise it has only the reading at the start.
    pub has_end_reading: bool,
    pub ocmf: String,
    /// Empty unless the station has sent it.
    pub public_key: Vec<u8>,
}

/// Assigns signed values to sessions. It is volatile.
#[derive(Default)]
pub(crate) struct SignedValueQueue {
    /// By station ID and transaction ID. An OCPP 2.0.1 transaction can begin before its payment.
    unbound: VecDeque<((String, String), SignedValue)>,
    /// With the sequence number of their session.
    bound: Vec<(u32, SignedValue)>,
}

impl SignedValueQueue {
    pub fn add_values(&mut self, transaction: (&str, &str), sequence: Option<u32>, values: &[SignedValue]) {
        let key = (transaction.0.to_owned(), transaction.1.to_owned());
        // Some stations reuse their IDs after a boot, so an earlier start may be that of another car.
        if values.iter().any(|value| !value.has_end_reading) {
            self.unbound.retain(|(other, _)| *other != key);
        }
        self.unbound.extend(values.iter().map(|value| (key.clone(), value.clone())));
        if let Some(sequence) = sequence {
            let (matching, others) = self.unbound.drain(..).partition::<VecDeque<_>, _>(|(other, _)| *other == key);
            self.unbound = others;
            self.bound.extend(matching.into_iter().map(|(_, value)| (sequence, value)));
        } else if values.iter().any(|value| value.has_end_reading) {
            self.unbound.retain(|(other, _)| *other != key);
        }
        self.unbound.drain(..self.unbound.len().saturating_sub(MAX_UNBOUND_VALUE_COUNT));
    }

    pub fn take_bound_values(&mut self) -> Vec<(u32, SignedValue)> {
        std::mem::take(&mut self.bound)
    }
}

/// Parses an array of `MeterValue` objects of either version. Other formats and intermediate readings are skipped.
pub(crate) fn parse_signed_values(meter_values: &Value) -> Vec<SignedValue> {
    let meter_values = meter_values.as_array().into_iter().flatten();
    let samples = meter_values.filter_map(|meter_value| meter_value["sampledValue"].as_array()).flatten();
    samples.filter_map(parse_sample).collect()
}

/// OCPP 1.6 specifies hexadecimal text. Stations also send the record itself, or the object of OCPP 2.0.1 as a string.
fn parse_sample(sample: &Value) -> Option<SignedValue> {
    if sample["format"] != "SignedData" {
        return parse_object(&sample["signedMeterValue"]);
    }
    let bytes = decode_text(sample["value"].as_str()?);
    match serde_json::from_slice(&bytes) {
        Ok(object) => parse_object(&object),
        Err(_) => parse_ocmf(&bytes, Vec::new()),
    }
}

/// Stations differ in whether a field is hexadecimal, Base64 or plain. No record or key is valid in two of these.
fn decode_text(text: &str) -> Vec<u8> {
    let digits = String::from_iter(text.split_whitespace());
    hex::decode(&digits).or_else(|_| STANDARD.decode(&digits)).unwrap_or_else(|_| text.into())
}

fn parse_object(object: &Value) -> Option<SignedValue> {
    let public_key = object["publicKey"].as_str().and_then(parse_public_key).unwrap_or_default();
    parse_ocmf(&decode_text(object["signedMeterData"].as_str()?), public_key)
}

/// `text` encodes the key's bytes, or their printed form after an optional prefix such as `oca:base16:asn1:`. A key in any
/// other form is dropped, because with a wrong key a genuine record looks forged.
fn parse_public_key(text: &str) -> Option<Vec<u8>> {
    let key = match String::from_utf8(decode_text(text)) {
        Ok(printed) => decode_text(printed.splitn(4, ':').last()?),
        Err(error) => error.into_bytes(),
    };
    (key.len() <= MAX_PUBLIC_KEY_BYTES && !key.is_ascii()).then_some(key)
}

/// The signed reasons of the readings decide what the record is, because many stations send no `context`.
fn parse_ocmf(bytes: &[u8], public_key: Vec<u8>) -> Option<SignedValue> {
    let ocmf = str::from_utf8(bytes.trim_ascii()).ok().filter(|text| text.len() <= MAX_OCMF_BYTES)?.to_owned();
    let payload: Value = serde_json::from_str(ocmf.strip_prefix("OCMF|")?.split_once('|')?.0).ok()?;
    let reasons = Vec::from_iter(payload["RD"].as_array()?.iter().filter_map(|reading| reading["TX"].as_str()));
    // The end, a local or a remote stop, an abort, and a power failure.
    let has_end_reading = reasons.iter().any(|reason| ["E", "L", "R", "A", "P"].contains(reason));
    (has_end_reading || reasons.contains(&"B")).then_some(SignedValue { has_end_reading, ocmf, public_key })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn format_ocmf(reasons: &[&str]) -> String {
        let readings = Vec::from_iter(reasons.iter().map(|reason| json!({"TX": reason, "RV": 1.5})));
        format!("OCMF|{}|{{\"SD\":\"3045\"}}", json!({"FV": "1.0", "RD": readings}))
    }

    fn parse_one(sample: &Value) -> Option<SignedValue> {
        parse_signed_values(&json!([{"sampledValue": [{"value": "17"}, sample]}])).pop()
    }

    fn create_value(reason: &str) -> SignedValue {
        parse_ocmf(format_ocmf(&[reason]).as_bytes(), Vec::new()).unwrap()
    }

    #[test]
    fn every_form_gives_the_signed_text_and_the_key() {
        let (ocmf, key) = (format_ocmf(&["B", "E"]), vec![0x30, 0x59, 0xff]);
        let create_object =
            |key: &[u8]| json!({"signedMeterData": STANDARD.encode(&ocmf), "publicKey": STANDARD.encode(key)});
        for (sample, public_key) in [
            (json!({"format": "SignedData", "value": ocmf}), vec![]),
            (json!({"format": "SignedData", "value": hex::encode_upper(&ocmf)}), vec![]),
            (json!({"format": "SignedData", "value": create_object(&key).to_string()}), key.clone()),
            (json!({"value": 1, "signedMeterValue": create_object(b"oca:base16:asn1:3059FF")}), key.clone()),
            (json!({"value": 1, "signedMeterValue": create_object(b"30 59 ff")}), key.clone()),
            (json!({"value": 1, "signedMeterValue": create_object(b"")}), vec![]),
            (json!({"format": "SignedData", "value": STANDARD.encode(format!("\n{ocmf}\n"))}), vec![]),
            (json!({"value": 1, "signedMeterValue": create_object(b"oca:base64:asn1:MFn/")}), key.clone()),
            (json!({"value": 1, "signedMeterValue": create_object(b"MFn/")}), key.clone()),
            (json!({"value": 1, "signedMeterValue": {"signedMeterData": ocmf, "publicKey": "3059FF"}}), key.clone()),
            (json!({"value": 1, "signedMeterValue": create_object(b"-----BEGIN PUBLIC KEY-----")}), vec![]),
            (json!({"value": 1, "signedMeterValue": create_object(b"30:59:01:02:ff")}), vec![]),
        ] {
            let expected = SignedValue { has_end_reading: true, ocmf: ocmf.clone(), public_key };
            assert_eq!(parse_one(&sample), Some(expected), "{sample}");
        }
    }

    #[test]
    fn only_records_of_a_start_or_an_end_are_kept() {
        let oversized = format_ocmf(&["E"]) + &"0".repeat(MAX_OCMF_BYTES);
        for (text, expected) in [
            (format_ocmf(&["B"]), Some(false)),
            (format_ocmf(&["C", "P"]), Some(true)),
            (format_ocmf(&["C"]), None),
            (oversized, None),
            ("OCMF|{|{}".into(), None),
            ("AP;0;3;ALCV3".into(), None),
            ("9999".into(), None),
        ] {
            let value = parse_one(&json!({"format": "SignedData", "value": text}));
            assert_eq!(value.map(|value| value.has_end_reading), expected, "{text:.80}");
        }
    }

    #[test]
    fn start_before_the_payment_joins_only_the_session_of_its_transaction() {
        let (mut queue, [begin, end]) = (SignedValueQueue::default(), ["B", "E"].map(|it| [create_value(it)]));
        for transaction in [("north", "1"), ("south", "1"), ("north", "2")] {
            queue.add_values(transaction, None, &begin);
        }
        queue.add_values(("north", "2"), None, &end);
        assert_eq!(queue.take_bound_values(), []);
        queue.add_values(("north", "2"), Some(6), &[]);
        queue.add_values(("north", "1"), Some(7), &end);
        assert_eq!(queue.take_bound_values(), [(7, begin[0].clone()), (7, end[0].clone())]);
    }

    #[test]
    fn reused_transaction_id_does_not_inherit_the_start_of_another_car() {
        let (mut queue, begin) = (SignedValueQueue::default(), [create_value("B")]);
        queue.add_values(("north", "1"), None, &[SignedValue { ocmf: "OCMF|earlier".into(), ..begin[0].clone() }]);
        queue.add_values(("north", "1"), None, &begin);
        queue.add_values(("north", "1"), Some(7), &[]);
        assert_eq!(queue.take_bound_values(), [(7, begin[0].clone())]);
    }
}
