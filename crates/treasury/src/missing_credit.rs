//! Credit whose record has not come back after a restore. The running totals of later grants prove it, and drivers can
//! spend it, but nothing says which payment it was for.

use cowbridge_office::Office;
use cowbridge_protocol::DriverId;

use crate::{Account, Correction, Grant, Result, Treasury};

impl Treasury {
    /// If a record comes back after its credit was made good, the make-good is reversed.
    pub(crate) fn store_missing_credit(&self, office: &Office, time: i64) -> Result<()> {
        self.execute("UPDATE missing_credit SET missing_wh = 0", [])?;
        for (driver, member) in office.get_registry()?.list_members() {
            if let missing_wh @ 1.. = member.sum_missing_wh() {
                let sql = "INSERT INTO missing_credit VALUES (?1, ?2, 0) ON CONFLICT DO UPDATE SET missing_wh = ?2";
                self.execute(sql, (driver, missing_wh))?;
            }
        }
        let sql = "SELECT driver, made_good_wh - missing_wh FROM missing_credit WHERE made_good_wh > missing_wh";
        for (driver, energy_wh) in self.query_rows(sql, [])? {
            self.remove_credit(driver, energy_wh, "make-good reversed", Account::MakeGoods, time)?;
        }
        self.execute_batch(
            "DELETE FROM missing_credit WHERE missing_wh = 0;
             UPDATE missing_credit SET made_good_wh = min(made_good_wh, missing_wh)",
        )
    }

    /// Counts the top-ups without a payment, and one for each driver with missing credit that is not booked.
    pub(crate) fn count_unmatched_grants(&self) -> Result<u32> {
        self.query_row(
            "SELECT (SELECT count(*) FROM grants WHERE unmatched_minor IS NOT NULL)
                  + (SELECT count(*) FROM missing_credit WHERE missing_wh > made_good_wh)",
            [],
        )
    }

    /// Returns the cost.
    pub(crate) fn make_good_missing_credit(&self, time: i64) -> Result<i64> {
        let sql = "SELECT driver, missing_wh - made_good_wh FROM missing_credit WHERE missing_wh > made_good_wh";
        let mut cost_minor = 0;
        for (driver, energy_wh) in self.query_rows::<(DriverId, i64)>(sql, [])? {
            let correction =
                Correction { reference: format!("LOST-{driver}-{time}"), reason: "its record never came back".into() };
            // No record has this number.
            let grant = Grant {
                record: i64::MAX as u64,
                driver,
                amount_wh: energy_wh,
                reference_hash: None,
                unmatched_minor: None,
            };
            let payment = self.insert_make_good(&self.get_owner(driver)?, energy_wh, &correction, time)?;
            self.match_grant(&grant, &payment, time)?;
            cost_minor += payment.value_minor;
        }
        self.execute("UPDATE missing_credit SET made_good_wh = missing_wh", []).map(|_| cost_minor)
    }
}
