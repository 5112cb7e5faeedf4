//! Reads one driver's accounts and sessions from the [prefixes](super::LogPrefix) of the logs.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use cowbridge_ledger::{Account, Citations, LogState, PostingKind, Transfer, find_payment};
use cowbridge_protocol::{
    AccountRow, AccountRows, ChargerId, DriverId, Entry, EntryId, IncomingTransfer, Operation, OperationsReader,
    ReceiptTerms,
};

use super::followed_log::FollowedRow;
use super::{LogContent, RecordLookup, Replayer};
use crate::{AppliedEntry, Replica};

/// A payment in a log, with its close.
#[derive(Clone, Copy, Debug)]
pub struct PastSession {
    pub terms: ReceiptTerms,
    /// The payment's time by its charger's clock.
    pub minute: u32,
    /// `None` while the session is open.
    pub returned_wh: Option<u32>,
}

/// A backward search for one driver's payments in one log, which can be resumed.
pub struct SessionScan {
    driver: DriverId,
    start: EntryId,
    /// The entries from here on have been read.
    end: u32,
    /// The time of the entry before `end`.
    minute: u32,
    /// Per session that is open before `end`: what its close has returned.
    returns_wh: Vec<Option<u32>>,
    /// Newest first.
    pub sessions: Vec<PastSession>,
}

impl SessionScan {
    pub fn is_complete(&self) -> bool {
        self.end <= self.start.sequence
    }
}

/// Who reads the rows of a report.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum ReportPurpose {
    /// A wallet combines rows of several nodes, so each must be exact by itself. An unknown one is omitted.
    Wallet,
    /// The node sums its own rows, so a row may lack a transfer that the row of its source still contains.
    Solvency,
}

/// Answers queries about one driver across all logs.
pub struct AccountReporter<'a> {
    replica: &'a Replica,
    scanned_log_count: Cell<usize>,
}

impl<'a> AccountReporter<'a> {
    pub fn new(replica: &'a Replica) -> Self {
        Self { replica, scanned_log_count: Cell::new(0) }
    }

    /// Returns how many logs [`Self::describe_accounts`] has searched for transfers.
    pub fn get_scanned_log_count(&self) -> usize {
        self.scanned_log_count.get()
    }

    fn describe_account(&self, driver: DriverId, state: &LogState) -> Option<AccountRow> {
        let index = state.find_account(driver);
        let account = match index {
            Some(index) => state.read_account(index, self.replica).ok()?,
            None => Account::open(driver, state.get_log(), self.replica.get_founders()).ok()?,
        };
        Some(AccountRow {
            log_length: state.get_length(),
            escrow_wh: account.escrow_wh,
            deposited_wh: account.deposited_wh,
            debt_wh: state.get_advances().get_debt_wh(driver),
            has_write_off: false,
            is_stopped: false,
            recalled_wh: state.get_recalled(driver).map_or(0, |recalled| recalled.total_wh),
            order_nonce: account.order_nonce,
            payment_end: account.get_last_payment().map_or(0, |sequence| sequence + 1),
            has_open_session: state.list_open_sessions().iter().any(|session| Some(session.account) == index),
            incoming: Vec::new(),
        })
    }

    /// Returns `None` if the row is unknown.
    fn describe_log(&self, driver: DriverId, log: ChargerId, purpose: ReportPurpose) -> Option<AccountRow> {
        match &self.replica.logs.get(log.to_index())?.content {
            LogContent::Applied(accounts) => self.describe_account(driver, accounts.get_state()),
            LogContent::Followed(followed) => {
                let FollowedRow { row, lacks_transfer } = followed.describe_account(driver, self.replica).ok()?;
                (!lacks_transfer || purpose == ReportPurpose::Solvency).then_some(row)
            }
        }
    }

    /// Returns a function that maps the index of the driver's account in `log` to `driver`, and every other index to another
    /// driver. A followed log would read a page for each of those.
    fn create_driver_matcher(&self, driver: DriverId, log: ChargerId) -> Option<impl Fn(u32) -> Option<DriverId>> {
        let account = match &self.replica.logs.get(log.to_index())?.content {
            LogContent::Applied(accounts) => accounts.get_state().find_account(driver),
            LogContent::Followed(followed) => followed.read_driver(driver, self.replica).ok()?.map(|it| it.index),
        };
        Some(move |index| Some(if Some(index) == account { driver } else { DriverId(!driver.0) }))
    }

