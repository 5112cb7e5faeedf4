//! Credit that moves from a valley of which its destination has only certificates.

use std::fs;

use serde_json::json;

use crate::cooperative::{CHARGERS, Cooperative, wait_until};

const ROUND_S: i64 = 12 * 3_600;

/// Takes the phone to the validators, and then without their entries to `e`.
fn carry_certificates(cooperative: &mut Cooperative) {
    cooperative.advance_clock(ROUND_S);
    for name in CHARGERS.iter().cycle().take(3 * CHARGERS.len()) {
        cooperative.run_command(&cooperative.format_plug_in(name, ""));
    }
    cooperative.delete_cached_entries();
    cooperative.run_command(&cooperative.format_plug_in("e", ""));
}

fn count_missing_entries(cooperative: &Cooperative) -> u64 {
    let valleys = cooperative.get_status("e")["valleys"].take();
    let valley = valleys.as_array().unwrap().iter().find(|valley| valley["valley"] == "n").unwrap();
    assert_eq!(valley["state"], "certified");
    valley["missing_entry_count"].as_u64().unwrap()
}

/// A copy of the wallet from before the purchase asks for the same credit again.
#[track_caller]
fn assert_credit_is_spent(cooperative: &Cooperative) {
    cooperative.copy_files("old-phone", "clone");
    let command = format!("phone -d clone plug-in {} --kwh 30", cooperative.processes["e"].address);
    cooperative.assert_failure(&command, "has no credit at this charger");
    for phone in ["phone", "clone"] {
        let balance = cooperative.run_json(&format!("phone -d {phone} balance"));
        assert!(["available", "in_transit", "debts"].iter().all(|&field| balance[field] == json!([])), "{balance}");
    }
    fs::remove_dir_all(cooperative.get_path("clone")).unwrap();
}

#[test]
fn transfer_from_a_valley_that_the_destination_only_has_certified_is_spent_once() {
    let mut cooperative = Cooperative::create();
    cooperative.advance_clock(0);
    cooperative.issue_charger("e", "--valley s");
    cooperative.edit_config("e", "meter = ", "valley_states = { n = \"certified\" }\nmeter = ");
    CHARGERS.iter().chain(&["e"]).for_each(|name| cooperative.start_charger(name));
    cooperative.top_up("a", 30);
    cooperative.run_command("phone usual-chargers a");
    carry_certificates(&mut cooperative);
    cooperative.run_command("phone usual-chargers e");
    wait_until("a certificate with the transfer has reached e", || {
        // A round's checkpoint has what was final at its start.
        let ledger = cooperative.export_ledger("a");
        carry_certificates(&mut cooperative);
        let last_row = ledger.lines().rfind(|row| row.starts_with("a,") && row.contains(",transfer_out,"))?;
        let sequence: u64 = last_row.split(',').nth(1).unwrap().parse().unwrap();
        (count_missing_entries(&cooperative) > sequence).then_some(())
    });
    cooperative.kill_charger("e");
    cooperative.start_charger("e");
    cooperative.run_command(&cooperative.format_plug_in("e", ""));
    assert_eq!(cooperative.run_json("phone balance")["available"], json!([{ "charger": "e", "amount_wh": 30_000 }]));
    cooperative.copy_files("phone", "old-phone");
    let receipt = cooperative.pay("e", 40);
    assert_eq!(receipt["paid_wh"], 30_000);
    assert_credit_is_spent(&cooperative);
    wait_until("the payment is final", || {
        carry_certificates(&mut cooperative);
        cooperative.export_ledger("a").contains(receipt["entry_hash"].as_str().unwrap()).then_some(())
    });
    assert_credit_is_spent(&cooperative);

    // The list brings the transfer again, and the recovered log has taken it in.
    cooperative.kill_charger("e");
    fs::remove_dir_all(cooperative.get_path("e/data")).unwrap();
    cooperative.start_charger("e");
    wait_until("e has recovered its log", || {
        carry_certificates(&mut cooperative);
        (count_missing_entries(&cooperative) > 0 && cooperative.get_status("e")["not_selling_reason"].is_null())
            .then_some(())
    });
    assert_credit_is_spent(&cooperative);
    let ledger = cooperative.export_ledger("a");
    let counts = [",transfer_out,", ",transfer_in,", ",payment,"].map(|operation| ledger.matches(operation).count());
    assert_eq!(counts, [1; 3], "{ledger}");
}
