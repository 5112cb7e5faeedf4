//! One station with one connector, which accepts every call unless told otherwise.

use std::ops::Range;

use cowbridge_stations::{
    CentralSystem, Checkpoint, Close, Config, Flag, MaintenanceResult, OpenSession, State, Time, Version,
};
use cowbridge_storage::MemoryDisk;
use serde_json::{Value, json};

pub const VERSIONS: [Version; 2] = [Version::V16, Version::V201];

/// 36 kW is 10 Wh per second.
pub const CONFIG: &str = r#"
listen = "127.0.0.1:0"
[[stations]]
id = "north"
password = "0123456789abcdef"
connectors = [{ number = 7, ocpp_id = 1, maximum_power_w = 36000 }]
"#;

pub struct Harness {
    pub system: CentralSystem,
    pub version: Version,
    pub open_sessions: Vec<OpenSession>,
    pub closes: Vec<Close>,
    pub maintenance_results: Vec<MaintenanceResult>,
    pub is_ledger_failing: bool,
    pub rejects_call: fn(&str, &Value) -> bool,
    pub ignores_call: fn(&str, &Value) -> bool,
    pub transaction_id: Value,
    /// Unix time at which the test began.
    pub epoch_s: i64,
    pub disk: MemoryDisk,
    /// Like `epoch_s`, on the station's clock. Without it, messages have no timestamps.
    pub station_epoch_s: Option<i64>,
    /// If true, calls are answered only by [`Self::send_deferred_responses`].
    pub defers_responses: bool,
    pub event_count: u32,
    /// The `statusInfo` of each response.
    pub status_info: Option<Value>,
    config: Config,
    checkpoint: Checkpoint,
    /// Action, payload and response.
    deferred_calls: Vec<(String, Value, String)>,
    calls: Vec<(String, Value)>,
    elapsed_s: u64,
}

impl Harness {
    /// Returns a connected station with an open payment of `paid_wh` that has not been polled yet.
    pub fn new(version: Version, paid_wh: u32) -> Self {
        Self::new_configured(version, paid_wh, CONFIG)
    }

    pub fn new_configured(version: Version, paid_wh: u32, config: &str) -> Self {
        let config: Config = toml::from_str(config).unwrap();
        let (disk, epoch_s) = (MemoryDisk::default(), 1_800_000_000);
        let mut harness = Self {
            system: create_system(&disk, &config, epoch_s),
            config,
            status_info: None,
            version,
            open_sessions: Vec::new(),
            closes: Vec::new(),
            maintenance_results: Vec::new(),
            is_ledger_failing: false,
            rejects_call: |_, _| false,
            transaction_id: json!("first"),
            calls: Vec::new(),
            ignores_call: |_, _| false,
            epoch_s,
            disk,
            elapsed_s: 0,
            event_count: 0,
            station_epoch_s: None,
            defers_responses: false,
            checkpoint: Checkpoint::default(),
            deferred_calls: Vec::new(),
        };
        harness.connect();
        harness.send_status("Available");
        harness.open_sessions.push(OpenSession {
            sequence: 5,
            connector: 7,
            paid_wh,
            start_time: 0,
            is_stop_requested: false,
        });
        harness
    }

    /// Returns a station whose transaction started with a register of 1,000 Wh.
    pub fn new_started(version: Version, paid_wh: u32) -> Self {
        Self::new_started_at(version, paid_wh, 1_000)
    }

    pub fn new_started_at(version: Version, paid_wh: u32, register_wh: u64) -> Self {
        let mut harness = Self::new(version, paid_wh);
        harness.advance_time(1);
        assert_eq!(harness.send_start(register_wh), "Accepted");
        harness
    }

    pub fn connect(&mut self) {
        self.deferred_calls.clear();
        self.system.handle_connect("north", self.version, self.get_time());
    }

    pub fn restart(&mut self) {
        self.system = create_system(&self.disk, &self.config, self.get_time().unix_s);
        self.system.restore_checkpoint(self.checkpoint.clone(), &self.open_sessions);
        self.connect();
    }

