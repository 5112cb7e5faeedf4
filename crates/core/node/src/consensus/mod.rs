//! Federated voting, with one committee per origin valley.

mod agreement;
mod awaited_votes;
mod committee;
mod committees;
mod counted_signatures;
mod coverage;
mod dead_claims;
mod decision_proofs;
mod detached_claims;
mod double_vote;
mod fork;
mod ingest;
mod last_votes;
mod length_table;
mod member;
mod members;
mod plan_status;
mod precheck;
mod proof_tally;
mod seals;
mod stall;
mod statements;
mod validators;
mod valley_votes;
mod verification;
mod witnesses;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cowbridge_fba::{QuorumPolicy, Succession};
use cowbridge_protocol::{ChargerId, Scope, Segment, ValleyIndex, VotePhase};
use cowbridge_storage::StorageError;
use cowbridge_sync::{RequestedHead, Salt, StatementCache, StatementPosition};

use self::awaited_votes::AwaitedVotes;
pub(crate) use self::committee::Committee;
use self::committees::Committees;
pub(crate) use self::counted_signatures::COUNTED_SIGNATURES_FILE;
use self::counted_signatures::CountedSignatures;
use self::decision_proofs::Decisions;
pub(crate) use self::double_vote::build_followed_path;
use self::fork::Fork;
pub use self::last_votes::LastClaims;
pub use self::plan_status::PlanStatus;
use self::stall::StallCheckpoint;
pub use self::valley_votes::ValleyVotes;
use crate::evidence::EvidenceStore;
use crate::store::Store;
use crate::{Identity, Replica};

/// How far a log may run ahead of what has been checked or claimed as accepted. It bounds what a Byzantine node can
/// make a node store behind an entry that stays pending.
const MAX_UNCHECKED_ENTRY_COUNT: u32 = 4_096;

pub(crate) struct Consensus {
    committees: Committees,
    forks: BTreeMap<ChargerId, Fork>,
    stall_checkpoint: StallCheckpoint,
    awaited_votes: AwaitedVotes,
    counted_signatures: CountedSignatures,
    decisions: Decisions,
    /// Per scope: what this node claims has changed since its last statement.
    is_statement_stale: [bool; 2],
    /// Per scope: when this process last signed a statement.
    statement_times: [Option<i64>; 2],
    /// Per scope: the logs on which that statement claims nothing, because the hash of a claim was unavailable.
    withheld_logs: [Vec<ChargerId>; 2],
    /// See [`Node::set_max_covered_log_count`](crate::Node::set_max_covered_log_count).
    pub max_covered_log_count: usize,
}

/// Borrows the parts that one input or one run of the voting rules can change.
pub(crate) struct ConsensusContext<'a> {
    pub identity: &'a Identity,
    pub replica: &'a mut Replica,
    pub store: &'a mut Store,
    pub evidence: &'a mut EvidenceStore,
    pub consensus: &'a mut Consensus,
}

impl Consensus {
    pub fn open(policy: QuorumPolicy, replica: &mut Replica) -> Result<Self, StorageError> {
        let stall_checkpoint = StallCheckpoint::load(replica.get_data_disk())?;
        let mut committees = Committees::new(policy, stall_checkpoint.is_stalled());
        committees.update_roster(replica);
        Ok(Self {
            committees,
            forks: BTreeMap::new(),
            stall_checkpoint,
            awaited_votes: AwaitedVotes::load(replica.get_data_disk())?,
            counted_signatures: CountedSignatures::load(replica)?,
            decisions: Decisions::default(),
            is_statement_stale: [true; 2],
            statement_times: [None; 2],
            withheld_logs: Default::default(),
            max_covered_log_count: coverage::DEFAULT_MAX_COVERED_LOG_COUNT,
        })
    }

    /// It must follow every change of the directory.
    pub fn update_roster(&mut self, replica: &mut Replica) {
        self.committees.update_roster(replica);
    }

    pub fn get_policy(&self) -> &QuorumPolicy {
        self.committees.get_policy()
    }

    pub fn get_statements(&self) -> &StatementCache {
        self.committees.get_statements()
    }

    pub fn list_committees(&self) -> &[Committee] {
        self.committees.list_committees()
    }

    /// Returns `None` for a log whose enrolment has not arrived.
    pub fn find_committee(&self, log: ChargerId, replica: &Replica) -> Option<&Committee> {
        self.committees.find_committee(log, replica)
    }

    pub fn find_succession(&self, log: ChargerId, replica: &Replica) -> Option<&Succession> {
        Some(self.find_committee(log, replica)?.get_succession())
    }

