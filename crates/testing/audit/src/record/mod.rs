//! What a run observed. `driver`, `charger` and `observer` are indexes into the run's `Scenario`.

mod chunks;
mod files;
mod origin;
mod rows;

use std::collections::BTreeMap;

use cowbridge_ids::ChargerId;
use serde::{Deserialize, Serialize};

pub use origin::{RunKind, RunOrigin};

pub type Hash = [u8; 32];

/// The value of `LedgerRow::operation` for a payment.
pub const PAYMENT_OPERATION: &str = "payment";
/// Precedes a payment, and takes the part that a rescue allowance covered off the driver's spending.
pub const ADVANCE_OPERATION: &str = "advance";
/// Adds an advance to the driver's spending, once the credit for it has arrived.
pub const REPAYMENT_OPERATION: &str = "repayment";

/// Every file of a run record but `slices.json`, which the run writes with `cowbridge-slices`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RunRecord {
    /// One per contact of the scenario, in the same order.
    pub plug_ins: Vec<PlugIn>,
    pub grants: Vec<Grant>,
    /// The first charger's final ledger, in each log's order, with the booked entries of `abandoned_logs`.
    pub ledger: Vec<LedgerRow>,
    pub abandoned_logs: Vec<AbandonedLog>,
    /// Continues tampered logs beyond `ledger`, as far as any surviving honest charger has applied them.
    pub late_ledger: Vec<LedgerRow>,
    /// The office's final ledger, if it is not the first charger's.
    pub office_ledger: Option<Vec<LedgerRow>>,
    /// For each surviving observer of a final entry that `ledger` lacks: where that log ends at the observer.
    pub late_lengths: Vec<LateLength>,
    /// One per surviving honest charger.
    pub replicas: Vec<Replica>,
    /// Explains unequal replicas. It need not list every difference.
    pub differences: Vec<Difference>,
    /// One per pair of a surviving honest charger and a log whose origin is tampered with or destroyed.
    pub log_ends: Vec<LogEnd>,
    /// When each honest charger first held each sampled receipt's entry as final.
    pub finality: Vec<Finality>,
    /// When it had also applied that entry to the accounts.
    pub applied: Vec<Finality>,
    /// The last entry of a certified prefix, whose earlier entries the observer may lack. A prefix is listed when it first
    /// covers a sampled entry that is not final there, and whenever it grows for a pair of [`HeadProbes`](crate::HeadProbes).
    pub certified: Vec<Finality>,
    /// Each honest charger after its first contact of each day.
    pub progress: Vec<Progress>,
    pub updates: Vec<Update>,
    /// Final entries of tampered logs, each with its earliest observer: the last entry at each honest charger in the
    /// middle of the drain, and every later one.
    pub tampered_finality: Vec<Finality>,
    pub convictions: Vec<Conviction>,
    /// At most one per charger.
    pub allowances: Vec<Allowance>,
    /// One per surviving honest charger.
    pub charger_costs: Vec<ChargerCost>,
    /// Replaces [`Scenario::select_sampled_contacts`](cowbridge_scenario::Scenario::select_sampled_contacts), for a run that
    /// has chosen its sample from a longer scenario and was stopped.
    pub sampled_contacts: Option<Vec<usize>>,
    pub voting_rules: cowbridge_slices::VotingRules,
    pub balances: Option<Vec<Balance>>,
    pub metrics: Option<Metrics>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct PlugIn {
    pub time: i64,
    pub driver: u32,
    pub charger: ChargerId,
    pub outcome: Outcome,
    pub delivered_wh: u32,
    /// Phone to charger, counted on the link.
    pub bytes_up: u64,
    pub bytes_down: u64,
    pub round_trips: u32,
    /// The link ended before the download did.
    pub is_cut: bool,
}

