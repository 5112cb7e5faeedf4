//! Sizes that affect only performance.

/// Every promise holds for any values. Products use the default; tests shrink the sizes, so that small scenarios reach
/// the code that otherwise runs only at a large cooperative or a busy charger.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Whether commits and compactions are divided into short steps. Without that a sale can wait for a whole snapshot,
    /// so only the simulator turns it off, to save time and memory
    /// (`journal/decisions/charger/charger-state-machine.md`).
    pub has_short_steps: bool,
    /// About as much as one step writes. The default takes 13 ms on flash that writes 10 MB/s.
    pub step_write_bytes: usize,
    /// The most deposits, transfers and closes that share an entry with a payment or an order. The default is the most
    /// that fit beside the largest of those.
    pub max_preparatory_count: usize,
    /// Accounts of other chargers' logs above which the least recently used half moves to the archive.
    pub max_resident_account_count: usize,
    /// Logs up to which the charger applies valleys that it need not. With 0 it follows them all.
    pub max_applied_log_count: usize,
    /// The size of the data directory at which the charger prunes what it may.
    pub disk_budget_bytes: u64,
    /// Missing entries, of all valleys, from which on the charger starts from snapshots instead of waiting for them.
    pub min_skipped_entry_count: u64,
    /// Leaves compactions to a caller that runs [`cowbridge_node::Node::run_compaction_step`] itself.
    pub is_compaction_manual: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            has_short_steps: true,
            step_write_bytes: 128 * 1_024,
            max_preparatory_count: 12,
            max_resident_account_count: cowbridge_node::DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT,
            max_applied_log_count: cowbridge_node::DEFAULT_MAX_APPLIED_LOG_COUNT,
            disk_budget_bytes: cowbridge_node::DEFAULT_DISK_BUDGET_BYTES,
            min_skipped_entry_count: cowbridge_node::DEFAULT_MIN_SKIPPED_ENTRY_COUNT,
            is_compaction_manual: false,
        }
    }
}
