//! What a phone takes away. Its download is the bottleneck of the whole system; `journal/carry-policy.md` has the
//! measurements behind this order.

use std::cell::LazyCell;
use std::ops::Range;

use cowbridge_ledger::ChainAccess;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Claim, GROUP_SIZE, Segment, SegmentWriter};
use cowbridge_sync::{LogPosition, Message, Salt, Sender, Summary, WantedHead, trace_branch};

use crate::Node;
use crate::log::Log;
use crate::urgent_entries::UrgentSuffix;

/// One log gets at most this fraction of a download, so a flood cannot starve the others.
const LOG_SHARE_DIVISOR: usize = 8;
/// The logs of the node's own valley are urgent up to this fraction of a download.
const LOCAL_SHARE_DIVISOR: usize = 2;
/// With more windows of arrivals a day, only the own log is urgent: other urgent entries would break up the stripes.
const MAX_DAILY_WINDOW_COUNT: usize = 3;
const TYPICAL_ENTRY_BYTES: usize = 28;
const TYPICAL_FINAL_ENTRY_BYTES: usize = 8;
const TYPICAL_SEGMENT_HEADER_BYTES: usize = 100;
/// A phone takes the own log back at least this far: no other charger has it first.
const OWN_LOG_AGE_S: i64 = 24 * 3_600;

/// If the upload has left less than this fraction of the window, one statement could use it up. The entries that exist
/// nowhere else then go first.
const SMALL_DOWNLOAD_DIVISOR: usize = 32;

/// Entries help the next charger only if they reach back to what it holds. Rather than go back less far than this, a
/// phone takes fewer groups.
const MIN_DEPTH_S: i64 = 24 * 3_600;

/// Each kind of news takes at most this fraction (one over the field) of what is left at its turn. The entries that the
/// phone needs for other chargers come last and take the rest.
struct Shares {
    latest_records: usize,
    needed_records: usize,
    statements: usize,
    latest_entries: usize,
}

impl Shares {
    fn select(phone: &Summary, window_bytes: usize) -> Self {
        let usual = Self { latest_records: 8, needed_records: 8, statements: 4, latest_entries: 1 };
        match phone.lag_entry_count {
            0 => usual,
            _ if phone.is_far_behind(window_bytes) => {
                Self { needed_records: 4, statements: 8, latest_entries: 8, ..usual }
            }
            _ => Self { latest_entries: 2, ..usual },
        }
    }
}

/// The entries of one log to send.
#[derive(Clone, Default)]
struct Piece {
    entries: Range<u32>,
    /// The phone does not hold the hash at `entries.start`.
    has_start_hash: bool,
    byte_count: usize,
}

/// What a download includes whatever its depth. Both fields are indexed by log.
struct UrgentPlan {
    /// `u32::MAX` for a log without urgent entries.
    starts: Vec<u32>,
    pieces: Vec<Piece>,
}

impl Node {
    /// Sends the evidence against chargers that are not in the sorted `accused`, and returns those chargers.
    pub(crate) fn send_evidence(&self, sender: &mut Sender, accused: &[ChargerId]) -> Vec<ChargerId> {
        let missing = self.evidence.iter().filter(|(id, _)| accused.binary_search(id).is_err());
        sender.send_evidence(missing.clone().map(|(&id, evidence)| (id, evidence)));
        missing.map(|(&id, _)| id).collect()
    }

