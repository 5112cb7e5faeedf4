//! Moving credit between chargers: for planned stops, from a surplus, and out of disused chargers.

use crate::demand::{DemandCurve, DemandModel};
use crate::policy::HORIZON_SHARE;
use crate::{
    Candidate, DIRECT_TRANSFER, Holding, Policy, Prediction, REQUESTED_TRANSFER, TransferCost, round_down_to_step,
    round_up_to_step, sum_usable_wh,
};

pub const MAX_TRANSFERS: usize = 4;
/// Only this many chargers, those with the highest marginal value, are tried as destinations.
const MAX_DESTINATIONS: usize = 4;
/// Share of a transfer's computed gain that counts. The computation overstates it: it bounds a joint
/// probability from above, and ignores that unsold credit would still serve after the next top-up.
const GAIN_SHARE: f64 = 0.3;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Transfer {
    pub source: u32,
    pub destination: u32,
    /// A positive multiple of `STEP_WH`.
    pub amount_wh: u32,
}

/// One charger's credit and demand, updated as transfers are proposed.
struct Account<'a> {
    candidate: Candidate,
    holding: Holding,
    /// Demand until the next top-up.
    curve: DemandCurve<'a>,
}

impl Account<'_> {
    /// Returns the credit, present or incoming, that no plan reserves.
    fn get_escrow_wh(&self) -> u32 {
        self.holding.get_total_wh().saturating_sub(self.candidate.planned_wh)
    }

    fn get_movable_wh(&self) -> u32 {
        round_down_to_step(self.holding.available_wh.saturating_sub(self.candidate.planned_wh))
    }

    fn get_plan_shortfall_wh(&self) -> u32 {
        round_up_to_step(self.candidate.planned_wh.saturating_sub(self.holding.get_total_wh()))
    }
}

/// A transfer between two indexes of `Planner::accounts`.
#[derive(Clone, Copy)]
struct Move {
    source: usize,
    destination: usize,
    amount_wh: u32,
}

struct Planner<'a> {
    prediction: &'a Prediction,
    model: &'a DemandModel,
    accounts: Vec<Account<'a>>,
    current_charger: u32,
    horizon_wh: f64,
    byte_price_wh: f64,
}

impl Policy {
    /// Returns at most [`MAX_TRANSFERS`] transfers between distinct usable chargers. Together they
    /// take no more from a source than its `available_wh`. Unless `is_purchase`, they serve only plans.
    pub fn propose_transfers(
        &self,
        prediction: &Prediction,
        current_charger: u32,
        is_purchase: bool,
        holdings: &[Holding],
        is_usable: &dyn Fn(u32) -> bool,
    ) -> Vec<Transfer> {
        let balance_wh = sum_usable_wh(holdings, is_usable);
        let horizon_wh = balance_wh * HORIZON_SHARE;
        let model = DemandModel::new(prediction, balance_wh);
        let is_disused =
            |charger| is_usable(charger) && prediction.candidates.iter().all(|candidate| candidate.charger != charger);
        let disused = holdings.iter().filter(|holding| is_disused(holding.charger));
        let disused = disused.map(|holding| Candidate { charger: holding.charger, ..Candidate::default() });
        let accounts = prediction.candidates.iter().copied().chain(disused).map(|candidate| Account {
            candidate,
            holding: Holding::find(holdings, candidate.charger),
            curve: model.build_curve(&candidate, horizon_wh),
        });
        let mut planner = Planner {
            prediction,
            model: &model,
            accounts: accounts.collect(),
            current_charger,
            horizon_wh,
            byte_price_wh: self.byte_price * prediction.mean_session_wh,
        };
        let moves = std::iter::from_fn(|| {
            let next = planner.find_plan_move().or_else(|| is_purchase.then(|| planner.find_surplus_move())?)?;
            Some(planner.apply_move(next))
        });
        moves.take(MAX_TRANSFERS).collect()
    }
}

impl<'a> Planner<'a> {
    /// Funds a plan from the current charger, in part if need be. It sends a request only if that
    /// is expected to reach a source before the driver does.
    fn find_plan_move(&self) -> Option<Move> {
        let destination = self.accounts.iter().position(|account| account.get_plan_shortfall_wh() > 0)?;
        let shortfall_wh = self.accounts[destination].get_plan_shortfall_wh();
        let sources = self.accounts.iter().enumerate().filter(|(_, account)| account.get_movable_wh() > 0);
        let current = sources.clone().find(|(_, account)| account.holding.charger == self.current_charger);
        let (source, account) = current.or_else(|| {
            let source_probability: f64 = sources.clone().map(|(_, account)| account.candidate.probability).sum();
            let travel_s = (REQUESTED_TRANSFER.delay_s - DIRECT_TRANSFER.delay_s) as f64;
            let is_request_faster = self.prediction.mean_interval_s > travel_s * source_probability;
            let largest = sources.max_by_key(|(_, account)| account.get_movable_wh());
            largest.filter(|_| is_request_faster)
        })?;
        Some(Move { source, destination, amount_wh: account.get_movable_wh().min(shortfall_wh) })
    }

