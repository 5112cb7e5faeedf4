use std::collections::BTreeSet;
use std::process::Stdio;

use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{DAY_S, Fault, FaultKind, GeneratorOptions, OnlineContact, Scenario};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::fixture::{Fixture, Process, has_exited, is_stopped, wait_until};

fn count_data_directories(fixture: &Fixture, record: &str) -> usize {
    let entries = std::fs::read_dir(fixture.get_path(record)).unwrap();
    entries.filter(|entry| entry.as_ref().unwrap().file_name().to_string_lossy().starts_with("data-")).count()
}

#[test]
fn demo_reports_each_fault_and_passes_the_check() {
    let fixture = Fixture::new();
    let output = fixture.run_command("demo");
    for expected in [
        "11 of 11 honest chargers held one",
        "asked 6 chargers",
        "SIGKILL",
        "--allowance-days 3",
        "cowbridge-demo/report.html",
    ] {
        assert!(output.contains(expected), "{expected:?} is not in:\n{output}");
    }
    assert_eq!(count_data_directories(&fixture, "cowbridge-demo"), 0);
    fixture.run_command("check cowbridge-demo/scenario cowbridge-demo");
}

#[test]
fn gives_the_record_of_the_simulator_with_online_contacts() {
    let fixture = Fixture::with_scenario(&GeneratorOptions { charger_count: 6, ..GeneratorOptions::default() });
    let mut scenario = Scenario::load(&fixture.get_path("scenario")).unwrap();
    let contacts = scenario.contacts.iter().step_by(20);
    scenario.online_contacts = contacts
        .map(|row| OnlineContact { time: row.time, driver: row.driver, window_bytes: row.window_bytes })
        .collect();
    scenario.write(&fixture.get_path("scenario")).unwrap();
    fixture.run_command("sim scenario --output-directory sim");
    fixture.run_command("cluster scenario --output-directory cluster --max-overlap 0");
    fixture.assert_same_record("sim", "cluster");
    let counters = &fixture.read_json("cluster/metrics.json")["counters"];
    assert_eq!(counters["online.contacts.complete"], scenario.online_contacts.len());
}

#[test]
fn gives_the_late_ledger_of_the_simulator() {
    assert_late_ledgers_are_equal(
        |scenario| scenario.get_end_time() - DAY_S,
        |fixture, command| _ = fixture.run_command(command),
    );
}

/// As after `cluster stop`, it lacks entries that were final elsewhere before the middle of the drain.
#[test]
fn leaves_no_gap_in_a_tampered_log_in_which_the_first_charger_is_behind() {
    let fixture = assert_late_ledgers_are_equal(
        |scenario| scenario.get_last_sale_time() / 2,
        |fixture, command| _ = fixture.run_failing_command(command),
    );
    let report = fixture.read_json("cluster/report.json");
    let list_checks = |status: &str| {
        let checks = report["verdicts"]["checks"].as_array().unwrap().iter().filter(|check| check["status"] == status);
        Vec::from_iter(checks.map(|check| &check["name"]))
    };
    assert_eq!(list_checks("failed"), ["receipts_durable"]);
    assert_eq!(list_checks("inconclusive"), ["equal_ledgers", "certified_heads_everywhere"]);
}

/// The first charger has no contacts from the time that `get_isolation_time` returns.
fn assert_late_ledgers_are_equal(get_isolation_time: fn(&Scenario) -> i64, run_command: fn(&Fixture, &str)) -> Fixture {
    let fault_kinds = vec![FaultKind::SlowRelease];
    let fixture = Fixture::with_scenario(&GeneratorOptions {
        charger_count: 12,
        valley_count: 3,
        fault_kinds,
        ..GeneratorOptions::default()
    });
    let mut scenario = Scenario::load(&fixture.get_path("scenario")).unwrap();
    scenario.faults.iter_mut().for_each(|fault| fault.until = None);
    let isolation_time = get_isolation_time(&scenario);
    scenario.contacts.retain(|contact| contact.charger != ChargerId(0) || contact.time < isolation_time);
    scenario.write(&fixture.get_path("scenario")).unwrap();
    run_command(&fixture, "sim scenario --output-directory sim");
    run_command(&fixture, "cluster scenario --output-directory cluster --max-overlap 0");
    let late_ledger = fixture.read_file("cluster/late_ledger.csv");
    assert_eq!(late_ledger, fixture.read_file("sim/late_ledger.csv"));
    assert!(late_ledger.lines().count() > 1, "{late_ledger}");
    fixture
}

