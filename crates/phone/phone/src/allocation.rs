//! Divides the credit among the planned stops, so that none of it is promised twice.

use std::collections::BTreeMap;

use cowbridge_placement::{round_down_to_step, round_up_to_step};
use cowbridge_protocol::ChargerId;

use crate::conflicts::Conflicts;
use crate::positions::{Position, Positions, clamp_amount};
use crate::{PlanOutlook, PlannedStop};

/// When a transfer that is ordered now would arrive.
#[derive(Clone, Copy)]
pub(crate) struct ArrivalTimes {
    pub direct: i64,
    pub requested: i64,
}

#[derive(Clone)]
pub(crate) struct Allocation {
    /// The credit that no stop at its own charger has claimed. It names every charger that can send or receive credit.
    unclaimed: Positions,
    /// The part of that which stops elsewhere count on.
    promised_wh: u32,
    /// The part of `promised_wh` that only one source can send in time.
    pinned_wh: BTreeMap<ChargerId, u32>,
    /// What the driver's debts and the funded stops leave of the balance. `None` without debts.
    limit_wh: Option<u32>,
}

impl PlannedStop {
    pub(crate) fn get_missing_wh(&self) -> u32 {
        self.amount_wh - self.ready_wh - self.in_transit_wh
    }

    pub(crate) fn is_unavailable(&self) -> bool {
        matches!(self.outlook, PlanOutlook::Unavailable { .. })
    }

    /// Returns the credit that only a top-up can bring.
    pub(crate) fn get_urgent_wh(&self) -> u32 {
        match self.outlook {
            PlanOutlook::Late { .. } | PlanOutlook::AtOffice => self.amount_wh - self.ready_wh,
            PlanOutlook::Contested => self.get_missing_wh(),
            PlanOutlook::Unfunded { shortfall_wh } => shortfall_wh,
            _ => 0,
        }
    }

    fn get_due_time(&self) -> i64 {
        self.stop_time.unwrap_or(i64::MAX)
    }

    fn claim_ready_credit(&mut self, position: &mut Position, limit_wh: u32) {
        let amount_wh = clamp_amount(position.net_wh).min(self.get_missing_wh()).min(limit_wh);
        (self.ready_wh, position.net_wh) = (self.ready_wh + amount_wh, position.net_wh - i64::from(amount_wh));
    }

    /// Takes transfers that arrive by `due_time`, and returns the last of their arrival times.
    fn claim_transfers(&mut self, position: &mut Position, due_time: i64) -> Option<i64> {
        position.incoming.sort_by_key(|transit| transit.arrival_time);
        let mut arrival_time = None;
        for transit in position.incoming.iter_mut().filter(|transit| transit.arrival_time <= due_time) {
            let amount_wh = transit.amount_wh.min(self.get_missing_wh());
            (self.in_transit_wh, transit.amount_wh) = (self.in_transit_wh + amount_wh, transit.amount_wh - amount_wh);
            arrival_time = (amount_wh > 0).then_some(transit.arrival_time).or(arrival_time);
        }
        arrival_time
    }
}

impl Allocation {
    /// Sets the outlook and the amounts of each of `stops`. Those that their own charger covers go first, by date, and
    /// then the others in the order of planning. A stop that cannot be met takes no credit that another one needs.
    pub fn fund_stops(
        stops: &mut [PlannedStop],
        positions: Positions,
        limit_wh: Option<u32>,
        arrivals: ArrivalTimes,
        conflicts: &Conflicts,
    ) -> Self {
        let mut allocation = Self { unclaimed: positions, promised_wh: 0, pinned_wh: BTreeMap::new(), limit_wh };
        let mut unmet = Vec::from_iter(stops.iter_mut().enumerate().filter(|(_, stop)| !stop.is_unavailable()));
        unmet.iter_mut().for_each(|(_, stop)| stop.outlook = PlanOutlook::Blocked);
        unmet.retain(|(_, stop)| allocation.unclaimed.contains_key(&stop.charger));
        unmet.sort_by_key(|(_, stop)| stop.get_due_time());
        unmet.retain_mut(|(_, stop)| !allocation.try_funding(stop, None));
        unmet.sort_by_key(|&(index, _)| index);
        unmet.retain_mut(|(_, stop)| {
            conflicts.is_contested(stop.charger) || !allocation.try_funding(stop, Some(arrivals))
        });
        let (before_top_up, mut after_top_up) = (allocation.clone(), allocation.clone());
        for (_, stop) in unmet {
            let outlook = match before_top_up.clone().explain_failure(*stop, arrivals) {
                _ if conflicts.is_contested(stop.charger) => PlanOutlook::Contested,
                PlanOutlook::Unfunded { .. } => after_top_up.explain_failure(*stop, arrivals),
                outlook => outlook,
            };
            let pinned_wh = allocation.pinned_wh.get(&stop.charger).copied().unwrap_or(0);
            let other_wh = allocation.sum_movable_wh().saturating_sub(allocation.get_movable_wh(stop.charger));
            let needed_wh = allocation.promised_wh.saturating_sub(other_wh).max(pinned_wh);
            let (limit_wh, position) = (allocation.limit_wh, allocation.unclaimed.entry(stop.charger).or_default());
            let is_within_limit = limit_wh.is_none_or(|limit_wh| stop.amount_wh <= limit_wh);
            let spare_wh = clamp_amount(position.net_wh).saturating_sub(needed_wh);
            stop.claim_ready_credit(position, spare_wh.min(limit_wh.unwrap_or(u32::MAX)));
            allocation.limit_wh = limit_wh.map(|limit_wh| limit_wh - stop.ready_wh);
            stop.outlook = match stop.claim_transfers(position, i64::MAX) {
                Some(arrival_time) if stop.get_missing_wh() == 0 && is_within_limit => {
                    PlanOutlook::Late { arrival_time }
                }
                _ => outlook,
            };
        }
        allocation
    }

