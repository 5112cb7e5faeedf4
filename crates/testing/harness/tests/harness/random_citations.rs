//! A charger that gets entries, statements and records in any order, and restarts or loses its data in between.

use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, DRIVER_COUNT, Founding, OPENING_WH, run_seeds};
use cowbridge_node::{RecordLookup, Replica, ValleyState};
use cowbridge_office::{PlanPublisher, ValidatorSets};
use cowbridge_protocol::{
    ChargerId, DriverId, LedgerFormat, MAX_ENTRY_BYTES, Operation, SegmentWriter, Statement, TopUpRequest,
};
use cowbridge_storage::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
const LATE: ChargerId = ChargerId(4);
const SOURCES: [ChargerId; 2] = [ChargerId(5), ChargerId(6)];
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 1, 1, 1, 1]));
/// Each 300 entries of this log fill the journal enough for an archiving, and all of them for a snapshot.
static LARGE_LOG: LazyLock<Branch> = LazyLock::new(|| {
    let mut branch = Branch::new(&FOUNDING, ChargerId(7));
    (0..1_200).for_each(|_| branch.append_bytes(&[0xff; MAX_ENTRY_BYTES], &[]));
    branch
});

struct Transfer {
    source_index: usize,
    sequence: u32,
    driver: DriverId,
    amount_wh: u32,
}

struct Run {
    seed: u64,
    random: ChaCha8Rng,
    cooperative: Cooperative,
    sources: [Branch; 2],
    /// Those to [`LATE`].
    transfers: Vec<Transfer>,
    /// The statements of the validators after each extension of the sources.
    statement_history: Vec<Vec<Arc<Statement>>>,
    /// At [`LATE`], since it last lost its data.
    final_lengths: [u32; 2],
    paid_wh: [u32; DRIVER_COUNT as usize],
    has_unapplied_archive: bool,
    /// Whether [`LATE`] takes a random state for the valley of a source at each step.
    changes_states: bool,
}

impl Run {
    /// Appends entries to one source. Its first entries open the accounts, so a driver's number is their account.
    fn append_entries(&mut self, source_index: usize) {
        let (driver, amount_wh) =
            (DriverId(self.random.random_range(0..DRIVER_COUNT)), 100 * self.random.random_range(1..20));
        let ([first, second], office) = (&mut self.sources, &mut self.cooperative.office);
        let (source, other) = if source_index == 0 { (first, second) } else { (second, first) };
        let (log, sequence) = (source.log, source.get_length());
        match self.random.random_range(0..8) {
            0 | 1 => {
                let key = self.cooperative.phones[driver].get_public_key();
                let request = TopUpRequest { key, parts_wh: vec![(log, 900)], last_record: None, records: Vec::new() };
                office.top_up(&request, &format!("{log}/{sequence}"), 0).unwrap();
                let record =
                    RecordLookup::new(office.get_node().get_replica()).list_recent_grants(driver).next().unwrap().0;
                source.append_operations(vec![Operation::Deposit { account: driver.0, record }], &[]);
            }
            2 => {
                let set = QuorumSet::new_flat(3, [0, 1, 2, self.random.random_range(3..7)].map(ChargerId));
                let valley = FOUNDING.get_directory().get_charger(log).unwrap().valley.as_str();
                let plans = ValidatorSets::new(office).draft_plans(&[(valley, &set)].into(), true).unwrap();
                if !plans.is_empty() {
                    PlanPublisher::new(office).publish_plans(plans, 0).unwrap();
                    let record = office.get_node().get_replica().get_directory().list_later_plans(log).last().unwrap();
                    source.append_operations(vec![Operation::SwitchPlan { record }], &[]);
                }
            }
            3 if source.get_format() == LedgerFormat::BASE && self.random.random() => {
                source.append_operations(vec![Operation::SelectFormat], &[])
            }
            3 => source.append_filler(self.random.random_range(1..500), 0),
            4 => {
                source.append_transfer(driver, other.log, amount_wh);
                other.append_operations(vec![Operation::TransferIn { account: driver.0, source: log, sequence }], &[]);
            }
            _ => {
                source.append_transfer(driver, LATE, amount_wh);
                self.transfers.push(Transfer { source_index, sequence, driver, amount_wh });
            }
        }
    }

    fn finalize_sources(&mut self) {
        self.cooperative.send_courier_to_office();
        let is_applied = |cooperative: &Cooperative, source: &Branch| {
            let mut replicas = cooperative.machines[..4].iter().map(|machine| machine.get_node().get_replica());
            replicas.all(|replica| replica.get_applied_length(source.log) == source.get_length())
        };
        for source in &self.sources {
            self.cooperative.machines[0].charger.get_node_mut().receive_segments(&source.encode()).unwrap();
        }
        let is_complete = (0..8).any(|_| {
            self.cooperative.gossip_among(&VALIDATORS);
            self.sources.iter().all(|source| is_applied(&self.cooperative, source))
        });
        assert!(is_complete, "seed={}", self.seed);
        let statements = self.cooperative.machines[0].get_node().get_statements().list_statements();
        self.statement_history.push(statements.cloned().collect());
    }

