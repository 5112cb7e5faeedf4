//! Keeps `docs/test-vectors.json` equal to what this release encodes. After an intended change of an encoding, run
//! `UPDATE_TEST_VECTORS=1 cargo test -p cowbridge-harness --test wire_vectors`.

use std::fmt::Debug;

use std::sync::Arc;

use cowbridge_fba::{CertifiedPrefix, PlanId, QuorumSet};
use cowbridge_phone::{PortableFile, RequestFile, RosterFile};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::*;
use cowbridge_sync::{
    CheckpointPosition, CheckpointSubject, CheckpointUpdate, Customer, HeldCheckpoint, KeyDelivery, LinkBinding,
    LogPosition, Message, MissingDataReport, MissingPieces, Offer, Payment, Peer, RecordRanges, RecordRequest,
    RecordSet, Refusal, ReleaseInventory, Salt, SnapshotRequest, Summary, TransferUpdate, pack_records,
};
use serde_json::{Value, json};

const VECTORS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/test-vectors.json");
const DESCRIPTION: &str = "Each vector gives an input, in Rust's debug notation, and its bytes in hexadecimal. The secret \
    seeds are 32 times the byte 1 for the office, 2 for charger 0 and 3 for driver 7; the ledger key is 32 times the byte 4.";

#[derive(Default)]
struct Vectors(Vec<Value>);

/// As release 0.4.0 signed it before any activation. Stores and proofs hold such statements.
const VERSION_2_STATEMENT: &str = "005a994b48389cdb7db7cdb6408ba2865ca500000107000100010101000000000000010000000000\
    4b107f7c67949bed86397395a531227aa7abab1b38927e5ab4f51e75689d3cec99fadd61a359c69c61bdbc3166ef458cfc4b\
    b2fbfaecec094c69ec63a7ffb8ae521d027ab22c90db384ce8a27fca0904";

impl Vectors {
    fn add_vector(&mut self, name: &str, input: impl Debug, bytes: impl AsRef<[u8]>) {
        self.0.push(json!({ "name": name, "input": format!("{input:?}"), "hex": hex::encode(bytes) }));
    }

    fn add_statement(&mut self, name: &str, input: &str, statement: &Arc<Statement>) {
        self.add_vector(name, input, statement.as_bytes());
        if statement.is_version_3 {
            let coding = StatementEncoder::default().encode_with_density(statement, true).unwrap();
            self.add_message("the statement above, in the dense coding", Message::CodedStatement(coding));
        }
        let mut encoder = StatementEncoder::default();
        for position in ["first in a flight", "repeated in that flight"] {
            let coding = encoder.encode_statement(statement).unwrap();
            self.add_message(&format!("the statement above, {position}"), Message::CodedStatement(coding));
        }
        for (references, name) in [(Vec::new(), "no reference"), (vec![statement.clone()], "itself as the reference")] {
            if let Some(coding) = DictionaryEncoder::new(references).encode_statement(statement) {
                let name = format!("the statement above, in the dictionary coding with {name}");
                self.add_message(&name, Message::CodedStatement(coding));
            }
        }
    }

    fn add_message(&mut self, name: &str, message: Message) {
        self.add_vector(&format!("message: {name}"), &message, encode(&message));
    }
}

