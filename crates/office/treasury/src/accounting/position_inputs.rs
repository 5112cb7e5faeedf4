//! Reads the inputs of a member's position. Triggers mark the member whenever one of these tables changes.

use cowbridge_balance::{Lot, Lots};
use cowbridge_protocol::DriverId;
use serde::Deserialize;

use crate::accounting::inflows::Inflows;
use crate::accounting::money::Tariffs;
use crate::accounting::payouts::Repayment;
use crate::accounting::position::{AccountState, PositionInputs, RefundedDispute, Supply};
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{MemberRow, Periods, Prices, Result, Treasury};

/// Period 0 has the sessions of the closed periods that precede the books in money.
const USAGE_SQL: &str = "
    SELECT delivered_wh, billed_minor - forgiven_minor AS billed_minor, forgiven_wh,
           min(forgiven_wh, closed_forgiven_wh) AS closed_forgiven_wh
    FROM (SELECT coalesce(sum(delivered_wh), 0) AS delivered_wh, coalesce(sum(cost_minor), 0) AS billed_minor
          FROM driver_totals WHERE period IN (SELECT 0 UNION ALL SELECT period FROM all_periods) AND driver = ?1),
         (SELECT coalesce(sum(energy_wh), 0) AS forgiven_wh, coalesce(sum(value_minor), 0) AS forgiven_minor,
                 coalesce(sum(energy_wh * (period < ?2)), 0) AS closed_forgiven_wh
          FROM forgiven_debts WHERE driver = ?1)";

/// What a driver's sessions and forgiven advances add up to.
#[derive(Deserialize)]
pub(crate) struct Usage {
    pub delivered_wh: i64,
    /// Less the value of what is forgiven.
    billed_minor: i64,
    pub forgiven_wh: i64,
    /// The part of `forgiven_wh` that precedes the sessions of the open period.
    pub closed_forgiven_wh: i64,
}

#[derive(Deserialize)]
struct GrantedDispute {
    owner: String,
    reference: String,
    /// Never before the session, even if its charger's clock is ahead.
    decision_time: i64,
    start_time: Option<i64>,
    /// The make-good, less what the session's close has returned since.
    energy_wh: i64,
    is_refunded: bool,
}

/// A refund that the position decides, and what `payables` holds of it.
pub(crate) struct BookedRefund {
    pub repayment: Repayment,
    pub amount_minor: i64,
    /// The part that can no longer be cancelled.
    paid_minor: i64,
}

pub(crate) struct InputReader<'a> {
    treasury: &'a Treasury,
    pub tariffs: Tariffs,
    pub period: u32,
}

impl<'a> InputReader<'a> {
    pub fn new(treasury: &'a Treasury) -> Result<Self> {
        let tariffs = Prices::new(treasury).load_tariffs()?;
        Ok(Self { treasury, tariffs, period: Periods::new(treasury).resolve_period(None)? })
    }

    /// The first price values an opening balance.
    pub fn build_opening_lot(&self, energy_wh: i64) -> Lot {
        Lot::from_price(energy_wh, self.tariffs.get_by_id(1).price_minor_per_kwh)
    }

    pub fn read_supply(&self, driver: DriverId) -> Result<Supply> {
        let sql = "SELECT opening_wh, coalesce(made_good_wh, 0), lots
                   FROM balances LEFT JOIN missing_credit USING (driver) LEFT JOIN surplus_credit USING (driver)
                   WHERE driver = ?";
        let (opening_wh, missing_wh, surplus_json): (i64, i64, Option<String>) =
            self.treasury.find_row(sql, [driver])?.unwrap_or_default();
        let surplus: Lots = surplus_json.map(|json| serde_json::from_str(&json)).transpose()?.unwrap_or_default();
        let missing = if missing_wh > 0 { self.read_missing_lots(driver, missing_wh)? } else { Lots::default() };
        let (surplus_minor, missing_minor) = (surplus.sum_value_minor(), missing.sum_value_minor());
        let mut supply = Supply { surplus_minor, missing_minor, ..Supply::default() };
        // Equal lots stay apart: merging them would change the rounding of earlier sessions.
        let mut push_lot = |mut lot: Lot, returned_wh: i64| {
            supply.lots.0.extend((lot.energy_wh > 0).then_some(lot));
            let original = lot.split_off(lot.energy_wh - returned_wh);
            supply.original_lots.0.extend((original.energy_wh > 0).then_some(original));
        };
        push_lot(self.build_opening_lot(opening_wh), 0);
        for inflow in Inflows::new(self.treasury).list_inflows(driver)? {
            push_lot(Lot::new(inflow.energy_wh, inflow.value_minor, inflow.is_make_good), inflow.returned_wh);
        }
        missing.0.into_iter().chain(surplus.0).for_each(|lot| push_lot(lot, 0));
        Ok(supply)
    }

