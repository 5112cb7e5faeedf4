//! Open bugs of restores. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::fs;

use cowbridge_office_service::accounts::Block;
use cowbridge_office_service::backup::SetMirror;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::restore::Resume;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::cooperative::Cooperative;
use crate::lost_decisions::collect_by_phone;

/// Backs up, and delivers M0's payment A of 4.00. Its grant reaches the chargers, and not M0's phone.
fn deliver_after_backup() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    cooperative.import_dated_payment("A,M0,4.00");
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
    cooperative.spread_updates();
    cooperative
}

#[test]
#[should_panic(expected = "the payment is not credited again")]
fn grant_that_returns_after_eight_days_is_not_signed_twice() {
    let [control, granted_wh] = [6, 8].map(|delay_days| {
        let mut cooperative = deliver_after_backup();
        cooperative.restore_office("office", &["backup"]);
        cooperative.import_payments("A,M0,4.00");
        cooperative.call(Resume::default());
        cooperative.advance_time(delay_days * DAY_S);
        collect_by_phone(&mut cooperative, 0);
        cooperative.spread_updates();
        cooperative.get_statement(0, None).balance.granted_wh
    });
    assert_eq!(control, 10_000, "control");
    assert_eq!(granted_wh, 10_000, "the payment is not credited again");
}

#[test]
#[should_panic(expected = "the blocked phone cannot pay")]
fn block_that_no_phone_has_carried_survives_a_restore() {
    let [control, is_sold] = [true, false].map(|is_block_carried| {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
        cooperative.spread_updates();
        cooperative.back_up_office();
        cooperative.call(Block { member: "M0".into() });
        if is_block_carried {
            cooperative.spread_updates();
        }
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        cooperative.spread_updates();
        cooperative.plug_in(0, 0, 1_000).is_some()
    });
    assert!(!control, "control");
    assert!(!is_sold, "the blocked phone cannot pay");
}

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
