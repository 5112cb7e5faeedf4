//! Withholds the payouts of convicted chargers. A late close is withheld exactly if its session's payment is.

use std::collections::BTreeSet;

use cowbridge_protocol::{ChargerId, compute_host_earnings};

use crate::accounting::hosts::Hosts;
use crate::accounting::payouts::PAYABLES_SQL;
use crate::accounting::sales::Session;
use crate::{Account, Journal, Payable, Prices, Result, SaleTermIndex, Treasury};

/// Marks a payable that returns a close which a transfer has deducted. It is never withheld.
const REIMBURSEMENT_REFERENCE: &str = "deducted close";

/// What one host has earned at one charger in a closed period.
struct Share {
    period: u32,
    charger: ChargerId,
    payee: Option<String>,
}

/// What the closes of sessions of earlier periods deduct from a share. Neither amount is positive.
struct LateCloses {
    /// For payments that the host has got.
    paid_minor: i64,
    withheld_minor: i64,
}

#[derive(Clone, Copy)]
pub(crate) struct Withholdings<'a> {
    treasury: &'a Treasury,
    time: i64,
}

impl<'a> Withholdings<'a> {
    pub fn new(treasury: &'a Treasury, time: i64) -> Self {
        Self { treasury, time }
    }

    /// See [`crate::Payouts::withhold_unpaid_payouts`]. A host's debt stays payable.
    pub fn withhold_unpaid_payouts(self) -> Result<()> {
        let sql = format!(
            "{PAYABLES_SQL} WHERE file_id IS NULL AND reference IS NULL
             AND (standing = 'convicted' OR (payables.charger, payables.period) IN (SELECT charger, period FROM undecided_late_sales))
             AND (SELECT released_minor FROM payouts WHERE period = payables.period AND charger = payables.charger) = 0
             ORDER BY period, id"
        );
        let mut changed_chargers = BTreeSet::new();
        for Payable { id, amount_minor, .. } in self.treasury.query_rows(&sql, [])? {
            // Any later payable of a share is a remainder from here, or a copy for a transfer that was paid twice.
            let sql = "SELECT period, charger, payee, (SELECT withheld_minor = 0 FROM payouts
                                                       WHERE period = own.period AND charger = own.charger)
                           AND NOT EXISTS (SELECT 1 FROM payables WHERE id < own.id
                                           AND (period, charger, payee) IS (own.period, own.charger, own.payee))
                       FROM payables AS own WHERE id = ?";
            let (period, charger, payee, is_original) = self.treasury.query_row(sql, [id])?;
            let share = Share { period, charger, payee };
            let mut withheld_minor = amount_minor.max(0);
            if is_original {
                let closes = self.sum_late_closes(&share)?;
                let earned_minor = amount_minor - closes.paid_minor - closes.withheld_minor;
                let unreimbursed_minor = (closes.withheld_minor + self.sum_reimbursed_minor(&share)?).min(0);
                withheld_minor = earned_minor.max(0) + unreimbursed_minor;
                if earned_minor <= 0 && unreimbursed_minor == 0 {
                    continue;
                }
            } else if withheld_minor == 0 {
                withheld_minor = self.compute_excess_debt_minor(&share)?.max(amount_minor);
                if withheld_minor == 0 {
                    continue;
                }
            }
            self.withhold_payable(id, charger, amount_minor)?;
            self.add_debt(&share, amount_minor - withheld_minor)?;
            changed_chargers.insert(charger);
        }
        changed_chargers.into_iter().try_for_each(|charger| self.reimburse_deducted_closes(charger))
    }

    /// Withholds the closes that transfers have deducted although their payments are now withheld, and makes as much
    /// payable to their hosts.
    pub fn reimburse_deducted_closes(self, charger: ChargerId) -> Result<()> {
        let sql = "SELECT DISTINCT period, payables.payee FROM payables JOIN payouts USING (period, charger)
                   WHERE charger = ? AND file_id != '' AND released_minor = 0 ORDER BY 1, 2";
        for (period, payee) in self.treasury.query_rows(sql, [charger])? {
            let share = Share { period, charger, payee };
            self.add_debt(&share, -self.compute_excess_debt_minor(&share)?)?;
        }
        Ok(())
    }

    fn sum_reimbursed_minor(self, share: &Share) -> Result<i64> {
        let sql = "SELECT coalesce(sum(amount_minor), 0) FROM payables
                   WHERE (period, charger, payee, reference) IS (?, ?, ?, ?)";
        self.treasury.query_row(sql, (share.period, share.charger, &share.payee, REIMBURSEMENT_REFERENCE))
    }

    /// Call it when `period` is closed. Its withheld payouts may contain closes of payments that the host has got.
    pub fn deduct_paid_closes(self, period: u32) -> Result<()> {
        let sql = "SELECT charger, payee FROM host_payouts WHERE period = ? AND withheld_minor != 0";
        for (charger, payee) in self.treasury.query_rows(sql, [period])? {
            let share = Share { period, charger, payee };
            self.add_debt(&share, self.sum_late_closes(&share)?.paid_minor)?;
        }
        Ok(())
    }

    /// Returns the closes that still count against the host although their payments have been withheld since, because
    /// their transfer has failed. It is not positive.
    fn compute_excess_debt_minor(self, share: &Share) -> Result<i64> {
        let sql = "SELECT amount_minor, id IN (SELECT payable FROM late_withholdings) FROM payables
                   WHERE (period, charger, payee) IS (?, ?, ?) AND reference IS NULL ORDER BY id";
        let payables: Vec<(i64, bool)> = self.treasury.query_rows(sql, (share.period, share.charger, &share.payee))?;
        let sql = "SELECT withheld_minor = 0 FROM payouts WHERE period = ? AND charger = ?";
        let has_original: bool = self.treasury.query_row(sql, (share.period, share.charger))?;
        let (original, remainders) = payables.split_at(payables.len().min(has_original.into()));
        let (closes, reimbursed_minor) = (self.sum_late_closes(share)?, self.sum_reimbursed_minor(share)?);
        let unreimbursed_minor = (closes.withheld_minor + reimbursed_minor).min(0);
        // An original that is not withheld contains all closes.
        if original.first().is_some_and(|payable| !payable.1) {
            return Ok(unreimbursed_minor);
        }
        let earned_minor = original.first().map_or(0, |payable| payable.0 - closes.paid_minor - closes.withheld_minor);
        let debt_minor: i64 = remainders.iter().filter(|payable| !payable.1).map(|payable| payable.0.min(0)).sum();
        Ok((debt_minor + reimbursed_minor - closes.paid_minor - earned_minor.min(0)).clamp(unreimbursed_minor, 0))
    }

    fn sum_late_closes(self, share: &Share) -> Result<LateCloses> {
        let sql = "SELECT * FROM sessions NOT INDEXED WHERE charger = ?1 AND close_period = ?2 AND period < ?2";
        let (tariffs, mut sums_thousandths) = (Prices::new(self.treasury).load_tariffs()?, [0_i64; 2]);
        for session in self.treasury.query_rows::<Session>(sql, (share.charger, share.period))? {
            let payee = Hosts::new(self.treasury).find_paid_host(&session)?;
            if payee.is_some() && payee != share.payee {
                continue;
            }
            // A forfeited payment stays withheld, and a released one does not.
            let sql = "SELECT (EXISTS (SELECT 1 FROM payouts WHERE period = sessions.period AND charger = ?1 AND withheld_minor != 0)
                               OR EXISTS (SELECT 1 FROM late_withholdings CROSS JOIN payables ON id = payable
                                          WHERE period = sessions.period AND charger = ?1 AND coalesce(payee = ?3, 1)))
                           AND coalesce((SELECT is_forfeited FROM payout_releases
                                         WHERE period > sessions.period AND charger = ?1 ORDER BY rowid LIMIT 1), 1)
                       FROM sessions WHERE charger = ?1 AND sequence = ?2";
            let is_withheld: bool = self.treasury.query_row(sql, (share.charger, session.sequence, &payee))?;
            let terms = SaleTermIndex::new(self.treasury).load_terms(&session)?;
            let base_payout_minor_per_kwh = tariffs.get_by_id(session.tariff).payout_minor_per_kwh;
            let [paid, kept] = [session.paid_wh, session.paid_wh - session.returned_wh.unwrap_or(0)]
                .map(|debit_wh| compute_host_earnings(debit_wh, &terms, base_payout_minor_per_kwh));
            sums_thousandths[usize::from(is_withheld)] += paid.payout_thousandths - kept.payout_thousandths;
        }
        let [paid_minor, withheld_minor] = sums_thousandths.map(|thousandths| -((thousandths + 500) / 1_000));
        Ok(LateCloses { paid_minor, withheld_minor })
    }

    /// Makes `amount_minor` payable, and subtracts it from what is withheld from `share`. A positive one is a
    /// reimbursement.
    fn add_debt(self, share: &Share, amount_minor: i64) -> Result<()> {
        if amount_minor == 0 {
            return Ok(());
        }
        let sql = "INSERT INTO payables (kind, period, charger, payee, amount_minor, reference)
                   VALUES ('payout', ?, ?, ?, ?, ?) RETURNING id";
        let add_payable = |minor: i64, reference: Option<&str>| {
            self.treasury.query_row::<i64>(sql, (share.period, share.charger, &share.payee, minor, reference))
        };
        self.withhold_payable(add_payable(-amount_minor, None)?, share.charger, -amount_minor)?;
        add_payable(amount_minor, (amount_minor > 0).then_some(REIMBURSEMENT_REFERENCE)).map(drop)
    }

    fn withhold_payable(self, id: i64, charger: ChargerId, amount_minor: i64) -> Result<()> {
        self.treasury.execute("UPDATE payables SET file_id = '' WHERE id = ?", [id])?;
        let sql = "INSERT INTO late_withholdings SELECT ?, count(*) FROM payout_releases WHERE charger = ?";
        self.treasury.execute(sql, (id, charger))?;
        let name: String = self.treasury.query_row("SELECT name FROM chargers WHERE charger = ?", [charger])?;
        let entry = Journal::new(self.treasury).begin_entry("payout withheld", self.time).with_party(&name);
        entry.post(Account::OwedToHosts, Account::WithheldPayouts, amount_minor)
    }
}
