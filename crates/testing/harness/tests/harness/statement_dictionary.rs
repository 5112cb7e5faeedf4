//! Statements that are coded against those that both ends hold.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding, ScriptedPhone, UniformDraft, derive_key, run_contact};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{
    ChargerId, Claim, DecodeError, DictionaryEncoder, DriverId, Extensions, FlightDecoder, FlightRecorder, LogClaims,
    MAX_FLIGHT_REFERENCE_COUNT, ReceivedStatement, Scope, SectionDraft, Statement, StatementBatch, StatementDraft,
    VotePhase,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{
    DEFAULT_WINDOW_BYTES, Link, Message, Sender, StatementPosition, StatementQueue, Summary, WireVersions,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[2; 12]));
/// Is under 400 B per log, which selects the dictionary coding, and holds every flight of these tests.
const SHORT_WINDOW_BYTES: u32 = 9_500;

/// Returns statements of different signers with any phases, flags, extensions and sizes. Lengths have up to
/// `length_bits`, and often repeat.
fn generate_statements(random: &mut ChaCha8Rng, count: u32, length_bits: u32) -> Vec<Arc<Statement>> {
    let quorum_sets = [1, 4, 40].map(|size| QuorumSet::new_flat(1, ChargerId::range(0..size)));
    let mut lengths = [[1; VotePhase::COUNT]; 200];
    let generate_statement = |signer| {
        let (change_share, flag_share) = (random.random::<f64>().powi(2), [0.0, 0.1][random.random_range(0..2)]);
        let claim_shares = VotePhase::ALL.map(|_| [0.0, 0.05, 1.0][random.random_range(0..3)]);
        let logs = ChargerId::range(0..[0, 1, 17, 40, 64, 200][random.random_range(0..6)]).map(|log| {
            let claims = std::array::from_fn(|phase| {
                let length = &mut lengths[log.to_index()][phase];
                if random.random_bool(change_share) {
                    *length = random.random_range(1..1 << length_bits);
                }
                let claim = Claim { length: *length, hash: [random.random_range(0..2); 32] };
                random.random_bool(claim_shares[phase]).then_some(claim)
            });
            let [is_stopped, is_sealed, is_explicit] = [(); 3].map(|()| random.random_bool(flag_share));
            LogClaims { log, claims, is_stopped, is_sealed, is_explicit }
        });
        let logs = Vec::from_iter(logs);
        let sections = vec![SectionDraft { quorum_set: &quorum_sets[random.random_range(0..3)], logs }];
        let extensions = match random.random_bool(0.2) {
            true => Extensions::default().with_field(100, &7_u8).unwrap(),
            false => Extensions::default(),
        };
        let scope = Scope::BOTH[random.random_range(0..2)];
        let draft = StatementDraft { signer, scope, counter: random.random(), extensions, sections };
        Statement::sign(FOUNDING.get_directory(), &derive_key("charger", 0), &draft)
    };
    ChargerId::range(0..count).map(generate_statement).collect()
}

fn encode_flight(
    references: &[Arc<Statement>],
    flight: &[Arc<Statement>],
    mut recorder: FlightRecorder,
) -> Vec<Vec<u8>> {
    let mut encoder = DictionaryEncoder::new(references.to_vec());
    let encode_statement = |statement: &Arc<Statement>| {
        let coding = encoder.encode_statement(statement).unwrap();
        recorder.record_coding(statement, &coding);
        recorder.record_references(encoder.confirm_statement(statement));
        coding
    };
    flight.iter().map(encode_statement).collect()
}

fn find_statement(held: &[Arc<Statement>], signer: ChargerId, scope: Scope) -> Option<Arc<Statement>> {
    held.iter().find(|statement| (statement.signer, statement.scope) == (signer, scope)).cloned()
}

fn decode_coding(
    decoder: &mut FlightDecoder,
    coding: &[u8],
    held: &[Arc<Statement>],
) -> Result<Option<Vec<u8>>, DecodeError> {
    let statement = decoder.decode_statement(coding, &|signer, scope| find_statement(held, signer, scope))?;
    Ok(statement.map(|statement| statement.as_bytes().to_vec()))
}