    /// Returns the credit at `charger` that no stop there has claimed.
    pub fn get_movable_wh(&self, charger: ChargerId) -> u32 {
        self.unclaimed.get(&charger).map_or(0, |position| round_down_to_step(clamp_amount(position.net_wh)))
    }

    pub fn get_unclaimed(&self) -> &Positions {
        &self.unclaimed
    }

    fn sum_movable_wh(&self) -> u32 {
        self.unclaimed.keys().map(|&charger| self.get_movable_wh(charger)).fold(0, u32::saturating_add)
    }

    /// Gives `stop` the credit that will be at its charger in time, and the outlook that holds if that is enough.
    fn claim_local_credit(&mut self, stop: &mut PlannedStop) {
        let position = self.unclaimed.entry(stop.charger).or_default();
        stop.claim_ready_credit(position, u32::MAX);
        let arrival_time = stop.claim_transfers(position, stop.get_due_time());
        stop.outlook = arrival_time.map_or(PlanOutlook::Funded, |arrival_time| PlanOutlook::Expected { arrival_time });
    }

    /// Returns the part of `amount_wh` that exceeds the limit.
    fn deduct_from_limit(&mut self, amount_wh: u32) -> u32 {
        let Some(limit_wh) = self.limit_wh else { return 0 };
        self.limit_wh = Some(limit_wh.saturating_sub(amount_wh));
        amount_wh.saturating_sub(limit_wh)
    }

    /// Funds `stop` in full, or changes nothing. Without `arrivals`, it counts on no new transfer.
    fn try_funding(&mut self, stop: &mut PlannedStop, arrivals: Option<ArrivalTimes>) -> bool {
        let (mut allocation, mut funded) = (self.clone(), *stop);
        allocation.claim_local_credit(&mut funded);
        let is_covered = funded.get_missing_wh() == 0
            || arrivals.is_some_and(|arrivals| allocation.promise_transfer(&mut funded, arrivals));
        let is_funded = is_covered
            && allocation.deduct_from_limit(stop.amount_wh) == 0
            && allocation.promised_wh <= allocation.sum_movable_wh()
            && allocation.pinned_wh.iter().all(|(&source, &amount_wh)| amount_wh <= allocation.get_movable_wh(source));
        if is_funded {
            (*self, *stop) = (allocation, funded);
        }
        is_funded
    }

    /// Returns whether the credit that `stop` lacks can arrive in time.
    fn promise_transfer(&mut self, stop: &mut PlannedStop, arrivals: ArrivalTimes) -> bool {
        stop.unsent_wh = round_up_to_step(stop.get_missing_wh());
        self.promised_wh = self.promised_wh.saturating_add(stop.unsent_wh);
        if arrivals.requested <= stop.get_due_time() {
            stop.outlook = PlanOutlook::Expected { arrival_time: arrivals.requested };
            return true;
        }
        let get_spare_wh = |source: &ChargerId| {
            self.get_movable_wh(*source).saturating_sub(self.pinned_wh.get(source).copied().unwrap_or(0))
        };
        let largest = self.unclaimed.keys().copied().max_by_key(get_spare_wh);
        let Some(source) = largest.filter(|source| get_spare_wh(source) >= stop.unsent_wh) else { return false };
        *self.pinned_wh.entry(source).or_default() += stop.unsent_wh;
        (stop.outlook, stop.required_source) = (PlanOutlook::Expected { arrival_time: arrivals.direct }, Some(source));
        arrivals.direct <= stop.get_due_time()
    }

