//! The limit: time to finality with unlimited bandwidth.

mod exchange;
pub(crate) mod flood;
mod scenario;

use std::collections::BTreeMap;

use cowbridge_fba::NodeIndex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{PlugIn, QuorumPlan, TrafficHistory, VotingRules};
use exchange::{Exchanges, Network, Phase};
use flood::Trace;
pub use scenario::compute_limit;

/// Exchanges of federated voting.
pub const FINALITY_EXCHANGE_COUNT: usize = 2;
/// Exchanges in one slot of the Stellar Consensus Protocol.
pub const SCP_EXCHANGE_COUNT: usize = 6;

const INFINITE_DELAY: u32 = u32::MAX;
/// Sessions that [`Limit::from_history`] samples.
const HISTORY_SESSION_COUNT: usize = 256;

/// What a charger has completed for an entry.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Stage {
    /// This many quorum exchanges. 0 is delivery only.
    Exchanges(usize),
    /// It has heard from `2f + 1` validators, where its set tolerates `f`. No protocol of that tolerance finalizes
    /// sooner with these validators.
    Bound,
    /// Finality by the voting rules: a fast quorum or the slow path, whichever is earlier.
    Finality,
}

/// The earliest time at which each charger can complete each exchange for each sampled session.
#[derive(Clone, Debug)]
pub struct Limit {
    /// The contact index of each session that took place, in ascending order.
    sessions: Vec<usize>,
    observers: Vec<NodeIndex>,
    /// Indexed like `sessions`. Holds delays in seconds instead of steps, and `INFINITE_DELAY` if the trace ends first.
    delays_s: Vec<Exchanges>,
}

/// Nearest-rank percentiles over (session, observer) pairs. A percentile is `None` if it is infinite or has no pairs.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct LimitSummary {
    /// The most exchanges that a pair takes, without that of the echoes.
    pub exchange_count: usize,
    pub p50_hours: Option<f64>,
    pub p99_hours: Option<f64>,
    pub pair_count: usize,
    pub never_count: usize,
}

impl LimitSummary {
    /// Returns p50 and p99 as text.
    pub fn format_hours(&self) -> [String; 2] {
        [self.p50_hours, self.p99_hours].map(|hours| hours.map_or("never".into(), |hours| format!("{hours:.1}")))
    }
}

impl Limit {
    /// Computes exchanges 0 (delivery only) to `exchange_count` for the sessions at `traffic.visits[sessions[..]]`.
    ///
    /// `traffic` holds only contacts that carry updates. `sessions` is in ascending order. `plan` is validated.
    /// Summaries cover `observers`. `rules` affect only [`Stage::Finality`].
    pub fn from_visits(
        traffic: &TrafficHistory,
        plan: &QuorumPlan,
        rules: VotingRules,
        sessions: Vec<usize>,
        observers: Vec<NodeIndex>,
        exchange_count: usize,
    ) -> Self {
        let visits = &traffic.visits;
        // The office may follow the chargers, as a node that only relays.
        let trace = Trace::new(visits, plan.count_chargers() + 1);
        let get_valley = |&step: &usize| &*traffic.valley_names[traffic.valleys[visits[step].charger] as usize];
        let systems = plan.list_systems(sessions.iter().map(get_valley)).into_par_iter();
        let networks: BTreeMap<Option<&str>, Network> =
            systems.map(|valley| (valley, Network::new(&trace, &plan.list_sets(valley), rules))).collect();
        let run_session = |step: &usize| {
            let (start, network) =
                (&visits[*step], networks.get(&Some(get_valley(step))).unwrap_or_else(|| &networks[&None]));
            let Exchanges { phases, bound, finality } =
                network.run_exchanges(start.charger, *step as u32, exchange_count);
            let compute_delay = |end: &PlugIn| u32::try_from(end.time_s - start.time_s).ok();
            let convert_step = |end: u32| visits.get(end as usize).and_then(compute_delay).unwrap_or(INFINITE_DELAY);
            let convert_phase = |phase: Phase| phase.into_iter().map(convert_step).collect();
            Exchanges {
                phases: phases.into_iter().map(convert_phase).collect(),
                bound: convert_phase(bound),
                finality: convert_phase(finality),
            }
        };
        Self { delays_s: sessions.par_iter().map(run_session).collect(), sessions, observers }
    }

