//! The list of members, and the search for members, payments, chargers and receipts.

use cowbridge_office_service::lookup::{ListChargers, SearchMembers, SearchPayments};
use cowbridge_treasury::{MemberRow, Paged, PaymentMatch, SearchPattern, trim_punctuation};
use maud::{Markup, html};

use super::bank::render_transactions;
use super::charger_health::{assess_chargers, render_charger_table};
use super::chargers::matches_charger;
use super::member::render_account_state;
use super::receipt::{parse_receipt, render_receipt};
use crate::format::format_date;
use crate::layout::Page;
use crate::operations::languages::SET_DEFAULT_LANGUAGE;
use crate::operations::members::{ADD_MEMBER, IMPORT_MEMBERS};
use crate::view::View;
use crate::widgets::{render_cells, render_filter, render_member_link, render_pager, render_table};

fn render_member_table(members: &[MemberRow]) -> Markup {
    let describe_member = |member: &MemberRow| {
        render_cells![render_member_link(&member.format_key(), member.name.as_deref()), render_account_state(member)]
    };
    render_table(["Member", "Account"], members.iter().map(describe_member), "No member matches.")
}

pub fn render_members(view: &View) -> anyhow::Result<Page> {
    let text = view.fields.find_text("filter").unwrap_or_default();
    let members = view.query(SearchMembers { text, page_index: view.fields.get_page_index()? })?;
    let body = html! {
        section {
            (render_filter(view, "Name or member ID", Markup::default())) (render_member_table(&members.rows))
            (render_pager(view, members.has_more)?)
        }
    };
    Ok(Page::new("Members", body)
        .with_actions(html! { (ADD_MEMBER.render_button(view, &[])) (IMPORT_MEMBERS.render_button(view, &[])) (SET_DEFAULT_LANGUAGE.render_button(view, &[])) }))
}

pub fn render_search(view: &View) -> anyhow::Result<Page> {
    let Some(query) = view.fields.find_text("q") else { return render_members(view) };
    let text = trim_punctuation(&query).to_owned();
    let (page_index, pattern, mut all_chargers) =
        (view.fields.get_page_index()?, SearchPattern::new(&text), view.query(ListChargers)?);
    all_chargers.sort_by_key(|charger| charger.name.len());
    let receipt = parse_receipt(&text, &all_chargers);
    let chargers = Paged::select(
        all_chargers.iter().filter(|charger| receipt.is_none() && matches_charger(&pattern, charger)),
        page_index,
    );
    let members = view.query(SearchMembers { text: text.clone(), page_index })?;
    let (transactions, payments) = view.query(SearchPayments { text: text.clone(), page_index })?;
    let describe_payment = |payment: &PaymentMatch| {
        render_cells![
            format_date(payment.time),
            html! { (payment.reference) @if let Some(kind) = &payment.void_kind { small { (kind) } } },
            render_member_link(&payment.member, None),
            view.format_money(payment.amount_minor)
        ]
    };
    let results = html! {
        @if let Some(receipt) = receipt { section #receipt { (render_receipt(view, &receipt)?) } }
        @if !members.rows.is_empty() { section #members { h2 { "Members" } (render_member_table(&members.rows)) } }
        @if !chargers.rows.is_empty() {
            @let health = assess_chargers(view, chargers.rows.into_iter().cloned().collect());
            section #chargers {
                h2 { "Chargers" } (render_charger_table(view, &health, ""))
            }
        }
        @if !transactions.rows.is_empty() {
            section #transactions { h2 { "Bank transactions" } (render_transactions(view, &transactions.rows)) }
        }
        @if !payments.is_empty() {
            section #payments {
                h2 {
                    "Payments"
                } (render_table(["Date", "Reference", "Member", ">Amount"], payments.iter().map(describe_payment), ""))
            }
        }
    };
    let body = html! {
        @if results.0.is_empty() {
            section {
                p { "Nothing matches." }
                p.note {
                    "Try a name, a member ID, #driver, a payment reference, an IBAN, an amount, a charger, or a \
                     receipt such as “C17, entry 4”."
                }
            }
        }
        (results)
        (render_pager(view, members.has_more || chargers.has_more || transactions.has_more)?)
    };
    Ok(Page::new(format!("Search for “{query}”"), body))
}
