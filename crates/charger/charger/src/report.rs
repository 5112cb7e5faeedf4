//! Answers an authenticated driver's query about their own account.

use std::collections::BTreeMap;

use cowbridge_node::{AccountReporter, PastSession, RecordLookup, SessionScan};
use cowbridge_protocol::{DriverId, EntryId};
use cowbridge_sync::{AccountQuery, AccountReport, MAX_REISSUED_RECEIPT_COUNT, ReissuedReceipts, ReportedClose};

use crate::Charger;

/// The most entries that one query reads for closes, and again for receipts: a month of the busiest log, and years of
/// a typical one.
pub(crate) const MAX_READ_ENTRY_COUNT: u32 = 65_536;
const MAX_RECEIPT_SCAN_COUNT: usize = 256;

/// A search for a wallet's missing receipts that takes several queries. After a restart it begins again.
pub(crate) struct ReceiptScan {
    /// The driver, and the `receipt_start` of the query that continues the search.
    query: (DriverId, u32),
    scan: SessionScan,
    /// The account's, when the search began.
    payment_end: u32,
    /// How many of the newest sessions have been sent while `scan` was incomplete.
    sent_count: usize,
}

impl Charger {
    /// Also writes the closes of stopped sessions, so that the report includes them.
    pub(crate) fn build_report(&mut self, driver: DriverId, query: AccountQuery, time: i64) -> AccountReport {
        let sessions = self.control_sessions(driver, query.stop);
        self.write_closes(Vec::new(), time);
        let replica = self.node.get_replica();
        let grants = RecordLookup::new(replica).list_grants(driver, query.record_start);
        let mut logs = query.logs;
        logs.insert(self.id);
        // The wallet cannot know where another phone with its key has borrowed.
        logs.extend(AccountReporter::new(replica).list_logs_with_debt(driver));
        for grant in grants.grants.values() {
            logs.extend(grant.totals_wh.iter().map(|&(charger, _)| charger).chain(grant.kind.get_source()));
        }
        if query.searches_all_logs {
            logs.extend(AccountReporter::new(replica).list_logs_with_account(driver));
        }
        let mut entry_budget = MAX_READ_ENTRY_COUNT;
        let rows = self.node.describe_accounts(driver, logs, &query.transfers, &mut entry_budget);
        let mut closes = self.find_closes(driver, &query.payments, entry_budget);
        let mut reissued = ReissuedReceipts { receipts: Vec::new(), sequence_end: query.receipt_start };
        let payment_end = rows.get(&self.id).map_or(0, |row| row.payment_end);
        if query.receipt_start < payment_end
            && let Some((sessions, sequence_end)) = self.find_missing_sessions(driver, query.receipt_start, payment_end)
        {
            reissued.sequence_end = sequence_end;
            let start_time = self.node.get_replica().get_directory().get_roster().start_time;
            for session in &sessions {
                reissued.receipts.push((start_time + 60 * i64::from(session.minute), self.sign_receipt(session.terms)));
                closes.extend(describe_close(session).filter(|close| !query.payments.contains(&close.payment)));
            }
        }
        AccountReport { rows, grants, closes, reissued, sessions }
    }

    /// Returns the sessions whose receipts one report reissues, oldest first, and the wallet's next `receipt_start`. Until
    /// the search has reached `receipt_start`, it returns newer sessions, and leaves `receipt_start` as it is.
    fn find_missing_sessions(
        &mut self,
        driver: DriverId,
        receipt_start: u32,
        payment_end: u32,
    ) -> Option<(Vec<PastSession>, u32)> {
        let reporter = AccountReporter::new(self.node.get_replica());
        let earlier = self.receipt_scans.extract_if(.., |scan| scan.query == (driver, receipt_start)).next();
        let (scan, payment_end, mut sent_count) = match earlier {
            Some(ReceiptScan { scan, payment_end, sent_count, .. }) => (scan, payment_end, sent_count),
            None => (reporter.begin_scan(driver, EntryId { log: self.id, sequence: receipt_start })?, payment_end, 0),
        };
        let mut scan = reporter.continue_scan(scan, &mut { MAX_READ_ENTRY_COUNT })?;
        let (mut sessions, sequence_end) = if scan.is_complete() {
            let oldest = scan.sessions.split_off(scan.sessions.len().saturating_sub(MAX_REISSUED_RECEIPT_COUNT));
            (oldest, scan.sessions.last().map_or(payment_end, |session| session.terms.sequence))
        } else {
            let unsent = Vec::from_iter(scan.sessions[sent_count..].iter().take(MAX_REISSUED_RECEIPT_COUNT).copied());
            sent_count += unsent.len();
            (unsent, receipt_start)
        };
        if sequence_end < payment_end {
            self.receipt_scans.drain(..self.receipt_scans.len().saturating_sub(MAX_RECEIPT_SCAN_COUNT - 1));
            self.receipt_scans.push(ReceiptScan { query: (driver, sequence_end), scan, payment_end, sent_count });
        }
        sessions.reverse();
        Some((sessions, sequence_end))
    }

    /// Returns the closes of those `payments` that are the driver's.
    fn find_closes(&self, driver: DriverId, payments: &[EntryId], mut entry_budget: u32) -> Vec<ReportedClose> {
        let (replica, mut starts) = (self.node.get_replica(), BTreeMap::new());
        for &EntryId { log, sequence } in payments {
            let Some(prefix) = replica.get_prefix(log) else { continue };
            if prefix.list_open_sessions().iter().all(|session| session.sequence != sequence) {
                starts.entry(log).and_modify(|start| *start = sequence.min(*start)).or_insert(sequence);
            }
        }
        let mut starts = Vec::from_iter(starts.into_iter().map(|(log, sequence)| EntryId { log, sequence }));
        // Shortest first, so that one old payment cannot use up the budget of the others.
        starts.sort_by_key(|start| replica.get_held_length(start.log).saturating_sub(start.sequence));
        let sessions = starts
            .into_iter()
            .filter_map(|start| AccountReporter::new(replica).list_sessions(driver, start, &mut entry_budget));
        let closes = sessions.flatten().filter_map(|session| describe_close(&session));
        closes.filter(|close| payments.contains(&close.payment)).collect()
    }
}

fn describe_close(session: &PastSession) -> Option<ReportedClose> {
    Some(ReportedClose { payment: session.terms.get_entry_id(), returned_wh: session.returned_wh? })
}
