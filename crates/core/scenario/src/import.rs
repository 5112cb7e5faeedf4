//! Turns a cooperative's own session log into a scenario.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

use cowbridge_ids::ChargerId;
use cowbridge_tables::{Cell, Row, Table, TableError};

use crate::identifiers::{ValleyNames, normalize_spelling};
use crate::{Charger, Contact, DAY_S, DEFAULT_WINDOW_BYTES, Identifiers, Scenario, Visit, load_roster};

/// Above the largest truck battery; a larger value suggests a column in Wh.
const MAX_SESSION_WH: u32 = 1_500_000;
/// A longer log suggests a mistyped year.
const MAX_SPAN_DAYS: i64 = 30 * 365;
const MAX_DRAIN_CONTACT_COUNT: usize = 50_000_000;
/// A log records only what was delivered; the driver is assumed to have requested the next multiple of this.
const REQUEST_STEP_WH: u32 = 500;
const DEFAULT_VALLEY: &str = "all";

#[derive(Clone, Debug)]
pub struct ImportOptions {
    pub time_column: String,
    pub driver_column: String,
    pub charger_column: String,
    /// In kWh.
    pub energy_column: String,
    /// A file in the form of `chargers.csv`. Without it, the roster is the log's chargers, busiest first, with valleys
    /// from the log's optional `valley` column.
    pub roster_path: Option<PathBuf>,
    /// The log's first days, which become the history.
    pub history_day_count: u16,
    /// Days after the log, filled with repetitions of the replayed days' visits, without sales.
    pub drain_day_count: u16,
    pub topup_wh: u32,
    pub window_bytes: u32,
}

impl Default for ImportOptions {
    fn default() -> Self {
        Self {
            time_column: "start_time".into(),
            driver_column: "driver_id".into(),
            charger_column: "charger_id".into(),
            energy_column: "energy_kwh".into(),
            roster_path: None,
            history_day_count: 14,
            drain_day_count: 14,
            topup_wh: 200_000,
            window_bytes: DEFAULT_WINDOW_BYTES,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(
        "{}: the log covers day_count={day_count}, which history_day_count={history_day_count} uses up; shorten the \
         history",
        path.display()
    )]
    TooShort { path: PathBuf, day_count: i64, history_day_count: u16 },
    #[error(
        "{}: rows {first_row} and {last_row} are {day_count} days apart, above the limit of {MAX_SPAN_DAYS}; check \
         their years",
        path.display()
    )]
    TooLong { path: PathBuf, first_row: usize, last_row: usize, day_count: i64 },
    #[error("drain_day_count={drain_day_count} would add more than {MAX_DRAIN_CONTACT_COUNT} contacts")]
    DrainTooLong { drain_day_count: u16 },
}

/// Reads the session log at `path`, whose rows may be in any order. Time 0 of the scenario is a midnight (UTC).
pub fn import_session_log(path: &Path, options: &ImportOptions) -> Result<Scenario, ImportError> {
    let columns = [&options.time_column, &options.driver_column, &options.charger_column, &options.energy_column];
    let table = Table::open(path, &columns.map(String::as_str))?;
    for column in [&options.driver_column, &options.charger_column] {
        check_spellings(&table, column)?;
    }
    let chargers = match &options.roster_path {
        Some(roster_path) => load_roster(roster_path)?,
        None => derive_roster(&table, &options.charger_column)?,
    };
    let (charger_ids, mut driver_ids) = (Identifiers::from_chargers(&chargers), Identifiers::default());
    let mut sessions = table.map_rows(|row| {
        let visit = Visit {
            time: row.get_cell(&options.time_column).parse_date_time()?,
            driver: driver_ids.intern(row.get_cell(&options.driver_column).require_text()?),
            charger: ChargerId(charger_ids.resolve_cell(row.get_cell(&options.charger_column), "the charger roster")?),
            delivered_wh: parse_energy(row.get_cell(&options.energy_column))?,
        };
        Ok((visit, row.get_number()))
    })?;
    sessions.sort_by_key(|(visit, _)| visit.time);
    let (Some(&(first, first_row)), Some(&(last, last_row))) = (sessions.first(), sessions.last()) else {
        return Err(TableError::NoRows { path: path.into() }.into());
    };
    let (first_day, history_day_count) = (first.time.div_euclid(DAY_S), options.history_day_count);
    let day_count = last.time.div_euclid(DAY_S) - first_day + 1;
    if day_count > MAX_SPAN_DAYS {
        return Err(ImportError::TooLong { path: path.into(), first_row, last_row, day_count });
    }
    if day_count <= history_day_count.into() {
        return Err(ImportError::TooShort { path: path.into(), day_count, history_day_count });
    }

    let mut scenario = Scenario { chargers, driver_ids: driver_ids.into_ids(), ..Scenario::default() };
    for (Visit { time, driver, charger, delivered_wh }, _) in sessions {
        let time = time - (first_day + i64::from(history_day_count)) * DAY_S;
        if time < 0 {
            scenario.history.push(Visit { time, driver, charger, delivered_wh });
        } else {
            let (requested_wh, window_bytes) = (delivered_wh.next_multiple_of(REQUEST_STEP_WH), options.window_bytes);
            scenario.contacts.push(Contact { time, driver, charger, requested_wh, delivered_wh, window_bytes });
        }
    }
    scenario.derive_topups(options.topup_wh);
    append_drain(&mut scenario.contacts, day_count - i64::from(history_day_count), options.drain_day_count)?;
    Ok(scenario)
}

