//! Checkpoints from the proposal to the certified heads, among real chargers and phones.

use std::sync::{Arc, LazyLock};

use cowbridge_fba::{EchoRule, FastPath, PlanId, QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, ROUND_S, ScriptedCharger, open_empty_office};
use cowbridge_node::{Node, Verdict};
use cowbridge_office::{PlanPublisher, ValidatorSets};
use cowbridge_phone::{Phone, Region};
use cowbridge_protocol::{
    ChargerId, Checkpoint, Claim, Commitment, CommitmentTag, DriverId, Evidence, LedgerFormat, WireCertificate,
};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::{CheckpointSubject, CheckpointUpdate, Message, ValleyCheckpoints};

/// Valley 0 has nine chargers, of which any six are a quorum and any four a certificate. Valley 1 has four, of which
/// any three are a quorum, without an echo rule.
pub static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let mut founding = Founding::from_valley_sizes(&[9, 4]);
    let rules = [("valley-0".into(), EchoRule::new(build_set(0), 2).unwrap())];
    founding.network.directory =
        founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
    founding.region = Region::new(founding.network.directory.clone());
    founding
});
pub const ORIGIN: ChargerId = ChargerId(8);
/// Of valley 1.
pub const DISTANT: ChargerId = ChargerId(12);
const OTHER_LOG: ChargerId = ChargerId(7);

fn build_set(valley: usize) -> QuorumSet {
    QuorumSet::new_flat([6, 3][valley], ChargerId::range([0..9, 9..13][valley].clone()))
}

pub fn list_chargers(indexes: std::ops::Range<u32>) -> Vec<ChargerId> {
    ChargerId::range(indexes).collect()
}

fn edit_policies(cooperative: &mut Cooperative, chargers: &[ChargerId], edit: impl Fn(&mut QuorumPolicy)) {
    for &charger in chargers {
        edit(&mut cooperative.machines[charger].policy);
        cooperative.machines[charger].restart(0);
    }
}

pub fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let valley_rules = [0, 1].map(|valley| (format!("valley-{valley}"), QuorumRule::new(build_set(valley))));
    let policy = QuorumPolicy { valley_rules: valley_rules.into(), ..build_set(0).into() };
    edit_policies(&mut cooperative, &list_chargers(0..13), |own| *own = policy.clone());
    cooperative.office = open_empty_office(&FOUNDING, policy, 0);
    cooperative
}

pub fn create_branch(log: ChargerId, entry_count: u32) -> Branch {
    let mut branch = Branch::new(&FOUNDING, log);
    branch.append_filler(entry_count, 0);
    branch
}

pub fn draft_claims(claims: &[(ChargerId, Claim)]) -> WireCertificate {
    FOUNDING.draft_certificate(PlanId::Founding, ChargerId(0), claims)
}

pub fn certify_claims(claims: &[(ChargerId, Claim)]) -> WireCertificate {
    FOUNDING.sign_certificate(&draft_claims(claims), ChargerId::range(0..4))
}

fn get_node(cooperative: &mut Cooperative, charger: ChargerId) -> &mut Node {
    cooperative.machines[charger].charger.get_node_mut()
}

fn deliver_certificate(cooperative: &mut Cooperative, charger: ChargerId, certificate: WireCertificate) {
    let time = cooperative.time;
    get_node(cooperative, charger).receive_certificate(certificate, time).unwrap();
    get_node(cooperative, charger).commit(time).unwrap();
}

fn deliver_entries(cooperative: &mut Cooperative, charger: ChargerId, branch: &Branch) {
    let time = cooperative.time;
    get_node(cooperative, charger).receive_segments(&branch.encode()).unwrap();
    get_node(cooperative, charger).commit(time).unwrap();
}

fn get_certified_claim(cooperative: &Cooperative, observer: ChargerId, log: ChargerId) -> Option<Claim> {
    cooperative.machines[observer].get_node().get_replica().get_certified_claim(log)
}

fn get_certified_length(cooperative: &Cooperative, observer: ChargerId, log: ChargerId) -> u32 {
    cooperative.machines[observer].get_node().get_replica().get_certified_length(log)
}

/// Returns what `observer` holds of the checkpoints of valley 0.
fn get_checkpoints(cooperative: &Cooperative, observer: ChargerId) -> &ValleyCheckpoints {
    let valley = FOUNDING.get_directory().get_valleys().find_valley(ORIGIN).unwrap();
    cooperative.machines[observer].get_node().get_checkpoints().get_valley(valley)
}

