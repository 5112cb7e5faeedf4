//! Admission control for the requests that an app repeats by itself. An import makes every open app collect within a
//! minute, and what the office cannot serve in that time must not queue until the app's timeout.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A tenth of a second of the polls of 40,000 apps.
const MAX_POLL_COUNT: usize = 64;
/// One turn of the office's lock commits them all.
const MAX_COLLECTION_COUNT: usize = 512;
/// The limit while polls are backlogged. It is not 0, so that polls cannot starve collections.
const MIN_COLLECTION_COUNT: usize = 32;

pub(crate) struct Backlog {
    poll_permits: Arc<Semaphore>,
    collection_permits: Arc<Semaphore>,
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            poll_permits: Semaphore::new(MAX_POLL_COUNT).into(),
            collection_permits: Semaphore::new(MAX_COLLECTION_COUNT).into(),
        }
    }

    pub fn try_admit_poll(&self) -> Option<OwnedSemaphorePermit> {
        self.poll_permits.clone().try_acquire_owned().ok()
    }

    pub fn try_admit_collection(&self) -> Option<OwnedSemaphorePermit> {
        let has_poll_backlog = self.poll_permits.available_permits() <= MAX_POLL_COUNT / 2;
        let collection_count = MAX_COLLECTION_COUNT - self.collection_permits.available_permits();
        if has_poll_backlog && collection_count >= MIN_COLLECTION_COUNT {
            return None;
        }
        self.collection_permits.clone().try_acquire_owned().ok()
    }
}

#[cfg(test)]
mod tests;
