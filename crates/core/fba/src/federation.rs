//! Quorum and blocking-set rules, as seen by one node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::quorum_set::has_nonzero_lane;
use crate::{EchoRule, NodeIndex, QuorumSet, VotePhase};

/// A declared set that names more nodes than this outside the own set is *oversized*.
const MAX_OUTSIDE_NODE_COUNT: usize = 64;

/// One node's quorum set, and the quorum sets that it has learned from the statements of others. A node has one
/// instance for each group of logs that it judges alike, such as a valley's. Equal sets are stored once.
///
/// Every `get_*` argument below gives a node's lengths on *one branch* of each of `N` logs. A length on another branch
/// counts only up to the fork. All quorum sets must have passed [`QuorumSet::validate`].
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Federation {
    /// `None` for an observer, which is in no slice and never votes.
    own_node: Option<NodeIndex>,
    own_set: Arc<QuorumSet>,
    /// The fast set of `own_set`, if one-exchange finality is enabled and `own_set` has one.
    fast_set: Option<QuorumSet>,
    echo_rule: Option<Arc<EchoRule>>,
    /// Whether the certificate threshold of `echo_rule` suffices for this node.
    has_short_certificates: bool,
    /// Sorted by node. Equal sets are the same allocation, `own_set` included. Under an echo rule, another node has an
    /// element only if it does not count as silent.
    declared_sets: Vec<(NodeIndex, Arc<QuorumSet>)>,
    /// Sorted. The nodes that a minimal quorum of `own_node` can contain, itself included. Non-core ones are left out
    /// unless `follows_oversized_sets` is set.
    members: Vec<NodeIndex>,
    /// See [`Federation::is_non_core`].
    non_core_members: BTreeSet<NodeIndex>,
    follows_oversized_sets: bool,
    /// Each distinct quorum set of `members`, with the indexes into `members` of the nodes that declared it.
    distinct_sets: Vec<(Arc<QuorumSet>, Vec<usize>)>,
}

/// The lengths that pass a rule, by the kind of evidence. Votes count only within their plan's term, and accepts for
/// all earlier terms too.
#[derive(Clone, Copy, Debug)]
pub struct Tally<const N: usize> {
    pub by_votes: [u32; N],
    pub by_accepts: [u32; N],
}

impl<const N: usize> Tally<N> {
    /// Returns the result for logs that have a single term.
    pub fn get_lengths(self) -> [u32; N] {
        combine_lanes(self.by_votes, self.by_accepts, u32::max)
    }
}

impl Federation {
    pub fn new(own_node: Option<NodeIndex>, own_set: impl Into<Arc<QuorumSet>>) -> Self {
        let own_set = own_set.into();
        let declared_sets = own_node.map(|node| (node, own_set.clone())).into_iter().collect();
        let mut federation = Self {
            own_node,
            own_set,
            fast_set: None,
            echo_rule: None,
            has_short_certificates: false,
            declared_sets,
            members: Vec::new(),
            non_core_members: BTreeSet::new(),
            follows_oversized_sets: true,
            distinct_sets: Vec::new(),
        };
        federation.rebuild_members();
        federation
    }

    /// Also accepts and finalizes what a fast quorum backs. Has no effect if the own set has no fast set or, under an
    /// echo rule, is not the planned one.
    pub fn enable_one_exchange(&mut self) {
        self.fast_set = match &self.echo_rule {
            None => self.own_set.derive_fast_set().ok(),
            Some(rule) => rule
                .is_planned_set(&self.own_set)
                .then(|| QuorumSet { threshold: rule.get_fast_threshold() as u32, ..(*self.own_set).clone() }),
        };
    }

    /// Returns whether the certificate threshold suffices for this node. Otherwise it needs a whole quorum.
    pub fn has_short_certificates(&self) -> bool {
        self.has_short_certificates
    }

    /// Votes on a majority's echoes instead of on sight. It must precede every other change.
    pub(crate) fn set_echo_rule(&mut self, echo_rule: Arc<EchoRule>, allows_short_certificates: bool) {
        self.has_short_certificates = allows_short_certificates && echo_rule.is_planned_set(&self.own_set);
        self.echo_rule = Some(echo_rule);
        self.rebuild_members();
    }

