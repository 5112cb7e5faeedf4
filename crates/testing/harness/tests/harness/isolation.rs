//! A tampered charger delays only its own log, and a visit to it does not harm a phone's later contacts.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, ScriptedCharger, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_protocol::codec::Writer;
use cowbridge_protocol::{
    Accusation, BLOCK_LENGTH, ChargerId, DriverId, Evidence, Operation, SegmentReader, SegmentWriter,
};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, LogPosition, Message, Salt, Summary};

fn upload_segments(cooperative: &mut Cooperative, voter: ChargerId, bytes: Vec<u8>) {
    let charger = &mut cooperative.machines[voter].charger;
    let mut phone =
        ScriptedPhone::connect(cooperative.founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let begin = Message::Begin { accused: Vec::new(), receipts: Vec::new() };
    phone.exchange(charger, &[begin, Message::Segments(bytes)]).unwrap();
    phone.disconnect(charger);
}

/// Uploads entry 0, then `entry_count` valid entries whose authorization hash does not continue that of entry 0.
fn upload_two_authorization_streams(
    cooperative: &mut Cooperative,
    (origin, voter): (ChargerId, ChargerId),
    entry_count: u32,
    variant: u8,
) {
    let [first, mut second] = [&[][..], &[1]].map(|authorizations| {
        let mut branch = Branch::new(cooperative.founding, origin);
        branch.append_operations(vec![Operation::OpenAccount { driver: DriverId(0) }], authorizations);
        branch
    });
    assert_eq!(first.get_claim(1), second.get_claim(1));
    upload_segments(cooperative, voter, first.encode());
    second.append_filler(entry_count, variant);
    let mut writer = SegmentWriter::default();
    writer.write(second.get_tip_at(second.get_length()), 1, 1, true);
    upload_segments(cooperative, voter, writer.take_bytes());
    let status = cooperative.machines[voter].get_node().get_log_status(origin).unwrap();
    assert_eq!(status.voted, 1 + entry_count);
}

/// Returns how many of `chargers` have finalized an entry of `log`, and how many hold evidence, after `day_count` days.
fn count_outcomes(cooperative: &mut Cooperative, chargers: &[ChargerId], log: ChargerId, day_count: u32) -> [usize; 2] {
    for _ in 0..day_count {
        cooperative.gossip_among(chargers);
        cooperative.time += 86_400;
    }
    let nodes = chargers.iter().map(|&charger| cooperative.machines[charger].get_node());
    [
        nodes.clone().filter(|node| node.get_replica().get_final_length(log) > 0).count(),
        nodes.filter(|node| !node.get_evidence().is_empty()).count(),
    ]
}

#[test]
fn two_authorization_streams_stall_no_other_log() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(11));
    let mut cooperative = Cooperative::new(&FOUNDING);
    for machine in &mut cooperative.machines {
        machine.policy = QuorumSet::new_flat(7, ChargerId::range(0..10)).into();
        machine.restart(0);
    }
    ChargerId::range(0..5)
        .for_each(|voter| upload_two_authorization_streams(&mut cooperative, (ChargerId(10), voter), 1, voter.0 as u8));
    cooperative.buy_energy(DriverId(1), ChargerId(8), 1_000).unwrap();
    assert_eq!(count_outcomes(&mut cooperative, &Vec::from_iter(ChargerId::range(0..10)), ChargerId(8), 1), [10, 10]);
}

#[test]
fn two_chargers_outside_the_backbone_cannot_stall_their_valley_without_a_fork() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
    let mut cooperative = Cooperative::new(&FOUNDING);
    for voter in ChargerId::range(0..3) {
        upload_two_authorization_streams(&mut cooperative, (ChargerId(4), voter), 1 + voter.0, 0);
        upload_two_authorization_streams(&mut cooperative, (ChargerId(5), voter), 3 - voter.0, 0);
    }
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    let [final_count, evidence_count] = count_outcomes(&mut cooperative, &[0, 1, 2, 3].map(ChargerId), ChargerId(0), 1);
    assert_eq!(final_count, 4, "evidence_count={evidence_count}");
}

/// Returns nine signed blocks of log 3, one per message.
fn sign_blocks(founding: &Founding) -> Vec<Message> {
    let mut start_hash = [7; 32];
    let sign_block = |block_index: u32| {
        let encode_block = |signature: &[u8]| {
            let mut bytes = vec![0x40 | 63];
            bytes.write_difference(3, 0);
            bytes.write_varint(block_index * BLOCK_LENGTH);
            [&bytes[..], &start_hash, signature, &[1; 64], &[0; 128]].concat()
        };
        let reader = SegmentReader::new(founding.get_directory());
        let head = reader.read_stored(&encode_block(&[0; 64]), |_, _| None).unwrap()[0].get_head().value.clone();
        let head = derive_key("charger", 3).sign(founding.get_network(), head);
        let message = Message::Segments(encode_block(head.signature.as_bytes()));
        start_hash = head.value.hash;
        message
    };
    (0..9).map(sign_block).collect()
}