fn select_proposer(round: u32) -> ChargerId {
    Checkpoint::select_proposer("valley-0", round, ChargerId::range(0..9)).unwrap()
}

/// Advances the clock to the next round of `proposer` in valley 0, and returns that round.
fn advance_to_round_of(cooperative: &mut Cooperative, proposer: ChargerId) -> u32 {
    let round = ((cooperative.time / ROUND_S) as u32 + 1..).find(|&round| select_proposer(round) == proposer).unwrap();
    cooperative.time = i64::from(round) * ROUND_S;
    round
}

#[test]
fn every_charger_gets_certificates_of_the_last_entries_and_then_nothing_is_proposed() {
    let (mut cooperative, chargers) = (create_cooperative(), list_chargers(0..13));
    for charger in [ORIGIN, DISTANT, ORIGIN] {
        cooperative.buy_energy(DriverId(0), charger, 1_000).unwrap();
        assert_eq!(cooperative.certify_among(&chargers), 1);
    }
    let list_checkpoints = |cooperative: &Cooperative| {
        let list_all = |(_, held): (_, &ValleyCheckpoints)| Vec::from_iter(held.list_all().cloned());
        let nodes = cooperative.machines.iter().map(|machine| machine.get_node());
        Vec::from_iter(nodes.flat_map(|node| node.get_checkpoints().list_valleys().flat_map(list_all)))
    };
    let expected = list_checkpoints(&cooperative);
    assert_eq!(expected.len(), 2 * chargers.len());
    (0..3).for_each(|_| cooperative.run_round(&chargers));
    assert!(list_checkpoints(&cooperative) == expected);
    assert_eq!(get_checkpoints(&cooperative, DISTANT).get_certificate().unwrap().list_signatures().len(), 4);
}

#[test]
fn silent_proposers_cost_only_their_own_rounds() {
    let (mut cooperative, chargers) = (create_cooperative(), list_chargers(2..9));
    advance_to_round_of(&mut cooperative, ChargerId(0));
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    cooperative.gossip_among(&chargers);
    assert!(get_checkpoints(&cooperative, ORIGIN).get_certificate().is_none());
    let first_round = (cooperative.time / ROUND_S) as u32 + 1;
    let silent_count = (first_round..).take_while(|&round| !chargers.contains(&select_proposer(round))).count();
    assert_eq!(cooperative.certify_among(&chargers), silent_count + 1);
}

#[test]
fn proposer_without_a_visitor_in_its_round_proposes_later() {
    let mut cooperative = create_cooperative();
    let list_absent = |round: u32| [round, round + 1, round + 3].map(select_proposer);
    let round = (1..).find(|&it| select_proposer(it + 2) == ORIGIN && !list_absent(it).contains(&ORIGIN)).unwrap();
    let chargers = Vec::from_iter(ChargerId::range(0..9).filter(|charger| !list_absent(round).contains(charger)));
    cooperative.time = i64::from(round) * ROUND_S;
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    cooperative.gossip_among(&chargers);
    cooperative.time += 3 * ROUND_S;
    cooperative.gossip_among(&chargers);
    assert_eq!(cooperative.machines[ORIGIN].find_certified_checkpoint(ORIGIN).unwrap().round, round + 2);
}

#[test]
fn proposals_stay_near_the_validators_until_the_certificate_is_overdue() {
    let mut cooperative = create_cooperative();
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    cooperative.converge();
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    cooperative.converge();
    // Each phone meets one validator and the distant charger, which has a visitor every hour.
    let mut certified_hours = None;
    for hour in 0..24 * 9 {
        cooperative.time += 3_600 - 180;
        cooperative.replace_courier();
        [DISTANT, ChargerId(hour % 9), DISTANT]
            .into_iter()
            .for_each(|charger| _ = cooperative.run_relay_contact(charger));
        assert!(
            hour >= 5 * 24 - 12 || get_checkpoints(&cooperative, DISTANT).list_proposals().is_empty(),
            "hour={hour}"
        );
        let length = cooperative.machines[DISTANT].find_certified_checkpoint(ORIGIN).map(|it| it.get_length(ORIGIN));
        certified_hours =
            certified_hours.or((length == Some(get_certified_length(&cooperative, ORIGIN, ORIGIN))).then_some(hour));
    }
    assert!(certified_hours > Some(5 * 24 - 12), "certified_hours={certified_hours:?}");
}

