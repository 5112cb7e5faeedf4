//! A cooperative of four chargers in a temporary directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_cowbridge");
pub const CHARGERS: [&str; 4] = ["a", "b", "c", "d"];
/// From `a`, the nearest are `c`, `d` and `b`, in that order.
const ROSTER: &str = "charger_id,valley,latitude,longitude\na,n,46,8\nb,n,46.3,8\nc,s,46.1,8\nd,s,46.2,8\n";
/// Only ends a test that would otherwise hang.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Cooperative {
    // Dropped before the directory.
    pub processes: BTreeMap<String, ChargerProcess>,
    directory: TempDir,
    reference_count: u32,
    /// `None` if the processes use the real clock.
    clock_offset_s: Option<i64>,
}

pub struct ChargerProcess {
    pub child: Child,
    pub address: String,
}

impl Drop for ChargerProcess {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "timeout while waiting until {description}");
        thread::sleep(Duration::from_millis(20));
    }
}

impl Cooperative {
    pub fn create_empty() -> Self {
        Self {
            processes: BTreeMap::new(),
            directory: TempDir::new().unwrap(),
            reference_count: 0,
            clock_offset_s: None,
        }
    }

    /// Takes all files from a `.tar.gz` archive. No charger is running.
    pub fn extract(archive: &str) -> Self {
        let cooperative = Self::create_empty();
        assert!(
            Command::new("tar").args(["-xzf", archive]).current_dir(&cooperative.directory).status().unwrap().success()
        );
        cooperative
    }

    /// Founds the cooperative, issues its chargers and creates the default phone. No charger is running.
    pub fn create() -> Self {
        let cooperative = Self::create_empty();
        fs::write(cooperative.get_path("chargers.csv"), ROSTER).unwrap();
        cooperative.run_command("office init chargers.csv");
        CHARGERS.iter().for_each(|name| cooperative.issue_charger(name, ""));
        cooperative.run_command("phone init office/roster");
        cooperative
    }

    /// Also starts the chargers, and gives the phone 50 kWh at `a`.
    pub fn start() -> Self {
        let mut cooperative = Self::create();
        CHARGERS.iter().for_each(|name| cooperative.start_charger(name));
        cooperative.top_up("a", 50);
        cooperative
    }

