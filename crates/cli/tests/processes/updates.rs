//! Chargers install the releases that phones bring. A test's build is a shell script around this build, with another
//! version and sometimes a fault.

use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use cowbridge_release::testing::{create_keys, sign_file};
use cowbridge_release::{Manifest, ReleaseFile, TARGET};
use cowbridge_storage::frames::encode_frame;
use serde_json::Value;

use crate::cooperative::{BINARY, CHARGERS, ChargerProcess, Cooperative, wait_until};
use crate::stations::OCPP_SECTION;

pub const OLD_VERSION: &str = env!("CARGO_PKG_VERSION");
pub const NEW_VERSION: &str = "9.0.0";
/// No validator, so it waits for nobody.
pub const FOLLOWER: &str = "e";
pub const KEY_SEEDS: [u8; 3] = [1, 2, 3];
const OTHER_KEY_SEEDS: [u8; 3] = [4, 5, 6];
pub const NO_FAULT: (&str, &str) = ("", ":");

/// The build runs the shell command `fault` if `charger run` starts in a role whose name contains `role`.
pub fn create_build(version: &str, (role, fault): (&str, &str)) -> Vec<u8> {
    let launch = format!("COWBRIDGE_VERSION_OVERRIDE=${{version:-{version}}} exec '{BINARY}' \"$@\"");
    format!("#!/bin/sh\ncase $2$COWBRIDGE_ROLE in run*{role}*) {fault};; esac\n{launch}\n").into_bytes()
}

pub fn describe_build(version: &str, build: &[u8]) -> Manifest {
    Manifest::new(version.parse().unwrap(), TARGET, build)
}

/// A cooperative, and every receipt that it has given.
pub struct Fleet {
    pub office: ChargerProcess,
    pub cooperative: Cooperative,
    receipts: Vec<Value>,
}

impl Drop for Fleet {
    fn drop(&mut self) {
        if thread::panicking() {
            self.cooperative.processes.keys().for_each(|name| println!("{}", self.cooperative.read_log(name)));
        }
    }
}

impl Fleet {
    pub fn start() -> Self {
        let mut cooperative = Cooperative::create();
        cooperative.issue_charger(FOLLOWER, "--valley n");
        for name in CHARGERS.into_iter().chain([FOLLOWER]) {
            cooperative.edit_config(name, "listen =", "trial_duration_s = 0\nlisten =");
            fs::write(cooperative.get_path(name).join("release-keys"), create_keys(KEY_SEEDS).to_string()).unwrap();
            cooperative.start_charger(name);
            cooperative.run_command(&cooperative.format_plug_in(name, ""));
            cooperative.top_up(name, 50);
        }
        cooperative.start_process("office", "office serve --listen 127.0.0.1:0 --console-listen 127.0.0.1:0 --json");
        Self { office: cooperative.processes.remove("office").unwrap(), cooperative, receipts: Vec::new() }
    }

    pub fn publish_release(&self, version: &str, fault: (&str, &str)) {
        let build = create_build(version, fault);
        self.publish_file(ReleaseFile::create(describe_build(version, &build), &build, None).unwrap(), KEY_SEEDS);
    }

    /// Signs `file` with two of the keys, and gives it to the phone.
    fn publish_file(&self, mut file: ReleaseFile, key_seeds: [u8; 3]) {
        key_seeds[..2].iter().for_each(|&seed| sign_file(&mut file, seed));
        fs::write(self.cooperative.get_path("release"), file.encode()).unwrap();
        fs::write(self.cooperative.get_path("keys"), create_keys(key_seeds).to_string()).unwrap();
        self.cooperative.run_command("office publish-release release --keys keys");
        self.cooperative.run_command(&format!("phone plug-in {}", self.office.address));
    }