    pub(crate) fn send_news(&mut self, mut sender: Sender, phone: &Summary, accused: &[ChargerId], salt: &Salt) {
        if sender.count_remaining_bytes() < sender.get_window_bytes() / SMALL_DOWNLOAD_DIVISOR {
            sender.send_message(&Message::Segments(self.encode_untaken_entries()));
        }
        self.send_evidence(&mut sender, accused);
        let shares = Shares::select(phone, sender.get_window_bytes());
        self.send_records(&mut sender, phone, salt, &shares);
        sender.send_statements(&self.board, &phone.statements, salt, shares.statements);
        let floor_bytes = sender.count_remaining_bytes() * 3 / 4;
        for wanted in &phone.wanted_heads {
            self.send_wanted_branch(&mut sender, wanted, floor_bytes);
        }

        let budget_bytes = sender.count_remaining_bytes() / shares.latest_entries;
        let mut order = self.order_logs(phone.stripe);
        let pieces = self.plan_latest_arrivals(phone, salt, &order, budget_bytes, sender.get_window_bytes());
        let need_bytes = sender.count_remaining_bytes()
            - pieces.iter().map(|piece| piece.byte_count).sum::<usize>().min(budget_bytes);
        order.retain(|&id| !pieces[id as usize].entries.is_empty());
        for id in self.replica.prefetch_logs(order.iter().copied(), |id, log| ChainAccess::Entries {
            start: pieces[id as usize].entries.start,
            authorized_start: log.get_finalized(),
        }) {
            let Piece { entries, has_start_hash, .. } = &pieces[id as usize];
            self.send_entries(&mut sender, id, entries.clone(), *has_start_hash);
        }
        let max_entry_count = (need_bytes / TYPICAL_ENTRY_BYTES).max(BLOCK_LENGTH as usize) as u32;
        for need in phone.needs.iter().filter(|need| need.log < self.replica.count_logs()) {
            let planned = &pieces[need.log as usize].entries;
            let log = &self.replica.logs[need.log as usize];
            // A lagging charger gets every settled entry, even if the only signed head above it covers unsettled
            // entries without authorizations. A lying origin may never release those authorizations.
            let settled_length = if phone.lag_entry_count > 0 { log.get_settled().min(log.held) } else { 0 };
            let available_length = self.find_relay_end(need.log).max(settled_length);
            let end = need.start.saturating_add(need.entry_count.min(max_entry_count)).min(available_length);
            let end = if planned.contains(&end.saturating_sub(1)) { end.min(planned.start) } else { end };
            if !self.send_entries(&mut sender, need.log, need.start..end, true) {
                break;
            }
        }
        sender.finish();
    }

    /// Returns the own log, then the others from the phone's stripe on, so that groups arrive whole and phones differ.
    fn order_logs(&self, stripe: u8) -> Vec<ChargerId> {
        let (own_log, log_count) = (self.replica.own_log, self.replica.count_logs());
        let first = (usize::from(stripe) * self.replica.dirty_groups.len() / 256 * GROUP_SIZE) as ChargerId;
        own_log.into_iter().chain((first..log_count).chain(0..first).filter(|&id| Some(id) != own_log)).collect()
    }

    /// Sends the records that arrived last, then those that a lagging charger needs.
    fn send_records(&self, sender: &mut Sender, phone: &Summary, salt: &Salt, shares: &Shares) {
        let (records, budget_bytes) = (&self.replica.records, sender.count_remaining_bytes() / shares.latest_records);
        let latest = self.replica.list_latest_records(&phone.records);
        let (read_record, mut cached) = (|number| self.replica.read_record(number), phone.records.clone());
        sender.send_records(latest, read_record, &mut cached, budget_bytes);
        phone.remove_evicted_records(&mut cached);
        let mut needed = Vec::from_iter(phone.needed_records.intersection(&records.held));
        let rotation = salt.select_index(needed.len());
        needed.rotate_left(rotation);
        let budget_bytes = sender.count_remaining_bytes() / shares.needed_records;
        sender.send_records(needed.into_iter().flatten(), read_record, &mut cached, budget_bytes);
    }

    fn send_wanted_branch(&self, sender: &mut Sender, wanted: &WantedHead, floor_bytes: usize) {
        let id = wanted.log;
        let is_known = |claim: &Claim| claim.length <= wanted.floor || self.replica.holds_claim(id, claim);
        let candidates = self.forks.get(&id).map_or(&[][..], |fork| &fork.segments);
        let (segments, base) = trace_branch(candidates.iter(), wanted.claim, is_known);
        sender.send_branch(segments, floor_bytes);
        if base.length > wanted.floor && self.replica.holds_claim(id, &base) {
            for block in (wanted.floor / BLOCK_LENGTH..base.length.div_ceil(BLOCK_LENGTH)).rev() {
                if sender.count_remaining_bytes() <= floor_bytes {
                    break;
                }
                let segment = self.replica.read_segment(id, block * BLOCK_LENGTH);
                let stripped = segment.map(|segment| segment.narrow(0, self.replica.get_final_length(id)));
                sender.send_branch(&stripped, floor_bytes);
            }
        }
    }