    pub fn get_echo_rule(&self) -> Option<&EchoRule> {
        self.echo_rule.as_deref()
    }

    /// Returns the phase that holds the votes of federated voting.
    pub fn get_vote_phase(&self) -> VotePhase {
        if self.echo_rule.is_some() { VotePhase::Voted } else { VotePhase::Echoed }
    }

    pub fn get_own_node(&self) -> Option<NodeIndex> {
        self.own_node
    }

    pub fn get_own_set(&self) -> &QuorumSet {
        &self.own_set
    }

    /// Returns the nodes whose statements can matter here, in ascending order.
    pub fn get_members(&self) -> &[NodeIndex] {
        &self.members
    }

    pub fn is_member(&self, node: NodeIndex) -> bool {
        self.members.binary_search(&node).is_ok()
    }

    /// Sets whether non-core nodes are members, as they are at first. Returns whether that is a change.
    ///
    /// One Byzantine node can name a thousand nodes. Leaving them out is safe, because it only hides quorums. A caller
    /// that does so must follow them again when [`Self::find_provisional_lengths`] shows that the other quorums have
    /// fallen silent.
    pub fn follow_oversized_sets(&mut self, follows_oversized_sets: bool) -> bool {
        let is_change =
            std::mem::replace(&mut self.follows_oversized_sets, follows_oversized_sets) != follows_oversized_sets;
        self.rebuild_members();
        is_change
    }

    /// Returns whether `node` is reachable only through an oversized set, while the other members, the *core*, contain
    /// a quorum.
    pub fn is_non_core(&self, node: NodeIndex) -> bool {
        self.non_core_members.contains(&node)
    }

    pub fn has_non_core_members(&self) -> bool {
        !self.non_core_members.is_empty()
    }

    /// Lists the members' sets that name this node, except the own one.
    fn list_naming_sets(&self) -> impl Iterator<Item = &Arc<QuorumSet>> {
        let other_sets = self.distinct_sets.iter().map(|(set, _)| set).filter(|set| !Arc::ptr_eq(set, &self.own_set));
        other_sets.filter(|set| self.own_node.is_some_and(|node| set.collect_nodes().contains(&node)))
    }

    /// Returns whether a member has declared another set that names this node. An oversized one counts only while such
    /// sets are followed.
    pub fn is_named_by_member(&self) -> bool {
        self.list_naming_sets()
            .any(|set| self.follows_oversized_sets || !is_oversized(set, &self.own_set.collect_nodes()))
    }

    /// Returns whether the declared sets of a blocking set name this node, or leave no quorum without it whatever the
    /// other members declare, with or without the `convicted` ones. Byzantine members alone cause neither unless they are
    /// a blocking set.
    pub fn is_needed_by_members(&self, convicted: &BTreeSet<NodeIndex>) -> bool {
        let Some(own_node) = self.own_node.filter(|_| self.list_naming_sets().next().is_some()) else { return false };
        let names_own_node =
            |node| self.get_declared_set(node).is_some_and(|set| set.collect_nodes().contains(&own_node));
        let members = BTreeSet::from_iter(self.members.iter().copied());
        let is_in_every_quorum = |nodes: BTreeSet<NodeIndex>| {
            !self.may_contain_quorum(&nodes - &[own_node].into()) && self.may_contain_quorum(nodes)
        };
        self.find_blocking_lengths(|node| [u32::from(names_own_node(node))]) == [1]
            || (!convicted.is_empty() && is_in_every_quorum(&members - convicted))
            || is_in_every_quorum(members)
    }

