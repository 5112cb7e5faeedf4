//! What a request may cost under the scenario's tariffs. A phone or a charger may still have any earlier one.

use std::collections::HashMap;

use cowbridge_ids::ChargerId;
use cowbridge_scenario::{BASE_PRICE_PERCENT, ChargerTariff, Contact, Fault, FaultKind, Scenario};

use super::Findings;
use crate::record::{PlugIn, Update, UpdateKind};
use crate::run::Run;

pub(super) struct PriceBounds {
    tariffs: HashMap<ChargerId, Vec<ChargerTariff>>,
    /// Every wallet gets the founding tariffs with its credit, unless a restore has taken them from the office.
    has_restore: bool,
}

impl PriceBounds {
    pub fn new(scenario: &Scenario) -> Self {
        let mut tariffs = HashMap::<_, Vec<_>>::new();
        scenario.tariffs.iter().for_each(|tariff| tariffs.entry(tariff.charger).or_default().push(*tariff));
        let has_restore = scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::RestoreOffice { .. }));
        Self { tariffs, has_restore }
    }

    fn list_tariffs(&self, charger: ChargerId, time: i64) -> impl Iterator<Item = &ChargerTariff> {
        self.tariffs.get(&charger).into_iter().flatten().take_while(move |tariff| tariff.time <= time)
    }

    /// Returns the credit that the request costs at the highest price that the phone can have shown, by its own clock.
    pub fn compute_max_debit_wh(&self, &Contact { time, charger, requested_wh, .. }: &Contact) -> u64 {
        let may_show_base = self.has_restore || self.list_tariffs(charger, 0).next().is_none();
        let prices = self.list_tariffs(charger, time).map(|tariff| tariff.get_price_percent(time));
        let percent = prices.chain(may_show_base.then_some(BASE_PRICE_PERCENT)).max().unwrap_or(BASE_PRICE_PERCENT);
        u64::from(requested_wh) * u64::from(percent) / u64::from(BASE_PRICE_PERCENT)
    }
}

/// The lowest prices that honest chargers can have selected.
pub(super) struct PriceFloors<'a> {
    bounds: PriceBounds,
    faults: &'a [Fault],
    /// By charger, its rows of kind [`UpdateKind::TariffAssigned`] in order of time.
    assignments: HashMap<ChargerId, Vec<&'a Update>>,
    /// By driver and charger, the floor of the requests since the last receipt. A retry can get the receipt of any.
    unanswered_percents: HashMap<(u32, ChargerId), u32>,
}

impl<'a> PriceFloors<'a> {
    pub fn new(run: &Run<'a>) -> Self {
        let mut assignments = HashMap::<_, Vec<_>>::new();
        let rows = run.record.updates.iter().filter(|row| row.kind == UpdateKind::TariffAssigned);
        rows.for_each(|row| assignments.entry(row.observer).or_default().push(row));
        let bounds = PriceBounds::new(run.scenario);
        Self { bounds, faults: &run.scenario.faults, assignments, unanswered_percents: HashMap::new() }
    }

    /// Returns the credit that the delivered energy costs at least. Call it for each plug-in, in order.
    pub fn compute_min_debit_wh(&mut self, plug_in: &PlugIn) -> i64 {
        if !self.bounds.tariffs.contains_key(&plug_in.charger) {
            return plug_in.delivered_wh.into();
        }
        let key = (plug_in.driver, plug_in.charger);
        let earlier_percent = self.unanswered_percents.remove(&key).unwrap_or(u32::MAX);
        let percent = self.find_min_percent(plug_in.charger, plug_in.time).min(earlier_percent);
        if plug_in.get_receipt().is_none() && (plug_in.is_cut || earlier_percent != u32::MAX) {
            self.unanswered_percents.insert(key, percent);
        }
        i64::from(plug_in.delivered_wh) * i64::from(percent) / i64::from(BASE_PRICE_PERCENT)
    }

    /// A charger sells under the tariff that it held before the contact, or a later one, at the hour of its own clock.
    fn find_min_percent(&self, charger: ChargerId, time: i64) -> u32 {
        let (mut clock_time, mut may_have_lost_records) = (time, false);
        for fault in self.faults.iter().filter(|fault| fault.target == charger.0 && fault.time <= time) {
            match fault.kind {
                FaultKind::ClockSkew { offset_s } if fault.is_active_at(time) => clock_time += offset_s,
                FaultKind::Crash | FaultKind::OldDisk { .. } | FaultKind::EmptyDisk => may_have_lost_records = true,
                _ => {}
            }
        }
        let rows = self.assignments.get(&charger).into_iter().flatten();
        let held_row = rows.take_while(|row| row.time < time).last().filter(|_| !may_have_lost_records);
        let tariffs = Vec::from_iter(self.bounds.list_tariffs(charger, time));
        let held_index = held_row.and_then(|row| tariffs.iter().rposition(|tariff| tariff.time <= row.number as i64));
        // A clock from before the founding selects the day price.
        let get_percent = |tariff: &&ChargerTariff| match clock_time {
            ..0 => tariff.price_percent,
            _ => tariff.get_price_percent(clock_time),
        };
        let percents = tariffs[held_index.unwrap_or(0)..].iter().map(get_percent);
        percents.fold(held_index.map_or(BASE_PRICE_PERCENT, |_| u32::MAX), u32::min)
    }
}

/// No receipt is for more than its driver has seen, a cloned wallet's included. A retry gets the receipt of an earlier
/// request.
pub(super) fn check_prices(run: &Run, bounds: &PriceBounds, findings: &mut Findings) {
    let alters_payments = |driver| {
        let is_altering = |kind: &FaultKind| matches!(kind, FaultKind::ForgePayment | FaultKind::GarbagePhone);
        run.scenario.faults.iter().any(|fault| fault.target == driver && is_altering(&fault.kind))
    };
    let mut unanswered_wh = HashMap::new();
    for (contact, plug_in) in run.scenario.contacts.iter().zip(&run.record.plug_ins) {
        if !bounds.tariffs.contains_key(&contact.charger) || alters_payments(contact.driver) {
            continue;
        }
        let key = (contact.driver, contact.charger);
        let limit_wh = bounds.compute_max_debit_wh(contact).max(unanswered_wh.remove(&key).unwrap_or(0));
        match plug_in.get_receipt() {
            None => _ = unanswered_wh.insert(key, limit_wh),
            Some(receipt) => findings.require(u64::from(receipt.paid_wh) <= limit_wh, || {
                let contact = run.describe_plug_in(plug_in);
                format!("receipt {contact} has paid_wh={}, but its tariff allows {limit_wh}", receipt.paid_wh)
            }),
        }
    }
}
