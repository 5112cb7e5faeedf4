//! A forking origin and a Byzantine validator of every plan, with closures, seals, replacements and lost data.
//!
//! Statements are delivered one at a time, so that validators echo, vote and ratify before they learn of the fork.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, DRIVER_COUNT, Founding, OPENING_WH, derive_key, run_seeds};
use cowbridge_node::Node;
use cowbridge_office::{ChargerLifecycle, PlanPublisher, Replacements, ValidatorSets};
use cowbridge_protocol::{
    ChargerId, DriverId, Hash, LogClaims, Operation, Scope, SectionDraft, Statement, StatementDraft, VotePhase,
};
use cowbridge_storage::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[7, 2]));
const BYZANTINE_VALIDATOR: ChargerId = ChargerId(3);
const HONEST_ORIGIN: ChargerId = ChargerId(7);
const FORKING_ORIGIN: ChargerId = ChargerId(8);
const HONEST: [ChargerId; 7] =
    [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(4), ChargerId(5), ChargerId(6), HONEST_ORIGIN];

struct Run {
    seed: u64,
    random: ChaCha8Rng,
    cooperative: Cooperative,
    branches: Vec<Branch>,
    statement_counter: u32,
    final_hashes: BTreeMap<u32, Hash>,
    replaced_wh: [u64; DRIVER_COUNT as usize],
}

impl Run {
    fn get_node_mut(&mut self, charger: ChargerId) -> &mut Node {
        self.cooperative.machines[charger].charger.get_node_mut()
    }

    /// Every plan has an echo rule, and tolerates one Byzantine validator.
    fn publish_plan(&mut self) {
        let threshold = self.random.random_range(3..=4);
        let validators = HONEST.choose_multiple(&mut self.random, threshold).copied().chain([BYZANTINE_VALIDATOR]);
        let (set, office) = (QuorumSet::new_flat(threshold as u32, validators), &mut self.cooperative.office);
        let plans = ValidatorSets::new(office).draft_plans(&[("valley-1", &set)].into(), true).unwrap();
        PlanPublisher::new(office).publish_plans(plans, self.cooperative.time).unwrap();
    }

    /// Returns false if the office has not published that many plans.
    fn append_switch(&self, branch: &mut Branch, plan_index: usize) -> bool {
        let directory = self.cooperative.office.get_node().get_replica().get_directory();
        let Some(record) = directory.list_later_plans(FORKING_ORIGIN).nth(plan_index) else { return false };
        branch.append_operations(vec![Operation::SwitchPlan { record }], &[]);
        true
    }

    /// Adds branches that extend `prefix` by `entry_count` entries. `plan_index` is the next plan to switch to.
    fn create_branches(&mut self, prefix: Branch, plan_index: usize, entry_count: u32) {
        if entry_count == 0 {
            return self.branches.push(prefix);
        }
        for variant in (1..=self.random.random_range(1..=2)).map(DriverId) {
            let mut branch = prefix.clone();
            let is_switch = self.random.random_bool(0.3) && self.append_switch(&mut branch, plan_index);
            if !is_switch {
                branch.append_payment(variant, 1_000 * entry_count, variant);
            }
            self.create_branches(branch, plan_index + usize::from(is_switch), entry_count - 1);
        }
    }

    /// Prefers the first branch, so that quorums form.
    fn choose_prefix(&mut self) -> Branch {
        let index = if self.random.random_bool(0.6) { 0 } else { self.random.random_range(0..self.branches.len()) };
        self.branches[index].fork_at(self.random.random_range(1..=self.branches[index].get_length() + 2))
    }

    fn gossip_with_office(&mut self) {
        self.cooperative.send_courier_to_office();
        self.cooperative.gossip_among(&HONEST);
        (0..2).for_each(|_| self.cooperative.send_courier_to_office());
    }

    fn replace_credit(&mut self) {
        for replacement in
            Replacements::new(&mut self.cooperative.office).replace_stranded_credit(self.cooperative.time).unwrap()
        {
            if replacement.stranded_at == FORKING_ORIGIN {
                self.replaced_wh[replacement.driver] += replacement.amount_wh;
            }
        }
    }

    fn deliver_byzantine_statement(&mut self, charger: ChargerId, claim_share: f64) {
        let claims = VotePhase::ALL.map(|phase| {
            let (prefix, share) =
                (self.choose_prefix(), claim_share / if phase == VotePhase::Accepted { 3.0 } else { 1.0 });
            self.random.random_bool(share).then(|| prefix.get_claim(prefix.get_length()))
        });
        let [is_stopped, is_sealed, is_explicit] = [(); 3].map(|()| self.random.random_bool(0.7));
        let logs = vec![LogClaims { log: FORKING_ORIGIN, claims, is_stopped, is_sealed, is_explicit }];
        self.statement_counter += 1;
        let (quorum_set, counter, time) =
            (&QuorumSet::new_flat(3, ChargerId::range(0..4)), self.statement_counter, self.cooperative.time);
        let sections = vec![SectionDraft { quorum_set, logs }];
        let draft = StatementDraft { signer: BYZANTINE_VALIDATOR, counter, sections, ..StatementDraft::default() };
        let statement =
            Statement::sign(FOUNDING.get_directory(), &derive_key("charger", BYZANTINE_VALIDATOR.0), &draft);
        self.get_node_mut(charger).receive_statement(statement.as_bytes(), time).unwrap();
        self.get_node_mut(charger).commit(time).unwrap();
    }

