//! Reads and validates scenario files.

use std::path::Path;

use cowbridge_ids::ChargerId;
use cowbridge_tables::{Cell, Row, Table, TableError};

use crate::identifiers::ValleyNames;
use crate::road::load_scenario_roads;
use crate::{
    Charger, Contact, DEFAULT_WINDOW_BYTES, Fault, FaultKind, Identifiers, OnlineContact, Scenario, Topup, TripPlan,
    Visit, insert_vacant_row,
};

const ROSTER: &str = "the charger roster";
/// About 300 years: above any trace or clock offset, and far from overflow in arithmetic on times.
const MAX_SECONDS: i64 = 10_000_000_000;

/// Past plug-ins, sorted by time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    pub driver_ids: Vec<String>,
    pub visits: Vec<Visit>,
}

/// Reads a file in the form of `chargers.csv`. The coordinate columns are optional. See [`insert_vacant_row`].
pub fn load_roster(path: &Path) -> Result<Vec<Charger>, TableError> {
    let (mut seen, mut valleys) = (Identifiers::default(), ValleyNames::default());
    let mut chargers = Table::open(path, &["charger_id", "valley"])?.map_rows(|row| {
        let cell = row.get_cell("charger_id");
        let id = cell.require_text()?;
        if seen.find_index(id).is_some() {
            return Err(cell.reject("appears twice"));
        }
        seen.intern(id);
        Ok(Charger {
            id: id.to_owned(),
            valley: valleys.get_canonical_name(row.get_cell("valley").require_text()?).to_owned(),
            latitude: row.get_cell("latitude").parse_optional(|cell| parse_degrees(cell, 90.0))?,
            longitude: row.get_cell("longitude").parse_optional(|cell| parse_degrees(cell, 180.0))?,
        })
    })?;
    if chargers.is_empty() {
        return Err(TableError::NoRows { path: path.into() });
    }
    insert_vacant_row(&mut chargers);
    Ok(chargers)
}

/// Reads a file in the form of `history.csv` or `contacts.csv`, in any row order. `delivered_wh` is optional. The
/// times are either all seconds or all dates.
pub fn load_traffic(path: &Path, chargers: &[Charger]) -> Result<Traffic, TableError> {
    let mut loader = Loader::new(chargers);
    let table = Table::open(path, &["time", "driver_id", "charger_id"])?;
    let mut has_dates = None;
    let mut visits = table.map_rows(|row| {
        let cell = row.get_cell("time");
        let is_date =
            *has_dates.get_or_insert_with(|| cell.parse_rounded::<i64>(0).is_err() && cell.parse_float().is_err());
        loader.parse_visit(row, if is_date { cell.parse_date_time()? } else { parse_seconds(cell)? })
    })?;
    visits.sort_by_key(|visit| visit.time);
    Ok(Traffic { driver_ids: loader.drivers.into_ids(), visits })
}

impl Scenario {
    /// Reads the scenario in `directory`.
    pub fn load(directory: &Path) -> Result<Self, TableError> {
        let chargers = load_roster(&directory.join("chargers.csv"))?;
        let mut loader = Loader::new(&chargers);
        let open = |name: &str, columns: &[&str]| Table::open(&directory.join(name), columns).map(Some);
        let open_optional = |name: &str, columns: &[&str]| Table::open_if_exists(&directory.join(name), columns);

        let table = open("topups.csv", &["time", "driver_id", "amount_wh"])?;
        let topups = map_sorted_rows(table, false, |row, time| {
            Ok(Topup { time, driver: loader.parse_driver(row)?, amount_wh: row.get_cell("amount_wh").parse_integer()? })
        })?;
        let table = open("contacts.csv", &["time", "driver_id", "charger_id", "requested_wh", "delivered_wh"])?;
        let contacts = map_sorted_rows(table, false, |row, time| loader.parse_contact(row, time))?;
        let table = open_optional("history.csv", &["time", "driver_id", "charger_id", "delivered_wh"])?;
        let history = map_sorted_rows(table, true, |row, time| loader.parse_visit(row, time))?;
        let table = open_optional("plans.csv", &["time", "driver_id", "charger_id", "amount_wh"])?;
        let plans = map_sorted_rows(table, false, |row, time| {
            let (driver, charger) = (loader.parse_driver(row)?, loader.parse_charger(row)?);
            Ok(TripPlan { time, driver, charger, amount_wh: row.get_cell("amount_wh").parse_integer()? })
        })?;
        let online_contacts =
            map_sorted_rows(open_optional("online.csv", &["time", "driver_id"])?, false, |row, time| {
                Ok(OnlineContact { time, driver: loader.parse_driver(row)?, window_bytes: parse_window_bytes(row)? })
            })?;
        let table = open_optional("faults.csv", &["time", "kind", "target"])?;
        let faults = map_sorted_rows(table, false, |row, time| loader.parse_fault(row, time, &chargers))?;
        let table = open_optional("tariffs.csv", &crate::tariff::TARIFF_COLUMNS[..3])?;
        let tariffs = map_sorted_rows(table, false, |row, time| {
            crate::ChargerTariff::parse_row(row, time, loader.parse_charger(row)?)
        })?;
        let roads = load_scenario_roads(directory, &chargers)?;
        Ok(Self {
            roads,
            tariffs,
            chargers,
            driver_ids: loader.drivers.into_ids(),
            contacts,
            topups,
            history,
            plans,
            online_contacts,
            faults,
        })
    }
}

