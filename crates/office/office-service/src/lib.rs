//! The office as a service. The command line, the console and the member API all send it the same [`Request`]s.
//!
//! | To add | Write | Register it in |
//! | --- | --- | --- |
//! | A request that changes something | A struct that implements [`Command`] | `request.rs` |
//! | A long request that can commit in steps | A struct that implements [`Procedure`] | `request.rs` |
//! | A request that reads the treasury | A struct that implements [`Query`] | `request.rs` |
//! | A command for the desk, or one that only reads | | `access.rs` |
//! | Periodic work | A function of a [`Context`] | `duties.rs` |
//! | Tables | An SQL file | `db/schema.rs` of the treasury |

pub mod abandonment;
mod access;
pub mod accounts;
pub mod allowance;
pub mod allowance_plan;
pub mod app_config;
mod audit_log;
pub mod audit_view;
mod backlog;
pub mod backup;
mod backup_verification;
pub mod bank;
pub mod bank_decisions;
mod bookkeeper;
pub mod charger_keys;
pub mod charger_replacement;
mod checkpoint;
mod client;
mod collection_queue;
mod contacts;
mod daemon;
pub mod delivery;
mod directory;
pub mod disputes;
pub mod duties;
mod epoch_lease;
mod error;
mod failed_commands;
pub mod fleet;
pub mod founding;
pub mod health;
mod host_rate_records;
pub mod host_rates;
pub mod imports;
pub mod inspection;
pub mod invitations;
pub mod key_backup;
pub mod languages;
pub mod lookup;
mod machine;
mod margins;
pub mod member_account;
mod mirror;
mod mirror_alarm;
mod mirror_ledger;
pub mod money;
pub mod outages;
pub mod payout_audit;
pub mod phones;
mod planning;
pub mod prices;
pub mod releases;
pub mod reports;
mod request;
pub mod reserves;
pub mod restore;
mod restore_copies;
mod restore_files;
mod restore_sources;
pub mod retirement;
pub mod roads;
mod service;
pub mod service_export;
pub mod service_list;
pub mod staff;
pub mod tariffs;
mod trip_needs;
pub mod validators;
pub mod vouchers;
pub mod wallet_updates;

pub use bookkeeper::{
    AccountChange, Bookkeeper, Collection, DeskTopUp, MemberCredit, OfficeHandle, RetirementCause, RetirementNotice,
    TopUps,
};
pub use client::{OfficeClient, watch_progress};
pub use daemon::{Daemon, Frontend};
pub use directory::OfficeDirectory;
pub use error::{ErrorKind, ServiceError};
pub use machine::Machine;
pub use request::{Action, Actor, Call, Command, Execute, Procedure, Query, Reply, Request, Response};
pub use service::{Clock, Context, Invocation, OfficeService};
