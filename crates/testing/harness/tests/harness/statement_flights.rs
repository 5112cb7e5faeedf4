//! Seeded properties of statements that are coded against each other.

use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Founding, UniformDraft, derive_key};
use cowbridge_protocol::{
    ChargerId, Claim, DecodeError, FlightRecorder, LogClaims, ReceivedStatement, SectionDraft, Statement,
    StatementBatch, StatementDecoder, StatementDraft, StatementEncoder, VotePhase,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// `lengths` holds the voted and the accepted length of each log.
fn sign_statement(validator_count: u32, lengths: &[[u32; 2]], explicit_logs: &[(ChargerId, bool)]) -> Arc<Statement> {
    let claims = Vec::from_iter(lengths.iter().map(|pair| pair.map(|length| Some(Claim { length, hash: [1; 32] }))));
    let quorum_set = &QuorumSet::new_flat(1, ChargerId::range(0..validator_count));
    let draft = UniformDraft { signer: ChargerId(1), counter: 500, quorum_set, claims: &claims, explicit_logs };
    Founding::get_default().sign_statement(&draft)
}

/// Flights are longer than the reach of a reference and share one decoder.
#[test]
fn flights_rebuild_the_signed_bytes() {
    for seed in 0..20 {
        let (mut random, mut decoder) = (ChaCha8Rng::seed_from_u64(seed), StatementDecoder::default());
        let mut history = vec![Vec::<[u32; 2]>::new()];
        for _ in 0..2 {
            let mut flight = Vec::new();
            for _ in 0..100 {
                let mut lengths = history[random.random_range(0..history.len())].clone();
                if random.random_bool(0.3) {
                    lengths.resize(random.random_range(0..150), [0; 2]);
                }
                let (change_share, max_distance) = (random.random::<f64>().powi(3), 1 << random.random_range(0..30));
                let distances = [0..=max_distance, -max_distance..=0, -max_distance..=max_distance];
                for length in lengths.as_flattened_mut() {
                    if random.random_bool(change_share) {
                        let distance = random.random_range(distances[history.len() % 3].clone());
                        *length = length.saturating_add_signed(distance).min((1 << 30) - 1);
                    }
                }
                let explicit_logs =
                    (0..lengths.len() as u32).filter(|_| random.random_bool(0.02)).map(|log| (log, true));
                let explicit_logs = Vec::from_iter(explicit_logs.map(|(log, is_stopped)| (ChargerId(log), is_stopped)));
                flight.push(sign_statement(random.random_range(1..=1 + seed as u32), &lengths, &explicit_logs));
                history.push(lengths);
            }
            let mut encoder = StatementEncoder::default();
            for statement in &flight {
                let coding = encoder.encode_with_density(statement, random.random_bool(0.8)).unwrap();
                assert_eq!(decoder.decode_statement(&coding).unwrap(), statement.as_bytes(), "seed={seed}");
            }
        }
    }
}

#[test]
fn flights_keep_every_phase_and_flag() {
    let (mut random, quorum_set) = (ChaCha8Rng::seed_from_u64(0), &QuorumSet::new_flat(3, ChargerId::range(0..4)));
    let directory = Founding::get_default().get_directory();
    let generate_statement = |counter| {
        let claim_shares = VotePhase::ALL.map(|_| [0.0, 0.05, 0.9][random.random_range(0..3)]);
        let logs = Vec::from_iter(ChargerId::range(0..[1, 64, 70][random.random_range(0..3)]).map(|log| {
            let claims = claim_shares.map(|share| {
                random
                    .random_bool(share)
                    .then(|| Claim { length: random.random_range(1..9), hash: [random.random(); 32] })
            });
            let [is_stopped, is_sealed, is_explicit] = random.random();
            LogClaims { log, claims, is_stopped, is_sealed, is_explicit }
        }));
        let sections = vec![SectionDraft { quorum_set, logs: logs.clone() }];
        let draft = StatementDraft { counter, sections, ..StatementDraft::default() };
        (Statement::sign(directory, &derive_key("charger", 0), &draft), logs)
    };
    let flight = Vec::from_iter((0..200).map(generate_statement));
    let (mut encoder, mut decoder) = (StatementEncoder::default(), StatementDecoder::default());
    for (statement, logs) in &flight {
        let bytes =
            decoder.decode_statement(&encoder.encode_with_density(statement, random.random()).unwrap()).unwrap();
        let decoded = Statement::decode(&bytes).unwrap();
        assert_eq!(bytes, statement.as_bytes());
        for &LogClaims { log, claims, is_stopped, is_sealed, is_explicit } in logs {
            let accepted_length = claims[VotePhase::Accepted as usize].map_or(0, |claim| claim.length);
            let expected_claims = VotePhase::ALL.map(|phase| {
                claims[phase as usize].filter(|claim| phase == VotePhase::Accepted || claim.length > accepted_length)
            });
            let expected_lengths = expected_claims.map(|claim| claim.map_or(0, |claim| claim.length));
            assert_eq!(VotePhase::ALL.map(|phase| decoded.get_length(log, phase)), expected_lengths);
            assert_eq!(
                decoded.find_explicit_claim(log).map(|explicit| explicit.claims),
                is_explicit.then_some(expected_claims)
            );
            assert_eq!((decoded.has_stopped(log), decoded.has_sealed(log)), (is_stopped, is_sealed));
        }
    }
}

#[test]
fn similar_statement_earlier_in_the_flight_is_the_reference() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let [first, unrelated] = [(); 2].map(|()| {
        let lengths = Vec::from_iter((0..320).map(|_| random.random_range(0..100_000)).map(|end| [end + 200, end]));
        sign_statement(40, &lengths, &[])
    });
    let mut encoder = StatementEncoder::default();
    let codings = [&first, &unrelated, &first].map(|statement| encoder.encode_statement(statement).unwrap());
    // The signature, the salt, and two digests for each of the six sections.
    assert!(codings[2].len() < 64 + 16 + 6 * 32 + 32, "{}", codings[2].len());
    let error = StatementDecoder::default().decode_statement(&codings[2]).unwrap_err();
    assert_eq!(error, DecodeError::OutOfRange { field: "reference", value: 6 });
}

