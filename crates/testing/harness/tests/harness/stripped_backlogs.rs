//! A backlog of more entries than a node holds unchecked, which arrive without their authorizations.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding, run_seeds};
use cowbridge_phone::CacheLimits;
use cowbridge_protocol::{ChargerId, DriverId, Operation, SegmentWriter};
use cowbridge_storage::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::regional::set_quorum_set;

/// It validates nothing.
const ORIGIN: ChargerId = ChargerId(4);
const ALL: [ChargerId; 6] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), ORIGIN, ChargerId(5)];
const ENTRY_COUNT: u32 = 6_000;
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(ALL.len() as u32));

fn append_entries(cooperative: &mut Cooperative, entry_count: u32) {
    let node = cooperative.machines[ORIGIN].charger.get_node_mut();
    for _ in 0..entry_count {
        let driver = DriverId(100 + node.get_replica().get_held_length(ORIGIN));
        node.append_entry(vec![Operation::OpenAccount { driver }], &[], cooperative.time).unwrap();
    }
    node.persist_own_log().unwrap();
}

/// Gives `charger` the log of [`ORIGIN`] without authorizations.
fn deliver_stripped_entries(cooperative: &mut Cooperative, charger: ChargerId) {
    let segments = cooperative.machines[ORIGIN].get_node().get_replica().read_segments(ORIGIN, 0, u32::MAX);
    let stripped = Vec::from_iter(segments.map(|segment| segment.narrow(0, u32::MAX)));
    let node = cooperative.machines[charger].charger.get_node_mut();
    node.receive_segments(&SegmentWriter::encode_all(&stripped)).unwrap();
    node.commit(cooperative.time).unwrap();
}

#[test]
fn validators_at_the_limit_of_unchecked_entries_get_their_authorizations() {
    for entry_count in [4_095, 4_096, ENTRY_COUNT] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        append_entries(&mut cooperative, entry_count);
        for charger in ChargerId::range(0..4) {
            deliver_stripped_entries(&mut cooperative, charger);
            let status = cooperative.machines[charger].get_node().get_log_status(ORIGIN).unwrap();
            assert_eq!((status.held, status.voted), (entry_count.min(4_096), 0));
        }
        cooperative.machines[0].restart(0);
        cooperative.converge();
    }
}

#[test]
fn backlog_becomes_final_with_short_windows_and_full_caches() {
    run_seeds(8, |seed| {
        let (mut random, mut cooperative) = (ChaCha8Rng::seed_from_u64(seed), Cooperative::new(&FOUNDING));
        cooperative.window_bytes = *[6_000, 12_000, 50_000].choose(&mut random).unwrap();
        cooperative.courier.set_cache_limits(CacheLimits::from_window(cooperative.window_bytes));
        while cooperative.machines[ORIGIN].get_node().get_replica().get_held_length(ORIGIN) < ENTRY_COUNT {
            append_entries(&mut cooperative, random.random_range(1..2_000));
            for charger in ALL.into_iter().filter(|&charger| charger != ORIGIN) {
                match random.random_range(0..8) {
                    0..4 => deliver_stripped_entries(&mut cooperative, charger),
                    4 => _ = [ORIGIN, charger].map(|stop| cooperative.run_relay_contact(stop)),
                    _ => {}
                }
            }
        }
        for _ in 0..600 {
            cooperative.time += 3_600;
            let charger = *ALL.choose(&mut random).unwrap();
            if random.random_ratio(1, 50) {
                cooperative.machines[charger].restart(seed);
            }
            assert!(cooperative.run_relay_contact(charger).outcome.is_synced);
        }
        cooperative.converge();
    });
}

