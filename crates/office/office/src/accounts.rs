//! A driver's account from enrolment to closure, and what the office tells the driver's wallet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, DriverId, GrantNotification, GrantTotals, PrivateRecord, PublicKey, Record, RecordMetadata,
    RecordNumber, RecordSummary, WalletUpdate,
};

use crate::repayment_notifications::list_repayment_notifications;
use crate::{Allowances, ChargerOutages, Destinations, IssuedGrant, Member, Office, OfficeError, PhoneTerms};

/// Why the office does not accept a key.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Revocation {
    Unknown,
    Replaced,
    Blocked,
    Closed,
}

impl Office {
    pub fn get_member(&self, driver: DriverId) -> Result<&Member, OfficeError> {
        self.get_registry()?.members.get(&driver).ok_or(OfficeError::UnknownDriver(driver))
    }
}

/// Reads drivers' keys, and builds the answers to their wallets.
#[derive(Clone, Copy)]
pub struct AccountReader<'a> {
    office: &'a Office,
}

impl<'a> AccountReader<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns `None` for a driver's current key.
    pub fn find_revocation(self, key: &PublicKey) -> Result<Option<Revocation>, OfficeError> {
        let registry = self.office.get_registry()?;
        Ok(match registry.keys.get(key).map(|driver| &registry.members[driver]) {
            None => Some(Revocation::Unknown),
            Some(Member { is_closed: true, .. }) => Some(Revocation::Closed),
            Some(Member { key: None, .. }) => Some(Revocation::Blocked),
            Some(member) => (member.key != Some(*key)).then_some(Revocation::Replaced),
        })
    }

    /// Counts the driver's key records that were signed after `time`.
    pub fn count_key_records_after(self, driver: DriverId, time: i64) -> Result<usize, OfficeError> {
        let numbers = self.office.get_member(driver)?.key_records.keys();
        Ok(numbers.filter(|&&number| self.find_signing_time(number) > Some(time)).count())
    }

    /// Returns `None` for a public record, and for one of release 0.1.0.
    pub fn find_signing_time(self, number: RecordNumber) -> Option<i64> {
        let start_time = self.office.node.get_replica().get_directory().get_roster().start_time;
        Some(start_time + i64::from(self.read_metadata(number)?.elapsed_s))
    }

    /// Only the office's key computes it, so a charger that reads the record learns no member ID.
    pub fn hash_member_id(self, member_id: &str) -> [u8; 8] {
        self.office.node.get_identity().secret_key.derive("member ID", &member_id)
    }

    pub fn find_member_hash(self, driver: DriverId) -> Option<[u8; 8]> {
        self.office
            .registry
            .members
            .get(&driver)?
            .key_records
            .keys()
            .find_map(|&number| self.read_metadata(number)?.member_hash)
    }

    fn read_metadata(self, number: RecordNumber) -> Option<RecordMetadata> {
        let (record, identity) = (self.office.node.get_replica().read_record(number)?, self.office.node.get_identity());
        record.value.read_with_metadata(&identity.network, self.office.node.get_replica().get_ledger_keys())?.1
    }

    /// Returns what the wallet with `key` lacks after `last_record`: its key record and later grants of any kind,
    /// with the state of its account.
    pub fn build_update(self, key: PublicKey, last_record: Option<RecordNumber>) -> Result<WalletUpdate, OfficeError> {
        let driver = self.office.get_registry()?.find_driver(&key).ok_or(OfficeError::UnknownKey)?;
        let (member, replica) = (&self.office.registry.members[&driver], self.office.node.get_replica());
        let key_record = member.key_record;
        let is_founder = self.office.openings.get_member(driver).is_some();
        let is_replacement =
            key_record.is_some_and(|number| is_founder || member.grants.iter().any(|it| it.record < number));
        let is_first_answer = last_record < key_record;
        // Another phone with this key may have borrowed at any charger, or moved credit there.
        let mut logs =
            self.office.account_index.borrow_mut().list_logs(&self.office.node, &self.office.openings, driver);
        logs.extend(member.totals_wh.keys());
        let rows = self.office.node.describe_accounts(driver, logs, &[], &mut 0);
        let build_notification = |grant: &IssuedGrant| {
            let record = self.office.read_signed_record(grant.record)?;
            Some(GrantNotification { record, parts_wh: grant.parts_wh.clone(), stranded_at: grant.kind.get_source() })
        };
        // A grant may have reached no charger before the old phone was lost.
        let undeposited =
            rows.iter().filter(|&(log, row)| is_first_answer && member.totals_wh.get(log) > Some(&row.deposited_wh));
        let mut unseen_chargers = BTreeSet::from_iter(undeposited.map(|(&log, _)| log));
        let is_needed = |grant: &&IssuedGrant| {
            let unseen_count = grant.parts_wh.iter().filter(|(charger, _)| unseen_chargers.remove(charger)).count();
            unseen_count > 0 || Some(grant.record) > last_record.max(key_record)
        };
        let mut grants = Vec::from_iter(member.grants.iter().rev().filter(is_needed).filter_map(build_notification));
        // A wallet counts credit at an unknown charger as stranded. These notifications must not raise its
        // `last_record`.
        let max_number = grants.first().map(|notification| notification.record.value.number).max(last_record);
        let records = member.totals_wh.keys().flat_map(|&log| replica.get_directory().list_charger_records(log));
        for record in records.filter(|record| Some(record.value.number) < max_number) {
            grants.push(GrantNotification { record: record.clone(), parts_wh: Vec::new(), stranded_at: None });
        }
        grants.sort_by_key(|notification| notification.record.value.number);
        let summary = Some(RecordSummary {
            record_end: replica.get_held_records().last().map_or(0, |run| run.end),
            totals: GrantTotals { totals_wh: member.totals_wh.clone(), cancelled_wh: member.replaced_wh.clone() },
            allowances: [
                Allowances::new(self.office).list_nearby_notifications(member),
                list_repayment_notifications(self.office, member),
            ]
            .concat(),
            has_reserve: self.office.registry.get_reserve_percent() > 0,
        });
        let key_record = key_record.and_then(|record| self.office.read_signed_record(record));
        let (unavailable, signature) = (Destinations::new(self.office).list_unavailable_chargers(), None);
        let outage_records = ChargerOutages::new(self.office).list_answer_records(last_record);
        let tariff_records = crate::TariffDrafts::new(self.office).list_answer_records(last_record);
        let successor_records =
            [self.list_successor_records(&unavailable.retiring), outage_records, tariff_records].concat();
        let update = WalletUpdate {
            driver,
            key,
            key_record,
            is_replacement,
            grants,
            rows,
            summary,
            unavailable,
            signature,
            successor_records,
        };
        Ok(self.sign_update(update))
    }

    /// Returns the records that name and enrol the successors of `chargers`, and the withdrawals of successors that an
    /// earlier answer may have named, in ascending order.
    fn list_successor_records(self, chargers: &BTreeSet<ChargerId>) -> Vec<Arc<Record>> {
        let directory = self.office.node.get_replica().get_directory();
        let chargers = chargers.iter().flat_map(|&id| [id].into_iter().chain(directory.list_successors(id)));
        let records = chargers.flat_map(|id| [directory.find_succession(id), directory.get_enrollment(id)]).flatten();
        let unreplaced = directory
            .list_replacement_parties()
            .filter(|&id| directory.get_charger(id).is_some() && !directory.is_replaced(id));
        let records = records.chain(unreplaced.filter_map(|id| directory.find_succession(id)));
        BTreeMap::from_iter(records.map(|record| (record.value.number, record.clone()))).into_values().collect()
    }

    fn sign_update(self, update: WalletUpdate) -> WalletUpdate {
        let (directory, identity) = (self.office.node.get_replica().get_directory(), self.office.node.get_identity());
        let signature = directory.sign_value(&identity.secret_key, update.get_signed_fields()).signature;
        WalletUpdate { signature: Some(signature), ..update }
    }

    /// Returns an answer for a revoked `key`, which repeats its enrolment and tells nothing about the account.
    pub fn build_empty_update(self, key: PublicKey) -> Result<WalletUpdate, OfficeError> {
        let driver = self.office.get_registry()?.find_key_owner(&key).ok_or(OfficeError::UnknownKey)?;
        let enrollment =
            self.office.registry.members[&driver].key_records.iter().rfind(|(_, held)| **held == Some(key));
        let key_record = enrollment.and_then(|(&record, _)| self.office.read_signed_record(record));
        let (is_replacement, grants, rows, summary, unavailable, signature, successor_records) = Default::default();
        let update = WalletUpdate {
            driver,
            key,
            key_record,
            is_replacement,
            grants,
            rows,
            summary,
            unavailable,
            signature,
            successor_records,
        };
        Ok(self.sign_update(update))
    }
}

