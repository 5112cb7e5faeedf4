//! Branches other than the followed one.
//!
//! A forked log may be final elsewhere on a branch that this node never saw. So the node fetches, by hash, every head
//! that a member of its possible quorums has backed, and switches to one that passes the accept rule. It keeps nothing
//! that no member's latest statement leads to, so a Byzantine node's supply of branches costs it nothing.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use cowbridge_fba::Terms;
use cowbridge_ledger::{Chain, LogState};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, Claim, Claims, DecodeError, Hash, Segment, Statement, ValleyIndex, VotePhase,
};
use cowbridge_sync::{RequestedHead, trace_branch};

use super::ConsensusContext;
use crate::replica::{BallotEditor, DecodingLimit, FollowedLog, LogContent, Replayer};
use crate::{AppliedEntry, Replica};

/// A claim in a member's latest statement that is not on the followed branch, or not yet.
pub(super) struct ForeignClaim {
    pub statement: Arc<Statement>,
    pub phase: VotePhase,
    pub claim: Claim,
}

#[derive(Default)]
pub(super) struct Fork {
    /// Whole blocks that are not on the followed branch.
    pub segments: Vec<Segment>,
    /// Heads that cannot be traced back to the followed branch yet, with the phase that claimed them.
    pub requested: BTreeSet<(std::cmp::Reverse<VotePhase>, RequestedHead)>,
    /// Each member's last traced claim, in case it goes on to back another branch.
    pub witnesses: BTreeMap<(ChargerId, VotePhase), (Claim, Arc<Statement>)>,
    /// The node's detached claims that `segments` hold, and that extend the accepted prefix.
    pub own_claims: Claims,
    /// What each of them shares with the followed branch.
    pub own_common_lengths: [u32; VotePhase::COUNT],
}

/// The branches of the claims that are off the followed one, by member and phase. Decision proofs can add several.
pub(super) type BackedBranches<'a> = BTreeMap<(ChargerId, VotePhase), Vec<&'a Branch>>;

/// A prefix of a log: the followed branch up to `common_length`, then `segments` up to `length`.
#[derive(Clone)]
pub(super) struct Branch {
    pub common_length: u32,
    pub length: u32,
    /// Ascending. Empty if the prefix lies on the followed branch.
    pub segments: Vec<Segment>,
}

pub(super) enum Trace {
    Complete(Branch),
    Incomplete(Claim),
    /// It leaves the followed branch below the final length, so it can never be accepted here.
    Dead,
}

impl Branch {
    /// Returns a prefix of the followed branch.
    pub fn from_followed_prefix(length: u32) -> Self {
        Self { common_length: length, length, segments: Vec::new() }
    }

    pub fn get_own_hash(&self, length: u32) -> Option<&Hash> {
        self.segments.iter().find_map(|segment| segment.get_hash(length))
    }

    pub fn count_common_entries(&self, other: &Self) -> u32 {
        let mut length = self.common_length.min(other.common_length);
        if self.common_length == other.common_length {
            let end = self.length.min(other.length);
            let is_shared = |length| self.get_own_hash(length) == other.get_own_hash(length);
            // Equal hashes at one length mean equal hashes at all shorter ones.
            for step in (0..u32::BITS - 1).rev().map(|bit| 1 << bit) {
                if step <= end - length && is_shared(length + step) {
                    length += step;
                }
            }
        }
        length
    }
}

