//! Runs a script on the in-memory cooperative.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::{Context, ensure};
use cowbridge_audit::Metrics;
use cowbridge_fba::{PlanId, QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, DRIVER_COUNT, Founding, Machine, ROUND_S, UniformDraft};
use cowbridge_node::{Disks, Identity, Node, Replica, provision_identity};
use cowbridge_office::{
    AbandonedLogs, Balances, ChargerLifecycle, CreditPositions, DutyKind, DutyOutcome, LogAbandoner, LogStarter,
    MemoryLease, Office, OfficeError, PlanPublisher, RecordRecovery, Replacements, ValidatorSets, Watermarks,
    list_duties,
};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, ChargerInfo, Claim, DriverId, Epoch, Operation, SegmentWriter, TransferOrder,
    ValidatorPlan,
};
use cowbridge_scenario::DAY_S;
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::Peer;

use super::actions::{Action, BUSY_VALLEY, CHARGER_COUNT, Party, Script, TAMPERED, VALLEYS};
use crate::invariants::Invariants;

/// They never run. With more than 32 logs, the guard holds only the fingerprint of a vote, as it does at full size.
const IDLE_CHARGER_COUNT: usize = 22;
/// Longer than every timeout in the node.
const MAX_DRAIN_DAYS: usize = 14;
const FORCED_START_DAY: usize = 3;
const FIRST_PLAN_DAY: usize = 8;
const DRAIN_TOURS_PER_DAY: usize = 2;
/// It also makes a charger skip two blocks with a snapshot.
const SMALL_BUDGET_BYTES: u64 = 10_000;
const TRANSFER_WH: u32 = 1_000;
const VOTE_GUARD_REGISTER: &str = "vote-guard";

static FOUNDING: LazyLock<Founding> = LazyLock::new(create_founding);
/// It has the same keys and network.
static ROLLOUT_FOUNDING: LazyLock<Founding> = LazyLock::new(|| create_founding().defer_first_plans());

fn create_founding() -> Founding {
    Founding::from_valley_sizes(&[&VALLEYS.map(<[_]>::len)[..], &[IDLE_CHARGER_COUNT]].concat())
}

struct Execution {
    cooperative: Cooperative,
    policy: QuorumPolicy,
    idle_twin: Machine,
    is_rollout: bool,
    follows_valleys: bool,
    small_disk_chargers: Vec<ChargerId>,
    /// Two copies of the office can both replace the same credit.
    has_restored_office: bool,
    unissued_chargers: BTreeSet<ChargerId>,
    data_backups: BTreeMap<ChargerId, MemoryDisk>,
    office_data: MemoryDisk,
    office_secure: MemoryDisk,
    /// The data directory and the ballots.
    office_backup: (MemoryDisk, Option<Vec<u8>>),
    /// Those of release 0.4.0 do not.
    backups_have_ballots: bool,
    /// Whether a duty has refused an incomplete ledger at the last visit.
    is_ledger_incomplete: bool,
    /// The validators of each plan that was published for the busy valley.
    planned_validators: Vec<Vec<ChargerId>>,
    /// The chargers that have at some time held the closure of the busy valley's founding plan.
    closure_witnesses: BTreeSet<ChargerId>,
    /// An index that is enrolled twice counts as retired too, but that excuses no stall.
    retired_chargers: BTreeSet<ChargerId>,
    /// Makes fictitious drivers, new chargers and epochs distinct.
    serial_number: u32,
    invariants: Invariants,
    /// Counts the actions that took effect.
    metrics: Metrics,
}

/// Checks the invariants after every trip, and convergence after the drain. Returns the counts of what took effect.
pub fn run_script(script: &Script) -> anyhow::Result<Metrics> {
    run_script_with_backups(script, true)
}

pub fn run_script_with_backups(script: &Script, backups_have_ballots: bool) -> anyhow::Result<Metrics> {
    let mut execution = Execution { backups_have_ballots, ..Execution::new(script)? };
    for action in &script.actions {
        execution.apply_action(action).with_context(|| format!("{action:?}"))?;
        execution.cooperative.time += 3_600;
    }
    execution.drain_network(&script.drain_route)?;
    ensure!(!execution.is_ledger_incomplete, "the office's ledger is incomplete at the last visit");
    Ok(execution.metrics)
}

