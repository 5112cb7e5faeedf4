//! Quorums that need the members behind a wide quorum set.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding};

/// Four inner chargers, and more outer ones than a phone keeps relayed statements of.
const CHARGER_COUNT: u32 = 4 + 140;
const SILENT: u32 = 2;

#[test]
fn finality_resumes_through_peripheral_members_when_another_member_stays_silent() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(CHARGER_COUNT));
    let mut cooperative = Cooperative::new(&FOUNDING);
    for (id, machine) in (0..).zip(&mut cooperative.machines) {
        machine.quorum_set = match id {
            0..3 => QuorumSet::new_flat(3, 0..4),
            3 => QuorumSet::new_flat(CHARGER_COUNT - 3, 3..CHARGER_COUNT),
            _ => QuorumSet::new_flat(4, (0..4).chain([id])),
        };
        machine.restart(0);
    }
    cooperative.buy_energy(0, 0, 1_000).unwrap();
    let visited = Vec::from_iter((0..CHARGER_COUNT).filter(|&id| id != SILENT));
    let mut is_final_after_cycle = |_| {
        cooperative.time += 86_400;
        visited.iter().for_each(|&id| assert!(cooperative.send_courier(id).outcome.is_synced));
        visited.iter().all(|&id| !cooperative.machines[id as usize].list_final_payments(0).is_empty())
    };
    assert!((0..16).any(&mut is_final_after_cycle));
}
