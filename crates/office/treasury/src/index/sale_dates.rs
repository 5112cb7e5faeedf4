//! Dates sales, and finds those whose dates are impossible or contradict their rates. A date selects the payout and VAT
//! rates.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use cowbridge_ledger::{LogState, PostingKind};
use cowbridge_node::{AppliedEntry, RateReader};
use cowbridge_office::{Office, OfficeError, PendingEntries};
use cowbridge_protocol::{ChargerId, ChargerTariffs, RateId, SaleTerms};

use crate::accounting::disputed_sales::OtherDate;
use crate::{DAY_S, DisputedSales, NetworkReports, Payouts, Result, SaleTermIndex, Treasury};

/// Covers drift, and a clock that is set to the wrong time zone.
const CLOCK_TOLERANCE_S: i64 = DAY_S;

/// A payment whose date and rate are checked.
pub(crate) struct CheckedSale {
    /// The charger's date, or the driver's if the office can rule out the charger's.
    pub start_time: i64,
    /// `None` if the two dates are equal, or if the driver's is ignored.
    pub other_date: Option<OtherDate>,
    pub terms: SaleTerms,
    pub is_plausible: bool,
}

impl CheckedSale {
    /// Call it before the sale is booked. It replaces what the same entry has stored as a late sale.
    pub fn store_terms(&self, treasury: &Treasury, charger: ChargerId, sequence: u32) -> Result<()> {
        let index = SaleTermIndex::new(treasury);
        let Some(other_date) = &self.other_date else { return index.store_terms(charger, sequence, &self.terms) };
        DisputedSales::new(treasury).store_other_date(charger, sequence, other_date)?;
        index.replace_terms(charger, sequence, &self.terms)
    }
}

/// Checks the entries of one log, in their order. Every sale that is booked passes through [`Self::check_entry`].
pub(crate) struct SaleChecker<'a> {
    office: &'a Office,
    /// Between the office's clock and that of its validators, so that neither alone puts a date in the future.
    present: RangeInclusive<i64>,
    tariffs: ChargerTariffs<'a>,
    rates: RateReader<'a>,
    /// A lower bound on the next entry's date: the time of the newest grant that the entries so far cite, or the earlier
    /// of the booked and the signed date of a signed sale among them.
    pub citation_time: i64,
}

impl<'a> SaleChecker<'a> {
    pub fn new(office: &'a Office, charger: ChargerId, present: RangeInclusive<i64>, citation_time: i64) -> Self {
        let replica = office.get_node().get_replica();
        let (tariffs, rates) =
            (replica.get_directory().get_charger_tariffs(charger), RateReader::new(replica, charger));
        Self { office, present, tariffs, rates, citation_time }
    }

    fn is_plausible_date(&self, start_time: i64) -> bool {
        (self.citation_time - CLOCK_TOLERANCE_S..=self.present.end() + CLOCK_TOLERANCE_S).contains(&start_time)
    }

    /// A `time` in the future comes from a wrong clock.
    fn raise_citation_time(&mut self, time: i64) {
        if time <= self.present.start() + CLOCK_TOLERANCE_S {
            self.citation_time = self.citation_time.max(time);
        }
    }

    /// Returns the rate at `signed_time` of the connector that has `rate_id` at `entry_time`.
    fn find_signed_rate_id(&self, rate_id: Option<RateId>, entry_time: i64, signed_time: i64) -> Option<RateId> {
        let mut connectors = self.tariffs.list_connectors().into_iter();
        let connector = connectors.find(|&connector| self.tariffs.find_rate_id(connector, entry_time) == rate_id);
        self.tariffs.find_rate_id(connector.unwrap_or(0), signed_time)
    }