fn format_valley(valley: usize) -> String {
    format!("valley-{valley}")
}

fn build_founding_set() -> QuorumSet {
    QuorumSet::new_flat(3, ChargerId::range(0..4))
}

/// Returns whether `plan` has a quorum without the tampered charger, and any two quorums share an honest validator.
fn tolerates_tampered_charger(plan: &ValidatorPlan) -> bool {
    let (size, threshold) = (plan.validators.len(), plan.threshold as usize);
    !plan.validators.contains(&TAMPERED) || (threshold < size && 2 * threshold > size + 1)
}

fn holds_claim(replica: &Replica, log: ChargerId, claim: &Claim) -> bool {
    replica.get_hash(log, claim.length) == Some(claim.hash)
}

/// Lists the logs with a successor whose seal and sealed entries `replica` holds, each with the length that its guards
/// have as final.
fn list_sealed_logs(replica: &Replica) -> Vec<(ChargerId, u32)> {
    let directory = replica.get_directory();
    let logs = directory.list_abandoned_logs().filter(|&log| {
        let heads = directory.find_successor_log(log).and(directory.get_plans().find_seal(log)).unwrap_or_default();
        !heads.is_empty() && heads.iter().all(|head| holds_claim(replica, log, head))
    });
    logs.map(|log| (log, replica.get_certified_length(log))).collect()
}

impl Execution {
    fn new(script: &Script) -> anyhow::Result<Self> {
        let &Script { is_regional, is_rollout, follows_valleys, .. } = script;
        let founding: &Founding = if is_rollout { &ROLLOUT_FOUNDING } else { &FOUNDING };
        let (mut cooperative, mut policy) = (Cooperative::new(founding), QuorumPolicy::from(build_founding_set()));
        for valley in (0..VALLEYS.len()).filter(|_| is_regional) {
            policy.valley_rules.insert(format_valley(valley), QuorumRule::new(build_founding_set()));
        }
        let provision =
            |charger| Machine::provision(&founding.network, &founding.derive_identity(charger), policy.clone());
        cooperative.machines = ChargerId::range(0..CHARGER_COUNT).map(provision).collect();
        let mut execution = Self {
            cooperative,
            idle_twin: provision(TAMPERED),
            is_rollout,
            follows_valleys,
            small_disk_chargers: script.small_disk_chargers.clone(),
            has_restored_office: false,
            unissued_chargers: ChargerId::range(0..CHARGER_COUNT).filter(|_| is_rollout).collect(),
            policy,
            data_backups: BTreeMap::new(),
            office_data: MemoryDisk::new(),
            office_secure: MemoryDisk::new(),
            office_backup: Default::default(),
            backups_have_ballots: true,
            is_ledger_incomplete: false,
            planned_validators: Vec::new(),
            closure_witnesses: BTreeSet::new(),
            retired_chargers: BTreeSet::new(),
            serial_number: 100,
            invariants: Invariants::new(CHARGER_COUNT, [TAMPERED].into(), true),
            metrics: Metrics::default(),
        };
        execution.open_office(true)?;
        Ok(execution)
    }

