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

impl Frame {
    /// Returns `None` if `text` has no message type and ID, without which no response is possible.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut frame: Value = serde_json::from_str(text).ok()?;
        let id = frame[1].as_str()?.to_owned();
        let mut take_element = |index: usize| frame.get_mut(index).map(Value::take).unwrap_or_default();
        match take_element(0).as_u64()? {
            2 => {
                let action = take_element(2).as_str().unwrap_or_default().to_owned();
                Some(Self::Call { id, action, payload: take_element(3) })
            }
            3 => Some(Self::Response { id, payload: take_element(2) }),
            4 => Some(Self::Response { id, payload: Value::Null }),
            _ => None,
        }
    }
}

pub(crate) fn encode_call(id: &str, action: &str, payload: &Value) -> String {
    json!([2, id, action, payload]).to_string()
}

pub(crate) fn encode_result(id: &str, payload: &Value) -> String {
    json!([3, id, payload]).to_string()
}

pub(crate) fn encode_not_implemented(id: &str, action: &str) -> String {
    json!([4, id, "NotImplemented", format!("action={action:.64} is not implemented"), {}]).to_string()
}
