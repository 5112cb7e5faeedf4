//! Selects the valleys whose positions the summaries list: those in which the phone differs, as far as the window can
//! carry the differences.

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, ValleyIndex};
use cowbridge_sync::policy::SIZES;
use cowbridge_sync::{
    AccusationClass, CheckpointPosition, DigestReport, Listing, LogPosition, LogSet, Salt, Summary, SummaryScope,
    ValleyDifference, ValleyDigests,
};

use super::GossipView;

/// No valley is skipped while fewer logs are listed. It is more than a cooperative of 1,800 chargers has.
const MIN_LISTED_LOG_COUNT: usize = 2_560;
/// These valleys precede the others, whichever end is ahead.
const NEAR_VALLEY_COUNT: usize = 48;
/// In each direction, the listed valleys differ by this many windows. The planners then still have a choice.
const LISTED_WINDOW_COUNT: usize = 3;
/// A download that cannot bring a phone up to date takes about this many of a log's latest entries.
const LATEST_ENTRY_COUNT: u64 = 2 * BLOCK_LENGTH as u64;
/// Of the valleys in which the node requests no signer itself. Such statements get only a small share of the window.
const MAX_RELAYED_SIGNER_COUNT: usize = 1_024;
/// Equal tips do not show whether the phone has the authorizations, so this many of the logs that wait for votes are
/// listed.
const MAX_PENDING_LOG_COUNT: usize = 48;

/// What the node knows when the phone's report has arrived.
pub(crate) struct ScopeSelector<'a> {
    view: GossipView<'a>,
    report: &'a DigestReport,
    salt: &'a Salt,
    differences: Vec<ValleyDifference>,
}

/// Estimates the bytes that the end which is ahead would send of a valley with `log_count` logs.
fn estimate_difference_bytes(difference: &ValleyDifference, log_count: usize) -> usize {
    let lead_count = difference.own_entry_count.abs_diff(difference.phone_entry_count);
    let entry_count = lead_count.min(log_count as u64 * LATEST_ENTRY_COUNT) as usize;
    entry_count.min(log_count) * SIZES.segment_header_bytes + entry_count * SIZES.operations_bytes
}

impl<'a> ScopeSelector<'a> {
    pub fn new(view: GossipView<'a>, digests: &ValleyDigests, report: &'a DigestReport, salt: &'a Salt) -> Self {
        let differences = digests.compare_valleys(report, view.replica.get_directory().get_valleys());
        Self { view, report, salt, differences }
    }

    /// Lists the valleys that the digests have covered.
    fn list_valleys(&self) -> impl Iterator<Item = (ValleyIndex, &ValleyDifference)> {
        let valleys = self.view.replica.get_directory().get_valleys().list_valleys();
        valleys.map(|(valley, _)| valley).zip(&self.differences)
    }

    /// Returns the logs that are listed even if their tips are equal, because the ends read more than their tips.
    fn list_required_logs(&self, summary: &Summary) -> Vec<ChargerId> {
        let convictions = self.view.evidence.get_convictions().iter();
        let accused = convictions.filter(|(_, it)| AccusationClass::from_evidence(it) == Some(AccusationClass::Entry));
        let mut logs = Vec::from_iter(self.view.replica.get_own_log().into_iter().chain(accused.map(|(&log, _)| log)));
        logs.extend(&summary.accused_logs);
        logs.extend(self.report.requested_logs.list_logs().iter().filter(|log| log.to_index() < summary.logs.len()));
        logs
    }

