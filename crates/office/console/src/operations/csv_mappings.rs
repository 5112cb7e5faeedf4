//! The form in which a treasurer confirms a CSV format.

use std::collections::BTreeMap;

use cowbridge_office_service::bank::{
    CsvMapping, ListBankMappings, MappingSuggestion, SaveBankMapping, SuggestBankMapping, ValueClass,
};
use cowbridge_treasury::Role;
use maud::{Markup, html};
use serde_json::Value;

use super::bank_files::IMPORT_BANK_FILE;
use super::{Operation, Outcome};
use crate::fields::Fields;
use crate::forms::{Input, render_checkbox, render_select};
use crate::view::View;

/// Each text field of a `CsvMapping` with its label and hint. The first `REQUIRED_FIELD_COUNT` are required.
const TEXT_FIELDS: [(&str, &str, &str); 21] = [
    ("date_column", "Booking date column", "Enter each column's title as it is in the file."),
    ("amount_column", "Amount column", "With a debit column, the column of the credits."),
    ("id_column", "Transaction ID column", "Without one, always export whole days."),
    ("reference_column", "Structured reference column", ""),
    ("text_column", "Message column", ""),
    ("name_column", "Payer's name column", ""),
    ("iban_column", "Payer's IBAN column", ""),
    ("currency_column", "Currency column", ""),
    ("balance_column", "Balance column", "The default is a column with a title such as Balance or Saldo."),
    ("debit_column", "Debit column", ""),
    ("fee_column", "Fee column", "For fees that the amount does not include."),
    ("detail_amount_column", "Single amount column", "For the payments that are listed below the total of a batch."),
    ("account", "IBAN of the exported account", "The default is the cooperative's."),
    ("account_column", "Column with the exported account", ""),
    ("direction_column", "Direction column", "For amounts without a sign."),
    ("credit_value", "Direction of a credit", "For example CRDT."),
    ("debit_value", "Direction of a debit", "For example DBIT."),
    ("status_column", "Status column", ""),
    ("booked_value", "Status of a booked row", "Rows with any other status are skipped."),
    ("date_format", "Date format", "For example %d.%m.%y for 31.01.27, or %Y%m%d."),
    ("encoding", "Encoding", "For example windows-1252. The default is UTF-8."),
];
const REQUIRED_FIELD_COUNT: usize = 2;
/// The fields that are lists of labels.
const LABEL_FIELDS: [(&str, &str); 2] =
    [("summary_labels", "Labels of rows with a sum"), ("filter_labels", "Labels of search filters above the header")];
const LABEL_SEPARATOR: &str = ";";
const FLAG_FIELDS: [(&str, &str); 2] = [
    ("is_filtered", "Exports may omit transactions, so their balances are not checked"),
    ("has_negative_fees", "Fees that are charged have a minus sign"),
];
const COLUMN_OPTIONS: [(&str, &str); 2] = [
    ("values", "Its values decide, and a new one waits"),
    ("ignored", "Ignore it: it never says whether money has moved"),
];
const CLASS_OPTIONS: [(&str, &str); 5] = [
    ("undecided", "Undecided: the file waits"),
    ("booked", "Book the row by its amount"),
    ("debit", "The row is a debit"),
    ("batch", "The row may have several payers"),
    ("skipped", "Skip the row: no money has moved"),
];
/// A hidden field with the JSON of the mapping whose columns and values the controls refer to by index.
const DRAFT_FIELD: &str = "draft";

pub const SAVE_MAPPING: Operation = Operation {
    path: "/payments/mapping",
    parent_path: "/payments",
    title: "Save a CSV mapping",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| {
        if view.fields.find_raw_text(DRAFT_FIELD).is_some() {
            return render_controls(view, &parse_draft(&view.fields)?, true);
        }
        let name = view.fields.find_text("name");
        let saved = view.query(ListBankMappings)?.into_iter().find(|(saved_name, _)| Some(saved_name) == name.as_ref());
        Ok(html! {
            @if saved.is_none() {
                p { "To get suggestions, " a href=(IMPORT_BANK_FILE.path) { "import a file" } " of the new format." }
            }
            (render_draft(view, name, &saved.map(|(_, mapping)| mapping).unwrap_or_default(), true)?)
        })
    },
    run: |view| {
        view.submit(SaveBankMapping {
            name: view.fields.require_text("name")?,
            mapping: parse_mapping(&view.fields)?,
        })?;
        Ok(Outcome::new(IMPORT_BANK_FILE.path, html! { p { "The preview of an import shows how a file is read." } }))
    },
};

/// For the import form after a refusal. If the uploaded file has something to confirm, it adds the suggested mapping.
pub fn render_suggestion(view: &View) -> anyhow::Result<Markup> {
    let (Ok(file), name) = (view.fields.require_file(), view.fields.find_text("mapping")) else { return Ok(html! {}) };
    // The form shows the import's own error.
    let suggestion = view.query(SuggestBankMapping { file, mapping: name, encoding: None }).ok();
    let Some(suggestion) = suggestion.filter(MappingSuggestion::needs_confirmation) else { return Ok(html! {}) };
    if !view.has_role(SAVE_MAPPING.role) {
        return Ok(html! { p.notice { "A treasurer confirms the format, by importing this file here." } });
    }
    let mappings = view.query(ListBankMappings)?;
    let mut names = (1..).map(|number| format!("format-{number}"));
    let name = suggestion.name.or_else(|| names.find(|name| mappings.iter().all(|(saved_name, _)| saved_name != name)));
    Ok(html! {
        h2 { "Confirm the format" }
        p.notice { "These are guesses from the file's words. Check each one, confirm them, and then import the file again." }
        (render_draft(view, name, &suggestion.mapping, false)?)
        .actions { button formaction=(SAVE_MAPPING.path) formnovalidate { "Confirm the format" } }
        p.note { "Or choose another file at the top, and preview that." }
    })
}

