//! Double votes that convict nobody. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, derive_key};
use cowbridge_protocol::{Accusation, ChargerId, SectionDraft, SegmentWriter, Statement, StatementDraft, VotePhase};

use crate::double_votes::{FORKING_ORIGIN, FOUNDING, attest_echo, create_branch, describe_log, echo_both_branches};
use crate::wide_quorum_sets::{CHARGER_COUNT, SILENT, count_members, create_cooperative, run_day};

#[test]
#[should_panic(expected = "an echo under a digest convicts a non-core member")]
fn double_vote_of_a_non_core_member_convicts() {
    let mut cooperative = create_cooperative();
    assert!((0..16).any(|_| {
        run_day(&mut cooperative, Some(SILENT));
        count_members(&cooperative) == CHARGER_COUNT as usize
    }));
    let (founding, time) = (cooperative.founding, cooperative.time);
    let node = cooperative.machines[0].charger.get_node_mut();
    let [control, is_convicted] = [(10, true), (20, false)].map(|(index, is_first_explicit_claim)| {
        let (signer, log) = (ChargerId(index), ChargerId(index + 1));
        let quorum_set = &QuorumSet::new_flat(4, ChargerId::range(0..4).chain([signer]));
        for (variant, is_explicit) in [(0, is_first_explicit_claim), (1, true)] {
            let mut branch = Branch::new(founding, log);
            branch.append_filler(1, variant);
            let logs = vec![describe_log(log, &[(VotePhase::Echoed, branch.get_claim(1))], is_explicit)];
            let counter = founding.get_directory().get_roster().count_minutes(time) + 100 + u32::from(variant);
            let sections = vec![SectionDraft { quorum_set, logs }];
            let draft = StatementDraft { signer, counter, sections, ..Default::default() };
            let statement = Statement::sign(founding.get_directory(), &derive_key("charger", signer.0), &draft);
            node.receive_statement(statement.as_bytes(), time).unwrap();
            for _ in 0..2 {
                node.receive_branches(&branch.encode()).unwrap();
                node.commit(time).unwrap();
            }
        }
        node.get_evidence().contains_key(&signer)
    });
    assert!(control, "control");
    assert!(is_convicted, "an echo under a digest convicts a non-core member");
}

/// Four false searches with two blocks each displace the true search, which has one.
#[test]
#[should_panic(expected = "false accusations end no true search")]
fn true_accusation_convicts_between_false_ones() {
    let [control, is_convicted] = [false, true].map(|has_false_accusations| {
        let mut machine = Cooperative::new(&FOUNDING).machines.remove(1);
        let node = machine.charger.get_node_mut();
        let mut deliver_accusation = |variant, is_true, block_indexes: &[usize]| {
            let branch = create_branch(FORKING_ORIGIN, variant, 200);
            let first_claim = create_branch(FORKING_ORIGIN, if is_true { 0 } else { variant }, 0).get_claim(1);
            let [shorter, longer] =
                [first_claim, branch.get_claim(201)].map(|claim| attest_echo(ChargerId(0), claim.length, claim));
            node.receive_accusation(&Accusation::DoubleVote { shorter, longer }, &mut 1).unwrap();
            let blocks = Vec::from_iter(branch.list_blocks());
            node.receive_branches(&SegmentWriter::encode_all(block_indexes.iter().map(|&it| blocks[it]))).unwrap();
        };
        for block_index in (0..4).rev() {
            deliver_accusation(1, true, &[block_index]);
            (2..6).filter(|_| has_false_accusations).for_each(|variant| deliver_accusation(variant, false, &[3, 2]));
        }
        node.get_evidence().contains_key(&ChargerId(0))
    });
    assert!(control, "control");
    assert!(is_convicted, "false accusations end no true search");
}

#[test]
#[should_panic(expected = "distant claims convict")]
fn double_vote_whose_claims_are_over_65_536_entries_apart_convicts() {
    let [control, convictions] = [1_100, 66_000].map(|distance| {
        let (long, short) = (create_branch(FORKING_ORIGIN, 0, distance), create_branch(FORKING_ORIGIN, 1, 0));
        echo_both_branches([&short, &long], 0).list_convictions()
    });
    assert_eq!(control, [true; 3], "control");
    assert_ne!(convictions, [false; 3], "distant claims convict");
}
