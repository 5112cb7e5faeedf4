//! The cooperative's details, its staff, and the audit log.

use cowbridge_office_service::bank::FindBankAccount;
use cowbridge_office_service::staff::{ListAuditRecords, ListStaff};
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{AuditRecord, Organization, Role, StaffAccount};
use heck::ToSnakeCase;
use maud::{Markup, html};
use serde_json::Value;

use crate::format::{format_code, format_kwh, format_sentence, format_time};
use crate::layout::Page;
use crate::operations::bank_files::render_account_button;
use crate::operations::books::SET_ORGANIZATION;
use crate::operations::staff::{ADD_STAFF, CHANGE_PASSWORD, RESET_PASSWORD, SET_ROLE};
use crate::view::View;
use crate::widgets::{render_cells, render_facts, render_filter, render_pager, render_table};

const MAX_RESULT_LENGTH: usize = 300;

pub fn render_settings(view: &View) -> anyhow::Result<Page> {
    let Organization { name, address, vat_number } = &view.office.organization;
    let render_account = |label, holder: AccountHolder| {
        let iban =
            view.query(FindBankAccount(holder.clone()))?.map_or("not set".into(), |account| format_code(&account.iban));
        anyhow::Ok(html! { (iban) " " (render_account_button(view, label, &holder)) })
    };
    let body = html! {
        section {
            h2 { "Issuer of statements" }
            (render_facts! {
                "Name" => name,
                "Address" => address,
                "VAT number" => vat_number.as_deref().unwrap_or("not set"),
            })
            .actions { (SET_ORGANIZATION.render_labelled_button(view, "Edit name and address", &[])) }
        }
        section {
            h2 { "Bank account" }
            (render_facts! {
                "IBAN" => render_account("Edit the IBAN", AccountHolder::Cooperative)?,
                "Swiss QR-IBAN" => render_account("Edit the QR-IBAN", AccountHolder::CooperativeQr)?,
            })
            p.note {
                "With a QR-IBAN, members are shown a QR reference instead of an RF reference. Payments match by either."
            }
        }
    };
    Ok(Page::new("Cooperative", body))
}

pub fn render_staff(view: &View) -> anyhow::Result<Page> {
    let describe_account = |account: StaffAccount| {
        let parameters = [("login", account.login.as_str()), ("role", account.role.map_or("", Role::get_name))];
        let buttons = html! {
            (SET_ROLE.render_button(view, &parameters)) (RESET_PASSWORD.render_button(view, &parameters[..1]))
        };
        render_cells![account.login, account.name, account.role.map_or("disabled", Role::get_name), buttons]
    };
    let table =
        render_table(["Login", "Name", "Role", ">"], view.query(ListStaff)?.into_iter().map(describe_account), "");
    let actions = html! { (CHANGE_PASSWORD.render_button(view, &[])) (ADD_STAFF.render_button(view, &[])) };
    Ok(Page::new("Staff", html! { section { (table) } }).with_actions(actions))
}

/// Appends one `name: value` per leaf of `value`. The unit in a field's name selects the format.
fn describe_value(view: &View, name: &str, value: &Value, descriptions: &mut Vec<String>) {
    let (label, text) = match (value, name.rsplit_once('_'), value.as_i64()) {
        (Value::Null, ..) => return,
        (Value::Object(fields), ..) => {
            return fields.iter().for_each(|(field, value)| describe_value(view, field, value, descriptions));
        }
        (Value::Array(items), ..) => {
            return items.iter().for_each(|item| describe_value(view, name, item, descriptions));
        }
        (Value::String(text), ..) => (name, text.clone()),
        (_, Some((label, "minor")), Some(amount_minor)) => (label, view.format_money(amount_minor)),
        (_, Some((label, "wh")), Some(amount_wh)) => (label, format_kwh(amount_wh)),
        (_, Some((_, "time")), Some(time)) => (name, format_time(time)),
        _ => (name, value.to_string()),
    };
    if !text.is_empty() {
        descriptions.push(if label.is_empty() { text } else { format!("{}: {text}", label.replace('_', " ")) });
    }
}

fn format_json(view: &View, json: &str) -> String {
    let mut descriptions = Vec::new();
    describe_value(view, "", &serde_json::from_str(json).unwrap_or_default(), &mut descriptions);
    descriptions.join(" · ")
}

pub fn render_audit_log(view: &View) -> anyhow::Result<Page> {
    let text = view.fields.find_text("filter").unwrap_or_default();
    let records = view.query(ListAuditRecords { text, page_index: view.fields.get_page_index()? })?;
    let describe_record = |record: &AuditRecord| {
        let result = format_json(view, &record.result);
        let details = html! {
            (format_json(view, &record.parameters))
            @if result.len() > MAX_RESULT_LENGTH {
                details { summary { "Result" } small { (result) } }
            } @else { small { (result) } }
        };
        let action = format_sentence(&record.action.to_snake_case().replace('_', " "));
        render_cells![html! { time { (format_time(record.time)) } }, record.actor, action, details]
    };
    let body = html! {
        section {
            (render_filter(view, "Login, member ID or other text", Markup::default()))
            (render_table(
                ["Time", "Who", "Action", "Details"],
                records.rows.iter().map(describe_record),
                "No change matches.",
            ))
            (render_pager(view, records.has_more)?)
        }
    };
    Ok(Page::new("Audit log", body))
}
