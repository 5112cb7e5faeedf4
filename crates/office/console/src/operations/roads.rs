//! The roads that may close.

use cowbridge_office_service::imports::InputFile;
use cowbridge_office_service::roads::{ImportRoads, RemoveRoad, RoadReport};
use cowbridge_tables::TableWriter;
use cowbridge_treasury::Role;
use maud::{Markup, html};

use super::{Operation, Outcome, render_file_input};
use crate::forms::{Input, render_checkbox, render_hidden_input};
use crate::view::View;
use crate::widgets::{render_cells, render_table};

pub const DECLARE_ROAD: Operation = Operation {
    path: "/validators/roads/declare",
    parent_path: "/validators",
    title: "Declare a road",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "Validators then stay on one side of it, wherever that costs no tolerance." }
            (Input::new(view, "road", "Name").with_hint("It replaces a road of the same name."))
            (Input::new(view, "valleys", "Valleys that its closure cuts off").with_hint("Separate them with semicolons."))
            (Input::new(view, "closes", "Closes on").with_type("date").with_hint("Without dates, it may close at any time.").make_optional())
            (Input::new(view, "opens", "Opens on").with_type("date").make_optional())
            (render_checkbox(view, "is_once", "Only this once, and not every year"))
            (Input::new(view, "tolerated_liars", "Fewest liars that those valleys may tolerate")
                .with_hint("Leave it empty to keep the full tolerance. A small side then waits for the road.")
                .make_optional())
        })
    },
    run: |view| submit_roads(view, build_road_file(view)?),
};

pub const IMPORT_ROADS: Operation = Operation {
    path: "/validators/roads/import",
    parent_path: "/validators",
    title: "Import roads",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let hint = "It has the columns road and valley, and optionally closes, opens, yearly and tolerated_liars.";
        Ok(render_file_input(view, "CSV file", hint))
    },
    run: |view| submit_roads(view, view.fields.require_file()?),
};

pub const REMOVE_ROAD: Operation = Operation {
    path: "/validators/roads/remove",
    parent_path: "/validators",
    title: "Remove a road",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(
            html! { p { "Plans no longer respect " (view.fields.require_text("road")?) "." } (render_hidden_input(view, "road")?) },
        )
    },
    run: |view| {
        let report = view.submit(RemoveRoad { name: view.fields.require_text("road")? })?;
        Ok(Outcome::new("/validators", render_roads(&report, |_| html! {})))
    },
};

/// Lets the typed values pass the same checks as imported ones.
fn build_road_file(view: &View) -> anyhow::Result<InputFile> {
    let (road, valleys) = (view.fields.require_text("road")?, view.fields.require_text("valleys")?);
    let [closes, opens, tolerance] =
        ["closes", "opens", "tolerated_liars"].map(|it| view.fields.find_text(it).unwrap_or_default());
    let yearly = if view.fields.is_checked("is_once") { "no" } else { "yes" };
    let mut writer = TableWriter::new(Vec::new(), &["road", "valley", "closes", "opens", "yearly", "tolerated_liars"])?;
    for valley in valleys.split(';').map(str::trim).filter(|valley| !valley.is_empty()) {
        writer.write_row(&[&road, &valley, &closes, &opens, &yearly, &tolerance])?;
    }
    let name = format!("form for {road}").into();
    Ok(InputFile { name, canonical_path: None, modification_time: None, bytes: writer.finish()? })
}

/// The confirmation of the preview, which states the risk, accepts it.
fn submit_roads(view: &View, file: InputFile) -> anyhow::Result<Outcome> {
    let report = view.submit(ImportRoads { file, accepts_risk: true })?;
    Ok(Outcome::new("/validators", render_roads(&report, |_| html! {})))
}

/// `render_action` gets the name of each road.
pub fn render_roads(report: &RoadReport, render_action: impl Fn(&str) -> Markup) -> Markup {
    let rows = report.roads.iter().map(|road| {
        let valleys = Vec::from_iter(road.valleys.iter().map(String::as_str)).join(", ");
        let tolerance = road.min_tolerance.map_or("full".into(), |count| format!("down to {count} liars"));
        render_cells![road.name, road.format_season(), valleys, tolerance, render_action(&road.name)]
    });
    html! {
        (render_table(["Road", "Closes", "Cuts off", "Their tolerance", "Action"], rows, "No road is declared."))
        @for impact in &report.impacts {
            @if impact.reduced_tolerances.is_empty() { p { (impact) } } @else { p.alert.message { (impact) } }
        }
        @if !report.are_plans_automatic && !report.roads.is_empty() {
            p.alert { "Automatic plans are off. Plan new validators within the two weeks before a closure." }
        }
    }
}
