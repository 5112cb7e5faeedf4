//! What passes between the office and a wallet. It carries the driver's own credit and no ledger updates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AccountRows, ChargerId, DriverId, GrantTotals, PublicKey, Record, RecordNumber, Signable, Signature};

/// The most chargers that one grant names.
pub const MAX_GRANT_PART_COUNT: usize = 64;

/// Returns `parts_wh` as one grant can name them: by ascending charger, each once, none empty, and with the smallest
/// beyond [`MAX_GRANT_PART_COUNT`] added to the largest. Their sum must fit into a `u32`.
pub fn merge_parts(parts_wh: impl IntoIterator<Item = (ChargerId, u32)>) -> Vec<(ChargerId, u32)> {
    let mut sums_wh = BTreeMap::<ChargerId, u32>::new();
    parts_wh.into_iter().for_each(|(charger, part_wh)| *sums_wh.entry(charger).or_default() += part_wh);
    let mut parts_wh = Vec::from_iter(sums_wh.into_iter().filter(|&(_, part_wh)| part_wh > 0));
    if parts_wh.len() > MAX_GRANT_PART_COUNT {
        parts_wh.sort_by_key(|&(_, part_wh)| std::cmp::Reverse(part_wh));
        parts_wh[0].1 += parts_wh.split_off(MAX_GRANT_PART_COUNT).iter().map(|&(_, part_wh)| part_wh).sum::<u32>();
        parts_wh.sort_unstable();
    }
    parts_wh
}

/// How a wallet wants a purchase split.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TopUpRequest {
    pub key: PublicKey,
    pub parts_wh: Vec<(ChargerId, u32)>,
    /// The wallet's newest record, so that the reply can include later ones, such as replacement grants.
    pub last_record: Option<RecordNumber>,
    /// The wallet's key record and latest grants, in case the office has lost them.
    pub records: Vec<Arc<Record>>,
}

/// A sealed grant, and what it says. The wallet cannot read the record itself.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct GrantNotification {
    pub record: Arc<Record>,
    pub parts_wh: Vec<(ChargerId, u32)>,
    /// For a replacement grant, the charger at which it cancels as much credit.
    pub stranded_at: Option<ChargerId>,
}

/// A sealed record that a wallet hands to any of `chargers` before a purchase: their newest allowance, or a grant that
/// repays an advance there.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AllowanceNotification {
    pub record: Arc<Record>,
    pub chargers: Arc<[ChargerId]>,
}

/// What the office's records below `record_end` mean for one driver.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RecordSummary {
    pub record_end: RecordNumber,
    pub totals: GrantTotals,
    /// The allowances come first: a wallet of release 0.4.0 hands over only the first notification that names a
    /// charger.
    pub allowances: Vec<AllowanceNotification>,
    /// The office repays advances from a reserve, so top-up requests need not.
    pub has_reserve: bool,
}

/// Chargers that should get no credit, although no public record says so.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct UnavailableChargers {
    /// In the grace period of a retirement, or stolen.
    pub retiring: BTreeSet<ChargerId>,
    /// Their keys have not left the office, or they are successors of cancelled replacements and have signed nothing.
    pub uninstalled: BTreeSet<ChargerId>,
    /// Orders the answers that have the same `record_end`, because these sets change without a record.
    pub revision: u64,
    /// The office's clock at `revision`. It grows even if a rollback of the office has lowered that.
    pub revision_time: i64,
}

/// The office's answer to an enrolment or a top-up. Applying one twice changes nothing.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct WalletUpdate {
    pub driver: DriverId,
    pub key: PublicKey,
    /// The record that enrols `key`; `None` for a founding member's first key.
    pub key_record: Option<Arc<Record>>,
    /// Whether the account has had another key before.
    pub is_replacement: bool,
    /// In ascending order of record number. A notification without parts may hold a public record about a charger with
    /// credit.
    pub grants: Vec<GrantNotification>,
    /// The driver's accounts in the office's replica.
    pub rows: AccountRows,
    /// `None` in an answer of format version 1, or to a revoked key.
    pub summary: Option<RecordSummary>,
    // Release 0.3.0 reads only the fields above.
    pub unavailable: UnavailableChargers,
    /// The office's signature of [`Self::get_signed_fields`]. `None` from an office of release 0.3.0 or earlier.
    pub signature: Option<Signature>,
    /// The public records that enrol and name the successors of retiring chargers, or withdraw a successor, and those
    /// that announce outages. Each has its own signature.
    pub successor_records: Vec<Arc<Record>>,
}

#[derive(Serialize)]
struct SignedFields<T>(T);

impl<T: Serialize> Signable for SignedFields<T> {
    const DOMAIN: &'static str = "cowbridge answer v1";
}

impl WalletUpdate {
    /// Returns the fields before the signature.
    pub fn get_signed_fields(&self) -> impl Signable {
        let Self { driver, key, key_record, is_replacement, grants, rows, summary, unavailable, .. } = self;
        SignedFields((driver, key, key_record, is_replacement, grants, rows, summary, unavailable))
    }
}
