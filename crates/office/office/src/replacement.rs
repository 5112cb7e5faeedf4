//! Replaces credit that is stranded at convicted and retired chargers.
//!
//! Invariant, per driver and charger: replaced + outflow <= grants + final incoming transfers, for the outflow of every
//! prefix that is or can become final. Summed over chargers, that keeps final spending within the cap. An abandoned
//! log counts as of its terminal head, whose closes the office books with the sales before them.

use std::cmp::Reverse;

use cowbridge_protocol::{
    ChargerId, Claim, DriverId, GrantKind, MAX_AMOUNT_WH, PublicRecord, STEP_WH, UnavailableChargers,
};
use serde::{Deserialize, Serialize};

use crate::books::Position;
use crate::late_sales::sum_unclosed_wh;
use crate::planning::has_signed;
use crate::stopped_log::StoppedLog;
use crate::{
    AbandonedLogs, ChargerOutages, CreditPositions, Fleet, LogAbandoner, LogEnding, Office, OfficeError, PendingLogs,
};

/// More parts would each be too small for a session.
const MAX_PART_COUNT: usize = 4;

/// A driver's credit at a charger that is convicted or retired. The three amounts add up to what the final ledger
/// shows.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct StrandedCredit {
    pub driver: DriverId,
    pub charger: ChargerId,
    /// Until a quorum has stopped voting for the log, and the branches that it backed have arrived.
    pub waiting_wh: i64,
    pub replaceable_wh: i64,
    /// Spent or transferred on some prefix that was backed.
    pub in_doubt_wh: i64,
    /// Booked payments without a booked close. They count as spent, and their delivery is unknown.
    pub unclosed_wh: i64,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Replacement {
    pub driver: DriverId,
    pub stranded_at: ChargerId,
    pub amount_wh: u64,
}

/// Chooses the chargers that can get credit.
#[derive(Clone, Copy)]
pub struct Destinations<'a> {
    office: &'a Office,
}

