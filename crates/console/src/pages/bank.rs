//! Money in and money out.

use axum::response::{IntoResponse, Response};
use cowbridge_office_service::bank::{
    GetPaymentFile, ListBankImports, ListBankMappings, ListPaymentFiles, ListUnmatchedTransactions, PlanTransfers,
};
use cowbridge_treasury::Paged;
use cowbridge_treasury::banking::{BankImportRow, BankTransactionRow, PaymentFile, PlannedTransfer, TransactionState};
use maud::{Markup, html};

use crate::format::{format_code, format_count, format_date, format_number, format_time};
use crate::layout::Page;
use crate::operations::bank_files::{
    CREATE_PAYMENT_FILE, IMPORT_BANK_ACCOUNTS, IMPORT_BANK_FILE, MARK_PAID, SAVE_MAPPING, render_account_button,
};
use crate::operations::chargers::IMPORT_CHARGERS;
use crate::operations::payments::{ASSIGN_TRANSACTION, DISMISS_TRANSACTION, RETURN_TRANSACTION};
use crate::view::{Download, View};
use crate::widgets::{
    Severity, format_url, render_badge, render_cells, render_member_link, render_pager, render_table, render_tile,
};

pub fn render_transactions(view: &View, transactions: &[BankTransactionRow]) -> Markup {
    let describe_transaction = |transaction: &BankTransactionRow| {
        let (parameters, is_unmatched) =
            ([("id", transaction.id.as_str())], transaction.state == TransactionState::Unmatched);
        let state = html! {
            (render_badge(if is_unmatched { Severity::Warning } else { Severity::Neutral }, transaction.state.into()))
            @if let Some(member_id) = transaction.member_id.as_ref().filter(|_| !is_unmatched) {
                (render_member_link(member_id, None))
            }
            @if let Some(note) = &transaction.note { small { (note) } }
        };
        let buttons = html! {
            @if is_unmatched {
                (ASSIGN_TRANSACTION.render_labelled_button(view, "Assign", &parameters))
                @if transaction.amount_minor > 0 {
                    (RETURN_TRANSACTION.render_labelled_button(view, "Send back", &parameters))
                }
                (DISMISS_TRANSACTION.render_labelled_button(view, "Dismiss", &parameters))
            } @else if transaction.state == TransactionState::Credited {
                (ASSIGN_TRANSACTION.render_labelled_button(view, "Move", &parameters))
            }
        };
        render_cells![
            html! { time { (format_date(transaction.booking_time)) } },
            html! { (transaction.name) small { (format_code(&transaction.iban)) } },
            html! { (transaction.text) small { (format_code(&transaction.reference)) } },
            view.format_money(transaction.amount_minor),
            state,
            buttons,
        ]
    };
    render_table(
        ["Date", "Payer", "Message", ">Amount", "State", ">"],
        transactions.iter().map(describe_transaction),
        "Every transaction is matched.",
    )
}

pub fn render_payments(view: &View) -> anyhow::Result<Page> {
    let unmatched = view.query(ListUnmatchedTransactions { page_index: view.fields.get_page_index()? })?;
    let describe_import = |import: BankImportRow| {
        let [transaction_count, new_count] = [import.transaction_count, import.new_count].map(format_number);
        render_cells![
            format_time(import.time),
            import.file_name,
            transaction_count,
            new_count,
            view.format_money(import.credited_minor)
        ]
    };
    let import_rows = view.query(ListBankImports)?.into_iter().map(describe_import);
    let mapping_rows = (view.query(ListBankMappings)?.into_iter())
        .map(|(name, _)| render_cells![name, SAVE_MAPPING.render_labelled_button(view, "Edit", &[("name", &name)])]);
    let body = html! {
        section #unmatched {
            h2 { "Unmatched" } (render_transactions(view, &unmatched.rows)) (render_pager(view, unmatched.has_more)?)
        }
        section {
            h2 { "Latest imports" }
            (render_table(
                ["Imported", "File", ">Transactions", ">New", ">Credited"],
                import_rows,
                "No bank file has been imported yet.",
            ))
        }
        section {
            h2 { "CSV mappings" }
            (render_table(["Bank", ">"], mapping_rows, "Only a bank that offers no camt.053 or camt.054 needs one."))
            .actions { (SAVE_MAPPING.render_labelled_button(view, "Add a mapping", &[])) }
        }
    };
    Ok(Page::new("Payments in", body).with_actions(IMPORT_BANK_FILE.render_button(view, &[])))
}

fn render_transfers(view: &View, transfers: &[PlannedTransfer]) -> Markup {
    let describe_transfer =
        |PlannedTransfer { destination, account, amount_minor, text, payable_ids }: &PlannedTransfer| {
            let account = html! {
                @match account {
                    Some(account) => { (format_code(&account.iban)) " " }
                    None => (render_badge(Severity::Warning, "missing")),
                }
                @let label = if account.is_some() { "Change" } else { "Enter" };
                @match &destination.holder {
                    Some(holder) => (render_account_button(view, label, holder)),
                    None if account.is_none() => (IMPORT_CHARGERS.render_button(view, &[])),
                    None => {}
                }
            };
            let button = MARK_PAID.render_button(view, &[("payable", &payable_ids.last().unwrap_or(&0).to_string())]);
            render_cells![
                html! { (destination.name) small { (text) } },
                account,
                view.format_money(*amount_minor),
                button
            ]
        };
    render_table(
        ["Payee", "Bank account", ">Amount", ">"],
        transfers.iter().map(describe_transfer),
        "Nothing is owed. Payouts become due when a period is closed.",
    )
}

pub fn render_payouts(view: &View) -> anyhow::Result<Page> {
    let (page_index, mut transfers) = (view.fields.get_page_index()?, view.query(PlanTransfers)?);
    transfers.sort_by_key(PlannedTransfer::is_payable);
    let tiles = [("Ready to pay", true), ("Not payable yet", false)].map(|(label, is_payable)| {
        let amounts_minor = Vec::from_iter(
            transfers
                .iter()
                .filter(|transfer| transfer.is_payable() == is_payable)
                .map(|transfer| transfer.amount_minor),
        );
        render_tile(label, &view.format_money(amounts_minor.iter().sum()), &format_count(amounts_minor.len(), "payee"))
    });
    let (transfers, files) = (Paged::select(transfers, page_index), view.query(ListPaymentFiles { page_index })?);
    let describe_file = |file: &PaymentFile| {
        let link = html! { a href=(format_url("/payouts/file", &[("id", &file.file_id)])) { (file.file_id) ".xml" } };
        render_cells![
            format_time(file.time),
            link,
            format_number(file.transfer_count),
            view.format_money(file.total_minor)
        ]
    };
    let body = html! {
        .tiles { @for tile in tiles { (tile) } }
        section #transfers { h2 { "Payouts and refunds that are owed" } (render_transfers(view, &transfers.rows)) }
        section #files {
            h2 { "Payment files" }
            (render_table(["Created", "File", ">Transfers", ">Total"], files.rows.iter().map(describe_file), "None."))
        }
        (render_pager(view, transfers.has_more || files.has_more)?)
    };
    let actions =
        html! { (CREATE_PAYMENT_FILE.render_button(view, &[])) (IMPORT_BANK_ACCOUNTS.render_button(view, &[])) };
    Ok(Page::new("Payments out", body).with_actions(actions))
}

pub fn download_payment_file(view: &View) -> anyhow::Result<Response> {
    let file_id = view.fields.require_text("id")?;
    Ok(Download { file_name: format!("{file_id}.xml"), contents: view.query(GetPaymentFile { file_id })?.into() }
        .into_response())
}
