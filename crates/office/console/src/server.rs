//! Routes, and the layers around every request.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Router, middleware};
use cowbridge_office_service::imports::MAX_IMPORT_BYTES;
use cowbridge_office_service::{ErrorKind, OfficeService};
use cowbridge_runtime::{Connection, ConnectionLimits, accept_connections};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tower_http::csrf::{CsrfLayer, ProtectionError};
use tower_sessions::cookie::SameSite;
use tower_sessions::{MemoryStore, SessionManagerLayer};

use crate::jobs::{self, JobTable};
use crate::layout::render_page;
use crate::login::{self, LoginThrottle};
use crate::operations::OPERATIONS;
use crate::pages::{DOCUMENTS, PAGES};
use crate::view::{View, create_error};

const MAX_FORM_BYTES: usize = 4_096;
const MAX_WORKER_COUNT: usize = 64;
/// An established connection has two descriptors.
const CONNECTION_LIMITS: ConnectionLimits =
    ConnectionLimits { max_count: 80, max_opening_count: 80, max_established_count: Some(64) };
/// For the wait for each request.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'";

pub struct Console {
    pub service: Arc<OfficeService>,
    pub jobs: JobTable,
    pub login_throttle: LoginThrottle,
}

/// Serves the console until an error occurs.
pub fn serve_console(listener: TcpListener, service: Arc<OfficeService>) -> io::Result<()> {
    let router = build_router().with_state(Arc::new(Console {
        service,
        jobs: JobTable::default(),
        login_throttle: LoginThrottle::default(),
    }));
    serve_router(listener, router)
}

pub(crate) fn serve_router(listener: TcpListener, router: Router) -> io::Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).max_blocking_threads(MAX_WORKER_COUNT).enable_all().build()?;
    accept_connections(&listener, CONNECTION_LIMITS, |connection| {
        if let Err(error) = runtime.block_on(serve_connection(connection, router.clone())) {
            tracing::debug!(%error, "an HTTP connection has failed");
        }
    })
}

/// Runs on the connection's own thread.
async fn serve_connection(connection: &Connection<'_>, router: Router) -> anyhow::Result<()> {
    connection.wait_for_input(HEADER_TIMEOUT)?;
    connection.stream.set_nonblocking(true)?;
    let stream = TokioIo::new(tokio::net::TcpStream::from_std(connection.stream.try_clone()?)?);
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    Ok(builder.serve_connection(stream, TowerToHyperService::new(router)).await?)
}

/// Every handler that takes a [`View`] requires a login.
fn build_router() -> Router<Arc<Console>> {
    let mut router = Router::new();
    for &(path, render) in PAGES {
        router = router.route(
            path,
            get(move |view: View| view.respond(move |view| Ok(render_page(view, render(view)?).into_response()))),
        );
    }
    for &(path, build) in DOCUMENTS {
        router = router.route(path, get(move |view: View| view.respond(build)));
    }
    for &operation in OPERATIONS {
        let methods = get(move |view| jobs::show_form(operation, view))
            .post(move |view, form| jobs::submit_form(operation, view, form));
        router = router.route(operation.path, methods.layer(DefaultBodyLimit::max(MAX_IMPORT_BYTES as usize)));
    }
    for (path, css) in [("/style.css", include_str!("style.css")), ("/statement.css", crate::statements::STYLESHEET)] {
        router = router.route(path, get(async move || ([(header::CONTENT_TYPE, "text/css")], css)));
    }
    // The console speaks plain HTTP, on which browsers may drop a secure cookie.
    let sessions = SessionManagerLayer::new(MemoryStore::default())
        .with_name("cowbridge_session")
        .with_same_site(SameSite::Strict)
        .with_secure(false);
    router
        .route("/jobs/{id}", get(jobs::show_job).post(jobs::confirm_job))
        .route("/jobs/{id}/download", get(jobs::download_result))
        .route("/login", get(login::show_login).post(login::log_in))
        .route("/logout", post(login::log_out))
        .fallback(|view: View| {
            view.respond(|_| Err(create_error(ErrorKind::NotFound, "there is no page at this address")))
        })
        .layer(sessions)
        .layer(CsrfLayer::new().with_rejection_response(reject_cross_origin))
        .layer(DefaultBodyLimit::max(MAX_FORM_BYTES))
        .layer(middleware::map_response(add_security_headers))
}

fn reject_cross_origin(_: ProtectionError) -> Response {
    (StatusCode::FORBIDDEN, "The request came from another site. Nothing was changed.").into_response()
}

async fn add_security_headers(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "same-origin"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