    /// Chooses, per log, the entries that reached this node last and that the phone lacks, as far back as the budget
    /// allows.
    fn plan_latest_arrivals(
        &self,
        phone: &Summary,
        salt: &Salt,
        order: &[ChargerId],
        budget_bytes: usize,
        window_bytes: usize,
    ) -> Vec<Piece> {
        let max_entry_count =
            (budget_bytes / LOG_SHARE_DIVISOR / TYPICAL_ENTRY_BYTES).max(BLOCK_LENGTH as usize) as u32;
        let ids = 0..self.replica.count_logs();
        // A phone that holds nothing of a log has no fingerprint to compare.
        let find_tip = |position: LogPosition| if position.end > position.start { position.end } else { u32::MAX };
        let prefetched_ids =
            self.replica.prefetch_logs(ids.clone(), |id, _| ChainAccess::Hash(find_tip(phone.get_log(id))));
        let positions = Vec::from_iter(prefetched_ids.map(|id| self.check_position(id, phone.get_log(id), salt)));
        let plan_log = |id: ChargerId, start: u32| {
            let held = self.find_useful_length(id);
            let start = start.clamp(held.saturating_sub(max_entry_count), held);
            // Own entries that are not settled may exist nowhere else, whatever their age.
            let unsettled_start = self.replica.logs[id as usize].get_settled().max(held.saturating_sub(BLOCK_LENGTH));
            let start = if Some(id) == self.replica.own_log { start.min(unsettled_start) } else { start };
            self.plan_piece(id, start, positions[id as usize])
        };
        let mut snapshots = Vec::from_iter(self.arrivals.list_snapshots());
        // With budget to spare, the phone also gets all that is missing after its tips.
        let oldest = snapshots.last().map_or(&[][..], |&(_, lengths)| lengths);
        let tips =
            Vec::from_iter(positions.iter().zip(oldest).map(|((position, _), &length)| position.end.min(length)));
        snapshots.push((i64::MAX, &tips));
        let own_index = snapshots.partition_point(|&(age_s, _)| age_s < OWN_LOG_AGE_S).min(snapshots.len() - 2);
        let get_start = |index: usize, id: ChargerId| {
            let index = if Some(id) == self.replica.own_log { index.max(own_index) } else { index };
            snapshots[index].1.get(id as usize).copied().unwrap_or(0)
        };
        // Only a download that cannot hold all arrivals needs the urgent entries.
        let oldest_index = snapshots.len() - 1;
        let urgent = LazyCell::new(|| {
            let own_suffix = self.replica.own_log.map(|id| (id, get_start(own_index, id)));
            let mut tiers = vec![(Vec::from_iter(own_suffix), budget_bytes)];
            if !self.is_congested(window_bytes) {
                let unclaimed = phone.other_valley.as_ref().map(|valley| self.list_unclaimed_suffixes(valley, order));
                tiers.push((self.list_local_suffixes(order), budget_bytes / LOCAL_SHARE_DIVISOR));
                tiers.extend(unclaimed.map(|suffixes| (suffixes, budget_bytes)));
            }
            self.plan_urgent_pieces(tiers, plan_log)
        });
        let select_entries = |index: usize| {
            let get_urgent_start = |id| if index == oldest_index { u32::MAX } else { urgent.starts[id as usize] };
            Vec::from_iter(ids.clone().map(|id| plan_log(id, get_start(index, id).min(get_urgent_start(id)))))
        };
        let plan_all = |index: usize| self.measure_pieces(select_entries(index));
        let sum_bytes = |pieces: &[Piece]| pieces.iter().map(|piece| piece.byte_count).sum::<usize>();
        // Find the oldest snapshot that fits. Measuring one misses the cache at every segment, so the search starts from
        // an estimate. In most contacts the very oldest fits.
        let newest_index = snapshots.partition_point(|&(age_s, _)| age_s < MIN_DEPTH_S).min(oldest_index);
        let seems_to_fit = |&index: &usize| self.estimate_bytes(&select_entries(index)) <= budget_bytes;
        let mut index = match seems_to_fit(&oldest_index) {
            true => oldest_index,
            false => newest_index + Vec::from_iter(newest_index..oldest_index).partition_point(seems_to_fit),
        };
        let (mut fitting, mut excessive) = (None, None);
        let (mut fitting, excessive) = loop {
            let pieces = plan_all(index);
            if sum_bytes(&pieces) <= budget_bytes {
                match excessive {
                    Some(excessive) => break (pieces, excessive),
                    None if index == oldest_index => return pieces,
                    None => (fitting, index) = (Some(pieces), index + 1),
                }
            } else {
                match fitting {
                    Some(fitting) => break (fitting, pieces),
                    None if index == newest_index => break (urgent.pieces.clone(), pieces),
                    None => (excessive, index) = (Some(pieces), index - 1),
                }
            }
        };
        let mut total_bytes = sum_bytes(&fitting);
        for &id in order {
            let (piece, larger) = (&mut fitting[id as usize], &excessive[id as usize]);
            if total_bytes - piece.byte_count + larger.byte_count <= budget_bytes {
                total_bytes = total_bytes - piece.byte_count + larger.byte_count;
                *piece = larger.clone();
            }
        }
        fitting
    }

