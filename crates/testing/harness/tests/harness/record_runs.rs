//! Office records in runs: what a sender may leave out, and what a receiver must reject.

use std::sync::{Arc, LazyLock};

use cowbridge_harness::{Cooperative, Founding, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_node::Node;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, DecodeError, RECORD_CHAIN_LENGTH, Record, RecordContent, RecordMap, RecordNumber, RecordRun, RunEnd,
    SharedCache, VerifyError,
};
use cowbridge_sync::{ContactError, DEFAULT_WINDOW_BYTES, Message, RecordSet, Summary, pack_records};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RECORD_COUNT: u64 = 3 * RECORD_CHAIN_LENGTH;
const BODY_BYTES: usize = 30;
const PUBLIC_NUMBER: RecordNumber = 70;
const LONG_NUMBER: RecordNumber = 80;

/// Signed records with arbitrary bodies, which a node relays whether it can read them or not.
static RECORDS: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let (network, mut records) = (Founding::get_default().get_network(), Vec::<Record>::new());
    for number in 0..RECORD_COUNT {
        let body = vec![number as u8; if number == LONG_NUMBER { 256 } else { BODY_BYTES }];
        let content = RecordContent { number, previous_hash: [0; _], is_sealed: number != PUBLIC_NUMBER, body };
        let content = content.link_to(records.last().map(|record| &record.value), network);
        records.push(Record::sign(content, network, &derive_key("office", 0)));
    }
    records
});

fn read_signed(number: RecordNumber) -> Option<Arc<Record>> {
    RECORDS.get(number as usize).cloned().map(Arc::new)
}

fn build_set(numbers: impl IntoIterator<Item = RecordNumber>) -> RecordSet {
    numbers.into_iter().map(|number| number..number + 1).collect()
}

fn pack_signed(numbers: impl IntoIterator<Item = RecordNumber>, peer_records: &RecordSet) -> Vec<RecordRun> {
    pack_records(numbers, read_signed, peer_records, usize::MAX)
}

fn pack_held(node: &Node, numbers: Vec<RecordNumber>, peer_records: &RecordSet, budget_bytes: usize) -> Vec<RecordRun> {
    pack_records(numbers, |number| node.get_replica().read_record(number), peer_records, budget_bytes)
}

/// Returns each run's first number, body count, and whether it has a hash and a signature.
fn describe_runs(runs: &[RecordRun]) -> Vec<(RecordNumber, usize, bool, bool)> {
    let describe_run = |run: &RecordRun| {
        (run.first_number, run.bodies.len(), run.previous_hash.is_some(), run.end.get_signature().is_some())
    };
    runs.iter().map(describe_run).collect()
}

/// Verifies `runs` for a receiver that holds the records in `held`. Returns the accepted numbers and the invalid count.
fn verify_runs(runs: Vec<RecordRun>, held: &RecordSet) -> Result<(Vec<RecordNumber>, usize), DecodeError> {
    let read_held = |number| read_signed(number).filter(|_| held.contains(&number));
    let (records, invalid_count) = Founding::get_default().get_directory().verify_record_runs(runs, read_held)?;
    Ok((records.iter().map(|record| record.value.number).collect(), invalid_count))
}

#[test]
fn run_ends_at_a_chain_end_a_public_record_and_a_long_record() {
    let runs = pack_signed((60..90).rev(), &RecordSet::new());
    assert_eq!(
        describe_runs(&runs),
        [(60, 4, true, true), (64, 7, false, true), (71, 10, true, true), (81, 9, true, true)]
    );
    assert_eq!(verify_runs(runs, &RecordSet::new()), Ok((Vec::from_iter(60..90), 0)));
}

#[test]
fn holes_between_held_records_need_neither_hash_nor_signature() {
    let held = build_set([5, 8, 10]);
    let runs = pack_signed(3..13, &held);
    assert_eq!(
        describe_runs(&runs),
        [(3, 2, true, false), (6, 2, false, false), (9, 1, false, false), (11, 2, false, true)]
    );
    assert_eq!(verify_runs(runs.clone(), &held), Ok((vec![3, 4, 6, 7, 9, 11, 12], 0)));
    // The receiver has lost record 8 since its summary.
    assert_eq!(verify_runs(runs, &build_set([5, 10])), Ok((vec![3, 4, 11, 12], 0)));
}

#[test]
fn forged_or_truncated_run_is_rejected() {
    let forgeries: [fn(&mut RecordRun); 9] = [
        |run| run.bodies[0][0] ^= 1,
        |run| run.bodies[4][0] ^= 1,
        |run| _ = run.bodies.remove(0),
        |run| _ = run.bodies.remove(2),
        |run| _ = run.bodies.pop(),
        |run| run.bodies.push(vec![0x7f; BODY_BYTES].into()),
        |run| run.first_number += 1,
        |run| run.previous_hash = Some([1; _]),
        |run| run.end = RunEnd::Public(RECORDS[14].signature.unwrap()),
    ];
    for held in [RecordSet::new(), build_set([15]), build_set([9, 15])] {
        let runs = pack_signed((10..15).chain(20..22), &held);
        for (index, forge) in forgeries.iter().enumerate() {
            let mut forged = runs.clone();
            forge(&mut forged[0]);
            let (accepted, invalid_count) = verify_runs(forged, &held).unwrap();
            assert_eq!(accepted, [20, 21], "forgery={index}, held={held:?}");
            // A run without a signature that no longer ends before a held record is dropped without counting.
            assert!(invalid_count == 1 || !held.is_empty(), "forgery={index}");
        }
    }
}