    /// Neither party sets the date alone. The charger's is booked unless the office's bounds or the rate rule it out, and
    /// it then earns no more than the driver's would.
    fn check_payment(
        &self,
        rate_id: Option<RateId>,
        [entry_time, signed_time]: [i64; 2],
        is_clock_unset: bool,
    ) -> CheckedSale {
        let is_rate_plausible = |time| self.tariffs.is_plausible_selection(rate_id, time, is_clock_unset);
        let (is_plausible, resolve_terms) =
            (self.is_plausible_date(entry_time) && is_rate_plausible(entry_time), self.tariffs.resolve_terms());
        let terms = resolve_terms(rate_id, entry_time);
        let sale = CheckedSale { start_time: entry_time, other_date: None, terms, is_plausible };
        // No charger can make a payment arrive before it was signed, so such a date is the phone's error.
        if signed_time == entry_time || signed_time > self.present.end() + CLOCK_TOLERANCE_S {
            return sale;
        }
        if is_plausible {
            let signed_rate_id = match is_rate_plausible(signed_time) {
                true => rate_id,
                false => self.find_signed_rate_id(rate_id, entry_time, signed_time),
            };
            let (is_plausible, terms) =
                (self.is_plausible_date(signed_time), resolve_terms(signed_rate_id, signed_time));
            CheckedSale {
                other_date: Some(OtherDate { time: signed_time, is_signed: true, is_plausible, terms }),
                ..sale
            }
        } else if self.is_plausible_date(signed_time) {
            CheckedSale {
                start_time: signed_time,
                other_date: Some(OtherDate { time: entry_time, is_signed: false, is_plausible, terms }),
                terms: resolve_terms(rate_id, signed_time),
                is_plausible: is_rate_plausible(signed_time),
            }
        } else {
            sale
        }
    }

    /// Returns `None` if `entry` has no payment.
    pub fn check_entry(&mut self, entry: &AppliedEntry) -> Result<Option<CheckedSale>> {
        let roster_time = self.office.get_node().get_replica().get_directory().get_roster().start_time;
        let [signed_time, entry_time] = [entry.state.get_sale_minute(), entry.state.get_minute()]
            .map(|minute| roster_time + 60 * i64::from(minute));
        let mut sale = None;
        for posting in entry.postings {
            match posting.kind {
                PostingKind::Deposit { record, .. } => {
                    let time = self.office.get_registry()?.find_grant(record).and_then(|(_, grant)| grant.time);
                    self.raise_citation_time(time.unwrap_or(0));
                }
                PostingKind::Payment { .. } => {
                    let rate_id = self.rates.read_rate_id(entry.sequence);
                    let rate_id = rate_id.map_err(|_| OfficeError::LedgerIncomplete { log_count: 1 })?;
                    let offset_minutes = entry.state.get_last_report().map_or(0, |it| it.report.clock_offset_minutes);
                    let is_clock_unset = entry_time + 60 * i64::from(offset_minutes) <= roster_time;
                    let sale = sale.insert(self.check_payment(rate_id, [entry_time, signed_time], is_clock_unset));
                    let is_signed = entry.state.get_block_rates().is_some_and(|it| it.get_minute_offset().is_some());
                    if is_signed {
                        self.raise_citation_time(sale.start_time.min(signed_time));
                    }
                }
                _ => {}
            }
        }
        Ok(sale)
    }
}

#[derive(Clone, Copy)]
pub struct MisdatedSales<'a> {
    treasury: &'a Treasury,
}

