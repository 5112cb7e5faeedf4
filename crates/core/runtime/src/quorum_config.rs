//! The quorum sets in the configuration of a charger or the office.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use cowbridge_fba::{FastPath, PlanConsent, QuorumPolicy, QuorumRule};
use cowbridge_protocol::{ChargerId, Directory};
use cowbridge_slices::{NamedQuorumSet, ResolveError};
use serde::{Deserialize, Serialize};

use crate::RuntimeError;

const ROSTER_ADVICE: &str = "check the spelling, or install the office's current genesis file if it joined later";

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct QuorumConfig {
    /// `false` disables fast quorums, and `true` enables them without an echo rule too. See [`FastPath`].
    pub one_exchange: Option<bool>,
    /// `false` pins the configured sets. Otherwise a set follows the office's plans if it contains the office's set.
    pub follow_plans: Option<bool>,
    /// Refuses plans that tolerate fewer Byzantine validators.
    pub min_plan_tolerance: Option<u32>,
    /// For the logs of every valley that is not in `valley_quorum_sets`.
    pub quorum_set: NamedQuorumSet,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub valley_quorum_sets: BTreeMap<String, NamedQuorumSet>,
}

impl QuorumConfig {
    /// Returns the sets of `policy` with the default options.
    pub fn from_sets(policy: &QuorumPolicy, get_name: &impl Fn(ChargerId) -> String) -> Self {
        let name_set = |rule: &QuorumRule| NamedQuorumSet::from_indexed(&rule.quorum_set, get_name);
        Self {
            one_exchange: None,
            follow_plans: None,
            min_plan_tolerance: None,
            quorum_set: name_set(&policy.default_rule),
            valley_quorum_sets: policy
                .valley_rules
                .iter()
                .map(|(valley, rule)| (valley.clone(), name_set(rule)))
                .collect(),
        }
    }

    fn get_fast_path(&self) -> FastPath {
        match self.one_exchange {
            None => FastPath::default(),
            Some(true) => FastPath::Always,
            Some(false) => FastPath::Never,
        }
    }

    /// Resolves the names of chargers and valleys. `path` is the configuration file, for error messages.
    pub fn resolve_policy(&self, directory: &Directory, path: &Path) -> Result<QuorumPolicy, RuntimeError> {
        let reject = |reason: String| RuntimeError::reject_file(path, reason);
        let list_chargers = || directory.list_chargers().map(|(id, info)| (info, directory.get_voter(id)));
        let ids: HashMap<&str, ChargerId> = list_chargers().map(|(info, id)| (info.name.as_str(), id)).collect();
        let resolve_set = |key: &str, set: &NamedQuorumSet| {
            set.resolve_names(&|name| ids.get(name).copied()).map_err(|error| match error {
                ResolveError::UnknownValidator(_) => reject(format!("{key}: {error}; {ROSTER_ADVICE}")),
                _ => reject(format!("{key}: {error}")),
            })
        };
        let fast_path = self.get_fast_path();
        let resolve_rule =
            |key: &str, set| resolve_set(key, set).map(|set| QuorumRule { quorum_set: set.into(), fast_path });
        let default_rule = resolve_rule("quorum_set", &self.quorum_set)?;
        let valleys =
            std::collections::HashSet::<&str>::from_iter(list_chargers().map(|(info, _)| info.valley.as_str()));
        let mut valley_rules = BTreeMap::new();
        for (valley, set) in &self.valley_quorum_sets {
            if !valleys.contains(valley.as_str()) {
                return Err(reject(format!("valley {valley:?} is not in the roster; {ROSTER_ADVICE}")));
            }
            valley_rules.insert(valley.clone(), resolve_rule(&format!("valley_quorum_sets.{valley:?}"), set)?);
        }
        let plan_consent = PlanConsent {
            is_pinned: self.follow_plans == Some(false),
            min_fault_tolerance: self.min_plan_tolerance.unwrap_or(0),
        };
        Ok(QuorumPolicy { default_rule, valley_rules, plan_consent })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No release has written `one_exchange` into a file, so existing installations get the default too.
    #[test]
    fn fast_path_needs_an_echo_rule_unless_the_owner_enables_it() {
        for (line, expected) in [
            ("", FastPath::UnderEchoRule),
            ("one_exchange = true", FastPath::Always),
            ("one_exchange = false", FastPath::Never),
        ] {
            let text = format!("{line}\n[quorum_set]\nthreshold = 1\nvalidators = ['a']");
            assert_eq!(toml::from_str::<QuorumConfig>(&text).unwrap().get_fast_path(), expected, "line={line:?}");
        }
    }
}
