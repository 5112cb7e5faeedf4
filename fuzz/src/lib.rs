//! The bodies of the fuzz targets for files, texts and station messages. Those for contacts and ledger encodings are in
//! [`cowbridge_harness::fuzzing`]. Each takes arbitrary bytes, and panics if a promise breaks.
//!
//! Most of them edit a valid input, so that they reach the code behind the parser without a corpus.

mod audit_file;
mod mutation;
mod office_files;
mod phone_inputs;
mod station_messages;
mod valley_snapshot;

pub use audit_file::fuzz_audit_file;
pub use office_files::{fuzz_bank_file, fuzz_message_file, fuzz_road_file};
pub use phone_inputs::{fuzz_voucher_text, fuzz_wallet_backup};
pub use station_messages::{fuzz_station_messages, fuzz_websocket_frames};
pub use valley_snapshot::fuzz_valley_snapshot;
