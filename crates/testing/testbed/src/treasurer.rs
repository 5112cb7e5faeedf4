//! The treasurer in a replay: runs the office's commands at given times, and ends its holds.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_office::{
    ChargerLifecycle, ChargerOutages, FormatActivation, Installation, LogAbandoner, Office, OutageAnnouncer,
    PlanPublisher, RecordRecovery, ReleaseContents, ReleasePublisher, ValidatorSets,
};
use cowbridge_protocol::{ChargerId, ChargerInfo, SecretKey, SoftwareVersion};
use cowbridge_scenario::{DAY_S, Fault, FaultKind, Road, Scenario};
use cowbridge_slices::ValleySets;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// From the destruction of a charger to its retirement.
const RETIREMENT_GRACE_S: i64 = 7 * DAY_S;
/// From the destruction of a whole valley to its report, and between two decisions about blocked logs.
const DECISION_INTERVAL_S: i64 = DAY_S;
/// The duration of a hold that a lost record causes by returning after the treasurer has resumed.
const REPEATED_HOLD_S: i64 = DAY_S;
pub(crate) const PUBLICATION_DURATION_S: i64 = 60 * DAY_S;

/// Runs in the office's first round from `time` on in which the office is not on hold.
#[derive(Clone, Deserialize, Serialize)]
pub struct OfficeCommand {
    pub time: i64,
    pub kind: OfficeCommandKind,
}

#[derive(Clone, Deserialize, Serialize)]
pub enum OfficeCommandKind {
    PublishPlan {
        sets: ValleySets,
        is_regional: bool,
    },
    /// Closes superseded plans without waiting for every log to switch. It is repeated in each round until none is
    /// open, or until the next plan is published.
    ForceClosure,
    /// The notice stands from the command's time on, also during a hold. The charger may still be running.
    RetireCharger {
        charger: ChargerId,
        grace_s: i64,
    },
    /// Enrols a charger that is not in the scenario, so no phone ever visits it.
    EnrollCharger {
        valley: String,
    },
    /// Declares the quorum sets to be the planner's, as after `office init`, so that the office keeps them fit by
    /// itself.
    /// Otherwise they count as written by hand. It stands for the whole run.
    DeclarePlannedSets,
    /// In `sim`, makes each driver buy one top-up as a voucher. It stands for the whole run.
    SellVouchers,
    DeclareRoads(Vec<Road>),
    AssignTariffs(Vec<cowbridge_scenario::ChargerTariff>),
    /// Declares `charger` unavailable in `times`, unless those are over or it has stopped.
    DeclareOutage {
        charger: ChargerId,
        times: std::ops::Range<i64>,
    },
    /// Publishes random bytes as a release, which chargers relay and never install.
    PublishRelease {
        byte_count: u32,
    },
    /// Runs `office abandon-log --blocked`, after it has activated the format for that.
    AbandonBlockedLogs,
}

pub(crate) struct Treasurer {
    /// In ascending order of time.
    commands: Vec<OfficeCommand>,
    /// Indexes into `commands`.
    pub completed_commands: BTreeSet<usize>,
    restores: Vec<Fault>,
    /// The chargers of wholly destroyed valleys, each with the time at which it is reported.
    reports: Vec<(ChargerId, i64)>,
    repeated_hold_start_time: Option<i64>,
}

/// Lists the chargers of each valley that loses all its chargers at once, each with the time of its report.
fn list_valley_destructions(scenario: &Scenario) -> Vec<(ChargerId, i64)> {
    let destructions = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Destroy);
    let times = BTreeMap::from_iter(destructions.map(|fault| (ChargerId(fault.target), fault.time)));
    let has_lost_valley = |&(&charger, time): &(&ChargerId, &i64)| {
        let mut others = ChargerId::enumerate(&scenario.chargers)
            .filter(|&(id, other)| id != charger && other.valley == scenario.chargers[charger].valley)
            .peekable();
        others.peek().is_some() && others.all(|(id, _)| times.get(&id) == Some(time))
    };
    times.iter().filter(has_lost_valley).map(|(&charger, time)| (charger, time + DECISION_INTERVAL_S)).collect()
}

