//! Copies the office's final ledger into the database's index.

use std::collections::HashMap;
use std::sync::Arc;

use cowbridge_office::{Balances, CreditPositions, LateSales, OfficeError, Replacements};
use cowbridge_treasury::{
    BalanceIndex, ChargerIndex, Disputes, LateSaleIndex, LedgerClock, LostHostChanges, MissingCredit, Payouts, Result,
    Retirements, Reversals, SessionIndex, SurplusCredit, TreasuryError,
};

use super::Bookkeeper;

impl Bookkeeper {
    /// Brings the database up to the office's final ledger. If the office is behind its rollback guard, the figures
    /// stay as they were, and the error is also stored for reports to show.
    pub fn refresh(&mut self, time: i64) -> Result<()> {
        let result = self.run_atomically(false, |books| {
            books.store_records(time)?;
            books.refresh_chargers(time)?;
            LostHostChanges::new(&books.treasury).backdate_repeated_changes(&books.office)?;
            Payouts::new(&books.treasury).withhold_unpaid_payouts(time)?;
            LateSaleIndex::new(&books.treasury)
                .store_late_entries(LateSales::new(&mut books.office).list_late_entries()?)?;
            SessionIndex::new(&books.treasury).book_late_closes(time)?;
            books.load_retirements()?;
            books.load_compensations()?;
            books.refresh_balances(time)?;
            // The balances may forgive a late sale's advance, which must be spent before it is returned.
            SessionIndex::new(&books.treasury).book_late_sales(time)?;
            books.refresh_sessions(time)?;
            SessionIndex::new(&books.treasury)
                .book_late_debts(LateSales::new(&mut books.office).list_late_debts_wh(), time)?;
            books.book_disputed_forgiveness(time)?;
            Reversals::new(&books.treasury, time).revise_dispute_refunds()?;
            LateSaleIndex::new(&books.treasury).delete_final_sales()?;
            BalanceIndex::new(&books.treasury).store_refresh_time(time)
        });
        if let Err(TreasuryError::Office(error)) = &result {
            self.refresh_problem = Some(error.to_string());
        }
        result
    }

    /// Like [`Self::refresh`], for work that needs the office's records but not its ledger.
    pub fn refresh_if_complete(&mut self, time: i64) -> Result<()> {
        match self.refresh(time) {
            Err(TreasuryError::Office(OfficeError::LedgerIncomplete { .. })) => Ok(()),
            result => result,
        }
    }

    pub(crate) fn refresh_chargers(&self, time: i64) -> Result<()> {
        ChargerIndex::new(&self.treasury).store_chargers(self.office.get_node())?;
        Retirements::new(&self.treasury)
            .store_later_activity(|charger, sequence| self.has_later_activity(charger, sequence, u32::MAX))?;
        LedgerClock::new(&self.treasury).store_ledger_time(&self.office, time)
    }

    fn refresh_balances(&mut self, time: i64) -> Result<()> {
        // During a hold, a grant or a transfer that has not come back yet looks like a surplus.
        let is_held = self.require_all_records().is_err();
        let Self { office, treasury, .. } = self;
        let run_reads = office.get_read_runner();
        let rows = office.lend_to_reads(|| BalanceIndex::new(treasury).list_stored_balances())?;
        let stored: HashMap<_, _> = rows.into_iter().map(|row| (row.driver, row)).collect();
        for balance in Balances::new(office).list_balances_in_steps(&run_reads)? {
            run_reads(office);
            match stored.get(&balance.driver) {
                Some(row) if *row == balance => continue,
                Some(_) => {}
                None => BalanceIndex::new(treasury).store_account(office, balance.driver, time)?,
            }
            BalanceIndex::new(treasury).store_balance(balance)?;
        }
        if !is_held {
            let positions = CreditPositions::new(office);
            SurplusCredit::new(treasury).book_surplus_credit(
                positions.list_surplus_credit(),
                positions.list_excess_forgiveness(),
                time,
            )?;
        }
        MissingCredit::new(treasury).store_missing_credit(office, time)?;
        BalanceIndex::new(treasury).store_stranded_credit(Replacements::new(office).list_stranded_credit()?)
    }

    /// Follows the booking of sessions, because a debt is attributed to the driver's last ones.
    fn book_disputed_forgiveness(&mut self, time: i64) -> Result<()> {
        if self.require_all_records().is_err() {
            return Ok(());
        }
        let Self { office, treasury, .. } = self;
        let assess_forgiveness = |driver, charger| Ok(Balances::new(office).assess_forgiveness(driver, charger)?);
        if Disputes::new(treasury).store_disputed_forgiveness(assess_forgiveness)? {
            // What lapses of a refunded make-good is no surplus.
            Reversals::new(treasury, time).revise_dispute_refunds()?;
            let (positions, surplus) = (CreditPositions::new(office), SurplusCredit::new(treasury));
            surplus.book_surplus_credit(positions.list_surplus_credit(), positions.list_excess_forgiveness(), time)?;
            surplus.book_changed_forgiveness(time)?;
        }
        Ok(())
    }

    fn refresh_sessions(&mut self, time: i64) -> Result<()> {
        let Self { office, treasury, position, progress, .. } = self;
        let run_reads = office.get_read_runner();
        let replica = office.get_node().get_replica();
        let begin_log = |log_index: usize, log_count: usize| {
            run_reads(office);
            progress.set_progress("reading the ledger", log_index as u64, log_count as u64);
        };
        let postings = SessionIndex::new(treasury).advance_cursors(
            replica,
            Arc::make_mut(&mut position.states),
            begin_log,
            time,
        )?;
        progress.set_progress("booking sessions", 0, postings.count_sessions() as u64);
        office.lend_to_reads(|| SessionIndex::new(treasury).store_postings(postings, time))
    }
}
