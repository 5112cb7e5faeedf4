//! Seeded properties of statements that are coded against each other.

use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Founding, derive_key};
use cowbridge_protocol::{Claim, DecodeError, Statement, StatementDecoder, StatementDraft, StatementEncoder};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// `lengths` holds the voted and the accepted length of each log.
fn sign_statement(validator_count: u32, lengths: &[[u32; 2]], singles: &[(u32, bool)]) -> Arc<Statement> {
    let claims = Vec::from_iter(lengths.iter().map(|pair| pair.map(|length| Some(Claim { length, hash: [1; 32] }))));
    let quorum_set = &QuorumSet::new_flat(1, 0..validator_count);
    let draft = StatementDraft { signer: 1, counter: 500, quorum_set, claims: &claims, singles };
    Statement::sign(Founding::get_default().get_directory(), &derive_key("charger", 1), &draft)
}

fn encode_statement(encoder: &mut StatementEncoder, statement: &Statement) -> Option<Vec<u8>> {
    let mut sent = None;
    encoder.send_statement(statement, |coding| sent.replace(coding).is_none());
    sent
}

/// Flights are longer than the reach of a reference, skip statements, and share one decoder.
#[test]
fn flights_rebuild_the_signed_bytes() {
    for seed in 0..20 {
        let (mut random, mut decoder) = (ChaCha8Rng::seed_from_u64(seed), StatementDecoder::default());
        let mut history = vec![Vec::<[u32; 2]>::new()];
        for _ in 0..2 {
            let mut encoder = StatementEncoder::default();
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
                let singles = (0..lengths.len() as u32).filter(|_| random.random_bool(0.02)).map(|log| (log, true));
                let singles = Vec::from_iter(singles);
                let statement = sign_statement(random.random_range(1..3), &lengths, &singles);
                let is_sent = random.random_bool(0.8);
                let result = encoder.send_statement(&statement, |coding| {
                    assert!(coding.len() >= StatementEncoder::count_copied_bytes(&statement), "seed={seed}");
                    if is_sent {
                        assert_eq!(decoder.decode_statement(&coding).unwrap(), statement.as_bytes(), "seed={seed}");
                    }
                    is_sent
                });
                assert_eq!(result, Some(is_sent), "seed={seed}");
                history.push(lengths);
            }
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
    let codings = [&first, &unrelated, &first].map(|statement| encode_statement(&mut encoder, statement).unwrap());
    assert!(codings[2].len() < StatementEncoder::count_copied_bytes(&first) + 16, "{}", codings[2].len());
    let error = StatementDecoder::default().decode_statement(&codings[2]).unwrap_err();
    assert_eq!(error, DecodeError::OutOfRange { field: "reference", value: 4 });
}

#[test]
fn expansion_is_bounded_at_both_ends() {
    let mut encoder = StatementEncoder::default();
    assert_eq!(encode_statement(&mut encoder, &sign_statement(1, &[[0; 2]; 8_192], &[])), None);

    // The header, an empty quorum set and trailer, 8,192 logs, and two frontiers of zeros.
    let coding = [&[0; 20][..], &[0x80, 0x40], &[0; 130]].concat();
    let error = StatementDecoder::default().decode_statement(&coding).unwrap_err();
    assert!(matches!(error, DecodeError::OutOfRange { field: "statement_bytes", .. }), "{error}");
}

#[test]
fn length_with_a_padded_varint_is_rejected() {
    let mut bytes = sign_statement(1, &[[0, 77]], &[]).as_bytes().to_vec();
    // The lead, the single count, one digest and the signature follow the accepted length.
    let offset = bytes.len() - (1 + 1 + 1 + 16 + 64);
    assert_eq!(Vec::from_iter(bytes.splice(offset..=offset, [77 | 0x80, 0])), [77]);
    let error = Statement::decode(&bytes).unwrap_err();
    assert_eq!(error, DecodeError::OutOfRange { field: "padded_varint_count", value: 1 });
}
