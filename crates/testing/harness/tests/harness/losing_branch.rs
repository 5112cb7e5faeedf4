//! A charger that may archive the losing branch of a fork, under seeded sequences of deliveries and disk faults.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, Machine, ScriptedPhone, UniformDraft};
use cowbridge_ledger::LogState;
use cowbridge_node::{ARCHIVE_FILE, Disks, JOURNAL_FILE, Node, SNAPSHOT_FILE, ScrubCursor, provision_identity};
use cowbridge_office::Office;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Claim, DriverId, Hash, SegmentWriter, Statement, VotePhase};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::Step::*;
use crate::disks::sign_filler_records_from;

const LATE: ChargerId = ChargerId(3);
const BYZANTINE_NODE: ChargerId = ChargerId(4);
const FINAL_LENGTH: u32 = 14 * BLOCK_LENGTH + 5;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(BYZANTINE_NODE.0 + 1));

/// The branch that chargers 0 to 2 have finalized in three parts, their statements after each part, and their disks.
struct History {
    branch: Branch,
    statements: Vec<Vec<Arc<Statement>>>,
    disks: Vec<[MemoryDisk; 2]>,
}

static HISTORY: LazyLock<History> = LazyLock::new(|| {
    let (mut cooperative, mut branch) = (Cooperative::new(&FOUNDING), Branch::new(&FOUNDING, BYZANTINE_NODE));
    let statements = Vec::from_iter([70, 8 * BLOCK_LENGTH, FINAL_LENGTH].map(|length| {
        branch.append_filler(length - branch.get_length(), 0);
        cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
        cooperative.machines[0].get_node().get_statements().list_statements().cloned().collect()
    }));
    let copy_disks = |machine: &Machine| [&machine.data, &machine.secure].map(MemoryDisk::copy_contents);
    History { branch, statements, disks: cooperative.machines.iter().map(copy_disks).collect() }
});

fn load_history() -> Cooperative {
    let mut cooperative = Cooperative { time: 86_400, ..Cooperative::new(&FOUNDING) };
    for (machine, disks) in cooperative.machines.iter_mut().zip(&HISTORY.disks) {
        [machine.data, machine.secure] = disks.each_ref().map(MemoryDisk::copy_contents);
        machine.restart(0);
    }
    cooperative
}

fn encode_stripped(branch: &Branch) -> Vec<u8> {
    SegmentWriter::encode_all(&Vec::from_iter(branch.list_blocks().map(|block| block.narrow(0, u32::MAX))))
}

/// Commits enough records, numbered from `first_record`, to make a snapshot due.
fn write_snapshot(node: &mut Node, first_record: u32) {
    node.receive_records(sign_filler_records_from(&FOUNDING, first_record), 0).unwrap();
    node.commit(0).unwrap();
}

/// Flips a bit in each of the first ten blocks of an archive that holds only the log of [`BYZANTINE_NODE`].
fn damage_blocks(disk: &MemoryDisk) {
    (0..5_000).step_by(100).for_each(|offset| disk.flip_bit(ARCHIVE_FILE, 8 * offset));
}

fn scrub_archive(node: &Node) {
    let mut cursor = ScrubCursor::default();
    while node.scrub_archive(&mut cursor) {}
}

#[derive(Clone, Copy)]
enum Step {
    DeliverEntries,
    DeliverStatements,
    FillJournal,
    Commit,
    DeferCompaction,
    Compact,
    Precheck,
    Scrub,
    Restart,
    CopyDisk,
    RestoreDisk,
    DamageFile,
    FailWrite,
    Sell,
    VisitOther,
    VisitLate,
}

#[rustfmt::skip]
const STEP_WEIGHTS: [(Step, u32); 16] = [
    (DeliverEntries, 4), (DeliverStatements, 3), (FillJournal, 3), (Commit, 3), (DeferCompaction, 1), (Compact, 2),
    (Precheck, 1), (Scrub, 1), (Restart, 1), (CopyDisk, 1), (RestoreDisk, 1), (DamageFile, 1), (FailWrite, 1),
    (Sell, 1), (VisitOther, 1), (VisitLate, 3),
];

