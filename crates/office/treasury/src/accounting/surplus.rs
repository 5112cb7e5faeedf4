//! Credit that a member has got twice. A signed grant stays spendable, so they owe its value, as after a chargeback.

use std::collections::BTreeMap;

use cowbridge_balance::{Lot, scale_rounded};
use cowbridge_protocol::DriverId;

use crate::accounting::payouts::Repayment;
use crate::{Account, Credits, Journal, Members, Prices, Result, Treasury};

const REVERSAL_KIND: &str = "surplus reversed";

#[derive(Clone, Copy)]
pub struct SurplusCredit<'a> {
    treasury: &'a Treasury,
}

impl<'a> SurplusCredit<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Books the changes that make each driver's surplus equal `surplus_wh`. It falls if a close or a transfer arrives.
    pub fn book_surplus_credit(self, mut surplus_wh: BTreeMap<DriverId, i64>, time: i64) -> Result<()> {
        let rows = self.treasury.query_rows::<(DriverId, i64, i64)>("SELECT * FROM surplus_credit", [])?;
        let booked =
            BTreeMap::from_iter(rows.into_iter().map(|(driver, energy_wh, minor)| (driver, (energy_wh, minor))));
        booked.keys().for_each(|&driver| _ = surplus_wh.entry(driver).or_default());
        for (driver, energy_wh) in surplus_wh {
            let (booked_wh, booked_minor) = booked.get(&driver).copied().unwrap_or_default();
            let value_minor = match energy_wh - booked_wh {
                0 => continue,
                added_wh @ 1.. => booked_minor + self.charge_surplus(driver, added_wh, time)?,
                change_wh => {
                    let value_minor = scale_rounded(booked_minor, energy_wh, booked_wh);
                    self.reverse_surplus(driver, -change_wh, booked_minor - value_minor, time)?;
                    value_minor
                }
            };
            self.treasury.execute("REPLACE INTO surplus_credit VALUES (?, ?, ?)", (driver, energy_wh, value_minor))?;
        }
        Ok(())
    }

    /// Returns the value.
    fn charge_surplus(self, driver: DriverId, energy_wh: i64, time: i64) -> Result<i64> {
        let value_minor = Prices::new(self.treasury).load_tariffs()?.get_at(time).compute_value_minor(energy_wh);
        let entry = Journal::new(self.treasury).begin_entry("surplus credit", time).with_driver(driver)?;
        entry.with_energy(energy_wh).post(Account::Chargebacks, Account::PrepaidCredit, value_minor)?;
        Credits::new(self.treasury).change_credit(driver, time, |credit| {
            credit.lots.append([Lot::new(energy_wh, value_minor, false)]);
            credit.chargeback_minor += value_minor;
            value_minor
        })
    }

    /// What the member has already repaid of `value_minor` is refunded.
    fn reverse_surplus(self, driver: DriverId, energy_wh: i64, value_minor: i64, time: i64) -> Result<()> {
        Credits::new(self.treasury).remove_credit(driver, energy_wh, REVERSAL_KIND, Account::Losses, time)?;
        let owed_minor = Credits::new(self.treasury).change_credit(driver, time, |credit| {
            let owed_minor = credit.chargeback_minor.clamp(0, value_minor);
            credit.chargeback_minor -= owed_minor;
            owed_minor
        })?;
        let entry = Journal::new(self.treasury).begin_entry(REVERSAL_KIND, time).with_driver(driver)?;
        entry.post(Account::Losses, Account::Chargebacks, owed_minor)?;
        entry.post(Account::Losses, Account::RefundsOwed, value_minor - owed_minor)?;
        Repayment::for_surplus(Members::new(self.treasury).get_owner(driver)?.format_key())
            .add_amount(self.treasury, value_minor - owed_minor)
    }
}
