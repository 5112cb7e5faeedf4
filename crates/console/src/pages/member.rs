//! One member: the credit that is left, where it is, and what is on its way.

use cowbridge_office_service::bank::FindBankAccount;
use cowbridge_office_service::inspection::{DriverActivity, InspectDriver, PendingSession};
use cowbridge_office_service::invitations::ListInvitations;
use cowbridge_office_service::lookup::GetPaymentInstructions;
use cowbridge_office_service::reports::GetStatement;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{MemberRow, Paged, PaymentRow, SessionRow, Statement};
use maud::{Markup, html};

use crate::format::{format_code, format_count, format_date, format_kwh, format_time};
use crate::layout::Page;
use crate::operations::accounts::{BLOCK, CLOSE_ACCOUNT, COLLECT, REFUND_ACCOUNT, REPLACE_PHONE};
use crate::operations::bank_files::render_account_button;
use crate::operations::invitations::{INVITE, REPLACE_LOST_PHONE};
use crate::operations::members::{MAKE_GOOD, RENAME_MEMBER};
use crate::operations::payments::REVERSE_PAYMENT;
use crate::statements::format_payment_state;
use crate::view::View;
use crate::widgets::{
    Severity, format_url, render_badge, render_cells, render_charger_link, render_facts, render_pager,
    render_receipt_link, render_table, render_tile,
};

const MAX_LISTED_PAYMENTS: usize = 5;
const MAX_LISTED_HOLDINGS: usize = 6;

pub fn render_account_state(member: &MemberRow) -> Markup {
    let severity = match member {
        MemberRow { is_closed: true, .. } | MemberRow { driver: None, .. } => Severity::Neutral,
        MemberRow { block_time: Some(_), .. } => Severity::Error,
        _ => Severity::Success,
    };
    render_badge(severity, member.format_state())
}

pub fn render_member(view: &View) -> anyhow::Result<Page> {
    let statement = view.query(GetStatement { member: view.fields.require_text("q")?, period: None })?;
    let member = &statement.member;
    let activity = match member.driver.filter(|_| !member.is_closed) {
        Some(driver) => view.try_query(InspectDriver { driver })?,
        None => Some(DriverActivity::default()),
    };
    let is_busy = activity.is_none();
    let activity = activity.unwrap_or_default();
    let sessions = Paged::select(statement.sessions.iter().rev(), view.fields.get_page_index()?);
    let body = html! {
        @if is_busy {
            p.notice {
                "The office is busy, so pending sessions and the location of the credit are missing. Reload the page \
                 in a moment."
            }
        }
        (render_credit(view, &statement, &activity.pending_sessions))
        .columns {
            section #account { h2 { "Account" } (render_account(view, member)?) }
            @if !is_busy { section #holdings { h2 { "Where the credit is" } (render_holdings(&activity)) } }
        }
        section #payments { h2 { "Payments" } (render_payments(view, &statement)) }
        section #sessions {
            h2 { "Sessions" }
            (render_sessions(view, &activity.pending_sessions, &sessions.rows))
            (render_pager(view, sessions.has_more)?)
        }
    };
    let title = member.name.clone().unwrap_or_else(|| member.format_key());
    Ok(Page::new(title, body).with_actions(render_actions(view, &statement)).with_parent("/members"))
}

fn render_actions(view: &View, Statement { member, closing, .. }: &Statement) -> Markup {
    let (has_phone, is_blocked, is_open) = (member.driver.is_some(), member.block_time.is_some(), !member.is_closed);
    let operations = [
        (INVITE, !has_phone),
        (REPLACE_LOST_PHONE, has_phone && is_open && member.member_id.is_some()),
        (BLOCK, has_phone && !is_blocked && is_open),
        (CLOSE_ACCOUNT, is_blocked && is_open),
        (REFUND_ACCOUNT, !is_open && closing.written_off_minor > 0),
        (MAKE_GOOD, is_open),
    ];
    html! {
        @for (operation, applies) in operations {
            @if applies { (operation.render_button(view, &[("member", &member.format_key())])) }
        }
    }
}

