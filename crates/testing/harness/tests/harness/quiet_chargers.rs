//! The order of a short upload to a low-traffic charger.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ScriptedCharger, ScriptedPhone, run_contact};
use cowbridge_node::Replica;
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{ChargerId, DriverId, SegmentReader, SegmentWriter};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Summary};

use crate::regional::set_quorum_set;
use crate::short_windows::sell_sessions;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4; 4]));
/// By valley, the first of its four validators. Those of valley 3 are in valley 1.
const FIRST_VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(4), ChargerId(8), ChargerId(4)];
/// Three per valley.
const SELLERS: [ChargerId; 12] = [
    ChargerId(0),
    ChargerId(1),
    ChargerId(2),
    ChargerId(4),
    ChargerId(5),
    ChargerId(6),
    ChargerId(8),
    ChargerId(9),
    ChargerId(10),
    ChargerId(12),
    ChargerId(13),
    ChargerId(14),
];
/// In valley 3.
const QUIET: ChargerId = ChargerId(15);
const DAY_S: i64 = 86_400;

/// Returns a cooperative in which every seller's entries are final at the validators, and `QUIET` holds nothing.
fn create_backlog(top_up_count: u32) -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for (charger, (valley, first)) in
        (0..16).flat_map(|charger| (0..).zip(FIRST_VALIDATORS).map(move |pair| (charger, pair)))
    {
        set_quorum_set(
            &mut cooperative,
            charger,
            valley,
            QuorumSet::new_flat(3, ChargerId::range(first.0..first.0 + 4)),
        );
    }
    SELLERS.into_iter().for_each(|charger| sell_sessions(&mut cooperative, charger));
    (0..top_up_count).for_each(|_| cooperative.top_up(DriverId(2), 100));
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..QUIET.0)));
    cooperative
}

/// Sends the courier to `QUIET`, a day after its last visitor.
fn visit_quiet_charger(cooperative: &mut Cooperative, window_bytes: u32) {
    cooperative.time += DAY_S;
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let charger = &mut cooperative.machines[QUIET].charger;
    let exchange = run_contact(&mut cooperative.courier, charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "{exchange:?}");
}

fn get_quiet_replica(cooperative: &Cooperative) -> &Replica {
    cooperative.machines[QUIET].get_node().get_replica()
}

fn list_final_sellers(cooperative: &Cooperative) -> Vec<ChargerId> {
    let is_final = |&log: &ChargerId| {
        let length = cooperative.machines[log].get_node().get_replica().get_held_length(log);
        get_quiet_replica(cooperative).get_final_length(log) == length
    };
    SELLERS.into_iter().filter(is_final).collect()
}

fn count_quiet_records(cooperative: &Cooperative) -> usize {
    get_quiet_replica(cooperative).get_held_records().iter().flat_map(Clone::clone).count()
}

/// Returns the summary that `QUIET` sends a day after its last visitor.
fn read_quiet_summary(cooperative: &mut Cooperative) -> Summary {
    cooperative.time += DAY_S;
    read_summary(cooperative, QUIET)
}

fn read_summary(cooperative: &mut Cooperative, charger: ChargerId) -> Summary {
    let charger = &mut cooperative.machines[charger].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    phone.disconnect(charger);
    let Some(Message::Summary(wire)) = answers.last() else { panic!("answers={answers:?} do not end in a summary") };
    Summary::decode(*wire.clone(), None).unwrap()
}

/// Calls `inspect` after the first visit of `QUIET`, for windows from less than one valley to all. Each has another
/// salt.
fn sweep_first_windows(mut inspect: impl FnMut(&mut Cooperative, u32)) {
    let mut cooperative = create_backlog(0);
    let unvisited = cooperative.machines[QUIET].duplicate().unwrap();
    for window_bytes in (3_000..16_000).step_by(500) {
        cooperative.machines[QUIET] = unvisited.duplicate().unwrap();
        visit_quiet_charger(&mut cooperative, window_bytes);
        inspect(&mut cooperative, window_bytes);
    }
}

