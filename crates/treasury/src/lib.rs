//! The treasurer's database, in SQLite. It holds what only the office knows (names, payments, prices and periods) and
//! an index of the final ledger.
//!
//! Reports read the database alone, so they take milliseconds and need no lock on the office. Whoever holds the office
//! keeps the index current through [`Bookkeeper::refresh`].

mod bookkeeper;
mod cdr;
mod database;
mod error;
mod import;
mod indexer;
mod members;
mod money;
mod network;
mod periods;
mod progress;
mod proof;
mod retirement;
mod schema;
mod statement;

pub use bookkeeper::{Bookkeeper, DEFAULT_WAITING_DAYS};
pub use cdr::{CdrOperator, CdrSummary};
pub use database::Treasury;
pub use error::TreasuryError;
pub use import::ImportSummary;
pub use members::{AccountChange, Collection};
pub use money::{Currency, Tariff, format_decimal};
pub use network::{ChargerRow, LagDay, Standing, Status, StrandedRow};
pub use periods::{Payout, Reconciliation, Totals};
pub use progress::{Progress, ProgressTracker};
pub use retirement::{RetirementCause, RetirementNotice};
pub use statement::{GrantRow, MemberRow, PaymentRow, SessionRow, Statement};

pub type Result<T> = std::result::Result<T, TreasuryError>;

pub const DAY_S: i64 = 86_400;
