//! Seeded properties of segments and chains.

use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_harness::{Branch, Founding};
use cowbridge_ledger::Chain;
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, DecodeError, Directory, MAX_ENTRY_BYTES, Segment, SegmentReader, SegmentWriter, Stream,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LENGTH: u32 = 150;

/// Returns a log of arbitrary plaintexts, and those plaintexts.
fn generate_log(random: &mut ChaCha8Rng) -> (Branch, Vec<[Vec<u8>; 2]>) {
    let mut generate_plaintext = || {
        let length = [0, MAX_ENTRY_BYTES, random.random_range(1..40)][random.random_range(0..8).min(2)];
        Vec::from_iter((0..length).map(|_| random.random::<u8>()))
    };
    let plaintexts = Vec::from_iter((0..LENGTH).map(|_| [generate_plaintext(), generate_plaintext()]));
    let mut branch = Branch::new(Founding::get_default(), ChargerId(2));
    plaintexts.iter().for_each(|[operations, authorizations]| branch.append_bytes(operations, authorizations));
    (branch, plaintexts)
}

fn generate_view(random: &mut ChaCha8Rng, branch: &Branch, end: u32) -> Segment {
    let tip = branch.get_tip_at(end);
    let start = random.random_range(tip.get_start().saturating_sub(20)..end);
    tip.narrow(start, random.random_range(start.saturating_sub(20)..=end))
}

fn get_bounds(segment: &Segment) -> [u32; 3] {
    [segment.get_start(), segment.get_authorized_start(), segment.get_end()]
}

/// Returns a directory without a cache and one with it.
fn build_directories() -> [Directory; 2] {
    let directory = Founding::get_default().get_directory();
    [directory.clone(), directory.clone().with_cache(Default::default())]
}

fn transmit(directory: &Directory, segment: &Segment) -> Segment {
    SegmentReader::new(directory).read_single(&SegmentWriter::encode_all([segment])).unwrap()
}

/// Asserts that `segment` verifies, and exposes exactly the entries within its bounds.
fn assert_authentic(segment: &Segment, branch: &Branch, plaintexts: &[[Vec<u8>; 2]]) {
    let (founding, [start, authorized_start, end]) = (Founding::get_default(), get_bounds(segment));
    assert_eq!(get_bounds(&transmit(founding.get_directory(), segment)), get_bounds(segment));
    for sequence in 0..LENGTH {
        let hash = (start..=end).contains(&(sequence + 1)).then(|| branch.get_claim(sequence + 1).hash);
        assert_eq!(segment.get_hash(sequence + 1).copied(), hash, "{segment:?}");
        for (stream, first) in [(Stream::Operations, start), (Stream::Authorizations, authorized_start)] {
            let expected =
                (first..end).contains(&sequence).then(|| &plaintexts[sequence as usize][stream as usize][..]);
            let buffer = &mut [0; MAX_ENTRY_BYTES];
            assert_eq!(segment.decrypt(&founding.office_identity.ledger_key, stream, sequence, buffer), expected);
        }
    }
}

#[test]
fn merged_views_verify_and_do_not_depend_on_the_cache() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let ((branch, plaintexts), directories) = (generate_log(&mut random), build_directories());
    // Whole runs in the cache hold more than the views below have received.
    let _cached = Vec::from_iter((1..=LENGTH).step_by(2).map(|end| transmit(&directories[1], branch.get_tip_at(end))));
    for _ in 0..600 {
        let first_end = random.random_range(0..2) * BLOCK_LENGTH + 1;
        let ends = [(); 2].map(|()| random.random_range(first_end..first_end + BLOCK_LENGTH));
        let views = ends.map(|end| generate_view(&mut random, &branch, end));
        let is_joinable = views.iter().all(|view| ends.iter().all(|&end| view.get_start() <= end));
        let [plain, cached] = directories.each_ref().map(|directory| {
            let [first, second] = views.each_ref().map(|view| transmit(directory, view));
            assert_eq!(get_bounds(&first), get_bounds(&views[0]));
            assert!(!first.conflicts_with(&second));
            let merged = first.merge(&second)?;
            assert_authentic(&merged, &branch, &plaintexts);
            assert_eq!(merged.get_start(), first.get_start().min(second.get_start()));
            assert_eq!(merged.get_end(), ends[0].max(ends[1]));
            Some(SegmentWriter::encode_all([&merged]))
        });
        assert_eq!(plain.is_some(), is_joinable, "{views:?}");
        assert_eq!(plain, cached, "{views:?}");
    }
}

