//! The `slices` and `limit` commands.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

const ROSTER: &str = "charger_id,valley\nA,north\nB,north\nC,south\nD,south\n";

/// Runs `cowbridge` in `directory` with `--json`. Returns the exit code, and the report or else the error message.
fn run_cowbridge(directory: &TempDir, arguments: &str) -> (i32, Value) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cowbridge"));
    let output = command.current_dir(directory).args(arguments.split(' ')).arg("--json").output().unwrap();
    let report = serde_json::from_slice(&output.stdout).unwrap_or(json!(String::from_utf8_lossy(&output.stderr)));
    (output.status.code().unwrap(), report)
}

fn write_file(directory: &TempDir, name: &str, contents: &str) {
    fs::write(directory.path().join(name), contents).unwrap();
}

fn write_shared_set(directory: &TempDir, name: &str, quorum_set: &Value) {
    let nodes = ["A", "B", "C", "D"].map(|charger| json!({ "publicKey": charger, "quorumSet": quorum_set }));
    write_file(directory, name, &json!(nodes).to_string());
}

#[test]
fn planned_quorum_sets_pass_the_check() {
    let directory = TempDir::new().unwrap();
    write_file(&directory, "chargers.csv", ROSTER);
    let (exit_code, plan) = run_cowbridge(&directory, "slices plan chargers.csv");
    assert_eq!((exit_code, &plan["tolerated_liars"]), (0, &json!({ "splitting": 1, "blocking": 1 })));
    let (exit_code, report) = run_cowbridge(&directory, "slices check slices.json");
    assert_eq!((exit_code, &report["has_quorum_intersection"]), (0, &json!(true)));
    assert_eq!((&report["min_splitting_set_size"], &report["min_blocking_set_size"]), (&json!(2), &json!(2)));
    assert_eq!(report["min_blocking_set"].as_array().unwrap().len(), 2);
}

#[test]
fn plan_has_an_echo_rule_once_the_roster_allows_one() {
    let directory = TempDir::new().unwrap();
    for (charger_count, expected) in [(59, json!([null, 21])), (69, json!([51, 18]))] {
        let rows = String::from_iter((0..charger_count).map(|charger| format!("C{charger},V{}\n", charger / 2)));
        write_file(&directory, "chargers.csv", &format!("charger_id,valley\n{rows}"));
        let (_, plan) = run_cowbridge(&directory, "slices plan chargers.csv");
        assert_eq!(json!([plan["fast_threshold"], plan["replacement_slack"]]), expected);
    }
}

#[test]
fn check_exits_with_1_without_quorum_intersection() {
    let directory = TempDir::new().unwrap();
    write_shared_set(&directory, "split.json", &json!({ "threshold": 2, "validators": ["A", "B", "C", "D"] }));
    let (exit_code, report) = run_cowbridge(&directory, "slices check split.json");
    assert_eq!((exit_code, &report["has_quorum_intersection"]), (1, &json!(false)));
    assert_eq!(report["min_splitting_set_size"], 0);
}

#[test]
fn check_reports_each_valley_and_fails_on_the_weakest() {
    let directory = TempDir::new().unwrap();
    let [safe_set, split_set] = [3, 2].map(|count| json!({ "threshold": count, "validators": ["A", "B", "C", "D"] }));
    write_file(&directory, "plan.json", &json!({ "north": safe_set, "south": split_set }).to_string());
    let (exit_code, report) = run_cowbridge(&directory, "slices check plan.json");
    assert_eq!((exit_code, &report["weakest_valley"]), (1, &json!("south")));
    assert_eq!(report["has_quorum_intersection"], false);
    assert_eq!(report["valleys"]["north"]["min_splitting_set_size"], 2);
}

#[test]
fn unsafe_change_is_safe_in_two_steps_through_a_joint_set() {
    let directory = TempDir::new().unwrap();
    let [old_set, new_set] = [["A", "B"], ["C", "D"]].map(|members| json!({ "threshold": 2, "validators": members }));
    write_shared_set(&directory, "old.json", &old_set);
    write_shared_set(&directory, "new.json", &new_set);
    write_shared_set(&directory, "joint.json", &json!({ "threshold": 2, "innerQuorumSets": [old_set, new_set] }));
    for (old_name, new_name, is_safe) in [("old", "new", false), ("old", "joint", true), ("joint", "new", true)] {
        let arguments = format!("slices check {new_name}.json --from {old_name}.json");
        let (exit_code, report) = run_cowbridge(&directory, &arguments);
        assert_eq!((exit_code, &report["is_change_safe"]), (i32::from(!is_safe), &json!(is_safe)), "{arguments}");
        assert_eq!(report["has_quorum_intersection"], true);
    }
}

#[test]
fn plan_names_an_unknown_charger_and_writes_nothing() {
    let directory = TempDir::new().unwrap();
    write_file(&directory, "chargers.csv", ROSTER);
    write_file(&directory, "history.csv", "time,driver_id,charger_id\n-5,D0,Z9\n");
    let (exit_code, message) = run_cowbridge(&directory, "slices plan .");
    assert_eq!(exit_code, 1);
    assert!(message.as_str().unwrap().contains("Z9"), "{message}");
    assert!(!directory.path().join("slices.json").exists());
}

#[cfg(feature = "testbed")]
#[test]
fn limit_follows_the_given_quorum_sets() {
    let directory = TempDir::new().unwrap();
    write_file(&directory, "chargers.csv", ROSTER);
    write_file(&directory, "topups.csv", "time,driver_id,amount_wh\n0,D0,1000\n");
    let format_row = |(hour, charger)| format!("{},D0,{charger},{},0\n", hour * 3_600, u32::from(hour == 0));
    let rows: String = (0..16).zip("ABCD".chars().cycle()).map(format_row).collect();
    write_file(&directory, "contacts.csv", &format!("time,driver_id,charger_id,requested_wh,delivered_wh\n{rows}"));
    write_shared_set(&directory, "all.json", &json!({ "threshold": 4, "validators": ["A", "B", "C", "D"] }));
    for (arguments, expected_hours) in [("limit .", 7.0), ("limit . --slices all.json", 9.0)] {
        let (exit_code, report) = run_cowbridge(&directory, arguments);
        assert_eq!((exit_code, &report["two_exchanges"]["p99_hours"]), (0, &json!(expected_hours)), "{arguments}");
    }
}
