//! The alarms, and the figures behind them. The command line, the console, the log and the metrics all show these.

use std::sync::Arc;

use cowbridge_office::{Alarm, AlarmKind, AlarmMonitor, ValidatorSets, ValleyFinality, ValleyValidators};
use cowbridge_treasury::{DisputedSales, MisdatedSales, RateCorrections, Tenures, Treasury};
use serde::{Deserialize, Serialize};

use crate::duties::DutyFailure;
use crate::fleet::{FleetRow, ListFleet};
use crate::key_backup::find_passphrase_alarm;
use crate::mirror_alarm::find_mirror_alarm;
use crate::restore::list_restore_alarms;
use crate::{Actor, Command, Context, Execute, OfficeService};

#[derive(Deserialize, Serialize)]
pub struct GetHealth;

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct HealthReport {
    pub time: i64,
    /// Most urgent first.
    pub alarms: Vec<Alarm>,
    pub finality: Vec<ValleyFinality>,
    pub validators: Vec<ValleyValidators>,
    pub chargers: Vec<FleetRow>,
    pub last_contact_time: Option<i64>,
}

impl Command for GetHealth {
    type Output = HealthReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<HealthReport> {
        let (chargers, time) = (ListFleet.run(context)?.chargers, context.time);
        let mut alarms = context.books.list_retirement_alarms(time)?;
        let office = &context.books.office;
        alarms.extend(AlarmMonitor::new(office).list_alarms(time));
        if let Err(error) = context.books.require_all_records() {
            let message = format!("The office is on hold: {error}");
            alarms.push(Alarm { kind: AlarmKind::OfficeHeld, subject: "office".into(), message });
        }
        alarms.extend(context.duty_failures.read().iter().map(|DutyFailure { duty, message }| Alarm {
            kind: AlarmKind::DutyFailed,
            subject: duty.clone(),
            message: format!("The duty \"{duty}\" has failed: {message}"),
        }));
        alarms.extend(list_restore_alarms(&context.books.treasury)?);
        alarms.extend(find_mirror_alarm(context)?);
        alarms.extend(find_passphrase_alarm(&context.books.treasury)?);
        alarms.extend(crate::bank::list_payment_alarms(&context.books.treasury)?);
        alarms.sort();
        alarms.dedup_by(|alarm, previous| is_same_alarm(alarm, previous));
        // One charger can have several, each of which needs its own decision.
        alarms.extend(list_payout_alarms(&context.books.treasury)?);
        alarms.sort();
        Ok(HealthReport {
            time,
            alarms,
            finality: AlarmMonitor::new(office).list_finality(time),
            validators: ValidatorSets::new(office).list_validators(),
            chargers,
            last_contact_time: office.get_monitor().get_last_contact_time(),
        })
    }
}

fn list_payout_alarms(treasury: &Treasury) -> anyhow::Result<Vec<Alarm>> {
    let mut alarms = Vec::new();
    for (charger, former_payee) in Tenures::new(treasury).list_doubtful_handovers()? {
        let message = format!(
            "The dates at {charger} do not show which sales belong to its former host {former_payee}: its clock may be \
             wrong, or a restore has lost an earlier import. Enter the first entry after that handover"
        );
        alarms.push(Alarm { kind: AlarmKind::DoubtfulHandover, subject: charger, message });
    }
    for (charger, question) in RateCorrections::new(treasury).list_doubts()? {
        let message = format!("At {charger}: {question}");
        alarms.push(Alarm { kind: AlarmKind::DoubtfulHostRate, subject: charger, message });
    }
    for (charger, sale_count) in MisdatedSales::new(treasury).count_undecided_sales()? {
        let message = format!(
            "The payout of {charger} is withheld, because {sale_count} of its sales have impossible dates or \
             prices. Check its clock and the office's, and decide the payout after the period's close"
        );
        alarms.push(Alarm { kind: AlarmKind::MisdatedSales, subject: charger, message });
    }
    for (charger, message) in DisputedSales::new(treasury).list_questions()? {
        alarms.push(Alarm { kind: AlarmKind::MisdatedSales, subject: charger, message });
    }
    for (charger, period, entries) in MisdatedSales::new(treasury).list_closed_sales()? {
        let message = format!(
            "Period {period} was closed with sales of {charger} that have impossible dates or prices: entries \
             {entries}. That payout is withheld unless it is paid. Correct it with `office correct-payout` if needed, \
             and decide it with `office release-payout`"
        );
        alarms.push(Alarm { kind: AlarmKind::MisdatedSales, subject: charger, message });
    }
    Ok(alarms)
}

impl OfficeService {
    /// Returns the report from the daemon's last round of duties. It waits for no command.
    pub fn get_latest_health(&self) -> Arc<HealthReport> {
        self.latest_health.read().clone()
    }

    pub(crate) fn update_health(&self) -> anyhow::Result<()> {
        let report = self.call(Actor::Daemon, GetHealth)?;
        log_alarm_changes(&self.get_latest_health().alarms, &report.alarms);
        *self.latest_health.write() = report.into();
        Ok(self.lock_books().office.save_monitor(self.get_time())?)
    }
}

fn is_same_alarm(first: &Alarm, second: &Alarm) -> bool {
    (first.kind, &first.subject) == (second.kind, &second.subject)
}

/// Logs each alarm once when it begins, and once when it ends.
fn log_alarm_changes(old_alarms: &[Alarm], new_alarms: &[Alarm]) {
    // Both lists are sorted.
    let is_absent = |alarm: &Alarm, alarms: &[Alarm]| {
        alarms.binary_search_by_key(&(alarm.kind, &alarm.subject), |other| (other.kind, &other.subject)).is_err()
    };
    for alarm in new_alarms.iter().filter(|&alarm| is_absent(alarm, old_alarms)) {
        tracing::error!(kind = %alarm.kind, subject = alarm.subject, description = alarm.message, "alarm raised");
    }
    for alarm in old_alarms.iter().filter(|&alarm| is_absent(alarm, new_alarms)) {
        tracing::info!(kind = %alarm.kind, subject = alarm.subject, "alarm cleared");
    }
}
