//! Sales for which the charger's and the driver's date give different books. The log cannot show whose clock was wrong,
//! so a payout correction deducts what the charger's date earns more, until the treasurer decides.

use std::collections::BTreeMap;

use cowbridge_office::normalize_identifier;
use cowbridge_protocol::ChargerId;
use serde::Deserialize;

use crate::accounting::hosts::Hosts;
use crate::accounting::sales::Session;
use crate::{Correction, Payouts, Prices, Result, Treasury, format_decimal};

/// `excess_minor` is rounded, and covers only the debit that no close has returned.
const SALES_SQL: &str = "SELECT * FROM (
    SELECT charger, sequence, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes, name, deducted_minor,
           decided_minor,
           CAST(round(excess_thousandths / 1000.0 * (paid_wh - coalesce(returned_wh, 0)) / max(paid_wh, 1)) AS INTEGER)
               AS excess_minor
    FROM disputed_sales CROSS JOIN sessions USING (charger, sequence) CROSS JOIN chargers USING (charger))";
const MAX_LISTED_ENTRY_COUNT: usize = 10;

#[derive(Deserialize)]
struct DisputedSale {
    #[serde(flatten)]
    session: Session,
    name: String,
    deducted_minor: i64,
    decided_minor: Option<i64>,
    excess_minor: i64,
}

/// The reference of the treasurer's decision on one host's disputed sales, up to the one with `session`.
fn format_reference(session: &Session) -> String {
    format!("SALES-{}-{}", session.charger.to_index(), session.sequence)
}

#[derive(Clone, Copy)]
pub struct DisputedSales<'a> {
    treasury: &'a Treasury,
}

impl<'a> DisputedSales<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// `excess_thousandths` is what the whole payment earns more at the charger's date than at the driver's.
    pub(crate) fn add_sale(self, charger: ChargerId, sequence: u32, excess_thousandths: i64) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO disputed_sales VALUES (?, ?, ?, 0, NULL)";
        self.treasury.execute(sql, (charger, sequence, excess_thousandths)).map(drop)
    }

    fn list_sales(self, condition: &str) -> Result<Vec<DisputedSale>> {
        self.treasury.query_rows(&format!("{SALES_SQL} WHERE {condition} ORDER BY charger, sequence"), [])
    }

    fn find_payee(self, session: &Session) -> Result<Option<String>> {
        if let Some(payee) = Hosts::new(self.treasury).find_paid_host(session)? {
            return Ok(Some(payee));
        }
        let sql = "SELECT payee FROM chargers LEFT JOIN sites USING (name) WHERE charger = ?";
        Ok(self.treasury.query_row::<(Option<String>,)>(sql, [session.charger])?.0)
    }

    fn allocate_deduction_reference(self, session: &Session) -> Result<String> {
        let mut number = 0;
        loop {
            number += 1;
            let reference = format!("{}-{number}", format_reference(session));
            let sql = "SELECT EXISTS (SELECT 1 FROM payout_corrections WHERE reference = ?)";
            if !self.treasury.query_row::<bool>(sql, [&reference])? {
                return Ok(reference);
            }
        }
    }

    /// Deducts the excess of each booked sale, and returns the part that a close has cancelled since, unless the
    /// treasurer's decision has moved money.
    pub(crate) fn book_deductions(self, time: i64) -> Result<()> {
        for sale in self.list_sales("coalesce(decided_minor, 0) = 0 AND deducted_minor != max(excess_minor, 0)")? {
            let (Session { charger, sequence, .. }, payee) = (sale.session, self.find_payee(&sale.session)?);
            let amount_minor = (sale.deducted_minor - sale.excess_minor).clamp(i32::MIN.into(), i32::MAX.into());
            let correction = Correction {
                reference: self.allocate_deduction_reference(&sale.session)?,
                reason: format!("Entry {sequence} earns less at the date that its driver has signed"),
            };
            let payouts = Payouts::new(self.treasury);
            payouts.correct_host_payout(charger, payee.as_deref(), amount_minor as i32, &correction, time)?;
            let sql = "UPDATE disputed_sales SET deducted_minor = ? WHERE charger = ? AND sequence = ?";
            self.treasury.execute(sql, (sale.excess_minor, charger, sequence))?;
        }
        Ok(())
    }

    /// Books a correction whose reference is that of a decision, for the host of its sales. Returns `false` for any other
    /// reference.
    pub fn book_decision(
        self,
        charger: ChargerId,
        amount_minor: i32,
        correction: &Correction,
        time: i64,
    ) -> Result<bool> {
        let reference = normalize_identifier(&correction.reference);
        let sales = self.list_sales(&format!("charger = {}", charger.to_index()))?;
        let Some(last_index) = sales.iter().position(|sale| format_reference(&sale.session) == reference) else {
            return Ok(false);
        };
        let payee = self.find_payee(&sales[last_index].session)?;
        Payouts::new(self.treasury).correct_host_payout(charger, payee.as_deref(), amount_minor, correction, time)?;
        for sale in sales[..=last_index].iter().filter(|sale| sale.decided_minor.is_none()) {
            if self.find_payee(&sale.session)? == payee {
                let sql = "UPDATE disputed_sales SET decided_minor = ? WHERE charger = ? AND sequence = ?";
                self.treasury.execute(sql, (amount_minor, charger, sale.session.sequence))?;
            }
        }
        Ok(true)
    }

    /// Returns the charger's name and the question to the treasurer, once for each host with undecided sales there.
    pub fn list_questions(self) -> Result<Vec<(String, String)>> {
        let mut groups = BTreeMap::<_, Vec<DisputedSale>>::new();
        for sale in self.list_sales("decided_minor IS NULL")? {
            groups.entry((sale.name.clone(), self.find_payee(&sale.session)?)).or_default().push(sale);
        }
        let mut questions = Vec::new();
        for ((name, _), sales) in groups {
            let decimal_places = Prices::new(self.treasury).get_currency()?.decimal_places;
            let deducted_minor: i64 = sales.iter().map(|sale| sale.deducted_minor).sum();
            let shortfall_minor: i64 = sales.iter().map(|sale| (-sale.excess_minor).max(0)).sum();
            let [deducted, shortfall] = [deducted_minor, shortfall_minor].map(|it| format_decimal(it, decimal_places));
            let newest = &sales[sales.len().saturating_sub(MAX_LISTED_ENTRY_COUNT)..];
            let entries = Vec::from_iter(newest.iter().map(|sale| sale.session.sequence.to_string())).join(", ");
            let (sale_count, reference) = (sales.len(), format_reference(&sales[sales.len() - 1].session));
            let message = format!(
                "For {sale_count} of the sales at {name} (newest entries: {entries}), the driver has signed a date with \
                 another payout, price, VAT rate or host than the charger's. They are booked at the charger's date, and \
                 earn the lower payout. The host is due {deducted} more if the charger's clock was right, and {shortfall} \
                 more if the drivers' were. Check the clock, and book what is due, even if it is 0, with \
                 `office correct-payout --reference={reference}`"
            );
            questions.push((name, message));
        }
        Ok(questions)
    }
}