#[test]
fn measure_bounds_the_encoding() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let (branch, _) = generate_log(&mut random);
    for end in 1..=LENGTH {
        let (tip, mut writer) = (branch.get_tip_at(end), SegmentWriter::default());
        let (start, authorized_start, has_start_hash) =
            (random.random_range(0..end), random.random_range(0..=end), random.random());
        writer.write(tip, start, authorized_start, has_start_hash);
        assert!(
            writer.count_bytes() <= SegmentWriter::measure(tip, start, authorized_start, has_start_hash),
            "end={end}"
        );
    }
}

#[test]
fn no_flipped_bit_yields_a_segment_that_the_origin_did_not_sign() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let (branch, plaintexts) = generate_log(&mut random);
    for directory in build_directories() {
        let original = transmit(&directory, &branch.get_tip_at(70).narrow(66, 68));
        let bytes = SegmentWriter::encode_all([&original]);
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let segments = SegmentReader::new(&directory).read_verified(&damaged, |_, _| None).unwrap_or_default().0;
            segments.iter().for_each(|segment| assert_authentic(segment, &branch, &plaintexts));
        }
    }
}

#[test]
fn list_without_start_hashes_continues_from_the_receivers_hash() {
    let (branch, _) = generate_log(&mut ChaCha8Rng::seed_from_u64(4));
    let mut writer = SegmentWriter::default();
    branch.list_blocks().for_each(|block| writer.write(block, 10, 0, false));
    let (bytes, reader) = (writer.take_bytes(), SegmentReader::new(Founding::get_default().get_directory()));
    let read_ends = |hash| {
        let (segments, _) = reader.read_verified(&bytes, |_, length| Some(hash).filter(|_| length == 10)).unwrap();
        Vec::from_iter(segments.iter().map(Segment::get_end))
    };
    assert_eq!(read_ends(branch.get_claim(10).hash), [64, 128, LENGTH]);
    assert_eq!(read_ends(branch.get_claim(9).hash), [0; 0]);
}

fn check_chain_queries(chain: &Chain, branch: &Branch, greatest_end: u32, seed: u64) {
    let segments = chain.list_segments();
    let held = BTreeSet::from_iter(segments.iter().flat_map(|segment| segment.get_start()..segment.get_end()));
    assert!(segments.is_sorted_by(|left, right| left.get_block_index() < right.get_block_index()), "seed={seed}");
    assert_eq!(chain.get_end(), greatest_end, "seed={seed}");
    let run_start = (1..=greatest_end).rfind(|length| !held.contains(&(length - 1))).unwrap_or(0);
    assert_eq!(chain.get_run_start(), run_start, "seed={seed}");
    let last_gap = held.range(..run_start).last().map(|sequence| sequence + 1..run_start);
    assert_eq!(chain.get_last_gap(), last_gap, "seed={seed}");
    for length in 1..=LENGTH {
        let hash = (held.contains(&length) || held.contains(&(length - 1))).then(|| branch.get_claim(length).hash);
        assert_eq!(chain.get_hash(length).copied(), hash, "seed={seed}, length={length}");
        assert_eq!(chain.find_segment(length).is_some(), held.contains(&length), "seed={seed}, length={length}");
        let contiguous_end = chain.list_contiguous(length).last().map_or(length, Segment::get_end);
        assert_eq!(Some(contiguous_end), (length..).find(|sequence| !held.contains(sequence)), "seed={seed}");
        assert_eq!(chain.find_contiguous_end(length), contiguous_end, "seed={seed}, length={length}");
        assert_eq!(chain.find_gap_end(contiguous_end), held.range(contiguous_end..).next().copied(), "seed={seed}");
    }
}