    /// Returns whether the last day's arrivals exceed [`MAX_DAILY_WINDOW_COUNT`] windows.
    fn is_congested(&self, window_bytes: usize) -> bool {
        let snapshots = self.arrivals.list_snapshots().take_while(|&(age_s, _)| age_s <= MIN_DEPTH_S);
        let lengths = snapshots.last().map_or(&[][..], |(_, lengths)| lengths);
        let counts = self.replica.logs.iter().zip(lengths).map(|(log, &length)| (length..log.held).len());
        counts.sum::<usize>() * TYPICAL_ENTRY_BYTES > window_bytes * MAX_DAILY_WINDOW_COUNT
    }

    /// Plans the suffixes of each tier in turn, as long as the total stays within that tier's byte limit.
    fn plan_urgent_pieces(
        &self,
        tiers: Vec<(Vec<UrgentSuffix>, usize)>,
        plan_log: impl Fn(ChargerId, u32) -> Piece,
    ) -> UrgentPlan {
        let log_count = self.replica.logs.len();
        let mut plan = UrgentPlan { starts: vec![u32::MAX; log_count], pieces: vec![Piece::default(); log_count] };
        let mut total_bytes = 0;
        for (suffixes, max_bytes) in tiers {
            for (id, start) in suffixes {
                let start = start.min(plan.starts[id as usize]);
                let mut piece = plan_log(id, start);
                piece.byte_count = self.measure_entries(id, piece.entries.clone(), piece.has_start_hash);
                let new_total_bytes = total_bytes - plan.pieces[id as usize].byte_count + piece.byte_count;
                if new_total_bytes <= max_bytes {
                    (plan.starts[id as usize], plan.pieces[id as usize], total_bytes) = (start, piece, new_total_bytes);
                }
            }
        }
        plan
    }

    /// Guesses the bytes of one piece per log from its lengths alone.
    fn estimate_bytes(&self, pieces: &[Piece]) -> usize {
        let estimate_piece = |(Piece { entries, .. }, log): (&Piece, &Log)| {
            let final_count = (entries.start..entries.end.min(log.get_finalized())).len();
            let block_count = (entries.start / BLOCK_LENGTH..entries.end.div_ceil(BLOCK_LENGTH)).len();
            final_count * TYPICAL_FINAL_ENTRY_BYTES
                + (entries.len() - final_count) * TYPICAL_ENTRY_BYTES
                + block_count * TYPICAL_SEGMENT_HEADER_BYTES
        };
        pieces.iter().zip(&self.replica.logs).filter(|(piece, _)| !piece.entries.is_empty()).map(estimate_piece).sum()
    }