/// A fifth of the codings are not sent. The first flight exceeds the 1,024 statements that the ends keep.
#[test]
fn flights_rebuild_the_signed_bytes() {
    for seed in 0..30 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let statements = generate_statements(&mut random, if seed == 0 { 1_500 } else { 100 }, 2 + seed as u32);
        let (held, flight) = statements.split_at(random.random_range(0..40));
        let (mut encoder, mut decoder) = (DictionaryEncoder::new(held.to_vec()), FlightDecoder::default());
        for statement in flight {
            let coding = encoder.encode_statement(statement).unwrap();
            if random.random_bool(0.8) {
                encoder.confirm_statement(statement);
                let expected = Ok(Some(statement.as_bytes().to_vec()));
                assert_eq!(decode_coding(&mut decoder, &coding, held), expected, "seed={seed}");
            }
        }
    }
}

#[test]
fn flight_with_a_missing_or_different_reference_is_skipped_and_the_next_one_decodes() {
    let statements = generate_statements(&mut ChaCha8Rng::seed_from_u64(1), 12, 8);
    let (references, flight) = statements.split_at(6);
    let draft = StatementDraft { signer: references[0].signer, scope: references[0].scope, ..Default::default() };
    let replacement = Statement::sign(FOUNDING.get_directory(), &derive_key("charger", 0), &draft);
    for held in [references[1..].to_vec(), [&[replacement], &references[1..]].concat()] {
        let mut decoder = FlightDecoder::default();
        for first_index in [1, 0, 1] {
            let codings = encode_flight(&references[first_index..], flight, FlightRecorder::default());
            for (coding, statement) in codings.iter().zip(flight) {
                let expected = (first_index == 1).then(|| statement.as_bytes().to_vec());
                assert_eq!(decode_coding(&mut decoder, coding, &held), Ok(expected));
            }
        }
    }
}

/// In some runs the receiver lacks a reference, or one coding is dropped, repeated or changed.
#[test]
fn memoized_flights_decode_like_unknown_ones() {
    let statements = generate_statements(&mut ChaCha8Rng::seed_from_u64(2), 16, 6);
    let (mut hit_count, mut skipped_count) = (0, 0);
    for seed in 0..300 {
        let directory = FOUNDING.get_directory().clone().with_cache(Default::default());
        let (mut random, mut codings) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for _ in 0..3 {
            let recorder =
                if random.random_bool(0.8) { FlightRecorder::new(&directory, 0) } else { FlightRecorder::default() };
            let flight = encode_flight(&statements[random.random_range(0..4)..8], &statements[8..], recorder);
            codings.extend(flight.into_iter().take(random.random_range(1..=8)));
        }
        let index = random.random_range(0..codings.len());
        let offset = random.random_range(0..codings[index].len());
        match seed % 6 {
            0 => _ = codings.remove(index),
            1 => codings.insert(index, codings[index].clone()),
            2 => codings[index][offset] ^= 1,
            _ => {}
        }
        let held = &statements[random.random_range(0..2)..8];
        let (mut batch, mut decoder) = (StatementBatch::default(), FlightDecoder::default());
        for coding in &codings {
            let result = batch.push_coding(coding, &directory, &|signer, scope| find_statement(held, signer, scope));
            let (result, expected) =
                (result.map(|()| batch.take_encodings().pop()), decode_coding(&mut decoder, coding, held));
            hit_count += u32::from(matches!(result, Ok(Some(ReceivedStatement::Shared(_)))));
            skipped_count += u32::from(expected == Ok(None));
            assert_eq!(result.map(|it| it.map(|statement| statement.as_bytes().to_vec())), expected, "seed={seed}");
            if expected.is_err() {
                break;
            }
        }
    }
    assert!(hit_count > 500 && skipped_count > 100, "hit_count={hit_count} skipped_count={skipped_count}");
}

