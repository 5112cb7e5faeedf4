//! Destroyed chargers, retirements, closed roads, idle weeks, restarts and restores that overlap, under the office's
//! own planning and key changes.
//!
//! A charger is destroyed only while the office shows slack, and switched off only once the office does not need it. So
//! every other log must become final, and all stranded credit must be replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding, run_seeds};
use cowbridge_office::{
    ChargerLifecycle, DutyKind, MemoryLease, RecordRecovery, Replacements, ValidatorPlanner, ValidatorSets, list_duties,
};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::MemoryDisk;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::automatic_plans::{DAY_S, create_cooperative, plan_validators};
use crate::liveness::{open_office, restart_office};

const CHARGER_COUNT: usize = 10;
const MIN_REMAINING_COUNT: usize = 4;
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[CHARGER_COUNT / 2; 2]));
const EVENT_COUNT: usize = 30;
const GRACE_PERIOD_S: i64 = 10 * DAY_S;
/// Enough for a grace period, a week of silence, and several plans.
const FINAL_DAY_COUNT: usize = 30;

struct Lifecycle {
    cooperative: Cooperative,
    random: ChaCha8Rng,
    office_data: MemoryDisk,
    office_backup: MemoryDisk,
    running: BTreeSet<ChargerId>,
    cut_off: BTreeSet<ChargerId>,
    /// The due time of each retirement notice.
    notices: BTreeMap<ChargerId, i64>,
    /// By charger.
    sale_counts: [usize; CHARGER_COUNT],
}

impl Lifecycle {
    fn load_notices(&mut self) {
        Replacements::new(&mut self.cooperative.office).set_retiring_chargers(self.notices.keys().copied().collect());
    }

    fn is_needed(&mut self, charger: ChargerId) -> bool {
        !ValidatorPlanner::new(&mut self.cooperative.office).list_dependent_valleys(charger).is_empty()
    }

    /// Sells at each reachable charger, lets them gossip, and runs the office's duties.
    fn run_day(&mut self) {
        let (cooperative, chargers) = (&mut self.cooperative, &self.running - &self.cut_off);
        cooperative.time += DAY_S;
        for &charger in &chargers {
            self.sale_counts[charger] += usize::from(cooperative.buy_energy(DriverId(0), charger, 10).is_ok());
        }
        for _ in 0..3 {
            chargers.iter().for_each(|&charger| _ = cooperative.run_relay_contact(charger));
            cooperative.send_courier_to_office();
        }
        self.run_duties();
    }

    fn run_duties(&mut self) {
        let time = self.cooperative.time;
        for (charger, due_time) in self.notices.clone() {
            if due_time <= time && !ValidatorPlanner::new(&mut self.cooperative.office).must_delay_retirement(charger) {
                ChargerLifecycle::new(&mut self.cooperative.office).retire_charger(charger, time).unwrap();
                self.notices.remove(&charger);
                self.running.remove(&charger);
            }
        }
        self.load_notices();
        for duty in list_duties(false) {
            if let DutyKind::Ledger(duty) = duty.kind {
                self.cooperative.office.run_duty(duty, time).unwrap();
            }
        }
        plan_validators(&mut self.cooperative);
    }

    fn give_notice(&mut self, charger: ChargerId) {
        self.notices.insert(charger, self.cooperative.time + GRACE_PERIOD_S);
        self.load_notices();
    }

    /// The mirror has every record, and the ledger of the last backup. Phones then bring the rest.
    fn restore_office(&mut self) {
        let (records, cooperative) = (self.cooperative.list_office_records(), &mut self.cooperative);
        let lease = MemoryLease::new(cooperative.time as u32);
        self.office_data = self.office_backup.copy_contents();
        open_office(cooperative, &self.office_data);
        cooperative.office.lease_epoch_from(lease);
        RecordRecovery::new(&mut cooperative.office).restore_records(records.into_iter(), cooperative.time).unwrap();
        for _ in 0..3 {
            (&self.running - &self.cut_off).into_iter().for_each(|charger| _ = cooperative.run_relay_contact(charger));
            cooperative.send_courier_to_office();
        }
        self.load_notices();
    }

    fn run_event(&mut self) {
        let remaining = Vec::from_iter(self.running.iter().copied().filter(|id| !self.notices.contains_key(id)));
        let reachable = remaining.iter().copied().filter(|id| !self.cut_off.contains(id));
        let Some(charger) = reachable.choose(&mut self.random) else { return self.cut_off.clear() };
        let can_shrink = remaining.len() > MIN_REMAINING_COUNT;
        match self.random.random_range(0..20) {
            0..6 => (0..self.random.random_range(1..8)).for_each(|_| self.run_day()),
            6..9 if can_shrink => {
                if !self.is_needed(charger) {
                    self.running.remove(&charger);
                }
                self.give_notice(charger);
            }
            9..11 if can_shrink => {
                let rows = ValidatorSets::new(&self.cooperative.office).list_validators();
                if rows.iter().all(|row| row.remaining_slack > Some(0)) {
                    self.running.remove(&charger);
                    self.give_notice(charger);
                }
            }
            11..14 if self.cut_off.len() < 3 => _ = self.cut_off.insert(charger),
            14 => self.cut_off.clear(),
            15 => self.cooperative.time += 20 * DAY_S,
            16 => {
                restart_office(&mut self.cooperative, &self.office_data);
                self.load_notices();
                self.run_duties();
            }
            17 => self.office_backup = self.office_data.copy_contents(),
            18 => self.restore_office(),
            _ => self.run_day(),
        }
    }
}

fn run_seed(seed: u64) {
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    let office_data = MemoryDisk::new();
    open_office(&mut cooperative, &office_data);
    let mut run = Lifecycle {
        cooperative,
        random: ChaCha8Rng::seed_from_u64(seed),
        office_backup: office_data.copy_contents(),
        office_data,
        running: ChargerId::range(0..CHARGER_COUNT as u32).collect(),
        cut_off: BTreeSet::new(),
        notices: BTreeMap::new(),
        sale_counts: [0; _],
    };
    (0..EVENT_COUNT).for_each(|_| run.run_event());
    run.cut_off.clear();
    (0..FINAL_DAY_COUNT).for_each(|_| run.run_day());
    let running = Vec::from_iter(run.running.iter().copied());
    (0..2).for_each(|_| run.cooperative.gossip_among(&running));

    let rows = ValidatorSets::new(&run.cooperative.office).list_validators();
    for (&log, &reader) in running.iter().flat_map(|log| running.iter().map(move |reader| (log, reader))) {
        let final_count = run.cooperative.machines[reader].list_final_payments(log).len();
        assert_eq!(final_count, run.sale_counts[log], "seed={seed}, log={log}, reader={reader}: {rows:?}");
    }
    assert_eq!(run.notices, [].into(), "seed={seed}: {rows:?}");
    let credits = Replacements::new(&mut run.cooperative.office).list_stranded_credit().unwrap();
    assert!(credits.iter().all(|credit| credit.waiting_wh == 0), "seed={seed}: {credits:?} {rows:?}");
}

#[test]
fn no_decision_of_the_office_blocks_a_log_or_strands_credit() {
    run_seeds(16, run_seed);
}
