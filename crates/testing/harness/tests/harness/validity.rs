//! The ledger's validity rules, one entry at a time.

use std::collections::BTreeMap;

use cowbridge_harness::{Founding, OPENING_WH, derive_key};
use cowbridge_ledger::{
    Account, Authorizations, Citations, Dependency, Founders, LogState, MAX_OPEN_SESSION_COUNT, Rejection, Transfer,
    Violation, WRITE_BUDGET_CAPACITY,
};
use cowbridge_protocol::Operation::{self, *};
use cowbridge_protocol::{
    Allowance, CHANNEL_STEP_COUNT, ChannelId, ChannelOpening, ChargerId, DecodeError, DriverId, Entry, Epoch, Grant,
    GrantKind, Hash, LedgerFormat, MAX_AMOUNT_WH, PrivateRecord, RecordNumber, STEP_WH, SecretKey, TransferOrder,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Default)]
struct Cited {
    records: Vec<PrivateRecord>,
    missing_records: Vec<RecordNumber>,
    transfers: BTreeMap<(ChargerId, u32), Transfer>,
}

impl Citations for Cited {
    fn get_network(&self) -> &Hash {
        Founding::get_default().get_network()
    }

    fn get_founders(&self) -> &dyn Founders {
        Founding::get_default().get_founders()
    }

    fn get_record(&self, number: RecordNumber) -> Option<PrivateRecord> {
        self.records.get(number as usize).filter(|_| !self.missing_records.contains(&number)).cloned()
    }

    fn get_final_transfer(&self, source: ChargerId, sequence: u32) -> Option<Transfer> {
        self.transfers.get(&(source, sequence)).copied()
    }
}

/// The log of charger 0, in which account 0 belongs to driver 0.
struct Log {
    state: LogState,
    cited: Cited,
}

impl Log {
    fn new() -> Self {
        let mut log = Self { state: LogState::new(ChargerId(0)), cited: Cited::default() };
        log.apply(&[OpenAccount { driver: DriverId(0) }], Some(&[])).unwrap();
        log
    }

    /// Also asserts that a rejected entry changes nothing.
    fn apply(&mut self, operations: &[Operation], authorizations: Option<&[u8]>) -> Result<(), Rejection> {
        let (before, mut postings) = (self.state.clone(), Vec::new());
        let entry = Entry { elapsed_minutes: 1, operations: operations.to_vec() };
        let authorizations = authorizations.map_or(Authorizations::Absent, Authorizations::Verify);
        let result = self.state.apply(&entry, authorizations, &self.cited, &mut postings);
        match result {
            Ok(()) => assert!(self.state.get_length() == before.get_length() + 1 && postings.len() >= operations.len()),

            Err(_) => assert_eq!((&self.state, postings.len()), (&before, 0)),
        }
        result
    }

    #[track_caller]
    fn assert_rejected(
        &mut self,
        operations: &[Operation],
        authorizations: Option<&[u8]>,
        expected: impl Into<Rejection>,
    ) {
        assert_eq!(self.apply(operations, authorizations), Err(expected.into()));
    }

    fn add_record(&mut self, record: PrivateRecord) -> RecordNumber {
        self.cited.records.push(record);
        self.cited.records.len() as u64 - 1
    }

    fn add_grant(&mut self, driver: DriverId, charger: ChargerId, total_wh: u32) -> RecordNumber {
        let kind = GrantKind::TopUp { reference: [0; 8] };
        self.add_record(PrivateRecord::Grant(Grant { driver, kind, totals_wh: vec![(charger, total_wh)] }))
    }

    fn get_escrow_wh(&self) -> u32 {
        self.state.get_resident_account(0).unwrap().escrow_wh
    }
}

fn build_payment(amount_wh: u32) -> Operation {
    Payment { account: 0, amount_wh }
}

fn build_close(session_index: u32, returned_wh: u32) -> Operation {
    Close { session_index, returned_wh, duration_minutes: 5 }
}

