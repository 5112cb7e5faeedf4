//! Local search for a shared backbone with a lower limit and no less tolerance. See `journal/quorum-set-search.md`.
//!
//! The result is flat. Groups wait for the third of four chargers in each of nine valleys; a flat set takes the fastest
//! chargers wherever they are, and a cap on the members per valley keeps the tolerance of whole valleys.

use std::collections::BTreeSet;

use cowbridge_fba::{NodeIndex, QuorumSet};
use rayon::prelude::*;

use super::backbone::{TARGET_LIAR_TOLERANCE, TARGET_VALLEY_TOLERANCE};
use super::latency_model::LatencyModel;
use super::ranking::rank_by_visit_count;
use crate::{TrafficHistory, assess_faults, compute_tolerance};

const CANDIDATES_PER_VALLEY: usize = 7;
const MAX_MEMBERS_PER_VALLEY: usize = 3;
/// 37 members would give the same tolerance against splitting. Six more let quorums do without silent members.
const MAX_MEMBER_COUNT: usize = 43;
/// Only the best-connected valleys are searched, which bounds the time for very large rosters.
const MAX_VALLEY_COUNT: usize = 48;
const MAX_SWEEP_COUNT: usize = 2;
/// The share of the roster that the system is designed to have lying.
const LIAR_PERCENT: usize = 5;

/// A fast quorum spares as many members as the backbone has beyond its minimum, so it gains from a wider backbone.
const MAX_ONE_EXCHANGE_MEMBER_COUNT: usize = 47;

/// Which finality rule the search optimizes for.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Goal {
    TwoExchanges,
    OneExchange { fast_margin: u32 },
}

/// What a flat backbone must satisfy to tolerate as much as the baseline, up to the targets.
struct Constraints<'a> {
    valleys: &'a [u32],
    members_per_valley: usize,
    /// The faulty members that the threshold must tolerate.
    faulty_count: usize,
    /// The busiest chargers, as many as the baseline tolerates as liars. Speed alone would make them all members.
    busiest_chargers: BTreeSet<NodeIndex>,
}

impl<'a> Constraints<'a> {
    /// Returns `None` if `baseline` tolerates no whole valley.
    fn from_baseline(traffic: &'a TrafficHistory, baseline: &QuorumSet, members_per_valley: usize) -> Option<Self> {
        let charger_count = traffic.valleys.len();
        let sets = vec![baseline.clone(); charger_count];
        let count_tolerated = |domains: &[u32], target: usize| {
            compute_tolerance(&sets, domains).map(|tolerance| tolerance.splitting.min(tolerance.blocking).min(target))
        };
        let liar_count = count_tolerated(&Vec::from_iter(0..charger_count as u32), TARGET_LIAR_TOLERANCE)?;
        let valley_count = count_tolerated(&traffic.valleys, TARGET_VALLEY_TOLERANCE).filter(|&count| count > 0)?;
        let chargers = rank_by_visit_count(traffic);
        let busiest_count = Vec::from_iter(1..=charger_count * LIAR_PERCENT / 100)
            .partition_point(|&count| assess_faults(&sets, &chargers[..count], &[]).is_tolerated());
        Some(Self {
            valleys: &traffic.valleys,
            members_per_valley,
            faulty_count: liar_count.max(valley_count * members_per_valley),
            busiest_chargers: chargers[..busiest_count].iter().copied().collect(),
        })
    }

    fn can_add_member(&self, members: &[NodeIndex], charger: NodeIndex) -> bool {
        let shares_valley = |member: &&NodeIndex| self.valleys[**member as usize] == self.valleys[charger as usize];
        let is_busiest = |member: &&NodeIndex| self.busiest_chargers.contains(member);
        !members.contains(&charger)
            && members.iter().filter(shares_valley).count() < self.members_per_valley
            && members.iter().chain([&charger]).filter(is_busiest).count() <= self.faulty_count
    }

    /// Two slices share `2 * threshold - member_count` members, which must exceed `faulty_count`. Returns `None` if the
    /// members that are not faulty could not meet that threshold.
    fn compute_threshold(&self, member_count: usize) -> Option<u32> {
        let threshold = (member_count + self.faulty_count + 1).div_ceil(2);
        (threshold + self.faulty_count <= member_count).then_some(threshold as u32)
    }
}

/// Returns a backbone that is faster than `baseline` on past traffic and tolerates as much, up to the targets. Returns
/// `None` if the search finds none, or if the roster or the history is too small for a search.
pub(super) fn search_backbone(
    traffic: &TrafficHistory,
    valleys: &[Vec<NodeIndex>],
    baseline: &QuorumSet,
    goal: Goal,
) -> Option<QuorumSet> {
    let (max_member_count, members_per_valley) = match goal {
        Goal::TwoExchanges => (MAX_MEMBER_COUNT, MAX_MEMBERS_PER_VALLEY),
        Goal::OneExchange { .. } => (
            MAX_ONE_EXCHANGE_MEMBER_COUNT,
            MAX_ONE_EXCHANGE_MEMBER_COUNT.div_ceil(valleys.len().max(1)).clamp(2, MAX_MEMBERS_PER_VALLEY),
        ),
    };
    let constraints = Constraints::from_baseline(traffic, baseline, members_per_valley)?;
    let searched_valleys = valleys.iter().take(MAX_VALLEY_COUNT);
    let candidates: Vec<NodeIndex> =
        searched_valleys.flat_map(|members| members.iter().copied().take(CANDIDATES_PER_VALLEY)).collect();
    let mut members = Vec::new();
    for &charger in &candidates {
        if members.len() < max_member_count && constraints.can_add_member(&members, charger) {
            members.push(charger);
        }
    }
    // Rounding the threshold up would add one member to a quorum, and one or two to a fast quorum.
    if goal != Goal::TwoExchanges && (members.len() + constraints.faulty_count).is_multiple_of(2) {
        members.pop();
    }
    let threshold = constraints.compute_threshold(members.len())?;

    let mut modelled_chargers = baseline.collect_nodes();
    modelled_chargers.extend(&candidates);
    let model = LatencyModel::new(traffic, &Vec::from_iter(modelled_chargers))?;
    let estimate_set_cost = |set: &QuorumSet| match goal {
        Goal::TwoExchanges => model.estimate_cost(set),
        Goal::OneExchange { fast_margin } => {
            set.derive_fast_set(fast_margin).map_or(u64::MAX, |fast_set| model.estimate_one_exchange_cost(&fast_set))
        }
    };
    // Each step removes the last member and puts the best possible one first, which may be the same charger.
    for _ in 0..MAX_SWEEP_COUNT * members.len() {
        members.pop();
        let estimate_cost =
            |charger| estimate_set_cost(&QuorumSet::new_flat(threshold, members.iter().copied().chain([charger])));
        let allowed = candidates.par_iter().copied().filter(|&charger| constraints.can_add_member(&members, charger));
        // Ties are broken by index, so the result does not depend on the thread count.
        let best = allowed.min_by_key(|&charger| (estimate_cost(charger), charger));
        members.insert(0, best.expect("the removed member is allowed"));
    }
    members.sort_unstable();
    let backbone = QuorumSet::new_flat(threshold, members);
    (estimate_set_cost(&backbone) < estimate_set_cost(baseline)).then_some(backbone)
}
