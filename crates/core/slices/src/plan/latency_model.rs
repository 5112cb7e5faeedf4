//! A fast estimate of the time to finality under any flat set that all chargers share, from tables computed once.
//!
//! The history is treated as periodic, so that sessions late in it complete too. Delays are whole units in a `u8`, so
//! that one instruction compares 16 or 32 of them. A unit is an hour, or more where the traffic is sparse.

use cowbridge_fba::NodeIndex;
use cowbridge_scenario::HOUR_S;
use rayon::prelude::*;

use crate::PlugIn;
use crate::limit::flood::{LANE_COUNT, NEVER, Steps, Trace};
use crate::traffic::PeriodicTraffic;

/// The tables have one row per candidate and departure slot.
const SLOT_UNITS: usize = 2;
/// The unit doubles until the median delay between two chargers is at most this, so that two of them fit a `u8`.
const MAX_MEDIAN_UNITS: u8 = 80;
const MAX_UNIT_S: i64 = 16 * HOUR_S;
/// The delays between candidates take their count squared times the slots in bytes. A roster with more candidates has
/// sets with an echo rule, which need none.
const MAX_PEER_COUNT: usize = 384;
const SESSION_COUNT: usize = 192;
/// The observers sampled, and the most members that a set without an echo rule may have.
pub(super) const WIDTH: usize = 64;
/// The share of the members that are silent in a period with faults: 5% Byzantine, and 1% broken.
const SILENT_SHARE: f64 = 0.06;
/// The weight of periods with faults in the cost.
const FAULT_WEIGHT: f64 = 0.5;

type Delays = [u8; WIDTH];

/// The votes that finalize an entry after two exchanges, and after one.
#[derive(Clone, Copy)]
pub(super) struct Thresholds {
    pub quorum: usize,
    pub fast: usize,
    pub has_echo_rule: bool,
}

pub(super) struct Session {
    slot: usize,
    /// The delay from the start of `slot` until each column holds the entry.
    deliveries: Vec<u8>,
}

pub(super) struct LatencyModel<'a> {
    traffic: &'a PeriodicTraffic,
    trace: Trace<'a>,
    unit_s: i64,
    slot_count: usize,
    /// The charger of each column. They are distinct.
    candidates: Vec<NodeIndex>,
    /// The column of each charger that is a candidate.
    columns: Vec<usize>,
    /// By column and slot: the delay from that candidate to each of [`WIDTH`] sampled observers.
    hops: Vec<Delays>,
    /// Like `hops`, for each [`WIDTH`] candidates as the targets. Empty above [`MAX_PEER_COUNT`].
    peer_hops: Vec<Vec<Delays>>,
}

impl<'a> LatencyModel<'a> {
    pub fn new(traffic: &'a PeriodicTraffic, charger_count: usize, candidates: &[NodeIndex]) -> Self {
        Self::with_observers(
            traffic,
            charger_count,
            &Vec::from_iter(NodeIndex::range(0..charger_count as u32)),
            candidates,
        )
    }

    /// Measures the delays to a sample of `observers`, which is not empty.
    pub fn with_observers(
        traffic: &'a PeriodicTraffic,
        charger_count: usize,
        observers: &[NodeIndex],
        candidates: &[NodeIndex],
    ) -> Self {
        let observers = Vec::from_iter((0..WIDTH).map(|index| observers[index * observers.len() / WIDTH]));
        let mut columns = vec![usize::MAX; charger_count];
        candidates.iter().enumerate().for_each(|(column, &candidate)| columns[candidate] = column);
        let mut model = Self {
            traffic,
            trace: Trace::new(&traffic.visits, charger_count + 1),
            unit_s: HOUR_S,
            slot_count: 0,
            candidates: candidates.to_vec(),
            columns,
            hops: Vec::new(),
            peer_hops: Vec::new(),
        };
        loop {
            model.slot_count = (traffic.period_s / model.get_slot_s()) as usize;
            model.hops = model.measure_hops(&observers);
            let long_count = model.hops.as_flattened().iter().filter(|&&delay| delay > MAX_MEDIAN_UNITS).count();
            if 2 * long_count <= model.hops.len() * WIDTH || model.unit_s >= MAX_UNIT_S {
                break;
            }
            model.unit_s *= 2;
        }
        if candidates.len() <= MAX_PEER_COUNT {
            model.peer_hops = candidates.par_chunks(WIDTH).map(|peers| model.measure_hops(peers)).collect();
        }
        model
    }

