//! `POST /api/v1/phones`: a wallet invites a further phone of its member.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use cowbridge_office::PhoneTerms;
use cowbridge_office_service::invitations::Invitation;
use cowbridge_office_service::phones::InviteOwnPhone;
use cowbridge_office_service::{Actor, Call, Request};
use cowbridge_treasury::TreasuryError;

use crate::error::ApiError;
use crate::routes::{Api, RequestKind};

pub(crate) async fn serve_phone_invitation(
    State(api): State<Arc<Api>>,
    Query(terms): Query<PhoneTerms>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Invitation>, ApiError> {
    let key = api.authenticator.verify_request(&body)?.top_up.key;
    api.run_with_office(RequestKind::Write, move |api| {
        let recovery_code_hash = api.hash_recovery_code(key, &headers)?;
        let action = InviteOwnPhone { key, recovery_code_hash, terms }.into();
        match api.service.run_request(Request { actor: Actor::Wallet(key), is_dry_run: false, action }) {
            Ok(reply) => Ok(Json(InviteOwnPhone::extract_output(reply))),
            // It names only the member's own values.
            Err(error) if matches!(error.downcast_ref(), Some(TreasuryError::Phone(_))) => {
                Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, error))
            }
            Err(error) => Err(error.into()),
        }
    })
    .await
}
