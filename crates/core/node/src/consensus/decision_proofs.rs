//! Builds, checks and counts the [`DecisionProof`]s of abandoned logs.
//!
//! An entry of such a log may be final at this node alone. The node offers a proof of it until the log is *settled* at
//! that length: a quorum of the newest plan has accepted it, which leaves an honest blocking set for everyone else.
//!
//! A proof adds no rule. Its claims are counted like those of any statement, on the branch that they name, and
//! only as far as the log's seal covers that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_fba::Succession;
use cowbridge_protocol::{
    Certificate, ChargerId, Claim, Hash, ReceivedStatement, Statement, ValleyIndex, VerifyError, VotePhase,
    WireCertificate,
};
use cowbridge_sync::{DecisionCache, DecisionOffer, DecisionProof, StatementFlight, verify_statements};

use super::members::FINALIZING_SIDES;
use super::validators::declare_quorum_set;
use super::{Consensus, ConsensusContext};
use crate::evidence::EvidenceStore;
use crate::replica::LANE_COUNT;
use crate::{NodeError, Replica, ValleyState};

/// Bounds the signatures that one proof makes the node verify.
const MAX_STATEMENT_COUNT: usize = 512;
const MAX_CERTIFICATE_COUNT: usize = 8;
/// Entries that arrive can open further digests, so an incomplete proof is built again after this time.
const REBUILD_INTERVAL_S: u64 = 3_600;
/// A Byzantine signer can pad its statements. A proof takes those of a higher multiple of this size last.
const SIZE_CLASS_BYTES: usize = 8 * 1_024;

/// The longest claim per log, signer and phase.
type SignedClaims = BTreeMap<(ChargerId, ChargerId, VotePhase), Claim>;

#[derive(Default)]
pub(super) struct Decisions {
    pub cache: DecisionCache,
    /// Those of the proofs, beyond the final lengths.
    claims: SignedClaims,
    /// The valleys whose stored statements this process has given back to the committees.
    restored_valleys: BTreeSet<ValleyIndex>,
    /// Per valley, the lengths that the node has last tried to prove, and when.
    attempts: BTreeMap<ValleyIndex, (DecisionOffer, i64)>,
}

impl Decisions {
    /// Lists each claim of a proof on `log`, with its signer and phase.
    pub fn list_claims(&self, log: ChargerId) -> impl Iterator<Item = ((ChargerId, VotePhase), Claim)> {
        let claims =
            self.claims.range((log, ChargerId(0), VotePhase::Echoed)..).take_while(move |(key, _)| key.0 == log);
        claims.map(|(&(_, signer, phase), &claim)| ((signer, phase), claim))
    }
}

fn insert_claim(claims: &mut SignedClaims, key: (ChargerId, ChargerId, VotePhase), claim: Claim) {
    claims.entry(key).and_modify(|held| *held = claim.max(*held)).or_insert(claim);
}

/// Lists the echoes and accepts of `statement` in `valley`, without those whose digest `find_hash` does not open.
fn open_statement(
    statement: &Statement,
    valley: ValleyIndex,
    replica: &Replica,
    find_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
) -> Vec<(ChargerId, VotePhase, Claim)> {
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

/// Counts the signatures of one proof, by the sets that its own statements declare. It counts lengths on whatever
/// branch, so that a node can relay a proof without the entries.
struct ProofTally<'a> {
    replica: &'a Replica,
    valley: ValleyIndex,
    succession: Succession,
    claims: SignedClaims,
}

impl<'a> ProofTally<'a> {
    fn new(valley: ValleyIndex, consensus: &Consensus, replica: &'a Replica) -> Self {
        let succession = consensus.list_committees()[usize::from(valley)].get_succession().clone();
        Self { replica, valley, succession, claims: SignedClaims::new() }
    }

    fn add_statement(&mut self, statement: &Statement, claims: &[(ChargerId, VotePhase, Claim)]) {
        let directory = self.replica.get_directory();
        let section = statement.list_valley_sections(directory.get_valleys(), self.valley).next();
        if let Some(Ok(quorum_set)) = section.map(|section| section.decode_quorum_set()) {
            declare_quorum_set(&mut self.succession, statement, &quorum_set, directory.get_plans());
        }
        for &(log, phase, claim) in claims {
            insert_claim(&mut self.claims, (log, statement.signer, phase), claim);
        }
    }

    /// A validator signs only what it has finalized, so its signature is an accept. Like its accepts in statements, it
    /// counts only if the node knows the signer's set.
    fn add_certificate(&mut self, certificate: &Certificate) {
        for (log, claim) in certificate.list_claims().into_iter().flatten() {
            for signature in certificate.list_signatures() {
                insert_claim(&mut self.claims, (log, signature.signer, VotePhase::Accepted), claim);
            }
        }
    }

