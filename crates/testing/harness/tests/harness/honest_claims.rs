//! No two claims that an honest validator has ever signed are evidence, whatever all other parties do.
//!
//! Other tests convict only with the pairs that some node has kept. This one tries every pair, as a tampered charger
//! can.

use std::sync::LazyLock;

use cowbridge_fba::{EchoRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, Machine, derive_key, run_seeds};
use cowbridge_node::Node;
use cowbridge_protocol::{
    Attestation, ChargerId, Claim, LogClaims, Role, Scope, SectionDraft, Statement, StatementDraft, VotePhase,
};
use cowbridge_storage::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HONEST: ChargerId = ChargerId(0);
const ORIGIN: ChargerId = ChargerId(4);
const BRANCH_LENGTH: u32 = 6;
const STEP_COUNT: u32 = 40;

static QUORUM_SET: LazyLock<QuorumSet> = LazyLock::new(|| QuorumSet::new_flat(3, ChargerId::range(0..4)));
/// Without and with an echo rule.
static FOUNDINGS: LazyLock<[Founding; 2]> = LazyLock::new(|| {
    let mut founding = Founding::from_valley_sizes(&[5]);
    let rules = [("valley-0".into(), EchoRule::with_full_tolerance(&QUORUM_SET).unwrap())];
    founding.network.directory =
        founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
    [Founding::new(5), founding]
});

/// Returns three branches that fork after 0 and 2 entries.
fn create_branches(founding: &'static Founding) -> [Branch; 3] {
    let mut trunk = Branch::new(founding, ORIGIN);
    trunk.append_filler(2, 0);
    [(0, 1), (2, 2), (2, 3)].map(|(common_length, variant)| {
        let mut branch = trunk.fork_at(common_length);
        branch.append_filler(BRANCH_LENGTH - common_length, variant);
        branch
    })
}

/// Lets each other validator, with some probability, back `claim` in `phase`.
fn deliver_claims(machine: &mut Machine, random: &mut ChaCha8Rng, counter: u32, phase: VotePhase, claim: Claim) {
    let claims = VotePhase::ALL.map(|other| (other == phase).then_some(claim));
    let logs = vec![LogClaims { log: ORIGIN, claims, is_explicit: random.random(), ..LogClaims::default() }];
    let node = machine.charger.get_node_mut();
    for signer in ChargerId::range(1..4).filter(|_| random.random_bool(0.7)) {
        let sections = vec![SectionDraft { quorum_set: &QUORUM_SET, logs: logs.clone() }];
        let draft = StatementDraft { signer, counter, sections, ..Default::default() };
        let statement = Statement::sign(node.get_replica().get_directory(), &derive_key("charger", signer.0), &draft);
        node.receive_statement(statement.as_bytes(), 0).unwrap();
    }
}

/// Lists what the last statement of `node` attests on the forked log, and whether each claim is an implied echo.
fn list_attested_claims(node: &Node, branches: &[Branch]) -> Vec<(Role, Claim, bool)> {
    let (replica, mut claims) = (node.get_replica(), Vec::new());
    let Some(statement) = node.get_statements().get_statement(HONEST, Scope::Primary) else { return claims };
    for (phase, branch) in
        VotePhase::ALL.into_iter().flat_map(|phase| branches.iter().map(move |branch| (phase, branch)))
    {
        let find_hash = |(log, length)| match log {
            ORIGIN => Some(branch.get_claim(length).hash),
            _ => replica.get_hash(log, length),
        };
        let opening = Vec::from_iter(statement.get_section(0).list_digested(phase).filter_map(find_hash));
        let (statement, log) = (statement.as_bytes().to_vec(), ORIGIN);
        let implied_echo = Attestation::ImpliedEcho { statement: statement.clone(), log, opening: opening.clone() };
        let explicit_claim = Attestation::Statement { statement, log, phase, opening };
        for (attestation, is_implied) in [(explicit_claim, false), (implied_echo, true)] {
            let verified = attestation.verify(replica.get_directory());
            claims.extend(verified.map(|(_, role, _, claim)| (role, claim, is_implied)));
        }
    }
    claims
}

/// Returns whether the validator has accepted an entry that conflicts with one of its echoes, and whether any of its
/// accepts implies an echo.
fn run_seed(seed: u64) -> [bool; 2] {
    let (founding, mut random) = (&FOUNDINGS[seed as usize % 2], ChaCha8Rng::seed_from_u64(seed));
    let branches = create_branches(founding);
    let mut cooperative = Cooperative::new(founding);
    let (mut old_data, mut branch, mut claims) = (MemoryDisk::new(), &branches[0], Vec::new());
    for step in 1..=STEP_COUNT {
        // A validator publishes statements only after a contact. A new courier carries no entry back to it.
        if !cooperative.machines[HONEST].get_node().get_status().is_voter {
            cooperative.replace_courier();
            cooperative.run_relay_contact(HONEST);
        }
        let (machine, length) = (&mut cooperative.machines[HONEST], random.random_range(1..=BRANCH_LENGTH));
        match random.random_range(0..20) {
            0 => machine.restart(seed),
            1 => old_data = machine.data.copy_contents(),
            2 => machine.replace_data_disk(old_data.copy_contents()),
            3..6 => {
                machine.replace_data_disk(MemoryDisk::new());
                branch = branches.choose(&mut random).unwrap();
            }
            6 => branch = branches.choose(&mut random).unwrap(),
            7..13 => _ = machine.charger.get_node_mut().receive_branches(&branch.fork_at(length).encode()).unwrap(),
            _ => {
                let phase = *VotePhase::ALL.choose(&mut random).unwrap();
                deliver_claims(machine, &mut random, step, phase, branch.get_claim(length));
            }
        }
        if random.random_bool(0.8) {
            machine.charger.get_node_mut().commit(cooperative.time).unwrap();
        }
        claims.extend(list_attested_claims(machine.get_node(), &branches));
    }
    let is_on_branch = |claim: Claim, branch: &Branch| branch.get_claim(claim.length) == claim;
    let mut has_switched = false;
    for (&(role, claim, _), &(other_role, other, _)) in claims.iter().flat_map(|a| claims.iter().map(move |b| (a, b))) {
        let is_conflict = !branches.iter().any(|branch| is_on_branch(claim, branch) && is_on_branch(other, branch));
        assert!(role != other_role || !is_conflict, "seed={seed}: {claim:?} conflicts with {other:?} in role={role:?}");
        has_switched |= is_conflict
            && matches!((role, other_role), (Role::Voter(VotePhase::Echoed, _), Role::Voter(VotePhase::Accepted, _)));
    }
    [has_switched, claims.iter().any(|&(.., is_implied)| is_implied)]
}

#[test]
fn claims_of_an_honest_validator_never_conflict_across_lost_data_and_branch_switches() {
    let results = run_seeds(300, run_seed);
    assert!(results.iter().any(|&[has_switched, _]| has_switched), "no validator has accepted another branch");
    assert!(results.iter().any(|&[_, has_implied_echo]| has_implied_echo), "no accept has implied an echo");
}
