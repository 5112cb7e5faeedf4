//! The transfers that the driver has asked for, by planning stops and naming usual chargers.
//!
//! The outlooks that a driver reads and the orders that the wallet signs are fields of one [`Schedule`], so they agree.

use std::collections::BTreeMap;

use cowbridge_placement::{Forecast, Transfer, round_down_to_step, round_up_to_step};
use cowbridge_protocol::{ChargerId, RESERVE};

use crate::account_view::Basis;
use crate::allocation::{Allocation, ArrivalTimes};
use crate::orders::Stop;
use crate::positions::{Position, Positions, clamp_amount};
use crate::wallet::REQUEST_DURATION_S;
use crate::{Phone, PlanOutlook, PlannedStop, Relocation, Transit};

#[derive(Default)]
pub(crate) struct Schedule {
    pub stops: Vec<PlannedStop>,
    pub relocations: Vec<Relocation>,
    pub awaited_relocations: Vec<Transit>,
    /// For the stops and the relocations, one per route.
    pub transfers: Vec<Transfer>,
}

/// Draws transfers from the credit that may move.
#[derive(Clone)]
struct Sources {
    movable_wh: BTreeMap<ChargerId, u32>,
    transfers: Vec<Transfer>,
}

impl Sources {
    fn get_movable_wh(&self, source: ChargerId) -> u32 {
        self.movable_wh.get(&source).copied().unwrap_or(0)
    }

    /// Returns the amount that `source` can give, up to `limit_wh`.
    fn add_transfer(&mut self, source: ChargerId, destination: ChargerId, limit_wh: u32) -> u32 {
        let amount_wh = self.get_movable_wh(source).min(limit_wh);
        *self.movable_wh.entry(source).or_default() -= amount_wh;
        match self.transfers.iter_mut().find(|it| (it.source, it.destination) == (source, destination)) {
            Some(transfer) => transfer.amount_wh += amount_wh,
            None => self.transfers.extend((amount_wh > 0).then_some(Transfer { source, destination, amount_wh })),
        }
        amount_wh
    }

    /// Draws up to `limit_wh` for `stop`: from `current_charger`, which needs no request, and then from the largest
    /// sources. Returns the amount.
    fn fund_stop(&mut self, stop: &PlannedStop, limit_wh: u32, current_charger: Option<ChargerId>) -> u32 {
        if let Some(required) = stop.required_source {
            let source = current_charger.filter(|&it| self.get_movable_wh(it) >= limit_wh).unwrap_or(required);
            if current_charger.is_none_or(|current| current == source) {
                return self.add_transfer(source, stop.charger, limit_wh);
            }
            // The credit waits there for the driver's visit.
            self.movable_wh.insert(source, self.get_movable_wh(source).saturating_sub(limit_wh));
            return 0;
        }
        let mut sources = Vec::from_iter(self.movable_wh.keys().copied().filter(|&source| source != stop.charger));
        sources.sort_by_key(|&source| (Some(source) == current_charger, self.get_movable_wh(source)));
        let draw_credit = |sum_wh, source| sum_wh + self.add_transfer(source, stop.charger, limit_wh - sum_wh);
        sources.into_iter().rev().fold(0, draw_credit)
    }
}

/// Sets `unconfirmed_wh` of the `shown` relocations to what the `confirmed` ones do not take from the same source.
fn mark_unconfirmed(mut shown: Vec<Relocation>, confirmed: &[Relocation]) -> Vec<Relocation> {
    let mut confirmed_wh = BTreeMap::<ChargerId, u32>::new();
    confirmed.iter().for_each(|it| *confirmed_wh.entry(it.source).or_default() += it.amount_wh);
    for relocation in &mut shown {
        let rest_wh = confirmed_wh.entry(relocation.source).or_default();
        relocation.unconfirmed_wh = relocation.amount_wh.saturating_sub(*rest_wh);
        *rest_wh = rest_wh.saturating_sub(relocation.amount_wh);
    }
    shown
}