    /// Records the quorum set in the latest statement of `node`. Returns whether it differs from the previous one.
    pub fn declare_quorum_set(&mut self, node: NodeIndex, quorum_set: &QuorumSet) -> bool {
        let previous_set = self.get_declared_set(node);
        if Some(node) == self.own_node || previous_set.is_some_and(|set| **set == *quorum_set) {
            return false;
        }
        // A weaker set could accept against a fast quorum, so its node counts as silent. A node that has such a set
        // itself relies on its own slices alone.
        let is_weaker = |rule: &Arc<EchoRule>| rule.is_required_by(&self.own_set) && !rule.is_required_by(quorum_set);
        if self.echo_rule.as_ref().is_some_and(is_weaker) {
            let is_change = previous_set.is_some();
            self.declared_sets.retain(|&(declarer, _)| declarer != node);
            self.rebuild_members();
            return is_change;
        }
        let is_first_declaration = previous_set.is_none();
        let mut known_sets = std::iter::once(&self.own_set).chain(self.declared_sets.iter().map(|(_, set)| set));
        let shared_set = known_sets.find(|set| ***set == *quorum_set).cloned();
        let shared_set = shared_set.unwrap_or_else(|| Arc::new(quorum_set.clone()));
        let set_index = self.distinct_sets.iter().position(|(set, _)| Arc::ptr_eq(set, &shared_set));
        match self.declared_sets.binary_search_by_key(&node, |&(declarer, _)| declarer) {
            Ok(index) => self.declared_sets[index].1 = shared_set,
            Err(index) => self.declared_sets.insert(index, (node, shared_set)),
        }
        match (self.members.binary_search(&node), set_index) {
            (Err(_), _) => {}
            // The common case names no new node, so the members stay the same.
            (Ok(member_index), Some(set_index)) if is_first_declaration && self.is_uniform() => {
                let indexes = &mut self.distinct_sets[set_index].1;
                indexes.insert(indexes.partition_point(|&index| index < member_index), member_index);
            }
            _ => self.rebuild_members(),
        }
        true
    }

    /// Returns the quorum set that `node` last declared.
    pub fn get_declared_set(&self, node: NodeIndex) -> Option<&Arc<QuorumSet>> {
        let index = self.declared_sets.binary_search_by_key(&node, |&(declarer, _)| declarer).ok()?;
        Some(&self.declared_sets[index].1)
    }

    /// Returns whether no member has declared a set other than the own set.
    fn is_uniform(&self) -> bool {
        self.distinct_sets.iter().all(|(set, _)| Arc::ptr_eq(set, &self.own_set))
    }

    /// Returns whether every member has declared the own set. This common case needs no lookup per node.
    fn is_unanimous(&self) -> bool {
        self.is_uniform() && self.distinct_sets.first().is_some_and(|(_, indexes)| indexes.len() == self.members.len())
    }

    /// Returns the lengths that satisfy `set`, where a node that has not declared the own set counts as 0. `set` must
    /// name only nodes of the own set.
    fn find_own_set_lengths<const N: usize>(
        &self,
        set: &QuorumSet,
        get_lengths: &impl Fn(NodeIndex) -> [u32; N],
    ) -> [u32; N] {
        let is_own_set = |set| Arc::ptr_eq(set, &self.own_set);
        let is_unanimous = self.is_unanimous();
        set.find_satisfied_lengths(&|node| {
            if is_unanimous || self.get_declared_set(node).is_some_and(is_own_set) { get_lengths(node) } else { [0; N] }
        })
    }

