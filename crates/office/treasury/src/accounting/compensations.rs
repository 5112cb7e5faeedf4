//! Make-goods that return a member's own credit: for credit in doubt, and for a disputed session. Unlike a gift, such
//! credit is refunded, and what it compensates is neither replaced nor refunded.

use cowbridge_balance::{Lot, Lots};
use cowbridge_protocol::{ChargerId, DriverId};
use serde::{Deserialize, Serialize};

use crate::accounting::credit::DriverCredit;
use crate::accounting::payments::Payment;
use crate::{Prices, Result, Treasury, TreasuryError, compute_match_key};

#[derive(Debug, Deserialize, Serialize)]
pub struct MakeGoodOutcome {
    pub cost_minor: i64,
    /// The part that compensates credit in doubt. The rest is a gift.
    pub compensated_wh: i64,
}

/// Returns a reference that limits its make-good to the credit in doubt at `charger`.
pub fn format_doubt_reference(charger: &str, suffix: &str) -> String {
    format!("in doubt/{charger}/{suffix}")
}

/// The energy, the value, whether it is a make-good, and the energy that returns the member's own credit.
type CollectedPayment = (i64, i64, bool, i64);

/// Returns the part of a payment that was bought or given, and compensates nothing.
fn build_original_lot((energy_wh, value_minor, is_gift, returned_wh): CollectedPayment) -> Lot {
    Lot::new(energy_wh, value_minor, is_gift).split_off(energy_wh - returned_wh)
}

