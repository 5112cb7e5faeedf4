//! The URLs, and what applies to every request.

use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, IF_MODIFIED_SINCE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use cowbridge_office_service::OfficeService;
use cowbridge_office_service::app_config::AppConfig;
use cowbridge_runtime::{FileFormat, RosterFile};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use tokio::sync::Semaphore;
use tower_http::CompressionLevel;
use tower_http::compression::CompressionLayer;
use tower_http::services::{ServeDir, ServeFile};

use crate::account::serve_account;
use crate::authentication::Authenticator;
use crate::backlog::Backlog;
use crate::connections::Connection;
use crate::contact::{ContactLimits, serve_contact};
use crate::error::ApiError;
use crate::key_rotation::serve_key_rotation;
use crate::languages::{LanguageCache, serve_languages};
use crate::phones::serve_phone_invitation;
use crate::reserve::serve_reserve;
use crate::revision::RevisionTokens;
use crate::trip_needs::serve_trip_needs;

/// A request holds the wallet's latest grant for each of its chargers, at up to 600 bytes each.
pub(crate) const MAX_BODY_BYTES: usize = 128 * 1_024;
/// A mobile network puts many members behind one address, and installing the app takes 20 requests.
const CLIENT_QUOTA: Quota = Quota::per_second(NonZero::new(20).unwrap()).allow_burst(NonZero::new(600).unwrap());
/// Requests that wait for the office each hold a thread. Further ones wait without, so threads remain for the others.
pub(crate) const MAX_OFFICE_REQUEST_COUNT: usize = MAX_READ_COUNT + MAX_WRITE_COUNT;
const MAX_READ_COUNT: usize = 384;
/// Also the largest number of collections in one turn of the office's lock.
const MAX_WRITE_COUNT: usize = 512;

/// Each has its own threads, so that a backlog of collections delays no poll.
pub(crate) enum RequestKind {
    Read,
    Write,
}

/// An IPv4 address, or the first 64 bits of an IPv6 address.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(crate) struct ClientNetwork(IpAddr);

impl From<IpAddr> for ClientNetwork {
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V6(address) => Self(IpAddr::V6((address.to_bits() >> 64 << 64).into())),
            address => Self(address),
        }
    }
}

pub(crate) struct Api {
    pub service: Arc<OfficeService>,
    pub config: AppConfig,
    pub authenticator: Authenticator,
    pub revisions: RevisionTokens,
    pub contact_limits: ContactLimits,
    pub backlog: Backlog,
    pub languages: LanguageCache,
    read_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
    limiter: DefaultKeyedRateLimiter<ClientNetwork>,
}

impl Api {
    pub fn new(service: Arc<OfficeService>, config: AppConfig) -> anyhow::Result<Self> {
        let network = RosterFile::read(&service.get_directory().get_roster_path())?.roster.compute_network_id();
        let languages = LanguageCache::default();
        languages.refresh_answer(service.get_directory());
        Ok(Self {
            languages,
            service,
            config,
            authenticator: Authenticator::new(network),
            revisions: RevisionTokens::new(),
            contact_limits: ContactLimits::new(),
            backlog: Backlog::new(),
            read_permits: Semaphore::new(MAX_READ_COUNT).into(),
            write_permits: Semaphore::new(MAX_WRITE_COUNT).into(),
            limiter: RateLimiter::keyed(CLIENT_QUOTA),
        })
    }

    pub async fn run_with_office<T: Send + 'static>(
        self: &Arc<Self>,
        kind: RequestKind,
        run: impl FnOnce(&Self) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permits = match kind {
            RequestKind::Read => &self.read_permits,
            RequestKind::Write => &self.write_permits,
        };
        let (api, permit) = (self.clone(), permits.clone().acquire_owned().await);
        // The thread keeps the permit if the client disconnects.
        run_blocking(move || (run(&api), permit).0).await
    }

    pub fn forget_idle_clients(&self) {
        self.limiter.retain_recent();
        self.authenticator.limiter.retain_recent();
    }
}

pub(crate) async fn run_blocking<T: Send + 'static>(run: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(run).await.expect("a request handler panicked")
}

/// Requests need the extension `Arc<Connection>`.
pub(crate) fn build_router(api: Arc<Api>) -> Router {
    Router::new()
        .route_service("/api/v1/roster", ServeFile::new(api.service.get_directory().get_roster_path()))
        .route("/api/v1/challenge", get(async |State(api): State<Arc<Api>>| api.authenticator.issue_challenge()))
        .route(
            "/api/v1/account",
            post(serve_account).layer(CompressionLayer::new().quality(CompressionLevel::Precise(3))),
        )
        .route("/api/v1/key", post(serve_key_rotation))
        .route("/api/v1/phones", post(serve_phone_invitation))
        .route("/api/v1/reserve", post(serve_reserve))
        .route("/api/v1/trips", post(serve_trip_needs))
        .route("/api/v1/cooperative", get(async |State(api): State<Arc<Api>>| Json(api.describe_cooperative())))
        .route("/api/v1/languages", get(serve_languages).layer(CompressionLayer::new()))
        .route("/api/v1/contact", get(serve_contact))
        .fallback_service(ServeDir::new(&api.config.app_directory).precompressed_gzip())
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(api.clone(), apply_policy))
        .with_state(api)
}

async fn apply_policy(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Result<impl IntoResponse, ApiError> {
    connection.note_request();
    api.limiter.check_key(&connection.client).map_err(|_| ApiError::reject_rate())?;
    // An earlier package has older files, which phones must download too.
    request.headers_mut().remove(IF_MODIFIED_SINCE);
    let headers = [
        (
            CONTENT_SECURITY_POLICY,
            "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; img-src 'self' data:; base-uri 'none'; \
             form-action 'none'; frame-ancestors 'none'",
        ),
        // The app's service worker is its cache.
        (CACHE_CONTROL, "no-cache"),
        (REFERRER_POLICY, "no-referrer"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    Ok((headers, next.run(request).await))
}
