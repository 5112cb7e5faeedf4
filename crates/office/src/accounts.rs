//! A driver's account from enrolment to closure, and what the office tells the driver's wallet.

use std::collections::BTreeSet;

use cowbridge_protocol::{
    ChargerId, DriverId, GrantKind, GrantSlip, PrivateRecord, PublicKey, RecordNumber, WalletUpdate,
};

use crate::{IssuedGrant, Member, Office, OfficeError};

impl Office {
    pub fn get_member(&self, driver: DriverId) -> Result<&Member, OfficeError> {
        self.get_registry()?.members.get(&driver).ok_or(OfficeError::UnknownDriver(driver))
    }

    /// Enrols a new driver. Enrolling a driver's current key again changes nothing.
    pub fn enroll_driver(&mut self, key: PublicKey, time: i64) -> Result<WalletUpdate, OfficeError> {
        let enrolled_driver = self.get_registry()?.keys.get(&key).copied();
        let driver = enrolled_driver.unwrap_or_else(|| self.allocate_driver(time));
        self.assign_key(driver, key, time)
    }

    /// Gives a driver's account to a new wallet, which also unblocks it. The old key works at a charger until the
    /// record arrives there.
    pub fn replace_key(&mut self, driver: DriverId, key: PublicKey, time: i64) -> Result<WalletUpdate, OfficeError> {
        if self.get_member(driver)?.is_closed {
            return Err(OfficeError::AccountClosed(driver));
        }
        self.assign_key(driver, key, time)
    }

    /// Revokes the driver's key wherever the record arrives. Only [`Self::replace_key`] undoes it.
    pub fn block_account(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        if self.get_member(driver)?.key.is_some() {
            self.sign_private(&PrivateRecord::DriverKey { driver, key: None }, time)?;
        }
        Ok(())
    }

    /// Ends a blocked account for good, and writes its credit off. A payment that becomes final later still counts.
    pub fn close_account(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        match self.get_member(driver)? {
            Member { key: Some(_), .. } => Err(OfficeError::NotBlocked(driver)),
            Member { is_closed: true, .. } => Ok(()),
            _ => self.sign_private(&PrivateRecord::CloseAccount { driver }, time).map(drop),
        }
    }

    fn assign_key(&mut self, driver: DriverId, key: PublicKey, time: i64) -> Result<WalletUpdate, OfficeError> {
        if self.registry.find_driver(&key) != Some(driver) {
            // A charger restarts channel numbers and nonces for each key, so an old key's authorizations would replay.
            if self.registry.keys.contains_key(&key) {
                return Err(OfficeError::KeyReused);
            }
            self.sign_private(&PrivateRecord::DriverKey { driver, key: Some(key) }, time)?;
        }
        self.build_update(key, None)
    }

    /// Returns what the wallet with `key` lacks after `last_record`: its key record, and later grants of any kind.
    pub fn build_update(
        &mut self,
        key: PublicKey,
        last_record: Option<RecordNumber>,
    ) -> Result<WalletUpdate, OfficeError> {
        let driver = self.get_registry()?.find_driver(&key).ok_or(OfficeError::UnknownKey)?;
        let key_record = self.registry.members[&driver].key_record;
        let holdings_wh = if last_record < key_record { self.list_inherited_credit(driver) } else { Vec::new() };
        let member = &self.registry.members[&driver];
        let build_slip = |grant: &IssuedGrant| {
            let stranded_at = match grant.kind {
                GrantKind::TopUp { .. } | GrantKind::Correction => None,
                GrantKind::Replacement { stranded_at } => Some(stranded_at),
            };
            Some(GrantSlip {
                record: self.read_signed_record(grant.record)?,
                parts_wh: grant.parts_wh.clone(),
                stranded_at,
            })
        };
        let grants = member.grants.iter().filter(|grant| Some(grant.record) > last_record.max(key_record));
        // A grant may have reached no charger before the old phone was lost. Its amounts are already in the holdings.
        let mut unseen_chargers = BTreeSet::from_iter(holdings_wh.iter().map(|&(charger, _)| charger));
        let hand_over = |grant: &IssuedGrant| {
            let chargers = grant.parts_wh.iter().map(|part| part.0).filter(|charger| unseen_chargers.remove(charger));
            let parts_wh =
                Some(Vec::from_iter(chargers.map(|charger| (charger, 0)))).filter(|parts| !parts.is_empty())?;
            Some(GrantSlip { record: self.read_signed_record(grant.record)?, parts_wh, stranded_at: None })
        };
        let earlier_grants = member.grants.iter().rev().filter(|grant| Some(grant.record) < key_record);
        let mut slips = Vec::from_iter(earlier_grants.filter_map(hand_over));
        slips.reverse();
        slips.extend(grants.filter_map(build_slip));
        let key_record = key_record.and_then(|record| self.read_signed_record(record));
        Ok(WalletUpdate { driver, key, key_record, holdings_wh, grants: slips })
    }

    /// Returns the driver's credit without the grants after the current key, which the wallet adds itself.
    fn list_inherited_credit(&mut self, driver: DriverId) -> Vec<(ChargerId, u32)> {
        if self.registry.members[&driver].totals_wh.is_empty() {
            return Vec::new();
        }
        // Holdings are advice that the next offer corrects, so older ones do while the ledger is incomplete.
        _ = self.catch_up_books();
        let member = &self.registry.members[&driver];
        let later_grants = member.grants.iter().filter(|grant| Some(grant.record) > member.key_record);
        let later_parts_wh: Vec<_> = later_grants.flat_map(|grant| &grant.parts_wh).collect();
        let subtract_later_parts = |(charger, credit_wh): (ChargerId, i64)| {
            let parts_wh = later_parts_wh.iter().filter(|part| part.0 == charger);
            let inherited_wh = credit_wh - parts_wh.map(|part| i64::from(part.1)).sum::<i64>();
            Some((charger, u32::try_from(inherited_wh).ok().filter(|&amount_wh| amount_wh > 0)?))
        };
        self.list_holdings(driver).into_iter().filter_map(subtract_later_parts).collect()
    }
}
