//! CSV imports of members and sites. A file is imported entirely or not at all, and importing it twice changes nothing.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use cowbridge_office::{HostEvent, normalize_identifier, normalize_text};
use cowbridge_protocol::ChargerId;

use cowbridge_tables::{Cell, Row, Table, TableError};
use rusqlite::params_from_iter;
use serde::{Deserialize, Serialize};

use crate::accounting::host_renames::HostRenames;
use crate::accounting::hosts::{HostChange, HostRow, Hosts};
use crate::{ChargerIndex, HostRates, HostStatements, Languages, Periods, Result, Treasury, TreasuryError};

const MAX_IDENTIFIER_LENGTH: usize = 140;
const MAX_NAME_LENGTH: usize = 255;
/// A spreadsheet may round a position to two decimal places.
const POSITION_TOLERANCE_DEGREES: f64 = 0.005;

/// The optional columns of a site, with the lengths that OCPI allows.
const SITE_TEXT_COLUMNS: [(&str, usize); 4] = [("address", 45), ("city", 45), ("postal_code", 10), ("evse_id", 48)];
const SITE_ENUM_COLUMNS: [(&str, &[&str]); 3] = [
    (
        "connector_standard",
        &["IEC_62196_T1", "IEC_62196_T1_COMBO", "IEC_62196_T2", "IEC_62196_T2_COMBO", "CHADEMO", "DOMESTIC_F"],
    ),
    ("connector_format", &["SOCKET", "CABLE"]),
    ("connector_power_type", &["AC_1_PHASE", "AC_2_PHASE", "AC_2_PHASE_SPLIT", "AC_3_PHASE", "DC"]),
];

/// For each payee of a file, the first row whose `vat_number` is not empty, and its number unless that is `none`.
type VatCells = HashMap<String, Option<(usize, Option<String>)>>;

#[derive(Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ImportSummary {
    pub row_count: usize,
    /// New or updated.
    pub changed_count: usize,
    pub unchanged_count: usize,
    /// For payments: the rows that may or may not repeat a stored payment, and wait for a clerk.
    pub doubtful_count: usize,
    /// For payments: the sum of all rows, and of the new ones.
    pub total_minor: Option<i64>,
    pub new_minor: Option<i64>,
    pub ignored_columns: Vec<String>,
    /// For payments: the number of each row that the list's mapping skips, with the reason.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_rows: Vec<(usize, String)>,
    /// For sites: the chargers that had another host.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub host_changes: Vec<HostChange>,
    /// For sites: what the office must sign.
    #[serde(skip)]
    pub host_events: BTreeMap<ChargerId, Vec<HostEvent>>,
    /// For sites: the corrected names under which hosts keep their own rate or VAT number.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub renamed_payees: BTreeSet<String>,
    /// For sites: the stored VAT number of each payee whose cells of `vat_number` are all empty.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub kept_vat_numbers: BTreeMap<String, String>,
    /// For sites: each new or corrected position, as its latitude and longitude.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub positions: BTreeMap<String, String>,
}

fn parse_text(cell: Cell<'_>, max_length: usize) -> std::result::Result<String, TableError> {
    match cell.require_text()? {
        text if text.chars().count() > max_length => Err(cell.reject(format!("exceeds {max_length} characters"))),
        text => Ok(normalize_text(text)),
    }
}

fn parse_choice(cell: Cell<'_>, choices: &[&str]) -> std::result::Result<String, TableError> {
    let choice = Some(cell.require_text()?.to_uppercase()).filter(|text| choices.contains(&&**text));
    choice.ok_or_else(|| cell.reject(format!("is not one of {}", choices.join(", "))))
}

pub(crate) fn parse_identifier(cell: Cell<'_>) -> std::result::Result<String, TableError> {
    cell.require_identifier()?;
    Ok(normalize_identifier(&parse_text(cell, MAX_IDENTIFIER_LENGTH)?))
}

