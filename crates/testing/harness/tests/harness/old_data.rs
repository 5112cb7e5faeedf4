//! Records and entries that phones have evicted, or that chargers no longer offer, reach the chargers that lack them.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, Machine, OPENING_WH, run_seeds};
use cowbridge_node::{ARCHIVE_FILE, Identity, IncompleteLog};
use cowbridge_office::{AccountKeys, ChargerLifecycle, PlanPublisher, ValidatorSets};
use cowbridge_phone::{CacheLimits, Phone};
use cowbridge_protocol::{ChargerId, DriverId, RecordNumber, SegmentWriter, TopUpRequest};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const WINDOW_BYTES: u32 = 100_000;
const DAY_S: i64 = 86_400;
const VALIDATORS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
/// It validates nothing.
const QUIET: ChargerId = ChargerId(4);
const ALL: [ChargerId; 5] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), QUIET];
/// The tests write its log, and nobody visits it.
const IDLE: ChargerId = ChargerId(5);
/// A grant takes more than this in a phone's cache.
const MIN_GRANT_BYTES: usize = 55;
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(IDLE.0 + 1));

fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.window_bytes = WINDOW_BYTES;
    let limits = CacheLimits::from_window(WINDOW_BYTES);
    cooperative.phones.iter_mut().for_each(|phone| phone.set_cache_limits(limits));
    cooperative.courier = create_visitor();
    cooperative
}

fn create_visitor() -> Phone {
    let mut phone = FOUNDING.create_phone(DriverId(99), &MemoryDisk::new());
    phone.set_cache_limits(CacheLimits::from_window(WINDOW_BYTES));
    phone
}

fn run_relay_contact(cooperative: &mut Cooperative, route: &[ChargerId], round_count: usize) {
    for &charger in route.iter().cycle().take(round_count * route.len()) {
        let exchange = cooperative.run_relay_contact(charger);
        assert!(exchange.outcome.is_synced, "charger={charger}: {exchange:?}");
    }
}

/// Returns the number of the grant.
fn sign_grant(cooperative: &mut Cooperative, driver: DriverId, charger: ChargerId, amount_wh: u32) -> RecordNumber {
    cooperative.time += 1;
    let request = TopUpRequest {
        parts_wh: vec![(charger, amount_wh)],
        last_record: find_newest_record(cooperative),
        records: Vec::new(),
        key: cooperative.phones[driver].get_public_key(),
    };
    cooperative.office.top_up(&request, &cooperative.time.to_string(), cooperative.time).unwrap();
    find_newest_record(cooperative).unwrap()
}

fn find_newest_record(cooperative: &Cooperative) -> Option<RecordNumber> {
    cooperative.office.get_node().get_replica().get_held_records().last().map(|run| run.end - 1)
}

/// Signs more grants than `cache_count` caches hold, over more than a week. The courier carries them to `chargers`.
fn overflow_cache(cooperative: &mut Cooperative, cache_count: usize, chargers: &[ChargerId]) {
    const BATCH_COUNT: usize = 10;
    let grant_count = cache_count * CacheLimits::from_window(WINDOW_BYTES).record_bytes / MIN_GRANT_BYTES;
    for _ in 0..BATCH_COUNT {
        cooperative.time += DAY_S;
        (0..grant_count / BATCH_COUNT).for_each(|_| _ = sign_grant(cooperative, DriverId(2), IDLE, 100));
        (0..2).for_each(|_| cooperative.send_courier_to_office());
        run_relay_contact(cooperative, chargers, 2);
    }
}

/// Fails unless the courier has evicted the record `number`. It may have taken it again, in a random sample.
fn evict_record(cooperative: &mut Cooperative, number: RecordNumber, chargers: &[ChargerId]) {
    if cooperative.courier.has_cached_record(number) {
        overflow_cache(cooperative, 1, chargers);
    }
    assert!(!cooperative.courier.has_cached_record(number));
}

