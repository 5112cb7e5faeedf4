//! The faults that chargers have reported for their connectors, and the alarm for one that lasts.

use cowbridge_protocol::{ChargerId, Fault, FaultReport};
use cowbridge_scenario::DAY_S;

use crate::{Alarm, AlarmKind, Office, describe_fault};

const HAZARD_ALARM_DELAY_S: i64 = 3_600;
/// A reset by the host, or the end of a power cut, is usually reported within a day.
const OUTAGE_ALARM_DELAY_S: i64 = DAY_S;

#[derive(Clone, Copy)]
pub struct ConnectorFaults<'a> {
    office: &'a Office,
}

impl<'a> ConnectorFaults<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the last fault report in the charger's log, final or not. An abandoned log counts until its successor has
    /// an entry.
    pub fn find_report(self, charger: ChargerId) -> Option<&'a FaultReport> {
        let replica = self.office.node.get_replica();
        let directory = replica.get_directory();
        let logs = directory.list_charger_logs(charger).chain([directory.find_current_log(charger)]);
        let states = logs.filter_map(|log| replica.get_checked_state(log));
        states.filter(|state| state.get_length() > 0).last()?.get_declarations().faults.as_deref()
    }

    /// Lists each fault with its start time, the most severe first.
    pub fn list_faults(self, charger: ChargerId) -> impl Iterator<Item = (&'a Fault, i64)> {
        let founding_time = self.office.node.get_replica().get_directory().get_roster().start_time;
        let faults = self.find_report(charger).into_iter().flat_map(|report| &report.faults);
        faults.map(move |dated| (&dated.fault, founding_time + 60 * i64::from(dated.start_minute)))
    }

    /// A start that is far in the future comes from a wrong clock, and must not delay the alarm.
    pub(crate) fn find_alarm(self, charger: ChargerId, time: i64) -> Option<Alarm> {
        let mut lasting = self.list_faults(charger).filter(|&(fault, start_time)| match (time - start_time).abs() {
            age_s if fault.cause.is_hazard() => age_s >= HAZARD_ALARM_DELAY_S,
            age_s => fault.is_out_of_service && age_s >= OUTAGE_ALARM_DELAY_S,
        });
        let (fault, _) = lasting.next()?;
        let name = self.office.node.get_replica().get_directory().format_charger(charger);
        let mut message =
            format!("Connector {} of {name} has a lasting fault: {}", fault.connector, describe_fault(fault));
        if let count @ 1.. = lasting.count() {
            message += &format!(". The service list has {count} more there");
        }
        Some(Alarm { kind: AlarmKind::ChargerFault, subject: name, message })
    }
}
