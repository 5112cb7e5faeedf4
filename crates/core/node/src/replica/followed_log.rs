//! What a node keeps of a log that it does not apply.
//!
//! It decodes only entries that the validators have decided, and checks nothing. So it needs no authorization, no
//! channel and no grant, and never waits for another log.

use std::sync::LazyLock;

use cowbridge_ledger::{Chain, Dependency, LogState, OpenSession, PageReference, Rejection, Transfer, find_transfer};
use cowbridge_protocol::{AccountRow, ChargerId, DriverId, Entry, EntryId, IncomingTransfer, Operation};
use serde::{Deserialize, Serialize};

use super::account_totals::{AccountTotals, DamagedPage, PageReader, TotalsTable, UNKNOWN_DRIVER};
use super::decoder::{Decoder, DecodingLimit};
use super::{AccountEvictor, LogContent, Notice, NoticeKind, Notices};
use crate::Replica;

/// Entries between two calls of [`TotalsTable::merge_changes`].
const MERGE_INTERVAL: u32 = 32;

/// An account that may owe an advance.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Debtor {
    account: u32,
    /// [`UNKNOWN_DRIVER`] for an evicted account, until [`Sums::identify_debtors`].
    driver: DriverId,
    max_debt_wh: u32,
    /// Credit of an unknown amount has reached the account.
    may_have_repaid: bool,
}

/// The sums over the decoded prefix.
#[derive(Clone, Default, Deserialize, Serialize)]
struct Sums {
    table: TotalsTable,
    open_sessions: Vec<OpenSession>,
    debtors: Vec<Debtor>,
    /// By account index.
    recalls_wh: Vec<(u32, u32)>,
    /// See [`LogState::has_passed_transfer`]. Sorted by source.
    transfer_ends: Vec<(ChargerId, u32)>,
    /// The transfers that an account has taken in, and whose source has not shown their amount yet.
    unresolved_transfers: Vec<(u32, EntryId)>,
    /// By account index and source, in ascending order: the part of the inflow that has come from logs without totals.
    distant_inflows_wh: Vec<((u32, ChargerId), u32)>,
    notices: Notices,
    /// The transfer requests in the entries before it have their notices, even beyond the decoded prefix.
    request_end: u32,
}

/// What a log without totals reads as.
static EMPTY_SUMS: LazyLock<Sums> = LazyLock::new(Sums::default);

#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct FollowedLog {
    decoder: Decoder,
    /// `None` in a [distant log](super::distant_logs).
    sums: Option<Box<Sums>>,
    /// Why the next entry is not decoded.
    #[serde(skip)]
    rejection: Option<Rejection>,
    /// Where the search for transfer requests continues, if that is beyond the decoded prefix.
    #[serde(skip)]
    scanner: Option<Box<Decoder>>,
}

/// One driver's account in a followed log.
pub(crate) struct FollowedRow {
    pub row: AccountRow,
    /// The row lacks a transfer whose source still shows that credit here.
    pub lacks_transfer: bool,
}

fn create_page_reader(replica: &Replica, log: ChargerId) -> impl PageReader {
    move |page| replica.read_evicted_accounts(log, page)
}

fn find_transfer_request(operation: &Operation, sequence: u32, replica: &Replica) -> Option<Notice> {
    // Only the source's own valley gets the signature of an `ExpiringRequest`.
    let Operation::TransferRequest(order) = operation else { return None };
    let create_notice =
        || Notice { sequence, driver: order.value.driver, kind: NoticeKind::TransferRequest(order.clone()) };
    (Some(order.value.source) == replica.get_own_log()).then(create_notice)
}

