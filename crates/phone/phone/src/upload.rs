//! The phone's turn: what it gives a charger, and what it asks for.

use std::sync::Arc;

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Claim, Directory, Evidence, RecordNumber, Valleys};
use cowbridge_sync::policy::{DownloadPolicy, LIMITS, SIZES, Share, UploadPolicy};
use cowbridge_sync::{
    CertifiedValleys, ContactError, EntryRequest, Link, LogPosition, MAX_ACCUSATION_BYTES_PER_CONTACT,
    MAX_REQUESTED_HEAD_COUNT, Message, Piece, RecordRequest, RecordSet, RequestedHead, Salt, Sender, StatementPosition,
    StatementQueue, Summary, limit_record_runs, trace_branch,
};

use crate::history::request_public_records;
use crate::relay::Relay;
use crate::upload_plan::{Recipient, UploadPlan, holds_hash, plan_out_of_order_blocks, plan_upload};
use crate::valley_upload::ValleyUpload;
use crate::visits::{KnownLengths, Visit};

/// The fewest bytes that an entry takes, for bounding a list of needs by what could arrive.
const MIN_ENTRY_BYTES: usize = 6;
/// Enough for the frame with the charger's `End`, and the header of the phone's summary.
const MIN_DOWNLOAD_BYTES: usize = 32;
/// A tampered charger can request heads that do not exist, so a request ends after this many contacts on average.
const HEAD_REQUEST_CONTACT_COUNT: u8 = 16;

/// Returns the sorted `accused` logs, and then the others from a random valley on, so that valleys arrive whole and phones
/// differ.
fn order_logs<'a>(
    valleys: &'a Valleys,
    accused: &'a [ChargerId],
    salt: &Salt,
) -> impl Iterator<Item = ChargerId> + Clone + use<'a> {
    let valley_count = valleys.list_valleys().len();
    let rotated = valleys.list_valleys().cycle().skip(salt.select_index(valley_count)).take(valley_count);
    let others = rotated.flat_map(|(_, valley)| &valley.logs).filter(|log| accused.binary_search(log).is_err());
    accused.iter().chain(others).copied()
}

/// Returns the first `needs`, as far as they could arrive within `window_bytes`.
fn limit_entry_requests(requests: Vec<EntryRequest>, window_bytes: usize) -> impl Iterator<Item = EntryRequest> {
    let mut total_bytes = 0;
    requests.into_iter().take_while(move |request| {
        let fits = total_bytes < window_bytes;
        total_bytes = (request.entry_count as usize).saturating_mul(MIN_ENTRY_BYTES).saturating_add(total_bytes + 128);
        fits
    })
}

/// Sends what has exceeded the usual share of evidence, and removes it from `evidence`. Accusations may be false, so they
/// get no more than one charger can hand out.
fn send_large_evidence(sender: &mut Sender, evidence: &mut Vec<(ChargerId, Arc<Evidence>)>) {
    let mut accusations = Vec::from_iter(evidence.extract_if(.., |(_, it)| matches!(**it, Evidence::Accusation(_))));
    sender.send_evidence(evidence, sender.allot_bytes(LIMITS.large_proofs));
    let budget_bytes = sender.allot_bytes(LIMITS.large_accusations).min(MAX_ACCUSATION_BYTES_PER_CONTACT);
    sender.send_evidence(&mut accusations, budget_bytes);
    evidence.append(&mut accusations);
}

