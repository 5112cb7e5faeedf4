//! What a busy charger follows and relays once a day's entries exceed what a phone carries.

use std::sync::LazyLock;

use cowbridge_fba::{EchoRule, QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, UniformDraft, open_empty_office, run_contact};
use cowbridge_node::{Node, ValleyState};
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::{ChargerId, ChargerInfo, Claim, DriverId, Scope, TopUpRequest};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, StatementCache, StatementPosition};

/// Each validates its own logs.
const VALLEY_COUNT: u32 = 4;
const VALLEY_SIZE: u32 = 9;
/// The roster's sessions fill four windows a day.
pub static LARGE: LazyLock<Founding> = LazyLock::new(|| build_founding(28_000.0));
/// They fill two.
static SMALL: LazyLock<Founding> = LazyLock::new(|| build_founding(14_000.0));
/// Both are in the last valley, and follow only that in a large ledger.
const RELAY: ChargerId = ChargerId(35);
const NEIGHBOR: ChargerId = ChargerId(34);
const ENTRY_COUNT: u32 = 100;

fn list_chargers(valley: u32) -> Vec<ChargerId> {
    ChargerId::range(valley * VALLEY_SIZE..(valley + 1) * VALLEY_SIZE).collect()
}

fn build_set(valley: u32) -> QuorumSet {
    QuorumSet::new_flat(6, list_chargers(valley))
}

fn build_founding(daily_sessions: f32) -> Founding {
    let describe_charger = |charger: ChargerId| ChargerInfo {
        valley: format!("valley-{}", charger.0 / VALLEY_SIZE),
        daily_sessions,
        ..Founding::describe_charger(charger)
    };
    let mut founding =
        Founding::from_chargers(ChargerId::range(0..VALLEY_COUNT * VALLEY_SIZE).map(describe_charger).collect());
    let build_rule = |valley| (format!("valley-{valley}"), EchoRule::new(build_set(valley), 2).unwrap());
    let rules = Vec::from_iter((0..VALLEY_COUNT).map(build_rule));
    founding.network.directory =
        founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
    founding
}

pub fn create_cooperative(founding: &'static Founding) -> Cooperative {
    let (mut cooperative, mut policy) = (Cooperative::new(founding), QuorumPolicy::from(build_set(0)));
    policy.valley_rules =
        (0..VALLEY_COUNT).map(|valley| (format!("valley-{valley}"), QuorumRule::new(build_set(valley)))).collect();
    for machine in &mut cooperative.machines {
        machine.policy = policy.clone();
        machine.restart(0);
    }
    for charger in [RELAY, NEIGHBOR].map(|id| id.to_index()) {
        let charger = &mut cooperative.machines[charger].charger;
        charger.tuning.max_applied_log_count = 0;
        charger.get_node_mut().set_max_applied_log_count(0);
        charger.get_node_mut().set_min_followed_log_count(VALLEY_SIZE as usize);
    }
    cooperative.office = open_empty_office(founding, policy, 0);
    cooperative
}

/// Makes `length` entries of `log` final and certified in its valley. Only the new courier has them elsewhere.
fn certify_log(cooperative: &mut Cooperative, log: ChargerId, length: u32) {
    let (chargers, mut branch) = (list_chargers(log.0 / VALLEY_SIZE), Branch::new(cooperative.founding, log));
    branch.append_filler(length, 0);
    cooperative.machines[chargers[0]].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    cooperative.replace_courier();
    (0..2).for_each(|_| cooperative.gossip_among(&chargers));
    assert_eq!(cooperative.machines[chargers[0]].find_certified_checkpoint(log).unwrap().get_length(log), length);
}

fn visit_charger(cooperative: &mut Cooperative, charger: ChargerId, window_bytes: u32) {
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let exchange =
        run_contact(&mut cooperative.courier, &mut cooperative.machines[charger].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "{exchange:?}");
}

/// Advances the clock by 6 h, and gives `RELAY` entries of every log of the other valleys.
fn deliver_distant_logs(cooperative: &mut Cooperative) {
    for log in ChargerId::range(0..(VALLEY_COUNT - 1) * VALLEY_SIZE) {
        let mut branch = Branch::new(cooperative.founding, log);
        (0..ENTRY_COUNT).for_each(|_| branch.append_payment(DriverId(0), 100, DriverId(0)));
        cooperative.machines[RELAY].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    }
    cooperative.time += 6 * 3_600;
}

