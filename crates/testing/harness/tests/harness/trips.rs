//! What the wallet says about planned stops and usual chargers is what it does. Each driver starts with 50 kWh at each
//! of 4 chargers. A transfer arrives only when a test sends the courier, days later.

use cowbridge_harness::{Cooperative, OPENING_WH, derive_key};
use cowbridge_office::AllowanceIssuer;
use cowbridge_phone::PlanOutlook::{self, Expected, Funded, Late, Unfunded};
use cowbridge_phone::{BackupFile, Phone, PhoneError, PortableFile, Region};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::Refusal;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const DAY_S: i64 = 86_400;

pub fn plan_stop(cooperative: &mut Cooperative, charger: ChargerId, amount_wh: u32, day: i64) -> PlanOutlook {
    cooperative.phones[0].plan_stop(charger, amount_wh, Some(day * DAY_S), cooperative.time).unwrap()
}

fn list_outlooks(cooperative: &Cooperative) -> Vec<PlanOutlook> {
    cooperative.phones[0].list_plans(cooperative.time).iter().map(|plan| plan.outlook).collect()
}

pub fn visit_charger(cooperative: &mut Cooperative, charger: ChargerId) {
    assert!(cooperative.plug_in(DriverId(0), charger, 0, usize::MAX).outcome.is_synced);
}

pub fn sum_in_transit_wh(cooperative: &Cooperative, destination: ChargerId) -> u32 {
    let transits = cooperative.phones[0].get_balance(cooperative.time).in_transit;
    transits.iter().filter(|transit| transit.destination == destination).map(|transit| transit.amount_wh).sum()
}

pub fn deliver_transfers(cooperative: &mut Cooperative) {
    cooperative.time += 2 * DAY_S;
    cooperative.converge();
}

pub fn buy_energy_wh(cooperative: &mut Cooperative, charger: ChargerId, requested_wh: u32) -> u32 {
    cooperative.buy_energy(DriverId(0), charger, requested_wh).map_or(0, |receipt| receipt.terms.paid_wh)
}

/// Driver 0 comes to chargers 0 and 1 several times a day, and has no credit elsewhere.
pub fn create_commuter() -> Cooperative {
    let mut cooperative = Cooperative::default();
    for charger in ChargerId::range(0..4) {
        buy_energy_wh(&mut cooperative, charger, OPENING_WH);
    }
    cooperative.converge();
    for charger in ChargerId::range(0..4) {
        buy_energy_wh(&mut cooperative, charger, 4 * OPENING_WH);
    }
    let (time, phone) = (cooperative.time, &mut cooperative.phones[0]);
    phone.learn_history((0..60).map(|index| (time, ChargerId(index % 2), 8_000))).unwrap();
    phone.set_usual_chargers(&[ChargerId(0), ChargerId(1)]).unwrap();
    let mut request = phone.request_top_up(1, time);
    request.parts_wh = vec![(ChargerId(0), OPENING_WH), (ChargerId(1), OPENING_WH)];
    phone.apply_update(&cooperative.office.top_up(&request, "commuter", time).unwrap()).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    (0..8).for_each(|index| visit_charger(&mut cooperative, ChargerId(index % 4)));
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 100_000);
    cooperative
}

#[test]
fn purchase_ends_only_a_stop_whose_date_has_come() {
    let mut cooperative = Cooperative::default();
    plan_stop(&mut cooperative, ChargerId(1), 20_000, 8);
    plan_stop(&mut cooperative, ChargerId(1), 30_000, 10);
    assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(1), 25_000), 25_000);
    assert!(matches!(list_outlooks(&cooperative)[..], [Funded, Expected { .. }]));
    deliver_transfers(&mut cooperative);
    for (day, amount_wh, expected_outlooks) in [(8, 20_000, &[Funded][..]), (10, 30_000, &[])] {
        cooperative.time = day * DAY_S;
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(1), amount_wh), amount_wh);
        assert_eq!(list_outlooks(&cooperative), expected_outlooks);
    }
}

