//! How long the office waits for a charger, learned from the gaps between its signatures. See
//! `journal/decisions/validators/validator-status.md`.

use std::collections::{BTreeMap, VecDeque};

use cowbridge_protocol::{ChargerId, DAY_S, Directory};
use serde::{Deserialize, Serialize};

use super::ChargerActivity;

/// A signature is overdue after this many of the charger's long gaps.
const GAP_FACTOR: i64 = 3;
const MAX_GAP_COUNT: usize = 16;
/// Until a charger has this many gaps, its rate of sessions in the roster counts too.
const SUFFICIENT_GAP_COUNT: usize = 8;
/// Signatures that follow each other more closely, as in a download, count as one.
const MIN_ARRIVAL_INTERVAL_S: i64 = DAY_S / 2;
/// Before any measurement, a signature is overdue after this many sessions at the charger itself.
const OWN_SESSION_COUNT: f64 = 4.0;
/// Or after this many at a typical charger, for each valley on its way.
const HOP_SESSION_COUNT: f64 = 8.0;

/// Every period that the office waits for chargers is a multiple of one timeout. The days below are for the least one.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Timeouts {
    /// Four days. After this time without a signature, a charger is overdue.
    pub signature_s: i64,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self::MIN
    }
}

impl Timeouts {
    /// On busy traffic, updates reach the office within three days.
    pub const MIN: Self = Self { signature_s: 4 * DAY_S };
    /// A charger cannot postpone its replacement further by signing seldom.
    const MAX: Self = Self { signature_s: 48 * DAY_S };

    fn new(signature_s: i64) -> Self {
        Self { signature_s }.clamp(Self::MIN, Self::MAX)
    }

    /// Three days. When a road reopens, the chargers behind it are heard of within this time of each other.
    pub fn get_delivery_s(self) -> i64 {
        self.signature_s * 3 / 4
    }

    /// Five days. An entry that the office holds is normally final by then.
    pub fn get_finality_s(self) -> i64 {
        self.signature_s * 5 / 4
    }

    /// A week. Validators behind a closed road are all overdue before the first ones are silent.
    pub fn get_silence_s(self) -> i64 {
        self.signature_s + self.get_delivery_s()
    }

    /// Two weeks. Whatever was on its way has arrived by then, and a switch of validators is complete.
    pub fn get_settling_s(self) -> i64 {
        2 * self.get_silence_s()
    }

    /// Four weeks. A plan stands this long, so that a gain outweighs the delay that a switch causes.
    pub fn get_plan_life_s(self) -> i64 {
        4 * self.get_silence_s()
    }
}

#[derive(Deserialize, Serialize)]
struct ChargerGaps {
    arrival_time: i64,
    /// The newest last. Each lasts from a signature of the charger to the last one of another charger before its next.
    gaps_s: VecDeque<i64>,
    timeouts: Timeouts,
}

impl ChargerGaps {
    /// The longest gap does not count: a closed road or a repair explains one.
    fn compute_timeouts(&self) -> Timeouts {
        let mut gaps_s = Vec::from_iter(self.gaps_s.iter().copied());
        gaps_s.sort_unstable();
        Timeouts::new(GAP_FACTOR * gaps_s.iter().nth_back(1).unwrap_or(&0))
    }
}

#[derive(Default, Deserialize, Serialize)]
pub(super) struct TimeoutTable {
    chargers: BTreeMap<ChargerId, ChargerGaps>,
    /// When the first and the last signature of any charger arrived.
    arrival_times: Option<(i64, i64)>,
    /// The median over the chargers.
    typical: Timeouts,
}

fn convert_sessions(session_count: f64, daily_sessions: f32) -> Timeouts {
    Timeouts::new(if daily_sessions > 0.0 {
        (session_count / f64::from(daily_sessions) * DAY_S as f64) as i64
    } else {
        0
    })
}

fn find_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

/// Estimates from the roster how long an update takes to cross the region. Its valleys lie in a plane.
fn estimate_transit(directory: &Directory) -> Timeouts {
    let hop_count = (directory.get_valleys().list_valleys().count().saturating_sub(1) as f64).sqrt();
    let estimates =
        directory.list_chargers().map(|(_, it)| convert_sessions(HOP_SESSION_COUNT * hop_count, it.daily_sessions));
    find_median(estimates.collect()).unwrap_or_default()
}

impl TimeoutTable {
    pub fn get_typical_timeouts(&self) -> Timeouts {
        self.typical
    }

    pub fn get_timeouts(&self, charger: ChargerId, directory: &Directory) -> Timeouts {
        let gaps = self.chargers.get(&charger);
        let info =
            directory.get_charger(charger).filter(|_| gaps.is_none_or(|it| it.gaps_s.len() < SUFFICIENT_GAP_COUNT));
        let estimate = info.map(|info| convert_sessions(OWN_SESSION_COUNT, info.daily_sessions));
        self.typical.max(gaps.map(|it| it.timeouts).max(estimate).unwrap_or_default())
    }

    /// Returns the charger's timeout, or the typical one if `activity` is within even that. It spares most look-ups.
    pub fn find_timeout_s(&self, id: ChargerId, activity: &ChargerActivity, directory: &Directory, time: i64) -> i64 {
        let is_recent = activity.overdue_time.is_none() && time - activity.signature_time <= self.typical.signature_s;
        if is_recent { self.typical } else { self.get_timeouts(id, directory) }.signature_s
    }

    /// `signers` are the chargers of which a new signature has arrived at `time`.
    pub fn record_arrivals(&mut self, signers: &[ChargerId], directory: &Directory, time: i64) {
        if signers.is_empty() {
            return;
        }
        let (first_time, last_time) = self.arrival_times.map_or((time, time), |(a, b)| (a.min(time), b.min(time)));
        self.arrival_times = Some((first_time, time));
        let is_due = |gaps: &ChargerGaps| (time - gaps.arrival_time).abs() >= MIN_ARRIVAL_INTERVAL_S;
        let signers = Vec::from_iter(signers.iter().filter(|id| self.chargers.get(id).is_none_or(is_due)));
        if signers.is_empty() {
            return;
        }
        let transit = estimate_transit(directory);
        for &signer in signers {
            let (arrival_time, timeouts) = (time, Timeouts::MIN);
            let gaps = self.chargers.entry(signer).or_insert(ChargerGaps { arrival_time, gaps_s: [].into(), timeouts });
            // The wait for a first signature shows the time in transit, unless the charger was installed late.
            gaps.gaps_s.extend(match gaps.gaps_s.len() {
                0 => vec![(last_time - first_time).min(transit.signature_s / GAP_FACTOR); 2],
                _ => vec![(last_time - gaps.arrival_time).max(0)],
            });
            gaps.gaps_s.drain(..gaps.gaps_s.len().saturating_sub(MAX_GAP_COUNT));
            (gaps.arrival_time, gaps.timeouts) = (time, gaps.compute_timeouts());
        }
        // A charger that is still unheard after the estimate is idle or not installed, and says nothing about traffic.
        let estimate = (time - first_time <= transit.signature_s).then_some(transit);
        let find_timeouts = |(id, info): (_, &cowbridge_protocol::ChargerInfo)| {
            self.chargers.get(&id).map(|gaps| gaps.timeouts).or(estimate.filter(|_| info.daily_sessions > 0.0))
        };
        let chargers = directory.list_chargers().filter(|&(id, _)| !directory.is_retired(id));
        self.typical = find_median(chargers.filter_map(find_timeouts).collect()).unwrap_or_default();
    }
}
