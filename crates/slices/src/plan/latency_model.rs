//! A fast estimate of the limit for any backbone that all chargers share, from tables computed once.
//!
//! The history is treated as periodic, so that sessions late in it complete too. Delays are whole hours in a `u8`: the
//! baseline instruction sets compare 16 of those at once.

use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_scenario::DAY_S;
use rayon::prelude::*;

use crate::limit::flood::{LANE_COUNT, NEVER, Steps, Trace};
use crate::{PlugIn, TrafficHistory};

const HOUR_S: i64 = 3_600;
/// A shorter history says little about delays of three days.
const MIN_PERIOD_DAYS: i64 = 7;
/// Older traffic is ignored, which bounds the tables.
const MAX_PERIOD_DAYS: i64 = 28;
const SESSION_COUNT: usize = 384;
/// The observers sampled, and the most members that a backbone may have.
const WIDTH: usize = 64;

type Delays = [u8; WIDTH];

pub(super) struct LatencyModel {
    period_hours: usize,
    /// The column of each charger that is a candidate. The sampled observers come before the candidates.
    columns: Vec<usize>,
    column_count: usize,
    /// Per candidate: for each hour of the period, a row with the delay from that candidate to each column.
    hops: Vec<Vec<u8>>,
    /// The hour of each sampled session, and a row with its delivery delay to each column.
    sessions: Vec<(usize, Vec<u8>)>,
}

impl LatencyModel {
    /// Returns `None` if `traffic` is too short.
    pub fn new(traffic: &TrafficHistory, candidates: &[NodeIndex]) -> Option<Self> {
        let period_days = ((traffic.get_duration_s() + DAY_S / 2) / DAY_S).min(MAX_PERIOD_DAYS);
        if period_days < MIN_PERIOD_DAYS {
            return None;
        }
        let visits = repeat_last_period(&traffic.visits, period_days * DAY_S);
        let charger_count = traffic.valleys.len();
        let trace = Trace::new(&visits, charger_count);
        let chargers: Vec<NodeIndex> = (0..charger_count as NodeIndex).collect();
        let observers = (0..WIDTH).map(|index| (index * charger_count / WIDTH) as NodeIndex);
        let targets: Vec<NodeIndex> = observers.chain(candidates.iter().copied()).collect();

        // Returns one row per (source, first step, time), in a single vector.
        let measure_delays = |items: &[(NodeIndex, usize, i64)]| {
            let mut rows = Vec::with_capacity(items.len() * targets.len());
            for batch in items.chunks(LANE_COUNT) {
                let sources = std::array::from_fn(|lane| batch.get(lane).map_or(0, |item| item.0));
                let starts: Steps = std::array::from_fn(|lane| batch.get(lane).map_or(NEVER, |item| item.1 as u32));
                let arrivals = trace.find_arrivals(&sources, &starts, &chargers);
                for (lane, &(source, _, time_s)) in batch.iter().enumerate() {
                    rows.extend(targets.iter().map(
                        |&target| match visits.get(arrivals[target as usize][lane] as usize) {
                            _ if target == source => 0,
                            Some(arrival) => round_to_hours(arrival.time_s - time_s).try_into().unwrap_or(u8::MAX),
                            None => u8::MAX,
                        },
                    ));
                }
            }
            rows
        };
        let period_hours = period_days as usize * 24;
        let measure_hops = |&candidate: &NodeIndex| {
            let times = (0..period_hours as i64).map(|hour| hour * HOUR_S);
            let find_step = |time_s| visits.partition_point(|visit| visit.time_s < time_s);
            measure_delays(&times.map(|time_s| (candidate, find_step(time_s), time_s)).collect::<Vec<_>>())
        };
        let steps = (0..SESSION_COUNT).map(|index| index * (visits.len() / 2) / SESSION_COUNT);
        let items: Vec<_> = steps.map(|step| (visits[step].charger, step, visits[step].time_s)).collect();
        let deliveries = measure_delays(&items);
        let rows = deliveries.chunks(targets.len()).map(<[u8]>::to_vec);
        let mut columns = vec![usize::MAX; charger_count];
        (WIDTH..).zip(candidates).for_each(|(column, &candidate)| columns[candidate as usize] = column);
        Some(Self {
            period_hours,
            columns,
            column_count: targets.len(),
            hops: candidates.par_iter().map(measure_hops).collect(),
            sessions: items.iter().map(|item| round_to_hours(item.2) as usize).zip(rows).collect(),
        })
    }

