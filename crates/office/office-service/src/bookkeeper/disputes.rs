//! Disputes, and the compensations that the office must not replace again.

use cowbridge_office::{Balances, PendingEntries, Replacements};
use cowbridge_treasury::{Compensations, DisputeError, Disputes, Result, SessionKey, Statements};

use super::Bookkeeper;

impl Bookkeeper {
    pub(crate) fn load_compensations(&mut self) -> Result<()> {
        let compensations_wh = Compensations::new(&self.treasury).list_compensations_wh()?;
        Replacements::new(&mut self.office).set_compensations(compensations_wh.into_iter());
        Ok(())
    }

    /// Precedes the replacement of stranded credit, which may include what a disputed session's close has just returned.
    pub(crate) fn update_compensations(&mut self, time: i64) -> Result<()> {
        if Compensations::new(&self.treasury).has_unclosed_dispute()? {
            self.refresh(time)?;
        }
        self.load_compensations()
    }

    /// See [`Disputes::resolve_dispute`].
    pub fn resolve_dispute(&mut self, key: &SessionKey, made_good_wh: u32, resolution: &str, time: i64) -> Result<i64> {
        let (charger, key) = (self.get_charger(&key.charger)?, &key.resolve_name(&self.treasury)?);
        // It fails while a restored ledger lacks final entries, whose advances may be forgiven.
        if made_good_wh > 0 {
            self.refresh(time)?;
        }
        let assess_forgiveness = |driver| Ok(Balances::new(&mut self.office).assess_forgiveness(driver, charger)?);
        Disputes::new(&self.treasury).resolve_dispute(key, made_good_wh, resolution, assess_forgiveness, time)
    }

    /// Records a complaint about a session that is final or pending.
    pub fn open_dispute(&self, key: &SessionKey, complaint: &str, time: i64) -> Result<()> {
        let key = &key.resolve_name(&self.treasury)?;
        let mut pending =
            PendingEntries::new(&self.office).list_pending_sales(self.get_charger(&key.charger)?).sessions.into_iter();
        let driver =
            (Statements::new(&self.treasury).find_session(&key.charger, key.sequence)?.map(|session| session.driver))
                .or_else(|| pending.find(|session| session.sequence == key.sequence).map(|session| session.driver))
                .ok_or_else(|| DisputeError::UnknownSession(key.clone()))?;
        Disputes::new(&self.treasury).insert_dispute(key, driver, complaint, time)
    }
}
