//! The office's web console: server-rendered pages without scripts or external assets.
//!
//! It only reads the treasury database. So it never waits for a contact, and no request can change the books.

mod chargers;
mod layout;
mod login;
mod members;
mod overview;
mod plots;
mod reconciliation;
mod server;

pub use server::serve_console;
