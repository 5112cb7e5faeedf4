//! Random contacts, plans, automatic closures, restarts and disk losses, beside one tampered origin.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, DRIVER_COUNT, Founding};
use cowbridge_office::{PlanPublisher, ValidatorSets};
use cowbridge_protocol::{ChargerId, DriverId, Operation, TransferOrder};
use cowbridge_storage::MemoryDisk;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 4, 4]));
const TAMPERED: ChargerId = ChargerId(11);

fn append_transfer(cooperative: &mut Cooperative, source: ChargerId, destination: ChargerId) -> Option<()> {
    let node = cooperative.machines[source].charger.get_node_mut();
    let state = node.get_own_state().ok()?;
    let account = state.find_account(DriverId(0))?;
    let (limit_wh, nonce) = (500, state.get_resident_account(account)?.order_nonce + 1);
    let order = FOUNDING.sign_order(TransferOrder { driver: DriverId(0), source, destination, limit_wh, nonce });
    let operation = Operation::TransferOut { account, destination, amount_wh: limit_wh, limit_wh, nonce };
    node.append_entry(vec![operation], order.signature.as_bytes(), cooperative.time).ok()?;
    node.persist_own_log().ok()
}

/// Returns the number of closures.
fn run_seed(seed: u64) -> Result<usize, String> {
    let (mut cooperative, mut rng) = (Cooperative::new(&FOUNDING), ChaCha8Rng::seed_from_u64(seed));
    let (mut honest, mut branches) =
        (Vec::from_iter(ChargerId::range(0..TAMPERED.0)), vec![Branch::new(&FOUNDING, TAMPERED)]);
    let mut backups = Vec::from_iter(honest.iter().map(|_| MemoryDisk::new()));
    let (mut final_hashes, mut closure_count) = (BTreeMap::new(), 0);
    for step in 0..1_200 {
        let charger = ChargerId(rng.random_range(0..TAMPERED.0));
        let machine = &mut cooperative.machines[charger];
        if charger.0.is_multiple_of(2) {
            machine.charger.tuning.max_resident_account_count = 2;
        }
        match rng.random_range(0..400) {
            0..4 => machine.restart(seed),
            4..6 => machine.replace_data_disk(backups[charger].copy_contents()),
            6..8 => backups[charger] = machine.data.copy_contents(),
            8..16 => {
                let index = rng.random_range(0..branches.len());
                let directory = cooperative.office.get_node().get_replica().get_directory();
                let plans = Vec::from_iter(directory.list_later_plans(TAMPERED).filter(|_| rng.random_bool(0.3)));
                match plans.is_empty() {
                    true => branches[index].append_filler(rng.random_range(1..40), index as u8),
                    false => {
                        let operations = plans.into_iter().map(|record| Operation::SwitchPlan { record });
                        branches[index].append_operations(operations.collect(), &[])
                    }
                }
                machine.charger.get_node_mut().receive_segments(&branches[index].encode()).unwrap();
                if seed.is_multiple_of(2) && rng.random_bool(0.15) {
                    branches.push(branches[index].fork_at(branches[index].get_length() - 1));
                }
            }
            16..19 => {
                honest.shuffle(&mut rng);
                let set = QuorumSet::new_flat(3, honest[..4].iter().copied());
                let valley = ["valley-0", "valley-1", "valley-2", "valley-2"][rng.random_range(0..4)];
                let plans =
                    ValidatorSets::new(&cooperative.office).draft_plans(&[(valley, &set)].into(), true).unwrap();
                PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
            }
            19..30 => _ = append_transfer(&mut cooperative, charger, ChargerId(rng.random_range(0..TAMPERED.0))),
            30..55 => {
                cooperative.send_courier_to_office();
                closure_count +=
                    PlanPublisher::new(&mut cooperative.office).close_plans(false, cooperative.time).unwrap().len();
            }
            55..230 => {
                let requested_wh = if rng.random_bool(0.2) { 500 } else { 0 };
                cooperative.plug_in(DriverId(rng.random_range(0..DRIVER_COUNT)), charger, requested_wh, usize::MAX);
                if cooperative.machines[charger].get_node().get_own_state().is_ok() {
                    cooperative.machines[charger].close_sessions(cooperative.time);
                }
            }
            _ => _ = cooperative.run_relay_contact(charger),
        }
        cooperative.time += 1_800;
        let replica = cooperative.machines[charger].get_node().get_replica();
        for length in 1..=replica.get_final_length(TAMPERED) {
            let hash = replica.get_hash(TAMPERED, length);
            if hash.is_some() && *final_hashes.entry(length).or_insert(hash) != hash {
                return Err(format!("seed={seed}: conflict at step={step}, length={length}"));
            }
        }
    }
    for _ in 0..8 {
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&honest);
        for (driver, &charger) in
            DriverId::range(0..DRIVER_COUNT).flat_map(|driver| honest.iter().map(move |id| (driver, id)))
        {
            cooperative.plug_in(driver, charger, 0, usize::MAX);
        }
        cooperative.time += 86_400;
    }
    (0..2).for_each(|_| cooperative.gossip_among(&honest));
    for (id, machine) in cooperative.machines[..TAMPERED.to_index()].iter().enumerate() {
        for log in (0..=TAMPERED.0).map(ChargerId) {
            let (node, reference) =
                (machine.get_node(), cooperative.machines[(log.0 % TAMPERED.0) as usize].get_node().get_replica());
            let expected_length =
                if log == TAMPERED { reference.get_final_length(log) } else { reference.get_held_length(log) };
            let status = node.get_log_status(log).unwrap();
            if status.finalized != expected_length || (log != TAMPERED && !node.is_active(log)) {
                return Err(format!(
                    "seed={seed}, charger={id}, log={log}, expected_length={expected_length}: {status:?}"
                ));
            }
        }
    }
    Ok(closure_count)
}

#[test]
fn ledgers_converge_after_random_plan_changes() {
    let read_seed = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let results = Vec::from_iter((read_seed("FIRST_SEED", 0)..read_seed("END_SEED", 4)).map(run_seed));
    println!("closure_count={}", results.iter().flatten().sum::<usize>());
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}
