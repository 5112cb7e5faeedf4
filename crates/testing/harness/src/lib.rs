//! A small cooperative in memory, built only on the public interfaces of the other crates. The tests in this crate and
//! the targets in `fuzz/` use it; no product code does. Its functions panic on any error that a test does not expect.

mod branch;
mod certificates;
mod cooperative;
mod founding;
pub mod fuzzing;
mod installation;
mod machine;
mod release_files;
mod scripted;
mod seeds;
mod statements;
mod vouchers;

pub use branch::Branch;
pub use certificates::ROUND_S;
pub use cooperative::{
    Cooperative, Exchange, complete_contact, complete_office_contact, open_empty_office, run_contact,
    run_prepared_contact,
};
pub use founding::{DRIVER_COUNT, Founding, OPENING_WH, derive_key};
pub use machine::Machine;
pub use release_files::{PUBLICATION_DURATION_S, create_release};
pub use scripted::{ScriptedCharger, ScriptedPhone};
pub use seeds::run_seeds;
pub use statements::UniformDraft;
pub use vouchers::VOUCHER_WH;
