//! Which entries a phone gives to a charger. Usually all that it lacks fit. The order matters to a charger that sees
//! few phones, and those set the 99th percentile of the time to finality.

use cowbridge_ledger::{ChainAccess, prefetch_chains};
use cowbridge_protocol::{ChargerId, GROUP_SIZE, Segment, SegmentWriter};
use cowbridge_sync::{MAX_DETACHED_LEAD, Salt, Sender, Summary};

use crate::relay::Relay;

/// One log gets at most this fraction of an upload until every other log has had its turn.
const LOG_SHARE_DIVISOR: usize = 8;
/// Accused logs go ahead of that rule, but together leave this fraction to it, because their accusations may be false.
const ACCUSED_RESERVE_DIVISOR: usize = 4;

/// The segments of one log that are still to be sent.
struct Backlog<'a> {
    log: ChargerId,
    segments: &'a [Segment],
}

impl Relay {
    /// Sends each log oldest first, and returns the lengths that the charger then has. `accused` are the logs against
    /// which it has just been sent an accusation.
    pub(crate) fn send_segments(
        &self,
        sender: &mut Sender,
        (charger, summary, salt): (Option<ChargerId>, &Summary, &Salt),
        accused: &[ChargerId],
    ) -> Box<[u32]> {
        let mut lengths: Box<[u32]> = summary.logs.iter().map(|position| position.end).collect();
        let logs = prefetch_chains(0..lengths.len() as ChargerId, |log| {
            (self.get_chain(log), ChainAccess::Hash(lengths[log as usize]))
        });
        let mut backlogs = Vec::from_iter(logs.filter_map(|log| self.find_backlog(sender, log, summary, salt)));
        let get_settled = |log: ChargerId| summary.logs[log as usize].end + summary.logs[log as usize].missing_count;
        let measure = |backlog: &Backlog| -> usize {
            backlog
                .segments
                .iter()
                .map(|segment| {
                    SegmentWriter::measure(
                        segment,
                        summary.logs[backlog.log as usize].end,
                        get_settled(backlog.log),
                        false,
                    )
                })
                .sum()
        };
        let is_short = summary.is_starved(sender.get_window_bytes())
            || backlogs.iter().map(measure).sum::<usize>() > sender.count_remaining_bytes();

        // A charger passes on only authorized or settled entries, and the next one needs those of an accused log.
        let is_stripped = |log| is_short && summary.takes_stripped && !accused.contains(&log);
        let get_authorized_start = |log| if is_stripped(log) { u32::MAX } else { get_settled(log) };
        let share_bytes = sender.count_remaining_bytes() / LOG_SHARE_DIVISOR;
        let mut send_pass = |sender: &mut Sender,
                             backlogs: &mut [Backlog],
                             get_end: &dyn Fn(ChargerId) -> u32,
                             share_bytes: usize| {
            for Backlog { log, segments } in backlogs {
                let (length, end) = (&mut lengths[*log as usize], get_end(*log));
                let floor_bytes = sender.count_remaining_bytes().saturating_sub(share_bytes);
                // An earlier pass may share a message with this one, so the charger may not know that hash yet.
                let mut has_start_hash = *length != summary.logs[*log as usize].end;
                while let Some(segment) =
                    segments.first().filter(|_| *length < end && sender.count_remaining_bytes() >= floor_bytes)
                {
                    let is_held = summary.has_detached_block(*log, segment.get_block_index());
                    if !is_held && !sender.send_segment(segment, *length, get_authorized_start(*log), has_start_hash) {
                        break;
                    }
                    (*length, *segments, has_start_hash) = (segment.get_end(), &segments[1..], is_held);
                }
            }
        };
        if is_short {
            let mut leads = compute_group_leads(
                (0..).zip(&summary.logs).map(|(log, position)| (self.get_chain(log).get_end(), position.end)),
            );
            // Without noise, all phones would bring the same groups into a valley that has been cut off.
            for (group, lead) in leads.iter_mut().enumerate() {
                *lead *= 64 + u64::from(salt.0[group % 16].rotate_left(group as u32 / 16));
            }
            // A recovering charger sells again once it has its own log, and it checks an accusation once it has the
            // entries before the accused one.
            let is_urgent =
                |log| Some(log) == charger || (self.evidence.contains_key(&log) && !summary.convicted.contains(&log));
            backlogs.sort_by_cached_key(|backlog| {
                let group = backlog.log as usize / GROUP_SIZE;
                let rank = summary.priority_groups.iter().position(|&priority| usize::from(priority) == group);
                // The smallest first, so that a false accusation against a flood cannot delay a true one.
                let accused_bytes = if accused.contains(&backlog.log) { measure(backlog) } else { usize::MAX };
                (accused_bytes, !is_urgent(backlog.log), rank.unwrap_or(usize::MAX), std::cmp::Reverse(leads[group]))
            });
            let floor_bytes = sender.count_remaining_bytes() / ACCUSED_RESERVE_DIVISOR;
            for backlog in backlogs.iter_mut().filter(|backlog| accused.contains(&backlog.log)) {
                let Some(budget_bytes) = sender.count_remaining_bytes().checked_sub(floor_bytes) else { break };
                send_pass(sender, std::slice::from_mut(backlog), &|_| u32::MAX, budget_bytes);
            }
            self.send_authorizations(sender, summary, accused.iter().copied(), floor_bytes);
            // What can become final at once goes first.
            let find_end = |log| self.list_accepted_lengths(log).max().filter(|_| !is_urgent(log)).unwrap_or(u32::MAX);
            send_pass(sender, &mut backlogs, &find_end, share_bytes);
            send_pass(sender, &mut backlogs, &|_| u32::MAX, share_bytes);
        }
        send_pass(sender, &mut backlogs, &|_| u32::MAX, usize::MAX);
        if !is_short {
            self.send_authorizations(sender, summary, 0..summary.logs.len() as ChargerId, 0);
        }
        lengths
    }

