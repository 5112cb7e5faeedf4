//! Finds sales whose dates are impossible. A date selects the payout and VAT rates, and only the charger vouches for it.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use cowbridge_ledger::PostingKind;
use cowbridge_office::Office;
use cowbridge_protocol::ChargerId;

use crate::{DAY_S, NetworkReports, Result, Treasury};

/// Covers drift, and a clock that is set to the wrong time zone.
const CLOCK_TOLERANCE_S: i64 = DAY_S;

/// Checks the postings of one refresh, in the order of each log.
pub(crate) struct DateChecker<'a> {
    treasury: &'a Treasury,
    office: &'a Office,
    /// Between the office's clock and that of its validators, so that neither alone puts a date in the future.
    present: RangeInclusive<i64>,
    citation_times: HashMap<ChargerId, i64>,
}

impl<'a> DateChecker<'a> {
    pub fn new(treasury: &'a Treasury, office: &'a Office, time: i64) -> Result<Self> {
        let citation_times = treasury.query_rows("SELECT * FROM citation_times", [])?.into_iter().collect();
        Ok(Self { treasury, office, present: NetworkReports::new(treasury).bound_time(time)?, citation_times })
    }

    /// Withholds the charger's payout for the open period.
    pub fn mark_sale(&self, charger: ChargerId, sequence: u32) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO misdated_sales SELECT ?, period, ? FROM open_period";
        self.treasury.execute(sql, (charger, sequence)).map(drop)
    }

    /// `entry_time` is by the charger's clock.
    pub fn check_posting(
        &mut self,
        charger: ChargerId,
        sequence: u32,
        entry_time: i64,
        kind: &PostingKind,
    ) -> Result<()> {
        let citation_time = self.citation_times.get(&charger).copied().unwrap_or(0);
        match *kind {
            PostingKind::Deposit { record, .. } => {
                let time = self.office.get_registry()?.find_grant(record).and_then(|(_, grant)| grant.time);
                // A grant from the future was signed under a wrong clock of the office.
                let new_times = citation_time + 1..=self.present.start() + CLOCK_TOLERANCE_S;
                if let Some(time) = time.filter(|time| new_times.contains(time)) {
                    self.citation_times.insert(charger, time);
                    self.treasury.execute("REPLACE INTO citation_times VALUES (?, ?)", (charger, time))?;
                }
            }
            PostingKind::Payment { .. }
                if !(citation_time - CLOCK_TOLERANCE_S..=self.present.end() + CLOCK_TOLERANCE_S)
                    .contains(&entry_time) =>
            {
                self.mark_sale(charger, sequence)?;
            }
            _ => {}
        }
        Ok(())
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

    /// Counts, by the name of their charger, the misdated sales whose payout waits for the treasurer. A release decides
    /// all earlier periods.
    pub fn count_undecided_sales(self) -> Result<Vec<(String, u32)>> {
        let sql = "SELECT name, count(*) FROM misdated_sales AS sale JOIN chargers USING (charger)
                   WHERE period >= (SELECT coalesce(max(period), 0) FROM payout_releases WHERE charger = sale.charger)
                   AND (period IN open_period OR (SELECT sum(amount_minor) FROM withheld_payouts WHERE charger = sale.charger))
                   GROUP BY name";
        self.treasury.query_rows(sql, [])
    }
}
