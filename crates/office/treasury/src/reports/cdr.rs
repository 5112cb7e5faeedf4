//! OCPI 2.2.1 charge detail records. The cooperative is both the operator and the service provider.

use std::collections::HashMap;
use std::io::{self, Write};

use cowbridge_protocol::ChargerId;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::reports::statement::SESSIONS_SQL;
use crate::{Currency, Periods, Prices, Result, SessionRow, Treasury, TreasuryError};

#[derive(Debug, Deserialize, Serialize)]
pub struct CdrOperator {
    /// ISO 3166-1 alpha-2.
    pub country_code: String,
    /// Three characters.
    pub party_id: String,
    /// ISO 3166-1 alpha-3, for the locations.
    pub country: String,
    /// The tax that prices include, for sessions whose tariff has no VAT rate.
    pub vat_basis_points: Option<u32>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct CdrSummary {
    pub record_count: u64,
    pub energy_wh: i64,
}

#[derive(Deserialize)]
struct Site {
    charger: ChargerId,
    name: String,
    latitude: Option<f64>,
    longitude: Option<f64>,
    address: Option<String>,
    city: Option<String>,
    postal_code: Option<String>,
    evse_id: Option<String>,
    connector_standard: Option<String>,
    connector_format: Option<String>,
    connector_power_type: Option<String>,
}

impl Site {
    fn build_location(&self, operator: &CdrOperator) -> Result<Value> {
        let require = |field, value: &Option<String>| {
            value.clone().ok_or_else(|| TreasuryError::IncompleteSite { charger: self.name.clone(), field })
        };
        let [latitude, longitude] =
            [self.latitude, self.longitude].map(|degrees| degrees.map(|degrees| format!("{degrees:.5}")));
        let mut location = json!({
            "id": self.charger.to_string(),
            // The abandonment of a log adds this suffix, and must not change its records.
            "name": self.name.trim_end_matches(&format!("#{}", self.charger)),
            "address": require("address", &self.address)?,
            "city": require("city", &self.city)?,
            "country": operator.country,
            "coordinates": { "latitude": require("latitude", &latitude)?, "longitude": require("longitude", &longitude)? },
            "evse_uid": self.charger.to_string(),
            "evse_id": require("evse_id", &self.evse_id)?,
            // The ledger does not record the connector.
            "connector_id": "1",
            "connector_standard": require("connector_standard", &self.connector_standard)?,
            "connector_format": require("connector_format", &self.connector_format)?,
            "connector_power_type": require("connector_power_type", &self.connector_power_type)?,
        });
        if let Some(postal_code) = &self.postal_code {
            location["postal_code"] = postal_code.as_str().into();
        }
        Ok(location)
    }
}

/// A tampered charger can claim any time.
pub(crate) fn format_time(time: i64) -> String {
    Timestamp::from_second(time).unwrap_or(Timestamp::MAX).strftime("%FT%TZ").to_string()
}

/// OCPI numbers have four decimal places.
fn round_number(value: f64) -> f64 {
    (value * 1e4).round() / 1e4
}

fn build_cdr(session: &SessionRow, site: &Site, currency: &Currency, operator: &CdrOperator) -> Result<Value> {
    let (duration_minutes, energy_kwh) =
        (session.duration_minutes.unwrap_or(0), session.compute_energy_wh(session.spent_wh) as f64 / 1e3);
    let [start, end] = [0, duration_minutes].map(|minutes| format_time(session.start_time + 60 * i64::from(minutes)));
    let vat_basis_points = session.vat_basis_points.or(operator.vat_basis_points).ok_or(TreasuryError::NoVatRate)?;
    let gross_factor = 1.0 + f64::from(vat_basis_points) / 1e4;
    let convert_amount = |amount_minor: i64| amount_minor as f64 / 10_f64.powi(currency.decimal_places as i32);
    let cost = convert_amount(session.cost_minor);
    let mut cdr = json!({
        "country_code": operator.country_code,
        "party_id": operator.party_id,
        "id": format!("{}-{}", site.charger, session.sequence),
        "start_date_time": start,
        "end_date_time": end,
        "cdr_token": {
            "country_code": operator.country_code,
            "party_id": operator.party_id,
            "uid": session.driver.to_string(),
            "type": "APP_USER",
            "contract_id": format!("{}{}C{:08}", operator.country_code, operator.party_id, session.driver),
        },
        "auth_method": "WHITELIST",
        "cdr_location": site.build_location(operator)?,
        "currency": currency.code,
        "charging_periods": [{ "start_date_time": start, "dimensions": [{ "type": "ENERGY", "volume": energy_kwh }] }],
        "total_cost": { "excl_vat": round_number(cost / gross_factor), "incl_vat": cost },
        "total_energy": energy_kwh,
        "total_time": round_number(f64::from(duration_minutes) / 60.0),
        "last_updated": end,
    });
    if let Some(price_minor_per_kwh) = session.get_rate().and(session.price_minor_per_kwh) {
        let id = format!("{price_minor_per_kwh}-{vat_basis_points}");
        let component = json!({
            "type": "ENERGY",
            "price": round_number(convert_amount(price_minor_per_kwh) / gross_factor),
            "vat": f64::from(vat_basis_points) / 1e2,
            "step_size": 1,
        });
        cdr["tariffs"] = json!([{
            "country_code": operator.country_code,
            "party_id": operator.party_id,
            "id": id,
            "currency": currency.code,
            "elements": [{ "price_components": [component] }],
            "last_updated": start,
        }]);
        cdr["charging_periods"][0]["tariff_id"] = id.into();
    }
    Ok(cdr)
}

#[derive(Clone, Copy)]
pub struct CdrExporter<'a> {
    treasury: &'a Treasury,
}

impl<'a> CdrExporter<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Writes a JSON array with a record for each session whose close became final in `period`. A record never changes,
    /// so a session without a final close has none.
    pub fn export_cdrs(
        self,
        period: Option<u32>,
        operator: &CdrOperator,
        output: &mut dyn Write,
    ) -> Result<CdrSummary> {
        self.treasury.read_atomically(|| {
            let (period, currency, mut summary) =
                (Periods::new(self.treasury).resolve_period(period)?, Prices::new(self.treasury).get_currency()?, CdrSummary::default());
            let sites: Vec<Site> = self.treasury.query_rows("SELECT * FROM chargers JOIN (SELECT * FROM locations WHERE period = ?1 UNION ALL
                     SELECT ?1, * FROM open_locations WHERE charger NOT IN (SELECT charger FROM locations WHERE period = ?1)
                 ) USING (charger)", [period])?;
            let sites: HashMap<&str, &Site> = sites.iter().map(|site| (site.name.as_str(), site)).collect();
            write!(output, "[")?;
            let sql = format!("{SESSIONS_SQL} WHERE +close_period = ?1 ORDER BY sessions.charger, sequence");
    self.treasury.visit_rows(&sql, [period; 2], |session: SessionRow| {
                writeln!(output, "{}", if summary.record_count == 0 { "" } else { "," })?;
                let session = session.apply_rate();
                let cdr = build_cdr(&session, sites[session.charger.as_str()], &currency, operator)?;
                (summary.record_count, summary.energy_wh) =
                    (summary.record_count + 1, summary.energy_wh + session.compute_energy_wh(session.spent_wh));
                Ok(serde_json::to_writer(&mut *output, &cdr).map_err(io::Error::from)?)
            })?;
            writeln!(output, "\n]")?;
            Ok(summary)
        })
    }
}
