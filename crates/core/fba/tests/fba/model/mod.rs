//! A network of honest nodes and Byzantine nodes that vote on one log of an equivocating origin.
//!
//! The state is the honest nodes' durable state only. At every step the adversary chooses a whole new view for one
//! node: any claims that each honest peer has ever made, and any statement and quorum set for each Byzantine node. That
//! covers delay, loss, reordering, retraction by Byzantine nodes, and the loss of all received statements with a data
//! directory.

mod checker;
mod head;
mod node;
mod properties;
pub mod regions;
mod trust;

use cowbridge_fba::{FastPath, Federation, NodeIndex, QuorumRule, QuorumSet};
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub use checker::{can_violate, check_exhaustively, find_counterexample};
pub use head::Head;
pub use node::{CertificateStorage, Node, Rule, Statement};
pub use properties::{
    AGREEMENT, CONVERGENCE, Condition, EARLY_FINALITY, FINALITY, INVARIANTS, REPLACEMENT, SINGLE_VOTE,
    SWITCH_THEN_FINALITY,
};
pub use trust::{NodeSet, contains_node, is_split_by_byzantine_nodes};

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Action {
    ReceiveEntries(Head),
    ReceiveStatements {
        federation_index: usize,
        view: Vec<Statement>,
    },
    /// A proof or a retirement arrives.
    Convict,
    LoseDataDirectory,
}

/// Maps a node's index, state and view to its successors, each with the action that leads there.
type DeliveryCache = FxHashMap<(usize, Node, Vec<Statement>), Vec<(Node, Action)>>;

/// Honest nodes have the lowest indexes; the Byzantine nodes follow.
pub struct System {
    pub rule: Rule,
    /// The non-empty logs that the origin signs.
    pub heads: Vec<Head>,
    /// Whether a node may stop voting at any step, and not only on a switch. Multiplies the states by up to 2 per node.
    pub has_convictions: bool,
    pub intertwined_pairs: Vec<(usize, usize)>,
    pub intact_sets: Vec<Vec<usize>>,
    /// The quorum set on whose last claims the office replaces credit, if the model has an office.
    pub office_set: Option<QuorumSet>,
    /// Per honest node, one federation for each quorum set that the Byzantine nodes may declare to it.
    pub federations: Vec<Vec<Federation>>,
    byzantine_node_count: usize,
    byzantine_node_statements: Vec<Statement>,
    delivery_cache: Mutex<DeliveryCache>,
    search: checker::Search,
}

impl System {
    pub fn new(rule: Rule, honest_sets: &[QuorumSet], byzantine_node_count: usize, heads: &str) -> Self {
        let heads = Head::parse_list(heads);
        let claims = heads.iter().copied().chain([Head::EMPTY]);
        let node_count = honest_sets.len() + byzantine_node_count;
        Self {
            rule,
            has_convictions: true,
            intertwined_pairs: trust::find_intertwined_pairs(honest_sets),
            intact_sets: trust::find_intact_sets(honest_sets),
            office_set: None,
            federations: (0..honest_sets.len())
                .map(|node| build_federations(rule, honest_sets, node, node_count))
                .collect(),
            byzantine_node_count,
            delivery_cache: Mutex::default(),
            search: checker::Search::default(),
            byzantine_node_statements: combine_claims(claims.clone(), claims).collect(),
            heads,
        }
    }

    /// Loses no other behaviour: a stopped node acts like one that is never given another entry to vote for.
    pub fn without_convictions(self) -> Self {
        Self { has_convictions: false, ..self }
    }

    pub fn with_office(self, office_set: QuorumSet) -> Self {
        Self { office_set: Some(office_set), ..self }
    }

    pub fn create_nodes(&self) -> Vec<Node> {
        vec![Node::new(); self.federations.len()]
    }

    pub fn apply_action(&self, index: usize, mut node: Node, action: &Action) -> Node {
        match action {
            Action::ReceiveEntries(head) => node.receive_entries(*head),
            Action::ReceiveStatements { federation_index, view } => {
                node.receive_statements(
                    self.rule,
                    NodeIndex::from_index(index),
                    &self.federations[index][*federation_index],
                    view,
                );
            }
            Action::Convict => node.ballot.stop(),
            Action::LoseDataDirectory => node.lose_data_directory(self.rule),
        }
        node
    }

    pub fn list_local_actions(&self) -> impl Iterator<Item = Action> {
        let conviction = self.has_convictions.then_some(Action::Convict);
        self.heads.iter().copied().map(Action::ReceiveEntries).chain(conviction).chain([Action::LoseDataDirectory])
    }