fn build_vectors() -> Vec<Value> {
    let mut vectors = Vectors::default();
    let ([office_key, charger_key, driver_key], ledger_key) =
        ([1, 2, 3].map(|byte| SecretKey::from([byte; 32])), LedgerKey([4; 32]));
    vectors.add_vector("public key", "driver 7", driver_key.get_public_key().0);
    let (name, valley, key) = ("mill".into(), "north".into(), charger_key.get_public_key());
    let info = ChargerInfo { name, key, valley, position: Some((46.5, 8.25)), daily_sessions: 12.0 };
    let genesis =
        Genesis::new(office_key.get_public_key(), 1_800_000_000, vec![info], &Openings::default(), &ledger_key);
    let roster_file = RosterFile { roster: genesis.roster.clone(), enrollments: Vec::new() };
    vectors.add_vector("roster file", &genesis.roster, roster_file.encode_file());
    let directory = Directory::new(genesis.roster);
    let network = directory.get_network();
    vectors.add_vector("network identifier", "the roster above", network);

    let top_up = TopUpRequest {
        key: driver_key.get_public_key(),
        parts_wh: vec![(ChargerId(0), 20_000)],
        last_record: None,
        records: Vec::new(),
    };
    vectors.add_vector("request file", top_up.clone(), RequestFile { network: *network, top_up }.encode_file());
    let grant = Grant {
        driver: DriverId(7),
        kind: GrantKind::TopUp { reference: [5; 8] },
        totals_wh: vec![(ChargerId(0), 20_000)],
    };
    let packed = (
        PrivateRecord::Grant(grant.clone()),
        RecordMetadata { elapsed_s: 60, parts_wh: vec![15_000], ..RecordMetadata::default() },
    );
    let content =
        RecordContent::new_with_metadata(64, &packed.0, &packed.1, LedgerFormat::VERSION_3, network, &ledger_key);
    vectors.add_vector("record 64, a packed top-up", &packed, encode(&Record::sign(content, network, &office_key)));
    for (number, value_minor, repaid_minor) in [(256, 600, 0), (320, 599, 1_401)] {
        let metadata = RecordMetadata { value: Some(GrantValue { value_minor, repaid_minor }), ..packed.1.clone() };
        let content = RecordContent::new_with_metadata(
            number,
            &packed.0,
            &metadata,
            LedgerFormat::VERSION_4,
            network,
            &ledger_key,
        );
        let name = format!("record {number}, that top-up with a value");
        vectors.add_vector(&name, metadata, encode(&Record::sign(content, network, &office_key)));
    }
    let allowance = Allowance { driver_limit_wh: 150_000, caps_wh: vec![(ChargerId(0), 500_000)] };
    let records =
        [("grant record", PrivateRecord::Grant(grant)), ("allowance record", PrivateRecord::Allowance(allowance))];
    let mut signed = Vec::<Arc<Record>>::new();
    for (number, (name, record)) in (0..).zip(records) {
        let content = RecordContent::new_private(number, &record, network, &ledger_key);
        let content = content.link_to(signed.last().map(|previous| &previous.value), network);
        signed.push(Record::sign(content, network, &office_key).into());
        vectors.add_vector(name, (number, record), encode(&signed[number as usize]));
    }
    for (name, number_range, held_range) in [
        ("run of both records", 0..2, 2_000..2_001),
        ("run of the second record", 1..2, 2_000..2_001),
        ("run before a held record", 0..1, 1..2),
    ] {
        let read_record = |number| signed.get(number as usize).cloned();
        let runs = pack_records(number_range, read_record, &RecordSet::from_iter([held_range]), usize::MAX);
        vectors.add_vector(name, "the records above", encode(&runs[0]));
    }

    let channel = ChannelId { driver: DriverId(7), charger: ChargerId(0), number: 1 };
    let [root, link] = [0, 75].map(|position| channel.compute_link(&driver_key, position));
    vectors.add_vector("channel link at position 0", channel, root);
    vectors.add_vector("channel link at position 75", channel, link);
    let opening = driver_key.sign(network, ChannelOpening { channel, root });
    vectors.add_vector("signed channel opening", &opening.value, encode(&opening));
    let order = driver_key.sign(
        network,
        TransferOrder {
            driver: DriverId(7),
            source: ChargerId(1),
            destination: ChargerId(0),
            limit_wh: 2_500,
            nonce: 90,
        },
    );
    vectors.add_vector("signed transfer order", order.value, encode(&order));

    let sale = vec![
        Operation::OpenAccount { driver: DriverId(7) },
        Operation::BindKey { account: 0, record: 0 },
        Operation::Deposit { account: 0, record: 1 },
        Operation::OpenChannel { account: 0, number: 1, root },
        Operation::Payment { account: 0, amount_wh: 7_500 },
    ];
    let others = vec![
        Operation::Close { session_index: 0, returned_wh: 0, duration_minutes: 12 },
        Operation::Close { session_index: 1, returned_wh: 321, duration_minutes: 12 },
        Operation::TransferOut { account: 0, destination: ChargerId(1), amount_wh: 2_450, limit_wh: 2_500, nonce: 91 },
        Operation::TransferIn { account: 0, source: ChargerId(1), sequence: 300 },
        Operation::ExpiringRequest(order.value),
        Operation::TransferRequest(order.into()),
        Operation::AdvancedPayment { account: 0, amount_wh: 7_500, advanced_wh: 2_500, record: 2 },
    ];
    let [sale, others] = [sale, others].map(|operations| Entry { elapsed_minutes: 90, operations });
    vectors.add_vector("entry with a first sale", &sale, sale.encode(LedgerFormat::BASE));
    vectors.add_vector("entry with the other operations", &others, others.encode(LedgerFormat::BASE));
    let selection = Entry { elapsed_minutes: 0, operations: vec![Operation::SelectFormat] };
    vectors.add_vector("entry that selects format 3", &selection, selection.encode(LedgerFormat::BASE));
    let usual = vec![
        Operation::Close { session_index: 1, returned_wh: 0, duration_minutes: 45 },
        Operation::Close { session_index: 0, returned_wh: 1_234, duration_minutes: 200 },
        Operation::RelativeDeposit { account: 70, distance: -900 },
        Operation::ExtendedPayment { account: 70, amount_wh: 9_000, advanced_wh: 400, is_signed: false },
    ];
    for entry in [&sale, &others, &Entry { elapsed_minutes: 20, operations: usual }] {
        vectors.add_vector("entry in format 3", entry, entry.encode(LedgerFormat::VERSION_3));
    }
    let plaintexts = [&sale.encode(LedgerFormat::BASE)[..], &[opening.signature.as_bytes(), &link].concat()];
    let segment = Segment::append_entry(&directory, (&charger_key, &ledger_key), ChargerId(0), None, plaintexts);
    let entry_hash = segment.get_head().value.hash;
    vectors.add_vector("segment", "the first sale as entry 0 of charger 0", SegmentWriter::encode_all([&segment]));
    vectors.add_vector("entry hash", "the segment above", entry_hash);
    for (name, advanced_wh) in [("receipt", 0), ("receipt with an advance", 2_500)] {
        let terms = ReceiptTerms {
            charger: ChargerId(0),
            sequence: 0,
            entry_hash,
            driver: DriverId(7),
            paid_wh: 7_500,
            advanced_wh,
        };
        let receipt = Receipt::sign(network, &charger_key, terms);
        vectors.add_vector(name, terms, encode(&receipt));
        vectors.add_message(
            &format!("commitment of the {name}"),
            Message::ReceiptCommitments(vec![receipt.get_commitment()]),
        );
    }

    let logs = vec![LogClaims {
        claims: [Some(Claim { length: 1, hash: entry_hash }), None, None, None],
        ..LogClaims::default()
    }];
    let quorum_set = &QuorumSet::new_flat(1, ChargerId::range(0..1));
    let mut draft =
        StatementDraft { counter: 90, sections: vec![SectionDraft { quorum_set, logs }], ..StatementDraft::default() };
    let statement = Statement::verify(&directory, &hex::decode(VERSION_2_STATEMENT).unwrap()).unwrap();
    vectors.add_statement("statement", "charger 0, counter 90, trusts itself, echoes entry 0", &statement);
    let claims = &mut draft.sections[0].logs[0].claims;
    (claims[VotePhase::Voted as usize], draft.counter) = (claims[VotePhase::Echoed as usize], 91);
    let statement = Statement::sign(&directory, &charger_key, &draft);
    vectors.add_statement(
        "statement of version 3",
        "the same with counter 91, and an implied vote for entry 0",
        &statement,
    );
    let earlier = Statement::verify(&directory, &hex::decode(VERSION_2_STATEMENT).unwrap()).unwrap();
    let statements = cowbridge_sync::StatementFlight::encode([&earlier, &statement]);
    let proof = cowbridge_sync::DecisionProof { lengths: [(ChargerId(0), 1)].into(), statements, ..Default::default() };
    vectors.add_message("decision proof with both statements above", Message::DecisionProof(proof.into()));
    let summary =
        Summary { logs: vec![LogPosition { end: 1, fingerprint: 9, ..Default::default() }], ..Default::default() };
    vectors.add_vector("message: summary of a charger", &summary.logs, encode(&Message::Summary(summary.encode(None))));
    let charger = Summary { trimmed_valleys: [0, 40].map(ChargerId).into_iter().collect(), ..Default::default() };
    let phone = Summary { destination: Some(ChargerId(40)), ..Default::default() };
    vectors.add_message("summary that trims the valleys of logs 0 and 40", Message::Summary(charger.encode(None)));
    vectors.add_message("summary with the destination 40", Message::Summary(phone.encode(Some(&charger))));

    let signature =
        driver_key.sign(network, LinkBinding { handshake_hash: [6; 32], peer: Peer::Charger(ChargerId(0)) }).signature;
    let customer = Customer {
        driver: DriverId(7),
        signature,
        purchase: Some(cowbridge_sync::Purchase { connector: 0, requested_wh: 20_000 }),
        lacks_receipt: false,
    };
    vectors.add_message("customer, for a handshake hash of 32 times the byte 6", Message::Customer(customer));
    vectors.add_message("offer", Message::Offer(Offer { escrow_wh: 20_000, ..Offer::default() }));
    let payment = Payment { amount_wh: 7_500, opening: Some(opening), channel_number: 1, position: 75, link };
    vectors.add_message("payment", Message::Payment(payment));
    let pricing = cowbridge_protocol::SalePricing { rate: Some(RateId { record: 9, index: 1 }), minute: 1_500 };
    let channel = ChannelId { driver: DriverId(7), charger: ChargerId(0), number: 2 };
    let payment = driver_key.sign(network, cowbridge_protocol::PricedPayment { channel, amount_wh: 7_500, pricing });
    vectors.add_message("priced payment", Message::PricedPayment(payment));
    vectors.add_message("refusal", Message::Refusal(Refusal::NoEscrow));

    let change = directory.get_key_changes().draft_change([ChargerId(1)].into(), 90, &office_key);
    let (id, keys) = (change.id, LedgerKeys::from(ledger_key).with_office_key(office_key.clone()));
    let content = RecordContent::new_public(128, &PublicRecord::ChangeLedgerKey(change));
    let page = KeyPage::seal(&directory, id, &id.derive_key(&office_key), &[ChargerId(0)]);
    let record = Record::sign(content, network, &office_key).into();
    let delivery = Message::KeyDelivery(KeyDelivery { record, pages: vec![office_key.sign(network, page).into()] });
    vectors.add_vector("changed ledger key", id, id.derive_key(&office_key).0);
    vectors.add_vector(
        "message: key delivery",
        "record 128 excludes charger 1; a page for charger 0",
        encode(&delivery),
    );
    let selection = Entry { elapsed_minutes: 0, operations: vec![Operation::SelectKey(id)] };
    vectors.add_vector("entry that selects that key", &selection, selection.encode(LedgerFormat::VERSION_3));
    let vendor_code = VendorCode::new("RCD-30mA");
    let fault = Fault { connector: 2, cause: FaultCause::GroundFailure, is_out_of_service: true, vendor_code };
    let faults = FaultReport::new(vec![DatedFault { fault, start_minute: 1_440 }]);
    let head = cowbridge_protocol::Claim { length: 70, hash: [7; 32] };
    for (name, operation, format) in [
        ("terminal entry", Operation::EndLog, LedgerFormat::VERSION_3),
        ("first entry of a successor log", Operation::ContinueLog(head.into()), LedgerFormat::BASE),
        ("fault report", Operation::FaultReport(faults.into()), LedgerFormat::VERSION_3),
    ] {
        let entry = Entry { elapsed_minutes: 0, operations: vec![operation] };
        vectors.add_vector(name, &entry, entry.encode(format));
    }
    let (voter, info) = (ChargerId(0), directory.get_charger(ChargerId(0)).unwrap().clone());
    let first_plan = cowbridge_fba::PlanId::Published(64);
    let successor = Some(cowbridge_protocol::SuccessorLog { log: ChargerId(9), voter, info, first_plan });
    let abandonment = PublicRecord::AbandonLog(cowbridge_protocol::Abandonment { log: voter, successor });
    vectors.add_vector("body of an abandonment", &abandonment, encode(&abandonment));
    let waiver = PublicRecord::WaiveTerminalHead { log: voter };
    vectors.add_vector("body of a waiver of the terminal head", &waiver, encode(&waiver));
    let content = RecordContent::new_rekeyed(192, (&packed.0, &packed.1), false, network, (&keys, id));
    vectors.add_vector("record 192, under that key", packed, encode(&Record::sign(content, network, &office_key)));
    let (mut directory, mut keys) = (directory.clone(), keys);
    for charger in [1, 2].map(ChargerId) {
        let change = KeyChanges::default().draft_change([charger].into(), 90, &office_key);
        keys.derive_key(change.id);
        let content = RecordContent::new_public(128 * u64::from(charger.0), &PublicRecord::ChangeLedgerKey(change));
        directory.apply_record(&Record::sign(content, network, &office_key).into());
    }
    let (id, key) = directory.get_key_changes().derive_joint_keys(&keys).remove(0);
    vectors.add_vector("joint key of that change and one that excludes charger 2", id, key.0);

    let (tree, version) = (PieceTree::new(&[7; RELEASE_PIECE_BYTES + 3]), SoftwareVersion([0, 3, 1]));
    let file = PublishedFile { version, target: "arm".into(), base_hash: None, size: 16_387, root: tree.get_root() };
    let files = Vec::from_iter(MissingPieces::new(&file, |index| index == 0));
    let publication = PublicRecord::PublishRelease(Publication { end_time: 1_800_000_000, files: vec![file] });
    let record = Record::sign(RecordContent::new_public(256, &publication), network, &office_key);
    let inventory = Message::ReleaseInventory(ReleaseInventory { publication: Some(record.into()), files });
    vectors.add_vector(
        "message: release inventory with record 256 that requests piece 1",
        publication,
        encode(&inventory),
    );
    let recall = Some(OutageRecall { signing_time: 1_799_000_000, execution_time: 1_799_800_000 });
    let outage =
        Outage { cause: OutageCause::Declared, start_time: 1_800_000_000, end_time: Some(1_810_000_000), recall };
    let outages = PublicRecord::AnnounceOutages(vec![(ChargerId(1), vec![outage]), (ChargerId(2), Vec::new())]);
    vectors.add_vector("body of a record that announces outages", &outages, encode(&outages));
    let (name, valleys, season) = ("pass".into(), vec!["north".into()], Some((1_800_000_000, 1_810_000_000, true)));
    let road = PrivateRecord::DeclareRoad(RoadDeclaration { name, valleys, season, min_tolerance: Some(2) });
    vectors.add_vector("body of a record that declares a road", &road, encode(&road));
    let piece = Message::ReleasePiece(tree.list_pieces().nth(1).unwrap().into());
    vectors.add_vector("message: release piece", "piece 1 of 16,387 times the byte 7", encode(&piece));
    let records = RecordRanges::new(&RecordSet::from_iter([3..5, 9..10]));
    let missing_data = MissingDataReport { records: records.clone(), logs: vec![(ChargerId(2), 300)], evicted_end: 64 };
    vectors.add_vector("message: shortfall", &missing_data, encode(&Message::MissingDataReport(missing_data.clone())));
    vectors.add_message("transient shortfall", Message::TransientMissingDataReport(missing_data));
    vectors.add_message("followed valleys", Message::FollowedValleys(vec![ChargerId(2), ChargerId(0)]));
    let request = RecordRequest { optional_records: records, public_records: Some(RecordRanges::default()) };
    vectors.add_vector("message: record request", &request, encode(&Message::RecordRequest(request.clone())));
    add_checkpoint_vectors(&mut vectors, &directory, &charger_key, entry_hash);
    add_snapshot_vectors(&mut vectors);
    add_voucher_vectors(&mut vectors, directory.get_network());
    add_meter_value_vectors(&mut vectors);
    add_tariff_vectors(&mut vectors);
    add_digest_vectors(&mut vectors, &directory);
    add_dense_summary_vectors(&mut vectors);
    vectors.0
}

