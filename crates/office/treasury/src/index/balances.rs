//! Copies the office's accounts and balances into the database.

use cowbridge_office::{Balance, CreditPositions, Office, StrandedCredit};
use cowbridge_protocol::{ChargerId, DriverId};

use crate::{NetworkReports, OpeningBalances, Result, Treasury};

#[derive(Clone, Copy)]
pub struct BalanceIndex<'a> {
    treasury: &'a Treasury,
}

impl<'a> BalanceIndex<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Stores whether the account is blocked or closed. A new one starts with its opening balance.
    pub fn store_account(self, office: &Office, driver: DriverId, time: i64) -> Result<()> {
        let member = office.get_member(driver)?;
        let opening_wh = CreditPositions::new(office).sum_granted_wh(driver)
            - (member.sum_top_ups_wh() + member.sum_missing_wh()) as i64;
        let sql = "INSERT OR IGNORE INTO balances (driver, granted_wh, escrow_wh, opening_wh) VALUES (?1, ?2, ?2, ?2)";
        if self.treasury.execute(sql, (driver, opening_wh))? > 0 {
            OpeningBalances::new(self.treasury).book_opening_balance(driver, opening_wh, time)?;
        }
        // After a restore, a key and the block that ends it can return together.
        let block_time = member.key.is_none().then_some(*NetworkReports::new(self.treasury).bound_time(time)?.end());
        self.treasury.execute(
            "UPDATE balances SET block_time = iif(?1 IS NULL OR key_record != ?4, ?1, coalesce(block_time, ?1)),
                 is_closed = ?2, key_record = ?4
             WHERE driver = ?3",
            (block_time, member.is_closed, driver, member.key_record),
        )?;
        Ok(())
    }

    pub fn find_stored_balance(self, driver: DriverId) -> Result<Option<Balance>> {
        self.treasury.find_row("SELECT * FROM balances WHERE driver = ?", [driver])
    }

    /// The driver's account must have been stored.
    pub fn store_balance(self, balance: Balance) -> Result<()> {
        let Balance { driver, granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh, debt_wh, forgiven_wh } =
            balance;
        let is_balanced = balance.is_balanced();
        self.treasury.execute(
            "UPDATE balances
             SET (granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh, debt_wh, forgiven_wh, is_balanced) =
             (?, ?, ?, ?, ?, ?, ?, ?) WHERE driver = ?",
            (granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh, debt_wh, forgiven_wh, is_balanced, driver),
        )?;
        Ok(())
    }

    pub fn store_stranded_credit(self, credits: Vec<StrandedCredit>) -> Result<()> {
        self.treasury.execute("DELETE FROM stranded_credit", [])?;
        for credit in credits {
            let StrandedCredit { driver, charger, waiting_wh, replaceable_wh, in_doubt_wh, unclosed_wh } = credit;
            let row = (driver, charger, waiting_wh, replaceable_wh, in_doubt_wh, unclosed_wh);
            self.treasury.execute("INSERT INTO stranded_credit VALUES (?, ?, ?, ?, ?, ?)", row)?;
        }
        Ok(())
    }

    /// `sales_wh` is what each charger has delivered.
    pub fn store_ledger_sales(self, sales_wh: Vec<(ChargerId, i64)>) -> Result<()> {
        let sql = "INSERT INTO ledger_sales VALUES (?1, ?2) ON CONFLICT DO UPDATE SET delivered_wh = ?2 WHERE delivered_wh != ?2";
        sales_wh.into_iter().try_for_each(|row| self.treasury.execute(sql, row).map(drop))
    }

    /// `credits_wh` is each closed account's credit that chargers can still sell.
    pub fn store_awaited_recalls(self, credits_wh: Vec<(DriverId, i64)>) -> Result<()> {
        self.treasury.execute("DELETE FROM awaited_recalls", [])?;
        let sql = "INSERT INTO awaited_recalls VALUES (?, ?)";
        credits_wh.into_iter().try_for_each(|row| self.treasury.execute(sql, row).map(drop))
    }

    /// Returns the last assessment of each driver's credit at a stopped log.
    pub fn list_doubts_wh(self) -> Result<Vec<((DriverId, ChargerId), i64)>> {
        let rows = self.treasury.query_rows("SELECT driver, charger, in_doubt_wh FROM stranded_credit", [])?;
        Ok(rows.into_iter().map(|(driver, charger, amount_wh)| ((driver, charger), amount_wh)).collect())
    }

    pub fn store_refresh_time(self, time: i64) -> Result<()> {
        let sql = "UPDATE status SET refresh_time = ?, problem = NULL, is_refresh_partial = 0";
        self.treasury.execute(sql, [time]).map(drop)
    }

    /// Notes that balances can be ahead of sessions until [`Self::store_refresh_time`].
    pub fn mark_partial_refresh(self) -> Result<()> {
        self.treasury.execute("UPDATE status SET is_refresh_partial = 1", []).map(drop)
    }

    pub fn is_refresh_partial(self) -> Result<bool> {
        self.treasury.query_row("SELECT is_refresh_partial FROM status", [])
    }

    /// Reports show `problem` until the next refresh succeeds.
    pub fn store_refresh_problem(self, problem: &str) -> Result<()> {
        self.treasury.execute("UPDATE status SET problem = ?", [problem]).map(drop)
    }
}
