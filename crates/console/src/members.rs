//! Search by member or receipt, and a member's statement.

use cowbridge_treasury::{Currency, GrantRow, MemberRow, PaymentRow, Result, SessionRow, Treasury};
use maud::{Markup, html};

use crate::layout::{Page, format_kwh, format_local, format_time, render_cells, render_member_link, render_table};
use crate::server::Parameters;

const MAX_RESULT_COUNT: usize = 100;

/// Reads a receipt as the phone prints it, `C17, entry 4`, or as `C17 4` or `C17:4`.
fn parse_receipt(text: &str) -> Option<(&str, u32)> {
    let (charger, sequence) = text.trim().rsplit_once([' ', ':'])?;
    Some((charger.trim_end_matches(" entry").trim_end_matches([',', ':', ' ']), sequence.parse().ok()?))
}

fn render_sessions<'a>(sessions: impl Iterator<Item = &'a SessionRow>, currency: Option<&Currency>) -> Markup {
    let describe_session = |session: &SessionRow| {
        let cost = currency.map(|currency| currency.format_amount(session.cost_minor));
        render_cells![
            format_time(session.start_time),
            format!("{}, entry {}", session.charger, session.sequence),
            session.duration_minutes.map_or("no final close yet".into(), |minutes| format!("{minutes} min")),
            format_kwh(session.paid_wh),
            format_kwh(session.spent_wh),
            cost.unwrap_or_default(),
            session.period,
        ]
    };
    render_table(
        ["Start", "Receipt", "Duration", ">Paid", ">Spent", ">Cost", ">Period"],
        sessions.map(describe_session),
    )
}

fn render_receipt(treasury: &Treasury, name: &str, sequence: u32) -> Result<Option<Markup>> {
    let chargers = treasury.list_chargers()?;
    let find_exact = || chargers.iter().find(|charger| charger.name == name);
    let charger = find_exact().or_else(|| chargers.iter().find(|charger| charger.name.eq_ignore_ascii_case(name)));
    let Some(charger) = charger else { return Ok(None) };
    Ok(Some(html! {
        @match treasury.find_session(&charger.name, sequence)? {
            Some(session) => {
                @let key = format!("#{}", session.driver);
                p {
                    "Final. Paid by "
                    (render_member_link(&treasury.find_member(&key)?.map_or(key, |member| member.format_key()))) "."
                }
                (render_sessions([&session].into_iter(), treasury.find_currency()?.as_ref()))
            }
            None if sequence < charger.final_length => p { "This entry is final, but it holds no payment." }
            None if sequence < charger.held_length => {
                p { "This entry has reached the office, but it is not final yet." }
            }
            None => p { "This entry has not reached the office yet." }
        }
    }))
}

pub fn render_search(treasury: &Treasury, Parameters { q: text, .. }: &Parameters) -> Result<Page> {
    let receipt = parse_receipt(text).map(|(name, sequence)| render_receipt(treasury, name, sequence)).transpose()?;
    let members = treasury.search_members(text, MAX_RESULT_COUNT)?;
    let describe_member = |member: &MemberRow| {
        render_cells![
            render_member_link(&member.format_key()),
            member.name.as_deref().unwrap_or(""),
            member.format_state()
        ]
    };
    let body = html! {
        @if let Some(receipt) = receipt.flatten() { section { h2 { "Receipt" } (receipt) } }
        section {
            h2 { "Members" }
            (render_table(["Member", "Name", "Account"], members.iter().map(describe_member)))
            @if members.len() == MAX_RESULT_COUNT { p.note { "Only the first " (MAX_RESULT_COUNT) " are shown." } }
        }
    };
    Ok(Page { title: format!("Search for “{text}”"), body })
}

pub fn render_member(treasury: &Treasury, parameters: &Parameters) -> Result<Page> {
    let statement = treasury.build_statement(&parameters.q, parameters.period)?;
    let (member, currency) = (&statement.member, statement.currency.as_ref());
    let describe_payment = |payment: &PaymentRow| {
        let amount = payment.reason.clone().or(currency.map(|currency| currency.format_amount(payment.amount_minor)));
        let (date, energy) = (format_local(payment.time, "%F"), format_kwh(payment.amount_wh));
        render_cells![date, payment.reference, payment.state, amount.unwrap_or_default(), energy]
    };
    let describe_grant = |grant: &GrantRow| {
        let kind = grant.stranded_at.as_ref().map_or("top-up".into(), |name| format!("replaces credit at {name}"));
        render_cells![grant.record, kind, format_kwh(grant.amount_wh)]
    };
    let body = html! {
        p {
            @if let Some(member_id) = &member.member_id { "Member " (member_id) ". " }
            @if let Some(driver) = member.driver { "Driver #" (driver) ". " }
            "Account: " (member.format_state()) "."
        }
        .tiles { @for (name, amount_wh) in statement.list_terms() { div { b { (format_kwh(amount_wh)) } (name) } } }
        section #sessions { h2 { "Sessions" } (render_sessions(statement.sessions.iter().rev(), currency)) }
        section {
            h2 { "Payments" }
            (render_table(
                ["Date", "Reference", "State", ">Amount", ">Energy"],
                statement.payments.iter().rev().map(describe_payment),
            ))
        }
        section {
            h2 { "Grants" }
            (render_table(["Record", "Kind", ">Energy"], statement.grants.iter().rev().map(describe_grant)))
        }
    };
    Ok(Page { title: member.name.clone().unwrap_or_else(|| member.format_key()), body })
}