/// Signs the records that enrol, move, block and close an account.
pub struct AccountKeys<'a> {
    office: &'a mut Office,
}

impl<'a> AccountKeys<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Enrols a new driver. Enrolling a driver's current key again changes nothing.
    pub fn enroll_driver(&mut self, key: PublicKey, time: i64) -> Result<WalletUpdate, OfficeError> {
        self.enroll_key(key, RecordMetadata::default(), time)
    }

    /// Like [`Self::enroll_driver`]. This and all later key records of the driver name the member, so that a restored
    /// office learns whose phone it is.
    pub fn enroll_member(&mut self, key: PublicKey, member_id: &str, time: i64) -> Result<WalletUpdate, OfficeError> {
        let member_hash = Some(AccountReader::new(self.office).hash_member_id(member_id));
        self.enroll_key(key, RecordMetadata { member_hash, ..RecordMetadata::default() }, time)
    }

    /// Like [`Self::enroll_member`], for a further phone.
    pub fn enroll_phone(
        &mut self,
        key: PublicKey,
        member_id: &str,
        terms: &PhoneTerms,
        time: i64,
    ) -> Result<WalletUpdate, OfficeError> {
        let member_hash = Some(AccountReader::new(self.office).hash_member_id(member_id));
        self.enroll_key(
            key,
            RecordMetadata { member_hash, office_data: encode(terms), ..RecordMetadata::default() },
            time,
        )
    }

    /// Returns what the driver's enrolment states about its member. Any key record can be the first to come back.
    fn repeat_enrollment(&self, driver: DriverId) -> RecordMetadata {
        let office_data = self.office.find_phone_terms(driver).as_ref().map_or(Vec::new(), encode);
        RecordMetadata {
            member_hash: AccountReader::new(self.office).find_member_hash(driver),
            office_data,
            ..RecordMetadata::default()
        }
    }

    fn enroll_key(&mut self, key: PublicKey, metadata: RecordMetadata, time: i64) -> Result<WalletUpdate, OfficeError> {
        let enrolled_driver = self.office.get_registry()?.keys.get(&key).copied();
        let driver = enrolled_driver.unwrap_or_else(|| self.office.allocate_driver(time));
        self.assign_key(driver, key, metadata, time)
    }

    /// Gives a driver's account to a new wallet, which also unblocks it. The old key works at a charger until the
    /// record arrives there. This is a clerk's decision, which limits the member's share of earlier advances. With the
    /// current key, it confirms the wallet's own change to that key.
    pub fn replace_key(&mut self, driver: DriverId, key: PublicKey, time: i64) -> Result<WalletUpdate, OfficeError> {
        self.change_key(driver, key, true, time)
    }

    /// Like [`Self::replace_key`], at the request of the wallet. It forgives no advance.
    pub fn rotate_key(&mut self, driver: DriverId, key: PublicKey, time: i64) -> Result<WalletUpdate, OfficeError> {
        self.change_key(driver, key, false, time)
    }

    fn change_key(
        &mut self,
        driver: DriverId,
        key: PublicKey,
        is_confirmed: bool,
        time: i64,
    ) -> Result<WalletUpdate, OfficeError> {
        let member = self.office.get_member(driver)?;
        if member.is_closed {
            return Err(OfficeError::AccountClosed(driver));
        }
        if is_confirmed
            && member.key == Some(key)
            && member.key_record.is_some_and(|it| member.is_unconfirmed_rotation(it))
        {
            self.office.sign_private(&PrivateRecord::ConfirmKey { driver, key }, time)?;
        }
        self.assign_key(
            driver,
            key,
            RecordMetadata { is_rotation: !is_confirmed, ..self.repeat_enrollment(driver) },
            time,
        )
    }

    /// Revokes the driver's key wherever the record arrives. Only [`Self::replace_key`] undoes it.
    pub fn block_account(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        if self.office.get_member(driver)?.key.is_some() { self.sign_block(driver, time) } else { Ok(()) }
    }

    /// Like [`Self::block_account`], but it also signs for a blocked account, which a lost record may have unblocked.
    pub fn sign_block(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        if !self.office.get_member(driver)?.is_closed {
            let metadata = self.repeat_enrollment(driver);
            self.office.sign_with_metadata(&PrivateRecord::DriverKey { driver, key: None }, metadata, time)?;
        }
        Ok(())
    }

    /// Ends a blocked account for good, and writes its credit off. A payment that becomes final later still counts.
    pub fn close_account(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        match self.office.get_member(driver)? {
            Member { key: Some(_), .. } => Err(OfficeError::NotBlocked(driver)),
            Member { is_closed: true, .. } => Ok(()),
            _ => self.office.sign_private(&PrivateRecord::CloseAccount { driver }, time).map(drop),
        }
    }

    fn assign_key(
        &mut self,
        driver: DriverId,
        key: PublicKey,
        metadata: RecordMetadata,
        time: i64,
    ) -> Result<WalletUpdate, OfficeError> {
        if self.office.registry.find_driver(&key) != Some(driver) {
            // A charger restarts channel numbers and nonces for each key, so an old key's authorizations would replay.
            if self.office.registry.keys.contains_key(&key) {
                return Err(OfficeError::KeyReused);
            }
            self.office.sign_with_metadata(&PrivateRecord::DriverKey { driver, key: Some(key) }, metadata, time)?;
        }
        AccountReader::new(self.office).build_update(key, None)
    }
}