impl Sums {
    /// `decoder` is the one before `entry`. An error changes no sum.
    fn add_entry(&mut self, decoder: &Decoder, entry: &Entry, replica: &Replica) -> Result<(), Rejection> {
        let (log, sequence, mut account_count) = (decoder.get_log(), decoder.get_length(), decoder.count_accounts());
        for operation in &entry.operations {
            // These need the driver, or change more than a delta can hold.
            if let Operation::TransferOut { account, .. }
            | Operation::TransferIn { account, .. }
            | Operation::RedeemVoucher { account, .. }
            | Operation::BindKey { account, .. } = *operation
                && account < account_count
            {
                let result = self.table.load_account(account, create_page_reader(replica, log));
                result.map_err(|DamagedPage| Dependency::AccountPage(account))?;
            }
        }
        for operation in &entry.operations {
            if let Operation::OpenAccount { driver } = *operation {
                *self.table.edit_account(account_count) = AccountTotals::new(account_count, driver);
                account_count += 1;
            } else {
                self.add_operation(operation, EntryId { log, sequence }, replica);
            }
        }
        if (sequence + 1).is_multiple_of(MERGE_INTERVAL) {
            self.resolve_credit(log, replica);
            self.table.merge_changes(&replica.directory);
        }
        Ok(())
    }

    fn add_operation(&mut self, operation: &Operation, entry: EntryId, replica: &Replica) {
        match *operation {
            Operation::BindKey { account, .. } => self.table.edit_account(account).order_nonce = 0,
            Operation::Deposit { account, record } => {
                self.table.edit_account(account).set_deposit(record);
                self.credit_debtor(account, None);
            }
            Operation::Payment { account, amount_wh } => self.add_payment(account, (amount_wh, 0), entry.sequence),
            Operation::AdvancedPayment { account, amount_wh, advanced_wh, .. }
            | Operation::ExtendedPayment { account, amount_wh, advanced_wh, .. } => {
                self.add_payment(account, (amount_wh, advanced_wh), entry.sequence);
            }
            Operation::Close { session_index, returned_wh, .. }
                if (session_index as usize) < self.open_sessions.len() =>
            {
                let OpenSession { account, .. } = self.open_sessions.remove(session_index as usize);
                self.add_inflow(account, returned_wh);
            }
            Operation::RedeemVoucher { account, ref redemption, .. } => self.add_inflow(account, redemption.amount_wh),
            Operation::Recall { account, amount_wh, .. } => {
                self.spend_escrow(account).add_outflow(amount_wh);
                let total_wh = find_or_insert(&mut self.recalls_wh, account);
                *total_wh = total_wh.saturating_add(amount_wh);
            }
            Operation::TransferOut { account, destination, amount_wh, nonce, .. } => {
                let totals = self.spend_escrow(account);
                totals.add_outflow(amount_wh);
                totals.order_nonce = nonce;
                let transfer = Transfer { driver: totals.driver, destination, amount_wh };
                replica.push_transfer_notice(entry, transfer, &mut self.notices);
            }
            Operation::TransferIn { account, source, sequence } => {
                *find_or_insert(&mut self.transfer_ends, source) = sequence.saturating_add(1);
                let source = EntryId { log: source, sequence };
                let amount_wh = replica.read_counted_transfer_wh(source);
                amount_wh.into_iter().for_each(|amount_wh| self.add_inflow(account, amount_wh));
                self.unresolved_transfers.extend(amount_wh.is_none().then_some((account, source)));
            }
            Operation::TransferRequest(_) if entry.sequence >= self.request_end => {
                self.notices.own.extend(find_transfer_request(operation, entry.sequence, replica));
            }
            _ => {}
        }
    }

    fn add_payment(&mut self, account: u32, (amount_wh, advanced_wh): (u32, u32), sequence: u32) {
        let totals =
            if advanced_wh < amount_wh { self.spend_escrow(account) } else { self.table.edit_account(account) };
        totals.add_outflow(amount_wh);
        totals.payment_end = sequence + 1;
        let driver = totals.driver;
        self.open_sessions.push(OpenSession { sequence, account, paid_wh: amount_wh });
        match self.debtors.iter_mut().find(|debtor| debtor.account == account) {
            Some(debtor) => debtor.max_debt_wh = debtor.max_debt_wh.saturating_add(advanced_wh),
            None if advanced_wh == 0 => {}
            None => self.debtors.push(Debtor { account, driver, max_debt_wh: advanced_wh, may_have_repaid: false }),
        }
    }

