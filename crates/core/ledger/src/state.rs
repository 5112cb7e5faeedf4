//! The state that a prefix of one log leads to.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;

use cowbridge_fba::{PlanId, PlanSwitch};
use cowbridge_protocol::{
    BLOCK_LENGTH, BlockRates, ChannelLink, ChargerId, ChargerReport, Directory, DriverId, Entry, Epoch, FaultReport,
    Hash, KeyId, LedgerFormat, LinkRewind, Operation, PrivateRecord, RecordNumber, Signature, Signed, TransferOrder,
};
use serde::{Deserialize, Serialize};

use crate::accounts::{Accounts, SharedAccounts};
use crate::transition::Transition;
use crate::{
    Account, Advances, Founders, OpenSession, PageReference, Recalled, RedeemedVouchers, Rejection,
    WRITE_BUDGET_CAPACITY,
};

/// Entries between two bases of the accounts. Each base costs a comparison of all accounts, and the accounts opened
/// since the last one are private.
const REBASE_INTERVAL: u32 = 32;

/// Everything outside a log that its validity depends on. All of it is immutable once it is known.
pub trait Citations {
    fn get_network(&self) -> &Hash;

    fn get_founders(&self) -> &dyn Founders;

    fn get_record(&self, number: RecordNumber) -> Option<PrivateRecord>;

    /// Returns the transfer out in an entry of `source`, only if that entry is final here.
    fn get_final_transfer(&self, source: ChargerId, sequence: u32) -> Option<Transfer>;

    /// Returns whether `record` is known, and is a plan that `log` may switch to.
    fn is_plan_for(&self, _log: ChargerId, _record: RecordNumber) -> bool {
        false
    }

    /// Returns whether `record` is known, and defines a tariff.
    fn is_tariff(&self, _record: RecordNumber) -> bool {
        false
    }

    fn has_ledger_key(&self, _id: KeyId) -> bool {
        false
    }

    /// Returns [`LinkRewind::compute_result`], which an implementation may have memoized.
    fn rewind_link(&self, rewind: &LinkRewind) -> ChannelLink {
        rewind.compute_result()
    }

