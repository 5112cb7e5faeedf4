//! Snapshots and pruning, over weeks of a fake clock.

use std::fs;

use serde_json::Value;

use crate::cooperative::{CHARGERS, Cooperative, wait_until};

const ROUND_S: i64 = 12 * 3_600;
const DAY_S: i64 = 86_400;
/// More than a block.
const SALE_COUNT: usize = 70;
const SERVE: &str = "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0";

/// Returns how many entries of valley `n` charger `e` does not hold.
fn count_pruned_entries(cooperative: &Cooperative) -> u64 {
    let valleys = cooperative.get_status("e")["valleys"].take();
    let valley = valleys.as_array().unwrap().iter().find(|valley| valley["valley"] == "n").unwrap();
    valley["pruned_entry_count"].as_u64().unwrap()
}

fn carry_until(cooperative: &mut Cooperative, description: &str, is_done: impl Fn(&Cooperative) -> bool) {
    wait_until(description, || {
        cooperative.advance_clock(ROUND_S);
        cooperative.carry_updates();
        is_done(cooperative).then_some(())
    })
}

fn list_booked_sessions(cooperative: &Cooperative) -> Vec<Value> {
    let statement = cooperative.run_json("office statement #0");
    let describe_session =
        |session: &Value| serde_json::json!([session["charger"], session["sequence"], session["paid_wh"]]);
    statement["sessions"].as_array().unwrap().iter().map(describe_session).collect()
}

fn sell_sessions(cooperative: &Cooperative) {
    (0..SALE_COUNT).for_each(|_| _ = cooperative.pay("a", 1));
}

/// Returns a cooperative with two backups, in which charger `e` has pruned sales of `a`. It validates nothing.
fn create_pruned_cooperative() -> Cooperative {
    let mut cooperative = start_cooperative("");
    cooperative.top_up("e", 50);
    prune_sales(&mut cooperative);
    cooperative
}

/// `settings` are further lines of the configuration of `e`.
fn start_cooperative(settings: &str) -> Cooperative {
    let mut cooperative = Cooperative::create();
    cooperative.advance_clock(0);
    cooperative.issue_charger("e", "--valley s");
    cooperative.edit_config("e", "meter =", &format!("disk_budget_bytes = 10000\n{settings}meter ="));
    cooperative.edit_config("a", "session_duration_s = 86400", "session_duration_s = 0");
    CHARGERS.iter().chain(&["e"]).for_each(|name| cooperative.start_charger(name));
    cooperative.top_up("a", 500);
    cooperative.start_process("office", SERVE);
    cooperative.carry_updates();
    cooperative
}

fn prune_sales(cooperative: &mut Cooperative) {
    let count_sales = |it: &Cooperative| list_booked_sessions(it).iter().filter(|session| session[0] == "a").count();
    sell_sessions(cooperative);
    carry_until(cooperative, "the sales are booked", |it| count_sales(it) == SALE_COUNT);
    cooperative.run_command("office backup oldest-permitted");
    sell_sessions(cooperative);
    carry_until(cooperative, "all are booked", |it| count_sales(it) == 2 * SALE_COUNT);
    assert_eq!(count_pruned_entries(cooperative), 0);
    cooperative.advance_clock(35 * DAY_S);
    cooperative.run_command("office backup newest");
    // The charger prunes only when its archive has grown.
    carry_until(cooperative, "e has pruned", |cooperative| {
        (0..10).for_each(|_| _ = cooperative.pay("a", 1));
        count_pruned_entries(cooperative) > 0
    });
}

#[test]
fn export_omits_the_entries_that_cite_a_pruned_transfer_of_a_followed_valley() {
    let mut cooperative = start_cooperative("valley_states = { n = \"followed\" }\n");
    cooperative.run_command("phone usual-chargers a");
    cooperative.carry_updates();
    cooperative.run_command("phone usual-chargers e");
    carry_until(&mut cooperative, "the transfer is final", |it| it.export_ledger("e").contains(",transfer_out,"));
    cooperative.pay("e", 1);
    cooperative.run_command("phone usual-chargers a");
    cooperative.top_up("a", 500);
    prune_sales(&mut cooperative);
    let command = "charger export -c e/charger.toml --ledger ledger.csv --allow-incomplete";
    let output = cooperative.build_command(command).output().unwrap();
    let warning = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && warning.contains("wait for a record or transfer"), "{warning}");
}

#[test]
fn charger_that_has_pruned_loses_its_data_directory_and_recovers_from_a_snapshot() {
    let mut cooperative = create_pruned_cooperative();
    cooperative.assert_failure("charger export -c e/charger.toml --ledger ledger.csv", "has pruned old entries");
    cooperative.run_command("charger export -c e/charger.toml --ledger ledger.csv --allow-incomplete");
    cooperative.run_command("charger export -c e/charger.toml --bundle history");
    assert!(cooperative.run_command("charger status -c e/charger.toml").contains("Pruned:"));
    cooperative.pay("e", 20);
    cooperative.carry_updates();

    cooperative.kill_charger("office");
    cooperative.kill_charger("e");
    fs::remove_dir_all(cooperative.get_path("e/data")).unwrap();
    cooperative.start_charger("e");
    cooperative.delete_cached_entries();
    cooperative.run_command(&cooperative.format_plug_in("e", ""));
    cooperative.carry_updates();
    assert!(count_pruned_entries(&cooperative) > 0);
    assert_eq!(cooperative.pay("e", 40)["paid_wh"], 30_000);
}

#[test]
fn office_restored_from_its_oldest_permitted_backup_gets_every_pruned_sale_back() {
    let mut cooperative = create_pruned_cooperative();
    carry_until(&mut cooperative, "all entries are final", |it| {
        let status = it.get_status("a");
        status["held_entry_count"] == status["final_entry_count"]
    });
    let sale_count = cooperative.export_ledger("a").lines().filter(|row| row.contains(",payment,")).count();
    carry_until(&mut cooperative, "every sale is booked", |it| list_booked_sessions(it).len() == sale_count);
    let expected = list_booked_sessions(&cooperative);
    cooperative.kill_charger("office");
    fs::write(cooperative.get_path("passphrase"), cooperative.run_command("office passphrase")).unwrap();
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    cooperative.run_command("office restore oldest-permitted --passphrase-file passphrase");
    cooperative.start_process("office", SERVE);
    assert_eq!(list_booked_sessions(&cooperative).len(), SALE_COUNT);

    // Only the charger that has pruned is left.
    CHARGERS.iter().for_each(|name| cooperative.kill_charger(name));
    cooperative.delete_cached_entries();
    carry_until(&mut cooperative, "every sale is back", |it| list_booked_sessions(it) == expected);
    let alarms = cooperative.build_command("office alarms --json").output().unwrap().stdout;
    assert!(!String::from_utf8(alarms).unwrap().contains("backup_too_old"));
}
