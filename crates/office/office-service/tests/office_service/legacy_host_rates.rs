//! The upgrade from release 0.5.0 leaves correct books unchanged, and books only what follows from their records.

use std::collections::BTreeMap;

use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::money::CorrectPayout;
use cowbridge_office_service::reports::ListPayables;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Correction;

use crate::cooperative::Cooperative;
use crate::host_changes::execute_sql;
use crate::host_identities::{FORMER_NAME, close_payouts, import_rows, sign_legacy_rate, sign_legacy_records};
use crate::new_logs::replace_charger;
use crate::tariffs::list_host_rates;

/// Until [`upgrade_office`] it stores no host's schedule, so it books the published rates as release 0.5.0 did.
fn create_legacy_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    execute_sql(
        &cooperative,
        "CREATE TRIGGER legacy BEFORE INSERT ON host_rate_events BEGIN SELECT RAISE(IGNORE); END",
    );
    for charger in [4, 5] {
        cooperative.buy_credit(0, ChargerId(charger), &format!("R{charger}"), "40.00");
    }
    cooperative
}

fn upgrade_office(cooperative: &mut Cooperative) {
    execute_sql(
        cooperative,
        "DROP TRIGGER legacy; DELETE FROM host_payout_records; DELETE FROM host_rate_doubts;
         INSERT INTO unchecked_hosts VALUES (NULL)",
    );
    cooperative.restart_office();
    cooperative.call(RunDuties);
}

/// The rate starts `age_s` before the record.
fn publish_rate(cooperative: &mut Cooperative, chargers: &[u32], rate: Option<u32>, age_s: i64) {
    sign_legacy_records(cooperative, |office, time| sign_legacy_rate(office, (time - age_s, rate), chargers, time));
    cooperative.advance_time(600);
}

/// Imports `row`, and publishes `rate` for its charger from that time on.
fn hand_over_charger(cooperative: &mut Cooperative, charger: u32, row: &str, rate: Option<u32>) {
    import_rows(cooperative, &format!("C{charger},{row}"));
    publish_rate(cooperative, &[charger], rate, 660);
}

/// Sells 10 kWh at each of C4 and C5, closes the period, and returns their payouts.
fn sell_and_close(cooperative: &mut Cooperative) -> Vec<i64> {
    cooperative.advance_time(3_600);
    [4, 5].into_iter().for_each(|charger| cooperative.charge_car(0, charger, 10_000));
    cooperative.advance_time(3_600);
    let payouts = close_payouts(cooperative);
    cooperative.advance_time(3_600);
    payouts
}

/// Returns the subject and the message of each alarm `doubtful_host_rate`.
fn list_doubts(cooperative: &Cooperative) -> Vec<(String, String)> {
    let alarms = cooperative.call(GetHealth).alarms.into_iter();
    alarms.filter(|it| it.kind.to_string() == "doubtful_host_rate").map(|it| (it.subject, it.message)).collect()
}

fn correct_payout(cooperative: &Cooperative, charger: &str, amount_minor: i32, reference: &str) {
    let correction = Correction { reference: reference.into(), reason: "rate".into() };
    cooperative.call(CorrectPayout { charger: charger.into(), amount_minor, correction });
}

/// Books `amount_minor` under the reference of each alarm, twice.
fn decide_doubts(cooperative: &Cooperative, amount_minor: i32) {
    for (charger, message) in list_doubts(cooperative) {
        let reference = message.split(' ').find_map(|word| word.strip_prefix("--reference=")).expect(&message);
        (0..2).for_each(|_| correct_payout(cooperative, &charger, amount_minor, reference));
    }
    assert_eq!(list_doubts(cooperative), []);
}

/// Closes the period, and returns what is payable to each host.
fn close_payables(cooperative: &mut Cooperative) -> Vec<(String, i64)> {
    close_payouts(cooperative);
    let mut sums_minor = BTreeMap::<_, i64>::new();
    for row in cooperative.call(ListPayables) {
        *sums_minor.entry(row.payee.unwrap()).or_default() += row.amount_minor;
    }
    sums_minor.into_iter().collect()
}