fn add_tariff_vectors(vectors: &mut Vectors) {
    use cowbridge_protocol::{
        ChargerList, HostPayouts, NamedTariff, Rate, RateId, RateSelection, TariffAssignment, TariffPrices,
        TariffVersion, TimeWindow, UtcOffsets,
    };
    let [standard_prices, prices] = [(60, 45), (30, 22)]
        .map(|(price_minor_per_kwh, payout_minor_per_kwh)| TariffPrices { price_minor_per_kwh, payout_minor_per_kwh });
    let (name, start_time) = (String::from("fast"), 1_800_000_000);
    let windows = vec![TimeWindow { start_minute: 1_320, end_minute: 360, prices }];
    let tariff = NamedTariff {
        name: name.clone(),
        signing_time: start_time,
        currency: "CHF".into(),
        decimal_places: 2,
        time_zone: "Europe/Zurich".into(),
        utc_offsets: UtcOffsets { first_offset_minutes: 60, transitions: vec![(30_103_260, 120)] },
        base_prices: vec![(0, 40)],
        versions: vec![TariffVersion { start_time, standard_prices, windows }],
    };
    let [runs, bitmap] = [[300, 301, 302], [0, 2, 5]].map(|indexes| ChargerList::new(&indexes.map(ChargerId).into()));
    let assignment =
        TariffAssignment { name: Some(name), signing_time: start_time, start_time, chargers: Some(runs), connector: 2 };
    for (name, record) in [
        ("defines a tariff", PublicRecord::DefineTariff(tariff)),
        ("assigns a tariff", PublicRecord::AssignTariff(assignment)),
        (
            "sets a host's rate",
            PublicRecord::SetHostPayouts(HostPayouts { start_time, rates: vec![(Some(35), bitmap)] }),
        ),
        (
            "requires signed dates",
            PublicRecord::RequireSignedDates(cowbridge_protocol::SigningPeriod::new(start_time, start_time)),
        ),
    ] {
        vectors.add_vector(&format!("body of a record that {name}"), &record, encode(&record));
    }
    let id = RateId { record: Epoch::new(5, 77).get_first_number() + 3, index: 1 };
    for (name, selection) in [
        ("the base price", RateSelection::Base),
        ("a rate of the founding epoch", RateSelection::Cited(RateId { record: 9, index: 0 })),
        ("a rate of a later epoch", RateSelection::Cited(id)),
        ("a rate of a cited tariff", RateSelection::Repeated { citation_index: 0, index: 1 }),
    ] {
        let operations = vec![Operation::Payment { account: 3, amount_wh: 15_000 }, Operation::SelectRate(selection)];
        let entry = Entry { elapsed_minutes: 7, operations };
        vectors.add_vector(&format!("payment that selects {name}"), &entry, entry.encode(LedgerFormat::VERSION_3));
    }
    for (name, minute_offset) in [("links", None), ("signatures, dated 180 minutes earlier", Some(-180))] {
        let payment = Operation::Payment { account: 3, amount_wh: 15_000 };
        let entry = Entry { elapsed_minutes: 7, operations: vec![payment, Operation::SelectSigning { minute_offset }] };
        vectors.add_vector(&format!("payment that selects {name}"), &entry, entry.encode(LedgerFormat::VERSION_3));
    }
    vectors.add_message("known tariffs", Message::KnownTariffs(vec![9, 10]));
    let receipt_rates = vec![(17, Rate { price_minor_per_kwh: 60, base_minor_per_kwh: 40 })];
    let quote = cowbridge_sync::Quote { rate: Some(id), records: Vec::new(), receipt_rates };
    vectors.add_message("quote", Message::Quote(quote));
}

