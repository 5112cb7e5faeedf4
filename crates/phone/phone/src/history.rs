//! Old data for chargers that the phone may visit for the first time: what it reports of its last stops, and what it
//! fetches with the spare bytes of a download.

use std::ops::Range;

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Directory, RecordNumber};
use cowbridge_sync::policy::SIZES;
use cowbridge_sync::{
    EntryRequest, MAX_MISSING_LOG_COUNT, MAX_MISSING_RUN_COUNT, MissingDataReport, RecordRanges, RecordRequest,
    RecordSet, Summary, compute_public_digest, list_public_numbers,
};

use crate::relay::Relay;
use crate::upload_plan::Recipient;

/// A typical top-up without its signature, as the cache counts it.
const STORED_RECORD_BYTES: usize = 72;
/// A phone whose cache is full takes a random sample of old data at one of this many contacts.
const SAMPLE_CONTACT_COUNT: usize = 8;
/// Such a sample has this fraction of the window in entries, and of the cache's limit in records.
const SAMPLE_DIVISOR: usize = 16;

fn count_numbers(run: &Range<RecordNumber>) -> usize {
    usize::try_from(run.end - run.start).unwrap_or(usize::MAX)
}

/// Returns up to `count` numbers of `runs`, after the first `skipped_count`.
fn slice_runs(
    runs: impl Iterator<Item = Range<RecordNumber>>,
    mut skipped_count: usize,
    mut count: usize,
) -> impl Iterator<Item = Range<RecordNumber>> {
    runs.filter_map(move |run| {
        let offset = skipped_count.min(count_numbers(&run));
        let length = count.min(count_numbers(&run) - offset);
        (skipped_count, count) = (skipped_count - offset, count - length);
        (length > 0).then(|| run.start + offset as u64..run.start + (offset + length) as u64)
    })
}

impl Relay {
    /// Returns what the last charger lacked, or else a lagging one, although this phone had uploaded what it could, and
    /// whether that charger is busy.
    pub(crate) fn report_missing_data(
        &self,
        Recipient { charger, summary, salt, .. }: Recipient,
        logs: impl Iterator<Item = ChargerId> + Clone,
    ) -> Option<(MissingDataReport, bool)> {
        let latest = self.visits.get_latest().filter(|visit| visit.charger != charger).map(|visit| (visit, false));
        let lagging = self.visits.select_lagging(charger, salt).filter(|visit| visit.is_recent());
        let mut reports = latest.into_iter().chain(lagging.map(|visit| (visit, true))).map(|(visit, is_lagging)| {
            let find_missing_data = |log: ChargerId| {
                let (length, own_end) = (visit.get_length(log), self.get_chain(log).get_end());
                // A charger that was as far as the phone may have had all that existed.
                let was_behind = is_lagging || own_end == 0 || length < own_end;
                (was_behind && length < summary.get_log(log).end).then_some((log, length))
            };
            let logs = visit.charger.into_iter().chain(logs.clone().filter(|&log| Some(log) != visit.charger));
            let evicted_end = self.records.get_evicted_end();
            let mut missing = RecordSet::from_iter(visit.list_missing_records());
            missing.remove(visit.find_record_end().max(evicted_end).min(RecordNumber::MAX - 1)..RecordNumber::MAX);
            let records = missing.intersection(&summary.records).take(MAX_MISSING_RUN_COUNT).collect();
            let logs = logs.filter_map(find_missing_data).take(MAX_MISSING_LOG_COUNT).collect();
            (MissingDataReport { records: RecordRanges::new(&records), logs, evicted_end }, visit.is_busy)
        });
        let (first, second) = (reports.next(), reports.next());
        let mut reports = Vec::from_iter(first.into_iter().chain(second).filter(|(report, _)| !report.is_empty()));
        salt.derive_salt("report").rotate_items(&mut reports);
        reports.pop()
    }