    fn get_length(&self, log: ChargerId, signer: ChargerId, phase: VotePhase) -> u32 {
        self.claims.get(&(log, signer, phase)).map_or(0, |claim| claim.length)
    }

    /// Returns whether a claim of `signer` on the first `length` entries of `log` would be new, and can count for them.
    fn lacks_claim(&self, log: ChargerId, signer: ChargerId, phase: VotePhase, length: u32) -> bool {
        let plan = self.succession.find_plan(self.replica.get_terms(log).find_term(length - 1).0);
        (phase == VotePhase::Accepted || plan.is_some_and(|plan| plan.federation.is_member(signer)))
            && [phase, VotePhase::Accepted].iter().all(|&phase| self.get_length(log, signer, phase) < length)
    }

    fn find_decided_length(&self, log: ChargerId) -> u32 {
        let get_lengths = |signer, phase| [self.get_length(log, signer, phase)];
        self.succession.find_decided_lengths(&[self.replica.get_terms(log)], get_lengths)[0]
    }
}

/// Groups the abandoned logs by valley.
fn group_abandoned_logs(replica: &Replica) -> BTreeMap<ValleyIndex, Vec<ChargerId>> {
    let (directory, mut groups) = (replica.get_directory(), BTreeMap::<_, Vec<_>>::new());
    for log in directory.list_abandoned_logs().filter(|&log| replica.has_log(log)) {
        directory.get_valleys().find_valley(log).into_iter().for_each(|it| groups.entry(it).or_default().push(log));
    }
    groups
}

impl Consensus {
    pub fn get_decision_cache(&self) -> &DecisionCache {
        &self.decisions.cache
    }

    /// Returns the logs of which `offer` proves more than this node relays, and more than is settled.
    pub fn select_requested_decisions(
        &self,
        offer: &DecisionOffer,
        replica: &Replica,
        evidence: &EvidenceStore,
    ) -> BTreeSet<ChargerId> {
        let is_requested = |&(&log, &length): &(&ChargerId, &u32)| {
            replica.get_directory().is_abandoned(log) && self.lacks_proof(log, length, replica, evidence)
        };
        offer.iter().filter(is_requested).map(|(&log, _)| log).collect()
    }

    fn lacks_proof(&self, log: ChargerId, length: u32, replica: &Replica, evidence: &EvidenceStore) -> bool {
        length > self.decisions.cache.get_length(log) && length > self.find_settled_length(log, replica, evidence)
    }

    /// Returns what a quorum of the newest plan claims to have accepted of `log`, or that plan has certified.
    fn find_settled_length(&self, log: ChargerId, replica: &Replica, evidence: &EvidenceStore) -> u32 {
        let Some(committee) = self.find_committee(log, replica) else { return u32::MAX };
        let (valleys, newest) = (replica.get_directory().get_valleys(), committee.get_succession().get_newest());
        let index = committee.get_log_index(log, valleys);
        let claimed_lengths = committee.find_claimed_quorum_lengths(&newest.federation, index / LANE_COUNT, replica);
        let mut claimed_length = claimed_lengths[index % LANE_COUNT];
        // A validator that has lost its data names its accept on a forked log only once it has that branch again. So
        // only the latest statements count for a convicted log.
        if evidence.is_convicted(log) {
            let get_accepted = |id| match Some(id) == replica.get_voter() {
                true => [replica.get_log(log).get_length(VotePhase::Accepted)],
                false => [committee.find_latest(id).map_or(0, |latest| latest.get_length(log, VotePhase::Accepted))],
            };
            [claimed_length] = newest.federation.find_quorum_lengths(get_accepted);
        }
        let certificates = self.counted_signatures.list_certificates(&valleys.get_valley(committee.get_valley()).name);
        let checkpoints = certificates.iter().map(|it| &it.checkpoint).filter(|it| it.plan == newest.plan);
        let certified_lengths = checkpoints.filter_map(|it| Some(it.heads[it.find_head_index(log)?].prefix.length));
        certified_lengths.fold(claimed_length, u32::max)
    }
}

