//! A member's statement. That of a closed period shows everything as it stood at the close.

use std::collections::BTreeMap;

use cowbridge_office::normalize_identifier;
use cowbridge_protocol::{DriverId, Rate, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::accounting::money::scale_rounded;
use crate::accounting::payments::INSTANT_SQL;
use crate::accounting::sale_terms::build_rate;
use crate::phones::statement::add_phones;
use crate::reports::account_lines::list_account_lines;
use crate::{
    AccountLine, Currency, ForgivenDebt, ForgivenDebts, HostStatements, MemberRow, Members, Organization, Periods,
    PhoneSummary, Prices, Result, Status, Totals, Treasury, TreasuryError,
};

#[derive(Debug, Deserialize, Serialize)]
pub struct PaymentRow {
    pub reference: String,
    /// `bank`, `desk`, `make_good`, or `opening` for a top-up from before the journal.
    pub kind: String,
    pub time: i64,
    /// What was received.
    pub amount_minor: i64,
    pub amount_wh: i64,
    /// Set for credit at the cooperative's cost.
    pub reason: Option<String>,
    /// `uncollected`, `collected`, `void`, `charged back`, `refunded` or `repaid a debt`.
    pub state: String,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct GrantRow {
    pub record: RecordNumber,
    /// `top-up`, or a kind that only moves credit.
    pub kind: String,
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
    /// The payment, less what a final close has returned. Both are credit.
    pub spent_wh: i64,
    /// The energy of `spent_wh`. This and the next two are set only for a session under a tariff.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub energy_wh: Option<i64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tariff_price_minor_per_kwh: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_price_minor_per_kwh: Option<u32>,
    /// What the credit for a kWh of energy was bought for. `None` until a price is set.
    pub price_minor_per_kwh: Option<i64>,
    /// The cost of `spent_wh`, with the VAT that it includes.
    pub cost_minor: i64,
    pub vat_minor: i64,
    pub vat_basis_points: Option<u32>,
    /// What the statement of an earlier period has billed, if only the close belongs to this one.
    pub billed_minor: i64,
    pub billed_vat_minor: i64,
    /// `None` until the close is final.
    pub duration_minutes: Option<u32>,
    pub period: u32,
}

impl SessionRow {
    pub fn get_rate(&self) -> Option<Rate> {
        build_rate(self.tariff_price_minor_per_kwh, self.base_price_minor_per_kwh)
    }

    /// Returns the energy that `debit_wh` of credit have bought in this session.
    pub fn compute_energy_wh(&self, debit_wh: i64) -> i64 {
        self.get_rate().map_or(debit_wh, |rate| rate.compute_energy_wh(debit_wh as u32).into())
    }

    /// Completes a row of [`SESSIONS_SQL`], whose price is that of a kWh of credit.
    pub(crate) fn apply_rate(self) -> Self {
        let Some(Rate { price_minor_per_kwh: price, base_minor_per_kwh: base }) = self.get_rate() else { return self };
        let price_minor_per_kwh = self.price_minor_per_kwh.map(|it| scale_rounded(it, price.into(), base.into()));
        Self { energy_wh: Some(self.compute_energy_wh(self.spent_wh)), price_minor_per_kwh, ..self }
    }
}

/// The sum of what is billed at one rate.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct VatLine {
    pub vat_basis_points: u32,
    pub net_minor: i64,
    pub vat_minor: i64,
    pub gross_minor: i64,
}

/// A member's position in money.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CreditBalance {
    /// Collected and not used by a final session, and what it was bought for.
    pub credit_wh: i64,
    pub credit_minor: i64,
    pub uncollected_minor: i64,
    /// In doubt, or left in a closed account.
    pub written_off_minor: i64,
    /// Owed for chargebacks, and for energy used beyond all credit.
    pub debt_minor: i64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct MemberStatement {
    /// Only the statement of a closed period has one.
    pub number: Option<u64>,
    /// `None` for all periods.
    pub period: Option<u32>,
    /// `None` if nothing was booked in the first period.
    pub start_time: Option<i64>,
    pub organization: Organization,
    pub member: MemberRow,
    /// For a closed period, its `refresh_time` is the time of the close.
    pub status: Status,
    pub currency: Option<Currency>,
    /// Running totals, up to the end of the period.
    pub balance: Totals,
    /// Advanced, and neither repaid nor forgiven.
    pub owed_wh: i64,
    /// All sessions so far, plus the grants of kind `forgiveness`, add up to this, `owed_wh` and the balance's `spent_wh`.
    pub forgiven_wh: i64,
    pub opening: CreditBalance,
    pub closing: CreditBalance,
    pub payments: Vec<PaymentRow>,
    pub grants: Vec<GrantRow>,
    pub sessions: Vec<SessionRow>,
    pub forgiven_debts: Vec<ForgivenDebt>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub account_lines: Vec<AccountLine>,
    pub vat_lines: Vec<VatLine>,
    /// For a member with a shared balance. All other fields then cover all of their phones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub phones: Vec<PhoneSummary>,
}

impl MemberStatement {
    /// Returns `None` unless the member has a shared balance.
    pub fn find_phone_name(&self, driver: DriverId) -> Option<&str> {
        self.phones.iter().find(|phone| phone.driver == driver).map(|phone| phone.name.as_str())
    }

    /// Returns the terms of the balance, and any debt.
    pub fn list_terms(&self) -> impl Iterator<Item = (&'static str, i64)> {
        let advances = [("Owed for advances", self.owed_wh), ("Advances forgiven", self.forgiven_wh)];
        self.balance.list_terms().into_iter().chain(advances.into_iter().filter(|&(_, amount_wh)| amount_wh != 0))
    }
}

/// Selects [`SessionRow`]s for a report on the periods from `?1` to `?2`, which knows of no later close.
pub(crate) const SESSIONS_SQL: &str = "SELECT name AS charger, sequence, driver, start_time, paid_wh,
    paid_wh - iif(close_period <= ?2, returned_wh, 0) AS spent_wh,
    coalesce(iif(close_period <= ?2, closed_price_minor_per_kwh, NULL), sessions.price_minor_per_kwh) AS price_minor_per_kwh,
    cost_minor - iif(close_period <= ?2, returned_minor, 0) AS cost_minor,
    vat_minor - iif(close_period <= ?2, returned_vat_minor, 0) AS vat_minor, vat_basis_points,
    iif(period < ?1, cost_minor, 0) AS billed_minor, iif(period < ?1, vat_minor, 0) AS billed_vat_minor,
    iif(close_period <= ?2, duration_minutes, NULL) AS duration_minutes, period, tariff_price_minor_per_kwh,
    base_price_minor_per_kwh FROM sessions LEFT JOIN sale_terms USING (charger, sequence)
    JOIN chargers USING (charger) LEFT JOIN tariffs ON id = tariff";

pub(crate) fn sum_vat_lines(sessions: &[SessionRow]) -> Vec<VatLine> {
    let mut lines = BTreeMap::new();
    for session in sessions {
        let vat_basis_points = session.vat_basis_points.unwrap_or(0);
        let line = lines.entry(vat_basis_points).or_insert(VatLine { vat_basis_points, ..VatLine::default() });
        line.gross_minor += session.cost_minor - session.billed_minor;
        line.vat_minor += session.vat_minor - session.billed_vat_minor;
        line.net_minor = line.gross_minor - line.vat_minor;
    }
    lines.into_values().collect()
}

#[derive(Clone, Copy)]
pub struct Statements<'a> {
    treasury: &'a Treasury,
}

