//! What a log means. Validity is a pure function of a log's prefix and of the records and final entries that it cites.

mod account;
mod accounts;
mod advances;
mod canonical;
mod chain;
mod founders;
mod prefetch;
mod rejection;
mod state;
mod stored_declarations;
mod transition;
pub mod v1;
mod vouchers;

pub use account::{Account, Channel, OpenSession};
pub use accounts::PageReference;
pub use advances::{Advances, Recalled};
pub use chain::{Chain, SuffixEdit};
pub use founders::Founders;
pub use prefetch::{ChainAccess, prefetch_chains};
pub use rejection::{Dependency, Rejection, Violation};
pub use state::{
    Authorizations, Citations, DatedReport, Declarations, LogState, Posting, PostingKind, Transfer, find_payment,
    find_transfer,
};
pub use transition::{MAX_OPEN_SESSION_COUNT, WRITE_BUDGET_CAPACITY};
pub use vouchers::RedeemedVouchers;
