//! One driver's escrow over a trace.

use std::collections::BTreeMap;
use std::time::Instant;

use cowbridge_placement::{
    Atlas, Candidate, DIRECT_TRANSFER, Forecast, GRANT_PART, Holding, LOCAL_REQUEST_DELAY_S, Policy, Prediction,
    REMOTE_REQUEST_DELAY_S, REQUESTED_TRANSFER, STEP_WH, Transfer,
};
use cowbridge_scenario::{Contact, DAY_S};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::report::{Cause, Counter, Report};
use crate::{Arguments, Event};

/// Three uniform terms of this half-width give a delay with a p99 about 20 h above its median.
const DELAY_JITTER_S: i64 = 9 * 3_600;

struct PendingTransfer {
    transfer: Transfer,
    /// False while the request travels; the source still holds the credit.
    is_debited: bool,
    due_time: i64,
}

pub struct Wallet<'a> {
    atlas: &'a Atlas,
    policy: Policy,
    arguments: &'a Arguments,
    rng: ChaCha8Rng,
    forecast: Forecast,
    /// Visit probability by charger; empty unless `arguments.oracle`.
    oracle: BTreeMap<u32, f64>,
    escrow_wh: BTreeMap<u32, u32>,
    pending: Vec<PendingTransfer>,
    visit_counts: BTreeMap<u32, u32>,
    plan_times: BTreeMap<u32, i64>,
    report: Report,
}

impl<'a> Wallet<'a> {
    pub fn new(atlas: &'a Atlas, policy: Policy, arguments: &'a Arguments, seed: u64) -> Self {
        Self {
            atlas,
            policy,
            arguments,
            rng: ChaCha8Rng::seed_from_u64(seed),
            forecast: Forecast::default(),
            oracle: BTreeMap::new(),
            escrow_wh: BTreeMap::new(),
            pending: Vec::new(),
            visit_counts: BTreeMap::new(),
            plan_times: BTreeMap::new(),
            report: Report::default(),
        }
    }

    pub fn replay_events(mut self, events: &[(i64, Event)]) -> Report {
        let visits = events.iter().filter_map(|&(_, event)| match event {
            Event::History { charger, .. } | Event::Contact(Contact { charger, .. }) => Some(charger),
            _ => None,
        });
        // A newcomer names the valley of the first stop at enrolment.
        if let Some(valley) =
            visits.clone().next().and_then(|charger| self.get_valley(charger)).filter(|_| self.arguments.newcomers)
        {
            self.forecast.set_home_valley(valley);
        }
        if self.arguments.oracle {
            let visit_count = visits.clone().count() as f64;
            visits.for_each(|charger| *self.oracle.entry(charger).or_default() += 1.0 / visit_count);
        }
        for &(time, event) in events {
            self.settle_transfers(time);
            match event {
                Event::History { charger, delivered_wh } if !self.arguments.newcomers => {
                    self.record_visit(time, charger, delivered_wh)
                }
                Event::History { .. } => {}
                Event::Plan { charger, amount_wh } => {
                    self.forecast.add_plan(time, charger, amount_wh);
                    self.plan_times.entry(charger).or_insert(time);
                }
                Event::Topup { amount_wh } => self.top_up(time, amount_wh),
                Event::Contact(contact) => self.plug_in(contact),
            }
        }
        self.report
    }

    fn top_up(&mut self, time: i64, amount_wh: u32) {
        let holdings = self.list_holdings();
        let parts = self.policy.split_grant(&self.predict_demand(time), time == 0, amount_wh, &holdings);
        assert_eq!(parts.iter().map(|&(_, part_wh)| part_wh).sum::<u32>(), amount_wh);
        for (charger, part_wh) in parts {
            *self.escrow_wh.entry(charger).or_default() += part_wh;
            if time > 0 {
                self.report.add_operation(Counter::GrantParts, GRANT_PART);
            }
        }
    }

    fn plug_in(&mut self, contact: Contact) {
        let Contact { time, charger, requested_wh, .. } = contact;
        // Energy that the meter returns later is not available to a transfer in this contact.
        let returned_wh = if requested_wh > 0 { self.buy_energy(contact) } else { 0 };
        self.record_visit(time, charger, requested_wh);

        let is_purchase = requested_wh > 0 && !self.arguments.no_surplus_transfers;
        if is_purchase || !self.plan_times.is_empty() {
            self.start_transfers(time, charger, is_purchase);
        }
        // The phone delivers every request for this charger itself.
        for pending in
            self.pending.iter_mut().filter(|pending| !pending.is_debited && pending.transfer.source == charger)
        {
            pending.due_time = time;
        }
        self.settle_transfers(time);
        *self.escrow_wh.entry(charger).or_default() += returned_wh;
    }

