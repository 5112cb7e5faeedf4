//! The simulated station against the server, over a socket and in real time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use cowbridge_stations::{
    MaintenanceHandle, MaintenanceRequest, OpenSession, Server, SessionLedger, SessionPhase, SessionProgress,
    SimulatedStation, StatusHandle,
};
use cowbridge_storage::MemoryDisk;
use parking_lot::Mutex;

const CONFIG: &str = r#"
listen = "127.0.0.1:0"
sample_interval_s = 1
[[stations]]
id = "north gate"
password = "0123456789abcdef"
connectors = [
    { number = 1, ocpp_id = 1, maximum_power_w = 36000 },
    { number = 2, ocpp_id = 2, maximum_power_w = 36000 },
]
"#;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
struct MemoryLedger {
    sessions: Arc<Mutex<Vec<OpenSession>>>,
    progress: Arc<Mutex<BTreeMap<u32, SessionProgress>>>,
}

impl MemoryLedger {
    fn get_progress(&self, sequence: u32) -> Option<SessionProgress> {
        self.progress.lock().get(&sequence).copied()
    }
}

impl SessionLedger for MemoryLedger {
    type Error = Infallible;

    fn list_open_sessions(&self) -> Vec<OpenSession> {
        self.sessions.lock().clone()
    }

    fn report_progress(&self, sequence: u32, progress: SessionProgress) {
        self.progress.lock().insert(sequence, progress);
    }

    fn close_session(&self, sequence: u32, _delivered_wh: u32, _time: i64) -> Result<(), Infallible> {
        self.sessions.lock().retain(|session| session.sequence != sequence);
        Ok(())
    }
}

#[track_caller]
fn wait_until(is_met: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_met() {
        assert!(Instant::now() < deadline, "the condition was not met within timeout={TIMEOUT:?}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// Returns once both connectors are available.
fn start_station() -> (StatusHandle, MaintenanceHandle, MemoryLedger) {
    let server = Server::bind(toml::from_str(CONFIG).unwrap(), Box::new(MemoryDisk::default())).unwrap();
    let (handle, ledger) = (server.get_status_handle(), MemoryLedger::default());
    let station = SimulatedStation {
        address: server.get_local_address().unwrap(),
        id: "north gate".into(),
        password: "0123456789abcdef".into(),
        connector_count: 2,
        power_w: 36_000,
    };
    let (server_ledger, maintenance) = (ledger.clone(), server.get_maintenance_handle());
    thread::spawn(move || server.run(&server_ledger));
    let Err(error) = SimulatedStation { password: "mistyped".into(), ..station.clone() }.run();
    assert!(error.to_string().contains("401"), "{error}");
    thread::spawn(move || station.run());
    wait_until(|| handle.is_connector_available(1) && handle.is_connector_available(2));
    (handle, maintenance, ledger)
}

#[test]
fn sells_again_after_an_unlock_and_after_a_reset() {
    let (handle, maintenance, ledger) = start_station();
    let build_reset = |is_hard| MaintenanceRequest::ResetStation { station_id: "north gate".into(), is_hard };
    let requests = [MaintenanceRequest::UnlockConnector { connector: 1 }, build_reset(false), build_reset(true)];
    for (sequence, request) in (1..).zip(requests) {
        let session = OpenSession { sequence, connector: 1, paid_wh: 20_000, start_time: 0, is_stop_requested: false };
        ledger.sessions.lock().push(session);
        wait_until(|| ledger.get_progress(sequence).is_some_and(|progress| progress.delivered_wh > 0));
        assert_eq!(maintenance.run_request(request), Ok(()));
        wait_until(|| ledger.list_open_sessions().is_empty() && handle.is_connector_available(1));
    }
    let status = handle.get_status();
    assert_eq!((status.unattributed_wh, status.excess_wh), (0, 0));
}

#[test]
fn sessions_end_at_the_payment_or_on_request() {
    let (handle, _, ledger) = start_station();
    ledger.sessions.lock().extend([
        OpenSession { sequence: 1, connector: 1, paid_wh: 20_000, start_time: 0, is_stop_requested: false },
        OpenSession { sequence: 2, connector: 2, paid_wh: 80, start_time: 0, is_stop_requested: false },
    ]);
    let has_ended =
        |sequence| ledger.get_progress(sequence).is_some_and(|progress| progress.phase == SessionPhase::Ended);
    wait_until(|| has_ended(2) && ledger.get_progress(1).is_some_and(|progress| progress.delivered_wh >= 20));
    assert!(ledger.get_progress(2).unwrap().delivered_wh >= 20);
    assert_eq!(ledger.get_progress(1).unwrap().phase, SessionPhase::Charging);
    ledger.sessions.lock()[0].is_stop_requested = true;
    wait_until(|| has_ended(1) && handle.is_connector_available(1));
    assert!((20..2_000).contains(&ledger.get_progress(1).unwrap().delivered_wh));
    assert_eq!((ledger.list_open_sessions(), handle.get_status().unattributed_wh), (vec![], 0));
}