    fn apply_action(&mut self, action: &Action) -> anyhow::Result<()> {
        let time = self.cooperative.time;
        match *action {
            _ if action.list_required_chargers().iter().any(|charger| self.unissued_chargers.contains(charger)) => {}
            Action::Gossip { ref route, tour_count } => {
                self.cooperative.replace_courier();
                self.run_tours(route, tour_count)?;
            }
            Action::CarryEntries { origin, destination } => {
                let replica = self.get_node_mut(origin).get_replica();
                let origin = replica.get_own_log().unwrap();
                let segments = Vec::from_iter(
                    replica.read_segments(origin, 0, replica.get_held_length(origin)).map(Cow::into_owned),
                );
                self.get_node_mut(destination).receive_segments(&SegmentWriter::encode_all(&segments))?;
            }
            Action::Sell { charger, requested_wh } => self.sell_energy(charger, requested_wh)?,
            Action::Transfer { source, destination } => self.append_transfer(source, destination)?,
            Action::FillBlock(charger) => {
                let log = self.cooperative.machines[charger].charger.get_id();
                let length = self.get_node_mut(charger).get_replica().get_held_length(log);
                self.append_filler(charger, BLOCK_LENGTH - length % BLOCK_LENGTH)?;
            }
            Action::CutPower(charger) => self.cooperative.machines[charger].restart(time as u64),
            Action::BackUpData(charger) => {
                self.data_backups.insert(charger, self.cooperative.machines[charger].data.copy_contents());
            }
            Action::LoseData(charger) => {
                let backup = self.data_backups.remove(&charger).unwrap_or_default();
                self.cooperative.machines[charger].replace_data_disk(backup);
            }
            Action::CopyTwin => self.idle_twin = self.cooperative.machines[TAMPERED].duplicate()?,
            Action::SwapTwins => {
                std::mem::swap(&mut self.idle_twin, &mut self.cooperative.machines[TAMPERED]);
                self.append_filler(TAMPERED, 1)?;
            }
            Action::ForgeClosedQuorum(charger) => self.forge_closed_quorum(charger)?,
            Action::PublishPlan { .. }
            | Action::ForceClosure
            | Action::Retire(_)
            | Action::SignWatermark
            | Action::Enroll { .. }
            | Action::Abandon { .. }
                if self.cooperative.office.find_hold(false).is_some() => {}
            Action::PublishPlan { valley, ref validators } => self.publish_plan(valley, validators)?,
            Action::ForceClosure => {
                let valleys = PlanPublisher::new(&mut self.cooperative.office).close_plans(true, time)?;
                self.metrics.add("forced_closures", valleys.len() as u64);
            }
            Action::Retire(charger) => {
                let log = self.cooperative.office.get_node().get_replica().get_directory().find_current_log(charger);
                ChargerLifecycle::new(&mut self.cooperative.office).retire_charger(log, time)?;
                self.retired_chargers.insert(charger);
            }
            Action::Abandon { ref chargers, ref lost_validators } => self.abandon_logs(chargers, lost_validators)?,
            Action::Enroll { valley, neighbor } => self.enroll_charger(valley, neighbor)?,
            Action::SignWatermark => {
                let office = &mut self.cooperative.office;
                let watermark = office.describe_backup(office.get_node().get_replica(), time);
                Watermarks::new(office).publish_watermark(watermark, time)?;
            }
            Action::PassRounds(round_count) => self.cooperative.time += i64::from(round_count) * ROUND_S,
            Action::IssueKey(charger) => self.issue_key(charger)?,
            Action::ResumeOffice => RecordRecovery::new(&mut self.cooperative.office).accept_records(time)?,
            Action::BackUpOffice => {
                let ballots = self.backups_have_ballots.then(|| self.office_secure.read_register(VOTE_GUARD_REGISTER));
                self.office_backup = (self.office_data.copy_contents(), ballots.transpose()?);
                // The releases whose backups lack the ballots stored no signatures either.
                if !self.backups_have_ballots {
                    self.office_backup.0.truncate("counted-signatures", 0)?;
                }
            }
            Action::RestoreOffice => {
                (self.office_data, self.office_secure) = (self.office_backup.0.copy_contents(), MemoryDisk::new());
                self.has_restored_office = true;
                self.open_office(false)?;
                let lease = MemoryLease::new(self.take_serial_number());
                self.cooperative.office.lease_epoch_from(lease);
            }
        }
        let logs = self.get_node_mut(TAMPERED).get_replica().get_directory().list_charger_logs(TAMPERED).collect();
        self.get_node_mut(TAMPERED).collude_with(logs);
        Ok(())
    }

    fn get_node_mut(&mut self, machine_index: ChargerId) -> &mut Node {
        self.cooperative.machines[machine_index].charger.get_node_mut()
    }

    fn take_serial_number(&mut self) -> u32 {
        self.serial_number += 1;
        self.serial_number
    }

    fn run_tours(&mut self, route: &[Party], tour_count: usize) -> anyhow::Result<()> {
        for &party in route.iter().cycle().take(tour_count * route.len()) {
            match party {
                Party::Office => self.visit_office()?,
                Party::Charger(index) if self.unissued_chargers.contains(&index) => {}
                Party::Charger(index) => self.visit_charger(index).with_context(|| format!("at {party:?}"))?,
            }
        }
        Ok(())
    }

