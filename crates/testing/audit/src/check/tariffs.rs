//! What a request may cost under the scenario's tariffs. A phone or a charger may still have any earlier one.

use std::collections::HashMap;

use cowbridge_ids::ChargerId;
use cowbridge_scenario::{BASE_PRICE_PERCENT, ChargerTariff, Contact, FaultKind, Scenario};

use super::Findings;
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

    /// Returns the credit that `energy_wh` costs at least, whatever the charger's clock reads.
    pub fn compute_min_debit_wh(&self, charger: ChargerId, energy_wh: u32, time: i64) -> i64 {
        let prices = self.list_tariffs(charger, time).flat_map(|it| [it.price_percent, it.night_price_percent]);
        i64::from(energy_wh) * i64::from(prices.fold(BASE_PRICE_PERCENT, u32::min)) / i64::from(BASE_PRICE_PERCENT)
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
