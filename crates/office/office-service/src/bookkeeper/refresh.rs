//! Copies the office's final ledger into the database's index.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_office::{Balances, CreditPositions, LateSales, OfficeError, Replacements};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_treasury::{
    BalanceIndex, ChargerIndex, Disputes, ForgivenDebts, LateSaleIndex, LedgerClock, MissingCredit, Payouts, Positions,
    Result, Retirements, SessionIndex, SurplusCredit, Tenures, TreasuryError,
};

use super::{Bookkeeper, OfficeHandle};

/// What runs while a refresh works on the treasury alone.
#[derive(Clone, Copy)]
enum ConcurrentWork {
    Reads,
    ReadsAndContacts,
}

impl ConcurrentWork {
    fn lend_office<T>(self, office: &mut OfficeHandle, run: impl FnOnce() -> T) -> T {
        match self {
            Self::Reads => office.run_with_concurrent_reads(run),
            Self::ReadsAndContacts => office.lend_to_contacts(run),
        }
    }
}

struct LedgerSurplus {
    replaced_wh: BTreeMap<(DriverId, ChargerId), i64>,
    excess_grants_wh: BTreeMap<DriverId, i64>,
}

impl Bookkeeper {
    /// Brings the database up to the office's final ledger. If the office is behind its rollback guard, the figures
    /// stay as they were, and the error is also stored for reports to show.
    pub fn refresh(&mut self, time: i64) -> Result<()> {
        self.run_refresh(ConcurrentWork::Reads, time)
    }

    /// Like [`Self::refresh`], but contacts run while sessions are valued and stored. The office can therefore be ahead
    /// of the database afterwards, so the transaction must base no decision on it.
    pub(crate) fn refresh_during_contacts(&mut self, time: i64) -> Result<()> {
        self.run_refresh(ConcurrentWork::ReadsAndContacts, time)
    }

    fn run_refresh(&mut self, work: ConcurrentWork, time: i64) -> Result<()> {
        let result = self.run_atomically(false, |books| {
            books.store_records(time)?;
            books.refresh_chargers(time)?;
            Tenures::new(&books.treasury).apply_records(&books.office)?;
            cowbridge_treasury::SaleTermIndex::new(&books.treasury)
                .apply_host_payouts(books.office.get_node().get_replica().get_directory(), time)?;
            Payouts::new(&books.treasury).withhold_unpaid_payouts(time)?;
            books.store_late_entries()?;
            SessionIndex::new(&books.treasury).book_late_closes(time)?;
            books.load_retirements()?;
            books.load_compensations()?;
            books.refresh_balances(time)?;
            cowbridge_treasury::VoucherBooks::new(&books.treasury).book_redemptions(&books.office, time)?;
            SessionIndex::new(&books.treasury).book_late_sales(time)?;
            // These must describe the ledger of the balances and the sessions, which the next contact can extend.
            let late_debts_wh = LateSales::new(&mut books.office).list_late_debts_wh();
            let surplus = books.find_ledger_surplus();
            books.refresh_sessions(work, time)?;
            Tenures::new(&books.treasury).mark_doubtful_estimates()?;
            SessionIndex::new(&books.treasury).book_late_debts(late_debts_wh, time)?;
            surplus.map_or(Ok(()), |surplus| books.store_surplus_credit(surplus))?;
            ForgivenDebts::new(&books.treasury).book_forgiven_debts(time)?;
            work.lend_office(&mut books.office, || Positions::new(&books.treasury).update_positions(time))?;
            LateSaleIndex::new(&books.treasury).delete_final_sales()?;
            books.mirror_ledger(time)?;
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
        ChargerIndex::new(&self.treasury).store_chargers(&self.office)?;
        Retirements::new(&self.treasury)
            .store_later_activity(|charger, sequence| self.has_later_activity(charger, sequence, u32::MAX))?;
        LedgerClock::new(&self.treasury).store_ledger_time(&self.office, time)
    }

    fn refresh_balances(&mut self, time: i64) -> Result<()> {
        let Self { office, treasury, position, progress, .. } = self;
        let (index, (balances, cursor)) = (
            BalanceIndex::new(treasury),
            Balances::new(office).list_changed_balances(position.balance_cursor.as_deref())?,
        );
        for balance in progress.track("updating balances", balances) {
            office.run_waiting_reads();
            match index.find_stored_balance(balance.driver)? {
                Some(row) if row == balance => continue,
                Some(_) => {}
                None => index.store_account(office, balance.driver, time)?,
            }
            index.store_balance(balance)?;
        }
        position.balance_cursor = Some(cursor.into());
        if cfg!(debug_assertions) {
            for balance in Balances::new(office).list_balances()? {
                assert_eq!(
                    index.find_stored_balance(balance.driver)?,
                    Some(balance),
                    "the refresh has missed a change"
                );
            }
        }
        BalanceIndex::new(treasury).store_ledger_sales(CreditPositions::new(office).list_sales_wh())?;
        BalanceIndex::new(treasury).store_awaited_recalls(CreditPositions::new(office).list_unrecalled_credit())?;
        MissingCredit::new(treasury).store_missing_credit(office, time)?;
        BalanceIndex::new(treasury).store_stranded_credit(Replacements::new(office).list_stranded_credit()?)
    }

    fn store_late_entries(&mut self) -> Result<()> {
        let mut entries = LateSales::new(&mut self.office).list_late_entries()?;
        // A lost record may have blocked or reissued a voucher.
        if !entries.redemptions.is_empty() && self.require_all_records().is_err() {
            entries.redemptions.clear();
        }
        LateSaleIndex::new(&self.treasury).store_late_entries(entries)
    }

    /// Returns `None` during a hold, when a grant or a transfer that has not come back yet looks like a surplus.
    fn find_ledger_surplus(&self) -> Option<LedgerSurplus> {
        let positions = CreditPositions::new(&self.office);
        self.require_all_records().is_ok().then(|| LedgerSurplus {
            replaced_wh: positions.list_surplus_credit(),
            excess_grants_wh: positions.list_excess_forgiveness(),
        })
    }

    /// Follows the booking of sessions, because a debt is attributed to the driver's last ones.
    fn store_surplus_credit(&mut self, LedgerSurplus { replaced_wh, excess_grants_wh }: LedgerSurplus) -> Result<()> {
        let Self { office, treasury, .. } = self;
        let assess_forgiveness = |driver, charger| Ok(Balances::new(office).assess_forgiveness(driver, charger)?);
        let disputed = Disputes::new(treasury).list_disputed_forgiveness(assess_forgiveness)?;
        SurplusCredit::new(treasury).store_surplus_credit(replaced_wh, excess_grants_wh, disputed)
    }

    /// See [`Positions::update_positions`].
    pub(super) fn update_positions(&mut self, time: i64) -> Result<()> {
        let Self { office, treasury, .. } = self;
        office.run_with_concurrent_reads(|| Positions::new(treasury).update_positions(time))
    }

    fn refresh_sessions(&mut self, work: ConcurrentWork, time: i64) -> Result<()> {
        let Self { office, treasury, position, progress, .. } = self;
        let begin_log = |log_index: usize, log_count: usize| {
            office.run_waiting_reads();
            progress.set_progress("reading the ledger", log_index as u64, log_count as u64);
        };
        let postings = SessionIndex::new(treasury).advance_cursors(
            office,
            Arc::make_mut(&mut position.states),
            begin_log,
            time,
        )?;
        work.lend_office(office, || SessionIndex::new(treasury).store_postings(postings, time))
    }
}