/// For a salt of 16 times the byte 5. The phone holds 300 entries of log 0, and the charger nothing.
fn add_dense_summary_vectors(vectors: &mut Vectors) {
    use cowbridge_sync::{EntryRequest, StatementPosition};

    let tip = LogPosition { end: 300, fingerprint: 9, ..LogPosition::default() };
    let validated = LogPosition { requests_authorizations: true, claimed_length: 200, authorized_end: 290, ..tip };
    let signer = StatementPosition { counter: 90, fingerprint: 7, ..StatementPosition::request_signer(ChargerId(1)) };
    let (logs, records) = (vec![validated, tip], [0..5, 1 << 44..(1 << 44) + 2].into());
    let charger = Summary { logs, statements: vec![signer], records, is_dense: true, ..Summary::default() };
    let phone = Summary {
        logs: vec![LogPosition { start: 64, end: 250, fingerprint: 3, authorized_end: 250, ..tip }, tip],
        statements: vec![StatementPosition::request_signer(ChargerId(0)), signer],
        entry_requests: vec![EntryRequest { log: ChargerId(0), start: 250, entry_count: 50 }],
        needed_records: [3..5, 7..8].into(),
        ..Summary::default()
    };
    for (name, summary, reference) in
        [("a charger", &charger, None), ("a phone that answers it", &phone, Some(&charger))]
    {
        let Summary { logs, statements, entry_requests, records, needed_records, .. } = summary;
        let (input, message) =
            ((logs, statements, entry_requests, records, needed_records), Message::Summary(summary.encode(reference)));
        vectors.add_vector(&format!("message: dense summary of {name}"), input, encode(&message));
    }
}

