//! Bounds the accounts in memory, by moving the least recently used ones to pages in the archive.
//!
//! A snapshot follows each eviction. A restart therefore loads no more accounts than were resident, however many the
//! journal names. The own log is exempt, so that a sale reads no page.

use cowbridge_ledger::PageReference;
use cowbridge_protocol::{ChargerId, LedgerFormat};
use cowbridge_storage::StorageError;

use super::LogContent;
use super::archive::{Damage, Location};
use crate::Replica;

/// 28 MB. `journal/decisions/charger/bounded-state.md` has the cost of other values.
pub const DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT: usize = 500_000;
/// Per write of an eviction that cannot wait for a compaction.
const URGENT_BATCH_BYTES: usize = 1 << 20;

pub(crate) struct AccountBudget {
    max_resident_count: usize,
    /// Accounts that have become resident since all were last counted.
    uncounted_growth: usize,
    /// The outcome of an eviction outside a compaction. The next commit takes it, and writes a snapshot or fails.
    urgent_eviction: Option<Result<(), StorageError>>,
}

impl Default for AccountBudget {
    fn default() -> Self {
        Self { max_resident_count: DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT, uncounted_growth: 0, urgent_eviction: None }
    }
}

fn compute_digest(payload: &[u8]) -> [u8; 4] {
    crc32fast::hash(payload).to_le_bytes()
}

/// Enforces the [`AccountBudget`].
pub(crate) struct AccountEvictor<'a> {
    replica: &'a mut Replica,
}

impl<'a> AccountEvictor<'a> {
    pub fn new(replica: &'a mut Replica) -> Self {
        Self { replica }
    }

    /// See [`Node::set_max_resident_account_count`](crate::Node::set_max_resident_account_count).
    pub fn set_max_resident_account_count(&mut self, count: usize) {
        self.replica.account_budget.max_resident_count = count;
    }

    /// Returns whether accounts have been evicted outside a compaction since the last call.
    pub fn take_urgent_eviction(&mut self) -> Result<bool, StorageError> {
        Ok(self.replica.account_budget.urgent_eviction.take().transpose()?.is_some())
    }

    pub fn is_eviction_due(&self) -> bool {
        self.replica.count_resident_accounts() > self.replica.account_budget.max_resident_count
    }

    /// Evicts at once if the limit is exceeded by a quarter. A node that catches up applies years of entries between
    /// two commits.
    pub fn limit_account_growth(&mut self, growth: usize) {
        let AccountBudget { max_resident_count, uncounted_growth, urgent_eviction } = &mut self.replica.account_budget;
        *uncounted_growth += growth;
        if *uncounted_growth <= *max_resident_count / 16 || matches!(urgent_eviction, Some(Err(_))) {
            return;
        }
        let urgent_count = max_resident_count.saturating_add(*max_resident_count / 4);
        *uncounted_growth = 0;
        let mut next_log = (self.replica.count_resident_accounts() > urgent_count).then_some(ChargerId(0));
        while let Some(first_log) = next_log.take() {
            let outcome = self.evict_accounts(first_log, URGENT_BATCH_BYTES).map(|log| next_log = log);
            self.replica.account_budget.urgent_eviction = Some(outcome);
        }
    }

    /// Evicts the older resident accounts of each log from `first_log` on, until `max_bytes` are reached. Returns the
    /// log to continue with. An error changes no state.
    pub fn evict_accounts(
        &mut self,
        first_log: ChargerId,
        max_bytes: usize,
    ) -> Result<Option<ChargerId>, StorageError> {
        let (mut batch, own_log) = (self.replica.archive.begin_batch()?, self.replica.own_log);
        let (mut states, mut tables) = (Vec::new(), Vec::new());
        let mut ids = ChargerId::range(first_log.0..self.replica.count_logs()).filter(|&id| Some(id) != own_log);
        // Release 0.4.0, to which the node may still fall back, would recompute every encrypted page.
        let cipher =
            self.replica.directory.can_write_format(LedgerFormat::VERSION_4).then_some(&self.replica.store_cipher);
        while batch.count_bytes() < max_bytes
            && let Some(id) = ids.next()
        {
            let write_page = |payload: &[u8]| PageReference {
                location: batch
                    .push_frame(cipher.map(|cipher| cipher.encrypt(payload)).as_deref().unwrap_or(payload))
                    .to_bytes(),
                digest: compute_digest(payload),
            };
            match &self.replica.logs[id].content {
                _ if self.replica.count_log_accounts(id) == 0 => {}
                LogContent::Applied(accounts) => {
                    states.push(accounts.get_state().evict_accounts(self.replica, write_page))
                }
                // The next commit repairs a damaged page.
                LogContent::Followed(followed) => {
                    tables.extend(followed.evict_accounts(self.replica, write_page).ok().map(|table| (id, table)));
                }
            }
        }
        self.replica.archive.append_batch(batch)?;
        for state in states {
            let id = state.get_log();
            self.replica.logs[id].expect_accounts_mut().set_evicted_state(state);
        }
        for (id, table) in tables {
            if let LogContent::Followed(followed) = &mut self.replica.logs[id].content {
                followed.set_evicted_table(table);
            }
        }
        Ok(ids.next())
    }
}

impl Replica {
    /// Counts the accounts of other chargers' logs that take this node's memory.
    pub fn count_resident_accounts(&self) -> usize {
        self.list_log_ids().filter(|&id| Some(id) != self.own_log).map(|id| self.count_log_accounts(id)).sum()
    }

    pub(super) fn count_log_accounts(&self, id: ChargerId) -> usize {
        match &self.logs[id].content {
            LogContent::Applied(accounts) => accounts.get_state().count_resident_accounts(),
            LogContent::Followed(followed) => followed.count_resident_accounts(self),
        }
    }

    pub(crate) fn read_evicted_accounts(&self, log: ChargerId, page: PageReference) -> Option<Vec<u8>> {
        // A page from before ledger format 4 is not encrypted.
        let check_digest = |payload: &[u8]| {
            let plaintext = self.store_cipher.decrypt(payload).unwrap_or_else(|| payload.to_vec());
            (compute_digest(&plaintext) == page.digest).then_some(plaintext)
        };
        self.archive.read_item(Some(Location::from_bytes(page.location)), Damage::Accounts(log), check_digest)
    }
}
