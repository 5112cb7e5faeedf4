//! Certified checkpoints. See `journal/certificates.md`.

mod commitments;
mod signer;

pub use self::signer::Verdict;
pub(crate) use self::signer::{check_checkpoint, draft_checkpoint};