#[test]
fn certificate_finalizes_held_entries_without_statements_and_raises_no_ballot() {
    let (mut cooperative, branch) = (create_cooperative(), create_branch(ORIGIN, 100));
    deliver_entries(&mut cooperative, DISTANT, &branch.fork_at(10));
    let without_hashes =
        |length| WireCertificate { hashes: Vec::new(), ..certify_claims(&[(ORIGIN, branch.get_claim(length))]) };
    let get_lengths = |cooperative: &Cooperative| {
        let status = cooperative.machines[DISTANT].get_node().get_log_status(ORIGIN).unwrap();
        [status.accepted, status.finalized, status.applied, get_certified_length(cooperative, DISTANT, ORIGIN)]
    };
    deliver_certificate(&mut cooperative, DISTANT, without_hashes(5));
    assert_eq!(get_lengths(&cooperative), [0, 5, 5, 5]);
    deliver_certificate(&mut cooperative, DISTANT, without_hashes(20));
    assert_eq!(get_lengths(&cooperative), [0, 5, 5, 5]);
    for length in [40, 90] {
        deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, branch.get_claim(length))]));
    }
    assert_eq!(get_lengths(&cooperative), [0, 5, 5, 90]);
    deliver_entries(&mut cooperative, DISTANT, &branch.fork_at(50));
    assert_eq!(get_lengths(&cooperative), [0, 40, 40, 90]);
    cooperative.machines[DISTANT].restart(0);
    assert_eq!(get_lengths(&cooperative), [0, 40, 40, 90]);
    deliver_entries(&mut cooperative, DISTANT, &branch);
    assert_eq!(get_lengths(&cooperative), [0, 90, 90, 90]);
}

#[test]
fn too_few_foreign_or_forged_signatures_certify_nothing() {
    let (mut cooperative, claim) = (create_cooperative(), create_branch(ORIGIN, 3).get_claim(3));
    let draft = draft_claims(&[(ORIGIN, claim)]);
    for signers in [[0, 1, 2, 2], [0, 1, 2, 9]] {
        deliver_certificate(&mut cooperative, DISTANT, FOUNDING.sign_certificate(&draft, signers.map(ChargerId)));
    }
    let mut forged = certify_claims(&[(ORIGIN, claim)]);
    forged.signatures[3].signature = forged.signatures[2].signature;
    let error = get_node(&mut cooperative, DISTANT).receive_certificate(forged, 0).map(drop).unwrap_err().to_string();
    assert!(error.contains("cowbridge checkpoint v1"), "{error}");
    let other_hashes = vec![Some([0; 32])];
    deliver_certificate(
        &mut cooperative,
        DISTANT,
        WireCertificate { hashes: other_hashes, ..certify_claims(&[(ORIGIN, claim)]) },
    );
    assert_eq!(get_certified_length(&cooperative, DISTANT, ORIGIN), 0);
    // The validators of one valley have no say in the logs of another.
    let foreign_claim = create_branch(ChargerId(9), 3).get_claim(3);
    deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, claim), (ChargerId(9), foreign_claim)]));
    assert_eq!([ORIGIN, ChargerId(9)].map(|log| get_certified_length(&cooperative, DISTANT, log)), [3, 0]);
}

#[test]
fn each_log_keeps_its_maximum_through_restarts_and_a_lost_data_directory() {
    let (mut cooperative, branches) = (create_cooperative(), [OTHER_LOG, ORIGIN].map(|log| create_branch(log, 9)));
    let certify_lengths =
        |lengths: [u32; 2]| certify_claims(&[0, 1].map(|it| (branches[it].log, branches[it].get_claim(lengths[it]))));
    let get_claims =
        |cooperative: &Cooperative| [OTHER_LOG, ORIGIN].map(|log| get_certified_claim(cooperative, DISTANT, log));
    let expected = [Some(branches[0].get_claim(8)), Some(branches[1].get_claim(5))];
    for lengths in [[8, 3], [2, 5], [1, 1]] {
        deliver_certificate(&mut cooperative, DISTANT, certify_lengths(lengths));
    }
    assert_eq!(get_claims(&cooperative), expected);
    cooperative.machines[DISTANT].restart(0);
    assert_eq!(get_claims(&cooperative), expected);
    cooperative.machines[DISTANT].replace_data_disk(MemoryDisk::new());
    deliver_certificate(&mut cooperative, DISTANT, certify_lengths([2, 5]));
    assert_eq!(get_claims(&cooperative), [None, expected[1]]);
    assert_eq!(get_certified_length(&cooperative, DISTANT, OTHER_LOG), 8);
    deliver_entries(&mut cooperative, DISTANT, &branches[0]);
    assert_eq!(get_claims(&cooperative), expected);
    cooperative.machines[DISTANT].replace_data_disk(MemoryDisk::new());
    assert!(cooperative.machines[DISTANT].get_node().get_log_status(OTHER_LOG).unwrap().is_recovering);
}

