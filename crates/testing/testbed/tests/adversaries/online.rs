//! Phones that reach the office over the internet.

use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{DAY_S, DEFAULT_WINDOW_BYTES, Fault, FaultKind, OnlineContact};
use cowbridge_slices::{FINALITY_EXCHANGE_COUNT, Stage, compute_limit};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::replay::Replay;
use crate::swarm::{check_seeds, draw_replay, read_seeds, simulate_without_wall_times};
use crate::traces::{BACKBONE, CHARGER_COUNT, Trace};

const REMOTE_CHARGER: ChargerId = ChargerId(CHARGER_COUNT - 1);
const ROAD_OPENING_DAY: i64 = 10;

#[test]
fn online_phone_brings_finality_behind_a_closed_road_in_the_replay_and_in_the_limit() {
    for online_day_count in [0, ROAD_OPENING_DAY] {
        let mut trace = Trace::new();
        trace.add_tours(1, 0..1, &[REMOTE_CHARGER], 1_000).add_tours(1, 1..ROAD_OPENING_DAY, &[REMOTE_CHARGER], 0);
        trace.add_tours(0, 0..ROAD_OPENING_DAY, &BACKBONE, 0).add_drain(ROAD_OPENING_DAY..2 * ROAD_OPENING_DAY);
        let mut replay = trace.build_replay();
        let go_online =
            |day| OnlineContact { time: day * DAY_S + DAY_S / 2, driver: 1, window_bytes: DEFAULT_WINDOW_BYTES };
        replay.scenario.online_contacts = (0..online_day_count).map(go_online).collect();

        let record = replay.run_checked(|_, _, _| {}).unwrap();
        let final_time = record.finality.iter().find(|row| row.observer == REMOTE_CHARGER).unwrap().time;
        let (sessions, rules) = (replay.scenario.select_sampled_contacts(), replay.select_voting_rules());
        let limit = compute_limit(&replay.scenario, &replay.quorum_sets, rules, &sessions, FINALITY_EXCHANGE_COUNT);
        let limit_s = i64::from(limit.get_delay_s(Stage::Finality, sessions[0], REMOTE_CHARGER).unwrap());
        let is_early = [limit_s, final_time].map(|time| time < ROAD_OPENING_DAY * DAY_S);
        assert!(
            limit_s <= final_time && is_early == [online_day_count > 0; 2],
            "limit_s={limit_s}, final_time={final_time}"
        );
    }
}

/// Returns a case of the swarm whose drivers reach the office several times a day, some of them only at first. In every
/// third case, the office is restored from a backup without their latest grants.
fn draw_online_replay(seed: u64) -> Replay {
    let (mut replay, rng) = (draw_replay(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    let (scenario, window_bytes) = (&mut replay.scenario, DEFAULT_WINDOW_BYTES);
    let last_sale_time = scenario.get_last_sale_time();
    for driver in 0..scenario.driver_ids.len() as u32 {
        let (mut time, end_time) = (0, rng.random_range(0..4 * last_sale_time).min(last_sale_time));
        while time < end_time {
            time += rng.random_range(1..DAY_S * 2 / 3);
            scenario.online_contacts.push(OnlineContact { time, driver, window_bytes });
        }
    }
    if seed % 3 == 1 {
        let (time, kind) =
            (rng.random_range(last_sale_time / 2..last_sale_time), FaultKind::RestoreOffice { age_s: DAY_S / 2 });
        scenario.faults.push(Fault { time, until: Some(time + DAY_S / 2), kind, target: 0 });
    }
    scenario.sort_by_time();
    replay
}

#[test]
fn promises_hold_while_wallets_draw_on_their_reserves() {
    check_seeds(&Vec::from_iter(read_seeds(0..24)), draw_online_replay);
}

#[test]
fn online_swarm_draws_on_reserves_and_gives_one_record_for_any_thread_count() {
    let replay = draw_online_replay(2);
    let [sequential, parallel] = [1, 4].map(|thread_count| simulate_without_wall_times(&replay, thread_count));
    assert!(sequential.metrics.as_ref().unwrap().counters["online.reserve_granted_wh"] > 0);
    assert!(sequential == parallel, "the records differ");
}
