//! The sections of the books that show what is left to do after a restore.

use cowbridge_office_service::reports::ListUnmatchedGrants;
use cowbridge_office_service::restore::{GetRestoreStatus, ListHeldPayments, ListOwedGrants};
use cowbridge_treasury::{Grant, HeldPayment, OwedGrant, Paged, RestorePhase, RestoreStatus};
use maud::{Markup, html};

use crate::format::{format_count, format_date, format_kwh, format_sentence};
use crate::messages::format_member;
use crate::operations::recovery::{
    CONFIRM_DECISIONS, CONFIRM_RESTORE_DATE, DECIDE_HELD_PAYMENT, MATCH_GRANT, MATCH_SUGGESTED_GRANTS,
    RELEASE_ALL_PAYMENTS,
};
use crate::view::View;
use crate::widgets::{Severity, format_member_url, render_cells, render_member_link, render_pager, render_table};

/// Returns the tasks for the page Today. The end of the hold is a caveat of the books, which has its own task.
pub fn list_restore_tasks(status: &RestoreStatus) -> Vec<(Severity, String)> {
    let (held_payments, owed_grants) = (
        format_count(status.held_payment_count, "held payment"),
        format_count(status.owed_grant_count as usize, "payment"),
    );
    let decision_task = status.unconfirmed_decisions.first().map(|kind| {
        (Severity::Error, format!("Enter again what the restore may have lost. Next: {}", kind.get_description()))
    });
    let payment_task = match status.phase {
        RestorePhase::Held => None,
        _ if status.held_payment_count > 0 => Some(format!("Decide {held_payments} from before the restore")),
        _ => status
            .is_release_due()
            .then(|| "Release the held payments: until then, each one without a date waits".into()),
    };
    let debt_task = (status.owed_grant_count > 0).then(|| format!("Members owe the second credit of {owed_grants}"));
    decision_task
        .into_iter()
        .chain(payment_task.into_iter().chain(debt_task).map(|text| (Severity::Warning, text)))
        .collect()
}

pub fn render_restore(view: &View) -> anyhow::Result<Markup> {
    let (status, page_index) = (view.query(GetRestoreStatus)?, view.fields.get_page_index()?);
    let payments = Paged::select(view.query(ListHeldPayments)?, page_index);
    let owed_grants = Paged::select(view.query(ListOwedGrants)?, page_index);
    let unmatched_grants = Paged::select(view.query(ListUnmatchedGrants)?, page_index);
    let describe_unmatched_grant = |row: &Grant| {
        let (key, record) = (format!("#{}", row.driver), row.record.to_string());
        render_cells![
            html! { a href=(format_member_url(&key)) { (format_member(view, &key)) } },
            format_kwh(row.amount_wh),
            row.stated_value_minor
                .zip(row.stated_repaid_minor)
                .map(|(value, repaid)| view.format_money(value + repaid))
                .unwrap_or_default(),
            MATCH_GRANT.render_button(view, &[("record", &record)]),
        ]
    };
    let describe_payment = |row: &HeldPayment| {
        render_cells![
            html! { time { (format_date(row.time)) } small { (row.reference) } },
            render_member_link(&row.member, None),
            format_kwh(row.amount_wh),
            html! { (format_sentence(&row.reason.to_string())) @if row.is_suggested { small { "A match is suggested." } } },
            DECIDE_HELD_PAYMENT.render_labelled_button(view, "Decide", &[("reference", &row.reference)]),
        ]
    };
    let describe_grant = |row: &OwedGrant| {
        render_cells![
            html! { time { (format_date(row.time)) } small { (row.reference) } },
            render_member_link(&row.member, None),
            format_kwh(row.amount_wh),
            view.format_money(row.value_minor),
        ]
    };
    Ok(html! {
        @if status.phase == RestorePhase::Held || status.is_release_due() || status.held_payment_count > 0 {
            section #held-payments {
                h2 { "Payments that wait after the restore" }
                @if let Some(date) = &status.restore_date {
                    p { "Those that the bank has booked up to " (date) " wait until their grant returns or you release them." }
                }
                .actions {
                    @if !status.unconfirmed_decisions.is_empty() { (CONFIRM_DECISIONS.render_button(view, &[])) }
                    @if status.suggested_match_count > 0 { (MATCH_SUGGESTED_GRANTS.render_button(view, &[])) }
                    @if status.is_release_due() { (RELEASE_ALL_PAYMENTS.render_button(view, &[])) }
                    @if status.phase != RestorePhase::Normal { (CONFIRM_RESTORE_DATE.render_button(view, &[])) }
                }
                (render_table(["Date", "Member", ">Credit", "Reason", ""], payments.rows.iter().map(describe_payment), "None waits now."))
            }
        }
        @if !unmatched_grants.rows.is_empty() {
            section #unmatched-grants {
                h2 { "Credit without a payment" }
                (render_table(["Member", ">Credit", ">Paid", ""], unmatched_grants.rows.iter().map(describe_unmatched_grant), ""))
            }
        }
        @if !owed_grants.rows.is_empty() {
            section #owed-grants {
                h2 { "Credit that members owe after the restore" }
                p { "Its payment had been released or reversed when its record came back. Their next payments repay it." }
                (render_table(["Date", "Member", ">Credit", ">Value"], owed_grants.rows.iter().map(describe_grant), ""))
            }
        }
        (render_pager(view, payments.has_more || unmatched_grants.has_more || owed_grants.has_more)?)
    })
}
