//! Bank files in, and the accounts that the bank needs.

use anyhow::bail;
use cowbridge_office_service::bank::{
    FindBankAccount, ImportBankAccounts, ImportBankFile, ListBankMappings, SetBankAccount,
};
use cowbridge_treasury::Role;
use cowbridge_treasury::banking::{AccountHolder, BankAccount};
use maud::{Markup, html};

use super::csv_mappings::render_suggestion;
use super::{Operation, Outcome, render_file_input, render_import_summary};
use crate::format::{format_code, format_number, format_sentence};
use crate::forms::{Input, render_hidden_input, render_select};
use crate::view::View;
use crate::widgets::{format_member_url, render_cells, render_facts, render_table};

pub const IMPORT_BANK_FILE: Operation = Operation {
    path: "/payments/import",
    parent_path: "/payments",
    title: "Import a bank file",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| {
        let mut mappings = view.query(ListBankMappings)?;
        mappings.retain(|(_, mapping)| !mapping.is_payment_list);
        Ok(html! {
            (render_file_input(
                view,
                "Bank file",
                "camt, pain.002, CSV, or a ZIP archive of them. Files may overlap.",
            ))
            @if mappings.len() > 1 {
                (render_select(
                    view,
                    "mapping",
                    "Mapping, for a CSV file",
                    mappings.iter().map(|(name, _)| (name.as_str(), name.as_str())),
                ))
            }
            (render_suggestion(view)?)
        })
    },
    run: import_bank_file,
};

fn import_bank_file(view: &View) -> anyhow::Result<Outcome> {
    let summary =
        view.submit(ImportBankFile { file: view.fields.require_file()?, mapping: view.fields.find_text("mapping") })?;
    let rows = summary.list_subtotals().map(|(name, subtotal)| {
        render_cells![name, format_number(subtotal.count), view.format_money(subtotal.amount_minor)]
    });
    let body = html! {
        (render_table(["", ">Transactions", ">Amount"], rows, ""))
        (render_facts! { "Ignored columns" => summary.ignored_columns.join(", ") })
        @if !summary.warnings.is_empty() {
            p.notice.message { @for warning in &summary.warnings { (format_sentence(warning)) "\n" } }
        }
    };
    Ok(Outcome::new("/payments", body))
}

pub fn render_account_button(view: &View, label: &str, holder: &AccountHolder) -> Markup {
    let (kind, name) = match holder {
        AccountHolder::Cooperative => ("cooperative", "The cooperative"),
        AccountHolder::CooperativeQr => ("qr", "The cooperative, for QR bills"),
        AccountHolder::Host(payee) => ("host", payee.as_str()),
        AccountHolder::Member(member_id) => ("member", member_id.as_str()),
    };
    SET_BANK_ACCOUNT.render_labelled_button(view, label, &[("kind", kind), ("holder", name)])
}

/// Returns the holder, and the page that shows its account.
fn parse_holder(view: &View) -> anyhow::Result<(AccountHolder, String)> {
    let name = view.fields.require_text("holder")?;
    Ok(match view.fields.require_text("kind")?.as_str() {
        "cooperative" => (AccountHolder::Cooperative, "/settings".into()),
        "qr" => (AccountHolder::CooperativeQr, "/settings".into()),
        "host" => (AccountHolder::Host(name), "/payouts".into()),
        "member" => (AccountHolder::Member(name.clone()), format_member_url(&name)),
        kind => bail!("kind={kind:?} is unknown"),
    })
}

pub const SET_BANK_ACCOUNT: Operation = Operation {
    path: "/payouts/account",
    parent_path: "/payouts",
    title: "Save the bank account",
    role: Role::Treasurer,
    has_preview: false,
    render_form: render_account_form,
    run: |view| {
        let ((holder, next_url), [town, country, bic]) =
            (parse_holder(view)?, ["town", "country", "bic"].map(|name| view.fields.find_text(name)));
        view.submit(SetBankAccount {
            holder,
            account: BankAccount { iban: view.fields.require_text("iban")?, town, country, bic },
        })?;
        Ok(Outcome::new(
            next_url,
            render_facts! {
                "Holder" => view.fields.require_text("holder")?,
                "IBAN" => view.fields.require_text("iban")?,
            },
        ))
    },
};

fn render_account_form(view: &View) -> anyhow::Result<Markup> {
    let (holder, _) = parse_holder(view)?;
    let stored = view.query(FindBankAccount(holder.clone()))?;
    let BankAccount { iban, town, country, bic } = stored.unwrap_or_default();
    Ok(html! {
        (render_facts! { "Holder" => view.fields.require_text("holder")? })
        (render_hidden_input(view, "kind")?) (render_hidden_input(view, "holder")?)
        (Input::new(view, "iban", "IBAN").with_default(Some(format_code(&iban))))
        (Input::new(view, "town", "The holder's town")
            .with_default(town)
            .make_optional()
            .with_hint("Some banks refuse a transfer without it."))
        (Input::new(view, "country", "Country of that town")
            .with_default(country)
            .make_optional()
            .with_hint("Two letters, such as DE. The default is the cooperative's."))
        @if holder == AccountHolder::Cooperative { (Input::new(view, "bic", "BIC").with_default(bic).make_optional()) }
    })
}

pub const IMPORT_BANK_ACCOUNTS: Operation = Operation {
    path: "/payouts/import-accounts",
    parent_path: "/payouts",
    title: "Import bank accounts",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(render_file_input(
            view,
            "CSV file",
            "It has the columns iban and either payee or member_id, and optionally town.",
        ))
    },
    run: |view| {
        Ok(Outcome::new(
            "/payouts",
            render_import_summary(&view.submit(ImportBankAccounts(view.fields.require_file()?))?),
        ))
    },
};