/// Buys more than the opening balance, so that the entry cites the driver's grant.
fn spend_grant(cooperative: &mut Cooperative, driver: DriverId, charger: ChargerId) {
    let amount_wh = OPENING_WH + 1_000;
    assert_eq!(cooperative.buy_energy(driver, charger, amount_wh).unwrap().terms.paid_wh, amount_wh);
}

/// Gives the validators a log of `entry_count` entries, which then stays idle. Returns its bytes.
fn finalize_idle_log(cooperative: &mut Cooperative, entry_count: u32) -> usize {
    let mut branch = Branch::new(&FOUNDING, IDLE);
    branch.append_filler(entry_count, 0);
    let commuter = std::mem::replace(&mut cooperative.courier, FOUNDING.create_phone(DriverId(99), &MemoryDisk::new()));
    cooperative.window_bytes = DEFAULT_WINDOW_BYTES;
    for charger in VALIDATORS {
        cooperative.machines[charger].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    }
    cooperative.gossip_among(&VALIDATORS);
    (cooperative.courier, cooperative.window_bytes) = (commuter, WINDOW_BYTES);
    for charger in VALIDATORS {
        assert_eq!(cooperative.machines[charger].get_node().get_replica().get_final_length(IDLE), entry_count);
        cooperative.machines[charger].restart(0);
    }
    branch.encode().len()
}

/// Returns the first of `chargers` that has not applied every entry of their logs and of [`IDLE`], or does not sell.
fn find_lagging(cooperative: &Cooperative, chargers: &[ChargerId]) -> Option<ChargerId> {
    let get_node = |charger: ChargerId| cooperative.machines[charger].get_node();
    chargers.iter().copied().find(|&charger| {
        let is_applied = |&log: &ChargerId| {
            let length = chargers.iter().map(|&other| get_node(other).get_replica().get_held_length(log)).max();
            Some(get_node(charger).get_replica().get_applied_length(log)) == length
        };
        !chargers.iter().chain([&IDLE]).all(is_applied) || get_node(charger).get_own_state().is_err()
    })
}

#[track_caller]
fn assert_caught_up(cooperative: &Cooperative, chargers: &[ChargerId]) {
    if let Some(charger) = find_lagging(cooperative, chargers) {
        panic!("charger={charger} lags: {:?}", cooperative.machines[charger].get_node().get_status());
    }
    let list_claims = |charger: ChargerId| cooperative.machines[charger].list_final_claims();
    chargers.iter().for_each(|&charger| assert_eq!(list_claims(charger), list_claims(chargers[0])));
}

#[test]
fn sale_that_cites_an_evicted_grant_becomes_final_after_a_closed_road() {
    let mut cooperative = create_cooperative();
    let grant = sign_grant(&mut cooperative, DriverId(0), ChargerId(0), 9_000);
    overflow_cache(&mut cooperative, 2, &VALIDATORS[..2]);
    evict_record(&mut cooperative, grant, &VALIDATORS[..2]);
    spend_grant(&mut cooperative, DriverId(0), ChargerId(0));
    run_relay_contact(&mut cooperative, &VALIDATORS, 30);
    assert_caught_up(&cooperative, &VALIDATORS);
}

#[test]
fn phone_that_overflows_at_the_office_delivers_every_record() {
    let mut cooperative = create_cooperative();
    overflow_cache(&mut cooperative, 1, &[]);
    let grant_count = 2 * CacheLimits::from_window(WINDOW_BYTES).record_bytes / MIN_GRANT_BYTES;
    (0..grant_count).for_each(|_| _ = sign_grant(&mut cooperative, DriverId(2), IDLE, 100));
    (0..30).for_each(|_| cooperative.send_courier_to_office());
    for _ in 0..30 {
        run_relay_contact(&mut cooperative, &VALIDATORS, 1);
        cooperative.send_courier_to_office();
    }
    let expected = cooperative.office.get_node().get_replica().get_held_records();
    for charger in VALIDATORS {
        assert_eq!(cooperative.machines[charger].get_node().get_replica().get_held_records(), expected);
    }
}

