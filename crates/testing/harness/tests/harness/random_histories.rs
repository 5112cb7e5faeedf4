//! One random history, with plans, a conviction and abandonments, reaches five chargers that hold it in different ways.
//! Each answer equals that of the charger with the whole history, or says that it is unavailable. Every validator signs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, DRIVER_COUNT, Founding, ROUND_S, run_seeds};
use cowbridge_node::{AccountReporter, Node, RecordLookup, SNAPSHOT_INTERVAL_ROUNDS, ValleyState};
use cowbridge_office::{
    AllowanceIssuer, Balances, DutyKind, LogAbandoner, PlanPublisher, ValidatorSets, Watermarks, list_duties,
};
use cowbridge_protocol::{AccountRow, BLOCK_LENGTH, ChargerId, DriverId, EntryId, Operation, Scope, VotePhase};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::ReceiptStatus;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random_balances::run_step;

/// Valley 0 has the founding validators, and valley 1 the five observers. Plans for valley 2 may name those.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 5, 3]));
const WHOLE: ChargerId = ChargerId(4);
const PRUNED: ChargerId = ChargerId(5);
/// It loses its data directory after each snapshot.
const STARTED: ChargerId = ChargerId(6);
/// It prunes too.
const FOLLOWING: ChargerId = ChargerId(7);
const CERTIFYING: ChargerId = ChargerId(8);
const OBSERVERS: [ChargerId; 4] = [PRUNED, STARTED, FOLLOWING, CERTIFYING];
/// In valley 2. It has no machine.
const FORKER: ChargerId = ChargerId(11);
const BUDGET_BYTES: u64 = 10_000;
/// Each ends with a snapshot.
const PERIOD_COUNT: usize = 3;
const MILESTONE_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Question {
    FinalPrefix,
    Standing,
    Entry,
    ReceiptStatus,
    Sessions,
    Grants,
    /// What a wallet that holds its grants computes from a row.
    Balances,
    IncomingTransfers,
    /// The escrow, the deposits and the debt that a row states.
    Amounts,
    Debts,
}

/// The first difference per observer and question.
type Differences = BTreeMap<(ChargerId, Question), String>;

struct History {
    seed: u64,
    cooperative: Cooperative,
    rng: ChaCha8Rng,
    wallet_backups: Vec<Vec<u8>>,
    /// Makes phones, references and fictitious drivers distinct.
    serial_number: u32,
    /// Of the newest plan of each valley.
    validators: [Vec<ChargerId>; 3],
    differences: Differences,
    /// What the history has reached.
    milestones: BTreeSet<&'static str>,
}

fn list_chargers() -> Vec<ChargerId> {
    ChargerId::range(0..FORKER.0).collect()
}