/// A crash is left out: the simulator cuts the power at a write, and the cluster kills between two messages.
#[test]
fn gives_the_record_of_the_simulator_under_disk_faults() {
    let fault_kinds = vec![
        FaultKind::Pause,
        FaultKind::OldDisk { age_s: 0 },
        FaultKind::EmptyDisk,
        FaultKind::Destroy,
        FaultKind::LosePhone,
        FaultKind::CloneWallet,
        FaultKind::RestoreOffice { age_s: 0 },
        FaultKind::HiddenFork,
    ];
    let options = GeneratorOptions { charger_count: 12, valley_count: 3, fault_kinds, ..GeneratorOptions::default() };
    let fixture = Fixture::with_scenario(&options);
    fixture.run_command("sim scenario --output-directory sim --allowance-wh 20000");
    fixture.run_command("cluster scenario --output-directory cluster --max-overlap 0 --allowance-wh 20000");
    fixture.assert_same_record("sim", "cluster");
    assert_eq!(fixture.read_file("sim/allowances.csv"), fixture.read_file("cluster/allowances.csv"));
}

#[test]
fn gives_the_record_of_the_simulator_with_added_office_events() {
    let fixture = Fixture::with_scenario(&GeneratorOptions::default());
    for (file, validators) in [("a.json", ["C00", "C01", "C02", "C03"]), ("b.json", ["C02", "C03", "C04", "C05"])] {
        let set = serde_json::json!({ "threshold": 3, "validators": validators });
        std::fs::write(fixture.get_path(file), serde_json::json!({ "V0": set, "V1": set }).to_string()).unwrap();
    }
    let events = "--publish a.json --publish-day 0.5 --close-day 1 --enroll-day 1.5 --restore-day 2 \
                  --backup-age-days 1 --enroll-day 2.5 --publish b.json --publish-day 3 \
                  --release-bytes 40000 --release-day 0";
    fixture.run_command(&format!("sim scenario --output-directory sim {events}"));
    fixture.run_command(&format!("cluster scenario --output-directory cluster --max-overlap 0 {events}"));
    fixture.assert_same_record("sim", "cluster");
    let charger_count = GeneratorOptions::default().charger_count as usize;
    assert_eq!(fixture.read_file("cluster/ledger.csv").matches("switch_plan").count(), 2 * charger_count);
    let [sim_hours, cluster_hours] = ["sim/report.json", "cluster/report.json"].map(|file| {
        serde_json::from_str::<serde_json::Value>(&fixture.read_file(file)).unwrap()["release_spread_hours"].take()
    });
    assert!(sim_hours["count"] == charger_count && sim_hours["infinite_count"] == 0, "{sim_hours}");
    assert_eq!(cluster_hours, sim_hours);
    for (arguments, expected) in [
        ("--publish a.json --publish b.json --publish-day 1", "one --publish-day for each of the 2"),
        ("--restore-day 900", "--restore-day 900 is after the end of the scenario"),
    ] {
        let output =
            fixture.create_command(&format!("sim scenario --output-directory bad {arguments}")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn overlapping_contacts_pass_the_check_through_a_change_of_validators_and_a_restored_office() {
    let fault_kinds = vec![FaultKind::RestoreOffice { age_s: 0 }];
    let options = GeneratorOptions {
        driver_count: 40,
        day_count: 8,
        drain_day_count: 8,
        fault_kinds,
        ..GeneratorOptions::default()
    };
    let fixture = Fixture::with_scenario(&options);
    // The first sets have no quorum without these, so the last two days' sales become final only under the new ones.
    let mut scenario = Scenario::load(&fixture.get_path("scenario")).unwrap();
    scenario.faults.extend((5..8).map(|target| Fault {
        time: 6 * DAY_S,
        until: None,
        target,
        kind: FaultKind::Destroy,
    }));
    scenario.write(&fixture.get_path("scenario")).unwrap();
    assert!(!fixture.create_command("sim scenario --output-directory unchanged").output().unwrap().status.success());
    let set = serde_json::json!({ "threshold": 4, "validators": ["C00", "C01", "C02", "C03", "C04"] });
    std::fs::write(fixture.get_path("next.json"), serde_json::json!({ "V0": set, "V1": set }).to_string()).unwrap();
    fixture.run_command("cluster scenario --output-directory record --publish next.json --publish-day 1");
}

/// Starts a long replay, and returns once its paused charger is stopped.
fn start_long_replay() -> (Fixture, Process, Vec<u32>) {
    let fixture = Fixture::with_scenario(&GeneratorOptions { day_count: 1_000, ..GeneratorOptions::default() });
    let mut scenario = Scenario::load(&fixture.get_path("scenario")).unwrap();
    scenario.faults.push(Fault { time: 0, until: None, target: 1, kind: FaultKind::Pause });
    scenario.write(&fixture.get_path("scenario")).unwrap();
    let mut command = fixture.create_command("cluster scenario --output-directory record");
    let process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    wait_until("a charger is stopped", || process.list_children().into_iter().any(is_stopped));
    let children = process.list_children();
    assert_eq!((children.len(), count_data_directories(&fixture, "record")), (scenario.chargers.len() + 1, 1));
    (fixture, process, children)
}

#[test]
fn leaves_no_process_and_no_data_after_a_signal() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let (fixture, process, children) = start_long_replay();
        process.send_signal(signal);
        wait_until("the children have exited", || children.iter().all(|&id| has_exited(id)));
        assert_eq!(count_data_directories(&fixture, "record"), 0, "{signal}");
    }
}

#[test]
fn fails_when_a_charger_process_dies_unexpectedly() {
    let (fixture, mut process, children) = start_long_replay();
    let charger = children.into_iter().find(|&id| is_stopped(id)).unwrap();
    kill(Pid::from_raw(charger as i32), Signal::SIGKILL).unwrap();
    let stderr = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(!process.0.wait().unwrap().success());
    assert!(stderr.contains("the process of charger=1 ended unexpectedly"), "{stderr}");
    assert_eq!(count_data_directories(&fixture, "record"), 0);
}

#[test]
fn chargers_continue_in_successor_logs_after_the_loss_of_two_valleys() {
    let options = GeneratorOptions { charger_count: 12, valley_count: 4, driver_count: 30, ..Default::default() };
    let fixture = Fixture::with_scenario(&GeneratorOptions { day_count: 8, drain_day_count: 12, ..options });
    let mut scenario = Scenario::load(&fixture.get_path("scenario")).unwrap();
    let valleys = Vec::from_iter(BTreeSet::from_iter(scenario.chargers.iter().map(|charger| charger.valley.clone())));
    let lost_chargers = (0..).zip(&scenario.chargers).filter(|(_, charger)| valleys[2..].contains(&charger.valley));
    scenario.faults = lost_chargers
        .map(|(target, _)| Fault { time: DAY_S * 3 / 2, until: None, target, kind: FaultKind::Destroy })
        .collect();
    scenario.write(&fixture.get_path("scenario")).unwrap();
    fixture.run_command("sim scenario --output-directory sim");
    fixture.run_command("cluster scenario --output-directory cluster --max-overlap 0");
    fixture.assert_same_record("sim", "cluster");
    assert_eq!(fixture.read_file("sim/abandoned_logs.csv"), fixture.read_file("cluster/abandoned_logs.csv"));
    let updates = fixture.read_file("sim/updates.csv");
    let rows = updates.lines().filter(|line| line.contains("successor_final"));
    let times = Vec::from_iter(rows.map(|line| line.split(',').next().unwrap().parse::<i64>().unwrap()));
    let decision_time = DAY_S * 5 / 2;
    assert!(times.len() == 6 && times.iter().all(|time| time - decision_time < 7 * DAY_S), "{times:?}");
}
