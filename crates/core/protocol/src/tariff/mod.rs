//! Prices that differ from the base price. Credit keeps one unit, a watt-hour at the base price, so a tariff is the
//! ratio between a debit and the energy that it buys. See `docs/reference/prices.md`.

mod assignment;
mod definition;
mod payout;
mod rate;
mod registry;
mod selection;

pub use assignment::{ChargerList, HostPayouts, SigningPeriod, TariffAssignment};
pub use definition::{NamedTariff, TariffPrices, TariffVersion, TimeWindow, UtcOffsets};
pub use payout::{HostEarnings, SaleTerms, compute_host_earnings};
pub use rate::Rate;
pub use registry::{ChargerTariffs, MAX_TARIFF_DELAY_S, Tariffs};
pub use selection::{BlockRates, RateId, RateSelection};
