//! A model of logs with their own validators, of transfers between them, and of a change of plan.
//!
//! The rules are monotonic, so a step shows one node all that has ever been claimed for one head, and the Byzantine
//! nodes back that head. Voting, accepting and finalizing are separate steps, which covers any delay and any partition.
//! Each step also chooses which plan records the node holds, which covers their loss with a data directory.

use std::collections::BTreeSet;

use cowbridge_fba::{Ballot, NodeIndex, PlanFederation, PlanId, PlanSwitch, QuorumRule, QuorumSet, Succession, Terms};
use itertools::{Itertools, iproduct};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::Head;

const NEW_PLAN: PlanId = PlanId::Published(0);

/// The records that a node holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Records {
    None,
    Plan,
    PlanAndClosure,
}

/// Variants of the production rules that the checker must reject.
#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    /// Without the plan record, counts the old validators beyond the switch entry.
    UnboundedTerm,
    /// Votes beyond a switch entry that is not final.
    EarlyVote,
    /// Closing a plan only restricts votes to branches that switch to an open one.
    ClosureOnlyLimitsVotes,
    /// Replaces credit on a stopped quorum of the old validators alone.
    IgnoredHandover,
    /// Backs an entry whose cited transfer is only voted for.
    UnfinalCitation,
}

#[derive(Clone, Default)]
pub struct LogSpec {
    /// All that the origin signs, closed under prefixes.
    pub heads: Vec<Head>,
    pub founding_set: QuorumSet,
    pub new_set: Option<QuorumSet>,
    /// The heads whose last entry switches to `new_set`.
    pub switch_heads: Vec<Head>,
    /// Pairs a head of this log with the head of log 0 that its last entry cites.
    pub citations: Vec<(Head, Head)>,
}

#[derive(Clone, Default)]
pub struct Cooperative {
    /// Honest nodes have the lowest indexes. Nodes that are neither honest nor Byzantine are gone.
    pub honest_count: usize,
    pub byzantine_nodes: Vec<NodeIndex>,
    pub logs: Vec<LogSpec>,
    /// Every node eventually holds the last of these.
    pub records: Vec<Records>,
    /// A node that follows no plan.
    pub pinned_node: Option<usize>,
    /// A node, and another that its owner requires in addition to every set.
    pub requirement: Option<(usize, NodeIndex)>,
    /// A head of log 0 that is final at all honest nodes but the last one from the start.
    pub initial_head: Option<Head>,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Position {
    branch: Head,
    ballot: Ballot,
    /// Stale statements still carry it after a branch switch.
    longest_vote: Head,
}

impl Position {
    pub fn get_final_head(&self) -> Head {
        self.branch.get_prefix(self.ballot.get_finalized())
    }
}

/// Indexed by log, then by honest node.
pub type State = Vec<Vec<Position>>;

pub struct RegionModel {
    cooperative: Cooperative,
    /// Indexed by log, by node, and like `cooperative.records`.
    successions: Vec<Vec<Vec<Succession>>>,
    properties: Vec<Property<Self>>,
}

/// One node's step towards `head` of `log`.
#[derive(Clone, Copy)]
struct Step {
    log: usize,
    node: usize,
    records_index: usize,
    head: Head,
    /// Whether Byzantine nodes and stale votes take part.
    is_adversarial: bool,
}

pub const AGREEMENT: &str = "honest nodes finalize no conflicting entries";
pub const REPLACEMENT: &str = "no stopped quorum lets the office replace what a final entry spent";
pub const SINGLE_CREDIT: &str = "a final entry cites no transfer that conflicts with a final one";
const CONVERGENCE: &str = "quiescent followers have equal final logs";

impl Cooperative {
    /// Asserts all invariants in every reachable state, and `witness` in some state.
    pub fn check_exhaustively(self, witness: fn(&RegionModel, &State) -> bool) {
        let checker =
            self.search(list_invariants().into_iter().chain([Property::sometimes("witness", witness)]).collect());
        checker.assert_properties();
        println!("states={}", checker.unique_state_count());
    }

    /// Returns whether some reachable state violates `invariant`.
    pub fn can_violate(self, invariant: &'static str) -> bool {
        let properties = list_invariants().into_iter().filter(|property| property.name == invariant).collect();
        self.search(properties).discovery(invariant).is_some()
    }

    fn search(self, properties: Vec<Property<RegionModel>>) -> impl Checker<RegionModel> {
        let build_node =
            |spec, node| self.records.iter().map(|&records| self.build_succession(spec, node, records)).collect();
        let successions =
            self.logs.iter().map(|spec| (0..self.honest_count).map(|node| build_node(spec, node)).collect()).collect();
        let model = RegionModel { successions, cooperative: self, properties };
        model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
    }