    /// Loads the evicted accounts that have taken an advance. Most advances are returned or repaid within a few entries, so
    /// this reads fewer pages than a load for each.
    fn identify_debtors(&mut self, log: ChargerId, replica: &Replica) {
        for debtor in self.debtors.iter_mut().filter(|debtor| debtor.driver == UNKNOWN_DRIVER) {
            // The next commit repairs a damaged page.
            if self.table.load_account(debtor.account, create_page_reader(replica, log)).is_ok() {
                debtor.driver = self.table.edit_account(debtor.account).driver;
            }
        }
    }

    /// Notes that the account had escrow, and so no debt.
    fn spend_escrow(&mut self, account: u32) -> &mut AccountTotals {
        self.debtors.retain(|debtor| debtor.account != account);
        self.table.edit_account(account)
    }

    fn add_inflow(&mut self, account: u32, amount_wh: u32) {
        self.table.edit_account(account).add_inflow(amount_wh);
        self.credit_debtor(account, Some(amount_wh));
    }

    /// `amount_wh` is `None` for a deposit.
    fn credit_debtor(&mut self, account: u32, amount_wh: Option<u32>) {
        for debtor in self.debtors.iter_mut().filter(|debtor| debtor.account == account) {
            debtor.max_debt_wh = debtor.max_debt_wh.saturating_sub(amount_wh.unwrap_or(0));
            debtor.may_have_repaid |= amount_wh.is_none();
        }
        self.debtors.retain(|debtor| debtor.max_debt_wh > 0);
    }

    /// Takes in the amounts of the transfers and deposits that have become known. It only keeps two lists short:
    /// [`FollowedLog::describe_account`] gives the same row without it.
    fn resolve_credit(&mut self, log: ChargerId, replica: &Replica) {
        for (account, source) in std::mem::take(&mut self.unresolved_transfers) {
            let distant_wh = replica.read_distant_transfer_wh(source);
            if let Some(amount_wh) = distant_wh {
                let total_wh = find_or_insert(&mut self.distant_inflows_wh, (account, source.log));
                *total_wh = total_wh.saturating_add(amount_wh);
            }
            match distant_wh.or_else(|| replica.read_counted_transfer_wh(source)) {
                // A later advance may have followed the repayment, so the bound of the debt stays.
                Some(amount_wh) => {
                    self.table.edit_account(account).add_inflow(amount_wh);
                    self.credit_debtor(account, None);
                }
                None => self.unresolved_transfers.push((account, source)),
            }
        }
        for debtor in self.debtors.iter_mut().filter(|debtor| debtor.may_have_repaid && debtor.driver != UNKNOWN_DRIVER)
        {
            if let Some(totals) = self.table.find_resident_driver(debtor.driver)
                && let Some(deposited_wh) = totals.read_deposited_wh(log, replica)
            {
                let debt_wh = totals.outflow_wh.wrapping_sub_unsigned(deposited_wh).max(0).cast_unsigned();
                (debtor.max_debt_wh, debtor.may_have_repaid) = (debtor.max_debt_wh.min(debt_wh), false);
            }
        }
        self.debtors.retain(|debtor| debtor.max_debt_wh > 0);
    }
}

fn find_or_insert<K: Copy + Ord>(list: &mut Vec<(K, u32)>, key: K) -> &mut u32 {
    let position = list.binary_search_by_key(&key, |&(key, _)| key).unwrap_or_else(|position| {
        list.insert(position, (key, 0));
        position
    });
    &mut list[position].1
}

fn find_value<K: Copy + Ord>(list: &[(K, u32)], key: K) -> u32 {
    list.binary_search_by_key(&key, |&(key, _)| key).map_or(0, |position| list[position].1)
}