    /// Waits until `is_expected` holds for a running charger's status, and notes the port of its latest start.
    pub fn wait_for_status(&mut self, name: &str, description: &str, is_expected: impl Fn(&Value) -> bool) {
        let cooperative = &mut self.cooperative;
        let find_address = || {
            let log = cooperative.read_log(name);
            let line = log.lines().rfind(|line| line.contains("listening for phones"))?;
            Some(serde_json::from_str::<Value>(line).ok()?["address"].as_str()?.to_owned())
        };
        let address = wait_until(&format!("{name} reports {description}"), || {
            let (address, arguments) = (find_address()?, format!("charger status -c {name}/charger.toml --json"));
            // A query fails if the charger restarts meanwhile.
            let status: Value =
                serde_json::from_slice(&cooperative.build_command(&arguments).output().ok()?.stdout).ok()?;
            (status["is_running"] == true && is_expected(&status) && find_address()? == address).then_some(address)
        });
        cooperative.processes.get_mut(name).unwrap().address = address;
    }

    pub fn wait_for_state(&mut self, name: &str, text: &str) {
        self.wait_for_status(name, text, |status| {
            status["update"]["state"].as_str().is_some_and(|state| state.contains(text))
        });
    }

    pub fn wait_for_version(&mut self, name: &str, version: &str) {
        self.wait_for_status(name, version, |status| status["software_version"] == version);
    }

    pub fn start_session(&mut self, name: &str) {
        self.receipts.push(self.cooperative.pay(name, 1));
    }

    pub fn stop_session(&mut self, name: &str) {
        self.cooperative.run_command(&format!("phone session {} --stop", self.cooperative.processes[name].address));
        self.wait_for_status(name, "no session", |status| status["open_session_count"] == 0);
    }

    pub fn buy_energy(&mut self, name: &str) {
        self.start_session(name);
        self.stop_session(name);
    }

    pub fn visit_charger(&self, name: &str) {
        self.cooperative.run_command(&self.cooperative.format_plug_in(name, ""));
    }

    pub fn complete_trial(&mut self, name: &str, version: &str) {
        self.wait_for_state(name, "on trial");
        self.buy_energy(name);
        self.wait_for_version(name, version);
    }

    /// Sends SIGKILL to the first process only, and waits until its children have released the stores.
    pub fn kill_charger(&mut self, name: &str) {
        self.cooperative.kill_charger(name);
        for directory in ["secure", "data"] {
            let directory = fs::File::open(self.cooperative.get_path(name).join(directory)).unwrap();
            wait_until("the candidate ends", || directory.try_lock().ok());
            directory.unlock().unwrap();
        }
    }

    pub fn restart_charger(&mut self, name: &str) {
        self.kill_charger(name);
        self.cooperative.start_charger(name);
    }

    pub fn withdraw_release(&self) {
        self.cooperative.run_command("office withdraw-release");
        self.cooperative.run_command(&format!("phone plug-in {}", self.office.address));
    }

    /// Installs a build with `fault` at the follower, which then hears that the files are withdrawn, and stops.
    fn install_and_withdraw(&mut self, fault: (&str, &str)) {
        self.publish_release(NEW_VERSION, fault);
        self.visit_charger(FOLLOWER);
        self.complete_trial(FOLLOWER, NEW_VERSION);
        self.withdraw_release();
        self.buy_energy(FOLLOWER);
        self.kill_charger(FOLLOWER);
    }