    /// Requests the records of the peer's missing data, or else random old ones. `own_summary` has the other requests.
    pub(crate) fn request_records(
        &self,
        directory: &Directory,
        Recipient { summary, salt, missing_data, .. }: Recipient,
        own_summary: &Summary,
    ) -> RecordRequest {
        let (cached, max_bytes) = (self.records.get_numbers(), self.get_limits().record_bytes);
        let list_uncached = |numbers: &RecordSet| {
            let runs = numbers.iter().flat_map(|run| cached.gaps(run));
            Vec::from_iter(runs.flat_map(|run| Vec::from_iter(own_summary.needed_records.gaps(&run))))
        };
        // Eviction leaves half of the cache to old records, so the phone does not fetch these again and again.
        let reported = missing_data.records.decode_set().unwrap_or_default();
        let reported = slice_runs(reported.into_iter(), 0, max_bytes / 2 / STORED_RECORD_BYTES).collect();
        let mut records = RecordSet::from_iter(list_uncached(&reported));
        let salt = salt.derive_salt("record sample");
        let sample_bytes = match (max_bytes / 2).saturating_sub(self.records.count_bytes()) {
            _ if !records.is_empty() => 0,
            free_bytes @ 1.. => free_bytes.max(max_bytes / SAMPLE_DIVISOR),
            0 if salt.derive_salt("draw").select_index(SAMPLE_CONTACT_COUNT) == 0 => max_bytes / SAMPLE_DIVISOR,
            0 => 0,
        };
        if sample_bytes > 0 {
            let runs = list_uncached(&summary.records);
            let skipped_count = salt.select_index(runs.iter().map(count_numbers).fold(0, usize::saturating_add));
            let runs = runs.iter().chain(&runs).cloned();
            records.extend(slice_runs(runs, skipped_count, sample_bytes.div_ceil(STORED_RECORD_BYTES)));
        }
        RecordRequest { optional_records: RecordRanges::new(&records), ..request_public_records(directory, summary) }
    }

    /// Lists the entries that continue the logs of the peer's missing data, with about half of the window.
    pub(crate) fn list_missing_data_requests(
        &self,
        recipient: Recipient,
        window_bytes: usize,
    ) -> impl Iterator<Item = EntryRequest> {
        let logs = &recipient.missing_data.logs;
        let entry_count = (window_bytes / 2 / SIZES.operations_bytes / logs.len().max(1)) as u32;
        logs.iter().filter_map(move |&(log, length)| {
            self.find_first_need(log, length..length.saturating_add(entry_count.max(BLOCK_LENGTH)), recipient.summary)
        })
    }

    /// Lists entries at random positions: of each log of which a free cache has nothing, and rarely of any log.
    pub(crate) fn list_sample_entry_requests(
        &self,
        Recipient { charger, summary, salt, .. }: Recipient,
        logs: impl Iterator<Item = ChargerId> + Clone,
        window_bytes: usize,
    ) -> Vec<EntryRequest> {
        let salt = salt.derive_salt("entry sample");
        let sample_log = |log: ChargerId, entry_count: usize| {
            let (position, entry_count) = (summary.get_log(log), entry_count.max(2 * BLOCK_LENGTH as usize));
            let length = position.end as usize;
            // The sample may overhang either end, so that it contains each entry with the same probability.
            let end = if length <= entry_count { length } else { salt.select_index(length + entry_count) + 1 };
            let start = end.saturating_sub(entry_count) as u32 / BLOCK_LENGTH * BLOCK_LENGTH;
            // A charger takes a need of its own log to mean that the phone has the pending entries before it.
            let start = if Some(log) == charger { start.min(position.claimed_length) } else { start };
            self.find_first_need(log, start..end as u32, summary)
        };
        let unseen_logs = logs.filter(|&log| self.has_free_segment_cache() && self.get_chain(log).get_end() == 0);
        let entry_count = window_bytes / SIZES.operations_bytes;
        let mut requests = Vec::from_iter(unseen_logs.filter_map(|log| sample_log(log, entry_count / 8)));
        if requests.is_empty() && salt.derive_salt("draw").select_index(SAMPLE_CONTACT_COUNT) == 0 {
            let log = ChargerId::from_index(salt.derive_salt("log").select_index(summary.logs.len()));
            requests.extend(sample_log(log, entry_count / SAMPLE_DIVISOR));
        }
        requests
    }

    /// Returns the first of the `entries` of `log` that the cache lacks and the peer holds.
    fn find_first_need(&self, log: ChargerId, entries: Range<u32>, summary: &Summary) -> Option<EntryRequest> {
        let chain = self.get_chain(log);
        let start = chain.find_contiguous_end(entries.start);
        let end = chain.find_gap_end(start).unwrap_or(u32::MAX).min(entries.end).min(summary.get_log(log).end);
        (start < end).then(|| EntryRequest { log, start, entry_count: end - start })
    }
}

/// The summary cannot tell an evicted public record from one that the phone has never had.
pub(crate) fn request_public_records(directory: &Directory, summary: &Summary) -> RecordRequest {
    let is_different = summary.public_digest.is_some() && summary.public_digest != compute_public_digest(directory);
    let list_numbers = || RecordRanges::new(&list_public_numbers(directory).map(|number| number..number + 1).collect());
    RecordRequest { public_records: is_different.then(list_numbers), ..RecordRequest::default() }
}