impl History {
    fn new(seed: u64) -> Self {
        let mut cooperative = Cooperative::new(&FOUNDING);
        cooperative.machines.truncate(FORKER.to_index());
        if seed % 2 == 1 {
            let caps_wh = BTreeMap::from_iter(list_chargers().into_iter().map(|charger| (charger, 150_000)));
            AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 60_000, 0).unwrap();
        }
        let mut history = Self {
            seed,
            wallet_backups: cooperative.phones.iter().map(|phone| phone.back_up_wallet()).collect(),
            cooperative,
            rng: ChaCha8Rng::seed_from_u64(seed),
            serial_number: 1_000,
            validators: std::array::from_fn(|_| ChargerId::range(0..4).collect()),
            differences: Differences::new(),
            milestones: BTreeSet::new(),
        };
        list_chargers().into_iter().for_each(|id| history.restart_charger(id));
        history
    }

    fn get_node(&self, id: ChargerId) -> &Node {
        self.cooperative.machines[id].get_node()
    }

    fn restart_charger(&mut self, id: ChargerId) {
        let machine = &mut self.cooperative.machines[id];
        machine.restart(self.seed);
        let tuning = &mut machine.charger.tuning;
        if id != WHOLE {
            tuning.min_skipped_entry_count = 2;
        }
        if OBSERVERS.contains(&id) {
            tuning.max_resident_account_count = [4, usize::MAX][(self.seed / 2 % 2) as usize];
            tuning.disk_budget_bytes = if id == STARTED { tuning.disk_budget_bytes } else { BUDGET_BYTES };
        }
        let state = match id {
            FOLLOWING => ValleyState::Followed,
            CERTIFYING => ValleyState::Certified,
            _ => ValleyState::Applied,
        };
        (0..3).for_each(|index| {
            machine.charger.get_node_mut().force_valley_state(&format!("valley-{index}"), Some(state))
        });
    }

    /// In each round of checkpoints, the courier visits every charger twice, and the office runs its duties.
    fn run_rounds(&mut self, round_count: u32) {
        let cooperative = &mut self.cooperative;
        for _ in 0..round_count {
            cooperative.time += ROUND_S;
            for _ in 0..2 {
                cooperative.send_courier_to_office();
                list_chargers().into_iter().for_each(|id| assert!(cooperative.run_relay_contact(id).error.is_none()));
            }
            for duty in list_duties(false) {
                if let DutyKind::Ledger(duty) = duty.kind {
                    cooperative.office.run_duty(duty, cooperative.time).unwrap();
                }
            }
        }
    }

    fn run_driver_steps(&mut self, step_count: u32) {
        for _ in 0..step_count {
            self.serial_number += 1;
            run_step(&mut self.cooperative, &mut self.wallet_backups, self.serial_number, &mut self.rng);
        }
    }

    /// Appends `entry_count` entries that move no credit to each running log.
    fn append_filler(&mut self, entry_count: u32) {
        for machine in &mut self.cooperative.machines {
            let node = machine.charger.get_node_mut();
            for _ in 0..entry_count {
                self.serial_number += 1;
                let operations = vec![Operation::OpenAccount { driver: DriverId(self.serial_number) }];
                node.append_entry(operations, &[], self.cooperative.time).unwrap();
            }
            node.persist_own_log().unwrap();
        }
    }

    fn publish_plan(&mut self, valley: usize, candidates: &[ChargerId]) {
        self.validators[valley] = candidates.choose_multiple(&mut self.rng, 4).copied().collect();
        let (office, set) = (&mut self.cooperative.office, QuorumSet::new_flat(3, self.validators[valley].clone()));
        let plans = ValidatorSets::new(office).draft_plans(&[(&*format!("valley-{valley}"), &set)].into(), true);
        PlanPublisher::new(office).publish_plans(plans.unwrap(), self.cooperative.time).unwrap();
        self.run_rounds(3);
    }

    fn convict_forker(&mut self) {
        let mut branches = [Branch::new(&FOUNDING, FORKER), Branch::new(&FOUNDING, FORKER)];
        for (variant, branch) in (0..).zip(&mut branches) {
            branch.append_filler(2, variant);
            let node = self.cooperative.machines[usize::from(variant)].charger.get_node_mut();
            node.receive_segments(&branch.encode()).unwrap();
        }
    }

    fn abandon_log(&mut self) {
        let charger = *[ChargerId(1), ChargerId(9), STARTED].choose(&mut self.rng).unwrap();
        let (log, time) = (self.cooperative.machines[charger].charger.get_id(), self.cooperative.time);
        let mut abandoner = LogAbandoner::new(&mut self.cooperative.office);
        let draft = abandoner.draft_abandonment(&[log].into(), time).unwrap();
        assert_eq!(draft.plans, [], "seed={}: the validators have a quorum", self.seed);
        abandoner.sign_abandonment(draft, true, time).unwrap();
        self.cooperative.machines[charger].close_sessions(time);
        self.run_rounds(3);
    }

    fn run_event(&mut self) {
        match self.rng.random_range(0..8) {
            0 => self.publish_plan(0, &[0, 1, 2, 3, 9, 10].map(ChargerId)),
            1 => self.publish_plan(2, &[0, 1, 2, 3, 9, 10].map(ChargerId)),
            2 => self.convict_forker(),
            3 => self.abandon_log(),
            4 => {
                let id = *list_chargers().choose(&mut self.rng).unwrap();
                self.restart_charger(id);
            }
            _ => self.run_driver_steps(20),
        }
    }

    /// Lets the snapshots become due, certifies them, and signs a watermark for all entries.
    fn pass_snapshot_interval(&mut self) {
        self.append_filler(2 * BLOCK_LENGTH);
        self.run_rounds(2);
        let (office, time) = (&mut self.cooperative.office, self.cooperative.time);
        let watermark = office.describe_backup(office.get_node().get_replica(), time);
        Watermarks::new(office).publish_watermark(watermark, time).unwrap();
        self.run_rounds(1);
        self.cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
        // A snapshot covers no record that has arrived since the start.
        list_chargers().into_iter().for_each(|id| self.restart_charger(id));
        for _ in 0..9 {
            self.append_filler(2);
            self.run_rounds(1);
        }
    }

    /// Empties the data directory of `emptied`, and brings it snapshots first. The history is so short that a phone
    /// would otherwise bring all of it.
    fn start_from_snapshots(&mut self, emptied: ChargerId) {
        self.run_rounds(1);
        self.cooperative.machines[emptied].data = MemoryDisk::new();
        self.restart_charger(emptied);
        let (cooperative, mut disk) = (&mut self.cooperative, MemoryDisk::new());
        cooperative.courier = FOUNDING.create_phone(DriverId(DRIVER_COUNT), &disk);
        for _ in 0..3 {
            cooperative.send_courier_to_office();
            list_chargers()
                .into_iter()
                .filter(|&id| id != emptied)
                .for_each(|id| _ = cooperative.run_relay_contact(id));
            cooperative.courier.save_relay(cooperative.time).unwrap();
            for file in disk.list_files().iter().filter(|file| file.contains("-segments")) {
                disk.truncate(file, 0).unwrap();
            }
            cooperative.courier =
                cowbridge_phone::Phone::open(FOUNDING.region.clone(), Box::new(disk.clone())).unwrap();
            (0..2).for_each(|_| _ = cooperative.run_relay_contact(emptied));
        }
        self.run_rounds(3);
    }

    /// Each running log gets an entry, which must become final, and which each of its validators must accept.
    fn assert_validators_sign(&mut self) {
        self.run_rounds(2);
        self.append_filler(1);
        self.run_rounds(4);
        for machine in &self.cooperative.machines {
            let (log, replica) = (machine.charger.get_id(), machine.get_node().get_replica());
            let (length, status) = (replica.get_held_length(log), machine.get_node().get_status());
            let describe_log = |id| format!("\ncharger={id}: {:?}", self.get_node(id).get_log_status(log));
            let statuses = String::from_iter(list_chargers().into_iter().map(describe_log));
            let context = format!("seed={}, log={log}, validators={:?}{statuses}", self.seed, self.validators);
            assert_eq!((status.unavailable, &status.withheld_logs), (None, &Vec::new()), "{context}");
            let valley = replica.get_directory().get_valleys().find_valley(log).unwrap();
            for &id in &self.validators[usize::from(valley)] {
                let statements = Scope::BOTH.map(|scope| self.get_node(id).get_statements().get_statement(id, scope));
                let lengths = statements.into_iter().flatten().map(|it| it.get_length(log, VotePhase::Accepted));
                assert_eq!(lengths.max(), Some(length), "validator={id} has not signed: {context}");
            }
            assert_eq!(self.cooperative.office.get_node().get_replica().get_final_length(log), length, "{context}");
        }
        let balances = Balances::new(&mut self.cooperative.office).list_balances().unwrap();
        assert!(balances.iter().all(|it| it.is_balanced()), "seed={}: {balances:?}", self.seed);
    }

    fn compare_answers(&mut self) {
        let mut differences = std::mem::take(&mut self.differences);
        for observer in OBSERVERS {
            let (node, whole) = (self.get_node(observer), self.get_node(WHOLE));
            let mut comparison = Comparison { seed: self.seed, observer, node, whole, differences: &mut differences };
            whole.get_replica().list_log_ids().for_each(|log| comparison.compare_log(log));
            DriverId::range(0..DRIVER_COUNT).for_each(|driver| comparison.compare_driver(driver));
            for stored in self.cooperative.phones.iter().flat_map(|phone| phone.list_receipts().unwrap()) {
                let terms = stored.receipt.terms;
                let is_held = node.get_replica().read_entry(terms.charger, terms.sequence).is_some();
                let [status, expected] = [node, whole].map(|node| node.get_receipt_status(&stored.receipt));
                let status = Some(status).filter(|&status| is_held || status != ReceiptStatus::Pending);
                comparison.compare_answer(Question::ReceiptStatus, terms, status, expected);
            }
        }
        self.differences = differences;
        let has_start = |id| {
            let replica = self.get_node(id).get_replica();
            replica.list_log_ids().any(|log| replica.get_start_length(log) > 0)
        };
        assert!(!has_start(WHOLE), "seed={}", self.seed);
        let (whole, is_validator) = (self.get_node(WHOLE), |id| self.validators[2].contains(&id));
        let milestones: [_; MILESTONE_COUNT] = [
            ("pruning", has_start(PRUNED) && self.get_node(PRUNED).get_replica().has_sparse_records()),
            ("pruning of a followed valley", has_start(FOLLOWING)),
            ("start from a snapshot", has_start(STARTED)),
            ("validator without history", [PRUNED, STARTED].into_iter().any(|id| has_start(id) && is_validator(id))),
            ("conviction", !whole.is_active(FORKER)),
            ("abandonment", whole.get_replica().count_logs() > FORKER.0 + 1),
        ];
        self.milestones.extend(milestones.into_iter().filter_map(|(name, is_reached)| is_reached.then_some(name)));
    }
}