impl ConsensusContext<'_> {
    /// See [`Node::receive_branches`](crate::Node::receive_branches).
    pub fn receive_branches(&mut self, bytes: &[u8]) -> Result<usize, DecodeError> {
        let (segments, invalid_count) = self.verify_segments(bytes)?;
        for segment in segments {
            self.insert_segment(&segment);
            self.evidence.receive_branch_block(&segment, self.replica, self.store);
            let (id, head) = (segment.get_log(), segment.get_head());
            if let Some(fork) = self.consensus.forks.get_mut(&id)
                && segment.get_start().is_multiple_of(BLOCK_LENGTH)
                && fork.segments.iter().all(|held| held.get_head() != head)
            {
                fork.segments.push(segment);
                self.replica.mark_dirty(id);
            }
        }
        Ok(invalid_count)
    }

    pub(super) fn resolve_forks(&mut self, valley: ValleyIndex) {
        let mut foreign_claims = BTreeMap::<_, Vec<_>>::new();
        for (explicit, statement) in
            self.consensus.committees.list_committees()[usize::from(valley)].list_foreign_claims()
        {
            let claim = ForeignClaim { statement: statement.clone(), phase: explicit.phase, claim: explicit.claim };
            foreign_claims.entry(explicit.log).or_default().push(claim);
        }
        let forked = self
            .consensus
            .forks
            .keys()
            .filter(|&&id| self.replica.get_directory().get_valleys().find_valley(id) == Some(valley));
        let logs = self.replica.get_directory().get_valleys().get_valley(valley).logs.iter();
        let off_required_branch = logs.filter(|&&id| {
            !self.list_required_heads(id).is_empty() || self.consensus.decisions.list_claims(id).next().is_some()
        });
        for id in BTreeSet::from_iter(foreign_claims.keys().chain(forked).chain(off_required_branch).copied()) {
            // A busy honest log is listed singly too, and is often merely ahead of the replica.
            let log = self.replica.get_log(id);
            let mut claims = foreign_claims.remove(&id).unwrap_or_default();
            claims.retain(|foreign| log.get_ballot().is_stopped() || foreign.claim.length <= log.get_held());
            let mut fork = self.consensus.forks.remove(&id).unwrap_or_default();
            self.resolve_fork(id, &mut fork, claims);
            if !(fork.segments.is_empty() && fork.requested.is_empty()) {
                self.consensus.forks.insert(id, fork);
            }
        }
        self.compare_dead_claims(valley);
    }

    /// Lists the certified and the sealed heads that the followed branch of log `id` lacks. The node fetches them even
    /// if no member claims them.
    fn list_required_heads(&self, id: ChargerId) -> Vec<Claim> {
        let sealed_heads = self.list_office_heads(id).iter().copied().chain(self.list_closed_log_heads(id));
        sealed_heads
            .filter(|head| !self.replica.holds_claim(id, head))
            .chain(self.replica.find_foreign_certified_claim(id))
            .collect()
    }

    fn resolve_fork(&mut self, id: ChargerId, fork: &mut Fork, claims: Vec<ForeignClaim>) {
        let floor = self.replica.get_log(id).get_floor();
        let (mut used_heads, mut traces) = (HashSet::new(), BTreeMap::new());
        let proven_claims = BTreeSet::from_iter(self.consensus.decisions.list_claims(id));
        let mut required_heads = self.list_required_heads(id);
        required_heads.extend(proven_claims.iter().map(|&(_, claim)| claim));
        let witnessed_claims = fork.witnesses.values().map(|witness| witness.0);
        for claim in claims.iter().map(|foreign| foreign.claim).chain(witnessed_claims).chain(required_heads.clone()) {
            traces.entry(claim).or_insert_with(|| trace_claim(self.replica, id, fork, claim, &mut used_heads));
        }
        self.keep_dead_claims(id, fork, &claims, &traces);
        let own_branches = self.trace_detached_claims(id, fork, &mut used_heads);
        fork.segments.retain(|segment| used_heads.contains(&segment.get_head().value.hash));
        fork.requested.clear();
        let mut backed_branches = BackedBranches::new();
        for ForeignClaim { statement, phase, claim } in &claims {
            match &traces[claim] {
                Trace::Complete(branch) => _ = backed_branches.insert((statement.signer, *phase), vec![branch]),
                &Trace::Incomplete(claim) => {
                    _ = fork.requested.insert((std::cmp::Reverse(*phase), RequestedHead { log: id, claim, floor }))
                }
                Trace::Dead => {}
            }
        }
        for head in &required_heads {
            if let Trace::Incomplete(claim) = traces[head] {
                fork.requested
                    .insert((std::cmp::Reverse(VotePhase::Accepted), RequestedHead { log: id, claim, floor }));
            }
        }
        self.find_double_votes(id, fork, &claims, &traces);
        for (key, claim) in proven_claims {
            if let Trace::Complete(branch) = &traces[&claim] {
                backed_branches.entry(key).or_default().push(branch);
            }
        }
        for (&(member, phase), branches) in &backed_branches {
            let length = branches.iter().map(|branch| branch.common_length).fold(0, u32::max);
            self.consensus.committees.raise_backing(member, phase, id, length, self.replica);
        }
        if let Some(voter) = self.replica.get_voter() {
            backed_branches.retain(|&(member, _), _| member != voter);
            backed_branches.extend(own_branches.iter().map(|(phase, branch)| ((voter, *phase), vec![branch])));
        }
        for trace in traces.values() {
            if let Trace::Complete(branch) = trace
                && self.try_branch(id, fork, branch, &backed_branches)
            {
                return self.replica.mark_dirty(id);
            }
        }
    }

    /// Follows `branch` if it extends the followed one, is certified, is the one in the guard, or passes the accept
    /// rule. Otherwise backs it as far as the other rules allow. Returns whether anything changed.
    fn try_branch(&mut self, id: ChargerId, fork: &mut Fork, branch: &Branch, backed: &BackedBranches) -> bool {
        let log = self.replica.get_log(id);
        let (held, common_length) = (log.get_held(), branch.common_length);
        if common_length == branch.length {
            return false;
        }
        // The two signed heads convict the origin, unless the branch merely extends the followed one.
        branch.segments.iter().for_each(|segment| self.insert_segment(segment));
        if common_length == held {
            return self.replica.get_held_length(id) > held;
        }
        let log = self.replica.get_log(id);
        if common_length < log.get_certified() {
            return false;
        }
        let booking_limit = self.find_booking_limit(id, fork, branch);
        let certified_claim = self.replica.find_foreign_certified_claim(id).filter(|it| it.length <= booking_limit);
        if certified_claim.is_some_and(|claim| branch.get_own_hash(claim.length) == Some(&claim.hash)) {
            return self.switch_to_certified_branch(id, fork, branch);
        }
        if let Some(expected) = log.get_detached_claim(VotePhase::Accepted) {
            let hash = branch
                .get_own_hash(log.get_ballot().get_accepted())
                .filter(|_| common_length < log.get_ballot().get_accepted());
            return hash.is_some_and(|hash| self.identity.compute_fingerprint(hash) == expected)
                && self.switch_branch(id, fork, branch, None);
        }
        let length = self.tally_branch(id, VotePhase::Accepted, fork, branch, backed).min(booking_limit);
        (log.get_ballot().can_switch_branch(common_length, length)
            && self.switch_branch(id, fork, branch, Some(length)))
            || [VotePhase::Voted, VotePhase::Ratified]
                .into_iter()
                .any(|phase| self.back_branch(id, phase, fork, branch, backed))
    }

    /// The ballot keeps its claims on the branch that the node leaves.
    fn switch_to_certified_branch(&mut self, id: ChargerId, fork: &mut Fork, branch: &Branch) -> bool {
        let log = self.replica.get_log(id);
        if branch.common_length < log.get_accepted() {
            tracing::error!(
                log = id.0,
                fork = branch.common_length,
                "a certificate conflicts with the accepted prefix"
            );
            return false;
        }
        let phases = VotePhase::TENTATIVE.into_iter().filter(|&phase| log.get_length(phase) > branch.common_length);
        let fingerprints = phases.map(|phase| {
            Some((phase, self.identity.compute_fingerprint(&self.replica.get_hash(id, log.get_length(phase))?)))
        });
        let Some(fingerprints) = fingerprints.collect::<Option<Vec<_>>>() else { return false };
        BallotEditor::new(self.replica, id).detach_claims(fingerprints);
        self.switch_branch(id, fork, branch, None)
    }

    /// Returns how much of `branch` the node may back on `phase`.
    pub(super) fn tally_branch(
        &self,
        id: ChargerId,
        phase: VotePhase,
        fork: &Fork,
        branch: &Branch,
        backed: &BackedBranches,
    ) -> u32 {
        let Some(committee) = self.consensus.committees.find_committee(id, self.replica) else { return 0 };
        let (log, valleys) = (self.replica.get_log(id), self.replica.get_directory().get_valleys());
        let get_length = |member: ChargerId, phase: VotePhase| {
            let followed = match Some(member) == self.replica.get_voter() {
                true => log.get_length(phase),
                false => committee.get_backed_length(member, phase, id, valleys),
            };
            let others = backed.get(&(member, phase)).into_iter().flatten();
            [others.map(|other| other.count_common_entries(branch)).fold(followed.min(branch.common_length), u32::max)]
        };
        let terms = [self.get_common_terms(id, branch)];
        let [length] =
            committee.get_succession().find_justified_lengths(phase, &terms, &[log.get_confirmed()], get_length);
        // Beyond `limit`, the node accepts only what is final without its accept.
        let limit = match phase {
            _ if log.get_accounts().is_none() => 0,
            VotePhase::Accepted => self.find_accept_limit(id, fork, branch),
            _ => u32::MAX,
        };
        match length <= limit {
            true => length,
            false => length.min(committee.get_succession().find_confirmed_lengths(&terms, get_length)[0].max(limit)),
        }
    }

    /// Returns the state after the first `length` entries of `chain`, which holds `branch`. It ends earlier at an entry
    /// that is pending or invalid, and after a switch entry that the tally did not know.
    pub(super) fn replay_branch(
        &self,
        id: ChargerId,
        branch: &Branch,
        chain: &Chain,
        length: u32,
        visit: impl FnMut(AppliedEntry),
    ) -> LogState {
        let (mut state, switch_count) = (self.replica.find_replay_start(id), self.count_common_switches(id, branch));
        _ = Replayer::new(self.replica).advance_to_new_switch(&mut state, chain, (length, length), switch_count, visit);
        state
    }

    /// Unlike the terms, the count includes a citation of the first plan.
    fn count_common_switches(&self, id: ChargerId, branch: &Branch) -> usize {
        self.replica.get_log(id).list_plan_switches().partition_point(|switch| switch.length <= branch.common_length)
    }

    /// Like [`Self::replay_branch`], in the state in which the node holds the log. Returns `None` if a page is damaged.
    fn build_branch_content(&self, id: ChargerId, branch: &Branch, chain: &Chain, length: u32) -> Option<LogContent> {
        let (start_state, mut notices) = self.replica.read_replay_start(id);
        let mut followed = match self.replica.get_log(id).get_content() {
            LogContent::Applied(_) => {
                let visit = |entry: AppliedEntry| self.replica.collect_notices(&entry, &mut notices);
                let state = self.replay_branch(id, branch, chain, length, visit);
                return Some(LogContent::from_state(state, notices));
            }
            LogContent::Followed(followed) if followed.get_decoder().get_length() <= branch.common_length => {
                followed.clone()
            }
            LogContent::Followed(_) => FollowedLog::from_state(&start_state, notices, self.replica)?,
        };
        followed.rewind_request_scan(branch.common_length);
        let limit = DecodingLimit { end: length, known_switch_count: self.count_common_switches(id, branch) };
        followed.decode_entries(self.replica, chain, limit);
        Some(LogContent::Followed(followed))
    }

    /// Returns the terms of the decoded entries that `branch` shares with the followed one.
    fn get_common_terms(&self, id: ChargerId, branch: &Branch) -> Terms<'_> {
        let terms = self.replica.get_terms(id);
        let switch_count = terms.switches.partition_point(|switch| switch.length <= branch.common_length);
        Terms { switches: &terms.switches[..switch_count], ..terms }
    }

    /// Replays the log along `branch`. With an `acceptable_length`, the switch happens only if entries beyond the fork
    /// are valid, and accepts them; without one, the ballot or a certificate names this branch.
    fn switch_branch(
        &mut self,
        id: ChargerId,
        fork: &mut Fork,
        branch: &Branch,
        acceptable_length: Option<u32>,
    ) -> bool {
        let (chain, dropped) = splice_branch(self.replica, id, branch);
        let content = self.build_branch_content(id, branch, &chain, acceptable_length.unwrap_or(0));
        let passes_fork = |content: &LogContent| content.get_prefix().get_length() > branch.common_length;
        let Some(content) = content.filter(|content| acceptable_length.is_none() || passes_fork(content)) else {
            return false;
        };
        tracing::warn!(
            log = self.replica.get_directory().format_charger(id),
            fork = branch.common_length,
            "switching branch"
        );
        self.replica.replace_branch(chain, content);
        if acceptable_length.is_some() {
            BallotEditor::new(self.replica, id).accept_new_branch(branch.common_length);
        }
        fork.segments.extend(dropped);
        // The next tally runs before the detached claims are traced to the new branch.
        fork.own_common_lengths = fork.own_common_lengths.map(|length| length.min(branch.common_length));
        self.consensus.committees.truncate_backing(id, branch.common_length, self.replica);
        self.store.require_snapshot();
        self.mark_claim_changed(id);
        true
    }
}

