//! OCPP-J framing: `[2, id, action, payload]`, `[3, id, payload]` and `[4, id, code, description, details]`.

use std::collections::VecDeque;
use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Value, json};

/// A longer frame is parsed as a [`LargePayload`], because its JSON tree would take about 20 times its length.
const MAXIMUM_WHOLE_FRAME_BYTES: usize = 1 << 20;
/// The register is cumulative, so the meter values between the first and the last ones add nothing to the bill.
const RETAINED_METER_VALUE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Version {
    #[serde(rename = "1.6")]
    V16,
    #[serde(rename = "2.0.1")]
    V201,
}

impl Version {
    pub fn get_subprotocol(self) -> &'static str {
        match self {
            Self::V16 => "ocpp1.6",
            Self::V201 => "ocpp2.0.1",
        }
    }
}

pub(crate) enum Frame {
    Call {
        id: String,
        action: String,
        payload: Value,
    },
    /// A CALLRESULT, or a CALLERROR if `payload` is null.
    Response {
        id: String,
        payload: Value,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct LargePayload {
    #[serde(default, deserialize_with = "deserialize_meter_values")]
    meter_value: Vec<Value>,
    #[serde(default, deserialize_with = "deserialize_meter_values")]
    transaction_data: Vec<Value>,
    #[serde(flatten)]
    other_fields: Map<String, Value>,
}

/// Why a text message was not processed.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("the frame is not valid JSON: {0}")]
    InvalidJson(#[from] serde_json::Error),
    #[error("the frame does not begin with a message type and a message ID")]
    MissingHeader,
    #[error("message_type={0} is not 2, 3 or 4")]
    UnknownType(u64),
    #[error("action={0:.64} is not implemented")]
    UnknownAction(String),
    #[error("action={0} is not supported")]
    UnsupportedAction(String),
    #[error("the station is not connected")]
    NotConnected,
}

impl Frame {
    pub(crate) fn parse(text: &str) -> Result<Self, FrameError> {
        let mut frame = match parse_header(text) {
            Some((2, _)) if text.len() > MAXIMUM_WHOLE_FRAME_BYTES => parse_large_call(text)?,
            _ => serde_json::from_str(text)?,
        };
        let (message_type, id) = parse_header(text).ok_or(FrameError::MissingHeader)?;
        let mut take_element = |index: usize| frame.get_mut(index).map(Value::take).unwrap_or_default();
        match message_type {
            2 => {
                let action = take_element(2).as_str().unwrap_or_default().to_owned();
                Ok(Self::Call { id, action, payload: take_element(3) })
            }
            3 => Ok(Self::Response { id, payload: take_element(2) }),
            4 => Ok(Self::Response { id, payload: Value::Null }),
            _ => Err(FrameError::UnknownType(message_type)),
        }
    }
}

impl FrameError {
    /// Returns the CALLERROR for the frame `text`, if OCPP-J has one. Without it, the station's queue waits.
    pub(crate) fn encode_response(&self, version: Version, text: &str) -> Option<String> {
        let (message_type, id) = parse_header(text)?;
        let code = match (self, message_type, version) {
            (Self::InvalidJson(_), 2, Version::V16) => "FormationViolation",
            (Self::InvalidJson(_), 2, Version::V201) => "FormatViolation",
            (Self::UnknownType(_), _, Version::V201) => "MessageTypeNotSupported",
            (Self::UnknownAction(_), ..) => "NotImplemented",
            (Self::UnsupportedAction(_), ..) => "NotSupported",
            _ => return None,
        };
        Some(json!([4, id, code, self.to_string(), {}]).to_string())
    }
}

fn parse_large_call(text: &str) -> Result<Value, serde_json::Error> {
    let (message_type, id, action, payload): (u64, String, String, LargePayload) = serde_json::from_str(text)?;
    let mut fields = payload.other_fields;
    fields.insert("meterValue".into(), payload.meter_value.into());
    fields.insert("transactionData".into(), payload.transaction_data.into());
    Ok(json!([message_type, id, action, fields]))
}

/// Keeps [`RETAINED_METER_VALUE_COUNT`] elements at each end of an array.
fn deserialize_meter_values<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Value>, D::Error> {
    struct MeterValuesVisitor;

    impl<'de> Visitor<'de> for MeterValuesVisitor {
        type Value = Vec<Value>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an array of meter values")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
            let mut retained = VecDeque::new();
            while let Some(element) = elements.next_element()? {
                if retained.len() == 2 * RETAINED_METER_VALUE_COUNT {
                    retained.remove(RETAINED_METER_VALUE_COUNT);
                }
                retained.push_back(element);
            }
            Ok(retained.into())
        }
    }

    deserializer.deserialize_seq(MeterValuesVisitor)
}

/// Returns the message type and ID, whatever follows them.
fn parse_header(text: &str) -> Option<(u64, String)> {
    let (message_type, rest) = text.trim_start().strip_prefix('[')?.split_once(',')?;
    let id = String::deserialize(&mut serde_json::Deserializer::from_str(rest)).ok()?;
    Some((message_type.trim().parse().ok()?, id))
}

pub(crate) fn encode_call(id: &str, action: &str, payload: &Value) -> String {
    json!([2, id, action, payload]).to_string()
}

pub(crate) fn encode_result(id: &str, payload: &Value) -> String {
    json!([3, id, payload]).to_string()
}
