//! CSV imports. A file is imported entirely or not at all, and importing it twice changes nothing.

use std::collections::HashMap;
use std::path::Path;

use cowbridge_office::{normalize_identifier, normalize_text};
use cowbridge_protocol::MAX_AMOUNT_WH;
use cowbridge_tables::{Cell, Row, Table, TableError};
use rusqlite::params_from_iter;
use serde::{Deserialize, Serialize};

use crate::{Result, Treasury, TreasuryError};

const MAX_IDENTIFIER_LENGTH: usize = 140;
const MAX_NAME_LENGTH: usize = 255;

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

#[derive(Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ImportSummary {
    /// New or updated.
    pub changed_count: usize,
    pub unchanged_count: usize,
}

fn parse_text(cell: Cell<'_>, max_length: usize) -> std::result::Result<String, TableError> {
    match cell.require_text()? {
        text if text.chars().count() > max_length => Err(cell.reject(format!("exceeds {max_length} characters"))),
        text => Ok(normalize_text(text)),
    }
}

/// A long number that a spreadsheet has abbreviated would count as a second payment.
fn parse_identifier(cell: Cell<'_>) -> std::result::Result<String, TableError> {
    let identifier = normalize_identifier(&parse_text(cell, MAX_IDENTIFIER_LENGTH)?);
    if identifier.contains("E+") && identifier.replace(',', ".").parse::<f64>().is_ok() {
        return Err(cell.reject("has lost digits to scientific notation; format the column as text"));
    }
    Ok(identifier)
}

impl Treasury {
    /// Calls `import_row` for each row. It returns the row's key, which must be unique, and whether it changed
    /// anything.
    fn import_rows(
        &self,
        table: &Table,
        mut import_row: impl FnMut(&Row) -> Result<(String, bool)>,
    ) -> Result<ImportSummary> {
        let (mut summary, mut row_numbers) = (ImportSummary::default(), HashMap::new());
        self.write_atomically(|| {
            table.visit_all_rows(|row| -> Result<()> {
                let (key, is_changed) = import_row(row)?;
                if let Some(first) = row_numbers.insert(key.clone(), row.get_number()) {
                    return Err(row.reject(format!("{key:?} is in row {first} too; it must be unique")).into());
                }
                *if is_changed { &mut summary.changed_count } else { &mut summary.unchanged_count } += 1;
                Ok(())
            })
        })?;
        Ok(summary)
    }

    /// Adds members and updates their names. A member who is missing from the file stays.
    pub fn import_members(&self, path: &Path, bytes: &[u8]) -> Result<ImportSummary> {
        self.import_rows(&Table::decode(path, bytes, &["member_id", "name"])?, |row| {
            let member_id = parse_identifier(row.get_cell("member_id"))?;
            if member_id.starts_with('#') {
                return Err(row.get_cell("member_id").reject("starts with #, which marks a driver number").into());
            }
            let sql = "INSERT INTO members VALUES (?1, ?2, NULL) ON CONFLICT DO UPDATE SET name = ?2 WHERE name != ?2";
            let change_count = self.execute(sql, (&member_id, parse_text(row.get_cell("name"), MAX_NAME_LENGTH)?))?;
            Ok((member_id, change_count > 0))
        })
    }

    /// Records who is paid for each charger, and where it stands. An empty optional cell keeps the earlier value.
    pub fn import_sites(&self, path: &Path, bytes: &[u8]) -> Result<ImportSummary> {
        self.import_rows(&Table::decode(path, bytes, &["charger_id", "payee"])?, |row| {
            let name = row.get_cell("charger_id").require_text()?.to_owned();
            if self.find_row::<u32>("SELECT charger FROM chargers WHERE name = ?", [&name])?.is_none() {
                return Err(row.get_cell("charger_id").reject("is not in the roster; enrol the charger first").into());
            }
            let mut values = vec![Some(name.clone()), Some(parse_text(row.get_cell("payee"), MAX_NAME_LENGTH)?)];
            for (column, max_length) in SITE_TEXT_COLUMNS {
                values.push(row.get_cell(column).parse_optional(|cell| parse_text(cell, max_length))?);
            }
            for (column, choices) in SITE_ENUM_COLUMNS {
                values.push(row.get_cell(column).parse_optional(|cell| {
                    let choice = Some(cell.require_text()?.to_uppercase()).filter(|text| choices.contains(&&**text));
                    choice.ok_or_else(|| cell.reject(format!("is not one of {}", choices.join(", "))))
                })?);
            }
            let stored: Option<[Option<String>; 9]> = self.find_row("SELECT * FROM sites WHERE name = ?", [&name])?;
            for (value, stored_value) in values.iter_mut().zip(stored.iter().flatten()) {
                *value = value.take().or_else(|| stored_value.clone());
            }
            self.execute("REPLACE INTO sites VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", params_from_iter(&values))?;
            Ok((name, stored.is_none_or(|stored| values != stored)))
        })
    }

