//! Money that goes back: voids, chargebacks and refunds.

use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::accounting::credit::DriverCredit;
use crate::accounting::journal::EntryBuilder;
use crate::accounting::payments::Payment;
use crate::accounting::payouts::Repayment;
use crate::{
    Account, Compensations, Credits, DisputeError, Disputes, Journal, LostRepayments, Members, Payments, Result,
    Treasury, TreasuryError,
};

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

    /// Refunds the make-good of a dispute like the credit of a closed account: what was not bought lapses, and the rest
    /// first repays any chargeback, even one that the account's refund has written off.
    fn refund_dispute(self, payment: &Payment) -> Result<Reversal> {
        let (Self { treasury, time }, owner, refund) = (self, payment.format_owner(), Repayment::for_payment(payment));
        self.reverse_payment(payment, "refunded", Account::RefundsOwed, &payment.reference)?;
        if payment.void_kind.is_none() {
            let driver = Members::new(treasury).get_driver(&owner)?;
            // What lapses makes up for an overdraft only if that is written off, and an active member would still owe it.
            let overdraft_wh = Credits::new(treasury).load_credit(driver)?.overdraft.sum_energy_wh();
            if overdraft_wh > 0 && Members::new(treasury).get_member(&owner)?.block_time.is_none() {
                return Err(DisputeError::Overdrawn { member: owner, overdraft_wh }.into());
            }
            let (compensations, mut credit) =
                (Compensations::new(treasury), Credits::new(treasury).load_credit(driver)?);
            let earlier_lapsed_wh = compensations.sum_lapsed_wh(driver)?;
            let (bought_minor, _) =
                compensations.take_disputed_value_minor(driver, &mut credit, payment, earlier_lapsed_wh)?;
            if Members::new(treasury).get_member(&owner)?.is_closed {
                credit.revisable_refunds_minor.push((payment.id, bought_minor));
            }
            self.begin_refund_entry(payment).post(
                Account::RefundsOwed,
                Account::MakeGoods,
                payment.value_minor - bought_minor,
            )?;
            self.add_dispute_refund(payment, &mut credit, bought_minor)?;
            Credits::new(treasury).store_credit(driver, credit, time)?;
            self.revise_refunds_of(driver)?;
        }
        self.describe_reversal(&owner, refund.sum_amounts(treasury)?.0, payment.amount_wh)
    }

    fn begin_refund_entry<'b>(self, make_good: &'b Payment) -> EntryBuilder<'b>
    where
        'a: 'b,
    {
        let entry = Journal::new(self.treasury).begin_entry("refund", self.time);
        entry.with_party(&make_good.format_owner()).with_reference(&make_good.reference)
    }

    /// Makes `amount_minor`, which is in `RefundsOwed`, payable as far as it repays no chargeback.
    fn add_dispute_refund(self, make_good: &Payment, credit: &mut DriverCredit, amount_minor: i64) -> Result<()> {
        let repaid_minor = credit.chargeback_minor.clamp(0, amount_minor);
        credit.chargeback_minor -= repaid_minor;
        let lost_minor = Credits::new(self.treasury).sum_lost_chargebacks_minor(&make_good.format_owner())?;
        let recovered_minor = lost_minor.clamp(0, amount_minor - repaid_minor);
        let entry = self.begin_refund_entry(make_good);
        entry.post(Account::Chargebacks, Account::Losses, recovered_minor)?;
        entry.post(Account::RefundsOwed, Account::Chargebacks, repaid_minor + recovered_minor)?;
        Repayment::for_payment(make_good).add_amount(self.treasury, amount_minor - repaid_minor - recovered_minor)
    }

    /// Makes the refunds of closed accounts' disputes follow the sessions and closes that have arrived since.
    pub fn revise_dispute_refunds(self) -> Result<()> {
        let sql = "SELECT DISTINCT disputes.driver FROM disputes CROSS JOIN payments ON id = payment
                   WHERE void_kind = 'refunded'";
        self.treasury.query_rows(sql, [])?.into_iter().try_for_each(|driver| self.revise_refunds_of(driver))
    }

    /// Books the difference from what the refunds would be if they were decided now. Only unpaid refunds are lowered.
    fn revise_refunds_of(self, driver: DriverId) -> Result<()> {
        let (Self { treasury, time }, mut credit) = (self, Credits::new(self.treasury).load_credit(driver)?);
        if credit.revisable_refunds_minor.is_empty() {
            return Ok(());
        }
        let previous_state = (credit.disputed_ranges_wh.clone(), credit.revisable_refunds_minor.clone());
        let values_minor = Compensations::new(treasury).retake_disputed_values_minor(driver, &mut credit)?;
        let booked_minor: i64 = previous_state.1.iter().map(|refund| refund.1).sum();
        let mut difference_minor = values_minor.iter().map(|value| value.1).sum::<i64>() - booked_minor;
        for (index, (make_good, value_minor)) in values_minor.iter().enumerate() {
            let mut change_minor = (value_minor - credit.revisable_refunds_minor[index].1).min(difference_minor).max(0);
            self.begin_refund_entry(make_good).post(Account::MakeGoods, Account::RefundsOwed, change_minor)?;
            if change_minor > 0 {
                self.add_dispute_refund(make_good, &mut credit, change_minor)?;
            }
            let is_last = index + 1 == values_minor.len();
            let account_refund = is_last.then(|| Repayment::for_account(make_good.format_owner()));
            for refund in [Repayment::for_payment(make_good)].into_iter().chain(account_refund) {
                let cancelled_minor = refund.sum_amounts(treasury)?.1.min(change_minor - difference_minor).max(0);
                if cancelled_minor > 0 {
                    self.begin_refund_entry(make_good).post(
                        Account::RefundsOwed,
                        Account::MakeGoods,
                        cancelled_minor,
                    )?;
                    refund.add_amount(treasury, -cancelled_minor)?;
                    change_minor -= cancelled_minor;
                }
            }
            credit.revisable_refunds_minor[index].1 += change_minor;
            difference_minor -= change_minor;
        }
        if (&credit.disputed_ranges_wh, &credit.revisable_refunds_minor) == (&previous_state.0, &previous_state.1) {
            return Ok(());
        }
        Credits::new(treasury).store_credit(driver, credit, time)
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
        if debt_minor > 0 {
            LostRepayments::new(treasury).expire_mismatched_payments(payment, time)?;
        }
        let offset_minor = self.cancel_refunds(payment, debt_minor)?;
        entry.post(Account::RefundsOwed, account, offset_minor)?;
        Payments::new(treasury).add_chargeback_debt(payment, (&entry, account), debt_minor - offset_minor, time)?;
        entry.with_energy(amount_wh).post(Account::UncollectedCredit, account, value_minor)?;
        let sql = "UPDATE payments SET void_kind = ?, void_period = (SELECT period FROM open_period) WHERE id = ?";
        treasury.execute(sql, (kind, payment.id))?;
        self.describe_payment(payment)
    }

    /// Cancels up to `debt_minor` of the refunds that may include what `payment` has bought: that of the closed
    /// account, and the unpaid ones of disputes and surplus credit. Returns the cancelled amount.
    fn cancel_refunds(self, payment: &Payment, debt_minor: i64) -> Result<i64> {
        let (treasury, owner) = (self.treasury, payment.format_owner());
        let sql = "SELECT * FROM payments WHERE id IN (SELECT payment FROM disputes WHERE driver = ?) ORDER BY id";
        let make_goods = treasury.query_rows::<Payment>(sql, [Members::new(treasury).get_member(&owner)?.driver])?;
        let account_refund = Repayment::for_account(owner.clone());
        let mut rest_minor = debt_minor;
        for refund in make_goods.iter().map(Repayment::for_payment).chain([Repayment::for_surplus(owner)]) {
            let offset_minor = refund.sum_amounts(treasury)?.1.clamp(0, rest_minor);
            refund.add_amount(treasury, -offset_minor)?;
            rest_minor -= offset_minor;
        }
        let offset_minor = account_refund.sum_amounts(treasury)?.0.clamp(0, rest_minor);
        account_refund.add_amount(treasury, -offset_minor)?;
        Ok(debt_minor - rest_minor + offset_minor)
    }

    pub(crate) fn describe_payment(self, payment: &Payment) -> Result<Reversal> {
        let amount_wh = if payment.record.is_some() { 0 } else { payment.amount_wh };
        self.describe_reversal(&payment.format_owner(), payment.amount_minor, amount_wh)
    }

    fn describe_reversal(self, key: &str, amount_minor: i64, amount_wh: i64) -> Result<Reversal> {
        let member = Members::new(self.treasury).get_member(key)?;
        let debt_minor =
            self.treasury.find_row("SELECT chargeback_minor FROM credit WHERE driver = ?", [member.driver])?;
        Ok(Reversal {
            member: member.format_key(),
            name: member.name,
            amount_minor,
            amount_wh,
            debt_minor: debt_minor.unwrap_or(0),
        })
    }

    /// Settles a closed account. What the member paid for its unspent credit, less any debt, becomes payable to them, or
    /// if `is_forfeited` the cooperative's income. Gifts lapse, and a debt beyond the credit is a loss.
    ///
    /// A refund undoes an earlier forfeit, and a forfeit an unpaid refund.
    pub fn refund_account(self, member: &str, is_forfeited: bool) -> Result<Reversal> {
        let Self { treasury, time } = self;
        let (driver, owner) = (Members::new(treasury).get_driver(member)?, Members::new(treasury).get_member(member)?);
        if !owner.is_closed {
            return Err(TreasuryError::NotClosed(member.into()));
        }
        let credit = Credits::new(treasury).load_credit(driver)?;
        let bought_minor = Compensations::new(treasury).compute_refundable_minor(driver, &credit)?;
        let (lots, debt_minor) = Credits::new(treasury).change_credit(driver, time, |credit| {
            credit.removed_wh += credit.written_off.sum_energy_wh();
            (std::mem::take(&mut credit.written_off), std::mem::take(&mut credit.chargeback_minor))
        })?;
        let gift_minor = lots.sum_value_minor() - bought_minor;
        let repaid_minor = debt_minor.min(bought_minor);
        let (kind, account, other_account) = match is_forfeited {
            true => ("forfeit", Account::ForfeitedCredit, Account::RefundsOwed),
            false => ("refund", Account::RefundsOwed, Account::ForfeitedCredit),
        };
        let refund = Repayment::for_account(owner.format_key());
        let undone_minor = match is_forfeited {
            _ if lots.sum_energy_wh() > 0 => 0,
            true => refund.sum_amounts(treasury)?.1.max(0),
            false => Credits::new(treasury).sum_forfeited_minor(&owner.format_key())?,
        };
        let offset_minor = undone_minor.min(debt_minor - repaid_minor);
        let entry = Journal::new(treasury).begin_entry(kind, time).with_driver(driver)?;
        entry.post(Account::WrittenOffCredit, Account::MakeGoods, gift_minor)?;
        entry.post(Account::WrittenOffCredit, Account::Chargebacks, repaid_minor)?;
        entry.post(other_account, Account::Chargebacks, offset_minor)?;
        entry.post(Account::Losses, Account::Chargebacks, debt_minor - repaid_minor - offset_minor)?;
        entry.post(other_account, account, undone_minor - offset_minor)?;
        entry.with_energy(lots.sum_energy_wh()).post(
            Account::WrittenOffCredit,
            account,
            bought_minor - repaid_minor,
        )?;
        let amount_minor = bought_minor - repaid_minor + undone_minor - offset_minor;
        refund.add_amount(treasury, if is_forfeited { -undone_minor } else { amount_minor })?;
        self.describe_reversal(member, amount_minor, lots.sum_energy_wh())
    }
}