impl ConsensusContext<'_> {
    /// Stores the whole `certificates`, and the statements that were counted since the last call. It must precede the
    /// guards.
    pub fn save_counted_signatures(&mut self, certificates: &[(ValleyIndex, Certificate)]) -> Result<(), NodeError> {
        let Consensus { committees, counted_signatures, .. } = self.consensus;
        certificates.iter().for_each(|(_, certificate)| counted_signatures.add_certificate(certificate));
        let counted = committees.list_committees_mut().iter_mut().flat_map(|it| it.take_counted_statements()).collect();
        let is_member = |signer| committees.list_committees().iter().any(|committee| committee.is_member(signer));
        self.store.write_durably(|_| Ok(counted_signatures.save(counted, self.replica, is_member)?))
    }

    /// Gives the committee of each valley with an abandoned log its stored statements, once per process. Their signers
    /// may sign no more, and a claim counts only with its signer's declared set.
    pub fn restore_counted_statements(&mut self, time: i64) {
        for valley in group_abandoned_logs(self.replica).into_keys() {
            if self.consensus.decisions.restored_valleys.insert(valley) {
                let stored = self.list_counted_statements(valley).map(|it| it.as_bytes().to_vec());
                let encodings = Vec::from_iter(stored.map(ReceivedStatement::Bytes));
                let mut statements =
                    Vec::from_iter(Statement::verify_all(self.replica.get_directory(), &encodings).flatten());
                statements.sort_by_key(|statement| statement.counter);
                statements.iter().for_each(|statement| self.insert_verified_statement(statement, time));
            }
        }
    }

    fn list_counted_statements(&self, valley: ValleyIndex) -> impl Iterator<Item = &Arc<Statement>> {
        let valleys = self.replica.get_directory().get_valleys();
        let statements = self.consensus.counted_signatures.list_statements();
        statements.filter(move |statement| statement.list_valley_sections(valleys, valley).next().is_some())
    }

    /// Drops the proofs that are settled, and proves the final entries of abandoned logs that are not.
    pub fn update_decision_proofs(&mut self, time: i64) {
        let mut cache = std::mem::take(&mut self.consensus.decisions.cache);
        cache.evict_proofs(time, |log, length| {
            length > self.consensus.find_settled_length(log, self.replica, self.evidence)
        });
        let decisions = &mut self.consensus.decisions;
        decisions.claims.retain(|&(log, ..), claim| claim.length > self.replica.get_log(log).get_confirmed());
        decisions.cache = cache;
        for (valley, logs) in group_abandoned_logs(self.replica) {
            let lengths = logs.into_iter().map(|log| (log, self.replica.get_certified_length(log)));
            let targets =
                lengths.filter(|&(log, length)| self.consensus.lacks_proof(log, length, self.replica, self.evidence));
            let targets = targets.map(|(log, length)| (log, length.min(self.find_provable_length(log))));
            let targets = DecisionOffer::from_iter(
                targets.filter(|&(log, length)| self.consensus.lacks_proof(log, length, self.replica, self.evidence)),
            );
            let is_repeated = self.consensus.decisions.attempts.get(&valley).is_some_and(|(old_targets, old_time)| {
                *old_targets == targets && time.abs_diff(*old_time) < REBUILD_INTERVAL_S
            });
            if !targets.is_empty() && !is_repeated && self.has_heard_newest_plan(valley) {
                self.receive_decision_proof(&self.build_proof(valley, &targets), time);
                self.consensus.decisions.attempts.insert(valley, (targets, time));
            }
        }
    }

    /// Under a closed plan, nobody ratifies what the seal excludes.
    fn find_provable_length(&self, log: ChargerId) -> u32 {
        let succession = self.consensus.find_succession(log, self.replica);
        let plan = succession.and_then(|succession| succession.find_plan(self.replica.get_confirmed_plan(log)));
        let lacks_entries = self.replica.get_certified_length(log) > self.replica.get_held_length(log);
        match lacks_entries || plan.is_some_and(|plan| plan.is_open) {
            true => u32::MAX,
            false => self.find_followed_ratification_limit(log),
        }
    }

    /// Returns whether the node knows what a quorum of the newest plan claims, or will never learn it. Until then every
    /// log looks unsettled.
    fn has_heard_newest_plan(&self, valley: ValleyIndex) -> bool {
        let committee = &self.consensus.list_committees()[usize::from(valley)];
        let is_heard = |id| Some(id) == self.replica.get_voter() || committee.find_latest(id).is_some();
        self.replica.get_valley_target(valley) == ValleyState::Certified
            || committee.get_federation().get_own_set().is_satisfied_by(&is_heard)
    }

    /// Selects the stored signatures that back the logs of `valley` up to `targets`, and no more than it needs.
    fn build_proof(&self, valley: ValleyIndex, targets: &DecisionOffer) -> DecisionProof {
        let (replica, directory) = (&*self.replica, self.replica.get_directory());
        let own_statements = self.consensus.get_statements().list_statements();
        let own_statements = own_statements.filter(|statement| Some(statement.signer) == replica.get_voter());
        let mut candidates = Vec::from_iter(self.list_counted_statements(valley).chain(own_statements));
        candidates.sort_by_key(|it| (it.estimate_coded_bytes() / SIZE_CLASS_BYTES, Reverse(it.counter)));
        let (mut tally, mut unproven) = (ProofTally::new(valley, self.consensus, replica), targets.clone());
        let (mut statements, mut openings) = (Vec::new(), BTreeSet::new());
        for statement in candidates {
            if unproven.is_empty() || statements.len() == MAX_STATEMENT_COUNT {
                break;
            }
            let find_hash = |log, length| replica.has_log(log).then(|| replica.get_hash(log, length))?;
            let mut claims = open_statement(statement, valley, replica, find_hash);
            claims.retain(|(log, _, claim)| replica.has_log(*log) && replica.holds_claim(*log, claim));
            let is_useful = |&(log, phase, claim): &(ChargerId, VotePhase, Claim)| {
                let is_reached = |&&target: &&u32| claim.length >= target;
                unproven
                    .get(&log)
                    .filter(is_reached)
                    .is_some_and(|&it| tally.lacks_claim(log, statement.signer, phase, it))
            };
            if claims.iter().any(is_useful) {
                tally.add_statement(statement, &claims);
                unproven.retain(|&log, target| tally.find_decided_length(log) < *target);
                statements.push(statement);
                openings.extend(claims.into_iter().map(|(log, _, claim)| (log, claim)));
            }
        }
        let is_useful = |certificate: &&WireCertificate| {
            let mut heads = certificate.checkpoint.heads.iter();
            heads.any(|head| {
                unproven.contains_key(&head.log) && head.prefix.length > tally.find_decided_length(head.log)
            })
        };
        let certificates =
            self.consensus.counted_signatures.list_certificates(&directory.get_valleys().get_valley(valley).name);
        DecisionProof {
            lengths: targets.clone(),
            statements: StatementFlight::encode(statements),
            openings: openings.into_iter().collect(),
            certificates: certificates.iter().filter(is_useful).cloned().collect(),
        }
    }

    /// Counts and relays `proof` for the lengths that it does prove. A phone cannot check a proof, so a false one is the
    /// fault of the charger that gave it to the phone.
    pub fn receive_decision_proof(&mut self, proof: &DecisionProof, time: i64) {
        if let Err(error) = self.check_decision_proof(proof, time) {
            tracing::debug!(%error, "ignoring a decision proof");
        }
    }

    fn check_decision_proof(&mut self, proof: &DecisionProof, time: i64) -> Result<(), VerifyError> {
        let directory = self.replica.get_directory();
        let mut lengths = proof.lengths.clone();
        lengths.retain(|&log, length| {
            directory.is_abandoned(log) && self.consensus.lacks_proof(log, *length, self.replica, self.evidence)
        });
        let Some(valley) = lengths.keys().find_map(|&log| directory.get_valleys().find_valley(log)) else {
            return Ok(());
        };
        let encodings = proof.statements.decode(MAX_STATEMENT_COUNT)?.into_iter().map(ReceivedStatement::Bytes);
        let (statements, result) = verify_statements(directory, &Vec::from_iter(encodings));
        result?;
        let hashes = BTreeMap::from_iter(proof.openings.iter().map(|&(log, claim)| ((log, claim.length), claim.hash)));
        let mut tally = ProofTally::new(valley, self.consensus, self.replica);
        for statement in &statements {
            let find_hash = |log, length| hashes.get(&(log, length)).copied();
            tally.add_statement(statement, &open_statement(statement, valley, self.replica, find_hash));
        }
        for certificate in proof.certificates.iter().take(MAX_CERTIFICATE_COUNT) {
            tally.add_certificate(&Certificate::verify(certificate.clone(), directory, |_, _| None)?);
        }
        lengths.retain(|&log, _| directory.get_valleys().find_valley(log) == Some(valley));
        lengths.iter_mut().for_each(|(&log, length)| *length = tally.find_decided_length(log).min(*length));
        lengths.retain(|&log, length| self.consensus.lacks_proof(log, *length, self.replica, self.evidence));
        if lengths.is_empty() {
            return Ok(());
        }
        let committee = &self.consensus.list_committees()[usize::from(valley)];
        let mut claims = tally.claims;
        // A node fetches the entries that these claims name, which a certified valley does without.
        let is_counted = self.replica.get_valley_target(valley) != ValleyState::Certified;
        claims.retain(|&(log, signer, _), _| is_counted && lengths.contains_key(&log) && committee.is_member(signer));
        claims.into_iter().for_each(|(key, claim)| insert_claim(&mut self.consensus.decisions.claims, key, claim));
        let proof = Arc::new(DecisionProof { lengths, ..proof.clone() });
        self.consensus.decisions.cache.insert_proof(proof, directory, time);
        statements.iter().for_each(|statement| self.insert_verified_statement(statement, time));
        self.replica.mark_valley_dirty(valley);
        Ok(())
    }
}
