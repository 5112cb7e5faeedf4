//! Reads sessions and advances from the entries that have become final.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use cowbridge_ledger::{LogState, Posting, PostingKind};
use cowbridge_node::{AppliedEntry, Replica};
use cowbridge_office::{Office, OfficeError};
use cowbridge_protocol::{ChargerId, DriverId};
use serde::Deserialize;

use crate::accounting::money::Tariffs;
use crate::accounting::sales::Session;
use crate::index::sale_dates::SaleChecker;
use crate::{DAY_S, LateSaleIndex, MisdatedSales, NetworkReports, Payouts, Prices, Result, Sales, Treasury};

/// Bounds the rows that a wrong clock can add to the histogram.
const MAX_LAG_HOURS: i64 = 30 * 24;

#[derive(Clone, Copy)]
struct EntryLocation {
    charger: ChargerId,
    sequence: u32,
    /// The start of the entry's sale, or else the charger's time.
    time: i64,
}

#[derive(Deserialize)]
struct UnbookedSale {
    charger: ChargerId,
    sequence: u32,
    driver: DriverId,
    start_time: i64,
    paid_wh: u32,
    returned_wh: Option<u32>,
    duration_minutes: Option<u32>,
    is_payment_booked: bool,
}

#[derive(Default)]
struct ChargerTotal {
    session_count: u32,
    spent_wh: i64,
    delivered_wh: i64,
}

/// The postings of one refresh.
#[derive(Default)]
pub struct Postings {
    /// Sorted by charger and sequence.
    sessions: Vec<Session>,
    late_closes: Vec<Session>,
    /// Per charger and tariff.
    totals: BTreeMap<(ChargerId, u32), ChargerTotal>,
    debts_wh: BTreeMap<DriverId, i64>,
    lag_counts: BTreeMap<i64, u32>,
    is_truncated: bool,
}

/// Limits the entries that [`SessionIndex::advance_cursors`] reads.
#[derive(Clone, Copy)]
pub struct LedgerSlice<'a> {
    /// Indexed by charger. A log beyond it has the end 0.
    pub log_ends: &'a [u32],
    pub max_entry_count: u32,
}

impl Postings {
    /// Returns whether the `max_entry_count` of a [`LedgerSlice`] has left out entries.
    pub fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    fn add_posting(
        &mut self,
        treasury: &Treasury,
        tariffs: &Tariffs,
        entry: EntryLocation,
        posting: &Posting,
        time: i64,
    ) -> Result<()> {
        let (EntryLocation { charger, sequence, time: start_time }, driver) = (entry, posting.driver);
        let tariff = tariffs.find_session_id(start_time, time);
        let (tariff, session_count, delivered_wh) = match posting.kind {
            PostingKind::Payment { amount_wh: paid_wh } => {
                let (returned_wh, duration_minutes) = (None, None);
                self.sessions.push(Session {
                    charger,
                    sequence,
                    driver,
                    start_time,
                    paid_wh,
                    tariff,
                    returned_wh,
                    duration_minutes,
                });
                *self.lag_counts.entry(((time - start_time) / 3_600).clamp(0, MAX_LAG_HOURS)).or_default() += 1;
                (tariff, 1, paid_wh.into())
            }
            PostingKind::Close { payment_sequence, returned_wh, duration_minutes, .. } => {
                let key = (charger, payment_sequence);
                let session =
                    match self.sessions.binary_search_by_key(&key, |session| (session.charger, session.sequence)) {
                        Ok(index) => &mut self.sessions[index],
                        Err(_) => self.late_closes.push_mut(
                            treasury.query_row("SELECT * FROM sessions WHERE charger = ? AND sequence = ?", key)?,
                        ),
                    };
                (session.returned_wh, session.duration_minutes) = (Some(returned_wh), Some(duration_minutes));
                (session.tariff, 0, -i64::from(returned_wh))
            }
            PostingKind::Advance { .. } | PostingKind::Repayment { .. } => {
                *self.debts_wh.entry(driver).or_default() -= posting.kind.get_debit_wh();
                (tariff, 0, 0)
            }
            _ => return Ok(()),
        };
        let total = self.totals.entry((charger, tariff)).or_default();
        total.session_count += session_count;
        total.spent_wh += posting.kind.get_debit_wh();
        total.delivered_wh += delivered_wh;
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub struct SessionIndex<'a> {
    treasury: &'a Treasury,
}

impl<'a> SessionIndex<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns how many entries of each log are in the index.
    pub fn load_cursors(self) -> Result<HashMap<ChargerId, u32>> {
        Ok(self.treasury.query_rows("SELECT * FROM cursors", [])?.into_iter().collect())
    }

    /// Returns whether `replica` lacks final entries that are in the index, as after a restore.
    pub fn is_ahead_of(self, replica: &Replica) -> Result<bool> {
        let is_ahead =
            |(log, cursor): (ChargerId, u32)| !replica.has_log(log) || replica.get_final_length(log) < cursor;
        Ok(self.load_cursors()?.into_iter().any(is_ahead))
    }