struct Run {
    cooperative: Cooperative,
    random: ChaCha8Rng,
    /// The winning branch, then the losing one.
    branches: [Branch; 2],
    fork_length: u32,
    old_disk: MemoryDisk,
    next_record: u32,
    /// The indexes of the branches for which [`LATE`] has voted beyond the fork.
    voted_branches: BTreeSet<usize>,
    has_archived_losing_branch: bool,
    /// The hash after each entry of each honest log. They share their digests with the log of [`BYZANTINE_NODE`].
    honest_hashes: [Vec<Hash>; BYZANTINE_NODE.to_index()],
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let fork_length = random.random_range(0..10) * BLOCK_LENGTH + random.random_range(0..3) * 20;
        let mut losing = HISTORY.branch.fork_at(fork_length);
        losing.append_filler(random.random_range(1..FINAL_LENGTH + 100 - fork_length), 1);
        Self {
            cooperative: load_history(),
            random,
            branches: [HISTORY.branch.clone(), losing],
            fork_length,
            old_disk: MemoryDisk::new(),
            next_record: 1_000,
            voted_branches: BTreeSet::new(),
            has_archived_losing_branch: false,
            honest_hashes: Default::default(),
        }
    }

    /// Errors are ignored, because an injected fault may cause any of them.
    fn run_step(&mut self, step: Step) {
        let (random, time) = (&mut self.random, self.cooperative.time);
        let machine = &mut self.cooperative.machines[LATE];
        let node = machine.charger.get_node_mut();
        match step {
            DeliverEntries => {
                let branch = &self.branches[usize::from(random.random_ratio(3, 4))];
                let prefix = branch.fork_at(random.random_range(1..30) * BLOCK_LENGTH);
                node.receive_segments(&if random.random() { prefix.encode() } else { encode_stripped(&prefix) })
                    .unwrap();
            }
            DeliverStatements => {
                for statement in HISTORY.statements.choose(random).unwrap() {
                    node.receive_statement(statement.as_bytes(), time).unwrap();
                }
            }
            FillJournal => {
                // Three records make an archiving due, and ten a snapshot.
                let mut records = sign_filler_records_from(&FOUNDING, self.next_record);
                records.truncate(if random.random() { 3 } else { 10 });
                self.next_record += 10;
                node.receive_records(records, time).unwrap();
                _ = node.commit(time);
            }
            Commit => _ = node.commit(time),
            DeferCompaction => node.defer_compaction(),
            Compact => (0..random.random_range(1..30)).for_each(|_| _ = node.run_compaction_step(20_000, time)),
            Precheck => {
                node.check_received_entries(&mut ChargerId(0));
                node.verify_received_statements(&mut 0);
            }
            Scrub => scrub_archive(node),
            Restart => machine.restart(random.random()),
            CopyDisk => self.old_disk = machine.data.copy_contents(),
            RestoreDisk => machine.replace_data_disk(self.old_disk.copy_contents()),
            DamageFile => {
                let file = *[ARCHIVE_FILE, ARCHIVE_FILE, SNAPSHOT_FILE, JOURNAL_FILE].choose(random).unwrap();
                // The blocks of each archiving precede its records, which are far larger.
                let byte_count = machine.data.get_size(file).unwrap().min(10_000 << random.random_range(0..8));
                if byte_count > 0 && random.random_ratio(3, 4) {
                    machine.data.flip_bit(file, random.random_range(0..8 * byte_count));
                } else if byte_count > 0 && file == ARCHIVE_FILE {
                    _ = machine.data.truncate(file, random.random_range(0..byte_count));
                }
            }
            FailWrite => {
                let timing = *FaultTiming::ALL.choose(random).unwrap();
                machine.fault_plan.fail_after(random.random_range(0..15), timing, FaultKind::DiskFull);
            }
            Sell => {
                self.cooperative.plug_in(DriverId(0), LATE, 10, usize::MAX);
                let charger = &mut self.cooperative.machines[LATE].charger;
                for session in Vec::from_iter(charger.list_open_sessions().copied()) {
                    _ = charger.close_session(session.sequence, session.paid_wh, time);
                }
            }
            VisitOther => _ = self.cooperative.run_relay_contact(ChargerId(random.random_range(0..LATE.0))),
            VisitLate => _ = self.cooperative.run_relay_contact(LATE),
        }
        let machine = &mut self.cooperative.machines[LATE];
        if machine.fault_plan.has_fired() {
            machine.restart(self.random.random());
        }
        self.assert_safety();
    }

    /// Asserts that [`LATE`] votes on one branch, and accepts and finalizes only the winning one.
    fn assert_safety(&mut self) {
        let node = self.cooperative.machines[LATE].get_node();
        assert!(node.get_evidence().keys().all(|&charger| charger == BYZANTINE_NODE));
        let replica = node.get_replica();
        let archived = node.get_log_status(BYZANTINE_NODE).unwrap().archived;
        self.has_archived_losing_branch |= archived > self.fork_length
            && replica.get_held_length(BYZANTINE_NODE) <= self.branches[1].get_length()
            && replica.get_hash(BYZANTINE_NODE, archived) == Some(self.branches[1].get_claim(archived).hash);
        if let Some(claim) = replica.get_final_claim(BYZANTINE_NODE).filter(|claim| claim.length > 0) {
            assert_eq!(claim, HISTORY.branch.get_claim(claim.length));
        }
        for ((log, hashes), machine) in ChargerId::enumerate(&mut self.honest_hashes).zip(&self.cooperative.machines) {
            let origin = machine.get_node().get_replica();
            hashes.extend((hashes.len() as u32 + 1..).map_while(|length| origin.get_hash(log, length)));
        }
        let Some(statement) = node.get_statements().get_statement(LATE, cowbridge_protocol::Scope::Primary) else {
            return;
        };
        for phase in VotePhase::ALL {
            let length = statement.get_length(BYZANTINE_NODE, phase);
            if length <= self.fork_length {
                continue;
            }
            let is_backed = |branch: &Branch| {
                let get_hash = |(log, hashes): (ChargerId, &Vec<Hash>)| {
                    Some(hashes[statement.get_length(log, phase).checked_sub(1)? as usize])
                };
                let honest_hashes = ChargerId::enumerate(&self.honest_hashes).filter_map(get_hash);
                let claim = (length <= branch.get_length()).then(|| branch.get_claim(length));
                let opening = Vec::from_iter(honest_hashes.chain(claim.map(|claim| claim.hash)));
                claim.is_some() && statement.open_claim(BYZANTINE_NODE, phase, &opening) == claim
            };
            let index = self.branches.iter().position(is_backed).expect("a statement names one of the two branches");
            match phase {
                VotePhase::Echoed => _ = self.voted_branches.insert(index),
                _ => assert_eq!(index, 0, "{phase:?} the losing branch at length={length}"),
            }
        }
        assert!(self.voted_branches.len() < 2, "voted for both branches");
    }

    fn assert_convergence(&mut self) {
        let machine = &mut self.cooperative.machines[LATE];
        machine.fault_plan.clear();
        scrub_archive(machine.get_node());
        for _ in 0..2 {
            for charger in (0..=LATE.0).map(ChargerId).cycle().take(24) {
                assert!(self.cooperative.run_relay_contact(charger).outcome.is_synced, "charger={charger}");
                self.assert_safety();
            }
            let [expected, .., machine, _] = &mut self.cooperative.machines[..] else { unreachable!() };
            let status = machine.get_node().get_log_status(BYZANTINE_NODE);
            assert_eq!(machine.list_final_claims(), expected.list_final_claims(), "{status:?}");
            assert_eq!(machine.list_final_claims()[BYZANTINE_NODE], HISTORY.branch.get_claim(FINAL_LENGTH));
            let [state, expected_state] = [&*machine, &*expected]
                .map(|machine| machine.get_node().get_replica().get_checked_state(BYZANTINE_NODE));
            assert!(state == expected_state);
            assert_eq!(machine.list_final_payments(BYZANTINE_NODE), []);
            assert_eq!(machine.charger.find_outage(), None);
            assert!(expected.get_node().get_evidence().keys().all(|&charger| charger == BYZANTINE_NODE));
            machine.restart(0);
        }
        let node = self.cooperative.machines[LATE].charger.get_node_mut();
        write_snapshot(node, self.next_record);
        assert_eq!(node.get_log_status(BYZANTINE_NODE).unwrap().archived, FINAL_LENGTH / BLOCK_LENGTH * BLOCK_LENGTH);
    }
}

