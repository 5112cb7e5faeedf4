//! Divides one signed total among the chargers' caps, and moves it to where drivers borrow.
//!
//! Invariant: no cap is raised unless the sum of the [exposures](crate::AllowanceBalance::exposure_wh) then stays
//! within the total. A lowered cap frees its difference only once the charger's citation of it is final.

use std::collections::BTreeMap;

use cowbridge_placement::{Traffic, compute_cap_shares};
use cowbridge_protocol::{AllowanceBudget, ChargerId, MAX_AMOUNT_WH, PrivateRecord, STEP_WH};

use crate::{AllowanceBalance, AllowanceIssuer, Allowances, Office, OfficeError, RecordStatus};

/// Share of the total that no cap gets, so that a new or exhausted charger need not wait for other caps to fall.
const UNASSIGNED_SHARE: f64 = 0.03;
const FITTING_INTERVAL_S: u64 = 86_400;
/// A cap is raised when the debts exceed this share of it. Lower ones are chance at a quiet charger, and the steps are
/// small for the same reason. `journal/decisions/credit/allowance-plan.md` has the served share with larger ones.
const HIGH_UTILIZATION: f64 = 0.85;
const RAISE_FACTOR: f64 = 1.25;
/// A cap below this share of its fair one, such as a new charger's, is raised to that at once.
const MIN_FAIR_SHARE: f64 = 0.5;
/// Only a cap that is used less than this is lowered.
const LOW_UTILIZATION: f64 = 0.15;
/// Share of a cap that is kept when it is lowered.
const REDUCTION_FACTOR: f64 = 0.9;

/// What [`crate::AllowancePlanner::sign_allowance_plan`] signs.
#[derive(Clone, Debug)]
pub struct AllowancePlan {
    pub budget: AllowanceBudget,
    pub caps_wh: BTreeMap<ChargerId, u32>,
    /// Beyond what is already lost. It exceeds the requested amount only by earlier caps that can still be cited.
    pub max_loss_wh: u64,
}

impl AllowanceBalance {
    /// Returns the part of the cap that no loss occupies.
    fn get_usable_cap_wh(&self) -> f64 {
        self.cap_wh.saturating_sub(self.lost_wh).into()
    }

    fn get_repayable_wh(&self) -> f64 {
        self.outstanding_wh.saturating_sub(self.lost_wh).into()
    }

    /// Returns the cap with about `usable_cap_wh`. It is never 0, which would revoke the allowance.
    fn compute_cap_wh(&self, usable_cap_wh: f64) -> u32 {
        (usable_cap_wh as u32).saturating_add(self.lost_wh).clamp(STEP_WH, MAX_AMOUNT_WH) / STEP_WH * STEP_WH
    }
}

fn sum_exposures_wh<'a>(rows: impl IntoIterator<Item = &'a AllowanceBalance>) -> u64 {
    rows.into_iter().map(|row| u64::from(row.exposure_wh)).sum()
}

/// Returns the `targets` as caps, with all raises scaled down until they add at most `free_wh` to the exposures.
fn limit_raises(targets: &[(&AllowanceBalance, u32)], free_wh: u64) -> BTreeMap<ChargerId, u32> {
    let get_raise_wh = |&(row, cap_wh): &(&AllowanceBalance, u32)| u128::from(cap_wh.saturating_sub(row.exposure_wh));
    let requested_wh = targets.iter().map(get_raise_wh).sum::<u128>().max(1);
    let limit_raise = |target @ &(row, cap_wh): &(&AllowanceBalance, u32)| {
        let raise_wh = get_raise_wh(target) * requested_wh.min(free_wh.into()) / requested_wh;
        (row.charger, cap_wh.min(row.exposure_wh + raise_wh as u32 / STEP_WH * STEP_WH))
    };
    targets.iter().map(limit_raise).filter(|&(_, cap_wh)| cap_wh > 0).collect()
}