impl FollowedLog {
    pub fn new(log: ChargerId) -> Self {
        Self { sums: Some(Box::default()), ..Self::new_without_totals(log) }
    }

    pub fn new_without_totals(log: ChargerId) -> Self {
        Self { decoder: Decoder::from_state(&LogState::new(log)), sums: None, rejection: None, scanner: None }
    }

    pub(super) fn clone_without_totals(&self) -> Self {
        Self { decoder: self.decoder.clone(), sums: None, rejection: self.rejection.clone(), scanner: None }
    }

    #[inline]
    pub fn has_totals(&self) -> bool {
        self.sums.is_some()
    }

    #[inline]
    fn get_sums(&self) -> &Sums {
        self.sums.as_deref().unwrap_or_else(|| &EMPTY_SUMS)
    }

    fn find_table(&self) -> Result<&TotalsTable, DamagedPage> {
        self.sums.as_ref().map(|sums| &sums.table).ok_or(DamagedPage)
    }

    /// Returns the length below which every transfer request has had its notice.
    pub(super) fn find_request_end(&self) -> u32 {
        self.get_sums().request_end.max(self.decoder.get_length())
    }

    /// Gives the transfer requests in the entries before `end` no notice.
    pub(super) fn skip_requests(&mut self, end: u32) {
        self.sums.iter_mut().for_each(|sums| sums.request_end = sums.request_end.max(end));
    }

    /// Continues after the entries of `state`, whose notices are `notices`. Returns `None` if a page of it is damaged.
    pub fn from_state(state: &LogState, notices: Notices, replica: &Replica) -> Option<Self> {
        let (mut list, mut debtors, mut recalls_wh) = (Vec::new(), Vec::new(), Vec::new());
        list.reserve_exact(state.count_accounts() as usize);
        for index in 0..state.count_accounts() {
            let account = state.read_account(index, replica).ok()?;
            let (driver, debt_wh) = (account.driver, state.get_advances().get_debt_wh(account.driver));
            list.push(AccountTotals::from_account(index, &account, debt_wh));
            let debtor = Debtor { account: index, driver, max_debt_wh: debt_wh, may_have_repaid: false };
            debtors.extend((debt_wh > 0).then_some(debtor));
            recalls_wh.extend(state.get_recalled(driver).map(|recalled| (index, recalled.total_wh)));
        }
        let sums = Sums {
            table: if list.is_empty() { TotalsTable::default() } else { TotalsTable::from_list(list) },
            open_sessions: state.list_open_sessions().to_vec(),
            debtors,
            recalls_wh,
            transfer_ends: state.list_transfer_ends().collect(),
            notices,
            ..Sums::default()
        };
        Some(Self { decoder: Decoder::from_state(state), sums: Some(sums.into()), rejection: None, scanner: None })
    }

    #[inline]
    pub fn get_decoder(&self) -> &Decoder {
        &self.decoder
    }

    #[inline]
    pub fn get_notices(&self) -> &Notices {
        &self.get_sums().notices
    }

    pub(super) fn get_notices_mut(&mut self) -> &mut Notices {
        &mut self.sums.as_mut().expect("only a log with totals has notices").notices
    }

    #[inline]
    pub fn get_rejection(&self) -> Option<&Rejection> {
        self.rejection.as_ref()
    }

    pub fn list_open_sessions(&self) -> &[OpenSession] {
        &self.get_sums().open_sessions
    }

    pub fn has_passed_transfer(&self, source: ChargerId, sequence: u32) -> bool {
        sequence < find_value(&self.get_sums().transfer_ends, source)
    }

    /// Returns `false` only if the driver owes nothing here. It reads no account.
    #[inline]
    pub fn may_have_debt(&self, driver: DriverId) -> bool {
        self.get_sums().debtors.iter().any(|debtor| debtor.driver == driver)
    }

    pub fn has_resident_account(&self, driver: DriverId) -> bool {
        self.get_sums().table.find_resident_driver(driver).is_some()
    }

