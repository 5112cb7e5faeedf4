//! The regional swarm, with its liars and its changes of plan, while honest chargers hold valleys as certified.

use std::panic::RefUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cowbridge_node::{Node, ValleyState};
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{DAY_S, FaultKind, GeneratorOptions, Scenario};
use cowbridge_sync::MAX_UNDIGESTED_LOG_COUNT;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::regions::{draw_regional_plans, draw_regional_replay};
use crate::replay::Replay;
use crate::swarm::{check_seeds, draw_replay_from, read_seeds};

/// The forced states end this long after the last sale. The rest of the drain must then bring every entry.
const RELEASE_DELAY_S: i64 = 2 * DAY_S;
const STATES: [ValleyState; 3] = [ValleyState::Certified, ValleyState::Followed, ValleyState::Applied];

/// Contacts at which a charger held a tampered charger's valley as certified.
static LIAR_CONTACT_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Contacts at which a charger held final entries of a tampered log without totals, and likewise a proof against it.
static DISTANT_CONTACT_COUNT: AtomicUsize = AtomicUsize::new(0);
static CONVICTED_CONTACT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// In even seeds, each charger but the first holds all valleys as certified that it need not apply. In odd seeds it draws
/// half of their states anew each day. `extend_contact` follows that, before each contact.
fn force_certified_states(
    replay: Replay,
    extend_contact: impl Fn(&Scenario, i64, &mut Node) + Send + Sync + RefUnwindSafe + 'static,
) -> Replay {
    let seed = replay.seed;
    let (scenario, release_time) = (replay.scenario.clone(), replay.scenario.get_last_sale_time() + RELEASE_DELAY_S);
    let adjust_node = move |charger: ChargerId, time: i64, node: &mut Node| {
        if charger == ChargerId(0) {
            return;
        }
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(u64::from(charger.0) << 32 | (time / DAY_S) as u64);
        for (_, valley) in node.get_replica().get_directory().get_valleys().clone().list_valleys() {
            let is_drawn = seed % 2 == 1 && rng.random();
            let state = if is_drawn { *STATES.choose(rng).unwrap() } else { ValleyState::Certified };
            node.force_valley_state(&valley.name, (time < release_time).then_some(state));
        }
        extend_contact(&scenario, time, node);
    };
    Replay { adjust_node: Some(Arc::new(adjust_node)), ..replay }
}

/// Increments `counter` if a tampered log meets `is_counted`.
fn count_liar_contact(counter: &AtomicUsize, scenario: &Scenario, is_counted: impl Fn(ChargerId) -> bool) {
    let has_liar = scenario.list_chargers().any(|log| scenario.is_tampered(log) && is_counted(log));
    counter.fetch_add(has_liar.into(), Ordering::Relaxed);
}

fn draw_certified_replay(seed: u64) -> Replay {
    force_certified_states(draw_regional_replay(seed), |scenario, _, node| {
        let is_certified = |log| node.get_replica().get_log_state(log) == ValleyState::Certified;
        count_liar_contact(&LIAR_CONTACT_COUNT, scenario, is_certified);
    })
}

