use cowbridge_office::{Balances, ChargerLifecycle, OfficeError};
use cowbridge_protocol::ChargerId;
use cowbridge_storage::MemoryDisk;

use crate::cooperative::{ALL_CHARGERS, Cooperative};

#[test]
fn counts_only_final_entries() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    cooperative.charge(&phone, 4, 5_000, 3_210);
    cooperative.spread_updates(&[4, 0, 1]);
    assert_eq!(cooperative.get_terms_wh(), [10_000, 0, 10_000, 0, 0]);
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.get_terms_wh(), [10_000, 3_210, 6_790, 0, 0]);
}

#[test]
fn keeps_a_transfer_in_transit_until_the_destination_takes_it() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    cooperative.charge(&phone, 4, 1_000, 1_000);
    cooperative.transfer(ChargerId(4), ChargerId(5), 4_000);
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.get_terms_wh(), [10_000, 1_000, 5_000, 4_000, 0]);
    cooperative.charge(&phone, 5, 500, 500);
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.get_terms_wh(), [10_000, 1_500, 8_500, 0, 0]);
}

#[test]
fn refuses_to_report_from_an_old_or_empty_disk_until_it_has_caught_up() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    let old_disk = cooperative.office_data_disk.copy_contents();
    cooperative.top_up(&mut phone, &[(ChargerId(4), 2_000)]);
    cooperative.charge(&phone, 4, 5_000, 4_000);
    cooperative.spread_updates(&ALL_CHARGERS);
    for disk in [old_disk, MemoryDisk::new()] {
        cooperative.restart_office(disk);
        assert!(matches!(
            Balances::new(&mut cooperative.office).list_balances(),
            Err(OfficeError::LedgerIncomplete { log_count: 1 })
        ));
        cooperative.spread_updates(&ALL_CHARGERS);
        assert_eq!(cooperative.get_terms_wh(), [12_000, 4_000, 8_000, 0, 0]);
    }
}

#[test]
fn enrolls_no_charger_while_records_before_the_guard_tail_are_missing() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(4), 100)]);
    (1..1_000).for_each(|_| cooperative.top_up(&mut phone, &[(ChargerId(4), 100)]));
    cooperative.spread_updates(&ALL_CHARGERS);
    cooperative.restart_office(MemoryDisk::new());
    let mut info =
        cooperative.office.get_node().get_replica().get_directory().get_charger(ChargerId(0)).unwrap().clone();
    info.name = "new".into();
    assert!(matches!(
        ChargerLifecycle::new(&mut cooperative.office).enroll_charger(info, 0),
        Err(OfficeError::Recovering { .. })
    ));
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.get_terms_wh(), [100_000, 0, 100_000, 0, 0]);
}
