//! Which entries a phone takes away. It does not know its next stop, and its download is the bottleneck of the whole
//! system. These functions read only their arguments.

use std::cmp::Reverse;

use cowbridge_ledger::Chain;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId};
use cowbridge_sync::policy::{DownloadPolicy, LIMITS, SIZES};
use cowbridge_sync::{LogPosition, NO_AUTHORIZATIONS, Piece, Summary};

/// Sending this many more entries is cheaper than a start hash, and leaves the phone without a gap.
const MAX_FILLED_GAP_LENGTH: u32 = 2;
/// A tip of any age counts as recent if it is fewer entries behind than this. Where logs are quiet, phones come days
/// apart.
const MAX_RECENT_GAP_LENGTH: u32 = BLOCK_LENGTH;
/// An entry that has just arrived has probably not reached the next charger. It is worth this many older ones.
const RECENT_ENTRY_WEIGHT: usize = 20;
/// Of one piece, only this many entries count towards its valley's rank, and only this many of them as recent. A flood
/// therefore neither promotes nor demotes its valley.
const MAX_RANKED_ENTRY_COUNT: usize = 256;
const MAX_RECENT_ENTRY_COUNT: f32 = 64.0;
/// The rank of a valley is its priority divided by a number from 1 to 1 plus this, by its distance from the phone's
/// partition.
const PARTITION_BIAS: usize = 8;

/// What the node can send of one log.
#[derive(Clone, Copy, Default)]
pub(super) struct LogOffer {
    pub end: u32,
    /// The node relays the authorizations of the entries from here on, as far as it holds them.
    pub authorization_floor: Option<u32>,
    /// The first entry whose authorizations the node lacks, from the first one whose authorizations the phone lacks.
    pub authorized_end: u32,
    /// Whether the phone's tip lies on the followed branch, or `None` if only the archive could tell.
    pub matches_tip: Option<bool>,
    /// The phone's position, or the default if its tip is on a branch that is known to be another.
    pub phone: LogPosition,
}

/// The logs of one valley, or none if no log of it is listed.
pub(super) struct ValleyOffer<'a> {
    pub logs: &'a [ChargerId],
    /// A factor of its rank.
    pub weight: usize,
}

pub(super) struct Inventory<'a> {
    /// Indexed by log. All but the `listed_logs` offer nothing.
    pub logs: Vec<LogOffer>,
    pub listed_logs: Vec<ChargerId>,
    /// The own log, and the first of its entries that may exist nowhere else.
    pub own_suffix: Option<(ChargerId, u32)>,
    pub valleys: Vec<ValleyOffer<'a>>,
    /// Indexed by log: the entries that have arrived, each with a weight that decays from 1.
    pub recent_counts: &'a [f32],
    /// The held lengths of the past with their ages in seconds, newest first.
    pub snapshots: Vec<(i64, &'a [u32])>,
}

impl Inventory<'_> {
    /// Returns whether all that continues the phone's tips takes at most `budget_bytes`.
    pub fn fits_into(&self, budget_bytes: usize) -> bool {
        let plan_log = |&log: &ChargerId| self.logs[log].plan_pieces(log, self.logs[log].phone.end, false);
        let mut pieces = self.listed_logs.iter().flat_map(plan_log).flatten();
        pieces.try_fold(budget_bytes, |rest_bytes, piece| rest_bytes.checked_sub(piece.estimate_bytes())).is_some()
    }
}

impl LogOffer {
    /// Offers no authorizations of the entries before `floor`. `chain` is the node's.
    pub fn raise_authorization_floor(&mut self, floor: u32, chain: &Chain) {
        if self.authorization_floor.is_some_and(|old_floor| old_floor < floor) {
            self.authorization_floor = Some(floor);
            self.authorized_end = chain.find_authorized_end(floor.max(self.phone.authorized_end));
        }
    }

