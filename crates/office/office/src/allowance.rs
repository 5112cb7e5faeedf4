//! Rescue allowances: caps of the cooperative's own, and what is outstanding under them.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{
    Allowance, AllowanceNotification, AllowanceTerms, ChargerId, MAX_AMOUNT_WH, PrivateRecord, RecordNumber,
};
use serde::{Deserialize, Serialize};

use crate::nearby_chargers::list_nearby_chargers;
use crate::{Balances, Debts, LateSales, Member, Office, OfficeError};

/// Debts take a week to clear, so a lower limit refuses honest drivers. See
/// `journal/decisions/credit/rescue-allowance.md`.
pub const DEFAULT_DRIVER_LIMIT_WH: u32 = 150_000;
/// Keeps each record near 200 bytes, because a wallet hands one over before each purchase.
const MAX_CHARGERS_PER_RECORD: usize = 64;
/// The chargers whose allowance one answer holds. Gossip brings every charger its own, so a wallet only speeds that up.
const MAX_NOTIFIED_CHARGER_COUNT: usize = 2_048;

/// One charger's allowance according to the final ledger.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct AllowanceBalance {
    pub charger: ChargerId,
    pub cap_wh: u32,
    /// The most that the cooperative can lose here: the larger of `outstanding_wh` and the highest cap that the charger
    /// can still cite. A lower cap counts only once the charger's citation of it is final.
    pub exposure_wh: u32,
    pub driver_limit_wh: u32,
    /// Advanced and not repaid, `lost_wh` included.
    pub outstanding_wh: u32,
    /// Owed to a stopped log, under a revoked key beyond the driver limit, or beyond all the credit that the driver has
    /// left.
    pub lost_wh: u32,
}

/// Every allowance that has named one charger.
#[derive(Default)]
pub(crate) struct AllowanceHistory(BTreeMap<RecordNumber, AllowanceTerms>);

impl AllowanceHistory {
    pub fn get_newest(&self) -> (RecordNumber, AllowanceTerms) {
        self.0.last_key_value().map(|(&record, &terms)| (record, terms)).unwrap_or_default()
    }

    /// Returns the limit of the last allowance before `record`, or else of the first. Revocations do not count.
    pub fn get_driver_limit_wh(&self, record: RecordNumber) -> u32 {
        let mut candidates = self.0.range(..record).rev().chain(self.0.range(record..));
        candidates.find(|(_, terms)| terms.cap_wh > 0).map_or(0, |(_, terms)| terms.driver_limit_wh)
    }

    pub fn get_highest_driver_limit_wh(&self) -> u32 {
        self.0.values().map(|terms| terms.driver_limit_wh).max().unwrap_or(0)
    }
}

/// Reads the signed allowances.
#[derive(Clone, Copy)]
pub struct Allowances<'a> {
    office: &'a Office,
}

impl<'a> Allowances<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the allowances in force. Wallets carry them to chargers that have not heard of theirs.
    pub fn list_allowance_notifications(self) -> Vec<AllowanceNotification> {
        self.build_notifications(self.office.registry.allowances.keys().filter_map(|&id| self.find_allowance(id)))
    }

    /// Like [`Self::list_allowance_notifications`], for the [`MAX_NOTIFIED_CHARGER_COUNT`] chargers with an allowance
    /// that are nearest to the credit of `member`.
    pub(crate) fn list_nearby_notifications(self, member: &Member) -> Vec<AllowanceNotification> {
        if self.office.registry.allowances.len() <= MAX_NOTIFIED_CHARGER_COUNT {
            return self.list_allowance_notifications();
        }
        let chargers = list_nearby_chargers(self.office.node.get_replica().get_directory(), member);
        self.build_notifications(chargers.filter_map(|id| self.find_allowance(id)).take(MAX_NOTIFIED_CHARGER_COUNT))
    }

    /// Returns `charger` with the record of its allowance, if one is in force.
    fn find_allowance(self, charger: ChargerId) -> Option<(ChargerId, RecordNumber)> {
        let (record, terms) = self.office.registry.allowances.get(&charger)?.get_newest();
        (terms.cap_wh > 0).then_some((charger, record))
    }

    fn build_notifications(
        self,
        allowances: impl Iterator<Item = (ChargerId, RecordNumber)>,
    ) -> Vec<AllowanceNotification> {
        let mut chargers_by_record = BTreeMap::<_, Vec<_>>::new();
        allowances.for_each(|(charger, record)| chargers_by_record.entry(record).or_default().push(charger));
        let build_notification = |(number, chargers): (_, Vec<_>)| {
            Some(AllowanceNotification { record: self.office.read_signed_record(number)?, chargers: chargers.into() })
        };
        chargers_by_record.into_iter().filter_map(build_notification).collect()
    }

    /// Returns the terms with the highest cap that each charger has ever had.
    pub fn list_highest_allowances(self) -> impl Iterator<Item = (ChargerId, AllowanceTerms)> {
        let histories = self.office.registry.allowances.iter();
        histories
            .filter_map(|(&charger, history)| Some((charger, *history.0.values().max_by_key(|terms| terms.cap_wh)?)))
    }

    /// Returns what the cooperative has granted for forgiven advances. It is lost, and occupies no cap.
    pub fn sum_forgiveness_wh(self) -> u64 {
        self.office.registry.members.values().map(|member| member.forgiveness_wh as u64).sum()
    }

    /// Fails unless [`AllowanceIssuer::sign_allowances`] accepts `caps_wh`.
    pub fn check_caps(self, caps_wh: &BTreeMap<ChargerId, u32>) -> Result<(), OfficeError> {
        for (&charger, &cap_wh) in caps_wh {
            let is_known = self.office.node.get_replica().get_directory().get_charger(charger).is_some();
            if !is_known || cap_wh > 0 && !self.office.node.is_active(charger) {
                return Err(OfficeError::UnusableCharger(charger));
            }
            if cap_wh > MAX_AMOUNT_WH {
                return Err(OfficeError::AllowanceTooLarge { charger, cap_wh });
            }
        }
        Ok(())
    }

    /// Returns `cap_wh` for every active charger.
    pub fn assign_equal_caps(self, cap_wh: u32) -> BTreeMap<ChargerId, u32> {
        self.office.list_active_chargers().map(|charger| (charger, cap_wh)).collect()
    }
}