    /// Returns the sum of the fourth powers of the times to finality, which weighs the tail as well as the median.
    /// `backbone` names only candidates.
    pub fn estimate_cost(&self, backbone: &QuorumSet) -> u64 {
        let members: Vec<usize> = backbone.collect_nodes().iter().map(|&node| self.columns[node as usize]).collect();
        let mut lanes = vec![0; self.column_count];
        members.iter().enumerate().for_each(|(lane, &column)| lanes[column] = lane);
        let estimate_session = |(hour, deliveries): &(usize, Vec<u8>)| {
            let get_hops = |column, delay| self.get_hops(column, hour + usize::from(delay));
            let accepts = select_quorum_delays(backbone, &|voter| {
                let column = self.columns[voter as usize];
                let (mut delays, hops) = ([0; WIDTH], get_hops(column, deliveries[column]));
                delays.iter_mut().zip(&members).for_each(|(delay, &member)| *delay = hops[member]);
                add_delay(&delays, deliveries[column])
            });
            let finals = select_quorum_delays(backbone, &|acceptor| {
                let column = self.columns[acceptor as usize];
                let accept = accepts[lanes[column]];
                add_delay(get_hops(column, accept), accept)
            });
            sum_costs(&finals)
        };
        self.sessions.iter().map(estimate_session).sum()
    }

    /// Like [`Self::estimate_cost`], for finality on the votes of `fast_set`.
    pub fn estimate_one_exchange_cost(&self, fast_set: &QuorumSet) -> u64 {
        let estimate_session = |(hour, deliveries): &(usize, Vec<u8>)| {
            sum_costs(&select_quorum_delays(fast_set, &|voter| {
                let column = self.columns[voter as usize];
                let hops = self.get_hops(column, hour + usize::from(deliveries[column]));
                add_delay(hops, deliveries[column])
            }))
        };
        self.sessions.iter().map(estimate_session).sum()
    }

    /// Returns the delays to every column of news that leaves `column` at `hour`.
    fn get_hops(&self, column: usize, hour: usize) -> &[u8] {
        &self.hops[column - WIDTH][hour % self.period_hours * self.column_count..][..self.column_count]
    }
}

/// Returns the first [`WIDTH`] of `hops`, each later by `delay`.
#[inline]
fn add_delay(hops: &[u8], delay: u8) -> Delays {
    let mut delays: Delays = *hops.first_chunk().expect("a row starts with WIDTH observers");
    for hop in &mut delays {
        *hop = hop.saturating_add(delay);
    }
    delays
}

fn sum_costs(delays: &Delays) -> u64 {
    delays.iter().map(|&delay| u64::from(u32::from(delay).pow(4))).sum()
}

fn round_to_hours(duration_s: i64) -> i64 {
    (duration_s + HOUR_S / 2) / HOUR_S
}

/// Returns the last `period_s` of `visits` twice in a row, starting at time 0.
fn repeat_last_period(visits: &[PlugIn], period_s: i64) -> Vec<PlugIn> {
    let start_s = visits.last().map_or(0, |last| last.time_s + 1 - period_s);
    let period = &visits[visits.partition_point(|visit| visit.time_s < start_s)..];
    let shift =
        |offset_s| period.iter().map(move |visit| PlugIn { time_s: visit.time_s - start_s + offset_s, ..*visit });
    shift(0).chain(shift(period_s)).collect()
}

/// Returns, per lane, the delay by which `set` is satisfied: the greatest after dropping the members it can spare.
fn select_quorum_delays(set: &QuorumSet, get_delays: &impl Fn(NodeIndex) -> Delays) -> Delays {
    let spare_count = set.count_members() - set.threshold as usize;
    let mut greatest = vec![[0; WIDTH]; spare_count + 1];
    let mut insert = |mut delays: Delays| {
        for row in &mut greatest {
            // Without link-time optimization, `array::from_fn` is not vectorized here.
            for (kept, delay) in row.iter_mut().zip(&mut delays) {
                (*kept, *delay) = if *kept < *delay { (*delay, *kept) } else { (*kept, *delay) };
            }
        }
    };
    set.validators.iter().for_each(|&node| insert(get_delays(node)));
    set.inner_sets.iter().for_each(|inner| insert(select_quorum_delays(inner, get_delays)));
    greatest[spare_count]
}
