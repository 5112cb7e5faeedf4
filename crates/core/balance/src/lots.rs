//! Energy that keeps the price at which it was bought. Lots are spent first in, first out.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::scale_rounded;

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Lot {
    pub energy_wh: i64,
    pub value_minor: i64,
    /// Rounded. Costs are differences of the value that is left, so that they add up to `value_minor` exactly.
    price_minor_per_kwh: i64,
    /// Given at the cooperative's cost, and so never refunded.
    pub is_gift: bool,
}

impl Lot {
    pub fn new(energy_wh: i64, value_minor: i64, is_gift: bool) -> Self {
        Self { energy_wh, value_minor, price_minor_per_kwh: scale_rounded(value_minor, 1_000, energy_wh), is_gift }
    }

    pub fn from_price(energy_wh: i64, price_minor_per_kwh: u32) -> Self {
        Self::new(energy_wh, scale_rounded(energy_wh, price_minor_per_kwh.into(), 1_000), false)
    }

    fn has_same_terms(&self, other: &Self) -> bool {
        (self.price_minor_per_kwh, self.is_gift) == (other.price_minor_per_kwh, other.is_gift)
    }

    /// Returns the value of the last `rest_wh`. At a whole price it is the same for the lot and for each of its rests, so
    /// a wallet that knows only a rest rounds like the books.
    fn compute_rest_minor(&self, rest_wh: i64) -> i64 {
        if rest_wh == self.energy_wh {
            self.value_minor
        } else if (1_000 * self.value_minor - self.energy_wh * self.price_minor_per_kwh).abs() <= 500 {
            ((rest_wh * self.price_minor_per_kwh + 499) / 1_000).min(self.value_minor)
        } else {
            self.value_minor - scale_rounded(self.value_minor, self.energy_wh - rest_wh, self.energy_wh)
        }
    }

    /// Returns the part that lies within `range_wh`, which counts from the start of the lot.
    fn slice(&self, range_wh: Range<i64>) -> Self {
        let start_wh = range_wh.start.clamp(0, self.energy_wh);
        let end_wh = range_wh.end.clamp(start_wh, self.energy_wh);
        let [start_minor, end_minor] = [start_wh, end_wh].map(|wh| self.compute_rest_minor(self.energy_wh - wh));
        Self { energy_wh: end_wh - start_wh, value_minor: start_minor - end_minor, ..*self }
    }

    /// Removes up to `max_wh`, with its share of the value.
    pub fn split_off(&mut self, max_wh: i64) -> Self {
        let part = self.slice(0..max_wh);
        self.energy_wh -= part.energy_wh;
        self.value_minor -= part.value_minor;
        part
    }
}

/// Oldest first. No lot is empty.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Lots(pub Vec<Lot>);

impl Lots {
    pub fn sum_energy_wh(&self) -> i64 {
        self.0.iter().map(|lot| lot.energy_wh).sum()
    }

    pub fn sum_value_minor(&self) -> i64 {
        self.0.iter().map(|lot| lot.value_minor).sum()
    }

    /// Returns the mean price, weighted by energy, unless it is 0.
    pub fn compute_price(&self) -> Option<i64> {
        let thousandths = self.0.iter().map(|lot| lot.energy_wh * lot.price_minor_per_kwh).sum();
        Some(scale_rounded(thousandths, 1, self.sum_energy_wh())).filter(|&price| price > 0)
    }

    pub fn has_one_price(&self) -> bool {
        self.0.windows(2).all(|pair| pair[0].price_minor_per_kwh == pair[1].price_minor_per_kwh)
    }

    /// Returns the energy within `range_wh`, which counts from the start of the oldest lot. The values of adjacent
    /// ranges add up to that of their union.
    pub fn slice(&self, range_wh: Range<i64>) -> Self {
        let (mut parts, mut offset_wh) = (Vec::new(), 0);
        for lot in &self.0 {
            if range_wh.start.max(offset_wh) < range_wh.end.min(offset_wh + lot.energy_wh) {
                parts.push(lot.slice(range_wh.start - offset_wh..range_wh.end - offset_wh));
            }
            offset_wh += lot.energy_wh;
        }
        Self(parts)
    }

