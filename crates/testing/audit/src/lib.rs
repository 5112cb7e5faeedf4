//! The record of a testbed run, the check of each promise against it, and the report of its figures.
//!
//! This crate reads only what a run observed and shares no code with the ledger, charger, phone or office, so that a
//! bug there cannot hide itself here. `docs/reference/run-records.md` has the formats and definitions.
//!
//! A run writes `slices.json`, calls [`RunRecord::write`], and then [`write_report`].

mod check;
mod error;
pub mod figures;
mod head_probes;
mod record;
mod report;
mod run;

pub use check::{Findings, Status, Verdict, Verdicts, check_record};
pub use error::AuditError;
pub use head_probes::HeadProbes;
pub use record::{
    AbandonedLog, Allowance, Balance, ChargerCost, Conviction, Difference, Finality, Grant, GrantKind, Hash,
    LateLength, LedgerRow, LogEnd, Metrics, Outcome, PAYMENT_OPERATION, PlugIn, Progress, Receipt, Replica, RunKind,
    RunOrigin, RunRecord, Update, UpdateKind,
};
pub use report::{Report, write_report};
