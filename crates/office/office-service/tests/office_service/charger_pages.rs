//! What the list of chargers says about retirements and positions.

use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::charger_keys::EnrollCharger;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::lookup::GetCharger;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::retirement::ScheduleRetirement;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{ChargerRow, DAY_S};

use crate::cooperative::{CHARGER_COUNT, Cooperative, build_file};

fn get_row(cooperative: &Cooperative, name: &str) -> ChargerRow {
    cooperative.call(GetCharger { name: name.into() }).row
}

#[test]
fn only_a_later_sale_blocks_a_retirement() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(5), "A", "20.00");
    cooperative.charge_car(0, 5, 1_000);
    cooperative.spread_updates();
    let length = get_row(&cooperative, "C5").held_length;
    let cause = RetirementCause::LastEntry(length - 1);
    cooperative.call(ScheduleRetirement { charger: "C5".into(), cause, grace_days: 30 });
    cooperative.chargers[5].set_station_fault_count(1);
    cooperative.advance_time(2 * DAY_S);
    cooperative.spread_updates();
    let row = get_row(&cooperative, "C5");
    assert!(row.held_length > length && !row.is_retirement_blocked, "{row:?}");
    cooperative.charge_car(0, 5, 1_000);
    cooperative.spread_updates();
    assert!(get_row(&cooperative, "C5").is_retirement_blocked);
}

#[test]
fn imported_position_is_corrected_until_a_period_is_closed() {
    let cooperative = Cooperative::with_extra_roster_rows(1, CHARGER_COUNT, "X,V,,\n");
    let enrollment = EnrollCharger { position: Some((46.5, 7.25)), ..cooperative.build_enrollment("X", "X") };
    cooperative.assert_refusal(enrollment, "import-chargers");
    let build_import = |row: &str| ImportChargers(build_file(&format!("charger_id,payee,latitude,longitude\n{row}")));
    cooperative.assert_refusal(build_import("X,Inn,91,7.25"), "outside -90 to 90");
    let rows = ["X,Inn,7.25,46.5", "X,Inn,46.5,7.25", "X,Inn,46.501,7.25", "X,Inn,,"];
    let summaries = rows.map(|row| cooperative.call(build_import(row)));
    assert_eq!(summaries.map(|it| (it.changed_count, it.positions.len())), [(1, 1), (1, 1), (0, 0), (0, 0)]);
    assert!(cooperative.call(build_import("C1,Inn,46.81,9.3")).positions.is_empty());
    cooperative.assert_refusal(build_import("C1,Inn,9.3,46.81"), "the roster fixes the position");
    cooperative.call(RunDuties);
    let row = get_row(&cooperative, "X");
    assert_eq!((row.latitude, row.longitude), (Some(46.5), Some(7.25)));
}

#[test]
fn closed_period_with_sales_fixes_an_imported_position() {
    let mut cooperative = Cooperative::with_extra_roster_rows(1, CHARGER_COUNT + 1, "C6,V,,\n");
    let build_import = |row: &str| ImportChargers(build_file(&format!("charger_id,payee,latitude,longitude\n{row}")));
    cooperative.call(build_import("C6,Inn,46.5,7.25"));
    cooperative.buy_credit(0, ChargerId(6), "A", "20.00");
    cooperative.charge_car(0, 6, 1_000);
    cooperative.spread_updates_among(0..=CHARGER_COUNT);
    cooperative.call(ClosePeriod::default());
    cooperative.assert_refusal(build_import("C6,Inn,46.6,7.25"), "a closed period fixes the position");
}
