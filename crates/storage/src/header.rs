//! The first line of every file that people carry between machines: `cowbridge KIND VERSION`.

pub const MAX_HEADER_BYTES: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum HeaderError {
    #[error("expected a cowbridge file of kind {expected}")]
    Missing { expected: &'static str },
    #[error("expected a file of kind {expected}, found kind {found}")]
    Kind { expected: &'static str, found: String },
    #[error("the file has format version {found}, but this release supports version {supported}")]
    Version { supported: u16, found: String },
}

pub fn format_header(kind: &str, version: u16) -> String {
    format!("cowbridge {kind} {version}\n")
}

pub fn check_header(header: &[u8], kind: &'static str, version: u16) -> Result<(), HeaderError> {
    match String::from_utf8_lossy(header).split_whitespace().collect::<Vec<_>>()[..] {
        ["cowbridge", found, _] if found != kind => Err(HeaderError::Kind { expected: kind, found: found.into() }),
        ["cowbridge", _, found] if found != version.to_string() => {
            Err(HeaderError::Version { supported: version, found: found.into() })
        }
        ["cowbridge", _, _] => Ok(()),
        _ => Err(HeaderError::Missing { expected: kind }),
    }
}
