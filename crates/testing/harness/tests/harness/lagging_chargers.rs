//! What a charger that lags gets once its valleys have certificates.

use std::sync::LazyLock;

use cowbridge_fba::{EchoRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, ScriptedPhone, open_empty_office, run_contact};
use cowbridge_node::{Replica, ValleyState};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{Accusation, ChargerId, DriverId, SegmentWriter};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message};

/// Valley 0 validates all four. Phones do not know the founding sets.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let mut founding = Founding::from_valley_sizes(&[9, 8, 8, 9]);
    let rules = [0, 1, 2, 3].map(|valley| (format!("valley-{valley}"), EchoRule::new(build_set(), 2).unwrap()));
    founding.network.directory =
        founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
    founding
});
/// Of each of the valleys 1 to 3, the last log that the tests write.
const LOGS: [ChargerId; 3] = [ChargerId(16), ChargerId(24), ChargerId(32)];
/// In valley 3.
const QUIET: ChargerId = ChargerId(33);
const DAY_S: i64 = 86_400;

fn build_set() -> QuorumSet {
    QuorumSet::new_flat(6, ChargerId::range(0..9))
}

fn list_validators() -> Vec<ChargerId> {
    ChargerId::range(0..9).collect()
}

/// Returns a cooperative, and `log_count` empty logs of each of the valleys 1 to 3.
fn create_cooperative(log_count: u32) -> (Cooperative, Vec<Branch>) {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for machine in &mut cooperative.machines {
        machine.policy = build_set().into();
        machine.restart(0);
    }
    cooperative.office = open_empty_office(&FOUNDING, build_set().into(), 0);
    let logs = LOGS.into_iter().flat_map(|last| ChargerId::range(last.0 + 1 - log_count..last.0 + 1));
    (cooperative, logs.map(|log| Branch::new(&FOUNDING, log)).collect())
}

/// Makes `length` entries of each branch final at the validators.
fn extend_logs(cooperative: &mut Cooperative, branches: &mut [Branch], length: u32) {
    for branch in branches {
        branch.append_filler(length - branch.get_length(), 0);
        cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    }
    cooperative.gossip_among(&list_validators());
    cooperative.gossip_among(&list_validators());
}

/// Returns a cooperative in which `QUIET` holds nothing, and the bytes of one valley. In each, `log_count` logs have
/// `final_length` final entries, of which `certified_length` have a certificate: a round has only one.
fn create_backlog(log_count: u32, certified_length: u32, final_length: u32) -> (Cooperative, u32) {
    let (mut cooperative, mut branches) = create_cooperative(log_count);
    for length in [certified_length, final_length] {
        extend_logs(&mut cooperative, &mut branches, length);
    }
    assert_eq!(
        cooperative.machines[0].find_certified_checkpoint(LOGS[0]).unwrap().get_length(LOGS[0]),
        certified_length
    );
    let segments = cooperative.machines[0].get_node().get_replica().read_segments(LOGS[0], 0, u32::MAX);
    let log_bytes: usize = segments.map(|it| SegmentWriter::measure(&it, 0, u32::MAX, false)).sum();
    (cooperative, log_count * log_bytes as u32)
}

/// Sends the courier to `QUIET`, a day after its last visitor.
fn visit_quiet_charger(cooperative: &mut Cooperative, window_bytes: u32) {
    cooperative.time += DAY_S;
    run_quiet_contact(cooperative, window_bytes);
}

fn run_quiet_contact(cooperative: &mut Cooperative, window_bytes: u32) {
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let exchange = run_contact(&mut cooperative.courier, &mut cooperative.machines[QUIET].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "{exchange:?}");
}

fn get_replica(cooperative: &Cooperative) -> &Replica {
    cooperative.machines[QUIET].get_node().get_replica()
}

fn list_final_lengths(cooperative: &Cooperative) -> [u32; 3] {
    LOGS.map(|log| get_replica(cooperative).get_final_length(log))
}

fn count_records(cooperative: &Cooperative) -> u32 {
    cooperative.machines[QUIET].get_node().get_status().record_count
}

