//! The map, and how fast entries become final.

use cowbridge_office::ValleyFinality;
use cowbridge_office_service::lookup::{ListChargers, ListLags};
use cowbridge_treasury::Paged;
use maud::{Markup, html};

use super::plots::{render_lag_chart, render_map};
use crate::format::{format_duration, format_number};
use crate::layout::Page;
use crate::view::View;
use crate::widgets::{Severity, render_badge, render_cells, render_charger_link, render_pager, render_table};

const LAG_DAY_COUNT: u32 = 60;

/// Lists the valleys with an entry that is not final, the longest wait first.
fn render_waiting_valleys(view: &View, valleys: &[ValleyFinality]) -> anyhow::Result<Markup> {
    let mut waits = Vec::from_iter(valleys.iter().filter_map(|row| Some((row, row.oldest_entry.as_ref()?))));
    waits.sort_by_key(|(_, entry)| -entry.age_s);
    let page = Paged::select(waits, view.fields.get_page_index()?);
    let rows = page.rows.into_iter().map(|(row, entry)| {
        let age = html! {
            (format_duration(entry.age_s)) " at " (render_charger_link(&entry.charger))
            @if entry.is_stalled() { " " (render_badge(Severity::Error, "stalled")) }
        };
        let cause = html! {
            @for name in &entry.awaited_validators { (render_charger_link(name)) " " }
            @if entry.awaited_validators.is_empty() { (entry.format_cause()) }
        };
        render_cells![row.valley, format_number(row.pending_entry_count as i64), age, cause]
    });
    let table = render_table(["Valley", ">Entries not final", "Oldest entry", "Waits for"], rows, "None.");
    Ok(html! { (table) (render_pager(view, page.has_more)?) })
}

pub fn render_network(view: &View) -> anyhow::Result<Page> {
    let chargers = view.query(ListChargers)?;
    let body = html! {
        .columns {
            section { h2 { "Age of each charger's last update" } (render_map(&chargers, view.time)) }
            section {
                h2 { "Time from payment to finality at the office" }
                (render_lag_chart(&view.query(ListLags { day_count: LAG_DAY_COUNT })?))
            }
        }
        section #voters { h2 { "Valleys that wait for finality" } (render_waiting_valleys(view, &view.get_health()?.finality)?) }
    };
    Ok(Page::new("Map and finality", body))
}
