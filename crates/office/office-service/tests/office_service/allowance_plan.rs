//! Rescue allowances within one total.

use std::path::PathBuf;

use cowbridge_office_service::allowance::{ListAllowances, RevokeAllowances};
use cowbridge_office_service::allowance_plan::PlanAllowances;
use cowbridge_office_service::{Actor, Call, Execute, Request};
use cowbridge_protocol::ChargerId;

use crate::cooperative::Cooperative;

const DAY_S: i64 = 86_400;

fn build_request(day_count: f64) -> PlanAllowances {
    PlanAllowances { day_count: Some(day_count), ..PlanAllowances::default() }
}

/// Returns a cooperative that sells 20 kWh a day at charger 0, with a plan for three days.
fn sign_plan() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.assert_refusal(build_request(3.0), "name a file of past sessions");
    cooperative.buy_credit(0, ChargerId(0), "A", "80.00");
    cooperative.charge_car(0, 0, 20_000);
    cooperative.spread_updates();
    cooperative.assert_refusal(build_request(0.0), "days=0 must be above 0");
    let report = cooperative.call(build_request(3.0));
    assert_eq!((report.max_loss_wh, report.top_up_wh), (60_000, 200_000));
    assert!(report.max_loss.unwrap().contains("24.00"));
    cooperative.spread_updates();
    cooperative
}

fn fit_caps(cooperative: &mut Cooperative) -> Vec<u32> {
    cooperative.advance_time(DAY_S);
    cooperative.spread_updates();
    let report = cooperative.call(ListAllowances);
    assert!(report.signed_bound_wh <= 60_000, "{report:?}");
    report.chargers.iter().map(|(_, row)| row.cap_wh).collect()
}

#[test]
fn restarted_office_raises_an_exhausted_cap_within_the_total() {
    let mut cooperative = sign_plan();
    let caps_wh = fit_caps(&mut cooperative);
    assert!(caps_wh[0] > 10 * caps_wh[1] && caps_wh[1] > 0, "caps_wh={caps_wh:?}");
    cooperative.charge_car(0, 1, caps_wh[1]);
    cooperative.spread_updates();
    cooperative.restart_office();
    let fitted_caps_wh = fit_caps(&mut cooperative);
    let unassigned_wh = 60_000 - caps_wh.iter().sum::<u32>();
    assert_eq!(fitted_caps_wh[..2], [caps_wh[0] / 10 * 9, caps_wh[1] + unassigned_wh]);
    // The lowered cap frees its share of the total once a purchase has cited it.
    cooperative.spread_updates();
    cooperative.charge_car(0, 0, 1_000);
    cooperative.charge_car(0, 1, unassigned_wh);
    let refitted_caps_wh = fit_caps(&mut cooperative);
    assert!(refitted_caps_wh[1] > 2 * caps_wh[1], "caps_wh={refitted_caps_wh:?}");
}

#[test]
fn fitting_restores_no_revoked_allowance() {
    let mut cooperative = sign_plan();
    let name = cooperative.call(ListAllowances).chargers.remove(1).0;
    assert_eq!(cooperative.call(RevokeAllowances { chargers: vec![name] }).budget_wh, Some(60_000));
    assert_eq!(fit_caps(&mut cooperative)[1], 0);
    assert_eq!(cooperative.call(RevokeAllowances { chargers: Vec::new() }).budget_wh, None);
    assert!(fit_caps(&mut cooperative).iter().all(|&cap_wh| cap_wh == 0));
}

#[test]
fn smaller_plan_reports_the_caps_that_can_still_be_cited() {
    let cooperative = sign_plan();
    let exposure_wh = cooperative.call(ListAllowances).signed_bound_wh;
    let report = cooperative.call(build_request(1.0));
    assert_eq!((report.max_loss_wh, report.earlier_exposure_wh), (exposure_wh, exposure_wh - 20_000));
}

/// Writes eight weeks in which each of 60 drivers buys 15 kWh every third day, every fourth time away from home.
fn write_history(cooperative: &Cooperative) -> PathBuf {
    let format_row = |index: i64| {
        let (driver, round) = (index % 60, index / 60);
        let charger = if (round + driver) % 4 == 0 { (driver + 1 + round / 4 % 5) % 6 } else { driver % 6 };
        format!("{},D{driver},C{charger},15000\n", index * DAY_S / 20)
    };
    let (path, rows) = (cooperative.get_path("history.csv"), String::from_iter((0..56 * 20).map(format_row)));
    std::fs::write(&path, format!("time,driver_id,charger_id,delivered_wh\n{rows}")).unwrap();
    path
}

#[test]
fn plan_for_a_served_share_is_the_smallest_that_is_expected_to_serve_it() {
    let cooperative = Cooperative::new(1);
    let build_request = |served_percent, day_count| PlanAllowances {
        served_percent,
        day_count,
        history: Some(write_history(&cooperative)),
        ..PlanAllowances::default()
    };
    let preview = |request: PlanAllowances| {
        let request = Request { actor: Actor::Shell, is_dry_run: true, action: request.into() };
        PlanAllowances::extract_output(cooperative.service.as_ref().unwrap().execute(request).unwrap())
    };
    let [low, high] = [97.0, 99.5].map(|percent| preview(build_request(Some(percent), None)));
    assert!(low.served_share_without < 0.97 && low.served_share_with >= 0.97 && high.served_share_with >= 0.995);
    assert!(low.max_loss_wh < high.max_loss_wh, "{low:?} {high:?}");
    assert!(preview(build_request(None, Some(high.day_count / 1.2))).served_share_with < 0.995);
    let online = preview(PlanAllowances { online_interval_days: Some(1.0), ..build_request(Some(99.5), None) });
    assert!(online.online_share == 1.0 && online.max_loss_wh < high.max_loss_wh, "{online:?} {high:?}");

    let unreachable = PlanAllowances { driver_limit_wh: Some(100), ..build_request(Some(99.5), None) };
    cooperative
        .assert_refusal(unreachable, "no allowance is expected to serve 99.5% of the demand: with a limit of 0.1 kWh");
    cooperative.assert_refusal(build_request(Some(101.0), None), "served_percent=101 must be above 0 and at most 100");
    cooperative.assert_refusal(build_request(Some(99.0), Some(3.0)), "either the days or the served share");
    assert_eq!(cooperative.call(ListAllowances).budget_wh, None);
    cooperative.call(build_request(Some(99.5), None));
    assert_eq!(cooperative.call(ListAllowances).budget_wh, Some(high.max_loss_wh));
}
