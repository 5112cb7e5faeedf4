//! Chargers that are unavailable for a time.

use cowbridge_office_service::outages::{CancelOutage, DeclareOutage, ListOutages};
use cowbridge_protocol::OutageCause;
use cowbridge_treasury::Role;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use maud::{Markup, html};

use super::chargers::{create_charger_outcome, render_charger_form};
use super::{Operation, Outcome};
use crate::format::{format_count, format_kwh, format_time};
use crate::forms::{Input, render_hidden_input};
use crate::view::View;
use crate::widgets::{render_charger_link, render_facts};

/// Shows the outages of `charger`, or else of all chargers.
pub fn render_outages(view: &View, charger: Option<&str>) -> anyhow::Result<Markup> {
    let mut rows = view.try_query(ListOutages)?.unwrap_or_default();
    rows.retain(|row| charger.is_none_or(|charger| row.charger == charger));
    Ok(html! {
        @if !rows.is_empty() {
            section #outages {
                h2 { "Outages" }
                @for row in &rows {
                    @let start_time = row.outage.start_time.to_string();
                    p {
                        (render_charger_link(&row.charger)) " is " (row.format_state(view.time, format_time)) ". "
                        @if row.outage.cause == OutageCause::Declared {
                            (CANCEL_OUTAGE.render_button(view, &[("charger", &row.charger), ("start_time", &start_time)]))
                        }
                    }
                }
            }
        }
    })
}

pub const DECLARE_OUTAGE: Operation = Operation {
    path: "/charger/outage",
    parent_path: "/chargers",
    title: "Declare an outage",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let inputs = html! {
            p { "It gets no credit meanwhile. Before an outage of a week or more, its credit moves to other chargers." }
            (Input::new(view, "first_day", "First day").with_type("date"))
            (Input::new(view, "last_day", "Last day").with_type("date"))
        };
        render_charger_form(view, inputs)
    },
    run: declare_outage,
};

fn declare_outage(view: &View) -> anyhow::Result<Outcome> {
    let convert_date = |date: Date| anyhow::Ok(date.to_zoned(TimeZone::system())?.timestamp().as_second());
    let report = view.submit(DeclareOutage {
        charger: view.fields.require_text("charger")?,
        start_time: Some(convert_date(view.fields.parse_value("first_day")?)?),
        end_time: convert_date(view.fields.parse_value::<Date>("last_day")?.tomorrow()?)?,
    })?;
    let state = format!("It is {}.", report.row.format_state(view.time, format_time));
    let credit = format!("{} of {}", format_kwh(report.credit_wh), format_count(report.driver_count, "member"));
    let outcome = create_charger_outcome(view, html! { (render_facts! { "Credit there" => credit }) p { (state) } })?;
    Ok(Outcome { facts_without_sales: Some(state), ..outcome })
}

pub const CANCEL_OUTAGE: Operation = Operation {
    path: "/charger/outage/cancel",
    parent_path: "/chargers",
    title: "Cancel the outage",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| render_charger_form(view, render_hidden_input(view, "start_time")?),
    run: |view| {
        let included_time = Some(view.fields.parse_value("start_time")?);
        view.submit(CancelOutage { charger: view.fields.require_text("charger")?, included_time })?;
        create_charger_outcome(view, html! { p { "The outage is cancelled." } })
    },
};
