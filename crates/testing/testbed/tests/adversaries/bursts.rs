//! The swarm's scenarios with simultaneous contacts, power cuts during them, small step sizes, and the adversaries that
//! attack the isolation of logs.

use std::collections::BTreeSet;

use cowbridge_charger::Tuning;
use cowbridge_scenario::{Contact, DAY_S, Fault, FaultKind, Scenario, Topup};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::replay::Replay;
use crate::swarm::{check_seeds, draw_replay, limit_applied_logs, read_seeds, simulate_without_wall_times};

const MAX_EXTRA_VISITOR_COUNT: usize = 5;

/// Gives each kind of cheating to its own share of the drivers. Driver 0 stays honest, because the drain depends on that
/// phone.
fn add_cheating_drivers(scenario: &mut Scenario, rng: &mut impl Rng) {
    // A phone that only forges payments still relays correctly, so the drain can afford many of them.
    for (kind, max_share) in
        [(FaultKind::CloneWallet, 0.1), (FaultKind::GarbagePhone, 0.1), (FaultKind::ForgePayment, 0.7)]
    {
        let share = rng.random_range(0.0..max_share);
        let targets = (1..scenario.driver_ids.len() as u32).filter(|_| rng.random_bool(share));
        scenario.faults.extend(targets.map(|target| Fault { time: 0, until: None, target, kind: kind.clone() }));
    }
}

/// Lets more of a charger's customers arrive together with some of the sales, and cuts the power during some of these bursts.
fn add_bursts(scenario: &mut Scenario, rng: &mut impl Rng) {
    let (burst_probability, crash_probability) = (rng.random_range(0.1..0.6), rng.random_range(0.0..1.0));
    let contacts = scenario.contacts.clone();
    for &contact in &contacts {
        if contact.requested_wh == 0 || !rng.random_bool(burst_probability) {
            continue;
        }
        let Contact { time, charger, .. } = contact;
        let others = contacts.iter().filter(|other| other.charger == charger && other.driver != contact.driver);
        let customers = Vec::from_iter(BTreeSet::from_iter(
            others.filter(|other| other.requested_wh > 0).map(|other| other.driver),
        ));
        let visitor_count = rng.random_range(1..=MAX_EXTRA_VISITOR_COUNT);
        for &driver in customers.choose_multiple(rng, visitor_count) {
            let requested_wh = 100 * rng.random_range(0..4);
            let extra = Contact { driver, requested_wh, delivered_wh: requested_wh, ..contact };
            scenario.contacts.push(extra);
        }
        if rng.random_bool(crash_probability) && !scenario.is_tampered(charger) && !scenario.is_destroyed(charger) {
            scenario.faults.push(Fault { time, until: Some(time + 1), target: charger.0, kind: FaultKind::Crash });
        }
    }
}

/// Adds chargers that nobody trusts or visits, so that progress is still demanded.
fn add_colluding_chargers(replay: &mut Replay, rng: &mut impl Rng) {
    let scenario = &mut replay.scenario;
    let choices =
        [&[][..], &[FaultKind::HiddenFork], &[FaultKind::SplitAuthorizations, FaultKind::SplitAuthorizations]];
    let time = rng.random_range(1..scenario.get_end_time() / 10);
    for kind in *choices.choose(rng).unwrap() {
        let target = scenario.chargers.len() as u32;
        scenario
            .chargers
            .push(cowbridge_scenario::Charger { id: format!("X{target}"), ..scenario.chargers[0].clone() });
        scenario.faults.push(Fault { time, until: None, target, kind: kind.clone() });
        replay.quorum_sets.default_sets.push(replay.quorum_sets.default_sets[0].clone());
    }
}

/// Moves the office to a new computer. Every driver buys credit around that time.
fn add_office_restore(scenario: &mut Scenario, rng: &mut impl Rng) {
    let time = rng.random_range(1..DAY_S);
    // A grant whose phone is lost too has no copy left, so that case needs a backup that is as recent as a mirror.
    let max_age_s = if scenario.faults.iter().any(|fault| fault.kind == FaultKind::LosePhone) { 0 } else { time };
    let kind = FaultKind::RestoreOffice { age_s: rng.random_range(0..=max_age_s) };
    scenario.faults.push(Fault { time, until: Some(time + 7 * DAY_S), target: 0, kind });
    for driver in 0..scenario.driver_ids.len() as u32 {
        scenario.topups.push(Topup { time: rng.random_range(1..2 * time), driver, amount_wh: 20_000 });
    }
}

fn draw_burst_replay(seed: u64) -> Replay {
    let (mut replay, rng) = (draw_replay(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    rng.set_stream(2);
    for fault in replay.scenario.faults.iter_mut().filter(|fault| fault.kind.is_tampering()) {
        let kinds = [FaultKind::Padding, FaultKind::FalseInitialHash, FaultKind::InventDebt];
        if rng.random() {
            fault.kind = kinds.choose(rng).unwrap().clone();
        }
    }
    let last_byzantine_node = replay.scenario.faults.iter().rfind(|fault| fault.kind.is_tampering());
    let slow_release = last_byzantine_node.map(|fault| Fault { until: None, kind: FaultKind::SlowRelease, ..*fault });
    replay.scenario.faults.extend(slow_release.filter(|_| seed % 4 == 3));
    add_colluding_chargers(&mut replay, rng);
    add_cheating_drivers(&mut replay.scenario, rng);
    add_bursts(&mut replay.scenario, rng);
    if rng.random_ratio(1, 3) {
        add_office_restore(&mut replay.scenario, rng);
    }
    replay.scenario.sort_by_time();
    if rng.random_ratio(3, 4) {
        replay.tuning = Tuning {
            step_write_bytes: 1 << rng.random_range(8..14),
            max_preparatory_count: rng.random_range(0..=1),
            max_resident_account_count: 1 << rng.random_range(3..9),
            ..replay.tuning
        };
    }
    replay
}

#[test]
fn promises_hold_with_simultaneous_contacts_and_power_cuts() {
    check_seeds(&Vec::from_iter(read_seeds(0..60)), draw_burst_replay);
}

#[test]
fn promises_hold_with_power_cuts_while_chargers_follow_valleys() {
    check_seeds(&Vec::from_iter(read_seeds(60..90)), |seed| limit_applied_logs(draw_burst_replay(seed)));
}

#[test]
fn interleaved_contacts_give_the_same_record_for_any_thread_count() {
    let replay = draw_burst_replay(2);
    let [sequential, parallel] = [1, 4].map(|thread_count| simulate_without_wall_times(&replay, thread_count));
    let counters = &sequential.metrics.as_ref().unwrap().counters;
    assert!(counters["contacts.interleaved"] > 0 && counters["crashes.interleaved"] > 0);
    assert!(sequential == parallel, "the records differ");
}
