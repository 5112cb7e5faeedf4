//! Asks a charger for the state of the driver's account, and applies its answer.

use std::collections::BTreeSet;

use cowbridge_protocol::{ChargerId, DAY_S, DriverId, EntryId, MAX_GRANT_PART_COUNT, MAX_LISTED_GRANT_COUNT, Receipt};
use cowbridge_sync::{
    AccountQuery, AccountReport, ContactError, MAX_QUERIED_ENTRY_COUNT, MAX_REISSUED_RECEIPT_COUNT, StopRequest,
};
use serde::{Deserialize, Serialize};

use crate::Phone;
use crate::account_view::{Basis, get_log_length};
use crate::positions::clamp_amount;
use crate::wallet::{OwnPayment, TRANSFER_DURATION_S, UNKNOWN_TIME};

/// How long the last entries of an earlier phone may take to reach the chargers that this one visits.
const RECOVERY_DURATION_S: i64 = 14 * DAY_S;
/// Bounds the payments and transfers that a wallet keeps if no second charger ever confirms them.
pub(crate) const CONFIRMATION_TIMEOUT_S: i64 = 60 * DAY_S;
/// A payment among this many latest ones outlasts that timeout, unless its issuer omits it or has been stopped.
const MAX_OLD_PAYMENT_COUNT: usize = 128;
/// Bounds the receipts that one charger can make the wallet store on its word alone.
const MAX_ISSUER_FINAL_RECEIPT_COUNT: usize = 4_096;

/// The state of a wallet that may have missed events: it was restored or migrated, replaces a lost phone, or has seen
/// another phone's order.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub(crate) struct Recovery {
    /// The first charger that has reported since, and when.
    first_report: Option<(ChargerId, i64)>,
    has_second_witness: bool,
}

impl Phone {
    /// Returns the chargers at which the driver's account can change, or has changed without confirmation.
    fn list_active_chargers(&self, time: i64) -> BTreeSet<ChargerId> {
        let wallet = &self.wallet;
        let positions = self.compute_positions(Basis::Shown, time).into_iter();
        let mut chargers = BTreeSet::from_iter(positions.filter(|(_, it)| !it.is_empty()).map(|(charger, _)| charger));
        let rows = wallet.accounts.get_rows(Basis::Shown).iter();
        let unsettled = rows.filter(|&(&log, row)| row.has_open_session || !wallet.accounts.is_confirmed(log));
        chargers.extend(unsettled.map(|(log, _)| log));
        chargers.extend(wallet.payments.iter().map(|payment| payment.entry.log));
        chargers.extend(self.list_unanswered_payments().iter().map(|payment| payment.charger));
        let orders = wallet.transfers.iter().map(|transfer| transfer.order.value);
        chargers.extend(orders.flat_map(|order| [order.source, order.destination]));
        chargers
    }

    /// Returns whether the wallet has a reason to identify itself to `charger` without a purchase.
    pub(crate) fn needs_report(&self, charger: ChargerId, time: i64) -> bool {
        let wallet = &self.wallet;
        let receipt_end = wallet.sites.get(&charger).map_or(0, |site| site.receipt_end);
        let totals = wallet.grant_view.compute_totals(Basis::Confirmed);
        // The replacement of stranded credit can be at any charger.
        let awaits_replacement =
            || self.get_balance(time).stranded.iter().any(|credit| totals.get_cancelled_wh(credit.charger) == 0);
        wallet.recovery.is_some_and(|recovery| !recovery.has_second_witness)
            || receipt_end > 0
            // The amounts of an unsigned answer are not in the balance.
            || wallet.answer_record_end.is_none() && wallet.sites.get(&charger).is_some_and(|it| it.latest_grant.is_some())
            || wallet.accounts.get_rows(Basis::Shown).get(&charger).is_some_and(|row| row.payment_end > 0)
            || self.list_active_chargers(time).contains(&charger)
            || awaits_replacement()
    }

