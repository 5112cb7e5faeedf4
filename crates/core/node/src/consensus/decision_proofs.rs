//! Builds, checks and counts the [`DecisionProof`]s of abandoned logs.
//!
//! An entry of such a log may be final at this node alone. The node offers a proof of it until the log is *settled* at
//! that length: a quorum of the newest plan has accepted it, which leaves an honest blocking set for everyone else.
//!
//! A proof adds no rule. Its claims are counted like those of any statement, on the branch that they name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    Certificate, ChargerId, Claim, Hash, ReceivedStatement, Statement, ValleyIndex, VerifyError, VotePhase,
};
use cowbridge_sync::{
    DecisionCache, DecisionOffer, DecisionProof, Salt, ignores_unconfirmed_lengths, verify_statements,
};

use super::fork::Fork;
use super::proof_tally::{MAX_CERTIFICATE_COUNT, MAX_STATEMENT_COUNT, ProofTally, Signatures, open_statement};
use super::{Consensus, ConsensusContext};
use crate::evidence::EvidenceStore;
use crate::replica::LANE_COUNT;
use crate::{NodeError, Replica, ValleyState};

/// Entries that arrive can open further digests, so an incomplete proof is built again after this time.
const REBUILD_INTERVAL_S: u64 = 3_600;
/// A larger proof is cut to half of its logs, and the others follow in a further one. It is half of the longest message.
const MAX_SHARED_PROOF_BYTES: usize = 128 * 1_024;

#[derive(Default)]
pub(super) struct Decisions {
    pub cache: DecisionCache,
    /// By hash, the lengths and the tally of each cached proof whose claims the node counts.
    tallies: BTreeMap<Hash, (DecisionOffer, ProofTally)>,
    /// The valleys whose stored statements this process has given back to the committees.
    restored_valleys: BTreeSet<ValleyIndex>,
    /// Per valley, the lengths that the node has last tried to prove, and when.
    attempts: BTreeMap<ValleyIndex, (DecisionOffer, i64)>,
}

impl Decisions {
    /// Lists each claim of a proof on `log`, with its signer and phase.
    pub fn list_claims(&self, log: ChargerId) -> impl Iterator<Item = ((ChargerId, VotePhase), Claim)> {
        self.tallies.values().flat_map(move |(_, tally)| tally.list_claims(log))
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
        salt: &Salt,
        replica: &Replica,
        evidence: &EvidenceStore,
    ) -> BTreeSet<ChargerId> {
        let is_requested = |&(&log, &length): &(&ChargerId, &u32)| {
            replica.get_directory().is_abandoned(log)
                && self.lacks_proof(log, length, replica, evidence)
                && (length > self.decisions.cache.get_length(log) || ignores_unconfirmed_lengths(salt))
        };
        offer.iter().filter(is_requested).map(|(&log, _)| log).collect()
    }