fn compute_used_wh(session: &PendingSession) -> i64 {
    (session.paid_wh - session.returned_wh.unwrap_or(0)).into()
}

fn render_credit(view: &View, statement: &Statement, pending_sessions: &[PendingSession]) -> Markup {
    let (closing, pending_wh) = (&statement.closing, pending_sessions.iter().map(compute_used_wh).sum::<i64>());
    let left_wh = (closing.credit_wh - pending_wh).max(0);
    // Pending sessions have no cost yet, so the rest is valued at the credit's mean price.
    let left_minor = (closing.credit_minor as f64 * left_wh as f64 / closing.credit_wh.max(1) as f64).round() as i64;
    let uncollected_wh: i64 = statement
        .payments
        .iter()
        .filter(|payment| payment.state == "uncollected")
        .map(|payment| payment.amount_wh)
        .sum();
    html! {
        .tiles #credit {
            (render_tile("Credit left", &format_kwh(left_wh), &format!("worth {}", view.format_money(left_minor))))
            (render_tile(
                "Pending, already deducted",
                &format_kwh(pending_wh),
                &format_count(pending_sessions.len(), "session"),
            ))
            (render_tile(
                "Paid, credit not issued yet",
                &view.format_money(closing.uncollected_minor),
                &format!("buys {}", format_kwh(uncollected_wh)),
            ))
            @if closing.written_off_minor != 0 {
                @let label = if statement.member.is_closed { "To be refunded" } else { "Credit in doubt" };
                (render_tile(label, &view.format_money(closing.written_off_minor), ""))
            }
            @if closing.debt_minor != 0 {
                (render_tile("Owes", &view.format_money(closing.debt_minor), "taken from the next payment"))
            }
        }
    }
}

fn render_account(view: &View, member: &MemberRow) -> anyhow::Result<Markup> {
    let key = member.format_key();
    let parameters = [("member", key.as_str())];
    let statement_links = html! {
        @for period in view.office.periods.iter().skip(1).map(|row| row.period.to_string()) {
            a href=(format_url("/statements/print", &[("period", &period), ("member", &key)])) {
                "Period\u{a0}" (period)
            } " "
        }
    };
    Ok(html! {
        (render_facts! {
            "State" => html! {
                (render_account_state(member))
                @if let Some(time) = member.block_time {
                    "blocked since " (format_date(time))
                }
            },
            "Member ID" => member.member_id.as_deref().unwrap_or_default(),
            "Driver number" => member.driver.map(|driver| format!("#{driver}")).unwrap_or_default(),
            "Statements" => statement_links,
        })
        @if member.member_id.is_some() {
            @let holder = AccountHolder::Member(key.clone());
            @let iban = view.query(FindBankAccount(holder.clone()))?.map(|account| format_code(&account.iban));
            @let invitation = view.query(ListInvitations { member_id: Some(key.clone()) })?.pop();
            (render_facts! {
                "Invited until" => invitation.map(|row| format_date(row.expiry_time)).unwrap_or_default(),
                "Payment reference" =>
                    format_code(&view.query(GetPaymentInstructions { member: key.clone() })?.reference),
                "Refunds go to" => html! {
                    (iban.as_deref().unwrap_or("the paying account, if only one")) " "
                    (render_account_button(view, "Change", &holder))
                },
            })
        }
        .actions {
            @if member.member_id.is_some() { (RENAME_MEMBER.render_button(view, &parameters)) }
            @if member.block_time.is_none() { (COLLECT.render_button(view, &parameters)) }
            @if member.driver.is_some() && !member.is_closed { (REPLACE_PHONE.render_button(view, &parameters)) }
        }
    })
}

/// Shows the first `visible_count` of `rows`, and the rest on request.
fn render_collapsed<T>(rows: &[T], visible_count: usize, render_rows: impl Fn(&[T]) -> Markup) -> Markup {
    let (visible, hidden) = rows.split_at(visible_count.min(rows.len()));
    html! {
        (render_rows(visible))
        @if !hidden.is_empty() {
            details { summary { (hidden.len()) " more" } (render_rows(hidden)) }
        }
    }
}

