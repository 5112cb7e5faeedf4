//! The fuzz targets on seeded random input. `fuzz/` runs the same functions with coverage guidance.

use cowbridge_harness::fuzzing::run_on_random_bytes;
use cowbridge_harness::{Cooperative, ScriptedPhone, fuzzing};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, StatementPosition, Summary};

#[test]
fn decoders_survive_random_bytes() {
    for target in [fuzzing::fuzz_entry, fuzzing::fuzz_segments, fuzzing::fuzz_statement, fuzzing::fuzz_message] {
        run_on_random_bytes(target, 5_000, 150);
    }
}

#[test]
fn charger_keeps_its_promises_to_hostile_phones() {
    run_on_random_bytes(fuzzing::fuzz_charger_contact, 400, 1_500);
}

#[test]
fn phone_keeps_its_promises_to_tampered_chargers() {
    run_on_random_bytes(fuzzing::fuzz_phone_contact, 400, 1_500);
}

#[test]
fn hostile_release_messages_do_not_delay_the_published_release() {
    run_on_random_bytes(fuzzing::fuzz_release_contact, 300, 400);
}

#[test]
fn odd_signed_tariffs_cost_no_more_than_the_phone_has_shown() {
    run_on_random_bytes(fuzzing::fuzz_tariff_records, 200, 600);
}

#[test]
fn interest_in_invented_signers_does_not_spread() {
    let mut cooperative = Cooperative::default();
    let charger = &mut cooperative.machines[0].charger;
    let mut phone = ScriptedPhone::connect(cooperative.founding, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
    let mut answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    let Some(Message::Summary(wire)) = answers.pop() else { panic!("{answers:?}") };
    let invent = StatementPosition::request_signer;
    let summary = Summary { statements: ChargerId::range(4..8_000).map(invent).collect(), ..Summary::default() };
    let reference = Summary::decode(*wire, None).unwrap();
    phone.exchange(charger, &[Message::Summary(summary.encode(Some(&reference)))]).unwrap();
    let byte_count = cooperative.run_relay_contact(ChargerId(0)).byte_count;
    assert!(byte_count < 2_000, "byte_count={byte_count}");
}
