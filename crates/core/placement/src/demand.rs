//! The distribution of the energy that a driver requests at one charger.
//!
//! The number of sessions is Poisson, and their sizes are gamma distributed. Panjer's recursion gives the distribution
//! of the sum on a grid, one cell at a time.
//!
//! With demand `D`, an escrow `x` serves `E[min(D, x)]`, whose derivative is `P(D > x)`.

use crate::{Candidate, Prediction, STEP_WH, round_up_to_step};

const CELLS_PER_SESSION: f64 = 4.0;
const MAX_SESSION_CELLS: usize = 14;
/// Bounds the work for any balance: a larger one is modelled as fewer, larger sessions.
const MAX_BALANCE_SESSIONS: f64 = 128.0;

/// The grid and the session size distribution that all of one driver's curves share.
pub(crate) struct DemandModel {
    /// A positive multiple of `STEP_WH`.
    pub cell_wh: u32,
    /// Element `i` is the probability that a session takes `i + 1` cells.
    size_probabilities: [f64; MAX_SESSION_CELLS],
    mean_session_wh: f64,
}

impl DemandModel {
    pub fn new(prediction: &Prediction, balance_wh: f64) -> Self {
        let session_wh = prediction.mean_session_wh.max(balance_wh / MAX_BALANCE_SESSIONS).max(f64::from(STEP_WH));
        let cell_wh = round_up_to_step((session_wh / CELLS_PER_SESSION) as u32);
        let shape = (1.0 / prediction.session_relative_variance).clamp(0.5, 20.0);
        let mut size_probabilities: [f64; MAX_SESSION_CELLS] = std::array::from_fn(|index| {
            let ratio = (index + 1) as f64 * f64::from(cell_wh) / session_wh;
            libm::exp((shape - 1.0) * libm::log(ratio) - shape * ratio)
        });
        let total: f64 = size_probabilities.iter().sum();
        size_probabilities.iter_mut().for_each(|probability| *probability /= total);
        let mean_cells: f64 =
            size_probabilities.iter().zip(1..).map(|(probability, cells)| probability * f64::from(cells)).sum();
        Self { cell_wh, size_probabilities, mean_session_wh: mean_cells * f64::from(cell_wh) }
    }

    /// Returns the demand at `candidate` while the driver buys `horizon_wh` at all chargers together.
    pub fn build_curve(&self, candidate: &Candidate, horizon_wh: f64) -> DemandCurve<'_> {
        let session_count = candidate.probability * horizon_wh / self.mean_session_wh;
        let mut recent_masses = [0.0; MAX_SESSION_CELLS];
        recent_masses[0] = libm::exp(-session_count);
        DemandCurve { model: self, session_count, recent_masses, survival: vec![1.0 - recent_masses[0]] }
    }
}

/// The survival function of the demand at one charger, evaluated on demand.
pub(crate) struct DemandCurve<'a> {
    model: &'a DemandModel,
    /// Expected.
    session_count: f64,
    /// The probability masses of the last cells computed, newest first.
    recent_masses: [f64; MAX_SESSION_CELLS],
    /// Element `i` is the probability that the demand exceeds `i` cells.
    survival: Vec<f64>,
}

impl DemandCurve<'_> {
    /// Returns the expected share that is sold of one more cell of credit on top of `escrow_wh`.
    pub fn get_marginal_value(&mut self, escrow_wh: u32) -> f64 {
        let index = (escrow_wh / self.model.cell_wh) as usize;
        while self.survival.len() < index + 2 {
            self.append_cell();
        }
        let fraction = f64::from(escrow_wh % self.model.cell_wh) / f64::from(self.model.cell_wh);
        self.survival[index] * (1.0 - fraction) + self.survival[index + 1] * fraction
    }

    /// Returns the expected share that is sold of `amount_wh` on top of `escrow_wh`.
    pub fn compute_mean_value(&mut self, escrow_wh: u32, amount_wh: u32) -> f64 {
        let sample_count = amount_wh.div_ceil(self.model.cell_wh).max(1);
        let step_wh = amount_wh / sample_count;
        let values = (0..sample_count).map(|index| self.get_marginal_value(escrow_wh.saturating_add(index * step_wh)));
        values.sum::<f64>() / f64::from(sample_count)
    }

    /// Returns the probability of at least one session.
    pub fn get_visit_probability(&self) -> f64 {
        self.survival[0]
    }

    fn append_cell(&mut self) {
        let index = self.survival.len();
        let slope = self.session_count / index as f64;
        let terms = self.model.size_probabilities.iter().zip(self.recent_masses).zip(1..);
        let mass: f64 = terms.map(|((size, mass), cells)| slope * f64::from(cells) * size * mass).sum();
        self.recent_masses.copy_within(..MAX_SESSION_CELLS - 1, 1);
        self.recent_masses[0] = mass;
        self.survival.push((self.survival[index - 1] - mass).max(0.0));
    }
}
