//! One real validator under an echo rule. The tests sign the statements of the other four.

use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, DRIVER_COUNT, Founding, Machine, UniformDraft, run_contact};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{
    Attestation, ChargerId, Claim, Claims, DriverId, Epoch, Operation, Path, Proof, PublicRecord, Record,
    RecordContent, Scope, Statement, ValidatorPlan, VotePhase,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::DEFAULT_WINDOW_BYTES;

/// With more than 32 logs the guard holds only the fingerprint of an echo.
const LOG_COUNT: usize = 33;
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(LOG_COUNT as u32));
/// The plan has any 4 of these 5. Its vote threshold is 3, its fast threshold 4, and any 2 are a blocking set.
const VALIDATOR: ChargerId = ChargerId(4);
const MEMBERS: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
const ORIGIN: ChargerId = ChargerId(5);

struct Fixture {
    machine: Machine,
    plan_record: Arc<Record>,
    /// The first has only the switch entry, and the others extend it.
    branches: Vec<Branch>,
    member_claims: [Claims; 4],
    declared_sets: [QuorumSet; 4],
    /// Whether the members list [`ORIGIN`] singly.
    is_explicit: bool,
    counter: u32,
}

impl Fixture {
    /// The switch entry of [`ORIGIN`] is final at the validator.
    fn new() -> Self {
        let (founding_set, office) = (QuorumSet::new_flat(3, MEMBERS), &FOUNDING.office_identity);
        let plan = ValidatorPlan {
            valley: "valley".into(),
            founding_set_hash: ValidatorPlan::hash_quorum_set(&founding_set),
            is_regional: false,
            threshold: 4,
            validators: Vec::from_iter((0..=VALIDATOR.0).map(ChargerId)),
        };
        let (number, mut prefix) = (Epoch::FOUNDING.get_first_number() + 1, Branch::new(&FOUNDING, ORIGIN));
        let content = RecordContent::new_public(number, &PublicRecord::PlanEchoValidators { plan, fault_count: 1 });
        prefix.append_operations(vec![Operation::SwitchPlan { record: number }], &[]);
        let mut fixture = Self {
            machine: Machine::provision(&FOUNDING.network, &FOUNDING.derive_identity(VALIDATOR), founding_set.clone()),
            plan_record: Record::sign(content, &office.network, &office.secret_key).into(),
            member_claims: [[None, Some(prefix.get_claim(1)), None, None]; _],
            branches: vec![prefix],
            declared_sets: MEMBERS.map(|_| founding_set.clone()),
            is_explicit: true,
            counter: 0,
        };
        fixture.follow_branch(&fixture.branches[0].clone());
        assert_eq!(fixture.get_final_length(), 1);
        fixture
    }

    /// Returns the branch with one entry per variant after the switch entry.
    fn create_branch(&mut self, variants: &[u8]) -> Branch {
        let mut branch = self.branches[0].clone();
        variants.iter().for_each(|&variant| branch.append_filler(1, variant));
        self.branches.push(branch.clone());
        branch
    }

    fn follow_branch(&mut self, branch: &Branch) {
        let node = self.machine.charger.get_node_mut();
        node.receive_record(self.plan_record.clone(), 0).unwrap();
        node.receive_segments(&branch.encode()).unwrap();
        // A validator publishes statements from its first contact on.
        let mut phone = FOUNDING.create_phone(DriverId(DRIVER_COUNT), &MemoryDisk::new());
        let plug_in = PlugIn { time: 0, requested_wh: 0, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES };
        run_contact(&mut phone, &mut self.machine.charger, plug_in, usize::MAX);
        self.deliver_statements();
    }

    fn deliver_claim(&mut self, members: &[ChargerId], phase: VotePhase, claim: Claim) {
        members.iter().for_each(|&member| self.member_claims[member][phase as usize] = Some(claim));
        self.deliver_statements();
    }

    /// Delivers every member's claims, and the branches that they name.
    fn deliver_statements(&mut self) {
        let (node, mut claims) = (self.machine.charger.get_node_mut(), [Claims::default(); LOG_COUNT]);
        self.counter += 1;
        for (signer, quorum_set) in MEMBERS.into_iter().zip(&self.declared_sets) {
            claims[ORIGIN] = self.member_claims[signer];
            let draft = UniformDraft {
                signer,
                counter: self.counter,
                quorum_set,
                claims: &claims,
                explicit_logs: if self.is_explicit { &[(ORIGIN, false)] } else { &[] },
            };
            node.receive_statement(FOUNDING.sign_statement(&draft).as_bytes(), 0).unwrap();
        }
        let is_claimed = |branch: &&Branch| self.member_claims.as_flattened().contains(&Some(get_head(branch)));
        for _ in 0..3 {
            for branch in self.branches.iter().filter(is_claimed) {
                node.receive_branches(&branch.encode()).unwrap();
            }
            node.commit(0).unwrap();
        }
    }

