//! The phone library for apps. `docs/reference/phone-library.md` shows its use.
//!
//! The app owns the link and the clock: bytes go in, bytes come out, and times are Unix seconds. Chargers are named as
//! in the roster. Every call blocks on disk writes and signatures, so keep it off the main thread.

mod contact;
mod error;
mod types;
mod vouchers;
mod wallet;

uniffi::setup_scaffolding!("cowbridge_phone");