    fn visit_charger(&mut self, index: ChargerId) -> anyhow::Result<()> {
        if self.follows_valleys {
            self.cooperative.machines[index].charger.tuning.max_applied_log_count = 0;
        }
        if self.small_disk_chargers.contains(&index) {
            self.cooperative.machines[index].charger.tuning.disk_budget_bytes = SMALL_BUDGET_BYTES;
        }
        let sealed_logs = list_sealed_logs(self.cooperative.machines[index].get_node().get_replica());
        let exchange = self.cooperative.run_relay_contact(index);
        if index == TAMPERED {
            return Ok(());
        }
        ensure!(exchange.outcome.is_synced, "the contact failed: {exchange:?}");
        let node = self.cooperative.machines[index].get_node();
        let (replica, plans) = (node.get_replica(), node.get_replica().get_directory().get_plans());
        for (log, old_length) in sealed_logs {
            let length = replica.get_final_length(log);
            let covers_prefix = |head: &Claim| length <= head.length && holds_claim(replica, log, head);
            ensure!(
                length <= old_length || plans.find_seal(log).unwrap().iter().any(covers_prefix),
                "log={log} has become final up to length={length}, beyond the seal that the charger held"
            );
        }
        if plans.find_first_open_plan(&format_valley(BUSY_VALLEY)) > PlanId::Founding {
            self.closure_witnesses.insert(index);
        }
        self.invariants.check_node(index, node)
    }

    fn visit_office(&mut self) -> anyhow::Result<()> {
        self.cooperative.send_courier_to_office();
        self.is_ledger_incomplete = false;
        let (office, time) = (&mut self.cooperative.office, self.cooperative.time);
        for duty in list_duties(office.find_hold(false).is_some()) {
            let DutyKind::Ledger(duty) = duty.kind else { continue };
            match office.run_duty(duty, time) {
                Ok(DutyOutcome::Replacements(replacements)) => {
                    self.metrics.add("replacements", replacements.len() as u64)
                }
                // Without its ballots, the office may have applied a transfer whose source is no longer final there.
                Err(OfficeError::LedgerIncomplete { .. }) if self.has_restored_office && !self.backups_have_ballots => {
                    self.is_ledger_incomplete = true;
                    self.metrics.add("incomplete_ledgers", 1);
                }
                result => _ = result?,
            }
        }
        Ok(())
    }

    /// Each charger has one regular driver, whose phone carries no updates.
    fn sell_energy(&mut self, charger: ChargerId, requested_wh: u32) -> anyhow::Result<()> {
        let (cooperative, driver) = (&mut self.cooperative, DriverId(charger.0 % DRIVER_COUNT));
        let mut phone = FOUNDING.create_phone(driver, &MemoryDisk::new());
        phone.restore_wallet(&cooperative.phones[driver].back_up_wallet())?;
        cooperative.phones[driver] = phone;
        if let Some(Ok(_)) = cooperative.plug_in(driver, charger, requested_wh, usize::MAX).outcome.sale {
            cooperative.machines[charger].close_sessions(cooperative.time);
            self.metrics.add("sales", 1);
        }
        Ok(())
    }

    /// Moves credit of the regular driver of `destination`, if `source` can sign and has any.
    fn append_transfer(&mut self, source: ChargerId, destination: ChargerId) -> anyhow::Result<()> {
        let (time, driver, limit_wh) = (self.cooperative.time, DriverId(destination.0 % DRIVER_COUNT), TRANSFER_WH);
        let node = self.get_node_mut(source);
        let Ok(state) = node.get_own_state() else { return Ok(()) };
        let (source, destination) = (state.get_log(), node.get_replica().get_directory().find_current_log(destination));
        let index = state.find_account(driver);
        let old_account = index.and_then(|index| state.get_resident_account(index));
        // A successor log has no opening balances.
        if old_account.as_ref().map_or(source.0 >= CHARGER_COUNT, |account| account.escrow_wh < limit_wh) {
            return Ok(());
        }
        let (account, nonce) =
            (index.unwrap_or(state.count_accounts()), old_account.map_or(1, |old| old.order_nonce + 1));
        let mut operations = Vec::from_iter(index.is_none().then_some(Operation::OpenAccount { driver }));
        operations.push(Operation::TransferOut { account, destination, amount_wh: limit_wh, limit_wh, nonce });
        let order = FOUNDING.sign_order(TransferOrder { driver, source, destination, limit_wh, nonce });
        node.append_entry(operations, order.signature.as_bytes(), time)?;
        Ok(node.persist_own_log()?)
    }

