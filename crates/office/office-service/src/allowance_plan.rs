//! Rescue allowances that are sized from past traffic, within one total.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::ensure;
use cowbridge_office::{
    AllowanceBasis, AllowancePlanner, AllowanceSizer, AssessedPlan, DEFAULT_DRIVER_LIMIT_WH, MAX_PLAN_DAY_COUNT,
};
use cowbridge_phone::Region;
use cowbridge_placement::{DriverAssumptions, PastSession, ServedShareModel, Traffic};
use cowbridge_protocol::{ChargerId, Directory};
use cowbridge_scenario::{Charger, DAY_S, Visit, load_traffic};
use cowbridge_treasury::{Prices, RecentSales, TreasuryError};
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

/// Of the office's own sessions.
const TRAFFIC_DAY_COUNT: i64 = 28;
pub const DEFAULT_SERVED_PERCENT: f64 = 99.0;

/// Signs a total and the first caps. A dry run returns the same report.
#[derive(Default, Deserialize, Serialize)]
pub struct PlanAllowances {
    /// The largest possible loss, in days of the cooperative's mean sales.
    pub day_count: Option<f64>,
    /// In place of `day_count`: the plan is the smallest that is expected to serve this share of the demand. Without
    /// either, it is [`DEFAULT_SERVED_PERCENT`].
    pub served_percent: Option<f64>,
    pub driver_limit_wh: Option<u32>,
    /// The typical top-up, for the estimates. The default is the mean of the recent ones.
    pub top_up_wh: Option<u32>,
    /// The drivers whose phones reach the office, for the estimates. The default is all with `online_interval_days`, and
    /// otherwise those that have done so lately.
    pub online_percent: Option<f64>,
    pub online_interval_days: Option<f64>,
    /// A CSV file of past sessions, in place of the office's own. Only the shell may name one.
    pub history: Option<PathBuf>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AllowancePlanReport {
    pub session_count: usize,
    pub traffic_day_count: f64,
    pub daily_sales_wh: u64,
    pub charger_count: usize,
    pub min_cap_wh: u32,
    pub max_cap_wh: u32,
    pub driver_limit_wh: u32,
    /// The requested loss, in days of mean sales.
    pub day_count: f64,
    /// Beyond what is already lost.
    pub max_loss_wh: u64,
    /// The part of `max_loss_wh` beyond the requested days: earlier caps that chargers can still cite.
    pub earlier_exposure_wh: u64,
    /// `max_loss_wh` at today's price, with its currency; `None` if no price is set.
    pub max_loss: Option<String>,
    /// The size of a top-up that the estimates assume.
    pub top_up_wh: u32,
    /// The share of the drivers that the estimates assume to be online, and how often.
    pub online_share: f64,
    pub online_interval_days: f64,
    /// Estimates for the next twelve weeks.
    pub served_share_without: f64,
    pub served_share_with: f64,
}

/// What `office init` says about allowances.
#[derive(Debug, Serialize)]
pub struct AllowanceHint {
    pub served_share_without: f64,
    /// The days of sales and the energy that serve [`DEFAULT_SERVED_PERCENT`]; `None` if no plan does.
    pub plan: Option<(f64, u64)>,
}

fn convert_visits(visits: &[Visit]) -> Vec<PastSession> {
    let convert =
        |it: &Visit| PastSession { time: it.time, driver: it.driver, charger: it.charger, energy_wh: it.delivered_wh };
    visits.iter().map(convert).collect()
}

impl AllowanceHint {
    /// Returns `None` if `visits` state no energy.
    pub(crate) fn compute(directory: Directory, visits: &[Visit], online_interval_s: Option<i64>) -> Option<Self> {
        visits.iter().find(|visit| visit.delivered_wh > 0)?;
        let (basis, sessions) = (&AllowanceBasis::from_founding(directory.count_logs()), convert_visits(visits));
        let (region, traffic) = (Region::new(directory), &Traffic::new(sessions.iter().copied()));
        let mut assumptions = DriverAssumptions::default();
        if let Some(interval_s) = online_interval_s {
            (assumptions.online_share, assumptions.online_interval_s) = (1.0, interval_s as f64);
        }
        let model = &ServedShareModel::new(region.get_charger_map(), &sessions, assumptions);
        let sizer = AllowanceSizer { basis, traffic, model, driver_limit_wh: DEFAULT_DRIVER_LIMIT_WH };
        let plan = sizer.find_smallest_plan(DEFAULT_SERVED_PERCENT / 100.0).ok();
        let served_share_without = model.estimate_served_share(&BTreeMap::new(), 0);
        Some(Self { served_share_without, plan: plan.map(|it| (it.day_count, it.plan.max_loss_wh)) })
    }
}

impl PlanAllowances {
    fn load_sessions(&self, context: &Context) -> anyhow::Result<Vec<PastSession>> {
        let Some(path) = &self.history else {
            let rows = RecentSales::new(&context.books.treasury)
                .list_recent_sessions(context.time - TRAFFIC_DAY_COUNT * DAY_S..=context.time)?;
            ensure!(
                rows.iter().any(|row| row.delivered_wh > 0),
                "no sale of the last {TRAFFIC_DAY_COUNT} days is final; name a file of past sessions with --history"
            );
            return Ok(Vec::from_iter(rows.into_iter().map(|row| PastSession {
                time: row.start_time,
                driver: row.driver.0,
                charger: row.charger,
                energy_wh: row.delivered_wh,
            })));
        };
        let directory = context.books.office.get_node().get_replica().get_directory();
        let name_charger = |charger| Charger {
            id: directory.format_charger(charger),
            valley: String::new(),
            latitude: None,
            longitude: None,
        };
        let visits =
            load_traffic(path, &Vec::from_iter(ChargerId::range(0..directory.count_logs() as u32).map(name_charger)))?
                .visits;
        ensure!(
            visits.iter().any(|visit| visit.delivered_wh > 0),
            "{} has no row with a positive delivered_wh",
            path.display()
        );
        Ok(convert_visits(&visits))
    }

