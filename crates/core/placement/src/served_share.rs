//! Estimates the share of the demand that chargers serve, by placing credit for likely sessions as a wallet would.
//!
//! A repayment frees its cap once phones have carried it to the creditor. The model has no transfers, planned stops or
//! faults. `docs/reference/allowance.md` compares it with the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use cowbridge_ids::ChargerId;

use crate::future_sessions::{RandomSequence, continue_sessions, sample_sessions};
use crate::{ChargerMap, Forecast, Holding, PastSession, ReservePolicy};

/// From a recall until its credit is in the reserve, in the drivers' intervals between online contacts.
const RECALL_INTERVAL_COUNT: f64 = 3.0;
/// A driver tops up once less than this share of a top-up is left.
const LOW_BALANCE_SHARE: f64 = 0.4;
/// The office exchanges updates with this charger.
const OFFICE_CHARGER: ChargerId = ChargerId(0);

/// What the estimate assumes of drivers, besides their sessions.
#[derive(Clone, Copy, Debug)]
pub struct DriverAssumptions {
    pub top_up_wh: u32,
    /// The share of the drivers whose phones reach the office.
    pub online_share: f64,
    /// Their mean time between two such contacts.
    pub online_interval_s: f64,
}

impl Default for DriverAssumptions {
    fn default() -> Self {
        Self { top_up_wh: 200_000, online_share: 0.0, online_interval_s: 2.0 * 86_400.0 }
    }
}

#[derive(Default)]
struct Creditor {
    headroom_wh: i64,
    /// Signed at a time, and not deposited.
    repayments_wh: Vec<(i64, i64)>,
    /// It holds the grants that the office has signed until then.
    grant_time: Option<i64>,
    /// Online drivers whose advances the office may not know yet.
    debtors: BTreeSet<u32>,
}

impl Creditor {
    fn deposit_repayments(&mut self) {
        let arrived = self.repayments_wh.extract_if(.., |&mut (time, _)| Some(time) <= self.grant_time);
        self.headroom_wh += arrived.map(|(_, amount_wh)| amount_wh).sum::<i64>();
    }
}

#[derive(Clone, Default)]
struct Driver {
    forecast: Forecast,
    is_online: bool,
    /// By charger. A debt is negative.
    positions_wh: BTreeMap<ChargerId, i64>,
    reserve_wh: i64,
    /// Each recall with the time at which it enters the reserve.
    recalls_wh: Vec<(i64, i64)>,
    /// Top-ups less demand, served or not.
    nominal_balance_wh: i64,
    /// As in [`Creditor`].
    grant_time: Option<i64>,
    /// The next online contact, if the wallet has anything to ask for.
    request_time: Option<i64>,
    /// Other drivers' debts in the entries that this phone has taken along since its last online contact.
    carried_debts: Vec<(u32, ChargerId)>,
}

impl Driver {
    fn list_holdings(&self) -> Vec<Holding> {
        let build_holding = |(&charger, &position_wh): (_, &i64)| {
            Some(Holding { charger, available_wh: position_wh.try_into().ok()?, incoming_wh: 0 })
        };
        self.positions_wh.iter().filter_map(build_holding).collect()
    }

    fn sum_debts_wh(&self) -> i64 {
        self.positions_wh.values().map(|position_wh| (-position_wh).max(0)).sum()
    }

    fn sum_recalls_wh(&self) -> i64 {
        self.recalls_wh.iter().map(|&(_, amount_wh)| amount_wh).sum()
    }

    fn repay_debts(
        &mut self,
        creditors: &mut BTreeMap<ChargerId, Creditor>,
        chargers: impl RangeBounds<ChargerId>,
        time: i64,
    ) {
        for (&charger, position_wh) in self.positions_wh.range_mut(chargers) {
            if let amount_wh @ 1.. = self.reserve_wh.min(-*position_wh) {
                (*position_wh, self.reserve_wh) = (*position_wh + amount_wh, self.reserve_wh - amount_wh);
                creditors.entry(charger).or_default().repayments_wh.push((time, amount_wh));
            }
        }
    }