    /// Returns `energy_wh` of the credit whose record is lost. A payment for it takes the place of a make-good.
    fn read_missing_lots(&self, driver: DriverId, energy_wh: i64) -> Result<Lots> {
        let sql = "SELECT amount_wh, value_minor, kind = 'make_good' FROM payments
                   WHERE record = ?2 AND (member_id = (SELECT member_id FROM members WHERE driver = ?1) OR driver = ?1)
                   ORDER BY reference LIKE 'LOST-%', id DESC";
        let rows = self.treasury.query_rows(sql, (driver, MISSING_RECORD))?.into_iter();
        let lots = rows.map(|(energy_wh, value_minor, is_gift)| Lot::new(energy_wh, value_minor, is_gift));
        Ok(Lots(lots.collect()).slice(0..energy_wh))
    }

    pub fn read_usage(&self, driver: DriverId) -> Result<Usage> {
        self.treasury.query_row(USAGE_SQL, (driver, self.period))
    }

    /// Returns `energy_wh` of the driver's newest sessions, each at the price of its time.
    fn read_overdraft(&self, driver: DriverId, energy_wh: i64) -> Result<Lots> {
        let sql = "SELECT paid_wh - coalesce(returned_wh, 0), tariff FROM sessions WHERE period = ? AND driver = ?
                   ORDER BY start_time DESC, charger DESC, sequence DESC";
        let (mut lots, mut rest_wh) = (Lots::default(), energy_wh);
        for period in (1..=self.period).rev() {
            if rest_wh <= 0 {
                break;
            }
            for (delivered_wh, tariff) in self.treasury.query_rows::<(i64, u32)>(sql, (period, driver))? {
                let lot =
                    Lot::from_price(delivered_wh.min(rest_wh), self.tariffs.get_by_id(tariff).price_minor_per_kwh);
                rest_wh -= lot.energy_wh;
                lots.0.extend((lot.energy_wh > 0).then_some(lot));
            }
        }
        lots.0.reverse();
        Ok(lots)
    }

    /// Returns the value of the first `used_wh` that the driver spends of `supply` and beyond it.
    pub fn value_used_energy(&self, driver: DriverId, supply: &Lots, used_wh: i64) -> Result<i64> {
        let overdraft = self.read_overdraft(driver, used_wh - supply.sum_energy_wh())?;
        Ok(supply.slice(0..used_wh).sum_value_minor() + overdraft.sum_value_minor())
    }

    fn list_granted_disputes(&self, driver: Option<DriverId>) -> Result<Vec<GrantedDispute>> {
        let sql = "SELECT coalesce(member_id, '#' || payments.driver) AS owner, reference,
                          max(record_time, coalesce(start_time, 0)) AS decision_time,
                          start_time, void_kind IS 'refunded' AS is_refunded,
                          max(0, made_good_wh - max(0, coalesce(billed_wh - paid_wh + returned_wh, 0))) AS energy_wh
                   FROM disputes CROSS JOIN payments ON id = payment CROSS JOIN chargers ON name = disputes.charger
                   LEFT JOIN sessions ON (sessions.charger, sessions.sequence, sessions.driver)
                       = (chargers.charger, disputes.sequence, disputes.driver)
                   WHERE disputes.driver = ? AND void_kind IS NOT 'void' ORDER BY record_time, id";
        self.treasury.query_rows(sql, [driver])
    }

    /// Returns what the driver's sessions after `time` have used, less what disputes give back of them as credit.
    fn sum_later_wh(&self, driver: Option<DriverId>, time: i64, returned: &[GrantedDispute]) -> Result<i64> {
        let sql = "SELECT coalesce(sum(paid_wh - coalesce(returned_wh, 0)), 0) FROM sessions
                   WHERE period IN (SELECT period FROM all_periods) AND driver = ? AND start_time > ?";
        let later = returned.iter().filter(|dispute| dispute.start_time > Some(time));
        Ok(self.treasury.query_row::<i64>(sql, (driver, time))? - later.map(|dispute| dispute.energy_wh).sum::<i64>())
    }

