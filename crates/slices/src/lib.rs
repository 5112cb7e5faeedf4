//! Quorum sets for a whole roster: their files, how to choose them, what they tolerate and how fast they can be.
//!
//! A configuration is a `Vec<QuorumSet>` indexed by charger.

mod analysis;
mod file;
mod limit;
mod named;
mod plan;
mod traffic;

pub use analysis::{
    Analysis, FastPath, FastTolerance, FaultImpact, SmallestSet, Tolerance, analyze_quorum_sets, assess_faults,
    compute_tolerance, find_change_splitting_set,
};
pub use file::{SlicesFileError, read_slices, read_slices_for_analysis, write_slices};
pub use limit::{FINALITY_EXCHANGE_COUNT, Limit, LimitSummary, SCP_EXCHANGE_COUNT, compute_limit};
pub use named::{NamedQuorumSet, ResolveError};
pub use plan::{
    DEFAULT_FAST_MARGIN, TARGET_LIAR_TOLERANCE, TARGET_VALLEY_TOLERANCE, plan_backbone, plan_default, plan_diverse,
    plan_one_exchange, plan_search,
};
pub use traffic::{PlugIn, TrafficHistory};