fn build_opening(key: &SecretKey, number: u32) -> (Operation, Vec<u8>) {
    let channel = ChannelId { driver: DriverId(0), charger: ChargerId(0), number };
    let root = channel.compute_link(key, 0);
    let signed = key.sign(Founding::get_default().get_network(), ChannelOpening { channel, root });
    (OpenChannel { account: 0, number, root }, signed.signature.as_bytes().to_vec())
}

fn build_transfer(destination: ChargerId, amount_wh: u32, nonce: u32) -> (Operation, Vec<u8>) {
    let order = TransferOrder { driver: DriverId(0), source: ChargerId(0), destination, limit_wh: 60_000, nonce };
    let signature = Founding::get_default().sign_order(order).signature.as_bytes().to_vec();
    (TransferOut { account: 0, destination, amount_wh, limit_wh: order.limit_wh, nonce }, signature)
}

#[test]
fn opens_each_account_once() {
    let mut log = Log::new();
    assert_eq!(log.get_escrow_wh(), OPENING_WH);
    log.assert_rejected(&[OpenAccount { driver: DriverId(0) }], None, Violation::DuplicateAccount(DriverId(0)));
    log.assert_rejected(&[Payment { account: 1, amount_wh: 1 }], None, Violation::UnknownAccount(1));
    log.apply(&[OpenAccount { driver: DriverId(77) }], None).unwrap();
    assert_eq!(log.state.get_resident_account(1).unwrap().escrow_wh, 0);
}

#[test]
fn payment_needs_the_link_of_its_own_channel_and_position() {
    let (mut log, link) = (Log::new(), Founding::compute_link(DriverId(0), ChargerId(0), 3));
    let wrong_links = [(0, 0, 2), (0, 0, 4), (1, 0, 3), (0, 1, 3)];
    for (driver, charger, position) in wrong_links {
        let wrong_link = Founding::compute_link(DriverId(driver), ChargerId(charger), position);
        log.assert_rejected(&[build_payment(201)], Some(&wrong_link), Violation::Unauthorized(DriverId(0)));
    }
    log.assert_rejected(&[build_payment(201)], Some(&[]), Violation::Unauthorized(DriverId(0)));
    let trailing_bytes = Violation::Malformed(DecodeError::TrailingBytes(16));
    log.assert_rejected(&[build_payment(201)], Some(&[link, link].concat()), trailing_bytes);
    log.apply(&[build_payment(201)], Some(&link)).unwrap();
    // A close returns credit, not the authorization.
    log.assert_rejected(&[build_close(0, 201), build_payment(201)], Some(&link), Violation::Unauthorized(DriverId(0)));
}

#[test]
fn checks_a_link_across_payments_that_came_without_theirs() {
    let mut log = Log::new();
    log.apply(&[build_payment(500)], None).unwrap();
    log.assert_rejected(
        &[build_payment(100)],
        Some(&Founding::compute_link(DriverId(0), ChargerId(0), 1)),
        Violation::Unauthorized(DriverId(0)),
    );
    log.apply(&[build_payment(100)], Some(&Founding::compute_link(DriverId(0), ChargerId(0), 6))).unwrap();
}

#[test]
fn payment_stays_within_escrow_and_channel() {
    let mut log = Log::new();
    for amount_wh in [0, OPENING_WH + 1] {
        let overdraft = Violation::Overdraft { driver: DriverId(0), amount_wh, escrow_wh: OPENING_WH };
        log.assert_rejected(&[build_payment(amount_wh)], None, overdraft);
    }
    log.assert_rejected(&[build_payment(1), build_payment(1)], None, Violation::RepeatedOperation);
    let record = log.add_grant(DriverId(0), ChargerId(0), 1_000_000);
    log.apply(&[Deposit { account: 0, record }, build_payment(CHANNEL_STEP_COUNT * STEP_WH)], None).unwrap();
    log.assert_rejected(&[build_payment(1)], None, Violation::ChannelExhausted(DriverId(0)));
}

