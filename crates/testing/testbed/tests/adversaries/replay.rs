//! Runs a scenario in the simulator with the invariants checked at every step.

use std::collections::BTreeMap;
use std::panic::RefUnwindSafe;
use std::sync::Arc;

use anyhow::Context;
use cowbridge_audit::{Metrics, RunRecord, check_record};
use cowbridge_charger::Tuning;
use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, Directory, Roster};
use cowbridge_scenario::Scenario;
use cowbridge_slices::{FaultImpact, QuorumPlan, TrafficHistory};
use cowbridge_sync::ContactError;
use cowbridge_testbed::{
    AllowanceOptions, Firmware, FirmwareOpener, HonestFirmware, Interleaving, OfficeCommand, Preamble, SimOptions,
    Visitor, World, open_firmware, simulate_with_firmware,
};
use parking_lot::Mutex;

use crate::invariants::{Invariants, check_honest_contacts};
use crate::twins::Twins;

/// The checks that hold whatever the quorum sets are.
const UNCONDITIONAL_CHECKS: [&str; 4] =
    ["no_honest_conviction", "gapless_sequences", "window_respected", "record_complete"];
/// The checks that hold unless the tampered chargers are a splitting set. The others also need progress.
const SAFETY_CHECKS: [&str; 2] = ["no_conflicting_finality", "spending_within_cap"];

/// Gets the charger, the time and the node of an honest charger.
type Inspector = Arc<dyn Fn(ChargerId, i64, &Node) + Send + Sync>;

/// Like [`Inspector`].
pub type NodeAdjuster = Arc<dyn Fn(ChargerId, i64, &mut Node) + Send + Sync + RefUnwindSafe>;

#[derive(Clone)]
pub struct Replay {
    pub scenario: Scenario,
    pub quorum_sets: QuorumPlan,
    /// Their sets must tolerate the scenario's faults.
    pub office_commands: Vec<OfficeCommand>,
    pub seed: u64,
    pub allowance: AllowanceOptions,
    /// A charger that runs as [`Twins`] instead of its tampered firmware.
    pub twin_charger: Option<ChargerId>,
    pub tuning: Tuning,
    /// Called before each contact of an honest charger. Those then share no cache, so distant logs drop their hashes.
    pub adjust_node: Option<NodeAdjuster>,
}

struct InspectedFirmware {
    firmware: HonestFirmware,
    adjust_node: Option<NodeAdjuster>,
    charger: ChargerId,
    time: i64,
    inspect: Inspector,
}

impl Firmware for InspectedFirmware {
    fn begin_contact(&mut self, preamble: &Preamble) -> Result<(), ContactError> {
        self.time = preamble.time;
        if let Some(adjust_node) = &self.adjust_node {
            adjust_node(self.charger, self.time, self.firmware.charger.get_node_mut());
        }
        self.firmware.begin_contact(preamble)
    }

    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        self.firmware.receive(bytes)
    }

    fn is_contact_done(&self) -> bool {
        self.firmware.is_contact_done()
    }

    fn end_contact(&mut self) -> Result<(), ContactError> {
        self.firmware.end_contact()?;
        (self.inspect)(self.charger, self.time, self.firmware.get_node());
        Ok(())
    }

    fn serve_visitors(&mut self, visitors: Vec<Visitor>, interleaving: Interleaving) {
        let time = visitors[0].preamble.time;
        self.firmware.serve_visitors(visitors, interleaving);
        if !interleaving.is_fatal {
            (self.inspect)(self.charger, time, self.firmware.get_node());
        }
    }

    fn get_node(&self) -> &Node {
        self.firmware.get_node()
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        self.firmware.report_metrics(metrics);
    }
}

fn remove_shared_cache(shared: &Directory) -> Directory {
    let mut directory = Directory::new(Roster::clone(shared.get_roster()));
    shared.list_public_records().for_each(|record| _ = directory.apply_record(record));
    directory
}

impl Replay {
    /// Two seeds of three also finalize on fast quorums, where their quorum sets allow that.
    pub fn select_voting_rules(&self) -> cowbridge_slices::VotingRules {
        use cowbridge_slices::VotingRules::{OnEchoes, OnSight, TwoExchanges};
        let sets = &self.quorum_sets.default_sets;
        match cowbridge_fba::check_one_exchange(sets) {
            Ok(_) => [OnSight, OnEchoes.find_echo_rule(sets).map_or(OnSight, |_| OnEchoes), TwoExchanges]
                [(self.seed % 3) as usize],
            Err(_) => TwoExchanges,
        }
    }