#[test]
fn refusal_ends_no_stop() {
    let mut cooperative = create_commuter();
    plan_stop(&mut cooperative, ChargerId(2), 20_000, 0);
    assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 20_000), 0);
    cooperative.top_up(DriverId(0), 20_000);
    assert_eq!(list_outlooks(&cooperative), [Funded]);
}

#[test]
fn credit_is_promised_to_one_stop_only() {
    for second_charger in [2, 3].map(ChargerId) {
        let mut cooperative = create_commuter();
        assert!(matches!(plan_stop(&mut cooperative, ChargerId(2), 70_000, 8), Expected { .. }));
        assert_eq!(plan_stop(&mut cooperative, second_charger, 70_000, 9), Unfunded { shortfall_wh: 40_000 });
        [0, 1].map(ChargerId).into_iter().for_each(|charger| visit_charger(&mut cooperative, charger));
        assert_eq!([2, 3].map(ChargerId).map(|charger| sum_in_transit_wh(&cooperative, charger)), [70_000, 0]);
        cooperative.top_up(DriverId(0), 40_000);
        let outlooks = list_outlooks(&cooperative);
        assert!(matches!(outlooks[..], [Expected { .. }, Expected { .. }]), "charger={second_charger}: {outlooks:?}");
    }
}

#[test]
fn credit_moves_after_a_delay_exactly_if_it_is_still_expected() {
    for (delay_day_count, expected_wh) in [(0, 40_000), (2, 40_000), (3, 0), (6, 0)] {
        let mut cooperative = create_commuter();
        plan_stop(&mut cooperative, ChargerId(2), 40_000, 7);
        cooperative.time += delay_day_count * DAY_S;
        assert_eq!(matches!(list_outlooks(&cooperative)[0], Late { .. }), expected_wh == 0, "{delay_day_count} days");
        visit_charger(&mut cooperative, ChargerId(0));
        assert_eq!(sum_in_transit_wh(&cooperative, ChargerId(2)), expected_wh, "{delay_day_count} days");
    }
}

#[test]
fn contact_without_a_purchase_at_any_charger_sends_the_credit() {
    for (charger, delay_day_count) in [(3, 0), (2, 0), (0, 0), (0, 5)] {
        let mut cooperative = create_commuter();
        plan_stop(&mut cooperative, ChargerId(2), 70_000, 13);
        cooperative.time += delay_day_count * DAY_S;
        visit_charger(&mut cooperative, ChargerId(charger));
        deliver_transfers(&mut cooperative);
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 99_000), 70_000, "charger={charger}");
    }
}

#[test]
fn overdue_credit_is_ready_only_once_a_charger_has_reported_that() {
    let mut cooperative = create_commuter();
    plan_stop(&mut cooperative, ChargerId(2), 40_000, 12);
    visit_charger(&mut cooperative, ChargerId(0));
    cooperative.time += 6 * DAY_S;
    assert!(matches!(list_outlooks(&cooperative)[..], [Expected { .. }]));
    deliver_transfers(&mut cooperative);
    visit_charger(&mut cooperative, ChargerId(0));
    assert_eq!(list_outlooks(&cooperative), [Funded]);
}

#[test]
fn overdue_credit_stays_in_transit_in_the_balance() {
    // A transfer from its source, and a request.
    for charger in [0, 3].map(ChargerId) {
        let mut cooperative = create_commuter();
        plan_stop(&mut cooperative, ChargerId(2), 40_000, 12);
        visit_charger(&mut cooperative, charger);
        cooperative.time += 7 * DAY_S;
        assert_eq!(get_available_wh(&cooperative, ChargerId(2)), 0, "charger={charger}");
        assert_eq!(sum_in_transit_wh(&cooperative, ChargerId(2)), 40_000, "charger={charger}");
        assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(2), 1_000), Err(Refusal::CreditInTransit));
    }
}