impl Relay {
    /// Sends what `recipient` lacks, after `opening_messages`, and then the phone's own summary.
    pub(crate) fn upload(
        &mut self,
        link: &mut Link,
        directory: &Directory,
        (recipient, destination): (Recipient, Option<ChargerId>),
        opening_messages: &[Message],
        time: i64,
    ) -> Result<(), ContactError> {
        let (Recipient { charger, summary, salt, .. }, window_bytes) = (recipient, link.get_window_bytes());
        self.statements.merge_interest(&summary.statements, time);
        self.merge_requested_heads(&summary.requested_heads, salt);
        let old_chains = self.evict_segments(window_bytes, directory, summary);
        let mut own_summary = Summary { destination, ..self.summarize(directory, recipient, window_bytes, time) };
        let mut request = self.request_records(directory, recipient, &own_summary);
        let confirmed = self.evidence.list_confirmed_logs(summary);
        let report = self.report_missing_data(recipient, order_logs(directory.get_valleys(), &confirmed, salt));
        let report = report.map(|(missing_data, is_busy)| match is_busy && link.get_wire_version() > Some(3) {
            true => Message::TransientMissingDataReport(missing_data),
            false => Message::MissingDataReport(missing_data),
        });
        // The oldest blocks may have been fetched for this very charger, so the upload still has them.
        let kept_chains = old_chains.map(|chains| std::mem::replace(&mut self.chains, chains));
        let is_bandwidth_limited = self.is_bandwidth_limited(summary, window_bytes);
        if is_bandwidth_limited {
            // The upload will leave no bytes with which the charger could answer these.
            (own_summary.entry_requests, own_summary.statements, own_summary.requested_heads) = Default::default();
            request = request_public_records(directory, summary);
        }
        let own_summary = Message::Summary(own_summary.encode(Some(summary)));
        let policy = UploadPolicy::select(summary, is_bandwidth_limited, self.needs_prefix(summary, time));
        let download_bytes = policy.download_reserve.scale_bytes(window_bytes).max(MIN_DOWNLOAD_BYTES);
        let mut sender = Sender::new(link, cowbridge_protocol::codec::encode(&own_summary).len() + download_bytes);

        let mut evidence = self.evidence.take_upload(&summary.convicted, salt, time);
        let accusations = evidence.iter().filter(|(_, evidence)| matches!(**evidence, Evidence::Accusation(_)));
        let accused =
            Vec::from_iter(accusations.map(|&(accused, _)| accused).chain(summary.accused_logs.iter().copied()));
        sender.send_evidence(&mut evidence, LIMITS.evidence.scale_bytes(window_bytes));
        if summary.is_low_traffic || summary.is_overloaded {
            send_large_evidence(&mut sender, &mut evidence);
        }
        opening_messages.iter().for_each(|message| _ = sender.send_message(message));
        self.commitments.upload_commitments(&mut sender, summary, salt, time);
        self.exchange_keys(&mut sender, directory, recipient, is_bandwidth_limited);
        let request = (request != RecordRequest::default()).then_some(Message::RecordRequest(request));
        let report = report.filter(|_| !is_bandwidth_limited);
        sender.limit_bytes(LIMITS.history_requests.scale_bytes(window_bytes), |sender| {
            request.iter().chain(&report).for_each(|message| _ = sender.send_message(message));
        });
        if !is_bandwidth_limited {
            self.snapshots.send_requests(&mut sender, recipient, time);
        }
        let lacking: RecordSet = summary.records.gaps(&(0..RecordNumber::MAX)).collect();
        let (mut records, budget_bytes) = (summary.records.clone(), LIMITS.urgent_records.scale_bytes(window_bytes));
        let read_urgent = |number| self.records.get_urgent_record(number);
        sender.send_records(self.records.list_urgent_numbers(&lacking), read_urgent, &mut records, budget_bytes);
        sender.send_public_records(directory, &mut records, budget_bytes);
        self.decisions.send_proofs(&mut sender, salt, time, |log, _| summary.requested_decisions.contains(&log));
        let (missing, read_record) = (self.records.get_numbers() & &lacking, |number| self.records.get_record(number));
        let (deferred_start, deferred_bytes) =
            self.records.find_newest_suffix(&missing, policy.deferred_records.scale_bytes(window_bytes));
        let oldest = missing.iter().cloned().flatten().take_while(|&number| number < deferred_start);
        sender.send_records(oldest, read_record, &mut records, sender.allot_bytes(policy.records));
        let mut checkpoints =
            self.checkpoints.begin_exchange(&mut sender, directory, recipient, policy.checkpoints, time);
        let mut positions = summary.statements.clone();
        positions.retain(|position| position.interest_age_hours == 0 || !is_bandwidth_limited);
        let distant_positions = match policy.distant_statements {
            Some(_) => StatementPosition::extract_distant_signers(&mut positions),
            None => Vec::new(),
        };
        let flight = self.statements.select_statement_batch(&positions, salt, window_bytes);
        let mut common = DownloadPolicy::is_below_usual_size(window_bytes, directory.count_logs())
            .then(|| self.statements.list_common_statements(&summary.statements, salt));
        // Any commit since the summary may have replaced the charger's own statement.
        common.iter_mut().for_each(|common| common.retain(|(_, statement)| Some(statement.signer) != charger));
        let mut statements = StatementQueue::new(flight, sender.allot_bytes(policy.statements))
            .with_references(common.clone())
            .with_memo(directory);
        let certified = CertifiedValleys::new(&self.checkpoints.cache, summary.checkpoints.as_deref(), directory);
        if summary.is_low_traffic || summary.lag_entry_count > 0 {
            statements.defer_superseded(&certified);
        }
        if policy.min_bundled_lead_minutes.is_none() {
            statements.send_budgeted(&mut sender);
        }
        self.send_requested_branches(&mut sender, &summary.requested_heads, policy.branches);

        let valleys = directory.get_valleys();
        let entry_bytes =
            sender.count_remaining_bytes().saturating_sub(statements.estimate_bytes().saturating_add(deferred_bytes));
        let UploadPlan { leading_pieces, followed_valleys, distant_valleys, authorized_pieces } =
            plan_upload(&self.chains, valleys, recipient, &accused, &certified, entry_bytes);
        if followed_valleys.is_empty() {
            statements.send_budgeted(&mut sender);
        }
        let mut lengths: Box<[u32]> = summary.logs.iter().map(|position| position.end).collect();
        let accused_pieces = &leading_pieces[..leading_pieces.partition_point(|piece| accused.contains(&piece.log))];
        sender.limit_bytes(sender.allot_bytes(policy.accused_entries), |sender| {
            self.send_pieces(sender, accused_pieces, usize::MAX, summary, &mut lengths);
        });
        // A charger with a visit a week learns its backlog only from these certificates.
        if summary.is_overloaded || (summary.is_low_traffic && checkpoints.is_peer_outdated(window_bytes)) {
            let priority_valleys =
                Vec::from_iter(summary.priority_logs.iter().filter_map(|&log| valleys.find_valley(log)));
            let holds_entries = |log, length| holds_hash(summary, &lengths, log, length);
            checkpoints.send_all_certificates(&mut sender, &priority_valleys, holds_entries);
        }
        let log_share_bytes = sender.allot_bytes(LIMITS.log);
        let mut unfinished = self.send_pieces(&mut sender, &leading_pieces, log_share_bytes, summary, &mut lengths);
        let mut upload = ValleyUpload {
            relay: self,
            summary,
            valleys,
            statements: &mut statements,
            checkpoints: &mut checkpoints,
            lengths: &mut lengths,
            log_share_bytes,
        };
        upload.send_certificates(&mut sender, &distant_valleys);
        unfinished.extend(upload.send_valleys(&mut sender, &followed_valleys, policy.min_bundled_lead_minutes));
        self.send_pieces(&mut sender, &unfinished, usize::MAX, summary, &mut lengths);

        sender.send_evidence(&mut evidence, usize::MAX);
        let holds_entries = |log, length| holds_hash(summary, &lengths, log, length);
        let budget_bytes = sender.allot_bytes(Share::HALF);
        checkpoints.send_checkpoints(&mut sender, budget_bytes, true, holds_entries);
        let mut send_rest = |sender: &mut Sender| {
            self.send_requested_branches(sender, &summary.requested_heads, Share::ALL);
            statements.send_rest(sender);
        };
        if !summary.is_low_traffic {
            send_rest(&mut sender);
        }
        sender.send_records(missing.into_iter().flatten(), read_record, &mut records, usize::MAX);
        for valley in &distant_valleys {
            self.send_pieces(&mut sender, &valley.certified_pieces, log_share_bytes, summary, &mut lengths);
        }
        let pieces = Vec::from_iter(distant_valleys.into_iter().flat_map(|valley| valley.pieces));
        let unsent_pieces = self.send_pieces(&mut sender, &pieces, usize::MAX, summary, &mut lengths);
        if summary.is_low_traffic {
            for piece in plan_out_of_order_blocks(&self.chains, summary, &lengths) {
                sender.send_piece(self.get_chain(piece.log), &piece, usize::MAX);
            }
            // Later statements replace these, and most heads are merely ahead. Records and blocks must come in any
            // case.
            send_rest(&mut sender);
            // The charger may be the only route to the validators of a backlog whose authorizations exceed every
            // window.
            sender.limit_bytes(sender.allot_bytes(Share::HALF), |sender| {
                for piece in &authorized_pieces {
                    sender.send_piece(self.get_chain(piece.log), piece, usize::MAX);
                }
            });
        }
        if let Some(share) = policy.distant_statements {
            let flight = self.statements.select_statement_batch(&distant_positions, salt, window_bytes);
            StatementQueue::new(flight, sender.allot_bytes(share))
                .with_references(common)
                .with_memo(directory)
                .send_budgeted(&mut sender);
        }
        self.snapshots.answer_requests(&mut sender, recipient, &self.checkpoints.cache, time);
        sender.finish();
        kept_chains.into_iter().for_each(|chains| self.chains = chains);
        let sent_counts = lengths.iter().zip(&summary.logs).map(|(length, position)| length - position.end);
        // Other visitors close a busy charger's small lag long before this phone returns.
        let needs_help = (summary.is_low_traffic || summary.is_far_behind(window_bytes))
            && sent_counts.fold(0, u32::saturating_add) < summary.lag_entry_count.saturating_mul(4);
        let lag_entry_count = if needs_help { summary.lag_entry_count } else { 0 };
        let closed_logs = ChargerId::enumerate(&summary.logs).filter(|(_, position)| position.is_closed);
        for log in closed_logs.map(|(log, _)| log).chain(unsent_pieces.iter().map(|piece| piece.log)) {
            // The charger refuses these entries or has no room for them, so nobody should fetch them for it.
            lengths[log] = lengths[log].max(self.get_chain(log).get_end());
        }
        self.visits.record(
            charger,
            KnownLengths::new(&lengths, &summary.logs),
            records,
            lag_entry_count,
            summary.is_busy,
        );
        link.send(&own_summary)
    }