/// Returns a cooperative in which the log of charger 0 cites a grant that the courier has evicted.
fn create_old_citation() -> Cooperative {
    let mut cooperative = create_cooperative();
    let grant = sign_grant(&mut cooperative, DriverId(0), ChargerId(0), 9_000);
    cooperative.send_courier_to_office();
    run_relay_contact(&mut cooperative, &VALIDATORS, 1);
    spend_grant(&mut cooperative, DriverId(0), ChargerId(0));
    overflow_cache(&mut cooperative, 3, &VALIDATORS);
    evict_record(&mut cooperative, grant, &VALIDATORS);
    assert_caught_up(&cooperative, &VALIDATORS);
    cooperative
}

#[test]
fn commuter_brings_evicted_records_to_an_emptied_validator() {
    let mut cooperative = create_old_citation();
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    run_relay_contact(&mut cooperative, &VALIDATORS, 30);
    assert_caught_up(&cooperative, &VALIDATORS);
}

#[test]
fn damaged_record_that_phones_have_evicted_is_fetched_again() {
    let mut cooperative = create_old_citation();
    let machine = &mut cooperative.machines[1];
    let expected = machine.get_node().get_replica().get_held_records().clone();
    assert!(machine.data.get_size(ARCHIVE_FILE).unwrap() > 10_000);
    machine.data.flip_bit(ARCHIVE_FILE, 8 * 10_000);
    machine.restart(0);
    machine.charger.get_node_mut().scrub_whole_archive();
    assert_ne!(machine.get_node().get_replica().get_held_records(), &expected);
    run_relay_contact(&mut cooperative, &VALIDATORS, 2);
    assert_eq!(cooperative.machines[1].get_node().get_replica().get_held_records(), &expected);
}

#[test]
fn new_phones_that_make_two_stops_bring_old_records_and_an_idle_log() {
    let mut cooperative = create_old_citation();
    finalize_idle_log(&mut cooperative, 3_000);
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    for index in 0..60 {
        cooperative.courier = create_visitor();
        run_relay_contact(&mut cooperative, &[VALIDATORS[1 + index % 3], ChargerId(0)], 1);
        // Statements are not stored, so the validators have to learn again that they are requested.
        cooperative.courier = create_visitor();
        run_relay_contact(&mut cooperative, &VALIDATORS[1..], 1);
    }
    assert_caught_up(&cooperative, &VALIDATORS);
}

/// Returns phones that have carried all records as they were signed, and have evicted the first grant, which the log of
/// charger 0 cites. [`QUIET`] has had no visitor. `sign_records` runs after that grant.
fn create_full_phones(phone_count: usize, sign_records: impl Fn(&mut Cooperative)) -> (Cooperative, Vec<Phone>) {
    let mut cooperative = create_cooperative();
    let mut phones = Vec::from_iter((0..phone_count).map(|_| create_visitor()));
    let mut carry_updates = |cooperative: &mut Cooperative| {
        for phone in &mut phones {
            std::mem::swap(phone, &mut cooperative.courier);
            (0..3).for_each(|_| cooperative.send_courier_to_office());
            run_relay_contact(cooperative, &VALIDATORS, 2);
            std::mem::swap(phone, &mut cooperative.courier);
        }
    };
    let grant = sign_grant(&mut cooperative, DriverId(0), ChargerId(0), 9_000);
    sign_records(&mut cooperative);
    carry_updates(&mut cooperative);
    spend_grant(&mut cooperative, DriverId(0), ChargerId(0));
    for _ in 0..2 {
        overflow_cache(&mut cooperative, 1, &VALIDATORS);
        carry_updates(&mut cooperative);
    }
    // A phone holds a random sample of old records.
    phones.retain(|phone| !phone.has_cached_record(grant));
    assert!(phones.len() > phone_count / 2);
    (cooperative, phones)
}

