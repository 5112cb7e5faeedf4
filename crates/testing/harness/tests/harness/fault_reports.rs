//! What a charger writes about the faults of its connectors, and what reaches the office.

use cowbridge_harness::Cooperative;
use cowbridge_ledger::LogState;
use cowbridge_office::ConnectorFaults;
use cowbridge_protocol::FaultCause::{self, Faulted, GroundFailure, HighTemperature, Offline};
use cowbridge_protocol::{ChargerId, DriverId, Fault, ObservedFault, VendorCode};

use crate::format_activation::{activate_format, found_at_format_3};
use crate::successor_logs::abandon_logs;

const CHARGER: ChargerId = ChargerId(0);

fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::default();
    cooperative.time += 86_400;
    cooperative
}

/// Sets the faults of connector 1, with their durations, and sends a phone.
fn visit_charger(cooperative: &mut Cooperative, faults: &[(FaultCause, u64)]) {
    let faults = faults.iter().map(|&(cause, duration_s)| {
        let vendor_code = VendorCode::new(if cause == GroundFailure { "RCD-30mA" } else { "" });
        ObservedFault { fault: Fault { connector: 1, cause, is_out_of_service: true, vendor_code }, duration_s }
    });
    cooperative.machines[0].charger.set_faults(faults.collect());
    cooperative.run_relay_contact(CHARGER);
}

fn list_faults(state: &LogState) -> Vec<(FaultCause, u32)> {
    let faults = state.get_declarations().faults.iter().flat_map(|report| &report.faults);
    faults.map(|dated| (dated.fault.cause, dated.start_minute)).collect()
}

fn fetch_faults(cooperative: &mut Cooperative) -> Vec<(FaultCause, u32)> {
    cooperative.send_courier_to_office();
    list_faults(cooperative.office.get_node().get_replica().get_checked_state(CHARGER).unwrap())
}

fn count_entries(cooperative: &Cooperative) -> u32 {
    cooperative.machines[0].get_node().get_replica().get_held_length(CHARGER)
}

#[test]
fn fault_keeps_its_cause_and_start_through_restarts_until_its_repair() {
    let mut cooperative = create_cooperative();
    visit_charger(&mut cooperative, &[(GroundFailure, 0)]);
    let reported = fetch_faults(&mut cooperative);
    let [(GroundFailure, start_minute)] = reported[..] else { panic!("reported={reported:?}") };
    cooperative.converge();
    cooperative.machines.iter_mut().for_each(|machine| machine.restart(0));
    let entry_count = count_entries(&cooperative);
    for cause in [Offline, Faulted, GroundFailure] {
        visit_charger(&mut cooperative, &[(cause, 5)]);
    }
    assert_eq!((count_entries(&cooperative), fetch_faults(&mut cooperative)), (entry_count, reported.clone()));
    let replica = cooperative.machines[1].get_node().get_replica();
    let state = replica.get_checked_state(CHARGER).unwrap();
    assert_eq!(list_faults(state), reported);
    assert_eq!(list_faults(&LogState::decode_canonical(&state.encode_canonical(replica).unwrap()).unwrap()), reported);

    visit_charger(&mut cooperative, &[(Offline, 600)]);
    assert_eq!(fetch_faults(&mut cooperative), [(GroundFailure, start_minute), (Offline, start_minute)]);
    visit_charger(&mut cooperative, &[(HighTemperature, 0)]);
    assert_eq!(fetch_faults(&mut cooperative), [(HighTemperature, start_minute)]);
    visit_charger(&mut cooperative, &[]);
    assert_eq!(fetch_faults(&mut cooperative), []);
}

#[test]
fn fault_keeps_its_cause_and_start_in_a_successor_log_until_its_repair() {
    let list_office_faults = |cooperative: &Cooperative| {
        let faults = ConnectorFaults::new(&cooperative.office).list_faults(CHARGER);
        Vec::from_iter(faults.map(|(fault, start_time)| (fault.cause, start_time)))
    };
    for is_repaired in [false, true] {
        let mut cooperative = create_cooperative();
        visit_charger(&mut cooperative, &[(GroundFailure, 0)]);
        cooperative.send_courier_to_office();
        let reported = list_office_faults(&cooperative);
        assert_eq!(reported.len(), 1);
        cooperative.time += 86_400;
        let successor = abandon_logs(&mut cooperative, [CHARGER]);
        assert_eq!(list_office_faults(&cooperative), reported);
        cooperative.send_courier_to_office();
        // After a repair, a short disconnection must not revive the fault of the abandoned log.
        for cause in [(!is_repaired).then_some(Faulted), Some(Offline)] {
            visit_charger(&mut cooperative, &Vec::from_iter(cause.map(|cause| (cause, 5))));
            assert_eq!(cooperative.machines[0].charger.get_id(), successor);
            cooperative.send_courier_to_office();
            assert_eq!(list_office_faults(&cooperative), if is_repaired { &[][..] } else { &reported });
        }
    }
}

#[test]
fn short_disconnection_is_not_reported() {
    let mut cooperative = create_cooperative();
    let entry_count = count_entries(&cooperative);
    visit_charger(&mut cooperative, &[(Offline, 599)]);
    assert_eq!(count_entries(&cooperative), entry_count);
    visit_charger(&mut cooperative, &[(Offline, 600)]);
    assert_eq!(count_entries(&cooperative), entry_count + 1);
}

#[test]
fn nothing_is_reported_before_format_4_is_active() {
    let mut cooperative = found_at_format_3();
    visit_charger(&mut cooperative, &[(GroundFailure, 0)]);
    assert_eq!(list_faults(cooperative.machines[0].get_node().get_own_state().unwrap()), []);
    activate_format(&mut cooperative);
    assert_eq!(fetch_faults(&mut cooperative).len(), 1);
}

#[test]
fn flapping_fault_causes_a_burst_and_then_one_report_in_three_hours() {
    let mut cooperative = create_cooperative();
    let (entry_count, end_time) = (count_entries(&cooperative), cooperative.time + 7 * 3_600);
    for faults in [&[(GroundFailure, 0)][..], &[]].into_iter().cycle() {
        visit_charger(&mut cooperative, faults);
        if cooperative.time >= end_time {
            break;
        }
    }
    assert_eq!(count_entries(&cooperative), entry_count + 4 + 2);
}

#[test]
fn faults_leave_half_of_the_write_budget_to_sales() {
    let mut cooperative = create_cooperative();
    for faults in [&[(GroundFailure, 0)][..], &[]].into_iter().cycle().take(1_600) {
        cooperative.time += 3 * 3_600;
        visit_charger(&mut cooperative, faults);
    }
    let write_budget = cooperative.machines[0].get_node().get_own_state().unwrap().get_write_budget();
    assert!((32_500..32_768).contains(&write_budget), "write_budget={write_budget}");
    cooperative.buy_energy(DriverId(0), CHARGER, 1_000).unwrap();
}
