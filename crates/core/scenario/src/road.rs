//! Roads that may close, and their file. `docs/guides/roads.md` has the format.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::path::Path;

use cowbridge_tables::{Cell, OrEmpty, Row, Table, TableError, write_table};
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use serde::{Deserialize, Serialize};

use crate::identifiers::normalize_spelling;
use crate::{Charger, DAY_S, parse_seconds};

/// The required ones.
pub const ROAD_COLUMNS: [&str; 2] = ["road", "valley"];
const SCENARIO_FILE: &str = "roads.csv";
const MAX_ROAD_COUNT: usize = 1_000;
/// Of a road's name and its valleys' names together, so that one record holds them.
const MAX_NAME_BYTES: usize = 16_000;
/// No plan tolerates more.
const MAX_TOLERANCE: u8 = 16;
const MAX_YEAR_S: i64 = 366 * DAY_S;

/// One pass, or several that close together.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Road {
    pub name: String,
    /// The valleys that its closure cuts off from all others.
    pub valleys: BTreeSet<String>,
    /// `None` if it may close at any time.
    pub season: Option<Season>,
    /// The fewest Byzantine validators that the sets of `valleys` may tolerate in order to stay on their side. Without
    /// it they keep the full tolerance.
    pub min_tolerance: Option<u8>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Season {
    pub closing_time: i64,
    pub opening_time: i64,
    /// Whether it repeats on the same dates of every later year.
    pub is_yearly: bool,
}

impl Season {
    /// Returns the first closure that ends after `time`.
    pub fn find_closure(self, time: i64) -> Option<Range<i64>> {
        let add_years = |time, year_count| {
            let date_time = Timestamp::from_second(time).ok()?.to_zoned(TimeZone::UTC);
            Some(date_time.checked_add(Span::new().try_years(year_count).ok()?).ok()?.timestamp().as_second())
        };
        let first_year = if self.is_yearly { (time - self.opening_time).max(0) / MAX_YEAR_S } else { 0 };
        let years = (first_year..).take_while(|&year| self.is_yearly || year == 0);
        let mut closures =
            years.map_while(|year| Some(add_years(self.closing_time, year)?..add_years(self.opening_time, year)?));
        closures.find(|closure| closure.end > time)
    }

    /// Returns whether the road is closed at any of `times`.
    pub fn overlaps(self, times: Range<i64>) -> bool {
        self.find_closure(times.start).is_some_and(|closure| closure.start < times.end)
    }
}

impl Road {
    /// Ignores case and spacing.
    pub fn has_name(&self, name: &str) -> bool {
        normalize_spelling(&self.name) == normalize_spelling(name)
    }

    /// Returns when it closes, for people.
    pub fn format_season(&self) -> String {
        let Some(Season { closing_time, opening_time, is_yearly }) = self.season else { return "at any time".into() };
        let [closes, opens] =
            [closing_time, opening_time].map(|time| Timestamp::from_second(time).unwrap_or_default().strftime("%F"));
        format!("from {closes} until {opens}{}", if is_yearly { ", every year" } else { "" })
    }

    pub fn separates_valleys(&self, valley: &str, other: &str) -> bool {
        self.valleys.contains(valley) != self.valleys.contains(other)
    }

    /// Returns whether the road can be closed at any of `times`.
    pub fn may_close_during(&self, times: Range<i64>) -> bool {
        self.season.is_none_or(|season| season.overlaps(times))
    }
}

/// Reads a table with [`ROAD_COLUMNS`] whose times are dates. It has one row for each valley behind each road.
pub fn parse_roads(table: &Table, chargers: &[Charger]) -> Result<Vec<Road>, TableError> {
    if !table.has_column("closes") && !table.has_column("opens") {
        require_no_dates(table)?;
    }
    parse_rows(table, chargers, |cell| cell.parse_date_time())
}

/// A season under other titles would be taken for a road that may close at any time.
fn require_no_dates(table: &Table) -> Result<(), TableError> {
    let columns = table.list_used_columns();
    let check_row = |row: &Row| {
        let date = columns.iter().map(|&(index, _)| row.get_cell_at(index)).find(|cell| cell.parse_date_time().is_ok());
        date.map_or(Ok(()), |cell| Err(cell.reject("is a date, but the file lacks the columns closes and opens")))
    };
    table.map_rows(check_row).map(drop)
}

pub(crate) fn load_scenario_roads(directory: &Path, chargers: &[Charger]) -> Result<Vec<Road>, TableError> {
    let table = Table::open_if_exists(&directory.join(SCENARIO_FILE), &ROAD_COLUMNS)?;
    table.map_or(Ok(Vec::new()), |table| parse_rows(&table, chargers, parse_seconds))
}

