//! What a charger stores while it can still fall back to release 0.5.0. The scripts in tests/known_issues/cases run
//! that release itself.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, Machine};
use cowbridge_node::{JOURNAL_FILE, SNAPSHOT_FILE};
use cowbridge_office::FormatActivation;
use cowbridge_protocol::{ChargerId, LedgerFormat, Release};
use cowbridge_storage::Disk;
use cowbridge_storage::frames::read_frames;

use crate::tariffs::{CHARGER, DRIVER, buy_energy, create_cooperative, inform_charger, inform_phone};
use crate::trips::{buy_energy_wh, create_commuter, deliver_transfers, sum_in_transit_wh, visit_charger};

const READER: ChargerId = ChargerId(0);

/// Restarts `id` as a release that writes at most `format`, as in a trial above that release.
pub fn restart_with_format(cooperative: &mut Cooperative, id: ChargerId, format: LedgerFormat) {
    let (mut network, machine) = (cooperative.founding.network.clone(), &mut cooperative.machines[id]);
    network.directory.set_release(Release { format, ..Release::get_current() });
    let (data, secure) = (machine.data.copy_contents(), machine.secure.copy_contents());
    *machine = Machine::open(&network, machine.policy.clone(), data, secure).unwrap();
}

/// Returns the store version of the first frame of `file`.
pub fn read_version(machine: &Machine, file: &str) -> Option<u8> {
    read_frames(&machine.data.read(file).unwrap()).0.first().map(|payload| payload[0])
}

/// Makes `READER` write a snapshot, which each eviction of an account forces.
fn write_snapshot(cooperative: &mut Cooperative) {
    let machine = &mut cooperative.machines[READER];
    let previous = machine.data.read(SNAPSHOT_FILE).unwrap();
    machine.charger.tuning.max_resident_account_count = 0;
    cooperative.run_relay_contact(READER);
    cooperative.converge();
    assert_ne!(cooperative.machines[READER].data.read(SNAPSHOT_FILE).unwrap(), previous);
}

#[test]
fn store_version_rises_with_the_activation() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(4).with_format(LedgerFormat::VERSION_4));
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.buy_energy(DRIVER, CHARGER, 100).unwrap();
    write_snapshot(&mut cooperative);
    assert_eq!(read_version(&cooperative.machines[READER], SNAPSHOT_FILE), Some(4));

    cooperative.machines[READER].restart(0);
    assert!(FormatActivation::new(&mut cooperative.office).activate_format(true, cooperative.time).unwrap());
    cooperative.send_courier_to_office();
    cooperative.converge();
    cooperative.buy_energy(DRIVER, READER, 100).unwrap();
    let versions = [SNAPSHOT_FILE, JOURNAL_FILE].map(|file| read_version(&cooperative.machines[READER], file));
    assert_eq!(versions, [Some(5); 2]);
}

#[test]
fn block_with_signed_payments_stays_valid_across_the_snapshot_of_a_trial() {
    let mut cooperative = create_cooperative();
    restart_with_format(&mut cooperative, READER, LedgerFormat::VERSION_4);
    inform_phone(&mut cooperative);
    inform_charger(&mut cooperative);
    buy_energy(&mut cooperative, 200, 0).0.unwrap();
    write_snapshot(&mut cooperative);
    assert_eq!(read_version(&cooperative.machines[READER], SNAPSHOT_FILE), Some(4));

    restart_with_format(&mut cooperative, READER, LedgerFormat::VERSION_5);
    buy_energy(&mut cooperative, 200, 0).0.unwrap();
    cooperative.converge();
    let (reader, seller) = (&cooperative.machines[READER], &cooperative.machines[CHARGER]);
    let rates = [reader, seller]
        .map(|machine| machine.get_node().get_replica().get_checked_state(CHARGER).unwrap().get_block_rates());
    assert!(rates[0].is_some() && rates[0] == rates[1]);
    assert!(reader.get_node().find_conviction(CHARGER).is_none());
    assert_eq!((reader.list_final_payments(CHARGER).len(), read_version(reader, SNAPSHOT_FILE)), (2, Some(5)));
}

#[test]
fn trial_takes_in_no_transfer_while_its_fallback_lacks_the_active_format() {
    const DESTINATION: ChargerId = ChargerId(2);
    let mut cooperative = create_commuter();
    cooperative.phones[DRIVER].set_usual_chargers(&[DESTINATION]).unwrap();
    visit_charger(&mut cooperative, READER);
    assert!(sum_in_transit_wh(&cooperative, DESTINATION) > 0);
    deliver_transfers(&mut cooperative);
    for (format, expected_wh) in [(LedgerFormat::VERSION_4, 0), (LedgerFormat::VERSION_5, 1_000)] {
        restart_with_format(&mut cooperative, DESTINATION, format);
        assert_eq!(buy_energy_wh(&mut cooperative, DESTINATION, 1_000), expected_wh, "format={format}");
    }
}
