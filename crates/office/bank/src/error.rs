use cowbridge_tables::TableError;

#[derive(Debug, thiserror::Error)]
pub enum BankError {
    #[error("{file_name}: {reason}")]
    File { file_name: String, reason: String },
    #[error("{file_name} has invalid entries:\n{}", reasons.join("\n"))]
    Entries { file_name: String, reasons: Vec<String> },
    #[error(
        "{file_name} waits until a treasurer has confirmed its format; use `office bank suggest-mapping` or the \
         console; nothing was imported:\n{}", reasons.join("\n")
    )]
    Unconfirmed { file_name: String, reasons: Vec<String> },
    #[error("{field}={value:?} {reason}")]
    Field { field: &'static str, value: String, reason: String },
    #[error(transparent)]
    Table(#[from] TableError),
}

impl BankError {
    pub(crate) fn reject_file(file_name: &str, reason: impl ToString) -> Self {
        Self::File { file_name: file_name.into(), reason: reason.to_string() }
    }

    pub(crate) fn reject_field(field: &'static str, value: &str, reason: impl ToString) -> Self {
        Self::Field { field, value: value.into(), reason: reason.to_string() }
    }
}
