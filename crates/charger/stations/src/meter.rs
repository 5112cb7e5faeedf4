//! The metering model: what a sequence of untrusted register readings shows about the energy of one transaction.
//!
//! A *series* is a run of readings that never falls and never rises faster than the connector can deliver. Only
//! differences within a series count as energy. A reading outside the active series starts a candidate series, which
//! replaces it after [`CONFIRMATION_COUNT`] consecutive readings. A spike or another meter's value is thus dropped, and
//! a reset or an offset costs only the step at which it happened. A plausible stop reading overrides all samples.
//!
//! Any small wrong value can continue a count from zero. Such a series, and any that has fallen below the start
//! reading, is therefore *unanchored*: only rises confirm it, and each rise is billed once the next one follows. A
//! start reading of 0 anchors its series until the register jumps.
//!
//! The model errs low for the bill ([`Meter::get_billable_wh`]) and high for the remote stop ([`Meter::get_bound`]).
//! Times are arrival times in seconds.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::rating::{RESOLUTION_WH, Rating};
use crate::readings::{Location, Readings};
use crate::state::Flag;
use crate::timing::MeterClock;

/// Consecutive readings that establish a new series.
const CONFIRMATION_COUNT: u8 = 3;
/// A register that rises slower than the maximum power divided by this is frozen, or reports kWh as Wh.
const MAX_POWER_RATIO: u64 = 500;

/// At most `energy_wh`, plus `unverified_s` at the maximum power, has been delivered.
#[derive(Clone, Copy)]
pub(crate) struct Bound {
    pub energy_wh: u64,
    /// Charging time since the register last showed progress.
    pub unverified_s: u64,
}

/// Energy that has not been accounted for before.
pub(crate) struct Settlement {
    pub billable_wh: u64,
    /// Energy that some readings show and others contradict.
    pub disputed_wh: u64,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct Meter {
    rating: Rating,
    /// No energy flowed before this time.
    started_after: u64,
    origin: Option<Origin>,
    active: Option<Series>,
    candidate: Option<Series>,
    has_outlet_sample: bool,
    /// The preferred location so far, of a sample or of an indirect start reading.
    #[serde(skip)]
    location: Option<Location>,
    pub clock: MeterClock,
    settled_wh: u64,
}

/// The series of the start reading, which a later reading may rejoin.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
struct Origin {
    start_wh: u64,
    /// False while `start_wh` is only the first sample.
    is_exact: bool,
    /// True if `start_wh` was not measured at the outlet.
    is_indirect: bool,
    /// See [`Readings::may_lack_phase`].
    #[serde(skip)]
    may_lack_phase: bool,
    latest: Point,
    /// The lowest value that the register reached by an impossible jump. Values from there on include that jump.
    ceiling_wh: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
struct Series {
    first_wh: u64,
    /// The transaction's energy at `first_wh`.
    base: Estimate,
    /// True if the series counts from the start reading.
    is_origin: bool,
    /// True if `first_wh` was above everything that the start reading allowed.
    is_jump: bool,
    /// Consecutive readings that belong to the series, up to the most recent one.
    reading_count: u8,
    previous: Point,
    latest: Point,
    /// True if `latest` followed a sample interval with only rejected readings, or a stall of an unanchored series,
    /// and nothing has confirmed it yet.
    is_isolated: bool,
    /// The register up to which the series is billed: `latest.register_wh`, unless that is contradicted or unconfirmed.
    undisputed_wh: u64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
struct Estimate {
    billable_wh: u64,
    /// The energy if every fall of the register to near zero was a reset.
    reported_wh: u64,
    maximum_wh: u64,
}

/// The first reading of one register value.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
struct Point {
    register_wh: u64,
    received_at: u64,
    measured_after: u64,
    /// The register and the charging time when the series last showed progress.
    verified_wh: u64,
    verified_s: u64,
}

impl Meter {
    pub fn new(rating: Rating, started_after: u64, now: u64) -> Self {
        Self {
            rating,
            started_after,
            origin: None,
            active: None,
            candidate: None,
            has_outlet_sample: false,
            location: None,
            clock: MeterClock::new(started_after, now),
            settled_wh: 0,
        }
    }