    /// Plans what the phone lacks of the entries from `start` on.
    #[inline]
    fn plan_pieces(&self, log: ChargerId, start: u32, is_own: bool) -> [Option<Piece>; 2] {
        let (phone, authorized_start) = (self.phone, self.authorization_floor.unwrap_or(NO_AUTHORIZATIONS));
        if self.matches_tip == Some(false) {
            return [None, Some(Piece::expose_fork(log, phone.end))];
        }
        let continues_tip = phone.end > phone.start && start <= phone.end.saturating_add(MAX_FILLED_GAP_LENGTH);
        if !continues_tip || (is_own && start < phone.start) {
            let piece = Piece { log, entries: start..self.end, authorized_start, has_start_hash: start > 0 };
            return [None, (start < self.end).then_some(piece)];
        }
        // With the start hash the phone finds a fork in the archived part by itself.
        let (has_start_hash, authorized_start) =
            (self.matches_tip.is_none(), authorized_start.max(phone.authorized_end));
        Piece { log, entries: phone.end..self.end, authorized_start, has_start_hash }
            .include_authorizations(self.authorized_end)
    }
}

/// Estimates how much `pieces` give the next charger per byte. Authorizations are left out of the cost, or the valleys
/// that wait for votes would rank last.
fn compute_priority(pieces: &[Piece], recent_counts: &[f32]) -> u64 {
    let (mut entry_count, mut recent_count) = (0, 0.0);
    for piece in pieces {
        entry_count += piece.entries.len().min(MAX_RANKED_ENTRY_COUNT);
        recent_count += recent_counts.get(piece.log.to_index()).map_or(0.0, |count| count.min(MAX_RECENT_ENTRY_COUNT));
    }
    let byte_count = 1 + pieces.len() * SIZES.segment_header_bytes + entry_count * SIZES.operations_bytes;
    (entry_count + RECENT_ENTRY_WEIGHT * entry_count.min(recent_count as usize)) as u64 * 65_536 / byte_count as u64
}

/// Groups the pieces of `plan_log`: the own log and those that expose a fork, and then the valleys by their rank. The
/// `partition` makes phones differ, and keeps each with the same valleys, whose pieces then continue its tips. See
/// `journal/decisions/gossip/download-order.md`.
fn order_pieces(
    inventory: &Inventory,
    partition: u8,
    plan_log: impl Fn(ChargerId) -> [Option<Piece>; 2],
) -> Vec<Vec<Piece>> {
    let (own_log, valley_count) = (inventory.own_suffix.map(|(log, _)| log), inventory.valleys.len());
    let is_forked = |log: ChargerId| Some(log) != own_log && inventory.logs[log].matches_tip == Some(false);
    let plan_valley = |(index, valley): (usize, &ValleyOffer)| {
        let logs = valley.logs.iter().copied().filter(|&log| Some(log) != own_log && !is_forked(log));
        let pieces = Vec::from_iter(logs.flat_map(&plan_log).flatten());
        let priority = compute_priority(&pieces, inventory.recent_counts) * valley_count as u64
            / (valley_count + PARTITION_BIAS * index) as u64;
        (Reverse(priority * valley.weight as u64), pieces)
    };
    let valleys = inventory.valleys.iter().cycle().skip(usize::from(partition) * valley_count / 256).take(valley_count);
    let mut groups = Vec::from_iter(valleys.enumerate().map(plan_valley));
    groups.sort_by_key(|&(key, _)| key);
    let forked_logs = inventory.listed_logs.iter().copied().filter(|&log| is_forked(log));
    let leading_pieces = own_log.into_iter().chain(forked_logs).flat_map(&plan_log).flatten().collect();
    [leading_pieces].into_iter().chain(groups.into_iter().map(|(_, pieces)| pieces)).collect()
}

