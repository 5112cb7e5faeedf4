//! Open bugs of the office. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use crate::cooperative::Cooperative;
use crate::snapshots::{Snapshot, collect_grant};

/// The office has no mirror, and the machine's clock has not been corrected yet.
#[test]
#[should_panic(expected = "two grants have different record numbers")]
fn snapshot_that_includes_memory_reuses_no_record_number() {
    let [control, is_reused] = [false, true].map(|includes_memory| {
        let mut cooperative = Cooperative::new(2);
        let snapshot = Snapshot::create(&mut cooperative);
        cooperative.restart_office();
        let lost_number = collect_grant(&cooperative, 0);
        snapshot.roll_back_office(&mut cooperative, includes_memory);
        collect_grant(&cooperative, 1) == lost_number
    });
    assert!(!control, "control");
    assert!(!is_reused, "two grants have different record numbers");
}
