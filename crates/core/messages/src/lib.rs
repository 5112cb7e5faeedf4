//! The texts of labels, voucher sheets and statements, and the checks of a cooperative's own message files.
//! `docs/guides/languages.md` is the reference.

mod catalog;
mod translator;
mod validation;

pub use catalog::{Catalog, MessageFiles, get_template, read_message_files};
pub use translator::Translator;
pub use validation::check_messages;
