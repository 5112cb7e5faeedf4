//! One member: the credit that is left, where it is, and what is on its way.

use std::collections::BTreeMap;

use cowbridge_office_service::bank::FindBankAccount;
use cowbridge_office_service::invitations::ListInvitations;
use cowbridge_office_service::languages::ListLanguages;
use cowbridge_office_service::lookup::{GetPaymentInstructions, ListOpenItems};
use cowbridge_office_service::phones::FindSharedAccount;
use cowbridge_office_service::reports::GetPayer;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{MemberRow, MemberStatement, Paged, PaymentRow, RefundRow, SessionRow};
use maud::{Markup, html};

use super::bank::render_transactions;
use super::phones::render_phones;
use super::receipt::render_dispute_table;
use crate::format::{format_code, format_count, format_date, format_kwh, format_time};
use crate::layout::Page;
use crate::operations::accounts::{BLOCK, CLOSE_ACCOUNT, COLLECT, REFUND_ACCOUNT, REPLACE_PHONE};
use crate::operations::bank_files::render_account_button;
use crate::operations::invitations::{INVITE, REPLACE_LOST_PHONE};
use crate::operations::languages::SET_MEMBER_LANGUAGE;
use crate::operations::members::{MAKE_GOOD, RENAME_MEMBER};
use crate::operations::payments::REVERSE_PAYMENT;
use crate::operations::phones::{CHANGE_PHONE, INVITE_PHONE};
use crate::sessions::MemberHistory;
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
        MemberRow { is_closed: true, .. } | MemberRow { driver: None, phone_count: 0, .. } => Severity::Neutral,
        MemberRow { block_time: Some(_), .. } => Severity::Error,
        _ => Severity::Success,
    };
    render_badge(severity, member.format_state())
}

pub fn render_member(view: &View) -> anyhow::Result<Page> {
    let key = view.query(GetPayer { member: view.fields.require_text("q")? })?.format_key();
    let (shared_account, history) =
        (view.query(FindSharedAccount { member: key.clone() })?, MemberHistory::load(view, key)?);
    let (statement, member) = (history.get_statement(), &history.final_statement.member);
    let items = view.query(ListOpenItems { member: member.format_key() })?;
    let sessions = Paged::select(statement.sessions.iter().rev(), view.fields.get_page_index()?);
    let body = html! {
        @if history.lacks_pending_sessions() {
            p.notice {
                "The office is busy, so pending sessions and the location of the credit are missing. Reload the page \
                 in a moment."
            }
        }
        (render_credit(view, &history))
        @if let Some(account) = &shared_account { section #phones { h2 { "Phones" } (render_phones(view, account)) } }
        .columns {
            section #account { h2 { "Account" } (render_account(view, member)?) }
            @if !history.lacks_pending_sessions() && !member.is_closed {
                section #holdings { h2 { "Where the credit is" } (render_holdings(&history)) }
            }
        }
        @if !items.transactions.is_empty() {
            section #transactions {
                h2 { "Bank transactions that wait for a decision" } (render_transactions(view, &items.transactions))
            }
        }
        @if !items.disputes.is_empty() {
            section #disputes { h2 { "Disputes" } (render_dispute_table(view, &items.disputes)) }
        }
        @if !items.refunds.is_empty() { section #refunds { h2 { "Refunds" } (render_refunds(view, &items.refunds)) } }
        section #payments { h2 { "Payments" } (render_payments(view, statement, &items.held_references)) }
        section #sessions {
            h2 { "Sessions" }
            (render_sessions(view, &history, &sessions.rows))
            (render_pager(view, sessions.has_more)?)
        }
    };
    let title = member.name.clone().unwrap_or_else(|| member.format_key());
    Ok(Page::new(title, body).with_actions(render_actions(view, &history.final_statement)).with_parent("/members"))
}

fn render_actions(view: &View, MemberStatement { member, closing, .. }: &MemberStatement) -> Markup {
    let (has_phone, is_blocked, is_open) = (member.has_phone(), member.block_time.is_some(), !member.is_closed);
    // Each of several phones has its own buttons.
    let is_shared = member.phone_count > 0;
    let operations = [
        (INVITE, !has_phone && is_open),
        (REPLACE_LOST_PHONE, has_phone && is_open && member.member_id.is_some() && !is_shared),
        (BLOCK, has_phone && !is_blocked && is_open),
        (CLOSE_ACCOUNT, (is_blocked || !has_phone) && is_open),
        (REFUND_ACCOUNT, !is_open && (closing.written_off_minor > 0 || is_shared && closing.uncollected_minor > 0)),
        (MAKE_GOOD, is_open && !is_shared),
    ];
    html! {
        @for (operation, applies) in operations {
            @if applies { (operation.render_button(view, &[("member", &member.format_key())])) }
        }
    }
}

fn render_refunds(view: &View, refunds: &[RefundRow]) -> Markup {
    let rows = refunds.iter().map(|refund| {
        let state = match &refund.file_id {
            Some(file_id) => html! {
                (render_badge(Severity::Neutral, refund.transfer_state.as_deref().unwrap_or("paid"))) small { (file_id) }
            },
            None => render_badge(Severity::Warning, "waits for the next payment file"),
        };
        render_cells![
            refund.reference.as_deref().unwrap_or("Credit left"),
            state,
            view.format_money(refund.amount_minor)
        ]
    });
    render_table(["For", "State", ">Amount"], rows, "")
}