    /// Returns `get_lengths` with 0 for the nodes that an echo rule counts as silent.
    fn restrict_to_declarers<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex) -> [u32; N],
    ) -> impl Fn(NodeIndex) -> [u32; N] {
        let is_unanimous = self.is_unanimous();
        move |node| if is_unanimous || self.get_declared_set(node).is_some() { get_lengths(node) } else { [0; N] }
    }

    /// The vote rule under an echo rule: a majority has echoed the length. An accept counts too, because it replaces
    /// its node's echo in statements, and no conflicting entry can be accepted any more.
    pub fn find_vote_lengths<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        let Some(rule) = &self.echo_rule else { return [0; N] };
        let get_backed = self.restrict_to_declarers(include_accepts(VotePhase::Echoed, &get_lengths));
        rule.find_reached_lengths(rule.get_vote_threshold(), &get_backed)
    }

    /// The accept rule: a quorum has voted for or accepted the length, or a blocking set has accepted it. A fast
    /// quorum, if enabled, counts even without this node's own vote.
    pub fn find_acceptable_lengths<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> Tally<N> {
        let quorum_lengths = self.find_quorum_lengths(include_accepts(self.get_vote_phase(), &get_lengths));
        Tally {
            by_votes: combine_lanes(quorum_lengths, self.find_fast_lengths(&get_lengths), u32::max),
            by_accepts: self.find_blocking_lengths(|node| get_lengths(node, VotePhase::Accepted)),
        }
    }

    /// The finality rule: a quorum has accepted the length or, if enabled, a fast quorum backs it.
    pub fn find_final_lengths<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> Tally<N> {
        Tally {
            by_votes: self.find_fast_lengths(&get_lengths),
            by_accepts: self.find_quorum_lengths(|node| get_lengths(node, VotePhase::Accepted)),
        }
    }

    /// Returns the lengths that are final but for this node's own accept, which counts only where a set names the node.
    pub fn find_confirmed_lengths<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> Tally<N> {
        let by_accepts = self.find_slice_lengths(|node| get_lengths(node, VotePhase::Accepted));
        Tally { by_votes: self.find_fast_lengths(&get_lengths), by_accepts }
    }

    /// Returns the greatest lengths that a blocking set reaches.
    ///
    /// Under an echo rule it must block the planned set. One faulty node that an owner requires in addition could
    /// otherwise make that owner's node accept against a fast quorum.
    pub fn find_blocking_lengths<const N: usize>(&self, get_lengths: impl Fn(NodeIndex) -> [u32; N]) -> [u32; N] {
        match &self.echo_rule {
            Some(rule) => rule.get_planned_set().find_blocking_lengths(&self.restrict_to_declarers(get_lengths)),
            None => self.own_set.find_blocking_lengths(&get_lengths),
        }
    }

    /// Returns the lengths that a blocking set has accepted, or could accept by the votes on `vote_phase`. Unlike the
    /// accept rule it needs no vote of this node.
    pub fn find_decided_lengths<const N: usize>(
        &self,
        vote_phase: VotePhase,
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        let lengths = self.find_member_lengths(include_accepts(vote_phase, &get_lengths), |_| true);
        self.find_blocking_lengths(|node| {
            combine_lanes(self.look_up(&lengths, node), get_lengths(node, VotePhase::Accepted), u32::max)
        })
    }

    /// Returns what the validators have decided, which covers all that any node can have finalized on their word.
    ///
    /// Under an echo rule that includes the echoes of a fast quorum, whose members may be lost before they vote. An accept
    /// replaces an echo in statements, so it counts too: either an honest member has accepted the entry, or an honest
    /// majority has echoed it. An honest echo is unique whatever set its node declares.
    pub(crate) fn tally_decisions<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> Tally<N> {
        let get_accepted = |node| get_lengths(node, VotePhase::Accepted);
        let fast_lengths = self.echo_rule.as_ref().map_or([0; N], |rule| {
            let get_accepted = self.restrict_to_declarers(get_accepted);
            let get_backed = |node| combine_lanes(get_lengths(node, VotePhase::Echoed), get_accepted(node), u32::max);
            rule.find_reached_lengths(rule.get_fast_threshold(), &get_backed)
        });
        Tally {
            by_votes: combine_lanes(
                self.find_decided_lengths(self.get_vote_phase(), &get_lengths),
                fast_lengths,
                u32::max,
            ),
            by_accepts: self.find_blocking_lengths(get_accepted),
        }
    }

    /// Returns the set that must have stopped a log before [`Self::find_stopped_value`] can bound it.
    pub fn build_stop_set(&self) -> QuorumSet {
        self.echo_rule.as_ref().map_or_else(|| QuorumSet::clone(&self.own_set), |rule| rule.build_stop_set())
    }

    /// Returns the greatest value that is reached by so many nodes that one of them has honestly echoed or accepted
    /// whatever is ever decided.
    pub fn find_stopped_value(&self, get_value: impl Fn(NodeIndex) -> u32) -> u32 {
        let get_values = |node| [get_value(node)];
        let [value] = match &self.echo_rule {
            Some(rule) => rule.find_reached_lengths(rule.get_stop_threshold(), &self.restrict_to_declarers(get_values)),
            None => self.find_quorum_lengths(get_values),
        };
        value
    }

    /// Returns the greatest lengths that a whole quorum of this node reaches. With accepted lengths as the input, this
    /// is the finality rule of two exchanges.
    ///
    /// A quorum contains a slice of each of its members. So each member's length is lowered to what one of its slices
    /// reaches, until nothing changes: the greatest fixed point. A member with an unknown quorum set counts as 0.
    pub fn find_quorum_lengths<const N: usize>(&self, get_lengths: impl Fn(NodeIndex) -> [u32; N]) -> [u32; N] {
        self.require_own_node(&get_lengths, || self.find_slice_lengths(&get_lengths))
    }

    /// Like [`Self::find_quorum_lengths`], but requires this node only where a set names it.
    pub fn find_slice_lengths<const N: usize>(&self, get_lengths: impl Fn(NodeIndex) -> [u32; N]) -> [u32; N] {
        match self.is_uniform() {
            true => self.find_own_set_lengths(&self.own_set, &get_lengths),
            false => self.find_fixed_point(get_lengths, |_| true),
        }
    }

    /// Lowers the result of `find_lengths` to this node's own lengths, because each of its quorums contains it.
    fn require_own_node<const N: usize>(
        &self,
        get_lengths: &impl Fn(NodeIndex) -> [u32; N],
        find_lengths: impl FnOnce() -> [u32; N],
    ) -> [u32; N] {
        let own_lengths = self.own_node.map_or([u32::MAX; N], get_lengths);
        if has_nonzero_lane(&own_lengths) { combine_lanes(find_lengths(), own_lengths, u32::min) } else { own_lengths }
    }

    /// Like [`Self::find_quorum_lengths`], but assumes that every oversized set is satisfied. No quorum reaches more,
    /// whatever the non-core members have backed.
    pub fn find_provisional_lengths<const N: usize>(&self, get_lengths: impl Fn(NodeIndex) -> [u32; N]) -> [u32; N] {
        let own_nodes = self.own_set.collect_nodes();
        self.require_own_node(&get_lengths, || {
            self.find_fixed_point(&get_lengths, |set| !is_oversized(set, &own_nodes))
        })
    }

    fn find_fixed_point<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex) -> [u32; N],
        is_required: impl Fn(&QuorumSet) -> bool,
    ) -> [u32; N] {
        let lengths = self.find_member_lengths(get_lengths, is_required);
        self.own_set.find_satisfied_lengths(&|node| self.look_up(&lengths, node))
    }

    /// Returns, for each member, the greatest lengths that one of its quorums reaches.
    fn find_member_lengths<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex) -> [u32; N],
        is_required: impl Fn(&QuorumSet) -> bool,
    ) -> Vec<[u32; N]> {
        let mut lengths = vec![[0; N]; self.members.len()];
        for &index in self.distinct_sets.iter().flat_map(|(_, indexes)| indexes) {
            lengths[index] = get_lengths(self.members[index]);
        }
        let mut is_stable = false;
        while !is_stable {
            is_stable = true;
            for (quorum_set, indexes) in self.distinct_sets.iter().filter(|(set, _)| is_required(set)) {
                let satisfied = quorum_set.find_satisfied_lengths(&|node| self.look_up(&lengths, node));
                for &index in indexes {
                    let lowered = combine_lanes(lengths[index], satisfied, u32::min);
                    // Lowering nodes to what a set reaches does not change what that same set reaches.
                    is_stable &= lowered == lengths[index] || self.distinct_sets.len() == 1;
                    lengths[index] = lowered;
                }
            }
        }
        lengths
    }

    /// Returns the greatest lengths that a fast quorum backs, or 0 if one-exchange finality is not enabled.
    ///
    /// Without an echo rule it counts only nodes that declared `own_set`: the honest ones among them are then a quorum
    /// by themselves, which no other node can block. With one, only echoes count, because a node that has accepted an
    /// entry may have echoed a conflicting one.
    pub fn find_fast_lengths<const N: usize>(
        &self,
        get_lengths: impl Fn(NodeIndex, VotePhase) -> [u32; N],
    ) -> [u32; N] {
        match (&self.fast_set, &self.echo_rule) {
            (None, _) => [0; N],
            (Some(fast_set), None) => {
                self.find_own_set_lengths(fast_set, &include_accepts(VotePhase::Echoed, &get_lengths))
            }
            (Some(fast_set), Some(_)) => fast_set
                .find_satisfied_lengths(&self.restrict_to_declarers(|node| get_lengths(node, VotePhase::Echoed))),
        }
    }

    fn look_up<const N: usize>(&self, lengths: &[[u32; N]], node: NodeIndex) -> [u32; N] {
        self.members.binary_search(&node).map_or([0; N], |index| lengths[index])
    }

    /// Returns the nodes reachable from the own set through the declared sets for which `is_followed` holds.
    fn collect_members(&self, is_followed: impl Fn(&QuorumSet) -> bool) -> BTreeSet<NodeIndex> {
        let mut members = BTreeSet::new();
        let mut expanded_sets = BTreeSet::new();
        let mut queue: Vec<NodeIndex> = self.own_set.collect_nodes().into_iter().chain(self.own_node).collect();
        queue.extend(self.echo_rule.iter().flat_map(|rule| &rule.get_planned_set().validators));
        while let Some(node) = queue.pop() {
            if members.insert(node)
                && let Some(quorum_set) = self.get_declared_set(node)
                && expanded_sets.insert(quorum_set)
                && is_followed(quorum_set)
            {
                queue.extend(quorum_set.collect_nodes());
            }
        }
        members
    }

    /// A node whose set is still unknown is assumed to have a slice within `nodes`.
    fn may_contain_quorum(&self, mut nodes: BTreeSet<NodeIndex>) -> bool {
        loop {
            let contains = |node| nodes.contains(&node);
            let lacks_slice =
                |&node: &_| self.get_declared_set(node).is_some_and(|set| !set.is_satisfied_by(&contains));
            let Some(node) = nodes.iter().copied().find(lacks_slice) else {
                return self.own_set.is_satisfied_by(&contains);
            };
            nodes.remove(&node);
        }
    }

    fn rebuild_members(&mut self) {
        let (members, own_nodes) = (self.collect_members(|_| true), self.own_set.collect_nodes());
        let core = self.collect_members(|set| !is_oversized(set, &own_nodes));
        self.non_core_members = &members - &core;
        if !self.non_core_members.is_empty() && !self.may_contain_quorum(core) {
            self.non_core_members.clear();
        }
        self.members =
            members.into_iter().filter(|&node| self.follows_oversized_sets || !self.is_non_core(node)).collect();
        let mut distinct_sets: BTreeMap<&Arc<QuorumSet>, Vec<usize>> = BTreeMap::new();
        for (index, &node) in self.members.iter().enumerate() {
            if let Some(quorum_set) = self.get_declared_set(node) {
                distinct_sets.entry(quorum_set).or_default().push(index);
            }
        }
        self.distinct_sets = distinct_sets.into_iter().map(|(set, indexes)| (set.clone(), indexes)).collect();
    }
}

/// Returns a function that gives the lengths which a node backs on `phase`, or has accepted.
pub(crate) fn include_accepts<const N: usize>(
    phase: VotePhase,
    get_lengths: &impl Fn(NodeIndex, VotePhase) -> [u32; N],
) -> impl Fn(NodeIndex) -> [u32; N] {
    move |node| combine_lanes(get_lengths(node, phase), get_lengths(node, VotePhase::Accepted), u32::max)
}

fn is_oversized(set: &QuorumSet, own_nodes: &BTreeSet<NodeIndex>) -> bool {
    set.collect_nodes().difference(own_nodes).count() > MAX_OUTSIDE_NODE_COUNT
}

#[inline(always)]
pub(crate) fn combine_lanes<const N: usize>(
    left: [u32; N],
    right: [u32; N],
    combine: impl Fn(u32, u32) -> u32,
) -> [u32; N] {
    std::array::from_fn(|lane| combine(left[lane], right[lane]))
}