/// Returns the caps that should change. `rows` are the chargers that may lend, and `free_wh` is the total less the
/// exposures of all chargers. While that is negative, no cap is raised, not even to an earlier one.
fn fit_caps(rows: &[AllowanceBalance], free_wh: i64) -> BTreeMap<ChargerId, u32> {
    let assigned_wh: f64 = rows.iter().map(AllowanceBalance::get_usable_cap_wh).sum();
    let exposed_wh: f64 = rows.iter().map(|row| f64::from(row.exposure_wh) - f64::from(row.lost_wh)).sum();
    let usable_wh = (exposed_wh + free_wh as f64).max(0.0);
    let shares = compute_cap_shares(&Vec::from_iter(rows.iter().map(AllowanceBalance::get_repayable_wh)));
    let fair_caps_wh = shares.iter().map(|share| share * usable_wh * (1.0 - UNASSIGNED_SHARE));
    let (mut targets, mut reductions) = (Vec::new(), Vec::new());
    // What must be freed for the raises, and to restore half of the unassigned share.
    let mut deficit_wh = assigned_wh - usable_wh * (1.0 - UNASSIGNED_SHARE / 2.0);
    for (row, fair_cap_wh) in rows.iter().zip(fair_caps_wh) {
        let (cap_wh, debt_wh) = (row.get_usable_cap_wh(), row.get_repayable_wh());
        if f64::from(row.outstanding_wh) >= HIGH_UTILIZATION * f64::from(row.cap_wh) {
            let raised_wh = if debt_wh >= HIGH_UTILIZATION * cap_wh { RAISE_FACTOR * cap_wh } else { cap_wh };
            let target_wh = if cap_wh < MIN_FAIR_SHARE * fair_cap_wh { fair_cap_wh } else { raised_wh };
            deficit_wh += target_wh - cap_wh;
            targets.extend((free_wh >= 0).then(|| (row, row.compute_cap_wh(target_wh).max(row.cap_wh))));
        } else if debt_wh < LOW_UTILIZATION * cap_wh && fair_cap_wh < REDUCTION_FACTOR * cap_wh {
            reductions.push((fair_cap_wh / cap_wh, row));
        }
    }
    reductions.sort_by(|a, b| a.0.total_cmp(&b.0));
    for (_, row) in reductions {
        if deficit_wh > 0.0 {
            deficit_wh -= (1.0 - REDUCTION_FACTOR) * row.get_usable_cap_wh();
            targets.push((row, row.compute_cap_wh(REDUCTION_FACTOR * row.get_usable_cap_wh())));
        }
    }
    let mut caps_wh = limit_raises(&targets, free_wh.max(0) as u64);
    for (row, _) in targets {
        if caps_wh.get(&row.charger) == Some(&row.cap_wh) {
            caps_wh.remove(&row.charger);
        }
    }
    caps_wh
}

/// The allowances and losses on which a plan builds.
pub struct AllowanceBasis {
    /// For the active chargers.
    rows: Vec<AllowanceBalance>,
    stopped_rows: Vec<AllowanceBalance>,
    forgiveness_wh: u64,
}

impl AllowanceBasis {
    /// Returns the basis of a cooperative that has just been founded.
    pub fn from_founding(charger_count: usize) -> Self {
        let rows =
            ChargerId::range(0..charger_count as u32).map(|charger| AllowanceBalance { charger, ..Default::default() });
        Self { rows: rows.collect(), stopped_rows: Vec::new(), forgiveness_wh: 0 }
    }