/// The roster is large enough for digests, and has two or three tampered chargers. The chargers behave as in a large
/// ledger, in which every valley but their own is distant. In every fourth seed that holds only on alternate days.
fn draw_distant_replay(seed: u64, has_owner_sets: bool) -> Replay {
    let (mut options, rng) = (GeneratorOptions::draw_from_seed(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    options.charger_count = MAX_UNDIGESTED_LOG_COUNT as u32 + rng.random_range(1..=4);
    (options.valley_count, options.driver_count) = (rng.random_range(4..=9), options.charger_count);
    options.fault_kinds.retain(|kind| !kind.is_tampering() && *kind != FaultKind::Destroy);
    let kinds = Vec::from_iter(FaultKind::list_seeded_kinds().filter(FaultKind::is_tampering));
    options.fault_kinds.extend([FaultKind::Equivocate { valley: None }, kinds.choose(rng).unwrap().clone()]);
    let mut replay = draw_regional_plans(draw_replay_from(options));
    replay.tuning.max_applied_log_count = 0;
    // The tight windows are for 16 chargers at most.
    replay.scenario.contacts.iter_mut().for_each(|contact| contact.window_bytes = contact.window_bytes.max(24_000));
    let office_set = replay.quorum_sets.default_sets[0].clone();
    if !has_owner_sets {
        replay.quorum_sets.default_sets.fill(office_set);
        replay.quorum_sets.owner_valley_sets.clear();
    }
    force_certified_states(replay, move |scenario, time, node| {
        node.assume_large_ledger();
        node.set_min_followed_log_count(0);
        node.set_max_near_log_count(if seed % 4 == 3 && time / DAY_S % 2 == 1 { usize::MAX } else { 0 });
        let replica = node.get_replica();
        count_liar_contact(&DISTANT_CONTACT_COUNT, scenario, |log| {
            !replica.has_totals(log) && replica.get_final_length(log) > 0
        });
        let is_convicted = |log| !replica.has_totals(log) && node.get_evidence().contains_key(&log);
        count_liar_contact(&CONVICTED_CONTACT_COUNT, scenario, is_convicted);
    })
}

#[test]
fn promises_hold_while_valleys_with_liars_are_certified() {
    let seeds = Vec::from_iter(read_seeds(80..120));
    check_seeds(&seeds, draw_certified_replay);
    assert!(seeds.len() < 40 || LIAR_CONTACT_COUNT.load(Ordering::Relaxed) > 0, "no valley with a liar was certified");
}

#[test]
fn promises_hold_with_digests_while_valleys_with_liars_are_distant() {
    let seeds = Vec::from_iter(read_seeds(0..8));
    check_seeds(&seeds, |seed| draw_distant_replay(seed, true));
    let counts = [&DISTANT_CONTACT_COUNT, &CONVICTED_CONTACT_COUNT].map(|count| count.load(Ordering::Relaxed));
    println!("contacts with a distant liar, and with a convicted one: {counts:?}");
    assert!(seeds.len() < 8 || counts.iter().all(|&count| count >= 20 * seeds.len()), "{counts:?}");
}

/// In each, the journal of a restarted charger has an entry that takes in a transfer from a distant log.
#[test]
fn restart_applies_the_entries_that_cite_a_distant_log() {
    check_seeds(&[41_027, 41_154, 42_078], |seed| draw_distant_replay(seed, false));
}

/// A liar's claims complete a quorum on paper, while the honest validators need one whose owner requires a follower.
#[test]
fn required_charger_votes_although_a_liar_claims_to_have_voted() {
    check_seeds(&[77_101, 77_119], |seed| draw_distant_replay(seed, true));
}

/// A convicted validator is silent, and one of the three others requires a follower.
#[test]
fn required_charger_votes_at_once_in_place_of_a_convicted_validator() {
    check_seeds(&[78_108], |seed| draw_distant_replay(seed, true));
}

/// An open bug. A validator withholds its votes, which convicts nobody, and another one requires a follower.
#[test]
#[should_panic(expected = "sequence=9 of log=0 was final")]
fn required_charger_replaces_a_silent_validator_within_the_drain() {
    check_seeds(&[92_058], |seed| draw_distant_replay(seed, true));
}

/// An open bug, not traced. An owner who requires a follower lacks the last entry.
#[test]
#[should_panic(expected = "sequence=11 of log=14 was final")]
fn required_charger_applies_the_valley_of_a_last_entry() {
    check_seeds(&[92_127], |seed| draw_distant_replay(seed, true));
}

/// The charger holds the valley of a false receipt as certified until the end.
#[test]
fn invalid_entry_of_a_distant_valley_convicts_everywhere() {
    check_seeds(&[92_149], |seed| draw_distant_replay(seed, true));
}
