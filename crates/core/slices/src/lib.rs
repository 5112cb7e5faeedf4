//! Quorum sets for a whole roster: their files, how to choose them, what they tolerate and how fast they can be.
//!
//! A [`QuorumPlan`] has all sets. For the logs of one valley it gives a *system*: a `Vec<QuorumSet>` indexed by
//! charger.

mod analysis;
mod file;
mod limit;
mod named;
mod plan;
mod quorum_plan;
mod roads;
mod traffic;
mod voting_rules;

pub use analysis::{
    Analysis, FaultImpact, PlanTolerance, SmallestSet, Tolerance, analyze_quorum_sets, assess_faults,
    compute_tolerance, find_change_splitting_set,
};
pub use file::{SlicesFileError, read_slices, read_slices_for_analysis, write_slices, write_valley_sets};
pub use limit::{FINALITY_EXCHANGE_COUNT, Limit, LimitSummary, SCP_EXCHANGE_COUNT, Stage, compute_limit};
pub use named::{NamedQuorumSet, ResolveError};
pub use plan::{
    DEFAULT_VALLEY_TOLERANCE, EXTRA_BYZANTINE_TOLERANCE, MAX_VALLEY_TOLERANCE, NearbyPlan, PlanSummary,
    REGIONAL_BYZANTINE_TOLERANCE, TARGET_BYZANTINE_TOLERANCE, TARGET_VALLEY_TOLERANCE, plan_backbone, plan_default,
    plan_diverse, plan_nearby, plan_regional, plan_search,
};
pub use quorum_plan::{QuorumPlan, ValleySets};
pub use roads::{
    FOUNDING_HORIZON_S, ReducedTolerance, RoadConstraint, RoadImpact, RoadSides, assess_roads, compute_flat_tolerance,
};
pub use traffic::{MAX_PERIOD_DAYS, PlugIn, TrafficHistory};
pub use voting_rules::VotingRules;