    /// Returns the valleys whose tips differ: those to list, and those to skip. `near_valleys` are ordered by distance.
    fn select_log_valleys(
        &self,
        required_logs: LogSet,
        near_valleys: &[ValleyIndex],
        window_bytes: usize,
    ) -> (Vec<ValleyIndex>, Vec<ValleyIndex>) {
        let valleys = self.view.replica.get_directory().get_valleys();
        let (is_required, valley_count) = (required_logs.mark_valleys(valleys), valleys.list_valleys().len());
        let mut distance_ranks = vec![NEAR_VALLEY_COUNT; valley_count];
        for (rank, &valley) in near_valleys.iter().take(NEAR_VALLEY_COUNT).enumerate() {
            distance_ranks[usize::from(valley)] = rank;
        }
        // A download starts at the phone's partition. Uploads start anywhere, so that no valley is skipped for good.
        let download_start = usize::from(self.report.partition) * valley_count / 256;
        let upload_start = self.salt.derive_salt("listed valleys").select_index(valley_count);
        let is_phone_ahead = |it: &ValleyDifference| it.phone_entry_count >= it.own_entry_count;
        let mut differing = Vec::from_iter(self.list_valleys().filter(|(_, difference)| difference.has_other_logs));
        differing.sort_by_cached_key(|&(valley, difference)| {
            let (index, start) =
                (usize::from(valley), if is_phone_ahead(difference) { upload_start } else { download_start });
            (!is_required[index], distance_ranks[index], (index + valley_count - start) % valley_count)
        });
        let (mut listed, mut skipped, mut log_count, mut byte_counts) = (Vec::new(), Vec::new(), 0, [0; 2]);
        for (valley, difference) in differing {
            let byte_count = &mut byte_counts[usize::from(is_phone_ahead(difference))];
            if is_required[usize::from(valley)]
                || log_count < MIN_LISTED_LOG_COUNT
                || *byte_count < window_bytes.saturating_mul(LISTED_WINDOW_COUNT)
            {
                log_count += valleys.get_valley(valley).logs.len();
                *byte_count += estimate_difference_bytes(difference, valleys.get_valley(valley).logs.len());
                listed.push(valley);
            } else {
                skipped.push(valley);
            }
        }
        (listed, skipped)
    }

    /// Lists the logs with equal tips whose authorizations one end may have for the other.
    fn list_unauthorized_logs(
        &self,
        summary: &Summary,
        describe_log: impl Fn(ChargerId) -> LogPosition,
    ) -> Vec<ChargerId> {
        let valleys = self.view.replica.get_directory().get_valleys();
        let (mut lacking, mut pending) = (Vec::new(), Vec::new());
        let is_pending = |position: LogPosition| position.claimed_length < position.end;
        for (valley, _) in self.list_valleys().filter(|(_, it)| !it.has_other_logs && it.own_entry_count > 0) {
            for &log in valleys.get_valley(valley).logs.iter().filter(|&&log| is_pending(summary.get_log(log))) {
                let position = describe_log(log);
                if position.requests_authorizations && is_pending(position) {
                    if position.authorized_end < position.end { &mut lacking } else { &mut pending }.push(log);
                }
            }
        }
        self.salt.derive_salt("pending logs").rotate_items(&mut pending);
        lacking.extend(pending.into_iter().take(MAX_PENDING_LOG_COUNT));
        lacking
    }

    /// Returns the valleys whose signers are listed, and removes the others from `summary`. The own signer stays,
    /// because the upload may lead to a new statement.
    fn select_statement_valleys(&self, summary: &mut Summary) -> Vec<ValleyIndex> {
        let (valleys, voter) = (self.view.replica.get_directory().get_valleys(), self.view.replica.get_voter());
        // Per valley: its signers, and whether the node requests one itself.
        let mut interests = vec![(0, false); valleys.list_valleys().len()];
        for position in &summary.statements {
            if let Some(valley) = valleys.find_valley(position.signer) {
                let (count, is_requested) = &mut interests[usize::from(valley)];
                *count += 1;
                *is_requested |=
                    position.interest_age_hours == 0 || (self.view.gossip.has_distant_valleys && position.is_distant());
            }
        }
        let own_valley = voter.and_then(|id| valleys.find_valley(id));
        let differing = self.list_valleys().filter(|(_, it)| it.has_other_statements).map(|(valley, _)| valley);
        let (mut listed, mut relayed_count) = (Vec::from_iter(differing), 0);
        self.salt.derive_salt("listed signers").rotate_items(&mut listed);
        listed.retain(|&valley| {
            let (count, is_requested) = interests[usize::from(valley)];
            is_requested || Some(valley) == own_valley || {
                // The phone may know signers of a valley of which the node knows none.
                relayed_count += usize::max(count, 1);
                relayed_count <= MAX_RELAYED_SIGNER_COUNT.max(count)
            }
        });
        let is_listed = LogSet::from_valleys(listed.iter().copied(), valleys).mark_valleys(valleys);
        summary.statements.retain(|position| {
            Some(position.signer) == voter
                || valleys.find_valley(position.signer).is_some_and(|valley| is_listed[usize::from(valley)])
        });
        listed
    }