#[test]
fn ninth_forged_run_ends_the_contact() {
    let mut cooperative = Cooperative::default();
    let charger = &mut cooperative.machines[0].charger;
    let mut phone = ScriptedPhone::connect(cooperative.founding, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
    let mut runs = pack_signed(10..15, &RecordSet::new());
    runs[0].bodies[0][0] ^= 1;
    let messages = [Message::Records(runs)];
    (0..8).for_each(|_| _ = phone.exchange(charger, &messages).unwrap());
    let result = phone.exchange(charger, &messages);
    assert!(matches!(result, Err(ContactError::Verify(VerifyError::Signature(_)))), "result={result:?}");
    assert!(charger.get_node().get_replica().get_held_records().is_empty());
}

/// The cache's limit is 166 of these records, and they are evicted 64 at a time.
#[test]
fn phone_evicts_records_beyond_its_limit_between_contacts() {
    let mut cooperative = Cooperative::default();
    let (network, mut previous) = (cooperative.founding.get_network(), None);
    for number in 0..200 {
        let content = RecordContent { number, previous_hash: [0; _], is_sealed: true, body: vec![0x7f; 42_000] };
        let record = Record::sign(content.link_to(previous.as_ref(), network), network, &derive_key("office", 0));
        previous = Some(record.value.clone());
        cooperative.machines[0].charger.get_node_mut().receive_record(record.into(), cooperative.time).unwrap();
        cooperative.run_relay_contact(ChargerId(0));
    }
    (0..20).for_each(|_| _ = cooperative.run_relay_contact(ChargerId(1)));
    let cached = build_set((0..200).filter(|&number| cooperative.courier.has_cached_record(number)));
    assert!((166 - 63..=166).contains(&cached.iter().cloned().flatten().count()), "cached={cached:?}");
    assert_eq!(cached.gaps(&(128..200)).next(), None);
    assert_eq!(cooperative.machines[1].get_node().get_replica().get_held_records(), &cached);
    cooperative.gossip_among(&[ChargerId(0), ChargerId(1)]);
    assert_eq!(cooperative.machines[1].get_node().get_replica().get_held_records(), &build_set(0..200));
}

#[test]
fn record_that_is_not_linkable_is_rejected_without_its_signature() {
    for number in [PUBLIC_NUMBER, LONG_NUMBER, RECORD_CHAIN_LENGTH - 1] {
        let run = RecordRun { end: RunEnd::Linked, ..RecordRun::from_record(&RECORDS[number as usize]) };
        assert_eq!(verify_runs(vec![run], &build_set([number + 1])), Ok((vec![], 1)), "number={number}");
    }
    let unsigned = Record { signature: None, ..RECORDS[0].clone() };
    let result = Founding::get_default().get_directory().verify_record(unsigned);
    assert_eq!(result, Err(VerifyError::Signature("record")));
}

#[test]
fn run_outside_one_chain_is_malformed() {
    for (first_number, body_count) in [(0, 0), (0, 65), (63, 2), (RecordNumber::MAX, 1)] {
        let bodies = vec![Vec::new().into(); body_count];
        let run = RecordRun { first_number, previous_hash: None, bodies, end: RunEnd::Linked };
        let result = verify_runs(vec![run], &RecordSet::new());
        assert!(matches!(result, Err(DecodeError::OutOfRange { .. })), "first_number={first_number}: {result:?}");
    }
}

#[test]
fn shared_cache_lends_no_signature_and_accepts_no_forgery() {
    let directory = Founding::get_default().get_directory().clone().with_cache(Arc::new(SharedCache::default()));
    let cached = [0, 1].map(|index| directory.verify_record(RECORDS[index].clone()).unwrap());
    let mut other_node = RecordMap::default();
    cached.iter().for_each(|record| assert!(other_node.insert_record(record, &directory)));
    let runs = pack_signed(0..2, &RecordSet::new());
    let (records, _) = directory.verify_record_runs(runs.clone(), |_| None).unwrap();
    assert_eq!(records[0].signature, None);
    assert!(RecordMap::default().insert_record(&records[0], &directory));
    let (shared, _) = directory.verify_record_runs(runs.clone(), |_| None).unwrap();
    assert!(Arc::ptr_eq(&shared[0], &records[0]) && Arc::ptr_eq(&shared[1], &cached[1]));
    let forgeries: [fn(&mut RecordRun); 5] = [
        |run| run.bodies[0][0] ^= 1,
        |run| run.bodies[1][0] ^= 1,
        |run| run.previous_hash = Some([1; _]),
        |run| run.end = RunEnd::Public(RECORDS[1].signature.unwrap()),
        |run| run.end = RunEnd::Sealed(RECORDS[0].signature.unwrap()),
    ];
    for (index, forge) in forgeries.into_iter().enumerate() {
        let mut runs = runs.clone();
        forge(&mut runs[0]);
        assert_eq!(directory.verify_record_runs(runs, |_| None), Ok((vec![], 1)), "index={index}");
    }
    let unauthenticated = RecordRun::from_record(&records[0]);
    assert_eq!(directory.verify_record_runs(vec![unauthenticated], |_| None), Ok((vec![], 0)));
}

#[test]
fn maps_with_a_shared_cache_hold_only_their_own_records() {
    let directory = Founding::get_default().get_directory().clone().with_cache(Arc::default());
    let conflicting = RecordContent { body: vec![9], ..RECORDS[1].value.clone() };
    let conflicting = Record::sign(conflicting, directory.get_network(), &derive_key("office", 0));
    let unsigned = Record { signature: None, ..RECORDS[0].clone() };
    let contents = [vec![&RECORDS[0], &RECORDS[1]], vec![&unsigned, &conflicting, &RECORDS[2]], vec![&RECORDS[3]]];
    let maps = contents.each_ref().map(|records| {
        let mut map = RecordMap::default();
        records.iter().for_each(|&record| assert!(map.insert_record(&record.clone().into(), &directory)));
        map
    });
    for (map, expected) in maps.iter().zip(contents) {
        assert_eq!(Vec::from_iter(map.list_chain(0).map(Arc::as_ref)), expected);
    }
}

#[test]
fn unsigned_record_travels_with_its_successors_or_not_at_all() {
    let mut cooperative = Cooperative::default();
    let node = cooperative.machines[0].charger.get_node_mut();
    assert_eq!(node.receive_records(pack_signed(10..20, &RecordSet::new()), 0), Ok(0));
    assert_eq!(describe_runs(&pack_held(node, vec![12], &RecordSet::new(), usize::MAX)), [(12, 8, true, true)]);
    assert_eq!(describe_runs(&pack_held(node, vec![12], &build_set([15]), usize::MAX)), [(12, 3, true, false)]);
    assert_eq!(pack_held(node, vec![12], &RecordSet::new(), 8 * BODY_BYTES), []);
    let read_undamaged = |number| node.get_replica().read_record(number).filter(|_| number != 15);
    assert_eq!(
        describe_runs(&pack_records(10..20, read_undamaged, &RecordSet::new(), usize::MAX)),
        [(16, 4, true, true)]
    );
}

#[test]
fn no_run_relies_on_a_chain_that_the_phone_has_evicted_from() {
    let phone = Summary {
        records: build_set((0..128).chain([130])),
        needed_records: build_set([70, 131]),
        ..Summary::default()
    };
    let mut cached = phone.records.clone();
    phone.remove_evicted_records(&mut cached);
    assert_eq!(cached, build_set([130]));
}

/// Records enter at random chargers, which exchange random subsets within random budgets, and restart.
#[test]
fn holder_can_always_pass_on_everything_that_it_holds() {
    for seed in 0..8 {
        let (mut random, mut machines) = (ChaCha8Rng::seed_from_u64(seed), Cooperative::default().machines);
        let mut unissued = Vec::from_iter(0..RECORD_COUNT);
        unissued.shuffle(&mut random);
        for number in unissued {
            machines.shuffle(&mut random);
            let [sender, receiver, ..] = &mut machines[..] else { unreachable!("there are four chargers") };
            sender.charger.get_node_mut().receive_record(read_signed(number).unwrap(), 0).unwrap();
            let mut numbers = Vec::from_iter(0..RECORD_COUNT);
            numbers.shuffle(&mut random);
            let (node, budget_bytes) = (receiver.charger.get_node_mut(), random.random_range(0..1_000));
            let mut expected = node.get_replica().get_held_records().clone();
            let runs = pack_held(sender.get_node(), numbers, &expected, budget_bytes);
            assert!(runs.iter().map(|run| encode(run).len()).sum::<usize>() <= budget_bytes, "seed={seed}");
            assert!(runs.iter().all(|run| !expected.overlaps(&run.list_numbers())), "seed={seed}");
            expected.extend(runs.iter().map(RecordRun::list_numbers));
            assert_eq!(node.receive_records(runs, 0), Ok(0), "seed={seed}");
            if random.random_ratio(1, 16) {
                node.commit(0).unwrap();
                receiver.restart(seed);
            }
            assert_eq!(receiver.get_node().get_replica().get_held_records(), &expected, "seed={seed}");
            let held = Vec::from_iter(expected.into_iter().flatten());
            let runs = pack_held(receiver.get_node(), held.clone(), &RecordSet::new(), usize::MAX);
            assert_eq!(verify_runs(runs, &RecordSet::new()), Ok((held, 0)), "seed={seed}");
        }
    }
}