fn get_node(cooperative: &Cooperative, charger: ChargerId) -> &Node {
    cooperative.machines[charger].get_node()
}

#[test]
fn only_a_large_ledger_leaves_distant_valleys_certified_and_that_from_the_start() {
    for (founding, expected) in [(&*SMALL, ValleyState::Followed), (&*LARGE, ValleyState::Certified)] {
        let mut cooperative = create_cooperative(founding);
        for _ in 0..2 {
            let states =
                [ChargerId(0), NEIGHBOR].map(|log| get_node(&cooperative, RELAY).get_replica().get_log_state(log));
            assert_eq!(states, [expected, ValleyState::Applied]);
            // It has the default, which is more than the roster.
            assert_eq!(
                get_node(&cooperative, ChargerId(30)).get_replica().get_log_state(ChargerId(0)),
                ValleyState::Applied
            );
            cooperative.gossip_among(&[RELAY, ChargerId(30)]);
        }
    }
}

#[test]
fn distant_entries_become_final_and_distant_statements_reach_the_office_in_short_windows() {
    let mut cooperative = create_cooperative(&LARGE);
    cooperative.run_relay_contact(RELAY);
    certify_log(&mut cooperative, ChargerId(8), ENTRY_COUNT);
    // A 64th of it, which relayed statements get otherwise, holds two of them.
    let window_bytes = 60_000;
    visit_charger(&mut cooperative, RELAY, window_bytes);
    cooperative.replace_courier();
    visit_charger(&mut cooperative, RELAY, window_bytes);
    visit_charger(&mut cooperative, NEIGHBOR, window_bytes);
    let node = get_node(&cooperative, NEIGHBOR);
    assert_eq!(node.get_replica().get_log_state(ChargerId(8)), ValleyState::Certified);
    assert_eq!(node.get_replica().get_final_length(ChargerId(8)), ENTRY_COUNT);
    // Charger 8 has not written its own entries, so it signs nothing.
    assert!(ChargerId::range(0..8).all(|id| node.get_statements().get_statement(id, Scope::Primary).is_some()));
    cooperative.send_courier_to_office();
    assert_eq!(cooperative.office.get_node().get_replica().get_final_length(ChargerId(8)), ENTRY_COUNT);
}

#[test]
fn short_download_has_the_certificate_that_arrived_last() {
    for order in [[0, 1, 2], [2, 0, 1], [1, 2, 0]] {
        let mut cooperative = create_cooperative(&LARGE);
        for valley in order {
            certify_log(&mut cooperative, ChargerId(valley * VALLEY_SIZE + 1), 1_000);
            visit_charger(&mut cooperative, RELAY, DEFAULT_WINDOW_BYTES);
        }
        cooperative.replace_courier();
        visit_charger(&mut cooperative, RELAY, 3_000);
        visit_charger(&mut cooperative, NEIGHBOR, DEFAULT_WINDOW_BYTES);
        let replica = get_node(&cooperative, NEIGHBOR).get_replica();
        let lengths = order.map(|valley| replica.get_certified_length(ChargerId(valley * VALLEY_SIZE + 1)));
        assert_eq!([lengths[0], lengths[2]], [0, 1_000], "order={order:?}");
    }
}

/// Counts those of 40 phones that carry the last log of valley 2 out of `RELAY`, which holds that valley in `state`.
fn count_carrying_phones(state: ValleyState) -> usize {
    let mut cooperative = create_cooperative(&LARGE);
    cooperative.machines[RELAY].charger.get_node_mut().force_valley_state("valley-2", Some(state));
    cooperative.run_relay_contact(RELAY);
    deliver_distant_logs(&mut cooperative);
    let carries_log = |&driver: &DriverId| {
        cooperative.courier = LARGE.create_phone(driver, &MemoryDisk::new());
        // From about 10,000 bytes on, every phone takes all valleys.
        visit_charger(&mut cooperative, RELAY, 9_000);
        let (mut destination, plug_in) =
            (cooperative.machines[NEIGHBOR].duplicate().unwrap(), cooperative.plan_plug_in(0));
        run_contact(&mut cooperative.courier, &mut destination.charger, plug_in, usize::MAX);
        destination.get_node().get_replica().get_held_length(ChargerId(26)) > 0
    };
    DriverId::range(10..50).filter(carries_log).count()
}

