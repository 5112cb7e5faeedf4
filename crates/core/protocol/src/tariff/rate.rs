//! The conversion between energy and credit.

use serde::{Deserialize, Serialize};

use crate::{MAX_AMOUNT_WH, STEP_WH};

/// A kilowatt-hour at `price_minor_per_kwh` debits `price_minor_per_kwh / base_minor_per_kwh` kWh of credit. The default
/// converts one to one.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Rate {
    pub price_minor_per_kwh: u32,
    pub base_minor_per_kwh: u32,
}

impl Default for Rate {
    fn default() -> Self {
        Self::from_base_price(1)
    }
}

/// Rounds half up, and saturates at [`MAX_AMOUNT_WH`].
fn scale_amount(amount_wh: u32, numerator: u64, denominator: u64) -> u32 {
    ((u64::from(amount_wh) * numerator + denominator / 2) / denominator).min(MAX_AMOUNT_WH.into()) as u32
}

impl Rate {
    pub fn from_base_price(base_minor_per_kwh: u32) -> Self {
        Self { price_minor_per_kwh: base_minor_per_kwh, base_minor_per_kwh }
    }

    /// Returns the price and the base price. A peer can send zeros, which count as 1.
    fn get_ratio(self) -> (u64, u64) {
        (self.price_minor_per_kwh.max(1).into(), self.base_minor_per_kwh.max(1).into())
    }

    /// Returns whether the same energy debits more than at `other`.
    pub fn exceeds(self, other: Self) -> bool {
        let [(price, base), (other_price, other_base)] = [self, other].map(Self::get_ratio);
        price * other_base > other_price * base
    }

    /// Returns the energy that `debit_wh` buys, to the nearest watt-hour.
    pub fn compute_energy_wh(self, debit_wh: u32) -> u32 {
        let (price, base) = self.get_ratio();
        scale_amount(debit_wh, base, price)
    }

    /// Returns the debit that a wallet authorizes for a request of `requested_wh`. A converted one is rounded down to a
    /// whole step of a channel: an arbitrary number of watt-hours would add two bytes to the entry.
    pub fn compute_authorization_wh(self, requested_wh: u32) -> u32 {
        let (price, base) = self.get_ratio();
        let debit_wh = (u64::from(requested_wh) * price / base).min(MAX_AMOUNT_WH.into()) as u32;
        if price == base || debit_wh < STEP_WH { debit_wh } else { debit_wh / STEP_WH * STEP_WH }
    }

    /// Returns the debit of a session that has delivered `energy_wh`, to the nearest watt-hour. It is at most `paid_wh`,
    /// and equals it if the session has delivered all that `paid_wh` buys.
    pub fn compute_debit_wh(self, energy_wh: u32, paid_wh: u32) -> u32 {
        let (price, base) = self.get_ratio();
        let is_exhausted = energy_wh > 0 && energy_wh >= self.compute_energy_wh(paid_wh);
        if is_exhausted { paid_wh } else { scale_amount(energy_wh, price, base).min(paid_wh) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debit_stays_within_the_authorization_and_does_not_drift() {
        for price_minor_per_kwh in [4, 23, 30, 40, 55, 59, 397] {
            let (rate, mut error_sum, mut count) = (Rate { price_minor_per_kwh, base_minor_per_kwh: 40 }, 0.0, 0.0);
            let ratio = f64::from(price_minor_per_kwh) / 40.0;
            for requested_wh in (500..40_000).step_by(500) {
                let paid_wh = rate.compute_authorization_wh(requested_wh);
                assert!((0.0..100.0).contains(&(f64::from(requested_wh) * ratio - f64::from(paid_wh) + 1e-6)));
                let limit_wh = rate.compute_energy_wh(paid_wh);
                assert!(limit_wh <= requested_wh, "{rate:?}, requested_wh={requested_wh}");
                assert_eq!([0, limit_wh, u32::MAX].map(|it| rate.compute_debit_wh(it, paid_wh)), [0, paid_wh, paid_wh]);
                for energy_wh in (0..limit_wh).step_by(7) {
                    let debit_wh = rate.compute_debit_wh(energy_wh, paid_wh);
                    let error_wh = f64::from(debit_wh) - f64::from(energy_wh) * ratio;
                    assert!(debit_wh <= paid_wh && error_wh.abs() < 0.501, "{rate:?}, energy_wh={energy_wh}");
                    assert!(ratio < 1.0 || rate.compute_energy_wh(debit_wh) == energy_wh);
                    (error_sum, count) = (error_sum + error_wh, count + 1.0);
                }
            }
            assert!((error_sum / count).abs() < 0.13, "{rate:?}: the mean error is {} Wh", error_sum / count);
        }
    }
}