    /// Returns exactly the bytes that [`LogState::evict_accounts`] wrote to `page`, or `None` if they are damaged.
    fn read_account_page(&self, _log: ChargerId, _page: PageReference) -> Option<Vec<u8>> {
        None
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Transfer {
    pub driver: DriverId,
    pub destination: ChargerId,
    pub amount_wh: u32,
}

/// How to treat the plaintext of an entry's authorizations.
#[derive(Clone, Copy)]
pub enum Authorizations<'a> {
    Verify(&'a [u8]),
    /// They have been verified before. Their links spare later payments the hashing.
    Known(&'a [u8]),
    /// Only for entries that pass the accept rule, or that this node backed before a restart.
    Absent,
}

/// What one operation did, with the indexes of the encoding resolved. An `Advance` precedes the posting of its payment,
/// and a `Repayment` follows the posting that brought the credit.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Posting {
    pub driver: DriverId,
    pub kind: PostingKind,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum PostingKind {
    OpenAccount { opening_wh: u32 },
    BindKey { record: RecordNumber },
    Deposit { record: RecordNumber, amount_wh: u32 },
    OpenChannel { number: u32 },
    Payment { amount_wh: u32 },
    Close { payment_sequence: u32, paid_wh: u32, returned_wh: u32, duration_minutes: u32 },
    TransferOut { destination: ChargerId, amount_wh: u32 },
    TransferIn { source: ChargerId, sequence: u32, amount_wh: u32 },
    TransferRequest(Box<Signed<TransferOrder>>),
    // `None` if the entry was applied without its authorizations.
    ExpiringRequest(Option<Box<Signed<TransferOrder>>>),
    Advance { amount_wh: u32 },
    Repayment { amount_wh: u32 },
    // Follows a payment that a signature authorizes.
    SignPayment,
    Recall { record: RecordNumber, amount_wh: u32 },
    RedeemVoucher { record: RecordNumber, amount_wh: u32 },
}

impl PostingKind {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::OpenAccount { .. } => "open_account",
            Self::BindKey { .. } => "bind_key",
            Self::Deposit { .. } => "deposit",
            Self::OpenChannel { .. } => "open_channel",
            Self::Payment { .. } => "payment",
            Self::Close { .. } => "close",
            Self::TransferOut { .. } => "transfer_out",
            Self::TransferIn { .. } => "transfer_in",
            Self::TransferRequest(_) | Self::ExpiringRequest(_) => "transfer_request",
            Self::Advance { .. } => "advance",
            Self::Repayment { .. } => "repayment",
            Self::SignPayment => "sign_payment",
            Self::Recall { .. } => "recall",
            Self::RedeemVoucher { .. } => "redeem_voucher",
        }
    }

    pub fn is_redemption(&self) -> bool {
        matches!(self, Self::RedeemVoucher { .. })
    }

    /// Returns the size of the driver's authorization of this operation.
    pub fn count_authorization_bytes(&self) -> usize {
        match self {
            Self::OpenChannel { .. } | Self::TransferOut { .. } | Self::ExpiringRequest(_) => size_of::<Signature>(),
            Self::Payment { .. } => size_of::<ChannelLink>(),
            Self::RedeemVoucher { .. } => size_of::<cowbridge_protocol::PublicKey>() + size_of::<Signature>(),
            // The posting of its payment counts the rest.
            Self::SignPayment => size_of::<Signature>() - size_of::<ChannelLink>(),
            _ => 0,
        }
    }

    /// Returns what the operation adds to the driver's spending. The advanced part of a payment counts only once it is
    /// repaid.
    pub fn get_debit_wh(&self) -> i64 {
        match *self {
            Self::Payment { amount_wh } | Self::Repayment { amount_wh } => amount_wh.into(),
            Self::Advance { amount_wh } => -i64::from(amount_wh),
            Self::Close { returned_wh, .. } => -i64::from(returned_wh),
            _ => 0,
        }
    }
}

/// A report, and the time of its entry in the unit of [`LogState::get_minute`].
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct DatedReport {
    pub report: ChargerReport,
    pub minute: u32,
}

/// What a log has said about its charger and its own encoding.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Declarations {
    pub last_report: Option<DatedReport>,
    /// The sequence number after the entry with `SelectFormat`.
    pub format_3_start: Option<NonZeroU32>,
    /// See [`Operation::RelativeDeposit`].
    pub deposit_base: u32,
    /// Each `SelectKey`, with the sequence number after its entry.
    pub key_selections: Vec<(KeyId, u32)>,
    /// The last fault report. Stores of earlier releases lack it, so its encoders write it separately.
    #[serde(skip)]
    pub faults: Option<Box<FaultReport>>,
    /// Only a [`LogState`] keeps it current. It is here because this is the one stored field that has versions.
    #[serde(skip)]
    pub(crate) vouchers: Arc<RedeemedVouchers>,
    /// The selections in the block of the last entry, if that block has a `SelectSigning`. Like `vouchers`, only a
    /// [`LogState`] keeps them current.
    #[serde(skip)]
    pub(crate) block_rates: Option<Arc<BlockRates>>,
}

impl Declarations {
    /// See [`LogState::get_format`].
    #[inline]
    pub fn get_format(&self, sequence: u32) -> LedgerFormat {
        let is_selected = self.format_3_start.is_some_and(|start| start.get() <= sequence);
        if is_selected { LedgerFormat::VERSION_3 } else { LedgerFormat::BASE }
    }

    /// See [`LogState::get_key_id`].
    #[inline]
    pub fn get_key_id(&self, sequence: u32) -> Option<KeyId> {
        self.key_selections.iter().rfind(|&&(_, start)| start <= sequence).map(|&(id, _)| id)
    }

