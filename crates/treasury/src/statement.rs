//! Finding members and receipts, and a member's statement.

use cowbridge_office::{normalize_identifier, normalize_text};
use cowbridge_protocol::{DriverId, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::money::round_to_minor;
use crate::{Currency, Result, Status, Totals, Treasury, TreasuryError};

/// A member may have no phone yet, and a driver may have been enrolled without a name.
#[derive(Debug, Deserialize, Serialize)]
pub struct MemberRow {
    pub member_id: Option<String>,
    pub name: Option<String>,
    pub driver: Option<DriverId>,
    pub block_time: Option<i64>,
    pub is_closed: bool,
}

impl MemberRow {
    /// Returns what [`Treasury::get_member`] takes.
    pub fn format_key(&self) -> String {
        self.member_id.clone().unwrap_or_else(|| format!("#{}", self.driver.unwrap_or_default()))
    }

    pub fn format_state(&self) -> &'static str {
        match self {
            Self { is_closed: true, .. } => "closed",
            Self { block_time: Some(_), .. } => "blocked",
            Self { driver: None, .. } => "no phone yet",
            _ => "active",
        }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PaymentRow {
    pub reference: String,
    pub time: i64,
    pub amount_minor: i64,
    pub amount_wh: i64,
    /// Set for credit at the cooperative's cost.
    pub reason: Option<String>,
    /// `uncollected`, `collected` or `void`.
    pub state: String,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct GrantRow {
    pub record: RecordNumber,
    pub amount_wh: i64,
    /// For a replacement grant, the name of the charger at which it cancels as much credit.
    pub stranded_at: Option<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct SessionRow {
    pub charger: String,
    pub sequence: u32,
    pub driver: DriverId,
    /// By the charger's clock.
    pub start_time: i64,
    pub paid_wh: i64,
    /// The payment, less what a final close has returned.
    pub spent_wh: i64,
    pub price_minor_per_kwh: Option<i64>,
    /// `None` until the close is final.
    pub duration_minutes: Option<u32>,
    pub period: u32,
}

impl SessionRow {
    pub fn compute_cost_minor(&self) -> Option<i64> {
        Some(round_to_minor(self.spent_wh * self.price_minor_per_kwh?))
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Statement {
    pub member: MemberRow,
    pub status: Status,
    pub currency: Option<Currency>,
    /// Over all periods.
    pub balance: Totals,
    /// Advanced and not repaid. The sessions add up to this plus the balance's `spent_wh`.
    pub owed_wh: i64,
    pub payments: Vec<PaymentRow>,
    pub grants: Vec<GrantRow>,
    pub sessions: Vec<SessionRow>,
}

impl Statement {
    /// Returns the terms of the balance, and any debt.
    pub fn list_terms(&self) -> impl Iterator<Item = (&'static str, i64)> {
        self.balance.list_terms().into_iter().chain((self.owed_wh != 0).then_some(("Owed for advances", self.owed_wh)))
    }
}

const MEMBERS_SQL: &str = "SELECT member_id, name, driver, block_time, coalesce(is_closed, 0) AS is_closed
    FROM members LEFT JOIN balances USING (driver)";

pub(crate) const SESSIONS_SQL: &str = "SELECT name AS charger, sequence, driver, start_time, paid_wh,
    paid_wh - coalesce(returned_wh, 0) AS spent_wh, price_minor_per_kwh, duration_minutes, period
    FROM sessions JOIN chargers USING (charger) LEFT JOIN tariffs ON id = tariff";

impl Treasury {
    /// `key` is a member ID, or `#` and a driver number.
    pub fn find_member(&self, key: &str) -> Result<Option<MemberRow>> {
        match key.trim().strip_prefix('#') {
            Some(driver) => self.find_row(
                "SELECT member_id, name, driver, block_time, is_closed
                 FROM balances LEFT JOIN members USING (driver) WHERE driver = ?",
                [driver.parse::<DriverId>().ok()],
            ),
            None => self.find_row(&format!("{MEMBERS_SQL} WHERE member_id = ?"), [normalize_identifier(key)]),
        }
    }

    pub fn get_member(&self, key: &str) -> Result<MemberRow> {
        self.find_member(key)?.ok_or_else(|| TreasuryError::UnknownMember(key.into()))
    }

    /// Returns the member whose key is `text`, then those whose name contains it in any case.
    pub fn search_members(&self, text: &str, max_count: usize) -> Result<Vec<MemberRow>> {
        let (mut members, text) = (Vec::from_iter(self.find_member(text)?), normalize_text(text).to_lowercase());
        // SQLite folds the case of ASCII letters only.
        self.visit_rows(&format!("{MEMBERS_SQL} ORDER BY member_id"), [], |member: MemberRow| {
            if members.len() < max_count && member.name.iter().any(|name| name.to_lowercase().contains(&text)) {
                members.push(member);
            }
            Ok(())
        })?;
        Ok(members)
    }

    /// Returns the final payment that a receipt names.
    pub fn find_session(&self, charger: &str, sequence: u32) -> Result<Option<SessionRow>> {
        let condition = "sessions.charger = (SELECT charger FROM chargers WHERE name = ?) AND sequence = ?";
        self.find_row(&format!("{SESSIONS_SQL} WHERE {condition}"), (charger, sequence))
    }

    /// With `period`, lists only the payments and sessions that were booked or changed in it.
    pub fn build_statement(&self, key: &str, period: Option<u32>) -> Result<Statement> {
        self.read_atomically(|| {
            let member = self.get_member(key)?;
            self.resolve_period(period)?;
            let balance_sql = "SELECT *, NOT is_balanced AS unbalanced_driver_count FROM balances WHERE driver = ?";
            Ok(Statement {
                status: self.get_status()?,
                currency: self.find_currency()?,
                balance: self.find_row(balance_sql, [member.driver])?.unwrap_or_default(),
                owed_wh: self.find_row("SELECT owed_wh FROM debts WHERE driver = ?", [member.driver])?.unwrap_or(0),
                payments: self.query_rows(
                    "SELECT *, iif(void_period, 'void', iif(record IS NULL, 'uncollected', 'collected')) AS state
                     FROM payments WHERE member_id = ?1 AND (?2 IS NULL OR ?2 IN (period, void_period))
                     ORDER BY time, reference",
                    (&member.member_id, period),
                )?,
                grants: self.query_rows(
                    "SELECT record, amount_wh, name AS stranded_at
                     FROM grants LEFT JOIN chargers ON charger = grants.stranded_at WHERE driver = ? ORDER BY record",
                    [member.driver],
                )?,
                sessions: self.query_rows(
                    &format!(
                        "{SESSIONS_SQL} WHERE driver = ?1 AND (?2 IS NULL OR ?2 IN (period, close_period))
                         ORDER BY start_time, sequence"
                    ),
                    (member.driver, period),
                )?,
                member,
            })
        })
    }
}
