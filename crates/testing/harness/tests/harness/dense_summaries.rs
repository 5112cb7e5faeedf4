//! Only peers of wire version 5 get the dense coding of a summary.

use cowbridge_charger::BlockingContact;
use cowbridge_harness::{Cooperative, Founding, ScriptedCharger};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::ChargerId;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Link, LogPosition, Message, Summary, WireVersions};

#[test]
fn charger_sends_a_dense_summary_from_wire_version_5_on_unless_the_window_is_ample() {
    let founding = Founding::get_default();
    let mut cooperative = Cooperative::new(founding);
    for (newest, window_bytes, expected_is_dense) in
        [(3, 4_000, false), (4, 4_000, false), (5, 4_000, true), (5, DEFAULT_WINDOW_BYTES, false)]
    {
        let (charger, versions) = (&mut cooperative.machines[0].charger, WireVersions { oldest: 2, newest });
        let mut link =
            Link::initiate_with(versions.into(), founding.get_directory().get_network(), window_bytes).unwrap();
        let mut contact = BlockingContact::connect(charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let answer = contact.receive(charger, &link.take_output(), 0).unwrap();
        link.push(&answer).unwrap();
        link.send(&Message::Begin { accused: Vec::new(), receipts: Vec::new() }).unwrap();
        let answer = contact.receive(charger, &link.take_output(), 0).unwrap();
        link.push(&answer).unwrap();
        let last = std::iter::from_fn(|| link.receive().unwrap()).last();
        let Some(Message::Summary(wire)) = last else { panic!("newest={newest} last={last:?}") };
        assert_eq!(
            Summary::decode(*wire, None).unwrap().is_dense,
            expected_is_dense,
            "newest={newest} window_bytes={window_bytes}"
        );
        contact.disconnect(charger, 0).unwrap();
    }
}

#[test]
fn phone_answers_in_the_coding_of_the_charger() {
    let founding = Founding::get_default();
    let mut cooperative = Cooperative::new(founding);
    for is_dense in [false, true] {
        let (phone, plug_in) = (
            &mut cooperative.courier,
            PlugIn { time: 0, requested_wh: 0, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES },
        );
        let (mut charger, _) = ScriptedCharger::connect(founding, ChargerId(0), phone, plug_in).unwrap();
        let summary = Summary { logs: vec![LogPosition::default(); 4], is_dense, ..Summary::default() };
        let last = charger.exchange(phone, &[Message::Summary(summary.encode(None))]).unwrap().pop();
        let Some(Message::Summary(wire)) = last else { panic!("is_dense={is_dense} last={last:?}") };
        assert_eq!(Summary::decode(*wire, Some(&summary)).unwrap().is_dense, is_dense);
    }
}