impl<'a> Destinations<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns whether new credit may be placed at `charger`. Every grant of the office must pass this check.
    pub fn can_hold_credit(self, charger: ChargerId) -> bool {
        let is_enrolled = self.office.node.get_replica().get_directory().get_charger(charger).is_some();
        is_enrolled
            && self.office.node.is_active(charger)
            && !self.is_retiring(charger)
            && !self.is_abandoned_successor(charger)
    }

    /// Returns whether the charger of `log` can hold credit, in that log or in a successor log.
    pub fn is_in_service(self, log: ChargerId) -> bool {
        self.can_hold_credit(self.office.node.get_replica().get_directory().find_current_log(log))
    }

    fn is_retiring(self, charger: ChargerId) -> bool {
        self.office.books.retiring_chargers.contains(&charger) || self.office.registry.is_stolen(charger)
    }

    /// Returns whether the key of `charger` has left the office, and not for a replacement that has been abandoned.
    pub fn is_installed(self, charger: ChargerId) -> bool {
        !PendingLogs::new(self.office).is_unissued(charger) && !self.is_abandoned_successor(charger)
    }

    /// Returns whether `charger` was enrolled for a replacement that no longer holds, and has signed nothing.
    pub fn is_abandoned_successor(self, charger: ChargerId) -> bool {
        let directory = self.office.node.get_replica().get_directory();
        directory.find_withdrawn_predecessor(charger).is_some() && !has_signed(self.office, charger)
    }

    /// Returns the active chargers that a wallet should send no credit to. Every answer to a wallet has
    /// them, so this does not scan the roster.
    pub fn list_unavailable_chargers(self) -> UnavailableChargers {
        let (office, directory) = (self.office, self.office.node.get_replica().get_directory());
        let is_usable =
            |&charger: &ChargerId| directory.get_charger(charger).is_some() && office.node.is_active(charger);
        let retiring = office.books.retiring_chargers.iter().chain(&office.registry.stolen_chargers).copied();
        let unissued = PendingLogs::new(office).list_unissued();
        let uninstalled =
            unissued.chain(directory.list_replacement_parties()).filter(|&charger| !self.is_installed(charger));
        UnavailableChargers {
            retiring: retiring.filter(is_usable).collect(),
            uninstalled: uninstalled.filter(is_usable).collect(),
            revision: self.office.books.retirement_revision,
            revision_time: self.office.books.retirement_revision_time,
        }
    }

    /// Returns the charger at the same site that takes the credit meant for `charger`, or else `charger` itself.
    pub fn redirect_credit(self, charger: ChargerId) -> ChargerId {
        let directory = self.office.node.get_replica().get_directory();
        let origins = std::iter::successors(Some(charger), |&id| directory.find_withdrawn_predecessor(id));
        // Two copies of the office can have signed successions that form a cycle.
        let origins = origins.take(directory.count_logs());
        let mut candidates = origins.flat_map(|origin| [origin].into_iter().chain(directory.list_successors(origin)));
        candidates.find(|&id| self.can_hold_credit(id)).unwrap_or(charger)
    }

    /// Returns installed, active chargers with a weight each, heaviest first: the successor of `stranded_at`,
    /// or else those that hold most of the driver's credit, or else one that the driver has used, or else the busiest
    /// in its valley.
    pub fn choose_destinations(self, driver: DriverId, stranded_at: ChargerId) -> Vec<(ChargerId, i64)> {
        let successor = self.redirect_credit(stranded_at);
        if successor != stranded_at {
            return vec![(successor, 1)];
        }
        let directory = self.office.node.get_replica().get_directory();
        let mut holdings = CreditPositions::new(self.office).list_holdings(driver);
        let is_usable = |charger| self.can_hold_credit(charger) && self.is_installed(charger);
        holdings.retain(|&(charger, _)| is_usable(charger));
        holdings.sort_by_key(|&(_, amount_wh)| Reverse(amount_wh));
        holdings.truncate(MAX_PART_COUNT);
        if holdings.is_empty() {
            let valley = directory.get_charger(stranded_at).map(|info| &info.valley);
            let chargers = ChargerId::range(0..directory.count_logs() as u32).filter(|&id| is_usable(id));
            let ranks = chargers.filter_map(|charger| {
                let (info, used_wh) = (
                    directory.get_charger(charger)?,
                    CreditPositions::new(self.office).get_position(driver, charger).funded_wh,
                );
                Some((used_wh, Some(&info.valley) == valley, info.daily_sessions as u32, charger))
            });
            holdings.extend(ranks.max().map(|(.., charger)| (charger, 1)));
        }
        holdings
    }
}

/// Signs the grants that replace credit at stopped logs.
pub struct Replacements<'a> {
    office: &'a mut Office,
}