impl Treasurer {
    pub fn new(scenario: &Scenario, commands: &[OfficeCommand]) -> Self {
        let destructions = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Destroy);
        let retirements = destructions.map(|fault| OfficeCommand {
            time: fault.time,
            kind: OfficeCommandKind::RetireCharger { charger: ChargerId(fault.target), grace_s: RETIREMENT_GRACE_S },
        });
        let reports = list_valley_destructions(scenario);
        let decision_times =
            reports.iter().map(|&(_, time)| time).min().into_iter().flat_map(|first_time| {
                (first_time..=scenario.get_last_sale_time()).step_by(DECISION_INTERVAL_S as usize)
            });
        let decisions = decision_times.map(|time| OfficeCommand { time, kind: OfficeCommandKind::AbandonBlockedLogs });
        let mut commands = Vec::from_iter(commands.iter().cloned().chain(retirements).chain(decisions));
        commands.extend(crate::tariffs::list_tariff_commands(scenario));
        commands.sort_by_key(|command| command.time);
        let restores = scenario.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::RestoreOffice { .. }));
        Self {
            commands,
            completed_commands: BTreeSet::new(),
            restores: restores.cloned().collect(),
            reports,
            repeated_hold_start_time: None,
        }
    }

    /// Returns whether the office has been restored, and the treasurer has not resumed yet.
    pub fn is_restoring(&self, time: i64) -> bool {
        self.restores.iter().any(|fault| fault.is_active_at(time))
    }

    /// Ends a repeated hold that is due. Returns whether the office is on hold after that.
    pub fn review_hold(&mut self, office: &mut Office, time: i64) -> anyhow::Result<bool> {
        let is_restored = self.is_restoring(time);
        let has_resumed = !is_restored && self.restores.iter().any(|fault| fault.time <= time);
        if !has_resumed || office.find_hold(false).is_none() {
            self.repeated_hold_start_time = None;
        } else if time - *self.repeated_hold_start_time.get_or_insert(time) >= REPEATED_HOLD_S {
            self.repeated_hold_start_time = None;
            RecordRecovery::new(office).accept_records(time)?;
        }
        Ok(office.find_hold(is_restored).is_some())
    }

    /// In a replay, every charger has its key from the start.
    pub fn describe_installation(&self) -> Installation {
        let is_declaration = |command: &OfficeCommand| matches!(command.kind, OfficeCommandKind::DeclarePlannedSets);
        Installation { has_planned_sets: self.commands.iter().any(is_declaration), ..Installation::default() }
    }

    pub fn sells_vouchers(&self) -> bool {
        self.commands.iter().any(|command| matches!(command.kind, OfficeCommandKind::SellVouchers))
    }

    /// Lists the chargers with a retirement notice at `time`, each with the end of its grace period.
    pub fn list_retirement_notices(&self, time: i64) -> impl Iterator<Item = (ChargerId, i64)> {
        self.commands.iter().take_while(move |command| command.time <= time).filter_map(|command| match command.kind {
            OfficeCommandKind::RetireCharger { charger, grace_s } => Some((charger, command.time + grace_s)),
            _ => None,
        })
    }

    pub fn list_reported_chargers(&self, time: i64) -> Vec<ChargerId> {
        self.reports.iter().filter(|report| report.1 <= time).map(|report| report.0).collect()
    }

    pub fn run_due_commands(&mut self, office: &mut Office, time: i64) -> anyhow::Result<()> {
        let due_commands = &self.commands[..self.commands.partition_point(|command| command.time <= time)];
        for (index, command) in due_commands.iter().enumerate() {
            if self.completed_commands.contains(&index) {
                continue;
            }
            match &command.kind {
                OfficeCommandKind::PublishPlan { sets, is_regional } => {
                    let sets = sets.iter().map(|(valley, set)| (valley.as_str(), set.as_ref())).collect();
                    let plans = ValidatorSets::new(office).draft_plans(&sets, *is_regional)?;
                    PlanPublisher::new(office).publish_plans(plans, time)?;
                }
                OfficeCommandKind::DeclareRoads(roads) => office.declare_roads(roads, false, time)?,
                OfficeCommandKind::AssignTariffs(rows) => crate::tariffs::assign_tariffs(office, rows, time)?,
                OfficeCommandKind::ForceClosure => {
                    PlanPublisher::new(office).close_plans(true, time)?;
                    let is_plan = |later: &OfficeCommand| matches!(later.kind, OfficeCommandKind::PublishPlan { .. });
                    let has_open_plan =
                        ValidatorSets::new(office).list_validators().iter().any(|row| row.has_earlier_open_plan);
                    if has_open_plan && !due_commands[index..].iter().any(is_plan) {
                        continue;
                    }
                }
                OfficeCommandKind::AbandonBlockedLogs => {
                    let logs = LogAbandoner::new(office).list_blocked_logs(time)?;
                    if !logs.is_empty() {
                        FormatActivation::new(office).activate_format(true, time)?;
                        let draft = LogAbandoner::new(office).draft_abandonment(&logs, time)?;
                        LogAbandoner::new(office).sign_abandonment(draft, true, time)?;
                    }
                }
                OfficeCommandKind::RetireCharger { .. }
                | OfficeCommandKind::DeclarePlannedSets
                | OfficeCommandKind::SellVouchers => {}
                &OfficeCommandKind::DeclareOutage { charger, ref times } => {
                    if time < times.end && office.get_node().is_active(charger) {
                        let outages = ChargerOutages::new(office).draft_declaration(charger, times.clone(), time)?;
                        OutageAnnouncer::new(office).announce_outages(&[(charger, outages)], time)?;
                    }
                }
                &OfficeCommandKind::PublishRelease { byte_count } => {
                    let (mut bytes, version) = (vec![0; byte_count as usize], SoftwareVersion([999, 0, 0]));
                    ChaCha8Rng::seed_from_u64(index as u64).fill_bytes(&mut bytes);
                    let file = ReleaseContents { version, target: "x86_64".into(), base_hash: Some([0; _]), bytes };
                    ReleasePublisher::new(office).publish_files(&[file], time + PUBLICATION_DURATION_S, time)?;
                }
                OfficeCommandKind::EnrollCharger { valley } => {
                    let secret: [u8; 32] = office.get_node().get_identity().secret_key.derive("added charger", &index);
                    let (name, key) = (format!("added-{index}"), SecretKey::from(secret).get_public_key());
                    let info = ChargerInfo { name, key, valley: valley.clone(), position: None, daily_sessions: 0.0 };
                    // A power loss can keep the enrolment and drop the command's completion.
                    if office.get_node().get_replica().get_directory().find_charger(&info.name).is_none() {
                        ChargerLifecycle::new(office).enroll_charger(info, time)?;
                    }
                }
            }
            self.completed_commands.insert(index);
        }
        Ok(())
    }
}