    /// Returns a meter that counts on from this one's last reading. A register of 0 may mean "not ready", so it has
    /// none.
    pub fn create_successor(&self, now: u64) -> Option<Self> {
        let latest = self.active.map(|series| series.latest).filter(|latest| latest.register_wh > 0)?;
        let mut successor = Self::new(self.rating, latest.measured_after, now);
        successor.apply_readings(&Readings { begin_wh: Some(latest.register_wh), ..Readings::default() }, now);
        Some(successor)
    }

    pub fn get_rating(&self) -> Rating {
        self.rating
    }

    /// Returns the last reading that was accepted.
    pub fn get_register_wh(&self) -> Option<u64> {
        self.active.map(|series| series.latest.register_wh)
    }

    /// Returns the location of [`Self::get_register_wh`].
    pub fn get_location(&self) -> Location {
        self.location.unwrap_or_default()
    }

    pub fn get_billable_wh(&self) -> u64 {
        self.get_estimate().billable_wh
    }

    pub fn get_bound(&self, now: u64) -> Bound {
        let verified_s = self.active.map_or(0, |series| series.latest.verified_s);
        Bound { energy_wh: self.get_estimate().maximum_wh, unverified_s: self.clock.get_charging_s(now) - verified_s }
    }

    /// Returns the mean power between the last two register values, or `None` if those are missing or outdated.
    pub fn get_power_w(&self, now: u64) -> Option<u32> {
        if !self.clock.is_charging() {
            return Some(0);
        }
        let Series { previous, latest, .. } = self.active?;
        let duration_s = latest.received_at - previous.received_at;
        let power_w = ((latest.register_wh - previous.register_wh) * 3_600).checked_div(duration_s)?;
        (now - latest.received_at <= duration_s + self.rating.sample_timeout_s)
            .then_some(power_w.min(self.rating.maximum_power_w.into()) as u32)
    }

    /// Returns whether the register changed at `now`, at a mean power above `power_w` since its previous value.
    pub fn has_just_risen_faster_than(&self, power_w: u64, now: u64) -> bool {
        self.active.is_some_and(|Series { previous, latest, .. }| {
            latest.received_at == now
                && (latest.register_wh - previous.register_wh) * 3_600 > power_w * (now - previous.received_at)
        })
    }

    /// Returns whether the latest reading is too high for the rating, but possible at `factor` times that power.
    pub fn is_rating_exceeded(&self, factor: u64, now: u64) -> bool {
        let (Some(active), Some(candidate)) = (self.active, self.candidate) else { return false };
        let rise_wh = candidate.latest.register_wh.saturating_sub(active.latest.register_wh);
        (1..=factor * self.rating.compute_limit_wh(now - active.latest.measured_after)).contains(&rise_wh)
    }

    /// Returns whether the register's last change was progress, at `time` or later.
    pub fn has_risen_since(&self, time: u64) -> bool {
        self.active.is_some_and(|Series { first_wh, latest, .. }| {
            latest.received_at >= time && latest.verified_wh == latest.register_wh && latest.register_wh > first_wh
        })
    }

    /// Returns the time in pauses since the register last changed, or 0 while the transaction is charging.
    pub fn get_pause_s(&self, now: u64) -> u64 {
        let changed_at = self.active.map_or(self.started_after, |series| series.latest.received_at);
        if self.clock.is_charging() { 0 } else { (now - changed_at).saturating_sub(self.get_bound(now).unverified_s) }
    }

    /// Excludes up to `duration_s` from the charging time since the register last showed progress.
    pub fn remove_unverified_time(&mut self, duration_s: u64, now: u64) {
        let duration_s = duration_s.min(self.get_bound(now).unverified_s);
        if let Some(series) = &mut self.active {
            series.latest.verified_s += duration_s;
        }
    }

    /// Moves the start and all readings back by `duration_s`, so that the energy of that time is plausible.
    pub fn backdate_readings(&mut self, duration_s: u64) {
        let series = self.active.iter_mut().chain(&mut self.candidate);
        let points = series.flat_map(|series| [&mut series.previous, &mut series.latest]);
        let points = points.chain(self.origin.as_mut().map(|origin| &mut origin.latest));
        for time in points.map(|point| &mut point.measured_after).chain([&mut self.started_after]) {
            *time = time.saturating_sub(duration_s);
        }
    }

