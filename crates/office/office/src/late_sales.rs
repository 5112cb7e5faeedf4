//! Sales that a retirement has overtaken. Their credit may have been replaced, so the validators no longer back them, and
//! only the office's books can take them in.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, DriverId, VoucherHash};
use serde::Deserialize;

use crate::debts::has_purchase_after_theft;
use crate::stopped_log::StoppedLog;
use crate::{
    AbandonedLogs, CreditPositions, DebtChange, Debts, LogEnding, Office, OfficeError, PendingClose, PendingEntries,
    PendingSales, PendingSession,
};

/// A payment in the log of a retired charger that is not final.
#[derive(Clone, Debug)]
pub struct LateSale {
    pub charger: ChargerId,
    pub session: PendingSession,
    /// Whether the office has checked the driver's authorization. Without it, the charger's key alone can write the entry.
    pub is_authorized: bool,
}

/// What retirements have overtaken, by charger and sequence.
#[derive(Default)]
pub struct LateEntries {
    pub sales: Vec<LateSale>,
    /// The closes of final payments.
    pub closes: Vec<(ChargerId, PendingClose)>,
    /// In the order of their postings.
    pub debt_changes: Vec<(ChargerId, DebtChange)>,
    /// The vouchers that checked entries redeem, unless a terminal head covers them.
    pub redemptions: Vec<(ChargerId, VoucherHash, DriverId)>,
    /// The abandoned logs whose entries lie under a terminal head. The successor's validators have made that final, so
    /// their closes and authorized sales need no decision.
    pub ended_logs: Vec<ChargerId>,
}

/// A late sale that the treasurer has accepted, or a final payment whose late close is accepted.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct AcceptedSale {
    pub charger: ChargerId,
    pub sequence: u32,
    pub driver: DriverId,
    pub paid_wh: u32,
    /// `None` until the close arrives.
    pub returned_wh: Option<u32>,
    /// `false` if only the close is late.
    pub has_late_payment: bool,
}

/// A redemption that a retirement has overtaken, and that the treasury has accepted.
#[derive(Clone, Copy, Debug)]
pub struct AcceptedRedemption {
    pub charger: ChargerId,
    pub hash: VoucherHash,
    pub driver: DriverId,
    pub amount_wh: u32,
}

pub(crate) type AcceptedRedemptions = BTreeMap<(DriverId, ChargerId), Vec<AcceptedRedemption>>;
/// An account with only an accepted redemption has an empty list, so that the keys cover it.
pub(crate) type AcceptedSales = BTreeMap<(DriverId, ChargerId), Vec<AcceptedSale>>;
/// Of the overtaken entries, in the order of their postings.
pub(crate) type LateDebtChanges = BTreeMap<(DriverId, ChargerId), Vec<DebtChange>>;

pub struct LateSales<'a> {
    office: &'a mut Office,
}

