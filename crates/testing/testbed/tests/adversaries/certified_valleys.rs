//! A swarm of transfers between valleys whose chargers hold each other in changing states, with power cuts, lost data
//! directories and bursts that overrun the transfer lists. `COWBRIDGE_SWARM_SEEDS` selects the seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::sync::LazyLock;

use anyhow::{Context, ensure};
use cowbridge_fba::{EchoRule, QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ROUND_S};
use cowbridge_ledger::WRITE_BUDGET_CAPACITY;
use cowbridge_node::{SNAPSHOT_INTERVAL_ROUNDS, ValleyState};
use cowbridge_phone::Region;
use cowbridge_protocol::{ChargerId, DriverId, Operation, TransferOrder};
use cowbridge_storage::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::invariants::Invariants;
use crate::swarm::read_seeds;

/// Each of the two valleys validates itself.
const VALLEY_SIZE: u32 = 5;
const CHARGER_COUNT: u32 = 2 * VALLEY_SIZE;
/// One that loses its data directory, and one that does not, per valley.
const SELLERS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(5), ChargerId(6)];
const BUYERS: [DriverId; 2] = [DriverId(0), DriverId(1)];
/// Its transfers only fill the lists.
const BURST_DRIVER: DriverId = DriverId(2);
const ACTION_COUNT: usize = 60;
const MAX_DRAIN_ROUND_COUNT: usize = 16;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let mut founding = Founding::from_valley_sizes(&[VALLEY_SIZE as usize; 2]);
    let rules = [0, 1].map(|valley| (format_valley(valley), EchoRule::new(build_set(valley), 1).unwrap()));
    founding.network.directory =
        founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
    founding.region = Region::new(founding.network.directory.clone());
    founding
});

fn format_valley(valley: u32) -> String {
    format!("valley-{valley}")
}

fn list_chargers(valley: u32) -> Vec<ChargerId> {
    ChargerId::range(valley * VALLEY_SIZE..(valley + 1) * VALLEY_SIZE).collect()
}

fn build_set(valley: u32) -> QuorumSet {
    QuorumSet::new_flat(VALLEY_SIZE - 1, list_chargers(valley))
}

fn get_other_valley(charger: ChargerId) -> u32 {
    1 - charger.0 / VALLEY_SIZE
}

struct Execution {
    cooperative: Cooperative,
    invariants: Invariants,
    /// Indexed by charger: how it holds the other valley.
    states: [ValleyState; CHARGER_COUNT as usize],
    /// By seller and buyer: the escrow once all transfers have arrived.
    expected_wh: BTreeMap<(ChargerId, DriverId), u32>,
    actions: Vec<String>,
}

impl Execution {
    fn new() -> Self {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let valley_rules = [0, 1].map(|valley| (format_valley(valley), QuorumRule::new(build_set(valley))));
        let policy = QuorumPolicy { valley_rules: valley_rules.into(), ..build_set(0).into() };
        cooperative.machines.iter_mut().for_each(|machine| machine.policy = policy.clone());
        let accounts = SELLERS.into_iter().flat_map(|seller| BUYERS.map(|buyer| ((seller, buyer), OPENING_WH)));
        let mut execution = Self {
            cooperative,
            invariants: Invariants::new(CHARGER_COUNT, BTreeSet::new(), true),
            states: [ValleyState::Certified; _],
            expected_wh: accounts.collect(),
            actions: Vec::new(),
        };
        ChargerId::range(0..CHARGER_COUNT).for_each(|charger| execution.restart_charger(charger));
        execution
    }

    fn restart_charger(&mut self, charger: ChargerId) {
        self.cooperative.machines[charger].restart(self.cooperative.time as u64);
        let (valley, state) = (format_valley(get_other_valley(charger)), self.states[charger.to_index()]);
        self.cooperative.machines[charger].charger.get_node_mut().force_valley_state(&valley, Some(state));
    }

