//! Changing the validators of each valley's logs.

use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
pub use cowbridge_office::{AutomaticPlan, ForcedStart, PlanReason, ValleyValidators};
use cowbridge_office::{LogStarter, PlanPublisher, PlannerRoster, ValidatorPlanner, ValidatorSets};
pub use cowbridge_protocol::ValidatorPolicy;
use cowbridge_protocol::ValidatorPolicyChange;
use cowbridge_scenario::{DAY_S, load_traffic};
use cowbridge_slices::{
    MAX_VALLEY_TOLERANCE, PlanSummary, QuorumPlan, TrafficHistory, ValleySets, plan_nearby, plan_regional, read_slices,
};
use serde::{Deserialize, Serialize};

use crate::planning::list_sessions;
use crate::{Command, Context};

/// The age of the first session at the start of the seventh day.
const MIN_HISTORY_AGE_S: i64 = 6 * DAY_S;

#[derive(Deserialize, Serialize)]
pub struct ListValidators;

impl Command for ListValidators {
    type Output = Vec<ValleyValidators>;
    const SUPPORTS_DRY_RUN: bool = true;
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<Vec<ValleyValidators>> {
        Ok(ValidatorSets::new(&context.books.office).list_validators())
    }
}

#[derive(Deserialize, Serialize)]
pub struct GetValidatorPolicy;

impl Command for GetValidatorPolicy {
    type Output = ValidatorPolicy;
    const SUPPORTS_DRY_RUN: bool = true;
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<ValidatorPolicy> {
        Ok(context.books.office.get_validator_policy())
    }
}

fn change_policy(context: &mut Context, change: ValidatorPolicyChange) -> anyhow::Result<()> {
    let may_lack_records = context.books.may_lack_records()?;
    Ok(ValidatorPlanner::new(&mut context.books.office).change_validator_policy(
        change,
        may_lack_records,
        context.time,
    )?)
}

/// Sets whether the office publishes plans by itself.
#[derive(Deserialize, Serialize)]
pub struct SetAutomaticPlans {
    pub is_automatic: bool,
}

impl Command for SetAutomaticPlans {
    type Output = ValidatorPolicy;

    fn run(self, context: &mut Context) -> anyhow::Result<ValidatorPolicy> {
        let change = ValidatorPolicyChange { is_automatic: Some(self.is_automatic), valley_tolerance: None };
        change_policy(context, change)?;
        Ok(context.books.office.get_validator_policy())
    }
}

/// See [`Office::force_start`](cowbridge_office::Office::force_start).
#[derive(Deserialize, Serialize)]
pub struct ForceStart;

impl Command for ForceStart {
    type Output = ForcedStart;

    fn run(self, context: &mut Context) -> anyhow::Result<ForcedStart> {
        context.books.require_all_records()?;
        let outcome = LogStarter::new(&mut context.books.office).force_start(context.time)?;
        // The chargers whose keys were issued in advance need the annulment before they first run.
        context.directory.publish_genesis(&context.directory.build_genesis(&context.books.office, None)?)?;
        Ok(outcome)
    }
}

/// Plans regional sets of the running chargers, and publishes those that are a change.
#[derive(Default, Deserialize, Serialize)]
pub struct PublishPlan {
    /// It also holds for later plans.
    pub valley_tolerance: Option<usize>,
    /// A CSV file of past plug-ins, to use instead of the sessions in the office's books.
    pub history: Option<PathBuf>,
    /// A `slices.json` or `plan.json` to publish instead of planning. This turns automatic plans off.
    pub slices: Option<PathBuf>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PublishedPlan {
    pub changed_valleys: Vec<String>,
    pub summary: PlanSummary,
}

impl PublishedPlan {
    pub fn find_warning(&self) -> Option<&'static str> {
        let byzantine_nodes = self.summary.byzantine_tolerance;
        (byzantine_nodes.splitting.min(byzantine_nodes.blocking) == 0).then_some("This plan tolerates no liar.")
    }
}

const LEDGER_BEHIND_MESSAGE: &str = "the office's ledger is behind its books, so it cannot judge a plan; wait for a phone, \
                                     sync with a charger, or pass --slices with validators whose recent signatures it has";

