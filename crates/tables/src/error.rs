use std::io;
use std::path::PathBuf;

/// Rows are numbered as the lines of the file, from 1.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error("{}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{}: size={size_bytes} bytes exceeds the limit of {} bytes", path.display(), crate::MAX_FILE_BYTES)]
    TooLarge { path: PathBuf, size_bytes: u64 },
    #[error("{}: row {row} is not valid UTF-8; save the file as \"CSV UTF-8\"", path.display())]
    Encoding { path: PathBuf, row: usize },
    #[error("{}: no header row has the columns {}; missing: {}", path.display(), required.join(", "), missing.join(", "))]
    MissingColumns { path: PathBuf, required: Vec<String>, missing: Vec<String> },
    #[error("{}: no rows below the header", path.display())]
    NoRows { path: PathBuf },
    #[error("{}: row {row}: {reason}", path.display())]
    Row { path: PathBuf, row: usize, reason: String },
    #[error("{}: row {row}, column {column}: value {value:?} {reason}", path.display())]
    Cell { path: PathBuf, row: usize, column: String, value: String, reason: String },
}
