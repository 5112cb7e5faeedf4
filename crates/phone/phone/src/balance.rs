//! Where the driver can charge, now and soon.

use cowbridge_protocol::{ChargerId, RESERVE};
use cowbridge_sync::Offer;
use serde::Serialize;

use crate::Phone;
use crate::account_view::Basis;
use crate::positions::{Position, Positions, clamp_amount};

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

/// The account according to the last reports, and to what the wallet has done since.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Balance {
    /// Largest first.
    pub available: Vec<Credit>,
    pub in_transit: Vec<Transit>,
    /// Held at the office, which grants it to any charger on request, and repays advances from it.
    pub reserve_wh: u32,
    /// Advances that have not been repaid.
    pub debts: Vec<Credit>,
    /// At convicted or retired chargers, until the office replaces it.
    pub stranded: Vec<Credit>,
}

impl Balance {
    /// Returns all credit that is not stranded, less the debts.
    pub fn get_total_wh(&self) -> i64 {
        let sum_credits = |credits: &[Credit]| credits.iter().map(|credit| i64::from(credit.amount_wh)).sum::<i64>();
        let in_transit_wh: i64 = self.in_transit.iter().map(|transit| i64::from(transit.amount_wh)).sum();
        sum_credits(&self.available) + in_transit_wh + i64::from(self.reserve_wh) - sum_credits(&self.debts)
    }
}

impl Phone {
    pub(crate) fn compute_positions(&self, basis: Basis, time: i64) -> Positions {
        self.wallet.compute_positions(basis, time, |charger| self.is_usable(charger))
    }

    fn build_balance(positions: Positions) -> Balance {
        let mut balance = Balance::default();
        for (charger, position) in positions {
            let build_credit = |net_wh| (net_wh > 0).then(|| Credit { charger, amount_wh: clamp_amount(net_wh) });
            if charger == RESERVE {
                balance.reserve_wh = clamp_amount(position.net_wh);
            } else if !position.is_stranded {
                balance.available.extend(build_credit(position.net_wh));
                balance.debts.extend(build_credit(-position.net_wh));
                balance.in_transit.extend(position.incoming);
            } else {
                balance.stranded.extend(build_credit(position.net_wh + position.sum_incoming_wh()));
            }
        }
        balance.available.sort_by_key(|credit| std::cmp::Reverse(credit.amount_wh));
        balance
    }

    /// Credit at a replaced charger is shown as stranded. Until the retirement it still backs an advance.
    pub fn get_balance(&self, time: i64) -> Balance {
        let mut positions = self.wallet.compute_positions(Basis::Shown, time, |charger| self.is_in_service(charger));
        positions.values_mut().for_each(Position::deduct_excess);
        Self::build_balance(positions)
    }

    /// Returns the driver's credit less their debts, given the `offer` of `charger`. A debt counts only if it is the
    /// wallet's own or confirmed, so that one charger cannot keep the driver from paying at another.
    pub(crate) fn compute_spendable_wh(&self, charger: ChargerId, offer: &Offer, time: i64) -> u32 {
        let compute_total_wh = |basis| {
            // An unsigned answer counts here, because it can only raise what the driver may ask for.
            let totals = self.wallet.grant_view.compute_claimed_totals(basis);
            let mut positions = self.wallet.compute_positions_from(&totals, basis, time, |id| self.is_usable(id));
            let position = positions.entry(charger).or_default();
            if offer.escrow_wh > 0 || position.net_wh > 0 {
                let in_transit_wh = (position.net_wh + position.sum_incoming_wh() - i64::from(offer.escrow_wh)).max(0);
                (position.net_wh, position.incoming) = (i64::from(offer.escrow_wh) + in_transit_wh, Vec::new());
            }
            Self::build_balance(positions).get_total_wh()
        };
        clamp_amount(compute_total_wh(Basis::Shown).max(compute_total_wh(Basis::Confirmed)))
    }

    /// Returns the most that all stops together can buy, if the driver has debts: chargers sell no credit that repays them.
    pub(crate) fn compute_credit_limit_wh(&self, time: i64) -> Option<u32> {
        let [shown, confirmed] =
            [Basis::Shown, Basis::Confirmed].map(|basis| Self::build_balance(self.compute_positions(basis, time)));
        (!shown.debts.is_empty()).then(|| clamp_amount(shown.get_total_wh().max(confirmed.get_total_wh())))
    }

    /// Returns the other chargers that hold the driver's credit, nearest to `charger` first.
    pub fn find_nearest_credit(&self, charger: ChargerId, time: i64) -> Vec<Credit> {
        let available = self.get_balance(time).available;
        let others = available.iter().map(|credit| credit.charger).filter(|&other| other != charger);
        let nearest = self.region.get_charger_map().find_nearest(charger, others);
        nearest
            .into_iter()
            .filter_map(|other| available.iter().find(|credit| credit.charger == other).copied())
            .collect()
    }
}
