//! A host keeps their rate and VAT number under any name and at any charger, also in books of release 0.5.0.

use cowbridge_office::{ClosedEarnings, HostEvent, HostEventKind, Office, TariffSigner, draft_host_payouts};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout};
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_office_service::restore::Resume;
use cowbridge_payout_audit::ItemKind;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Correction, DAY_S, ImportSummary};

use crate::abandonments::build_decision;
use crate::cooperative::{Cooperative, build_file};
use crate::host_changes::{close_period, create_cooperative, execute_sql, read_next_entry, set_host, set_host_at};
use crate::payout_audit::{audit_at_charger, export_host_file};
use crate::retirements::{list_alarm_kinds, schedule_retirement};
use crate::tariffs::{build_host_rate, list_host_rates, list_payouts};

/// The host of C4 and C5.
pub const FORMER_NAME: &str = "Member host 2";

fn build_import(rows: &str) -> ImportChargers {
    ImportChargers(build_file(&format!("charger_id,payee,takes_earnings,is_renamed,vat_number\n{rows}")))
}

pub fn import_rows(cooperative: &Cooperative, rows: &str) -> ImportSummary {
    cooperative.call(build_import(rows))
}

/// C4 and C5 have each sold 10 kWh. With `has_rate`, their host has a rate of 0.36 and a VAT number.
fn create_selling_cooperative(has_rate: bool) -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    if has_rate {
        cooperative.call(build_host_rate(FORMER_NAME, Some(36)));
        import_rows(&cooperative, &format!("C4,{FORMER_NAME},,,CHE-1"));
    }
    for charger in [4, 5] {
        cooperative.buy_credit(0, ChargerId(charger), &format!("R{charger}"), "40.00");
        cooperative.charge_car(0, charger as usize, 10_000);
    }
    cooperative.spread_updates();
    cooperative
}

/// Closes the period, and returns the payouts of C4 and C5.
pub fn close_payouts(cooperative: &mut Cooperative) -> Vec<i64> {
    cooperative.spread_updates();
    let payouts = cooperative.call(ListPayouts { period: None }).1;
    cooperative.call(ClosePeriod::default());
    Vec::from_iter(
        ["C4", "C5"].map(|name| payouts.iter().filter(|it| it.charger == name).map(|it| it.payable_minor).sum()),
    )
}

fn list_assertions(cooperative: &Cooperative, payee: &str, kind: ItemKind) -> Vec<Option<i128>> {
    let items = audit_at_charger(cooperative, &export_host_file(cooperative, payee), &[]).assertions;
    items.iter().filter(|item| item.kind == kind).map(|item| item.amount_minor).collect()
}