#[test]
fn quiet_charger_applies_the_ledger_although_each_visitor_comes_once() {
    let (mut cooperative, phones) = create_full_phones(8, |_| {});
    for phone in phones {
        (cooperative.courier, cooperative.time) = (phone, cooperative.time + DAY_S);
        run_relay_contact(&mut cooperative, &VALIDATORS, 2);
        run_relay_contact(&mut cooperative, &[QUIET], 1);
        run_relay_contact(&mut cooperative, &VALIDATORS, 1);
    }
    assert_caught_up(&cooperative, &ALL);
}

#[test]
fn each_first_time_visitor_fills_half_a_window_with_old_records() {
    let (mut cooperative, phones) = create_full_phones(4, |_| {});
    for (index, phone) in phones.into_iter().take(3).enumerate() {
        (cooperative.courier, cooperative.time) = (phone, cooperative.time + DAY_S);
        run_relay_contact(&mut cooperative, &VALIDATORS, 2);
        let exchange = cooperative.run_relay_contact(QUIET);
        assert!(exchange.byte_count > WINDOW_BYTES as usize / 2, "index={index}: {exchange:?}");
        run_relay_contact(&mut cooperative, &VALIDATORS, 1);
    }
}

/// Without the plan, a charger holds the entries after each log's switch to it, and finalizes none of them.
#[test]
fn first_visitor_brings_a_plan_that_later_urgent_records_have_displaced() {
    let (mut cooperative, mut phones) = create_full_phones(1, |cooperative| {
        let set = QuorumSet::new_flat(3, VALIDATORS);
        let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[("valley", &set)].into(), true).unwrap();
        PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
        cooperative.send_courier_to_office();
        run_relay_contact(cooperative, &VALIDATORS, 2);
        for index in 0..CacheLimits::from_window(WINDOW_BYTES).urgent_record_bytes as u32 / 256 {
            let key = cowbridge_harness::derive_key("replacement", index).get_public_key();
            AccountKeys::new(&mut cooperative.office).replace_key(DriverId(1), key, cooperative.time).unwrap();
        }
    });
    cooperative.courier = phones.remove(0);
    run_relay_contact(&mut cooperative, &[QUIET], 1);
    let [expected, status] = [ChargerId(0), QUIET].map(|id| cooperative.machines[id].get_node().get_status());
    assert!(expected.final_entry_count > 0);
    assert_eq!(status.final_entry_count, expected.final_entry_count, "{status:?}");
}

#[test]
fn commuter_brings_an_idle_log_that_exceeds_its_cache() {
    let mut cooperative = create_cooperative();
    let log_bytes = finalize_idle_log(&mut cooperative, 4_000);
    cooperative.courier.set_cache_limits(CacheLimits { segment_bytes: log_bytes / 2, ..CacheLimits::default() });
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    run_relay_contact(&mut cooperative, &VALIDATORS, 60);
    assert_caught_up(&cooperative, &VALIDATORS);
}

#[test]
fn charger_reports_the_record_and_the_entries_that_it_lacks() {
    let mut cooperative = create_old_citation();
    finalize_idle_log(&mut cooperative, 3_000);
    run_relay_contact(&mut cooperative, &VALIDATORS, 2);
    let source = cooperative.machines[0].get_node();
    let segments = [ChargerId(0), IDLE].map(|log| source.get_replica().read_segments(log, 0, u32::MAX));
    let segments = Vec::from_iter(segments.into_iter().flatten().map(|segment| segment.into_owned()));
    let statements = Vec::from_iter(source.get_statements().list_statements().cloned());
    let own_length = source.get_replica().get_held_length(ChargerId(0));
    assert_eq!((source.list_incomplete_logs(), source.count_skipped_records()), (Vec::new(), 0));
    let record = source.get_replica().read_record(64 * 50 - 1).unwrap();

    let node = cooperative.machines[QUIET].charger.get_node_mut();
    node.receive_record(record, cooperative.time).unwrap();
    statements.iter().for_each(|statement| node.receive_statement(statement.as_bytes(), cooperative.time).unwrap());
    node.commit(cooperative.time).unwrap();
    let expected = [(ChargerId(0), own_length), (IDLE, 3_000)].map(|(log, missing_entry_count)| IncompleteLog {
        log,
        missing_entry_count,
        missing_record: None,
    });
    assert_eq!((node.list_incomplete_logs(), node.count_skipped_records()), (expected.into(), 64 * 50 - 1));
    node.receive_segments(&SegmentWriter::encode_all(&segments)).unwrap();
    node.commit(cooperative.time).unwrap();
    let expected = IncompleteLog { log: ChargerId(0), missing_entry_count: 0, missing_record: Some(0) };
    assert_eq!(node.list_incomplete_logs(), [expected]);
}

