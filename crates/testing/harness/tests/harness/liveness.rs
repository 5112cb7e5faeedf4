//! What the office concludes about chargers after a restart, a restore, or a period without traffic.

use cowbridge_fba::{QuorumPolicy, QuorumSet};
use cowbridge_harness::{Branch, Cooperative};
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::PlanReason::MoreTolerance;
use cowbridge_office::{ChargerLifecycle, Fleet, Office, ValidatorPlanner, ValidatorSets};
use cowbridge_protocol::{ChargerId, ChargerReport, DriverId, LedgerFormat, Operation, ValidatorPolicy};
use cowbridge_storage::MemoryDisk;

use crate::automatic_plans::{
    DAY_S, ONE_VALLEY, create_cooperative, list_candidates, plan_validators, run_days, sell_daily, sell_with_clock_at,
};

/// Starts the office on `data` and a new secure directory, with automatic plans. Clones of a disk share their contents.
pub fn open_office(cooperative: &mut Cooperative, data: &MemoryDisk) {
    let (founding, time) = (cooperative.founding, cooperative.time);
    let mut disks = Disks { data: Box::new(data.clone()), secure: Box::new(MemoryDisk::new()) };
    provision_identity(&mut *disks.secure, &founding.office_identity).unwrap();
    let policy = cooperative.office.get_node().get_policy().clone();
    cooperative.office = Office::open(founding.network.clone(), policy, disks, time).unwrap();
    ValidatorPlanner::new(&mut cooperative.office)
        .set_validator_policy(ValidatorPolicy { is_automatic: true, valley_tolerance: 0 }, time)
        .unwrap();
}

pub fn restart_office(cooperative: &mut Cooperative, data: &MemoryDisk) {
    cooperative.office.save_monitor(cooperative.time).unwrap();
    open_office(cooperative, data);
}

/// Chargers 0 to 3 of seven validate.
pub fn create_small_set() -> (Cooperative, MemoryDisk) {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    let data = MemoryDisk::new();
    open_office(&mut cooperative, &data);
    (cooperative, data)
}

#[test]
fn restored_or_upgraded_office_does_not_plan_with_dead_chargers() {
    for loss in ["monitor", "ledger", "recent ledger"] {
        let (mut cooperative, mut data) = create_small_set();
        let empty_backup = data.copy_contents();
        sell_daily(&mut cooperative, 1, 0..7);
        cooperative.office.save_monitor(cooperative.time).unwrap();
        let old_backup = data.copy_contents();
        sell_daily(&mut cooperative, 2, 0..7);
        sell_daily(&mut cooperative, 10, 0..4);
        match loss {
            "monitor" => {
                let files = data.list_files().into_iter().filter(|file| file.starts_with("finality-monitor"));
                files.for_each(|file| data.discard_file(&file));
            }
            "ledger" => data = empty_backup,
            _ => data = old_backup,
        }
        open_office(&mut cooperative, &data);
        assert_eq!(list_candidates(&mut cooperative), [], "loss={loss}");
        assert_eq!(plan_validators(&mut cooperative), [], "loss={loss}");
        assert_eq!(run_days(&mut cooperative, 6, 0..4), [], "loss={loss}");
        assert_eq!(run_days(&mut cooperative, 1, 0..7), [("valley".into(), MoreTolerance)], "loss={loss}");
    }
}

#[test]
fn late_phone_does_not_revive_dead_chargers() {
    let (mut cooperative, _) = create_small_set();
    sell_daily(&mut cooperative, 1, 0..7);
    ChargerId::range(4..7).for_each(|charger| _ = cooperative.buy_energy(DriverId(2), charger, 100).unwrap());
    sell_daily(&mut cooperative, 10, 0..4);
    cooperative.plug_in(DriverId(2), ChargerId(0), 0, usize::MAX);
    assert_eq!(run_days(&mut cooperative, 6, 0..4), []);
}

#[test]
fn charger_whose_clock_is_behind_becomes_a_candidate_of_a_restored_office() {
    let (mut cooperative, data) = create_small_set();
    cooperative.time = 100 * DAY_S;
    open_office(&mut cooperative, &data);
    for day in 1..=6 {
        sell_with_clock_at(&mut cooperative, 6, day * DAY_S);
        sell_daily(&mut cooperative, 1, 0..4);
    }
    assert_eq!(list_candidates(&mut cooperative), [0, 1, 2, 3, 6].map(ChargerId));
}

#[test]
fn restart_does_not_end_the_pause_of_automatic_plans() {
    let (mut cooperative, data) = create_small_set();
    for machine in &mut cooperative.machines[2..4] {
        machine.policy = QuorumPolicy::from(QuorumSet::new_flat(4, ChargerId::range(0..4)));
        machine.restart(0);
    }
    assert_eq!(run_days(&mut cooperative, 2, 0..7), []);
    restart_office(&mut cooperative, &data);
    cooperative.replace_courier();
    assert_eq!(plan_validators(&mut cooperative), []);
    assert_eq!(run_days(&mut cooperative, 2, 0..7), []);
}

#[test]
fn charger_that_cannot_read_the_active_format_is_no_candidate() {
    let (mut cooperative, _) = create_small_set();
    sell_daily(&mut cooperative, 1, 0..5);
    let (report, _) = Fleet::new(&cooperative.office).find_charger_report(ChargerId(0)).unwrap();
    let mut branch = Branch::new(&ONE_VALLEY, ChargerId(5));
    branch.append_operations(vec![Operation::Report(ChargerReport { format: LedgerFormat::BASE, ..report })], &[]);
    cooperative.office.get_node_mut().receive_segments(&branch.encode()).unwrap();
    sell_daily(&mut cooperative, 1, 0..5);
    assert!(Fleet::new(&cooperative.office).find_charger_report(ChargerId(5)).is_some());
    assert_eq!(list_candidates(&mut cooperative), [0, 1, 2, 3, 4].map(ChargerId));
}

#[test]
fn time_without_traffic_makes_no_validator_silent() {
    for has_office_contacts in [false, true] {
        let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(5, ChargerId::range(0..7)));
        run_days(&mut cooperative, 1, 0..7);
        run_days(&mut cooperative, 1, 0..5);
        for _ in 0..20 {
            cooperative.time += DAY_S;
            if has_office_contacts {
                cooperative.send_courier_to_office();
            }
        }
        assert_eq!(run_days(&mut cooperative, 2, 0..5), [], "has_office_contacts={has_office_contacts}");
        assert_eq!(ValidatorSets::new(&cooperative.office).list_validators()[0].silent, [""; 0]);
        assert_eq!(run_days(&mut cooperative, 3, 0..5).len(), 1, "days with traffic count");
    }
}

/// The entries of a stopped log count as backed by every validator.
#[test]
fn retirement_of_another_charger_does_not_end_a_silence() {
    let (mut cooperative, _) = create_small_set();
    sell_daily(&mut cooperative, 1, 0..4);
    sell_daily(&mut cooperative, 9, 0..3);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(2), cooperative.time).unwrap();
    sell_daily(&mut cooperative, 1, 0..2);
    assert_eq!(ValidatorSets::new(&cooperative.office).list_validators()[0].silent, ["charger-3"]);
}
