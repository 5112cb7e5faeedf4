//! Closes removed phones, returns their credit to the shared balance, and refunds that balance.

use cowbridge_office::AccountKeys;
use cowbridge_treasury::{
    BalanceSettler, DAY_S, DEFAULT_WAITING_DAYS, Members, PhoneError, Phones, Result, Reversal, Reversals,
    TreasuryError,
};

use super::Bookkeeper;

/// Turns a refusal that only concerns one phone into `false`.
fn is_permitted(result: Result<()>) -> Result<bool> {
    use TreasuryError::{PendingSessions, StillWaiting, UncollectedPayments};
    match result {
        Err(PendingSessions(_) | StillWaiting { .. } | UncollectedPayments(_)) => Ok(false),
        result => result.map(|()| true),
    }
}

impl Bookkeeper {
    /// Call it after a refresh. It does nothing while records may be lost.
    pub(crate) fn settle_phones(&mut self, time: i64) -> Result<()> {
        if self.require_all_records().is_err() {
            return Ok(());
        }
        self.return_recalled_credit(time)?;
        for member_id in BalanceSettler::list_member_ids(&self.treasury)? {
            BalanceSettler::new(&self.treasury, &member_id, time).settle_balance()?;
        }
        // These come last, because only the next refresh shows which recalls they wait for.
        let block_time = time - i64::from(DEFAULT_WAITING_DAYS) * DAY_S;
        for driver in Phones::new(&self.treasury).list_removed_drivers(block_time)? {
            if is_permitted(self.check_closure(driver, DEFAULT_WAITING_DAYS, time))? {
                AccountKeys::new(&mut self.office).close_account(driver, time)?;
            }
        }
        Ok(())
    }

    fn return_recalled_credit(&self, time: i64) -> Result<()> {
        for key in BalanceSettler::list_recalled_drivers(&self.treasury)?.iter().map(|driver| format!("#{driver}")) {
            if is_permitted(self.require_final_sessions(&key))? {
                Reversals::new(&self.treasury, time).refund_account(&key, false)?;
            }
        }
        Ok(())
    }

    /// Decides on a closed account. The refund of one of several phones goes to the shared balance, without waiting for
    /// its recalls. That of their member is the shared balance. Call it after a refresh.
    pub(crate) fn refund_account(&self, member: &str, is_forfeited: bool, time: i64) -> Result<Reversal> {
        let (row, phones) = (Members::new(&self.treasury).get_member(member)?, Phones::new(&self.treasury));
        if row.phone_count == 0 {
            self.require_final_sessions(member)?;
            let refund = Reversals::new(&self.treasury, time).refund_account(member, is_forfeited)?;
            if let Some(member_id) = row.driver.map_or(Ok(None), |driver| phones.find_member_id(driver))? {
                BalanceSettler::new(&self.treasury, &member_id, time).settle_balance()?;
            }
            return Ok(refund);
        }
        if !row.is_closed {
            return Err(TreasuryError::NotClosed(member.into()));
        }
        let member_id = row.format_key();
        self.return_recalled_credit(time)?;
        for phone in phones.list_phones(&member_id, time)? {
            self.require_final_sessions(&phone.format_key())?;
            if phone.credit_minor > 0 {
                return Err(PhoneError::CreditNotReturned(format!("{member_id}/{}", phone.name)).into());
            }
        }
        let amount_minor = BalanceSettler::new(&self.treasury, &member_id, time).refund_balance(is_forfeited)?;
        Reversals::new(&self.treasury, time).describe_reversal(&member_id, amount_minor, 0)
    }
}
