//! A phone that has stored a receipt can deliver its entry, even if nothing else survives.

use cowbridge_harness::Cooperative;
use cowbridge_phone::Phone;
use cowbridge_protocol::{ChargerId, DriverId, Receipt};

const PAYER: DriverId = DriverId(0);
const SELLER: ChargerId = ChargerId(3);
const SURVIVORS: [ChargerId; 3] = [ChargerId(0), ChargerId(1), ChargerId(2)];

/// Cuts the link within 100 bytes after the receipt.
fn buy_without_download(create_cooperative: impl Fn() -> Cooperative) -> (Cooperative, Receipt) {
    let mut attempts = (0..).step_by(100).map(|byte_limit| {
        let mut cooperative = create_cooperative();
        let sale = cooperative.plug_in(PAYER, SELLER, 1_000, byte_limit).outcome.sale;
        sale.map(|sale| (cooperative, sale.unwrap()))
    });
    attempts.find_map(|attempt| attempt).unwrap()
}

#[track_caller]
pub fn assert_payer_delivers(mut cooperative: Cooperative, receipt: &Receipt) {
    assert!(cooperative.plug_in(PAYER, SURVIVORS[0], 0, usize::MAX).outcome.is_synced);
    cooperative.replace_courier();
    cooperative.gossip_among(&SURVIVORS);
    let payments = cooperative.machines[SURVIVORS[1]].list_final_payments(SELLER);
    assert_eq!(payments.last(), Some(&(receipt.terms.sequence, PAYER, 1_000)));
}

pub fn restart_payer(cooperative: &mut Cooperative) {
    let disk = cooperative.phone_disks[PAYER].clone();
    disk.lose_unsynced(0);
    cooperative.phones[PAYER] = Phone::open(cooperative.founding.region.clone(), Box::new(disk)).unwrap();
}

#[test]
fn entry_survives_a_phone_that_never_saves_its_relay_cache() {
    let mut cooperative = Cooperative::default();
    let receipt = cooperative.buy_energy(PAYER, SELLER, 1_000).unwrap();
    restart_payer(&mut cooperative);
    assert_payer_delivers(cooperative, &receipt);
}

#[test]
fn receipt_comes_with_the_entries_that_only_lost_phones_have_taken() {
    let (cooperative, receipt) = buy_without_download(|| {
        let mut cooperative = Cooperative::default();
        (0..10).for_each(|_| _ = cooperative.buy_energy(DriverId(1), SELLER, 100).unwrap());
        cooperative
    });
    assert_payer_delivers(cooperative, &receipt);
}

#[test]
fn receipt_comes_with_more_than_two_blocks_from_a_charger_that_is_cut_off() {
    let mut cooperative = Cooperative::default();
    (0..150).for_each(|_| _ = cooperative.buy_energy(DriverId(1), SELLER, 100).unwrap());
    let receipt = cooperative.buy_energy(PAYER, SELLER, 1_000).unwrap();
    restart_payer(&mut cooperative);
    assert_payer_delivers(cooperative, &receipt);
}

#[test]
fn phone_deletes_the_entries_of_a_final_receipt() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(PAYER, SELLER, 1_000).unwrap();
    let disk = cooperative.phone_disks[PAYER].clone();
    let measure_file = || cowbridge_storage::Disk::get_size(&disk, "receipted-entries").unwrap();
    assert!(measure_file() > 0);
    cooperative.converge();
    cooperative.plug_in(PAYER, SURVIVORS[0], 0, usize::MAX);
    assert_eq!(measure_file(), 0);
}

#[test]
fn lost_receipt_is_reissued_with_its_entry() {
    let mut attempts = (0..).step_by(20).map(|byte_limit| {
        let mut cooperative = Cooperative::default();
        assert!(cooperative.plug_in(PAYER, SELLER, 1_000, byte_limit).outcome.sale.is_none());
        cooperative
    });
    let mut cooperative =
        attempts.find(|cooperative| cooperative.machines[SELLER].charger.list_open_sessions().count() > 0).unwrap();
    let receipt = cooperative.plug_in(PAYER, SELLER, 1_000, usize::MAX).outcome.sale.unwrap().unwrap();
    assert_eq!(cooperative.machines[SELLER].charger.list_open_sessions().count(), 1);
    restart_payer(&mut cooperative);
    assert_payer_delivers(cooperative, &receipt);
}
