use cowbridge_protocol::codec::encode;

use super::*;
use crate::{Listing, LogSet, RecordSet, Summary};

struct Random(blake3::OutputReader);

impl Random {
    fn new(seed: u32) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    fn draw_below(&mut self, count: u32) -> u32 {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        u32::from_le_bytes(bytes) % count
    }

    /// Returns 0, `likely`, or a number of any bit length up to `maximum`.
    fn draw_number(&mut self, likely: u32, maximum: u32) -> u32 {
        let other = (maximum - self.draw_below(maximum.max(1))) >> self.draw_below(u32::BITS);
        [0, likely, likely, maximum, other, other][self.draw_below(6) as usize].min(maximum)
    }
}

/// Returns a summary whose fields are often those of `other`.
fn generate_summary(random: &mut Random, other: &Summary, log_count: u32) -> Summary {
    let mut summary = Summary::default();
    for log in ChargerId::range(0..log_count) {
        let likely = other.get_log(log);
        let end = random.draw_number(likely.end, MAX_LOG_LENGTH);
        summary.logs.push(LogPosition {
            start: random.draw_number(0, end),
            end,
            fingerprint: random.draw_number(likely.fingerprint.into(), u8::MAX.into()) as u8,
            is_closed: random.draw_below(4) == 0,
            is_skipped: false,
            requests_authorizations: random.draw_below(2) == 0,
            claimed_length: random.draw_number(end, u32::MAX),
            authorized_end: random.draw_number(end, u32::MAX),
        });
        if random.draw_below(2) == 0 {
            let (log, start) = (ChargerId(random.draw_number(log.0, u32::MAX)), random.draw_number(end, u32::MAX));
            let entry_count = random.draw_number(likely.end.saturating_sub(start), u32::MAX);
            summary.entry_requests.push(EntryRequest { log, start, entry_count });
        }
        if random.draw_below(2) == 0 {
            let (signer, scope) = unpack_key(log.0);
            let likely = prepare_signer_search(&other.statements)(log.0).unwrap_or_default();
            summary.statements.push(StatementPosition {
                signer,
                scope,
                counter: random.draw_number(likely.counter, u32::MAX),
                fingerprint: random.draw_number(likely.fingerprint.into(), u8::MAX.into()) as u8,
                interest_age_hours: random.draw_number(likely.interest_age_hours.into(), u16::MAX.into()) as u16,
            });
        }
        for records in [&mut summary.records, &mut summary.needed_records] {
            let start = u64::from(random.draw_number(log.0 * 3, u32::MAX)) << (random.draw_below(3) * 16);
            records.insert(start..start.saturating_add(1 << random.draw_number(0, 40)));
        }
    }
    summary
}

type Lists = (Vec<LogPosition>, Vec<StatementPosition>, Vec<EntryRequest>, [RecordSet; 2]);

fn extract_lists(summary: Summary) -> Lists {
    (summary.logs, summary.statements, summary.entry_requests, [summary.records, summary.needed_records])
}

/// Returns the lists that the phone and then the charger receive. The phone drops the signers from `signer_count` on.
fn exchange_summaries(mut charger: Summary, phone: &Summary, is_dense: bool, signer_count: u32) -> [Lists; 2] {
    charger.is_dense = is_dense;
    let received = Summary::decode(*charger.encode(None), None).unwrap();
    assert_eq!(received.is_dense, is_dense);
    let mut reference = received.clone();
    reference.statements.retain(|position| position.signer.0 < signer_count);
    if let Some(listing) = &charger.listing {
        reference.logs = vec![LogPosition { end: 77, ..LogPosition::default() }; charger.logs.len()];
        listing.logs.list_logs().iter().zip(&received.logs).for_each(|(&log, &it)| reference.logs[log] = it);
        reference.listing = Some(Listing { signers: ChargerId::range(0..100).collect(), ..listing.clone() });
    }
    let answer = Summary::decode(*phone.encode(Some(&reference)), Some(&charger)).unwrap();
    assert_eq!(answer.is_dense, is_dense);
    [received, answer].map(extract_lists)
}

