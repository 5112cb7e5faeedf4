//! Chargers that change the states of their valleys at random report what a charger that applies everything reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, DRIVER_COUNT, Founding, run_seeds};
use cowbridge_node::{AccountReporter, Node, ValleyState};
use cowbridge_office::{AllowanceIssuer, Balances, Settlements};
use cowbridge_protocol::{ChargerId, DriverId, EntryId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random_balances::run_step;

/// The first four chargers validate all valleys.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 1, 1, 1]));
const FOLLOWERS: [ChargerId; 3] = [ChargerId(4), ChargerId(5), ChargerId(6)];
const CHARGER_COUNT: u32 = 7;

/// Returns the number of followed logs that it has compared.
fn compare_reports(follower: &Node, reference: &Node, driver: DriverId, seed: u64) -> usize {
    let logs = BTreeSet::from_iter(ChargerId::range(0..CHARGER_COUNT));
    let [rows, expected_rows] =
        [follower, reference].map(|node| node.describe_accounts(driver, logs.clone(), &[], &mut { u32::MAX }));
    assert_eq!(rows, expected_rows, "seed={seed}, driver={driver}");
    let reporters = [follower, reference].map(|node| AccountReporter::new(node.get_replica()));
    let [debts, expected_debts] = reporters.each_ref().map(|it| BTreeSet::from_iter(it.list_logs_with_debt(driver)));
    assert!(debts.is_superset(&expected_debts), "seed={seed}, driver={driver}: {debts:?} lacks {expected_debts:?}");
    for &log in &logs {
        let [sessions, expected_sessions] = reporters.each_ref().map(|reporter| {
            let sessions = reporter.list_sessions(driver, EntryId { log, sequence: 0 }, &mut { u32::MAX }).unwrap();
            Vec::from_iter(sessions.into_iter().map(|session| (session.terms, session.minute, session.returned_wh)))
        });
        assert_eq!(sessions, expected_sessions, "seed={seed}, driver={driver}, log={log}");
        assert!(sessions.iter().all(|(terms, ..)| !follower.is_receipt_false(terms)), "seed={seed}, log={log}");
    }
    logs.iter().filter(|&&log| follower.get_replica().get_checked_state(log).is_none()).count()
}

fn converge_and_compare(cooperative: &mut Cooperative, seed: u64) -> usize {
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..CHARGER_COUNT)));
    cooperative.converge();
    let get_node = |charger: ChargerId| cooperative.machines[charger].get_node();
    let pairs = FOLLOWERS.into_iter().flat_map(|id| DriverId::range(0..DRIVER_COUNT).map(move |driver| (id, driver)));
    pairs.map(|(id, driver)| compare_reports(get_node(id), get_node(ChargerId(0)), driver, seed)).sum()
}

fn change_follower(cooperative: &mut Cooperative, rng: &mut ChaCha8Rng, seed: u64) {
    let machine = &mut cooperative.machines[*FOLLOWERS.choose(rng).unwrap()];
    let old_claims = machine.list_final_claims();
    match rng.random_range(0..8) {
        0 => machine.restart(seed),
        1 | 2 => {
            let state = if rng.random_ratio(1, 3) { ValleyState::Applied } else { ValleyState::Followed };
            let node = machine.charger.get_node_mut();
            node.force_valley_state(&format!("valley-{}", rng.random_range(0..4)), Some(state));
            (0..rng.random_range(0..3)).for_each(|_| _ = node.run_conversion_step());
        }
        _ => {}
    }
    assert_eq!(machine.list_final_claims(), old_claims, "seed={seed}");
    machine.charger.tuning.max_applied_log_count = 0;
    // Each eviction also writes a snapshot.
    machine.charger.tuning.max_resident_account_count = [2, 12, usize::MAX][(seed / 3 % 3) as usize];
}

fn run_seed(seed: u64) -> usize {
    let (mut cooperative, mut rng) = (Cooperative::new(&FOUNDING), ChaCha8Rng::seed_from_u64(seed));
    if !seed.is_multiple_of(3) {
        let caps_wh = BTreeMap::from_iter(ChargerId::range(0..CHARGER_COUNT).map(|charger| (charger, 150_000)));
        AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 60_000, 0).unwrap();
        Settlements::new(&mut cooperative.office).set_reserve_percent(if seed % 3 == 2 { 30 } else { 0 }, 0).unwrap();
    }
    let mut backups = Vec::from_iter(cooperative.phones.iter().map(|phone| phone.back_up_wallet()));
    let mut compared_count = 0;
    for step in 1..=200 {
        change_follower(&mut cooperative, &mut rng, seed);
        run_step(&mut cooperative, &mut backups, step, &mut rng);
        if step % 50 == 0 {
            compared_count += converge_and_compare(&mut cooperative, seed);
        }
    }
    for phone in &mut cooperative.phones {
        ChargerId::range(0..CHARGER_COUNT).for_each(|charger| _ = phone.cancel_plan(charger).unwrap());
    }
    // The office counts a debt as forgiven before it has signed the write-off.
    cooperative.send_courier_to_office();
    Settlements::new(&mut cooperative.office).settle_advances(cooperative.time).unwrap();
    converge_and_compare(&mut cooperative, seed);
    cooperative.send_courier_to_office();
    for driver in DriverId::range(0..DRIVER_COUNT) {
        // The wallet asks only chargers where it has business, so the followers come first.
        let mut chargers = ChargerId::range(0..CHARGER_COUNT).rev();
        chargers.find(|&charger| cooperative.plug_in(driver, charger, 0, usize::MAX).outcome.has_report);
        let balance = cooperative.phones[driver].get_balance(cooperative.time);
        let expected_wh = Balances::new(&mut cooperative.office).sum_usable_wh(driver).unwrap();
        assert_eq!(balance.get_total_wh(), expected_wh, "seed={seed}, driver={driver}: {balance:?}");
    }
    compared_count
}

#[test]
fn followed_logs_give_the_rows_debts_and_sessions_of_applied_ones() {
    assert!(run_seeds(18, run_seed).iter().all(|&compared_count| compared_count > 0), "a seed has followed no log");
}