    /// Returns, per sender, the statements that node `receiver` may hold: current, stale or none.
    pub fn list_possible_statements(&self, nodes: &[Node], receiver: usize) -> Vec<Vec<Statement>> {
        self.list_statements(nodes, receiver, |sender| {
            let stale = combine_claims(sender.voted_history.iter(), sender.accepted_history.iter());
            let stale = stale.filter(|statement| !statement.voted.conflicts_with(statement.accepted));
            let current = sender.get_statement();
            stale.filter(|statement| *statement != current).chain([current]).collect()
        })
    }

    /// Returns, per sender, the statements that node `receiver` may hold once all honest updates have arrived.
    pub fn list_latest_statements(&self, nodes: &[Node], receiver: usize) -> Vec<Vec<Statement>> {
        self.list_statements(nodes, receiver, |sender| vec![sender.get_statement()])
    }

    /// Returns whether `predicate` holds for the result of some delivery to node `index`: one of `statements` per
    /// sender, under any quorum set of the Byzantine nodes.
    pub fn search_deliveries(
        &self,
        index: usize,
        node: Node,
        statements: &[Vec<Statement>],
        mut predicate: impl FnMut(Node, &Action) -> bool,
    ) -> bool {
        let mut delivery_cache = self.delivery_cache.lock();
        statements.iter().map(|options| options.iter().copied()).multi_cartesian_product().any(|view| {
            let results = delivery_cache.entry((index, node, view)).or_insert_with_key(|(_, _, view)| {
                (0..self.federations[index].len())
                    .map(|federation_index| Action::ReceiveStatements { federation_index, view: view.clone() })
                    .map(|action| (self.apply_action(index, node, &action), action))
                    .dedup_by(|left, right| left.0 == right.0)
                    .collect()
            });
            results.iter().any(|(successor, action)| predicate(*successor, action))
        })
    }

    fn list_statements(
        &self,
        nodes: &[Node],
        receiver: usize,
        list_honest: impl Fn(&Node) -> Vec<Statement>,
    ) -> Vec<Vec<Statement>> {
        let mut statements = nodes.iter().map(list_honest).collect_vec();
        statements[receiver] = vec![Statement::EMPTY];
        statements.extend(std::iter::repeat_n(self.byzantine_node_statements.clone(), self.byzantine_node_count));
        statements
    }
}

/// Pairs voted with accepted claims. A voted claim that the accepted one covers is omitted, as on the wire.
fn combine_claims(
    voted: impl Iterator<Item = Head>,
    accepted: impl Iterator<Item = Head> + Clone,
) -> impl Iterator<Item = Statement> {
    voted
        .cartesian_product(accepted)
        .filter(|&(voted, accepted)| voted == Head::EMPTY || !voted.is_prefix_of(accepted))
        .map(|(voted, accepted)| Statement { voted, accepted, ..Statement::EMPTY })
}

/// Byzantine nodes declare the set that is easiest to satisfy (themselves), the hardest (everyone), or the receiver's
/// own.
fn build_federations(rule: Rule, honest_sets: &[QuorumSet], node: usize, node_count: usize) -> Vec<Federation> {
    let own_set = &honest_sets[node];
    let fast_path = match rule {
        Rule::OneExchange => FastPath::Always,
        Rule::DefaultFastPath => FastPath::default(),
        _ => FastPath::Never,
    };
    let quorum_rule = QuorumRule { quorum_set: own_set.clone().into(), fast_path };
    let mut federation = quorum_rule.build_federation(Some(NodeIndex::from_index(node)));
    for (peer, quorum_set) in NodeIndex::enumerate(honest_sets) {
        federation.declare_quorum_set(peer, quorum_set);
    }
    let node_count = (node_count) as u32;
    let lies: [&dyn Fn(NodeIndex) -> QuorumSet; 3] = [
        &|byzantine_node| QuorumSet::new_flat(1, [byzantine_node]),
        &|_| QuorumSet::new_flat(node_count, NodeIndex::range(0..node_count)),
        &|_| own_set.clone(),
    ];
    let declare_lie = |create_set: &dyn Fn(NodeIndex) -> QuorumSet| {
        for byzantine_node in NodeIndex::range(honest_sets.len() as u32..node_count) {
            federation.declare_quorum_set(byzantine_node, &create_set(byzantine_node));
        }
        federation.clone()
    };
    lies.into_iter().map(declare_lie).unique().collect()
}
