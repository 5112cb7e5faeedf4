//! Copies the office's final ledger into the database's index.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_office::{Balances, CreditPositions, LateSales, OfficeError, Replacements};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_treasury::{
    BalanceIndex, ChargerIndex, Disputes, ForgivenDebts, LateSaleIndex, LedgerClock, LedgerSlice, MissingCredit,
    Payouts, Positions, Postings, Result, Retirements, SessionIndex, SurplusCredit, Tenures, TreasuryError,
};

use super::Bookkeeper;

#[derive(Clone)]
struct LedgerSurplus {
    replaced_wh: BTreeMap<(DriverId, ChargerId), i64>,
    excess_grants_wh: BTreeMap<DriverId, i64>,
}

/// What a refresh books after its sessions. It describes the ledger of the balances, which the next contact can extend.
#[derive(Clone)]
pub(super) struct LateAmounts {
    debts_wh: BTreeMap<(DriverId, ChargerId), i64>,
    surplus: Option<LedgerSurplus>,
}

impl Bookkeeper {
    /// Brings the database up to the office's final ledger. If the office is behind its rollback guard, the figures
    /// stay as they were, and the error is also stored for reports to show.
    pub fn refresh(&mut self, time: i64) -> Result<()> {
        let result = self.run_atomically(false, |books| {
            books.refresh_terms(time)?;
            let late_amounts = books.refresh_credit(time)?;
            let postings = books.read_sessions(None, time)?;
            let Self { office, treasury, .. } = books;
            office.run_with_concurrent_reads(|| SessionIndex::new(treasury).store_postings(postings, time))?;
            books.finish_refresh(late_amounts, time)
        });
        if let Err(TreasuryError::Office(error)) = &result {
            self.refresh_problem = Some(error.to_string());
        }
        result
    }

    /// The first stage of a refresh: what balances depend on, and the hosts and rates of sessions.
    pub(super) fn refresh_terms(&mut self, time: i64) -> Result<()> {
        self.store_records(time)?;
        self.refresh_chargers(time)?;
        Tenures::new(&self.treasury).apply_records(&self.office)?;
        cowbridge_treasury::HostRates::new(&self.treasury).update_rates(&self.office, time)?;
        Payouts::new(&self.treasury).withhold_unpaid_payouts(time)?;
        self.store_late_entries()?;
        cowbridge_treasury::MisdatedSales::new(&self.treasury).check_late_sales(&self.office, time)?;
        SessionIndex::new(&self.treasury).book_late_closes(time)?;
        self.load_retirements()?;
        self.load_compensations()
    }

    /// The second stage: the balances, and the credit from which sessions are valued.
    pub(super) fn refresh_credit(&mut self, time: i64) -> Result<LateAmounts> {
        self.refresh_balances(time)?;
        cowbridge_treasury::VoucherBooks::new(&self.treasury).book_redemptions(&self.office, time)?;
        SessionIndex::new(&self.treasury).book_late_sales(time)?;
        let debts_wh = LateSales::new(&mut self.office).list_late_debts_wh();
        Ok(LateAmounts { debts_wh, surplus: self.find_ledger_surplus() })
    }

    /// The last stage, which follows the sessions.
    pub(super) fn finish_refresh(&mut self, LateAmounts { debts_wh, surplus }: LateAmounts, time: i64) -> Result<()> {
        Tenures::new(&self.treasury).mark_doubtful_estimates()?;
        if self.require_all_records().is_ok() {
            let directory = self.office.get_node().get_replica().get_directory();
            cowbridge_treasury::ClosedHostRates::new(&self.treasury).correct_closed_rates(directory, time)?;
        }
        cowbridge_treasury::DisputedSales::new(&self.treasury).book_differences(time)?;
        SessionIndex::new(&self.treasury).book_late_debts(debts_wh, time)?;
        surplus.map_or(Ok(()), |surplus| self.store_surplus_credit(surplus))?;
        ForgivenDebts::new(&self.treasury).book_forgiven_debts(time)?;
        self.update_positions(time)?;
        LateSaleIndex::new(&self.treasury).delete_final_sales()?;
        self.mirror_ledger(time)?;
        self.position.backlog_stage = None;
        BalanceIndex::new(&self.treasury).store_refresh_time(time)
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

    /// Stores up to `max_count` balances that may have changed. Returns whether it has deferred others.
    pub(super) fn store_changed_balances(&mut self, max_count: Option<usize>, time: i64) -> Result<bool> {
        let Self { office, treasury, position, progress, .. } = self;
        let (index, (balances, cursor)) = (
            BalanceIndex::new(treasury),
            Balances::new(office).list_changed_balances(position.balance_cursor.as_deref(), max_count)?,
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
        Ok(position.balance_cursor.insert(cursor.into()).has_deferred_drivers())
    }

    fn refresh_balances(&mut self, time: i64) -> Result<()> {
        self.store_changed_balances(None, time)?;
        let Self { office, treasury, .. } = self;
        if cfg!(debug_assertions) {
            for balance in Balances::new(office).list_balances()? {
                assert_eq!(
                    BalanceIndex::new(treasury).find_stored_balance(balance.driver)?,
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

    /// Pass the result to [`SessionIndex::store_postings`] in the same transaction.
    pub(super) fn read_sessions(&mut self, slice: Option<LedgerSlice>, time: i64) -> Result<Postings> {
        let Self { office, treasury, position, progress, .. } = self;
        let begin_log = |log_index: usize, log_count: usize| {
            office.run_waiting_reads();
            progress.set_progress("reading the ledger", log_index as u64, log_count as u64);
        };
        SessionIndex::new(treasury).advance_cursors(office, Arc::make_mut(&mut position.states), slice, begin_log, time)
    }
}
