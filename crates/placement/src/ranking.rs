//! The posterior over rankings of a driver's habitual chargers.
//!
//! A driver has up to [`MAX_HABIT_COUNT`] habitual chargers, drawn without replacement in proportion to their prior
//! weights. The one of rank `r` is visited at a rate of `1 / r` (Zipf's law). In addition, every charger is visited at
//! the *exploration ratio* times its weight. The visit counts are multinomial in those rates.
//!
//! Ranks of similar rate form a tier. The likelihood of a partial assignment of chargers to tiers then depends on the
//! rest only through the number of chargers in each tier, so the forward-backward algorithm sums over all assignments.

use std::array::from_fn;

use crate::habit::{Observation, ShareMoments};

pub(crate) const MAX_HABIT_COUNT: usize = 12;
const TIER_COUNT: usize = 4;
/// Ranks 1, 2, 3 to 4, and 5 to 12.
const TIER_SIZES: [usize; TIER_COUNT] = [1, 1, 2, 8];
/// The mean of `1 / r` over the ranks of a tier; for the last tier, over its first half.
const TIER_RATES: [f64; TIER_COUNT] = [1.0, 0.5, 0.29, 0.16];
/// The draws that follow one in each tier, each weighted by the inverse of the weight that is left, for a typical driver.
const LATER_DRAW_COUNTS: [f64; TIER_COUNT] = [13.0, 10.5, 7.5, 2.0];
/// An unvisited charger of lower weight has tier weights that are nearly proportional to its weight.
const MAX_POOLED_WEIGHT: f64 = 0.04;
/// A state's index is its chargers per tier, as a mixed-radix number with these strides.
const TIER_STRIDES: [usize; TIER_COUNT] = [54, 27, 9, 1];
const STATE_COUNT: usize = 108;
/// Approximates the sum of the habitual rates. It only scales intermediate values into the range of `f64`.
const TYPICAL_HABIT_RATE: f64 = 2.0;

type StateWeights = [f64; STATE_COUNT];
/// Element `i` concerns a driver with `i + 1` habitual chargers.
pub(crate) type ByHabitCount = [f64; MAX_HABIT_COUNT];

/// The weights of one charger's alternatives: to be occasional, or to be habitual in each tier.
struct Step {
    occasional: f64,
    habitual: [f64; TIER_COUNT],
}

impl Step {
    fn apply_forward(&self, before: &StateWeights) -> StateWeights {
        let mut after = before.map(|weight| weight * self.occasional);
        for (tier, factor) in self.habitual.into_iter().enumerate() {
            visit_transitions(tier, |from, to| after[to] += before[from] * factor);
        }
        after
    }

    fn apply_backward(&self, after: &StateWeights) -> StateWeights {
        let mut before = after.map(|weight| weight * self.occasional);
        for (tier, factor) in self.habitual.into_iter().enumerate() {
            visit_transitions(tier, |from, to| before[from] += after[to] * factor);
        }
        before
    }
}

fn count_chargers(state: usize, tier: usize) -> usize {
    state / TIER_STRIDES[tier] % (TIER_SIZES[tier] + 1)
}

/// Calls `visit(from, to)` for each pair of states in which `to` has one more charger in `tier`.
#[inline(always)]
fn visit_transitions(tier: usize, mut visit: impl FnMut(usize, usize)) {
    let (stride, size) = (TIER_STRIDES[tier], TIER_SIZES[tier]);
    for block_start in (0..STATE_COUNT).step_by(stride * (size + 1)) {
        (block_start..block_start + stride * size).for_each(|from| visit(from, from + stride));
    }
}

/// Returns, per tier, the total weight of the paths that add a charger to it between `forward` and `backward`.
fn sum_transitions(forward: &StateWeights, backward: &StateWeights) -> [f64; TIER_COUNT] {
    from_fn(|tier| {
        let mut sum = 0.0;
        visit_transitions(tier, |from, to| sum += forward[from] * backward[to]);
        sum
    })
}

