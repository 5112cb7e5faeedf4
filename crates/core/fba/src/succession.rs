//! Changing a log's validators. See `journal/decisions/validators/changing-validators.md`.
//!
//! A *plan* names new validators. A log adopts it in a *switch entry*, which divides each branch into *terms*: the old
//! validators decide the entries up to and including the switch entry, and the new ones those after it.
//!
//! - Votes count only within their plan's term, and nobody backs an entry until the switch entry before it is final.
//! - Accepts under an open plan count for all earlier terms too, so a late node needs none of the earlier validators.
//! - A *closed* plan only proposes. Its validators go on voting, but nobody accepts on their word. The plan that closed
//!   it runs federated voting once more, in which a node *ratifies* what the old validators have decided. So whatever
//!   became final under the old plan becomes final everywhere, and its later compromise cannot harm agreement.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::federation::{Tally, combine_lanes, include_accepts};
use crate::{Federation, NodeIndex, QuorumSet, VotePhase};

/// Later plans have greater numbers.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum PlanId {
    /// The quorum sets that the nodes are configured with.
    #[default]
    Founding,
    Published(u64),
}

impl PlanId {
    /// The first plan of a log that has none yet. Nobody follows it, and no other plan decides entries under it.
    pub const PENDING: Self = Self::Published(u64::MAX);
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
    pub fn limit_accepts(self, plan: PlanId, length: u32) -> u32 {
        self.list_terms().find(|(other, _)| *other > plan).map_or(length, |(_, range)| length.min(range.start))
    }
}

/// One node's view of the validators of one plan.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct PlanFederation {
    pub plan: PlanId,
    pub is_open: bool,
    /// Whether this plan has closed the earlier ones. Nodes differ in the closures that they know, so an entry needs
    /// the ratification of every such plan after its own. At most one of them is open.
    pub is_ratifier: bool,
    pub federation: Federation,
}

/// The plans that one node follows for the logs of one valley. An entry under any other plan gets no vote, and becomes
/// final only through a later plan. The `get_*` arguments are those of [`Federation`], and `terms` is indexed by lane.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Succession {
    plans: Vec<PlanFederation>,
}

impl Succession {
    /// `plans` is in ascending order. The closed ones come first, and at least one is open.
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

    /// Returns the greatest length that the node may back in a tentative phase, once `final_length` entries are final
    /// at it.
    pub fn find_vote_limit(&self, terms: Terms, final_length: u32) -> u32 {
        let (plan, range) = terms.find_term(final_length);
        self.find_plan(plan).map_or(0, |_| range.end)
    }

    /// Returns whether any plan has a rule for `phase`.
    pub fn uses_phase(&self, phase: VotePhase) -> bool {
        match phase {
            VotePhase::Echoed | VotePhase::Accepted => true,
            VotePhase::Voted => self.list_federations().any(|federation| federation.get_echo_rule().is_some()),
            VotePhase::Ratified => !self.plans[0].is_open,
        }
    }