/// Each of three flights is memoized or not, and ends early. In half of the runs, one coding is dropped, repeated or
/// changed.
#[test]
fn memoized_flights_decode_like_unknown_ones() {
    let statements = sign_growing_statements(&mut ChaCha8Rng::seed_from_u64(1));
    let (mut hit_count, mut miss_after_hit_count) = (0, 0);
    for seed in 0..200 {
        let directory = Founding::get_default().get_directory().clone().with_cache(Default::default());
        let (mut random, mut codings) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for _ in 0..3 {
            let mut encoder = StatementEncoder::default();
            let mut recorder =
                if random.random_bool(0.8) { FlightRecorder::new(&directory, 0) } else { FlightRecorder::default() };
            let sent_count = random.random_range(1..=8);
            for index in 0..8 {
                // Flights often share their first coding, and differ later.
                let statement = &statements[2 * index + random.random_range(0..2)];
                let coding = encoder.encode_with_density(statement, true).unwrap();
                recorder.record_coding(statement, &coding);
                codings.extend((index < sent_count).then_some(coding));
            }
        }
        let index = random.random_range(0..codings.len());
        let offset = random.random_range(0..codings[index].len());
        match seed % 6 {
            0 => _ = codings.remove(index),
            1 => codings.insert(index, codings[index].clone()),
            2 => codings[index][offset] ^= 1,
            _ => {}
        }
        let (mut batch, mut decoder, mut was_hit) = (StatementBatch::default(), StatementDecoder::default(), false);
        for coding in &codings {
            let result = batch.push_coding(coding, &directory, &|_, _| None).map(|()| batch.take_encodings().remove(0));
            let (is_hit, expected) =
                (matches!(result, Ok(ReceivedStatement::Shared(_))), decoder.decode_statement(coding));
            assert_eq!(result.map(|statement| statement.as_bytes().to_vec()), expected, "seed={seed}");
            hit_count += u32::from(is_hit);
            miss_after_hit_count += u32::from(std::mem::replace(&mut was_hit, is_hit) && !is_hit);
            if expected.is_err() {
                break;
            }
        }
    }
    assert!(
        hit_count > 500 && miss_after_hit_count > 50,
        "hit_count={hit_count} miss_after_hit_count={miss_after_hit_count}"
    );
}

