//! The office's alarms about finality, validators and chargers.

use cowbridge_harness::{Cooperative, Founding, run_contact};
use cowbridge_office::AlarmKind::{self, ChargerDiskLow, FinalityStalled, NoUpdates, ValidatorsWeakened};
use cowbridge_office::{
    AlarmMonitor, ChargerLifecycle, Fleet, FormatActivation, Installation, ValidatorPlanner, ValidatorSets,
};
use cowbridge_phone::{PlugIn, Region};
use cowbridge_protocol::{ChargerId, Directory, DriverId, Resources};

const DAY_S: i64 = 86_400;

/// Sells at charger 0, lets `chargers` gossip, and brings the result to the office.
fn sell_after_days(cooperative: &mut Cooperative, day_count: i64, chargers: &[ChargerId]) {
    cooperative.time += day_count * DAY_S;
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    cooperative.gossip_among(chargers);
    cooperative.send_courier_to_office();
}

fn list_messages(cooperative: &Cooperative, kind: AlarmKind) -> Vec<String> {
    let alarms = AlarmMonitor::new(&cooperative.office).list_alarms(cooperative.time).into_iter();
    alarms.filter(|alarm| alarm.kind == kind).map(|alarm| alarm.message).collect()
}

pub fn list_silent_validators(cooperative: &Cooperative) -> Vec<String> {
    ValidatorSets::new(&cooperative.office).list_validators().remove(0).silent
}

#[test]
fn stall_names_the_absent_validators_and_ends_with_their_return() {
    for (running, absent) in [
        (&[ChargerId(0), ChargerId(1)][..], "charger-2, charger-3"),
        (&[ChargerId(0)], "charger-1, charger-2, charger-3"),
    ] {
        let mut cooperative = Cooperative::default();
        sell_after_days(&mut cooperative, 0, &[0, 1, 2, 3].map(ChargerId));
        let sequence = cooperative.office.get_node().get_replica().get_final_length(ChargerId(0));
        [30, 4].into_iter().for_each(|day_count| sell_after_days(&mut cooperative, day_count, running));
        assert_eq!(list_messages(&cooperative, FinalityStalled), [""; 0]);
        sell_after_days(&mut cooperative, 2, running);
        let expected =
            format!("Finality has stalled in valley: entry {sequence} of charger-0 has waited 6 days for {absent}");
        assert_eq!(list_messages(&cooperative, FinalityStalled), [expected]);
        assert_eq!(list_silent_validators(&cooperative), [""; 0]);
        [2, 0, 0].into_iter().for_each(|day_count| sell_after_days(&mut cooperative, day_count, running));
        assert_eq!(list_silent_validators(&cooperative).join(", "), absent);
        sell_after_days(&mut cooperative, 0, &[0, 1, 2, 3].map(ChargerId));
        assert_eq!([FinalityStalled, ValidatorsWeakened].map(|kind| list_messages(&cooperative, kind).len()), [0, 0]);
    }
}

#[test]
fn validator_whose_clock_was_years_ahead_is_silent_like_any_other() {
    let mut cooperative = Cooperative::default();
    sell_after_days(&mut cooperative, 0, &[0, 1, 2].map(ChargerId));
    let plug_in = PlugIn { time: 3_000 * DAY_S, ..cooperative.plan_plug_in(0) };
    run_contact(&mut cooperative.courier, &mut cooperative.machines[3].charger, plug_in, usize::MAX);
    [0, 4, 4].into_iter().for_each(|day_count| sell_after_days(&mut cooperative, day_count, &[0, 1, 2].map(ChargerId)));
    assert_eq!(list_silent_validators(&cooperative), ["charger-3"]);
    assert_eq!(list_messages(&cooperative, FinalityStalled), [""; 0]);
}

#[test]
fn office_that_was_cut_off_blames_no_validator() {
    let mut cooperative = Cooperative::default();
    sell_after_days(&mut cooperative, 0, &[ChargerId(0)]);
    cooperative.converge();
    cooperative.time += 30 * DAY_S;
    assert_eq!(list_messages(&cooperative, NoUpdates), ["No phone has exchanged updates with the office for 30 days"]);
    cooperative.replace_courier();
    cooperative.send_courier_to_office();
    assert_eq!([list_silent_validators(&cooperative), list_messages(&cooperative, NoUpdates)], [[""; 0]; 2]);
    sell_after_days(&mut cooperative, 0, &[0, 1, 2, 3].map(ChargerId));
    assert_eq!([list_silent_validators(&cooperative), list_messages(&cooperative, FinalityStalled)], [[""; 0]; 2]);
}

#[test]
fn office_that_no_phone_has_ever_reached_raises_an_alarm() {
    let mut cooperative = Cooperative::default();
    ValidatorPlanner::new(&mut cooperative.office)
        .set_installation(Installation { unissued_chargers: ChargerId::range(0..4).collect(), has_planned_sets: true });
    cooperative.time += 30 * DAY_S;
    assert_eq!(list_messages(&cooperative, NoUpdates), [""; 0], "no charger is installed");
    for (charger, day_count, alarm_count) in [(0, 4, 0), (1, 2, 1)] {
        ChargerLifecycle::new(&mut cooperative.office)
            .sign_key_issue(ChargerId(charger), [0; 32], cooperative.time)
            .unwrap();
        cooperative.time += day_count * DAY_S;
        assert_eq!(list_messages(&cooperative, NoUpdates).len(), alarm_count, "charger={charger}");
    }
    assert_eq!(list_messages(&cooperative, NoUpdates), ["No phone has exchanged updates with the office for 6 days"]);
    cooperative.send_courier_to_office();
    assert_eq!(list_messages(&cooperative, NoUpdates), [""; 0]);
}

#[test]
fn disk_space_costs_an_entry_only_when_it_becomes_low_or_ample() {
    let mut cooperative = Cooperative::default();
    // Free MiB, expected entries, expected alarms.
    for (free_mib, entry_count, alarm_count) in [(9_000, 0, 0), (600, 0, 0), (500, 1, 1), (490, 1, 1), (9_000, 2, 0)] {
        cooperative.time += DAY_S;
        cooperative.machines[0].charger.set_free_disk_bytes(free_mib << 20);
        cooperative.converge();
        cooperative.send_courier_to_office();
        let held_length = cooperative.office.get_node().get_replica().get_held_length(ChargerId(0));
        let messages = list_messages(&cooperative, ChargerDiskLow);
        assert_eq!((held_length, messages.len()), (entry_count, alarm_count), "free_mib={free_mib}");
    }
}

#[test]
fn resources_are_reported_only_after_the_activation_of_format_3() {
    let mut founding = Founding::new(4);
    founding.network.directory = Directory::new(founding.get_directory().get_roster().clone());
    founding.region = Region::new(founding.get_directory().clone());
    let mut cooperative = Cooperative::new(Box::leak(founding.into()));
    let get_resources = |cooperative: &Cooperative| {
        Fleet::new(&cooperative.office).find_charger_report(ChargerId(0)).unwrap().0.resources
    };
    cooperative.machines[0].charger.set_free_disk_bytes(100 << 20);
    sell_after_days(&mut cooperative, 0, &[ChargerId(0)]);
    assert_eq!(get_resources(&cooperative), Resources::default());
    assert!(FormatActivation::new(&mut cooperative.office).activate_format(true, cooperative.time).unwrap());
    cooperative.send_courier_to_office();
    sell_after_days(&mut cooperative, 1, &[ChargerId(0)]);
    assert_eq!(get_resources(&cooperative).free_disk_mib, Some(100));
}