    /// Appends entries that move no credit, unless the charger cannot sign.
    fn append_filler(&mut self, machine_index: ChargerId, entry_count: u32) -> anyhow::Result<()> {
        if self.get_node_mut(machine_index).get_own_state().is_err() {
            return Ok(());
        }
        for _ in 0..entry_count {
            let (driver, time) = (DriverId(self.take_serial_number()), self.cooperative.time);
            self.get_node_mut(machine_index).append_entry(vec![Operation::OpenAccount { driver }], &[], time)?;
        }
        Ok(self.get_node_mut(machine_index).persist_own_log()?)
    }

    /// The lie goes to a copy of `charger`, so that its signers stay honest in the rest of the run.
    fn forge_closed_quorum(&mut self, charger: ChargerId) -> anyhow::Result<()> {
        let signers = Vec::from_iter(ChargerId::range(0..4).filter(|&signer| signer != charger).take(3));
        let is_tolerated = |validators: &Vec<_>| validators.iter().filter(|id| signers.contains(id)).count() <= 1;
        if !self.closure_witnesses.contains(&charger) || !self.planned_validators.iter().all(is_tolerated) {
            return Ok(());
        }
        let (mut copy, time) = (self.cooperative.machines[charger].duplicate()?, self.cooperative.time);
        let (mut branch, mut claims) = (Branch::new(&FOUNDING, TAMPERED), [[None; 2]; CHARGER_COUNT as usize]);
        branch.append_filler(1, 0);
        claims[TAMPERED] = [None, Some(branch.get_claim(1))];
        let (node, quorum_set) = (copy.charger.get_node_mut(), &build_founding_set());
        node.receive_segments(&branch.encode())?;
        let draft = FOUNDING.draft_certificate(PlanId::Founding, signers[0], &[(TAMPERED, branch.get_claim(1))]);
        node.receive_certificate(FOUNDING.sign_certificate(&draft, signers.clone()), time)?;
        for signer in signers {
            let draft = UniformDraft { signer, counter: 1 << 20, quorum_set, claims: &claims, explicit_logs: &[] };
            node.receive_statement(FOUNDING.sign_statement(&draft).as_bytes(), time)?;
        }
        node.commit(time)?;
        self.metrics.add("forged_quorums", 1);
        let is_final = node.get_replica().get_final_claim(TAMPERED) == Some(branch.get_claim(1));
        ensure!(!is_final, "the validators of a closed plan alone finalized an entry");
        Ok(())
    }

    fn open_office(&mut self, has_complete_history: bool) -> anyhow::Result<()> {
        let mut disks =
            Disks { data: Box::new(self.office_data.clone()), secure: Box::new(self.office_secure.clone()) };
        provision_identity(&mut *disks.secure, &FOUNDING.office_identity)?;
        self.office_backup
            .1
            .iter()
            .try_for_each(|ballots| disks.secure.write_register(VOTE_GUARD_REGISTER, ballots))?;
        let network = self.cooperative.founding.network.clone();
        self.cooperative.office = Office::open(network, self.policy.clone(), disks, self.cooperative.time)?;
        if self.is_rollout {
            self.cooperative.hold_all_keys();
            LogStarter::new(&mut self.cooperative.office).bind_directory(Default::default(), has_complete_history);
        }
        Ok(())
    }

    fn issue_key(&mut self, charger: ChargerId) -> anyhow::Result<()> {
        self.cooperative.issue_key(charger);
        self.unissued_chargers.remove(&charger);
        if charger == TAMPERED {
            self.idle_twin = self.cooperative.machines[TAMPERED].duplicate()?;
        }
        Ok(())
    }