#[test]
fn power_loss_at_any_write_keeps_what_a_commit_has_certified() {
    let branch = create_branch(ORIGIN, 9);
    for write_count in 0.. {
        let mut cooperative = create_cooperative();
        deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, branch.get_claim(4))]));
        cooperative.machines[DISTANT].fault_plan.fail_after(write_count, FaultTiming::Torn, FaultKind::SyncFailed);
        let node = get_node(&mut cooperative, DISTANT);
        node.receive_certificate(certify_claims(&[(ORIGIN, branch.get_claim(9))]), 0).unwrap();
        let is_committed = node.commit(0).is_ok();
        cooperative.machines[DISTANT].restart(write_count);
        let claim = get_certified_claim(&cooperative, DISTANT, ORIGIN).unwrap();
        assert!(claim == branch.get_claim(9) || (!is_committed && claim == branch.get_claim(4)), "{claim:?}");
        if is_committed {
            break;
        }
    }
}

#[test]
fn file_of_certified_heads_stays_bounded() {
    let mut cooperative = create_cooperative();
    for length in 1..=400 {
        let claims =
            Vec::from_iter(ChargerId::range(0..9).map(|log| (log, Claim { length, hash: [length as u8; 32] })));
        deliver_certificate(&mut cooperative, DISTANT, certify_claims(&claims));
    }
    assert!(cooperative.machines[DISTANT].data.get_size("certified-heads").unwrap() < 70_000);
    cooperative.machines[DISTANT].restart(0);
    assert_eq!(get_certified_claim(&cooperative, DISTANT, ORIGIN), Some(Claim { length: 400, hash: [144; 32] }));
}

#[test]
fn held_branch_that_conflicts_with_a_certified_head_is_replaced() {
    let (mut cooperative, winner) = (create_cooperative(), create_branch(ORIGIN, 150));
    let mut loser = winner.fork_at(30);
    loser.append_filler(130, 1);
    deliver_entries(&mut cooperative, DISTANT, &loser);
    deliver_entries(&mut cooperative, ChargerId(9), &winner);
    deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, winner.get_claim(140))]));
    assert_eq!(cooperative.machines[DISTANT].get_node().get_replica().get_final_length(ORIGIN), 0);
    cooperative.gossip_among(&[DISTANT, ChargerId(9)]);
    for _ in 0..2 {
        let node = cooperative.machines[DISTANT].get_node();
        assert_eq!(node.get_replica().get_processed_claim(ORIGIN), Some(winner.get_claim(140)));
        assert_eq!((node.get_status().convicted, node.get_log_status(ORIGIN).unwrap().accepted), (vec![ORIGIN], 0));
        cooperative.machines[DISTANT].restart(0);
    }
}

/// It takes more lying signers than the threshold tolerates.
#[test]
fn conflicting_certificate_reverses_no_finality() {
    let (mut cooperative, first) = (create_cooperative(), create_branch(ORIGIN, 40));
    let mut second = first.fork_at(30);
    second.append_filler(20, 1);
    deliver_entries(&mut cooperative, DISTANT, &first);
    deliver_entries(&mut cooperative, ChargerId(9), &second);
    for claim in [first.get_claim(40), second.get_claim(40), second.get_claim(50)] {
        deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, claim)]));
        cooperative.gossip_among(&[DISTANT, ChargerId(9)]);
        cooperative.machines[DISTANT].restart(0);
        let replica = cooperative.machines[DISTANT].get_node().get_replica();
        assert_eq!(replica.get_processed_claim(ORIGIN), Some(first.get_claim(40)), "length={}", claim.length);
    }
}