#[test]
fn final_transfer_that_its_destination_lacks_is_in_transit() {
    for is_purchase in [false, true] {
        let mut cooperative = create_commuter();
        plan_stop(&mut cooperative, ChargerId(2), 40_000, 12);
        visit_charger(&mut cooperative, ChargerId(0));
        cooperative.gossip_among(&[0, 1, 3].map(ChargerId));
        visit_charger(&mut cooperative, ChargerId(1));
        if is_purchase {
            assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(2), 1_000), Err(Refusal::CreditInTransit));
        } else {
            visit_charger(&mut cooperative, ChargerId(2));
        }
        assert_eq!(get_available_wh(&cooperative, ChargerId(2)), 0);
        assert_eq!(sum_in_transit_wh(&cooperative, ChargerId(2)), 40_000);
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 40_000), 40_000);
    }
}

#[test]
fn grant_that_its_charger_lacks_is_in_transit() {
    let mut cooperative = create_commuter();
    let mut request = cooperative.phones[0].request_top_up(1, cooperative.time);
    request.parts_wh = vec![(ChargerId(2), 30_000)];
    cooperative.office.top_up(&request, "standing order", cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(ChargerId(0));
    visit_charger(&mut cooperative, ChargerId(0));
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(2), 1_000), Err(Refusal::CreditInTransit));
    assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 30_000), 30_000);
}

#[test]
fn lagging_charger_does_not_make_a_transfer_count_twice() {
    let mut cooperative = Cooperative::default();
    plan_stop(&mut cooperative, ChargerId(1), 80_000, 6);
    buy_energy_wh(&mut cooperative, ChargerId(0), 10_000);
    cooperative.time += 5 * DAY_S;
    cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(1), 60_000), 60_000);
    visit_charger(&mut cooperative, ChargerId(3));
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 130_000);
}

#[test]
fn abandoned_request_that_is_executed_late_stays_in_the_balance() {
    let mut cooperative = create_commuter();
    plan_stop(&mut cooperative, ChargerId(2), 30_000, 12);
    visit_charger(&mut cooperative, ChargerId(3));
    cooperative.phones[0].cancel_plan(ChargerId(2)).unwrap();
    cooperative.time += 7 * DAY_S;
    visit_charger(&mut cooperative, ChargerId(0));
    assert_eq!(sum_in_transit_wh(&cooperative, ChargerId(2)), 0);
    deliver_late_requests(&mut cooperative);
    // Another driver's purchase takes in both transfers, whichever charger was the source.
    for (source, amount_wh) in [(0, 70_000), (1, 90_000)] {
        cooperative.phones[2].plan_stop(ChargerId(2), amount_wh, None, cooperative.time).unwrap();
        cooperative.plug_in(DriverId(2), ChargerId(source), 0, usize::MAX);
    }
    cooperative.converge();
    cooperative.buy_energy(DriverId(2), ChargerId(2), 90_000).unwrap();
    cooperative.converge();
    visit_charger(&mut cooperative, ChargerId(0));
    assert_eq!(get_available_wh(&cooperative, ChargerId(2)), 30_000);
}

#[test]
fn idle_days_do_not_make_a_stop_late() {
    let mut cooperative = Cooperative::default();
    buy_energy_wh(&mut cooperative, ChargerId(0), 1_000);
    cooperative.converge();
    cooperative.time += 6 * DAY_S;
    assert!(matches!(plan_stop(&mut cooperative, ChargerId(1), 80_000, 16), Expected { .. }));
}

#[test]
fn credit_that_a_debt_has_used_up_funds_no_stop() {
    let mut cooperative = create_commuter();
    let caps_wh = ChargerId::range(0..4).map(|charger| (charger, 150_000)).collect();
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 100_000, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 60_000), 60_000);
    assert_eq!(plan_stop(&mut cooperative, ChargerId(0), 30_000, 1), Funded);
    assert_eq!(plan_stop(&mut cooperative, ChargerId(1), 30_000, 2), Unfunded { shortfall_wh: 20_000 });
}