    /// Marks the `row` of `log` as stopped. A recall that is not final there will not reach the reserve: the office
    /// replaces its credit with the rest of the escrow.
    pub(crate) fn mark_stopped(&self, driver: DriverId, log: ChargerId, row: &mut AccountRow) {
        row.is_stopped = true;
        let Some(get_driver) = (row.recalled_wh > 0).then(|| self.create_driver_matcher(driver, log)).flatten() else {
            return;
        };
        let sequences =
            self.replica.get_final_length(log)..self.replica.get_prefix(log).map_or(0, |it| it.get_length());
        for entry in sequences.filter_map(|sequence| self.replica.read_entry(log, sequence)) {
            for (index, operation) in entry.operations.iter().enumerate() {
                if let Operation::Recall { account, amount_wh, .. } = *operation
                    && entry.find_driver(index, account, &get_driver) == Some(driver)
                {
                    row.recalled_wh = row.recalled_wh.saturating_sub(amount_wh);
                    row.escrow_wh = row.escrow_wh.saturating_add(amount_wh);
                }
            }
        }
    }

    /// Returns the logs in which the driver has an account or an opening balance. It scans the driver of every account, but
    /// reads no page: an evicted account of a followed log holds no credit without a grant or an opening balance there.
    pub fn list_logs_with_account(&self, driver: DriverId) -> impl Iterator<Item = ChargerId> {
        let founder = self.replica.get_founders().read_founder(driver).ok().flatten();
        self.replica.list_log_ids().filter(move |&log| {
            let has_account = match &self.replica.logs[log].content {
                LogContent::Applied(accounts) => accounts.get_state().find_account(driver).is_some(),
                LogContent::Followed(followed) => followed.has_resident_account(driver),
            };
            has_account || founder.as_ref().is_some_and(|founder| founder.find_opening(log).is_some())
        })
    }

    /// Returns the logs in which the driver has an advance that is not known to be repaid. It reads no account.
    pub fn list_logs_with_debt(&self, driver: DriverId) -> impl Iterator<Item = ChargerId> {
        self.replica.list_log_ids().filter(move |&log| match &self.replica.logs[log].content {
            LogContent::Applied(accounts) => accounts.get_state().get_advances().get_debt_wh(driver) > 0,
            LogContent::Followed(followed) => followed.may_have_debt(driver),
        })
    }

    /// Returns the driver's payments from `start` on, newest first. It stops when `entry_budget` is used up.
    pub fn list_sessions(&self, driver: DriverId, start: EntryId, entry_budget: &mut u32) -> Option<Vec<PastSession>> {
        Some(self.continue_scan(self.begin_scan(driver, start)?, entry_budget)?.sessions)
    }

    pub fn begin_scan(&self, driver: DriverId, start: EntryId) -> Option<SessionScan> {
        let prefix = self.replica.get_prefix(start.log)?;
        let (end, minute, returns_wh) =
            (prefix.get_length(), prefix.get_minute(), vec![None; prefix.list_open_sessions().len()]);
        Some(SessionScan { driver, start, end, minute, returns_wh, sessions: Vec::new() })
    }