    /// Divides the whole reserve among the chargers, as an offline wallet does with a top-up.
    fn place_credit(&mut self, charger_map: &ChargerMap, time: i64) {
        let amount_wh @ 1.. = std::mem::take(&mut self.reserve_wh) as u32 else { return };
        let holdings = self.list_holdings();
        for (charger, part_wh) in self.forecast.split_grant(charger_map, time, amount_wh, &holdings, &|_| true) {
            *self.positions_wh.entry(charger).or_default() += i64::from(part_wh);
        }
    }

    /// Refills chargers from the reserve, and recalls surplus into it, as an online wallet does.
    fn use_reserve(&mut self, charger_map: &ChargerMap, interval_s: f64, time: i64) {
        let is_usable = |charger| self.positions_wh.get(&charger).is_none_or(|&position_wh| position_wh >= 0);
        let (policy, rest_wh) =
            (ReservePolicy { wait_s: Some(interval_s), minimum_wh: None }, self.reserve_wh - self.sum_debts_wh());
        let plan = self.forecast.predict_demand(charger_map, 1, &is_usable).plan_reserve(
            policy,
            rest_wh,
            &self.list_holdings(),
        );
        if plan.target_wh == 0 {
            return self.place_credit(charger_map, 1);
        }
        for (charger, part_wh) in plan.refills_wh {
            let part_wh = (self.reserve_wh - i64::from(plan.minimum_wh)).clamp(0, part_wh.into());
            self.reserve_wh -= part_wh;
            *self.positions_wh.entry(charger).or_default() += part_wh;
        }
        for (charger, surplus_wh) in plan.surpluses_wh {
            if self.reserve_wh - self.sum_debts_wh() + self.sum_recalls_wh() < plan.target_wh.into() {
                *self.positions_wh.entry(charger).or_default() -= i64::from(surplus_wh);
                self.recalls_wh
                    .push((time.saturating_add((RECALL_INTERVAL_COUNT * interval_s) as i64), surplus_wh.into()));
            }
        }
    }
}

pub struct ServedShareModel<'a> {
    charger_map: &'a ChargerMap,
    assumptions: DriverAssumptions,
    /// With the forecasts of the past sessions, and the credit with which they start.
    drivers: BTreeMap<u32, Driver>,
    sessions: Vec<PastSession>,
}

impl<'a> ServedShareModel<'a> {
    /// `past` is in time order.
    pub fn new(charger_map: &'a ChargerMap, past: &[PastSession], assumptions: DriverAssumptions) -> Self {
        let (past, mut drivers) = (sample_sessions(charger_map, past), BTreeMap::<_, Driver>::new());
        for &PastSession { time, driver, charger, energy_wh } in &past {
            drivers.entry(driver).or_default().forecast.record_visit(time, charger, energy_wh);
        }
        let mut random = RandomSequence::default();
        for driver in drivers.values_mut() {
            driver.is_online = random.draw_uniform() < assumptions.online_share;
            driver.nominal_balance_wh =
                (f64::from(assumptions.top_up_wh) * (LOW_BALANCE_SHARE + random.draw_uniform())) as i64;
            driver.reserve_wh = driver.nominal_balance_wh;
            driver.place_credit(charger_map, 0);
        }
        Self { charger_map, assumptions, drivers, sessions: continue_sessions(charger_map, &past) }
    }

    /// Returns the served share of the energy in the twelve weeks after the past sessions, or fewer of a large
    /// cooperative. A charger that `caps_wh` does not name lends nothing.
    pub fn estimate_served_share(&self, caps_wh: &BTreeMap<ChargerId, u32>, driver_limit_wh: u32) -> f64 {
        let create_creditor =
            |(&charger, &cap_wh)| (charger, Creditor { headroom_wh: i64::from(cap_wh), ..Creditor::default() });
        let mut run = ModelRun {
            model: self,
            drivers: self.drivers.clone(),
            creditors: caps_wh.iter().map(create_creditor).collect(),
            requests: BTreeSet::new(),
            random: RandomSequence::default(),
        };
        let served_wh: i64 = self.sessions.iter().map(|session| run.serve_session(session, driver_limit_wh)).sum();
        let demand_wh: i64 = self.sessions.iter().map(|session| i64::from(session.energy_wh)).sum();
        if demand_wh == 0 { 1.0 } else { served_wh as f64 / demand_wh as f64 }
    }
}

struct ModelRun<'a> {
    model: &'a ServedShareModel<'a>,
    drivers: BTreeMap<u32, Driver>,
    creditors: BTreeMap<ChargerId, Creditor>,
    /// Each driver's `request_time`.
    requests: BTreeSet<(i64, u32)>,
    random: RandomSequence,
}

