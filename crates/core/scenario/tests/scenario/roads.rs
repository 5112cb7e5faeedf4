use cowbridge_scenario::{DAY_S, Road, Scenario, Season, build_demo_scenario};

/// 2027-11-15, 00:00 UTC.
const CLOSING_TIME: i64 = 1_826_236_800;

#[test]
fn yearly_season_keeps_its_dates_across_leap_years() {
    let season = Season { closing_time: CLOSING_TIME, opening_time: CLOSING_TIME + 30 * DAY_S, is_yearly: true };
    assert_eq!(season.find_closure(0), Some(season.closing_time..season.opening_time));
    assert_eq!(season.find_closure(season.opening_time).unwrap().start, CLOSING_TIME + 366 * DAY_S);
    let later_time = CLOSING_TIME + (40 * 365 + 10) * DAY_S;
    assert_eq!(season.find_closure(later_time + 29 * DAY_S).unwrap().start, later_time);
    assert!(!season.overlaps(later_time - DAY_S..later_time));
    assert_eq!(Season { is_yearly: false, ..season }.find_closure(season.opening_time), None);
}

#[test]
fn scenario_keeps_its_roads_in_its_files() {
    let (mut scenario, directory) = (build_demo_scenario(), tempfile::tempdir().unwrap());
    scenario.chargers[0].valley = "upper".into();
    let season = Some(Season { closing_time: DAY_S, opening_time: 2 * DAY_S, is_yearly: false });
    let road = Road { name: "a".into(), valleys: ["upper".into()].into(), season, min_tolerance: Some(2) };
    scenario.roads = vec![road.clone(), Road { name: "b".into(), season: None, min_tolerance: None, ..road }];
    scenario.write(directory.path()).unwrap();
    assert_eq!(Scenario::load(directory.path()).unwrap().roads, scenario.roads);
}