impl<'a> LateSales<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// `debt_changes` are all those of overtaken entries, in the order of their postings. The repayments of deposits
    /// and transfers need no accepted sale: they collect only a debt that is final or accepted.
    pub fn set_accepted_sales(&mut self, sales: Vec<AcceptedSale>, debt_changes: Vec<(ChargerId, DebtChange)>) {
        self.office.books.late_debt_changes.clear();
        for (charger, change) in debt_changes {
            self.office.books.late_debt_changes.entry((change.driver, charger)).or_default().push(change);
        }
        self.office.books.accepted_sales.clear();
        for sale in sales {
            self.office.books.accepted_sales.entry((sale.driver, sale.charger)).or_default().push(sale);
        }
    }

    /// Call it after [`Self::set_accepted_sales`].
    pub fn set_accepted_redemptions(&mut self, redemptions: Vec<AcceptedRedemption>) {
        let books = &mut self.office.books;
        books.accepted_redemptions.clear();
        for redemption in redemptions {
            let account = (redemption.driver, redemption.charger);
            books.accepted_sales.entry(account).or_default();
            books.accepted_redemptions.entry(account).or_default().push(redemption);
        }
    }

    /// Returns the sales and closes of enrolled drivers.
    pub fn list_late_entries(&mut self) -> Result<LateEntries, OfficeError> {
        self.office.catch_up_books()?;
        let (office, mut entries) = (&*self.office, LateEntries::default());
        let replica = office.node.get_replica();
        for charger in replica.list_log_ids().filter(|&log| self.has_overtaken_entries(log)) {
            let is_ended = matches!(AbandonedLogs::new(office).find_ending(charger), Some(LogEnding::Terminal(_)));
            entries.ended_logs.extend((is_ended && !office.registry.is_stolen(charger)).then_some(charger));
            let checked_length = replica.get_checked_state(charger).map_or(0, |state| state.get_length());
            if let Some(state) = replica.get_checked_state(charger) {
                let counted = office.books.get_vouchers(&office.books.states[charger]);
                let redemptions = state.get_vouchers().list_redemptions().filter(|(hash, driver)| {
                    counted.find_redeemer(hash).is_none() && office.registry.members.contains_key(driver)
                });
                entries.redemptions.extend(redemptions.map(|(hash, driver)| (charger, hash, driver)));
            }
            let PendingSales { sessions, closes, debt_changes } =
                PendingEntries::new(office).list_pending_sales(charger);
            entries.debt_changes.extend(debt_changes.into_iter().map(|change| (charger, change)));
            let closes = closes.into_iter().filter(|close| office.registry.members.contains_key(&close.driver));
            entries.closes.extend(closes.map(|close| (charger, close)));
            entries.sales.extend(
                sessions
                    .into_iter()
                    .filter(|session| office.registry.members.contains_key(&session.driver))
                    .map(|session| LateSale { charger, is_authorized: session.sequence < checked_length, session }),
            );
        }
        Ok(entries)
    }

    /// Returns what accepted entries add to the debts that the final ledger shows, per driver and charger.
    pub fn list_late_debts_wh(&self) -> BTreeMap<(DriverId, ChargerId), i64> {
        let accounts = self.office.books.late_debt_changes.keys().copied();
        accounts.map(|(driver, charger)| ((driver, charger), sum_late_debt_wh(self.office, driver, charger))).collect()
    }

    /// Returns whether `log` is retired with entries that are not final, and no other entries can take their sequence
    /// numbers: it has not forked, and a quorum has stopped on the held branch, or the log is abandoned. A fork does
    /// not matter once the log is sealed at its terminal head.
    fn has_overtaken_entries(&self, log: ChargerId) -> bool {
        let (office, replica) = (&*self.office, self.office.node.get_replica());
        // The validators' last claims are only in memory. A replacement or a seal shows that they were known.
        let has_replacement = |driver| office.registry.members[&driver].replaced_wh.contains_key(&log);
        let has_stopped = || {
            StoppedLog::is_sealed(office, log)
                || CreditPositions::new(office).list_drivers_at(log).into_iter().any(has_replacement)
                || StoppedLog::load(office, log).is_some_and(|log| log.list_decidable_heads().is_some())
        };
        replica.get_directory().is_retired(log)
            && replica.get_held_length(log) > office.books.states[log].get_length()
            && !replica.get_directory().is_contested(log)
            && (office.node.find_conviction(log).is_none()
                || AbandonedLogs::new(office).is_sealed_at_terminal_head(log))
            && AbandonedLogs::new(office)
                .find_ending(log)
                .map_or_else(has_stopped, |ending| ending != LogEnding::Awaited)
    }
}

/// Returns what the driver's redemptions at `charger` that are accepted or under a terminal head add to the final ones.
pub(crate) fn sum_late_redeemed_wh(office: &Office, driver: DriverId, charger: ChargerId) -> i64 {
    let state = office.books.states.get(charger.to_index());
    let counted = state.map(|state| office.books.get_vouchers(state));
    let terminal_wh = state.zip(counted).map_or(0, |(state, counted)| {
        counted.get_redeemed_wh(driver) as i64 - state.get_vouchers().get_redeemed_wh(driver) as i64
    });
    let accepted = office.books.accepted_redemptions.get(&(driver, charger)).into_iter().flatten();
    let late = accepted.filter(|it| counted.is_none_or(|counted| counted.find_redeemer(&it.hash).is_none()));
    terminal_wh + late.map(|redemption| i64::from(redemption.amount_wh)).sum::<i64>()
}

