//! Small validator sets at their exact tolerance, against Byzantine validators that act as one.
//!
//! Many origins fork at once, each in its own valley, so one schedule is many trials. Until the final gossip, honest
//! chargers exchange only statements, over random links: they vote without knowing of the forks. The Byzantine
//! validators tell each charger and the office something else, and then fall silent. The adversary reads no threshold.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use cowbridge_fba::{EchoRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, derive_key, open_empty_office, run_seeds};
use cowbridge_node::Node;
use cowbridge_office::{ChargerLifecycle, Replacements};
use cowbridge_protocol::{
    ChargerId, DriverId, Hash, LogClaims, Record, Scope, SectionDraft, Statement, StatementDraft, VotePhase,
};
use cowbridge_storage::MemoryDisk;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ORIGIN_COUNT: u32 = 12;
const PAYMENT_WH: u32 = 1_000;

/// The chargers are the Byzantine validators, the honest ones, one honest observer, and the forking origins.
struct Topology {
    founding: Founding,
    quorum_set: QuorumSet,
    byzantine_count: u32,
    honest: Vec<ChargerId>,
    origins: Vec<ChargerId>,
}

static TOPOLOGIES: LazyLock<[Topology; 3]> =
    LazyLock::new(|| [(3, 4), (4, 5), (6, 9)].map(|(threshold, size)| Topology::new(threshold, size)));

impl Topology {
    fn new(threshold: u32, validator_count: u32) -> Self {
        let sizes = [vec![validator_count as usize + 1], vec![1; ORIGIN_COUNT as usize]].concat();
        let (mut founding, quorum_set) =
            (Founding::from_valley_sizes(&sizes), QuorumSet::new_flat(threshold, ChargerId::range(0..validator_count)));
        let rule = EchoRule::with_full_tolerance(&quorum_set).unwrap();
        let rules = Vec::from_iter((0..sizes.len()).map(|index| (format!("valley-{index}"), rule.clone())));
        founding.network.directory =
            founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
        let byzantine_count = rule.get_fault_count();
        let honest = Vec::from_iter((byzantine_count..=validator_count).map(ChargerId));
        let origins = Vec::from_iter((validator_count + 1..).map(ChargerId).take(ORIGIN_COUNT as usize));
        Self { founding, quorum_set, byzantine_count, honest, origins }
    }
}

struct ForkedLog {
    /// Branch `index` is one payment of driver `index`.
    branches: [Branch; 2],
    /// The branch that each honest charger gets first.
    first_branches: BTreeMap<ChargerId, usize>,
    /// The probability with which the Byzantine validators claim each phase, and the one with which they claim a stop.
    claim_shares: [f64; VotePhase::COUNT],
    stop_share: f64,
    retirement: Option<Arc<Record>>,
    accepted_hash: Option<Hash>,
    is_final_anywhere: bool,
    replaced_wh: [u64; 2],
}

struct Run {
    seed: u64,
    random: ChaCha8Rng,
    topology: &'static Topology,
    cooperative: Cooperative,
    logs: BTreeMap<ChargerId, ForkedLog>,
    statement_counter: u32,
}

impl Run {
    fn new(seed: u64) -> Self {
        let topology = &TOPOLOGIES[seed as usize % TOPOLOGIES.len()];
        let (mut random, mut cooperative) = (ChaCha8Rng::seed_from_u64(seed), Cooperative::new(&topology.founding));
        cooperative.office = open_empty_office(&topology.founding, topology.quorum_set.clone().into(), 0);
        // Replaced credit must not move to another forking origin, which would replace it again.
        Replacements::new(&mut cooperative.office).set_retiring_chargers(
            [Vec::from_iter(ChargerId::range(0..topology.byzantine_count)), topology.origins.clone()].concat(),
        );
        for &charger in &topology.honest {
            // Some owners also require an honest charger of their choice.
            let (machine, planned_set) = (&mut cooperative.machines[charger], topology.quorum_set.clone());
            let validators = vec![*topology.honest.choose(&mut random).unwrap()];
            let own_set = QuorumSet { threshold: 2, validators, inner_sets: vec![planned_set.clone()] };
            machine.policy = if random.random_bool(0.1) { own_set } else { planned_set }.into();
            machine.restart(0);
        }
        cooperative.gossip_among(&topology.honest);
        let mut run = Self { seed, random, topology, cooperative, logs: BTreeMap::new(), statement_counter: 0 };
        run.logs = topology.origins.iter().map(|&origin| (origin, run.create_forked_log(origin))).collect();
        run
    }