    fn start_transfers(&mut self, time: i64, charger: u32, is_purchase: bool) {
        let holdings = self.list_holdings();
        let start = Instant::now();
        let transfers = self.policy.propose_transfers(
            self.atlas,
            &self.predict_demand(time),
            charger,
            is_purchase,
            &holdings,
            &|_| true,
        );
        self.report.record_policy_call(start.elapsed());
        for transfer in transfers {
            let (counter, bytes) = if transfer.source == charger {
                (Counter::DirectTransfers, DIRECT_TRANSFER)
            } else {
                (Counter::RequestedTransfers, REQUESTED_TRANSFER)
            };
            self.report.add_operation(counter, bytes);
            let is_local = self.get_valley(transfer.source) == self.get_valley(charger);
            let mean_delay_s = if is_local { LOCAL_REQUEST_DELAY_S } else { REMOTE_REQUEST_DELAY_S };
            let due_time = time + self.rng.random_range(mean_delay_s / 2..=mean_delay_s * 3 / 2);
            self.pending.push(PendingTransfer { transfer, is_debited: false, due_time });
        }
    }

    /// Debits the sale and returns its undelivered part.
    fn buy_energy(&mut self, contact: Contact) -> u32 {
        let escrow_wh = self.escrow_wh.entry(contact.charger).or_default();
        let sold_wh = contact.requested_wh.next_multiple_of(STEP_WH).min(*escrow_wh);
        *escrow_wh -= sold_wh;
        let served_wh = sold_wh.min(contact.delivered_wh);
        self.report.add_count(Counter::Sessions, 1);
        self.report.add_count(Counter::DemandWh, contact.delivered_wh);
        self.report.add_count(Counter::ServedWh, served_wh);
        if served_wh < contact.delivered_wh {
            self.report.add_count(
                Counter::UnservedWh(self.classify_refusal(contact.charger)),
                contact.delivered_wh - served_wh,
            );
        }
        if let Some(plan_time) = self.plan_times.get(&contact.charger) {
            let lead_days = (contact.time - plan_time) / DAY_S;
            self.report.add_count(Counter::PlannedStops { lead_days }, 1);
            self.report
                .add_count(Counter::PlannedStopsServed { lead_days }, u32::from(sold_wh >= contact.requested_wh));
        }
        sold_wh - served_wh
    }

    fn get_valley(&self, charger: u32) -> Option<u32> {
        self.atlas.get_site(charger).map(|site| site.valley)
    }

    fn classify_refusal(&self, charger: u32) -> Cause {
        match self.visit_counts.get(&charger) {
            _ if self.pending.iter().any(|pending| pending.transfer.destination == charger) => Cause::CreditInTransit,
            Some(3..) => Cause::ExhaustedAtFamiliarCharger,
            Some(_) => Cause::ExhaustedAfterOneOrTwoVisits,
            None if self.visit_counts.keys().any(|&visited| self.get_valley(visited) == self.get_valley(charger)) => {
                Cause::FirstVisitToCharger
            }
            None => Cause::FirstVisitToValley,
        }
    }

    fn record_visit(&mut self, time: i64, charger: u32, requested_wh: u32) {
        self.forecast.record_visit(time, charger, requested_wh);
        *self.visit_counts.entry(charger).or_default() += 1;
        self.plan_times.remove(&charger);
    }

    fn settle_transfers(&mut self, time: i64) {
        self.pending.retain_mut(|PendingTransfer { transfer, is_debited, due_time }| {
            if !*is_debited && *due_time <= time {
                let escrow_wh = self.escrow_wh.entry(transfer.source).or_default();
                transfer.amount_wh = transfer.amount_wh.min(*escrow_wh);
                *escrow_wh -= transfer.amount_wh;
                *is_debited = true;
                *due_time += draw_delay_s(self.arguments.transfer_hours, &mut self.rng);
            }
            if *due_time <= time {
                *self.escrow_wh.entry(transfer.destination).or_default() += transfer.amount_wh;
            }
            *due_time > time
        });
    }

    fn list_holdings(&self) -> Vec<Holding> {
        let mut amounts: BTreeMap<u32, (u32, u32)> =
            self.escrow_wh.iter().map(|(&charger, &escrow_wh)| (charger, (escrow_wh, 0))).collect();
        for PendingTransfer { transfer, is_debited, .. } in &self.pending {
            let mut amount_wh = transfer.amount_wh;
            if !is_debited {
                let available_wh = &mut amounts.entry(transfer.source).or_default().0;
                amount_wh = amount_wh.min(*available_wh);
                *available_wh -= amount_wh;
            }
            amounts.entry(transfer.destination).or_default().1 += amount_wh;
        }
        amounts
            .into_iter()
            .map(|(charger, (available_wh, incoming_wh))| Holding { charger, available_wh, incoming_wh })
            .collect()
    }

    fn predict_demand(&self, time: i64) -> Prediction {
        let mut prediction = self.forecast.predict_demand(self.atlas, time, &|_| true);
        if self.arguments.oracle {
            let mut probabilities = self.oracle.clone();
            for candidate in &mut prediction.candidates {
                candidate.probability = probabilities.remove(&candidate.charger).unwrap_or(0.0);
                candidate.relative_variance = 0.0;
            }
            let others = probabilities.into_iter().map(|(charger, probability)| Candidate {
                charger,
                probability,
                ..Candidate::default()
            });
            prediction.candidates.extend(others);
        }
        prediction
    }
}

/// Returns the time from a transfer's entry until it is final at its destination.
fn draw_delay_s(median_hours: u32, rng: &mut ChaCha8Rng) -> i64 {
    i64::from(median_hours) * 3_600 + (0..3).map(|_| rng.random_range(-DELAY_JITTER_S..=DELAY_JITTER_S)).sum::<i64>()
}
