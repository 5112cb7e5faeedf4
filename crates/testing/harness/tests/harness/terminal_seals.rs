//! Forked abandoned logs. The office finalizes nothing beyond the seal, even if the new validators decide another branch.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, OPENING_WH, UniformDraft};
use cowbridge_office::{Balances, BlockedLogs, LateSales, RecordRecovery};
use cowbridge_protocol::{ChargerId, Claim, PublicRecord};
use cowbridge_storage::MemoryDisk;

use crate::successor_logs::{
    ALL, CUT_OFF, DRIVER, REACHABLE, SELLER, abandon_cut_off_quorum, abandon_logs, abandon_seller_after_silence,
    append_transfer, assert_cap_holds, create_running_cooperative, get_reissued_wh, gossip_separately,
    list_late_payments_wh, run_days, sell_on_both_branches, sell_on_other_branch,
};

const HONEST_CHARGERS: [u32; 7] = [0, 1, 2, 3, 5, 6, 7];

#[test]
fn returning_quorum_makes_no_other_branch_final_at_the_office_after_the_reissue() {
    for is_reported in [true, false] {
        let mut cooperative = sell_on_both_branches(is_reported);
        (0..3).for_each(|_| gossip_separately(&mut cooperative, &ALL));
        run_days(&mut cooperative, 3, &ALL);
        assert!(cooperative.office.get_node().find_conviction(SELLER).is_some());
        assert_cap_holds(&mut cooperative);
        assert_eq!(Balances::new(&mut cooperative.office).list_balances().unwrap()[DRIVER].spent_wh, 0);
    }
}

/// Gives the reachable chargers the office's records, except the public ones that `is_delivered` rejects.
fn deliver_records(cooperative: &mut Cooperative, is_delivered: fn(&PublicRecord) -> bool) {
    let replica = cooperative.office.get_node().get_replica();
    let records = replica.get_held_records().iter().cloned().flatten().filter_map(|number| replica.read_record(number));
    for record in records.filter(|record| record.value.read_public().as_ref().is_none_or(is_delivered)) {
        for index in REACHABLE {
            let node = cooperative.machines[ChargerId(index)].charger.get_node_mut();
            node.receive_record(record.clone(), cooperative.time).unwrap();
        }
    }
}

/// The cut-off quorum returns before the office's seal reaches any charger. Returns by how much the driver's booked
/// sales and the reissue together exceed the seller's escrow.
pub fn compute_excess_wh_after_return(cooperative: &mut Cooperative) -> i64 {
    let honest_chargers = Vec::from_iter(ALL.into_iter().filter(|&index| index != SELLER.0));
    (0..3).for_each(|_| gossip_separately(cooperative, &honest_chargers));
    run_days(cooperative, 3, &ALL);
    let spent_wh = Balances::new(&mut cooperative.office).list_balances().unwrap()[DRIVER].spent_wh;
    spent_wh + get_reissued_wh(cooperative, SELLER) - i64::from(OPENING_WH)
}

/// Without the closure, they would accept the other branch on the returning quorum's votes.
#[test]
fn validators_echo_a_successor_only_once_they_hold_the_closure() {
    for has_late_closure in [false, true] {
        let mut cooperative = sell_on_other_branch(&[]);
        abandon_cut_off_quorum(&mut cooperative);
        let mut deliver_and_report = |is_delivered| {
            deliver_records(&mut cooperative, is_delivered);
            (0..3).for_each(|_| gossip_separately(&mut cooperative, &REACHABLE));
            REACHABLE.into_iter().for_each(|index| _ = cooperative.run_relay_contact(ChargerId(index)));
            run_days(&mut cooperative, 1, &[]);
            cooperative.replace_courier();
            get_reissued_wh(&cooperative, SELLER)
        };
        assert_eq!(deliver_and_report(|record| !matches!(record, PublicRecord::ClosePlans(_))), 0);
        if has_late_closure {
            assert_eq!(deliver_and_report(|_| true), i64::from(OPENING_WH));
        }
        let excess_wh = compute_excess_wh_after_return(&mut cooperative);
        assert!(excess_wh <= 0, "has_late_closure={has_late_closure}: excess_wh={excess_wh}");
    }
}

/// The new validators forget the head that the successor cites, and get every record but the seal.
pub fn lose_validator_data(cooperative: &mut Cooperative) {
    for index in [3, 5, 6, 7] {
        cooperative.machines[ChargerId(index)].replace_data_disk(MemoryDisk::new());
    }
    deliver_records(cooperative, |record| !matches!(record, PublicRecord::SealLog { .. }));
}

/// Returns whether the driver's sale of 9 kWh on the other branch is final at the new validator 3.
fn is_other_branch_decided(cooperative: &Cooperative) -> bool {
    cooperative.machines[3].list_final_payments(SELLER).iter().any(|payment| (payment.1, payment.2) == (DRIVER, 9_000))
}

#[test]
fn office_books_no_reissued_credit_if_validators_lose_their_data() {
    let mut cooperative = sell_on_both_branches(true);
    lose_validator_data(&mut cooperative);
    assert_eq!(compute_excess_wh_after_return(&mut cooperative), 0);
    assert!(is_other_branch_decided(&cooperative));
    assert_cap_holds(&mut cooperative);
}

