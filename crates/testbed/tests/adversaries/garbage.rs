//! Forged summaries must leave nothing behind that honest parties then spread.

use cowbridge_protocol::MAX_CHARGER_COUNT;
use cowbridge_scenario::FaultKind;

use crate::traces::{CHARGER_COUNT, Trace};

#[test]
fn interest_in_chargers_that_do_not_exist_is_not_adopted() {
    let (mut trace, route) = (Trace::new(), Vec::from_iter(0..CHARGER_COUNT));
    trace.add_fault(FaultKind::Garbage, 3, 0..99).add_fault(FaultKind::GarbagePhone, 2, 0..99);
    trace.add_tours(0, 0..10, &route, 500).add_tours(2, 0..10, &route, 500).add_drain(10..16);
    let inspect = |charger, _, node: &cowbridge_node::Node| {
        let signer = (CHARGER_COUNT..MAX_CHARGER_COUNT as u32).find(|&signer| node.get_board().is_wanted(signer));
        assert_eq!(signer, None, "charger={charger}");
    };
    trace.build_replay().run_checked(inspect).unwrap();
}
