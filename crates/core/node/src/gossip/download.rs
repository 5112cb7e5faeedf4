//! Sends a phone its download. [`super::download_plan`] chooses the entries.

use cowbridge_ledger::ChainAccess;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, Claim, DecodeError};
use cowbridge_sync::policy::{DownloadPolicy, LIMITS, SIZES, Share};
use cowbridge_sync::{
    CheckpointQueue, KeyPageOrder, LogPosition, Message, Piece, RecordRequest, RecordSet, RequestedHead, Salt, Sender,
    StatementPosition, StatementQueue, Summary, trace_branch,
};

use super::download_plan::{
    Inventory, LogOffer, ValleyOffer, plan_download, plan_idle_entries, plan_requested_entries,
};
use super::{GossipView, MissingEvidence};
use crate::ValleyState;

/// A factor of its rank in a short download.
const OWN_VALLEY_WEIGHT: usize = 2;
/// A phone prefers the distant signers of this many of the 256 partitions, so that phones differ.
const DISTANT_PARTITION_COUNT: u8 = 32;

/// [`Summary::records`] and [`Summary::needed_records`] of a phone, after the part of its download that has been sent.
struct PhoneRecords {
    known: RecordSet,
    needed: RecordSet,
}

/// A decoded [`RecordRequest`].
#[derive(Default)]
pub(crate) struct RequestedRecords {
    optional: RecordSet,
    applied_public: Option<RecordSet>,
}

impl RequestedRecords {
    pub fn decode(request: &RecordRequest) -> Result<Self, DecodeError> {
        let applied_public = request.public_records.as_ref().map(|records| records.decode_set()).transpose()?;
        Ok(Self { optional: request.optional_records.decode_set()?, applied_public })
    }
}

/// Lists, in ascending order, those of `log_count` logs in which the `phone` may differ, and those of which it requests
/// entries.
fn list_offered_logs(phone: &Summary, log_count: u32) -> Vec<ChargerId> {
    let Some(listing) = &phone.listing else { return ChargerId::range(0..log_count).collect() };
    let listed = listing.logs.list_logs().iter().chain(listing.absent_logs.list_logs()).copied();
    // The upload may have brought enrolments.
    let enrolled = ChargerId::range(phone.logs.len() as u32..log_count);
    let logs = listed.chain(enrolled).chain(phone.entry_requests.iter().map(|request| request.log));
    let mut logs = Vec::from_iter(logs.filter(|log| log.0 < log_count));
    logs.sort();
    logs.dedup();
    logs
}

