//! Open bugs of federated voting. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_fba::{NodeIndex, QuorumSet};

use crate::model::{AGREEMENT, Rule, System, can_violate};

/// The Byzantine node 4 splits the set of nodes 0 to 2. Node 3 has a stricter set, and is intertwined with them.
#[test]
#[should_panic(expected = "intertwined nodes agree on the fast path")]
fn fast_path_agrees_with_a_stricter_quorum_set_after_a_split() {
    let mut sets = vec![QuorumSet::new_flat(2, [0, 1, 4].map(NodeIndex)); 3];
    sets.push(QuorumSet::new_flat(2, [0, 1].map(NodeIndex)));
    let can_conflict = |rule| can_violate(System::new(rule, &sets, 1, "a b").without_convictions(), AGREEMENT);
    assert!(!can_conflict(Rule::TwoExchanges), "control");
    assert!(!can_conflict(Rule::OneExchange), "intertwined nodes agree on the fast path");
}