#[test]
fn any_order_of_deliveries_and_disk_faults_ends_on_the_winning_branch() {
    let run_seed = |seed| {
        let mut run = Run::new(seed);
        // Without this start, the winning branch would usually arrive first.
        [DeliverEntries, DeliverStatements, FillJournal]
            .into_iter()
            .take(seed as usize % 6)
            .for_each(|step| run.run_step(step));
        for _ in 0..run.random.random_range(10..60) {
            let (step, _) = *STEP_WEIGHTS.choose_weighted(&mut run.random, |&(_, weight)| weight).unwrap();
            run.run_step(step);
        }
        run.assert_convergence();
        run.has_archived_losing_branch
    };
    let is_covering =
        |&seed: &u64| std::panic::catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| panic!("seed={seed}"));
    assert!((0..60).filter(is_covering).count() >= 10);
}

fn sign_claim(signer: ChargerId, counter: u32, phase: VotePhase, claim: Claim) -> Arc<Statement> {
    let mut claims = [[None; 2]; BYZANTINE_NODE.to_index() + 1];
    claims[BYZANTINE_NODE][phase as usize] = Some(claim);
    let quorum_set = &QuorumSet::new_flat(3, ChargerId::range(0..4));
    let draft =
        UniformDraft { signer, counter, quorum_set, claims: &claims, explicit_logs: &[(BYZANTINE_NODE, false)] };
    FOUNDING.sign_statement(&draft)
}

