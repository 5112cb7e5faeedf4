//! Signed meter values, from the charger's store to the payer's phone.

use cowbridge_charger::MeterValueStore;
use cowbridge_harness::{Cooperative, run_prepared_contact};
use cowbridge_phone::{PhoneContact, format_transparency_xml};
use cowbridge_protocol::{ChargerId, DriverId, EntryId};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{MeterValue, SessionProgress};

const CHARGER: ChargerId = ChargerId(3);
const PAYER: DriverId = DriverId(0);

struct Site {
    cooperative: Cooperative,
    disk: MemoryDisk,
}

fn create_value(payment: EntryId, text: &str) -> MeterValue {
    let ocmf = format!("OCMF|{text}|{}", "0".repeat(600));
    MeterValue { payment, has_end_reading: text.starts_with("end"), ocmf, public_key: vec![0x30, 0xab] }
}

impl Site {
    fn new() -> Self {
        let mut site = Self { cooperative: Cooperative::default(), disk: MemoryDisk::new() };
        site.open_store(u64::MAX);
        site
    }

    fn open_store(&mut self, max_file_bytes: u64) {
        let mut store = MeterValueStore::open(Box::new(self.disk.clone())).unwrap();
        store.set_max_file_bytes(max_file_bytes);
        self.cooperative.machines[CHARGER].charger.set_meter_value_store(store);
    }

    /// Returns the sequence number of the session, which the meter has polled.
    fn start_session(&mut self, driver: DriverId) -> u32 {
        let outcome = self.cooperative.plug_in(driver, CHARGER, 100, usize::MAX).outcome;
        let sequence = outcome.sale.unwrap().unwrap().terms.sequence;
        self.cooperative.phones[driver].mark_receipts_seen(|_| true).unwrap();
        self.cooperative.machines[CHARGER].charger.set_progress(sequence, SessionProgress::default());
        sequence
    }

    fn store_value(&mut self, sequence: u32, text: &str) -> bool {
        let charger = &mut self.cooperative.machines[CHARGER].charger;
        charger.store_meter_value(sequence, |payment| create_value(payment, text)).unwrap()
    }

    fn close_session(&mut self, sequence: u32) {
        self.cooperative.machines[CHARGER].charger.close_session(sequence, 100, self.cooperative.time).unwrap();
    }

    fn complete_session(&mut self, driver: DriverId, text: &str) {
        let sequence = self.start_session(driver);
        assert!(self.store_value(sequence, text));
        self.close_session(sequence);
    }

    /// Lets `driver` ask for a report, and returns the texts of all values on the phone.
    fn fetch_texts(&mut self, driver: DriverId) -> Vec<String> {
        let plug_in = self.cooperative.plan_plug_in(0);
        let (phone, machine) = (&mut self.cooperative.phones[driver], &mut self.cooperative.machines[CHARGER]);
        let exchange =
            run_prepared_contact(phone, &mut machine.charger, plug_in, usize::MAX, PhoneContact::request_report);
        assert!(exchange.outcome.has_report && exchange.outcome.is_synced, "{exchange:?}");
        phone.list_meter_values().unwrap().iter().map(|value| value.ocmf.split('|').nth(1).unwrap().into()).collect()
    }
}

#[test]
fn only_the_payer_gets_the_values_and_only_after_the_close() {
    let mut site = Site::new();
    let [first, second] = [PAYER, PAYER].map(|driver| site.start_session(driver));
    for (sequence, text) in [(first, "begin 1"), (first, "begin 1"), (second, "end 2")] {
        assert!(site.store_value(sequence, text));
    }
    site.close_session(second);
    site.complete_session(DriverId(1), "end 3");
    assert_eq!(site.fetch_texts(PAYER), [""; 0]);
    assert!(site.store_value(first, "end 1"));
    site.close_session(first);
    for _ in 0..2 {
        assert_eq!(site.fetch_texts(PAYER), ["begin 1", "end 2", "end 1"]);
        assert_eq!(site.fetch_texts(DriverId(1)), ["end 3"]);
    }
    site.cooperative.converge();
    assert_eq!(site.cooperative.courier.list_meter_values().unwrap(), []);
}

