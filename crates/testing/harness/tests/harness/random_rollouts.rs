//! Installations in a random order under the office's own planning, with retirements, lost disks and restores.
//!
//! A charger is destroyed only if the office says that no valley depends on it, so every other log must go on.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, run_seeds};
use cowbridge_office::{
    ChargerLifecycle, LedgerDuty, LogStarter, PlanPublisher, RecordRecovery, ValidatorPlanner, ValidatorSets,
};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::MemoryDisk;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::automatic_plans::{DAY_S, plan_validators};

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[3; 4]).defer_first_plans());
const EVENT_COUNT: usize = 40;
/// Longer than every timeout of the office's planning but that of a review.
const FINAL_DAY_COUNT: usize = 18;

struct Rollout {
    cooperative: Cooperative,
    random: ChaCha8Rng,
    unissued: Vec<ChargerId>,
    running: Vec<ChargerId>,
    /// By charger.
    sale_counts: [usize; 12],
}

impl Rollout {
    /// Sells at each of `chargers`, lets them gossip, and runs the office's duties.
    fn run_day(&mut self, chargers: &[ChargerId]) {
        let cooperative = &mut self.cooperative;
        cooperative.time += DAY_S;
        for &charger in chargers {
            self.sale_counts[charger] += usize::from(cooperative.buy_energy(DriverId(0), charger, 10).is_ok());
        }
        chargers.iter().chain(chargers).for_each(|&charger| _ = cooperative.run_relay_contact(charger));
        cooperative.send_courier_to_office();
        cooperative.office.run_duty(LedgerDuty::Validators, cooperative.time).unwrap();
        plan_validators(cooperative);
    }

    fn destroy_charger(&mut self, charger: ChargerId) {
        let Cooperative { office, time, .. } = &mut self.cooperative;
        if self.running.len() > 1 && ValidatorPlanner::new(office).list_dependent_valleys(charger).is_empty() {
            ChargerLifecycle::new(office).retire_charger(charger, *time).unwrap();
            self.running.retain(|&other| other != charger);
        }
    }

    /// Publishes the planner's sets for all valleys, as `validators publish` does.
    fn publish_all_valleys(&mut self) {
        let Cooperative { office, time, .. } = &mut self.cooperative;
        let roster = ValidatorPlanner::new(office).build_planner_roster(*time);
        if roster.has_candidates() {
            let plan = cowbridge_slices::plan_regional(&roster.build_traffic(&[]), 1);
            let sets = roster.extract_sets(&plan);
            let plans = ValidatorSets::new(office)
                .draft_plans(&sets.iter().map(|(&valley, set)| (valley, set)).collect(), false);
            PlanPublisher::new(office).publish_plans(plans.unwrap(), *time).unwrap();
        }
    }

    /// The backup has every record and no ledger. The treasurer then takes over the logs that wait.
    fn restore_office(&mut self) {
        let (records, cooperative) = (self.cooperative.list_office_records(), &mut self.cooperative);
        cooperative.restore_office();
        cooperative.hold_all_keys();
        RecordRecovery::new(&mut cooperative.office).restore_records(records.into_iter(), cooperative.time).unwrap();
        (0..3).for_each(|_| self.run_day(&self.running.clone()));
        let Cooperative { office, time, .. } = &mut self.cooperative;
        if ValidatorSets::new(office).list_validators().iter().any(|row| !row.unstarted.is_empty()) {
            LogStarter::new(office).force_start(*time).unwrap();
        }
    }

    fn run_event(&mut self) {
        let Some(&charger) = self.running.choose(&mut self.random) else { return self.install_charger() };
        match self.random.random_range(0..22) {
            0..6 => self.install_charger(),
            6..10 => self.run_day(&self.running.clone()),
            10..13 => {
                let chargers = Vec::from_iter(self.running.iter().copied().filter(|_| self.random.random_bool(0.6)));
                self.run_day(&chargers);
            }
            13..17 => self.destroy_charger(charger),
            17..20 => {
                self.cooperative.run_relay_contact(charger);
                self.cooperative.send_courier_to_office();
                // Only the driver's phone has the entries that the charger echoes last.
                let seller = *self.running.choose(&mut self.random).unwrap();
                self.sale_counts[seller] += usize::from(self.cooperative.buy_energy(DriverId(1), seller, 10).is_ok());
                self.cooperative.plug_in(DriverId(1), charger, 0, usize::MAX);
                self.cooperative.machines[charger].replace_data_disk(MemoryDisk::new());
            }
            20 => self.publish_all_valleys(),
            _ => self.restore_office(),
        }
    }

    fn install_charger(&mut self) {
        if let Some(charger) = self.unissued.pop() {
            self.cooperative.issue_key(charger);
            self.running.push(charger);
        }
    }
}

fn run_seed(seed: u64) {
    let (mut cooperative, mut random) = (Cooperative::new(&FOUNDING), ChaCha8Rng::seed_from_u64(seed));
    cooperative.hold_all_keys();
    let mut unissued = Vec::from_iter(ChargerId::range(0..12));
    unissued.shuffle(&mut random);
    let mut rollout = Rollout { cooperative, random, unissued, running: Vec::new(), sale_counts: [0; _] };
    (0..EVENT_COUNT).for_each(|_| rollout.run_event());
    let running = rollout.running.clone();
    // In a set of 2 of 3, a lost disk and a destroyed charger can leave this phone with the only copy of an accepted
    // entry.
    running.iter().for_each(|&charger| _ = rollout.cooperative.plug_in(DriverId(1), charger, 0, usize::MAX));
    (0..FINAL_DAY_COUNT).for_each(|_| rollout.run_day(&running));
    (0..2).for_each(|_| rollout.cooperative.gossip_among(&running));

    let machines = Vec::from_iter(running.iter().map(|&charger| &rollout.cooperative.machines[charger]));
    for &log in &running {
        let counts = BTreeSet::from_iter(machines.iter().map(|machine| machine.list_final_payments(log).len()));
        let expected_count = rollout.sale_counts[log];
        let is_stopped = machines.iter().any(|machine| machine.get_node().get_log_status(log).unwrap().is_stopped);
        assert!(!is_stopped, "seed={seed}: a charger has stopped the honest log={log}");
        assert!(expected_count > 0, "seed={seed}: log={log} has sold nothing");
        assert_eq!(counts, [expected_count].into(), "seed={seed}, log={log}, running={running:?}");
    }
    assert!(machines.iter().all(|machine| machine.get_node().get_status().convicted.is_empty()), "seed={seed}");
}

#[test]
fn every_running_log_becomes_final_after_any_order_of_installation() {
    run_seeds(24, run_seed);
}
