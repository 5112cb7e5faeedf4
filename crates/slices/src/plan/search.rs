//! Local search for the members of one flat set. See `journal/regional-plan.md`.

use std::collections::BTreeSet;

use cowbridge_fba::NodeIndex;
use rayon::prelude::*;

use super::latency_model::{LatencyModel, Session, Thresholds};
use super::shape::Shape;

/// Members that one round of swaps tries to replace, and the replacements that it tries for each.
const SWAPPED_MEMBER_COUNT: usize = 16;
const REPLACEMENT_COUNT: usize = 3;
/// Valleys with free capacity that a member of another valley may move to. This bounds the time on large rosters.
const DESTINATION_COUNT: usize = 6;
const MAX_MOVE_ROUND_COUNT: usize = 3;

pub(super) struct Search<'a> {
    model: &'a LatencyModel<'a>,
    shape: &'a Shape<'a>,
    sessions: Vec<Session>,
    /// Those whose votes reach the observers earliest come first.
    candidates: Vec<NodeIndex>,
    members: Vec<NodeIndex>,
}

impl<'a> Search<'a> {
    /// Starts from the greedy choice. `shape` has been fitted to `candidates`.
    pub fn new(model: &'a LatencyModel, shape: &'a Shape, sessions: Vec<Session>, candidates: &[NodeIndex]) -> Self {
        let mut candidates = candidates.to_vec();
        candidates.sort_by_cached_key(|&candidate| model.sum_vote_delays(&sessions, candidate));
        Self { model, shape, sessions, members: shape.select_members(&candidates), candidates }
    }

    pub fn get_members(&self) -> &[NodeIndex] {
        &self.members
    }

    /// Moves all or half of one valley's members to other valleys at once. A fast quorum waits for nearly every member,
    /// so single swaps gain nothing until a slow valley has lost almost all of its members.
    pub fn move_between_valleys(&mut self) {
        let shape = self.shape;
        for _ in 0..MAX_MOVE_ROUND_COUNT {
            let mut has_improved = false;
            for source in BTreeSet::from_iter(self.members.iter().map(|&member| shape.get_valley(member))) {
                has_improved |= self.adopt_best(self.list_moves(source), &|_| 0.0);
            }
            if !has_improved {
                return;
            }
        }
    }

    fn list_moves(&self, source: u32) -> Vec<Vec<NodeIndex>> {
        let is_in = |valley| move |charger: &NodeIndex| self.shape.get_valley(*charger) == valley;
        let (members, mut others): (Vec<NodeIndex>, Vec<_>) =
            self.candidates.iter().partition(|id| self.members.contains(id));
        let (moved, kept): (Vec<_>, Vec<_>) = members.into_iter().partition(is_in(source));
        others.retain(|charger| !is_in(source)(charger));
        let mut seen = BTreeSet::new();
        let has_capacity = |valley| kept.iter().copied().filter(is_in(valley)).count() < self.shape.members_per_valley;
        let valleys = others.iter().map(|&charger| self.shape.get_valley(charger));
        let mut moves = Vec::new();
        for destination in valleys.filter(|&valley| seen.insert(valley) && has_capacity(valley)).take(DESTINATION_COUNT)
        {
            for remaining_count in BTreeSet::from([0, moved.len() / 2]) {
                let replacements = others.iter().copied().filter(is_in(destination)).chain(others.iter().copied());
                moves.push(self.shape.fill_members([&kept, &moved[..remaining_count]].concat(), replacements));
            }
        }
        moves
    }

    /// Tries to replace the members that quorums wait for most. `get_penalty_hours` adds a cost per member.
    pub fn swap_members(&mut self, get_penalty_hours: &(impl Fn(NodeIndex) -> f64 + Sync)) {
        let thresholds = self.shape.compute_thresholds();
        // Without a member and with thresholds one lower, a set behaves as if that member answered at once.
        let lowered = Thresholds { quorum: (thresholds.quorum - 1).max(1), fast: (thresholds.fast - 1).max(1) };
        let remove =
            |members: &[NodeIndex], removed| Vec::from_iter(members.iter().copied().filter(|&id| id != removed));
        let member_valleys = BTreeSet::from_iter(self.members.iter().map(|&member| self.shape.get_valley(member)));
        let is_near = |&(rank, charger): &(usize, NodeIndex)| {
            rank < 2 * self.members.len() || member_valleys.contains(&self.shape.get_valley(charger))
        };
        let near = self.candidates.iter().copied().enumerate().filter(is_near).map(|(_, charger)| charger);
        let others = Vec::from_iter(near.filter(|charger| !self.members.contains(charger)));
        if others.is_empty() || self.members.len() == 1 {
            return;
        }
        let estimate =
            |members: Vec<NodeIndex>, thresholds| self.model.estimate_hours(&self.sessions, &members, thresholds);
        let additions = sort_by_hours(others, |&added| estimate([&self.members[..], &[added]].concat(), thresholds));
        let removals =
            sort_by_hours(self.members.clone(), |&removed| estimate(remove(&self.members, removed), lowered));
        for removed in removals.into_iter().take(SWAPPED_MEMBER_COUNT) {
            let kept = remove(&self.members, removed);
            let swaps = additions.iter().map(|&added| self.shape.fill_members(kept.clone(), [added]));
            let swaps = swaps.filter(|members| members.len() > kept.len()).take(REPLACEMENT_COUNT).collect();
            self.adopt_best(swaps, get_penalty_hours);
        }
    }

    /// Adopts the best complete one of `options` if it beats the current members. Returns whether it does.
    fn adopt_best(
        &mut self,
        mut options: Vec<Vec<NodeIndex>>,
        get_penalty_hours: &(impl Fn(NodeIndex) -> f64 + Sync),
    ) -> bool {
        options.retain(|members| members.len() == self.members.len());
        options.insert(0, self.members.clone());
        let estimate = |members: &Vec<NodeIndex>| {
            self.model.estimate_hours(&self.sessions, members, self.shape.compute_thresholds())
                + members.iter().map(|&member| get_penalty_hours(member)).sum::<f64>()
        };
        let best_members = sort_by_hours(options, estimate).swap_remove(0);
        std::mem::replace(&mut self.members, best_members) != self.members
    }
}

/// The sort is stable, so the result does not depend on the thread count.
fn sort_by_hours<T: Send>(items: Vec<T>, estimate_hours: impl Fn(&T) -> f64 + Sync) -> Vec<T> {
    let mut scored: Vec<(f64, T)> = items.into_par_iter().map(|item| (estimate_hours(&item), item)).collect();
    scored.sort_by(|left, right| left.0.total_cmp(&right.0));
    scored.into_iter().map(|(_, item)| item).collect()
}