/// Returns the state and the sum of the habitual rates for each habit count. Tiers fill in order.
fn list_complete_states() -> [(usize, f64); MAX_HABIT_COUNT] {
    let mut tiers = (0..TIER_COUNT).flat_map(|tier| std::iter::repeat_n(tier, TIER_SIZES[tier]));
    let (mut state, mut rate) = (0, 0.0);
    from_fn(|_| {
        let tier = tiers.next().expect("TIER_SIZES sums to MAX_HABIT_COUNT");
        (state, rate) = (state + TIER_STRIDES[tier], rate + TIER_RATES[tier]);
        (state, rate)
    })
}

/// Returns a charger's prior weight in each tier.
///
/// In a draw without replacement, a charger raises the probability of each later draw by about `1 / (1 - weight)`. The
/// exponential stands for that product, and gives the busiest chargers the first ranks.
fn list_tier_weights(weight: f64) -> [f64; TIER_COUNT] {
    LATER_DRAW_COUNTS.map(|draw_count| weight * libm::exp(weight * draw_count))
}

/// Returns whether a charger is in the pool, which takes one step for all its chargers.
fn is_pooled(observation: &Observation) -> bool {
    !observation.is_visited() && observation.weight < MAX_POOLED_WEIGHT
}

/// Returns the state weights after all draws from the pool: those of draws with replacement, times the probability that
/// the draws are distinct. That is exact if the chargers' tier weights are proportional to `weights`.
fn draw_from_pool(pool_weights: [f64; TIER_COUNT], weights: impl Iterator<Item = f64> + Clone) -> StateWeights {
    let total_weight: f64 = weights.clone().sum();
    // By number of draws.
    let mut distinct_probabilities = [0.0; MAX_HABIT_COUNT + 1];
    distinct_probabilities[0] = 1.0;
    for probability in weights.map(|weight| weight / total_weight) {
        for count in (1..=MAX_HABIT_COUNT).rev() {
            distinct_probabilities[count] += distinct_probabilities[count - 1] * probability * count as f64;
        }
    }
    let mut pooled = [1.0; STATE_COUNT];
    for (tier, pool_weight) in pool_weights.into_iter().enumerate() {
        // `n` unordered draws have the weight `pool_weight^n / n!`.
        visit_transitions(tier, |from, to| pooled[to] = pooled[from] * pool_weight / count_chargers(to, tier) as f64);
    }
    from_fn(|state| {
        pooled[state] * distinct_probabilities[(0..TIER_COUNT).map(|tier| count_chargers(state, tier)).sum::<usize>()]
    })
}

/// What one driver's rankings share across exploration ratios.
pub(crate) struct Rankings<'a> {
    observations: &'a [Observation],
    /// One per observation.
    tier_weights: Vec<[f64; TIER_COUNT]>,
    /// The sum of `tier_weights` over the pool.
    pool_weights: [f64; TIER_COUNT],
    total_count: f64,
    /// The state weights after all draws from the pool.
    pooled: StateWeights,
    /// The total prior weight of each state, which normalizes the prior of its assignments.
    normalizers: StateWeights,
}

impl<'a> Rankings<'a> {
    /// The weights of `observations` must sum to 1.
    pub fn new(observations: &'a [Observation]) -> Self {
        let tier_weights = Vec::from_iter(observations.iter().map(|observation| list_tier_weights(observation.weight)));
        let chargers = observations.iter().zip(&tier_weights);
        let pool = chargers.clone().filter(|(observation, _)| is_pooled(observation));
        let pool_weights = from_fn(|tier| pool.clone().map(|(_, weights)| weights[tier]).sum());
        let pooled = draw_from_pool(pool_weights, pool.map(|(observation, _)| observation.weight));
        let normalizers = chargers
            .filter(|(observation, _)| !is_pooled(observation))
            .fold(pooled, |weights, (_, &habitual)| Step { occasional: 1.0, habitual }.apply_forward(&weights));
        let total_count = observations.iter().map(|observation| observation.count).sum();
        Self { observations, tier_weights, pool_weights, total_count, pooled, normalizers }
    }

