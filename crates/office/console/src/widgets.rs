//! Parts that many pages share. `maud` escapes every interpolated value.

use maud::{Markup, html};

use crate::format::format_message;
use crate::view::View;

/// A column whose name starts with `>` is right-aligned. On a narrow screen each row becomes a labelled block, so that
/// no column is hidden.
pub fn render_table<const N: usize>(
    columns: [&str; N],
    rows: impl IntoIterator<Item = [Markup; N]>,
    empty_text: &str,
) -> Markup {
    let mut rows = rows.into_iter().peekable();
    let columns = columns.map(|column| (column.trim_start_matches('>'), column.starts_with('>').then_some("number")));
    html! {
        @if rows.peek().is_none() {
            p.note { (empty_text) }
        } @else {
            table {
                thead { tr { @for (name, class) in columns { th class=[class] { (name) } } } }
                tbody {
                    @for row in rows {
                        tr {
                            @for (cell, (name, class)) in row.iter().zip(columns) {
                                td class=[class] data-label=(name) { (cell) }
                            }
                        }
                    }
                }
            }
        }
    }
}

/// Builds a row for [`render_table`] from values that maud can render.
macro_rules! render_cells {
    ($($cell:expr),* $(,)?) => { [$(maud::html! { ($cell) }),*] };
}
pub(crate) use render_cells;

/// Renders labelled values. Empty values are omitted.
macro_rules! render_facts {
    ($($label:expr => $value:expr),* $(,)?) => {
        maud::html! { dl { $((crate::widgets::render_fact($label, maud::html! { ($value) })))* } }
    };
}
pub(crate) use render_facts;

pub fn render_fact(label: &str, value: Markup) -> Markup {
    html! { @if !value.0.is_empty() { dt { (label) } dd { (value) } } }
}

/// A long value wraps before its unit.
pub fn render_tile(label: &str, value: &str, detail: &str) -> Markup {
    html! { .tile { span { (label) } b { (value.replace('\u{a0}', " ")) } small { (detail) } } }
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum Severity {
    Neutral,
    Success,
    Warning,
    Error,
}

impl Severity {
    pub fn get_class(self) -> &'static str {
        match self {
            Self::Neutral => "neutral",
            Self::Success => "success",
            Self::Warning => "notice",
            Self::Error => "alert",
        }
    }
}

pub fn render_badge(severity: Severity, text: &str) -> Markup {
    html! { span.badge.(severity.get_class()) { (text) } }
}

pub fn render_error(message: &str) -> Markup {
    html! { p.alert.message role="alert" { (format_message(message)) } }
}

pub fn format_url(path: &str, parameters: &[(&str, &str)]) -> String {
    let query = serde_urlencoded::to_string(parameters).expect("strings can be encoded");
    if query.is_empty() { path.into() } else { format!("{path}?{query}") }
}

pub fn format_member_url(key: &str) -> String {
    format_url("/member", &[("q", key)])
}

pub fn render_member_link(key: &str, name: Option<&str>) -> Markup {
    html! { a href=(format_member_url(key)) { @match name { Some(name) => { (name) " (" (key) ")" } None => (key) } } }
}

pub fn format_charger_url(name: &str) -> String {
    format_url("/charger", &[("name", name)])
}

pub fn render_charger_link(name: &str) -> Markup {
    html! { a href=(format_charger_url(name)) { (name) } }
}

pub fn format_receipt(charger: &str, sequence: u32) -> String {
    format!("{charger}, entry {sequence}")
}

/// `member` holds the receipt.
pub fn format_receipt_url(charger: &str, sequence: u32, member: &str) -> String {
    format_url("/search", &[("q", &format_receipt(charger, sequence)), ("member", member)])
}

pub fn render_receipt_link(charger: &str, sequence: u32, member: &str) -> Markup {
    html! { a href=(format_receipt_url(charger, sequence, member)) { (format_receipt(charger, sequence)) } }
}

/// Its links keep the other parameters of the page.
pub fn render_pager(view: &View, has_more: bool) -> anyhow::Result<Markup> {
    let number = view.fields.get_page_index()? + 1;
    Ok(html! {
        @if has_more || number > 1 {
            nav.actions aria-label="Paging" {
                @if number > 1 {
                    a.button rel="prev" href={ "?" (view.fields.format_query("page", number - 1)) } { "Previous" }
                }
                span.note { "Page " (number) }
                @if has_more {
                    a.button rel="next" href={ "?" (view.fields.format_query("page", number + 1)) } { "Next" }
                }
            }
        }
    })
}

/// A form that reloads the page with the parameter `filter`.
pub fn render_filter(view: &View, placeholder: &str, controls: Markup) -> Markup {
    html! {
        form.actions {
            input name="filter" aria-label="Filter" placeholder=(placeholder) value=[view.fields.find_text("filter")];
            (controls)
            button { "Filter" }
        }
    }
}
