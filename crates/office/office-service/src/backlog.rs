//! Books a backlog of final entries, and gives the office to collections and contacts after each slice.

use cowbridge_treasury::TreasuryError;
use parking_lot::ReentrantMutexGuard;

use crate::OfficeService;
use crate::service::BooksGuard;

/// Booking this many entries takes about 0.12 s.
const SLICE_ENTRY_COUNT: u32 = 2_048;
/// Applying this many entries to the office's own books takes about as long.
const REPLAY_ENTRY_COUNT: u32 = 16 * SLICE_ENTRY_COUNT;
/// Contacts can bring a new backlog during each pass, which must not postpone the duties without bound.
const MAX_PASS_COUNT: usize = 4;

impl OfficeService {
    /// Call it before work that reads the ledger, which otherwise replays all new entries while it holds the office.
    pub(crate) fn replay_backlog(&self) {
        let mut outer_guard = self.outer_lock.lock();
        while self.lock_books().office.replay_backlog_slice(REPLAY_ENTRY_COUNT) {
            ReentrantMutexGuard::bump(&mut outer_guard);
        }
    }

    /// Call it before work that refreshes the books: that holds the office, and reports any error that has ended this.
    /// Within [`Self::run_exclusively`] it books nothing.
    pub(crate) fn book_backlog(&self) {
        for _ in 0..MAX_PASS_COUNT {
            self.replay_backlog();
            if self.outer_lock.lock().get().is_some() || !matches!(self.book_slice(SLICE_ENTRY_COUNT), Ok(true)) {
                break;
            }
            drop(self.lock_consistent_books());
        }
    }

    /// Books one slice of the current backlog, or of a new one with more than `max_entry_count` entries. Returns whether
    /// slices remain.
    pub fn book_slice(&self, max_entry_count: u32) -> Result<bool, TreasuryError> {
        let mut books = self.lock_books();
        books.begin_backlog(max_entry_count)?;
        books.book_backlog_slice(max_entry_count, self.get_time()).map(|()| books.is_booking_backlog())
    }

    /// Like [`Self::lock_books`], but it first books the remaining slices of a backlog.
    pub(crate) fn lock_consistent_books(&self) -> BooksGuard<'_> {
        let mut outer_guard = self.outer_lock.lock();
        loop {
            let mut books = self.lock_books();
            if !books.is_booking_backlog() {
                return books;
            }
            if let Err(error) = books.book_backlog_slice(SLICE_ENTRY_COUNT, self.get_time()) {
                tracing::warn!(%error, "cannot book a slice of the backlog");
            }
            drop(books);
            // After a plain unlock, this thread could take the lock again before a waiting one.
            ReentrantMutexGuard::bump(&mut outer_guard);
        }
    }
}