/// Plans the entries that reached the node last and that the phone lacks, as far back as `budget_bytes` allows. The
/// groups of pieces are in order of priority, and may exceed the budget.
pub(super) fn plan_download(
    inventory: &Inventory,
    partition: u8,
    policy: &DownloadPolicy,
    budget_bytes: usize,
) -> Vec<Vec<Piece>> {
    let entry_bytes = SIZES.operations_bytes + SIZES.authorizations_bytes;
    let max_entry_count = ((LIMITS.log.scale_bytes(budget_bytes) / entry_bytes) as u32).max(BLOCK_LENGTH);
    let snapshots = &inventory.snapshots;
    let min_depth =
        snapshots.partition_point(|&(age_s, _)| age_s < policy.min_depth_s).min(snapshots.len().saturating_sub(1));
    let oldest_lengths = snapshots.last().map_or(&[][..], |&(_, lengths)| lengths);
    // The depth is an index into `snapshots`. One beyond them reaches back to the phone's tips.
    let plan_log = |log: ChargerId, depth: usize| {
        let offer = &inventory.logs[log];
        let lengths = snapshots.get(depth).map_or(oldest_lengths, |&(_, lengths)| lengths);
        let start = lengths.get(log.to_index()).copied().unwrap_or(0);
        // A gap would make the phone's earlier entries useless to a charger that lags.
        let is_tip_recent = oldest_lengths.get(log.to_index()).is_some_and(|&length| offer.phone.end >= length)
            || (offer.phone.end > 0 && start.saturating_sub(offer.phone.end) < MAX_RECENT_GAP_LENGTH);
        let is_tip_within_reach =
            (depth == snapshots.len() || is_tip_recent) && offer.phone.end >= offer.end.saturating_sub(max_entry_count);
        let start = if is_tip_within_reach { start.min(offer.phone.end) } else { start }.min(offer.end);
        match inventory.own_suffix {
            // A limit would protect nobody from a charger that floods its own download.
            Some((own_log, unique_start)) if own_log == log => {
                let has_gap = offer.phone.start > start;
                offer.plan_pieces(log, if has_gap { unique_start } else { start.min(unique_start) }, true)
            }
            // The next charger can use only what continues its tip, so the oldest entries of a flood go first.
            _ => offer
                .plan_pieces(log, start, false)
                .map(|piece| piece.map(|piece| piece.truncate_entries(max_entry_count))),
        }
    };
    let estimate_bytes = |log, depth| plan_log(log, depth).iter().flatten().map(Piece::estimate_bytes).sum::<usize>();
    let fits = |&depth: &usize| {
        inventory.listed_logs.iter().map(|&log| estimate_bytes(log, depth)).sum::<usize>() <= budget_bytes
    };
    let depth = match fits(&snapshots.len()) {
        true => snapshots.len(),
        false => min_depth + Vec::from_iter(min_depth + 1..snapshots.len()).partition_point(fits),
    };
    order_pieces(inventory, partition, |log| plan_log(log, depth))
}

/// Plans the entries that the phone requests for other chargers, but not from the `sent_starts` on, which are indexed
/// by log.
pub(super) fn plan_requested_entries(inventory: &Inventory, phone: &Summary, sent_starts: &[u32]) -> Vec<Piece> {
    let plan_request = |request: &cowbridge_sync::EntryRequest| {
        let offer = inventory.logs.get(request.log.to_index())?;
        let end = request.start.saturating_add(request.entry_count).min(offer.end).min(sent_starts[request.log]);
        let authorized_start = offer.authorization_floor.unwrap_or(NO_AUTHORIZATIONS);
        (request.start < end).then_some(Piece {
            log: request.log,
            entries: request.start..end,
            authorized_start,
            has_start_hash: true,
        })
    };
    phone.entry_requests.iter().filter_map(plan_request).collect()
}

