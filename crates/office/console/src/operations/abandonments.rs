//! Abandoning logs, booking their late sales, and returning their credit in doubt.

use cowbridge_office_service::abandonment::{AbandonLogs, AbandonedLog};
use cowbridge_office_service::money::MakeGoodAll;
use cowbridge_office_service::retirement::AcceptAuthorizedSales;
use cowbridge_treasury::Role;
use maud::{Markup, html};

use super::chargers::render_charger_form;
use super::{Operation, Outcome};
use crate::format::format_kwh;
use crate::forms::{Input, render_checkbox};
use crate::view::View;
use crate::widgets::{render_cells, render_facts, render_table};

pub const ABANDON_LOG: Operation = Operation {
    path: "/charger/abandon-log",
    parent_path: "/chargers",
    title: "Abandon the log",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| render_charger_form(view, render_inputs(view)),
    run: |view| abandon_logs(view, Some(view.fields.require_text("charger")?)),
};

pub const ABANDON_BLOCKED_LOGS: Operation = Operation {
    path: "/validators/abandon-logs",
    parent_path: "/validators",
    title: "Abandon the blocked logs",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| Ok(render_inputs(view)),
    run: |view| abandon_logs(view, None),
};

fn render_inputs(view: &View) -> Markup {
    html! {
        p {
            "This is for a log whose sales can never become final. Validators behind a closed road will return, so wait \
             for those. First retire every charger that is destroyed."
        }
        (render_checkbox(view, "is_only_office", "After a restore: no other copy of this office has enrolled a charger"))
    }
}

fn abandon_logs(view: &View, charger: Option<String>) -> anyhow::Result<Outcome> {
    let report = view.submit(AbandonLogs { charger, is_only_office: view.fields.is_checked("is_only_office") })?;
    let describe_log = |log: &AbandonedLog| {
        let future = if log.has_successor { "continues" } else { "out of service" };
        render_cells![log.charger, log.valley, future, log.pending_sale_count, format_kwh(log.credit_wh)]
    };
    let (columns, paragraphs) =
        (["Charger", "Valley", "Afterwards", ">Pending sales", ">Credit"], report.list_consequences());
    let body = html! {
        p.alert { "This cannot be undone." }
        @for paragraph in &paragraphs { p { (paragraph) } }
        (render_table(columns, report.logs.iter().map(describe_log), ""))
    };
    let chargers = Vec::from_iter(report.logs.iter().map(|log| (&log.charger, log.has_successor)));
    Ok(Outcome { facts_without_sales: Some(format!("{chargers:?} {paragraphs:?}")), ..Outcome::new("/proofs", body) })
}

pub const ACCEPT_LATE_SALES: Operation = Operation {
    path: "/proofs/accept-late-sales",
    parent_path: "/proofs",
    title: "Accept all authorized late sales",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |_| Ok(html! { p { "Sales whose authorization is unknown stay open. Decide those one by one." } }),
    run: |view| {
        let mut sales = view.submit(AcceptAuthorizedSales)?;
        let close_count = sales.extract_if(.., |sale| sale.is_close).count();
        let body = html! {
            (render_facts! {
                "Sales" => sales.len(),
                "Energy" => format_kwh(sales.iter().map(|sale| sale.delivered_wh.unwrap_or(sale.paid_wh)).sum::<i64>()),
                "Closes of final payments" => close_count,
            })
            p { "The members are billed, and the hosts are paid. A member whose credit was replaced owes its value." }
        };
        Ok(Outcome::new("/proofs", body))
    },
};

pub const MAKE_GOOD_ALL: Operation = Operation {
    path: "/proofs/make-good-all",
    parent_path: "/proofs",
    title: "Return all credit in doubt",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "First wait for the last receipts, and decide the late sales. A member owes a sale that is accepted later." }
            (Input::new(view, "reason", "Reason").with_hint("It appears on the members' statements."))
        })
    },
    run: |view| {
        let summary = view.submit(MakeGoodAll { reason: view.fields.require_text("reason")? })?;
        let body = html! {
            (render_facts! {
                "Accounts" => summary.driver_count,
                "Credit given" => format_kwh(summary.compensated_wh),
                "Cost to the cooperative" => view.format_money(summary.cost_minor),
            })
            @if summary.skipped_wh > 0 {
                p { (format_kwh(summary.skipped_wh)) " stay in doubt, at convicted chargers or behind open late sales." }
            }
        };
        Ok(Outcome::new("/proofs", body))
    },
};
