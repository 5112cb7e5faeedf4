//! Periods, statements and prices.

use axum::response::{IntoResponse, Response};
use cowbridge_office_service::ErrorKind;
use cowbridge_office_service::lookup::{BuildStatements, GetBacklog, GetJournal, ListTariffs, SearchStatements};
use cowbridge_office_service::reports::SummarizeBooks;
use cowbridge_office_service::restore::GetPayoutHold;
use cowbridge_treasury::{Account, AccountBalance, Paged, Reconciliation, StatementSummary, TariffRow, TariffState};
use maud::{Markup, html};

use super::restore::render_restore;
use crate::format::{format_count, format_date, format_kwh, format_sentence, format_time, format_vat_rate};
use crate::forms::render_select;
use crate::layout::{Page, render_head};
use crate::messages::explain_message;
use crate::operations::books::{CLOSE_PERIOD, EXPORT_HOST_FILE, EXPORT_STATEMENTS};
use crate::operations::prices::{SET_PRICE, WITHDRAW_PRICE};
use crate::operations::recovery::{CONFIRM_PAYOUTS, RECORD_LOST_TRANSFER, RESUME};
use crate::statements::{build_language_query, render_statements};
use crate::view::{Download, View, create_error};
use crate::widgets::{
    Severity, render_badge, render_cells, render_filter, render_member_link, render_pager, render_table, render_tile,
};

fn render_period_select(view: &View, includes_open_period: bool) -> Markup {
    let options = Vec::from_iter(view.office.periods.iter().skip(usize::from(!includes_open_period)).map(|row| {
        let state = row.close_time.map_or("open".into(), |time| format!("closed on {}", format_date(time)));
        (row.period.to_string(), format!("{}, {state}", row.period))
    }));
    render_select(view, "period", "Period", options.iter().map(|(value, text)| (value.as_str(), text.as_str())))
}

pub fn render_books(view: &View) -> anyhow::Result<Page> {
    let books = view.query(SummarizeBooks { period: view.fields.parse_optional("period")? })?;
    let terms = books.opening.list_terms().into_iter().zip(books.closing.list_terms());
    let energy_rows = terms.map(|((name, opening_wh), (_, closing_wh))| {
        render_cells![name, format_kwh(opening_wh), format_kwh(closing_wh - opening_wh), format_kwh(closing_wh)]
    });
    let body = html! {
        section #verdict {
            form.actions { (render_period_select(view, true)) button { "Show" } }
            @if books.is_balanced { p.success { "The books balance, in money and in energy." } }
            @for discrepancy in &books.discrepancies {
                p.alert { "The books do not balance: " (explain_message(view, &discrepancy.to_string())) }
            }
            @for caveat in &books.caveats {
                p.notice { "The books cannot be confirmed. " (explain_message(view, &caveat.to_string())) }
            }
        }
        .tiles {
            (render_tile("Received", &view.format_money(books.received_minor), "from members"))
            (render_tile("Sold", &format_kwh(books.sold_wh), "in final sessions"))
            (render_tile("Given", &format_kwh(books.made_good_wh), "at the cooperative's cost"))
        }
        (render_restore(view)?)
        section #money {
            h2 { "Money" }
            (render_accounts(view, &books)) p.note {
                "Assets and costs are positive. Liabilities and income are negative."
            }
        }
        section #energy {
            h2 { "Energy" }
            (render_table(["", ">Opening", ">Change", ">Closing"], energy_rows, ""))
            p.note {
                "All credit that was granted is spent, held at a charger (in escrow), moving between chargers, or \
                 written off."
            }
        }
    };
    let actions = html! {
        a.button href={ "/books/journal?period=" (books.period) } { "Download the journal" }
        @if view.query(GetBacklog)?.is_on_hold { (RESUME.render_button(view, &[])) }
        @if view.query(GetPayoutHold)? {
            (RECORD_LOST_TRANSFER.render_button(view, &[])) (CONFIRM_PAYOUTS.render_button(view, &[]))
        }
        @if books.close_time.is_none() { (CLOSE_PERIOD.render_button(view, &[])) }
    };
    Ok(Page::new(format!("Period {}", books.period), body).with_actions(actions))
}

fn render_accounts(view: &View, books: &Reconciliation) -> Markup {
    let describe_account = |&AccountBalance { account, opening_minor, closing_minor }: &AccountBalance| {
        let name =
            if account == Account::Vat { "VAT".into() } else { format_sentence(&account.get_name().replace('_', " ")) };
        let [opening, change, closing] =
            [opening_minor, closing_minor - opening_minor, closing_minor].map(|minor| view.format_money(minor));
        render_cells![name, opening, change, closing]
    };
    let accounts = books.accounts.iter().filter(|balance| balance.opening_minor != 0 || balance.closing_minor != 0);
    render_table(
        ["Account", ">Opening", ">Change", ">Closing"],
        accounts.map(describe_account),
        "Nothing is booked yet.",
    )
}

