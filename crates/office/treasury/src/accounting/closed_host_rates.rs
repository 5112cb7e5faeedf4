//! The hosts' rates of closed sales: what the audits are told about them, and the corrections of wrong ones. A closed
//! period never changes, so a difference is a payout correction in the open one.

use std::collections::{BTreeMap, HashSet};

use cowbridge_payout_audit::StatedRate;
use cowbridge_protocol::{ChargerId, Directory, SaleTerms, compute_host_earnings};
use serde::Deserialize;

use crate::accounting::host_rates::RateCache;
use crate::accounting::host_renames::HostRenames;
use crate::accounting::hosts::Hosts;
use crate::accounting::rate_corrections::RateDifference;
use crate::accounting::sales::Session;
use crate::{DisputedSales, HostRates, Prices, RateCorrections, Result, SaleTermIndex, Tenures, Treasury};

#[derive(Deserialize)]
struct ClosedSale {
    #[serde(flatten)]
    session: Session,
    period: u32,
    payee: String,
    /// What [`ClosedHostRates::find_wrong_rates`] reads is the booked one, and otherwise it is the host's.
    rate: Option<u32>,
    corrected_wh: u32,
}

#[derive(Clone, Copy)]
pub struct ClosedHostRates<'a> {
    treasury: &'a Treasury,
}

