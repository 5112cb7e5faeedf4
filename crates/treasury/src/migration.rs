//! Creates the schema, and upgrades a database of schema version 1.

use crate::schema::{APPEND_ONLY_TABLES, SCHEMA_FILES};
use crate::{Account, Result, Treasury};

pub(crate) const SCHEMA_VERSION: u32 = 2;

impl Treasury {
    pub(crate) fn create_schema(&self) -> Result<()> {
        SCHEMA_FILES.iter().try_for_each(|sql| self.execute_batch(sql))?;
        for table in APPEND_ONLY_TABLES {
            for operation in ["update", "delete"] {
                self.execute_batch(&format!(
                    "CREATE TRIGGER refuse_{operation}_{table} BEFORE {operation} ON {table}
                     BEGIN SELECT raise(ABORT, 'table {table} is append-only'); END"
                ))?;
            }
        }
        self.execute_batch(&format!("PRAGMA user_version = {SCHEMA_VERSION}"))
    }

    /// Closed periods are fixed as version 1 would report them now. The journal starts in the open period.
    pub(crate) fn migrate_from_version_1(&self) -> Result<()> {
        let sql = "SELECT type, name FROM sqlite_schema WHERE name NOT LIKE 'sqlite%' ORDER BY type = 'table'";
        let objects: Vec<(String, String)> = self.query_rows(sql, [])?;
        for (kind, name) in &objects {
            self.execute_batch(&match kind.as_str() {
                "table" => format!("ALTER TABLE {name} RENAME TO v1_{name}"),
                _ => format!("DROP {kind} {name}"),
            })?;
        }
        self.create_schema()?;
        self.execute_batch(include_str!("schema/from_version_1.sql"))?;
        for period in self.query_rows::<u32>("SELECT period FROM v1_periods ORDER BY period", [])? {
            self.freeze_open_period()?;
            self.execute("INSERT INTO periods SELECT * FROM v1_periods WHERE period = ?", [period])?;
        }
        self.freeze_locations()?;
        let time = self.get_status()?.refresh_time.unwrap_or(0);
        let withheld_minor = self.query_row("SELECT coalesce(sum(withheld_minor), 0) FROM payouts", [])?;
        self.begin_entry("opening balance", time).post(
            Account::OpeningBalance,
            Account::WithheldPayouts,
            withheld_minor,
        )?;
        if self.find_currency()?.is_some() {
            self.open_books(time)?;
        }
        self.execute_batch("PRAGMA defer_foreign_keys = ON")?;
        let mut tables = objects.iter().filter(|(kind, _)| kind == "table").rev();
        tables.try_for_each(|(_, name)| self.execute_batch(&format!("DROP TABLE v1_{name}")))
    }
}
