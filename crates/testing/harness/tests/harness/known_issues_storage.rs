//! Open bugs of lost, old and damaged disks, and of bounded state. Each test first runs a control without the trigger,
//! and expects only its last assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_harness::{Cooperative, derive_key};
use cowbridge_protocol::{ChargerId, DriverId, TopUpRequest, WalletUpdate};

const SELLER: ChargerId = ChargerId(0);
const VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];

pub fn top_up_at(cooperative: &mut Cooperative, driver: DriverId, charger: ChargerId) -> WalletUpdate {
    cooperative.time += 1;
    let (key, parts_wh) = (derive_key("driver", driver.0).get_public_key(), vec![(charger, 1_000)]);
    let request = TopUpRequest { key, parts_wh, last_record: None, records: Vec::new() };
    cooperative.office.top_up(&request, &cooperative.time.to_string(), cooperative.time).unwrap()
}

pub fn deliver_office_records(cooperative: &mut Cooperative, charger: ChargerId) {
    let records = cooperative.list_office_records();
    let node = cooperative.machines[charger].charger.get_node_mut();
    records.into_iter().for_each(|record| node.receive_record(record, cooperative.time).unwrap());
    node.commit(cooperative.time).unwrap();
}

#[test]
#[should_panic(expected = "an honest charger is not convicted")]
fn restored_disk_image_starts_no_second_history() {
    let [control, convicted] = [false, true].map(|restores_secure_disk| {
        let mut cooperative = Cooperative::default();
        let image = cooperative.machines[SELLER].duplicate().unwrap();
        cooperative.buy_energy(DriverId(0), SELLER, 1_000).unwrap();
        cooperative.converge();
        if restores_secure_disk {
            cooperative.machines[SELLER] = image;
        } else {
            cooperative.machines[SELLER].replace_data_disk(image.data);
        }
        _ = cooperative.buy_energy(DriverId(1), SELLER, 2_000);
        cooperative.gossip_among(&VALIDATORS);
        cooperative.machines[1].get_node().get_status().convicted
    });
    assert_eq!(control, [], "control");
    assert_eq!(convicted, [], "an honest charger is not convicted");
}