    fn lacks_proof(&self, log: ChargerId, length: u32, replica: &Replica, evidence: &EvidenceStore) -> bool {
        length > self.decisions.cache.get_confirmed_length(log)
            && length > self.find_settled_length(log, replica, evidence)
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

    /// Confirms the proofs whose entries have arrived, and drops those that are settled or no longer needed.
    fn update_cached_proofs(&mut self, time: i64) {
        let (mut cache, no_fork) = (std::mem::take(&mut self.consensus.decisions.cache), Fork::default());
        for (hash, (lengths, tally)) in &self.consensus.decisions.tallies {
            for (&log, &length) in lengths {
                if length > cache.get_confirmed_length(log) {
                    let fork = self.consensus.forks.get(&log).unwrap_or(&no_fork);
                    cache.confirm_length(hash, log, tally.find_confirmed_length(log, fork, self.replica).min(length));
                }
            }
        }
        cache.evict_proofs(time, |log, length| {
            length > self.consensus.find_settled_length(log, self.replica, self.evidence)
        });
        let Consensus { committees, decisions, .. } = self.consensus;
        decisions.tallies.retain(|hash, _| cache.has_proof(hash));
        decisions.cache = cache;
        // A change of plans discards the declared sets.
        for (_, tally) in decisions.tallies.values() {
            let committee = &mut committees.list_committees_mut()[usize::from(tally.valley)];
            for &(plan, signer) in &tally.checkpoint_signers {
                committee.declare_checkpoint_signer(plan, signer, self.replica);
            }
        }
    }

    /// Proves the final entries of abandoned logs that are not settled.
    pub fn update_decision_proofs(&mut self, time: i64) {
        self.update_cached_proofs(time);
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
                if let Some((hash, lengths)) =
                    self.cache_proof(valley, &targets, &self.collect_signatures(valley), time)
                {
                    let cache = &mut self.consensus.decisions.cache;
                    lengths.into_iter().for_each(|(log, length)| cache.confirm_length(&hash, log, length));
                }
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

    /// Returns the stored signatures on `valley`, with their claims on the followed branches.
    fn collect_signatures(&self, valley: ValleyIndex) -> Signatures {
        let (replica, directory) = (&*self.replica, self.replica.get_directory());
        let own_statements = self.consensus.get_statements().list_statements();
        let own_statements = own_statements.filter(|statement| Some(statement.signer) == replica.get_voter());
        let statements = self.list_counted_statements(valley).chain(own_statements).map(|statement| {
            let find_hash = |log, length| replica.has_log(log).then(|| replica.get_hash(log, length))?;
            let mut claims = open_statement(statement, valley, replica, find_hash);
            claims.retain(|(log, _, claim)| replica.has_log(*log) && replica.holds_claim(*log, claim));
            (statement.clone(), claims)
        });
        let certificates =
            self.consensus.counted_signatures.list_certificates(&directory.get_valleys().get_valley(valley).name);
        let certificates = certificates.iter().flat_map(|it| Certificate::verify(it.clone(), directory, |_, _| None));
        Signatures { statements: statements.collect(), certificates: certificates.collect(), age_s: 0 }
    }

    /// Caches a proof of the part of `targets` that `signatures` reach and the node lacks, without the signatures that
    /// it does not need. A large one covers only some logs. Returns its hash and lengths.
    fn cache_proof(
        &mut self,
        valley: ValleyIndex,
        targets: &DecisionOffer,
        signatures: &Signatures,
        time: i64,
    ) -> Option<(Hash, DecisionOffer)> {
        let mut tally = ProofTally::new(valley, self.consensus);
        let mut lengths = tally.find_reached_lengths(targets, signatures, self.replica);
        lengths.retain(|&log, length| self.consensus.lacks_proof(log, *length, self.replica, self.evidence));
        if lengths.is_empty() {
            return None;
        }
        let proof = tally.select_signatures(lengths.clone(), signatures, self.replica);
        if lengths.len() > 1 && encode(&proof).len() > MAX_SHARED_PROOF_BYTES {
            let first_lengths = lengths.iter().take(lengths.len() / 2).map(|(&log, &length)| (log, length));
            return self.cache_proof(valley, &first_lengths.collect(), signatures, time);
        }
        let (decisions, hash) = (&mut self.consensus.decisions, proof.compute_hash());
        // A node fetches the entries that the counted claims name, which a certified valley does without.
        if self.replica.get_valley_target(valley) != ValleyState::Certified {
            tally.retain_claims(&lengths);
            decisions.tallies.insert(hash, (lengths.clone(), tally));
            self.replica.mark_valley_dirty(valley);
        }
        decisions.cache.insert_proof(proof.into(), self.replica.get_directory(), time);
        Some((hash, lengths))
    }

    /// Counts and relays `proof` for the lengths that it does prove. Returns false if the node lacks one of its
    /// lengths, and it proves none. A phone cannot check a proof, so a false one is the fault of the charger that gave it
    /// to the phone.
    pub fn receive_decision_proof(&mut self, proof: &DecisionProof, time: i64) -> bool {
        let result = self.check_decision_proof(proof, time);
        result.inspect_err(|error| tracing::debug!(%error, "ignoring a decision proof")).unwrap_or(false)
    }

    fn check_decision_proof(&mut self, proof: &DecisionProof, time: i64) -> Result<bool, VerifyError> {
        let (directory, mut targets) = (self.replica.get_directory(), proof.lengths.clone());
        targets.retain(|&log, length| {
            directory.is_abandoned(log) && self.consensus.lacks_proof(log, *length, self.replica, self.evidence)
        });
        let Some(valley) = targets.keys().find_map(|&log| directory.get_valleys().find_valley(log)) else {
            return Ok(true);
        };
        targets.retain(|&log, _| directory.get_valleys().find_valley(log) == Some(valley));
        let encodings = proof.statements.decode(MAX_STATEMENT_COUNT)?.into_iter().map(ReceivedStatement::Bytes);
        let (statements, result) = verify_statements(directory, &Vec::from_iter(encodings));
        result?;
        let hashes = BTreeMap::from_iter(proof.openings.iter().map(|&(log, claim)| ((log, claim.length), claim.hash)));
        let statements = statements.into_iter().map(|statement| {
            let find_hash = |log, length| hashes.get(&(log, length)).copied();
            let claims = open_statement(&statement, valley, self.replica, find_hash);
            (statement, claims)
        });
        let certificates = proof.certificates.iter().take(MAX_CERTIFICATE_COUNT);
        let certificates = certificates.map(|it| Certificate::verify(it.clone(), directory, |_, _| None));
        let signatures = Signatures {
            statements: statements.collect(),
            certificates: certificates.collect::<Result<_, _>>()?,
            age_s: proof.age_s,
        };
        if self.cache_proof(valley, &targets, &signatures, time).is_none() {
            return Ok(false);
        }
        signatures.statements.iter().for_each(|(statement, _)| self.insert_verified_statement(statement, time));
        self.update_cached_proofs(time);
        Ok(true)
    }
}