/// What the phone saw.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Outcome {
    Receipt(Receipt),
    Refused,
    Synced,
    Failed,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Receipt {
    pub sequence: u64,
    pub entry_hash: Hash,
    pub paid_wh: u32,
    /// Wall time from connect to verified receipt.
    pub receipt_ms: f64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Grant {
    pub time: i64,
    pub driver: u32,
    pub amount_wh: u64,
    pub kind: GrantKind,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum GrantKind {
    /// Raises the driver's cap.
    Topup,
    /// Raises the cap of a driver who has bought a voucher. A run sells each driver at most one.
    Voucher,
    /// Reissues stranded credit and leaves the cap unchanged.
    Replacement,
}

/// The rescue allowance that the office signed for a charger.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Allowance {
    pub charger: ChargerId,
    pub cap_wh: u32,
    pub driver_limit_wh: u32,
}

/// One operation. The operations of an entry are consecutive rows of its log, and an entry has at least one.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct LedgerRow {
    pub charger: ChargerId,
    pub sequence: u64,
    pub entry_hash: Hash,
    pub operation: String,
    pub driver: Option<u32>,
    /// What the operation adds to the driver's spending; negative for a close that returns energy.
    pub debit_wh: i64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Replica {
    pub charger: ChargerId,
    pub final_entry_count: u64,
    pub ledger_digest: Hash,
    /// Covers only the logs of chargers that are never tampered with.
    pub honest_digest: Option<Hash>,
    /// Like `honest_digest`, of the certified heads. The two are equal unless the charger lacks entries.
    pub certified_digest: Option<Hash>,
}

/// The valleys that `charger` holds in each state at the end of the run, and what its processes have used.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ChargerCost {
    pub charger: ChargerId,
    pub applied_valley_count: u32,
    pub followed_valley_count: u32,
    pub certified_valley_count: u32,
    /// This and the next are `None` in a simulation.
    pub peak_memory_bytes: Option<u64>,
    pub cpu_us: Option<u64>,
}

/// The log of `charger` at `observer`, at the end of the run.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct LogEnd {
    pub observer: ChargerId,
    pub charger: ChargerId,
    pub final_length: u64,
    /// The hash of the last final entry, if there is one.
    pub final_hash: Option<Hash>,
    pub held_length: u64,
    /// The final entries after `final_length`, which wait for something that the log cites.
    pub unapplied_count: u64,
    /// Zero in a valley that the observer does not apply, and otherwise `final_length`.
    pub applied_length: u64,
    pub certified_length: u64,
}

/// The final prefix of the log of `charger` at `observer` is not the one in the ledger.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Difference {
    pub observer: ChargerId,
    pub charger: ChargerId,
    pub final_length: u64,
    /// Tells missing entries from missing votes.
    pub held_length: u64,
    /// The hash of the last final entry of an abandoned log, if `final_length` is at most the ledger's.
    pub final_hash: Option<Hash>,
    /// The first bytes of the hash of the last final entry of any log, on the same condition.
    pub final_hash_prefix: Option<[u8; 3]>,
}

/// At the end, `observer` holds `final_length` entries of the log of `charger` as final, applied or not.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LateLength {
    pub observer: ChargerId,
    pub charger: ChargerId,
    pub final_length: u64,
}

/// `observer` held an entry as final at `time`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Finality {
    pub time: i64,
    pub observer: ChargerId,
    pub charger: ChargerId,
    pub sequence: u64,
    pub entry_hash: Hash,
}

/// The logs of chargers that are never tampered with, at `observer`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Progress {
    pub time: i64,
    pub observer: ChargerId,
    pub held_entry_count: u64,
    pub final_entry_count: u64,
}