    pub fn assess_faults(&self) -> FaultImpact {
        let list_chargers = |select: fn(&Scenario, ChargerId) -> bool| {
            Vec::from_iter(
                ChargerId::range(0..self.quorum_sets.count_chargers() as u32)
                    .filter(|&charger| select(&self.scenario, charger)),
            )
        };
        let roster = TrafficHistory::new(&self.scenario.chargers, &[]);
        self.quorum_sets.assess_faults(
            &roster,
            &list_chargers(Scenario::is_tampered),
            &list_chargers(Scenario::is_destroyed),
        )
    }

    /// Fails on a broken invariant, and on a failed check that the quorum sets promise under these faults. `inspect`
    /// sees each honest charger after each of its contacts, and at time 0 after each start.
    pub fn run_checked(
        &self,
        inspect: impl Fn(ChargerId, i64, &Node) + Send + Sync + 'static,
    ) -> anyhow::Result<RunRecord> {
        let (record, failures) = self.run_inspected(inspect)?;
        anyhow::ensure!(failures.is_empty(), "failed checks: {failures:?}");
        Ok(record)
    }

    /// Like [`Self::run_checked`], but returns the failed checks, each with one example.
    pub fn run_inspected(
        &self,
        inspect: impl Fn(ChargerId, i64, &Node) + Send + Sync + 'static,
    ) -> anyhow::Result<(RunRecord, BTreeMap<&'static str, String>)> {
        let impact = self.assess_faults();
        let is_intertwined = impact.can_split == Some(false);
        let first_violation = Arc::new(Mutex::new(Ok(())));
        let log_count = self.scenario.chargers.len() as u32;
        let tampered = ChargerId::range(0..log_count).filter(|&charger| self.scenario.is_tampered(charger)).collect();
        let shared_invariants = Arc::new(Mutex::new(Invariants::new(log_count, tampered, is_intertwined)));
        let (invariants, violation) = (shared_invariants.clone(), first_violation.clone());
        let inspect: Inspector = Arc::new(move |charger, time, node| {
            let mut violation = violation.lock();
            if violation.is_ok() {
                let result = invariants.lock().check_node(charger, node);
                *violation = result.with_context(|| format!("charger={charger} at time={time}"));
            }
            inspect(charger, time, node);
        });
        let open: &FirmwareOpener = &|world, (charger, policy), faults, disks| {
            if self.twin_charger == Some(charger) {
                return Ok(Box::new(Twins::open(world, charger, policy)?));
            }
            let world = &mut World { tuning: self.tuning, ..world.clone() };
            if self.scenario.is_tampered(charger) {
                return open_firmware(world, (charger, policy), faults, disks);
            }
            if self.adjust_node.is_some() {
                world.network.directory = remove_shared_cache(&world.network.directory);
            }
            let (firmware, adjust_node) =
                (HonestFirmware::open(&*world, policy, disks.0, disks.1)?, self.adjust_node.clone());
            inspect(charger, 0, firmware.get_node());
            Ok(Box::new(InspectedFirmware { firmware, adjust_node, charger, time: 0, inspect: inspect.clone() }))
        };
        let options = SimOptions {
            seed: self.seed,
            thread_count: 1,
            allowance: self.allowance,
            voting_rules: self.select_voting_rules(),
            office_commands: &self.office_commands,
            shortening: None,
            report_progress: &|| {},
        };
        let record = simulate_with_firmware(&self.scenario, &self.quorum_sets, &options, open);
        std::mem::replace(&mut *first_violation.lock(), Ok(()))?;
        let record = record?;
        shared_invariants.lock().check_complete_replay(None)?;
        check_honest_contacts(&self.scenario, &record)?;
        let is_promised = |name| {
            impact.is_tolerated()
                || UNCONDITIONAL_CHECKS.contains(name)
                || is_intertwined && SAFETY_CHECKS.contains(name)
        };
        let verdicts = check_record(&self.scenario, &record);
        let failures = verdicts.checks.iter().filter(|check| check.status.prevents_pass() && is_promised(&check.name));
        let mut failures = BTreeMap::from_iter(failures.map(|check| {
            let description = check.findings.examples.first().or(check.findings.inconclusive_reasons.first());
            (check.name, description.unwrap().clone())
        }));
        // `check` only reports a late difference in a tampered log. Here `convergence` decides whether it may remain.
        let has_equal_ledgers = record.replicas.iter().all(|row| row.ledger_digest == record.replicas[0].ledger_digest);
        if impact.is_tolerated() && !has_equal_ledgers {
            failures.entry("equal_ledgers").or_insert_with(|| "a tampered log differs".into());
        }
        Ok((record, failures))
    }
}