    fn build_succession(&self, spec: &LogSpec, node: usize, records: Records) -> Succession {
        let build_plan = |plan, planned_set: &QuorumSet, is_open| {
            let get_set = |owner: usize| match self.requirement.filter(|requirement| requirement.0 == owner) {
                Some((_, required)) => {
                    QuorumSet { threshold: 2, validators: vec![required], inner_sets: vec![planned_set.clone()] }
                }
                None => planned_set.clone(),
            };
            let mut federation = QuorumRule::new(get_set(node)).build_federation(Some(node as NodeIndex));
            for peer in (0..self.honest_count as NodeIndex).chain(self.byzantine_nodes.iter().copied()) {
                federation.declare_quorum_set(peer, &get_set(peer as usize));
            }
            PlanFederation { plan, is_open, federation }
        };
        let new_set = spec.new_set.as_ref().filter(|_| records != Records::None && self.pinned_node != Some(node));
        let is_open =
            new_set.is_none() || records == Records::Plan || self.defect == Some(Defect::ClosureOnlyLimitsVotes);
        let founding = build_plan(PlanId::Founding, &spec.founding_set, is_open);
        Succession::new([founding].into_iter().chain(new_set.map(|set| build_plan(NEW_PLAN, set, true))).collect())
    }
}

impl RegionModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.cooperative.defect == Some(defect)
    }

    fn find_switch(&self, log: usize, head: Head) -> Option<PlanSwitch> {
        let switch_head = self.cooperative.logs[log].switch_heads.iter().find(|switch| switch.is_prefix_of(head))?;
        Some(PlanSwitch { plan: NEW_PLAN, length: switch_head.get_length() })
    }

    /// Returns whether the node holds all that `step.head` cites.
    fn can_validate(&self, state: &State, Step { log, node, records_index, head, .. }: Step) -> bool {
        let source = &state[0][node];
        let source_head =
            if self.has_defect(Defect::UnfinalCitation) { source.branch } else { source.get_final_head() };
        let mut citations = self.cooperative.logs[log].citations.iter();
        citations.all(|(citing, cited)| !citing.is_prefix_of(head) || cited.is_prefix_of(source_head))
            && (self.cooperative.records[records_index] != Records::None
                || self.find_switch(log, head).is_none()
                || self.has_defect(Defect::UnboundedTerm))
    }

    /// Returns the node's position after voting for, after accepting, and after finalizing `step.head`.
    fn list_successors(&self, state: &State, step: Step) -> [Position; 3] {
        let Step { log, node, records_index, head, is_adversarial } = step;
        let (old, length, succession) =
            (state[log][node], head.get_length(), &self.successions[log][node][records_index]);
        let switch = self.find_switch(log, head).filter(|_| self.cooperative.records[records_index] != Records::None);
        let terms = [Terms { first_plan: PlanId::Founding, switches: switch.as_slice() }];
        let get_claim = |peer: NodeIndex, get_head: &dyn Fn(&Position) -> Head| match state[log].get(peer as usize) {
            Some(position) => [get_head(position).get_common_length(head)],
            None => [length * u32::from(is_adversarial && self.cooperative.byzantine_nodes.contains(&peer))],
        };
        let get_voted = |peer| match is_adversarial && peer as usize != node {
            true => get_claim(peer, &|position| position.longest_vote),
            false => get_claim(peer, &|position| position.branch.get_prefix(position.ballot.get_voted())),
        };
        let get_accepted =
            |peer| get_claim(peer, &|position| position.branch.get_prefix(position.ballot.get_accepted()));
        let (is_fork, common_length) = (head.conflicts_with(old.branch), head.get_common_length(old.branch));
        let branch = if head.is_prefix_of(old.branch) { old.branch } else { head };
        let [mut voted, mut accepted, mut finalized] = [old; 3];
        if !is_fork
            && !old.ballot.is_stopped()
            && length > old.ballot.get_backed()
            && (length <= succession.find_vote_limit(terms[0], old.ballot.get_finalized())
                || self.has_defect(Defect::EarlyVote))
        {
            (voted.branch, voted.longest_vote) = (branch, head);
            voted.ballot.vote(length);
        }
        if succession.find_acceptable_lengths(&terms, get_voted, get_accepted) == [length] {
            if !is_fork {
                accepted.branch = branch;
                accepted.ballot.accept(length);
            } else if old.ballot.can_switch_branch(common_length, length) {
                accepted.branch = branch;
                accepted.ballot.switch_branch(common_length, length);
            }
        }
        if !is_fork && succession.find_final_lengths(&terms, get_voted, get_accepted) == [length] {
            finalized.ballot.finalize(length);
        }
        [voted, accepted, finalized]
    }

    /// Lists each possible change as a log, a node and that node's new position.
    fn list_changes(&self, state: &State, is_adversarial: bool) -> impl Iterator<Item = (usize, usize, Position)> {
        let records_count = self.cooperative.records.len();
        let records_indexes = if is_adversarial { 0 } else { records_count - 1 }..records_count;
        let heads = self
            .cooperative
            .logs
            .iter()
            .enumerate()
            .flat_map(|(log, spec)| spec.heads.iter().map(move |&head| (log, head)));
        iproduct!(heads, 0..self.cooperative.honest_count, records_indexes)
            .map(move |((log, head), node, records_index)| Step { log, node, records_index, head, is_adversarial })
            .filter(|&step| {
                !step.head.is_prefix_of(state[step.log][step.node].get_final_head()) && self.can_validate(state, step)
            })
            .flat_map(|step| self.list_successors(state, step).map(|position| (step.log, step.node, position)))
            .filter(|&(log, node, position)| position != state[log][node])
    }

    /// Returns whether the office could conclude that `head` of `log` cannot become final, if all nodes stopped now.
    fn can_replace(&self, state: &State, log: usize, head: Head) -> bool {
        let get_last_claim =
            |node: NodeIndex| state[log].get(node as usize).map_or(Head::EMPTY, |position| position.branch);
        let get_cited_plans = |node| {
            let switch =
                self.find_switch(log, get_last_claim(node)).filter(|_| !self.has_defect(Defect::IgnoredHandover));
            BTreeSet::from_iter(switch.map(|switch| switch.plan))
        };
        let get_value = |node| u32::from(!head.is_prefix_of(get_last_claim(node)));
        let mut successions = self.successions[log].iter().flatten();
        successions.any(|succession| succession.find_stopped_value(PlanId::Founding, get_value, get_cited_plans) > 0)
    }
}

