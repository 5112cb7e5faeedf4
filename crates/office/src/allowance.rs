//! Rescue allowances: caps of the cooperative's own, and what is outstanding under them.

use std::collections::{BTreeMap, HashMap};

use cowbridge_protocol::{Allowance, AllowanceSlip, ChargerId, DriverId, MAX_AMOUNT_WH, PrivateRecord, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::{Office, OfficeError};

/// Debts take a week to clear, so a lower limit refuses honest drivers. See `journal/rescue-allowance.md`.
pub const DEFAULT_DRIVER_LIMIT_WH: u32 = 150_000;
/// Keeps each record near 200 bytes, because a wallet hands one over before each purchase.
const MAX_CHARGERS_PER_RECORD: usize = 64;

/// One charger's allowance according to the final ledger.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct AllowanceBalance {
    pub charger: ChargerId,
    /// The newest allowance that names the charger.
    #[serde(skip)]
    pub record: RecordNumber,
    pub cap_wh: u32,
    /// The highest cap ever signed. A lower one binds the charger only once it has arrived and been cited.
    pub highest_cap_wh: u32,
    pub driver_limit_wh: u32,
    /// Advanced and not repaid, `lost_wh` included.
    pub outstanding_wh: u32,
    /// Owed to a stopped log, by a closed account, or beyond all the credit that the driver has left.
    pub lost_wh: u32,
}

impl Office {
    /// Replaces the allowance of each charger in `caps_wh`. A cap of 0 revokes it.
    pub fn sign_allowances(
        &mut self,
        caps_wh: &BTreeMap<ChargerId, u32>,
        driver_limit_wh: u32,
        time: i64,
    ) -> Result<(), OfficeError> {
        for (&charger, &cap_wh) in caps_wh {
            let is_known = self.node.get_replica().get_directory().get_charger(charger).is_some();
            if !is_known || cap_wh > 0 && !self.node.is_in_good_standing(charger) {
                return Err(OfficeError::UnusableCharger(charger));
            }
            if cap_wh > MAX_AMOUNT_WH {
                return Err(OfficeError::AllowanceTooLarge { charger, cap_wh });
            }
        }
        for caps_wh in Vec::from_iter(caps_wh.clone()).chunks(MAX_CHARGERS_PER_RECORD) {
            self.sign_private(&PrivateRecord::Allowance(Allowance { driver_limit_wh, caps_wh: caps_wh.into() }), time)?;
        }
        Ok(())
    }

    /// Returns the allowances in force. Wallets carry them to chargers that have not heard of theirs.
    pub fn list_allowance_slips(&self) -> Vec<AllowanceSlip> {
        let mut chargers_by_record = BTreeMap::<_, Vec<_>>::new();
        for row in self.registry.allowances.values().filter(|row| row.cap_wh > 0) {
            chargers_by_record.entry(row.record).or_default().push(row.charger);
        }
        let build_slip = |(number, chargers): (_, Vec<_>)| {
            Some(AllowanceSlip { record: self.read_signed_record(number)?, chargers: chargers.into() })
        };
        chargers_by_record.into_iter().filter_map(build_slip).collect()
    }

    /// Returns `cap_wh` for every charger in good standing. Caps in proportion to traffic serve less for the same
    /// total: see `journal/rescue-allowance.md`.
    pub fn assign_equal_caps(&self, cap_wh: u32) -> BTreeMap<ChargerId, u32> {
        let chargers = 0..self.node.get_replica().get_directory().count_logs() as ChargerId;
        chargers.filter(|&charger| self.node.is_in_good_standing(charger)).map(|charger| (charger, cap_wh)).collect()
    }

    /// Returns a row for each charger that has ever had an allowance. A debt beyond its driver's credit counts as lost
    /// at the creditors with the highest indexes.
    pub fn list_allowance_balances(&mut self) -> Result<Vec<AllowanceBalance>, OfficeError> {
        let balances = self.list_balances()?;
        let mut credit_wh: HashMap<DriverId, i64> =
            balances.iter().map(|balance| (balance.driver, balance.escrow_wh + balance.in_transit_wh)).collect();
        let mut rows = Vec::from_iter(self.registry.allowances.values().copied());
        for row in &mut rows {
            for (driver, debt_wh) in self.books.states[row.charger as usize].get_advances().list_debts() {
                let credit_wh = credit_wh.entry(driver).or_default();
                let collectible_wh = if self.node.is_in_good_standing(row.charger) { debt_wh } else { 0 };
                let covered_wh = (*credit_wh).clamp(0, collectible_wh.into()) as u32;
                *credit_wh -= i64::from(covered_wh);
                row.outstanding_wh += debt_wh;
                row.lost_wh += debt_wh - covered_wh;
            }
        }
        Ok(rows)
    }
}

/// Folds a signed allowance into the registry's rows, whose outstanding and lost amounts stay 0.
pub(crate) fn apply_allowance(
    rows: &mut BTreeMap<ChargerId, AllowanceBalance>,
    record: RecordNumber,
    allowance: &Allowance,
) {
    for &(charger, cap_wh) in &allowance.caps_wh {
        let row = rows.entry(charger).or_default();
        row.highest_cap_wh = row.highest_cap_wh.max(cap_wh);
        if row.record <= record {
            *row = AllowanceBalance { charger, record, cap_wh, driver_limit_wh: allowance.driver_limit_wh, ..*row };
        }
    }
}