#[test]
fn double_vote_is_proved_from_archived_blocks() {
    const DOUBLE_VOTER: ChargerId = ChargerId(2);
    let mut other = HISTORY.branch.fork_at(100);
    other.append_filler(50, 1);
    for is_archived in [false, true] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let node = cooperative.machines[LATE].charger.get_node_mut();
        // These accepts settle the log, and cannot be verified without its last blocks.
        for statement in HISTORY.statements[2].iter().filter(|statement| statement.signer != DOUBLE_VOTER) {
            node.receive_statement(statement.as_bytes(), 0).unwrap();
        }
        node.receive_segments(&HISTORY.branch.fork_at(640).encode()).unwrap();
        node.receive_statement(
            sign_claim(DOUBLE_VOTER, 1, VotePhase::Echoed, HISTORY.branch.get_claim(300)).as_bytes(),
            0,
        )
        .unwrap();
        if is_archived {
            node.receive_records(sign_filler_records_from(&FOUNDING, 1_000), 0).unwrap();
        }
        node.commit(0).unwrap();
        assert_eq!(node.get_log_status(BYZANTINE_NODE).unwrap().archived > 300, is_archived);
        node.receive_statement(sign_claim(DOUBLE_VOTER, 2, VotePhase::Echoed, other.get_claim(150)).as_bytes(), 0)
            .unwrap();
        node.commit(0).unwrap();
        node.receive_branches(&other.encode()).unwrap();
        node.commit(0).unwrap();
        assert_eq!(node.get_status().convicted, [DOUBLE_VOTER, BYZANTINE_NODE], "is_archived={is_archived}");
    }
}

/// Returns charger [`LATE`] with 640 settled entries, of which it has archived 576, voted for `voted_length` and
/// accepted none.
fn archive_unaccepted_blocks(voted_length: u32) -> Machine {
    let mut machine = load_history().machines.swap_remove(LATE.to_index());
    let node = machine.charger.get_node_mut();
    HISTORY.statements[2].iter().for_each(|statement| node.receive_statement(statement.as_bytes(), 0).unwrap());
    node.receive_segments(&HISTORY.branch.fork_at(voted_length).encode()).unwrap();
    node.receive_segments(&encode_stripped(&HISTORY.branch.fork_at(640))).unwrap();
    write_snapshot(node, 1_000);
    let status = node.get_log_status(BYZANTINE_NODE).unwrap();
    assert_eq!((status.archived, status.voted, status.accepted), (576, voted_length, 0));
    machine
}

#[test]
fn settled_log_is_fetched_again_after_damage_without_a_new_statement() {
    let mut machine = archive_unaccepted_blocks(0);
    damage_blocks(&machine.data);
    let node = machine.charger.get_node_mut();
    scrub_archive(node);
    node.commit(0).unwrap();
    let status = node.get_log_status(BYZANTINE_NODE).unwrap();
    assert_eq!((status.held, status.missing_count), (0, FINAL_LENGTH));
    node.receive_segments(&encode_stripped(&HISTORY.branch)).unwrap();
    node.commit(0).unwrap();
    assert_eq!(node.get_replica().get_final_claim(BYZANTINE_NODE), Some(HISTORY.branch.get_claim(FINAL_LENGTH)));
}

#[test]
fn last_vote_is_not_understated_when_its_block_is_damaged() {
    let mut machine = archive_unaccepted_blocks(320);
    // A contact makes the charger a voter.
    ScriptedPhone::connect(&FOUNDING, &mut machine.charger, DEFAULT_WINDOW_BYTES, 0)
        .unwrap()
        .exchange(&mut machine.charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }])
        .unwrap();
    let node = machine.charger.get_node_mut();
    let mut other = HISTORY.branch.fork_at(630);
    other.append_filler(10, 1);
    node.receive_segments(&other.encode()).unwrap();
    damage_blocks(&machine.data);
    let mut commit_last_vote = || {
        node.commit(0).unwrap();
        let statement = node.get_statements().get_statement(LATE, cowbridge_protocol::Scope::Primary);
        Some(
            statement
                .filter(|statement| statement.has_stopped(BYZANTINE_NODE))?
                .find_explicit_claim(BYZANTINE_NODE)?
                .claims[VotePhase::Echoed as usize],
        )
    };
    let last_votes = Vec::from_iter((0..2).filter_map(|_| commit_last_vote()));
    assert_eq!(last_votes, [Some(HISTORY.branch.get_claim(320))]);
}

