//! A model of logs with their own validators: transfers between them, plans and their closures, stops, replacement
//! grants, lost data directories, the start of a log, certificates, snapshots and abandonments.
//!
//! The rules are monotonic, so a step shows one node all that has ever been claimed for one head, and the Byzantine
//! nodes back that head. Each rule is a separate step, which covers any delay and any partition. A step also chooses
//! which records the node holds, as far as its guard allows, which covers their loss.

mod abandonment;
mod certificates;
mod invariants;
mod office;
mod state;
mod steps;

use cowbridge_fba::{
    EchoRule, FastPath, NodeIndex, PlanFederation, PlanId, PlanSwitch, QuorumRule, QuorumSet, Succession, VotePhase,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, HasDiscoveries, Model, Property};

pub use self::abandonment::{ABANDONED_LOG, AbandonmentSpec, SUCCESSOR_LOG};
use self::invariants::list_invariants;
pub use self::invariants::{
    AGREEMENT, CERTIFICATION, CERTIFIED_FINALITY, CONSENT, CONVERGENCE, ESCROW_LIMIT, MONOTONICITY, PROGRESS,
    REPLACEMENT, SINGLE_BOOKING, SINGLE_CREDIT, SINGLE_REISSUE, STRICT_AGREEMENT,
};
pub use self::state::State;
use super::Head;

/// See [`Cooperative::strict_node`].
const STRICT_REQUIREMENTS: [NodeIndex; 2] = [NodeIndex(0), NodeIndex(1)];

/// The records that a node holds. Plans are numbered from 0, which is the founding one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Records {
    pub newest_plan: usize,
    pub first_open_plan: usize,
}

impl Records {
    pub const NONE: Self = Self { newest_plan: 0, first_open_plan: 0 };
    pub const PLAN: Self = Self { newest_plan: 1, first_open_plan: 0 };
    pub const CLOSURE: Self = Self { newest_plan: 1, first_open_plan: 1 };
    pub const SECOND_CLOSURE: Self = Self { newest_plan: 2, first_open_plan: 2 };
}

/// What a tally decides.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Back(VotePhase),
    Finalize,
    Replace,
}

/// Variants of the production rules that the checker must reject.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// Without the plan record, counts the old validators beyond the switch entry.
    UnboundedTerm,
    /// Echoes beyond a switch entry that is not final.
    EarlyEcho,
    /// Replaces credit on a stopped quorum of the old validators alone.
    IgnoredHandover,
    /// Backs an entry whose cited transfer is only echoed.
    UnfinalCitation,
    /// A former validator omits a log as soon as the switch entry is final at it.
    EarlyOmission,
    /// Under a closed plan, echoes only a branch that is validated up to a switch entry.
    EchoNeedsSwitch,
    /// Ratifies nothing after a stop.
    StopEndsRatification,
    /// Ratifies beyond the seal.
    IgnoredSeal,
    /// Replaces credit under a closed plan without waiting for the ratifiers to commit to the seal.
    UnacknowledgedSeal,
    /// Only the last closing plan ratifies.
    SingleRatifier,
    /// A closure is lost with the data directory.
    UnguardedClosure,
    /// After the loss of its data, a node recovers its claims only on a log without a fork.
    UnrecoveredClaim,
    /// Accepting a conflicting entry releases no vote.
    UnreleasedVote,
    /// An accept counts as an echo, even after a conflicting one.
    AcceptRaisesEcho,
    /// A member whose set does not require the planned one counts under an echo rule.
    CountedWeakSet,
    /// A node that lacks the start counts the founding set, as if the start annulled it.
    UndeferredFoundingSet,
    /// A restored office starts a log that the lost one may have started.
    RepeatedStart,
    /// This many validators are a certificate at every node.
    CertificateThreshold(usize),
    /// A set that blocks the node's own set is a certificate.
    OwnBlockingCertificate,
    /// Signs a checkpoint that is only accepted.
    SignedAccept,
    /// A validator whose set does not require the planned one signs checkpoints.
    WeakSigner,
    /// Signs the entries of a later plan under an earlier one.
    UnboundedCheckpoint,
    /// Signs under a plan only once that plan has decided an entry.
    NoRecertification,
    /// Takes certificates under a closed plan.
    ClosedPlanCertificate,
    /// Takes certificates under a plan that the certified prefix has left.
    UnguardedNextPlan,
    /// The certificate that arrives last holds.
    LatestCertificate,
    /// The certified prefixes are lost with the data directory.
    UnguardedCertificate,
    /// Starts from a snapshot that is longer than the guarded accept.
    NewerSnapshot,
    /// The decision puts the abandoned log itself under the new validators.
    ContinuationInPlace,
    /// After the loss of its disk, the origin sells in the abandoned log again.
    UnguardedMove,
    /// Reissues what the final prefix of the abandoned log has left, as soon as the decision is signed.
    ReissueAtDecision,
    /// Reissues credit before the successor's first entry is final.
    ReissueBeforeFinality,
    /// Reissues credit after a cited head that is not a terminal entry.
    ReissueWithoutTerminalEntry,
    /// The reissues by two copies of the office add up.
    AdditiveReissue,
    /// Ratifies the abandoned log beyond the head that the successor cites.
    RatificationBeyondCitedHead,
    /// Follows a blocking set beyond the head that the successor cites.
    AcceptBeyondCitedHead,
    /// The office never waives the terminal head.
    UnwaivedTerminalHead,
    /// The office reissues by a terminal head that it has waived.
    ReissueAfterWaiver,
    /// Echoes the successor's first entry without holding the cited head.
    EchoWithoutCitedHead,
    /// Echoes the successor's first entry without holding the closure of the earlier plans.
    EchoBeforeClosure,
    /// The decision leaves the plan of the abandoned log open, although the successor starts under another one.
    UnclosedPlan,
    /// An office that lacks the cited head reissues what the last claims of the old validators have left.
    ReissueByLastClaims,
    /// The office books whatever the validators decide, also beyond its seal.
    BookingBeyondSeal,
    /// The office reissues by the terminal head although it has booked another branch.
    ReissueAfterOtherBranch,
    /// Ratifies on votes and accepts, but not on the echoes of a fast quorum.
    UnratifiedFastQuorum,
    /// A node does not pass on the statements on which it has finalized.
    UnrelayedDecision,
    /// The strict node finalizes nothing that a fast quorum may have contradicted.
    RefusedBranch,
    /// These rules need one claim fewer in that phase.
    LoweredThreshold(&'static [Rule], VotePhase),
}

