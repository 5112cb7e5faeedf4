//! How a cooperative's drivers spread their visits: five public numbers, which are the priors of every wallet.
//!
//! The office fits them to past traffic by maximum marginal likelihood (empirical Bayes).

use std::array::from_fn;

use crate::habit::compute_unranked_likelihood;
use crate::ranking::{ByHabitCount, MAX_HABIT_COUNT, Rankings};
use crate::{Atlas, Forecast};

/// Distance between the exploration ratios that a wallet evaluates, as a natural logarithm.
const EXPLORATION_STEP: f64 = 0.6;
/// A wallet evaluates the exploration ratios within this many standard deviations of the median.
const EXPLORATION_SPAN: f64 = 1.5;
/// With fewer drivers, a fit would describe individuals.
const MIN_SAMPLE_SIZE: usize = 20;
/// Bounds the work of a fit.
const MAX_SAMPLE_SIZE: usize = 2_000;
/// The exploration ratios at which a fit tabulates likelihoods: 0.01 to 8, in equal steps of the logarithm.
const GRID_SIZE: usize = 20;
const GRID_START: f64 = 0.01;
const GRID_STEP: f64 = 0.35;
/// The factors by which a fit varies each parameter, in turn.
const SEARCH_FACTORS: [f64; 4] = [2.0, 1.4, 1.15, 1.05];

const PARAMETER_COUNT: usize = 5;
/// The range of each parameter, in the order of [`Population::to_array`]. The lower bounds of the spreads and of the
/// unranked share keep a wallet able to follow an atypical driver. So does the upper bound of the exploration ratio:
/// the prior weights reflect the driver's own valleys, so pure exploration would fit past visits too well.
const PARAMETER_RANGES: [(f64, f64); PARAMETER_COUNT] =
    [(0.02, 1.0), (0.2, 1.2), (1.0, 12.0), (0.2, 1.5), (0.02, 0.98)];

/// A log-normal distribution.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LogNormal {
    pub median: f64,
    /// Standard deviation of the natural logarithm.
    pub spread: f64,
}

impl LogNormal {
    /// Returns probabilities that sum to 1, in proportion to the density of the logarithm at each of `values`.
    fn discretize<const N: usize>(self, values: [f64; N]) -> [f64; N] {
        let deviations = values.map(|value| libm::log(value / self.median) / self.spread);
        let densities = deviations.map(|deviation| libm::exp(-deviation * deviation / 2.0));
        let total: f64 = densities.iter().sum();
        densities.map(|density| density / total)
    }
}

/// The distribution of habits over drivers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Population {
    /// A driver's visits outside any habit, per habitual visit to the most used charger.
    pub exploration_ratio: LogNormal,
    /// The number of a driver's habitual chargers.
    pub habit_count: LogNormal,
    /// The share of drivers whose visits do not follow Zipf's law.
    pub unranked_share: f64,
}

/// A wide prior, for a cooperative without past traffic.
impl Default for Population {
    fn default() -> Self {
        Self::from_array([0.3, 1.0, 5.0, 0.8, 0.2])
    }
}

/// One driver's likelihoods under each model.
struct Likelihoods {
    ranked: [ByHabitCount; GRID_SIZE],
    unranked: f64,
}