/// Returns 20 statements on 40 logs that grow at rates from 1 to 400 entries per statement.
fn sign_growing_statements(random: &mut ChaCha8Rng) -> Vec<Arc<Statement>> {
    let mut lengths = [[0; 2]; 40];
    let sign_next_statement = |_| {
        for (log, [echoed, accepted]) in ChargerId::enumerate(&mut lengths) {
            (*accepted, *echoed) = (*echoed, *echoed + random.random_range(0..=2 + log.0 * log.0 * log.0 / 75));
        }
        sign_statement(4, &lengths, &[])
    };
    (0..20).map(sign_next_statement).collect()
}

fn encode_flight(flight: &[Arc<Statement>], is_dense: bool) -> Vec<Vec<u8>> {
    let mut encoder = StatementEncoder::default();
    flight.iter().map(|statement| encoder.encode_with_density(statement, is_dense).unwrap()).collect()
}

#[test]
fn dense_coding_is_shorter_and_extreme_lengths_do_not_inflate_later_statements() {
    let mut flight = sign_growing_statements(&mut ChaCha8Rng::seed_from_u64(2));
    let count_bytes = |flight: &[_], is_dense| encode_flight(flight, is_dense)[1..].concat().len();
    assert!(count_bytes(&flight, true) < count_bytes(&flight, false) * 19 / 20);
    flight[0] = sign_statement(4, &Vec::from_iter((0..40).map(|log| [(log % 2) << 29; 2])), &[]);
    assert!(count_bytes(&flight, true) <= count_bytes(&flight, false));
}

#[test]
fn decoder_survives_corrupt_dense_codings() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let (flight, mut rejected_count) = (encode_flight(&sign_growing_statements(&mut random), true), 0);
    for _ in 0..5_000 {
        let mut decoder = StatementDecoder::default();
        for mut coding in flight.iter().take(4).cloned() {
            let index = random.random_range(coding.len() - 70..coding.len());
            let (byte_count, byte) =
                (random.random_range(0..12), [0, 0xff, random.random()][random.random_range(0..3)]);
            coding.iter_mut().skip(index).take(byte_count).for_each(|corrupted| *corrupted = byte);
            match decoder.decode_statement(&coding) {
                Ok(bytes) => assert!(bytes.len() <= 32 * coding.len() + 64, "byte_count={}", bytes.len()),
                Err(_) => rejected_count += 1,
            }
        }
    }
    assert!(rejected_count > 1_000, "rejected_count={rejected_count}");
}

#[test]
fn expansion_is_bounded_at_both_ends() {
    let (statement, mut decoder) = (sign_statement(1, &[[0; 2]; 8_000], &[]), StatementDecoder::default());
    let mut encoder = StatementEncoder::default();
    let codings = [(); 2].map(|()| encoder.encode_statement(&statement).unwrap());
    assert!(codings.iter().all(|coding| decoder.decode_statement(coding).unwrap() == statement.as_bytes()));
    let error = decoder.decode_statement(&codings[1][..codings[1].len() / 2]).unwrap_err();
    assert!(matches!(error, DecodeError::OutOfRange { field: "statement_bytes", .. }), "{error}");
}

/// A relay would rebuild other bytes, and the invalid signature would end an honest phone's next contact.
#[test]
fn rejects_a_mask_with_a_padded_encoding() {
    let mut bytes = sign_statement(1, &[[0; 2]], &[]).as_bytes().to_vec();
    bytes.insert(bytes.len() - 65, 0x80);
    assert_eq!(Statement::decode(&bytes).unwrap_err(), DecodeError::OutOfRange { field: "mask_bytes", value: 2 });
}

#[test]
fn section_header_survives_any_history() {
    let statements =
        Vec::from_iter((1..300).chain(1..300).map(|count| sign_statement(count, &[[2, 1]], &[(ChargerId(0), true)])));
    let (mut encoder, mut decoder) = (StatementEncoder::default(), StatementDecoder::default());
    for statement in &statements {
        assert_eq!(
            decoder.decode_statement(&encoder.encode_statement(statement).unwrap()).unwrap(),
            statement.as_bytes()
        );
    }
}
