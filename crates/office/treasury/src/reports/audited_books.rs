//! Reads the closed periods in the form that the payout audit takes, for one host or for all.

use std::collections::BTreeMap;

use cowbridge_payout_audit::{
    BookedClose, BookedSession, BookedShare, Books, ClosedPeriod, LogBooks, MerkleTree, Share,
};
use cowbridge_protocol::ChargerId;
use serde::Deserialize;

use crate::accounting::hosts::Hosts;
use crate::accounting::period_closes::PayoutRow;
use crate::accounting::sales::Session;
use crate::{ClosedHostRates, Currency, PeriodCloses, Prices, Result, SaleTermIndex, Tenures, Treasury};

#[derive(Default)]
struct ShareRow {
    booked: BookedShare,
    /// The signed share and its leaf index.
    leaf: Option<(Share, usize)>,
    /// Whether its payee was the charger's host at the close.
    is_last_host: bool,
}

/// By period, and by the payee at the close.
type ShareRows = BTreeMap<(u32, Option<String>), ShareRow>;

#[derive(Deserialize)]
struct SessionRow {
    #[serde(flatten)]
    session: Session,
    period: u32,
    close_period: Option<u32>,
}

/// Use it within one read transaction. It keeps the payouts in memory, and reads the sessions log by log.
pub struct AuditedBooks<'a> {
    treasury: &'a Treasury,
    pub books: Books,
    shares: BTreeMap<ChargerId, ShareRows>,
    trees: BTreeMap<u32, MerkleTree>,
}

impl<'a> AuditedBooks<'a> {
    /// With a `payee`, it returns nothing about any other host.
    pub fn load(treasury: &'a Treasury, payee: Option<String>) -> Result<Self> {
        let Currency { code: currency_code, decimal_places } = Prices::new(treasury).get_currency()?;
        let base_rates = PeriodCloses::new(treasury).list_base_rates()?;
        let books = Books { payee, currency_code, decimal_places, base_rates, periods: Vec::new() };
        let mut this = Self { treasury, books, shares: BTreeMap::new(), trees: BTreeMap::new() };
        // The journal starts in the period that was open at the migration from schema version 1.
        let sql = "SELECT period, close_time, coalesce(first_period > 1 AND period <= first_period, 0)
                   FROM periods, (SELECT min(period) AS first_period FROM journal) ORDER BY period";
        for (period, close_time, has_release_1_totals) in treasury.query_rows(sql, [])? {
            let close = PeriodCloses::new(treasury).find_close(period)?;
            this.books.periods.push(ClosedPeriod { period, close_time, close, has_release_1_totals });
            this.load_period(period)?;
        }
        this.load_payables()?;
        Ok(this)
    }

    fn get_row(&mut self, charger: ChargerId, period: u32, payee: Option<String>) -> &mut ShareRow {
        let booked = BookedShare { period, recipient: payee.clone(), ..BookedShare::default() };
        let rows = self.shares.entry(charger).or_default();
        rows.entry((period, payee)).or_insert(ShareRow { booked, ..ShareRow::default() })
    }

