//! The numbered statements of a closed period: their issuer, their list, and those for hosts.

use std::collections::BTreeMap;

use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::accounting::money::{compute_included_vat_minor, scale_rounded};
use crate::accounting::payouts::PAYOUT_COLUMNS_SQL;
use crate::{Account, Currency, Journal, Payout, Periods, Prices, Result, Treasury, VatLine};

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
    pub number: u64,
    /// What `Statements::build_statement` takes. `None` for a host's statement.
    pub member: Option<String>,
    /// The member's name, or the payee.
    pub name: Option<String>,
    /// The sessions' cost, or the payout.
    pub gross_minor: i64,
    pub vat_minor: i64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct HostStatement {
    pub number: u64,
    pub period: u32,
    pub start_time: Option<i64>,
    pub close_time: i64,
    pub organization: Organization,
    pub payee: String,
    /// Only the payout of a host with a VAT number includes VAT.
    pub vat_number: Option<String>,
    pub currency: Currency,
    pub payouts: Vec<Payout>,
    pub corrections: Vec<PayoutCorrection>,
    pub vat_lines: Vec<VatLine>,
    /// The sum of `vat_lines`, with the rate of the largest.
    pub total: VatLine,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PayoutCorrection {
    pub charger: String,
    pub amount_minor: i64,
    pub reason: String,
}

/// The terms of one host's share of a charger's payout.
#[derive(Default)]
struct PayoutTerms {
    /// The VAT rate and the amount of the sales at each tariff, the latest last.
    sales_minor: Vec<(u32, i64)>,
    correction_references: Vec<String>,
}

/// A row of `host_payouts` that is on no statement.
#[derive(Deserialize)]
struct UnissuedPayout {
    recipient: String,
    vat_number: Option<String>,
    charger_id: ChargerId,
    #[serde(flatten)]
    payout: Payout,
}

#[derive(Clone, Copy)]
pub struct HostStatements<'a> {
    treasury: &'a Treasury,
}