#[test]
fn close_returns_at_most_its_payment_once() {
    let mut log = Log::new();
    log.apply(&[build_payment(700)], None).unwrap();
    for (session_index, returned_wh) in [(0, 701), (1, 0)] {
        let violation = Violation::MalformedClose { session_index, returned_wh };
        log.assert_rejected(&[build_close(session_index, returned_wh)], None, violation);
    }
    log.apply(&[build_close(0, 250)], None).unwrap();
    assert_eq!(log.get_escrow_wh(), OPENING_WH - 450);
    log.assert_rejected(&[build_close(0, 1)], None, Violation::MalformedClose { session_index: 0, returned_wh: 1 });
}

#[test]
fn bounds_open_sessions() {
    let mut log = Log::new();
    (0..MAX_OPEN_SESSION_COUNT).for_each(|_| log.apply(&[build_payment(1)], None).unwrap());
    log.assert_rejected(&[build_payment(1)], None, Violation::TooManyOpenSessions);
}

#[test]
fn channel_needs_the_drivers_signature_and_a_new_number() {
    let (mut log, key) = (Log::new(), derive_key("driver", 0));
    let (operation, signature) = build_opening(&derive_key("driver", 1), 2);
    log.assert_rejected(&[operation], Some(&signature), Violation::Unauthorized(DriverId(0)));
    let (operation, signature) = build_opening(&key, 2);
    log.assert_rejected(&[build_opening(&key, 3).0], Some(&signature), Violation::Unauthorized(DriverId(0)));
    log.apply(std::slice::from_ref(&operation), Some(&signature)).unwrap();
    log.assert_rejected(&[operation], Some(&signature), Violation::ChannelReused { number: 2, previous_number: 2 });
}

#[test]
fn deposit_counts_each_grant_once_and_only_where_it_is_named() {
    let mut log = Log::new();
    for record in
        [log.add_grant(DriverId(1), ChargerId(0), 90_000), log.add_grant(DriverId(0), ChargerId(1), 90_000), 99]
    {
        log.assert_rejected(&[Deposit { account: 0, record }], None, Dependency::Record(record));
    }
    let records = [log.add_grant(DriverId(0), ChargerId(0), 60_000), log.add_grant(DriverId(0), ChargerId(0), 75_000)];
    log.apply(&[Deposit { account: 0, record: records[1] }], None).unwrap();
    assert_eq!(log.get_escrow_wh(), 75_000);
    for record in records {
        log.assert_rejected(&[Deposit { account: 0, record }], None, Violation::StaleRecord(record));
    }
}

#[test]
fn new_key_ends_the_channel_and_the_old_keys_authority() {
    let (mut log, new_key) = (Log::new(), derive_key("replacement", 0));
    let foreign = log.add_record(PrivateRecord::DriverKey { driver: DriverId(1), key: None });
    let record = log.add_record(PrivateRecord::DriverKey { driver: DriverId(0), key: Some(new_key.get_public_key()) });
    log.assert_rejected(&[BindKey { account: 0, record: foreign }], None, Dependency::Record(foreign));
    log.apply(&[BindKey { account: 0, record }], None).unwrap();
    log.assert_rejected(&[BindKey { account: 0, record }], None, Violation::StaleRecord(record));
    log.assert_rejected(&[build_payment(1)], None, Violation::ChannelExhausted(DriverId(0)));
    for (operation, signature) in [build_opening(&derive_key("driver", 0), 1), build_transfer(ChargerId(1), 1, 1)] {
        log.assert_rejected(&[operation], Some(&signature), Violation::Unauthorized(DriverId(0)));
    }
    let (operation, signature) = build_opening(&new_key, 1);
    log.apply(std::slice::from_ref(&operation), Some(&signature)).unwrap();
    let blocking = log.add_record(PrivateRecord::DriverKey { driver: DriverId(0), key: None });
    let operations = [BindKey { account: 0, record: blocking }, operation];
    log.assert_rejected(&operations, Some(&signature), Violation::Unauthorized(DriverId(0)));
}

