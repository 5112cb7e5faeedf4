//! `POST /api/v1/account`: joins, collects credit, and returns the account.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::header::CONNECTION;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use cowbridge_office::Revocation;
use cowbridge_office_service::invitations::RedeemInvitation;
use cowbridge_office_service::{Actor, ErrorKind, Execute, ServiceError};
use cowbridge_phone::{MemberRequest, PortableFile, RequestFile};
use cowbridge_protocol::{TopUpRequest, WalletUpdate};
use cowbridge_treasury::{AccountRevision, MemberAccount};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::error::ApiError;
use crate::key_rotation::find_recovery_code;
use crate::routes::{Api, RequestKind, run_blocking};

#[derive(Deserialize)]
pub(crate) struct Parameters {
    /// From the last reply that the app has applied.
    revision: Option<String>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct AccountReply {
    cooperative: Value,
    account: MemberAccount,
    is_replacement: bool,
    answer: String,
    revision: Option<String>,
}

impl Api {
    pub fn describe_cooperative(&self) -> Value {
        json!({ "contact": self.config.contact, "chargerAddresses": self.config.charger_addresses })
    }

    pub fn get_wallet_update(&self, request: &TopUpRequest) -> Result<WalletUpdate, ApiError> {
        match self.service.find_wallet_update(request)? {
            Some(update) => Ok(update),
            None => Err(self.service.find_revocation(&request.key)?.unwrap_or(Revocation::Unknown).into()),
        }
    }

    /// After a reply without a body, the app keeps its account and revision, and repeats `request` at its next poll.
    /// The age of `token` bounds the delay.
    fn can_postpone(&self, request: &MemberRequest, token: &str) -> bool {
        let revision = self.revisions.verify_token(request.top_up.key, token);
        request.invitation_code.is_none() && revision.is_some_and(|revision| !self.revisions.is_refresh_due(&revision))
    }

    /// Needs only the database, so such polls are answered during a long command too. It postpones a refresh that
    /// would have to wait.
    fn is_unchanged(
        &self,
        MemberRequest { invitation_code, top_up, .. }: &MemberRequest,
        token: &str,
    ) -> Result<bool, ApiError> {
        let Some(revision) = self.revisions.verify_token(top_up.key, token) else { return Ok(false) };
        Ok(invitation_code.is_none()
            && top_up.parts_wh.is_empty()
            && (!self.revisions.is_refresh_due(&revision) || self.service.is_busy())
            && self.service.get_account_revision(revision.driver)?.digest == revision.digest)
    }

    /// Returns `None` if `top_up` collects nothing. `token` saves a read of the office; the collection checks the key itself.
    fn collect_payments(&self, top_up: &TopUpRequest, token: Option<&str>) -> Result<Option<WalletUpdate>, ApiError> {
        let service = &self.service;
        let driver = match token.and_then(|token| self.revisions.verify_token(top_up.key, token)) {
            _ if top_up.parts_wh.is_empty() => None,
            Some(revision) => Some(revision.driver),
            None => service.find_wallet_driver(top_up)?,
        };
        if driver.map_or(Ok(0), |driver| service.sum_collectable_wh(driver))? == 0 {
            return Ok(None);
        }
        let request = RequestFile { network: self.authenticator.network, top_up: top_up.clone() };
        match service.collect_for_wallet(request).map_err(ServiceError::from) {
            // The payment stays uncollected, and the member still gets the account.
            Err(error) if error.kind == ErrorKind::Refused => {
                tracing::warn!(%error, "cannot credit a member");
                Ok(None)
            }
            result => Ok(Some(result?)),
        }
    }

    fn answer_request(
        &self,
        MemberRequest { invitation_code, top_up, .. }: MemberRequest,
        token: Option<&str>,
        recovery_code: Option<&str>,
    ) -> Result<AccountReply, ApiError> {
        let (service, actor) = (&self.service, Actor::Wallet(top_up.key));
        if let Some(code) = invitation_code
            && let Err(error) = service.call(actor.clone(), RedeemInvitation::new(&code, top_up.key).with_recovery_code(recovery_code))
            // A wallet that has lost the reply sends its used code again.
            && (error.kind == ErrorKind::Internal || service.find_wallet_update(&top_up)?.is_none())
        {
            return Err(error.into());
        }
        let update = self.collect_payments(&top_up, token)?.map_or_else(|| self.get_wallet_update(&top_up), Ok)?;
        let (key, driver) = (top_up.key, update.driver);
        let (account, AccountRevision { digest, last_record }) = service.get_member_account(driver)?;
        // A record that was signed after the update would otherwise not reach the wallet until the next refresh.
        let is_update_complete = last_record < update.summary.as_ref().map(|summary| summary.record_end);
        Ok(AccountReply {
            cooperative: self.describe_cooperative(),
            account,
            is_replacement: update.is_replacement,
            answer: hex::encode(update.encode_file()),
            revision: is_update_complete.then(|| self.revisions.issue_token(key, driver, digest)),
        })
    }
}

pub(crate) async fn serve_account(
    State(api): State<Arc<Api>>,
    Query(Parameters { revision }): Query<Parameters>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<impl IntoResponse, ApiError> {
    let (request, reader) = (api.authenticator.verify_request(&body)?, api.clone());
    let is_poll = request.top_up.parts_wh.is_empty();
    let permit = if is_poll { api.backlog.try_admit_poll() } else { api.backlog.try_admit_collection() };
    // This is the last request of a poll, and the next comes only after a minute.
    let response_headers = [(CONNECTION, "close")];
    if permit.is_none() && revision.as_ref().is_some_and(|token| api.can_postpone(&request, token)) {
        return Ok((response_headers, StatusCode::NO_CONTENT.into_response()));
    }
    let token = revision.clone();
    let find_change = move || {
        revision
            .map_or(Ok(false), |token| reader.is_unchanged(&request, &token))
            .map(|is_unchanged| (!is_unchanged).then_some(request))
    };
    let response: Response = match run_blocking(find_change).await? {
        Some(request) => {
            let kind = if request.top_up.parts_wh.is_empty() { RequestKind::Read } else { RequestKind::Write };
            api.run_with_office(kind, move |api| {
                Ok(Json(api.answer_request(request, token.as_deref(), find_recovery_code(&headers))?).into_response())
            })
            .await?
        }
        None => StatusCode::NO_CONTENT.into_response(),
    };
    Ok((response_headers, response))
}
