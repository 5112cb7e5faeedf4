//! Release files, which `docs/reference/releases.md` describes. Only [`ReleaseFile::verify`] leads to an executable, so
//! the decompressor reads nothing that two key holders have not signed.

mod error;
mod file;
mod keys;
mod manifest;
mod payload;
pub mod testing;

pub use error::ReleaseError;
pub use file::{ReleaseFile, VerifiedRelease};
pub use keys::{ReleaseKeys, SIGNATURE_NAMESPACE};
pub use manifest::{Manifest, TARGET, find_target, hash_executable};
