//! A charger: a [`Node`](cowbridge_node::Node) that sells energy against escrow and writes its own log.
//!
//! A sale needs no news and no finality, so it goes on in a valley that is cut off.

mod advance;
mod charger;
mod contact;
mod deferred;
mod draft;
mod sale;
mod sale_exchange;
mod session_control;
mod transfer;

pub use charger::{Charger, Session};
pub use contact::{ChargerContact, Progress};
