//! The conditions that need a person, as far as the office's ledger shows them. `docs/reference/monitoring.md` lists
//! them.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, Directory};
use cowbridge_scenario::DAY_S;
use serde::{Deserialize, Serialize};

use crate::{
    BlockCause, BlockedLog, BlockedLogs, ConnectorFaults, FinalityStatus, Fleet, Office, PendingEntry, PendingLogs,
    Roads, ValidatorSets, ValidatorStatuses, ValleyValidators,
};

/// Most urgent first.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize, strum::Display, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum AlarmKind {
    NoUpdates,
    LogBlocked,
    FinalityStalled,
    RoadClosed,
    ValidatorsWeakened,
    ValidatorsOverdue,
    ToleranceReduced,
    OfficeHeld,
    RestoreUnfinished,
    BackupTooOld,
    GrantsOwed,
    DutyFailed,
    PaidTwice,
    LateSales,
    DoubtfulHandover,
    DoubtfulHostRate,
    MisdatedSales,
    RetirementDelayed,
    ChargerFault,
    ChargerDiskLow,
    ChargerBacklog,
    NoMirror,
    PassphraseUnseen,
}

impl AlarmKind {
    pub fn concerns_finality(self) -> bool {
        !matches!(
            self,
            Self::OfficeHeld
                | Self::RestoreUnfinished
                | Self::BackupTooOld
                | Self::GrantsOwed
                | Self::DutyFailed
                | Self::PaidTwice
                | Self::LateSales
                | Self::DoubtfulHandover
                | Self::DoubtfulHostRate
                | Self::MisdatedSales
                | Self::RetirementDelayed
                | Self::ChargerFault
                | Self::ChargerDiskLow
                | Self::ChargerBacklog
                | Self::NoMirror
                | Self::PassphraseUnseen
        )
    }
}

/// `kind` and `subject` identify an alarm for as long as it lasts.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Alarm {
    pub kind: AlarmKind,
    /// The name of a valley, a charger or a duty; or `office`.
    pub subject: String,
    pub message: String,
}

/// A valley's entries that the office holds and that are not final there.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ValleyFinality {
    pub valley: String,
    pub pending_entry_count: u64,
    pub oldest_entry: Option<OldestEntry>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct OldestEntry {
    pub charger: String,
    pub sequence: u32,
    /// Since its arrival at the office.
    pub age_s: i64,
    pub awaited_validators: Vec<String>,
    #[serde(default)]
    pub is_awaiting_first_plan: bool,
    /// Whether `age_s` exceeds the time within which entries normally become final.
    #[serde(default)]
    pub is_overdue: bool,
    /// A declared road that is closed between the office and the entry's charger or its awaited validators.
    #[serde(default)]
    pub closed_road: Option<String>,
}

impl OldestEntry {
    pub fn is_stalled(&self) -> bool {
        self.is_overdue && self.closed_road.is_none()
    }

    /// Names what the entry waits for.
    pub fn format_cause(&self) -> String {
        if let Some(road) = &self.closed_road {
            return format!("the opening of {road}");
        }
        match self.awaited_validators.as_slice() {
            _ if self.is_awaiting_first_plan => "a first plan of its log".into(),
            [] => "entries or records that the office lacks".into(),
            names => names.join(", "),
        }
    }
}

impl ValleyFinality {
    fn find_alarm(self) -> Option<Alarm> {
        let entry = self.oldest_entry.filter(OldestEntry::is_stalled)?;
        let message = format!(
            "Finality has stalled in {}: entry {} of {} has waited {} days for {}",
            self.valley,
            entry.sequence,
            entry.charger,
            entry.age_s / DAY_S,
            entry.format_cause()
        );
        Some(Alarm { kind: AlarmKind::FinalityStalled, subject: self.valley, message })
    }
}

