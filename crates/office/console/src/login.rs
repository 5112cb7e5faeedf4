//! Logging in and out. Sessions are in memory, so a restart ends them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Form;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use cowbridge_office_service::staff::{Credential, LogIn, normalize_login};
use cowbridge_office_service::{Actor, Execute, OfficeService};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tower_sessions::Session;

use crate::layout::render_document;
use crate::server::Console;
use crate::view::report_internal_error;

const SESSION_KEY: &str = "login";
const SESSION_DURATION_S: i64 = 12 * 3_600;
/// A login accepts this many wrong passwords per `THROTTLE_WINDOW`.
const MAX_FAILURE_COUNT: u32 = 5;
const THROTTLE_WINDOW: Duration = Duration::from_secs(60);
const THROTTLE_MESSAGE: &str = "Too many attempts. Try again in a minute.";

/// Failures by login. The lock is held while a password is hashed, which bounds the memory that Argon2 takes.
#[derive(Default)]
pub struct LoginThrottle(Arc<Mutex<HashMap<String, FailureWindow>>>);

enum PasswordRefusal {
    Incorrect,
    Throttled,
}

struct FailureWindow {
    start: Instant,
    failure_count: u32,
}

#[derive(Deserialize, Serialize)]
struct SessionData {
    credential: Credential,
    expiry_time: i64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct LoginForm {
    login: String,
    password: String,
    /// The page that was requested before the login.
    next: String,
}

pub async fn find_credential(session: &Session, time: i64) -> anyhow::Result<Option<Credential>> {
    let data: Option<SessionData> = session.get(SESSION_KEY).await?;
    Ok(data.filter(|data| time < data.expiry_time).map(|data| data.credential))
}

fn render_form(form: &LoginForm, problem: Option<&str>) -> Markup {
    let body = html! {
        main.login {
            h1 { "Cowbridge office" }
            form.fields method="post" action="/login" {
                @if let Some(problem) = problem { p.alert role="alert" { (problem) } }
                input type="hidden" name="next" value=(form.next);
                label {
                    "Login" input name="login" value=(form.login) autocomplete="username" autocapitalize="none"
                    autofocus required;
                }
                label { "Password" input type="password" name="password" autocomplete="current-password" required; }
                button.primary { "Log in" }
            }
            p.note {
                "The first login is “treasurer”, with the password from the file console-password in the office's \
                 directory."
            }
        }
    };
    render_document("Log in", body)
}

pub async fn show_login(Query(form): Query<LoginForm>) -> Markup {
    render_form(&form, None)
}

/// Browsers read `//host` and `/\host` as other sites, and skip control characters in a URL.
fn is_local_path(url: &str) -> bool {
    url.starts_with('/') && !url[1..].starts_with(['/', '\\']) && url.bytes().all(|byte| byte.is_ascii_graphic())
}

pub async fn log_in(State(console): State<Arc<Console>>, session: Session, Form(form): Form<LoginForm>) -> Response {
    start_session(&console, session, form).await.unwrap_or_else(report_internal_error)
}

/// Blocks while it hashes the password.
fn check_password(
    service: &OfficeService,
    windows: &mut HashMap<String, FailureWindow>,
    request: LogIn,
) -> anyhow::Result<Result<Credential, PasswordRefusal>> {
    let login = normalize_login(&request.login);
    windows.retain(|_, window| window.start.elapsed() < THROTTLE_WINDOW);
    let window = windows.entry(login.clone()).or_insert(FailureWindow { start: Instant::now(), failure_count: 0 });
    if window.failure_count >= MAX_FAILURE_COUNT {
        return Ok(Err(PasswordRefusal::Throttled));
    }
    window.failure_count += 1;
    let credential = service.call(Actor::Staff(login.clone()), request)?;
    Ok(credential.inspect(|_| _ = windows.remove(&login)).ok_or(PasswordRefusal::Incorrect))
}

/// Checks the password of an account that is logged in, under the throttle of its login. It blocks.
pub fn require_current_password(console: &Console, request: LogIn) -> anyhow::Result<()> {
    match check_password(&console.service, &mut console.login_throttle.0.blocking_lock(), request)? {
        Ok(_) => Ok(()),
        Err(PasswordRefusal::Incorrect) => anyhow::bail!("the current password is incorrect"),
        Err(PasswordRefusal::Throttled) => anyhow::bail!(THROTTLE_MESSAGE),
    }
}

async fn start_session(console: &Console, session: Session, form: LoginForm) -> anyhow::Result<Response> {
    let (service, mut windows) = (console.service.clone(), console.login_throttle.0.clone().lock_owned().await);
    let request = LogIn { login: form.login.clone(), password: form.password.clone() };
    // The hash goes on if the client disconnects, so its thread holds the lock.
    let credential =
        match tokio::task::spawn_blocking(move || check_password(&service, &mut windows, request)).await?? {
            Ok(credential) => credential,
            Err(refusal) => {
                let (status, problem) = match refusal {
                    PasswordRefusal::Incorrect => (StatusCode::FORBIDDEN, "The login or password is incorrect."),
                    PasswordRefusal::Throttled => (StatusCode::TOO_MANY_REQUESTS, THROTTLE_MESSAGE),
                };
                return Ok((status, render_form(&form, Some(problem))).into_response());
            }
        };
    session.cycle_id().await?;
    session
        .insert(SESSION_KEY, SessionData { credential, expiry_time: console.service.get_time() + SESSION_DURATION_S })
        .await?;
    Ok(Redirect::to(if is_local_path(&form.next) { &form.next } else { "/" }).into_response())
}

pub async fn log_out(session: Session) -> Response {
    session
        .flush()
        .await
        .map_or_else(|error| report_internal_error(error.into()), |()| Redirect::to("/login").into_response())
}

#[cfg(test)]
mod tests {
    #[test]
    fn redirects_only_to_local_paths() {
        assert!(super::is_local_path("/member?q=M%201"));
        for url in ["", "//example.com", "/\\example.com", "/\t/example.com", "https://example.com"] {
            assert!(!super::is_local_path(url), "{url:?}");
        }
    }
}
