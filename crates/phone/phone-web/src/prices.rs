//! The prices that the app shows before a payment.

use cowbridge_protocol::{ChargerId, Rate};
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wasm_bindgen::prelude::*;

use crate::Wallet;
use crate::views::convert_value;

/// A kWh of energy takes `priceMinorPerKwh / baseMinorPerKwh` kWh of credit.
#[derive(Clone, Copy, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct TariffRate {
    price_minor_per_kwh: u32,
    base_minor_per_kwh: u32,
}

impl From<Rate> for TariffRate {
    fn from(Rate { price_minor_per_kwh, base_minor_per_kwh }: Rate) -> Self {
        Self { price_minor_per_kwh, base_minor_per_kwh }
    }
}

impl From<TariffRate> for Rate {
    fn from(TariffRate { price_minor_per_kwh, base_minor_per_kwh }: TariffRate) -> Self {
        Self { price_minor_per_kwh, base_minor_per_kwh }
    }
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ConnectorPrice {
    /// 0 for all connectors that are not listed.
    connector: u16,
    /// Of a session that starts now.
    rate: TariffRate,
    /// Outside all `windows`.
    standard_price_minor_per_kwh: u32,
    /// Times of day such as `22:00-06:00`, each with its price.
    windows: Vec<(String, u32)>,
    currency: String,
    decimal_places: u8,
}

#[wasm_bindgen]
impl Wallet {
    /// Returns a list of `ConnectorPrice`, which is empty if the wallet has heard of no tariff.
    #[wasm_bindgen(js_name = listPrices)]
    pub fn list_prices(&self, charger: u32, time: f64) -> Result<JsValue, JsValue> {
        let (phone, charger, time) = (&self.phone, ChargerId(charger), time as i64);
        let describe_price = |connector| {
            let newest = phone.get_directory().get_tariffs().find_newest_tariff()?;
            let rate = phone.find_rate(charger, connector, time).or_else(|| phone.find_base_rate(time))?;
            let version = phone.find_tariff(charger, connector, time).and_then(|tariff| tariff.find_version(time));
            let windows = version.iter().flat_map(|version| &version.windows);
            Some(ConnectorPrice {
                connector,
                rate: rate.into(),
                standard_price_minor_per_kwh: version
                    .map_or(rate.price_minor_per_kwh, |version| version.standard_prices.price_minor_per_kwh),
                windows: windows.map(|window| (window.format_times(), window.prices.price_minor_per_kwh)).collect(),
                currency: newest.currency.clone(),
                decimal_places: newest.decimal_places,
            })
        };
        let connectors = phone.get_directory().get_charger_tariffs(charger).list_connectors();
        convert_value(&Vec::from_iter(connectors.into_iter().filter_map(describe_price)))
    }

    /// See [`cowbridge_phone::Phone::compute_needed_credit_wh`].
    #[wasm_bindgen(js_name = computeNeededCreditWh)]
    pub fn compute_needed_credit_wh(&self, charger: u32, energy_wh: u32, time: f64) -> u32 {
        self.phone.compute_needed_credit_wh(ChargerId(charger), energy_wh, time as i64)
    }
}
