//! A charger: a [`Node`](cowbridge_node::Node) that sells energy against escrow and writes its own log.
//!
//! A sale needs no updates and no finality, so it goes on in a valley that is cut off.

mod admission;
mod advance;
mod authorization;
mod blocking;
mod charger;
mod contact;
mod deferred;
mod draft;
mod faults;
mod health;
mod machine;
mod meter_values;
mod outage;
mod pricing;
mod report;
mod resources;
mod sale;
mod sale_exchange;
mod session_control;
mod successor_log;
mod transfer;
mod tuning;
mod voucher;
mod write_limit;

pub use admission::{MAX_ACTIVE_CONTACT_COUNT, MAX_OPENING_CONTACT_COUNT};
pub use blocking::BlockingContact;
pub use charger::{Charger, Session};
pub use health::UpgradeNeed;
pub use machine::{ContactId, Input, Output, Reply};
pub use meter_values::MeterValueStore;
pub use tuning::Tuning;
