//! Creates the schema, and migrates databases of earlier schema versions.

use crate::accounting::hosts::Hosts;
use crate::db::schema::{
    APPEND_ONLY_TABLES, VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES, VERSION_5_FILES, VERSION_6_FILES,
};
use crate::{Account, Disputes, Journal, NetworkReports, OpeningBalances, Periods, Prices, Result, Treasury};

pub(crate) const SCHEMA_VERSION: u32 = 6;

type Conversion = fn(&Treasury) -> Result<()>;

/// Conversions that SQL cannot express, each with the version that introduced it. They run on the complete schema.
const CONVERSIONS: &[(u32, Conversion)] = &[
    (3, crate::banking::convert_version_2),
    (4, |treasury| Hosts::new(treasury).reattribute_all_sales()),
    (4, |treasury| Disputes::new(treasury).link_make_goods()),
    (5, |treasury| OpeningBalances::new(treasury).convert_positions()),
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
        for (version, files) in [(3, VERSION_3_FILES), (4, VERSION_4_FILES), (5, VERSION_5_FILES), (6, VERSION_6_FILES)]
        {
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

#[cfg(test)]
mod tests {
    use cowbridge_protocol::DriverId;

    use super::*;
    use crate::{Members, Positions};

    /// Both desk payments of 100 kWh are charged back: D1 before the first price of 0.40, and D2 after it.
    const CHARGEBACK_ROWS_SQL: &str = r#"
        INSERT INTO members (member_id, name, driver) VALUES ('M0', 'Name', 0);
        INSERT INTO balances (driver, granted_wh, escrow_wh) VALUES (0, 200000, 200000);
        INSERT INTO credit VALUES (0, 100000, 4000, 0, 0, 0, 4000, 100000, '{}');
        INSERT INTO tariffs VALUES (1, 'CHF', 2, 40, 30, NULL, 0);
        INSERT INTO grants VALUES (1, 0, 100000, NULL, 'top-up', 1, 1, NULL), (2, 0, 100000, NULL, 'top-up', 1, 2, NULL);
        INSERT INTO payments
        SELECT record, 'desk', 'D' || record, 'D' || record, NULL, 'M0', NULL, 0, 0, 4000, 4000, amount_wh, NULL, 1,
               record, 1, 'charged back', 1, 0 FROM grants;
        INSERT INTO journal VALUES
            (NULL, 1, 0, 'top-up', 'uncollected_credit', 'prepaid_credit', 0, 100000, 'M0', 'record 1'),
            (NULL, 1, 0, 'payment', 'cash', 'uncollected_credit', 4000, 100000, 'M0', 'D2'),
            (NULL, 1, 0, 'top-up', 'uncollected_credit', 'prepaid_credit', 4000, 100000, 'M0', 'record 2'),
            (NULL, 1, 0, 'charged back', 'chargebacks', 'cash', 4000, 0, 'M0', 'D2');"#;

    /// M0 has bought 50 kWh and used 75 kWh, of which 25 kWh are forgiven. The refunded dispute of those has lapsed.
    const LAPSED_DISPUTE_ROWS_SQL: &str = r#"
        INSERT INTO members (member_id, name, driver) VALUES ('M0', 'Name', 0);
        INSERT INTO balances (driver, granted_wh, forgiven_wh) VALUES (0, 50000, 25000);
        INSERT INTO chargers (charger, name, valley, standing, held_length, final_length) VALUES (0, 'C0', 'V', 'retired', 1, 1);
        INSERT INTO tariffs VALUES (1, 'CHF', 2, 40, 30, NULL, 0, 0, 0);
        INSERT INTO journal VALUES (NULL, 1, 0, 'payment', 'cash', 'revenue', 2000, 50000, 'M0', 'D');
        INSERT INTO grants VALUES (1, 0, 50000, NULL, 'top-up', 1, 1, NULL);
        INSERT INTO payments VALUES
            (1, 'desk', 'D', 'D', NULL, 'M0', NULL, 0, 0, 2000, 2000, 50000, NULL, 1, 1, 1, NULL, NULL, 0),
            (2, 'make_good', 'G', 'G', NULL, 'M0', NULL, 9, 0, 0, 1000, 25000, 'True', 1, NULL, NULL, 'refunded', 1, 9);
        INSERT INTO sessions VALUES (0, 0, 0, 0, 75000, 1, 1, 0, 1, 1, 40, 3000, 0, 0, 0, NULL, NULL);
        INSERT INTO driver_totals VALUES (1, 0, 75000, 3000, 0);
        INSERT INTO disputes VALUES ('C0', 0, 0, 0, 'No energy', 'True', 25000, 2, 75000, 25000);
        INSERT INTO forgiven_debts VALUES (1, 0, 1, 0, 25000, 1000);
        INSERT INTO disputed_forgiveness VALUES (0, 25000);"#;

    #[test]
    fn migration_refunds_no_dispute_that_has_lapsed() {
        let directory = tempfile::tempdir().unwrap();
        let (path, schema) = (directory.path().join("treasury"), [VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES]);
        let sql =
            format!("BEGIN; {} {LAPSED_DISPUTE_ROWS_SQL} PRAGMA user_version = 4; COMMIT", schema.concat().concat());
        rusqlite::Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
        let treasury = Treasury::open(&path).unwrap();
        let sql = "SELECT (SELECT count(*) FROM payables), (SELECT count(*) FROM receivables), credit_wh FROM credit";
        assert_eq!(treasury.query_row::<(u32, u32, i64)>(sql, []).unwrap(), (0, 0, 0));
    }

    #[test]
    fn migration_books_only_the_chargeback_that_preceded_the_first_price() {
        for (version, later_files) in [(2, &[][..]), (3, VERSION_3_FILES)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("treasury");
            let statements = [&VERSION_2_FILES.concat(), CHARGEBACK_ROWS_SQL, &later_files.concat()].join("\n");
            let sql = format!("BEGIN; {statements} PRAGMA user_version = {version}; COMMIT");
            rusqlite::Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
            for _ in 0..2 {
                let treasury = Treasury::open(&path).unwrap();
                let balances = Journal::new(&treasury).list_account_balances(1).unwrap();
                let accounts =
                    [Account::Cash, Account::UncollectedCredit, Account::PrepaidCredit, Account::Chargebacks];
                assert_eq!(accounts.map(|account| balances[account as usize].closing_minor), [0, 0, -8_000, 8_000]);
                let (positions, owner) = (Positions::new(&treasury), Members::new(&treasury).get_member("M0").unwrap());
                assert_eq!(positions.load_position(Some(DriverId(0))).unwrap().lots.sum_energy_wh(), 200_000);
                assert_eq!(positions.load_receivable_minor(&owner).unwrap(), 8_000);
            }
        }
    }
}
