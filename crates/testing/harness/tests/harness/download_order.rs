//! What a phone takes when its download cannot hold all of a charger's arrivals.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, ScriptedPhone, UniformDraft, run_contact};
use cowbridge_office::AccountKeys;
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::{ChargerId, Claim, DriverId, Statement, codec::encode};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{
    DEFAULT_WINDOW_BYTES, Link, Message, Refusal, Sender, StatementPosition, StatementQueue, Summary,
};

/// Twelve valleys of two chargers. The last one is that of `SOURCE`.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[2; 12]));
const SOURCE: ChargerId = ChargerId(23);
const NEIGHBOR: ChargerId = ChargerId(22);
const SIGNERS: Range<u32> = 0..22;
const ENTRY_COUNT: u32 = 60;
/// Holds the entries of less than half of the logs.
const SHORT_WINDOW_BYTES: u32 = 14_000;

/// Advances the clock by 6 h, and gives `charger` the entries of `logs`.
fn deliver_logs(cooperative: &mut Cooperative, charger: ChargerId, logs: Range<u32>) {
    let encode_log = |log| {
        let mut branch = Branch::new(&FOUNDING, log);
        (0..ENTRY_COUNT).for_each(|_| branch.append_payment(DriverId(0), 100, DriverId(0)));
        Message::Segments(branch.encode())
    };
    upload_messages(cooperative, charger, ChargerId::range(logs).map(encode_log).collect());
}

/// Advances the clock by 6 h, and gives `charger` the `messages`. Returns the download for a phone that holds nothing,
/// and requests the statements of [`SIGNERS`].
fn upload_messages(cooperative: &mut Cooperative, charger: ChargerId, mut messages: Vec<Message>) -> Vec<Message> {
    cooperative.time += 6 * 3_600;
    let charger = &mut cooperative.machines[charger].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    let summary = Summary {
        statements: ChargerId::range(SIGNERS).map(StatementPosition::request_signer).collect(),
        ..Summary::default()
    };
    messages.push(Message::Summary(summary.encode(Some(&Summary::default()))));
    phone.exchange(charger, &messages).unwrap()
}

/// Returns a statement that echoes one entry of each log.
fn sign_statement(signer: ChargerId) -> Arc<Statement> {
    let (quorum_set, claims) =
        (&QuorumSet::new_flat(3, ChargerId::range(0..4)), &[[Some(Claim { length: 1, hash: [1; 32] })]; 22]);
    FOUNDING.sign_statement(&UniformDraft { signer, counter: 1, quorum_set, claims, explicit_logs: &[] })
}

fn sign_statements(signers: Range<u32>) -> Vec<Message> {
    ChargerId::range(signers).map(|signer| Message::Statement(sign_statement(signer).as_bytes().to_vec())).collect()
}

fn visit_charger(cooperative: &mut Cooperative, phone: &mut Phone, charger: ChargerId, window_bytes: u32) {
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let exchange = run_contact(phone, &mut cooperative.machines[charger].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "{exchange:?}");
}

/// Returns the logs that the phone of `driver` carries out of `SOURCE` in a short window. Each of the `deliveries` has
/// reached `SOURCE` in one contact.
fn list_carried_logs(driver: DriverId, deliveries: impl IntoIterator<Item = Range<u32>>) -> Vec<ChargerId> {
    let (mut cooperative, mut phone) = (Cooperative::new(&FOUNDING), FOUNDING.create_phone(driver, &MemoryDisk::new()));
    cooperative.run_relay_contact(SOURCE);
    deliveries.into_iter().for_each(|logs| deliver_logs(&mut cooperative, SOURCE, logs));
    visit_charger(&mut cooperative, &mut phone, SOURCE, SHORT_WINDOW_BYTES);
    visit_charger(&mut cooperative, &mut phone, ChargerId(0), DEFAULT_WINDOW_BYTES);
    let replica = cooperative.machines[0].get_node().get_replica();
    ChargerId::range(0..SOURCE.0).filter(|&log| replica.get_held_length(log) == ENTRY_COUNT).collect()
}

#[test]
fn most_phones_take_the_chargers_own_valley_and_together_they_take_all() {
    let carried_logs =
        Vec::from_iter(DriverId::range(10..40).map(|driver| list_carried_logs(driver, Some(2..SOURCE.0))));
    let count_phones = |log| carried_logs.iter().filter(|logs| logs.contains(&log)).count();
    assert!(carried_logs.iter().all(|logs| logs.len() < 11) && count_phones(NEIGHBOR) > 22, "{carried_logs:?}");
    assert!(
        ChargerId::range(2..NEIGHBOR.0).all(|log| (1..count_phones(NEIGHBOR)).contains(&count_phones(log))),
        "{carried_logs:?}"
    );
}

