//! Everything that the console can change.

pub mod abandonments;
pub mod accounts;
pub mod bank_files;
pub mod books;
pub mod chargers;
pub mod csv_mappings;
pub mod duplicates;
pub mod installations;
pub mod invitations;
pub mod languages;
pub mod members;
pub mod outages;
pub mod payments;
pub mod phones;
pub mod policies;
pub mod prices;
pub mod recovery;
pub mod roads;
pub mod staff;
pub mod tariffs;
pub mod transfers;
pub mod vouchers;

use cowbridge_office_service::imports::InputFile;
use cowbridge_tables::TableWriter;
use cowbridge_treasury::{Correction, ImportSummary, Role};
use maud::{Markup, html};

use crate::forms::Input;
use crate::view::{Download, View};
use crate::widgets::{format_url, render_facts};

pub const OPERATIONS: &[&Operation] = &[
    &abandonments::ABANDON_BLOCKED_LOGS,
    &abandonments::ABANDON_LOG,
    &abandonments::ACCEPT_LATE_SALES,
    &abandonments::MAKE_GOOD_ALL,
    &accounts::BLOCK,
    &accounts::CLOSE_ACCOUNT,
    &accounts::COLLECT,
    &accounts::REFUND_ACCOUNT,
    &accounts::REPLACE_PHONE,
    &bank_files::IMPORT_BANK_ACCOUNTS,
    &bank_files::IMPORT_BANK_FILE,
    &bank_files::SET_BANK_ACCOUNT,
    &books::CLOSE_PERIOD,
    &books::EXPORT_HOST_FILE,
    &books::EXPORT_STATEMENTS,
    &books::SET_ORGANIZATION,
    &chargers::CANCEL_RETIREMENT,
    &chargers::CORRECT_PAYOUT,
    &chargers::DECIDE_LATE_SALE,
    &chargers::IMPORT_CHARGERS,
    &chargers::RELEASE_PAYOUT,
    &chargers::RETIRE,
    &chargers::SET_FIRST_ENTRY,
    &chargers::SET_HOST,
    &csv_mappings::SAVE_MAPPING,
    &duplicates::ACCEPT_DIFFERENCE,
    &duplicates::MERGE_TRANSACTIONS,
    &duplicates::SEPARATE_TRANSACTIONS,
    &duplicates::SPLIT_TRANSACTION,
    &installations::INSTALL,
    &installations::REPLACE,
    &invitations::INVITE,
    &invitations::INVITE_NEW_MEMBERS,
    &invitations::REPLACE_LOST_PHONE,
    &invitations::REVOKE_INVITATION,
    &languages::SET_DEFAULT_LANGUAGE,
    &languages::SET_MEMBER_LANGUAGE,
    &members::ADD_MEMBER,
    &members::IMPORT_MEMBERS,
    &members::MAKE_GOOD,
    &members::OPEN_DISPUTE,
    &members::RENAME_MEMBER,
    &members::RESOLVE_DISPUTE,
    &outages::CANCEL_OUTAGE,
    &outages::DECLARE_OUTAGE,
    &payments::ASSIGN_TRANSACTION,
    &payments::DISMISS_TRANSACTION,
    &payments::LINK_DEBIT,
    &payments::RETURN_TRANSACTION,
    &payments::REVERSE_PAYMENT,
    &payments::UNDO_DECISION,
    &phones::CHANGE_PHONE,
    &phones::INVITE_PHONE,
    &phones::REMOVE_PHONE,
    &phones::REVOKE_PHONE_INVITATION,
    &policies::CLOSE_PLANS,
    &policies::DISABLE_AUTOMATIC_PLANS,
    &policies::ENABLE_AUTOMATIC_PLANS,
    &policies::PLAN_ALLOWANCES,
    &policies::PUBLISH_PLAN,
    &policies::REVOKE_ALLOWANCES,
    &policies::SIGN_ALLOWANCES,
    &prices::SET_PRICE,
    &prices::WITHDRAW_PRICE,
    &recovery::CONFIRM_DECISIONS,
    &recovery::CONFIRM_PAYOUTS,
    &recovery::CONFIRM_RESTORE_DATE,
    &recovery::DECIDE_HELD_PAYMENT,
    &recovery::MATCH_GRANT,
    &recovery::MATCH_SUGGESTED_GRANTS,
    &recovery::RECORD_LOST_TRANSFER,
    &recovery::RELEASE_ALL_PAYMENTS,
    &recovery::RESUME,
    &roads::DECLARE_ROAD,
    &roads::IMPORT_ROADS,
    &roads::REMOVE_ROAD,
    &staff::ADD_STAFF,
    &staff::CHANGE_PASSWORD,
    &staff::RESET_PASSWORD,
    &staff::SET_ROLE,
    &tariffs::ASSIGN_TARIFF,
    &tariffs::IMPORT_HOST_RATES,
    &tariffs::IMPORT_TARIFFS,
    &tariffs::SET_HOST_RATE,
    &tariffs::SET_TARIFF,
    &tariffs::WITHDRAW_TARIFF,
    &transfers::CONFIRM_ORDER,
    &transfers::CREATE_PAYMENT_FILE,
    &transfers::MARK_PAID,
    &transfers::REJECT_ORDER,
    &vouchers::BLOCK_VOUCHERS,
    &vouchers::ISSUE_VOUCHERS,
    &vouchers::PRINT_VOUCHERS,
    &vouchers::REFUND_VOUCHERS,
    &vouchers::SELL_VOUCHERS,
    &vouchers::SETTLE_VOUCHERS,
    &vouchers::UNSELL_VOUCHERS,
    &vouchers::WRITE_OFF_VOUCHERS,
];

