//! Advances that the cooperative bears. Their sessions stay billed, and the member gets the credit back as a loss.

use std::collections::BTreeMap;

use cowbridge_balance::{Lot, Lots};
use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::accounting::credit::DriverCredit;
use crate::accounting::surplus::take_matching_lots;
use crate::{Account, Credits, Journal, Prices, Result, Treasury};

/// One booking. It is negative if a close or credit has since repaid what was forgiven.
#[derive(Debug, Deserialize, Serialize, ts_rs::TS)]
pub struct ForgivenDebt {
    pub period: u32,
    pub time: i64,
    pub energy_wh: i64,
    pub value_minor: i64,
}

#[derive(Clone, Copy)]
pub(crate) struct ForgivenDebts<'a> {
    treasury: &'a Treasury,
}

impl<'a> ForgivenDebts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the driver's bookings up to `last_period`, oldest first.
    pub fn list_forgiven_debts(self, driver: Option<DriverId>, last_period: u32) -> Result<Vec<ForgivenDebt>> {
        self.treasury.query_rows(
            "SELECT * FROM forgiven_debts WHERE driver = ? AND period <= ? ORDER BY id",
            (driver, last_period),
        )
    }

    /// Returns the part of the driver's forgiven advances that grants have made good up to `last_period`.
    pub fn sum_forgiveness_grants_wh(self, driver: Option<DriverId>, last_period: u32) -> Result<i64> {
        let sql = "SELECT coalesce(sum(amount_wh), 0)
                          - (SELECT coalesce(sum(change_wh), 0) FROM excess_forgiveness WHERE driver = ?1 AND period <= ?2)
                   FROM grants WHERE driver = ?1 AND kind = 'forgiveness' AND period <= ?2";
        self.treasury.query_row(sql, (driver, last_period))
    }

    /// Adds to `excess_wh` what disputes have returned too, as far as it has not lapsed and its forgiveness is booked.
    pub fn add_disputed_forgiveness(self, excess_wh: &mut BTreeMap<DriverId, i64>) -> Result<()> {
        let sql = "SELECT driver, energy_wh - (SELECT coalesce(sum(lapsed_wh), 0) FROM disputes WHERE driver = balances.driver),
                          forgiven_wh + (SELECT coalesce(sum(amount_wh), 0) FROM grants
                                         WHERE driver = balances.driver AND kind = 'forgiveness')
                   FROM disputed_forgiveness JOIN balances USING (driver)";
        for (driver, disputed_wh, forgiven_wh) in self.treasury.query_rows::<(DriverId, i64, i64)>(sql, [])? {
            let total_wh = excess_wh.entry(driver).or_default();
            *total_wh += disputed_wh.min(forgiven_wh - *total_wh).max(0);
        }
        Ok(())
    }

    /// Stores the part of each driver's grants and write-offs that no longer counts as forgiven.
    pub fn store_excess_forgiveness(self, excess_wh: &BTreeMap<DriverId, i64>) -> Result<()> {
        let (sql, mut changes_wh) = ("SELECT driver, change_wh FROM excess_forgiveness", excess_wh.clone());
        for (driver, stored_wh) in self.treasury.query_rows::<(DriverId, i64)>(sql, [])? {
            *changes_wh.entry(driver).or_default() -= stored_wh;
        }
        let sql = "INSERT INTO excess_forgiveness SELECT ?1, period, ?2 FROM open_period WHERE ?2 != 0";
        changes_wh.into_iter().try_for_each(|change| self.treasury.execute(sql, change).map(drop))
    }

    /// Makes the money follow the advances that the balances show as forgiven, and those that grants have made good.
    pub fn book_forgiven_debts(self, time: i64) -> Result<()> {
        let sql = "SELECT driver, sum(energy_wh) AS change_wh
                   FROM (SELECT driver, forgiven_wh AS energy_wh FROM balances WHERE forgiven_wh != 0
                         UNION ALL SELECT driver, amount_wh FROM grants WHERE kind = 'forgiveness'
                         UNION ALL SELECT driver, -change_wh FROM excess_forgiveness
                         UNION ALL SELECT driver, -energy_wh FROM forgiven_debts)
                   GROUP BY driver HAVING change_wh != 0";
        for (driver, change_wh) in self.treasury.query_rows::<(DriverId, i64)>(sql, [])? {
            let mut credit = Credits::new(self.treasury).load_credit(driver)?;
            let (value_minor, overdraft_minor) = if change_wh > 0 {
                self.return_spent_credit(driver, &mut credit, change_wh)?
            } else {
                self.withdraw_credit(driver, &mut credit, -change_wh, time)?
            };
            let entry = Journal::new(self.treasury).begin_entry("debt forgiven", time).with_driver(driver)?;
            entry.post(Account::Losses, Account::Overdrafts, overdraft_minor)?;
            entry.with_energy(change_wh.abs()).post(
                Account::Losses,
                Account::PrepaidCredit,
                value_minor - overdraft_minor,
            )?;
            self.treasury.execute(
                "INSERT INTO forgiven_debts SELECT NULL, ?, period, ?, ?, ? FROM open_period",
                (driver, time, change_wh, value_minor),
            )?;
            Credits::new(self.treasury).store_credit(driver, credit, time)?;
        }
        Ok(())
    }

    /// Undoes the last `energy_wh` of spending, so that the member is left with the credit that they would have without
    /// it. Returns its value, and the part of that which was overdrawn.
    fn return_spent_credit(self, driver: DriverId, credit: &mut DriverCredit, energy_wh: i64) -> Result<(i64, i64)> {
        // Schema version 2 has `removed_wh` alone.
        credit.lost_wh = credit.lost_wh.max(-credit.removed_wh);
        let lost_wh = energy_wh.min(credit.lost_wh);
        (credit.lost_wh, credit.removed_wh) = (credit.lost_wh - lost_wh, credit.removed_wh + lost_wh);
        let overdrawn = credit.overdraft.take_newest(energy_wh - lost_wh);
        let rest_wh = energy_wh - lost_wh - overdrawn.sum_energy_wh();
        let undelivered_wh = credit.sum_undelivered_wh().max(0);
        let returned = self.list_newest_lots(driver, undelivered_wh + rest_wh)?.take_oldest(rest_wh);
        let value_minor = returned.sum_value_minor() + overdrawn.sum_value_minor();
        let overdrawn_minor = overdrawn.sum_value_minor();
        credit.forgiven.prepend(overdrawn);
        credit.forgiven.prepend(returned.clone());
        credit.lots.prepend(returned);
        Ok((value_minor, overdrawn_minor))
    }

    /// Takes back `energy_wh` of the lots that forgiveness has given, first those that a close has returned too.
    /// Returns the negated value, and the part of that which is overdrawn.
    fn withdraw_credit(
        self,
        driver: DriverId,
        credit: &mut DriverCredit,
        energy_wh: i64,
        time: i64,
    ) -> Result<(i64, i64)> {
        let mut expected = self.list_newest_lots(driver, credit.sum_undelivered_wh() - energy_wh)?;
        let mut unexpected = credit.written_off.clone();
        unexpected.append(credit.lots.0.iter().copied());
        take_matching_lots(&mut unexpected, &mut expected.clone());
        let mut given = take_matching_lots(&mut credit.forgiven, &mut unexpected);
        let mut requested = given.take_oldest(energy_wh);
        credit.forgiven.prepend(given);
        requested.append(credit.forgiven.take_oldest(energy_wh - requested.sum_energy_wh()).0);
        let matched = take_matching_lots(&mut credit.lots, &mut requested);
        // Closes return their lots to the front, in any order.
        let sorted = take_matching_lots(&mut credit.lots, &mut expected);
        credit.lots.append(sorted.0);
        let tariff = Prices::new(self.treasury).load_tariffs()?.get_at(time);
        let (spent, overdrawn_minor) = credit.spend(energy_wh - matched.sum_energy_wh(), tariff);
        Ok((-matched.sum_value_minor() - spent.sum_value_minor(), -overdrawn_minor))
    }

    /// Returns the last `energy_wh` of the driver's opening balance and top-ups, spent or not.
    fn list_newest_lots(self, driver: DriverId, energy_wh: i64) -> Result<Lots> {
        let sql = "WITH own AS MATERIALIZED (
                       SELECT * FROM payments
                       WHERE member_id = (SELECT member_id FROM members WHERE driver = ?1) OR driver = ?1)
                   SELECT grants.amount_wh, coalesce(value_minor, unmatched_minor, 0), own.kind IS 'make_good'
                   FROM grants LEFT JOIN own USING (record) WHERE grants.driver = ?1 AND grants.kind = 'top-up'
                   ORDER BY record";
        let rows = self.treasury.query_rows(sql, [driver])?.into_iter();
        let mut lots =
            Lots(rows.map(|(energy_wh, value_minor, is_gift)| Lot::new(energy_wh, value_minor, is_gift)).collect());
        // An opening balance has no payment.
        let opening_price = Prices::new(self.treasury).load_tariffs()?.get_by_id(1).price_minor_per_kwh;
        lots.prepend(Lots(vec![Lot::from_price((energy_wh - lots.sum_energy_wh()).max(0), opening_price)]));
        lots.0.retain(|lot| lot.energy_wh > 0);
        Ok(lots.take_newest(energy_wh))
    }
}