impl<'a> MisdatedSales<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Withholds the charger's payout for the open period.
    pub(crate) fn mark_sale(self, charger: ChargerId, sequence: u32) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO misdated_sales SELECT ?, period, ? FROM open_period";
        self.treasury.execute(sql, (charger, sequence)).map(drop)
    }

    /// Returns the [`SaleChecker::citation_time`] at the cursor of each log.
    pub(crate) fn load_citation_times(self) -> Result<HashMap<ChargerId, i64>> {
        Ok(self.treasury.query_rows("SELECT * FROM citation_times", [])?.into_iter().collect())
    }

    /// Checks each late sale once, while the office holds its entry. Call it before late sales are booked.
    pub fn check_late_sales(self, office: &Office, time: i64) -> Result<()> {
        let sql = "SELECT charger, sequence, late.start_time, close_time, sessions.charger NOT NULL
                   FROM late_sales AS late LEFT JOIN sessions USING (charger, sequence) LEFT JOIN periods USING (period)
                   WHERE (charger, sequence) NOT IN (SELECT charger, sequence FROM late_sale_checks)";
        let mut logs = BTreeMap::<ChargerId, BTreeMap<u32, (i64, Option<i64>, bool)>>::new();
        for (charger, sequence, start_time, close_time, is_booked) in self.treasury.query_rows(sql, [])? {
            logs.entry(charger).or_default().insert(sequence, (start_time, close_time, is_booked));
        }
        let (replica, present) =
            (office.get_node().get_replica(), NetworkReports::new(self.treasury).bound_time(time)?);
        for (charger, sales) in logs.into_iter().filter(|&(charger, _)| replica.has_log(charger)) {
            let (mut checker, mut results) = (SaleChecker::new(office, charger, present.clone(), 0), Vec::new());
            let mut check_entry = |entry: AppliedEntry| {
                let sale = checker.check_entry(&entry).transpose().filter(|_| sales.contains_key(&entry.sequence));
                results.extend(sale.map(|sale| sale.map(|sale| (entry.sequence, sale))));
            };
            let mut state = LogState::new(charger);
            if !replica.replay_final_entries(&mut state, &mut check_entry) {
                return Err(OfficeError::LedgerIncomplete { log_count: 1 }.into());
            }
            PendingEntries::new(office).replay_held_entries(&state, check_entry);
            let verdicts = results.into_iter().collect::<Result<HashMap<_, _>>>()?;
            for (&sequence, &(mut start_time, close_time, is_booked)) in &sales {
                if let Some(sale) = verdicts.get(&sequence).filter(|_| !is_booked) {
                    sale.store_terms(self.treasury, charger, sequence)?;
                    start_time = sale.start_time;
                }
                // A restore may have lost the entry of a sale that schema version 5 has stored.
                let is_plausible = verdicts.get(&sequence).map_or_else(
                    || checker.is_plausible_date(start_time),
                    |sale| sale.is_plausible && sale.start_time == start_time,
                ) && close_time
                    .is_none_or(|close_time| start_time <= close_time + CLOCK_TOLERANCE_S);
                let sql = "INSERT INTO late_sale_checks VALUES (?, ?, ?, ?)";
                self.treasury.execute(sql, (charger, sequence, !is_plausible, start_time))?;
            }
        }
        Ok(())
    }

    /// Withholds the payouts of the misdated late sales that are booked, unless a transfer has paid them.
    pub(crate) fn mark_late_sales(self, time: i64) -> Result<()> {
        if !self.treasury.query_row::<bool>("SELECT EXISTS (SELECT 1 FROM undecided_late_sales)", [])? {
            return Ok(());
        }
        self.treasury.execute_batch(
            "INSERT OR IGNORE INTO misdated_sales SELECT charger, period, sequence FROM undecided_late_sales
             LEFT JOIN payouts USING (period, charger) WHERE period IN open_period OR withheld_minor != 0;
             UPDATE late_sale_checks SET is_undecided = 0
             WHERE is_undecided AND (charger, sequence) IN (SELECT charger, sequence FROM misdated_sales)",
        )?;
        Payouts::new(self.treasury).withhold_unpaid_payouts(time)
    }

    /// Records the treasurer's decision on the charger's misdated sales in closed periods whose close has not withheld
    /// the payout. Returns whether it had any.
    pub(crate) fn decide_closed_sales(self, charger: ChargerId) -> Result<bool> {
        let sql = "UPDATE late_sale_checks SET is_undecided = 0 WHERE (charger, sequence) IN (
                       SELECT charger, sequence FROM undecided_late_sales WHERE charger = ? AND period NOT IN open_period)";
        Ok(self.treasury.execute(sql, [charger])? > 0)
    }

    /// Counts, by the name of their charger, the misdated sales whose payout waits for the treasurer. A release decides
    /// all earlier periods.
    pub fn count_undecided_sales(self) -> Result<Vec<(String, u32)>> {
        let sql = "SELECT name, count(*) FROM misdated_sales AS sale JOIN chargers USING (charger)
                   WHERE period >= (SELECT coalesce(max(period), 0) FROM payout_releases WHERE charger = sale.charger)
                   AND (period IN open_period OR (SELECT sum(amount_minor) FROM withheld_payouts WHERE charger = sale.charger))
                   GROUP BY name";
        self.treasury.query_rows(sql, [])
    }

    /// Returns the charger's name, the period and the entries of the undecided misdated sales whose period was closed
    /// without withholding the payout.
    pub fn list_closed_sales(self) -> Result<Vec<(String, u32, String)>> {
        let sql = "SELECT name, period, group_concat(sequence, ', ' ORDER BY sequence)
                   FROM undecided_late_sales JOIN chargers USING (charger) GROUP BY name, period";
        self.treasury.query_rows(sql, [])
    }
}