fn add_digest_vectors(vectors: &mut Vectors, directory: &Directory) {
    use cowbridge_sync::{LogSet, SummaryScope, ValleyDigests};

    let (valleys, salt) = (directory.get_valleys(), Salt([5; 16]));
    let [charger, phone] = [0, 300].map(|end| {
        let get_log = |log| LogPosition { end: if log == ChargerId(0) { end } else { 0 }, ..LogPosition::default() };
        ValleyDigests::new(valleys, &salt, get_log, &[], &[])
    });
    let (report, _) = phone.compare_groups(&charger.digest_groups(true), valleys).unwrap();
    let logs = LogSet::from_iter([0, 1, 2, 70].map(ChargerId));
    vectors.add_message("digest request", Message::DigestRequest);
    vectors.add_message("group digests of 300 entries of log 0", Message::GroupDigests(phone.digest_groups(true)));
    vectors.add_message("digest report of the same, to an empty charger", Message::DigestReport(report.into()));
    let keys = vec![(KeyId(Default::default()), logs.clone(), Default::default())];
    vectors.add_message("sparse key positions", Message::SparseKeyPositions(keys));
    let scope = SummaryScope { log_count: 71, logs, ..SummaryScope::default() };
    vectors.add_message("summary scope", Message::SummaryScope(scope.into()));
}

