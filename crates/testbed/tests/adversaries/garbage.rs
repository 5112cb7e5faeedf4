//! Garbage must cost its receiver no more than that contact.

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

/// Only driver 1 reaches the voters 4, 5 and 6, and gets the entry of charger 8 from the liar first.
#[test]
fn stripped_entries_on_the_only_bridge_do_not_starve_voters() {
    let mut trace = Trace::new();
    trace.add_fault(FaultKind::Garbage, 7, 0..99);
    trace.add_tours(2, 0..1, &[8], 1_000).add_tours(2, 1..2, &[8, 0, 1, 2, 3, 7, 7, 7, 7], 0);
    trace.add_tours(1, 2..3, &[7; 12], 0).add_tours(1, 3..12, &[7, 0, 1, 2, 3, 4, 5, 6], 0);
    trace.add_tours(1, 12..16, &Vec::from_iter(0..CHARGER_COUNT), 0);
    let record = trace.build_replay().run_checked(|_, _, _| {}).unwrap();
    assert!(record.ledger.iter().any(|row| row.charger == 8 && row.debit_wh == 1_000));
}

/// Voter 6 misses the first sale of charger 7, which becomes final. The only phone that visits it afterwards holds that
/// entry under a later head of the same block, whose authorizations the liar never releases.
#[test]
fn voter_takes_a_settled_entry_from_a_stripped_segment() {
    let mut trace = Trace::new();
    trace.add_fault(FaultKind::Garbage, 7, 4..99);
    trace.add_tours(2, 0..1, &[7], 1_000).add_tours(2, 1..4, &[7, 0, 1, 2, 3, 4, 5], 0);
    trace.add_tours(1, 4..5, &[7], 2_000).add_tours(0, 5..6, &[7; 12], 0);
    trace.add_tours(0, 6..14, &[0, 1, 2, 3, 4, 5, 6, 8, 9, 10, 11], 0);
    let record = trace.build_replay().run_checked(|_, _, _| {}).unwrap();
    assert!(record.ledger.iter().any(|row| row.charger == 7 && row.debit_wh == 1_000));
}