    /// Returns the member's refunds in `payables` as (reference, amount, unpaid amount). The transfers of a lost payment
    /// file are negative payables without a reference, which change only what is unpaid.
    fn list_booked_refunds(&self, owner: &MemberRow) -> Result<Vec<(Option<String>, i64, i64)>> {
        let sql = "SELECT reference, sum(amount_minor) + iif(reference NOT NULL, 0, (
                           SELECT coalesce(sum(amount_minor), 0) FROM lost_transfers WHERE kind = 'refund' AND holder = ?1)),
                          sum(amount_minor * (file_id IS NULL))
                   FROM payables WHERE kind = 'refund' AND member_id IN (?1, '#' || ?2) GROUP BY reference";
        self.treasury.query_rows(sql, (&owner.member_id, owner.driver))
    }

    /// Returns the inputs, and the refunds in the order of `Position::refunds_minor`.
    pub fn read_inputs(&self, owner: &MemberRow) -> Result<(PositionInputs, Vec<BookedRefund>)> {
        let sql = "SELECT (SELECT coalesce(sum(iif(void_kind IS NULL, (kind = 'bank') * (value_minor - amount_minor),
                                                   (record NOT NULL AND record NOT IN (SELECT record FROM surplus_grants))
                                                   * value_minor)), 0)
                           FROM payments WHERE member_id = ?1 OR driver = ?2)
                        + (SELECT coalesce(sum(value_minor), 0) FROM grants CROSS JOIN surplus_grants USING (record)
                           WHERE EXISTS (SELECT 1 FROM surplus_grants) AND driver = ?2)
                        + (SELECT coalesce(sum(amount_minor), 0) FROM reclaimed_refunds WHERE member IN (?1, '#' || ?2))
                        + (SELECT coalesce(sum(amount_minor), 0) FROM balance_entries
                           WHERE kind = 'debt' AND (driver = ?2 OR member_id = ?1 AND +driver IS NULL)),
                          EXISTS (SELECT 1 FROM phones WHERE driver = ?2)";
        let (debt_minor, has_shared_balance) = self.treasury.query_row(sql, (&owner.member_id, owner.driver))?;
        let (mut inputs, mut forgiven_wh) =
            (PositionInputs { debt_minor, has_shared_balance, ..PositionInputs::default() }, 0);
        if let Some(driver) = owner.driver {
            let sql = "SELECT CASE WHEN NOT is_closed THEN 'open' WHEN is_forfeited THEN 'forfeited'
                                   WHEN NOT is_forfeited THEN 'refunded' ELSE 'closed' END, written_off_wh
                       FROM balances LEFT JOIN settlements USING (driver) WHERE driver = ?";
            let (state, in_doubt_wh): (AccountState, i64) = self.treasury.find_row(sql, [driver])?.unwrap_or_default();
            let (supply, usage) = (self.read_supply(driver)?, self.read_usage(driver)?);
            let Usage { delivered_wh, billed_minor, closed_forgiven_wh, .. } = usage;
            let used_wh = delivered_wh - usage.forgiven_wh;
            let overdraft = self.read_overdraft(driver, used_wh - supply.lots.sum_energy_wh())?;
            inputs = PositionInputs {
                state,
                supply,
                delivered_wh,
                closed_forgiven_wh,
                used_wh,
                billed_minor,
                overdraft,
                in_doubt_wh,
                ..inputs
            };
            forgiven_wh = usage.forgiven_wh;
        }
        // Few members have either, and the full queries cost as much as the rest of a position.
        let sql = "SELECT EXISTS (SELECT 1 FROM payables WHERE member_id = ?1 OR member_id = '#' || ?2),
                          EXISTS (SELECT 1 FROM disputes WHERE driver = ?2)";
        let (has_refunds, has_disputes) = self.treasury.query_row(sql, (&owner.member_id, owner.driver))?;
        let rows = if has_refunds { self.list_booked_refunds(owner)? } else { Vec::new() };
        let disputes = if has_disputes { self.list_granted_disputes(owner.driver)? } else { Vec::new() };
        let find_refund = |repayment: Repayment| {
            let row = rows.iter().find(|row| row.0 == repayment.reference);
            let (amount_minor, unpaid_minor) = row.map_or((0, 0), |row| (row.1, row.2));
            BookedRefund { repayment, amount_minor, paid_minor: amount_minor - unpaid_minor.max(0) }
        };
        let (refunded, returned): (Vec<_>, Vec<_>) = disputes.into_iter().partition(|dispute| dispute.is_refunded);
        inputs.returned_wh = returned.iter().map(|dispute| dispute.energy_wh).sum();
        let mut refunds = Vec::new();
        for GrantedDispute { owner: key, reference, decision_time, energy_wh, .. } in refunded {
            // Forgiveness undoes the newest spending.
            let later_wh = (self.sum_later_wh(owner.driver, decision_time, &returned)? - forgiven_wh).max(0);
            let paid_minor = refunds.push_mut(find_refund(Repayment::for_reference(key, reference))).paid_minor;
            inputs.refunded_disputes.push(RefundedDispute { energy_wh, later_wh, paid_minor });
        }
        inputs.paid_overpayment_minor =
            refunds.push_mut(find_refund(Repayment::for_overpayment(owner.format_key()))).paid_minor;
        inputs.paid_account_minor =
            refunds.push_mut(find_refund(Repayment::for_account(owner.format_key()))).paid_minor;
        Ok((inputs, refunds))
    }
}