    fn create_forked_log(&mut self, origin: ChargerId) -> ForkedLog {
        let branches = [0, 1].map(DriverId).map(|driver| {
            let mut branch = Branch::new(&self.topology.founding, origin);
            branch.append_payment(driver, PAYMENT_WH, driver);
            branch
        });
        let (random, mut chargers) = (&mut self.random, self.topology.honest.clone());
        chargers.shuffle(random);
        let minority_count = random.random_range(1..=chargers.len() / 2);
        let first_branches =
            (0..).zip(chargers).map(|(rank, charger)| (charger, usize::from(rank < minority_count))).collect();
        let is_retired = random.random_bool(0.3);
        let mut choose_share = || *[0.0, 0.3, 0.7, 1.0].choose(random).unwrap();
        ForkedLog {
            branches,
            first_branches,
            claim_shares: VotePhase::ALL.map(|_| choose_share()),
            stop_share: choose_share(),
            retirement: is_retired.then(|| self.retire_charger(origin)),
            accepted_hash: None,
            is_final_anywhere: false,
            replaced_wh: [0; 2],
        }
    }

    fn retire_charger(&mut self, charger: ChargerId) -> Arc<Record> {
        let office = &mut self.cooperative.office;
        ChargerLifecycle::new(office).retire_charger(charger, self.cooperative.time).unwrap();
        let replica = office.get_node().get_replica();
        replica.read_record(replica.get_held_records().iter().next_back().unwrap().end - 1).unwrap()
    }

    /// `None` is the office.
    fn get_node_mut(&mut self, receiver: Option<ChargerId>) -> &mut Node {
        match receiver {
            Some(charger) => self.cooperative.machines[charger].charger.get_node_mut(),
            None => self.cooperative.office.get_node_mut(),
        }
    }

    /// The Byzantine validators mostly back the branch that `receiver` follows.
    fn choose_byzantine_claims(&mut self, receiver: Option<ChargerId>) -> Vec<LogClaims> {
        let random = &mut self.random;
        let choose_claims = |(&log, forked): (&ChargerId, &ForkedLog)| {
            let first_branch = receiver.map_or(1, |charger| forked.first_branches[&charger]);
            let branch = &forked.branches[first_branch ^ usize::from(random.random_bool(0.1))];
            let claims = forked.claim_shares.map(|share| random.random_bool(share).then(|| branch.get_claim(1)));
            let is_stopped = receiver.is_none() || random.random_bool(forked.stop_share);
            LogClaims { log, claims, is_stopped, is_sealed: false, is_explicit: is_stopped || random.random() }
        };
        self.logs.iter().map(choose_claims).collect()
    }

    fn deliver_byzantine_claims(&mut self, receiver: Option<ChargerId>, claims: &[LogClaims]) {
        let (Topology { founding, quorum_set, byzantine_count, .. }, time) = (self.topology, self.cooperative.time);
        self.statement_counter += 1;
        for signer in ChargerId::range(0..*byzantine_count) {
            let sections = claims.iter().map(|&claims| SectionDraft { quorum_set, logs: vec![claims] }).collect();
            let draft = StatementDraft { signer, counter: self.statement_counter, sections, ..Default::default() };
            let statement = Statement::sign(founding.get_directory(), &derive_key("charger", signer.0), &draft);
            self.get_node_mut(receiver).receive_statement(statement.as_bytes(), time).unwrap();
        }
    }

    fn deliver_honest_statements(&mut self, receiver: Option<ChargerId>, link_share: f64) {
        let time = self.cooperative.time;
        for &signer in &self.topology.honest {
            let statement = self.get_node_mut(Some(signer)).get_statements().get_statement(signer, Scope::Primary);
            if let Some(statement) = statement.cloned().filter(|_| self.random.random_bool(link_share)) {
                self.get_node_mut(receiver).receive_statement(statement.as_bytes(), time).unwrap();
            }
        }
    }

    /// Gives `charger` some of its first branches, the other branches and the retirements.
    fn deliver_entries(&mut self, charger: ChargerId, fork_share: f64) {
        let (node, time) = (self.cooperative.machines[charger].charger.get_node_mut(), self.cooperative.time);
        for forked in self.logs.values() {
            if let Some(record) = forked.retirement.clone().filter(|_| self.random.random_bool(0.3)) {
                node.receive_record(record, time).unwrap();
            }
            let first_branch = forked.first_branches[&charger];
            for (index, share) in [(first_branch, 0.9), (1 - first_branch, fork_share)] {
                if self.random.random_bool(share) {
                    node.receive_branches(&forked.branches[index].encode()).unwrap();
                }
            }
        }
    }

