//! Moving credit between chargers: from a surplus, and out of disused chargers.

use cowbridge_ids::ChargerId;

use crate::demand::{DemandCurve, DemandModel};
use crate::{BYTE_PRICE_WH, Candidate, ChargerMap, Holding, Prediction, round_down_to_step, sum_usable_wh};

pub const MAX_TRANSFERS: usize = 4;
/// Only this many chargers, those with the highest marginal value, are tried as destinations.
const MAX_DESTINATIONS: usize = 4;
/// Share of the balance over whose demand a transfer is valued. It is lower than for a grant, because a later transfer
/// can still cover a more distant shortage.
const HORIZON_SHARE: f64 = 0.42;
/// Share of a transfer's delay that shortens the horizon. It is below 1, because late credit is still sold eventually.
const DELAY_SHARE: f64 = 0.5;
/// No surplus moves if less than this share of the horizon follows its arrival.
const MIN_LATE_SHARE: f64 = 0.02;
/// Typical time until a request reaches a source in the same valley. It needs delivery, but no finality.
const LOCAL_REQUEST_DELAY_S: i64 = 8 * 3_600;
/// The same for a source in another valley.
const REMOTE_REQUEST_DELAY_S: i64 = 30 * 3_600;
/// The final size of a transfer whose source is the charger where the phone is.
const DIRECT_TRANSFER_BYTES: f64 = 16.0;
/// The same with a request. An expiring one takes 64 bytes less once it is final, but as many until then.
const REQUESTED_TRANSFER_BYTES: f64 = 94.0;
/// By how much a transfer must raise the probability that credit is sold. Below that, waiting for more visits is worth
/// more, because credit in transit cannot be redirected.
const MIN_MARGIN: f64 = 0.12;
/// Share of a transfer's computed gain that counts: without it, a later transfer or top-up would gain the rest.
const GAIN_SHARE: f64 = 0.33;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Transfer {
    pub source: ChargerId,
    pub destination: ChargerId,
    /// A positive multiple of `STEP_WH`.
    pub amount_wh: u32,
}

/// One charger's credit and demand, updated as transfers are proposed.
struct Account<'a> {
    candidate: Candidate,
    holding: Holding,
    is_destination: bool,
    /// The route of an order with this source.
    route: Route,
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

    /// Returns the expected share that is sold of one more cell of a transfer of `amount_wh` to this charger.
    ///
    /// The cell is sold if the total demand exceeds the escrow plus `amount_wh`, and the late demand exceeds
    /// `amount_wh`: an early session that was refused does not come back. This is the probability of the first
    /// condition, less that of the cases in which only the second fails.
    fn get_delayed_marginal_value(&mut self, amount_wh: u32, demand: &mut DividedDemand, cell_wh: u32) -> f64 {
        let total_wh = self.get_escrow_wh().saturating_add(amount_wh);
        let (mut value, mut late_survival) = (self.curve.get_marginal_value(total_wh), 1.0);
        for late_wh in (0..=amount_wh).step_by(cell_wh as usize) {
            let late_mass = late_survival - demand.late.get_marginal_value(late_wh);
            value -= late_mass * demand.early.get_marginal_value(total_wh - late_wh);
            late_survival -= late_mass;
        }
        value.min(late_survival)
    }
}

/// A transfer between two indexes of `Planner::accounts`.
#[derive(Clone, Copy)]
struct Move {
    source: usize,
    destination: usize,
    amount_wh: u32,
}

/// How an order reaches its source.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Route {
    Direct,
    LocalRequest,
    RemoteRequest,
}

impl Route {
    fn get_request_delay_s(self) -> i64 {
        match self {
            Self::Direct => 0,
            Self::LocalRequest => LOCAL_REQUEST_DELAY_S,
            Self::RemoteRequest => REMOTE_REQUEST_DELAY_S,
        }
    }
}

/// The demand at a destination, divided at a transfer's arrival.
struct DividedDemand<'a> {
    early: DemandCurve<'a>,
    /// Until the next top-up.
    late: DemandCurve<'a>,
}

struct Planner<'a> {
    prediction: &'a Prediction,
    model: &'a DemandModel,
    accounts: Vec<Account<'a>>,
    horizon_wh: f64,
    transfer_delay_s: f64,
    applied_moves: Vec<Move>,
}

