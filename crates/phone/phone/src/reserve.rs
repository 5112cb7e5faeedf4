//! The credit that waits at the office, and the requests with which an online wallet sends it to chargers.

use std::collections::BTreeMap;

use cowbridge_files::SignedFileContent;
use cowbridge_placement::{OnlineHistory, ReservePlan, ReservePolicy, round_up_to_step};
use cowbridge_protocol::{ChargerId, RESERVE, STEP_WH, Signable, Signed, TopUpRequest, merge_parts};
use serde::{Deserialize, Serialize};

use crate::account_view::Basis;
use crate::positions::{Positions, clamp_amount, list_holdings};
use crate::{Phone, PhoneError, PlanOutlook, PlannedStop};

/// With the stops and the refills, a request stays within the parts of one grant.
const MAX_REPAYMENT_COUNT: usize = 24;

#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub(crate) struct ReserveSettings {
    online_history: OnlineHistory,
    minimum_wh: Option<u32>,
}

/// Signed by the key in `account`. The office grants it only while it has no grant after `account.last_record`, so
/// repeating it has no effect.
#[derive(Clone, Deserialize, Serialize)]
pub struct ReserveRequest {
    /// As in a [`crate::MemberRequest`]. It is empty in a file for the office's clerk.
    pub challenge: Vec<u8>,
    /// It has no parts.
    pub account: TopUpRequest,
    pub plan: ReservePlan,
}

impl Signable for ReserveRequest {
    const DOMAIN: &'static str = "cowbridge reserve request v1";
}

impl SignedFileContent for ReserveRequest {
    const KIND: &'static str = "reserve-request";
    const VERSION: u16 = 1;
}

fn sum_parts_wh(parts_wh: &[(ChargerId, u32)]) -> i64 {
    parts_wh.iter().map(|&(_, part_wh)| i64::from(part_wh)).sum()
}

impl Phone {
    /// Call it whenever the office has answered over the internet. The wallet sizes its reserve by these times.
    pub fn record_online_contact(&mut self, time: i64) -> Result<(), PhoneError> {
        if self.wallet.reserve.online_history.record_contact(time) { self.save_wallet() } else { Ok(()) }
    }

    /// Sets the credit that waits at the office for planned stops. With `None` the wallet chooses it, and with 0 it keeps
    /// no reserve.
    pub fn set_reserve_minimum(&mut self, minimum_wh: Option<u32>) -> Result<(), PhoneError> {
        self.wallet.reserve.minimum_wh = minimum_wh;
        self.save_wallet()
    }

    pub fn get_reserve_minimum(&self) -> Option<u32> {
        self.wallet.reserve.minimum_wh
    }

    fn get_reserve_policy(&self, time: i64) -> ReservePolicy {
        let ReserveSettings { online_history, minimum_wh } = self.wallet.reserve;
        ReservePolicy { wait_s: online_history.estimate_wait_s(time), minimum_wh }
    }

    /// Returns the confirmed positions, raised to the shown ones, so that no charger attracts credit by understating
    /// what it holds. A transfer counts as arrived only once it is reported.
    fn compute_upper_positions(&self) -> Positions {
        let [mut positions, shown] =
            [Basis::Confirmed, Basis::Shown].map(|basis| self.compute_positions(basis, i64::MIN));
        for (charger, shown) in shown {
            let position = positions.entry(charger).or_default();
            if shown.net_wh > position.net_wh {
                *position = shown;
            }
        }
        positions
    }

    /// Divides `reserve_wh` among the stops and the likely chargers, given `positions` without debts to repay.
    fn divide_reserve(&self, mut positions: Positions, reserve_wh: i64, time: i64) -> ReservePlan {
        positions.retain(|&charger, position| charger == RESERVE || !position.is_stranded);
        let creditors = Vec::from_iter(positions.iter().filter(|(_, it)| it.net_wh < 0).map(|(&charger, _)| charger));
        let accepts_credit = |charger| self.is_advisable(charger, time) && !creditors.contains(&charger);
        let mut stops = self.list_unassessed_stops(time);
        stops.retain(|stop| accepts_credit(stop.charger) && !stop.is_unavailable());
        stops.sort_by_key(|stop| stop.stop_time);
        let mut needs_wh = Vec::new();
        for stop in &stops {
            let position = positions.entry(stop.charger).or_default();
            // A transfer may be late, so only the credit at the charger counts.
            let ready_wh = clamp_amount(position.net_wh).min(stop.amount_wh);
            position.net_wh -= i64::from(ready_wh);
            needs_wh.extend(
                (ready_wh < stop.amount_wh).then(|| (stop.charger, round_up_to_step(stop.amount_wh - ready_wh))),
            );
        }
        let policy = self.get_reserve_policy(time);
        let is_preferred = |charger| accepts_credit(charger) && !self.wallet.usual_chargers.is_removed(charger);
        let prediction =
            self.wallet.forecast.predict_demand(self.region.get_charger_map(), self.convert_time(time), &is_preferred);
        let mut plan =
            prediction.plan_reserve(policy, reserve_wh - sum_parts_wh(&needs_wh), &list_holdings(&positions));
        plan.surpluses_wh.retain(|&(charger, _)| stops.iter().all(|stop| stop.charger != charger));
        plan.surpluses_wh.extend(stops.iter().map(|stop| (stop.charger, 0)));
        ReservePlan { needs_wh, ..plan }
    }