    /// Sessions stay open for a day, so that no close appears in a ledger by timing.
    pub fn issue_charger(&self, name: &str, options: &str) {
        self.run_command(&format!(
            "office enroll-charger {name} --output-directory {name} --listen 127.0.0.1:0 {options}"
        ));
        self.edit_config(name, "meter = \"full\"", "meter = \"full\"\nsession_duration_s = 86400");
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Copies the directory `source` with all its attributes, over whatever `target` holds.
    pub fn copy_files(&self, source: &str, target: &str) {
        assert!(
            Command::new("cp").args(["-aT", source, target]).current_dir(&self.directory).status().unwrap().success()
        );
    }

    pub fn edit_config(&self, name: &str, old_text: &str, new_text: &str) {
        let path = self.get_path(name).join("charger.toml");
        let config = fs::read_to_string(&path).unwrap();
        assert!(config.contains(old_text), "{old_text:?} is not in {config}");
        fs::write(path, config.replace(old_text, new_text)).unwrap();
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        if self.clock_offset_s.is_some() {
            command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
            command.env("FAKETIME_TIMESTAMP_FILE", self.get_path("clock"));
            command.envs([("FAKETIME_NO_CACHE", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
        }
        command
    }

    /// Acts on the processes that start after the first call. Needs `faketime`.
    pub fn advance_clock(&mut self, duration_s: i64) {
        let offset_s = *self.clock_offset_s.insert(self.clock_offset_s.unwrap_or(0) + duration_s);
        fs::write(self.get_path("clock.new"), format!("+{offset_s}\n")).unwrap();
        fs::rename(self.get_path("clock.new"), self.get_path("clock")).unwrap();
    }

    /// Requires success, and returns standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        assert!(status.success(), "{arguments}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_message: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{arguments}: {message}");
        assert!(message.contains(expected_message), "{arguments}: {message}");
    }

    pub fn start_charger(&mut self, name: &str) {
        self.start_charger_with(name, "");
    }

    pub fn start_charger_with(&mut self, name: &str, options: &str) {
        self.start_process(name, &format!("charger run --json -c {name}/charger.toml {options}"));
    }

    /// Starts a command that listens for phones.
    pub fn start_process(&mut self, name: &str, arguments: &str) {
        self.start_command(name, self.build_command(arguments));
    }

    pub fn start_command(&mut self, name: &str, mut command: Command) {
        let log = File::create(self.get_path(&format!("{name}.log"))).unwrap();
        let mut process = ChargerProcess { child: command.stderr(log).spawn().unwrap(), address: String::new() };
        let event = wait_until("the charger listens", || {
            assert!(process.child.try_wait().unwrap().is_none(), "{}", self.read_log(name));
            self.find_event(name, "listening for phones")
        });
        process.address = event["address"].as_str().unwrap().into();
        self.processes.insert(name.into(), process);
    }

    /// Sends SIGKILL.
    pub fn kill_charger(&mut self, name: &str) {
        self.processes.remove(name).unwrap();
    }

    pub fn read_log(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap()
    }

    pub fn find_event(&self, name: &str, message: &str) -> Option<Value> {
        let log = self.read_log(name);
        log.lines()
            .filter_map(|line| serde_json::from_str::<Value>(line).ok())
            .find(|event| event["message"] == message)
    }

    pub fn top_up(&mut self, name: &str, amount_kwh: u32) {
        self.reference_count += 1;
        let reference = self.reference_count;
        self.run_command(&format!("phone top-up request --kwh {amount_kwh} --charger {name} --output request"));
        self.run_command("office enroll-driver request");
        self.run_command(&format!("office top-up request --kwh {amount_kwh} --reference {reference} --output answer"));
        self.run_command("phone top-up apply answer");
    }

    pub fn format_plug_in(&self, name: &str, options: &str) -> String {
        format!("phone plug-in {} {options}", self.processes[name].address)
    }

    /// Returns the receipt.
    #[track_caller]
    pub fn pay(&self, name: &str, amount_kwh: u32) -> Value {
        self.run_json(&self.format_plug_in(name, &format!("--kwh {amount_kwh}")))["receipt"].take()
    }

    /// Takes the phone to every running charger, often enough for both quorum exchanges.
    pub fn carry_updates(&self) {
        for _ in 0..4 {
            self.processes.keys().for_each(|name| _ = self.run_command(&self.format_plug_in(name, "")));
        }
    }

    /// The history is so short that the phone would otherwise carry all of it.
    pub fn delete_cached_entries(&self) {
        for path in fs::read_dir(self.get_path("phone")).unwrap().map(|entry| entry.unwrap().path()) {
            if path.file_name().unwrap().to_string_lossy().starts_with("relay-segments") {
                fs::remove_file(path).unwrap();
            }
        }
    }

    pub fn get_status(&self, name: &str) -> Value {
        self.run_json(&format!("charger status -c {name}/charger.toml"))
    }

    pub fn export_ledger(&self, name: &str) -> String {
        self.run_command(&format!("charger export -c {name}/charger.toml --ledger ledger.csv"));
        fs::read_to_string(self.get_path("ledger.csv")).unwrap()
    }

    /// Requires equal ledgers at all running chargers, whose payments are `expected_receipts` in ledger order.
    #[track_caller]
    pub fn assert_final_payments(&self, expected_receipts: &[&Value]) {
        let ledgers = Vec::from_iter(self.processes.keys().map(|name| self.export_ledger(name)));
        assert!(ledgers.iter().all(|ledger| *ledger == ledgers[0]), "{ledgers:#?}");
        let format_row = |receipt: &&Value| {
            let [charger, sequence, hash, driver, paid_wh] =
                ["charger", "sequence", "entry_hash", "driver", "paid_wh"].map(|field| &receipt[field]);
            format!("{charger},{sequence},{hash},payment,{driver},{paid_wh},{paid_wh}").replace('"', "")
        };
        let payments = ledgers[0].lines().filter(|row| row.contains(",payment,"));
        let rows = Vec::from_iter(payments.map(|row| row.rsplit_once(',').unwrap().0));
        assert_eq!(rows, Vec::from_iter(expected_receipts.iter().map(format_row)));
    }
}
