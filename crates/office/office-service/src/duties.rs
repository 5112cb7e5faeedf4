//! What the office does by itself. The daemon runs a round after each contact or command, and at least every 10 minutes.

use cowbridge_office::{
    AutomaticPlan, Duty, DutyKind, DutyOutcome, LedgerDuty, Replacement, SettlementReport, ValidatorPlanner,
    list_duties,
};
use cowbridge_treasury::SessionIndex;
use serde::{Deserialize, Serialize};

use crate::checkpoint::write_due_checkpoint;
use crate::delivery::{Delivery, DeliveryQueue};
use crate::{Actor, Bookkeeper, Context, Invocation, Procedure};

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
    pub published_plans: Vec<AutomaticPlan>,
    pub settlement: SettlementReport,
    pub changed_cap_count: usize,
    pub has_changed_ledger_key: bool,
    pub failures: Vec<DutyFailure>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct DutyFailure {
    pub duty: String,
    pub message: String,
}

impl Procedure for RunDuties {
    type Output = DutyReport;

    fn run(self, invocation: &Invocation) -> anyhow::Result<DutyReport> {
        let (mut report, mut queue) = (DutyReport::default(), DeliveryQueue::new(true));
        invocation.service.replay_backlog();
        for duty in list_duties(false) {
            // The daemon plans in another thread, so that its other duties go on too.
            if matches!(duty.kind, DutyKind::Plans)
                && invocation.actor != Actor::Daemon
                && let Err(error) = invocation.service.plan_validators()
            {
                report.failures.push(DutyFailure { duty: duty.name.into(), message: format!("{error:#}") });
            }
            if matches!(duty.kind, DutyKind::Ledger(LedgerDuty::Replacements) | DutyKind::Reports) {
                invocation.service.book_backlog();
            }
            while invocation
                .run_audited_step(&mut report, |context, report| Ok(run_duty_step(duty, context, &mut queue, report)))?
            {
            }
        }
        let refusals = report.delivery.failures.drain(..);
        report.failures.extend(refusals.map(|message| DutyFailure { duty: "delivery".into(), message }));
        invocation.service.set_duty_failures(report.failures.clone());
        Ok(report)
    }
}

/// Returns whether `duty` has more steps.
fn run_duty_step(duty: Duty, context: &mut Context, queue: &mut DeliveryQueue, report: &mut DutyReport) -> bool {
    // A contact between two steps can begin a hold.
    let Bookkeeper { office, treasury, .. } = &*context.books;
    // The duty "reports" fails with the cause while the ledger is behind the index.
    let is_behind = SessionIndex::new(treasury).is_ahead_of(office.get_node().get_replica()).unwrap_or(true);
    if list_duties(is_behind || context.books.require_all_records().is_err()).all(|allowed| allowed.name != duty.name) {
        return false;
    }
    let &mut Context { directory, actor, is_dry_run, time, duty_failures, .. } = context;
    let result = context.books.run_transaction(false, time, |books| {
        run_duty(duty.kind, &mut Context { books, directory, actor, is_dry_run, time, duty_failures }, queue, report)
    });
    if let Err(error) = &result {
        report.failures.push(DutyFailure { duty: duty.name.into(), message: format!("{error:#}") });
    }
    result.is_ok() && matches!(duty.kind, DutyKind::Delivery) && !queue.is_done()
}

fn run_duty(
    kind: DutyKind,
    context: &mut Context,
    queue: &mut DeliveryQueue,
    report: &mut DutyReport,
) -> anyhow::Result<()> {
    if matches!(kind, DutyKind::Ledger(LedgerDuty::Replacements)) {
        context.books.update_compensations(context.time)?;
    }
    match kind {
        DutyKind::Ledger(duty) => match context.books.office.run_duty(duty, context.time)? {
            DutyOutcome::Replacements(replacements) => report.replacements = replacements,
            DutyOutcome::Advances(settlement) => report.settlement = settlement,
            DutyOutcome::Caps { changed_count } => report.changed_cap_count = changed_count,
            DutyOutcome::Corrections | DutyOutcome::Outages | DutyOutcome::Releases => {}
            DutyOutcome::KeyChange { has_changed } => report.has_changed_ledger_key |= has_changed,
            DutyOutcome::Validators { weakened_valleys } => report.weakened_valleys = weakened_valleys,
        },
        DutyKind::Retirements => report.retired_chargers = context.books.sign_due_retirements(context.time)?,
        DutyKind::Plans => {
            report.published_plans = ValidatorPlanner::new(&mut context.books.office).publish_proposal(context.time)?
        }
        DutyKind::Reports => {
            context.books.refresh(context.time)?;
            context.books.settle_phones(context.time)?
        }
        DutyKind::Tariffs => {
            // Two copies of the office with different base prices then do not answer each other's records at every contact.
            crate::tariffs::renew_tariffs(context, Some(cowbridge_treasury::DAY_S))?;
            crate::prices::publish_signing_periods(context)?;
            crate::host_rate_records::publish_host_rates(context)?
        }
        DutyKind::Delivery => queue.deliver_batch(context, &mut report.delivery)?,
        DutyKind::Checkpoint => write_due_checkpoint(context)?,
    }
    Ok(())
}