fn add_checkpoint_vectors(vectors: &mut Vectors, directory: &Directory, charger_key: &SecretKey, entry_hash: Hash) {
    let (log, salt) = (ChargerId(0), Salt([5; 16]));
    let checkpoint = Arc::new(Checkpoint {
        valley: "north".into(),
        plan: PlanId::Founding,
        round: 2,
        proposer: log,
        heads: vec![CheckpointHead { log, prefix: CertifiedPrefix { length: 1, next_plan: PlanId::Published(3) } }],
        heads_digest: Checkpoint::digest_hashes(&[entry_hash]),
        commitments: vec![Commitment { tag: CommitmentTag(9), parameters: vec![7], hash: [8; 32] }],
    });
    let mut certificate = Certificate::new(checkpoint.clone(), directory);
    certificate.attach_hashes(&[Some(entry_hash)], directory, |_, _| None);
    certificate.sign(log, charger_key, directory);
    let WireCertificate { hashes, signatures, .. } = certificate.to_wire(|_, _| true);
    let position = CheckpointPosition {
        rank: Some(checkpoint.compute_rank()),
        held: vec![HeldCheckpoint::new(&certificate, &salt)],
        ..CheckpointPosition::new_empty(log)
    };
    let update = CheckpointUpdate { subject: CheckpointSubject::New(checkpoint), is_whole: true, hashes, signatures };
    vectors.add_message("checkpoint of the segment above, signed by charger 0", Message::Checkpoint(update));
    let claim = cowbridge_protocol::Claim { length: 300, hash: entry_hash };
    let lengths = cowbridge_sync::DecisionOffer::from([(log, claim.length)]);
    vectors.add_message("decision offer", Message::DecisionOffer(lengths.clone()));
    vectors.add_message("decision request", Message::DecisionRequest([log].into()));
    let proof = cowbridge_sync::DecisionProof { lengths, openings: vec![(log, claim)], ..Default::default() };
    let rejection = Message::DecisionRejection(vec![proof.compute_hash()]);
    vectors.add_message("decision proof without signatures", Message::DecisionProof(proof.into()));
    vectors.add_message("rejection of that proof", rejection);
    let name = "positions that list it, for a salt of 16 times the byte 5";
    vectors.add_message(name, Message::CheckpointPositions(vec![position]));
    let item = ListedItem { log, kind: ListedKind::Transfer, sequence: 0, key_id: None, ciphertext: &[] };
    let mut bytes = encode(&(DriverId(7), ChargerId(1), 2_450_u32));
    item.apply_keystream(&LedgerKey([4; 32]), &mut bytes);
    let items = vec![ListedItem { ciphertext: &bytes, ..item }];
    let list = TransferList::from_items(certificate.get_checkpoint().clone(), items, directory).unwrap();
    let name = "list with a transfer of 2,450 Wh by driver 7 to charger 1, in entry 0";
    vectors.add_message(name, Message::TransferUpdate(TransferUpdate::new(&list, log, None)));
    vectors.add_vector("commitment", "the list above", encode(&list.compute_commitment()));
    let proposer = Checkpoint::select_proposer("north", 2, ChargerId::range(0..100));
    vectors.add_vector("proposer of a round", "valley north, round 2, validators 0 to 99", encode(&proposer.unwrap()));
}