    /// Sizes the caps from `traffic`, so that further losses cannot exceed the sales of `day_count` days.
    pub fn draft_plan(&self, traffic: &Traffic, day_count: f64, driver_limit_wh: u32) -> AllowancePlan {
        let (Self { rows, stopped_rows, forgiveness_wh }, amount_wh) = (self, traffic.compute_sales_wh(day_count));
        let sum_lost_wh = |rows: &[AllowanceBalance]| rows.iter().map(|row| u64::from(row.lost_wh)).sum::<u64>();
        let total_wh = amount_wh.saturating_add(sum_lost_wh(rows) + sum_exposures_wh(stopped_rows) + forgiveness_wh);
        let exposure_wh = sum_exposures_wh(rows.iter().chain(stopped_rows)) + forgiveness_wh;
        let get_demand_wh =
            |row: &AllowanceBalance| traffic.visitor_demand_wh.get(row.charger.to_index()).copied().unwrap_or(0.0);
        let shares = compute_cap_shares(&Vec::from_iter(rows.iter().map(get_demand_wh)));
        let assigned_wh = amount_wh as f64 * (1.0 - UNASSIGNED_SHARE);
        let targets =
            Vec::from_iter(rows.iter().zip(shares).map(|(row, share)| (row, row.compute_cap_wh(share * assigned_wh))));
        AllowancePlan {
            budget: AllowanceBudget { total_wh, driver_limit_wh },
            caps_wh: limit_raises(&targets, total_wh.saturating_sub(exposure_wh)),
            max_loss_wh: total_wh.max(exposure_wh) - sum_lost_wh(rows) - sum_lost_wh(stopped_rows) - forgiveness_wh,
        }
    }

    /// Returns the part of each cap of `plan` that no loss occupies.
    pub(crate) fn list_usable_caps(&self, plan: &AllowancePlan) -> BTreeMap<ChargerId, u32> {
        let subtract_loss =
            |row: &AllowanceBalance| Some((row.charger, plan.caps_wh.get(&row.charger)?.saturating_sub(row.lost_wh)));
        self.rows.iter().filter_map(subtract_loss).collect()
    }
}

pub struct AllowancePlanner<'a> {
    office: &'a mut Office,
}

