//! The swarm with validators per valley, owners who pick their own sets, and changes of plan.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use cowbridge_fba::QuorumSet;
use cowbridge_node::{Node, ValleyState};
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{DAY_S, FaultKind, GeneratorOptions, Scenario};
use cowbridge_slices::{QuorumPlan, TrafficHistory, ValleySets};
use cowbridge_testbed::{OfficeCommand, OfficeCommandKind};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::replay::Replay;
use crate::swarm::{check_seeds, draw_replay, draw_replay_from, limit_applied_logs, read_seeds};

/// Draws a flat set of up to ten chargers with no more faulty members than it tolerates.
fn draw_set(scenario: &Scenario, rng: &mut ChaCha8Rng) -> QuorumSet {
    let survivors = scenario.list_surviving_honest_chargers();
    let tolerated_count = rng.random_range(1..=3).min((survivors.len() - 1) / 2);
    let mut members = survivors.iter().copied().choose_multiple(rng, 2 * tolerated_count + 1);
    let others = ChargerId::range(0..scenario.chargers.len() as u32).filter(|charger| !members.contains(charger));
    let (honest, faulty): (Vec<_>, Vec<_>) = others.partition(|charger| survivors.contains(charger));
    members.extend(
        faulty.into_iter().choose_multiple(rng, tolerated_count).into_iter().chain(honest).take(tolerated_count),
    );
    QuorumSet::new_flat(2 * tolerated_count as u32 + 1, members)
}

fn draw_valley_sets(scenario: &Scenario, rng: &mut ChaCha8Rng) -> ValleySets {
    let valleys = TrafficHistory::new(&scenario.chargers, &[]).valley_names.into_iter();
    valleys.map(|valley| (valley, draw_set(scenario, rng).into())).collect()
}

/// Splits the chargers in two, and keeps each driver on one side during `times`.
fn partition_chargers(scenario: &mut Scenario, times: Range<i64>, rng: &mut ChaCha8Rng) {
    let sides: Vec<bool> = scenario.chargers.iter().map(|_| rng.random()).collect();
    let mut driver_sides = BTreeMap::new();
    scenario.contacts.retain(|contact| {
        let side = sides[contact.charger];
        !times.contains(&contact.time) || *driver_sides.entry(contact.driver).or_insert(side) == side
    });
}

pub fn draw_regional_replay(seed: u64) -> Replay {
    draw_regional_plans(draw_replay(seed))
}

/// Half of the seeds start with one backbone. Three quarters change the plan, up to three times, while sales go on, and
/// half of those do so in a partition.
pub fn draw_regional_plans(replay: Replay) -> Replay {
    let rng = &mut ChaCha8Rng::seed_from_u64(replay.seed);
    let (scenario, survivors) = (&replay.scenario, replay.scenario.list_surviving_honest_chargers());
    let mut plan = QuorumPlan::from(vec![draw_set(scenario, rng); scenario.chargers.len()]);
    if rng.random() {
        plan.valley_sets = draw_valley_sets(scenario, rng);
    }
    // The office has the sets of charger 0.
    let owner_count = rng.random_range(0..=2);
    for owner in (1..scenario.chargers.len()).choose_multiple(rng, owner_count) {
        let validators = vec![*survivors.choose(rng).expect("charger 0 survives")];
        let require =
            |set: &QuorumSet| QuorumSet { threshold: 2, validators: validators.clone(), inner_sets: vec![set.clone()] };
        plan.default_sets[owner] = require(&plan.default_sets[owner]);
        let sets = plan.valley_sets.iter().map(|(valley, set)| (valley.clone(), Arc::new(require(set))));
        plan.owner_valley_sets.insert(ChargerId::from_index(owner), sets.collect());
    }
    let last_sale_time = scenario.get_last_sale_time();
    let mut office_commands = Vec::new();
    for _ in 0..rng.random_range(0..=3) {
        let (time, sets) = (rng.random_range(0..=last_sale_time), draw_valley_sets(scenario, rng));
        let kind = OfficeCommandKind::PublishPlan { sets, is_regional: rng.random() };
        office_commands.push(OfficeCommand { time, kind });
    }
    // An owner whose sets do not contain the office's follows no plan.
    if office_commands.is_empty() {
        let owner = ChargerId(rng.random_range(1..scenario.chargers.len() as u32));
        let require_survivors = QuorumSet::new_flat(survivors.len() as u32, survivors.iter().copied());
        let valley = scenario.chargers.choose(rng).expect("the roster has chargers").valley.clone();
        plan.owner_valley_sets
            .entry(owner)
            .or_insert_with(|| plan.valley_sets.clone())
            .insert(valley, require_survivors.into());
    }
    let mut scenario = scenario.clone();
    if let Some(change) = office_commands.first().filter(|_| rng.random()) {
        partition_chargers(&mut scenario, change.time - DAY_S / 2..last_sale_time.min(change.time + 3 * DAY_S), rng);
    }
    Replay { scenario, quorum_sets: plan, office_commands, ..replay }
}