    /// Returns the move with the highest expected gain net of its bytes, if that is positive.
    fn find_surplus_move(&mut self) -> Option<Move> {
        let mut destinations: Vec<(f64, usize)> = (self.accounts.iter_mut().enumerate())
            .map(|(index, account)| (account.curve.get_marginal_value(account.get_escrow_wh()), index))
            .collect();
        destinations.sort_by(|a, b| b.0.total_cmp(&a.0));
        destinations.truncate(MAX_DESTINATIONS);
        let mut best = None;
        let mut best_gain_wh = 0.0;
        for (marginal_value, destination) in destinations {
            for (cost, is_direct) in [(DIRECT_TRANSFER, true), (REQUESTED_TRANSFER, false)] {
                let cost_wh = self.byte_price_wh * f64::from(cost.bytes);
                let mut late_curve = self.build_late_curve(destination, cost);
                for source in 0..self.accounts.len() {
                    let account = &self.accounts[source];
                    // A request gains only if the driver does not reach the source within two
                    // horizons; otherwise a direct transfer does the same for half the bytes.
                    let absence_probability = if is_direct { 1.0 } else { 1.0 - account.curve.get_visit_probability() };
                    let gain_share = GAIN_SHARE * absence_probability * absence_probability;
                    let max_gain_wh = f64::from(account.get_movable_wh()) * marginal_value * gain_share - cost_wh;
                    if source == destination
                        || (account.holding.charger == self.current_charger) != is_direct
                        || max_gain_wh <= best_gain_wh
                    {
                        continue;
                    }
                    let (amount_wh, gain_wh) = self.optimize_amount(source, destination, &mut late_curve);
                    let net_gain_wh = gain_wh * gain_share - cost_wh;
                    if net_gain_wh > best_gain_wh {
                        best_gain_wh = net_gain_wh;
                        best = Some(Move { source, destination, amount_wh });
                    }
                }
            }
        }
        best
    }

    /// Returns the amount at which the two marginal values meet, and its expected gain in Wh.
    fn optimize_amount(&mut self, source: usize, destination: usize, late_curve: &mut DemandCurve) -> (u32, f64) {
        let [source, destination] =
            self.accounts.get_disjoint_mut([source, destination]).expect("source and destination differ");
        let (mut amount_wh, mut gain_wh) = (0, 0.0);
        while amount_wh < source.get_movable_wh() {
            let increment_wh = self.model.cell_wh.min(source.get_movable_wh() - amount_wh);
            let loss = source.curve.get_marginal_value(source.get_escrow_wh() - amount_wh - increment_wh);
            // The credit is sold only if the total demand exceeds the escrow, and the demand after
            // its arrival exceeds the amount. The smaller probability bounds the joint one.
            let gain = destination.curve.get_marginal_value(destination.get_escrow_wh().saturating_add(amount_wh));
            let gain = gain.min(late_curve.get_marginal_value(amount_wh));
            if gain <= loss {
                break;
            }
            amount_wh += increment_wh;
            gain_wh += (gain - loss) * f64::from(increment_wh);
        }
        (amount_wh, gain_wh)
    }

    /// Returns the demand at `destination` between the transfer's arrival and the next top-up.
    fn build_late_curve(&self, destination: usize, cost: TransferCost) -> DemandCurve<'a> {
        let early_wh = cost.delay_s as f64 / self.prediction.mean_interval_s * self.prediction.mean_session_wh;
        self.model.build_curve(&self.accounts[destination].candidate, (self.horizon_wh - early_wh).max(0.0))
    }

    fn apply_move(&mut self, Move { source, destination, amount_wh }: Move) -> Transfer {
        self.accounts[source].holding.available_wh -= amount_wh;
        let incoming_wh = &mut self.accounts[destination].holding.incoming_wh;
        *incoming_wh = incoming_wh.saturating_add(amount_wh);
        Transfer {
            source: self.accounts[source].holding.charger,
            destination: self.accounts[destination].holding.charger,
            amount_wh,
        }
    }
}
