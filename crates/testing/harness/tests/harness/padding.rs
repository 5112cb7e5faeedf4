//! Accusations and statements stay within a small share of a window, although the write budget does not bound them.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, Machine, ScriptedPhone, UniformDraft, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_protocol::{
    Accusation, ChargerId, Claim, DriverId, Evidence, PublicRecord, Record, RecordContent, Scope, SegmentReader,
    SegmentWriter, StatementEncoder,
};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, LogPosition, Message, Salt, StatementCache, StatementPosition, Summary};

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(5));

/// Uploads `message` to charger 0, with a summary that claims interest in the statements of charger 4.
fn upload_message(cooperative: &mut Cooperative, message: Message) {
    let charger = &mut cooperative.machines[0].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let position = StatementPosition::request_signer(ChargerId(4));
    let summary = Summary { statements: vec![position], ..Summary::default() };
    let begin = Message::Begin { accused: Vec::new(), receipts: Vec::new() };
    phone.exchange(charger, &[begin, message, Message::Summary(summary.encode(None))]).unwrap();
}

#[test]
fn large_accusation_is_sent_to_a_phone_once() {
    let (mut cooperative, mut branch) = (Cooperative::new(&FOUNDING), Branch::new(&FOUNDING, ChargerId(4)));
    branch.append_payment(DriverId(0), 1_000, DriverId(1));
    (1..64).for_each(|_| branch.append_bytes(&[0; 255], &[0; 255]));
    // Segments of a log that is not enrolled need no key.
    let mut padding = Branch::new(&FOUNDING, ChargerId(99));
    padding.append_bytes(&[0; 255], &[0; 255]);
    for (padding_count, expected_conviction_count) in [(300, 0), (0, 1)] {
        let segments = [branch.get_tip_at(64)].into_iter().chain(vec![padding.get_tip_at(1); padding_count]);
        let accusation = Accusation::InvalidEntry { sequence: 0, segment: SegmentWriter::encode_all(segments) };
        upload_message(&mut cooperative, Message::Evidence(ChargerId(4), Evidence::Accusation(accusation).into()));
        assert_eq!(cooperative.machines[0].get_node().get_evidence().len(), expected_conviction_count);
    }
    cooperative.gossip_among(&[0, 1, 2, 3].map(ChargerId));
    for _ in 0..3 {
        cooperative.time += 200 * 86_400;
        let byte_count = cooperative.run_relay_contact(ChargerId(0)).byte_count;
        assert!(byte_count < 2_000, "byte_count={byte_count}");
    }
}

#[test]
fn prefix_of_an_old_accusation_has_only_a_small_share_after_a_restart() {
    let (mut cooperative, mut branch) = (Cooperative::new(&FOUNDING), Branch::new(&FOUNDING, ChargerId(4)));
    branch.append_filler(70, 0);
    branch.append_payment(DriverId(0), 1_000, DriverId(1));
    upload_message(&mut cooperative, Message::Segments(branch.encode()));
    for (elapsed_days, window_bytes, expects_prefix) in
        [(1, 6_000, true), (365, 6_000, false), (365, DEFAULT_WINDOW_BYTES, true)]
    {
        cooperative.machines[0].restart(0);
        let (charger, time) = (&mut cooperative.machines[0].charger, elapsed_days * 86_400);
        let mut phone = ScriptedPhone::connect(&FOUNDING, charger, window_bytes, time).unwrap();
        let mut answers =
            phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
        let Some(Message::Summary(wire)) = answers.pop() else { panic!("{answers:?}") };
        // The phone holds the last block, so only the relay of the prefix sends the first.
        let reference = Summary::decode(*wire, None).unwrap();
        let mut summary = reference.clone();
        summary.logs[4] = LogPosition { start: 64, ..summary.logs[4] };
        let answers = phone.exchange(charger, &[Message::Summary(summary.encode(Some(&reference)))]).unwrap();
        let has_prefix = |message: &Message| matches!(message, Message::Segments(bytes) if SegmentReader::decode(bytes).unwrap()[0].start == 0);
        assert_eq!(answers.iter().any(has_prefix), expects_prefix, "elapsed_days={elapsed_days}");
    }
}

#[test]
fn padded_statements_take_a_bounded_share_of_a_window() {
    // Charger 3 is a validator. Only a forged interest requests charger 4.
    for (signer, log_count) in [(3, 500), (4, 500), (3, 1_500), (4, 1_500)] {
        let (mut cooperative, quorum_set) =
            (Cooperative::new(&FOUNDING), &QuorumSet::new_flat(3, ChargerId::range(0..4)));
        cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
        let generate_claims =
            |log| [2, 1].map(|length| Some(Claim { length, hash: derive_key("log", length).derive("hash", &log) }));
        let (claims, explicit_logs) = (
            &Vec::from_iter((0..log_count).map(generate_claims)),
            &Vec::from_iter(ChargerId::range(0..log_count).map(|log| (log, false))),
        );
        for counter in 1..5 {
            let statement = FOUNDING.sign_statement(&UniformDraft {
                signer: ChargerId(signer),
                counter,
                quorum_set,
                claims,
                explicit_logs,
            });
            upload_message(&mut cooperative, Message::Statement(statement.as_bytes().to_vec()));
            let byte_counts = [0, 1].map(ChargerId).map(|charger| cooperative.run_relay_contact(charger).byte_count);
            assert!(
                byte_counts.iter().all(|&byte_count| byte_count < DEFAULT_WINDOW_BYTES as usize / 64),
                "signer={signer}: {byte_counts:?}"
            );
        }
    }
}

