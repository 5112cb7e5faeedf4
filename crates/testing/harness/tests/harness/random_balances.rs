//! After any history of purchases, transfers, advances, cut links and lost phones, a wallet agrees with the office.

use std::collections::BTreeMap;

use cowbridge_harness::{Cooperative, DRIVER_COUNT};
use cowbridge_office::{AccountKeys, AllowanceIssuer, Balances, Settlements};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::MemoryDisk;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SEED_COUNT: u64 = 24;
/// A settlement to a charger where the driver has an opening balance and no top-up; a lost receipt at a charger where
/// the driver has neither credit nor debt.
const REGRESSION_SEEDS: [u64; 2] = [85, 175];
const STEP_COUNT: u32 = 120;

pub fn run_step(cooperative: &mut Cooperative, backups: &mut [Vec<u8>], step: u32, rng: &mut impl Rng) {
    let charger_count = cooperative.machines.len() as u32;
    let (driver, charger) =
        (DriverId(rng.random_range(0..DRIVER_COUNT)), ChargerId(rng.random_range(0..charger_count)));
    let (index, amount_wh) = (driver.to_index(), rng.random_range(1..60_000));
    let empty_phone = cooperative.founding.create_phone(DriverId(100 + step), &MemoryDisk::new());
    cooperative.time += rng.random_range(0..40_000);
    let time = cooperative.time;
    match rng.random_range(0..24) {
        0..6 => _ = cooperative.plug_in(driver, charger, amount_wh, usize::MAX),
        6..8 => _ = cooperative.plug_in(driver, charger, amount_wh, rng.random_range(300..2_000)),
        8..10 => _ = cooperative.plug_in(driver, charger, 0, usize::MAX),
        10..14 => {
            let charger = &mut cooperative.machines[charger].charger;
            for session in Vec::from_iter(charger.list_open_sessions().copied()) {
                charger.close_session(session.sequence, amount_wh, time).unwrap();
            }
        }
        14..16 => {
            let log = cooperative.phones[index].get_directory().find_current_log(charger);
            cooperative.phones[index].plan_stop(log, amount_wh, None, time).unwrap();
        }
        16 => cooperative.top_up(driver, amount_wh),
        17 => {
            // The answer never reaches the phone.
            let request = cooperative.phones[index].request_top_up(amount_wh, time);
            cooperative.office.top_up(&request, &format!("step {step}"), time).unwrap();
        }
        18 => backups[index] = cooperative.phones[index].back_up_wallet(),
        19 => {
            cooperative.phones[index] = empty_phone;
            cooperative.phones[index].restore_wallet(&backups[index]).unwrap();
        }
        20 => {
            let update = AccountKeys::new(&mut cooperative.office)
                .replace_key(driver, empty_phone.get_public_key(), time)
                .unwrap();
            cooperative.phones[index] = empty_phone;
            cooperative.phones[index].apply_update(&update).unwrap();
            backups[index] = cooperative.phones[index].back_up_wallet();
        }
        _ => {
            ChargerId::range(0..charger_count).for_each(|charger| _ = cooperative.run_relay_contact(charger));
            cooperative.send_courier_to_office();
            Settlements::new(&mut cooperative.office).settle_advances(time).unwrap();
        }
    }
}

#[test]
fn wallet_agrees_with_the_office_after_a_random_history() {
    for seed in (0..SEED_COUNT).chain(REGRESSION_SEEDS) {
        let (mut cooperative, mut rng) = (Cooperative::default(), ChaCha8Rng::seed_from_u64(seed));
        if seed % 3 > 0 {
            let caps_wh = BTreeMap::from_iter(ChargerId::range(0..4).map(|charger| (charger, 150_000)));
            AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 60_000, 0).unwrap();
            Settlements::new(&mut cooperative.office)
                .set_reserve_percent(if seed % 3 == 2 { 30 } else { 0 }, 0)
                .unwrap();
        }
        let mut backups = Vec::from_iter(cooperative.phones.iter().map(|phone| phone.back_up_wallet()));
        (0..STEP_COUNT).for_each(|step| run_step(&mut cooperative, &mut backups, step, &mut rng));
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&[0, 1, 2, 3].map(ChargerId));
        for driver in 0..DRIVER_COUNT {
            ChargerId::range(0..4)
                .for_each(|charger| _ = cooperative.phones[driver as usize].cancel_plan(charger).unwrap());
        }
        cooperative.converge();
        cooperative.send_courier_to_office();
        assert!(
            Balances::new(&mut cooperative.office).list_balances().unwrap().iter().all(|balance| balance.is_balanced()),
            "seed={seed}"
        );
        for driver in DriverId::range(0..DRIVER_COUNT) {
            // One report is enough. The wallet asks only chargers where it has business.
            ChargerId::range(0..4)
                .find(|&charger| cooperative.plug_in(driver, charger, 0, usize::MAX).outcome.has_report);
            let balance = cooperative.phones[driver].get_balance(cooperative.time);
            let expected_wh = Balances::new(&mut cooperative.office).sum_usable_wh(driver).unwrap();
            assert_eq!(balance.get_total_wh(), expected_wh, "seed={seed}, driver={driver}: {balance:?}");
        }
    }
}
