//! `POST /api/v1/reserve`: a wallet sends credit from its reserve to chargers.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cowbridge_phone::{PortableFile, ReserveRequest};

use crate::error::ApiError;
use crate::routes::{Api, RequestKind};

pub(crate) async fn serve_reserve(State(api): State<Arc<Api>>, body: Bytes) -> Result<Response, ApiError> {
    let request = api
        .authenticator
        .verify_message(&body, |request: &ReserveRequest| (&request.challenge, request.account.key))?;
    // An overloaded office postpones refills, which the app repeats by itself, but no planned stop.
    let permit = api.backlog.try_admit_collection();
    if permit.is_none() && request.plan.needs_wh.is_empty() {
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "the office is busy; try again in a minute"));
    }
    let update = api.run_with_office(RequestKind::Write, move |api| {
        api.service.find_revocation(&request.account.key)?.map_or(Ok(()), Err)?;
        Ok(api.service.grant_reserve_for_wallet(request)?)
    });
    Ok(update.await?.map_or(StatusCode::NO_CONTENT.into_response(), |update| update.encode_file().into_response()))
}
