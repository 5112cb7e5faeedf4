//! Lets a phone's browser reach a charger that has no public certificate and no signalling server.
//!
//! The gateway is an ICE-lite WebRTC endpoint with fixed credentials. It connects each data channel to the charger's TCP
//! listener, so a contact has the same messages, window and limits on both links. The other end is
//! `app/src/connection.ts` and `link.ts`.

mod binding;
mod bridge;
mod dtls;
mod gateway;
mod peer;
mod redundancy;
mod sctp_limits;
mod start_limit;

pub use gateway::Gateway;
