//! The office: a non-voting [`Node`](cowbridge_node::Node) that signs the cooperative's records. Chargers need it for
//! neither sales nor finality.
//!
//! [`Office`] owns the state, and numbers, signs and stores records. Each topic is a type that borrows it, as in
//! `Settlements::new(&mut office)`. One that borrows it immutably cannot sign.

mod abandoned_logs;
mod account_index;
mod accounts;
mod activation;
mod alarms;
mod allowance;
mod allowance_budget;
mod allowance_sizing;
mod books;
mod chargers;
mod checkpoint;
mod connector_faults;
mod contact;
mod debts;
mod duties;
mod early_repayments;
mod error;
mod fault_texts;
mod guard;
mod host_changes;
mod late_sales;
mod ledger_key;
mod memory_lease;
mod monitor;
mod nearby_chargers;
mod office;
mod outage_detection;
mod outages;
mod outstanding_receipts;
mod pending;
mod phones;
mod planning;
mod recovery;
mod redemption_index;
mod registry;
mod release_publisher;
mod repayment_notifications;
mod replacement;
mod reservations;
mod reserves;
mod settlement;
mod signing;
mod stopped_log;
mod tariffs;
mod text;
mod time_witnesses;
mod validators;
mod vouchers;
mod watermarks;

pub use abandoned_logs::{AbandonedLogs, LogEnding};
pub use accounts::{AccountKeys, AccountReader, Revocation};
pub use activation::{Fleet, FormatActivation};
pub use alarms::{Alarm, AlarmKind, AlarmMonitor, OldestEntry, ValleyFinality};
pub use allowance::{AllowanceBalance, AllowanceIssuer, Allowances, DEFAULT_DRIVER_LIMIT_WH};
pub use allowance_budget::{AllowanceBasis, AllowancePlan, AllowancePlanner};
pub use allowance_sizing::{AllowanceSizer, AssessedPlan, MAX_PLAN_DAY_COUNT, UnreachableShare};
pub use books::{Balance, BalanceCursor, Balances, CreditPositions};
pub use chargers::{ChargerLifecycle, KeyIssues};
pub use checkpoint::Checkpoints;
pub use connector_faults::ConnectorFaults;
pub use contact::OfficeContact;
use debts::Debts;
pub use debts::{FORGIVENESS_GRANT, LimitedAdvances};
pub use duties::{Duty, DutyKind, DutyOutcome, Hold, LedgerDuty, list_duties};
pub use error::OfficeError;
pub use fault_texts::{describe_fault, get_remedy};
pub use host_changes::{ClosedEarnings, HostEvent, HostEventKind};
pub use late_sales::{AcceptedRedemption, AcceptedSale, LateEntries, LateSale, LateSales};
pub use ledger_key::{LedgerKeyChanger, LedgerKeyStatus};
pub use memory_lease::MemoryLease;
pub use monitor::{ChargerActivity, FinalityMonitor, Timeouts};
use monitor::{FinalityStatus, MonitoredPlan, PendingEntry};
pub use office::{Office, create_genesis};
pub use outages::{ChargerOutages, OutageAnnouncer};
pub use outstanding_receipts::{OutstandingReceipts, ReceiptWait};
pub use pending::{DebtChange, PendingClose, PendingEntries, PendingSales, PendingSession};
pub use phones::PhoneTerms;
pub use planning::{
    AbandonmentDraft, AutomaticPlan, BlockCause, BlockedLog, BlockedLogs, ForcedStart, Installation, LogAbandoner,
    LogStarter, PlanReason, PlannerRoster, PlanningTask, Proposal, Roads, ValidatorPlanner,
};
use planning::{Disqualification, NeededSets, PendingLogs, Presence, Standing, ValidatorStatuses};
pub use recovery::{Conflict, RecordRecovery, RecordStatus};
pub use registry::{IssuedGrant, Member, Registry};
pub use release_publisher::{ReleaseContents, ReleasePublisher};
pub use replacement::{Destinations, Replacement, Replacements, StrandedCredit, split_amount};
pub use reservations::{IndexReservations, ReservationStatus};
pub use reserves::{ReserveGrant, ReserveRequests, Reserves};
pub use settlement::{SettlementReport, Settlements};
pub use signing::{Committed, EpochLease};
pub use tariffs::{
    ConnectorTariffs, NO_TARIFF_NAME, PriceBasis, TariffChange, TariffDrafts, TariffError, TariffSigner,
    draft_assignments, draft_default_tariff, draft_host_payouts,
};
pub use text::{normalize_identifier, normalize_text};
pub use validators::{PlanPublisher, ValidatorSets, ValleyValidators};
pub use vouchers::{BatchOrder, PageTerms, RedemptionEntry, VoucherIssuer, Vouchers};
pub use watermarks::{WATERMARK_DELAY_S, Watermarks};
