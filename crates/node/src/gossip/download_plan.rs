//! Which entries a phone takes away. It does not know its next stop, and its download is the bottleneck of the whole
//! system. These functions read only their arguments.

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId};
use cowbridge_sync::policy::{DownloadPolicy, LIMITS, SIZES};
use cowbridge_sync::{LogPosition, NO_AUTHORIZATIONS, Piece, Summary};

/// Sending this many more entries is cheaper than a start hash, and leaves the phone without a gap.
const MAX_FILLED_GAP_LENGTH: u32 = 2;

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

/// The logs of one valley.
pub(super) struct ValleyOffer<'a> {
    pub logs: &'a [ChargerId],
    pub is_own: bool,
}

pub(super) struct Inventory<'a> {
    /// Indexed by log.
    pub logs: Vec<LogOffer>,
    /// The own log, and the first of its entries that may exist nowhere else.
    pub own_suffix: Option<(ChargerId, u32)>,
    pub valleys: Vec<ValleyOffer<'a>>,
    /// The held lengths of the past with their ages in seconds, newest first.
    pub snapshots: Vec<(i64, &'a [u32])>,
}

impl LogOffer {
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

/// Returns the own log, then the own valley, and then the other valleys from the phone's partition on. A phone that
/// cannot take everything thus keeps the same valleys free of gaps.
fn order_logs(inventory: &Inventory, partition: u8) -> Vec<ChargerId> {
    let mut valleys = Vec::from_iter(&inventory.valleys);
    valleys.rotate_left(usize::from(partition) * inventory.valleys.len() / 256);
    valleys.sort_by_key(|valley| !valley.is_own);
    let own_log = inventory.own_suffix.map(|(log, _)| log);
    let logs = valleys.into_iter().flat_map(|valley| valley.logs).copied();
    own_log.into_iter().chain(logs.filter(|&log| Some(log) != own_log)).collect()
}

/// Plans the entries that reached the node last and that the phone lacks, as far back as `budget_bytes` allows. The
/// pieces are in order of priority, and may exceed the budget.
pub(super) fn plan_download(
    inventory: &Inventory,
    partition: u8,
    policy: &DownloadPolicy,
    budget_bytes: usize,
) -> Vec<Piece> {
    let entry_bytes = SIZES.operations_bytes + SIZES.authorizations_bytes;
    let max_entry_count = ((LIMITS.log.scale_bytes(budget_bytes) / entry_bytes) as u32).max(BLOCK_LENGTH);
    let snapshots = &inventory.snapshots;
    let min_depth =
        snapshots.partition_point(|&(age_s, _)| age_s < policy.min_depth_s).min(snapshots.len().saturating_sub(1));
    // The depth is an index into `snapshots`. One beyond them reaches back to the phone's tips.
    let plan_log = |log: ChargerId, depth: usize| {
        let offer = &inventory.logs[log as usize];
        let lengths = snapshots.get(depth).or(snapshots.last()).map_or(&[][..], |&(_, lengths)| lengths);
        let start = lengths.get(log as usize).copied().unwrap_or(0);
        let is_tip_within_reach =
            depth == snapshots.len() && offer.phone.end >= offer.end.saturating_sub(max_entry_count);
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
        (0..inventory.logs.len() as ChargerId).map(|log| estimate_bytes(log, depth)).sum::<usize>() <= budget_bytes
    };
    let depth = match fits(&snapshots.len()) {
        true => snapshots.len(),
        false => min_depth + Vec::from_iter(min_depth + 1..snapshots.len()).partition_point(fits),
    };
    order_logs(inventory, partition).into_iter().flat_map(|log| plan_log(log, depth)).flatten().collect()
}

/// Plans the entries that the phone requests for other chargers, but not from the `sent_starts` on, which are indexed by
/// log.
pub(super) fn plan_requested_entries(inventory: &Inventory, phone: &Summary, sent_starts: &[u32]) -> Vec<Piece> {
    let plan_need = |need: &cowbridge_sync::Need| {
        let offer = inventory.logs.get(need.log as usize)?;
        let end = need.start.saturating_add(need.entry_count).min(offer.end).min(sent_starts[need.log as usize]);
        let authorized_start = offer.authorization_floor.unwrap_or(NO_AUTHORIZATIONS);
        (need.start < end).then_some(Piece {
            log: need.log,
            entries: need.start..end,
            authorized_start,
            has_start_hash: true,
        })
    };
    phone.needs.iter().filter_map(plan_need).collect()
}