    pub(crate) fn build_query(&self, charger: ChargerId, stop: Option<StopRequest>, time: i64) -> AccountQuery {
        let wallet = &self.wallet;
        let incoming = wallet.accounts.get_rows(Basis::Shown).iter().filter(|(_, row)| !row.incoming.is_empty());
        let transfers = incoming.clone().flat_map(|(_, row)| &row.incoming).map(|transfer| transfer.source);
        let payments = wallet.awaited_closes.iter().rev().map(|awaited| awaited.payment);
        let transfer_logs = incoming.map(|(&log, _)| log).chain(transfers.clone().map(|source| source.log));
        let abandoned_logs = wallet.abandoned_requests.keys().flat_map(|&(source, destination)| [source, destination]);
        // An order of the wallet's own hides the nonce of an earlier one from another phone with this key.
        let has_unconfirmed_order = wallet.accounts.get_rows(Basis::Shown).iter().any(|(log, row)| {
            row.order_nonce > wallet.accounts.get_rows(Basis::Confirmed).get(log).map_or(0, |row| row.order_nonce)
        });
        AccountQuery {
            logs: self.list_active_chargers(time).into_iter().chain(transfer_logs).chain(abandoned_logs).collect(),
            searches_all_logs: wallet.recovery.is_some() || has_unconfirmed_order,
            record_start: wallet.grant_view.get_record_end(),
            transfers: transfers.take(MAX_QUERIED_ENTRY_COUNT).collect(),
            payments: payments.take(MAX_QUERIED_ENTRY_COUNT).collect(),
            receipt_start: wallet.sites.get(&charger).map_or(0, |site| site.receipt_end),
            stop,
        }
    }

    pub(crate) fn verify_receipt(&self, receipt: &Receipt, parties: (DriverId, ChargerId)) -> Result<(), ContactError> {
        if (receipt.terms.driver, receipt.terms.charger) != parties {
            return Err(ContactError::Protocol("the receipt is for another driver or charger"));
        }
        Ok(receipt.verify(&self.region.directory)?)
    }

    pub(crate) fn apply_report(
        &mut self,
        (driver, witness): (DriverId, ChargerId),
        AccountReport { mut rows, mut grants, closes, mut reissued, .. }: AccountReport,
        time: i64,
    ) -> Result<(), ContactError> {
        if reissued.receipts.len() > MAX_REISSUED_RECEIPT_COUNT || grants.grants.len() > MAX_LISTED_GRANT_COUNT {
            return Err(ContactError::Protocol("the account report has too many receipts or grants"));
        }
        // Receipts for entries that do not exist never become final. An honest charger's are requested again later.
        let watched = self.wallet.watched_receipts.iter().filter(|watched| watched.receipt.terms.charger == witness);
        let is_at_limit = watched.clone().filter(|watched| !watched.is_final).count() >= MAX_REISSUED_RECEIPT_COUNT
            || watched.count() >= MAX_ISSUER_FINAL_RECEIPT_COUNT;
        if !reissued.receipts.is_empty() && is_at_limit {
            reissued.sequence_end = self.wallet.sites.get(&witness).map_or(0, |site| site.receipt_end);
        } else if !reissued.receipts.is_empty() {
            for (receipt_time, receipt) in &mut reissued.receipts {
                self.verify_receipt(receipt, (driver, witness))?;
                *receipt_time = (*receipt_time).max(self.region.directory.get_roster().start_time).min(time);
            }
            let watched_count = self.wallet.watched_receipts.len();
            self.store_receipts(reissued.receipts, true)?;
            self.wallet.watched_receipts[watched_count..].iter_mut().for_each(|watched| watched.time = UNKNOWN_TIME);
        }
        self.apply_closes(witness, &closes)?;
        let is_enrolled = |charger: ChargerId| self.region.directory.get_charger(charger).is_some();
        rows.retain(|&log, _| is_enrolled(log));
        rows.values_mut().for_each(|row| row.incoming.truncate(MAX_QUERIED_ENTRY_COUNT));
        grants.grants.retain(|_, grant| grant.driver == driver && grant.totals_wh.len() <= MAX_GRANT_PART_COUNT);
        let stopped_logs = Vec::from_iter(rows.keys().copied().filter(|&log| !self.is_usable(log)));
        let wallet = &mut self.wallet;
        wallet.record_executed_orders();
        wallet.sites.entry(witness).or_default().receipt_end = reissued.sequence_end;
        let is_complete = grants.is_exhaustive && Some(grants.record_end) > wallet.last_record;
        wallet.estimates_wh.retain(|&charger, _| !is_complete && charger != witness);
        wallet.grant_view.apply_report(witness, grants, time);
        let get_own_nonce = |source| wallet.sites.get(&source).map_or(0, |site| site.order_nonce);
        wallet.conflicts.apply_report(witness, &rows, get_own_nonce);
        // Only a search finds where another phone with this key has moved credit.
        let has_foreign_order = rows.iter().any(|(log, row)| {
            let shown_nonce = wallet.accounts.get_rows(Basis::Shown).get(log).map_or(0, |shown| shown.order_nonce);
            row.order_nonce > shown_nonce.max(get_own_nonce(*log))
        });
        if has_foreign_order {
            wallet.recovery.get_or_insert(Recovery { first_report: None, has_second_witness: true });
        }
        wallet.accounts.apply_report(witness, &rows, &wallet.transfers, time, |log| !stopped_logs.contains(&log));
        if let Some(recovery) = &mut wallet.recovery {
            let (first_witness, first_time) = *recovery.first_report.get_or_insert((witness, time));
            recovery.has_second_witness |= first_witness != witness;
            wallet.recovery.take_if(|_| time.abs_diff(first_time) > RECOVERY_DURATION_S as u64);
        }
        self.drop_confirmed_events(witness, &stopped_logs, time);
        self.settle_added_chargers();
        Ok(self.save_wallet()?)
    }

