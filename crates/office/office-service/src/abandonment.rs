//! Abandoning blocked logs, so that their chargers continue in successor logs.

use std::collections::BTreeSet;

use anyhow::ensure;
use cowbridge_office::{Balances, LogAbandoner, PendingEntries};
use cowbridge_treasury::Retirements;
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

/// It cannot be undone.
#[derive(Deserialize, Serialize)]
pub struct AbandonLogs {
    /// `None` selects every blocked log.
    pub charger: Option<String>,
    /// See [`EnrollCharger::is_only_office`](crate::charger_keys::EnrollCharger::is_only_office).
    pub is_only_office: bool,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AbandonmentReport {
    pub logs: Vec<AbandonedLog>,
    pub plans: Vec<SuccessorPlan>,
    /// Whether the validators must accept the index of each successor log first.
    pub needs_reservations: bool,
    /// The chargers whose logs have not been abandoned for that reason. It is empty in a dry run.
    pub waiting_chargers: Vec<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AbandonedLog {
    pub charger: String,
    pub valley: String,
    /// Whether too few of its validators are running, as far as the office knows.
    pub is_blocked: bool,
    /// `false` for a charger that is convicted, retired or being retired.
    pub has_successor: bool,
    pub pending_sale_count: usize,
    /// By the final ledger.
    pub credit_wh: i64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct SuccessorPlan {
    pub valley: String,
    pub threshold: u32,
    pub validator_count: usize,
}

impl AbandonmentReport {
    /// Returns the consequences of the decision, one paragraph each.
    pub fn list_consequences(&self) -> Vec<String> {
        let count_logs = |is_counted: fn(&AbandonedLog) -> bool| self.logs.iter().filter(|log| is_counted(log)).count();
        let plans = self.plans.iter().map(|SuccessorPlan { valley, threshold, validator_count }| {
            format!("{valley} gets new validators: {threshold} of {validator_count}.")
        });
        let counts = [
            (
                count_logs(|log| log.has_successor),
                "Chargers that continue in a successor log",
                "When the decision reaches one, it stops its sessions, and sells only new credit for a few days. Then its \
                 pending sales are booked, the rest of its credit returns, and the advances owed to it are forgiven.",
            ),
            (
                count_logs(|log| !log.has_successor),
                "Chargers that are out of service",
                "They are retired at once. Their pending sales wait in `office late-sales`, and their credit stays in \
                 doubt, for `office make-good`.",
            ),
            (
                count_logs(|log| !log.is_blocked),
                "Logs whose validators are running",
                "They may become final without this.",
            ),
            (
                self.waiting_chargers.len(),
                "Logs that are not abandoned yet",
                "Repeat the command once phones have been to the validators and back.",
            ),
        ];
        let counts = counts.into_iter().filter(|&(count, ..)| count > 0);
        let mut paragraphs =
            Vec::from_iter(counts.map(|(count, label, text)| format!("{label}: {count}. {text}")).chain(plans));
        paragraphs.extend(self.needs_reservations.then(|| {
            "A copy of this office may exist, so a log is abandoned only once the validators have accepted the index of its \
             successor. If no copy has enrolled a charger that this office does not know, say so (--only-office)."
                .into()
        }));
        paragraphs
    }
}

impl Command for AbandonLogs {
    type Output = AbandonmentReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<AbandonmentReport> {
        let (books, time) = (&mut *context.books, context.time);
        books.require_all_records()?;
        // A restored office would take chargers for lost that it has only yet to hear of.
        books.refresh(time)?;
        let blocked_logs = LogAbandoner::new(&mut books.office).list_blocked_logs(time)?;
        let logs = match &self.charger {
            Some(name) => BTreeSet::from([books.get_charger(name)?]),
            None => blocked_logs.clone(),
        };
        ensure!(
            !logs.is_empty(),
            "no log is blocked by lost validators; report those that are destroyed with `office retire`, or name a charger"
        );
        let draft = LogAbandoner::new(&mut books.office).draft_abandonment(&logs, time)?;
        let mut rows = Vec::new();
        for (&log, &has_successor) in &draft.logs {
            let credit_wh = Balances::new(&mut books.office).list_credit_at(log)?.iter().map(|credit| credit.1).sum();
            let info = books.office.get_node().get_replica().get_directory().get_charger(log).expect("it is drafted");
            rows.push(AbandonedLog {
                charger: info.name.clone(),
                valley: info.valley.clone(),
                is_blocked: blocked_logs.contains(&log),
                has_successor,
                pending_sale_count: PendingEntries::new(&books.office).list_pending_sales(log).sessions.len(),
                credit_wh,
            });
        }
        let plans = draft.plans.iter().map(|plan| SuccessorPlan {
            valley: plan.valley.clone(),
            threshold: plan.threshold,
            validator_count: plan.validators.len(),
        });
        let mut abandoner = LogAbandoner::new(&mut books.office);
        let needs_reservations =
            abandoner.needs_reservations(self.is_only_office) && rows.iter().any(|row| row.has_successor);
        let mut report =
            AbandonmentReport { logs: rows, plans: plans.collect(), needs_reservations, waiting_chargers: Vec::new() };
        if !context.is_dry_run {
            let waiting_logs = abandoner.sign_abandonment(draft, self.is_only_office, time)?;
            let directory = books.office.get_node().get_replica().get_directory();
            report.waiting_chargers.extend(waiting_logs.iter().map(|&log| directory.format_charger(log)));
            // The notice of a destroyed charger stays: it shows that the other logs which it validates are blocked too.
            let destroyed_chargers = Retirements::new(&books.treasury).list_destroyed_chargers()?;
            for &log in logs.difference(&waiting_logs).filter(|log| !destroyed_chargers.contains(log)) {
                Retirements::new(&books.treasury).delete_notice(log)?;
            }
            books.refresh(time)?;
        }
        Ok(report)
    }
}
