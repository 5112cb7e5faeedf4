//! Quorum exchanges about one entry over a contact trace, for arbitrary quorum sets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_fba::{Federation, NodeIndex, QuorumRule, QuorumSet};

use super::FINALITY_EXCHANGE_COUNT;
use super::flood::{LANE_COUNT, NEVER, Steps, Trace, reverse_order};
use crate::VotingRules;

/// For each charger, the step at which it reaches a phase.
pub(super) type Phase = Vec<u32>;

/// When each charger hears that each speaker has reached a phase. Indexed by batch of [`LANE_COUNT`] speakers, by
/// charger, and by speaker within the batch.
type Arrivals = Vec<Vec<Steps>>;

type Rule = fn(&Federation, &dyn Fn(NodeIndex) -> Steps) -> Steps;

/// Who listens to whom about the logs of one valley.
pub(super) struct Network<'a> {
    trace: &'a Trace<'a>,
    chargers: Vec<NodeIndex>,
    /// Per distinct quorum set, an observer's view and the chargers that have it.
    federations: Vec<(Federation, Vec<usize>)>,
    /// Sorted. The chargers that some quorum can contain.
    speakers: Vec<NodeIndex>,
    has_echo_rule: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Exchanges {
    /// Indexed by exchange count. Phase 0 is delivery.
    pub phases: Vec<Phase>,
    /// See [`Stage::Bound`](crate::Stage::Bound).
    pub bound: Phase,
    pub finality: Phase,
}

impl<'a> Network<'a> {
    pub fn new(trace: &'a Trace<'a>, quorum_sets: &[QuorumSet], rules: VotingRules) -> Self {
        let mut listeners: BTreeMap<&QuorumSet, Vec<usize>> = BTreeMap::new();
        quorum_sets.iter().enumerate().for_each(|(charger, set)| listeners.entry(set).or_default().push(charger));
        let echo_rule = rules.find_echo_rule(quorum_sets).map(Arc::new);
        let build_view = |(own_set, chargers): (&QuorumSet, _)| {
            let rule = QuorumRule { quorum_set: own_set.clone().into(), fast_path: rules.get_fast_path() };
            (declare_quorum_sets(rule.build_plan_federation(None, echo_rule.clone()), quorum_sets), chargers)
        };
        let federations: Vec<_> = listeners.into_iter().map(build_view).collect();
        let speakers = BTreeSet::from_iter(federations.iter().flat_map(|(federation, _)| federation.get_members()));
        let (speakers, has_echo_rule) = (speakers.into_iter().copied().collect(), echo_rule.is_some());
        Self {
            trace,
            chargers: NodeIndex::range(0..quorum_sets.len() as u32).collect(),
            federations,
            speakers,
            has_echo_rule,
        }
    }

    /// Runs `exchange_count` exchanges about an entry that `origin` writes at `start_step`. With 0 it computes only the
    /// delivery.
    pub fn run_exchanges(&self, origin: NodeIndex, start_step: u32, exchange_count: usize) -> Exchanges {
        let starts = std::array::from_fn(|lane| if lane == 0 { start_step } else { NEVER });
        let deliveries = self.trace.find_arrivals(&[origin; LANE_COUNT], &starts, &self.chargers);
        let (delivery, never): (Phase, _) =
            (deliveries.iter().map(|steps| steps[0]).collect(), vec![NEVER; self.chargers.len()]);
        if exchange_count == 0 {
            return Exchanges { phases: vec![delivery], bound: never.clone(), finality: never };
        }
        let echoes = self.broadcast_phase(&delivery);
        let bound = self.apply_rule(&delivery, &echoes, find_bound_lengths);
        let fast_phase =
            self.apply_rule(&delivery, &echoes, |federation, get| federation.find_fast_lengths(|node, _| get(node)));
        let votes = self.has_echo_rule.then(|| {
            self.apply_rule(&delivery, &echoes, |federation, get| federation.find_vote_lengths(|node, _| get(node)))
        });
        let phases = self.run_voting(delivery, echoes, &never, exchange_count.max(FINALITY_EXCHANGE_COUNT));
        let slow_phases = votes.map(|votes| {
            let arrivals = self.broadcast_phase(&votes);
            self.run_voting(votes, arrivals, &fast_phase, FINALITY_EXCHANGE_COUNT)
        });
        let finality = take_earlier(&slow_phases.as_ref().unwrap_or(&phases)[FINALITY_EXCHANGE_COUNT], &fast_phase);
        Exchanges { phases, bound, finality }
    }