    /// Waits until one of `names` has started the trial of `version`, and returns it.
    fn wait_for_trial(&self, names: &[&'static str], version: &str) -> &'static str {
        let has_started = |name: &&str| {
            let log = self.cooperative.read_log(name);
            log.lines().any(|line| line.contains("starting a trial") && line.contains(version))
        };
        wait_until("a trial starts", || names.iter().copied().find(has_started))
    }

    pub fn assert_receipts_become_final(&mut self) {
        self.cooperative.carry_updates();
        self.receipts.sort_by_key(|receipt| (receipt["charger"].to_string(), receipt["sequence"].as_u64()));
        self.cooperative.assert_final_payments(&Vec::from_iter(&self.receipts));
        for name in self.cooperative.processes.keys() {
            assert_eq!(self.cooperative.get_status(name)["convicted"], serde_json::json!([]), "charger={name}");
        }
    }
}

#[test]
fn validators_move_to_a_carried_release_one_at_a_time() {
    let mut fleet = Fleet::start();
    fleet.cooperative.edit_config(FOLLOWER, "listen =", "install_releases = false\nlisten =");
    fleet.restart_charger(FOLLOWER);
    CHARGERS.iter().for_each(|name| fleet.buy_energy(name));
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    CHARGERS.iter().chain([&FOLLOWER]).for_each(|name| fleet.visit_charger(name));
    let mut remaining = Vec::from(CHARGERS);
    while !remaining.is_empty() {
        let has_started = |name: &&str| fleet.cooperative.find_event(name, "starting a trial").is_some();
        let name = remaining.remove(wait_until("a trial starts", || remaining.iter().position(has_started)));
        fleet.complete_trial(name, NEW_VERSION);
        remaining.iter().for_each(|other| fleet.wait_for_state(other, "waits for the votes of"));
        fleet.buy_energy(name);
        remaining.iter().for_each(|other| fleet.visit_charger(other));
    }
    fleet.wait_for_state(FOLLOWER, "install_releases = false");
    assert!(!fleet.cooperative.get_path("e/data/builds").exists());

    fleet.kill_charger("a");
    assert_eq!(fleet.cooperative.get_status("a")["software_version"], NEW_VERSION);
    let mut newer_package = fleet.cooperative.build_command("charger status -c a/charger.toml");
    let output = newer_package.env("COWBRIDGE_VERSION_OVERRIDE", "9.1.0").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("9.1.0"), "{output:?}");
    fleet.cooperative.start_charger("a");
    assert_eq!(fleet.cooperative.get_status("a")["software_version"], NEW_VERSION);
    fleet.assert_receipts_become_final();
}

#[test]
fn installation_waits_until_idle_and_survives_sigkill_at_every_step() {
    let mut fleet = Fleet::start();
    fleet.start_session(FOLLOWER);
    fleet.publish_release(NEW_VERSION, ("self_test", "while [ -e ../pause ]; do touch ../paused; sleep 0.05; done"));
    let [pause, paused] = ["pause", "paused"].map(|file| fleet.cooperative.get_path("e/data/builds").join(file));
    fs::create_dir_all(&pause).unwrap();
    fleet.visit_charger(FOLLOWER);
    wait_until("the self-test runs the build", || paused.exists().then_some(()));
    fleet.kill_charger(FOLLOWER);
    fs::remove_dir(pause).unwrap();
    fleet.cooperative.start_charger(FOLLOWER);

    fleet.wait_for_state(FOLLOWER, "once the charger is idle; a session is open");
    let connection = TcpStream::connect(&fleet.cooperative.processes[FOLLOWER].address).unwrap();
    fleet.stop_session(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "a phone is connected");
    assert_eq!(fleet.cooperative.find_event(FOLLOWER, "starting a trial"), None);
    let binding_path = fleet.cooperative.get_path("e/secure/binding");
    let binding = fs::read(&binding_path).unwrap();
    drop(connection);

    fleet.wait_for_state(FOLLOWER, "on trial");
    assert!(fs::read(binding_path).unwrap() == binding, "the candidate has written a file without approval");
    fleet.cooperative.edit_config(FOLLOWER, "trial_duration_s = 0", "trial_duration_s = 3600");
    fleet.restart_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "on trial");
    fleet.start_session(FOLLOWER);
    fleet.cooperative.edit_config(FOLLOWER, "trial_duration_s = 3600", "trial_duration_s = 0");
    fleet.restart_charger(FOLLOWER);
    // The old build continues the candidate's session.
    fleet.wait_for_state(FOLLOWER, "starts its trial once the charger is idle");
    fleet.buy_energy(FOLLOWER);

