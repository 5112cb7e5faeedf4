//! The close of a period, and its statements.

use cowbridge_office_service::lookup::{GetBacklog, ListChargers};
use cowbridge_office_service::money::{ClosePeriod, SetOrganization};
use cowbridge_office_service::payout_audit::GetHostFile;
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_treasury::{ChargerRow, Organization, Role};
use maud::html;

use super::{Operation, Outcome};
use crate::format::{format_count, format_kwh, format_names, format_number};
use crate::forms::{Input, render_checkbox, render_hidden_input};
use crate::statements::write_statement_archive;
use crate::view::View;
use crate::widgets::render_facts;

pub const SET_ORGANIZATION: Operation = Operation {
    path: "/settings/organization",
    parent_path: "/settings",
    title: "Save name and address",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| {
        let Organization { name, address, vat_number } = &view.office.organization;
        Ok(html! {
            (Input::new(view, "name", "Name").with_default(Some(name)))
            (Input::new(view, "address", "Address").with_default(Some(address)))
            (Input::new(view, "vat_number", "VAT number").with_default(vat_number.as_ref()).make_optional())
        })
    },
    run: |view| {
        let (name, address) = (view.fields.require_text("name")?, view.fields.require_text("address")?);
        view.submit(SetOrganization {
            organization: Organization { name, address, vat_number: view.fields.find_text("vat_number") },
        })?;
        Ok(Outcome::new("/settings", html! { p { "The statements of closed periods keep the earlier details." } }))
    },
};

pub const CLOSE_PERIOD: Operation = Operation {
    path: "/books/close",
    parent_path: "/books",
    title: "Close the period",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p {
                "This fixes period " (view.office.periods[0].period)
                " for good, numbers all statements, and makes the hosts' payouts due."
            }
            input type="hidden" name="period" value=(view.office.periods[0].period);
            (render_checkbox(
                view,
                "allows_stale_ledger",
                "Close it even if the office has had no updates for over a week",
            ))
        })
    },
    run: close_period,
};

fn close_period(view: &View) -> anyhow::Result<Outcome> {
    let allows_stale_ledger = view.fields.is_checked("allows_stale_ledger");
    let books =
        view.submit(ClosePeriod { allows_stale_ledger, expected_period: Some(view.fields.parse_value("period")?) })?;
    let ((_, payouts), backlog) = (view.query(ListPayouts { period: Some(books.period) })?, view.query(GetBacklog)?);
    let hostless = Vec::from_iter(payouts.iter().filter(|payout| payout.payee.is_none()));
    let charger_count = payouts.chunk_by(|left, right| left.charger == right.charger).count();
    let has_pending_entries =
        view.query(ListChargers)?.iter().map(ChargerRow::count_waiting_entries).any(|count| count > 0);
    let body = html! {
        (render_facts! {
            "Period" => books.period,
            "Members" => format_number(backlog.member_count as i64),
            "Received" => view.format_money(books.received_minor),
            "Sold" => format!("{} at {}", format_kwh(books.sold_wh), format_count(charger_count, "charger")),
            "Due to hosts" => view.format_money(payouts.iter().map(|payout| payout.payable_minor).sum()),
            "Withheld" => view.format_money(payouts.iter().map(|payout| payout.withheld_minor).sum()),
        })
        @if backlog.unmatched_count > 0 {
            p.notice {
                "Not on these statements: " (format_count(backlog.unmatched_count, "unmatched transaction")) "."
            }
        }
        @if !hostless.is_empty() {
            p.alert {
                "No host is set for " (format_names(hostless.iter().map(|payout| &payout.charger))) ", where "
                (view.format_money(hostless.iter().map(|payout| payout.payable_minor).sum()))
                " is due. Those statements and payments wait until you set the hosts."
            }
        }
        @if backlog.open_dispute_count > 0 {
            p.notice { "Billed in full on these statements: " (format_count(backlog.open_dispute_count, "disputed session")) "." }
        }
        @if has_pending_entries { p.notice { "Pending sessions are not on these statements." } }
        @if view.office.organization.name.is_empty() {
            p.notice { "The statements have no issuer, because the cooperative's name is not set." }
        }
        p { "A closed period cannot be reopened. Whatever becomes final later belongs to the next one." }
    };
    let decisions = (payouts.iter())
        .map(|payout| (payout, (payout.correction_minor, payout.released_minor, payout.withheld_minor != 0)))
        .filter(|(payout, terms)| *terms != (0, 0, false) || payout.payee.is_none())
        .map(|(payout, terms)| (&payout.charger, &payout.payee, terms));
    let counts = (backlog.member_count, backlog.unmatched_count, backlog.open_dispute_count);
    let facts = (books.period, books.received_minor, counts, &view.office.organization, Vec::from_iter(decisions));
    let outcome = Outcome::new(if view.is_preview { "/books" } else { "/statements" }, body);
    Ok(Outcome { facts_without_sales: Some(format!("{facts:?}")), ..outcome })
}

pub const EXPORT_HOST_FILE: Operation = Operation {
    path: "/statements/host-file",
    parent_path: "/statements",
    title: "Export a host's audit file",
    role: Role::Viewer,
    has_preview: false,
    render_form: |view| {
        Ok(html! {
            p {
                "With this file, a host verifies their payouts of all closed periods at their own charger. It has \
                 nothing about other hosts or about drivers."
            }
            (Input::new(view, "payee", "Host"))
        })
    },
    run: |view| {
        let (summary, bytes) = view.query(GetHostFile { payee: view.fields.require_text("payee")? })?;
        let body = render_facts! {
            "Periods" => format_number(summary.period_count as i64),
            "Sessions" => format_number(summary.session_count as i64),
        };
        Ok(Outcome::new("/statements", body).with_download(format!("payouts-{}.audit", summary.period_count), bytes))
    },
};

pub const EXPORT_STATEMENTS: Operation = Operation {
    path: "/statements/export",
    parent_path: "/statements",
    title: "Export all statements",
    role: Role::Viewer,
    has_preview: false,
    render_form: |view| {
        Ok(html! {
            p {
                "This makes a ZIP archive with one printable file per statement of period "
                (view.fields.parse_value::<u32>("period")?) "."
            }
            (render_hidden_input(view, "period")?)
        })
    },
    run: |view| {
        let (period, mut archive) = (view.fields.parse_value("period")?, Vec::new());
        let count = write_statement_archive(
            &*view.console.service,
            &view.console.service.get_directory().read_catalog()?,
            &view.get_actor(),
            period,
            &mut archive,
            &view.progress,
        )?;
        let outcome = Outcome::new(
            format!("/statements?period={period}"),
            render_facts! { "Statements" => format_number(count as i64) },
        );
        Ok(outcome.with_download(format!("statements-{period}.zip"), archive))
    },
};