    /// Does nothing while `source` recovers its log.
    fn append_transfer(&mut self, driver: DriverId, source: ChargerId, destination: ChargerId, amount_wh: u32) {
        let (time, node) = (self.cooperative.time, self.cooperative.machines[source].charger.get_node_mut());
        let Ok(state) = node.get_own_state() else { return };
        let index = state.find_account(driver);
        let old = index.map(|index| state.read_account(index, node.get_replica()).unwrap());
        if old.as_ref().is_some_and(|old| old.escrow_wh < amount_wh) {
            return;
        }
        let (account, nonce) = (index.unwrap_or(state.count_accounts()), old.map_or(1, |old| old.order_nonce + 1));
        let mut operations = Vec::from_iter(index.is_none().then_some(Operation::OpenAccount { driver }));
        operations.push(Operation::TransferOut { account, destination, amount_wh, limit_wh: amount_wh, nonce });
        let order = FOUNDING.sign_order(TransferOrder { driver, source, destination, limit_wh: amount_wh, nonce });
        node.append_entry(operations, order.signature.as_bytes(), time).unwrap();
        node.persist_own_log().unwrap();
        self.expected_wh.entry((source, driver)).and_modify(|escrow_wh| *escrow_wh -= amount_wh);
        self.expected_wh.entry((destination, driver)).and_modify(|escrow_wh| *escrow_wh += amount_wh);
    }

    /// Returns whether a burst leaves `seller` so much of its write budget that it limits no driver.
    fn has_spare_budget(&self, seller: ChargerId) -> bool {
        let state = self.cooperative.machines[seller].get_node().get_own_state();
        state.is_ok_and(|state| state.get_write_budget() > WRITE_BUDGET_CAPACITY / 8 * 7)
    }

    /// The buyer's phone is new, so it carries no updates and orders no transfer.
    fn sell_energy(&mut self, seller: ChargerId, buyer: DriverId, requested_wh: u32) -> anyhow::Result<()> {
        self.cooperative.phones[buyer] = FOUNDING.create_phone(buyer, &MemoryDisk::new());
        let sale = self.cooperative.plug_in(buyer, seller, requested_wh, usize::MAX).outcome.sale;
        if let Some(Ok(receipt)) = sale {
            self.cooperative.machines[seller].close_sessions(self.cooperative.time);
            let escrow_wh = self.expected_wh.get_mut(&(seller, buyer)).unwrap();
            *escrow_wh = escrow_wh
                .checked_sub(receipt.terms.paid_wh)
                .with_context(|| format!("{:?} exceeds escrow_wh={escrow_wh}", receipt.terms))?;
        }
        Ok(())
    }

    fn gossip_in_valley(&mut self, valley: u32) -> anyhow::Result<()> {
        self.cooperative.replace_courier();
        self.cooperative.gossip_among(&list_chargers(valley));
        list_chargers(valley).into_iter().try_for_each(|charger| {
            let result = self.invariants.check_node(charger, self.cooperative.machines[charger].get_node());
            result.with_context(|| format!("charger={charger}"))
        })
    }

    fn run_round(&mut self) -> anyhow::Result<()> {
        self.cooperative.time += ROUND_S;
        (0..2).try_for_each(|valley| self.gossip_in_valley(valley))
    }

    /// Entries cross only to a charger that has asked for them.
    fn visit_from_other_valley(&mut self, charger: ChargerId) {
        let route = [list_chargers(get_other_valley(charger))[2], charger];
        if self.states[charger.to_index()] == ValleyState::Certified {
            self.cooperative.gossip_without_entries(&route);
        } else {
            self.cooperative.replace_courier();
            route.into_iter().cycle().take(4).for_each(|charger| _ = self.cooperative.send_courier(charger));
        }
    }