#[test]
fn both_codings_deliver_the_same_summaries() {
    for seed in 0..1_000 {
        let mut random = Random::new(seed);
        let log_counts = [(); 2].map(|()| random.draw_below(100));
        let mut charger = generate_summary(&mut random, &Summary::default(), log_counts[0]);
        let phone = generate_summary(&mut random, &charger, log_counts[1]);
        if seed % 2 == 0 {
            let logs = LogSet::from_iter(ChargerId::range(0..log_counts[0]).filter(|_| random.draw_below(3) > 0));
            charger.listing = Some(Listing { logs, ..Listing::default() });
        }
        let signer_count = random.draw_below(80);
        let [plain, dense] = [false, true].map(|it| exchange_summaries(charger.clone(), &phone, it, signer_count));
        assert_eq!(dense, plain, "seed={seed}");
    }
}

#[test]
fn damaged_summary_is_refused_or_within_the_bounds_of_the_plain_coding() {
    for seed in 0..3_000 {
        let mut random = Random::new(seed);
        let charger = Summary { is_dense: true, ..generate_summary(&mut random, &Summary::default(), seed % 40) };
        let phone = generate_summary(&mut random, &charger, seed % 40);
        for (summary, reference) in [(&charger, None), (&phone, Some(&charger))] {
            let mut wire = summary.encode(reference);
            let index = random.draw_below(wire.logs.len() as u32) as usize;
            wire.logs[index] ^= 1 << random.draw_below(u8::BITS);
            let Ok(decoded) = Summary::decode(*wire, reference) else { continue };
            let max_length = if reference.is_some() { u32::MAX } else { MAX_LOG_LENGTH };
            assert!(decoded.logs.iter().all(|log| log.start <= log.end && log.end <= max_length), "seed={seed}");
            assert!(decoded.statements.is_sorted_by(|a, b| (a.signer, a.scope) < (b.signer, b.scope)), "seed={seed}");
        }
    }
}

#[test]
fn list_beyond_its_bound_is_refused() {
    let too_many = MAX_CHARGER_COUNT + 1;
    for (counts, expected_field) in [
        (&[too_many][..], "log_count"),
        (&[0, too_many], "signer_count"),
        (&[0, 0, too_many], "entry_request_count"),
        (&[0, 0, 0, MAX_RECORD_RUN_COUNT + 1], "record_run_count"),
        (&[0, 0, 0, 0, MAX_RECORD_RUN_COUNT + 1], "record_run_count"),
    ] {
        let mut writer = ColumnWriter::default();
        counts.iter().for_each(|&count| writer.write_count(count));
        let error = SummaryLists::decode_dense(&writer.into_bytes(), None).err();
        assert!(matches!(error, Some(DecodeError::OutOfRange { field, .. }) if field == expected_field), "{error:?}");
    }
    let logs = vec![LogPosition { end: MAX_LOG_LENGTH + 1, ..LogPosition::default() }];
    let error = Summary::decode(*Summary { logs, is_dense: true, ..Summary::default() }.encode(None), None).err();
    assert!(matches!(error, Some(DecodeError::OutOfRange { field: "log_length", .. })), "{error:?}");
}

#[test]
fn usual_summaries_take_at_most_three_fifths_of_their_plain_bytes() {
    let (mut random, mut charger, mut phone) = (Random::new(1), Summary::default(), Summary::default());
    for log in 0..1_800 {
        // Each log has a daily rate, and is ten days old. Every other valley of 45 logs waits for votes.
        let (daily_count, requests_authorizations) = (4 << random.draw_below(6), log / 45 % 2 == 0);
        let (end, fingerprint) = (9 * daily_count + random.draw_below(daily_count), random.draw_below(256) as u8);
        let claimed_length = end - daily_count - random.draw_below(daily_count);
        let tip = LogPosition { end, fingerprint, authorized_end: end, ..LogPosition::default() };
        charger.logs.push(LogPosition { requests_authorizations, claimed_length, ..tip });
        let lag_count = random.draw_below(3 * daily_count).saturating_sub(daily_count);
        let (end, fingerprint) = (end - lag_count, fingerprint ^ lag_count as u8);
        phone.logs.push(LogPosition { end, fingerprint, authorized_end: end, ..tip });
    }
    let [plain_bytes, dense_bytes] = [false, true].map(|is_dense| {
        charger.is_dense = is_dense;
        encode(&(charger.encode(None), phone.encode(Some(&charger)))).len()
    });
    assert!(5 * dense_bytes <= 3 * plain_bytes, "dense_bytes={dense_bytes} plain_bytes={plain_bytes}");
}
