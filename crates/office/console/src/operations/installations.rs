//! Answers to the requests of `charger install`.

use anyhow::ensure;
use cowbridge_office_service::charger_keys::{EnrollCharger, IssuedCharger};
use cowbridge_office_service::charger_replacement::{ACCEPTANCE_NOTICE, ReplaceCharger};
use cowbridge_runtime::installation::{INSTALLATION_EXTENSION, InstallationRequest};
use cowbridge_treasury::{DEFAULT_WAITING_DAYS, Role};
use maud::{Markup, html};

use super::chargers::{create_charger_outcome, render_charger_form, render_member_credit};
use super::{Operation, Outcome};
use crate::format::{format_date, format_kwh};
use crate::forms::{Input, render_checkbox};
use crate::view::View;
use crate::widgets::render_facts;

fn render_code_input(view: &View) -> Markup {
    let hint = "“cowbridge charger install” prints it on the new machine.";
    html! { (Input::new(view, "request", "Request code").with_hint(hint)) }
}

fn parse_request(view: &View) -> anyhow::Result<InstallationRequest> {
    Ok(view.fields.require_text("request")?.parse()?)
}

fn create_outcome(view: &View, issued: Option<IssuedCharger>, body: Markup) -> anyhow::Result<Outcome> {
    let advice = "Send the file to the technician by any means: only that machine can open it. The same request code \
                  gives you the file again.";
    let outcome = create_charger_outcome(view, html! { (body) p { (advice) } })?;
    let Some(issued) = issued else { return Ok(outcome) };
    Ok(outcome.with_download(parse_request(view)?.format_file_name(INSTALLATION_EXTENSION), issued.file_bytes))
}

pub const INSTALL: Operation = Operation {
    path: "/charger/install",
    parent_path: "/chargers",
    title: "Install the charger",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| {
        let label = "Only after a restore of the office, or its reboot without a mirror: it has never been issued to any machine";
        render_charger_form(view, html! { (render_code_input(view)) (render_checkbox(view, "is_never_issued", label)) })
    },
    run: |view| {
        let issued = view.submit(EnrollCharger {
            name: view.fields.require_text("charger")?,
            request: parse_request(view)?,
            valley: None,
            position: None,
            is_never_issued: view.fields.is_checked("is_never_issued"),
            is_only_office: false,
        })?;
        create_outcome(view, Some(issued), Markup::default())
    },
};

pub const REPLACE: Operation = Operation {
    path: "/charger/replace",
    parent_path: "/chargers",
    title: "Replace the machine",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let inputs = html! {
            p { "Silence is no reason to replace a charger: one behind a closed road is still selling." }
            (render_checkbox(view, "is_destroyed", "Somebody has seen that the old machine cannot sell again"))
            (render_code_input(view))
            (Input::new(view, "successor", "New name").make_optional().with_hint("By default the old one with a number."))
            (Input::new(view, "grace_days", "Days of grace")
                .with_default(Some(DEFAULT_WAITING_DAYS))
                .with_hint("Receipts on phones need this long to become final. Then the credit moves."))
        };
        render_charger_form(view, inputs)
    },
    run: replace_charger,
};

fn replace_charger(view: &View) -> anyhow::Result<Outcome> {
    ensure!(view.fields.is_checked("is_destroyed"), "confirm that the old machine cannot sell again");
    let replacement = view.submit(ReplaceCharger {
        charger: view.fields.require_text("charger")?,
        successor: view.fields.find_text("successor"),
        request: parse_request(view)?,
        grace_days: view.fields.parse_value("grace_days")?,
        is_only_office: false,
    })?;
    let date = replacement.retirement_time.map(|time| format!("on {} at the earliest", format_date(time)));
    let body = html! {
        (render_facts! {
            "New name" => replacement.successor,
            "Old machine retired" => date.unwrap_or_else(|| "already out of service".into()),
        })
        @if let Some(cap_wh) = replacement.allowance_cap_wh {
            p { "The new machine gets the same rescue allowance, so the possible loss grows by " (format_kwh(cap_wh)) "." }
        }
        @if replacement.is_awaiting_acceptance { p.alert { (ACCEPTANCE_NOTICE) } }
        @if let Some(notice) = &replacement.notice {
            @if let Some(warning) = notice.format_dependency_warning() { p.alert { (warning) } }
            (render_member_credit(notice))
        }
        p {
            "The new machine gets the host and new top-ups at once, and the members' credit once the old one is retired. \
             Sales that are not final by then are billed only if you accept them. It needs new labels."
        }
    };
    create_outcome(view, replacement.issued, body)
}