fn render_holdings(activity: &DriverActivity) -> Markup {
    let sum_pending_wh = |name: &str| {
        activity.pending_sessions.iter().filter(|session| session.charger == name).map(compute_used_wh).sum::<i64>()
    };
    let mut holdings =
        Vec::from_iter(activity.holdings_wh.iter().map(|(name, amount_wh)| (name, amount_wh - sum_pending_wh(name))));
    holdings.retain(|&(_, amount_wh)| amount_wh > 0);
    holdings.sort_by_key(|&(_, amount_wh)| -amount_wh);
    html! {
        (render_collapsed(&holdings, MAX_LISTED_HOLDINGS, |holdings| {
            let rows = holdings.iter().map(
                |&(name, amount_wh)| render_cells![render_charger_link(name), format_kwh(amount_wh)],
            );
            render_table(["Charger", ">Credit"], rows, "No charger holds credit.")
        }))
        p.note { "The office learns of sessions and moves a few days late, so the member's phone is more current." }
    }
}

fn describe_next_step(member: &MemberRow) -> &'static str {
    match member {
        MemberRow { driver: None, .. } => "It becomes credit when the member joins with a phone.",
        MemberRow { block_time: Some(_), .. } => "It waits until the member has a new phone, or it is refunded.",
        _ => "The app collects it when it is online. After a day, the office sends it to the member's chargers.",
    }
}

fn render_payments(view: &View, statement: &Statement) -> Markup {
    let describe_payment = |payment: &&PaymentRow| {
        let text = format_payment_state(payment);
        let state = match payment.state.as_str() {
            "collected" => render_badge(Severity::Success, text),
            "uncollected" => html! {
                (render_badge(Severity::Warning, text)) small { (describe_next_step(&statement.member)) }
            },
            _ => render_badge(Severity::Neutral, text),
        };
        let reference = html! {
            a href=(format_url("/search", &[("q", &payment.reference)])) {
                (payment.reason.as_ref().unwrap_or(&payment.reference))
            }
        };
        let button = html! {
            @if payment.state.ends_with("collected") {
                (REVERSE_PAYMENT.render_labelled_button(view, "Reverse", &[("reference", &payment.reference)]))
            }
        };
        render_cells![
            format_date(payment.time),
            reference,
            state,
            view.format_money(payment.amount_minor),
            format_kwh(payment.amount_wh),
            button
        ]
    };
    render_collapsed(&Vec::from_iter(statement.payments.iter().rev()), MAX_LISTED_PAYMENTS, |payments| {
        render_table(
            ["Date", "Reference", "State", ">Amount", ">Energy", ">"],
            payments.iter().map(describe_payment),
            "No payments yet.",
        )
    })
}

fn render_sessions(view: &View, pending_sessions: &[PendingSession], final_sessions: &[&SessionRow]) -> Markup {
    let pending_rows = pending_sessions.iter().map(|session| {
        let (receipt, state) =
            (render_receipt_link(&session.charger, session.sequence), render_badge(Severity::Warning, "pending"));
        render_cells![format_time(session.start_time), receipt, state, format_kwh(compute_used_wh(session)), ""]
    });
    let final_rows = final_sessions.iter().map(|session| {
        let state = match session.duration_minutes {
            Some(_) => render_badge(Severity::Success, "final"),
            None => render_badge(Severity::Neutral, "paid, delivery not known yet"),
        };
        let receipt = render_receipt_link(&session.charger, session.sequence);
        render_cells![
            format_time(session.start_time),
            receipt,
            state,
            format_kwh(session.spent_wh),
            view.format_money(session.cost_minor)
        ]
    });
    render_table(["Start", "Receipt", "State", ">Energy", ">Cost"], pending_rows.chain(final_rows), "No sessions yet.")
}
