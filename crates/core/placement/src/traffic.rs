//! The cooperative's past sessions, from which the office sizes rescue allowances.

use cowbridge_ids::{ChargerId, DAY_S};

/// A cap has to cover the variation of the debts, which grows with the square root of the demand.
const CAP_EXPONENT: f64 = 0.5;
/// Share of the mean demand that is added to every charger's, so that one without any gets a useful cap too.
const MIN_DEMAND_SHARE: f64 = 0.05;

#[derive(Clone, Copy, Debug)]
pub struct PastSession {
    pub time: i64,
    pub driver: u32,
    pub charger: ChargerId,
    pub energy_wh: u32,
}

#[derive(Clone, Debug)]
pub struct Traffic {
    /// From the first session to the last, and at least 1.
    pub day_count: f64,
    /// By charger.
    pub daily_sales_wh: Vec<f64>,
    /// By charger: the sum of each of its drivers' mean session there. Wallets place credit for regular visits, so this
    /// predicts advances better than the sales do.
    pub visitor_demand_wh: Vec<f64>,
}

impl Traffic {
    pub fn new(sessions: impl IntoIterator<Item = PastSession>) -> Self {
        let (mut sales_wh, mut first_time, mut last_time) = (Vec::new(), i64::MAX, i64::MIN);
        let mut visits = Vec::new();
        for PastSession { time, driver, charger, energy_wh } in sessions {
            visits.extend((energy_wh > 0).then_some((charger, driver, energy_wh)));
            sales_wh.resize(sales_wh.len().max(charger.to_index() + 1), 0.0);
            sales_wh[charger] += f64::from(energy_wh);
            (first_time, last_time) = (first_time.min(time), last_time.max(time));
        }
        let day_count = last_time.saturating_sub(first_time).max(DAY_S) as f64 / DAY_S as f64;
        let mut visitor_demand_wh = vec![0.0; sales_wh.len()];
        visits.sort_unstable();
        for visits in visits.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            visitor_demand_wh[visits[0].0] +=
                visits.iter().map(|it| f64::from(it.2)).sum::<f64>() / visits.len() as f64;
        }
        let daily_sales_wh = sales_wh.into_iter().map(|sales_wh| sales_wh / day_count).collect();
        Self { day_count, daily_sales_wh, visitor_demand_wh }
    }

    /// Returns what all chargers sell in `day_count` average days, to the nearest kWh.
    pub fn compute_sales_wh(&self, day_count: f64) -> u64 {
        ((self.daily_sales_wh.iter().sum::<f64>() * day_count / 1e3).round() * 1e3) as u64
    }
}

/// Returns each charger's share of the sum of the caps, given any measure of the demand for its advances.
pub fn compute_cap_shares(demands: &[f64]) -> Vec<f64> {
    let min_demand = (MIN_DEMAND_SHARE * demands.iter().sum::<f64>() / demands.len() as f64).max(1.0);
    let weights = Vec::from_iter(demands.iter().map(|demand| libm::pow(demand + min_demand, CAP_EXPONENT)));
    let total_weight: f64 = weights.iter().sum();
    weights.into_iter().map(|weight| weight / total_weight).collect()
}