#[test]
fn first_short_window_finalizes_the_own_valley_and_then_the_one_with_its_validators() {
    let mut results = Vec::new();
    sweep_first_windows(|cooperative, _| results.push(list_final_sellers(cooperative)));
    results.retain(|sellers| !sellers.is_empty() && sellers != &[12, 13, 14].map(ChargerId));
    results.dedup();
    assert_eq!(
        results,
        [&[4, 5, 6, 12, 13, 14].map(ChargerId)[..], &[0, 1, 2, 4, 5, 6, 12, 13, 14].map(ChargerId), &SELLERS]
    );
}

/// They follow every entry of the upload and displace none, compared with an upload to a charger that holds them.
#[test]
fn statements_of_a_valley_wait_until_the_charger_can_verify_them() {
    let (mut cooperative, mut case_count) = (create_backlog(0), 0);
    // The size of a dense answer depends on the charger's counters, and both uploads must have the same bytes left.
    let lacking = Summary { is_dense: false, ..read_quiet_summary(&mut cooperative) };
    let mut holding = lacking.clone();
    holding.statements.iter_mut().filter(|it| it.signer < ChargerId(4)).for_each(|position| position.counter = 100);
    for window_bytes in (3_000..16_000).step_by(100) {
        let [(ends, statement_count), (expected_ends, other_count)] = [&lacking, &holding].map(|summary| {
            cooperative.time -= cooperative.time % 256;
            let (mut ends, mut statement_count, mut trailing_count) = (BTreeMap::new(), 0, 0);
            for message in script_upload(&mut cooperative, QUIET, summary, window_bytes) {
                match message {
                    Message::Segments(bytes) => {
                        let segments = SegmentReader::new(FOUNDING.get_directory()).read_stored(&bytes, |_, _| None);
                        ends.extend(segments.unwrap().iter().map(|segment| (segment.get_log(), segment.get_end())));
                        // Only those ahead of an entry count.
                        statement_count += std::mem::take(&mut trailing_count);
                    }
                    Message::Statement(_) | Message::CodedStatement(_) => trailing_count += 1,
                    _ => {}
                }
            }
            (ends, statement_count)
        });
        // The window has ended within valley 0.
        if expected_ends.contains_key(&ChargerId(0)) && !expected_ends.contains_key(&ChargerId(2)) {
            assert_eq!(statement_count, other_count, "window_bytes={window_bytes}");
            let has_all_entries = expected_ends.iter().all(|(log, end)| ends.get(log) >= Some(end));
            assert!(has_all_entries, "window_bytes={window_bytes}: {ends:?} lacks some of {expected_ends:?}");
            case_count += 1;
        }
    }
    assert!(case_count > 0);
}

#[test]
fn entries_precede_records_and_those_fill_the_window() {
    let mut cooperative = create_backlog(800);
    visit_quiet_charger(&mut cooperative, 18_000);
    assert_eq!(list_final_sellers(&cooperative), SELLERS);
    assert!((1..400).contains(&count_quiet_records(&cooperative)), "{}", count_quiet_records(&cooperative));
    visit_quiet_charger(&mut cooperative, 18_000);
    assert_eq!(count_quiet_records(&cooperative), 800);
}

/// A charger that names no valleys cannot follow fewer instead.
#[test]
fn records_precede_entries_once_too_many_wait() {
    let mut cooperative = create_backlog(800);
    let summary = read_quiet_summary(&mut cooperative);
    let upload = script_upload(&mut cooperative, QUIET, &summary, 5_500);
    let early_messages = upload.iter().take_while(|message| !matches!(message, Message::Segments(_)));
    let runs = early_messages.flat_map(|message| if let Message::Records(runs) = message { &runs[..] } else { &[] });
    let record_count: usize = runs.map(|run| run.bodies.len()).sum();
    assert!(record_count > 30, "record_count={record_count}");
    assert!(upload.iter().any(|message| matches!(message, Message::Segments(_))));
}

