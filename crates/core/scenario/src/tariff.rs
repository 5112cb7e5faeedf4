//! The prices that the treasurer sets for single chargers.

use std::path::Path;

use cowbridge_ids::ChargerId;
use cowbridge_tables::{Cell, Row, TableError, write_table};
use serde::{Deserialize, Serialize};

use crate::{DAY_S, Scenario};

pub(crate) const TARIFF_COLUMNS: [&str; 4] = ["time", "charger_id", "price_percent", "night_price_percent"];
/// The start and the end of the night, in minutes of a day. Time 0 is midnight.
pub const NIGHT_MINUTES: (u16, u16) = (22 * 60, 6 * 60);
pub const BASE_PRICE_PERCENT: u32 = 100;

/// From `time` on, `charger` has these prices, in percent of the base price.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ChargerTariff {
    pub time: i64,
    pub charger: ChargerId,
    pub price_percent: u32,
    pub night_price_percent: u32,
}

impl ChargerTariff {
    pub(crate) fn parse_row(row: &Row, time: i64, charger: ChargerId) -> Result<Self, TableError> {
        let parse_percent = |cell: Cell| match cell.parse_integer()? {
            percent @ 10..=1_000 => Ok(percent),
            _ => Err(cell.reject("must be from 10 to 1000")),
        };
        let price_percent = parse_percent(row.get_cell("price_percent"))?;
        let night_price_percent = row.get_cell("night_price_percent").parse_optional(parse_percent)?;
        Ok(Self { time, charger, price_percent, night_price_percent: night_price_percent.unwrap_or(price_percent) })
    }

    /// Returns the price of a session that starts at `time`.
    pub fn get_price_percent(&self, time: i64) -> u32 {
        let is_day = (NIGHT_MINUTES.1..NIGHT_MINUTES.0).contains(&((time.rem_euclid(DAY_S) / 60) as u16));
        if is_day { self.price_percent } else { self.night_price_percent }
    }
}

pub(crate) fn write_tariffs(directory: &Path, scenario: &Scenario) -> Result<(), TableError> {
    write_table(&directory.join("tariffs.csv"), &TARIFF_COLUMNS, &scenario.tariffs, |writer, row| {
        let charger = scenario.get_charger_id(row.charger);
        writer.write_row(&[&row.time, &charger, &row.price_percent, &row.night_price_percent])
    })
}