impl<'a> Statements<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the final payment that a receipt names.
    pub fn find_session(self, charger: &str, sequence: u32) -> Result<Option<SessionRow>> {
        let condition = "sessions.charger = (SELECT charger FROM chargers WHERE name = ?3) AND sequence = ?4";
        let row =
            self.treasury.find_row(&format!("{SESSIONS_SQL} WHERE {condition}"), (0, u32::MAX, charger, sequence))?;
        Ok(row.map(SessionRow::apply_rate))
    }

    /// With `period`, lists only the payments, grants and sessions that were booked or changed in it.
    pub fn build_statement(self, key: &str, period: Option<u32>) -> Result<MemberStatement> {
        self.treasury.read_atomically(|| match Members::new(self.treasury).get_member(key)? {
            MemberRow { phone_count: 1.., .. } => {
                let mut statement = self.build_account_statement(key, period)?;
                add_phones(self.treasury, &mut statement).map(|()| statement)
            }
            MemberRow { driver: Some(driver), member_id, .. } if member_id != Some(normalize_identifier(key)) => {
                self.build_account_statement(&format!("#{driver}"), period)
            }
            _ => self.build_account_statement(key, period),
        })
    }

    /// Covers one row of `statements`: a member with their first phone, or another driver.
    pub(crate) fn build_account_statement(self, key: &str, period: Option<u32>) -> Result<MemberStatement> {
        self.treasury.read_atomically(|| {
            let (current, first, last) = (Members::new(self.treasury).get_member(key)?, period.unwrap_or(0), Periods::new(self.treasury).resolve_period(period)?);
            let close_time = Periods::new(self.treasury).find_close_time(last)?;
            let select_summary = |columns, table| {
                format!(
                    "SELECT {columns} FROM {table} WHERE period = ?1 AND driver = ?2
                     UNION ALL SELECT {columns} FROM {table} WHERE period = ?1 AND member_id = ?3 LIMIT 1"
                )
            };
            let (table, columns) = if close_time.is_some() { ("statements", "iif(number > 0, number, NULL), owed_wh") } else { ("open_statements", "NULL, owed_wh") };
            // A member and a driver who were linked after the close keep their separate statements.
            let keys = if key.trim().starts_with('#') { (last, current.driver, &None) } else { (last, None, &current.member_id) };
            let summary_sql = select_summary("*", table);
            let (number, advanced_wh): (_, i64) = self.treasury
                .find_row(&select_summary(columns, table), keys)?
                .ok_or_else(|| TreasuryError::NoStatement { party: key.into(), period: last })?;
            let mut member: MemberRow = self.treasury.query_row(&summary_sql, keys)?;
            member.is_closed |= close_time.is_none() && current.is_closed;
            let previous_keys = (first.saturating_sub(1), member.driver, &member.member_id);
            let sessions = self.list_sessions(member.driver, first, last)?;
            let mut forgiven_debts = ForgivenDebts::new(self.treasury).list_forgiven_debts(member.driver, last)?;
            let forgiven_wh: i64 = forgiven_debts.iter().map(|debt| debt.energy_wh).sum();
            forgiven_debts.retain(|debt| debt.period >= first);
            Ok(MemberStatement {
                number,
                period,
                start_time: Periods::new(self.treasury).find_start_time(first)?,
                organization: HostStatements::new(self.treasury).get_organization_in(last)?,
                status: Periods::new(self.treasury).get_period_status(last)?,
                currency: Prices::new(self.treasury).find_currency()?,
                balance: self.treasury.query_row(&summary_sql, keys)?,
                owed_wh: advanced_wh - forgiven_wh + ForgivenDebts::new(self.treasury).sum_forgiveness_grants_wh(member.driver, last)?,
                forgiven_wh,
                forgiven_debts,
                opening: self.treasury.find_row(&select_summary("*", "statements"), previous_keys)?.unwrap_or_default(),
                closing: self.treasury.query_row(&summary_sql, keys)?,
                payments: self.list_payment_rows(&member, first, last)?,
                grants: self.treasury.query_rows(
                    "SELECT record, kind, amount_wh, name AS stranded_at FROM grants LEFT JOIN chargers ON charger = grants.stranded_at
                     WHERE period BETWEEN ? AND ? AND driver = ? AND amount_wh > 0 ORDER BY record",
                    (first, last, member.driver),
                )?,
                account_lines: list_account_lines(self.treasury, &member, (first, last))?,
                vat_lines: sum_vat_lines(&sessions),
                phones: Vec::new(),
                sessions,
                member,
            })
        })
    }

    fn list_sessions(self, driver: Option<DriverId>, first_period: u32, last_period: u32) -> Result<Vec<SessionRow>> {
        let sql = format!(
            "{SESSIONS_SQL} WHERE driver = ?3 AND period IN (SELECT period FROM all_periods WHERE period BETWEEN ?1 AND ?2)
             UNION ALL {SESSIONS_SQL} WHERE driver = ?3 AND close_period = ?1 AND close_period > period
             ORDER BY start_time, sequence, charger"
        );
        let rows = self.treasury.query_rows(&sql, (first_period, last_period, driver))?;
        Ok(rows.into_iter().map(SessionRow::apply_rate).collect())
    }

    fn list_payment_rows(self, member: &MemberRow, first_period: u32, last_period: u32) -> Result<Vec<PaymentRow>> {
        self.treasury.query_rows(
            &format!("SELECT reference, kind, {INSTANT_SQL} AS time, amount_minor, reason,
                    coalesce((SELECT amount_wh FROM grants WHERE record = payments.record AND collect_period <= ?2), amount_wh)
                        AS amount_wh,
                    CASE WHEN void_period <= ?2 THEN void_kind WHEN collect_period <= ?2 THEN 'collected'
                         WHEN amount_wh = 0 THEN 'repaid a debt' ELSE 'uncollected' END AS state
             FROM payments WHERE (member_id = ?3 OR driver = ?4) AND (+period BETWEEN ?1 AND ?2 OR +void_period = ?1)
             ORDER BY time, reference, id"),
            (first_period, last_period, &member.member_id, member.driver),
        )
    }
}
