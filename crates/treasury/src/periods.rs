//! Reconciliation and payouts. A closed period never changes: a late entry or a correction is booked in the open one.

use cowbridge_office::normalize_identifier;
use serde::{Deserialize, Serialize};

use crate::money::round_to_minor;
use crate::{Currency, Result, Standing, Treasury, TreasuryError};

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
    pub is_balanced: bool,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Payout {
    pub charger: String,
    pub payee: Option<String>,
    pub session_count: u32,
    pub sold_wh: i64,
    pub correction_minor: i64,
    /// Sales and corrections.
    pub payable_minor: i64,
    /// What would be payable if the charger were not convicted.
    pub withheld_minor: i64,
}

impl Treasury {
    /// Returns `period` if it exists, or for `None` the open period.
    pub fn resolve_period(&self, period: Option<u32>) -> Result<u32> {
        let open_period = self.query_row("SELECT period FROM open_period", [])?;
        match period.unwrap_or(open_period) {
            period if (1..=open_period).contains(&period) => Ok(period),
            period => Err(TreasuryError::UnknownPeriod { period, open_period }),
        }
    }

    pub fn reconcile(&self, period: Option<u32>) -> Result<Reconciliation> {
        self.read_atomically(|| {
            let period = self.resolve_period(period)?;
            let find_totals = |period| self.find_row::<Totals>("SELECT * FROM periods WHERE period = ?", [period]);
            let opening = find_totals(period - 1)?.unwrap_or_default();
            let closing = find_totals(period)?.map_or_else(|| self.query_row("SELECT * FROM totals", []), Ok)?;
            let sold_wh =
                self.query_row("SELECT coalesce(sum(spent_wh), 0) FROM charger_totals WHERE period = ?", [period])?;
            let (received_minor, made_good_wh) = self.query_row(
                "SELECT coalesce(sum(sign * amount_minor), 0), coalesce(sum(sign * amount_wh * (reason IS NOT NULL)), 0)
                 FROM (SELECT *, (period = ?1) - (void_period IS ?1) AS sign FROM payments
                       WHERE period = ?1 OR void_period = ?1)",
                [period],
            )?;
            Ok(Reconciliation {
                period,
                close_time: self.find_row("SELECT close_time FROM periods WHERE period = ?", [period])?,
                opening,
                closing,
                sold_wh,
                currency: self.find_currency()?,
                received_minor,
                made_good_wh,
                is_balanced: closing.unbalanced_driver_count == 0 && closing.spent_wh - opening.spent_wh == sold_wh,
            })
        })
    }

    /// Returns the totals of the chargers with sales or corrections in `period`. Money is rounded once per charger.
    pub fn list_payouts(&self, period: Option<u32>) -> Result<(Currency, Vec<Payout>)> {
        let currency = self.get_currency()?;
        let rows = self.query_rows::<(String, Option<String>, Standing, u32, i64, i64, i64)>(
            "SELECT name, payee, standing, sum(session_count), sum(spent_wh), sum(thousandths), sum(correction_minor)
             FROM (SELECT charger, session_count, spent_wh, spent_wh * payout_minor_per_kwh AS thousandths,
                          0 AS correction_minor
                   FROM charger_totals JOIN tariffs ON id = tariff WHERE period = ?1
                   UNION ALL SELECT charger, 0, 0, 0, amount_minor FROM payout_corrections WHERE period = ?1)
             JOIN chargers USING (charger) LEFT JOIN sites USING (name) GROUP BY charger ORDER BY name",
            [self.resolve_period(period)?],
        )?;
        let build_payout = |(charger, payee, standing, session_count, sold_wh, thousandths, correction_minor)| {
            let total_minor = round_to_minor(thousandths) + correction_minor;
            let withheld_minor = if standing == Standing::Convicted { total_minor } else { 0 };
            let payable_minor = total_minor - withheld_minor;
            Payout { charger, payee, session_count, sold_wh, correction_minor, payable_minor, withheld_minor }
        };
        Ok((currency, rows.into_iter().map(build_payout).collect()))
    }

    /// Adds `amount_minor`, which may be negative, to a charger's payout in the open period, once per `reference`.
    pub fn correct_payout(&self, name: &str, amount_minor: i32, (reference, reason): (&str, &str)) -> Result<()> {
        let charger: Option<u32> = self.find_row("SELECT charger FROM chargers WHERE name = ?", [name])?;
        let charger = charger.ok_or_else(|| TreasuryError::UnknownCharger(name.into()))?;
        let change_count = self.execute(
            "INSERT INTO payout_corrections SELECT ?1, period, ?2, ?3, ?4 FROM open_period WHERE true
             ON CONFLICT DO UPDATE SET reason = reason WHERE (charger, amount_minor) = (?2, ?3)",
            (normalize_identifier(reference), charger, amount_minor, reason),
        )?;
        if change_count == 0 { Err(TreasuryError::ReferenceReused(reference.into())) } else { Ok(()) }
    }
}
