//! Keeps every office record in the database, and holds back what is unsafe while records may be lost.

use std::collections::HashSet;
use std::sync::Arc;

use cowbridge_office::{AccountReader, RecordRecovery, RecordStatus};
use cowbridge_protocol::{PrivateRecord, PublicRecord, TopUpRequest};
use cowbridge_treasury::{
    AuditLog, BalanceIndex, Grants, PhoneLinks, RecordIndex, RestoreHold, Result, ReturnedGrants, TreasuryError,
};
use serde_json::{Value, json};

use super::Bookkeeper;
use crate::Actor;
use crate::audit_log::{build_record, summarize_value};

impl Bookkeeper {
    /// Gives the office the stored records that its data directory lacks, and notes those that the database lacks.
    pub(crate) fn restore_records(&mut self, time: i64) -> Result<()> {
        let stored = RecordIndex::new(&self.treasury).list_record_numbers()?;
        let applied: HashSet<_> = self.office.get_registry()?.list_applied_records().iter().copied().collect();
        let mut numbers = Vec::from_iter(stored.difference(&applied));
        numbers.sort();
        let records = numbers
            .into_iter()
            .map(|&number| RecordIndex::new(&self.treasury).read_record(number))
            .collect::<Result<Vec<_>>>()?;
        RecordRecovery::new(&mut self.office).restore_records(records.into_iter(), time)?;
        let applied = self.office.get_registry()?.list_applied_records();
        self.position.record_count = applied.len();
        self.position.unstored_records = applied.iter().filter(|number| !stored.contains(number)).copied().collect();
        Ok(())
    }

    pub(crate) fn has_unstored_records(&self) -> Result<bool> {
        let applied_count = self.office.get_registry()?.list_applied_records().len();
        Ok(applied_count > self.position.record_count || !self.position.unstored_records.is_empty())
    }

    /// Logs the records whose command has not committed in this database: it was killed, or a restore has lost it.
    pub(super) fn audit_unstored_records(&self, time: i64) -> Result<()> {
        let registry = self.office.get_registry()?;
        let applied = &registry.list_applied_records()[self.position.record_count..];
        let numbers = Vec::from_iter(self.position.unstored_records.iter().chain(applied));
        let grant_count = numbers.iter().filter(|&&&number| registry.find_grant(number).is_some()).count();
        let result = summarize_value(&json!({ "records": numbers, "grant_count": grant_count }));
        let record = build_record(time, &Actor::Daemon, "StoreRecords", Value::Null, result);
        record.iter().try_for_each(|record| AuditLog::new(&self.treasury).append_audit_record(record))
    }

    /// Stores and books the records that the database lacks. Its cost does not depend on the size of the ledger.
    pub fn store_records(&mut self, time: i64) -> Result<()> {
        let Self { office, treasury, position, .. } = self;
        if RecordStatus::new(office).may_be_rolled_back() {
            RestoreHold::new(treasury).store_possible_rollback()?;
        }
        let registry = office.get_registry()?;
        let (applied, mut foreign_time) = (registry.list_applied_records(), None);
        for &number in position.unstored_records.iter().chain(&applied[position.record_count..]) {
            if let Some(record) = office.read_signed_record(number) {
                RecordIndex::new(treasury).insert_record(&record)?;
            }
            if RecordStatus::new(office).is_foreign_record(number) {
                foreign_time = foreign_time.max(AccountReader::new(office).find_signing_time(number));
            }
            if let Some((driver, grant)) = registry.find_grant(number) {
                BalanceIndex::new(treasury).store_account(office, driver, time)?;
                Grants::new(treasury).book_grant(office, driver, grant, time)?;
            } else if let Some(PrivateRecord::DriverKey { driver, .. } | PrivateRecord::CloseAccount { driver }) =
                office.get_node().get_replica().read_private_record(number)
            {
                BalanceIndex::new(treasury).store_account(office, driver, time)?;
                let member = office.get_member(driver)?;
                PhoneLinks::new(treasury).store_phone_link(
                    office,
                    driver,
                    member.is_closed || member.key_record == Some(number),
                )?;
            } else if let Some(PublicRecord::ReplaceCharger { charger, successor }) =
                office.get_node().get_replica().read_record(number).and_then(|record| record.value.read_public())
                && charger == successor
            {
                RestoreHold::new(treasury).cancel_restored_retirement(charger)?;
            } else {
                cowbridge_treasury::VoucherBooks::new(treasury).store_record(office, number, time)?;
            }
        }
        (position.record_count, position.unstored_records) = (applied.len(), Arc::default());
        let problem = self.require_all_records().err().map(|error| error.to_string());
        if problem.is_some() && self.is_stale_copy()? {
            RestoreHold::new(&self.treasury).hold_stale_copy()?;
        }
        RestoreHold::new(&self.treasury).set_restore_time(time)?;
        foreign_time.map_or(Ok(()), |time| RestoreHold::new(&self.treasury).raise_restore_day(time))?;
        RecordIndex::new(&self.treasury).store_record_problem(problem.as_deref())
    }

    /// Returns whether the records show lost changes that no restore accounts for, as after a disk snapshot's rollback.
    fn is_stale_copy(&self) -> Result<bool> {
        let (hold, office) = (RestoreHold::new(&self.treasury).load_payment_hold()?, &self.office);
        Ok(match hold.restore_time {
            _ if hold.is_active() => false,
            _ if RecordStatus::new(office).is_behind_lease() => true,
            None => {
                RecordStatus::new(office).count_missing_records() > 0
                    || !RecordStatus::new(office).list_foreign_records().is_empty()
            }
            Some(restore_time) => RecordStatus::new(office)
                .list_foreign_records()
                .into_iter()
                .any(|number| AccountReader::new(office).find_signing_time(number) > Some(restore_time)),
        })
    }

    /// Fails while records may be lost. Whatever could count credit twice must call it first.
    pub fn require_all_records(&self) -> Result<()> {
        self.office.get_registry()?;
        let payment_hold = RestoreHold::new(&self.treasury).load_payment_hold()?;
        let stale_copy_hold = payment_hold.is_stale_copy.then(|| self.office.find_hold(false)).flatten();
        let hold = stale_copy_hold.or_else(|| self.office.find_hold(payment_hold.is_active()));
        hold.map_or(Ok(()), |hold| Err(TreasuryError::Held(hold.to_string())))
    }

    /// Returns whether a record that this office lacks may still arrive, even after `resume`. A revocation must then be
    /// signed although the known records make it redundant.
    pub(crate) fn may_lack_records(&self) -> Result<bool> {
        Ok(RestoreHold::new(&self.treasury).has_been_held()? || self.require_all_records().is_err())
    }

    /// Takes and books the records that a wallet has sent along. Call it before looking up the wallet's key.
    pub fn receive_request(&mut self, request: &TopUpRequest, time: i64) -> Result<()> {
        RecordRecovery::new(&mut self.office).receive_request(request, time)?;
        self.store_records(time)?;
        ReturnedGrants::new(&self.treasury).match_returned_grants(&self.office, time)
    }
}