#[test]
fn value_that_arrives_after_the_close_and_after_a_restart_reaches_the_payer() {
    let mut site = Site::new();
    let [first, second] = [PAYER, PAYER].map(|driver| site.start_session(driver));
    assert!(site.store_value(second, "begin 2"));
    [first, second].into_iter().for_each(|sequence| site.close_session(sequence));
    assert_eq!(site.fetch_texts(PAYER), ["begin 2"]);
    assert!(site.store_value(first, "end 1"));
    site.cooperative.machines[CHARGER].restart(0);
    site.open_store(u64::MAX);
    assert!(site.store_value(second, "end 2"));
    assert!(!site.store_value(second + 1_000, "end of no session"));
    assert_eq!(site.fetch_texts(PAYER), ["begin 2", "end 1", "end 2"]);
}

#[test]
fn damaged_value_hides_no_other_and_a_lost_store_hides_no_later_one() {
    let mut site = Site::new();
    let sequences = [PAYER; 3].map(|driver| site.start_session(driver));
    for (sequence, text) in sequences.into_iter().zip(["end 1", "end 2", "end 3"]) {
        assert!(site.store_value(sequence, text));
    }
    sequences.into_iter().for_each(|sequence| site.close_session(sequence));
    site.disk.flip_bit("meter-values", 8 * site.disk.get_size("meter-values").unwrap() / 2);
    site.open_store(u64::MAX);
    assert_eq!(site.fetch_texts(PAYER), ["end 1", "end 3"]);
    site.disk = MemoryDisk::new();
    site.open_store(u64::MAX);
    site.complete_session(PAYER, "end 4");
    assert_eq!(site.fetch_texts(PAYER), ["end 1", "end 3", "end 4"]);
}

#[test]
fn store_keeps_two_files_and_a_long_history_takes_several_contacts() {
    let mut site = Site::new();
    site.open_store(40_000);
    let run_session = |_| {
        let sequence = site.start_session(PAYER);
        site.close_session(sequence);
        sequence
    };
    let sequences = Vec::from_iter((0..150).map(run_session));
    sequences.iter().for_each(|&sequence| assert!(site.store_value(sequence, &format!("end {sequence}"))));
    let kept_count = MeterValueStore::open(Box::new(site.disk.clone())).unwrap().list_values().count();
    assert!((64..128).contains(&kept_count), "kept_count={kept_count}");
    assert!(site.fetch_texts(PAYER).len() < kept_count);
    let expected = Vec::from_iter(sequences[150 - kept_count..].iter().map(|sequence| format!("end {sequence}")));
    assert_eq!(site.fetch_texts(PAYER), expected);
}

#[test]
fn loss_of_the_phones_last_value_at_the_charger_hides_no_later_one_of_a_long_history() {
    let mut site = Site::new();
    let mut expected = Vec::from_iter((0..60).map(|index| format!("end {index}")));
    expected.iter().for_each(|text| site.complete_session(PAYER, text));
    assert_eq!(site.fetch_texts(PAYER), expected);
    site.disk.flip_bit("meter-values", 8 * site.disk.get_size("meter-values").unwrap() - 1);
    site.open_store(u64::MAX);
    site.complete_session(PAYER, "end after the loss");
    expected.push("end after the loss".into());
    assert_eq!(site.fetch_texts(PAYER), expected);
}

#[test]
fn faulty_station_fills_no_store_and_its_end_reading_is_kept() {
    let mut site = Site::new();
    let sequence = site.start_session(PAYER);
    assert!(!site.store_value(sequence, "begin \u{1}"));
    (0..10).for_each(|index| assert!(site.store_value(sequence, &format!("begin {index}"))));
    assert!(site.store_value(sequence, "end"));
    site.close_session(sequence);
    assert_eq!(site.fetch_texts(PAYER), ["begin 0", "begin 1", "begin 2", "end"]);
}

#[test]
fn export_has_one_start_and_one_end_per_payment_as_text() {
    let payment = EntryId { log: CHARGER, sequence: 7 };
    let create_short_value = |text: &str| MeterValue { ocmf: format!("OCMF|{text}"), ..create_value(payment, text) };
    let mut values = ["begin <1>\r&", "begin 2", "end 1", "end 2"].map(create_short_value);
    values[3].public_key.clear();
    let expected = r#"<?xml version="1.0" encoding="UTF-8"?>
<values>
  <value transactionId="30000000007" context="Transaction.Begin">
    <signedData format="OCMF" encoding="plain">OCMF|begin &lt;1&gt;&#13;&amp;</signedData>
    <publicKey encoding="hex">30AB</publicKey>
  </value>
  <value transactionId="30000000007" context="Transaction.End">
    <signedData format="OCMF" encoding="plain">OCMF|end 2</signedData>
  </value>
</values>
"#;
    assert_eq!(format_transparency_xml(values), expected);
}