#[test]
fn full_cache_fetches_no_pending_entry_twice() {
    const VALIDATOR: ChargerId = ChargerId(0);
    let mut cooperative = Cooperative { window_bytes: 50_000, ..Cooperative::new(&FOUNDING) };
    append_entries(&mut cooperative, 2_000);
    let [first_bytes, _] = [ORIGIN, VALIDATOR].map(|stop| cooperative.run_relay_contact(stop).byte_count);
    let segment_bytes = cooperative.window_bytes as usize + first_bytes;
    cooperative.courier.set_cache_limits(CacheLimits { segment_bytes, ..CacheLimits::default() });
    for _ in 0..3 {
        let byte_count = cooperative.run_relay_contact(VALIDATOR).byte_count;
        assert!(byte_count < first_bytes / 4, "byte_count={byte_count}, first_bytes={first_bytes}");
    }
}

/// A short upload gives a low-traffic charger entries without their authorizations.
#[test]
fn backlog_crosses_a_low_traffic_charger_that_is_the_only_route_to_its_validators() {
    const BRIDGE: ChargerId = ChargerId(5);
    for entry_count in [2_000, ENTRY_COUNT] {
        let mut cooperative = Cooperative { window_bytes: 12_000, ..Cooperative::new(&FOUNDING) };
        append_entries(&mut cooperative, entry_count);
        let routes = [&[ORIGIN, BRIDGE][..], &[BRIDGE, ALL[0], ALL[1], ALL[2], ALL[3]]];
        for _ in 0..40 {
            for (driver, route) in DriverId::enumerate(&routes) {
                cooperative.time += 43_200;
                route
                    .iter()
                    .for_each(|&stop| assert!(cooperative.plug_in(driver, stop, 0, usize::MAX).outcome.is_synced));
            }
        }
        for charger in ALL {
            let status = cooperative.machines[charger].get_node().get_log_status(ORIGIN).unwrap();
            assert_eq!(status.finalized, entry_count, "charger={charger}: {status:?}");
        }
    }
}

/// Each phone commutes between two neighbors in a line of chargers, so authorizations cross a valley that requests them
/// only once they are overdue.
#[test]
fn backlog_crosses_a_line_of_chargers() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 1, 2]));
    run_seeds(4, |seed| {
        let (mut random, mut cooperative) = (ChaCha8Rng::seed_from_u64(seed), Cooperative::new(&FOUNDING));
        for (charger, valley) in (0..7).flat_map(|charger| (0..3).map(move |valley| (charger, valley))) {
            set_quorum_set(&mut cooperative, charger, valley, QuorumSet::new_flat(3, ChargerId::range(0..4)));
        }
        cooperative.window_bytes = *[8_000, 20_000, 100_000].choose(&mut random).unwrap();
        let (line, interval_s) = ([4, 5, 6, 0, 1, 2, 3].map(ChargerId), *[300, 3_600].choose(&mut random).unwrap());
        let limits = CacheLimits::from_window(cooperative.window_bytes);
        let mut phones =
            Vec::from_iter(line.windows(2).map(|_| FOUNDING.create_phone(DriverId(99), &MemoryDisk::new())));
        phones.iter_mut().for_each(|phone| phone.set_cache_limits(limits));
        append_entries(&mut cooperative, ENTRY_COUNT);
        let is_final = |cooperative: &Cooperative| {
            cooperative.machines.iter().all(|it| it.get_node().get_replica().get_final_length(ORIGIN) == ENTRY_COUNT)
        };
        while !is_final(&cooperative) && cooperative.time < 200 * 86_400 {
            let index = random.random_range(0..phones.len());
            std::mem::swap(&mut cooperative.courier, &mut phones[index]);
            for &charger in &line[index..index + 2] {
                cooperative.time += interval_s;
                assert!(cooperative.run_relay_contact(charger).outcome.is_synced);
            }
            std::mem::swap(&mut cooperative.courier, &mut phones[index]);
            if random.random_ratio(1, 100) {
                cooperative.machines[line[index]].restart(seed);
            }
        }
        let statuses = line.map(|charger| cooperative.machines[charger].get_node().get_log_status(ORIGIN).unwrap());
        assert!(is_final(&cooperative), "seed={seed}: {statuses:?}");
    });
}