fn add_meter_value_vectors(vectors: &mut Vectors) {
    let value = cowbridge_sync::MeterValue {
        payment: EntryId { log: ChargerId(0), sequence: 300 },
        has_end_reading: true,
        ocmf: r#"OCMF|{"RD":[{"TX":"E","RV":1050}]}|{"SD":"3045"}"#.into(),
        public_key: vec![0x30, 0x59],
    };
    vectors.add_message("first query for meter values", Message::MeterValueQuery(None));
    vectors.add_message("signed meter values", Message::MeterValues(vec![value.clone()]));
    vectors.add_message("query for the values after that one", Message::MeterValueQuery(Some(value.compute_id())));
}

fn add_voucher_vectors(vectors: &mut Vectors, network: &Hash) {
    use cowbridge_protocol::{
        Redemption, VoucherBlock, VoucherClaim, VoucherCode, VoucherHash, VoucherPage, derive_guest,
    };
    use cowbridge_sync::{VoucherRequest, VoucherResult};

    let (charger, code) = (ChargerId(0), VoucherCode::from_secret(std::array::from_fn(|index| index as u8)));
    let (key, driver_key) = (code.derive_key(network), SecretKey::from([9; 32]).get_public_key());
    let voucher_key = key.get_public_key();
    vectors.add_vector("public key of a voucher", code.to_string(), voucher_key.0);
    let hashes = vec![VoucherHash::compute(network, charger, &voucher_key)];
    let page = VoucherPage { charger, amount_wh: 50_000, value_minor: 2_000, hashes: hashes.clone() };
    for (name, record) in [
        ("body of a page with that voucher", PrivateRecord::VoucherPage(page)),
        ("body of its block", PrivateRecord::VoucherBlock(VoucherBlock { charger, hashes })),
    ] {
        vectors.add_vector(name, &record, encode(&record));
    }
    let driver = derive_guest(&driver_key);
    let claim = key.sign(network, VoucherClaim { charger, driver, driver_key });
    vectors.add_message("claim of a guest", Message::Vouchers(vec![VoucherRequest { voucher_key, claim }]));
    let result = VoucherResult::Redeemed { amount_wh: 50_000, value_minor: 2_000 };
    vectors.add_message("voucher results", Message::VoucherResults(vec![result]));
    let redemption = Redemption { index: 0, amount_wh: 50_000, guest_key: Some(driver_key) }.into();
    let operations =
        vec![Operation::OpenAccount { driver }, Operation::RedeemVoucher { account: 0, record: 3, redemption }];
    let entry = Entry { elapsed_minutes: 0, operations };
    vectors.add_vector("entry that redeems it", &entry, entry.encode(LedgerFormat::VERSION_3));
}