#[test]
fn transfer_out_follows_one_signed_order_once() {
    let mut log = Log::new();
    let (transfer, signature) = build_transfer(ChargerId(1), 4_000, 7);
    let overdraft = Violation::Overdraft { driver: DriverId(0), amount_wh: 50_001, escrow_wh: OPENING_WH };
    for (operation, violation) in [
        (build_transfer(ChargerId(0), 4_000, 7).0, Violation::MalformedTransfer),
        (build_transfer(ChargerId(1), 60_001, 7).0, Violation::MalformedTransfer),
        (build_transfer(ChargerId(1), 50_001, 7).0, overdraft),
        (build_transfer(ChargerId(2), 4_000, 7).0, Violation::Unauthorized(DriverId(0))),
        (build_transfer(ChargerId(1), 4_000, 8).0, Violation::Unauthorized(DriverId(0))),
    ] {
        log.assert_rejected(&[operation], Some(&signature), violation);
    }
    log.assert_rejected(&[transfer.clone(), build_transfer(ChargerId(1), 1, 8).0], None, Violation::RepeatedOperation);
    log.apply(std::slice::from_ref(&transfer), Some(&signature)).unwrap();
    assert_eq!(log.get_escrow_wh(), OPENING_WH - 4_000);
    log.assert_rejected(&[transfer], Some(&signature), Violation::OrderReused { nonce: 7, previous_nonce: 7 });
}

#[test]
fn transfer_in_needs_a_matching_final_entry_and_counts_once() {
    let mut log = Log::new();
    let transfers = [(1, 0, 300), (0, 2, 300), (0, 0, 300), (0, 0, 300), (0, 0, MAX_AMOUNT_WH)];
    for (sequence, (driver, destination, amount_wh)) in (0..).zip(transfers) {
        log.cited.transfers.insert(
            (ChargerId(1), sequence),
            Transfer { driver: DriverId(driver), destination: ChargerId(destination), amount_wh },
        );
    }
    let take = |sequence| [TransferIn { account: 0, source: ChargerId(1), sequence }];
    for sequence in [0, 1, 9] {
        log.assert_rejected(&take(sequence), None, Dependency::Transfer { log: ChargerId(1), sequence });
    }
    log.assert_rejected(
        &[TransferIn { account: 0, source: ChargerId(0), sequence: 0 }],
        None,
        Violation::MalformedTransfer,
    );
    log.assert_rejected(&take(4), None, Violation::Overflow(DriverId(0)));
    log.apply(&take(3), None).unwrap();
    assert_eq!(log.get_escrow_wh(), OPENING_WH + 300);
    for sequence in [2, 3] {
        log.assert_rejected(&take(sequence), None, Violation::TransferReused { log: ChargerId(1), sequence });
    }
}

#[test]
fn flood_exhausts_the_write_budget_and_delivered_energy_refills_it() {
    let mut log = Log::new();
    log.apply(&[build_payment(40_000)], None).unwrap();
    let order =
        TransferOrder { driver: DriverId(0), source: ChargerId(1), destination: ChargerId(2), limit_wh: 1, nonce: 1 };
    let request = [TransferRequest(Founding::get_default().sign_order(order).into())];
    let rejection = (0..WRITE_BUDGET_CAPACITY).find_map(|_| log.apply(&request, None).err());
    assert_eq!(rejection, Some(Violation::WriteBudgetExhausted.into()));
    log.assert_rejected(&[build_close(0, 40_000), request[0].clone()], None, Violation::WriteBudgetExhausted);
    log.apply(&[build_close(0, 0), request[0].clone()], None).unwrap();
}