#[test]
fn more_phones_carry_a_followed_valley_than_a_distant_one() {
    let [followed_count, distant_count] = [ValleyState::Followed, ValleyState::Certified].map(count_carrying_phones);
    assert!(distant_count > 0 && followed_count > distant_count * 3 / 2, "{followed_count} against {distant_count}");
}

#[test]
fn short_download_has_the_grants_for_nearby_chargers_ahead_of_later_ones_for_distant_chargers() {
    let mut cooperative = create_cooperative(&SMALL);
    let mut sign_top_up = |charger: ChargerId| {
        cooperative.time += 60;
        let time = cooperative.time;
        let request = TopUpRequest {
            parts_wh: vec![(charger, 100)],
            ..cooperative.phones[DriverId(2)].request_top_up(100, time)
        };
        cooperative.office.top_up(&request, &time.to_string(), time).unwrap();
        let number = cooperative.office.get_node().get_replica().get_held_records().last().unwrap().end - 1;
        cooperative.send_courier_to_office();
        cooperative.run_relay_contact(RELAY);
        number
    };
    let local_number = sign_top_up(NEIGHBOR);
    let distant_numbers = Vec::from_iter((0..60).map(|_| sign_top_up(ChargerId(0))));
    deliver_distant_logs(&mut cooperative);
    cooperative.replace_courier();
    visit_charger(&mut cooperative, RELAY, 10_000);
    assert!(cooperative.courier.has_cached_record(local_number));
    let distant_count = distant_numbers.iter().filter(|&&number| cooperative.courier.has_cached_record(number)).count();
    assert!((1..30).contains(&distant_count), "distant_count={distant_count}");
}

#[test]
fn distant_statement_that_repeats_its_claims_travels_only_every_third_day() {
    let (signer, quorum_set) = (ChargerId(0), &build_set(0));
    let mut cache = StatementCache::default();
    cache.note_interest(signer, Scope::Primary, 0);
    // The day and the claimed length of a new statement, and the days of the older ones whose holders get it.
    for (day, length, expected_days) in
        [(1, 1, vec![0]), (2, 1, vec![0]), (3, 2, vec![0, 1, 2]), (4, 2, vec![0, 1, 2]), (6, 2, vec![0, 1, 2, 3])]
    {
        let claims = &[[Some(Claim { length, hash: [1; 32] })]];
        let draft = UniformDraft { signer, counter: day * 1_440, quorum_set, claims, explicit_logs: &[] };
        cache.insert_arrival(&LARGE.sign_statement(&draft), 0);
        let describe_holder =
            |day| StatementPosition { counter: day * 1_440, ..StatementPosition::request_signer(signer) };
        let mut positions = Vec::from_iter((0..day).map(describe_holder));
        cache.remove_repeated_claims(&mut positions);
        assert_eq!(positions, Vec::from_iter(expected_days.into_iter().map(describe_holder)), "day={day}");
    }
}

#[test]
fn office_finalizes_by_a_certificate_without_statements() {
    let (mut cooperative, disk, log) = (create_cooperative(&LARGE), MemoryDisk::new(), ChargerId(8));
    certify_log(&mut cooperative, log, ENTRY_COUNT);
    cooperative.courier = LARGE.create_phone(DriverId(99), &disk);
    (0..4).for_each(|_| _ = cooperative.run_relay_contact(ChargerId(0)));
    cooperative.courier.save_relay(cooperative.time).unwrap();
    disk.discard_file("relay-statements");
    cooperative.courier = Phone::open(LARGE.region.clone(), Box::new(disk)).unwrap();
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(RELAY);
    assert_eq!(get_node(&cooperative, RELAY).get_replica().get_final_length(log), ENTRY_COUNT);
    let replica = cooperative.office.get_node().get_replica();
    assert_eq!(replica.get_held_length(log), ENTRY_COUNT);
    assert_eq!(replica.get_final_length(log), ENTRY_COUNT, "the office takes certificates");
}