    /// Runs the forward algorithm.
    pub fn evaluate_ratio(&self, exploration_ratio: f64) -> Evaluation<'_> {
        let rate_scale = exploration_ratio + TYPICAL_HABIT_RATE;
        let build_step = |(observation, tier_weights): (&Observation, &[f64; TIER_COUNT])| {
            let &Observation { weight, count, .. } = observation;
            let get_likelihood = |habitual_rate: f64| {
                let share = (habitual_rate + exploration_ratio * weight) / rate_scale;
                if observation.is_visited() {
                    libm::exp(count * libm::log(share * self.total_count / count))
                } else {
                    1.0
                }
            };
            let habitual = from_fn(|tier| tier_weights[tier] * get_likelihood(TIER_RATES[tier]));
            Step { occasional: get_likelihood(0.0), habitual }
        };
        let chargers = self.observations.iter().zip(&self.tier_weights);
        let steps = Vec::from_iter(chargers.filter(|(observation, _)| !is_pooled(observation)).map(build_step));
        let mut forward = Vec::with_capacity(steps.len() + 1);
        forward.push(self.pooled);
        for (index, step) in steps.iter().enumerate() {
            forward.push(step.apply_forward(&forward[index]));
        }
        let final_factors = list_complete_states().map(|(state, rate)| match self.normalizers[state] {
            // A state is unreachable if it has more habits than there are chargers.
            normalizer if !normalizer.is_normal() => 0.0,
            normalizer => libm::pow(rate_scale / (exploration_ratio + rate), self.total_count) / normalizer,
        });
        Evaluation { rankings: self, exploration_ratio, steps, forward, final_factors }
    }
}

/// One driver's rankings at one exploration ratio.
pub(crate) struct Evaluation<'a> {
    rankings: &'a Rankings<'a>,
    exploration_ratio: f64,
    /// One per charger outside the pool.
    steps: Vec<Step>,
    /// Element `i` holds the state weights before `steps[i]`; the last one, after all steps.
    forward: Vec<StateWeights>,
    final_factors: ByHabitCount,
}