#[test]
fn large_session_funds_only_three_requests() {
    let mut log = Log::new();
    log.apply(&[build_payment(40_000)], None).unwrap();
    let order =
        TransferOrder { driver: DriverId(0), source: ChargerId(1), destination: ChargerId(2), limit_wh: 1, nonce: 1 };
    let request = [TransferRequest(Founding::get_default().sign_order(order).into())];
    let count_requests = |log: &mut Log| (0..).take_while(|_| log.apply(&request, None).is_ok()).count();
    count_requests(&mut log);
    log.apply(&[build_close(0, 0)], None).unwrap();
    // The session earns 320 units, and a request costs 96.
    assert_eq!(count_requests(&mut log), 3);
}

#[test]
fn rolls_back_every_kind_of_operation() {
    let mut log = Log::new();
    for (source, sequence) in [(1, 0), (1, 1), (2, 0)] {
        log.cited.transfers.insert(
            (ChargerId(source), sequence),
            Transfer { driver: DriverId(0), destination: ChargerId(0), amount_wh: 10 },
        );
    }
    (0..2).for_each(|_| log.apply(&[build_payment(100)], None).unwrap());
    log.apply(&[TransferIn { account: 0, source: ChargerId(1), sequence: 0 }], None).unwrap();
    let valid = [
        OpenAccount { driver: DriverId(1) },
        build_close(0, 40),
        BindKey { account: 0, record: log.add_record(PrivateRecord::DriverKey { driver: DriverId(0), key: None }) },
        Deposit { account: 0, record: log.add_grant(DriverId(0), ChargerId(0), 70_000) },
        OpenChannel { account: 0, number: 5, root: [1; 16] },
        build_payment(300),
        build_transfer(ChargerId(1), 500, 1).0,
        TransferIn { account: 0, source: ChargerId(1), sequence: 1 },
        TransferIn { account: 0, source: ChargerId(2), sequence: 0 },
    ];
    for count in 1..=valid.len() {
        let operations = [&valid[..count], &[OpenAccount { driver: DriverId(0) }]].concat();
        log.assert_rejected(&operations, None, Violation::DuplicateAccount(DriverId(0)));
    }
    log.apply(&valid, None).unwrap();
}

#[test]
fn unknown_operation_is_pending_and_a_malformed_one_is_invalid() {
    let decode = |bytes: &[u8]| Rejection::from(Entry::default().decode_from(bytes, LedgerFormat::BASE).unwrap_err());
    assert_eq!(decode(&[0x10, 0, 0, 0, 0x80]), Dependency::Release.into());
    assert_eq!(decode(&[0x10, 0x01]), Violation::Malformed(DecodeError::Truncated).into());
    assert!(matches!(decode(&[0x10]), Rejection::Invalid(Violation::Malformed(_))));
}

#[test]
fn format_is_selected_once_and_applies_from_the_next_entry() {
    let mut log = Log::new();
    log.assert_rejected(&[SelectFormat, SelectFormat], None, Violation::RepeatedFormatSelection);
    let entry = Entry { elapsed_minutes: 0, operations: vec![SelectFormat] };
    log.state.apply(&entry, Authorizations::Absent, &log.cited, &mut Vec::new()).unwrap();
    let formats = [1, 2].map(|sequence| log.state.get_format(sequence));
    assert_eq!(formats, [LedgerFormat::BASE, LedgerFormat::VERSION_3]);
    log.assert_rejected(&[SelectFormat], None, Violation::RepeatedFormatSelection);
    // Release 0.2.0 knows 17 kinds. The kind starts after the length and the minutes.
    assert_eq!(entry.encode(LedgerFormat::BASE), [0x10, 0, 0, 1 << 2]);
}