impl ModelRun<'_> {
    fn serve_requests(&mut self, end_time: i64) {
        let interval_s = self.model.assumptions.online_interval_s;
        while let Some(&(time, id)) = self.requests.first().filter(|&&(time, _)| time <= end_time) {
            self.requests.pop_first();
            let driver = self.drivers.get_mut(&id).expect("only drivers request");
            driver.reserve_wh += driver.recalls_wh.extract_if(.., |it| it.0 <= time).map(|it| it.1).sum::<i64>();
            driver.repay_debts(&mut self.creditors, .., time);
            driver.use_reserve(self.model.charger_map, interval_s, time);
            driver.grant_time = Some(time);
            driver.request_time =
                (!driver.recalls_wh.is_empty()).then(|| time.saturating_add(self.random.draw_exponential(interval_s)));
            self.requests.extend(driver.request_time.map(|time| (time, id)));
            for (debtor, charger) in std::mem::take(&mut driver.carried_debts) {
                if self.creditors.entry(charger).or_default().debtors.remove(&debtor) {
                    let debtor = self.drivers.get_mut(&debtor).expect("only drivers borrow");
                    debtor.repay_debts(&mut self.creditors, charger..=charger, time);
                }
            }
        }
    }

    /// Returns the served energy.
    fn serve_session(&mut self, session: &PastSession, driver_limit_wh: u32) -> i64 {
        let (&PastSession { time, driver: id, charger, energy_wh }, ServedShareModel { charger_map, assumptions, .. }) =
            (session, self.model);
        self.serve_requests(time);
        let driver = self.drivers.get_mut(&id).expect("every session's driver has a past one");
        let creditor = self.creditors.entry(charger).or_default();
        if driver.is_online && driver.request_time.is_none() {
            let contact_time = time.saturating_sub(self.random.draw_exponential(assumptions.online_interval_s));
            driver.grant_time = driver.grant_time.max(Some(contact_time));
            driver.request_time =
                Some(time.saturating_add(self.random.draw_exponential(assumptions.online_interval_s)));
            self.requests.extend(driver.request_time.map(|time| (time, id)));
        }
        // An online wallet hands over repayments before the sale. Gossip follows it.
        let handed_time =
            if charger == OFFICE_CHARGER { Some(time) } else { driver.grant_time.filter(|_| driver.is_online) };
        creditor.grant_time = creditor.grant_time.max(handed_time);
        creditor.deposit_repayments();
        creditor.grant_time = creditor.grant_time.max(driver.grant_time);
        driver.grant_time = creditor.grant_time;

        let net_wh = driver.positions_wh.values().sum::<i64>() + driver.reserve_wh + driver.sum_recalls_wh();
        let driver_headroom_wh = i64::from(driver_limit_wh) - driver.sum_debts_wh();
        let position_wh = driver.positions_wh.entry(charger).or_default();
        let (demand_wh, escrow_wh) = (i64::from(energy_wh), (*position_wh).clamp(0, energy_wh.into()));
        let advanced_wh =
            driver_headroom_wh.min(net_wh - escrow_wh).min(creditor.headroom_wh).clamp(0, demand_wh - escrow_wh);
        *position_wh -= escrow_wh + advanced_wh;
        creditor.headroom_wh -= advanced_wh;
        if driver.is_online {
            creditor.debtors.extend((advanced_wh > 0).then_some(id));
            driver.carried_debts.extend(creditor.debtors.iter().map(|&debtor| (debtor, charger)));
        }
        driver.nominal_balance_wh -= demand_wh;
        driver.forecast.record_visit(time, charger, energy_wh);

        if driver.nominal_balance_wh < (LOW_BALANCE_SHARE * f64::from(assumptions.top_up_wh)) as i64 {
            driver.nominal_balance_wh += i64::from(assumptions.top_up_wh);
            driver.reserve_wh += i64::from(assumptions.top_up_wh);
            driver.grant_time = Some(time);
            driver.repay_debts(&mut self.creditors, .., time);
            match driver.is_online {
                true => driver.use_reserve(charger_map, assumptions.online_interval_s, time),
                false => driver.place_credit(charger_map, 1),
            }
        }
        escrow_wh + advanced_wh
    }
}