impl<'a> ClosedHostRates<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Notes each sale of the open period whose host's rate is not the one that the public records give at its date. Call
    /// it just before the close.
    pub fn state_open_rates(self, directory: &Directory) -> Result<()> {
        let rates = HostRates::new(self.treasury);
        if !rates.has_rates()? {
            return Ok(());
        }
        for charger in SaleTermIndex::new(self.treasury).list_hosts()?.into_keys() {
            let (sessions, resolve_terms) =
                (rates.list_open_sales(charger, i64::MIN)?, directory.get_charger_tariffs(charger).resolve_terms());
            for (session, rate) in sessions.iter().zip(rates.list_sale_rates(&sessions)?) {
                if rate != resolve_terms(None, session.start_time).host_payout_minor_per_kwh {
                    let sql = "REPLACE INTO stated_host_rates VALUES (?, ?, ?, 0, 0)";
                    self.treasury.execute(sql, (charger, session.sequence, rate))?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn has_stated_rates(self) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM stated_host_rates)", [])
    }

    /// By sequence number.
    pub(crate) fn list_stated_rates(self, charger: ChargerId) -> Result<BTreeMap<u32, StatedRate>> {
        let sql = "SELECT sequence, payout_minor_per_kwh, is_corrected FROM stated_host_rates WHERE charger = ?";
        let build_rate = |(sequence, payout_minor_per_kwh, is_corrected)| {
            (sequence, StatedRate { payout_minor_per_kwh, is_corrected })
        };
        Ok(self.treasury.query_rows(sql, [charger])?.into_iter().map(build_rate).collect())
    }

    /// Compares the closed sales of `payees` at `charger` with their rates. `None` in `payees` stands for all. It omits
    /// a sale that is dated after its close, because a later change of the rate can cover that date.
    fn find_wrong_rates(
        self,
        directory: &Directory,
        charger: ChargerId,
        payees: &HashSet<Option<String>>,
    ) -> Result<()> {
        let (tenures, mut cache) = (Tenures::new(self.treasury).list_tenures(charger)?, RateCache::new(self.treasury));
        let resolve_terms = directory.get_charger_tariffs(charger).resolve_terms();
        let sql = "SELECT charger, sequence, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes, period,
                          payee, host_payout_minor_per_kwh AS rate, 0 AS corrected_wh
                   FROM sessions NOT INDEXED CROSS JOIN payouts USING (period, charger) CROSS JOIN periods USING (period)
                   LEFT JOIN sale_terms USING (charger, sequence) LEFT JOIN stated_host_rates USING (charger, sequence)
                   WHERE charger = ? AND payee NOT NULL AND start_time <= close_time AND is_corrected IS NOT 1";
        for ClosedSale { session, payee, rate: booked_rate, .. } in self.treasury.query_rows(sql, [charger])? {
            let payee = Hosts::new(self.treasury).find_payee(&tenures, &session, true)?.unwrap_or(payee);
            let rate = cache.find_rate(&payee, session.start_time)?;
            let is_expected =
                rate == booked_rate && rate == resolve_terms(None, session.start_time).host_payout_minor_per_kwh;
            if is_expected || !payees.contains(&None) && !payees.contains(&Some(payee.clone())) {
                continue;
            }
            let sql = "REPLACE INTO stated_host_rates VALUES (?, ?, ?, ?, 0)";
            self.treasury.execute(sql, (charger, session.sequence, rate, rate != booked_rate))?;
            if rate != booked_rate {
                DisputedSales::new(self.treasury).mark_changed_sales(charger, session.sequence)?;
                self.treasury
                    .execute("INSERT INTO unsettled_host_rates VALUES (?, ?, ?)", (charger, session.sequence, payee))?;
            }
        }
        Ok(())
    }

    /// Books or lists the differences in the closed sales of the hosts in `unchecked_hosts`, and what later closes change about
    /// them. A lost record may change a rate, so do not call it during a hold.
    pub fn correct_closed_rates(self, directory: &Directory, time: i64) -> Result<()> {
        let payees = self.treasury.query_rows::<(Option<String>,)>("SELECT payee FROM unchecked_hosts", [])?;
        let payees = HashSet::from_iter(payees.into_iter().map(|(payee,)| payee));
        if payees.contains(&None) {
            HostRenames::new(self.treasury).store_legacy_doubts()?;
        }
        if !payees.is_empty() && HostRates::new(self.treasury).has_rates()? {
            let sql = "SELECT DISTINCT charger FROM host_statement_payouts JOIN host_statements USING (number)
                       WHERE EXISTS (SELECT 1 FROM unchecked_hosts WHERE coalesce(payee = host_statements.payee, 1))";
            for charger in self.treasury.query_rows(sql, [])? {
                self.find_wrong_rates(directory, charger, &payees)?;
            }
        }
        self.treasury.execute("DELETE FROM unchecked_hosts WHERE 1", [])?;
        self.book_differences(time)
    }

    fn book_differences(self, time: i64) -> Result<()> {
        let sql =
            "SELECT charger, sequence, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes, period,
                          payee, payout_minor_per_kwh AS rate, corrected_wh
                   FROM unsettled_host_rates CROSS JOIN stated_host_rates USING (charger, sequence)
                   CROSS JOIN sessions USING (charger, sequence) WHERE returned_wh NOT NULL OR corrected_wh != paid_wh";
        let sales = self.treasury.query_rows::<ClosedSale>(sql, [])?;
        if sales.is_empty() {
            return Ok(());
        }
        let (tariffs, mut sums_thousandths) =
            (Prices::new(self.treasury).load_tariffs()?, BTreeMap::<_, (i64, bool)>::new());
        for ClosedSale { session, period, payee, rate, corrected_wh } in sales {
            let (booked_terms, key) =
                (SaleTermIndex::new(self.treasury).load_terms(&session)?, (session.charger, session.sequence));
            let compute_difference = |debit_wh| {
                let base_rate = tariffs.get_by_id(session.tariff).payout_minor_per_kwh;
                let [due, booked] = [SaleTerms { host_payout_minor_per_kwh: rate, ..booked_terms }, booked_terms]
                    .map(|terms| compute_host_earnings(debit_wh, &terms, base_rate).payout_thousandths);
                due - booked
            };
            let debit_wh = session.paid_wh - session.returned_wh.unwrap_or(0);
            let has_lapsed_rate = rate.is_none() && HostRates::new(self.treasury).has_own_rate(&payee)?;
            let sum = sums_thousandths.entry((session.charger, period, payee)).or_default();
            *sum = (sum.0 + compute_difference(debit_wh) - compute_difference(corrected_wh), sum.1 || has_lapsed_rate);
            let sql = "UPDATE stated_host_rates SET corrected_wh = ? WHERE charger = ? AND sequence = ?";
            self.treasury.execute(sql, (debit_wh, key.0, key.1))?;
            if session.returned_wh.is_some() {
                self.treasury.execute("DELETE FROM unsettled_host_rates WHERE charger = ? AND sequence = ?", key)?;
            }
        }
        for ((charger, period, payee), (thousandths, has_lapsed_rate)) in sums_thousandths {
            let amount_minor = (thousandths + 500 * thousandths.signum()) / 1_000;
            if amount_minor != 0 {
                let difference = RateDifference { charger, period, payee, amount_minor, has_lapsed_rate };
                RateCorrections::new(self.treasury).add_difference(&difference, time)?;
            }
        }
        Ok(())
    }
}
