//! Advances that the cooperative bears. Their sessions stay billed, and the member gets the credit back as a loss.

use std::collections::BTreeMap;

use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::accounting::position_inputs::InputReader;
use crate::{Account, Journal, Positions, Result, Treasury};

/// One booking. It is negative if a close or credit has since repaid what was forgiven.
#[derive(Debug, Deserialize, Serialize, ts_rs::TS)]
pub struct ForgivenDebt {
    pub period: u32,
    pub time: i64,
    pub energy_wh: i64,
    pub value_minor: i64,
}

#[derive(Clone, Copy)]
pub struct ForgivenDebts<'a> {
    treasury: &'a Treasury,
}

impl<'a> ForgivenDebts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the driver's bookings up to `last_period`, oldest first.
    pub(crate) fn list_forgiven_debts(self, driver: Option<DriverId>, last_period: u32) -> Result<Vec<ForgivenDebt>> {
        self.treasury.query_rows(
            "SELECT * FROM forgiven_debts WHERE driver = ? AND period <= ? ORDER BY id",
            (driver, last_period),
        )
    }

    /// Returns the part of the driver's forgiven advances that grants have made good up to `last_period`.
    pub(crate) fn sum_forgiveness_grants_wh(self, driver: Option<DriverId>, last_period: u32) -> Result<i64> {
        let sql = "SELECT coalesce(sum(amount_wh), 0)
                          - (SELECT coalesce(sum(change_wh), 0) FROM excess_forgiveness WHERE driver = ?1 AND period <= ?2)
                   FROM grants WHERE driver = ?1 AND kind = 'forgiveness' AND period <= ?2";
        self.treasury.query_row(sql, (driver, last_period))
    }

    /// Stores the part of each driver's grants and write-offs that no longer counts as forgiven.
    pub(crate) fn store_excess_forgiveness(self, excess_wh: &BTreeMap<DriverId, i64>) -> Result<()> {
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
        let reader = InputReader::new(self.treasury)?;
        for (driver, change_wh) in self.treasury.query_rows::<(DriverId, i64)>(sql, [])? {
            let (supply, usage) = (reader.read_supply(driver)?, reader.read_usage(driver)?);
            let sql = "SELECT coalesce(sum(energy_wh), 0), coalesce(sum(value_minor), 0) FROM forgiven_debts
                       WHERE driver = ? AND period = ?";
            let (booked_wh, booked_minor): (i64, i64) = self.treasury.query_row(sql, (driver, reader.period))?;
            // What the open period forgives undoes the newest spending.
            let used_wh = usage.delivered_wh - usage.forgiven_wh;
            let value_minor = reader.value_used_energy(driver, &supply.lots, used_wh + booked_wh)?
                - reader.value_used_energy(driver, &supply.lots, used_wh - change_wh)?
                - booked_minor;
            let entry = Journal::new(self.treasury).begin_entry("debt forgiven", time).with_driver(driver)?;
            entry.with_energy(change_wh.abs()).post(Account::Losses, Account::PrepaidCredit, value_minor)?;
            let row = (driver, reader.period, time, change_wh, value_minor);
            self.treasury.execute("INSERT INTO forgiven_debts VALUES (NULL, ?, ?, ?, ?, ?)", row)?;
            Positions::new(self.treasury).mark_driver(driver)?;
        }
        Ok(())
    }
}
