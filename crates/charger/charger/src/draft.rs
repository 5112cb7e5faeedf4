//! The operations that bring a driver's account up to date before a payment or a transfer.
//!
//! Deposits and incoming transfers enter the log only when the driver uses them. Credit that is never touched costs the
//! network nothing, and by then what an entry cites has long reached the voters.

use std::collections::BTreeMap;

use cowbridge_ledger::{Account, Channel, Citations, LogState};
use cowbridge_node::{NodeError, NoticeKind, RecordLookup};
use cowbridge_protocol::{Claim, DriverId, EntryId, Operation, PrivateRecord, PublicKey, RecordNumber, is_guest};
use cowbridge_sync::Refusal;

use crate::Charger;

pub(crate) struct Draft {
    operations: Vec<Operation>,
    pub account_index: u32,
    /// The account as it will be after `operations`.
    pub account: Account,
    /// Transfers that have been seen but are not final.
    pub incoming_wh: u32,
    /// What the driver will owe here after `operations`, written off or not.
    pub debt_wh: u32,
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    pub fn has_deposit(&self) -> bool {
        self.operations.iter().any(|operation| matches!(operation, Operation::Deposit { .. }))
    }
}

/// Finds or opens accounts while a draft grows.
struct AccountIndexes<'a> {
    state: &'a LogState,
    opened: Vec<DriverId>,
}

impl AccountIndexes<'_> {
    fn resolve(&mut self, driver: DriverId, operations: &mut Vec<Operation>) -> u32 {
        self.state.find_account(driver).unwrap_or_else(|| {
            let offset = self.opened.iter().position(|&opened| opened == driver).unwrap_or_else(|| {
                operations.push(Operation::OpenAccount { driver });
                self.opened.push(driver);
                self.opened.len() - 1
            });
            self.state.count_accounts() + offset as u32
        })
    }
}

impl Charger {
    /// Returns the newest key that this charger knows for `driver`.
    pub(crate) fn find_driver_key(&self, driver: DriverId) -> Result<PublicKey, Refusal> {
        if self.node.has_lost_revocation(driver) {
            return Err(Refusal::Recovering);
        }
        self.read_driver_key(driver, RecordLookup::new(self.node.get_replica()).find_key_record(driver))
    }

    /// Returns the key in `key_record`, or else in the genesis file.
    pub(crate) fn read_driver_key(
        &self,
        driver: DriverId,
        key_record: Option<RecordNumber>,
    ) -> Result<PublicKey, Refusal> {
        let replica = self.node.get_replica();
        match key_record.map(|record| replica.read_private_record(record)) {
            None => {
                let founder = replica.get_founders().read_founder(driver).map_err(|_| Refusal::OutOfService)?;
                let find_guest_key = || self.node.get_own_state().ok()?.get_vouchers().find_guest_key(driver);
                founder.map(|founder| founder.key).or_else(find_guest_key).ok_or(Refusal::UnknownKey)
            }
            Some(Some(PrivateRecord::DriverKey { key, .. })) => key.ok_or(Refusal::AccountBlocked),
            Some(_) => Err(Refusal::Recovering),
        }
    }

    /// Returns a close for each stopped session, the last first so that the indexes stay valid.
    pub(crate) fn draft_closes(&self, state: &LogState) -> Vec<Operation> {
        let close_session = |(index, open): (usize, &cowbridge_ledger::OpenSession)| {
            let (delivered_wh, duration_minutes) =
                self.sessions.iter().find(|session| session.sequence == open.sequence)?.stop?;
            Some(Operation::Close {
                session_index: index as u32,
                returned_wh: open.paid_wh - delivered_wh,
                duration_minutes,
            })
        };
        state.list_open_sessions().iter().enumerate().rev().filter_map(close_session).collect()
    }