    /// The treasurer's word is true by now: every honest charger has been in touch with the office for days.
    fn force_start(&mut self) -> anyhow::Result<()> {
        let outcome = LogStarter::new(&mut self.cooperative.office).force_start(self.cooperative.time)?;
        self.metrics.add("forced_starts", outcome.adopted_chargers.len() as u64);
        Ok(())
    }

    /// Returns whether the newest set of `valley` has no quorum of members for which `is_active` holds at the office.
    fn is_valley_blocked(&self, valley: usize, is_active: fn(&Node, ChargerId) -> bool) -> bool {
        let node = self.cooperative.office.get_node();
        node.list_plan_statuses().any(|status| {
            status.valley == format_valley(valley) && !status.quorum_set.is_satisfied_by(&|id| is_active(node, id))
        })
    }

    /// Stands for the planner, which does not run here. In a rollout, a log waits to start while its valley's published
    /// plan has no active quorum.
    fn publish_awaited_first_plan(&mut self, valley: usize) -> anyhow::Result<()> {
        let node = self.cooperative.office.get_node();
        let directory = node.get_replica().get_directory();
        let has_pending_log = directory.list_chargers().any(|(log, info)| {
            info.valley == format_valley(valley) && directory.get_first_plan(log) == PlanId::PENDING
        });
        if !self.is_valley_blocked(valley, Node::is_active) || !has_pending_log {
            return Ok(());
        }
        self.metrics.add("awaited_first_plans", 1);
        let validators = ChargerId::range(0..CHARGER_COUNT).filter(|&id| id != TAMPERED && node.is_active(id));
        self.publish_plan(valley, &Vec::from_iter(validators.take(4)))
    }

    /// `validators publish` refuses every retired validator. This skips only a plan whose honest validators are no
    /// quorum because a key change has excluded one.
    fn publish_plan(&mut self, valley: usize, validators: &[ChargerId]) -> anyhow::Result<()> {
        let key_changes = self.cooperative.office.get_node().get_replica().get_directory().get_key_changes();
        if validators.iter().filter(|&&id| id != TAMPERED && !key_changes.is_excluded(id)).count() < 3 {
            self.metrics.add("skipped_plans", 1);
            return Ok(());
        }
        let (office, set) = (&mut self.cooperative.office, QuorumSet::new_flat(3, validators.iter().copied()));
        let plans = ValidatorSets::new(office).draft_plans(&[(&*format_valley(valley), &set)].into(), true)?;
        PlanPublisher::new(office).publish_plans(plans, self.cooperative.time)?;
        if valley == BUSY_VALLEY {
            self.planned_validators.push(validators.into());
        }
        Ok(())
    }

    /// It is skipped if the office drafts a plan that does not tolerate the tampered charger.
    fn abandon_logs(&mut self, chargers: &[ChargerId], lost_validators: &[ChargerId]) -> anyhow::Result<()> {
        let (office, time) = (&mut self.cooperative.office, self.cooperative.time);
        let directory = office.get_node().get_replica().get_directory();
        let logs = chargers.iter().map(|&charger| directory.find_current_log(charger));
        let logs = BTreeSet::from_iter(logs.filter(|&log| !directory.is_abandoned(log)));
        Replacements::new(office).set_destroyed_chargers(lost_validators.into());
        let draft = LogAbandoner::new(office).draft_abandonment(&logs, time);
        Replacements::new(office).set_destroyed_chargers(Vec::new());
        let Some(draft) = draft.ok().filter(|draft| draft.plans.iter().all(tolerates_tampered_charger)) else {
            self.metrics.add("skipped_abandonments", 1);
            return Ok(());
        };
        let busy_plans = draft.plans.iter().filter(|plan| plan.valley == format_valley(BUSY_VALLEY));
        self.planned_validators.extend(busy_plans.map(|plan| plan.validators.clone()));
        self.metrics.add("abandonment_plans", draft.plans.len() as u64);
        let waiting_logs = LogAbandoner::new(office).sign_abandonment(draft, false, time)?;
        self.metrics.add("abandonments", (logs.len() - waiting_logs.len()) as u64);
        self.metrics.add("reserved_successors", waiting_logs.len() as u64);
        Ok(())
    }

