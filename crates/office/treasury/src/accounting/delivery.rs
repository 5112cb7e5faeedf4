//! What the office needs to credit a payment with no request from the phone.

use cowbridge_protocol::{ChargerId, DriverId};

use crate::{DAY_S, Periods, Result, SharedBalances, Treasury};

/// A phone that is online collects first, with a split that also reflects its planned trips.
pub const COLLECTION_TIMEOUT_S: i64 = DAY_S;
/// About three months of an average driver.
const MAX_VISIT_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub struct Deliveries<'a> {
    treasury: &'a Treasury,
}

impl<'a> Deliveries<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the active drivers with an uncollected payment or a share that has waited since `record_time`.
    pub fn list_waiting_drivers(self, record_time: i64, time: i64) -> Result<Vec<DriverId>> {
        let mut drivers = SharedBalances::new(self.treasury).list_waiting_drivers(record_time, time)?;
        drivers.extend(self.treasury.query_rows::<DriverId>(
            "SELECT balances.driver
             FROM uncollected_payments AS payment LEFT JOIN members USING (member_id)
             CROSS JOIN balances ON balances.driver = coalesce(members.driver, payment.driver)
             WHERE block_time IS NULL
             AND NOT (kind = 'bank' AND EXISTS (SELECT 1 FROM phones WHERE member_id = payment.member_id))
             GROUP BY balances.driver HAVING min(record_time) <= ?",
            [record_time],
        )?);
        drivers.sort();
        drivers.dedup();
        Ok(drivers)
    }

    /// Returns the driver's latest final sessions as (time, charger, paid Wh), oldest first.
    pub fn list_recent_visits(self, driver: DriverId) -> Result<Vec<(i64, ChargerId, u32)>> {
        let (mut visits, sql) =
            (Vec::new(), "SELECT start_time, charger, paid_wh FROM sessions WHERE period = ? AND driver = ?");
        for period in (1..=Periods::new(self.treasury).resolve_period(None)?).rev() {
            if visits.len() < MAX_VISIT_COUNT {
                visits.extend(self.treasury.query_rows::<(i64, ChargerId, u32)>(sql, (period, driver))?);
            }
        }
        visits.sort();
        Ok(visits.split_off(visits.len().saturating_sub(MAX_VISIT_COUNT)))
    }

    pub fn store_requested_parts(self, driver: DriverId, parts_wh: &[(ChargerId, u32)]) -> Result<()> {
        self.treasury
            .execute("REPLACE INTO requested_parts VALUES (?, ?)", (driver, serde_json::to_string(parts_wh)?))
            .map(drop)
    }

    /// Replaces the driver's needs, each as (charger, Wh, expiry time).
    pub fn store_trip_needs(self, driver: DriverId, needs: &[(ChargerId, u32, i64)]) -> Result<()> {
        self.treasury
            .execute("REPLACE INTO trip_needs VALUES (?, ?)", (driver, serde_json::to_string(needs)?))
            .map(drop)
    }

    pub fn list_trip_needs(self, driver: DriverId) -> Result<Vec<(ChargerId, u32, i64)>> {
        let json: Option<String> = self.treasury.find_row("SELECT needs FROM trip_needs WHERE driver = ?", [driver])?;
        Ok(serde_json::from_str(json.as_deref().unwrap_or("[]"))?)
    }

    /// Returns the split of the wallet's last request, which may be none.
    pub fn list_requested_parts(self, driver: DriverId) -> Result<Vec<(ChargerId, u32)>> {
        let json: Option<String> =
            self.treasury.find_row("SELECT parts_wh FROM requested_parts WHERE driver = ?", [driver])?;
        Ok(serde_json::from_str(json.as_deref().unwrap_or("[]"))?)
    }
}
