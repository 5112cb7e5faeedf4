//! The office's web console: server-rendered pages without scripts or external assets.
//!
//! It reads and changes the books only through requests to the office service, which checks roles and writes the audit
//! log. A page is a function in `pages`. A change is an `Operation` in `operations`, and `jobs` gives each the same
//! sequence: form, preview, confirmation, progress and result.

mod fields;
mod format;
mod forms;
mod jobs;
mod layout;
mod login;
mod messages;
mod metrics;
mod operations;
mod pages;
mod server;
mod sessions;
mod statements;
mod translation;
mod view;
mod voucher_sheet;
mod widgets;

pub use metrics::serve_metrics;
pub use server::serve_console;
pub use statements::write_statement_archive;
pub use translation::render_translations;
pub use voucher_sheet::{format_voucher_csv, render_voucher_sheet};
