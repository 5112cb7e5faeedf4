//! How the trial of an installed build ends, and what runs after it.

use std::cell::Cell;
use std::os::unix::net::UnixDatagram;
use std::process::Command;
use std::{fs, thread};

use cowbridge_release::ReleaseFile;
use cowbridge_release::testing::sign_file;
use serde_json::Value;

use crate::cooperative::{BINARY, wait_until};
use crate::stations::OCPP_SECTION;
use crate::updates::{FOLLOWER, Fleet, KEY_SEEDS, NEW_VERSION, NO_FAULT, OLD_VERSION, create_build, describe_build};

/// An open bug: programs for release 0.4.0 compare the whole text. Remove `should_panic` together with it.
#[test]
#[should_panic(expected = "the state has no counts")]
fn state_of_a_trial_is_that_of_release_0_4_0() {
    let mut fleet = Fleet::start();
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "on trial");
    let status = fleet.cooperative.get_status(FOLLOWER);
    assert_eq!(status["update"]["state"], "on trial", "the state has no counts");
}

#[test]
fn crash_in_the_session_that_passed_the_trial_is_a_failure() {
    let mut fleet = Fleet::start();
    fleet.publish_release(NEW_VERSION, ("candidate", "echo $$ > candidate.pid"));
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "on trial");
    fleet.start_session(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "passed its trial");
    let process_id = fs::read_to_string(fleet.cooperative.get_path("candidate.pid")).unwrap();
    assert!(Command::new("sh").args(["-c", &format!("kill -KILL {process_id}")]).status().unwrap().success());
    fleet.wait_for_state(FOLLOWER, "it has ended with signal: 9");
    fleet.restart_charger(FOLLOWER);
    fleet.wait_for_version(FOLLOWER, OLD_VERSION);
    fleet.stop_session(FOLLOWER);
    fleet.assert_receipts_become_final();
}

#[test]
fn trial_keeps_a_short_watchdog_timeout_and_its_failure_allows_for_a_start() {
    let mut fleet = Fleet::start();
    let socket_path = fleet.cooperative.get_path("notify");
    let (socket, (sender, timeouts_s)) = (UnixDatagram::bind(&socket_path).unwrap(), std::sync::mpsc::channel());
    thread::spawn(move || {
        let mut buffer = [0; 64];
        while let Ok(length) = socket.recv(&mut buffer) {
            if let Some(value) = str::from_utf8(&buffer[..length]).unwrap().trim().strip_prefix("WATCHDOG_USEC=") {
                _ = sender.send(value.parse::<u64>().unwrap() / 1_000_000);
            }
        }
    });
    fleet.kill_charger(FOLLOWER);
    let mut command = Command::new("sh");
    command.args(["-c", &format!("WATCHDOG_PID=$$ exec '{BINARY}' charger run --json -c {FOLLOWER}/charger.toml")]);
    command
        .current_dir(fleet.cooperative.get_path(""))
        .env("NOTIFY_SOCKET", socket_path)
        .env("WATCHDOG_USEC", "120000000");
    fleet.cooperative.start_command(FOLLOWER, command);
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "on trial");
    wait_until("a heartbeat shortens the timeout", || timeouts_s.try_iter().find(|&timeout_s| timeout_s == 180));

    fleet.withdraw_release();
    fleet.visit_charger(FOLLOWER);
    let receive_change = || wait_until("the timeout changes", || timeouts_s.try_iter().find(|&it| it != 180));
    assert_eq!([receive_change(), receive_change()], [900, 120]);
}

#[test]
fn withdrawal_ends_a_trial() {
    let mut fleet = Fleet::start();
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "on trial");
    fleet.withdraw_release();
    // One contact brings the withdrawal, and the sale that would pass the trial.
    fleet.buy_energy(FOLLOWER);
    fleet.wait_for_status(FOLLOWER, "no update", |status| status["update"].is_null());
    assert_eq!(fleet.cooperative.get_status(FOLLOWER)["software_version"], OLD_VERSION);
    fleet.assert_receipts_become_final();
}

#[test]
fn build_whose_secure_store_this_one_cannot_open_gets_no_trial() {
    let mut fleet = Fleet::start();
    // The build goes on with a guard of its own, and leaves one that this build cannot read.
    let upgrade_guard = "[ -e new/next ] || { mv new/secure new/next; cp -r new/next new/secure; \
                         for file in new/secure/own-guard*; do echo next > $file; done; \
                         sed 's/\"secure\"/\"next\"/' new/charger.toml > new/next.toml; }; \
                         set -- charger run --config new/next.toml --json";
    fleet.publish_release(NEW_VERSION, ("self_test", upgrade_guard));
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "cannot start on the secure directory that it leaves");
    assert_eq!(fleet.cooperative.find_event(FOLLOWER, "starting a trial"), None);
}

