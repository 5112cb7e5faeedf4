//! Open bugs of the waves. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use super::*;

/// Validator 0 is dead. It has reported the build before, or it has not.
#[test]
#[should_panic(expected = "another validator starts its trial within a year")]
fn silent_validator_of_four_only_delays_the_others() {
    let set = QuorumSet::new_flat(3, ChargerId::range(0..4));
    let [control, has_started] = [Progress::Unreported, Progress::Silent].map(|progress| {
        let get_progress = |id| if id == ChargerId(0) { progress } else { Progress::Unreported };
        ChargerId::range(1..4).any(|id| list_awaited_members(&set, id, 365 * 24, get_progress).is_empty())
    });
    assert!(control, "control");
    assert!(has_started, "another validator starts its trial within a year");
}
