//! A swarm of transfers between valleys whose chargers hold each other in changing states, with power cuts, lost data
//! directories and bursts that overrun the transfer lists. A second one adds digests, distant logs and forks.
//! `COWBRIDGE_SWARM_SEEDS` selects the seeds.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, ensure};
use cowbridge_fba::{EchoRule, QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, ROUND_S};
use cowbridge_ledger::WRITE_BUDGET_CAPACITY;
use cowbridge_node::{SNAPSHOT_INTERVAL_ROUNDS, ValleyState};
use cowbridge_phone::Region;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, DriverId, Operation, TransferOrder};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::MAX_UNDIGESTED_LOG_COUNT;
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
/// A new snapshot is proposed only in every fourth round.
const SNAPSHOT_ROUND_COUNT: usize = 5;

/// In the second swarm these sign no statement, and the test writes their logs.
const LIARS: [ChargerId; 2] = [ChargerId(4), ChargerId(9)];

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| build_founding(&[VALLEY_SIZE as usize; 2]));
/// Its idle valley makes every contact exchange digests.
static PADDED_FOUNDING: LazyLock<Founding> =
    LazyLock::new(|| build_founding(&[VALLEY_SIZE as usize, VALLEY_SIZE as usize, MAX_UNDIGESTED_LOG_COUNT]));
/// Visits after which a charger had no totals of a liar's log, and a certificate beyond the entries that are final
/// there.
static LEADING_CERTIFICATE_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Those at which it also held the losing branch.
static LOSING_BRANCH_COUNT: AtomicUsize = AtomicUsize::new(0);

fn build_founding(valley_sizes: &[usize]) -> Founding {
    let mut founding = Founding::from_valley_sizes(valley_sizes);
    let rules = [0, 1].map(|valley| (format_valley(valley), EchoRule::new(build_set(valley), 1).unwrap()));
    founding.network.directory =
        founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
    founding.region = Region::new(founding.network.directory.clone());
    founding
}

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

struct Liar {
    /// The branch that its valley finalizes.
    branch: Branch,
    /// Only the other valley gets it. The liar writes nothing after the fork.
    losing_branch: Option<Branch>,
}

struct Execution {
    /// Indexed by valley, and empty in the first swarm.
    liars: Vec<Liar>,
    cooperative: Cooperative,
    invariants: Invariants,
    /// Indexed by charger: how it holds the other valley.
    states: [ValleyState; CHARGER_COUNT as usize],
    /// By seller and buyer: the escrow once all transfers have arrived.
    expected_wh: BTreeMap<(ChargerId, DriverId), u32>,
    actions: Vec<String>,
}

