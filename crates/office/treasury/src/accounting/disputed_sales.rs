//! Sales for which the charger's and the driver's date give different books. The log cannot show whose clock was wrong,
//! so such a sale earns the lower payout until the treasurer decides.
//!
//! Only the dates and the verdicts are stored. What a host is due follows from them and from each sale's present host,
//! rates and debit, and a payout correction in the open period books the difference from what the host has got.

use std::collections::BTreeMap;

use cowbridge_office::normalize_identifier;
use cowbridge_protocol::{ChargerId, SaleTerms, compute_host_earnings};
use serde::Deserialize;

use crate::accounting::host_rates::RateCache;
use crate::accounting::hosts::Hosts;
use crate::accounting::money::{Tariffs, scale_rounded};
use crate::accounting::sale_terms::build_rate;
use crate::accounting::sales::Session;
use crate::{
    Correction, Payouts, Prices, Result, SaleTermIndex, Tenure, Tenures, Treasury, TreasuryError, format_decimal,
};

const MAX_LISTED_ENTRY_COUNT: usize = 10;

/// The date of a sale that the books do not use.
pub(crate) struct OtherDate {
    pub time: i64,
    /// `false` if it is the charger's, which the office has ruled out.
    pub is_signed: bool,
    /// An implausible date can only lower the payout: the charger may have logged the payment late.
    pub is_plausible: bool,
    pub terms: SaleTerms,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Charger,
    Driver,
    /// The treasurer's amount identifies neither clock. It lapses when the figures of its sales change.
    Amount,
}

#[derive(Deserialize)]
struct SaleRow {
    #[serde(flatten)]
    session: Session,
    other_time: i64,
    is_plausible: bool,
    other_tariff: u32,
    tariff_price_minor_per_kwh: Option<u32>,
    base_price_minor_per_kwh: Option<u32>,
    tariff_payout_minor_per_kwh: Option<u32>,
    host_payout_minor_per_kwh: Option<u32>,
    was_closed_without_host: bool,
    is_forfeited: bool,
    has_corrected_rate: bool,
    corrected_rate: Option<u32>,
    is_disputed: bool,
    verdict: Option<Verdict>,
    decision: Option<String>,
    decided_excess_minor: Option<i64>,
    decided_amount_minor: Option<i64>,
}

/// A sale with its present host and amounts.
struct AssessedSale {
    row: SaleRow,
    payee: Option<String>,
    is_disputed: bool,
    /// What `payee` loses until there is a verdict.
    deduction_minor: i64,
    /// What `payee` earns more at the charger's date than at the driver's.
    excess_minor: i64,
    /// The host at the driver's date, if that is not `payee`, and what they would earn.
    former_host: Option<(String, i64)>,
}

/// Returns what the host of `sales` is due more if the charger's clock was right, and if the drivers' were.
fn list_due_amounts_minor(sales: &[AssessedSale]) -> impl Iterator<Item = [i64; 2]> {
    sales.iter().map(|sale| [sale.deduction_minor, sale.deduction_minor - sale.excess_minor])
}

fn sum_due_amounts_minor(sales: &[AssessedSale]) -> [i64; 2] {
    [0, 1].map(|index| list_due_amounts_minor(sales).map(|amounts| amounts[index]).sum())
}

fn format_entries<'a>(sales: impl Iterator<Item = &'a AssessedSale>) -> String {
    let entries = Vec::from_iter(sales.map(|sale| sale.row.session.sequence.to_string()));
    entries[entries.len().saturating_sub(MAX_LISTED_ENTRY_COUNT)..].join(", ")
}

#[derive(Clone, Copy)]
pub struct DisputedSales<'a> {
    treasury: &'a Treasury,
}

