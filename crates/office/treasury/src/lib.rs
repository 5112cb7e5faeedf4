//! The treasurer's database, in SQLite. It holds what only the office knows (names and the books in money) and
//! an index of the final ledger.
//!
//! Reports read the database alone, so they take milliseconds and need no lock on the office. Whoever holds the office
//! keeps the index current. Nothing here signs a record or changes the office.
//!
//! [`Treasury`] is the connection. Each topic is a type that borrows it, as in `Payments::new(&treasury)`.

mod accounting;
pub mod banking;
mod db;
mod error;
mod index;
mod parties;
mod phones;
mod progress;
mod recovery;
mod reports;

pub use accounting::closed_host_rates::ClosedHostRates;
pub use accounting::compensations::{
    CompensationSummary, Compensations, MakeGoodOutcome, format_doubt_reference, format_next_doubt_reference,
};
pub use accounting::delivery::{COLLECTION_TIMEOUT_S, Deliveries};
pub use accounting::disputed_sales::DisputedSales;
pub use accounting::disputes::{Dispute, DisputeError, DisputedForgiveness, Disputes, SessionKey};
pub use accounting::forgiven_debts::{ForgivenDebt, ForgivenDebts};
pub use accounting::grants::{Grant, Grants, OwedGrant};
pub use accounting::host_rates::HostRates;
pub use accounting::host_schedules::{RateSchedule, compute_host_key};
pub use accounting::host_statement::{HostStatement, HostStatements, Organization, PayoutCorrection, StatementSummary};
pub use accounting::hosts::{HostChange, HostError};
pub use accounting::journal::{Account, AccountBalance, Journal};
pub use accounting::money::{Currency, Prices, Tariff, TariffRow, TariffState, format_decimal};
use accounting::opening::OpeningBalances;
pub use accounting::payment_import::PaymentImporter;
pub use accounting::payments::{
    Correction, MakeGoodRow, NewPayment, Payment, Payments, compute_energy_wh, compute_match_key, localize_date,
};
pub use accounting::payouts::{Payable, PayableKind, Payout, Payouts, describe_awaited_recall};
pub use accounting::period_closes::PeriodCloses;
pub use accounting::periods::Periods;
pub use accounting::positions::Positions;
pub use accounting::projection::Projections;
pub use accounting::rate_corrections::RateCorrections;
pub use accounting::reversals::{Reversal, Reversals};
pub use accounting::sale_terms::SaleTermIndex;
use accounting::sales::Sales;
pub use accounting::surplus::SurplusCredit;
pub use accounting::tenures::{Basis, Tenure, Tenures};
pub use accounting::vouchers::{VoucherBooks, VoucherDecision, VoucherError, format_serial};
pub use cowbridge_protocol::DAY_S;
pub use db::database::Treasury;
pub use db::history::DatabaseCopy;
use db::migration::Migration;
pub use db::paging::{PAGE_SIZE, Paged, count_page_rows};
pub use error::TreasuryError;
pub use index::balances::BalanceIndex;
pub use index::chargers::ChargerIndex;
pub use index::late_sales::{LateSaleError, LateSaleIndex, LateSaleRow, LateSaleState};
pub use index::ledger_facts::LedgerFacts;
pub use index::ledger_time::LedgerClock;
pub use index::records::RecordIndex;
pub use index::sale_dates::MisdatedSales;
pub use index::session_index::{LedgerSlice, Postings, SessionIndex};
pub use parties::audit_log::{AuditLog, AuditRecord};
pub use parties::import::{CsvImporter, ImportSummary};
pub use parties::invitations::{InvitationRow, Invitations};
pub use parties::languages::Languages;
pub use parties::members::{MemberRow, Members};
pub use parties::phone_links::PhoneLinks;
pub use parties::retirement::{DueRetirement, Retirements};
pub use parties::staff::{Role, StaffAccount, StaffAccounts};
pub use phones::PhoneError;
pub use phones::balance::{Share, SharedAccount, SharedBalances};
pub use phones::invitations::{PhoneInvitationRow, PhoneInvitations};
pub use phones::registry::{PhoneRow, PhoneState, Phones};
pub use phones::settlement::BalanceSettler;
pub use phones::statement::PhoneSummary;
pub use progress::{Progress, ProgressTracker};
pub use recovery::held_payments::{BulkDecision, HeldPayment, HeldPayments};
pub use recovery::hold::{PaymentHold, RestoreHold, Resumption, RevokedAccess};
pub use recovery::lost_decisions::{DecisionKind, LostDecisions, format_decision_kinds};
pub use recovery::lost_transfers::LostTransfers;
pub use recovery::missing_credit::MissingCredit;
pub use recovery::phase::{HoldReason, RestorePhase};
pub use recovery::returned_grants::ReturnedGrants;
pub use recovery::status::RestoreStatus;
pub use reports::account_lines::AccountLine;
use reports::audit::Auditor;
pub use reports::audited_books::AuditedBooks;
pub use reports::cdr::{CdrExporter, CdrOperator, CdrSummary};
pub use reports::member_account::{AccountRevision, MemberAccount, MemberAccounts};
pub use reports::network::{ChargerRow, LagDay, NetworkReports, Standing, Status, StrandedRow};
pub use reports::overview::{AffectedDriver, Backlog, ChargerDetails, OpenItems, Overviews, PeriodRow, RefundRow};
pub use reports::recent_sales::{RecentSales, RecentSession, SessionStart};
pub use reports::reconciliation::{Caveat, Discrepancy, Reconciler, Reconciliation, Totals};
pub use reports::search::{PaymentMatch, SearchPattern, Searcher, trim_punctuation};
pub use reports::sites::{SiteRow, list_sites};
pub use reports::statement::{CreditBalance, GrantRow, MemberStatement, PaymentRow, SessionRow, Statements, VatLine};
pub use reports::vouchers::{BatchRow, SellerRow, VoucherReports, VoucherRow, VoucherState};

pub type Result<T> = std::result::Result<T, TreasuryError>;

/// Covers a road that is closed for three weeks, and the two exchanges that follow.
pub const DEFAULT_WAITING_DAYS: u32 = 30;
