//! Federated voting over append-only logs. This crate knows nothing of payments, signatures or I/O.
//!
//! There is one voting instance per (log, sequence number). Backing an entry backs its prefix, so a node's position on
//! one branch of a log is a length, and each rule of federated voting becomes a maximum over lengths:
//!
//! - [`QuorumSet`] is one node's choice of slices, and [`QuorumPolicy`] has one for the logs of each origin valley.
//! - [`Federation`] computes the lengths that a quorum, or a blocking set, backs.
//! - [`EchoRule`] adds a phase before the vote, with which finality usually takes one exchange.
//! - [`Succession`] combines the federations of successive plans, for logs whose validators change.
//! - [`Ballot`] is the durable state of one node for one log, and enforces the transitions that are legal.
//! - [`CertifiedPrefix`] is what a node knows to be final from signed checkpoints, without the entries.
//! - [`check_one_exchange`] tells whether a configuration may finalize after one exchange instead of two.

mod ballot;
mod certificate;
mod echo_rule;
mod federation;
mod one_exchange;
mod policy;
mod quorum_set;
mod succession;

pub use ballot::{Ballot, VotePhase};
pub use certificate::CertifiedPrefix;
/// The nodes of the agreement are the chargers.
pub use cowbridge_ids::ChargerId as NodeIndex;
pub use echo_rule::{EchoRule, EchoRuleError};
pub use federation::{Federation, Tally};
pub use one_exchange::{OneExchangeError, check_one_exchange};
pub use policy::{FastPath, PlanConsent, QuorumPolicy, QuorumRule};
pub use quorum_set::{MAX_QUORUM_SET_DEPTH, QuorumSet, QuorumSetError};
pub use succession::{PlanFederation, PlanId, PlanSwitch, Succession, Terms};
