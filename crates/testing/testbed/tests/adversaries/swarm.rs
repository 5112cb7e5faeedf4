//! Random topologies, quorum sets, traces and fault mixes. `COWBRIDGE_SWARM_SEEDS=17..18` replays seed 17, and
//! `COWBRIDGE_SWARM_SEEDS=0..10000` runs more.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cowbridge_audit::{Outcome, RunRecord};
use cowbridge_node::{Node, ValleyState};
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{Contact, DAY_S, Fault, FaultKind, GeneratorOptions, Scenario, generate_scenario};
use cowbridge_slices::{TrafficHistory, plan_backbone, plan_diverse, read_slices};
use cowbridge_testbed::{AllowanceOptions, SimOptions, simulate};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::convergence::run_to_convergence;
use crate::replay::Replay;

/// Seeds that have failed before. `journal/decisions/testing/adversaries.md` has the cause of each.
const REGRESSION_SEEDS: [u64; 5] = [1373, 4572, 6487, 7979, 9131];
/// Like [`REGRESSION_SEEDS`], on the trace with delivery stops.
const DELIVERY_REGRESSION_SEEDS: [u64; 3] = [2409, 5593, 610_055];
const MAX_OUTAGE_DELAY_DAYS: u32 = 7;
/// Leaves 8 days of the drain: two each for dissemination and both quorum exchanges, and two to spare.
const DELIVERY_DEADLINE_DAYS: i64 = 4;
const ALLOWANCE: AllowanceOptions =
    AllowanceOptions { cap_wh: 50_000, day_count: None, driver_limit_wh: 15_000, reserve_percent: 0 };
/// Less than the updates of one day, in most scenarios.
const TIGHT_WINDOW_BYTES: u32 = 8_000;

pub fn read_seeds(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("COWBRIDGE_SWARM_SEEDS") else { return default_seeds };
    let bounds = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds.unwrap_or_else(|| panic!("COWBRIDGE_SWARM_SEEDS={text} is not a range such as 0..100"))
}

/// Adds a fork and a double voter, which may be more than the quorum sets tolerate, and delays each outage by up to a
/// week, so that it strikes after finality or during the recovery from the fork. One Byzantine node also combines
/// several kinds of tampering.
fn draw_forked_scenario(mut options: GeneratorOptions) -> Scenario {
    let rng = &mut ChaCha8Rng::seed_from_u64(options.seed);
    let forker = if rng.random() { FaultKind::Equivocate { valley: None } } else { FaultKind::DoubleTransfer };
    options.fault_kinds.retain(|kind| !kind.is_tampering());
    options.fault_kinds.extend([forker, FaultKind::CloneWallet, FaultKind::EmptyDisk, FaultKind::OldDisk { age_s: 0 }]);
    options.fault_kinds.extend(rng.random::<bool>().then_some(FaultKind::DoubleVote));
    options.charger_count = options.charger_count.max(options.fault_kinds.len() as u32 + 1);
    options.driver_count = options.driver_count.max(options.charger_count);
    options.drain_day_count += MAX_OUTAGE_DELAY_DAYS;
    let sales_end_time = i64::from(options.day_count) * DAY_S;
    let mut scenario = generate_scenario(&options).expect("the options have a target for each fault");
    for fault in &mut scenario.faults {
        if let Some(until) = &mut fault.until {
            let delay_s = rng.random_range(0..i64::from(MAX_OUTAGE_DELAY_DAYS) * DAY_S);
            (fault.time, *until) = (fault.time + delay_s, *until + delay_s);
        }
    }
    let fork = scenario.faults.iter().find(|fault| fault.kind.is_tampering()).expect("a fork was added").clone();
    for kind in FaultKind::list_seeded_kinds().filter(FaultKind::is_tampering) {
        let (time, duration_s) = (rng.random_range(0..sales_end_time), rng.random_range(1..sales_end_time));
        let fault = Fault { time, until: Some(sales_end_time.min(time + duration_s)), kind, target: fork.target };
        scenario.faults.extend(rng.random_ratio(1, 4).then_some(fault));
    }
    scenario.sort_by_time();
    scenario
}