    /// Returns the lengths that a blocking set has accepted, under a closed plan too. An honest node has checked the
    /// authorizations of those entries.
    pub fn find_blocking_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_accepted: impl Fn(NodeIndex) -> [u32; N],
    ) -> [u32; N] {
        find_greatest_lengths(&self.plans, terms, |federation| Tally {
            by_votes: [0; N],
            by_accepts: federation.find_blocking_lengths(&get_accepted),
        })
    }

    /// Returns how far the node may back each log on `phase`, once it has validated those entries.
    pub fn find_justified_lengths<const N: usize>(
        &self,
        phase: VotePhase,
        terms: &[Terms; N],
        final_lengths: &[u32; N],
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        let lengths = match phase {
            VotePhase::Accepted => return self.find_acceptable_lengths(terms, &get_lengths),
            VotePhase::Echoed => [u32::MAX; N],
            VotePhase::Voted => find_greatest_lengths(&self.plans, terms, |federation| Tally {
                by_votes: federation.find_vote_lengths(&get_lengths),
                by_accepts: [0; N],
            }),
            VotePhase::Ratified => find_greatest_lengths(self.split_plans().0, terms, |federation| {
                federation.tally_decisions(&get_lengths)
            }),
        };
        std::array::from_fn(|lane| lengths[lane].min(self.find_vote_limit(terms[lane], final_lengths[lane])))
    }

    /// Returns what the validators of any plan have decided. A node ratifies that once the plan is closed.
    pub fn find_decided_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        find_greatest_lengths(&self.plans, terms, |federation| federation.tally_decisions(&get_lengths))
    }

    /// The accept rule: that of an open plan, or the ratification of an entry under a closed one.
    fn find_acceptable_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_lengths: &impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        let (closed_plans, open_plans) = self.split_plans();
        let mut lengths =
            find_greatest_lengths(open_plans, terms, |federation| federation.find_acceptable_lengths(get_lengths));
        if closed_plans.is_empty() || !open_plans[0].is_ratifier {
            return lengths;
        }
        // What every ratifier after `plan` has ratified, and what a blocking set of a closed one has accepted.
        let mut ratified =
            open_plans[0].federation.find_quorum_lengths(include_accepts(VotePhase::Ratified, get_lengths));
        let mut accepted = [0; N];
        for PlanFederation { plan, is_ratifier, federation, .. } in closed_plans.iter().rev() {
            lengths = std::array::from_fn(|lane| lengths[lane].max(terms[lane].limit_votes(*plan, ratified[lane])));
            if *is_ratifier {
                let blocking = federation.find_blocking_lengths(|node| get_lengths(node, VotePhase::Accepted));
                accepted = combine_lanes(accepted, blocking, u32::max);
                let decided = federation.find_decided_lengths(VotePhase::Ratified, get_lengths);
                ratified = combine_lanes(ratified, combine_lanes(decided, accepted, u32::max), u32::min);
            }
        }
        lengths
    }

    /// The finality rule: that of an open plan.
    pub fn find_final_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        find_greatest_lengths(self.split_plans().1, terms, |federation| federation.find_final_lengths(&get_lengths))
    }

    /// See [`Federation::find_confirmed_lengths`].
    pub fn find_confirmed_lengths<const N: usize>(
        &self,
        terms: &[Terms; N],
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        find_greatest_lengths(self.split_plans().1, terms, |federation| federation.find_confirmed_lengths(&get_lengths))
    }

    /// Bounds what its validators can still decide on a log that is under `current_plan`, from the last claims of nodes
    /// that have stopped it. `get_value` is 0 for a node that has not stopped, and `get_cited_plans` has the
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
            let value = federation.find_stopped_value(|node| {
                let later_plans = get_cited_plans(node).into_iter().filter(|cited| cited > plan);
                later_plans.map(|cited| values.get(&cited).copied().unwrap_or(0)).fold(get_value(node), u32::min)
            });
            values.insert(*plan, value);
        }
        values.get(&current_plan).copied().unwrap_or(0)
    }

    /// Bounds what can become final beyond the seal of a log that is under the closed `current_plan`, whose validators
    /// are no longer trusted. `get_value` is 0 for a node that has not sealed the log.
    pub fn find_sealed_value(&self, current_plan: PlanId, get_value: impl Fn(NodeIndex) -> u32) -> u32 {
        let later_plans = self.plans.iter().filter(|other| other.plan > current_plan);
        let values = later_plans.flat_map(|PlanFederation { is_open, is_ratifier, federation, .. }| {
            let ratified_value = is_ratifier.then(|| federation.find_quorum_lengths(|node| [get_value(node)])[0]);
            // A ratified entry may switch to any open plan.
            ratified_value.into_iter().chain(is_open.then(|| federation.find_stopped_value(&get_value)))
        });
        values.min().unwrap_or(0)
    }

    /// Returns the closed plans and the open ones.
    pub fn split_plans(&self) -> (&[PlanFederation], &[PlanFederation]) {
        self.plans.split_at(self.plans.partition_point(|plan| !plan.is_open))
    }
}

/// Returns the most that the tally of any of `plans` decides.
fn find_greatest_lengths<const N: usize>(
    plans: &[PlanFederation],
    terms: &[Terms; N],
    tally: impl Fn(&Federation) -> Tally<N>,
) -> [u32; N] {
    plans.iter().fold([0; N], |lengths, &PlanFederation { plan, ref federation, .. }| {
        let Tally { by_votes, by_accepts } = tally(federation);
        std::array::from_fn(|lane| {
            let terms = terms[lane];
            lengths[lane].max(terms.limit_votes(plan, by_votes[lane])).max(terms.limit_accepts(plan, by_accepts[lane]))
        })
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