/// Release 0.2.0 finalizes nothing without its records, and never sets `defers_records`.
#[test]
fn records_precede_entries_unless_the_charger_defers_them() {
    let mut cooperative = create_backlog(400);
    let summary = read_quiet_summary(&mut cooperative);
    for defers_records in [true, false] {
        let plug_in = PlugIn { window_bytes: 9_000, ..cooperative.plan_plug_in(0) };
        let (mut charger, _) = ScriptedCharger::connect(&FOUNDING, QUIET, &mut cooperative.courier, plug_in).unwrap();
        let summary = Summary { defers_records, extensions: Default::default(), ..summary.clone() };
        let upload = charger.exchange(&mut cooperative.courier, &[Message::Summary(summary.encode(None))]).unwrap();
        assert_eq!(matches!(upload[0], Message::Records(_)), !defers_records, "{upload:?}");
    }
}

#[test]
fn phone_that_can_fill_the_window_requests_no_statements_from_a_charger_that_knows_no_lag() {
    let mut cooperative = create_backlog(0);
    let summary = Summary { extensions: Default::default(), ..read_quiet_summary(&mut cooperative) };
    assert_eq!(summary.lag_entry_count, 0);
    for (window_bytes, requests_statements) in [(8_000, false), (DEFAULT_WINDOW_BYTES, true)] {
        let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
        let (mut charger, _) = ScriptedCharger::connect(&FOUNDING, QUIET, &mut cooperative.courier, plug_in).unwrap();
        let upload = charger.exchange(&mut cooperative.courier, &[Message::Summary(summary.encode(None))]).unwrap();
        let Some(Message::Summary(wire)) = upload.last() else { panic!("upload={upload:?} does not end in a summary") };
        let answer = Summary::decode(*wire.clone(), Some(&summary)).unwrap();
        assert_eq!(!answer.statements.is_empty(), requests_statements, "window_bytes={window_bytes}");
    }
}

/// Returns the courier's upload to a `charger` that sends `summary`.
fn script_upload(
    cooperative: &mut Cooperative,
    charger: ChargerId,
    summary: &Summary,
    window_bytes: u32,
) -> Vec<Message> {
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let (mut charger, _) = ScriptedCharger::connect(&FOUNDING, charger, &mut cooperative.courier, plug_in).unwrap();
    charger.exchange(&mut cooperative.courier, &[Message::Summary(summary.encode(None))]).unwrap()
}

#[test]
fn missing_data_report_is_transient_at_a_busy_charger_and_omits_closed_logs() {
    let mut cooperative = create_backlog(0);
    let [empty, complete] = [QUIET, SELLERS[0]].map(|charger| read_summary(&mut cooperative, charger));
    for (is_busy, is_closed, expected) in [(false, false, Some(false)), (true, false, Some(true)), (false, true, None)]
    {
        let mut summary = Summary { is_busy, extensions: Default::default(), ..empty.clone() };
        summary.logs.iter_mut().for_each(|position| position.is_closed = is_closed);
        script_upload(&mut cooperative, QUIET, &summary, 4_000);
        let upload = script_upload(&mut cooperative, SELLERS[0], &complete, DEFAULT_WINDOW_BYTES);
        let is_transient = upload.iter().find_map(|message| match message {
            Message::MissingDataReport(_) => Some(false),
            Message::TransientMissingDataReport(_) => Some(true),
            _ => None,
        });
        assert_eq!(is_transient, expected, "is_busy={is_busy}, is_closed={is_closed}");
    }
}

#[test]
fn charger_that_recovers_its_own_log_defers_no_records() {
    let mut cooperative = create_backlog(0);
    cooperative.buy_energy(DriverId(1), QUIET, OPENING_WH).unwrap();
    cooperative.top_up(DriverId(1), 100_000);
    cooperative.buy_energy(DriverId(1), QUIET, 1_000).unwrap();
    cooperative.converge();
    assert!(read_quiet_summary(&mut cooperative).defers_records);
    cooperative.machines[QUIET].replace_data_disk(MemoryDisk::new());
    let summary = read_quiet_summary(&mut cooperative);
    assert!(summary.is_low_traffic && !summary.defers_records);
}