pub(crate) fn sum_bought_minor(lots: &Lots) -> i64 {
    lots.0.iter().filter(|lot| !lot.is_gift).map(|lot| lot.value_minor).sum()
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

    /// Returns the compensation for credit that is no longer in doubt at `charger`, because its session became final.
    pub(crate) fn sum_excess_wh(self, driver: DriverId, charger: &str) -> Result<i64> {
        let sql = "SELECT max(0, coalesce(sum(energy_wh), 0)) FROM chargers JOIN (
                       SELECT driver, charger, energy_wh FROM compensations
                       UNION ALL SELECT driver, charger, -in_doubt_wh FROM stranded_credit) USING (charger)
                   WHERE driver = ? AND name = ?";
        self.treasury.query_row(sql, (driver, charger))
    }

    fn list_collected_payments(self, driver: DriverId) -> Result<Vec<CollectedPayment>> {
        let sql = "SELECT amount_wh, value_minor, kind = 'make_good', iif(
                       id IN (SELECT payment FROM disputes WHERE driver = ?1), amount_wh,
                       (SELECT coalesce(sum(energy_wh), 0) FROM doubt_make_goods WHERE payment = id))
                   FROM payments WHERE (member_id = (SELECT member_id FROM members WHERE driver = ?1) OR driver = ?1)
                   AND record NOT NULL ORDER BY record";
        self.treasury.query_rows(sql, [driver])
    }

    fn sum_compensated_wh(self, driver: DriverId) -> Result<i64> {
        self.treasury.query_row("SELECT coalesce(sum(energy_wh), 0) FROM compensations WHERE driver = ?", [driver])
    }

    /// Returns the driver's opening balance, payments and gifts, less what refunds of disputes have paid or let lapse.
    /// Also returns the energy of the opening balance, which stands for all credit without a payment.
    fn list_original_lots(self, driver: DriverId, credit: &DriverCredit) -> Result<(Lots, i64)> {
        let sql = "SELECT granted_wh - (SELECT coalesce(sum(amount_wh), 0) FROM grants WHERE driver = ?1 AND kind = 'forgiveness')
                   FROM balances WHERE driver = ?1";
        let (granted_wh, payments) =
            (self.treasury.find_row::<i64>(sql, [driver])?.unwrap_or(0), self.list_collected_payments(driver)?);
        let opening_wh = (granted_wh - payments.iter().map(|payment| payment.0).sum::<i64>()).max(0);
        let mut lots = Lots::default();
        lots.append([self.build_opening_lot(opening_wh)?]);
        lots.append(payments.into_iter().map(build_original_lot));
        for &(offset_wh, energy_wh) in &credit.disputed_ranges_wh {
            let older = lots.take_oldest(opening_wh + offset_wh);
            lots.take_oldest(energy_wh);
            lots.prepend(older);
        }
        Ok((lots, opening_wh))
    }

    fn build_opening_lot(self, energy_wh: i64) -> Result<Lot> {
        Ok(Lot::from_price(energy_wh, Prices::new(self.treasury).load_tariffs()?.get_by_id(1).price_minor_per_kwh))
    }

    /// Returns what the refund of a dispute's make-good pays. Without the disputed session, the credit that was spent
    /// last would be left, so that is refunded, at its own price and only once. Gifts and overdrafts were never bought.
    ///
    /// Also returns the energy that lapses.
    pub(crate) fn take_disputed_value_minor(
        self,
        driver: DriverId,
        credit: &mut DriverCredit,
        make_good: &Payment,
        earlier_lapsed_wh: i64,
    ) -> Result<(i64, i64)> {
        // A session that has used credit whose refund was paid counts as an overdraft.
        let overdrawn_wh = (-credit.sum_undelivered_wh()).max(credit.lost_wh);
        // A forgiven advance was not bought either. Its lapse cancels the surplus credit that the member owes for it.
        let sql = "SELECT energy_wh FROM disputed_forgiveness WHERE driver = ?";
        let unpaid_wh = overdrawn_wh + self.treasury.find_row::<i64>(sql, [driver])?.unwrap_or(0);
        let lapsed_wh = (unpaid_wh - earlier_lapsed_wh).clamp(0, make_good.amount_wh);
        let sql = "UPDATE disputes SET lapsed_wh = ?1 WHERE payment = ?2 AND lapsed_wh != ?1";
        self.treasury.execute(sql, (lapsed_wh, make_good.id))?;
        let (mut lots, opening_wh) = self.list_original_lots(driver, credit)?;
        lots.take_newest(credit.sum_undelivered_wh() + overdrawn_wh - self.sum_compensated_wh(driver)?);
        let disputed = lots.take_newest(make_good.amount_wh - lapsed_wh);
        credit.disputed_ranges_wh.push((lots.sum_energy_wh() - opening_wh, disputed.sum_energy_wh()));
        Ok((sum_bought_minor(&disputed), lapsed_wh))
    }

    /// Returns what has lapsed of the driver's refunded make-goods.
    pub(crate) fn sum_lapsed_wh(self, driver: DriverId) -> Result<i64> {
        self.treasury.query_row("SELECT coalesce(sum(lapsed_wh), 0) FROM disputes WHERE driver = ?", [driver])
    }

    /// Repeats [`Self::take_disputed_value_minor`] for the driver's revisable refunds. Returns each make-good with its
    /// present value.
    pub(crate) fn retake_disputed_values_minor(
        self,
        driver: DriverId,
        credit: &mut DriverCredit,
    ) -> Result<Vec<(Payment, i64)>> {
        let (mut make_goods, mut revisable_lapsed_wh) = (Vec::new(), 0);
        for &(id, _) in &credit.revisable_refunds_minor {
            make_goods.push(self.treasury.query_row::<Payment>("SELECT * FROM payments WHERE id = ?", [id])?);
            revisable_lapsed_wh +=
                self.treasury.query_row::<i64>("SELECT lapsed_wh FROM disputes WHERE payment = ?", [id])?;
            credit.disputed_ranges_wh.pop();
        }
        let (mut earlier_wh, mut values_minor) = (self.sum_lapsed_wh(driver)? - revisable_lapsed_wh, Vec::new());
        for make_good in make_goods {
            let (value_minor, lapsed_wh) = self.take_disputed_value_minor(driver, credit, &make_good, earlier_wh)?;
            earlier_wh += lapsed_wh;
            values_minor.push((make_good, value_minor));
        }
        Ok(values_minor)
    }

    /// Returns the last `energy_wh` of [`Self::list_original_lots`]. What they lack counts at the opening price.
    fn list_unspent_lots(self, driver: DriverId, credit: &DriverCredit, energy_wh: i64) -> Result<Lots> {
        let mut lots = Lots::default();
        lots.append([self.build_opening_lot(energy_wh)?]);
        lots.append(self.list_original_lots(driver, credit)?.0.0);
        Ok(lots.take_newest(energy_wh))
    }

    /// Returns the credit that refunds and forfeits of a closed account have settled.
    pub(crate) fn list_refunded_lots(self, driver: DriverId, credit: &DriverCredit) -> Result<Lots> {
        self.list_unspent_lots(driver, credit, credit.removed_wh + credit.lost_wh - self.sum_compensated_wh(driver)?)
    }

    /// Returns what the member has paid for the written-off lots of a closed account.
    ///
    /// After a compensation, that is what would be left of their payments and gifts if neither it nor its
    /// cause had happened: the newest of them, at their own prices.
    pub(crate) fn compute_refundable_minor(self, driver: DriverId, credit: &DriverCredit) -> Result<i64> {
        let (payments, compensated_wh) = (self.list_collected_payments(driver)?, self.sum_compensated_wh(driver)?);
        let refunded_wh = (credit.removed_wh + credit.lost_wh).max(0);
        if compensated_wh == 0
            && credit.disputed_ranges_wh.is_empty()
            && payments.iter().all(|&(.., returned_wh)| returned_wh == 0)
            && !credit.has_cancelled_refund
        {
            return Ok(sum_bought_minor(&credit.written_off));
        }
        let unspent_wh = refunded_wh + credit.written_off.sum_energy_wh();
        let mut unspent = self.list_unspent_lots(driver, credit, unspent_wh - compensated_wh)?;
        unspent.take_newest(refunded_wh - compensated_wh);
        Ok(sum_bought_minor(&unspent))
    }
}
