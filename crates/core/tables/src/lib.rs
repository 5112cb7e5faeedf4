//! The one reader for CSV files that users write, and a writer whose output is safe to open in a spreadsheet.
//!
//! The reader accepts comma, semicolon and tab separators, a byte order mark, UTF-16, any case and spacing in the
//! header, title rows above it, empty rows and unknown columns. A value with two readings is an error unless another
//! cell of its column decides between them. So are a stray quote and a number that an unquoted separator may have split.
//! An error lists every invalid row.
//!
//! ```no_run
//! let table = cowbridge_tables::Table::open("topups.csv".as_ref(), &["driver_id", "amount_wh"])?;
//! let topups: Vec<(String, u32)> = table.map_rows(|row| {
//!     Ok((row.get_cell("driver_id").require_text()?.to_owned(), row.get_cell("amount_wh").parse_integer()?))
//! })?;
//! # Ok::<(), cowbridge_tables::TableError>(())
//! ```

mod amount;
mod cell;
mod date;
mod error;
mod number;
mod quoting;
mod reader;
mod writer;

pub use amount::{find_other_currency, is_known_currency, matches_currency};
pub use cell::Cell;
pub use error::{MAX_LISTED_ERRORS, TableError, VisitError};
pub use number::{NumberError, parse_fixed_point};
pub use reader::{MAX_FILE_BYTES, Row, RowReport, Table, normalize_name};
pub use writer::{OrEmpty, TableWriter, write_table};
