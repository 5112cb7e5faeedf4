//! Money that goes back: voids, chargebacks and refunds.

use serde::{Deserialize, Serialize};

use crate::accounting::payments::Payment;
use crate::accounting::payouts::Repayment;
use crate::{Account, DisputeError, Disputes, Journal, Members, Payments, Positions, Result, Treasury, TreasuryError};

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

/// Changes payments. [`crate::banking::Decisions`] keeps their bank transactions in step.
#[derive(Clone, Copy)]
pub struct Reversals<'a> {
    treasury: &'a Treasury,
    time: i64,
}

impl<'a> Reversals<'a> {
    pub fn new(treasury: &'a Treasury, time: i64) -> Self {
        Self { treasury, time }
    }

    pub(crate) fn get_payment(self, reference: &str) -> Result<Payment> {
        Payments::new(self.treasury)
            .list_payments(reference)?
            .pop()
            .ok_or_else(|| TreasuryError::UnknownPayment(reference.into()))
    }

    pub(crate) fn get_uncollected_payment(self, reference: &str) -> Result<Payment> {
        let payment =
            Payments::new(self.treasury).list_payments(reference)?.pop().filter(|payment| payment.record.is_none());
        payment.ok_or_else(|| TreasuryError::NotVoidable(reference.into()))
    }

    pub(crate) fn refund_payment(self, reference: &str) -> Result<Reversal> {
        let payment = self.get_uncollected_payment(reference)?;
        if Disputes::new(self.treasury).has_make_good(&payment)? {
            return self.refund_dispute(&payment);
        }
        let payment = payment.require_money()?;
        if payment.void_kind.is_none() {
            Repayment::for_payment(&payment).add_amount(self.treasury, payment.amount_minor)?;
        }
        self.reverse_payment(&payment, "refunded", Account::RefundsOwed, &payment.reference)
    }

    /// Turns the make-good of a dispute into a refund, whose amount is part of the member's position.
    fn refund_dispute(self, payment: &Payment) -> Result<Reversal> {
        let (treasury, key) = (self.treasury, payment.format_owner());
        self.reverse_payment(payment, "refunded", Account::MakeGoods, &payment.reference)?;
        let owner = Members::new(treasury).get_member(&key)?;
        // An overdraft was never bought, so its refund is 0, and an active member would still owe it.
        let overdraft_wh = Positions::new(treasury).load_position(owner.driver)?.overdraft.sum_energy_wh();
        if payment.void_kind.is_none() && overdraft_wh > 0 && owner.block_time.is_none() {
            return Err(DisputeError::Overdrawn { member: key, overdraft_wh }.into());
        }
        self.describe_reversal(&key, Repayment::for_payment(payment).sum_amounts(treasury)?.0, payment.amount_wh)
    }

    /// Repeating a reversal of the same `kind` changes nothing.
    pub(crate) fn reverse_payment(
        self,
        payment: &Payment,
        kind: &str,
        account: Account,
        reference: &str,
    ) -> Result<Reversal> {
        let Self { treasury, time } = self;
        match payment.void_kind.clone() {
            Some(state) if state == kind => return self.describe_payment(payment),
            Some(state) => return Err(TreasuryError::AlreadyReversed { reference: payment.reference.clone(), state }),
            None => {}
        }
        let (amount_wh, value_minor) =
            if payment.record.is_some() { (0, 0) } else { (payment.amount_wh, payment.value_minor) };
        let entry = Journal::new(treasury)
            .begin_entry(kind, time)
            .with_party(&payment.format_owner())
            .with_reference(reference);
        let debt_minor = payment.compute_repaid_minor() + payment.value_minor - value_minor;
        entry.post(Account::Chargebacks, account, debt_minor)?;
        entry.with_energy(amount_wh).post(Account::UncollectedCredit, account, value_minor)?;
        let sql = "UPDATE payments SET void_kind = ?, void_period = (SELECT period FROM open_period) WHERE id = ?";
        treasury.execute(sql, (kind, payment.id))?;
        self.describe_payment(payment)
    }

    pub(crate) fn describe_payment(self, payment: &Payment) -> Result<Reversal> {
        let amount_wh = if payment.record.is_some() { 0 } else { payment.amount_wh };
        self.describe_reversal(&payment.format_owner(), payment.amount_minor, amount_wh)
    }

    pub fn describe_reversal(self, key: &str, amount_minor: i64, amount_wh: i64) -> Result<Reversal> {
        let member = Members::new(self.treasury).get_member(key)?;
        let debt_minor = Positions::new(self.treasury).compute_receivable_minor(&member, self.time)?;
        Ok(Reversal { member: member.format_key(), name: member.name, amount_minor, amount_wh, debt_minor })
    }

    /// Decides on a closed account. What the member paid for its unspent credit, less any debt, is payable to them, or
    /// if `is_forfeited` the cooperative's income. Gifts lapse, and a debt beyond the credit is a loss. The decision
    /// also covers what arrives later. Returns what it has changed.
    ///
    /// A refund undoes an earlier forfeit, and a forfeit an unpaid refund.
    pub fn refund_account(self, member: &str, is_forfeited: bool) -> Result<Reversal> {
        let (Self { treasury, time }, positions) = (self, Positions::new(self.treasury));
        let owner = Members::new(treasury).get_member(member)?;
        if !owner.has_phone() {
            return Err(TreasuryError::NoCreditToRefund(member.into()));
        }
        let driver = Members::new(treasury).get_driver(member)?;
        if !owner.is_closed {
            return Err(TreasuryError::NotClosed(member.into()));
        }
        let update_totals = || -> Result<(i64, i64)> {
            positions.update_positions(time)?;
            let terms = positions.load_position(Some(driver))?.terms;
            let refund_minor = Repayment::for_account(owner.format_key()).sum_amounts(treasury)?.0;
            Ok((if is_forfeited { terms.forfeited_minor } else { refund_minor }, terms.settled_wh))
        };
        let (previous_minor, previous_wh) = update_totals()?;
        treasury.execute("REPLACE INTO settlements VALUES (?, ?)", (driver, is_forfeited))?;
        positions.mark_driver(driver)?;
        let (amount_minor, amount_wh) = update_totals()?;
        self.describe_reversal(member, amount_minor - previous_minor, amount_wh - previous_wh)
    }
}