/// Adds a stop at charger 0, `deadline_days` into the drain, for each driver who has met only tampered or
/// destroyed chargers in the drain until then. Such a phone may hold the only copy of an entry, and no protocol can
/// finalize an entry before its delivery. All other drivers keep their generated trace.
fn add_delivery_stops(scenario: &mut Scenario, options: &GeneratorOptions, deadline_days: i64) {
    let (drain_start_time, window_bytes) = (i64::from(options.day_count) * DAY_S, options.window_bytes);
    let time = drain_start_time + deadline_days * DAY_S;
    let mut isolated_drivers = BTreeSet::from_iter(0..scenario.driver_ids.len() as u32);
    for contact in scenario.contacts.iter().filter(|contact| (drain_start_time..time).contains(&contact.time)) {
        if !scenario.is_tampered(contact.charger) && !scenario.is_destroyed(contact.charger) {
            isolated_drivers.remove(&contact.driver);
        }
    }
    let build_stop =
        |driver| Contact { time, driver, charger: ChargerId(0), requested_wh: 0, delivered_wh: 0, window_bytes };
    scenario.contacts.extend(isolated_drivers.into_iter().map(build_stop));
    scenario.sort_by_time();
}

/// The remainders of the seed select diverse quorum sets, twins in place of the first tampered charger, a fork, a
/// rescue allowance and tight windows.
pub fn draw_replay(seed: u64) -> Replay {
    draw_replay_from(GeneratorOptions::draw_from_seed(seed))
}

/// Like [`draw_replay`], with the sizes and the faults of `options`.
pub fn draw_replay_from(options: GeneratorOptions) -> Replay {
    let seed = options.seed;
    let mut scenario = match seed % 5 {
        0 | 1 => draw_forked_scenario(options.clone()),
        _ => generate_scenario(&options).expect("drawn options are valid"),
    };
    // The regression seeds reproduce their failures on the trace in which every driver stops when the drain starts.
    let deadline_days = if REGRESSION_SEEDS.contains(&seed) { 0 } else { DELIVERY_DEADLINE_DAYS };
    add_delivery_stops(&mut scenario, &options, deadline_days);
    // A flood's 65 kB would not pass through such windows within the drain.
    if seed % 11 < 3 && scenario.faults.iter().all(|fault| fault.kind != FaultKind::Flood) {
        scenario.contacts.iter_mut().for_each(|contact| contact.window_bytes = TIGHT_WINDOW_BYTES);
    }
    let plan = if seed % 2 == 1 { plan_diverse } else { plan_backbone };
    let allowance = if seed % 7 < 2 {
        AllowanceOptions { reserve_percent: (seed % 7 * 30) as u8, ..ALLOWANCE }
    } else {
        AllowanceOptions::default()
    };
    let first_tampered = scenario.faults.iter().find(|fault| fault.kind.is_tampering()).map(|fault| fault.target);
    let twin_charger = first_tampered.filter(|_| seed.is_multiple_of(3)).map(ChargerId);
    Replay {
        quorum_sets: plan(&TrafficHistory::from_scenario(&scenario)).into(),
        scenario,
        seed,
        allowance,
        twin_charger,
        office_commands: Vec::new(),
        tuning: Default::default(),
        adjust_node: None,
    }
}

/// Returns whether progress was demanded too, and whether the trace had to be continued.
fn run_replay(replay: &Replay) -> Result<(bool, bool), String> {
    let result = catch_unwind(|| run_to_convergence(replay)).unwrap_or_else(|_| Err(anyhow::anyhow!("panicked")));
    result.map(|is_continued| (replay.assess_faults().is_tolerated(), is_continued)).map_err(|error| {
        let faults =
            BTreeSet::from_iter(replay.scenario.faults.iter().map(|fault| (fault.kind.get_name(), fault.target)));
        format!("seed={}: {error:#}; twin_charger={:?} faults={faults:?}", replay.seed, replay.twin_charger)
    })
}

