//! Reports and exports. A `period` of `None` is the open period, unless a request says otherwise.

use std::io;
use std::path::PathBuf;

use anyhow::ensure;
use cowbridge_runtime::write_output_file;
use cowbridge_treasury::{
    CdrExporter, CdrOperator, CdrSummary, Currency, Grant, Grants, HostStatements, Journal, MakeGoodRow, MemberRow,
    MemberStatement, Members, NetworkReports, Payable, Payments, Payout, Payouts, Periods, Prices, Reconciler,
    Reconciliation, StatementSummary, Statements, Status, StrandedRow, Treasury,
};
use serde::{Deserialize, Serialize};

use crate::Query;
use crate::lookup::IssuedStatement;

/// Returns how current a period's figures are.
#[derive(Deserialize, Serialize)]
pub struct GetStatus {
    pub period: Option<u32>,
}

impl Query for GetStatus {
    type Output = Status;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Status> {
        Ok(Periods::new(treasury).get_period_status(Periods::new(treasury).resolve_period(self.period)?)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct GetStatement {
    pub member: String,
    /// `None` for all periods.
    pub period: Option<u32>,
}

impl Query for GetStatement {
    type Output = MemberStatement;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<MemberStatement> {
        Ok(Statements::new(treasury).build_statement(&self.member, self.period)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListPayouts {
    pub period: Option<u32>,
}

impl Query for ListPayouts {
    type Output = (Currency, Vec<Payout>);

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Payouts::new(treasury).list_payouts(self.period)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct Reconcile {
    pub period: Option<u32>,
}

impl Query for Reconcile {
    type Output = Reconciliation;

    fn run(self, treasury: &Treasury, time: i64) -> anyhow::Result<Reconciliation> {
        Ok(Reconciler::new(treasury).reconcile(self.period, time)?)
    }
}

/// Like [`Reconcile`], but it checks only totals, and so takes no longer in a large period.
#[derive(Deserialize, Serialize)]
pub struct SummarizeBooks {
    pub period: Option<u32>,
}

impl Query for SummarizeBooks {
    type Output = Reconciliation;

    fn run(self, treasury: &Treasury, time: i64) -> anyhow::Result<Reconciliation> {
        Ok(Reconciler::new(treasury).summarize_books(self.period, time)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListStrandedCredit;

impl Query for ListStrandedCredit {
    type Output = Vec<StrandedRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(NetworkReports::new(treasury).list_stranded_credit()?)
    }
}

/// Writes the charge detail records to a file, because a month of them takes gigabytes.
#[derive(Deserialize, Serialize)]
pub struct ExportCdrs {
    pub period: Option<u32>,
    pub operator: CdrOperator,
    pub output: PathBuf,
}

impl Query for ExportCdrs {
    type Output = CdrSummary;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<CdrSummary> {
        Ok(write_output_file(&self.output, |file| {
            CdrExporter::new(treasury).export_cdrs(self.period, &self.operator, file).map_err(io::Error::other)
        })?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListMakeGoods;

impl Query for ListMakeGoods {
    type Output = Vec<MakeGoodRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Payments::new(treasury).list_make_goods()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListPayables;

impl Query for ListPayables {
    type Output = Vec<Payable>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Payouts::new(treasury).list_payables()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListUnmatchedGrants;

impl Query for ListUnmatchedGrants {
    type Output = Vec<Grant>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(Grants::new(treasury).list_unmatched_grants()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct GetCurrency;

impl Query for GetCurrency {
    type Output = Currency;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Currency> {
        Ok(Prices::new(treasury).get_currency()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct GetMember {
    pub member: String,
}

impl Query for GetMember {
    type Output = MemberRow;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<MemberRow> {
        Ok(Members::new(treasury).get_member(&self.member)?)
    }
}

/// Writes the journal as CSV. Returns the number of entries.
#[derive(Deserialize, Serialize)]
pub struct ExportJournal {
    /// `None` for all periods.
    pub period: Option<u32>,
    pub output: PathBuf,
}

impl Query for ExportJournal {
    type Output = u64;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<u64> {
        Ok(write_output_file(&self.output, |file| {
            Journal::new(treasury).export_journal(self.period, file).map_err(io::Error::other)
        })?)
    }
}

/// Writes all statements of a closed period as JSON Lines, in the order of their numbers. Returns their number.
#[derive(Deserialize, Serialize)]
pub struct ExportStatements {
    pub period: u32,
    pub output: PathBuf,
}

impl Query for ExportStatements {
    type Output = usize;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<usize> {
        let (period, summaries) =
            (self.period, HostStatements::new(treasury).list_statements(self.period, |_| true, usize::MAX)?);
        ensure!(
            Periods::new(treasury).find_close_time(period)?.is_some(),
            "period={period} is open; `office close-period` issues its statements"
        );
        let encode_statement = |summary: &StatementSummary| -> anyhow::Result<String> {
            Ok(serde_json::to_string(&IssuedStatement::build(treasury, period, summary)?)?)
        };
        write_output_file(&self.output, |file| {
            treasury
                .progress
                .track("writing statements", &summaries)
                .try_for_each(|summary| writeln!(file, "{}", encode_statement(summary).map_err(io::Error::other)?))
        })?;
        Ok(summaries.len())
    }
}

/// Like [`GetMember`], but one of several phones stands for its member.
#[derive(Deserialize, Serialize)]
pub struct GetPayer {
    pub member: String,
}

impl Query for GetPayer {
    type Output = MemberRow;

    fn run(self, treasury: &Treasury, _time: i64) -> anyhow::Result<MemberRow> {
        Ok(Members::new(treasury).get_payer(&self.member)?)
    }
}