/// Returns a language tag, `None` for the cooperative's default, or why the text is neither.
type LanguageParser<'a> = &'a dyn Fn(&str) -> std::result::Result<Option<String>, String>;

#[derive(Clone, Copy)]
pub struct CsvImporter<'a> {
    parse_language: Option<LanguageParser<'a>>,
    treasury: &'a Treasury,
}

impl<'a> CsvImporter<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury, parse_language: None }
    }

    /// Makes [`Self::import_members`] read the optional column `language`. An empty cell keeps the earlier value.
    pub fn with_languages(self, parse_language: LanguageParser<'a>) -> Self {
        Self { parse_language: Some(parse_language), ..self }
    }

    fn import_language(self, row: &Row, member_id: &str) -> Result<bool> {
        let Some(parse_language) = self.parse_language else { return Ok(false) };
        let parse_cell = |cell: Cell<'_>| parse_language(cell.require_text()?).map_err(|reason| cell.reject(reason));
        let Some(tag) = row.get_cell("language").parse_optional(parse_cell)? else { return Ok(false) };
        Languages::new(self.treasury).set_language(Some(member_id), tag.as_deref())
    }

    /// Calls `import_row` for each row. It returns the row's key, which must be unique, and whether it changed
    /// anything.
    pub(crate) fn import_rows(
        self,
        table: &Table,
        mut import_row: impl FnMut(&Row) -> Result<(String, bool)>,
    ) -> Result<ImportSummary> {
        let (mut summary, mut row_numbers) = (ImportSummary::default(), HashMap::new());
        let report = self.treasury.write_atomically(|| {
            table.visit_all_rows(|row| -> Result<()> {
                self.treasury.progress.count_step("importing rows", row_numbers.len() as u64 + 1, 0);
                let (key, is_changed) = import_row(row)?;
                if let Some(first) = row_numbers.insert(key.clone(), row.get_number()) {
                    return Err(row.reject(format!("{key:?} is in row {first} too; it must be unique")).into());
                }
                *if is_changed { &mut summary.changed_count } else { &mut summary.unchanged_count } += 1;
                Ok(())
            })
        })?;
        Ok(ImportSummary { row_count: report.row_count, ignored_columns: report.ignored_columns, ..summary })
    }

    /// Adds members and updates their names. A member who is missing from the file stays.
    pub fn import_members(self, path: &Path, bytes: &[u8]) -> Result<ImportSummary> {
        self.import_rows(&Table::decode(path, bytes, &["member_id", "name"])?, |row| {
            let member_id = parse_identifier(row.get_cell("member_id"))?;
            if member_id.starts_with('#') {
                return Err(row.get_cell("member_id").reject("starts with #, which marks a driver number").into());
            }
            let sql = "INSERT INTO members VALUES (?1, ?2, NULL) ON CONFLICT DO UPDATE SET name = ?2 WHERE name != ?2";
            let change_count =
                self.treasury.execute(sql, (&member_id, parse_text(row.get_cell("name"), MAX_NAME_LENGTH)?))?;
            let is_changed = self.import_language(row, &member_id)? || change_count > 0;
            Ok((member_id, is_changed))
        })
    }

    /// Records who is paid for each charger, and where it stands. An empty optional cell keeps the earlier value.
    ///
    /// A former host keeps the entries before `first_entry`, or else what the charger has earned so far, unless
    /// `takes_earnings` is `yes`. The `vat_number`
    /// `none` removes the payee's.
    pub fn import_sites(self, path: &Path, bytes: &[u8], time: i64) -> Result<ImportSummary> {
        let (mut host_changes, mut vat_cells, mut positions) = (Vec::new(), VatCells::new(), BTreeMap::new());
        let (mut host_events, mut rename_answers) = (BTreeMap::new(), BTreeMap::new());
        let table = Table::decode(path, bytes, &["charger_id", "payee"])?;
        let mut summary = self.import_rows(&table, |row| {
            let name_cell = row.get_cell("charger_id");
            let Some((charger, name)) = ChargerIndex::new(self.treasury).find_charger(name_cell.require_text()?)?
            else {
                return Err(name_cell.reject("is not in the roster; enrol the charger first").into());
            };
            let payee = parse_text(row.get_cell("payee"), MAX_NAME_LENGTH)?;
            let host_change = self.import_host(row, charger, &payee, host_events.entry(charger).or_default(), time)?;
            let answer = row.get_cell("is_renamed").parse_optional(|cell| parse_choice(cell, &["YES", "NO"]))?;
            rename_answers.extend(answer.map(|answer| (charger, (payee.clone(), answer == "YES"))));
            let position = self.import_position(row, &name)?;
            let is_changed =
                self.import_vat_number(row, &payee, &mut vat_cells)? | position.is_some() | host_change.is_some();
            positions.extend(position.map(|position| (name.clone(), position)));
            host_changes.extend(host_change);
            let mut values = vec![Some(name.clone()), Some(payee.clone())];
            for (column, max_length) in SITE_TEXT_COLUMNS {
                values.push(row.get_cell(column).parse_optional(|cell| parse_text(cell, max_length))?);
            }
            for (column, choices) in SITE_ENUM_COLUMNS {
                values.push(row.get_cell(column).parse_optional(|cell| parse_choice(cell, choices))?);
            }
            let stored: Option<[Option<String>; 9]> =
                self.treasury.find_row("SELECT * FROM sites WHERE name = ?", [&name])?;
            if stored.as_ref().is_none_or(|[_, stored_payee, ..]| stored_payee.is_none()) {
                HostRates::new(self.treasury).adopt_hostless_rates(charger, &payee, time)?;
            }
            for (value, stored_value) in values.iter_mut().zip(stored.iter().flatten()) {
                *value = value.take().or_else(|| stored_value.clone());
            }
            self.treasury
                .execute("REPLACE INTO sites VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", params_from_iter(&values))?;
            Ok((name, is_changed || stored.is_none_or(|stored| values != stored)))
        })?;
        for index in 0..host_changes.len() {
            let changes =
                Hosts::new(self.treasury).change_abandoned_logs(&host_changes[index], &mut host_events, time)?;
            host_changes.extend(changes);
        }
        host_events.retain(|_, events| !events.is_empty());
        summary.renamed_payees = HostRenames::new(self.treasury).rename_hosts(&host_events, &rename_answers, time)?;
        for (payee, cell) in vat_cells {
            match cell {
                // A renaming or its reversal has changed the number after the row has.
                Some((_, vat_number)) => _ = self.store_vat_number(&payee, vat_number)?,
                None if table.has_column("vat_number") => {
                    let sql = "SELECT payee, vat_number FROM host_vat_numbers WHERE payee = ?";
                    summary.kept_vat_numbers.extend(self.treasury.find_row::<(String, String)>(sql, [payee])?);
                }
                _ => {}
            }
        }
        ChargerIndex::new(self.treasury).copy_sites()?;
        Periods::new(self.treasury).freeze_locations()?;
        HostStatements::new(self.treasury).issue_late_host_statements(time)?;
        Ok(ImportSummary { host_changes, host_events, positions, ..summary })
    }

    fn import_host(
        self,
        row: &Row,
        charger: ChargerId,
        payee: &str,
        events: &mut Vec<HostEvent>,
        time: i64,
    ) -> Result<Option<HostChange>> {
        let takes_earnings =
            row.get_cell("takes_earnings").parse_optional(|cell| parse_choice(cell, &["YES", "NO"]))?;
        let first_entry = row.get_cell("first_entry").parse_optional(|cell| cell.parse_integer())?;
        let former_payee = row.get_cell("former_payee").parse_optional(|cell| parse_text(cell, MAX_NAME_LENGTH))?;
        let (takes_earnings, former_payee) = (takes_earnings.as_deref() == Some("YES"), former_payee.as_deref());
        let host_row = HostRow { payee, takes_earnings, first_entry, former_payee };
        Hosts::new(self.treasury).change_host(charger, &host_row, events, time).map_err(|error| match error {
            TreasuryError::Host(error) => row.reject(error.to_string()).into(),
            error => error,
        })
    }

    /// Returns the charger's position if it has changed. That of the roster is signed, and a closed period's records
    /// never change.
    fn import_position(self, row: &Row, name: &str) -> Result<Option<String>> {
        let parse_degrees = |column, limit: f64| {
            row.get_cell(column).parse_optional(|cell| match cell.parse_float()? {
                degrees if degrees.abs() <= limit => Ok(degrees),
                _ => Err(cell.reject(format!("is outside -{limit} to {limit} degrees"))),
            })
        };
        let (latitude, longitude) = (parse_degrees("latitude", 90.0)?, parse_degrees("longitude", 180.0)?);
        if latitude.is_some() != longitude.is_some() {
            return Err(row.reject("needs both or neither of latitude and longitude").into());
        }
        let Some((latitude, longitude)) = latitude.zip(longitude) else { return Ok(None) };
        let sql = "SELECT latitude, longitude, charger IN imported_positions, EXISTS (
                       SELECT 1 FROM charger_totals JOIN periods USING (period) WHERE charger = chargers.charger)
                   FROM chargers WHERE name = ? AND latitude NOT NULL";
        if let Some((old_latitude, old_longitude, is_imported, has_closed_sales)) =
            self.treasury.find_row::<(f64, f64, bool, bool)>(sql, [name])?
        {
            if (old_latitude - latitude).abs().max((old_longitude - longitude).abs()) <= POSITION_TOLERANCE_DEGREES {
                return Ok(None);
            }
            if !is_imported || has_closed_sales {
                let source = if is_imported { "a closed period" } else { "the roster" };
                let problem = format!(
                    "has latitude={latitude} and longitude={longitude}, but {source} fixes the position of {name} at \
                     {old_latitude:.5}, {old_longitude:.5}; leave both cells empty"
                );
                return Err(row.reject(problem).into());
            }
        }
        self.treasury.execute("REPLACE INTO imported_positions SELECT charger FROM chargers WHERE name = ?", [name])?;
        let sql = "UPDATE chargers SET latitude = ?, longitude = ? WHERE name = ?";
        self.treasury.execute(sql, (latitude, longitude, name))?;
        Ok(Some(format!("latitude {latitude}, longitude {longitude}")))
    }

    /// Returns whether the number of `payee` has changed.
    fn import_vat_number(self, row: &Row, payee: &str, vat_cells: &mut VatCells) -> Result<bool> {
        let (cell, first_cell) = (row.get_cell("vat_number"), vat_cells.entry(payee.into()).or_default());
        let Some(text) = cell.parse_optional(|cell| parse_text(cell, MAX_NAME_LENGTH))? else { return Ok(false) };
        let vat_number = Some(text).filter(|text| !text.eq_ignore_ascii_case("none"));
        let (first_row, first_number) = first_cell.get_or_insert((row.get_number(), vat_number.clone()));
        if *first_number != vat_number {
            return Err(cell.reject(format!("differs from row {first_row}, which has the same payee")).into());
        }
        self.store_vat_number(payee, vat_number)
    }

    /// Returns whether the number of `payee` has changed.
    fn store_vat_number(self, payee: &str, vat_number: Option<String>) -> Result<bool> {
        let change_count = match vat_number {
            None => self.treasury.execute("DELETE FROM host_vat_numbers WHERE payee = ?", [payee])?,
            Some(vat_number) => self.treasury.execute(
                "INSERT INTO host_vat_numbers VALUES (?1, ?2) ON CONFLICT DO UPDATE SET vat_number = ?2 WHERE vat_number != ?2",
                (payee, vat_number),
            )?,
        };
        Ok(change_count > 0)
    }
}
