//! A charger that is configured to follow a valley.

use serde_json::json;

use crate::cooperative::Cooperative;

#[test]
fn charger_that_follows_a_valley_shows_that_and_exports_the_same_ledger() {
    let mut cooperative = Cooperative::start();
    cooperative.issue_charger("e", "--valley s --latitude 46.4 --longitude 8");
    cooperative.edit_config("e", "meter = ", "valley_states = { n = \"skipped\" }\nmeter = ");
    cooperative.assert_failure("charger status -c e/charger.toml", "unknown variant `skipped`");
    cooperative.edit_config("e", "{ n = \"skipped\" }", "{ n = \"followed\", s = \"followed\" }");
    cooperative.start_charger("e");
    let receipt = cooperative.pay("a", 10);
    cooperative.carry_updates();
    cooperative.assert_final_payments(&[&receipt]);
    let describe_valley = |valley, state| {
        json!({
            "valley": valley,
            "state": state,
            "is_being_applied": false,
            "missing_entry_count": 0,
            "missing_entry_cause": null,
            "pruned_entry_count": 0,
        })
    };
    let expected_valleys = json!([describe_valley("s", "applied"), describe_valley("n", "followed")]);
    assert_eq!(cooperative.get_status("e")["valleys"], expected_valleys);
    let text = cooperative.run_command("charger status -c e/charger.toml");
    assert!(text.contains("Valleys:    applied: s\nValleys:    followed: n\n"), "{text}");
    cooperative.kill_charger("e");
    assert_eq!(cooperative.export_ledger("e"), cooperative.export_ledger("a"));
}
