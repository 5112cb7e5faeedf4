//! Money that goes back: voids, chargebacks and refunds.

use serde::{Deserialize, Serialize};

use crate::payments::{Payment, PaymentKind};
use crate::{Account, Result, Treasury, TreasuryError};

#[derive(Debug, Deserialize, Serialize)]
pub struct Reversal {
    pub member: String,
    pub name: Option<String>,
    pub amount_minor: i64,
    /// The credit that is cancelled.
    pub amount_wh: i64,
    /// What the member now owes. Their next bank payments repay it before they buy energy.
    pub debt_minor: i64,
}

impl Treasury {
    fn get_payment(&self, reference: &str) -> Result<Payment> {
        self.list_payments(reference)?.pop().ok_or_else(|| TreasuryError::UnknownPayment(reference.into()))
    }

    fn get_uncollected_payment(&self, reference: &str) -> Result<Payment> {
        let payment = self.list_payments(reference)?.pop().filter(|payment| payment.record.is_none());
        payment.ok_or_else(|| TreasuryError::NotVoidable(reference.into()))
    }

    /// Cancels an uncollected payment that was recorded in error. Importing the same row again changes nothing, and a
    /// corrected row may reuse the reference.
    pub fn void_payment(&self, reference: &str, time: i64) -> Result<Reversal> {
        let payment = self.get_uncollected_payment(reference)?;
        self.reverse_payment(&payment, "void", payment.kind.get_source(), &payment.reference, time)
    }

    /// Books the bank's reversal of a payment. Credit that has been collected cannot be taken back, so it becomes a debt.
    pub fn charge_back(&self, payment_id: &str, reversal_id: &str, time: i64) -> Result<Reversal> {
        let payment = require_money(self.get_payment(payment_id)?)?;
        self.reverse_payment(&payment, "charged back", payment.kind.get_source(), reversal_id, time)
    }

    /// Cancels an uncollected payment, and makes its amount payable to the member.
    pub fn refund_payment(&self, reference: &str, time: i64) -> Result<Reversal> {
        let payment = require_money(self.get_uncollected_payment(reference)?)?;
        let reversal = self.reverse_payment(&payment, "refunded", Account::RefundsOwed, &payment.reference, time)?;
        if payment.void_kind.is_none() {
            self.add_refund(&reversal, Some(&payment.reference))?;
        }
        Ok(reversal)
    }

    /// Repeating a reversal of the same `kind` changes nothing.
    fn reverse_payment(
        &self,
        payment: &Payment,
        kind: &str,
        account: Account,
        reference: &str,
        time: i64,
    ) -> Result<Reversal> {
        let (amount_wh, value_minor) =
            if payment.record.is_some() { (0, 0) } else { (payment.amount_wh, payment.value_minor) };
        match &payment.void_kind {
            Some(state) if state == kind => {}
            Some(state) => {
                return Err(TreasuryError::AlreadyReversed {
                    reference: payment.reference.clone(),
                    state: state.clone(),
                });
            }
            None => {
                let entry = self.begin_entry(kind, time).with_party(&payment.format_owner()).with_reference(reference);
                let debt_minor = payment.compute_repaid_minor() + payment.value_minor - value_minor;
                self.add_chargeback_debt(payment, (&entry, account), debt_minor, time)?;
                entry.with_energy(amount_wh).post(Account::UncollectedCredit, account, value_minor)?;
                let sql =
                    "UPDATE payments SET void_kind = ?, void_period = (SELECT period FROM open_period) WHERE id = ?";
                self.execute(sql, (kind, payment.id))?;
            }
        }
        self.describe_reversal(&payment.format_owner(), payment.amount_minor, amount_wh)
    }

    fn describe_reversal(&self, key: &str, amount_minor: i64, amount_wh: i64) -> Result<Reversal> {
        let member = self.get_member(key)?;
        let debt_minor = self.find_row("SELECT chargeback_minor FROM credit WHERE driver = ?", [member.driver])?;
        Ok(Reversal {
            member: member.format_key(),
            name: member.name,
            amount_minor,
            amount_wh,
            debt_minor: debt_minor.unwrap_or(0),
        })
    }

    /// Settles a closed account. What the member paid for its unspent credit, less any debt, becomes payable to them, or
    /// if `is_forfeited` the cooperative's income. Make-goods lapse, and a debt beyond the credit is a loss.
    pub fn refund_account(&self, member: &str, is_forfeited: bool, time: i64) -> Result<Reversal> {
        let driver = self.get_driver(member)?;
        if !self.get_member(member)?.is_closed {
            return Err(TreasuryError::NotClosed(member.into()));
        }
        let (lots, debt_minor) = self.change_credit(driver, time, |credit| {
            credit.removed_wh += credit.written_off.sum_energy_wh();
            (std::mem::take(&mut credit.written_off), std::mem::take(&mut credit.chargeback_minor))
        })?;
        let gift_minor: i64 = lots.0.iter().filter(|lot| lot.is_gift).map(|lot| lot.value_minor).sum();
        let bought_minor = lots.sum_value_minor() - gift_minor;
        let repaid_minor = debt_minor.min(bought_minor);
        let (kind, account) =
            if is_forfeited { ("forfeit", Account::ForfeitedCredit) } else { ("refund", Account::RefundsOwed) };
        let entry = self.begin_entry(kind, time).with_driver(driver)?;
        entry.post(Account::WrittenOffCredit, Account::MakeGoods, gift_minor)?;
        entry.post(Account::WrittenOffCredit, Account::Chargebacks, repaid_minor)?;
        entry.post(Account::Losses, Account::Chargebacks, debt_minor - repaid_minor)?;
        let reversal = self.describe_reversal(member, bought_minor - repaid_minor, lots.sum_energy_wh())?;
        entry.with_energy(reversal.amount_wh).post(Account::WrittenOffCredit, account, reversal.amount_minor)?;
        if !is_forfeited && reversal.amount_minor > 0 {
            self.add_refund(&reversal, None)?;
        }
        Ok(reversal)
    }

    fn add_refund(&self, reversal: &Reversal, reference: Option<&str>) -> Result<()> {
        let sql = "INSERT INTO payables SELECT NULL, 'refund', period, NULL, ?, ?, ?, ?, NULL FROM open_period";
        self.execute(sql, (&reversal.name, &reversal.member, reference, reversal.amount_minor)).map(drop)
    }
}

fn require_money(payment: Payment) -> Result<Payment> {
    match payment.kind {
        PaymentKind::Bank | PaymentKind::Desk => Ok(payment),
        PaymentKind::MakeGood | PaymentKind::Opening => Err(TreasuryError::UnknownPayment(payment.reference)),
    }
}
