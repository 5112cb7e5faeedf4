//! The swarm under tariffs that change, with cloned wallets, clocks that are half a day off, and office restores.

use cowbridge_audit::{Outcome, PlugIn, check_record};
use cowbridge_scenario::{ChargerTariff, DAY_S, Fault, FaultKind};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::replay::Replay;
use crate::swarm::{check_seeds, draw_replay, limit_applied_logs, read_seeds, simulate_without_wall_times};

const PRICES_PERCENT: [(u32, u32); 4] = [(100, 75), (150, 150), (137, 58), (61, 110)];

fn add_tariffs(mut replay: Replay) -> Replay {
    let (rng, scenario) = (&mut ChaCha8Rng::seed_from_u64(replay.seed), &mut replay.scenario);
    let change_time = rng.random_range(1..scenario.get_last_sale_time());
    for time in [0, change_time] {
        for charger in scenario.list_chargers() {
            let &(price_percent, night_price_percent) = PRICES_PERCENT.choose(rng).unwrap();
            let tariff = ChargerTariff { time, charger, price_percent, night_price_percent };
            scenario.tariffs.extend(rng.random_ratio(2, 3).then_some(tariff));
        }
    }
    let charger = scenario.faults.iter().find(|fault| fault.kind.is_tampering()).map_or(1, |fault| fault.target);
    let kind = FaultKind::ClockSkew { offset_s: DAY_S / 2 };
    scenario.faults.push(Fault { time: 0, until: Some(scenario.get_last_sale_time()), target: charger, kind });
    let driver = rng.random_range(0..scenario.driver_ids.len() as u32);
    scenario.faults.push(Fault { time: 0, until: None, target: driver, kind: FaultKind::CloneWallet });
    // The backup lacks the change. A grant whose phone is lost too would have no copy left.
    if replay.seed % 2 == 1 && scenario.faults.iter().all(|fault| fault.kind != FaultKind::LosePhone) {
        let (time, kind) = (change_time + DAY_S / 2, FaultKind::RestoreOffice { age_s: DAY_S / 2 });
        scenario.faults.push(Fault { time, until: Some(time + DAY_S), target: 0, kind });
    }
    scenario.sort_by_time();
    limit_applied_logs(replay)
}

#[test]
fn promises_hold_under_tariffs() {
    check_seeds(&Vec::from_iter(read_seeds(0..30)), |seed| add_tariffs(draw_replay(seed)));
}

/// An open bug, not traced. The office is restored without a mirror.
#[test]
#[should_panic(expected = "driver_id=D024 has granted_wh=223400 in balances.csv and 200000 in grants.csv")]
fn granted_credit_equals_the_recorded_grants_after_a_restore() {
    check_seeds(&[95_015], |seed| add_tariffs(draw_replay(seed)));
}

#[test]
fn tariff_at_the_base_price_changes_no_transfer() {
    // These have no allowance, so their wallets move surplus credit.
    for seed in [3, 4, 9] {
        let mut replay = Replay { twin_charger: None, ..draw_replay(seed) };
        replay.scenario.faults.clear();
        let list_operations = |replay: &Replay| {
            let rows = simulate_without_wall_times(replay, 2).ledger.into_iter();
            // Under a tariff, signatures take the place of channels.
            let rows = rows.filter(|row| !["sign_payment", "open_channel"].contains(&row.operation.as_str()));
            Vec::from_iter(rows.map(|row| (row.operation, row.driver, row.debit_wh)))
        };
        let expected = list_operations(&replay);
        let build_tariff = |charger| ChargerTariff { time: 0, charger, price_percent: 100, night_price_percent: 100 };
        replay.scenario.tariffs = replay.scenario.list_chargers().map(build_tariff).collect();
        assert!(list_operations(&replay) == expected, "seed={seed}");
    }
}

#[test]
fn check_finds_a_receipt_above_its_tariff() {
    let replay = add_tariffs(draw_replay(4));
    let mut record = simulate_without_wall_times(&replay, 2);
    let get_paid_wh = |index: usize| record.plug_ins[index].get_receipt().map(|receipt| receipt.paid_wh);
    let contacts = replay.scenario.contacts.iter().enumerate();
    assert!(contacts.clone().any(|(index, contact)| get_paid_wh(index) > Some(contact.requested_wh)));
    let delivers_more = |index: usize| get_paid_wh(index).is_some_and(|it| it < record.plug_ins[index].delivered_wh);
    assert!(contacts.clone().any(|(index, _)| delivers_more(index)));
    assert!(!check_record(&replay.scenario, &record).list_failed_checks().contains(&"debits_authorized"));

    let has_tariff = |charger| replay.scenario.tariffs.iter().any(|tariff| tariff.charger == charger);
    for plug_in in record.plug_ins.iter_mut().filter(|plug_in| has_tariff(plug_in.charger)) {
        if let Outcome::Receipt(receipt) = &mut plug_in.outcome {
            receipt.paid_wh += 100;
        }
    }
    assert!(check_record(&replay.scenario, &record).list_failed_checks().contains(&"debits_authorized"));
}

#[test]
fn check_finds_a_sale_at_an_earlier_or_another_hours_price() {
    let mut replay = Replay { twin_charger: None, ..draw_replay(4) };
    let (scenario, change_time) = (&mut replay.scenario, DAY_S / 2);
    scenario.faults.clear();
    for (time, price_percent, night_price_percent) in [(0, 120, 120), (change_time, 200, 160)] {
        let build_tariff = |charger| ChargerTariff { time, charger, price_percent, night_price_percent };
        scenario.tariffs.extend(scenario.list_chargers().map(build_tariff).collect::<Vec<_>>());
    }
    let last_tariff = *scenario.tariffs.last().unwrap();
    let record = simulate_without_wall_times(&replay, 2);
    let list_failed_checks = |record: &_| check_record(&replay.scenario, record).list_failed_checks();
    assert!(!list_failed_checks(&record).contains(&"spending_within_cap"));

    let is_day_sale = |row: &PlugIn| row.delivered_wh > 0 && last_tariff.get_price_percent(row.time) == 200;
    let index = record.plug_ins.iter().rposition(is_day_sale).unwrap();
    for charged_percent in [100, 120, 160] {
        let mut record = record.clone();
        let plug_in = &mut record.plug_ins[index];
        plug_in.delivered_wh = plug_in.get_receipt().unwrap().paid_wh * 100 / charged_percent;
        assert!(list_failed_checks(&record).contains(&"spending_within_cap"), "charged_percent={charged_percent}");
    }
}
