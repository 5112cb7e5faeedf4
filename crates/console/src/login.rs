//! One password, and sessions in memory. The password is random, so guessing needs no rate limit.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Form;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::layout::{Page, render_page};

const SESSION_DURATION: Duration = Duration::from_secs(12 * 3_600);
const COOKIE_PREFIX: &str = "cowbridge_session=";

/// Secrets are compared as hashes, so the time that a comparison takes reveals nothing.
pub struct Login {
    password_hash: blake3::Hash,
    /// The start of each session, by the hash of its token.
    sessions: Mutex<HashMap<blake3::Hash, Instant>>,
}

#[derive(Deserialize)]
pub struct LoginForm {
    password: String,
}

impl Login {
    pub fn new(password: &str) -> Self {
        Self { password_hash: blake3::hash(password.as_bytes()), sessions: Mutex::default() }
    }
}

fn hash_session_token(headers: &HeaderMap) -> Option<blake3::Hash> {
    let mut cookies = headers.get(header::COOKIE)?.as_bytes().split(|&byte| byte == b';');
    cookies.find_map(|cookie| cookie.trim_ascii().strip_prefix(COOKIE_PREFIX.as_bytes())).map(blake3::hash)
}

pub async fn require_session(State(login): State<Arc<Login>>, request: Request, next: Next) -> Response {
    let start = hash_session_token(request.headers()).and_then(|hash| login.sessions.lock().get(&hash).copied());
    if start.is_some_and(|start| start.elapsed() < SESSION_DURATION) {
        next.run(request).await
    } else {
        Redirect::to("/login").into_response()
    }
}

fn render_form(is_rejected: bool) -> Markup {
    let body = html! {
        @if is_rejected { p.alert { "The password is incorrect." } }
        form method="post" action="/login" {
            label { "Password " input type="password" name="password" autofocus required; }
            button { "Log in" }
        }
        p.note { "It is in the file console-password, in the office's directory." }
    };
    render_page(Page { title: "Log in".into(), body }, None)
}

pub async fn show_login() -> Markup {
    render_form(false)
}

pub async fn log_in(State(login): State<Arc<Login>>, Form(form): Form<LoginForm>) -> Response {
    if blake3::hash(form.password.trim().as_bytes()) != login.password_hash {
        return (StatusCode::FORBIDDEN, render_form(true)).into_response();
    }
    let (token, mut sessions) = (hex::encode(rand::random::<[u8; 32]>()), login.sessions.lock());
    sessions.retain(|_, start| start.elapsed() < SESSION_DURATION);
    sessions.insert(blake3::hash(token.as_bytes()), Instant::now());
    let cookie = format!("{COOKIE_PREFIX}{token}; Path=/; HttpOnly; SameSite=Strict");
    ([(header::SET_COOKIE, cookie)], Redirect::to("/")).into_response()
}

pub async fn log_out(State(login): State<Arc<Login>>, headers: HeaderMap) -> Redirect {
    if let Some(hash) = hash_session_token(&headers) {
        login.sessions.lock().remove(&hash);
    }
    Redirect::to("/login")
}
