//! The map and the lag chart, in inline SVG. The stylesheet gives the colours.

use std::collections::BTreeMap;

use cowbridge_treasury::{ChargerRow, DAY_S, LagDay, Standing};
use jiff::Timestamp;
use maud::{Markup, html};

use crate::format::format_age;
use crate::widgets::format_charger_url;

const MAP_SIZE: (f64, f64) = (640.0, 480.0);
const CHART_SIZE: (f64, f64) = (560.0, 190.0);
const MARGIN: f64 = 36.0;
/// A larger map has one point for each cell.
const MAX_POINT_COUNT: usize = 2_000;
const CELL_SIZE: f64 = 10.0;

/// CSS class and legend.
const UPDATE_AGE_CLASSES: [(&str, &str); 6] = [
    ("age-0", "under 1 day"),
    ("age-1", "1 to 3 days"),
    ("age-2", "3 to 7 days"),
    ("age-3", "older, or no update"),
    ("retired", "retired"),
    ("convicted", "convicted"),
];

fn classify_update_age(charger: &ChargerRow, now: i64) -> usize {
    match (charger.standing, charger.update_time.map(|time| (now - time) / DAY_S)) {
        (Standing::Convicted, _) => 5,
        (Standing::Retired, _) => 4,
        (_, Some(..1)) => 0,
        (_, Some(1..3)) => 1,
        (_, Some(3..7)) => 2,
        _ => 3,
    }
}

fn round_pixel(value: f64) -> f64 {
    (10.0 * value).round() / 10.0
}

/// Uses an equirectangular projection, which is accurate over a region.
pub fn render_map(chargers: &[ChargerRow], now: i64) -> Markup {
    let located = chargers.iter().filter_map(|charger| Some((charger, charger.longitude?, charger.latitude?)));
    let mut points: Vec<_> = located.collect();
    let find_range = |values: Vec<f64>| {
        let [min, max] = [f64::min, f64::max].map(|select| values.iter().copied().reduce(select).unwrap_or(0.0));
        ((min + max) / 2.0, (max - min).max(1e-3))
    };
    let (center_x, span_x) = find_range(points.iter().map(|point| point.1).collect());
    let (center_y, span_y) = find_range(points.iter().map(|point| point.2).collect());
    let aspect = center_y.to_radians().cos();
    let scale = ((MAP_SIZE.0 - 2.0 * MARGIN) / (span_x * aspect)).min((MAP_SIZE.1 - 2.0 * MARGIN) / span_y);
    // Each label goes above its valley's northernmost charger, unless it would cover another label.
    let mut labels = BTreeMap::new();
    for (charger, x, y) in &mut points {
        *x = round_pixel(MAP_SIZE.0 / 2.0 + (*x - center_x) * aspect * scale);
        *y = round_pixel(MAP_SIZE.1 / 2.0 - (*y - center_y) * scale);
        let label = labels.entry(&charger.valley).or_insert((*x, *y));
        if *y < label.1 {
            *label = (*x, *y);
        }
    }
    let mut placed: Vec<(f64, f64)> = Vec::new();
    labels.retain(|valley, &mut (x, y)| {
        let overlaps =
            |other: &(f64, f64)| (x - other.0).abs() < 9.0 * valley.len() as f64 && (y - other.1).abs() < 13.0;
        let is_free = !placed.iter().any(overlaps);
        placed.extend(is_free.then_some((x, y)));
        is_free
    });
    // Chargers that need attention are drawn last.
    points.sort_by_key(|point| classify_update_age(point.0, now));
    let (unlocated_count, is_thinned) = (chargers.len() - points.len(), points.len() > MAX_POINT_COUNT);
    if is_thinned {
        let find_cell = |x: f64, y: f64| [x, y].map(|value| (value / CELL_SIZE) as u32);
        points = BTreeMap::from_iter(points.into_iter().map(|point| (find_cell(point.1, point.2), point)))
            .into_values()
            .collect();
    }
    let radius = if points.len() > 500 { 3 } else { 5 };
    html! {
        svg #map viewBox={ "0 0 " (MAP_SIZE.0) " " (MAP_SIZE.1) } role="img" aria-label="Map of the chargers" {
            @for (charger, x, y) in &points {
                a href=(format_charger_url(&charger.name)) tabindex="-1" {
                    circle class=(UPDATE_AGE_CLASSES[classify_update_age(charger, now)].0) cx=(x) cy=(y) r=(radius) {
                        title { (charger.name) " in " (charger.valley) ": " (format_age(charger.update_time, now)) }
                    }
                }
            }
            @for (valley, (x, y)) in labels { text x=(x) y=(round_pixel(y - 9.0)) text-anchor="middle" { (valley) } }
        }
        p.legend {
            @for (index, (class, name)) in UPDATE_AGE_CLASSES.iter().enumerate() {
                @let count = chargers.iter().filter(|charger| classify_update_age(charger, now) == index).count();
                span { i class=(class) {} (name) " (" (count) ")" }
            }
        }
        @if is_thinned { p.note { "Of chargers that are close together, the map shows the one that most needs attention." } }
        @if unlocated_count > 0 {
            p.note { (unlocated_count) " chargers have no position and are not on the map." }
        }
    }
}

pub fn render_lag_chart(days: &[LagDay]) -> Markup {
    let (Some(first), Some(last)) = (days.first(), days.last()) else {
        return html! { p.note { "No session is final yet." } };
    };
    let step_hours = days.iter().map(|day| day.p99_hours).max().unwrap_or(0).div_ceil(24).max(1) * 6;
    let (width, height) = (CHART_SIZE.0 - 2.0 * MARGIN, CHART_SIZE.1 - MARGIN);
    let day_span = (last.day - first.day).max(1) as f64;
    let to_x = |day: &LagDay| round_pixel(1.3 * MARGIN + width * (day.day - first.day) as f64 / day_span);
    let to_y = |hours: u32| round_pixel(12.0 + height * (1.0 - f64::from(hours) / f64::from(4 * step_hours)));
    let format_day =
        |day: &LagDay| Timestamp::from_second(day.day * DAY_S).unwrap_or_default().strftime("%d %b").to_string();
    let render_series = |class: &str, get_hours: fn(&LagDay) -> u32| {
        let points: String = days.iter().map(|day| format!("{},{} ", to_x(day), to_y(get_hours(day)))).collect();
        html! {
            polyline class=(class) points=(points) {}
            @for day in days {
                circle class=(class) cx=(to_x(day)) cy=(to_y(get_hours(day))) r="2.5" {
                    title { (format_day(day)) ": " (get_hours(day)) " h, " (day.session_count) " sessions" }
                }
            }
        }
    };
    html! {
        svg #lag viewBox={ "0 0 " (CHART_SIZE.0) " " (CHART_SIZE.1) } role="img" aria-label="Finality lag by day" {
            @for hours in (0..=4).map(|index| index * step_hours) {
                line x1=(to_x(first)) x2=(to_x(first) + width) y1=(to_y(hours)) y2=(to_y(hours)) {}
                text x=(to_x(first) - 8.0) y=(to_y(hours) + 4.0) text-anchor="end" { (hours) " h" }
            }
            @for day in days.iter().step_by(days.len().div_ceil(6)) {
                text x=(to_x(day)) y=(CHART_SIZE.1 - 6.0) text-anchor="middle" { (format_day(day)) }
            }
            (render_series("p99", |day| day.p99_hours))
            (render_series("p50", |day| day.p50_hours))
        }
        p.legend { span { i.p50 {} "median" } span { i.p99 {} "99th percentile" } }
    }
}
