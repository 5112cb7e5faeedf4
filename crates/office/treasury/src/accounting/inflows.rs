//! The one list of the credit that a driver has bought or been given: top-ups, make-goods and vouchers.
//!
//! Grants are in the order of their records. A voucher follows the grants that were signed up to the minute of its
//! redemption, and those that its log had cited, whichever of them reaches the office first.

use std::collections::{BTreeMap, HashMap};

use cowbridge_office::{IssuedGrant, Office, RedemptionEntry, Vouchers};
use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{ChargerId, DriverId, VoucherHash};
use serde::Deserialize;
use serde_bytes::ByteBuf;

use crate::{Result, Treasury};

#[derive(Deserialize)]
pub(crate) struct Inflow {
    pub energy_wh: i64,
    pub value_minor: i64,
    pub is_make_good: bool,
    /// The part of a make-good that returns the member's own credit.
    pub returned_wh: i64,
    /// That of its grant. A voucher follows this record, or has -1.
    pub record: i64,
}

#[derive(Clone, Copy)]
pub(crate) struct Inflows<'a> {
    treasury: &'a Treasury,
}

impl<'a> Inflows<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns them in the order in which sessions spend them.
    pub fn list_inflows(self, driver: DriverId) -> Result<Vec<Inflow>> {
        let sql = "SELECT energy_wh, value_minor, kind IS 'make_good' AS is_make_good, record,
                          iif(kind IS NOT 'make_good', 0, coalesce(
                              (SELECT inflows.energy_wh FROM disputes WHERE driver = ?1 AND payment = inflows.payment),
                              (SELECT sum(given.energy_wh) FROM doubt_make_goods AS given WHERE payment = inflows.payment),
                              0)) AS returned_wh
                   FROM inflows WHERE driver = ?1 ORDER BY record, end_time, undated_id, charger, sequence, hash";
        self.treasury.query_rows(sql, [driver])
    }

    /// Moves the driver's vouchers behind a new `grant`, unless they were redeemed before it.
    pub fn order_grant(self, driver: DriverId, grant: &IssuedGrant) -> Result<()> {
        let sql =
            "UPDATE voucher_redemptions SET last_grant = ?2 WHERE driver = ?1 AND last_grant < ?2 AND end_time > ?3";
        self.treasury.execute(sql, (driver, grant.record, grant.time.unwrap_or(0))).map(drop)
    }

    /// Places the redemptions whose entries have not been read yet, which includes those that release 0.5.0 has booked.
    pub fn order_redemptions(self, office: &Office) -> Result<()> {
        let sql = "SELECT charger, hash, driver FROM voucher_redemptions WHERE end_time IS NULL";
        let mut logs = BTreeMap::<ChargerId, HashMap<VoucherHash, DriverId>>::new();
        for (charger, hash, driver) in self.treasury.query_rows::<(_, ByteBuf, _)>(sql, [])? {
            logs.entry(charger).or_default().insert(decode(&hash)?, driver);
        }
        for (log, drivers) in logs {
            let hashes = Vec::from_iter(drivers.keys().copied());
            for RedemptionEntry { hash, sequence, end_time } in Vouchers::new(office).locate_redemptions(log, &hashes) {
                let grants = &office.get_member(drivers[&hash])?.grants;
                let last_grant =
                    grants.iter().rfind(|grant| grant.time.unwrap_or(0) < end_time).map(|grant| grant.record);
                let sql = "UPDATE voucher_redemptions SET (sequence, end_time, last_grant) = (?, ?, coalesce(?, -1))
                           WHERE hash = ?";
                self.treasury.execute(sql, (sequence, end_time, last_grant, hash.0))?;
            }
        }
        Ok(())
    }
}
