//! Money in and money out.

use axum::response::{IntoResponse, Response};
use cowbridge_office_service::bank::{
    CheckBankBalance, GetPaymentFile, ListBankImports, ListBankMappings, ListPaymentFiles, ListTransfers,
    ListUnmatchedTransactions, PlanTransfers,
};
use cowbridge_office_service::lookup::SearchPayments;
use cowbridge_treasury::banking::{
    BankImportRow, BankTransactionRow, PaymentFile, PlannedTransfer, TransactionState, Transfer, TransferState,
};
use cowbridge_treasury::{Paged, Role, localize_date};
use maud::{Markup, html};

use crate::format::{format_code, format_count, format_date, format_number, format_sentence, format_time};
use crate::layout::Page;
use crate::operations::bank_files::{IMPORT_BANK_ACCOUNTS, IMPORT_BANK_FILE, render_account_button};
use crate::operations::chargers::IMPORT_CHARGERS;
use crate::operations::csv_mappings::SAVE_MAPPING;
use crate::operations::duplicates::{ACCEPT_DIFFERENCE, MERGE_TRANSACTIONS, SEPARATE_TRANSACTIONS, SPLIT_TRANSACTION};
use crate::operations::payments::{
    ASSIGN_TRANSACTION, DISMISS_TRANSACTION, LINK_DEBIT, RETURN_TRANSACTION, UNDO_DECISION, render_state,
};
use crate::operations::transfers::{CONFIRM_ORDER, CREATE_PAYMENT_FILE, MARK_PAID, REJECT_ORDER};
use crate::view::{Download, View};
use crate::widgets::{
    Severity, format_url, render_badge, render_cells, render_filter, render_pager, render_table, render_tile,
};

fn render_decision_buttons(view: &View, transaction: &BankTransactionRow) -> Markup {
    let (parameters, list_parameters) = ([("id", transaction.id.as_str())], [("ids", transaction.id.as_str())]);
    let [assign, send_back, link, split, dismiss, undo] = [
        (&ASSIGN_TRANSACTION, if transaction.state == TransactionState::Credited { "Move" } else { "Assign" }),
        (&RETURN_TRANSACTION, "Send back"),
        (&LINK_DEBIT, "Link"),
        (&SPLIT_TRANSACTION, "Split"),
        (&DISMISS_TRANSACTION, "Dismiss"),
        (&UNDO_DECISION, "Undo"),
    ]
    .map(|(operation, label)| operation.render_labelled_button(view, label, &parameters));
    let merge = MERGE_TRANSACTIONS.render_labelled_button(view, "Duplicate", &list_parameters);
    let is_treasurer = view.has_role(Role::Treasurer);
    let assign = html! { @if is_treasurer || transaction.amount_minor > 0 { (assign) } };
    let merge = html! { @if is_treasurer || transaction.has_possible_original() { (merge) } };
    let buttons = match transaction.state {
        TransactionState::Doubtful => {
            vec![merge, SEPARATE_TRANSACTIONS.render_labelled_button(view, "Separate", &list_parameters)]
        }
        TransactionState::Unmatched => {
            let first = if transaction.amount_minor > 0 { send_back } else { link };
            vec![assign, first, dismiss, split, if transaction.is_split_part() { undo } else { merge }]
        }
        TransactionState::Credited => vec![assign, undo],
        TransactionState::Itemized => Vec::new(),
        _ => vec![undo],
    };
    html! { .actions { @for button in buttons { (button) } } }
}

pub fn render_transactions(view: &View, transactions: &[BankTransactionRow]) -> Markup {
    let describe_transaction = |transaction: &BankTransactionRow| {
        render_cells![
            html! { time { (format_date(localize_date(transaction.booking_time))) } small { (transaction.id) } },
            html! { (transaction.name) small { (format_code(&transaction.iban)) } },
            html! { (transaction.text) small { (format_code(&transaction.reference)) } },
            view.format_money(transaction.amount_minor),
            html! { (render_state(transaction)) @if let Some(note) = &transaction.note { small { (note) } } },
            render_decision_buttons(view, transaction),
        ]
    };
    render_table(
        ["Date", "Payer", "Message", ">Amount", "State", ">"],
        transactions.iter().map(describe_transaction),
        "Every transaction is matched.",
    )
}

pub fn render_all_transactions(view: &View) -> anyhow::Result<Page> {
    let (text, page_index) = (
        view.fields.find_text("filter").or_else(|| view.fields.find_text("q")).unwrap_or_default(),
        view.fields.get_page_index()?,
    );
    let (transactions, _) = view.query(SearchPayments { text, page_index })?;
    let body = html! {
        (render_filter(view, "ID, reference, IBAN or member ID", Markup::default()))
        section #transactions {
            @if transactions.rows.is_empty() { p { "None." } } @else { (render_transactions(view, &transactions.rows)) }
            (render_pager(view, transactions.has_more)?)
        }
    };
    Ok(Page::new("Transactions", body))
}

