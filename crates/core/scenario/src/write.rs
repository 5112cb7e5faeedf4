//! Writes scenario files.

use std::fs;
use std::path::Path;

use cowbridge_ids::ChargerId;
use cowbridge_tables::{OrEmpty, TableError, write_table};

use crate::road::write_scenario_roads;
use crate::{FaultKind, Scenario};

impl Scenario {
    /// Creates `directory` and writes all of its files, so that no optional file of an earlier scenario remains.
    pub fn write(&self, directory: &Path) -> Result<(), TableError> {
        fs::create_dir_all(directory).map_err(|error| TableError::Io { path: directory.into(), error })?;
        let columns = ["charger_id", "valley", "latitude", "longitude"];
        let chargers = Vec::from_iter(self.list_chargers().map(|charger| &self.chargers[charger]));
        write_table(&directory.join("chargers.csv"), &columns, &chargers, |writer, row| {
            writer.write_row(&[&row.id, &row.valley, &OrEmpty(row.latitude), &OrEmpty(row.longitude)])
        })?;
        let columns = ["time", "driver_id", "charger_id", "requested_wh", "delivered_wh", "window_bytes"];
        write_table(&directory.join("contacts.csv"), &columns, &self.contacts, |writer, row| {
            let (driver, charger) = (self.get_driver_id(row.driver), self.get_charger_id(row.charger));
            writer.write_row(&[&row.time, &driver, &charger, &row.requested_wh, &row.delivered_wh, &row.window_bytes])
        })?;
        let columns = ["time", "driver_id", "amount_wh"];
        write_table(&directory.join("topups.csv"), &columns, &self.topups, |writer, row| {
            writer.write_row(&[&row.time, &self.get_driver_id(row.driver), &row.amount_wh])
        })?;
        let columns = ["time", "driver_id", "charger_id", "delivered_wh"];
        write_table(&directory.join("history.csv"), &columns, &self.history, |writer, row| {
            let (driver, charger) = (self.get_driver_id(row.driver), self.get_charger_id(row.charger));
            writer.write_row(&[&row.time, &driver, &charger, &row.delivered_wh])
        })?;
        let columns = ["time", "driver_id", "charger_id", "amount_wh"];
        write_table(&directory.join("plans.csv"), &columns, &self.plans, |writer, row| {
            let (driver, charger) = (self.get_driver_id(row.driver), self.get_charger_id(row.charger));
            writer.write_row(&[&row.time, &driver, &charger, &row.amount_wh])
        })?;
        let columns = ["time", "driver_id", "window_bytes"];
        write_table(&directory.join("online.csv"), &columns, &self.online_contacts, |writer, row| {
            writer.write_row(&[&row.time, &self.get_driver_id(row.driver), &row.window_bytes])
        })?;
        write_scenario_roads(directory, &self.roads)?;
        crate::tariff::write_tariffs(directory, self)?;
        let columns = ["time", "kind", "target", "until", "argument"];
        write_table(&directory.join("faults.csv"), &columns, &self.faults, |writer, row| {
            let target = if row.kind.targets_driver() {
                self.get_driver_id(row.target)
            } else {
                self.get_charger_id(ChargerId(row.target))
            };
            let argument = match &row.kind {
                FaultKind::OldDisk { age_s: seconds }
                | FaultKind::RestoreOffice { age_s: seconds }
                | FaultKind::ClockSkew { offset_s: seconds } => Some(seconds.to_string()),
                FaultKind::Equivocate { valley } => valley.clone(),
                _ => None,
            };
            writer.write_row(&[&row.time, &row.kind.get_name(), &target, &OrEmpty(row.until), &OrEmpty(argument)])
        })
    }
}