    /// Returns why `stop` cannot be met. An unfunded stop uses up the spare credit, so that shortfalls add up.
    fn explain_failure(&mut self, mut stop: PlannedStop, arrivals: ArrivalTimes) -> PlanOutlook {
        let mut allocation = self.clone();
        allocation.claim_local_credit(&mut stop);
        let needed_wh = allocation.promised_wh.saturating_add(round_up_to_step(stop.get_missing_wh()));
        let mut shortfall_wh = needed_wh.saturating_sub(allocation.sum_movable_wh());
        let excess_wh = round_up_to_step(allocation.deduct_from_limit(stop.amount_wh));
        if shortfall_wh == 0 && excess_wh == 0 {
            return PlanOutlook::Late { arrival_time: arrivals.requested };
        }
        if arrivals.requested > stop.get_due_time() {
            shortfall_wh = shortfall_wh.max(round_up_to_step(stop.get_missing_wh()));
        }
        *self = Self { promised_wh: needed_wh - shortfall_wh, ..allocation };
        PlanOutlook::Unfunded { shortfall_wh: shortfall_wh.max(excess_wh) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PlanOutlook::{Blocked, Expected, Funded, Late, Unfunded};

    const ARRIVALS: ArrivalTimes = ArrivalTimes { direct: 10, requested: 20 };

    /// Charger 0 has 5,000 Wh, charger 1 has 3,000 Wh, charger 2 has none, and charger 3 can receive none. A stop is its
    /// charger, its amount and its time.
    fn fund_stops(stops: &[(u32, u32, i64)], limit_wh: Option<u32>) -> Vec<PlannedStop> {
        let build_position = |net_wh| Position { net_wh, ..Position::default() };
        let positions = ChargerId::range(0..3).zip([5_000, 3_000, 0].map(build_position)).collect();
        let mut stops = Vec::from_iter(stops.iter().map(|&(charger, amount_wh, stop_time)| PlannedStop {
            charger: ChargerId(charger),
            amount_wh,
            stop_time: Some(stop_time),
            ..PlannedStop::default()
        }));
        Allocation::fund_stops(&mut stops, positions, limit_wh, ARRIVALS, &Conflicts::default());
        stops
    }

    #[test]
    fn stop_takes_local_credit_and_then_the_transfers_that_arrive_in_time() {
        for (stop, limit_wh, expected) in [
            ((0, 5_000, 0), None, (Funded, 5_000, 0, None)),
            ((0, 5_050, 20), None, (Expected { arrival_time: 20 }, 5_000, 100, None)),
            ((2, 8_000, 20), None, (Expected { arrival_time: 20 }, 0, 8_000, None)),
            ((2, 5_000, 10), None, (Expected { arrival_time: 10 }, 0, 5_000, Some(ChargerId(0)))),
            ((2, 5_100, 19), None, (Late { arrival_time: 20 }, 0, 0, None)),
            ((2, 1_000, 9), None, (Late { arrival_time: 20 }, 0, 0, None)),
            ((2, 9_000, 20), None, (Unfunded { shortfall_wh: 1_000 }, 0, 0, None)),
            ((2, 9_000, 19), None, (Unfunded { shortfall_wh: 9_000 }, 0, 0, None)),
            ((0, 5_000, 20), Some(4_000), (Unfunded { shortfall_wh: 1_000 }, 4_000, 0, None)),
            ((3, 1_000, 20), None, (Blocked, 0, 0, None)),
        ] {
            let PlannedStop { outlook, ready_wh, unsent_wh, required_source, .. } = fund_stops(&[stop], limit_wh)[0];
            assert_eq!((outlook, ready_wh, unsent_wh, required_source), expected, "stop={stop:?}");
        }
    }

    #[test]
    fn no_credit_is_promised_to_two_stops() {
        let (requested, direct) = (Expected { arrival_time: 20 }, Expected { arrival_time: 10 });
        for (stops, expected) in [
            // The earlier stop has the local credit.
            ([(0, 4_000, 30), (0, 4_000, 25)], [requested, Funded]),
            // Local credit goes before a transfer, and transfers go in the order of planning.
            ([(2, 4_000, 20), (0, 5_000, 30)], [Unfunded { shortfall_wh: 1_000 }, Funded]),
            ([(2, 5_000, 30), (2, 5_000, 20)], [requested, Unfunded { shortfall_wh: 2_000 }]),
            // A stop that cannot be met takes nothing.
            ([(2, 9_000, 20), (2, 8_000, 20)], [Unfunded { shortfall_wh: 9_000 }, requested]),
            // Each direct transfer needs one source.
            ([(2, 4_000, 10), (2, 3_000, 10)], [direct, direct]),
            ([(2, 4_000, 10), (2, 4_000, 10)], [direct, Late { arrival_time: 20 }]),
        ] {
            let outlooks = Vec::from_iter(fund_stops(&stops, None).iter().map(|stop| stop.outlook));
            assert_eq!(outlooks, expected, "stops={stops:?}");
        }
    }
}
