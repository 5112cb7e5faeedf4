//! Declaring roads.

use cowbridge_office_service::roads::{ImportRoads, ListRoads, RemoveRoad};

use crate::cooperative::{Cooperative, build_file};

const HEADER: &str = "Road;Valley;Closes;Opens;Tolerated liars\n";

/// Valley Upper has four chargers.
fn create_cooperative() -> Cooperative {
    let rows = String::from_iter((0..4).map(|index| format!("U{index},Upper,46.9{index},9.4\n")));
    Cooperative::with_extra_roster_rows(1, 4, &rows)
}

fn build_import(rows: &str, accepts_risk: bool) -> ImportRoads {
    ImportRoads { file: build_file(&format!("{HEADER}{rows}")), accepts_risk }
}

fn list_seasons(cooperative: &Cooperative) -> Vec<String> {
    cooperative.call(ListRoads).roads.iter().map(|road| format!("{} {}", road.name, road.format_season())).collect()
}

#[test]
fn import_replaces_roads_by_name_and_shows_the_waiting_valleys() {
    let cooperative = create_cooperative();
    let report = cooperative.call(build_import("Furka;upper;15.11.2040;01.05.2041;\nGorge;V;;;\n", false));
    assert!(report.impacts.iter().all(|impact| impact.waiting_valleys.contains(&"Upper".into())), "{report:?}");
    assert_eq!(list_seasons(&cooperative), ["Furka from 2040-11-15 until 2041-05-01, every year", "Gorge at any time"]);
    cooperative.call(build_import("FURKA;Upper;;;\n", false));
    assert_eq!(list_seasons(&cooperative), ["FURKA at any time", "Gorge at any time"]);
    cooperative.call(RemoveRoad { name: "gorge".into() });
    assert_eq!(list_seasons(&cooperative), ["FURKA at any time"]);
    cooperative.assert_refusal(RemoveRoad { name: "Gorge".into() }, "no road is named \"Gorge\"");
}

#[test]
fn invalid_row_is_named_and_declares_nothing() {
    let cooperative = create_cooperative();
    for (rows, expected_text) in [
        ("Gorge;V;;;\nFurka;Lower;;;\n", "is no valley of the charger roster"),
        ("Furka;Upper;2040-11-15;;\n", "needs a value in the column opens"),
        ("Furka;Upper;2040-11-15;2040-05-01;\n", "is not after the value of closes"),
        ("Furka;Upper;2040-11-15;2042-05-01;\n", "the column yearly must be no"),
        ("Furka;Upper;;;0\n", "is not between 1 and 16"),
        ("Furka;Upper;;;\nFurka;V;;;\n", "has every valley behind it"),
        ("Furka;Upper;;;\nFurka;Upper;2040-11-15;2041-05-01;\n", "has other dates"),
    ] {
        cooperative.assert_refusal(build_import(rows, true), expected_text);
    }
    let file = build_file("road,valley,from,until\nFurka,Upper,2040-11-15,2041-05-01\n");
    cooperative.assert_refusal(ImportRoads { file, accepts_risk: true }, "lacks the columns closes and opens");
    assert_eq!(list_seasons(&cooperative), [""; 0]);
}

#[test]
fn lower_tolerance_needs_the_acceptance_of_its_stated_risk() {
    let cooperative = create_cooperative();
    cooperative
        .assert_refusal(build_import("Furka;Upper;;;1\n", false), "Risk: the 4 validators of Upper tolerate only 1");
    assert_eq!(list_seasons(&cooperative), [""; 0]);
    let impact = cooperative.call(build_import("Furka;Upper;;;1\n", true)).impacts.remove(0);
    assert!(!impact.waiting_valleys.contains(&"Upper".into()), "{impact}");
    cooperative.call(build_import("Gorge;V;;;\n", false));
}

#[test]
fn roads_that_a_backup_lacks_return_with_the_records() {
    let mut cooperative = create_cooperative();
    cooperative.call(build_import("Furka;Upper;;;\n", false));
    cooperative.back_up_office();
    cooperative.call(build_import("Gorge;V;;;\n", false));
    cooperative.call(RemoveRoad { name: "Furka".into() });
    cooperative.spread_updates_among(0..4);
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(list_seasons(&cooperative), ["Furka at any time"]);
    // It must not declare the removed road again.
    cooperative.call(build_import("Tunnel;V;;;\n", false));
    cooperative.spread_updates_among(0..4);
    assert_eq!(list_seasons(&cooperative), ["Gorge at any time", "Tunnel at any time"]);
}