    fn run_step(&mut self, stage: usize) {
        let (machine, time) = (&mut self.cooperative.machines[LATE], self.cooperative.time);
        let (node, random) = (machine.charger.get_node_mut(), &mut self.random);
        match random.random_range(0..20) {
            0..5 => {
                let source = self.sources.choose(random).unwrap();
                let prefix = source.fork_at(random.random_range(1..=2 * source.get_length()));
                let authorized_start = *[0, u32::MAX].choose(random).unwrap();
                let blocks = Vec::from_iter(prefix.list_blocks().map(|block| block.narrow(0, authorized_start)));
                node.receive_segments(&SegmentWriter::encode_all(&blocks)).unwrap();
            }
            5..9 => {
                for statement in self.statement_history[stage].iter().filter(|_| random.random_bool(0.8)) {
                    node.receive_statement(statement.as_bytes(), time).unwrap();
                }
            }
            9..12 => {
                let replica = self.cooperative.office.get_node().get_replica();
                for number in replica.get_held_records().iter().flat_map(Clone::clone) {
                    if random.random_bool(0.15) {
                        node.receive_record(replica.read_record(number).unwrap(), time).unwrap();
                    }
                }
            }
            12 | 13 => machine.restart(self.seed),
            14 | 16 => {
                let end = node.get_replica().get_held_length(LARGE_LOG.log) + 300;
                let blocks = LARGE_LOG.list_blocks().take_while(|block| block.get_start() < end);
                node.receive_segments(&SegmentWriter::encode_all(blocks)).unwrap();
            }
            15 if self.seed % 2 == 1 => {
                machine.replace_data_disk(MemoryDisk::new());
                self.final_lengths = [0; 2];
            }
            _ => {
                let driver = DriverId(random.random_range(0..DRIVER_COUNT));
                self.spend_escrow(driver);
            }
        }
        let node = self.cooperative.machines[LATE].charger.get_node_mut();
        if self.changes_states {
            let state = if self.random.random_ratio(1, 4) { ValleyState::Applied } else { ValleyState::Followed };
            node.force_valley_state(&format!("valley-{}", self.random.random_range(2..4)), Some(state));
            (0..self.random.random_range(0..3)).for_each(|_| _ = node.run_conversion_step());
        }
        node.commit(self.cooperative.time).unwrap();
        for (log, old_length) in SOURCES.into_iter().zip(&mut self.final_lengths) {
            let status = node.get_log_status(log).unwrap();
            assert!(status.finalized >= *old_length, "seed={}, old_length={old_length}, {status:?}", self.seed);
            *old_length = status.finalized;
            self.has_unapplied_archive |= status.applied < status.archived.min(status.finalized);
        }
    }

    /// Asserts that the driver can spend each transfer once, and exactly from the moment at which it is final.
    fn spend_escrow(&mut self, driver: DriverId) {
        let node = self.cooperative.machines[LATE].get_node();
        if node.get_status().recovering_log_count > 0 || node.get_own_state().is_err() {
            return;
        }
        let is_final = |transfer: &&Transfer| transfer.sequence < self.final_lengths[transfer.source_index];
        let transfers = self.transfers.iter().filter(is_final).filter(|transfer| transfer.driver == driver);
        let expected_wh = OPENING_WH + transfers.map(|transfer| transfer.amount_wh).sum::<u32>();
        let sale = self.cooperative.buy_energy(driver, LATE, 2 * OPENING_WH);
        self.paid_wh[driver] += sale.as_ref().map_or(0, |receipt| receipt.terms.paid_wh);
        assert_eq!(self.paid_wh[driver], expected_wh, "seed={}, driver={driver}, {sale:?}", self.seed);
    }
}

/// Returns whether [`LATE`] has archived a final entry before applying it.
fn run_seed(seed: u64, changes_states: bool) -> bool {
    let create_source = |log| {
        let mut source = Branch::new(&FOUNDING, log);
        source.append_operations(
            DriverId::range(0..DRIVER_COUNT).map(|driver| Operation::OpenAccount { driver }).collect(),
            &[],
        );
        source
    };
    let mut run = Run {
        seed,
        random: ChaCha8Rng::seed_from_u64(seed),
        cooperative: Cooperative::new(&FOUNDING),
        sources: SOURCES.map(create_source),
        transfers: Vec::new(),
        statement_history: Vec::new(),
        final_lengths: [0; 2],
        paid_wh: [0; _],
        has_unapplied_archive: false,
        changes_states,
    };
    for _ in 0..3 {
        (0..8).for_each(|index| run.append_entries(index % 2));
        run.finalize_sources();
    }
    (0..60).for_each(|step| run.run_step(step / 20));
    (0..2).for_each(|_| run.cooperative.gossip_among(&[ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), LATE]));
    run.final_lengths = run.sources.each_ref().map(Branch::get_length);
    DriverId::range(0..DRIVER_COUNT).for_each(|driver| run.spend_escrow(driver));
    let node = run.cooperative.machines[LATE].get_node();
    let get_length = if changes_states { Replica::get_processed_length } else { Replica::get_applied_length };
    assert_eq!(SOURCES.map(|log| get_length(node.get_replica(), log)), run.final_lengths, "seed={seed}");
    assert!(
        node.get_own_state().is_ok() && ChargerId::range(0..LARGE_LOG.log.0).all(|log| node.is_active(log)),
        "seed={seed}"
    );
    run.has_unapplied_archive
}

#[test]
fn finality_never_shrinks_and_each_final_transfer_is_spent_once() {
    assert!(run_seeds(24, |seed| run_seed(seed, false)).contains(&true), "no seed has archived an unapplied entry");
}

#[test]
fn finality_never_shrinks_and_each_final_transfer_is_spent_once_while_valleys_change_their_states() {
    run_seeds(16, |seed| run_seed(seed, true));
}
