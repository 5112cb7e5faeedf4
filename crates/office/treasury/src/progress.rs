//! The progress of long work, readable from other threads.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const REPORTED_STEP_COUNT: u64 = 256;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Progress {
    pub label: String,
    pub done_count: u64,
    /// 0 if it is unknown.
    pub total_count: u64,
}

/// Clones share one value.
#[derive(Clone, Default)]
pub struct ProgressTracker(Arc<Mutex<Option<Progress>>>);

impl ProgressTracker {
    pub fn get_progress(&self) -> Option<Progress> {
        self.0.lock().clone()
    }

    pub fn set_progress(&self, label: &str, done_count: u64, total_count: u64) {
        *self.0.lock() = Some(Progress { label: label.into(), done_count, total_count });
    }

    /// Reports the progress of a loop over `items`, unless they are few.
    pub fn track<I: IntoIterator<IntoIter: ExactSizeIterator>>(
        &self,
        label: &str,
        items: I,
    ) -> impl Iterator<Item = I::Item> {
        let items = items.into_iter();
        let total_count = items.len() as u64;
        (1..).zip(items).map(move |(done_count, item)| {
            self.count_step(label, done_count, total_count);
            item
        })
    }

    /// Like [`Self::set_progress`], for each step of a tight loop.
    pub(crate) fn count_step(&self, label: &str, done_count: u64, total_count: u64) {
        if done_count.is_multiple_of(REPORTED_STEP_COUNT) {
            self.set_progress(label, done_count, total_count);
        }
    }

    pub fn clear(&self) {
        *self.0.lock() = None;
    }
}