    pub(crate) fn draft_account(&self, driver: DriverId) -> Result<Draft, Refusal> {
        self.find_outage().map_or(Ok(()), Err)?;
        let (replica, state) = (self.node.get_replica(), self.node.get_own_state().map_err(|_| Refusal::OutOfService)?);
        let mut operations = self.draft_closes(state);
        let mut indexes = AccountIndexes { state, opened: Vec::new() };
        let account_index = indexes.resolve(driver, &mut operations);
        let existing = state.get_resident_account(account_index);
        let open_account = || Account::open(driver, self.id, replica.get_founders());
        let mut account = existing.map_or_else(open_account, Ok).map_err(|_| Refusal::OutOfService)?;
        for operation in &operations {
            if let &Operation::Close { session_index, returned_wh, .. } = operation
                && state.list_open_sessions()[session_index as usize].account == account_index
            {
                account.escrow_wh = account.escrow_wh.saturating_add(returned_wh);
            }
        }
        if let Some(record) =
            RecordLookup::new(replica).find_key_record(driver).filter(|&record| Some(record) > account.get_key_record())
            && account
                .get_key_record()
                .is_none_or(|bound| replica.read_private_record(bound) != replica.read_private_record(record))
        {
            operations.push(Operation::BindKey { account: account_index, record });
            let guest_key = state.get_vouchers().find_guest_key(driver).filter(|_| account.get_key_record().is_none());
            if guest_key.is_none_or(|key| self.read_driver_key(driver, Some(record)) != Ok(key)) {
                (account.channel, account.order_nonce) = (Channel::default(), 0);
            }
        }
        if let Some(record) = RecordLookup::new(replica).find_grant_record(driver)
            // A guest's grant can arrive before their key record.
            && (!is_guest(driver) || RecordLookup::new(replica).find_key_record(driver).is_some())
            && let Some(PrivateRecord::Grant(grant)) = replica.read_private_record(record)
            && let Some(total_wh) = grant.find_total(self.id).filter(|&total_wh| total_wh > account.deposited_wh)
        {
            operations.push(Operation::Deposit { account: account_index, record });
            account.escrow_wh = account.escrow_wh.saturating_add(total_wh - account.deposited_wh);
        }
        let transfers = Vec::from_iter(replica.list_notices().filter_map(|(source, notice)| match notice.kind {
            NoticeKind::IncomingTransfer { amount_wh } if !state.has_passed_transfer(source, notice.sequence) => {
                Some((source, notice.sequence, notice.driver, amount_wh))
            }
            _ => None,
        }));
        let (mut last_sequences, mut incoming_wh) = (BTreeMap::new(), 0_u32);
        for &(source, sequence, _, amount_wh) in transfers.iter().filter(|transfer| transfer.2 == driver) {
            // A trial's fallback may be unable to decode the source's log, and could then not check its own.
            if replica.is_transfer_spendable(EntryId { log: source, sequence })
                && !replica.get_directory().reads_beyond_release()
            {
                last_sequences.insert(source, sequence);
                account.escrow_wh = account.escrow_wh.saturating_add(amount_wh);
            } else if self.node.is_active(source) {
                incoming_wh = incoming_wh.saturating_add(amount_wh);
            }
        }
        // Transfers from one source are taken in order, so earlier ones of other drivers come along.
        for &(source, sequence, owner, _) in &transfers {
            if last_sequences.get(&source).is_some_and(|&last| sequence <= last) {
                let account = indexes.resolve(owner, &mut operations);
                operations.push(Operation::TransferIn { account, source, sequence });
            }
        }
        // Credit that reaches the account repays its advances first.
        let debt_wh = state.get_advances().get_debt_wh(driver);
        let repaid_wh = debt_wh.min(account.escrow_wh);
        account.escrow_wh -= repaid_wh;
        Ok(Draft { operations, account_index, account, incoming_wh, debt_wh: debt_wh - repaid_wh })
    }

    /// Appends the draft and then `closing`, in as few entries as they fit.
    pub(crate) fn append_draft(
        &mut self,
        draft: Draft,
        closing: Vec<Operation>,
        authorizations: &[u8],
        time: i64,
    ) -> Result<Claim, NodeError> {
        self.append_operations(draft.operations, closing, authorizations, time)
    }

    pub(crate) fn append_operations(
        &mut self,
        mut preparatory: Vec<Operation>,
        closing: Vec<Operation>,
        authorizations: &[u8],
        time: i64,
    ) -> Result<Claim, NodeError> {
        let result = (|| {
            while preparatory.len() > self.tuning.max_preparatory_count {
                self.node.append_entry(
                    preparatory.drain(..self.tuning.max_preparatory_count.max(1)).collect(),
                    &[],
                    time,
                )?;
            }
            preparatory.extend(closing);
            self.node.append_entry(preparatory, authorizations, time)
        })();
        self.guard_sessions();
        result
    }
}
