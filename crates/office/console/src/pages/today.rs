//! The first page: what needs a person.

use cowbridge_office::AlarmKind;
use cowbridge_office_service::bank::{FindBankAccount, PlanTransfers};
use cowbridge_office_service::lookup::{GetBacklog, ListChargers, ListStoppedChargers};
use cowbridge_office_service::reports::SummarizeBooks;
use cowbridge_office_service::restore::GetRestoreStatus;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{Backlog, Caveat, DAY_S, Reconciliation, Standing};
use maud::html;

use super::charger_health::{ChargerHealth, ProblemKind, assess_chargers, render_charger_table};
use super::restore::list_restore_tasks;
use crate::format::{format_age, format_count, format_duration, format_kwh, format_number};
use crate::layout::Page;
use crate::messages::{explain_message, format_member};
use crate::operations::bank_files::IMPORT_BANK_FILE;
use crate::view::View;
use crate::widgets::{Severity, format_charger_url, format_member_url, render_badge, render_tile};

/// A weekend and a holiday.
const MAX_IMPORT_AGE_S: i64 = 4 * DAY_S;
const MAX_PERIOD_DURATION_S: i64 = 31 * DAY_S;
const MAX_LISTED_CHARGERS: usize = 10;
const MAX_LISTED_MEMBERS: usize = 3;

struct Task {
    severity: Severity,
    url: String,
    text: String,
}

struct TaskList<'a> {
    view: &'a View,
    tasks: Vec<Task>,
}

impl TaskList<'_> {
    fn add_task(&mut self, severity: Severity, url: impl Into<String>, text: impl Into<String>) {
        self.tasks.push(Task { severity, url: url.into(), text: text.into() });
    }

    fn add_setup_tasks(&mut self, backlog: &Backlog) -> anyhow::Result<()> {
        let office = &self.view.office;
        let steps = [
            (office.currency.is_none(), "/prices", "Set the price of a kWh"),
            (
                office.organization.name.is_empty(),
                "/settings",
                "Enter the cooperative's name and address, for statements",
            ),
            (
                self.view.query(FindBankAccount(AccountHolder::Cooperative))?.is_none(),
                "/settings",
                "Enter the cooperative's bank account",
            ),
            (backlog.member_count == 0, "/members", "Import the members"),
        ];
        for (_, url, text) in steps.into_iter().filter(|&(is_missing, ..)| is_missing) {
            self.add_task(Severity::Warning, url, text);
        }
        Ok(())
    }

    fn add_book_tasks(&mut self, books: &Reconciliation, backlog: &Backlog) {
        for discrepancy in &books.discrepancies {
            self.add_task(
                Severity::Error,
                "/books",
                explain_message(self.view, &format!("The books do not balance: {discrepancy}")),
            );
        }
        for caveat in &books.caveats {
            let url = match caveat {
                Caveat::LateSales { .. } => "/proofs",
                Caveat::VouchersInDoubt { .. } => "/vouchers",
                _ => "/books",
            };
            self.add_task(Severity::Error, url, explain_message(self.view, &caveat.to_string()));
        }
        if let Some(duration_s) = backlog
            .period_start_time
            .map(|time| self.view.time - time)
            .filter(|&duration_s| duration_s > MAX_PERIOD_DURATION_S)
        {
            self.add_task(
                Severity::Warning,
                "/books",
                format!("Close period {}, which has been open for {}", books.period, format_duration(duration_s)),
            );
        }
    }

    fn add_bank_tasks(&mut self, backlog: &Backlog) -> anyhow::Result<()> {
        let view = self.view;
        for (severity, text) in list_restore_tasks(&view.query(GetRestoreStatus)?) {
            self.add_task(severity, "/books", text);
        }
        if backlog.unmatched_count > 0 {
            let (count, amount) = (
                format_count(backlog.unmatched_count, "unmatched transaction"),
                view.format_money(backlog.unmatched_minor),
            );
            self.add_task(Severity::Warning, "/payments", format!("Assign {count}, {amount} in total"));
        }
        if backlog.last_import_time.is_some_and(|time| view.time - time > MAX_IMPORT_AGE_S) {
            let text = format!(
                "Import a bank file; the last one was imported {}",
                format_age(backlog.last_import_time, view.time)
            );
            self.add_task(Severity::Warning, "/payments", text);
        }
        let transfers = view.query(PlanTransfers)?;
        let payable_minor = Vec::from_iter(
            transfers.iter().filter(|transfer| transfer.is_payable()).map(|transfer| transfer.amount_minor),
        );
        if !payable_minor.is_empty() {
            let text = format!(
                "Pay {} to {}",
                view.format_money(payable_minor.iter().sum()),
                format_count(payable_minor.len(), "payee")
            );
            self.add_task(Severity::Warning, "/payouts", text);
        }
        if let count @ 1.. = transfers.iter().filter(|transfer| transfer.account.is_none()).count() {
            self.add_task(
                Severity::Warning,
                "/payouts",
                format!("Enter the bank account of {} to whom money is owed", format_count(count, "payee")),
            );
        }
        Ok(())
    }

    fn add_member_tasks(&mut self, backlog: &Backlog) {
        if backlog.open_dispute_count > 0 {
            self.add_task(
                Severity::Warning,
                "/disputes",
                format!("Decide {}", format_count(backlog.open_dispute_count, "disputed session")),
            );
        }
        for member in backlog.unsettled_members.iter().take(MAX_LISTED_MEMBERS) {
            self.add_task(
                Severity::Warning,
                format_member_url(member),
                format!("Refund the closed account of {}", format_member(self.view, member)),
            );
        }
        for member in backlog.closable_members.iter().take(MAX_LISTED_MEMBERS) {
            self.add_task(
                Severity::Neutral,
                format_member_url(member),
                format!("The blocked account of {} can be closed", format_member(self.view, member)),
            );
        }
    }

    fn add_charger_tasks(&mut self, chargers: &[ChargerHealth]) -> anyhow::Result<()> {
        let view = self.view;
        for charger in view.query(ListStoppedChargers)? {
            if let withheld_minor @ 1.. = charger.undecided_minor + charger.open_withheld_minor {
                let text = format!(
                    "{} is convicted, and {} of its payout is withheld",
                    charger.row.name,
                    view.format_money(withheld_minor)
                );
                self.add_task(Severity::Error, format_charger_url(&charger.row.name), text);
            }
        }
        for (kind, name, label) in ProblemKind::ALL {
            if let count @ 1.. = chargers.iter().filter(|charger| charger.has_problem(kind)).count() {
                let text = format!("{label}: {}", format_count(count, "charger"));
                self.add_task(kind.get_severity(), format!("/chargers?problem={name}"), text);
            }
        }
        Ok(())
    }

    fn add_alarm_tasks(&mut self) -> anyhow::Result<()> {
        for alarms in self.view.get_health()?.alarms.chunk_by(|first, second| first.kind == second.kind) {
            let url = match alarms[0].kind {
                // The books and the chargers have tasks for these.
                AlarmKind::OfficeHeld
                | AlarmKind::RestoreUnfinished
                | AlarmKind::GrantsOwed
                | AlarmKind::LateSales
                | AlarmKind::ChargerDiskLow
                | AlarmKind::ChargerBacklog => continue,
                AlarmKind::NoUpdates | AlarmKind::FinalityStalled | AlarmKind::RoadClosed => "/network",
                AlarmKind::ChargerFault => "/service",
                AlarmKind::LogBlocked => "/validators",
                AlarmKind::RetirementDelayed => "/proofs",
                AlarmKind::PaidTwice => "/payouts",
                AlarmKind::DutyFailed | AlarmKind::NoMirror | AlarmKind::PassphraseUnseen | AlarmKind::BackupTooOld => {
                    "/audit"
                }
                AlarmKind::ValidatorsWeakened | AlarmKind::ValidatorsOverdue | AlarmKind::ToleranceReduced => {
                    "/validators"
                }
                AlarmKind::DoubtfulHandover | AlarmKind::DoubtfulHostRate | AlarmKind::MisdatedSales => {
                    &crate::widgets::format_charger_url(&alarms[0].subject)
                }
            };
            let text = match alarms.len() - 1 {
                0 => alarms[0].message.clone(),
                count => format!("{} (and {} of this kind)", alarms[0].message, format_count(count, "more alarm")),
            };
            self.add_task(Severity::Error, url, text);
        }
        Ok(())
    }
}