#[test]
fn first_short_window_certifies_every_valley() {
    let (mut cooperative, valley_bytes) = create_backlog(1, 3_000, 3_000);
    visit_quiet_charger(&mut cooperative, valley_bytes / 3);
    assert_eq!(LOGS.map(|log| get_replica(&cooperative).get_certified_length(log)), [3_000; 3]);
    assert_eq!(list_final_lengths(&cooperative), [0; 3]);
}

#[test]
fn charger_that_is_far_behind_finalizes_its_valley_by_statements_and_the_next_by_its_certificate() {
    let (mut cooperative, valley_bytes) = create_backlog(8, 320, 384);
    visit_quiet_charger(&mut cooperative, 5 * valley_bytes / 2);
    assert_eq!(list_final_lengths(&cooperative), [320, 0, 384]);
    visit_quiet_charger(&mut cooperative, 5 * valley_bytes / 2);
    assert_eq!(list_final_lengths(&cooperative), [384; 3]);
}

#[test]
fn statements_that_a_certificate_supersedes_take_no_bytes_from_entries() {
    let (mut cooperative, valley_bytes) = create_backlog(8, 384, 384);
    visit_quiet_charger(&mut cooperative, 3 * valley_bytes / 2);
    assert_eq!(list_final_lengths(&cooperative), [0, 0, 384]);
    assert!(cooperative.machines[QUIET].get_node().get_statements().list_statements().count() < 3);
}

#[test]
fn overloaded_charger_follows_fewer_valleys_and_ends_with_every_entry_within_twice_the_ledger() {
    let (mut cooperative, valley_bytes) = create_backlog(1, 3_000, 3_000);
    let (window_bytes, mut states) = (valley_bytes / 5, Vec::new());
    for _ in 0..2 * 3 * valley_bytes / window_bytes {
        cooperative.gossip_among(&list_validators());
        visit_quiet_charger(&mut cooperative, window_bytes);
        states.push(get_replica(&cooperative).get_log_state(LOGS[1]) == ValleyState::Certified);
        assert_eq!(get_replica(&cooperative).get_log_state(LOGS[2]), ValleyState::Applied);
    }
    states.dedup();
    assert_eq!(states, [false, true, false]);
    assert_eq!(list_final_lengths(&cooperative), [3_000; 3]);
}

/// Each day adds `daily_length` entries to 24 logs, and brings `QUIET` a burst of `visit_count` short windows.
fn check_overload(daily_length: u32, visit_count: u32, window_bytes: u32, restarts: bool) {
    let (mut cooperative, mut branches) = create_cooperative(8);
    let list_certified_lengths =
        |cooperative: &Cooperative| LOGS.map(|it| get_replica(cooperative).get_certified_length(it));
    for day in 1..=8 {
        cooperative.time += DAY_S;
        extend_logs(&mut cooperative, &mut branches, day * daily_length);
        for _ in 0..visit_count {
            if restarts {
                cooperative.machines[QUIET].restart(0);
            }
            run_quiet_contact(&mut cooperative, window_bytes);
        }
        if day >= 7 {
            assert_eq!(list_certified_lengths(&cooperative), [day * daily_length; 3], "day={day}");
            assert_eq!(get_replica(&cooperative).get_log_state(LOGS[1]), ValleyState::Certified, "day={day}");
        }
    }
    assert!(list_final_lengths(&cooperative)[1] < 6 * daily_length, "{:?}", list_final_lengths(&cooperative));

    (0..2).for_each(|_| visit_quiet_charger(&mut cooperative, DEFAULT_WINDOW_BYTES));
    assert_eq!(list_final_lengths(&cooperative), [8 * daily_length; 3]);
    assert_ne!(get_replica(&cooperative).get_log_state(LOGS[1]), ValleyState::Certified);
}

#[test]
fn charger_with_a_growing_backlog_gets_every_certified_head_and_later_every_entry() {
    check_overload(64, 1, 8_000, false);
}

#[test]
fn charger_that_restarts_before_each_visit_notices_its_growing_backlog() {
    check_overload(64, 1, 8_000, true);
}

#[test]
fn charger_whose_visits_come_in_bursts_notices_its_growing_backlog() {
    check_overload(448, 20, 3_000, false);
}

