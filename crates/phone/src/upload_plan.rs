//! How an upload is divided between the entries and everything else, depending on how far the charger lags.
//! `journal/carry-policy.md` has the measurements behind each value.

use cowbridge_sync::Summary;

/// What is *deferred* goes after the entries, and so gets only spare budget.
#[derive(Clone, Copy)]
pub(crate) struct UploadPlan {
    /// The download keeps this fraction (one over the field) of the window, so that every charger gets its news out.
    pub reserve_divisor: usize,
    /// Statements take at most this fraction of what is left at their turn.
    pub statement_divisor: usize,
    /// Most heads that a lagging charger wants are merely ahead of its replica, and come cheaper as plain entries.
    pub defers_branches: bool,
    /// A charger that is far behind cannot yet use the statements that it holds, so it needs newer ones only rarely, to
    /// finalize its priority groups.
    pub defers_statements: bool,
    /// See [`Summary::is_starved`]. All accusations but one are deferred, spare budget carries detached blocks, and the
    /// phone's summary is short unless bytes are left.
    pub is_starved: bool,
}

impl UploadPlan {
    const BUSY: Self = Self {
        reserve_divisor: 16,
        statement_divisor: 3,
        defers_branches: false,
        defers_statements: false,
        is_starved: false,
    };
    /// A quiet charger has little to pass on, and entries are worth more to it than fresh statements.
    const QUIET: Self = Self { reserve_divisor: 64, statement_divisor: 6, ..Self::BUSY };
    const STARVED: Self = Self {
        reserve_divisor: 256,
        statement_divisor: 8,
        defers_branches: true,
        defers_statements: true,
        is_starved: true,
    };

    /// `needs_prefix`: the download has to bring the entries before an accused one. The phones that bridge two valleys
    /// are those whose uploads would fill a short window.
    pub fn select(charger: &Summary, window_bytes: usize, needs_prefix: bool) -> Self {
        let plan = match (charger.takes_stripped, charger.is_far_behind(window_bytes)) {
            (false, is_far_behind) => Self { defers_statements: is_far_behind, ..Self::BUSY },
            (true, false) => Self { defers_branches: charger.lag_entry_count > 0, ..Self::QUIET },
            (true, true) => Self::STARVED,
        };
        if needs_prefix && !plan.is_starved { Self { reserve_divisor: 3, ..plan } } else { plan }
    }
}
