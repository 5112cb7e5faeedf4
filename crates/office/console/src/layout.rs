//! The frame of every page.

use maud::{DOCTYPE, Markup, html};

use crate::format::format_time;
use crate::view::View;

/// Each section with the path and name of its pages.
const NAVIGATION: [(&str, &[(&str, &str)]); 6] = [
    ("Today", &[("/", "Today")]),
    ("Members", &[("/members", "All members"), ("/invitations", "Invitations"), ("/disputes", "Disputes")]),
    ("Bank", &[("/payments", "Payments in"), ("/payouts", "Payments out"), ("/transactions", "Transactions")]),
    (
        "Books",
        &[("/books", "Periods"), ("/statements", "Statements"), ("/prices", "Prices"), ("/vouchers", "Vouchers")],
    ),
    (
        "Chargers",
        &[
            ("/chargers", "All chargers"),
            ("/service", "Service list"),
            ("/network", "Map and finality"),
            ("/proofs", "Proofs"),
            ("/allowances", "Allowances"),
            ("/validators", "Validators"),
        ],
    ),
    ("Office", &[("/settings", "Cooperative"), ("/staff", "Staff"), ("/audit", "Audit log")]),
];

pub struct Page {
    title: String,
    body: Markup,
    /// Buttons beside the title.
    actions: Markup,
    /// The navigation entry to highlight, for a page that has none of its own.
    parent_path: Option<&'static str>,
}

impl Page {
    pub fn new(title: impl Into<String>, body: Markup) -> Self {
        Self { title: title.into(), body, actions: Markup::default(), parent_path: None }
    }

    pub fn with_actions(self, actions: Markup) -> Self {
        Self { actions, ..self }
    }

    pub fn with_parent(self, parent_path: &'static str) -> Self {
        Self { parent_path: Some(parent_path), ..self }
    }
}

pub fn render_head(title: &str, stylesheet_url: &str) -> Markup {
    html! {
        head {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { (title) }
            link rel="stylesheet" href=(stylesheet_url);
            link rel="icon" href="data:,";
        }
    }
}

pub fn render_document(title: &str, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" { (render_head(&format!("{title} · Cowbridge office"), "/style.css")) body { (body) } }
    }
}

pub fn render_page(view: &View, Page { title, body, actions, parent_path }: Page) -> Markup {
    let current_path = parent_path.unwrap_or(&view.path);
    let is_current = |pages: &[(&str, &str)]| pages.iter().any(|&(path, _)| path == current_path);
    let tabs = NAVIGATION.iter().map(|&(_, pages)| pages).find(|pages| is_current(pages) && pages.len() > 1);
    let body = html! {
        header {
            a.brand href="/" { "Cowbridge" }
            nav aria-label="Sections" {
                @for (name, pages) in NAVIGATION {
                    a href=(pages[0].0) aria-current=[is_current(pages).then_some("true")] { (name) }
                }
            }
            form action="/search" role="search" {
                input type="search" name="q" aria-label="Search" required
                    placeholder="Name, reference, charger or receipt"
                    value=[view.fields.find_text("q").filter(|_| view.path == "/search")];
                button { "Search" }
            }
            form.account method="post" action="/logout" {
                a href="/staff" { (view.account.login) } button { "Log out" }
            }
        }
        main {
            @if let Some(tabs) = tabs {
                nav.tabs aria-label="Pages" {
                    @for &(path, name) in tabs {
                        a href=(path) aria-current=[(path == current_path).then_some("page")] { (name) }
                    }
                }
            }
            .heading { h1 { (title) } .actions { (actions) } }
            @if let Some(problem) = &view.office.status.problem {
                p.alert { "The figures are not being updated: " (problem) }
            }
            (body)
            @if let Some(time) = view.office.status.refresh_time {
                footer.note { "The books were updated on " (format_time(time)) "." }
            }
        }
    };
    render_document(&title, body)
}