pub fn render_today(view: &View) -> anyhow::Result<Page> {
    let (backlog, books) = (view.query(GetBacklog)?, view.query(SummarizeBooks { period: None })?);
    let mut chargers = assess_chargers(view, view.query(ListChargers)?);
    let mut list = TaskList { view, tasks: Vec::new() };
    list.add_setup_tasks(&backlog)?;
    list.add_book_tasks(&books, &backlog);
    list.add_bank_tasks(&backlog)?;
    list.add_member_tasks(&backlog);
    list.add_charger_tasks(&chargers)?;
    list.add_alarm_tasks()?;
    list.tasks.sort_by_key(|task| std::cmp::Reverse(task.severity));
    let service_count = chargers.iter().filter(|charger| charger.row.standing == Standing::Good).count();
    chargers.retain(ChargerHealth::needs_attention);
    let period = format!("in period {}", books.period);
    let body = html! {
        section #tasks {
            h2 { "Needs a person" }
            @if list.tasks.is_empty() { p.success { "Nothing is waiting." } }
            ul.tasks {
                @for Task { severity, url, text } in list.tasks {
                    @let label = match severity {
                        Severity::Error => "Urgent", Severity::Warning => "To do", _ => "Note"
                    };
                    li { (render_badge(severity, label)) a href=(url) { (text) } }
                }
            }
        }
        .tiles {
            (render_tile("Received", &view.format_money(books.received_minor), &period))
            (render_tile("Sold", &format_kwh(books.sold_wh), &period))
            (render_tile("Members", &format_number(backlog.member_count as i64), ""))
            (render_tile("Chargers in service", &format_number(service_count as i64), ""))
        }
        section #attention {
            h2 { "Chargers that need attention" }
            (render_charger_table(view, chargers.iter().take(MAX_LISTED_CHARGERS), "No charger needs attention."))
            @if chargers.len() > MAX_LISTED_CHARGERS { p { a href="/chargers" { "Show all " (chargers.len()) } } }
        }
    };
    Ok(Page::new("Today", body).with_actions(IMPORT_BANK_FILE.render_button(view, &[])))
}