fn script_quiet_contact(cooperative: &mut Cooperative, customer: Option<DriverId>, mut upload: Vec<Message>) {
    upload.push(Message::Summary(Summary::default().encode(None)));
    let charger = &mut cooperative.machines[QUIET].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    phone.exchange(charger, customer.map(|driver| phone.build_customer(driver, false)).as_slice()).unwrap();
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    phone.exchange(charger, &upload).unwrap();
    phone.disconnect(charger);
}

/// Otherwise the ledger grows after the last sale for as long as any charger lags.
#[test]
fn backlog_is_reported_only_at_a_purchase() {
    let read_log = |cooperative: &Cooperative| {
        let report = cooperative.machines[QUIET].get_node().get_own_state().unwrap().get_last_report();
        let backlog_entry_count = report.map_or(0, |dated| dated.report.resources.backlog_entry_count);
        (get_quiet_replica(cooperative).get_held_length(QUIET), backlog_entry_count)
    };
    let mut cooperative = create_backlog(0);
    let statements = cooperative.machines[SELLERS[0]].get_node().get_statements().list_statements();
    let upload = Vec::from_iter(statements.map(|statement| Message::Statement(statement.as_bytes().to_vec())));
    script_quiet_contact(&mut cooperative, None, upload);
    cooperative.replace_courier();
    (0..4).for_each(|_| visit_quiet_charger(&mut cooperative, DEFAULT_WINDOW_BYTES));
    assert_eq!(read_log(&cooperative), (0, 0));

    cooperative.buy_energy(DriverId(1), QUIET, OPENING_WH).unwrap();
    visit_quiet_charger(&mut cooperative, DEFAULT_WINDOW_BYTES);
    let (length, backlog_entry_count) = read_log(&cooperative);
    assert!(backlog_entry_count > 1_500, "backlog_entry_count={backlog_entry_count}");

    cooperative.run_relay_contact(SELLERS[0]);
    (0..3).for_each(|_| visit_quiet_charger(&mut cooperative, DEFAULT_WINDOW_BYTES));
    assert_eq!(list_final_sellers(&cooperative), SELLERS);
    assert_eq!(read_log(&cooperative), (length, backlog_entry_count));
    script_quiet_contact(&mut cooperative, Some(DriverId(1)), Vec::new());
    assert_eq!(read_log(&cooperative), (length + 1, 0));
}

#[test]
fn charger_names_the_valleys_that_its_own_valley_validates() {
    let mut cooperative = create_backlog(0);
    set_quorum_set(&mut cooperative, QUIET.to_index(), 2, QuorumSet::new_flat(3, [8, 9, 10, 12].map(ChargerId)));
    let logs = read_quiet_summary(&mut cooperative).priority_logs;
    let valleys = logs.into_iter().filter_map(|log| FOUNDING.get_directory().get_valleys().find_valley(log));
    assert_eq!(Vec::from_iter(valleys.map(usize::from)), [3, 1, 2]);
}

/// An open bug. The handshake, the summaries and the statements take most of each short window.
#[test]
#[should_panic(expected = "windows of twice the ledger suffice")]
fn quiet_charger_catches_up_with_short_windows_that_add_up_to_twice_the_ledger() {
    let [control, sellers] = [3_000, 2_000].map(|window_bytes| {
        let mut cooperative = create_backlog(0);
        let replica = cooperative.machines[0].get_node().get_replica();
        let segments = SELLERS.into_iter().flat_map(|log| replica.read_segments(log, 0, u32::MAX));
        let ledger_bytes: usize = segments.map(|segment| SegmentWriter::measure(&segment, 0, u32::MAX, false)).sum();
        for _ in 0..(2 * ledger_bytes as u32).div_ceil(window_bytes) {
            cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..QUIET.0)));
            visit_quiet_charger(&mut cooperative, window_bytes);
        }
        list_final_sellers(&cooperative)
    });
    assert_eq!(control, SELLERS, "control");
    assert_eq!(sellers, SELLERS, "windows of twice the ledger suffice");
}
