//! `POST /api/v1/key`: a wallet moves its account to a new key, which revokes its copies on other phones.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use cowbridge_office_service::accounts::RotateKey;
use cowbridge_office_service::invitations::hash_code;
use cowbridge_office_service::{Actor, Execute};
use cowbridge_phone::KeyRotation;
use cowbridge_protocol::PublicKey;

use crate::error::ApiError;
use crate::routes::{Api, RequestKind};

/// Sets the account's recovery code with an invitation, and presents it with a change of key.
const RECOVERY_CODE_HEADER: &str = "cowbridge-recovery-code";

pub(crate) fn find_recovery_code(headers: &HeaderMap) -> Option<&str> {
    headers.get(RECOVERY_CODE_HEADER)?.to_str().ok().filter(|code| code.contains(char::is_alphanumeric))
}

impl Api {
    /// Fails if `key` is revoked, or if `headers` lack the code.
    pub fn hash_recovery_code(&self, key: PublicKey, headers: &HeaderMap) -> Result<String, ApiError> {
        if let Some(revocation) = self.service.find_revocation(&key)? {
            return Err(revocation.into());
        }
        let reject = || ApiError::new(StatusCode::CONFLICT, format!("the header {RECOVERY_CODE_HEADER} is missing"));
        Ok(hash_code(find_recovery_code(headers).ok_or_else(reject)?))
    }

    fn rotate_key(&self, headers: &HeaderMap, body: &[u8]) -> Result<(), ApiError> {
        let KeyRotation { old_key, new_key, .. } =
            self.authenticator.verify_message(body, |request: &KeyRotation| (&request.challenge, request.old_key))?;
        let recovery_code_hash = self.hash_recovery_code(old_key, headers)?;
        self.service.call(Actor::Wallet(old_key), RotateKey { old_key, new_key, recovery_code_hash })?;
        Ok(())
    }
}

pub(crate) async fn serve_key_rotation(
    State(api): State<Arc<Api>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(), ApiError> {
    api.run_with_office(RequestKind::Write, move |api| api.rotate_key(&headers, &body)).await
}
