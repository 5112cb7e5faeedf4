//! Seeded properties of the encoding of entries.

use cowbridge_harness::{Branch, Founding};
use cowbridge_ledger::{Authorizations, LogState, Violation};
use cowbridge_protocol::Operation::*;
use cowbridge_protocol::{
    ChargerId, ChargerReport, DecodeError, DriverId, Entry, Epoch, LedgerFormat, MAX_AMOUNT_WH, MAX_ENTRY_BYTES,
    OPENED_ACCOUNT, Operation, Resources, SegmentReader, SegmentWriter, Signature, Signed, SoftwareVersion, Stream,
    TransferOrder,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns numbers of every width, 0 and `u32::MAX` included.
fn generate_number(random: &mut ChaCha8Rng) -> u32 {
    let bits = if random.random_ratio(1, 4) { u32::MAX } else { random.random() };
    bits.unbounded_shr(random.random_range(0..=32))
}

fn generate_operation(random: &mut ChaCha8Rng) -> Operation {
    let [first, second, third, fourth] = [(); 4].map(|()| generate_number(random));
    let account = if random.random() { first } else { OPENED_ACCOUNT };
    let [amount_wh, other_wh] = [(); 2].map(|()| {
        let unit_wh = [1, 100, 500][random.random_range(0..3)];
        generate_number(random).min(MAX_AMOUNT_WH) / unit_wh * unit_wh
    });
    match random.random_range(0..17) {
        0 => OpenAccount { driver: DriverId(first) },
        1 => BindKey { account, record: second.into() },
        2 => Deposit { account, record: second.into() },
        3 => OpenChannel { account, number: second, root: random.random() },
        4 => Payment { account, amount_wh },
        5 => AdvancedPayment { account, amount_wh, advanced_wh: other_wh, record: second.into() },
        6 => Close { session_index: first, returned_wh: second, duration_minutes: third },
        7 => {
            let limit_wh = if random.random() { amount_wh } else { other_wh };
            TransferOut { account, destination: ChargerId(second), amount_wh, limit_wh, nonce: third }
        }
        8 => TransferIn { account, source: ChargerId(second), sequence: third },
        9 => ExpiringRequest(TransferOrder {
            driver: DriverId(first),
            source: ChargerId(second),
            destination: ChargerId(third),
            limit_wh: amount_wh,
            nonce: fourth,
        }),
        10 => SelectEpoch(Epoch::new(first, second)),
        11 => Report(ChargerReport {
            software_version: SoftwareVersion([first, second, third]),
            format: LedgerFormat(fourth),
            clock_offset_minutes: random.random(),
            station_fault_count: other_wh,
            resources: Resources {
                backlog_entry_count: other_wh * (other_wh % 2),
                free_disk_mib: other_wh.is_multiple_of(3).then_some(!other_wh),
            },
        }),
        12 if third % 2 == 0 => SelectSigning { minute_offset: (first % 4 > 0).then_some(second as i32) },
        12 => SelectFormat,
        13 => RelativeDeposit { account, distance: if random.random() { second } else { !second } as i32 },
        14 => {
            let advanced_wh = if random.random() { amount_wh } else { other_wh };
            ExtendedPayment { account, amount_wh, advanced_wh, is_signed: random.random() }
        }
        15 => Recall { account, record: second.into(), amount_wh },
        _ => TransferRequest(Box::new(Signed {
            value: TransferOrder {
                driver: DriverId(first),
                source: ChargerId(second),
                destination: ChargerId(third),
                limit_wh: amount_wh,
                nonce: fourth,
            },
            signature: Signature::from_bytes(random.random()),
        })),
    }
}

const FORMATS: [LedgerFormat; 2] = [LedgerFormat::BASE, LedgerFormat::VERSION_3];

fn decode_entry(bytes: &[u8], format: LedgerFormat) -> Result<Entry, DecodeError> {
    let mut entry = Entry::default();
    entry.decode_from(bytes, format).map(|()| entry)
}

#[test]
fn entries_round_trip_and_no_prefix_in_format_2_decodes_to_other_operations() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..20_000 {
        let operations = Vec::from_iter((0..random.random_range(1..6)).map(|_| generate_operation(random)));
        let entry = Entry { elapsed_minutes: generate_number(random) as i32, operations };
        for format in FORMATS {
            assert_eq!(decode_entry(&entry.encode(format), format).as_ref(), Ok(&entry));
        }
        let bytes = entry.encode(LedgerFormat::BASE);
        if let Ok(prefix) = decode_entry(&bytes[..random.random_range(0..bytes.len())], LedgerFormat::BASE) {
            assert!(entry.operations.starts_with(&prefix.operations), "entry={entry:?}");
        }
    }
}