    fleet.wait_for_state(FOLLOWER, "on trial");
    fleet.start_session(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "passed its trial");
    fleet.restart_charger(FOLLOWER);
    let status = fleet.cooperative.get_status(FOLLOWER);
    assert!(status["software_version"] == NEW_VERSION && status["open_session_count"] == 1, "{status}");
    fleet.buy_energy(FOLLOWER);
    fleet.assert_receipts_become_final();
}

#[test]
fn faulty_builds_leave_a_charger_that_sells_and_installs_the_next_release() {
    let mut fleet = Fleet::start();
    let write = r#"{"write":{"directory":"secure","file":"own-guard","operation":"write_register","byte_count":0}}"#;
    let erase_guard = format!("echo '{write}' >&0; read reply && rm e/secure/own-guard");
    let lose_stations =
        format!("sed -i '/meter/d; /session/d' new/charger.toml; echo '{OCPP_SECTION}' >> new/charger.toml");
    let faults = [
        (("", "kill -SEGV $$"), "self-test: the charger has ended with signal: 11"),
        (("", "version=0.0.1"), "holds a build of version \"0.0.1\""),
        (("", &*lose_stations), "--kwh 2` has ended with exit status: 1: error: refused"),
        (("candidate", "exit 3"), "it has ended with exit status: 3"),
        (("candidate", &erase_guard), "the previous build refuses its write to own-guard"),
    ];
    for (index, (fault, expected_reason)) in faults.into_iter().enumerate() {
        fleet.publish_release(&format!("8.0.{index}"), fault);
        fleet.visit_charger(FOLLOWER);
        fleet.wait_for_state(FOLLOWER, expected_reason);
        fleet.buy_energy(FOLLOWER);
    }
    fleet.restart_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "failed, next attempt in 24 hours");
    fleet.wait_for_version(FOLLOWER, OLD_VERSION);
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.complete_trial(FOLLOWER, NEW_VERSION);
    fleet.assert_receipts_become_final();
}

#[test]
fn build_that_crashes_after_its_trial_gives_way_to_the_other_slot() {
    let mut fleet = Fleet::start();
    for (version, fault) in [(NEW_VERSION, NO_FAULT), ("9.0.1", ("", "[ -e crash ] && exit 3"))] {
        fleet.publish_release(version, fault);
        fleet.visit_charger(FOLLOWER);
        fleet.complete_trial(FOLLOWER, version);
    }
    fleet.buy_energy(FOLLOWER);
    fleet.kill_charger(FOLLOWER);
    fs::write(fleet.cooperative.get_path("crash"), "").unwrap();
    for _ in 0..10 {
        assert_eq!(fleet.cooperative.build_command("charger run -c e/charger.toml").status().unwrap().code(), Some(3));
    }
    fleet.cooperative.start_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "restarted 10 times");
    fleet.wait_for_version(FOLLOWER, NEW_VERSION);
    fleet.buy_energy(FOLLOWER);
    fleet.assert_receipts_become_final();
}

#[test]
fn only_a_newer_published_release_under_the_current_keys_is_installed() {
    let mut fleet = Fleet::start();
    let build = create_build(NEW_VERSION, NO_FAULT);
    let manifest = Manifest { next_keys: Some(create_keys(OTHER_KEY_SEEDS)), ..describe_build(NEW_VERSION, &build) };
    let file = ReleaseFile::create(manifest, &build, None).unwrap();
    fleet.publish_file(file.clone(), OTHER_KEY_SEEDS);
    fleet.buy_energy(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "refused");
    fleet.publish_release("0.2.9", NO_FAULT);
    fleet.buy_energy(FOLLOWER);
    fleet.wait_for_status(FOLLOWER, "no update", |status| status["update"].is_null());
    assert!(!fleet.cooperative.get_path("e/data/builds/a").exists());

    fleet.publish_release("9.5.0", NO_FAULT);
    fleet.start_session(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "once the charger is idle");
    fleet.withdraw_release();
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_status(FOLLOWER, "no update", |status| status["update"].is_null());
    fleet.stop_session(FOLLOWER);

    fleet.publish_file(file, KEY_SEEDS);
    fleet.visit_charger(FOLLOWER);
    fleet.complete_trial(FOLLOWER, NEW_VERSION);
    let next_build = create_build("9.0.1", NO_FAULT);
    let delta = ReleaseFile::create(describe_build("9.0.1", &next_build), &next_build, Some(&build)).unwrap();
    fleet.publish_file(delta.clone(), KEY_SEEDS);
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "refused");
    fleet.publish_file(delta, OTHER_KEY_SEEDS);
    fleet.visit_charger(FOLLOWER);
    fleet.complete_trial(FOLLOWER, "9.0.1");
    fleet.assert_receipts_become_final();
}