/// Returns each classified column with its values. An ignored column has `None`.
fn list_columns(mapping: &CsvMapping) -> Vec<(&String, Option<&BTreeMap<String, ValueClass>>)> {
    let enumerated = mapping.values.iter().map(|(title, classes)| (title, Some(classes)));
    enumerated.chain(mapping.ignored_columns.iter().map(|title| (title, None))).collect()
}

/// Renders the controls, filled from `draft`.
fn render_draft(view: &View, name: Option<String>, draft: &CsvMapping, is_expanded: bool) -> anyhow::Result<Markup> {
    let (mut fields, json) = (Fields::default(), serde_json::to_value(draft)?);
    fields.set_value("name", name.unwrap_or_default());
    for (key, value) in json.as_object().into_iter().flatten() {
        match value {
            Value::String(text) => fields.set_value(key, text),
            Value::Bool(true) => fields.set_value(key, "on"),
            Value::Array(labels) => {
                fields.set_value(key, Vec::from_iter(labels.iter().filter_map(Value::as_str)).join(LABEL_SEPARATOR))
            }
            _ => {}
        }
    }
    for (index, (_, classes)) in list_columns(draft).into_iter().enumerate() {
        fields.set_value(&format!("column_{index}"), if classes.is_some() { "values" } else { "ignored" });
        for (value_index, class) in classes.into_iter().flat_map(BTreeMap::values).enumerate() {
            fields.set_value(&format!("value_{index}_{value_index}"), <&str>::from(class));
        }
    }
    render_controls(&View { fields, ..view.clone() }, draft, is_expanded)
}

/// Unless `is_expanded`, the optional fields that are empty are collapsed.
fn render_controls(view: &View, draft: &CsvMapping, is_expanded: bool) -> anyhow::Result<Markup> {
    let (required_fields, text_fields) = TEXT_FIELDS.split_at(REQUIRED_FIELD_COUNT);
    let label_fields = LABEL_FIELDS.map(|(name, label)| (name, label, "Separate them with semicolons."));
    let (filled_fields, empty_fields): (Vec<_>, Vec<_>) =
        text_fields.iter().chain(&label_fields).partition(|(name, ..)| view.fields.find_text(name).is_some());
    let render_optional_inputs = |fields: Vec<&(&str, &str, &str)>| {
        html! { @for (name, label, hint) in fields { (Input::new(view, name, label).with_hint(hint).make_optional()) } }
    };
    Ok(html! {
        input type="hidden" name=(DRAFT_FIELD) value=(serde_json::to_string(draft)?);
        (Input::new(view, "name", "Name of the format"))
        @if draft.is_payment_list {
            p { "This is a list for the command import-payments. You attest that each booked row is money received." }
        } @else {
            @for (name, label, hint) in required_fields { (Input::new(view, name, label).with_hint(hint)) }
            (render_optional_inputs(filled_fields))
            details open[is_expanded] { summary { "Further fields" } .fields { (render_optional_inputs(empty_fields)) } }
            @for (name, label) in FLAG_FIELDS { (render_checkbox(view, name, label)) }
        }
        @for (index, (title, classes)) in list_columns(draft).into_iter().enumerate() {
            h3 { "Column “" (title) "”" }
            (render_select(view, &format!("column_{index}"), &format!("Use of “{title}”"), COLUMN_OPTIONS))
            @for (value_index, value) in classes.into_iter().flat_map(BTreeMap::keys).enumerate() {
                @let label = if value.is_empty() { format!("{title} is empty") } else { format!("{title} is “{value}”") };
                (render_select(view, &format!("value_{index}_{value_index}"), &label, CLASS_OPTIONS))
            }
        }
    })
}

fn parse_draft(fields: &Fields) -> anyhow::Result<CsvMapping> {
    Ok(serde_json::from_str(fields.find_raw_text(DRAFT_FIELD).unwrap_or("{}"))?)
}

fn parse_mapping(fields: &Fields) -> anyhow::Result<CsvMapping> {
    let texts = TEXT_FIELDS.iter().filter_map(|(name, ..)| Some((*name, Value::from(fields.find_text(name)?))));
    let labels = LABEL_FIELDS.map(|(name, _)| {
        let text = fields.find_text(name).unwrap_or_default();
        (name, text.split(LABEL_SEPARATOR).map(str::trim).filter(|label| !label.is_empty()).collect())
    });
    let flags = FLAG_FIELDS.map(|(name, _)| (name, fields.is_checked(name).into()));
    let mut mapping: CsvMapping = serde_json::from_value(texts.chain(labels).chain(flags).collect())?;
    let draft = parse_draft(fields)?;
    mapping.is_payment_list = draft.is_payment_list;
    for (index, (title, classes)) in list_columns(&draft).into_iter().enumerate() {
        // The treasurer has named the column in a field above, so its values need no class.
        if mapping.list_columns().contains(&title.as_str()) && !draft.list_columns().contains(&title.as_str()) {
            continue;
        }
        if fields.require_text(&format!("column_{index}"))? == "ignored" {
            mapping.ignored_columns.push(title.clone());
            continue;
        }
        let parse_class = |(value_index, value): (usize, &String)| {
            Ok((value.clone(), fields.require_text(&format!("value_{index}_{value_index}"))?.parse()?))
        };
        let classes = classes.into_iter().flat_map(BTreeMap::keys).enumerate().map(parse_class);
        mapping.values.insert(title.clone(), classes.collect::<anyhow::Result<_>>()?);
    }
    Ok(mapping)
}
