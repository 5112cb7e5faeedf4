//! Open bugs of restores. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::fs;
use std::sync::atomic::Ordering;

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::backup::SetMirror;
use cowbridge_office_service::bank::{FindBankAccount, SetBankAccount};
use cowbridge_office_service::money::{ChargeBack, RefundAccount, RefundPayment};
use cowbridge_office_service::restore::Resume;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::banking::BankAccount;
use cowbridge_treasury::{Account, DAY_S};
use serde_json::json;

use crate::cooperative::Cooperative;
use crate::host_changes::{close_period, correct_host, create_cooperative, set_host};
use crate::lost_decisions::{finish_restore, get_host, release_all_payments};
use crate::lost_grants::{deliver_after_backup, return_grants};
use crate::lost_refunds::lose_refund;
use crate::phones::{collect_wh, create_bakery, get_account, set_limit};

#[test]
#[should_panic(expected = "the restored books have the payment")]
fn payment_after_the_stop_of_an_unreachable_mirror_survives_a_restore() {
    let [control, payment_count] = [false, true].map(|is_mirror_stopped| {
        let mut cooperative = Cooperative::new(1);
        cooperative.back_up_office();
        cooperative.start_mirror();
        if is_mirror_stopped {
            let [mounted_path, unmounted_path] = ["mirror", "unmounted"].map(|name| cooperative.get_path(name));
            fs::rename(&mounted_path, &unmounted_path).unwrap();
            cooperative.call(SetMirror(None));
            fs::rename(&unmounted_path, &mounted_path).unwrap();
        }
        cooperative.import_payments("A,M0,4.00");
        cooperative.restore_office("office", &["backup", "mirror"]);
        cooperative.get_statement(0, None).payments.len()
    });
    assert_eq!(control, 1, "control");
    assert_eq!(payment_count, 1, "the restored books have the payment");
}

#[test]
#[should_panic(expected = "the newer host has the sale")]
fn host_change_under_a_slow_office_clock_follows_a_lost_one() {
    let [control, payouts_minor] = [0, -DAY_S / 2].map(|clock_error_s| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        cooperative.advance_time(DAY_S);
        set_host(&cooperative, "Mill");
        cooperative.spread_updates();
        cooperative.office_clock_error_s.store(clock_error_s, Ordering::Relaxed);
        cooperative.restore_on_new_machine();
        set_host(&cooperative, "Inn");
        cooperative.office_clock_error_s.store(0, Ordering::Relaxed);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        close_period(&cooperative)
    });
    assert_eq!(control, [0, 300], "control");
    assert_eq!(payouts_minor, [0, 300], "the newer host has the sale");
}

#[test]
#[should_panic(expected = "the former host keeps the closed period")]
fn reassignment_that_no_phone_has_carried_moves_no_earnings_of_a_lost_close() {
    let [control, payouts_minor] = [true, false].map(|is_change_carried| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        for energy_wh in [10_000, 5_000] {
            close_period(&cooperative);
            cooperative.charge_car(0, 5, energy_wh);
            cooperative.spread_updates();
        }
        correct_host(&cooperative, "Inn");
        is_change_carried.then(|| cooperative.spread_updates());
        cooperative.advance_time(DAY_S);
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        correct_host(&cooperative, "Inn");
        cooperative.call(Resume::default());
        close_period(&cooperative)
    });
    assert_eq!(control, [300, 150], "control");
    assert_eq!(payouts_minor, [300, 150], "the former host keeps the closed period");
}

#[test]
#[should_panic(expected = "the balance has paid for both draws")]
fn draw_whose_record_stays_lost_is_paid_from_the_shared_balance() {
    let [control, balance_minor] = [false, true].map(|is_record_lost| {
        let mut cooperative = create_bakery([None, Some(0), Some(0)]);
        cooperative.back_up_office();
        for row in ["A,M0,4.00", "B,M0,4.00"] {
            cooperative.import_payments(row);
            collect_wh(&mut cooperative, 0);
        }
        is_record_lost.then(|| cooperative.clear_relay_cache(0));
        cooperative.restore_office("office", &["backup"]);
        cooperative.plug_in(0, 0, 15_000);
        cooperative.visit_office(0);
        cooperative.spread_updates();
        cooperative.import_payments("A,M0,4.00\nB,M0,4.00");
        cooperative.call(Resume { writes_off_unmatched: true });
        release_all_payments(&cooperative);
        get_account(&cooperative).balance_minor
    });
    assert_eq!(control, 0, "control");
    assert_eq!(balance_minor, 0, "the balance has paid for both draws");
}