pub fn download_journal(view: &View) -> anyhow::Result<Response> {
    let period = view.fields.parse_value("period")?;
    Ok(Download { file_name: format!("journal-{period}.csv"), contents: view.query(GetJournal { period })?.into() }
        .into_response())
}

fn search_statements(view: &View, period: u32) -> anyhow::Result<Paged<StatementSummary>> {
    view.query(SearchStatements {
        period,
        text: view.fields.find_text("filter").unwrap_or_default(),
        number: view.fields.parse_optional("number")?,
        member: view.fields.find_text("member"),
        page_index: view.fields.get_page_index()?,
    })
}

pub fn render_statement_list(view: &View) -> anyhow::Result<Page> {
    let Some(period) = view.fields.parse_optional("period")?.or(view.office.periods.get(1).map(|row| row.period))
    else {
        return Ok(Page::new(
            "Statements",
            html! { section { p { "Statements are issued when " a href="/books" { "a period" } " is closed." } } },
        ));
    };
    let page = search_statements(view, period)?;
    let describe_statement = |summary: &StatementSummary| {
        let link = html! {
            a href={ "/statements/print?period=" (period) "&number=" (summary.number) } {
                "Statement " (summary.number)
            }
        };
        let party = match &summary.member {
            Some(key) => render_member_link(key, summary.name.as_deref()),
            None => html! { (summary.name.as_deref().unwrap_or_default()) " (host)" },
        };
        render_cells![link, party, view.format_money(summary.gross_minor), view.format_money(summary.vat_minor)]
    };
    let body = html! {
        section {
            (render_filter(view, "Name, member ID or number", render_period_select(view, false)))
            @if !page.has_more && view.fields.get_page_index()? == 0 { p.note { (format_count(page.rows.len(), "statement")) } }
            (render_table(
                ["Number", "For", ">Total", ">VAT included"],
                page.rows.iter().map(describe_statement),
                "No statement matches.",
            ))
            (render_pager(view, page.has_more)?)
        }
    };
    let actions = html! {
        a.button href={ "/statements/print?" (view.fields.format_query("period", period)) } {
            "Print those on this page"
        }
        (EXPORT_STATEMENTS.render_button(view, &[("period", &period.to_string())]))
        (EXPORT_HOST_FILE.render_button(view, &[]))
    };
    Ok(Page::new(format!("Statements of period {period}"), body).with_actions(actions))
}

/// Shows the statement with the parameter `number` or `member`, or else those of one page of the list.
pub fn print_statements(view: &View) -> anyhow::Result<Response> {
    let period = view.fields.parse_value("period")?;
    let summaries = search_statements(view, period)?.rows;
    if summaries.is_empty() {
        return Err(create_error(ErrorKind::NotFound, format!("period {period} has no such statement")));
    }
    let statements = view.query(BuildStatements { period, summaries })?;
    let (catalog, tags) =
        (view.console.service.get_directory().read_catalog()?, view.query(build_language_query(&statements))?);
    let translators = Vec::from_iter(tags.iter().map(|tag| catalog.build_translator(tag)));
    Ok(render_statements(
        render_head(&format!("Statements of period {period}"), "/statement.css"),
        &statements,
        &translators,
    )
    .into_response())
}

pub fn render_prices(view: &View) -> anyhow::Result<Page> {
    let tariffs = view.query(ListTariffs)?;
    let describe_tariff = |&TariffRow { id, tariff, state }: &TariffRow| {
        let [price, payout] =
            [tariff.price_minor_per_kwh, tariff.payout_minor_per_kwh].map(|minor| view.format_money(minor.into()));
        let severity = if state == TariffState::InForce { Severity::Success } else { Severity::Neutral };
        let button = html! {
            @if state == TariffState::Scheduled {
                (WITHDRAW_PRICE.render_labelled_button(view, "Withdraw", &[("id", &id.to_string())]))
            }
        };
        render_cells![
            format_time(tariff.effective_time),
            render_badge(severity, state.into()),
            price,
            payout,
            format_vat_rate(&tariff),
            button
        ]
    };
    let columns = ["From", "State", ">Members pay per kWh", ">Hosts get per kWh", ">VAT included", ">"];
    let body = html! {
        section {
            (render_table(
                columns,
                tariffs.iter().rev().map(describe_tariff),
                "No price is set, so no payment can be imported.",
            ))
            p.note { "A kWh keeps the price at which it was bought. A sale keeps the payout rate of its time." }
        }
        @if !tariffs.is_empty() { (crate::operations::tariffs::render_tariffs(view)?) }
    };
    Ok(Page::new("Prices", body).with_actions(SET_PRICE.render_button(view, &[])))
}
