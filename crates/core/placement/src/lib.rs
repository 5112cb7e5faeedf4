//! The wallet's policy for placing credit at chargers.
//!
//! A charger sells only against the escrow that the driver holds there, so the wallet must place
//! credit before it knows the next stop. A [`Forecast`] records one driver's visits and plans. With
//! the public [`ChargerMap`] it yields a [`Prediction`], from which it splits grants and
//! proposes transfers by marginal expected served energy, net of a price on ledger bytes.
//!
//! The office uses the same policy to size rescue allowances from past [`Traffic`], and to estimate what they serve.
//!
//! The crate performs no I/O, and its results are identical on every platform: it uses only
//! IEEE 754 arithmetic and `libm`. No safety property depends on it. A wrong prediction causes a
//! refusal, never an overspend.

use cowbridge_ids::ChargerId;

mod charger_map;
mod demand;
mod forecast;
mod future_sessions;
mod grant;
mod prediction;
mod reserve;
mod served_share;
mod traffic;
mod transfer;

pub use charger_map::{ChargerMap, Site, convert_to_point};
pub use forecast::{Forecast, PLAN_LIFETIME_S};
pub use grant::MAX_GRANT_PARTS;
pub use prediction::{Candidate, Prediction};
pub use reserve::{OnlineHistory, ReservePlan, ReservePolicy};
pub use served_share::{DriverAssumptions, ServedShareModel};
pub use traffic::{PastSession, Traffic, compute_cap_shares};
pub use transfer::{MAX_TRANSFERS, Transfer};

/// Granularity of a sale, and therefore of the amounts that this crate places.
pub const STEP_WH: u32 = 100;

/// Expected served energy, in Wh, that an operation must gain per byte, because every charger receives it. Plans are
/// funded at any price. `journal/decisions/credit/credit-placement.md` has the served share and the bytes at other
/// prices.
const BYTE_PRICE_WH: f64 = 16.0;

/// The wallet's credit at one charger. A slice of holdings names each charger at most once.
///
/// A transfer that the wallet has signed must already be subtracted from the source's
/// `available_wh` and added to the destination's `incoming_wh`, or it is proposed again.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Holding {
    pub charger: ChargerId,
    /// Escrow that the charger would sell against now.
    pub available_wh: u32,
    /// Credit in transit to the charger.
    pub incoming_wh: u32,
}

impl Holding {
    /// Returns the holding at `charger`, which is empty if `holdings` does not name it.
    fn find(holdings: &[Holding], charger: ChargerId) -> Holding {
        let holding = holdings.iter().find(|holding| holding.charger == charger);
        holding.copied().unwrap_or(Holding { charger, ..Holding::default() })
    }

    fn get_total_wh(&self) -> u32 {
        self.available_wh.saturating_add(self.incoming_wh)
    }
}

/// Returns the credit held at, or in transit to, the usable chargers.
fn sum_usable_wh(holdings: &[Holding], is_usable: &dyn Fn(ChargerId) -> bool) -> f64 {
    let usable = holdings.iter().filter(|holding| is_usable(holding.charger));
    usable.map(|holding| f64::from(holding.get_total_wh())).sum()
}

pub fn round_down_to_step(amount_wh: u32) -> u32 {
    amount_wh - amount_wh % STEP_WH
}

/// Saturates at the largest multiple of [`STEP_WH`] that fits in a `u32`.
pub fn round_up_to_step(amount_wh: u32) -> u32 {
    round_down_to_step(amount_wh.saturating_add(STEP_WH - 1))
}