#[test]
fn corrected_file_of_the_same_version_replaces_the_stored_build() {
    let mut fleet = Fleet::start();
    fleet.publish_release(NEW_VERSION, ("candidate", "touch replaced-build-ran"));
    fleet.start_session(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "once the charger is idle");
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.stop_session(FOLLOWER);
    fleet.complete_trial(FOLLOWER, NEW_VERSION);
    assert!(!fleet.cooperative.get_path("replaced-build-ran").exists());
}

#[test]
fn edit_of_the_key_file_applies_to_a_pending_release_and_revives_no_replaced_key() {
    let mut fleet = Fleet::start();
    let [staging_path, keys_path] = ["e/staging", "e/release-keys"].map(|file| fleet.cooperative.get_path(file));
    let replace_keys =
        |text: String| fs::write(&staging_path, text).and_then(|()| fs::rename(&staging_path, &keys_path));
    let build = create_build(NEW_VERSION, NO_FAULT);
    let manifest = Manifest { next_keys: Some(create_keys([7, 8, 9])), ..describe_build(NEW_VERSION, &build) };
    fleet.publish_file(ReleaseFile::create(manifest, &build, None).unwrap(), KEY_SEEDS);
    fleet.start_session(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "once the charger is idle");
    replace_keys(create_keys(OTHER_KEY_SEEDS).to_string()).unwrap();
    fleet.wait_for_state(FOLLOWER, "refused");
    fleet.restart_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "refused");
    replace_keys(create_keys(KEY_SEEDS).to_string()).unwrap();
    fleet.stop_session(FOLLOWER);
    fleet.complete_trial(FOLLOWER, NEW_VERSION);

    replace_keys(create_keys([3, 2, 1]).to_string().replace('\n', " comment\n")).unwrap();
    fleet.publish_release("9.0.1", NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "refused");
}

#[test]
fn second_release_starts_in_the_same_wave_or_waits_for_the_first() {
    let mut fleet = Fleet::start();
    let publish_to_all = |fleet: &Fleet, version| {
        fleet.publish_release(version, NO_FAULT);
        CHARGERS.iter().for_each(|name| fleet.visit_charger(name));
    };
    publish_to_all(&fleet, "8.0.0");
    let first = fleet.wait_for_trial(&CHARGERS, "8.0.0");
    for version in ["8.0.1", "8.0.2"] {
        fleet.wait_for_state(first, "on trial");
        publish_to_all(&fleet, version);
        assert_eq!(fleet.wait_for_trial(&CHARGERS, version), first, "version={version}");
    }
    fleet.complete_trial(first, "8.0.2");
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(first);
    fleet.wait_for_state(first, "under release 8.0.2");
}

#[test]
fn starts_without_the_listen_address_uninstall_nothing() {
    let mut fleet = Fleet::start();
    fleet.install_and_withdraw(NO_FAULT);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let used_address = listener.local_addr().unwrap().to_string();
    fleet.cooperative.edit_config(FOLLOWER, "127.0.0.1:0", &used_address);
    for _ in 0..12 {
        fleet.cooperative.assert_failure("charger run -c e/charger.toml", "cannot listen");
    }
    fleet.cooperative.edit_config(FOLLOWER, &used_address, "127.0.0.1:0");
    fleet.cooperative.start_charger(FOLLOWER);
    assert_eq!(fleet.cooperative.get_status(FOLLOWER)["software_version"], NEW_VERSION);
}