    fn get_slot_s(&self) -> i64 {
        SLOT_UNITS as i64 * self.unit_s
    }

    /// Returns the units from `time_s` until `step`.
    fn convert_step(&self, time_s: i64, step: u32) -> u8 {
        let round = |arrival: &PlugIn| u8::try_from((arrival.time_s - time_s + self.unit_s / 2) / self.unit_s).ok();
        self.traffic.visits.get(step as usize).and_then(round).unwrap_or(u8::MAX)
    }

    /// Returns the delays to up to [`WIDTH`] `targets`, by column and slot.
    fn measure_hops(&self, targets: &[NodeIndex]) -> Vec<Delays> {
        let get_time_s = |slot: usize| slot as i64 * self.get_slot_s();
        let find_step = |slot| self.traffic.visits.partition_point(|visit| visit.time_s < get_time_s(slot));
        let start_steps = Vec::from_iter((0..self.slot_count).map(find_step));
        let mut hops = vec![[0; WIDTH]; self.candidates.len() * self.slot_count];
        self.trace.visit_arrivals_from_all(targets, &start_steps, |slot, arrivals| {
            for (rows, &source) in hops.chunks_mut(self.slot_count).zip(&self.candidates) {
                for ((delay, &step), &target) in rows[slot].iter_mut().zip(&arrivals[source]).zip(targets) {
                    *delay = if target == source { 0 } else { self.convert_step(get_time_s(slot), step) };
                }
            }
        });
        hops
    }

    /// Samples sessions evenly from the visits for which `is_origin` holds.
    pub fn sample_sessions(&self, is_origin: impl Fn(&PlugIn) -> bool) -> Vec<Session> {
        let mut sessions = Vec::new();
        for steps in self.traffic.sample_steps(SESSION_COUNT, is_origin).chunks(LANE_COUNT) {
            let get_source =
                |lane| steps.get(lane).map_or(NodeIndex(0), |&step: &usize| self.traffic.visits[step].charger);
            let starts: Steps = std::array::from_fn(|lane| steps.get(lane).map_or(NEVER, |&step| step as u32));
            let arrivals = self.trace.find_arrivals(&std::array::from_fn(get_source), &starts, &self.candidates);
            sessions.extend(steps.iter().enumerate().map(|(lane, &step)| {
                let slot = self.traffic.visits[step].time_s / self.get_slot_s();
                let deliveries = arrivals.iter().map(|steps| self.convert_step(slot * self.get_slot_s(), steps[lane]));
                let mut session = Session { slot: slot as usize, deliveries: deliveries.collect() };
                session.deliveries.get_mut(self.columns[get_source(lane)]).into_iter().for_each(|delay| *delay = 0);
                session
            }));
        }
        sessions
    }

    /// Returns the sum of the delays from each session to `candidate`, and from there to each observer.
    pub fn sum_vote_delays(&self, sessions: &[Session], candidate: NodeIndex) -> u32 {
        let column = self.columns[candidate];
        let votes =
            sessions.iter().flat_map(|session| self.reach_observers(session, column, session.deliveries[column]));
        votes.map(u32::from).sum()
    }

    /// Returns the fourth-power mean of the hours to finality, which weighs the tail as well as the median. `members`
    /// are candidates.
    ///
    /// Faults need no sampling. If members are silent independently, a fast quorum ends with the vote of rank
    /// `thresholds.fast + k`, where `k` has a negative binomial distribution. Past the last rank it takes two
    /// exchanges. The three of an echo rule are so rare that the last rank stands for them.
    pub fn estimate_hours(&self, sessions: &[Session], members: &[NodeIndex], thresholds: Thresholds) -> f64 {
        let columns: Vec<usize> = members.iter().map(|&member| self.columns[member]).collect();
        let silent_count = (thresholds.quorum as f64 * SILENT_SHARE * FAULT_WEIGHT).round() as usize;
        let quorum_rank = (thresholds.quorum + silent_count).min(members.len());
        let weights = compute_rank_weights(thresholds.fast, members.len());
        let fallback_weight = 1.0 - weights.iter().sum::<f64>();
        let mut rows = vec![[0; WIDTH]; members.len()];
        let mut total_cost = 0.0;
        for session in sessions {
            let finals = (!thresholds.has_echo_rule && !self.peer_hops.is_empty())
                .then(|| self.run_two_exchanges(session, &columns, quorum_rank, &mut rows));
            for (row, &voter) in rows.iter_mut().zip(&columns) {
                *row = self.reach_observers(session, voter, session.deliveries[voter]);
            }
            let fast_rows = sort_from_rank(&mut rows, thresholds.fast);
            let (finals, fast_rows) =
                (finals.unwrap_or(fast_rows[fast_rows.len() - 1]), fast_rows.iter().zip(&weights));
            total_cost += fast_rows.map(|(votes, weight)| weight * sum_costs(votes, &finals)).sum::<f64>()
                + fallback_weight * sum_costs(&finals, &finals);
        }
        (total_cost / (sessions.len().max(1) * WIDTH) as f64).sqrt().sqrt() * (self.unit_s / HOUR_S) as f64
    }