pub struct AllowanceIssuer<'a> {
    office: &'a mut Office,
}

impl<'a> AllowanceIssuer<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Signs even if no known record has set a reserve or a budget, so that it also overrides a lost one.
    pub fn revoke_reserve_and_budget(&mut self, time: i64) -> Result<(), OfficeError> {
        self.office.sign_private(&PrivateRecord::RepaymentPolicy { reserve_percent: 0 }, time)?;
        self.office.sign_private(&PrivateRecord::AllowanceBudget(None), time).map(drop)
    }

    /// Replaces the allowance of each charger in `caps_wh`. A cap of 0 revokes it.
    pub fn sign_allowances(
        &mut self,
        caps_wh: &BTreeMap<ChargerId, u32>,
        driver_limit_wh: u32,
        time: i64,
    ) -> Result<(), OfficeError> {
        Allowances::new(self.office).check_caps(caps_wh)?;
        for caps_wh in Vec::from_iter(caps_wh.clone()).chunks(MAX_CHARGERS_PER_RECORD) {
            self.office.sign_private(
                &PrivateRecord::Allowance(Allowance { driver_limit_wh, caps_wh: caps_wh.into() }),
                time,
            )?;
        }
        Ok(())
    }

    /// Returns the fixed allowance of `charger`, unless `successor` has had one of its own. Under a budget the daily
    /// fitting gives it a cap instead. `successor` is `None` before its enrolment.
    pub fn find_inherited_terms(
        &mut self,
        charger: ChargerId,
        successor: Option<ChargerId>,
    ) -> Result<Option<AllowanceTerms>, OfficeError> {
        let registry = self.office.get_registry()?;
        let has_budget = registry.allowance_budget.is_some_and(|(_, budget)| budget.is_some());
        let has_own = successor.is_some_and(|successor| registry.allowances.contains_key(&successor));
        let terms = registry.allowances.get(&charger).map(|history| history.get_newest().1);
        Ok(terms.filter(|terms| terms.cap_wh > 0 && !has_budget && !has_own))
    }

    /// Returns a row for each charger that has ever had an allowance. A debt beyond its driver's credit counts as lost
    /// at the creditors with the highest indexes.
    pub fn list_allowance_balances(&mut self) -> Result<Vec<AllowanceBalance>, OfficeError> {
        self.office.get_registry()?;
        self.office.catch_up_books()?;
        let (mut rows, mut debtors) = (BTreeMap::new(), BTreeSet::new());
        for (&charger, history) in &self.office.registry.allowances {
            let (advances, (_, newest)) = (self.office.books.states[charger].get_advances(), history.get_newest());
            let citable = history.0.range(advances.get_allowance().map_or(0, |(record, _)| record)..);
            let (AllowanceTerms { cap_wh, driver_limit_wh }, outstanding_wh) = (newest, advances.sum_outstanding_wh());
            let exposure_wh = citable.map(|(_, terms)| terms.cap_wh).fold(outstanding_wh, u32::max);
            let lost_wh = if self.office.node.is_active(charger) { 0 } else { outstanding_wh };
            rows.insert(
                charger,
                AllowanceBalance { charger, cap_wh, exposure_wh, driver_limit_wh, outstanding_wh, lost_wh },
            );
            debtors.extend(advances.list_debts().map(|(driver, _)| driver));
        }
        let late_debts_wh = LateSales::new(self.office).list_late_debts_wh();
        for balance in
            Balances::new(self.office).list_balances()?.into_iter().filter(|balance| debtors.contains(&balance.driver))
        {
            let mut debts = Debts::new(self.office).list_debts(balance.driver);
            let late_wh: i64 = late_debts_wh.iter().filter(|(key, _)| key.0 == balance.driver).map(|(_, wh)| wh).sum();
            let covered_wh =
                balance.debt_wh - late_wh - debts.iter().map(|debt| i64::from(debt.uncovered_wh)).sum::<i64>();
            let mut credit_wh = balance.granted_wh - balance.spent_wh - covered_wh;
            debts.retain(|debt| self.office.node.is_active(debt.charger));
            for debt in debts {
                let payable_wh = credit_wh.clamp(0, debt.collectible_wh.into());
                credit_wh -= payable_wh;
                rows.entry(debt.charger).and_modify(|row| row.lost_wh += debt.uncovered_wh - payable_wh as u32);
            }
        }
        Ok(rows.into_values().collect())
    }
}

pub(crate) fn apply_allowance(
    histories: &mut BTreeMap<ChargerId, AllowanceHistory>,
    record: RecordNumber,
    allowance: &Allowance,
) {
    for &(charger, cap_wh) in &allowance.caps_wh {
        let terms = AllowanceTerms { cap_wh, driver_limit_wh: allowance.driver_limit_wh };
        histories.entry(charger).or_default().0.insert(record, terms);
    }
}