    /// Applies the readings of one message, and returns their anomalies. `now` must never decrease.
    pub fn apply_readings(&mut self, readings: &Readings, now: u64) -> BTreeSet<Flag> {
        let mut flags = BTreeSet::new();
        let Some(first_wh) = readings.get_first_wh() else { return flags };
        let is_indirect = readings.location != Location::Outlet;
        let is_preferred = readings.location < self.location.unwrap_or(Location::Cable)
            && (readings.begin_wh.is_some() || readings.end_wh.is_none());
        let origin = self.origin.filter(|origin| {
            let is_superseded =
                origin.may_lack_phase && readings.superseded_wh == Some(origin.start_wh) && self.get_billable_wh() == 0;
            !(is_superseded || origin.is_indirect && is_preferred)
        });
        if self.is_other_register(readings, origin, now) {
            return flags;
        }
        self.clock.record_arrival(self.rating.sample_timeout_s, now);
        if !readings.samples_wh.is_empty() || origin.is_none() && is_indirect {
            (self.location, self.has_outlet_sample) = (Some(readings.location), !is_indirect);
        }
        match (origin, readings.begin_wh) {
            (None, _) => self.start_origin(first_wh, readings, now),
            (Some(origin), Some(begin_wh)) if !origin.is_exact => self.apply_late_begin(begin_wh, now),
            // A second start reading, from a meter that was not ready for the first.
            (Some(origin), Some(begin_wh))
                if begin_wh != origin.start_wh && readings.samples_wh.is_empty() && readings.end_wh.is_none() =>
            {
                flags.extend(self.apply_sample(begin_wh, readings.location, CONFIRMATION_COUNT, now));
            }
            _ => {}
        }
        // A stop may repeat every sample of its transaction.
        let repeated_wh = readings.end_wh.and(self.get_register_wh());
        for &sample_wh in readings.samples_wh.iter().filter(|&&sample_wh| Some(sample_wh) > repeated_wh) {
            flags.extend(self.apply_sample(sample_wh, readings.location, CONFIRMATION_COUNT, now));
        }
        flags.extend(readings.end_wh.and_then(|end_wh| self.apply_end(end_wh, readings.location, now)));
        // The register of another location need not continue the outlet's start reading.
        if is_indirect && origin.is_some_and(|origin| !origin.is_indirect) {
            flags.clear();
        }
        flags
    }

    /// Returns whether `readings` are those of a less preferred location, of other loads, or of only some phases.
    fn is_other_register(&self, readings: &Readings, origin: Option<Origin>, now: u64) -> bool {
        let location = if self.has_outlet_sample { Some(Location::Outlet) } else { self.location };
        // A station with one meter may label it as the inlet's. Its values then continue the start reading.
        let mut values_wh = readings.begin_wh.iter().chain(&readings.samples_wh).chain(&readings.end_wh);
        let is_same_meter = |&value_wh| self.active.is_some_and(|series| self.is_continued_by(&series, value_wh, now));
        location.is_some_and(|location| readings.location > location)
            || readings.may_lack_phase && origin.is_some() && readings.get_first_wh() < self.get_register_wh()
            || readings.location.is_shared()
                && origin.is_some_and(|origin| !origin.is_indirect)
                && !values_wh.all(is_same_meter)
    }

    /// Returns the energy since the previous call, so that each Wh is accounted for once.
    pub fn settle_energy(&mut self) -> Settlement {
        let estimate = self.get_estimate();
        let billable_wh = estimate.billable_wh.saturating_sub(self.settled_wh);
        let disputed_wh = estimate.reported_wh.saturating_sub(self.settled_wh + billable_wh);
        self.settled_wh += billable_wh + disputed_wh;
        Settlement { billable_wh, disputed_wh }
    }

    fn get_estimate(&self) -> Estimate {
        self.active.as_ref().map(Series::get_estimate).unwrap_or_default()
    }

    fn start_origin(&mut self, start_wh: u64, readings: &Readings, now: u64) {
        let is_exact = readings.begin_wh.is_some();
        let unmetered_s = if is_exact { 0 } else { self.clock.get_charging_s(now) };
        let base = Estimate { maximum_wh: self.rating.compute_energy_wh(unmetered_s), ..Estimate::default() };
        let latest = self.create_point(start_wh, self.started_after, now);
        let is_indirect = readings.location != Location::Outlet;
        self.location = self.location.filter(|&location| location == readings.location);
        self.origin = Some(Origin {
            start_wh,
            is_exact,
            is_indirect,
            may_lack_phase: readings.may_lack_phase,
            latest,
            ceiling_wh: u64::MAX,
        });
        (self.active, self.candidate) = (Some(Series { is_origin: true, ..Series::new(latest, base) }), None);
    }

