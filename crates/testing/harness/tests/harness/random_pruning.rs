//! Random sales, snapshots, backups, prunings and losses of data directories. `COWBRIDGE_SWARM_SEEDS=17..18` replays
//! seed 17.

use cowbridge_harness::Cooperative;
use cowbridge_node::{SNAPSHOT_INTERVAL_ROUNDS, ValleyState};
use cowbridge_office::Watermarks;
use cowbridge_protocol::{ChargerId, DriverId, Receipt};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::valley_snapshots::{
    NEWCOMER, REMOTE, ROUND_S, RUNNING, SELLER, create_history, deliver_certificates, empty_data_directory,
    encode_states, get_replica, grant_credit, restart_machine,
};

const STEP_COUNT: usize = 40;
const BUDGET_BYTES: u64 = 10_000;
const CHARGERS: [ChargerId; 5] = [RUNNING[0], RUNNING[1], RUNNING[2], REMOTE, NEWCOMER];

fn pass_rounds(cooperative: &mut Cooperative, round_count: u32) {
    for _ in 0..round_count {
        cooperative.time += ROUND_S;
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&CHARGERS);
    }
}

fn run_random_step(cooperative: &mut Cooperative, receipts: &mut Vec<Receipt>, rng: &mut ChaCha8Rng) {
    let charger = *CHARGERS.choose(rng).unwrap();
    match rng.random_range(0..9) {
        0 | 1 => {
            let seller = *[SELLER, REMOTE, NEWCOMER].choose(rng).unwrap();
            for index in 0..rng.random_range(1..100) {
                grant_credit(cooperative, DriverId(index % 2), seller, 100);
                // A charger that is recovering refuses.
                receipts.extend(cooperative.buy_energy(DriverId(index % 2), seller, 100));
            }
        }
        2 => (0..5).for_each(|_| _ = cooperative.run_relay_contact(*CHARGERS.choose(rng).unwrap())),
        3 => restart_machine(&mut cooperative.machines[charger], rng.random()),
        4 => {
            pass_rounds(cooperative, 2);
            empty_data_directory(&mut cooperative.machines[charger]);
            deliver_certificates(cooperative, charger);
        }
        5 => {
            cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
            pass_rounds(cooperative, 6);
        }
        6 => {
            let office = &mut cooperative.office;
            let watermark = office.describe_backup(office.get_node().get_replica(), cooperative.time);
            Watermarks::new(office).publish_watermark(watermark, cooperative.time).unwrap();
            pass_rounds(cooperative, 1);
        }
        7 => cooperative.machines[charger].charger.tuning.disk_budget_bytes = BUDGET_BYTES,
        _ => {
            let state = *[ValleyState::Applied, ValleyState::Followed].choose(rng).unwrap();
            cooperative.machines[charger].charger.get_node_mut().force_valley_state("valley-0", Some(state));
        }
    }
}

/// Returns whether some charger has ended without its earliest entries.
fn check_seed(seed: u64) -> bool {
    let (mut cooperative, mut receipts, rng) = (create_history(), Vec::new(), &mut ChaCha8Rng::seed_from_u64(seed));
    CHARGERS.iter().for_each(|&id| restart_machine(&mut cooperative.machines[id], 0));
    (0..STEP_COUNT).for_each(|_| run_random_step(&mut cooperative, &mut receipts, rng));
    CHARGERS.iter().for_each(|&id| restart_machine(&mut cooperative.machines[id], seed));
    pass_rounds(&mut cooperative, 8);
    let office = cooperative.office.get_node().get_replica();
    for Receipt { terms, .. } in &receipts {
        assert!(terms.sequence < office.get_applied_length(terms.charger), "seed={seed}: the office lacks {terms:?}");
    }
    for id in CHARGERS {
        let (replica, status) = (get_replica(&cooperative, id), cooperative.machines[id].get_node().get_status());
        let context = format!("seed={seed}, charger={id}: {status:?}");
        assert_eq!((status.unavailable, status.recovering_log_count, status.convicted), (None, 0, vec![]), "{context}");
        assert!(
            office.list_log_ids().all(|log| replica.get_processed_claim(log) == office.get_processed_claim(log)),
            "{context}"
        );
        assert!(encode_states(replica) == encode_states(office), "{context}");
    }
    CHARGERS.iter().any(|&id| get_replica(&cooperative, id).get_start_length(SELLER) > 0)
}

#[test]
fn no_sale_is_lost_and_all_chargers_reach_the_state_of_the_office() {
    let bounds = std::env::var("COWBRIDGE_SWARM_SEEDS").unwrap_or("0..6".into());
    let (start, end) = bounds.split_once("..").unwrap();
    let started_count = (start.parse().unwrap()..end.parse().unwrap()).filter(|&seed| check_seed(seed)).count();
    println!("started_count={started_count}");
    assert!(started_count > 0 || std::env::var_os("COWBRIDGE_SWARM_SEEDS").is_some());
}
