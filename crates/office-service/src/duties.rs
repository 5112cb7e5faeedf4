//! What the office does by itself. The daemon runs a round after each contact or command, and at least every 10 minutes.

use cowbridge_office::{Replacement, SettlementReport};
use serde::{Deserialize, Serialize};

use crate::allowance_plan::fit_allowances;
use crate::checkpoint::write_due_checkpoint;
use crate::delivery::{Delivery, deliver_due_payments};
use crate::{Command, Context};

struct Duty {
    name: &'static str,
    /// Whether it could count credit twice while records are lost. Such a duty waits for the treasurer.
    needs_all_records: bool,
    run: fn(&mut Context, &mut DutyReport) -> anyhow::Result<()>,
}

const DUTIES: &[Duty] = &[
    Duty { name: "retirements", needs_all_records: true, run: sign_due_retirements },
    Duty { name: "replacements", needs_all_records: true, run: replace_stranded_credit },
    Duty { name: "advances", needs_all_records: true, run: settle_advances },
    Duty { name: "caps", needs_all_records: true, run: fit_allowances },
    Duty { name: "corrections", needs_all_records: false, run: sign_corrections },
    Duty { name: "validators", needs_all_records: true, run: review_validators },
    // Duties above read the office alone. Those below can read current reports.
    Duty { name: "reports", needs_all_records: false, run: |context, _| Ok(context.books.refresh(context.time)?) },
    Duty { name: "delivery", needs_all_records: true, run: deliver_due_payments },
    Duty { name: "checkpoint", needs_all_records: false, run: write_due_checkpoint },
];

/// Runs every duty once. One that fails is rolled back and reported, and the others still run.
#[derive(Deserialize, Serialize)]
pub struct RunDuties;

#[derive(Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct DutyReport {
    pub retired_chargers: Vec<String>,
    pub replacements: Vec<Replacement>,
    pub delivery: Delivery,
    /// The valleys whose validators have lost half of their slack.
    pub weakened_valleys: Vec<String>,
    pub settlement: SettlementReport,
    pub changed_cap_count: usize,
    pub failures: Vec<DutyFailure>,
}

#[derive(Debug, Deserialize, PartialEq, Serialize)]
pub struct DutyFailure {
    pub duty: String,
    pub message: String,
}

impl Command for RunDuties {
    type Output = DutyReport;

    fn run(self, context: &mut Context) -> anyhow::Result<DutyReport> {
        let &mut Context { directory, actor, is_dry_run, time, .. } = context;
        let (mut report, has_all_records) = (DutyReport::default(), context.books.require_all_records().is_ok());
        for duty in DUTIES.iter().filter(|duty| has_all_records || !duty.needs_all_records) {
            let result = context.books.run_transaction(false, time, |books| {
                (duty.run)(&mut Context { books, directory, actor, is_dry_run, time }, &mut report)
            });
            if let Err(error) = result {
                report.failures.push(DutyFailure { duty: duty.name.into(), message: format!("{error:#}") });
            }
        }
        Ok(report)
    }
}

fn sign_corrections(context: &mut Context, _: &mut DutyReport) -> anyhow::Result<()> {
    context.books.office.sign_corrections(context.time)?;
    Ok(())
}

fn sign_due_retirements(context: &mut Context, report: &mut DutyReport) -> anyhow::Result<()> {
    report.retired_chargers = context.books.sign_due_retirements(context.time)?;
    Ok(())
}

fn replace_stranded_credit(context: &mut Context, report: &mut DutyReport) -> anyhow::Result<()> {
    report.replacements = context.books.office.replace_stranded_credit(context.time)?;
    Ok(())
}

fn review_validators(context: &mut Context, report: &mut DutyReport) -> anyhow::Result<()> {
    let valleys = context.books.office.list_validators().into_iter();
    report.weakened_valleys = valleys.filter(|row| row.needs_new_plan).map(|row| row.valley).collect();
    context.books.office.close_plans(false, context.time)?;
    Ok(())
}

fn settle_advances(context: &mut Context, report: &mut DutyReport) -> anyhow::Result<()> {
    report.settlement = context.books.office.settle_advances(context.time)?;
    Ok(())
}