    /// Removes up to `max_wh`.
    pub fn take_oldest(&mut self, mut max_wh: i64) -> Self {
        let mut taken = Vec::new();
        self.0.retain_mut(|lot| {
            if max_wh > 0 {
                let part = lot.split_off(max_wh);
                max_wh -= part.energy_wh;
                taken.push(part);
            }
            lot.energy_wh > 0
        });
        Self(taken)
    }

    /// Removes up to `max_wh`.
    pub fn take_newest(&mut self, max_wh: i64) -> Self {
        let kept = self.take_oldest(self.sum_energy_wh() - max_wh);
        std::mem::replace(self, kept)
    }

    /// Adds lots that are spent last. The two parts of a split lot become one again.
    pub fn append(&mut self, lots: impl IntoIterator<Item = Lot>) {
        for lot in lots.into_iter().filter(|lot| lot.energy_wh > 0) {
            match self.0.last_mut() {
                Some(last) if last.has_same_terms(&lot) => {
                    last.energy_wh += lot.energy_wh;
                    last.value_minor += lot.value_minor;
                }
                _ => self.0.push(lot),
            }
        }
    }

    /// Adds lots that are spent first.
    pub fn prepend(&mut self, lots: Self) {
        let later = std::mem::replace(self, lots);
        self.append(later.0);
    }

    /// Removes `energy_wh`, whose value is a session's cost. What these lots lack is added to `overdraft`, at
    /// `price_minor_per_kwh`. Returns the energy, and the value of its overdrawn part.
    pub fn spend_energy(&mut self, energy_wh: i64, overdraft: &mut Self, price_minor_per_kwh: u32) -> (Self, i64) {
        let mut spent = self.take_oldest(energy_wh);
        let overdrawn = Lot::from_price(energy_wh - spent.sum_energy_wh(), price_minor_per_kwh);
        spent.append([overdrawn]);
        overdraft.append([overdrawn]);
        (spent, overdrawn.value_minor)
    }

    /// Takes back what a session has `paid` beyond `delivered_wh`, and returns the rest. That is rounded as if only
    /// `delivered_wh` had been spent, so a cost does not depend on whether the close is booked with its payment.
    pub fn close_session(&mut self, mut paid: Self, delivered_wh: i64) -> Self {
        let mut rest = self.clone();
        rest.prepend(paid.clone());
        let spent = rest.take_oldest(delivered_wh);
        if delivered_wh < paid.sum_energy_wh() && spent.sum_value_minor() <= paid.sum_value_minor() {
            *self = rest;
            return spent;
        }
        // A close never raises a cost, and one that returns nothing changes nothing.
        let spent = paid.take_oldest(delivered_wh);
        self.prepend(paid);
        spent
    }

    /// Repays `overdraft` energy for energy, as far as these lots reach. Returns what has left each of the two.
    pub fn repay_overdraft(&mut self, overdraft: &mut Self) -> (Self, Self) {
        let repayment = self.take_oldest(overdraft.sum_energy_wh());
        let repaid = overdraft.take_oldest(repayment.sum_energy_wh());
        (repayment, repaid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_of_many_small_sessions_add_up_to_the_payment() {
        let mut lots = Lots(vec![Lot::new(27_027, 1_000, false), Lot::new(16_666, 1_000, false)]);
        let costs_minor = Vec::from_iter((0..4_000).map(|_| lots.take_oldest(11).sum_value_minor()));
        assert_eq!((costs_minor.iter().sum::<i64>(), lots), (2_000, Lots::default()));
        assert!(costs_minor.iter().all(|cost_minor| (0..=1).contains(cost_minor)));
    }

    #[test]
    fn spending_the_rest_of_the_lots_costs_as_much_as_slicing_all_of_them() {
        let lots = Lots(vec![Lot::new(27_027, 1_000, false), Lot::new(22_222, 1_000, false)]);
        for step_wh in [7, 500, 1_013, 30_000] {
            let mut rest = lots.slice(step_wh..i64::MAX);
            for start_wh in (1..100).map(|index| index * step_wh) {
                assert_eq!(rest.take_oldest(step_wh), lots.slice(start_wh..start_wh + step_wh), "step_wh={step_wh}");
            }
        }
    }
}