    fn get_final_length(&self) -> u32 {
        self.machine.get_node().get_replica().get_final_length(ORIGIN)
    }

    fn get_statement(&self) -> Arc<Statement> {
        self.machine.get_node().get_statements().get_statement(VALIDATOR, Scope::Primary).unwrap().clone()
    }

    /// The log must be listed singly.
    fn get_claims(&self) -> Claims {
        self.get_statement().find_explicit_claim(ORIGIN).unwrap().claims
    }
}

fn get_head(branch: &Branch) -> Claim {
    branch.get_claim(branch.get_length())
}

#[test]
fn votes_on_a_majority_and_finalizes_on_a_fast_quorum_of_echoes_only() {
    let mut fixture = Fixture::new();
    let branch = fixture.create_branch(&[0]);
    fixture.follow_branch(&branch);
    for (member, phase, expected_lengths) in [
        (0, VotePhase::Echoed, (0, 1)),
        (1, VotePhase::Voted, (0, 1)),
        (2, VotePhase::Echoed, (2, 1)),
        (1, VotePhase::Accepted, (2, 1)),
        (3, VotePhase::Ratified, (2, 1)),
        (3, VotePhase::Echoed, (0, 2)),
    ] {
        fixture.deliver_claim(&[ChargerId(member)], phase, get_head(&branch));
        let lengths = (fixture.get_statement().get_length(ORIGIN, VotePhase::Voted), fixture.get_final_length());
        assert_eq!(lengths, expected_lengths, "member={member}, phase={phase:?}");
    }
}

#[test]
fn accepts_on_a_quorum_of_votes_and_finalizes_on_a_quorum_of_accepts_only() {
    let mut fixture = Fixture::new();
    let branch = fixture.create_branch(&[0]);
    fixture.follow_branch(&branch);
    fixture.deliver_claim(&[ChargerId(0), ChargerId(1)], VotePhase::Echoed, get_head(&branch));
    for (members, phase, expected_lengths) in [
        (&[0, 1].map(ChargerId)[..], VotePhase::Voted, (1, 1)),
        (&[2].map(ChargerId), VotePhase::Voted, (2, 1)),
        (&[0, 1].map(ChargerId), VotePhase::Accepted, (2, 1)),
        (&[2].map(ChargerId), VotePhase::Accepted, (2, 2)),
    ] {
        fixture.deliver_claim(members, phase, get_head(&branch));
        let lengths = (fixture.get_statement().get_length(ORIGIN, VotePhase::Accepted), fixture.get_final_length());
        assert_eq!(lengths, expected_lengths, "members={members:?}, phase={phase:?}");
    }
}

#[test]
fn member_with_a_weaker_set_counts_as_silent() {
    for (phase, members) in
        [(VotePhase::Echoed, &[0, 1, 2].map(ChargerId)[..]), (VotePhase::Accepted, &[0, 1].map(ChargerId))]
    {
        let mut fixture = Fixture::new();
        let branch = fixture.create_branch(&[0]);
        fixture.follow_branch(&branch);
        let inner_sets = vec![fixture.declared_sets[0].clone()];
        fixture.declared_sets[0] = QuorumSet { threshold: 1, validators: vec![ChargerId(1)], inner_sets };
        fixture.deliver_claim(members, phase, get_head(&branch));
        assert_eq!(fixture.get_statement().get_length(ORIGIN, VotePhase::Accepted), 1, "phase={phase:?}");
        fixture.deliver_claim(&[ChargerId(3)], phase, get_head(&branch));
        assert_eq!(fixture.get_statement().get_length(ORIGIN, VotePhase::Accepted), 2, "phase={phase:?}");
    }
}