    /// Counts the final entries of `replica` that are not in the index.
    pub fn count_unbooked_entries(self, replica: &Replica) -> Result<u64> {
        let cursors = self.load_cursors()?;
        let count_entries = |log| replica.get_final_length(log).saturating_sub(*cursors.get(&log).unwrap_or(&0));
        Ok(ChargerId::range(0..replica.count_logs()).map(count_entries).map(u64::from).sum())
    }

    /// Applies the new final entries to `states`, which is indexed by charger. It calls `begin_log` with the index of
    /// each log that has any, and the number of logs. Pass the result to [`Self::store_postings`] in the same transaction.
    pub fn advance_cursors(
        self,
        office: &Office,
        states: &mut Vec<Arc<LogState>>,
        slice: Option<LedgerSlice>,
        begin_log: impl Fn(usize, usize),
        time: i64,
    ) -> Result<Postings> {
        let (cursors, tariffs, mut postings) =
            (self.load_cursors()?, Prices::new(self.treasury).load_tariffs()?, Postings::default());
        let (replica, misdated_sales) = (office.get_node().get_replica(), MisdatedSales::new(self.treasury));
        let (citation_times, present) =
            (misdated_sales.load_citation_times()?, NetworkReports::new(self.treasury).bound_time(time)?);
        let start_time = replica.get_directory().get_roster().start_time;
        let accepted_sales = LateSaleIndex::new(self.treasury).list_accepted_sales()?.into_iter();
        let accepted_sales: HashMap<_, _> = accepted_sales.map(|sale| ((sale.charger, sale.sequence), sale)).collect();
        states.extend(ChargerId::range(states.len() as u32..replica.count_logs()).map(|log| LogState::new(log).into()));
        let mut remaining_count = slice.map_or(u32::MAX, |slice| slice.max_entry_count);
        for (charger, state) in ChargerId::enumerate(states) {
            let (cursor, mut result) = (cursors.get(&charger).copied().unwrap_or(0), Ok(()));
            let log_end = slice.map_or(u32::MAX, |slice| *slice.log_ends.get(charger.to_index()).unwrap_or(&0));
            if replica.get_final_length(charger).min(log_end) == cursor {
                continue;
            }
            // After a start, `state` can be behind `cursor`. Its replay counts too.
            let start = state.get_length();
            let end = slice.map_or(log_end, |_| log_end.min(start.saturating_add(remaining_count)));
            begin_log(charger.to_index(), replica.count_logs() as usize);
            let citation_time = citation_times.get(&charger).copied().unwrap_or(0);
            let mut checker = SaleChecker::new(office, charger, present.clone(), citation_time);
            let mut book_entry = |entry: AppliedEntry| -> Result<()> {
                let entry_time = start_time + 60 * i64::from(entry.state.get_minute());
                let sale = checker.check_entry(&entry)?;
                let sale_time = sale.as_ref().map_or(entry_time, |sale| sale.start_time);
                let location = EntryLocation { charger, sequence: entry.sequence, time: sale_time };
                let is_late_sale = accepted_sales.contains_key(&(charger, entry.sequence));
                if let Some(sale) = sale.filter(|_| !is_late_sale) {
                    if !sale.is_plausible {
                        misdated_sales.mark_sale(charger, entry.sequence)?;
                    }
                    sale.store_terms(self.treasury, charger, entry.sequence)?;
                }
                let is_booked_as_late_sale = |posting: &Posting| match posting.kind {
                    PostingKind::Payment { .. } => is_late_sale,
                    PostingKind::Close { payment_sequence, .. } => {
                        accepted_sales.get(&(charger, payment_sequence)).is_some_and(|sale| sale.returned_wh.is_some())
                    }
                    _ => false,
                };
                let mut new_postings = entry.postings.iter().filter(|posting| !is_booked_as_late_sale(posting));
                new_postings.try_for_each(|it| postings.add_posting(self.treasury, &tariffs, location, it, time))
            };
            let is_replayed = replica.replay_final_prefix(Arc::make_mut(state), end, |entry| {
                if entry.sequence >= cursor && result.is_ok() {
                    result = book_entry(entry);
                }
            });
            result?;
            if checker.citation_time != citation_time {
                self.treasury.execute("REPLACE INTO citation_times VALUES (?, ?)", (charger, checker.citation_time))?;
            }
            postings.is_truncated = state.get_length() == end && end < log_end;
            if !is_replayed || state.get_length() < cursor && !postings.is_truncated {
                return Err(OfficeError::LedgerIncomplete { log_count: 1 }.into());
            }
            self.treasury.execute("REPLACE INTO cursors VALUES (?, ?)", (charger, state.get_length().max(cursor)))?;
            if postings.is_truncated {
                break;
            }
            remaining_count = remaining_count.saturating_sub(state.get_length() - start);
        }
        Ok(postings)
    }