/// The new validators are 3 to 6. Charger 5 has accepted the other branch. The office has reissued the credit, and its
/// seal has reached nobody.
fn reissue_credit_without_the_witness() -> Cooperative {
    let mut cooperative = sell_on_other_branch(&[5]);
    abandon_cut_off_quorum(&mut cooperative);
    run_days(&mut cooperative, 1, &[3, 4, 6, 7]);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), i64::from(OPENING_WH));
    cooperative
}

/// The seller tells `recipients` that it has accepted the other branch, as charger 5 has.
fn claim_other_branch(cooperative: &mut Cooperative, recipients: &[u32]) {
    let (quorum_set, mut claims) = (&QuorumSet::new_flat(3, ChargerId::range(3..7)), [[None; 2]; 8]);
    claims[SELLER] = [None, cooperative.machines[5].get_node().get_replica().get_final_claim(SELLER)];
    let draft = UniformDraft {
        signer: SELLER,
        counter: 1 << 20,
        quorum_set,
        claims: &claims,
        explicit_logs: &[(SELLER, true)],
    };
    let statement = cooperative.founding.sign_statement(&draft);
    for &index in recipients {
        let node = cooperative.machines[ChargerId(index)].charger.get_node_mut();
        node.receive_statement(statement.as_bytes(), cooperative.time).unwrap();
    }
}

#[test]
fn validators_that_hold_the_cited_head_follow_no_blocking_set_to_the_other_branch() {
    let mut cooperative = reissue_credit_without_the_witness();
    claim_other_branch(&mut cooperative, &[3, 6]);
    assert_eq!(compute_excess_wh_after_return(&mut cooperative), 0);
    assert!(!is_other_branch_decided(&cooperative));
    assert_cap_holds(&mut cooperative);
}

/// Validator 6 loses its data, and so has neither the seal nor the successor log when it hears chargers 4 and 5.
#[test]
fn charger_that_holds_the_seal_follows_no_uninformed_validators_to_the_other_branch() {
    let mut cooperative = reissue_credit_without_the_witness();
    run_days(&mut cooperative, 1, &[3, 7]);
    cooperative.machines[6].replace_data_disk(MemoryDisk::new());
    deliver_records(&mut cooperative, |record| !matches!(record, PublicRecord::SealLog { .. }));
    claim_other_branch(&mut cooperative, &[5, 6]);
    (0..3).for_each(|_| gossip_separately(&mut cooperative, &[5, 6]));
    let list_payments =
        |cooperative: &Cooperative, index| cooperative.machines[ChargerId(index)].list_final_payments(SELLER);
    assert_eq!(list_payments(&cooperative, 6), list_payments(&cooperative, 5));
    run_days(&mut cooperative, 3, &[3, 5, 6, 7]);
    assert!(!is_other_branch_decided(&cooperative));
    assert_eq!(list_payments(&cooperative, 7), list_payments(&cooperative, 3));
    assert_cap_holds(&mut cooperative);
}

/// The new validators hold the cited head before the witness 7 returns, and the office hears of the fork first. Returns
/// whether the other branch becomes final everywhere.
pub fn converges_after_early_conviction(is_office_restored: bool) -> bool {
    let mut cooperative = sell_on_other_branch(&[7]);
    let claim = cooperative.machines[7].get_node().get_replica().get_final_claim(SELLER);
    abandon_cut_off_quorum(&mut cooperative);
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&[3, 4, 5, 6].map(ChargerId));
    if is_office_restored {
        restore_records_alone(&mut cooperative);
    }
    run_days(&mut cooperative, 4, &[3, 5, 6, 7]);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), 0);
    assert_cap_holds(&mut cooperative);
    let nodes = [3, 5, 6].map(|index| cooperative.machines[index].get_node());
    nodes.into_iter().chain([cooperative.office.get_node()]).all(|it| it.get_replica().get_final_claim(SELLER) == claim)
}

#[test]
fn other_branch_becomes_final_everywhere_if_the_conviction_precedes_the_reissue() {
    assert!(converges_after_early_conviction(false));
}

fn get_final_claim(cooperative: &Cooperative) -> Claim {
    cooperative.office.get_node().get_replica().get_final_claim(SELLER).unwrap()
}

/// Replaces the office by one that has its records, and no entry.
fn restore_records_alone(cooperative: &mut Cooperative) {
    let records = cooperative.list_office_records();
    cooperative.restore_office();
    RecordRecovery::new(&mut cooperative.office).restore_records(records.into_iter(), cooperative.time).unwrap();
    cooperative.replace_courier();
}