#[test]
fn without_one_exchange_a_whole_quorum_certifies() {
    let (mut cooperative, chargers) = (create_cooperative(), list_chargers(0..13));
    edit_policies(&mut cooperative, &chargers, |policy| *policy = policy.clone().with_fast_path(FastPath::Never));
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    assert_eq!(cooperative.certify_among(&chargers), 1);
    assert!(get_checkpoints(&cooperative, DISTANT).get_certificate().unwrap().list_signatures().len() >= 6);
    let draft = draft_claims(&[(OTHER_LOG, create_branch(OTHER_LOG, 9).get_claim(9))]);
    for (signer_count, expected_length) in [(5, 0), (6, 9)] {
        deliver_certificate(
            &mut cooperative,
            DISTANT,
            FOUNDING.sign_certificate(&draft, ChargerId::range(0..signer_count)),
        );
        assert_eq!(get_certified_length(&cooperative, DISTANT, OTHER_LOG), expected_length);
    }
}

#[test]
fn stricter_owner_needs_the_signature_of_the_charger_that_it_requires() {
    let (mut cooperative, required) = (create_cooperative(), ChargerId(9));
    let strict_set = QuorumSet { threshold: 2, validators: vec![required], inner_sets: vec![build_set(0)] };
    edit_policies(&mut cooperative, &[DISTANT], |policy| {
        policy.valley_rules.insert("valley-0".into(), QuorumRule::new(strict_set.clone()));
    });
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    let others = Vec::from_iter(ChargerId::range(0..13).filter(|&charger| charger != required));
    (0..2).for_each(|_| cooperative.run_round(&others));
    assert!(get_checkpoints(&cooperative, ChargerId(10)).get_certificate().is_some());
    assert_eq!(get_certified_length(&cooperative, DISTANT, ORIGIN), 0);
    assert_eq!(cooperative.certify_among(&list_chargers(0..13)), 1);
    assert!(get_checkpoints(&cooperative, DISTANT).get_certificate().unwrap().has_signer(required));
}

/// Gives valley 0 to the chargers of valley 1, and returns that plan.
pub fn publish_plan(cooperative: &mut Cooperative) -> PlanId {
    let plans =
        ValidatorSets::new(&cooperative.office).draft_plans(&[("valley-0", &build_set(1))].into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    let plans = cooperative.office.get_node().get_replica().get_directory().get_plans();
    PlanId::Published(plans.list_plans("valley-0").last().unwrap().0)
}

#[test]
fn valley_is_certified_again_under_a_new_plan_and_the_earlier_one_has_no_more_say() {
    let (mut cooperative, chargers) = (create_cooperative(), list_chargers(0..13));
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    cooperative.certify_among(&chargers);
    let plan = publish_plan(&mut cooperative);
    cooperative.certify_among(&chargers);
    assert!(cooperative.machines.iter().all(|machine| machine.find_certified_checkpoint(ORIGIN).unwrap().plan == plan));
    let (expected, forged) = (get_certified_length(&cooperative, DISTANT, ORIGIN), Claim { length: 99, hash: [1; 32] });
    for _ in 0..2 {
        deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, forged)]));
        assert_eq!(get_certified_length(&cooperative, DISTANT, ORIGIN), expected);
        cooperative.machines[DISTANT].replace_data_disk(MemoryDisk::new());
    }
}

#[test]
fn closed_plan_certifies_nothing_and_an_idle_valley_gets_a_new_certificate() {
    let (mut cooperative, mut branch) = (create_cooperative(), create_branch(ORIGIN, 5));
    let mut newcomer = cooperative.machines[DISTANT].duplicate().unwrap();
    deliver_entries(&mut cooperative, ChargerId(0), &branch);
    cooperative.certify_among(&[list_chargers(0..8), list_chargers(9..12)].concat());
    // No charger of valley 0 hears of the plan, so no log grows.
    let plan = publish_plan(&mut cooperative);
    let validators = list_chargers(9..13);
    while cooperative.machines[DISTANT].find_certified_checkpoint(ORIGIN).is_none_or(|held| held.plan != plan) {
        assert!(cooperative.time < 20 * ROUND_S);
        cooperative.run_round(&validators);
    }
    (0..2).for_each(|_| cooperative.send_courier_to_office());
    assert_eq!(PlanPublisher::new(&mut cooperative.office).close_plans(true, cooperative.time).unwrap().len(), 1);
    let (node, directory) =
        (newcomer.charger.get_node_mut(), cooperative.office.get_node().get_replica().get_directory());
    branch.append_filler(1, 0);
    node.receive_certificate(certify_claims(&[(ORIGIN, branch.get_claim(6))]), 0).unwrap();
    directory.list_public_records().for_each(|record| node.receive_record(record.clone(), 0).unwrap());
    node.commit(0).unwrap();
    assert_eq!(node.get_replica().get_certified_length(ORIGIN), 0);
}