#[test]
fn random_bytes_that_decode_round_trip() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    for format in FORMATS {
        let mut decoded_count = 0;
        for _ in 0..100_000 {
            let mut bytes: [u8; 12] = random.random();
            bytes[0] &= 0xf0;
            if let Ok(entry) = decode_entry(&bytes[..random.random_range(0..=12)], format) {
                assert_eq!(decode_entry(&entry.encode(format), format), Ok(entry));
                decoded_count += 1;
            }
        }
        assert!(decoded_count > 1_000, "format={format}, decoded_count={decoded_count}");
    }
}

#[test]
fn energy_above_the_maximum_is_rejected() {
    let entry = Entry { elapsed_minutes: 0, operations: vec![Payment { account: 0, amount_wh: MAX_AMOUNT_WH + 1 }] };
    for format in FORMATS {
        let expected = DecodeError::OutOfRange { field: "energy_wh", value: (MAX_AMOUNT_WH + 1).into() };
        assert_eq!(decode_entry(&entry.encode(format), format), Err(expected));
    }
}

/// One link in 256 has a ciphertext that needs the long form.
#[test]
fn ordinary_sales_need_no_length_bytes_and_survive_the_wire() {
    let founding = Founding::get_default();
    let close = Close { session_index: 0, returned_wh: 0, duration_minutes: 45 };
    let operations = vec![close, Payment { account: 50, amount_wh: 20_000 }];
    let plaintexts = [Entry { elapsed_minutes: 20, operations }.encode(LedgerFormat::BASE), vec![7; 16]];
    let mut branch = Branch::new(founding, ChargerId(0));
    let mut item_sizes = Vec::new();
    for sequence in 0..2_048 {
        branch.append_bytes(&plaintexts[0], &plaintexts[1]);
        let bytes = SegmentWriter::encode_all([&branch.get_tip_at(sequence + 1).narrow(sequence, sequence)]);
        let segment = SegmentReader::new(founding.get_directory()).read_single(&bytes).unwrap();
        for (stream, expected) in [Stream::Operations, Stream::Authorizations].into_iter().zip(&plaintexts) {
            let buffer = &mut [0; MAX_ENTRY_BYTES];
            assert_eq!(
                segment.decrypt(&founding.office_identity.ledger_key, stream, sequence, buffer).unwrap(),
                expected
            );
        }
        item_sizes.push(segment.measure_streams(sequence, sequence));
    }
    item_sizes.sort_unstable();
    assert_eq!([item_sizes[0], item_sizes[2_000], item_sizes[2_047]], [5 + 16, 5 + 16, 5 + 18]);
}

#[test]
fn abbreviated_accounts_name_the_same_drivers_after_later_openings() {
    let apply = |state: &mut LogState, entry: &Entry| {
        let mut postings = Vec::new();
        state.apply(entry, Authorizations::Absent, Founding::get_default(), &mut postings).map(|()| postings)
    };
    let operations = vec![
        OpenAccount { driver: DriverId(1) },
        Payment { account: 0, amount_wh: 500 },
        OpenAccount { driver: DriverId(0) },
        TransferOut { account: 1, destination: ChargerId(1), amount_wh: 100, limit_wh: 100, nonce: 1 },
        OpenAccount { driver: DriverId(2) },
    ];
    let entry = Entry { elapsed_minutes: 0, operations };
    let mut abbreviated = entry.clone();
    abbreviated.abbreviate_accounts(0);
    assert!(FORMATS.iter().all(|&format| abbreviated.encode(format).len() < entry.encode(format).len()));
    let (mut expected_state, mut state) = (LogState::new(ChargerId(0)), LogState::new(ChargerId(0)));
    assert_eq!(apply(&mut state, &abbreviated).unwrap(), apply(&mut expected_state, &entry).unwrap());
    assert_eq!(state, expected_state);
    assert_eq!(state.find_payment(&abbreviated), Some((DriverId(1), 500, 0)));
    assert_eq!(state.find_transfer(&abbreviated).map(|transfer| transfer.driver), Some(DriverId(0)));

    let dangling = Entry { elapsed_minutes: 0, operations: vec![Payment { account: OPENED_ACCOUNT, amount_wh: 500 }] };
    assert_eq!(apply(&mut state, &dangling).unwrap_err(), Violation::UnknownAccount(OPENED_ACCOUNT).into());
}