    fn apply_action(&mut self, rng: &mut ChaCha8Rng, changes_states: bool) -> anyhow::Result<()> {
        let (seller, buyer) = (*SELLERS.choose(rng).unwrap(), *BUYERS.choose(rng).unwrap());
        let (charger, others) =
            (ChargerId(rng.random_range(0..CHARGER_COUNT)), list_chargers(get_other_valley(seller)));
        let kind = rng.random_range(0..20);
        self.actions.push(format!("kind={kind} seller={seller} buyer={buyer} charger={charger}"));
        match kind {
            0..4 => self.append_transfer(buyer, seller, others[rng.random_range(0..2)], 100 * rng.random_range(1..30)),
            4..7 => self.sell_energy(seller, buyer, 100 * rng.random_range(1..30))?,
            7..12 => self.run_round()?,
            12..16 => self.visit_from_other_valley(if rng.random() { seller } else { charger }),
            16 if rng.random() && self.has_spare_budget(seller) => {
                (0..130).for_each(|_| self.append_transfer(BURST_DRIVER, seller, others[4], 1))
            }
            17 => self.restart_charger(charger),
            18 if seller.0 % VALLEY_SIZE == 0 => {
                // Entries that no phone has taken would be lost for good.
                self.gossip_in_valley(seller.0 / VALLEY_SIZE)?;
                self.cooperative.machines[seller].data = MemoryDisk::new();
                self.restart_charger(seller);
            }
            19 if changes_states => {
                let states = [ValleyState::Certified, ValleyState::Followed, ValleyState::Applied];
                self.states[charger.to_index()] = *states.choose(rng).unwrap();
                self.restart_charger(charger);
            }
            _ => {}
        }
        Ok(())
    }

    /// Requires that all credit is spent, and that each seller's validators have applied its whole log.
    fn check_settlement(&self) -> anyhow::Result<()> {
        ensure!(
            self.expected_wh.values().all(|&escrow_wh| escrow_wh == 0),
            "credit is missing: {:?}",
            self.expected_wh
        );
        for seller in SELLERS {
            let length = self.cooperative.machines[seller].get_node().get_replica().get_held_length(seller);
            for validator in list_chargers(seller.0 / VALLEY_SIZE) {
                let node = self.cooperative.machines[validator].get_node();
                let (applied_length, status) =
                    (node.get_replica().get_applied_length(seller), node.get_log_status(seller));
                ensure!(applied_length == length, "log={seller} stalls at validator={validator}: {status:?}");
            }
        }
        Ok(())
    }

    /// Lets new snapshots arise, and connects the valleys.
    fn drain_network(&mut self) -> anyhow::Result<()> {
        self.run_round()?;
        self.cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
        for _ in 0..MAX_DRAIN_ROUND_COUNT {
            // A charger without any earlier list requests a snapshot only for a listed transfer to it.
            for (source, destination) in SELLERS.into_iter().flat_map(|source| SELLERS.map(|it| (source, it))) {
                if get_other_valley(source) != get_other_valley(destination) {
                    self.append_transfer(BURST_DRIVER, source, destination, 1);
                }
            }
            self.run_round()?;
            ChargerId::range(0..CHARGER_COUNT).for_each(|charger| self.visit_from_other_valley(charger));
            for (seller, buyer) in Vec::from_iter(self.expected_wh.keys().copied()) {
                self.sell_energy(seller, buyer, 2 * OPENING_WH)?;
            }
            self.run_round()?;
            if self.check_settlement().is_ok() {
                break;
            }
        }
        self.check_settlement()
    }
}

fn run_seed(seed: u64) -> anyhow::Result<()> {
    let (mut execution, rng) = (Execution::new(), &mut ChaCha8Rng::seed_from_u64(seed));
    let result = (0..ACTION_COUNT).try_for_each(|_| execution.apply_action(rng, seed % 2 == 1));
    result.and_then(|()| execution.drain_network()).with_context(|| format!("actions={:?}", execution.actions))
}

#[test]
fn each_transfer_between_certified_valleys_is_spent_once() {
    let describe_failure = |seed: u64| {
        let result = catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| Err(anyhow::anyhow!("panicked")));
        Some(format!("seed={seed}: {:#}", result.err()?))
    };
    let failures: Vec<_> = read_seeds(0..12).into_par_iter().filter_map(describe_failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