#[test]
fn blocks_from_a_false_initial_hash_do_not_break_later_contacts() {
    let mut cooperative = Cooperative::default();
    let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, ChargerId(3), phone, plug_in).unwrap();
    charger.exchange(phone, &[Message::Summary(Summary::default().encode(None))]).unwrap();
    charger.exchange(phone, &sign_blocks(cooperative.founding)).unwrap();
    let mut errors = Vec::new();
    for day in 0..6 {
        cooperative.time += 86_400;
        errors.extend(cooperative.run_relay_contact(ChargerId(day % 3)).error);
    }
    let convicted = cooperative.machines[0].get_node().get_status().convicted;
    assert_eq!(errors.len(), 0, "last_error={:?}, convicted={convicted:?}", errors.last());
}

/// Lets tampered charger 3 give the courier a false accusation against every charger, many times over.
fn receive_false_accusations(cooperative: &mut Cooperative) {
    let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, ChargerId(3), phone, plug_in).unwrap();
    let accuse = |index: u32| {
        let accusation = Accusation::InvalidEntry { sequence: index, segment: vec![plug_in.time as u8; 900] };
        Message::Evidence(ChargerId(index % 5), Evidence::Accusation(accusation).into())
    };
    charger.exchange(phone, &Vec::from_iter((0..300).map(accuse))).unwrap();
}

#[test]
fn false_accusations_keep_no_real_evidence_off_a_phone() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(5));
    for is_fork in [false, true] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        for variant in 0..=u8::from(is_fork) {
            let mut branch = Branch::new(&FOUNDING, ChargerId(4));
            if is_fork {
                branch.append_filler(1, variant)
            } else {
                branch.append_payment(DriverId(0), 1_000, DriverId(1))
            }
            upload_segments(&mut cooperative, ChargerId(0), branch.encode());
        }
        receive_false_accusations(&mut cooperative);
        cooperative.run_relay_contact(ChargerId(0));
        receive_false_accusations(&mut cooperative);
        cooperative.run_relay_contact(ChargerId(1));
        assert_eq!(cooperative.machines[1].get_node().get_status().convicted, [ChargerId(4)], "is_fork={is_fork}");
    }
}

#[test]
fn fingerprint_depends_on_every_byte_of_a_hash() {
    for index in 0..32 {
        let mut hash = [0; 32];
        hash[index] = 1;
        let salts = (0..16).map(|seed| Salt(derive_key("salt", seed).derive("salt", &())));
        assert!(
            salts.filter(|salt| salt.compute_fingerprint(&hash) != salt.compute_fingerprint(&[0; 32])).count() >= 14,
            "index={index}"
        );
    }
}

#[test]
fn charger_that_claims_to_hold_nothing_does_not_direct_downloads_indefinitely() {
    let mut cooperative = Cooperative::default();
    let mut list_need_starts = |charger, end| {
        let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
        let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, charger, phone, plug_in).unwrap();
        let logs = [0, 0, 0, end].map(|end| LogPosition { end, ..LogPosition::default() }).into();
        let summary = Summary { logs, ..Summary::default() };
        let answer = charger.exchange(phone, &[Message::Summary(summary.encode(None))]).unwrap().pop();
        // As after an eviction, the phone holds only the last block.
        charger.exchange(phone, &sign_blocks(cooperative.founding)[8..]).unwrap();
        let Some(Message::Summary(wire)) = answer else { panic!("{answer:?}") };
        Vec::from_iter(wire.entry_requests.iter().map(|need| need.start))
    };
    list_need_starts(ChargerId(3), 0);
    let starts = Vec::from_iter((0..64).map(|index| list_need_starts(ChargerId(index % 2), 9 * BLOCK_LENGTH)));
    // In the end the phone requests only what any phone with a nearly empty cache does: as much again as it holds.
    assert_eq!([&starts[0][..], &starts[63]], [[0], [7 * BLOCK_LENGTH]]);
}

#[test]
fn slowly_released_entries_become_final_everywhere_and_delay_no_other_log() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
    let (mut cooperative, mut branch) = (Cooperative::new(&FOUNDING), Branch::new(&FOUNDING, ChargerId(5)));
    for round in 1..=20 {
        branch.append_filler(1, 0);
        upload_segments(&mut cooperative, ChargerId(round % 4), branch.encode());
        cooperative.buy_energy(DriverId(0), ChargerId(0), 100).unwrap();
        for (route, expected_lengths) in
            [(&[0, 1, 2, 3].map(ChargerId)[..], [round, round - 1]), (&[4].map(ChargerId), [round; 2])]
        {
            cooperative.gossip_among(route);
            let get_final_length =
                |id: usize| cooperative.machines[id].get_node().get_replica().get_final_length(ChargerId(5));
            assert_eq!([0, 4].map(get_final_length), expected_lengths, "round={round}");
        }
        assert_eq!(cooperative.machines[4].list_final_payments(ChargerId(0)).len(), round as usize);
    }
}
