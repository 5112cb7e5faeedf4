//! Credit that a member has got twice. A signed grant stays spendable, so they owe its value, as after a chargeback.

use std::collections::BTreeMap;

use cowbridge_balance::{Lot, Lots};
use cowbridge_protocol::DriverId;

use crate::accounting::payouts::Repayment;
use crate::{Account, Credits, ForgivenDebts, Journal, Members, Prices, Result, Treasury};

pub(crate) const REVERSAL_KIND: &str = "surplus reversed";

#[derive(Clone, Copy)]
pub struct SurplusCredit<'a> {
    treasury: &'a Treasury,
}

impl<'a> SurplusCredit<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Books the changes that make each driver's surplus equal `surplus_wh`. It falls if a close or a transfer arrives.
    ///
    /// `excess_forgiveness_wh` adds to it, and so do forgiven advances that disputes have returned too. That energy stays
    /// with the driver, so its forgiveness is withdrawn instead.
    pub fn book_surplus_credit(
        self,
        mut surplus_wh: BTreeMap<DriverId, i64>,
        mut excess_forgiveness_wh: BTreeMap<DriverId, i64>,
        time: i64,
    ) -> Result<()> {
        ForgivenDebts::new(self.treasury).add_disputed_forgiveness(&mut excess_forgiveness_wh)?;
        ForgivenDebts::new(self.treasury).store_excess_forgiveness(&excess_forgiveness_wh)?;
        for (driver, excess_wh) in excess_forgiveness_wh {
            *surplus_wh.entry(driver).or_default() += excess_wh;
        }
        let rows = self.treasury.query_rows::<(DriverId, String)>("SELECT * FROM surplus_credit", [])?;
        let mut booked = BTreeMap::<DriverId, Lots>::new();
        for (driver, json) in rows {
            booked.insert(driver, serde_json::from_str(&json)?);
            surplus_wh.entry(driver).or_default();
        }
        for (driver, energy_wh) in surplus_wh {
            let mut lots = booked.remove(&driver).unwrap_or_default();
            match energy_wh - lots.sum_energy_wh() {
                0 => continue,
                added_wh @ 1.. => lots.append([self.charge_surplus(driver, added_wh, time)?]),
                change_wh => self.reverse_surplus(driver, &lots.take_newest(-change_wh), time)?,
            }
            self.treasury
                .execute("REPLACE INTO surplus_credit VALUES (?, ?)", (driver, serde_json::to_string(&lots)?))?;
        }
        Ok(())
    }

    /// Completes a call of [`Self::book_surplus_credit`] that no booking of sessions follows.
    pub fn book_changed_forgiveness(self, time: i64) -> Result<()> {
        ForgivenDebts::new(self.treasury).book_forgiven_debts(time)?;
        Credits::new(self.treasury).book_write_offs(time)
    }

    fn charge_surplus(self, driver: DriverId, energy_wh: i64, time: i64) -> Result<Lot> {
        let value_minor = Prices::new(self.treasury).load_tariffs()?.get_at(time).compute_value_minor(energy_wh);
        let entry = Journal::new(self.treasury).begin_entry("surplus credit", time).with_driver(driver)?;
        entry.with_energy(energy_wh).post(Account::Chargebacks, Account::PrepaidCredit, value_minor)?;
        let lot = Lot::new(energy_wh, value_minor, false);
        Credits::new(self.treasury).change_credit(driver, time, |credit| {
            credit.lots.append([lot]);
            credit.chargeback_minor += value_minor;
            lot
        })
    }

    /// Removes `surplus` from the driver's lots of the same price, so that their other credit keeps its value. Only the
    /// part that is spent comes from the oldest lots.
    fn remove_surplus(self, driver: DriverId, surplus: &Lots, time: i64) -> Result<()> {
        let mut missing = surplus.clone();
        let (unspent, written_off) = Credits::new(self.treasury).change_credit(driver, time, |credit| {
            (
                take_matching_lots(&mut credit.lots, &mut missing),
                take_matching_lots(&mut credit.written_off, &mut missing),
            )
        })?;
        let entry = Journal::new(self.treasury).begin_entry(REVERSAL_KIND, time).with_driver(driver)?;
        for (lots, account) in [(unspent, Account::PrepaidCredit), (written_off, Account::WrittenOffCredit)] {
            entry.clone().with_energy(lots.sum_energy_wh()).post(account, Account::Losses, lots.sum_value_minor())?;
        }
        Credits::new(self.treasury).remove_credit(driver, missing.sum_energy_wh(), REVERSAL_KIND, Account::Losses, time)
    }

    /// What the member has already repaid of the value of `surplus` is refunded, but not a debt that was written off.
    fn reverse_surplus(self, driver: DriverId, surplus: &Lots, time: i64) -> Result<()> {
        self.remove_surplus(driver, surplus, time)?;
        let value_minor = surplus.sum_value_minor();
        let owed_minor = Credits::new(self.treasury).change_credit(driver, time, |credit| {
            let owed_minor = credit.chargeback_minor.clamp(0, value_minor);
            credit.chargeback_minor -= owed_minor;
            owed_minor
        })?;
        let entry = Journal::new(self.treasury).begin_entry(REVERSAL_KIND, time).with_driver(driver)?;
        let owner = Members::new(self.treasury).get_owner(driver)?.format_key();
        let lost_minor = Credits::new(self.treasury).sum_lost_chargebacks_minor(&owner)?;
        let recovered_minor = lost_minor.clamp(0, value_minor - owed_minor);
        entry.post(Account::Chargebacks, Account::Losses, recovered_minor)?;
        entry.post(Account::Losses, Account::Chargebacks, owed_minor + recovered_minor)?;
        entry.post(Account::Losses, Account::RefundsOwed, value_minor - owed_minor - recovered_minor)?;
        Repayment::for_surplus(owner).add_amount(self.treasury, value_minor - owed_minor - recovered_minor)
    }
}

/// Removes from both `lots` and `requested` the energy that they hold at the same price, and returns that of `lots`,
/// in the order of `requested`. A gift matches only a gift.
pub(crate) fn take_matching_lots(lots: &mut Lots, requested: &mut Lots) -> Lots {
    let mut taken = Lots::default();
    for request in &mut requested.0 {
        for lot in lots.0.iter_mut().rev() {
            if let energy_wh @ 1.. = lot.energy_wh.min(request.energy_wh)
                && lot.is_gift == request.is_gift
                && Lots(vec![*lot, *request]).has_one_price()
            {
                request.split_off(energy_wh);
                taken.append([lot.split_off(energy_wh)]);
            }
        }
    }
    [lots, requested].into_iter().for_each(|lots| lots.0.retain(|lot| lot.energy_wh > 0));
    taken
}
