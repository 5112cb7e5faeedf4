//! What a host earns with a sale.

use serde::{Deserialize, Serialize};

use crate::Rate;

/// What the office's records say about one payment. The default is a sale at the base price and the base payout.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct SaleTerms {
    /// The rate that the log has selected.
    pub rate: Option<Rate>,
    /// The payout of that rate.
    pub tariff_payout_minor_per_kwh: Option<u32>,
    /// The host's own rate at the time of the entry.
    pub host_payout_minor_per_kwh: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct HostEarnings {
    pub energy_wh: i64,
    /// In thousandths of a minor unit. The books round once per charger and period.
    pub payout_thousandths: i64,
}

/// Returns the energy and the payout of a session. `debit_wh` is its payment less what its close has returned, and
/// `terms` come from [`ChargerTariffs::resolve_terms`](crate::ChargerTariffs::resolve_terms).
pub fn compute_host_earnings(debit_wh: u32, terms: &SaleTerms, base_payout_minor_per_kwh: u32) -> HostEarnings {
    let energy_wh = i64::from(terms.rate.unwrap_or_default().compute_energy_wh(debit_wh));
    let signed_payout = terms.host_payout_minor_per_kwh.or(terms.tariff_payout_minor_per_kwh);
    let payout_minor_per_kwh = i64::from(signed_payout.unwrap_or(base_payout_minor_per_kwh));
    HostEarnings { energy_wh, payout_thousandths: energy_wh * payout_minor_per_kwh }
}