impl<'a> AllowancePlanner<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Returns a row for every active charger, and the rows of the others.
    fn partition_allowances(&mut self) -> Result<(Vec<AllowanceBalance>, Vec<AllowanceBalance>), OfficeError> {
        let mut rows = BTreeMap::from_iter(
            AllowanceIssuer::new(self.office).list_allowance_balances()?.into_iter().map(|row| (row.charger, row)),
        );
        let take_row = |charger| rows.remove(&charger).unwrap_or(AllowanceBalance { charger, ..Default::default() });
        let directory = self.office.node.get_replica().get_directory();
        let chargers = Allowances::new(self.office)
            .assign_equal_caps(0)
            .into_keys()
            .filter(|&charger| directory.get_charger(charger).is_some());
        Ok((chargers.map(take_row).collect(), rows.into_values().collect()))
    }

    pub fn read_basis(&mut self) -> Result<AllowanceBasis, OfficeError> {
        let (rows, stopped_rows) = self.partition_allowances()?;
        Ok(AllowanceBasis { rows, stopped_rows, forgiveness_wh: Allowances::new(self.office).sum_forgiveness_wh() })
    }

    /// `plan` must be from [`Self::read_basis`], with no allowance signed since.
    pub fn sign_allowance_plan(&mut self, plan: &AllowancePlan, time: i64) -> Result<(), OfficeError> {
        self.office.sign_private(&PrivateRecord::AllowanceBudget(Some(plan.budget)), time)?;
        self.office.last_fitting_time = Some(time);
        AllowanceIssuer::new(self.office).sign_allowances(&plan.caps_wh, plan.budget.driver_limit_wh, time)
    }

    pub fn get_allowance_budget(&mut self) -> Result<Option<AllowanceBudget>, OfficeError> {
        Ok(self.office.get_registry()?.allowance_budget.and_then(|(_, budget)| budget))
    }

    /// Leaves the caps as they are, and stops fitting them.
    pub fn end_allowance_budget(&mut self, time: i64) -> Result<(), OfficeError> {
        if self.get_allowance_budget()?.is_some() {
            self.office.sign_private(&PrivateRecord::AllowanceBudget(None), time)?;
        }
        Ok(())
    }

    /// Adjusts the caps within the signed budget, if there is one, at most once a day. A charger whose allowance was
    /// revoked after the budget gets none. Returns the number of changed caps.
    pub fn fit_allowances(&mut self, time: i64) -> Result<usize, OfficeError> {
        let Some((budget_record, Some(budget))) = self.office.get_registry()?.allowance_budget else { return Ok(0) };
        if self.office.last_fitting_time.is_some_and(|last_time| time.abs_diff(last_time) < FITTING_INTERVAL_S) {
            return Ok(0);
        }
        // A lost record may hold a higher cap than any that the exposures count.
        RecordStatus::new(self.office).require_all_records()?;
        let (mut rows, stopped_rows) = self.partition_allowances()?;
        let used_wh =
            sum_exposures_wh(rows.iter().chain(&stopped_rows)) + Allowances::new(self.office).sum_forgiveness_wh();
        let free_wh = i64::try_from(budget.total_wh).unwrap_or(i64::MAX) - used_wh as i64;
        let histories = &self.office.registry.allowances;
        rows.retain(|row| {
            row.cap_wh > 0 || histories.get(&row.charger).is_none_or(|history| history.get_newest().0 < budget_record)
        });
        let caps_wh = fit_caps(&rows, free_wh);
        AllowanceIssuer::new(self.office).sign_allowances(&caps_wh, budget.driver_limit_wh, time)?;
        self.office.last_fitting_time = Some(time);
        Ok(caps_wh.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOTAL_WH: u64 = 10_000_000;

    /// Returns the rows after 60 daily fittings, in which each charger lends up to its demand and its cited cap.
    fn fit_repeatedly(demands_wh: [u32; 10], is_cut_off: fn(ChargerId) -> bool) -> Vec<AllowanceBalance> {
        let build_row = |charger| {
            let cap_wh = if charger < ChargerId(9) { 1_000_000 } else { 0 };
            AllowanceBalance { charger, cap_wh, exposure_wh: cap_wh, ..Default::default() }
        };
        let mut rows = Vec::from_iter(ChargerId::range(0..10).map(build_row));
        for day in 0..60 {
            let caps_wh = fit_caps(&rows, (TOTAL_WH - sum_exposures_wh(&rows)) as i64);
            assert!(day < 50 || caps_wh.is_empty(), "the caps oscillate: {caps_wh:?}");
            for (row, demand_wh) in rows.iter_mut().zip(demands_wh) {
                row.cap_wh = caps_wh.get(&row.charger).copied().unwrap_or(row.cap_wh);
                let is_cited = day % 3 == 2 && !is_cut_off(row.charger);
                row.exposure_wh = if is_cited { row.cap_wh } else { row.exposure_wh.max(row.cap_wh) };
                row.outstanding_wh = demand_wh.min(row.exposure_wh);
            }
            assert!(sum_exposures_wh(&rows) <= TOTAL_WH, "day={day}: {rows:?}");
        }
        rows
    }

    #[test]
    fn caps_move_to_an_exhausted_and_a_new_charger() {
        let demands_wh = [3_000_000, 400_000, 50_000, 50_000, 50_000, 0, 0, 0, 0, 500_000];
        let rows = fit_repeatedly(demands_wh, |_| false);
        assert!(rows.iter().zip(demands_wh).all(|(row, demand_wh)| row.cap_wh > demand_wh + 100_000), "{rows:?}");
    }

    #[test]
    fn no_cap_returns_to_an_earlier_one_beyond_the_total() {
        let build_row = |charger| {
            let outstanding_wh = if charger == ChargerId(0) { 30_000 } else { 0 };
            AllowanceBalance { charger, cap_wh: 34_000, exposure_wh: 500_000, outstanding_wh, ..Default::default() }
        };
        let rows = Vec::from_iter(ChargerId::range(0..4).map(build_row));
        let caps_wh = fit_caps(&rows, 150_000 - sum_exposures_wh(&rows) as i64);
        assert!(caps_wh.values().all(|&cap_wh| cap_wh <= 34_000), "{caps_wh:?}");
    }

    #[test]
    fn uncited_reductions_fund_no_raise() {
        let rows = fit_repeatedly([9_000_000, 0, 0, 0, 0, 0, 0, 0, 0, 0], |charger| charger > ChargerId(0));
        assert!(rows[1].cap_wh < 1_000_000 && (1_000_001..=2_000_000).contains(&rows[0].cap_wh), "{rows:?}");
    }
}
