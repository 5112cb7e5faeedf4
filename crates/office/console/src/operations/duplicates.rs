//! Decisions about how many movements the bank's files describe.

use cowbridge_office_service::bank::GetBankTransaction;
use cowbridge_office_service::bank_decisions::{
    AcceptDifference, MergeTransactions, SeparateTransactions, SplitTransaction,
};
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_treasury::banking::BankTransactionRow;
use cowbridge_treasury::{Role, localize_date};
use maud::{Markup, html};

use super::payments::{render_state, render_transaction, render_transaction_form};
use super::{Operation, Outcome};
use crate::format::{format_code, format_date};
use crate::forms::{Input, render_hidden_input};
use crate::view::View;
use crate::widgets::{render_cells, render_table};

fn render_comparison(view: &View, transactions: &[BankTransactionRow]) -> Markup {
    let describe_transaction = |row: &BankTransactionRow| {
        render_cells![
            html! { time { (format_date(localize_date(row.booking_time))) } small { (row.id) } },
            html! { (row.name) small { (format_code(&row.iban)) } },
            html! { (row.text) small { (format_code(&row.reference)) " " (row.end_to_end_id) } },
            view.format_money(row.amount_minor),
            html! { (render_state(row)) small { (row.note.as_deref().unwrap_or_default()) } },
        ]
    };
    render_table(["Date", "Payer", "Message", ">Amount", "State"], transactions.iter().map(describe_transaction), "")
}

/// The field `ids` has one or more IDs, separated by spaces.
fn list_ids(view: &View) -> anyhow::Result<Vec<String>> {
    Ok(view.fields.require_text("ids")?.split_whitespace().map(str::to_owned).collect())
}

/// Shows each transaction above its candidates.
fn render_candidates(view: &View) -> anyhow::Result<Markup> {
    let list_group = |id: String| {
        let candidate_ids = view.query(GetBankTransaction { id: id.clone() })?.candidate_ids;
        let ids = [&*id].into_iter().chain(candidate_ids.split_whitespace());
        ids.map(|id| view.query(GetBankTransaction { id: id.into() })).collect::<anyhow::Result<Vec<_>>>()
    };
    Ok(html! {
        @for id in list_ids(view)? { (render_comparison(view, &list_group(id)?)) }
        (render_hidden_input(view, "ids")?)
    })
}

pub const MERGE_TRANSACTIONS: Operation = Operation {
    path: "/payments/merge",
    parent_path: "/payments",
    title: "Mark as a duplicate",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| {
        let hint = "The ID of the transaction that it repeats. For a doubtful one, the default is the first that fits.";
        let input = Input::new(view, "original", "Original").make_optional().with_hint(hint);
        Ok(html! { (render_candidates(view)?) @if list_ids(view)?.len() == 1 { (input) } })
    },
    run: |view| {
        let rows =
            view.submit(MergeTransactions { ids: list_ids(view)?, original_id: view.fields.find_text("original") })?;
        Ok(Outcome::new("/payments", html! { (render_comparison(view, &rows)) p { "Each movement counts once." } }))
    },
};

pub const SEPARATE_TRANSACTIONS: Operation = Operation {
    path: "/payments/separate",
    parent_path: "/payments",
    title: "Book as a separate transaction",
    role: Role::Desk,
    has_preview: true,
    render_form: render_candidates,
    run: |view| {
        // A candidate that an import adds after the preview must cause a new one.
        let (candidates, rows) =
            (render_candidates(view)?, view.submit(SeparateTransactions { ids: list_ids(view)? })?);
        Ok(Outcome::new(
            "/payments",
            html! { (render_comparison(view, &rows)) details { summary { "Compared with" } (candidates) } },
        ))
    },
};

pub const SPLIT_TRANSACTION: Operation = Operation {
    path: "/payments/split",
    parent_path: "/payments",
    title: "Split the transaction",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let input = Input::new(view, "amount", "Amount of the part").with_decimal_keyboard();
        render_transaction_form(view, html! { (input) })
    },
    run: |view| {
        let part_minor = view.fields.parse_fixed_point("amount", view.query(GetCurrency)?.decimal_places)?;
        let part = view.submit(SplitTransaction { id: view.fields.require_text("id")?, part_minor })?;
        Ok(Outcome::new("/payments", render_transaction(view, &part)))
    },
};

pub const ACCEPT_DIFFERENCE: Operation = Operation {
    path: "/payments/accept-difference",
    parent_path: "/payments",
    title: "Accept the difference",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let hint = "Only if the missing statements cannot be had. Members' payments in them get no credit.";
        Ok(html! { (render_hidden_input(view, "date")?) (Input::new(view, "reason", "Reason").with_hint(hint)) })
    },
    run: |view| {
        let (last_date, reason) = (view.fields.require_text("date")?, view.fields.require_text("reason")?);
        Ok(Outcome::new("/payments", render_transaction(view, &view.submit(AcceptDifference { last_date, reason })?)))
    },
};
