//! The limit: time to finality with unlimited bandwidth.

mod exchange;
pub(crate) mod flood;
mod scenario;

use cowbridge_fba::{NodeIndex, QuorumSet};
use serde::Serialize;

use crate::PlugIn;
use exchange::Network;
use flood::{LANE_COUNT, NEVER, Trace};
pub use scenario::compute_limit;

/// Exchanges that this protocol takes.
pub const FINALITY_EXCHANGE_COUNT: usize = 2;
/// Exchanges in one slot of the Stellar Consensus Protocol.
pub const SCP_EXCHANGE_COUNT: usize = 6;

const INFINITE_DELAY: u32 = u32::MAX;

/// The earliest time at which each charger can complete each exchange for each sampled session.
#[derive(Clone, Debug)]
pub struct Limit {
    /// The contact index of each session that took place, in ascending order.
    sessions: Vec<usize>,
    observers: Vec<NodeIndex>,
    /// Indexed by exchange count, position in `sessions` and charger. `INFINITE_DELAY` if the trace ends first.
    delays_s: Vec<Vec<Vec<u32>>>,
}

/// Nearest-rank percentiles over (session, observer) pairs. A percentile is `None` if it is infinite or has no pairs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LimitSummary {
    pub exchange_count: usize,
    pub p50_hours: Option<f64>,
    pub p99_hours: Option<f64>,
    pub pair_count: usize,
    pub never_count: usize,
}

impl Limit {
    /// Computes exchanges 0 (delivery only) to `exchange_count` for the sessions at `visits[sessions[..]]`.
    ///
    /// `visits` is sorted by time and holds only contacts that carry news. `sessions` is in ascending order.
    /// `quorum_sets` is validated and indexed by charger. Summaries cover `observers`. With a `fast_margin`, exchange
    /// [`FINALITY_EXCHANGE_COUNT`] also ends on the votes of a fast quorum.
    pub fn from_visits(
        visits: &[PlugIn],
        quorum_sets: &[QuorumSet],
        fast_margin: Option<u32>,
        sessions: Vec<usize>,
        observers: Vec<NodeIndex>,
        exchange_count: usize,
    ) -> Self {
        let trace = Trace::new(visits, quorum_sets.len());
        let network = Network::new(&trace, quorum_sets, fast_margin);
        let chargers: Vec<NodeIndex> = (0..quorum_sets.len() as NodeIndex).collect();
        let mut delays_s = vec![Vec::new(); exchange_count + 1];
        for batch in sessions.chunks(LANE_COUNT) {
            let sources = std::array::from_fn(|lane| batch.get(lane).map_or(0, |&step| visits[step].charger));
            let starts = std::array::from_fn(|lane| batch.get(lane).map_or(NEVER, |&step| step as u32));
            let phases = network.run_exchanges(trace.find_arrivals(&sources, &starts, &chargers), exchange_count);
            for (phase, rows) in phases.iter().zip(&mut delays_s) {
                for (lane, &start) in batch.iter().enumerate() {
                    let compute_delay = |end: &PlugIn| u32::try_from(end.time_s - visits[start].time_s).ok();
                    let delays = phase.iter().map(|steps| visits.get(steps[lane] as usize).and_then(compute_delay));
                    rows.push(delays.map(|delay| delay.unwrap_or(INFINITE_DELAY)).collect());
                }
            }
        }
        Self { sessions, observers, delays_s }
    }

    /// Returns the sessions that took place, in ascending order.
    pub fn get_sessions(&self) -> &[usize] {
        &self.sessions
    }

    pub fn get_observers(&self) -> &[NodeIndex] {
        &self.observers
    }

    /// Returns the seconds from `session` until `observer` completes `exchange_count` exchanges; 0 exchanges is
    /// delivery only. Returns `None` if that never happens, or if `session` is not one of `get_sessions`.
    pub fn get_delay_s(&self, exchange_count: usize, session: usize, observer: NodeIndex) -> Option<u32> {
        let position = self.sessions.binary_search(&session).ok()?;
        Some(self.delays_s[exchange_count][position][observer as usize]).filter(|&delay| delay != INFINITE_DELAY)
    }

    pub fn summarize_delays(&self, exchange_count: usize) -> LimitSummary {
        let rows = self.delays_s[exchange_count].iter();
        let mut delays: Vec<u32> =
            rows.flat_map(|row| self.observers.iter().map(|&observer| row[observer as usize])).collect();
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
