//! Hours from receipt to finality, over (sampled session, surviving honest charger) pairs.

use cowbridge_ids::ChargerId;
use cowbridge_scenario::Road;
use cowbridge_slices::{
    FINALITY_EXCHANGE_COUNT, Limit, QuorumPlan, RoadSides, SCP_EXCHANGE_COUNT, Stage, compute_limit,
};
use serde::Serialize;

use super::distance::measure_by_distance;
use super::{DelaysByDistance, Distribution, compute_ratio, convert_to_hours};
use crate::run::{Run, SampledSession};

#[derive(Clone, Debug, Serialize)]
pub struct TimeToFinality {
    pub session_count: usize,
    pub measured_hours: Distribution,
    /// Finality on the same trace, quorum sets, voting rules and sessions, with unlimited bandwidth.
    pub limit_hours: Distribution,
    pub p50_ratio_to_limit: Option<f64>,
    pub p99_ratio_to_limit: Option<f64>,
    /// The floor.
    pub delivery_only_hours: Distribution,
    /// See [`Stage::Bound`].
    pub bound_hours: Distribution,
    /// Until a transfer can be spent: finality at the other chargers of the origin's valley, where most transfers go.
    pub transfer_hours: Distribution,
    pub one_exchange_hours: Distribution,
    pub two_exchange_hours: Distribution,
    pub six_exchange_hours: Distribution,
    /// Over sessions: until the first, the median and the last charger holds the session as final.
    pub to_first_charger_hours: Distribution,
    pub to_median_charger_hours: Distribution,
    pub to_last_charger_hours: Distribution,
    /// Until the entry is both final and applied to the accounts. `None` for a record without `applied.csv`.
    pub applied_hours: Option<Distribution>,
    pub by_distance: Option<DelaysByDistance>,
    pub roads: Vec<RoadDelays>,
    /// The least visited first.
    pub chargers: Vec<ChargerDelays>,
    #[serde(skip)]
    pub sessions: Vec<SessionDelays>,
}

/// Over the pairs on one side of a road. See [`RoadSides::has_pair`].
#[derive(Clone, Debug, Serialize)]
pub struct RoadDelays {
    pub road: String,
    pub larger_side_hours: Distribution,
    pub smaller_side_hours: Distribution,
}

#[derive(Clone, Debug, Serialize)]
pub struct ChargerDelays {
    pub charger_id: String,
    /// During sales.
    pub visits_per_day: f64,
    /// Over the sampled sessions: until they are final at this charger.
    pub measured_hours: Distribution,
    pub limit_hours: Distribution,
}

#[derive(Clone, Copy, Debug)]
pub struct SessionDelays {
    pub time: i64,
    pub first_hours: f64,
    pub median_hours: f64,
    pub last_hours: f64,
}