    /// Abandons the open requests for a stopped destination, which their sources decline. Call it with the office's newest
    /// answer. Mere delay does not count there, because the office may lag behind every charger that the driver visits.
    pub(crate) fn abandon_void_requests(&mut self) {
        let rows = self.wallet.accounts.get_rows(Basis::Shown);
        let is_stopped = |charger| !self.is_usable(charger) || rows.get(&charger).is_some_and(|row| row.is_stopped);
        let (void, kept) = self.wallet.transfers.iter().cloned().partition::<Vec<_>, _>(|transfer| {
            transfer.get_entry().is_none()
                && !transfer.is_reported(rows)
                && is_stopped(transfer.order.value.destination)
        });
        self.wallet.transfers = kept;
        self.wallet.abandoned_requests.extend(void.iter().filter_map(|transfer| transfer.describe_abandonment()));
    }

    /// Forgets the wallet's own payments, transfers and debts once the confirmed rows account for them.
    fn drop_confirmed_events(&mut self, witness: ChargerId, stopped_logs: &[ChargerId], time: i64) {
        let wallet = &mut self.wallet;
        let [shown, confirmed] = [Basis::Shown, Basis::Confirmed].map(|basis| wallet.accounts.get_rows(basis));
        let is_recent = |event_time: i64| time.saturating_sub(event_time) < CONFIRMATION_TIMEOUT_S;
        let mut later_count = wallet.payments.len();
        wallet.payments.retain(|&OwnPayment { entry: EntryId { log, sequence }, time, .. }| {
            later_count -= 1;
            // Age alone proves nothing: other chargers lag for as long as the issuer is cut off.
            let is_disowned = stopped_logs.contains(&log) || log == witness && sequence >= get_log_length(shown, log);
            sequence >= get_log_length(confirmed, log)
                && (is_recent(time) || !is_disowned && later_count < MAX_OLD_PAYMENT_COUNT)
        });
        wallet.abandoned_requests.retain(|(source, _), request| {
            [shown, confirmed].iter().any(|rows| rows.get(source).is_none_or(|row| row.order_nonce < request.nonce))
        });
        wallet.transfers.retain_mut(|transfer| {
            let mut incoming = shown.get(&transfer.order.value.destination).into_iter().flat_map(|row| &row.incoming);
            let is_pending = !transfer.is_reported(shown)
                || incoming.any(|reported| Some(reported.source) == transfer.get_entry() && !reported.is_final);
            if is_pending && transfer.arrival_time <= time {
                // An overdue request has failed, and the credit is still at its source.
                if transfer.get_entry().is_none() {
                    wallet.abandoned_requests.extend(transfer.describe_abandonment());
                    return false;
                }
                transfer.arrival_time = time + TRANSFER_DURATION_S / 4;
            }
            (is_pending || !transfer.is_reported(confirmed)) && is_recent(transfer.time)
        });
        for (charger, position) in self.compute_positions(Basis::Confirmed, time) {
            if let Some(site) = self.wallet.sites.get_mut(&charger) {
                site.borrowed_wh = site.borrowed_wh.min(clamp_amount(-position.net_wh));
            }
        }
    }
}