#[test]
#[should_panic(expected = "the lower limit bounds the grant")]
fn changed_limit_of_a_phone_survives_a_restore_without_a_mirror() {
    let [control, amount_wh] = [true, false].map(|is_change_in_backup| {
        let mut cooperative = create_bakery([Some(4_000); 3]);
        cooperative.back_up_office();
        set_limit(&cooperative, 1, Some(1_000));
        is_change_in_backup.then(|| cooperative.back_up_office());
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        finish_restore(&cooperative);
        cooperative.advance_time(3 * DAY_S);
        cooperative.import_dated_payment("A,M0,300.00");
        collect_wh(&mut cooperative, 1)
    });
    assert_eq!(control, 25_000, "control");
    assert_eq!(amount_wh, 25_000, "the lower limit bounds the grant");
}

/// The unpaid refund of C makes the member's refunds exceed the lost transfer, which has refunded B.
#[test]
#[should_panic(expected = "the chargeback cancels the account's refund")]
fn chargeback_beside_a_lost_and_an_unpaid_refund_leaves_no_debt() {
    let [control, debt_minor] = [false, true].map(|has_unpaid_refund| {
        let mut cooperative = lose_refund();
        if has_unpaid_refund {
            cooperative.import_payments("C,M0,10.00");
            cooperative.call(RefundPayment { reference: "C".into() });
        }
        cooperative.call(RefundPayment { reference: "B".into() });
        cooperative.call(Block { member: "M0".into() });
        cooperative.spread_updates();
        cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
        cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
        cooperative.call(ChargeBack { reference: "A".into() });
        cooperative.get_balances_minor([Account::Chargebacks])
    });
    assert_eq!(control, [0], "control");
    assert_eq!(debt_minor, [0], "the chargeback cancels the account's refund");
}

#[test]
#[should_panic(expected = "the returned record raises the alarm")]
fn lost_host_change_of_release_0_4_0_raises_an_alarm_before_it_is_imported_again() {
    let [control, has_alarm] = [true, false].map(|is_imported_again| {
        let (mut cooperative, _) = crate::lost_host_changes::lose_legacy_host_change();
        cooperative.spread_updates();
        is_imported_again.then(|| crate::host_changes::set_host(&cooperative, "Inn"));
        cooperative.call(Resume::default());
        cooperative.spread_updates();
        crate::retirements::list_alarm_kinds(&cooperative).contains(&"doubtful_handover".into())
    });
    assert!(control, "control");
    assert!(has_alarm, "the returned record raises the alarm");
}

/// The treasurer releases the held payment. In the control, its first grant has returned by then.
#[test]
#[should_panic(expected = "the payment is granted once")]
fn payment_whose_grant_is_lost_without_a_mirror_is_not_granted_again() {
    let [control, credit_minor] = [true, false].map(|is_grant_returned| {
        let mut cooperative = deliver_after_backup();
        cooperative.restore_on_new_machine();
        is_grant_returned.then(|| return_grants(&mut cooperative));
        cooperative.import_payments("A,M0,4.00");
        finish_restore(&cooperative);
        _ = cooperative.try_collect(0, ChargerId(0));
        return_grants(&mut cooperative);
        cooperative.call(Resume::default());
        cooperative.get_balances_minor([Account::PrepaidCredit])
    });
    assert_eq!(control, [-400], "control");
    assert_eq!(credit_minor, [-400], "the payment is granted once");
}

#[test]
#[should_panic(expected = "the blocked phone buys nothing")]
fn block_survives_a_restore_without_a_mirror() {
    let [control, has_bought] = [true, false].map(|is_block_in_backup| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        cooperative.call(Block { member: "M0".into() });
        is_block_in_backup.then(|| cooperative.back_up_office());
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        finish_restore(&cooperative);
        cooperative.spread_updates();
        cooperative.plug_in(0, 5, 1_000).is_some()
    });
    assert!(!control, "control");
    assert!(!has_bought, "the blocked phone buys nothing");
}

#[test]
#[should_panic(expected = "the host has the new account")]
fn changed_bank_account_survives_a_restore_without_a_mirror() {
    let account: BankAccount =
        serde_json::from_value(json!({"iban": "CH5604835012345678009", "town": "Town"})).unwrap();
    let [control, is_current] = [true, false].map(|is_change_in_backup| {
        let mut cooperative = crate::lost_decisions::create_cooperative();
        cooperative.back_up_office();
        cooperative.call(SetBankAccount { holder: get_host(), account: account.clone() });
        is_change_in_backup.then(|| cooperative.back_up_office());
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        finish_restore(&cooperative);
        cooperative.call(FindBankAccount(get_host())).unwrap().iban == account.iban
    });
    assert!(control, "control");
    assert!(is_current, "the host has the new account");
}