/// No honest charger holds the terminal entry any more.
#[test]
fn restored_office_finalizes_only_what_the_other_branch_shares_with_the_seal() {
    let mut cooperative = sell_on_both_branches(true);
    let shared_claim = get_final_claim(&cooperative);
    lose_validator_data(&mut cooperative);
    (0..3).for_each(|_| gossip_separately(&mut cooperative, &HONEST_CHARGERS));
    restore_records_alone(&mut cooperative);
    run_days(&mut cooperative, 2, &HONEST_CHARGERS);
    assert_eq!(compute_excess_wh_after_return(&mut cooperative), 0);
    assert!(is_other_branch_decided(&cooperative));
    assert_eq!(get_final_claim(&cooperative), shared_claim);
    // The office also holds that branch, and gets a certificate of it.
    cooperative.certify_among(&[3, 5, 6, 7].map(ChargerId));
    run_days(&mut cooperative, 1, &HONEST_CHARGERS);
    let (node, claim) = (
        cooperative.office.get_node(),
        cooperative.machines[3].get_node().get_replica().get_final_claim(SELLER).unwrap(),
    );
    let valley = node.get_replica().get_directory().get_valleys().find_valley(SELLER).unwrap();
    let checkpoint = node.get_checkpoints().get_valley(valley).get_certificate().unwrap().get_checkpoint();
    assert_eq!(checkpoint.get_length(SELLER), claim.length);
    assert_eq!(node.get_replica().get_hash(SELLER, claim.length), Some(claim.hash));
    assert_eq!(get_final_claim(&cooperative), shared_claim);
}

#[test]
fn office_that_has_booked_the_other_branch_reissues_only_the_rest() {
    let mut cooperative = sell_on_other_branch(&[]);
    run_days(&mut cooperative, 1, &CUT_OFF);
    cooperative.replace_courier();
    abandon_cut_off_quorum(&mut cooperative);
    run_days(&mut cooperative, 2, &REACHABLE);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), 0);
    assert!(compute_excess_wh_after_return(&mut cooperative) <= 0);
    assert_cap_holds(&mut cooperative);
}

/// The seller's sale of 1 kWh is on both branches. Its twin then transfers 2 kWh to charger 5, which the cut-off quorum
/// finalizes. The office reissues all but that sale.
fn transfer_on_other_branch() -> Cooperative {
    let mut cooperative = create_running_cooperative();
    cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap();
    let mut twin = cooperative.machines[SELLER].duplicate().unwrap();
    std::mem::swap(&mut twin, &mut cooperative.machines[SELLER]);
    append_transfer(&mut cooperative);
    gossip_separately(&mut cooperative, &[&[SELLER.0][..], &CUT_OFF].concat());
    std::mem::swap(&mut twin, &mut cooperative.machines[SELLER]);
    abandon_seller_after_silence(&mut cooperative);
    run_days(&mut cooperative, 1, &REACHABLE);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), i64::from(OPENING_WH) - 1_000);
    cooperative
}

#[test]
fn sale_under_the_seal_reaches_the_treasurer_after_a_conviction() {
    let mut cooperative = transfer_on_other_branch();
    let mut entries = LateSales::new(&mut cooperative.office).list_late_entries().unwrap();
    assert!(entries.ended_logs.contains(&SELLER));
    cooperative.replace_courier();
    run_days(&mut cooperative, 1, &CUT_OFF);
    entries = LateSales::new(&mut cooperative.office).list_late_entries().unwrap();
    assert!(cooperative.office.get_node().find_conviction(SELLER).is_some() && !entries.ended_logs.contains(&SELLER));
    assert_eq!(list_late_payments_wh(&mut cooperative, SELLER), [1_000]);
}

#[test]
fn sale_from_a_transfer_beyond_the_seal_reaches_the_treasurer() {
    let mut cooperative = transfer_on_other_branch();
    lose_validator_data(&mut cooperative);
    assert_eq!(compute_excess_wh_after_return(&mut cooperative), 0);
    let (destination, paid_wh) = (ChargerId(5), OPENING_WH + 2_000);
    let sequence = cooperative.buy_energy(DRIVER, destination, paid_wh).unwrap().terms.sequence;
    run_days(&mut cooperative, 16, &ALL);
    assert_eq!(cooperative.machines[3].list_final_payments(destination).last(), Some(&(sequence, DRIVER, paid_wh)));
    assert_eq!(Balances::new(&mut cooperative.office).list_balances().unwrap()[DRIVER].spent_wh, 1_000);
    let blocked_logs = BlockedLogs::new(&cooperative.office).list_blocked_logs(cooperative.time);
    assert_eq!(Vec::from_iter(blocked_logs.iter().map(|blocked| blocked.log)), [destination]);
    abandon_logs(&mut cooperative, [destination]);
    run_days(&mut cooperative, 3, &ALL);
    assert_eq!(list_late_payments_wh(&mut cooperative, destination), [paid_wh]);
    assert_cap_holds(&mut cooperative);
}

/// The shared sale was not final at the time of the seal, so only the terminal head shows that the seal covers it.
#[test]
fn restored_office_on_the_other_branch_fetches_the_sealed_head() {
    let mut cooperative = transfer_on_other_branch();
    run_days(&mut cooperative, 1, &REACHABLE);
    restore_records_alone(&mut cooperative);
    run_days(&mut cooperative, 1, &CUT_OFF);
    assert_eq!(compute_excess_wh_after_return(&mut cooperative), 0);
    assert_eq!(Balances::new(&mut cooperative.office).list_balances().unwrap()[DRIVER].spent_wh, 1_000);
}