impl Command for PublishPlan {
    type Output = PublishedPlan;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<PublishedPlan> {
        let policy = context.books.office.get_validator_policy();
        let valley_tolerance = self.valley_tolerance.unwrap_or(policy.valley_tolerance.into());
        ensure!(
            (1..=MAX_VALLEY_TOLERANCE).contains(&valley_tolerance),
            "valley_tolerance={valley_tolerance} must be between 1 and {MAX_VALLEY_TOLERANCE}"
        );
        context.books.require_all_records()?;
        // After a restore, the office learns with the ledger which chargers run. Some entries may never return.
        let is_behind = cowbridge_treasury::SessionIndex::new(&context.books.treasury)
            .is_ahead_of(context.books.office.get_node().get_replica())?;
        ensure!(!is_behind || self.slices.is_some(), LEDGER_BEHIND_MESSAGE);
        let roster = ValidatorPlanner::new(&mut context.books.office).build_planner_roster(context.time);
        let ChosenPlan { plan, traffic, only_valleys } = self.choose_plan(context, &roster, valley_tolerance)?;
        let is_shared =
            plan.owner_valley_sets.is_empty() && plan.default_sets.iter().all(|set| *set == plan.default_sets[0]);
        ensure!(is_shared, "a published plan must give every charger the same quorum sets");
        let summary = PlanSummary::new(&plan, &traffic).context("cannot prove quorum intersection")?;
        let (mut sets, office) = (roster.extract_sets(&plan), &mut context.books.office);
        sets.retain(|valley, _| only_valleys.as_ref().is_none_or(|names| names.iter().any(|name| name == valley)));
        if self.slices.is_none() {
            ValidatorPlanner::new(office).retain_sets_despite_roads(&mut sets, &roster, context.time);
        }
        let has_running_quorums = sets.values().all(|set| set.is_satisfied_by(&|id| roster.is_candidate(id)));
        ensure!(!is_behind || has_running_quorums, LEDGER_BEHIND_MESSAGE);
        let node = office.get_node();
        if let Some(&id) = sets.values().flat_map(|set| &set.validators).find(|&&id| !node.is_charger_active(id)) {
            bail!("validator {:?} is convicted or retired", node.get_replica().get_directory().format_charger(id));
        }
        let sets = sets.iter().map(|(&valley, set)| (valley, set)).collect();
        let plans = ValidatorSets::new(office).draft_plans(&sets, !plan.valley_sets.is_empty())?;
        ValidatorPlanner::new(office).require_usable_plans(&plans)?;
        let changed_valleys = plans.iter().map(|plan| plan.valley.clone()).collect();
        if !context.is_dry_run {
            PlanPublisher::new(office).publish_plans(plans, context.time)?;
            let change = ValidatorPolicyChange {
                is_automatic: self.slices.is_some().then_some(false),
                valley_tolerance: self.valley_tolerance.map(|tolerance| tolerance as u8),
            };
            change_policy(context, change)?;
        }
        Ok(PublishedPlan { changed_valleys, summary })
    }
}

struct ChosenPlan {
    plan: QuorumPlan,
    traffic: TrafficHistory,
    /// If it is set, the other valleys keep their sets.
    only_valleys: Option<Vec<String>>,
}

impl PublishPlan {
    fn choose_plan(
        &self,
        context: &mut Context,
        roster: &PlannerRoster,
        valley_tolerance: usize,
    ) -> anyhow::Result<ChosenPlan> {
        let (visits, age_s) = match &self.history {
            Some(path) => {
                let visits = load_traffic(path, roster.list_chargers())?.visits;
                let age_s = visits.first().zip(visits.last()).map_or(0, |(first, last)| last.time - first.time);
                (visits, age_s)
            }
            None => {
                let sessions = list_sessions(&context.books.treasury, roster.get_session_times(context.time))?;
                let age_s = sessions.first().map_or(0, |first| context.time - first.time_s);
                (roster.convert_sessions(&sessions, context.time), age_s)
            }
        };
        let traffic = roster.build_traffic(&visits);
        if let Some(path) = &self.slices {
            return Ok(ChosenPlan { plan: read_slices(path, roster.list_chargers())?, traffic, only_valleys: None });
        }
        // Sets that were searched on a founding history must not give way to ones that are chosen from the roster
        // alone.
        // But no session becomes final before a first plan, and none may while a valley's set has failed.
        let office = &mut context.books.office;
        let is_first_plan = ValidatorSets::new(office).list_validators().iter().any(|row| row.is_awaiting_first_plan);
        let only_valleys = (age_s < MIN_HISTORY_AGE_S && !is_first_plan)
            .then(|| ValidatorPlanner::new(office).list_valleys_in_need(context.time));
        ensure!(
            only_valleys.as_ref().is_none_or(|valleys| !valleys.is_empty()),
            "planning needs a week of past plug-ins, and the history has only visit_count={} in less time; wait for \
             more sessions; or pass --history or --slices",
            visits.len()
        );
        ensure!(roster.has_candidates(), "the office has heard of no charger that is running and in good standing");
        let plan = match self.history {
            Some(_) => plan_regional(&traffic, valley_tolerance),
            // Tampered chargers can invent sessions.
            None => plan_nearby(&traffic, valley_tolerance, &ValleySets::new()).plan,
        };
        Ok(ChosenPlan { plan, traffic, only_valleys })
    }
}

/// Closes superseded plans without waiting for every charger to switch. Returns the valleys concerned.
#[derive(Deserialize, Serialize)]
pub struct ClosePlans;

impl Command for ClosePlans {
    type Output = Vec<String>;

    fn run(self, context: &mut Context) -> anyhow::Result<Vec<String>> {
        context.books.require_all_records()?;
        Ok(PlanPublisher::new(&mut context.books.office).close_plans(true, context.time)?)
    }
}