    /// Reads up to `entry_budget` more entries. It reads backwards, because a close names its payment only relative to
    /// the open sessions.
    pub fn continue_scan(&self, scan: SessionScan, entry_budget: &mut u32) -> Option<SessionScan> {
        let SessionScan { driver, start: EntryId { log, sequence }, mut end, mut minute, mut returns_wh, mut sessions } =
            scan;
        let (prefix, get_driver) = (self.replica.get_prefix(log)?, self.create_driver_matcher(driver, log)?);
        let start = sequence.max(end.saturating_sub(*entry_budget));
        *entry_budget -= end.saturating_sub(start);
        let mut entry = Entry::default();
        while end > start {
            let segment = self.replica.read_segment(log, end - 1)?;
            let mut reader = OperationsReader::new(&segment, start..end);
            for sequence in (segment.get_start().max(start)..end).rev() {
                let (format, key) = self.replica.get_entry_coding(prefix.get_declarations(), sequence);
                self.replica.directory.decode_entry(&mut entry, reader.decrypt_entry(sequence, key)?, format).ok()?;
                for operation in entry.operations.iter().rev() {
                    if let Operation::Close { session_index, returned_wh, .. } = *operation {
                        returns_wh.insert(session_index as usize, Some(returned_wh));
                    } else if operation.is_payment() {
                        let returned_wh = returns_wh.pop()?;
                        let (payer, paid_wh, advanced_wh) = find_payment(&entry, &get_driver)?;
                        if payer == driver {
                            let (charger, entry_hash) = (log, *segment.get_hash(sequence + 1)?);
                            let terms = ReceiptTerms { charger, sequence, entry_hash, driver, paid_wh, advanced_wh };
                            sessions.push(PastSession { terms, minute, returned_wh });
                        }
                    }
                }
                minute = minute.wrapping_sub(entry.elapsed_minutes as u32);
            }
            end = segment.get_start().max(start);
        }
        Some(SessionScan { driver, start: scan.start, end, minute, returns_wh, sessions })
    }

    /// Returns the driver's row in `log` after its last unchecked transfer to this charger, and updates the `transfers`
    /// in transit. This charger counts that credit already, so the checked row would show it a second time.
    ///
    /// Returns `None`, and leaves `transfers` unchanged, if the row depends on a transfer whose amount is unknown here.
    fn project_account(
        &self,
        driver: DriverId,
        id: ChargerId,
        transfers: &mut BTreeMap<EntryId, Transfer>,
        entry_budget: &mut u32,
    ) -> Option<AccountRow> {
        let log = self.replica.get_log(id);
        let end = log.content.list_unchecked_transfers().iter().rfind(|notice| notice.driver == driver)?.sequence + 1;
        *entry_budget = entry_budget.checked_sub(end - log.get_checked())?;
        let checked_row = self.describe_account(driver, log.get_accounts()?.get_state())?;
        // Deposits are left out, because their grants may be missing.
        let mut outflow_wh = i64::from(checked_row.deposited_wh) - checked_row.compute_net_wh(0);
        let (mut state, mut later_transfers, mut is_exact) =
            (log.get_accounts()?.get_state().clone().into_partial(), transfers.clone(), true);
        let track_entry = |entry: AppliedEntry| {
            for posting in entry.postings.iter().filter(|posting| posting.driver == driver) {
                outflow_wh += match posting.kind {
                    PostingKind::Payment { amount_wh } | PostingKind::Recall { amount_wh, .. } => amount_wh.into(),
                    PostingKind::Close { returned_wh, .. } => -i64::from(returned_wh),
                    PostingKind::RedeemVoucher { amount_wh, .. } => -i64::from(amount_wh),
                    PostingKind::TransferIn { source, sequence, .. } => {
                        let taken = later_transfers.remove(&EntryId { log: source, sequence });
                        is_exact &= taken.is_some();
                        -taken.map_or(0, |taken| taken.amount_wh.into())
                    }
                    PostingKind::TransferOut { destination, amount_wh } => {
                        let source = EntryId { log: id, sequence: entry.sequence };
                        if self.replica.is_in_transit(source, destination) {
                            later_transfers.insert(source, Transfer { driver, destination, amount_wh });
                        }
                        amount_wh.into()
                    }
                    _ => 0_i64,
                };
            }
        };
        Replayer::new(self.replica).advance_state(&mut state, log.get_chain(), (end, end), track_entry).ok()?;
        let row = self.describe_account(driver, &state).filter(|row| is_exact && row.log_length == end)?;
        // An account that transfers credit has no debt, so its deposits cover its outflow.
        let deposited_wh = outflow_wh.max(row.deposited_wh.into());
        let escrow_wh = (deposited_wh - outflow_wh).try_into().ok()?;
        let row = AccountRow { escrow_wh, deposited_wh: deposited_wh.try_into().ok()?, ..row };
        *transfers = later_transfers;
        Some(row)
    }