/// Traces `claim` back to the followed branch. Adds the heads of the segments on the way to `used_heads`.
pub(super) fn trace_claim(
    replica: &Replica,
    id: ChargerId,
    fork: &Fork,
    claim: Claim,
    used_heads: &mut HashSet<Hash>,
) -> Trace {
    let floor = replica.get_log(id).get_floor();
    let is_known = |claim: &Claim| claim.length <= floor || replica.holds_claim(id, claim);
    let (segments, base) = trace_branch(fork.segments.iter(), claim, is_known);
    used_heads.extend(segments.iter().map(|segment| segment.get_head().value.hash));
    if !replica.holds_claim(id, &base) {
        return if base.length <= floor { Trace::Dead } else { Trace::Incomplete(base) };
    }
    let mut branch = Branch {
        common_length: base.length,
        length: claim.length,
        segments: segments.into_iter().rev().cloned().collect(),
    };
    while branch.common_length < branch.length
        && branch.get_own_hash(branch.common_length + 1).copied() == replica.get_hash(id, branch.common_length + 1)
    {
        branch.common_length += 1;
    }
    if branch.common_length < floor.min(branch.length) { Trace::Dead } else { Trace::Complete(branch) }
}

/// Returns the in-memory part of the followed branch with its end replaced by `branch`, and the segments replaced.
pub(super) fn splice_branch(replica: &Replica, id: ChargerId, branch: &Branch) -> (Chain, Vec<Segment>) {
    let mut chain = replica.get_log(id).get_chain().clone();
    let dropped = branch.segments.first().map_or_else(Vec::new, |first| chain.drain_after(first.get_start()).collect());
    branch.segments.iter().for_each(|segment| chain.insert(segment.clone()));
    (chain, dropped)
}