    fn choose_assumptions(&self, context: &Context) -> anyhow::Result<DriverAssumptions> {
        let (defaults, registry) = (DriverAssumptions::default(), context.books.office.get_registry()?);
        let online_percent = self.online_percent.or(self.online_interval_days.map(|_| 100.0));
        let mean_top_up_wh = RecentSales::new(&context.books.treasury).find_mean_top_up_wh()?;
        Ok(DriverAssumptions {
            top_up_wh: self.top_up_wh.or(mean_top_up_wh).unwrap_or(defaults.top_up_wh),
            online_share: online_percent.map_or_else(|| registry.compute_online_share(context.time), |it| it / 100.0),
            online_interval_s: self.online_interval_days.map_or(defaults.online_interval_s, |it| it * DAY_S as f64),
        })
    }

    fn check_arguments(&self) -> anyhow::Result<()> {
        ensure!(self.day_count.is_none() || self.served_percent.is_none(), "give either the days or the served share");
        for (name, value, max_value) in [
            ("days", self.day_count, MAX_PLAN_DAY_COUNT),
            ("served_percent", self.served_percent, 100.0),
            ("online_interval_days", self.online_interval_days, MAX_PLAN_DAY_COUNT),
        ] {
            let value = value.unwrap_or(max_value);
            ensure!(value > 0.0 && value <= max_value, "{name}={value} must be above 0 and at most {max_value}");
        }
        let percent = self.online_percent.unwrap_or(0.0);
        ensure!((0.0..=100.0).contains(&percent), "online_percent={percent} must be from 0 to 100");
        Ok(())
    }
}

impl Command for PlanAllowances {
    type Output = AllowancePlanReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<AllowancePlanReport> {
        self.check_arguments()?;
        context.books.require_all_records()?;
        let (sessions, assumptions) = (self.load_sessions(context)?, self.choose_assumptions(context)?);
        let (books, driver_limit_wh) = (&mut *context.books, self.driver_limit_wh.unwrap_or(DEFAULT_DRIVER_LIMIT_WH));
        let region = Region::new(books.office.get_node().get_replica().get_directory().clone());
        let model = &ServedShareModel::new(region.get_charger_map(), &sessions, assumptions);
        let (traffic, basis) =
            (&Traffic::new(sessions.iter().copied()), &AllowancePlanner::new(&mut books.office).read_basis()?);
        let sizer = AllowanceSizer { basis, traffic, model, driver_limit_wh };
        let AssessedPlan { day_count, plan, served_share: served_share_with } = match self.day_count {
            Some(day_count) => sizer.assess_plan(day_count),
            None => sizer.find_smallest_plan(self.served_percent.unwrap_or(DEFAULT_SERVED_PERCENT) / 100.0)?,
        };
        let max_loss = match Prices::new(&books.treasury).get_tariff_at(context.time) {
            Err(TreasuryError::NoTariff) => None,
            tariff => Some(
                Prices::new(&books.treasury)
                    .get_currency()?
                    .format_amount(tariff?.compute_value_minor(plan.max_loss_wh.try_into()?)),
            ),
        };
        if !context.is_dry_run {
            AllowancePlanner::new(&mut books.office).sign_allowance_plan(&plan, context.time)?;
        }
        Ok(AllowancePlanReport {
            session_count: sessions.len(),
            traffic_day_count: traffic.day_count,
            daily_sales_wh: traffic.compute_sales_wh(1.0),
            charger_count: plan.caps_wh.len(),
            min_cap_wh: plan.caps_wh.values().copied().min().unwrap_or(0),
            max_cap_wh: plan.caps_wh.values().copied().max().unwrap_or(0),
            driver_limit_wh,
            day_count,
            max_loss_wh: plan.max_loss_wh,
            earlier_exposure_wh: plan.max_loss_wh.saturating_sub(traffic.compute_sales_wh(day_count)),
            max_loss,
            top_up_wh: assumptions.top_up_wh,
            online_share: assumptions.online_share,
            online_interval_days: assumptions.online_interval_s / DAY_S as f64,
            served_share_without: model.estimate_served_share(&BTreeMap::new(), 0),
            served_share_with,
        })
    }
}
