//! What one driver's credit is worth, wherever the energy is held.

use cowbridge_balance::Lots;
use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::accounting::compensations::sum_bought_minor;
use crate::accounting::journal::EntryBuilder;
use crate::accounting::money::scale_rounded;
use crate::accounting::payouts::Repayment;
use crate::accounting::surplus::REVERSAL_KIND;
use crate::{Account, Compensations, Journal, Members, Prices, Result, Tariff, Treasury};

#[derive(Default, Deserialize, Serialize)]
pub(crate) struct DriverCredit {
    pub lots: Lots,
    /// In doubt, or left in a closed account.
    pub written_off: Lots,
    /// Used beyond all credit, at the price of its time. Once stored, a driver has either lots or an overdraft.
    pub overdraft: Lots,
    /// Refunded or forfeited, less overdrafts that were written off.
    pub removed_wh: i64,
    /// The overdrafts that were written off, as far as their advances have not been forgiven since.
    #[serde(default)]
    pub lost_wh: i64,
    /// What forgiven advances have given back, spent or not.
    #[serde(default)]
    pub forgiven: Lots,
    /// Whether sessions have used refunded credit. What their closes return has the price of an overdraft.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_cancelled_refund: bool,
    /// Owed for reversed payments.
    pub chargeback_minor: i64,
    /// The offset and the energy of what each refund of a dispute has removed from the driver's collected payments, in
    /// order. A negative offset lies in the opening balance.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disputed_ranges_wh: Vec<(i64, i64)>,
    /// The make-goods of the last of those ranges, which were refunded after the account was closed. Each has the value
    /// that its refund has booked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revisable_refunds_minor: Vec<(i64, i64)>,
}

impl DriverCredit {
    /// Removes `energy_wh`, overdrawing at `tariff` if necessary. Returns it, and the value of the overdrawn part.
    pub fn spend(&mut self, energy_wh: i64, tariff: Tariff) -> (Lots, i64) {
        self.lots.spend_energy(energy_wh, &mut self.overdraft, tariff.price_minor_per_kwh)
    }

    /// Returns what was granted less what sessions have used, plus what is forgiven.
    pub fn sum_undelivered_wh(&self) -> i64 {
        self.lots.sum_energy_wh() + self.written_off.sum_energy_wh() + self.removed_wh - self.overdraft.sum_energy_wh()
    }
}

#[derive(Clone, Copy)]
pub struct Credits<'a> {
    treasury: &'a Treasury,
}

