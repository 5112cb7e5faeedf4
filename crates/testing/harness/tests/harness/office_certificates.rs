//! What a certificate makes final at the office.

use cowbridge_harness::{Branch, Cooperative, ROUND_S};
use cowbridge_office::PlanPublisher;
use cowbridge_protocol::{ChargerId, DriverId, Operation, SegmentWriter, WireCertificate};

use crate::alarms::list_silent_validators;
use crate::certificates::{
    FOUNDING, ORIGIN, certify_claims, create_branch, create_cooperative, draft_claims, list_chargers, publish_plan,
};

/// Returns the office's final length of [`ORIGIN`].
fn deliver_certificate(cooperative: &mut Cooperative, certificate: WireCertificate) -> u32 {
    let (time, node) = (cooperative.time, cooperative.office.get_node_mut());
    node.receive_certificate(certificate, time).unwrap();
    node.commit(time).unwrap();
    node.get_replica().get_final_length(ORIGIN)
}

/// Delivers `branch` without authorizations, and returns the office's final length of [`ORIGIN`].
fn deliver_entries(cooperative: &mut Cooperative, branch: &Branch) -> u32 {
    let blocks = Vec::from_iter(branch.list_blocks().map(|block| block.narrow(0, u32::MAX)));
    let (time, node) = (cooperative.time, cooperative.office.get_node_mut());
    node.receive_segments(&SegmentWriter::encode_all(&blocks)).unwrap();
    node.commit(time).unwrap();
    node.get_replica().get_final_length(ORIGIN)
}

#[test]
fn office_finalizes_the_certified_prefix_only_of_the_branch_that_it_holds() {
    let (mut cooperative, mut branch) = (create_cooperative(), Branch::new(&FOUNDING, ORIGIN));
    (0..6).for_each(|_| branch.append_payment(DriverId(0), 100, DriverId(0)));
    assert_eq!(deliver_entries(&mut cooperative, &branch), 0);
    let proposal = FOUNDING.sign_certificate(&draft_claims(&[(ORIGIN, branch.get_claim(3))]), ChargerId::range(0..3));
    assert_eq!(deliver_certificate(&mut cooperative, proposal), 0);
    assert_eq!(deliver_certificate(&mut cooperative, certify_claims(&[(ORIGIN, branch.get_claim(3))])), 3);
    let mut other_branch = branch.fork_at(3);
    other_branch.append_filler(2, 1);
    assert_eq!(deliver_certificate(&mut cooperative, certify_claims(&[(ORIGIN, other_branch.get_claim(5))])), 3);
}

#[test]
fn office_finalizes_no_invalid_entry_of_a_certificate() {
    let (mut cooperative, mut branch) = (create_cooperative(), create_branch(ORIGIN, 2));
    branch.append_operations(vec![Operation::Deposit { account: 9, record: 0 }], &[]);
    deliver_entries(&mut cooperative, &branch);
    assert_eq!(deliver_certificate(&mut cooperative, certify_claims(&[(ORIGIN, branch.get_claim(3))])), 2);
}

#[test]
fn certificate_that_precedes_its_entries_counts_only_while_its_plan_is_open() {
    for (is_closed, expected_length) in [(false, 5), (true, 0)] {
        let (mut cooperative, branch) = (create_cooperative(), create_branch(ORIGIN, 5));
        assert_eq!(deliver_certificate(&mut cooperative, certify_claims(&[(ORIGIN, branch.get_claim(5))])), 0);
        publish_plan(&mut cooperative);
        if is_closed {
            cooperative.run_round(&list_chargers(9..13));
            (0..2).for_each(|_| cooperative.send_courier_to_office());
            let mut publisher = PlanPublisher::new(&mut cooperative.office);
            assert_eq!(publisher.close_plans(true, cooperative.time).unwrap().len(), 1);
        }
        assert_eq!(deliver_entries(&mut cooperative, &branch), expected_length, "is_closed={is_closed}");
    }
}

#[test]
fn certificates_that_overtake_the_statements_make_no_validator_silent() {
    let [control_count, silent_count] = [false, true].map(|has_certificates| {
        let (mut cooperative, mut branch) = (create_cooperative(), Branch::new(&FOUNDING, ORIGIN));
        for length in 1..=30 {
            cooperative.time += 2 * ROUND_S;
            branch.append_payment(DriverId(0), 100, DriverId(0));
            let (time, node) = (cooperative.time, cooperative.office.get_node_mut());
            node.receive_segments(&branch.encode()).unwrap();
            if has_certificates {
                node.receive_certificate(certify_claims(&[(ORIGIN, branch.get_claim(length))]), time).unwrap();
            }
            cooperative.office.commit_ledger(time).unwrap();
        }
        list_silent_validators(&cooperative).len()
    });
    assert!(control_count > 0, "control");
    assert_eq!(silent_count, 0);
}
