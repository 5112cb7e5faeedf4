//! Counts the signatures of one [`DecisionProof`], and selects those that it needs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use cowbridge_fba::{PlanFederation, PlanId, Succession};
use cowbridge_protocol::{Certificate, ChargerId, Claim, Hash, Statement, ValleyIndex, VotePhase};
use cowbridge_sync::{DecisionOffer, DecisionProof, StatementFlight};

use super::Consensus;
use super::fork::{Branch, Fork, Trace, trace_claim};
use super::members::FINALIZING_SIDES;
use super::validators::declare_quorum_set;
use crate::Replica;

/// Bounds the signatures that one proof makes the node verify.
pub(super) const MAX_STATEMENT_COUNT: usize = 512;
pub(super) const MAX_CERTIFICATE_COUNT: usize = 8;
/// A Byzantine signer can pad its statements. A proof takes those of a higher multiple of this size last.
const SIZE_CLASS_BYTES: usize = 8 * 1_024;

/// A log, a phase, and the prefix that a statement backs in it.
type OpenedClaim = (ChargerId, VotePhase, Claim);

/// What a proof can be made of. All of it is verified.
pub(super) struct Signatures {
    pub statements: Vec<(Arc<Statement>, Vec<OpenedClaim>)>,
    pub certificates: Vec<Certificate>,
    /// That of the proof which has brought them, or 0.
    pub age_s: u32,
}

/// Lists the echoes and accepts of `statement` in `valley`, without those whose digest `find_hash` does not open.
pub(super) fn open_statement(
    statement: &Statement,
    valley: ValleyIndex,
    replica: &Replica,
    find_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
) -> Vec<OpenedClaim> {
    let mut claims = Vec::new();
    for section in statement.list_valley_sections(replica.get_directory().get_valleys(), valley) {
        for phase in FINALIZING_SIDES {
            let hashes = section.list_digested(phase).map(|(log, length)| find_hash(log, length));
            let hashes = hashes.collect::<Option<Vec<_>>>().filter(|hashes| section.matches_digest(phase, hashes));
            let digested = section.list_digested(phase).zip(hashes.into_iter().flatten());
            claims.extend(digested.map(|((log, length), hash)| (log, phase, Claim { length, hash })));
            let explicit_claims = section.list_explicit_claims().iter();
            claims.extend(explicit_claims.filter_map(|it| Some((it.log, phase, it.claims[phase as usize]?))));
        }
    }
    claims
}

/// Counts by the sets that the proof's own statements declare.
#[derive(Clone)]
pub(super) struct ProofTally {
    pub valley: ValleyIndex,
    succession: Succession,
    /// The longest claim per log, signer and phase.
    claims: BTreeMap<(ChargerId, ChargerId, VotePhase), Claim>,
    pub checkpoint_signers: BTreeSet<(PlanId, ChargerId)>,
}

impl ProofTally {
    pub fn new(valley: ValleyIndex, consensus: &Consensus) -> Self {
        let succession = consensus.list_committees()[usize::from(valley)].get_succession().clone();
        Self { valley, succession, claims: BTreeMap::new(), checkpoint_signers: BTreeSet::new() }
    }

    /// Returns the part of `targets` that all the signatures reach on whatever branches, so that a node can relay a proof
    /// without the entries.
    pub fn find_reached_lengths(
        &self,
        targets: &DecisionOffer,
        signatures: &Signatures,
        replica: &Replica,
    ) -> DecisionOffer {
        let mut tally = self.clone();
        signatures.statements.iter().for_each(|(statement, claims)| tally.add_statement(statement, claims, replica));
        signatures.certificates.iter().for_each(|certificate| tally.add_certificate(certificate));
        targets.iter().map(|(&log, &length)| (log, tally.find_decided_length(log, replica).min(length))).collect()
    }

    /// Counts those of `signatures` that are needed to reach the nonzero `lengths`, and returns them as a proof.
    pub fn select_signatures(
        &mut self,
        lengths: DecisionOffer,
        signatures: &Signatures,
        replica: &Replica,
    ) -> DecisionProof {
        let mut candidates = Vec::from_iter(&signatures.statements);
        candidates
            .sort_by_key(|(it, _)| (it.estimate_coded_bytes() / SIZE_CLASS_BYTES, Reverse(it.counter), it.signer));
        let (mut unproven, mut statements, mut openings) = (lengths.clone(), Vec::new(), BTreeSet::new());
        for (statement, claims) in candidates {
            let is_useful = |&(log, phase, claim): &OpenedClaim| {
                let target = unproven.get(&log).filter(|&&target| claim.length >= target);
                target.is_some_and(|&target| self.lacks_claim((log, statement.signer, phase), target, replica))
            };
            if statements.len() < MAX_STATEMENT_COUNT && claims.iter().any(is_useful) {
                self.add_statement(statement, claims, replica);
                unproven.retain(|&log, target| self.find_decided_length(log, replica) < *target);
                statements.push(statement);
                openings.extend(claims.iter().map(|&(log, _, claim)| (log, claim)));
            }
        }
        let mut certificates = Vec::new();
        for certificate in &signatures.certificates {
            if unproven.iter().any(|(&log, &target)| certificate.get_checkpoint().get_length(log) >= target) {
                self.add_certificate(certificate);
                unproven.retain(|&log, target| self.find_decided_length(log, replica) < *target);
                certificates.push(certificate.to_wire(|_, _| true));
            }
        }
        let (statements, openings) = (StatementFlight::encode(statements), openings.into_iter().collect());
        DecisionProof { lengths, statements, openings, certificates, age_s: signatures.age_s }
    }

