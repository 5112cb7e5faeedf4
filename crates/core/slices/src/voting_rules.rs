//! The voting rules with which a cooperative is founded.

use cowbridge_fba::{EchoRule, FastPath, QuorumSet, check_one_exchange};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum VotingRules {
    /// An [`EchoRule`] for each valley whose sets gain from one, and otherwise `TwoExchanges`.
    #[default]
    OnEchoes,
    /// Votes on sight, with fast quorums. Without a fast quorum it takes one exchange fewer than an echo rule, but a
    /// few silent validators prevent one. It suits a region whose roads are often closed
    /// (`journal/decisions/agreement/echo-rule.md`).
    OnSight,
    /// Votes on sight, without fast quorums.
    TwoExchanges,
}

impl VotingRules {
    pub fn get_fast_path(self) -> FastPath {
        match self {
            Self::OnEchoes => FastPath::UnderEchoRule,
            Self::OnSight => FastPath::Always,
            Self::TwoExchanges => FastPath::Never,
        }
    }

    /// `quorum_sets` has each charger's set for the logs of one valley.
    pub fn find_echo_rule(self, quorum_sets: &[QuorumSet]) -> Option<EchoRule> {
        let shared_set = (self == Self::OnEchoes).then(|| check_one_exchange(quorum_sets).ok())??;
        let on_sight_threshold = shared_set.derive_fast_set().ok()?.threshold;
        EchoRule::with_full_tolerance(shared_set).filter(|rule| rule.get_fast_threshold() < on_sight_threshold as usize)
    }

    /// Returns the outermost threshold of a fast quorum, if all of `quorum_sets` follow one set that has them.
    pub fn find_fast_threshold(self, quorum_sets: &[QuorumSet]) -> Option<usize> {
        let echo_rule = self.find_echo_rule(quorum_sets);
        let is_enabled = self.get_fast_path().is_enabled(echo_rule.as_ref());
        let fast_set = is_enabled.then(|| check_one_exchange(quorum_sets).ok()?.derive_fast_set().ok())??;
        Some(echo_rule.map_or(fast_set.threshold as usize, |rule| rule.get_fast_threshold()))
    }
}