    fn enroll_charger(&mut self, valley: usize, neighbor: ChargerId) -> anyhow::Result<()> {
        let serial_number = ChargerId(self.take_serial_number());
        let info = ChargerInfo { valley: format_valley(valley), ..Founding::describe_charger(serial_number) };
        let result = ChargerLifecycle::new(&mut self.cooperative.office).enroll_charger(info, self.cooperative.time);
        if matches!(result, Err(OfficeError::ValidatorsLost(_)))
            && self.is_valley_blocked(valley, Node::is_charger_active)
        {
            self.metrics.add("refused_enrolments", 1);
            return Ok(());
        }
        let (id, record) = result?;
        let identity =
            Identity { peer: Peer::Charger(id), enrollment: Some(record), ..FOUNDING.derive_identity(serial_number) };
        let (index, network) =
            (ChargerId::from_index(self.cooperative.machines.len()), self.cooperative.prepare_installation(id));
        self.cooperative.machines.push(Machine::provision(&network, &identity, self.policy.clone()));
        self.metrics.add("enrolments", 1);
        self.append_filler(index, 1)?;
        self.cooperative.replace_courier();
        self.run_tours(&[index, neighbor].map(Party::Charger), 1)
    }

    /// Connects all parties. On the first two days every charger signs one more entry, which must become final too.
    fn drain_network(&mut self, founding_route: &[Party]) -> anyhow::Result<()> {
        let machine_count = self.cooperative.machines.len() as u32;
        let route = Vec::from_iter(
            founding_route.iter().copied().chain(ChargerId::range(CHARGER_COUNT..machine_count).map(Party::Charger)),
        );
        self.cooperative.replace_courier();
        self.unissued_chargers.clone().into_iter().try_for_each(|charger| self.issue_key(charger))?;
        for day in 0..MAX_DRAIN_DAYS {
            if day < 2 {
                ChargerId::range(0..machine_count)
                    .filter(|&index| index != TAMPERED)
                    .try_for_each(|index| self.append_filler(index, 1))?;
            } else if self.check_convergence().is_ok() {
                break;
            }
            RecordRecovery::new(&mut self.cooperative.office).accept_records(self.cooperative.time)?;
            if self.is_rollout && day == FORCED_START_DAY {
                self.force_start()?;
            }
            if day == FIRST_PLAN_DAY {
                (0..VALLEYS.len()).try_for_each(|valley| self.publish_awaited_first_plan(valley))?;
            }
            self.run_tours(&route, DRAIN_TOURS_PER_DAY).context("in the drain")?;
            self.cooperative.time += DAY_S;
        }
        self.check_convergence()?;
        let office = &mut self.cooperative.office;
        self.invariants.check_complete_replay(Some(office.get_node()))?;
        let key_changes = office.get_node().get_replica().get_directory().get_key_changes();
        self.metrics.add("key_changes", key_changes.list_changes().count() as u64);
        self.metrics.add("convictions", office.get_node().get_evidence().len() as u64);
        let moved_machines = self.cooperative.machines.iter().filter(|it| it.get_node().count_abandoned_entries() > 0);
        self.metrics.add("moved_chargers", moved_machines.count() as u64);
        for node in self.cooperative.machines.iter().map(Machine::get_node) {
            let has_start = node.get_replica().list_log_ids().any(|log| node.get_replica().get_start_length(log) > 0);
            self.metrics.add("chargers_without_history", has_start.into());
        }
        for credit in Replacements::new(office).list_stranded_credit()? {
            let ending = AbandonedLogs::new(office).find_ending(credit.charger);
            let is_silent = office.get_node().get_replica().get_directory().get_voter(credit.charger) == TAMPERED;
            ensure!(ending.is_none() || credit.waiting_wh == 0 || is_silent, "credit waits: {credit:?}, {ending:?}");
        }
        for ((driver, log), surplus_wh) in CreditPositions::new(office).list_surplus_credit() {
            let is_honest = office.get_node().get_replica().get_directory().get_voter(log) != TAMPERED;
            ensure!(
                !is_honest || self.has_restored_office,
                "driver={driver} has got surplus_wh={surplus_wh} from the honest log={log}"
            );
        }
        for balance in Balances::new(office).list_balances()? {
            ensure!(
                balance.is_balanced() && balance.spent_wh <= balance.granted_wh,
                "credit is not conserved: {balance:?}"
            );
        }
        Ok(())
    }

