//! The service list, and its exports.

use axum::response::{IntoResponse, Response};
use cowbridge_office_service::service_export::{count_chargers_without_position, encode_csv, encode_gpx};
use cowbridge_office_service::service_list::{ListServiceItems, ServiceItem, ServiceKind};
use cowbridge_treasury::{Paged, SearchPattern};
use maud::{Markup, html};

use crate::format::{format_age, format_count, format_time};
use crate::layout::Page;
use crate::view::{Download, View};
use crate::widgets::{
    Severity, format_url, render_badge, render_cells, render_charger_link, render_filter, render_pager, render_table,
};

fn list_matching_items(view: &View) -> anyhow::Result<Vec<ServiceItem>> {
    let pattern = SearchPattern::new(&view.fields.find_text("filter").unwrap_or_default());
    let mut items = view.query(ListServiceItems::default())?;
    items.retain(|ServiceItem { site, problem, .. }| {
        let label = problem.kind.get_label();
        pattern.matches(&format!("{} {} {label} {}", site.charger, site.format_location(), problem.description))
    });
    Ok(items)
}

fn render_items<'a>(view: &View, items: impl IntoIterator<Item = &'a ServiceItem>) -> Markup {
    let describe_item = |ServiceItem { site, problem, update_time }: &ServiceItem| {
        let severity = match problem.kind {
            ServiceKind::Hazard | ServiceKind::SiteDown | ServiceKind::ConnectorDown => Severity::Error,
            ServiceKind::Warning => Severity::Neutral,
            _ => Severity::Warning,
        };
        render_cells![
            html! { (render_badge(severity, problem.kind.get_label())) " " (problem.description) },
            html! {
                (render_charger_link(&site.charger))
                @if let Some(number) = problem.connector { ", connector " (number) }
                br; (site.format_location())
            },
            format_time(problem.start_time),
            format_age(*update_time, view.time),
            html! {
                @for (index, part) in problem.remedy.split('`').enumerate() {
                    @if index % 2 == 1 { code { (part) } } @else { (part) }
                }
            },
        ]
    };
    let columns = ["Problem", "Where", "Since", "Last update", "What to do"];
    render_table(columns, items.into_iter().map(describe_item), "Nothing needs a technician.")
}

pub fn render_service_list(view: &View) -> anyhow::Result<Page> {
    let (items, filter) = (list_matching_items(view)?, view.fields.find_text("filter").unwrap_or_default());
    let page = Paged::select(&items, view.fields.get_page_index()?);
    let body = html! {
        section #service {
            (render_filter(view, "Charger, location or problem", Markup::default()))
            p.note {
                (format_count(items.len(), "problem")) ", worst first. A repair shows once a phone has brought its report."
                @if let count @ 1.. = count_chargers_without_position(&items) {
                    " The GPX file omits " (format_count(count, "charger")) " without a position."
                }
            }
            (render_items(view, page.rows))
            (render_pager(view, page.has_more)?)
        }
    };
    let actions = html! {
        @for (path, label) in [("/service/csv", "Download CSV"), ("/service/gpx", "Download GPX")] {
            a.button href=(format_url(path, &[("filter", &filter)])) { (label) }
        }
    };
    Ok(Page::new("Service list", body).with_actions(actions))
}

/// For a charger's own page, which does not wait for a busy office.
pub fn render_charger_problems(view: &View, name: &str) -> anyhow::Result<Markup> {
    let items = view.try_query(ListServiceItems { charger: Some(name.into()) })?.unwrap_or_default();
    Ok(
        html! { @if !items.is_empty() { section #service { h2 { "Needs a technician" } (render_items(view, &items)) } } },
    )
}

pub fn download_csv(view: &View) -> anyhow::Result<Response> {
    let contents = encode_csv(&list_matching_items(view)?)?.into();
    Ok(Download { file_name: "service-list.csv".into(), contents }.into_response())
}

pub fn download_gpx(view: &View) -> anyhow::Result<Response> {
    let contents = encode_gpx(&list_matching_items(view)?)?.into();
    Ok(Download { file_name: "service-list.gpx".into(), contents }.into_response())
}
