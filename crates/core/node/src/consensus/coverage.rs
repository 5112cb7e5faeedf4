//! The valleys that a node's statement covers.
//!
//! Any phone can request a statement, so a request decides only whether the node signs one, and never which valleys it
//! applies. Of a valley that it does not apply, it claims the accepts of what is final without them. See
//! `journal/decisions/agreement/requested-statements.md`.

use cowbridge_protocol::Scope;

use super::{Committee, ConsensusContext};
use crate::ValleyState;

/// Relays give a statement of many more logs no room in a window.
pub(super) const DEFAULT_MAX_COVERED_LOG_COUNT: usize = 2_560;

/// The valleys of one scope.
pub(super) struct Coverage<'a> {
    /// Every statement covers these.
    fixed: Vec<&'a Committee>,
    /// A statement covers a range of these.
    rotating: Vec<&'a Committee>,
    /// The logs that `fixed` leaves to that range. It has at least one valley.
    free_log_count: usize,
    /// Whether no range has all of `rotating`.
    pub is_partial: bool,
    /// Whether a valley cannot finalize without the votes in these statements.
    pub has_required_vote: bool,
}

impl ConsensusContext<'_> {
    fn count_valley_logs(&self, committee: &Committee) -> usize {
        self.replica.get_directory().get_valleys().get_valley(committee.get_valley()).logs.len()
    }

    pub(super) fn compute_coverage(&self, scope: Scope) -> Coverage<'_> {
        let committees = &self.consensus.committees;
        let is_fixed = |committee: &&Committee| {
            let valley = committee.get_valley();
            committee.get_validators().has_been_validator()
                || (self.replica.get_valley_target(valley) == ValleyState::Applied && self.replica.is_near(valley))
                || self.consensus.is_vote_required(committee, self.replica)
        };
        let covered = committees.list_committees().iter().filter(|it| committees.get_own_scope(it) == scope);
        let (fixed, rotating) = covered.partition::<Vec<_>, _>(is_fixed);
        let count_logs = |committees: &[&Committee]| committees.iter().map(|it| self.count_valley_logs(it)).sum();
        let free_log_count = self.consensus.max_covered_log_count.saturating_sub(count_logs(&fixed));
        let is_partial = rotating.len() > 1 && count_logs(&rotating) > free_log_count;
        let has_required_vote = fixed.iter().any(|it| self.consensus.is_vote_required(it, self.replica));
        Coverage { fixed, rotating, free_log_count, is_partial, has_required_vote }
    }

    /// Returns the committees that the statement of `scope` with `counter` covers, in ascending order. The range is
    /// random, because a receiver gets only some of the statements.
    pub(super) fn select_covered_committees(&self, scope: Scope, counter: u32) -> Vec<&Committee> {
        let Coverage { mut fixed, mut rotating, free_log_count, is_partial, .. } = self.compute_coverage(scope);
        if is_partial {
            let draw = u32::from_le_bytes(self.identity.secret_key.derive("statement valleys", &counter));
            let (first_index, mut log_count) = (draw as usize % rotating.len(), 0);
            rotating.rotate_left(first_index);
            let fits = |committee: &&&Committee| {
                log_count += self.count_valley_logs(committee);
                log_count <= free_log_count
            };
            rotating.truncate(rotating.iter().take_while(fits).count().max(1));
        }
        fixed.append(&mut rotating);
        fixed.sort_by_key(|committee| committee.get_valley());
        fixed
    }
}