#[derive(Clone, Default, PartialEq)]
pub struct PlanSpec {
    pub set: QuorumSet,
    pub has_echo_rule: bool,
}

#[derive(Clone, Default)]
pub struct LogSpec {
    /// All that the origin signs, closed under prefixes.
    pub heads: Vec<Head>,
    pub plans: Vec<PlanSpec>,
    /// Each head whose last entry switches plans, with the new plan.
    pub switches: Vec<(Head, usize)>,
    /// Each head whose last entry takes in a transfer, with the cited log and head.
    pub citations: Vec<(Head, usize, Head)>,
    /// Whether any node may learn of a conviction or a retirement at any time.
    pub may_stop: bool,
}

impl LogSpec {
    fn list_switches(&self, head: Head) -> Vec<PlanSwitch> {
        let switches = self.switches.iter().filter(|(switch, _)| switch.is_prefix_of(head));
        switches.map(|&(switch, plan)| PlanSwitch { plan: get_plan_id(plan), length: switch.get_length() }).collect()
    }

    fn is_forked(&self) -> bool {
        self.heads.iter().any(|head| self.heads.iter().any(|&other| head.conflicts_with(other)))
    }
}

#[derive(Clone, Default)]
pub struct Cooperative {
    /// Honest nodes have the lowest indexes. Nodes that are in no list are gone.
    pub honest_count: usize,
    pub byzantine_nodes: Vec<NodeIndex>,
    /// Silent until every honest node has learned of a closure, and Byzantine from then on.
    pub compromised_nodes: Vec<NodeIndex>,
    /// Makes them Byzantine once the certifying node has certified the first switch entry of log 0 instead.
    pub is_compromised_after_switch: bool,
    pub logs: Vec<LogSpec>,
    /// In the order in which the office signs them. Every node eventually holds the last of these.
    pub records: Vec<Records>,
    /// Honest nodes that may be destroyed at any step. Their claims, and those of the Byzantine nodes, must then arrive
    /// only for a head that a survivor has finalized, in its decision proof.
    pub lost_nodes: Vec<usize>,
    /// A node that follows no plan.
    pub pinned_node: Option<usize>,
    /// A node, and another that its owner requires in addition to every set.
    pub requirement: Option<(usize, NodeIndex)>,
    /// A node whose owner requires nodes 0 and 1 in addition to every set.
    pub strict_node: Option<usize>,
    /// `None` is [`FastPath::Always`].
    pub fast_path: Option<FastPath>,
    /// Honest validators whose owners chose sets that the Byzantine nodes satisfy. Each echoes the given head of every
    /// log, and accepts what the Byzantine nodes want.
    pub weak_nodes: Vec<(NodeIndex, Head)>,
    /// A node that may lose its data directory.
    pub unreliable_node: Option<usize>,
    /// A node that takes certificates.
    pub certifying_node: Option<usize>,
    /// Whether that node holds no entries.
    pub has_only_certificates: bool,
    /// Whether the office replaces the credit at log 0.
    pub has_replacements: bool,
    /// The plans under which the office may start log 0. Without any, that log needs no start.
    pub start_plans: Vec<usize>,
    /// Makes log 0 the successor of log 1.
    pub abandonment: Option<AbandonmentSpec>,
    /// Extends [`SINGLE_BOOKING`] to a copy of the office that holds the decision and never gets the seal. Only the
    /// validators' rules protect that one.
    pub has_copy_without_seal: bool,
    /// A head of log 0 that is final at all honest nodes but the last one from the start.
    pub initial_head: Option<Head>,
    pub defect: Option<Defect>,
}