    /// Returns the parts of a top-up of `amount_wh`, or `None` if the wallet keeps no reserve.
    pub(crate) fn split_with_reserve(
        &self,
        amount_wh: u32,
        positions: &Positions,
        time: i64,
    ) -> Option<Vec<(ChargerId, u32)>> {
        let reserve_wh = clamp_amount(positions.get(&RESERVE).map_or(0, |position| position.net_wh));
        if amount_wh == 0 || !self.get_reserve_policy(time).may_keep_reserve() {
            return None;
        }
        let plan = self.divide_reserve(positions.clone(), i64::from(reserve_wh) + i64::from(amount_wh), time);
        if plan.target_wh == 0 {
            return None;
        }
        // A part in the reserve, however small, tells the office that the wallet is still online.
        let kept_wh = plan.minimum_wh.saturating_sub(reserve_wh).max(STEP_WH);
        let (mut parts_wh, mut rest_wh) = (Vec::new(), amount_wh);
        for (requested_wh, kept_wh) in [(plan.needs_wh, 0), (plan.refills_wh, kept_wh)] {
            for (charger, part_wh) in requested_wh {
                let part_wh = part_wh.min(rest_wh.saturating_sub(kept_wh));
                parts_wh.push((charger, part_wh));
                rest_wh -= part_wh;
            }
        }
        Some(merge_parts(parts_wh.into_iter().chain([(RESERVE, rest_wh)])))
    }

    /// Returns what the wallet asks of the office, or `None` if it neither has a reserve nor wants one. The plan is best
    /// directly after an answer from the office.
    pub fn plan_reserve(&self, time: i64) -> Option<ReservePlan> {
        self.wallet.driver?;
        let mut positions = self.compute_upper_positions();
        let reserve_wh = clamp_amount(positions.get(&RESERVE).map_or(0, |position| position.net_wh));
        let balance_wh = self.get_balance(time).get_total_wh();
        if reserve_wh == 0 && (balance_wh <= 0 || !self.get_reserve_policy(time).may_keep_reserve()) {
            return None;
        }
        // As in a top-up, the wallet repays only what it has borrowed itself.
        let mut repayments_wh = Vec::new();
        for (&charger, position) in positions.iter_mut().filter(|(_, position)| !position.is_stranded) {
            let borrowed_wh = self.wallet.sites.get(&charger).map_or(0, |site| site.borrowed_wh);
            let part_wh = borrowed_wh.min(clamp_amount(-position.net_wh));
            if part_wh > 0 && repayments_wh.len() < MAX_REPAYMENT_COUNT {
                position.net_wh += i64::from(part_wh);
                repayments_wh.push((charger, part_wh));
            }
        }
        let rest_wh = i64::from(reserve_wh) - sum_parts_wh(&repayments_wh);
        let mut plan = self.divide_reserve(positions.clone(), rest_wh, time);
        if plan.target_wh == 0 && reserve_wh == 0 {
            return None;
        }
        // A reserve that the cooperative requires stays at the office.
        if plan.target_wh == 0 && !self.wallet.has_reserve {
            plan.needs_wh
                .iter()
                .for_each(|&(id, part_wh)| positions.entry(id).or_default().net_wh += i64::from(part_wh));
            let released_wh = clamp_amount(rest_wh - sum_parts_wh(&plan.needs_wh));
            plan.refills_wh = self.split_grant(released_wh, &positions, self.convert_time(time).max(1));
        }
        // The office recalls only what the confirmed rows show too.
        let confirmed = self.compute_positions(Basis::Confirmed, i64::MIN);
        plan.surpluses_wh.retain_mut(|(charger, surplus_wh)| {
            let get_net_wh = |positions: &Positions| positions.get(charger).map_or(0, |position| position.net_wh);
            let unconfirmed_wh = clamp_amount(get_net_wh(&positions) - get_net_wh(&confirmed));
            let is_withdrawal = *surplus_wh == 0;
            *surplus_wh = surplus_wh.saturating_sub(unconfirmed_wh);
            is_withdrawal || *surplus_wh > 0
        });
        plan.needs_wh.splice(0..0, repayments_wh);
        Some(ReservePlan { balance_wh: clamp_amount(balance_wh), ..plan })
    }

    pub fn sign_reserve_request(&self, challenge: Vec<u8>, plan: ReservePlan) -> Signed<ReserveRequest> {
        let request = ReserveRequest { challenge, account: self.build_request(Vec::new()), plan };
        self.wallet.key.sign(&self.wallet.network, request)
    }

    /// Sets what the next online contact sends to each of `stops`.
    pub(crate) fn assign_reserve(&self, stops: &mut [PlannedStop], time: i64) {
        if stops.is_empty() {
            return;
        }
        let balance = self.get_balance(time);
        let debt_wh: i64 = balance.debts.iter().map(|debt| i64::from(debt.amount_wh)).sum();
        let mut rest_wh = clamp_amount(i64::from(balance.reserve_wh) - debt_wh);
        let mut stops = Vec::from_iter(
            stops.iter_mut().filter(|stop| stop.outlook != PlanOutlook::Blocked && !stop.is_unavailable()),
        );
        stops.sort_by_key(|stop| stop.stop_time);
        let mut ready_wh = BTreeMap::from_iter(balance.available.iter().map(|it| (it.charger, it.amount_wh)));
        for stop in stops {
            let ready_wh = ready_wh.entry(stop.charger).or_default();
            let missing_wh = stop.amount_wh.saturating_sub(*ready_wh);
            *ready_wh = ready_wh.saturating_sub(stop.amount_wh);
            stop.reserve_wh = round_up_to_step(missing_wh).min(rest_wh);
            rest_wh -= stop.reserve_wh;
            if missing_wh > 0 && stop.reserve_wh >= missing_wh && !matches!(stop.outlook, PlanOutlook::Expected { .. })
            {
                stop.outlook = PlanOutlook::AtOffice;
            }
        }
    }
}