pub(crate) fn write_scenario_roads(directory: &Path, roads: &[Road]) -> Result<(), TableError> {
    let columns = ["road", "valley", "closes", "opens", "yearly", "tolerated_liars"];
    write_table(&directory.join(SCENARIO_FILE), &columns, roads, |writer, road| {
        let (closes, opens) = road.season.map(|season| (season.closing_time, season.opening_time)).unzip();
        let yearly = OrEmpty(road.season.map(|season| if season.is_yearly { "yes" } else { "no" }));
        road.valleys.iter().try_for_each(|valley| {
            let tolerance = OrEmpty(road.min_tolerance);
            writer.write_row(&[&road.name, valley, &OrEmpty(closes), &OrEmpty(opens), &yearly, &tolerance])
        })
    })
}

type TimeParser = fn(Cell) -> Result<i64, TableError>;

fn parse_rows(table: &Table, chargers: &[Charger], parse_time: TimeParser) -> Result<Vec<Road>, TableError> {
    let valleys = BTreeSet::from_iter(chargers.iter().map(|charger| &charger.valley));
    let spellings: HashMap<_, _> = valleys.iter().map(|&valley| (normalize_spelling(valley), valley)).collect();
    let mut roads = BTreeMap::<String, Road>::new();
    table.map_rows(|row| {
        let (name_cell, valley_cell) = (row.get_cell("road"), row.get_cell("valley"));
        let (name, valley) = (name_cell.require_text()?, valley_cell.require_text()?);
        let valley = valleys.get(&valley.to_owned()).or_else(|| spellings.get(&normalize_spelling(valley)));
        let valley = *valley.ok_or_else(|| valley_cell.reject("is no valley of the charger roster"))?;
        let season = parse_season(row, parse_time)?;
        let min_tolerance = row.get_cell("tolerated_liars").parse_optional(parse_tolerance)?;
        let (key, road_count) = (normalize_spelling(name), roads.len());
        if road_count >= MAX_ROAD_COUNT && !roads.contains_key(&key) {
            return Err(name_cell.reject(format!("exceeds the limit of {MAX_ROAD_COUNT} roads")));
        }
        let road = roads.entry(key).or_insert(Road { name: name.into(), valleys: [].into(), season, min_tolerance });
        if (road.season, road.min_tolerance) != (season, min_tolerance) {
            return Err(name_cell.reject(
                "has other dates or another tolerated_liars in an earlier row; repeat them in each of its rows, and \
                 give a second closure another name",
            ));
        }
        road.valleys.insert(valley.clone());
        if road.valleys.len() == valleys.len() {
            return Err(name_cell.reject("has every valley behind it; list only those on one side"));
        }
        if road.name.len() + road.valleys.iter().map(String::len).sum::<usize>() > MAX_NAME_BYTES {
            return Err(name_cell.reject(format!("has over {MAX_NAME_BYTES} bytes of names")));
        }
        Ok(())
    })?;
    Ok(roads.into_values().collect())
}

fn parse_season(row: &Row, parse_time: TimeParser) -> Result<Option<Season>, TableError> {
    let (closes, opens) = (row.get_cell("closes"), row.get_cell("opens"));
    let is_yearly = row.get_cell("yearly").parse_optional(parse_yes_or_no)?.unwrap_or(true);
    match (closes.parse_optional(parse_time)?, opens.parse_optional(parse_time)?) {
        (None, None) => Ok(None),
        (Some(_), None) => Err(closes.reject("needs a value in the column opens")),
        (None, Some(_)) => Err(opens.reject("needs a value in the column closes")),
        (Some(closing_time), Some(opening_time)) => match opening_time - closing_time {
            ..=0 => Err(opens.reject("is not after the value of closes")),
            duration_s if is_yearly && duration_s >= MAX_YEAR_S - DAY_S => {
                Err(opens.reject("is a year or more after closes, so the column yearly must be no"))
            }
            _ => Ok(Some(Season { closing_time, opening_time, is_yearly })),
        },
    }
}

fn parse_yes_or_no(cell: Cell) -> Result<bool, TableError> {
    match &*cell.require_text()?.to_lowercase() {
        "yes" | "true" | "1" => Ok(true),
        "no" | "false" | "0" => Ok(false),
        _ => Err(cell.reject("is neither yes nor no")),
    }
}

fn parse_tolerance(cell: Cell) -> Result<u8, TableError> {
    let count = u8::try_from(cell.parse_integer::<i64>()?).ok().filter(|count| (1..=MAX_TOLERANCE).contains(count));
    count.ok_or_else(|| cell.reject(format!("is not between 1 and {MAX_TOLERANCE}")))
}