    /// Sets the `byte_count` of one piece per log.
    fn measure_pieces(&self, mut pieces: Vec<Piece>) -> Vec<Piece> {
        let starts = Vec::from_iter(pieces.iter().map(|piece| piece.entries.start));
        let ids = Vec::from_iter((0..self.replica.count_logs()).filter(|&id| !pieces[id as usize].entries.is_empty()));
        for id in self.replica.prefetch_logs(ids.iter().copied(), |id, log| ChainAccess::Size {
            start: starts[id as usize],
            authorized_start: log.get_finalized(),
        }) {
            let piece = &mut pieces[id as usize];
            piece.byte_count = self.measure_entries(id, piece.entries.clone(), piece.has_start_hash);
        }
        pieces
    }

    /// Returns the phone's position, and whether its tip is on the other side of a fork that nobody has proved yet.
    fn check_position(&self, id: ChargerId, position: LogPosition, salt: &Salt) -> (LogPosition, bool) {
        let log = &self.replica.logs[id as usize];
        let hash = (position.end > position.start).then(|| log.chain.get_hash_prefix(position.end)).flatten();
        match hash.is_some_and(|hash| salt.compute_fingerprint(hash) != position.fingerprint) {
            true if self.evidence.contains_key(&id) => (LogPosition::default(), false),
            is_forked => (position, is_forked),
        }
    }

    /// Plans the entries from `start` on that a phone at `position` lacks, without measuring them.
    fn plan_piece(&self, id: ChargerId, start: u32, (position, is_forked): (LogPosition, bool)) -> Piece {
        let held = self.find_relay_end(id);

        // Sending a few more entries is cheaper than a start hash, and leaves the phone without a gap.
        let continues_tip = position.end > position.start && start <= position.end.saturating_add(2);
        let (entries, has_start_hash) = if is_forked {
            // With this block and its own head, the phone builds the proof.
            (position.end - 1..position.end, true)
        } else if start >= held {
            return Piece::default();
        } else if continues_tip && start < position.start && Some(id) == self.replica.own_log {
            (start..held, true)
        } else if continues_tip {
            // `check_position` does not read the archive. With the start hash the phone finds a fork there by itself.
            (position.end..held, position.end < self.replica.logs[id as usize].get_archived_length())
        } else {
            (start..held, start > 0)
        };
        Piece { entries, has_start_hash, byte_count: 0 }
    }

    pub(crate) fn measure_entries(&self, id: ChargerId, entries: Range<u32>, has_start_hash: bool) -> usize {
        if entries.is_empty() {
            return 0;
        }
        let log = &self.replica.logs[id as usize];
        let in_memory =
            log.chain.list_after(entries.start).iter().take_while(|segment| segment.get_start() < entries.end);
        let measure = |segment: &Segment| SegmentWriter::measure(segment, entries.start, log.get_finalized(), false);
        log.archived.estimate_bytes(&entries) + in_memory.map(measure).sum::<usize>() + 32 * usize::from(has_start_hash)
    }

    /// Sends `entries`, continued to the next signed head. Final entries go without their authorizations. Returns
    /// whether all of them fit.
    pub(crate) fn send_entries(
        &self,
        sender: &mut Sender,
        id: ChargerId,
        entries: Range<u32>,
        has_start_hash: bool,
    ) -> bool {
        let final_length = self.replica.get_final_length(id);
        let (log, first_block) = (&self.replica.logs[id as usize], entries.start / BLOCK_LENGTH);
        let end = entries.end.min(log.held);
        let end_block = if entries.start < end { end.div_ceil(BLOCK_LENGTH) } else { 0 };
        let mut results = (first_block..end_block).map_while(|block| {
            let has_start_hash = has_start_hash && block == first_block;
            if block < log.archived.block_count && block * BLOCK_LENGTH >= entries.start {
                // A whole archived block is already in the form in which it travels, so it needs no hashing.
                return self.replica.read_archived_block(id, block, |_, mut wire| {
                    wire.start_hash.take_if(|_| !has_start_hash);
                    Some(sender.send_stored_segment(&wire))
                });
            }
            let segment = self.replica.read_segment(id, block * BLOCK_LENGTH)?;
            Some(sender.send_segment(&segment, entries.start, final_length, has_start_hash))
        });
        results.all(|is_sent| is_sent)
    }
}
