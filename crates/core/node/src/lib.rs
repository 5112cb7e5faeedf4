//! What a charger and the office have in common: a replica of every log, federated voting on it, its storage, and the
//! answering end of a contact. The only I/O is through [`cowbridge_storage::Disk`]; time is an argument.
//!
//! Everything that a [`Node`] signs, reports or acts on is in its rollback guard first.
//! See `docs/reference/storage.md`.
//!
//! A node has seven parts. Each keeps its fields private, and uses only the parts above it.
//!
//! | Part | Holds |
//! | --- | --- |
//! | `replica` | Logs, records and accounts, in memory or in the archive |
//! | `store` | The rollback guard, the journal and the snapshot |
//! | `evidence` | Convictions and unmatched receipts |
//! | `consensus` | Each valley's committee, other branches, and the own statements |
//! | `checkpoints` | Each valley's certificate, and the proposals that collect signatures |
//! | `gossip` | When updates arrived, and what phones have taken |
//! | `releases` | The pieces of published release files |

mod checkpoints;
mod consensus;
mod error;
mod evidence;
mod gossip;
mod identity;
mod node;
mod piece_file;
mod releases;
mod replica;
mod store;

pub use checkpoints::Verdict;
pub use consensus::{LastClaims, PlanStatus, ValleyVotes};
pub use error::{NodeError, Unavailable};
pub use identity::Identity;
pub use node::{
    Contact, DEFAULT_MAX_APPLIED_LOG_COUNT, DEFAULT_MIN_FOLLOWED_LOG_COUNT, Disks, Durable, Event, IncompleteLog,
    KeyAbsence, LogStatus, MemberStatus, MissingEntryCause, Node, NodeStatus, Outbox, RateReader, RequestCutoff,
    UnreadableBlock, ValleyStatus, VoidRequests,
};
pub use releases::InstalledBuild;
pub use replica::{
    ARCHIVE_FILE, AccountReporter, AppliedEntry, DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT, DEFAULT_MIN_SKIPPED_ENTRY_COUNT,
    LogPrefix, Network, Notice, NoticeKind, PastSession, RecordLookup, Replica, ReportPurpose,
    SNAPSHOT_INTERVAL_ROUNDS, ScrubCursor, SessionScan, VALLEY_SNAPSHOT_FILE, ValleyState,
};
pub use store::{
    DEFAULT_DISK_BUDGET_BYTES, JOURNAL_FILE, SNAPSHOT_FILE, Statistics, StoreCheck, StoreCheckError, WRITE_ONLY_FILES,
    compute_max_journal_bytes, load_identity, provision_identity,
};
