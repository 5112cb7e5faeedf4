//! The planner's view of the roster and of the office's sessions. It numbers chargers and drivers without gaps.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use crate::Timeouts;
use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_protocol::{ChargerId, ChargerInfo, Directory};
use cowbridge_scenario::{Charger, DAY_S, Visit};
use cowbridge_slices::{MAX_PERIOD_DAYS, PlugIn, QuorumPlan, RoadConstraint, TrafficHistory, compute_flat_tolerance};

/// The planner needs this much.
const MIN_HISTORY_S: i64 = 7 * DAY_S;
/// Further sessions of one driver on one day are ignored, so an accomplice of tampered chargers counts as one busy car.
const MAX_DAILY_SESSION_COUNT: u32 = 8;

pub struct PlannerRoster {
    /// In ascending order. The planner's index of a charger is its index here.
    ids: Vec<ChargerId>,
    chargers: Vec<Charger>,
    candidates: BTreeSet<ChargerId>,
    pub roads: Vec<RoadConstraint>,
    pub(super) online_interval_s: Option<i64>,
    pub(super) timeouts: Timeouts,
    /// By successor log.
    voters: BTreeMap<ChargerId, ChargerId>,
}

impl PlannerRoster {
    pub fn new(directory: &Directory, candidates: BTreeSet<ChargerId>) -> Self {
        let describe_charger = |(id, info): (ChargerId, &ChargerInfo)| {
            let (latitude, longitude) = info.position.map(|(north, east)| (north.into(), east.into())).unzip();
            (
                id,
                Charger {
                    id: directory.format_charger(directory.find_current_log(id)),
                    valley: info.valley.clone(),
                    latitude,
                    longitude,
                },
            )
        };
        let (logs, voters): (Vec<_>, Vec<_>) =
            directory.list_chargers().partition(|it| directory.is_successor_log(it.0));
        let (ids, chargers) = voters.into_iter().map(describe_charger).unzip();
        let voters = logs.into_iter().map(|(log, _)| (log, directory.get_voter(log))).collect();
        Self { ids, chargers, candidates, voters, roads: Vec::new(), online_interval_s: None, timeouts: Timeouts::MIN }
    }

    pub fn list_chargers(&self) -> &[Charger] {
        &self.chargers
    }

    pub fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    pub(super) fn remove_candidates(&mut self, chargers: &BTreeSet<ChargerId>) {
        self.candidates.retain(|id| !chargers.contains(id));
    }

    pub fn is_candidate(&self, charger: ChargerId) -> bool {
        self.candidates.contains(&charger)
    }

    /// Returns the times of the sessions that [`Self::convert_sessions`] needs.
    pub fn get_session_times(&self, time: i64) -> Range<i64> {
        Self::compute_session_times(self.timeouts, time)
    }

    /// Of the sessions within the last timeout, only those near the office are final at it.
    pub(super) fn compute_session_times(timeouts: Timeouts, time: i64) -> Range<i64> {
        time - timeouts.signature_s - timeouts.get_plan_life_s().min(MAX_PERIOD_DAYS * DAY_S)..time
    }

    /// `sessions` are final, sorted by time, and name chargers and drivers as the ledger does.
    pub fn convert_sessions(&self, sessions: &[PlugIn], time: i64) -> Vec<Visit> {
        let mut drivers = HashMap::new();
        let convert_session = |session: &PlugIn| {
            let (next_index, day) = (drivers.len() as u32, session.time_s.div_euclid(DAY_S));
            let (driver, last_day, count) = drivers.entry(session.driver).or_insert((next_index, day, 0));
            *count = if std::mem::replace(last_day, day) == day { *count + 1 } else { 1 };
            let charger = self.find_index(session.charger).filter(|_| *count <= MAX_DAILY_SESSION_COUNT)?;
            Some(Visit { time: session.time_s, driver: *driver, charger, delivered_wh: 0 })
        };
        let mut visits = Vec::from_iter(sessions.iter().filter_map(convert_session));
        // A few sessions with early dates must not stretch the period.
        visits.drain(..visits.len() / 100);
        let end_time =
            visits.first().map_or(time, |first| first.time + MIN_HISTORY_S).max(time - self.timeouts.signature_s);
        visits.retain(|visit| visit.time < end_time);
        visits
    }

    pub fn build_traffic(&self, visits: &[Visit]) -> TrafficHistory {
        let excluded = (0..).zip(&self.ids).filter(|(_, id)| !self.candidates.contains(id));
        TrafficHistory {
            excluded_chargers: excluded.map(|(index, _)| ChargerId(index)).collect(),
            online_interval_s: self.online_interval_s,
            roads: self.roads.clone(),
            ..TrafficHistory::new(&self.chargers, visits)
        }
    }

    /// Returns the set that `plan` gives each valley, with the chargers' own indexes.
    pub fn extract_sets(&self, plan: &QuorumPlan) -> BTreeMap<&str, QuorumSet> {
        let extract_set = |valley| {
            let set = plan.valley_sets.get(valley).map_or(&plan.default_sets[0], AsRef::as_ref);
            (valley, map_validators(set, &|index| self.ids.get(index.to_index()).copied()))
        };
        BTreeSet::from_iter(self.chargers.iter().map(|charger| &*charger.valley)).into_iter().map(extract_set).collect()
    }

    /// Returns `set` with the planner's indexes.
    pub(super) fn index_set(&self, set: &QuorumSet) -> QuorumSet {
        map_validators(set, &|id| self.find_index(id))
    }

    pub(super) fn has_member_in(&self, set: &QuorumSet, valley: &str) -> bool {
        self.index_set(set).collect_nodes().into_iter().any(|index| self.chargers[index].valley == valley)
    }

    /// Returns the Byzantine nodes and the whole valleys that `set` tolerates, the latter up to `valley_tolerance`, and
    /// whether it tolerates a crash.
    pub(super) fn compute_tolerance(&self, set: &QuorumSet, valley_tolerance: usize) -> (usize, usize, bool) {
        let get_valley = |id| self.find_index(id).map(|index| &self.chargers[index].valley);
        let (byzantine_count, valley_count) = compute_flat_tolerance(set, get_valley);
        (byzantine_count, valley_count.min(valley_tolerance), set.count_blocking_nodes(&|_| false) > 1)
    }

    fn find_index(&self, id: ChargerId) -> Option<NodeIndex> {
        self.ids.binary_search(self.voters.get(&id).unwrap_or(&id)).ok().map(ChargerId::from_index)
    }
}

fn map_validators(set: &QuorumSet, convert: &impl Fn(NodeIndex) -> Option<NodeIndex>) -> QuorumSet {
    QuorumSet {
        threshold: set.threshold,
        validators: set.validators.iter().filter_map(|&validator| convert(validator)).collect(),
        inner_sets: set.inner_sets.iter().map(|inner| map_validators(inner, convert)).collect(),
    }
}