#[test]
fn credit_follows_a_change_of_the_usual_chargers() {
    for charger in ChargerId::range(0..4) {
        let mut cooperative = create_commuter();
        cooperative.phones[0].set_usual_chargers(&[ChargerId(2)]).unwrap();
        visit_charger(&mut cooperative, charger);
        deliver_transfers(&mut cooperative);
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 100_000), 100_000, "charger={charger}");
    }
}

#[test]
fn added_usual_charger_gets_a_share_once() {
    let mut cooperative = create_commuter();
    cooperative.phones[0].set_usual_chargers(&[0, 1, 2].map(ChargerId)).unwrap();
    visit_charger(&mut cooperative, ChargerId(0));
    let share_wh = sum_in_transit_wh(&cooperative, ChargerId(2));
    assert!((8_000..34_000).contains(&share_wh), "share_wh={share_wh}");
    deliver_transfers(&mut cooperative);
    ChargerId::range(0..4).for_each(|charger| visit_charger(&mut cooperative, charger));
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).in_transit, []);
}

#[test]
fn removed_charger_gets_no_top_up_until_the_driver_returns() {
    let mut cooperative = create_commuter();
    cooperative.phones[0].set_usual_chargers(&[ChargerId(0), ChargerId(2)]).unwrap();
    let has_part = |cooperative: &Cooperative| {
        cooperative.phones[0]
            .request_top_up(400_000, cooperative.time)
            .parts_wh
            .iter()
            .any(|part| part.0 == ChargerId(1))
    };
    assert!(!has_part(&cooperative));
    assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(1), 10_000), 10_000);
    assert!(!has_part(&cooperative));
    deliver_transfers(&mut cooperative);
    assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(1), 10_000), 0);
    assert!(has_part(&cooperative));
}

#[test]
fn stop_beyond_the_limit_is_refused_and_displaces_none() {
    let mut cooperative = Cooperative::default();
    (0..16).for_each(|day| _ = plan_stop(&mut cooperative, ChargerId(1), 1_000, day));
    let error = cooperative.phones[0].plan_stop(ChargerId(2), 1_000, Some(DAY_S), 0).err();
    assert!(matches!(error, Some(PhoneError::TooManyPlans(16))), "{error:?}");
    assert!(cooperative.phones[0].cancel_stop(ChargerId(1), Some(0)).unwrap());
    assert_eq!(list_outlooks(&cooperative), [Funded; 15]);
}

