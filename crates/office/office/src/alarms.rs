//! The conditions that need a person, as far as the office's ledger shows them. `docs/monitoring.md` lists them.

use cowbridge_node::{FinalityStatus, MAX_SIGNATURE_GAP_S};
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::DAY_S;
use serde::{Deserialize, Serialize};

use crate::{Fleet, Office, Partitions, PendingLogs, ValidatorSets, ValleyValidators};

/// Entries normally become final within three days of their arrival at the office.
const MAX_PENDING_AGE_S: i64 = 5 * DAY_S;

/// Most urgent first.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize, strum::Display, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum AlarmKind {
    NoUpdates,
    FinalityStalled,
    ValidatorsWeakened,
    ValidatorsOverdue,
    ToleranceReduced,
    OfficeHeld,
    RestoreUnfinished,
    GrantsOwed,
    DutyFailed,
    PaidTwice,
    LateSales,
    DoubtfulHandover,
    MisdatedSales,
    RetirementDelayed,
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
                | Self::GrantsOwed
                | Self::DutyFailed
                | Self::PaidTwice
                | Self::LateSales
                | Self::DoubtfulHandover
                | Self::MisdatedSales
                | Self::RetirementDelayed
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
}

impl OldestEntry {
    pub fn is_stalled(&self) -> bool {
        self.age_s > MAX_PENDING_AGE_S
    }

    /// Names what the entry waits for.
    pub fn format_cause(&self) -> String {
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
        message: format!("The credit at {charger} cannot be replaced while so few validators of its log are running"),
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

#[derive(Clone, Copy)]
pub struct AlarmMonitor<'a> {
    office: &'a Office,
}

impl<'a> AlarmMonitor<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    pub fn list_finality(self, time: i64) -> Vec<ValleyFinality> {
        let get_name = |charger| self.office.node.get_replica().get_directory().format_charger(charger);
        let describe_valley = |status: FinalityStatus| ValleyFinality {
            valley: status.valley,
            pending_entry_count: status.pending_entry_count,
            oldest_entry: status.oldest_entry.map(|entry| OldestEntry {
                charger: get_name(entry.log),
                sequence: entry.sequence,
                age_s: (time - entry.arrival_time).max(0),
                awaited_validators: entry.awaited_validators.into_iter().map(get_name).collect(),
                is_awaiting_first_plan: PendingLogs::new(self.office).is_pending(entry.log),
            }),
        };
        self.office.node.list_finality_statuses().map(describe_valley).collect()
    }

    pub fn list_alarms(self, time: i64) -> Vec<Alarm> {
        let mut alarms = Vec::from_iter(self.find_isolation_alarm(time));
        alarms.extend(self.list_finality(time).into_iter().filter_map(ValleyFinality::find_alarm));
        let rows = ValidatorSets::new(self.office).list_validators();
        alarms.extend(self.find_cut_off_alarm(&rows));
        alarms.extend(self.list_overdue_alarms());
        for row in rows {
            alarms.extend(find_weakening_alarm(&row));
            alarms.extend(list_replacement_alarms(&row));
            alarms.extend(find_tolerance_alarm(&row, PendingLogs::new(self.office).has_started_log(&row.valley)));
        }
        alarms
            .extend(self.office.list_chargers_in_good_standing().flat_map(|charger| self.list_charger_alarms(charger)));
        alarms
    }

    /// Warns of sets that would be weakened if their overdue validators became silent, which takes a week from the first
    /// vote that they owe. If most of a set is overdue, the likelier cause is an idle region or a restore of the office.
    fn list_overdue_alarms(self) -> impl Iterator<Item = Alarm> {
        let (sets, directory) = (ValidatorSets::new(self.office), self.office.node.get_replica().get_directory());
        sets.list_installed_valleys().into_iter().filter_map(move |status| {
            let (members, absent) = (status.quorum_set.collect_nodes(), &status.absent_validators);
            let overdue = &members & &(&absent.unconfirmed | &absent.silent);
            let is_threatened = 2 * overdue.len() <= members.len()
                && sets.is_weakened(&status, &|id| overdue.contains(&id))
                && !sets.is_weakened(&status, &|id| absent.silent.contains(&id));
            is_threatened.then(|| {
                let names = Vec::from_iter(overdue.iter().map(|&id| directory.format_charger(id))).join(", ");
                let message = format!(
                    "{} of the {} validators of {} owe votes, and have not been heard for over {} days: {names}",
                    overdue.len(),
                    members.len(),
                    status.valley,
                    MAX_SIGNATURE_GAP_S / DAY_S
                );
                Alarm { kind: AlarmKind::ValidatorsOverdue, subject: status.valley, message }
            })
        })
    }

    fn find_cut_off_alarm(self, rows: &[ValleyValidators]) -> Option<Alarm> {
        rows.iter().find(|row| !row.cut_off.is_empty())?;
        let valley = Partitions::new(self.office).find_only_heard_valley()?;
        let message =
            format!("The office gets updates only from {valley}, which may be cut off from the other valleys");
        Some(Alarm { kind: AlarmKind::NoUpdates, subject: valley.into(), message })
    }

    /// Without contacts, entries can wait at the chargers while none waits at the office.
    fn find_isolation_alarm(self, time: i64) -> Option<Alarm> {
        let idle_s = time - self.office.node.get_last_contact_time().or_else(|| self.find_first_issue_time())?;
        let message = format!("No phone has exchanged updates with the office for {} days", idle_s / DAY_S);
        (idle_s > MAX_PENDING_AGE_S).then(|| Alarm { kind: AlarmKind::NoUpdates, subject: "office".into(), message })
    }

    /// Returns `None` if no charger's key has left the office. An issue without a record counts from the founding.
    fn find_first_issue_time(self) -> Option<i64> {
        let start_time = self.office.node.get_replica().get_directory().get_roster().start_time;
        let issued = self
            .office
            .list_chargers_in_good_standing()
            .filter(|&charger| !PendingLogs::new(self.office).is_unissued(charger));
        issued
            .map(|charger| {
                self.office.registry.key_issue_times.get(&charger).map_or(start_time, |&it| it.max(start_time))
            })
            .min()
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