pub fn check_seeds(seeds: &[u64], build_replay: fn(u64) -> Replay) {
    let results: Vec<_> = seeds.par_iter().with_max_len(1).map(|&seed| run_replay(&build_replay(seed))).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.clone().err()));
    let tolerated_count = results.iter().filter(|result| matches!(result, Ok((true, _)))).count();
    let continued_count = results.iter().filter(|result| matches!(result, Ok((_, true)))).count();
    println!(
        "{} seeds, {tolerated_count} with progress checked, {continued_count} continued, {} failed",
        results.len(),
        failures.len()
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn promises_hold_for_every_seed() {
    check_seeds(&Vec::from_iter(read_seeds(0..100)), draw_replay);
}

/// A charger applies what it must, or a few logs more, and follows the other valleys.
pub fn limit_applied_logs(mut replay: Replay) -> Replay {
    replay.tuning.max_applied_log_count = [0, 0, 8][(replay.seed / 2 % 3) as usize];
    replay
}

#[test]
fn promises_hold_while_chargers_follow_valleys() {
    check_seeds(&Vec::from_iter(read_seeds(100..160)), |seed| limit_applied_logs(draw_replay(seed)));
}

#[test]
fn first_charger_applies_every_valley_for_the_run_record() {
    let has_follower = Arc::new(AtomicBool::new(false));
    // In these the first charger does not vote on every valley.
    for seed in [111, 139] {
        let has_follower = has_follower.clone();
        let inspect = move |charger: ChargerId, time, node: &Node| {
            let applies_all = node.list_valley_statuses().iter().all(|valley| valley.state == ValleyState::Applied);
            assert!(applies_all || charger != ChargerId(0), "seed={seed}, time={time}");
            has_follower.fetch_or(!applies_all, Ordering::Relaxed);
        };
        limit_applied_logs(draw_replay(seed)).run_inspected(inspect).unwrap();
    }
    assert!(has_follower.load(Ordering::Relaxed));
}

/// Each charger exceeds its disk budget, and so keeps moving its archive to new files.
#[test]
fn promises_hold_while_chargers_clean_their_archives() {
    check_seeds(&Vec::from_iter(read_seeds(160..190)), |seed| {
        let mut replay = limit_applied_logs(draw_replay(seed));
        replay.tuning.disk_budget_bytes = 10_000;
        replay
    });
}

/// Reads a case as release 0.1.0 generated and planned it, so that no later generator or planner can change it.
fn load_recorded_case(seed: u64) -> Replay {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/adversaries/cases/{seed}"));
    let scenario = Scenario::load(&directory).unwrap();
    let quorum_sets = read_slices(&directory.join("slices.json"), &scenario.chargers).unwrap();
    Replay { scenario, quorum_sets, ..draw_replay(seed) }
}

#[test]
fn recorded_cases_pass() {
    check_seeds(&[7238, 9969], load_recorded_case);
}

#[test]
fn regression_seeds_pass() {
    check_seeds(&[&REGRESSION_SEEDS[..], &DELIVERY_REGRESSION_SEEDS].concat(), draw_replay);
}

fn build_every_fault_replay() -> Replay {
    let options = GeneratorOptions {
        charger_count: 28,
        valley_count: 4,
        driver_count: 56,
        day_count: 4,
        drain_day_count: 2,
        fault_kinds: FaultKind::ALL.into(),
        ..GeneratorOptions::default()
    };
    let scenario = generate_scenario(&options).expect("the options are valid");
    Replay {
        quorum_sets: plan_backbone(&TrafficHistory::from_scenario(&scenario)).into(),
        scenario,
        seed: 1,
        allowance: ALLOWANCE,
        twin_charger: None,
        office_commands: Vec::new(),
        tuning: Default::default(),
        adjust_node: None,
    }
}

pub fn simulate_without_wall_times(replay: &Replay, thread_count: usize) -> RunRecord {
    simulate_shortened(replay, thread_count, None)
}

pub fn simulate_shortened(
    replay: &Replay,
    thread_count: usize,
    shortening: Option<cowbridge_testbed::Shortening>,
) -> RunRecord {
    let options = SimOptions {
        seed: replay.seed,
        thread_count,
        allowance: replay.allowance,
        voting_rules: replay.select_voting_rules(),
        office_commands: &[],
        shortening,
        report_progress: &|| {},
    };
    let mut record = simulate(&replay.scenario, &replay.quorum_sets, &options).unwrap();
    for plug_in in &mut record.plug_ins {
        if let Outcome::Receipt(receipt) = &mut plug_in.outcome {
            receipt.receipt_ms = 0.0;
        }
    }
    record
}

#[test]
fn every_byzantine_node_makes_attempts_and_the_record_is_the_same_for_any_thread_count() {
    let replay = build_every_fault_replay();
    let [sequential, parallel] = [1, 4].map(|thread_count| simulate_without_wall_times(&replay, thread_count));
    let counters = &sequential.metrics.as_ref().unwrap().counters;
    for kind in FaultKind::ALL.iter().filter(|kind| kind.is_tampering() || kind.is_cheating()) {
        assert!(counters.get(&format!("attempts.{}", kind.get_name())) > Some(&0), "{kind:?} made no attempt");
    }
    assert_eq!(sequential.metrics, parallel.metrics);
    assert!(sequential == parallel, "the records differ");
}