/// Plans what continues the phone's tips of the logs that are in no piece of `groups`, and in no request. Such a log
/// has had no recent arrival, and the tip is too far behind for [`plan_download`].
pub(super) fn plan_idle_entries(inventory: &Inventory, phone: &Summary, groups: &[Vec<Piece>]) -> Vec<Piece> {
    let mut is_planned = vec![false; inventory.logs.len()];
    for log in
        groups.iter().flatten().map(|piece| piece.log).chain(phone.entry_requests.iter().map(|request| request.log))
    {
        is_planned.get_mut(log.to_index()).into_iter().for_each(|is_planned| *is_planned = true);
    }
    let offers =
        inventory.listed_logs.iter().map(|&log| (log, &inventory.logs[log])).filter(|&(log, offer)| {
            !is_planned[log] && offer.phone.start < offer.phone.end && offer.phone.end < offer.end
        });
    offers.flat_map(|(log, offer)| offer.plan_pieces(log, offer.phone.end, false)).flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use cowbridge_sync::EntryRequest;

    use super::*;

    #[test]
    fn piece_that_exposes_a_fork_precedes_all_valleys() {
        let mut logs = vec![LogOffer { end: 30, ..LogOffer::default() }; 4];
        (logs[3].matches_tip, logs[3].phone.end) = (Some(false), 7);
        let valleys = [&[ChargerId(0), ChargerId(1)], &[ChargerId(2), ChargerId(3)]]
            .map(|logs| ValleyOffer { logs, weight: 1 })
            .into();
        let inventory = Inventory {
            logs,
            listed_logs: ChargerId::range(0..4).collect(),
            own_suffix: None,
            valleys,
            recent_counts: &[],
            snapshots: Vec::new(),
        };
        let groups = plan_download(&inventory, 0, &DownloadPolicy::select(&Summary::default(), 100_000, 4, 0), 100_000);
        assert_eq!(groups[0], [Piece::expose_fork(ChargerId(3), 7)]);
        assert_eq!(Vec::from_iter(groups.concat().iter().map(|piece| piece.log)), [3, 0, 1, 2].map(ChargerId));
    }

    #[test]
    fn flood_hardly_changes_the_priority_of_its_valley() {
        // Each of 45 logs has a third of a day's entries, of which most are recent.
        let (mut pieces, mut recent_counts) =
            (Vec::from_iter((0..45).map(|log| build_piece(log, 0..22, 0, false))), [16.0; 45]);
        let usual_priority = compute_priority(&pieces, &recent_counts);
        (pieces[0], recent_counts[0]) = (build_piece(0, 0..100_000, 0, false), 100_000.0);
        let flooded_priority = compute_priority(&pieces, &recent_counts);
        assert!(
            flooded_priority.abs_diff(usual_priority) < usual_priority / 10,
            "{flooded_priority} against {usual_priority}"
        );
    }

    fn build_piece(log: u32, entries: Range<u32>, authorized_start: u32, has_start_hash: bool) -> Piece {
        Piece { log: ChargerId(log), entries, authorized_start, has_start_hash }
    }

    fn build_offer(end: u32, phone_entries: Range<u32>) -> LogOffer {
        let Range { start, end: phone_end } = phone_entries;
        let phone = LogPosition { start, end: phone_end, authorized_end: phone_end, ..LogPosition::default() };
        LogOffer { end, matches_tip: Some(true), phone, ..LogOffer::default() }
    }

    /// Each log is a valley.
    fn build_inventory<'a>(offers: &[LogOffer]) -> Inventory<'a> {
        const LOGS: &[ChargerId] = &[ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
        let logs = &LOGS[..offers.len()];
        Inventory {
            logs: offers.into(),
            listed_logs: logs.into(),
            own_suffix: None,
            valleys: logs.chunks(1).map(|logs| ValleyOffer { logs, weight: 1 }).collect(),
            recent_counts: &[],
            snapshots: Vec::new(),
        }
    }

    fn build_summary(entry_requests: &[(u32, u32, u32)]) -> Summary {
        let build_request = |&(log, start, entry_count)| EntryRequest { log: ChargerId(log), start, entry_count };
        Summary { entry_requests: entry_requests.iter().map(build_request).collect(), ..Summary::default() }
    }

    #[test]
    fn piece_continues_the_tip_of_the_phone_or_has_a_start_hash() {
        for (phone_entries, matches_tip, start, is_own, expected) in [
            (0..0, Some(true), 0, false, Some((0..30, false))),
            (0..0, Some(true), 20, false, Some((20..30, true))),
            (0..0, Some(true), 30, false, None),
            (0..10, Some(true), 5, false, Some((10..30, false))),
            (0..10, Some(true), 12, false, Some((10..30, false))),
            (0..10, Some(true), 13, false, Some((13..30, true))),
            (0..10, None, 10, false, Some((10..30, true))),
            (0..30, Some(true), 5, false, None),
            (8..10, Some(true), 5, false, Some((10..30, false))),
            (8..10, Some(true), 5, true, Some((5..30, true))),
        ] {
            let offer = LogOffer { matches_tip, ..build_offer(30, phone_entries.clone()) };
            let expected = expected.map(|(entries, has_hash)| build_piece(0, entries, NO_AUTHORIZATIONS, has_hash));
            let case = format!("phone={phone_entries:?} matches_tip={matches_tip:?} start={start} is_own={is_own}");
            assert_eq!(offer.plan_pieces(ChargerId(0), start, is_own), [None, expected], "{case}");
        }
    }

    #[test]
    fn download_reaches_back_as_far_as_the_budget_allows() {
        let mut inventory = build_inventory(&[build_offer(60, 0..0)]);
        inventory.snapshots = vec![(100, &[50]), (200, &[40]), (300, &[30])];
        let measure_piece = |start| build_piece(0, start..60, NO_AUTHORIZATIONS, start > 0).estimate_bytes();
        for (budget_bytes, min_depth_s, expected_start) in [
            (measure_piece(0), 0, 0),
            (measure_piece(0) - 1, 0, 30),
            (measure_piece(30) - 1, 0, 40),
            (measure_piece(40) - 1, 0, 50),
            (0, 0, 50),
            (0, 200, 40),
            (0, 1_000, 30),
        ] {
            let policy = DownloadPolicy { min_depth_s, ..DownloadPolicy::select(&Summary::default(), 100_000, 1, 0) };
            let pieces = plan_download(&inventory, 0, &policy, budget_bytes).concat();
            let expected = build_piece(0, expected_start..60, NO_AUTHORIZATIONS, expected_start > 0);
            assert_eq!(pieces, [expected], "budget_bytes={budget_bytes} min_depth_s={min_depth_s}");
        }
    }

    #[test]
    fn own_log_leads_and_valleys_follow_by_partition_and_weight() {
        for (partition, own_log, weights, expected) in [
            (0, None, [1, 1, 1, 1], [0, 1, 2, 3]),
            (128, None, [1, 1, 1, 1], [2, 3, 0, 1]),
            (255, None, [1, 1, 1, 1], [3, 0, 1, 2]),
            (0, Some(2), [1, 1, 1, 1], [2, 0, 1, 3]),
            (0, None, [1, 1, 1, 8], [3, 0, 1, 2]),
        ] {
            let mut inventory = build_inventory(&[build_offer(30, 0..0); 4]);
            inventory.own_suffix = own_log.map(|log| (ChargerId(log), 0));
            inventory.valleys.iter_mut().zip(weights).for_each(|(valley, weight)| valley.weight = weight);
            let policy = DownloadPolicy::select(&Summary::default(), 100_000, 4, 0);
            let pieces = plan_download(&inventory, partition, &policy, 100_000).concat();
            let logs = Vec::from_iter(pieces.iter().map(|piece| piece.log.0));
            assert_eq!(logs, expected, "partition={partition} own_log={own_log:?} weights={weights:?}");
        }
    }

    #[test]
    fn request_is_cut_to_what_is_held_and_not_yet_sent() {
        let inventory = build_inventory(&[LogOffer { authorization_floor: Some(7), ..build_offer(30, 0..0) }]);
        for (request, sent_start, expected) in [
            ((0, 5, 10), 30, Some(5..15)),
            ((0, 5, u32::MAX), 99, Some(5..30)),
            ((0, 5, 10), 12, Some(5..12)),
            ((0, 5, 10), 5, None),
            ((0, 30, 10), 99, None),
            ((9, 0, 10), 30, None),
        ] {
            let expected = Vec::from_iter(expected.map(|entries| build_piece(0, entries, 7, true)));
            let pieces = plan_requested_entries(&inventory, &build_summary(&[request]), &[sent_start]);
            assert_eq!(pieces, expected, "request={request:?} sent_start={sent_start}");
        }
    }

    #[test]
    fn idle_entries_continue_only_tips_that_nothing_else_continues() {
        let piece = build_piece(0, 10..30, NO_AUTHORIZATIONS, false);
        for (phone_entries, is_planned, entry_requests, is_expected) in [
            (0..10, false, &[][..], true),
            (0..10, false, &[(9, 0, 1)], true),
            (0..10, false, &[(0, 0, 1)], false),
            (0..10, true, &[], false),
            (0..0, false, &[], false),
            (0..30, false, &[], false),
        ] {
            let inventory = build_inventory(&[build_offer(30, phone_entries.clone())]);
            let groups = [Vec::from_iter(is_planned.then(|| piece.clone()))];
            let pieces = plan_idle_entries(&inventory, &build_summary(entry_requests), &groups);
            let expected = Vec::from_iter(is_expected.then(|| piece.clone()));
            assert_eq!(
                pieces, expected,
                "phone={phone_entries:?} is_planned={is_planned} entry_requests={entry_requests:?}"
            );
        }
    }
}