impl<'a> HostStatements<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Applies to the open period and later ones.
    pub fn set_organization(self, Organization { name, address, vat_number }: &Organization) -> Result<()> {
        self.treasury
            .execute("REPLACE INTO organizations SELECT period, ?, ?, ? FROM open_period", (name, address, vat_number))
            .map(drop)
    }

    /// Its fields are empty until it is set.
    pub fn get_organization(self) -> Result<Organization> {
        self.get_organization_in(Periods::new(self.treasury).resolve_period(None)?)
    }

    pub(crate) fn get_organization_in(self, period: u32) -> Result<Organization> {
        Ok(self
            .treasury
            .find_row("SELECT * FROM organizations WHERE period <= ? ORDER BY period DESC LIMIT 1", [period])?
            .unwrap_or_default())
    }

    /// Numbers one statement per payee for the payouts of the closed `period` that have a host and no statement.
    pub(crate) fn issue_host_statements(self, period: u32, time: i64) -> Result<()> {
        let payouts: Vec<UnissuedPayout> = self.treasury.query_rows(
            &format!(
                "{PAYOUT_COLUMNS_SQL}, charger AS charger_id, recipient,
                        (SELECT vat_number FROM host_vat_numbers WHERE payee = recipient) AS vat_number
                 FROM (SELECT host_payouts.*, coalesce(host_payouts.payee, sites.payee) AS recipient
                       FROM host_payouts LEFT JOIN sites USING (name) WHERE period = ?1)
                 WHERE recipient NOT NULL AND (charger, coalesce(payee, '')) NOT IN
                       (SELECT charger, coalesce(payee, '') FROM host_statement_payouts WHERE period = ?1)
                 ORDER BY recipient"
            ),
            [period],
        )?;
        let terms = self.load_payout_terms(period)?;
        let mut groups = payouts.chunk_by(|left, right| left.recipient == right.recipient);
        groups.try_for_each(|payouts| self.issue_host_statement(period, payouts, &terms, time))
    }

    /// Issues the statements for chargers that had no host when a period was closed. Periods from before the journal
    /// have no statements for hosts.
    pub(crate) fn issue_late_host_statements(self, time: i64) -> Result<()> {
        let sql =
            "SELECT DISTINCT period FROM payouts WHERE payee IS NULL AND period >= (SELECT min(period) FROM journal)";
        self.treasury.query_rows(sql, [])?.into_iter().try_for_each(|period| self.issue_host_statements(period, time))
    }

    /// The keys are the `charger` and `payee` of `host_payouts`.
    fn load_payout_terms(self, period: u32) -> Result<BTreeMap<(ChargerId, Option<String>), PayoutTerms>> {
        let sql = "SELECT charger, coalesce(former_payee, payee), reference, coalesce(vat_basis_points, 0),
                          coalesce(sum((earnings.sold_wh - signed_wh) * payout_minor_per_kwh + signed_thousandths), 0)
                              AS thousandths
                   FROM earnings JOIN payouts USING (period, charger) LEFT JOIN tariffs ON id = tariff WHERE period = ?
                   GROUP BY 1, 2, tariff, reference HAVING thousandths != 0 OR sum(earnings.correction_minor) != 0
                   ORDER BY effective_time";
        let mut all_terms = BTreeMap::<_, PayoutTerms>::new();
        for (charger, payee, reference, vat_basis_points, thousandths) in self.treasury.query_rows(sql, [period])? {
            let terms = all_terms.entry((charger, payee)).or_default();
            match reference {
                Some(reference) => terms.correction_references.push(reference),
                None => terms.sales_minor.push((vat_basis_points, scale_rounded(thousandths, 1, 1_000))),
            }
        }
        Ok(all_terms)
    }

    /// A sale has the VAT rate of its session. Corrections and releases have that of the charger's latest sales, or
    /// without any, that of the close.
    fn issue_host_statement(
        self,
        period: u32,
        payouts: &[UnissuedPayout],
        terms: &BTreeMap<(ChargerId, Option<String>), PayoutTerms>,
        time: i64,
    ) -> Result<()> {
        let UnissuedPayout { recipient, vat_number, .. } = &payouts[0];
        let number: u64 = self.treasury.query_row("SELECT number + 1 FROM last_statement", [])?;
        let close_rate = Prices::new(self.treasury)
            .get_tariff_at(Periods::new(self.treasury).find_close_time(period)?.unwrap_or(time))?
            .vat_basis_points
            .unwrap_or(0);
        let (mut amounts_minor, no_terms) = (BTreeMap::<u32, i64>::new(), PayoutTerms::default());
        for UnissuedPayout { charger_id, payout, .. } in payouts {
            let terms = terms.get(&(*charger_id, payout.payee.clone())).unwrap_or(&no_terms);
            let sales_minor = if payout.withheld_minor == 0 { terms.sales_minor.as_slice() } else { &[] };
            let remainder_minor = payout.payable_minor - sales_minor.iter().map(|sale| sale.1).sum::<i64>();
            let remainder = (terms.sales_minor.last().map_or(close_rate, |sale| sale.0), remainder_minor);
            for &(rate, amount_minor) in sales_minor.iter().chain([&remainder]) {
                *amounts_minor.entry(if vat_number.is_some() { rate } else { 0 }).or_default() += amount_minor;
            }
            let Payout { charger, payee, session_count, sold_wh, .. } = payout;
            self.treasury.execute(
                "INSERT INTO host_statement_payouts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                (
                    number,
                    period,
                    charger_id,
                    charger,
                    payee,
                    session_count,
                    sold_wh,
                    payout.correction_minor,
                    payout.released_minor,
                    payout.payable_minor,
                    payout.withheld_minor,
                ),
            )?;
            let sql = "UPDATE payables SET payee = ? WHERE period = ? AND charger = ? AND payee IS NULL";
            if payee.is_none() {
                self.treasury.execute(sql, (recipient, period, charger_id))?;
            }
            for reference in &terms.correction_references {
                self.treasury.execute("INSERT INTO host_statement_corrections VALUES (?, ?)", (number, reference))?;
            }
        }
        let (mut total_minor, mut total_vat_minor) = (0, 0);
        for (rate, gross_minor) in amounts_minor {
            let vat_minor = compute_included_vat_minor(gross_minor, rate);
            self.treasury
                .execute("INSERT INTO host_vat_lines VALUES (?, ?, ?, ?)", (number, rate, gross_minor, vat_minor))?;
            (total_minor, total_vat_minor) = (total_minor + gross_minor, total_vat_minor + vat_minor);
        }
        let row = (number, period, recipient, vat_number, total_minor, total_vat_minor);
        self.treasury.execute("INSERT INTO host_statements VALUES (?, ?, ?, ?, ?, ?)", row)?;
        Journal::new(self.treasury).begin_entry("input VAT", time).with_party(recipient).post(
            Account::Vat,
            Account::HostCosts,
            total_vat_minor,
        )
    }

    /// Returns the first `max_count` statements of a closed period that `is_match` accepts, in the order of their numbers.
    pub fn list_statements(
        self,
        period: u32,
        is_match: impl Fn(&StatementSummary) -> bool,
        max_count: usize,
    ) -> Result<Vec<StatementSummary>> {
        let mut summaries = Vec::new();
        self.treasury.visit_rows_while(
            "SELECT number, coalesce(member_id, '#' || driver) AS member, name,
                    coalesce(shared_minor, cost_minor, 0) AS gross_minor, coalesce(shared_vat_minor, vat_minor, 0) AS vat_minor
             FROM statements LEFT JOIN driver_totals USING (period, driver)
             LEFT JOIN (SELECT member_id, sum(cost_minor) AS shared_minor, sum(vat_minor) AS shared_vat_minor
                        FROM statement_phones JOIN driver_totals USING (period, driver) WHERE period = ?1 GROUP BY member_id)
                 USING (member_id)
             WHERE period = ?1 AND number > 0
             UNION ALL SELECT number, NULL, payee, gross_minor, vat_minor FROM host_statements WHERE period = ?1
             ORDER BY number",
            [Periods::new(self.treasury).resolve_period(Some(period))?],
            |summary| {
                summaries.extend(Some(summary).filter(&is_match));
                Ok(summaries.len() < max_count)
            },
        )?;
        Ok(summaries)
    }

    /// `number` is that of a host's [`StatementSummary`].
    pub fn build_host_statement(self, number: u64) -> Result<HostStatement> {
        let sql = "SELECT period, payee, close_time, vat_number, gross_minor, vat_minor
                   FROM host_statements JOIN periods USING (period) WHERE number = ?";
        let (period, payee, close_time, vat_number, gross_minor, vat_minor) = self.treasury.query_row(sql, [number])?;
        let sql = "SELECT *, gross_minor - vat_minor AS net_minor FROM host_vat_lines WHERE number = ?";
        let vat_lines: Vec<VatLine> = self.treasury.query_rows(sql, [number])?;
        let largest_line = vat_lines.iter().copied().max_by_key(|line| line.gross_minor.abs()).unwrap_or_default();
        Ok(HostStatement {
            number,
            period,
            start_time: Periods::new(self.treasury).find_start_time(period)?,
            close_time,
            organization: self.get_organization_in(period)?,
            payee,
            vat_number,
            currency: Prices::new(self.treasury).get_currency()?,
            payouts: self.treasury.query_rows(
                &format!("{PAYOUT_COLUMNS_SQL} FROM host_statement_payouts WHERE number = ? ORDER BY name"),
                [number],
            )?,
            corrections: self.treasury.query_rows(
                "SELECT name AS charger, amount_minor, reason FROM host_statement_corrections
                 JOIN payout_corrections USING (reference) JOIN chargers USING (charger) WHERE number = ? ORDER BY name, reference",
                [number],
            )?,
            vat_lines,
            total: VatLine { net_minor: gross_minor - vat_minor, vat_minor, gross_minor, ..largest_line },
        })
    }
}
