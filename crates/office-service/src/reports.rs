//! Reports and exports. A `period` of `None` is the open period, unless a request says otherwise.

use std::io;
use std::path::PathBuf;

use anyhow::ensure;
use cowbridge_runtime::write_atomically;
use cowbridge_treasury::{
    CdrOperator, CdrSummary, Currency, Payout, Reconciliation, Statement, Status, StrandedRow, Treasury,
};
use serde::{Deserialize, Serialize};

use crate::Query;

#[derive(Deserialize, Serialize)]
pub struct GetStatus;

impl Query for GetStatus {
    type Output = Status;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Status> {
        Ok(treasury.get_status()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct GetStatement {
    pub member: String,
    /// `None` for all periods.
    pub period: Option<u32>,
}

impl Query for GetStatement {
    type Output = Statement;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Statement> {
        Ok(treasury.build_statement(&self.member, self.period)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListPayouts {
    pub period: Option<u32>,
}

impl Query for ListPayouts {
    type Output = (Currency, Vec<Payout>);

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(treasury.list_payouts(self.period)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct Reconcile {
    pub period: Option<u32>,
}

impl Query for Reconcile {
    type Output = Reconciliation;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Reconciliation> {
        Ok(treasury.reconcile(self.period)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListStrandedCredit;

impl Query for ListStrandedCredit {
    type Output = Vec<StrandedRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(treasury.list_stranded_credit()?)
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
        let vat_percent = self.operator.vat_percent;
        ensure!((0.0..=100.0).contains(&vat_percent), "vat_percent={vat_percent} must be between 0 and 100");
        Ok(write_atomically(&self.output, |file| {
            treasury.export_cdrs(self.period, &self.operator, file).map_err(io::Error::other)
        })?)
    }
}
