//! Sessions that continue a cooperative's past ones.
//!
//! Repeating the past would flatter a wallet that has learned from it. So part of each driver's visits goes to chargers
//! that they have not used: as much as absolute discounting attributes to chance.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cowbridge_ids::ChargerId;

use crate::{ChargerMap, PastSession};

/// Bounds the work: further valleys and repetitions are left out.
const MAX_SESSION_COUNT: usize = 120_000;
/// Of chargers, until one is new to the driver.
const MAX_DRAW_COUNT: usize = 16;
/// The visits that are kept still repeat, so a wallet learns them too well.
/// `journal/decisions/credit/allowance-plan.md` has other factors.
const DISCOUNT_FACTOR: f64 = 1.1;
const HORIZON_S: i64 = 12 * 7 * 86_400;

/// A seeded sequence, SplitMix64, so that an estimate is repeatable.
#[derive(Default)]
pub(crate) struct RandomSequence(u64);

impl RandomSequence {
    /// Returns a number from 0 up to, and without, 1.
    pub fn draw_uniform(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((bits ^ bits >> 31) >> 11) as f64 / (1_u64 << 53) as f64
    }

    pub fn draw_exponential(&mut self, mean_s: f64) -> i64 {
        (-mean_s * libm::log(1.0 - self.draw_uniform())) as i64
    }
}

/// The chargers of single visits. Each is drawn once per round, so that a charger keeps its share of them.
#[derive(Default)]
struct ChargerPool {
    chargers: Vec<ChargerId>,
    undrawn: Vec<ChargerId>,
}

impl ChargerPool {
    fn draw_charger(
        &mut self,
        random: &mut RandomSequence,
        is_preferred: impl Fn(ChargerId) -> bool,
    ) -> Option<ChargerId> {
        if self.undrawn.len() <= self.chargers.len() / 4 {
            self.undrawn.extend(&self.chargers);
        }
        let indexes = [(); MAX_DRAW_COUNT].map(|()| (random.draw_uniform() * self.undrawn.len() as f64) as usize);
        self.undrawn.first()?;
        Some(
            self.undrawn.swap_remove(
                indexes.into_iter().find(|&index| is_preferred(self.undrawn[index])).unwrap_or(indexes[0]),
            ),
        )
    }
}

/// Returns the sessions of the drivers of the first valleys. Whole valleys keep the load on each of their chargers'
/// caps.
pub(crate) fn sample_sessions(charger_map: &ChargerMap, sessions: &[PastSession]) -> Vec<PastSession> {
    let (mut home_valleys, mut session_counts) = (HashMap::new(), BTreeMap::<_, usize>::new());
    for session in sessions {
        let valley = *home_valleys.entry(session.driver).or_insert_with(|| charger_map.get_valley_id(session.charger));
        *session_counts.entry(valley).or_default() += 1;
    }
    let mut sample_size = 0;
    session_counts.retain(|_, &mut count| {
        sample_size += count;
        sample_size - count < MAX_SESSION_COUNT
    });
    let drivers =
        BTreeSet::from_iter(home_valleys.into_iter().filter(|it| session_counts.contains_key(&it.1)).map(|it| it.0));
    sessions.iter().copied().filter(|session| drivers.contains(&session.driver)).collect()
}

/// Returns up to twelve weeks of sessions after `past`, in time order like those.
pub(crate) fn continue_sessions(charger_map: &ChargerMap, past: &[PastSession]) -> Vec<PastSession> {
    let Some((first, last)) = past.first().zip(past.last()) else { return Vec::new() };
    let mut visit_counts = HashMap::<_, u32>::new();
    past.iter().for_each(|session| *visit_counts.entry((session.driver, session.charger)).or_default() += 1);
    let count_pairs = |count| visit_counts.values().filter(|&&it| it == count).count() as f64;
    let discount = DISCOUNT_FACTOR * count_pairs(1) / (count_pairs(1) + 2.0 * count_pairs(2)).max(1.0);
    let mut valley_counts = HashMap::<_, u32>::new();
    past.iter()
        .for_each(|it| *valley_counts.entry((it.driver, charger_map.get_valley_id(it.charger))).or_default() += 1);
    let (mut pools, mut trip_pool) = (BTreeMap::<_, ChargerPool>::new(), ChargerPool::default());
    for &PastSession { driver, charger, .. } in past.iter().filter(|it| visit_counts[&(it.driver, it.charger)] == 1) {
        let valley = charger_map.get_valley_id(charger);
        let pool = if valley_counts[&(driver, valley)] > 1 { pools.entry(valley).or_default() } else { &mut trip_pool };
        pool.chargers.push(charger);
    }
    let (period_s, mut random) = (last.time.saturating_sub(first.time).max(86_400), RandomSequence::default());
    let repeated =
        (1..).flat_map(|index: i64| past.iter().map(move |session| (index.saturating_mul(period_s), session)));
    let shifted =
        repeated.map(|(shift_s, &session)| PastSession { time: session.time.saturating_add(shift_s), ..session });
    let end_time = first.time.saturating_add(period_s).saturating_add(HORIZON_S);
    let vary_charger = |mut session: PastSession| {
        let (PastSession { driver, charger, .. }, valley) = (session, charger_map.get_valley_id(session.charger));
        let visit_count = visit_counts[&(driver, charger)];
        if random.draw_uniform() * f64::from(visit_count) < discount {
            // A single visit to a valley was a trip, and the next one goes elsewhere.
            let pool =
                pools.get_mut(&valley).filter(|_| valley_counts[&(driver, valley)] > 1).unwrap_or(&mut trip_pool);
            session.charger =
                pool.draw_charger(&mut random, |drawn| !visit_counts.contains_key(&(driver, drawn))).unwrap_or(charger);
        }
        session
    };
    shifted
        .take_while(|session| session.time < end_time)
        .take(past.len().max(MAX_SESSION_COUNT))
        .map(vary_charger)
        .collect()
}