impl Phone {
    /// Returns what a contact at `time` orders, at the charger of `contact` or else at any. Credit moves only if that is
    /// advisable both with and without the word of any single charger.
    pub(crate) fn build_schedule(&self, time: i64, contact: Option<Stop>) -> Schedule {
        let stops = self.list_unassessed_stops(time);
        if stops.is_empty() && !self.wallet.usual_chargers.has_changes() {
            return Schedule::default();
        }
        let direct = time + self.wallet.estimate_transfer_duration_s(time);
        let arrivals = ArrivalTimes { direct, requested: direct + REQUEST_DURATION_S };
        let limit_wh = self.compute_credit_limit_wh(time);
        let [(mut stops, shown), (confirmed_stops, confirmed)] = [Basis::Shown, Basis::Confirmed].map(|basis| {
            let (mut stops, positions) = (stops.clone(), self.list_usable_positions(basis, time, contact));
            let allocation = Allocation::fund_stops(&mut stops, positions, limit_wh, arrivals, &self.wallet.conflicts);
            (stops, allocation)
        });
        let get_movable_wh = |&charger| (charger, shown.get_movable_wh(charger).min(confirmed.get_movable_wh(charger)));
        let movable_wh = shown.get_unclaimed().keys().map(get_movable_wh).collect();
        let mut sources = Sources { movable_wh, transfers: Vec::new() };
        let mut unsent = Vec::from_iter(stops.iter_mut().zip(confirmed_stops).filter(|(stop, _)| stop.unsent_wh > 0));
        let current_charger = contact.map(|contact| contact.charger);
        unsent.sort_by_key(|(stop, _)| (stop.required_source.is_none(), stop.required_source != current_charger));
        for (stop, confirmed_stop) in unsent {
            let drawn_wh = sources.fund_stop(stop, stop.unsent_wh.min(confirmed_stop.unsent_wh), current_charger);
            (stop.unsent_wh, stop.unconfirmed_wh) = (drawn_wh, stop.unsent_wh - drawn_wh);
            let arrival_time = if stop.required_source.is_some() { arrivals.direct } else { arrivals.requested };
            stop.send_deadline = stop.stop_time.map(|stop_time| stop_time - (arrival_time - time));
        }
        let is_removed = |charger| self.wallet.usual_chargers.is_removed(charger);
        let mut shown_sources = sources.clone();
        for (&charger, amount_wh) in &mut sources.movable_wh {
            let unconfirmed_wh = shown.get_movable_wh(charger).saturating_sub(confirmed.get_movable_wh(charger));
            *shown_sources.movable_wh.entry(charger).or_default() += unconfirmed_wh;
            // One report of its arrival suffices for confirmed credit that is to leave again: a false one moves nothing.
            let position = confirmed.get_unclaimed().get(&charger).filter(|_| is_removed(charger));
            let incoming_wh = clamp_amount(position.map_or(0, Position::sum_incoming_wh));
            *amount_wh += unconfirmed_wh.min(round_down_to_step(incoming_wh));
        }
        let mut relocations = self.draw_relocations(&mut sources, [&shown, &confirmed], arrivals.requested);
        if contact.is_none() {
            // A source's own offer confirms its credit, so the driver is told of all that is shown.
            let shown_relocations = self.draw_relocations(&mut shown_sources, [&shown; 2], arrivals.requested);
            relocations = mark_unconfirmed(shown_relocations, &relocations);
        }
        let removed = shown.get_unclaimed().iter().filter(|&(&charger, _)| is_removed(charger));
        let incoming = removed.flat_map(|(_, position)| &position.incoming).filter(|transit| transit.amount_wh > 0);
        Schedule { stops, relocations, awaited_relocations: incoming.copied().collect(), transfers: sources.transfers }
    }

    fn draw_relocations(&self, sources: &mut Sources, views: [&Allocation; 2], arrival_time: i64) -> Vec<Relocation> {
        let transfers = self.propose_relocations(views.map(Allocation::get_unclaimed), &sources.movable_wh);
        let draw_relocation = |Transfer { source, destination, amount_wh }| {
            let amount_wh = sources.add_transfer(source, destination, amount_wh);
            (amount_wh > 0).then_some(Relocation { source, destination, amount_wh, unconfirmed_wh: 0, arrival_time })
        };
        transfers.into_iter().filter_map(draw_relocation).collect()
    }

    /// Returns the positions at the chargers that can send or receive credit. A transfer that has become due since the
    /// last report is still in transit.
    fn list_usable_positions(&self, basis: Basis, time: i64, contact: Option<Stop>) -> Positions {
        let report_time = self.wallet.report_time.map_or(time, |report_time| report_time.min(time));
        let mut positions = self.compute_positions(basis, report_time);
        contact.inspect(|contact| contact.apply_offer(basis, &mut positions));
        let planned = self.wallet.plans.iter().map(|plan| &plan.charger);
        planned.chain(self.get_usual_chargers()).for_each(|&charger| _ = positions.entry(charger).or_default());
        positions.retain(|&charger, position| charger != RESERVE && self.accepts_credit(charger, Some(position), time));
        positions
    }

    /// Returns the forecast with one plan for each charger in `planned_wh`.
    pub(crate) fn build_forecast(&self, planned_wh: impl Iterator<Item = (ChargerId, u32)>, time: i64) -> Forecast {
        let mut forecast = self.wallet.forecast.clone();
        planned_wh.for_each(|(charger, amount_wh)| forecast.add_plan(self.convert_time(time), charger, amount_wh));
        forecast
    }

    /// Returns how much credit the planned stops claim at each charger, once a top-up of `amount_wh` has been added to
    /// `positions`. It goes first where transfers cannot help.
    pub(crate) fn assign_top_up(
        &self,
        mut amount_wh: u32,
        positions: &Positions,
        time: i64,
    ) -> BTreeMap<ChargerId, u32> {
        let (stops, mut planned_wh) = (self.list_plans(time), BTreeMap::<ChargerId, u32>::new());
        let mut parts_wh = vec![0; stops.len()];
        for is_urgent in [true, false] {
            for (stop, part_wh) in stops.iter().zip(&mut parts_wh) {
                let needed_wh = match stop.outlook {
                    _ if is_urgent => stop.get_urgent_wh(),
                    PlanOutlook::Blocked | PlanOutlook::Unavailable { .. } => 0,
                    _ => stop.get_missing_wh(),
                };
                let added_wh = round_up_to_step(needed_wh).saturating_sub(*part_wh).min(amount_wh);
                (*part_wh, amount_wh) = (*part_wh + added_wh, amount_wh - added_wh);
            }
        }
        for stop in stops.iter().filter(|stop| !stop.is_unavailable()) {
            let here = stops
                .iter()
                .zip(&parts_wh)
                .filter(|(other, _)| other.charger == stop.charger && !other.is_unavailable());
            let held_wh = positions.get(&stop.charger).map_or(0, |it| it.net_wh.max(0) + it.sum_incoming_wh());
            let total_wh = match here.clone().map(|(_, &part_wh)| i64::from(part_wh)).sum::<i64>() {
                // The top-up may repay the advance that blocks the stop.
                0 if stop.outlook == PlanOutlook::Blocked => here.map(|(it, _)| i64::from(it.amount_wh)).sum(),
                0 => held_wh.min(here.map(|(it, _)| i64::from(it.amount_wh)).sum()),
                part_wh => held_wh + part_wh,
            };
            planned_wh.insert(stop.charger, clamp_amount(total_wh));
        }
        planned_wh
    }
}