#[test]
fn decoder_survives_corrupt_codings() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let statements = generate_statements(&mut random, 24, 10);
    let (held, flight) = statements.split_at(16);
    let (codings, mut rejected_count) = (encode_flight(held, flight, FlightRecorder::default()), 0);
    for _ in 0..2_000 {
        let mut decoder = FlightDecoder::default();
        for mut coding in codings.iter().cloned() {
            let (index, byte_count) = (random.random_range(1..coding.len()), random.random_range(0..12));
            let byte = [0, 0xff, random.random()][random.random_range(0..3)];
            coding.iter_mut().skip(index).take(byte_count).for_each(|corrupted| *corrupted = byte);
            match decode_coding(&mut decoder, &coding, held) {
                Ok(bytes) => assert!(bytes.map_or(0, |bytes| bytes.len()) <= 32 * coding.len() + 64),
                Err(_) => rejected_count += 1,
            }
        }
    }
    assert!(rejected_count > 1_000, "rejected_count={rejected_count}");
}

#[test]
fn references_of_a_contact_and_expansion_are_bounded() {
    let held = generate_statements(&mut ChaCha8Rng::seed_from_u64(4), MAX_FLIGHT_REFERENCE_COUNT as u32, 4);
    let (quorum_set, claims) = (&QuorumSet::new_flat(1, [ChargerId(0)]), &[[None; 2]; 8_000]);
    let draft = UniformDraft { signer: ChargerId(0), counter: 1, quorum_set, claims, explicit_logs: &[] };
    let flight = vec![FOUNDING.sign_statement(&draft); 2];
    let (codings, mut decoder) = (encode_flight(&held, &flight, FlightRecorder::default()), FlightDecoder::default());
    for coding in [&codings[0], &codings[1], &codings[0]] {
        assert_eq!(decode_coding(&mut decoder, coding, &held), Ok(Some(flight[0].as_bytes().to_vec())));
    }
    let error = decode_coding(&mut decoder, &codings[1][..codings[1].len() / 2], &held).unwrap_err();
    assert!(matches!(error, DecodeError::OutOfRange { field: "statement_bytes", .. }), "{error}");
    let error = decode_coding(&mut decoder, &codings[0], &held).unwrap_err();
    assert_eq!(error, DecodeError::OutOfRange { field: "contact_reference_count", value: 384 });
}

/// Returns statements on 500 logs, whose lengths take over 1,000 B without a reference. Signers `n` and `n + 10` have
/// the same lengths.
fn sign_statements(signers: Range<u32>, counter: u32) -> Vec<Arc<Statement>> {
    let sign_statement = |signer: ChargerId| {
        let mut random = ChaCha8Rng::seed_from_u64((signer.0 % 10).into());
        let claims = [(); 500].map(|()| [Some(Claim { length: random.random_range(1..1 << 20), hash: [1; 32] })]);
        let quorum_set = &QuorumSet::new_flat(3, ChargerId::range(0..4));
        FOUNDING.sign_statement(&UniformDraft { signer, counter, quorum_set, claims: &claims, explicit_logs: &[] })
    };
    ChargerId::range(signers).map(sign_statement).collect()
}

#[test]
fn only_wire_version_5_in_a_short_window_gets_the_dictionary_coding() {
    let (network, statements) = (FOUNDING.get_directory().get_network(), sign_statements(0..11, 1));
    for newest in 3..=5 {
        for window_bytes in [SHORT_WINDOW_BYTES, DEFAULT_WINDOW_BYTES] {
            let mut sending = Link::initiate(network, window_bytes).unwrap();
            let greeting = WireVersions { oldest: 3, newest }.into();
            let mut receiving = Link::respond_with(greeting, network, window_bytes).unwrap();
            receiving.push(&sending.take_output()).unwrap();
            sending.push(&receiving.take_output()).unwrap();
            let queue = StatementQueue::new(vec![(0, &statements[10])], usize::MAX);
            queue.with_references(Some(vec![(0, &statements[0])])).send_rest(&mut Sender::new(&mut sending, 0));
            receiving.push(&sending.take_output()).unwrap();
            let Ok(Some(Message::CodedStatement(coding))) = receiving.receive_coded() else { panic!("no coding") };
            let is_decodable = cowbridge_protocol::StatementDecoder::default().decode_statement(&coding).is_ok();
            let expects_dictionary = newest == 5 && window_bytes == SHORT_WINDOW_BYTES;
            assert_eq!(is_decodable, !expects_dictionary, "newest={newest} window_bytes={window_bytes}");
        }
    }
}

