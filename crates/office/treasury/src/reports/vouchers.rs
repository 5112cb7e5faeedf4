//! The stock of vouchers, and what their sellers owe.

use cowbridge_protocol::RecordNumber;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::{Result, Treasury, VoucherError};

#[derive(Clone, Copy, Debug, Deserialize, Eq, IntoStaticStr, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "lowercase")]
pub enum VoucherState {
    Unsold,
    Sold,
    Redeemed,
    Blocked,
    #[strum(serialize = "sold and blocked")]
    SoldAndBlocked,
    Refunded,
    /// Blocked and redeemed, and not known to be sold. It needs the treasurer's decision.
    #[strum(serialize = "in doubt")]
    InDoubt,
    #[strum(serialize = "written off")]
    WrittenOff,
}

impl VoucherState {
    pub fn get_name(self) -> &'static str {
        self.into()
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct VoucherRow {
    pub batch: String,
    pub number: u16,
    pub state: VoucherState,
    /// The name of the charger at which it is valid, and the page that makes it so.
    pub charger: String,
    pub record: RecordNumber,
    pub amount_wh: i64,
    pub value_minor: i64,
    /// A member ID, or `#` and the number of a guest.
    pub redeemer: Option<String>,
    pub is_reported_sold: bool,
    pub is_refunded: bool,
}

/// The counts add up to `voucher_count`.
#[derive(Debug, Deserialize, Serialize)]
pub struct BatchRow {
    pub batch: String,
    pub seller: String,
    /// That of the newest page.
    pub charger: String,
    pub issue_time: i64,
    pub amount_wh: i64,
    pub value_minor: i64,
    pub commission_minor: i64,
    pub voucher_count: u32,
    pub unsold_count: u32,
    /// Sold, and not redeemed.
    pub sold_count: u32,
    pub redeemed_count: u32,
    /// Blocked, and not redeemed.
    pub blocked_count: u32,
    pub in_doubt_count: u32,
    /// The unsold and sold vouchers whose charger is convicted or retired.
    pub stranded_count: u32,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct SellerRow {
    pub seller: String,
    /// The value of the seller's stock.
    pub unsold_minor: i64,
    /// The value of all that the seller has sold, redeemed or not.
    pub sold_minor: i64,
    pub commission_minor: i64,
    pub settled_minor: i64,
    pub owed_minor: i64,
}

const CHARGER_NAME_SQL: &str = "coalesce(chargers.name, '#' || charger)";

#[derive(Clone, Copy)]
pub struct VoucherReports<'a> {
    treasury: &'a Treasury,
}

impl<'a> VoucherReports<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns them newest first.
    pub fn list_batches(self) -> Result<Vec<BatchRow>> {
        // With one `max`, SQLite takes the bare columns from the row that has the maximum.
        let sql = format!(
            "SELECT batch, seller, {CHARGER_NAME_SQL} AS charger, max(record), issue_time, amount_wh, value_minor,
                    commission_minor, count(*) AS voucher_count, sum(state = 'unsold') AS unsold_count,
                    sum(state = 'sold') AS sold_count, sum(state IN ('redeemed', 'written_off')) AS redeemed_count,
                    sum(state IN ('blocked', 'sold_and_blocked', 'refunded')) AS blocked_count,
                    sum(state = 'in_doubt') AS in_doubt_count,
                    sum(state IN ('unsold', 'sold') AND coalesce(standing, 'good') != 'good') AS stranded_count
             FROM voucher_states LEFT JOIN chargers USING (charger) GROUP BY batch ORDER BY issue_time DESC, batch"
        );
        self.treasury.query_rows(&sql, [])
    }

    /// Returns the vouchers `numbers` of `batch`, or else all, in ascending order. `batch` may be in any case.
    pub fn list_vouchers(self, batch: &str, numbers: Option<&[u16]>) -> Result<Vec<VoucherRow>> {
        let name = batch.trim().to_uppercase().replace('O', "0").replace(['I', 'L'], "1");
        let sql = format!(
            "SELECT batch, number, state, {CHARGER_NAME_SQL} AS charger, record, amount_wh, value_minor, is_reported_sold,
                    is_refunded,
                    (SELECT coalesce(members.member_id, phones.member_id, '#' || driver)
                     FROM voucher_hashes AS hashes JOIN voucher_redemptions USING (hash)
                     LEFT JOIN members USING (driver) LEFT JOIN phones USING (driver)
                     WHERE (hashes.batch, hashes.number) = (states.batch, states.number))
                    AS redeemer
             FROM voucher_states AS states LEFT JOIN chargers USING (charger) WHERE batch = ? ORDER BY number"
        );
        let mut rows: Vec<VoucherRow> = self.treasury.query_rows(&sql, [&name])?;
        if rows.is_empty() {
            return Err(VoucherError::UnknownBatch(batch.into()).into());
        }
        if let Some(&number) =
            numbers.into_iter().flatten().find(|&&number| rows.iter().all(|row| row.number != number))
        {
            return Err(VoucherError::UnknownNumber { batch: name, number }.into());
        }
        rows.retain(|row| numbers.is_none_or(|numbers| numbers.contains(&row.number)));
        Ok(rows)
    }

    pub fn list_sellers(self) -> Result<Vec<SellerRow>> {
        let sql = "SELECT *, sold_minor - commission_minor - settled_minor AS owed_minor FROM (
                       SELECT seller, sum((state = 'unsold') * value_minor) AS unsold_minor,
                              sum(is_sold * value_minor) AS sold_minor, sum(is_sold * commission_minor) AS commission_minor,
                              (SELECT coalesce(sum(amount_minor), 0) FROM voucher_settlements WHERE seller = states.seller)
                              AS settled_minor
                       FROM voucher_states AS states GROUP BY seller)";
        self.treasury.query_rows(sql, [])
    }

    pub(crate) fn count_vouchers_in_doubt(self) -> Result<u32> {
        self.treasury.query_row("SELECT count(*) FROM voucher_states WHERE is_blocked AND state = 'in_doubt'", [])
    }
}