    /// Returns when each observer hears the accept of `quorum_rank` of `columns`. Overwrites `rows`.
    fn run_two_exchanges(
        &self,
        session: &Session,
        columns: &[usize],
        quorum_rank: usize,
        rows: &mut [Delays],
    ) -> Delays {
        for (row, &voter) in rows.iter_mut().zip(columns) {
            let index = self.find_row_index(session, voter, session.deliveries[voter]);
            for (delay, &member) in row.iter_mut().zip(columns) {
                *delay = self.peer_hops[member / WIDTH][index][member % WIDTH];
            }
            *row = add_delay(*row, session.deliveries[voter]);
        }
        let accepts = sort_from_rank(rows, quorum_rank)[0];
        for ((row, &acceptor), accept) in rows.iter_mut().zip(columns).zip(accepts) {
            *row = self.reach_observers(session, acceptor, accept);
        }
        sort_from_rank(rows, quorum_rank)[0]
    }

    /// Returns when each observer hears what `column` says `delay` units after the start of `session`.
    #[inline]
    fn reach_observers(&self, session: &Session, column: usize, delay: u8) -> Delays {
        add_delay(self.hops[self.find_row_index(session, column, delay)], delay)
    }

    #[inline]
    fn find_row_index(&self, session: &Session, column: usize, delay: u8) -> usize {
        column * self.slot_count + (session.slot + usize::from(delay) / SLOT_UNITS) % self.slot_count
    }
}

/// Returns the probability that a fast quorum ends with the vote of each rank from `fast_threshold` to `member_count`.
fn compute_rank_weights(fast_threshold: usize, member_count: usize) -> Vec<f64> {
    let mut weights = vec![(0..fast_threshold).fold(FAULT_WEIGHT, |weight, _| weight * (1.0 - SILENT_SHARE))];
    for (index, rank) in (fast_threshold..member_count).enumerate() {
        weights.push(weights[index] * SILENT_SHARE * rank as f64 / (index + 1) as f64);
    }
    weights[0] += 1.0 - FAULT_WEIGHT;
    weights
}

#[inline]
fn add_delay(mut delays: Delays, delay: u8) -> Delays {
    for hop in &mut delays {
        *hop = hop.saturating_add(delay);
    }
    delays
}

/// Returns the sum over the lanes of the fourth power of the smaller delay.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn sum_costs(left: &Delays, right: &Delays) -> f64 {
    let mut sum = 0;
    for (&left, &right) in left.iter().zip(right) {
        let square = u32::from(left.min(right)) * u32::from(left.min(right));
        // Checked arithmetic would prevent vectorization. `u8::MAX` to the fourth power fits a `u32`.
        sum = u64::wrapping_add(sum, square.wrapping_mul(square).into());
    }
    sum as f64
}

/// Returns the delays of each lane from the `rank`-th least on, in ascending order. `rank` starts at 1.
fn sort_from_rank(rows: &mut [Delays], rank: usize) -> &[Delays] {
    (rank..=rows.len()).rev().for_each(|end| move_maximum_to_end(&mut rows[..end]));
    &rows[rank - 1..]
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn move_maximum_to_end(rows: &mut [Delays]) {
    let Some((last_row, rows)) = rows.split_last_mut() else { return };
    let mut maximum = *last_row;
    for row in rows {
        for (kept, delay) in maximum.iter_mut().zip(row) {
            (*kept, *delay) = if *kept < *delay { (*delay, *kept) } else { (*kept, *delay) };
        }
    }
    *last_row = maximum;
}
