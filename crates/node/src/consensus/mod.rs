//! Federated voting, with one committee per origin valley.

mod committee;
mod committees;
mod lanes;
mod member;
mod validators;

pub(crate) use committee::Committee;
pub(crate) use committees::Committees;
pub(crate) use lanes::{LANE_COUNT, Lanes, combine_lanes};