impl Execution {
    fn new(has_liars: bool) -> Self {
        let founding: &Founding = if has_liars { &PADDED_FOUNDING } else { &FOUNDING };
        let (mut cooperative, liars) = (Cooperative::new(founding), if has_liars { &LIARS[..] } else { &[] });
        let create_liar = |&log| Liar { branch: Branch::new(founding, log), losing_branch: None };
        let valley_rules = [0, 1].map(|valley| (format_valley(valley), QuorumRule::new(build_set(valley))));
        let policy = QuorumPolicy { valley_rules: valley_rules.into(), ..build_set(0).into() };
        cooperative.machines.iter_mut().for_each(|machine| machine.policy = policy.clone());
        let accounts = SELLERS.into_iter().flat_map(|seller| BUYERS.map(|buyer| ((seller, buyer), OPENING_WH)));
        let mut execution = Self {
            liars: liars.iter().map(create_liar).collect(),
            cooperative,
            invariants: Invariants::new(CHARGER_COUNT, liars.iter().copied().collect(), true),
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
        let node = self.cooperative.machines[charger].charger.get_node_mut();
        node.force_valley_state(&valley, Some(state));
        if !self.liars.is_empty() {
            node.set_max_near_log_count(0);
        }
    }

    fn is_honest(&self, charger: ChargerId) -> bool {
        self.liars.iter().all(|liar| liar.branch.log != charger)
    }

    fn list_honest_chargers(&self, valley: u32) -> Vec<ChargerId> {
        list_chargers(valley).into_iter().filter(|&charger| self.is_honest(charger)).collect()
    }

    /// The liar of `valley` transfers credit to the other valley, and may sign other transfers at the same sequence
    /// number. After such a fork, it gives those to a charger of the other valley instead.
    fn run_liar(&mut self, valley: u32, rng: &mut ChaCha8Rng) -> anyhow::Result<()> {
        let (others, validators) = (self.list_honest_chargers(1 - valley), self.list_honest_chargers(valley));
        let liar = &mut self.liars[valley as usize];
        let mut append_transfer = |branch: &mut Branch, amount_wh| {
            let (buyer, seller) = (*BUYERS.choose(rng).unwrap(), others[rng.random_range(0..2)]);
            branch.append_transfer(buyer, seller, amount_wh);
            (seller, buyer)
        };
        if liar.losing_branch.is_none() {
            let (mut losing_branch, log) = (liar.branch.clone(), liar.branch.log);
            let account = append_transfer(&mut liar.branch, 700);
            (0..2).for_each(|_| _ = append_transfer(&mut losing_branch, 4_000));
            liar.losing_branch = rng.random::<bool>().then_some(losing_branch);
            self.expected_wh.entry(account).and_modify(|escrow_wh| *escrow_wh += 700);
            let (bytes, length) = (liar.branch.encode(), liar.branch.get_length());
            // A validator that learns of the fork first would close the log.
            let is_final = (0..MAX_DRAIN_ROUND_COUNT).any(|_| {
                self.cooperative.machines[validators[1]].charger.get_node_mut().receive_segments(&bytes).unwrap();
                self.cooperative.replace_courier();
                self.cooperative.run_round(&validators);
                let get_length =
                    |&id: &ChargerId| self.cooperative.machines[id].get_node().get_replica().get_final_length(log);
                validators.iter().map(get_length).all(|final_length| final_length == length)
            });
            ensure!(is_final, "length={length} of log={log} is not final");
            self.gossip_in_valley(valley)?;
        }
        if let Some(branch) = &self.liars[valley as usize].losing_branch {
            let branch = branch.fork_at(branch.get_length() - rng.random_range(0..2));
            let node = self.cooperative.machines[others[rng.random_range(0..3)]].charger.get_node_mut();
            node.receive_segments(&branch.encode()).unwrap();
            node.commit(self.cooperative.time).unwrap();
        }
        Ok(())
    }

    /// Gives `charger` the liar's final entries, which a certified valley otherwise never has here.
    fn deliver_winning_branch(&mut self, charger: ChargerId) {
        let bytes = self.liars[get_other_valley(charger) as usize].branch.encode();
        let node = self.cooperative.machines[charger].charger.get_node_mut();
        node.receive_segments(&bytes).unwrap();
        node.commit(self.cooperative.time).unwrap();
    }

    fn count_leading_certificate(&self, charger: ChargerId) {
        let Some(liar) = self.liars.get(get_other_valley(charger) as usize) else { return };
        let (replica, log) = (self.cooperative.machines[charger].get_node().get_replica(), liar.branch.log);
        let length = replica.get_certified_length(log);
        if !replica.has_totals(log) && length > replica.get_final_length(log) {
            LEADING_CERTIFICATE_COUNT.fetch_add(1, Ordering::Relaxed);
            let is_losing = replica.get_hash(log, length).is_some_and(|it| it != liar.branch.get_claim(length).hash);
            LOSING_BRANCH_COUNT.fetch_add(is_losing.into(), Ordering::Relaxed);
        }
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
        let order = self.cooperative.founding.sign_order(TransferOrder {
            driver,
            source,
            destination,
            limit_wh: amount_wh,
            nonce,
        });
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
        self.cooperative.phones[buyer] = self.cooperative.founding.create_phone(buyer, &MemoryDisk::new());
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
        self.cooperative.gossip_among(&self.list_honest_chargers(valley));
        self.list_honest_chargers(valley).into_iter().try_for_each(|charger| {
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
        if !self.is_honest(charger) {
            return;
        }
        // A snapshot replaces no held entries, so a charger with part of a burst needs the rest, up to a certificate.
        let replica = self.cooperative.machines[charger].get_node().get_replica();
        let holds_burst = |log| replica.get_held_length(log) >= replica.get_final_length(log) + BLOCK_LENGTH;
        let needs_entries =
            !self.liars.is_empty() && list_chargers(get_other_valley(charger)).into_iter().any(holds_burst);
        if self.states[charger.to_index()] == ValleyState::Certified && !needs_entries {
            self.cooperative.gossip_without_entries(&route);
            self.count_leading_certificate(charger);
        } else {
            self.cooperative.replace_courier();
            route.into_iter().cycle().take(4).for_each(|charger| _ = self.cooperative.run_relay_contact(charger));
        }
    }

    fn apply_action(&mut self, rng: &mut ChaCha8Rng, changes_states: bool) -> anyhow::Result<()> {
        let (seller, buyer) = (*SELLERS.choose(rng).unwrap(), *BUYERS.choose(rng).unwrap());
        let (charger, others) =
            (ChargerId(rng.random_range(0..CHARGER_COUNT)), list_chargers(get_other_valley(seller)));
        let kind = rng.random_range(0..if self.liars.is_empty() { 20 } else { 26 });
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
            20..24 => self.run_liar(seller.0 / VALLEY_SIZE, rng)?,
            24 => self.deliver_winning_branch(seller),
            // The certified valley's entries arrive, and a proof may cross.
            25 if self.is_honest(charger) => {
                self.cooperative.replace_courier();
                self.cooperative.gossip_among(&[list_chargers(get_other_valley(charger))[2], charger]);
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
            for validator in self.list_honest_chargers(seller.0 / VALLEY_SIZE) {
                let node = self.cooperative.machines[validator].get_node();
                let (applied_length, status) =
                    (node.get_replica().get_applied_length(seller), node.get_log_status(seller));
                ensure!(applied_length == length, "log={seller} stalls at validator={validator}: {status:?}");
            }
        }
        Ok(())
    }

    fn exchange_transfers(&mut self) -> anyhow::Result<()> {
        for (source, destination) in SELLERS.into_iter().flat_map(|source| SELLERS.map(|it| (source, it))) {
            if get_other_valley(source) != get_other_valley(destination) {
                self.append_transfer(BURST_DRIVER, source, destination, 1);
            }
        }
        self.run_round()?;
        ChargerId::range(0..CHARGER_COUNT).for_each(|charger| self.visit_from_other_valley(charger));
        Ok(())
    }

    /// Lets each charger follow the other valley, and skip even one block. Returns how many then have a log with a start.
    fn start_from_snapshots(&mut self) -> anyhow::Result<usize> {
        (0..SNAPSHOT_ROUND_COUNT).try_for_each(|_| self.exchange_transfers())?;
        for charger in ChargerId::range(0..CHARGER_COUNT) {
            let (valley, charger) =
                (format_valley(get_other_valley(charger)), &mut self.cooperative.machines[charger].charger);
            charger.tuning.min_skipped_entry_count = BLOCK_LENGTH.into();
            charger.get_node_mut().set_min_skipped_entry_count(BLOCK_LENGTH.into());
            charger.get_node_mut().force_valley_state(&valley, Some(ValleyState::Followed));
        }
        self.states = [ValleyState::Followed; _];
        (0..2).try_for_each(|_| self.exchange_transfers())?;
        self.run_round()?;
        let replicas = self.cooperative.machines.iter().map(|machine| machine.get_node().get_replica());
        Ok(replicas.filter(|replica| SELLERS.iter().any(|&log| replica.get_start_length(log) > 0)).count())
    }

    /// Lets new snapshots arise, and connects the valleys.
    fn drain_network(&mut self) -> anyhow::Result<()> {
        self.run_round()?;
        self.cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
        for _ in 0..MAX_DRAIN_ROUND_COUNT {
            // A charger without any earlier list requests a snapshot only for a listed transfer to it.
            self.exchange_transfers()?;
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

/// Returns how many chargers have started from a snapshot.
fn run_seed(seed: u64, has_liars: bool) -> anyhow::Result<usize> {
    let (mut execution, rng) = (Execution::new(has_liars), &mut ChaCha8Rng::seed_from_u64(seed));
    let result = (0..ACTION_COUNT).try_for_each(|_| execution.apply_action(rng, seed % 2 == 1));
    let result = result.and_then(|()| execution.drain_network()).and_then(|()| execution.start_from_snapshots());
    result.with_context(|| format!("actions={:?}", execution.actions))
}

fn check_seeds(seeds: &[u64], has_liars: bool) {
    let run_caught = |seed: u64| {
        let result = catch_unwind(|| run_seed(seed, has_liars)).unwrap_or_else(|_| Err(anyhow::anyhow!("panicked")));
        result.map_err(|error| format!("seed={seed}: {error:#}"))
    };
    let results: Vec<_> = seeds.par_iter().copied().map(run_caught).collect();
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.clone().err()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let start_counts = Vec::from_iter(results.into_iter().flatten());
    println!("chargers that have started from a snapshot: {start_counts:?}");
    assert!(seeds.len() < 4 || start_counts.iter().any(|&count| count > 0), "{start_counts:?}");
}

#[test]
fn each_transfer_between_certified_valleys_is_spent_once() {
    check_seeds(&Vec::from_iter(read_seeds(0..12)), false);
}

#[test]
fn only_the_certified_transfers_of_a_distant_forked_log_are_spent() {
    let seeds = Vec::from_iter(read_seeds(0..12));
    check_seeds(&seeds, true);
    let counts = [&LEADING_CERTIFICATE_COUNT, &LOSING_BRANCH_COUNT].map(|count| count.load(Ordering::Relaxed));
    println!("visits with a leading certificate of a liar, and with the losing branch: {counts:?}");
    assert!(seeds.len() < 12 || counts.iter().all(|&count| count >= seeds.len()), "{counts:?}");
}

/// In each, a seller has echoed entries of a valley that is then certified, and later needs its snapshot for a
/// transfer.
#[test]
fn echo_of_certified_entries_does_not_prevent_a_start_from_a_snapshot() {
    check_seeds(&[41_047, 41_094, 41_164, 41_380], true);
}
