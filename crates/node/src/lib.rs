//! What a charger and the office have in common: a replica of every log, federated voting on it, its storage, and the
//! answering end of a contact. The only I/O is through [`cowbridge_storage::Disk`]; time is an argument.
//!
//! Everything that a [`Node`] signs, reports or acts on is in its rollback guard first. See `docs/architecture.md`.

mod account_eviction;
mod account_reports;
mod accusation;
mod accused_prefixes;
mod agreement;
mod allowances;
mod archive;
mod archive_index;
mod archiving;
mod arrivals;
mod compaction;
mod consensus;
mod contact;
mod double_vote;
mod error;
mod fork;
mod gossip;
mod guard;
mod ingest;
mod last_votes;
mod log;
mod node;
mod out_of_order;
mod outbox;
mod own_log;
mod plan_status;
mod precheck;
mod priority;
mod records;
mod replica;
mod reporting;
mod scrub;
mod stall;
mod statements;
mod status;
mod store;
#[cfg(feature = "tamper")]
mod tamper;
mod unmatched_receipts;
mod validation;

pub use account_eviction::DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT;
pub use account_reports::PastSession;
pub use archive::ARCHIVE_FILE;
pub use compaction::JOURNAL_SNAPSHOT_RATIO;
pub use contact::{Contact, Event};
pub use error::{NodeError, Unavailable};
pub use guard::{Identity, load_identity, provision_identity};
pub use log::{Notice, NoticeKind};
pub use node::{Disks, Network, Node, Statistics};
pub use outbox::{Durable, Outbox};
pub use plan_status::PlanStatus;
pub use replica::Replica;
pub use scrub::ScrubCursor;
pub use status::{LogStatus, MemberStatus, NodeStatus};
pub use store::{JOURNAL_FILE, SNAPSHOT_FILE, WRITE_ONLY_FILES};
pub use validation::AppliedEntry;