impl<'a> Replacements<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Restores the amounts in doubt that were assessed before a restart, per driver and charger.
    pub fn restore_doubts(&mut self, doubts_wh: impl Iterator<Item = ((DriverId, ChargerId), i64)>) {
        self.office.books.doubts_wh = doubts_wh.collect();
    }

    /// Sets the credit that is never replaced because its driver has got it back already, per driver and charger.
    pub fn set_compensations(&mut self, compensations_wh: impl Iterator<Item = ((DriverId, ChargerId), i64)>) {
        self.office.books.compensations_wh = compensations_wh.collect();
    }

    pub fn set_retiring_chargers(&mut self, chargers: Vec<ChargerId>) {
        self.office.books.retiring_chargers = self.add_voters(chargers);
    }

    /// Sets the retiring chargers that are reported destroyed, and so vote no more.
    pub fn set_destroyed_chargers(&mut self, chargers: Vec<ChargerId>) {
        self.office.books.destroyed_chargers = self.add_voters(chargers);
    }

    /// A notice names a charger's current log, and concerns its vote too.
    fn add_voters(&self, mut logs: Vec<ChargerId>) -> Vec<ChargerId> {
        let directory = self.office.node.get_replica().get_directory();
        let is_current_successor = |&&log: &&ChargerId| {
            directory.is_successor_log(log) && directory.find_current_log(directory.get_voter(log)) == log
        };
        logs.extend(Vec::from_iter(logs.iter().filter(is_current_successor).map(|&log| directory.get_voter(log))));
        logs
    }

    /// `revision` must grow with each change of the retiring chargers, also across restarts. `time` is that of its
    /// commit.
    pub fn set_retirement_revision(&mut self, revision: u64, time: i64) {
        self.office.books.retirement_revision = revision;
        self.office.books.retirement_revision_time = time;
    }

    /// Signs a replacement grant for all stranded credit that no branch can spend any more. Call it regularly: grants
    /// and transfers that reach a stopped charger later are replaced too.
    pub fn replace_stranded_credit(&mut self, time: i64) -> Result<Vec<Replacement>, OfficeError> {
        self.office.sign_batch(|office| Replacements::new(office).sign_replacements(time))
    }

    fn sign_replacements(&mut self, time: i64) -> Result<Vec<Replacement>, OfficeError> {
        LogAbandoner::new(self.office).confirm_successors(time)?;
        self.seal_terminal_heads(time)?;
        for log in AbandonedLogs::new(self.office).list_waivable_logs() {
            self.office.sign_public(&PublicRecord::WaiveTerminalHead { log }, time)?;
        }
        let mut replacements = Vec::new();
        for StrandedCredit { driver, charger, replaceable_wh, .. } in self.list_stranded_credit()? {
            if replaceable_wh == 0 || self.office.registry.members[&driver].is_closed {
                continue;
            }
            let amount_wh = replaceable_wh.min(MAX_AMOUNT_WH.into()) as u32;
            let parts_wh =
                split_amount(amount_wh, &Destinations::new(self.office).choose_destinations(driver, charger));
            let parts_wh = ChargerOutages::new(self.office).redirect_parts(driver, &parts_wh, time);
            if !parts_wh.is_empty() {
                self.office.sign_grant(
                    driver,
                    GrantKind::Replacement { stranded_at: charger },
                    &parts_wh,
                    None,
                    time,
                )?;
                replacements.push(Replacement { driver, stranded_at: charger, amount_wh: amount_wh.into() });
            }
        }
        crate::VoucherIssuer::new(self.office).reissue_stranded_vouchers(time)?;
        self.sign_seals(time)?;
        Ok(replacements)
    }

    /// Seals each abandoned log that has ended, under an open plan too.
    fn seal_terminal_heads(&mut self, time: i64) -> Result<(), OfficeError> {
        let logs = AbandonedLogs::new(self.office).list_unsealed_logs();
        if !logs.is_empty() {
            // It fails while the data directory lacks a final prefix, which may be on another branch.
            self.office.catch_up_books()?;
        }
        for (log, head) in logs {
            // A restored office can book this prefix again even if every charger has dropped the branch of `head`.
            let final_claim = self.office.node.get_replica().get_final_claim(log).filter(|&claim| claim != head);
            let heads = final_claim.into_iter().chain([head]).collect();
            self.office.sign_public(&PublicRecord::SealLog { log, heads }, time)?;
        }
        Ok(())
    }

    /// Seals each stopped log under a closed plan, once the last claims of its validators have arrived.
    fn sign_seals(&mut self, time: i64) -> Result<(), OfficeError> {
        for log in self.list_stopped_logs() {
            if !StoppedLog::is_sealed(self.office, log)
                && StoppedLog::is_under_closed_plan(self.office, log)
                && !Fleet::new(self.office).has_outdated_charger()
                && let Some(heads) = self.list_sealed_heads(log)
            {
                self.office.sign_public(&PublicRecord::SealLog { log, heads }, time)?;
            }
        }
        Ok(())
    }

    pub(crate) fn list_sealed_heads(&self, log: ChargerId) -> Option<Vec<Claim>> {
        match AbandonedLogs::new(self.office).find_ending(log) {
            Some(LogEnding::Terminal(head)) => Some(vec![head]),
            Some(LogEnding::Awaited) => None,
            _ => StoppedLog::load(self.office, log)?.list_decidable_heads(),
        }
    }

    fn list_stopped_logs(&self) -> Vec<ChargerId> {
        self.office.node.get_replica().list_log_ids().filter(|&log| !self.office.node.is_active(log)).collect()
    }

    /// Returns what has not been replaced, by charger and then driver.
    pub fn list_stranded_credit(&mut self) -> Result<Vec<StrandedCredit>, OfficeError> {
        self.office.get_registry()?;
        let stopped_logs = self.list_stopped_logs();
        if !stopped_logs.is_empty() {
            self.office.catch_up_books()?;
        }
        let credits = Vec::from_iter(stopped_logs.into_iter().flat_map(|log| self.assess_log(log)));
        self.restore_doubts(credits.iter().map(|credit| ((credit.driver, credit.charger), credit.in_doubt_wh)));
        Ok(credits)
    }

    fn assess_log(&self, charger: ChargerId) -> Vec<StrandedCredit> {
        let Some(log) = StoppedLog::load(self.office, charger) else { return Vec::new() };
        let ending = AbandonedLogs::new(self.office).find_ending(charger);
        let terminal_outflows = match ending {
            Some(LogEnding::Terminal(head)) => AbandonedLogs::new(self.office).sum_outflows(charger, head),
            _ => None,
        };
        let find_escrow_wh = |driver, position: &Position| match (ending, &terminal_outflows) {
            (None, _) => log.find_lowest_escrow_wh(driver, position),
            (Some(LogEnding::Awaited), _) => None,
            (_, Some(outflows)) => {
                let outflow_wh = outflows.get(&driver).unwrap_or(&position.outflow).sum_net_wh();
                Some((position.funded_wh - outflow_wh).clamp(0, MAX_AMOUNT_WH.into()) as u32)
            }
            // Nobody waits for the validators of an abandoned log. What they do not bound is in doubt.
            (_, None) => log.find_lowest_escrow_wh(driver, position).or(Some(0)),
        };
        let assess_driver = |driver| {
            let position = CreditPositions::new(self.office).get_position(driver, charger);
            let unclosed_wh = sum_unclosed_wh(self.office, driver, charger);
            let credit_wh = position.sum_credit_wh();
            if credit_wh <= 0 && unclosed_wh == 0 {
                return None;
            }
            let known_doubt_wh = self
                .office
                .books
                .doubts_wh
                .get(&(driver, charger))
                .map_or(0, |&doubt_wh| doubt_wh.min(credit_wh.max(0)));
            let (waiting_wh, replaceable_wh) = find_escrow_wh(driver, &position)
                .map_or((credit_wh - known_doubt_wh, 0), |wh| (0, i64::from(wh).min(credit_wh.max(0))));
            let compensated_wh = self.office.books.compensations_wh.get(&(driver, charger)).copied().unwrap_or(0);
            let [waiting_wh, replaceable_wh] =
                [waiting_wh, replaceable_wh].map(|amount_wh| amount_wh.min((credit_wh - compensated_wh).max(0)));
            let in_doubt_wh = (credit_wh - waiting_wh - replaceable_wh).max(0);
            Some(StrandedCredit { driver, charger, waiting_wh, replaceable_wh, in_doubt_wh, unclosed_wh })
        };
        CreditPositions::new(self.office).list_drivers_at(charger).into_iter().filter_map(assess_driver).collect()
    }
}

/// Splits in proportion to the weights, which must be positive, in whole payment steps. The first charger gets the
/// remainder.
pub fn split_amount(amount_wh: u32, weights: &[(ChargerId, i64)]) -> Vec<(ChargerId, u32)> {
    let total_weight: i128 = weights.iter().map(|&(_, weight)| i128::from(weight)).sum();
    let compute_share = |weight| (i128::from(amount_wh) * i128::from(weight) / total_weight) as u32 / STEP_WH * STEP_WH;
    let mut parts_wh: Vec<_> = weights.iter().map(|&(charger, weight)| (charger, compute_share(weight))).collect();
    let remainder_wh = amount_wh - parts_wh.iter().map(|&(_, part_wh)| part_wh).sum::<u32>();
    if let Some((_, first_wh)) = parts_wh.first_mut() {
        *first_wh += remainder_wh;
    }
    parts_wh.retain(|&(_, part_wh)| part_wh > 0);
    parts_wh
}
