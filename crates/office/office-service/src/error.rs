use cowbridge_office::OfficeError;
use cowbridge_treasury::TreasuryError;
use cowbridge_treasury::banking::BankingError::{UnknownPaymentFile, UnknownTransaction};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ErrorKind {
    /// The request names a member, charger or period that does not exist.
    NotFound,
    /// The actor may not make this request.
    Forbidden,
    /// The request is invalid, or breaks a rule in the office's current state.
    Refused,
    /// A console request that only reads has timed out behind a long command.
    Busy,
    /// Storage or the connection to the server failed.
    Internal,
}

#[derive(Clone, Debug, Deserialize, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct ServiceError {
    pub kind: ErrorKind,
    pub message: String,
}

impl From<anyhow::Error> for ServiceError {
    fn from(error: anyhow::Error) -> Self {
        use TreasuryError::{Database, Mirror, NoStatement, Office, Row, UnknownCharger, UnknownMember, UnknownPeriod};
        let kind = match (error.downcast_ref::<Self>(), error.downcast_ref()) {
            (Some(error), _) => error.kind,
            (_, Some(UnknownMember(_) | UnknownCharger(_) | UnknownPeriod { .. } | NoStatement { .. })) => {
                ErrorKind::NotFound
            }
            (_, Some(TreasuryError::Banking(UnknownTransaction(_) | UnknownPaymentFile(_)))) => ErrorKind::NotFound,
            (
                _,
                Some(
                    Database(_)
                    | TreasuryError::CommittedToMirror(_)
                    | Row(_)
                    | Mirror { .. }
                    | Office(OfficeError::Node(_)),
                ),
            ) => ErrorKind::Internal,
            _ if error.chain().any(|cause| cause.is::<std::io::Error>()) => ErrorKind::Internal,
            _ => ErrorKind::Refused,
        };
        Self { kind, message: format!("{error:#}") }
    }
}