    /// Returns whether the charger's own visitors are the bottleneck of its finality. After days without one, it does
    /// not know its lag, so what this phone could give it counts too.
    fn is_bandwidth_limited(&self, summary: &Summary, window_bytes: usize) -> bool {
        let count_entries = |(log, position): (ChargerId, &LogPosition)| {
            let last_segment = self.get_chain(log).list_contiguous(position.end).last().filter(|_| !position.is_closed);
            last_segment.map_or(0, |segment| (segment.get_end() - position.end) as usize)
        };
        summary.is_low_traffic
            && (summary.is_far_behind(window_bytes)
                || ChargerId::enumerate(&summary.logs).map(count_entries).sum::<usize>()
                    > window_bytes / SIZES.operations_bytes)
    }

    /// Sends up to `max_bytes` of each piece, without what the charger holds, and raises `lengths` to what it will
    /// hold.
    /// Returns the pieces that remain unfinished.
    pub(crate) fn send_pieces(
        &self,
        sender: &mut Sender,
        pieces: &[Piece],
        max_bytes: usize,
        summary: &Summary,
        lengths: &mut [u32],
    ) -> Vec<Piece> {
        let send_piece = |mut piece: Piece| {
            let (log, end, length) = (piece.log, piece.entries.end, &mut lengths[piece.log]);
            if *length > summary.get_log(log).end {
                // An earlier piece may share a message with this one, so the charger may not know that hash yet.
                (piece.entries.start, piece.has_start_hash) = (*length, true);
            }
            while piece.entries.start < end {
                let mut blocks = piece.entries.start.div_ceil(BLOCK_LENGTH)..end / BLOCK_LENGTH;
                let held_block = blocks.find(|&block| summary.has_out_of_order_block(log, block));
                piece.entries.end = held_block.map_or(end, |block| block * BLOCK_LENGTH);
                let reached = sender.send_piece(self.get_chain(log), &piece, max_bytes);
                *length = reached.max(*length);
                if reached < piece.entries.end {
                    return Some(Piece { entries: reached..end, has_start_hash: true, ..piece });
                }
                (piece.entries.start, piece.has_start_hash) = (reached + BLOCK_LENGTH, true);
            }
            None
        };
        pieces.iter().cloned().filter_map(send_piece).collect()
    }