impl Evaluation<'_> {
    /// Returns the likelihoods of the visits, divided by their likelihood under their own empirical frequencies.
    pub fn list_likelihoods(&self) -> ByHabitCount {
        let states = list_complete_states();
        from_fn(|index| self.forward[self.steps.len()][states[index].0] * self.final_factors[index])
    }

    /// Runs the backward algorithm. It adds each charger's posterior moments to `moments`, weighted by the evidence:
    /// the sum of `priors` times the likelihoods.
    pub fn add_moments(&self, priors: &ByHabitCount, moments: &mut [ShareMoments]) {
        let mut backward = [0.0; STATE_COUNT];
        let (mut evidence, mut weighted_rate) = (0.0, 0.0);
        for (index, ((state, rate), likelihood)) in
            list_complete_states().into_iter().zip(self.list_likelihoods()).enumerate()
        {
            backward[state] = priors[index] * self.final_factors[index];
            evidence += priors[index] * likelihood;
            weighted_rate += priors[index] * likelihood * (self.exploration_ratio + rate);
        }
        if !evidence.is_normal() {
            return;
        }
        // The posterior mean of the total rate stands in for each habit count's own.
        let total_rate = weighted_rate / evidence;
        let add_charger = |moments: &mut ShareMoments, weight: f64, tier_weights: [f64; TIER_COUNT]| {
            let occasional_share = self.exploration_ratio * weight / total_rate;
            moments.add_value(evidence, occasional_share);
            for (tier_weight, rate) in tier_weights.into_iter().zip(TIER_RATES) {
                moments.add_value(-tier_weight, occasional_share);
                moments.add_value(tier_weight, occasional_share + rate / total_rate);
            }
        };
        let Rankings { observations, tier_weights, pool_weights, pooled, .. } = self.rankings;
        let stepped = observations.iter().zip(&mut *moments).filter(|(observation, _)| !is_pooled(observation));
        for ((observation, moments), (step, forward)) in stepped.rev().zip(self.steps.iter().zip(&self.forward).rev()) {
            let sums = sum_transitions(forward, &backward);
            add_charger(moments, observation.weight, from_fn(|tier| sums[tier] * step.habitual[tier]));
            backward = step.apply_backward(&backward);
        }
        let draw_counts: [f64; TIER_COUNT] = from_fn(|tier| {
            (0..STATE_COUNT).map(|state| pooled[state] * backward[state] * count_chargers(state, tier) as f64).sum()
        });
        for ((observation, weights), moments) in observations.iter().zip(tier_weights).zip(moments) {
            if is_pooled(observation) {
                add_charger(
                    moments,
                    observation.weight,
                    from_fn(|tier| draw_counts[tier] * weights[tier] / pool_weights[tier]),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Enumerates every assignment of each charger to a tier or to none, for a driver with `habit_count` habits.
    /// Returns the likelihood, relative to the empirical frequencies, and the posterior mean shares.
    fn enumerate_assignments(observations: &[Observation], ratio: f64, habit_count: usize) -> (f64, Vec<f64>) {
        let (expected_state, habit_rate) = list_complete_states()[habit_count - 1];
        let total_count: f64 = observations.iter().map(|observation| observation.count).sum();
        let (mut total_prior, mut evidence, mut sums) = (0.0, 0.0, vec![0.0; observations.len()]);
        let option_count = TIER_COUNT + 1;
        for code in 0..option_count.pow(observations.len() as u32) {
            let (mut tier_counts, mut prior, mut likelihood, mut shares) = ([0; TIER_COUNT], 1.0, 1.0, Vec::new());
            for (&Observation { weight, count, .. }, position) in observations.iter().zip(0..) {
                let tier = code / option_count.pow(position) % option_count;
                if tier < TIER_COUNT {
                    tier_counts[tier] += 1;
                    prior *= list_tier_weights(weight)[tier];
                }
                let share = (TIER_RATES.get(tier).unwrap_or(&0.0) + ratio * weight) / (ratio + habit_rate);
                likelihood *= (share * total_count / count).powf(count);
                shares.push(share);
            }
            if tier_counts == from_fn(|tier| count_chargers(expected_state, tier)) {
                total_prior += prior;
                evidence += prior * likelihood;
                sums.iter_mut().zip(shares).for_each(|(sum, share)| *sum += prior * likelihood * share);
            }
        }
        (evidence / total_prior, sums.into_iter().map(|sum| sum / evidence).collect())
    }

    #[test]
    fn forward_backward_equals_enumeration() {
        let rows = [(0.3, 4.0), (0.05, 9.5), (0.2, 0.0), (0.02, 0.0), (0.02, 0.0), (0.31, 2.0), (0.1, 1.0)];
        let observations = rows.map(|(weight, count)| Observation { charger: 0, weight, count });
        let rankings = Rankings::new(&observations);
        let evaluation = rankings.evaluate_ratio(0.4);
        for habit_count in 1..=observations.len() {
            let (expected_likelihood, expected_means) = enumerate_assignments(&observations, 0.4, habit_count);
            let likelihood = evaluation.list_likelihoods()[habit_count - 1];
            assert!((likelihood / expected_likelihood - 1.0).abs() < 1e-9, "habit_count={habit_count}");
            let mut moments = rows.map(|_| ShareMoments::default());
            evaluation.add_moments(&from_fn(|index| f64::from(index + 1 == habit_count)), &mut moments);
            for (moments, expected_mean) in moments.iter().zip(expected_means) {
                assert!((moments.get_mean() - expected_mean).abs() < 1e-9, "habit_count={habit_count}");
            }
        }
    }
}