fn find_weakening_alarm(row: &ValleyValidators) -> Option<Alarm> {
    let groups = [
        ("convicted", &row.convicted),
        ("retired", &row.retired),
        ("retiring", &row.retiring),
        ("not installed", &row.unissued),
        ("outdated release", &row.outdated),
        ("silent", &row.silent),
    ];
    let failures = groups.iter().flat_map(|(cause, names)| names.iter().map(move |name| format!("{name} ({cause})")));
    let message = format!("Too many validators of {} have failed: {}", row.valley, Vec::from_iter(failures).join(", "));
    (row.needs_new_plan && !row.is_awaiting_first_plan).then(|| Alarm {
        kind: AlarmKind::ValidatorsWeakened,
        subject: row.valley.clone(),
        message,
    })
}

fn list_replacement_alarms(row: &ValleyValidators) -> impl Iterator<Item = Alarm> {
    row.unreplaceable.iter().map(|charger| Alarm {
        kind: AlarmKind::ValidatorsWeakened,
        subject: charger.clone(),
        message: format!("The credit at {charger} cannot be replaced while so few validators of its log are running. If they are gone for good, run `office abandon-log {charger}`"),
    })
}

/// The office gives no first plan by itself to a valley that `has_started_log`.
fn find_tolerance_alarm(row: &ValleyValidators, has_started_log: bool) -> Option<Alarm> {
    let message = match row.byzantine_tolerance {
        _ if !row.unstarted.is_empty() => format!(
            "The sales at {} wait for a first plan that the office may have signed before its restore. If phones bring \
             none, run `office validators start`",
            row.unstarted.join(", ")
        ),
        _ if row.is_awaiting_first_plan && has_started_log => format!(
            "The founding validators of {} are not installed. If they have never run, run `office validators start`",
            row.valley
        ),
        _ if row.is_awaiting_first_plan => {
            format!("The founding validators of {} are not installed, and its sales wait for a first plan", row.valley)
        }
        _ if !row.has_reduced_tolerance => return None,
        0 => format!("The validators of {} tolerate no liar", row.valley),
        count => format!("The validators of {} tolerate fewer liars than planned: {count}", row.valley),
    };
    Some(Alarm { kind: AlarmKind::ToleranceReduced, subject: row.valley.clone(), message })
}

fn find_cut_off_alarm(rows: &[ValleyValidators], statuses: &ValidatorStatuses) -> Option<Alarm> {
    rows.iter().find(|row| !row.cut_off.is_empty() && statuses.closed_roads.is_empty())?;
    let valley = statuses.only_heard_valley?;
    let message = format!("The office gets updates only from {valley}, which may be cut off from the other valleys");
    Some(Alarm { kind: AlarmKind::NoUpdates, subject: valley.into(), message })
}

#[derive(Clone, Copy)]
pub struct AlarmMonitor<'a> {
    office: &'a Office,
}

/// A validator votes under the index of its first log, which has another name once it is abandoned.
fn format_current_name(directory: &Directory, id: ChargerId) -> String {
    directory.format_charger(directory.find_current_log(id))
}