fn add_snapshot_vectors(vectors: &mut Vectors) {
    let watermark =
        BackupWatermark { backup_time: 1_800_000_000, block_counts: vec![3, 0], records: vec![0..70, 128..130] };
    let record = PrivateRecord::BackupWatermark(watermark);
    vectors.add_vector("body of a backup watermark", &record, encode(&record));
    let (log, tree) = (ChargerId(0), PieceTree::new(&[7; RELEASE_PIECE_BYTES + 3]));
    let descriptor = SnapshotDescriptor {
        scope: SnapshotScope { round: 70, lengths: vec![(log, 130)], record_end: 70, records_digest: [6; 8] },
        log_bytes: 900,
        file: FileDigest { size: 16_387, root: tree.get_root() },
    };
    let checkpoint = Checkpoint {
        valley: "north".into(),
        plan: PlanId::Founding,
        round: 72,
        proposer: log,
        heads: vec![CheckpointHead { log, prefix: CertifiedPrefix { length: 140, next_plan: PlanId::Founding } }],
        heads_digest: [0; _],
        commitments: Vec::new(),
    };
    vectors.add_vector(
        "commitment to a valley snapshot",
        &descriptor,
        encode(&descriptor.to_commitment(&checkpoint).unwrap()),
    );
    let request =
        SnapshotRequest { missing: MissingPieces::from_indexes(tree.get_root(), [1]).unwrap(), relay_days: 60 };
    vectors.add_message("request for piece 1 of that snapshot", Message::SnapshotRequests(vec![request]));
    vectors.add_message("that piece", Message::SnapshotPiece(tree.list_pieces().nth(1).unwrap().into()));
}

/// `tests/boards` also runs this file with a 32-bit `usize`.
#[test]
fn results_do_not_depend_on_the_width_of_usize() {
    let salt: Salt = codec::decode(&(0x1_0000_0005_u128 << 64).to_le_bytes()).unwrap();
    assert_eq!(salt.select_index(1_000), 301);
    let mut disk = cowbridge_storage::MemoryDisk::default();
    cowbridge_storage::Disk::replace(&mut disk, "erased", &[0xff; 64]).unwrap();
    assert_eq!(cowbridge_storage::frames::read_next_frame(&disk, "erased", &mut 0).unwrap(), None);
}

#[test]
fn published_vectors_match_the_encodings() {
    let vectors = build_vectors();
    if std::env::var_os("UPDATE_TEST_VECTORS").is_some() {
        std::fs::write(VECTORS_PATH, format!("{:#}\n", json!({ "description": DESCRIPTION, "vectors": vectors })))
            .unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(VECTORS_PATH).unwrap()).unwrap();
    let published = published["vectors"].as_array().unwrap();
    for (actual, expected) in vectors.iter().zip(published) {
        assert_eq!(actual, expected, "if the change is intended, rerun this test with UPDATE_TEST_VECTORS=1");
    }
    assert_eq!(vectors.len(), published.len());
}
