//! Where each charger is, and who hosts it.

use std::collections::HashMap;

use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::{Result, Treasury};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SiteRow {
    pub charger_index: ChargerId,
    pub charger: String,
    pub valley: String,
    pub address: Option<String>,
    pub city: Option<String>,
    pub host: Option<String>,
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    pub is_retiring: bool,
}

impl SiteRow {
    /// Returns the latitude and the longitude.
    pub fn get_position(&self) -> Option<(f64, f64)> {
        self.latitude.zip(self.longitude)
    }

    pub fn format_location(&self) -> String {
        let parts = [&self.address, &self.city].into_iter().flatten().chain([&self.valley]);
        let mut parts = Vec::from_iter(parts.map(String::as_str).filter(|part| !part.is_empty()));
        parts.dedup();
        parts.join(", ")
    }
}

/// Returns the site of the charger `name`, or else those of all chargers.
pub fn list_sites(treasury: &Treasury, name: Option<&str>) -> Result<HashMap<ChargerId, SiteRow>> {
    let sql =
        "SELECT chargers.charger AS charger_index, chargers.name AS charger, valley, address, city, payee AS host,
                      latitude, longitude, due_time IS NOT NULL AS is_retiring
               FROM chargers LEFT JOIN sites USING (name) LEFT JOIN retirements USING (charger)
               WHERE ?1 IS NULL OR chargers.name = ?1";
    let rows: Vec<SiteRow> = treasury.query_rows(sql, [name])?;
    Ok(rows.into_iter().map(|row| (row.charger_index, row)).collect())
}
