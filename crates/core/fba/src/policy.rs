//! One node's choice of validators for every log.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{EchoRule, Federation, NodeIndex, QuorumSet};

/// Where a node finalizes on a fast quorum. See [`Federation::enable_one_exchange`].
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum FastPath {
    Never,
    /// Wherever its set has fast quorums. It can then conflict with an intertwined node that has another set.
    Always,
    /// Under an echo rule that [covers the planned set](EchoRule::tolerates_every_non_splitting_set). Elsewhere the
    /// owners write their own sets, and a node cannot know who is intertwined with it.
    #[default]
    UnderEchoRule,
}

impl FastPath {
    pub fn is_enabled(self, echo_rule: Option<&EchoRule>) -> bool {
        match self {
            Self::Never => false,
            Self::Always => true,
            Self::UnderEchoRule => echo_rule.is_some_and(EchoRule::tolerates_every_non_splitting_set),
        }
    }
}

/// How one node judges the logs of one origin valley. Clones share the quorum set.
#[derive(Clone, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct QuorumRule {
    pub quorum_set: Arc<QuorumSet>,
    pub fast_path: FastPath,
}

impl QuorumRule {
    /// Returns a rule with [`FastPath::Always`].
    pub fn new(quorum_set: impl Into<Arc<QuorumSet>>) -> Self {
        Self { quorum_set: quorum_set.into(), fast_path: FastPath::Always }
    }

    /// `own_node` is `None` for a node that casts no vote on these logs.
    pub fn build_federation(&self, own_node: Option<NodeIndex>) -> Federation {
        self.build_plan_federation(own_node, None)
    }

    /// Like [`Self::build_federation`], under a plan that may have an `echo_rule`.
    pub fn build_plan_federation(&self, own_node: Option<NodeIndex>, echo_rule: Option<Arc<EchoRule>>) -> Federation {
        let mut federation = Federation::new(own_node, self.quorum_set.clone());
        if let Some(echo_rule) = echo_rule {
            federation.set_echo_rule(echo_rule, self.fast_path != FastPath::Never);
        }
        if self.fast_path.is_enabled(federation.get_echo_rule()) {
            federation.enable_one_exchange();
        }
        federation
    }
}

/// One node's rules. Each log is its own instance of federated voting, so the rules of two valleys need not intersect.
#[derive(Clone, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct QuorumPolicy {
    /// Applies to the logs of every valley that is not in `valley_rules`.
    pub default_rule: QuorumRule,
    /// By the name of the valley of the log's origin.
    pub valley_rules: BTreeMap<String, QuorumRule>,
    pub plan_consent: PlanConsent,
}

/// Which published plans a node's owner follows. A log that switches to any other plan stalls at this node.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct PlanConsent {
    /// Follow no plan.
    pub is_pinned: bool,
    /// Follow only plans that this many faulty validators can neither split nor block.
    pub min_fault_tolerance: u32,
}

impl PlanConsent {
    /// `planned_set` is flat and valid.
    pub fn allows_plan(&self, planned_set: &QuorumSet) -> bool {
        !self.is_pinned && planned_set.count_tolerated_members() >= Some(self.min_fault_tolerance)
    }
}

impl QuorumPolicy {
    /// Returns the rule for the logs whose origin is in `valley`.
    pub fn get_rule(&self, valley: &str) -> &QuorumRule {
        self.valley_rules.get(valley).unwrap_or(&self.default_rule)
    }

    /// Returns the default rule, then the rules of the valleys.
    pub fn list_rules(&self) -> impl Iterator<Item = &QuorumRule> {
        [&self.default_rule].into_iter().chain(self.valley_rules.values())
    }

    /// Sets `fast_path` in every rule.
    pub fn with_fast_path(mut self, fast_path: FastPath) -> Self {
        self.default_rule.fast_path = fast_path;
        self.valley_rules.values_mut().for_each(|rule| rule.fast_path = fast_path);
        self
    }
}

/// One quorum set for all logs.
impl From<QuorumSet> for QuorumPolicy {
    fn from(quorum_set: QuorumSet) -> Self {
        Self {
            default_rule: QuorumRule::new(quorum_set),
            valley_rules: BTreeMap::new(),
            plan_consent: PlanConsent::default(),
        }
    }
}
