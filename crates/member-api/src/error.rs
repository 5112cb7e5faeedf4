use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cowbridge_office_service::{ErrorKind, ServiceError};

#[derive(Debug)]
pub(crate) struct ApiError {
    pub status: StatusCode,
    message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string() }
    }

    pub fn reject_rate() -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "too many requests; try again in a minute")
    }
}

impl From<ServiceError> for ApiError {
    fn from(error: ServiceError) -> Self {
        if error.kind == ErrorKind::Forbidden {
            return Self::new(StatusCode::FORBIDDEN, error);
        }
        // The message is for the treasurer, and may name paths or other members.
        tracing::warn!(%error, "cannot serve a member");
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "the office cannot serve this request now")
    }
}

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        ServiceError::from(error).into()
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.status, self.message).into_response()
    }
}
