//! The order of the answers to a wallet.

use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::retirement::{CancelRetirement, ScheduleRetirement};
use cowbridge_phone::PlanOutlook;
use cowbridge_protocol::{ChargerId, WalletUpdate};

use crate::cooperative::Cooperative;

const RETIRING: ChargerId = ChargerId(5);

fn fetch_answer(cooperative: &Cooperative) -> WalletUpdate {
    cooperative.call(RunDuties);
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
