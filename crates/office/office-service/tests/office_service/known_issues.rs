//! Open bugs of the office. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::fs;

use cowbridge_node::load_identity;
use cowbridge_office_service::accounts::Collect;
use cowbridge_protocol::{ChargerId, Epoch, RecordNumber};
use cowbridge_storage::FileDisk;

use crate::cooperative::{Cooperative, copy_directory};

/// Grants one member credit, rolls the office back, and grants another member credit. Returns both record numbers.
/// A snapshot that `includes_memory` also rolls back the epoch's lease, which is a file in shared memory.
fn sign_grants_around_rollback(includes_memory: bool) -> [RecordNumber; 2] {
    let mut cooperative = Cooperative::new(2);
    (0..2).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
    cooperative.import_payments("A,M0,4.00\nB,M1,8.00");
    cooperative.service = None;
    let [office_path, snapshot_path] = ["office", "snapshot"].map(|name| cooperative.get_path(name));
    let identity = load_identity(&FileDisk::open_read_only(&office_path.join("secure")).unwrap()).unwrap();
    let lease_name = hex::encode(identity.secret_key.derive::<16>("epoch lease name", &Epoch::FOUNDING));
    let lease_path = format!("/dev/shm/cowbridge-epoch-{lease_name}");
    let lease_bytes = fs::read(&lease_path).unwrap();
    copy_directory(&office_path, &snapshot_path);
    [0, 1].map(|member| {
        cooperative.restart_office();
        let request = cooperative.build_request(member, &[(ChargerId(0), 1)]);
        let answer = cooperative.call(Collect { request, member: Some(format!("M{member}")) });
        cooperative.service = None;
        fs::remove_dir_all(&office_path).unwrap();
        copy_directory(&snapshot_path, &office_path);
        if includes_memory {
            fs::write(&lease_path, &lease_bytes).unwrap();
        }
        answer.update.grants.last().unwrap().record.value.number
    })
}

#[test]
#[should_panic(expected = "two grants have different record numbers")]
fn snapshot_that_includes_memory_reuses_no_record_number() {
    let [lost_number, new_number] = sign_grants_around_rollback(false);
    assert_ne!(lost_number, new_number, "control");
    let [lost_number, new_number] = sign_grants_around_rollback(true);
    assert_ne!(lost_number, new_number, "two grants have different record numbers");
}