    /// Returns `votes`, whose broadcast is `arrivals`, and the `exchange_count` phases after them.
    ///
    /// Odd exchanges are accept steps, so they also end when a blocking set has completed them, or with `fast_phase`.
    /// Even exchanges confirm.
    fn run_voting(
        &self,
        votes: Phase,
        mut arrivals: Arrivals,
        fast_phase: &Phase,
        exchange_count: usize,
    ) -> Vec<Phase> {
        let mut phases = vec![votes];
        for exchange in 1..=exchange_count {
            let previous = &phases[exchange - 1];
            let mut completed =
                self.apply_rule(previous, &arrivals, |federation, get| federation.find_quorum_lengths(get));
            let is_accept_step = exchange % 2 == 1;
            if is_accept_step {
                completed = take_earlier(&completed, fast_phase);
            }
            if is_accept_step || exchange < exchange_count {
                arrivals = self.broadcast_phase(&completed);
            }
            while is_accept_step && self.apply_blocking_rule(previous, &arrivals, &mut completed) {
                arrivals = self.broadcast_phase(&completed);
            }
            phases.push(completed);
        }
        phases
    }

    /// Lowers `completed` to when a blocking set is heard. Returns whether the step of a speaker changed.
    fn apply_blocking_rule(&self, previous: &Phase, arrivals: &Arrivals, completed: &mut Phase) -> bool {
        let blocked =
            self.apply_rule(previous, arrivals, |federation, get| federation.get_own_set().find_blocking_lengths(&get));
        let has_changed = self.speakers.iter().any(|&speaker| blocked[speaker] < completed[speaker]);
        completed.iter_mut().zip(blocked).for_each(|(step, bound)| *step = bound.min(*step));
        has_changed
    }

    fn broadcast_phase(&self, phase: &Phase) -> Arrivals {
        let broadcast = |batch: &[NodeIndex]| {
            let sources = std::array::from_fn(|lane| batch.get(lane).copied().unwrap_or(NodeIndex(0)));
            let starts = std::array::from_fn(|lane| batch.get(lane).map_or(NEVER, |&speaker| phase[speaker]));
            self.trace.find_arrivals(&sources, &starts, &self.chargers)
        };
        self.speakers.chunks(LANE_COUNT).map(broadcast).collect()
    }

    /// Returns when each charger has itself reached `previous`, and what it has heard satisfies `rule`. A lane of
    /// `rule` is one listener.
    fn apply_rule(&self, previous: &Phase, arrivals: &Arrivals, rule: Rule) -> Phase {
        let mut phase = previous.clone();
        for (federation, listeners) in &self.federations {
            for batch in listeners.chunks(LANE_COUNT) {
                let get_lengths = |speaker: NodeIndex| {
                    let index = self.speakers.binary_search(&speaker).expect("every member is a speaker");
                    let get_step = |&listener: &usize| arrivals[index / LANE_COUNT][listener][index % LANE_COUNT];
                    reverse_order(std::array::from_fn(|lane| batch.get(lane).map_or(NEVER, get_step)))
                };
                for (&listener, step) in batch.iter().zip(reverse_order(rule(federation, &get_lengths))) {
                    phase[listener] = phase[listener].max(step);
                }
            }
        }
        phase
    }
}

fn take_earlier(left: &Phase, right: &Phase) -> Phase {
    left.iter().zip(right).map(|(&left, &right)| left.min(right)).collect()
}

/// A set with inner sets has no single tolerance, so for it this is one of its slices.
fn find_bound_lengths(federation: &Federation, get_lengths: &dyn Fn(NodeIndex) -> Steps) -> Steps {
    let set = federation.get_own_set();
    let tolerated_count = set.count_tolerated_members().filter(|_| set.inner_sets.is_empty());
    QuorumSet { threshold: tolerated_count.map_or(set.threshold, |count| 2 * count + 1), ..set.clone() }
        .find_satisfied_lengths(&get_lengths)
}

fn declare_quorum_sets(mut federation: Federation, quorum_sets: &[QuorumSet]) -> Federation {
    while let Some(&node) = federation.get_members().iter().find(|&&node| federation.get_declared_set(node).is_none()) {
        federation.declare_quorum_set(node, &quorum_sets[node]);
    }
    federation
}
