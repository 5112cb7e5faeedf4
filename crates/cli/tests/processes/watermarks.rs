//! Which backups permit pruning, and restores from older ones.

use std::fs;

use serde_json::Value;

use crate::cooperative::{CHARGERS, Cooperative, wait_until};

const DAY_S: i64 = 86_400;
/// More than a block.
const SALE_COUNT: usize = 66;
const SERVE: &str = "office serve --json --listen 127.0.0.1:0 --console-listen 127.0.0.1:0";

/// Returns a cooperative with the backups `first` and, eight days and one block later, `second`. The office has stopped.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::create();
    cooperative.advance_clock(0);
    cooperative.issue_charger("e", "--valley s");
    for name in ["a", "e"] {
        cooperative.edit_config(name, "session_duration_s = 86400", "session_duration_s = 0");
    }
    CHARGERS.iter().for_each(|name| cooperative.start_charger(name));
    cooperative.start_process("office", SERVE);
    cooperative.top_up("a", 500);
    cooperative.carry_updates();
    cooperative.top_up("e", 500);
    for (backup_count, name, delay_s) in [(1, "first", 8 * DAY_S), (2, "second", 0)] {
        (0..SALE_COUNT).for_each(|_| _ = cooperative.pay("a", 1));
        wait_until("the sales are booked", || {
            cooperative.carry_updates();
            let sessions = cooperative.run_json("office statement #0")["sessions"].take();
            (sessions.as_array().unwrap().len() == backup_count * SALE_COUNT).then_some(())
        });
        cooperative.run_command(&format!("office backup {name}"));
        cooperative.advance_clock(delay_s);
    }
    cooperative.kill_charger("office");
    cooperative
}

/// The office keeps its treasury, and so every watermark.
fn restore_lost_ledger(cooperative: &Cooperative, backup: &str) -> Value {
    fs::remove_dir_all(cooperative.get_path("office/data")).unwrap();
    cooperative.run_json(&format!("office restore {backup}"))
}

#[test]
fn backups_of_one_day_permit_no_pruning_beyond_the_backup_before_them() {
    let cooperative = create_cooperative();
    cooperative.run_command("office backup third");
    cooperative.run_command("office backup fourth");
    assert_eq!(restore_lost_ledger(&cooperative, "first")["backup_too_old"], Value::Null);
}

#[test]
fn restore_reports_a_backup_below_the_watermark_and_prefers_a_permitted_one_to_a_longer_ledger() {
    let mut cooperative = create_cooperative();
    cooperative.advance_clock(8 * DAY_S);
    cooperative.run_command("office backup third");
    assert!(restore_lost_ledger(&cooperative, "first")["backup_too_old"].is_string());
    let text = cooperative.run_command("office restore first");
    assert!(text.contains("older than permitted") && text.contains("with the backup of 20"), "{text}");

    // The office gets more entries from a new charger than it lacks of the old one.
    cooperative.delete_cached_entries();
    cooperative.start_charger("e");
    cooperative.start_process("office", SERVE);
    (0..SALE_COUNT + 20).for_each(|_| _ = cooperative.pay("e", 1));
    cooperative.run_command(&cooperative.format_plug_in("office", ""));
    cooperative.kill_charger("office");
    let report = cooperative.run_json("office restore second");
    assert_eq!((&report["is_ledger_restored"], &report["backup_too_old"]), (&true.into(), &Value::Null));

    // A new machine has no watermark to compare with.
    fs::write(cooperative.get_path("passphrase"), cooperative.run_command("office passphrase")).unwrap();
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    let text = cooperative.run_command("office restore first --passphrase-file passphrase");
    assert!(text.contains("over a week old"), "{text}");
}
