//! The records of correct runs that end early, or in which the office enrols a charger.

use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{Contact, DAY_S, Fault, FaultKind, GeneratorOptions, Topup, Visit, generate_scenario};
use serde_json::Value;

use crate::fixture::Fixture;

/// Simulates `scenario` into `run`. Returns the names of the failed checks, and of the inconclusive ones.
fn list_failed_checks(fixture: &Fixture) -> [Vec<String>; 2] {
    fixture.create_command("sim scenario --output-directory run").output().unwrap();
    let output = fixture.create_command("check scenario run --json").output().unwrap();
    let verdicts: Value = serde_json::from_slice(&output.stdout).unwrap();
    ["failed", "inconclusive"].map(|status| {
        let checks = verdicts["checks"].as_array().unwrap().iter().filter(|check| check["status"] == status);
        checks.map(|check| check["name"].as_str().unwrap().to_owned()).collect()
    })
}

#[test]
fn short_drain_reverses_no_finality() {
    let fixture = Fixture::with_scenario(&GeneratorOptions { seed: 2, drain_day_count: 2, ..Default::default() });
    assert_eq!(
        list_failed_checks(&fixture),
        [&["receipts_durable"][..], &["equal_ledgers", "certified_heads_everywhere"]]
    );
    assert!(fixture.get_path("run/late_lengths.csv").exists());
}

#[test]
fn credit_is_conserved_if_the_office_ends_behind_the_first_charger() {
    let options = GeneratorOptions { seed: 3, day_count: 4, drain_day_count: 1, ..Default::default() };
    let (fixture, mut scenario) = (Fixture::new(), generate_scenario(&options).unwrap());
    let (others, last) = (1..options.charger_count, *scenario.contacts.last().unwrap());
    let stops = [0].into_iter().chain(others.clone()).chain(others).chain([0]).map(|charger| (0, charger));
    let mut time = last.time + 7_200;
    for (driver, charger) in stops.chain([(1, 1)]) {
        time += 40;
        scenario.contacts.push(Contact { time, driver, charger: ChargerId(charger), ..last });
    }
    scenario.faults.push(Fault { time: time - 1, until: Some(time + DAY_S), target: 0, kind: FaultKind::Pause });
    scenario.write(&fixture.get_path("scenario")).unwrap();
    let [failed_checks, inconclusive_checks] = list_failed_checks(&fixture);
    assert!(fixture.get_path("run/office_ledger.csv").exists());
    assert_eq!(failed_checks, [""; 0]);
    assert_eq!(inconclusive_checks, ["equal_ledgers", "certified_heads_everywhere"]);
}

#[test]
fn record_is_complete_if_wallets_move_credit_to_a_charger_that_the_scenario_lacks() {
    let options = GeneratorOptions { charger_count: 5, valley_count: 1, ..Default::default() };
    let (fixture, mut scenario) = (Fixture::new(), generate_scenario(&options).unwrap());
    let window_bytes = options.window_bytes;
    let build_contact = |index: u32| {
        let (time, charger) = (1 + 2_160 * i64::from(index), ChargerId(index % 5));
        let requested_wh = if time < 12 * DAY_S { 2_000 } else { 0 };
        Contact { time, driver: index % 8, charger, requested_wh, delivered_wh: requested_wh, window_bytes }
    };
    scenario.contacts = (0..600).map(build_contact).collect();
    let build_visit = |driver| Visit { time: -DAY_S, driver, charger: ChargerId(4), delivered_wh: 2_000 };
    scenario.history = (0..8).map(build_visit).collect();
    scenario.topups = (0..8).map(|driver| Topup { time: 0, driver, amount_wh: 200_000 }).collect();
    scenario.plans.clear();
    scenario.write(&fixture.get_path("scenario")).unwrap();
    fixture.run_command("sim scenario --output-directory run --enroll-day 0.1");
    fixture.run_command("check scenario run");
}

#[test]
fn top_up_at_a_charger_whose_enrollment_is_lost_does_not_abort_the_run() {
    let fixture = Fixture::new();
    fixture.run_command("scenario generate --seed 43 --days 5 --faults destroy --output-directory scenario");
    fixture.run_command("sim scenario --output-directory run --enroll-day 2 --restore-day 3");
    fixture.run_command("check scenario run");
}
