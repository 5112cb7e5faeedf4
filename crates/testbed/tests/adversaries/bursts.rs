//! The swarm's scenarios with simultaneous contacts, power cuts during them, small step sizes, and the adversaries that
//! attack the isolation of logs.

use cowbridge_charger::Tuning;
use cowbridge_scenario::{Contact, Fault, FaultKind, Scenario};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::replay::Replay;
use crate::swarm::{check_seeds, draw_replay, read_seeds, simulate_without_wall_times};

const MAX_EXTRA_VISITOR_COUNT: usize = 5;

/// Makes up to a third of the drivers cheat. Driver 0 stays honest, because the drain depends on that phone.
fn add_cheating_drivers(scenario: &mut Scenario, rng: &mut impl Rng) {
    let probability = rng.random_range(0.0..0.33);
    for target in 1..scenario.driver_ids.len() as u32 {
        let kinds = Vec::from_iter(FaultKind::ALL.into_iter().filter(FaultKind::is_cheating));
        let fault = Fault { time: 0, until: None, target, kind: kinds.choose(rng).unwrap().clone() };
        scenario.faults.extend(rng.random_bool(probability).then_some(fault));
    }
}

/// Lets more drivers arrive together with some of the sales, and cuts the power during some of these bursts.
fn add_bursts(scenario: &mut Scenario, rng: &mut impl Rng) {
    let (burst_probability, crash_probability) = (rng.random_range(0.1..0.6), rng.random_range(0.0..1.0));
    for contact in scenario.contacts.clone() {
        if contact.requested_wh == 0 || !rng.random_bool(burst_probability) {
            continue;
        }
        let (Contact { time, charger, .. }, driver_count) = (contact, scenario.driver_ids.len());
        let visitor_count = rng.random_range(1..=MAX_EXTRA_VISITOR_COUNT.min(driver_count));
        for driver in rand::seq::index::sample(rng, driver_count, visitor_count) {
            let requested_wh = 100 * rng.random_range(0..4);
            let extra = Contact { driver: driver as u32, requested_wh, delivered_wh: requested_wh, ..contact };
            scenario.contacts.extend((extra.driver != contact.driver).then_some(extra));
        }
        if rng.random_bool(crash_probability) && !scenario.is_tampered(charger) && !scenario.is_destroyed(charger) {
            scenario.faults.push(Fault { time, until: Some(time + 1), target: charger, kind: FaultKind::Crash });
        }
    }
}

fn draw_burst_replay(seed: u64) -> Replay {
    let (mut replay, rng) = (draw_replay(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    rng.set_stream(2);
    add_cheating_drivers(&mut replay.scenario, rng);
    add_bursts(&mut replay.scenario, rng);
    replay.scenario.sort_by_time();
    if rng.random_ratio(3, 4) {
        replay.tuning = Tuning {
            step_write_bytes: 1 << rng.random_range(8..14),
            max_preparatory_count: rng.random_range(0..=1),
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
fn interleaved_contacts_give_the_same_record_for_any_thread_count() {
    let replay = draw_burst_replay(2);
    let [sequential, parallel] = [1, 4].map(|thread_count| simulate_without_wall_times(&replay, thread_count));
    assert!(sequential.metrics.as_ref().unwrap().counters["contacts.interleaved"] > 0);
    assert!(sequential == parallel, "the records differ");
}
