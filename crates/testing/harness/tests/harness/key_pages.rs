//! How the pages with a sealed ledger key reach the chargers.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, ScriptedCharger, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_phone::Phone;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, KeyId, KeyPage, VerifyError};
use cowbridge_sync::{ContactError, DEFAULT_WINDOW_BYTES, KeyDelivery, KeyPosition, Message, Summary};

use crate::ledger_keys::{
    DRIVER, FOUNDING, REMOTE, SECOND_THIEF, SELLER, THIEF, VALIDATORS, assert_convergence, get_replica, report_theft,
};

/// Returns the pages that the courier uploads to a scripted `charger`, which sends `messages` in place of its summary.
fn collect_upload(cooperative: &mut Cooperative, charger: ChargerId, messages: &[Message]) -> Vec<KeyDelivery> {
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut scripted, _) = ScriptedCharger::connect(cooperative.founding, charger, courier, plug_in).unwrap();
    let answers = scripted.exchange(courier, messages).unwrap().into_iter();
    answers
        .filter_map(|answer| if let Message::KeyDelivery(delivery) = answer { Some(delivery) } else { None })
        .collect()
}

#[test]
fn thief_opens_no_page_and_can_neither_forge_a_key_nor_replay_an_old_one() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let summary = [Message::Summary(Summary::default().encode(None))];
    report_theft(&mut cooperative, SECOND_THIEF);
    let old_delivery = collect_upload(&mut cooperative, THIEF, &summary).remove(0);
    let id = report_theft(&mut cooperative, THIEF);
    let delivery = collect_upload(&mut cooperative, THIEF, &summary).remove(0);
    let (directory, thief_key) = (cooperative.courier.get_directory().clone(), derive_key("charger", THIEF.0));
    let page = &delivery.pages[0].value;
    assert!(page.open(&directory, REMOTE, &derive_key("charger", REMOTE.0)).is_some());
    assert!((0..7).all(|index| page.open(&directory, ChargerId(index), &thief_key).is_none()));

    let forged_page = KeyPage::seal(&directory, id, &FOUNDING.office_identity.ledger_key, &[REMOTE]);
    let pages = vec![thief_key.sign(FOUNDING.get_network(), forged_page.clone()).into()];
    let forged_delivery = KeyDelivery { pages, ..delivery.clone() };
    let node = cooperative.machines[REMOTE.to_index()].charger.get_node_mut();
    let error = node.receive_key_delivery(forged_delivery.clone(), 0).map(drop).unwrap_err().to_string();
    assert!(error.contains("cowbridge key page v1"), "{error}");
    node.receive_record(delivery.record.clone(), 0).unwrap();
    node.receive_key_page(&forged_page);
    assert_eq!(node.get_replica().get_write_key(), None);
    [delivery, old_delivery].into_iter().for_each(|delivery| node.receive_key_delivery(delivery, 0).unwrap());
    assert_eq!(node.get_replica().get_write_key(), Some(id));

    cooperative.replace_courier();
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut scripted, _) = ScriptedCharger::connect(&FOUNDING, THIEF, courier, plug_in).unwrap();
    scripted.exchange(courier, &summary).unwrap();
    let error = scripted.exchange(courier, &[Message::KeyDelivery(forged_delivery)]).err();
    assert!(matches!(error, Some(ContactError::Verify(VerifyError::Signature("cowbridge key page v1")))), "{error:?}");
    assert_convergence(&mut cooperative);
}

#[test]
fn pages_survive_restarts_and_stop_travelling_once_every_log_has_selected_the_key() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let id = report_theft(&mut cooperative, THIEF);
    cooperative.run_relay_contact(SELLER);
    cooperative.plug_in(DRIVER, SELLER, 0, usize::MAX);
    cooperative.phones[0].save_relay(cooperative.time).unwrap();
    cooperative.phones[0] = Phone::open(FOUNDING.region.clone(), Box::new(cooperative.phone_disks[0].clone())).unwrap();
    cooperative.plug_in(DRIVER, REMOTE, 0, usize::MAX);
    assert_eq!(get_replica(&cooperative, REMOTE).get_selected_key(REMOTE), Some(id));
    assert_convergence(&mut cooperative);
    cooperative.replace_courier();
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&VALIDATORS);
    assert!(collect_upload(&mut cooperative, THIEF, &[Message::Summary(Summary::default().encode(None))]).is_empty());
}

#[test]
fn bandwidth_limited_charger_gets_its_own_page_and_few_others() {
    static LARGE_FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[60; 5]));
    let mut cooperative = Cooperative::new(&LARGE_FOUNDING);
    report_theft(&mut cooperative, THIEF);
    let charger = ChargerId(200);
    let [all_pages, few_pages] = [false, true].map(|is_low_traffic| {
        let summary = Summary { is_low_traffic, lag_entry_count: 1_000_000, ..Summary::default() };
        let deliveries = collect_upload(&mut cooperative, charger, &[Message::Summary(summary.encode(None))]);
        Vec::from_iter(deliveries.into_iter().flat_map(|delivery| delivery.pages))
    });
    assert_eq!(all_pages.iter().flat_map(|page| page.value.list_recipients()).count(), 299);
    assert!(few_pages[0].value.list_recipients().any(|recipient| recipient == charger));
    assert!(encode(&few_pages).len() < DEFAULT_WINDOW_BYTES as usize / 300);
}

#[test]
fn oversized_key_positions_end_the_contact() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let build_position = |index| KeyPosition {
        id: KeyId([0; _]),
        offered: Default::default(),
        requested: [ChargerId(index)].into_iter().collect(),
    };
    for (positions, is_valid) in [
        (vec![build_position(8_191); 8], true),
        (vec![build_position(cowbridge_protocol::MAX_CHARGER_COUNT as u32 - 1)], true),
        (vec![build_position(0); 9], false),
        (vec![build_position(cowbridge_protocol::MAX_CHARGER_COUNT as u32)], false),
    ] {
        let charger = &mut cooperative.machines[0].charger;
        let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let messages = [Message::Begin { accused: Vec::new(), receipts: Vec::new() }, Message::KeyPositions(positions)];
        assert_eq!(phone.exchange(charger, &messages).is_ok(), is_valid);
        phone.disconnect(charger);
    }
}

#[test]
fn phone_requests_one_page_from_a_bandwidth_limited_charger() {
    static TWO_VALLEYS: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[5, 2]));
    let mut cooperative = Cooperative::new(&TWO_VALLEYS);
    let offered = [0, 1, 2, 3, 4, 6].map(ChargerId).into_iter().collect();
    let positions = vec![KeyPosition { id: KeyId([1; _]), offered, requested: Default::default() }];
    let summary = Summary { is_low_traffic: true, lag_entry_count: 1_000_000, ..Summary::default() };
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut scripted, _) = ScriptedCharger::connect(&TWO_VALLEYS, ChargerId(5), courier, plug_in).unwrap();
    let mut recipients = Vec::new();
    for answer in
        scripted.exchange(courier, &[Message::KeyPositions(positions), Message::Summary(summary.encode(None))]).unwrap()
    {
        if let Message::KeyPositions(requests) = answer {
            recipients.extend(ChargerId::range(0..7).filter(|&charger| requests[0].requested.contains(charger)));
        }
    }
    assert_eq!(recipients, [ChargerId(6)], "the other charger of its valley");
}