    /// Books the accepted closes of payments that are in `sessions`. Call it before the balances are refreshed: surplus
    /// credit and write-offs depend on what the closes return.
    pub fn book_late_closes(self, time: i64) -> Result<()> {
        self.book_accepted_sales(
            "sessions.charger NOT NULL AND late.returned_wh NOT NULL AND sessions.returned_wh IS NULL",
            time,
        )
    }

    /// Books the accepted late sales that `sessions` lacks.
    pub fn book_late_sales(self, time: i64) -> Result<()> {
        self.book_accepted_sales("sessions.charger IS NULL", time)?;
        MisdatedSales::new(self.treasury).mark_late_sales(time)
    }

    /// Books the advances and repayments that make the debts of accepted entries equal `debts_wh`. An amount returns
    /// to 0 if its entries become final, because [`Self::advance_cursors`] then books their postings.
    pub fn book_late_debts(self, mut debts_wh: BTreeMap<(DriverId, ChargerId), i64>, time: i64) -> Result<()> {
        for (driver, charger, booked_wh) in self.treasury.query_rows::<(_, _, i64)>("SELECT * FROM late_debts", [])? {
            *debts_wh.entry((driver, charger)).or_default() -= booked_wh;
        }
        debts_wh.retain(|_, change_wh| *change_wh != 0);
        if debts_wh.is_empty() {
            return Ok(());
        }
        let (tariff, mut postings) = (Prices::new(self.treasury).load_tariffs()?.find_id_at(time), Postings::default());
        for ((driver, charger), change_wh) in debts_wh {
            let sql = "INSERT INTO late_debts VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET debt_wh = debt_wh + ?3";
            self.treasury.execute(sql, (driver, charger, change_wh))?;
            *postings.debts_wh.entry(driver).or_default() += change_wh;
            postings.totals.entry((charger, tariff)).or_default().spent_wh -= change_wh;
        }
        self.store_postings(postings, time)
    }

    fn book_accepted_sales(self, condition: &str, time: i64) -> Result<()> {
        let sql = format!(
            "SELECT late.charger, late.sequence, late.driver, coalesce(checks.start_time, late.start_time) AS start_time,
                    late.paid_wh, late.returned_wh, late.duration_minutes, sessions.charger NOT NULL AS is_payment_booked
             FROM accepted_sales AS late LEFT JOIN sessions USING (charger, sequence)
             LEFT JOIN late_sale_checks AS checks USING (charger, sequence) WHERE {condition}
             ORDER BY late.charger, late.sequence"
        );
        let sales = self.treasury.query_rows::<UnbookedSale>(&sql, [])?;
        if sales.is_empty() {
            return Ok(());
        }
        let (tariffs, mut postings) = (Prices::new(self.treasury).load_tariffs()?, Postings::default());
        for sale in sales {
            let UnbookedSale { charger, sequence, driver, start_time, paid_wh, .. } = sale;
            let payment = (!sale.is_payment_booked).then_some(PostingKind::Payment { amount_wh: paid_wh });
            let close = sale.returned_wh.zip(sale.duration_minutes).map(|(returned_wh, duration_minutes)| {
                PostingKind::Close { payment_sequence: sequence, paid_wh, returned_wh, duration_minutes }
            });
            for kind in payment.into_iter().chain(close) {
                let location = EntryLocation { charger, sequence, time: start_time };
                postings.add_posting(self.treasury, &tariffs, location, &Posting { driver, kind }, time)?;
            }
        }
        self.store_postings(postings, time)
    }

    /// Payouts accrue over all chargers at once, so truncated `postings` leave that to their last slice.
    pub fn store_postings(self, postings: Postings, time: i64) -> Result<()> {
        for ((charger, tariff), total) in postings.totals {
            self.treasury.execute(
                "INSERT INTO charger_totals VALUES ((SELECT period FROM open_period), ?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE
                 SET session_count = session_count + ?3, spent_wh = spent_wh + ?4, delivered_wh = delivered_wh + ?5",
                (charger, tariff, total.session_count, total.spent_wh, total.delivered_wh),
            )?;
        }
        for row in postings.debts_wh {
            self.treasury
                .execute("INSERT INTO debts VALUES (?1, ?2) ON CONFLICT DO UPDATE SET owed_wh = owed_wh + ?2", row)?;
        }
        for (lag_hours, session_count) in postings.lag_counts {
            self.treasury.execute(
                "INSERT INTO lags VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET session_count = session_count + ?3",
                (time.div_euclid(DAY_S), lag_hours, session_count),
            )?;
        }
        Sales::new(self.treasury).book_sales(&postings.sessions, &postings.late_closes, time)?;
        if postings.is_truncated {
            return Ok(());
        }
        Payouts::new(self.treasury).accrue_payouts(time)
    }
}