#[test]
fn relative_deposits_cite_the_same_records_as_absolute_ones() {
    let mut log = Log::new();
    let [first, second, third] =
        [60_000, 70_000, 80_000].map(|total_wh| log.add_grant(DriverId(0), ChargerId(0), total_wh));
    let other = log.add_grant(DriverId(1), ChargerId(0), 60_000);
    let mut operations = vec![OpenAccount { driver: DriverId(1) }, Deposit { account: 1, record: other }];
    operations.extend([first, second].map(|record| Deposit { account: 0, record }));
    operations.extend([SelectEpoch(Epoch::FOUNDING), Deposit { account: 0, record: third }]);
    let absolute = Entry { elapsed_minutes: 0, operations };
    let mut relative = absolute.clone();
    relative.abbreviate_deposits(log.state.get_deposit_base());
    assert_eq!(relative.operations[3], RelativeDeposit { account: 0, distance: -2 });
    let [expected, actual] = [absolute, relative].map(|entry| {
        let (mut state, mut postings) = (log.state.clone(), Vec::new());
        state.apply(&entry, Authorizations::Absent, &log.cited, &mut postings).unwrap();
        postings
    });
    assert_eq!(actual, expected);
    let rejected = [RelativeDeposit { account: 0, distance: 1 }, RelativeDeposit { account: 0, distance: -2 }];
    log.assert_rejected(&rejected, None, Dependency::Record(u32::MAX.into()));
}

#[test]
fn advance_covers_exactly_the_shortfall_within_the_newest_allowance() {
    let mut log = Log::new();
    let [foreign, old, record] = [(1, 900), (0, 900), (0, 500)].map(|(charger, cap_wh)| {
        log.add_record(PrivateRecord::Allowance(Allowance {
            driver_limit_wh: 400,
            caps_wh: vec![(ChargerId(charger), cap_wh)],
        }))
    });
    let borrow = |account, amount_wh, advanced_wh, record| AdvancedPayment { account, amount_wh, advanced_wh, record };
    log.assert_rejected(&[borrow(0, 50_300, 300, foreign)], None, Dependency::Record(foreign));
    for (amount_wh, advanced_wh) in [(50_300, 301), (50_300, 299), (OPENING_WH, 0)] {
        let violation = Violation::MalformedAdvance { advanced_wh, amount_wh, escrow_wh: OPENING_WH };
        log.assert_rejected(&[borrow(0, amount_wh, advanced_wh, record)], None, violation);
    }
    let exceeded = |driver, advanced_wh, headroom_wh| Violation::AllowanceExceeded { driver, advanced_wh, headroom_wh };
    log.assert_rejected(&[borrow(0, 50_401, 401, record)], None, exceeded(DriverId(0), 401, 400));
    log.assert_rejected(&[borrow(0, 50_300, 300, record)], Some(&[0; 16]), Violation::Unauthorized(DriverId(0)));
    log.apply(&[borrow(0, 50_300, 300, record), OpenAccount { driver: DriverId(1) }], None).unwrap();
    log.assert_rejected(&[borrow(1, 50_201, 201, record)], None, exceeded(DriverId(1), 201, 200));
    log.assert_rejected(&[borrow(1, 50_201, 201, old)], None, Violation::StaleRecord(old));
    // Returned energy repays the debt first, and a rejected entry undoes that too.
    log.assert_rejected(
        &[build_close(0, 350), OpenAccount { driver: DriverId(1) }],
        None,
        Violation::DuplicateAccount(DriverId(1)),
    );
    log.apply(&[build_close(0, 350)], None).unwrap();
    assert_eq!((log.get_escrow_wh(), log.state.get_advances().get_debt_wh(DriverId(0))), (50, 0));
}