    /// Returns whether the peer has sent a new accusation in the contact at `time`, and holds entries of that log that
    /// the cache lacks.
    fn needs_prefix(&self, summary: &Summary, time: i64) -> bool {
        self.evidence.list_newly_accused(time).any(|log| {
            let chain = self.get_chain(log);
            chain.get_run_start() > 0 || chain.get_end() < summary.get_log(log).end
        })
    }

    fn send_requested_branches(&self, sender: &mut Sender, requested_heads: &[RequestedHead], share: Share) {
        let floor_bytes = sender.count_remaining_bytes() - sender.allot_bytes(share);
        for requested in requested_heads {
            sender.send_branch(self.trace_requested_head(requested).0, floor_bytes);
        }
    }

    fn merge_requested_heads(&mut self, requested_heads: &[RequestedHead], salt: &Salt) {
        self.requested_heads
            .retain(|old| !salt.compute_fingerprint(&old.claim.hash).is_multiple_of(HEAD_REQUEST_CONTACT_COUNT));
        self.requested_heads.retain(|old| requested_heads.iter().all(|new| new.claim != old.claim));
        self.requested_heads.splice(0..0, requested_heads.iter().copied());
        self.requested_heads.truncate(MAX_REQUESTED_HEAD_COUNT);
    }

    /// Returns the segments that this phone holds of a requested branch, and the head from which the rest is missing.
    fn trace_requested_head(
        &self,
        requested: &RequestedHead,
    ) -> (Vec<&cowbridge_protocol::Segment>, Option<RequestedHead>) {
        let is_known = |claim: &Claim| claim.length <= requested.floor;
        let (segments, claim) = trace_branch(self.list_branch_candidates(requested.log), requested.claim, is_known);
        (segments, (!is_known(&claim)).then_some(RequestedHead { claim, ..*requested }))
    }