/// `observer` sent or learned something at `time` that changes what a charger may sell or run.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Update {
    pub time: i64,
    pub observer: ChargerId,
    pub kind: UpdateKind,
    /// The other end of a transfer.
    pub peer: Option<ChargerId>,
    /// A transfer's sequence number in its source's log, a revocation's record number, a release's publication time,
    /// or an assignment's signing time.
    pub number: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum UpdateKind {
    TransferSent,
    /// The transfer can be spent at `observer`.
    TransferReceived,
    /// Of a founding member's key.
    Revocation,
    /// `observer` holds the record that publishes a release.
    ReleaseAnnounced,
    /// `observer` holds every piece of that release.
    ReleaseComplete,
    /// The first entry of the successor log of `observer` is final there.
    SuccessorFinal,
    /// `observer` sells under another assignment of a tariff.
    TariffAssigned,
}

impl UpdateKind {
    const ALL: [Self; 7] = [
        Self::TransferSent,
        Self::TransferReceived,
        Self::Revocation,
        Self::ReleaseAnnounced,
        Self::ReleaseComplete,
        Self::SuccessorFinal,
        Self::TariffAssigned,
    ];

    /// Returns the value of the `kind` column.
    fn get_name(self) -> &'static str {
        match self {
            Self::TransferSent => "transfer_sent",
            Self::TransferReceived => "transfer_received",
            Self::Revocation => "revocation",
            Self::ReleaseAnnounced => "release_announced",
            Self::ReleaseComplete => "release_complete",
            Self::SuccessorFinal => "successor_final",
            Self::TariffAssigned => "tariff_assigned",
        }
    }
}

/// A charger's entries are numbered through all its logs, and so are these lengths. Its successor log starts at `length`.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct AbandonedLog {
    pub charger: ChargerId,
    pub final_length: u64,
    /// The entries after `final_length` are booked, because the successor's final first entry cites the last of them.
    pub length: u64,
    pub successor_log: Option<u32>,
}

/// `observer` first held a proof against `charger` at `time`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Conviction {
    pub time: i64,
    pub observer: ChargerId,
    pub charger: ChargerId,
}

/// A driver's credit according to the office's books. `granted_wh` counts top-ups only.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Balance {
    pub driver: u32,
    pub granted_wh: i64,
    pub spent_wh: i64,
    pub escrow_wh: i64,
    pub in_transit_wh: i64,
    pub written_off_wh: i64,
}

/// Totals over a run, with dotted names such as `bytes.up.statements`, `attempts.crash` and `cpu_ms`. The report
/// groups them by the part before the last dot. A name with a segment `max` or `peak` is not a total and is not
/// averaged.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Metrics {
    pub counters: BTreeMap<String, u64>,
}

impl Metrics {
    /// Adds `amount` to the counter `name`.
    pub fn add(&mut self, name: &str, amount: u64) {
        *self.counters.entry(name.to_owned()).or_default() += amount;
    }

    /// Adds every counter of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.counters.iter().for_each(|(name, &amount)| self.add(name, amount));
    }
}

impl LedgerRow {
    /// Returns what the operation adds to the driver's debt at this charger.
    pub fn get_debt_change_wh(&self) -> i64 {
        if matches!(self.operation.as_str(), ADVANCE_OPERATION | REPAYMENT_OPERATION) { -self.debit_wh } else { 0 }
    }
}

impl PlugIn {
    pub fn get_receipt(&self) -> Option<&Receipt> {
        match &self.outcome {
            Outcome::Receipt(receipt) => Some(receipt),
            _ => None,
        }
    }

    pub fn count_bytes(&self) -> u64 {
        self.bytes_up.saturating_add(self.bytes_down)
    }
}

impl Outcome {
    /// Returns the value of the `outcome` column.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Receipt(_) => "receipt",
            Self::Refused => "refused",
            Self::Synced => "synced",
            Self::Failed => "failed",
        }
    }
}

impl RunRecord {
    /// Returns the plug-ins that gave a receipt, in time order.
    pub fn iterate_receipts(&self) -> impl Iterator<Item = (&PlugIn, &Receipt)> {
        self.plug_ins.iter().filter_map(|plug_in| Some((plug_in, plug_in.get_receipt()?)))
    }
}