impl GossipView<'_> {
    /// Returns the next `Gossip::own_cursor`.
    pub fn send_download(
        &self,
        mut sender: Sender,
        phone: &mut Summary,
        requested: RequestedRecords,
        mut evidence: MissingEvidence,
        salt: &Salt,
        time: i64,
    ) -> Option<u32> {
        let window_bytes = sender.get_window_bytes();
        let daily_bytes = self.gossip.ledger_growth.get_daily_bytes();
        let policy = DownloadPolicy::select(phone, window_bytes, self.replica.list_logs().len(), daily_bytes);
        let policy = if self.gossip.has_distant_valleys { policy.with_distant_valleys() } else { policy };
        if sender.count_remaining_bytes() < policy.untaken_entries_threshold.scale_bytes(window_bytes) {
            sender.send_message(&Message::Segments(self.gossip.encode_untaken_entries(self.replica)));
        }
        sender.send_evidence(&mut evidence.unsent, LIMITS.evidence.scale_bytes(window_bytes));
        sender.send_commitments(self.evidence.list_relayed_commitments(self.replica, time), salt);
        if !phone.keys.is_empty() {
            let order =
                KeyPageOrder { directory: self.replica.get_directory(), charger: self.replica.get_voter(), salt };
            let budget_bytes = LIMITS.key_pages.scale_bytes(window_bytes);
            self.gossip.key_pages.send_pages(&mut sender, order, budget_bytes, |id, it| phone.requests_key(id, it));
        }
        self.send_accused_prefixes(&mut sender, (phone, &policy), &evidence, salt, time);
        let mut records = PhoneRecords { known: phone.records.clone(), needed: phone.needed_records.clone() };
        let (urgent, budget_bytes) = (self.replica.list_urgent_records(), sender.allot_bytes(policy.urgent_records));
        sender.send_records(urgent, |number| self.replica.borrow_record(number), &mut records.known, budget_bytes);
        if let Some(mut applied) = requested.applied_public {
            applied.extend(records.known.iter().flat_map(|run| phone.records.gaps(run)));
            let (old_applied, budget_bytes) = (applied.clone(), sender.allot_bytes(policy.urgent_records));
            sender.send_public_records(self.replica.get_directory(), &mut applied, budget_bytes);
            records.known.extend(applied.iter().flat_map(|run| old_applied.gaps(run)));
        }
        self.consensus.get_decision_cache().send_unoffered_proofs(&mut sender, salt, time, &phone.decision_offer);
        let shares = [policy.latest_records, policy.requested_records];
        self.send_records(&mut sender, phone, &mut records, salt, shares, policy.prefers_local_records);
        let floor_bytes = sender.count_remaining_bytes() - sender.allot_bytes(policy.branches);
        phone
            .requested_heads
            .iter()
            .for_each(|requested| self.send_requested_branch(&mut sender, requested, floor_bytes));
        let signers = std::mem::take(&mut phone.statements);
        let positions = phone.checkpoints.as_deref().unwrap_or_default();
        let mut checkpoints = CheckpointQueue::new(self.checkpoints, positions, self.replica.get_directory(), salt);
        let holds_entries = |log, length| {
            let position = phone.get_log(log);
            !position.is_skipped && (position.start + 1..=position.end).contains(&length)
        };
        match policy.certificates {
            Some(share) => checkpoints.send_latest(&mut sender, share, holds_entries),
            None => checkpoints.send_checkpoints(
                &mut sender,
                LIMITS.checkpoints.scale_bytes(window_bytes),
                false,
                holds_entries,
            ),
        }

        let (own_cursor, mut next_cursor) = (self.find_own_cursor(phone, window_bytes), None);
        let mut inventory = self.take_inventory(phone, own_cursor, salt, policy.followed_weight);
        let budget_bytes = sender.allot_bytes(policy.latest_updates);
        let mut statements =
            self.queue_statements((signers, phone.partition), &policy, (window_bytes, budget_bytes), salt, time);
        let entry_bytes = budget_bytes - statements.estimate_bytes();
        self.adapt_to_destination(&mut inventory, phone, entry_bytes);
        let groups = plan_download(&inventory, phone.partition, &policy, entry_bytes);
        let mut sent_starts = vec![u32::MAX; inventory.logs.len()];
        sender.limit_bytes(budget_bytes, |sender| {
            for pieces in &groups {
                next_cursor = next_cursor.or(self.send_pieces(sender, pieces, (phone, salt), &mut sent_starts));
                statements.send_until(sender, sender.allot_bytes(policy.statements));
            }
            statements.send_budgeted(sender);
        });
        if let Some(share) = policy.further_records {
            self.send_records(&mut sender, phone, &mut records, salt, [share; 2], policy.prefers_local_records);
        }
        statements.add_budget(sender.allot_bytes(policy.statements));
        statements.send_budgeted(&mut sender);
        let budget_bytes = sender.allot_bytes(Share::HALF);
        checkpoints.send_checkpoints(&mut sender, budget_bytes, false, holds_entries);
        let read_piece = |root: &_, index| self.replica.read_snapshot_piece(root, index);
        sender.send_snapshot_pieces(
            &phone.snapshot_requests,
            salt,
            |root| self.replica.find_snapshot_file(root),
            read_piece,
        );
        for piece in self.prefetch_pieces(&plan_requested_entries(&inventory, phone, &sent_starts)) {
            let max_bytes = sender.allot_bytes(policy.requested_log);
            self.send_entries(&mut sender, piece, max_bytes);
        }
        sender.send_evidence(&mut evidence.unsent, usize::MAX);
        statements.send_rest(&mut sender);
        self.send_remaining_records(&mut sender, phone, records, requested.optional);
        for piece in plan_idle_entries(&inventory, phone, &groups) {
            let max_bytes = sender.allot_bytes(policy.requested_log);
            self.send_entries(&mut sender, &piece, max_bytes);
        }
        sender.finish();
        next_cursor.filter(|_| own_cursor.is_none())
    }

    /// `budget_bytes` are for the statements and the latest entries together.
    fn queue_statements(
        &self,
        (mut signers, phone_partition): (Vec<StatementPosition>, u8),
        policy: &DownloadPolicy,
        (window_bytes, budget_bytes): (usize, usize),
        salt: &Salt,
        time: i64,
    ) -> StatementQueue<'_> {
        let (cache, directory) = (self.consensus.get_statements(), self.replica.get_directory());
        let common = DownloadPolicy::is_below_usual_size(window_bytes, directory.count_logs())
            .then(|| cache.list_common_statements(&signers, salt));
        let distant = policy.distant_statements.map(|share| {
            let mut positions = StatementPosition::extract_distant_signers(&mut signers);
            cache.remove_repeated_claims(&mut positions);
            let weigh_signer = |signer: ChargerId| {
                let partition = (signer.to_index() * 256 / directory.count_logs().max(1)) as u8;
                if partition.wrapping_sub(phone_partition) < DISTANT_PARTITION_COUNT { u8::MAX } else { 1 }
            };
            (cache.plan_download_flight(&positions, salt, window_bytes, time, weigh_signer), share)
        });
        let flight = cache.plan_download_flight(&signers, salt, window_bytes, time, |_| 1);
        let mut queue = StatementQueue::new(flight, policy.statements.scale_bytes(budget_bytes));
        if let Some((flight, share)) = distant {
            queue.append_flight(flight, share.scale_bytes(window_bytes));
        }
        queue.with_references(common).with_memo(directory)
    }

    /// Returns where the own log starts for a phone that holds none of it, if the unaccepted entries
    /// exceed a window. The oldest are then on their way with the previous phone, and their accepts take a round trip.
    fn find_own_cursor(&self, phone: &Summary, window_bytes: usize) -> Option<u32> {
        let (id, cursor) = self.replica.get_own_log().zip(self.gossip.own_cursor)?;
        let (log, position) = (self.replica.get_log(id), phone.get_log(id));
        let backlog_bytes = log.get_held().saturating_sub(log.get_claimed_accepted()) as usize * SIZES.operations_bytes;
        // An upload also carries statements, so that phone may not deliver its last block.
        (position.start == position.end && backlog_bytes > window_bytes).then(|| cursor.saturating_sub(BLOCK_LENGTH))
    }

    /// Spends the spare bytes on the needed records that have exceeded their share, and then on the `optional` ones.
    fn send_remaining_records(&self, sender: &mut Sender, phone: &Summary, records: PhoneRecords, optional: RecordSet) {
        let sent = RecordSet::from_iter(records.known.iter().flat_map(|run| phone.records.gaps(run)));
        let runs = [&records.needed, &optional].map(|numbers| numbers.intersection(self.replica.get_held_records()));
        let runs = Vec::from_iter(runs.into_iter().flatten().flat_map(|run| Vec::from_iter(sent.gaps(&run))));
        // A phone lists evicted records as known, so no run relies on another record.
        let (read_record, budget_bytes) =
            (|number| self.replica.borrow_record(number), sender.allot_bytes(Share::HALF));
        sender.send_records(runs.into_iter().flatten(), read_record, &mut RecordSet::new(), budget_bytes);
    }

    /// Records the start of each piece that went whole in `sent_starts`, which is indexed by log. Returns the length at
    /// which a piece of the own log was cut.
    fn send_pieces(
        &self,
        sender: &mut Sender,
        pieces: &[Piece],
        (phone, salt): (&Summary, &Salt),
        sent_starts: &mut [u32],
    ) -> Option<u32> {
        let mut own_length = None;
        for piece in self.prefetch_pieces(pieces) {
            let is_own = Some(piece.log) == self.replica.get_own_log();
            let max_bytes = if is_own { usize::MAX } else { LIMITS.log.scale_bytes(sender.get_window_bytes()) };
            let has_room = sender.count_remaining_bytes() > SIZES.segment_header_bytes;
            let has_start_hash = piece.has_start_hash || has_room && self.leaves_assumed_tip(piece, phone, salt);
            let length = self.send_entries(sender, &Piece { has_start_hash, ..piece.clone() }, max_bytes);
            if length >= piece.entries.end {
                sent_starts[piece.log] = piece.entries.start;
            } else if is_own {
                own_length = Some(length);
            }
        }
        own_length
    }

    /// Returns whether `piece` is of a distant log and starts at the phone's tip, which lies on another branch.
    fn leaves_assumed_tip(&self, piece: &Piece, phone: &Summary, salt: &Salt) -> bool {
        let (position, chain) = (phone.get_log(piece.log), self.replica.get_log(piece.log).get_chain());
        !self.replica.has_totals(piece.log)
            && position.end == piece.entries.start
            && chain.compute_hash(position.end).is_some_and(|it| salt.compute_fingerprint(&it) != position.fingerprint)
    }

    /// Returns `pieces` unchanged, and prefetches what [`Self::send_entries`] reads of them in memory.
    fn prefetch_pieces<'p>(&self, pieces: &'p [Piece]) -> impl Iterator<Item = &'p Piece> {
        cowbridge_ledger::prefetch_chains(pieces.iter(), |&Piece { log, ref entries, authorized_start, .. }| {
            let log = self.replica.get_log(log);
            if entries.start < log.get_archived_length() {
                log.get_entries().get_archived().index.prefetch_slots();
            }
            (log.get_chain(), ChainAccess::Entries { start: entries.start, authorized_start })
        })
    }

    fn take_inventory(
        &self,
        phone: &Summary,
        own_cursor: Option<u32>,
        salt: &Salt,
        followed_weight: usize,
    ) -> Inventory<'_> {
        let (replica, valleys) = (self.replica, self.replica.get_directory().get_valleys());
        let floors = self.prepare_floors();
        // A phone that holds nothing of a log has no fingerprint to compare.
        let find_tip = |position: LogPosition| if position.end > position.start { position.end } else { u32::MAX };
        let describe_log = |id: ChargerId| {
            let (log, position, authorization_floor) = (replica.get_log(id), phone.get_log(id), floors.find_floor(id));
            let (chain, tip) = (log.get_chain(), find_tip(position));
            // A distant log has dropped its hashes. `send_pieces` compares only the tips that it continues.
            let is_assumed = !replica.has_totals(id)
                && (chain.get_run_start()..chain.get_end()).contains(&tip)
                && !self.evidence.is_convicted(id);
            let compare_tip =
                || chain.compute_hash(tip).map(|it| salt.compute_fingerprint(&it) == position.fingerprint);
            let matches_tip = is_assumed.then_some(true).or_else(compare_tip);
            let is_proved_fork = matches_tip == Some(false) && self.evidence.is_convicted(id);
            LogOffer {
                end: self.evidence.find_useful_length(id, self.replica),
                authorization_floor,
                authorized_end: authorization_floor
                    .map_or(0, |floor| log.get_chain().find_authorized_end(floor.max(position.authorized_end))),
                matches_tip: matches_tip.filter(|_| !is_proved_fork),
                phone: if is_proved_fork { LogPosition::default() } else { position },
            }
        };
        let find_hashed_tip = |id| if replica.has_totals(id) { find_tip(phone.get_log(id)) } else { u32::MAX };
        let (listed_logs, mut logs) =
            (list_offered_logs(phone, replica.count_logs()), vec![LogOffer::default(); replica.list_logs().len()]);
        let mut is_listed = vec![false; valleys.list_valleys().len()];
        for id in replica.prefetch_logs(listed_logs.iter().copied(), |id, _| ChainAccess::Hash(find_hashed_tip(id))) {
            logs[id] = describe_log(id);
            valleys.find_valley(id).into_iter().for_each(|valley| is_listed[usize::from(valley)] = true);
        }
        let own_valley = replica.get_own_log().and_then(|id| valleys.find_valley(id));
        let weigh_valley = |valley| match replica.get_valley_target(valley) {
            ValleyState::Certified => 1,
            _ if Some(valley) == own_valley => followed_weight * OWN_VALLEY_WEIGHT,
            _ => followed_weight,
        };
        let describe_valley = |committee: &crate::consensus::Committee| ValleyOffer {
            logs: match is_listed[usize::from(committee.get_valley())] {
                true => &valleys.get_valley(committee.get_valley()).logs,
                false => &[],
            },
            weight: weigh_valley(committee.get_valley()),
        };
        // A receipt leaves a phone with the log's end. Its need tells where the gap before that starts.
        let find_unique_start = |id| {
            let (gap, claimed_length) = (
                phone.entry_requests.iter().find(|request| request.log == id),
                replica.get_log(id).get_claimed_accepted(),
            );
            gap.map(|request| request.start).max(own_cursor).unwrap_or(0).max(claimed_length)
        };
        Inventory {
            logs,
            listed_logs,
            own_suffix: replica.get_own_log().map(|id| (id, find_unique_start(id))),
            valleys: self.consensus.list_committees().iter().map(describe_valley).collect(),
            recent_counts: self.gossip.arrivals.list_recent_counts(),
            snapshots: self.gossip.arrivals.list_snapshots().collect(),
        }
    }

    /// Sends the records that arrived last, then those that the phone requests, each within its one of `shares`.
    fn send_records(
        &self,
        sender: &mut Sender,
        phone: &Summary,
        records: &mut PhoneRecords,
        salt: &Salt,
        shares: [Share; 2],
        prefers_local: bool,
    ) {
        let read_record = |number| self.replica.borrow_record(number);
        let list_local = || prefers_local.then(|| self.gossip.local_records.list_numbers()).into_iter().flatten();
        let latest = list_local().chain(self.replica.list_latest_records(&phone.records));
        sender.send_records(latest, read_record, &mut records.known, sender.allot_bytes(shares[0]));
        let mut cached = records.known.clone();
        phone.remove_evicted_records(&mut cached);
        let mut needed = Vec::from_iter(records.needed.intersection(self.replica.get_held_records()));
        let rotation = salt.select_index(needed.len());
        needed.rotate_left(rotation);
        let needed = list_local().filter(|number| records.needed.contains(number)).chain(needed.into_iter().flatten());
        sender.send_records(needed, read_record, &mut cached, sender.allot_bytes(shares[1]));
        for run in Vec::from_iter(records.needed.intersection(&cached)) {
            records.needed.remove(run.clone());
            records.known.insert(run);
        }
    }

    fn send_requested_branch(&self, sender: &mut Sender, requested: &RequestedHead, floor_bytes: usize) {
        let id = requested.log;
        let is_known = |claim: &Claim| claim.length <= requested.floor || self.replica.holds_claim(id, claim);
        let candidates =
            self.consensus.list_fork_segments(id).iter().chain(self.evidence.get_vote_paths().list_blocks(id));
        let (segments, base) = trace_branch(candidates, requested.claim, is_known);
        sender.send_branch(segments, floor_bytes);
        if base.length > requested.floor && self.replica.holds_claim(id, &base) {
            for block in (requested.floor / BLOCK_LENGTH..base.length.div_ceil(BLOCK_LENGTH)).rev() {
                if sender.count_remaining_bytes() <= floor_bytes {
                    break;
                }
                let segment = self.replica.read_segment(id, block * BLOCK_LENGTH);
                let stripped = segment.map(|segment| segment.narrow(0, self.replica.get_final_length(id)));
                sender.send_branch(&stripped, floor_bytes);
            }
        }
    }

    /// Sends about `max_bytes` of `piece`, from the archive and then from memory. Returns the length reached.
    pub(super) fn send_entries(&self, sender: &mut Sender, piece: &Piece, max_bytes: usize) -> u32 {
        let (log, mut piece) = (self.replica.get_log(piece.log), piece.clone());
        if piece.entries.start < log.get_entries().get_start_length() {
            (piece.entries.start, piece.has_start_hash) =
                (log.get_entries().get_start_length().min(piece.entries.end), true);
        }
        let floor_bytes = sender.count_remaining_bytes().saturating_sub(max_bytes);
        while piece.entries.start < piece.entries.end.min(log.get_archived_length()) {
            let (start, block) = (piece.entries.start, piece.entries.start / BLOCK_LENGTH);
            if sender.count_remaining_bytes()
                <= floor_bytes.max(log.get_entries().get_archived().estimate_bytes(&(start..start + 1)) / 2)
            {
                return start;
            }
            // An archived block is already in the form in which it travels.
            let is_sent = self.replica.read_archived_block(piece.log, block, |_, mut wire| {
                wire.start_hash.take_if(|_| !piece.has_start_hash);
                Some(sender.send_stored_segment(&wire.skip_to(start).ok()?))
            });
            if is_sent != Some(true) {
                return start;
            }
            (piece.entries.start, piece.has_start_hash) = ((block + 1) * BLOCK_LENGTH, false);
        }
        let max_bytes = sender.count_remaining_bytes().saturating_sub(floor_bytes);
        sender.send_piece(log.get_chain(), &piece, max_bytes)
    }
}