#[test]
fn chain_answers_as_the_set_of_entries_that_it_holds() {
    let (branch, _) = generate_log(&mut ChaCha8Rng::seed_from_u64(5));
    for seed in 0..200 {
        let (mut random, mut chain, mut greatest_end) = (ChaCha8Rng::seed_from_u64(seed), Chain::default(), 0);
        for _ in 0..random.random_range(1..8) {
            let end = [64, 128, random.random_range(1..=LENGTH)][random.random_range(0..4).min(2)];
            let view = generate_view(&mut random, &branch, end);
            assert!(chain.find_conflict(&view).is_none(), "seed={seed}");
            chain.insert(view);
            greatest_end = greatest_end.max(end);
        }
        check_chain_queries(&chain, &branch, greatest_end, seed);
        let ends = Vec::from_iter(chain.list_segments().iter().map(Segment::get_end));
        let (mut suffix, mut prefix) = (chain.clone(), chain);
        drop((suffix.drain_until(64), prefix.drain_after(128)));
        for (part, kept_ends) in [(suffix, 65..=LENGTH), (prefix, 0..=128)] {
            let expected_end = ends.iter().copied().rfind(|end| kept_ends.contains(end)).unwrap_or(0);
            check_chain_queries(&part, &branch, expected_end, seed);
        }
    }
}

#[test]
fn shared_chains_equal_private_ones_on_both_branches_of_a_fork() {
    let branches = [6, 7].map(|seed| generate_log(&mut ChaCha8Rng::seed_from_u64(seed)).0);
    let [_, directory] = build_directories();
    for seed in 0..100 {
        // The same seed gives the same bounds on both branches, so their chains have the same key in the pool.
        let build_chain = |branch: &Branch| {
            let (mut random, mut private, mut shared) =
                (ChaCha8Rng::seed_from_u64(seed), Chain::default(), Arc::<Chain>::default());
            for _ in 0..random.random_range(1..8) {
                let end = [64, 128, random.random_range(1..=LENGTH)][random.random_range(0..4).min(2)];
                let view = generate_view(&mut random, branch, end);
                private.insert(view.clone());
                shared.edit_suffix(view.get_block_index() * BLOCK_LENGTH, &directory, |suffix| suffix.insert(view));
            }
            assert_eq!(shared.list_segments(), private.list_segments(), "seed={seed}");
            assert_eq!(shared.list_overtaken(), private.list_overtaken(), "seed={seed}");
            check_chain_queries(&shared, branch, private.get_end(), seed);
            shared
        };
        let [first, mut second, _] = [0, 0, 1].map(|index| build_chain(&branches[index]));
        assert!(Arc::ptr_eq(&first, &second), "seed={seed}");
        second.edit_suffix(0, &directory, |chain| _ = chain.drain_after(0));
        assert!(first.get_end() > 0 && second.get_end() == 0, "seed={seed}");
    }
}

#[test]
fn skipping_in_a_stored_block_equals_narrowing_it() {
    let founding = Founding::get_default();
    let keys = (&cowbridge_harness::derive_key("charger", 0), &founding.office_identity.ledger_key);
    let entries = Vec::from_iter((1..=64).map(|byte_count| [vec![0x10; byte_count], vec![1; 16]]));
    let block = Segment::append_entries(founding.get_directory(), keys, ChargerId(0), None, &entries);
    let encode_suffix = |start, has_start_hash| {
        let mut writer = SegmentWriter::default();
        writer.write(&block, start, u32::MAX, has_start_hash);
        writer.take_bytes()
    };
    let stored = encode_suffix(0, true);
    let decode_block = || cowbridge_protocol::WireSegment::decode_stripped(&stored).unwrap();
    for (start, has_start_hash) in (0..64).flat_map(|start| [(start, false), (start, true)]) {
        let (mut wire, mut writer) = (decode_block(), SegmentWriter::default());
        wire.start_hash.take_if(|_| !has_start_hash);
        writer.write_wire(&wire.skip_to(start).unwrap());
        assert_eq!(writer.take_bytes(), encode_suffix(start, has_start_hash), "start={start}");
    }
    assert_eq!(decode_block().skip_to(64).err(), Some(DecodeError::OutOfRange { field: "start", value: 64 }));
}
