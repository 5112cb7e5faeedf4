//! The roads that may close.

use anyhow::{Context as _, ensure};
use cowbridge_office::{Office, PlannerRoster, Roads};
use cowbridge_scenario::{Charger, ROAD_COLUMNS, parse_roads};
pub use cowbridge_scenario::{Road, Season};
pub use cowbridge_slices::RoadImpact;
use cowbridge_slices::{RoadConstraint, TrafficHistory, ValleySets, assess_roads, plan_nearby};
use cowbridge_tables::Table;
use serde::{Deserialize, Serialize};

use crate::imports::InputFile;
use crate::{Command, Context};

#[derive(Debug, Deserialize, Serialize)]
pub struct RoadReport {
    pub roads: Vec<Road>,
    /// Under the plans that the office would publish for a time at which every road can close.
    pub impacts: Vec<RoadImpact>,
    /// Without that, the treasurer must publish those plans.
    pub are_plans_automatic: bool,
}

pub(crate) fn read_roads(file: &InputFile, chargers: &[Charger]) -> anyhow::Result<Vec<Road>> {
    Ok(parse_roads(&Table::decode(&file.name, &file.bytes, &ROAD_COLUMNS)?, chargers)?)
}

/// The tolerance does not depend on traffic, so this plans from the roster. It counts on every charger in good
/// standing.
pub(crate) fn preview_roads(
    roads: &[Road],
    roster: &TrafficHistory,
    valley_tolerance: usize,
    time: i64,
) -> Vec<RoadImpact> {
    let roster = TrafficHistory { roads: RoadConstraint::select_roads(roads, time..i64::MAX), ..roster.clone() };
    if roster.roads.is_empty() || roster.excluded_chargers.len() == roster.valleys.len() {
        return Vec::new();
    }
    assess_roads(&plan_nearby(&roster, valley_tolerance, &ValleySets::new()).plan, &roster)
}

/// Fails if one of `roads` lowers a tolerance, and states the risk.
pub(crate) fn require_full_tolerance<'a>(
    mut roads: impl Iterator<Item = &'a Road>,
    impacts: &[RoadImpact],
) -> anyhow::Result<()> {
    let Some((name, count)) = roads.find_map(|road| Some((&road.name, road.min_tolerance?))) else { return Ok(()) };
    let risks = impacts.iter().flat_map(|impact| &impact.reduced_tolerances).map(|risk| format!("\n{risk}"));
    anyhow::bail!(
        "road {name:?} has tolerated_liars={count}, so {} tampered chargers behind it may be enough to make conflicting \
         sales final there; pass --accept-risk to sign that, or leave the column empty to let those valleys wait{}",
        count + 1,
        String::from_iter(risks)
    )
}

fn build_roster(office: &Office) -> PlannerRoster {
    PlannerRoster::new(office.get_node().get_replica().get_directory(), office.list_active_chargers().collect())
}

fn build_report(office: &Office, roads: Vec<Road>, time: i64) -> RoadReport {
    let (policy, roster) = (office.get_validator_policy(), build_roster(office).build_traffic(&[]));
    let impacts = preview_roads(&roads, &roster, policy.valley_tolerance.into(), time);
    RoadReport { roads, impacts, are_plans_automatic: policy.is_automatic }
}

#[derive(Deserialize, Serialize)]
pub struct ListRoads;

impl Command for ListRoads {
    type Output = RoadReport;
    const SUPPORTS_DRY_RUN: bool = true;
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<RoadReport> {
        let office = &context.books.office;
        Ok(build_report(office, Roads::new(office).list_roads(), context.time))
    }
}

/// See [`Office::declare_roads`].
fn change_roads(context: &mut Context, changes: &[Road], accepts_risk: bool) -> anyhow::Result<RoadReport> {
    let may_lack_records = context.books.may_lack_records()?;
    let office = &mut context.books.office;
    let old_roads = Roads::new(office).list_roads();
    let kept = old_roads.iter().filter(|old| !changes.iter().any(|road| road.has_name(&old.name)));
    let mut roads = Vec::from_iter(kept.chain(changes).filter(|road| !road.valleys.is_empty()).cloned());
    roads.sort_by(|left, right| left.name.cmp(&right.name));
    let report = build_report(office, roads, context.time);
    if !context.is_dry_run {
        let unaccepted = report.roads.iter().filter(|road| !accepts_risk && !old_roads.contains(road));
        require_full_tolerance(unaccepted, &report.impacts)?;
        office.declare_roads(changes, may_lack_records, context.time)?;
    }
    Ok(report)
}

/// Declares the roads of a file. Each replaces the road of its name, and the others stay.
#[derive(Deserialize, Serialize)]
pub struct ImportRoads {
    pub file: InputFile,
    /// Needed for a road with a lower tolerance.
    pub accepts_risk: bool,
}

impl Command for ImportRoads {
    type Output = RoadReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<RoadReport> {
        let imported = read_roads(&self.file, build_roster(&context.books.office).list_chargers())?;
        ensure!(!imported.is_empty(), "{} names no road", self.file.name.display());
        change_roads(context, &imported, self.accepts_risk)
    }
}

#[derive(Deserialize, Serialize)]
pub struct RemoveRoad {
    pub name: String,
}

impl Command for RemoveRoad {
    type Output = RoadReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<RoadReport> {
        let road = Roads::new(&context.books.office).list_roads().into_iter().find(|road| road.has_name(&self.name));
        let road = road.with_context(|| format!("no road is named {:?}; `office roads list` lists them", self.name))?;
        change_roads(context, &[Road { valleys: [].into(), ..road }], false)
    }
}