#[test]
fn validator_signs_only_what_it_has_finalized_and_recomputed() {
    let (mut cooperative, mut branch) = (create_cooperative(), create_branch(ORIGIN, 5));
    deliver_entries(&mut cooperative, ChargerId(0), &branch);
    cooperative.gossip_among(&list_chargers(0..8));
    branch.append_filler(1, 0);
    deliver_entries(&mut cooperative, ChargerId(0), &branch);
    let judge_checkpoint = |claim, edit: fn(&mut Checkpoint)| {
        let mut checkpoint = Arc::unwrap_or_clone(draft_claims(&[(ORIGIN, claim)]).checkpoint);
        edit(&mut checkpoint);
        cooperative.machines[0].get_node().check_checkpoint(&checkpoint)
    };
    assert_eq!(judge_checkpoint(branch.get_claim(4), |_| ()), Verdict::Valid);
    assert_eq!(judge_checkpoint(branch.get_claim(6), |_| ()), Verdict::Pending);
    assert_eq!(judge_checkpoint(Claim { length: 4, hash: [0; 32] }, |_| ()), Verdict::Refused);
    assert_eq!(judge_checkpoint(branch.get_claim(4), |it| it.valley = "valley-1".into()), Verdict::Pending);
    assert_eq!(judge_checkpoint(branch.get_claim(4), |it| it.plan = PlanId::Published(1)), Verdict::Pending);
    assert_eq!(
        judge_checkpoint(branch.get_claim(4), |it| it.heads[0].prefix.next_plan = PlanId::PENDING),
        Verdict::Pending
    );
    let add_commitment = |it: &mut Checkpoint| {
        it.commitments.push(Commitment { tag: CommitmentTag(99), parameters: Vec::new(), hash: [0; 32] })
    };
    assert_eq!(judge_checkpoint(branch.get_claim(4), add_commitment), Verdict::Refused);
}

#[test]
fn lying_proposer_gets_one_proposal_per_round_of_its_own_and_delays_no_other() {
    let (mut cooperative, liar, honest) = (create_cooperative(), ChargerId(8), list_chargers(0..8));
    let branch = create_branch(liar, 60);
    let round = advance_to_round_of(&mut cooperative, liar);
    deliver_entries(&mut cooperative, ChargerId(0), &branch);
    cooperative.gossip_among(&honest);
    let propose = |round, claim| {
        let mut draft = FOUNDING.draft_certificate(PlanId::Founding, liar, &[(liar, claim)]);
        Arc::make_mut(&mut draft.checkpoint).round = round;
        FOUNDING.sign_certificate(&draft, [liar])
    };
    for (&victim, length) in honest.iter().cycle().zip(1..=60) {
        for other_round in round..round + 40 {
            deliver_certificate(&mut cooperative, victim, propose(other_round, Claim { length: 1_000, hash: [1; 32] }));
        }
        for other_round in (round..round + 40).filter(|&it| it != round + 1 || select_proposer(it) != liar) {
            deliver_certificate(&mut cooperative, victim, propose(other_round, branch.get_claim(length)));
        }
        assert_eq!(get_checkpoints(&cooperative, victim).list_proposals().len(), 1);
    }
    cooperative.gossip_among(&honest);
    let silent_count = (round + 1..).take_while(|&round| select_proposer(round) == liar).count();
    assert_eq!(cooperative.certify_among(&honest), silent_count + 1);
    assert!(honest.iter().all(|&charger| get_checkpoints(&cooperative, charger).list_proposals().is_empty()));
}

