//! Chargers' hosts, payouts and retirement.

use anyhow::bail;
use cowbridge_office_service::fleet::ListFleet;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::inspection::ListPendingSessions;
use cowbridge_office_service::lookup::GetCharger;
use cowbridge_office_service::money::{CorrectPayout, ReleasePayout};
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_office_service::retirement::{CancelRetirement, DecideLateSales, ListLateSales, ScheduleRetirement};
use cowbridge_office_service::{MemberCredit, RetirementCause, RetirementNotice};
use cowbridge_protocol::LedgerFormat;
use cowbridge_treasury::{DEFAULT_WAITING_DAYS, ImportSummary, Role, Standing};
use maud::{Markup, html};

use super::{Operation, Outcome, build_single_row_file, parse_correction, render_file_input, render_import_summary};
use crate::format::{format_date, format_kwh, format_last_entry};
use crate::forms::{Input, render_checkbox, render_hidden_input};
use crate::view::View;
use crate::widgets::{format_charger_url, render_cells, render_facts, render_member_link, render_table};

fn render_charger(view: &View) -> anyhow::Result<Markup> {
    let charger = view.query(GetCharger { name: view.fields.require_text("charger")? })?;
    Ok(render_facts! {
        "Charger" => format!("{} in {}", charger.row.name, charger.row.valley),
        "Host" => charger.payee.unwrap_or_default(),
    })
}

pub(super) fn render_charger_form(view: &View, inputs: Markup) -> anyhow::Result<Markup> {
    Ok(html! { (render_charger(view)?) (render_hidden_input(view, "charger")?) (inputs) })
}

pub(super) fn create_charger_outcome(view: &View, body: Markup) -> anyhow::Result<Outcome> {
    Ok(Outcome::new(
        format_charger_url(&view.fields.require_text("charger")?),
        html! { (render_charger(view)?) (body) },
    ))
}

pub const IMPORT_CHARGERS: Operation = Operation {
    path: "/chargers/import",
    parent_path: "/chargers",
    title: "Import hosts",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(render_file_input(
            view,
            "CSV file",
            "It has the columns charger_id and payee, and optionally first_entry, vat_number, address and city.",
        ))
    },
    run: |view| {
        let summary = view.submit(ImportChargers(view.fields.require_file()?))?;
        let positions = summary.positions.iter().map(|(charger, position)| render_cells![charger, position]);
        let body = html! {
            (render_import_summary(&summary)) (render_host_changes(view, &summary))
            @if !summary.positions.is_empty() { (render_table(["Charger", "New position"], positions, "")) }
        };
        Ok(Outcome::new("/chargers", body))
    },
};

fn render_host_changes(view: &View, summary: &ImportSummary) -> Markup {
    let changes = &summary.host_changes;
    let rows = changes.iter().map(|change| {
        render_cells![
            change.charger,
            change.former_payee,
            change.payee,
            view.format_money(change.earned_minor),
            change.earnings_payee
        ]
    });
    html! {
        @if !changes.is_empty() {
            (render_table(["Charger", "Former host", "New host", ">Earned in this period", "Paid to"], rows, ""))
            @for (change, sequence) in changes.iter().filter_map(|change| Some(change).zip(change.first_entry)) {
                p { "The tenure of " (change.former_payee) " at " (change.charger) " ends before entry " (sequence) "." }
            }
            @if changes.iter().any(|change| change.first_entry.is_none()) {
                p.notice {
                    "Pending sessions are paid to the same host. The new host is paid for those that start from now on, to the minute. "
                    "That relies on the charger's clock, unless you enter the new host's first entry."
                }
            }
        }
        @for payee in &summary.renamed_payees {
            p.notice { (payee) " is a corrected name, and keeps that host’s own rate and VAT number." }
        }
        @for (payee, vat_number) in &summary.kept_vat_numbers {
            p.notice { (payee) " keeps the VAT number " (vat_number) ". To remove it, enter “none”." }
        }
    }
}

const FIRST_ENTRY_HINT: &str =
    "One more than the charger's last entry at the handover, or the number on the first receipt after it.";

pub const SET_FIRST_ENTRY: Operation = Operation {
    path: "/charger/first-entry",
    parent_path: "/chargers",
    title: "Enter the handover's entry",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let label = format!("First entry after {}", view.fields.require_text("former_payee")?);
        let input = Input::new(view, "first_entry", &label).with_hint(FIRST_ENTRY_HINT);
        render_charger_form(view, html! { (render_hidden_input(view, "former_payee")?) (input) })
    },
    run: |view| {
        let charger = view.fields.require_text("charger")?;
        let payee = view.query(GetCharger { name: charger.clone() })?.payee.unwrap_or_default();
        let cells = [
            ("charger_id", &*charger),
            ("payee", &payee),
            ("former_payee", &view.fields.require_text("former_payee")?),
            ("first_entry", &view.fields.require_text("first_entry")?),
        ];
        let summary = view.submit(ImportChargers(build_single_row_file(cells)?))?;
        let body = html! {
            @for change in summary.host_changes {
                (render_facts! {
                    "Former host" => change.former_payee,
                    "First entry after it" => change.first_entry.unwrap_or_default(),
                    "It has earned in this period" => view.format_money(change.earned_minor),
                })
            }
        };
        create_charger_outcome(view, body)
    },
};