    pub fn count_resident_accounts(&self, replica: &Replica) -> usize {
        self.get_sums().table.count_resident_accounts(&replica.directory)
    }

    pub fn read_account(&self, index: u32, replica: &Replica) -> Result<Option<AccountTotals>, DamagedPage> {
        self.find_table()?.read_account(index, create_page_reader(replica, self.decoder.get_log()))
    }

    pub fn read_driver(&self, driver: DriverId, replica: &Replica) -> Result<Option<AccountTotals>, DamagedPage> {
        self.find_table()?.read_driver(driver, create_page_reader(replica, self.decoder.get_log()))
    }

    /// Returns the transfer out in an entry of the decoded prefix.
    pub fn read_transfer(&self, entry: &Entry, replica: &Replica) -> Option<Transfer> {
        find_transfer(entry, |index| Some(self.read_account(index, replica).ok()??.driver))
    }

    /// Returns the row that an applied log would give. Without the last deposited grant, its `deposited_wh` is the least
    /// that the entries prove, so that a reader who knows the grant still computes the true balance.
    pub fn describe_account(&self, driver: DriverId, replica: &Replica) -> Result<FollowedRow, DamagedPage> {
        let (log, sums) = (self.decoder.get_log(), self.get_sums());
        let totals = sums.table.read_driver(driver, create_page_reader(replica, log))?;
        let mut totals = totals.unwrap_or(AccountTotals::new(u32::MAX, driver));
        let (index, mut lacks_transfer) = (totals.index, false);
        let inflows =
            sums.distant_inflows_wh.iter().filter(|&&((account, log), _)| account == index && !replica.has_totals(log));
        let mut distant_transfers =
            Vec::from_iter(inflows.map(|&((_, log), total_wh)| (EntryId { log, sequence: 0 }, total_wh)));
        for &(_, source) in sums.unresolved_transfers.iter().filter(|&&(account, _)| account == index) {
            let distant_wh = replica.read_distant_transfer_wh(source);
            distant_transfers.extend(distant_wh.map(|amount_wh| (source, amount_wh)));
            let amount_wh = distant_wh.or_else(|| replica.read_counted_transfer_wh(source));
            totals.add_inflow(amount_wh.unwrap_or(0));
            lacks_transfer |= amount_wh.is_none();
        }
        let max_debt_wh = sums.debtors.iter().find(|debtor| debtor.account == index).map_or(0, |it| it.max_debt_wh);
        let min_deposited_wh = || totals.outflow_wh.saturating_sub_unsigned(max_debt_wh).max(0).cast_unsigned();
        let deposited_wh = totals.read_deposited_wh(log, replica).unwrap_or_else(min_deposited_wh);
        let balance_wh = deposited_wh.cast_signed().wrapping_sub(totals.outflow_wh);
        let mut row = AccountRow {
            log_length: if self.has_totals() { self.decoder.get_length() } else { 0 },
            escrow_wh: balance_wh.max(0).cast_unsigned(),
            deposited_wh,
            debt_wh: balance_wh.min(0).unsigned_abs(),
            recalled_wh: find_value(&sums.recalls_wh, index),
            order_nonce: totals.order_nonce,
            payment_end: totals.payment_end,
            has_open_session: sums.open_sessions.iter().any(|session| session.account == index),
            ..AccountRow::default()
        };
        // The rows of their sources still contain this credit, so it is listed like that of any early transfer.
        for (source, amount_wh) in distant_transfers {
            row.debit_account(amount_wh);
            row.incoming.push(IncomingTransfer { source, amount_wh, is_final: true });
            lacks_transfer = true;
        }
        Ok(FollowedRow { row, lacks_transfer })
    }

    /// Extends the decoded prefix along `chain`.
    pub fn decode_entries(&mut self, replica: &Replica, chain: &Chain, limit: DecodingLimit) {
        let Self { decoder, sums, rejection, scanner } = self;
        let visit = |decoder: &Decoder, entry: &Entry| {
            sums.as_mut().map_or(Ok(()), |sums| sums.add_entry(decoder, entry, replica))
        };
        *rejection = decoder.decode_entries(replica, chain, limit, visit).err();
        sums.iter_mut().for_each(|sums| sums.identify_debtors(decoder.get_log(), replica));
        scanner.take_if(|scanner| scanner.get_length() <= decoder.get_length());
    }

