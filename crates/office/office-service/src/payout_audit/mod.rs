//! The files of the payout audit, and the two ways to run it. `cowbridge-payout-audit` has the checks.

mod host_file;
mod ledger_file;

pub use host_file::{ExportHostFile, GetHostFile, HostFileSummary, audit_host_file, read_host_books};
pub use ledger_file::{audit_treasury, export_ledger_file};
