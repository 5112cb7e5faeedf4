//! The office's public server. It serves the driver's app, and lets a wallet join, collect credit and hand over
//! updates. It shares no listener and no route with the console. `docs/reference/app-interfaces.md` lists the endpoints
//! and their limits.

mod account;
mod authentication;
mod backlog;
mod connections;
mod contact;
mod error;
mod key_rotation;
mod languages;
mod listener;
mod phones;
mod reserve;
mod revision;
mod routes;
mod trip_needs;

pub use listener::MemberServer;