    /// Lists the driver's unchecked transfers that the own log has taken in, from `logs` and from certificates.
    fn list_early_transfers(
        &self,
        driver: DriverId,
        logs: impl Iterator<Item = ChargerId>,
    ) -> Vec<(EntryId, Transfer)> {
        let notices = logs.flat_map(|id| {
            self.replica.logs[id].content.list_unchecked_transfers().iter().map(move |notice| (id, notice))
        });
        let held = notices.filter_map(|(log, it)| {
            Some((EntryId { log, sequence: it.sequence }, it.find_transfer(self.replica.own_log)?))
        });
        let is_beyond_prefix = |source: EntryId| {
            let prefix = self.replica.get_prefix(source.log);
            prefix
                .is_some_and(|prefix| source.sequence >= self.replica.limit_to_totals(source.log, prefix.get_length()))
        };
        let listed = self.replica.certified_transfers.list_transfers(driver);
        held.chain(listed.filter(|&(source, _)| is_beyond_prefix(source)))
            .filter(|&(source, transfer)| {
                transfer.driver == driver && !self.replica.is_in_transit(source, transfer.destination)
            })
            .collect()
    }

    /// See [`Node::describe_accounts`](crate::Node::describe_accounts).
    pub fn describe_accounts(
        &self,
        driver: DriverId,
        mut logs: BTreeSet<ChargerId>,
        known_transfers: &[EntryId],
        purpose: ReportPurpose,
        entry_budget: &mut u32,
    ) -> AccountRows {
        let mut transfers = BTreeMap::new();
        // This is the only scan of all logs. The other ones have neither a projected row nor an early transfer.
        let candidates = Vec::from_iter(ChargerId::enumerate(&self.replica.logs).filter(|(_, log)| {
            self.scanned_log_count.update(|count| count + 1);
            log.content.get_notices().may_name_driver(driver) || !log.content.list_unchecked_transfers().is_empty()
        }));
        let notices =
            candidates.iter().flat_map(|&(id, log)| log.content.list_all_notices().map(move |notice| (id, notice)));
        for (log, notice) in notices.filter(|(_, notice)| notice.driver == driver) {
            let source = EntryId { log, sequence: notice.sequence };
            transfers.extend(notice.find_transfer(self.replica.own_log).map(|transfer| (source, transfer)));
        }
        // For solvency, the row of the source still contains their credit.
        let listed = self.replica.certified_transfers.list_transfers(driver);
        transfers.extend(listed.filter(|_| matches!(purpose, ReportPurpose::Wallet)));
        for &source in known_transfers {
            logs.insert(source.log);
            if !transfers.contains_key(&source)
                && let Some(transfer) = self.replica.read_transfer(source).filter(|transfer| transfer.driver == driver)
            {
                transfers.insert(source, transfer);
            }
        }
        transfers.retain(|&source, transfer| self.replica.is_in_transit(source, transfer.destination));
        let project_log = |log| Some((log, self.project_account(driver, log, &mut transfers, entry_budget)?));
        let candidate_ids = candidates.iter().map(|&(id, _)| id);
        let projected_rows = AccountRows::from_iter(candidate_ids.clone().filter_map(project_log));
        let early_transfers =
            self.list_early_transfers(driver, candidate_ids.filter(|id| !projected_rows.contains_key(id)));
        transfers.extend(early_transfers.iter().copied());
        logs.extend(transfers.iter().flat_map(|(source, transfer)| [source.log, transfer.destination]));
        let describe_log = |log| Some((log, self.describe_log(driver, log, purpose)?));
        let mut rows = AccountRows::from_iter(logs.into_iter().filter_map(describe_log));
        rows.extend(projected_rows);
        for (source, Transfer { destination, amount_wh, .. }) in transfers {
            let is_final =
                self.replica.is_transfer_spendable(source) || !self.replica.is_in_transit(source, destination);
            rows.entry(destination).or_default().incoming.push(IncomingTransfer { source, amount_wh, is_final });
        }
        for (log, amount_wh) in RecordLookup::new(self.replica).list_write_offs(driver) {
            rows.entry(log)
                .and_modify(|row| (row.debt_wh, row.has_write_off) = (row.debt_wh.saturating_sub(amount_wh), true));
        }
        for (_, Transfer { destination, amount_wh, .. }) in early_transfers {
            rows.entry(destination).and_modify(|row| row.debit_account(amount_wh));
        }
        rows
    }
}