fn list_final_heads(positions: &[Position]) -> impl Iterator<Item = Head> + Clone {
    positions.iter().map(Position::get_final_head).filter(|&head| head != Head::EMPTY).dedup()
}

fn list_invariants() -> [Property<RegionModel>; 4] {
    [
        Property::always(AGREEMENT, |_, state: &State| {
            state
                .iter()
                .all(|log| list_final_heads(log).tuple_combinations().all(|(left, right)| !left.conflicts_with(right)))
        }),
        Property::always(REPLACEMENT, |model: &RegionModel, state: &State| {
            (0..state.len()).all(|log| list_final_heads(&state[log]).all(|head| !model.can_replace(state, log, head)))
        }),
        Property::always(SINGLE_CREDIT, |model: &RegionModel, state: &State| {
            model.cooperative.logs.iter().zip(state).all(|(spec, log)| {
                iproduct!(&spec.citations, list_final_heads(log), list_final_heads(&state[0])).all(
                    |((citing, cited), head, source_head)| {
                        !citing.is_prefix_of(head) || !cited.conflicts_with(source_head)
                    },
                )
            })
        }),
        Property::always(CONVERGENCE, |model: &RegionModel, state: &State| {
            let followers =
                (0..model.cooperative.honest_count).filter(|&node| Some(node) != model.cooperative.pinned_node);
            state.iter().all(|log| followers.clone().map(|node| log[node].get_final_head()).all_equal())
                || model.list_changes(state, false).next().is_some()
        }),
    ]
}

impl Model for RegionModel {
    type State = State;
    type Action = (usize, usize, Position);

    fn init_states(&self) -> Vec<State> {
        let Cooperative { honest_count, ref logs, initial_head, .. } = self.cooperative;
        let empty = Position { branch: Head::EMPTY, ballot: Ballot::default(), longest_vote: Head::EMPTY };
        let mut state = vec![vec![empty; honest_count]; logs.len()];
        if let Some(head) = initial_head {
            let mut ballot = Ballot::default();
            ballot.accept(head.get_length());
            ballot.finalize(head.get_length());
            state[0][..honest_count - 1].fill(Position { branch: head, ballot, ..empty });
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        actions.extend(self.list_changes(state, true).unique());
    }

    fn next_state(&self, state: &State, (log, node, position): Self::Action) -> Option<State> {
        let mut state = state.clone();
        state[log][node] = position;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.properties.clone()
    }
}
