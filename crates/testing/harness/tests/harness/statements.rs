//! Seeded properties of statements and summaries.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Founding, UniformDraft};
use cowbridge_protocol::{ChargerId, Claim, Scope, Statement, VerifyError, VotePhase};
use cowbridge_sync::{LogPosition, StatementPosition, Summary};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn generate_length(random: &mut ChaCha8Rng) -> u32 {
    let bit_count = random.random_range(0..28);
    random.random_range(0..1 << bit_count)
}

#[test]
fn statement_opens_to_exactly_the_claims_that_were_signed() {
    let directory = Founding::get_default().get_directory();
    let quorum_set = &QuorumSet {
        inner_sets: vec![QuorumSet::new_flat(2, [9, 3, 700].map(ChargerId))],
        ..QuorumSet::new_flat(2, ChargerId::range(0..2))
    };
    for seed in 0..60 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let log_count = random.random_range(0..100);
        let mut generate_claims = |_| {
            let (accepted, lead) = (generate_length(&mut random), generate_length(&mut random));
            let lengths = [if lead == 0 { 0 } else { accepted + lead }, accepted];
            lengths.map(|length| (length > 0).then(|| Claim { length, hash: random.random() }))
        };
        let claims = Vec::from_iter((0..log_count).map(&mut generate_claims));
        let explicit_logs = Vec::from_iter(
            (0..log_count).filter(|_| random.random_bool(0.1)).map(|log| (ChargerId(log), log % 2 == 0)),
        );
        let draft = UniformDraft {
            signer: ChargerId(1),
            counter: random.random(),
            quorum_set,
            claims: &claims,
            explicit_logs: &explicit_logs,
        };
        let mut bytes = Founding::get_default().sign_statement(&draft).as_bytes().to_vec();
        let statement = Statement::verify(directory, &bytes).unwrap();
        assert_eq!((statement.signer, statement.counter), (ChargerId(1), draft.counter));
        assert!(statement.list_sections().all(|section| section.decode_quorum_set().as_ref() == Ok(quorum_set)));
        assert!(
            statement
                .list_explicit_claims()
                .iter()
                .map(|explicit| (explicit.log, statement.has_stopped(explicit.log)))
                .eq(explicit_logs)
        );
        for (log, phase) in ChargerId::range(0..log_count).flat_map(|log| VotePhase::ALL.map(|phase| (log, phase))) {
            let is_digested = |log: &ChargerId| statement.find_explicit_claim(*log).is_none();
            let group = statement.find_section(log).unwrap().0.list_logs();
            let get_claim = |log: ChargerId| *claims[log].get(phase as usize)?;
            let mut opening = Vec::from_iter(group.filter(is_digested).filter_map(get_claim).map(|claim| claim.hash));
            assert_eq!(statement.open_claim(log, phase, &opening), get_claim(log), "seed={seed}, log={log}");
            if is_digested(&log) && !opening.is_empty() {
                let index = random.random_range(0..opening.len());
                opening[index][0] ^= 1;
                assert_eq!(statement.open_claim(log, phase, &opening), None, "seed={seed}, log={log}");
            }
        }
        let index = random.random_range(0..bytes.len());
        bytes[index] ^= 1;
        let error = Statement::verify(directory, &bytes).err();
        assert_eq!(error, Some(VerifyError::Signature("statement")), "seed={seed}");
    }
}

#[test]
fn summaries_keep_lengths_and_record_sets() {
    for seed in 0..100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let log_count = random.random_range(0..80);
        let mut generate_summary = |is_phone: bool| {
            let mut summary = Summary::default();
            for log in 0..log_count {
                let (end, is_closed) = (generate_length(&mut random), !is_phone && random.random());
                let start = if is_phone { end.saturating_sub(generate_length(&mut random)) } else { 0 };
                let requests_authorizations = !is_phone && log % 3 == 0;
                let claimed_length = if is_phone || log % 3 == 1 { 0 } else { end + 1 + generate_length(&mut random) };
                let authorized_end = if log % 3 == 0 { generate_length(&mut random) } else { 0 };
                let fingerprint = random.random();
                summary.logs.push(LogPosition {
                    is_skipped: false,
                    start,
                    end,
                    fingerprint,
                    is_closed,
                    requests_authorizations,
                    claimed_length,
                    authorized_end,
                });
                let (scope, counter) = (Scope::BOTH[log as usize % 2], generate_length(&mut random));
                let (fingerprint, interest_age_hours) =
                    (fingerprint * u8::from(counter > 0), random.random_range(0..3));
                summary.statements.push(StatementPosition {
                    signer: ChargerId(log / 2 * 7),
                    scope,
                    counter,
                    fingerprint,
                    interest_age_hours,
                });
                summary.records.insert(end.into()..(end + random.random_range(1..9)).into());
            }
            summary
        };
        let (charger, phone) = (generate_summary(false), generate_summary(true));
        for (summary, reference) in [(&charger, None), (&phone, Some(&charger))] {
            let decoded = Summary::decode(*summary.encode(reference), reference).unwrap();
            assert_eq!(decoded.statements, summary.statements, "seed={seed}");
            assert_eq!((&decoded.logs, &decoded.records), (&summary.logs, &summary.records), "seed={seed}");
        }
    }
}

#[test]
fn batch_gives_each_statement_its_own_verdict() {
    let (founding, quorum_set) = (Founding::get_default(), &QuorumSet::new_flat(3, ChargerId::range(0..4)));
    let sign_statement = |signer| {
        let draft = UniformDraft::<2> { signer, counter: 7, quorum_set, claims: &[], explicit_logs: &[] };
        founding.sign_statement(&draft).as_bytes().to_vec()
    };
    // A shared cache would vouch for the valid statements.
    let directory = cowbridge_protocol::Directory::new(founding.get_directory().get_roster().clone());
    for forged_mask in 0..16 {
        let is_forged = |index: usize| forged_mask >> index & 1 == 1;
        let mut encodings = Vec::from_iter(ChargerId::range(0..4).map(sign_statement));
        // The second byte is the counter.
        (0..4).filter(|&index| is_forged(index)).for_each(|index| encodings[index][1] ^= 1);
        encodings.insert(0, Vec::new());
        let encodings = Vec::from_iter(encodings.into_iter().map(cowbridge_protocol::ReceivedStatement::Bytes));
        let verdicts = Statement::verify_all(&directory, &encodings).map(|result| result.is_err());
        assert!(verdicts.eq([true].into_iter().chain((0..4).map(is_forged))), "forged_mask={forged_mask}");
    }
}