impl Population {
    /// Fits the population to the histories of all drivers, or to an evenly spaced sample of 2,000 or fewer. Returns
    /// `None` for fewer than 20 drivers with visits.
    pub fn fit_histories(atlas: &Atlas, forecasts: &[Forecast]) -> Option<Self> {
        let active = Vec::from_iter(forecasts.iter().filter(|forecast| forecast.has_visits()));
        if active.len() < MIN_SAMPLE_SIZE {
            return None;
        }
        let tabulate_likelihoods = |forecast: &&Forecast| {
            let observations = forecast.collect_observations(atlas, &|_| true);
            let rankings = Rankings::new(&observations);
            Likelihoods {
                ranked: list_grid_ratios().map(|ratio| rankings.evaluate_ratio(ratio).list_likelihoods()),
                unranked: compute_unranked_likelihood(&observations),
            }
        };
        let sample =
            Vec::from_iter(active.iter().step_by(active.len().div_ceil(MAX_SAMPLE_SIZE)).map(tabulate_likelihoods));

        // Coordinate ascent. It ends because the score rises strictly, within a finite set of points.
        let (mut best, mut best_score) = (Self::default(), Self::default().compute_log_likelihood(&sample));
        for factor in SEARCH_FACTORS {
            loop {
                let neighbors = (0..PARAMETER_COUNT).flat_map(|index| [(index, factor), (index, 1.0 / factor)]);
                let previous_score = best_score;
                for (index, factor) in neighbors {
                    let mut parameters = best.to_array();
                    parameters[index] *= factor;
                    let neighbor = Self::from_array(parameters).clamp_parameters();
                    let score = neighbor.compute_log_likelihood(&sample);
                    if score > best_score {
                        (best, best_score) = (neighbor, score);
                    }
                }
                if best_score == previous_score {
                    break;
                }
            }
        }
        Some(best)
    }

    /// Moves each parameter into its supported range, and a NaN to the lower bound.
    pub(crate) fn clamp_parameters(self) -> Self {
        let parameters = self.to_array();
        Self::from_array(from_fn(|index| {
            parameters[index].max(PARAMETER_RANGES[index].0).min(PARAMETER_RANGES[index].1)
        }))
    }

    pub(crate) fn list_habit_count_priors(&self) -> ByHabitCount {
        self.habit_count.discretize::<MAX_HABIT_COUNT>(from_fn(|index| (index + 1) as f64))
    }

    /// Returns `(exploration ratio, probability)` pairs: one for a narrow distribution, at most 7.
    pub(crate) fn list_exploration_priors(&self) -> impl Iterator<Item = (f64, f64)> {
        const MAX_STEP_COUNT: usize = 3;
        let LogNormal { median, spread } = self.exploration_ratio;
        let ratios: [f64; 2 * MAX_STEP_COUNT + 1] =
            from_fn(|index| median * libm::exp((index as f64 - MAX_STEP_COUNT as f64) * EXPLORATION_STEP));
        let step_count = (EXPLORATION_SPAN * spread / EXPLORATION_STEP) as usize;
        let priors = ratios.into_iter().zip(self.exploration_ratio.discretize(ratios));
        priors.skip(MAX_STEP_COUNT.saturating_sub(step_count)).take(2 * step_count + 1)
    }

    fn compute_log_likelihood(&self, sample: &[Likelihoods]) -> f64 {
        let ratio_priors = self.exploration_ratio.discretize(list_grid_ratios());
        let habit_count_priors = self.list_habit_count_priors();
        let compute_evidence = |likelihoods: &Likelihoods| {
            let by_ratio = likelihoods.ranked.map(|row| compute_dot_product(&row, &habit_count_priors));
            let ranked = compute_dot_product(&by_ratio, &ratio_priors);
            ranked * (1.0 - self.unranked_share) + likelihoods.unranked * self.unranked_share
        };
        sample.iter().map(|likelihoods| libm::log(compute_evidence(likelihoods))).sum()
    }

    fn to_array(self) -> [f64; PARAMETER_COUNT] {
        let Self { exploration_ratio, habit_count, unranked_share } = self;
        [exploration_ratio.median, exploration_ratio.spread, habit_count.median, habit_count.spread, unranked_share]
    }

    fn from_array(parameters: [f64; PARAMETER_COUNT]) -> Self {
        Self {
            exploration_ratio: LogNormal { median: parameters[0], spread: parameters[1] },
            habit_count: LogNormal { median: parameters[2], spread: parameters[3] },
            unranked_share: parameters[4],
        }
    }
}

fn list_grid_ratios() -> [f64; GRID_SIZE] {
    from_fn(|index| GRID_START * libm::exp(index as f64 * GRID_STEP))
}

fn compute_dot_product(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}
