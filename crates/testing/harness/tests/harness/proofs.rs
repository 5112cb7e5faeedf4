//! Evidence convicts a Byzantine node, and nothing convicts an honest charger.

use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, UniformDraft, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_protocol::{
    Accusation, Attestation, ChargerId, Claim, DriverId, Path, Proof, Receipt, ReceiptTerms, SegmentWriter, Statement,
    VerifyError, VotePhase,
};

/// Returns two branches of `log` that share 3 of their 6 entries.
fn build_fork(log: ChargerId) -> [Branch; 2] {
    let mut first = Branch::new(Founding::get_default(), log);
    first.append_filler(6, 0);
    let mut second = first.fork_at(3);
    second.append_filler(3, 1);
    [first, second]
}

fn sign_statement(counter: u32, log: ChargerId, claims: [Option<Claim>; 2], is_explicit: bool) -> Arc<Statement> {
    let mut all_claims = [[None; 2]; 4];
    all_claims[log] = claims;
    let (explicit_logs, quorum_set) =
        (Vec::from_iter(is_explicit.then_some((log, true))), &QuorumSet::new_flat(3, ChargerId::range(0..4)));
    let draft =
        UniformDraft { signer: ChargerId(0), counter, quorum_set, claims: &all_claims, explicit_logs: &explicit_logs };
    Founding::get_default().sign_statement(&draft)
}

fn sign_receipt(branch: &Branch, length: u32, driver: DriverId, paid_wh: u32) -> Receipt {
    let (charger, entry_hash) = (branch.log, branch.get_claim(length).hash);
    let terms = ReceiptTerms { charger, sequence: length - 1, entry_hash, driver, paid_wh, advanced_wh: 0 };
    Receipt::sign(Founding::get_default().get_network(), &derive_key("charger", charger.0), terms)
}

fn attest(statement: &Statement, log: ChargerId, phase: VotePhase, opened: Claim) -> Attestation {
    Attestation::Statement { statement: statement.as_bytes().to_vec(), log, phase, opening: vec![opened.hash] }
}

#[test]
fn no_combination_of_honest_signatures_verifies_as_a_proof() {
    // Charger 0 writes one branch of its own log. On log 3 it votes for one branch and then accepts the other.
    let ([own, unsigned], [voted, accepted]) = (build_fork(ChargerId(0)), build_fork(ChargerId(3)));
    let claims = [voted.get_claim(4), voted.get_claim(6), accepted.get_claim(5), own.get_claim(5)];
    let statements = [
        sign_statement(1, ChargerId(3), [Some(claims[0]), None], false),
        sign_statement(2, ChargerId(3), [Some(claims[1]), Some(voted.get_claim(2))], true),
        sign_statement(3, ChargerId(3), [None, Some(claims[2])], true),
        sign_statement(4, ChargerId(0), [Some(claims[3]), None], false),
    ];
    let mut attestations = vec![Attestation::Head(voted.get_tip_at(5).get_head().clone())];
    for length in [2, 5, 6] {
        let mut forged = own.get_tip_at(length).get_head().clone();
        attestations.push(Attestation::Head(forged.clone()));
        attestations.push(Attestation::Receipt(sign_receipt(&own, length, DriverId(0), 1).get_commitment()));
        forged.value.hash = unsigned.get_claim(length.max(4)).hash;
        attestations.push(Attestation::Head(forged));
    }
    for (statement, log) in statements.iter().zip([3, 3, 3, 0].map(ChargerId)) {
        attestations
            .extend(VotePhase::ALL.map(|phase| claims.map(|claim| attest(statement, log, phase, claim))).concat());
    }
    let directory = Founding::get_default().get_directory();
    // A proof verifies only if both of its attestations do.
    attestations.retain(|attestation| attestation.verify(directory).is_ok());
    attestations.dedup_by_key(|attestation| attestation.verify(directory).unwrap());
    let segments = [&own, &unsigned, &voted, &accepted].map(|branch| [5, 6].map(|end| branch.get_tip_at(end).clone()));
    for (shorter, longer) in
        attestations.iter().flat_map(|first| attestations.iter().map(move |second| (first, second)))
    {
        let length = shorter.verify(directory).unwrap().3.length;
        for start in [length - 1, length, length + 1] {
            for path in segments.as_flattened().iter().filter_map(|segment| Path::from_segment(segment, start)) {
                let proof = Proof::Conflict { shorter: shorter.clone().into(), longer: longer.clone().into(), path };
                assert!(matches!(proof.verify(directory), Err(VerifyError::Unfounded(_))), "{proof:?}");
            }
        }
    }
    for (first, second) in statements.iter().flat_map(|first| statements.iter().map(move |second| (first, second))) {
        let error = Proof::ReusedCounter(first.as_bytes().to_vec(), second.as_bytes().to_vec()).verify(directory).err();
        assert!(
            matches!(error, Some(VerifyError::Unfounded("the statements are equal" | "signer or counter differ"))),
            "{error:?}"
        );
    }
}

