//! A phone with little free space gets the receipt of every payment that it makes.

use std::io;

use cowbridge_harness::Cooperative;
use cowbridge_office::{ChargerLifecycle, LateSales};
use cowbridge_phone::Phone;
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::{Disk, FileReader, MemoryDisk};

const PAYER: DriverId = DriverId(0);
const SELLER: ChargerId = ChargerId(3);
/// Enough for the wallet's growth and one receipt.
const RECEIPT_BYTES: u64 = 600;

struct LimitedDisk {
    disk: MemoryDisk,
    capacity_bytes: u64,
}

fn count_used_bytes(disk: &MemoryDisk) -> u64 {
    disk.list_files().iter().map(|file| disk.get_size(file).unwrap()).sum()
}

impl LimitedDisk {
    fn count_free_bytes(&self) -> usize {
        (self.capacity_bytes - count_used_bytes(&self.disk)) as usize
    }
}

impl Disk for LimitedDisk {
    fn read(&self, file: &str) -> io::Result<Vec<u8>> {
        self.disk.read(file)
    }

    fn read_at(&self, file: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.read_at(file, offset, length)
    }

    fn open_reader(&self, file: &str) -> io::Result<FileReader> {
        self.disk.open_reader(file)
    }

    fn get_size(&self, file: &str) -> io::Result<u64> {
        self.disk.get_size(file)
    }

    fn append(&mut self, file: &str, bytes: &[u8]) -> io::Result<u64> {
        let length = bytes.len().min(self.count_free_bytes());
        let offset = self.disk.append(file, &bytes[..length])?;
        if length < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(offset) }
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        self.disk.sync(file)
    }

    fn truncate(&mut self, file: &str, length: u64) -> io::Result<()> {
        self.disk.truncate(file, length)
    }

    fn replace(&mut self, file: &str, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > self.count_free_bytes() + self.get_size(file)? as usize {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.disk.replace(file, bytes)
    }

    fn rename(&mut self, source: &str, destination: &str) -> io::Result<()> {
        self.disk.rename(source, destination)
    }

    fn get_written_bytes(&self) -> u64 {
        self.disk.get_written_bytes()
    }
}

/// The seller has 100 sales that no other charger holds.
fn create_cut_off_seller() -> Cooperative {
    let mut cooperative = Cooperative::default();
    (0..100).for_each(|_| _ = cooperative.buy_energy(DriverId(1), SELLER, 100).unwrap());
    cooperative
}

/// Reopens the payer's phone on `disk` with `free_bytes` of space.
fn open_payer(cooperative: &mut Cooperative, disk: &MemoryDisk, free_bytes: u64) {
    let disk = LimitedDisk { disk: disk.clone(), capacity_bytes: count_used_bytes(disk) + free_bytes };
    cooperative.phones[PAYER] = Phone::open(cooperative.founding.region.clone(), Box::new(disk)).unwrap();
}

#[test]
fn receipt_is_stored_whether_or_not_its_entries_fit() {
    let mut has_entries = Vec::new();
    for free_bytes in (RECEIPT_BYTES..8_000).step_by(150) {
        let mut cooperative = create_cut_off_seller();
        let disk = cooperative.phone_disks[PAYER].clone();
        open_payer(&mut cooperative, &disk, free_bytes);
        let exchange = cooperative.plug_in(PAYER, SELLER, 1_000, usize::MAX);
        assert!(matches!(exchange.outcome.sale, Some(Ok(_))), "free_bytes={free_bytes}: {exchange:?}");
        disk.lose_unsynced(0);
        open_payer(&mut cooperative, &disk, 0);
        assert_eq!(cooperative.phones[PAYER].list_receipts().unwrap().len(), 1, "free_bytes={free_bytes}");
        has_entries.push(disk.get_size("receipted-entries").unwrap() > 0);
    }
    has_entries.dedup();
    assert_eq!(has_entries, [false, true]);
}

#[test]
fn entries_of_a_receipt_displace_the_relay_cache() {
    let mut cooperative = create_cut_off_seller();
    (0..300).for_each(|_| _ = cooperative.buy_energy(DriverId(2), ChargerId(0), 100).unwrap());
    cooperative.plug_in(PAYER, ChargerId(0), 0, usize::MAX);
    cooperative.phones[PAYER].save_relay(cooperative.time).unwrap();
    let disk = cooperative.phone_disks[PAYER].clone();
    open_payer(&mut cooperative, &disk, RECEIPT_BYTES);
    let receipt = cooperative.plug_in(PAYER, SELLER, 1_000, usize::MAX).outcome.sale.unwrap().unwrap();
    disk.lose_unsynced(0);
    open_payer(&mut cooperative, &disk, 1_000_000);
    crate::receipted_entries::assert_payer_delivers(cooperative, &receipt);
}

/// An open bug. Remove `should_panic` together with it. The payer visits the other chargers and the office.
#[test]
#[should_panic(expected = "the office learns of the receipted sale")]
fn sale_to_a_full_phone_survives_the_destruction_of_its_charger() {
    let [control, is_known] = [1_000_000, RECEIPT_BYTES].map(|free_bytes| {
        let mut cooperative = create_cut_off_seller();
        let disk = cooperative.phone_disks[PAYER].clone();
        open_payer(&mut cooperative, &disk, free_bytes);
        cooperative.plug_in(PAYER, SELLER, 1_000, usize::MAX).outcome.sale.unwrap().unwrap();
        open_payer(&mut cooperative, &disk, 1_000_000);
        std::mem::swap(&mut cooperative.courier, &mut cooperative.phones[PAYER]);
        crate::successor_logs::run_days(&mut cooperative, 1, &[0, 1, 2]);
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(SELLER, cooperative.time).unwrap();
        crate::successor_logs::run_days(&mut cooperative, 3, &[0, 1, 2]);
        cooperative.machines[0].list_final_payments(SELLER).iter().any(|payment| payment.1 == PAYER)
            || !LateSales::new(&mut cooperative.office).list_late_entries().unwrap().sales.is_empty()
    });
    assert!(control, "control");
    assert!(is_known, "the office learns of the receipted sale");
}
