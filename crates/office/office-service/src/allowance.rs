//! Rescue allowances. An empty list of `chargers` stands for all of them.

use std::collections::BTreeMap;

use cowbridge_office::{
    AllowanceBalance, AllowanceIssuer, AllowancePlanner, Allowances, DEFAULT_DRIVER_LIMIT_WH, Settlements,
};
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

#[derive(Debug, Deserialize, Serialize)]
pub struct AllowanceReport {
    /// The largest possible loss: the sum of the chargers' exposures, plus `forgiveness_wh`.
    pub signed_bound_wh: u64,
    /// The total within which the office fits the caps, if a plan is in force.
    pub budget_wh: Option<u64>,
    pub outstanding_wh: u64,
    pub lost_wh: u64,
    /// Granted for forgiven advances, which are therefore no longer outstanding.
    pub forgiveness_wh: u64,
    /// Each with the charger's name.
    pub chargers: Vec<(String, AllowanceBalance)>,
}

impl AllowanceReport {
    /// Changes the report as signing the cap and limit of `terms` would.
    fn apply_terms(&mut self, name: String, terms: AllowanceBalance) {
        let previous = self.chargers.extract_if(.., |(_, balance)| balance.charger == terms.charger).next();
        let AllowanceBalance { exposure_wh, outstanding_wh, lost_wh, .. } = previous.unwrap_or_default().1;
        self.signed_bound_wh += u64::from(terms.cap_wh.saturating_sub(exposure_wh));
        let exposure_wh = exposure_wh.max(terms.cap_wh);
        self.chargers.push((name, AllowanceBalance { exposure_wh, outstanding_wh, lost_wh, ..terms }));
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListAllowances;

impl Command for ListAllowances {
    type Output = AllowanceReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<AllowanceReport> {
        let balances = AllowanceIssuer::new(&mut context.books.office).list_allowance_balances()?;
        let budget_wh =
            AllowancePlanner::new(&mut context.books.office).get_allowance_budget()?.map(|budget| budget.total_wh);
        let roster = context.books.office.get_node().get_replica().get_directory();
        let sum_wh =
            |get_amount: fn(&AllowanceBalance) -> u32| balances.iter().map(get_amount).map(u64::from).sum::<u64>();
        let forgiveness_wh = Allowances::new(&context.books.office).sum_forgiveness_wh();
        Ok(AllowanceReport {
            signed_bound_wh: sum_wh(|row| row.exposure_wh) + forgiveness_wh,
            budget_wh,
            outstanding_wh: sum_wh(|row| row.outstanding_wh),
            lost_wh: sum_wh(|row| row.lost_wh),
            forgiveness_wh,
            chargers: balances.iter().map(|&row| (roster.format_charger(row.charger), row)).collect(),
        })
    }
}

#[derive(Deserialize, Serialize)]
pub struct SignAllowances {
    pub cap_wh: u32,
    pub driver_limit_wh: Option<u32>,
    /// `None` leaves it as it is.
    pub reserve_percent: Option<u8>,
    pub chargers: Vec<String>,
}

impl Command for SignAllowances {
    type Output = AllowanceReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<AllowanceReport> {
        context.books.require_all_records()?;
        // This fails on an incomplete ledger, so it comes before anything is signed.
        let mut report = ListAllowances.run(context)?;
        let caps_wh = match self.chargers.as_slice() {
            [] => Allowances::new(&context.books.office).assign_equal_caps(self.cap_wh),
            names => assign_cap(context, names, self.cap_wh)?,
        };
        Allowances::new(&context.books.office).check_caps(&caps_wh)?;
        let driver_limit_wh = self.driver_limit_wh.unwrap_or(DEFAULT_DRIVER_LIMIT_WH);
        if context.is_dry_run {
            let roster = context.books.office.get_node().get_replica().get_directory();
            for (charger, cap_wh) in caps_wh {
                let terms = AllowanceBalance { charger, cap_wh, driver_limit_wh, ..AllowanceBalance::default() };
                report.apply_terms(roster.format_charger(charger), terms);
            }
            return Ok(AllowanceReport { budget_wh: None, ..report });
        }
        if let Some(reserve_percent) = self.reserve_percent {
            Settlements::new(&mut context.books.office).set_reserve_percent(reserve_percent, context.time)?;
        }
        AllowanceIssuer::new(&mut context.books.office).sign_allowances(&caps_wh, driver_limit_wh, context.time)?;
        AllowancePlanner::new(&mut context.books.office).end_allowance_budget(context.time)?;
        ListAllowances.run(context)
    }
}

#[derive(Deserialize, Serialize)]
pub struct RevokeAllowances {
    pub chargers: Vec<String>,
}

impl Command for RevokeAllowances {
    type Output = AllowanceReport;

    fn run(self, context: &mut Context) -> anyhow::Result<AllowanceReport> {
        let balances = AllowanceIssuer::new(&mut context.books.office).list_allowance_balances()?;
        let may_lack_records = context.books.may_lack_records()?;
        let caps_wh = match self.chargers.as_slice() {
            [] if may_lack_records => {
                let chargers = context.books.office.get_node().get_replica().get_directory().list_chargers();
                chargers.map(|(charger, _)| (charger, 0)).collect()
            }
            [] => balances.iter().filter(|row| row.cap_wh > 0).map(|row| (row.charger, 0)).collect(),
            names => assign_cap(context, names, 0)?,
        };
        AllowanceIssuer::new(&mut context.books.office).sign_allowances(&caps_wh, 0, context.time)?;
        if self.chargers.is_empty() && may_lack_records {
            AllowanceIssuer::new(&mut context.books.office).revoke_reserve_and_budget(context.time)?;
        } else if self.chargers.is_empty() {
            Settlements::new(&mut context.books.office).set_reserve_percent(0, context.time)?;
            AllowancePlanner::new(&mut context.books.office).end_allowance_budget(context.time)?;
        }
        ListAllowances.run(context)
    }
}

fn assign_cap(context: &Context, names: &[String], cap_wh: u32) -> anyhow::Result<BTreeMap<ChargerId, u32>> {
    names.iter().map(|name| Ok((context.books.get_charger(name)?, cap_wh))).collect()
}