#[test]
fn conflicting_heads_in_two_checkpoints_convict_their_common_signer() {
    let (branch, liar) = (create_branch(ORIGIN, 100), ChargerId(3));
    for length in [100, 20] {
        let (mut cooperative, mut other) = (create_cooperative(), branch.fork_at(length - 1));
        other.append_filler(1, 1);
        deliver_entries(&mut cooperative, DISTANT, &branch);
        deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, branch.get_claim(100))]));
        deliver_certificate(&mut cooperative, DISTANT, certify_claims(&[(ORIGIN, branch.get_claim(length - 1))]));
        assert!(cooperative.machines[DISTANT].get_node().get_evidence().is_empty());
        let draft = draft_claims(&[(ORIGIN, other.get_claim(length))]);
        deliver_certificate(&mut cooperative, DISTANT, FOUNDING.sign_certificate(&draft, [liar, ChargerId(4)]));
        cooperative.gossip_among(&[DISTANT, ChargerId(9)]);
        let evidence = cooperative.machines[9].get_node().get_evidence();
        assert!(evidence.keys().eq([&liar]));
        assert!(
            matches!(&*evidence[&liar], Evidence::Proof(proof) if proof.verify(FOUNDING.get_directory()) == Ok(liar))
        );
        assert_eq!(evidence[&liar].get_required_format(), LedgerFormat::VERSION_4);
    }
}

#[test]
fn phone_carries_a_certificate_across_its_restart_and_none_with_too_few_signers() {
    let (mut cooperative, branch, disk) = (create_cooperative(), create_branch(ORIGIN, 9), MemoryDisk::new());
    cooperative.courier = FOUNDING.create_phone(DriverId(99), &disk);
    let plug_in = cooperative.plan_plug_in(0);
    let (mut liar, _) = ScriptedCharger::connect(&FOUNDING, ChargerId(0), &mut cooperative.courier, plug_in).unwrap();
    liar.skip_ledger(&mut cooperative.courier);
    let draft = draft_claims(&[(ORIGIN, Claim { length: u32::MAX, hash: [1; 32] })]);
    let WireCertificate { checkpoint, hashes, signatures } =
        FOUNDING.sign_certificate(&draft, [0, 1, 9, 10].map(ChargerId));
    let update = CheckpointUpdate { subject: CheckpointSubject::New(checkpoint), is_whole: true, hashes, signatures };
    liar.exchange(&mut cooperative.courier, &[Message::Checkpoint(update), Message::End]).unwrap();
    deliver_certificate(&mut cooperative, ChargerId(9), certify_claims(&[(ORIGIN, branch.get_claim(9))]));
    cooperative.run_relay_contact(ChargerId(9));
    cooperative.courier.save_relay(cooperative.time).unwrap();
    cooperative.courier = Phone::open(FOUNDING.region.clone(), Box::new(disk)).unwrap();
    cooperative.run_relay_contact(DISTANT);
    assert_eq!(get_certified_claim(&cooperative, DISTANT, ORIGIN), Some(branch.get_claim(9)));
}

/// No record names the founding validators of valley 1, so a phone takes their certificates on a charger's word.
#[test]
fn forged_founding_certificate_displaces_no_verified_one_on_a_phone() {
    let mut cooperative = create_cooperative();
    cooperative.buy_energy(DriverId(0), DISTANT, 1_000).unwrap();
    let sets = [("valley-1", &build_set(0))];
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&sets.into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.certify_among(&list_chargers(0..13));
    let expected = cooperative.machines[DISTANT].find_certified_checkpoint(DISTANT).cloned().unwrap();
    assert_ne!(expected.plan, PlanId::Founding);
    let plug_in = cooperative.plan_plug_in(0);
    let (mut liar, _) = ScriptedCharger::connect(&FOUNDING, ChargerId(0), &mut cooperative.courier, plug_in).unwrap();
    liar.skip_ledger(&mut cooperative.courier);
    let WireCertificate { checkpoint, hashes, signatures } =
        draft_claims(&[(DISTANT, Claim { length: 1, hash: [1; 32] })]);
    let update = CheckpointUpdate { subject: CheckpointSubject::New(checkpoint), is_whole: true, hashes, signatures };
    liar.exchange(&mut cooperative.courier, &[Message::Checkpoint(update), Message::End]).unwrap();
    // A restart drops the charger's certificates.
    cooperative.machines[DISTANT].restart(0);
    cooperative.run_relay_contact(DISTANT);
    assert_eq!(cooperative.machines[DISTANT].find_certified_checkpoint(DISTANT), Some(&expected));
}

#[test]
fn nothing_is_proposed_before_format_4_is_active() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(4).with_format(LedgerFormat::VERSION_3));
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    cooperative.run_round(&list_chargers(0..4));
    assert!(
        cooperative.machines.iter().all(|machine| machine.get_node().get_checkpoints().list_valleys().count() == 0)
    );
}
