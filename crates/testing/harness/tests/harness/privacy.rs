//! A phone cannot read what it carries.

use std::collections::HashSet;

use cowbridge_harness::{Cooperative, derive_key};
use cowbridge_office::AccountKeys;
use cowbridge_phone::Phone;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, DriverId, MAX_ENTRY_BYTES, Stream, TopUpRequest};
use cowbridge_storage::{Disk, MemoryDisk};

/// A match of this many bytes is no coincidence.
const WINDOW_BYTES: usize = 5;

#[test]
fn relay_cache_holds_ciphertext_and_no_plaintext() {
    let (mut cooperative, disk) = (Cooperative::default(), MemoryDisk::new());
    let key = derive_key("replacement", 0);
    cooperative.phones[0] =
        Phone::create(cooperative.founding.region.clone(), key.clone(), Box::new(MemoryDisk::new())).unwrap();
    AccountKeys::new(&mut cooperative.office).replace_key(DriverId(0), key.get_public_key(), 0).unwrap();
    let request = TopUpRequest {
        key: key.get_public_key(),
        parts_wh: vec![(ChargerId(0), 12_345)],
        last_record: None,
        records: Vec::new(),
    };
    cooperative.phones[0].apply_update(&cooperative.office.top_up(&request, "a", 0).unwrap()).unwrap();
    [0, 1, 2, 1].iter().for_each(|&driver| _ = cooperative.buy_energy(DriverId(driver), ChargerId(0), 4_321).unwrap());
    cooperative.courier = cooperative.founding.create_phone(DriverId(99), &disk);
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.courier.save_relay(cooperative.time).unwrap();
    let carried = Vec::from_iter(disk.list_files().iter().flat_map(|file| disk.read(file).unwrap()));
    let carried = HashSet::<&[u8]>::from_iter(carried.windows(WINDOW_BYTES));
    let is_carried = |bytes: &[u8]| bytes.windows(WINDOW_BYTES).any(|window| carried.contains(window));

    let replica = cooperative.machines[0].get_node().get_replica();
    let (segment, ledger_key) =
        (replica.read_segment(ChargerId(0), 0).unwrap(), replica.get_ledger_keys().get_founding_key());
    assert!(is_carried(segment.get_operations(0, segment.get_end())) && !is_carried(&ledger_key.0));
    for sequence in 0..segment.get_end() {
        for stream in [Stream::Operations, Stream::Authorizations] {
            let buffer = &mut [0; MAX_ENTRY_BYTES];
            assert!(!is_carried(segment.decrypt(ledger_key, stream, sequence, buffer).unwrap()), "sequence={sequence}");
        }
    }
    for number in 0..2 {
        assert!(is_carried(&replica.read_record(number).unwrap().value.body));
        assert!(!is_carried(&encode(&replica.read_private_record(number).unwrap())), "number={number}");
    }
}

#[test]
fn equal_plaintexts_have_unrelated_ciphertexts() {
    let mut ciphertexts = HashSet::new();
    for (log, first_plaintext) in [(0, 1), (0, 2), (1, 1)] {
        let mut branch = cowbridge_harness::Branch::new(cowbridge_harness::Founding::get_default(), ChargerId(log));
        branch.append_bytes(&[first_plaintext], &[]);
        for sequence in 1..3 {
            branch.append_bytes(&[0; 64], &[]);
            let item = branch.get_tip_at(sequence + 1).get_operations(sequence, sequence + 1);
            assert!(item[1..].chunks(32).all(|block| ciphertexts.insert(block.to_vec())), "log={log}");
        }
    }
}