impl Prediction {
    /// Returns at most [`MAX_TRANSFERS`] transfers between distinct usable chargers. Together they
    /// take no more from a source than its `available_wh`. `is_destination` selects the chargers that may receive them.
    pub(crate) fn propose_transfers(
        &self,
        charger_map: &ChargerMap,
        current_charger: ChargerId,
        holdings: &[Holding],
        is_usable: &dyn Fn(ChargerId) -> bool,
        is_destination: &dyn Fn(ChargerId) -> bool,
    ) -> Vec<Transfer> {
        let balance_wh = sum_usable_wh(holdings, is_usable);
        let horizon_wh = balance_wh * HORIZON_SHARE;
        let model = DemandModel::new(self, balance_wh);
        let is_disused =
            |charger| is_usable(charger) && self.candidates.iter().all(|candidate| candidate.charger != charger);
        let disused = holdings.iter().filter(|holding| is_disused(holding.charger));
        let disused = disused.map(|holding| Candidate { charger: holding.charger, ..Candidate::default() });
        let accounts = self.candidates.iter().copied().chain(disused).map(|candidate| Account {
            candidate,
            holding: Holding::find(holdings, candidate.charger),
            is_destination: is_destination(candidate.charger),
            route: match candidate.charger {
                charger if charger == current_charger => Route::Direct,
                charger if charger_map.get_valley_id(charger) == charger_map.get_valley_id(current_charger) => {
                    Route::LocalRequest
                }
                _ => Route::RemoteRequest,
            },
            curve: model.build_curve(&candidate, horizon_wh),
        });
        let mut planner = Planner {
            prediction: self,
            model: &model,
            accounts: accounts.collect(),
            horizon_wh,
            transfer_delay_s: charger_map.estimate_transfer_delay_s(),
            applied_moves: Vec::new(),
        };
        let moves = std::iter::from_fn(|| {
            let next = planner.find_surplus_move()?;
            Some(planner.apply_move(next))
        });
        moves.take(MAX_TRANSFERS).collect()
    }
}

impl<'a> Planner<'a> {
    /// Returns the move with the highest expected gain net of its bytes, if that is positive.
    fn find_surplus_move(&mut self) -> Option<Move> {
        self.get_late_wh(Route::Direct)?;
        let mut destinations: Vec<(f64, usize)> = (self.accounts.iter_mut().enumerate())
            .filter(|(_, account)| account.is_destination)
            .map(|(index, account)| (account.curve.get_marginal_value(account.get_escrow_wh()), index))
            .collect();
        destinations.sort_by(|a, b| b.0.total_cmp(&a.0));
        destinations.truncate(MAX_DESTINATIONS);
        let (mut best, mut best_gain_wh) = (None, 0.0);
        for route in [Route::Direct, Route::LocalRequest, Route::RemoteRequest] {
            let Some(late_wh) = self.get_late_wh(route) else { break };
            let bytes = if route == Route::Direct { DIRECT_TRANSFER_BYTES } else { REQUESTED_TRANSFER_BYTES };
            let cost_wh = BYTE_PRICE_WH * bytes / GAIN_SHARE;
            for &(marginal_value, destination) in &destinations {
                let mut demand = None;
                for source in (0..self.accounts.len()).filter(|&source| source != destination) {
                    let account = &self.accounts[source];
                    let max_gain_wh = f64::from(account.get_movable_wh()) * marginal_value - cost_wh;
                    let is_repeated =
                        || self.applied_moves.iter().any(|it| (it.source, it.destination) == (source, destination));
                    if account.route != route || max_gain_wh <= best_gain_wh || is_repeated() {
                        continue;
                    }
                    let demand = demand.get_or_insert_with(|| self.divide_demand(destination, late_wh));
                    let (amount_wh, gain_wh) = self.optimize_amount(source, destination, demand);
                    let net_gain_wh = gain_wh - cost_wh;
                    if net_gain_wh > best_gain_wh {
                        (best, best_gain_wh) = (Some(Move { source, destination, amount_wh }), net_gain_wh);
                    }
                }
            }
        }
        best
    }

    /// Returns the amount at which the two marginal values meet, and its expected gain in Wh.
    fn optimize_amount(&mut self, source: usize, destination: usize, demand: &mut DividedDemand) -> (u32, f64) {
        let [source, destination] =
            self.accounts.get_disjoint_mut([source, destination]).expect("source and destination differ");
        let (mut amount_wh, mut gain_wh) = (0, 0.0);
        while amount_wh < source.get_movable_wh() {
            let increment_wh = self.model.cell_wh.min(source.get_movable_wh() - amount_wh);
            let loss = MIN_MARGIN + source.curve.get_marginal_value(source.get_escrow_wh() - amount_wh - increment_wh);
            let gain = destination.get_delayed_marginal_value(amount_wh, demand, self.model.cell_wh);
            if gain <= loss {
                break;
            }
            amount_wh += increment_wh;
            gain_wh += (gain - loss) * f64::from(increment_wh);
        }
        (amount_wh, gain_wh)
    }

    /// Returns the energy that the driver buys between a transfer's arrival and the next top-up, if it arrives in time.
    fn get_late_wh(&self, route: Route) -> Option<f64> {
        let delay_s = (self.transfer_delay_s + route.get_request_delay_s() as f64) * DELAY_SHARE;
        let early_wh = delay_s / self.prediction.mean_interval_s * self.prediction.mean_session_wh;
        // The horizon is taken to be exponentially distributed.
        let late_share = libm::exp(-early_wh / self.horizon_wh);
        (late_share > MIN_LATE_SHARE).then_some(late_share * self.horizon_wh)
    }

    fn divide_demand(&self, destination: usize, late_wh: f64) -> DividedDemand<'a> {
        let build_curve = |horizon_wh| self.model.build_curve(&self.accounts[destination].candidate, horizon_wh);
        DividedDemand { early: build_curve(self.horizon_wh - late_wh), late: build_curve(late_wh) }
    }

    fn apply_move(&mut self, Move { source, destination, amount_wh }: Move) -> Transfer {
        self.applied_moves.push(Move { source, destination, amount_wh });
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
