//! The frame of every page, and values as people read them.

use cowbridge_treasury::{Status, format_decimal};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use maud::{DOCTYPE, Markup, html};

const NAVIGATION: [(&str, &str); 4] =
    [("/", "Overview"), ("/chargers", "Chargers"), ("/proofs", "Proofs"), ("/books", "Books")];

pub struct Page {
    pub title: String,
    pub body: Markup,
}

/// Without `status` the page has no navigation, as before the login.
pub fn render_page(Page { title, body }: Page, status: Option<&Status>) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · Cowbridge office" }
                link rel="stylesheet" href="/style.css";
                link rel="icon" href="data:,";
            }
            body {
                header {
                    strong { "Cowbridge office" }
                    @if status.is_some() {
                        nav {
                            @for (path, name) in NAVIGATION {
                                a href=(path) aria-current=[(name == title).then_some("page")] { (name) }
                            }
                        }
                        form action="/search" role="search" {
                            input type="search" name="q" aria-label="Search" required
                                placeholder="Name, member ID, #driver or receipt";
                            button { "Search" }
                        }
                        form method="post" action="/logout" { button { "Log out" } }
                    }
                }
                main {
                    h1 { (title) }
                    @if let Some(problem) = status.and_then(|status| status.problem.as_ref()) {
                        p.alert { "These figures are not being updated: " (problem) }
                    }
                    (body)
                    @if let Some(time) = status.and_then(|status| status.refresh_time) {
                        p.note { "As of " (format_time(time)) ". Amounts count final entries only." }
                    }
                }
            }
        }
    }
}

/// A column whose name starts with `>` is right-aligned.
pub fn render_table<const N: usize>(columns: [&str; N], rows: impl IntoIterator<Item = [Markup; N]>) -> Markup {
    let mut rows = rows.into_iter().peekable();
    let is_numeric = columns.map(|column| column.starts_with('>'));
    html! {
        @if rows.peek().is_none() {
            p.note { "None." }
        } @else {
            table {
                thead {
                    tr {
                        @for (column, is_numeric) in columns.iter().zip(is_numeric) {
                            th.number[is_numeric] { (column.trim_start_matches('>')) }
                        }
                    }
                }
                tbody {
                    @for row in rows {
                        tr {
                            @for (cell, is_numeric) in row.iter().zip(is_numeric) { td.number[is_numeric] { (cell) } }
                        }
                    }
                }
            }
        }
    }
}

/// Builds a row for [`render_table`] from values that maud can render. Text is escaped.
macro_rules! render_cells {
    ($($cell:expr),* $(,)?) => { [$(maud::html! { ($cell) }),*] };
}
pub(crate) use render_cells;

pub fn render_member_link(key: &str) -> Markup {
    html! { a href={ "/member?" (serde_urlencoded::to_string([("q", key)]).unwrap_or_default()) } { (key) } }
}

pub fn format_kwh(amount_wh: i64) -> String {
    let mut text = format_decimal(amount_wh, 3);
    // Groups the whole kWh by thousands, from the right so that earlier indexes stay valid.
    for index in (1 + usize::from(amount_wh < 0)..text.len().saturating_sub("00.000".len())).rev().step_by(3) {
        text.insert(index, '\u{202f}');
    }
    text + " kWh"
}

pub fn format_local(time: i64, format: &str) -> String {
    let format_zoned = |timestamp: Timestamp| timestamp.to_zoned(TimeZone::system()).strftime(format).to_string();
    Timestamp::from_second(time).map_or_else(|_| time.to_string(), format_zoned)
}

pub fn format_time(time: i64) -> String {
    format_local(time, "%F %R %Z")
}

pub fn format_age(time: Option<i64>, now: i64) -> String {
    match time.map(|time| (now - time).max(0) / 3_600) {
        None => "never".into(),
        Some(hours @ ..72) => format!("{hours} h ago"),
        Some(hours) => format!("{} days ago", hours / 24),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn groups_kwh_by_thousands() {
        let formatted =
            [5, -999_000, 1_000_000, -1_234_567_890].map(|wh| super::format_kwh(wh).replace('\u{202f}', "_"));
        assert_eq!(formatted, ["0.005 kWh", "-999.000 kWh", "1_000.000 kWh", "-1_234_567.890 kWh"]);
    }
}