pub struct RegionModel {
    cooperative: Cooperative,
    /// Indexed by log, by node, and like `cooperative.records`. The office is the node after the honest ones.
    successions: Vec<Vec<Vec<Succession>>>,
    properties: Vec<Property<Self>>,
}

fn get_plan_id(plan: usize) -> PlanId {
    if plan == 0 { PlanId::Founding } else { PlanId::Published(plan as u64) }
}

impl Cooperative {
    /// Asserts all invariants in every reachable state, and `witness` in some state.
    pub fn check_exhaustively(self, witness: fn(&RegionModel, &State) -> bool) {
        let checker =
            self.search(list_invariants().into_iter().chain([Property::sometimes("witness", witness)]).collect());
        checker.assert_properties();
        println!("states={}", checker.unique_state_count());
    }

    /// Returns whether some reachable state violates `invariant`, with `defect` if there is one.
    pub fn can_violate(&self, defect: impl Into<Option<Defect>>, invariant: &'static str) -> bool {
        let properties = list_invariants().into_iter().filter(|property| property.name == invariant).collect();
        Self { defect: defect.into(), ..self.clone() }.search(properties).discovery(invariant).is_some()
    }

    /// For each seed, takes random steps, and then honest ones until nothing changes. Returns the first violated
    /// invariant with its seed and state, or else the last states.
    pub fn run_randomly(self, seed_count: u64) -> Result<Vec<State>, (&'static str, u64, Box<State>)> {
        let model = self.build_model(list_invariants().into());
        let run_seed = |seed| {
            let (mut rng, mut state) = (ChaCha8Rng::seed_from_u64(seed), State::new(&model.cooperative));
            let adversarial_step_count = rng.random_range(0..30 * model.cooperative.honest_count);
            for step_index in 0.. {
                if let Some(property) = model.properties.iter().find(|property| !(property.condition)(&model, &state)) {
                    return Err((property.name, seed, state.into()));
                }
                let successors = Vec::from_iter(model.list_successors(&state, step_index < adversarial_step_count));
                let Some(successor) = successors.choose(&mut rng) else { break };
                state = successor.clone();
            }
            Ok(state)
        };
        (0..seed_count).map(run_seed).collect()
    }

    fn search(self, properties: Vec<Property<RegionModel>>) -> impl Checker<RegionModel> {
        self.build_model(properties).checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
    }

    fn build_model(mut self, properties: Vec<Property<RegionModel>>) -> RegionModel {
        if self.defect == Some(Defect::UnclosedPlan) {
            self.records.retain(|records| records.first_open_plan == 0);
        }
        let build_node = |spec, node: usize| {
            let own_node = (node < self.honest_count).then_some(NodeIndex::from_index(node));
            (0..self.records.len()).map(|index| self.build_succession(spec, own_node, index)).collect()
        };
        let successions =
            self.logs.iter().map(|spec| (0..=self.honest_count).map(|node| build_node(spec, node)).collect()).collect();
        RegionModel { successions, cooperative: self, properties }
    }