    fn run_step(&mut self, loses_data: bool) {
        let (charger, time, seed) = (*HONEST.choose(&mut self.random).unwrap(), self.cooperative.time, self.seed);
        match self.random.random_range(0..100) {
            0..15 => {
                let bytes = self.choose_prefix().encode();
                self.get_node_mut(charger).receive_branches(&bytes).unwrap();
            }
            15..35 => {
                self.deliver_byzantine_statement(charger, 0.9);
                // A newer, empty statement keeps `charger` from relaying those claims.
                if self.random.random_bool(0.7) {
                    self.deliver_byzantine_statement(charger, 0.0);
                }
            }
            35..38 => self.cooperative.machines[charger].restart(seed),
            38..41 if loses_data => self.cooperative.machines[charger].replace_data_disk(MemoryDisk::new()),
            41..43 => _ = PlanPublisher::new(&mut self.cooperative.office).close_plans(true, time).unwrap(),
            43..46 => {
                self.cooperative.send_courier_to_office();
                self.replace_credit();
            }
            46..48 => self.cooperative.replace_courier(),
            choice if choice < 52 + seed % 5 * 8 => _ = self.cooperative.run_relay_contact(charger),
            _ => {
                for signer in HONEST {
                    let statement =
                        self.get_node_mut(signer).get_statements().get_statement(signer, Scope::Primary).cloned();
                    if let Some(statement) = statement.filter(|_| self.random.random_bool(0.7)) {
                        self.get_node_mut(charger).receive_statement(statement.as_bytes(), time).unwrap();
                    }
                }
            }
        }
        self.get_node_mut(charger).commit(time).unwrap();
        self.assert_agreement(charger);
    }

    fn assert_agreement(&mut self, charger: ChargerId) {
        let replica = self.cooperative.machines[charger].get_node().get_replica();
        for length in 1..=replica.get_final_length(FORKING_ORIGIN) {
            let hash = replica.get_hash(FORKING_ORIGIN, length).unwrap();
            assert_eq!(*self.final_hashes.entry(length).or_insert(hash), hash, "seed={}, length={length}", self.seed);
        }
    }

    fn assert_convergence(&mut self) {
        HONEST.into_iter().for_each(|charger| self.assert_agreement(charger));
        let machines = HONEST.map(|charger| &self.cooperative.machines[charger]);
        let statuses = machines.map(|machine| machine.get_node().get_log_status(FORKING_ORIGIN).unwrap());
        let case = format!("seed={}, statuses={statuses:?}", self.seed);
        for (machine, status) in machines.iter().zip(&statuses) {
            assert_eq!(status.finalized as usize, self.final_hashes.len(), "{case}");
            assert_eq!(machine.list_final_payments(HONEST_ORIGIN).len(), 2, "{case}");
            assert!(HONEST.iter().all(|&charger| machine.get_node().is_active(charger)), "{case}");
        }
        let mut used_wh = self.replaced_wh;
        for (_, driver, amount_wh) in machines[0].list_final_payments(FORKING_ORIGIN) {
            used_wh[driver] += u64::from(amount_wh);
        }
        // No branch has a payment of driver 0.
        assert_eq!([used_wh[0], used_wh.into_iter().fold(0, u64::max)], [u64::from(OPENING_WH); 2], "{case}");
    }
}

fn run_seed(seed: u64) {
    let mut run = Run {
        seed,
        random: ChaCha8Rng::seed_from_u64(seed),
        cooperative: Cooperative::new(&FOUNDING),
        branches: Vec::new(),
        statement_counter: 0,
        final_hashes: BTreeMap::new(),
        replaced_wh: [0; _],
    };
    let ([has_switched, closes_first_plan, loses_data], mut prefix) =
        (run.random.random::<[bool; 3]>(), Branch::new(&FOUNDING, FORKING_ORIGIN));
    // Credit that is stranded at the Byzantine validator must not move to the forking origin.
    Replacements::new(&mut run.cooperative.office).set_retiring_chargers(vec![FORKING_ORIGIN]);
    run.publish_plan();
    if has_switched {
        run.append_switch(&mut prefix, 0);
        run.get_node_mut(ChargerId(0)).receive_segments(&prefix.encode()).unwrap();
    }
    run.gossip_with_office();
    if closes_first_plan {
        PlanPublisher::new(&mut run.cooperative.office).close_plans(true, run.cooperative.time).unwrap();
    }
    run.publish_plan();
    run.gossip_with_office();
    run.create_branches(prefix, has_switched.into(), 4);
    run.cooperative.buy_energy(DriverId(0), HONEST_ORIGIN, 1_000).unwrap();
    for charger in HONEST {
        let (bytes, time) = (run.choose_prefix().encode(), run.cooperative.time);
        run.get_node_mut(charger).receive_segments(&bytes).unwrap();
        run.get_node_mut(charger).commit(time).unwrap();
    }
    (0..run.random.random_range(10..150)).for_each(|_| run.run_step(loses_data));
    ChargerLifecycle::new(&mut run.cooperative.office).retire_charger(FORKING_ORIGIN, run.cooperative.time).unwrap();
    for round in 0..6 {
        run.gossip_with_office();
        run.replace_credit();
        if round == 3 {
            let sale = run.cooperative.buy_energy(DriverId(0), HONEST_ORIGIN, 1_000);
            assert!(sale.is_ok(), "seed={seed}: {sale:?}");
        }
        // A validator that has lost the only copy of its echoed branch would be a second faulty one.
        for branch in run.branches.clone().iter().filter(|_| loses_data) {
            HONEST
                .into_iter()
                .for_each(|charger| _ = run.get_node_mut(charger).receive_branches(&branch.encode()).unwrap());
            run.cooperative.office.get_node_mut().receive_branches(&branch.encode()).unwrap();
        }
        run.cooperative.time += 86_400;
    }
    run.assert_convergence();
}

#[test]
fn forked_log_converges_and_its_credit_is_replaced_once() {
    run_seeds(32, run_seed);
}
