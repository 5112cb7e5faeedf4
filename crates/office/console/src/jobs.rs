//! Runs an operation in the background, so that every change has a preview, progress and a result that a reload shows
//! again without repeating it.
//!
//! A confirmation locks the office and repeats the preview. The operation runs only if that preview equals the one that
//! was confirmed. Otherwise the new preview is shown.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Form, Multipart, Path};
use axum::http::header;
use axum::response::{IntoResponse, Redirect, Response};
use cowbridge_office_service::{ErrorKind, ServiceError};
use cowbridge_treasury::ProgressTracker;
use maud::{Markup, html};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::fields::Fields;
use crate::layout::{Page, render_page};
use crate::messages::explain_error;
use crate::operations::{Operation, Outcome};
use crate::view::{View, classify_error, create_error};
use crate::widgets::render_error;

/// Also bounds how old a confirmed preview can be.
const JOB_LIFETIME: Duration = Duration::from_secs(30 * 60);
/// A job can hold an uploaded file or an archive. Beyond this count, an account's oldest finished job is dropped,
/// those with a download last.
const MAX_JOBS_PER_ACCOUNT: usize = 8;
/// A job that ends sooner shows no progress page.
const PROGRESS_DELAY: Duration = Duration::from_millis(700);
/// A hidden field with a random value, which identifies one rendering of a form.
const FORM_ID_FIELD: &str = "form_id";

#[derive(Default)]
pub struct JobTable {
    jobs: Mutex<HashMap<String, Job>>,
    hasher: RandomState,
}

#[derive(Clone)]
struct Job {
    login: String,
    operation: &'static Operation,
    /// Equal for repeated submissions of one form with the same values.
    submission_hash: u64,
    update_time: Instant,
    state: JobState,
}

#[derive(Clone)]
enum JobState {
    Running(ProgressTracker),
    Previewed(Fields, Preview),
    Failed(Fields, ServiceError),
    Done(Arc<Outcome>),
}

#[derive(Clone)]
struct Preview {
    outcome: Arc<Outcome>,
    /// How many outdated previews of the job precede it. A confirmation names it, so that the second of two clicks
    /// cannot confirm a preview that nobody has seen.
    revision: u32,
}

impl Preview {
    /// Sessions can become final faster than anybody confirms, so a repeated preview announces that it includes them.
    fn includes_new_sales(&self) -> bool {
        self.revision > 0 && self.outcome.facts_without_sales.is_some()
    }

    fn covers_outcome(&self, outcome: &Outcome) -> bool {
        self.outcome.body.0 == outcome.body.0
            || self.includes_new_sales() && self.outcome.facts_without_sales == outcome.facts_without_sales
    }
}

#[derive(Deserialize)]
pub struct Confirmation {
    revision: u32,
}

impl Job {
    fn is_running(&self) -> bool {
        matches!(self.state, JobState::Running(_))
    }

    fn has_download(&self) -> bool {
        matches!(&self.state, JobState::Done(outcome) if outcome.download.is_some())
    }

    fn is_current(&self) -> bool {
        self.is_running() || self.update_time.elapsed() < JOB_LIFETIME
    }
}

impl JobTable {
    /// Returns the job's ID, and whether the job is new.
    fn find_or_create_job(&self, operation: &'static Operation, view: &View) -> anyhow::Result<(String, bool)> {
        let submission_hash = self.hasher.hash_one((operation.path, &view.fields));
        let (mut jobs, login) = (self.jobs.lock(), view.account.login.clone());
        jobs.retain(|_, job| job.is_current());
        let own_jobs = Vec::from_iter(jobs.iter().filter(|(_, job)| job.login == login));
        if let Some((id, _)) = own_jobs.iter().find(|(_, job)| job.submission_hash == submission_hash) {
            return Ok((id.to_string(), false));
        }
        if own_jobs.len() >= MAX_JOBS_PER_ACCOUNT {
            let oldest = own_jobs
                .into_iter()
                .filter(|(_, job)| !job.is_running())
                .min_by_key(|(_, job)| (job.has_download(), job.update_time));
            let oldest_id = oldest
                .ok_or_else(|| create_error(ErrorKind::Busy, "too many of your actions are still running"))?
                .0
                .clone();
            jobs.remove(&oldest_id);
        }
        let id = format!("{:032x}", rand::random::<u128>());
        jobs.insert(
            id.clone(),
            Job {
                login,
                operation,
                submission_hash,
                update_time: Instant::now(),
                state: JobState::Running(view.progress.clone()),
            },
        );
        Ok((id, true))
    }