pub const SET_HOST: Operation = Operation {
    path: "/charger/host",
    parent_path: "/chargers",
    title: "Set the host",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let inputs = html! {
            (Input::new(view, "payee", "New host").with_hint("Chargers with the same host share one statement."))
            (Input::new(view, "first_entry", "The new host's first entry").make_optional().with_hint(FIRST_ENTRY_HINT))
            (Input::new(view, "vat_number", "The host's VAT number").make_optional().with_hint("“none” removes it."))
            (render_checkbox(view, "takes_earnings", "The former host was a mistake: move this period's earnings too"))
        };
        render_charger_form(view, inputs)
    },
    run: |view| {
        let (charger, payee) = (view.fields.require_text("charger")?, view.fields.require_text("payee")?);
        let vat_number = view.fields.find_text("vat_number").unwrap_or_default();
        let takes_earnings = if view.fields.is_checked("takes_earnings") { "yes" } else { "" };
        let cells = [
            ("charger_id", &*charger),
            ("payee", &payee),
            ("first_entry", &view.fields.find_text("first_entry").unwrap_or_default()),
            ("vat_number", &vat_number),
            ("takes_earnings", takes_earnings),
        ];
        let summary = view.submit(ImportChargers(build_single_row_file(cells)?))?;
        let facts = render_facts! { "Charger" => charger, "Host" => payee, "VAT number" => vat_number };
        Ok(Outcome::new(format_charger_url(&charger), html! { (facts) (render_host_changes(view, &summary)) }))
    },
};

pub const RETIRE: Operation = Operation {
    path: "/charger/retire",
    parent_path: "/chargers",
    title: "Retire the charger",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let row = view.query(GetCharger { name: view.fields.require_text("charger")? })?.row;
        let hint = format!("Entries count from 0. The last one at the office: {}.", format_last_entry(row.held_length));
        let inputs = html! {
            p { "Silence is no reason to retire a charger: one behind a closed road is still selling." }
            (render_checkbox(view, "is_destroyed", "Somebody has seen that it is destroyed"))
            (render_checkbox(view, "is_stolen", "Or: it was stolen"))
            (Input::new(view, "last_entry", "Or: its last entry before it was switched off")
                .make_optional()
                .with_hint(&hint))
            (Input::new(view, "grace_days", "Days of grace")
                .with_default(Some(DEFAULT_WAITING_DAYS))
                .with_hint("Receipts on phones need this long to become final."))
        };
        render_charger_form(view, inputs)
    },
    run: schedule_retirement,
};

pub(super) fn render_member_credit(notice: &RetirementNotice) -> Markup {
    render_credit_table(notice.credit_wh.map(|_| &notice.members))
}

/// `members` is `None` while the office lacks final entries.
pub fn render_credit_table<'a>(members: Option<impl IntoIterator<Item = &'a MemberCredit>>) -> Markup {
    let Some(members) = members else {
        return html! { p { "The credit there is unknown, because the office lacks final entries." } };
    };
    let describe_member = |row: &MemberCredit| {
        render_cells![render_member_link(&row.member, row.name.as_deref()), format_kwh(row.credit_wh)]
    };
    render_table(["Member", ">Credit there"], members.into_iter().map(describe_member), "No member has credit there.")
}

fn schedule_retirement(view: &View) -> anyhow::Result<Outcome> {
    let last_entry = view.fields.parse_optional("last_entry")?;
    let is_stolen = view.fields.is_checked("is_stolen");
    let causes = [
        view.fields.is_checked("is_destroyed").then_some(RetirementCause::Destroyed),
        is_stolen.then_some(RetirementCause::Stolen),
        last_entry.map(RetirementCause::LastEntry),
    ];
    let [cause] = Vec::from_iter(causes.into_iter().flatten())[..] else {
        bail!("either confirm the destruction or the theft, or enter the last entry");
    };
    let fleet = is_stolen.then(|| view.query(ListFleet)).transpose()?;
    let grace_days = view.fields.parse_value("grace_days")?;
    let pending_count = view.query(ListPendingSessions { charger: view.fields.require_text("charger")? })?.len();
    let notice =
        view.submit(ScheduleRetirement { charger: view.fields.require_text("charger")?, cause, grace_days })?;
    let date =
        if grace_days == 0 { "at once".into() } else { format!("on {} at the earliest", format_date(notice.due_time)) };
    let condition = last_entry.map(|sequence| format!(", provided that entry {sequence} is final and the last one"));
    let body = html! {
        @if let Some(fleet) = fleet {
            p.alert {
                "The ledger key changes "
                @if fleet.active_format >= LedgerFormat::VERSION_3 { "at once" } @else { "once format 3 is activated" }
                ", and this charger never gets the new one. This cannot be cancelled."
            }
        }
        @if let Some(warning) = notice.format_dependency_warning() { p.alert { (warning) } }
        @if let Some(sequence) = last_entry.filter(|_| notice.missing_entry_count > 0) {
            p.alert {
                "Entry " (sequence) " has not reached the office. If that number is too high, the charger is never \
                 retired, and the members' credit stays there. Entries count from 0."
            }
        } @else if grace_days == 0 {
            p.alert { "Without days of grace, there is no time to cancel this." }
        }
        (render_facts! {
            "Retired" => date + &condition.unwrap_or_default(),
            "Members' credit there" => notice.credit_wh.map_or("unknown".into(), format_kwh),
            "Pending sessions" => pending_count,
        })
        (render_member_credit(&notice))
        p {
            "Then members get that credit back at other chargers. Sales that are not final by then are billed \
             only if you accept them, so it is also the largest possible loss."
        }
    };
    create_charger_outcome(view, body)
}