struct Comparison<'a> {
    seed: u64,
    observer: ChargerId,
    node: &'a Node,
    whole: &'a Node,
    differences: &'a mut Differences,
}

impl Comparison<'_> {
    /// An `answer` of `None` says that it is unavailable.
    fn compare_answer<T: Debug + PartialEq>(
        &mut self,
        question: Question,
        subject: impl Debug,
        answer: Option<T>,
        expected: T,
    ) {
        if let Some(answer) = answer.filter(|answer| *answer != expected) {
            let text = format!("seed={}, subject={subject:?}: answer={answer:?}, expected={expected:?}", self.seed);
            self.differences.entry((self.observer, question)).or_insert(text);
        }
    }

    fn compare_log(&mut self, log: ChargerId) {
        let [replica, whole] = [self.node, self.whole].map(Node::get_replica);
        // A certified log states how long its known prefix is.
        let length = match replica.get_log_state(log) {
            ValleyState::Certified => replica.get_final_length(log).min(whole.get_final_length(log)),
            _ => whole.get_final_length(log),
        };
        let claim = replica.get_final_claim(log).map(|claim| (claim.length, claim.hash));
        let expected = whole.get_hash(log, length).map(|hash| (length, hash));
        self.compare_answer(Question::FinalPrefix, log, Some(claim), expected);
        self.compare_answer(Question::Standing, log, Some(self.node.is_active(log)), self.whole.is_active(log));
        for sequence in (0..length).step_by(7) {
            let expected = whole.read_entry(log, sequence).unwrap();
            self.compare_answer(Question::Entry, (log, sequence), replica.read_entry(log, sequence), expected);
        }
    }

    fn compare_driver(&mut self, driver: DriverId) {
        let logs = BTreeSet::from_iter(self.whole.get_replica().list_log_ids());
        let [rows, expected_rows] =
            [self.node, self.whole].map(|node| node.describe_accounts(driver, logs.clone(), &[], &mut { u32::MAX }));
        let reporters = [self.node, self.whole].map(|node| AccountReporter::new(node.get_replica()));
        let [debts, expected_debts] =
            reporters.each_ref().map(|it| BTreeSet::from_iter(it.list_logs_with_debt(driver)));
        for (log, expected) in expected_rows {
            // A row states the prefix for which it holds.
            let prefix_length = self.node.get_log_status(log).unwrap().finalized;
            if prefix_length < self.whole.get_replica().get_held_length(log) {
                continue;
            }
            let (row, subject) = (rows.get(&log), (driver, log));
            let settle_row = |row: &AccountRow| {
                let net_wh = row.compute_net_wh(expected.deposited_wh);
                (net_wh, AccountRow { escrow_wh: 0, deposited_wh: 0, debt_wh: 0, incoming: Vec::new(), ..*row })
            };
            let list_amounts = |row: &AccountRow| [row.escrow_wh, row.deposited_wh, row.debt_wh];
            self.compare_answer(Question::Balances, subject, row.map(settle_row), settle_row(&expected));
            self.compare_answer(Question::IncomingTransfers, subject, row.map(|it| &it.incoming), &expected.incoming);
            self.compare_answer(Question::Amounts, subject, row.map(list_amounts), list_amounts(&expected));
            self.compare_answer(
                Question::Debts,
                (driver, log),
                Some(debts.contains(&log)),
                expected_debts.contains(&log),
            );
            let start = EntryId { log, sequence: self.node.get_replica().get_start_length(log) };
            let [sessions, expected] = reporters.each_ref().map(|reporter| {
                let sessions = reporter.list_sessions(driver, start, &mut { u32::MAX })?;
                Some(Vec::from_iter(sessions.into_iter().map(|it| (it.terms, it.minute, it.returned_wh))))
            });
            self.compare_answer(Question::Sessions, (driver, log), sessions, expected.unwrap());
        }
        let [list, mut expected] =
            [self.node, self.whole].map(|node| RecordLookup::new(node.get_replica()).list_grants(driver, 0));
        // A list that is not exhaustive is complete only below its `record_end`.
        expected
            .grants
            .retain(|number, _| list.is_exhaustive || *number < list.record_end || list.grants.contains_key(number));
        self.compare_answer(Question::Grants, driver, Some(list.grants), expected.grants);
    }
}

