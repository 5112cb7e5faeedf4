//! The node's own statements.

use cowbridge_protocol::{
    Acknowledgement, ChargerId, Claim, Extensions, LogClaims, MAX_SECTION_LOG_COUNT, Scope, SectionDraft, Statement,
    StatementDraft, VotePhase,
};

use super::coverage::Coverage;
use super::{Committee, ConsensusContext};
use crate::ValleyState;
use crate::store::StatementPermit;

/// A log with this many entries echoed but not accepted is listed singly, so that a flood or an unusually busy charger
/// does not delay the other logs of its section.
const SINGLE_VOTE_LEAD: u32 = 512;
/// Unchanged claims are signed again after this time. In weeks without sales, nothing else shows the office that its
/// view is current.
const MAX_STATEMENT_AGE_S: u64 = 86_400;
/// A statement that cannot cover all valleys of its scope is signed at this interval, whatever has changed. That
/// rotates the valleys, and bounds the work that a forged request causes.
const PARTIAL_STATEMENT_INTERVAL_S: u64 = 2 * 3_600;

impl ConsensusContext<'_> {
    /// Returns a claim of the node that is not on the followed branch, if it can name it.
    fn find_detached_claim(&self, id: ChargerId, phase: VotePhase) -> Option<Claim> {
        let log = self.replica.get_log(id);
        if !log.is_detached(phase) || log.is_detached(VotePhase::Accepted) {
            return None;
        }
        let find_lost_echo = || {
            let hash = (phase == VotePhase::Echoed && log.get_ballot().is_stopped())
                .then(|| self.store.find_echo_hash(id))??;
            Some(Claim { length: log.get_ballot().get_length(phase), hash })
        };
        self.consensus.forks.get(&id).and_then(|fork| fork.own_claims[phase as usize]).or_else(find_lost_echo)
    }

    fn describe_log(&self, id: ChargerId) -> LogClaims {
        let (log, claims) = (self.replica.get_log(id), VotePhase::ALL.map(|phase| self.find_detached_claim(id, phase)));
        let can_name = |phase| log.can_claim(phase) || claims[phase as usize].is_some();
        // Nobody needs the hash of a retired log that is final throughout, or of an abandoned one, whose last
        // claims bound nothing. A fork would be convicted or contested.
        let is_concluded = || {
            self.replica.get_directory().is_retired(id)
                && !self.evidence.is_convicted(id)
                && !self.replica.get_directory().is_contested(id)
                && (log.get_ballot().get_backed() == log.get_confirmed()
                    || self.replica.get_directory().is_abandoned(id))
        };
        LogClaims {
            log: id,
            claims,
            // The flags tell the office that these claims are the last ones, so the statement must hold them.
            is_stopped: log.get_ballot().is_stopped() && can_name(VotePhase::Echoed),
            is_sealed: log.get_ballot().is_sealed() && can_name(VotePhase::Ratified),
            is_explicit: (log.get_ballot().is_stopped() && !is_concluded())
                || log.get_length(VotePhase::Echoed) > log.get_accepted() + SINGLE_VOTE_LEAD
                // Under a digest, the vote would count for the echoed branch.
                || claims[VotePhase::Voted as usize].is_some()
                // Under a digest, the accept would imply an echo.
                || (log.is_detached(VotePhase::Echoed) && !log.is_detached(VotePhase::Accepted)),
        }
    }

    /// Returns the length of log `id` that the node claims as accepted because of a certificate, if that exceeds its
    /// ballot. The signers are a blocking set that has accepted it, and the certificate guard keeps the node on that
    /// branch. A ballot would instead bind every charger of which a phone requests a statement to keep all logs.
    fn find_certified_accept(&self, committee: &Committee, id: ChargerId) -> Option<u32> {
        let log = self.replica.get_log(id);
        let is_claimed = self.replica.get_valley_target(committee.get_valley()) == ValleyState::Certified
            && !committee.has_duty(id)
            && !log.is_detached(VotePhase::Accepted)
            && (log.get_accepted() + 1..=log.get_certified()).contains(&log.get_finalized());
        is_claimed.then(|| log.get_finalized())
    }

    /// Returns the claims on log `id` without those on the followed branch, and the length of each of these.
    fn describe_claims(&self, committee: &Committee, id: ChargerId) -> (LogClaims, [u32; VotePhase::COUNT]) {
        let (log, claims) = (self.replica.get_log(id), self.describe_log(id));
        let Some(length) = self.find_certified_accept(committee, id) else {
            return (claims, VotePhase::ALL.map(|phase| log.get_claimed_length(phase)));
        };
        // The ballot may hold an echo on another branch, which an accept under a digest would contradict.
        let may_have_forked = log.get_ballot().is_stopped() || log.is_detached(VotePhase::Echoed);
        let is_stopped = claims.is_stopped && !claims.is_explicit && log.get_ballot().get_backed() <= length;
        let is_explicit = may_have_forked && !is_stopped;
        let lengths = VotePhase::ALL.map(|phase| if phase == VotePhase::Accepted { length } else { 0 });
        (LogClaims { log: id, is_explicit, is_stopped, ..LogClaims::default() }, lengths)
    }

    /// Returns the claims on the logs of `committee`. A log with an unavailable hash is added to `withheld_logs`, and
    /// is described like a recovering one: with no claim, and with no flag that would make that its last vote.
    fn collect_claims(&self, committee: &Committee, withheld_logs: &mut Vec<ChargerId>) -> Vec<LogClaims> {
        let valley = committee.get_valley();
        let ids = self.replica.get_directory().get_valleys().get_valley(valley).logs.iter();
        let ids = ids.filter(|&&id| self.is_claimed(committee, id));
        let mut logs = Vec::from_iter(ids.map(|&id| self.describe_claims(committee, id)));
        logs.sort_by_key(|(claims, _)| claims.log);
        let is_applied = self.replica.get_valley_target(valley) == ValleyState::Applied;
        if let Some(snapshot) = self.replica.find_certified_snapshot(valley).filter(|_| is_applied) {
            for (claims, lengths) in &mut logs {
                // A receiver may lack the hashes before the snapshot, and could then verify no claim under the digest.
                let start = snapshot.scope.get_start(claims.log);
                claims.is_explicit |= lengths.iter().any(|length| (1..start).contains(length));
            }
        }
        for logs in logs.chunks_mut(MAX_SECTION_LOG_COUNT) {
            if self.attach_hashes(logs).is_some() {
                continue;
            }
            for log in logs.chunks_mut(1) {
                if self.attach_hashes(log).is_none() {
                    log[0].0 = LogClaims { log: log[0].0.log, ..LogClaims::default() };
                    withheld_logs.push(log[0].0.log);
                }
            }
        }
        logs.into_iter().map(|(claims, _)| claims).collect()
    }

    /// Turns each nonzero length of `logs` into a claim. Returns `None` if one of the hashes is unavailable.
    fn attach_hashes(&self, logs: &mut [(LogClaims, [u32; VotePhase::COUNT])]) -> Option<()> {
        for phase in VotePhase::ALL {
            let lengths = logs.iter_mut().map(|(claims, lengths)| (lengths[phase as usize], claims));
            let claimed = Vec::from_iter(lengths.filter(|(length, _)| *length > 0));
            let hashes = self.replica.collect_hashes(claimed.iter().map(|(length, claims)| (claims.log, *length)))?;
            for ((length, claims), hash) in claimed.into_iter().zip(hashes) {
                claims.claims[phase as usize] = Some(Claim { length, hash });
            }
        }
        Some(())
    }

    /// Returns whether the node's statements cover log `id`. A former validator omits the logs that it has handed over,
    /// unless some owner trusts it beyond the plans.
    pub(super) fn is_claimed(&self, committee: &Committee, id: ChargerId) -> bool {
        !committee.has_handed_over(id) || self.is_publishing(Scope::Secondary)
    }

    /// Returns the node's position on the valleys of `scope`, and the logs whose claims it withholds for lack of a hash.
    /// Only the office gets `None`.
    pub fn draft_statement(&self, scope: Scope, counter: u32) -> Option<(StatementDraft<'_>, Vec<ChargerId>)> {
        let (signer, mut withheld_logs) = (self.replica.get_voter()?, Vec::new());
        let sections = self.select_covered_committees(scope, counter).into_iter().map(|committee| {
            let quorum_set = committee.get_validators().get_configured_set();
            SectionDraft { quorum_set, logs: self.collect_claims(committee, &mut withheld_logs) }
        });
        let sections = sections.collect();
        Some((StatementDraft { signer, scope, counter, sections, extensions: self.draft_extensions() }, withheld_logs))
    }

    fn draft_extensions(&self) -> Extensions {
        let consent = Extensions::from_plan_consent(self.consensus.get_policy().plan_consent);
        self.replica.get_directory().acknowledge_reservations(consent)
    }

    pub(super) fn is_publishing(&self, scope: Scope) -> bool {
        self.consensus.is_publishing(scope, self.replica, self.store)
    }

    /// Returns whether the node's statements hold more than accepts on the valley of `committee`.
    pub(super) fn is_publishing_votes(&self, committee: &Committee) -> bool {
        self.replica.get_valley_target(committee.get_valley()) == ValleyState::Applied
            && self.consensus.is_publishing_on(committee.get_valley(), self.replica, self.store)
    }

    /// Lists the scopes that are requested, and whose last statement is stale, evicted or too old at `time`.
    pub fn list_due_scopes(&self, time: i64) -> Vec<Scope> {
        let find_age_s = |scope| self.consensus.statement_times[scope as usize].map(|last| time.abs_diff(last));
        let is_cached = |scope| {
            let statements = self.consensus.committees.get_statements();
            self.replica.get_voter().and_then(|id| statements.get_statement(id, scope)).is_some_and(|statement| {
                let read_fields = |it: &Extensions| (Acknowledgement::read_from(it), it.read_plan_consent());
                read_fields(&statement.extensions) == read_fields(&self.draft_extensions())
            })
        };
        let is_outdated = |scope| {
            self.consensus.is_statement_stale[scope as usize]
                || !is_cached(scope)
                || (scope == Scope::Primary && find_age_s(scope) >= Some(MAX_STATEMENT_AGE_S))
        };
        let is_due = |&scope: &Scope| {
            self.is_publishing(scope)
                && match self.compute_coverage(scope) {
                    Coverage { is_partial: false, .. } => is_outdated(scope),
                    Coverage { has_required_vote, .. } => {
                        find_age_s(scope).is_none_or(|age_s| age_s >= PARTIAL_STATEMENT_INTERVAL_S)
                            || (has_required_vote && is_outdated(scope))
                    }
                }
        };
        Scope::BOTH.into_iter().filter(is_due).collect()
    }

    /// Signs and caches a statement.
    pub fn publish_statement(&mut self, permit: StatementPermit, time: i64) {
        let scope = permit.get_scope();
        let Some((draft, withheld_logs)) = self.draft_statement(scope, permit.into_counter()) else { return };
        let statement = Statement::sign(self.replica.get_directory(), &self.identity.secret_key, &draft);
        self.consensus.committees.insert_statement(&statement, self.replica, time);
        if !withheld_logs.is_empty() && withheld_logs != self.consensus.withheld_logs[scope as usize] {
            tracing::error!(?withheld_logs, "cannot sign the votes on these logs: the voted entries are unavailable");
        }
        // The next commit repairs the damage that withholds a log.
        self.consensus.is_statement_stale[scope as usize] = self.replica.has_damage();
        self.consensus.withheld_logs[scope as usize] = withheld_logs;
        self.consensus.statement_times[scope as usize] = Some(time);
    }
}