    fn insert_claim(&mut self, key: (ChargerId, ChargerId, VotePhase), claim: Claim) {
        self.claims.entry(key).and_modify(|held| *held = claim.max(*held)).or_insert(claim);
    }

    fn add_statement(&mut self, statement: &Statement, claims: &[OpenedClaim], replica: &Replica) {
        let directory = replica.get_directory();
        let section = statement.list_valley_sections(directory.get_valleys(), self.valley).next();
        if let Some(Ok(quorum_set)) = section.map(|section| section.decode_quorum_set()) {
            declare_quorum_set(&mut self.succession, statement, &quorum_set, directory.get_plans());
        }
        for &(log, phase, claim) in claims {
            self.insert_claim((log, statement.signer, phase), claim);
        }
    }

    /// A validator signs only what it has finalized, so its signature is its accept. The usual thresholds apply.
    fn add_certificate(&mut self, certificate: &Certificate) {
        let plan = certificate.get_checkpoint().plan;
        for signer in certificate.list_signatures().iter().map(|signature| signature.signer) {
            self.succession.declare_checkpoint_signer(plan, signer);
            self.checkpoint_signers.insert((plan, signer));
            for (log, claim) in certificate.list_claims().into_iter().flatten() {
                self.insert_claim((log, signer, VotePhase::Accepted), claim);
            }
        }
    }

    /// Drops the claims on the logs that `lengths` lacks, and those of signers that no plan counts.
    pub fn retain_claims(&mut self, lengths: &DecisionOffer) {
        let is_member = |signer| self.succession.list_federations().any(|federation| federation.is_member(signer));
        self.claims.retain(|&(log, signer, _), _| lengths.contains_key(&log) && is_member(signer));
    }

    /// Lists each claim on `log`, with its signer and phase.
    pub fn list_claims(&self, log: ChargerId) -> impl Iterator<Item = ((ChargerId, VotePhase), Claim)> {
        let claims =
            self.claims.range((log, ChargerId(0), VotePhase::Echoed)..).take_while(move |(key, _)| key.0 == log);
        claims.map(|(&(_, signer, phase), &claim)| ((signer, phase), claim))
    }

    fn get_length(&self, log: ChargerId, signer: ChargerId, phase: VotePhase) -> u32 {
        self.claims.get(&(log, signer, phase)).map_or(0, |claim| claim.length)
    }

    /// Returns whether a claim of `signer` on the first `length` entries of `log` would be new, and can count for them.
    fn lacks_claim(
        &self,
        (log, signer, phase): (ChargerId, ChargerId, VotePhase),
        length: u32,
        replica: &Replica,
    ) -> bool {
        let plan = replica.get_terms(log).find_term(length - 1).0;
        let is_counted =
            |it: &PlanFederation| (it.plan == plan || phase == VotePhase::Accepted) && it.federation.is_member(signer);
        self.succession.list_plans().iter().any(is_counted)
            && [phase, VotePhase::Accepted].iter().all(|&phase| self.get_length(log, signer, phase) < length)
    }

    fn find_decided_length(&self, log: ChargerId, replica: &Replica) -> u32 {
        let get_lengths = |signer, phase| [self.get_length(log, signer, phase)];
        self.succession.find_decided_lengths(&[replica.get_terms(log)], get_lengths)[0]
    }

    /// Returns the most that the claims decide of one branch of `log` that the node holds.
    pub fn find_confirmed_length(&self, log: ChargerId, fork: &Fork, replica: &Replica) -> u32 {
        let claims = BTreeSet::from_iter(self.list_claims(log).map(|(_, claim)| claim));
        let trace_branch = |claim| match trace_claim(replica, log, fork, claim, &mut HashSet::new()) {
            Trace::Complete(branch) => Some((claim, branch)),
            Trace::Incomplete(_) | Trace::Dead => None,
        };
        let branches = BTreeMap::from_iter(claims.into_iter().filter_map(trace_branch));
        let tally_branch = |branch: &Branch| {
            let get_lengths = |signer, phase| {
                let backed = self.claims.get(&(log, signer, phase)).and_then(|claim| branches.get(claim));
                [backed.map_or(0, |backed| backed.count_common_entries(branch))]
            };
            self.succession.find_decided_lengths(&[replica.get_terms(log)], get_lengths)[0]
        };
        branches.values().map(tally_branch).fold(0, u32::max)
    }
}