/// Rows out of order are rejected, not sorted: the run record refers to contacts by their position in the file.
fn map_sorted_rows<T>(
    table: Option<Table>,
    is_history: bool,
    mut convert: impl FnMut(&Row, i64) -> Result<T, TableError>,
) -> Result<Vec<T>, TableError> {
    let Some(table) = table else { return Ok(Vec::new()) };
    let mut previous_time = i64::MIN;
    table.map_rows(|row| {
        let cell = row.get_cell("time");
        let time = parse_seconds(cell)?;
        if is_history != (time < 0) {
            return Err(cell.reject(if is_history { "must be negative in the history" } else { "is negative" }));
        }
        if time < previous_time {
            return Err(
                cell.reject(format!("is before the previous row's time={previous_time}; sort the rows by time"))
            );
        }
        previous_time = time;
        convert(row, time)
    })
}

/// Parses a time or duration, bounded so that arithmetic on it cannot overflow.
pub fn parse_seconds(cell: Cell) -> Result<i64, TableError> {
    let seconds = cell.parse_integer()?;
    if (-MAX_SECONDS..=MAX_SECONDS).contains(&seconds) {
        Ok(seconds)
    } else {
        Err(cell.reject(format!("exceeds the limit of {MAX_SECONDS} seconds")))
    }
}

fn parse_window_bytes(row: &Row) -> Result<u32, TableError> {
    Ok(row.get_cell("window_bytes").parse_optional(Cell::parse_integer)?.unwrap_or(DEFAULT_WINDOW_BYTES))
}

fn parse_degrees(cell: Cell, limit: f64) -> Result<f64, TableError> {
    let degrees = cell.parse_float()?;
    if degrees.abs() <= limit {
        Ok(degrees)
    } else {
        Err(cell.reject(format!("is outside -{limit} to {limit} degrees")))
    }
}

struct Loader {
    chargers: Identifiers,
    drivers: Identifiers,
}

impl Loader {
    fn new(chargers: &[Charger]) -> Self {
        Self { chargers: Identifiers::from_chargers(chargers), drivers: Identifiers::default() }
    }

    fn parse_driver(&mut self, row: &Row) -> Result<u32, TableError> {
        Ok(self.drivers.intern(row.get_cell("driver_id").require_text()?))
    }

    fn parse_charger(&self, row: &Row) -> Result<ChargerId, TableError> {
        self.chargers.resolve_cell(row.get_cell("charger_id"), ROSTER).map(ChargerId)
    }

    fn parse_contact(&mut self, row: &Row, time: i64) -> Result<Contact, TableError> {
        Ok(Contact {
            time,
            driver: self.parse_driver(row)?,
            charger: self.parse_charger(row)?,
            requested_wh: row.get_cell("requested_wh").parse_integer()?,
            delivered_wh: row.get_cell("delivered_wh").parse_integer()?,
            window_bytes: parse_window_bytes(row)?,
        })
    }

    fn parse_visit(&mut self, row: &Row, time: i64) -> Result<Visit, TableError> {
        let delivered_wh = row.get_cell("delivered_wh").parse_optional(Cell::parse_integer)?.unwrap_or(0);
        Ok(Visit { time, driver: self.parse_driver(row)?, charger: self.parse_charger(row)?, delivered_wh })
    }

    fn parse_fault(&self, row: &Row, time: i64, chargers: &[Charger]) -> Result<Fault, TableError> {
        let kind = parse_fault_kind(row, chargers)?;
        let target = if kind.targets_driver() {
            self.drivers.resolve_cell(row.get_cell("target"), "the scenario's drivers")?
        } else {
            self.chargers.resolve_cell(row.get_cell("target"), ROSTER)?
        };
        let until = row.get_cell("until").parse_optional(parse_seconds)?;
        if until.is_some_and(|until| until < time) {
            return Err(row.get_cell("until").reject(format!("is before time={time}")));
        }
        Ok(Fault { time, until, target, kind })
    }
}

fn parse_fault_kind(row: &Row, chargers: &[Charger]) -> Result<FaultKind, TableError> {
    let (name, argument) = (row.get_cell("kind"), row.get_cell("argument"));
    let kind = FaultKind::from_name(name.require_text()?).ok_or_else(|| {
        name.reject(format!("is not one of {}", FaultKind::ALL.map(|kind| kind.get_name()).join(", ")))
    })?;
    let parse_age = || match parse_seconds(argument)? {
        ..0 => Err(argument.reject("is a negative age")),
        age_s => Ok(age_s),
    };
    match (kind, argument.get_text()?) {
        (FaultKind::OldDisk { .. }, _) => Ok(FaultKind::OldDisk { age_s: parse_age()? }),
        (FaultKind::RestoreOffice { .. }, _) => Ok(FaultKind::RestoreOffice { age_s: parse_age()? }),
        (FaultKind::ClockSkew { .. }, _) => Ok(FaultKind::ClockSkew { offset_s: parse_seconds(argument)? }),
        (kind, "") => Ok(kind),
        (FaultKind::Equivocate { .. }, valley) if chargers.iter().any(|charger| charger.valley == valley) => {
            Ok(FaultKind::Equivocate { valley: Some(valley.to_owned()) })
        }
        (FaultKind::Equivocate { .. }, _) => Err(argument.reject(format!("is not a valley of {ROSTER}"))),
        (kind, _) => Err(argument.reject(format!("is given, but kind={} takes no argument", kind.get_name()))),
    }
}