/// Returns a valid log in which three drivers spend close to all their credit, from every source, with its entries.
fn generate_log(rng: &mut impl Rng) -> (Cited, Vec<Entry>) {
    let (mut log, mut entries) = (Log::new(), vec![vec![OpenAccount { driver: DriverId(0) }]]);
    let allowance = Allowance { driver_limit_wh: 4_000, caps_wh: vec![(ChargerId(0), 6_000)] };
    let mut allowance_record = log.add_record(PrivateRecord::Allowance(allowance.clone()));
    let mut candidates = vec![vec![OpenAccount { driver: DriverId(1) }, OpenAccount { driver: DriverId(2) }]];
    for sequence in 0..120 {
        entries.extend(candidates.drain(..).filter(|operations| log.apply(operations, None).is_ok()));
        let (account, amount_wh) = (rng.random_range(0..3), rng.random_range(1..4_000));
        let Account { escrow_wh, deposited_wh, .. } = log.state.get_resident_account(account).unwrap();
        let opening = OpenChannel { account, number: sequence + 2, root: [0; 16] };
        candidates.push(match rng.random_range(0..7) {
            0 => vec![Deposit {
                account,
                record: log.add_grant(DriverId(account), ChargerId(0), deposited_wh + amount_wh),
            }],
            1 => {
                log.cited.transfers.insert(
                    (ChargerId(1), sequence),
                    Transfer { driver: DriverId(account), destination: ChargerId(0), amount_wh },
                );
                vec![TransferIn { account, source: ChargerId(1), sequence }]
            }
            2 => vec![opening, Payment { account, amount_wh: escrow_wh }],
            3 => vec![build_close(0, amount_wh)],
            4 => vec![BindKey {
                account,
                record: log.add_record(PrivateRecord::DriverKey { driver: DriverId(account), key: None }),
            }],
            _ => {
                if rng.random_ratio(1, 4) {
                    allowance_record = log.add_record(PrivateRecord::Allowance(allowance.clone()));
                }
                let (amount_wh, advanced_wh) = (escrow_wh + amount_wh, amount_wh);
                vec![opening, AdvancedPayment { account, amount_wh, advanced_wh, record: allowance_record }]
            }
        });
    }
    (log.cited, entries.into_iter().map(|operations| Entry { elapsed_minutes: 1, operations }).collect())
}

#[test]
fn partial_state_applies_every_valid_log_whichever_citations_are_missing() {
    for seed in 0..500 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut cited, entries) = generate_log(&mut rng);
        assert!(entries.len() > 50, "seed={seed} entry_count={}", entries.len());
        let missing_share = rng.random_range(0.0..0.3);
        cited.transfers.retain(|_, _| !rng.random_bool(missing_share));
        cited.missing_records = (0..cited.records.len() as u64).filter(|_| rng.random_bool(missing_share)).collect();
        let mut state = LogState::new(ChargerId(0)).into_partial();
        for entry in &entries {
            let result = state.apply(entry, Authorizations::Absent, &cited, &mut Vec::new());
            assert_eq!(result, Ok(()), "seed={seed} {entry:?}");
        }
    }
}

#[test]
fn partial_state_skips_only_the_rules_that_read_an_unknown_escrow() {
    let mut log = Log::new();
    log.state = log.state.into_partial();
    log.apply(
        &[TransferIn { account: 0, source: ChargerId(1), sequence: 5 }, OpenAccount { driver: DriverId(1) }],
        None,
    )
    .unwrap();
    log.apply(&[build_payment(OPENING_WH + 1)], None).unwrap();
    log.assert_rejected(&[build_payment(100)], Some(&[0; 16]), Violation::Unauthorized(DriverId(0)));
    let reused = Violation::TransferReused { log: ChargerId(1), sequence: 5 };
    log.assert_rejected(&[TransferIn { account: 0, source: ChargerId(1), sequence: 5 }], None, reused);
    let overdraft = Violation::Overdraft { driver: DriverId(1), amount_wh: OPENING_WH + 1, escrow_wh: OPENING_WH };
    log.assert_rejected(&[Payment { account: 1, amount_wh: OPENING_WH + 1 }], None, overdraft);
}