impl<'a> AlarmMonitor<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    pub fn list_finality(self, time: i64) -> Vec<ValleyFinality> {
        let directory = self.office.node.get_replica().get_directory();
        let (node, statuses) = (&self.office.node, ValidatorStatuses::new(self.office, []));
        let find_closed_road = |entry: &PendingEntry| {
            let plan = node.find_succession(entry.log)?.find_plan(node.get_replica().get_final_plan(entry.log))?;
            let road = statuses.closed_roads.iter().find(|(_, valleys)| {
                let is_behind = |id| directory.get_charger(id).is_some_and(|info| valleys.contains(&*info.valley));
                is_behind(entry.log) || !plan.federation.get_own_set().is_satisfied_by(&|id| !is_behind(id))
            });
            road.map(|(name, _)| name.clone())
        };
        let describe_valley = |status: FinalityStatus| ValleyFinality {
            valley: status.valley,
            pending_entry_count: status.pending_entry_count,
            oldest_entry: status.oldest_entry.map(|entry| OldestEntry {
                closed_road: find_closed_road(&entry),
                charger: directory.format_charger(entry.log),
                sequence: entry.sequence,
                age_s: (time - entry.arrival_time).max(0),
                is_overdue: time - entry.arrival_time > self.office.monitor.get_typical_timeouts().get_finality_s(),
                awaited_validators: entry
                    .awaited_validators
                    .into_iter()
                    .map(|id| format_current_name(directory, id))
                    .collect(),
                is_awaiting_first_plan: PendingLogs::new(self.office).is_pending(entry.log),
            }),
        };
        self.office.list_finality_statuses().map(describe_valley).collect()
    }

    pub fn list_alarms(self, time: i64) -> Vec<Alarm> {
        let mut alarms = Vec::from_iter(self.find_isolation_alarm(time));
        alarms.extend(self.list_blocked_log_alarms(time));
        alarms.extend(self.list_finality(time).into_iter().filter_map(ValleyFinality::find_alarm));
        let (rows, statuses) =
            (ValidatorSets::new(self.office).list_validators(), ValidatorStatuses::new(self.office, []));
        alarms.extend(find_cut_off_alarm(&rows, &statuses));
        alarms.extend(self.list_road_alarms(&statuses));
        alarms.extend(self.list_overdue_alarms(&statuses));
        alarms.extend(self.office.find_watermark_alarm());
        for row in rows {
            alarms.extend(find_weakening_alarm(&row));
            alarms.extend(list_replacement_alarms(&row));
            alarms.extend(find_tolerance_alarm(&row, PendingLogs::new(self.office).has_started_log(&row.valley)));
        }
        for charger in self.office.list_active_chargers() {
            alarms.extend(ConnectorFaults::new(self.office).find_alarm(charger, time));
            alarms.extend(self.list_charger_alarms(charger));
        }
        alarms
    }

    /// Returns one alarm for each valley with blocked logs.
    fn list_blocked_log_alarms(self, time: i64) -> impl Iterator<Item = Alarm> {
        let directory = self.office.node.get_replica().get_directory();
        let mut valleys = BTreeMap::<&str, BTreeMap<BlockCause, Vec<ChargerId>>>::new();
        for BlockedLog { log, cause } in BlockedLogs::new(self.office).list_blocked_logs(time) {
            let valley = directory.get_charger(log).map_or("", |info| &info.valley);
            valleys.entry(valley).or_default().entry(cause).or_default().push(log);
        }
        let format_names =
            |ids: &[ChargerId]| Vec::from_iter(ids.iter().map(|&id| format_current_name(directory, id))).join(", ");
        let describe_logs = move |(cause, logs): (BlockCause, Vec<ChargerId>)| {
            let advice = match cause {
                BlockCause::LostValidators(ids) => format!("their validators {} are lost. Run", format_names(&ids)),
                BlockCause::RefusedPlan(ids) => format!(
                    "the owners of {} refuse their plan. Ask them to change follow_plans or min_plan_tolerance, or else run",
                    format_names(&ids)
                ),
                BlockCause::AbsentValidators(ids) => format!(
                    "their validators {} do not vote. Repair, install or upgrade those. If they are gone for good, run",
                    format_names(&ids)
                ),
                BlockCause::Unknown => "their validators run, and do not accept them. Take a phone from the office to those chargers and their validators. If that does not help, run".into(),
            };
            format!("The sales at {} do not become final: {advice} `office abandon-log --blocked`", format_names(&logs))
        };
        valleys.into_iter().map(move |(valley, causes)| Alarm {
            kind: AlarmKind::LogBlocked,
            subject: valley.into(),
            message: Vec::from_iter(causes.into_iter().map(describe_logs)).join(". "),
        })
    }

    /// A closure within its declared dates needs nobody.
    fn list_road_alarms(self, statuses: &ValidatorStatuses) -> Vec<Alarm> {
        let undated = Roads::new(self.office).list_roads().into_iter().filter(|road| road.season.is_none());
        let closed = undated.filter_map(|road| statuses.closed_roads.iter().find(|(name, _)| *name == road.name));
        let describe_closure = |(name, valleys): &(String, std::collections::BTreeSet<&str>)| {
            let valleys = Vec::from_iter(valleys.iter().copied()).join(", ");
            let message = format!(
                "{name} seems to be closed: the office no longer hears {valleys}. Sales go on. Carry a phone across if you can"
            );
            Alarm { kind: AlarmKind::RoadClosed, subject: name.clone(), message }
        };
        closed.map(describe_closure).collect()
    }

    /// Warns of sets that would be weakened if their overdue validators became silent. If most of a set is overdue, the
    /// likelier cause is an idle region or a restore of the office.
    fn list_overdue_alarms(self, statuses: &ValidatorStatuses) -> impl Iterator<Item = Alarm> {
        let (sets, directory) = (ValidatorSets::new(self.office), self.office.node.get_replica().get_directory());
        sets.list_installed_valleys().into_iter().filter_map(move |status| {
            let (members, absent) = (status.quorum_set.collect_nodes(), &status.absent_validators);
            let mut overdue = &members & &(&absent.unconfirmed | &absent.silent);
            overdue.retain(|&id| !statuses.get_status(id).is_behind_closed_road);
            let is_threatened = 2 * overdue.len() <= members.len()
                && sets.is_weakened(&status, &|id| overdue.contains(&id))
                && !sets.is_weakened(&status, &|id| absent.silent.contains(&id));
            is_threatened.then(|| {
                let names = Vec::from_iter(overdue.iter().map(|&id| format_current_name(directory, id))).join(", ");
                let message = format!(
                    "{} of the {} validators of {} owe votes, and have not been heard for over {} days: {names}",
                    overdue.len(),
                    members.len(),
                    status.valley,
                    self.office.monitor.get_typical_timeouts().signature_s / DAY_S
                );
                Alarm { kind: AlarmKind::ValidatorsOverdue, subject: status.valley.clone(), message }
            })
        })
    }

    /// Without contacts, entries can wait at the chargers while none waits at the office.
    fn find_isolation_alarm(self, time: i64) -> Option<Alarm> {
        let idle_s = time - self.office.monitor.get_last_contact_time().or_else(|| self.find_first_issue_time())?;
        let message = format!("No phone has exchanged updates with the office for {} days", idle_s / DAY_S);
        (idle_s > self.office.monitor.get_typical_timeouts().get_finality_s()).then(|| Alarm {
            kind: AlarmKind::NoUpdates,
            subject: "office".into(),
            message,
        })
    }

    /// Returns `None` if no charger's key has left the office.
    fn find_first_issue_time(self) -> Option<i64> {
        let fleet = Fleet::new(self.office);
        self.office.list_active_chargers().filter_map(|charger| fleet.find_issue_time(charger)).min()
    }

    fn list_charger_alarms(self, charger: ChargerId) -> Vec<Alarm> {
        let Some((report, _)) = Fleet::new(self.office).find_charger_report(charger) else { return Vec::new() };
        let (resources, name) =
            (report.resources, self.office.node.get_replica().get_directory().format_charger(charger));
        let mut messages = Vec::new();
        if let Some(free_mib) = resources.free_disk_mib.filter(|_| resources.is_disk_low()) {
            messages.push((AlarmKind::ChargerDiskLow, format!("{name} has only {free_mib} MiB of disk space left")));
        }
        if let count @ 1.. = resources.backlog_entry_count {
            messages.push((AlarmKind::ChargerBacklog, format!("{name} has lacked {count} entries for over a day")));
        }
        messages.into_iter().map(|(kind, message)| Alarm { kind, subject: name.clone(), message }).collect()
    }
}
