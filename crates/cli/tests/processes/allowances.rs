//! `office allowance`.

use serde_json::Value;

use crate::cooperative::Cooperative;

/// Returns the signed bound, and each charger's cap.
fn list_caps_wh(report: &Value) -> (u64, Vec<u64>) {
    let caps_wh = report["chargers"].as_array().unwrap().iter().map(|row| row["cap_wh"].as_u64().unwrap());
    (report["signed_bound_wh"].as_u64().unwrap(), caps_wh.collect())
}

#[test]
fn signs_changes_and_revokes_allowances_and_keeps_the_highest_bound() {
    let cooperative = Cooperative::create();
    let run_allowance = |arguments| list_caps_wh(&cooperative.run_json(&format!("office allowance {arguments}")));
    assert_eq!(run_allowance("show"), (0, vec![]));
    assert_eq!(run_allowance("sign --kwh 10"), (40_000, vec![10_000; 4]));
    cooperative.assert_failure("office allowance sign --kwh 99 --charger a --charger z", "\"z\" is not in the roster");
    assert_eq!(run_allowance("sign --kwh 25 --charger b"), (55_000, vec![10_000, 25_000, 10_000, 10_000]));
    assert_eq!(run_allowance("revoke --charger a"), (55_000, vec![0, 25_000, 10_000, 10_000]));
    assert_eq!(run_allowance("revoke"), (55_000, vec![0; 4]));
    assert!(cooperative.run_command("office allowance show").contains("bound the loss at 55 kWh"));
}

#[test]
fn successor_gets_the_fixed_cap_of_its_site() {
    let cooperative = Cooperative::create();
    cooperative.run_command("office allowance sign --kwh 10");
    cooperative.run_command("office allowance sign --kwh 25 --charger b");
    cooperative.run_command("office allowance revoke --charger a");
    for name in ["a", "b"] {
        cooperative.run_command(&format!("office replace-charger {name} --output-directory {name}-2"));
    }
    let (_, caps_wh) = list_caps_wh(&cooperative.run_json("office allowance show"));
    assert_eq!(caps_wh, [0, 25_000, 10_000, 10_000, 25_000]);
}