    pub fn advance_time(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.elapsed_s += 1;
            self.exchange_frames();
        }
    }

    /// Lets time pass while the charger does not run.
    pub fn skip_time(&mut self, duration_s: u64) {
        self.elapsed_s += duration_s;
    }

    /// Returns the actions and payloads of the calls that it has answered.
    pub fn send_deferred_responses(&mut self) -> Vec<(String, Value)> {
        let calls = std::mem::take(&mut self.deferred_calls);
        for (_, _, response) in &calls {
            self.system.handle_frame("north", response, self.get_time()).unwrap();
            self.exchange_frames();
        }
        calls.into_iter().map(|(action, payload, _)| (action, payload)).collect()
    }

    pub fn send_call(&mut self, action: &str, mut payload: Value) -> Value {
        if let Some(time) = self.get_station_time() {
            let dated = if action == "MeterValues" { &mut payload["meterValue"][0] } else { &mut payload };
            dated.as_object_mut().unwrap().entry("timestamp").or_insert(json!(format_time(time)));
        }
        self.system.handle_frame("north", &json!([2, "id", action, payload]).to_string(), self.get_time()).unwrap();
        self.exchange_frames().expect("every call gets a CALLRESULT")
    }

    pub fn send_status(&mut self, status: &str) {
        self.send_call(
            "StatusNotification",
            json!({"evseId": 1, "connectorId": 1, "status": status, "connectorStatus": status}),
        );
    }

    /// Reports an OCPP 1.6 status during a transaction, or its equivalent in OCPP 2.0.1.
    pub fn send_charging_state(&mut self, state: &str) {
        match self.version {
            Version::V16 => self.send_status(state),
            Version::V201 => {
                self.send_status("Occupied");
                self.send_event("Updated", json!([]), json!({"transactionInfo": {"chargingState": state}}));
            }
        }
    }

    /// Sends each reading after one sample interval.
    pub fn send_readings(&mut self, registers_wh: impl IntoIterator<Item = u64>) {
        for register_wh in registers_wh {
            self.advance_time(10);
            self.send_reading(register_wh);
        }
    }

    pub fn add_payment(&mut self, sequence: u32, paid_wh: u32) {
        self.open_sessions.push(OpenSession {
            sequence,
            connector: 7,
            paid_wh,
            start_time: 0,
            is_stop_requested: false,
        });
        self.advance_time(1);
    }

    pub fn is_selling(&self) -> bool {
        self.system.get_status().is_connector_available(7)
    }

    pub fn has_remote_stop(&self) -> bool {
        !self.list_calls("Stop").is_empty()
    }

    /// Returns the time after the start at which the latest profile cuts the power.
    pub fn get_cutoff_s(&self) -> u64 {
        self.get_schedule().1
    }

    /// See [`parse_schedule`].
    pub fn get_schedule(&self) -> (Option<i64>, u64) {
        parse_schedule(&self.list_calls("SetChargingProfile").pop().unwrap()).unwrap()
    }

    pub fn get_station_time(&self) -> Option<i64> {
        self.station_epoch_s.map(|epoch_s| epoch_s + self.elapsed_s as i64)
    }

    /// Returns the authorization status.
    pub fn send_start(&mut self, register_wh: u64) -> Value {
        let request = self.list_calls("Start").pop().expect("a remote start was sent");
        if self.version == Version::V201 {
            let fields = json!({"idToken": request["idToken"], "evse": {"id": 1}});
            return self.send_event("Started", json!([{"value": register_wh}]), fields)["idTokenInfo"]["status"].take();
        }
        let payload = json!({"connectorId": 1, "idTag": request["idTag"], "meterStart": register_wh});
        let mut response = self.send_call("StartTransaction", payload);
        self.transaction_id = response["transactionId"].take();
        response["idTagInfo"]["status"].take()
    }

    pub fn send_samples(&mut self, samples: Value) {
        let payload =
            json!({"connectorId": 1, "transactionId": self.transaction_id, "meterValue": [{"sampledValue": samples}]});
        match self.version {
            Version::V16 => self.send_call("MeterValues", payload),
            Version::V201 => self.send_event("Updated", samples, json!({})),
        };
    }

    pub fn send_reading(&mut self, register_wh: u64) {
        self.send_samples(json!([{"value": register_wh}]));
    }

    pub fn send_stop(&mut self, register_wh: Value) {
        let payload = json!({"transactionId": self.transaction_id, "meterStop": register_wh});
        match self.version {
            Version::V16 => self.send_call("StopTransaction", payload),
            Version::V201 => self.send_event("Ended", json!([{"value": register_wh}]), json!({})),
        };
    }

    pub fn send_event(&mut self, event_type: &str, samples: Value, mut fields: Value) -> Value {
        self.event_count += 1;
        fields["eventType"] = json!(event_type);
        fields["seqNo"] = json!(self.event_count);
        fields["transactionInfo"]["transactionId"] = self.transaction_id.clone();
        fields["meterValue"] = json!([{"sampledValue": samples}]);
        self.send_call("TransactionEvent", fields)
    }

    /// Returns the payloads of the received calls whose action contains `name`.
    pub fn list_calls(&self, name: &str) -> Vec<Value> {
        self.calls.iter().filter(|(action, _)| action.contains(name)).map(|(_, payload)| payload.clone()).collect()
    }

    pub fn list_billed_wh(&self) -> Vec<u32> {
        self.closes.iter().map(|close| close.delivered_wh).collect()
    }

    pub fn list_flags(&self) -> Vec<Flag> {
        self.system.get_status().sessions.into_iter().flat_map(|session| session.flags).collect()
    }

    /// Polls until no frame is due, and returns the payload of the CALLRESULT, if there was one.
    fn exchange_frames(&mut self) -> Option<Value> {
        let mut result = None;
        loop {
            let output = self.system.poll(&self.open_sessions, self.get_time());
            if let Some(state) = output.state {
                state.save(&mut self.disk).unwrap();
            }
            if let Some(checkpoint) = output.checkpoint {
                self.checkpoint = checkpoint;
            }
            for close in output.closes.into_iter().filter(|_| !self.is_ledger_failing) {
                self.open_sessions.retain(|session| session.sequence != close.sequence);
                self.closes.push(close);
            }
            self.maintenance_results.extend(output.maintenance_result);
            if output.frames.is_empty() {
                return result;
            }
            for (_, text) in output.frames {
                let frame: Value = serde_json::from_str(&text).unwrap();
                if frame[0] == 3 {
                    result = Some(frame[2].clone());
                    continue;
                }
                let action = frame[2].as_str().unwrap();
                let status = if (self.rejects_call)(action, &frame[3]) { "Rejected" } else { "Accepted" };
                let response = json!([3, frame[1], {"status": status, "statusInfo": self.status_info}]).to_string();
                if self.defers_responses {
                    self.deferred_calls.push((action.to_owned(), frame[3].clone(), response));
                } else if !(self.ignores_call)(action, &frame[3]) {
                    self.system.handle_frame("north", &response, self.get_time()).unwrap();
                }
                self.calls.push((action.to_owned(), frame[3].clone()));
            }
        }
    }

    pub fn get_time(&self) -> Time {
        Time { unix_s: self.epoch_s + self.elapsed_s as i64, monotonic_s: self.elapsed_s }
    }
}

