//! The office's start of log 0, its replacement of the credit there, and its seal of that log.

use std::collections::BTreeSet;

use cowbridge_fba::{NodeIndex, PlanId, Succession, VotePhase};

use super::state::Position;
use super::{Defect, RegionModel, Rule, State};
use crate::model::Head;
use crate::model::head::HeadSet;

/// The last claims that the office holds on one log.
#[derive(Clone, Copy)]
pub(super) struct OfficeView<'a> {
    pub model: &'a RegionModel,
    pub state: &'a State,
    pub log: usize,
    pub succession: &'a Succession,
    /// Whether the Byzantine nodes claim to have backed nothing, instead of being silent.
    pub is_adversarial: bool,
}

impl OfficeView<'_> {
    fn get_first_plan(self) -> PlanId {
        self.model.get_first_plan(self.state, self.log)
    }

    pub fn is_first_plan_open(self) -> bool {
        self.succession.find_plan(self.get_first_plan()).is_none_or(|plan| plan.is_open)
    }

    fn list_bounds(self, node: NodeIndex) -> impl Iterator<Item = Head> {
        let position = self.state.logs[self.log].get(node.to_index()).into_iter();
        position.flat_map(|position| {
            [VotePhase::Echoed, VotePhase::Ratified, VotePhase::Accepted].map(|phase| position.get_claim(phase))
        })
    }

    /// Returns 1 if `node` has made its last claims, by `is_last`, and none of them contains `head`.
    fn get_value(self, node: NodeIndex, head: Head, is_last: fn(&Position) -> bool) -> u32 {
        let has_last_claims = match self.state.logs[self.log].get(node.to_index()) {
            Some(position) => is_last(position) && position.is_lost == [false; _],
            None => self.is_adversarial && self.model.is_byzantine(self.state, node),
        };
        u32::from(has_last_claims && !self.list_bounds(node).any(|claim| head.is_prefix_of(claim)))
    }

    /// Returns whether the claims for which `is_last` holds show that the validators cannot decide `head`.
    pub fn excludes_head(self, head: Head, is_last: fn(&Position) -> bool) -> bool {
        let get_cited_plans = |node| {
            let claims = self.list_bounds(node).filter(|_| !self.model.has_defect(Defect::IgnoredHandover));
            let switches = claims.flat_map(|claim| self.model.cooperative.logs[self.log].list_switches(claim));
            BTreeSet::from_iter(switches.map(|switch| switch.plan))
        };
        self.model.meets_threshold(Rule::Replace, |omitted_claim| {
            let is_omitted = |node| omitted_claim.is_some_and(|(omitted_node, _)| omitted_node == node);
            let get_value = |node| self.get_value(node, head, is_last).max(is_omitted(node).into());
            self.succession.find_stopped_value(self.get_first_plan(), get_value, get_cited_plans) > 0
        })
    }

    fn can_replace(self, head: Head) -> bool {
        if self.is_first_plan_open() {
            return self.excludes_head(head, |position| position.is_stopped);
        }
        let get_value = |node| self.get_value(node, head, |position| position.is_sealed);
        self.state.seal.is_some_and(|heads| heads.iter().all(|sealed| sealed != head))
            && (self.model.has_defect(Defect::UnacknowledgedSeal)
                || self.succession.find_sealed_value(self.get_first_plan(), get_value) > 0)
    }

    fn draft_seal(self) -> Option<HeadSet> {
        let is_excluded = |head| self.excludes_head(head, |position| position.is_stopped);
        let spends_replaced_credit =
            |head| self.state.replacement.is_some_and(|(replaced, _)| replaced.is_prefix_of(head));
        if self.state.seal.is_some() || self.is_first_plan_open() || !is_excluded(Head::UNSIGNED) {
            return None;
        }
        let mut seal = HeadSet::ONLY_EMPTY;
        let heads = self.model.cooperative.logs[0].heads.iter().copied();
        heads
            .filter(|&head| !is_excluded(head) && !spends_replaced_credit(head))
            .for_each(|head| seal.insert_prefixes(head));
        Some(seal)
    }
}

impl RegionModel {
    /// Lists the states after the office has started log 0.
    pub(super) fn list_start_states(&self, state: &State, is_adversarial: bool) -> impl Iterator<Item = State> {
        let may_start = state.start_plans.is_empty() || (is_adversarial && self.has_defect(Defect::RepeatedStart));
        let plans =
            self.cooperative.start_plans.iter().filter(move |plan| may_start && !state.start_plans.contains(plan));
        plans.map(|&plan| state.with_change(|state| _ = state.start_plans.insert(plan)))
    }

    /// Lists the states after the office has signed a seal or, if `is_adversarial`, a replacement grant.
    pub(super) fn list_office_states(&self, state: &State, is_adversarial: bool) -> Vec<State> {
        let (mut states, records) = (Vec::new(), &self.cooperative.records);
        let successions = records.iter().zip(&self.successions[0][self.cooperative.honest_count]);
        for (records, succession) in successions.skip(if is_adversarial { 0 } else { records.len() - 1 }) {
            if !self.cooperative.has_replacements || records.first_open_plan < state.office_first_open_plan {
                continue;
            }
            let view = OfficeView { model: self, state, log: 0, succession, is_adversarial };
            let signing_state = || state.with_change(|state| state.office_first_open_plan = records.first_open_plan);
            states.extend(view.draft_seal().map(|seal| State { seal: Some(seal), ..signing_state() }));
            for &head in self.cooperative.logs[0].heads.iter().filter(|_| is_adversarial && state.replacement.is_none())
            {
                let replacement = Some((head, records.first_open_plan));
                states.extend(view.can_replace(head).then(|| State { replacement, ..signing_state() }));
            }
        }
        states
    }
}
