//! A charger signs two receipts for one sequence number, and releases neither entry.

use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Founding, derive_key};
use cowbridge_protocol::{ChargerId, DriverId, Hash, Receipt, ReceiptTerms};
use cowbridge_storage::Disk;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
const ISSUER: ChargerId = ChargerId(5);
const HONEST_CHARGERS: [ChargerId; 5] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), ChargerId(4)];
const DAY_S: i64 = 86_400;

fn present_receipt(cooperative: &mut Cooperative, charger: usize, sequence: u32, entry_hash: Hash) {
    let terms = ReceiptTerms { charger: ISSUER, sequence, entry_hash, driver: DriverId(0), paid_wh: 1, advanced_wh: 0 };
    let receipt = Receipt::sign(FOUNDING.get_directory().get_network(), &derive_key("charger", ISSUER.0), terms);
    let node = cooperative.machines[charger].charger.get_node_mut();
    node.receive_receipt(&receipt).unwrap();
    node.commit(cooperative.time).unwrap();
}

/// Every charger restarts after each contact.
fn run_days(cooperative: &mut Cooperative, day_count: usize) {
    for _ in 0..day_count {
        cooperative.time += DAY_S;
        for charger in HONEST_CHARGERS {
            cooperative.run_relay_contact(charger);
            cooperative.machines[charger].restart(0);
        }
    }
}

fn count_convictions(cooperative: &Cooperative) -> usize {
    HONEST_CHARGERS
        .iter()
        .filter(|&&id| cooperative.machines[id].get_node().get_evidence().contains_key(&ISSUER))
        .count()
}

#[test]
fn conflicting_receipts_convict_everywhere_at_any_distance_and_delay() {
    for (second_charger, delay_day_count) in [(0, 0), (3, 0), (0, 50), (3, 50)] {
        for (second_hash, expected_count) in [([1; 32], 0), ([2; 32], HONEST_CHARGERS.len())] {
            let mut cooperative = Cooperative::new(&FOUNDING);
            present_receipt(&mut cooperative, 0, 7, [1; 32]);
            cooperative.machines[0].restart(0);
            run_days(&mut cooperative, delay_day_count);
            present_receipt(&mut cooperative, second_charger, 7, second_hash);
            run_days(&mut cooperative, 4);
            assert_eq!(
                count_convictions(&cooperative),
                expected_count,
                "second_charger={second_charger} delay_day_count={delay_day_count}"
            );
        }
    }
}

#[test]
fn kept_receipt_is_compared_with_the_entry_that_arrives_later() {
    let mut branch = Branch::new(&FOUNDING, ISSUER);
    branch.append_filler(10, 0);
    // Charger 0 has the receipt. The entries reach it, or only a charger to which it relays the commitment.
    for holder in [0, 1] {
        for (entry_hash, is_conflict) in [(branch.get_claim(8).hash, false), ([2; 32], true)] {
            let mut cooperative = Cooperative::new(&FOUNDING);
            present_receipt(&mut cooperative, 0, 7, entry_hash);
            cooperative.time += 2 * DAY_S;
            cooperative.run_relay_contact(ChargerId(0));
            let node = cooperative.machines[holder].charger.get_node_mut();
            node.receive_segments(&branch.encode()).unwrap();
            node.commit(cooperative.time).unwrap();
            if holder == 1 {
                cooperative.run_relay_contact(ChargerId(1));
            }
            let is_convicted = cooperative.machines[holder].get_node().get_evidence().contains_key(&ISSUER);
            assert_eq!(is_convicted, is_conflict, "holder={holder}");
        }
    }
}

#[test]
fn issuer_cannot_choose_which_of_its_receipts_are_kept() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for charger in 0..HONEST_CHARGERS.len() {
        (0..=100).for_each(|sequence| present_receipt(&mut cooperative, charger, sequence, [1; 32]));
        present_receipt(&mut cooperative, charger, 100, [2; 32]);
    }
    assert!(count_convictions(&cooperative) > 0);
}

#[test]
fn file_of_commitments_is_bounded_and_survives_a_torn_frame() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    (0..2_000).for_each(|sequence| present_receipt(&mut cooperative, 0, sequence, [1; 32]));
    assert!(cooperative.machines[0].data.get_size("unmatched-receipts").unwrap() < 4 * 64 * 170);

    cooperative.machines[1].data.append("unmatched-receipts", &[200, 0, 0, 0, 1]).unwrap();
    present_receipt(&mut cooperative, 1, 7, [1; 32]);
    cooperative.machines[1].restart(0);
    present_receipt(&mut cooperative, 1, 7, [2; 32]);
    assert_eq!(count_convictions(&cooperative), 1);
}