    /// Adds the energy between a start reading that arrives late and the first sample.
    fn apply_late_begin(&mut self, begin_wh: u64, now: u64) {
        let headroom_wh = self.compute_total_limit_wh(now).saturating_sub(self.get_billable_wh());
        let (Some(origin), Some(active)) = (&mut self.origin, &mut self.active) else { return };
        if let Some(rise_wh) = origin.start_wh.checked_sub(begin_wh).filter(|&rise_wh| rise_wh <= headroom_wh) {
            (origin.start_wh, origin.is_exact) = (begin_wh, true);
            active.base = active.base.add_energy(rise_wh);
            self.candidate = None;
        }
    }

    /// A candidate series with `required_count` readings becomes the active one.
    fn apply_sample(&mut self, value_wh: u64, location: Location, required_count: u8, now: u64) -> Option<Flag> {
        let mut active = self.active?;
        let fall_wh = active.latest.register_wh.saturating_sub(value_wh);
        let step_limit_wh = self.rating.compute_limit_wh(2 * self.rating.sample_timeout_s);
        let candidate = self.candidate.take().filter(|candidate| self.is_continued_by(candidate, value_wh, now));
        if fall_wh > 0 && candidate.is_none() {
            active.apply_contradiction(value_wh, step_limit_wh, self.rating);
        }
        let continuation = self.is_continued_by(&active, value_wh, now).then_some(active);
        // After a long run of rejected readings even a spike is within reach, so a large step needs confirmation.
        if continuation.is_some() && (active.reading_count > 0 || value_wh - active.latest.register_wh <= step_limit_wh)
        {
            self.activate_series(self.extend_series(active, value_wh, now));
            return (fall_wh > RESOLUTION_WH).then_some(Flag::ReadingImplausible);
        }
        // A meter that is not ready reads 0. A jump shows that the start reading may have been such a value.
        if let Some(origin) = self.origin.as_mut().filter(|origin| origin.start_wh == 0 && active.is_origin)
            && continuation.is_none()
            && fall_wh == 0
            && (origin.is_indirect || location == Location::Outlet)
        {
            (origin.ceiling_wh, active.is_origin) = (0, false);
            active.undisputed_wh = active.undisputed_wh.min(active.previous.register_wh);
        }
        self.active = Some(Series { reading_count: 0, ..active });
        // No series counts from 0: the next true reading would continue it, and add the earlier energy again.
        if value_wh == 0 {
            return Some(Flag::MeterReset);
        }
        let candidate = candidate.filter(|series| continuation.is_none() || series.first_wh == active.first_wh);
        let candidate = match candidate.or(continuation) {
            // The stalled value may have been another register's, so the count begins here.
            Some(series)
                if continuation.is_none() && self.is_stalled(&series, now) && value_wh > series.latest.register_wh =>
            {
                let is_step = value_wh - series.latest.register_wh >= RESOLUTION_WH;
                let reading_count = series.reading_count + u8::from(is_step);
                Series { reading_count, ..self.create_series(&active, value_wh, now) }
            }
            Some(series) => self.extend_series(series, value_wh, now),
            None => self.create_series(&active, value_wh, now),
        };
        self.candidate = Some(candidate);
        if candidate.reading_count >= required_count {
            self.activate_series(candidate);
        }
        Some(if fall_wh > 0 { Flag::MeterReset } else { Flag::ReadingImplausible })
    }

    fn apply_end(&mut self, end_wh: u64, location: Location, now: u64) -> Option<Flag> {
        if end_wh == 0 {
            return (self.get_register_wh() > Some(0)).then_some(Flag::MeterReset);
        }
        // No further reading can confirm a candidate, so one sample that agrees with the stop suffices.
        let flag = self.apply_sample(end_wh, location, 2, now);
        let active = self.active.as_mut()?;
        if let Some(candidate) = self.candidate {
            // The rise of a register that was reset just before the stop is recorded, but not billed.
            active.base.reported_wh += candidate.base.reported_wh.saturating_sub(active.get_estimate().reported_wh);
        }
        let (estimate, measured_after) = (active.get_estimate(), active.latest.measured_after);
        match self.measure_from_origin(end_wh, now) {
            Some(billable_wh) if self.candidate.is_some() || billable_wh != estimate.billable_wh => {
                let base = Estimate { billable_wh, ..estimate };
                self.activate_series(Series::new(self.create_point(end_wh, measured_after, now), base));
                flag.filter(|_| billable_wh < estimate.reported_wh)
            }
            _ => flag,
        }
    }