    pub fn list_key_ids(&self) -> impl Iterator<Item = KeyId> {
        self.key_selections.iter().map(|&(id, _)| id)
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct LogState {
    pub(crate) log: ChargerId,
    pub(crate) length: u32,
    /// The time of the last entry by its origin's clock, in minutes since the roster's start time.
    pub(crate) minute: u32,
    pub(crate) write_budget: u32,
    pub(crate) accounts: Accounts,
    pub(crate) open_sessions: Vec<OpenSession>,
    /// Per source, one more than the sequence number of the last transfer taken in. Taking them in order makes each
    /// single-use without a set that grows with the ledger.
    pub(crate) transfer_ends: BTreeMap<ChargerId, u32>,
    pub(crate) advances: Advances,
    /// Few accounts are ever recalled from, so this is not a field of [`Account`].
    pub(crate) recalls: BTreeMap<DriverId, Recalled>,
    /// The epoch in which operations name records by their offset.
    pub(crate) selected_epoch: Epoch,
    #[serde(with = "crate::stored_declarations")]
    pub(crate) declarations: Declarations,
    pub(crate) plan_switches: Vec<PlanSwitch>,
    /// `Some` only in a partial state: the drivers whose escrow depends on a missing citation.
    #[serde(skip)]
    pub(crate) unknown_escrows: Option<BTreeSet<DriverId>>,
}

impl LogState {
    pub fn new(log: ChargerId) -> Self {
        Self {
            log,
            length: 0,
            minute: 0,
            write_budget: WRITE_BUDGET_CAPACITY,
            accounts: Accounts::default(),
            open_sessions: Vec::new(),
            transfer_ends: BTreeMap::new(),
            advances: Advances::default(),
            recalls: BTreeMap::new(),
            selected_epoch: Epoch::FOUNDING,
            declarations: Declarations::default(),
            plan_switches: Vec::new(),
            unknown_escrows: None,
        }
    }

    /// Returns a state that continues past missing records and transfers. It treats the escrow that each affects as
    /// unknown, and skips the rules that read an unknown escrow. So it reports no violation in a valid log, but may miss
    /// one in an invalid log: use it only to check evidence, and discard it after an error.
    pub fn into_partial(self) -> Self {
        Self { unknown_escrows: Some(self.unknown_escrows.unwrap_or_default()), ..self }
    }

    /// Applies the entry at sequence number `self.get_length()` and appends its postings. On an error
    /// neither the state nor `postings` changes.
    pub fn apply(
        &mut self,
        entry: &Entry,
        authorizations: Authorizations,
        citations: &impl Citations,
        postings: &mut Vec<Posting>,
    ) -> Result<(), Rejection> {
        Transition::new(self, authorizations, citations).run(entry, postings)
    }

    /// Shares the memory of the accounts with the other nodes that use the cache of `directory`, if it has one. Call it
    /// after each entry.
    #[inline]
    pub fn share_accounts(&mut self, directory: &Directory) {
        if self.length.is_multiple_of(REBASE_INTERVAL)
            && !self.accounts.has_pages()
            && let Some(base) =
                directory.share_base((self.log, self.length), || SharedAccounts::new(self.accounts.iter().flatten()))
        {
            self.accounts.rebase(base);
        }
    }

    pub fn get_log(&self) -> ChargerId {
        self.log
    }

    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn get_minute(&self) -> u32 {
        self.minute
    }

    /// Returns the date of the last entry's payment, in the unit of [`Self::get_minute`]: the one that its driver has
    /// signed, or else the entry's.
    pub fn get_sale_minute(&self) -> u32 {
        self.declarations.block_rates.as_ref().map_or(self.minute, |rates| rates.get_sale_minute(self.minute))
    }

    /// Returns the selections that hold for the next entry, if its block has a `SelectSigning`.
    #[inline]
    pub fn get_block_rates(&self) -> Option<&Arc<BlockRates>> {
        self.declarations.block_rates.as_ref().filter(|_| !self.length.is_multiple_of(BLOCK_LENGTH))
    }

    pub fn get_write_budget(&self) -> u32 {
        self.write_budget
    }

    pub fn count_accounts(&self) -> u32 {
        self.accounts.len() as u32
    }

    /// Counts the accounts that take memory in this state alone: those that are neither evicted nor shared.
    pub fn count_resident_accounts(&self) -> usize {
        self.accounts.count_private()
    }

    pub fn get_driver(&self, account_index: u32) -> Option<DriverId> {
        self.accounts.get_driver(account_index as usize)
    }

    /// Returns `None` also for an evicted account. A node's own log has none, nor has a state that started as
    /// [`Self::new`] outside a node; for any other state use [`Self::read_account`].
    pub fn get_resident_account(&self, index: u32) -> Option<Account> {
        self.accounts.get_resident(index as usize).copied()
    }

    #[inline]
    pub fn read_account(&self, index: u32, citations: &impl Citations) -> Result<Account, Rejection> {
        self.accounts.read(index, |page| citations.read_account_page(self.log, page))
    }

    /// Returns an equivalent state in which the less recently used half of the resident accounts is only in the pages
    /// passed to `write_page`.
    #[must_use]
    pub fn evict_accounts(&self, citations: &impl Citations, write_page: impl FnMut(&[u8]) -> PageReference) -> Self {
        Self {
            accounts: self.accounts.evict_older_half(|page| citations.read_account_page(self.log, page), write_page),
            ..self.clone()
        }
    }

    /// Replaces the reference to each page of evicted accounts. The page itself must stay the same.
    pub fn relocate_pages(&mut self, relocate: &mut dyn FnMut(PageReference) -> PageReference) {
        self.accounts.relocate_pages(relocate);
    }

    /// Returns the index of the driver's account.
    pub fn find_account(&self, driver: DriverId) -> Option<u32> {
        self.accounts.find_index(driver).map(|index| index as u32)
    }

    pub fn list_open_sessions(&self) -> &[OpenSession] {
        &self.open_sessions
    }

    pub fn get_selected_epoch(&self) -> Epoch {
        self.selected_epoch
    }

    /// Returns the format in which the entry at `sequence` is coded. Beyond the next entry, that holds only unless an
    /// entry in between selects another one.
    #[inline]
    pub fn get_format(&self, sequence: u32) -> LedgerFormat {
        self.declarations.get_format(sequence)
    }

    pub fn list_key_ids(&self) -> impl Iterator<Item = KeyId> {
        self.declarations.list_key_ids()
    }

    #[inline]
    pub fn get_declarations(&self) -> &Declarations {
        &self.declarations
    }

    /// Like [`Self::get_format`], for the ledger key. `None` is the founding key.
    #[inline]
    pub fn get_key_id(&self, sequence: u32) -> Option<KeyId> {
        self.declarations.get_key_id(sequence)
    }

    /// See [`Operation::RelativeDeposit`].
    pub fn get_deposit_base(&self) -> u32 {
        self.declarations.deposit_base
    }

    pub fn list_plan_switches(&self) -> &[PlanSwitch] {
        &self.plan_switches
    }

    /// Returns whether the last entry is a terminal one.
    #[inline]
    pub fn is_ended(&self) -> bool {
        self.plan_switches.last().is_some_and(|switch| switch.plan == PlanId::PENDING)
    }

    pub fn get_last_report(&self) -> Option<&DatedReport> {
        self.declarations.last_report.as_ref()
    }

    pub fn get_advances(&self) -> &Advances {
        &self.advances
    }

    pub fn get_vouchers(&self) -> &RedeemedVouchers {
        &self.declarations.vouchers
    }

    pub fn get_recalled(&self, driver: DriverId) -> Option<Recalled> {
        self.recalls.get(&driver).copied()
    }

    /// Lists each source with one more than the sequence number of its last transfer taken in, by ascending source.
    pub fn list_transfer_ends(&self) -> impl Iterator<Item = (ChargerId, u32)> {
        self.transfer_ends.iter().map(|(&source, &end)| (source, end))
    }

    /// Returns whether the transfer at `sequence` of `source` can no longer be taken in.
    pub fn has_passed_transfer(&self, source: ChargerId, sequence: u32) -> bool {
        self.transfer_ends.get(&source).is_some_and(|&end| sequence < end)
    }

    /// Returns the driver, the amount and the advanced part of the payment in an entry that this state has applied.
    pub fn find_payment(&self, entry: &Entry) -> Option<(DriverId, u32, u32)> {
        find_payment(entry, |account| self.get_driver(account))
    }

    /// Returns the driver of `account`, as the operation at `operation_index` of an applied entry names it.
    pub fn find_driver(&self, entry: &Entry, operation_index: usize, account: u32) -> Option<DriverId> {
        entry.find_driver(operation_index, account, |account| self.get_driver(account))
    }

    /// Returns the transfer out in an entry that this state has applied.
    pub fn find_transfer(&self, entry: &Entry) -> Option<Transfer> {
        find_transfer(entry, |account| self.get_driver(account))
    }
}

/// Returns the driver, the amount and the advanced part of the payment in `entry`. `get_driver` takes an account index.
pub fn find_payment(entry: &Entry, get_driver: impl Fn(u32) -> Option<DriverId>) -> Option<(DriverId, u32, u32)> {
    entry.operations.iter().enumerate().find_map(|(index, operation)| {
        let (account, amount_wh, advanced_wh) = match *operation {
            Operation::Payment { account, amount_wh } => (account, amount_wh, 0),
            Operation::AdvancedPayment { account, amount_wh, advanced_wh, .. }
            | Operation::ExtendedPayment { account, amount_wh, advanced_wh, .. } => (account, amount_wh, advanced_wh),
            _ => return None,
        };
        Some((entry.find_driver(index, account, &get_driver)?, amount_wh, advanced_wh))
    })
}

/// Returns the transfer out in `entry`. `get_driver` takes an account index.
pub fn find_transfer(entry: &Entry, get_driver: impl Fn(u32) -> Option<DriverId>) -> Option<Transfer> {
    entry.operations.iter().enumerate().find_map(|(index, operation)| match *operation {
        Operation::TransferOut { account, destination, amount_wh, .. } => {
            Some(Transfer { driver: entry.find_driver(index, account, &get_driver)?, destination, amount_wh })
        }
        _ => None,
    })
}