    fn build_declared_set(&self, node: NodeIndex, planned_set: &QuorumSet) -> QuorumSet {
        let extend =
            |threshold, node| QuorumSet { threshold, validators: vec![node], inner_sets: vec![planned_set.clone()] };
        let is_weak = self.weak_nodes.iter().any(|weak| weak.0 == node) && self.defect != Some(Defect::CountedWeakSet);
        match self.requirement {
            Some((owner, required)) if owner == node.to_index() => extend(2, required),
            _ if self.strict_node == Some(node.to_index()) => {
                QuorumSet { validators: STRICT_REQUIREMENTS.into(), ..extend(3, node) }
            }
            _ if is_weak => extend(1, self.byzantine_nodes[0]),
            _ => planned_set.clone(),
        }
    }

    /// `own_node` is `None` for the office.
    fn build_succession(&self, spec: &LogSpec, own_node: Option<NodeIndex>, records_index: usize) -> Succession {
        let is_pinned = own_node.is_some_and(|node| self.pinned_node == Some(node.to_index()));
        let records = if is_pinned { Records::NONE } else { self.records[records_index] };
        let newest_plan = records.newest_plan.min(spec.plans.len() - 1);
        let first_index = if self.defect == Some(Defect::SingleRatifier) { records_index } else { 0 };
        let build_plan = |(index, PlanSpec { set, has_echo_rule }): (usize, &PlanSpec)| {
            let create_rule =
                || EchoRule::new(set.clone(), EchoRule::find_max_fault_count(set).unwrap()).unwrap().into();
            let own_set = own_node.map_or_else(|| set.clone(), |node| self.build_declared_set(node, set));
            let rule = QuorumRule { quorum_set: own_set.into(), fast_path: self.fast_path.unwrap_or(FastPath::Always) };
            let mut federation = rule.build_plan_federation(own_node, has_echo_rule.then(create_rule));
            let faulty_nodes = self.byzantine_nodes.iter().chain(&self.compromised_nodes).copied();
            for peer in NodeIndex::range(0..self.honest_count as u32)
                .chain(faulty_nodes)
                .chain(self.weak_nodes.iter().map(|weak| weak.0))
            {
                federation.declare_quorum_set(peer, &self.build_declared_set(peer, set));
            }
            let mut signed_records = self.records[first_index..=records_index].iter();
            PlanFederation {
                plan: get_plan_id(index),
                is_open: index >= records.first_open_plan.min(newest_plan),
                is_ratifier: index > 0 && signed_records.any(|records| records.first_open_plan == index),
                federation,
            }
        };
        Succession::new(spec.plans[..=newest_plan].iter().enumerate().map(build_plan).collect())
    }
}

impl RegionModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.cooperative.defect == Some(defect)
    }

    fn holds_entries(&self, node: usize) -> bool {
        !(self.cooperative.has_only_certificates && self.cooperative.certifying_node == Some(node))
    }

    /// Returns the first plan of `log` at a node that holds every record.
    fn get_first_plan(&self, state: &State, log: usize) -> PlanId {
        self.list_first_plans(state, log, false)[0]
    }

    /// Lists the first plans that `log` can have at a node. If `is_adversarial`, the node may lack any start.
    fn list_first_plans(&self, state: &State, log: usize, is_adversarial: bool) -> Vec<PlanId> {
        if log == ABANDONED_LOG && self.has_defect(Defect::ContinuationInPlace) {
            return state.start_plans.iter().copied().chain([0]).map(get_plan_id).collect();
        }
        if log > 0 || self.cooperative.start_plans.is_empty() {
            return vec![PlanId::Founding];
        }
        let unstarted = if self.has_defect(Defect::UndeferredFoundingSet) { PlanId::Founding } else { PlanId::PENDING };
        let plans = state.start_plans.iter().copied().map(get_plan_id).chain([unstarted]);
        plans.take(if is_adversarial { usize::MAX } else { 1 }).collect()
    }

    /// Without `is_adversarial`, lists only what must eventually happen.
    fn list_successors(&self, state: &State, is_adversarial: bool) -> impl Iterator<Item = State> {
        let fault_states = is_adversarial.then(|| self.list_fault_states(state)).into_iter().flatten();
        self.list_rule_states(state, is_adversarial)
            .chain(self.list_office_states(state, is_adversarial))
            .chain(self.list_start_states(state, is_adversarial))
            .chain(self.list_certified_states(state, is_adversarial))
            .chain(self.list_abandonment_states(state, is_adversarial))
            .chain(fault_states)
    }
}

impl Model for RegionModel {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(&self.cooperative)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<State>) {
        actions.extend(self.list_successors(state, true));
        actions.dedup();
    }

    fn next_state(&self, _: &State, successor: State) -> Option<State> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.properties.clone()
    }
}