    /// Returns the energy between the start reading and `value_wh`, if both can be values of one register.
    fn measure_from_origin(&self, value_wh: u64, now: u64) -> Option<u64> {
        let origin = self.origin?;
        let energy_wh = value_wh.checked_sub(origin.start_wh)?;
        let is_plausible = (1..origin.ceiling_wh).contains(&value_wh)
            && self.is_reachable(&origin.latest, value_wh, now)
            && energy_wh <= self.compute_total_limit_wh(now);
        is_plausible.then_some(energy_wh)
    }

    /// Returns whether `series` has left the start reading, and is below it or can be a count from zero.
    fn is_unanchored(&self, series: &Series, now: u64) -> bool {
        let start_wh = self.origin.map_or(0, |origin| origin.start_wh);
        !series.is_origin && series.first_wh <= self.compute_total_limit_wh(now).max(start_wh)
    }

    /// Returns whether `series` is unanchored, and has shown no progress for a sample timeout of charging.
    fn is_stalled(&self, series: &Series, now: u64) -> bool {
        let unverified_s = self.clock.get_charging_s(now) - series.latest.verified_s;
        self.is_unanchored(series, now) && unverified_s > self.rating.sample_timeout_s
    }

    fn compute_total_limit_wh(&self, now: u64) -> u64 {
        self.rating.compute_limit_wh(now - self.started_after)
    }

    fn is_reachable(&self, point: &Point, value_wh: u64, now: u64) -> bool {
        value_wh <= point.register_wh + self.rating.compute_limit_wh(now - point.measured_after)
    }

    /// The limit on the total keeps the tolerances of many steps from adding up.
    fn is_continued_by(&self, series: &Series, value_wh: u64, now: u64) -> bool {
        value_wh >= series.latest.register_wh
            && self.is_reachable(&series.latest, value_wh, now)
            && series.base.billable_wh + (value_wh - series.first_wh) <= self.compute_total_limit_wh(now)
    }

    /// `measured_after` is that of the preceding reading.
    fn create_point(&self, register_wh: u64, measured_after: u64, now: u64) -> Point {
        let sent_after = self.clock.estimate_measurement_time(self.rating.sample_timeout_s, now);
        Point {
            register_wh,
            received_at: now,
            measured_after: measured_after.max(sent_after),
            verified_wh: register_wh,
            verified_s: self.clock.get_charging_s(now),
        }
    }

    fn extend_series(&self, mut series: Series, value_wh: u64, now: u64) -> Series {
        let latest = series.latest;
        let (is_unanchored, is_stalled) = (self.is_unanchored(&series, now), self.is_stalled(&series, now));
        let is_isolated = value_wh > latest.register_wh
            && (series.reading_count == 0
                || is_stalled && (latest.register_wh == latest.verified_wh || value_wh == latest.register_wh + 1))
            && now - latest.received_at >= self.rating.sample_timeout_s;
        if value_wh > latest.register_wh {
            let mut point = self.create_point(value_wh, latest.measured_after, now);
            // Rounding can add 1 Wh to any rise.
            let rise_wh = value_wh - latest.verified_wh - 1;
            let maximum_rise_wh = self.rating.compute_energy_wh(point.verified_s - latest.verified_s);
            if is_isolated || rise_wh * MAX_POWER_RATIO <= maximum_rise_wh {
                (point.verified_wh, point.verified_s) = (latest.verified_wh, latest.verified_s);
            }
            (series.previous, series.latest) = (latest, point);
        } else if !series.is_origin && (value_wh < RESOLUTION_WH || !self.clock.is_charging()) {
            // A register that is stuck near zero may recover to a value that includes the energy before this series.
            // One that rests in a pause may be in any unit, and has nothing to catch up on.
            series.latest.measured_after = self.create_point(value_wh, latest.measured_after, now).measured_after;
        }
        let has_progress = series.latest.verified_wh > latest.verified_wh;
        let undisputed_wh = match (is_unanchored, has_progress) {
            (false, _) => value_wh,
            (true, true) => latest.verified_wh,
            (true, false) => series.undisputed_wh,
        };
        // A repeated value confirms no unanchored series.
        let is_confirmation = !is_unanchored || has_progress;
        let reading_count = series.reading_count.saturating_add(is_confirmation.into()).max(1);
        Series { is_isolated, undisputed_wh, reading_count, ..series }
    }