#[test]
fn every_promise_about_random_stops_is_kept() {
    for seed in 0..40 {
        let (mut cooperative, mut rng) = (Cooperative::default(), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..rng.random_range(1..5) {
            let (charger, amount_wh) = (ChargerId(rng.random_range(0..4)), rng.random_range(1..110_000));
            plan_stop(&mut cooperative, charger, amount_wh, rng.random_range(5..14));
        }
        cooperative.time += rng.random_range(0..3) * DAY_S;
        let stops = cooperative.phones[0].list_plans(cooperative.time);
        let sources = stops.iter().filter_map(|stop| stop.required_source);
        [ChargerId(rng.random_range(0..4))]
            .into_iter()
            .chain(sources)
            .for_each(|it| visit_charger(&mut cooperative, it));
        for charger in ChargerId::range(0..4) {
            let unsent_wh: u32 = stops.iter().filter(|stop| stop.charger == charger).map(|stop| stop.unsent_wh).sum();
            assert_eq!(sum_in_transit_wh(&cooperative, charger), unsent_wh, "seed={seed}: {stops:?}");
        }
        deliver_transfers(&mut cooperative);
        ChargerId::range(0..4).for_each(|charger| visit_charger(&mut cooperative, charger));
        let available = cooperative.phones[0].get_balance(cooperative.time).available;
        for charger in ChargerId::range(0..4) {
            let promised =
                stops.iter().filter(|it| it.charger == charger && matches!(it.outlook, Funded | Expected { .. }));
            let held_wh = available.iter().find(|credit| credit.charger == charger).map_or(0, |it| it.amount_wh);
            assert!(
                promised.map(|stop| stop.amount_wh).sum::<u32>() <= held_wh,
                "seed={seed}: {stops:?} {available:?}"
            );
        }
    }
}

/// Release 0.2.0 wrote the backup after `phone init --usual-chargers Quarry,Sawmill` and
/// `phone plan Quarry --kwh 5 --date 2027-01-18`.
#[test]
fn wallet_of_version_2_keeps_its_stops_and_usual_chargers() {
    assert_restored_stops(include_bytes!("wallet-0.2.0.backup"));
}

/// Release 0.3.0 wrote the backup after it had restored that of 0.2.0.
#[test]
fn wallet_of_version_3_keeps_its_stops_and_usual_chargers() {
    assert_restored_stops(include_bytes!("wallet-0.3.0.backup"));
}

fn assert_restored_stops(backup: &[u8]) {
    let (backup, stop_time) = (BackupFile::decode_file(backup).unwrap(), 1_800_230_400);
    let region = Region::new(backup.roster.build_directory().unwrap());
    let mut phone = Phone::create(region, derive_key("restored", 0), Box::new(MemoryDisk::new())).unwrap();
    phone.restore_wallet(&backup.wallet).unwrap();
    let chargers = ["Quarry", "Sawmill"].map(|name| phone.get_directory().find_charger(name).unwrap());
    assert_eq!(phone.get_usual_chargers(), chargers);
    let stops = phone.list_plans(stop_time - DAY_S).into_iter().map(|it| (it.charger, it.amount_wh, it.stop_time));
    assert_eq!(Vec::from_iter(stops), [(chargers[0], 5_000, Some(stop_time))]);
}

/// A request that arrives after 3 days waits for any driver's purchase at its source.
pub fn deliver_late_requests(cooperative: &mut Cooperative) {
    cooperative.converge();
    ChargerId::range(0..4).for_each(|charger| _ = cooperative.buy_energy(DriverId(1), charger, 100).unwrap());
    cooperative.converge();
}

pub fn get_available_wh(cooperative: &Cooperative, charger: ChargerId) -> u32 {
    let available = cooperative.phones[0].get_balance(cooperative.time).available;
    available.iter().find(|credit| credit.charger == charger).map_or(0, |credit| credit.amount_wh)
}

#[test]
fn daily_contacts_during_an_overdue_transfer_send_the_credit_once() {
    // On the last route, charger 0 funds the stop once the request to charger 1 is overdue.
    for route in [[0, 0], [0, 1], [3, 3], [2, 2], [3, 0]] {
        let mut cooperative = create_commuter();
        plan_stop(&mut cooperative, ChargerId(2), 30_000, 13);
        for day in 0..11 {
            visit_charger(&mut cooperative, ChargerId(route[day % 2]));
            let total_wh = cooperative.phones[0].get_balance(cooperative.time).get_total_wh();
            assert_eq!(total_wh, 100_000, "route={route:?}, day={day}");
            cooperative.time += DAY_S;
        }
        deliver_late_requests(&mut cooperative);
        assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 99_000), 30_000, "route={route:?}");
    }
}

/// An open bug: to the wallet, this source looks like one that never got the request. See
/// `journal/decisions/credit/withdrawn-requests.md`.
#[test]
#[should_panic(expected = "the credit moves once")]
fn source_that_executes_a_request_and_is_cut_off_causes_no_second_transfer() {
    let [control_wh, moved_wh] = [false, true].map(|is_executed| {
        let mut cooperative = create_commuter();
        plan_stop(&mut cooperative, ChargerId(2), 30_000, 13);
        visit_charger(&mut cooperative, ChargerId(3));
        if is_executed {
            [3, 1].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(ChargerId(charger)));
            cooperative.replace_courier();
        }
        for day in 1..11 {
            cooperative.time += DAY_S;
            visit_charger(&mut cooperative, ChargerId([3, 0][day % 2]));
        }
        deliver_late_requests(&mut cooperative);
        buy_energy_wh(&mut cooperative, ChargerId(2), 99_000)
    });
    assert_eq!(control_wh, 30_000, "control");
    assert_eq!(moved_wh, 30_000, "the credit moves once");
}