impl<'a> DisputedSales<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Call it before the sale is booked.
    pub(crate) fn store_other_date(self, charger: ChargerId, sequence: u32, date: &OtherDate) -> Result<()> {
        let &OtherDate { time, is_signed, is_plausible, ref terms } = date;
        let (price, base) = terms.rate.map(|rate| (rate.price_minor_per_kwh, rate.base_minor_per_kwh)).unzip();
        let (tariff_payout, host_payout) = (terms.tariff_payout_minor_per_kwh, terms.host_payout_minor_per_kwh);
        let sql = "REPLACE INTO other_dates VALUES (?, ?, ?, ?, ?, NULL, ?, ?, ?, ?, 0, NULL, NULL, NULL)";
        let row = (charger, sequence, time, is_signed, is_plausible, price, base, tariff_payout, host_payout);
        self.treasury.execute(sql, row).map(drop)
    }

    /// Call it when the debit, the host or a rate of a sale from `first_sequence` on may have changed.
    pub(crate) fn mark_changed_sales(self, charger: ChargerId, first_sequence: u32) -> Result<()> {
        let sql = "INSERT INTO unassessed_sales SELECT ?1, ?2
                   WHERE EXISTS (SELECT 1 FROM other_dates WHERE charger = ?1 AND sequence >= ?2)
                   ON CONFLICT DO UPDATE SET first_sequence = min(first_sequence, ?2)";
        self.treasury.execute(sql, (charger, first_sequence)).map(drop)
    }

    fn find_payee(self, tenures: &[Tenure], session: &Session) -> Result<Option<String>> {
        if let Some(payee) = Hosts::new(self.treasury).find_payee(tenures, session, true)? {
            return Ok(Some(payee));
        }
        let sql = "SELECT payee FROM chargers LEFT JOIN sites USING (name) WHERE charger = ?";
        Ok(self.treasury.query_row::<(Option<String>,)>(sql, [session.charger])?.0)
    }

    fn assess_sale(
        self,
        row: SaleRow,
        tenures: &[Tenure],
        tariffs: &Tariffs,
        cache: &mut RateCache,
    ) -> Result<AssessedSale> {
        let (session, payee) = (&row.session, self.find_payee(tenures, &row.session)?);
        let mut terms = SaleTermIndex::new(self.treasury).load_terms(session)?;
        if row.has_corrected_rate {
            terms.host_payout_minor_per_kwh = row.corrected_rate;
        }
        let debit_wh = session.paid_wh - session.returned_wh.unwrap_or(0);
        let [price, signed_price] = [session.tariff, row.other_tariff].map(|id| tariffs.get_by_id(id));
        let signed_rate = build_rate(row.tariff_price_minor_per_kwh, row.base_price_minor_per_kwh);
        let mut compute_signed_thousandths = |payee: Option<&String>| -> Result<i64> {
            let terms = SaleTerms {
                rate: signed_rate,
                tariff_payout_minor_per_kwh: row.tariff_payout_minor_per_kwh,
                host_payout_minor_per_kwh: match payee.filter(|_| !row.was_closed_without_host) {
                    Some(payee) => cache.find_rate(payee, row.other_time)?,
                    None => row.host_payout_minor_per_kwh,
                },
            };
            Ok(compute_host_earnings(debit_wh, &terms, signed_price.payout_minor_per_kwh).payout_thousandths)
        };
        let round_to_minor = |thousandths| scale_rounded(thousandths, 1, 1_000);
        let thousandths = compute_host_earnings(debit_wh, &terms, price.payout_minor_per_kwh).payout_thousandths;
        let mut excess_minor = round_to_minor(thousandths - compute_signed_thousandths(payee.as_ref())?);
        let (deduction_minor, mut former_host, mut is_disputed) = (excess_minor.max(0), None, false);
        if row.is_plausible {
            let former_payee = Hosts::new(self.treasury).find_estimated_payee(tenures, session, row.other_time)?;
            // No host has a forfeited payout, so none can pass it on.
            if let Some(former_payee) = former_payee.filter(|it| Some(it) != payee.as_ref() && !row.is_forfeited) {
                let amount_minor = round_to_minor(compute_signed_thousandths(Some(&former_payee))?);
                (excess_minor, former_host) = (round_to_minor(thousandths), Some((former_payee, amount_minor)));
            }
            is_disputed = (terms.rate, price.vat_basis_points) != (signed_rate, signed_price.vat_basis_points);
        } else {
            excess_minor = deduction_minor;
        }
        is_disputed |= excess_minor != 0 || former_host.is_some();
        Ok(AssessedSale { row, payee, is_disputed, deduction_minor, excess_minor, former_host })
    }

    /// Returns the booked sales of `charger` that are disputed, are decided, or start at `first_sequence` or later.
    fn assess_sales(self, charger: ChargerId, first_sequence: u32) -> Result<Vec<AssessedSale>> {
        let sql = "SELECT other_dates.*, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes,
                          payouts.period NOT NULL AND payee IS NULL AS was_closed_without_host,
                          (withheld_minor != 0 OR EXISTS (SELECT 1 FROM late_withholdings CROSS JOIN payables AS late ON id = payable
                                                          WHERE (late.period, late.charger) = (sessions.period, sessions.charger)))
                          IS 1 AND (SELECT is_forfeited FROM payout_releases AS later
                                    WHERE later.charger = sessions.charger AND later.period > sessions.period
                                    ORDER BY later.rowid LIMIT 1) IS 1 AS is_forfeited,
                          is_corrected IS 1 AS has_corrected_rate, stated_host_rates.payout_minor_per_kwh AS corrected_rate,
                          (SELECT amount_minor FROM payout_corrections WHERE reference = decision) AS decided_amount_minor
                   FROM other_dates CROSS JOIN sessions USING (charger, sequence) LEFT JOIN payouts USING (period, charger)
                   LEFT JOIN stated_host_rates USING (charger, sequence)
                   WHERE charger = ? AND is_signed AND (sequence >= ? OR is_disputed OR verdict NOT NULL) ORDER BY sequence";
        let (tenures, mut cache) = (Tenures::new(self.treasury).list_tenures(charger)?, RateCache::new(self.treasury));
        let (tariffs, rows) =
            (Prices::new(self.treasury).load_tariffs()?, self.treasury.query_rows(sql, (charger, first_sequence))?);
        rows.into_iter().map(|row| self.assess_sale(row, &tenures, &tariffs, &mut cache)).collect()
    }

    /// Gives each correction to the present host of its sale. Only a sale of the open period can change its host, and all
    /// of its corrections are in that period too.
    pub(crate) fn attribute_corrections(self, charger: ChargerId) -> Result<()> {
        let sql = "UPDATE date_corrections SET payee = ? WHERE charger = ? AND sequence = ?";
        let tenures = Tenures::new(self.treasury).list_tenures(charger)?;
        for session in self.treasury.query_rows::<Session>(
            "SELECT * FROM sessions NOT INDEXED
             WHERE charger = ?1 AND sequence IN (SELECT sequence FROM date_corrections WHERE charger = ?1)",
            [charger],
        )? {
            self.treasury.execute(sql, (self.find_payee(&tenures, &session)?, charger, session.sequence))?;
        }
        Payouts::new(self.treasury).attribute_host_corrections(charger)
    }

    /// Returns the first of `prefix`, `prefix-2`, `prefix-3` and so on that no correction has.
    fn allocate_reference(self, prefix: String) -> Result<String> {
        let (mut reference, mut number) = (prefix.clone(), 1);
        while self.has_correction(&reference)? {
            number += 1;
            reference = format!("{prefix}-{number}");
        }
        Ok(reference)
    }

    fn has_correction(self, reference: &str) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM payout_corrections WHERE reference = ?)", [reference])
    }

    /// The correction follows the host of the sale `sequence`, if there is one.
    fn book_correction(
        self,
        (charger, sequence): (ChargerId, Option<u32>),
        payee: Option<&str>,
        amount_minor: i32,
        correction: &Correction,
        time: i64,
    ) -> Result<()> {
        let row = (normalize_identifier(&correction.reference), charger, sequence, payee);
        self.treasury.execute("INSERT INTO date_corrections VALUES (?, ?, ?, ?)", row)?;
        Payouts::new(self.treasury).correct_host_payout(charger, payee, amount_minor, correction, time)
    }

    /// Withdraws each [`Verdict::Amount`] whose sales no longer have one host and the figures of its alarm. Returns the
    /// others, each with its host.
    fn review_amounts(self, charger: ChargerId, sales: &[AssessedSale]) -> Result<Vec<(Option<String>, i64)>> {
        let (mut decisions, mut amounts_minor) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for sale in sales.iter().filter(|sale| sale.row.verdict == Some(Verdict::Amount)) {
            decisions.entry(&sale.row.decision).or_default().push(sale);
        }
        for (reference, sales) in decisions {
            let payee = &sales[0].payee;
            if sales.iter().all(|sale| sale.payee == *payee && Some(sale.excess_minor) == sale.row.decided_excess_minor)
            {
                amounts_minor.push((payee.clone(), sales[0].row.decided_amount_minor.unwrap_or(0)));
            } else {
                let sql = "UPDATE other_dates SET verdict = NULL, decision = NULL WHERE charger = ? AND decision = ?";
                self.treasury.execute(sql, (charger, reference))?;
            }
        }
        Ok(amounts_minor)
    }

    fn book_log_differences(self, charger: ChargerId, first_sequence: u32, time: i64) -> Result<()> {
        let tariffs = Prices::new(self.treasury).load_tariffs()?;
        let sql = "SELECT sequence, other_time FROM other_dates CROSS JOIN sessions USING (charger, sequence)
                   WHERE charger = ? AND sequence >= ? AND other_tariff IS NULL";
        for (sequence, other_time) in self.treasury.query_rows::<(u32, i64)>(sql, (charger, first_sequence))? {
            let sql = "UPDATE other_dates SET other_tariff = ? WHERE charger = ? AND sequence = ?";
            self.treasury.execute(sql, (tariffs.find_session_id(other_time, time), charger, sequence))?;
        }
        let sales = self.assess_sales(charger, first_sequence)?;
        let mut terms_minor = self.review_amounts(charger, &sales)?;
        for sale in &sales {
            if sale.is_disputed != sale.row.is_disputed {
                let sql = "UPDATE other_dates SET is_disputed = ? WHERE charger = ? AND sequence = ?";
                self.treasury.execute(sql, (sale.is_disputed, charger, sale.row.session.sequence))?;
            }
            match sale.row.verdict {
                None | Some(Verdict::Amount) => terms_minor.push((sale.payee.clone(), -sale.deduction_minor)),
                Some(Verdict::Charger) => {}
                Some(Verdict::Driver) => {
                    terms_minor.push((sale.payee.clone(), -sale.excess_minor));
                    terms_minor.extend(sale.former_host.clone().map(|(payee, minor)| (Some(payee), minor)));
                }
            }
        }
        self.attribute_corrections(charger)?;
        let sql =
            "SELECT payee, -amount_minor FROM date_corrections CROSS JOIN payout_corrections USING (reference, charger)
                   WHERE charger = ?";
        let mut differences_minor = BTreeMap::<Option<String>, i64>::new();
        for (payee, amount_minor) in terms_minor.into_iter().chain(self.treasury.query_rows(sql, [charger])?) {
            *differences_minor.entry(payee).or_default() += amount_minor;
        }
        for (payee, mut difference_minor) in differences_minor {
            let sequence = sales.iter().rfind(|sale| sale.payee == payee).map(|sale| sale.row.session.sequence);
            while difference_minor != 0 {
                let amount_minor = difference_minor.clamp(i32::MIN.into(), i32::MAX.into());
                let number: u32 = self.treasury.query_row("SELECT count(*) + 1 FROM date_corrections", [])?;
                let correction = Correction {
                    reference: self.allocate_reference(format!("SALE-DATES-{number}"))?,
                    reason: "Sales whose drivers have signed another date than the charger".into(),
                };
                self.book_correction((charger, sequence), payee.as_deref(), amount_minor as i32, &correction, time)?;
                difference_minor -= amount_minor;
            }
        }
        Ok(())
    }

    /// Books what the changes since the last call make due to each host, or take from them.
    pub fn book_differences(self, time: i64) -> Result<()> {
        for (charger, first_sequence) in self.treasury.query_rows("SELECT * FROM unassessed_sales", [])? {
            self.book_log_differences(charger, first_sequence, time)?;
            self.treasury.execute("DELETE FROM unassessed_sales WHERE charger = ?", [charger])?;
        }
        Ok(())
    }

    /// Returns the sales of `charger` that wait for the treasurer, by host.
    fn list_undecided_sales(self, charger: ChargerId) -> Result<BTreeMap<Option<String>, Vec<AssessedSale>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for sale in self.assess_sales(charger, u32::MAX)?.into_iter().filter(|sale| sale.row.verdict.is_none()) {
            groups.entry(sale.payee.clone()).or_default().push(sale);
        }
        Ok(groups)
    }

    /// Books a correction whose reference is that of a question, as the verdict on one host's undecided sales up to the
    /// entry in the reference. Returns `false` for any other reference.
    pub fn book_decision(
        self,
        charger: ChargerId,
        amount_minor: i32,
        correction: &Correction,
        time: i64,
    ) -> Result<bool> {
        let reference = normalize_identifier(&correction.reference);
        let suffix = reference.strip_prefix(&format!("SALES-{}-", charger.to_index()));
        let sequence = suffix.and_then(|suffix| suffix.split('-').next()?.parse::<u32>().ok());
        let sql = "SELECT sessions.* FROM other_dates CROSS JOIN sessions USING (charger, sequence)
                   WHERE charger = ? AND sequence = ?";
        let Some(last) = self.treasury.find_row::<Session>(sql, (charger, sequence))? else { return Ok(false) };
        if self.has_correction(&reference)? {
            Payouts::new(self.treasury).correct_host_payout(charger, None, amount_minor, correction, time)?;
            return Ok(true);
        }
        self.book_differences(time)?;
        let payee = self.find_payee(&Tenures::new(self.treasury).list_tenures(charger)?, &last)?;
        let mut sales = self.list_undecided_sales(charger)?.remove(&payee).unwrap_or_default();
        sales.retain(|sale| sale.row.session.sequence <= last.sequence);
        let max_minor: i64 = list_due_amounts_minor(&sales).map(|[left, right]| left.max(right)).sum();
        let verdict = match sum_due_amounts_minor(&sales).map(|due_minor| due_minor == i64::from(amount_minor)) {
            [true, false] => "charger",
            [false, true] => "driver",
            _ if (0..=max_minor).contains(&amount_minor.into()) => "amount",
            _ => return Err(TreasuryError::AmountNotDue { reference, amount_minor, max_minor }),
        };
        self.book_correction((charger, Some(last.sequence)), payee.as_deref(), amount_minor, correction, time)?;
        for sale in sales {
            let sql = "UPDATE other_dates SET (verdict, decision, decided_excess_minor) = (?, ?, ?)
                       WHERE charger = ? AND sequence = ?";
            self.treasury.execute(sql, (verdict, &reference, sale.excess_minor, charger, sale.row.session.sequence))?;
        }
        self.book_log_differences(charger, last.sequence, time).map(|()| true)
    }

    fn format_question(self, name: &str, sales: &[AssessedSale]) -> Result<String> {
        // A sale's host can be disputed before the first price, when all amounts are 0.
        let decimal_places = Prices::new(self.treasury).find_currency()?.map_or(0, |it| it.decimal_places);
        let [charger_due, driver_due] = sum_due_amounts_minor(sales).map(|it| format_decimal(it, decimal_places));
        let Session { charger, sequence, .. } = sales[sales.len() - 1].row.session;
        let reference = self.allocate_reference(format!("SALES-{}-{sequence}", charger.to_index()))?;
        let (sale_count, entries) = (sales.len(), format_entries(sales.iter()));
        let mut message = format!(
            "For {sale_count} of the sales at {name} (newest entries: {entries}), the driver has signed a date with \
             another payout, price, VAT rate or host than the charger's. They are booked at the charger's date, and \
             earn the lower payout. The host is due {charger_due} more if the charger's clock was right, and \
             {driver_due} more if the drivers' were. Check the clock, and book what is due, even if it is 0, with \
             `office correct-payout --reference={reference}`"
        );
        let mut former_hosts = BTreeMap::<_, Vec<_>>::new();
        for (sale, (payee, _)) in sales.iter().filter_map(|sale| Some(sale).zip(sale.former_host.as_ref())) {
            former_hosts.entry(payee).or_default().push(sale);
        }
        for (payee, sales) in former_hosts {
            message += &format!(
                ". By the drivers' dates, entries {} belong to the former host {payee}. Import the charger with the \
                 first_entry of that handover, or else the amount for the drivers' clocks pays them to that host",
                format_entries(sales.into_iter())
            );
        }
        Ok(message)
    }

    /// Returns the charger's name and the question to the treasurer, once for each host with undecided sales there.
    pub fn list_questions(self) -> Result<Vec<(String, String)>> {
        let sql = "SELECT DISTINCT name, charger FROM other_dates CROSS JOIN chargers USING (charger)
                   WHERE is_disputed AND verdict IS NULL ORDER BY name";
        let mut questions = Vec::new();
        for (name, charger) in self.treasury.query_rows::<(String, ChargerId)>(sql, [])? {
            for sales in self.list_undecided_sales(charger)?.into_values() {
                questions.push((name.clone(), self.format_question(&name, &sales)?));
            }
        }
        Ok(questions)
    }
}
