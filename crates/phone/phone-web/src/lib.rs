//! The phone for a browser's worker. `app/src/worker` calls it, and `app/src/types/wallet.ts` declares what it returns.
//!
//! Browser storage is asynchronous, so the wallet writes to memory. The caller must store [`Files::take_writes`] in one
//! durable transaction before it sends or shows the result of any call.

mod contact;
mod error;
mod files;
mod key_replacement;
mod prices;
mod projection;
#[cfg(test)]
mod typescript;
mod views;
mod vouchers;
mod wallet;

pub use files::Files;
pub use wallet::Wallet;