/// The environment variables `FIRST_SEED` and `SEED_COUNT` select other seeds.
pub fn select_seeds(default_count: u64) -> Range<u64> {
    let parse_variable = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().unwrap());
    let first_seed = parse_variable("FIRST_SEED").unwrap_or(0);
    first_seed..first_seed + parse_variable("SEED_COUNT").unwrap_or(default_count)
}

pub fn is_sample_request(version: Version, payload: &Value) -> bool {
    payload["requestedMessage"] == if version == Version::V16 { "MeterValues" } else { "TransactionEvent" }
}

pub fn format_time(unix_s: i64) -> String {
    jiff::Timestamp::from_second(unix_s).unwrap().to_string()
}

/// Returns the start time of the profile in `request`, if it is absolute, and the time from its start to its cutoff.
pub fn parse_schedule(request: &Value) -> Option<(Option<i64>, u64)> {
    let schedule = &request.get("chargingProfile").or(request.get("csChargingProfiles"))?["chargingSchedule"];
    let schedule = schedule.get(0).unwrap_or(schedule);
    let start_time =
        schedule["startSchedule"].as_str().map(|text| text.parse::<jiff::Timestamp>().unwrap().as_second());
    let period = schedule["chargingSchedulePeriod"].as_array()?.last()?;
    assert_eq!(period["limit"], 0);
    Some((start_time, period["startPeriod"].as_u64().unwrap()))
}

fn create_system(disk: &MemoryDisk, config: &Config, unix_s: i64) -> CentralSystem {
    CentralSystem::new(config.clone(), State::load(disk, config, unix_s).unwrap()).unwrap()
}
