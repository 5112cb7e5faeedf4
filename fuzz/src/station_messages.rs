//! What a station sends: WebSocket frames, and OCPP calls with readings, signed meter values and error codes.

use arbitrary::{Result, Unstructured};
use cowbridge_stations::{CentralSystem, MessageReader, OpenSession, State, Time, Version};
use serde_json::{Value, json};

use crate::mutation::splice_text;

const STATION: &str = "north";
const CONFIG: &str = r#"{"listen": "127.0.0.1:0", "stations": [{"id": "north", "password": "0123456789abcdef",
    "connectors": [{"number": 7, "ocpp_id": 1, "maximum_power_w": 36000}]}]}"#;
const PAID_WH: u32 = 5_000;
const START_TIME_S: i64 = 1_800_000_000;
const OCMF: &str = r#"OCMF|{"FV":"1.0","RD":[{"TX":"B","RV":1.0},{"TX":"E","RV":1.5}]}|{"SD":"3045"}"#;
const ACTIONS: [&str; 8] = [
    "StatusNotification",
    "StartTransaction",
    "TransactionEvent",
    "MeterValues",
    "StopTransaction",
    "NotifyEvent",
    "Authorize",
    "BootNotification",
];
const WORDS: &str = "Available Charging Faulted SuspendedEV Finishing Occupied Started Updated Ended EVDeparted NoError \
                     Rejected Inlet L1 L2-N kWh Transaction.Begin Transaction.End 9999-12-31T23:59:59Z 1970-01-01T00:00:00Z";

/// The messages do not depend on the split into reads.
pub fn fuzz_websocket_frames(bytes: &[u8]) -> Result<()> {
    let Some((&selector, bytes)) = bytes.split_first() else { return Ok(()) };
    let mut reader = MessageReader::default();
    let chunks = bytes.chunks(usize::from(selector) + 1).map(|chunk| reader.decode_bytes(chunk).ok());
    let messages = chunks.collect::<Option<Vec<_>>>().map(|lists| lists.concat());
    assert_eq!(messages, MessageReader::default().decode_bytes(bytes).ok());
    Ok(())
}

/// Returns a payload with the fields of every action in both versions.
fn create_payload(tag: &Value, transaction_id: &Value, register_wh: u32, elapsed_s: u64) -> Value {
    let timestamp = format!("2027-01-15T08:{:02}:{:02}Z", elapsed_s / 60 % 60, elapsed_s % 60);
    let samples = json!([{"timestamp": timestamp, "sampledValue": [
        {"value": register_wh, "context": "Sample.Periodic", "location": "Outlet", "phase": null, "unit": "Wh",
         "unitOfMeasure": {"unit": "Wh", "multiplier": 0}},
        {"format": "SignedData", "value": OCMF},
        {"signedMeterValue": {"signedMeterData": OCMF, "publicKey": "b2NhOmJhc2UxNjphc24xOjMwNTlGRg=="}},
    ]}]);
    json!({
        "connectorId": 1, "evseId": 1, "evse": {"id": 1}, "timestamp": timestamp, "seqNo": elapsed_s, "offline": false,
        "status": "Available", "connectorStatus": "Available", "errorCode": "NoError", "vendorErrorCode": "E17",
        "idTag": tag, "idToken": {"idToken": tag}, "transactionId": transaction_id, "eventType": "Updated",
        "transactionInfo": {"transactionId": "first", "chargingState": "Charging"}, "triggerReason": "Authorized",
        "meterStart": register_wh, "meterStop": register_wh, "meterValue": samples, "transactionData": samples,
        "eventData": [{"component": {"name": "RCD", "evse": {"id": 1}}, "variable": {"name": "Tripped"},
                       "actualValue": "true", "techCode": "GroundFailure"}],
    })
}

/// Replaces one value at any depth.
fn replace_value(input: &mut Unstructured, value: &mut Value) -> Result<()> {
    let children = match value {
        Value::Array(elements) => Vec::from_iter(elements),
        Value::Object(fields) => Vec::from_iter(fields.values_mut()),
        _ => Vec::new(),
    };
    if !children.is_empty() && input.int_in_range(0..=15)? < 15 {
        let index = input.choose_index(children.len())?;
        return replace_value(input, children.into_iter().nth(index).unwrap());
    }
    *value = match input.int_in_range(0..=5)? {
        0 => json!(input.choose(&Vec::from_iter(WORDS.split(' ')))?),
        1 => json!(splice_text(input, value.as_str().unwrap_or_default())?),
        2 => json!(input.arbitrary::<i8>()?),
        3 => json!(input.arbitrary::<i64>()?),
        4 => json!(input.arbitrary::<f64>()?),
        _ => json!(input.arbitrary::<Option<bool>>()?),
    };
    Ok(())
}

/// No session is billed above its payment, and only records in OCMF count as signed values.
pub fn fuzz_station_messages(bytes: &[u8]) -> Result<()> {
    let input = &mut Unstructured::new(bytes);
    let mut system = CentralSystem::new(serde_json::from_str(CONFIG).unwrap(), State::new(START_TIME_S)).unwrap();
    let get_time = |elapsed_s| Time { unix_s: START_TIME_S + elapsed_s as i64, monotonic_s: elapsed_s };
    system.handle_connect(STATION, *input.choose(&[Version::V16, Version::V201])?, get_time(0));
    let mut session =
        OpenSession { sequence: 5, connector: 7, paid_wh: PAID_WH, start_time: START_TIME_S, is_stop_requested: false };
    let (mut tag, mut transaction_id, mut register_wh, mut elapsed_s) = (Value::Null, json!(1), 1_000, 0);
    while !input.is_empty() {
        elapsed_s += input.int_in_range(0..=40)?;
        register_wh += input.int_in_range(0..=400)?;
        let mut payload = create_payload(&tag, &transaction_id, register_wh, elapsed_s);
        (0..input.int_in_range(0..=3)?).try_for_each(|_| replace_value(input, &mut payload))?;
        let call = json!([2, "id", input.choose(&ACTIONS)?, payload]).to_string();
        let mut frames = vec![if input.int_in_range(0..=15)? == 15 { splice_text(input, &call)? } else { call }];
        while let Some(frame) = frames.pop() {
            _ = system.handle_frame(STATION, &frame, get_time(elapsed_s));
            let output = system.poll(&[session], get_time(elapsed_s));
            assert!(output.closes.iter().all(|close| close.delivered_wh <= PAID_WH), "{:?}", output.closes);
            assert!(output.signed_values.iter().all(|(_, value)| value.ocmf.starts_with("OCMF|")));
            session.sequence += output.closes.len() as u32;
            for (_, text) in output.frames {
                let sent: Value = serde_json::from_str(&text).unwrap();
                let select_value = |values: [&Value; 3]| values.into_iter().find(|it| !it.is_null()).cloned();
                tag = select_value([&sent[3]["idTag"], &sent[3]["idToken"]["idToken"], &tag]).unwrap_or_default();
                transaction_id = sent[2].get("transactionId").cloned().unwrap_or(transaction_id);
                frames.extend((sent[0] == 2).then(|| json!([3, sent[1], {"status": "Accepted"}]).to_string()));
            }
        }
        serde_json::to_string(&system.poll_status()).unwrap();
    }
    Ok(())
}