pub struct Operation {
    pub path: &'static str,
    /// The page under which the navigation shows it.
    pub parent_path: &'static str,
    pub title: &'static str,
    /// Decides who sees its button and form. The service decides who may run it.
    pub role: Role,
    /// Whether `run` is first called for a preview, which needs a confirmation. The confirmation is bound to the
    /// preview's body, so the body must show every effect, and nothing that varies by itself, such as the time of day.
    pub has_preview: bool,
    pub render_form: fn(&View) -> anyhow::Result<Markup>,
    pub run: fn(&View) -> anyhow::Result<Outcome>,
}

impl Operation {
    /// Links to the form, filled with `parameters`. It is empty for an account without the role.
    pub fn render_button(&self, view: &View, parameters: &[(&str, &str)]) -> Markup {
        self.render_labelled_button(view, self.title, parameters)
    }

    pub fn render_labelled_button(&self, view: &View, label: &str, parameters: &[(&str, &str)]) -> Markup {
        html! { @if view.has_role(self.role) { a.button href=(format_url(self.path, parameters)) { (label) } } }
    }
}

pub struct Outcome {
    pub body: Markup,
    pub next_url: String,
    pub download: Option<Download>,
    /// For a body with totals of sales, which change with each contact: the facts in it that new sessions leave alone.
    pub facts_without_sales: Option<String>,
}

impl Outcome {
    fn new(next_url: impl Into<String>, body: Markup) -> Self {
        Self { body, next_url: next_url.into(), download: None, facts_without_sales: None }
    }

    fn with_download(self, file_name: String, contents: Vec<u8>) -> Self {
        Self { download: Some(Download { file_name, contents: contents.into() }), ..self }
    }
}

fn render_file_input(view: &View, label: &str, hint: &str) -> Markup {
    html! { (Input::new(view, "file", label).with_type("file").with_hint(hint)) }
}

/// Lets typed values pass the same checks as imported ones. Each cell is a column's name and its value.
fn build_single_row_file<const N: usize>(cells: [(&str, &str); N]) -> anyhow::Result<InputFile> {
    let (columns, values) = (cells.map(|cell| cell.0), cells.map(|cell| cell.1));
    let mut writer = TableWriter::new(Vec::new(), &columns)?;
    writer.write_row(&values.each_ref().map(|value| value as _))?;
    let name = format!("form for {}", values.join(", ").trim_end_matches([',', ' ']));
    Ok(InputFile { name: name.into(), canonical_path: None, modification_time: None, bytes: writer.finish()? })
}

fn render_import_summary(summary: &ImportSummary) -> Markup {
    render_facts! {
        "Rows" => summary.row_count,
        "New or changed" => summary.changed_count,
        "Unchanged" => summary.unchanged_count,
        "Ignored columns" => summary.ignored_columns.join(", "),
    }
}

/// A link gives a `reference` to a correction that must not be repeated. Any other gets a random one.
fn parse_correction(view: &View) -> anyhow::Result<Correction> {
    let reference =
        view.fields.find_text("reference").unwrap_or_else(|| format!("CONSOLE-{:016X}", rand::random::<u64>()));
    Ok(Correction { reference, reason: view.fields.require_text("reason")? })
}
