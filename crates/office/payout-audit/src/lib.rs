//! Verifies hosts' payouts without the office's key. It performs no I/O, and shares only
//! [`compute_host_earnings`](cowbridge_protocol::compute_host_earnings) and the tariff records with the treasury's own
//! computation. `docs/reference/audit.md` states what an audit shows.

mod audit;
mod books;
mod close;
mod log_check;
mod merkle_tree;
mod report;
mod scanner;

pub use audit::Audit;
pub use books::{BookedClose, BookedSession, BookedShare, Books, ClosedPeriod, LogBooks, StatedRate};
pub use close::{BaseRate, Figures, PeriodClose, Share};
pub use merkle_tree::{MerklePath, MerkleTree};
pub use report::{AuditReport, Item, ItemKind, PeriodSummary, VerifiedPayout};
pub use scanner::{LogScan, LogScanner};