#[test]
fn final_retired_logs_cost_a_statement_little() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(1_800));
    let identity = FOUNDING.derive_identity(ChargerId(0));
    let mut machine = Machine::provision(&FOUNDING.network, &identity, QuorumSet::new_flat(1, [ChargerId(0)]));
    let node = machine.charger.get_node_mut();
    for log in ChargerId::range(1..1_800) {
        let mut branch = Branch::new(&FOUNDING, log);
        branch.append_filler(1, 0);
        node.receive_segments(&branch.encode()).unwrap();
    }
    let mut courier = FOUNDING.create_phone(DriverId(9), &Default::default());
    let mut measure_statement = |machine: &mut Machine, time| {
        let plug_in = cowbridge_phone::PlugIn { time, requested_wh: 0, connector: 0, window_bytes: 2_000_000 };
        cowbridge_harness::run_contact(&mut courier, &mut machine.charger, plug_in, usize::MAX);
        assert_eq!(machine.get_node().get_status().final_entry_count, 1_799);
        machine.get_node().get_statements().get_statement(ChargerId(0), Scope::Primary).unwrap().estimate_coded_bytes()
    };
    let initial_bytes = measure_statement(&mut machine, 0);
    // 5% of the roster a year, for five years.
    for charger in 1..=450 {
        let content =
            RecordContent::new_public(charger, &PublicRecord::RetireCharger { charger: ChargerId(charger as u32 * 3) });
        let record = Record::sign(content, FOUNDING.get_network(), &derive_key("office", 0));
        machine.charger.get_node_mut().receive_record(record.into(), 0).unwrap();
    }
    let final_bytes = measure_statement(&mut machine, 5 * 365 * 86_400);
    assert!(final_bytes < initial_bytes + 300, "initial_bytes={initial_bytes}, final_bytes={final_bytes}");
}

#[test]
fn relayed_statements_take_memory_in_proportion_to_the_roster() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(1_500));
    let (quorum_set, mut cache) = (&QuorumSet::new_flat(1, [ChargerId(0)]), StatementCache::default());
    cache.merge_interest(&Vec::from_iter(ChargerId::range(0..1_500).map(StatementPosition::request_signer)), 0);
    let claims = &[[Some(Claim { length: 1, hash: [0; 32] }); 2]; 270];
    for signer in ChargerId::range(0..1_500) {
        cache.insert(&FOUNDING.sign_statement(&UniformDraft {
            signer,
            counter: 1,
            quorum_set,
            claims,
            explicit_logs: &[],
        }));
    }
    for (log_count, expected_counts) in [(5_400, 1_500..1_501), (1_800, 500..1_000)] {
        let positions = cache.summarize(log_count, 60, &Salt::default());
        let held_count = positions.iter().filter(|position| position.counter > 0).count();
        assert!(expected_counts.contains(&held_count), "log_count={log_count}, held_count={held_count}");
    }
}

#[test]
fn statements_with_incompressible_lengths_take_a_bounded_share_of_a_window() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(1_800));
    let (quorum_set, mut cache) = (&QuorumSet::new_flat(1, [ChargerId(0)]), StatementCache::default());
    let positions = Vec::from_iter(ChargerId::range(0..30).map(StatementPosition::request_signer));
    cache.merge_interest(&positions, 0);
    for signer in ChargerId::range(0..30) {
        // Signers 0 to 9 are tampered.
        let generate_claims = |log: ChargerId| {
            let [accepted, lead] =
                [0, 1].map(|side| u32::from_le_bytes(derive_key("log", log.0).derive("length", &(signer, side))) >> 2);
            [accepted + lead, accepted].map(|length| Some(Claim { length, hash: [0; 32] }))
        };
        let claims =
            &Vec::from_iter(ChargerId::range(0..if signer < ChargerId(10) { 1_800 } else { 1 }).map(generate_claims));
        cache.insert(&FOUNDING.sign_statement(&UniformDraft {
            signer,
            counter: 1,
            quorum_set,
            claims,
            explicit_logs: &[],
        }));
    }
    let (window_bytes, mut encoder) = (DEFAULT_WINDOW_BYTES as usize, StatementEncoder::default());
    let flight = cache.select_statement_batch(&positions, &Salt::default(), window_bytes);
    let byte_count: usize =
        flight.iter().map(|(_, statement)| encoder.encode_statement(statement).unwrap().len()).sum();
    assert!(byte_count < window_bytes / 50, "byte_count={byte_count}");
}