    fn access_job<T>(&self, id: &str, view: &View, access: impl FnOnce(&mut Job) -> T) -> anyhow::Result<T> {
        let message = "this preview or result has expired; the audit log shows whether the change was made";
        let result =
            self.jobs.lock().get_mut(id).filter(|job| job.login == view.account.login && job.is_current()).map(access);
        result.ok_or_else(|| create_error(ErrorKind::NotFound, message))
    }

    fn set_state(&self, id: &str, state: JobState) {
        let mut jobs = self.jobs.lock();
        let job = jobs.get_mut(id).expect("a running job is never dropped");
        (job.state, job.update_time) = (state, Instant::now());
    }
}

/// The service checks the role too. This check only spares the account from filling in the form first.
fn check_role(operation: &Operation, view: &View) -> anyhow::Result<()> {
    let message = format!("“{}” needs the role {}", operation.title, operation.role.get_name());
    if view.has_role(operation.role) { Ok(()) } else { Err(create_error(ErrorKind::Forbidden, message)) }
}

fn render_form(operation: &Operation, view: &View, error: Option<&ServiceError>) -> anyhow::Result<Markup> {
    check_role(operation, view)?;
    let body = html! {
        form.fields.card method="post" action=(operation.path) enctype="multipart/form-data" {
            @if let Some(error) = error { (render_error(&error.message)) }
            input type="hidden" name=(FORM_ID_FIELD) value=(rand::random::<u128>());
            ((operation.render_form)(view)?)
            .actions {
                button.primary { @if operation.has_preview { "Preview" } @else { (operation.title) } }
                a href=(operation.parent_path) { "Cancel" }
            }
        }
    };
    Ok(render_step(operation, view, body))
}

fn render_step(operation: &Operation, view: &View, body: Markup) -> Markup {
    render_page(view, Page::new(operation.title, body).with_parent(operation.parent_path))
}

pub async fn show_form(operation: &'static Operation, view: View) -> Response {
    view.respond(move |view| Ok(render_form(operation, view, None)?.into_response())).await
}

pub async fn submit_form(operation: &'static Operation, mut view: View, form: Multipart) -> Response {
    let create_job = async {
        check_role(operation, &view)?;
        view.fields.read_form(form).await?;
        view.console.jobs.find_or_create_job(operation, &view)
    };
    match create_job.await {
        Ok((id, true)) => run_job(id, operation, view, None).await,
        Ok((id, false)) => redirect_to_job(&id),
        Err(error) => view.render_failure(error),
    }
}

/// Runs a previewed job. Only the first confirmation of a revision finds it in that state.
pub async fn confirm_job(Path(id): Path<String>, view: View, Form(confirmation): Form<Confirmation>) -> Response {
    let take_preview = |job: &mut Job| match job.state.clone() {
        JobState::Previewed(fields, preview) if preview.revision == confirmation.revision => {
            job.state = JobState::Running(view.progress.clone());
            Some((job.operation, fields, preview))
        }
        _ => None,
    };
    match view.console.jobs.access_job(&id, &view, take_preview) {
        Ok(Some((operation, fields, preview))) => run_job(id, operation, View { fields, ..view }, Some(preview)).await,
        Ok(None) => redirect_to_job(&id),
        Err(error) => view.render_failure(error),
    }
}

fn redirect_to_job(id: &str) -> Response {
    Redirect::to(&format!("/jobs/{id}")).into_response()
}

fn run_operation(operation: &Operation, view: &View, confirmed: Option<Preview>) -> anyhow::Result<JobState> {
    let commit = || Ok(JobState::Done((operation.run)(view)?.into()));
    if !operation.has_preview {
        return commit();
    }
    view.console.service.run_exclusively(|| {
        let outcome = (operation.run)(&View { is_preview: true, ..view.clone() })?;
        if confirmed.as_ref().is_some_and(|preview| preview.covers_outcome(&outcome)) {
            return commit();
        }
        let revision = confirmed.map_or(0, |preview| preview.revision + 1);
        Ok(JobState::Previewed(view.fields.clone(), Preview { outcome: outcome.into(), revision }))
    })
}

