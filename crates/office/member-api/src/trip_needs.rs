//! `POST /api/v1/trips`: a wallet names the credit that its planned stops can get only from a top-up.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use cowbridge_office::Revocation;
use cowbridge_phone::{MAX_PLAN_COUNT, TripNeeds};

use crate::error::ApiError;
use crate::routes::{Api, RequestKind};

pub(crate) async fn serve_trip_needs(State(api): State<Arc<Api>>, body: Bytes) -> Result<(), ApiError> {
    let request = api.authenticator.verify_message(&body, |request: &TripNeeds| (&request.challenge, request.key))?;
    if request.needs.len() > MAX_PLAN_COUNT {
        let message = format!("stop_count={} exceeds {MAX_PLAN_COUNT}", request.needs.len());
        return Err(ApiError::new(StatusCode::BAD_REQUEST, message));
    }
    let is_stored =
        api.run_with_office(RequestKind::Write, move |api| Ok(api.service.store_trip_needs(request)?)).await?;
    is_stored.then_some(()).ok_or(Revocation::Unknown.into())
}