/// A name is corrected one charger at a time, and period 1 pays Inn 0.60 too little at each of C4 and C5.
fn create_underpaying_cooperative() -> Cooperative {
    let mut cooperative = create_legacy_cooperative();
    publish_rate(&mut cooperative, &[4, 5], Some(36), 0);
    [4, 5].into_iter().for_each(|charger| hand_over_charger(&mut cooperative, charger, "Inn,yes,,", None));
    assert_eq!(sell_and_close(&mut cooperative), [300, 300]);
    cooperative
}

#[test]
fn later_handover_does_not_make_another_host_a_corrected_name() {
    let mut cooperative = create_legacy_cooperative();
    import_rows(&cooperative, &format!("C4,{FORMER_NAME},,,CHE-1"));
    publish_rate(&mut cooperative, &[4, 5], Some(36), 0);
    hand_over_charger(&mut cooperative, 5, "Inn,yes,,", None);
    assert_eq!(sell_and_close(&mut cooperative), [360, 300]);
    hand_over_charger(&mut cooperative, 4, "Mill,,,", None);
    upgrade_office(&mut cooperative);
    assert_eq!(list_doubts(&cooperative), []);
    assert_eq!(sell_and_close(&mut cooperative), [300, 300]);
    assert!(cooperative.export_period(2).contains(r#""payee":"Inn","vat_number":null"#));
}

#[test]
fn treasurer_decides_on_the_vat_number_of_a_possible_renaming() {
    for (answer, expected_number) in [("", "null"), ("no", "null"), ("yes", r#""CHE-1""#)] {
        let mut cooperative = create_legacy_cooperative();
        import_rows(&cooperative, &format!("C4,{FORMER_NAME},,,CHE-1"));
        import_rows(&cooperative, "C4,Inn,yes,,none\nC5,Inn,yes,,none");
        upgrade_office(&mut cooperative);
        let [(charger, _)] = &list_doubts(&cooperative)[..] else { panic!("expected one alarm") };
        import_rows(&cooperative, &format!("{charger},Inn,,{answer},"));
        assert_eq!(list_doubts(&cooperative).len(), usize::from(answer.is_empty()));
        sell_and_close(&mut cooperative);
        assert!(cooperative.export_period(1).contains(&format!(r#""payee":"Inn","vat_number":{expected_number}"#)));
    }
}

#[test]
fn replaced_charger_under_the_former_name_does_not_put_a_renaming_in_doubt() {
    let mut cooperative = create_legacy_cooperative();
    publish_rate(&mut cooperative, &[4, 5], Some(36), 0);
    let successor = replace_charger(&mut cooperative, "C4") as u32;
    import_rows(&cooperative, "C4-2,Inn,yes,,\nC5,Inn,yes,,");
    publish_rate(&mut cooperative, &[5, successor], None, 660);
    upgrade_office(&mut cooperative);
    assert_eq!(list_doubts(&cooperative), []);
    assert!(list_host_rates(&cooperative).contains(&("Inn".into(), Some(36))));
}

#[test]
fn ended_rate_stays_ended_when_its_host_returns() {
    for returns_before_upgrade in [true, false] {
        let mut cooperative = create_legacy_cooperative();
        import_rows(&cooperative, "C5,Tenant,,,");
        publish_rate(&mut cooperative, &[5], Some(10), 0);
        assert_eq!(sell_and_close(&mut cooperative), [300, 100]);
        hand_over_charger(&mut cooperative, 5, "Owner,,,", None);
        if returns_before_upgrade {
            import_rows(&cooperative, "C4,Tenant,,,");
        }
        assert_eq!(sell_and_close(&mut cooperative), [300, 300]);
        upgrade_office(&mut cooperative);
        import_rows(&cooperative, "C4,Tenant,,,");
        assert_eq!(sell_and_close(&mut cooperative), [300, 300], "returns_before_upgrade={returns_before_upgrade}");
        assert_eq!(list_doubts(&cooperative), []);
    }
}

#[test]
fn renaming_after_the_upgrade_keeps_the_newest_rate() {
    for payee in ["Inn", "Zinn"] {
        let mut cooperative = create_legacy_cooperative();
        publish_rate(&mut cooperative, &[4, 5], Some(36), 0);
        hand_over_charger(&mut cooperative, 5, &format!("{payee},yes,,"), None);
        publish_rate(&mut cooperative, &[5], Some(32), 0);
        assert_eq!(sell_and_close(&mut cooperative), [360, 320]);
        upgrade_office(&mut cooperative);
        import_rows(&cooperative, &format!("C4,{payee},yes,yes,"));
        assert_eq!(sell_and_close(&mut cooperative), [320, 320], "payee={payee}");
    }
}

#[test]
fn host_that_a_restore_has_lost_keeps_the_published_rate() {
    let mut cooperative = create_legacy_cooperative();
    publish_rate(&mut cooperative, &[4], Some(33), 0);
    publish_rate(&mut cooperative, &[5], Some(36), 0);
    execute_sql(&cooperative, "DELETE FROM sites WHERE name = 'C5'");
    upgrade_office(&mut cooperative);
    import_rows(&cooperative, "C5,Inn,,,");
    assert_eq!(sell_and_close(&mut cooperative), [330, 360]);
    assert_eq!(list_host_rates(&cooperative), [("Inn".into(), Some(36)), (FORMER_NAME.into(), Some(33))]);
}

#[test]
fn certain_difference_is_booked_under_an_unused_reference() {
    let mut cooperative = create_underpaying_cooperative();
    correct_payout(&cooperative, "C0", 5, "HOST-RATE-2");
    upgrade_office(&mut cooperative);
    assert_eq!(list_doubts(&cooperative), []);
    assert_eq!(close_payables(&mut cooperative), [("Inn".into(), 720), ("Member host 0".into(), 5)]);
}

#[test]
fn correction_at_any_charger_of_the_host_leaves_all_amounts_to_the_treasurer() {
    for reference in ["A", "host-rate-mill", "HOST-RATE-2"] {
        let mut cooperative = create_underpaying_cooperative();
        correct_payout(&cooperative, "C4", 120, reference);
        upgrade_office(&mut cooperative);
        assert_eq!(close_payables(&mut cooperative), [("Inn".into(), 720)], "reference={reference}");
        assert_eq!(list_doubts(&cooperative).len(), 2);
        decide_doubts(&cooperative, 0);
        assert_eq!(close_payables(&mut cooperative), [("Inn".into(), 720)]);
    }
}

#[test]
fn reference_of_a_doubt_pays_the_former_host_and_no_other_reference_does() {
    let mut cooperative = create_underpaying_cooperative();
    correct_payout(&cooperative, "C4", 10, "CABLE");
    import_rows(&cooperative, "C4,Mill,,,");
    close_payouts(&mut cooperative);
    upgrade_office(&mut cooperative);
    correct_payout(&cooperative, "C4", 7, "SNOW");
    decide_doubts(&cooperative, 60);
    assert_eq!(close_payables(&mut cooperative), [("Inn".into(), 730), ("Mill".into(), 7)]);
}

#[test]
fn deduction_waits_for_the_treasurer() {
    let mut cooperative = create_legacy_cooperative();
    publish_rate(&mut cooperative, &[4], Some(10), 0);
    assert_eq!(sell_and_close(&mut cooperative), [100, 300]);
    upgrade_office(&mut cooperative);
    assert_eq!(close_payouts(&mut cooperative), [0, 0]);
    assert!(list_doubts(&cooperative)[0].1.contains("--amount-minor=-200"));
    decide_doubts(&cooperative, -200);
    assert_eq!(sell_and_close(&mut cooperative), [100, -100]);
}