#[test]
fn fallback_is_reported_and_the_build_is_tried_again_without_a_publication() {
    let mut fleet = Fleet::start();
    fleet.install_and_withdraw(("", "[ -e crash ] && exit 3"));
    fs::write(fleet.cooperative.get_path("crash"), "").unwrap();
    for _ in 0..10 {
        assert_eq!(fleet.cooperative.build_command("charger run -c e/charger.toml").status().unwrap().code(), Some(3));
    }
    fleet.cooperative.start_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "next attempt in 24 hours: it was restarted 10 times");

    fleet.kill_charger(FOLLOWER);
    fs::remove_file(fleet.cooperative.get_path("crash")).unwrap();
    let description_path = fleet.cooperative.get_path("e/data/builds/a.json");
    let mut description: Value = serde_json::from_slice(&fs::read(&description_path).unwrap()).unwrap();
    description["age_hours"] = 24.into();
    fs::write(description_path, description.to_string()).unwrap();
    fleet.cooperative.start_charger(FOLLOWER);
    fleet.complete_trial(FOLLOWER, NEW_VERSION);
    fleet.assert_receipts_become_final();

    fleet.kill_charger(FOLLOWER);
    fs::remove_dir_all(fleet.cooperative.get_path("e/data")).unwrap();
    fleet.cooperative.start_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "its slot is lost or damaged");
}

#[test]
fn build_that_has_not_passed_on_this_charger_is_never_executed() {
    let mut fleet = Fleet::start();
    fleet.install_and_withdraw(NO_FAULT);
    fleet.cooperative.copy_files(FOLLOWER, "copy");
    let versions = [FOLLOWER, "copy"].map(|name| fleet.cooperative.get_status(name)["software_version"].take());
    assert_eq!(versions, [NEW_VERSION, OLD_VERSION]);

    let (slots_directory, build) = (fleet.cooperative.get_path("e/data/builds"), create_build("9.9.9", NO_FAULT));
    let mut description: Value = serde_json::from_slice(&fs::read(slots_directory.join("a.json")).unwrap()).unwrap();
    description["blake3"] = blake3::hash(&build).to_string().into();
    fs::write(slots_directory.join("a"), build).unwrap();
    fs::write(slots_directory.join("a.json"), description.to_string()).unwrap();
    assert_eq!(fleet.cooperative.get_status(FOLLOWER)["software_version"], OLD_VERSION);
    fleet.cooperative.start_charger(FOLLOWER);
    assert_eq!(fleet.cooperative.get_status(FOLLOWER)["software_version"], OLD_VERSION);
}

#[test]
fn package_sells_again_after_a_damaged_slot_whose_build_has_upgraded_the_data() {
    let mut fleet = Fleet::start();
    fleet.install_and_withdraw(NO_FAULT);
    fleet.cooperative.start_charger(FOLLOWER);
    fleet.cooperative.carry_updates();
    fleet.kill_charger(FOLLOWER);
    let (data_directory, later_snapshot) = (fleet.cooperative.get_path("e/data"), encode_frame(&99_u16.to_le_bytes()));
    fs::write(data_directory.join("snapshot"), &later_snapshot).unwrap();
    let assert_refused = || fleet.cooperative.assert_failure("charger run -c e/charger.toml", "has format version 99");
    assert_refused();
    assert!(data_directory.join("snapshot").exists());

    fs::write(data_directory.join("builds/a"), "damaged").unwrap();
    assert_refused();
    let mut paths = data_directory.read_dir().unwrap().map(|entry| entry.unwrap().path().join("snapshot"));
    assert_eq!(paths.find_map(|path| fs::read(path).ok()), Some(later_snapshot));
    fleet.cooperative.start_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "its slot is lost or damaged");
    fleet.cooperative.carry_updates();
    fleet.buy_energy(FOLLOWER);
    fleet.assert_receipts_become_final();
}
