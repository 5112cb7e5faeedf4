//! The treasurer's statement of a road that may close.

use serde::{Deserialize, Serialize};

/// For each `name`, the highest record number stands.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RoadDeclaration {
    pub name: String,
    /// The valleys that the closure cuts off from all others. Without any, the record withdraws the road.
    pub valleys: Vec<String>,
    /// When it closes and opens, in Unix seconds, and whether that repeats each year. `None` if it may close at any time.
    pub season: Option<(i64, i64, bool)>,
    /// The fewest Byzantine validators that the sets of `valleys` may tolerate in order to stay on their side.
    pub min_tolerance: Option<u8>,
}
