//! The cooperative's own message files, for the app.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::header::{CONTENT_TYPE, ETAG, IF_NONE_MATCH};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use cowbridge_messages::{Catalog, MessageFiles, read_message_files};
use cowbridge_office_service::OfficeDirectory;
use parking_lot::Mutex;

use crate::routes::{Api, run_blocking};

/// The entity tag, and the body.
type Answer = (String, Bytes);
type ReadResult = Result<MessageFiles, String>;

/// The files as last read, or the error of that, and the answer if they are valid.
#[derive(Default)]
pub(crate) struct LanguageCache(Mutex<Option<(ReadResult, Option<Answer>)>>);

impl LanguageCache {
    /// Checks the files, and logs an error, only if they have changed.
    pub fn refresh_answer(&self, office: &OfficeDirectory) -> Option<Answer> {
        let directory = office.get_language_directory();
        let files = read_message_files(&directory).map_err(|error| format!("{error:#}"));
        let mut cache = self.0.lock();
        if cache.as_ref().is_none_or(|(cached, _)| *cached != files) {
            let answer = files.clone().and_then(|files| {
                Catalog::new(&directory, &files).map_err(|error| format!("{error:#}"))?;
                let body = serde_json::to_vec(&files).expect("a map of strings is JSON");
                Ok((format!("W/\"{}\"", blake3::hash(&body)), body.into()))
            });
            let answer =
                answer.inspect_err(|error| tracing::error!("apps keep their languages until this is fixed: {error}"));
            *cache = Some((files, answer.ok()));
        }
        cache.as_ref()?.1.clone()
    }
}

pub(crate) async fn serve_languages(State(api): State<Arc<Api>>, headers: HeaderMap) -> Response {
    match run_blocking(move || api.languages.refresh_answer(api.service.get_directory())).await {
        None => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        Some((tag, _)) if headers.get(IF_NONE_MATCH).is_some_and(|it| *it == tag) => {
            StatusCode::NOT_MODIFIED.into_response()
        }
        Some((tag, body)) => ([(ETAG, tag), (CONTENT_TYPE, "application/json".into())], body).into_response(),
    }
}