fn render_credit(view: &View, history: &MemberHistory) -> Markup {
    let (statement, pending_sessions) = (history.get_statement(), history.list_pending_sessions());
    let (closing, pending_wh) =
        (&statement.closing, pending_sessions.iter().map(|session| session.spent_wh).sum::<i64>());
    let (left_wh, left_minor) = (closing.credit_wh, closing.credit_minor);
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
                &match statement.phones.len() {
                    0 => format!("buys {}", format_kwh(uncollected_wh)),
                    phone_count => format!("shared by {}", format_count(phone_count, "phone")),
                },
            ))
            @if let Some(refund_minor) = history.activity.as_ref().and_then(|activity| activity.refund_minor) {
                (render_tile("To be refunded", &view.format_money(refund_minor), ""))
            } @else if closing.written_off_minor != 0 {
                @let label = if statement.member.is_closed { "Credit at the closure" } else { "Credit in doubt" };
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
            "Driver number" => member.driver.filter(|_| member.phone_count == 0).map(|driver| format!("#{driver}")).unwrap_or_default(),
            "Language" => view.query(ListLanguages(vec![member.member_id.clone()]))?.remove(0),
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
            @if member.member_id.is_some() { (RENAME_MEMBER.render_button(view, &parameters)) (SET_MEMBER_LANGUAGE.render_button(view, &parameters)) }
            @if member.block_time.is_none() && !member.is_closed { (COLLECT.render_button(view, &parameters)) }
            @let has_one_phone = member.driver.is_some() && member.phone_count == 0 && !member.is_closed;
            @if has_one_phone { (REPLACE_PHONE.render_button(view, &parameters)) }
            @if member.member_id.is_some() && !member.is_closed {
                (INVITE_PHONE.render_button(view, &parameters))
                @if has_one_phone { (CHANGE_PHONE.render_labelled_button(view, "Set a monthly limit", &parameters)) }
            }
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

fn render_holdings(history: &MemberHistory) -> Markup {
    let final_holdings = history.activity.iter().flat_map(|activity| &activity.holdings_wh);
    let mut holdings = BTreeMap::from_iter(final_holdings.map(|(name, amount_wh)| (name, *amount_wh)));
    for session in history.list_pending_sessions() {
        *holdings.entry(&session.charger).or_default() -= history.compute_unbooked_wh(session);
    }
    let mut holdings = Vec::from_iter(holdings);
    holdings.retain(|&(_, amount_wh)| amount_wh > 0);
    holdings.sort_by_key(|&(_, amount_wh)| -amount_wh);
    html! {
        (render_collapsed(&holdings, MAX_LISTED_HOLDINGS, |holdings| {
            let rows = holdings.iter().map(
                |&(name, amount_wh)| render_cells![render_charger_link(name), format_kwh(amount_wh)],
            );
            render_table(["Charger", ">Credit"], rows, "No charger holds credit.")
        }))
        @if let Some(activity) = history.activity.as_ref().filter(|activity| activity.reserve_wh > 0) {
            p { "At the office: " (format_kwh(i64::from(activity.reserve_wh))) ", which the member's app sends to any charger." }
        }
        p.note { "The office learns of sessions and moves a few days late, so the member's phone is more current." }
    }
}

fn describe_next_step(member: &MemberRow) -> &'static str {
    match member {
        MemberRow { phone_count: 1.., block_time: None, .. } => {
            "The phones get their shares of it, within their limits."
        }
        MemberRow { driver: None, phone_count: 0, .. } => "It becomes credit when the member joins with a phone.",
        MemberRow { block_time: Some(_), .. } => "It waits until the member has a new phone, or it is refunded.",
        _ => "The app collects it when it is online. After a day, the office sends it to the member's chargers.",
    }
}

fn render_payments(view: &View, statement: &MemberStatement, held_references: &[String]) -> Markup {
    let describe_payment = |payment: &&PaymentRow| {
        let text = format_payment_state(payment);
        let state = match payment.state.as_str() {
            "collected" => render_badge(Severity::Success, text),
            "uncollected" if held_references.contains(&payment.reference) => html! {
                (render_badge(Severity::Warning, "held")) small { "It may be from before the restore, and waits for the treasurer." }
            },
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

fn render_sessions(view: &View, history: &MemberHistory, sessions: &[&SessionRow]) -> Markup {
    let rows = sessions.iter().map(|session| {
        let (state, phone) = (history.get_state(session), history.final_statement.find_phone_name(session.driver));
        let key = phone.map_or_else(|| history.final_statement.member.format_key(), |_| format!("#{}", session.driver));
        render_cells![
            format_time(session.start_time),
            html! { (render_receipt_link(&session.charger, session.sequence, &key)) @if let Some(name) = phone { small { (name) } } },
            state.render_badge(),
            state.qualify_amount(format_kwh(session.compute_energy_wh(session.spent_wh))),
            state.qualify_amount(view.format_money(session.cost_minor))
        ]
    });
    render_table(["Start", "Receipt", "State", ">Energy", ">Cost"], rows, "No sessions yet.")
}