#[test]
fn stop_stays_funded_while_the_driver_commutes_and_changes_usual_chargers() {
    for seed in 0..24 {
        let (mut cooperative, mut rng) = (create_commuter(), ChaCha8Rng::seed_from_u64(seed));
        let (stop_charger, stop_wh) = (ChargerId(rng.random_range(0..4)), rng.random_range(1..60_000));
        plan_stop(&mut cooperative, stop_charger, stop_wh, 13);
        let (mut total_wh, mut usual_charger) = (100_000, ChargerId(0));
        for day in 0..13 {
            if day == 0 || day < 6 && rng.random_bool(0.4) {
                usual_charger = ChargerId((stop_charger.0 + rng.random_range(1..4)) % 4);
                cooperative.phones[0].set_usual_chargers(&[usual_charger]).unwrap();
            }
            match get_available_wh(&cooperative, usual_charger) {
                1_000.. => total_wh -= buy_energy_wh(&mut cooperative, usual_charger, 1_000),
                _ => visit_charger(&mut cooperative, usual_charger),
            }
            let context = format!("seed={seed}, day={day}: {:?}", cooperative.phones[0].list_plans(cooperative.time));
            assert!(matches!(list_outlooks(&cooperative)[..], [Funded | Expected { .. }]), "{context}");
            let balance = cooperative.phones[0].get_balance(cooperative.time);
            assert_eq!(balance.get_total_wh(), i64::from(total_wh), "{context}");
            cooperative.time += DAY_S;
            if day % 3 == 2 {
                deliver_late_requests(&mut cooperative);
                visit_charger(&mut cooperative, ChargerId((usual_charger.0 + 1) % 4));
            }
        }
        let usual_wh = get_available_wh(&cooperative, usual_charger);
        assert!(usual_wh >= (total_wh - stop_wh) / 4, "seed={seed}: usual_wh={usual_wh}");
        assert_eq!(buy_energy_wh(&mut cooperative, stop_charger, stop_wh), stop_wh, "seed={seed}");
    }
}

#[test]
fn contact_that_is_cut_anywhere_sends_the_credit_once() {
    for (cut_charger, next_charger) in [(0, 0), (0, 1), (3, 3), (3, 1), (2, 3)] {
        for max_bytes in (200..).step_by(40) {
            let mut cooperative = create_commuter();
            plan_stop(&mut cooperative, ChargerId(2), 20_000, 13);
            let outcome = cooperative.plug_in(DriverId(0), ChargerId(cut_charger), 0, max_bytes).outcome;
            visit_charger(&mut cooperative, ChargerId(next_charger));
            deliver_transfers(&mut cooperative);
            let context = format!("cut_charger={cut_charger}, next_charger={next_charger}, max_bytes={max_bytes}");
            assert_eq!(buy_energy_wh(&mut cooperative, ChargerId(2), 99_000), 20_000, "{context}");
            if outcome.has_report {
                break;
            }
        }
    }
}

#[test]
fn cut_purchase_from_a_transfer_that_has_just_arrived_lowers_the_balance() {
    let buy_until = |byte_limit| {
        let mut cooperative = Cooperative::default();
        plan_stop(&mut cooperative, ChargerId(1), 80_000, 10);
        visit_charger(&mut cooperative, ChargerId(0));
        deliver_transfers(&mut cooperative);
        let outcome = cooperative.plug_in(DriverId(0), ChargerId(1), 70_000, byte_limit).outcome;
        outcome.sale.map(|sale| (cooperative, sale.unwrap().terms.paid_wh, outcome.has_report))
    };
    let (cooperative, paid_wh, has_report) = (0..).step_by(50).find_map(buy_until).unwrap();
    assert_eq!((paid_wh, has_report), (70_000, false));
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 130_000);
}
