//! The bodies of the fuzz targets. Each takes arbitrary bytes, and panics if a promise breaks.

mod account_values;
mod adversary;
mod charger_contact;
mod checkpoint_values;
mod decoders;
mod digest_values;
mod key_values;
mod phone_contact;
mod random_input;
mod release_contact;
mod sale_values;
mod tariff_records;
mod values;

pub use charger_contact::fuzz_charger_contact;
pub use decoders::{fuzz_entry, fuzz_message, fuzz_segments, fuzz_statement};
pub use phone_contact::fuzz_phone_contact;
pub use random_input::run_on_random_bytes;
pub use release_contact::fuzz_release_contact;
pub use tariff_records::fuzz_tariff_records;
