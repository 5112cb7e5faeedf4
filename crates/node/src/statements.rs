//! The node's own statements.

use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, Claim, LogClaims, MAX_SECTION_LOG_COUNT, Scope, SectionDraft, Side, Statement, StatementDraft,
};

use crate::Node;
use crate::consensus::Committee;

/// A log with this many entries voted but not accepted is listed singly, so that a flood or an unusually busy charger
/// does not delay the other logs of its section.
const SINGLE_VOTE_LEAD: u32 = 512;

impl Node {
    /// Returns the last vote on a stopped log, if only the guard still knows it.
    fn find_lost_vote(&self, id: ChargerId) -> Option<Claim> {
        let log = &self.replica.logs[id as usize];
        let is_lost = log.ballot.is_stopped() && log.unrecovered_accept.is_none() && log.unrecovered_vote.is_some();
        let &hash = is_lost.then(|| self.vote_guard.vote_hashes.get(&id))??;
        Some(Claim { length: log.ballot.get_voted(), hash })
    }

    /// Returns the length that the node's statement claims on one side of log `id`.
    fn get_claimed_length(&self, id: ChargerId, side: Side) -> u32 {
        let log = self.replica.get_log(id);
        [log.get_voted(), log.get_accepted()][side as usize]
    }

    fn describe_log(&self, id: ChargerId) -> LogClaims {
        let (log, lost_vote) = (self.replica.get_log(id), self.find_lost_vote(id));
        // Nobody needs the hash of a retired log that is final throughout. A fork of it would be convicted.
        let is_concluded = || {
            self.replica.directory.is_retired(id)
                && !self.evidence.contains_key(&id)
                && log.ballot.get_backed() == log.get_finalized()
        };
        LogClaims {
            log: id,
            claims: [lost_vote, None],
            // "Stopped" tells the office that the vote in this statement is the last one, so it needs that vote.
            is_stopped: log.ballot.is_stopped() && (log.can_claim_vote() || lost_vote.is_some()),
            is_single: (log.ballot.is_stopped() && !is_concluded())
                || log.get_voted() > log.get_accepted() + SINGLE_VOTE_LEAD,
        }
    }

    /// Returns `None` if the archive has lost a hash, which would make a last vote look shorter than it was.
    fn collect_claims(&self, ids: &[ChargerId]) -> Option<Vec<LogClaims>> {
        let mut logs = Vec::from_iter(ids.iter().map(|&id| self.describe_log(id)));
        logs.sort_by_key(|claims| claims.log);
        for logs in logs.chunks_mut(MAX_SECTION_LOG_COUNT) {
            for side in Side::BOTH {
                let lengths = logs.iter_mut().map(|claims| (self.get_claimed_length(claims.log, side), claims));
                let claimed = Vec::from_iter(lengths.filter(|(length, _)| *length > 0));
                let hashes =
                    self.replica.collect_hashes(claimed.iter().map(|(length, claims)| (claims.log, *length)))?;
                for ((length, claims), hash) in claimed.into_iter().zip(hashes) {
                    claims.claims[side as usize] = Some(Claim { length, hash });
                }
            }
        }
        Some(logs)
    }

    /// Returns whether the node's statements cover log `id`. A former validator omits the logs that have left it, unless
    /// some owner trusts it beyond the plans.
    pub(crate) fn is_claimed(&self, committee: &Committee, id: ChargerId) -> bool {
        !committee.get_validators().has_handed_over(id, &self.replica) || self.is_publishing(Scope::Secondary)
    }

    /// Returns the node's position on the valleys of `scope`.
    pub(crate) fn draft_statement(&self, scope: Scope, counter: u32) -> Option<StatementDraft<'_>> {
        let committees = self
            .committees
            .list_committees()
            .iter()
            .filter(|committee| self.committees.find_own_scope(committee) == scope);
        let sections = committees.map(|committee| {
            let mut ids = self.replica.directory.get_valleys().get_valley(committee.get_valley()).logs.clone();
            ids.retain(|&id| self.is_claimed(committee, id));
            Some(SectionDraft {
                quorum_set: committee.get_validators().get_configured_set(),
                logs: self.collect_claims(&ids)?,
            })
        });
        let sections = sections.collect::<Option<_>>()?;
        Some(StatementDraft { signer: self.replica.own_log?, scope, counter, sections, ..StatementDraft::default() })
    }

    /// The guard must hold `counter` and every ballot.
    pub(crate) fn sign_statement(&self, scope: Scope, counter: u32) -> Option<Arc<Statement>> {
        let draft = self.draft_statement(scope, counter).filter(|_| self.replica.archive.damage.borrow().is_empty())?;
        Some(Statement::sign(&self.replica.directory, &self.identity.secret_key, &draft))
    }
}