fn enroll_charger(cooperative: &mut Cooperative) -> ChargerId {
    let info = Founding::describe_charger(ChargerId::from_index(cooperative.machines.len()));
    let (id, record) = ChargerLifecycle::new(&mut cooperative.office).enroll_charger(info, cooperative.time).unwrap();
    let identity = Identity { enrollment: Some(record), ..FOUNDING.derive_identity(id) };
    let policy = cooperative.machines[0].policy.clone();
    cooperative.machines.push(Machine::provision(&FOUNDING.network, &identity, policy));
    id
}

#[test]
fn phone_learns_an_old_enrollment_at_its_first_contact() {
    let mut cooperative = create_cooperative();
    let id = enroll_charger(&mut cooperative);
    overflow_cache(&mut cooperative, 4, &VALIDATORS);
    for _ in 0..8 {
        cooperative.courier = create_visitor();
        run_relay_contact(&mut cooperative, &[ChargerId(0)], 1);
        assert!(cooperative.courier.get_directory().get_charger(id).is_some());
    }
}

#[test]
fn random_holes_and_random_visitors_end_in_equal_ledgers() {
    const MAX_TRIP_COUNT: usize = 1_000;
    run_seeds(8, |seed| {
        let (mut cooperative, mut rng) = (create_cooperative(), ChaCha8Rng::seed_from_u64(seed));
        let mut chargers = Vec::from(ALL);
        finalize_idle_log(&mut cooperative, rng.random_range(500..4_000));
        for driver in [DriverId(0), DriverId(1)] {
            chargers.shuffle(&mut rng);
            let reachable = &chargers[..rng.random_range(2..=4)];
            sign_grant(&mut cooperative, driver, reachable[0], 9_000);
            overflow_cache(&mut cooperative, 1, reachable);
            spend_grant(&mut cooperative, driver, reachable[0]);
            run_relay_contact(&mut cooperative, reachable, 2);
        }
        // The office keeps every record, and one validator the idle log.
        for &charger in ALL[1..].choose_multiple(&mut rng, 2) {
            let machine = &mut cooperative.machines[charger];
            match machine.data.get_size(ARCHIVE_FILE).unwrap() {
                size @ 1.. if rng.random() => {
                    (0..3).for_each(|_| machine.data.flip_bit(ARCHIVE_FILE, rng.random_range(0..8 * size)));
                    machine.restart(seed);
                    machine.charger.get_node_mut().scrub_whole_archive();
                }
                _ => machine.replace_data_disk(MemoryDisk::new()),
            }
        }
        let new_phone_probability = [0.0, 0.5, 1.0][seed as usize % 3];
        for _ in 0..MAX_TRIP_COUNT {
            if find_lagging(&cooperative, &ALL).is_none() {
                break;
            }
            cooperative.time += rng.random_range(0..DAY_S / 2);
            if rng.random_bool(new_phone_probability) {
                cooperative.courier = create_visitor();
            }
            if rng.random_bool(0.25) {
                cooperative.send_courier_to_office();
            }
            chargers.shuffle(&mut rng);
            run_relay_contact(&mut cooperative, &chargers[..rng.random_range(1..=3)], 1);
        }
        assert_caught_up(&cooperative, &ALL);
    });
}
