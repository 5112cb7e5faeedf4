//! The result of an audit.

use serde::Serialize;

use crate::BaseRate;

/// Bounds the size of a report, which otherwise follows the number of sessions.
const MAX_LISTED_ENTRY_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ItemKind {
    InvalidClose,
    ConflictingClose,
    WrongLog,
    WrongSession,
    MissingSession,
    WrongRate,
    WrongTotal,
    // The kinds from here on are the office's assertions, and fail no audit.
    UnverifiedSessions,
    UnsignedPeriod,
    Release1Advances,
    LateSale,
    DeferredSale,
    PendingSale,
    Handover,
    OtherHostSale,
    UnscheduledRate,
    OtherDate,
    HostRate,
    CorrectedRate,
    Correction,
    Withheld,
    Released,
}

impl ItemKind {
    pub fn is_discrepancy(self) -> bool {
        self < Self::UnverifiedSessions
    }
}

/// All cases of one kind in one host's share, log or period.
#[derive(Debug, Serialize)]
pub struct Item {
    pub kind: ItemKind,
    pub period: Option<u32>,
    pub host: Option<String>,
    pub charger: Option<String>,
    /// The sequence numbers of the first cases.
    pub entries: Vec<u32>,
    pub entry_count: u64,
    pub amount_minor: Option<i128>,
    /// Describes the first case.
    pub detail: String,
}

impl Item {
    pub(crate) fn new(kind: ItemKind, period: Option<u32>, detail: String) -> Self {
        let (host, charger, entries, entry_count, amount_minor) = Default::default();
        Self { kind, period, host, charger, entries, entry_count, amount_minor, detail }
    }

    pub(crate) fn add_entry(&mut self, sequence: u32) {
        if self.entries.last() != Some(&sequence) {
            self.entry_count += 1;
            self.entries.extend((self.entries.len() < MAX_LISTED_ENTRY_COUNT).then_some(sequence));
        }
    }
}

#[derive(Debug, Serialize)]
pub struct PeriodSummary {
    pub period: u32,
    pub close_time: i64,
    /// The digest of the signed close, in hexadecimal. It covers all earlier signed closes.
    pub fingerprint: Option<String>,
}

/// What the audit has computed for one host, log and period.
#[derive(Debug, Serialize)]
pub struct VerifiedPayout {
    pub period: u32,
    pub host: Option<String>,
    pub charger: String,
    pub session_count: i64,
    pub sold_wh: i128,
    pub sales_minor: i128,
    /// As the treasury states it.
    pub payable_minor: i64,
}

#[derive(Debug, Default, Serialize)]
pub struct AuditReport {
    pub currency_code: String,
    pub decimal_places: u32,
    pub periods: Vec<PeriodSummary>,
    /// Those of the last signed close.
    pub base_rates: Vec<BaseRate>,
    pub payouts: Vec<VerifiedPayout>,
    /// The sessions that were compared with a signed entry, and those that were not.
    pub verified_session_count: u64,
    pub unverified_session_count: u64,
    pub discrepancies: Vec<Item>,
    /// What rests on the office's statement alone.
    pub assertions: Vec<Item>,
}

impl AuditReport {
    pub(crate) fn push_item(&mut self, item: Item) {
        if item.kind.is_discrepancy() { self.discrepancies.push(item) } else { self.assertions.push(item) }
    }
}