    fn run_round(&mut self, link_share: f64, fork_share: f64) {
        let (mut chargers, time) = (self.topology.honest.clone(), self.cooperative.time);
        chargers.shuffle(&mut self.random);
        for charger in chargers {
            let machine = &mut self.cooperative.machines[charger];
            match self.random.random_range(0..40) {
                0 => machine.restart(self.seed),
                1 => machine.replace_data_disk(MemoryDisk::new()),
                _ => {}
            }
            self.deliver_entries(charger, fork_share);
            let claims = self.choose_byzantine_claims(Some(charger));
            self.deliver_byzantine_claims(Some(charger), &claims);
            self.deliver_honest_statements(Some(charger), link_share);
            self.get_node_mut(Some(charger)).commit(time).unwrap();
            self.assert_agreement(charger);
        }
        let claims = self.choose_byzantine_claims(None);
        self.deliver_byzantine_claims(None, &claims);
        self.deliver_honest_statements(None, link_share);
        self.deliver_all_branches(None);
        self.replace_credit();
    }

    fn deliver_all_branches(&mut self, receiver: Option<ChargerId>) {
        let time = self.cooperative.time;
        for bytes in Vec::from_iter(self.logs.values().flat_map(|forked| &forked.branches).map(Branch::encode)) {
            self.get_node_mut(receiver).receive_branches(&bytes).unwrap();
        }
        self.get_node_mut(receiver).commit(time).unwrap();
    }

    fn replace_credit(&mut self) {
        for replacement in
            Replacements::new(&mut self.cooperative.office).replace_stranded_credit(self.cooperative.time).unwrap()
        {
            if let Some(forked) =
                self.logs.get_mut(&replacement.stranded_at).filter(|_| replacement.driver < DriverId(2))
            {
                forked.replaced_wh[replacement.driver] += replacement.amount_wh;
            }
        }
    }

    /// Intact chargers never accept conflicting entries, nor one that spends replaced credit.
    fn assert_agreement(&mut self, charger: ChargerId) {
        let node = self.cooperative.machines[charger].get_node();
        for (&log, forked) in &mut self.logs {
            let (status, seed) = (node.get_log_status(log).unwrap(), self.seed);
            let Some(hash) =
                node.get_replica().get_hash(log, 1).filter(|_| status.accepted > 0 && !status.is_recovering)
            else {
                continue;
            };
            assert_eq!(*forked.accepted_hash.get_or_insert(hash), hash, "conflicting accepts: seed={seed}, log={log}");
            forked.is_final_anywhere |= status.finalized > 0;
            let driver = usize::from(hash == forked.branches[1].get_claim(1).hash);
            let used_wh = forked.replaced_wh[driver] + u64::from(PAYMENT_WH);
            assert!(used_wh <= OPENING_WH.into(), "replaced credit is spent: seed={seed}, log={log}");
        }
    }

    /// Returns the number of logs whose entry is final.
    fn assert_convergence(&mut self) -> usize {
        let honest = &self.topology.honest;
        // A newer, empty statement keeps a charger from relaying what the Byzantine validators told it.
        let empty_claims = Vec::from_iter(self.logs.keys().map(|&log| LogClaims { log, ..LogClaims::default() }));
        honest.iter().for_each(|&charger| self.deliver_byzantine_claims(Some(charger), &empty_claims));
        self.cooperative.send_courier_to_office();
        for _ in 0..2 {
            self.cooperative.gossip_among(honest);
            // A validator that has lost the only copy of its branch would be one more faulty one.
            honest.iter().for_each(|&charger| self.deliver_all_branches(Some(charger)));
        }
        self.cooperative.gossip_among(honest);
        honest.iter().for_each(|&charger| self.assert_agreement(charger));
        for node in honest.iter().map(|&charger| self.cooperative.machines[charger].get_node()) {
            assert!(honest.iter().all(|&charger| node.is_active(charger)), "seed={}", self.seed);
            for (&log, _) in self.logs.iter().filter(|(_, forked)| forked.is_final_anywhere) {
                let status = node.get_log_status(log).unwrap();
                assert_eq!(status.finalized, 1, "no convergence: seed={}, log={log}, {status:?}", self.seed);
            }
        }
        self.logs.values().filter(|forked| forked.is_final_anywhere).count()
    }
}

/// Returns the number of logs whose entry is final.
fn run_seed(seed: u64) -> usize {
    let mut run = Run::new(seed);
    let [link_share, fork_share] =
        [[0.5, 0.8, 1.0], [0.0, 0.0, 0.2]].map(|shares| *shares.choose(&mut run.random).unwrap());
    (0..run.random.random_range(2..=5)).for_each(|_| run.run_round(link_share, fork_share));
    run.assert_convergence()
}

#[test]
fn coordinated_byzantine_validators_cannot_split_the_honest_ones() {
    assert!(run_seeds(96, run_seed).into_iter().sum::<usize>() > 0, "no entry became final");
}
