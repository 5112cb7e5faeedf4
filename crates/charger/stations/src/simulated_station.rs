//! A well-behaved OCPP 1.6J station with a car on every connector, for demonstrations and tests.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

use crate::config::StationConfig;
use crate::frame::{Frame, Version, encode_call, encode_result};
use crate::simulated_meter::SimulatedMeter;

/// The read timeout, which bounds how late a sample is.
const READ_INTERVAL: Duration = Duration::from_millis(50);
const INITIAL_REGISTER_WH: u64 = 1_000_000;

/// Delivers energy in real time. It accepts charging profiles but does not enforce them.
#[derive(Clone)]
pub struct SimulatedStation {
    /// The central system's `listen` address.
    pub address: SocketAddr,
    pub id: String,
    pub password: String,
    /// The connectors have the OCPP IDs from 1 to this.
    pub connector_count: usize,
    /// What each car draws. Above the connector's `maximum_power_w`, the readings are implausible and not billed.
    pub power_w: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    #[error("cannot connect to the central system")]
    Connect(#[from] io::Error),
    #[error("the central system refused the handshake: {0}")]
    Handshake(String),
    #[error("the connection to the central system ended")]
    Connection(#[from] tungstenite::Error),
}

/// The state of one connection. It performs no I/O.
struct Firmware {
    power_w: u32,
    sample_interval: Duration,
    /// `None` until the central system asks for signed readings.
    meter: Option<SimulatedMeter>,
    connectors: Vec<Connector>,
    /// The first call has been sent if `is_call_pending`.
    calls: VecDeque<Call>,
    is_call_pending: bool,
    call_count: u64,
    /// The station reboots once its `calls` have been answered.
    is_reset_due: bool,
}

struct Call {
    action: &'static str,
    payload: Value,
}

#[derive(Clone)]
struct Connector {
    /// Excludes the running transaction.
    register_wh: u64,
    transaction: Option<Transaction>,
}

#[derive(Clone)]
struct Transaction {
    /// Null until the central system has answered the start.
    id: Value,
    started_at: Instant,
    sampled_at: Instant,
}

impl SimulatedStation {
    /// Returns the station that `config` describes, with cars that draw the lowest rating of its connectors.
    pub fn from_config(config: &StationConfig, address: SocketAddr) -> Self {
        Self {
            address,
            id: config.id.clone(),
            password: config.password.0.clone(),
            connector_count: config.connectors.iter().map(|connector| connector.ocpp_id as usize).max().unwrap_or(0),
            power_w: config.connectors.iter().map(|connector| connector.maximum_power_w).min().unwrap_or(0),
        }
    }

    /// Connects, boots and serves remote commands until the connection ends. A reset reconnects, and keeps the registers.
    pub fn run(&self) -> Result<Infallible, SimulationError> {
        let mut connectors =
            vec![Connector { register_wh: INITIAL_REGISTER_WH, transaction: None }; self.connector_count];
        loop {
            let mut firmware = Firmware::new(connectors, self.power_w);
            self.serve_until_reset(&mut firmware)?;
            connectors = firmware.connectors;
        }
    }

    fn serve_until_reset(&self, firmware: &mut Firmware) -> Result<(), SimulationError> {
        let mut socket = self.open_socket()?;
        while !firmware.is_reset_due || !firmware.calls.is_empty() {
            firmware.queue_samples(Instant::now());
            if let Some(frame) = firmware.poll_call() {
                socket.send(Message::text(frame))?;
            }
            match socket.read() {
                Ok(Message::Text(text)) => {
                    if let Some(response) = firmware.handle_frame(&text, Instant::now()) {
                        socket.send(Message::text(response))?;
                    }
                }
                Ok(_) => {}
                Err(tungstenite::Error::Io(error))
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn open_socket(&self) -> Result<WebSocket<TcpStream>, SimulationError> {
        let stream = TcpStream::connect(self.address)?;
        stream.set_nodelay(true)?;
        let url = format!("ws://{}/{}", self.address, utf8_percent_encode(&self.id, NON_ALPHANUMERIC));
        let credentials = BASE64_STANDARD.encode(format!("{}:{}", self.id, self.password));
        let request = ClientRequestBuilder::new(url.parse().map_err(tungstenite::Error::from)?)
            .with_sub_protocol(Version::V16.get_subprotocol())
            .with_header("Authorization", format!("Basic {credentials}"));
        let (socket, _) =
            tungstenite::client(request, stream).map_err(|error| SimulationError::Handshake(error.to_string()))?;
        socket.get_ref().set_read_timeout(Some(READ_INTERVAL))?;
        Ok(socket)
    }
}

impl Firmware {
    fn new(connectors: Vec<Connector>, power_w: u32) -> Self {
        let payload = json!({"chargePointVendor": "cowbridge", "chargePointModel": "Simulated"});
        let mut firmware = Self {
            power_w,
            sample_interval: Duration::from_secs(10),
            meter: None,
            connectors,
            calls: [Call { action: "BootNotification", payload }].into(),
            is_call_pending: false,
            call_count: 0,
            is_reset_due: false,
        };
        (0..firmware.connectors.len()).for_each(|index| firmware.queue_status(index));
        firmware
    }

    fn poll_call(&mut self) -> Option<String> {
        let call = self.calls.front().filter(|_| !self.is_call_pending)?;
        self.is_call_pending = true;
        self.call_count += 1;
        Some(encode_call(&self.call_count.to_string(), call.action, &call.payload))
    }

    /// Returns the response, if the frame is a call.
    fn handle_frame(&mut self, text: &str, now: Instant) -> Option<String> {
        match Frame::parse(text).ok()? {
            Frame::Call { id, action, payload } => {
                let status = match (&*action, self.execute_call(&action, &payload, now)) {
                    ("UnlockConnector", Some(())) => "Unlocked",
                    ("UnlockConnector", None) => "NotSupported",
                    (_, Some(())) => "Accepted",
                    (_, None) => "Rejected",
                };
                Some(encode_result(&id, &json!({"status": status})))
            }
            Frame::Response { payload, .. } => {
                self.is_call_pending = false;
                let start = self.calls.pop_front().filter(|call| call.action == "StartTransaction")?;
                let index = self.find_connector(&start.payload)?;
                self.connectors[index].transaction.as_mut()?.id = payload["transactionId"].clone();
                if payload["idTagInfo"]["status"] != "Accepted" {
                    self.stop_transaction(&payload["transactionId"], "DeAuthorized", now);
                }
                None
            }
        }
    }

    /// Returns `None` to reject the call.
    fn execute_call(&mut self, action: &str, payload: &Value, now: Instant) -> Option<()> {
        match action {
            "ChangeConfiguration" if payload["key"] == "MeterValueSampleInterval" => {
                self.sample_interval = Duration::from_secs(payload["value"].as_str()?.parse().ok()?);
            }
            "ChangeConfiguration" if payload["key"] == "SampledDataSignReadings" => {
                self.meter = (payload["value"] == "true").then(SimulatedMeter::new);
            }
            "ChangeConfiguration" | "SetChargingProfile" => {}
            "TriggerMessage" => self.queue_status(self.find_connector(payload)?),
            "RemoteStartTransaction" if !self.is_reset_due => {
                self.start_transaction(self.find_connector(payload)?, &payload["idTag"], now)?
            }
            "RemoteStopTransaction" => self.stop_transaction(&payload["transactionId"], "Remote", now)?,
            "UnlockConnector" => self.stop_connector(self.find_connector(payload)?, "UnlockCommand", now),
            "Reset" => {
                let reason = if payload["type"] == "Hard" { "HardReset" } else { "SoftReset" };
                (0..self.connectors.len()).for_each(|index| self.stop_connector(index, reason, now));
                self.is_reset_due = true;
            }
            _ => return None,
        }
        Some(())
    }

    /// Returns the index of the payload's `connectorId`.
    fn find_connector(&self, payload: &Value) -> Option<usize> {
        (0..self.connectors.len()).find(|index| payload["connectorId"] == index + 1)
    }

    fn start_transaction(&mut self, index: usize, tag: &Value, now: Instant) -> Option<()> {
        let connector = self.connectors.get_mut(index).filter(|connector| connector.transaction.is_none())?;
        connector.transaction = Some(Transaction { id: Value::Null, started_at: now, sampled_at: now });
        let payload = json!({"connectorId": index + 1, "idTag": tag, "meterStart": connector.register_wh});
        self.calls.push_back(Call { action: "StartTransaction", payload: add_timestamp(payload) });
        self.queue_status(index);
        Some(())
    }

    /// Stops the transaction of connector `index`, if it has one, and reports its status.
    fn stop_connector(&mut self, index: usize, reason: &str, now: Instant) {
        match self.connectors[index].transaction.as_ref().map(|transaction| transaction.id.clone()) {
            Some(id) => _ = self.stop_transaction(&id, reason, now),
            None => self.queue_status(index),
        }
    }

    fn stop_transaction(&mut self, id: &Value, reason: &str, now: Instant) -> Option<()> {
        let (index, transaction) = self.connectors.iter_mut().enumerate().find_map(|(index, connector)| {
            Some((index, connector.transaction.take_if(|transaction| transaction.id == *id)?))
        })?;
        let start_wh = self.connectors[index].register_wh;
        let stop_wh = start_wh + transaction.compute_energy_wh(self.power_w, now);
        self.connectors[index].register_wh = stop_wh;
        let mut payload = json!({"transactionId": id, "meterStop": stop_wh, "reason": reason});
        if let Some(meter) = &mut self.meter {
            let stop_time = jiff::Timestamp::now();
            let sample =
                meter.sign_transaction([(stop_time - (now - transaction.started_at), start_wh), (stop_time, stop_wh)]);
            payload["transactionData"] = json!([add_timestamp(json!({"sampledValue": [sample]}))]);
        }
        self.calls.push_back(Call { action: "StopTransaction", payload: add_timestamp(payload) });
        self.queue_status(index);
        Some(())
    }

    fn queue_status(&mut self, index: usize) {
        let status = if self.connectors[index].transaction.is_some() { "Charging" } else { "Preparing" };
        let payload = json!({"connectorId": index + 1, "errorCode": "NoError", "status": status});
        self.calls.push_back(Call { action: "StatusNotification", payload });
    }

    fn queue_samples(&mut self, now: Instant) {
        for (index, connector) in self.connectors.iter_mut().enumerate() {
            let Some(transaction) = &mut connector.transaction else { continue };
            if transaction.id.is_null() || now - transaction.sampled_at < self.sample_interval {
                continue;
            }
            transaction.sampled_at += self.sample_interval;
            let energy_wh = transaction.compute_energy_wh(self.power_w, transaction.sampled_at);
            let sample = json!({"sampledValue": [{"value": (connector.register_wh + energy_wh).to_string()}]});
            let meter_values = [add_timestamp(sample)];
            let payload =
                json!({"connectorId": index + 1, "transactionId": transaction.id, "meterValue": meter_values});
            self.calls.push_back(Call { action: "MeterValues", payload });
        }
    }
}

impl Transaction {
    fn compute_energy_wh(&self, power_w: u32, until: Instant) -> u64 {
        (until - self.started_at).as_millis() as u64 * u64::from(power_w) / 3_600_000
    }
}

fn add_timestamp(mut object: Value) -> Value {
    object["timestamp"] = json!(format!("{:.0}", jiff::Timestamp::now()));
    object
}