    fn summarize(&mut self, directory: &Directory, recipient: Recipient, window_bytes: usize, time: i64) -> Summary {
        let Recipient { charger, summary, salt, .. } = recipient;
        let valleys = directory.get_valleys();
        let is_trimmed = summary.trimmed_valleys.mark_valleys(valleys);
        let describe_log = |(log, peer): (ChargerId, &LogPosition)| {
            let chain = self.get_chain(log);
            let (start, end) = (chain.get_run_start(), chain.get_end());
            let fingerprint = chain.get_hash(end).map_or(0, |hash| salt.compute_fingerprint(hash));
            let is_trimmed = || valleys.find_valley(log).is_some_and(|valley| is_trimmed[usize::from(valley)]);
            let authorized_end = match peer.claimed_length.max(start) {
                _ if !peer.requests_authorizations => 0,
                // Earlier downloads have left gaps. Naming the first would bring all that follows it again.
                floor if Some(log) != charger && is_trimmed() => chain.find_last_authorized_end(floor),
                floor => chain.find_authorized_end(floor),
            };
            LogPosition { start, end, fingerprint, authorized_end, ..LogPosition::default() }
        };
        let logs = summary.map_listed_logs(describe_log);
        let missing_heads =
            Vec::from_iter(self.requested_heads.iter().map(|requested| self.trace_requested_head(requested).1));
        let mut is_missing = missing_heads.iter().map(Option::is_some);
        self.requested_heads.retain(|_| is_missing.next().unwrap_or(false));
        let is_requested_here_too =
            |requested: &RequestedHead| summary.requested_heads.iter().any(|other| other.claim == requested.claim);
        let lagging = self.visits.select_lagging(charger, salt);
        let served = Vec::from_iter(
            lagging.map_or_else(|| Vec::from_iter(self.visits.list_current(charger)), |visit| vec![visit]),
        );
        let confirmed = self.evidence.list_confirmed_logs(summary);
        let others = order_logs(directory.get_valleys(), &confirmed, salt).filter(|&log| Some(log) != charger);
        let order = charger.into_iter().chain(others);
        let requests = self.list_entry_requests(&served, lagging, recipient, order, window_bytes);
        Summary {
            logs,
            records: limit_record_runs(self.records.list_known_numbers(), salt),
            requested_heads: missing_heads
                .into_iter()
                .flatten()
                .filter(|requested| !is_requested_here_too(requested))
                .collect(),
            partition: self.partition,
            lag_entry_count: lagging.map_or(0, |visit| visit.lag_entry_count),
            entry_requests: requests,
            needed_records: self.list_needed_records(&served, lagging.is_some(), summary),
            statements: self.statements.summarize(directory.count_logs(), time, salt),
            ..Summary::default()
        }
    }

