//! Repays advances: from each top-up, from the driver's reserve, and by recalling escrow into that reserve. It also
//! recalls the escrow of closed accounts, which no charger can sell afterwards.
//!
//! Every repayment is a running-total grant to the creditor's escrow. If a close or a transfer has repaid the same debt
//! meanwhile, the surplus therefore stays the driver's.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cowbridge_node::RecordLookup;
use cowbridge_protocol::{
    ChargerId, DriverId, GrantKind, MAX_AMOUNT_WH, MAX_GRANT_PART_COUNT, PrivateRecord, RESERVE, Recall, RecordNumber,
    STEP_WH, merge_parts,
};
use serde::{Deserialize, Serialize};

use crate::debts::{Debt, DebtAssessment};
use crate::early_repayments::repay_checked_advances;
use crate::{
    AllowanceIssuer, ChargerOutages, CreditPositions, Debts, Destinations, FORGIVENESS_GRANT, Office, OfficeError,
    RecordStatus, Reserves, split_amount,
};

const DAY_MINUTES: u32 = 24 * 60;
/// How long a debt waits for a top-up. A recall costs every charger more bytes, and takes credit from where the driver
/// has placed it.
const RECALL_DELAY_MINUTES: u32 = 10 * DAY_MINUTES;
/// After this, the office recalls from other chargers too. The first recall stays valid.
pub(crate) const RECALL_TIMEOUT_MINUTES: u32 = 14 * DAY_MINUTES;
/// How long forgiveness waits for the close of a session under a revoked key, which a tampered charger may never write.
const CLOSE_TIMEOUT_MINUTES: u32 = 10 * DAY_MINUTES;
/// Debts that become final within this time share a record.
const SETTLEMENT_INTERVAL_S: u64 = 86_400;

/// The newest recall of one driver's escrow at one charger. A `limit_wh` of 0 withdraws the previous one.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct IssuedRecall {
    pub record: RecordNumber,
    pub limit_wh: u32,
    pub minute: u32,
}

/// What one call of [`crate::Settlements::settle_advances`] has signed.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct SettlementReport {
    /// Granted from reserves to creditors.
    pub settled_wh: u64,
    pub recalled_wh: u64,
    /// Recalled credit that no debt needed in the end, and that went back to the driver's chargers.
    pub returned_wh: u64,
}

/// Returns a part for each debt, as far as `rest_wh` reaches, and subtracts them from it.
pub(crate) fn cover_debts(debts: &[Debt], rest_wh: &mut u32) -> Vec<(ChargerId, u32)> {
    let cover_debt = |debt: &Debt| {
        let part_wh = debt.collectible_wh.min(*rest_wh);
        *rest_wh -= part_wh;
        (part_wh > 0).then_some((debt.charger, part_wh))
    };
    debts.iter().filter_map(cover_debt).take(MAX_GRANT_PART_COUNT / 2).collect()
}

pub(crate) fn sum_parts_wh(parts_wh: &[(ChargerId, u32)]) -> u64 {
    parts_wh.iter().map(|&(_, part_wh)| u64::from(part_wh)).sum()
}

/// Returns each of the `requested` parts less the driver's final debt there, which the office covers by itself.
///
/// Credit at a charger repays any debt there, so a charger that is owed what is not the member's to repay gets 0. After
/// a restore, the ledger may lack a debt that a record has written off.
pub(crate) fn deduct_debts(
    office: &Office,
    driver: DriverId,
    debts: &[Debt],
    requested: &[(ChargerId, u32)],
) -> Vec<(ChargerId, u32)> {
    let write_offs = RecordLookup::new(office.node.get_replica()).list_write_offs(driver);
    let deduct_debt = |&(charger, part_wh): &(ChargerId, u32)| match debts.iter().find(|it| it.charger == charger) {
        None if write_offs.iter().any(|&(creditor, _)| creditor == charger) => (charger, 0),
        Some(debt) if debt.collectible_wh < debt.uncovered_wh => (charger, 0),
        debt => (charger, part_wh.saturating_sub(debt.map_or(0, |debt| debt.collectible_wh))),
    };
    requested.iter().map(deduct_debt).collect()
}