fn run_seed(seed: u64) -> (Differences, BTreeSet<&'static str>) {
    let mut history = History::new(seed);
    for period in 0..PERIOD_COUNT {
        (0..6).for_each(|_| history.run_event());
        history.pass_snapshot_interval();
        history.start_from_snapshots(STARTED);
        for _ in 0..2 {
            let validator =
                *history.validators[[0, 2][history.rng.random_range(0..2)]].choose(&mut history.rng).unwrap();
            if validator != WHOLE {
                history.start_from_snapshots(validator);
            }
        }
        if period > 0 {
            history.publish_plan(2, &[&OBSERVERS[..], &[WHOLE]].concat());
        }
        history.run_driver_steps(10);
        history.assert_validators_sign();
        history.compare_answers();
    }
    (history.differences, history.milestones)
}

static RESULTS: LazyLock<Vec<(Differences, BTreeSet<&str>)>> = LazyLock::new(|| run_seeds(4, run_seed));

#[track_caller]
fn assert_no_differences(observers: &[ChargerId], is_asked: impl Fn(Question) -> bool) {
    let differences = RESULTS.iter().flat_map(|(differences, _)| differences);
    let differences = differences.filter(|((id, question), _)| observers.contains(id) && is_asked(*question));
    let text = String::from_iter(differences.map(|(key, text)| format!("\n{key:?}: {text}")));
    assert!(text.is_empty(), "answers differ:{text}");
}