async fn run_job(id: String, operation: &'static Operation, view: View, confirmed: Option<Preview>) -> Response {
    let redirect = redirect_to_job(&id);
    let task = tokio::spawn(async move {
        let worker_view = view.clone();
        let result = tokio::task::spawn_blocking(move || run_operation(operation, &worker_view, confirmed)).await;
        let result = result.unwrap_or_else(|error| Err(create_error(ErrorKind::Internal, error.to_string())));
        // An explanation reads the treasury.
        _ = tokio::task::spawn_blocking(move || {
            let state =
                result.unwrap_or_else(|error| JobState::Failed(view.fields.clone(), explain_error(&view, error)));
            view.console.jobs.set_state(&id, state);
        })
        .await;
    });
    _ = tokio::time::timeout(PROGRESS_DELAY, task).await;
    redirect
}

pub async fn show_job(Path(id): Path<String>, view: View) -> Response {
    view.respond(move |view| {
        let Job { operation, state, .. } = view.console.jobs.access_job(&id, view, |job| job.clone())?;
        Ok(match state {
            JobState::Running(tracker) => {
                ([(header::REFRESH, "1")], render_step(operation, view, render_progress(view, &tracker)))
                    .into_response()
            }
            JobState::Previewed(_, preview) => render_step(operation, view, render_preview(&preview)).into_response(),
            JobState::Done(outcome) => render_step(operation, view, render_result(view, &outcome)).into_response(),
            JobState::Failed(fields, error) => {
                (classify_error(&error).0, render_form(operation, &View { fields, ..view.clone() }, Some(&error))?)
                    .into_response()
            }
        })
    })
    .await
}

pub async fn download_result(Path(id): Path<String>, view: View) -> Response {
    view.respond(move |view| {
        let download = view.console.jobs.access_job(&id, view, |job| match &job.state {
            JobState::Done(outcome) => outcome.download.clone(),
            _ => None,
        })?;
        Ok(download
            .ok_or_else(|| create_error(ErrorKind::NotFound, "this action has produced no file"))?
            .into_response())
    })
    .await
}

fn render_progress(view: &View, tracker: &ProgressTracker) -> Markup {
    html! {
        section.card role="status" {
            @match tracker.get_progress().or_else(|| view.console.service.get_progress()) {
                Some(progress) => {
                    p { "In progress: " (progress.label) ", " (progress.done_count) @if progress.total_count > 0 { " of " (progress.total_count) } }
                    progress value=[(progress.total_count > 0).then_some(progress.done_count)] max=(progress.total_count) {}
                }
                None => { p { "In progress" } progress {} }
            }
            p.note { "This page reloads by itself. The work continues if you leave it." }
        }
    }
}

fn render_preview(preview: &Preview) -> Markup {
    let Preview { outcome, revision } = preview;
    html! {
        section.card #preview {
            @if *revision > 0 {
                p.alert role="alert" {
                    "The books have changed since your last preview. Check this new one, and confirm it if it is right."
                }
            }
            p.notice { "This is a preview. Nothing has been changed yet." }
            (outcome.body)
            @if preview.includes_new_sales() {
                p.notice { "Sessions that become final before you confirm are added to these totals." }
            }
            form.actions method="post" {
                input type="hidden" name="revision" value=(revision);
                button.primary { "Confirm" } a href=(outcome.next_url) { "Cancel" }
            }
        }
    }
}

fn render_result(view: &View, outcome: &Outcome) -> Markup {
    html! {
        section.card #result {
            p.success role="status" { "Done." }
            (outcome.body)
            .actions {
                @if let Some(download) = &outcome.download {
                    a.button.primary href={ (view.path) "/download" } { "Download " (download.file_name) }
                }
                a.button.primary[outcome.download.is_none()] href=(outcome.next_url) { "Continue" }
            }
        }
    }
}
