//! What a charger reports about itself, and one that an activation leaves behind.

use cowbridge_charger::UpgradeNeed;
use cowbridge_harness::{Cooperative, run_contact};
use cowbridge_office::{Fleet, FormatActivation};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{ChargerId, DriverId, LedgerFormat};

#[test]
fn charger_that_is_left_behind_sells_convicts_nobody_and_asks_for_an_upgrade() {
    let mut cooperative = Cooperative::default();
    cooperative.courier.get_directory().install_next_release();
    cooperative.converge();
    assert_eq!(cooperative.machines[3].charger.find_upgrade_need(), Some(UpgradeNeed::NewerPhones));

    let nodes =
        cooperative.machines[..3].iter().map(|machine| machine.get_node()).chain([cooperative.office.get_node()]);
    nodes.for_each(|node| node.get_replica().get_directory().install_next_release());
    cooperative.converge();
    cooperative.send_courier_to_office();
    assert!(
        FormatActivation::new(&mut cooperative.office)
            .activate_format(false, 0)
            .unwrap_err()
            .to_string()
            .starts_with("1 chargers")
    );
    assert!(FormatActivation::new(&mut cooperative.office).activate_format(true, 0).unwrap());
    cooperative.send_courier_to_office();
    cooperative.converge();
    for (driver, charger) in [(0, 0), (1, 3)] {
        cooperative.buy_energy(DriverId(driver), ChargerId(charger), 1_000).unwrap();
    }
    cooperative.gossip_among(&[0, 1, 2, 3].map(ChargerId));

    let [upgraded, .., old] = &cooperative.machines[..] else { unreachable!("there are four chargers") };
    let status = upgraded.get_node().get_status();
    assert_eq!((status.final_entry_count, upgraded.charger.find_upgrade_need()), (status.held_entry_count, None));
    let expected = UpgradeNeed::FormatActivated { active_format: 6, blocked_log_count: 1 };
    assert_eq!((old.charger.find_upgrade_need(), old.get_node().get_status().convicted), (Some(expected), Vec::new()));
}

#[test]
fn log_selects_the_active_format_with_its_next_entry_and_keeps_it_across_restarts() {
    let mut cooperative = Cooperative::default();
    FormatActivation::new(&mut cooperative.office).activate_format(true, 0).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    for _ in 0..3 {
        cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
        cooperative.converge();
        cooperative.machines.iter_mut().for_each(|machine| machine.restart(0));
    }
    for machine in &cooperative.machines {
        let state = machine.get_node().get_replica().get_checked_state(ChargerId(0)).unwrap();
        let formats = [0, 1].map(|sequence| state.get_format(sequence));
        assert_eq!(formats, [LedgerFormat::BASE, LedgerFormat::VERSION_3]);
        assert_eq!(machine.list_final_payments(ChargerId(0)).len(), 3);
    }
}

#[test]
fn flapping_station_causes_one_report_per_hour() {
    let mut cooperative = Cooperative::default();
    for minute in 0..150 {
        cooperative.machines[0].charger.set_station_fault_count(1 + minute);
        cooperative.run_relay_contact(ChargerId(0));
    }
    assert_eq!(cooperative.machines[0].get_node().get_replica().get_held_length(ChargerId(0)), 3);
    cooperative.send_courier_to_office();
    assert_eq!(Fleet::new(&cooperative.office).find_charger_report(ChargerId(0)).unwrap().0.station_fault_count, 121);
}

#[test]
fn clock_steps_affect_neither_sales_nor_finality() {
    let mut cooperative = Cooperative::default();
    for offset_years in [-57, 20, 0, 5_000, -57, 0] {
        let plug_in = cooperative.plan_plug_in(1_000);
        let plug_in = PlugIn { time: plug_in.time + offset_years * 365 * 86_400, ..plug_in };
        let (phone, machine) = (&mut cooperative.phones[0], &mut cooperative.machines[0]);
        let outcome = run_contact(phone, &mut machine.charger, plug_in, usize::MAX).outcome;
        assert!(outcome.is_synced && outcome.sale.unwrap().is_ok(), "offset_years={offset_years}");
        machine.close_sessions(cooperative.time);
        cooperative.converge();
    }
}
