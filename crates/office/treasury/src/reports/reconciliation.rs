//! Checks the books: energy against the ledger, money against energy, and each account against its subledger.

use cowbridge_office::Balance;
use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::banking::{BalanceDifference, BankBalances};
use crate::{
    Account, AccountBalance, Auditor, BalanceIndex, Currency, DAY_S, Journal, MissingCredit, Periods, Prices, Result,
    Treasury,
};

/// An entry takes about three days to become final at the office.
const MAX_LEDGER_AGE_DAYS: i64 = 7;

/// Each account with the sum of its subledger, debits positive.
const SUBLEDGERS: [(Account, &str); 16] = [
    (
        Account::Bank,
        "SELECT sum(amount_minor) FROM (SELECT amount_minor FROM bank_transactions
         WHERE amount_minor > 0 AND state IN ('unmatched', 'credited', 'refunded', 'returned')
         UNION ALL SELECT -amount_minor FROM payables WHERE file_id != ''
         UNION ALL SELECT -amount_minor FROM lost_transfers
         UNION ALL SELECT amount_minor FROM bank_transfers WHERE state = 'written')",
    ),
    (Account::PaymentsInTransit, "SELECT -sum(amount_minor) FROM bank_transfers WHERE state = 'written'"),
    (Account::Overdrafts, "SELECT sum(overdraft_minor) FROM credit"),
    (Account::Chargebacks, "SELECT sum(amount_minor) FROM receivables"),
    (Account::UnmatchedGrants, "SELECT sum(unmatched_minor) FROM grants WHERE unmatched_minor IS NOT NULL"),
    (
        Account::Suspense,
        "SELECT -sum(amount_minor) FROM bank_transactions WHERE state = 'unmatched' AND amount_minor > 0",
    ),
    (
        Account::UncollectedCredit,
        "SELECT -(SELECT coalesce(sum(value_minor), 0) FROM uncollected_payments) - coalesce(sum(amount_minor), 0)
         FROM balance_entries",
    ),
    (Account::PrepaidCredit, "SELECT -sum(credit_minor) FROM credit"),
    (Account::WrittenOffCredit, "SELECT -sum(written_off_minor) FROM credit"),
    (Account::RefundsOwed, "SELECT -sum(amount_minor) FROM payables WHERE file_id IS NULL AND kind != 'payout'"),
    (
        Account::OwedToHosts,
        "SELECT -sum(amount_minor) FROM (SELECT amount_minor FROM payables WHERE file_id IS NULL AND kind = 'payout'
         UNION ALL SELECT payable_minor + withheld_minor FROM open_payouts)",
    ),
    (Account::WithheldPayouts, "SELECT -sum(amount_minor) FROM withheld_payouts"),
    (
        Account::OwedBySellers,
        "SELECT sum(amount_minor) FROM (SELECT is_sold * (value_minor - commission_minor) AS amount_minor FROM voucher_states
         UNION ALL SELECT -amount_minor FROM voucher_settlements)",
    ),
    (Account::VouchersInDoubt, "SELECT sum(value_minor) FROM voucher_states WHERE state = 'in_doubt'"),
    (Account::SoldVouchers, "SELECT -sum(value_minor) FROM voucher_states WHERE state IN ('sold', 'sold_and_blocked')"),
    (Account::VoucherCommissions, "SELECT sum(is_sold * commission_minor) FROM voucher_states"),
];

/// Running totals over one driver or all.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Totals {
    pub granted_wh: i64,
    pub spent_wh: i64,
    pub escrow_wh: i64,
    pub in_transit_wh: i64,
    pub written_off_wh: i64,
    pub unbalanced_driver_count: u32,
}

impl Totals {
    pub fn list_terms(&self) -> [(&'static str, i64); 5] {
        [
            ("Granted", self.granted_wh),
            ("Spent", self.spent_wh),
            ("In escrow", self.escrow_wh),
            ("In transit", self.in_transit_wh),
            ("Written off", self.written_off_wh),
        ]
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Reconciliation {
    pub period: u32,
    /// `None` for the open period.
    pub close_time: Option<i64>,
    pub opening: Totals,
    pub closing: Totals,
    /// The sum of the period's per-charger totals, which must equal the change in spending.
    pub sold_wh: i64,
    pub currency: Option<Currency>,
    /// Payments imported in the period, less those voided in it.
    pub received_minor: i64,
    /// Credit recorded at the cooperative's cost.
    pub made_good_wh: i64,
    pub accounts: Vec<AccountBalance>,
    /// The checks that fail.
    pub discrepancies: Vec<Discrepancy>,
    /// Why the checks may not have seen everything.
    pub caveats: Vec<Caveat>,
    /// Whether there is neither a discrepancy nor a caveat.
    pub is_balanced: bool,
}

#[derive(Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Discrepancy {
    #[error("for {driver_count} drivers, the energy granted differs from the energy spent and held")]
    DriverEnergy { driver_count: u32 },
    #[error("chargers have sold_wh={sold_wh}, but drivers have spent_wh={spent_wh}")]
    Sales { sold_wh: i64, spent_wh: i64 },
    #[error(
        "for {driver_count} drivers, the credit that is valued in money differs from the energy that they have left"
    )]
    DriverMoney { driver_count: u32 },
    #[error(
        "for {driver_count} drivers, the books differ from the balance that their wallets get from the ledger; \
         driver={driver} has booked_wh={booked_wh}, but ledger_wh={ledger_wh}"
    )]
    DriverBalance { driver_count: u32, driver: DriverId, booked_wh: i64, ledger_wh: i64 },
    #[error("account {} has journal_minor={journal_minor}, but subledger_minor={subledger_minor}", account.get_name())]
    Account { account: Account, journal_minor: i64, subledger_minor: i64 },
    #[error(
        "for {charger_count} chargers, the energy that is paid out differs from the ledger; \
         charger={charger:?} has booked_wh={booked_wh}, but ledger_wh={ledger_wh}"
    )]
    ChargerSales { charger_count: u32, charger: String, booked_wh: i64, ledger_wh: i64 },
    #[error("table {table} differs from {basis} in row_count={row_count}, first at {first_key}; restore the treasury")]
    DamagedRows { table: String, basis: String, row_count: u32, first_key: String },
    #[error(transparent)]
    BankBalance(BalanceDifference),
}