    /// Returns the series that follows `active` if `value_wh` is confirmed.
    fn create_series(&self, active: &Series, value_wh: u64, now: u64) -> Series {
        let mut base = active.get_estimate();
        let is_reset = value_wh < active.latest.register_wh
            && value_wh <= self.rating.compute_limit_wh(now - active.latest.measured_after);
        let unverified_s = self.get_bound(now).unverified_s;
        let unmetered_wh = self.rating.compute_energy_wh(unverified_s);
        // A first sample that counts from zero leaves no time unmetered.
        let is_relative = base.maximum_wh == 0 && unverified_s <= self.rating.sample_timeout_s;
        base.maximum_wh += if is_relative { unmetered_wh.min(value_wh) } else { unmetered_wh };
        base.reported_wh += if is_reset { value_wh } else { 0 };
        let origin_wh = self.measure_from_origin(value_wh, now);
        base.billable_wh = origin_wh.unwrap_or(base.billable_wh);
        base.reported_wh = base.reported_wh.max(base.billable_wh);
        base.maximum_wh = base.maximum_wh.max(base.billable_wh);
        Series {
            is_origin: origin_wh.is_some(),
            is_jump: origin_wh.is_none() && self.origin.is_some_and(|origin| value_wh > origin.latest.register_wh),
            ..Series::new(self.create_point(value_wh, active.latest.measured_after, now), base)
        }
    }

    fn activate_series(&mut self, series: Series) {
        match &mut self.origin {
            Some(origin) if series.is_jump => origin.ceiling_wh = origin.ceiling_wh.min(series.first_wh),
            // A register that creeps, as one in the wrong unit does, must not make the stop reading implausible.
            Some(origin)
                if series.is_origin
                    && series.latest.register_wh == series.latest.verified_wh
                    && series.latest.register_wh > origin.latest.register_wh =>
            {
                origin.latest = series.latest;
            }
            _ => {}
        }
        (self.active, self.candidate) = (Some(series), None);
    }
}

impl Series {
    fn new(first: Point, base: Estimate) -> Self {
        Self {
            first_wh: first.register_wh,
            base,
            is_origin: false,
            is_jump: false,
            reading_count: 1,
            previous: first,
            latest: first,
            is_isolated: false,
            undisputed_wh: first.register_wh,
        }
    }

    /// Applies a reading below the latest one. A fall of at most `step_limit_wh` shows that the latest was a spike.
    fn apply_contradiction(&mut self, value_wh: u64, step_limit_wh: u64, rating: Rating) {
        if value_wh >= self.first_wh.max(1) {
            self.undisputed_wh = self.undisputed_wh.min(value_wh);
        }
        let value_wh = if self.is_isolated { value_wh.max(self.previous.register_wh) } else { value_wh };
        if value_wh < self.previous.register_wh {
            return;
        }
        if self.latest.register_wh - value_wh <= step_limit_wh {
            (self.latest, self.undisputed_wh) = (self.previous, self.undisputed_wh.min(self.previous.register_wh));
        } else {
            // A spike or a reset. The bill and the bound must hold in both cases.
            let rise_s = rating.compute_duration_s(self.latest.register_wh - self.previous.register_wh);
            self.latest.verified_s = self.latest.verified_s.min(self.previous.verified_s + rise_s);
            self.undisputed_wh = self.undisputed_wh.min(value_wh);
        }
    }

    fn get_estimate(&self) -> Estimate {
        let billable_wh = self.base.billable_wh + (self.undisputed_wh - self.first_wh);
        Estimate { billable_wh, ..self.base.add_energy(self.latest.register_wh - self.first_wh) }
    }
}

impl Estimate {
    fn add_energy(self, energy_wh: u64) -> Self {
        Self {
            billable_wh: self.billable_wh + energy_wh,
            reported_wh: self.reported_wh + energy_wh,
            maximum_wh: self.maximum_wh + energy_wh,
        }
    }
}
