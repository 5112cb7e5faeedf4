//! Turns a member's backing of two branches into evidence.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    Attestation, ChargerId, Claim, Evidence, MAX_PROOF_BYTES, Path, Proof, Segment, Statement, VerifyError, VotePhase,
};
use cowbridge_sync::trace_branch;

use super::ConsensusContext;
use super::fork::{Branch, ForeignClaim, Fork, Trace, splice_branch};
use super::member::PhaseClaim;
use crate::Replica;

/// A statement, and the phase and the branch of its claim. An accept stands for the echo that it implies.
type Witness<'a> = (&'a Arc<Statement>, VotePhase, &'a Branch);

struct Conflict {
    /// Of the shorter and the longer claim.
    attestations: [Box<Attestation>; 2],
    /// `None` if it is too long for a proof.
    path: Option<Path>,
    /// Those of the longer claim that are not on the followed branch, in ascending order.
    blocks: Vec<Segment>,
}

impl ConsensusContext<'_> {
    /// Compares each member's claims off the followed branch with each other and with what it backed on that branch.
    pub(super) fn find_double_votes(
        &mut self,
        id: ChargerId,
        fork: &mut Fork,
        claims: &[ForeignClaim],
        traces: &BTreeMap<Claim, Trace>,
    ) {
        let get_branch = |claim: &Claim| match traces.get(claim) {
            Some(Trace::Complete(branch)) => Some(branch),
            _ => None,
        };
        let mut conflicts = Vec::new();
        for ForeignClaim { statement, phase, claim } in claims {
            let Some(branch) = get_branch(claim) else { continue };
            if let Some((old_claim, old_statement)) =
                fork.witnesses.insert((statement.signer, *phase), (*claim, statement.clone()))
                && let Some(old_branch) = get_branch(&old_claim)
            {
                let witnesses = [(&old_statement, *phase, old_branch), (statement, *phase, branch)];
                conflicts.extend(self.build_conflict(id, *phase, witnesses));
            }
        }
        let committee = self.consensus.committees.find_committee(id, self.replica);
        let valleys = self.replica.get_directory().get_valleys();
        for (&(member, phase), (claim, statement)) in &fork.witnesses {
            let Some((branch, committee)) = get_branch(claim).zip(committee) else { continue };
            for witness_phase in [phase].into_iter().chain((phase == VotePhase::Echoed).then_some(VotePhase::Accepted))
            {
                let witnesses = committee.list_witnesses(member, witness_phase, id, valleys);
                for witness in witnesses.filter(|witness| witness_phase == phase || witness.implies_echo(id)) {
                    let followed = Branch::from_followed_prefix(witness.get_length(id, witness_phase));
                    let witnesses = [(witness, witness_phase, &followed), (statement, phase, branch)];
                    conflicts.extend(self.build_conflict(id, phase, witnesses));
                }
            }
        }
        // A witness from before a branch switch no longer opens, so verifying also filters those out.
        conflicts.into_iter().for_each(|conflict| _ = self.convict_signer(conflict));
    }

    /// Hands the claims that have left the final prefix to their members, while `fork` still holds their blocks.
    pub(super) fn keep_dead_claims(
        &mut self,
        log: ChargerId,
        fork: &mut Fork,
        claims: &[ForeignClaim],
        traces: &BTreeMap<Claim, Trace>,
    ) {
        let is_dead = |claim: &Claim| matches!(traces[claim], Trace::Dead);
        let witnessed = fork.witnesses.extract_if(.., |_, (claim, _)| is_dead(claim));
        let witnessed = witnessed.map(|((_, phase), (claim, statement))| (phase, claim, statement));
        let latest = claims.iter().filter(|it| is_dead(&it.claim)).map(|it| (it.phase, it.claim, it.statement.clone()));
        for (phase, claim, statement) in witnessed.chain(latest) {
            self.keep_dead_claim(PhaseClaim { log, phase, claim }, &statement, &fork.segments);
        }
    }

    /// Convicts the signer of both `statements` if their claims on `log` conflict in `phase`, or starts to fetch the
    /// entries between them, unless `blocks` has those. Returns `None` if a digest cannot be opened.
    pub(super) fn compare_claims(
        &mut self,
        log: ChargerId,
        phase: VotePhase,
        mut statements: [(&Arc<Statement>, VotePhase); 2],
        blocks: &[Segment],
    ) -> Option<()> {
        let describe_claim = |(statement, phase): (&Arc<Statement>, VotePhase)| {
            let explicit = statement.find_explicit_claim(log).and_then(|it| it.claims[phase as usize]);
            (statement.get_length(log, phase), explicit.filter(|claim| !self.replica.holds_claim(log, claim)))
        };
        // At equal lengths, the followed claim is the longer one.
        statements.sort_by_key(|&it| (describe_claim(it).0, describe_claim(it).1.is_none()));
        let [(start, _), (end, foreign_claim)] = statements.map(describe_claim);
        let [shorter, longer] = statements.map(|(statement, it)| self.attest_in_phase(statement, log, it, phase));
        let (path, blocks) = match foreign_claim {
            None => (build_followed_path(self.replica, log, start..end), Vec::new()),
            Some(claim) => {
                let (blocks, _) = trace_branch(blocks.iter(), claim, |claim| claim.length <= start);
                let path = (start == end).then(|| Path { start_hash: claim.hash, operations: Vec::new() });
                (path, blocks.into_iter().rev().cloned().collect())
            }
        };
        _ = self.convict_signer(Conflict { attestations: [shorter?, longer?], path, blocks });
        Some(())
    }

    /// Prefers a proof, which anyone can check, to an accusation.
    fn convict_signer(&mut self, Conflict { attestations, path, blocks }: Conflict) -> Result<(), VerifyError> {
        let [shorter, longer] = attestations.clone();
        match path.map(|path| Proof::Conflict { shorter, longer, path }) {
            Some(proof) if encode(&proof).len() <= MAX_PROOF_BYTES => {
                self.convict(proof.verify(self.replica.get_directory())?, Evidence::Proof(proof))
            }
            _ => self.evidence.receive_double_vote(attestations, blocks.iter().rev(), self.replica, self.store)?,
        }
        Ok(())
    }

    fn build_conflict(&self, id: ChargerId, phase: VotePhase, mut witnesses: [Witness; 2]) -> Option<Conflict> {
        witnesses.sort_by_key(|(.., branch)| branch.length);
        let [(statement, _, shorter), (.., longer)] = witnesses;
        if self.evidence.is_convicted(statement.signer) || shorter.count_common_entries(longer) == shorter.length {
            return None;
        }
        let attest = |(statement, witness_phase, _): Witness| self.attest_in_phase(statement, id, witness_phase, phase);
        Some(Conflict {
            attestations: [attest(witnesses[0])?, attest(witnesses[1])?],
            path: build_path(self.replica, id, longer, shorter.length),
            blocks: longer.segments.clone(),
        })
    }

    /// Attests the claim of `witness_phase` as one of `phase`. If they differ, it is an accept that implies an echo.
    fn attest_in_phase(
        &self,
        statement: &Statement,
        log: ChargerId,
        witness_phase: VotePhase,
        phase: VotePhase,
    ) -> Option<Box<Attestation>> {
        Some(Box::new(match self.attest_claim(statement, log, witness_phase)? {
            Attestation::Statement { statement, log, opening, .. } if witness_phase != phase => {
                Attestation::ImpliedEcho { statement, log, opening }
            }
            attestation => attestation,
        }))
    }

    /// A claim that is not explicit must lie on the followed branch.
    fn attest_claim(&self, statement: &Statement, log: ChargerId, phase: VotePhase) -> Option<Attestation> {
        let bytes = statement.as_bytes().to_vec();
        if statement.find_explicit_claim(log).is_some() {
            return Some(Attestation::Statement { statement: bytes, log, phase, opening: Vec::new() });
        }
        let (section, _) = statement.find_section(log)?;
        let binding_phase = section.find_binding_phase(phase);
        let opening = self.replica.collect_hashes(section.list_digested(binding_phase))?;
        if binding_phase == phase {
            return Some(Attestation::Statement { statement: bytes, log, phase, opening });
        }
        let echoed = Branch::from_followed_prefix(statement.get_length(log, binding_phase));
        let path = build_path(self.replica, log, &echoed, statement.get_length(log, phase))?;
        Some(Attestation::ImpliedVote { statement: bytes, log, opening, path })
    }
}

/// Returns the path from `start` to the end of `branch`, unless it is too long for a proof.
fn build_path(replica: &Replica, id: ChargerId, branch: &Branch, mut start: u32) -> Option<Path> {
    let (chain, _) = splice_branch(replica, id, branch);
    // Blocks that are not final may be in the archive.
    let read_segment = |sequence| replica.read_branch_segment(id, &chain, sequence);
    let start_hash = *read_segment(start.checked_sub(1)?)?.get_hash(start)?;
    let mut path = Path { start_hash, operations: Vec::new() };
    while start < branch.length {
        let segment = read_segment(start)?;
        let end = segment.get_end().min(branch.length);
        path.operations.extend(segment.get_operations(start, end));
        (path.operations.len() <= MAX_PROOF_BYTES).then_some(())?;
        start = end;
    }
    Some(path)
}

/// Returns the path along `lengths` of the followed branch, unless it is too long for a proof.
pub(crate) fn build_followed_path(replica: &Replica, id: ChargerId, lengths: std::ops::Range<u32>) -> Option<Path> {
    build_path(replica, id, &Branch::from_followed_prefix(lengths.end), lengths.start)
}
