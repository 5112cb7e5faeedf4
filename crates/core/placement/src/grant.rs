//! Splitting a grant among chargers.
//!
//! Expected served energy is concave in each escrow, so assigning one cell at a time to the charger
//! with the highest marginal value is optimal. Parts that do not repay their bytes are then dropped one at a time,
//! because each drop makes the remaining parts more valuable.

use std::collections::BinaryHeap;

use cowbridge_ids::ChargerId;

use crate::demand::{DemandCurve, DemandModel};
use crate::{BYTE_PRICE_WH, Holding, Prediction, STEP_WH, round_down_to_step, round_up_to_step, sum_usable_wh};

pub const MAX_GRANT_PARTS: usize = 64;
/// Share of the balance that a driver is expected to spend before the next top-up.
pub(crate) const HORIZON_SHARE: f64 = 0.47;
/// A part's share of the record, and its deposit.
const PART_BYTES: f64 = 5.0;

pub(crate) struct Part<'a> {
    pub charger: ChargerId,
    pub curve: DemandCurve<'a>,
    /// Credit at the charger that no plan reserves, this part included.
    escrow_wh: u32,
    pub amount_wh: u32,
    /// Expected served energy that this part adds; infinite if a plan needs it.
    gain_wh: f64,
}

impl<'a> Part<'a> {
    /// Returns an empty part at a charger without credit.
    pub fn new(charger: ChargerId, curve: DemandCurve<'a>) -> Self {
        Self { charger, curve, escrow_wh: 0, amount_wh: 0, gain_wh: 0.0 }
    }
}

impl Prediction {
    pub(crate) fn split_grant(
        &self,
        is_opening_balance: bool,
        amount_wh: u32,
        holdings: &[Holding],
    ) -> Vec<(ChargerId, u32)> {
        let is_candidate = |charger| self.candidates.iter().any(|candidate| candidate.charger == charger);
        let balance_wh = sum_usable_wh(holdings, &is_candidate) + f64::from(amount_wh);
        let model = DemandModel::new(self, balance_wh);
        let mut unassigned_wh = round_down_to_step(amount_wh);
        let mut parts = Vec::with_capacity(self.candidates.len());
        for candidate in &self.candidates {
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

        let cutoff = assign_cells(&mut parts, unassigned_wh, model.cell_wh).last_marginal_value;
        let part_cost_wh = if is_opening_balance { 0.0 } else { BYTE_PRICE_WH * PART_BYTES };
        // A dropped part's credit would still gain about `cutoff` per Wh elsewhere.
        let get_net_gain_wh = |part: &Part| part.gain_wh - cutoff * f64::from(part.amount_wh);
        parts.sort_by(|a, b| {
            let by_probability = || b.curve.get_visit_probability().total_cmp(&a.curve.get_visit_probability());
            get_net_gain_wh(b).total_cmp(&get_net_gain_wh(a)).then_with(by_probability)
        });
        if amount_wh >= STEP_WH {
            parts.retain(|part| part.amount_wh > 0);
        }
        let list_amounts = |parts: &[Part]| Vec::from_iter(parts.iter().map(|part| (part.charger, part.amount_wh)));
        let mut amounts = list_amounts(&parts);
        while let Some(dropped) = parts.pop()
            && !parts.is_empty()
        {
            let loss_wh = dropped.gain_wh - assign_cells(&mut parts, dropped.amount_wh, model.cell_wh).gain_wh;
            if loss_wh >= part_cost_wh && parts.len() < MAX_GRANT_PARTS {
                break;
            }
            amounts = list_amounts(&parts);
        }
        amounts[0].1 += amount_wh - round_down_to_step(amount_wh);
        amounts.retain(|&(_, amount_wh)| amount_wh > 0);
        amounts.sort_unstable();
        amounts
    }
}

#[derive(Default)]
pub(crate) struct Assignment {
    /// Expected served energy.
    gain_wh: f64,
    pub last_marginal_value: f64,
}

/// Adds `amount_wh` to `parts`, which must not be empty.
pub(crate) fn assign_cells(parts: &mut [Part], mut amount_wh: u32, cell_wh: u32) -> Assignment {
    // The bit patterns of non-negative floats sort in numeric order.
    let build_key = |part: &mut Part, index: usize| (part.curve.get_marginal_value(part.escrow_wh).to_bits(), index);
    let mut heap: BinaryHeap<_> = parts.iter_mut().enumerate().map(|(index, part)| build_key(part, index)).collect();
    let mut assignment = Assignment::default();
    while amount_wh > 0 {
        let mut best = heap.peek_mut().expect("parts is not empty");
        let (value_bits, index) = *best;
        let (part, increment_wh) = (&mut parts[index], cell_wh.min(amount_wh));
        assignment.last_marginal_value = f64::from_bits(value_bits);
        let gain_wh = assignment.last_marginal_value * f64::from(increment_wh);
        amount_wh -= increment_wh;
        part.amount_wh += increment_wh;
        part.escrow_wh = part.escrow_wh.saturating_add(increment_wh);
        part.gain_wh += gain_wh;
        assignment.gain_wh += gain_wh;
        *best = build_key(part, index);
    }
    assignment
}