    /// Converts each new payment into energy at the current price, rounding down. The member's phone collects it later.
    pub fn import_payments(&self, path: &Path, bytes: &[u8], time: i64) -> Result<ImportSummary> {
        let (currency, tariff) = (self.get_currency()?, self.get_tariff()?);
        self.import_rows(&Table::decode(path, bytes, &["reference", "member_id", "amount"])?, |row| {
            let [reference_cell, member_cell, amount_cell, currency_cell] =
                ["reference", "member_id", "amount", "currency"].map(|column| row.get_cell(column));
            let (reference, member_id) = (parse_identifier(reference_cell)?, parse_identifier(member_cell)?);
            if !["", &currency.code].contains(&currency_cell.get_text()?.to_uppercase().as_str()) {
                return Err(currency_cell.reject(format!("differs from the books' currency {}", currency.code)).into());
            }
            let amount_minor: i64 = amount_cell.parse_fixed_point(currency.decimal_places)?;
            let sql = "SELECT member_id, amount_minor FROM payments WHERE reference = ?";
            if let Some((stored_member_id, stored_minor)) = self.find_row::<(String, i64)>(sql, [&reference])? {
                if (&stored_member_id, stored_minor) == (&member_id, amount_minor) {
                    return Ok((reference, false));
                }
                let amount = currency.format_amount(stored_minor);
                let reason = format!("is already recorded as {amount} from member_id={stored_member_id}");
                return Err(reference_cell.reject(reason).into());
            }
            let amount_wh = amount_minor.saturating_mul(1_000) / i64::from(tariff.price_minor_per_kwh);
            if !(1..=MAX_AMOUNT_WH.into()).contains(&amount_wh) {
                return Err(amount_cell.reject(format!("must buy between 1 and {MAX_AMOUNT_WH} Wh")).into());
            }
            if self.find_row::<String>("SELECT name FROM members WHERE member_id = ?", [&member_id])?.is_none() {
                return Err(member_cell.reject("is not a member; run `office import-members` first").into());
            }
            let time = row.get_cell("date").parse_optional(Cell::parse_date_time)?.unwrap_or(time);
            self.execute(
                "INSERT INTO payments SELECT ?, ?, ?, ?, ?, NULL, period, NULL, NULL FROM open_period",
                (&reference, member_id, time, amount_minor, amount_wh),
            )?;
            Ok((reference, true))
        })
    }

    /// Records credit at the cooperative's cost, once per `reference`. The phone collects it like a payment.
    pub fn make_good(&self, member: &str, amount_wh: u32, (reference, reason): (&str, &str), time: i64) -> Result<()> {
        let member_id =
            self.get_member(member)?.member_id.ok_or_else(|| TreasuryError::UnknownMember(member.into()))?;
        let change_count = self.execute(
            "INSERT INTO payments SELECT ?1, ?2, ?3, 0, ?4, ?5, period, NULL, NULL FROM open_period WHERE true
             ON CONFLICT DO UPDATE SET reason = reason WHERE (member_id, amount_minor, amount_wh) = (?2, 0, ?4)",
            (normalize_identifier(reference), member_id, time, amount_wh, reason),
        )?;
        if change_count == 0 { Err(TreasuryError::ReferenceReused(reference.into())) } else { Ok(()) }
    }
}
