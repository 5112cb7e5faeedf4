//! Routes, and the headers of every response.

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Router, middleware};
use cowbridge_treasury::{Treasury, TreasuryError};
use maud::html;
use serde::Deserialize;

use crate::layout::{Page, render_page};
use crate::login::{Login, log_in, log_out, require_session, show_login};
use crate::{chargers, members, overview, reconciliation};

const MAX_BODY_BYTES: usize = 4_096;
const MAX_QUERY_THREAD_COUNT: usize = 4;
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'";

/// The query string of any page.
#[derive(Deserialize)]
pub struct Parameters {
    #[serde(default)]
    pub q: String,
    pub period: Option<u32>,
}

type RenderPage = fn(&Treasury, &Parameters) -> cowbridge_treasury::Result<Page>;

/// Serves the console from the database at `database_path` until an error occurs.
pub fn serve_console(listener: TcpListener, database_path: PathBuf, password: &str) -> io::Result<()> {
    let login = Arc::new(Login::new(password));
    let pages = Router::new()
        .route("/", route_page(overview::render_overview))
        .route("/chargers", route_page(chargers::render_chargers))
        .route("/proofs", route_page(chargers::render_proofs))
        .route("/books", route_page(reconciliation::render_books))
        .route("/search", route_page(members::render_search))
        .route("/member", route_page(members::render_member))
        .with_state(Arc::new(database_path));
    let stylesheet = async || ([(header::CONTENT_TYPE, "text/css")], include_str!("style.css"));
    let router = pages
        .route("/logout", post(log_out))
        .layer(middleware::from_fn_with_state(login.clone(), require_session))
        .route("/login", get(show_login).post(log_in))
        .route("/style.css", get(stylesheet))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::map_response(add_security_headers))
        .with_state(login);
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_QUERY_THREAD_COUNT)
        .enable_all()
        .build()?;
    runtime.block_on(async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await })
}

fn route_page(render: RenderPage) -> MethodRouter<Arc<PathBuf>> {
    get(move |State(path): State<Arc<PathBuf>>, Query(parameters): Query<Parameters>| async move {
        let build_page = move || {
            let treasury = Treasury::open(&path)?;
            treasury.read_atomically(|| Ok(render_page(render(&treasury, &parameters)?, Some(&treasury.get_status()?))))
        };
        match tokio::task::spawn_blocking(build_page).await {
            Ok(Ok(markup)) => markup.into_response(),
            Ok(Err(error @ (TreasuryError::UnknownMember(_) | TreasuryError::UnknownPeriod { .. }))) => {
                render_error(StatusCode::NOT_FOUND, &error)
            }
            Ok(Err(error)) => render_error(StatusCode::INTERNAL_SERVER_ERROR, &error),
            Err(error) => render_error(StatusCode::INTERNAL_SERVER_ERROR, &error),
        }
    })
}

fn render_error(status: StatusCode, error: &dyn std::error::Error) -> Response {
    if status.is_server_error() {
        tracing::error!(?error, "cannot render a page");
    }
    let body = html! { p { (error) } p { a href="/" { "Overview" } } };
    (status, render_page(Page { title: status.to_string(), body }, None)).into_response()
}

async fn add_security_headers(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