#[test]
fn echoes_one_branch_votes_for_a_second_and_accepts_a_third() {
    // After a lost data directory the validator follows the branch at this index.
    for recovered_index in [None, Some(0), Some(1), Some(2)] {
        let mut fixture = Fixture::new();
        let branches = [0, 1, 2].map(|variant| fixture.create_branch(&[variant; 2]));
        let [echoed, voted, accepted] = &branches;
        let restart = |fixture: &mut Fixture| {
            match recovered_index {
                Some(_) => fixture.machine.replace_data_disk(MemoryDisk::new()),
                None => fixture.machine.restart(0),
            }
            fixture.follow_branch(&branches[recovered_index.unwrap_or(0)]);
        };
        let assert_claims = |fixture: &mut Fixture, expected_claims: Claims| {
            assert_eq!(fixture.get_claims(), expected_claims, "recovered_index={recovered_index:?}");
            restart(fixture);
            assert_eq!(fixture.get_claims(), expected_claims, "restarted, recovered_index={recovered_index:?}");
        };
        fixture.follow_branch(echoed);
        fixture.deliver_claim(&[ChargerId(3)], VotePhase::Echoed, get_head(echoed));
        fixture.deliver_claim(&[0, 1, 2].map(ChargerId), VotePhase::Echoed, get_head(voted));
        fixture.deliver_claim(&[ChargerId(3)], VotePhase::Voted, get_head(voted));
        let expected_claims = [Some(get_head(echoed)), Some(echoed.get_claim(1)), Some(get_head(voted)), None];
        assert_claims(&mut fixture, expected_claims);
        // A second majority does not release the vote.
        fixture.deliver_claim(&[0, 1, 2].map(ChargerId), VotePhase::Echoed, get_head(accepted));
        assert_claims(&mut fixture, expected_claims);
        fixture.deliver_claim(&[ChargerId(0), ChargerId(1)], VotePhase::Accepted, accepted.get_claim(2));
        assert_claims(&mut fixture, [None, Some(accepted.get_claim(2)), Some(get_head(accepted)), None]);
        assert_eq!(fixture.get_final_length(), 1, "recovered_index={recovered_index:?}");
    }
}

#[test]
fn detached_echo_does_not_count_for_a_newly_accepted_branch() {
    let mut fixture = Fixture::new();
    let [echoed, recovered, accepted] =
        [&[0, 0, 0][..], &[0, 0, 1], &[2, 2]].map(|variants| fixture.create_branch(variants));
    fixture.follow_branch(&echoed);
    fixture.deliver_claim(&[ChargerId(3)], VotePhase::Echoed, get_head(&echoed));
    fixture.machine.replace_data_disk(MemoryDisk::new());
    fixture.follow_branch(&recovered);
    assert_eq!(fixture.get_claims()[VotePhase::Echoed as usize], Some(get_head(&echoed)));
    fixture.deliver_claim(&[0, 1, 2].map(ChargerId), VotePhase::Echoed, get_head(&accepted));
    fixture.deliver_claim(&[ChargerId(0), ChargerId(1)], VotePhase::Accepted, accepted.get_claim(2));
    assert_eq!(fixture.get_final_length(), 1, "three echoes are no fast quorum");
    assert_eq!(fixture.get_claims()[VotePhase::Accepted as usize], Some(accepted.get_claim(2)));
}

#[test]
fn unrecoverable_echo_does_not_end_voting() {
    for entry_count in 1..=3 {
        let mut fixture = Fixture::new();
        let (lost, recovered) = (fixture.create_branch(&[0; 2]), fixture.create_branch(&vec![1; entry_count]));
        fixture.follow_branch(&lost);
        fixture.machine.replace_data_disk(MemoryDisk::new());
        fixture.follow_branch(&recovered);
        fixture.deliver_claim(&[0, 1, 2].map(ChargerId), VotePhase::Echoed, get_head(&recovered));
        let expected_claims = [None, Some(lost.get_claim(1)), Some(get_head(&recovered)), None];
        assert_eq!(fixture.get_claims(), expected_claims, "entry_count={entry_count}");
        assert!(!fixture.get_statement().has_stopped(ORIGIN), "the statement omits the last echo");
        fixture.deliver_claim(&[0, 1, 2].map(ChargerId), VotePhase::Voted, get_head(&recovered));
        let statement = fixture.get_statement();
        assert_eq!(statement.get_length(ORIGIN, VotePhase::Accepted), recovered.get_length());
        assert!(statement.find_section(ORIGIN).unwrap().0.list_implied_echoes().all(|(log, _)| log != ORIGIN));
    }
}

