//! The posterior of each charger's share of a driver's visits.
//!
//! A charger is either *habitual* for the driver, with a large share, or *occasional*, with the
//! driver's exploration rate times the charger's prior weight. Each share is gamma distributed, and
//! visit counts are Poisson. The habitual mean is set so that the mixture's mean equals the prior
//! weight: over all drivers, the model reproduces the public traffic figures.
//!
//! Two parameters are fitted to each driver by expectation maximization: the exploration rate, and
//! the habit density, which grows with the number of habitual chargers.

const ITERATION_COUNT: usize = 4;
const HABITUAL_SHAPE: f64 = 1.5;
const OCCASIONAL_SHAPE: f64 = 2.5;
const PRIOR_HABIT_DENSITY: f64 = 20.0;
/// Weight of [`PRIOR_HABIT_DENSITY`], in habitual chargers.
const PRIOR_HABIT_COUNT: f64 = 5.0;
const PRIOR_EXPLORATION_RATE: f64 = 0.15;
/// Weight of [`PRIOR_EXPLORATION_RATE`], in visits.
const PRIOR_VISIT_COUNT: f64 = 8.0;
/// Keeps the habitual mean above the occasional one.
const MAX_EXPLORATION_RATE: f64 = 0.9;

/// What is known about one charger.
pub(crate) struct Observation {
    pub charger: u32,
    /// Prior share of the visits; positive.
    pub weight: f64,
    /// Decayed visit count.
    pub count: f64,
}

/// The posterior of a charger's share of the visits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Share {
    /// Positive.
    pub mean: f64,
    /// Variance divided by the square of the mean.
    pub relative_variance: f64,
}

/// Returns one share per observation. The means are not normalized.
pub(crate) fn estimate_shares(observations: &[Observation]) -> Vec<Share> {
    let total_count: f64 = observations.iter().map(|observation| observation.count).sum();
    let shape_terms: Vec<f64> = observations.iter().map(|observation| get_shape_term(observation.count)).collect();
    let mut shares = vec![Share::default(); observations.len()];
    let (mut habit_density, mut exploration_rate) = (PRIOR_HABIT_DENSITY, PRIOR_EXPLORATION_RATE);
    for _ in 0..ITERATION_COUNT {
        // Each parameter is re-estimated as events / exposure, starting from its prior's.
        let (mut habit_count, mut habit_exposure) = (PRIOR_HABIT_COUNT, PRIOR_HABIT_COUNT / PRIOR_HABIT_DENSITY);
        let (mut exploration_count, mut exploration_exposure) =
            (PRIOR_EXPLORATION_RATE * PRIOR_VISIT_COUNT, PRIOR_VISIT_COUNT);
        for ((&Observation { weight, count, .. }, shape_term), share) in
            observations.iter().zip(&shape_terms).zip(&mut shares)
        {
            // The first two terms of exp(x) - 1, the odds that a Poisson count of mean x is not 0.
            let prior_odds = habit_density * weight * (1.0 + habit_density * weight / 2.0);
            let prior_probability = prior_odds / (1.0 + prior_odds);
            let occasional_mean = exploration_rate * weight;
            let occasional = Gamma::from_mean(occasional_mean, OCCASIONAL_SHAPE);
            let habitual =
                Gamma::from_mean(occasional_mean + (weight - occasional_mean) / prior_probability, HABITUAL_SHAPE);
            let log_ratio =
                shape_term + occasional.get_rate_term(count, total_count) - habitual.get_rate_term(count, total_count);
            let habit_probability = prior_odds / (prior_odds + libm::exp(log_ratio));

            let [habitual, occasional] = [habitual, occasional].map(|prior| prior.observe_visits(count, total_count));
            let mix_moments = |get_moment: fn(Gamma) -> f64| {
                habit_probability * get_moment(habitual) + (1.0 - habit_probability) * get_moment(occasional)
            };
            let mean = mix_moments(Gamma::get_mean);
            *share = Share { mean, relative_variance: mix_moments(Gamma::get_second_moment) / (mean * mean) - 1.0 };

            habit_count += habit_probability;
            habit_exposure += prior_probability / habit_density;
            exploration_count += (1.0 - habit_probability) * count;
            exploration_exposure += (1.0 - habit_probability) * weight * total_count;
        }
        habit_density = habit_count / habit_exposure;
        exploration_rate = (exploration_count / exploration_exposure).min(MAX_EXPLORATION_RATE);
    }
    shares
}

/// Returns the part of the log likelihood ratio, occasional to habitual, that is free of the rates.
fn get_shape_term(count: f64) -> f64 {
    let get_log_rising_factorial = |shape| libm::lgamma(shape + count) - libm::lgamma(shape);
    get_log_rising_factorial(OCCASIONAL_SHAPE) - get_log_rising_factorial(HABITUAL_SHAPE)
}

#[derive(Clone, Copy)]
struct Gamma {
    shape: f64,
    rate: f64,
}

impl Gamma {
    fn from_mean(mean: f64, shape: f64) -> Self {
        Self { shape, rate: shape / mean }
    }

    /// Returns the posterior after `count` of `total_count` visits.
    fn observe_visits(self, count: f64, total_count: f64) -> Self {
        Self { shape: self.shape + count, rate: self.rate + total_count }
    }

    /// Returns the part of the negative binomial log likelihood of `count` that depends on `rate`.
    fn get_rate_term(self, count: f64, total_count: f64) -> f64 {
        let visit_term = if count > 0.0 { count * libm::log(self.rate + total_count) } else { 0.0 };
        -self.shape * libm::log1p(total_count / self.rate) - visit_term
    }

    fn get_mean(self) -> f64 {
        self.shape / self.rate
    }

    fn get_second_moment(self) -> f64 {
        self.get_mean() * (self.shape + 1.0) / self.rate
    }
}