/// Runs a contact in which a scripted phone uploads `messages`, and requests the signers below 20.
fn upload_messages(cooperative: &mut Cooperative, charger: ChargerId, messages: impl IntoIterator<Item = Message>) {
    let charger = &mut cooperative.machines[charger].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    let statements = ChargerId::range(0..20).map(StatementPosition::request_signer).collect();
    let summary = Message::Summary(Summary { statements, ..Summary::default() }.encode(Some(&Summary::default())));
    phone.exchange(charger, &Vec::from_iter(messages.into_iter().chain([summary]))).unwrap();
}

fn upload_statements(cooperative: &mut Cooperative, charger: ChargerId, statements: &[Arc<Statement>]) {
    upload_messages(cooperative, charger, None);
    upload_messages(cooperative, charger, statements.iter().map(|it| Message::Statement(it.as_bytes().to_vec())));
}

fn count_held_statements(cooperative: &Cooperative, charger: ChargerId, statements: &[Arc<Statement>]) -> usize {
    let cache = cooperative.machines[charger].get_node().get_statements();
    let is_held = |statement: &&Arc<Statement>| cache.list_statements().any(|it| it.as_bytes() == statement.as_bytes());
    statements.iter().filter(is_held).count()
}

#[test]
fn downloads_and_uploads_refer_to_the_statements_of_both_ends() {
    let (old, new, chargers) = (sign_statements(0..4, 1), sign_statements(10..14, 1), [22, 23].map(ChargerId));
    // Returns the bytes of the contacts that take `new` from the first charger to the second.
    let count_contact_bytes = |window_bytes| {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let mut phone = FOUNDING.create_phone(DriverId(10), &MemoryDisk::new());
        let mut visit_charger = |cooperative: &mut Cooperative, charger: ChargerId| {
            let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
            let exchange = run_contact(&mut phone, &mut cooperative.machines[charger].charger, plug_in, usize::MAX);
            assert!(exchange.error.is_none() && exchange.outcome.is_synced, "{exchange:?}");
            exchange.byte_count
        };
        for charger in chargers {
            upload_statements(&mut cooperative, charger, &old);
            old.iter().for_each(|_| _ = visit_charger(&mut cooperative, charger));
        }
        upload_statements(&mut cooperative, chargers[0], &new);
        // A short window carries one such large statement per contact.
        let byte_counts =
            chargers.map(|charger| new.iter().map(|_| visit_charger(&mut cooperative, charger)).sum::<usize>());
        assert_eq!(count_held_statements(&cooperative, chargers[1], &new), new.len(), "window_bytes={window_bytes}");
        byte_counts
    };
    let short = count_contact_bytes(SHORT_WINDOW_BYTES);
    for long in [1_400_000, DEFAULT_WINDOW_BYTES].map(count_contact_bytes) {
        assert!(short.iter().zip(long).all(|(short, long)| short + 1_000 * new.len() < long), "{short:?} {long:?}");
    }
}

/// Another contact has replaced a reference since the summary, or the phone lies about it.
#[test]
fn charger_skips_an_upload_with_an_outdated_reference_and_takes_the_rest_of_the_contact() {
    let (mut cooperative, charger) = (Cooperative::new(&FOUNDING), ChargerId(23));
    let ([outdated, current], new) = ([1, 2].map(|counter| sign_statements(0..2, counter)), sign_statements(10..14, 1));
    upload_statements(&mut cooperative, charger, &current);
    let flights = [(&outdated, &new[..2]), (&current, &new[2..])];
    let codings = flights.map(|(references, flight)| encode_flight(references, flight, FlightRecorder::default()));
    upload_messages(&mut cooperative, charger, codings.concat().into_iter().map(Message::CodedStatement));
    assert_eq!(flights.map(|(_, flight)| count_held_statements(&cooperative, charger, flight)), [0, 2]);
    assert_eq!(cooperative.machines[charger].get_node().get_status().convicted, []);
}