/// Each of [`LOGS`] ends in a transfer of 7,000 Wh to `QUIET`, for the driver with its index. `QUIET` has had two windows,
/// which hold less than one of those logs.
fn create_transfers_after_backlog() -> Cooperative {
    const SEQUENCE: u32 = 4_000;
    let (mut cooperative, mut branches) = create_cooperative(1);
    for (driver, branch) in (0..).map(DriverId).zip(&mut branches) {
        branch.append_filler(SEQUENCE, 0);
        branch.append_transfer(driver, QUIET, 7_000);
    }
    extend_logs(&mut cooperative, &mut branches, SEQUENCE + 1);
    let node = cooperative.machines[QUIET].charger.get_node_mut();
    (0..3).for_each(|valley| node.force_valley_state(&format!("valley-{valley}"), Some(ValleyState::Followed)));
    (0..2).for_each(|_| visit_quiet_charger(&mut cooperative, 8_000));
    assert!(LOGS.iter().all(|&log| get_replica(&cooperative).get_held_length(log) < SEQUENCE));
    cooperative
}

fn drain_escrow(cooperative: &mut Cooperative, driver: u32) -> u32 {
    cooperative.buy_energy(DriverId(driver), QUIET, 400_000).map_or(0, |receipt| receipt.terms.paid_wh)
}

/// An open bug. A charger reads only the lists of the valleys that it holds as certified.
#[test]
#[should_panic(expected = "transfers from other valleys precede the backlog")]
fn transfers_from_other_valleys_precede_the_backlog_and_none_is_lost_or_repeated() {
    let mut cooperative = create_transfers_after_backlog();
    let amounts_wh = [0, 1].map(|driver| drain_escrow(&mut cooperative, driver));
    assert_eq!(amounts_wh, [OPENING_WH + 7_000; 2], "transfers from other valleys precede the backlog");
    visit_quiet_charger(&mut cooperative, DEFAULT_WINDOW_BYTES);
    assert_eq!([0, 1, 2].map(|driver| drain_escrow(&mut cooperative, driver)), [0, 0, OPENING_WH + 7_000]);
}

/// An open bug. A transfer list omits the transfers within its valley.
#[test]
#[should_panic(expected = "a transfer from the own valley precedes the backlog")]
fn transfer_from_the_own_valley_precedes_the_backlog() {
    let amount_wh = drain_escrow(&mut create_transfers_after_backlog(), 2);
    assert_eq!(amount_wh, OPENING_WH + 7_000, "a transfer from the own valley precedes the backlog");
}

/// An open bug. Entries and statements fill a short download, and its share for checkpoints holds one certificate or none.
#[test]
#[should_panic(expected = "a visitor with short windows brings every certificate")]
fn visitor_with_short_windows_brings_every_certified_head() {
    let [control, lengths] = [false, true].map(|is_short| {
        let (mut cooperative, valley_bytes) = create_backlog(8, 384, 384);
        let window_bytes = if is_short { valley_bytes / 3 } else { DEFAULT_WINDOW_BYTES };
        cooperative.replace_courier();
        let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
        let exchange = run_contact(&mut cooperative.courier, &mut cooperative.machines[0].charger, plug_in, usize::MAX);
        assert!(exchange.outcome.is_synced, "{exchange:?}");
        visit_quiet_charger(&mut cooperative, DEFAULT_WINDOW_BYTES);
        LOGS.map(|log| get_replica(&cooperative).get_certified_length(log))
    });
    assert_eq!(control, [384; 3], "control");
    assert_eq!(lengths, [384; 3], "a visitor with short windows brings every certificate");
}