/// Rejects identifiers that differ only in case, Unicode form or a final period. In a log that people type they are
/// probably one driver or charger, but in one that a machine writes they may be two.
fn check_spellings(table: &Table, column: &str) -> Result<(), TableError> {
    let mut first_uses: HashMap<String, (String, usize)> = HashMap::new();
    table.visit_all_rows(|row| {
        let cell = row.get_cell(column);
        let id = cell.require_text()?;
        let key = normalize_spelling(id);
        let (first_id, first_row) = first_uses.entry(key).or_insert_with(|| (id.to_owned(), row.get_number()));
        if first_id != id {
            return Err(
                cell.reject(format!("resembles {first_id:?} in row {first_row}; make them equal or clearly distinct"))
            );
        }
        Ok(())
    })?;
    Ok(())
}

fn parse_energy(cell: Cell) -> Result<u32, TableError> {
    let energy_wh: i64 = cell.parse_rounded(3)?;
    (u32::try_from(energy_wh).ok().filter(|&energy_wh| energy_wh <= MAX_SESSION_WH))
        .ok_or_else(|| cell.reject(format!("is outside 0 to {} kWh", MAX_SESSION_WH / 1_000)))
}

fn derive_roster(table: &Table, charger_column: &str) -> Result<Vec<Charger>, TableError> {
    let (mut ids, mut valleys) = (Identifiers::default(), ValleyNames::default());
    let mut chargers: Vec<(Charger, usize)> = Vec::new();
    table.visit_all_rows(|row: &Row| {
        let (id, cell) = (row.get_cell(charger_column).require_text()?, row.get_cell("valley"));
        let valley =
            if table.has_column("valley") { valleys.get_canonical_name(cell.require_text()?) } else { DEFAULT_VALLEY };
        match chargers.get_mut(ids.intern(id) as usize) {
            None => {
                chargers.push((Charger { id: id.into(), valley: valley.into(), latitude: None, longitude: None }, 1))
            }
            Some((charger, session_count)) if charger.valley == valley => *session_count += 1,
            Some((charger, _)) => {
                return Err(cell.reject(format!("differs from valley={} in earlier rows of {id}", charger.valley)));
            }
        }
        Ok(())
    })?;
    chargers.sort_by_key(|(charger, session_count)| (Reverse(*session_count), charger.id.clone()));
    let mut chargers = Vec::from_iter(chargers.into_iter().map(|(charger, _)| charger));
    crate::insert_vacant_row(&mut chargers);
    Ok(chargers)
}

/// Each new contact repeats the one `sale_day_count` days earlier, which may itself be a repetition.
fn append_drain(contacts: &mut Vec<Contact>, sale_day_count: i64, drain_day_count: u16) -> Result<(), ImportError> {
    if contacts.len() * usize::from(drain_day_count) / sale_day_count as usize > MAX_DRAIN_CONTACT_COUNT {
        return Err(ImportError::DrainTooLong { drain_day_count });
    }
    let mut index = 0;
    while contacts[index].time < i64::from(drain_day_count) * DAY_S {
        let time = contacts[index].time + sale_day_count * DAY_S;
        contacts.push(Contact { time, requested_wh: 0, delivered_wh: 0, ..contacts[index] });
        index += 1;
    }
    Ok(())
}