#[test]
fn implied_votes_count_once_the_echoes_are_verified() {
    let mut fixture = Fixture::new();
    let [voted, echoed] = [&[0][..], &[0, 0]].map(|variants| fixture.create_branch(variants));
    fixture.branches.pop();
    fixture.is_explicit = false;
    fixture.follow_branch(&voted);
    fixture.deliver_claim(&[ChargerId(0), ChargerId(1)], VotePhase::Echoed, get_head(&voted));
    fixture.deliver_claim(&[ChargerId(0)], VotePhase::Echoed, get_head(&echoed));
    fixture.deliver_claim(&[0, 1, 2].map(ChargerId), VotePhase::Voted, get_head(&voted));
    assert_eq!(fixture.get_statement().get_length(ORIGIN, VotePhase::Accepted), 1);
    fixture.follow_branch(&echoed);
    assert_eq!(fixture.get_statement().get_length(ORIGIN, VotePhase::Accepted), 2);
}

#[test]
fn implied_vote_convicts_only_with_a_conflicting_vote() {
    for (second_variants, is_conflict) in [(&[1][..], true), (&[0, 1], false)] {
        let mut fixture = Fixture::new();
        let [echoed, second] = [&[0, 0, 0][..], second_variants].map(|variants| fixture.create_branch(variants));
        fixture.is_explicit = false;
        fixture.follow_branch(&echoed);
        fixture.deliver_claim(&[ChargerId(0), ChargerId(1)], VotePhase::Echoed, get_head(&echoed));
        fixture.deliver_claim(&[0, 1, 2].map(ChargerId), VotePhase::Voted, echoed.get_claim(2));
        fixture.is_explicit = true;
        fixture.deliver_claim(&[ChargerId(0)], VotePhase::Voted, get_head(&second));
        assert_eq!(!fixture.machine.get_node().is_active(ChargerId(0)), is_conflict);
    }
}

#[test]
fn implied_vote_opens_only_along_the_echoed_branch() {
    let mut fixture = Fixture::new();
    let branches = [0, 1].map(|variant| fixture.create_branch(&[variant; 3]));
    let open_vote = |explicit_logs, path_branch: &Branch, path_start| {
        let (mut claims, quorum_set) = ([Claims::default(); LOG_COUNT], &fixture.declared_sets[0]);
        claims[ORIGIN] = [Some(get_head(&branches[0])), None, Some(branches[0].get_claim(2)), None];
        let draft = UniformDraft { signer: ChargerId(0), counter: 1, quorum_set, claims: &claims, explicit_logs };
        let attestation = Attestation::ImpliedVote {
            statement: FOUNDING.sign_statement(&draft).as_bytes().to_vec(),
            log: ORIGIN,
            opening: vec![get_head(&branches[0]).hash],
            path: Path::from_segment(path_branch.get_tip_at(4), path_start).unwrap(),
        };
        attestation.verify(FOUNDING.get_directory()).ok().map(|(.., claim)| claim)
    };
    assert_eq!(open_vote(&[], &branches[0], 2), Some(branches[0].get_claim(2)));
    assert_eq!(open_vote(&[], &branches[0], 3), None);
    assert_eq!(open_vote(&[], &branches[1], 2), None);
    assert_eq!(open_vote(&[(ORIGIN, false)], &branches[0], 2), None, "an explicit vote may be on another branch");
}

#[test]
fn conflicting_claims_are_a_proof_unless_an_accept_can_have_released_one() {
    let mut fixture = Fixture::new();
    let branches = [0, 1].map(|variant| fixture.create_branch(&[variant; 2]));
    for phase in VotePhase::TENTATIVE {
        let attest_head = |index: usize, accepted_length| {
            let (mut claims, quorum_set) = ([Claims::default(); LOG_COUNT], &fixture.declared_sets[0]);
            claims[ORIGIN][VotePhase::Accepted as usize] = Some(branches[index].get_claim(accepted_length));
            claims[ORIGIN][phase as usize] = Some(get_head(&branches[index]));
            let draft = UniformDraft {
                signer: ChargerId(0),
                counter: index as u32,
                quorum_set,
                claims: &claims,
                explicit_logs: &[(ORIGIN, true)],
            };
            let statement = FOUNDING.sign_statement(&draft).as_bytes().to_vec();
            Box::new(Attestation::Statement { statement, log: ORIGIN, phase, opening: Vec::new() })
        };
        for accepted_length in [1, 2] {
            let path = Path { start_hash: get_head(&branches[1]).hash, operations: Vec::new() };
            let proof = Proof::Conflict { shorter: attest_head(0, 1), longer: attest_head(1, accepted_length), path };
            assert_eq!(
                proof.verify(FOUNDING.get_directory()).is_ok(),
                phase == VotePhase::Echoed || accepted_length == 1,
                "phase={phase:?}, accepted_length={accepted_length}"
            );
        }
    }
}
