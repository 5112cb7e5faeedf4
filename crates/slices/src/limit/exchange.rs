//! Quorum exchanges over a contact trace, for arbitrary quorum sets.

use std::collections::BTreeMap;

use cowbridge_fba::{Federation, NodeIndex, QuorumSet};
use rayon::prelude::*;

use super::FINALITY_EXCHANGE_COUNT;
use super::flood::{LANE_COUNT, Steps, Trace, reverse_order};

/// Who listens to whom.
pub(super) struct Network<'a> {
    trace: &'a Trace<'a>,
    /// One observer's view per distinct quorum set.
    federations: Vec<Federation>,
    /// Each charger's index into `federations`.
    federation_indexes: Vec<usize>,
    /// For each charger, in ascending order, the chargers whose quorums can contain it.
    listeners: Vec<Vec<NodeIndex>>,
}

/// When each listener hears that each speaker has reached a phase. Indexed like `Network::listeners`.
type Arrivals = Vec<Vec<Steps>>;

impl<'a> Network<'a> {
    pub fn new(trace: &'a Trace<'a>, quorum_sets: &[QuorumSet], fast_margin: Option<u32>) -> Self {
        let mut set_indexes: BTreeMap<&QuorumSet, usize> = quorum_sets.iter().map(|set| (set, 0)).collect();
        set_indexes.values_mut().enumerate().for_each(|(position, index)| *index = position);
        let federations: Vec<Federation> =
            set_indexes.par_iter().map(|(own_set, _)| build_federation(own_set, quorum_sets, fast_margin)).collect();
        let federation_indexes: Vec<usize> = quorum_sets.iter().map(|set| set_indexes[set]).collect();
        let mut listeners = vec![Vec::new(); quorum_sets.len()];
        for (listener, &index) in (0..).zip(&federation_indexes) {
            federations[index].get_members().iter().for_each(|&speaker| listeners[speaker as usize].push(listener));
        }
        Self { trace, federations, federation_indexes, listeners }
    }

    /// Given when each charger holds each entry, returns when it completes each of `exchange_count` exchanges.
    ///
    /// Odd exchanges are accept steps, so they also end when a blocking set has completed them. Even exchanges confirm.
    /// The votes of a fast quorum, if enabled, end the exchange that gives finality.
    pub fn run_exchanges(&self, deliveries: Vec<Steps>, exchange_count: usize) -> Vec<Vec<Steps>> {
        let mut arrivals = self.broadcast_phase(&deliveries);
        let fast_finality = self
            .apply_rule(&deliveries, &arrivals, |federation, get_lengths| federation.find_fast_lengths(get_lengths));
        let mut phases = vec![deliveries];
        for exchange in 1..=exchange_count {
            let previous = &phases[exchange - 1];
            let mut completed = self
                .apply_rule(previous, &arrivals, |federation, get_lengths| federation.find_quorum_lengths(get_lengths));
            if exchange == FINALITY_EXCHANGE_COUNT {
                lower_steps(&mut completed, &fast_finality);
            }
            let is_accept_step = exchange % 2 == 1;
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

    /// Lowers `completed` to when a blocking set is heard. Returns whether any step changed.
    fn apply_blocking_rule(&self, previous: &[Steps], arrivals: &Arrivals, completed: &mut [Steps]) -> bool {
        let blocked = self.apply_rule(previous, arrivals, |federation, get_lengths| {
            federation.get_own_set().find_blocking_lengths(&get_lengths)
        });
        lower_steps(completed, &blocked)
    }

    fn broadcast_phase(&self, phase: &[Steps]) -> Arrivals {
        let broadcast = |(speaker, listeners): (usize, &Vec<NodeIndex>)| match listeners.is_empty() {
            true => Vec::new(),
            false => self.trace.find_arrivals(&[speaker as NodeIndex; LANE_COUNT], &phase[speaker], listeners),
        };
        self.listeners.par_iter().enumerate().with_max_len(1).map(broadcast).collect()
    }

    /// Returns when each charger has itself reached `previous`, and what it has heard satisfies `rule`.
    fn apply_rule(
        &self,
        previous: &[Steps],
        arrivals: &Arrivals,
        rule: fn(&Federation, &dyn Fn(NodeIndex) -> Steps) -> Steps,
    ) -> Vec<Steps> {
        let apply = |(listener, own_steps): (usize, &Steps)| {
            let get_lengths = |speaker: NodeIndex| {
                let position = self.listeners[speaker as usize].binary_search(&(listener as NodeIndex));
                reverse_order(arrivals[speaker as usize][position.expect("a charger listens to its members")])
            };
            let heard = reverse_order(rule(&self.federations[self.federation_indexes[listener]], &get_lengths));
            std::array::from_fn(|lane| heard[lane].max(own_steps[lane]))
        };
        previous.par_iter().enumerate().map(apply).collect()
    }
}

/// Lowers each of `steps` to its bound. Returns whether any changed.
fn lower_steps(steps: &mut [Steps], bounds: &[Steps]) -> bool {
    let mut has_changed = false;
    for (step, &bound) in steps.as_flattened_mut().iter_mut().zip(bounds.as_flattened()) {
        has_changed |= bound < *step;
        *step = bound.min(*step);
    }
    has_changed
}

fn build_federation(own_set: &QuorumSet, quorum_sets: &[QuorumSet], fast_margin: Option<u32>) -> Federation {
    let mut federation = Federation::new(None, own_set.clone());
    if let Some(fast_margin) = fast_margin {
        federation.enable_one_exchange(fast_margin);
    }
    // Declaring a non-member is cheap, so those go first.
    let (members, others): (Vec<_>, Vec<_>) = (0..).zip(quorum_sets).partition(|&(node, _)| federation.is_member(node));
    for (node, quorum_set) in others.into_iter().chain(members) {
        federation.declare_quorum_set(node, quorum_set);
    }
    federation
}
