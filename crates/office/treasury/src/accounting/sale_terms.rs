//! Books what tariffs and hosts' own rates change about the energy and the payout of sessions.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, Rate, SaleTerms, compute_host_earnings};

use crate::accounting::sales::Session;
use crate::{Result, Treasury};

/// What a sale adds to the energy and the payout that it would have at the base price.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct TariffAmounts {
    /// The energy less the debit.
    pub energy_offset_wh: i64,
    /// The energy that is paid out at a signed rate, and not at that of the base price.
    pub signed_wh: i64,
    /// Its payout, in thousandths of a minor unit.
    pub signed_thousandths: i64,
}

impl TariffAmounts {
    fn from_debit(debit_wh: u32, terms: &SaleTerms) -> Self {
        let earnings = compute_host_earnings(debit_wh, terms, 0);
        let is_signed = terms.host_payout_minor_per_kwh.or(terms.tariff_payout_minor_per_kwh).is_some();
        Self {
            energy_offset_wh: earnings.energy_wh - i64::from(debit_wh),
            signed_wh: if is_signed { earnings.energy_wh } else { 0 },
            signed_thousandths: earnings.payout_thousandths,
        }
    }

    /// With `is_late_close`, the payment is booked already, and this is what the close changes.
    fn from_session(session: &Session, terms: &SaleTerms, is_late_close: bool) -> Self {
        let mut amounts = Self::from_debit(session.paid_wh - session.returned_wh.unwrap_or(0), terms);
        amounts.add_amounts(Self::from_debit(session.paid_wh, terms), -i64::from(is_late_close));
        amounts
    }

    fn add_amounts(&mut self, other: Self, factor: i64) {
        self.energy_offset_wh += factor * other.energy_offset_wh;
        self.signed_wh += factor * other.signed_wh;
        self.signed_thousandths += factor * other.signed_thousandths;
    }
}

/// By charger and base price.
pub(crate) type TariffTotals = BTreeMap<(ChargerId, u32), TariffAmounts>;

pub(crate) fn build_rate(price_minor_per_kwh: Option<u32>, base_minor_per_kwh: Option<u32>) -> Option<Rate> {
    Some(Rate { price_minor_per_kwh: price_minor_per_kwh?, base_minor_per_kwh: base_minor_per_kwh? })
}

#[derive(Clone, Copy)]
pub struct SaleTermIndex<'a> {
    treasury: &'a Treasury,
}