pub const CANCEL_RETIREMENT: Operation = Operation {
    path: "/charger/cancel-retirement",
    parent_path: "/chargers",
    title: "Cancel the retirement",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| render_charger_form(view, Markup::default()),
    run: |view| {
        let cancellation = view.submit(CancelRetirement { charger: view.fields.require_text("charger")? })?;
        let notice = cancellation.format_successor_notice();
        create_charger_outcome(
            view,
            html! { p { "It stays in service." } @if let Some(text) = notice { p { (text) } } },
        )
    },
};

pub const DECIDE_LATE_SALE: Operation = Operation {
    path: "/charger/decide-late-sale",
    parent_path: "/proofs",
    title: "Decide the late sale",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let key = (view.fields.require_text("charger")?, view.fields.parse_value::<u32>("sequence")?);
        let sales = view.query(ListLateSales)?;
        let label = match sales.into_iter().any(|sale| sale.is_close && (sale.charger, sale.sequence) == key) {
            true => "Reject this close of a final payment: the whole payment stays billed",
            false => "Reject it: bill nobody and pay no host",
        };
        let choice = render_checkbox(view, "is_rejected", label);
        render_charger_form(view, html! { (render_hidden_input(view, "sequence")?) (choice) })
    },
    run: |view| {
        let (charger, sequence) = (view.fields.require_text("charger")?, Some(view.fields.parse_value("sequence")?));
        let is_accepted = !view.fields.is_checked("is_rejected");
        let sales = view.submit(DecideLateSales { charger, sequence, is_accepted })?;
        let body = html! {
            @for sale in sales {
                (render_facts! {
                    "Member" => sale.member_id.clone().unwrap_or_else(|| format!("#{}", sale.driver)),
                    "Energy" => format_kwh(sale.delivered_wh.unwrap_or(sale.paid_wh)),
                    "Decision" => sale.state.get_name(),
                })
                p { (sale.describe_decision().unwrap_or_default()) }
            }
        };
        create_charger_outcome(view, body)
    },
};

pub const CORRECT_PAYOUT: Operation = Operation {
    path: "/charger/correct-payout",
    parent_path: "/chargers",
    title: "Correct the payout",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let amount = Input::new(view, "amount", "Amount to add").with_hint("A negative amount is deducted.");
        render_charger_form(view, html! { (amount) (Input::new(view, "reason", "Reason")) })
    },
    run: |view| {
        let amount_minor = view.fields.parse_fixed_point("amount", view.query(GetCurrency)?.decimal_places)?;
        view.submit(CorrectPayout {
            charger: view.fields.require_text("charger")?,
            amount_minor,
            correction: parse_correction(view)?,
        })?;
        let charger = view.query(GetCharger { name: view.fields.require_text("charger")? })?;
        let label = match charger.row.standing == Standing::Convicted || charger.open_withheld_minor != 0 {
            true => "Added to this period's withheld payout",
            false => "Added to this period's payout",
        };
        create_charger_outcome(view, render_facts! { label => view.format_money(amount_minor.into()) })
    },
};

pub const RELEASE_PAYOUT: Operation = Operation {
    path: "/charger/release-payout",
    parent_path: "/proofs",
    title: "Decide the withheld payout",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        render_charger_form(
            view,
            render_checkbox(view, "is_forfeited", "The cooperative keeps it, instead of paying the host"),
        )
    },
    run: |view| {
        let is_forfeited = view.fields.is_checked("is_forfeited");
        let amount_minor =
            view.submit(ReleasePayout { charger: view.fields.require_text("charger")?, is_forfeited })?;
        let label = if is_forfeited { "Kept by the cooperative" } else { "Added to this period's payout" };
        let body = html! {
            (render_facts! { label => view.format_money(amount_minor) })
            @if !is_forfeited { p { "Each part goes to the host from whom it was withheld, who may be a former one." } }
        };
        create_charger_outcome(view, body)
    },
};