    /// Returns the held blocks of `log` that are not on the followed branch.
    pub fn list_fork_segments(&self, log: ChargerId) -> &[Segment] {
        self.forks.get(&log).map_or(&[], |fork| &fork.segments)
    }

    /// Lists the claimed heads that cannot be traced yet: accepted ones first, and otherwise rotated by `salt`.
    pub fn list_requested_heads(&self, salt: &Salt) -> impl Iterator<Item = RequestedHead> {
        let mut heads = Vec::from_iter(self.forks.values().flat_map(|fork| &fork.requested).copied());
        let rotation = salt.select_index(heads.len());
        heads.rotate_left(rotation);
        heads.sort_by_key(|&(phase, _): &(Reverse<VotePhase>, _)| phase);
        heads.into_iter().map(|(_, head)| head)
    }

    pub fn request_statements(&mut self, replica: &Replica, time: i64) {
        // Entries are worth more to a node that lags than hundreds of statements.
        let defers_non_core = self.stall_checkpoint.is_stalled() && replica.count_lag_entries() > 0;
        self.committees.request_statements(replica, defers_non_core, time);
    }

    pub fn summarize_statements(&mut self, replica: &Replica, time: i64, salt: &Salt) -> Vec<StatementPosition> {
        self.committees.summarize_statements(replica, time, salt)
    }

    /// Adopts the interest in a phone's summary.
    pub fn merge_interest(&mut self, positions: &[StatementPosition], replica: &mut Replica, time: i64) {
        self.committees.merge_interest(positions, replica, time);
    }

    /// Returns whether the node validates any valley by its own quorum sets.
    pub fn is_validator(&self) -> bool {
        self.committees.is_validator()
    }

    /// Returns whether some charger requests this node's statements of `scope`.
    pub fn is_publishing(&self, scope: Scope, replica: &Replica, store: &Store) -> bool {
        !store.is_halted()
            && replica.get_voter().is_some_and(|id| self.committees.get_statements().is_requested(id, scope))
    }

    /// Lists the logs whose claims the node's latest statements withhold.
    pub fn list_withheld_logs(&self) -> Vec<ChargerId> {
        self.withheld_logs.concat()
    }

    /// Returns whether some charger requests the statements of this node that cover `valley`.
    pub fn is_publishing_on(&self, valley: ValleyIndex, replica: &Replica, store: &Store) -> bool {
        let scope = self.list_committees().get(usize::from(valley)).map(|it| self.committees.get_own_scope(it));
        scope.is_some_and(|scope| self.is_publishing(scope, replica, store))
    }

    /// Returns whether the members of `committee` depend on the votes of this node, or have stalled without them, although
    /// its own sets do not name it.
    fn is_vote_required(&self, committee: &Committee, replica: &Replica) -> bool {
        let logs = &replica.get_directory().get_valleys().get_valley(committee.get_valley()).logs;
        committee.is_needed_by_members() || self.awaited_votes.has_stalled_log(logs)
    }

    /// Returns whether the plans of `valley` need the votes of this node, so that it must apply the valley. No request
    /// for its statements adds a valley for which no plan has named it.
    pub fn is_voting_on(&self, valley: ValleyIndex, replica: &Replica, store: &Store) -> bool {
        let Some(committee) = self.list_committees().get(usize::from(valley)) else { return false };
        let logs = &replica.get_directory().get_valleys().get_valley(valley).logs;
        committee.is_validator()
            || self.is_vote_required(committee, replica)
            || (committee.get_validators().has_been_validator()
                && self.is_publishing(Scope::Primary, replica, store)
                && logs.iter().any(|&id| committee.has_duty(id)))
    }

    /// Returns whether the node takes no more entries of this log for now.
    pub fn is_log_closed(&self, id: ChargerId, replica: &Replica, evidence: &EvidenceStore) -> bool {
        let log = replica.get_log(id);
        let needed_length = log.get_blocking_set_length().max(log.get_ballot().get_backed());
        if log.get_held() >= needed_length.max(log.get_content().get_prefix().get_length()) + MAX_UNCHECKED_ENTRY_COUNT
        {
            return true;
        }
        // Of a convicted log only what some member has backed can still become final, or be under a digest.
        log.get_ballot().is_stopped()
            && evidence.is_convicted(id)
            && Some(id) != replica.get_own_log()
            && log.get_held() >= needed_length
            // The validators of a dropped plan may have backed more.
            && !validators::has_dropped_plan(id, self.find_succession(id, replica), replica)
            && self.committees.find_committee(id, replica).is_none_or(|it| it.find_greatest_claim(id) <= log.get_held())
    }
}
