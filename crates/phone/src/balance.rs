//! Where the driver can charge, now and soon.

use cowbridge_protocol::ChargerId;
use serde::Serialize;

use crate::wallet::REQUEST_DURATION_S;
use crate::{Phone, PhoneError};

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct Credit {
    pub charger: ChargerId,
    pub amount_wh: u32,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct Transit {
    pub destination: ChargerId,
    pub amount_wh: u32,
    pub arrival_time: i64,
}

/// The wallet's estimate. Energy that a session did not deliver appears at the next visit to that charger.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Balance {
    /// Largest first.
    pub available: Vec<Credit>,
    pub in_transit: Vec<Transit>,
    /// At convicted or retired chargers, until the office replaces it.
    pub stranded: Vec<Credit>,
}

/// Whether a planned stop can be funded.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "outlook")]
pub enum PlanOutlook {
    Funded,
    /// By transfers, if the driver plugs in somewhere today. A top-up funds it at once.
    Expected {
        arrival_time: i64,
    },
    /// The driver has this much too little credit in all.
    Unfunded {
        shortfall_wh: u32,
    },
}

impl Phone {
    pub fn get_balance(&self, time: i64) -> Balance {
        let mut wallet = self.wallet.clone();
        wallet.settle_transfers(time);
        let credits = wallet.sites.iter().map(|(&charger, site)| Credit { charger, amount_wh: site.available_wh });
        let (mut available, stranded): (Vec<_>, _) =
            credits.filter(|credit| credit.amount_wh > 0).partition(|credit| self.is_usable(credit.charger));
        available.sort_by_key(|credit| std::cmp::Reverse(credit.amount_wh));
        let in_transit = wallet.transfers.iter().map(|transfer| Transit {
            destination: transfer.destination,
            amount_wh: transfer.amount_wh,
            arrival_time: transfer.arrival_time,
        });
        Balance { available, in_transit: in_transit.collect(), stranded }
    }

    /// Returns the other chargers that hold the driver's credit, nearest to `charger` first.
    pub fn find_nearest_credit(&self, charger: ChargerId, time: i64) -> Vec<Credit> {
        let available = self.get_balance(time).available;
        let others = available.iter().map(|credit| credit.charger).filter(|&other| other != charger);
        let nearest = self.region.atlas.find_nearest(charger, others);
        nearest
            .into_iter()
            .filter_map(|other| available.iter().find(|credit| credit.charger == other).copied())
            .collect()
    }

    /// Notes an intended stop. The wallet moves credit there at the next plug-in or top-up.
    pub fn plan_stop(&mut self, charger: ChargerId, amount_wh: u32, time: i64) -> Result<PlanOutlook, PhoneError> {
        if !self.is_usable(charger) {
            return Err(PhoneError::UnusableCharger(charger));
        }
        self.wallet.settle_transfers(time);
        self.wallet.forecast.add_plan(self.convert_time(time), charger, amount_wh);
        self.save_wallet()?;
        let balance = self.get_balance(time);
        let sum_available = |is_counted: &dyn Fn(ChargerId) -> bool| -> u64 {
            balance
                .available
                .iter()
                .filter(|credit| is_counted(credit.charger))
                .map(|credit| u64::from(credit.amount_wh))
                .sum()
        };
        let Some(missing_wh @ 1..) = u64::from(amount_wh).checked_sub(sum_available(&|held| held == charger)) else {
            return Ok(PlanOutlook::Funded);
        };
        let missing_wh = missing_wh.saturating_sub(self.wallet.sum_incoming_wh(charger).into());
        let incoming = balance.in_transit.iter().filter(|transit| transit.destination == charger);
        Ok(match missing_wh.saturating_sub(sum_available(&|held| held != charger)) {
            0 if missing_wh == 0 => PlanOutlook::Expected {
                arrival_time: incoming.fold(time, |latest, transit| latest.max(transit.arrival_time)),
            },
            0 => PlanOutlook::Expected {
                arrival_time: time + REQUEST_DURATION_S + self.wallet.estimate_transfer_duration_s(time),
            },
            shortfall_wh => PlanOutlook::Unfunded { shortfall_wh: shortfall_wh as u32 },
        })
    }
}
