//! The regional swarm, with its liars and its changes of plan, while honest chargers hold valleys as certified.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cowbridge_node::{Node, ValleyState};
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::DAY_S;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::regions::draw_regional_replay;
use crate::replay::Replay;
use crate::swarm::{check_seeds, read_seeds};

/// The forced states end this long after the last sale. The rest of the drain must then bring every entry.
const RELEASE_DELAY_S: i64 = 2 * DAY_S;
const STATES: [ValleyState; 3] = [ValleyState::Certified, ValleyState::Followed, ValleyState::Applied];

/// Contacts at which a charger held a tampered charger's valley as certified.
static LIAR_CONTACT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// In even seeds, each charger but the first holds all valleys as certified that it need not apply. In odd seeds it draws
/// half of their states anew each day.
fn draw_certified_replay(seed: u64) -> Replay {
    let replay = draw_regional_replay(seed);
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
        let replica = node.get_replica();
        let is_certified = |log| replica.get_log_state(log) == ValleyState::Certified;
        let has_liar = scenario.list_chargers().any(|log| scenario.is_tampered(log) && is_certified(log));
        LIAR_CONTACT_COUNT.fetch_add(has_liar.into(), Ordering::Relaxed);
    };
    Replay { adjust_node: Some(Arc::new(adjust_node)), ..replay }
}

#[test]
fn promises_hold_while_valleys_with_liars_are_certified() {
    let seeds = Vec::from_iter(read_seeds(80..120));
    check_seeds(&seeds, draw_certified_replay);
    assert!(seeds.len() < 40 || LIAR_CONTACT_COUNT.load(Ordering::Relaxed) > 0, "no valley with a liar was certified");
}