#[test]
fn conflicting_heads_receipts_and_statements_convict_their_signer() {
    let (directory, [first, second]) = (Founding::get_default().get_directory(), build_fork(ChargerId(3)));
    let receipt = Attestation::Receipt(sign_receipt(&first, 4, DriverId(0), 1).get_commitment());
    for proof in [
        Proof::from_segments(first.get_tip_at(6), second.get_tip_at(6)),
        Proof::from_segments(first.get_tip_at(6), second.get_tip_at(4)),
        Proof::against_segment(receipt, 4, second.get_tip_at(6)),
    ] {
        assert_eq!(proof.unwrap().verify(directory), Ok(ChargerId(3)));
    }
    assert_eq!(Proof::from_segments(first.get_tip_at(3), second.get_tip_at(6)), None);
    let votes = [(first.get_claim(4), false), (second.get_claim(6), true)];
    let [shorter, longer] =
        votes.map(|(claim, is_explicit)| (sign_statement(1, ChargerId(3), [Some(claim), None], is_explicit), claim));
    let reused = Proof::ReusedCounter(shorter.0.as_bytes().to_vec(), longer.0.as_bytes().to_vec());
    let [shorter, longer] =
        [shorter, longer].map(|(statement, claim)| attest(&statement, ChargerId(3), VotePhase::Echoed, claim).into());
    let double_vote = Proof::Conflict { shorter, longer, path: Path::from_segment(second.get_tip_at(6), 4).unwrap() };
    assert_eq!([reused, double_vote].map(|proof| proof.verify(directory)), [Ok(ChargerId(0)), Ok(ChargerId(0))]);
}

#[test]
fn no_accusation_from_honest_entries_or_altered_receipts_convicts() {
    let mut cooperative = Cooperative::default();
    let receipts =
        [0, 1, 0, 2].map(DriverId).map(|driver| cooperative.buy_energy(driver, ChargerId(0), 1_500).unwrap());
    cooperative.plug_in(DriverId(1), ChargerId(0), 700, usize::MAX);
    let segment = cooperative.machines[0].get_node().get_replica().read_segment(ChargerId(0), 0).unwrap().into_owned();
    let (end, key) = (segment.get_end(), &cooperative.founding.office_identity.ledger_key);
    let mut accusations = Vec::new();
    for (start, authorized_start) in (0..end).flat_map(|start| (start..=end).map(move |other| (start, other))) {
        let segment = SegmentWriter::encode_all([&segment.narrow(start, authorized_start)]);
        accusations.extend((0..=end).map(|sequence| Accusation::InvalidEntry { sequence, segment: segment.clone() }));
    }
    for (receipt, other) in receipts.iter().flat_map(|receipt| receipts.iter().map(move |other| (receipt, other.terms)))
    {
        let own = receipt.terms;
        for terms in [other, ReceiptTerms { driver: other.driver, ..own }, ReceiptTerms { paid_wh: 1, ..own }] {
            let mut altered = receipt.clone();
            altered.terms = terms;
            accusations.push(Accusation::seal_receipt(&altered, key));
        }
    }
    // Charger 1 hears them before it holds the log, and again once the log is final.
    for _ in 0..2 {
        let node = cooperative.machines[1].charger.get_node_mut();
        accusations.iter().for_each(|accusation| _ = node.receive_accusation(accusation, &mut 1));
        cooperative.converge();
    }
}

/// Lets `corrupt` give charger 0 something that Byzantine node 3 has signed, and asserts that every honest charger
/// convicts it.
fn assert_conviction_spreads(corrupt: impl FnOnce(&mut Branch, &mut cowbridge_node::Node)) -> Cooperative {
    let (mut cooperative, mut branch) = (Cooperative::default(), Branch::new(Founding::get_default(), ChargerId(3)));
    branch.append_payment(DriverId(0), 1_000, DriverId(0));
    corrupt(&mut branch, cooperative.machines[0].charger.get_node_mut());
    cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    for machine in &cooperative.machines[..3] {
        assert_eq!(machine.get_node().get_status().convicted, [ChargerId(3)]);
        assert!(machine.get_node().get_log_status(ChargerId(3)).unwrap().is_stopped);
    }
    cooperative
}

#[test]
fn unauthorized_payment_convicts_and_never_becomes_final() {
    let cooperative = assert_conviction_spreads(|branch, node| {
        branch.append_payment(DriverId(0), 9_000, DriverId(1));
        node.receive_segments(&branch.encode()).unwrap();
    });
    for machine in &cooperative.machines[..3] {
        assert!(machine.list_final_payments(ChargerId(3)).iter().all(|&(sequence, ..)| sequence == 0));
    }
}

#[test]
fn receipt_that_misstates_its_entry_convicts() {
    assert_conviction_spreads(|branch, node| {
        node.receive_segments(&branch.encode()).unwrap();
        node.commit(0).unwrap();
        node.receive_receipt(&sign_receipt(branch, 1, DriverId(0), 500)).unwrap();
    });
}