    /// Lists, per log, the first gap in the cache above what the `served` chargers hold, or else older entries.
    fn list_entry_requests(
        &self,
        served: &[&Visit],
        lagging: Option<&Visit>,
        recipient: Recipient,
        logs: impl Iterator<Item = ChargerId> + Clone,
        window_bytes: usize,
    ) -> Vec<EntryRequest> {
        let summary = recipient.summary;
        let find_request = |log: ChargerId| {
            let (chain, length) = (self.get_chain(log), served.iter().map(|visit| visit.get_length(log)).min()?);
            let start = chain.find_contiguous_end(length);
            let next_start = chain.find_gap_end(start);
            // Without being asked, a charger continues from the tip as far as the budget allows.
            let continues_tip = start == chain.get_end() && start > 0;
            let end =
                next_start.or((lagging.is_some() || !continues_tip).then_some(u32::MAX))?.min(summary.get_log(log).end);
            (start < end).then(|| EntryRequest { log, start, entry_count: end - start })
        };
        // Spare budget closes the gaps that short downloads have left, for the quiet charger that the driver visits by
        // chance.
        let find_gap = |log: ChargerId| {
            let gap = self
                .get_chain(log)
                .get_last_gap()
                .filter(|gap| lagging.is_none() && gap.start < summary.get_log(log).end)?;
            Some(EntryRequest { log, start: gap.start, entry_count: gap.end - gap.start })
        };
        // A new phone is no use to such a charger until it reaches as far back. Each request doubles what it has of a
        // log, so that busy and quiet logs go back equally far in time.
        let has_free_cache = lagging.is_none() && self.has_free_segment_cache();
        let find_history = |log: ChargerId| {
            let chain = self.get_chain(log);
            let end = chain.get_run_start();
            let start = end.saturating_sub(chain.get_end() - end) / BLOCK_LENGTH * BLOCK_LENGTH;
            (has_free_cache && start < end && end <= summary.get_log(log).end).then(|| EntryRequest {
                log,
                start,
                entry_count: end - start,
            })
        };
        // A recovering charger sells again once it has its own log.
        let own_log = lagging.and_then(|visit| visit.charger);
        let is_offered = |&log: &ChargerId| Some(log) != own_log && summary.get_log(log).end > 0;
        let (mut requests, mut history) = (Vec::new(), Vec::new());
        for log in own_log.into_iter().chain(logs.clone().filter(is_offered)) {
            match find_request(log).or_else(|| find_gap(log)) {
                Some(request) => requests.push(request),
                None => history.extend(find_history(log)),
            }
        }
        // A request that exceeds the window would keep all later ones out, so each kind has its own limit.
        let mut is_listed = vec![false; summary.logs.len()];
        let is_first = |request: &EntryRequest| !std::mem::replace(&mut is_listed[request.log], true);
        let samples = self.list_sample_entry_requests(recipient, logs, window_bytes);
        let kinds =
            [requests, self.list_missing_data_requests(recipient, window_bytes).collect(), [samples, history].concat()];
        kinds.into_iter().flat_map(|requests| limit_entry_requests(requests, window_bytes)).filter(is_first).collect()
    }

    /// Lists what the `served` chargers lacked and the peer holds. It omits the evicted records beyond all that a
    /// charger held at an earlier visit: they were probably signed later, and have reached it long ago.
    fn list_needed_records(&self, served: &[&Visit], is_urgent: bool, summary: &Summary) -> RecordSet {
        let available = Vec::from_iter(summary.records.iter().flat_map(|run| self.records.get_numbers().gaps(run)));
        let list_missing = |visit: &&Visit| {
            let is_latest = self.visits.get_latest().is_some_and(|latest| latest.charger == visit.charger);
            let mut missing = Vec::from_iter(visit.list_missing_records());
            if let Some(last) =
                missing.last_mut().filter(|last| last.end == RecordNumber::MAX && !is_urgent && !is_latest)
            {
                last.start = last.start.max(self.records.get_evicted_end());
            }
            missing.into_iter().filter(|run| !run.is_empty())
        };
        // Most of what the chargers lacked is cached by now, so only the rest is inserted into a set.
        let clip_run = |run: std::ops::Range<RecordNumber>| {
            let overlapping = available[available.partition_point(|other| other.end <= run.start)..].iter();
            let overlapping = overlapping.take_while(move |other| other.start < run.end);
            overlapping.map(move |other| other.start.max(run.start)..other.end.min(run.end))
        };
        served.iter().flat_map(list_missing).flat_map(clip_run).collect()
    }
}
