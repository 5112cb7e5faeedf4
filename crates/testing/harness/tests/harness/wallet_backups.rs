//! What a backup file brings to another phone.

use cowbridge_harness::{Cooperative, derive_key};
use cowbridge_phone::{BackupFile, Phone, PortableFile};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::ReceiptStatus;

use crate::trips::visit_charger;

fn describe_receipts(phone: &Phone) -> String {
    format!("{:?}", phone.list_receipts().unwrap())
}

#[test]
fn backup_restores_each_receipt_once_with_its_status_and_delivery() {
    let mut cooperative = Cooperative::default();
    for (charger, witness_count) in [(0, 4), (1, 1), (2, 0)] {
        cooperative.buy_energy(DriverId(0), ChargerId(charger), 1_000).unwrap();
        cooperative.machines[ChargerId(charger)].close_sessions(cooperative.time);
        cooperative.converge();
        ChargerId::range(0..witness_count).for_each(|witness| visit_charger(&mut cooperative, witness));
    }
    let receipts = cooperative.phones[0].list_receipts().unwrap();
    let states = Vec::from_iter(receipts.iter().map(|it| (it.status == ReceiptStatus::Final, it.delivery.is_some())));
    assert_eq!((states.len(), states[0], states[1].1, states[2]), (3, (true, true), true, (false, false)));
    let expected = describe_receipts(&cooperative.phones[0]);
    let backup = BackupFile::decode_file(&BackupFile::new(&cooperative.phones[0]).encode_file()).unwrap();
    let (region, disk) = (cooperative.founding.region.clone(), MemoryDisk::new());
    let mut phone = Phone::create(region.clone(), derive_key("replacement", 0), Box::new(MemoryDisk::new())).unwrap();
    phone.restore_backup(&backup).unwrap();
    phone.install_on(Box::new(disk.clone())).unwrap();
    cooperative.phones[0] = Phone::open(region, Box::new(disk)).unwrap();
    assert_eq!(describe_receipts(&cooperative.phones[0]), expected);
    cooperative.phones[0].restore_backup(&backup).unwrap();
    assert_eq!(describe_receipts(&cooperative.phones[0]), expected);
    ChargerId::range(0..4).for_each(|charger| visit_charger(&mut cooperative, charger));
    let receipts = cooperative.phones[0].list_receipts().unwrap();
    assert!(receipts.len() == 3 && receipts.iter().all(|it| it.delivery.is_some()), "{receipts:?}");
}