pub fn measure_finality(run: &Run, plan: &QuorumPlan) -> TimeToFinality {
    let sampled = &run.sampled_sessions;
    let contact_indexes: Vec<usize> = sampled.iter().map(|session| session.contact_index).collect();
    let limit = compute_limit(run.scenario, plan, run.record.voting_rules, &contact_indexes, SCP_EXCHANGE_COUNT);
    let collect_bound_at = |stage, observers: &[ChargerId]| -> Distribution {
        let pairs = contact_indexes.iter().flat_map(|&index| observers.iter().map(move |&observer| (index, observer)));
        pairs.map(|(index, observer)| get_limit_hours(&limit, stage, index, observer)).collect()
    };
    let collect_bound = |stage| collect_bound_at(stage, &run.survivors);
    let describe_charger = |(index, &charger): (usize, &ChargerId)| ChargerDelays {
        charger_id: run.get_charger_id(charger).to_owned(),
        visits_per_day: run.compute_visits_per_day(charger),
        measured_hours: sampled
            .iter()
            .map(|session| compute_delay_hours(session, session.final_times[index]))
            .collect(),
        limit_hours: collect_bound_at(Stage::Finality, &[charger]),
    };
    let mut chargers = Vec::from_iter(run.survivors.iter().enumerate().map(describe_charger));
    chargers.sort_by(|a, b| a.visits_per_day.total_cmp(&b.visits_per_day));
    let applied_hours =
        sampled.iter().flat_map(|session| session.applied_times.iter().map(|&time| compute_delay_hours(session, time)));
    let measured_hours: Distribution = sampled.iter().flat_map(iterate_delay_hours).collect();
    let list_transfer_hours = |session| {
        let pairs = iterate_delay_hours(session).zip(&run.survivors);
        pairs.filter(|pair| run.scenario.are_neighbors(session.plug_in.charger, *pair.1)).map(|pair| pair.0)
    };
    let limit_hours = collect_bound(Stage::Finality);
    let sessions: Vec<SessionDelays> = sampled.iter().map(summarize_session).collect();
    TimeToFinality {
        session_count: sampled.len(),
        p50_ratio_to_limit: compute_ratio(measured_hours.p50, limit_hours.p50),
        p99_ratio_to_limit: compute_ratio(measured_hours.p99, limit_hours.p99),
        measured_hours,
        limit_hours,
        delivery_only_hours: collect_bound(Stage::Exchanges(0)),
        bound_hours: collect_bound(Stage::Bound),
        transfer_hours: sampled.iter().flat_map(list_transfer_hours).collect(),
        one_exchange_hours: collect_bound(Stage::Exchanges(1)),
        two_exchange_hours: collect_bound(Stage::Exchanges(FINALITY_EXCHANGE_COUNT)),
        six_exchange_hours: collect_bound(Stage::Exchanges(SCP_EXCHANGE_COUNT)),
        to_first_charger_hours: sessions.iter().map(|session| session.first_hours).collect(),
        to_median_charger_hours: sessions.iter().map(|session| session.median_hours).collect(),
        to_last_charger_hours: sessions.iter().map(|session| session.last_hours).collect(),
        applied_hours: (!run.record.applied.is_empty()).then(|| applied_hours.collect()),
        by_distance: measure_by_distance(run, &limit),
        roads: run.scenario.roads.iter().map(|road| measure_road(run, road)).collect(),
        chargers,
        sessions,
    }
}

pub(super) fn get_limit_hours(limit: &Limit, stage: Stage, contact_index: usize, observer: ChargerId) -> f64 {
    limit.get_delay_s(stage, contact_index, observer).map_or(f64::INFINITY, |delay_s| convert_to_hours(delay_s.into()))
}

fn measure_road(run: &Run, road: &Road) -> RoadDelays {
    let sides = &RoadSides::new(run.scenario, road);
    let [larger_side_hours, smaller_side_hours] = [true, false].map(|is_larger| {
        let hours = run.sampled_sessions.iter().flat_map(|session| {
            let pairs = iterate_delay_hours(session).zip(&run.survivors);
            pairs.filter(move |pair| sides.has_pair(is_larger, session.contact_index, *pair.1)).map(|pair| pair.0)
        });
        hours.collect()
    });
    RoadDelays { road: road.name.clone(), larger_side_hours, smaller_side_hours }
}

fn iterate_delay_hours<'a>(session: &'a SampledSession) -> impl Iterator<Item = f64> + 'a {
    session.final_times.iter().map(|&time| compute_delay_hours(session, time))
}

pub(super) fn compute_delay_hours(session: &SampledSession, time: Option<i64>) -> f64 {
    time.map_or(f64::INFINITY, |time| convert_to_hours(time - session.plug_in.time))
}

fn summarize_session(session: &SampledSession) -> SessionDelays {
    let delays: Distribution = iterate_delay_hours(session).collect();
    let time = session.plug_in.time;
    SessionDelays { time, first_hours: delays.percentiles[0], median_hours: delays.p50, last_hours: delays.max }
}