    /// Sends the whole blocks beyond a gap after `lengths`, which the charger keeps until other phones close it.
    pub(crate) fn send_detached_blocks(&self, sender: &mut Sender, summary: &Summary, lengths: &[u32]) {
        for ((log, position), &length) in (0..).zip(&summary.logs).zip(lengths) {
            let is_missing = |segment: &&Segment| {
                segment.is_whole_block()
                    && length < segment.get_start()
                    && segment.get_end() <= position.end + position.missing_count + MAX_DETACHED_LEAD
                    && !summary.has_detached_block(log, segment.get_block_index())
                    && !summary.convicted.contains(&log)
            };
            let mut sent_end = 0;
            for segment in self.get_chain(log).list_after(length).iter().filter(is_missing) {
                if !sender.send_segment(segment, 0, u32::MAX, segment.get_start() != sent_end) {
                    return;
                }
                sent_end = segment.get_end();
            }
        }
    }

    /// Returns what continues the charger's tip of `log`. If the tips conflict, sends the evidence instead.
    fn find_backlog(&self, sender: &mut Sender, log: ChargerId, summary: &Summary, salt: &Salt) -> Option<Backlog<'_>> {
        let (chain, position) = (self.get_chain(log), summary.logs[log as usize]);
        if position.is_closed || chain.get_end() < position.end {
            return None;
        }
        let hash = chain.get_hash_prefix(position.end).filter(|_| position.end > 0);
        if hash.is_some_and(|hash| salt.compute_fingerprint(hash) != position.fingerprint) {
            // With this segment and its own head, the charger builds the proof.
            let segment = chain.find_segment(position.end - 1).or(chain.find_segment(position.end));
            if let Some(segment) = segment.filter(|_| !summary.convicted.contains(&log)) {
                sender.send_segment(segment, position.end - 1, 0, true);
            }
            return None;
        }
        Some(Backlog { log, segments: chain.list_contiguous(position.end) })
            .filter(|backlog| !backlog.segments.is_empty())
    }

    /// Sends again, with authorizations, what the charger took of `logs` without, while `floor_bytes` remain. It passes
    /// on only authorized or settled entries.
    fn send_authorizations(
        &self,
        sender: &mut Sender,
        summary: &Summary,
        logs: impl Iterator<Item = ChargerId>,
        floor_bytes: usize,
    ) {
        let positions = logs.map(|log| (log, summary.get_log(log)));
        for (log, position) in positions.filter(|(_, position)| position.unauthorized_count > 0) {
            let start = position.end - position.unauthorized_count;
            let segments = self.get_chain(log).list_contiguous(start).iter();
            for segment in segments.take_while(|segment| segment.get_start() < position.end) {
                if segment.get_authorized_start() <= start.max(segment.get_start())
                    && sender.count_remaining_bytes() >= floor_bytes
                {
                    sender.send_segment(segment, start, 0, true);
                }
            }
        }
    }
}

/// Takes two lengths per log, and returns per group how far the first is ahead of the second, as a share of its
/// entries. Logs grow steadily, so that share is proportional to the lead in time.
fn compute_group_leads(lengths: impl Iterator<Item = (u32, u32)>) -> Vec<u64> {
    let compute_lead = |group: &[(u32, u32)]| {
        let lead_count: u64 = group.iter().map(|&(ahead, behind)| u64::from(ahead.saturating_sub(behind))).sum();
        (lead_count << 20) / (1 + group.iter().map(|&(ahead, behind)| u64::from(ahead.max(behind))).sum::<u64>())
    };
    Vec::from_iter(lengths).chunks(GROUP_SIZE).map(compute_lead).collect()
}
