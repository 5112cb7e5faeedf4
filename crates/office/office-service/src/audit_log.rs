//! Describes a command for the audit log, without its secrets and bulk data.

use cowbridge_treasury::AuditRecord;
use serde::Serialize;
use serde_json::Value;

use crate::{Actor, Context};

/// A field is omitted if one of these is a word of its name.
const OMITTED_WORDS: [&str; 12] = [
    "password",
    "passphrase",
    "secret",
    "token",
    "code",
    "key",
    "url",
    "link",
    "bytes",
    "contents",
    "request",
    "update",
];
const MAX_TEXT_LENGTH: usize = 300;
const MAX_ARRAY_LENGTH: usize = 10;

/// It cannot fail, because the command may already have signed. A bare string is omitted: it has no field name that
/// could mark it as a secret.
pub(crate) fn summarize_value(value: &impl Serialize) -> Value {
    let mut value = serde_json::to_value(value).ok().filter(|value| !value.is_string()).unwrap_or_default();
    redact_value(&mut value);
    value
}

/// Adds the driver of a wallet's command, because the log omits the key that identifies the wallet. Call it after the
/// command, which may enrol that key.
pub(crate) fn add_wallet_driver(parameters: &mut Value, context: &Context) {
    if let (Actor::Wallet(key), Value::Object(fields)) = (context.actor, parameters) {
        let driver = context.books.office.get_registry().ok().and_then(|registry| registry.find_key_owner(key));
        fields.extend(driver.map(|driver| ("driver".into(), driver.0.into())));
    }
}

fn redact_value(value: &mut Value) {
    match value {
        Value::String(text) if text.len() > MAX_TEXT_LENGTH => *text = format!("({} bytes)", text.len()),
        Value::Array(items) if items.len() > MAX_ARRAY_LENGTH => *value = format!("({} items)", items.len()).into(),
        Value::Array(items) => items.iter_mut().for_each(redact_value),
        Value::Object(fields) => {
            fields.retain(|name, field| !field.is_null() && !name.split('_').any(|word| OMITTED_WORDS.contains(&word)));
            fields.values_mut().for_each(redact_value);
        }
        _ => {}
    }
}

/// Returns what a report has gained since it was `earlier`. Its counts and lists only grow.
pub(crate) fn subtract_value(later: &Value, earlier: &Value) -> Value {
    match (later, earlier) {
        (Value::Object(fields), _) => {
            fields.iter().map(|(name, field)| (name.clone(), subtract_value(field, &earlier[name]))).collect()
        }
        (Value::Array(items), Value::Array(earlier_items)) => items.iter().skip(earlier_items.len()).cloned().collect(),
        (Value::Number(_), Value::Number(_)) => {
            later.as_i64().zip(earlier.as_i64()).map(|(left, right)| left - right).into()
        }
        _ if later == earlier => Value::Null,
        _ => later.clone(),
    }
}

pub(crate) fn is_empty(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.is_empty(),
        Value::Object(fields) => fields.values().all(is_empty),
        _ => value.is_null() || value == 0 || value == false,
    }
}

/// Returns `None` for a round of duties that reports no work.
pub(crate) fn build_record(
    time: i64,
    actor: &Actor,
    action: &str,
    parameters: Value,
    result: Value,
) -> Option<AuditRecord> {
    if action == "RunDuties" && is_empty(&result) {
        return None;
    }
    let actor = match actor {
        Actor::Staff(login) => login,
        Actor::Shell => "(shell)",
        Actor::Daemon => "(server)",
        Actor::Wallet(_) => "(phone)",
    };
    Some(AuditRecord {
        time,
        actor: actor.into(),
        action: action.into(),
        parameters: parameters.to_string(),
        result: result.to_string(),
    })
}