#[test]
fn each_phone_takes_the_valley_that_arrived_last() {
    for driver in DriverId::range(10..15) {
        let logs = list_carried_logs(driver, [2..10, 12..SOURCE.0, 10..12]);
        assert!([10, 11].map(ChargerId).iter().all(|log| logs.contains(log)) && logs.len() < 11, "{driver}: {logs:?}");
    }
}

#[test]
fn short_download_exposes_a_fork_in_any_valley() {
    for driver in DriverId::range(10..15) {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let mut phone = FOUNDING.create_phone(driver, &MemoryDisk::new());
        let mut branch = Branch::new(&FOUNDING, ChargerId(12));
        branch.append_payment(DriverId(0), 200, DriverId(0));
        upload_messages(&mut cooperative, ChargerId(0), vec![Message::Segments(branch.encode())]);
        visit_charger(&mut cooperative, &mut phone, ChargerId(0), DEFAULT_WINDOW_BYTES);
        cooperative.run_relay_contact(SOURCE);
        deliver_logs(&mut cooperative, SOURCE, 2..SOURCE.0);
        visit_charger(&mut cooperative, &mut phone, SOURCE, SHORT_WINDOW_BYTES);
        visit_charger(&mut cooperative, &mut phone, ChargerId(1), DEFAULT_WINDOW_BYTES);
        assert_eq!(cooperative.machines[1].get_node().get_status().convicted, [ChargerId(12)], "driver={driver}");
    }
}

#[test]
fn short_download_continues_the_phones_tips_from_two_days_ago() {
    assert_tips_continue(9, 7);
}

#[test]
fn short_download_continues_the_tips_of_quiet_logs_from_a_week_ago() {
    assert_tips_continue(29, 2);
}

/// The phone's last visit was after the first of `round_count` deliveries of `entry_count` entries per log.
fn assert_tips_continue(round_count: u32, entry_count: u32) {
    let (mut cooperative, mut phone) =
        (Cooperative::new(&FOUNDING), FOUNDING.create_phone(DriverId(10), &MemoryDisk::new()));
    let mut branches = Vec::from_iter(ChargerId::range(2..SOURCE.0).map(|log| Branch::new(&FOUNDING, log)));
    cooperative.run_relay_contact(SOURCE);
    for round in 0..round_count {
        let extend_branch = |branch: &mut Branch| {
            (0..entry_count).for_each(|_| branch.append_payment(DriverId(0), 100, DriverId(0)));
            Message::Segments(branch.encode())
        };
        upload_messages(&mut cooperative, SOURCE, branches.iter_mut().map(extend_branch).collect());
        if round == 0 {
            visit_charger(&mut cooperative, &mut phone, SOURCE, DEFAULT_WINDOW_BYTES);
        }
    }
    visit_charger(&mut cooperative, &mut phone, SOURCE, SHORT_WINDOW_BYTES);
    visit_charger(&mut cooperative, &mut phone, ChargerId(0), DEFAULT_WINDOW_BYTES);
    let replica = cooperative.machines[0].get_node().get_replica();
    let complete_count =
        ChargerId::range(2..SOURCE.0).filter(|&log| replica.get_held_length(log) == round_count * entry_count).count();
    assert!((2..branches.len()).contains(&complete_count), "complete_count={complete_count}");
}

#[test]
fn statements_that_arrived_last_go_first() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let uploads = [0..0, 0..8, 16..22, 8..16].map(sign_statements);
    let [.., download] = uploads.map(|messages| upload_messages(&mut cooperative, SOURCE, messages));
    let signers = download.iter().filter_map(|message| match message {
        Message::Statement(bytes) => Some(Statement::decode(bytes).unwrap().signer),
        _ => None,
    });
    assert_eq!(Vec::from_iter(signers), Vec::from_iter((8..22).chain(0..8).map(ChargerId)));
}

