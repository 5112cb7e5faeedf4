//! Changing a log's validators. See `journal/changing-validators.md`.
//!
//! A *plan* names new validators. A log adopts it in a *switch entry*, which divides each branch into *terms*: the old
//! validators decide the entries up to and including the switch entry, and the new ones those after it.
//!
//! - Votes count only within their plan's term, and nobody votes in a term until its switch entry is final.
//! - Accepts under an open plan count for all earlier terms too, so a late node needs none of the earlier validators.
//! - A *closed* plan decides nothing alone: a quorum of the newest plan must vote as well. Its validators may therefore
//!   be compromised later without harm to agreement.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::federation::combine_lanes;
use crate::{Federation, NodeIndex, QuorumSet};

/// Later plans have greater numbers.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum PlanId {
    /// The quorum sets that the nodes are configured with.
    #[default]
    Founding,
    Published(u64),
}

/// The entries after the first `length` of a branch are under `plan`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct PlanSwitch {
    pub plan: PlanId,
    pub length: u32,
}

/// The terms of the validated prefix of one branch. A caller that validates a further switch entry must stop there, and
/// apply the rules again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms<'a> {
    pub first_plan: PlanId,
    /// Ascending in `plan`.
    pub switches: &'a [PlanSwitch],
}

impl Terms<'_> {
    /// Lists each plan with the sequence numbers that it decides.
    pub fn list_terms(self) -> impl Iterator<Item = (PlanId, Range<u32>)> {
        let starts = [PlanSwitch { plan: self.first_plan, length: 0 }].into_iter().chain(self.switches.iter().copied());
        let ends = self.switches.iter().map(|switch| switch.length).chain([u32::MAX]);
        starts.zip(ends).map(|(start, end)| (start.plan, start.length..end))
    }

    /// Returns the term of the entry at `sequence`.
    pub fn find_term(self, sequence: u32) -> (PlanId, Range<u32>) {
        self.list_terms().take_while(|(_, range)| range.start <= sequence).last().expect("the first term starts at 0")
    }

    pub fn get_last_plan(self) -> PlanId {
        self.switches.last().map_or(self.first_plan, |switch| switch.plan)
    }

    /// Returns how much of `length` the votes under `plan` decide.
    fn limit_votes(self, plan: PlanId, length: u32) -> u32 {
        let term = self.list_terms().find(|(other, range)| *other == plan && range.start < length);
        term.map_or(0, |(_, range)| length.min(range.end))
    }

    /// Returns how much of `length` the accepts under `plan` decide.
    fn limit_accepts(self, plan: PlanId, length: u32) -> u32 {
        self.list_terms().find(|(other, _)| *other > plan).map_or(length, |(_, range)| length.min(range.start))
    }
}

/// One node's view of the validators of one plan.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct PlanFederation {
    pub plan: PlanId,
    pub is_open: bool,
    pub federation: Federation,
}

/// The plans that one node follows for the logs of one valley. An entry under any other plan gets no vote, and becomes
/// final only through a later plan. The `get_*` arguments are those of [`Federation`], and `terms` is indexed by lane.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Succession {
    plans: Vec<PlanFederation>,
}

impl Succession {
    /// `plans` is in ascending order, and ends with an open one.
    pub fn new(plans: Vec<PlanFederation>) -> Self {
        assert!(plans.last().is_some_and(|newest| newest.is_open), "the newest plan is open");
        Self { plans }
    }

    pub fn list_plans(&self) -> &[PlanFederation] {
        &self.plans
    }

    pub fn list_federations(&self) -> impl Iterator<Item = &Federation> + Clone {
        self.plans.iter().map(|plan| &plan.federation)
    }

    pub fn list_federations_mut(&mut self) -> impl Iterator<Item = (PlanId, &mut Federation)> {
        self.plans.iter_mut().map(|plan| (plan.plan, &mut plan.federation))
    }

    pub fn find_plan(&self, plan: PlanId) -> Option<&PlanFederation> {
        self.plans.iter().find(|other| other.plan == plan)
    }

    pub fn get_newest(&self) -> &PlanFederation {
        &self.plans[self.plans.len() - 1]
    }

    /// Returns the greatest length that the node may vote for, once `final_length` entries are final at it.
    pub fn find_vote_limit(&self, terms: Terms, final_length: u32) -> u32 {
        let (plan, range) = terms.find_term(final_length);
        // An origin that stayed under a closed plan would keep its validators publishing statements.
        let ends_closed = self.find_plan(terms.get_last_plan()).is_some_and(|last| !last.is_open);
        if self.find_plan(plan).is_none() || ends_closed { 0 } else { range.end }
    }

