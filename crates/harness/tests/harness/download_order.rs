//! What a phone takes when its download cannot hold all of a charger's arrivals.

use std::ops::Range;
use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Founding, ScriptedPhone, run_contact};
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::ChargerId;
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Summary};

/// Twelve valleys of two chargers. The last one is that of `SOURCE`.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[2; 12]));
const SOURCE: ChargerId = 23;
const NEIGHBOR: ChargerId = 22;
const ENTRY_COUNT: u32 = 60;
/// Holds the entries of less than half of the logs.
const SHORT_WINDOW_BYTES: u32 = 14_000;

/// Advances the clock by 6 h, and gives `charger` the entries of `logs`.
fn deliver_logs(cooperative: &mut Cooperative, charger: ChargerId, logs: Range<ChargerId>) {
    cooperative.time += 6 * 3_600;
    let (founding, charger) = (cooperative.founding, &mut cooperative.machines[charger as usize].charger);
    let encode_log = |log| {
        let mut branch = Branch::new(founding, log);
        (0..ENTRY_COUNT).for_each(|_| branch.append_payment(0, 100, 0));
        Message::Segments(branch.encode())
    };
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    let summary = Message::Summary(Summary::default().encode(Some(&Summary::default())));
    phone.exchange(charger, &Vec::from_iter(logs.map(encode_log).chain([summary]))).unwrap();
}

fn visit_charger(cooperative: &mut Cooperative, phone: &mut Phone, charger: ChargerId, window_bytes: u32) {
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let exchange = run_contact(phone, &mut cooperative.machines[charger as usize].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "{exchange:?}");
}

/// Returns the logs that the phone of `driver` carries out of `SOURCE` in a short window.
fn list_carried_logs(driver: u32) -> Vec<ChargerId> {
    let (mut cooperative, mut phone) = (Cooperative::new(&FOUNDING), FOUNDING.create_phone(driver, &MemoryDisk::new()));
    cooperative.send_courier(SOURCE);
    deliver_logs(&mut cooperative, SOURCE, 2..SOURCE);
    visit_charger(&mut cooperative, &mut phone, SOURCE, SHORT_WINDOW_BYTES);
    visit_charger(&mut cooperative, &mut phone, 0, DEFAULT_WINDOW_BYTES);
    let replica = cooperative.machines[0].get_node().get_replica();
    (0..SOURCE).filter(|&log| replica.get_held_length(log) == ENTRY_COUNT).collect()
}

#[test]
fn each_phone_takes_the_chargers_own_valley_and_together_they_take_all() {
    let carried_logs = Vec::from_iter((10..40).map(list_carried_logs));
    assert!(carried_logs.iter().all(|logs| logs.contains(&NEIGHBOR) && logs.len() < 11), "{carried_logs:?}");
    assert!((2..SOURCE).all(|log| carried_logs.iter().any(|logs| logs.contains(&log))), "{carried_logs:?}");
}

#[test]
fn short_downloads_close_the_gap_before_the_entries_that_came_with_a_receipt() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let node = cooperative.machines[SOURCE as usize].charger.get_node_mut();
    for driver in 10..2_000 {
        node.append_entry(vec![cowbridge_protocol::Operation::OpenAccount { driver }], &[], 0).unwrap();
    }
    let plug_in = PlugIn { window_bytes: 6_000, ..cooperative.plan_plug_in(1_000) };
    let mut phone = cooperative.phones.remove(0);
    let exchange = run_contact(&mut phone, &mut cooperative.machines[SOURCE as usize].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.sale.unwrap().is_ok());
    (0..5).for_each(|_| visit_charger(&mut cooperative, &mut phone, SOURCE, 6_000));
    visit_charger(&mut cooperative, &mut phone, 0, DEFAULT_WINDOW_BYTES);
    let get_length =
        |charger: ChargerId| cooperative.machines[charger as usize].get_node().get_replica().get_held_length(SOURCE);
    assert_eq!(get_length(0), get_length(SOURCE));
}