#[test]
fn promises_hold_with_regional_sets_and_changes_of_plan() {
    check_seeds(&Vec::from_iter(read_seeds(0..40)), draw_regional_replay);
}

#[test]
fn promises_hold_while_changes_of_plan_promote_followed_valleys() {
    check_seeds(&Vec::from_iter(read_seeds(40..80)), |seed| limit_applied_logs(draw_regional_replay(seed)));
}

/// An open bug of the check: the last entry of a destroyed charger arrives after its retirement.
#[test]
#[should_panic(expected = "charger_id=C05 sequence=7 paid_wh=4500 is not in ledger.csv")]
fn check_takes_no_late_sale_for_a_lost_receipt() {
    check_seeds(&[310_136], draw_regional_replay);
}

/// Contacts at which a charger whose statements were requested did not apply some valley.
static REQUESTED_CONTACT_COUNT: AtomicUsize = AtomicUsize::new(0);
/// By seed. The replay's scoped threads would lose the message of a panic.
static FIRST_VIOLATIONS: Mutex<BTreeMap<u64, String>> = Mutex::new(BTreeMap::new());

/// A tampered charger requests the statements of all chargers, and declares a set that names them all.
fn draw_flooded_replay(seed: u64) -> Replay {
    let options = GeneratorOptions::draw_from_seed(seed);
    let options =
        GeneratorOptions { charger_count: 18, valley_count: 6, fault_kinds: vec![FaultKind::Flood], ..options };
    let (mut replay, rng) = (draw_replay_from(options), &mut ChaCha8Rng::seed_from_u64(seed));
    replay.quorum_sets = QuorumPlan::from(vec![draw_set(&replay.scenario, rng); replay.scenario.chargers.len()]);
    replay.quorum_sets.valley_sets = draw_valley_sets(&replay.scenario, rng);
    replay.tuning.max_applied_log_count = 0;
    let (scenario, valley_sets) = (replay.scenario.clone(), replay.quorum_sets.valley_sets.clone());
    let check_states = move |charger: ChargerId, time: i64, node: &mut Node| {
        // The first charger applies every valley for the run's record.
        if charger == ChargerId(0) {
            return;
        }
        // The tuning takes effect only later in the first contact.
        node.set_max_applied_log_count(0);
        let is_optional = |valley: &String| {
            *valley != scenario.chargers[charger].valley && !valley_sets[valley].collect_nodes().contains(&charger)
        };
        let statuses = Vec::from_iter(node.list_valley_statuses().into_iter().filter(|it| is_optional(&it.valley)));
        if let Some(status) = statuses.iter().find(|status| status.state == ValleyState::Applied) {
            let message = format!("charger={charger} applies optional valley={} at time={time}", status.valley);
            FIRST_VIOLATIONS.lock().unwrap().entry(seed).or_insert(message);
        }
        let is_requested = node.get_status().is_voter && statuses.len() + 1 >= valley_sets.len();
        REQUESTED_CONTACT_COUNT.fetch_add(is_requested.into(), Ordering::Relaxed);
    };
    Replay { adjust_node: Some(Arc::new(check_states)), ..replay }
}

fn check_flooded_seeds(seeds: &[u64]) {
    check_seeds(seeds, draw_flooded_replay);
    let violations = FIRST_VIOLATIONS.lock().unwrap().clone();
    let failures =
        Vec::from_iter(seeds.iter().filter_map(|seed| Some(format!("seed={seed}: {}", violations.get(seed)?))));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn flood_of_requests_makes_no_charger_apply_a_further_valley() {
    check_flooded_seeds(&Vec::from_iter(read_seeds(0..8)));
    assert!(REQUESTED_CONTACT_COUNT.load(Ordering::Relaxed) > 0, "the flood has reached no charger outside the sets");
}

/// An open bug: charger 5 applies a valley on day 6. The control is the test above.
#[test]
#[should_panic(expected = "seed=93083: charger=5 applies optional valley=")]
fn flood_makes_no_charger_apply_a_further_valley_after_days() {
    check_flooded_seeds(&[93_083]);
}
