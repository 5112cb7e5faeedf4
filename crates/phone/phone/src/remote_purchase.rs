//! The wallet's placement of a purchase, for an office that has no request from the wallet.

use cowbridge_placement::{Forecast, Holding};
use cowbridge_protocol::ChargerId;

use crate::Region;

/// What the office knows in place of the wallet's own state.
pub struct RemotePurchase {
    /// (time, charger, energy in Wh), in time order.
    pub visits: Vec<(i64, ChargerId, u32)>,
    pub holdings_wh: Vec<(ChargerId, u32)>,
    pub amount_wh: u32,
    pub time: i64,
}

impl Region {
    /// Returns the split that a wallet with this history would request.
    pub fn split_purchase(
        &self,
        purchase: &RemotePurchase,
        is_usable: &dyn Fn(ChargerId) -> bool,
    ) -> Vec<(ChargerId, u32)> {
        let (mut forecast, start_time) = (Forecast::default(), self.directory.get_roster().start_time);
        for &(time, charger, energy_wh) in &purchase.visits {
            forecast.record_visit(time - start_time, charger, energy_wh);
        }
        let holdings = Vec::from_iter(purchase.holdings_wh.iter().map(|&(charger, available_wh)| Holding {
            charger,
            available_wh,
            incoming_wh: 0,
        }));
        forecast.split_grant(
            self.get_charger_map(),
            (purchase.time - start_time).max(1),
            purchase.amount_wh,
            &holdings,
            is_usable,
        )
    }
}
