//! `charger export --ledger` at a charger that lacks final entries, or the records that they cite.

use std::fs;

use crate::cooperative::{CHARGERS, Cooperative, wait_until};

const ROUND_S: i64 = 12 * 3_600;
const EXPORT: &str = "charger export -c e/charger.toml --ledger ledger.csv";

/// Returns a cooperative with a final sale in valley `n`, which charger `e` holds in `state`. No phone has visited `e`.
fn create_cooperative(state: &str) -> Cooperative {
    let mut cooperative = Cooperative::create();
    cooperative.advance_clock(0);
    cooperative.issue_charger("e", "--valley s");
    cooperative.edit_config("e", "meter = ", &format!("valley_states = {{ n = \"{state}\" }}\nmeter = "));
    CHARGERS.iter().for_each(|name| cooperative.start_charger(name));
    cooperative.top_up("a", 50);
    cooperative.start_process("office", "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0");
    cooperative.carry_updates();
    cooperative.pay("a", 10);
    cooperative.carry_updates();
    cooperative.start_charger("e");
    cooperative
}

/// Asserts that the export fails with `message`, and that `--allow-incomplete` reports the omission.
#[track_caller]
fn assert_incomplete(cooperative: &Cooperative, message: &str) {
    cooperative.assert_failure(EXPORT, message);
    let output = cooperative.build_command(&format!("{EXPORT} --allow-incomplete")).output().unwrap();
    let warning = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && warning.contains("Left out"), "{warning}");
    assert!(!fs::read_to_string(cooperative.get_path("ledger.csv")).unwrap().contains(",payment,"));
}

#[test]
fn export_names_a_certified_valley_until_the_charger_has_its_entries() {
    let (mut cooperative, message) =
        (create_cooperative("certified"), "only certificates for the latest entries of n,");
    assert_incomplete(&cooperative, message);
    wait_until("e has a certificate", || {
        cooperative.advance_clock(ROUND_S);
        for name in CHARGERS.iter().cycle().take(3 * CHARGERS.len()) {
            cooperative.run_command(&cooperative.format_plug_in(name, ""));
        }
        cooperative.delete_cached_entries();
        cooperative.run_command(&cooperative.format_plug_in("e", ""));
        (cooperative.get_status("e")["valleys"][1]["missing_entry_count"].as_u64() > Some(0)).then_some(())
    });
    cooperative.kill_charger("e");
    // Like a charger that has selected the state itself, which its disks do not show.
    cooperative.edit_config("e", "\"certified\"", "\"followed\"");
    assert_incomplete(&cooperative, message);
    cooperative.start_charger("e");
    cooperative.carry_updates();
    assert_eq!(cooperative.export_ledger("e"), cooperative.export_ledger("a"));
}

#[test]
fn export_counts_the_followed_entries_whose_grant_is_missing() {
    let cooperative = create_cooperative("followed");
    fs::remove_file(cooperative.get_path("phone/relay-records")).unwrap();
    (0..3).for_each(|_| _ = cooperative.run_command(&cooperative.format_plug_in("e", "")));
    assert_incomplete(&cooperative, "final entries wait for a record");
    cooperative.carry_updates();
    assert_eq!(cooperative.export_ledger("e"), cooperative.export_ledger("a"));
}
