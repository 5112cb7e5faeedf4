//! Splitting a grant among chargers.
//!
//! Expected served energy is concave in each escrow, so assigning one cell at a time to the charger
//! with the highest marginal value is optimal. Parts that do not repay their bytes are then dropped.

use std::collections::BinaryHeap;

use crate::demand::{DemandCurve, DemandModel};
use crate::{GRANT_PART, Holding, Policy, Prediction, round_down_to_step, round_up_to_step, sum_usable_wh};

pub const MAX_GRANT_PARTS: usize = 64;
/// Share of the balance that a driver is expected to spend before the next top-up.
const HORIZON_SHARE: f64 = 0.52;

struct Part<'a> {
    charger: u32,
    curve: DemandCurve<'a>,
    /// Credit at the charger that no plan reserves, this part included.
    escrow_wh: u32,
    amount_wh: u32,
    /// Expected served energy that this part adds; infinite if a plan needs it.
    gain_wh: f64,
}

impl Policy {
    /// Returns `(charger, amount_wh)` parts in charger order: at most [`MAX_GRANT_PARTS`], none
    /// empty, all but at most one a multiple of `STEP_WH`. They sum to `amount_wh`, unless
    /// `prediction` has no candidate; then there are none. Plans are funded first.
    pub fn split_grant(
        &self,
        prediction: &Prediction,
        is_opening_balance: bool,
        amount_wh: u32,
        holdings: &[Holding],
    ) -> Vec<(u32, u32)> {
        let is_candidate = |charger| prediction.candidates.iter().any(|candidate| candidate.charger == charger);
        let balance_wh = sum_usable_wh(holdings, &is_candidate) + f64::from(amount_wh);
        let model = DemandModel::new(prediction, balance_wh);
        let mut unassigned_wh = round_down_to_step(amount_wh);
        let mut parts = Vec::with_capacity(prediction.candidates.len());
        for candidate in &prediction.candidates {
            let held_wh = Holding::find(holdings, candidate.charger).get_total_wh();
            let shortfall_wh = round_up_to_step(candidate.planned_wh.saturating_sub(held_wh)).min(unassigned_wh);
            unassigned_wh -= shortfall_wh;
            parts.push(Part {
                charger: candidate.charger,
                curve: model.build_curve(candidate, balance_wh * HORIZON_SHARE),
                escrow_wh: held_wh.saturating_sub(candidate.planned_wh),
                amount_wh: shortfall_wh,
                gain_wh: if shortfall_wh > 0 { f64::INFINITY } else { 0.0 },
            });
        }
        if parts.is_empty() {
            return Vec::new();
        }

        let cutoff = assign_cells(&mut parts, unassigned_wh, model.cell_wh);
        let part_cost_wh = if is_opening_balance { 0.0 } else { self.get_cost_wh(GRANT_PART) };
        // A dropped part's credit would still gain about `cutoff` per Wh elsewhere.
        let get_net_gain_wh = |part: &Part| part.gain_wh - cutoff * f64::from(part.amount_wh);
        parts.sort_by(|a, b| {
            let by_probability = || b.curve.get_visit_probability().total_cmp(&a.curve.get_visit_probability());
            get_net_gain_wh(b).total_cmp(&get_net_gain_wh(a)).then_with(by_probability)
        });
        let kept_count = parts.partition_point(|part| get_net_gain_wh(part) >= part_cost_wh).clamp(1, MAX_GRANT_PARTS);
        let released_wh = parts.drain(kept_count..).map(|part| part.amount_wh).sum();
        assign_cells(&mut parts, released_wh, model.cell_wh);
        parts[0].amount_wh += amount_wh - round_down_to_step(amount_wh);

        let mut parts: Vec<_> =
            parts.iter().filter(|part| part.amount_wh > 0).map(|part| (part.charger, part.amount_wh)).collect();
        parts.sort_unstable();
        parts
    }
}

/// Adds `amount_wh` to `parts`, which must not be empty, and returns the last marginal value.
fn assign_cells(parts: &mut [Part], mut amount_wh: u32, cell_wh: u32) -> f64 {
    // The bit patterns of non-negative floats sort in numeric order.
    let build_key = |part: &mut Part, index: usize| (part.curve.get_marginal_value(part.escrow_wh).to_bits(), index);
    let mut heap: BinaryHeap<_> = parts.iter_mut().enumerate().map(|(index, part)| build_key(part, index)).collect();
    let mut marginal_value = 0.0;
    while amount_wh > 0 {
        let mut best = heap.peek_mut().expect("parts is not empty");
        let (value_bits, index) = *best;
        let part = &mut parts[index];
        let increment_wh = cell_wh.min(amount_wh);
        marginal_value = f64::from_bits(value_bits);
        amount_wh -= increment_wh;
        part.amount_wh += increment_wh;
        part.escrow_wh = part.escrow_wh.saturating_add(increment_wh);
        part.gain_wh += marginal_value * f64::from(increment_wh);
        *best = build_key(part, index);
    }
    marginal_value
}