impl<'a> Credits<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(crate) fn load_credit(self, driver: DriverId) -> Result<DriverCredit> {
        let state: Option<String> = self.treasury.find_row("SELECT state FROM credit WHERE driver = ?", [driver])?;
        Ok(state.map(|state| serde_json::from_str(&state)).transpose()?.unwrap_or_default())
    }

    /// First repays any overdraft, energy for energy. A difference in price is the cooperative's loss or gain.
    pub(crate) fn store_credit(self, driver: DriverId, mut credit: DriverCredit, time: i64) -> Result<()> {
        let (repayment, repaid) = credit.lots.repay_overdraft(&mut credit.overdraft);
        if let energy_wh @ 1.. = repayment.sum_energy_wh() {
            let owed_minor = repaid.sum_value_minor();
            let entry = Journal::new(self.treasury).begin_entry("overdraft repaid", time).with_driver(driver)?;
            entry.post(Account::PrepaidCredit, Account::Losses, repayment.sum_value_minor() - owed_minor)?;
            entry.with_energy(energy_wh).post(Account::PrepaidCredit, Account::Overdrafts, owed_minor)?;
        }
        let DriverCredit { lots, written_off, overdraft, .. } = &credit;
        let row = (
            driver,
            lots.sum_energy_wh(),
            lots.sum_value_minor(),
            written_off.sum_value_minor(),
            overdraft.sum_energy_wh(),
            overdraft.sum_value_minor(),
            credit.chargeback_minor,
            credit.sum_undelivered_wh(),
            serde_json::to_string(&credit)?,
        );
        self.treasury.execute("REPLACE INTO credit VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", row).map(drop)
    }

    pub(crate) fn change_credit<T>(
        self,
        driver: DriverId,
        time: i64,
        change: impl FnOnce(&mut DriverCredit) -> T,
    ) -> Result<T> {
        let mut credit = self.load_credit(driver)?;
        let value = change(&mut credit);
        self.store_credit(driver, credit, time).map(|()| value)
    }

    /// Takes energy out of the driver's credit without a session, against `account`.
    pub(crate) fn remove_credit(
        self,
        driver: DriverId,
        energy_wh: i64,
        kind: &str,
        account: Account,
        time: i64,
    ) -> Result<()> {
        let tariff = Prices::new(self.treasury).load_tariffs()?.get_at(time);
        let (lots, overdrawn_minor) = self.change_credit(driver, time, |credit| credit.spend(energy_wh, tariff))?;
        let entry = Journal::new(self.treasury).begin_entry(kind, time).with_driver(driver)?;
        entry.post(Account::Overdrafts, account, overdrawn_minor)?;
        entry.with_energy(energy_wh).post(Account::PrepaidCredit, account, lots.sum_value_minor() - overdrawn_minor)
    }

    /// Makes the money follow the energy that the balances show as written off. A closed account's overdraft lowers
    /// its unpaid refund, and is otherwise a loss, which credit that returns later repays.
    pub(crate) fn book_write_offs(self, time: i64) -> Result<()> {
        // The last term finds earlier write-offs, and refunds too. Their value cannot: a few watt-hours are worth 0.
        let sql = "SELECT driver, written_off_wh, is_closed FROM balances JOIN credit USING (driver)
                   WHERE iif(is_closed, credit_wh + overdraft_wh != 0,
                             written_off_wh != 0 OR undelivered_wh != credit_wh - overdraft_wh)";
        for (driver, target_wh, is_closed) in self.treasury.query_rows::<(DriverId, i64, bool)>(sql, [])? {
            let entry = Journal::new(self.treasury).begin_entry("write-off", time).with_driver(driver)?;
            let post = |lots: &Lots, debit, credit| {
                entry.clone().with_energy(lots.sum_energy_wh()).post(debit, credit, lots.sum_value_minor())
            };
            let mut credit = self.load_credit(driver)?;
            let recovered = credit.lots.take_oldest(credit.lost_wh);
            post(&recovered, Account::PrepaidCredit, Account::Losses)?;
            credit.removed_wh += recovered.sum_energy_wh();
            credit.lost_wh -= recovered.sum_energy_wh();
            let (previous_wh, overdraft_wh) = (credit.written_off.sum_energy_wh(), credit.overdraft.sum_energy_wh());
            let change_wh =
                if is_closed { credit.lots.sum_energy_wh() - overdraft_wh } else { target_wh - previous_wh };
            if change_wh == 0 && recovered.0.is_empty() {
                continue;
            }
            let (added, released) = (credit.lots.take_oldest(change_wh), credit.written_off.take_oldest(-change_wh));
            // Advances have used the credit that is now in doubt, so nothing covers them any more.
            let (uncovered, _) = credit.spend(
                change_wh.max(0) - added.sum_energy_wh(),
                Prices::new(self.treasury).load_tariffs()?.get_at(time),
            );
            let lost = credit.overdraft.take_newest(if is_closed { overdraft_wh - previous_wh } else { 0 });
            post(&added, Account::PrepaidCredit, Account::WrittenOffCredit)?;
            post(&uncovered, Account::Overdrafts, Account::WrittenOffCredit)?;
            post(&released, Account::WrittenOffCredit, Account::PrepaidCredit)?;
            post(&lost, Account::Losses, Account::Overdrafts)?;
            credit.written_off.append(added.0.into_iter().chain(uncovered.0));
            credit.lots.prepend(released);
            let cancelled_wh = self.cancel_refund(driver, &credit, lost.sum_energy_wh(), &entry)?;
            credit.removed_wh -= lost.sum_energy_wh();
            credit.lost_wh += lost.sum_energy_wh() - cancelled_wh;
            credit.has_cancelled_refund |= cancelled_wh > 0;
            self.store_credit(driver, credit, time)?;
        }
        Ok(())
    }

    /// Takes up to `used_wh` of refunded credit out of the account's unpaid refund, and out of its forfeit, which a later
    /// refund would pay. Returns that energy.
    fn cancel_refund(self, driver: DriverId, credit: &DriverCredit, used_wh: i64, entry: &EntryBuilder) -> Result<i64> {
        if used_wh == 0 {
            return Ok(0);
        }
        let owner = Members::new(self.treasury).get_owner(driver)?.format_key();
        let (forfeited_minor, refund) = (self.sum_forfeited_minor(&owner)?, Repayment::for_account(owner));
        let refund_minor = refund.sum_amounts(self.treasury)?.1.max(0);
        let unpaid_minor = refund_minor + forfeited_minor;
        let used = Compensations::new(self.treasury).list_refunded_lots(driver, credit)?.take_oldest(used_wh);
        let bought_minor = sum_bought_minor(&used);
        let (energy_wh, value_minor) = match bought_minor > unpaid_minor {
            true => (scale_rounded(used.sum_energy_wh(), unpaid_minor, bought_minor), unpaid_minor),
            false => (used.sum_energy_wh(), bought_minor),
        };
        let cancelled_minor = value_minor.min(refund_minor);
        entry.post(Account::RefundsOwed, Account::Losses, cancelled_minor)?;
        entry.post(Account::ForfeitedCredit, Account::Losses, value_minor - cancelled_minor)?;
        refund.add_amount(self.treasury, -cancelled_minor).map(|()| energy_wh)
    }

    /// Returns the debts of `member` that the account's refund has written off, and that nothing has recovered since.
    pub(crate) fn sum_lost_chargebacks_minor(self, member: &str) -> Result<i64> {
        let sql = "SELECT coalesce(sum(iif(debit = ?2, amount_minor, -amount_minor)), 0) FROM journal
                   WHERE party = ?1 AND (debit, credit) IN (VALUES (?2, ?3), (?3, ?2))
                   AND (kind, debit) != (?4, ?2)";
        self.treasury
            .query_row(sql, (member, Account::Losses.get_name(), Account::Chargebacks.get_name(), REVERSAL_KIND))
    }

    pub(crate) fn sum_forfeited_minor(self, member: &str) -> Result<i64> {
        let sql =
            "SELECT coalesce(sum(amount_minor * ((credit = ?2) - (debit = ?2))), 0) FROM journal WHERE party = ?1";
        self.treasury.query_row(sql, (member, Account::ForfeitedCredit.get_name()))
    }

    /// Returns the driver's credit in Wh according to the final ledger, and what it was bought for, both less any debt.
    pub fn sum_unspent_credit(self, driver: DriverId) -> Result<(i64, i64)> {
        self.treasury.query_row(
            "SELECT granted_wh - spent_wh - debt_wh + forgiven_wh,
                    coalesce(credit_minor + written_off_minor - overdraft_minor - chargeback_minor, 0)
             FROM balances LEFT JOIN credit USING (driver) WHERE driver = ?",
            [driver],
        )
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_balance::Lot;

    use super::*;

    /// Credit is in doubt while validators back a payment at a stopped log, until that payment becomes final.
    #[test]
    fn write_off_is_released_even_if_its_value_rounds_to_zero() {
        let directory = tempfile::tempdir().unwrap();
        let treasury = Treasury::create(&directory.path().join("treasury")).unwrap();
        Credits::new(&treasury)
            .change_credit(DriverId(0), 0, |credit| credit.lots.append([Lot::new(50_000, 2_000, false)]))
            .unwrap();
        for written_off_wh in [7_000, 0, 7, 0] {
            treasury.execute("REPLACE INTO balances (driver, written_off_wh) VALUES (0, ?)", [written_off_wh]).unwrap();
            Credits::new(&treasury).book_write_offs(0).unwrap();
            assert_eq!(
                Credits::new(&treasury).load_credit(DriverId(0)).unwrap().lots.sum_energy_wh(),
                50_000 - written_off_wh
            );
        }
    }
}
