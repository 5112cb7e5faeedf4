//! The posterior of each charger's share of a driver's visits.
//!
//! It averages two models by their evidence. In the ranked one ([`crate::ranking`]) the shares follow Zipf's law, which
//! extracts more from a few dozen visits. In the unranked one they are Dirichlet distributed around the prior weights,
//! which fits any driver once the history is long enough. The [`Population`] supplies the priors.

use crate::Population;
use crate::ranking::Rankings;

/// Weight of the prior in the unranked model, in visits.
const CONCENTRATION: f64 = 4.0;

/// What is known about one charger.
pub(crate) struct Observation {
    pub charger: u32,
    /// Prior share of the visits; positive.
    pub weight: f64,
    /// Decayed visit count.
    pub count: f64,
}

impl Observation {
    pub fn is_visited(&self) -> bool {
        self.count > 0.0
    }
}

/// Weighted sums of a charger's share of the visits, and of its square.
#[derive(Clone, Copy, Default)]
pub(crate) struct ShareMoments {
    weight: f64,
    sum: f64,
    square_sum: f64,
}

impl ShareMoments {
    pub fn add_value(&mut self, weight: f64, share: f64) {
        self.weight += weight;
        self.sum += weight * share;
        self.square_sum += weight * share * share;
    }

    pub fn get_mean(&self) -> f64 {
        self.sum / self.weight
    }

    /// Returns the variance divided by the square of the mean.
    pub fn get_relative_variance(&self) -> f64 {
        (self.square_sum / self.sum / self.get_mean() - 1.0).max(0.0)
    }
}

/// Returns one posterior per observation, with a positive mean. The weights of `observations` must sum to 1.
pub(crate) fn estimate_shares(observations: &[Observation], population: &Population) -> Vec<ShareMoments> {
    let mut moments =
        estimate_unranked_shares(observations, population.unranked_share * compute_unranked_likelihood(observations));
    let rankings = Rankings::new(observations);
    let habit_count_priors = population.list_habit_count_priors();
    for (exploration_ratio, probability) in population.list_exploration_priors() {
        let priors = habit_count_priors.map(|prior| prior * probability * (1.0 - population.unranked_share));
        rankings.evaluate_ratio(exploration_ratio).add_moments(&priors, &mut moments);
    }
    moments
}

/// Returns the likelihood of the visits in the unranked model, divided by that under their empirical frequencies. It is
/// large enough for its products with shares not to underflow, so this model takes over where all likelihoods do.
pub(crate) fn compute_unranked_likelihood(observations: &[Observation]) -> f64 {
    const MIN_LIKELIHOOD: f64 = 1e-250;
    let total_count: f64 = observations.iter().map(|observation| observation.count).sum();
    let get_log_rising_factorial = |base, count| libm::lgamma(base + count) - libm::lgamma(base);
    let get_term = |&Observation { weight, count, .. }: &Observation| {
        get_log_rising_factorial(CONCENTRATION * weight, count) - count * libm::log(count / total_count)
    };
    let sum: f64 = observations.iter().filter(|observation| observation.is_visited()).map(get_term).sum();
    libm::exp(sum - get_log_rising_factorial(CONCENTRATION, total_count)).max(MIN_LIKELIHOOD)
}

/// Returns the moments of the Dirichlet posterior, weighted by `evidence`.
fn estimate_unranked_shares(observations: &[Observation], evidence: f64) -> Vec<ShareMoments> {
    let total = CONCENTRATION + observations.iter().map(|observation| observation.count).sum::<f64>();
    let build_moments = |observation: &Observation| {
        let parameter = CONCENTRATION * observation.weight + observation.count;
        let sum = evidence * parameter / total;
        ShareMoments { weight: evidence, sum, square_sum: sum * (parameter + 1.0) / (total + 1.0) }
    };
    observations.iter().map(build_moments).collect()
}
