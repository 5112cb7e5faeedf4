//! Credit for a driver who never reaches the office.

use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_phone::{TripNeed, TripNeeds};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{Bank, PrepaidCredit, UncollectedCredit};
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_file};

#[test]
fn driver_with_a_standing_order_charges_for_three_months_without_the_office() {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    for day in 0..92 {
        if day % 30 == 0 {
            let text = format!("transaction_id,reference,member_id,amount\nT{day},STANDING ORDER,M0,180.00");
            cooperative.call(ImportPayments(build_file(&text)));
        }
        // The first grant is signed on day 1, and carried on day 2. From day 20 on, the driver also uses C1.
        let mut remaining_wh = if day > 2 { 10_000 } else { 0 };
        for charger in if day >= 20 && day % 3 == 0 { [1, 0] } else { [0, 1] } {
            if remaining_wh > 0
                && let Some(terms) = cooperative.plug_in(0, charger, remaining_wh)
            {
                cooperative.close_session(charger, terms.sequence, terms.paid_wh);
                remaining_wh -= terms.paid_wh;
            }
        }
        assert_eq!(remaining_wh, 0, "day={day}");
        assert_eq!(cooperative.spread_updates().failures, []);
        cooperative.advance_time(DAY_S);
    }
    assert_eq!(
        cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit]),
        [72_000, 0, 89 * 400 - 72_000]
    );
}

#[test]
fn deliveries_serve_each_current_trip_need_once() {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let (time, key) = (cooperative.advance_time(0), cooperative.phones[0].get_public_key());
    let build_need = |(charger, expiry_time)| TripNeed { charger: ChargerId(charger), amount_wh: 30_000, expiry_time };
    let needs = [(3, time), (u32::MAX, i64::MAX), (4, time + DAY_S)].map(build_need).into();
    let request = TripNeeds { challenge: Vec::new(), key, needs };
    assert!(cooperative.service.as_ref().unwrap().store_trip_needs(request).unwrap());
    // Each payment buys 20 kWh.
    for (index, expected_wh) in [[0, 0, 20_000], [10_000, 0, 30_000], [30_000, 0, 30_000]].into_iter().enumerate() {
        let text = format!("transaction_id,reference,member_id,amount\nT{index},TRIP,M0,8.00");
        cooperative.call(ImportPayments(build_file(&text)));
        assert_eq!(cooperative.call(DeliverPayments).amount_wh, 20_000);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        let available = cooperative.phones[0].get_balance(time).available;
        let get_credit_wh = |charger| available.iter().find(|it| it.charger.0 == charger).map_or(0, |it| it.amount_wh);
        assert_eq!([0, 3, 4].map(get_credit_wh), expected_wh);
    }
}

#[test]
fn delivery_serves_the_trip_need_of_a_replaced_charger_at_its_successor() {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let (time, key) = (cooperative.advance_time(0), cooperative.phones[0].get_public_key());
    let needs = vec![TripNeed { charger: ChargerId(5), amount_wh: 30_000, expiry_time: time + DAY_S }];
    let request = TripNeeds { challenge: Vec::new(), key, needs };
    assert!(cooperative.service.as_ref().unwrap().store_trip_needs(request).unwrap());
    let (charger, request) = ("C5".into(), cooperative.build_enrollment("C5-2", "machine").request);
    cooperative.call(ReplaceCharger { charger, successor: None, request, grace_days: 30, is_only_office: true });
    cooperative.call(ImportPayments(build_file("transaction_id,reference,member_id,amount\nT0,TRIP,M0,8.00")));
    cooperative.call(DeliverPayments);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let phone = &cooperative.phones[0];
    let successor = phone.get_directory().list_successors(ChargerId(5)).next().unwrap();
    let credits = phone.get_balance(time).available.into_iter().map(|credit| (credit.charger, credit.amount_wh));
    assert_eq!(Vec::from_iter(credits), [(successor, 20_000)]);
}