    /// Returns the `positions` to send, and the phone's positions of the other valleys whose proposals the node
    /// collects.
    /// The upload may lead to new signatures in those.
    fn select_checkpoints(&self, positions: &[CheckpointPosition]) -> [Vec<CheckpointPosition>; 2] {
        let valleys = self.view.replica.get_directory().get_valleys();
        let (mut listed, mut assumed) = (Vec::new(), Vec::new());
        for ((valley, own), difference) in
            CheckpointPosition::index_by_valley(positions, valleys).into_iter().zip(&self.differences)
        {
            let omitted = || valleys.get_valley(valley).logs.first().copied().map(CheckpointPosition::new_empty);
            let Some(mut own) = own.cloned().or_else(omitted) else { continue };
            let takes_proposals = own.collects_proposals || !own.held.is_empty();
            if difference.has_other_certificate
                || (difference.has_other_proposals && takes_proposals)
                || (difference.has_other_logs && own.needs_quorum)
            {
                listed.push(own);
            } else if takes_proposals {
                own.held.iter_mut().for_each(|held| held.has_hashes = false);
                assumed.push(CheckpointPosition { collects_proposals: true, needs_quorum: false, ..own });
            }
        }
        [listed, assumed]
    }

    /// Narrows the own `summary` to its scope, and completes the listed positions. Returns that, and the checkpoint
    /// positions to assume for the phone.
    pub fn narrow_summary(
        &self,
        summary: &mut Summary,
        near_valleys: &[ValleyIndex],
        window_bytes: usize,
    ) -> (SummaryScope, Vec<CheckpointPosition>) {
        let (valleys, log_count) = (self.view.replica.get_directory().get_valleys(), summary.logs.len());
        let list_logs = |&valley: &ValleyIndex| valleys.get_valley(valley).logs.iter().copied();
        // Another contact may have brought an enrolment since the summary.
        let is_summarized = |log: &ChargerId| log.to_index() < log_count;
        let (mut logs, describe_log) = (self.list_required_logs(summary), self.view.prepare_positions(self.salt));
        let urgent_logs = logs.iter().chain(&summary.priority_logs).copied().collect();
        let (listed, skipped) = self.select_log_valleys(urgent_logs, near_valleys, window_bytes);
        logs.extend(listed.iter().flat_map(list_logs).chain(self.list_unauthorized_logs(summary, &describe_log)));
        let logs = LogSet::from_iter(logs.into_iter().filter(is_summarized));
        logs.list_logs().iter().for_each(|&log| summary.logs[log] = describe_log(log));
        let absent = skipped.iter().filter(|&&valley| self.differences[usize::from(valley)].phone_entry_count == 0);
        let absent_logs = absent.flat_map(list_logs).filter(is_summarized).collect();
        let skipped_logs = skipped.iter().flat_map(list_logs).filter(is_summarized).collect();
        summary.listing = Some(Listing { logs: logs.clone(), skipped_logs, absent_logs, ..Listing::default() });

        let statement_valleys = self.select_statement_valleys(summary);
        let mut assumed_checkpoints = Vec::new();
        if let Some(positions) = &mut summary.checkpoints {
            [*positions, assumed_checkpoints] = self.select_checkpoints(positions);
        }
        if let Some(followed_logs) = &mut summary.followed_logs {
            let named = summary.checkpoints.iter().flatten().map(|position| position.log);
            let is_named = LogSet::from_iter(named.chain(logs.list_logs().iter().copied())).mark_valleys(valleys);
            // A statement covers valleys other than its signer's.
            let has_statements = !statement_valleys.is_empty();
            let is_needed = |&(rank, log): &(usize, ChargerId)| {
                (has_statements && rank < NEAR_VALLEY_COUNT)
                    || valleys.find_valley(log).is_some_and(|valley| is_named[usize::from(valley)])
            };
            *followed_logs = followed_logs.drain(..).enumerate().filter(is_needed).map(|(_, log)| log).collect();
        }
        let equal =
            self.list_valleys().filter(|(_, it)| it.is_reported && !it.has_other_logs && it.own_entry_count > 0);
        let scope = SummaryScope {
            log_count: log_count as u32,
            logs,
            equal_valleys: LogSet::from_valleys(equal.map(|(valley, _)| valley), valleys),
            skipped_valleys: LogSet::from_valleys(skipped, valleys),
            statement_valleys: LogSet::from_valleys(statement_valleys, valleys),
        };
        (scope, assumed_checkpoints)
    }
}