#[derive(Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Caveat {
    #[error("the office's latest updates from its validators are {age_days} days old; let a phone bring newer ones")]
    StaleLedger { age_days: i64 },
    #[error("the office has booked only part of a backlog of sessions, so nothing was checked; try again in a minute")]
    PartialRefresh,
    #[error("{problem}")]
    IncompleteLedger { problem: String },
    #[error("{problem}")]
    IncompleteRecords { problem: String },
    #[error("{grant_count} grants have no payment; import the bank files again, and see `office unmatched-grants`")]
    UnmatchedGrants { grant_count: u32 },
    #[error("{sale_count} sales of retired chargers are not booked; accept or reject them, see `office late-sales`")]
    LateSales { sale_count: u32 },
    #[error(
        "{voucher_count} blocked vouchers have been redeemed; record them as sold or write them off, see `office vouchers list`"
    )]
    VouchersInDoubt { voucher_count: u32 },
    #[error("the handover at charger={charger:?} needs its first entry, because its position in the log is in doubt")]
    DoubtfulHandover { charger: String },
}

#[derive(Clone, Copy)]
pub struct Reconciler<'a> {
    treasury: &'a Treasury,
}

impl<'a> Reconciler<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Like [`Self::summarize_books`]. If that finds nothing, it reads every row of the period.
    pub fn reconcile(self, period: Option<u32>, time: i64) -> Result<Reconciliation> {
        self.treasury.read_atomically(|| {
            let mut books = self.summarize_books(period, time)?;
            if books.discrepancies.is_empty() && !books.caveats.contains(&Caveat::PartialRefresh) {
                books.discrepancies = Auditor::new(self.treasury).check_rows(books.period)?;
                books.is_balanced &= books.discrepancies.is_empty();
            }
            Ok(books)
        })
    }

    /// Checks only totals, and so is fast enough for a page. The result for a closed period never changes. It was
    /// checked when it was closed.
    pub fn summarize_books(self, period: Option<u32>, time: i64) -> Result<Reconciliation> {
        self.treasury.read_atomically(|| {
            let period = Periods::new(self.treasury).resolve_period(period)?;
            let find_totals =
                |period| self.treasury.find_row::<Totals>("SELECT * FROM periods WHERE period = ?", [period]);
            let (received_minor, made_good_wh) = self.treasury.query_row(
                "SELECT coalesce(sum(sign * amount_minor), 0), coalesce(sum(sign * amount_wh * (kind = 'make_good')), 0)
                 FROM (SELECT *, (period = ?1) - (void_period IS ?1) AS sign FROM payments
                       WHERE period = ?1 OR void_period = ?1)",
                [period],
            )?;
            let mut books = Reconciliation {
                period,
                close_time: Periods::new(self.treasury).find_close_time(period)?,
                opening: find_totals(period - 1)?.unwrap_or_default(),
                closing: find_totals(period)?
                    .map_or_else(|| self.treasury.query_row("SELECT * FROM totals", []), Ok)?,
                sold_wh: self
                    .treasury
                    .query_row("SELECT coalesce(sum(spent_wh), 0) FROM charger_totals WHERE period = ?", [period])?,
                currency: Prices::new(self.treasury).find_currency()?,
                received_minor,
                made_good_wh,
                accounts: Journal::new(self.treasury).list_account_balances(period)?,
                discrepancies: Vec::new(),
                caveats: Vec::new(),
                is_balanced: true,
            };
            if books.close_time.is_none() {
                books.caveats = self.list_caveats(time)?;
                if !books.caveats.contains(&Caveat::PartialRefresh) {
                    books.discrepancies = self.list_discrepancies(&books)?;
                }
                books.is_balanced = books.discrepancies.is_empty() && books.caveats.is_empty();
            }
            Ok(books)
        })
    }

    fn list_discrepancies(self, books: &Reconciliation) -> Result<Vec<Discrepancy>> {
        let mut discrepancies = Vec::new();
        if let driver_count @ 1.. = books.closing.unbalanced_driver_count {
            discrepancies.push(Discrepancy::DriverEnergy { driver_count });
        }
        let (sold_wh, spent_wh) = (books.sold_wh, books.closing.spent_wh - books.opening.spent_wh);
        discrepancies.extend((sold_wh != spent_wh).then_some(Discrepancy::Sales { sold_wh, spent_wh }));
        discrepancies.extend(Auditor::new(self.treasury).check_payouts()?);
        if books.currency.is_none() {
            return Ok(discrepancies);
        }
        let sql = "SELECT count(*) FROM balances LEFT JOIN debts USING (driver) LEFT JOIN credit USING (driver)
                   LEFT JOIN missing_credit USING (driver)
                   WHERE granted_wh - coalesce(missing_wh - made_good_wh, 0) - spent_wh - coalesce(owed_wh, 0) + forgiven_wh
                         != coalesce(undelivered_wh, 0)";
        if let driver_count @ 1.. = self.treasury.query_row(sql, [])? {
            discrepancies.push(Discrepancy::DriverMoney { driver_count });
        }
        discrepancies.extend(self.compare_balances()?);
        let get_balance = |account: Account| &books.accounts[account as usize];
        let revenue = get_balance(Account::Revenue);
        let revenue_sql = "SELECT sum(vat_minor - cost_minor) FROM driver_totals WHERE period IN open_period";
        let checks = SUBLEDGERS.iter().map(|&(account, sql)| (account, get_balance(account).closing_minor, sql));
        for (account, journal_minor, sql) in
            checks.chain([(Account::Revenue, revenue.closing_minor - revenue.opening_minor, revenue_sql)])
        {
            let subledger_minor = self.treasury.query_row::<(Option<i64>,)>(sql, [])?.0.unwrap_or(0);
            if journal_minor != subledger_minor {
                discrepancies.push(Discrepancy::Account { account, journal_minor, subledger_minor });
            }
        }
        discrepancies
            .extend(BankBalances::new(self.treasury).list_differences()?.into_iter().map(Discrepancy::BankBalance));
        Ok(discrepancies)
    }

    /// Compares the credit that payments and sessions have left in each open account with the balance of the ledger's
    /// accounts, which is what the wallet computes.
    fn compare_balances(self) -> Result<Option<Discrepancy>> {
        let sql = "SELECT driver, coalesce(credit_wh - overdraft_wh, 0) + coalesce(missing_wh - made_good_wh, 0),
                          escrow_wh, in_transit_wh, debt_wh, forgiven_wh
                   FROM balances LEFT JOIN credit USING (driver) LEFT JOIN missing_credit USING (driver) WHERE NOT is_closed";
        let mut differences = Vec::new();
        self.treasury.visit_rows(sql, [], |(driver, booked_wh, escrow_wh, in_transit_wh, debt_wh, forgiven_wh)| {
            let balance = Balance { escrow_wh, in_transit_wh, debt_wh, forgiven_wh, ..Balance::default() };
            let ledger_wh = balance.get_terms().compute_balance_wh();
            differences.extend((booked_wh != ledger_wh).then_some((driver, booked_wh, ledger_wh)));
            Ok(())
        })?;
        Ok(differences.first().map(|&(driver, booked_wh, ledger_wh)| Discrepancy::DriverBalance {
            driver_count: differences.len() as u32,
            driver,
            booked_wh,
            ledger_wh,
        }))
    }

    /// Returns why the office's view may be stale or incomplete.
    pub(crate) fn list_caveats(self, time: i64) -> Result<Vec<Caveat>> {
        let (ledger_time, problem, record_problem): (Option<i64>, Option<String>, Option<String>) =
            self.treasury.query_row("SELECT ledger_time, problem, record_problem FROM status", [])?;
        let age_days = ledger_time.map_or(0, |ledger_time| (time - ledger_time) / DAY_S);
        let grant_count = MissingCredit::new(self.treasury).count_unmatched_grants()?;
        let sale_count = self.treasury.query_row("SELECT count(*) FROM open_late_sales", [])?;
        let voucher_count = crate::VoucherReports::new(self.treasury).count_vouchers_in_doubt()?;
        let caveats = [
            (age_days > MAX_LEDGER_AGE_DAYS).then_some(Caveat::StaleLedger { age_days }),
            BalanceIndex::new(self.treasury).is_refresh_partial()?.then_some(Caveat::PartialRefresh),
            problem.map(|problem| Caveat::IncompleteLedger { problem }),
            record_problem.map(|problem| Caveat::IncompleteRecords { problem }),
            (grant_count > 0).then_some(Caveat::UnmatchedGrants { grant_count }),
            (sale_count > 0).then_some(Caveat::LateSales { sale_count }),
            (voucher_count > 0).then_some(Caveat::VouchersInDoubt { voucher_count }),
            crate::Tenures::new(self.treasury)
                .list_doubtful_handovers()?
                .pop()
                .map(|(charger, _)| Caveat::DoubtfulHandover { charger }),
        ];
        Ok(caveats.into_iter().flatten().collect())
    }
}