#[test]
fn accusations_that_each_cost_a_replay_convict_at_the_next_visit() {
    let (mut cooperative, mut branches) = create_cooperative(1);
    let node = cooperative.machines[QUIET].charger.get_node_mut();
    (0..3).for_each(|valley| node.force_valley_state(&format!("valley-{valley}"), Some(ValleyState::Certified)));
    for branch in &mut branches[..2] {
        branch.append_filler(2_100, 0);
        branch.append_payment(DriverId(0), 1_000, DriverId(1));
        node.receive_segments(&branch.encode()).unwrap();
        let segment = SegmentWriter::encode_all([branch.get_tip_at(branch.get_length())]);
        node.receive_accusation(&Accusation::InvalidEntry { sequence: 2_100, segment }, &mut 0).unwrap();
    }
    assert!(node.get_evidence().is_empty());
    visit_quiet_charger(&mut cooperative, DEFAULT_WINDOW_BYTES);
    assert_eq!(Vec::from_iter(cooperative.machines[QUIET].get_node().get_evidence().keys().copied()), LOGS[..2]);
}

#[test]
fn evidence_that_exceeds_its_share_precedes_the_entries() {
    let (mut cooperative, valley_bytes) = create_backlog(3, 2_000, 2_000);
    let mut branch = Branch::new(&FOUNDING, ChargerId(9));
    branch.append_payment(DriverId(0), 1_000, DriverId(1));
    (1..64).for_each(|_| branch.append_bytes(&[0; 255], &[0; 255]));
    cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    (0..2).for_each(|_| _ = cooperative.run_relay_contact(ChargerId(0)));
    let node = cooperative.machines[QUIET].charger.get_node_mut();
    node.force_valley_state("valley-1", Some(ValleyState::Followed));
    assert!(3 * valley_bytes > 100_000, "valley_bytes={valley_bytes}");
    visit_quiet_charger(&mut cooperative, 100_000);
    assert!(cooperative.machines[QUIET].get_node().get_evidence().contains_key(&ChargerId(9)));
}

#[test]
fn records_follow_the_entries_of_followed_valleys_and_precede_those_of_certified_ones() {
    for (state, expected_lengths, has_all_records) in
        [(ValleyState::Followed, [1_000; 3], false), (ValleyState::Certified, [0, 0, 1_000], true)]
    {
        let (mut cooperative, valley_bytes) = create_backlog(1, 1_000, 1_000);
        let record_count = valley_bytes / 12;
        (0..record_count).for_each(|_| cooperative.top_up(DriverId(2), 100));
        cooperative.send_courier_to_office();
        let unvisited = cooperative.machines[QUIET].duplicate().unwrap();
        // The smallest window that brings the expected entries, or all records.
        for window_bytes in (valley_bytes..DEFAULT_WINDOW_BYTES).step_by(1_000) {
            cooperative.machines[QUIET] = unvisited.duplicate().unwrap();
            let node = cooperative.machines[QUIET].charger.get_node_mut();
            (0..3).for_each(|valley| node.force_valley_state(&format!("valley-{valley}"), Some(state)));
            visit_quiet_charger(&mut cooperative, window_bytes);
            if list_final_lengths(&cooperative) == [1_000; 3] || count_records(&cooperative) == record_count {
                break;
            }
        }
        let actual = (list_final_lengths(&cooperative), count_records(&cooperative) == record_count);
        assert_eq!(actual, (expected_lengths, has_all_records), "state={state:?}");
    }
}

#[test]
fn busy_charger_spares_most_short_windows_the_checkpoints_while_entries_arrive() {
    let (mut cooperative, valley_bytes) = create_backlog(1, 64, 1_000);
    let count_exchanges = |cooperative: &mut Cooperative, window_bytes| {
        let has_positions = |_: &u32| {
            let charger = &mut cooperative.machines[1].charger;
            let mut phone = ScriptedPhone::connect(&FOUNDING, charger, window_bytes, cooperative.time).unwrap();
            let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]);
            phone.disconnect(charger);
            answers.unwrap().iter().any(|message| matches!(message, Message::CheckpointPositions(_)))
        };
        (0..40).filter(has_positions).count()
    };
    assert_eq!(count_exchanges(&mut cooperative, DEFAULT_WINDOW_BYTES), 40);
    let exchange_count = count_exchanges(&mut cooperative, valley_bytes);
    assert!((1..20).contains(&exchange_count), "exchange_count={exchange_count}");
    for _ in 0..48 {
        cooperative.time += 3_600;
        cooperative.run_relay_contact(ChargerId(1));
    }
    assert_eq!(count_exchanges(&mut cooperative, valley_bytes), 40);
}