    fn load_period(&mut self, period: u32) -> Result<()> {
        let (treasury, closes) = (self.treasury, PeriodCloses::new(self.treasury));
        let shares = closes.list_shares(period)?;
        self.trees.insert(period, MerkleTree::new(shares.iter().map(Share::compute_hash).collect()));
        for (leaf_index, share) in shares.into_iter().enumerate() {
            let row = self.get_row(share.charger, period, share.payee.clone());
            row.leaf = Some((share, leaf_index));
        }
        for PayoutRow { charger, payee, figures } in closes.list_payout_rows(period)? {
            self.get_row(charger, period, payee).booked.figures = figures;
        }
        let sql = "SELECT charger, payee, (SELECT coalesce(sum(energy_wh), 0) FROM unmatched_sales AS carried
                                           WHERE carried.period = ?1 AND carried.charger = payouts.charger),
                          (SELECT coalesce(sum(energy_wh * payout_minor_per_kwh), 0) FROM unmatched_sales AS carried
                           JOIN tariffs ON id = tariff WHERE carried.period = ?1 AND carried.charger = payouts.charger)
                   FROM payouts WHERE period = ?1";
        for (charger, payee, carried_wh, carried_thousandths) in treasury.query_rows(sql, [period])? {
            let row = self.get_row(charger, period, payee);
            (row.booked.carried_wh, row.booked.carried_thousandths) = (carried_wh, carried_thousandths);
            row.is_last_host = true;
        }
        let sql = "SELECT * FROM host_statement_payouts WHERE number IN (SELECT number FROM host_statements WHERE period = ?)";
        for PayoutRow { charger, payee, figures } in treasury.query_rows(sql, [period])? {
            self.get_row(charger, period, payee).booked.statement_figures = Some(figures);
        }
        let sql = "SELECT charger, lines.payee, host_statements.payee FROM host_statements
                   JOIN host_statement_payouts AS lines USING (number) WHERE host_statements.period = ?";
        for (charger, payee, recipient) in treasury.query_rows(sql, [period])? {
            self.get_row(charger, period, payee).booked.recipient = recipient;
        }
        let sql = "SELECT min(charger), lines.payee, gross_minor - sum(payable_minor) FROM host_statements
                   JOIN host_statement_payouts AS lines USING (number) WHERE host_statements.period = ? GROUP BY number";
        for (charger, payee, excess_minor) in treasury.query_rows(sql, [period])? {
            self.get_row(charger, period, payee).booked.statement_excess_minor = excess_minor;
        }
        Ok(())
    }

    /// A share's first payable is that of the close. Later ones move withheld amounts, or repeat a transfer.
    fn load_payables(&mut self) -> Result<()> {
        let sql =
            "SELECT period, charger, payee, amount_minor, id IN (SELECT payable FROM late_withholdings) FROM payables
                   WHERE kind = 'payout' AND period IN (SELECT period FROM periods) AND charger NOT NULL ORDER BY id";
        let treasury = self.treasury;
        treasury.visit_rows(sql, [], |(period, charger, payee, amount_minor, is_withheld): (_, _, _, i64, bool)| {
            // The import of a host after the close has also set the payee of the payables.
            let hostless_row = self.shares.get(&charger).and_then(|rows| rows.get(&(period, None)));
            let is_hostless = hostless_row.is_some_and(|row| row.booked.recipient == payee);
            let booked = &mut self.get_row(charger, period, if is_hostless { None } else { payee }).booked;
            if booked.figures.payable_minor != 0 || booked.figures.withheld_minor == 0 {
                booked.payable_minor.get_or_insert(amount_minor);
            }
            booked.later_withheld_minor =
                booked.later_withheld_minor.saturating_add(amount_minor * i64::from(is_withheld));
            Ok(())
        })
    }

    fn is_included(&self, row: &ShareRow) -> bool {
        self.books.payee.is_none() || self.books.payee == row.booked.recipient
    }

    /// Returns whether any log can have [`LogBooks::stated_rates`].
    pub fn has_stated_rates(&self) -> Result<bool> {
        ClosedHostRates::new(self.treasury).has_stated_rates()
    }

    /// Returns the logs with a payout, in ascending order.
    pub fn list_chargers(&self) -> Vec<ChargerId> {
        let logs = self.shares.iter().filter(|(_, rows)| rows.values().any(|row| self.is_included(row)));
        logs.map(|(&charger, _)| charger).collect()
    }

    pub fn read_log(&self, charger: ChargerId) -> Result<LogBooks> {
        let mut log = LogBooks::new(charger);
        let mut stated_rates = ClosedHostRates::new(self.treasury).list_stated_rates(charger)?;
        // Each row with its index in `log.shares`.
        let mut rows_by_period = BTreeMap::<u32, Vec<(&ShareRow, Option<usize>)>>::new();
        let rows = Vec::from_iter(self.shares.get(&charger).into_iter().flat_map(BTreeMap::values));
        for period_rows in rows.chunk_by(|left, right| left.booked.period == right.booked.period) {
            for &row in period_rows {
                let (period, index) = (row.booked.period, self.is_included(row).then_some(log.shares.len()));
                rows_by_period.entry(period).or_default().push((row, index));
                log.shares.extend(index.map(|_| BookedShare {
                    signed:
                        row.leaf.clone().map(|(share, leaf_index)| (share, self.trees[&period].build_path(leaf_index))),
                    host_count: period_rows.len() as u32,
                    ..row.booked.clone()
                }));
            }
        }
        let has_handovers = !Tenures::new(self.treasury).list_tenures(charger)?.is_empty();
        let last_period = self.books.periods.last().map_or(0, |closed| closed.period);
        let sql = "SELECT * FROM sessions NOT INDEXED WHERE charger = ? AND period <= ? ORDER BY sequence";
        self.treasury.visit_rows(sql, (charger, last_period), |SessionRow { session, period, close_period }| {
            let payee = if has_handovers { Hosts::new(self.treasury).find_paid_host(&session)? } else { None };
            let find_share_index = |period| {
                let rows = rows_by_period.get(&period)?;
                let row = rows.iter().find(|(row, _)| payee.is_some() && row.booked.recipient == payee);
                row.or_else(|| rows.iter().find(|(row, _)| row.is_last_host))?.1
            };
            let close = session.returned_wh.zip(close_period.filter(|&period| period <= last_period));
            let close =
                close.map(|(returned_wh, period)| BookedClose { returned_wh, share_index: find_share_index(period) });
            let share_index = find_share_index(period);
            if self.books.payee.is_none() || share_index.or(close.and_then(|close| close.share_index)).is_some() {
                let Session { sequence, start_time, paid_wh, tariff: base_rate_id, .. } = session;
                let terms = SaleTermIndex::new(self.treasury).load_terms(&session)?;
                log.stated_rates.extend(stated_rates.remove_entry(&sequence));
                log.sessions.push(BookedSession {
                    sequence,
                    start_time,
                    paid_wh,
                    base_rate_id,
                    terms,
                    share_index,
                    close,
                });
            }
            Ok(())
        })?;
        Ok(log)
    }
}
