//! Exhaustive breadth-first search of a [`System`] with `stateright`.

use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Action, Condition, INVARIANTS, Node, Statement, System};

/// A step of the honest node with the given index.
pub type Step = (usize, Action);

/// Asserts that all [`INVARIANTS`] hold in every reachable state, and that each of `witnesses` holds in some state.
pub fn check_exhaustively(system: System, witnesses: &[Condition]) {
    let properties = INVARIANTS.iter().map(|invariant| Property::always(invariant.name, invariant.holds));
    let witnesses = witnesses.iter().map(|witness| Property::sometimes(witness.name, witness.holds));
    let checker = search(system, properties.chain(witnesses).collect());
    checker.assert_properties();
    println!("states={} transitions={}", checker.unique_state_count(), checker.state_count());
}

/// Returns the last state of a shortest run that violates `invariant`, and prints the run. Panics if there is none.
pub fn find_counterexample(system: System, invariant: Condition) -> Vec<Node> {
    let checker = search(system, vec![Property::always(invariant.name, invariant.holds)]);
    let path = checker.assert_any_discovery(invariant.name);
    let nodes = path.last_state().clone();
    println!(
        "states={}\n{}",
        checker.unique_state_count(),
        path.into_actions().iter().map(|step| format!("{step:?}")).join("\n")
    );
    nodes
}

/// Returns whether some reachable state violates `invariant`.
pub fn can_violate(system: System, invariant: Condition) -> bool {
    search(system, vec![Property::always(invariant.name, invariant.holds)]).discovery(invariant.name).is_some()
}

fn search(mut system: System, properties: Vec<Property<System>>) -> impl Checker<System> {
    system.search = Search { properties, action_cache: Mutex::default() };
    system.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[derive(Default)]
pub struct Search {
    properties: Vec<Property<System>>,
    /// One action per distinct successor of a node. Thousands of views lead to a few successors, and many states differ
    /// only in what other nodes have not published.
    action_cache: Mutex<FxHashMap<NodeInput, Vec<Action>>>,
}

/// A node's index and state, and the statements that it may receive.
type NodeInput = (usize, Node, Vec<Vec<Statement>>);

impl Model for System {
    type State = Vec<Node>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![self.create_nodes()]
    }

    fn actions(&self, nodes: &Self::State, steps: &mut Vec<Step>) {
        let mut action_cache = self.search.action_cache.lock();
        for (index, &node) in nodes.iter().enumerate() {
            let input = (index, node, self.list_possible_statements(nodes, index));
            let actions = action_cache.entry(input).or_insert_with_key(|input| list_effective_actions(self, input));
            steps.extend(actions.iter().map(|action| (index, action.clone())));
        }
    }

    fn next_state(&self, nodes: &Self::State, (index, action): Step) -> Option<Self::State> {
        let mut nodes = nodes.clone();
        nodes[index] = self.apply_action(index, nodes[index], &action);
        Some(nodes)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.search.properties.clone()
    }
}

fn list_effective_actions(system: &System, &(index, node, ref statements): &NodeInput) -> Vec<Action> {
    let (mut successors, mut actions) = (vec![node], Vec::new());
    let mut record_action = |successor, action: &Action| {
        if !successors.contains(&successor) {
            successors.push(successor);
            actions.push(action.clone());
        }
    };
    system.list_local_actions().for_each(|action| record_action(system.apply_action(index, node, &action), &action));
    system.search_deliveries(index, node, statements, |successor, action| {
        record_action(successor, action);
        false
    });
    actions
}
