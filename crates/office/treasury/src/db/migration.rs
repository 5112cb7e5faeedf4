//! Creates the schema, and migrates databases of earlier schema versions.

use crate::accounting::hosts::Hosts;
use crate::db::schema::{APPEND_ONLY_TABLES, VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES};
use crate::{Account, Disputes, Journal, NetworkReports, OpeningBalances, Periods, Prices, Result, Treasury};

pub(crate) const SCHEMA_VERSION: u32 = 4;

type Conversion = fn(&Treasury) -> Result<()>;

/// Conversions that SQL cannot express, each with the version that introduced it. They run on the complete schema.
const CONVERSIONS: &[(u32, Conversion)] = &[
    (3, crate::banking::convert_version_2),
    (4, |treasury| Hosts::new(treasury).reattribute_all_sales()),
    (4, |treasury| Disputes::new(treasury).link_make_goods()),
];

#[derive(Clone, Copy)]
pub(crate) struct Migration<'a> {
    treasury: &'a Treasury,
}

impl<'a> Migration<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn create_schema(self) -> Result<()> {
        self.execute_files(VERSION_2_FILES)?;
        self.upgrade_schema(2)
    }

    pub fn read_schema_version(self) -> Result<u32> {
        self.treasury.query_row("PRAGMA user_version", [])
    }

    /// Migrates in one transaction. Does nothing unless the database is of an earlier release.
    pub fn migrate_schema(self) -> Result<()> {
        if !(1..SCHEMA_VERSION).contains(&self.read_schema_version()?) {
            return Ok(());
        }
        self.treasury.change_schema(|| {
            let stored_version = self.read_schema_version()?;
            match stored_version {
                1 => self.migrate_from_version_1()?,
                2..SCHEMA_VERSION => self.upgrade_schema(stored_version)?,
                // Another process has won the race.
                _ => return Ok(()),
            }
            let mut conversions = CONVERSIONS.iter().filter(|&&(version, _)| version > stored_version);
            conversions.try_for_each(|(_, convert)| convert(self.treasury))
        })
    }

    fn execute_files(self, files: &[&str]) -> Result<()> {
        files.iter().try_for_each(|sql| self.treasury.execute_batch(sql))
    }

    /// The append-only tables are writable while the files run.
    fn upgrade_schema(self, stored_version: u32) -> Result<()> {
        let guards = APPEND_ONLY_TABLES.iter().flat_map(|table| [("update", table), ("delete", table)]);
        for (operation, table) in guards.clone() {
            self.treasury.execute_batch(&format!("DROP TRIGGER IF EXISTS refuse_{operation}_{table}"))?;
        }
        for (version, files) in [(3, VERSION_3_FILES), (4, VERSION_4_FILES)] {
            if version > stored_version {
                self.execute_files(files)?;
            }
        }
        for (operation, table) in guards {
            self.treasury.execute_batch(&format!(
                "CREATE TRIGGER refuse_{operation}_{table} BEFORE {operation} ON {table}
                 BEGIN SELECT raise(ABORT, 'table {table} is append-only'); END"
            ))?;
        }
        self.treasury.execute_batch(&format!("PRAGMA user_version = {SCHEMA_VERSION}"))
    }

    /// Closed periods are fixed as version 1 would report them now. The journal starts in the open period.
    fn migrate_from_version_1(self) -> Result<()> {
        let sql = "SELECT type, name FROM sqlite_schema WHERE name NOT LIKE 'sqlite%' ORDER BY type = 'table'";
        let objects: Vec<(String, String)> = self.treasury.query_rows(sql, [])?;
        for (kind, name) in &objects {
            self.treasury.execute_batch(&match kind.as_str() {
                "table" => format!("ALTER TABLE {name} RENAME TO v1_{name}"),
                _ => format!("DROP {kind} {name}"),
            })?;
        }
        self.execute_files(VERSION_2_FILES)?;
        self.treasury.execute_batch(include_str!("schema/from_version_1.sql"))?;
        // The remaining steps are current code, and need the current schema.
        self.upgrade_schema(2)?;
        for period in self.treasury.query_rows::<u32>("SELECT period FROM v1_periods ORDER BY period", [])? {
            Periods::new(self.treasury).freeze_open_period()?;
            self.treasury.execute("INSERT INTO periods SELECT * FROM v1_periods WHERE period = ?", [period])?;
        }
        Periods::new(self.treasury).freeze_locations()?;
        let time = NetworkReports::new(self.treasury).get_status()?.refresh_time.unwrap_or(0);
        let withheld_minor = self.treasury.query_row("SELECT coalesce(sum(withheld_minor), 0) FROM payouts", [])?;
        Journal::new(self.treasury).begin_entry("opening balance", time).post(
            Account::OpeningBalance,
            Account::WithheldPayouts,
            withheld_minor,
        )?;
        if Prices::new(self.treasury).find_currency()?.is_some() {
            OpeningBalances::new(self.treasury).open_books(time)?;
        }
        self.treasury.execute_batch("PRAGMA defer_foreign_keys = ON")?;
        let mut tables = objects.iter().filter(|(kind, _)| kind == "table").rev();
        tables.try_for_each(|(_, name)| self.treasury.execute_batch(&format!("DROP TABLE v1_{name}")))
    }
}
