//! The payout corrections for closed sales at another rate than their host's. Each belongs to that host, whoever has the
//! charger now. One that does not follow from the stored facts waits until the treasurer books its reference.

use cowbridge_office::normalize_identifier;
use cowbridge_protocol::ChargerId;

use crate::{Correction, Payouts, Prices, Result, Treasury, TreasuryError, format_decimal};

const REFERENCE_PREFIX: &str = "HOST-RATE-";

/// What the sales of `payee` at `charger` in the closed `period` earn more at that host's rate than was booked.
pub(crate) struct RateDifference {
    pub charger: ChargerId,
    pub period: u32,
    pub payee: String,
    pub amount_minor: i64,
    /// Whether a sale is dated at a time when the host's rate had ended or not yet begun.
    pub has_lapsed_rate: bool,
}

#[derive(Clone, Copy)]
pub struct RateCorrections<'a> {
    treasury: &'a Treasury,
}

impl<'a> RateCorrections<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// A deduction is never certain, unless a late close takes back part of an automatic correction. Neither is an amount
    /// whose payout was withheld, or that the treasurer may have corrected at any of the host's chargers.
    fn is_certain(self, difference: &RateDifference) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM rate_corrections WHERE (charger, period, payee) = (?1, ?2, ?3) AND is_automatic),
                          EXISTS (SELECT 1 FROM payout_corrections WHERE period >= ?2
                                  AND reference NOT IN (SELECT reference FROM rate_corrections WHERE is_automatic
                                                        UNION ALL SELECT reference FROM date_corrections)
                                  AND charger IN (SELECT ?1 UNION SELECT charger FROM chargers JOIN sites USING (name) WHERE payee = ?3
                                                  UNION SELECT charger FROM former_hosts WHERE ?3 IN (payee, original_payee)))
                          OR EXISTS (SELECT 1 FROM payouts WHERE charger = ?1 AND period = ?2 AND withheld_minor != 0)
                          OR EXISTS (SELECT 1 FROM late_withholdings CROSS JOIN payables ON id = payable
                                     WHERE charger = ?1 AND period = ?2)";
        let (is_continued, is_decided): (bool, bool) =
            self.treasury.query_row(sql, (difference.charger, difference.period, &difference.payee))?;
        Ok(!is_decided && (is_continued || difference.amount_minor > 0 && !difference.has_lapsed_rate))
    }

    fn allocate_reference(self) -> Result<String> {
        let mut number: u32 = self.treasury.query_row("SELECT count(*) FROM rate_corrections", [])?;
        loop {
            number += 1;
            let sql = "SELECT EXISTS (SELECT 1 FROM payout_corrections WHERE reference = ?1)
                       OR EXISTS (SELECT 1 FROM rate_corrections WHERE reference = ?1)";
            let reference = format!("{REFERENCE_PREFIX}{number}");
            if !self.treasury.query_row::<bool>(sql, [&reference])? {
                return Ok(reference);
            }
        }
    }

    /// Books `difference` if it is certain, and otherwise adds it to [`Self::list_doubts`].
    pub(crate) fn add_difference(self, difference: &RateDifference, time: i64) -> Result<()> {
        let &RateDifference { charger, period, ref payee, amount_minor, .. } = difference;
        let sql =
            "UPDATE rate_corrections SET amount_minor = amount_minor + ?4 WHERE (charger, period, payee) = (?1, ?2, ?3)
                   AND reference NOT IN (SELECT reference FROM payout_corrections)";
        if self.treasury.execute(sql, (charger, period, payee, amount_minor))? > 0 {
            return Ok(());
        }
        let (reference, is_certain) = (self.allocate_reference()?, self.is_certain(difference)?);
        let certain_minor = i32::try_from(amount_minor).ok().filter(|_| is_certain);
        let row = (&reference, charger, period, payee, amount_minor, certain_minor.is_some());
        self.treasury.execute("INSERT INTO rate_corrections VALUES (?, ?, ?, ?, ?, ?)", row)?;
        let Some(amount_minor) = certain_minor else { return Ok(()) };
        let reason = format!("The sales of period {period} at the rate of {payee}");
        self.book_correction(charger, amount_minor, &Correction { reference, reason }, time).map(drop)
    }

    /// Books a correction whose reference is that of a difference, for its host. Returns `false` for any other reference.
    pub fn book_correction(
        self,
        charger: ChargerId,
        amount_minor: i32,
        correction: &Correction,
        time: i64,
    ) -> Result<bool> {
        let reference = normalize_identifier(&correction.reference);
        let sql = "SELECT charger, payee FROM rate_corrections WHERE reference = ?";
        let Some((listed_charger, payee)) = self.treasury.find_row::<(ChargerId, String)>(sql, [&reference])? else {
            return Ok(false);
        };
        if listed_charger != charger {
            return Err(TreasuryError::ReferenceReused(reference));
        }
        Payouts::new(self.treasury).correct_host_payout(charger, Some(&payee), amount_minor, correction, time)?;
        Ok(true)
    }

    /// Returns the name of each charger whose rates the treasurer must decide on, with the question.
    pub fn list_doubts(self) -> Result<Vec<(String, String)>> {
        let sql = "SELECT name, message FROM host_rate_doubts JOIN chargers USING (charger)";
        let mut doubts: Vec<(String, String)> = self.treasury.query_rows(sql, [])?;
        let sql =
            "SELECT name, reference, period, payee, amount_minor FROM rate_corrections JOIN chargers USING (charger)
                   WHERE reference NOT IN (SELECT reference FROM payout_corrections)";
        for (name, reference, period, payee, amount_minor) in
            self.treasury.query_rows::<(String, String, u32, String, i64)>(sql, [])?
        {
            let amount = format_decimal(amount_minor, Prices::new(self.treasury).get_currency()?.decimal_places);
            let message = format!(
                "In period {period}, the rate of {payee} differs from the booked one by {amount} in all. Nothing has \
                 been booked. Check earlier corrections and withheld payouts. Then book what is still due to that host, \
                 even if it is 0, with `office correct-payout --reference={reference} --amount-minor={amount_minor}`"
            );
            doubts.push((name, message));
        }
        doubts.sort();
        Ok(doubts)
    }

    /// Call it when the treasurer has corrected the charger's payout.
    pub fn resolve_amount_doubts(self, charger: ChargerId) -> Result<()> {
        let sql = "DELETE FROM host_rate_doubts WHERE charger = ? AND subject = 'amount'";
        self.treasury.execute(sql, [charger]).map(drop)
    }
}
