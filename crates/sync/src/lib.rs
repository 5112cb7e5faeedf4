//! One contact between a phone and a charger: the link, its messages, and the parts of the gossip that both ends share.
//!
//! The ends take turns. After the handshake:
//!
//! | Phone | Charger |
//! | --- | --- |
//! | `Records`, `Customer` | `Offer` or `Refusal` |
//! | `Payment` | `Segments` and `Receipt`, or `Refusal` |
//! | `Orders`, `AccountQuery`, `Begin` | `OrderResults`, `AccountReport`, `Evidence`, `ReceiptStatuses`, `Summary` |
//! | `Evidence`, `Receipts`, `Records`, `Statement`, `Branches`, `Segments`, `Summary` | the same, then `End` |
//!
//! A phone that has no business at the charger starts at `Begin`.

mod account;
mod board;
mod branch;
mod link;
mod message;
mod record_packer;
mod sale;
mod sender;
mod session;
mod summary;
mod tolerance;
mod traffic;
mod wire_version;

pub use account::{
    AccountQuery, AccountReport, MAX_QUERIED_ENTRY_COUNT, MAX_REISSUED_RECEIPT_COUNT, ReissuedReceipts, ReportedClose,
};
pub use board::{Board, Insertion, StatementPosition};
pub use branch::{MAX_WANTED_HEAD_COUNT, WantedHead, trace_branch};
pub use link::{ContactError, DEFAULT_WINDOW_BYTES, Link};
pub use message::{Hello, LinkBinding, MAX_RECEIPT_QUERY_COUNT, Message, Peer, ReceiptStatus};
pub use record_packer::pack_records;
pub use sale::{ChannelOffer, Customer, Offer, OrderResult, Payment, Purchase, Refusal};
pub use sender::Sender;
pub use session::{SessionPhase, SessionProgress, SessionStatus, StopRequest};
pub use summary::{
    BlockRun, LogPosition, MAX_DETACHED_BLOCK_COUNT, MAX_DETACHED_LEAD, MAX_PRIORITY_GROUP_COUNT, Need, RecordSet,
    Salt, Summary, WireSummary,
};
pub use tolerance::{check_invalid_signature_count, tolerate_unknown_charger};
pub use traffic::{Item, Traffic};
pub use wire_version::{VersionMismatch, WireVersions};