    /// Returns the lengths that a blocking set has accepted, under a closed plan too. An honest node has checked the
    /// authorizations of those entries.
    pub fn find_blocking_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_accepted: impl Fn(NodeIndex) -> [u32; N],
    ) -> [u32; N] {
        self.find_greatest_lengths(|PlanFederation { plan, federation, .. }| {
            let lengths = federation.get_own_set().find_blocking_lengths(&get_accepted);
            std::array::from_fn(|lane| terms[lane].limit_accepts(*plan, lengths[lane]))
        })
    }

    /// The accept rule. Under one plan it is [`Federation::find_acceptable_lengths`].
    pub fn find_acceptable_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_voted: impl Fn(NodeIndex) -> [u32; N],
        get_accepted: impl Fn(NodeIndex) -> [u32; N],
    ) -> [u32; N] {
        let get_backed = |node| combine_lanes(get_voted(node), get_accepted(node), u32::max);
        self.find_greatest_lengths(|PlanFederation { plan, is_open, federation }| {
            let quorum_lengths = federation.find_quorum_lengths(get_backed);
            if *is_open {
                let by_votes = combine_lanes(quorum_lengths, federation.find_fast_lengths(get_backed), u32::max);
                limit_lengths(terms, *plan, by_votes, federation.get_own_set().find_blocking_lengths(&get_accepted))
            } else {
                let newest_lengths = self.get_newest().federation.find_quorum_lengths(get_backed);
                limit_lengths(terms, *plan, combine_lanes(quorum_lengths, newest_lengths, u32::min), [0; N])
            }
        })
    }

    /// The finality rule. Under one plan it is [`Federation::find_final_lengths`].
    pub fn find_final_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_voted: impl Fn(NodeIndex) -> [u32; N],
        get_accepted: impl Fn(NodeIndex) -> [u32; N],
    ) -> [u32; N] {
        let get_backed = |node| combine_lanes(get_voted(node), get_accepted(node), u32::max);
        self.find_greatest_lengths(|PlanFederation { plan, is_open, federation }| match is_open {
            true => limit_lengths(
                terms,
                *plan,
                federation.find_fast_lengths(get_backed),
                federation.find_quorum_lengths(&get_accepted),
            ),
            false => [0; N],
        })
    }

    /// Bounds what can still become final on a log that is under `current_plan`, from the last claims of nodes that
    /// have stopped voting for it. `get_value` is 0 for a node that has not stopped, and `get_cited_plans` has the
    /// plans that a node's claims switch to.
    ///
    /// Returns the greatest value that a quorum of `current_plan` reaches, where a node counts for no more than the
    /// result for each later plan that it cites: handing a log over does not stop it.
    pub fn find_stopped_value(
        &self,
        current_plan: PlanId,
        get_value: impl Fn(NodeIndex) -> u32,
        get_cited_plans: impl Fn(NodeIndex) -> BTreeSet<PlanId>,
    ) -> u32 {
        let mut values = BTreeMap::new();
        for PlanFederation { plan, federation, .. } in
            self.plans.iter().rev().filter(|other| other.plan >= current_plan)
        {
            let [value] = federation.find_quorum_lengths(|node| {
                let later_plans = get_cited_plans(node).into_iter().filter(|cited| cited > plan);
                [later_plans.map(|cited| values.get(&cited).copied().unwrap_or(0)).fold(get_value(node), u32::min)]
            });
            values.insert(*plan, value);
        }
        values.get(&current_plan).copied().unwrap_or(0)
    }

    fn find_greatest_lengths<const N: usize>(&self, find_lengths: impl Fn(&PlanFederation) -> [u32; N]) -> [u32; N] {
        self.plans.iter().map(find_lengths).fold([0; N], |left, right| combine_lanes(left, right, u32::max))
    }
}

/// Returns how much a tally of votes or one of accepts, both under `plan`, decides.
fn limit_lengths<const N: usize>(
    terms: &[Terms; N],
    plan: PlanId,
    by_votes: [u32; N],
    by_accepts: [u32; N],
) -> [u32; N] {
    std::array::from_fn(|lane| {
        terms[lane].limit_votes(plan, by_votes[lane]).max(terms[lane].limit_accepts(plan, by_accepts[lane]))
    })
}

impl QuorumSet {
    /// Replaces this set, or each inner set, for which `is_replaced` holds. Returns `None` if there is none. An owner's
    /// further requirements thus carry over from plan to plan.
    pub fn replace_sets(&self, is_replaced: &impl Fn(&Self) -> bool, replacement: &Self) -> Option<Self> {
        if is_replaced(self) {
            return Some(replacement.clone());
        }
        let mut result = None;
        for (index, inner) in self.inner_sets.iter().enumerate() {
            if let Some(replaced) = inner.replace_sets(is_replaced, replacement) {
                result.get_or_insert_with(|| self.clone()).inner_sets[index] = replaced;
            }
        }
        result
    }
}
