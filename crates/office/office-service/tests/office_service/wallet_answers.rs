//! The order of the answers to a wallet.

use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::retirement::{CancelRetirement, ScheduleRetirement};
use cowbridge_phone::PlanOutlook;
use cowbridge_protocol::{ChargerId, WalletUpdate};

use crate::cooperative::{Cooperative, copy_directory};

const RETIRING: ChargerId = ChargerId(5);

/// Runs no duty, so that no announcement of a retirement orders the answers by their last record.
fn fetch_answer(cooperative: &Cooperative) -> WalletUpdate {
    let request = cooperative.build_request(0, &[]).top_up;
    cooperative.service.as_ref().unwrap().find_wallet_update(&request).unwrap().unwrap()
}

#[test]
fn newest_answer_names_the_retiring_chargers_in_any_order_of_arrival() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "R1", "20.00");
    let first = fetch_answer(&cooperative);
    cooperative.call(ScheduleRetirement { charger: "C5".into(), cause: RetirementCause::Destroyed, grace_days: 30 });
    let second = fetch_answer(&cooperative);
    cooperative.restart_office();
    cooperative.call(CancelRetirement { charger: "C5".into() });
    let third = fetch_answer(&cooperative);
    let time = cooperative.advance_time(0);
    let phone = &mut cooperative.phones[0];
    let blocked_states = [&second, &first, &third, &second].map(|answer| {
        phone.apply_update(answer).unwrap();
        phone.plan_stop(RETIRING, 1_000, None, time).unwrap() == PlanOutlook::Blocked
    });
    assert_eq!(blocked_states, [true, true, false, false]);
}

#[test]
fn answer_after_a_restore_or_a_rollback_names_the_retiring_chargers() {
    // (whether the office knows of the restore, the seconds between the two answers)
    for (is_restore, elapsed_s) in [(true, 0), (true, 60), (false, 60)] {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "R1", "20.00");
        cooperative.back_up_office();
        cooperative.service = None;
        copy_directory(&cooperative.get_path("office"), &cooperative.get_path("snapshot"));
        cooperative.restart_office();
        (0..40).for_each(|_| _ = cooperative.call(RunDuties));
        let lost_answer = fetch_answer(&cooperative);
        let time = cooperative.advance_time(elapsed_s);
        if is_restore {
            cooperative.restore_office("office", &["backup"]);
        } else {
            cooperative.service = None;
            std::fs::remove_dir_all(cooperative.get_path("office")).unwrap();
            copy_directory(&cooperative.get_path("snapshot"), &cooperative.get_path("office"));
            cooperative.restart_office();
        }
        let cause = RetirementCause::Destroyed;
        cooperative.call(ScheduleRetirement { charger: "C5".into(), cause, grace_days: 30 });
        let answer = fetch_answer(&cooperative);
        let [lost_end, record_end] = [&lost_answer, &answer].map(|it| it.summary.as_ref().unwrap().record_end);
        assert_eq!(lost_end, record_end);
        let phone = &mut cooperative.phones[0];
        let mut is_blocked_after = |answer| {
            phone.apply_update(answer).unwrap();
            phone.plan_stop(RETIRING, 1_000, None, time).unwrap() == PlanOutlook::Blocked
        };
        assert!(!is_blocked_after(&lost_answer));
        assert!(is_blocked_after(&answer), "is_restore={is_restore}, elapsed_s={elapsed_s}");
        assert!(!is_restore || is_blocked_after(&lost_answer), "elapsed_s={elapsed_s}");
    }
}

#[test]
fn successor_of_a_cancelled_replacement_gets_no_credit_until_it_runs() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "R1", "20.00");
    let index = cooperative.chargers.len();
    let (machine, successor) = (format!("C{index}"), ChargerId(index as u32));
    let (charger, request) = ("C5".into(), cooperative.build_enrollment("C5-2", &machine).request);
    let replacement =
        cooperative.call(ReplaceCharger { charger, successor: None, request, grace_days: 30, is_only_office: true });
    let is_requested = |cooperative: &mut Cooperative| {
        let (answer, time) = (fetch_answer(cooperative), cooperative.advance_time(0));
        let phone = &mut cooperative.phones[0];
        phone.apply_update(&answer).unwrap();
        phone.set_usual_chargers(&[successor]).unwrap();
        phone.request_top_up(50_000, time).parts_wh.iter().any(|&(charger, _)| charger == successor)
    };
    assert!(is_requested(&mut cooperative), "control");
    cooperative.buy_credit(0, successor, "R2", "1.00");
    cooperative.call(CancelRetirement { charger: "C5".into() });
    assert!(!is_requested(&mut cooperative), "the successor is abandoned");
    cooperative.install_issued_key(&replacement.issued.unwrap(), &machine);
    cooperative.install_charger(index);
    cooperative.spread_updates_among(0..index + 1);
    cooperative.charge_car(0, index, 1_000);
    cooperative.spread_updates_among(0..index + 1);
    assert!(is_requested(&mut cooperative), "the successor runs");
}