    /// Returns whether the tampered charger has made one branch of its abandoned `log` final at an honest party, and has
    /// cited another one, by which the office has reissued the credit, or a lost copy of it may have. All final prefixes
    /// must lie on the first branch, and include what it shares with the sealed one.
    fn has_excluded_branch(&self, log: ChargerId) -> bool {
        let office = self.cooperative.office.get_node().get_replica();
        let machines = ChargerId::enumerate(&self.cooperative.machines).filter(|&(index, _)| index != TAMPERED);
        let replicas = Vec::from_iter(machines.map(|(_, machine)| machine.get_node().get_replica()).chain([office]));
        let longest = replicas.iter().max_by_key(|replica| replica.get_final_length(log)).unwrap();
        let (directory, is_held) = (office.get_directory(), |claim: Claim| holds_claim(longest, log, &claim));
        let Some(succession) = directory.find_succession(log) else { return false };
        let is_restored = Epoch::from_record(succession.value.number)
            != Epoch::from_record(self.cooperative.office.get_next_record_number());
        let sealed_heads = directory.get_plans().find_seal(log).unwrap_or_default();
        let lacks_sealed_entry = |replica: &&Replica| {
            let next_length = replica.get_final_length(log) + 1;
            next_length <= longest.get_final_length(log)
                && office.get_hash(log, next_length) == longest.get_hash(log, next_length)
                && sealed_heads.iter().any(|head| next_length <= head.length && holds_claim(office, log, head))
        };
        let successor = directory.find_successor_log(log);
        directory.get_voter(log) == TAMPERED
            && (!sealed_heads.is_empty() || is_restored && !directory.is_terminal_head_waived(log))
            && replicas.iter().filter_map(|replica| replica.find_cited_head(successor?)).any(|head| !is_held(head))
            && replicas.iter().filter_map(|replica| replica.get_final_claim(log)).all(is_held)
            && !replicas.iter().filter(|replica| !self.is_excluded(replica)).any(lacks_sealed_entry)
    }

    /// Returns whether a key change has excluded the retired charger of `replica`.
    fn is_excluded(&self, replica: &Replica) -> bool {
        let key_changes = self.cooperative.office.get_node().get_replica().get_directory().get_key_changes();
        replica
            .get_voter()
            .is_some_and(|voter| self.retired_chargers.contains(&voter) && key_changes.is_excluded(voter))
    }

    /// Every log has one final prefix at all honest parties, and that is all of an honest log unless it is retired.
    /// A retired charger follows the other logs only up to the key change that excludes it.
    fn check_convergence(&self) -> anyhow::Result<()> {
        let office = self.cooperative.office.get_node();
        for (_, machine) in ChargerId::enumerate(&self.cooperative.machines).filter(|&(index, _)| index != TAMPERED) {
            let (id, node) = (machine.charger.get_id(), machine.get_node());
            let (directory, voter) = (office.get_replica().get_directory(), node.get_replica().get_voter().unwrap());
            let is_excluded = self.is_excluded(node.get_replica());
            for log in ChargerId::range(0..node.get_replica().count_logs().max(office.get_replica().count_logs())) {
                let [claim, expected_claim] = [node, office].map(|node| node.get_replica().get_final_claim(log));
                let is_prefix =
                    claim.is_none_or(|claim| office.get_replica().get_hash(log, claim.length) == Some(claim.hash));
                ensure!(
                    claim == expected_claim || is_excluded && is_prefix || self.has_excluded_branch(log),
                    "log={log} differs: charger={id} has {:?}, and the office has {:?}",
                    node.get_log_status(log),
                    office.get_log_status(log)
                );
            }
            let own_length = node.get_own_state().map(|state| state.get_length());
            ensure!(
                self.retired_chargers.contains(&voter) && directory.is_retired(directory.find_current_log(id))
                    || own_length == Ok(node.get_replica().get_final_length(id)),
                "log={id} stalls with own_length={own_length:?}: {:?}",
                node.get_log_status(id)
            );
        }
        Ok(())
    }
}
