//! A refresh in slices, each in a transaction of its own, so that collections and contacts can run between them.
//!
//! The slices run the stages of [`Bookkeeper::refresh`] in its order, so balances are ahead of sessions until the last
//! one. The database notes that. A collection of a driver's own payments reads neither, and a shared balance offers no
//! share meanwhile. Every other command first books the remaining slices.

use std::sync::Arc;

use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{BalanceIndex, LedgerSlice, Positions, Result, SessionIndex};

use super::Bookkeeper;
use super::refresh::LateAmounts;

/// Storing this many balances takes as long as booking one entry.
const BALANCES_PER_ENTRY: usize = 4;

/// What the next slice does.
#[derive(Clone)]
pub(super) enum BacklogStage {
    Terms,
    Balances,
    Credit,
    Sessions(Arc<BacklogTarget>),
}

/// The ledger whose balances are stored. Later entries wait for the next refresh.
pub(super) struct BacklogTarget {
    log_ends: Vec<u32>,
    record_count: usize,
    late_amounts: LateAmounts,
}

impl Bookkeeper {
    pub(crate) fn is_booking_backlog(&self) -> bool {
        self.position.backlog_stage.is_some()
    }

    /// Begins a refresh in slices, if more than `max_entry_count` final entries are not booked.
    pub(crate) fn begin_backlog(&mut self, max_entry_count: u32) -> Result<()> {
        let (index, replica) = (SessionIndex::new(&self.treasury), self.office.get_node().get_replica());
        if !self.is_booking_backlog() && index.count_unbooked_entries(replica)? > max_entry_count.into() {
            self.begin_slices();
        }
        Ok(())
    }

    pub(crate) fn begin_slices(&mut self) {
        self.position.backlog_stage = Some(BacklogStage::Terms);
    }

    /// Books the next slice, if there is one. An error ends the slices, and the next refresh does their work. Contacts
    /// run meanwhile, so the office can be ahead of the database afterwards.
    pub(crate) fn book_backlog_slice(&mut self, max_entry_count: u32, time: i64) -> Result<()> {
        let Some(stage) = self.position.backlog_stage.take() else { return Ok(()) };
        self.check_lease()?;
        self.position.backlog_stage =
            self.run_transaction(false, time, |books| books.run_backlog_stage(stage, max_entry_count, time))?;
        Ok(())
    }

    /// Returns the next stage.
    fn run_backlog_stage(
        &mut self,
        stage: BacklogStage,
        max_entry_count: u32,
        time: i64,
    ) -> Result<Option<BacklogStage>> {
        // The mirror must hold every entry that its database has booked. Sessions book none beyond the balances.
        if !matches!(stage, BacklogStage::Sessions(_)) {
            self.mirror_ledger(time)?;
        }
        match stage {
            BacklogStage::Terms => {
                BalanceIndex::new(&self.treasury).mark_partial_refresh()?;
                self.refresh_terms(time).map(|()| Some(BacklogStage::Balances))
            }
            BacklogStage::Balances => {
                let max_count = BALANCES_PER_ENTRY * max_entry_count as usize;
                let has_deferred_drivers = self.store_changed_balances(Some(max_count), time)?;
                Ok(Some(if has_deferred_drivers { BacklogStage::Balances } else { BacklogStage::Credit }))
            }
            BacklogStage::Credit => Ok(Some(BacklogStage::Sessions(self.fix_backlog_target(time)?.into()))),
            BacklogStage::Sessions(target) if self.has_new_terms(&target)? => Ok(Some(BacklogStage::Credit)),
            BacklogStage::Sessions(target) => {
                let slice = LedgerSlice { log_ends: &target.log_ends, max_entry_count };
                let postings = self.read_sessions(Some(slice), time)?;
                let (is_truncated, Self { office, treasury, .. }) = (postings.is_truncated(), &mut *self);
                office.lend_to_contacts(|| {
                    SessionIndex::new(treasury).store_postings(postings, time)?;
                    if is_truncated { Positions::new(treasury).update_positions(time) } else { Ok(()) }
                })?;
                if is_truncated {
                    return Ok(Some(BacklogStage::Sessions(target)));
                }
                self.finish_refresh(target.late_amounts.clone(), time).map(|()| None)
            }
        }
    }

    /// Takes in what contacts have brought since the first slice.
    fn fix_backlog_target(&mut self, time: i64) -> Result<BacklogTarget> {
        self.refresh_terms(time)?;
        let late_amounts = self.refresh_credit(time)?;
        let replica = self.office.get_node().get_replica();
        let log_ends = ChargerId::range(0..replica.count_logs()).map(|log| replica.get_processed_length(log)).collect();
        let record_count = self.office.get_registry()?.list_applied_records().len();
        Ok(BacklogTarget { log_ends, record_count, late_amounts })
    }

    /// Returns whether the office has got a record other than a grant since `target`. A phone can bring back a lost
    /// one that changes the host or the rate of a session.
    fn has_new_terms(&self, target: &BacklogTarget) -> Result<bool> {
        let registry = self.office.get_registry()?;
        let numbers = &registry.list_applied_records()[target.record_count..];
        Ok(numbers.iter().any(|&number| registry.find_grant(number).is_none()))
    }
}
