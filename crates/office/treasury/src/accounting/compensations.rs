//! Make-goods that return a member's own credit: for credit in doubt, and for a disputed session. Unlike a gift, such
//! credit is refunded, and what it compensates is neither replaced nor refunded.

use std::collections::HashSet;

use cowbridge_protocol::{ChargerId, DriverId, MAX_AMOUNT_WH};
use serde::{Deserialize, Serialize};

use crate::accounting::payments::Payment;
use crate::{Correction, NetworkReports, Payments, Result, Treasury, TreasuryError, compute_match_key};

#[derive(Debug, Deserialize, Serialize)]
pub struct MakeGoodOutcome {
    pub cost_minor: i64,
    /// The part that compensates credit in doubt. The rest is a gift.
    pub compensated_wh: i64,
}

/// The result of [`Compensations::compensate_all_doubts`].
#[derive(Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CompensationSummary {
    pub driver_count: usize,
    pub compensated_wh: i64,
    pub cost_minor: i64,
    /// Credit that stays in doubt, because its charger is convicted, or its driver has an open late sale there.
    pub skipped_wh: i64,
}

/// Returns a reference that limits its make-good to the credit in doubt at `charger`.
pub fn format_doubt_reference(charger: &str, suffix: &str) -> String {
    format!("in doubt/{charger}/{suffix}")
}

/// Returns the reference for the rest of the member's credit in doubt at `charger`, after `compensated_wh`.
pub fn format_next_doubt_reference(charger: &str, member: &str, compensated_wh: i64) -> String {
    format_doubt_reference(charger, &format!("{member}/from {compensated_wh}"))
}

#[derive(Clone, Copy)]
pub struct Compensations<'a> {
    treasury: &'a Treasury,
}

impl<'a> Compensations<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the credit at each stopped charger that each driver has got back in another way than its replacement.
    pub fn list_compensations_wh(self) -> Result<Vec<((DriverId, ChargerId), i64)>> {
        let rows =
            self.treasury.query_rows("SELECT driver, charger, sum(energy_wh) FROM compensations GROUP BY 1, 2", [])?;
        Ok(rows.into_iter().map(|(driver, charger, energy_wh)| ((driver, charger), energy_wh)).collect())
    }

    /// Returns whether a close that is not in the index yet could change [`Self::list_compensations_wh`].
    pub fn has_unclosed_dispute(self) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM granted_disputes WHERE returned_wh IS NULL)", [])
    }

    /// Gives each open account a make-good for its uncompensated credit in doubt at each retired charger. A repeated
    /// call gives nothing twice. It skips an account with an open late sale, which may have spent that credit.
    pub fn compensate_all_doubts(self, reason: &str, time: i64) -> Result<CompensationSummary> {
        let convicted_chargers: HashSet<String> = self
            .treasury
            .query_rows("SELECT name FROM chargers WHERE standing = 'convicted'", [])?
            .into_iter()
            .collect();
        let (mut summary, mut drivers) = (CompensationSummary::default(), HashSet::new());
        for row in NetworkReports::new(self.treasury).list_stranded_credit()? {
            let amount_wh = (row.in_doubt_wh - row.compensated_wh).clamp(0, MAX_AMOUNT_WH.into());
            if row.late_wh != 0 || convicted_chargers.contains(&row.charger) {
                summary.skipped_wh += amount_wh;
            } else if amount_wh > 0 {
                let member = row.member_id.unwrap_or_else(|| format!("#{}", row.driver));
                let reference = format_next_doubt_reference(&row.charger, &member, row.compensated_wh);
                let (key, correction) = (format!("#{}", row.driver), Correction { reference, reason: reason.into() });
                let outcome = Payments::new(self.treasury).make_good(&key, amount_wh as u32, &correction, time)?;
                summary.compensated_wh += outcome.compensated_wh;
                summary.cost_minor += outcome.cost_minor;
                drivers.insert(row.driver);
            }
        }
        Ok(CompensationSummary { driver_count: drivers.len(), ..summary })
    }

    /// Sets a new make-good against the driver's credit in doubt, as far as that is not compensated.
    pub(crate) fn compensate_doubts(self, payment: &Payment, driver: Option<DriverId>) -> Result<()> {
        let sql = "SELECT charger, name, max(0,
                       (SELECT coalesce(sum(in_doubt_wh), 0) FROM stranded_credit WHERE driver = ?1 AND charger = chargers.charger)
                       - (SELECT coalesce(sum(energy_wh), 0) FROM compensations WHERE driver = ?1 AND charger = chargers.charger))
                   FROM chargers WHERE standing != 'good' ORDER BY charger";
        let (mut doubts, mut amount_wh) =
            (self.treasury.query_rows::<(ChargerId, String, i64)>(sql, [driver])?, payment.amount_wh);
        let is_named =
            |name: &str| payment.match_key.starts_with(&compute_match_key(&format_doubt_reference(name, "")));
        if let Some(index) = doubts.iter().position(|(_, name, _)| is_named(name)) {
            doubts.swap(0, index);
            let (_, charger, uncompensated_wh) = doubts[0].clone();
            if amount_wh > uncompensated_wh {
                return Err(TreasuryError::ExcessiveCompensation { charger, amount_wh, uncompensated_wh });
            }
        }
        for (charger, _, uncompensated_wh) in doubts {
            let energy_wh = amount_wh.min(uncompensated_wh);
            let sql = "INSERT INTO doubt_make_goods SELECT ?1, ?2, ?3, ?4 WHERE ?4 > 0";
            self.treasury.execute(sql, (payment.id, charger, driver, energy_wh))?;
            amount_wh -= energy_wh;
        }
        Ok(())
    }

    pub(crate) fn describe_make_good(self, payment: &Payment) -> Result<MakeGoodOutcome> {
        let sql = "SELECT coalesce(sum(energy_wh), 0) FROM doubt_make_goods WHERE payment = ?";
        Ok(MakeGoodOutcome {
            cost_minor: payment.value_minor,
            compensated_wh: self.treasury.query_row(sql, [payment.id])?,
        })
    }
}