impl<'a> SaleTermIndex<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    fn is_empty(self) -> Result<bool> {
        self.treasury.query_row("SELECT NOT EXISTS (SELECT 1 FROM sale_terms)", [])
    }

    /// Call it before the session is booked.
    pub(crate) fn store_terms(self, charger: ChargerId, sequence: u32, terms: &SaleTerms) -> Result<()> {
        if *terms == SaleTerms::default() { Ok(()) } else { self.replace_terms(charger, sequence, terms) }
    }

    pub(crate) fn replace_terms(self, charger: ChargerId, sequence: u32, terms: &SaleTerms) -> Result<()> {
        let (price, base) = terms.rate.map(|rate| (rate.price_minor_per_kwh, rate.base_minor_per_kwh)).unzip();
        let row = (charger, sequence, price, base, terms.tariff_payout_minor_per_kwh, terms.host_payout_minor_per_kwh);
        self.treasury.execute("REPLACE INTO sale_terms VALUES (?, ?, ?, ?, ?, ?)", row).map(drop)
    }

    pub(crate) fn load_terms(self, session: &Session) -> Result<SaleTerms> {
        let sql = "SELECT tariff_price_minor_per_kwh, base_price_minor_per_kwh, tariff_payout_minor_per_kwh,
                          host_payout_minor_per_kwh FROM sale_terms WHERE charger = ? AND sequence = ?";
        let (price, base, tariff_payout_minor_per_kwh, host_payout_minor_per_kwh) =
            self.treasury.find_row(sql, (session.charger, session.sequence))?.unwrap_or_default();
        Ok(SaleTerms { rate: build_rate(price, base), tariff_payout_minor_per_kwh, host_payout_minor_per_kwh })
    }

    pub(crate) fn load_amounts(self, session: &Session, is_late_close: bool) -> Result<TariffAmounts> {
        Ok(TariffAmounts::from_session(session, &self.load_terms(session)?, is_late_close))
    }

    fn add_session(self, totals: &mut TariffTotals, session: &Session, is_late_close: bool) -> Result<()> {
        let amounts = self.load_amounts(session, is_late_close)?;
        totals.entry((session.charger, session.tariff)).or_default().add_amounts(amounts, 1);
        Ok(())
    }

    fn store_totals(self, totals: TariffTotals) -> Result<()> {
        for ((charger, tariff), total) in totals.into_iter().filter(|(_, total)| *total != TariffAmounts::default()) {
            self.treasury.execute(
                "INSERT INTO tariff_totals VALUES ((SELECT period FROM open_period), ?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE
                 SET energy_offset_wh = energy_offset_wh + ?3, signed_wh = signed_wh + ?4,
                     signed_thousandths = signed_thousandths + ?5",
                (charger, tariff, total.energy_offset_wh, total.signed_wh, total.signed_thousandths),
            )?;
        }
        Ok(())
    }

    /// Adds new sessions, and the closes of booked ones, to the open period's totals.
    pub(crate) fn book_sales(self, sessions: &[Session], late_closes: &[Session]) -> Result<()> {
        let mut totals = TariffTotals::new();
        if !self.is_empty()? {
            sessions.iter().try_for_each(|session| self.add_session(&mut totals, session, false))?;
            late_closes.iter().try_for_each(|session| self.add_session(&mut totals, session, true))?;
        }
        self.store_totals(totals)
    }

    /// Returns the totals of `period` as its sessions give them, and as they are stored.
    pub(crate) fn recompute_totals(self, period: u32) -> Result<[TariffTotals; 2]> {
        let sql = "SELECT charger, tariff, energy_offset_wh, signed_wh, signed_thousandths FROM tariff_totals WHERE period = ?";
        let build_total = |(charger, tariff, energy_offset_wh, signed_wh, signed_thousandths)| {
            ((charger, tariff), TariffAmounts { energy_offset_wh, signed_wh, signed_thousandths })
        };
        let (stored, mut totals) =
            (self.treasury.query_rows(sql, [period])?.into_iter().map(build_total).collect(), TariffTotals::new());
        if !self.is_empty()? {
            for (condition, is_late_close) in
                [("period = ?1", false), ("close_period = ?1 AND close_period > period", true)]
            {
                let sql = format!(
                    "SELECT charger, sequence, driver, start_time, paid_wh, tariff, duration_minutes,
                            iif(close_period > ?1, NULL, returned_wh) AS returned_wh FROM sessions WHERE {condition}"
                );
                self.treasury
                    .visit_rows(&sql, [period], |row: Session| self.add_session(&mut totals, &row, is_late_close))?;
            }
        }
        Ok([totals, stored])
    }

    /// Each of `changes` is a session of the open period whose terms have been replaced, with its former terms.
    pub(crate) fn book_changed_terms(self, changes: &[(Session, SaleTerms)]) -> Result<()> {
        let mut totals = TariffTotals::new();
        for (session, old_terms) in changes {
            self.add_session(&mut totals, session, false)?;
            let total = totals.entry((session.charger, session.tariff)).or_default();
            total.add_amounts(TariffAmounts::from_session(session, old_terms, false), -1);
        }
        self.store_totals(totals)
    }

    /// Returns the current host of each charger that has one.
    pub fn list_hosts(self) -> Result<BTreeMap<ChargerId, String>> {
        Ok(self.list_hosts_by_start()?.into_iter().collect())
    }

    /// Like [`Self::list_hosts`], in the order in which the hosts got the chargers.
    pub fn list_hosts_by_start(self) -> Result<Vec<(ChargerId, String)>> {
        let sql =
            "SELECT charger, sites.payee FROM chargers JOIN sites USING (name) LEFT JOIN former_hosts USING (charger)
                   WHERE sites.payee NOT NULL GROUP BY charger ORDER BY max(handover_time), charger";
        self.treasury.query_rows(sql, [])
    }
}