/// Returns what accepted entries add to the driver's final debt at `charger`. It is negative if they repay it.
pub(crate) fn sum_late_debt_wh(office: &Office, driver: DriverId, charger: ChargerId) -> i64 {
    let Some(changes) = office.books.late_debt_changes.get(&(driver, charger)) else { return 0 };
    let Some((state, member)) = office.books.states.get(charger.to_index()).zip(office.registry.members.get(&driver))
    else {
        return 0;
    };
    let is_accepted = |change: &&DebtChange| match change.payment_sequence {
        Some(sequence) => {
            let mut sales = office.books.accepted_sales.get(&(driver, charger)).into_iter().flatten();
            sales.any(|sale| sale.sequence == sequence && (change.change_wh > 0 || sale.returned_wh.is_some()))
        }
        None => true,
    };
    let final_debt_wh = i64::from(state.get_advances().get_debt_wh(driver));
    let changes = changes.iter().filter(|change| change.sequence >= state.get_length()).filter(is_accepted);
    // Only a final repayment of a forgiven advance is returned to the member, so late ones repay only the rest,
    // and the member's own late advances.
    let mut repayable_wh = match Debts::new(office).may_owe_revoked_advance(driver, member, charger) {
        true => (final_debt_wh - Debts::new(office).sum_forgiven_advances_wh(driver)).max(0),
        false => i64::MAX,
    };
    let has_later_voucher = |advance: &DebtChange| {
        changes.clone().any(|change| change.payment_sequence.is_none() && change.key_record > advance.key_record)
            && sum_late_redeemed_wh(office, driver, charger) > 0
    };
    let mut own_sequences = Vec::new();
    let apply_change = |debt_wh: i64, change: &DebtChange| {
        let mut change_wh = change.change_wh.max(-debt_wh);
        if change_wh > 0 && !has_purchase_after_theft(member, charger, change.key_record, has_later_voucher(change)) {
            own_sequences.push(change.sequence);
        }
        if change.payment_sequence.is_none() {
            change_wh = change_wh.max(-repayable_wh);
        }
        if change.payment_sequence.is_none_or(|sequence| own_sequences.contains(&sequence)) {
            repayable_wh = repayable_wh.saturating_add(change_wh).max(0);
        }
        debt_wh + change_wh
    };
    changes.clone().fold(final_debt_wh, apply_change) - final_debt_wh
}

/// Returns the payments of the driver's sessions at `charger` that have neither a final nor an accepted close.
pub(crate) fn sum_unclosed_wh(office: &Office, driver: DriverId, charger: ChargerId) -> i64 {
    let state = &office.books.states[charger];
    let sessions = state.list_open_sessions().iter().filter(|open| state.get_driver(open.account) == Some(driver));
    let mut paid_wh = BTreeMap::from_iter(sessions.map(|open| (open.sequence, open.paid_wh)));
    for sale in office.books.accepted_sales.get(&(driver, charger)).into_iter().flatten() {
        if sale.returned_wh.is_some() {
            paid_wh.remove(&sale.sequence);
        } else if sale.sequence >= state.get_length() {
            paid_wh.insert(sale.sequence, sale.paid_wh);
        }
    }
    paid_wh.into_values().map(i64::from).sum()
}

/// Returns what the driver's accepted sales at `charger` have spent beyond the final entries, advances included. A sale
/// that the validators had backed before they stopped can become final after it was accepted.
pub(crate) fn sum_late_spending_wh(office: &Office, driver: DriverId, charger: ChargerId) -> i64 {
    let Some(sales) = office.books.accepted_sales.get(&(driver, charger)) else { return 0 };
    let compute_spending_wh = |sale: &AcceptedSale| {
        let returned_wh = i64::from(sale.returned_wh.unwrap_or(0));
        match office.books.states.get(charger.to_index()).filter(|state| sale.sequence < state.get_length()) {
            None => i64::from(sale.paid_wh) - returned_wh,
            Some(state) if state.list_open_sessions().iter().any(|open| open.sequence == sale.sequence) => -returned_wh,
            Some(_) => 0,
        }
    };
    sales.iter().map(compute_spending_wh).sum()
}
