//! OCPP-J framing: `[2, id, action, payload]`, `[3, id, payload]` and `[4, id, code, description, details]`.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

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
        let mut frame: Value = serde_json::from_str(text)?;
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