/// Returns the driver's recall at `charger` that the final ledger does not show as executed, unless it is void.
pub(crate) fn find_pending_recall(office: &Office, driver: DriverId, charger: ChargerId) -> Option<IssuedRecall> {
    let member = &office.registry.members[&driver];
    let recall = *member.recalls.get(&charger)?;
    let executed_record = office.books.states.get(charger.to_index())?.get_recalled(driver).map(|it| it.record);
    // Chargers ignore a recall that a top-up has followed.
    let last_top_up = member.grants.iter().rfind(|grant| matches!(grant.kind, GrantKind::TopUp { .. }));
    let void_record = executed_record.max(last_top_up.map(|grant| grant.record));
    (recall.limit_wh > 0 && Some(recall.record) > void_record).then_some(recall)
}

pub struct Settlements<'a> {
    office: &'a mut Office,
}

impl<'a> Settlements<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Sets how much of each top-up stays at the office, to repay advances as soon as they are final. With the default
    /// of 0, the next top-up repays them. A reserve frees caps sooner where drivers top up rarely; otherwise it serves
    /// no more and costs more bytes, and a cut-off valley cannot spend it. See
    /// `journal/decisions/credit/settling-advances.md`.
    pub fn set_reserve_percent(&mut self, reserve_percent: u8, time: i64) -> Result<(), OfficeError> {
        if reserve_percent > 100 {
            return Err(OfficeError::ReserveTooLarge { reserve_percent });
        }
        if reserve_percent != self.office.get_registry()?.get_reserve_percent() {
            self.office.sign_private(&PrivateRecord::RepaymentPolicy { reserve_percent }, time)?;
        }
        Ok(())
    }

    fn get_reserve_wh(&self, driver: DriverId) -> u32 {
        Reserves::new(self.office).get_reserve_wh(driver)
    }

    /// Returns the parts of a top-up: the driver's final debts, their reserve, and the rest in proportion to what the
    /// wallet has requested beyond those debts. Invalid parts are returned unchanged.
    pub(crate) fn divide_top_up(
        &mut self,
        driver: DriverId,
        requested: &[(ChargerId, u32)],
        last_record: Option<RecordNumber>,
    ) -> Vec<(ChargerId, u32)> {
        let is_valid = (1..=MAX_GRANT_PART_COUNT).contains(&requested.len()) && requested.iter().all(|part| part.1 > 0);
        let amount_wh = u32::try_from(sum_parts_wh(requested)).ok().filter(|_| is_valid);
        // An office that lacks records or entries could take a repaid debt for an open one.
        let Some(amount_wh) = amount_wh.filter(|_| {
            !self.office.registry.allowances.is_empty()
                && RecordStatus::new(self.office).require_all_records().is_ok()
                && self.office.catch_up_books().is_ok()
        }) else {
            return requested.into();
        };
        let (debts, mut rest_wh) = (Debts::new(self.office).list_debts(driver), amount_wh);
        let mut parts_wh = cover_debts(&debts, &mut rest_wh);
        let target_wh = (u64::from(amount_wh) * u64::from(self.office.registry.get_reserve_percent()) / 100) as u32;
        let reserve_part_wh = target_wh.saturating_sub(self.get_reserve_wh(driver)).min(rest_wh) / STEP_WH * STEP_WH;
        parts_wh.push((RESERVE, reserve_part_wh));
        rest_wh -= reserve_part_wh;
        let mut weights = merge_parts(deduct_debts(self.office, driver, &debts, requested));
        // The wallet may declare an advance that the reserve has repaid since its `last_record`.
        let grants = self.office.registry.members[&driver].grants.iter().rev();
        let unseen = grants.take_while(|grant| last_record.is_some_and(|last_record| grant.record > last_record));
        for &(charger, part_wh) in unseen.filter(|it| it.kind == GrantKind::Settlement).flat_map(|it| &it.parts_wh) {
            weights.iter_mut().filter(|it| it.0 == charger).for_each(|it| it.1 = it.1.saturating_sub(part_wh));
        }
        weights.retain(|&(_, weight)| weight > 0);
        if sum_parts_wh(&weights) == u64::from(rest_wh) {
            parts_wh.extend(weights);
        } else if weights.is_empty() {
            parts_wh.push((RESERVE, rest_wh));
        } else {
            let mut weights = Vec::from_iter(weights.into_iter().map(|(charger, weight)| (charger, i64::from(weight))));
            weights.sort_by_key(|&(_, weight)| Reverse(weight));
            parts_wh.extend(split_amount(rest_wh, &weights));
        }
        merge_parts(parts_wh)
    }

    /// Repays final debts from reserves, and recalls escrow for those that no top-up has repaid. Call it regularly.
    pub fn settle_advances(&mut self, time: i64) -> Result<SettlementReport, OfficeError> {
        let mut report = SettlementReport::default();
        let registry = self.office.get_registry()?;
        if registry.allowances.is_empty()
            && !registry.grantees.contains_key(&RESERVE)
            && registry.members.values().all(|member| !member.is_closed && member.recalls.is_empty())
        {
            return Ok(report);
        }
        RecordStatus::new(self.office).require_all_records()?;
        self.office.catch_up_books()?;
        let debts = self.office.books.states.iter().flat_map(|state| state.get_advances().list_debts());
        let mut drivers = BTreeSet::from_iter(debts.map(|(driver, _)| driver));
        drivers.retain(|driver| self.office.registry.members.contains_key(driver));
        // A driver who owes nothing may still have a pending recall, or have repaid forgiven advances.
        let reserves = Reserves::new(self.office);
        drivers.extend(self.office.registry.members.iter().filter_map(|(&driver, member)| {
            self.office.run_waiting_reads();
            (!self.list_withdrawable_recalls(driver, time).is_empty()
                || Debts::new(self.office).has_revoked_loan(driver, member))
            .then_some(driver)
        }));
        let holders = CreditPositions::new(self.office).list_drivers_at(RESERVE).into_iter();
        let holders = holders.inspect(|_| self.office.run_waiting_reads());
        drivers
            .extend(holders.filter(|&driver| !reserves.is_kept(driver, time) && reserves.get_reserve_wh(driver) > 0));
        drivers.extend(CreditPositions::new(self.office).list_unrecalled_credit().into_iter().map(|credit| credit.0));
        self.office.sign_batch(|office| {
            drivers.into_iter().try_for_each(|driver| {
                office.run_waiting_reads();
                Settlements::new(office).forgive_debts(driver, time)?;
                Settlements::new(office).spend_reserve(driver, time, &mut report)?;
                Settlements::new(office).withdraw_recalls(driver, time)?;
                Settlements::new(office).recall_escrow(driver, time, &mut report)
            })?;
            repay_checked_advances(office, time).map(|repaid_wh| report.settled_wh += repaid_wh)
        })?;
        Ok(report)
    }

    fn count_minutes(&self, time: i64) -> u32 {
        self.office.node.get_replica().get_directory().get_roster().count_minutes(time)
    }

    /// Tells chargers and the wallet which debts the office will not collect, and returns to the reserve what the
    /// driver has repaid of forgiven advances. The driver can use no charger that is owed a write-off, so the office
    /// repays it once that charger can no longer lend under a revoked key.
    fn forgive_debts(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        let DebtAssessment { debts, returnable_wh, open_session_minute, .. } =
            Debts::new(self.office).assess_debts(driver);
        let is_settled =
            open_session_minute.is_none_or(|minute| self.count_minutes(time).abs_diff(minute) >= CLOSE_TIMEOUT_MINUTES);
        let mut amounts_wh = Vec::from_iter(debts.iter().map(|debt| (debt.charger, debt.compute_write_off_wh())));
        amounts_wh.retain(|&(charger, amount_wh)| amount_wh > 0 && self.office.node.is_active(charger));
        let is_repayable = |&mut (charger, _): &mut (ChargerId, u32)| {
            is_settled
                && Destinations::new(self.office).can_hold_credit(charger)
                && Debts::new(self.office).has_valid_key_at(driver, charger)
        };
        let repayments = Vec::from_iter(amounts_wh.extract_if(.., is_repayable).take(MAX_GRANT_PART_COUNT - 1));
        // This record comes first: a write-off that outlived its repayment would cover the driver's next advance.
        if amounts_wh != RecordLookup::new(self.office.node.get_replica()).list_write_offs(driver) {
            self.office.sign_private(&PrivateRecord::WriteOff { driver, amounts_wh }, time)?;
        }
        let parts_wh = merge_parts(repayments.iter().copied().chain(is_settled.then_some((RESERVE, returnable_wh))));
        if !parts_wh.is_empty() {
            self.office.sign_grant(driver, FORGIVENESS_GRANT, &parts_wh, None, time)?;
        }
        // The loss no longer occupies the cap, which therefore falls by as much.
        for (charger, repaid_wh) in repayments {
            let terms = self.office.registry.allowances.get(&charger).map(|history| history.get_newest().1);
            if let Some(terms) = terms.filter(|terms| terms.cap_wh > STEP_WH) {
                let caps_wh = BTreeMap::from([(charger, terms.cap_wh.saturating_sub(repaid_wh).max(STEP_WH))]);
                AllowanceIssuer::new(self.office).sign_allowances(&caps_wh, terms.driver_limit_wh, time)?;
            }
        }
        Ok(())
    }

    fn spend_reserve(&mut self, driver: DriverId, time: i64, report: &mut SettlementReport) -> Result<(), OfficeError> {
        let (member, reserve_wh) = (&self.office.registry.members[&driver], self.get_reserve_wh(driver));
        let last_settlement_time =
            member.grants.last().filter(|grant| grant.kind == GrantKind::Settlement).and_then(|it| it.time);
        if reserve_wh == 0 || last_settlement_time.is_some_and(|last| time.abs_diff(last) < SETTLEMENT_INTERVAL_S) {
            return Ok(());
        }
        let debts = Debts::new(self.office).list_debts(driver);
        let mut parts_wh = cover_debts(&debts, &mut { reserve_wh });
        let reserves = Reserves::new(self.office);
        report.settled_wh += sum_parts_wh(&parts_wh);
        if parts_wh.is_empty()
            && !member.is_closed
            && !reserves.is_kept(driver, time)
            && let excess_wh @ 1.. = reserve_wh.saturating_sub(reserves.compute_required_wh(driver))
        {
            let used_charger = member.totals_wh.keys().next().copied().unwrap_or(RESERVE);
            let mut destinations = reserves.list_frequent_chargers(driver);
            if destinations.is_empty() {
                destinations = Destinations::new(self.office).choose_destinations(driver, used_charger);
            }
            destinations.retain(|&(charger, _)| debts.iter().all(|debt| debt.charger != charger));
            parts_wh =
                ChargerOutages::new(self.office).redirect_parts(driver, &split_amount(excess_wh, &destinations), time);
            report.returned_wh += sum_parts_wh(&parts_wh);
        }
        if parts_wh.is_empty() {
            Ok(())
        } else {
            self.office.sign_grant(driver, GrantKind::Settlement, &parts_wh, None, time)
        }
    }

    /// Returns the chargers with a pending recall that neither a closure, an outage nor the wallet's reserve needs.
    fn list_withdrawable_recalls(&self, driver: DriverId, time: i64) -> Vec<ChargerId> {
        let member = &self.office.registry.members[&driver];
        let is_kept = LazyCell::new(|| Reserves::new(self.office).is_kept(driver, time));
        let sources = member.recalls.keys().copied().filter(|&charger| {
            find_pending_recall(self.office, driver, charger).is_some_and(|recall| {
                !(member.is_closed
                    || member.is_requested(recall) && *is_kept
                    || ChargerOutages::new(self.office).is_recalling(charger, time))
            })
        });
        sources.take(MAX_GRANT_PART_COUNT).collect()
    }

    /// A recall that finds no escrow stays valid, so once no debt needs it, it would take credit that arrives later.
    fn withdraw_recalls(&mut self, driver: DriverId, time: i64) -> Result<(), OfficeError> {
        let limits_wh = Vec::from_iter(self.list_withdrawable_recalls(driver, time).into_iter().map(|id| (id, 0)));
        if !limits_wh.is_empty() && Debts::new(self.office).list_debts(driver).iter().all(|it| it.collectible_wh == 0) {
            let minute = self.count_minutes(time);
            self.office.sign_private(&PrivateRecord::Recall(Recall { driver, minute, limits_wh }), time)?;
        }
        Ok(())
    }

    /// A recall is for a debt or a closure, and adds to the reserve only once its source's entry is final.
    fn recall_escrow(&mut self, driver: DriverId, time: i64, report: &mut SettlementReport) -> Result<(), OfficeError> {
        let (member, debts) = (&self.office.registry.members[&driver], Debts::new(self.office).list_debts(driver));
        let minute = self.count_minutes(time);
        // A blocked account cannot top up.
        let is_due = |debt: &&Debt| member.key.is_none() || minute.abs_diff(debt.minute) >= RECALL_DELAY_MINUTES;
        let due_wh: i64 = debts.iter().filter(is_due).map(|debt| i64::from(debt.collectible_wh)).sum();
        let mut missing_wh = if member.is_closed { i64::MAX } else { due_wh - i64::from(self.get_reserve_wh(driver)) };
        if missing_wh <= 0 {
            return Ok(());
        }
        let mut sources = CreditPositions::new(self.office).list_holdings(driver);
        sources.retain_mut(|(charger, credit_wh)| {
            let state = &self.office.books.states[*charger];
            *credit_wh -= i64::from(state.get_advances().get_debt_wh(driver));
            let is_usable = *credit_wh > 0 && self.office.node.is_active(*charger);
            let pending = find_pending_recall(self.office, driver, *charger).filter(|_| is_usable);
            let recent = pending.filter(|recall| minute.abs_diff(recall.minute) < RECALL_TIMEOUT_MINUTES);
            missing_wh -= recent.map_or(0, |recall| (*credit_wh).min(recall.limit_wh.into()));
            // A charger executes an old recall only at its next sale, so that of a closed account is renewed.
            is_usable && if member.is_closed { recent.is_none() } else { pending.is_none() }
        });
        sources.sort_by_key(|&(charger, credit_wh)| {
            Reverse((ChargerOutages::new(self.office).is_available(charger, time), credit_wh))
        });
        let take_credit = |(charger, credit_wh): (ChargerId, i64)| {
            let limit_wh = missing_wh.clamp(0, credit_wh.min(MAX_AMOUNT_WH.into()));
            missing_wh -= limit_wh;
            (charger, limit_wh as u32)
        };
        let limits_wh = merge_parts(sources.into_iter().take(MAX_GRANT_PART_COUNT).map(take_credit));
        if !limits_wh.is_empty() {
            report.recalled_wh += sum_parts_wh(&limits_wh);
            self.office.sign_private(&PrivateRecord::Recall(Recall { driver, minute, limits_wh }), time)?;
        }
        Ok(())
    }
}