#[test]
fn renamed_host_keeps_rate_and_vat_number_however_the_import_is_split() {
    for imports in [
        &["C4,Inn,yes,,\nC5,Inn,yes,,"][..],
        &["C4,Inn,yes,,", "C5,Inn,yes,,"],
        &["C4,Inn,,,\nC5,Inn,,,", "C5,Inn,yes,,", "C4,Inn,yes,,"],
    ] {
        let mut cooperative = create_selling_cooperative(true);
        imports.iter().for_each(|rows| _ = import_rows(&cooperative, rows));
        cooperative.charge_car(0, 5, 10_000);
        assert_eq!(close_payouts(&mut cooperative), [360, 720], "{imports:?}");
        assert_eq!(list_host_rates(&cooperative), [("Inn".into(), Some(36))]);
        assert!(cooperative.export_period(1).contains(r#""payee":"Inn","vat_number":"CHE-1""#));
    }
}

#[test]
fn other_host_of_one_charger_gets_the_base_payout_and_the_audit_lists_the_difference() {
    let mut cooperative = create_selling_cooperative(true);
    import_rows(&cooperative, "C5,Inn,yes,,");
    assert_eq!(close_payouts(&mut cooperative), [360, 300]);
    assert_eq!(list_assertions(&cooperative, "Inn", ItemKind::HostRate), [Some(-60)]);
}

#[test]
fn audit_lists_the_difference_from_the_signed_rate_whatever_the_office_states() {
    for (stated_rate, expected_minor) in [("NULL", [-60, 0]), ("33", [-30, -30]), ("20", [-160, 100])] {
        let mut cooperative = create_selling_cooperative(true);
        import_rows(&cooperative, "C5,Inn,yes,,");
        assert_eq!(close_payouts(&mut cooperative), [360, 300]);
        let sql = format!("UPDATE stated_host_rates SET is_corrected = 1, payout_minor_per_kwh = {stated_rate}");
        execute_sql(&cooperative, &sql);
        let kinds = [ItemKind::HostRate, ItemKind::CorrectedRate];
        let sums_minor = kinds.map(|kind| list_assertions(&cooperative, "Inn", kind).iter().flatten().sum::<i128>());
        assert_eq!(sums_minor, expected_minor, "stated_rate={stated_rate}");
    }
}

#[test]
fn retiring_charger_need_not_be_renamed() {
    let mut cooperative = create_selling_cooperative(true);
    schedule_retirement(&cooperative, "C4", 30);
    import_rows(&cooperative, "C5,Inn,yes,,");
    assert_eq!(close_payouts(&mut cooperative), [360, 360]);
}

#[test]
fn treasurer_decides_on_a_renaming_that_a_close_has_interrupted() {
    for (answer, expected_minor) in [("yes", [0, 60]), ("no", [0, 0])] {
        let mut cooperative = create_selling_cooperative(true);
        import_rows(&cooperative, "C5,Inn,yes,,");
        assert_eq!(close_payouts(&mut cooperative), [360, 300]);
        cooperative.assert_refusal(build_import("C4,Inn,yes,,"), "is_renamed");
        (0..2).for_each(|_| _ = import_rows(&cooperative, &format!("C4,Inn,yes,{answer},")));
        assert_eq!(close_payouts(&mut cooperative), expected_minor, "answer={answer}");
        assert_eq!(close_payouts(&mut cooperative), [0, 0]);
    }
}

#[test]
fn chargers_that_go_to_two_new_names_need_a_decision() {
    let mut cooperative = create_selling_cooperative(true);
    cooperative.assert_refusal(build_import("C4,Mill,yes,,\nC5,Inn,yes,,"), "is_renamed");
    cooperative.assert_refusal(build_import("C4,Mill,,yes,"), "has not taken any earnings");
    import_rows(&cooperative, "C4,Mill,yes,no,\nC5,Inn,yes,yes,");
    assert_eq!(close_payouts(&mut cooperative), [300, 360]);
}

#[test]
fn renaming_is_reverted_by_the_answer_no_until_a_close_has_paid_it() {
    let mut cooperative = create_selling_cooperative(true);
    cooperative.back_up_office();
    import_rows(&cooperative, "C4,Inn,yes,,\nC5,Inn,yes,,");
    for (answer, expected_rates) in [("no", vec![]), ("yes", vec![("Inn".into(), Some(36))]), ("no", vec![])] {
        import_rows(&cooperative, &format!("C5,Inn,yes,{answer},"));
        assert_eq!(list_host_rates(&cooperative), expected_rates, "answer={answer}");
    }
    cooperative.spread_updates();
    cooperative.restore_on_new_machine();
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_payouts(&mut cooperative), [300, 300]);
    assert!(cooperative.export_period(1).contains(r#""payee":"Inn","vat_number":null"#));

    let mut cooperative = create_selling_cooperative(true);
    import_rows(&cooperative, "C4,Inn,yes,,\nC5,Inn,yes,,");
    assert_eq!(close_payouts(&mut cooperative), [360, 360]);
    cooperative.assert_refusal(build_import("C5,Inn,yes,no,"), "has been paid as the corrected name");
}

#[test]
fn reverted_import_leaves_no_rate_or_vat_number_with_the_mistaken_name() {
    let mut cooperative = create_selling_cooperative(true);
    import_rows(&cooperative, "C4,Member host 0,yes,,");
    for row in ["C5,Inn,yes,yes,", &format!("C5,{FORMER_NAME},yes,,"), "C4,Inn,yes,,"] {
        import_rows(&cooperative, row);
    }
    assert_eq!(close_payouts(&mut cooperative), [300, 360]);
    let export = cooperative.export_period(1);
    assert!(export.contains(r#""payee":"Inn","vat_number":null"#));
    assert!(export.contains(&format!(r#""payee":"{FORMER_NAME}","vat_number":"CHE-1""#)));
}

#[test]
fn name_from_which_one_charger_returns_is_another_host() {
    for names in [&["Inn"][..], &["In", "Inn"]] {
        let mut cooperative = create_selling_cooperative(true);
        names.iter().for_each(|name| _ = import_rows(&cooperative, &format!("C4,{name},yes,,\nC5,{name},yes,,")));
        import_rows(&cooperative, &format!("C4,{FORMER_NAME},yes,,"));
        assert_eq!(close_payouts(&mut cooperative), [360, 300], "{names:?}");
        assert!(cooperative.export_period(1).contains(r#""payee":"Inn","vat_number":null"#));
    }
}

#[test]
fn rate_under_a_mistaken_name_needs_a_decision_if_the_chargers_return_one_by_one() {
    let mut cooperative = create_selling_cooperative(true);
    import_rows(&cooperative, "C4,Inn,yes,,\nC5,Inn,yes,,");
    cooperative.call(build_host_rate("Inn", Some(38)));
    import_rows(&cooperative, &format!("C4,{FORMER_NAME},yes,,"));
    cooperative.assert_refusal(build_import(&format!("C5,{FORMER_NAME},yes,,")), "is_renamed");
    import_rows(&cooperative, &format!("C5,{FORMER_NAME},yes,yes,"));
    assert_eq!(list_host_rates(&cooperative), [(FORMER_NAME.into(), Some(38))]);
    assert_eq!(close_payouts(&mut cooperative), [360, 360]);
}

#[test]
fn correction_of_a_closed_period_stays_with_its_host() {
    let mut cooperative = create_cooperative();
    let start_time = cooperative.advance_time(0);
    cooperative.charge_car(0, 5, 20_000);
    cooperative.spread_updates();
    assert_eq!(close_period(&cooperative), [600, 0]);
    sign_legacy_records(&mut cooperative, |office, time| sign_legacy_rate(office, (start_time, Some(36)), &[5], time));
    cooperative.spread_updates();
    import_rows(&cooperative, "C5,Inn,yes,no,");
    assert_eq!(close_period(&cooperative), [720, 0]);
}

#[test]
fn returning_host_has_their_own_rate() {
    let mut cooperative = create_cooperative();
    cooperative.call(build_host_rate("Dairy", Some(36)));
    cooperative.call(build_host_rate("Member host 0", Some(10)));
    for (period, payee, expected_minor) in [(1, "Member host 0", 100), (2, "Dairy", 360)] {
        let first_entry = read_next_entry(&cooperative);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(DAY_S);
        set_host_at(&cooperative, payee, first_entry);
        close_payouts(&mut cooperative);
        assert_eq!(list_payouts(&cooperative, Some(period)), [(payee.into(), 10_000, expected_minor)]);
    }
}

#[test]
fn first_host_has_their_own_rate_for_earlier_sales() {
    let mut cooperative = Cooperative::new(1);
    execute_sql(&cooperative, "DELETE FROM sites WHERE name = 'C5'");
    cooperative.call(build_host_rate(FORMER_NAME, Some(36)));
    cooperative.buy_credit(0, ChargerId(5), "A", "40.00");
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    import_rows(&cooperative, &format!("C5,{FORMER_NAME},,,"));
    assert_eq!(close_payouts(&mut cooperative), [0, 360]);
}

#[test]
fn renaming_returns_after_a_restore() {
    let mut cooperative = create_selling_cooperative(true);
    cooperative.back_up_office();
    import_rows(&cooperative, "C4,Inn,yes,,\nC5,Inn,yes,,");
    cooperative.spread_updates();
    cooperative.restore_on_new_machine();
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(close_payouts(&mut cooperative), [360, 360]);
    assert!(cooperative.export_period(1).contains(r#""payee":"Inn","vat_number":"CHE-1""#));
}

/// Lets `sign` write records as release 0.5.0 did, and leaves the treasury as its migration does.
pub fn sign_legacy_records(cooperative: &mut Cooperative, sign: impl FnOnce(&mut Office, i64)) {
    let time = cooperative.advance_time(600);
    cooperative.service = None;
    sign(&mut cooperative.get_directory().open_office(time).unwrap(), time);
    execute_sql(cooperative, "INSERT INTO unchecked_hosts VALUES (NULL)");
    cooperative.restart_office();
}

pub fn sign_legacy_rate(office: &mut Office, (start_time, rate): (i64, Option<u32>), chargers: &[u32], time: i64) {
    let records = draft_host_payouts(chargers.iter().map(|&charger| (start_time, rate, ChargerId(charger))));
    TariffSigner::new(office).sign_records(records, time).unwrap();
}

#[test]
fn rate_that_release_0_5_0_lost_in_a_renaming_is_restored() {
    let mut cooperative = create_selling_cooperative(false);
    sign_legacy_records(&mut cooperative, |office, time| {
        sign_legacy_rate(office, (0, Some(36)), &[4, 5], time);
        for charger in [4, 5] {
            let (former_payee, payee, closed) = (FORMER_NAME.into(), String::from("Inn"), ClosedEarnings::default());
            let handover = HostEventKind::Handover { payee: payee.clone(), held_length: 100 };
            let reassignment = HostEventKind::Reassignment { former_payee, payee, handover_times: vec![time], closed };
            let events = [HostEvent { time, kind: handover }, HostEvent { time: time + 1, kind: reassignment }];
            office.sign_host_events(ChargerId(charger), &events, time).unwrap();
            sign_legacy_rate(office, (0, None), &[charger], time);
        }
    });
    cooperative.call(RunDuties);
    assert_eq!(close_payouts(&mut cooperative), [360, 360]);
    assert_eq!(list_host_rates(&cooperative), [("Inn".into(), Some(36))]);
}

#[test]
fn closed_sale_at_a_wrong_rate_is_corrected_once_or_left_to_the_treasurer() {
    let build_correction = |reference: &str, amount_minor| CorrectPayout {
        charger: "C5".into(),
        amount_minor,
        correction: Correction { reference: reference.into(), reason: "rate".into() },
    };
    for has_correction in [false, true] {
        let mut cooperative = create_cooperative();
        let (start_time, sequence) = (cooperative.advance_time(0), cooperative.start_session(0, 5, 20_000));
        cooperative.spread_updates();
        assert_eq!(close_period(&cooperative), [600, 0]);
        let export = cooperative.export_period(1);
        has_correction.then(|| cooperative.call(build_correction("A", 100)));
        sign_legacy_records(&mut cooperative, |office, time| {
            sign_legacy_rate(office, (start_time, Some(36)), &[5], time)
        });
        set_host(&cooperative, "Inn");
        cooperative.spread_updates();
        let has_alarm = |cooperative: &_| list_alarm_kinds(cooperative).contains(&"doubtful_host_rate".into());
        assert_eq!(has_alarm(&cooperative), has_correction);
        assert_eq!(close_period(&cooperative), [if has_correction { 700 } else { 720 }, 0]);
        assert_eq!(list_assertions(&cooperative, "Dairy", ItemKind::CorrectedRate), [Some(-120)]);
        if has_correction {
            cooperative.call(build_correction("HOST-RATE-1", 0));
            assert!(!has_alarm(&cooperative));
        } else {
            execute_sql(&cooperative, "INSERT INTO unchecked_hosts VALUES (NULL)");
            cooperative.close_session(5, sequence, 10_000);
            cooperative.spread_updates();
            assert_eq!(close_period(&cooperative), [360, 0]);
        }
        assert_eq!(cooperative.export_period(1), export);
    }
}

#[test]
fn abandoned_log_keeps_its_host_beside_a_charger_with_its_name() {
    let mut cooperative = Cooperative::with_extra_roster_rows(1, 6, "C5#5,W,46.9,9.4\n");
    import_rows(&cooperative, "C5#5,Inn,,,");
    cooperative.buy_credit(0, ChargerId(5), "A", "40.00");
    cooperative.charge_car(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.call(build_decision(Some("C5")));
    (0..3).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(list_payouts(&cooperative, None), [(FORMER_NAME.into(), 10_000, 300)]);
    import_rows(&cooperative, "C5,Mill,yes,,");
    assert_eq!(list_payouts(&cooperative, None), [("Mill".into(), 10_000, 300)]);
    assert_eq!(cooperative.phones[1].get_directory().find_charger("C5#5"), Some(ChargerId(6)));
}
