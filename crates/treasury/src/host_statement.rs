//! The numbered statements of a closed period: their issuer, their list, and those for hosts.

use serde::{Deserialize, Serialize};

use crate::payouts::PAYOUT_COLUMNS_SQL;
use crate::{Account, Currency, Payout, Result, Tariff, Treasury, TreasuryError, VatLine};

/// The issuer of statements.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Organization {
    pub name: String,
    pub address: String,
    pub vat_number: Option<String>,
}

/// One line of a period's list of statements.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct StatementSummary {
    pub number: u32,
    /// What [`Treasury::build_statement`] takes. `None` for a host's statement.
    pub member: Option<String>,
    /// The member's name, or the payee.
    pub name: Option<String>,
    /// The sessions' cost, or the payout.
    pub gross_minor: i64,
    pub vat_minor: i64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct HostStatement {
    pub number: u32,
    pub period: u32,
    pub close_time: i64,
    pub organization: Organization,
    pub payee: String,
    /// Only the payout of a host with a VAT number includes VAT.
    pub vat_number: Option<String>,
    pub currency: Currency,
    pub payouts: Vec<Payout>,
    pub total: VatLine,
}

impl Treasury {
    /// Applies to the open period and later ones.
    pub fn set_organization(&self, Organization { name, address, vat_number }: &Organization) -> Result<()> {
        self.execute("REPLACE INTO organizations SELECT period, ?, ?, ? FROM open_period", (name, address, vat_number))
            .map(drop)
    }

    /// Its fields are empty until it is set.
    pub fn get_organization(&self) -> Result<Organization> {
        self.get_organization_in(self.resolve_period(None)?)
    }

    pub(crate) fn get_organization_in(&self, period: u32) -> Result<Organization> {
        Ok(self
            .find_row("SELECT * FROM organizations WHERE period <= ? ORDER BY period DESC LIMIT 1", [period])?
            .unwrap_or_default())
    }

    /// Numbers one statement per payee, after the period's payouts have been frozen. VAT is at the rate of the close.
    pub(crate) fn issue_host_statements(&self, period: u32, time: i64) -> Result<()> {
        let sql = "SELECT payee, vat_number, sum(payable_minor) FROM payouts LEFT JOIN host_vat_numbers USING (payee)
                   WHERE period = ? AND payee IS NOT NULL GROUP BY payee ORDER BY payee";
        for (payee, vat_number, gross_minor) in self.query_rows::<(String, Option<String>, i64)>(sql, [period])? {
            let tariff = if vat_number.is_some() { self.get_tariff_at(time)? } else { Tariff::default() };
            let vat_minor = tariff.compute_vat_minor(gross_minor);
            self.execute(
                "INSERT INTO host_statements SELECT number + 1, ?, ?, ?, ?, ?, ? FROM last_statement",
                (period, &payee, vat_number, tariff.vat_basis_points.unwrap_or(0), gross_minor, vat_minor),
            )?;
            self.begin_entry("input VAT", time).with_party(&payee).post(Account::Vat, Account::HostCosts, vat_minor)?;
        }
        Ok(())
    }

    /// Returns up to `max_count` statements of a closed period from `offset` on, in the order of their numbers.
    pub fn list_statements(&self, period: u32, offset: u32, max_count: u32) -> Result<Vec<StatementSummary>> {
        self.query_rows(
            "SELECT number, coalesce(member_id, '#' || driver) AS member, name, coalesce(cost_minor, 0) AS gross_minor,
                    coalesce(vat_minor, 0) AS vat_minor
             FROM statements LEFT JOIN driver_totals USING (period, driver) WHERE period = ?1
             UNION ALL SELECT number, NULL, payee, gross_minor, vat_minor FROM host_statements WHERE period = ?1
             ORDER BY number LIMIT ?3 OFFSET ?2",
            (self.resolve_period(Some(period))?, offset, max_count),
        )
    }

    pub fn build_host_statement(&self, payee: &str, period: u32) -> Result<HostStatement> {
        let sql = "SELECT number, close_time, vat_number, vat_basis_points, gross_minor, vat_minor
                   FROM host_statements JOIN periods USING (period) WHERE period = ? AND payee = ?";
        let (number, close_time, vat_number, vat_basis_points, gross_minor, vat_minor) = self
            .find_row(sql, (period, payee))?
            .ok_or_else(|| TreasuryError::NoStatement { party: payee.into(), period })?;
        Ok(HostStatement {
            number,
            period,
            close_time,
            organization: self.get_organization_in(period)?,
            payee: payee.into(),
            vat_number,
            currency: self.get_currency()?,
            payouts: self.query_rows(
                &format!("{PAYOUT_COLUMNS_SQL} FROM payouts WHERE period = ? AND payee = ? ORDER BY name"),
                (period, payee),
            )?,
            total: VatLine { vat_basis_points, net_minor: gross_minor - vat_minor, vat_minor, gross_minor },
        })
    }
}