fn render_balance(view: &View) -> anyhow::Result<Markup> {
    let Some(balance) = view.query(CheckBankBalance)? else { return Ok(Markup::default()) };
    let verdict = if balance.differences.is_empty() { "agrees with" } else { "differs from" };
    Ok(html! {
        @if let Some((date, closing_minor)) = balance.date.as_ref().zip(balance.closing_minor) {
            @let detail = format!("On {date}. It {verdict} the imported transactions.");
            .tiles { (render_tile("Balance at the bank", &view.format_money(closing_minor), &detail)) }
        }
        @for difference in &balance.differences {
            p.alert {
                (format_sentence(&difference.to_string())) " "
                (ACCEPT_DIFFERENCE.render_button(view, &[("date", &difference.last_date)]))
            }
        }
    })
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
    let doubtful_rows = unmatched.rows.iter().filter(|row| row.state == TransactionState::Doubtful);
    let doubtful_ids = Vec::from_iter(doubtful_rows.map(|row| row.id.as_str()));
    let body = html! {
        (render_balance(view)?)
        section #unmatched {
            h2 { "Unmatched" } (render_transactions(view, &unmatched.rows)) (render_pager(view, unmatched.has_more)?)
            @if doubtful_ids.len() > 1 {
                @let ids = doubtful_ids.join(" ");
                .actions {
                    span.note { "All doubtful transactions of this page:" }
                    (MERGE_TRANSACTIONS.render_labelled_button(view, "Mark as duplicates", &[("ids", &ids)]))
                    (SEPARATE_TRANSACTIONS.render_labelled_button(view, "Book separately", &[("ids", &ids)]))
                }
            }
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
            (render_table(["Format", ">"], mapping_rows, "A bank's CSV export needs one, and so does a payment list with further columns."))
            .actions { (SAVE_MAPPING.render_labelled_button(view, "Add a mapping", &[])) }
        }
    };
    Ok(Page::new("Payments in", body).with_actions(IMPORT_BANK_FILE.render_button(view, &[])))
}

fn render_transfers(view: &View, transfers: &[PlannedTransfer]) -> Markup {
    let describe_transfer =
        |transfer @ PlannedTransfer { destination, account, amount_minor, text, payable_ids, .. }: &PlannedTransfer| {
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
                @if let Some(problem) = transfer.find_problem() { small { (format_sentence(&problem)) } }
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
            view.format_money(file.total_minor),
            html! { a href=(format_url("/payouts/transfers", &[("id", &file.file_id)])) { (file.describe_states()) } },
        ]
    };
    let body = html! {
        .tiles { @for tile in tiles { (tile) } }
        section #transfers { h2 { "Payouts and refunds that are owed" } (render_transfers(view, &transfers.rows)) }
        section #files {
            h2 { "Payment files" }
            @let rows = files.rows.iter().map(describe_file);
            (render_table(["Created", "File", ">Transfers", ">Total", "State"], rows, "None."))
        }
        (render_pager(view, transfers.has_more || files.has_more)?)
    };
    let operations = [&CREATE_PAYMENT_FILE, &IMPORT_BANK_ACCOUNTS, &REJECT_ORDER];
    let actions = html! { @for operation in operations { (operation.render_button(view, &[])) } };
    Ok(Page::new("Payments out", body).with_actions(actions))
}

pub fn render_payment_file(view: &View) -> anyhow::Result<Page> {
    let file_id = view.fields.require_text("id")?;
    let transfers =
        Paged::select(view.query(ListTransfers { order_id: file_id.clone() })?, view.fields.get_page_index()?);
    let describe_transfer = |transfer: &Transfer| {
        let severity = if transfer.state == TransferState::Executed { Severity::Neutral } else { Severity::Warning };
        let detail = transfer.reason.as_deref().or(transfer.return_id.as_deref()).or(transfer.debit_id.as_deref());
        let button = REJECT_ORDER.render_labelled_button(view, "Rejected", &[("order", &transfer.end_to_end_id)]);
        render_cells![
            html! { (transfer.name) small { (transfer.end_to_end_id) } },
            format_code(&transfer.iban),
            view.format_money(transfer.amount_minor),
            html! { (render_badge(severity, transfer.state.into())) small { (detail.unwrap_or_default()) } },
            html! { @if detail.is_none() || transfer.state == TransferState::Written { (button) } },
        ]
    };
    let rows = transfers.rows.iter().map(describe_transfer);
    let body = html! {
        section #transfers {
            (render_table(["Payee", "Bank account", ">Amount", "State", ">"], rows, "No payment file has this ID."))
            (render_pager(view, transfers.has_more)?)
        }
    };
    let operations = [&REJECT_ORDER, &CONFIRM_ORDER];
    let actions = html! { @for operation in operations { (operation.render_button(view, &[("order", &file_id)])) } };
    Ok(Page::new(format!("Payment file {file_id}"), body).with_actions(actions).with_parent("/payouts"))
}

pub fn download_payment_file(view: &View) -> anyhow::Result<Response> {
    let file_id = view.fields.require_text("id")?;
    Ok(Download { file_name: format!("{file_id}.xml"), contents: view.query(GetPaymentFile { file_id })?.into() }
        .into_response())
}
