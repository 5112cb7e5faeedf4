//! What each release stored still opens. `scripts/record-release` writes the archives in `tests/releases`.

use std::fs;

use serde_json::Value;

use crate::cooperative::{CHARGERS, Cooperative};

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");

fn count_final_payments(cooperative: &Cooperative, name: &str) -> usize {
    cooperative.export_ledger(name).matches(",payment,").count()
}

/// A later release may add fields to an object.
fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => {
            expected.iter().all(|(key, value)| actual.get(key).is_some_and(|actual| contains_fields(actual, value)))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(actual, value)| contains_fields(actual, value))
        }
        _ => actual == expected,
    }
}

fn assert_release_opens(archive: &str) {
    println!("archive={archive}");
    let mut cooperative = Cooperative::extract(archive);
    let read_expected = |file| fs::read_to_string(cooperative.get_path(file)).unwrap();
    let expected_ledger = read_expected("expected-ledger.csv");
    for name in CHARGERS {
        assert!(cooperative.export_ledger(name) == expected_ledger, "charger={name}");
    }
    for (command, file) in
        [("phone receipts", "expected-receipts.json"), ("office statement M1", "expected-statement.json")]
    {
        let expected: Value = serde_json::from_str(&read_expected(file)).unwrap();
        assert!(contains_fields(&cooperative.run_json(command), &expected), "command={command}");
    }
    let payment_count = count_final_payments(&cooperative, "a");
    assert!(payment_count > 64, "payment_count={payment_count}");

    fs::remove_dir_all(cooperative.get_path("d/data")).unwrap();
    cooperative.run_command("charger import --config d/charger.toml bundle");
    assert!(cooperative.export_ledger("d") == expected_ledger);
    fs::remove_dir_all(cooperative.get_path("phone")).unwrap();
    cooperative.run_command("phone restore wallet-backup");
    CHARGERS.iter().for_each(|name| cooperative.start_charger(name));
    cooperative.pay("a", 1);
    cooperative.carry_updates();
    assert_eq!(CHARGERS.map(|name| count_final_payments(&cooperative, name)), [payment_count + 1; 4]);
}

#[test]
fn stores_of_every_release_open_and_go_on() {
    let entries = fs::read_dir(ARCHIVE_DIRECTORY).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path().display().to_string());
    // Those with a suffix have tests of their own, here and in `tests/upgrade`.
    let archives = Vec::from_iter(paths.filter(|path| !path[ARCHIVE_DIRECTORY.len()..].contains('-')));
    let own_archive = format!("{ARCHIVE_DIRECTORY}/{}.tar.gz", env!("CARGO_PKG_VERSION"));
    assert!(archives.contains(&own_archive), "run scripts/record-release to write archive={own_archive}");
    archives.iter().for_each(|archive| assert_release_opens(archive));
}

#[test]
fn theft_before_the_activation_changes_the_key_with_it() {
    let cooperative = Cooperative::extract(&format!("{ARCHIVE_DIRECTORY}/0.2.0.tar.gz"));
    assert!(cooperative.run_command("office retire d --stolen").contains("only after `office activate-format`"));
    assert_eq!(cooperative.run_json("office run-duties")["has_changed_ledger_key"], false);
    cooperative.run_command("office activate-format --force");
    assert_eq!(cooperative.run_json("office run-duties")["has_changed_ledger_key"], true);
    assert_eq!(cooperative.run_json("office fleet")["ledger_key"]["excluded_chargers"], serde_json::json!(["d"]));
}

/// `scripts/record-left-behind` writes this archive.
fn extract_left_behind_charger() -> Cooperative {
    Cooperative::extract(&format!("{ARCHIVE_DIRECTORY}/0.2.0-left-behind.tar.gz"))
}

#[test]
fn upgraded_charger_sells_a_top_up_that_it_could_not_decode() {
    let mut cooperative = extract_left_behind_charger();
    // The second start reads what the first has stored.
    for _ in 0..2 {
        cooperative.start_charger("a");
        assert_eq!(cooperative.pay("a", 20)["paid_wh"], 20_000);
        cooperative.kill_charger("a");
    }
}

#[test]
fn upgraded_charger_knows_a_plan_that_it_could_not_decode() {
    let mut cooperative = extract_left_behind_charger();
    cooperative.edit_config("a", "listen =", "follow_plans = false\nlisten =");
    for _ in 0..2 {
        cooperative.start_charger("a");
        cooperative.run_command(&cooperative.format_plug_in("a", ""));
        assert_eq!(cooperative.get_status("a")["refused_plans"], serde_json::json!(["north"]));
        cooperative.kill_charger("a");
    }
}

#[test]
fn first_plan_after_the_activation_adds_an_echo_rule_to_an_unchanged_set() {
    let cooperative = Cooperative::extract(&format!("{ARCHIVE_DIRECTORY}/0.2.0.tar.gz"));
    let set = serde_json::json!({ "threshold": 3, "validators": CHARGERS });
    let plan = serde_json::json!({ "north": set, "south": set }).to_string();
    fs::write(cooperative.get_path("plan.json"), plan).unwrap();
    let has_new_plan =
        || !cooperative.run_command("office validators publish --slices plan.json").contains("new validators: 0");
    assert!(!has_new_plan());
    cooperative.run_command("office activate-format --force");
    assert_eq!([has_new_plan(), has_new_plan()], [true, false]);
}

#[test]
fn activation_reports_only_the_active_format() {
    let cooperative = Cooperative::extract(&format!("{ARCHIVE_DIRECTORY}/0.1.0.tar.gz"));
    let text = cooperative.run_command("office activate-format --force");
    let format = &cooperative.run_json("office fleet")["newest_format"];
    assert!(text.trim_end().ends_with(&format!("ledger format {format} is active.")), "{text}");
}

#[test]
fn charger_without_a_report_holds_up_only_an_inactive_format() {
    let text = Cooperative::create().run_command("office fleet");
    assert!(text.contains("There is nothing to activate"), "{text}");
    let text = Cooperative::extract(&format!("{ARCHIVE_DIRECTORY}/0.1.0.tar.gz")).run_command("office fleet");
    assert!(text.contains("4 chargers need an upgrade"), "{text}");
}