    /// Finds the transfer requests in the entries of `chain` beyond the decoded prefix. An order needs no finality, because
    /// it depends only on the driver's signature.
    fn scan_requests(&mut self, replica: &Replica, chain: &Chain) {
        let Some(Sums { notices, request_end, .. }) = self.sums.as_deref_mut() else { return };
        let visit = |decoder: &Decoder, entry: &Entry| {
            let (sequence, operations) = (decoder.get_length(), entry.operations.iter());
            if sequence >= *request_end {
                notices.own.extend(operations.filter_map(|it| find_transfer_request(it, sequence, replica)));
            }
            Ok(())
        };
        // The decoded prefix reaches an entry that stops the scan, and then finds the later requests.
        let scanner = self.scanner.get_or_insert_with(|| self.decoder.clone().into());
        _ = scanner.decode_entries(replica, chain, DecodingLimit::from_end(chain.get_end()), visit);
        *request_end = scanner.get_length().max(*request_end);
    }

    /// Forgets that the entries from `length` on were scanned, because another branch replaces them.
    pub fn rewind_request_scan(&mut self, length: u32) {
        let Some(sums) = &mut self.sums else { return };
        (sums.request_end, self.scanner) = (sums.request_end.min(length), None);
        sums.notices.own.retain(|notice| notice.sequence < length);
    }

    /// See [`TotalsTable::evict_accounts`].
    pub(super) fn evict_accounts(
        &self,
        replica: &Replica,
        write_page: impl FnMut(&[u8]) -> PageReference,
    ) -> Result<TotalsTable, DamagedPage> {
        self.find_table()?.evict_accounts(create_page_reader(replica, self.decoder.get_log()), write_page)
    }

    pub(super) fn relocate_pages(&mut self, relocate: &mut dyn FnMut(PageReference) -> PageReference) {
        self.sums.iter_mut().for_each(|sums| sums.table.relocate_pages(relocate));
    }

    /// `table` differs from the present one only in which totals are in memory.
    pub(super) fn set_evicted_table(&mut self, table: TotalsTable) {
        self.sums.as_mut().expect("only a log with totals has accounts to evict").table = table;
    }
}

impl Replica {
    /// Moves the followed log `id` out while `change` runs, so that it can read the other logs. No entry cites its own log.
    fn change_followed_log(&mut self, id: ChargerId, change: impl FnOnce(&mut FollowedLog, &Self, &Chain)) {
        let LogContent::Followed(followed) = &mut self.logs[id].content else { return };
        let mut followed = std::mem::replace(followed, FollowedLog::new_without_totals(id));
        let resident_count = followed.count_resident_accounts(self);
        change(&mut followed, self, self.logs[id].get_chain());
        let account_growth = followed.count_resident_accounts(self).saturating_sub(resident_count);
        self.logs[id].content = LogContent::Followed(followed);
        AccountEvictor::new(self).limit_account_growth(account_growth);
    }

    pub(super) fn decode_followed_log(&mut self, id: ChargerId, limit: DecodingLimit) {
        self.change_followed_log(id, |followed, replica, chain| followed.decode_entries(replica, chain, limit));
    }

    /// Finds the requests in those new entries of a followed log that an applied one would check at once: the ones that
    /// have come with their authorizations.
    pub(super) fn scan_followed_log(&mut self, id: ChargerId) {
        let log = &self.logs[id];
        let LogContent::Followed(followed) = &log.content else { return };
        let start = followed.find_request_end();
        if followed.has_totals() && start < log.get_held() && log.get_chain().find_authorized_end(start) > start {
            self.change_followed_log(id, FollowedLog::scan_requests);
        }
    }
}