#[test]
fn each_prefix_of_a_download_has_entries_and_statements() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    deliver_logs(&mut cooperative, SOURCE, 2..SOURCE.0);
    let download = upload_messages(&mut cooperative, SOURCE, sign_statements(SIGNERS));
    let (mut statement_count, mut segment_bytes) = (0, 0);
    for message in &download {
        match message {
            Message::Statement(_) => statement_count += 1,
            Message::Segments(_) => segment_bytes += encode(message).len(),
            _ => {}
        }
        // A valley has up to 3 kB, and a coded statement 300 to 500 B.
        let expected_counts =
            (segment_bytes.saturating_sub(3_000) / 1_000).min(SIGNERS.len())..=segment_bytes / 600 + 1;
        assert!(expected_counts.contains(&statement_count), "{statement_count} statements after {segment_bytes} B");
    }
    assert!(statement_count == SIGNERS.len() && segment_bytes > 20_000, "{statement_count}, {segment_bytes}");
}

#[test]
fn statements_go_on_after_one_that_did_not_fit_its_share() {
    let (mut sending, mut receiving) = (
        Link::initiate(FOUNDING.get_directory().get_network(), 100_000).unwrap(),
        Link::respond(FOUNDING.get_directory().get_network(), 100_000).unwrap(),
    );
    receiving.push(&sending.take_output()).unwrap();
    sending.push(&receiving.take_output()).unwrap();
    let statements = Vec::from_iter(ChargerId::range(SIGNERS).map(sign_statement));
    let mut queue = StatementQueue::new(statements.iter().map(|statement| (0, statement)).collect(), usize::MAX);
    let mut sender = Sender::new(&mut sending, 0);
    [10, 2_000].into_iter().for_each(|byte_count| sender.limit_bytes(byte_count, |sender| queue.send_budgeted(sender)));
    queue.send_rest(&mut sender);
    receiving.push(&sending.take_output()).unwrap();
    for statement in &statements {
        assert!(matches!(receiving.receive(), Ok(Some(Message::Statement(bytes))) if bytes == statement.as_bytes()));
    }
}

#[test]
fn short_downloads_close_the_gap_before_the_entries_that_came_with_a_receipt() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let node = cooperative.machines[SOURCE].charger.get_node_mut();
    for driver in DriverId::range(10..2_000) {
        node.append_entry(vec![cowbridge_protocol::Operation::OpenAccount { driver }], &[], 0).unwrap();
    }
    let plug_in = PlugIn { window_bytes: 6_000, ..cooperative.plan_plug_in(1_000) };
    let mut phone = cooperative.phones.remove(0);
    let exchange = run_contact(&mut phone, &mut cooperative.machines[SOURCE].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.sale.unwrap().is_ok());
    (0..5).for_each(|_| visit_charger(&mut cooperative, &mut phone, SOURCE, 6_000));
    visit_charger(&mut cooperative, &mut phone, ChargerId(0), DEFAULT_WINDOW_BYTES);
    let get_length =
        |charger: ChargerId| cooperative.machines[charger].get_node().get_replica().get_held_length(SOURCE);
    assert_eq!(get_length(ChargerId(0)), get_length(SOURCE));
}

/// Returns a cooperative in which a phone has taken one short download from `SOURCE` to charger 0. `SOURCE` has
/// the entries of `logs`, and a revocation between 80 top-ups.
fn carry_records(logs: Range<u32>) -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    (0..40).for_each(|_| cooperative.top_up(DriverId(2), 100));
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(1), cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(SOURCE);
    (0..40).for_each(|_| cooperative.top_up(DriverId(2), 100));
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(SOURCE);
    deliver_logs(&mut cooperative, SOURCE, logs);
    let mut phone = FOUNDING.create_phone(DriverId(0), &MemoryDisk::new());
    visit_charger(&mut cooperative, &mut phone, SOURCE, 9_000);
    visit_charger(&mut cooperative, &mut phone, ChargerId(0), DEFAULT_WINDOW_BYTES);
    cooperative
}

fn count_carried_records(cooperative: &Cooperative) -> usize {
    cooperative.machines[0].get_node().get_replica().get_held_records().iter().flat_map(Clone::clone).count()
}

#[test]
fn short_download_has_the_revocation_and_few_top_ups() {
    let mut cooperative = carry_records(0..22);
    let record_count = count_carried_records(&cooperative);
    assert_eq!(cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000), Err(Refusal::AccountBlocked));
    assert!((2..30).contains(&record_count), "record_count={record_count}");
}

#[test]
fn records_take_the_bytes_that_entries_leave() {
    assert_eq!(count_carried_records(&carry_records(0..0)), 81);
}
