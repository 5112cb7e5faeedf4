//! Selects the office records that a valley needs after its snapshot. Certificates commit to the result, so the rule must
//! change only with the ledger format.
//!
//! A record that is not live in one snapshot is not live in any later one, unless an entry cites it. So a validator that has
//! started from a snapshot, or has pruned, selects the same records as one that holds them all. The exception is a valley's
//! first [complete](super::coverage) snapshot.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cowbridge_ledger::{LogState, PostingKind};
use cowbridge_protocol::{ChargerId, DriverId, GrantKind, PrivateRecord, RecordNumber};

use crate::AppliedEntry;

/// A charger cites the greatest total that it knows of, and it may not know the newest grant.
const GRANTS_PER_ACCOUNT: usize = 2;

/// The greatest totals of an account beyond its deposits, with their records, in descending order.
type GreatestGrants = [Option<(u32, RecordNumber)>; GRANTS_PER_ACCOUNT];

#[derive(Default)]
pub(super) struct LiveRecords {
    /// Those that no later record can replace.
    numbers: BTreeSet<RecordNumber>,
    deposits_wh: HashMap<(DriverId, ChargerId), u32>,
    grants: BTreeMap<(DriverId, ChargerId), GreatestGrants>,
    keys: BTreeMap<DriverId, RecordNumber>,
    allowances: BTreeMap<ChargerId, RecordNumber>,
    watermark: Option<RecordNumber>,
    is_complete: bool,
    /// In a complete snapshot, for each driver with a recall in the valley: the latest top-up after one, which makes it void.
    top_ups: BTreeMap<DriverId, Option<RecordNumber>>,
}

impl LiveRecords {
    pub fn new(is_complete: bool) -> Self {
        Self { is_complete, ..Self::default() }
    }

    /// Takes the state that the snapshot holds. Validators check signatures against the keys that it has bound.
    pub fn add_bound_keys(&mut self, state: &LogState) {
        let accounts = (0..state.count_accounts()).filter_map(|index| state.get_resident_account(index));
        self.numbers.extend(accounts.filter_map(|account| account.get_key_record()));
    }

    /// Takes an entry between that state and the log's final length.
    pub fn add_citations(&mut self, entry: &AppliedEntry) {
        self.numbers.extend(entry.state.get_advances().get_allowance().map(|(record, _)| record));
        self.numbers.extend(entry.postings.iter().filter_map(|posting| match posting.kind {
            PostingKind::BindKey { record }
            | PostingKind::Deposit { record, .. }
            | PostingKind::Recall { record, .. } => Some(record),
            _ => None,
        }));
    }

    /// Takes the state at the log's final length.
    pub fn add_deposits(&mut self, state: &LogState) {
        let accounts = (0..state.count_accounts()).filter_map(|index| state.get_resident_account(index));
        let accounts = accounts.filter(|account| account.deposited_wh > 0);
        self.deposits_wh.extend(accounts.map(|account| ((account.driver, state.get_log()), account.deposited_wh)));
    }

    /// Takes each record, in ascending order, after all logs. `content` is `None` for a public one.
    pub fn add_record(
        &mut self,
        number: RecordNumber,
        content: Option<PrivateRecord>,
        is_in_valley: impl Fn(ChargerId) -> bool,
    ) {
        match content {
            Some(PrivateRecord::Grant(grant)) => {
                if matches!(grant.kind, GrantKind::TopUp { .. }) {
                    self.top_ups.entry(grant.driver).and_modify(|latest| *latest = Some(number));
                }
                for (charger, total_wh) in grant.totals_wh.into_iter().filter(|&(charger, _)| is_in_valley(charger)) {
                    if Some(&total_wh) > self.deposits_wh.get(&(grant.driver, charger)) {
                        let mut candidate = Some((total_wh, number));
                        for kept in self.grants.entry((grant.driver, charger)).or_default() {
                            (*kept, candidate) = (candidate.max(*kept), candidate.min(*kept));
                        }
                    }
                }
            }
            Some(PrivateRecord::DriverKey { driver, .. }) => _ = self.keys.insert(driver, number),
            Some(PrivateRecord::Allowance(allowance)) => {
                let chargers = allowance.caps_wh.into_iter().map(|(charger, _)| charger).filter(|&it| is_in_valley(it));
                self.allowances.extend(chargers.map(|charger| (charger, number)));
            }
            Some(PrivateRecord::Recall(recall)) if !recall.limits_wh.iter().any(|&(it, _)| is_in_valley(it)) => {}
            Some(PrivateRecord::Recall(recall)) if self.is_complete => {
                self.top_ups.entry(recall.driver).or_default();
                self.keep_record(number);
            }
            Some(PrivateRecord::VoucherPage(page)) if !is_in_valley(page.charger) => {}
            Some(PrivateRecord::VoucherBlock(block)) if !is_in_valley(block.charger) => {}
            Some(PrivateRecord::BackupWatermark(_)) => self.watermark = Some(number),
            _ => self.keep_record(number),
        }
    }

    pub fn keep_record(&mut self, number: RecordNumber) {
        self.numbers.insert(number);
    }

    /// Returns those below `record_end`, in ascending order.
    pub fn into_numbers(mut self, record_end: RecordNumber) -> Vec<RecordNumber> {
        self.numbers.extend(self.grants.into_values().flatten().flatten().map(|(_, number)| number));
        self.numbers.extend(self.keys.into_values().chain(self.allowances.into_values()).chain(self.watermark));
        self.numbers.extend(self.top_ups.into_values().flatten());
        self.numbers.range(..record_end).copied().collect()
    }
}