#[test]
fn finality_is_not_reported_when_the_guard_cannot_record_it() {
    for is_damaged in [false, true] {
        let mut machine = archive_unaccepted_blocks(640);
        let node = machine.charger.get_node_mut();
        for signer in ChargerId::range(0..LATE.0) {
            let statement = sign_claim(signer, 10_000, VotePhase::Accepted, HISTORY.branch.get_claim(300));
            node.receive_statement(statement.as_bytes(), 0).unwrap();
        }
        // Only a large upload has its statements verified before the commit.
        node.receive_records(sign_filler_records_from(&FOUNDING, 2_000), 0).unwrap();
        node.verify_received_statements(&mut 0);
        if is_damaged {
            damage_blocks(&machine.data);
        }
        node.commit(0).unwrap();
        assert_eq!(node.get_replica().get_final_length(BYZANTINE_NODE), if is_damaged { 0 } else { 300 });
    }
}

#[test]
fn office_replaces_the_archived_blocks_of_the_losing_branch_after_a_restart() {
    let (mut cooperative, data, mut secure) = (load_history(), MemoryDisk::new(), MemoryDisk::new());
    provision_identity(&mut secure, &FOUNDING.office_identity).unwrap();
    let open_office = || {
        let disks = Disks { data: Box::new(data.clone()), secure: Box::new(secure.clone()) };
        Office::open(FOUNDING.network.clone(), QuorumSet::new_flat(3, ChargerId::range(0..4)), disks, 0).unwrap()
    };
    let (mut office, mut losing) = (open_office(), HISTORY.branch.fork_at(100));
    losing.append_filler(540, 1);
    let node = office.get_node_mut();
    HISTORY.statements[2].iter().for_each(|statement| node.receive_statement(statement.as_bytes(), 0).unwrap());
    node.receive_segments(&encode_stripped(&losing)).unwrap();
    write_snapshot(node, 1_000);
    cooperative.office = open_office();
    assert_eq!(cooperative.office.get_node().get_log_status(BYZANTINE_NODE).unwrap().archived, 576);
    for _ in 0..4 {
        cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
        cooperative.send_courier_to_office();
    }
    let office = open_office();
    let replica = office.get_node().get_replica();
    assert_eq!(replica.get_final_claim(BYZANTINE_NODE), Some(HISTORY.branch.get_claim(FINAL_LENGTH)));
    let mut state = LogState::new(BYZANTINE_NODE);
    assert!(replica.replay_final_entries(&mut state, |_| {}));
    assert!(Some(&state) == cooperative.machines[0].get_node().get_replica().get_checked_state(BYZANTINE_NODE));
}

/// The office replaces the credit that no complete replay has spent.
#[test]
fn damaged_archive_does_not_make_a_backed_branch_look_dead() {
    let mut machine = archive_unaccepted_blocks(640);
    let (node, mut other) = (machine.charger.get_node_mut(), HISTORY.branch.fork_at(305));
    other.append_filler(10, 1);
    let (accepted, voted) = (HISTORY.branch.get_claim(300), other.get_claim(315));
    for (signer, phase, claim) in
        [(0, VotePhase::Accepted, accepted), (1, VotePhase::Accepted, accepted), (2, VotePhase::Echoed, voted)]
    {
        node.receive_statement(sign_claim(ChargerId(signer), 10_000, phase, claim).as_bytes(), 0).unwrap();
    }
    node.commit(0).unwrap();
    node.receive_branches(&other.encode()).unwrap();
    node.commit(0).unwrap();
    let mut final_state = LogState::new(BYZANTINE_NODE);
    assert!(node.get_replica().replay_final_entries(&mut final_state, |_| {}));
    let count_replayed_entries = || {
        let mut entry_count = 0;
        node.replay_claim(&final_state, voted, |_| entry_count += 1).then_some(entry_count)
    };
    assert_eq!(count_replayed_entries(), Some(15));
    damage_blocks(&machine.data);
    assert_eq!(count_replayed_entries(), None);
}