    /// Computes the limit that `plan` would have had on past traffic, without faults. Returns `None` if the history is
    /// shorter than a week.
    pub fn from_history(traffic: &TrafficHistory, plan: &QuorumPlan, rules: VotingRules) -> Option<Self> {
        let periodic_traffic = traffic.repeat_last_period()?;
        let sessions = periodic_traffic.sample_steps(HISTORY_SESSION_COUNT, |_| true);
        let mut is_visited = vec![false; plan.count_chargers() + 1];
        periodic_traffic.visits.iter().for_each(|visit| is_visited[visit.charger] = true);
        let observers =
            NodeIndex::range(0..plan.count_chargers() as u32).filter(|&charger| is_visited[charger]).collect();
        let (valleys, valley_names) = (traffic.valleys.clone(), traffic.valley_names.clone());
        let traffic =
            TrafficHistory { valleys, valley_names, visits: periodic_traffic.visits, ..TrafficHistory::default() };
        Some(Self::from_visits(&traffic, plan, rules, sessions, observers, FINALITY_EXCHANGE_COUNT))
    }

    /// Returns the sessions that took place, in ascending order.
    pub fn get_sessions(&self) -> &[usize] {
        &self.sessions
    }

    pub fn get_observers(&self) -> &[NodeIndex] {
        &self.observers
    }

    /// Returns the seconds from `session` until `observer` completes `stage`. Returns `None` if that never happens, or
    /// if `session` is not one of `get_sessions`.
    pub fn get_delay_s(&self, stage: Stage, session: usize, observer: NodeIndex) -> Option<u32> {
        let index = self.sessions.binary_search(&session).ok()?;
        Some(get_stage_delay(&self.delays_s[index], stage, observer)).filter(|&delay| delay != INFINITE_DELAY)
    }

    pub fn summarize_delays(&self, stage: Stage) -> LimitSummary {
        self.summarize_pairs(stage, |_, _| true)
    }

    /// Summarizes the pairs of a session and an observer for which `is_included` holds.
    pub fn summarize_pairs(&self, stage: Stage, is_included: impl Fn(usize, NodeIndex) -> bool) -> LimitSummary {
        let exchange_count = match stage {
            Stage::Exchanges(count) => count,
            Stage::Bound => 1,
            Stage::Finality => FINALITY_EXCHANGE_COUNT,
        };
        let mut delays = Vec::new();
        for (row, &session) in self.delays_s.iter().zip(&self.sessions) {
            let observers = self.observers.iter().filter(|&&observer| is_included(session, observer));
            delays.extend(observers.map(|&observer| get_stage_delay(row, stage, observer)));
        }
        delays.sort_unstable();
        let find_percentile = |percent: usize| {
            let delay = *delays.get((delays.len() * percent).div_ceil(100).checked_sub(1)?)?;
            (delay != INFINITE_DELAY).then(|| f64::from(delay) / 3_600.0)
        };
        LimitSummary {
            exchange_count,
            p50_hours: find_percentile(50),
            p99_hours: find_percentile(99),
            pair_count: delays.len(),
            never_count: delays.len() - delays.partition_point(|&delay| delay != INFINITE_DELAY),
        }
    }
}

fn get_stage_delay(delays_s: &Exchanges, stage: Stage, observer: NodeIndex) -> u32 {
    let observer = observer.to_index();
    match stage {
        Stage::Exchanges(count) => delays_s.phases[count][observer],
        Stage::Bound => delays_s.bound[observer],
        Stage::Finality => delays_s.finality[observer],
    }
}
