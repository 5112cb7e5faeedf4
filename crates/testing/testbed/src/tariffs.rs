//! The tariffs of a replay.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_office::{
    ConnectorTariffs, Office, PriceBasis, TariffChange, TariffDrafts, TariffSigner, draft_assignments,
};
use cowbridge_protocol::{AllowanceNotification, TariffPrices, TariffVersion, TimeWindow};
use cowbridge_scenario::{BASE_PRICE_PERCENT, ChargerTariff, NIGHT_MINUTES, Scenario};

use crate::{OfficeCommand, OfficeCommandKind};

/// Lists a command for each change after the founding.
pub(crate) fn list_tariff_commands(scenario: &Scenario) -> impl Iterator<Item = OfficeCommand> {
    let changes = scenario.tariffs.chunk_by(|left, right| left.time == right.time).filter(|rows| rows[0].time > 0);
    changes.map(|rows| OfficeCommand { time: rows[0].time, kind: OfficeCommandKind::AssignTariffs(rows.into()) })
}

/// Each pair of prices is a named tariff. A percent is a minor unit, and hosts get three quarters.
pub(crate) fn assign_tariffs(office: &mut Office, rows: &[ChargerTariff], time: i64) -> anyhow::Result<()> {
    let basis = PriceBasis { currency: "XTS".into(), decimal_places: 2, base_prices: vec![(0, BASE_PRICE_PERCENT)] };
    let mut changes = BTreeMap::new();
    for &ChargerTariff { charger, price_percent, night_price_percent, .. } in rows {
        let name = format!("{price_percent}/{night_price_percent}");
        if TariffDrafts::new(office).find_tariff(&name).is_none() {
            let [standard_prices, prices] = [price_percent, night_price_percent]
                .map(|price| TariffPrices { price_minor_per_kwh: price, payout_minor_per_kwh: price * 3 / 4 });
            let night = TimeWindow { start_minute: NIGHT_MINUTES.0, end_minute: NIGHT_MINUTES.1, prices };
            let windows = Vec::from_iter((prices != standard_prices).then_some(night));
            let (version, time_zone) =
                (TariffVersion { start_time: time, standard_prices, windows }, Some("UTC".into()));
            let change = TariffChange { name: name.clone(), version, time_zone, allows_loss: false };
            let tariff = TariffDrafts::new(office).draft_change(change, &basis, time)?;
            TariffSigner::new(office).sign_tariff(tariff, time)?;
        }
        changes.insert(charger, ConnectorTariffs::from([(0, Some(name))]));
    }
    if !changes.is_empty() {
        TariffSigner::new(office).sign_records(draft_assignments(&changes, time, time), time)?;
    }
    Ok(())
}

/// Returns the records of prices, as notifications that name no charger.
pub(crate) fn list_tariff_notifications(office: &Office) -> Vec<AllowanceNotification> {
    let directory = TariffDrafts::new(office).get_directory();
    let numbers = BTreeSet::from_iter(directory.get_tariffs().list_price_records());
    let records = numbers.into_iter().filter_map(|number| directory.get_public_record(number).cloned());
    records.map(|record| AllowanceNotification { record, chargers: [].into() }).collect()
}