#[test]
fn build_whose_secure_store_only_the_package_cannot_open_gets_no_trial() {
    let mut fleet = Fleet::start();
    let package_path = fleet.cooperative.get_path("package");
    // A child process writes each executable, so that no other test's child inherits it as an open file.
    let install_package = |source: &str| {
        assert!(Command::new("install").arg(source).arg(&package_path).status().unwrap().success());
    };
    install_package(BINARY);
    fleet.kill_charger(FOLLOWER);
    let mut command = Command::new(&package_path);
    command.args(["charger", "run", "--json", "-c", "e/charger.toml"]).current_dir(fleet.cooperative.get_path(""));
    fleet.cooperative.start_command(FOLLOWER, command);
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.complete_trial(FOLLOWER, NEW_VERSION);

    let script_path = fleet.cooperative.get_path("script");
    fs::write(&script_path, create_build(OLD_VERSION, ("self_test", "[ ! -e new/secure/next ] || exit 3"))).unwrap();
    install_package(script_path.to_str().unwrap());
    fleet.publish_release("9.0.1", ("self_test", "touch new/secure/next"));
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "the packaged build cannot start on the secure directory that it leaves");
    fleet.publish_release("9.0.2", NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.complete_trial(FOLLOWER, "9.0.2");
}

#[test]
fn another_file_ends_a_trial() {
    let mut fleet = Fleet::start();
    for next_version in [NEW_VERSION, "9.0.1"] {
        fleet.publish_release(NEW_VERSION, ("", &format!(": replaced by {next_version}")));
        fleet.visit_charger(FOLLOWER);
        fleet.wait_for_state(FOLLOWER, "on trial");
        fleet.publish_release(next_version, ("candidate", "exit 3"));
        fleet.buy_energy(FOLLOWER);
        fleet.wait_for_state(FOLLOWER, "it has ended with exit status: 3");
        assert_eq!(fleet.cooperative.get_status(FOLLOWER)["software_version"], OLD_VERSION);
    }
}

#[test]
fn withdrawal_of_a_file_for_another_base_ends_no_trial() {
    let mut fleet = Fleet::start();
    let build = create_build(NEW_VERSION, NO_FAULT);
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    let mut delta = ReleaseFile::create(describe_build(NEW_VERSION, &build), &build, Some(b"another base")).unwrap();
    KEY_SEEDS[..2].iter().for_each(|&seed| sign_file(&mut delta, seed));
    fs::write(fleet.cooperative.get_path("delta"), delta.encode()).unwrap();
    for files in ["release delta", "release"] {
        fleet.cooperative.run_command(&format!("office publish-release {files} --keys keys"));
        fleet.cooperative.run_command(&format!("phone plug-in {}", fleet.office.address));
        fleet.visit_charger(FOLLOWER);
        fleet.wait_for_state(FOLLOWER, "on trial");
    }
    fleet.complete_trial(FOLLOWER, NEW_VERSION);
}

#[test]
fn trial_that_starts_while_the_stations_are_offline_needs_a_sale() {
    let mut fleet = Fleet::start();
    let config_path = fleet.cooperative.get_path("e/charger.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    let lines = config.lines().filter(|line| !line.starts_with("meter") && !line.starts_with("session_duration_s"));
    fs::write(config_path, Vec::from_iter(lines.chain([OCPP_SECTION])).join("\n")).unwrap();
    fleet.restart_charger(FOLLOWER);
    fleet.publish_release(NEW_VERSION, NO_FAULT);
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_state(FOLLOWER, "on trial");
    let parse_contact_count = |status: &Value| -> Option<u64> {
        let state = status["update"]["state"].as_str()?;
        state.strip_prefix("on trial, with 0 sales in ")?.strip_suffix(" contacts")?.parse().ok()
    };
    // The heartbeat that counts the second visit follows a complete contact, and the next has the verdict on it.
    let contact_count = Cell::new(0);
    for _ in 0..3 {
        fleet.visit_charger(FOLLOWER);
        let previous_count = contact_count.get();
        fleet.wait_for_status(FOLLOWER, &format!("a trial with 0 sales in over {previous_count} contacts"), |status| {
            contact_count.set(parse_contact_count(status).unwrap_or(0));
            contact_count.get() > previous_count
        });
    }
    fleet.withdraw_release();
    fleet.visit_charger(FOLLOWER);
    fleet.wait_for_status(FOLLOWER, "no update", |status| status["update"].is_null());
    assert_eq!(fleet.cooperative.get_status(FOLLOWER)["software_version"], OLD_VERSION);
}