#[test]
fn every_validator_signs_and_every_running_log_becomes_final() {
    let milestones = BTreeSet::from_iter(RESULTS.iter().flat_map(|(_, milestones)| milestones));
    assert_eq!(milestones.len(), MILESTONE_COUNT, "the histories have reached only {milestones:?}");
}

#[test]
fn pruned_and_snapshot_started_chargers_give_every_answer_of_a_whole_one() {
    assert_no_differences(&[PRUNED, STARTED], |_| true);
}

#[test]
fn following_and_certifying_chargers_give_the_ledger_and_the_balances_of_a_whole_one() {
    assert_no_differences(&[FOLLOWING, CERTIFYING], |question| question <= Question::Balances);
}

#[test]
fn following_charger_lists_the_incoming_transfers_of_a_whole_one() {
    assert_no_differences(&[FOLLOWING], |question| question == Question::IncomingTransfers);
}

/// An open bug: each transfer out of a log drops the notices of its earlier ones to certified valleys.
#[test]
#[should_panic(expected = "answers differ")]
fn certifying_charger_lists_the_incoming_transfers_of_a_whole_one() {
    assert_no_differences(&[CERTIFYING], |question| question == Question::IncomingTransfers);
}

/// An open bug: without a deposited grant, which it has pruned, a followed log understates the account's deposits.
#[test]
#[should_panic(expected = "answers differ")]
fn following_and_certifying_chargers_state_the_amounts_of_a_whole_one() {
    assert_no_differences(&[FOLLOWING, CERTIFYING], |question| question == Question::Amounts);
}

/// An open bug: without the grant that has repaid an advance, a followed log keeps the debt.
#[test]
#[should_panic(expected = "answers differ")]
fn following_and_certifying_chargers_list_the_debts_of_a_whole_one() {
    assert_no_differences(&[FOLLOWING, CERTIFYING], |question| question == Question::Debts);
}
